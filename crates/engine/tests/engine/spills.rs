//! A load into trees of its own is bounded by disk alone.

use ledgerline_engine::{Error, RowLock, Wait};

use crate::*;

#[tokio::test]
async fn a_load_into_many_trees_of_one_size_keeps_spilling() {
    const ROWS: u32 = 8_000;
    let writer = MemoryVolume::new().writer();
    let (mut loader, mut trees) = (begin(&writer), Vec::new());
    for _ in 0..20 {
        trees.push(loader.create_tree().await.unwrap());
    }
    for row in 0..ROWS {
        for &tree in &trees {
            loader.write_unlocked(tree, &row.to_be_bytes(), Some(&[0; 100])).await.unwrap();
            loader.spill(tree).await.unwrap();
        }
        assert!(loader.buffered_bytes() < 8 << 20, "after {row} rows");
    }
    commit(loader).await;
    for tree in trees {
        assert_eq!(all_rows(&mut begin(&writer), tree).await.unwrap().len(), ROWS as usize);
    }
}

#[tokio::test]
async fn a_run_of_locks_is_not_charged_for_the_rows_that_spill_after_it() {
    let writer = MemoryVolume::new().writer();
    let shared = tree_with(&writer, &[]).await;
    writer.memory().set_limit(8 << 20);
    let key = |row: u32| [&[b'k'; 500][..], &row.to_be_bytes()].concat();
    let mut loader = begin(&writer);
    for row in 0..300 {
        loader.insert(shared, &key(row), b"").await.unwrap();
    }
    let own = loader.create_tree().await.unwrap();
    for row in 0..50_000u32 {
        loader.insert(own, &row.to_be_bytes(), b"").await.unwrap();
        loader.spill(own).await.unwrap();
    }
    commit(loader).await;

    // The keys that a run does hold are charged. These rows are only locked, so nothing else grows.
    for rows in (300..30_000).collect::<Vec<_>>().chunks(1_000) {
        let mut filler = begin(&writer);
        for &row in rows {
            filler.put(shared, &key(row), b"").await.unwrap();
        }
        commit(filler).await;
    }
    let (mut locker, mut outcome) = (begin(&writer), Ok(None));
    let snapshot = locker.statement().unwrap();
    for key in (0..30_000).map(key) {
        let mode = RowLock::NoKeyUpdate;
        outcome = locker.lock_row_of(Some(&snapshot), shared, &key, mode, Wait::No).await;
        if outcome.is_err() {
            break;
        }
    }
    assert!(matches!(outcome, Err(Error::OutOfMemory(_))), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn spills_do_not_push_out_the_commits_that_serializable_transactions_are_checked_against() {
    let writer = MemoryVolume::new().writer();
    let shared = tree_with(&writer, &["quiet", "changed"]).await;
    let having_read = async |key| {
        let mut transaction = writer.connect(0).begin(Isolation::Serializable);
        get(&mut transaction, shared, key).await.unwrap();
        transaction
    };
    let mut loader = having_read("quiet").await;
    let (mut bystander, mut loser) = (having_read("quiet").await, having_read("changed").await);
    let mut latecomer = having_read("quiet").await;

    let own = loader.create_tree().await.unwrap();
    for row in 0..70_000u32 {
        loader.insert(own, &row.to_be_bytes(), &[0; 2_000]).await.unwrap();
        loader.spill(own).await.unwrap();
        if row == 1_000 {
            put(&writer, shared, "changed", "1").await;
        }
    }
    commit(loader).await;

    bystander.put(shared, b"bystander", b"").await.unwrap();
    commit(bystander).await;
    loser.put(shared, b"loser", b"").await.unwrap();
    assert_eq!(loser.commit().await.err(), Some(Error::Serialization));
    // A row that has spilled still counts as written since.
    assert!(latecomer.may_have_changed_since_snapshot(own));
    let locked = latecomer.lock_row(own, &5u32.to_be_bytes(), RowLock::Update, Wait::No).await;
    assert_eq!(locked, Err(Error::ConcurrentUpdate));
}
