//! What one client does must not hold up the others.

use bytes::BytesMut;
use postgres_protocol::message::frontend;

use crate::node::{Node, USER, until};
use crate::raw::{Raw, query};

/// Each computes for far longer than a test waits, and never yields.
const COMPUTING: [&str; 7] = [
    "SELECT regexp_replace(repeat('a', 10000000), 'a.*b|a', 'x', 'g')",
    "SELECT count(repeat('a', 1000000 + i) LIKE '%' || repeat('a', 500) || 'b') FROM generate_series(1, 4000) i",
    "SELECT count(md5(repeat(i::text, 20000000))) FROM generate_series(1, 4000) i",
    "SELECT count((repeat('7', 60000) || i)::numeric * repeat('3', 60000)::numeric) FROM generate_series(1, 4000) i",
    "SELECT count(('[' || repeat('1,', 5000000) || i || ']')::jsonb) FROM generate_series(1, 4000) i",
    "SELECT ('[' || repeat('1,', 1000000) || '2]')::jsonb @> ('[' || repeat('2,', 1000000) || '2]')::jsonb",
    "SELECT repeat(string_agg(md5(i::text), ''), 1000) ~ '([0-9a-f]*[a-f].{200}){3}z' FROM generate_series(1, 3000) i",
];

async fn until_active(watcher: &mut Raw, pid: i32) {
    let text = format!("SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND state = 'active'");
    until(async || watcher.query(&text).await.contains("SELECT 1")).await;
}

#[tokio::test]
async fn statements_that_never_yield_hold_up_no_request_timer_or_login_and_can_be_cancelled() {
    let node = Node::writer();
    let (mut watcher, mut busy) = (node.raw().await, Vec::new());
    for text in COMPUTING {
        let mut raw = node.raw().await;
        raw.send(&query(text)).await;
        until_active(&mut watcher, raw.pid()).await;
        busy.push(raw);
    }
    assert!(watcher.query("SELECT pg_sleep(0.01)").await.ends_with("SELECT 1, ready I"));
    for (raw, text) in busy.iter_mut().zip(COMPUTING) {
        raw.cancel(raw.key).await;
        assert!(raw.replies().await.ends_with("ERROR 57014, ready I"), "{text}");
        assert_eq!(raw.query("SELECT 1").await, "T, (1), SELECT 1, ready I");
    }
}

#[tokio::test]
async fn a_statement_that_never_yields_times_out() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("SET statement_timeout = 50").await;
    for text in COMPUTING {
        assert!(raw.query(text).await.ends_with("ERROR 57014, ready I"), "{text}");
    }
}

#[tokio::test]
async fn parsing_and_planning_count_towards_the_timeout() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (a int PRIMARY KEY, b int)").await;
    raw.query("SET statement_timeout = 20").await;
    let terms: String = (0..200_000).map(|i| format!(" AND b <> {i}")).collect();
    let replies = raw.query(&format!("PREPARE long AS SELECT FROM t WHERE true{terms}")).await;
    assert_eq!(replies, "ERROR 57014, ready I");
}

#[tokio::test]
async fn a_client_that_never_reads_holds_up_nobody() {
    let node = Node::writer();
    let (mut deaf, mut other) = (node.raw().await, node.raw().await);
    deaf.send(&query("SELECT repeat('x', 1000) FROM generate_series(1, 1000000000)")).await;
    until_active(&mut other, deaf.pid()).await;
    let replies = other.query(&format!("SELECT pg_terminate_backend({})", deaf.pid())).await;
    assert!(replies.contains("(t)"), "{replies}");
    until(async || node.server.stats().connections == 1).await;
}

#[tokio::test]
async fn a_schema_of_thousands_of_tables_is_dropped() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let create = "CREATE SCHEMA s; DO $$ BEGIN FOR i IN 1..3000 LOOP
        EXECUTE format('CREATE TABLE s.t%s (id int, v int CONSTRAINT c CHECK (v > 0))', i);
    END LOOP; END $$";
    assert!(raw.query(create).await.ends_with("DO, ready I"));
    assert!(raw.query("DROP SCHEMA s CASCADE").await.ends_with("DROP SCHEMA, ready I"));
}

#[tokio::test]
async fn clients_that_have_not_logged_in_take_no_connection_slot() {
    let node = Node::writer_with(|config| config.max_connections = 2);
    let (mut unauthenticated, mut startup) = (Vec::new(), BytesMut::new());
    frontend::startup_message([("user", USER), ("database", "ledgerline")], &mut startup).unwrap();
    for _ in 0..4 {
        let mut attempt = Raw::connect(node.server.local_addr()).await;
        attempt.send(&startup).await;
        assert_eq!(attempt.next().await.unwrap().0, b'R', "it is asked for its password");
        unauthenticated.push(attempt);
    }
    assert_eq!(node.raw().await.query("SELECT 1").await, "T, (1), SELECT 1, ready I");
}
