//! A load locks its rising keys as a run. Others must not be able to tell that from a lock on each.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use ledgerline_engine::{Error, RowLock, Wait, testing};
use tokio::task::{JoinHandle, JoinSet};

use crate::*;

fn key(number: u32) -> [u8; 4] {
    number.to_be_bytes()
}

/// Inserts the even numbers of the range.
async fn load(transaction: &mut Transaction, tree: TreeId, numbers: Range<u32>) {
    for number in numbers.step_by(2) {
        assert_eq!(transaction.insert(tree, &key(number), b"load").await, Ok(None));
    }
}

/// Tells whether the key was free.
fn insert_later(
    mut transaction: Transaction,
    tree: TreeId,
    number: u32,
) -> JoinHandle<Result<bool>> {
    tokio::spawn(async move { Ok(transaction.insert(tree, &key(number), b"").await?.is_none()) })
}

async fn is_locked(engine: &Arc<Engine>, tree: TreeId, number: u32, mode: RowLock) -> bool {
    begin(engine).lock_row(tree, &key(number), mode, Wait::No).await.is_err()
}

#[tokio::test]
async fn a_load_locks_its_keys_and_not_the_gaps_between_them() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let mut loader = begin(&engine);
    load(&mut loader, tree, 0..20_000).await;
    for number in 0..20_010 {
        let is_loaded = number % 2 == 0 && number < 20_000;
        assert!(!is_locked(&engine, tree, number, RowLock::KeyShare).await);
        assert_eq!(is_locked(&engine, tree, number, RowLock::Share).await, is_loaded, "{number}");
    }
    drop(loader);
    for number in 0..20_000 {
        assert!(!is_locked(&engine, tree, number, RowLock::Update).await);
    }
}

#[tokio::test]
async fn an_insert_of_a_loaded_key_waits_for_the_loads_outcome() {
    for commits in [true, false] {
        let engine = testing::writer();
        let tree = tree_with(&engine, &[]).await;
        let mut loader = begin(&engine);
        load(&mut loader, tree, 0..2000).await;
        let rivals = [1000, 1000, 1998].map(|number| insert_later(begin(&engine), tree, number));
        waiters(&engine, 3).await;
        loader.lock_row(tree, &key(1000), RowLock::Update, Wait::No).await.unwrap().unwrap();
        if commits {
            commit(loader).await
        } else {
            drop(loader)
        }
        for rival in rivals {
            assert_eq!(rival.await.unwrap(), Ok(!commits));
        }
    }
}

#[tokio::test]
async fn a_load_waits_for_a_key_that_another_has_and_leaves_a_duplicate_unlocked() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let [mut loader, mut early] = [begin(&engine), begin(&engine)];
    early.insert(tree, &key(2000), b"early").await.unwrap();
    load(&mut loader, tree, 0..2000).await;
    let loading = tokio::spawn(async move {
        for number in [2000, 2002] {
            let found = loader.insert(tree, &key(number), b"load").await.unwrap();
            assert_eq!(found.as_deref(), Some(&b"early"[..]));
        }
        loader
    });
    waiters(&engine, 1).await;
    early.insert(tree, &key(2002), b"early").await.unwrap();
    commit(early).await;
    let _loader = loading.await.unwrap();
    for (number, locked) in [(1998, true), (2000, false), (2002, false)] {
        assert_eq!(is_locked(&engine, tree, number, RowLock::Update).await, locked);
    }
}

#[tokio::test]
async fn rolling_back_to_a_savepoint_frees_only_the_later_keys_of_a_load() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let mut loader = begin(&engine);
    load(&mut loader, tree, 0..2000).await;
    let savepoint = loader.savepoint();
    load(&mut loader, tree, 2000..20_000).await;
    // The rollback frees this lock, and must leave the one that the insert took.
    loader.put(tree, &key(1500), b"changed").await.unwrap();
    let [earlier, changed, later] =
        [1998, 1500, 2000].map(|number| insert_later(begin(&engine), tree, number));
    waiters(&engine, 3).await;
    loader.rollback_to(savepoint);
    assert_eq!(later.await.unwrap(), Ok(true));
    assert!(!is_locked(&engine, tree, 19_998, RowLock::Update).await);

    load(&mut loader, tree, 2000..3000).await;
    assert!(is_locked(&engine, tree, 2000, RowLock::Update).await);
    commit(loader).await;
    assert_eq!((earlier.await.unwrap(), changed.await.unwrap()), (Ok(false), Ok(false)));
}

#[tokio::test]
async fn a_deadlock_between_two_loads_is_found() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let [mut low, mut high] = [begin(&engine), begin(&engine)];
    load(&mut low, tree, 0..2000).await;
    load(&mut high, tree, 3000..5000).await;
    // The lower load runs on until it meets the keys of the higher.
    load(&mut low, tree, 2000..3000).await;
    let (low, high) = (insert_later(low, tree, 4000), insert_later(high, tree, 2998));
    let outcomes = [low.await.unwrap(), high.await.unwrap()];
    assert!(outcomes.contains(&Ok(true)) && outcomes.contains(&Err(Error::Deadlock)));
}

/// Loaders and single inserts race for the same keys on several threads, so that they often meet at
/// the very end of a run.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_loads_and_inserts_add_each_key_once() {
    const KEYS: u32 = 3000;
    let engine = testing::writer();
    for _ in 0..30 {
        let (tree, front) = (tree_with(&engine, &[]).await, Arc::new(AtomicU32::new(0)));
        let mut racers = JoinSet::new();
        for first in [0, KEYS / 3, KEYS / 2] {
            let (mut loader, front) = (begin(&engine), front.clone());
            racers.spawn(async move {
                let mut added = 0;
                for number in first..KEYS {
                    front.store(number, Relaxed);
                    let found = loader.insert(tree, &key(number), b"").await.unwrap();
                    added += u32::from(found.is_none());
                }
                commit(loader).await;
                added
            });
        }
        for racer in 0..200 {
            let (mut single, front) = (begin(&engine), front.clone());
            racers.spawn(async move {
                let number = (front.load(Relaxed) + racer % 4).min(KEYS - 1);
                let found = single.insert(tree, &key(number), b"").await.unwrap();
                commit(single).await;
                u32::from(found.is_none())
            });
        }
        assert_eq!(racers.join_all().await.into_iter().sum::<u32>(), KEYS);
    }
}
