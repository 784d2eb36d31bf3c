//! Whom an insert waits for, and what it holds meanwhile.

use crate::node::{Node, ask, until_answer};
use crate::raw::query;

const WAITERS: &str = "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid > 0";

#[tokio::test]
async fn a_duplicate_waits_for_a_writer_of_its_row_and_not_for_a_mere_lock() {
    let node = Node::writer();
    let (holder, mut raw) = (node.client().await, node.raw().await);
    let tables = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0);
        CREATE TABLE entries (id int PRIMARY KEY)";
    ask(&holder, tables).await;
    raw.query("SET lock_timeout = 50").await;
    let batch = "INSERT INTO entries SELECT generate_series(1, 50000)";
    let lock = "SELECT FROM t WHERE id = 1 FOR UPDATE";
    for (held, has_written) in [
        (lock.to_owned(), false),
        (lock.replace("UPDATE", "SHARE"), false),
        (format!("{batch}; {lock}"), false),
        (format!("{lock}; {batch}"), false),
        (format!("{lock}; DELETE FROM t WHERE id = 1"), true),
        (format!("UPDATE t SET n = 1 WHERE id = 1; {lock}"), true),
    ] {
        ask(&holder, &format!("BEGIN; {held}")).await;
        for (duplicate, answer) in [
            ("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", "INSERT 0 0, ready I"),
            ("INSERT INTO t VALUES (1)", "ERROR 23505, ready I"),
            ("INSERT INTO t SELECT generate_series(-999, 1)", "ERROR 23505, ready I"),
            ("UPDATE t SET id = 1 WHERE id = 2", "ERROR 23505, ready I"),
        ] {
            let expected = if has_written { "ERROR 55P03, ready I" } else { answer };
            assert_eq!(raw.query(duplicate).await, expected, "{held}: {duplicate}");
        }
        ask(&holder, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn copies_of_one_row_do_not_deadlock_whichever_keys_they_name() {
    let clauses = ["", "(id)", "(a)", "(b)"].map(|key| format!("ON CONFLICT {key} DO NOTHING"));
    let clauses =
        [&clauses[..], &["".into(), "ON CONFLICT (b) DO UPDATE SET b = 1".into()]].concat();
    let node = Node::writer();
    let (attempt, watcher) = (node.client().await, node.client().await);
    let mut copies = [node.raw().await, node.raw().await];
    ask(&attempt, "CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE)").await;
    for held in ["1, 0, 0", "0, 1, 0", "0, 0, 1", "1, 1, 1"] {
        for pair in clauses.iter().flat_map(|one| clauses.iter().map(move |other| [one, other])) {
            ask(&attempt, &format!("BEGIN; INSERT INTO t VALUES ({held})")).await;
            for (waiters, (copy, clause)) in (1..).zip(copies.iter_mut().zip(pair)) {
                copy.send(&query(&format!("INSERT INTO t VALUES (1, 1, 1) {clause}"))).await;
                until_answer(&watcher, WAITERS, &waiters.to_string()).await;
            }
            ask(&attempt, "ROLLBACK").await;
            for copy in &mut copies {
                assert!(!copy.replies().await.contains("40P01"), "{held}: {pair:?}");
            }
            assert_eq!(ask(&attempt, "DELETE FROM t RETURNING *").await, "1|1|1");
        }
    }
}

#[tokio::test]
async fn an_upsert_that_waits_for_one_key_holds_no_other() {
    let node = Node::writer();
    let (holder, mut raw) = (node.client().await, node.raw().await);
    ask(&holder, "CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE)").await;
    ask(&holder, "BEGIN; INSERT INTO t VALUES (2, 2, 1)").await;
    raw.send(&query("INSERT INTO t VALUES (1, 1, 1) ON CONFLICT DO NOTHING")).await;
    until_answer(&node.client().await, WAITERS, "1").await;
    ask(&holder, "INSERT INTO t VALUES (1, 1, 3); COMMIT").await;
    assert_eq!(raw.replies().await, "INSERT 0 0, ready I");
}
