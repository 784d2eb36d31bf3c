//! More data than the cache has room for.

use std::sync::Arc;

use ledgerline_engine::testing::MemoryVolume;
use ledgerline_engine::{Config, Engine, Isolation, Transaction, TreeId};
use rand::prelude::*;

use crate::{all_rows, begin, commit, tree_with};

const CACHE: Config = Config::with_cache(2 << 20);
/// Of 30 bytes each in a page.
const ROWS: u64 = 120_000;

fn value(version: u8) -> [u8; 18] {
    let mut value = *b"like all the rest ";
    value[17] = version;
    value
}

async fn loaded_writer(volume: &Arc<MemoryVolume>, rows: &[Vec<u8>]) -> (Arc<Engine>, TreeId) {
    let engine = volume.replica_with(CACHE);
    volume.promote(&engine);
    let tree = tree_with(&engine, &[]).await;
    for (step, rows) in rows.chunks(1000).enumerate() {
        let mut transaction = begin(&engine);
        for (at, row) in rows.iter().enumerate() {
            transaction.put(tree, &((step * 1000 + at) as u64).to_be_bytes(), row).await.unwrap();
        }
        commit(transaction).await;
    }
    (engine, tree)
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
