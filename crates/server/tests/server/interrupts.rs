//! Cancels, timeouts, and what one session can see of another.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::{Node, PATIENCE, until};
use crate::parallel::succeed;
use crate::raw::{Raw, query, run, sync};

const ENDLESS: [&str; 4] = [
    "SELECT pg_sleep(1000)",
    "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 1000000) b WHERE a + b < 0",
    "DO $$ BEGIN LOOP BEGIN PERFORM 1; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$",
    "SELECT pg_advisory_lock(1)",
];

async fn until_seen(watcher: &mut Raw, pid: i32, condition: &str) {
    let text = format!("SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND {condition}");
    until(async || watcher.query(&text).await.contains("SELECT 1")).await;
}

#[tokio::test]
async fn an_endless_statement_stalls_no_other_connection_and_can_be_cancelled() {
    let node = Node::writer();
    let (mut raw, mut watcher) = (node.raw().await, node.raw().await);
    watcher.query("SELECT pg_advisory_lock(1)").await;
    for text in ENDLESS {
        raw.send(&query(text)).await;
        until_seen(&mut watcher, raw.pid(), "state = 'active'").await;
        let mut forged = raw.key;
        forged[7] ^= 1;
        raw.cancel(forged).await;
        until_seen(&mut watcher, raw.pid(), "state = 'active'").await;
        raw.cancel(raw.key).await;
        assert!(raw.replies().await.ends_with("ERROR 57014, ready I"), "{text}");
    }
    raw.cancel(raw.key).await;
    assert_eq!(raw.query("SELECT 1").await, "T, (1), SELECT 1, ready I");
}

#[tokio::test]
async fn statement_and_lock_timeouts_end_only_the_statement() {
    let node = Node::writer();
    let (mut raw, mut holder) = (node.raw().await, node.raw().await);
    holder.query("SELECT pg_advisory_lock(1)").await;
    for text in ENDLESS {
        let replies = raw.query(&format!("SET statement_timeout = '20ms'; {text}")).await;
        assert!(replies.ends_with("ERROR 57014, ready I"), "{text}: {replies}");
    }
    let replies = raw.query("SET lock_timeout = 20; SELECT pg_advisory_lock(1)").await;
    assert!(replies.ends_with("ERROR 55P03, ready I"), "{replies}");
    drop(holder);
    assert!(raw.query("SELECT pg_advisory_lock(1)").await.ends_with("SELECT 1, ready I"));
}

/// They are made on another thread, so that a cancel need not wait for them.
#[tokio::test]
async fn calls_on_large_values_give_their_results_and_errors() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let large = "repeat('a', 1000000)";
    for (expression, expected) in [
        (format!("md5({large})"), "(7707d6ae4e027c70eea2a935c2296f21)"),
        (format!("{large}::varchar(2)"), "(aa)"),
        (format!("position('ab'::bytea IN ({large} || 'b')::bytea)"), "(1000000)"),
        (format!("{large} ~ '^(a|b)*$'"), "(t)"),
        ("right(rpad('a', 1000000, 'xé'), 3)".to_owned(), "(xéx)"),
        ("count(*) FROM unnest(array_fill(1, ARRAY[100000]))".to_owned(), "(100000)"),
        ("array_fill(1, ARRAY[100000])".to_owned(), ",1,1})"),
        (format!("{large}::jsonb"), "ERROR 22P02"),
    ] {
        assert!(
            raw.query(&format!("SELECT {expression}")).await.contains(expected),
            "{expression}"
        );
    }
}

#[tokio::test]
async fn an_idle_transaction_is_ended_and_its_locks_freed() {
    let node = Node::writer();
    let (mut idle, mut other) = (node.raw().await, node.raw().await);
    other.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    idle.query("SET idle_in_transaction_session_timeout = 20; BEGIN; INSERT INTO t VALUES (1)")
        .await;
    assert_eq!(other.query("INSERT INTO t VALUES (1)").await, "INSERT 0 1, ready I");
    assert_eq!(idle.replies().await, "FATAL 25P03, closed");
    other.query("SET idle_session_timeout = 20").await;
    assert_eq!(other.replies().await, "FATAL 57P05, closed");
}

#[tokio::test]
async fn a_deadlocks_victim_frees_its_locks_before_it_rolls_back() {
    let node = Node::writer();
    let (mut first, mut second) = (node.raw().await, node.raw().await);
    first.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)").await;
    first.query("BEGIN; DELETE FROM t WHERE id = 1").await;
    second.query("BEGIN; DELETE FROM t WHERE id = 2").await;
    let both = tokio::join!(
        first.query("DELETE FROM t WHERE id = 2"),
        second.query("DELETE FROM t WHERE id = 1")
    );
    let mut replies = <[String; 2]>::from(both);
    replies.sort();
    assert_eq!(replies, ["DELETE 1, ready T", "ERROR 40P01, ready E"]);
}

#[tokio::test]
async fn a_waiter_shows_in_the_views_and_only_its_peers_can_see_or_stop_it() {
    let node = Node::writer();
    let (mut waiter, mut admin) = (node.raw().await, node.raw().await);
    let pid = waiter.pid();
    admin.query("CREATE ROLE guest; SELECT pg_advisory_lock(7)").await;
    waiter.send(&query("SELECT pg_advisory_lock(7)")).await;
    until_seen(&mut admin, pid, "wait_event = 'advisory' AND query LIKE '%lock(7)'").await;
    assert!(
        admin
            .query("SELECT pid FROM pg_locks WHERE objid = 7 AND NOT granted")
            .await
            .contains(&format!("({pid})"))
    );

    let terminate = format!("SELECT pg_terminate_backend({pid})");
    admin.query("SET ROLE guest").await;
    until_seen(&mut admin, pid, "query = '<insufficient privilege>'").await;
    assert!(admin.query(&terminate).await.contains("ERROR 42501"));
    admin.query("RESET ROLE").await;
    assert!(admin.query(&terminate).await.contains("(t)"));
    assert_eq!(waiter.replies().await, "FATAL 57P01, closed");
}

#[tokio::test]
async fn a_client_that_goes_away_in_the_middle_of_a_statement_loses_its_locks() {
    let node = Node::writer();
    let mut watcher = node.raw().await;
    watcher.query("SELECT pg_advisory_lock(1)").await;
    for text in ENDLESS {
        let mut raw = node.raw().await;
        raw.query("BEGIN; SELECT pg_advisory_xact_lock(2)").await;
        raw.send(&query(text)).await;
        until_seen(&mut watcher, raw.pid(), "state = 'active'").await;
        raw.send(&query("COMMIT")).await;
        drop(raw);
        until(async || watcher.query("SELECT pg_try_advisory_xact_lock(2)").await.contains("(t)"))
            .await;
    }
}

#[tokio::test]
async fn requests_behind_a_long_statement_survive_the_search_for_a_lost_client() {
    let node = Node::writer();
    let (mut raw, mut watcher) = (node.raw().await, node.raw().await);
    raw.send(&query("SELECT pg_sleep(2.5)")).await;
    until_seen(&mut watcher, raw.pid(), "query LIKE '%pg_sleep%'").await;
    raw.send(&query("SELECT 7")).await;
    assert!(raw.replies().await.ends_with("SELECT 1, ready I"));
    assert_eq!(raw.replies().await, "T, (7), SELECT 1, ready I");
}

// The waits below last a second at most, which a busy machine can overrun. So each is tried until it shows.

#[tokio::test]
async fn a_short_timeout_lets_a_read_wait_for_its_confirmation() {
    let node = Node::writer();
    until(async || {
        let mut raw = node.raw().await;
        raw.query("SET statement_timeout = 1").await;
        let before = node.server.stats().statements;
        node.volume.withhold_confirmation(true);
        raw.send(&[query("SELECT 1"), query("")].concat()).await;
        until(async || node.server.stats().statements >= before + 2 || !raw.is_silent()).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        node.volume.withhold_confirmation(false);
        raw.replies().await == "T, (1), SELECT 1, ready I"
    })
    .await;
}

#[tokio::test]
async fn a_cancel_ends_a_replicas_wait_for_the_writer() {
    let writer = Node::writer();
    writer.raw().await.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    let replica = writer.replica();
    let mut raw = replica.raw().await;
    for request in [query("SELECT * FROM t"), [run("SELECT * FROM t"), sync()].concat()] {
        until(async || {
            writer.volume.leave_unanswered(&replica.engine);
            raw.send(&request).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            raw.cancel(raw.key).await;
            raw.replies().await.ends_with("ERROR 57014, ready I")
        })
        .await;
    }
}

#[tokio::test]
async fn a_timeout_ends_a_replicas_wait_for_the_writer_and_fails_only_what_needs_it() {
    let writer = Node::writer();
    writer.raw().await.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    let replica = writer.replica();
    let mut raw = replica.raw().await;
    raw.query("SET statement_timeout = 200").await;
    until(async || {
        writer.volume.leave_unanswered(&replica.engine);
        let read = raw.query("BEGIN; SELECT * FROM t").await;
        assert!(!read.contains("SELECT"), "{read}");
        let end = raw.query("ROLLBACK").await;
        read.ends_with("ERROR 57014, ready E") && end == "ROLLBACK, ready I"
    })
    .await;
}

#[tokio::test]
async fn a_deadlock_with_a_statement_that_outwaits_older_transactions_is_found() {
    for ddl in [
        "ALTER TABLE p DETACH PARTITION t CONCURRENTLY",
        "CREATE INDEX CONCURRENTLY ON t (s)",
        "REINDEX INDEX CONCURRENTLY i",
        "DROP INDEX CONCURRENTLY i",
    ] {
        let node = Node::writer();
        let (mut admin, mut writer) = (node.raw().await, node.raw().await);
        let schema = "CREATE TABLE p (s int) PARTITION BY LIST (s); SELECT pg_advisory_lock(1);
            CREATE TABLE t PARTITION OF p FOR VALUES IN (1); CREATE INDEX i ON t (s)";
        succeed(&mut admin, schema).await;
        succeed(&mut writer, "BEGIN; INSERT INTO p VALUES (1)").await;
        writer.send(&[query("SELECT pg_advisory_xact_lock(1)"), query("ROLLBACK")].concat()).await;
        admin.send(&[query(ddl), query("SELECT pg_advisory_unlock(1)")].concat()).await;
        let replies = [admin.replies().await, writer.replies().await].concat();
        assert_eq!(replies.matches("ERROR 40P01").count(), 1, "{ddl}: {replies}");
    }
}

#[tokio::test]
async fn a_write_that_waits_for_stalled_storage_obeys_its_timeout_and_leaves_nothing() {
    for text in [
        "INSERT INTO t SELECT 0, repeat(md5(''), 100000)",
        "INSERT INTO t SELECT i, repeat('x', 100) FROM generate_series(1, 20000) i",
        "CREATE TABLE copied AS SELECT i, repeat('x', 100) FROM generate_series(1, 20000) i",
    ] {
        let node = Node::writer();
        let mut raw = node.raw().await;
        succeed(&mut raw, "CREATE TABLE t (id int PRIMARY KEY, body text)").await;
        node.volume.set_stalled(true);
        let replies = raw.query(&format!("SET statement_timeout = '300ms'; {text}")).await;
        node.volume.set_stalled(false);
        assert!(replies.contains(" 57014, "), "{text}: {replies}");
        let left = "SELECT 1 FROM t UNION SELECT 1 FROM pg_class WHERE relname = 'copied'";
        assert_eq!(node.raw().await.query(left).await, "T, SELECT 0, ready I");
    }
}

/// Returns a client that holds the advisory lock 2 and waits for 1, and the holder of that.
async fn waiter_and_holder(node: &Node) -> (Raw, Raw) {
    let (mut waiter, mut holder) = (node.raw().await, node.raw().await);
    succeed(&mut holder, "SELECT pg_advisory_lock(1)").await;
    succeed(&mut waiter, "SELECT pg_advisory_lock(2)").await;
    waiter.send(&query("SELECT pg_advisory_lock(1)")).await;
    until_seen(&mut holder, waiter.pid(), "wait_event_type = 'Lock'").await;
    (waiter, holder)
}

fn padded_query(bytes: usize) -> Vec<u8> {
    query(&format!("SELECT 1 {}", " ".repeat(bytes)))
}

#[tokio::test]
async fn a_closed_connection_is_noticed_behind_any_amount_of_requests() {
    let close_behind = async |bytes| {
        let node = Node::writer();
        let (mut waiter, mut holder) = waiter_and_holder(&node).await;
        let requests = padded_query(bytes);
        let (mut reading, mut writing) = waiter.stream.split();
        tokio::select! {
            sent = writing.write_all(&requests) => sent.unwrap(),
            probe = reading.read_u8() => assert_eq!(probe.unwrap(), b'N'),
        }
        drop(waiter);
        until(async || holder.query("SELECT pg_try_advisory_lock(2)").await.contains("(t)")).await;
    };
    let both = async { tokio::join!(close_behind(100 << 10), close_behind(64 << 20)) };
    tokio::time::timeout(PATIENCE, both).await.unwrap();
}

#[tokio::test]
async fn a_client_that_is_probed_behind_its_requests_gets_all_its_replies() {
    let node = Node::writer();
    let (mut waiter, mut holder) = waiter_and_holder(&node).await;
    let requests = padded_query(3 << 20);
    let (mut reading, mut writing) = waiter.stream.split();
    let release = async {
        tokio::time::timeout(PATIENCE, reading.peek(&mut [0])).await.unwrap().unwrap();
        succeed(&mut holder, "SELECT pg_advisory_unlock(1)").await;
    };
    tokio::join!(writing.write_all(&requests), release).0.unwrap();
    assert_eq!(waiter.replies().await, "DEBUG 00000, T, (), SELECT 1, ready I");
    assert_eq!(waiter.replies().await, "T, (1), SELECT 1, ready I");
}
