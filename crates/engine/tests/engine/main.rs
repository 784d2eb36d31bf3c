//! The engine through its public interface, on a volume in memory.

mod batches;
mod blind;
mod cache;
mod clones;
mod compact;
mod concurrency;
mod damage;
mod durability;
mod erasing;
mod forks;
mod groups;
mod isolation;
mod large;
mod loader;
mod locks;
mod mixed;
mod model;
mod pacing;
mod parents;
mod probes;
mod replica_groups;
mod room;
mod rounds;
mod run_modes;
mod runs;
mod seniority;
mod spilled;
mod spilled_guards;
mod spills;
mod trees;

use std::ops::Bound::Unbounded;
use std::sync::Arc;

use ledgerline_engine::testing::MemoryVolume;
use ledgerline_engine::{Config, Direction, Engine, Isolation, Result, Transaction, TreeId};

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// Room for a few dozen pages.
const TINY_CACHE: Config = with_cache(256 << 10);

/// Takes every key for two columns, the second of which is its last three bytes, so that leaves of any
/// tree have summaries that speak of keys.
const fn with_cache(cache_bytes: usize) -> Config {
    Config {
        first_column: |key| Some(key.len().saturating_sub(3).max(1)),
        ..Config::with_cache(cache_bytes)
    }
}

fn begin(engine: &Arc<Engine>) -> Transaction {
    engine.connect(0).begin(Isolation::ReadCommitted)
}

async fn commit(transaction: Transaction) {
    transaction.commit().await.unwrap().wait().await.unwrap();
}

/// How many pages the writer has read, other than to split them ahead.
fn awaited_reads(engine: &Engine) -> u64 {
    let stats = engine.stats();
    stats.cache_misses.saturating_sub(stats.splits_ahead)
}

fn tiny_writer(volume: &Arc<MemoryVolume>) -> Arc<Engine> {
    let engine = volume.replica_with(TINY_CACHE);
    volume.promote(&engine);
    engine
}

/// A new tree with the given keys, each with the value "0".
async fn tree_with(engine: &Arc<Engine>, keys: &[&str]) -> TreeId {
    let mut transaction = begin(engine);
    let tree = transaction.create_tree().await.unwrap();
    for key in keys {
        transaction.put(tree, key.as_bytes(), b"0").await.unwrap();
    }
    commit(transaction).await;
    tree
}

async fn put(engine: &Arc<Engine>, tree: TreeId, key: &str, value: &str) {
    let mut transaction = begin(engine);
    transaction.put(tree, key.as_bytes(), value.as_bytes()).await.unwrap();
    commit(transaction).await;
}

async fn get(transaction: &mut Transaction, tree: TreeId, key: &str) -> Result<Option<String>> {
    let snapshot = transaction.statement()?;
    let value = transaction.get(&snapshot, tree, key.as_bytes()).await?;
    Ok(value.map(|value| String::from_utf8(value.to_vec()).unwrap()))
}

async fn all_rows(transaction: &mut Transaction, tree: TreeId) -> Result<Rows> {
    let snapshot = transaction.statement()?;
    let mut cursor = transaction.scan(&snapshot, tree, Unbounded, Unbounded, Direction::Forward);
    let mut rows = Vec::new();
    while let Some((key, value)) = cursor.next(transaction).await? {
        rows.push((key.to_vec(), value.to_vec()));
    }
    Ok(rows)
}

async fn eventually(mut condition: impl FnMut() -> bool) {
    while !condition() {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
}

/// Returns once `count` clients are queued for locks.
async fn waiters(engine: &Engine, count: usize) {
    eventually(|| engine.locks().iter().filter(|lock| !lock.granted).count() == count).await;
}
