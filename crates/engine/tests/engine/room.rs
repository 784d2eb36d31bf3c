//! No commit uses up the room that storage needs in order to give some back.

use std::time::Duration;

use ledgerline_engine::{Error, Ticket};
use ledgerline_log::port::Room;

use crate::*;

const MB: u64 = 1 << 20;

pub fn above_reserve(bytes: u64) -> Room {
    Room { for_growth: bytes, for_upkeep: bytes + 4 * MB }
}

async fn filling(engine: &Arc<Engine>, tree: TreeId, rows: u32, bytes: usize) -> Transaction {
    let mut transaction = begin(engine);
    for row in 0..rows {
        transaction.put(tree, &row.to_be_bytes(), &vec![row as u8; bytes]).await.unwrap();
    }
    transaction
}

async fn delete(engine: &Arc<Engine>, tree: TreeId, rows: impl Iterator<Item = u32>) -> Result<()> {
    let mut transaction = begin(engine);
    for row in rows {
        transaction.delete(tree, &row.to_be_bytes()).await.unwrap();
    }
    transaction.commit().await?.wait().await
}

#[tokio::test]
async fn a_commit_that_is_larger_than_the_room_is_refused_and_a_smaller_one_is_not() {
    for (rows, bytes) in [(20_000, 500), (100, 100_000)] {
        let volume = MemoryVolume::new();
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        volume.set_room(above_reserve(8 * MB));
        let refused = filling(&writer, tree, rows, bytes).await.commit().await;
        assert_eq!(refused.err(), Some(Error::DiskFull));
        commit(filling(&writer, tree, rows / 4, bytes).await).await;
        assert!(volume.room().for_growth > 0);
    }
}

#[tokio::test]
async fn commits_that_fit_one_by_one_are_not_all_let_in() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let trees = [tree_with(&writer, &[]).await, tree_with(&writer, &[]).await];
    volume.set_room(above_reserve(2 * MB));
    volume.set_stalled(true);
    let first = filling(&writer, trees[0], 15, 100_000).await.commit().await.unwrap();
    let second = filling(&writer, trees[1], 15, 100_000).await.commit().await;
    assert_eq!(second.err(), Some(Error::DiskFull));
    volume.set_stalled(false);
    first.wait().await.unwrap();
}

#[tokio::test]
async fn a_load_stops_at_the_reserve() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let mut loader = begin(&writer);
    let tree = loader.create_tree().await.unwrap();
    volume.set_room(above_reserve(2 * MB));
    for row in 0..10_000u32 {
        loader.put(tree, &row.to_be_bytes(), &[row as u8; 500]).await.unwrap();
        if let Err(error) = loader.spill(tree).await {
            assert!(error == Error::DiskFull && volume.room().for_growth > 0);
            assert_eq!(all_rows(&mut loader, tree).await.unwrap().len() as u32, row + 1);
            return;
        }
    }
    panic!("5 MB went into 2 MB");
}

#[tokio::test]
async fn a_load_stops_where_the_volume_cannot_grow() {
    let volume = MemoryVolume::new();
    let mut loader = begin(&volume.writer());
    let tree = loader.create_tree().await.unwrap();
    loader.put(tree, b"a", &[0; 300_000]).await.unwrap();
    volume.set_outgrown(true);
    assert_eq!(loader.spill(tree).await, Err(Error::CannotGrow));
    volume.set_outgrown(false);
    assert_eq!(loader.spill(tree).await, Ok(()));
    assert_eq!(all_rows(&mut loader, tree).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_volume_of_the_greatest_size_refuses_rows_until_some_are_deleted() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let mut setup = begin(&writer);
    let tree = setup.create_tree().await.unwrap();
    setup.commit().await.unwrap().wait().await.unwrap();
    volume.set_most_pages(200);
    let write = async |row: u32, value: Option<&[u8]>| {
        let (mut transaction, key) = (begin(&writer), row.to_be_bytes());
        match value {
            Some(value) => transaction.put(tree, &key, value).await?,
            None => transaction.delete(tree, &key).await?,
        }
        transaction.commit().await?.wait().await
    };
    let mut rows = 0;
    let refusal = loop {
        match write(rows, Some(&[0; 30_000])).await {
            Ok(()) => rows += 1,
            Err(error) => break error,
        }
        assert!(rows < 50, "the volume has passed its end");
    };
    assert!(refusal == Error::VolumeFull && rows > 30, "{refusal} after {rows} rows");
    assert_eq!(all_rows(&mut begin(&writer), tree).await.unwrap().len() as u32, rows);
    for row in 0..10 {
        write(row, None).await.unwrap();
    }
    assert_eq!(write(rows, Some(&[0; 30_000])).await, Ok(()));
}

#[tokio::test]
async fn a_load_of_scattered_keys_stops_at_the_reserve_though_its_rows_would_fit() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let mut loader = begin(&writer);
    let tree = loader.create_tree().await.unwrap();
    for row in 0..16_000u32 {
        loader.put(tree, &(2 * row).to_be_bytes(), &[row as u8; 1500]).await.unwrap();
    }
    loader.spill(tree).await.unwrap();
    // The round of a later commit begins only once the leaves are in the writer's view.
    writer.connect(0).position().await.unwrap();
    tree_with(&writer, &[]).await;
    volume.set_room(above_reserve(MB));
    // Most leaves are then moved, and not changed in place.
    volume.set_batch_bytes(256 << 10);

    for leaf in 0..3000u32 {
        loader.put(tree, &(8 * leaf + 1).to_be_bytes(), &[0; 30]).await.unwrap();
    }
    let outcome = loader.spill(tree).await;
    writer.connect(0).position().await.unwrap();
    assert!(volume.room().for_growth > 0, "{} bytes of reserve are left", volume.room().for_upkeep);
    assert_eq!(outcome, Err(Error::DiskFull));
}

#[tokio::test]
async fn blind_writes_that_are_too_many_for_one_batch_stop_at_the_reserve() {
    let volume = MemoryVolume::new();
    let loader = volume.writer();
    let tree = tree_with(&loader, &[]).await;
    commit(filling(&loader, tree, 16_000, 1500).await).await;
    let writer = volume.writer();
    volume.set_room(above_reserve(MB));
    volume.set_batch_bytes(256 << 10);

    let mut transaction = begin(&writer);
    for leaf in 0..3000u32 {
        let key = [&(4 * leaf).to_be_bytes()[..], b"beside"].concat();
        transaction.write_unlocked(tree, &key, Some(&[0; 30])).await.unwrap();
    }
    assert!(writer.stats().cache_misses < 100, "the writes are not blind");
    let outcome = transaction.commit().await;
    writer.connect(0).position().await.unwrap();
    assert!(outcome.as_ref().err().is_none_or(|error| *error == Error::DiskFull));
    let Room { for_growth, for_upkeep } = volume.room();
    assert!(for_growth > 0, "{for_upkeep} bytes of reserve are left");
}

/// With 1 MB of room above the reserve, commits blind writes to 3,000 leaves at once, `rows` to a commit.
/// Each commit alone fits a worker's share of a batch.
async fn commit_a_blind_crowd(volume: &Arc<MemoryVolume>, rows: u32) {
    let loader = volume.writer();
    let tree = tree_with(&loader, &[]).await;
    commit(filling(&loader, tree, 16_000, 1500).await).await;
    let writer = volume.writer();
    volume.set_room(above_reserve(MB));
    volume.set_batch_bytes(2 << 20);

    let mut crowd = Vec::new();
    for first in (0..3000).step_by(rows as usize) {
        let mut transaction = begin(&writer);
        for leaf in first..first + rows {
            let key = [&(4 * leaf).to_be_bytes()[..], b"beside"].concat();
            transaction.write_unlocked(tree, &key, Some(&[0; 200])).await.unwrap();
        }
        crowd.push(transaction.commit());
    }
    assert!(writer.stats().cache_misses < 100, "the writes are not blind");
    let outcomes = futures::future::join_all(crowd).await;
    assert!(outcomes.into_iter().filter_map(Result::err).all(|error| error == Error::DiskFull));
    writer.connect(0).position().await.unwrap();
}

#[test]
fn large_blind_commits_that_overrun_a_batch_only_together_stop_at_the_reserve() {
    large::simulate(async |_, volume| {
        commit_a_blind_crowd(volume, 500).await;
        let Room { for_growth, for_upkeep } = volume.room();
        assert!(for_growth > 0, "{for_upkeep} bytes of reserve are left");
    });
}

#[test]
fn a_crowd_of_small_commits_leaves_some_of_the_reserve() {
    large::simulate(async |_, volume| {
        commit_a_blind_crowd(volume, 100).await;
        assert!(volume.room().for_upkeep > 0, "no reserve is left");
    });
}

#[test]
fn a_crowd_of_large_commits_that_add_little_leaves_some_of_the_reserve() {
    large::simulate(async |_, volume| {
        commit_a_blind_crowd(volume, 300).await;
        assert!(volume.room().for_upkeep > 0, "no reserve is left");
    });
}

#[test]
fn a_commit_that_waits_for_a_crowd_is_not_refused_and_can_be_cancelled() {
    large::simulate(async |sim, volume| {
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        volume.set_room(above_reserve(0));
        volume.set_stalled(true);
        let first = filling(&writer, tree, 250, 8).await.commit().await.unwrap();

        let clients = [1, 2].map(|label| writer.connect(label));
        let follow = async |at: usize| {
            let mut transaction = clients[at].begin(Isolation::ReadCommitted);
            for row in 0..250 {
                transaction.put(tree, &[1, at as u8, row], b"").await?;
            }
            transaction.commit().await?.wait().await
        };
        let (cancelled, mut patient) = (follow(0), Box::pin(follow(1)));
        let cancel = async {
            sim.sleep(Duration::from_secs(10)).await;
            assert!(futures::poll!(&mut patient).is_pending());
            clients[0].cancel();
        };
        assert_eq!(futures::join!(cancelled, cancel).0, Err(Error::Cancelled));
        volume.set_stalled(false);
        first.wait().await.unwrap();
        patient.await.unwrap();
    });
}

/// Disks of 500 MB, nearly empty, hang with one commit in flight. Returns one that must wait for it.
async fn behind_a_crowd(
    volume: &MemoryVolume,
    writer: &Arc<Engine>,
    tree: TreeId,
) -> (Ticket, Transaction) {
    volume.set_room(above_reserve(500 * MB));
    volume.set_stalled(true);
    let first = filling(writer, tree, 250, 8).await.commit().await.unwrap();
    (first, filling(writer, tree, 250, 9).await)
}

#[test]
fn a_commit_that_waits_for_a_crowd_is_refused_in_the_end_if_storage_stays_away() {
    large::simulate(async |sim, volume| {
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        let (first, second) = behind_a_crowd(volume, &writer, tree).await;
        tokio::select! {
            biased;
            outcome = second.commit() => assert_eq!(outcome.err(), Some(Error::Overloaded)),
            () = sim.sleep(Duration::from_secs(120)) => panic!("it is never refused"),
        }
        assert_eq!(writer.stats().refused_commits, 1);

        volume.set_stalled(false);
        first.wait().await.unwrap();
        commit(filling(&writer, tree, 250, 10).await).await;
    });
}

#[test]
fn a_drop_is_not_refused_however_long_the_crowd_before_it() {
    large::simulate(async |sim, volume| {
        let writer = volume.writer();
        let (tree, doomed) = (tree_with(&writer, &[]).await, tree_with(&writer, &[]).await);
        // These go one at a time.
        volume.set_room(Room { for_growth: 0, for_upkeep: 16 << 10 });
        volume.set_stalled(true);
        let mut crowd = Vec::new();
        for row in 0..100u8 {
            let mut transaction = begin(&writer);
            transaction.put(tree, &[row], b"").await.unwrap();
            crowd.push(transaction.commit());
        }
        let mut dropper = begin(&writer);
        dropper.drop_tree(doomed).await.unwrap();
        crowd.push(dropper.commit());

        let slow_disks = async {
            loop {
                sim.sleep(Duration::from_secs(2)).await;
                volume.set_stalled(false);
                volume.set_stalled(true);
            }
        };
        let outcomes = tokio::select! {
            biased;
            outcomes = futures::future::join_all(crowd) => outcomes,
            () = slow_disks => unreachable!(),
        };
        let errors: Vec<_> = outcomes.into_iter().map(Result::err).collect();
        assert_eq!(errors[99..], [Some(Error::Overloaded), None]);
    });
}

#[test]
fn a_commit_that_waits_for_a_crowd_fails_with_its_term() {
    large::simulate(async |sim, volume| {
        let writer = volume.writer();
        let tree = tree_with(&writer, &[]).await;
        let (_first, second) = behind_a_crowd(volume, &writer, tree).await;
        let take_over = async {
            sim.sleep(Duration::from_secs(1)).await;
            volume.writer()
        };
        assert_eq!(futures::join!(second.commit(), take_over).0.err(), Some(Error::Deposed));
    });
}

#[tokio::test]
async fn a_deletion_that_would_copy_its_leaves_is_refused_and_others_are_not() {
    const ROWS: u32 = 2_000_000;
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    commit(filling(&writer, tree, ROWS, 8).await).await;
    volume.set_room(above_reserve(0));
    // The removals are too many for one such batch.
    volume.set_batch_bytes(4 << 20);
    assert_eq!(delete(&writer, tree, (0..ROWS).step_by(2)).await, Err(Error::DiskFull));
    assert_eq!(volume.room().for_upkeep >> 10, (4 * MB - 1) >> 10);
    assert_eq!(delete(&writer, tree, (0..ROWS).step_by(1000)).await, Ok(()));
    assert_eq!(delete(&writer, tree, 0..ROWS / 4).await, Ok(()));
}

#[tokio::test]
async fn a_drop_works_when_nothing_else_does() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    commit(filling(&writer, tree, 100, 100_000).await).await;
    volume.set_room(Room { for_growth: 0, for_upkeep: 0 });
    assert_eq!(delete(&writer, tree, 0..1).await, Err(Error::DiskFull));
    let mut dropper = begin(&writer);
    dropper.drop_tree(tree).await.unwrap();
    commit(dropper).await;
    eventually(|| volume.pages_with_contents() < 10).await;
}

#[tokio::test]
async fn a_truncation_of_many_trees_works_when_nothing_else_does_but_carries_no_load_with_it() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let kept = tree_with(&writer, &[]).await;
    let replace = async |mut transaction: Transaction, old: &[TreeId]| {
        let mut new = Vec::new();
        for number in 0..3_000u32 {
            new.push(transaction.create_tree().await?);
            let definition = [&new[0].0.to_be_bytes()[..], &[7; 600]].concat();
            transaction.put(TreeId::CATALOG, &number.to_be_bytes(), &definition).await?;
        }
        for &tree in old {
            transaction.drop_tree(tree).await?;
        }
        transaction.commit().await?.wait().await.map(|()| new)
    };
    let trees = replace(begin(&writer), &[]).await.unwrap();
    volume.set_room(Room { for_growth: 0, for_upkeep: 0 });
    let loaded = filling(&writer, kept, 20, 100_000).await;
    assert_eq!(replace(loaded, &trees).await.err(), Some(Error::DiskFull));
    assert_eq!(replace(begin(&writer), &trees).await.err(), None);
}

/// Deletes every other row of a tree of 200,000, on disks that are nearly full.
async fn delete_half(batch_bytes: usize) -> Result<()> {
    const ROWS: u32 = 200_000;
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    commit(filling(&writer, tree, ROWS, 8).await).await;
    volume.set_room(above_reserve(0));
    volume.set_batch_bytes(batch_bytes);
    delete(&writer, tree, (0..ROWS).step_by(2)).await?;
    let rows = all_rows(&mut begin(&volume.replica()), tree).await?;
    let left = (1..ROWS).step_by(2).map(|row| (row.to_be_bytes().to_vec(), vec![row as u8; 8]));
    assert!(rows.into_iter().eq(left));
    Ok(())
}

#[tokio::test]
async fn leaves_that_only_lose_rows_are_not_copied_while_room_is_short() {
    assert_eq!(delete_half(2 << 20).await, Ok(()));
}

#[tokio::test]
async fn removals_in_place_do_not_cause_the_other_leaves_of_their_commit_to_be_copied() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let (queue, accounts) = (tree_with(&writer, &[]).await, tree_with(&writer, &[]).await);
    commit(filling(&writer, queue, 200_000, 8).await).await;
    commit(filling(&writer, accounts, 10_000, 1500).await).await;
    volume.set_room(above_reserve(8 * MB));
    volume.set_batch_bytes(2 << 20);

    let mut transaction = begin(&writer);
    for row in (0..200_000u32).step_by(2) {
        transaction.delete(queue, &row.to_be_bytes()).await.unwrap();
    }
    for row in (0..10_000u32).step_by(5) {
        transaction.put(accounts, &row.to_be_bytes(), b"paid").await.unwrap();
    }
    transaction.commit().await.unwrap().wait().await.unwrap();

    let mut reader = begin(&volume.replica());
    assert_eq!(all_rows(&mut reader, queue).await.unwrap().len(), 100_000);
    let rows = all_rows(&mut reader, accounts).await.unwrap();
    assert_eq!(rows.iter().filter(|(_, value)| value == b"paid").count(), 2_000);
}

/// A known limit (W131): one batch publishes a commit, so what does not fit it must be copied ahead.
#[tokio::test]
#[should_panic(expected = "the deletion is refused")]
async fn a_deletion_of_any_size_goes_on_while_room_is_short() {
    assert!(delete_half(256 << 10).await != Err(Error::DiskFull), "the deletion is refused");
}

/// A known limit (W131): its records would take the room that a drop needs.
#[tokio::test]
#[should_panic(expected = "the deletion is refused")]
async fn a_deletion_goes_on_though_something_else_has_taken_the_reserve() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    commit(filling(&writer, tree, 1, 8).await).await;
    volume.set_room(Room { for_growth: 0, for_upkeep: 0 });
    assert!(delete(&writer, tree, 0..1).await != Err(Error::DiskFull), "the deletion is refused");
}
