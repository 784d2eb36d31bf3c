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

/// Locks the even numbers of the range as an UPDATE does, and writes every other one of them.
async fn update(transaction: &mut Transaction, tree: TreeId, numbers: Range<u32>) {
    let snapshot = transaction.statement().unwrap();
    for number in numbers.step_by(2) {
        let (key, mode) = (key(number), RowLock::NoKeyUpdate);
        let found = transaction.lock_row_of(Some(&snapshot), tree, &key, mode, Wait::Block).await;
        if found.unwrap().is_some() && number % 4 == 0 {
            transaction.put(tree, &key, b"update").await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_large_update_locks_the_rows_that_it_found_until_its_savepoint_is_rolled_back() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let mut loader = begin(&engine);
    load(&mut loader, tree, 0..3000).await;
    load(&mut loader, tree, 3100..6000).await;
    commit(loader).await;

    // The last row before the savepoint is locked and not written.
    let mut updater = begin(&engine);
    update(&mut updater, tree, 0..4000).await;
    let savepoint = updater.savepoint();
    update(&mut updater, tree, 4000..6000).await;
    updater.rollback_to(savepoint);
    for number in 0..6000 {
        let is_held = number % 2 == 0 && number < 4000 && !(3000..3100).contains(&number);
        assert_eq!(is_locked(&engine, tree, number, RowLock::Share).await, is_held, "{number}");
    }

    // The run's last key is no longer held, so writing it must lock it again.
    updater.put(tree, &key(5998), b"update").await.unwrap();
    assert!(is_locked(&engine, tree, 5998, RowLock::Share).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn large_and_small_updates_of_the_same_rows_lose_none_of_each_other() {
    const ROWS: u32 = 3000;
    async fn add_one(engine: &Arc<Engine>, tree: TreeId, numbers: Range<u32>) {
        let mut transaction = begin(engine);
        let snapshot = transaction.statement().unwrap();
        for key in numbers.map(key) {
            let mode = RowLock::NoKeyUpdate;
            let old = transaction.lock_row_of(Some(&snapshot), tree, &key, mode, Wait::Block).await;
            // The value grows, so that leaves split under the others.
            let new = [&old.unwrap().unwrap()[..], b"+"].concat();
            transaction.put(tree, &key, &new).await.unwrap();
        }
        commit(transaction).await;
    }
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let mut loader = begin(&engine);
    for number in 0..ROWS {
        loader.put(tree, &key(number), b"").await.unwrap();
    }
    commit(loader).await;

    let mut clients = JoinSet::new();
    for rows_at_once in [1, 1, 10, 500, ROWS, ROWS] {
        let engine = engine.clone();
        clients.spawn(async move {
            for first in (0..ROWS)
                .step_by(rows_at_once as usize)
                .cycle()
                .take(2 * (ROWS / rows_at_once) as usize)
            {
                add_one(&engine, tree, first..first + rows_at_once).await;
            }
        });
    }
    clients.join_all().await;
    let rows = all_rows(&mut begin(&engine), tree).await.unwrap();
    assert!(rows.len() == ROWS as usize && rows.iter().all(|(_, value)| value.len() == 12));
}

/// Inserts as a statement that loads does. Says whether the key was free, and whether the shortcut took it.
async fn insert_in_load(transaction: &mut Transaction, tree: TreeId, number: u32) -> (bool, bool) {
    match transaction.insert_next_row(tree, &key(number), b"load").unwrap() {
        true => (true, true),
        false => (transaction.insert(tree, &key(number), b"load").await.unwrap().is_none(), false),
    }
}

#[tokio::test]
async fn a_load_that_fills_gaps_meets_each_old_key_and_each_that_others_commit_meanwhile() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let mut taken = std::collections::BTreeSet::from_iter((0..60_000).step_by(37));
    let mut first = begin(&engine);
    for &number in &taken {
        first.insert(tree, &key(number), &[0; 200]).await.unwrap();
    }
    commit(first).await;

    let (mut loader, mut shortcuts) = (begin(&engine), 0);
    for number in 0..60_000 {
        // The gap is known by now. Some rivals' keys are still in the overlay when the load meets them.
        if number % 500 == 250 && taken.insert(number + 1) {
            let mut rival = begin(&engine);
            rival.insert(tree, &key(number + 1), &[0; 200]).await.unwrap();
            let ticket = rival.commit().await.unwrap();
            if number % 1000 == 250 {
                ticket.wait().await.unwrap();
            }
        }
        let (was_free, is_shortcut) = insert_in_load(&mut loader, tree, number).await;
        assert_eq!(was_free, taken.insert(number), "{number}");
        shortcuts += usize::from(is_shortcut);
    }
    assert!(shortcuts > 50_000, "{shortcuts}");
    assert_eq!(insert_in_load(&mut loader, tree, 59_990).await, (false, false));
    assert!(is_locked(&engine, tree, 59_990, RowLock::Share).await);
    assert!(!is_locked(&engine, tree, 37 * 1000, RowLock::Update).await);
    commit(loader).await;
    assert_eq!(all_rows(&mut begin(&engine), tree).await.unwrap().len(), 60_000);
}
