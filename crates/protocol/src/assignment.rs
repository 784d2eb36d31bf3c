//! Keeping each node's list of segments in step with the recorded layout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;

use crate::NodeId;
use crate::layout::Seat;
use crate::message::{Assign, Assigned, AssignmentId};
use crate::metadata::VolumeState;
use crate::roster::Contact;

const RESEND_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
struct Assignment {
    /// Of the last layout that changed this node's part, so that a repair in one corner of a large
    /// fleet costs no message to the rest.
    id: AssignmentId,
    segments: Vec<Assigned>,
    addresses: Vec<(NodeId, String)>,
    /// When it was last sent, and to which boot.
    sent: Option<(Instant, u64)>,
}

#[derive(Clone, Debug, Default)]
pub struct Assignments {
    nodes: BTreeMap<NodeId, Assignment>,
}

impl Assignments {
    /// Only ever from a recorded state: a node deletes what its assignment leaves out.
    pub fn set_layout(&mut self, state: &VolumeState) {
        let layout = &state.layout;
        let mut lists: BTreeMap<NodeId, Vec<Assigned>> =
            layout.nodes.keys().map(|&id| (id, Vec::new())).collect();
        for (group, seats) in layout.iter() {
            for seat in seats {
                for segment in seat.segments() {
                    let everyone = seats.iter().flat_map(Seat::segments).map(|peer| peer.node);
                    let mut peers: Vec<NodeId> =
                        everyone.filter(|&peer| peer != segment.node).collect();
                    peers.sort_by_key(|peer| {
                        layout.nodes[peer].zone != layout.nodes[&segment.node].zone
                    });
                    let assigned = Assigned {
                        group,
                        segment: segment.id,
                        voting: segment == seat.voter,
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

    /// The node's assignment, if it lacks it. `contact` must be of a boot that passed its check.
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
        if assignment.sent.is_some_and(|(at, to)| to == boot && now.since(at) < RESEND_AFTER) {
            return None;
        }
        assignment.sent = Some((now, boot));
        let name = |(peer, _): &(NodeId, _)| (*peer, state.layout.nodes[peer].name.clone());
        Some(Assign {
            names: assignment.addresses.iter().map(name).collect(),
            id: assignment.id,
            boot,
            history: state.history.clone(),
            geometry: state.layout.geometry,
            segments: assignment.segments.clone(),
            addresses: assignment.addresses.clone(),
        })
    }
}
