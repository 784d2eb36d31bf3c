//! A retry reserves what its last attempt lost on. That must help it, and fail nobody else.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use ledgerline_engine::{Client, Error, RowLock, Wait, testing};
use tokio::task::{JoinSet, yield_now};

use crate::*;

async fn attempt(client: &Client) -> Transaction {
    let mut transaction = client.begin(Isolation::Serializable);
    transaction.use_seniority().await.unwrap();
    transaction
}

/// A client whose last transaction locked `locked`, and then lost on `lost`.
async fn loser(engine: &Arc<Engine>, tree: TreeId, locked: &[&str], lost: &str) -> Client {
    let client = engine.connect(0);
    let mut first = attempt(&client).await;
    for key in locked {
        first.put(tree, key.as_bytes(), b"1").await.unwrap();
    }
    first.statement().unwrap();
    put(engine, tree, lost, "1").await;
    let outcome = first.lock_row(tree, lost.as_bytes(), RowLock::Update, Wait::Block).await;
    assert_eq!(outcome, Err(Error::ConcurrentUpdate));
    client
}

/// Has 32 clients each commit `work` ten times, and gives the most tries that any needed.
async fn most_tries(work: fn(Transaction, TreeId) -> Work) -> usize {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["hot"]).await;
    let mut clients = JoinSet::new();
    for _ in 0..32 {
        let client = engine.connect(0);
        clients.spawn(async move {
            let mut most = 0;
            for _ in 0..10 {
                let mut tries = 1;
                while let Err(error) = work(attempt(&client).await, tree).await {
                    assert!(matches!(error, Error::ConcurrentUpdate | Error::Serialization));
                    tries += 1;
                }
                most = most.max(tries);
            }
            most
        });
    }
    clients.join_all().await.into_iter().max().unwrap()
}

type Work = ledgerline_host::BoxFuture<'static, Result<()>>;

#[tokio::test]
async fn an_update_of_a_busy_row_is_not_starved() {
    let tries = most_tries(|mut transaction, tree| {
        Box::pin(async move {
            get(&mut transaction, tree, "hot").await?;
            yield_now().await;
            transaction.lock_row(tree, b"hot", RowLock::NoKeyUpdate, Wait::Block).await?;
            transaction.put(tree, b"hot", b"1").await?;
            yield_now().await;
            transaction.commit().await.map(drop)
        })
    });
    assert!(tries.await <= 5);
}

#[tokio::test]
async fn an_insert_into_a_busy_range_that_was_read_is_not_starved() {
    let tries = most_tries(|mut transaction, tree| {
        Box::pin(async move {
            all_rows(&mut transaction, tree).await?;
            yield_now().await;
            static NEXT: AtomicU32 = AtomicU32::new(0);
            transaction.put(tree, &NEXT.fetch_add(1, Relaxed).to_be_bytes(), b"").await?;
            transaction.commit().await.map(drop)
        })
    });
    assert!(tries.await <= 5);
}

#[tokio::test]
async fn a_row_that_was_only_read_is_kept_from_writers_until_the_retry_commits() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["rate"]).await;
    let client = engine.connect(0);
    for tries in 1..=5 {
        let mut transaction = attempt(&client).await;
        get(&mut transaction, tree, "rate").await.unwrap();
        let (waits, rival) = (engine.stats().lock_waits, engine.clone());
        let writer = tokio::spawn(async move { put(&rival, tree, "rate", "1").await });
        eventually(|| writer.is_finished() || engine.stats().lock_waits > waits).await;
        transaction.put(tree, b"price", b"1").await.unwrap();
        let outcome = transaction.commit().await;
        writer.await.unwrap();
        if outcome.is_ok() {
            return assert!(tries > 1);
        }
    }
    panic!("the reader lost five times");
}

#[tokio::test]
async fn an_idle_retry_blocks_nobody_for_good_and_is_still_checked() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a"]).await;
    for (wait, timeout) in [(Wait::Block, None), (Wait::No, None), (Wait::Block, Some(1))] {
        let mut idle = attempt(&loser(&engine, tree, &[], "a").await).await;
        idle.statement().unwrap();
        let mut other = begin(&engine);
        other.client().set_lock_timeout(timeout.map(std::time::Duration::from_millis));
        other.lock_row(tree, b"a", RowLock::Update, wait).await.unwrap();
        other.put(tree, b"a", b"2").await.unwrap();
        commit(other).await;
        let outcome = idle.lock_row(tree, b"a", RowLock::Update, Wait::Block).await;
        assert_eq!(outcome, Err(Error::ConcurrentUpdate));
    }
}

#[tokio::test]
async fn a_reservation_that_is_only_wanted_fails_nobody() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a"]).await;
    let client = loser(&engine, tree, &[], "a").await;
    let mut holder = begin(&engine);
    holder.lock_row(tree, b"a", RowLock::Increment, Wait::Block).await.unwrap();
    // It joins the row's queue when it is first polled, and stays there until it is dropped.
    let mut retry = std::pin::pin!(attempt(&client));
    let mut task = std::task::Context::from_waker(std::task::Waker::noop());
    assert!(retry.as_mut().poll(&mut task).is_pending());
    for wait in [Wait::Block, Wait::No] {
        let mut other = begin(&engine);
        other.client().set_lock_timeout(Some(std::time::Duration::from_millis(1)));
        other.lock_row(tree, b"a", RowLock::Increment, wait).await.unwrap();
    }
}

#[tokio::test]
async fn a_revoked_reservation_does_not_free_its_successors() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a"]).await;
    let clients = [loser(&engine, tree, &[], "a").await, loser(&engine, tree, &[], "a").await];
    let (lapsed, _holder) = (attempt(&clients[0]).await, attempt(&clients[1]).await);
    drop(lapsed);
    let waits = engine.stats().lock_waits;
    put(&engine, tree, "a", "2").await;
    assert_eq!(engine.stats().lock_waits, waits + 1);
}

#[tokio::test]
async fn a_retry_does_not_wait_for_good_behind_an_idle_holder() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a"]).await;
    let client = loser(&engine, tree, &[], "a").await;
    let mut holder = begin(&engine);
    holder.put(tree, b"a", b"2").await.unwrap();
    assert_eq!(get(&mut attempt(&client).await, tree, "a").await, Ok(Some("1".into())));
}

#[tokio::test]
async fn a_cycle_through_a_reservation_fails_nobody() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a", "b"]).await;
    let client = loser(&engine, tree, &["a"], "b").await;
    let mut other = begin(&engine);
    other.put(tree, b"b", b"2").await.unwrap();
    let waits = engine.stats().lock_waits;
    let retry = tokio::spawn(async move {
        let mut retry = attempt(&client).await;
        for key in [b"a", b"b"] {
            retry.lock_row(tree, key, RowLock::Update, Wait::Block).await.unwrap();
        }
    });
    eventually(|| engine.stats().lock_waits > waits).await;
    other.put(tree, b"a", b"2").await.unwrap();
    commit(other).await;
    retry.await.unwrap();
    assert_eq!(engine.stats().deadlocks, 0);
}
