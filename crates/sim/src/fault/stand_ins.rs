//! Voters that fall silent while a zone is out and its standbys are ready, so that those take their seats at once.

use std::time::Duration;

use super::{LONGEST_BURST, Strike};
use crate::cluster::{Kind, Node};

/// This outlasts a new leader's grace, and the making of small standbys.
const HEAD_START: Duration = Duration::from_millis(2500);
/// A voter is suspected after 0.3 s, and counts as a witness for a second.
const SILENCES: std::ops::Range<Duration> = Duration::from_millis(250)..Duration::from_millis(1300);

pub async fn silence_voters_without_a_zone(mut strike: Strike<'_>) {
    let (chaos, world) = (strike.chaos, strike.world);
    let out = strike.rng.below(3);
    let (zone, left): (Vec<Node>, Vec<Node>) =
        world.of_kind(Kind::Storage).into_iter().partition(|node| node.zone() == out);
    strike.announce(&zone);
    for node in &zone {
        chaos.keep_down(node);
        node.kill();
    }
    write_for(&strike, HEAD_START).await;
    while world.sim.now() < strike.end {
        let node = strike.rng.pick(&left);
        strike.announce(node);
        let [silence, rest] = [(); 2].map(|()| strike.rng.duration(SILENCES));
        if strike.rng.chance(0.6) {
            node.pause();
            write_for(&strike, silence).await;
            node.resume();
        } else {
            chaos.keep_down(node);
            if strike.rng.chance(0.3) {
                node.power_off()
            } else {
                node.kill()
            }
            write_for(&strike, silence).await;
            chaos.let_up(node);
        }
        write_for(&strike, rest).await;
    }
    zone.iter().for_each(|node| chaos.let_up(node));
}

/// Seats move early only while commits wait.
async fn write_for(strike: &Strike<'_>, time: Duration) {
    let sim = &strike.world.sim;
    strike.world.workloads.burst(sim.now() + LONGEST_BURST);
    sim.sleep(time.min(strike.end.saturating_sub(sim.now()))).await;
}
