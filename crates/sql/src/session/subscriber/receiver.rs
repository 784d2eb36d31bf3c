//! A subscription's leading worker: it finds where to go on, has the tables copied, and then follows the
//! stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_catalog::{EngineResult, Oid, SourcePosition, Subscription};
use ledgerline_engine::Ticket;
use ledgerline_source::pgoutput::{Message, status_update};
use ledgerline_source::{Connection, Copied, Mode};
use ledgerline_value::{PgLsn, Result, bail, datetime, error};
use rustc_hash::FxHashMap;

use super::applier::Applier;
use super::worker::Worker;
use super::{first_copy, publisher};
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
    /// The position of the last commit, which may not be durable yet.
    stored: SourcePosition,
    /// The commits that are not known to be durable, oldest first. R3 bounds them.
    in_flight: VecDeque<(Ticket, u64)>,
    /// The only position that the source may be told, since it then forgets all before it (R24).
    durable: u64,
    committed_at: Instant,
    reported_at: Instant,
}

/// Returns only with an error.
pub(super) async fn run(worker: &mut Worker) -> Result<()> {
    let run = worker.run.clone();
    let (subscription, slot) =
        (&run.subscription, run.subscription.slot.as_deref().unwrap_or_default());
    let (stored, mut starts, uncopied) = read_progress(worker).await?;
    if let Some(stored) = &stored {
        check_stop(subscription, stored.position)?;
    }
    let mut source = worker.wait(publisher::connect(subscription, Mode::Replication)).await?;
    let start = worker.wait(find_start(&mut source, slot, stored.as_ref())).await?;
    if stored.is_none() {
        worker.begin().await?;
        let ticket = worker.commit(None, None, &start).await?;
        worker.wait(async { ticket.wait().await.sql() }).await?;
    }
    // The slot exists by now and stands still, so it has all that the copies lack.
    if !uncopied.is_empty() {
        run.state.lock().is_copying = true;
        let position = first_copy::copy_all(worker, &start.system, uncopied.clone()).await?;
        run.state.lock().is_copying = false;
        starts.extend(uncopied.into_iter().map(|table| (table, position)));
    }

    let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\"").replace('\'', "''"));
    let names: Vec<_> = subscription.publications.iter().map(quoted).collect();
    let command = format!(
        "START_REPLICATION SLOT \"{slot}\" LOGICAL {} (proto_version '1', publication_names '{}')",
        PgLsn(start.position),
        names.join(",")
    );
    worker.wait(source.start_copy(&command)).await?;
    let mut receiver = Receiver {
        worker,
        source,
        applier: Applier::new(start.position, starts),
        in_flight: VecDeque::new(),
        durable: start.position,
        stored: start,
        committed_at: Instant::now(),
        reported_at: Instant::now(),
    };
    let ended = receiver.follow().await;
    run.state.lock().position = Some(receiver.applier.position);
    ended
}

/// Returns the stream's durable position, where each table's changes start, and the tables to copy.
async fn read_progress(
    worker: &mut Worker,
) -> Result<(Option<SourcePosition>, FxHashMap<Oid, u64>, Vec<Oid>)> {
    let (mut starts, mut uncopied) = (FxHashMap::default(), Vec::new());
    worker.begin().await?;
    worker.hold_definition().await?;
    if worker.run.subscription.is_restored_in(worker.session.cx.txn.cluster()) {
        return Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the subscription was restored from a backup"
        )
        .with_hint("If no other cluster reads its slot, run ALTER SUBSCRIPTION ... ENABLE."));
    }
    for (&oid, table) in &worker.run.subscription.tables {
        match worker.progress(Some(oid)).read(&mut worker.session.cx.txn).await? {
            None if table.wants_copy => uncopied.push(oid),
            copy => _ = starts.insert(oid, copy.map_or(0, |it| it.position)),
        }
    }
    let stored = worker.progress(None).read(&mut worker.session.cx.txn).await?;
    let ticket = worker.end().await?;
    worker.wait(async { ticket.wait().await.sql() }).await?;
    Ok((stored, starts, uncopied))
}

/// A source starts a stream wherever its slot stands, if that is later than it was asked to. So whatever
/// would leave a gap is an error here.
async fn find_start(
    source: &mut Connection,
    slot: &str,
    stored: Option<&SourcePosition>,
) -> Result<SourcePosition> {
    let [system, _, end, _] = source.query_one("IDENTIFY_SYSTEM").await?;
    let sql = format!(
        "SELECT confirmed_flush_lsn FROM pg_replication_slots
         WHERE slot_name = '{slot}' AND confirmed_flush_lsn IS NOT NULL"
    );
    let Some([confirmed]) = source.query(&sql).await?.pop() else {
        bail!(UNDEFINED_OBJECT, "replication slot \"{slot}\" does not exist on the publisher");
    };
    let (confirmed, end) = (PgLsn::parse(&confirmed)?, PgLsn::parse(&end)?);
    let Some(stored) = stored else { return Ok(SourcePosition { system, position: confirmed.0 }) };
    let ours = PgLsn(stored.position);
    let fault = if stored.system != system {
        format!("it is system {system}, and the subscription has followed {}", stored.system)
    } else if confirmed > ours {
        format!("slot \"{slot}\" is at {confirmed}, ahead of the subscription at {ours}")
    } else if end < ours {
        format!("its log ends at {end}, behind the subscription at {ours}")
    } else {
        return Ok(stored.clone());
    };
    Err(error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the publisher cannot continue the stream: {fault}"
    )
    .with_hint("Drop the subscription, empty its tables, and create it again."))
}

/// It counts as an error, since the source keeps its log for as long as the subscription stands still.
fn check_stop(subscription: &Subscription, position: u64) -> Result<()> {
    let Some(stop) = subscription.stop.filter(|&stop| position >= stop) else { return Ok(()) };
    Err(error!(QUERY_CANCELED, "the subscription has reached its stop_lsn '{}'", PgLsn(stop))
        .with_hint("To go on, run ALTER SUBSCRIPTION ... SET (stop_lsn = NONE)."))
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
            let message = Message::parse(data).map_err(|error| self.applier.place(error))?;
            let wants_reply = matches!(message, Message::Keepalive { wants_reply: true, .. });
            let is_commit = matches!(message, Message::Commit { .. });
            if let Message::Begin { commit: position } | Message::Keepalive { position, .. } =
                message
                && self.applier.is_between_transactions()
                && let Err(stop) = check_stop(&self.worker.run.subscription, position)
            {
                self.applier.position = self.applier.position.max(position);
                self.commit().await?;
                let (last, _) = self.in_flight.back().expect("it has just committed");
                return self.worker.wait(async { last.wait().await.sql() }).await.and(Err(stop));
            }
            self.applier.take(self.worker, message).await.map_err(|it| self.applier.place(it))?;
            if is_commit && self.is_commit_due() {
                self.commit().await?;
            } else if wants_reply {
                self.report(false).await?;
            }
            self.worker.session.cx.maybe_yield().await?;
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
        let reached = SourcePosition { position: self.applier.position, ..self.stored.clone() };
        let ticket = self.worker.commit(None, Some(&self.stored), &reached).await?;
        self.applier.note_commit();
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
            if self.applier.is_between_transactions() {
                if self.applier.position > self.stored.position && is_worth_it {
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
        if is_due || self.durable > before { self.report(is_due).await } else { Ok(()) }
    }

    async fn report(&mut self, wants_reply: bool) -> Result<()> {
        let update = status_update(self.applier.position, self.durable, wants_reply);
        self.worker.wait(self.source.send_copy_data(&update)).await?;
        self.worker.show(|status| status.reported = Some((self.durable, datetime::now())));
        self.reported_at = Instant::now();
        Ok(())
    }
}
