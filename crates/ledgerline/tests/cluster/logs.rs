//! What a node logs of its sessions, and that it does not depend on whoever reads its log.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;

use rustix::fs::OFlags;
use tokio::time::timeout;

use ledgerline_testbed::{Cluster, PATIENCE, connect, ledgerline, query, until};

/// Writes to a pipe until it takes nothing more.
fn fill(pipe: &OwnedFd) {
    let mut options = std::fs::File::options();
    options.write(true).custom_flags(OFlags::NONBLOCK.bits().cast_signed());
    let mut filler = options.open(format!("/proc/self/fd/{}", pipe.as_raw_fd())).unwrap();
    while filler.write(b"\n").is_ok() {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_whose_log_is_not_read_goes_on() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    cluster.kill(&["db-1"]).await;
    let (reader, writer) = std::io::pipe().unwrap();
    let writer = OwnedFd::from(writer);
    fill(&writer);
    let mut node = ledgerline("node db-1 --config");
    node.arg(cluster.dir.join("cluster.toml")).stderr(writer).kill_on_drop(true);
    let _node = node.spawn().unwrap();

    // Starting, losing a storage node and a failed login are all logged.
    let work = async {
        cluster.kill(&["store-a1"]).await;
        query(&cluster.writer().await, "CREATE TABLE t AS SELECT 1").await.unwrap();
        // Sessions' lines must leave room for the node's own.
        let chatty = cluster.writer().await;
        query(&chatty, "SET log_statement = 'all'").await.unwrap();
        query(&chatty, &format!("SELECT {} > 0;", "1".repeat(4000)).repeat(3000)).await.unwrap();
        let guess = cluster.dsn.replace(&cluster.secret("password"), "guess");
        let is_refused = async || {
            let error = connect(&guess).await.err()?;
            (error.code()?.code() == "28P01").then_some(())
        };
        until("a wrong password is refused", is_refused).await;
    };
    timeout(PATIENCE, work).await.expect("the writer waits for its log");

    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    let read = move || lines.any(|line| line.contains("a login failed"));
    assert!(timeout(PATIENCE, tokio::task::spawn_blocking(read)).await.unwrap().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_are_logged_as_their_settings_say_with_no_password_and_no_forged_line() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    let client = cluster.writer().await;
    for sql in [
        "CREATE ROLE clerk LOGIN PASSWORD 'hunter2'; CREATE TABLE t (n int)",
        "ALTER ROLE clerk PASSWORD E'it\\'s hunter2'",
        "ALTER ROLE clerk PASWORD hunter2",
        "ALTER ROLE clerk PASSWORD 'hunter2",
        "ALTER ROLE nobody PASSWORD $x$hunter2$x$",
        "DO $$ BEGIN EXECUTE format('CREATE ROLE boss SUPERUSER PASSWORD %L', 'hunter2'); END $$",
        "CREATE SUBSCRIPTION s CONNECTION 'hunter2' PUBLICATION p",
        "SELECT 'hunter2'::int",
        "DO $$ BEGIN RAISE 'the password % is too short', 'hunter2'; END $$",
        "DO $$ BEGIN ASSERT false, 'hunter2'; EXCEPTION WHEN assert_failure THEN RAISE; END $$",
        "ALTER ROLE clerk PASSWORD 'a'hunter2'",
        "ALTER ROLE clerk PASSWORD \"hunter2\"",
        "SET ROLE clerk; RESET ROLE",
        "SET application_name = 'a\nforged'; CREATE TABLE \"\nforged\x1b\" (); TABLE \"b\nforged\"",
        "INSERT INTO t VALUES (111000111); SET log_statement = 'mod'",
        "INSERT INTO t VALUES (222); SELECT 111000111; SET log_min_duration_statement = 5",
        "SELECT pg_sleep(0.01); SET log_min_duration_statement = -1; SET log_statement = 'all'",
        "PREPARE p AS SELECT $1; EXECUTE p('hunter2')",
        "SELECT 333 AS n; SET log_disconnections = on",
    ] {
        query(&client, sql).await.ok();
    }
    drop(client);
    let has_left = async || Some(cluster.log("db-1")).filter(|log| log.contains("a client left"));
    let log = until("the session's end is logged", has_left).await;
    for (message, part) in [
        ("a client logged in", "peer=127.0.0.1:"),
        ("a statement began", "statement=\"CREATE ROLE clerk LOGIN PASSWORD $1\""),
        ("a statement began", "statement=\"CREATE TABLE t (n int)\""),
        ("a routine's statement began", "SUPERUSER PASSWORD $1"),
        ("a request failed", r#"code="42704" error="role \"nobody\" does not exist""#),
        ("a request failed", "inline_code_block line 1 at RAISE"),
        ("a session took a role", "role=\"clerk\""),
        ("a statement began", "VALUES (222)"),
        ("a statement was slow", "pg_sleep(0.01)"),
        ("a statement began", "SELECT 333 AS n"),
    ] {
        let is_it = |line: &str| line.contains(message) && line.contains(part);
        assert!(log.lines().any(is_it), "no {part} in {log}");
    }
    for unwanted in ["hunter2", "\nforged", "\x1b"] {
        assert!(!log.contains(unwanted), "{unwanted} is in {log}");
    }
    assert!(!log.lines().any(|it| it.contains("began") && it.contains("111000111")), "{log}");
}
