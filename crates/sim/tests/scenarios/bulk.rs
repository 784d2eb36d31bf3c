//! Sizes that the random seeds cannot afford, on storage nodes with their real limits.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;

use futures::future::{Either, select};
use ledgerline_engine::{Error, Isolation, TreeId};
use ledgerline_log::Lsn;
use ledgerline_sim::cluster::Above;
use ledgerline_sim::plan::Plan;
use ledgerline_storage::Limits;
use ledgerline_volume::FanOut;

use crate::client::{engine, get, idle_engines, put};
use crate::stage::{SECOND, Stage, carried, play_times};

pub fn real_limits(plan: &mut Plan) {
    idle_engines(plan);
    plan.limits = Limits::default();
    plan.fan_out = if plan.seed.is_multiple_of(2) { FanOut::Direct } else { FanOut::Relays };
}

/// Text that does not compress.
pub fn noise(seed: u64, bytes: usize) -> String {
    let mut rng = ledgerline_simhost::Rng::new(seed);
    (0..bytes / 16).map(|_| format!("{:016x}", rng.next_u64())).collect()
}

#[test]
fn at_the_bound_on_log_in_flight_commits_are_refused_before_they_are_ordered() {
    play_times(2, real_limits, async |stage| {
        let (writer, away) = (stage.writer().unwrap(), stage.nodes("a1 a2 b1"));
        put(&writer, "cached", "page").await.unwrap();
        away.iter().for_each(|node| node.pause());
        let (value, mut tickets) = (noise(0, 1 << 20), Vec::new());
        let refused = loop {
            let key = format!("row {}", tickets.len());
            let mut transaction = engine(&writer).connect(0).begin(Isolation::ReadCommitted);
            transaction.put(TreeId::CATALOG, key.as_bytes(), value.as_bytes()).await.unwrap();
            match transaction.commit().await {
                Ok(ticket) => tickets.push(ticket),
                Err(error) => break (key, error),
            }
            assert!(tickets.len() < 100, "the log in flight is not bounded");
            stage.wait(SECOND / 100).await;
        };
        assert!(
            refused.1 == Error::Overloaded && tickets.iter().all(|ticket| ticket.check().is_none())
        );

        away.iter().for_each(|node| node.resume());
        stage
            .until("all are durable", || {
                tickets.iter().all(|ticket| ticket.check() == Some(Ok(())))
            })
            .await;
        stage.until("every node serves", || stage.is_serving()).await;
        assert_eq!(get(&writer, &refused.0).await.unwrap(), "");
        stage.demand_six_copies().await;
    });
}

#[test]
fn a_transaction_of_many_batches_is_wholly_present_or_wholly_absent_after_a_crash() {
    let outcomes = RefCell::new(BTreeSet::new());
    play_times(6, real_limits, async |stage| {
        let old = stage.writer().unwrap();
        put(&old, "small", "before").await.unwrap();
        let value = noise(1, 24 << 20);
        let mut transaction = engine(&old).connect(0).begin(Isolation::ReadCommitted);
        transaction.put(TreeId::CATALOG, b"large", value.as_bytes()).await.unwrap();
        transaction.put(TreeId::CATALOG, b"small", b"after").await.unwrap();
        // The batches begin before the commit is ordered.
        let committed = pin!(async { transaction.commit().await.unwrap().wait().await.unwrap() });
        let crash = pin!(stage.wait(SECOND / 1000 * (1 << (2 * stage.plan.seed)) / 8));
        let outcome = select(committed, crash).await;
        let acknowledged = matches!(outcome, Either::Left(_));
        stage.restart(&[old]);

        stage.until("every node serves", || stage.is_serving()).await;
        let new = stage.writer().unwrap();
        let (small, large) = (get(&new, "small").await.unwrap(), get(&new, "large").await.unwrap());
        assert!(if small == "after" { large == value } else { large.is_empty() && !acknowledged });
        outcomes.borrow_mut().insert(small);
        put(&new, "next", &noise(2, 1 << 20)).await.unwrap();
        stage.demand_six_copies().await;
    });
    assert_eq!(outcomes.borrow().len(), 2, "the crashes should fall on both sides of the commit");
}

fn small_journals(plan: &mut Plan) {
    plan.limits = Limits { journal_bytes: 1 << 20, flush_bytes: 1 << 18, ..Limits::default() };
}

#[test]
fn later_batches_do_not_fill_the_journals_that_an_earlier_one_still_needs() {
    play_times(2, small_journals, async |stage| {
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        let Above::Pages(client) = writer.database().unwrap().above else { unreachable!() };
        let lost = client.append([0, 3, 6], 2000).unwrap();
        stage.lose(move |sent| carried(sent).any(|lsn| lsn == lost));
        // Other groups' pages, and more than a journal holds.
        let mut last = lost;
        for batch in 0..400 {
            stage.wait(SECOND / 100).await;
            last = client.append((0..8).map(|page| 1 + 3 * (8 * batch + page)), 2000).unwrap();
        }
        stage.stop_steering();
        stage.until("all are durable", || stage.is_kept(last)).await;
        assert_eq!(stage.epoch(), epoch);
        stage.demand_six_copies().await;
    });
}

/// As a writer may make before it has heard of the smallest journal.
fn append_too_much(stage: &Stage) -> Lsn {
    let Above::Pages(client) = stage.writer().unwrap().database().unwrap().above else {
        unreachable!()
    };
    client.append(0..1024, 2000).unwrap()
}

/// A known limit: a batch cannot be split once it is made (D4).
#[test]
#[should_panic(expected = "stopped being true: the writer stays")]
fn a_batch_that_is_too_large_for_the_journals_costs_no_failover() {
    play_times(2, small_journals, async |stage| {
        let epoch = stage.epoch();
        append_too_much(stage);
        stage.always("the writer stays", 90 * SECOND, || stage.epoch() == epoch).await;
    });
}

#[test]
fn a_batch_that_no_journal_can_hold_costs_a_failover_and_not_the_volume() {
    play_times(2, small_journals, async |stage| {
        let (before, epoch) = (stage.commit().await, stage.epoch());
        let large = append_too_much(stage);
        stage.until("a later epoch serves", || stage.epoch() > epoch && stage.is_serving()).await;
        assert!(stage.is_kept(before) && !stage.is_kept(large));
        stage.commit().await;
        stage.demand_six_copies().await;
    });
}

#[test]
fn a_commit_far_larger_than_the_journals_is_split_and_costs_no_failover() {
    let engines_on_small_journals = |plan: &mut Plan| {
        small_journals(plan);
        idle_engines(plan);
    };
    play_times(2, engines_on_small_journals, async |stage| {
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        for bytes in [1400 << 10, 12 << 20] {
            let value = noise(1, bytes);
            put(&writer, "large", &value).await.unwrap();
            assert!(get(&writer, "large").await.unwrap() == value);
        }
        assert_eq!(stage.epoch(), epoch);
        stage.demand_six_copies().await;
    });
}
