//! A client of the volume in the engine's place. It writes to any page in any pattern, which no
//! B+tree would, and reads at old points; scripts use it to choose each batch's groups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::page::{CAPACITY, Cell, sample_change};
use ledgerline_log::port::{Compute, Log, Pages, ReadError};
use ledgerline_log::{Lsn, Page, PageId, ReadPoint, Record};
use ledgerline_simhost::Rng;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cluster::World;
use crate::plan::Load;

/// The load keeps to this many batches in flight, as the engine keeps to its bound (R3).
const MAX_IN_FLIGHT: u64 = 12;
const MAX_RECORD_BYTES: usize = 3000;
const MAX_BATCH_BYTES: u64 = 40_000;
/// The volume grows by this many pages with each batch, up to the plan's number.
const PAGES_PER_BATCH: u64 = 4;
const MAX_OLD_POINTS: usize = 12;

pub struct PageClient {
    world: Arc<World>,
    pages: Arc<dyn Pages>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Durable.
    point: Option<ReadPoint>,
    term: Option<Term>,
}

struct Term {
    log: Arc<dyn Log>,
    next: Lsn,
    in_flight: u64,
    /// How full each page is that this term has written.
    used: BTreeMap<PageId, usize>,
    draining: bool,
    drained: Option<oneshot::Sender<()>>,
}

impl PageClient {
    pub(crate) fn start(world: &Arc<World>, host: &Host, pages: Arc<dyn Pages>) -> Arc<Self> {
        let client = Arc::new(Self { world: world.clone(), pages, state: Mutex::default() });
        if let Load::Pages(count) = world.plan.load {
            host.spawn(client.clone().keep_writing(count));
            host.spawn(client.clone().keep_reading(count));
            if world.plan.edition >= 5 {
                host.spawn(client.clone().keep_reporting(count));
            }
        }
        client
    }

    pub fn point(&self) -> Option<ReadPoint> {
        self.state.lock().point.clone()
    }

    /// Whether an engine on this node would refuse inserts because the volume cannot grow.
    pub fn has_outgrown_groups(&self) -> bool {
        self.state.lock().term.as_ref().is_some_and(|term| term.log.has_outgrown_groups())
    }

    /// The interval that an engine on this node would keep between batches.
    pub fn pace(&self) -> Duration {
        self.state.lock().term.as_ref().map(|term| term.log.pace()).unwrap_or_default()
    }

    /// Ships a batch that adds a cell of about `bytes` to each page. `None` if not the writer.
    pub fn append(&self, pages: impl IntoIterator<Item = u64>, bytes: usize) -> Option<Lsn> {
        let mut state = self.state.lock();
        let term = state.term.as_mut().filter(|term| !term.draining)?;
        let lsn = term.next;
        let mut rng = Rng::new(lsn.0);
        let mut change = |page: PageId| {
            let payload: Vec<u8> =
                (0..bytes.div_ceil(8)).flat_map(|_| rng.next_u64().to_le_bytes()).collect();
            let at_cut = || self.world.referee().log.latest_page(page).map(Page::used);
            let used = term.used.entry(page).or_insert_with(|| at_cut().unwrap_or(CAPACITY));
            let size = Cell::new(&[], &payload).size();
            let afresh = *used + size > CAPACITY;
            *used = if afresh { size } else { *used + size };
            sample_change(afresh, &payload)
        };
        let pages: BTreeSet<_> = pages.into_iter().map(PageId).collect();
        let changes: Vec<_> = pages.into_iter().map(|page| (page, change(page))).collect();
        let records: Vec<_> =
            changes.iter().map(|(page, change)| Record { page: *page, change }).collect();
        term.log.append(lsn, &records);
        term.next = lsn.next();
        term.in_flight += 1;
        Some(lsn)
    }

    /// The referee checks the page on its way.
    pub async fn read(&self, page: u64, at: ReadPoint) -> Result<Page, ReadError> {
        self.pages.read(PageId(page), at).await
    }

    fn pages_in_use(&self, limit: u64) -> u64 {
        let batches = self.world.referee().log.settled_batches() as u64;
        limit.min(u64::from(self.world.plan.groups) + batches * PAGES_PER_BATCH)
    }

    async fn keep_writing(self: Arc<Self>, limit: u64) {
        let mut rng = self.world.sim.rng();
        // All that is in flight must fit well within a journal.
        let batch_bytes =
            MAX_BATCH_BYTES.min(self.world.plan.limits.journal_bytes / 3 / MAX_IN_FLIGHT) as usize;
        loop {
            self.world.workloads.think(&self.world, &mut rng, 4).await;
            if self.state.lock().term.as_ref().is_some_and(|term| term.in_flight < MAX_IN_FLIGHT) {
                let in_use = self.pages_in_use(limit);
                let records = *rng.pick(&[1, 1, 2, 3, 8, self.world.plan.groups as usize]);
                let bytes = MAX_RECORD_BYTES.min(batch_bytes / records) >> rng.below(9);
                self.append((0..records).map(|_| rng.range(0..in_use)), bytes);
            }
        }
    }

    async fn keep_reading(self: Arc<Self>, limit: u64) {
        let (mut rng, mut old) = (self.world.sim.rng(), None);
        loop {
            self.world.workloads.think(&self.world, &mut rng, 1).await;
            if old.is_none() || rng.chance(0.1) {
                old = self.point();
            }
            if let Some(at) = if rng.chance(0.5) { old.clone() } else { self.point() } {
                _ = self.read(rng.range(0..self.pages_in_use(limit)), at).await;
            }
        }
    }

    /// Holds some points for long, and goes on reading at those that it has let go. Storage may then
    /// refuse, but the referee checks every page that it gives.
    async fn keep_reporting(self: Arc<Self>, limit: u64) {
        let (mut rng, mut points) = (self.world.sim.rng(), Vec::new());
        loop {
            self.world.workloads.think(&self.world, &mut rng, 1).await;
            if let Some(point) = self.point().filter(|_| rng.chance(0.5)) {
                // The volume does not know of a point that is a copy.
                let is_held = rng.chance(0.3);
                points.push(if is_held { point } else { ReadPoint(Arc::new((*point.0).clone())) });
            }
            if !points.is_empty() {
                let at = rng.pick(&points).clone();
                _ = self.read(rng.range(0..self.pages_in_use(limit)), at).await;
            }
            if points.len() > MAX_OLD_POINTS {
                points.swap_remove(rng.below(points.len()));
            }
        }
    }
}

impl Compute for PageClient {
    fn skip(&self, to: ReadPoint, _: Option<&[PageId]>) {
        self.state.lock().point = Some(to);
    }

    fn follow(&self, to: ReadPoint, _: &[Record<'_>]) {
        self.state.lock().point = Some(to);
    }

    fn fresh(&self, _: Instant) {}

    fn lead(&self, log: Arc<dyn Log>, first: Lsn) {
        let used = BTreeMap::new();
        self.state.lock().term =
            Some(Term { log, next: first, in_flight: 0, used, draining: false, drained: None });
    }

    fn durable(&self, point: ReadPoint) {
        let mut state = self.state.lock();
        let term = state.term.as_mut().expect("only a writer is told of durable points");
        term.in_flight = term.next.0 - 1 - point.lsn().0;
        if term.in_flight == 0 {
            term.drained = None;
        }
        state.point = Some(point);
    }

    fn leased(&self, _: Instant) {}

    fn drain(&self) -> BoxFuture<'static, ()> {
        let (drained, done) = oneshot::channel();
        if let Some(term) = &mut self.state.lock().term {
            term.draining = true;
            term.drained = (term.in_flight > 0).then_some(drained);
        }
        Box::pin(async move { _ = done.await })
    }

    fn retire(&self) -> Option<ReadPoint> {
        self.depose();
        None
    }

    fn settle_last_reads(&self, _: bool) {}

    fn depose(&self) {
        *self.state.lock() = State::default();
    }
}
