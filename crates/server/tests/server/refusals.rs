//! No refusal leaves the rest of a client's transaction running in autocommit.

use std::time::Duration;

use crate::node::{Node, until};
use crate::raw::{Raw, bind, execute, message, parse, query, run, sync};

/// Refused with 54001 while it is parsed, so before anything else in its string has run.
fn too_deep() -> String {
    format!("SELECT 1{}", "+1".repeat(600))
}

async fn ledger() -> (Node, Raw) {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE entries (amount int)").await;
    (node, raw)
}

/// Sends the rest of a transfer, as a client does that has not waited for its `BEGIN`.
async fn assert_the_rest_is_not_applied(raw: &mut Raw) {
    assert_eq!(raw.query("INSERT INTO entries VALUES (100)").await, "ERROR 25P02, ready E");
    assert_eq!(raw.query("COMMIT").await, "ROLLBACK, ready I");
    assert_eq!(raw.query("SELECT count(*) FROM entries").await, "T, (0), SELECT 1, ready I");
}

/// Sends `requests` on a connection that is far behind, beside another that is, and gives the
/// replies to each.
async fn under_overload(node: &Node, raw: &mut Raw, requests: &[Vec<u8>]) -> Vec<String> {
    let wait_for = |lock| query(&format!("SELECT pg_advisory_xact_lock_shared({lock})"));
    // The server reads 1 kB and then 4 kB. A connection is behind if both reads are full, and far apart.
    let padding = |bytes| query(&format!("SELECT 1{}", " ".repeat(bytes)));
    let behind = |lock, requests: &[u8]| {
        [&wait_for(lock), &padding(2 << 10), requests, &padding(32 << 10)].concat()
    };
    let (mut admin, mut other) = (node.raw().await, node.raw().await);
    let until_waiting = async |admin: &mut Raw, lock| {
        let waiters = format!("SELECT count(*) FROM pg_locks WHERE objid = {lock} AND NOT granted");
        until(async || admin.query(&waiters).await.contains("(1)")).await;
    };
    admin.query("SELECT pg_advisory_lock(1), pg_advisory_lock(2), pg_advisory_lock(3)").await;
    other.send(&behind(1, &wait_for(3))).await;
    raw.send(&behind(2, &requests.concat())).await;
    until_waiting(&mut admin, 1).await;
    until_waiting(&mut admin, 2).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    admin.query("SELECT pg_advisory_unlock(1)").await;
    until_waiting(&mut admin, 3).await;
    admin.query("SELECT pg_advisory_unlock(2)").await;

    let mut replies = Vec::new();
    for _ in 0..requests.len() + 3 {
        replies.push(raw.replies().await);
    }
    replies[2..][..requests.len()].to_vec()
}

#[tokio::test]
async fn a_begin_that_is_refused_for_overload_leaves_a_failed_block() {
    let prepared = [bind("", "begin", &[]), execute("", 0), sync()].concat();
    for begin in [query("BEGIN"), [run("START TRANSACTION"), sync()].concat(), prepared] {
        let (node, mut raw) = ledger().await;
        raw.exchange(&[parse("begin", "BEGIN"), sync()]).await;
        assert_eq!(under_overload(&node, &mut raw, &[begin]).await, ["ERROR 53000, ready E"]);
        assert_the_rest_is_not_applied(&mut raw).await;
    }
}

#[tokio::test]
async fn a_whole_transaction_that_is_refused_for_overload_leaves_no_block() {
    let (node, mut raw) = ledger().await;
    let requests = [
        query("BEGIN; INSERT INTO entries VALUES (1); COMMIT"),
        [run("BEGIN"), run("INSERT INTO entries VALUES (1)"), run("END"), sync()].concat(),
        query("DO $$ BEGIN NULL; BEGIN NULL; END; END $$"),
    ];
    assert_eq!(under_overload(&node, &mut raw, &requests).await, ["ERROR 53000, ready I"; 3]);
}

#[tokio::test]
async fn overload_refuses_no_setting_that_later_requests_rely_on() {
    let (node, mut raw) = ledger().await;
    let requests = [query("SET default_transaction_isolation = serializable"), query("SELECT 1")];
    assert_eq!(
        under_overload(&node, &mut raw, &requests).await,
        ["SET, ready I", "ERROR 53000, ready I"]
    );
}

#[tokio::test]
async fn a_refused_parse_does_not_leave_the_last_statement_to_be_run_in_its_place() {
    let (_node, mut raw) = ledger().await;
    raw.exchange(&[parse("", "INSERT INTO entries VALUES (1)"), sync()]).await;
    let refused = [parse("deep", &too_deep()), parse("", "SELECT 1"), sync()];
    assert_eq!(raw.exchange(&refused).await, "ERROR 54001, ready I");
    let later = [bind("", "", &[]), execute("", 0), sync()];
    assert_eq!(raw.exchange(&later).await, "ERROR 26000, ready I");
}

#[tokio::test]
async fn any_refusal_of_a_request_that_would_open_a_block_leaves_a_failed_one() {
    let (_node, mut raw) = ledger().await;
    raw.exchange(&[parse("begin", "BEGIN"), sync()]).await;
    let deep = too_deep();
    let requests = [
        vec![query(&format!("BEGIN; {deep}"))],
        vec![query(&format!("BEGIN; {deep}; COMMIT AND CHAIN"))],
        vec![run(&deep), run("BEGIN"), sync()],
        vec![run(&deep), bind("", "begin", &[]), execute("", 0), sync()],
        vec![bind("early", "begin", &[]), run(&deep), execute("early", 0), sync()],
        vec![query("SET statement_timeout = 1; SELECT pg_sleep(60); BEGIN")],
    ];
    for request in requests {
        let replies = raw.exchange(&request).await;
        assert!(replies.ends_with("ready E"), "{replies}");
        assert_the_rest_is_not_applied(&mut raw).await;
    }
}

#[tokio::test]
async fn a_chained_commit_that_is_refused_leaves_a_failed_block() {
    for commit in [query("COMMIT AND CHAIN"), [run("COMMIT AND CHAIN"), sync()].concat()] {
        let (node, mut raw) = ledger().await;
        let mut other = node.raw().await;
        raw.query("CREATE TABLE skew (n int)").await;
        let skew = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO skew SELECT count(*) FROM skew";
        raw.query(skew).await;
        other.query(&format!("{skew}; COMMIT")).await;
        let replies = raw.exchange(&[commit]).await;
        assert!(replies.ends_with("ERROR 40001, ready E"), "{replies}");
        assert_the_rest_is_not_applied(&mut raw).await;
    }
}

#[tokio::test]
async fn a_connection_ends_if_a_refusal_keeps_its_begin_from_being_prepared() {
    let (_node, mut raw) = ledger().await;
    let request = [run(&too_deep()), parse("begin", "BEGIN"), sync()];
    assert_eq!(raw.exchange(&request).await, "ERROR 54001, FATAL 53000, closed");
}

#[tokio::test]
async fn a_mistake_of_the_clients_own_leaves_no_block_as_in_postgresql() {
    let (_node, mut raw) = ledger().await;
    assert_eq!(raw.query("BEGIN; SELCT").await, "ERROR 42601, ready I");
    assert_eq!(raw.query("SELECT 1 / 0; BEGIN").await, "ERROR 22012, ready I");
}

#[tokio::test]
async fn a_commit_that_is_only_prepared_does_not_count_as_the_end_of_a_refused_block() {
    let (_node, mut raw) = ledger().await;
    let request = [run(&too_deep()), run("BEGIN"), parse("commit", "COMMIT"), sync()];
    assert_eq!(raw.exchange(&request).await, "ERROR 54001, ready E");
    assert_the_rest_is_not_applied(&mut raw).await;
}

#[tokio::test]
async fn a_begin_that_is_skipped_for_what_an_earlier_refusal_left_undone_leaves_a_failed_block() {
    let close = message(b'C', b"Sold\0");
    let cases = [
        (parse("new", "SELECT 1"), bind("", "new", &[]), "ERROR 26000, ready E"),
        (close, parse("old", "SELECT 2"), "ERROR 42P05, ready E"),
    ];
    for (skipped, relies_on_it, expected) in cases {
        let (_node, mut raw) = ledger().await;
        raw.exchange(&[parse("old", "SELECT 1"), sync()]).await;
        raw.exchange(&[run(&too_deep()), skipped, sync()]).await;
        assert_eq!(raw.exchange(&[relies_on_it, run("BEGIN"), sync()]).await, expected);
        assert_the_rest_is_not_applied(&mut raw).await;
    }
}

#[tokio::test]
async fn a_connection_ends_if_a_refused_block_keeps_its_begin_from_being_prepared() {
    let (_node, mut raw) = ledger().await;
    raw.query(&format!("BEGIN; {}", too_deep())).await;
    let request = [parse("begin", "BEGIN"), sync()];
    assert_eq!(raw.exchange(&request).await, "ERROR 25P02, FATAL 53000, closed");
}

#[tokio::test]
async fn a_refusal_does_not_leave_a_named_statement_to_be_run_in_place_of_its_successor() {
    let (_node, mut raw) = ledger().await;
    raw.exchange(&[parse("s", "INSERT INTO entries VALUES (1)"), sync()]).await;
    raw.exchange(&[run(&too_deep()), message(b'C', b"Ss\0"), parse("s", "SELECT 1"), sync()]).await;
    let later = [bind("", "s", &[]), execute("", 0), sync()];
    assert_eq!(raw.exchange(&later).await, "ERROR 26000, ready I");
}

#[tokio::test]
async fn a_refusal_does_not_leave_a_statement_whose_successor_has_other_parameter_types() {
    let (_node, mut raw) = ledger().await;
    let taking =
        |ty: u32| message(b'P', &[&b"s\0SELECT $1\0\0\x01"[..], &ty.to_be_bytes()].concat());
    let (float4, int8) = (700, 20);
    raw.exchange(&[taking(float4), sync()]).await;
    raw.exchange(&[run(&too_deep()), message(b'C', b"Ss\0"), taking(int8), sync()]).await;
    let later = [bind("", "s", &["16777217"]), execute("", 0), sync()];
    assert_eq!(raw.exchange(&later).await, "ERROR 26000, ready I");
}

#[tokio::test]
async fn no_transaction_is_chained_to_one_whose_modes_were_never_set() {
    let (_node, mut raw) = ledger().await;
    raw.query(&format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {}", too_deep())).await;
    assert_eq!(raw.query("COMMIT AND CHAIN").await, "ERROR 25P02, ready E");
    assert_the_rest_is_not_applied(&mut raw).await;
    assert_eq!(raw.query("BEGIN; COMMIT AND CHAIN").await, "BEGIN, COMMIT, ready T");
}
