//! More data than the cache has room for.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::testing::MemoryVolume;
use ledgerline_engine::{Config, Engine, Isolation, Transaction, TreeId};
use ledgerline_simhost::Sim;
use rand::prelude::*;

use crate::{all_rows, begin, commit, tree_with};

const CACHE: Config = Config::with_cache(2 << 20);
/// Of 30 bytes each in a page.
const ROWS: u64 = 120_000;
const ROWS_PER_WIDE_LEAF: u64 = 5;
const WRITTEN_LEAVES: u64 = 100;

fn value(version: u8) -> [u8; 18] {
    let mut value = *b"like all the rest ";
    value[17] = version;
    value
}

async fn loaded_writer(volume: &Arc<MemoryVolume>, rows: &[Vec<u8>]) -> (Arc<Engine>, TreeId) {
    let engine = volume.replica_with(CACHE);
    volume.promote(&engine);
    let tree = tree_with(&engine, &[]).await;
    fill(&engine, tree, rows).await;
    (engine, tree)
}

async fn fill(engine: &Arc<Engine>, tree: TreeId, rows: &[Vec<u8>]) {
    for (step, rows) in rows.chunks(1000).enumerate() {
        let mut transaction = begin(engine);
        for (at, row) in rows.iter().enumerate() {
            transaction.put(tree, &((step * 1000 + at) as u64).to_be_bytes(), row).await.unwrap();
        }
        commit(transaction).await;
    }
}

async fn read(transaction: &mut Transaction, tree: TreeId, key: u64) -> Vec<u8> {
    let snapshot = transaction.statement().unwrap();
    transaction.get(&snapshot, tree, &key.to_be_bytes()).await.unwrap().unwrap().to_vec()
}

#[tokio::test]
async fn short_rows_of_twice_the_caches_size_are_changed_and_followed_without_storage() {
    let volume = MemoryVolume::new();
    let (writer, tree) = loaded_writer(&volume, &vec![value(0).to_vec(); ROWS as usize]).await;
    let replica = volume.replica_with(CACHE);
    let mut old = replica.connect(0).begin(Isolation::RepeatableRead);
    for key in (0..ROWS).step_by(100) {
        read(&mut old, tree, key).await;
    }
    let misses = || [&writer, &replica].map(|engine| engine.stats().cache_misses);
    let before = misses();

    // The first leaves get enough records to be packed afresh on the replica, several times.
    let (mut rng, mut versions) = (StdRng::seed_from_u64(1), vec![0; ROWS as usize]);
    for version in 1..=200 {
        let mut transaction = begin(&writer);
        for bound in [ROWS, ROWS, ROWS, 500, 500] {
            let key = rng.random_range(0..bound);
            transaction.put(tree, &key.to_be_bytes(), &value(version)).await.unwrap();
            versions[key as usize] = version;
        }
        commit(transaction).await;
    }
    for engine in [&writer, &replica] {
        let rows = all_rows(&mut begin(engine), tree).await.unwrap();
        assert!(rows.iter().map(|(_, row)| row[17]).eq(versions.iter().copied()));
        assert!(engine.stats().cache_unpacks > 100);
        assert!(engine.stats().cached_bytes <= CACHE.cache_bytes as u64);
    }
    assert_eq!(misses(), before);
    assert!(all_rows(&mut old, tree).await.unwrap().iter().all(|(_, row)| row[17] == 0));
}

#[tokio::test]
async fn pages_that_do_not_pack_are_dropped_to_keep_within_the_bound() {
    let mut rng = StdRng::seed_from_u64(2);
    let rows: Vec<Vec<u8>> = (0..40_000).map(|_| rng.random::<[u8; 200]>().to_vec()).collect();
    let (engine, tree) = loaded_writer(&MemoryVolume::new(), &rows).await;
    for _ in 0..2000 {
        let key = rng.random_range(0..rows.len());
        assert_eq!(read(&mut begin(&engine), tree, key as u64).await, rows[key]);
    }
    assert!(engine.stats().cache_misses > 1000);
    assert!(engine.stats().cached_bytes <= CACHE.cache_bytes as u64);
}

/// Rows that fill a leaf in fives. Those of one leaf are alike, so leaves pack well.
fn wide_rows(leaves: usize) -> Vec<Vec<u8>> {
    (0..leaves * ROWS_PER_WIDE_LEAF as usize).map(|_| vec![b'x'; 1500]).collect()
}

async fn wide_tree(engine: &Arc<Engine>, leaves: usize) -> TreeId {
    let tree = tree_with(engine, &[]).await;
    fill(engine, tree, &wide_rows(leaves)).await;
    tree
}

#[tokio::test]
async fn leaves_that_are_read_once_are_not_packed_and_push_out_no_hot_or_inner_page() {
    const COLD_LEAVES: u64 = 8000;
    const HOT_LEAVES: u64 = 30;
    let volume = MemoryVolume::new();
    let (engine, cold) = loaded_writer(&volume, &wide_rows(COLD_LEAVES as usize)).await;
    let hot = wide_tree(&engine, HOT_LEAVES as usize).await;
    let mut rng = StdRng::seed_from_u64(3);
    let mut run = async |rounds: u64| {
        let before = engine.stats();
        for round in 0..rounds {
            let key = rng.random_range(0..COLD_LEAVES * ROWS_PER_WIDE_LEAF);
            read(&mut begin(&engine), cold, key).await;
            read(&mut begin(&engine), hot, round % HOT_LEAVES * ROWS_PER_WIDE_LEAF).await;
        }
        let after = engine.stats();
        (after.cache_misses - before.cache_misses, after.cache_unpacks - before.cache_unpacks)
    };
    run(10_000).await;
    let (misses, unpacks) = run(5000).await;
    assert!(misses <= 5000 && unpacks < 300, "{misses} misses and {unpacks} unpackings");
}

#[tokio::test]
async fn packing_resumes_when_the_leaves_in_use_would_fit_again() {
    let (engine, tree) = loaded_writer(&MemoryVolume::new(), &wide_rows(8000)).await;
    let mut rng = StdRng::seed_from_u64(4);
    let mut misses_over = async |leaves: u64| {
        let before = engine.stats().cache_misses;
        for _ in 0..8000 {
            read(&mut begin(&engine), tree, rng.random_range(0..leaves * ROWS_PER_WIDE_LEAF)).await;
        }
        engine.stats().cache_misses - before
    };
    assert!(misses_over(8000).await > 6000);
    misses_over(400).await;
    let misses = misses_over(400).await;
    assert!(misses < 100, "{misses} misses");
}

#[tokio::test]
async fn a_leaf_that_was_written_is_not_read_again_however_many_others_are_meanwhile() {
    let (engine, tree) = loaded_writer(&MemoryVolume::new(), &wide_rows(8000)).await;
    let mut rng = StdRng::seed_from_u64(5);
    let mut read_elsewhere = async |count: usize| {
        for _ in 0..count {
            let key = rng.random_range(1000..8000) * ROWS_PER_WIDE_LEAF;
            read(&mut begin(&engine), tree, key).await;
        }
    };
    read_elsewhere(5000).await;
    let mut open = Vec::new();
    for leaf in 0..60 {
        let (mut transaction, key) = (begin(&engine), leaf * 2 * ROWS_PER_WIDE_LEAF);
        read(&mut transaction, tree, key).await;
        transaction.put(tree, &key.to_be_bytes(), &[b'y'; 1500]).await.unwrap();
        open.push(transaction);
    }
    read_elsewhere(1000).await;
    let before = engine.stats().cache_misses;
    for transaction in open {
        commit(transaction).await;
    }
    assert_eq!(engine.stats().cache_misses, before);
}

/// What becomes of the transactions in [`rereads_of_written_leaves`] before the clock turns.
#[derive(Clone, Copy, PartialEq)]
enum Writers {
    AreBusy,
    GoIdle,
    RollBack,
}

/// Has transactions write to half as many leaves as the cache has room for, and then turns the clock
/// so often that no hold would last. Says how many of those leaves have to be read again.
fn rereads_of_written_leaves(writers: Writers) -> u64 {
    let sim = Sim::new(1);
    let volume = MemoryVolume::on(sim.machine("writer").start().host());
    let rereads = sim.run(async {
        let (engine, tree) = loaded_writer(&volume, &wide_rows(8000)).await;
        let mut rng = StdRng::seed_from_u64(6);
        let mut read_elsewhere = async |count: usize| {
            for _ in 0..count {
                let key = rng.random_range(1000..8000) * ROWS_PER_WIDE_LEAF;
                read(&mut begin(&engine), tree, key).await;
            }
        };
        read_elsewhere(5000).await;
        let keys = || (0..WRITTEN_LEAVES).map(|leaf| leaf * 2 * ROWS_PER_WIDE_LEAF);
        let mut open = Vec::new();
        for key in keys() {
            let mut transaction = begin(&engine);
            read(&mut transaction, tree, key).await;
            transaction.put(tree, &key.to_be_bytes(), &[b'y'; 1500]).await.unwrap();
            open.push(transaction);
        }
        match writers {
            Writers::AreBusy => {}
            Writers::GoIdle => sim.sleep(Duration::from_secs(2)).await,
            Writers::RollBack => open.clear(),
        }
        read_elsewhere(100_000).await;
        // Only leaves are to be counted, so their parent is brought back by way of one between them.
        read(&mut begin(&engine), tree, ROWS_PER_WIDE_LEAF).await;
        let before = engine.stats().cache_misses;
        for key in keys() {
            read(&mut begin(&engine), tree, key).await;
        }
        engine.stats().cache_misses - before
    });
    sim.shut_down();
    rereads
}

#[test]
fn written_leaves_outlast_any_number_of_passes_unless_their_writers_go_idle_or_roll_back() {
    assert_eq!(rereads_of_written_leaves(Writers::AreBusy), 0);
    for writers in [Writers::GoIdle, Writers::RollBack] {
        assert!(rereads_of_written_leaves(writers) >= WRITTEN_LEAVES);
    }
}

#[tokio::test]
async fn a_full_replica_takes_over_with_the_pages_that_the_writer_changes_often() {
    const HOT_LEAVES: u64 = 40;
    let volume = MemoryVolume::new();
    let (writer, cold) = loaded_writer(&volume, &wide_rows(4000)).await;
    let hot = wide_tree(&writer, HOT_LEAVES as usize).await;
    let replica = volume.replica_with(CACHE);
    let write_hot_leaves = async |engine: &Arc<Engine>, version: u8| {
        let mut transaction = begin(engine);
        for key in (0..HOT_LEAVES).map(|leaf| leaf * ROWS_PER_WIDE_LEAF) {
            read(&mut transaction, hot, key).await;
            transaction.put(hot, &key.to_be_bytes(), &[version; 1500]).await.unwrap();
        }
        commit(transaction).await;
    };
    let mut rng = StdRng::seed_from_u64(6);
    let mut read_cold_leaves = async |count: usize| {
        for _ in 0..count {
            read(&mut begin(&replica), cold, rng.random_range(0..4000 * ROWS_PER_WIDE_LEAF)).await;
        }
    };
    read_cold_leaves(3000).await;
    for version in 0..200 {
        write_hot_leaves(&writer, version).await;
        read_cold_leaves(20).await;
    }

    volume.promote(&replica);
    let before = replica.stats().cache_misses;
    write_hot_leaves(&replica, 0).await;
    // The hot tree's root and the writer's own records of free pages were never changed.
    let misses = replica.stats().cache_misses - before;
    assert!(misses < 10, "{misses} misses");
}

#[tokio::test]
async fn a_cold_node_fetches_all_inner_pages_of_a_tree_in_which_it_misses_many() {
    const KEYS: u64 = 4000;
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    // Long keys that differ only at their ends make many inner pages.
    let key = |number: u64| [&[0; 1000][..], &number.to_be_bytes()].concat();
    let mut loader = begin(&writer);
    for number in 0..KEYS {
        loader.put(tree, &key(number), b"").await.unwrap();
    }
    commit(loader).await;

    let replica = volume.replica();
    let look_up = async |number: u64| {
        let mut reader = begin(&replica);
        let snapshot = reader.statement().unwrap();
        assert!(reader.get(&snapshot, tree, &key(number)).await.unwrap().is_some());
    };
    for number in (0..KEYS / 4).step_by(50) {
        look_up(number).await;
    }
    // This runtime has one thread, so the prefetch is over once some turns have brought no read.
    let mut before = 0;
    while std::mem::replace(&mut before, replica.stats().cache_misses) != before {
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
    }
    for number in (KEYS / 2..KEYS).step_by(100) {
        look_up(number).await;
    }
    assert_eq!(replica.stats().cache_misses - before, KEYS / 2 / 100, "one leaf for each key");
}

#[test]
fn a_new_replica_is_warm_only_once_it_has_the_inner_pages_of_a_tree_that_is_changing() {
    const KEYS: u64 = 4000;
    let sim = Sim::new(1);
    let host = sim.machine("db").start().host();
    let volume = MemoryVolume::on(host.clone());
    sim.run(async {
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        let key = |number: u64| [&[0; 1000][..], &number.to_be_bytes()].concat();
        let mut loader = begin(&writer);
        for number in 0..KEYS {
            loader.put(tree, &key(number), b"a").await.unwrap();
        }
        commit(loader).await;

        let replica = volume.slow_replica(Config::with_cache(64 << 20), Duration::from_millis(50));
        let change = async |engine: &Arc<Engine>, keys: std::ops::Range<u64>| {
            let mut transaction = begin(engine);
            for number in keys.step_by(20) {
                let snapshot = transaction.statement().unwrap();
                transaction.get(&snapshot, tree, &key(number)).await.unwrap();
                transaction.put(tree, &key(number), b"b").await.unwrap();
            }
            commit(transaction).await;
        };
        host.sleep(Duration::from_millis(1)).await;
        change(&writer, 0..KEYS / 2).await;
        while !ledgerline_log::port::Compute::is_warm(&*replica) {
            host.sleep(Duration::from_millis(10)).await;
        }
        let before = replica.stats().cache_misses;
        for number in (0..KEYS).step_by(20) {
            ledgerline_log::port::Compute::fresh(&*replica, host.now());
            let mut reader = begin(&replica);
            let snapshot = reader.statement().unwrap();
            reader.get(&snapshot, tree, &key(number)).await.unwrap();
        }
        assert_eq!(replica.stats().cache_misses - before, KEYS / 2 / 20, "only unchanged leaves");
    });
}

#[tokio::test]
async fn inner_pages_that_do_not_fit_are_counted_and_cost_one_miss_for_each_level() {
    const KEYS: u64 = 4000;
    // Neighbours differ only at their ends, so that separators are long and inner pages many.
    let key = |row: u64| {
        let mut key = vec![0; 1000];
        SmallRng::seed_from_u64(row / 8).fill_bytes(&mut key);
        [&(row / 8).to_be_bytes()[..], &key, &row.to_be_bytes()].concat()
    };
    let volume = MemoryVolume::new();
    let (writer, tree) = loaded_writer(&volume, &[]).await;
    for first in (0..KEYS).step_by(50) {
        let mut transaction = begin(&writer);
        for row in first..first + 50 {
            transaction.put(tree, &key(row), b"there").await.unwrap();
        }
        commit(transaction).await;
    }
    for (cache_bytes, is_short) in [(64 << 20, false), (160 << 10, true)] {
        let replica = volume.replica_with(Config::with_cache(cache_bytes));
        let mut transaction = begin(&replica);
        let snapshot = transaction.statement().unwrap();
        for row in (0..KEYS).map(|step| step * 1237 % KEYS) {
            assert!(transaction.get(&snapshot, tree, &key(row)).await.unwrap().is_some());
        }
        let stats = replica.stats();
        assert_eq!(stats.inner_page_misses > 0, is_short);
        assert!(stats.cache_misses <= 5 * KEYS, "{} misses", stats.cache_misses);
    }
}

#[test]
fn the_parents_that_a_round_has_lost_are_read_side_by_side() {
    // Long separators make some twenty parents of a few hundred leaves.
    let key = |row: u64| [&[7; 190][..], &row.to_be_bytes()].concat();
    let sim = Sim::new(1);
    let volume = MemoryVolume::on(sim.machine("writer").start().host());
    sim.run(async {
        let (engine, other) = loaded_writer(&volume, &wide_rows(2000)).await;
        let tree = tree_with(&engine, &[]).await;
        for first in (0..2400).step_by(20) {
            let mut transaction = begin(&engine);
            for row in first..first + 20 {
                transaction.put(tree, &key(row), &[b'x'; 1500]).await.unwrap();
            }
            commit(transaction).await;
        }
        let engine = volume.replica_with(Config::with_cache(256 << 10));
        volume.promote(&engine);

        // The first batch stays in flight, so the others' commits wait until their pages are gone.
        volume.set_pace(Duration::from_secs(3600));
        volume.set_stalled(true);
        let mut tickets = Vec::new();
        for row in (0..2400).step_by(100) {
            let mut transaction = begin(&engine);
            transaction.put(tree, &key(row), b"short").await.unwrap();
            tickets.push(transaction.commit().await.unwrap());
            sim.sleep(Duration::from_millis(10)).await;
        }
        sim.sleep(Duration::from_secs(2)).await;
        for step in 0..100_000 {
            read(&mut begin(&engine), other, step * 1237 % 2000 * ROWS_PER_WIDE_LEAF).await;
        }
        let stats = engine.stats();
        assert!(stats.inner_page_misses < stats.cache_misses / 10, "leaves do not count");

        volume.set_stalled(false);
        let mut most_reads = 0;
        while engine.stats().batches == stats.batches {
            most_reads = volume.reads_held().max(most_reads);
            tokio::task::yield_now().await;
        }
        assert!(most_reads >= 10, "{most_reads} reads");
        for ticket in tickets {
            ticket.wait().await.unwrap();
        }
    });
    sim.shut_down();
}

#[tokio::test]
async fn many_old_snapshots_keep_a_bounded_number_of_old_pages_between_them() {
    const SNAPSHOTS: u64 = 160;
    const LEAVES: u64 = 240;
    let row = |version: u64| [&version.to_be_bytes()[..], &[0; 1500]].concat();
    let rows = |version| vec![row(version); (LEAVES * ROWS_PER_WIDE_LEAF) as usize];
    let volume = MemoryVolume::new();
    let (engine, tree) = loaded_writer(&volume, &rows(0)).await;
    let mut readers = Vec::new();
    for version in 0..SNAPSHOTS {
        let mut writer = begin(&engine);
        writer.put(tree, &0_u64.to_be_bytes(), &row(version)).await.unwrap();
        commit(writer).await;
        let mut reader = engine.connect(0).begin(Isolation::RepeatableRead);
        assert_eq!(read(&mut reader, tree, 0).await, row(version));
        readers.push(reader);
    }
    fill(&engine, tree, &rows(SNAPSHOTS)).await;

    let mut most_bytes = 0;
    for (version, reader) in (0..).zip(&mut readers) {
        for leaf in 1..LEAVES {
            assert_eq!(read(reader, tree, leaf * ROWS_PER_WIDE_LEAF).await, row(0));
        }
        assert_eq!(read(reader, tree, 0).await, row(version));
        most_bytes = most_bytes.max(engine.stats().old_version_bytes);
    }
    let bound = (128 << 20) + SNAPSHOTS * (128 << 10);
    assert!((100 << 20..=bound).contains(&most_bytes), "they kept {most_bytes} bytes");
    drop(readers);
    assert!(engine.stats().old_version_bytes < 4 << 20);
}
