//! A subscription's leading worker: it finds where to go on, has the tables copied, and then follows the
//! stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_catalog::{
    EngineResult, Landmark, Oid, SourceHistory, SourcePosition, Subscription,
};
use ledgerline_engine::Ticket;
use ledgerline_log::site::SiteId;
use ledgerline_source::pgoutput::{Message, status_update};
use ledgerline_source::{Connection, Copied, Mode};
use ledgerline_value::{PgLsn, Result, bail, datetime, error};
use rustc_hash::FxHashMap;

use super::applier::Applier;
use super::continuity::{self, Replay, Replayed, SourceLog};
use super::worker::Worker;
use super::{first_copy, publisher, site};
use crate::exec::ROWS_AHEAD;

/// While more is waiting, a commit takes transactions until it has this much, or has been open this long.
/// A larger one would merge its rows into their leaves itself, which the engine's threads otherwise do.
const COMMIT_BYTES: usize = 64 << 10;
const COMMIT_TIME: Duration = Duration::from_millis(100);
/// For this long after a commit, the next one waits for company. The socket is then read only once in
/// [`NAP`], as PostgreSQL sends each row by itself and would wake us for each.
const GATHERING_TIME: Duration = Duration::from_millis(20);
const NAP: Duration = Duration::from_millis(1);
/// A position that brings no rows is stored no more often than this.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// The source hears from us this often, and is then asked to answer.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A source that has answered nothing for this long is given up, as by `wal_receiver_timeout`.
const SILENCE_LIMIT: Duration = Duration::from_secs(60);

struct Receiver<'w> {
    worker: &'w mut Worker,
    source: Connection,
    applier: Applier,
    /// The tables whose first copies `stop_lsn` holds back.
    uncopied: Vec<Oid>,
    /// The position of the last commit, which may not be durable yet.
    stored: SourcePosition,
    /// The end of the last whole transaction that has been applied since that commit.
    uncommitted: Option<u64>,
    history: SourceHistory,
    replay: Option<Replay>,
    /// The commits that are not known to be durable, oldest first. R3 bounds them.
    in_flight: VecDeque<(Ticket, u64)>,
    /// The only position that the source may be told, since it then forgets all before it (R24).
    durable: u64,
    committed_at: Instant,
    reported_at: Instant,
    /// The cluster's site, whose keys change without a restart, and whether that has yet to be stored.
    site: SiteId,
    is_site_new: bool,
}

/// What the subscription has durably.
struct Resumption {
    stream: Option<SourcePosition>,
    history: Option<SourceHistory>,
    /// Where each table's changes start.
    starts: FxHashMap<Oid, u64>,
    uncopied: Vec<Oid>,
}

/// Returns only with an error.
pub(super) async fn run(worker: &mut Worker) -> Result<()> {
    let run = worker.run.clone();
    let subscription = &run.subscription;
    let site = site::here(&worker.session.cx);
    let resumption = read_progress(worker).await?;
    if let Some(stored) = &resumption.stream {
        check_stop(subscription, stored.position, &resumption.uncopied)?;
    }
    let mut source = worker.wait(publisher::connect(subscription, Mode::Replication)).await?;
    let (start, history) = find_start(worker, &mut source, &resumption).await?;
    worker.session.cx.session.excused_checks =
        worker.wait(publisher::unvalidated_checks(&mut source)).await?;
    // The slot exists by now, so unless it is moved it has all that the copies lack.
    let Resumption { mut starts, mut uncopied, .. } = resumption;
    if !uncopied.is_empty() {
        run.state.lock().is_copying = true;
        let position =
            first_copy::copy_all(worker, &start.system, &history, uncopied.clone()).await?;
        run.state.lock().is_copying = false;
        if let Some(position) = position {
            starts.extend(uncopied.drain(..).map(|table| (table, position)));
        }
    }

    let replay = worker.wait(continuity::start_stream(&mut source, subscription, &history)).await?;
    let mut receiver = Receiver {
        worker,
        source,
        applier: Applier::new(start.position, starts),
        uncopied,
        in_flight: VecDeque::new(),
        durable: start.position,
        stored: start,
        uncommitted: None,
        history,
        replay,
        committed_at: Instant::now(),
        reported_at: Instant::now(),
        site,
        is_site_new: false,
    };
    let ended = receiver.follow().await;
    let mut state = run.state.lock();
    state.position = Some(receiver.uncommitted.unwrap_or(receiver.applier.position));
    // If the commit that was to end there has itself failed, another run would get no further.
    state.has_undone_others = receiver.uncommitted.is_some_and(|end| run.failed_after != Some(end));
    ended
}

async fn read_progress(worker: &mut Worker) -> Result<Resumption> {
    let (mut starts, mut uncopied) = (FxHashMap::default(), Vec::new());
    worker.begin().await?;
    worker.hold_definition().await?;
    if site::is_restored(&mut worker.session.cx, &worker.run.subscription).await? {
        return Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the subscription was restored from a backup, copied with the disks, or made by release 0.2.0"
        )
        .with_hint("If no other cluster reads its slot, run ALTER SUBSCRIPTION ... ENABLE."));
    }
    site::claim(&mut worker.session.cx, &worker.run.subscription).await?;
    for (&oid, table) in &worker.run.subscription.tables {
        match worker.progress(Some(oid)).read(&mut worker.session.cx.txn).await? {
            None if table.wants_copy => uncopied.push(oid),
            copy => _ = starts.insert(oid, copy.map_or(0, |it| it.position)),
        }
    }
    let stream = worker.progress(None).read(&mut worker.session.cx.txn).await?;
    let history = worker.progress(None).read_history(&mut worker.session.cx.txn).await?;
    let history = history.filter(|it| stream.as_ref().is_some_and(|at| at.position == it.position));
    let ticket = worker.end().await?;
    worker.wait(async { ticket.wait().await.sql() }).await?;
    Ok(Resumption { stream, history, starts, uncopied })
}

/// Checks that the source can go on, and stores which log it has before anything is taken from that.
async fn find_start(
    worker: &mut Worker,
    source: &mut Connection,
    resumption: &Resumption,
) -> Result<(SourcePosition, SourceHistory)> {
    let subscription = worker.run.subscription.clone();
    let (stored, former) = (resumption.stream.as_ref(), resumption.history.as_ref());
    let log = worker.wait(SourceLog::ask(source)).await?;
    if let Some(stored) = stored {
        // A table's copy may be ahead of the stream.
        let position = resumption.starts.values().copied().fold(stored.position, u64::max);
        log.require_continuation(&SourcePosition { position, ..stored.clone() }, former)?;
    }
    let (slot, ours) = (subscription.slot.as_deref(), stored.map(|it| it.position));
    let (confirmed, _) =
        worker.wait(continuity::find_slot(source, slot.unwrap_or_default(), ours)).await?;
    let history = log.history(ours.unwrap_or(confirmed), &subscription.publications, former);
    let start = SourcePosition { system: log.system, position: history.position };
    if former != Some(&history) {
        worker.begin().await?;
        let ticket = worker.commit_stream(stored, &start, &history).await?;
        worker.wait(async { ticket.wait().await.sql() }).await?;
    }
    Ok((start, history))
}

/// It counts as an error, since the source keeps its log for as long as the subscription stands still.
fn check_stop(subscription: &Subscription, position: u64, uncopied: &[Oid]) -> Result<()> {
    let Some(stop) = subscription.stop.filter(|&stop| position >= stop) else { return Ok(()) };
    let mut error =
        error!(QUERY_CANCELED, "the subscription has reached its stop_lsn '{}'", PgLsn(stop));
    if !uncopied.is_empty() {
        error = error
            .with_detail("Some tables have not been copied, as the source is past that position.");
    }
    Err(error.with_hint("To go on, run ALTER SUBSCRIPTION ... SET (stop_lsn = NONE)."))
}

impl Receiver<'_> {
    async fn follow(&mut self) -> Result<()> {
        let (mut received, mut memory) = (Vec::new(), self.worker.session.cx.account().charge());
        self.report(true).await?;
        loop {
            memory.set(self.source.buffer_bytes())?;
            let taken = self.take_received(&mut received);
            self.apply(&received).await?;
            taken?;
            if received.is_empty() && self.source.receive().now_or_never().transpose()?.is_none() {
                self.await_more().await?;
            }
            self.report_if_due().await?;
        }
    }

    fn take_received(&mut self, received: &mut Vec<Bytes>) -> Result<()> {
        received.clear();
        while received.len() < ROWS_AHEAD {
            match self.source.take_copied()? {
                Copied::Data(data) => received.push(data),
                Copied::Pending => break,
                Copied::End => bail!(CONNECTION_FAILURE, "the publisher ended the stream"),
            }
        }
        Ok(())
    }

    async fn apply(&mut self, received: &[Bytes]) -> Result<()> {
        if received.is_empty() {
            return Ok(());
        }
        self.applier.foresee(&mut self.worker.session.cx, received);
        for data in received {
            self.worker.session.cx.maybe_yield().await?;
            let message = Message::parse(data).map_err(|error| self.applier.place(error))?;
            match self.replay.as_mut().map(|replay| replay.take(&message)).transpose()? {
                Some(Replayed::Known) => continue,
                Some(Replayed::Past) => self.replay = None,
                Some(Replayed::Harmless) | None => {}
            }
            let wants_reply = matches!(message, Message::Keepalive { wants_reply: true, .. });
            let is_commit = matches!(message, Message::Commit { .. });
            if let Message::Begin { commit: position, .. } | Message::Keepalive { position, .. } =
                message
                && self.applier.is_between_transactions()
                && let Err(stop) =
                    check_stop(&self.worker.run.subscription, position, &self.uncopied)
            {
                self.applier.position = self.applier.position.max(position);
                self.commit().await?;
                let (last, _) = self.in_flight.back().expect("it has just committed");
                return self.worker.wait(async { last.wait().await.sql() }).await.and(Err(stop));
            }
            if let Message::Begin { commit, time } = message {
                self.history.landmark = Landmark { position: commit, commit_time: Some(time) };
            }
            self.applier.take(self.worker, message).await.map_err(|it| self.applier.place(it))?;
            if is_commit {
                self.uncommitted = Some(self.applier.position);
            }
            if is_commit && self.is_commit_due() {
                self.commit().await?;
            } else if wants_reply {
                self.report(false).await?;
            }
        }
        self.worker.show(|status| status.received = Some((self.applier.position, datetime::now())));
        Ok(())
    }

    fn is_commit_due(&self) -> bool {
        self.worker.session.cx.txn.buffered_bytes() >= COMMIT_BYTES
            || self.committed_at.elapsed() >= COMMIT_TIME
            || self.worker.run.failed_after == Some(self.applier.position)
    }

    async fn commit(&mut self) -> Result<()> {
        if !self.worker.session.in_transaction() {
            self.worker.begin().await?;
        }
        if std::mem::take(&mut self.is_site_new) {
            self.worker.hold_definition().await?;
            site::claim(&mut self.worker.session.cx, &self.worker.run.subscription).await?;
        }
        let reached = SourcePosition { position: self.applier.position, ..self.stored.clone() };
        self.history.position = reached.position;
        let ticket = self.worker.commit_stream(Some(&self.stored), &reached, &self.history).await?;
        self.applier.note_commit();
        self.uncommitted = None;
        if self.worker.run.failed_after.is_some_and(|position| position < reached.position) {
            self.worker.run.forget_failure();
        }
        self.in_flight.push_back((ticket, reached.position));
        (self.stored, self.committed_at) = (reached, Instant::now());
        Ok(())
    }

    /// Commits what has come, and returns once the source may have sent more.
    async fn await_more(&mut self) -> Result<()> {
        if self.worker.session.in_transaction() && self.committed_at.elapsed() < GATHERING_TIME {
            tokio::time::sleep(NAP).await;
            return Ok(());
        }
        let since = Instant::now();
        while since.elapsed() < SILENCE_LIMIT {
            let is_worth_it = self.worker.session.in_transaction()
                || self.committed_at.elapsed() >= IDLE_COMMIT_INTERVAL;
            if self.applier.is_between_transactions() && self.replay.is_none() {
                let has_news = self.applier.position > self.stored.position || self.is_site_new;
                if has_news && is_worth_it {
                    self.commit().await?;
                } else if self.committed_at.elapsed() >= REPORT_INTERVAL {
                    self.worker.run.forget_failure();
                }
            }
            let (source, oldest) = (&mut self.source, self.in_flight.front());
            let event = async {
                tokio::select! {
                    biased;
                    received = source.receive() => received.map(|()| true),
                    Some(_) = async { Some(oldest?.0.wait().await) } => Ok(false),
                    () = tokio::time::sleep(IDLE_COMMIT_INTERVAL) => Ok(false),
                }
            };
            if self.worker.wait(event).await? {
                return Ok(());
            }
            self.report_if_due().await?;
        }
        bail!(CONNECTION_FAILURE, "the publisher has been silent for {} s", SILENCE_LIMIT.as_secs())
    }

    async fn report_if_due(&mut self) -> Result<()> {
        let before = self.durable;
        while let Some((ticket, position)) = self.in_flight.front()
            && ticket.check().transpose().sql()?.is_some()
        {
            self.durable = *position;
            self.in_flight.pop_front();
        }
        let is_due = self.reported_at.elapsed() >= REPORT_INTERVAL;
        if is_due {
            let here = site::here(&self.worker.session.cx);
            self.is_site_new |= std::mem::replace(&mut self.site, here) != here;
        }
        if is_due || self.durable > before { self.report(is_due).await } else { Ok(()) }
    }

    async fn report(&mut self, wants_reply: bool) -> Result<()> {
        let update = match self.replay {
            Some(_) => status_update(0, 0, wants_reply),
            None => status_update(self.applier.position, self.durable, wants_reply),
        };
        self.worker.wait(self.source.send_copy_data(&update)).await?;
        self.worker.show(|status| status.reported = Some((self.durable, datetime::now())));
        self.reported_at = Instant::now();
        Ok(())
    }
}
