//! Bulk loads, and pages coming back.

use ledgerline_engine::{Error, MAX_KEY_BYTES};
use rand::prelude::*;

use crate::*;

/// About 400 pages, a few of them for external values.
async fn fill(transaction: &mut Transaction) -> TreeId {
    let tree = transaction.create_tree().await.unwrap();
    for row in 0..10_000u32 {
        let value = vec![1; if row % 1000 == 0 { 30_000 } else { 250 }];
        assert_eq!(transaction.insert(tree, &row.to_be_bytes(), &value).await.unwrap(), None);
        transaction.spill(tree).await.unwrap();
    }
    tree
}

async fn freed(engine: &Arc<Engine>, tree: TreeId) {
    while get(&mut begin(engine), tree, "").await != Err(Error::ConcurrentUpdate) {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn spilled_rows_are_seen_by_their_own_transaction() {
    let volume = MemoryVolume::new();
    let writer = tiny_writer(&volume);
    let mut loader = writer.connect(0).begin(Isolation::Serializable);
    loader.statement().unwrap();
    let tree = fill(&mut loader).await;
    assert!(writer.stats().commits > 2, "nothing was spilled");
    assert!(loader.insert(tree, &5u32.to_be_bytes(), b"").await.unwrap().is_some());
    let rows = all_rows(&mut loader, tree).await.unwrap();
    assert_eq!(rows.len(), 10_000);
    commit(loader).await;
    assert_eq!(all_rows(&mut begin(&volume.replica()), tree).await.unwrap(), rows);
}

#[tokio::test]
async fn pages_come_back_after_a_drop_a_rollback_and_a_crash() {
    let volume = MemoryVolume::new();
    let mut writer = volume.writer();
    let mut first_size = None;
    for ending in ["drop", "rollback", "crash", "drop"] {
        let mut loader = begin(&writer);
        let tree = fill(&mut loader).await;
        match ending {
            "drop" => {
                commit(loader).await;
                let mut dropper = begin(&writer);
                dropper.drop_tree(tree).await.unwrap();
                commit(dropper).await;
            }
            "crash" => {
                writer.connect(0).position().await.unwrap();
                writer = volume.writer();
            }
            _ => drop(loader),
        }
        freed(&writer, tree).await;
        assert!(volume.pages() <= *first_size.get_or_insert(volume.pages()) + 20, "{ending}");
    }
}

#[tokio::test]
async fn a_dropped_tree_is_erased_but_not_for_old_snapshots_or_where_its_pages_are_used_again() {
    let volume = MemoryVolume::new();
    let writer = tiny_writer(&volume);
    let mut loader = begin(&writer);
    let mut tree = fill(&mut loader).await;
    commit(loader).await;
    let (first, one_tree) = (tree, volume.pages_with_contents());
    let mut old = volume.replica().connect(0).begin(Isolation::RepeatableRead);
    old.statement().unwrap();

    for refill in [true, true, false] {
        let mut dropper = begin(&writer);
        dropper.drop_tree(tree).await.unwrap();
        commit(dropper).await;
        if refill {
            let mut loader = begin(&writer);
            tree = fill(&mut loader).await;
            commit(loader).await;
            assert_eq!(all_rows(&mut begin(&volume.replica()), tree).await.unwrap().len(), 10_000);
        }
    }
    while volume.pages_with_contents() > one_tree / 20 {
        tokio::task::yield_now().await;
    }
    assert_eq!(all_rows(&mut old, first).await.unwrap().len(), 10_000);
}

#[tokio::test]
async fn a_row_goes_to_the_right_leaf_after_a_split_that_moved_no_old_row() {
    let writer = MemoryVolume::new().writer();
    let (tree, large) = (tree_with(&writer, &[]).await, "v".repeat(2_500));
    for key in ["a", "b", "c", "d", "e"] {
        put(&writer, tree, key, &large).await;
    }
    let mut slow = begin(&writer);
    slow.put(tree, b"z", b"1").await.unwrap();
    put(&writer, tree, "f", &large).await;
    commit(slow).await;
    put(&writer, tree, "0", "").await;
    assert_eq!(get(&mut begin(&writer), tree, "z").await.unwrap().unwrap(), "1");
}

/// Two runs of new keys around an old one, with a rival that may write between a run's ends before
/// the load commits or just after.
#[tokio::test(flavor = "multi_thread")]
async fn a_load_whose_leaves_are_built_ahead_keeps_every_row() {
    let key = |row: u32| (row * 2).to_be_bytes().to_vec();
    let rivals = [None, Some(key(3_000)), Some(9_001u32.to_be_bytes().to_vec()), Some(key(0))];
    for (rival, rival_first) in rivals.iter().flat_map(|rival| [(rival, true), (rival, false)]) {
        let volume = MemoryVolume::new();
        let writer = tiny_writer(&volume);
        let tree = tree_with(&writer, &[]).await;
        let mut model = std::collections::BTreeMap::new();
        for rows in [5_000..5_001, 0..10_000, 20_000..30_000] {
            let [mut loader, mut other] = [begin(&writer), begin(&writer)];
            for key in rows.clone().map(key) {
                loader.write_unlocked(tree, &key, Some(&[7; 40])).await.unwrap();
            }
            let rival = rival.as_ref().filter(|_| rows.start == 0);
            if let Some(key) = rival {
                other.put(tree, key, b"rival").await.unwrap();
            }
            let loaded: Rows = rows.map(|row| (key(row), vec![7; 40])).collect();
            let rival = rival.map(|key| (key.clone(), b"rival".to_vec())).into_iter().collect();
            let mut both = [(loader, loaded), (other, rival)];
            both.rotate_left(rival_first.into());
            for (transaction, rows) in both {
                transaction.commit().await.unwrap();
                model.extend(rows);
            }
        }
        writer.connect(0).position().await.unwrap();
        let successor = volume.writer();
        fill(&mut begin(&successor)).await;
        assert!(all_rows(&mut begin(&successor), tree).await.unwrap().into_iter().eq(model));
    }
}

#[tokio::test]
async fn a_queue_does_not_grow_the_volume() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    for round in 1..60u32 {
        let mut transaction = begin(&writer);
        for row in round * 100..(round + 1) * 100 {
            transaction.put(tree, &row.to_be_bytes(), &[0; 500]).await.unwrap();
            transaction.delete(tree, &(row - 100).to_be_bytes()).await.unwrap();
        }
        commit(transaction).await;
    }
    assert!(volume.pages() < 40);
}

#[tokio::test]
async fn ascending_runs_fill_their_pages_even_in_the_middle_of_a_tree() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    for row in 0..1_500u32 {
        let mut transaction = begin(&writer);
        for run in 0..4 {
            let key = [run, row].map(u32::to_be_bytes).concat();
            transaction.put(tree, &key, &[0; 100]).await.unwrap();
        }
        commit(transaction).await;
    }
    let least = 4 * 1_500 * 113 / 8192;
    assert!(volume.pages() < least * 13 / 10 + 8, "{} pages", volume.pages());
}

#[tokio::test]
async fn a_transaction_larger_than_a_batch_commits_whole() {
    let volume = MemoryVolume::new();
    let (writer, replica) = (volume.writer(), volume.replica());
    let tree = tree_with(&writer, &[]).await;
    let (mut rng, mut noise) = (StdRng::seed_from_u64(1), vec![0; 1 << 20]);
    rng.fill_bytes(&mut noise);
    // First into new pages, then over every byte of them.
    for round in 0..2 {
        let value = |row: usize| &noise[row * 7 + round..][..2_000];
        let mut transaction = begin(&writer);
        for row in 0..30_000usize {
            transaction.put(tree, &row.to_be_bytes(), value(row)).await.unwrap();
        }
        commit(transaction).await;
        let rows = all_rows(&mut begin(&replica), tree).await.unwrap();
        assert!(rows.iter().map(|(_, value)| &value[..]).eq((0..30_000).map(value)));
    }
}

#[tokio::test]
async fn the_longest_key_works_and_a_longer_one_is_refused() {
    let writer = MemoryVolume::new().writer();
    let tree = tree_with(&writer, &[]).await;
    let mut transaction = begin(&writer);
    let refused = transaction.put(tree, &[0; MAX_KEY_BYTES + 1], b"").await;
    assert!(matches!(refused, Err(Error::TooLarge { .. })));
    for last in 0..50 {
        let mut key = [0; MAX_KEY_BYTES];
        key[MAX_KEY_BYTES - 1] = last;
        transaction.put(tree, &key, &vec![1; last.into()]).await.unwrap();
    }
    commit(transaction).await;
    assert_eq!(all_rows(&mut begin(&writer), tree).await.unwrap().len(), 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_batches_over_several_trees_lose_nothing() {
    let volume = MemoryVolume::new();
    let (writer, mut rng, mut trees) = (tiny_writer(&volume), StdRng::seed_from_u64(2), Vec::new());
    for _ in 0..5 {
        trees.push((tree_with(&writer, &[]).await, std::collections::BTreeMap::new()));
    }
    for _ in 0..20 {
        let mut transaction = begin(&writer);
        for _ in 0..1_000 {
            let (tree, model) = trees.choose_mut(&mut rng).unwrap();
            let key = rng.random_range(0..2_000u32).to_be_bytes().to_vec();
            let value = vec![rng.random(); *[1, 9, 90, 400, 4_000].choose(&mut rng).unwrap()];
            transaction.put(*tree, &key, &value).await.unwrap();
            model.insert(key, value);
        }
        transaction.commit().await.unwrap();
    }
    writer.connect(0).position().await.unwrap();
    for (tree, model) in trees {
        assert!(all_rows(&mut begin(&volume.replica()), tree).await.unwrap().into_iter().eq(model));
    }
}

#[tokio::test]
async fn a_batch_larger_than_the_cache_does_not_evict_the_leaves_it_has_asked_for() {
    const LEAVES: u64 = 400;
    let engine = tiny_writer(&MemoryVolume::new());
    let mut loader = begin(&engine);
    let tree = loader.create_tree().await.unwrap();
    // A spill is not staged, so the applier reads its leaves. Returns the misses before it began.
    let mut spill = async |step, value: u64| {
        for key in (0..LEAVES * 16).step_by(step) {
            // Rows that are alike would be packed, and not evicted.
            // The later ones are too long to be written blind.
            let mut row = vec![0; if value == 0 { 1000 } else { 1200 }];
            StdRng::seed_from_u64(key * 2 + value).fill_bytes(&mut row);
            loader.put(tree, &key.to_be_bytes(), &row).await.unwrap();
        }
        let before = engine.stats().cache_misses;
        loader.spill(tree).await.unwrap();
        engine.connect(0).position().await.unwrap();
        before
    };
    spill(1, 0).await;
    // The next round evicts the first one's leaves, which are now durable.
    tree_with(&engine, &[]).await;

    let before = spill(16, 1).await;
    let reads = engine.stats().cache_misses - before;
    assert!((LEAVES / 2..LEAVES * 5 / 4).contains(&reads), "{reads} reads for {LEAVES} leaves");
}

/// Long keys make a tree of four levels, whose pages split and empty at the edges of the workers' ranges.
#[tokio::test(flavor = "multi_thread")]
async fn large_batches_that_divide_one_deep_tree_among_the_workers_lose_nothing() {
    for cache in [TINY_CACHE, with_cache(256 << 20)] {
        let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(3));
        let writer = volume.replica_with(cache);
        volume.promote(&writer);
        let (tree, mut model) = (tree_with(&writer, &[]).await, std::collections::BTreeMap::new());
        for round in 0..40 {
            // The transactions are small, so that the applier merges all of their rows itself.
            let mut transactions: Vec<_> = (0..40).map(|_| begin(&writer)).collect();
            let first = rng.random_range(0..6_000u32);
            for row in 0..2_000 {
                let number = if round % 4 == 3 { first + row } else { rng.random_range(0..8_000) };
                let key = [&[b'k'; 600][..], &number.to_be_bytes()].concat();
                let value = (round % 4 != 3).then(|| vec![rng.random(); rng.random_range(0..300)]);
                let transaction = &mut transactions[number as usize % 40];
                transaction.write_unlocked(tree, &key, value.as_deref()).await.unwrap();
                match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                };
            }
            futures::future::join_all(transactions.into_iter().map(commit)).await;
        }
        for engine in [writer, volume.replica_with(with_cache(256 << 20))] {
            let mut reader = begin(&engine);
            let snapshot = reader.statement().unwrap();
            let stretch = reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap();
            assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
            assert!(all_rows(&mut reader, tree).await.unwrap().into_iter().eq(model.clone()));
        }
    }
}

/// The row for the queue and those for the new tree were all found absent at one slot of one page.
#[tokio::test]
async fn a_load_stays_in_its_tree_when_its_root_was_a_leaf_that_the_transaction_wrote_to() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let queue = tree_with(&writer, &[]).await;
    let write_jobs = async |value: Option<&[u8]>| {
        let mut transaction = begin(&writer);
        for job in 1..=200u32 {
            transaction.write_unlocked(queue, &job.to_be_bytes(), value).await.unwrap();
        }
        commit(transaction).await;
    };
    write_jobs(Some(&[0; 100])).await;

    let mut loader = begin(&writer);
    assert_eq!(loader.insert(queue, &[0; 4], b"urgent").await.unwrap(), None);
    write_jobs(None).await;
    let loaded = loader.create_tree().await.unwrap();
    let rows: Rows = (1..=2_100u32).map(|row| (row.to_be_bytes().to_vec(), vec![1])).collect();
    for (key, value) in &rows {
        assert_eq!(loader.insert(loaded, key, value).await.unwrap(), None);
    }
    commit(loader).await;

    let mut reader = begin(&volume.replica());
    assert_eq!(all_rows(&mut reader, queue).await, Ok(vec![(vec![0; 4], b"urgent".to_vec())]));
    assert!(all_rows(&mut reader, loaded).await == Ok(rows));
}

/// Three such keys fill a page. A tree whose inner pages have two children or more has fewer of those
/// than leaves, and no more leaves than rows.
#[tokio::test]
async fn long_keys_in_any_order_take_pages_in_proportion_to_their_number() {
    const STEPS: usize = 600;
    let key = |letter: &str, length, number: usize| format!("{}{number:05}", letter.repeat(length));
    let orders: [&dyn Fn(usize) -> [String; 2]; 5] = [
        &|step| [key("a", 2670, step), key("b", 2600, 99_999 - step)],
        &|step| [key("a", 2600, step), key("b", 2670, 99_999 - step)],
        &|step| [key("a", 2690, step), key("a", 2690, 99_999 - step)],
        &|step| [key("a", 2690, 2 * step + 1), key("a", 2690, 2 * step)],
        &|step| [key("a", 2690, 99_999 - 2 * step), key("a", 2690, 99_998 - 2 * step)],
    ];
    for (order, keys_of) in orders.into_iter().enumerate() {
        let volume = MemoryVolume::new();
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        for step in 0..STEPS {
            let mut transaction = begin(&writer);
            for key in keys_of(step) {
                transaction.put(tree, key.as_bytes(), b"").await.unwrap();
            }
            commit(transaction).await;
            let (rows, pages) = (2 * (step + 1), volume.pages());
            assert!(pages < 2 * rows + 16, "{pages} pages for {rows} rows in order {order}");
        }
        let mut reader = begin(&volume.replica());
        let snapshot = reader.statement().unwrap();
        let stretch = reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap();
        assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
        assert_eq!(all_rows(&mut reader, tree).await.unwrap().len(), 2 * STEPS);
    }
}

#[tokio::test]
async fn asking_for_the_size_of_a_tree_that_was_freed_since_the_snapshot_is_no_error() {
    let writer = MemoryVolume::new().writer();
    let tree = tree_with(&writer, &["a", "b"]).await;
    let mut reader = writer.connect(0).begin(Isolation::RepeatableRead);
    reader.statement().unwrap();
    let mut dropper = begin(&writer);
    dropper.drop_tree(tree).await.unwrap();
    commit(dropper).await;
    freed(&writer, tree).await;
    assert_eq!(reader.tree_size(tree).await.map(|size| size.rows), Ok(0));
    assert_eq!(all_rows(&mut reader, tree).await.unwrap().len(), 2);
}
