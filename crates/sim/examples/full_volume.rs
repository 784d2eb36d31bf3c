//! THROWAWAY. 60,000 payments a second on 400 full groups, with disks that stall for 75 ms at random.
//! Arguments: nodes in a zone; `rising` or `random`; the share of its time that a disk is stalled; `whole` or `zone-lost`; seconds.
#![allow(dead_code)]

#[path = "../tests/scenarios/stage.rs"]
mod stage;

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_sim::cluster::{Above, Kind};
use ledgerline_sim::costs::Costs;
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::Rng;
use ledgerline_storage::Limits;
use stage::{MILLISECOND, SECOND, play_times};

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (zone, share, seconds): (usize, f64, u32) = (args[0].parse().unwrap(), args[2].parse().unwrap(), args[4].parse().unwrap());
    let adjust = |plan: &mut Plan| {
        (plan.nodes_by_zone, plan.databases, plan.groups, plan.stripe_groups) = ([zone; 3], 1, 440, Some(4));
        plan.group_bytes = 100 * 8192;
        plan.limits = Limits { journal_bytes: 64 << 20, flush_bytes: 20 << 20, ..Limits::default() };
        plan.costs = Some(Costs { storage_nodes_per_core: 1, ..Costs::SMALL_MACHINES });
        plan.repair.away_grace = 3600 * SECOND;
    };
    play_times(1, adjust, async |stage| {
        let net = stage.sim.net();
        let mut conditions = net.conditions();
        conditions.latency = MILLISECOND * 9 / 10..MILLISECOND * 13 / 10;
        net.set_conditions(conditions);
        let nodes = stage.of_kind(Kind::Storage);
        let usual = MILLISECOND / 5..MILLISECOND * 7 / 10;
        nodes.iter().for_each(|node| node.drive().change_conditions(|it| it.sync_latency = usual.clone()));
        stage.commit().await;
        // The writer dials every node that it sends to, which takes its one core 2 s for a thousand.
        stage.append((0..400).map(|group| group / 4 * 400 + 4 + group % 4));
        stage.wait(5 * SECOND).await;
        if args[3] == "zone-lost" {
            stage.power_off(&stage.storage_in(2));
            stage.wait(2 * SECOND).await;
        }
        let Above::Pages(client) = stage.writer().unwrap().database().unwrap().above else { panic!() };
        let counts = || [net.messages(), nodes.iter().map(|node| node.drive().syncs()).sum()];
        let (mut rng, start) = (Rng::new(1), stage.sim.now() + SECOND);
        let (mut last, mut before, mut stalls) = (stage.sim.now(), None, Vec::new());
        let (mut sent, mut done, mut waits, mut groups, mut batches) = (Vec::new(), 0, Vec::new(), 0, 0);
        let (step, end) = (MILLISECOND / 5, start + SECOND * seconds);
        while stage.sim.now() < end {
            let now = stage.sim.now();
            if now >= start {
                before.get_or_insert_with(counts);
            }
            if rng.chance(nodes.len() as f64 * share / 0.075 * step.as_secs_f64()) {
                stalls.push((rng.pick(&nodes).clone(), now + 75 * MILLISECOND));
            }
            stalls.retain(|(node, until)| {
                let left = until.saturating_sub(now);
                node.drive().change_conditions(|it| it.sync_latency = usual.start + left..usual.end + left);
                *until > now
            });
            if now - last >= client.pace() {
                // One record stands for all of a group's, since bytes cost nothing here.
                let (payments, mut touched) = ((now - last).as_micros() as u32 * 6 / 100, BTreeSet::from([0, 1, 2, 3]));
                for _ in 0..payments {
                    touched.extend([250..400, 384..400, 200..400, 200..400].map(|range| rng.range(range)));
                    touched.extend((args[1] == "random").then(|| rng.range(0..400)));
                }
                (groups, batches) = (groups + touched.len(), batches + 1);
                let lsn = client.append(touched.iter().map(|group| group / 4 * 400 + 4 + group % 4), 16).unwrap();
                sent.push((lsn, last, now, payments));
                last = now;
            }
            while let Some(&(_, opened, closed, payments)) = sent.get(done).filter(|it| stage.is_kept(it.0)) {
                if opened >= start {
                    waits.extend((0..payments).map(|at| now - (opened + (closed - opened) * at / payments)));
                }
                done += 1;
            }
            stage.wait(step).await;
        }
        waits.sort_unstable();
        let ms = |share: f64| waits.get((waits.len() as f64 * share) as usize).map_or(f64::NAN, |it: &Duration| it.as_secs_f64() * 1e3);
        let [messages, fsyncs] = [0, 1].map(|at| (counts()[at] - before.unwrap()[at]) / u64::from(seconds));
        let late = waits.iter().filter(|it| **it > 20 * MILLISECOND).count() as f64 * 100.0 / waits.len() as f64;
        println!(
            "{args:?}: {} batches/s of {} groups; {messages} messages/s, {fsyncs} fsyncs/s; p50 {:.1} p99 {:.1}; {late:.2}% over 20 ms; {} paid",
            batches / (seconds as usize + 1), groups / batches, ms(0.5), ms(0.99), waits.len()
        );
        std::process::exit(0);
    });
}
