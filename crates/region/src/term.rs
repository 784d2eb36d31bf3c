//! What the holder of an epoch does, by the volume's duty: writing, stopping, being promoted, rejoining.
//!
//! ```text
//!   Follows ── promote ──► Promotes ──► Writes ── a standby's claim ──► Stopped ── rejoin ──► Follows
//! ```
//!
//! Each arrow is one batch, so a failover finds the volume before it or after it, and goes on from there.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ledgerline_archive::{Archive, Location, Position, VolumeId};
use ledgerline_engine::Engine;
use ledgerline_log::clock::{CLOCK_PAGE, clock_change, time_of};
use ledgerline_log::port::{Compute, Log, Pages};
use ledgerline_log::{Epoch, Lsn, Record};
use ledgerline_protocol::archiving::Successor;
use ledgerline_protocol::metadata::VOLUME_KEY;
use ledgerline_volume::origin;
use tokio::sync::mpsc;

use crate::orders::Request;
use crate::ports::{PrivateLog, Relay};
use crate::skipping::Skip;
use crate::switch::{State, Switch, Term};
use crate::{Answer, Duty, Order, Promotion, Source, Standing, Stop, Upstream};

/// A writer looks this often whether its storage nodes have found a claim.
const WATCH_EVERY: Duration = Duration::from_millis(20);
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(200);
const STORE_PATIENCE: Duration = Duration::from_secs(1);
const HOLD_AGAIN_AFTER: Duration = Duration::from_secs(2);
const REJOIN_WITHIN: Duration = Duration::from_secs(24 * 60 * 60);
/// A standby's epoch is raised this far above its source's, so that few of the source's failovers cost it one.
const EPOCHS_AHEAD: u32 = 16;

/// The epoch is over, or is being handed over.
pub(crate) struct Ended;

pub(crate) struct Leader {
    pub switch: Arc<Switch>,
    id: u64,
    pub log: Arc<dyn Log>,
    epoch: Epoch,
    pub cluster: u64,
}

impl Leader {
    pub fn new(switch: Arc<Switch>, id: u64, log: Arc<dyn Log>, epoch: Epoch) -> Self {
        Self { switch, id, cluster: log.cluster().unwrap_or_default(), log, epoch }
    }

    /// Whether the volume is known to take commits, with no claim on it.
    pub fn may_lead_at_once(&self, state: &State) -> bool {
        let is_empty = state.point.as_ref().is_some_and(|point| point.lsn() == Lsn::ZERO);
        let standing = self.own_standing(state);
        (state.is_known || is_empty)
            && !self.is_just_restored(state)
            && matches!(standing.duty, Duty::Writes(_))
            && (state.has_served || standing.predecessors().is_empty())
            && standing.unanswered(&self.switch.volume.successors()).is_none()
    }

    pub fn own_standing(&self, state: &State) -> Standing {
        let ordinary = || Standing::ordinary(self.cluster);
        state.standing.clone().filter(|it| it.cluster == self.cluster).unwrap_or_else(ordinary)
    }

    fn is_just_restored(&self, state: &State) -> bool {
        let cut = state.point.as_ref().map(|point| point.lsn());
        let has_record = state.standing.as_ref().is_some_and(|it| it.cluster == self.cluster);
        cut != Some(Lsn::ZERO) && cut == self.switch.volume.first_cut() && !has_record
    }

    pub async fn run(self, orders: mpsc::Receiver<Request>, has_led: bool) -> Result<(), Ended> {
        tokio::select! {
            biased;
            outcome = self.do_duties(orders, has_led) => outcome,
            never = self.keep_feeding() => match never {},
        }
    }

    async fn do_duties(
        &self,
        mut orders: mpsc::Receiver<Request>,
        mut has_led: bool,
    ) -> Result<(), Ended> {
        let mut standing = self.first_standing(has_led).await?;
        let mut is_inherited = true;
        loop {
            let duty = match standing.duty.clone() {
                Duty::Writes(promotion) => {
                    let stop = self.write(&standing, promotion, &mut orders, &mut has_led).await?;
                    let claims = self.switch.volume.successors().into_iter();
                    standing.answer(claims.chain([stop.successor]));
                    Duty::Stopped(stop)
                }
                Duty::Follows(upstream) => {
                    let promotion = self.follow(&mut standing, upstream, &mut orders).await?;
                    self.with_state(|state| state.has_served = true)?;
                    // A claim on a standby was made by mistake, unless its maker has been forced to write.
                    let claims = self.switch.volume.successors().into_iter();
                    standing.answer(claims.filter(|it| it.taken.is_none()));
                    Duty::Promotes(Some(promotion))
                }
                Duty::Promotes(promotion) => {
                    let skip = self.plan_skip(&standing, promotion.as_ref()).await;
                    if is_inherited && let Some(promotion) = &promotion {
                        self.record_repeated_skip(promotion, skip.margins).await;
                    }
                    let values = skip.values(self.switch.surroundings.margin());
                    self.prepare(skip).await?;
                    standing.lineage.skipped = standing.lineage.skipped.saturating_add(values);
                    Duty::Writes(promotion)
                }
                Duty::Stopped(stop) => self.stand_by(&mut standing, stop, &mut orders).await?,
            };
            standing.assume(duty);
            is_inherited = false;
            self.record(&standing).await?;
            // A batch that is durable confirms the epoch, for the reads that a writer made before it stopped.
            self.with_term(|_| self.switch.engine.settle_last_reads(true))?;
        }
    }

    /// Finds the volume's duty at the cut. One that has no batch of its own yet has it from the restore's plan.
    async fn first_standing(&self, has_led: bool) -> Result<Standing, Ended> {
        let look = |state: &mut State| {
            (state.is_known || has_led)
                .then(|| (self.own_standing(state), !has_led && self.is_just_restored(state)))
        };
        let (mut standing, is_just_restored) = self.switch.until(look).await;
        if !is_just_restored {
            return Ok(standing);
        }
        let origin = loop {
            match origin::under_way(&*self.switch.store).await {
                Ok(origin) => break origin,
                Err(_) => self.switch.host.sleep(RETRY_AFTER).await,
            }
        };
        if let Some(origin) = origin.filter(|origin| origin.follows) {
            let mut upstream = self.upstream(Source::of(&origin), origin.lsn)?;
            // The page still has the source's record, and an idle source may never write it again.
            let theirs = self.with_state(|state| state.standing.clone())?;
            upstream.note_source(self.cluster, theirs.as_ref());
            if let Some(theirs) = &theirs {
                standing.inherit(&upstream.source, theirs);
            }
            if upstream.stopped_for.is_some() {
                upstream.as_of = Some(self.last_date().await?);
            }
            standing.duty = Duty::Follows(upstream);
            self.record(&standing).await?;
        }
        Ok(standing)
    }

    fn upstream(&self, source: Source, lsn: Lsn) -> Result<Upstream, Ended> {
        let (since, position) =
            (self.with_term(|term| term.next)?, Position { lsn, lineage: None });
        Ok(Upstream {
            source,
            since,
            position,
            as_of: None,
            stopped_for: None,
            source_follows: false,
        })
    }

    /// Lets the engine take commits until a standby claims the volume, and then drains it.
    async fn write(
        &self,
        standing: &Standing,
        promotion: Option<Promotion>,
        orders: &mut mpsc::Receiver<Request>,
        has_led: &mut bool,
    ) -> Result<Stop, Ended> {
        let Switch { host, volume, engine, engine_leads, .. } = &*self.switch;
        let (predecessors, mut replacement) = (standing.predecessors(), None);
        if !engine_leads.load(SeqCst) && !self.with_state(|state| state.has_served)? {
            replacement = self.find_replacement(&predecessors).await;
        }
        let claim = || standing.unanswered(&volume.successors()).or(replacement);
        if !engine_leads.load(SeqCst) && claim().is_none() {
            // What the layers above remember of a term, they tell apart by its epoch.
            if std::mem::replace(has_led, true) {
                self.await_store().await;
                return self.resign(self.epoch.next()).await;
            }
            self.with_state(|state| self.switch.let_engine_lead(state))?;
            self.switch.repeat_lease();
        }
        let watch = async {
            loop {
                match claim() {
                    Some(successor) => return successor,
                    None => host.sleep(WATCH_EVERY).await,
                }
            }
        };
        let successor = tokio::select! {
            biased;
            successor = watch => successor,
            successor = self.await_successor(standing, orders) => successor.ok_or(Ended)?,
            successor = self.await_replacement(&predecessors) => successor,
            never = self.record_return(standing) => match never {},
            never = self.hold_promotion(promotion.as_ref()) => match never {},
        };
        let name = successor.cluster;
        tracing::warn!("cluster {name:016x} has claimed this volume, which takes no more commits");
        if engine_leads.load(SeqCst) {
            // Values that are given back would only part this history from that of a region that has taken over.
            let has_taken_over = successor.has_taken_over();
            self.with_state(
                |_| if has_taken_over { engine.drain_as_is() } else { engine.drain() },
            )?
            .await;
            if !self.with_state(|state| self.take_log_back(state))? {
                return self.resign(self.epoch.next()).await;
            }
        }
        let last = self.with_state(|state| state.point.as_ref().map(|point| point.lsn()))?;
        Ok(Stop { successor, last: last.ok_or(Ended)? })
    }

    /// Makes a writer that has drained a replica again. False if it had to be deposed.
    fn take_log_back(&self, state: &mut State) -> bool {
        self.switch.engine_leads.store(false, SeqCst);
        state.point = self.switch.engine.retire();
        let (Some(point), Some(term)) = (&state.point, &mut state.term) else { return false };
        if point.lsn().epoch() == self.epoch {
            term.next = point.lsn().next();
        }
        true
    }

    /// Keeps this volume's log since its promotion for a day at least, since the former source rejoins from there.
    async fn hold_promotion(&self, promotion: Option<&Promotion>) -> Infallible {
        let Switch { host, surroundings, .. } = &*self.switch;
        let is_recent = |time| self.switch.age_of(time) < REJOIN_WITHIN;
        while let Some(promotion) = promotion.filter(|it| it.upstream.as_of.is_some_and(is_recent))
            && surroundings.own_archive().is_some()
        {
            let hold = async {
                let archive = self.open_own_archive().await.ok()?;
                // A hold is dated by a manifest.
                archive.manifests().await.ok()?.newest()?;
                archive.hold(promotion.at).await.ok()
            };
            if hold.await.is_some() {
                break;
            }
            host.sleep(HOLD_AGAIN_AFTER).await;
        }
        std::future::pending().await
    }

    /// Opens this volume's latest timeline.
    pub async fn open_own_archive(&self) -> Result<Archive, String> {
        let Switch { host, surroundings, .. } = &*self.switch;
        let location = surroundings.own_archive().ok_or("this node lacks `archive`, or its key")?;
        let volumes = ledgerline_archive::volumes(host, &location).await;
        let mut volumes = volumes.map_err(|error| error.to_string())?.into_iter();
        let id = volumes.rfind(|id| id.cluster == self.cluster);
        let id = id.ok_or_else(|| format!("{} lacks this volume", location.url))?;
        Archive::open(host, &location, id).await.map_err(|error| error.to_string())
    }

    /// Says whether the claim is new.
    pub async fn claim(&self, source: &Source, claim: Successor) -> Result<bool, String> {
        let (location, id) = self.locate(source)?;
        let put = ledgerline_archive::claim(&self.switch.host, &location, id, claim);
        put.await.map_err(|error| error.to_string())
    }

    pub fn locate(&self, source: &Source) -> Result<(Location, VolumeId), String> {
        let id = source.volume.parse().map_err(|_| "the source names no volume")?;
        Ok((self.switch.surroundings.locate(source)?, id))
    }

    /// Has a private writer make the volume ready, while clients still find a replica here.
    async fn prepare(&self, Skip { margins, mut besides }: Skip) -> Result<(), Ended> {
        let Switch { host, surroundings, pages, .. } = &*self.switch;
        let private = Engine::new(host.clone(), surroundings.private_engine(), pages.clone());
        let log = PrivateLog {
            inner: self.log.clone(),
            switch: Arc::downgrade(&self.switch),
            term: self.id,
        };
        self.with_state(|state| {
            let (point, term) = state.point.clone().zip(state.term.as_ref())?;
            private.skip(point, None);
            private.lead(Arc::new(log), term.next);
            let private = Some(private.clone());
            *pages.relay.write() = Some(Relay { log: self.log.clone(), private });
            Some(())
        })?
        .ok_or(Ended)?;
        self.switch.repeat_lease();
        for _ in 0..margins.max(1) {
            let skip = (margins > 0).then_some(std::mem::take(&mut besides));
            while let Err(why) = surroundings.prepare(private.clone(), skip).await {
                self.set_problem(Some(format!("the promotion cannot be finished yet: {why}")));
                host.sleep(RETRY_AFTER).await;
            }
        }
        self.set_problem(None);
        private.drain().await;
        if private.retire().is_none() {
            return self.resign(self.epoch.next()).await;
        }
        private.settle_last_reads(false);
        self.with_state(|_| {
            *pages.relay.write() = Some(Relay { log: self.log.clone(), private: None });
        })
    }

    /// Serves reads in a region that has stopped, until an operator gives it another duty.
    async fn stand_by(
        &self,
        standing: &mut Standing,
        stop: Stop,
        orders: &mut mpsc::Receiver<Request>,
    ) -> Result<Duty, Ended> {
        self.begin_relay()?;
        loop {
            // Another standby than the one that asked may have taken over.
            let mut claims = self.switch.volume.successors();
            claims.retain(|claim| claim.taken.is_some() && !stop.successor.covers(*claim));
            if let Some(successor) = standing.unanswered(&claims) {
                standing.answer([successor]);
                return Ok(Duty::Stopped(Stop { successor, ..stop }));
            }
            let Some(order) = self.switch.host.timeout(RETRY_AFTER, orders.recv()).await else {
                continue;
            };
            let (order, reply) = order.ok_or(Ended)?;
            let answer = match order {
                Order::Promote(manner) if manner.is_forced() => {
                    standing.lineage.parted_at = Some(self.last_date().await?);
                    match self.call_off(standing, stop, manner).await {
                        Ok(()) => return Ok(Duty::Promotes(None)),
                        Err(answer) => answer,
                    }
                }
                Order::Promote(_) => Answer::Refused(format!(
                    "this region has stopped for cluster {:016x}; run `rejoin` to follow that. If it \
                     is gone for good, --force makes this one write again, without its commits",
                    stop.successor.cluster
                )),
                Order::Rejoin { url, key_file } => {
                    let source = Source { url, key_file, volume: String::new() };
                    match self.find_successor(stop, source).await {
                        Ok((source, Promotion { upstream, at, .. }, rewind)) => {
                            standing.answer([upstream.takeover(stop.successor.cluster)]);
                            let as_of = upstream.as_of;
                            let duty =
                                Duty::Follows(Upstream { as_of, ..self.upstream(source, at)? });
                            if !rewind.is_empty() {
                                standing.assume(duty.clone());
                                let records =
                                    rewind.iter().map(|(&page, change)| Record { page, change });
                                self.append(records.collect(), standing, self.last_date().await?)?;
                            }
                            return Ok(duty);
                        }
                        Err(answer) => answer,
                    }
                }
            };
            _ = reply.send(answer);
        }
    }

    /// Returns only in a later epoch than the source's. Positions that pages hold, such as those of the change log, are
    /// made of LSNs, and must go on rising after a promotion (R23).
    ///
    /// Nobody can claim an epoch without the metadata store. So the lead is renewed early, and only while that answers.
    pub async fn stay_ahead_of(&self, source: Lsn) -> Result<(), Ended> {
        let lead = self.epoch.0.saturating_sub(source.epoch().0);
        if lead == 0 {
            self.await_store().await;
        } else if lead >= EPOCHS_AHEAD / 2 || !self.does_store_answer().await {
            return Ok(());
        }
        self.resign(Epoch(source.epoch().0 + EPOCHS_AHEAD)).await
    }

    async fn does_store_answer(&self) -> bool {
        let read = self.switch.host.timeout(STORE_PATIENCE, self.switch.store.get(VOLUME_KEY));
        matches!(read.await, Some(Ok(_)))
    }

    /// Goes on serving reads until a new epoch could be claimed.
    async fn await_store(&self) {
        while !self.does_store_answer().await {
            self.set_problem(Some(
                "this region needs a new epoch, and so its metadata store".into(),
            ));
            self.switch.host.sleep(RETRY_AFTER).await;
        }
    }

    async fn resign<T>(&self, least: Epoch) -> Result<T, Ended> {
        self.switch.volume.resign(self.epoch, least).await;
        Err(Ended)
    }

    /// Has the engine serve reads as a replica of this node's own log.
    pub fn begin_relay(&self) -> Result<(), Ended> {
        self.with_state(|_| {
            let relay = || Relay { log: self.log.clone(), private: None };
            self.switch.pages.relay.write().get_or_insert_with(relay);
        })?;
        self.switch.repeat_lease();
        Ok(())
    }

    /// Logs a batch with nothing but the standing, and waits until it is durable.
    async fn record(&self, standing: &Standing) -> Result<(), Ended> {
        // Another region may have taken commits since the last batch, so only one that takes them moves the clock.
        let time = match standing.duty {
            Duty::Follows(_) | Duty::Stopped(_) => self.last_date().await?,
            Duty::Promotes(_) | Duty::Writes(_) => self.switch.host.runtime.wall_micros(),
        };
        self.append(Vec::new(), standing, time)?;
        self.begin_relay()?;
        self.settle().await
    }

    /// Returns the time of the last batch that is durable.
    pub async fn last_date(&self) -> Result<i64, Ended> {
        let Switch { host, pages, .. } = &*self.switch;
        loop {
            let at = self.with_state(|state| state.point.clone())?.ok_or(Ended)?;
            match pages.read(CLOCK_PAGE, at).await {
                Ok(page) => return Ok(time_of(&page).unwrap_or_else(|| host.runtime.wall_micros())),
                Err(_) => host.sleep(RETRY_AFTER).await,
            }
        }
    }

    /// Appends the records as one batch, together with the standing that they lead to.
    pub fn append(
        &self,
        records: Vec<Record<'_>>,
        standing: &Standing,
        time: i64,
    ) -> Result<(), Ended> {
        let time = clock_change(time);
        let (standing, mut records) = (standing.to_changes(), records);
        records.push(Record { page: CLOCK_PAGE, change: &time });
        records.extend(standing.iter().map(|(page, change)| Record { page: *page, change }));
        let mut encoded = Vec::with_capacity(records.iter().map(|it| it.change.len() + 8).sum());
        records.iter().for_each(|record| record.encode(&mut encoded));
        self.with_term(|term| term.note_appended(term.log.append(term.next, &records), encoded))
    }

    /// Waits until every batch is durable.
    pub async fn settle(&self) -> Result<(), Ended> {
        self.until(|term| term.in_flight.is_empty()).await
    }

    pub async fn until(&self, holds: impl Fn(&Term) -> bool) -> Result<(), Ended> {
        let look = |state: &mut State| match state.term.as_ref().filter(|it| it.id == self.id) {
            Some(term) => holds(term).then_some(Ok(())),
            None => Some(Err(Ended)),
        };
        self.switch.until(look).await
    }

    pub fn set_problem(&self, problem: Option<String>) {
        let old = self.with_term(|it| std::mem::replace(&mut it.progress.problem, problem.clone()));
        if let (Ok(None), Some(problem)) = (old, problem) {
            tracing::warn!("{problem}");
        }
    }

    pub fn with_term<T>(&self, act: impl FnOnce(&mut Term) -> T) -> Result<T, Ended> {
        self.with_state(|state| state.term.as_mut().map(act))?.ok_or(Ended)
    }

    /// Acts only while the term is this one, and may still begin something.
    fn with_state<T>(&self, act: impl FnOnce(&mut State) -> T) -> Result<T, Ended> {
        let mut state = self.switch.state.lock();
        let is_open = state.term.as_ref().is_some_and(|it| it.id == self.id && !it.is_draining);
        if is_open { Ok(act(&mut state)) } else { Err(Ended) }
    }
}
