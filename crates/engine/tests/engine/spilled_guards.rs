//! A transaction whose writes and row locks are on disk is held to the same rules as one in memory.

use ledgerline_engine::{Error, RowLock, Wait};
use rand::prelude::*;

use crate::erasing::shrinks_to;
use crate::room::above_reserve;
use crate::spilled::{fill, key, spilling_writer};
use crate::*;

const MB: u64 = 1 << 20;

/// Sends all that the transaction has so far to disk, on a writer that spills at once.
async fn push_to_disk(transaction: &mut Transaction, tree: TreeId) {
    for filler in [b"filler 1", b"filler 2"] {
        transaction.put(tree, filler, b"").await.unwrap();
    }
}

#[tokio::test]
async fn rows_that_are_larger_than_the_room_are_refused_before_any_page_is_logged() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 100_000);
    let tree = tree_with(&writer, &[]).await;
    volume.set_room(above_reserve(8 * MB));
    let mut loader = begin(&writer);
    for number in 0..20_000 {
        loader.put(tree, &key(number), &[7; 500]).await.unwrap();
    }
    assert_eq!(loader.commit().await.err(), Some(Error::DiskFull));
    assert_eq!(volume.room(), above_reserve(8 * MB));
    fill(&writer, tree, 0..5_000, 500).await;
    assert_eq!(writer.stats().spilled_commits, 1);
}

#[tokio::test]
async fn scattered_rows_stop_at_the_reserve_though_they_would_fit_and_their_pages_are_erased() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 10_000);
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..8_000, 1500).await;
    let pages = volume.pages_with_contents();
    volume.set_room(above_reserve(2 * MB));
    let mut updater = begin(&writer);
    for number in (0..8_000).step_by(4) {
        updater.put(tree, &key(number), &[1; 50]).await.unwrap();
    }
    assert_eq!(updater.commit().await.err(), Some(Error::DiskFull));
    assert!(volume.room().for_growth > 0);
    assert!(volume.pages() > pages + 100, "nothing was logged ahead");
    shrinks_to(&volume, pages).await;
}

#[tokio::test]
async fn a_deletion_that_cannot_copy_its_leaves_spares_half_the_reserve_and_one_of_whole_leaves_commits()
 {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 10_000);
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..16_000, 1500).await;
    volume.set_room(above_reserve(0));
    for (step, refusal) in [(4, Some(Error::DiskFull)), (1, None)] {
        let mut deleter = begin(&writer);
        for number in (0..16_000).step_by(step) {
            deleter.delete(tree, &key(number)).await.unwrap();
        }
        assert_eq!(deleter.commit().await.err(), refusal);
        writer.connect(0).position().await.unwrap();
        assert!(volume.room().for_upkeep > MB, "{:?}", volume.room());
    }
    shrinks_to(&volume, 0).await;
}

/// Three of these keys fill an inner page, so most commits split parents and the pages above them.
#[tokio::test]
async fn long_keys_from_disk_take_pages_in_proportion_to_their_number() {
    const ROWS: u32 = 1_500;
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 0);
    let tree = tree_with(&writer, &[]).await;
    let mut numbers: Vec<_> = (0..ROWS).collect();
    numbers.shuffle(&mut StdRng::seed_from_u64(0));
    let long_key = |number| [&[1; 2690][..], &key(number)].concat();
    for numbers in numbers.chunks(10) {
        let mut loader = begin(&writer);
        for &number in numbers {
            loader.put(tree, &long_key(number), b"").await.unwrap();
        }
        commit(loader).await;
    }
    shrinks_to(&volume, ROWS as usize).await;
    let mut reader = begin(&volume.replica());
    let rows = all_rows(&mut reader, tree).await.unwrap();
    assert!(rows.into_iter().map(|(key, _)| key).eq((0..ROWS).map(long_key)));
    let snapshot = reader.statement().unwrap();
    assert!(reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap().bad_page.is_none());
}

#[tokio::test]
async fn a_row_that_is_written_on_disk_is_never_taken_for_merely_locked() {
    let writer = spilling_writer(&MemoryVolume::new(), 0);
    let tree = tree_with(&writer, &["locked", "undone", "written"]).await;
    let mut holder = begin(&writer);
    holder.lock_row(tree, b"locked", RowLock::Update, Wait::No).await.unwrap();
    holder.put(tree, b"written", b"1").await.unwrap();
    push_to_disk(&mut holder, tree).await;
    holder.lock_row(tree, b"undone", RowLock::Update, Wait::No).await.unwrap();
    let savepoint = holder.savepoint();
    holder.put(tree, b"undone", b"1").await.unwrap();
    holder.rollback_to(savepoint);

    let mut other = begin(&writer);
    let rows = ["locked", "undone", "written"];
    assert_eq!(rows.map(|row| other.is_merely_locked(tree, row.as_bytes())), [true, true, false]);
    let end = async {
        waiters(&writer, 1).await;
        commit(holder).await;
    };
    assert_eq!(tokio::join!(other.wait_for_writer(tree, b"written"), end).0, Ok(true));
}

#[tokio::test]
async fn key_updates_are_noted_though_their_locks_and_writes_are_on_disk() {
    let writer = spilling_writer(&MemoryVolume::new(), 0);
    let rows = ["updated", "locked afterwards", "lock undone", "only locked"];
    let tree = tree_with(&writer, &rows).await;
    let mut reader = begin(&writer);
    let snapshot = reader.statement().unwrap();

    let mut updater = begin(&writer);
    let lock = async |updater: &mut Transaction, row: &str| {
        updater.lock_row(tree, row.as_bytes(), RowLock::Update, Wait::No).await.unwrap();
    };
    lock(&mut updater, "updated").await;
    lock(&mut updater, "only locked").await;
    updater.put(tree, b"locked afterwards", b"1").await.unwrap();
    lock(&mut updater, "locked afterwards").await;
    let savepoint = updater.savepoint();
    lock(&mut updater, "lock undone").await;
    push_to_disk(&mut updater, tree).await;
    updater.rollback_to(savepoint);
    updater.put(tree, b"lock undone", b"1").await.unwrap();
    updater.put(tree, b"updated", b"1").await.unwrap();
    push_to_disk(&mut updater, tree).await;
    commit(updater).await;

    let noted = rows.map(|row| reader.has_key_update_since(&snapshot, tree, row.as_bytes()));
    assert_eq!(noted, [true, false, false, false].map(|it| Ok(Some(it))));
}

#[tokio::test]
async fn the_first_write_since_a_snapshot_is_found_on_disk() {
    let writer = spilling_writer(&MemoryVolume::new(), 0);
    let tree = tree_with(&writer, &[]).await;
    let mut transaction = begin(&writer);
    transaction.put(tree, b"a", b"0").await.unwrap();
    let (snapshot, first) = (transaction.statement().unwrap(), transaction.next_stamp());
    for value in [b"1", b"2", b"3"] {
        transaction.put(tree, b"a", value).await.unwrap();
        assert_eq!(transaction.first_write_since(&snapshot, tree, b"a"), Ok(Some(first)));
    }
}

/// The insert told the client that the key was free, and the rollback frees the lock that kept it so.
#[tokio::test]
async fn an_undone_insert_on_disk_counts_as_a_serializable_read() {
    let writer = spilling_writer(&MemoryVolume::new(), 0);
    for (taken, outcome) in [("free", Some(Error::Serialization)), ("unrelated", None)] {
        let tree = tree_with(&writer, &[]).await;
        let mut prober = writer.connect(0).begin(Isolation::Serializable);
        prober.statement().unwrap();
        let savepoint = prober.savepoint();
        assert_eq!(prober.insert(tree, b"free", b"").await, Ok(None));
        push_to_disk(&mut prober, tree).await;
        prober.rollback_to(savepoint);

        put(&writer, tree, taken, "").await;
        prober.put(tree, b"result", b"").await.unwrap();
        assert_eq!(prober.commit().await.err(), outcome);
    }
}

#[tokio::test]
async fn a_load_into_a_new_tree_goes_on_to_its_pages_beside_writes_on_disk() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 1 << 20);
    let shared = tree_with(&writer, &[]).await;
    let mut loader = begin(&writer);
    let own = loader.create_tree().await.unwrap();
    for number in 0..20_000 {
        loader.put(shared, &key(number), &[1; 100]).await.unwrap();
        loader.put(own, &key(number), &[2; 1000]).await.unwrap();
        loader.spill(own).await.unwrap();
    }
    assert!(loader.buffered_bytes() < 5 << 20, "{} bytes", loader.buffered_bytes());
    commit(loader).await;
    assert_eq!(writer.stats().spilled_commits, 1);
    for (tree, value) in [(shared, vec![1; 100]), (own, vec![2; 1000])] {
        let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
        assert!(rows.into_iter().eq((0..20_000).map(|number| (key(number), value.clone()))));
    }
}

#[tokio::test]
async fn the_writes_on_disk_of_a_dropped_tree_are_not_logged() {
    let writer = spilling_writer(&MemoryVolume::new(), 100_000);
    let tree = tree_with(&writer, &[]).await;
    let mut loader = begin(&writer);
    for number in 0..5_000 {
        loader.put(tree, &key(number), &[7; 500]).await.unwrap();
    }
    assert!(loader.buffered_bytes() > 5_000 * 500);
    loader.drop_tree(tree).await.unwrap();
    loader.discard_writes(&[tree]);
    commit(loader).await;
    assert!(writer.stats().log_bytes < 100_000);
}

/// The first tree's one leaf takes all of the load, and the second's changes all the while.
#[tokio::test]
async fn a_commit_from_disk_may_log_more_than_a_snapshot_can_hold_back() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 1 << 20);
    let (loaded, busy) = (tree_with(&writer, &[]).await, tree_with(&writer, &["other"]).await);
    let mut loader = begin(&writer);
    for number in 0..20_000 {
        loader.put(loaded, &key(number), &[7; 1500]).await.unwrap();
    }
    loader.put(busy, b"own", b"").await.unwrap();
    volume.set_snapshot_batches(50);
    let committing = tokio::spawn(loader.commit());
    while volume.pages() < 100 {
        tokio::task::yield_now().await;
    }
    for letter in ["a", "b"].into_iter().cycle().take_while(|_| !committing.is_finished()) {
        put(&writer, busy, "other", &letter.repeat(2000)).await;
    }
    committing.await.unwrap().unwrap().wait().await.unwrap();
    assert_eq!(all_rows(&mut begin(&writer), busy).await.unwrap().len(), 2);
}

/// Staging has a bound on leaves, which must not fail a transaction that a larger one would pass.
#[tokio::test]
async fn rows_that_fit_in_memory_commit_from_disk_if_their_leaves_are_too_many_to_stage() {
    let volume = MemoryVolume::new();
    let writer = spilling_writer(&volume, 512 << 10);
    let tree = tree_with(&writer, &[]).await;
    fill(&writer, tree, 0..6_000, 2000).await;
    for (step, spilled_commits) in [(12, 1), (3, 2)] {
        fill(&writer, tree, (0..6_000).step_by(step), 0).await;
        assert_eq!(writer.stats().spilled_commits, spilled_commits);
    }
    let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
    let lengths = (0..6_000).map(|number| if number % 3 == 0 { 0 } else { 2000 });
    assert!(rows.iter().map(|(_, value)| value.len()).eq(lengths));
}
