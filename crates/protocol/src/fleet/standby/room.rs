//! The room that each node can spare for standbys and for seats, as far as the leader can tell from its reports.
//!
//! A node gives standbys up while it still has room for the log, so that they never cause a write to be
//! refused. It is given one only with a good deal more, or the same one would come and go for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};
use rustc_hash::FxHashMap;

use crate::fleet::roster::Roster;
use crate::layout::Members;
use crate::message::Health;
use crate::recovery::Facts;
use crate::{Layout, NodeId};

/// Writes are refused below one journal's worth of usable room. Standbys go below this many.
const JOURNALS_KEPT_FREE: u64 = 2;
/// They also leave this share of what the node holds, for the log that comes while they are removed.
const SHARE_KEPT_FREE: u64 = 16;
/// The time that a node is given to remove standbys' files and report it, before it loses any more.
pub const REMOVAL: Duration = Duration::from_secs(2);
/// A segment's size is only estimated. So a node that had to give one up gets no other for this long.
const REST: Duration = Duration::from_secs(30);

/// When each node last gave up a standby for lack of room.
pub type Evictions = BTreeMap<NodeId, Instant>;

pub struct SpareRoom<'a> {
    now: Instant,
    roster: &'a Roster,
    /// The estimated size of each group's segments.
    sizes: Vec<u64>,
    /// What each node has yet to copy, and what it is about to give back.
    claimed: BTreeMap<NodeId, u64>,
    freed: BTreeMap<NodeId, u64>,
    /// The bytes of a write that has lacked room.
    wanted: u64,
    evictions: &'a mut Evictions,
}

impl<'a> SpareRoom<'a> {
    pub fn new(
        now: Instant,
        layout: &Layout,
        Facts { roster, quorum, .. }: Facts<'a>,
        recent: &Tails,
        wanted: u64,
        evictions: &'a mut Evictions,
    ) -> Self {
        evictions.retain(|_, at| now.since(*at) < REST);
        let (sizes, claimed, freed) = Default::default();
        let mut room = Self { now, roster, sizes, claimed, freed, wanted, evictions };
        let (mut filled, mut unfilled) = (FxHashMap::<NodeId, u64>::default(), Vec::new());
        for (group, members) in layout.iter() {
            for segment in members.iter().flat_map(|member| member.segments()) {
                match quorum.complete(segment.id) {
                    Lsn::ZERO => unfilled.push((segment.node, group)),
                    _ => *filled.entry(segment.node).or_default() += 1,
                }
            }
        }
        // Pages are striped over the groups, so those that have any are of much the same size.
        let size = |(group, members): (GroupId, &Members)| {
            let mean = |node| Some(room.health(node).live_bytes / filled.get(&node)?);
            let means = members.iter().filter_map(|member| mean(member.voter.node));
            means.max().filter(|_| recent.of(group) > Lsn::ZERO).unwrap_or(0)
        };
        room.sizes = layout.iter().map(size).collect();
        for (node, group) in unfilled {
            room.claim(node, group);
        }
        room
    }

    /// Whether the node can take a standby of the group, and merge it too.
    pub fn fits(&self, node: NodeId, group: GroupId) -> bool {
        let needed = self.kept_free(node).saturating_add(self.sizes[group.index()]);
        !self.evictions.contains_key(&node) && self.left(node) / 2 > needed
    }

    /// Whether the node could take a seat of the group, and merge it, and still have room for the log.
    pub fn fits_seat(&self, node: NodeId, group: GroupId) -> bool {
        self.health(node).journal_bytes == 0
            || !self.is_crowded(node) && self.left_with_seat(node, group) > self.kept_free(node)
    }

    /// Whether the node would have more room with the seat than `voter` has with it, and not be nearly full.
    pub fn is_roomier(&self, node: NodeId, voter: NodeId, group: GroupId) -> bool {
        self.left_with_seat(node, group) > self.left(voter).max(self.health(node).journal_bytes)
    }

    /// A node's usable bytes already leave out the merge of its largest segment.
    fn left_with_seat(&self, node: NodeId, group: GroupId) -> u64 {
        let size = self.sizes[group.index()];
        let for_merge = size.saturating_sub(self.health(node).live_bytes);
        self.left(node).saturating_sub(size + for_merge)
    }

    /// Whether writes that need this node are being refused.
    pub fn is_crowded(&self, node: NodeId) -> bool {
        let Health { short_of_room, usable_bytes, journal_bytes, .. } = self.health(node);
        short_of_room
            || journal_bytes > 0 && usable_bytes <= journal_bytes.saturating_add(self.wanted)
    }

    pub fn claim(&mut self, node: NodeId, group: GroupId) {
        let claimed = self.claimed.entry(node).or_default();
        *claimed = claimed.saturating_add(self.sizes[group.index()]);
    }

    /// Whether the node must give up its standby of the group. If so, its room counts as free.
    pub fn evicts(&mut self, node: NodeId, group: GroupId) -> bool {
        let Health { short_of_room, .. } = self.health(node);
        let is_removing = (self.evictions.get(&node))
            .is_some_and(|&at| at != self.now && self.now < at + REMOVAL);
        let must = short_of_room || !is_removing && self.left(node) < self.kept_free(node);
        if must {
            self.evictions.insert(node, self.now);
            let freed = self.freed.entry(node).or_default();
            *freed = freed.saturating_add(self.sizes[group.index()]);
        }
        must
    }

    fn left(&self, node: NodeId) -> u64 {
        let of = |bytes: &BTreeMap<NodeId, u64>| bytes.get(&node).copied().unwrap_or(0);
        let usable = self.health(node).usable_bytes;
        usable.saturating_add(of(&self.freed)).saturating_sub(of(&self.claimed))
    }

    /// This is zero for a node that has not reported yet.
    fn kept_free(&self, node: NodeId) -> u64 {
        let Health { journal_bytes, live_bytes, .. } = self.health(node);
        journal_bytes
            .saturating_mul(JOURNALS_KEPT_FREE)
            .saturating_add(live_bytes / SHARE_KEPT_FREE)
            .saturating_add(if journal_bytes == 0 { 0 } else { self.wanted })
    }

    fn health(&self, node: NodeId) -> Health {
        self.roster.get(node).map(|contact| contact.health).unwrap_or_default()
    }
}
