//! A statement that cannot run in a block commits as it ends, and leaves a pipeline no transaction.

use crate::node::{Node, ask};
use crate::raw::{run, sync};

const TABLES: &str = "CREATE TABLE t (n int); INSERT INTO t VALUES (0); CREATE INDEX old ON t (n);
    CREATE TABLE whole (n int) PARTITION BY LIST (n);
    CREATE TABLE part PARTITION OF whole FOR VALUES IN (1)";

#[tokio::test]
async fn a_later_error_in_the_pipeline_does_not_undo_it() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query(&format!("{TABLES}; SET work_mem = '77MB'")).await;
    for (statement, has_lasted) in [
        ("CREATE DATABASE d", "EXISTS (SELECT FROM pg_database WHERE datname = 'd')"),
        ("DROP DATABASE d", "NOT EXISTS (SELECT FROM pg_database WHERE datname = 'd')"),
        ("CREATE INDEX CONCURRENTLY ON t (n)", "bool_and(indisvalid) FROM pg_index"),
        ("DROP INDEX CONCURRENTLY old", "to_regclass('old') IS NULL"),
        ("ALTER TABLE whole DETACH PARTITION part CONCURRENTLY", "count(*) = 0 FROM pg_inherits"),
        ("DISCARD ALL", "current_setting('work_mem') <> '77MB'"),
    ] {
        let replies = raw.exchange(&[run(statement), run("SELECT 1 / 0"), sync()]).await;
        assert!(replies.ends_with("ERROR 22012, ready I"), "{statement}: {replies}");
        let answer = raw.query(&format!("SELECT {has_lasted}")).await;
        assert_eq!(answer, "T, (t), SELECT 1, ready I", "{statement}");
    }
}

#[tokio::test]
async fn the_next_transaction_in_the_pipeline_has_its_own_isolation_level() {
    let node = Node::writer();
    let (mut raw, other) = (node.raw().await, node.client().await);
    raw.query(&format!("{TABLES}; SET default_transaction_isolation = serializable")).await;
    for statement in [
        "CREATE INDEX CONCURRENTLY ON t (n)",
        "REINDEX INDEX CONCURRENTLY old",
        "DROP INDEX CONCURRENTLY old",
        "ALTER TABLE whole DETACH PARTITION part CONCURRENTLY",
        "VACUUM FULL t",
    ] {
        let replies = raw.exchange(&[run(statement), run("BEGIN"), sync()]).await;
        assert!(replies.ends_with("BEGIN, ready T"), "{statement}: {replies}");
        let first = raw.query("TABLE t").await;
        ask(&other, "UPDATE t SET n = n + 1").await;
        assert_eq!(raw.query("TABLE t").await, first, "{statement}");
        raw.query("ROLLBACK").await;
    }
}
