//! Many clients at once, with readers checking an invariant.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_engine::{Error, RowLock, Wait};
use rand::prelude::*;

use crate::*;

const ACCOUNTS: u64 = 400;
const CLIENTS: u64 = 12;
const TRANSFERS: u64 = 250;

fn amount(value: &[u8]) -> i64 {
    i64::from_le_bytes(*value.first_chunk().unwrap())
}

/// Of changing size, so that updates split pages.
fn value(amount: i64) -> Vec<u8> {
    [&amount.to_le_bytes()[..], &vec![0; amount.unsigned_abs() as usize % 300]].concat()
}

async fn transfer(
    mut transaction: Transaction,
    trees: [TreeId; 2],
    id: u64,
    legs: [(u64, i64); 3],
) -> Result<()> {
    for (account, change) in legs {
        let key = account.to_be_bytes();
        let old = transaction.lock_row(trees[0], &key, RowLock::NoKeyUpdate, Wait::Block).await?;
        transaction.put(trees[0], &key, &value(amount(&old.unwrap()) + change)).await?;
        let entry = [key, id.to_be_bytes()].concat();
        assert_eq!(transaction.insert(trees[1], &entry, &value(change)).await?, None);
    }
    transaction.commit().await.map(|_| ())
}

/// Each balance is the sum of its entries, and all add up to nothing. Returns the entries' number.
async fn audit(engine: &Arc<Engine>, trees: [TreeId; 2]) -> usize {
    let mut reader = engine.connect(0).begin(Isolation::RepeatableRead);
    let accounts = all_rows(&mut reader, trees[0]).await.unwrap();
    let mut balances: Vec<_> = accounts.iter().map(|(_, value)| amount(value)).collect();
    assert_eq!((balances.len() as u64, balances.iter().sum::<i64>()), (ACCOUNTS, 0));
    let entries = all_rows(&mut reader, trees[1]).await.unwrap();
    for (key, value) in &entries {
        balances[u64::from_be_bytes(*key.first_chunk().unwrap()) as usize] -= amount(value);
    }
    assert!(balances.iter().all(|&rest| rest == 0));
    entries.len()
}

async fn run(volume: Arc<MemoryVolume>, writer: Arc<Engine>) {
    let trees = [tree_with(&writer, &[]).await, tree_with(&writer, &[]).await];
    let mut load = begin(&writer);
    for account in 0..ACCOUNTS {
        load.put(trees[0], &account.to_be_bytes(), &value(0)).await.unwrap();
    }
    commit(load).await;

    let done = Arc::new(AtomicBool::new(false));
    let nodes = [writer.clone(), volume.replica(), volume.replica_with(TINY_CACHE)];
    let auditors = nodes.clone().map(|node| {
        let done = done.clone();
        tokio::spawn(async move {
            let mut before = 0;
            while !done.load(Ordering::Relaxed) {
                let now = audit(&node, trees).await;
                assert!(now >= before, "a reader moved backwards");
                before = now;
                tokio::task::yield_now().await;
            }
        })
    });
    let clients = (0..CLIENTS).map(|number| {
        let (client, mut rng) = (writer.connect(0), StdRng::seed_from_u64(number));
        let levels = [Isolation::ReadCommitted, Isolation::RepeatableRead, Isolation::Serializable];
        let isolation = levels[(number as usize % 6).saturating_sub(3)];
        async move {
            for id in (0..TRANSFERS).map(|count| count * CLIENTS + number) {
                let (from, fare) = (rng.random_range(1..ACCOUNTS - 1), rng.random_range(2..999));
                let legs =
                    [(from, -fare), (rng.random_range(from + 1..ACCOUNTS), fare - 1), (0, 1)];
                while let Err(error) = transfer(client.begin(isolation), trees, id, legs).await {
                    assert_eq!(error, Error::ConcurrentUpdate);
                }
            }
        }
    });
    clients.collect::<tokio::task::JoinSet<_>>().join_all().await;
    done.store(true, Ordering::Relaxed);
    for auditor in auditors {
        auditor.await.unwrap();
    }
    writer.connect(0).position().await.unwrap();
    for node in nodes {
        assert_eq!(audit(&node, trees).await as u64, 3 * CLIENTS * TRANSFERS);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn transfers_through_a_hot_account_are_never_lost_or_half_seen() {
    let volume = MemoryVolume::new();
    run(volume.clone(), volume.writer()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn that_holds_when_the_writers_cache_is_tiny() {
    let volume = MemoryVolume::new();
    run(volume.clone(), tiny_writer(&volume)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn that_holds_when_every_round_is_shared_among_the_workers() {
    let volume = MemoryVolume::new();
    let writer = volume.replica_with(Config { always_shares: true, ..TINY_CACHE });
    volume.promote(&writer);
    run(volume, writer).await;
}

/// Long keys give each parent few leaves, so the ranges end inside the trees, at parents that come and go.
#[tokio::test(flavor = "multi_thread")]
async fn rounds_that_are_cut_between_changing_parents_lose_no_row() {
    let volume = MemoryVolume::new();
    let writer = volume.replica_with(Config { always_shares: true, ..Config::default() });
    volume.promote(&writer);
    let trees = [tree_with(&writer, &[]).await, tree_with(&writer, &[]).await];
    let key = |number: u16| [&[0; 900][..], &number.to_be_bytes()].concat();
    let mut expected = [BTreeMap::new(), BTreeMap::new()];
    let mut rng = StdRng::seed_from_u64(1);
    for round in 0..200_u8 {
        let mut transaction = begin(&writer);
        for (tree, rows) in trees.into_iter().zip(&mut expected) {
            let (first, deletes) = (rng.random_range(0..300), rng.random_bool(0.4));
            for key in (first..first + rng.random_range(0..120)).map(key) {
                if deletes {
                    transaction.delete(tree, &key).await.unwrap();
                    rows.remove(&key);
                } else {
                    transaction.put(tree, &key, &[round]).await.unwrap();
                    rows.insert(key, vec![round]);
                }
            }
        }
        commit(transaction).await;
    }
    for (tree, rows) in trees.into_iter().zip(expected) {
        assert!(all_rows(&mut begin(&writer), tree).await.unwrap() == Vec::from_iter(rows));
    }
}
