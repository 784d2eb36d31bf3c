//! Transactions whose writes and row locks have moved to temporary files.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use futures::FutureExt;
use ledgerline_engine::{Error, KeyPrefetch, RowLock, Wait};
use rand::prelude::*;

use crate::*;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn key(number: u32) -> Vec<u8> {
    number.to_be_bytes().to_vec()
}

fn noise(rng: &mut StdRng, bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    rng.fill_bytes(&mut value);
    value
}

pub fn spilling_writer(volume: &Arc<MemoryVolume>, spill_bytes: usize) -> Arc<Engine> {
    let writer = tiny_writer(volume);
    writer.set_spill_bytes(spill_bytes);
    writer
}

pub async fn fill(
    writer: &Arc<Engine>,
    tree: TreeId,
    keys: impl Iterator<Item = u32>,
    bytes: usize,
) {
    let mut loader = begin(writer);
    for number in keys {
        loader.put(tree, &key(number), &vec![b'x'; bytes]).await.unwrap();
    }
    commit(loader).await;
}

/// Scans a random range in a random direction, and compares it with the model.
async fn check_range(
    (transaction, snapshot): (&mut Transaction, &ledgerline_engine::Snapshot),
    (tree, model): (TreeId, &Model),
    rng: &mut StdRng,
) {
    let low = rng.random_range(0..2000);
    let (low, high) = (key(low), key(low + rng.random_range(1..400)));
    let direction = *[Direction::Forward, Direction::Backward].choose(rng).unwrap();
    let range = (Excluded(&low[..]), Included(&high[..]));
    let (mut cursor, mut rows) =
        (transaction.scan(snapshot, tree, range.0, range.1, direction), vec![]);
    while let Some((key, value)) = cursor.next(transaction).await.unwrap() {
        rows.push((key.to_vec(), value.to_vec()));
    }
    if direction == Direction::Backward {
        rows.reverse();
    }
    assert!(rows.iter().map(|(key, value)| (key, value)).eq(model.range::<[u8], _>(range)));
}

#[tokio::test]
async fn snapshots_and_savepoints_see_the_right_versions_on_disk() {
    for seed in 0..8 {
        let (volume, mut rng) = (MemoryVolume::new(), StdRng::seed_from_u64(seed));
        let writer = spilling_writer(&volume, [0, 2000, 50_000][seed as usize % 3]);
        let (tree, mut model) = (tree_with(&writer, &[]).await, Model::new());
        for _ in 0..3 {
            let (mut transaction, mut marks) = (begin(&writer), Vec::new());
            for _ in 0..2500 {
                // Some keys are written very often, and so have versions in many blocks.
                let keys = *[3, 2000, 2000].choose(&mut rng).unwrap();
                let key = key(rng.random_range(0..keys));
                match rng.random_range(0..400) {
                    0..3 => {
                        let snapshot = transaction.statement().unwrap();
                        marks.push((transaction.savepoint(), snapshot, model.clone()));
                    }
                    3 if !marks.is_empty() => {
                        marks.truncate(rng.random_range(0..marks.len()) + 1);
                        let (savepoint, _, earlier) = marks.last().unwrap();
                        transaction.rollback_to(*savepoint);
                        model.clone_from(earlier);
                    }
                    4..20 if !marks.is_empty() => {
                        let (_, snapshot, earlier) = marks.choose(&mut rng).unwrap();
                        check_range((&mut transaction, snapshot), (tree, earlier), &mut rng).await;
                        let found = transaction.get(snapshot, tree, &key).await.unwrap();
                        assert_eq!(found.as_deref(), earlier.get(&key).map(|value| &value[..]));
                    }
                    20..100 => {
                        transaction.delete(tree, &key).await.unwrap();
                        model.remove(&key);
                    }
                    100..200 => {
                        let found = transaction.insert(tree, &key, b"new").await.unwrap();
                        assert_eq!(found.as_deref(), model.get(&key).map(|value| &value[..]));
                        model.entry(key).or_insert(b"new".to_vec());
                    }
                    _ => {
                        let bytes = *[0, 30, 30, 600, 600, 3000, 20_000].choose(&mut rng).unwrap();
                        let value = noise(&mut rng, bytes);
                        transaction.put(tree, &key, &value).await.unwrap();
                        model.insert(key, value);
                    }
                }
            }
            commit(transaction).await;
            for engine in [&writer, &volume.replica()] {
                let rows = all_rows(&mut begin(engine), tree).await.unwrap();
                assert!(rows.into_iter().eq(model.clone()), "seed {seed}");
            }
        }
        assert!(writer.stats().spilled_commits >= 3);
    }
}

/// Two spilled transactions and a stream of small ones write different keys of the same leaves, which
/// split and empty. In the end every page that was ever taken has been given back.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn leaves_that_others_change_meanwhile_keep_every_row_and_no_page_is_lost() {
    const ROWS: u32 = 3000;
    async fn write(writer: Arc<Engine>, tree: TreeId, client: u32, seed: u64) -> Model {
        let (mut rng, mut model) =
            (StdRng::seed_from_u64(seed * 3 + u64::from(client)), Model::new());
        let (commits, most_rows) = if client == 0 { (500, 12) } else { (6, ROWS) };
        for _ in 0..commits {
            let mut transaction = begin(&writer);
            let (first, step) = (rng.random_range(0..ROWS), rng.random_range(1..3));
            let bytes = *[0, 0, 0, 5, 100, 700, 2000, 9000].choose(&mut rng).unwrap();
            for row in (first..ROWS).step_by(step).take(most_rows as usize) {
                // The small commits fall into only some stretches of the keys.
                let key =
                    key(3 * if client == 0 { row / 300 * 300 + row % 12 } else { row } + client);
                if bytes == 0 {
                    transaction.delete(tree, &key).await.unwrap();
                    model.remove(&key);
                } else {
                    let value = noise(&mut rng, bytes);
                    transaction.put(tree, &key, &value).await.unwrap();
                    model.insert(key, value);
                }
            }
            commit(transaction).await;
        }
        model
    }

    for seed in 0..12 {
        let volume = MemoryVolume::new();
        let (writer, replica) =
            (spilling_writer(&volume, 120_000), volume.replica_with(TINY_CACHE));
        let tree = tree_with(&writer, &[]).await;
        let clients = (0..3).map(|client| tokio::spawn(write(writer.clone(), tree, client, seed)));
        let models = futures::future::try_join_all(clients).await.unwrap();
        let model: Model = models.into_iter().flatten().collect();
        for engine in [&writer, &replica] {
            let rows = all_rows(&mut begin(engine), tree).await.unwrap();
            assert!(rows.into_iter().eq(model.clone()), "seed {seed}");
        }
        let mut dropper = begin(&writer);
        dropper.drop_tree(tree).await.unwrap();
        commit(dropper).await;
        eventually(|| writer.stats().pages_taken == writer.stats().pages_freed).await;
    }
}

async fn can_lock(writer: &Arc<Engine>, tree: TreeId, number: u32, mode: RowLock) -> bool {
    match begin(writer).lock_row(tree, &key(number), mode, Wait::No).await {
        Ok(_) => true,
        Err(Error::LockNotAvailable) => false,
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn locks_on_disk_keep_their_modes_and_are_freed_by_savepoints() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 30_000);
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..4000, 10).await;

    let mut holder = begin(&writer);
    for number in 0..1000 {
        holder.lock_row(tree, &key(number), RowLock::KeyShare, Wait::Block).await.unwrap();
    }
    // Rising inserts are locked as a run.
    for number in 5000..8000 {
        holder.insert(tree, &key(number), b"").await.unwrap();
    }
    let savepoint = holder.savepoint();
    for number in 500..2000 {
        holder.lock_row(tree, &key(number), RowLock::Update, Wait::Block).await.unwrap();
    }
    for number in 8000..11_000 {
        holder.insert(tree, &key(number), b"").await.unwrap();
    }

    for is_rolled_back in [false, true] {
        for number in (0..11_000).step_by(7) {
            let strongest = match number {
                500..2000 if !is_rolled_back => Some(RowLock::Update),
                0..1000 => Some(RowLock::KeyShare),
                5000..8000 => Some(RowLock::NoKeyUpdate),
                8000.. if !is_rolled_back => Some(RowLock::NoKeyUpdate),
                _ => None,
            };
            let expected = [Some(RowLock::NoKeyUpdate), Some(RowLock::KeyShare), None];
            let modes = [RowLock::KeyShare, RowLock::NoKeyUpdate, RowLock::Update];
            for (mode, tolerated) in modes.into_iter().zip(expected) {
                let is_free = can_lock(&writer, tree, number, mode).await;
                assert_eq!(is_free, strongest <= tolerated, "{mode:?} on {number}");
            }
        }
        holder.rollback_to(savepoint);
    }

    // Another load, whose run must not take a key that is locked on disk.
    let mut rival = begin(&writer);
    let rival = tokio::spawn(async move {
        for number in 4700..5000 {
            assert_eq!(rival.insert(tree, &key(number), b"").await, Ok(None));
        }
        rival.insert(tree, &key(5001), b"").await
    });
    waiters(&writer, 1).await;
    commit(holder).await;
    assert!(rival.await.unwrap().unwrap().is_some());
    assert!(can_lock(&writer, tree, 7, RowLock::Update).await);
}

#[tokio::test]
async fn a_transaction_many_times_the_budget_commits() {
    let volume = MemoryVolume::new();
    let writer = tiny_writer(&volume);
    writer.memory().set_limit(4 << 20);
    let tree = tree_with(&writer, &[]).await;
    let (mut loader, mut rng) = (begin(&writer), StdRng::seed_from_u64(0));
    let mut numbers: Vec<u32> = (0..100_000).collect();
    numbers.shuffle(&mut rng);
    for &number in &numbers {
        assert_eq!(loader.insert(tree, &key(number), &[7; 300]).await, Ok(None));
    }
    commit(loader).await;
    assert_eq!(writer.memory().used(), 0);
    let rows = all_rows(&mut begin(&writer), tree).await.unwrap();
    assert!(rows.into_iter().map(|(key, _)| key).eq((0..100_000).map(key)));
}

#[tokio::test]
async fn long_values_on_disk_are_logged_in_steps() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 1 << 20);
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..10, 10_000).await;
    fill(&writer, tree, 5..25, 3 << 20).await;
    assert_eq!(writer.stats().spilled_commits, 1);
    assert!(volume.largest_batch_bytes() <= 2 << 20);
    let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
    let row = |number| (key(number), vec![b'x'; if number < 5 { 10_000 } else { 3 << 20 }]);
    assert!(rows.into_iter().eq((0..25).map(row)));
}

#[tokio::test]
async fn older_snapshots_conflict_with_a_spilled_commit() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 10_000);
    let (tree, other) = (tree_with(&writer, &[]).await, tree_with(&writer, &[]).await);
    fill(&writer, tree, 0..1000, 100).await;

    let mut locker = writer.connect(0).begin(Isolation::RepeatableRead);
    locker.statement().unwrap();
    let mut scanner = writer.connect(0).begin(Isolation::Serializable);
    all_rows(&mut scanner, tree).await.unwrap();
    let mut reader = writer.connect(0).begin(Isolation::Serializable);
    let snapshot = reader.statement().unwrap();
    reader.get(&snapshot, tree, &key(2)).await.unwrap();
    fill(&writer, tree, (0..1000).step_by(2), 200).await;

    assert!(locker.lock_row(tree, &key(1), RowLock::Update, Wait::No).await.is_ok());
    let lost = locker.lock_row(tree, &key(2), RowLock::Update, Wait::No).await;
    assert_eq!(lost.err(), Some(Error::ConcurrentUpdate));
    for (mut transaction, name) in [(scanner, b"a"), (reader, b"b")] {
        transaction.put(other, name, b"").await.unwrap();
        assert_eq!(transaction.commit().await.err(), Some(Error::Serialization));
    }
}

/// Waits until all that has been ordered is in the pages. The first batch that is counted here has the
/// last of that or follows it, and the second begins after that one is applied.
async fn until_applied(writer: &Arc<Engine>, scratch: TreeId) {
    for _ in 0..2 {
        let batches = writer.stats().batches;
        let mut later = begin(writer);
        later.write_unlocked(scratch, b"later", Some(b"")).await.unwrap();
        let _later = later.commit().await.unwrap();
        eventually(|| writer.stats().batches > batches).await;
    }
}

/// The row's leaf is durable by then, and the batch that links it has no record for it.
#[tokio::test]
async fn a_reply_that_shows_a_row_of_a_shadow_leaf_waits_for_its_commit() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let (tree, other_tree) = (tree_with(&writer, &[]).await, tree_with(&writer, &[]).await);
    writer.set_spill_bytes(10_000);
    let mut loader = begin(&writer);
    for number in 0..1000 {
        loader.put(tree, &key(number), &[7; 100]).await.unwrap();
    }
    // Each step of the commit becomes durable before the next, except for the last.
    let mut committing = Box::pin(loader.commit());
    let ordered = loop {
        volume.set_stalled(true);
        if let Some(ordered) = (&mut committing).now_or_never() {
            break ordered.unwrap();
        }
        until_applied(&writer, other_tree).await;
        if writer.stats().spilled_commits == 0 {
            volume.set_stalled(false);
            eventually(|| volume.batches_in_flight() == 0).await;
        }
    };

    let mut reader = begin(&writer);
    let snapshot = reader.statement().unwrap();
    assert!(reader.get(&snapshot, tree, &key(500)).await.unwrap().is_some());
    assert!(reader.ticket().wait().now_or_never().is_none(), "the commit is not durable");
    volume.set_stalled(false);
    ordered.wait().await.unwrap();
}

/// The old leaves stay as they were for a moment, so only the writer's note says that they are gone.
#[tokio::test]
async fn leaves_that_were_found_before_a_spilled_commit_are_not_used_after_it() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..60_000, 100).await;
    // The leaves of these keys are the last to be erased.
    let (written, read) = (key(59_001), key(59_500));
    let mut early_writer = begin(&writer);
    early_writer.put(tree, &written, b"early").await.unwrap();
    let mut early_reader = begin(&writer);
    early_reader.statement().unwrap();
    let mut keys = Box::<KeyPrefetch>::default();
    keys.add(tree, &read);
    early_reader.prefetch_keys(keys);

    writer.set_spill_bytes(100_000);
    let mut loader = begin(&writer);
    for number in (0..60_000).step_by(2) {
        loader.put(tree, &key(number), b"spilled").await.unwrap();
    }
    loader.commit().await.unwrap();
    let locked = early_reader.lock_row(tree, &read, RowLock::Update, Wait::No).await;
    assert_eq!(locked.unwrap().as_deref(), Some(&b"spilled"[..]));
    commit(early_writer).await;
    let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
    assert_eq!(rows[59_001], (written, b"early".to_vec()));
}

#[tokio::test]
async fn the_leaves_that_a_spilled_commit_replaces_are_erased_after_it() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 100_000);
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..10_000, 1000).await;
    let before = volume.pages_with_contents();
    fill(&writer, tree, 0..10_000, 1000).await;
    eventually(|| volume.pages_with_contents() < before * 11 / 10).await;
}

#[tokio::test]
async fn a_failover_in_the_middle_of_a_spilled_commit_leaves_no_row_and_no_page() {
    let volume = MemoryVolume::new();
    let (writer, replica) = (spilling_writer(&volume, 100_000), volume.replica_with(TINY_CACHE));
    let tree = tree_with(&writer, &[]).await;
    let mut loader = begin(&writer);
    for number in 0..10_000 {
        loader.insert(tree, &key(number), &[7; 1000]).await.unwrap();
    }
    let committing = tokio::spawn(loader.commit());
    while volume.pages() < 500 {
        tokio::task::yield_now().await;
    }
    volume.promote(&replica);
    assert_eq!(committing.await.unwrap().err(), Some(Error::Deposed));
    assert_eq!(all_rows(&mut begin(&replica), tree).await.unwrap(), []);

    // The same rows again use the pages that the first attempt wrote.
    fill(&replica, tree, 0..10_000, 1000).await;
    assert!(volume.pages() < 10_000 / 7 + 100, "{} pages", volume.pages());
}

/// Its statements took no room in the volume, so it is the commit that must not overfill it.
#[tokio::test]
async fn a_spilled_commit_stops_growing_a_volume_that_has_no_room() {
    type Shortage = fn(&MemoryVolume, bool);
    let shortages: [(Shortage, _); 2] = [
        (MemoryVolume::set_short_of_room, Error::DiskFull),
        (MemoryVolume::set_outgrown, Error::CannotGrow),
    ];
    for (set_shortage, refusal) in shortages {
        let volume = MemoryVolume::new();
        let writer = spilling_writer(&volume, 1 << 20);
        let tree = tree_with(&writer, &[]).await;
        let mut loader = begin(&writer);
        for number in 0..30_000 {
            loader.insert(tree, &key(number), &[7; 1000]).await.unwrap();
        }
        let committing = tokio::spawn(loader.commit());
        while volume.pages() < 1000 {
            tokio::task::yield_now().await;
        }
        set_shortage(&volume, true);
        assert_eq!(committing.await.unwrap().err(), Some(refusal));
        assert!(volume.pages() < 2500, "{} pages", volume.pages());
        assert_eq!(all_rows(&mut begin(&writer), tree).await.unwrap(), []);
    }
}

#[tokio::test]
async fn a_spilled_delete_commits_while_storage_is_short_of_room() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 100_000);
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..20_000, 1000).await;
    volume.set_short_of_room(true);
    let mut deleter = begin(&writer);
    for number in (0..20_000).step_by(2) {
        deleter.delete(tree, &key(number)).await.unwrap();
    }
    commit(deleter).await;
    assert_eq!(all_rows(&mut begin(&writer), tree).await.unwrap().len(), 10_000);
}
