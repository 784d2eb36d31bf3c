//! Statements that meet another session's DDL in ways that a schedule's file cannot express.

use crate::node::{Node, code, connect, until};
use crate::raw::{message, query};

#[tokio::test]
async fn a_copy_that_waits_for_its_parent_table_checks_the_parents_new_rows() {
    let node = Node::writer();
    let (mut copier, mut other) = (node.raw().await, node.raw().await);
    other.query("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (p int REFERENCES p)").await;
    other.query("INSERT INTO p VALUES (1)").await;
    other.query("BEGIN; REINDEX TABLE p; UPDATE p SET id = 2").await;

    copier.send(&query("COPY c FROM STDIN")).await;
    let observer = node.client().await;
    let waiting = "SELECT FROM pg_locks WHERE NOT granted";
    until(async || !observer.query(waiting, &[]).await.unwrap().is_empty()).await;
    other.query("COMMIT").await;
    copier.reply().await;
    let rows = [message(b'd', b"2\n"), message(b'c', b"")];
    assert_eq!(copier.exchange(&rows).await, "COPY 1, ready I");
}

#[tokio::test]
async fn a_snapshot_on_a_replica_keeps_its_rows_and_loses_a_revoked_right() {
    let writer = Node::writer();
    let admin = writer.client().await;
    let set_up = "CREATE TABLE t (id int); INSERT INTO t VALUES (1);
        CREATE ROLE reader LOGIN PASSWORD 'reader'; GRANT SELECT ON t TO reader";
    admin.batch_execute(set_up).await.unwrap();
    let replica = writer.replica();
    let reader = connect(&format!("{} user=reader password=reader", replica.dsn())).await.unwrap();
    reader.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t").await.unwrap();

    admin.batch_execute("TRUNCATE t").await.unwrap();
    assert_eq!(reader.query("TABLE t", &[]).await.unwrap().len(), 1);
    admin.batch_execute("REVOKE SELECT ON t FROM reader").await.unwrap();
    assert_eq!(code(reader.query("TABLE t", &[]).await), "42501");
}
