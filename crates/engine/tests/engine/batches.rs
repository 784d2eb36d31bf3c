//! However much is committed at once, each batch fits a message. The volume in memory asserts that.

use ledgerline_simhost::Sim;
use rand::prelude::*;

use crate::*;

/// Does not shrink in a record, or in the cache.
fn noise(seed: usize, bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    StdRng::seed_from_u64(seed as u64).fill_bytes(&mut value);
    value
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_fills_the_roots_of_thousands_of_trees_commits() {
    fill_the_roots_of_thousands_of_trees(usize::MAX).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_on_disk_that_fills_the_roots_of_thousands_of_trees_commits() {
    fill_the_roots_of_thousands_of_trees(1 << 20).await;
}

async fn fill_the_roots_of_thousands_of_trees(spill_bytes: usize) {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    writer.set_spill_bytes(spill_bytes);
    let create = async |_| {
        let (mut creator, mut trees) = (begin(&writer), Vec::new());
        for _ in 0..75 {
            trees.push(creator.create_tree().await.unwrap());
        }
        commit(creator).await;
        trees
    };
    let trees = futures::future::join_all((0..100).map(create)).await.concat();

    // First each root is filled. Then each gets four leaves, with long keys to tell them apart.
    let key = |row: usize| [&noise(row / 6, 2_400)[..], &[row as u8]].concat();
    let mut model = std::collections::BTreeMap::new();
    for rows in [0..3, 3..12] {
        let mut transaction = begin(&writer);
        for row in rows {
            let (key, value) = match row {
                0..3 => (vec![row as u8], noise(row, 2_400)),
                _ => (key(row), Vec::new()),
            };
            for &tree in &trees {
                transaction.write_unlocked(tree, &key, Some(&value)).await.unwrap();
            }
            model.insert(key, value);
        }
        commit(transaction).await;

        let mut reader = begin(&volume.replica());
        for &tree in &trees {
            assert!(all_rows(&mut reader, tree).await.unwrap().into_iter().eq(model.clone()));
            let snapshot = reader.statement().unwrap();
            let stretch = reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap();
            assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
        }
    }
}

/// In simulated time every load takes its steps while the applier lingers, so they meet in one round.
#[test]
fn loads_that_commit_side_by_side_on_a_full_cache_all_commit() {
    const LOADS: usize = 170;
    let sim = Sim::new(1);
    let machine = sim.machine("writer");
    let empty = tokio::runtime::Runtime::new().unwrap().block_on(async { MemoryVolume::new() });
    let volume = empty.copy_on(machine.start().host());
    // Any two pages fill it.
    let writer = volume.replica_with(with_cache(16 << 10));
    volume.promote(&writer);
    let rows: Rows =
        (0..2_100).map(|row| (usize::to_be_bytes(row).into(), noise(row, 300))).collect();
    sim.run(async {
        let (mut trees, mut loaders) = (Vec::new(), Vec::new());
        for _ in 0..LOADS {
            let (tree, mut loader) = (tree_with(&writer, &[]).await, begin(&writer));
            for (key, value) in &rows {
                loader.write_unlocked(tree, key, Some(value)).await.unwrap();
            }
            trees.push(tree);
            loaders.push(loader);
        }
        futures::future::join_all(loaders.into_iter().map(commit)).await;
        for engine in [&writer, &volume.replica()] {
            for &tree in &trees {
                assert!(all_rows(&mut begin(engine), tree).await.unwrap() == rows);
            }
        }
    });
    assert_eq!(machine.halted(), None);
    let largest = volume.largest_batch_bytes();
    assert!(largest < 8 << 20, "the leaves of many loads made a batch of {largest} bytes");
}

/// The rounds range from those that are proven to fit before any share is planned, through those that are
/// proven to on the way, to those that need early batches though their rows are few bytes.
#[test]
fn rounds_of_small_commits_that_each_split_a_leaf_stay_within_a_batch() {
    // Without workers the one share's bound decides alone. With them, most shares are planned before the last is gathered.
    for cores in [1, 32] {
        split_a_leaf_in_each_commit(cores);
    }
}

fn split_a_leaf_in_each_commit(cores: usize) {
    const BATCH_BYTES: usize = 1 << 20;
    const ROWS: usize = 24_000;
    let sim = Sim::new(1);
    let machine = sim.machine("writer");
    machine.set_cores(cores);
    let volume = MemoryVolume::on(machine.start().host());
    volume.set_batch_bytes(BATCH_BYTES);
    // Long keys give each parent few leaves, so that a round has many shares.
    let key = |row: usize, round: u8| [&[0; 200][..], &row.to_be_bytes(), &[round]].concat();
    sim.run(async {
        let writer = volume.replica_with(Config { always_shares: true, ..Config::default() });
        volume.promote(&writer);
        let (tree, mut load) = (tree_with(&writer, &[]).await, begin(&writer));
        let mut model = std::collections::BTreeMap::new();
        for row in 0..ROWS {
            load.put(tree, &key(row, 0), &noise(row, 500)).await.unwrap();
            model.insert(key(row, 0), noise(row, 500));
        }
        commit(load).await;
        let mut rng = StdRng::seed_from_u64(1);
        for (round, commits) in (1..).zip([8, 8, 20, 40, 80, 160, 320, 400, 10]) {
            let mut transactions = Vec::new();
            for row in rand::seq::index::sample(&mut rng, ROWS, commits) {
                let (mut transaction, value) = (begin(&writer), noise(row, 1200));
                transaction.put(tree, &key(row, round), &value).await.unwrap();
                model.insert(key(row, round), value);
                transactions.push(transaction);
            }
            futures::future::join_all(transactions.into_iter().map(commit)).await;
            let largest = volume.largest_batch_bytes();
            assert!(largest <= BATCH_BYTES, "{commits} commits made a batch of {largest} bytes");
        }
        for engine in [&writer, &volume.replica()] {
            let rows = all_rows(&mut begin(engine), tree).await.unwrap();
            assert!(rows.into_iter().eq(model.clone()));
        }
    });
    assert_eq!(machine.halted(), None);
}

#[tokio::test]
async fn on_small_journals_a_commit_is_split_or_else_refused_before_it_is_ordered() {
    commit_on_small_journals(usize::MAX).await;
}

#[tokio::test]
async fn on_small_journals_a_commit_from_disk_is_split_or_else_refused_before_it_is_ordered() {
    commit_on_small_journals(0).await;
}

async fn commit_on_small_journals(spill_bytes: usize) {
    const BATCH_BYTES: usize = 128 << 10;
    let volume = MemoryVolume::new();
    volume.set_batch_bytes(BATCH_BYTES);
    let writer = volume.writer();
    writer.set_spill_bytes(spill_bytes);
    let (tree, mut model) = (tree_with(&writer, &[]).await, std::collections::BTreeMap::new());
    // A load; updates that are staged, and that are too few for that; and long values.
    let rounds = [(8000, 1, 500), (8000, 1, 400), (2400, 1, 500), (1, 1, 1 << 20), (3, 9, 3 << 20)];
    for (round, (rows, step, bytes)) in rounds.into_iter().enumerate() {
        let mut transaction = begin(&writer);
        for row in (0..rows).map(|row| row * step) {
            let (key, value) = (usize::to_be_bytes(row).to_vec(), noise(row + round, bytes));
            transaction.put(tree, &key, &value).await.unwrap();
            model.insert(key, value);
        }
        commit(transaction).await;
        let largest = volume.largest_batch_bytes();
        assert!(largest <= BATCH_BYTES, "round {round} made a batch of {largest} bytes");
    }

    let mut transaction = begin(&writer);
    transaction.put(tree, b"too long", &vec![0; 129 << 20]).await.unwrap();
    transaction.put(tree, b"short", b"").await.unwrap();
    let refusal = transaction.commit().await.err();
    assert!(matches!(refusal, Some(ledgerline_engine::Error::TooLarge { .. })), "{refusal:?}");
    assert!(all_rows(&mut begin(&volume.replica()), tree).await.unwrap().into_iter().eq(model));
}

/// The ranges follow the round before, so one worker gets all of this commit, however many there are.
#[tokio::test]
async fn a_large_commit_within_one_workers_share_copies_no_leaf() {
    const BATCH_BYTES: usize = 1 << 20;
    let volume = MemoryVolume::new();
    volume.set_batch_bytes(BATCH_BYTES);
    let writer = volume.writer();
    let mut trees = Vec::new();
    for _ in 0..16 {
        trees.push(tree_with(&writer, &[]).await);
    }
    let write = async |trees: &[TreeId], rows: u16, parity: u16, value: &[u8]| {
        let mut transaction = begin(&writer);
        for &tree in trees {
            for key in (0..rows).map(|row| (2 * row + parity).to_be_bytes()) {
                transaction.put(tree, &key, value).await.unwrap();
            }
        }
        commit(transaction).await;
    };
    write(&trees[..1], 3000, 0, &noise(0, 300)).await;
    write(&trees[..1], 3000, 1, &noise(1, 24)).await;
    write(&trees, 100, 1, &noise(2, 24)).await;

    let before = writer.stats().log_bytes;
    write(&trees[..1], 3000, 1, &noise(3, 24)).await;
    let logged = writer.stats().log_bytes - before;
    assert!(logged < BATCH_BYTES as u64 / 10, "{logged} bytes");
}
