//! The driver for page reads, whose rules are in `protocol::reads`, and for the other questions that
//! any database node may ask of storage.
//!
//! A read has no task or timer of its own. Whoever wants a page queues a request; one thread sends
//! what has gathered, in one system call for each storage node; and the link that receives the
//! answer hands the page to its recipient.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{BadFrames, BoxFuture, Counter, Histogram, Host, Link, Priority};
use ledgerline_log::port::{PageRequest, Pages, ReadError, Recipient};
use ledgerline_log::{GroupId, Page, PageId, ReadPoint};
use ledgerline_protocol::feed::{Map, MapVersion};
use ledgerline_protocol::message::{Answer, Ask, ReadPage, Refusal, Reply, Request};
use ledgerline_protocol::reads::{Actions, Finished, Reads};
use ledgerline_protocol::{NodeId, codec};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::links::Links;

/// System calls and wake-ups are most of a read's cost, at both ends. So the more reads are pending,
/// the longer the sender lets requests gather, while a few clients are not held up at all.
const LINGER_PER_READ: Duration = Duration::from_micros(10);
const LINGERING_READS: std::ops::RangeInclusive<usize> = 8..=25;
/// Answers to one question: one for each node asked, and some that the network repeats.
const MAX_ANSWERS: usize = 4096;

#[derive(Clone)]
pub struct Reader(Arc<Shared>);

struct Shared {
    host: Host,
    state: Mutex<State>,
    /// Never locked together with `state`.
    links: Mutex<Links>,
    wake_sender: Notify,
    waits: Histogram,
    hedges: Counter,
}

struct State {
    reads: Reads,
    /// The sender is waiting for `wake_sender`, and nobody has notified it yet.
    sender_is_idle: bool,
    last_question: u64,
    questions: FxHashMap<u64, mpsc::Sender<(NodeId, Answer)>>,
}

/// A request id that is waiting for answers, for as long as this lives.
pub struct Question {
    reader: Reader,
    pub id: u64,
    pub answers: mpsc::Receiver<(NodeId, Answer)>,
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
            let bad_frames = BadFrames::new(&host);
            let inbox = move |link: &Link, frame: Bytes| {
                if let Some(shared) = shared.upgrade()
                    && let Some(reply) = bad_frames.check(codec::decode(&frame))
                {
                    Self(shared).handle_reply(link, reply);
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
                wake_sender: Notify::new(),
                waits: metrics.histogram("page_read_seconds", "Waits for pages read from storage"),
                hedges: metrics
                    .counter("page_read_hedges", "Page reads sent to a further copy when late"),
                host,
            }
        }))
    }

    /// Starts the sender. It has a thread of its own because it sleeps for less than a millisecond.
    pub fn start(&self) {
        let sender = Box::pin(self.clone().send_forever());
        self.0.host.runtime.spawn_dedicated("page-reads", Priority::Foreground, sender);
    }

    pub fn map(&self) -> Option<Arc<Map>> {
        self.0.state.lock().reads.map().cloned()
    }

    pub fn map_version(&self) -> MapVersion {
        self.map().map(|map| map.version()).unwrap_or_default()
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

    pub fn question(&self) -> Question {
        let (sender, answers) = mpsc::channel(MAX_ANSWERS);
        let mut state = self.0.state.lock();
        state.last_question += 1;
        let id = state.last_question;
        state.questions.insert(id, sender);
        Question { reader: self.clone(), id, answers }
    }

    /// False if the request surely did not go.
    pub fn ask(&self, map: &Map, to: NodeId, body: Ask) -> bool {
        self.link(map, to).is_some_and(|link| link.send_soon(encode_request(map, to, body)))
    }

    /// The group's voters, best first.
    pub fn candidates(&self, group: GroupId) -> Vec<NodeId> {
        self.0.state.lock().reads.voters(self.0.host.now(), group)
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

    async fn send_forever(self) {
        let Shared { host, state, wake_sender, hedges, .. } = &*self.0;
        let (mut actions, mut frames) = (Actions::default(), Vec::new());
        loop {
            let (map, next_poll, linger) = {
                let mut state = state.lock();
                let next_poll = state.reads.poll(host.now(), &mut actions);
                let linger = linger(state.reads.pending()).filter(|_| !actions.sends.is_empty());
                state.sender_is_idle = linger.is_none();
                (state.reads.map().cloned(), next_poll, linger)
            };
            if let Some(map) = map {
                self.send(&map, &mut actions.sends, &mut frames);
            }
            hedges.inc_by(std::mem::take(&mut actions.hedges));
            actions.finished.drain(..).for_each(|finished| self.deliver(finished));
            match (linger, next_poll) {
                (Some(linger), _) => host.sleep(linger).await,
                (None, Some(at)) => {
                    host.timeout(at.since(host.now()), wake_sender.notified()).await;
                }
                (None, None) => wake_sender.notified().await,
            }
        }
    }

    /// Empties `sends`. `frames` is only room to work in.
    fn send(&self, map: &Map, sends: &mut Vec<(NodeId, ReadPage)>, frames: &mut Vec<Bytes>) {
        sends.sort_by_key(|&(node, _)| node);
        for reads in sends.chunk_by(|a, b| a.0 == b.0) {
            let node = reads[0].0;
            let Some(link) = self.link(map, node).filter(|link| !link.is_broken()) else {
                self.handle_loss(node);
                continue;
            };
            let encode = |&(_, read): &(_, _)| encode_request(map, node, Ask::ReadPage(read));
            frames.extend(reads.iter().map(encode));
            link.send_all(frames);
            frames.clear();
        }
        sends.clear();
    }

    fn handle_loss(&self, node: NodeId) {
        let mut state = self.0.state.lock();
        state.reads.handle_loss(self.0.host.now(), node);
        self.unlock_and_wake_sender(state);
    }

    fn handle_reply(&self, link: &Link, Reply { from, body, .. }: Reply) {
        match body {
            Answer::Page { id, page } => self.handle_page(from, id, page),
            Answer::Changes { id, .. } | Answer::Hearing { id, .. } => {
                let waiting = self.0.state.lock().questions.get(&id).cloned();
                if let Some(waiting) = waiting {
                    let _ = waiting.try_send((from, body));
                }
            }
            Answer::Behind => {
                if let Some(map) = self.map() {
                    link.send(encode_request(&map, from, Ask::Learn(map.history.clone())));
                }
                self.handle_loss(from);
            }
            _ => {}
        }
    }

    fn handle_page(&self, from: NodeId, id: u64, packed: Result<Bytes, Refusal>) {
        let page = packed.and_then(|bytes| Page::unpack(&bytes).map_err(|_| Refusal::TryAnother));
        let (now, mut state) = (self.0.host.now(), self.0.state.lock());
        let finished = state.reads.handle_answer(now, from, id, page);
        self.unlock_and_wake_sender(state);
        if let Some(finished) = finished {
            self.deliver(finished);
        }
    }

    fn deliver(&self, Finished { request, outcome, waited }: Finished) {
        if outcome.is_ok() {
            self.0.waits.observe(waited);
        }
        request.recipient.receive(outcome);
    }

    fn enqueue(&self, request: PageRequest) {
        let (now, mut state) = (self.0.host.now(), self.0.state.lock());
        state.reads.handle_request(now, request);
        self.unlock_and_wake_sender(state);
    }
}

/// How long to let requests gather after some have been sent.
fn linger(pending_reads: usize) -> Option<Duration> {
    let (&least, &most) = (LINGERING_READS.start(), LINGERING_READS.end());
    (pending_reads >= least).then(|| LINGER_PER_READ * pending_reads.min(most) as u32)
}

fn encode_request(map: &Map, to: NodeId, body: Ask) -> Bytes {
    codec::encode(&Request { to, view: map.history.view(map.epoch), body })
}

/// A future that waits for a page.
struct Awaited(oneshot::Sender<Result<Page, ReadError>>);

impl Recipient for Awaited {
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
        self.enqueue(PageRequest { page, at, is_urgent: false, recipient });
        Box::pin(async { outcome.await.unwrap_or(Err(ReadError::Abandoned)) })
    }

    fn request(&self, _: &Host, request: PageRequest) {
        self.enqueue(request);
    }
}
