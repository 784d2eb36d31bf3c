//! Transactions' ids where they meet failovers, stalled storage, replicas and concurrent commits.

use std::pin::pin;

use futures::future::join_all;
use ledgerline_server::engine_config;

use crate::node::{Node, ask, code, until_answer};

const TABLE: &str = "CREATE TABLE t (id xid8 PRIMARY KEY DEFAULT pg_current_xact_id())";
const WRITE: &str = "BEGIN; INSERT INTO t DEFAULT VALUES RETURNING id";

fn status(id: &str) -> String {
    format!("SELECT pg_xact_status('{id}')")
}

#[tokio::test]
async fn a_status_is_true_across_a_failover() {
    let node = Node::writer();
    let [client, idle, asker] = [node.client().await, node.client().await, node.client().await];
    ask(&client, TABLE).await;
    let kept = ask(&client, &format!("{WRITE}; COMMIT")).await;
    let read_only = ask(&client, "SELECT pg_current_xact_id()").await;
    let undone = ask(&client, &format!("{WRITE}; ROLLBACK")).await;
    assert_eq!(ask(&asker, &status(&undone)).await, "aborted");
    let [open, cut] = [ask(&idle, WRITE).await, ask(&client, WRITE).await];
    let replica = node.replica();
    let follower = replica.client().await;
    until_answer(&follower, &status(&undone), "aborted").await;
    for client in [&asker, &follower] {
        assert_eq!(ask(client, &status(&open)).await, "in progress");
    }

    // The commit is ordered and never durable, so nobody may be told that it has happened.
    ask(&client, "SELECT pg_advisory_xact_lock(1)").await;
    node.volume.set_stalled(true);
    let question = format!("SELECT pg_advisory_xact_lock(1); {}", status(&cut));
    let asked = node.server.stats().statements + 2;
    let mut replies =
        pin!(join_all([client.batch_execute("COMMIT"), asker.batch_execute(&question)]));
    tokio::select! {
        replies = &mut replies => panic!("{replies:?}"),
        () = node.until_statements(asked) => {}
    }
    let successor = node.successor(engine_config(1 << 24));
    node.volume.set_stalled(false);
    assert!(replies.await.iter().all(Result::is_err));

    let client = successor.client().await;
    for (id, outcome) in [
        (&kept, "committed"),
        (&read_only, "committed"),
        (&undone, "aborted"),
        (&open, "aborted"),
        (&cut, "aborted"),
    ] {
        assert_eq!(ask(&client, &status(id)).await, outcome, "{id}");
        until_answer(&follower, &status(id), outcome).await;
    }
    assert_eq!(ask(&client, "SELECT string_agg(id::text, ' ') FROM t").await, kept);
    assert_eq!(code(client.batch_execute(&status("1000000")).await), "22023");
}

#[tokio::test]
async fn a_snapshot_shows_exactly_the_ids_whose_rows_its_statement_sees() {
    let node = Node::writer_with(|config| config.threads = 4);
    let client = node.client().await;
    ask(&client, TABLE).await;
    ask(&client, "CREATE TABLE seen (snapshot pg_snapshot, ids xid8[])").await;
    let work = async |session: usize| {
        let client = node.client().await;
        for round in session..session + 60 {
            ask(&client, WRITE).await;
            ask(&client, if round % 3 == 0 { "ROLLBACK" } else { "COMMIT" }).await;
            ask(&client, "INSERT INTO seen SELECT pg_current_snapshot(), ARRAY(SELECT id FROM t)")
                .await;
        }
    };
    join_all((0..6).map(work)).await;
    let wrong = "SELECT count(*) FROM seen, t WHERE pg_visible_in_snapshot(id, snapshot) <> (id = ANY (ids))";
    assert_eq!(ask(&client, wrong).await, "0");
    let polled = "SELECT count(*) FROM t WHERE id < pg_snapshot_xmin(pg_current_snapshot())";
    until_answer(&client, polled, "240").await;
}

#[tokio::test]
async fn an_id_does_not_make_a_serializable_reader_fail() {
    let node = Node::writer();
    let [reader, writer] = [node.client().await, node.client().await];
    ask(&writer, TABLE).await;
    ask(&reader, "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t; SELECT txid_current()").await;
    let snapshot = ask(&reader, "SELECT pg_current_snapshot()").await;
    ask(&writer, &format!("{WRITE}; COMMIT")).await;
    assert_eq!(ask(&reader, "SELECT pg_current_snapshot(); COMMIT").await, snapshot);
}

#[tokio::test]
async fn skipped_ids_have_ended_with_no_outcome_and_are_never_drawn() {
    const SKIP: &str = "SELECT ledgerline_skip_xact_ids('9000000000')";
    let node = Node::writer();
    let [client, slow] = [node.client().await, node.client().await];
    ask(&client, &format!("{TABLE}; CREATE ROLE app")).await;
    let open = ask(&slow, WRITE).await;
    assert_eq!(code(client.batch_execute(&format!("SET LOCAL ROLE app; {SKIP}")).await), "42501");
    ask(&client, SKIP).await;
    ask(&client, "SELECT ledgerline_skip_xact_ids('7')").await;
    assert_eq!(ask(&client, &format!("{WRITE}; COMMIT")).await, "9000000000");
    let snapshot = ask(&client, "SELECT pg_current_snapshot()").await;
    assert_eq!(snapshot, format!("{open}:9000000001:{open}"));
    assert_eq!(ask(&client, &status(&open)).await, "in progress");

    let successor = node.successor(engine_config(1 << 24));
    let client = successor.client().await;
    assert_eq!(ask(&client, "SELECT txid_current() > 9000000000").await, "t");
    assert_eq!(ask(&client, &status("8999999999")).await, "");
    assert_eq!(ask(&client, &status("9000000000")).await, "committed");
}
