//! A volume whose 400 groups are all written, on one-core machines whose hosts now and then withhold the core.

use std::collections::VecDeque;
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

/// How long commits took from their arrival, and what their batches cost the writer.
#[derive(Clone, Copy, Debug, Default)]
struct Outcome {
    median: Duration,
    p99: Duration,
    batches_per_second: u32,
    messages_per_second: u64,
}

fn race(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// Has each storage node's core taken from it, for 1 to 8 ms at a time.
fn steal_cores(stage: &Stage) -> impl FnMut() {
    let mut rng = stage.sim.rng();
    let cores = Vec::from_iter(stage.of_kind(Kind::Storage).iter().map(|node| {
        let core = stage.sim.processor();
        stage.sim.net().set_processor(node.id(), core.clone());
        (core, if rng.chance(0.1) { UNLUCKY_STOLEN } else { STOLEN } * race("STEAL", 1) as f64)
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
async fn pay(stage: &Stage, time: Duration, steal: &mut impl FnMut()) -> Outcome {
    let writer = stage.await_writer().await;
    let Above::Pages(client) = writer.database().unwrap().above else { unreachable!() };
    let (start, mut rng, messages) = (stage.sim.now(), stage.sim.rng(), stage.sim.net().messages());
    let (mut closed, mut batches, mut waits) = (start, 0, Vec::new());
    // Each batch has the times at which it was opened and closed.
    let mut in_flight = VecDeque::<(Lsn, Duration, Duration)>::new();
    while stage.sim.now() < start + time || !in_flight.is_empty() {
        let now = stage.sim.now();
        while let Some((_, opened, closed)) = in_flight.pop_front_if(|(lsn, ..)| stage.is_kept(*lsn)) {
            let arrivals = std::iter::successors(Some(opened), |&at| Some(at + STEP));
            waits.extend(arrivals.take_while(|&at| at < closed).map(|at| now - at));
        }
        if now < start + time && now - closed >= client.pace().max(2 * MILLISECOND) {
            let records = (now - closed).as_micros() * SCATTERED_PER_MILLISECOND / 1000;
            let pages = Vec::from_iter((0..records).map(|_| rng.below(GROUPS as usize) as u64));
            in_flight.push_back((client.append(pages, 40).unwrap(), closed, now));
            (closed, batches) = (now, batches + 1);
        }
        steal();
        stage.wait(STEP).await;
    }
    waits.sort_unstable();
    Outcome {
        median: waits[waits.len() / 2],
        p99: waits[waits.len() * 99 / 100],
        batches_per_second: batches / time.as_secs() as u32,
        messages_per_second: (stage.sim.net().messages() - messages) / time.as_secs(),
    }
}

fn outcome_on(nodes_in_zone: usize) -> Outcome {
    let adjust = |plan: &mut Plan| {
        (plan.nodes_by_zone, plan.databases) = ([nodes_in_zone; 3], 1);
        (plan.groups, plan.stripe_groups) = (GROUPS, Some(GROUPS));
        plan.limits = Limits { journal_bytes: 64 << 20, ..Limits::default() };
        let net = NetCosts { message: MESSAGE * race("PRICE", 1) as u32, ..Costs::SMALL_MACHINES.net };
        plan.costs = Some(Costs { net, storage_nodes_per_core: 1, ..Costs::SMALL_MACHINES });
    };
    let outcome = std::cell::Cell::default();
    play_times(1, adjust, async |stage| {
        let (net, micros) = (stage.sim.net(), Duration::from_micros);
        net.set_conditions(NetConditions { latency: micros(950)..micros(1200), ..net.conditions() });
        for node in stage.of_kind(Kind::Storage) {
            node.drive().change_conditions(|disk| disk.sync_latency = micros(500)..micros(900));
        }
        let mut steal = steal_cores(stage);
        pay(stage, SECOND, &mut steal).await;
        outcome.set(pay(stage, race("TIME", 3) as u32 * SECOND, &mut steal).await);
    });
    println!("{} nodes: {:.1?}", 3 * nodes_in_zone, outcome.get());
    outcome.get()
}

#[test]
fn race_wide() {
    outcome_on(race("ZONE", 158) as usize);
}
