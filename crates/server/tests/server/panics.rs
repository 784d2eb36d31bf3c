//! A bug in one statement fails that statement, and any other panic stops the process.
//!
//! The hook belongs to a whole process, so each test runs its node in a copy of this program.

use std::process::{Command, Output};

use crate::node::{Node, code};
use crate::raw::{bind, execute, parse, sync};

/// Set in the copy, to what the test passes it.
const ARGUMENT: &str = "LEDGERLINE_PANIC_TEST";

/// In the copy, gives the argument and sets the process up as the real program does.
fn as_copy() -> Option<String> {
    let argument = std::env::var(ARGUMENT).ok()?;
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    ledgerline_server::install_panic_hook();
    ledgerline_sql::testing::enable_panics();
    Some(argument)
}

/// Runs the calling test in a copy, and gives its exit code and its log.
fn run_copy(argument: &str) -> (Option<i32>, String) {
    let test = std::thread::current().name().unwrap().to_owned();
    let mut copy = Command::new(std::env::current_exe().unwrap());
    copy.args([&test, "--exact", "--nocapture"]).env(ARGUMENT, argument);
    let Output { status, stderr, .. } = copy.output().unwrap();
    (status.code(), String::from_utf8_lossy(&stderr).into_owned())
}

fn passes_in_copy() -> String {
    let (code, log) = run_copy("");
    assert_eq!(code, Some(0), "{log}");
    log
}

#[tokio::test]
async fn a_panic_fails_its_statement_and_is_logged_and_counted() {
    if as_copy().is_none() {
        let log = passes_in_copy();
        let line = log.lines().find(|line| line.contains("a statement panicked")).expect(&log);
        for part in ["testing.rs", "a bug in evaluation", "SELECT panic_in($1)"] {
            assert!(line.contains(part), "{line}");
        }
        return;
    }
    let node = Node::writer();
    let mut raw = node.raw().await;
    assert_eq!(raw.query("SELECT panic_in('evaluation')").await, "ERROR XX000, ready I");
    assert_eq!(raw.query("SELECT panic_in('a pure library call')").await, "ERROR XX000, ready I");
    let replies = raw.query("SELECT panic_in('a call in the background')").await;
    assert_eq!(replies, "ERROR XX000, ready I");
    let twice = [bind("", "", &[]), execute("", 0), bind("", "", &[]), execute("", 0)].concat();
    let replies = raw.exchange(&[parse("", "SELECT panic_in('a portal')"), twice, sync()]).await;
    assert!(replies.ends_with("ERROR XX000, ready I"), "{replies}");
    assert_eq!(raw.query("SELECT 1").await, "T, (1), SELECT 1, ready I");
    assert_eq!(node.server.stats().panics, 4);
}

#[tokio::test]
async fn a_panic_on_a_thread_that_computes_for_a_statement_fails_only_that_statement() {
    if as_copy().is_none() {
        let log = passes_in_copy();
        assert!(log.contains("a statement panicked") && log.contains("split_to out of"), "{log}");
        return;
    }
    let node = Node::writer();
    let mut raw = node.raw().await;
    for place in ["a call in the background", "a blocking call"] {
        assert_eq!(raw.query(&format!("SELECT panic_in('{place}')")).await, "ERROR XX000, ready I");
    }
    assert_eq!(raw.query("SELECT 1").await, "T, (1), SELECT 1, ready I");
}

#[tokio::test]
async fn a_panic_undoes_its_transaction_and_frees_its_locks() {
    if as_copy().is_none() {
        passes_in_copy();
        return;
    }
    let node = Node::writer();
    let (mut raw, other) = (node.raw().await, node.client().await);
    raw.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").await;
    raw.query("BEGIN; UPDATE t SET n = 1; CREATE TABLE made (); SAVEPOINT s").await;
    let handled = "DO $$ BEGIN INSERT INTO t VALUES (2, 0); PERFORM panic_in('a block');
                   EXCEPTION WHEN others THEN END $$";
    assert_eq!(raw.query(handled).await, "ERROR XX000, ready E");

    let take_locks = "BEGIN; LOCK t NOWAIT; UPDATE t SET n = n + 10; CREATE TABLE made (); COMMIT";
    other.batch_execute(take_locks).await.unwrap();
    assert_eq!(raw.query("SELECT 1").await, "ERROR 25P02, ready E");
    assert_eq!(raw.query("ROLLBACK TO s").await, "ERROR 3B001, ready E");
    assert_eq!(raw.query("COMMIT").await, "ROLLBACK, ready I");
    assert_eq!(raw.query("SELECT n FROM t").await, "T, (10), SELECT 1, ready I");
}

#[tokio::test]
async fn a_panic_leaves_nothing_of_the_calls_that_it_unwound() {
    if as_copy().is_none() {
        passes_in_copy();
        return;
    }
    let node = Node::writer();
    let client = node.client().await;
    let setup = "
        CREATE ROLE guest;
        CREATE TABLE t (id serial);
        GRANT ALL ON t, t_id_seq TO guest;
        CREATE FUNCTION deep(n int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER
            SET application_name = 'inner' AS
            $$ BEGIN IF n = 0 THEN PERFORM panic_in('a call'); END IF; RETURN deep(n - 1); END $$;
        CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM deep(600); END';
        CREATE CONSTRAINT TRIGGER fire AFTER INSERT ON t INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION fire();
        SET ROLE guest; SET application_name = 'outer';
        CREATE TEMP TABLE kept AS SELECT 1; PREPARE kept AS TABLE kept;
        DECLARE held CURSOR WITH HOLD FOR SELECT 1; SELECT pg_advisory_lock(7)";
    client.batch_execute(setup).await.unwrap();
    // The second would find the calls of the first still counted, and fail with 54001.
    for _ in 0..2 {
        assert_eq!(code(client.batch_execute("INSERT INTO t DEFAULT VALUES").await), "XX000");
    }
    let state = "SELECT concat_ws(' ', current_user, current_setting('application_name'),
                 pg_trigger_depth(), currval('t_id_seq'), pg_advisory_unlock(7), count(*)) FROM t";
    let state: String = client.query_one(state, &[]).await.unwrap().get(0);
    assert_eq!(state, "guest outer 0 2 t 0");
    client.batch_execute("EXECUTE kept; FETCH held").await.unwrap();
}

#[tokio::test]
async fn a_panic_after_a_commit_does_not_report_the_commit_as_failed() {
    if as_copy().is_none() {
        passes_in_copy();
        return;
    }
    let node = Node::writer();
    let (mut raw, mut other) = (node.raw().await, node.raw().await);
    raw.query("CREATE TABLE t (id int)").await;
    let request =
        "DO $$ BEGIN INSERT INTO t VALUES (1); COMMIT; PERFORM panic_in('a block'); END $$";
    assert_eq!(raw.query(request).await, "FATAL 08007, closed");
    assert_eq!(other.query("TABLE t").await, "T, (1), SELECT 1, ready I");
}

#[tokio::test]
async fn any_other_panic_stops_the_process() {
    if let Some(place) = as_copy() {
        let node = Node::writer();
        node.raw().await.query(&format!("SELECT panic_in('{place}')")).await;
        return;
    }
    for (place, report) in [
        ("the engine", "a broken invariant of the engine"),
        ("the engine in the background", "a broken invariant of the engine"),
        ("another library call", "split_to out of bounds"),
        ("shared state", "a bug under a mutex"),
        ("another task", "a bug in a task"),
        ("another thread", "a bug in a thread"),
    ] {
        let (code, log) = run_copy(place);
        assert_eq!(code, Some(101), "{place}: {log}");
        assert!(log.contains(report) && !log.contains("a statement panicked"), "{place}: {log}");
    }
}

/// Such a function's panic would be taken for its caller's, and could unwind through it.
#[test]
fn nothing_beneath_sql_reports_its_panics_at_its_caller() {
    let crates = ["engine", "host", "log", "protocol", "volume"];
    let mut search = Command::new("grep");
    search
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .args(["-rnE", r"track_caller|impl.* Index(Mut)?<"]);
    let found = search.args(crates.map(|name| format!("../{name}/src"))).output().unwrap();
    assert_eq!(found.status.code(), Some(1), "{}", String::from_utf8_lossy(&found.stdout));
}
