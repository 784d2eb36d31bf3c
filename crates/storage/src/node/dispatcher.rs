//! Where messages come in. This runs on the network's task, so it only sorts them into queues, and
//! answers echoes, and those probes that take no more than a look at a filter.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use ledgerline_host::{Inbox, Link};
use ledgerline_protocol::message::{ReadPage, Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::reads::confirmation::Echo;
use ledgerline_protocol::{BootNumber, View, codec};
use parking_lot::Mutex;

use super::{Queues, StorageNode};
use crate::local_mark::Standing;
use crate::peer::{Calls, CopyStep, Donation, PeerReply, PeerRequest, donor};
use crate::read;
use crate::read::Query;
use crate::relay::Relay;
use crate::store::{Event, Store};

/// About what a queued message takes besides its bytes.
const MESSAGE_OVERHEAD: usize = 256;
/// Bounds the recursion of relays that name this node again.
const MAX_RELAY_DEPTH: u32 = 4;

/// Routes incoming messages to the node's current boot. It outlives a condemned disk, because the
/// node starts again at the same address.
pub struct Dispatcher {
    boot: Mutex<Option<Arc<Recipient>>>,
    relay: Relay,
}

/// The boot that messages are for.
struct Recipient {
    store: Arc<Store>,
    queues: Queues,
    number: BootNumber,
    standing: Arc<Standing>,
}

impl Recipient {
    /// Confirms the leader's epoch (R11). The journal's task changes the view before it answers a fence,
    /// so no successor has counted on a node whose view is still the leader's. A boot that this finds
    /// unsound is ended by that task, at the next heartbeat.
    fn answer_echo(&self, link: &Link, theirs: View, echo: Echo) {
        let Self { store, number, standing, .. } = self;
        let position = store.ring.lock().position();
        let is_sound = !standing.is_from_snapshot(&*store.disk) && !standing.is_revoked();
        if is_sound && echo.is_answered_by(theirs, store.view(), *number, position) {
            store.reply(link, ReplyBody::Echoed { sent: echo.sent, boot: echo.boot });
        }
    }
}

impl Dispatcher {
    pub fn new(relay: Relay) -> Self {
        Self { boot: Mutex::new(None), relay }
    }

    /// Sends all further messages to `node`, or drops them if there is none.
    pub fn route_to(&self, node: Option<&StorageNode>) {
        let recipient = node.map(|it| Recipient {
            store: it.store.clone(),
            queues: it.queues.clone(),
            number: it.boot_number(),
            standing: it.local_mark.standing.clone(),
        });
        *self.boot.lock() = recipient.map(Arc::new);
    }

    pub fn inbox(self: Arc<Self>) -> Inbox {
        Arc::new(move |link, message| self.receive(link, &message, 0))
    }

    /// Decodes one message, and relays it, hands it to a thread that serves reads, or queues it for
    /// the journal's task. `depth` counts the relay messages that it was wrapped in.
    fn receive(&self, link: &Link, message: &Bytes, depth: u32) {
        let Some(boot) = self.boot.lock().clone() else { return };
        let Recipient { store, queues, .. } = &*boot;
        let Some(request) = store.bad_frames.check(codec::decode::<Request>(message)) else {
            return;
        };
        store.was_called.store(true, Relaxed);
        match request.body {
            RequestBody::Relay(branches) if depth < MAX_RELAY_DEPTH => {
                let sender = (store.identity.id, store.view());
                let deliver = |link: &Link, frame: &Bytes| self.receive(link, frame, depth + 1);
                return self.relay.forward(link, sender, branches, deliver);
            }
            RequestBody::Relay(_) => return,
            RequestBody::Describe => {}
            _ if request.to != store.identity.id => {
                return store.reply(link, ReplyBody::WrongNode { wanted: request.to });
            }
            RequestBody::Echo(echo) => return boot.answer_echo(link, request.view, echo),
            _ => {}
        }
        let Some(request) = bypass_journal(store, queues, link, request) else { return };
        // A fence or a heartbeat still gets in when slices no longer do.
        let bulky =
            matches!(&request.body, RequestBody::Append(append) if !append.batches.is_empty());
        let limit = store.limits.queue_bytes + if bulky { 0 } else { store.limits.queue_bytes / 4 };
        let slices_read = bulky.then(|| store.host.now());
        let event = Event::Request { link: link.clone(), request, slices_read };
        if store.events.offer(event, message.len() + MESSAGE_OVERHEAD, limit).is_err() {
            store.metrics.dropped.inc();
        }
    }
}

/// Hands a read straight to whoever serves it, so that it does not wait for an fsync. Gives the
/// request back if the journal's task must see it: it is no read, it is ahead of its segment, or
/// its sender's epoch or history is news to this node.
fn bypass_journal(
    store: &Store,
    queues: &Queues,
    link: &Link,
    mut request: Request,
) -> Option<Request> {
    let theirs = request.view;
    let ours = store.view();
    if theirs.epoch > ours.epoch || theirs.history_len > ours.history_len || theirs.forks_from(ours)
    {
        return Some(request);
    }
    // The slices that a read is ahead of may be waiting in the journal's queue.
    let is_due = |read: ReadPage| store.segment(read.group).is_none_or(|it| it.reaches(read.upto));
    match request.body {
        RequestBody::ReadPage(page) if is_due(page) => {
            read::enqueue(store, &queues.queries, Query::Page(link.clone(), page))
        }
        RequestBody::Probes(ref mut probes) => {
            read::answer_probes_at_once(store, link, probes);
            for (page, key) in probes.extract_if(.., |&mut (page, _)| is_due(page)) {
                read::enqueue(store, &queues.queries, Query::Probe(link.clone(), page, key));
            }
            if !probes.is_empty() {
                return Some(request);
            }
        }
        RequestBody::FilterProbes(ref mut probes) => {
            read::answer_filter_probes(store, link, probes);
            for (page, key) in probes.extract_if(.., |&mut (page, _)| is_due(page)) {
                read::enqueue(store, &queues.queries, Query::Probe(link.clone(), page, key));
            }
            if !probes.is_empty() {
                return Some(request);
            }
        }
        RequestBody::Peer(ref ask) if theirs.history_len == ours.history_len => {
            match codec::decode(ask) {
                Ok(PeerRequest::Copy {
                    call,
                    step: step @ (CopyStep::Read { .. } | CopyStep::Trial { .. }),
                }) => {
                    let donation = Donation { link: link.clone(), call, step };
                    queues.donations.offer(donation, 1, donor::MAX_WAITING).ok();
                }
                _ => return Some(request),
            }
        }
        _ => return Some(request),
    }
    None
}

/// Takes the replies that come on the links which this node dials to its peers.
pub fn peer_inbox(store: &Arc<Store>, calls: Arc<Calls>) -> Inbox {
    let store = Arc::downgrade(store);
    Arc::new(move |_, message| {
        let Some(store) = store.upgrade() else { return };
        let Some(reply) = store.bad_frames.check(codec::decode::<Reply>(&message)) else { return };
        // These belong to an offer whose view has been checked, and no cut touches a layer.
        if let ReplyBody::Peer(bytes) = &reply.body
            && let Ok(answer @ (PeerReply::Chunk { call, .. } | PeerReply::Declined { call })) =
                codec::decode(bytes)
        {
            return calls.complete(reply.from, call, answer);
        }
        let weight = message.len() + MESSAGE_OVERHEAD;
        let limit = store.limits.queue_bytes;
        store.events.offer(Event::Reply(reply), weight, limit).ok();
    })
}
