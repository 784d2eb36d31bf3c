//! Slices given to peers and taken from them. Both sides first agree on the history (R5).

use std::collections::BTreeMap;

use ledgerline_host::Link;
use ledgerline_log::{BatchHeader, GroupId, Lsn, varint};
use ledgerline_protocol::message::{Reply, ReplyBody, RequestBody};
use ledgerline_protocol::{NodeId, View, codec};

use super::StorageNode;
use super::holes::Yield;
use super::intake::Taken;
use crate::journal::Linked;
use crate::peer::{self, CopyStep, Donation, Gift, PeerReply, PeerRequest, Pulled, donor};

/// Bounds a reply to a pull, and so how long serving it or taking it keeps commits waiting.
const STEPS_PER_PULL: usize = 4;

impl StorageNode {
    pub(super) fn handle_peer_ask(&mut self, link: Link, view: View, ask: &[u8]) {
        let store = &*self.store;
        if view.history_len < store.view().history_len {
            return peer::answer(
                store,
                &link,
                &PeerReply::History(self.hard_state.history.clone()),
            );
        }
        match codec::decode(ask) {
            Ok(PeerRequest::Pull(groups)) => {
                peer::answer(store, &link, &PeerReply::Pulled(self.give(&groups)));
            }
            Ok(PeerRequest::Copy { call, step }) => {
                if let CopyStep::Open { group, until, .. } = step {
                    self.hasten_flush(group, until);
                }
                self.queues
                    .donations
                    .offer(Donation { link, call, step }, 1, donor::MAX_WAITING)
                    .ok();
            }
            Err(cause) => store.bad_frames.record::<PeerRequest>(&cause),
        }
    }

    /// Asks for a flush if a peer wants to replace a layer that ends at `until`, and our layers do
    /// not reach there yet.
    fn hasten_flush(&self, group: GroupId, until: Lsn) {
        let ours = self.store.segment(group);
        if ours.is_some_and(|it| it.stack().upto() < until && until <= it.complete()) {
            // Only what is durable is ever in a layer.
            self.raise_durable(until, Lsn::ZERO);
            self.store.flush_wanted.notify_one();
        }
    }

    fn give(&self, groups: &[(GroupId, Lsn)]) -> Pulled {
        let segments = self.store.segments();
        let mut room = STEPS_PER_PULL * self.store.limits.step_bytes;
        let gift = |&(group, after): &(GroupId, Lsn)| {
            let Some(segment) = segments.get(&group) else { return (group, Gift::Nothing) };
            let tail = &segment.contents.lock().tail;
            if after < tail.base() {
                return (group, Gift::Flushed);
            }
            if after >= tail.end() || tail.last_upto(after) != after {
                return (group, Gift::Nothing);
            }
            let mut slices = Vec::new();
            tail.encode_after(after, room, &mut slices);
            room = room.saturating_sub(slices.len());
            (group, Gift::Slices { after, slices: slices.into() })
        };
        let gifts = groups.iter().map(gift).collect();
        let durable = self.store.known().durable;
        let headers = self.intake.headers.values().filter(|it| it.lsn > durable).copied().collect();
        Pulled { durable, headers, gifts }
    }

    pub(super) async fn handle_peer_reply(&mut self, reply: Reply) {
        let answer = match reply.body {
            ReplyBody::Peer(bytes) => codec::decode(&bytes),
            ReplyBody::WrongNode { wanted } => return self.holes.suspect(wanted),
            ReplyBody::Behind => {
                if let Some(peer) = self.holes.peer(reply.from) {
                    peer.send(&self.store, RequestBody::Learn(self.hard_state.history.clone()));
                }
                return;
            }
            _ => return,
        };
        match answer {
            Err(cause) => self.store.bad_frames.record::<PeerReply>(&cause),
            Ok(PeerReply::History(history)) => {
                _ = self.learn(reply.view.epoch, Some(&history)).await
            }
            // We may hold slices that the peer knows to be annulled. Its next answer will say which.
            _ if reply.view.history_len > self.store.view().history_len => {}
            Ok(PeerReply::Pulled(pulled)) => self.take_pulled(reply.from, pulled),
            Ok(
                offer @ (PeerReply::Offer { call, durable, .. }
                | PeerReply::PagesOffer { call, durable, .. }),
            ) => {
                // Before the layers come, since none may be above the node's durable point.
                self.raise_durable(durable, Lsn::ZERO);
                self.queues.calls.complete(reply.from, call, offer);
            }
            _ => {}
        }
    }

    fn take_pulled(&mut self, from: NodeId, pulled: Pulled) {
        if !self.admitted {
            return;
        }
        let durable = self.raise_durable(pulled.durable, Lsn::ZERO);
        let headers = pulled.headers.iter().map(|header| (header.lsn, *header)).collect();
        for (group, gift) in pulled.gifts {
            let result = match gift {
                Gift::Slices { after, slices } => {
                    self.take_slices(group, after, &slices, durable, &headers)
                }
                Gift::Flushed => Yield::Flushed,
                Gift::Nothing => Yield::Nothing,
            };
            self.holes.answered(from, group, result);
        }
    }

    fn take_slices(
        &mut self,
        group: GroupId,
        mut previous: Lsn,
        mut slices: &[u8],
        durable: Lsn,
        headers: &BTreeMap<Lsn, BatchHeader>,
    ) -> Yield {
        // With none, the reply was full before it came to this group: ask again at once.
        let mut result = if slices.is_empty() { Yield::Slices } else { Yield::Nothing };
        while let (Ok(distance), Ok(records)) =
            (varint::take(&mut slices), varint::take_bytes(&mut slices))
        {
            let lsn = Lsn(previous.0.saturating_add(distance));
            let header = headers.get(&lsn).copied();
            let usable = lsn > previous
                && (lsn <= durable || header.is_some())
                && !self.hard_state.history.is_annulled(lsn);
            if !usable
                || self.intake.take(group, &Linked { lsn, previous, header, records })
                    != Taken::Done
            {
                break;
            }
            self.store.metrics.pulled.inc();
            previous = lsn;
            result = Yield::Slices;
        }
        result
    }
}
