//! Keeping each node's list of segments in step with the recorded layout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::{Backoff, Instant};

use super::placement::scramble;
use super::roster::Contact;
use crate::layout::Member;
use crate::message::{Assign, Assigned, AssignmentId};
use crate::metadata::VolumeState;
use crate::{BootNumber, NodeId};

/// A node stores its assignment before it confirms it, which a slow disk may take long to do.
const RESENDS: Backoff = Backoff::new(Duration::from_millis(400), Duration::from_secs(2));

#[derive(Clone, Debug)]
struct Assignment {
    /// Names the last layout that changed this node's part, so that a repair in one corner of a
    /// large fleet costs no message to the rest.
    id: AssignmentId,
    segments: Vec<Assigned>,
    addresses: Vec<(NodeId, String)>,
    /// The boot to which it was last sent, and when it may be sent to that one again.
    sent: Option<(BootNumber, Instant, Backoff)>,
}

#[derive(Clone, Debug, Default)]
pub struct Assignments {
    nodes: BTreeMap<NodeId, Assignment>,
}

impl Assignments {
    /// Works out each node's assignment. `state` must have been recorded, since a node deletes what
    /// its assignment leaves out.
    pub fn set_layout(&mut self, state: &VolumeState) {
        let layout = &state.layout;
        let mut lists: BTreeMap<NodeId, Vec<Assigned>> =
            layout.nodes.keys().map(|&id| (id, Vec::new())).collect();
        for (group, members) in layout.iter() {
            for member in members {
                for segment in member.segments() {
                    let everyone = members.iter().flat_map(Member::segments).map(|peer| peer.node);
                    let mut peers: Vec<NodeId> =
                        everyone.filter(|&peer| peer != segment.node).collect();
                    peers.sort_by_key(|peer| {
                        layout.nodes[peer].zone != layout.nodes[&segment.node].zone
                    });
                    let assigned = Assigned {
                        group,
                        segment: segment.id,
                        voting: segment == member.voter,
                        is_standby: Some(segment) == member.standby,
                        peers,
                    };
                    lists.entry(segment.node).or_default().push(assigned);
                }
            }
        }
        let id = AssignmentId { epoch: state.epoch, layout_version: layout.version };
        let mut before = std::mem::take(&mut self.nodes);
        for (node, segments) in lists {
            let peers: BTreeSet<NodeId> =
                segments.iter().flat_map(|segment| &segment.peers).copied().collect();
            let addresses: Vec<_> =
                peers.into_iter().map(|peer| (peer, layout.nodes[&peer].address.clone())).collect();
            let same = before
                .remove(&node)
                .filter(|old| old.segments == segments && old.addresses == addresses);
            self.nodes
                .insert(node, same.unwrap_or(Assignment { id, segments, addresses, sent: None }));
        }
    }

    /// Whether the node has stored its latest assignment.
    pub fn is_stored(&self, node: NodeId, contact: &Contact) -> bool {
        self.nodes.get(&node).is_some_and(|it| contact.assignment == Some(it.id))
    }

    /// Returns the node's assignment, if the node lacks it and was not sent it just now. `contact`
    /// must be of a boot that passed its check.
    pub fn poll(
        &mut self,
        now: Instant,
        state: &VolumeState,
        node: NodeId,
        contact: &Contact,
    ) -> Option<Assign> {
        let assignment = self
            .nodes
            .get_mut(&node)
            .filter(|assignment| contact.assignment != Some(assignment.id))?;
        let boot = contact.mark.boot;
        let mut backoff = match assignment.sent.filter(|&(to, ..)| to == boot) {
            Some((_, again, _)) if now < again => return None,
            Some((.., backoff)) => backoff,
            None => RESENDS,
        };
        let again = now + backoff.pause(scramble(node, now.as_nanos()));
        assignment.sent = Some((boot, again, backoff));
        Some(assignment.message(state, boot))
    }

    /// Returns what a state gives one node, for no boot in particular.
    pub fn of(state: &VolumeState, node: NodeId) -> Option<Assign> {
        let mut all = Self::default();
        all.set_layout(state);
        Some(all.nodes.get(&node)?.message(state, BootNumber::ZERO))
    }
}

impl Assignment {
    fn message(&self, state: &VolumeState, boot: BootNumber) -> Assign {
        let name = |(peer, _): &(NodeId, _)| (*peer, state.layout.nodes[peer].name.clone());
        Assign {
            names: self.addresses.iter().map(name).collect(),
            id: self.id,
            boot,
            history: state.history.clone(),
            geometry: state.layout.geometry,
            segments: self.segments.clone(),
            addresses: self.addresses.clone(),
        }
    }
}
