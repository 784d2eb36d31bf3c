//! How long commits would wait if the fleet, as it stands, lost a zone and one more node.
//!
//! Each segment of that node would be one of its group's last four. So commits wait until those
//! that have no standby have been copied to the other nodes of its zone (P2, R8).

use std::time::Duration;

use super::repair::URGENT_GRACE;
use crate::layout::COPIES;
use crate::status::{StorageState, StorageStatus};

/// The time allowed for noticing the loss, and for recording and promoting the learners.
const OVERHEAD: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outlook {
    /// The wait after losing the node whose loss would cost most.
    Wait { time: Duration, node: String, bytes: u64, bytes_per_second: u64 },
    /// Standbys are ready for every segment that has pages, so nothing would be copied.
    Standbys { time: Duration },
    /// This zone has no third node to copy to, so commits would wait for a node to return.
    NoSpare { zone: String },
    /// This node is in every group, so none would keep the four voters that witness a repair (R13).
    /// Commits would wait for a node to return, or to be declared lost.
    NoWitnesses { node: String },
    /// No node has written enough to know its speed.
    Unmeasured,
}

pub fn after_zone_and_node(fleet: &[StorageStatus]) -> Outlook {
    let up = || fleet.iter().filter(|node| node.state == StorageState::Up);
    let mut rates: Vec<u64> = up().map(|node| node.health.copy_bytes_per_second).collect();
    rates.retain(|&rate| rate > 0);
    rates.sort_unstable();
    let typical = rates.get(rates.len() / 2).copied();

    let mut waits = Vec::new();
    for lost in up().filter(|node| node.segments > 0) {
        let heirs: Vec<_> = up().filter(|it| it.zone == lost.zone && it.id != lost.id).collect();
        // One of them already has the zone's other copy of any given group.
        if heirs.len() < 2 {
            return Outlook::NoSpare { zone: lost.zone.clone() };
        }
        let rate_of = |heir: &&StorageStatus| match heir.health.copy_bytes_per_second {
            0 => typical,
            rate => Some(rate),
        };
        let Some(bytes_per_second) = heirs.iter().filter_map(rate_of).min() else { continue };
        // A segment goes whole to one node, so the busiest heir sets the time.
        let each = lost.health.live_bytes / u64::from(lost.filled.max(1));
        let bytes = each * u64::from(lost.without_standby).div_ceil(heirs.len() as u64);
        let copying = Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
        waits.push((URGENT_GRACE + OVERHEAD + copying, &lost.name, bytes, bytes_per_second));
    }
    let groups = fleet.iter().map(|node| node.segments).sum::<u32>() / COPIES as u32;
    if let Some(node) = up().find(|node| groups > 0 && node.segments == groups) {
        return Outlook::NoWitnesses { node: node.name.clone() };
    }
    if up().any(|node| node.standbys > 0) && up().all(|node| node.without_standby == 0) {
        return Outlook::Standbys { time: URGENT_GRACE + OVERHEAD };
    }
    waits.into_iter().max().map_or(Outlook::Unmeasured, |(time, node, bytes, bytes_per_second)| {
        Outlook::Wait { time, node: node.clone(), bytes, bytes_per_second }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::message::Health;

    const GB: u64 = 1_000_000_000;

    /// 400 groups of 10 GB, on nodes that copy at `rate`.
    fn fleet(per_zone: u32, rate: u64) -> Vec<StorageStatus> {
        let segments = 800_u32.div_ceil(per_zone);
        let live_bytes = u64::from(segments) * 10 * GB;
        let node = |number: u32| StorageStatus {
            id: NodeId(number.into()),
            name: format!("store-{number}"),
            zone: (number % 3).to_string(),
            address: String::new(),
            state: StorageState::Up,
            slow: false,
            lateness: None,
            draining: false,
            segments,
            segments_behind: 0,
            catching_up: false,
            boot: None,
            learners: 0,
            standbys: 0,
            standbys_behind: 0,
            filled: segments,
            without_standby: segments,
            health: Health { live_bytes, copy_bytes_per_second: rate, ..Health::default() },
        };
        (0..3 * per_zone).map(node).collect()
    }

    fn seconds(fleet: &[StorageStatus]) -> u64 {
        match after_zone_and_node(fleet) {
            Outlook::Wait { time, .. } => time.as_secs(),
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn the_wait_falls_with_more_nodes_until_each_takes_one_segment() {
        assert_eq!(seconds(&fleet(4, GB)), 3 + 670);
        assert_eq!(seconds(&fleet(33, GB)), 3 + 10);
        assert_eq!(seconds(&fleet(333, GB)), 3 + 10);
    }

    #[test]
    fn the_slowest_heir_counts_and_an_unmeasured_one_is_taken_for_typical() {
        let mut fleet = fleet(33, GB);
        fleet[0].health.copy_bytes_per_second = 0;
        assert_eq!(seconds(&fleet), 3 + 10);
        fleet[1].health.copy_bytes_per_second = GB / 10;
        assert_eq!(seconds(&fleet), 3 + 100);
    }

    #[test]
    fn only_segments_without_a_standby_are_waited_for() {
        let mut fleet = fleet(4, GB);
        for node in &mut fleet {
            (node.standbys, node.without_standby) = (100, 0);
        }
        assert_eq!(
            after_zone_and_node(&fleet),
            Outlook::Standbys { time: URGENT_GRACE + OVERHEAD }
        );
        fleet[0].without_standby = 4;
        assert_eq!(seconds(&fleet), 3 + 20);
    }

    #[test]
    fn no_time_is_given_without_a_spare_node_or_a_measurement() {
        assert!(matches!(after_zone_and_node(&fleet(2, GB)), Outlook::NoSpare { .. }));
        assert_eq!(after_zone_and_node(&fleet(3, 0)), Outlook::Unmeasured);
    }

    #[test]
    fn no_time_is_given_while_a_node_is_in_every_group() {
        let mut fleet = fleet(3, GB);
        // The first node has returned after its segments were rebuilt on the others of its zone.
        [fleet[0].segments, fleet[3].segments, fleet[6].segments] = [0, 400, 400];
        assert_eq!(after_zone_and_node(&fleet), Outlook::NoWitnesses { node: "store-3".into() });
        [fleet[0].segments, fleet[3].segments, fleet[6].segments] = [2, 399, 399];
        assert!(matches!(after_zone_and_node(&fleet), Outlook::Wait { .. }));
    }
}
