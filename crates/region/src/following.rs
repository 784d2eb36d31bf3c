//! A standby's leader: it appends its source's batches as its own, until it is promoted (R26).
//!
//! It has them from the archive's rounds, and beyond their end from the writer's feed (R30).

use std::convert::Infallible;
use std::time::Duration;

use ledgerline_archive::{Archive, Error, Position, VolumeId};
use ledgerline_host::Instant;
use ledgerline_log::clock::{CLOCK_PAGE, time_of};
use ledgerline_log::{Lsn, Malformed, Page, Record, Records};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::orders::Request;
use crate::past::standing_at;
use crate::promoting::Attempt;
use crate::term::{Ended, Leader, RETRY_AFTER};
use crate::{Duty, LINEAGE_PAGE, Manner, Order, Promotion, STANDING_PAGE, Standing, Upstream};

/// The archive is listed this often while the standby has all of it.
const POLL_EVERY: Duration = Duration::from_millis(100);
/// While the feed brings batches, it is listed this often, and the archive only after so long.
const FEED_POLL: Duration = Duration::from_millis(40);
const FED_POLL_EVERY: Duration = Duration::from_millis(500);
/// A feed that takes longer to read is left alone for a while, so that it does not hold the rounds up.
const FEED_PATIENCE: Duration = Duration::from_secs(1);
const FEED_REST: Duration = Duration::from_secs(3);
/// The feed takes the standby at most this far beyond the archive's end, by the source's clock. So an archive
/// that is further behind is an older copy, and a source that has stopped archiving, and sees no claim, shows as lag.
const MOST_AHEAD_MICROS: i64 = 5_000_000;
/// Replicas, and standbys of this one, learn its lag from its log. So it logs that this often while its source is idle.
const CONFIRM_EVERY_MICROS: i64 = 2_000_000;
const RIVALS_PATIENCE: Duration = Duration::from_secs(3);
const LOOK_FOR_RIVALS_EVERY: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_secs(1);
const INHERIT_AGAIN_AFTER: Duration = Duration::from_secs(3);
const HOLD_EVERY: Duration = Duration::from_secs(60 * 60);
const HOLD_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// These bound the batches that are not yet durable (R3). A lightly loaded source makes a thousand small ones a
/// second, and a standby that catches up needs several times that rate.
const MAX_BATCHES_IN_FLIGHT: usize = 512;
const MAX_BYTES_IN_FLIGHT: usize = 8 << 20;
/// A source that runs adds to its archive well within this time.
pub(crate) const SILENT_AFTER: Duration = Duration::from_secs(10);

pub(crate) struct Follower<'a> {
    pub leader: &'a Leader,
    pub reached: Mutex<Reached>,
    pub attempt: Mutex<Attempt>,
    /// How long the last few listings took. One alone may have been held up by a pause of this process.
    pub request_times: Mutex<[Duration; 3]>,
}

pub(crate) struct Reached {
    /// As of the last batch that was appended, which may not be durable yet.
    pub upstream: Upstream,
    /// This volume's own record, as of that batch, but for its duty.
    pub own: Standing,
    /// A batch of this term has brought the source's record, so `own` has its lineage.
    has_inherited: bool,
    pub advanced_at: Instant,
    /// The time on the clock page, and the `as_of` on the standing's, as of the last batch.
    dated: i64,
    logged_as_of: Option<i64>,
    /// Another standby has taken over from the source, which may not have logged its stop yet.
    pub is_source_replaced: bool,
    /// The standby has all that the archive had at this time.
    pub caught_up_at: Option<Instant>,
    /// The source's time of the archive's end, as it was then.
    pub archive_time: Option<i64>,
    /// Its last batch is the archive's, and not one that only the feed has.
    pub is_archived: bool,
    /// When it last caught up with an end that was later than the one before.
    pub heard_at: Option<Instant>,
    /// When it last found the end before the present one to be the newest.
    pub former_end_at: Option<Instant>,
    /// The round that made the archive's present end began after this time, so the source still ran then.
    pub source_ran_at: Option<Instant>,
}

impl Reached {
    /// Notes that the standby has all of an archive whose end, when it was listed, had this time.
    fn note_end(&mut self, listed_at: Instant, time: i64) {
        if self.archive_time.replace(time).is_some_and(|before| before != time) {
            // The next round may have been under way when an end was listed. The one after it was not.
            self.source_ran_at = std::mem::replace(&mut self.former_end_at, self.caught_up_at);
            self.heard_at = Some(listed_at);
        }
        self.caught_up_at = Some(listed_at);
    }
}

enum Failure {
    Ended,
    /// The standby stays where it is, and tries again.
    Problem(String),
}

impl From<Ended> for Failure {
    fn from(_: Ended) -> Self {
        Self::Ended
    }
}

impl<E: std::error::Error> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Problem(error.to_string())
    }
}

impl Leader {
    /// Follows the source, and returns once the standby is to be promoted.
    pub async fn follow(
        &self,
        standing: &mut Standing,
        upstream: Upstream,
        orders: &mut mpsc::Receiver<Request>,
    ) -> Result<Promotion, Ended> {
        self.begin_relay()?;
        self.stay_ahead_of(upstream.position.lsn).await?;
        let reached = Reached {
            dated: self.last_date().await?,
            logged_as_of: upstream.as_of,
            is_source_replaced: false,
            upstream,
            own: standing.clone(),
            has_inherited: false,
            advanced_at: self.switch.host.now(),
            caught_up_at: None,
            archive_time: None,
            is_archived: false,
            heard_at: None,
            former_end_at: None,
            source_ran_at: None,
        };
        let (reached, attempt) = (Mutex::new(reached), Mutex::default());
        let follower = Follower { leader: self, reached, attempt, request_times: Mutex::default() };
        let is_lossless = loop {
            // Each of these may be dropped wherever it waits, as a batch and its position are noted in one step.
            let (manner, reply) = tokio::select! {
                biased;
                outcome = follower.keep_up() => outcome.map(|()| (Manner::Planned, None))?,
                order = follower.await_takeover(orders) => order.map(|(manner, reply)| (manner, Some(reply)))?,
                never = follower.keep_holding() => match never {},
                never = follower.catch_up_on_lineage() => match never {},
            };
            match (follower.take_over(manner).await, reply) {
                (Ok(is_lossless), _) => break is_lossless,
                (Err(answer), Some(reply)) => _ = reply.send(answer),
                (Err(answer), None) => {
                    // The next order would otherwise be cut short by the next attempt, and never learn why.
                    if let Ok((Order::Promote(_), reply)) = orders.try_recv() {
                        _ = reply.send(answer);
                    }
                    self.switch.host.sleep(RETRY_AFTER).await;
                }
            }
        };
        self.set_problem(None);
        let Reached { upstream, own, dated, .. } = follower.reached.into_inner();
        *standing = own;
        if upstream.as_of.is_none() {
            standing.lineage.parted_at = Some(dated);
        }
        tracing::info!("promoted at LSN {} of the source", upstream.position.lsn);
        Ok(Promotion { upstream, at: self.with_term(|term| term.next)?, is_lossless })
    }
}

impl Follower<'_> {
    pub fn upstream(&self) -> Upstream {
        self.reached.lock().upstream.clone()
    }

    async fn open(&self) -> Result<Archive, Failure> {
        let (location, id) =
            self.leader.locate(&self.upstream().source).map_err(Failure::Problem)?;
        Ok(Archive::open(&self.leader.switch.host, &location, id).await?)
    }

    /// Returns once the standby is to take over with every commit.
    async fn keep_up(&self) -> Result<(), Ended> {
        loop {
            match self.read_on().await {
                Ok(()) => return Ok(()),
                Err(Failure::Ended) => return Err(Ended),
                Err(Failure::Problem(why)) => {
                    self.leader.set_problem(Some(format!("the standby cannot go on: {why}")));
                }
            }
            self.leader.switch.host.sleep(AFTER_FAILURE).await;
        }
    }

    async fn read_on(&self) -> Result<(), Failure> {
        let (leader, archive) = (self.leader, self.open().await?);
        let (host, most_bytes) = (&leader.switch.host, leader.switch.surroundings.replay_bytes());
        let (mut feed_rests_until, mut rivals_due) = (host.now(), host.now());
        loop {
            let (listed_at, from) = (host.now(), self.upstream().position);
            let replay = archive.replay(from, most_bytes);
            let mut replay = if listed_at < rivals_due {
                replay.await?
            } else {
                rivals_due = listed_at + LOOK_FOR_RIVALS_EVERY;
                futures::future::join(replay, self.look_for_rivals(&archive)).await.0?
            };
            while let Some((position, records)) = replay.next_batch()? {
                self.append(position, &records).await?;
            }
            let mut is_fed = false;
            if let Some(time) = replay.end() {
                let limit = time.saturating_add(MOST_AHEAD_MICROS);
                if replay.is_ahead() && self.upstream().as_of > Some(limit) {
                    let why = "the archive ends long before the standby, so it is an older copy";
                    return Err(Failure::Problem(why.into()));
                }
                // The feed is read before the standby counts as caught up, so that a promotion has all of it.
                if !self.upstream().is_handed_to(leader.cluster) && listed_at >= feed_rests_until {
                    match self.read_feed(&archive, limit).await? {
                        Some(has_batches) => is_fed = has_batches,
                        None => feed_rests_until = host.now() + FEED_REST,
                    }
                }
                if leader.switch.age_of(time) > SILENT_AFTER {
                    self.check_timeline(archive.id()).await?;
                }
                leader.settle().await?;
                if self.reached.lock().archive_time != Some(time) {
                    self.note_round();
                }
                let (as_of, logged) = {
                    let mut reached = self.reached.lock();
                    reached.note_end(listed_at, time);
                    if reached.upstream.source_writes() && !reached.is_source_replaced {
                        reached.upstream.as_of = reached.upstream.as_of.max(Some(time));
                    }
                    // A promotion that is lossless rests on the archive, as the old region's recovery does (R22).
                    reached.is_archived = !replay.is_ahead() && !is_fed;
                    (reached.upstream.as_of, reached.logged_as_of)
                };
                leader.with_term(|term| term.progress.as_of = as_of)?;
                if as_of > logged.map(|logged| logged.saturating_add(CONFIRM_EVERY_MICROS)) {
                    self.await_room(&[], 0).await?;
                    self.record_position()?;
                }
                if self.is_due() {
                    leader.set_problem(None);
                    return Ok(());
                }
            }
            leader.set_problem(None);
            let Some(time) = replay.end() else { continue };
            let next_listing = listed_at + if is_fed { FED_POLL_EVERY } else { POLL_EVERY };
            while is_fed && host.now() + FEED_POLL < next_listing {
                host.sleep(FEED_POLL).await;
                let limit = time.saturating_add(MOST_AHEAD_MICROS);
                is_fed = self.read_feed(&archive, limit).await?.is_some();
            }
            host.runtime.sleep_until(listed_at + POLL_EVERY).await;
        }
    }

    /// Notes whether another standby has taken over. After a failure the last answer stands.
    async fn look_for_rivals(&self, archive: &Archive) {
        let host = &self.leader.switch.host;
        let began = host.now();
        if let Some(Ok(seen)) = host.timeout(RIVALS_PATIENCE, archive.handovers()).await {
            let [_, second, third] = *self.request_times.lock();
            *self.request_times.lock() = [second, third, host.now().since(began)];
            let last = seen.decided.last().and_then(|last| last.successor());
            self.reached.lock().is_source_replaced =
                last.is_some_and(|it| it.cluster != self.leader.cluster);
        }
    }

    /// Appends the feed's next batches, up to those logged at the time `limit`, and says whether it had any.
    /// `None` means that it could not be read, which is no problem, since the archive's rounds bring the same.
    async fn read_feed(&self, archive: &Archive, limit: i64) -> Result<Option<bool>, Failure> {
        let from = self.upstream().position;
        let read = self.leader.switch.host.timeout(FEED_PATIENCE, archive.read_feed(from)).await;
        let batches = match read {
            Some(Ok(batches)) => batches,
            Some(Err(Error::Missing(_))) => Vec::new(),
            Some(Err(_)) | None => return Ok(None),
        };
        for (position, records) in batches {
            let clock = Records(&records).flatten().find(|record| record.page == CLOCK_PAGE);
            if clock.map(|it| time_in(it.change)).transpose()?.flatten().is_none_or(|it| it > limit)
            {
                break;
            }
            self.append(position, &records).await?;
        }
        Ok(Some(self.upstream().position != from))
    }

    /// Fails if the source is silent here because it has gone on in another history (R13).
    async fn check_timeline(&self, id: VolumeId) -> Result<(), Failure> {
        let (location, _) =
            self.leader.locate(&self.upstream().source).map_err(Failure::Problem)?;
        let volumes = ledgerline_archive::volumes(&self.leader.switch.host, &location).await?;
        match volumes.into_iter().rfind(|other| other.cluster == id.cluster && *other > id) {
            Some(later) => Err(Failure::Problem(format!(
                "the source has left timeline {id} of its archive, and begun {later}"
            ))),
            None => Ok(()),
        }
    }

    /// Appends one batch of the source's, with the position that it leads to.
    async fn append(&self, at: Position, encoded: &[u8]) -> Result<(), Failure> {
        let mut upstream = Upstream { position: at, ..self.upstream() };
        let (mut records, mut of_standing, mut clock) = (Vec::new(), Vec::new(), None);
        for record in Records(encoded) {
            // These pages are each volume's own.
            match record? {
                Record { page: CLOCK_PAGE, change } => clock = time_in(change)?,
                record @ Record { page: STANDING_PAGE | LINEAGE_PAGE, .. } => {
                    of_standing.push(record)
                }
                record => records.push(record),
            }
        }
        let theirs = Standing::of_records(&of_standing).transpose()?;
        if let Some(theirs) = &theirs {
            upstream.note_source(self.leader.cluster, theirs.as_ref());
        }
        if at.lsn.epoch() != self.upstream().position.lsn.epoch() {
            self.leader.stay_ahead_of(at.lsn).await?;
        }
        self.await_room(&records, encoded.len()).await?;
        let mut reached = self.reached.lock();
        // A batch keeps the time at which its commits were taken, since a restore goes by that.
        if let Some(time) = clock.filter(|_| upstream.source_writes()) {
            reached.dated = time;
            if !reached.is_source_replaced {
                upstream.as_of = clock;
            }
        }
        if let Some(Some(theirs)) = &theirs {
            reached.own.inherit(&upstream.source, theirs);
            reached.has_inherited = true;
        }
        (reached.upstream, reached.is_archived) = (upstream, false);
        reached.advanced_at = self.leader.switch.host.now();
        Ok(self.log(&mut reached, records)?)
    }

    fn log(&self, reached: &mut Reached, records: Vec<Record<'_>>) -> Result<(), Ended> {
        reached.logged_as_of = reached.upstream.as_of;
        reached.dated = reached.dated.max(reached.logged_as_of.unwrap_or(i64::MIN));
        let standing =
            Standing { duty: Duty::Follows(reached.upstream.clone()), ..reached.own.clone() };
        self.leader.append(records, &standing, reached.dated)
    }

    /// Waits until storage can take a batch. One that it could not would hold up all that follow.
    async fn await_room(&self, records: &[Record<'_>], bytes: usize) -> Result<(), Failure> {
        let (leader, log) = (self.leader, &self.leader.log);
        let pages = records.iter().map(|record| record.page.0 + 1).max().unwrap_or(0);
        let began = leader.switch.host.now();
        loop {
            leader
                .until(|term| {
                    term.in_flight.len() < MAX_BATCHES_IN_FLIGHT
                        && term.bytes_in_flight < MAX_BYTES_IN_FLIGHT
                })
                .await?;
            let wanted = (bytes + leader.with_term(|term| term.bytes_in_flight)?) as u64;
            let lack = if pages > log.usable_pages() {
                log.ask_for_pages(pages);
                "its volume has yet to grow"
            } else if wanted > log.room().for_upkeep {
                log.ask_for_room(wanted);
                "its storage is short of room"
            } else if bytes > 2 * log.batch_bytes() {
                // A journal holds four times that size, and a source with the same may exceed it a little.
                "a batch does not fit its journals; raise journal_mb to the source's"
            } else {
                return Ok(());
            };
            if leader.switch.host.now().since(began) > AFTER_FAILURE {
                leader.set_problem(Some(format!("the standby cannot go on: {lack}")));
            }
            leader.switch.host.sleep(RETRY_AFTER / 4).await;
        }
    }

    /// Inherits from the source's record as of the position. A leader of release 0.3.0 passed that by, and a source
    /// that goes on taking commits never writes it again.
    async fn catch_up_on_lineage(&self) -> Infallible {
        let inherit = async || {
            let (archive, Upstream { source, position, .. }) =
                (self.open().await?, self.upstream());
            // The feed may have taken the standby beyond the archive's end.
            let end = archive.manifests().await?.newest().map(|manifest| manifest.id.lsn);
            let at = end.map_or(position.lsn, |end| end.min(position.lsn));
            let Some((theirs, _)) = standing_at(&archive, Some(at)).await? else { return Ok(()) };
            // A standby that lacks no predecessor may have met a later record than this one.
            if self.reached.lock().own.lacks_a_predecessor_of(&theirs) {
                self.await_room(&[], 0).await?;
                let mut reached = self.reached.lock();
                if !reached.has_inherited {
                    reached.own.inherit(&source, &theirs);
                    self.log(&mut reached, Vec::new())?;
                }
            }
            Ok::<_, Failure>(())
        };
        while !self.reached.lock().has_inherited && inherit().await.is_err() {
            self.leader.switch.host.sleep(INHERIT_AGAIN_AFTER).await;
        }
        std::future::pending().await
    }

    /// Keeps the source's log after the last durable position from expiring (R20), and its rounds frequent.
    async fn keep_holding(&self) -> Infallible {
        let switch = &self.leader.switch;
        loop {
            let hold = async {
                let duty = switch.status().map(|status| status.duty);
                let Some(Duty::Follows(durable)) = duty else { return Err(Failure::Ended) };
                let archive = self.open().await?;
                archive.hold(durable.position.lsn).await?;
                Ok(archive.announce_follower().await?)
            };
            let (problem, pause) = match hold.await {
                Ok(()) => (None, HOLD_EVERY),
                Err(Failure::Problem(why)) => (Some(why), HOLD_AGAIN_AFTER),
                Err(Failure::Ended) => (None, HOLD_AGAIN_AFTER),
            };
            _ = self.leader.with_term(|term| term.progress.hold_problem = problem);
            // Both are dated by the source's archive, whose time leaps when the source returns from an outage.
            let archive_time = || self.reached.lock().archive_time;
            let (due, mut dated) = (switch.host.now() + pause, archive_time());
            let has_aged =
                |(then, now): (i64, i64)| now.saturating_sub(then) > HOLD_EVERY.as_micros() as i64;
            while switch.host.now() < due && !dated.zip(archive_time()).is_some_and(has_aged) {
                dated = dated.or(archive_time());
                switch.host.sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Logs the position again, in a batch that has nothing of the source's.
    pub fn record_position(&self) -> Result<(), Ended> {
        self.log(&mut self.reached.lock(), Vec::new())
    }
}

fn time_in(change: &[u8]) -> Result<Option<i64>, Malformed> {
    let mut page = Page::zeroed();
    page.apply(Lsn::ZERO, change)?;
    Ok(time_of(&page))
}
