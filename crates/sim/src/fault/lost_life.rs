//! A storage machine's life between a snapshot of its memory and its return to that snapshot.
//!
//! A process cannot be copied, so that life is forged on the wire. The process is sent nothing but
//! empty heartbeats, and so stays as the snapshot has it. Its acknowledgments are made to claim all
//! the slices that were kept from it, at a position that rises with each.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_log::{GroupId, Lsn, Slices};
use ledgerline_protocol::message::{Ack, Append, Progress, Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::{JournalPosition, NodeId, View, codec};
use ledgerline_simhost::{Envelope, MachineId, Tampering};
use parking_lot::Mutex;

use crate::cluster::{Kind, Node, World};

pub struct LostLife(Arc<Mutex<Forger>>);

struct Forger {
    machine: MachineId,
    disk: NodeId,
    /// Requests are positional, so only those of nodes that speak this protocol can be read.
    fleet: Vec<MachineId>,
    view: View,
    claimed: BTreeMap<GroupId, Progress>,
    lost_frames: u64,
    /// Where the journal truly ends, once the node has said.
    position: Option<JournalPosition>,
}

impl LostLife {
    /// `None` unless the node runs on a disk that has segments.
    pub fn prepare(world: &World, node: &Node) -> Option<Self> {
        let referee = world.referee();
        let (state, &disk) = (referee.recorded()?, referee.disks_of(node.name()).last()?);
        let own = state.layout.iter().filter_map(|(group, members)| {
            let voter = members.iter().find(|member| member.voter.node == disk)?.voter;
            Some((group, Progress { segment: voter.id, complete: referee.copies.complete(voter) }))
        });
        let nodes = world.all().into_iter().filter(|node| node.kind() != Kind::Meta);
        let forger = Forger {
            machine: node.id(),
            disk,
            fleet: nodes.map(|node| node.id()).collect(),
            view: state.history.view(state.epoch),
            claimed: own.collect(),
            lost_frames: 0,
            position: None,
        };
        (node.is_running() && !forger.claimed.is_empty()).then(|| Self(Arc::new(forger.into())))
    }

    /// The machine is back at its snapshot when the result is dropped.
    pub fn begin(&self, world: &World) -> Tampering {
        let (forger, machine) = (self.0.clone(), self.0.lock().machine);
        world.referee().damaged.insert(machine);
        world.sim.net().tamper(machine, move |envelope| forger.lock().change(envelope))
    }

    /// The position that the node has been made to claim, if that is more than it has.
    pub fn position(&self) -> Option<JournalPosition> {
        let Forger { position, lost_frames, .. } = *self.0.lock();
        position.filter(|_| lost_frames > 0).map(|it| JournalPosition(it.0 + lost_frames))
    }

    pub fn is_marked(&self, world: &World, position: Option<JournalPosition>) -> bool {
        let disk = self.0.lock().disk;
        let mark = world.recorded().and_then(|state| Some(state.marks.get(&disk)?.position));
        position.is_some() && mark >= position
    }
}

impl Forger {
    fn change(&mut self, envelope: &Envelope<'_>) -> Option<Bytes> {
        let &Envelope { from, to, dialled, message } = envelope;
        if to == self.machine && dialled && self.fleet.contains(&from) {
            let mut request: Request = codec::decode(message).ok()?;
            let RequestBody::Append(append) = &mut request.body else { return None };
            (request.view == self.view).then(|| self.withhold(append))?;
            Some(codec::encode(&request))
        } else if from == self.machine && !dialled {
            let mut reply: Reply = codec::decode(message).ok()?;
            let ReplyBody::Ack(ack) = &mut reply.body else { return None };
            (reply.from == self.disk && reply.view == self.view).then(|| self.claim(ack))?;
            Some(codec::encode(&reply))
        } else {
            None
        }
    }

    fn withhold(&mut self, append: &mut Append) {
        for batch in std::mem::take(&mut append.batches) {
            for slice in Slices::new(batch.header.lsn, &batch.slices).flatten() {
                if let Some(claimed) = self.claimed.get_mut(&slice.group)
                    && claimed.complete == slice.previous
                {
                    claimed.complete = batch.header.lsn;
                    self.lost_frames += 1;
                }
            }
        }
        // The digest stays, though no leader sends one without a point: recovery must not stall on it.
        (append.durable, append.floor) = (Lsn::ZERO, Lsn::ZERO);
        append.gaps.clear();
    }

    fn claim(&mut self, ack: &mut Ack) {
        self.position = self.position.max(Some(ack.position));
        ack.position.0 += self.lost_frames;
        ack.segments = self.claimed.values().copied().collect();
    }
}
