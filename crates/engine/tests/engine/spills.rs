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
    for limit in [usize::MAX / 2, 8 << 20] {
        writer.memory().set_limit(limit);
        let mut locker = begin(&writer);
        let snapshot = locker.statement().unwrap();
        for key in (0..30_000).map(key) {
            let mode = RowLock::NoKeyUpdate;
            locker.lock_row_of(Some(&snapshot), shared, &key, mode, Wait::No).await.unwrap();
        }
        // Where they do not fit, the charge has sent them to disk.
        let keys = 29_000 * 500;
        assert_eq!(writer.memory().used() > keys, limit > keys, "{} bytes", writer.memory().used());
    }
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

#[tokio::test]
async fn a_spill_that_is_refused_after_some_of_its_parts_loses_no_row() {
    let volume = MemoryVolume::new();
    let writer = tiny_writer(&volume);
    let mut loader = begin(&writer);
    let tree = loader.create_tree().await.unwrap();
    let mut model = std::collections::BTreeMap::new();
    let mut write = async |loader: &mut Transaction, row: u32, bytes: usize| {
        let (key, value) = (row.to_be_bytes().to_vec(), vec![row as u8; bytes]);
        loader.write_unlocked(tree, &key, (bytes > 0).then_some(&value[..])).await.unwrap();
        if bytes > 0 {
            model.insert(key, value)
        } else {
            model.remove(&key)
        };
    };
    for row in 0..2000 {
        write(&mut loader, 2 * row, 1500).await;
    }
    loader.spill(tree).await.unwrap();
    writer.connect(0).position().await.unwrap();

    for row in (0..4000).step_by(7) {
        write(&mut loader, row, 10).await;
        write(&mut loader, row, [0, 2000, 9000][row as usize % 3]).await;
    }
    volume.set_room(ledgerline_log::port::Room { for_growth: 1 << 20, for_upkeep: 1 << 20 });
    let before = writer.stats().commits_ordered;
    assert_eq!(loader.spill(tree).await, Err(ledgerline_engine::Error::DiskFull));
    assert!(writer.stats().commits_ordered > before + 1, "no parts have spilled");

    volume.set_short_of_room(false);
    for row in (0..4000).step_by(35) {
        write(&mut loader, row, [8, 0][row as usize % 2]).await;
    }
    loader.spill(tree).await.unwrap();
    assert!(loader.buffered_bytes() < 1 << 10);
    commit(loader).await;
    let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
    assert!(rows.into_iter().eq(model));
}
