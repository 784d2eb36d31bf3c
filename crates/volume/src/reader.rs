//! The driver for page reads, whose rules are in `protocol::reads`, and for the other questions that
//! any database node may ask of storage.
//!
//! A read has no task or timer of its own. Whoever wants a page queues a request, one thread sends
//! what has gathered (`reader/sender.rs`), and whichever thread receives the answer hands the page to
//! its recipient.

mod from_start;
mod rounds;
mod sender;

use std::sync::{Arc, Weak};

use bytes::Bytes;
use ledgerline_host::{BadFrames, BoxFuture, Counter, Histogram, Host, Instant, Link, Priority};
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::{
    Doubt, PageRequest, Pages, ProbeDepth, ProbeHit, ProbedPages, ReadError, Recipient,
};
use ledgerline_log::{GroupId, Page, PageId, ReadPoint};
use ledgerline_protocol::message::{Refusal, Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::reads::feed::{Map, MapVersion};
use ledgerline_protocol::reads::{Fetched, Finished, Prober, Reads, Wanted};
use ledgerline_protocol::trust::rollback::Revision;
use ledgerline_protocol::{NodeId, codec};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use sender::Sender;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::asker::Asker;
use crate::links::{Links, WeakLinks};

/// Bounds the answers to one question: one for each node asked, and some that the network repeats.
const MAX_ANSWERS: usize = 4096;

#[derive(Clone)]
pub struct Reader(Arc<Shared>);

struct Shared {
    host: Host,
    state: Mutex<State>,
    /// The links to storage nodes. This is never locked together with `state`.
    links: Mutex<Links>,
    wake_sender: Notify,
    bad_frames: BadFrames,
    waits: Histogram,
    probe_waits: Histogram,
    hedges: Counter,
    /// Alive while this node follows a writer.
    asker: Mutex<Weak<Asker>>,
}

struct State {
    reads: Reads,
    /// The sender is waiting for `wake_sender`, and nobody has notified it yet.
    sender_is_idle: bool,
    last_question: u64,
    questions: FxHashMap<u64, mpsc::Sender<(NodeId, ReplyBody)>>,
}

/// A request id that is waiting for answers, for as long as this lives.
pub struct Question {
    reader: Reader,
    pub id: u64,
    pub answers: mpsc::Receiver<(NodeId, ReplyBody)>,
}

impl Drop for Question {
    fn drop(&mut self) {
        self.reader.0.state.lock().questions.remove(&self.id);
    }
}

impl Reader {
    pub fn new(host: Host, zone: String) -> Self {
        Self(Arc::new_cyclic(|shared: &Weak<Shared>| {
            let shared = shared.clone();
            let inbox = move |link: &Link, frame: Bytes| {
                if let Some(shared) = shared.upgrade() {
                    Self(shared).handle_frame(link, &frame);
                }
            };
            let first_id = host.random() >> 16;
            let state = State {
                reads: Reads::new(zone, first_id),
                sender_is_idle: false,
                last_question: first_id,
                questions: FxHashMap::default(),
            };
            let metrics = &host.metrics;
            Shared {
                state: Mutex::new(state),
                links: Mutex::new(Links::new(host.clone(), Arc::new(inbox))),
                asker: Mutex::default(),
                wake_sender: Notify::new(),
                bad_frames: BadFrames::new(&host),
                waits: metrics.histogram("page_read_seconds", "Waits for pages read from storage"),
                probe_waits: metrics.histogram("probe_seconds", "Waits for answers to probes"),
                hedges: metrics
                    .counter("page_read_hedges", "Page reads sent to a further copy when late"),
                host,
            }
        }))
    }

    /// Starts the sender. It has a thread of its own because it sleeps for less than a millisecond.
    pub fn start(&self) {
        let sender = Box::pin(Sender::new(self.clone()).run());
        self.0.host.runtime.spawn_dedicated("page-reads", Priority::Foreground, sender);
    }

    pub fn set_asker(&self, asker: &Arc<Asker>) {
        *self.0.asker.lock() = Arc::downgrade(asker);
    }

    pub fn map(&self) -> Option<Arc<Map>> {
        self.0.state.lock().reads.map().cloned()
    }

    pub fn map_version(&self) -> MapVersion {
        self.map().map(|map| map.version()).unwrap_or_default()
    }

    /// How far the map shows the metadata to have come.
    pub fn revision(&self) -> Revision {
        let of = |map: Arc<Map>| Revision::new(map.epoch, &map.history, map.layout.version);
        self.map().map(of).unwrap_or_default()
    }

    /// Ignores a map older than the one in use.
    pub fn set_map(&self, map: Map) {
        let (map, mut state) = (Arc::new(map), self.0.state.lock());
        if state.reads.map().is_none_or(|known| known.version() <= map.version()) {
            state.reads.handle_map(map.clone());
            self.unlock_and_wake_sender(state);
            self.0.links.lock().prune(&map.layout);
        }
    }

    /// Reserves a request id, so that the replies which bear it come to the returned [`Question`].
    pub fn question(&self) -> Question {
        let (sender, answers) = mpsc::channel(MAX_ANSWERS);
        let mut state = self.0.state.lock();
        state.last_question += 1;
        let id = state.last_question;
        state.questions.insert(id, sender);
        Question { reader: self.clone(), id, answers }
    }

    /// Sends a request to one storage node. Returns false if it surely did not go; true promises
    /// nothing.
    pub fn ask(&self, map: &Map, to: NodeId, body: RequestBody) -> bool {
        self.link(map, to).is_some_and(|link| link.send_soon(encode_request(map, to, body)))
    }

    /// The group's voters, best first.
    pub fn candidates(&self, group: GroupId) -> Vec<NodeId> {
        self.0.state.lock().reads.voters(self.0.host.now(), group)
    }

    pub fn links(&self) -> WeakLinks {
        self.0.links.lock().downgrade()
    }

    fn link(&self, map: &Map, to: NodeId) -> Option<Link> {
        self.0.links.lock().get(&map.layout, to).cloned()
    }

    fn unlock_and_wake_sender(&self, mut state: MutexGuard<'_, State>) {
        if state.sender_is_idle && state.reads.has_queued() {
            state.sender_is_idle = false;
            drop(state);
            self.0.wake_sender.notify_one();
        }
    }

    fn handle_loss(&self, node: NodeId) {
        let mut state = self.0.state.lock();
        state.reads.handle_loss(self.0.host.now(), node);
        self.unlock_and_wake_sender(state);
    }

    /// Takes in one reply from a storage node, on whichever thread read it.
    fn handle_frame(&self, link: &Link, frame: &[u8]) {
        let Some(Reply { from, body, .. }) = self.0.bad_frames.check(codec::decode(frame)) else {
            return;
        };
        match body {
            ReplyBody::Page { id, page } => {
                let unpack = |bytes: Bytes| Page::unpack(&bytes).map_err(|_| Refusal::TryAnother);
                self.handle_answers(from, [(id, page.and_then(unpack).map(Fetched::Page))]);
            }
            ReplyBody::Absent(absent) => self.handle_filtered(from, absent, Vec::new()),
            ReplyBody::Filtered { absent, doubts } => self.handle_filtered(from, absent, doubts),
            ReplyBody::Changes { id, .. }
            | ReplyBody::Hearing { id, .. }
            | ReplyBody::PageFrom { id, .. } => {
                let waiting = self.0.state.lock().questions.get(&id).cloned();
                if let Some(waiting) = waiting {
                    let _ = waiting.try_send((from, body));
                }
            }
            ReplyBody::Behind => {
                if let Some(map) = self.map() {
                    link.send(encode_request(&map, from, RequestBody::Learn(map.history.clone())));
                }
                self.handle_loss(from);
            }
            _ => {}
        }
    }

    fn handle_filtered(&self, from: NodeId, absent: Vec<u64>, doubts: Vec<(u64, Doubt)>) {
        let absent = absent.into_iter().map(|id| (id, Ok(Fetched::Absent)));
        let doubts = doubts.into_iter().map(|(id, doubt)| (id, Ok(Fetched::Maybe(doubt))));
        self.handle_answers(from, doubts.chain(absent));
    }

    /// Gives answers to the state machine, and delivers the requests that they end. The recipients
    /// run on this thread, after the lock has been released.
    fn handle_answers(
        &self,
        from: NodeId,
        answers: impl IntoIterator<Item = (u64, Result<Fetched, Refusal>)>,
    ) {
        let (now, mut state) = (self.0.host.now(), self.0.state.lock());
        let handle = |(id, answer)| state.reads.handle_answer(now, from, id, answer);
        let finished: Vec<_> = answers.into_iter().filter_map(handle).collect();
        self.unlock_and_wake_sender(state);
        for finished in finished {
            self.deliver(finished);
        }
    }

    fn deliver(&self, finished: Finished) {
        let waits = match finished.request {
            Wanted::Page(_) => &self.0.waits,
            Wanted::Probes { .. } => &self.0.probe_waits,
        };
        if finished.outcome.is_ok() {
            waits.observe_many(finished.waited, finished.request.reads() as u64);
        }
        finished.deliver();
    }

    /// Queues a page read or some probes for the sender's thread.
    fn enqueue(&self, request: Wanted) {
        let (now, mut state) = (self.0.host.now(), self.0.state.lock());
        state.reads.handle_request(now, request);
        self.unlock_and_wake_sender(state);
    }
}

fn encode_request(map: &Map, to: NodeId, body: RequestBody) -> Bytes {
    codec::encode(&Request { to, view: map.history.view(map.epoch), body })
}

/// A future that waits for a page, or for the answers to some probes.
struct Awaited<T>(oneshot::Sender<Result<T, ReadError>>);

impl Prober for Awaited<ProbedPages> {
    fn is_waiting(&self) -> bool {
        !self.0.is_closed()
    }

    fn receive(self: Box<Self>, outcome: Result<ProbedPages, ReadError>) {
        _ = self.0.send(outcome);
    }
}

impl Recipient for Awaited<Page> {
    fn is_waiting(&self) -> bool {
        !self.0.is_closed()
    }

    fn receive(self: Box<Self>, outcome: Result<Page, ReadError>) {
        _ = self.0.send(outcome);
    }
}

impl Pages for Reader {
    fn read(&self, page: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (sender, outcome) = oneshot::channel();
        let recipient = Box::new(Awaited(sender));
        self.enqueue(Wanted::Page(PageRequest { page, at, is_urgent: false, recipient }));
        Box::pin(async { outcome.await.unwrap_or(Err(ReadError::Abandoned)) })
    }

    fn probe(
        &self,
        page: PageId,
        key: KeyHash,
        at: ReadPoint,
    ) -> BoxFuture<'static, Result<Option<Page>, ReadError>> {
        let hits = self.probe_all(vec![(page, key)], at, ProbeDepth::Leaf);
        Box::pin(async {
            Ok(hits.await?.pop().map(|(_, hit)| match hit {
                ProbeHit::Leaf(page) => page,
                ProbeHit::Maybe(_) => unreachable!("only a probe of a filter is left in doubt"),
            }))
        })
    }

    fn probe_all(
        &self,
        keys: Vec<(PageId, KeyHash)>,
        at: ReadPoint,
        depth: ProbeDepth,
    ) -> BoxFuture<'static, Result<ProbedPages, ReadError>> {
        let depth = if self.0.host.wire.is_at_least(13) { depth } else { ProbeDepth::Leaf };
        let (sender, outcome) = oneshot::channel();
        if keys.is_empty() {
            _ = sender.send(Ok(Vec::new()));
        } else {
            self.enqueue(Wanted::Probes { keys, depth, at, prober: Box::new(Awaited(sender)) });
        }
        Box::pin(async { outcome.await.unwrap_or(Err(ReadError::Abandoned)) })
    }

    fn read_from(
        &self,
        page: PageId,
        at: ReadPoint,
        start: &Page,
    ) -> BoxFuture<'static, Result<Page, ReadError>> {
        Box::pin(from_start::read(self.clone(), page, at, start.pack(Bytes::copy_from_slice)))
    }

    fn request(&self, _: &Host, request: PageRequest) {
        self.enqueue(Wanted::Page(request));
    }

    fn hasten_freshness(&self, arrived: Instant) {
        let asker = self.0.asker.lock().upgrade();
        if let Some(asker) = asker {
            asker.handle_request(arrived);
        }
    }
}
