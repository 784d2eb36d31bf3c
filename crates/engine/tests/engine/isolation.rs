//! The classic anomalies, at each level.

use ledgerline_engine::Isolation::{ReadCommitted, RepeatableRead, Serializable};
use ledgerline_engine::{Error, RowLock, Wait, testing};

use crate::*;

const LEVELS: [Isolation; 3] = [ReadCommitted, RepeatableRead, Serializable];

async fn pair(isolation: Isolation) -> (Arc<Engine>, TreeId, [Transaction; 2]) {
    let engine = testing::writer();
    let tree = tree_with(&engine, &["a", "b"]).await;
    let transactions = [1, 2].map(|label| engine.connect(label).begin(isolation));
    (engine, tree, transactions)
}

#[tokio::test]
async fn nobody_reads_uncommitted_rows_and_only_read_committed_sees_later_ones() {
    for level in LEVELS {
        let (_engine, tree, [mut reader, mut writer]) = pair(level).await;
        writer.put(tree, b"a", b"1").await.unwrap();
        writer.put(tree, b"c", b"1").await.unwrap();
        let before = all_rows(&mut reader, tree).await.unwrap();
        assert_eq!(before.len(), 2);
        commit(writer).await;
        assert_eq!(all_rows(&mut reader, tree).await.unwrap() != before, level == ReadCommitted);
        commit(reader).await;
    }
}

#[tokio::test]
async fn an_update_is_never_lost_even_to_a_write_of_the_same_value() {
    for (level, value) in LEVELS.into_iter().flat_map(|level| [(level, "0"), (level, "1")]) {
        let (engine, tree, [mut late, _]) = pair(level).await;
        get(&mut late, tree, "a").await.unwrap();
        put(&engine, tree, "a", value).await;
        // Lets the commit leave the overlay.
        put(&engine, tree, "c", value).await;
        let neighbour = late.lock_row(tree, b"b", RowLock::Update, Wait::No).await;
        assert!(neighbour.unwrap().is_some());
        let parent = late.lock_row(tree, b"a", RowLock::KeyShare, Wait::No).await;
        assert!(parent.unwrap().is_some());
        let locked = late.lock_row(tree, b"a", RowLock::Update, Wait::No).await;
        match level {
            ReadCommitted => assert_eq!(&locked.unwrap().unwrap()[..], value.as_bytes()),
            _ => assert_eq!(locked, Err(Error::ConcurrentUpdate)),
        }
    }
}

#[tokio::test]
async fn a_write_of_the_same_value_conflicts_even_if_nothing_else_touches_its_page() {
    for level in [RepeatableRead, Serializable] {
        let (engine, tree, [mut late, _]) = pair(level).await;
        get(&mut late, tree, "a").await.unwrap();
        put(&engine, tree, "a", "0").await;
        // Lets the commit leave the overlay.
        tree_with(&engine, &[]).await;
        assert_eq!(late.is_known_to_be_rewritten(tree, b"a").await, Ok(true));
        assert_eq!(late.is_known_to_be_rewritten(tree, b"b").await, Ok(false));
        let locked = late.lock_row(tree, b"a", RowLock::Update, Wait::No).await;
        assert_eq!(locked, Err(Error::ConcurrentUpdate));
    }
}

#[tokio::test]
async fn only_serializable_refuses_write_skew() {
    for (level, by_scan) in LEVELS.into_iter().flat_map(|level| [(level, false), (level, true)]) {
        let (_engine, tree, mut both) = pair(level).await;
        for (transaction, [read, written]) in both.iter_mut().zip([["x", "y"], ["y", "x"]]) {
            match by_scan {
                true => _ = all_rows(transaction, tree).await.unwrap(),
                false => _ = get(transaction, tree, read).await.unwrap(),
            }
            transaction.insert(tree, written.as_bytes(), b"1").await.unwrap();
        }
        let [first, second] = both;
        commit(first).await;
        let expected = (level == Serializable).then_some(Error::Serialization);
        assert_eq!(second.commit().await.err(), expected);
    }
}

#[tokio::test]
async fn serializable_transactions_on_different_rows_both_commit() {
    let (_engine, tree, mut both) = pair(Serializable).await;
    for (transaction, key) in both.iter_mut().zip(["a", "b"]) {
        get(transaction, tree, key).await.unwrap();
        transaction.put(tree, key.as_bytes(), b"1").await.unwrap();
    }
    for transaction in both {
        commit(transaction).await;
    }
}

#[tokio::test]
async fn an_insert_waits_for_the_outcome_of_a_rival() {
    for rival_commits in [false, true] {
        let (engine, tree, [mut rival, mut late]) = pair(ReadCommitted).await;
        rival.insert(tree, b"c", b"1").await.unwrap();
        let late = tokio::spawn(async move { late.insert(tree, b"c", b"2").await.unwrap() });
        waiters(&engine, 1).await;
        if rival_commits {
            commit(rival).await
        } else {
            drop(rival)
        }
        assert_eq!(late.await.unwrap().is_some(), rival_commits);
    }
}

#[tokio::test]
async fn an_old_snapshot_does_not_read_a_tree_that_was_half_built() {
    let (_engine, tree, [mut builder, mut reader]) = pair(RepeatableRead).await;
    let index = builder.create_tree().await.unwrap();
    get(&mut reader, tree, "a").await.unwrap();
    builder.put(index, b"a", b"").await.unwrap();
    builder.put(TreeId::CATALOG, b"index", b"").await.unwrap();
    commit(builder).await;
    assert_eq!(all_rows(&mut reader, index).await, Err(Error::ConcurrentUpdate));
    assert_eq!(all_rows(&mut reader, tree).await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_value_that_was_changed_back_conflicts_even_once_the_commits_are_forgotten() {
    let (engine, tree, [mut late, _]) = pair(RepeatableRead).await;
    let (quiet, busy) = (tree_with(&engine, &["a"]).await, tree_with(&engine, &[]).await);
    get(&mut late, tree, "a").await.unwrap();
    let large = "x".repeat(48 << 20);
    for round in 0..6 {
        if round == 1 {
            put(&engine, tree, "a", "1").await;
            put(&engine, tree, "a", "0").await;
        }
        put(&engine, busy, "a", &large).await;
    }
    assert!(late.lock_row(quiet, b"a", RowLock::Update, Wait::No).await.unwrap().is_some());
    let locked = late.lock_row(tree, b"a", RowLock::Update, Wait::No).await;
    assert_eq!(locked, Err(Error::ConcurrentUpdate));
}
