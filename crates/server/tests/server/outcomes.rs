//! What a client is told when a request that has ordered a commit is cut short.

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::held_replies::Stalled;
use crate::node::{Node, ask, until};
use crate::raw::{Raw, message, query, run, sync};

const UNKNOWN: &str = "FATAL 08007, closed";
const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY)";

async fn with_table() -> (Node, Raw, tokio_postgres::Client) {
    let node = Node::writer();
    let (raw, other) = (node.raw().await, node.client().await);
    ask(&other, TABLE).await;
    (node, raw, other)
}

#[tokio::test]
async fn a_session_that_is_ended_between_its_commit_and_the_sync_has_an_unknown_outcome() {
    for (end, last) in [("COMMIT", UNKNOWN), ("ROLLBACK", "FATAL 57P01, closed")] {
        let (_node, mut raw, other) = with_table().await;
        raw.query("BEGIN; INSERT INTO t VALUES (1)").await;
        raw.send(&[run(end), message(b'H', &[])].concat()).await;
        while raw.reply().await != end {}
        ask(&other, &format!("SELECT pg_terminate_backend({})", raw.pid())).await;
        assert_eq!(raw.replies().await, last);
    }
}

#[tokio::test]
async fn a_reply_that_is_given_up_after_its_requests_commit_was_sent_has_an_unknown_outcome() {
    let (node, mut raw, _other) = with_table().await;
    raw.query("BEGIN; INSERT INTO t VALUES (1)").await;
    raw.send(&[run("COMMIT"), message(b'H', &[])].concat()).await;
    while raw.reply().await != "COMMIT" {}
    node.volume.withhold_confirmation(true);
    let read = [run("SET statement_timeout = 100"), run("TABLE t"), sync()];
    assert_eq!(raw.exchange(&read).await, UNKNOWN);
}

#[tokio::test]
async fn a_cancel_does_not_fail_a_routine_that_has_committed_all_its_work() {
    for rest in ["", "FOR i IN 1..3 LOOP END LOOP;", "done := upper(done::text);", "COMMIT;"] {
        let (_node, mut raw, other) = with_table().await;
        let routine = format!(
            "DO $$ DECLARE done bool; BEGIN INSERT INTO t VALUES (1); COMMIT;
                done := pg_cancel_backend(pg_backend_pid()); {rest} END $$"
        );
        let replies = raw.query(&routine).await;
        assert!(["DO, ready I", UNKNOWN].contains(&&*replies), "{rest}: {replies}");
        assert_eq!(ask(&other, "TABLE t").await, "1");
    }
}

#[tokio::test]
async fn a_cancel_after_a_routines_commit_still_stops_what_follows() {
    for rest in [
        "INSERT INTO t VALUES (2); COMMIT;",
        "INSERT INTO t VALUES (2);",
        "PERFORM pg_sleep(1000);",
        "LOOP END LOOP;",
    ] {
        let (_node, mut raw, other) = with_table().await;
        let routine = format!(
            "DO $$ BEGIN INSERT INTO t VALUES (1); COMMIT;
                PERFORM pg_cancel_backend(pg_backend_pid()); {rest} END $$"
        );
        assert_eq!(raw.query(&routine).await, "ERROR 57014, ready I", "{rest}");
        assert_eq!(ask(&other, "TABLE t").await, "1");
    }
}

#[tokio::test]
async fn a_timeout_long_after_a_commit_waits_for_the_writers_confirmation_like_any_error() {
    let (node, mut raw, other) = with_table().await;
    ask(&other, "CREATE TABLE held ()").await;
    ask(&other, "BEGIN; LOCK held").await;
    raw.query("SET statement_timeout = 1000").await;
    node.volume.withhold_confirmation(true);
    let began = std::time::Instant::now();
    let replies =
        raw.query("DO $$ BEGIN INSERT INTO t VALUES (1); COMMIT; LOCK held; END $$").await;
    assert!(replies.ends_with("closed"), "{replies}");
    assert!(began.elapsed().as_millis() >= 1500, "it had no half second to be confirmed in");
}

#[tokio::test]
async fn a_commit_waits_under_its_own_timeout_and_not_an_earlier_statements() {
    let mut stalled = Stalled::after("", 2).await;
    let [lifted, bounded] = &mut stalled.clients[..] else { unreachable!() };
    lifted.query("BEGIN; SET LOCAL statement_timeout = 2000").await;
    let work =
        "SET LOCAL statement_timeout = 0; INSERT INTO t SELECT 4, 0 FROM pg_sleep(2); COMMIT";
    lifted.send(&query(work)).await;
    until(async || stalled.node.engine.stats().commits_in_flight == 2).await;
    let work = "BEGIN; INSERT INTO t VALUES (5, 0); SET LOCAL statement_timeout = 2000; COMMIT";
    assert!(bounded.query(work).await.ends_with(UNKNOWN));
    stalled.node.volume.set_stalled(false);
    assert_eq!(lifted.replies().await, "SET, INSERT 0 1, COMMIT, ready I");
}

#[tokio::test]
async fn a_cancel_that_ends_a_statement_also_ends_its_errors_wait_for_storage() {
    for (request, last) in [
        ("SELECT pg_advisory_lock(n) FROM t", "FATAL 57014, closed"),
        ("SELECT n FROM t, generate_series(1, 100000)", "FATAL 57014, closed"),
        ("BEGIN; INSERT INTO t VALUES (4, 0); COMMIT; SHOW ledgerline.lsn", UNKNOWN),
    ] {
        let mut stalled = Stalled::after("", 2).await;
        let [client, other] = &mut stalled.clients[..] else { unreachable!() };
        client.send(&query(request)).await;
        let waits = format!(
            "SELECT count(*) FROM pg_stat_activity WHERE pid = {} AND state = 'active'",
            client.pid()
        );
        until(async || other.query(&waits).await.contains("(1)")).await;
        let commits = if last == UNKNOWN { 2 } else { 1 };
        until(async || stalled.node.engine.stats().commits_in_flight == commits).await;
        client.cancel(client.key).await;
        // A statement that was canceled before its first read has nothing to wait for.
        let replies = client.replies().await;
        let has_read_nothing = last != UNKNOWN && replies.ends_with("ERROR 57014, ready I");
        assert!(replies == last || has_read_nothing, "{request}: {replies}");
    }
}

#[tokio::test]
async fn a_connection_that_a_failover_ends_is_not_told_to_retry_on_itself() {
    for next in ["TABLE t", "INSERT INTO t VALUES (1)", "ROLLBACK"] {
        let (node, mut raw, _other) = with_table().await;
        raw.query("BEGIN; SELECT pg_advisory_lock(1); TABLE t").await;
        node.volume.withhold_confirmation(true);
        node.volume.promote(&node.replica().engine);
        assert_eq!(raw.query(next).await, "FATAL 57P01, closed", "{next}");
    }
}

#[tokio::test]
async fn a_notification_waits_for_the_commit_that_records_its_transactions_id() {
    let node = Node::writer();
    let (mut listener, mut sender) = (node.raw().await, node.raw().await);
    listener.query("LISTEN jobs").await;
    let id = "BEGIN; SELECT pg_current_xact_id(); NOTIFY jobs, 'pay'";
    assert_eq!(sender.query(id).await, "BEGIN, T, (1), SELECT 1, NOTIFY, ready T");
    // Once the end of a later id is stored, no other commit is due that would hold the notification.
    listener.query("BEGIN; SELECT pg_current_xact_id(); ROLLBACK").await;
    until(async || listener.query("SELECT pg_current_snapshot()").await.contains("1:3:1")).await;
    node.volume.set_stalled(true);
    let before = node.server.stats().statements;
    sender.send(&[query("COMMIT"), query("")].concat()).await;
    node.until_statements(before + 2).await;
    assert_eq!(listener.query("").await, "I, ready I");
    node.volume.set_stalled(false);
    assert_eq!(listener.reply().await, "jobs:pay");
}

/// Each commits the row `ID` with its last request.
const ENDINGS: [&[&str]; 9] = [
    &["INSERT INTO t VALUES (ID)"],
    &["INSERT INTO t VALUES (ID) RETURNING repeat('x', 200000)"],
    &["CALL pay(ID, NULL)"],
    &["DO $$ BEGIN FOR i IN 1..1 LOOP INSERT INTO t VALUES (ID); COMMIT; END LOOP; END $$"],
    &["DO $$ DECLARE r text; BEGIN CALL pay(ID, r); RAISE NOTICE '%', md5(r); END $$"],
    &["BEGIN", "INSERT INTO t VALUES (ID)", "COMMIT"],
    &["BEGIN ISOLATION LEVEL SERIALIZABLE", "INSERT INTO t VALUES (ID)", "COMMIT AND CHAIN"],
    &["BEGIN", "LISTEN a", "NOTIFY a", "INSERT INTO t VALUES (ID)", "COMMIT"],
    &["BEGIN", "DECLARE cID CURSOR WITH HOLD FOR SELECT 1", "INSERT INTO t VALUES (ID)", "COMMIT"],
];

/// Says whether the client is told that the row is committed. `None` if it cannot know.
async fn told(raw: &mut Raw, id: usize, random: &mut StdRng) -> (Option<bool>, String) {
    let ending = ENDINGS[random.random_range(0..ENDINGS.len())];
    let mut replies = String::new();
    for request in ending.iter().map(|it| it.replace("ID", &id.to_string())) {
        let messages = match random.random_range(0..3) {
            0 => vec![query(&request)],
            1 => vec![run(&request), sync()],
            _ => vec![run(&request), message(b'H', &[]), sync()],
        };
        // The server may have closed the connection already.
        _ = tokio::io::AsyncWriteExt::write_all(&mut raw.stream, &messages.concat()).await;
        replies = raw.replies().await.replace("xxxx", "");
        let has_failed = replies.contains("ERROR") || replies.contains("FATAL");
        if has_failed || replies.ends_with("closed") {
            let is_known = has_failed && !replies.contains("08007");
            return (is_known.then_some(false), format!("{request}: {replies}"));
        }
    }
    (Some(true), replies)
}

#[tokio::test]
async fn no_ending_of_a_transaction_is_misreported_under_cancels_and_terminations() {
    const CLIENTS: usize = 4;
    const TRANSACTIONS: usize = 100;
    let node = Node::writer_with(|config| config.threads = 2);
    let (operator, auditor) = (node.client().await, node.client().await);
    let procedure = "CREATE PROCEDURE pay(n int, INOUT receipt text) LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO t VALUES (n); COMMIT;
        FOR i IN 1..5000 LOOP END LOOP; receipt := repeat('x', 200000); END $$";
    ask(&auditor, &format!("{TABLE}; {procedure}")).await;
    let client = async |seed: usize| {
        let (mut random, mut raw) = (StdRng::seed_from_u64(seed as u64), node.raw().await);
        for id in seed * TRANSACTIONS..(seed + 1) * TRANSACTIONS {
            let (is_committed, replies) = told(&mut raw, id, &mut random).await;
            let is_there = ask(&auditor, &format!("SELECT 1 FROM t WHERE id = {id}")).await == "1";
            assert_eq!(is_committed.unwrap_or(is_there), is_there, "{replies}");
            if !replies.ends_with("ready I") {
                raw = node.raw().await;
            }
        }
    };
    let disturb = async {
        let mut random = StdRng::seed_from_u64(0);
        loop {
            let verb = if random.random_ratio(1, 4) { "terminate" } else { "cancel" };
            let victims = "state = 'active' AND query ~ '^(INSERT|CALL|DO|COMMIT)'";
            let signal = format!("SELECT pg_{verb}_backend(pid) FROM pg_stat_activity");
            ask(&operator, &format!("{signal} WHERE {victims}")).await;
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..CLIENTS).map(client)) => {}
        () = disturb => {}
    }
}
