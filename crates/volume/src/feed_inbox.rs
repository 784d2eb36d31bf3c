//! Where the feed comes in, from the writer or from a neighbour. This runs on the network's task,
//! so that batches are passed on without waiting for those before them to be applied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_host::{Counter, Host, Link, MAX_MESSAGE_BYTES};
use ledgerline_log::Lsn;
use ledgerline_protocol::codec;
use ledgerline_protocol::message::Shipment;
use ledgerline_protocol::reads::feed::{Call, MAX_NEIGHBOURS, Notice};
use parking_lot::Mutex;

/// Bounds the feed that is waiting to be applied. What does not fit is asked for again.
const MAX_QUEUED_BYTES: usize = MAX_MESSAGE_BYTES;

/// A notice, which counts against the bound until it is dropped.
pub struct Delivery {
    pub notice: Result<Notice, codec::DecodeError>,
    /// Its bytes, with those of the notices ahead of it that have yet to be handled.
    pub backlog_bytes: usize,
    room: Room,
}

impl Delivery {
    /// Whether every earlier notice had been handled when this one came.
    pub fn is_first(&self) -> bool {
        self.backlog_bytes == self.room.bytes
    }
}

struct Room {
    bytes: usize,
    queued_bytes: Arc<AtomicUsize>,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.queued_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// Takes the feed of one claim's leader.
pub struct FeedInbox {
    host: Host,
    claim: u64,
    deliver: Box<dyn Fn(Delivery) + Send + Sync>,
    queued_bytes: Arc<AtomicUsize>,
    /// The latest batch that has been queued.
    received: Mutex<Option<Lsn>>,
    /// The links to the replicas that the last batches were passed on to, by address.
    neighbours: Mutex<BTreeMap<String, Link>>,
    passed_on: Counter,
}

impl FeedInbox {
    pub fn new(host: Host, claim: u64, deliver: impl Fn(Delivery) + Send + Sync + 'static) -> Self {
        let passed_on = host.metrics.counter("feed_passed_on", "Messages sent to other replicas");
        let (queued_bytes, received, neighbours) = Default::default();
        let deliver = Box::new(deliver);
        Self { host, claim, deliver, queued_bytes, received, neighbours, passed_on }
    }

    /// Whether some notice has been queued and not yet handled.
    pub fn has_backlog(&self) -> bool {
        self.queued_bytes.load(Relaxed) > 0
    }

    pub fn received(&self) -> Option<Lsn> {
        *self.received.lock()
    }

    pub fn receive_from_writer(&self, frame: &[u8]) {
        let notice = codec::decode(frame);
        if let Ok(Notice::Batches { batches, pass_to }) = &notice
            && !pass_to.is_empty()
        {
            self.pass_on(batches, pass_to);
        }
        self.queue(notice, frame.len());
    }

    /// Queues batches that a neighbour passed on, unless they are of another claim, which may be
    /// another volume's.
    pub fn receive_from_neighbour(&self, claim: u64, batches: Vec<Shipment>, bytes: usize) {
        if claim == self.claim {
            self.queue(Ok(Notice::Batches { batches, pass_to: Vec::new() }), bytes);
        }
    }

    fn queue(&self, notice: Result<Notice, codec::DecodeError>, bytes: usize) {
        if self.queued_bytes.load(Relaxed) < MAX_QUEUED_BYTES {
            let backlog_bytes = bytes + self.queued_bytes.fetch_add(bytes, Relaxed);
            if let Ok(Notice::Batches { batches, .. }) = &notice {
                let mut received = self.received.lock();
                *received = batches.last().map(|batch| batch.header.lsn).max(*received);
            }
            let room = Room { bytes, queued_bytes: self.queued_bytes.clone() };
            (self.deliver)(Delivery { notice, backlog_bytes, room });
        }
    }

    fn pass_on(&self, batches: &[Shipment], addresses: &[String]) {
        let frame = codec::encode(&Call::PassedOn { claim: self.claim, batches: batches.to_vec() });
        let mut neighbours = self.neighbours.lock();
        neighbours.retain(|address, _| addresses.contains(address));
        for address in addresses.iter().take(MAX_NEIGHBOURS) {
            let dial = || self.host.network.dial(address, Arc::new(|_, _| {}));
            neighbours.entry(address.clone()).or_insert_with(dial).send(frame.clone());
            self.passed_on.inc();
        }
    }
}
