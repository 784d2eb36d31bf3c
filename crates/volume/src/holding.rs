//! The holder's role: recover, then ship the engine's batches and report them durable.
//!
//! This is the commit path between the engine and the network. A batch comes in through
//! [`Appender::append`], goes out in [`Action::Send`], and comes back as [`Action::Durable`].

mod gauges;
mod handover;
mod news;
mod room;
mod stewardship;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Instant, Link};
use ledgerline_log::port::{Log, Room, Tails};
use ledgerline_log::{Lsn, PageId, ReadPoint, Record};
use ledgerline_meta::{Version, Versioned};
use ledgerline_protocol::batching::Batch;
use ledgerline_protocol::feed::{Map, Notice, Probe};
use ledgerline_protocol::holder::{Action, Holder, TICK};
use ledgerline_protocol::message::Reply;
use ledgerline_protocol::retention::Held;
use ledgerline_protocol::rollback::Revision;
use ledgerline_protocol::status::{OldestSnapshot, Role, StorageState};
use ledgerline_protocol::{Geometry, codec, failover};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::gauges::Gauges;
pub use self::handover::DRAIN_TIMEOUT;
use self::handover::{HandOver, HandOverReply, Retirement};
use self::news::News;
use self::room::SharedRoom;
use self::stewardship::Restoration;
use crate::claim::{Claim, ClaimId, Registrations};
use crate::failed_writes::FailedWrites;
use crate::links::Links;
use crate::node::{Bulletin, Desk, Node};
use crate::publisher::{self, Publisher};
use crate::recorder;
use crate::replica::Replica;

/// Replies waiting to be read. One that does not fit is as good as lost on the way.
const MAX_INPUTS: usize = 16384;
/// Inputs taken before their consequences are acted on.
const INPUTS_PER_TURN: usize = 64;
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// A claimant that cannot record its cut for this long lets another try.
const RECORD_TIMEOUT_IN_RECOVERY: Duration = Duration::from_secs(4);
/// A writer that has heard from neither storage nor the metadata store for this long is about to
/// have a successor, and nobody will be able to tell it so.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1500);

pub enum Input {
    /// With the time at which it was read.
    Reply(Bytes, Instant),
    Probe(Link, Probe),
    Recorded(Version),
    Registrations(Registrations),
    /// The metadata store still has this epoch.
    StoreAnswered,
    StoreEmptied,
    /// The emptied store could not be put back, and may be tried again.
    RestoreRefused,
    EpochLost,
    /// The pages in which the engine's cache may be behind the cut.
    CacheChecked {
        cut: Tails,
        changed: Option<Vec<PageId>>,
    },
    HandOver {
        to: Option<String>,
        done: HandOverReply,
    },
    Drained,
}

/// A batch that is not yet durable.
struct InFlight {
    point: ReadPoint,
    appended: Instant,
    /// When the holder first had the chance to send it, and had done so unless its window was full.
    sent: Option<Instant>,
}

/// The engine's end of the log.
struct Appender {
    node: Arc<Node>,
    geometry: Geometry,
    tails: Mutex<Tails>,
    /// Bounded by the engine (R3).
    batches: mpsc::UnboundedSender<(Batch, InFlight)>,
    pace: Arc<Mutex<Duration>>,
    batch_bytes: Arc<AtomicUsize>,
    room: Arc<SharedRoom>,
    cannot_grow: Arc<AtomicBool>,
}

impl Log for Appender {
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint {
        let appended = self.node.host.now();
        let mut tails = self.tails.lock();
        let batch = Batch::new(self.geometry, &mut tails, lsn, records);
        let point = self.node.points.issue(tails.clone());
        let _ = self.batches.send((batch, InFlight { point: point.clone(), appended, sent: None }));
        point
    }

    fn note_loads(&self, lsn: Lsn, loads: &[ledgerline_log::port::Load]) {
        self.node.points.loads.note(lsn, loads);
    }

    fn pace(&self) -> Duration {
        *self.pace.lock()
    }

    fn batch_bytes(&self) -> usize {
        self.batch_bytes.load(Relaxed)
    }

    fn hasten_confirmation(&self, read_at: Instant) {
        self.node.reader.demand().raise(read_at);
    }

    fn room(&self) -> Room {
        self.room.get()
    }

    fn has_outgrown_groups(&self) -> bool {
        self.cannot_grow.load(Relaxed)
    }
}

struct Holding<'a> {
    node: &'a Arc<Node>,
    replica: &'a mut Replica,
    holder: Holder,
    /// Of [`Holder::state`] in the metadata store.
    version: Version,
    recording_since: Option<Instant>,
    links: Links,
    inputs: mpsc::Sender<Input>,
    batches: mpsc::UnboundedSender<(Batch, InFlight)>,
    pace: Arc<Mutex<Duration>>,
    batch_bytes: Arc<AtomicUsize>,
    room: Arc<SharedRoom>,
    cannot_grow: Arc<AtomicBool>,
    /// Present while the engine is the writer.
    publisher: Option<Publisher>,
    /// In log order.
    in_flight: VecDeque<InFlight>,
    /// When the first reply of this turn was read. Any batch that the turn makes durable is timed by it.
    first_reply: Option<Instant>,
    lease_end: Instant,
    /// For how long, not counting our own pauses, nobody has said that the epoch is still ours.
    unconfirmed_for: Duration,
    hand_over: Option<HandOver>,
    retirement: Option<Retirement>,
    restoration: Restoration,
    gauges: Gauges,
    news: News,
}

/// Holds the claimed epoch until it is lost or given up.
pub async fn hold(node: &Arc<Node>, replica: &mut Replica, claim: Claim) {
    let Claim { state, version, registrations, handed_over } = claim;
    let (host, config, epoch) = (&node.host, &node.config, state.epoch);
    let (inputs, mut received) = mpsc::channel(MAX_INPUTS);
    let (batches, mut appended) = mpsc::unbounded_channel();
    let (replies, clock) = (inputs.clone(), host.runtime.clone());
    let inbox =
        move |_: &Link, frame: Bytes| drop(replies.try_send(Input::Reply(frame, clock.now())));

    tracing::info!("{} claimed epoch {}", config.name, epoch.0);
    {
        let mut bulletin = node.bulletin.lock();
        bulletin.recorded = Revision::of(&state);
        bulletin.failed_writes = FailedWrites::default();
        bulletin.cluster = bulletin.cluster.or(state.cluster);
    }
    *node.desk.lock() = Desk::Holding(inputs.clone());
    host.spawn(recorder::watch(node.clone(), inputs.clone(), ClaimId::of(&state)));
    let mut holding = Holding {
        node,
        replica,
        holder: Holder::new(
            host.now(),
            state,
            registrations,
            config.fan_out,
            config.repair,
            handed_over,
        ),
        version,
        recording_since: None,
        links: Links::new(host.clone(), Arc::new(inbox)),
        inputs,
        batches,
        pace: Arc::default(),
        batch_bytes: Arc::default(),
        room: Arc::default(),
        cannot_grow: Arc::default(),
        publisher: None,
        in_flight: VecDeque::new(),
        first_reply: None,
        lease_end: Instant::default(),
        unconfirmed_for: Duration::ZERO,
        hand_over: None,
        retirement: None,
        restoration: Restoration::NotNeeded,
        gauges: Gauges::new(&host.metrics),
        news: News::default(),
    };
    if let Some(applied) = holding.replica.applied() {
        holding.holder.set_applied(applied.clone());
    }
    let ControlFlow::Break(why) = holding.run(&mut received, &mut appended).await;
    holding.step_down();
    tracing::info!("{} left epoch {}: {why}", config.name, epoch.0);
}

/// Breaks with the reason why the epoch is over.
type Flow<T = ()> = ControlFlow<&'static str, T>;

impl Holding<'_> {
    async fn run(
        &mut self,
        inputs: &mut mpsc::Receiver<Input>,
        appended: &mut mpsc::UnboundedReceiver<(Batch, InFlight)>,
    ) -> Flow<std::convert::Infallible> {
        let (host, demand) = (self.node.host.clone(), self.node.reader.demand());
        let (mut next_tick, mut next_report) = (host.now() + TICK, host.now());
        let mut timer = host.runtime.sleep_until(next_tick);
        loop {
            self.act()?;
            self.end_if_retired()?;
            tokio::select! {
                biased;
                Some((batch, flight)) = appended.recv() => self.append(batch, flight),
                Some(input) = inputs.recv() => self.handle(input)?,
                () = demand.raised() => {}
                () = &mut timer => {}
            }
            while let Ok((batch, flight)) = appended.try_recv() {
                self.append(batch, flight);
            }
            for input in std::iter::from_fn(|| inputs.try_recv().ok()).take(INPUTS_PER_TURN) {
                self.handle(input)?;
            }
            let now = host.now();
            self.holder.flush(now);
            self.holder.confirm_after(now, demand.latest());
            if now >= next_tick {
                next_tick = now + TICK;
                timer = host.runtime.sleep_until(next_tick);
                self.act()?;
                self.tick(now)?;
            }
            if now >= next_report {
                next_report = now + REPORT_EVERY;
                self.report(now);
                self.review_offer(now);
                self.consider_hand_over(now);
            }
        }
    }

    fn append(&mut self, batch: Batch, flight: InFlight) {
        let now = self.node.host.now();
        self.gauges.count_batch(&batch);
        self.in_flight.push_back(flight);
        self.holder.append(now, batch);
    }

    fn handle(&mut self, input: Input) -> Flow {
        let now = self.node.host.now();
        match input {
            Input::Reply(frame, read) => {
                self.first_reply.get_or_insert(read);
                self.gauges.replies.inc();
                if let Some(reply) = self.node.bad_frames.check(codec::decode(&frame)) {
                    for cause in self.holder.handle_reply(now, reply) {
                        self.node.bad_frames.record::<Reply>(&cause);
                    }
                }
            }
            Input::Probe(link, probe) if probe.claim != self.holder.state().holder.nonce => {
                link.send(codec::encode(&Notice::NotHolder));
            }
            Input::Probe(link, probe) => {
                self.advance_hand_over(&link, &probe);
                if probe.is_awaited {
                    self.node.reader.demand().raise(now);
                }
                let latest_round = self.holder.latest_round();
                match &self.publisher {
                    Some(it) => it.send(publisher::Input::Probe { link, probe, latest_round }),
                    None => drop(link.send(codec::encode(&Notice::Recovering))),
                }
            }
            Input::Recorded(version) => {
                (self.version, self.recording_since) = (version, None);
                self.holder.handle_recorded(now);
                self.node.bulletin.lock().recorded = Revision::of(self.holder.state());
            }
            Input::Registrations(registrations) => {
                self.report_losses(&registrations);
                self.holder.handle_registrations(registrations);
            }
            Input::StoreAnswered => {
                self.holder.handle_store_answer(now);
                (self.unconfirmed_for, self.restoration) = (Duration::ZERO, Restoration::NotNeeded);
            }
            Input::StoreEmptied => self.handle_emptied_store(),
            Input::RestoreRefused => self.restoration = Restoration::NotNeeded,
            Input::EpochLost if self.hand_over.is_some() => self.drain(),
            Input::EpochLost => return Flow::Break("another node claimed the next"),
            Input::CacheChecked { cut, changed } => self.lead(now, cut, changed.as_deref()),
            Input::HandOver { to, done } => self.begin_hand_over(now, to, done),
            Input::Drained => {
                self.retire();
                self.end_if_retired()?;
            }
        }
        Flow::Continue(())
    }

    fn tick(&mut self, now: Instant) -> Flow {
        if let Some(publisher) = &self.publisher {
            let (replicas, horizon) =
                (publisher.audience.lock().floor, self.replica.retention.horizon());
            self.node.points.end_below(horizon);
            let wanted = self.node.points.floor().map_or(replicas, |own| own.min(replicas));
            self.holder.set_floor(wanted.max(horizon));
        }
        self.holder.tick(now);
        self.batch_bytes.store(self.holder.batch_bytes(), Relaxed);
        self.watch_for_isolation();
        if self.holder.has_outgrown_journals(now) {
            return Flow::Break(
                "a batch does not fit the storage nodes' journals; raise journal_mb",
            );
        }
        if self.holder.is_out_of_touch(now) {
            return Flow::Break("storage nodes have restarted while it was out of touch");
        }
        self.cannot_grow.store(self.holder.headroom() == 0 && self.store_is_away(), Relaxed);
        let waiting = self.recording_since.map_or(Duration::ZERO, |since| now.since(since));
        let state = self.holder.state();
        let limit = failover::allowance(RECORD_TIMEOUT_IN_RECOVERY, state.epoch, &state.history);
        if !self.holder.is_open() && waiting > limit {
            return Flow::Break("it cannot reach the metadata store");
        }
        Flow::Continue(())
    }

    /// One slow write, or an election in the store, does not count. A load that outruns the volume's
    /// growth then only waits a moment.
    fn store_is_away(&self) -> bool {
        let bulletin = self.node.bulletin.lock();
        bulletin.status.metadata_unreachable || bulletin.failed_writes.lasting_error().is_some()
    }

    /// The epoch is kept: if the metadata store is down for everyone, there can be no successor, and
    /// commits go on as soon as storage answers again.
    fn watch_for_isolation(&mut self) {
        self.unconfirmed_for += TICK;
        let cut_off = self.publisher.is_some() && self.unconfirmed_for >= CUT_OFF_AFTER;
        let was_cut_off = std::mem::replace(&mut self.node.bulletin.lock().cut_off, cut_off);
        if cut_off && !was_cut_off {
            let name = &self.node.config.name;
            tracing::info!("{name} reaches neither storage nor the metadata store");
        }
    }

    fn act(&mut self) -> Flow {
        let mut durable = None;
        let outcome = loop {
            match self.holder.poll_action() {
                None => break Flow::Continue(()),
                Some(Action::Deposed) => break Flow::Break("a storage node knows of a later one"),
                Some(Action::Refuted(old)) => {
                    self.node.set_old_metadata(Some(old));
                    self.node.bulletin.lock().recorded = old.seen;
                    break Flow::Break("it was claimed on an old copy of the metadata");
                }
                Some(Action::Rivalled) => {
                    break Flow::Break("another node holds it too, so the metadata store is split");
                }
                Some(Action::Send { to, frame }) => {
                    self.gauges.count_message(frame.len());
                    self.links.send(&self.holder.state().layout, to, frame);
                }
                Some(Action::Durable(batch)) => durable = Some(self.handle_durable(&batch)),
                Some(Action::Confirmed { round, until }) => self.handle_confirmed(round, until),
                Some(Action::Record(next)) => {
                    self.recording_since = Some(self.node.host.now());
                    let before =
                        Versioned { version: self.version, value: self.holder.state().clone() };
                    self.node.host.spawn(recorder::record(
                        self.node.clone(),
                        self.inputs.clone(),
                        before,
                        next,
                    ));
                }
                Some(Action::Adopted) => {
                    let state = self.holder.state();
                    self.links.prune(&state.layout);
                    *self.pace.lock() = self.holder.pace();
                    self.node.reader.set_map(Map {
                        epoch: state.epoch,
                        history: state.history.clone(),
                        layout: state.layout.clone(),
                    });
                }
                Some(Action::Open { cut }) => {
                    let (changes, inputs) =
                        (self.replica.changes_until(cut.clone()), self.inputs.clone());
                    self.node.host.spawn(async move {
                        let _ =
                            inputs.send(Input::CacheChecked { cut, changed: changes.await }).await;
                    });
                }
            }
        };
        if let Some(point) = durable {
            *self.pace.lock() = self.holder.pace();
            self.replica.compute.durable(point);
        }
        self.time_shipping();
        self.first_reply = None;
        outcome
    }

    fn time_shipping(&mut self) {
        for flight in self.in_flight.iter_mut().rev().take_while(|flight| flight.sent.is_none()) {
            let sent = *flight.sent.insert(self.node.host.now());
            self.gauges.shipping.observe(sent.since(flight.appended));
        }
    }

    fn handle_durable(&mut self, batch: &Batch) -> ReadPoint {
        let InFlight { point, appended, sent } =
            self.in_flight.pop_front().expect("a durable batch was in flight");
        assert_eq!(point.lsn(), batch.header.lsn);
        let now = self.node.host.now();
        self.gauges.waits.observe(now.since(appended));
        let decided = self.first_reply.unwrap_or(now);
        self.gauges.quorum.observe(decided.since(sent.unwrap_or(appended)));
        self.gauges.counting.observe(now.since(decided));
        self.room.take(batch.encoded_len() as u64);
        self.node.points.note_durable(&point);
        let (bytes, loads) = (batch.encoded_len() as u64, self.node.points.loads.take(point.lsn()));
        self.replica.retention.handle_durable(now, point.lsn(), bytes, &loads);
        if let Some(publisher) = &self.publisher {
            publisher.send(publisher::Input::Durable(batch.whole(), point.clone()));
        }
        point
    }

    fn handle_confirmed(&mut self, round: u64, until: Instant) {
        (self.lease_end, self.unconfirmed_for) = (until, Duration::ZERO);
        self.node.bulletin.lock().lease_end = until;
        self.restore_if_confirmed(round);
        if let Some(publisher) = &self.publisher {
            self.replica.compute.leased(until);
            let stalled_for = self.holder.waited(self.node.host.now());
            publisher.send(publisher::Input::Confirmed { round, stalled_for });
        }
    }

    /// Makes the engine the writer. Its cache is brought to the cut first, or it would overwrite
    /// the commits that it had not been sent.
    fn lead(&mut self, now: Instant, cut: Tails, changed: Option<&[PageId]>) {
        self.replica.skip(cut.clone(), changed);
        let point = self.replica.promote();
        assert_eq!(point.lsn(), cut.lsn, "a replica applied a batch that recovery cut (P3)");
        let state = self.holder.state();
        tracing::info!(
            "{} is the writer of epoch {}, from {}",
            state.holder.name,
            state.epoch.0,
            cut.lsn
        );
        self.batch_bytes.store(self.holder.batch_bytes(), Relaxed);
        let appender = Appender {
            node: self.node.clone(),
            geometry: state.layout.geometry,
            tails: Mutex::new(cut),
            batches: self.batches.clone(),
            pace: self.pace.clone(),
            batch_bytes: self.batch_bytes.clone(),
            room: self.room.clone(),
            cannot_grow: self.cannot_grow.clone(),
        };
        self.room.set(self.holder.room(now));
        self.replica.compute.lead(Arc::new(appender), Lsn::first(state.epoch));
        self.replica.compute.leased(self.lease_end);
        self.publisher = Some(Publisher::start(self.node, point));
        self.report(now);
    }

    fn report(&mut self, now: Instant) {
        let fleet = self.holder.status(now);
        self.room.set(self.holder.room(now));
        let epoch = self.holder.state().epoch;
        let replicas =
            self.publisher.iter().flat_map(|publisher| publisher.audience.lock().replicas.clone());
        let replicas: Vec<_> = replicas.map(|(_, replica)| replica).collect();
        self.gauges.report(epoch, &fleet, &replicas);
        self.replica
            .retention
            .handle_disks(fleet.storage.iter().any(|node| node.state == StorageState::DiskFull));
        let oldest_snapshot = self.oldest_snapshot(now);
        self.gauges.report_snapshot(oldest_snapshot.as_ref());
        for news in self.news.since_last(now, &fleet) {
            tracing::info!("{news}");
        }
        let status = &mut self.node.bulletin.lock().status;
        status.role = if self.publisher.is_some() { Role::Writer } else { Role::Recovering };
        (status.epoch, status.fleet, status.replicas) = (epoch, Some(fleet), replicas);
        status.oldest_snapshot = oldest_snapshot;
    }

    fn oldest_snapshot(&self, now: Instant) -> Option<OldestSnapshot> {
        let on_replica = self.publisher.as_ref()?.audience.lock().oldest_reader.clone();
        let own = self.node.points.floor().map(|floor| (floor, self.node.config.name.clone()));
        let (floor, node) = own.into_iter().chain(on_replica).min()?;
        let Held { log_bytes, age } = self.replica.retention.held_by(now, floor);
        Some(OldestSnapshot {
            node,
            age,
            log_bytes,
            limit_bytes: self.replica.retention.limit_bytes(),
        })
    }

    /// Keeps the alarm up even if the nodes that raised it have been stopped.
    fn report_losses(&self, registrations: &Registrations) {
        let losses: Vec<_> = (registrations.iter())
            .filter_map(|(name, entry)| Some((name, entry.unacknowledged_loss()?)))
            .collect();
        if losses.len() as i64 > self.gauges.loss_reports.get() {
            for (name, lost) in &losses {
                tracing::error!("ACKNOWLEDGED COMMITS WERE LOST, says {name}: {lost}");
            }
        }
        self.gauges.loss_reports.set(losses.len() as i64);
    }

    fn step_down(self) {
        *self.node.desk.lock() = Desk::Following;
        if self.publisher.is_some() {
            self.replica.compute.depose();
        }
        if let Some(retirement) = &self.retirement {
            self.release(retirement);
        }
        self.replica.retention.handle_disks(false);
        self.gauges.clear();
        let Bulletin { status, cut_off, .. } = &mut *self.node.bulletin.lock();
        *cut_off = false;
        (status.role, status.fleet, status.replicas) = (Role::Replica, None, Vec::new());
        status.oldest_snapshot = None;
        if let Some(hand_over) = self.hand_over {
            hand_over.finish();
        }
    }
}
