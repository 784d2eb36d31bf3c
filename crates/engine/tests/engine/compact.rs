//! Leaves' parents that take much of the cache, or more than all of it.

use ledgerline_engine::{Checked, Group, Purpose, Stats};
use rand::prelude::*;

use crate::*;

/// Four fill a leaf. Their parents then take 1.3 MB.
const ROWS: u64 = 24_000;
const CACHE: Config = Config::with_cache(1 << 20);

/// Neighbours differ only at their ends, so separators are long, though a parent's share no prefix.
fn key(row: u64) -> Vec<u8> {
    let middle: [u8; 200] = SmallRng::seed_from_u64(row / 16).random();
    [&(row / 16).to_be_bytes()[..], &middle, &row.to_be_bytes()].concat()
}

/// The values are random, so that no leaf is ever packed.
async fn fill(writer: &Arc<Engine>, tree: TreeId, rows: u64) {
    for first in (0..rows).step_by(100) {
        let mut transaction = begin(writer);
        for row in first..first + 100 {
            let value: [u8; 1400] = SmallRng::seed_from_u64(row).random();
            transaction.put(tree, &key(row), &value).await.unwrap();
        }
        commit(transaction).await;
    }
}

/// Inserts `per_commit` new keys at a time, each just after one of the `rows`. Returns the
/// writer's counts from before and after 3,000 of them, and the most that it ever cached.
async fn insert_among(
    writer: &Arc<Engine>,
    tree: TreeId,
    rows: &[u64],
    per_commit: usize,
) -> (Stats, Stats, u64) {
    let (mut rng, mut stats, mut most_bytes) = (StdRng::seed_from_u64(1), Vec::new(), 0);
    for _ in 0..2 {
        for _ in 0..3000 / per_commit {
            let mut transaction = begin(writer);
            for _ in 0..per_commit {
                let new = [key(*rows.choose(&mut rng).unwrap()), rng.random::<[u8; 8]>().into()];
                assert_eq!(transaction.insert(tree, &new.concat(), b"").await, Ok(None));
            }
            commit(transaction).await;
            most_bytes = writer.stats().cached_bytes.max(most_bytes);
        }
        stats.push(writer.stats());
    }
    (stats.remove(0), stats.remove(0), most_bytes)
}

fn new_writer(volume: &Arc<MemoryVolume>) -> Arc<Engine> {
    let writer = volume.replica_with(CACHE);
    volume.promote(&writer);
    writer
}

#[tokio::test]
async fn parents_that_fit_without_their_free_space_are_neither_packed_nor_dropped() {
    let volume = MemoryVolume::new();
    let loader = new_writer(&volume);
    let tree = tree_with(&loader, &[]).await;
    fill(&loader, tree, ROWS).await;
    let (kept, removed): (Vec<_>, Vec<_>) = (0..ROWS).partition(|row| row / 32 % 3 == 0);
    for rows in removed.chunks(100) {
        let mut transaction = begin(&loader);
        for &row in rows {
            transaction.delete(tree, &key(row)).await.unwrap();
        }
        commit(transaction).await;
    }

    let (before, after, most_bytes) = insert_among(&new_writer(&volume), tree, &kept, 5).await;
    assert!(after.cache_unpacks - before.cache_unpacks < 100, "{before:?} {after:?}");
    assert!(after.inner_page_misses - before.inner_page_misses < 10, "{before:?} {after:?}");
    assert!(most_bytes <= CACHE.cache_bytes as u64, "{most_bytes}");
}

#[tokio::test]
async fn parents_that_do_not_fit_cost_one_read_each_and_do_not_spin_the_clock() {
    let volume = MemoryVolume::new();
    let loader = new_writer(&volume);
    let tree = tree_with(&loader, &[]).await;
    fill(&loader, tree, ROWS).await;

    let rows = Vec::from_iter(0..ROWS);
    let (before, after, most_bytes) = insert_among(&new_writer(&volume), tree, &rows, 5).await;
    // About half of the parents fit.
    let misses = after.inner_page_misses - before.inner_page_misses;
    assert!((1000..2000).contains(&misses), "{before:?} {after:?}");
    assert!((after.clock_passes - before.clock_passes) * 8 < misses, "{before:?} {after:?}");
    assert!(most_bytes <= CACHE.cache_bytes as u64, "{most_bytes}");
}

/// Reads so many other parents that the clock replaces all those that it may.
async fn read_everywhere(writer: &Arc<Engine>, tree: TreeId) {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..2000 {
        let (mut transaction, row) = (begin(writer), rng.random_range(ROWS / 4..ROWS));
        let snapshot = transaction.statement().unwrap();
        assert!(transaction.get(&snapshot, tree, &key(row)).await.unwrap().is_some());
    }
}

#[tokio::test]
async fn a_parent_is_read_once_however_long_its_group_and_then_its_commit_wait() {
    let volume = MemoryVolume::new();
    let loader = new_writer(&volume);
    let tree = tree_with(&loader, &[]).await;
    fill(&loader, tree, ROWS).await;
    let writer = volume.replica_with(Config { always_probes: true, ..CACHE });
    volume.promote(&writer);
    let other = tree_with(&writer, &[]).await;
    read_everywhere(&writer, tree).await;

    let (mut transaction, mut group) = (begin(&writer), Group::default());
    group.begin(&mut transaction, false).unwrap();
    let new_keys = (1..ROWS / 4).step_by(150).map(|row| [key(row), vec![0]].concat());
    let rows = Vec::from_iter(new_keys.map(|key| group.row(tree, &key, Purpose::Insert)));
    group.read_cached().unwrap();
    while rows.iter().filter(|&&row| group.exists(row).is_err()).count() > 0 {
        group.read_needed(&mut transaction).await.unwrap();
    }
    read_everywhere(&writer, tree).await;

    volume.hold_applier(true);
    put(&writer, other, "the applier", "stops after this").await;
    rows.iter().for_each(|&row| group.put(row, b"").unwrap());
    group.end_call(true);
    assert_eq!(group.check(&mut transaction).await, Ok(Checked::Current));
    let ticket = group.commit(&mut transaction).unwrap().unwrap();
    group.end(&transaction);
    read_everywhere(&writer, tree).await;

    let before = writer.stats();
    volume.hold_applier(false);
    ticket.wait().await.unwrap();
    eventually(|| writer.stats().blind_writes > before.blind_writes).await;
    let after = writer.stats();
    assert!(after.blind_writes - before.blind_writes > 30, "{before:?} {after:?}");
    // The pages above the parents are not claimed.
    assert!(after.inner_page_misses - before.inner_page_misses < 10, "{before:?} {after:?}");
    assert!(before.cached_bytes <= CACHE.cache_bytes as u64, "{before:?}");
}

#[tokio::test]
async fn a_full_replica_takes_over_with_the_parents_that_were_made_while_it_followed() {
    let volume = MemoryVolume::new();
    let (writer, replica) = (new_writer(&volume), volume.replica_with(CACHE));
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, ROWS / 4).await;
    assert!(replica.stats().cached_bytes <= CACHE.cache_bytes as u64);

    volume.promote(&replica);
    let before = replica.stats().inner_page_misses;
    let mut transaction = begin(&replica);
    let snapshot = transaction.statement().unwrap();
    for row in (0..ROWS / 4).step_by(100) {
        assert!(transaction.get(&snapshot, tree, &key(row)).await.unwrap().is_some());
    }
    assert_eq!(replica.stats().inner_page_misses, before);
}
