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
use crate::store::Known;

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
                if let CopyStep::Open { group, after, until, durable, digest, .. } = step {
                    self.raise_durable(durable, digest, Lsn::ZERO);
                    self.hasten_flush(group, after, until);
                }
                self.queues
                    .donations
                    .offer(Donation { link, call, step }, 1, donor::MAX_WAITING)
                    .ok();
            }
            Err(cause) => store.bad_frames.record::<PeerRequest>(&cause),
        }
    }

    /// A pull that the leader makes for a peer. That could not come for layers, so none are offered.
    pub(super) fn handle_fetch(&self, link: &Link, asker: NodeId, groups: &[(GroupId, Lsn)]) {
        let mut pulled = self.give(groups);
        pulled.gifts.retain(|(_, gift)| matches!(gift, Gift::Slices { .. }));
        let slices = codec::encode(&PeerReply::Pulled(pulled));
        self.store.reply(link, ReplyBody::Fetched { asker, slices });
    }

    /// The source had the leader's history, which is no longer than ours.
    pub(super) fn handle_delivery(&mut self, source: NodeId, slices: &[u8]) {
        if let Some(PeerReply::Pulled(pulled)) = self.store.bad_frames.check(codec::decode(slices))
        {
            self.take_pulled(source, pulled);
        }
    }

    /// A peer wants layers from `after`, either to replace one that ends at `until` or as far as
    /// there are any, and ours may not reach there yet. No layer of its own is above the durable point
    /// that came with the request.
    fn hasten_flush(&self, group: GroupId, after: Lsn, until: Lsn) {
        let Some(ours) = self.store.segment(group) else { return };
        let (flushed, complete) = (ours.stack().upto(), ours.complete());
        if flushed < until && until <= complete || flushed <= after && after < complete {
            self.store.flush_wanted.notify_one();
        }
    }

    fn give(&self, groups: &[(GroupId, Lsn)]) -> Pulled {
        let segments = self.store.segments();
        let mut room = STEPS_PER_PULL * self.store.limits.step_bytes;
        let Known { durable, digest, .. } = self.store.known();
        // Only the given slices' headers go along. While commits are stalled there are hundreds of
        // others, which would fill a narrow link with answers that bring nothing.
        let mut headers = BTreeMap::new();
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
            let last = tail.encode_after(after, room, &mut slices);
            let waiting = tail.between(durable.clamp(after, last), last);
            headers.extend(waiting.filter_map(|(lsn, _)| self.intake.headers.get_key_value(&lsn)));
            room = room.saturating_sub(slices.len());
            (group, Gift::Slices { after, slices: slices.into() })
        };
        let gifts = groups.iter().map(gift).collect();
        Pulled { durable, digest, headers: headers.into_values().copied().collect(), gifts }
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
                _ = self.learn(reply.view.epoch, None, Some(&history)).await
            }
            // We may hold slices that the peer knows to be annulled. Its next answer will say which.
            _ if reply.view.history_len > self.store.view().history_len => {}
            _ if self.hard_state.history.has_outrun(reply.view.history_len) => {}
            Ok(PeerReply::Pulled(pulled)) => self.take_pulled(reply.from, pulled),
            Ok(offer @ PeerReply::Offer { call, durable, digest, .. }) => {
                // Before the layers come, since none may be above the node's durable point.
                self.raise_durable(durable, digest, Lsn::ZERO);
                self.queues.calls.complete(reply.from, call, offer);
            }
            _ => {}
        }
    }

    fn take_pulled(&mut self, from: NodeId, pulled: Pulled) {
        if !self.admitted {
            return;
        }
        let durable = self.raise_durable(pulled.durable, pulled.digest, Lsn::ZERO);
        self.intake.measure_room();
        let headers = pulled.headers.iter().map(|header| (header.lsn, *header)).collect();
        let mut yields = Vec::new();
        for (group, gift) in pulled.gifts {
            let result = match gift {
                Gift::Slices { after, slices } => {
                    self.take_slices(group, after, &slices, durable, &headers)
                }
                Gift::Flushed => Yield::Flushed,
                Gift::Nothing => Yield::Nothing,
            };
            yields.push((group, result));
        }
        self.holes.answered(from, &yields);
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
        let mut result = if slices.is_empty() { Yield::NoNews } else { Yield::Nothing };
        let (end, bytes) = (self.store.segment(group).map(|it| it.end()), slices.len());
        while let (Ok(distance), Ok(records)) =
            (varint::take(&mut slices), varint::take_bytes(&mut slices))
        {
            let lsn = Lsn(previous.0.saturating_add(distance));
            let header = headers.get(&lsn).copied();
            let usable = lsn > previous
                && (lsn <= durable || header.is_some())
                && !self.hard_state.history.is_annulled(lsn);
            let slice = Linked { lsn, previous, header, records };
            if !usable {
                break;
            }
            if self.intake.take(group, &slice) != Taken::Done {
                if matches!(result, Yield::Nothing) && self.intake.must_leave_room(&slice) {
                    // A copy takes no room in the journal, and starts where our layers end.
                    self.store.flush_wanted.notify_one();
                    result = Yield::Flushed;
                }
                break;
            }
            self.store.metrics.pulled.inc();
            previous = lsn;
            result = if Some(lsn) > end { Yield::Slices(bytes) } else { Yield::NoNews };
        }
        result
    }
}
