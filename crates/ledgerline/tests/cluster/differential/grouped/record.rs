//! Runs the sessions of a crowd's history, with its faults, and records what they are told.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_testbed::{Signal, until};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::crowd::{DATABASE, Failover, Habit, History, SESSIONS, Session};
use super::routines::Routine;
use super::values::Dice;
use super::wire::{Call, Connection, Reply, Request, Style};
use super::{Servers, Way, connect, stream};

/// A history goes on until this many calls have been sent, and its failover is over.
const CALLS: usize = 1200;
const LONGEST_BEAT: Duration = Duration::from_millis(100);

/// One transaction, as its client saw it.
pub struct Entry {
    pub session: usize,
    pub request: Request,
    /// The receipts that it leaves if it commits, each with the routine that leaves it.
    pub tags: Vec<(usize, Option<usize>)>,
    pub sent: Instant,
    pub reply: Reply,
}

/// What a routine was from some moment between `sent` and `ended`, until the next such change.
pub struct Edition {
    pub routine: usize,
    pub version: usize,
    pub is_public: bool,
    pub sent: Instant,
    pub ended: Instant,
}

#[derive(Default)]
pub struct Record {
    /// Each session's are in the order in which it sent them.
    pub entries: Vec<Entry>,
    pub editions: Vec<Edition>,
    /// When the failover began, if there was one.
    pub failover: Option<Instant>,
}

/// What the sessions of a running history share.
struct Run<'a> {
    servers: &'a Servers,
    history: &'a History,
    record: RefCell<Record>,
    beat: Notify,
    /// How many sessions are waiting for the replies to calls.
    busy: Cell<usize>,
    next_tag: Cell<usize>,
    is_over: Cell<bool>,
    pids_to_cancel: RefCell<Vec<i32>>,
    /// The routines whose last call failed.
    failing: RefCell<BTreeSet<usize>>,
}

impl History {
    pub async fn record(&self, servers: &Servers) -> Record {
        let mut owner = connect(servers, Way::Ungrouped, DATABASE).await;
        super::define(&mut owner, self.definitions.iter()).await;
        for option in &self.options {
            // Some columns cannot have it.
            owner.ask(option).await;
        }
        if self.has_stream {
            stream::create_slot(&mut owner, DATABASE).await;
        }
        let run = Run {
            servers,
            history: self,
            record: RefCell::default(),
            beat: Notify::new(),
            busy: Cell::new(0),
            next_tag: Cell::new(0),
            is_over: Cell::new(false),
            pids_to_cancel: RefCell::default(),
            failing: RefCell::default(),
        };
        let sessions = join_all((0..SESSIONS).map(|number| run.session(number)));
        tokio::select! {
            _ = async { tokio::join!(sessions, run.administer(), run.fail_over()) } => {}
            () = run.keep_time() => {}
        }
        run.record.into_inner()
    }
}

impl Run<'_> {
    fn dice(&self, number: usize) -> Dice {
        Dice::new(self.history.seed * 100 + number as u64)
    }

    fn new_tag(&self) -> usize {
        self.next_tag.replace(self.next_tag.get() + 1)
    }

    async fn log_in(&self, session: &Session) -> Connection {
        let settings = format!("{}; {}", session.settings, session.limits);
        let connection = until(&settings, async || {
            let mut connection = connect(self.servers, session.way, DATABASE).await;
            connection.ask(&settings).await.is_success().then_some(connection)
        })
        .await;
        if session.habit == Habit::Interrupted {
            self.pids_to_cancel.borrow_mut().push(connection.pid);
        }
        connection
    }

    async fn session(&self, number: usize) {
        let (session, dice) = (&self.history.sessions[number], &mut self.dice(number));
        let style = dice.pick(&[
            Style::Named,
            Style::Named,
            Style::Described,
            Style::Described,
            Style::OneRow,
            Style::Unnamed,
        ]);
        let depth = dice.pick(&[1, 2, 3, 10]);
        let mut connection = self.log_in(session).await;
        while !self.is_over.get() {
            let (mut entries, pause) = match session.habit {
                Habit::Migrates => (vec![self.migration(number, dice)], 30),
                Habit::Blocks => (vec![self.block(number, style, dice)], 10),
                Habit::Interrupted | Habit::Isolated => {
                    ((0..=dice.below(3)).map(|_| self.calls(number, style, dice)).collect(), 6)
                }
                _ => {
                    ((0..=dice.below(depth)).map(|_| self.calls(number, style, dice)).collect(), 1)
                }
            };
            let mut requests: Vec<Request> =
                entries.iter().map(|entry| entry.request.clone()).collect();
            let opens_block = matches!(session.habit, Habit::Migrates | Habit::Blocks);
            if opens_block {
                requests.push(vec![Call::simple("ROLLBACK")]);
            }
            // The beat goes on during a block, so that groups meet its locks.
            self.busy.update(|count| count + usize::from(!opens_block));
            let replies = connection.pipeline(&requests).await;
            self.busy.update(|count| count - usize::from(!opens_block));
            let has_lost_writer = replies
                .iter()
                .any(|it| it.ended.is_none() || it.state().as_deref() == Some("25006"));
            for (entry, reply) in entries.iter_mut().zip(replies) {
                entry.reply = reply;
                if let [(_, Some(routine))] = entry.tags[..]
                    && entry.has_own_answer()
                {
                    let mut failing = self.failing.borrow_mut();
                    if entry.reply.is_success() {
                        failing.remove(&routine);
                    } else {
                        failing.insert(routine);
                    }
                }
            }
            self.record.borrow_mut().entries.extend(entries);
            if has_lost_writer {
                self.pids_to_cancel.borrow_mut().retain(|&pid| pid != connection.pid);
                connection = self.log_in(session).await;
            }
            for _ in 0..dice.below(pause) {
                self.beat.notified().await;
            }
            self.beat.notified().await;
        }
    }

    /// Has the sessions send together, once the last calls are over. Calls that have left a group queue for their
    /// rows' locks, and no group gets a row for as long as that queue lasts.
    async fn keep_time(&self) {
        loop {
            let began = Instant::now();
            sleep(Duration::from_millis(1)).await;
            while self.busy.get() > 0 && began.elapsed() < LONGEST_BEAT {
                sleep(Duration::from_millis(1)).await;
            }
            self.beat.notify_waiters();
        }
    }

    /// One call, or a few that share a transaction.
    fn calls(&self, session: usize, style: Style, dice: &mut Dice) -> Entry {
        let mut entry = Entry::new(session);
        let history = self.history;
        if !history.reads.is_empty() && dice.chance(0.12) {
            entry.request.push(dice.pick(&history.reads).call(0, style, dice));
        } else if !history.is_serial && dice.chance(0.25) {
            entry.request.push(dice.pick(&history.writes).call(0, style, dice));
        } else {
            // The first routine of a transaction must run, since it takes the turn.
            let count = if dice.chance(0.03) { 3 } else { 1 };
            while entry.request.len() < count
                && (entry.request.is_empty() || !entry.tags.is_empty())
            {
                // A routine that has just failed is called less often, or most calls would fail.
                let mut draws =
                    std::iter::repeat_with(|| dice.below(history.routines.len())).take(3);
                let sound = draws.find(|routine| !self.failing.borrow().contains(routine));
                let (routine, tag) =
                    (sound.unwrap_or_else(|| dice.below(history.routines.len())), self.new_tag());
                let prepared = &history.routines[routine].prepared;
                let call = if count == 1 {
                    prepared.call(tag, style, dice)
                } else {
                    prepared.call_among_others(tag, style, dice)
                };
                if !(prepared.is_strict && call.arguments.iter().any(|it| it.text.is_none())) {
                    entry.tags.push((tag, Some(routine)));
                }
                entry.request.push(call);
            }
        }
        entry
    }

    fn open_block(&self, session: usize, openers: &[&str]) -> Entry {
        let (mut entry, tag) = (Entry::new(session), self.new_tag());
        entry.request.extend(openers.iter().copied().map(Call::unnamed));
        entry.request.push(Call::unnamed(format!("SELECT s.take_turn({tag})")));
        entry.tags.push((tag, None));
        entry
    }

    fn block(&self, session: usize, style: Style, dice: &mut Dice) -> Entry {
        let begin = format!(
            "BEGIN ISOLATION LEVEL {}",
            dice.pick(&["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
        );
        let lock = "LOCK s.purses IN EXCLUSIVE MODE";
        let mut entry =
            self.open_block(session, &[begin.as_str(), lock][..1 + usize::from(dice.chance(0.2))]);
        for _ in 0..1 + dice.below(3) {
            let statements = if self.history.reads.is_empty() || dice.chance(0.7) {
                &self.history.writes
            } else {
                &self.history.reads
            };
            entry.request.push(dice.pick(statements).call_among_others(0, style, dice));
        }
        if !self.history.is_serial && dice.chance(0.6) {
            entry.request.push(Call::unnamed(format!(
                "DELETE FROM s.rooms WHERE id = {}",
                self.next_tag.get() / 100
            )));
        }
        if dice.chance(0.5) {
            entry.request.push(Call::unnamed("DO 'BEGIN PERFORM pg_sleep(0.03); END'"));
        }
        entry.request.push(Call::unnamed("COMMIT"));
        entry
    }

    fn migration(&self, session: usize, dice: &mut Dice) -> Entry {
        let mut entry = self.open_block(session, &["BEGIN"]);
        entry.request.extend(self.history.schema.change(dice).split("; ").map(Call::unnamed));
        entry.request.push(Call::unnamed("COMMIT"));
        entry
    }

    /// Cancels calls, replaces routines, and takes the right to call them away for a moment.
    async fn administer(&self) {
        let dice = &mut self.dice(SESSIONS);
        let mut connection = connect(self.servers, Way::Ungrouped, DATABASE).await;
        let mut versions = vec![0; self.history.routines.len()];
        while !self.is_over.get() {
            sleep(Duration::from_millis(dice.below(20) as u64)).await;
            let routine = dice.below(versions.len());
            let Routine { name, definition, .. } = &self.history.routines[routine];
            let changes = match dice.below(40) {
                0 => {
                    versions[routine] += 1;
                    vec![(
                        definition.replace("0 /* version */", &versions[routine].to_string()),
                        true,
                    )]
                }
                1 => vec![
                    (format!("REVOKE EXECUTE ON ROUTINE s.{name} FROM PUBLIC"), false),
                    (format!("GRANT EXECUTE ON ROUTINE s.{name} TO PUBLIC"), true),
                ],
                2..=4 => {
                    super::chill(self.servers).await;
                    Vec::new()
                }
                _ => {
                    let pids = self.pids_to_cancel.borrow().clone();
                    // After a failover the numbers may be those of other sessions.
                    if !pids.is_empty() && self.record.borrow().failover.is_none() {
                        connection
                            .ask(&format!("SELECT pg_cancel_backend({})", dice.pick(&pids)))
                            .await;
                    }
                    Vec::new()
                }
            };
            for (sql, is_public) in changes {
                let sent = Instant::now();
                while !connection.ask(&sql).await.is_success() {
                    connection = connect(self.servers, Way::Ungrouped, DATABASE).await;
                }
                let edition = Edition {
                    routine,
                    version: versions[routine],
                    is_public,
                    sent,
                    ended: Instant::now(),
                };
                self.record.borrow_mut().editions.push(edition);
                sleep(Duration::from_millis(15)).await;
            }
        }
    }

    /// Has the failover halfway, and ends the history.
    async fn fail_over(&self) {
        let cluster = &self.servers.cluster;
        let writer = cluster.status().await.writer().name.clone();
        let stores = cluster.names(|node| node.role == "storage").await;
        self.after_calls(CALLS / 2).await;
        if let Some(failover) = self.history.failover {
            self.record.borrow_mut().failover = Some(Instant::now());
            match failover {
                Failover::Crash => cluster.kill(&[&writer]).await,
                Failover::Blackout => {
                    stores.iter().for_each(|store| cluster.signal(store, Signal::STOP));
                    sleep(2 * LONGEST_BEAT).await;
                    cluster.kill(&[std::slice::from_ref(&writer), &stores].concat()).await;
                    cluster.start_together(&stores).await;
                }
                Failover::Switchover => drop(cluster.run("switchover").await),
            }
            cluster
                .until_status("another node writes", |it| it.writable && it.writer().name != writer)
                .await;
        }
        self.after_calls(CALLS / 2).await;
        self.is_over.set(true);
        if let Some(Failover::Crash | Failover::Blackout) = self.history.failover {
            cluster.start(&[&writer]).await;
        }
    }

    async fn after_calls(&self, count: usize) {
        let end = self.next_tag.get() + count;
        while self.next_tag.get() < end {
            sleep(Duration::from_millis(2)).await;
        }
    }
}

impl Entry {
    fn new(session: usize) -> Entry {
        Entry {
            session,
            request: Vec::new(),
            tags: Vec::new(),
            sent: Instant::now(),
            reply: Reply::default(),
        }
    }
}
