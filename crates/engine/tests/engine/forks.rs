//! What a fork reads counts as its parent's read.

use std::ops::Bound::{Excluded, Included};

use ledgerline_engine::{Error, testing};

use crate::*;

/// Returns a tree whose keys below `m` take a cursor several windows, and a transaction to read it.
async fn long_tree() -> (Arc<Engine>, TreeId, Transaction) {
    let engine = testing::writer();
    let keys: Vec<_> = (0..200).map(|number| format!("a{number:03}")).collect();
    let tree = tree_with(&engine, &Vec::from_iter(keys.iter().map(String::as_str))).await;
    let reader = engine.connect(1).begin(Isolation::Serializable);
    (engine, tree, reader)
}

async fn assert_has_read_z(engine: &Arc<Engine>, tree: TreeId, mut reader: Transaction) {
    put(engine, tree, "z", "1").await;
    reader.put(tree, b"y", b"1").await.unwrap();
    assert_eq!(reader.commit().await.err(), Some(Error::Serialization));
}

#[tokio::test]
async fn a_forks_range_outlasts_the_open_cursor_whose_range_it_continues() {
    let (engine, tree, mut reader) = long_tree().await;
    let snapshot = reader.statement().unwrap();
    let mut low = reader.scan(&snapshot, tree, Unbounded, Excluded(b"m"), Direction::Backward);
    low.next(&mut reader).await.unwrap();

    let mut fork = reader.fork().unwrap();
    let mut high = fork.scan(&snapshot, tree, Included(b"m"), Unbounded, Direction::Forward);
    assert_eq!(high.next(&mut fork).await, Ok(None));
    reader.add_reads(fork.take_reads());

    while low.next(&mut reader).await.unwrap().is_some() {}
    assert_has_read_z(&engine, tree, reader).await;
}

#[tokio::test]
async fn a_forks_cursor_that_outlives_a_hand_over_replaces_no_other_range() {
    let (engine, tree, mut reader) = long_tree().await;
    let snapshot = reader.statement().unwrap();
    let mut fork = reader.fork().unwrap();
    let mut low = fork.scan(&snapshot, tree, Unbounded, Excluded(b"b"), Direction::Forward);
    low.next(&mut fork).await.unwrap();
    reader.add_reads(fork.take_reads());

    let mut high = fork.scan(&snapshot, tree, Included(b"m"), Unbounded, Direction::Forward);
    assert_eq!(high.next(&mut fork).await, Ok(None));
    while low.next(&mut fork).await.unwrap().is_some() {}
    reader.add_reads(fork.take_reads());
    assert_has_read_z(&engine, tree, reader).await;
}
