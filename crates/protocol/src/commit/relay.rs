//! Reaching a large fleet with a few messages, through nodes that relay for their lane.
//!
//! Nothing here bears on safety: a relay passes frames on unread, and cannot make an
//! acknowledgment. A bad route costs time, and the writer then resends directly.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::Instant;
use rustc_hash::FxHashMap;

use crate::fleet::placement::scramble;
use crate::fleet::roster::Roster;
use crate::message::{Branch, Request, RequestBody};
use crate::{Layout, NodeId, View, codec};

/// The most nodes that [`FanOut::Auto`] sends to directly; see `journal/fan-out.md`.
pub(crate) const DIRECT_UP_TO_NODES: usize = 24;
/// A lane is shared among relays of about this many nodes each. They do not pass frames to further relays,
/// since each hop adds a round trip, and a machine that may stall, to every copy (`journal/wide-batches.md`).
const NODES_PER_RELAY: usize = 20;
/// Bounds the messages that a batch costs the writer. Beyond 600 nodes, each relay serves more.
const MAX_RELAYS_PER_LANE: usize = 5;
/// The duty passes round this many nodes of a branch, so that their connections stay warm.
const CANDIDATES: usize = 3;
/// A node that its relays have brought nothing from for this long is tried directly as well.
const REACHED_WITHIN: Duration = Duration::from_millis(300);
/// To a leader that is slow to read, every node looks unreached. Were all then sent to directly,
/// their answers would keep it so. Nodes therefore take turns, about this many at a time.
const BYPASSED_AT_ONCE: usize = 50;
const BYPASS_TURN: Duration = Duration::from_millis(250);
/// For how long a node's slices are sent directly, once its relays have failed to bring them.
const DETOUR_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FanOut {
    #[default]
    Auto,
    /// As `Auto`, with another bound on the nodes that are sent to directly.
    RelaysAbove(usize),
    Direct,
    Relays,
}

impl FanOut {
    /// Whether so many nodes are better reached through relays.
    pub fn relays_to(self, nodes: usize) -> bool {
        match self {
            Self::Auto => nodes > DIRECT_UP_TO_NODES,
            Self::RelaysAbove(most) => nodes > most,
            Self::Direct => false,
            Self::Relays => true,
        }
    }
}

/// An encoded request for each of some nodes.
pub type Frames = FxHashMap<NodeId, Bytes>;

/// Nodes that are reached through one of their own number.
#[derive(Clone, Debug)]
struct Tree {
    nodes: Vec<NodeId>,
    relay: NodeId,
    turn: usize,
    /// Since when nothing has come back through the relay, although something went out.
    waiting_since: Option<Instant>,
    /// The same for the other nodes alone. The relay's own answers do not show that it reaches them.
    unproven_since: Option<Instant>,
}

impl Tree {
    fn pass_duty_on(&mut self, now: Instant, roster: &Roster) {
        let others =
            self.nodes.iter().filter(|&&node| node != self.relay && roster.answers(now, node));
        let candidates: Vec<NodeId> = others.take(CANDIDATES - 1).copied().collect();
        self.turn += 1;
        (self.waiting_since, self.unproven_since) = (None, None);
        // With no node of the tree heard from, any is as likely to work as another.
        let choice = if candidates.is_empty() { &self.nodes } else { &candidates };
        let relay = choice[self.turn % choice.len()];
        tracing::debug!(from = ?self.relay, to = ?relay, "routing around a slow relay");
        self.relay = relay;
    }

    /// Takes the frames of this tree's nodes, and returns the relay with its one frame for them all.
    fn pack(
        &mut self,
        layout: &Layout,
        frames: &mut Frames,
        expecting: Option<Instant>,
    ) -> Option<(NodeId, Bytes)> {
        let mut branches = Vec::with_capacity(self.nodes.len().min(frames.len()));
        for (node, frame) in self.nodes.iter().filter_map(|node| frames.remove_entry(node)) {
            self.waiting_since = self.waiting_since.or(expecting);
            if node != self.relay {
                self.unproven_since = self.unproven_since.or(expecting);
            }
            branches.push(Branch { address: layout.nodes[&node].address.clone(), frame });
        }
        if branches.is_empty() {
            return None;
        }
        let body = RequestBody::Relay(branches);
        Some((self.relay, codec::encode(&Request { to: self.relay, view: View::default(), body })))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Relays {
    trees: Vec<Tree>,
    /// The tree that holds each node, and when the node last answered through it.
    leaves: FxHashMap<NodeId, (usize, Instant)>,
    /// The nodes whose slices are sent directly, and since when. There are at most [`BYPASSED_AT_ONCE`].
    detours: BTreeMap<NodeId, Instant>,
}

impl Relays {
    /// Arranges the fleet into trees of relays, or returns `None` if it is better sent to directly.
    pub fn plan(now: Instant, fan_out: FanOut, layout: &Layout) -> Option<Self> {
        if !fan_out.relays_to(layout.nodes.len()) {
            return None;
        }
        let mut lanes: BTreeMap<(&str, u8), Vec<NodeId>> = BTreeMap::new();
        for (&id, node) in &layout.nodes {
            lanes.entry((&node.zone, node.lane)).or_default().push(id);
        }
        let mut relays = Self::default();
        for nodes in lanes.values().flat_map(|lane| shares(lane)) {
            let index = relays.trees.len();
            relays.leaves.extend(nodes.iter().map(|&node| (node, (index, now))));
            relays.trees.push(Tree {
                nodes: nodes.to_vec(),
                relay: nodes[0],
                turn: 0,
                waiting_since: None,
                unproven_since: None,
            });
        }
        Some(relays)
    }

    /// Notes that a reply of `node` came back through its relay, so that works.
    pub fn handle_relayed(&mut self, now: Instant, node: NodeId) {
        let Some((index, reached)) = self.leaves.get_mut(&node) else { return };
        *reached = now;
        let tree = &mut self.trees[*index];
        tree.waiting_since = None;
        if tree.relay != node {
            tree.unproven_since = None;
        }
    }

    /// Notes that slices have failed to reach `node`. If its route is to blame, the next go by the other.
    pub fn change_route(&mut self, now: Instant, node: NodeId, patience: Duration) {
        let is_reached = self.leaves.get(&node).is_some_and(|it| now.since(it.1) < patience);
        match self.detours.get(&node) {
            Some(&since) if is_reached && now.since(since) > patience => {
                self.detours.remove(&node);
            }
            None if self.is_behind_its_relay(node, patience)
                && self.detours.len() < BYPASSED_AT_ONCE =>
            {
                self.detours.insert(node, now);
            }
            _ => {}
        }
    }

    /// Notes that the node's disk has been slow. That explains its silence, so a detour that the silence began
    /// would only cost the leader messages, for long after the disk has recovered.
    pub fn handle_slow_disk(&mut self, node: NodeId) {
        if self.detours.remove(&node).is_some() {
            tracing::debug!(?node, "ending a detour, since the disk was to blame");
        }
    }

    /// Whether the node's relay has answered for `patience` without it. To a leader that is slow
    /// to read, they are late together, and sending to each directly would only slow it more.
    fn is_behind_its_relay(&self, node: NodeId, patience: Duration) -> bool {
        let Some(&(index, reached)) = self.leaves.get(&node) else { return false };
        self.leaves[&self.trees[index].relay].1.since(reached) > patience
    }

    /// The nodes whose slices are to be sent directly.
    pub fn detoured(&self) -> impl Iterator<Item = NodeId> {
        self.detours.keys().copied()
    }

    /// Replaces each relay that has brought nothing back for `patience`, or nothing of others who answer.
    pub fn replace_slow(&mut self, now: Instant, patience: Duration, roster: &Roster) {
        self.detours.retain(|_, since| now.since(*since) < DETOUR_FOR);
        for tree in &mut self.trees {
            let is_heard =
                |&node: &NodeId| node != tree.relay && roster.has_just_answered(now, node);
            let is_cut_off = tree.unproven_since.is_some_and(|since| {
                now.since(since) > REACHED_WITHIN + patience && tree.nodes.iter().any(is_heard)
            });
            if is_cut_off || tree.waiting_since.is_some_and(|since| now.since(since) > patience) {
                tree.pass_duty_on(now, roster);
            }
        }
    }

    /// Replaces each relay that `is_lagging`. It may be too quick for [`Self::replace_slow`], and yet make
    /// its whole lane look late.
    pub fn replace_lagging(
        &mut self,
        now: Instant,
        roster: &Roster,
        is_lagging: impl Fn(NodeId) -> bool,
    ) {
        for tree in self.trees.iter_mut().filter(|tree| is_lagging(tree.relay)) {
            tree.pass_duty_on(now, roster);
        }
    }

    /// Whether to send to the node directly: its relays have failed it, or bring nothing from it and it is its turn.
    pub fn should_bypass(&self, now: Instant, node: NodeId) -> bool {
        let turns = self.leaves.len().div_ceil(BYPASSED_AT_ONCE).max(1) as u64;
        let turn = now.as_nanos() / BYPASS_TURN.as_nanos() as u64;
        self.leaves.get(&node).is_none_or(|&(_, reached)| now.since(reached) >= REACHED_WITHIN)
            && scramble(node, 0) % turns == turn % turns
            || self.detours.contains_key(&node)
    }

    /// Packs one frame for each of many nodes into one for each relay. `expecting` is when they
    /// were sent, if they will be answered.
    pub fn route(
        &mut self,
        layout: &Layout,
        mut frames: Frames,
        expecting: Option<Instant>,
    ) -> Vec<(NodeId, Bytes)> {
        self.trees.iter_mut().filter_map(|tree| tree.pack(layout, &mut frames, expecting)).collect()
    }
}

/// The parts of a lane, each of which the writer reaches with one message.
fn shares(lane: &[NodeId]) -> impl Iterator<Item = &[NodeId]> {
    let relays = lane.len().div_ceil(NODES_PER_RELAY).min(MAX_RELAYS_PER_LANE);
    lane.chunks(lane.len().div_ceil(relays))
}
