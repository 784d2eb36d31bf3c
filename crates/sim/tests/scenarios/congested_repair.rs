//! Repair that commits wait for, over links that are far too narrow for it.

use std::time::Duration;

use ledgerline_sim::plan::Plan;
use ledgerline_simhost::{Direction, Rng};
use ledgerline_storage::Limits;

use crate::stage::{MILLISECOND, SECOND, Stage, play_times};

const MB: u64 = 1 << 20;
/// A batch that changes so many pages has about a quarter of a megabyte.
const PAGES: u64 = 1200;
const VOLUME_MB: u64 = 18;
/// A node of nine holds two thirds of the volume, and the two that share its zone copy that.
const COPIED_BYTES: u64 = VOLUME_MB * MB * 2 / 3;
/// This is about how long it takes to notice the loss, and to replace a writer.
const NOTICE: Duration = Duration::from_secs(4);

fn many_groups(plan: &mut Plan) {
    (plan.groups, plan.nodes_by_zone) = ([30, 60, 90][plan.seed as usize % 3], [3; 3]);
    plan.limits = Limits { journal_bytes: 16 * MB, flush_bytes: 2 * MB, ..Limits::default() };
}

async fn fill(stage: &Stage) {
    for batch in 0..4 * VOLUME_MB {
        let lsn = stage.append(batch * PAGES..(batch + 1) * PAGES);
        stage.until("the batch is durable", || stage.is_kept(lsn)).await;
        stage.wait(20 * MILLISECOND).await;
    }
}

/// The seed picks the number of groups, the links' rate, and whether the writer is lost too. If it
/// lives, hundreds of batches pile up behind the stall.
#[test]
fn urgent_repair_fills_a_narrow_link_with_copies_and_not_with_repeats() {
    play_times(6, many_groups, async |stage| {
        fill(stage).await;
        let (seed, net, writer) = (stage.plan.seed, stage.sim.net(), stage.writer().unwrap());
        let (rate, loses_writer) = ([MB / 2, MB, 2 * MB][seed as usize / 2], seed % 2 == 1);
        let lost_zone = (writer.zone() + 1) % 3;
        let mut takers = stage.storage_in((lost_zone + 1) % 3);
        let lost = [stage.storage_in(lost_zone), takers.split_off(2)].concat();
        for node in &takers {
            net.set_bandwidth(node.id(), Direction::Inward, rate);
        }

        let began = stage.sim.now();
        stage.power_off(&lost);
        if loses_writer {
            writer.kill();
        } else {
            for payment in 0..200 {
                stage.append(7 * payment..7 * (payment + 1));
                stage.wait(MILLISECOND).await;
            }
        }
        stage.commit().await;

        let took = stage.sim.now() - began;
        let least = Duration::from_secs_f64(COPIED_BYTES as f64 / (2 * rate) as f64);
        let carried = takers.iter().map(|node| net.carried_bytes(node.id(), Direction::Inward));
        let carried: u64 = carried.sum();
        assert!(took < NOTICE + least * 3 / 2, "{took:?}, where the links need {least:?}");
        assert!(carried < COPIED_BYTES * 3 / 2, "{carried} bytes for {COPIED_BYTES}");
        for node in &takers {
            net.set_bandwidth(node.id(), Direction::Inward, 1000 * MB);
        }
        stage.wait(SECOND).await;
        stage.heal_and_audit().await;
    });
}

/// Loses a zone, a node and 30% of the messages between peers. Returns the time until the next commit.
async fn stall_with_lost_messages(stage: &Stage) -> Duration {
    fill(stage).await;
    let lost_zone = (stage.writer().unwrap().zone() + 1) % 3;
    let mut lost = stage.storage_in(lost_zone);
    lost.extend(stage.storage_in((lost_zone + 1) % 3).pop());
    let mut random = Rng::new(stage.plan.seed);
    stage.lose(move |sent| sent.is_between_peers() && random.chance(0.3));

    let began = stage.sim.now();
    stage.power_off(&lost);
    stage.commit().await;
    let took = stage.sim.now() - began;
    println!("commits waited for {took:?}");
    took
}

/// A step is repeated only after an empty one has been answered, and either may be lost.
#[test]
fn urgent_repair_is_not_held_up_for_long_by_lost_messages() {
    play_times(2, many_groups, async |stage| {
        assert!(stall_with_lost_messages(stage).await < 50 * SECOND);
        stage.heal_and_audit().await;
    });
}

/// Before W9221 was fixed, these timings took 31 to 45 s.
#[test]
fn lost_pulls_neither_raise_the_patience_nor_put_off_a_copy() {
    play_times(4, many_groups, async |stage| {
        assert!(stall_with_lost_messages(stage).await < 25 * SECOND);
    });
}
