//! Decides what the volume's calls mean for the engine.
//!
//! On a replica, and on the writer of a region that takes commits, every call is passed on. On any other
//! leader the engine stays a replica, and is given each batch as it becomes durable.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join;
use ledgerline_engine::Engine;
use ledgerline_host::{BoxFuture, Host, Instant, Priority};
use ledgerline_log::port::{Compute, LEASE, Log};
use ledgerline_log::{Lsn, Malformed, PageId, ReadPoint, Record, Records};
use ledgerline_meta::Store;
use ledgerline_volume::Volume;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::orders::Request;
use crate::ports::StandbyPages;
use crate::term::Leader;
use crate::{Duty, LINEAGE_PAGE, STANDING_PAGE, Standing, Surroundings};

/// Bounds the operators' orders that wait. One that does not fit is told to come again.
const MAX_ORDERS: usize = 4;
const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Switch {
    pub host: Host,
    pub store: Arc<dyn Store>,
    pub volume: Volume,
    pub surroundings: Arc<dyn Surroundings>,
    pub engine: Arc<Engine>,
    pub pages: Arc<StandbyPages>,
    pub follows: Arc<AtomicBool>,
    pub as_of: Arc<AtomicI64>,
    pub has_stopped: Arc<AtomicBool>,
    /// Set while the engine is the writer, so that the commit path takes no lock here.
    pub engine_leads: AtomicBool,
    /// The end of this term's lease, in nanoseconds.
    lease_end: AtomicU64,
    /// The engine's role changes only under this lock.
    pub state: Mutex<State>,
    /// Notified when a batch is durable, when the standing is learnt or lost, and when a term ends.
    changed: Notify,
    this: Weak<Self>,
}

#[derive(Default)]
pub(crate) struct State {
    /// The engine's read point, while it is a replica.
    pub point: Option<ReadPoint>,
    /// The record on the volume's page. It may be out of date, unless `is_known`.
    pub standing: Option<Standing>,
    pub is_known: bool,
    /// This process has followed a leader, promoted the volume or written. Otherwise the whole region may have been down.
    pub has_served: bool,
    /// The last word of freshness that came while the record was unknown. The engine is told it only once
    /// that is known, so that no request is served by a node that may not know it is in a standby.
    withheld_freshness: Option<Instant>,
    /// Rises whenever the page may have changed, so that a read which was overtaken is not believed.
    version: u64,
    terms: u64,
    pub term: Option<Term>,
}

/// One epoch that this node holds.
pub(crate) struct Term {
    pub id: u64,
    pub log: Arc<dyn Log>,
    /// The next batch's LSN, except while the engine leads.
    pub next: Lsn,
    /// The batches that the engine has yet to follow, each with its encoded records.
    pub in_flight: VecDeque<(ReadPoint, Vec<u8>)>,
    pub bytes_in_flight: usize,
    /// The volume is handing over, so nothing more may be begun.
    pub is_draining: bool,
    pub progress: Progress,
    pub orders: mpsc::Sender<Request>,
    /// Dropping this ends the term's task.
    _alive: oneshot::Sender<()>,
}

/// What the leader knows beyond the volume's record.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// The region that takes commits had acknowledged nothing more by this time than the standby durably has.
    pub as_of: Option<i64>,
    pub problem: Option<String>,
    pub hold_problem: Option<String>,
}

impl Term {
    pub fn note_appended(&mut self, point: ReadPoint, records: Vec<u8>) {
        self.next = point.lsn().next();
        self.bytes_in_flight += records.len();
        self.in_flight.push_back((point, records));
    }
}

impl Switch {
    pub fn new(
        (host, store): (Host, Arc<dyn Store>),
        volume: Volume,
        surroundings: Arc<dyn Surroundings>,
        (engine, pages): (Arc<Engine>, Arc<StandbyPages>),
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            host,
            store,
            volume,
            surroundings,
            engine,
            pages,
            follows: Arc::default(),
            as_of: Arc::new(AtomicI64::new(i64::MIN)),
            has_stopped: Arc::default(),
            engine_leads: AtomicBool::new(false),
            lease_end: AtomicU64::new(0),
            state: Mutex::default(),
            changed: Notify::new(),
            this: this.clone(),
        })
    }

    /// Waits until `look` finds something in the state.
    pub async fn until<T>(&self, mut look: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = look(&mut self.state.lock()) {
                return found;
            }
            changed.await;
        }
    }

    /// Reads the record whenever the engine has skipped a batch that may have changed it.
    pub async fn keep_standing_known(self: Arc<Self>) {
        let mut has_complained = false;
        loop {
            let unknown = |state: &mut State| {
                state.point.clone().filter(|_| !state.is_known).map(|at| (at, state.version))
            };
            let (at, version) = self.until(unknown).await;
            let overtaken = self.until(|state| (state.version != version).then_some(()));
            let standing = tokio::select! {
                biased;
                () = overtaken => continue,
                standing = self.read_standing(at) => standing,
            };
            match standing {
                Some(Ok(standing)) => {
                    let mut state = self.state.lock();
                    if state.version == version {
                        self.learn(&mut state, standing);
                    }
                    continue;
                }
                Some(Err(error)) if !std::mem::replace(&mut has_complained, true) => {
                    tracing::error!("{error}; a later release wrote it, and this one cannot serve");
                }
                Some(Err(_)) | None => {}
            }
            self.host.sleep(READ_AGAIN_AFTER).await;
        }
    }

    async fn read_standing(&self, at: ReadPoint) -> Option<Result<Option<Standing>, Malformed>> {
        if at.lsn() == Lsn::ZERO {
            return Some(Ok(None));
        }
        // The node learns here too whether the volume is a clone, so that no failover has to.
        let pages = &self.pages.inner;
        let reads = try_join(
            pages.stored().read(STANDING_PAGE, at.clone()),
            pages.inherited_upto(at.clone()),
        );
        match Standing::of_page(&reads.await.ok()?.0) {
            Ok(Some(standing)) => {
                let page = pages.stored().read(LINEAGE_PAGE, at).await.ok()?;
                Some(standing.with_lineage(&page).map(Some))
            }
            none => Some(none),
        }
    }

    fn learn(&self, state: &mut State, standing: Option<Standing>) {
        let own = standing.as_ref().filter(|it| Some(it.cluster) == self.volume.cluster());
        let follows = own.is_some_and(|it| matches!(it.duty, Duty::Follows(_) | Duty::Promotes(_)));
        // A replica may have learnt a later time since it last read the same record.
        if follows && !(self.follows.load(SeqCst) && standing == state.standing) {
            let as_of = own.and_then(|it| it.duty.upstream()?.as_of);
            self.as_of.store(as_of.unwrap_or(i64::MIN), SeqCst);
        }
        self.follows.store(follows, SeqCst);
        self.has_stopped.store(own.is_some_and(|it| matches!(it.duty, Duty::Stopped(_))), SeqCst);
        (state.standing, state.is_known) = (standing, true);
        state.version += 1;
        if let Some(as_of) = state.withheld_freshness.take() {
            self.engine.fresh(as_of);
        }
        self.changed.notify_waiters();
    }

    fn forget(&self, state: &mut State) {
        state.is_known = false;
        state.version += 1;
        self.changed.notify_waiters();
    }

    fn apply(&self, state: &mut State, to: ReadPoint, records: &[Record<'_>]) {
        match Standing::of_records(records) {
            Some(Ok(standing)) => self.learn(state, standing),
            Some(Err(_)) => self.forget(state),
            None => {}
        }
        state.point = Some(to.clone());
        self.engine.follow(to, records);
    }

    /// Makes the engine the writer. No batch may be in flight.
    pub fn let_engine_lead(&self, state: &mut State) {
        let term = state.term.as_ref().expect("only a leader's engine leads");
        assert!(term.in_flight.is_empty(), "the engine has followed every batch");
        *self.pages.relay.write() = None;
        self.engine_leads.store(true, SeqCst);
        self.engine.lead(term.log.clone(), term.next);
        (state.point, state.has_served) = (None, true);
    }

    /// Tells whichever engine has just been given its role of the lease.
    pub fn repeat_lease(&self) {
        match self.lease_end.load(SeqCst) {
            0 => {}
            nanos => self.leased(Instant::from_nanos(nanos)),
        }
    }

    fn end_term(&self, state: &mut State) -> Option<Term> {
        self.engine_leads.store(false, SeqCst);
        let relay = self.pages.relay.write().take();
        if let Some(private) = relay.and_then(|relay| relay.private) {
            private.depose();
        }
        self.changed.notify_waiters();
        state.term.take()
    }

    fn depose_engine(&self, state: &mut State) {
        self.engine.settle_last_reads(false);
        self.engine.depose();
        (state.point, state.withheld_freshness) = (None, None);
        self.forget(state);
    }

    fn private_engine(&self) -> Option<Arc<Engine>> {
        self.pages.relay.read().as_ref()?.private.clone()
    }
}

#[deny(clippy::missing_trait_methods)]
impl Compute for Switch {
    fn skip(&self, to: ReadPoint, changed: Option<&[PageId]>) {
        let mut state = self.state.lock();
        state.point = Some(to.clone());
        if changed.is_none_or(|pages| pages.contains(&STANDING_PAGE)) {
            self.forget(&mut state);
        } else if !state.is_known {
            self.changed.notify_waiters();
        }
        self.engine.skip(to, changed);
    }

    fn follow(&self, to: ReadPoint, records: &[Record<'_>]) {
        self.apply(&mut self.state.lock(), to, records);
    }

    fn fresh(&self, as_of: Instant) {
        let mut state = self.state.lock();
        state.has_served = true;
        match state.is_known {
            true => self.engine.fresh(as_of),
            false => state.withheld_freshness = state.withheld_freshness.max(Some(as_of)),
        }
    }

    fn is_warm(&self) -> bool {
        self.engine.is_warm()
    }

    fn lead(&self, log: Arc<dyn Log>, first: Lsn) {
        let switch = self.this.upgrade().expect("it is called through its Arc");
        let (orders, ordered) = mpsc::channel(MAX_ORDERS);
        let (_alive, ended) = oneshot::channel();
        self.lease_end.store(0, SeqCst);
        let mut state = self.state.lock();
        state.withheld_freshness = None;
        state.terms += 1;
        let id = state.terms;
        state.term = Some(Term {
            id,
            log: log.clone(),
            next: first,
            in_flight: VecDeque::new(),
            bytes_in_flight: 0,
            is_draining: false,
            progress: Progress::default(),
            orders,
            _alive,
        });
        let leader = Leader::new(switch, id, log, first.epoch());
        // An ordinary failover waits for no read and no task.
        let has_led = leader.may_lead_at_once(&state);
        if has_led {
            self.let_engine_lead(&mut state);
        }
        drop(state);
        let task = async move {
            tokio::select! {
                biased;
                _ = ended => {}
                _ = leader.run(ordered, has_led) => {}
            }
        };
        self.host.runtime.spawn_dedicated("region", Priority::Foreground, Box::pin(task));
    }

    fn durable(&self, point: ReadPoint) {
        if self.engine_leads.load(SeqCst) {
            return self.engine.durable(point);
        }
        let mut state = self.state.lock();
        while let Some(term) = &mut state.term
            && let Some((to, encoded)) = term.in_flight.pop_front_if(|it| it.0.lsn() <= point.lsn())
        {
            term.bytes_in_flight -= encoded.len();
            let records: Result<Vec<_>, _> = Records(&encoded).collect();
            self.apply(&mut state, to, &records.expect("this process encoded them"));
        }
        drop(state);
        if let Some(private) = self.private_engine() {
            private.durable(point);
        }
        self.changed.notify_waiters();
    }

    fn leased(&self, until: Instant) {
        self.lease_end.fetch_max(until.as_nanos(), SeqCst);
        self.engine.leased(until);
        if self.engine_leads.load(SeqCst) {
            return;
        }
        let Some(relay) = self.pages.relay.read().clone() else { return };
        // No successor had opened by then, so this engine has every batch that was durable.
        let confirmed = until.as_nanos().saturating_sub(LEASE.as_nanos() as u64);
        self.engine.fresh(Instant::from_nanos(confirmed));
        if let Some(private) = relay.private {
            private.leased(until);
        }
    }

    fn drain(&self) -> BoxFuture<'static, ()> {
        let mut state = self.state.lock();
        if let Some(term) = &mut state.term {
            term.is_draining = true;
        }
        if self.engine_leads.load(SeqCst) {
            return self.engine.drain();
        }
        let switch = self.this.upgrade().expect("it is called through its Arc");
        let is_idle = |state: &mut State| {
            state.term.as_ref().is_none_or(|term| term.in_flight.is_empty()).then_some(())
        };
        Box::pin(async move { switch.until(is_idle).await })
    }

    fn retire(&self) -> Option<ReadPoint> {
        let mut state = self.state.lock();
        let (has_led, has_private) = (self.engine_leads.load(SeqCst), self.private_engine());
        let term = self.end_term(&mut state);
        if has_led {
            state.point = self.engine.retire();
        } else if has_private.is_some() || term.is_some_and(|term| !term.in_flight.is_empty()) {
            self.depose_engine(&mut state);
        }
        state.point.clone()
    }

    fn settle_last_reads(&self, is_confirmed: bool) {
        self.engine.settle_last_reads(is_confirmed);
    }

    fn depose(&self) {
        let mut state = self.state.lock();
        self.end_term(&mut state);
        self.depose_engine(&mut state);
    }
}
