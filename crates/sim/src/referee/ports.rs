//! Stands between one node's engine and its volume, passing every call on and checking it.
//!
//! A method that a wrapper left to its default would hide the volume's answer, so a lint demands them all.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::{
    Compute, LEASE, Log, PageRequest, Pages, ProbeDepth, ProbeHit, ProbedPages, ReadError,
    Recipient, Room,
};
use ledgerline_log::{Epoch, Lsn, Page, PageId, ReadPoint, Record};
use ledgerline_simhost::Machine;
use parking_lot::Mutex;

use crate::cluster::World;
use crate::events::Moment;

/// The allowance for rounding in the conversion of a clock's readings to true time.
const ROUNDING: Duration = Duration::from_nanos(10);

pub struct WatchedPages {
    pub world: Arc<World>,
    pub inner: Arc<dyn Pages>,
}

#[deny(clippy::missing_trait_methods)]
impl Pages for WatchedPages {
    fn read(&self, id: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let watch = WatchedRead::begin(&self.world, id, at.lsn());
        let read = self.inner.read(id, at);
        Box::pin(async move {
            let outcome = read.await;
            watch.check(&outcome);
            outcome
        })
    }

    fn probe(
        &self,
        id: PageId,
        key: KeyHash,
        at: ReadPoint,
    ) -> BoxFuture<'static, Result<Option<Page>, ReadError>> {
        let watch = WatchedRead::begin(&self.world, id, at.lsn());
        let probe = self.inner.probe(id, key, at);
        Box::pin(async move {
            let outcome = probe.await;
            if let Ok(page) = &outcome {
                watch.check_probe(key, page.as_ref());
            }
            outcome
        })
    }

    fn probe_all(
        &self,
        keys: Vec<(PageId, KeyHash)>,
        at: ReadPoint,
        depth: ProbeDepth,
    ) -> BoxFuture<'static, Result<ProbedPages, ReadError>> {
        let watch = |&(id, key)| (WatchedRead::begin(&self.world, id, at.lsn()), key);
        let watches: Vec<_> = keys.iter().map(watch).collect();
        let probes = self.inner.probe_all(keys, at, depth);
        Box::pin(async move {
            let pages = probes.await?;
            for (place, (watch, key)) in watches.iter().enumerate() {
                match pages.iter().find(|(asked, _)| *asked == place) {
                    None => watch.check_probe(*key, None),
                    Some((_, ProbeHit::Leaf(page))) => watch.check_probe(*key, Some(page)),
                    Some((_, ProbeHit::Maybe(_))) => {
                        watch.world.events.count("probes left in doubt");
                    }
                }
                watch.world.events.count("checked: keys that were probed together");
            }
            Ok(pages)
        })
    }

    fn request(&self, host: &Host, request: PageRequest) {
        let watch = WatchedRead::begin(&self.world, request.page, request.at.lsn());
        let recipient = Box::new(WatchedRecipient { watch, inner: request.recipient });
        self.inner.request(host, PageRequest { recipient, ..request });
    }

    fn read_from(
        &self,
        page: PageId,
        at: ReadPoint,
        start: &Page,
    ) -> BoxFuture<'static, Result<Page, ReadError>> {
        self.inner.read_from(page, at, start)
    }

    fn check_stored(
        &self,
        page: PageId,
        at: ReadPoint,
    ) -> BoxFuture<'static, Result<(), ReadError>> {
        self.inner.check_stored(page, at)
    }

    fn inherited_upto(&self, at: ReadPoint) -> BoxFuture<'static, Result<Lsn, ReadError>> {
        self.inner.inherited_upto(at)
    }

    fn hasten_freshness(&self, arrived: Instant) {
        self.inner.hasten_freshness(arrived);
    }
}

struct WatchedRead {
    world: Arc<World>,
    id: PageId,
    lsn: Lsn,
}

impl WatchedRead {
    fn begin(world: &Arc<World>, id: PageId, lsn: Lsn) -> Self {
        ensure!(
            world.referee().log.is_settled(lsn),
            PageBytes,
            "a read at {lsn}, which is not durable"
        );
        Self { world: world.clone(), id, lsn }
    }

    fn check_probe(&self, key: KeyHash, page: Option<&Page>) {
        if let Some(page) = page {
            self.world.events.count("checked: pages that answered a probe");
            self.check(&Ok(page.clone()));
        } else {
            self.world.referee().log.check_absent(self.id, self.lsn, key);
            self.world.events.count("checked: keys that storage proved absent");
        }
    }

    fn check(&self, outcome: &Result<Page, ReadError>) {
        self.world.events.count(match outcome {
            Ok(page) => {
                self.world.referee().log.check_page(self.id, self.lsn, page);
                "checked: pages read"
            }
            Err(ReadError::TooOld) => "page read: too old",
            Err(ReadError::Unavailable(_)) => "page read: unavailable",
            Err(ReadError::Abandoned) => "page read: abandoned",
            Err(ReadError::Unbuildable(id)) => {
                ensure!(false, PageBytes, "storage cannot rebuild page {}", id.0);
                "page read: cannot be rebuilt"
            }
            Err(ReadError::BadArchive(_) | ReadError::NoArchive) => {
                unreachable!("a volume reads from its storage nodes")
            }
        });
    }
}

struct WatchedRecipient {
    watch: WatchedRead,
    inner: Box<dyn Recipient>,
}

impl Recipient for WatchedRecipient {
    fn is_waiting(&self) -> bool {
        self.inner.is_waiting()
    }

    fn receive(self: Box<Self>, outcome: Result<Page, ReadError>) {
        self.watch.check(&outcome);
        self.inner.receive(outcome);
    }
}

struct WatchedLog {
    world: Arc<World>,
    inner: Arc<dyn Log>,
    last: Mutex<Lsn>,
}

#[deny(clippy::missing_trait_methods)]
impl Log for WatchedLog {
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint {
        let previous = std::mem::replace(&mut *self.last.lock(), lsn);
        let mut referee = self.world.referee();
        let geometry = referee.recorded().expect("a writer has a volume").layout.geometry;
        referee.log.append(geometry, lsn, previous, records);
        drop(referee);
        self.inner.append(lsn, records)
    }

    fn note_loads(&self, lsn: Lsn, loads: &[ledgerline_log::port::Load]) {
        self.inner.note_loads(lsn, loads);
    }

    fn pace(&self) -> Duration {
        self.inner.pace()
    }

    fn batch_bytes(&self) -> usize {
        self.inner.batch_bytes()
    }

    fn hasten_confirmation(&self, read_at: Instant) {
        self.inner.hasten_confirmation(read_at);
    }

    fn ask_for_room(&self, bytes: u64) -> bool {
        self.inner.ask_for_room(bytes)
    }

    fn room(&self) -> Room {
        self.inner.room()
    }

    fn has_ample_headroom(&self) -> bool {
        self.inner.has_ample_headroom()
    }

    fn usable_pages(&self) -> u64 {
        self.inner.usable_pages()
    }

    fn pages_for_upkeep(&self) -> u64 {
        self.inner.pages_for_upkeep()
    }

    fn ask_for_pages(&self, pages: u64) -> bool {
        self.inner.ask_for_pages(pages)
    }

    fn has_outgrown_groups(&self) -> bool {
        self.inner.has_outgrown_groups()
    }

    fn most_usable_pages(&self) -> u64 {
        self.inner.most_usable_pages()
    }

    fn cluster(&self) -> Option<u64> {
        self.inner.cluster()
    }

    fn is_annulled(&self, batch: Lsn) -> bool {
        self.inner.is_annulled(batch)
    }

    fn may_have_gone_back(&self, earlier: Epoch, later: Epoch) -> bool {
        self.inner.may_have_gone_back(earlier, later)
    }

    fn last_undoing(&self) -> Option<Epoch> {
        self.inner.last_undoing()
    }
}

pub struct WatchedCompute {
    world: Arc<World>,
    machine: Machine,
    inner: Arc<dyn Compute>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    point: Option<Lsn>,
    /// The highest read point of this process, through all its roles.
    highest: Lsn,
    epoch: Epoch,
}

impl WatchedCompute {
    pub fn new(world: Arc<World>, machine: Machine, inner: Arc<dyn Compute>) -> Self {
        Self { world, machine, inner, state: Mutex::default() }
    }

    /// Returns the point before.
    fn move_to(&self, to: &ReadPoint) -> Option<Lsn> {
        self.world.referee().log.check_read_point(&to.0);
        let mut state = self.state.lock();
        ensure!(
            to.lsn() >= state.highest,
            Monotonic,
            "a node went from {} to {}",
            state.highest,
            to.lsn()
        );
        state.highest = to.lsn();
        state.point.replace(to.lsn())
    }
}

#[deny(clippy::missing_trait_methods)]
impl Compute for WatchedCompute {
    fn skip(&self, to: ReadPoint, changed: Option<&[PageId]>) {
        if let (Some(from), Some(changed)) = (self.move_to(&to), changed) {
            self.world.referee().log.check_changes(from, to.lsn(), changed);
            self.world.events.count("checked: caches kept across a skip");
        }
        self.inner.skip(to, changed);
    }

    fn follow(&self, to: ReadPoint, records: &[Record<'_>]) {
        let from = self.move_to(&to);
        self.world.referee().log.check_follow(from, to.lsn(), records);
        self.inner.follow(to, records);
    }

    fn fresh(&self, as_of: Instant) {
        let (point, time) = (self.state.lock().point, self.machine.true_time(as_of));
        let owed = self.world.referee().log.acknowledged_before(time.saturating_sub(ROUNDING));
        ensure!(
            point >= Some(owed) || self.world.referee().stopped_clocks.contains(&self.machine.id()),
            Freshness,
            "{point:?} was called fresh as of {time:?}, when {owed} was durable"
        );
        self.inner.fresh(as_of);
    }

    fn is_warm(&self) -> bool {
        self.inner.is_warm()
    }

    fn lead(&self, log: Arc<dyn Log>, first: Lsn) {
        let (mut referee, mut state) = (self.world.referee(), self.state.lock());
        state.epoch = first.epoch();
        let (cut, point) = (referee.log.cut_of(state.epoch), state.point);
        ensure!(
            cut.is_some() && cut == point,
            OneHistory,
            "{first} is to follow {point:?}, but the cut is {cut:?}"
        );
        referee.handle_open(self.world.sim.now(), state.epoch);
        drop((referee, state));
        self.world.events.count(crate::run::OPENINGS);
        self.world.events.reach(Moment::Opens, self.machine.id());
        let last = Mutex::new(point.unwrap_or_default());
        self.inner
            .lead(Arc::new(WatchedLog { world: self.world.clone(), inner: log, last }), first);
    }

    fn durable(&self, point: ReadPoint) {
        self.world.referee().handle_durable(self.world.sim.now(), point.lsn());
        self.move_to(&point);
        self.inner.durable(point);
    }

    fn leased(&self, until: Instant) {
        let asked = Instant::from_nanos(until.as_nanos().saturating_sub(LEASE.as_nanos() as u64));
        let referee = self.world.referee();
        // A writer that has no lease yet is told of one that ended at the beginning of time.
        if until != Instant::default() && !referee.stopped_clocks.contains(&self.machine.id()) {
            referee.check_confirmation(self.state.lock().epoch, self.machine.true_time(asked));
        }
        drop(referee);
        self.inner.leased(until);
    }

    fn drain(&self) -> BoxFuture<'static, ()> {
        self.inner.drain()
    }

    fn retire(&self) -> Option<ReadPoint> {
        self.state.lock().point = None;
        let point = self.inner.retire()?;
        self.move_to(&point);
        self.world.events.count("checked: caches kept across a handover");
        Some(point)
    }

    fn settle_last_reads(&self, is_confirmed: bool) {
        self.inner.settle_last_reads(is_confirmed);
    }

    fn depose(&self) {
        self.state.lock().point = None;
        self.inner.depose();
    }
}
