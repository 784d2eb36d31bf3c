//! Groups against the ordinary path, with the runner driven by hand.

mod admission;
mod cold;
mod crossings;
mod locks;
mod races;
mod rests;
mod times;
mod twins;

use std::sync::Arc;

use ledgerline_engine::{Engine, Ticket};
use ledgerline_planner::ResultColumn;
use ledgerline_value::{self as value, Result, Value, wire};

use super::{Fate, GroupCall, GroupRunner, Sent};
use crate::session::{Clearance, Formats, Notice, Output, Session, SharedState, Tag};

async fn start(engine: Arc<Engine>) -> Arc<SharedState> {
    ledgerline_catalog::bootstrap(&engine, "admin", "password").await.unwrap();
    SharedState::new(engine, 100)
}

/// What a client is told, as text.
#[derive(Default)]
struct Transcript(Vec<String>);

impl Transcript {
    fn add_row(&mut self, env: &value::Context, row: &[Value]) {
        let text =
            |value: &Value| if value.is_null() { "null".into() } else { wire::to_text(env, value) };
        self.0.push(Vec::from_iter(row.iter().map(text)).join("|"));
    }

    /// The same for a row that a group has written as text.
    fn add_written_row(&mut self, row: &[u8]) {
        let (mut rest, mut fields) = (&row[2..], Vec::new());
        while let Some((length, after)) = rest.split_first_chunk() {
            let length = usize::try_from(i32::from_be_bytes(*length)).ok();
            let (field, after) = after.split_at(length.unwrap_or(0));
            fields.push(length.map_or("null", |_| str::from_utf8(field).unwrap()));
            rest = after;
        }
        self.0.push(fields.join("|"));
    }
}

impl Output for Transcript {
    fn row(
        &mut self,
        env: &value::Context,
        _: &[ResultColumn],
        _: &Formats,
        row: &[Value],
    ) -> Result<()> {
        self.add_row(env, row);
        Ok(())
    }

    fn complete(&mut self, tag: &Tag) {
        self.0.push(tag.to_string());
    }

    fn notice(&mut self, notice: &Notice) {
        self.0.push(notice.fields.message.clone());
    }

    fn is_full(&self) -> bool {
        false
    }

    async fn release(&mut self, _: Clearance) -> Result<()> {
        Ok(())
    }

    async fn copy_in(&mut self, _: &mut Vec<u8>) -> Result<bool> {
        Ok(false)
    }

    fn copy_out(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn describe(&mut self, _: &[ResultColumn], _: &Formats) {}
    fn notification(&mut self, _: i32, _: &str, _: &str) {}
    fn start_copy(&mut self, _: bool, _: bool, _: usize) {}
    fn start_copy_both(&mut self) {}
    fn end_copy_out(&mut self) {}
}

/// A connection, whose prepared statements are named by their text.
struct Client(Session);

type Params = Vec<Option<String>>;

fn bytes_of(params: &Params) -> Vec<Option<&[u8]>> {
    params.iter().map(|param| param.as_deref().map(str::as_bytes)).collect()
}

impl Client {
    async fn log_in(node: &Arc<SharedState>, user: &str) -> Client {
        let mut session = Session::new(node, None);
        session.verifier(user).await.unwrap();
        let settings = [("ledgerline.group_calls".into(), "always".into())];
        session.log_in(user, "ledgerline", &settings).await.unwrap();
        Client(session)
    }

    /// Gives the rows of a query string, and its last tag.
    async fn query(&mut self, text: &str) -> Vec<String> {
        let mut out = Transcript::default();
        self.0.query(text, &mut out).await.unwrap_or_else(|error| panic!("{text}: {error:?}"));
        self.0.take_clearance().ticket.wait().await.unwrap();
        out.0
    }

    async fn prepare(&mut self, text: &str) {
        self.0.close_statement(text);
        self.0.parse(text, text, &[]).await.unwrap_or_else(|error| panic!("{text}: {error:?}"));
        self.0.sync().await.unwrap();
    }

    /// Runs a prepared statement in the ordinary way.
    async fn call(&mut self, text: &str, params: &Params) -> Vec<String> {
        let (session, mut out) = (&mut self.0, Transcript::default());
        let outcome = async {
            session
                .bind("", text, &bytes_of(params), &Formats::default(), Formats::default())
                .await?;
            session.execute("", usize::MAX, &mut out).await?;
            session.sync().await
        };
        if let Err(error) = outcome.await {
            out.0.push(format!("ERROR {}", session.fail(error).error.message));
        }
        out.0
    }

    /// Gives a prepared statement, if the session would send it to a group.
    fn group_call(&mut self, text: &str) -> Option<GroupCall> {
        self.0.become_idle(|_, _| {});
        self.0.group_call(self.0.may_group()?, text)
    }

    async fn prepare_call(&mut self, text: &str) -> GroupCall {
        self.prepare(text).await;
        self.group_call(text).unwrap_or_else(|| panic!("{text} cannot be grouped"))
    }

    fn add(&mut self, runner: &mut GroupRunner, call: &GroupCall, params: &Params) -> usize {
        let (text, mut number) = (Formats::default(), 0);
        runner.take_calls(|intake| {
            intake.begin_connection(self.0.backend(), &Ticket::default(), None);
            number = intake.add(call, &bytes_of(params), [&text, &text], false);
        });
        number
    }

    /// Gives a call's answer, if it has one yet.
    fn take(
        &mut self,
        runner: &GroupRunner,
        call: &GroupCall,
        number: usize,
    ) -> Option<Vec<String>> {
        let Fate::Answered(answer) = runner.fate(number) else { return None };
        let mut out = Transcript::default();
        answer.rows().for_each(|row| out.add_written_row(row));
        out.complete(&answer.tag);
        self.0.note_grouped(call, Sent::Prepared);
        Some(out.0)
    }

    /// Runs one call as a group of its own. `None` if it leaves.
    async fn call_in_group(&mut self, call: &GroupCall, params: &Params) -> Option<Vec<String>> {
        let mut runner = GroupRunner::new(&self.0.cx.session.node);
        self.add(&mut runner, call, params);
        run_to_end(&mut runner).await;
        self.take(&runner, call, 0)
    }
}

async fn run_to_end(runner: &mut GroupRunner) {
    runner.run().await;
    while runner.has_parked() {
        runner.resume().await;
    }
}

/// Lets a group get as far as it can without its turn, runs `rival`, and then lets the group end.
async fn overtake<T>(
    node: &SharedState,
    runner: &mut GroupRunner,
    rival: impl Future<Output = T>,
) -> T {
    let mut txn = node.engine.connect(0).begin(ledgerline_engine::Isolation::ReadCommitted);
    let mut ahead = ledgerline_engine::Group::default();
    ahead.begin(&mut txn, false).unwrap();
    ahead.take_turn(&mut txn).await.unwrap();
    let rival = async {
        let outcome = rival.await;
        ahead.end(&txn);
        outcome
    };
    tokio::join!(biased; run_to_end(runner), rival).1
}

/// Ends overdue passes, as the server's watchdog does, for as long as the node lasts.
fn start_watchdog(node: &Arc<SharedState>) {
    let watched = Arc::downgrade(node);
    std::thread::spawn(move || {
        while let Some(node) = watched.upgrade() {
            node.time_out_overdue_statements();
            drop(node);
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    });
}

fn params(values: &[&dyn ToString]) -> Params {
    values.iter().map(|value| Some(value.to_string())).collect()
}

const COUNTER: &str = "CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
    CREATE FUNCTION bump(k int) RETURNS int LANGUAGE sql AS 'UPDATE counters SET n = n + 1 WHERE id = k RETURNING n';
    CREATE ROLE teller LOGIN; GRANT ALL ON counters TO teller";
const BUMP: &str = "SELECT bump($1)";

#[tokio::test]
async fn a_call_that_was_compiled_before_ddl_leaves() {
    for change in [
        "CREATE OR REPLACE FUNCTION bump(k int) RETURNS int LANGUAGE sql AS 'SELECT -1'",
        "REVOKE UPDATE ON counters FROM teller",
        "REVOKE EXECUTE ON FUNCTION bump FROM PUBLIC",
        "CREATE INDEX ON counters (n)",
        "ALTER TABLE counters ENABLE ROW LEVEL SECURITY",
        "CREATE PUBLICATION everything FOR ALL TABLES",
        "ALTER DATABASE ledgerline SET ledgerline.closed_by = 'a test'",
    ] {
        let node = start(ledgerline_engine::testing::writer()).await;
        let mut admin = Client::log_in(&node, "admin").await;
        admin.query(COUNTER).await;
        let mut teller = Client::log_in(&node, "teller").await;
        teller.prepare(BUMP).await;
        let call = teller.group_call(BUMP).unwrap();
        assert_eq!(teller.call_in_group(&call, &params(&[&1])).await.unwrap(), ["1", "SELECT 1"]);
        admin.query(change).await;
        assert_eq!(teller.call_in_group(&call, &params(&[&1])).await, None, "{change}");
        assert_eq!(admin.query("SELECT n FROM counters").await[0], "1");
    }
}

#[tokio::test]
async fn a_call_leaves_rather_than_wait_for_a_lock() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let (mut holder, mut caller) =
        (Client::log_in(&node, "admin").await, Client::log_in(&node, "admin").await);
    holder.query(COUNTER).await;
    caller.prepare(BUMP).await;
    let call = caller.group_call(BUMP).unwrap();
    for lock in
        ["LOCK counters IN SHARE MODE", "SELECT FROM counters FOR SHARE", "DELETE FROM counters"]
    {
        holder.query(&format!("BEGIN; {lock}")).await;
        assert_eq!(caller.call_in_group(&call, &params(&[&1])).await, None, "{lock}");
        holder.query("ROLLBACK").await;
    }
    let insert = "INSERT INTO counters VALUES (1, 5) ON CONFLICT DO NOTHING";
    caller.prepare(insert).await;
    let duplicate = caller.group_call(insert).unwrap();
    holder.query("BEGIN; DELETE FROM counters").await;
    assert_eq!(caller.call_in_group(&duplicate, &Vec::new()).await, None);
    holder.query("ROLLBACK").await;
    // A duplicate takes no lock, so a mere lock is not in its way.
    holder.query("BEGIN; SELECT FROM counters FOR UPDATE").await;
    assert!(caller.call_in_group(&duplicate, &Vec::new()).await.is_some());
    holder.query("ROLLBACK").await;
    holder.query("BEGIN; SELECT FROM counters FOR KEY SHARE").await;
    assert_eq!(caller.call_in_group(&call, &params(&[&1])).await.unwrap()[0], "1");
}

#[tokio::test]
async fn a_session_whose_settings_a_group_would_ignore_gives_no_call() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut client = Client::log_in(&node, "admin").await;
    client.query(COUNTER).await;
    for setting in [
        "ledgerline.group_calls = off",
        "default_transaction_read_only = on",
        "default_transaction_isolation = serializable",
        "log_statement = 'all'",
        "log_min_duration_statement = 0",
        "plpgsql.extra_errors = 'all'",
        "ledgerline.log_min_rows_changed = 512",
        "restrict_nonsystem_relation_kind = 'view'",
        "statement_timeout = '499ms'",
        "lock_timeout = '20ms'",
    ] {
        client.prepare(BUMP).await;
        assert!(client.group_call(BUMP).is_some());
        client.query(&format!("SET {setting}")).await;
        assert!(client.group_call(BUMP).is_none(), "{setting}");
        client.query("RESET ALL").await;
    }
}

#[tokio::test]
async fn the_view_says_what_keeps_a_routine_out_of_groups() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut client = Client::log_in(&node, "admin").await;
    client.query(COUNTER).await;
    client
        .query(
            "CREATE FUNCTION reset(low int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                UPDATE counters SET n = 0 WHERE id > low; END $$",
        )
        .await;
    client.prepare("SELECT reset($1)").await;
    assert!(client.group_call("SELECT reset($1)").is_none());
    client.prepare(BUMP).await;
    let call = client.group_call(BUMP).unwrap();
    client.call_in_group(&call, &params(&[&1])).await.unwrap();
    assert_eq!(client.call_in_group(&call, &params(&[&"one"])).await, None);
    let view = "SELECT query, grouped_calls, left_calls, obstacle, last_left_because
        FROM ledgerline_grouped_statements ORDER BY 1";
    let expected = [
        "SELECT bump($1)|1|1|null|a parameter was bad or long",
        "SELECT reset($1)|0|0|a group cannot run a read that does not give a whole primary or unique key \
         (reset, line 2)|null",
        "SELECT 2",
    ];
    assert_eq!(client.query(view).await, expected);
}

#[tokio::test]
async fn a_call_that_computes_for_long_leaves() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut client = Client::log_in(&node, "admin").await;
    let squares =
        "IF round(n / 7, 15000) * round(n / 7, 15000) < 0 THEN RETURN 0; END IF;".repeat(100);
    let body = format!("BEGIN FOR i IN 1..500 LOOP {squares} END LOOP; RETURN 1; END");
    client
        .query(&format!("CREATE FUNCTION slow(n numeric) RETURNS int LANGUAGE plpgsql AS '{body}'"))
        .await;
    client.prepare("SELECT slow($1)").await;
    let call = client.group_call("SELECT slow($1)").unwrap();
    start_watchdog(&node);
    let long = format!("0.{}", "3".repeat(15000));
    assert_eq!(client.call_in_group(&call, &params(&[&long])).await, None);
    let why = client.query("SELECT last_left_because FROM ledgerline_grouped_statements").await;
    assert_eq!(why[0], "its group took too long");
}

#[tokio::test]
async fn a_definer_follows_the_search_path_of_each_caller() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut admin = Client::log_in(&node, "admin").await;
    for schema in ["admin", "red", "blue"] {
        let table = format!("CREATE TABLE {schema}.tenant (id int PRIMARY KEY, name text)");
        let row = format!("INSERT INTO {schema}.tenant VALUES (1, '{schema}')");
        admin.query(&format!("CREATE SCHEMA {schema}; {table}; {row}")).await;
    }
    admin
        .query(
            "CREATE ROLE app LOGIN;
            CREATE FUNCTION public.whose() RETURNS text LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN RETURN (SELECT name FROM tenant WHERE id = 1); END'",
        )
        .await;
    // The caller may use none of those schemas, so to it all these paths are the same.
    let mut clients = Vec::new();
    for (first, expected) in [("red", "red"), ("blue", "blue"), ("\"$user\"", "admin")] {
        let mut client = Client::log_in(&node, "app").await;
        client.query(&format!("SET search_path = {first}, public")).await;
        client.prepare("SELECT whose()").await;
        let call = client.group_call("SELECT whose()").unwrap();
        assert_eq!(client.call("SELECT whose()", &Vec::new()).await[0], expected);
        assert_eq!(client.call_in_group(&call, &Vec::new()).await.unwrap()[0], expected);
        clients.push(client);
    }
}

#[tokio::test]
async fn a_value_that_a_sequence_has_shown_is_not_drawn_afterwards() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut client = Client::log_in(&node, "admin").await;
    client.query("CREATE TABLE events (id serial PRIMARY KEY, n int CHECK (n > 0))").await;
    let insert = "INSERT INTO events (n) VALUES ($1) RETURNING id";
    client.prepare(insert).await;
    let call = client.group_call(insert).unwrap();
    assert_eq!(client.call_in_group(&call, &params(&[&0])).await, None);
    assert_eq!(client.call_in_group(&call, &params(&[&1])).await.unwrap()[0], "1");
    assert_eq!(client.call_in_group(&call, &params(&[&0])).await, None);
    let shown: i64 = client.query("SELECT last_value FROM events_id_seq").await[0].parse().unwrap();
    assert_eq!(client.call(insert, &params(&[&1])).await[0], (shown + 1).to_string());
}

#[tokio::test]
async fn a_call_that_is_out_in_a_group_shows_as_an_open_transaction() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let (mut watcher, mut caller) =
        (Client::log_in(&node, "admin").await, Client::log_in(&node, "admin").await);
    let (text, pid) = ("SELECT now()", caller.0.backend().pid);
    caller.prepare(text).await;
    caller.0.become_idle(|_, _| {});
    let call = caller.group_call(text).unwrap();
    let shown = format!("SELECT state, query, xact_start FROM pg_stat_activity WHERE pid = {pid}");

    caller.0.begin_grouped(&call);
    let while_out = watcher.query(&shown).await;
    let start = while_out[0].strip_prefix("active|SELECT now()|").expect(&while_out[0]);
    let now = &caller.call_in_group(&call, &Vec::new()).await.unwrap()[0];
    assert_eq!(watcher.query(&format!("SELECT '{start}'::timestamptz <= '{now}'")).await[0], "t");
    assert_eq!(watcher.query(&shown).await[0], "idle|SELECT now()|null");
    caller.0.begin_grouped(&call);
    caller.0.resume_ungrouped(tokio::time::Instant::now());
    assert_eq!(watcher.query(&shown).await[0], "idle|SELECT now()|null");
}

#[tokio::test]
async fn the_time_in_a_group_counts_against_the_timeout_of_the_call_that_left() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let (mut caller, text) = (Client::log_in(&node, "admin").await, "SELECT pg_sleep(0.05)");
    caller.query("SET statement_timeout = '20s'").await;
    caller.prepare(text).await;
    caller.0.resume_ungrouped(tokio::time::Instant::now() - std::time::Duration::from_secs(20));
    assert!(caller.call(text, &Vec::new()).await.last().unwrap().contains("statement timeout"));
    assert_eq!(caller.call(text, &Vec::new()).await.last().unwrap(), "SELECT 1");
}
