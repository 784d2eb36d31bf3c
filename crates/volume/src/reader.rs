//! Page reads (R6): from one segment, the nearest fast one, and hedged to another when it is late.
//!
//! No quorum is needed. The request names the group's last slice at the read point, and a segment
//! that is complete up to there has exactly the page that is wanted.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{BadFrames, BoxFuture, Counter, Histogram, Host, Instant, Link};
use ledgerline_log::port::{Pages, ReadError};
use ledgerline_log::{GroupId, Lsn, Page, PageId, ReadPoint};
use ledgerline_protocol::feed::{Map, MapVersion};
use ledgerline_protocol::message::{Answer, Ask, ReadPage, Refusal, Reply, Request};
use ledgerline_protocol::placement::scramble;
use ledgerline_protocol::{NodeId, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use crate::links::Links;

/// After this long with no copy answering, the statement fails rather than hangs.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// A second copy is asked after this many usual answer times, within the bounds below.
const HEDGE_FACTOR: u32 = 3;
const LEAST_HEDGE: Duration = Duration::from_millis(2);
const MOST_HEDGE: Duration = Duration::from_millis(100);
/// The pause once all six copies have been asked.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A node that let a read down is asked last for this long, and then given another chance.
const DISFAVOUR: Duration = Duration::from_millis(500);
/// Answers to one question: one for each node asked, and some that the network repeats.
const MAX_ANSWERS: usize = 4096;

#[derive(Clone)]
pub struct Reader(Arc<Shared>);

struct Shared {
    host: Host,
    zone: String,
    state: Mutex<State>,
    waits: Histogram,
    hedges: Counter,
}

struct State {
    map: Option<Arc<Map>>,
    links: Links,
    next_id: u64,
    questions: FxHashMap<u64, mpsc::Sender<(NodeId, Answer)>>,
    disfavoured_until: FxHashMap<NodeId, Instant>,
    usual_wait: Duration,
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
            let state = State {
                map: None,
                links: Links::new(host.clone(), Arc::new(inbox)),
                next_id: host.random() >> 16,
                questions: FxHashMap::default(),
                disfavoured_until: FxHashMap::default(),
                usual_wait: LEAST_HEDGE,
            };
            let waits =
                host.metrics.histogram("page_read_seconds", "Waits for pages read from storage");
            let hedges = host
                .metrics
                .counter("page_read_hedges", "Page reads sent to a further copy when late");
            Shared { host, zone, state: Mutex::new(state), waits, hedges }
        }))
    }

    pub fn map(&self) -> Option<Arc<Map>> {
        self.0.state.lock().map.clone()
    }

    pub fn map_version(&self) -> MapVersion {
        self.map().map(|map| map.version()).unwrap_or_default()
    }

    /// Ignores a map older than the one in use.
    pub fn set_map(&self, map: Map) {
        let mut state = self.0.state.lock();
        if state.map.as_ref().is_none_or(|known| known.version() <= map.version()) {
            state.links.prune(&map.layout);
            state.disfavoured_until.retain(|node, _| map.layout.nodes.contains_key(node));
            state.map = Some(Arc::new(map));
        }
    }

    pub fn question(&self) -> Question {
        let (sender, answers) = mpsc::channel(MAX_ANSWERS);
        let mut state = self.0.state.lock();
        state.next_id += 1;
        let id = state.next_id;
        state.questions.insert(id, sender);
        Question { reader: self.clone(), id, answers }
    }

    /// False if the request surely did not go.
    pub fn ask(&self, map: &Map, to: NodeId, body: Ask) -> bool {
        let link = self.0.state.lock().links.get(&map.layout, to).cloned();
        link.is_some_and(|link| link.send_soon(request(map, to, body)))
    }

    fn handle_reply(&self, link: &Link, Reply { from, body, .. }: Reply) {
        match body {
            Answer::Page { id, .. } | Answer::Changes { id, .. } | Answer::Hearing { id, .. } => {
                let waiting = self.0.state.lock().questions.get(&id).cloned();
                if let Some(waiting) = waiting {
                    let _ = waiting.try_send((from, body));
                }
            }
            Answer::Behind => {
                if let Some(map) = self.map() {
                    link.send(request(&map, from, Ask::Learn(map.history.clone())));
                }
            }
            _ => {}
        }
    }

    /// The group's voters, best first. Among equals the choice goes by group, so that each
    /// segment's files are warm in one node's memory rather than in two.
    pub fn candidates(&self, map: &Map, group: GroupId) -> Vec<NodeId> {
        let seats = map.layout.groups.get(group.index()).into_iter().flatten();
        let mut nodes: Vec<NodeId> = seats.map(|seat| seat.voter.node).collect();
        let (now, state) = (self.0.host.now(), self.0.state.lock());
        nodes.sort_by_cached_key(|node| {
            let disfavoured = state.disfavoured_until.get(node).is_some_and(|&until| now < until);
            let far = map.layout.nodes.get(node).is_none_or(|node| node.zone != self.0.zone);
            (disfavoured, far, scramble(*node, group.0.into()))
        });
        nodes
    }

    fn disfavour(&self, node: NodeId) {
        self.0.state.lock().disfavoured_until.insert(node, self.0.host.now() + DISFAVOUR);
    }

    async fn read_page(self, page: PageId, at: ReadPoint) -> Result<Page, ReadError> {
        let host = &self.0.host;
        let (started, mut question) = (host.now(), self.question());
        let mut group = GroupId(0);
        while host.now().since(started) < READ_TIMEOUT {
            if let Some(map) = self.map() {
                group = map.layout.geometry.group_of(page);
                let read = ReadPage { id: question.id, group, page, upto: at.0.of(group) };
                if read.upto == Lsn::ZERO {
                    return Ok(Page::zeroed());
                }
                if let Some(outcome) = self.try_each_copy(&map, read, &mut question).await {
                    let wait = host.now().since(started);
                    self.0.waits.observe(wait);
                    let mut state = self.0.state.lock();
                    state.usual_wait = (state.usual_wait * 63 + wait.min(MOST_HEDGE)) / 64;
                    return outcome;
                }
            }
            host.sleep(RETRY_PAUSE).await;
        }
        Err(ReadError::Unavailable(group))
    }

    async fn try_each_copy(
        &self,
        map: &Map,
        read: ReadPage,
        question: &mut Question,
    ) -> Option<Result<Page, ReadError>> {
        let mut patience =
            (self.0.state.lock().usual_wait * HEDGE_FACTOR).clamp(LEAST_HEDGE, MOST_HEDGE);
        let (mut too_old, mut late) = (false, Vec::new());
        for node in self.candidates(map, read.group) {
            if !self.ask(map, node, Ask::ReadPage(read)) {
                self.disfavour(node);
                continue;
            }
            loop {
                match self.0.host.timeout(patience, question.answers.recv()).await.flatten() {
                    Some((from, Answer::Page { page: Ok(bytes), .. })) => {
                        let Some(page) =
                            Page::unpack(&bytes).ok().filter(|page| page.lsn() <= read.upto)
                        else {
                            break;
                        };
                        // Only being overtaken counts: when all are late, the delay is probably ours.
                        late.into_iter()
                            .take_while(|&slow| slow != from)
                            .for_each(|slow| self.disfavour(slow));
                        return Some(Ok(page));
                    }
                    Some((from, answer)) => {
                        too_old |=
                            matches!(answer, Answer::Page { page: Err(Refusal::TooOld), .. });
                        if from == node {
                            break;
                        }
                    }
                    None => {
                        self.0.hedges.inc();
                        late.push(node);
                        patience = MOST_HEDGE.min(patience * 2);
                        break;
                    }
                }
            }
        }
        too_old.then_some(Err(ReadError::TooOld))
    }
}

fn request(map: &Map, to: NodeId, body: Ask) -> Bytes {
    codec::encode(&Request { to, view: map.history.view(map.epoch), body })
}

impl Pages for Reader {
    fn read(&self, page: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        Box::pin(self.clone().read_page(page, at))
    }
}
