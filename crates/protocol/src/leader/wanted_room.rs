//! The room that writes have lacked of late.
//!
//! A write may be larger than what the disks have spare, and no node can see that by itself. So the leader
//! counts that much as taken, and drops standbys for it. It also moves seats from the nodes that lack it.

use std::time::Duration;

use ledgerline_host::Instant;
use rustc_hash::FxHashMap;

use super::Leader;
use crate::NodeId;
use crate::layout::{COPIES, Members, WRITE_QUORUM};
use crate::message::Health;

/// Long enough for a client to try again.
const WANTED_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WantedRoom {
    bytes: u64,
    until: Instant,
}

impl WantedRoom {
    pub fn bytes(self, now: Instant) -> u64 {
        if now < self.until { self.bytes } else { 0 }
    }

    fn raise(&mut self, now: Instant, bytes: u64) {
        if bytes >= self.bytes(now) {
            *self = Self { bytes, until: now + WANTED_FOR };
        }
    }
}

impl Leader {
    /// Takes note that a write needs so many bytes for growth, and lacks them.
    pub fn handle_wanted_room(&mut self, now: Instant, bytes: u64) {
        self.wanted_room.raise(now, bytes);
    }

    /// The same for a write that the standbys' room need not be enough for.
    pub fn handle_lacked_room(&mut self, now: Instant, bytes: u64) {
        self.lacked_room.raise(now, bytes);
    }

    /// Returns the least room for growth on a node that has a standby, or is still removing one's files.
    pub fn room_beside_standbys(&self, now: Instant) -> u64 {
        let standbys = self.state.layout.groups.iter().flatten().filter_map(|it| it.standby);
        let nodes = standbys.map(|it| it.node).chain(self.standbys.nodes_making_room(now));
        nodes.filter_map(|node| self.spare_bytes(now, node)).min().unwrap_or(u64::MAX)
    }

    /// Estimates the room for growth that every group would have on four copies, if there were no standbys.
    pub fn room_without_standbys(&self, now: Instant) -> u64 {
        let groups = &self.state.layout.groups;
        // Each node's segments, and how many of those are standbys.
        let mut counts = FxHashMap::<_, (u64, u64)>::default();
        for member in groups.iter().flatten() {
            for segment in member.segments() {
                let (segments, standbys) = counts.entry(segment.node).or_default();
                *segments += 1;
                *standbys += u64::from(member.standby == Some(segment));
            }
        }
        let making_room = Vec::from_iter(self.standbys.nodes_making_room(now));
        let on_node = |(node, (segments, standbys))| {
            // A standby that has just gone shows neither in the layout nor as room.
            if making_room.contains(&node) {
                return Some((node, u64::MAX));
            }
            let mean = self.roster.get(node)?.health.live_bytes / segments;
            Some((node, self.spare_bytes(now, node)?.saturating_add(mean * standbys)))
        };
        let rooms: FxHashMap<NodeId, u64> = counts.into_iter().filter_map(on_node).collect();
        let on_quorum = |members: &Members| {
            let mut rooms = members.map(|it| rooms.get(&it.voter.node).copied().unwrap_or(0));
            rooms.sort_unstable();
            rooms[COPIES - WRITE_QUORUM]
        };
        groups.iter().map(on_quorum).min().unwrap_or(0)
    }

    /// This is `None` unless the node answers, and has reported its room.
    fn spare_bytes(&self, now: Instant, node: NodeId) -> Option<u64> {
        let Health { usable_bytes, journal_bytes, .. } = self.roster.get(node)?.health;
        (journal_bytes > 0 && self.roster.answers(now, node))
            .then(|| usable_bytes.saturating_sub(journal_bytes))
    }
}
