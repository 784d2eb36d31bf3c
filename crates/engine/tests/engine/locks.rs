use std::time::Duration;

use ledgerline_engine::LockMode::{AccessExclusive, AccessShare, Exclusive, RowExclusive};
use ledgerline_engine::{Error, LockMode, LockName, RowLock, Wait, testing};
use tokio::task::JoinHandle;

use crate::*;

const TABLE: LockName = LockName::Object(1);

fn lock_later(
    mut transaction: Transaction,
    name: LockName,
    mode: LockMode,
) -> JoinHandle<Result<Transaction>> {
    tokio::spawn(
        async move { transaction.lock(name, mode, Wait::Block).await.map(|()| transaction) },
    )
}

#[tokio::test]
async fn row_locks_conflict_as_postgresqls_do() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a"]).await;
    let modes = [RowLock::KeyShare, RowLock::Share, RowLock::NoKeyUpdate, RowLock::Update];
    for (held, conflicts) in modes.into_iter().zip(["...x", "..xx", ".xxx", "xxxx"]) {
        let mut holder = begin(&engine);
        holder.lock_row(tree, b"a", held, Wait::No).await.unwrap();
        for (wanted, conflict) in modes.into_iter().zip(conflicts.chars()) {
            let outcome = begin(&engine).lock_row(tree, b"a", wanted, Wait::No).await;
            assert_eq!(outcome.is_err(), conflict == 'x', "{held:?} against {wanted:?}");
        }
    }
}

#[tokio::test]
async fn a_deadlock_fails_exactly_one_transaction() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let mut ring = [0, 1, 2].map(|key| (key, begin(&engine)));
    for (key, transaction) in &mut ring {
        transaction.put(tree, &[*key], b"").await.unwrap();
    }
    let tasks = ring.map(|(key, mut it)| async move { it.put(tree, &[(key + 1) % 3], b"").await });
    let outcomes = tasks.into_iter().collect::<tokio::task::JoinSet<_>>().join_all().await;
    let errors: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
    assert_eq!(errors, [Error::Deadlock]);
}

#[tokio::test]
async fn a_deadlock_spares_the_holder_of_the_busier_row() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let [mut holder, mut rival] = [begin(&engine), begin(&engine)];
    holder.put(tree, b"busy", b"").await.unwrap();
    rival.put(tree, b"quiet", b"").await.unwrap();
    let want_busy =
        |mut it: Transaction| tokio::spawn(async move { it.put(tree, b"busy", b"").await });
    let (rival, bystander) = (want_busy(rival), want_busy(begin(&engine)));
    waiters(&engine, 2).await;
    holder.put(tree, b"quiet", b"").await.unwrap();
    assert_eq!(rival.await.unwrap(), Err(Error::Deadlock));
    drop(holder);
    bystander.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_transaction_blocks_others_from_a_contended_grant_until_it_ends() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &[]).await;
    let mut first = begin(&engine);
    first.put(tree, b"busy", b"").await.unwrap();
    assert!(!first.client().blocks_others());
    let mut queue = tokio::task::JoinSet::new();
    for mut waiter in [begin(&engine), begin(&engine)] {
        queue.spawn(async move { waiter.put(tree, b"busy", b"").await.map(|()| waiter) });
    }
    waiters(&engine, 2).await;

    drop(first);
    let mut second = queue.join_next().await.unwrap().unwrap().unwrap();
    assert!(second.client().blocks_others());
    second.rollback_in_place();
    assert!(!second.client().blocks_others());
    let last = queue.join_next().await.unwrap().unwrap().unwrap();
    assert!(!last.client().blocks_others());
}

#[tokio::test]
async fn a_strong_table_lock_waits_for_weak_ones_and_is_not_overtaken() {
    let engine = testing::writer();
    let mut early = begin(&engine);
    early.lock(TABLE, AccessShare, Wait::No).await.unwrap();
    let strong = lock_later(begin(&engine), TABLE, AccessExclusive);
    waiters(&engine, 1).await;
    let late = begin(&engine).lock(TABLE, AccessShare, Wait::No).await;
    assert_eq!(late, Err(Error::LockNotAvailable));
    early.lock(TABLE, RowExclusive, Wait::No).await.unwrap();
    drop(early);
    drop(strong.await.unwrap().unwrap());
    begin(&engine).lock(TABLE, AccessShare, Wait::No).await.unwrap();
}

/// Each sharer takes the row before the last lets go. Returns the last, and whether one was refused.
async fn share_in_turn(
    engine: &Arc<Engine>,
    tree: TreeId,
    mode: RowLock,
    mut last: Transaction,
) -> (Transaction, bool) {
    for _ in 0..100 {
        let mut next = begin(engine);
        if next.lock_row(tree, b"a", mode, Wait::No).await.is_err() {
            return (last, true);
        }
        last = next;
    }
    (last, false)
}

#[tokio::test]
async fn sharers_that_overlap_do_not_starve_a_writer_nor_wait_for_an_older_sharer() {
    for mode in [RowLock::KeyShare, RowLock::Share] {
        let engine = testing::writer();
        let tree = tree_with(&engine, &["a"]).await;
        let [mut older, mut writer] = [begin(&engine), begin(&engine)];
        older.lock_row(tree, b"a", mode, Wait::No).await.unwrap();
        let writer = tokio::spawn(async move {
            writer.lock_row(tree, b"a", RowLock::Update, Wait::Block).await.map(drop)
        });
        waiters(&engine, 1).await;
        let (last, refused) = share_in_turn(&engine, tree, mode, begin(&engine)).await;
        assert!(!refused, "the writer could not have had the row anyway");
        drop(older);
        let (last, refused) = share_in_turn(&engine, tree, mode, last).await;
        assert!(refused, "{mode:?} keeps overtaking the writer");
        drop(last);
        writer.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn sharers_that_first_take_the_key_do_not_starve_a_writer() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a"]).await;
    let [mut last, mut writer] = [begin(&engine), begin(&engine)];
    last.lock_row(tree, b"a", RowLock::Share, Wait::No).await.unwrap();
    let writer = tokio::spawn(async move {
        writer.lock_row(tree, b"a", RowLock::NoKeyUpdate, Wait::Block).await.map(drop)
    });
    waiters(&engine, 1).await;
    let mut refused = None;
    for _ in 0..100 {
        let mut next = begin(&engine);
        next.lock_row(tree, b"a", RowLock::KeyShare, Wait::No).await.unwrap();
        if next.lock_row(tree, b"a", RowLock::Share, Wait::No).await.is_err() {
            refused = Some(next);
            break;
        }
        last = next;
    }
    let mut refused = refused.expect("holders of the key keep overtaking the writer");
    // The writer does wait for this one, which must so go on.
    last.lock_row(tree, b"a", RowLock::NoKeyUpdate, Wait::No).await.unwrap();
    drop(last);
    refused.lock_row(tree, b"a", RowLock::Share, Wait::Block).await.unwrap();
    writer.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_cycle_through_a_queue_is_undone_without_a_victim() {
    let (engine, other) = (testing::writer(), LockName::Object(2));
    let (mut reader, mut jumper) = (begin(&engine), begin(&engine));
    reader.lock(TABLE, AccessShare, Wait::No).await.unwrap();
    jumper.lock(other, AccessExclusive, Wait::No).await.unwrap();
    let strong = lock_later(begin(&engine), TABLE, AccessExclusive);
    waiters(&engine, 1).await;
    let (reader, jumper) =
        (lock_later(reader, other, AccessShare), lock_later(jumper, TABLE, AccessShare));
    for task in [jumper, reader, strong] {
        task.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_wait_that_is_given_up_leaves_the_queue() {
    let engine = testing::writer();
    let mut holder = begin(&engine);
    holder.lock(TABLE, AccessShare, Wait::No).await.unwrap();

    let client = engine.connect(1);
    let wait = || lock_later(client.begin(Isolation::ReadCommitted), TABLE, AccessExclusive);
    let dropped = wait();
    waiters(&engine, 1).await;
    dropped.abort();
    assert!(dropped.await.is_err());
    let cancelled = wait();
    waiters(&engine, 1).await;
    client.cancel();
    assert_eq!(cancelled.await.unwrap().err(), Some(Error::Cancelled));
    client.clear_cancel();
    client.set_lock_timeout(Some(Duration::from_millis(1)));
    assert_eq!(wait().await.unwrap().err(), Some(Error::LockTimeout));
    begin(&engine).lock(TABLE, RowExclusive, Wait::No).await.unwrap();
}

#[tokio::test]
async fn a_savepoint_frees_later_locks_only() {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a"]).await;
    let mut holder = begin(&engine);
    holder.lock_row(tree, b"a", RowLock::Share, Wait::No).await.unwrap();
    let savepoint = holder.savepoint();
    holder.delete(tree, b"a").await.unwrap();
    holder.rollback_to(savepoint);
    assert!(begin(&engine).lock_row(tree, b"a", RowLock::Share, Wait::No).await.is_ok());
    assert!(begin(&engine).lock_row(tree, b"a", RowLock::Update, Wait::No).await.is_err());
}

#[tokio::test]
async fn session_locks_are_counted_and_end_with_the_client() {
    let (engine, name) = (testing::writer(), LockName::Advisory { space: 1, key: 7 });
    let client = engine.connect(1);
    for _ in 0..2 {
        client.lock_for_session(name, Exclusive, Wait::No).await.unwrap();
    }
    client.begin(Isolation::ReadCommitted).lock(name, Exclusive, Wait::No).await.unwrap();
    assert!(client.unlock_for_session(name, Exclusive));
    assert!(begin(&engine).lock(name, Exclusive, Wait::No).await.is_err());
    drop(client);
    assert!(begin(&engine).lock(name, Exclusive, Wait::No).await.is_ok());
}

#[tokio::test]
async fn locks_that_are_taken_when_free_outlast_holders_that_always_overlap() {
    let engine = testing::writer();
    let mut holder = begin(&engine);
    holder.lock(TABLE, RowExclusive, Wait::Block).await.unwrap();
    let mut changer = begin(&engine);
    let change =
        tokio::spawn(async move { changer.lock_all_when_free(&[(TABLE, Exclusive)]).await });
    // A holder that is outwaited hands over to another. Only a long wait in the queue leaves none.
    let mut handovers = 0;
    loop {
        tokio::task::yield_now().await;
        match engine.lock_waits().first() {
            Some(wait) if wait.name != Some(TABLE) => {
                let mut next = begin(&engine);
                next.lock(TABLE, RowExclusive, Wait::No).await.unwrap();
                holder = next;
                handovers += 1;
                assert!(handovers < 15, "it never waits long enough");
            }
            Some(wait) if wait.waited > Duration::from_millis(700) => break,
            _ => {}
        }
    }
    drop(holder);
    change.await.unwrap().unwrap();
}
