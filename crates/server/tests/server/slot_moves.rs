//! A call that reports an error has not moved its slot.

use crate::node::{Node, ask, until, until_answer};
use crate::raw::{Raw, bind, execute, parse, query, sync};

pub const GET: &str =
    "pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table public.t:%'";
const ADVANCE: &str = "pg_replication_slot_advance('s', pg_current_wal_lsn())";

/// The slot has three changes.
pub async fn with_slot() -> (Node, Raw, tokio_postgres::Client) {
    let node = Node::writer();
    let (raw, other) = (node.raw().await, node.client().await);
    let tables = "CREATE TABLE t (id int);
        CREATE TABLE sink (n int UNIQUE, up int REFERENCES sink (n) INITIALLY DEFERRED)";
    ask(&other, tables).await;
    ask(&other, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')").await;
    ask(&other, "INSERT INTO t VALUES (1), (2), (3)").await;
    (node, raw, other)
}

pub async fn changes_left(client: &tokio_postgres::Client) -> String {
    ask(client, &format!("SELECT count(*) FROM {}", GET.replace("_get_", "_peek_"))).await
}

#[tokio::test]
async fn a_statement_that_fails_after_reading_a_slot_leaves_the_changes_in_it() {
    let (_node, mut raw, other) = with_slot().await;
    for call in [GET, ADVANCE] {
        for (request, end) in [
            (format!("SELECT 1 / (count(*) * 0) FROM {call}"), "ERROR 22012, ready I"),
            (format!("BEGIN; SELECT 1 / (count(*) * 0) FROM {call}"), "ERROR 22012, ready E"),
            (format!("SELECT 1 FROM {call}; SELECT 1 / 0"), "ERROR 22012, ready I"),
            (format!("INSERT INTO sink SELECT NULL, 1 FROM {call}"), "ERROR 23503, ready I"),
            (
                format!("DO $$ BEGIN PERFORM FROM {call}; ROLLBACK; RAISE 'no'; END $$"),
                "ERROR P0001, ready I",
            ),
            (
                format!(
                    "DO $$ BEGIN PERFORM FROM {call}; RAISE 'no'; EXCEPTION WHEN OTHERS THEN RAISE; END $$"
                ),
                "ERROR P0001, ready I",
            ),
        ] {
            let replies = raw.query(&request).await;
            assert!(replies.ends_with(end), "{request}: {replies}");
            assert_eq!(changes_left(&other).await, "3", "{request}");
            raw.query("ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn a_routine_that_succeeds_has_consumed_what_it_read_before_its_own_rollback() {
    let undos = ["ROLLBACK;", "RAISE 'no'; EXCEPTION WHEN OTHERS THEN"];
    for (call, undo) in undos.into_iter().flat_map(|undo| [(GET, undo), (ADVANCE, undo)]) {
        let (_node, mut raw, other) = with_slot().await;
        let request = format!("DO $$ BEGIN PERFORM FROM {call}; {undo} END $$");
        assert_eq!(raw.query(&request).await, "DO, ready I");
        assert_eq!(changes_left(&other).await, "0", "{request}");
    }
}

#[tokio::test]
async fn a_portal_that_fails_before_its_last_row_leaves_the_changes_in_the_slot() {
    let (_node, mut raw, other) = with_slot().await;
    raw.query("BEGIN").await;
    let first = [parse("", &format!("SELECT 1 FROM {GET}")), bind("p", "", &[]), execute("p", 1)];
    assert_eq!(raw.exchange(&[first.concat(), sync()]).await, "1, 2, (1), s, ready T");
    assert!(raw.query("SELECT 1 / 0").await.ends_with("ERROR 22012, ready E"));
    assert_eq!(changes_left(&other).await, "3");
}

#[tokio::test]
async fn a_statement_that_succeeds_consumes_each_change_once_whatever_becomes_of_its_block() {
    let count = format!("SELECT count(*) FROM {GET}");
    for (begin, end) in [("", ""), ("BEGIN;", "ROLLBACK"), ("BEGIN; SAVEPOINT a;", "ROLLBACK TO a")]
    {
        let (_node, mut raw, other) = with_slot().await;
        let replies = raw.query(&format!("{begin} {count}; {count}; {end}")).await;
        assert!(replies.contains("(3), SELECT 1, T, (0), SELECT 1"), "{replies}");
        assert_eq!(changes_left(&other).await, "0");
    }
}

#[tokio::test]
async fn a_change_to_a_slot_that_is_cut_short_in_its_wait_for_storage_has_an_unknown_outcome() {
    for call in [GET, ADVANCE, "pg_drop_replication_slot('s')"] {
        for (begin, fails_over) in [("", false), ("", true), ("BEGIN", false), ("BEGIN", true)] {
            let (node, mut raw, _other) = with_slot().await;
            raw.query(begin).await;
            node.volume.set_stalled(true);
            raw.send(&query(&format!("SELECT 1 FROM {call}"))).await;
            until(async || node.engine.stats().commits_in_flight > 0).await;
            match fails_over {
                true => node.volume.promote(&node.replica().engine),
                false => raw.cancel(raw.key).await,
            }
            let replies = raw.replies().await;
            node.volume.set_stalled(false);
            // The commit in flight may have been the upkeep's, which the call then only waited for.
            if replies != "FATAL 08007, closed" {
                until(async || node.volume.batches_in_flight() == 0).await;
                let successor = node.successor(ledgerline_server::engine_config(64 << 20));
                assert_eq!(changes_left(&successor.client().await).await, "3", "{call}: {replies}");
            }
        }
    }
}

#[tokio::test]
async fn changes_that_are_consumed_but_not_sent_before_a_failover_have_an_unknown_outcome() {
    let (node, mut raw, other) = with_slot().await;
    ask(&other, "BEGIN; LOCK sink").await;
    raw.send(&query(&format!("BEGIN; SELECT 1 FROM {GET}; TABLE sink"))).await;
    let watcher = node.client().await;
    until_answer(&watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid > 0", "1")
        .await;
    assert_eq!(changes_left(&watcher).await, "0");
    node.volume.withhold_confirmation(true);
    node.volume.promote(&node.replica().engine);
    drop(other);
    assert_eq!(raw.replies().await, "FATAL 08007, closed");
}

/// Runs `CREATE TABLE batch AS` over `source`, while another session makes its first attempt stale.
async fn create_overtaken(node: &Node, raw: &mut Raw, source: &str) -> String {
    let (migration, watcher) = (node.client().await, node.client().await);
    ask(&migration, "CREATE TYPE state AS ENUM ('new')").await;
    ask(&migration, "BEGIN; ALTER TYPE state ADD VALUE 'sent'").await;
    raw.send(&query(&format!("CREATE TABLE batch AS SELECT 'new'::state FROM {source}"))).await;
    until_answer(&watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid > 0", "1")
        .await;
    ask(&migration, "COMMIT").await;
    raw.replies().await
}

#[tokio::test]
async fn a_statement_that_is_run_again_unseen_reads_the_same_changes() {
    let (node, mut raw, other) = with_slot().await;
    assert_eq!(create_overtaken(&node, &mut raw, GET).await, "SELECT 3, ready I");
    assert_eq!(changes_left(&other).await, "0");
}

#[tokio::test]
async fn a_statement_is_not_run_again_unseen_after_what_no_rollback_undoes() {
    for call in ["pg_try_advisory_lock(1)", "pg_advisory_unlock(2)"] {
        let (node, mut raw, _other) = with_slot().await;
        raw.query("SELECT pg_advisory_lock(2), pg_advisory_lock(2)").await;
        assert_eq!(create_overtaken(&node, &mut raw, call).await, "ERROR 40001, ready I");
    }
}
