//! The room that writes have lacked of late.
//!
//! A write may be larger than what the disks have spare, and no node can see that by itself. So the leader
//! counts that much as taken: it drops standbys for it, and tells the nodes to fold what has been deleted.

use std::time::Duration;

use ledgerline_host::Instant;

use super::Leader;
use crate::NodeId;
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
}

impl Leader {
    /// Takes note that a write needs so many bytes for growth, and lacks them.
    pub fn handle_wanted_room(&mut self, now: Instant, bytes: u64) {
        if bytes >= self.wanted_room.bytes(now) {
            self.wanted_room = WantedRoom { bytes, until: now + WANTED_FOR };
        }
    }

    /// Returns the least room for growth on a node that has a standby, or is still removing one's files.
    pub fn room_beside_standbys(&self, now: Instant) -> u64 {
        let standbys = self.state.layout.groups.iter().flatten().filter_map(|it| it.standby);
        let nodes = standbys.map(|it| it.node).chain(self.standbys.nodes_making_room(now));
        nodes.filter_map(|node| self.spare_bytes(now, node)).min().unwrap_or(u64::MAX)
    }

    /// Returns the nodes that lack the room which is wanted.
    pub(super) fn nodes_without_wanted_room(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let wanted = self.wanted_room.bytes(now);
        let nodes = self.state.layout.nodes.keys().copied().take_while(move |_| wanted > 0);
        nodes.filter(move |&node| self.spare_bytes(now, node).is_some_and(|spare| spare <= wanted))
    }

    /// This is `None` unless the node answers, and has reported its room.
    fn spare_bytes(&self, now: Instant, node: NodeId) -> Option<u64> {
        let Health { usable_bytes, journal_bytes, .. } = self.roster.get(node)?.health;
        (journal_bytes > 0 && self.roster.answers(now, node))
            .then(|| usable_bytes.saturating_sub(journal_bytes))
    }
}
