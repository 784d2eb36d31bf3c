//! Many connections call routines on a few keys, among ordinary transactions, DDL, cancels and failovers, and record
//! what they are told. `judge` and `replay` then check that record.
//!
//! Every routine begins by leaving a *receipt* under its call's tag. In a *serial* history it also takes a turn at one
//! purse, whose lock puts even ungrouped calls in a serial order, which the receipts show. That lock would hide a group's
//! failure to notice other conflicts. So in the other histories only some routines use a purse, and there are several.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_testbed::until;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::routines::{Prepared, Routine, SETTINGS};
use super::schema::Schema;
use super::values::Dice;
use super::wire::{Call, Connection, Reply, Request, Style};
use super::{
    Servers, Way, connect, create_database, grouped_calls, histories, judge, replay, stream,
};

const HISTORIES: u64 = 9;
const SESSIONS: usize = 12;
/// A history goes on until this many calls have been sent, and its failover is over.
const CALLS: usize = 1200;
const LONGEST_BEAT: Duration = Duration::from_millis(100);
const MIN_GROUPED_PERCENT: usize = 10;
pub const DATABASE: &str = "crowd";
const LEDGER: &str = "
    CREATE TABLE purses (id int PRIMARY KEY, turns int NOT NULL);
    INSERT INTO purses SELECT generate_series(0, 3), 0;
    CREATE TABLE receipts (tag int PRIMARY KEY, purse int, turn int, version int);
    GRANT ALL ON purses, receipts TO PUBLIC";

#[tokio::test(flavor = "multi_thread")]
async fn grouped_calls_of_many_connections_have_a_serial_order() {
    let servers = super::start("--replicas 1").await;
    create_database(&servers, Way::Ungrouped, DATABASE).await;
    create_database(&servers, Way::Postgres, DATABASE).await;
    let (mut sent, mut grouped, mut failed) = (0, 0, Vec::new());
    for seed in histories(HISTORIES) {
        let history = History::new(seed);
        let writer = servers.cluster.until_healthy().await.writer().clone();
        let before = grouped_calls(&writer).await;
        let record = history.record(&servers).await;
        if history.failover.is_none() {
            sent += record.entries.len();
            println!(
                "SHARE {seed} {} {} of {} {:?}",
                history.is_serial,
                grouped_calls(&writer).await - before,
                record.entries.len(),
                record.entries[0].sent.elapsed()
            );
            grouped += grouped_calls(&writer).await - before;
        }
        if std::env::var_os("STATS").is_some() {
            for r in &record.entries {
                println!("STATE {:?}", r.reply.state());
            }
        }
        let verdict = match judge::judge(&servers, &history, &record).await {
            Ok(order) if history.is_serial => {
                replay::replay(&servers, &history, &record, &order).await
            }
            verdict => verdict.map(drop),
        };
        if let Err(breach) = verdict {
            println!("History {seed} differs: {breach}\n{};", history.definitions[1..].join(";\n"));
            failed.push(seed);
        }
    }
    super::print_obstacles(&servers).await;
    println!(
        "PARKED {}",
        ledgerline_testbed::metric(servers.cluster.status().await.writer(), "parked_groups_total")
            .await
    );
    println!("{grouped} calls were grouped, of {sent} requests in histories without a failover");
    assert!(failed.is_empty(), "these histories differ, as printed above: {failed:?}");
    assert!(histories(HISTORIES).count() == 1 || grouped * 100 >= sent * MIN_GROUPED_PERCENT);
}

#[derive(Clone, Copy)]
enum Failover {
    Crash,
    Switchover,
}

/// What a session does, and what is done to it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Habit {
    Calls,
    /// Its calls are cancelled, or run out of time.
    Interrupted,
    /// Its default isolation is above `READ COMMITTED`.
    Isolated,
    /// Opens blocks, and holds their locks for a while.
    Blocks,
    /// Changes tables and rights.
    Migrates,
}

pub struct Session {
    pub habit: Habit,
    /// What the replay sets too.
    pub settings: String,
    /// What only decides whether its calls get through.
    limits: &'static str,
    way: Way,
}

pub struct History {
    seed: u64,
    pub schema: Schema,
    pub definitions: Vec<String>,
    pub routines: Vec<Routine>,
    pub sessions: Vec<Session>,
    pub is_serial: bool,
    pub has_stream: bool,
    options: Vec<String>,
    reads: Vec<Prepared>,
    writes: Vec<Prepared>,
    failover: Option<Failover>,
}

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
    /// When it began, and when there was a writer again.
    pub failover: Option<(Instant, Instant)>,
}

/// What the sessions of a running history share.
struct Run<'a> {
    servers: &'a Servers,
    history: &'a History,
    record: RefCell<Record>,
    beat: Notify,
    /// How many sessions are waiting for replies.
    busy: Cell<usize>,
    next_tag: Cell<usize>,
    is_over: Cell<bool>,
    pids_to_cancel: RefCell<Vec<i32>>,
    /// The routines whose last call failed.
    failing: RefCell<BTreeSet<usize>>,
}

impl History {
    fn new(seed: u64) -> History {
        let dice = &mut Dice::new(seed);
        let schema = Schema::new(dice);
        let (is_serial, has_stream) = (seed % 3 != 2, dice.chance(0.5));
        let purse = if is_serial { "0" } else { "$1 % 4" };
        let update = format!("UPDATE s.purses SET turns = turns + 1 WHERE id = {purse}");
        let receipt = |purse, turn| {
            format!("INSERT INTO s.receipts VALUES ($1, {purse}, {turn}, 0 /* version */);\n")
        };
        let mut prologues =
            vec![format!("  {update} RETURNING turns INTO v_turn; {}", receipt(purse, "v_turn"))];
        if has_stream || !is_serial {
            // A group may repair an update whose old value goes nowhere else. Then only the stream shows the order.
            prologues.push(format!("  {update}; {}", receipt(purse, "NULL")));
        }
        if !is_serial {
            prologues.extend([receipt("NULL", "NULL"), receipt("NULL", "NULL")]);
        }
        let routine = |at| Routine::new(format!("r{at}"), &dice.pick(&prologues), &schema, dice);
        let routines: Vec<Routine> = (0..4).map(routine).collect();

        let mut definitions = schema.definitions.clone();
        definitions.push(LEDGER.to_owned());
        definitions.push(format!(
            "CREATE FUNCTION take_turn(int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE v_turn int; BEGIN {} END $$",
            dice.pick(&prologues)
        ));
        definitions.extend(routines.iter().map(|routine| routine.definition.clone()));
        if has_stream {
            definitions.push(schema.publication(&["purses", "receipts"], dice));
        }
        let mut options = schema.commutative_columns(dice);
        if !is_serial && dice.chance(0.5) {
            options.push("ALTER TABLE purses ALTER turns SET (commutative = true)".into());
        }
        // A read that waits for a row's lock can miss a row that took its place, which no serial order explains.
        let reads = (0..4)
            .map(|_| Prepared::lone_read(&schema, dice))
            .filter(|it| !is_serial || !it.sql.contains(" FOR "));
        History {
            seed,
            reads: reads.collect(),
            writes: (0..5).map(|_| Prepared::lone_write(&schema, dice)).collect(),
            sessions: (0..SESSIONS).map(|number| Session::new(number, dice)).collect(),
            failover: [Some(Failover::Crash), None, Some(Failover::Switchover), None, None]
                [seed as usize % 5],
            schema,
            definitions,
            routines,
            is_serial,
            has_stream,
            options,
        }
    }

    async fn record(&self, servers: &Servers) -> Record {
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

impl Session {
    fn new(number: usize, dice: &mut Dice) -> Session {
        let habits = [
            Habit::Migrates,
            Habit::Blocks,
            Habit::Isolated,
            Habit::Interrupted,
            Habit::Interrupted,
        ];
        let habit = habits.get(number).copied().unwrap_or(Habit::Calls);
        let limits = match habit {
            Habit::Interrupted => {
                dice.pick(&["", "SET statement_timeout = 5", "SET lock_timeout = 2"])
            }
            Habit::Isolated => dice.pick(&[
                "SET default_transaction_isolation = 'repeatable read'",
                "SET default_transaction_isolation = 'serializable'",
            ]),
            _ => "",
        };
        let count = if habit == Habit::Migrates { 0 } else { dice.below(5) };
        let settings: Vec<&str> = (0..count).map(|_| dice.pick(&SETTINGS)).collect();
        let way =
            if number == SESSIONS - 1 && dice.chance(0.5) { Way::Ungrouped } else { Way::Grouped };
        Session { habit, settings: settings.join("; "), limits, way }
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
            if matches!(session.habit, Habit::Migrates | Habit::Blocks) {
                requests.push(vec![Call::simple("ROLLBACK")]);
            }
            self.busy.update(|count| count + 1);
            let replies = connection.pipeline(&requests).await;
            self.busy.update(|count| count - 1);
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
        if dice.chance(0.3) {
            entry.request.push(Call::unnamed("DO 'BEGIN PERFORM pg_sleep(0.01); END'"));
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
        self.after_calls(CALLS / 2).await;
        if let Some(failover) = self.history.failover {
            let began = Instant::now();
            self.record.borrow_mut().failover = Some((began, began));
            match failover {
                Failover::Crash => cluster.kill(&[&writer]).await,
                Failover::Switchover => drop(cluster.run("switchover").await),
            }
            cluster
                .until_status("another node writes", |it| it.writable && it.writer().name != writer)
                .await;
            self.record.borrow_mut().failover = Some((began, Instant::now()));
        }
        self.after_calls(CALLS / 2).await;
        self.is_over.set(true);
        if let Some(Failover::Crash) = self.history.failover {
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
