//! The leader's role: recover, then ship the engine's batches and report them durable.
//!
//! This is the commit path between the engine and the network. A batch comes in through
//! [`Appender`], goes out in [`Action::Send`], and comes back as [`Action::Durable`].

mod appender;
mod archive_lag;
mod fleet_events;
mod gauges;
mod growth;
mod handover;
mod isolation;
mod room;
mod snapshots;
mod stewardship;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Host, Instant, Link};
use ledgerline_log::port::Tails;
use ledgerline_log::{PageId, ReadPoint};
use ledgerline_meta::{Version, Versioned};
use ledgerline_protocol::codec;
use ledgerline_protocol::commit::batching::Batch;
use ledgerline_protocol::leader::{Action, Leader, TICK};
use ledgerline_protocol::message::Reply;
use ledgerline_protocol::reads::confirmation::Panel;
use ledgerline_protocol::reads::feed::{Map, Notice, Probe};
use ledgerline_protocol::recovery::failover;
use ledgerline_protocol::sickness::comparison::Comparison;
use ledgerline_protocol::status::Role;
use ledgerline_protocol::trust::rollback::Revision;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::appender::{Appender, InFlight};
use self::archive_lag::ArchiveLag;
use self::fleet_events::FleetEvents;
use self::gauges::Gauges;
use self::growth::SharedGrowth;
use self::handover::{HandOver, HandOverReply, Retirement};
use self::isolation::Isolation;
use self::room::SharedRoom;
use self::stewardship::Restoration;
use crate::claim::{Claim, ClaimId, Registrations};
use crate::confirmer::Confirmer;
use crate::failed_writes::FailedWrites;
use crate::links::Links;
use crate::node::{RoleState, SharedStatus, VolumeNode};
use crate::publisher::Publisher;
use crate::replica::Replica;
use crate::{publisher, recorder};

pub use self::handover::DRAIN_TIMEOUT;
/// Bounds the replies that wait to be read. One that does not fit is as good as lost on the way.
const MAX_INPUTS: usize = 16384;
/// The leader takes at most this many further inputs before it acts on their consequences.
const INPUTS_PER_TURN: usize = 64;
const REPORT_EVERY: Duration = Duration::from_millis(200);
/// A claimant that cannot record its cut for this long lets another try. The time that its claim took is
/// added, up to [`SLOWEST_CLAIM`], since a slow store would be as slow for the next.
const RECORD_TIMEOUT_IN_RECOVERY: Duration = Duration::from_secs(4);
const SLOWEST_CLAIM: Duration = Duration::from_secs(30);
/// With room for fewer batches than this, a commit that fits one may be refused, as it must find room for
/// its rows and for their leaves too.
const SHORTAGE_BATCHES: u64 = 3;

pub enum Input {
    /// A storage node's reply, with the time at which it was read.
    Reply(Bytes, Instant),
    Probe(Link, Probe),
    ProbeAside(Link, Probe),
    Recorded(Version),
    Registrations(Registrations),
    /// The metadata store still has this epoch.
    StoreAnswered,
    StoreEmptied,
    /// The emptied store could not be put back, and may be tried again.
    RestoreRefused,
    EpochLost,
    /// The layer above needs a later epoch than this one.
    Resign(ledgerline_log::Epoch),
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
    /// Echoes have renewed the lease of a writer that has drained.
    Leased(Instant),
}

/// Does the I/O of the [`Leader`] state machine for one epoch: it feeds it batches, replies and the
/// time, and carries out the actions that it asks for.
struct LeaderDriver<'a> {
    node: &'a Arc<VolumeNode>,
    replica: &'a mut Replica,
    leader: Leader,
    /// The version under which the metadata store has [`Leader::state`], for the next
    /// compare-and-swap.
    version: Version,
    /// When the write to the metadata store that is under way began, if there is one.
    recording_since: Option<Instant>,
    claim_took: Duration,
    links: Links,
    /// For [`Action::SendAside`].
    side_links: Links,
    inputs: mpsc::Sender<Input>,
    batches: mpsc::UnboundedSender<(Batch, InFlight)>,
    pace: Arc<Mutex<Duration>>,
    batch_bytes: Arc<AtomicUsize>,
    room: Arc<SharedRoom>,
    growth: Arc<SharedGrowth>,
    /// Present while the engine is the writer.
    publisher: Option<Publisher>,
    /// The batches that have been appended and are not yet durable, in log order.
    in_flight: VecDeque<InFlight>,
    /// When the first reply of this turn was read. Any batch that the turn makes durable is timed by it.
    first_reply: Option<Instant>,
    lease_end: Instant,
    isolation: Isolation,
    comparison: Comparison,
    hand_over: Option<HandOver>,
    retirement: Option<Retirement>,
    restoration: Restoration,
    gauges: Gauges,
    fleet_events: FleetEvents,
    archive_lag: ArchiveLag,
}

/// Holds the claimed epoch until it is lost or given up.
pub async fn lead(node: &Arc<VolumeNode>, replica: &mut Replica, claim: Claim) {
    let Claim { state, version, registrations, handed_over, took } = claim;
    let (host, config, epoch) = (&node.host, &node.config, state.epoch);
    let (inputs, mut received) = mpsc::channel(MAX_INPUTS);
    let (batches, mut appended) = mpsc::unbounded_channel();
    let replies = inputs.clone();
    let clock = host.runtime.clone();
    let inbox =
        move |_: &Link, frame: Bytes| drop(replies.try_send(Input::Reply(frame, clock.now())));

    // Announce the new role, and start watching the metadata store for a successor.
    tracing::info!("{} claimed epoch {}", config.name, epoch.0);
    {
        let mut shared_status = node.shared_status.lock();
        shared_status.recorded = Revision::of(&state);
        shared_status.failed_writes = FailedWrites::default();
        shared_status.cluster = shared_status.cluster.or(state.cluster);
    }
    *node.role.lock() = RoleState::Leading(inputs.clone());
    host.spawn(recorder::watch(node.clone(), inputs.clone(), ClaimId::of(&state)));
    let (inbox, own_host) = (Arc::new(inbox), host.for_this_thread());
    let mut driver = LeaderDriver {
        node,
        replica,
        leader: Leader::new(
            host.now(),
            state,
            registrations,
            config.fan_out,
            config.repair,
            handed_over,
        ),
        version,
        recording_since: None,
        claim_took: took.min(SLOWEST_CLAIM),
        links: Links::new(own_host.clone(), inbox.clone()),
        side_links: Links::new(own_host.clone(), inbox),
        inputs,
        batches,
        pace: Arc::default(),
        batch_bytes: Arc::default(),
        room: Arc::default(),
        growth: Arc::new(SharedGrowth::new(node)),
        publisher: None,
        in_flight: VecDeque::new(),
        first_reply: None,
        lease_end: Instant::default(),
        isolation: Isolation::default(),
        comparison: Comparison::default(),
        hand_over: None,
        retirement: None,
        restoration: Restoration::NotNeeded,
        gauges: Gauges::new(&host.metrics),
        fleet_events: FleetEvents::default(),
        archive_lag: ArchiveLag::default(),
    };
    if handed_over {
        driver.replica.succession.handle_hand_back();
    }
    if !config.listed_storage.is_empty() {
        driver.leader.list_all_nodes(&config.listed_storage);
    }
    driver.leader.kept_cuts = config.kept_cuts;
    if let Some(applied) = driver.replica.applied() {
        driver.leader.set_applied(applied.clone());
    }
    let ControlFlow::Break(why) = driver.run(&own_host, &mut received, &mut appended).await;
    driver.step_down();
    tracing::info!("{} left epoch {}: {why}", config.name, epoch.0);
}

/// Breaks with the reason why the epoch is over.
type Flow<T = ()> = ControlFlow<&'static str, T>;

impl LeaderDriver<'_> {
    /// The leader's loop. Each turn carries out the last turn's actions, waits for a batch, an
    /// input or the tick, and then takes in whatever else is ready, so that one flush serves all of
    /// it. This thread reads its own links to storage, on `host`.
    async fn run(
        &mut self,
        host: &Host,
        inputs: &mut mpsc::Receiver<Input>,
        appended: &mut mpsc::UnboundedReceiver<(Batch, InFlight)>,
    ) -> Flow<std::convert::Infallible> {
        let (mut next_tick, mut next_report) = (host.now() + TICK, host.now());
        let mut timer = host.runtime.sleep_until(next_tick);
        loop {
            self.act()?;
            self.end_if_retired()?;
            tokio::select! {
                biased;
                Some((batch, flight)) = appended.recv() => self.append(batch, flight),
                Some(input) = inputs.recv() => self.handle(input)?,
                () = &mut timer => {}
            }
            host.network.receive_now();
            while let Ok((batch, flight)) = appended.try_recv() {
                self.append(batch, flight);
            }
            for input in std::iter::from_fn(|| inputs.try_recv().ok()).take(INPUTS_PER_TURN) {
                self.handle(input)?;
            }
            let wall_micros = host.runtime.wall_micros();
            let now = host.now();
            self.leader.flush(now);
            if now >= next_tick {
                next_tick = now + TICK;
                timer = host.runtime.sleep_until(next_tick);
                self.act()?;
                self.leader.set_wall_clock(wall_micros);
                self.tick(now)?;
            }
            if now >= next_report {
                next_report = now + REPORT_EVERY;
                // A report passes over every segment, and commits should not wait for that.
                self.act()?;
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
        self.leader.append(now, batch);
    }

    /// Takes in one reply from storage, probe from a replica, or result of a background task.
    fn handle(&mut self, input: Input) -> Flow {
        let now = self.node.host.now();
        match input {
            Input::Reply(frame, read) => {
                self.first_reply.get_or_insert(read);
                self.gauges.replies.inc();
                if let Some(reply) = self.node.bad_frames.check(codec::decode(&frame)) {
                    for cause in self.leader.handle_reply(now, reply) {
                        self.node.bad_frames.record::<Reply>(&cause);
                    }
                }
            }
            Input::Probe(link, probe) if probe.claim != self.leader.state().leader.nonce => {
                link.send(codec::encode(&Notice::NotLeader));
            }
            Input::Probe(link, probe) => {
                self.isolation.handle_probe(&probe);
                self.advance_hand_over(&link, &probe);
                self.answer_vitals(now, &link, &probe);
                let latest_round = self.leader.latest_round();
                match &self.publisher {
                    Some(it) => it.send(publisher::Input::Probe {
                        link,
                        probe: Box::new(probe),
                        latest_round,
                    }),
                    None => drop(link.send(codec::encode(&Notice::Recovering))),
                }
            }
            Input::ProbeAside(link, probe) => {
                if probe.claim == self.leader.state().leader.nonce {
                    self.advance_hand_over(&link, &probe);
                    self.answer_vitals(now, &link, &probe);
                }
            }
            Input::Recorded(version) => {
                (self.version, self.recording_since) = (version, None);
                self.leader.handle_recorded(now);
                self.node.shared_status.lock().recorded = Revision::of(self.leader.state());
            }
            Input::Registrations(registrations) => {
                self.report_losses(&registrations);
                self.leader.handle_registrations(registrations);
            }
            Input::StoreAnswered => {
                self.leader.handle_store_answer(now);
                self.isolation.handle_confirmation();
                self.restoration = Restoration::NotNeeded;
            }
            Input::StoreEmptied => self.handle_emptied_store(now),
            Input::RestoreRefused => self.restoration = Restoration::NotNeeded,
            Input::EpochLost if self.hand_over.is_some() => self.drain(),
            Input::EpochLost => return Flow::Break("another node claimed the next"),
            Input::Resign(epoch) if epoch == self.leader.state().epoch => {
                return Flow::Break("its region needs a later one");
            }
            Input::Resign(_) => {}
            Input::CacheChecked { cut, changed } => self.lead(now, cut, changed.as_deref()),
            Input::HandOver { to, done } => self.begin_hand_over(now, to, done),
            Input::Leased(until) => self.lease_end = self.lease_end.max(until),
            Input::Drained => {
                self.retire();
                self.end_if_retired()?;
            }
        }
        Flow::Continue(())
    }

    fn tick(&mut self, now: Instant) -> Flow {
        self.review_snapshots(now);
        if !self.leader.successors.is_empty() {
            self.node.shared_status.lock().successors.clone_from(&self.leader.successors);
        }
        self.leader.tick(now);
        self.batch_bytes.store(self.leader.batch_bytes(), Relaxed);
        if self.leader.is_shipping_bulk() {
            self.comparison.handle_bulk(now);
        }
        self.watch_for_isolation();
        if self.leader.has_outgrown_journals(now) {
            return Flow::Break(
                "a batch does not fit the storage nodes' journals; raise journal_mb",
            );
        }
        self.growth.update(&mut self.leader);
        let waiting = self.recording_since.map_or(Duration::ZERO, |since| now.since(since));
        let state = self.leader.state();
        let limit = failover::allowance(RECORD_TIMEOUT_IN_RECOVERY, state.epoch, &state.history);
        if !self.leader.is_open() && waiting > limit + self.claim_took {
            self.keep_claim_for_the_store();
            return Flow::Break("it cannot reach the metadata store");
        }
        Flow::Continue(())
    }

    /// Reports this writer as cut off once it may have a successor that nobody can tell it of. It
    /// keeps the epoch: if the metadata store is down for everyone, there can be no successor, and
    /// commits go on as soon as storage answers again.
    fn watch_for_isolation(&mut self) {
        self.isolation.tick();
        self.node.shared_status.lock().unconfirmed =
            self.publisher.is_some() && self.isolation.is_unconfirmed();
        let cut_off = self.publisher.is_some()
            && self.isolation.is_cut_off(&self.node.shared_status.lock().other_databases);
        let was_cut_off = std::mem::replace(&mut self.node.shared_status.lock().cut_off, cut_off);
        if cut_off && !was_cut_off {
            let name = &self.node.config.name;
            tracing::info!("{name} reaches neither storage nor the metadata store");
        }
    }

    /// Carries out all that the state machine asks for. This is where messages are sent, and where
    /// the engine is told of the new durable point, once for all the batches that reached it.
    fn act(&mut self) -> Flow {
        self.update_panel();
        let mut durable = None;
        let outcome = loop {
            match self.leader.poll_action() {
                None => break Flow::Continue(()),
                Some(Action::Deposed) => break Flow::Break("a storage node knows of a later one"),
                Some(Action::Refuted(old)) => {
                    self.node.set_old_metadata(Some(old));
                    self.node.shared_status.lock().recorded = old.seen;
                    break Flow::Break("it was claimed on an old copy of the metadata");
                }
                Some(Action::Rivalled) => {
                    break Flow::Break("another node holds it too, so the metadata store is split");
                }
                Some(Action::Send { to, frame }) => {
                    // A batch takes a system call for each node, which earlier commits need not wait for.
                    self.announce_durable(durable.take());
                    self.gauges.count_message(frame.len());
                    self.links.send(&self.leader.state().layout, to, frame);
                }
                Some(Action::SendAside { to, frame }) => {
                    self.gauges.count_message(frame.len());
                    self.side_links.send(&self.leader.state().layout, to, frame);
                }
                Some(Action::Durable(batch)) => durable = Some(self.handle_durable(&batch)),
                Some(Action::Confirmed { round, until }) => self.handle_confirmed(round, until),
                Some(Action::Record(next)) => {
                    self.recording_since = Some(self.node.host.now());
                    let before =
                        Versioned { version: self.version, value: self.leader.state().clone() };
                    self.node.host.spawn(recorder::record(
                        self.node.clone(),
                        self.inputs.clone(),
                        before,
                        next,
                    ));
                }
                Some(Action::Adopted) => {
                    let state = self.leader.state();
                    self.links.prune(&state.layout);
                    self.side_links.prune(&state.layout);
                    *self.pace.lock() = self.leader.pace();
                    self.node.reader.set_map(Map {
                        epoch: state.epoch,
                        history: state.history.clone(),
                        layout: state.layout.clone(),
                    });
                }
                Some(Action::Open { cut }) => {
                    let changes = self.replica.changes_until(cut.clone());
                    let inputs = self.inputs.clone();
                    self.node.host.spawn(async move {
                        let _ =
                            inputs.send(Input::CacheChecked { cut, changed: changes.await }).await;
                    });
                }
            }
        };
        self.announce_durable(durable);
        self.time_shipping();
        self.first_reply = None;
        outcome
    }

    /// Tells the engine of the last batch that became durable, if any did.
    fn announce_durable(&mut self, durable: Option<ReadPoint>) {
        if let Some(point) = durable {
            *self.pace.lock() = self.leader.pace();
            self.replica.compute.durable(point);
        }
    }

    /// The confirmer, from when the volume opens until the epoch is over.
    fn confirmer(&self) -> Option<&Confirmer> {
        let retired = self.retirement.as_ref().map(|it| &it.publisher);
        self.publisher.as_ref().or(retired).map(|it| &*it.confirmer)
    }

    fn update_panel(&self) {
        if let Some(confirmer) = self.confirmer() {
            let panel = self.leader.panel(self.node.host.now());
            confirmer.set_panel(panel, &self.leader.state().layout);
        }
    }

    fn time_shipping(&mut self) {
        for flight in self.in_flight.iter_mut().rev().take_while(|flight| flight.sent.is_none()) {
            let sent = *flight.sent.insert(self.node.host.now());
            self.gauges.shipping.observe(sent.since(flight.appended));
        }
    }

    /// Passes a batch that has become durable on to the replicas, and gives its read point.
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
        let (bytes, loads) = (batch.encoded_len() as u64, self.node.points.loads.take(point.lsn()));
        self.replica.retention.handle_durable(now, point.lsn(), bytes, &loads);
        if let Some(publisher) = &self.publisher {
            publisher.push(batch.whole(), point.clone());
        }
        if self.leader.is_followed() {
            self.node.tap.push(&self.leader.state().history, batch.whole());
        }
        point
    }

    fn handle_confirmed(&mut self, round: u64, until: Instant) {
        self.lease_end = self.lease_end.max(until);
        self.isolation.handle_confirmation();
        self.node.shared_status.lock().lease_end = until;
        self.restore_if_confirmed(round);
        if let Some(publisher) = &self.publisher {
            publisher.confirmer.handle_lease(until);
            let stalled_for = self.leader.hindered_for(self.node.host.now());
            publisher.send(publisher::Input::Confirmed { round, stalled_for });
        }
    }

    /// Makes the engine the writer. Its cache is brought to the cut first, or it would overwrite
    /// the commits that it had not been sent.
    fn lead(&mut self, now: Instant, cut: Tails, changed: Option<&[PageId]>) {
        self.replica.skip(cut.clone(), changed);
        let point = self.replica.promote();
        assert_eq!(point.lsn(), cut.lsn, "a replica applied a batch that recovery cut (P3)");
        self.room.exchange(now, &mut self.leader);
        self.growth.update(&mut self.leader);
        let state = self.leader.state();
        tracing::info!(
            "{} is the writer of epoch {}, from {}",
            state.leader.name,
            state.epoch.0,
            cut.lsn
        );
        self.batch_bytes.store(self.leader.batch_bytes(), Relaxed);
        let publisher = Publisher::start(self.node, point);
        let confirmer = publisher.confirmer.clone();
        *self.node.confirmer.lock() = (state.leader.nonce, Arc::downgrade(&confirmer));
        let appender = Appender {
            node: self.node.clone(),
            cluster: state.cluster,
            history: state.history.clone(),
            confirmer: confirmer.clone(),
            geometry: state.layout.geometry,
            tails: Mutex::new(cut),
            batches: self.batches.clone(),
            pace: self.pace.clone(),
            batch_bytes: self.batch_bytes.clone(),
            room: self.room.clone(),
            growth: self.growth.clone(),
        };
        {
            let mut shared_status = self.node.shared_status.lock();
            shared_status.successors.clone_from(&self.leader.successors);
            shared_status.first_cut = state.history.cuts().first().map(|cut| cut.at);
        }
        self.replica.compute.lead(Arc::new(appender), state.history.first_batch());
        // The engine owns the confirmer, through its log.
        let compute = Arc::downgrade(&self.replica.compute);
        confirmer.set_listener(move |until| {
            if let Some(compute) = compute.upgrade() {
                compute.leased(until);
            }
        });
        confirmer.handle_lease(self.lease_end);
        self.publisher = Some(publisher);
        self.report(now);
    }

    fn report(&mut self, now: Instant) {
        let mut fleet = self.leader.status(now);
        self.archive_lag.review(self.node, fleet.archive.as_mut());
        let room = self.room.exchange(now, &mut self.leader);
        self.leader.handle_room(room.for_growth);
        // A commit is refused before it would take the last of the room, so that may never be zero.
        if fleet.short_of_room
            || room.for_growth < SHORTAGE_BATCHES * self.leader.batch_bytes() as u64
        {
            self.leader.handle_shortage(now);
        }
        let epoch = self.leader.state().epoch;
        let replicas = self
            .publisher
            .iter()
            .flat_map(|publisher| publisher.subscribers.lock().replicas.clone());
        let replicas: Vec<_> = replicas.map(|(_, replica)| replica).collect();
        self.gauges.report(epoch, &fleet, &replicas);
        self.replica.retention.handle_disks(fleet.has_full_disk(), fleet.held_bytes());
        let oldest_snapshot = self.oldest_snapshot(now);
        self.gauges.report_snapshot(oldest_snapshot.as_ref());
        for event in self.fleet_events.since_last(now, &fleet) {
            tracing::info!("{event}");
        }
        let status = &mut self.node.shared_status.lock().status;
        status.role = if self.publisher.is_some() { Role::Writer } else { Role::Recovering };
        self.leader.set_lacks_store(status.metadata_unreachable);
        status.epoch = epoch;
        status.fleet = Some(fleet);
        status.replicas = replicas;
        status.oldest_snapshot = oldest_snapshot;
    }

    /// Reports the losses of commits that the registrations record. That keeps the alarm up even if
    /// the nodes that raised it have been stopped.
    fn report_losses(&self, registrations: &Registrations) {
        let losses: Vec<_> = (registrations.iter())
            .filter_map(|(name, entry)| {
                let mut entry = entry.clone();
                entry.settle_objection(self.leader.state());
                Some((name, entry.unacknowledged_loss()?))
            })
            .collect();
        if losses.len() as i64 > self.gauges.loss_reports.get() {
            for (name, lost) in &losses {
                tracing::error!("ACKNOWLEDGED COMMITS WERE LOST, says {name}: {lost}");
            }
        }
        self.gauges.loss_reports.set(losses.len() as i64);
    }

    fn step_down(self) {
        *self.node.role.lock() = RoleState::Following;
        // Transactions of this term may keep the confirmer alive, but nobody will bring its panel up to date.
        if let Some(confirmer) = self.confirmer() {
            confirmer.set_panel(Panel::default(), &self.leader.state().layout);
            confirmer.set_listener(|_| {});
        }
        if self.publisher.is_some() {
            self.replica.compute.depose();
        }
        if let Some(retirement) = &self.retirement {
            self.release(retirement);
        }
        self.replica.retention.handle_disks(false, 0);
        self.gauges.clear();
        let SharedStatus { status, cut_off, unconfirmed, .. } =
            &mut *self.node.shared_status.lock();
        (*cut_off, *unconfirmed) = (false, false);
        status.role = Role::Replica;
        status.fleet = None;
        status.replicas = Vec::new();
        status.oldest_snapshot = None;
        if let Some(hand_over) = self.hand_over {
            hand_over.finish();
        }
    }
}
