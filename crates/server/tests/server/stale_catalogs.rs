//! Statements that meet another session's DDL in ways that a schedule's file cannot express.

use crate::node::{Node, code, connect, until};
use crate::raw::{bind, execute, message, parse, query, sync};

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

/// Sends the messages while another session's migration is open, and gives the replies to them.
async fn behind(node: &Node, migration: &str, messages: &[Vec<u8>]) -> String {
    let (mut client, mut other) = (node.raw().await, node.raw().await);
    other.query(&format!("BEGIN; {migration}")).await;
    client.send(&messages.concat()).await;
    let observer = node.client().await;
    let waiting = "SELECT FROM pg_locks WHERE NOT granted";
    until(async || !observer.query(waiting, &[]).await.unwrap().is_empty()).await;
    assert_eq!(other.query("COMMIT").await, "COMMIT, ready I");
    client.replies().await
}

#[tokio::test]
async fn a_statement_that_is_parsed_behind_a_migration_takes_the_new_types() {
    let node = Node::writer();
    let mut admin = node.raw().await;
    admin.query("CREATE TABLE payment (due date)").await;
    for (name, migration, sql, expected) in [
        (
            "",
            "ALTER TABLE payment ALTER due TYPE timestamp",
            "INSERT INTO payment VALUES ($1) RETURNING due::text",
            "1, 2, (2024-01-01 12:00:00), INSERT 0 1, ready I",
        ),
        (
            "named",
            "ALTER TABLE payment RENAME due TO paid",
            "SELECT * FROM payment WHERE payment = ROW($1::timestamp)",
            "1, 2, (2024-01-01 12:00:00), SELECT 1, ready I",
        ),
    ] {
        let messages =
            [parse(name, sql), bind("", name, &["2024-01-01 12:00"]), execute("", 0), sync()];
        assert_eq!(behind(&node, migration, &messages).await, expected);
    }
}

#[tokio::test]
async fn an_unnamed_statement_whose_types_change_on_a_replica_can_be_retried() {
    let writer = Node::writer();
    let mut admin = writer.raw().await;
    admin.query("CREATE TABLE payment (id int); INSERT INTO payment VALUES (1)").await;
    let replica = writer.replica();
    let mut client = replica.raw().await;
    let explain =
        [parse("", "EXPLAIN SELECT FROM payment WHERE id = $1"), bind("", "", &["1"])].concat();
    let (parse, bind, flush) = (parse("", "TABLE payment"), bind("", "", &[]), message(b'H', b""));

    client.send(&[&parse[..], &flush].concat()).await;
    assert_eq!(client.reply().await, "1");
    admin.query("ALTER TABLE payment RENAME id TO number").await;
    let rest = [bind.clone(), execute("", 0), sync()];
    assert_eq!(client.exchange(&rest).await, "ERROR 40001, ready I");

    // A query that is known to be bound has its snapshot. An `EXPLAIN` starts only at its Execute.
    client.send(&[&parse[..], &bind, &flush].concat()).await;
    assert_eq!([client.reply().await, client.reply().await], ["1", "2"]);
    admin.query("ALTER TABLE payment RENAME number TO id").await;
    assert_eq!(client.exchange(&rest[1..]).await, "(1), SELECT 1, ready I");

    client.send(&[explain, flush].concat()).await;
    assert_eq!([client.reply().await, client.reply().await], ["1", "2"]);
    admin.query("ALTER TABLE payment ALTER id TYPE text").await;
    assert_eq!(client.exchange(&rest[1..]).await, "ERROR 40001, ready I");

    let all = [parse, rest.concat()];
    assert_eq!(client.exchange(&all).await, "1, 2, (1), SELECT 1, ready I");
}
