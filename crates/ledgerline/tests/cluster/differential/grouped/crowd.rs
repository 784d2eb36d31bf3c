//! Many connections call routines on a few keys, among ordinary transactions, DDL, cancels and failovers, and record
//! what they are told. `judge` and `replay` then check that record.
//!
//! Every routine begins by leaving a *receipt* under its call's tag. In a *serial* history it also takes a turn at one
//! purse, whose lock puts even ungrouped calls in a serial order, which the receipts show. That lock would hide a group's
//! failure to notice other conflicts. So in the other histories only some routines use a purse, of which there
//! are several, and others take seats or enter rooms.

use std::time::Instant;

use ledgerline_testbed::Node;

use super::routines::{Prepared, Routine, SETTINGS};
use super::schema::Schema;
use super::values::Dice;
use super::{Way, create_database, grouped_calls, histories, judge, replay};

const HISTORIES: u64 = 12;
pub const SESSIONS: usize = 12;
const MIN_GROUPED_PERCENT: usize = 10;
pub const DATABASE: &str = "crowd";
const LEDGER: &str = "
    CREATE TABLE purses (id int PRIMARY KEY, turns int NOT NULL);
    INSERT INTO purses SELECT generate_series(0, 3), 0;
    CREATE TABLE receipts (tag int PRIMARY KEY, purse int, turn int, version int);
    CREATE TABLE seats (id int PRIMARY KEY);
    CREATE TABLE rooms (id int PRIMARY KEY);
    INSERT INTO rooms SELECT generate_series(0, 999);
    CREATE TABLE guests (tag int PRIMARY KEY, room int REFERENCES rooms ON DELETE CASCADE);
    GRANT ALL ON purses, receipts, seats, rooms, guests TO PUBLIC";
/// Enters the room of the moment, which an open block may be deleting.
const VISIT: &str = "  INSERT INTO s.guests SELECT $1, id FROM s.rooms WHERE id = $1 / 100;";
/// Frees a seat, or else takes it. Its receipt's turn is 0 if it freed one, 2 if it took one, and otherwise 1.
const SEATING: &str = "  DELETE FROM s.seats WHERE id = $1 % 3; v_turn := 0; IF NOT FOUND THEN
    INSERT INTO s.seats VALUES ($1 % 3) ON CONFLICT DO NOTHING; v_turn := 1 + FOUND::int; END IF;";

#[tokio::test(flavor = "multi_thread")]
async fn grouped_calls_of_many_connections_have_a_serial_order() {
    let servers = super::start("--replicas 1").await;
    create_database(&servers, Way::Ungrouped, DATABASE).await;
    create_database(&servers, Way::Postgres, DATABASE).await;
    let (mut sent, mut grouped, mut starved) = (0, 0, 0);
    let (mut unplanned, mut failed) = (Vec::new(), Vec::new());
    for seed in histories(HISTORIES) {
        let history = History::new(seed);
        let (status, began) = (servers.cluster.until_healthy().await, Instant::now());
        let before = grouped_calls(status.writer()).await;
        let logged: Vec<_> =
            status.nodes.iter().map(|node| servers.cluster.log(&node.name).len()).collect();
        let mut record = history.record(&servers).await;
        let failovers = servers.cluster.until_healthy().await.epoch - status.epoch;
        let planned = u64::from(history.failover.is_some());
        if failovers == 0 {
            sent += record.entries.len();
            grouped += grouped_calls(status.writer()).await - before;
        } else if failovers > planned {
            let news = |(node, length): (&Node, usize)| {
                format!("--- {}\n{}", node.name, &servers.cluster.log(&node.name)[length..])
            };
            let logs: String = status.nodes.iter().zip(logged).map(news).collect();
            let is_starved =
                |line: &&str| line.contains("handing over") && line.contains("starved of CPU");
            // A writer that other programs keep from its cores must hand over. Nothing else excuses a failover.
            if failovers > planned + logs.lines().filter(is_starved).count() as u64 {
                println!(
                    "History {seed} had {failovers} failovers, while the nodes logged:\n{logs}"
                );
                unplanned.push(seed);
            } else {
                println!("History {seed} had a writer that was starved of CPU");
                starved += 1;
            }
            record.failover = Some(began);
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
    println!("{grouped} calls were grouped, of {sent} requests in histories without a failover");
    assert!(failed.is_empty(), "these histories differ, as printed above: {failed:?}");
    assert!(
        unplanned.is_empty(),
        "these histories had failovers that nobody asked for: {unplanned:?}"
    );
    assert!(starved <= 1 + histories(HISTORIES).count() / 20, "{starved} writers were starved");
    assert!(histories(HISTORIES).count() == 1 || grouped * 100 >= sent * MIN_GROUPED_PERCENT);
}

#[derive(Clone, Copy)]
pub enum Failover {
    Crash,
    /// Storage stalls and then crashes with the writer, so whatever was ordered in the meantime is lost.
    Blackout,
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
    pub limits: &'static str,
    pub way: Way,
}

pub struct History {
    pub seed: u64,
    pub schema: Schema,
    pub definitions: Vec<String>,
    pub routines: Vec<Routine>,
    pub sessions: Vec<Session>,
    pub is_serial: bool,
    pub has_stream: bool,
    pub options: Vec<String>,
    pub reads: Vec<Prepared>,
    pub writes: Vec<Prepared>,
    pub failover: Option<Failover>,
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
            let seating = format!("{SEATING} {}", receipt("NULL", "v_turn"));
            prologues.extend([format!("{VISIT} {}", receipt("NULL", "NULL")), seating]);
        }
        let routine = |at: usize| {
            Routine::new(format!("r{at}"), &prologues[at % prologues.len()], &schema, dice)
        };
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
            failover: match seed % 7 {
                0 => Some(Failover::Blackout),
                3 => Some(Failover::Switchover),
                5 => Some(Failover::Crash),
                _ => None,
            },
            schema,
            definitions,
            routines,
            is_serial,
            has_stream,
            options,
        }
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
