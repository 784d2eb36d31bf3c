//! Where messages come in. This runs on the network's task, so it only sorts them into queues.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use ledgerline_host::{Inbox, Link};
use ledgerline_protocol::codec;
use ledgerline_protocol::message::{Answer, Ask, Reply, Request};
use parking_lot::Mutex;

use crate::node::Event;
use crate::peer::{CopyStep, Donation, PeerAnswer, PeerAsk, donor};
use crate::read::{self, Query};
use crate::relay::Relay;
use crate::store::Store;

/// About what a queued message takes besides its bytes.
const MESSAGE_OVERHEAD: usize = 256;
/// Bounds the recursion of relays that name this node again.
const MAX_RELAY_DEPTH: u32 = 4;

/// Outlives a condemned disk: the node's address stays the same.
pub struct Door {
    store: Mutex<Option<Arc<Store>>>,
    relay: Relay,
}

impl Door {
    pub fn new(relay: Relay) -> Self {
        Self { store: Mutex::new(None), relay }
    }

    /// With `None`, messages are dropped.
    pub fn lead_to(&self, store: Option<Arc<Store>>) {
        *self.store.lock() = store;
    }

    pub fn inbox(self: Arc<Self>) -> Inbox {
        Arc::new(move |link, message| self.receive(link, &message, 0))
    }

    fn receive(&self, link: &Link, message: &Bytes, depth: u32) {
        let Some(store) = self.store.lock().clone() else { return };
        let Some(request) = store.bad_frames.check(codec::decode::<Request>(message)) else {
            return;
        };
        store.was_called.store(true, Relaxed);
        match request.body {
            Ask::Relay(branches) if depth < MAX_RELAY_DEPTH => {
                let sender = (store.identity.id, store.view());
                let deliver = |link: &Link, frame: &Bytes| self.receive(link, frame, depth + 1);
                return self.relay.forward(link, sender, branches, deliver);
            }
            Ask::Relay(_) => return,
            Ask::Describe => {}
            _ if request.to != store.identity.id => {
                return store.reply(link, Answer::WrongNode { wanted: request.to });
            }
            _ => {}
        }
        let Some(request) = bypass_journal(&store, link, request) else { return };
        // A fence or a heartbeat still gets in when slices no longer do.
        let bulky = matches!(&request.body, Ask::Append(append) if !append.batches.is_empty());
        let limit = store.limits.queue_bytes + if bulky { 0 } else { store.limits.queue_bytes / 4 };
        let slices_read = bulky.then(|| store.host.now());
        let event = Event::Request { link: link.clone(), request, slices_read };
        if store.events.offer(event, message.len() + MESSAGE_OVERHEAD, limit).is_err() {
            store.metrics.dropped.inc();
        }
    }
}

/// Reads need not wait for an fsync, unless the node has something to learn from their view.
fn bypass_journal(store: &Store, link: &Link, request: Request) -> Option<Request> {
    let (theirs, ours) = (request.view, store.view());
    if theirs.epoch > ours.epoch || theirs.history_len > ours.history_len || theirs.forks_from(ours)
    {
        return Some(request);
    }
    match request.body {
        // The slices that a read is ahead of may be waiting in the journal's queue.
        Ask::ReadPage(page) if store.segment(page.group).is_none_or(|it| it.end() >= page.upto) => {
            read::enqueue(store, Query::Page(link.clone(), page));
        }
        Ask::Peer(ref ask) if theirs.history_len == ours.history_len => match codec::decode(ask) {
            Ok(PeerAsk::Copy { call, step: step @ CopyStep::Read { .. } }) => {
                let donation = Donation { link: link.clone(), call, step };
                store.donations.offer(donation, 1, donor::MAX_WAITING).ok();
            }
            _ => return Some(request),
        },
        _ => return Some(request),
    }
    None
}

/// For the links that this node dials to its peers.
pub fn peer_inbox(store: &Arc<Store>) -> Inbox {
    let store = Arc::downgrade(store);
    Arc::new(move |_, message| {
        let Some(store) = store.upgrade() else { return };
        let Some(reply) = store.bad_frames.check(codec::decode::<Reply>(&message)) else { return };
        // These belong to an offer whose view has been checked, and no cut touches a layer.
        if let Answer::Peer(bytes) = &reply.body
            && let Ok(answer @ (PeerAnswer::Chunk { call, .. } | PeerAnswer::Declined { call })) =
                codec::decode(bytes)
        {
            return store.calls.complete(reply.from, call, answer);
        }
        let (weight, limit) = (message.len() + MESSAGE_OVERHEAD, store.limits.queue_bytes);
        store.events.offer(Event::Reply(reply), weight, limit).ok();
    })
}
