//! When replies may go out, and what a change of writer does.

use std::ops::Bound::Included;
use std::pin::pin;
use std::time::Duration;

use ledgerline_engine::{Client, Counter, Error, RowLock, Ticket, Wait};
use ledgerline_host::Instant;
use ledgerline_log::port::Compute;

use crate::*;

async fn order_put(engine: &Arc<Engine>, tree: TreeId, key: &str) -> Result<Ticket> {
    let mut transaction = begin(engine);
    transaction.put(tree, key.as_bytes(), b"1").await?;
    transaction.commit().await
}

#[tokio::test]
async fn locks_go_at_once_but_replies_wait_for_what_they_saw() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let (tree, other) = (tree_with(&writer, &["a"]).await, tree_with(&writer, &["a"]).await);
    volume.set_stalled(true);
    let committed = order_put(&writer, tree, "a").await.unwrap();

    let mut locker = begin(&writer);
    let seen = locker.lock_row(tree, b"a", RowLock::Update, Wait::No).await.unwrap();
    assert_eq!(seen.as_deref(), Some(&b"1"[..]));
    // Once the commit is in the pages, the dependency must come from there.
    let batches = writer.stats().batches;
    order_put(&writer, tree, "b").await.unwrap();
    eventually(|| writer.stats().batches > batches).await;
    let (mut scanner, mut bystander) = (begin(&writer), begin(&writer));
    all_rows(&mut scanner, tree).await.unwrap();
    get(&mut bystander, other, "a").await.unwrap();
    assert_eq!(bystander.ticket().check(), Some(Ok(())));

    let held = [committed, locker.rollback(), scanner.ticket()];
    assert!(held.iter().all(|ticket| ticket.check().is_none()));
    volume.set_stalled(false);
    for ticket in held {
        ticket.wait().await.unwrap();
    }
}

#[tokio::test]
async fn news_of_a_rewritten_row_waits_for_its_commit() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &["a", "b"]).await;
    let mut late = writer.connect(1).begin(Isolation::RepeatableRead);
    get(&mut late, tree, "a").await.unwrap();
    volume.set_stalled(true);
    order_put(&writer, tree, "a").await.unwrap();

    assert_eq!(late.is_known_to_be_rewritten(tree, b"b").await, Ok(false));
    assert_eq!(late.is_known_to_be_rewritten(tree, b"a").await, Ok(true));
    let ticket = late.rollback();
    assert!(ticket.check().is_none());
    volume.set_stalled(false);
    ticket.wait().await.unwrap();
}

#[tokio::test]
async fn news_of_a_row_that_is_rewritten_while_its_page_is_read_waits_for_that_commit() {
    for behind_a_lock in [false, true] {
        let volume = MemoryVolume::new();
        let tree = tree_with(&volume.writer(), &["a", "b"]).await;
        let writer = tiny_writer(&volume);
        let mut late = writer.connect(1).begin(Isolation::Serializable);
        get(&mut late, tree, "a").await.unwrap();
        // The row's leaf becomes newer than the snapshot, and then leaves the cache.
        put(&writer, tree, "b", "1").await;
        for key in 0..1000 {
            put(&writer, tree, &format!("c{key:03}"), &"x".repeat(1000)).await;
        }
        for _ in 0..3 {
            for key in 100..1000 {
                get(&mut begin(&writer), tree, &format!("c{key:03}")).await.unwrap();
            }
        }
        volume.set_stalled(true);
        {
            let mut is_rewritten = pin!(async {
                match behind_a_lock {
                    true => late.find_duplicate(tree, b"a").await == Err(Error::Serialization),
                    false => late.is_known_to_be_rewritten(tree, b"a").await.unwrap(),
                }
            });
            assert!(futures::poll!(&mut is_rewritten).is_pending());
            order_put(&writer, tree, "a").await.unwrap();
            assert!(is_rewritten.await);
        }
        let ticket = late.rollback();
        assert!(ticket.check().is_none(), "behind a lock: {behind_a_lock}");
        volume.set_stalled(false);
        ticket.wait().await.unwrap();
    }
}

#[tokio::test]
async fn an_adopted_snapshot_waits_for_what_it_shows_and_ends_with_its_term() {
    let volume = MemoryVolume::new();
    let (writer, replica) = (volume.writer(), volume.replica());
    let tree = tree_with(&writer, &["a", "b"]).await;
    volume.set_stalled(true);
    let batches = writer.stats().batches;
    order_put(&writer, tree, "a").await.unwrap();
    // The first may have the commit in its overlay, and the second has it in its pages.
    let early = begin(&writer).statement().unwrap();
    eventually(|| writer.stats().batches > batches).await;
    let late = begin(&writer).statement().unwrap();

    let begin_repeatable =
        |engine: &Arc<Engine>| engine.connect(0).begin(Isolation::RepeatableRead);
    let mut importers = Vec::new();
    for snapshot in [&early, &late] {
        let mut importer = begin_repeatable(&writer);
        assert_eq!(importer.adopt_snapshot(snapshot.clone()), Ok(true));
        assert_eq!(get(&mut importer, tree, "a").await.unwrap().as_deref(), Some("1"));
        let ticket = importer.ticket_for_rows();
        assert_eq!(ticket.check(), None);
        importers.push((importer, ticket));
    }

    // The commit is lost with the term, which the same node then follows with another.
    let of_replica = begin(&replica).statement().unwrap();
    volume.promote(&replica);
    assert_eq!(begin_repeatable(&replica).adopt_snapshot(of_replica), Ok(false));
    assert_eq!(begin_repeatable(&writer).adopt_snapshot(early), Ok(false));
    volume.promote(&writer);
    assert_eq!(begin_repeatable(&writer).adopt_snapshot(late), Ok(false));
    for (mut importer, ticket) in importers {
        assert_eq!(ticket.wait().await, Err(Error::Deposed));
        assert_eq!(get(&mut importer, tree, "b").await, Err(Error::Deposed));
    }
}

#[tokio::test]
async fn a_hurried_commit_is_shipped_behind_one_batch_but_not_two_and_still_waits_for_storage() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &["a"]).await;
    volume.set_pace(Duration::from_secs(3600));
    volume.set_stalled(true);
    // No condition shows that a batch stays open, so the applier is given time to close it wrongly.
    let settles_at = async |batches| {
        eventually(|| volume.batches_in_flight() >= batches).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        assert_eq!(volume.batches_in_flight(), batches);
    };

    let first = order_put(&writer, tree, "a").await.unwrap();
    settles_at(1).await;
    let second = order_put(&writer, tree, "b").await.unwrap();
    first.hurry();
    settles_at(1).await;
    second.hurry();
    settles_at(2).await;
    let third = order_put(&writer, tree, "c").await.unwrap();
    third.hurry();
    settles_at(2).await;

    let tickets = [first, second, third];
    assert!(tickets.iter().all(|ticket| ticket.check().is_none()));
    volume.set_stalled(false);
    for ticket in tickets {
        ticket.wait().await.unwrap();
    }
}

#[tokio::test]
async fn a_read_waits_for_the_rows_and_gaps_that_it_saw_and_not_for_their_neighbours() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &["a", "c", "e", "g"]).await;
    volume.set_stalled(true);
    let mut change = begin(&writer);
    change.put(tree, b"c", b"1").await.unwrap();
    change.delete(tree, b"e").await.unwrap();
    change.commit().await.unwrap();
    // Enough later batches that it is long in the pages, and at last no longer listed.
    for later in 0..40 {
        let batches = writer.stats().batches;
        order_put(&writer, tree, "z").await.unwrap();
        eventually(|| writer.stats().batches > batches).await;
        let expect = |mut transaction: Transaction, waits: bool| {
            let is_held = transaction.ticket().check().is_none();
            assert!(is_held == waits || (is_held && later > 8));
        };
        for (key, waits) in [("a", false), ("b", false), ("c", true), ("e", true)] {
            let (mut reader, mut inserter) = (begin(&writer), begin(&writer));
            get(&mut reader, tree, key).await.unwrap();
            expect(reader, waits);
            inserter.insert(tree, key.as_bytes(), b"2").await.unwrap();
            expect(inserter, waits);
        }
        for (low, high, waits) in [(b"a", b"b", false), (b"d", b"f", true), (b"f", b"y", false)] {
            let mut reader = begin(&writer);
            let (snapshot, low, high) = (reader.statement().unwrap(), &low[..], &high[..]);
            let mut cursor =
                reader.scan(&snapshot, tree, Included(low), Included(high), Direction::Forward);
            while cursor.next(&mut reader).await.unwrap().is_some() {}
            expect(reader, waits);
        }
    }
}

#[tokio::test]
async fn a_deposed_writer_acknowledges_nothing_more_and_forgets_what_was_cut() {
    let volume = MemoryVolume::new();
    let old = volume.writer();
    let tree = tree_with(&old, &["a"]).await;
    let durable = order_put(&old, tree, "kept").await.unwrap();
    durable.wait().await.unwrap();
    volume.set_stalled(true);
    let lost = order_put(&old, tree, "a").await.unwrap();
    let mut open = begin(&old);
    open.put(tree, b"a", b"2").await.unwrap();

    volume.writer();
    volume.set_stalled(false);
    assert_eq!(durable.check(), Some(Ok(())));
    assert_eq!(lost.wait().await, Err(Error::OutcomeUnknown));
    assert_eq!(open.ticket().check(), Some(Err(Error::Deposed)));
    assert_eq!(get(&mut begin(&old), tree, "a").await.unwrap().unwrap(), "0");
    assert_eq!(order_put(&old, tree, "b").await.err(), Some(Error::ReadOnly));

    // Its old transaction neither commits in a later term nor stands in its way.
    volume.promote(&old);
    put(&old, tree, "a", "3").await;
    assert_eq!(open.commit().await.err(), Some(Error::Deposed));
}

#[tokio::test]
async fn reads_wait_for_the_lease_and_commits_do_not() {
    let writer = MemoryVolume::new().writer();
    let tree = tree_with(&writer, &["a"]).await;
    writer.leased(Instant::from_nanos(1));
    put(&writer, tree, "b", "1").await;
    let mut reader = begin(&writer);
    get(&mut reader, tree, "a").await.unwrap();
    assert_eq!(reader.ticket().check(), None);
    writer.leased(Instant::from_nanos(u64::MAX));
    reader.ticket().wait().await.unwrap();
}

#[tokio::test]
async fn commits_beyond_the_bound_are_refused_before_they_are_ordered() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    volume.set_stalled(true);
    let mut ordered = 0u32;
    let refusal = loop {
        let mut transaction = begin(&writer);
        transaction.put(tree, &ordered.to_be_bytes(), &vec![7; 1 << 20]).await.unwrap();
        match transaction.commit().await {
            Ok(_) => ordered += 1,
            Err(error) => break error,
        }
    };
    assert_eq!(refusal, Error::Overloaded);
    volume.set_stalled(false);
    writer.drain().await;
    assert_eq!(order_put(&writer, tree, "late").await.err(), Some(Error::Deposed));
    let rows = all_rows(&mut begin(&volume.replica()), tree).await.unwrap();
    assert_eq!(rows.len(), ordered as usize);
}

#[tokio::test]
async fn leaves_that_are_logged_ahead_of_their_commits_count_towards_the_bound() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    volume.set_stalled(true);
    for load in 0u32.. {
        let (mut transaction, logged) = (begin(&writer), writer.stats().log_bytes);
        assert!(logged < 64 << 20, "the log in flight is not bounded");
        for row in load << 11..(load + 1) << 11 {
            transaction.put(tree, &row.to_be_bytes(), &[row as u8; 400]).await.unwrap();
        }
        let commit = tokio::spawn(transaction.commit());
        eventually(|| commit.is_finished() || writer.stats().log_bytes > logged + 400_000).await;
        if commit.is_finished() {
            return assert_eq!(commit.await.unwrap().err(), Some(Error::Overloaded));
        }
    }
}

#[tokio::test]
async fn a_counter_never_repeats_a_value_after_a_failover() {
    let volume = MemoryVolume::new();
    let mut last = 0;
    for steps in [1, 31, 32, 33, 100, 1, 992, 993, 994, 2016, 2017, 5000, 1] {
        let writer = volume.writer();
        let mut transaction = begin(&writer);
        for _ in 0..steps {
            let next = transaction.next_counter(9, |at| Some(at.map_or(1, |at| at.last + 1))).await;
            let next = next.unwrap().unwrap();
            assert!(next > last);
            last = next;
        }
        transaction.rollback().wait().await.unwrap();
    }
}

#[tokio::test]
async fn a_counter_skips_nothing_after_an_orderly_end_of_the_term() {
    let volume = MemoryVolume::new();
    let mut last = 0;
    for (term, steps) in [1, 31, 32, 33, 993, 5000, 1, 1].into_iter().enumerate() {
        let writer = volume.writer();
        let mut transaction = begin(&writer);
        for _ in 0..steps {
            last += 1;
            let next = transaction.next_counter(9, |at| Some(at.map_or(1, |at| at.last + 1))).await;
            assert_eq!(next, Ok(Some(last)));
        }
        transaction.rollback().wait().await.unwrap();
        match term % 2 {
            0 => writer.drain().await,
            _ => writer.return_unused_steps().await,
        }
    }
}

#[tokio::test]
async fn a_client_of_a_replica_never_sees_a_counter_go_back_unless_it_is_set() {
    let volume = MemoryVolume::new();
    let step = |at: Option<Counter>| Some(at.map_or(1, |at| at.last + 1));
    let replica = volume.replica();
    let shown = async |client: &Client| {
        let mut transaction = client.begin(Isolation::ReadCommitted);
        transaction.show_counter(9).await.unwrap().unwrap().last
    };
    let (reader, mut drawn, mut seen) = (replica.connect(0), 0, 0);
    for steps in [3000, 1, 0, 40, 5000, 1] {
        let writer = volume.writer();
        let mut transaction = begin(&writer);
        for _ in 0..steps {
            drawn += 1;
            assert_eq!(transaction.next_counter(9, step).await, Ok(Some(drawn)));
        }
        transaction.set_counter(10, Counter { last: 1, called: true }).await.unwrap();
        transaction.rollback().wait().await.unwrap();
        let before = shown(&reader).await;
        assert!((seen.max(drawn)..=drawn + 2048).contains(&before), "{seen}, {drawn}, {before}");
        writer.drain().await;
        seen = shown(&reader).await;
        assert_eq!(seen, before);
    }

    volume.promote(&replica);
    assert_eq!((shown(&reader).await, shown(&replica.connect(0)).await), (seen, drawn));
    let other = volume.replica();
    let drawer = other.connect(0);
    assert_eq!(shown(&drawer).await, seen);
    volume.promote(&other);
    let mut transaction = drawer.begin(Isolation::ReadCommitted);
    drawn += 1;
    assert_eq!(transaction.next_counter(9, step).await, Ok(Some(drawn)));
    transaction.rollback().wait().await.unwrap();
    assert_eq!(shown(&drawer).await, drawn);

    volume.promote(&replica);
    let (other, mut transaction) = (volume.replica(), begin(&replica));
    transaction.set_counter(9, Counter { last: drawn, called: true }).await.unwrap();
    transaction.rollback().wait().await.unwrap();
    assert_eq!((shown(&reader).await, shown(&other.connect(0)).await), (drawn, drawn));
}

#[tokio::test]
async fn a_step_that_follows_the_return_of_unused_ones_is_not_given_again() {
    let volume = MemoryVolume::new();
    let mut last = 0;
    for steps in [1, 32, 5000, 1] {
        let writer = volume.writer();
        let mut transaction = begin(&writer);
        for step in 0..=steps {
            if step == steps {
                writer.return_unused_steps().await;
            }
            let next = transaction.next_counter(9, |at| Some(at.map_or(1, |at| at.last + 1))).await;
            let next = next.unwrap().unwrap();
            assert!(next > last);
            last = next;
        }
        transaction.rollback().wait().await.unwrap();
    }
}

#[tokio::test]
async fn the_catalog_version_moves_with_the_catalog_and_nothing_else() {
    let volume = MemoryVolume::new();
    let nodes = [volume.writer(), volume.replica()];
    let versions = || nodes.each_ref().map(|node| begin(node).catalog_version());
    let before = versions();
    put(&nodes[0], tree_with(&nodes[0], &[]).await, "a", "1").await;
    assert_eq!(versions(), before);
    put(&nodes[0], TreeId::CATALOG, "a", "1").await;
    assert!(versions().into_iter().zip(before).all(|(now, before)| now > before));
}

#[tokio::test]
async fn a_duplicate_found_behind_a_mere_lock_waits_for_its_commit() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &[]).await;
    volume.set_stalled(true);
    order_put(&writer, tree, "a").await.unwrap();
    let mut locker = begin(&writer);
    locker.lock_row(tree, b"a", RowLock::Update, Wait::No).await.unwrap().unwrap();
    // The row is at first in the overlay, and later in the pages.
    for _ in 0..40 {
        let mut inserter = begin(&writer);
        assert!(inserter.is_merely_locked(tree, b"a"));
        assert!(inserter.find_duplicate(tree, b"a").await.unwrap().is_some());
        assert!(inserter.ticket().check().is_none());
        let batches = writer.stats().batches;
        order_put(&writer, tree, "z").await.unwrap();
        eventually(|| writer.stats().batches > batches).await;
    }
    locker.delete(tree, b"a").await.unwrap();
    assert!(!begin(&writer).is_merely_locked(tree, b"a"));
}
