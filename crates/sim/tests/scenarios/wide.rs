//! A volume whose 400 groups are all written, on one-core machines whose hosts now and then withhold the core.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ledgerline_log::Lsn;
use ledgerline_sim::cluster::{Above, Kind};
use ledgerline_sim::costs::Costs;
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::{NetConditions, NetCosts};
use ledgerline_storage::Limits;

use crate::stage::{MILLISECOND, SECOND, Stage, play_times};

const GROUPS: u32 = 400;
/// At 60,000 payments a second, about so many records a millisecond go to leaves all over the volume.
const SCATTERED_PER_MILLISECOND: u128 = 85;
/// A message costs each end this much, with its tunnel.
const MESSAGE: Duration = Duration::from_micros(50);
/// Most machines lose their core for this share of the time, and one in ten for `UNLUCKY_STOLEN`.
const STOLEN: f64 = 0.02;
const UNLUCKY_STOLEN: f64 = 0.12;
const STEP: Duration = Duration::from_micros(100);

/// How long commits took, from their arrival until they were durable.
#[derive(Clone, Copy, Debug)]
struct Waits {
    median: Duration,
    p99: Duration,
}

/// Has each storage node's core taken from it, for 1 to 8 ms at a time.
fn steal_cores(stage: &Stage) -> impl FnMut() {
    let mut rng = stage.sim.rng();
    let cores = Vec::from_iter(stage.of_kind(Kind::Storage).iter().map(|node| {
        let core = stage.sim.processor();
        stage.sim.net().set_processor(node.id(), core.clone());
        (core, if rng.chance(0.1) { UNLUCKY_STOLEN } else { STOLEN })
    }));
    let theft = MILLISECOND..8 * MILLISECOND;
    let mean = (theft.start + theft.end) / 2;
    move || {
        for (core, share) in &cores {
            if rng.chance(share * STEP.div_duration_f64(mean)) {
                core.charge(rng.duration(theft.clone()));
            }
        }
    }
}

/// Commits arrive evenly for `time`, and their batches close at the volume's pace.
async fn pay(stage: &Stage, time: Duration, mut each_step: impl FnMut()) -> Waits {
    let writer = stage.await_writer().await;
    let Above::Pages(client) = writer.database().unwrap().above else { unreachable!() };
    let (start, mut rng) = (stage.sim.now(), stage.sim.rng());
    let (mut closed, mut waits) = (start, Vec::new());
    // Each batch has the times at which it was opened and closed.
    let mut in_flight = VecDeque::<(Lsn, Duration, Duration)>::new();
    while stage.sim.now() < start + time || !in_flight.is_empty() {
        let now = stage.sim.now();
        assert!(now < start + time + 10 * SECOND, "{}", stage.describe());
        while let Some((_, opened, closed)) =
            in_flight.pop_front_if(|(lsn, ..)| stage.is_kept(*lsn))
        {
            let arrivals = std::iter::successors(Some(opened), |&at| Some(at + STEP));
            waits.extend(arrivals.take_while(|&at| at < closed).map(|at| now - at));
        }
        if now < start + time && now - closed >= client.pace().max(2 * MILLISECOND) {
            let records = (now - closed).as_micros() * SCATTERED_PER_MILLISECOND / 1000;
            let pages = Vec::from_iter((0..records).map(|_| rng.below(GROUPS as usize) as u64));
            in_flight.push_back((client.append(pages, 40).unwrap(), closed, now));
            closed = now;
        }
        each_step();
        stage.wait(STEP).await;
    }
    waits.sort_unstable();
    let waits = Waits { median: waits[waits.len() / 2], p99: waits[waits.len() * 99 / 100] };
    println!("{waits:.1?}");
    waits
}

/// Plays `script` once every relay has its connections.
fn play_on(nodes_in_zone: usize, script: impl AsyncFn(&Stage)) {
    let adjust = |plan: &mut Plan| {
        (plan.nodes_by_zone, plan.databases) = ([nodes_in_zone; 3], 1);
        (plan.groups, plan.stripe_groups) = (GROUPS, Some(GROUPS));
        plan.limits = Limits { journal_bytes: 64 << 20, ..Limits::default() };
        let net = NetCosts { message: MESSAGE, ..Costs::SMALL_MACHINES.net };
        plan.costs = Some(Costs { net, storage_nodes_per_core: 1, ..Costs::SMALL_MACHINES });
    };
    play_times(1, adjust, async |stage| {
        let (net, micros) = (stage.sim.net(), Duration::from_micros);
        net.set_conditions(NetConditions {
            latency: micros(950)..micros(1200),
            ..net.conditions()
        });
        set_fsyncs(stage, micros(500)..micros(900));
        pay(stage, SECOND / 2, || {}).await;
        script(stage).await;
    });
}

fn set_fsyncs(stage: &Stage, latency: Range<Duration>) {
    for node in stage.of_kind(Kind::Storage) {
        node.drive().change_conditions(|disk| disk.sync_latency = latency.clone());
    }
}

/// With relays behind relays, the median is 16 ms.
#[test]
fn a_commit_to_hundreds_of_nodes_waits_for_one_relay_on_the_way_to_each() {
    play_on(158, async |stage| {
        let Waits { median, p99 } = pay(stage, SECOND, steal_cores(stage)).await;
        assert!(median < 14 * MILLISECOND && p99 < 25 * MILLISECOND);
    });
}

#[test]
fn a_stall_does_not_slow_the_batches_that_follow_it() {
    play_on(16, async |stage| {
        let before = pay(stage, SECOND / 4, || {}).await;
        set_fsyncs(stage, SECOND / 4..SECOND / 3);
        assert!(pay(stage, SECOND / 4, || {}).await.median > SECOND / 10);
        set_fsyncs(stage, MILLISECOND / 2..MILLISECOND);
        pay(stage, SECOND / 2, || {}).await;
        let after = pay(stage, SECOND / 2, || {}).await;
        assert!(after.p99 < before.p99 * 5 / 4);
    });
}

#[test]
fn commits_go_on_while_every_relay_of_a_zone_dies() {
    play_on(42, async |stage| {
        let layout = &stage.recorded().unwrap().layout;
        let zone = &layout.nodes.values().next().unwrap().zone;
        // A relay is the first node of its share, and these lanes have two shares of 11 and 10.
        for lane in [0, 1] {
            let nodes = layout.nodes.values().filter(|it| it.zone == *zone && it.lane == lane);
            nodes.step_by(11).for_each(|node| stage.named(&node.name).kill());
        }
        assert!(pay(stage, SECOND / 2, || {}).await.p99 < 20 * MILLISECOND);
        stage.heal_and_audit().await;
    });
}
