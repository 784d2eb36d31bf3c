//! An imported snapshot can be older than DDL that its session has already seen. It is held to the
//! same checks as a snapshot that the transaction took itself.

use tokio_postgres::Client;

use crate::node::{Node, code};

/// Runs `setup`, exports a snapshot, and runs `ddl` in a second session, which then imports the
/// snapshot. Returns the importer, and the exporter that keeps the snapshot alive.
async fn import_after(node: &Node, setup: &str, ddl: &str) -> (Client, Client) {
    let (exporter, importer) = (node.client().await, node.client().await);
    importer.batch_execute(setup).await.unwrap();
    exporter.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await.unwrap();
    let id: String = exporter.query_one("SELECT pg_export_snapshot()", &[]).await.unwrap().get(0);
    importer.batch_execute(ddl).await.unwrap();
    importer.batch_execute("SELECT FROM pg_class").await.unwrap();
    let import = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{id}'");
    importer.batch_execute(&import).await.unwrap();
    (importer, exporter)
}

const TABLES: &str = "CREATE TABLE live (a int); INSERT INTO live VALUES (1);
    CREATE TABLE next (a int); INSERT INTO next VALUES (2);
    CREATE FUNCTION f() RETURNS int RETURN 1; CREATE ROLE reader; GRANT SELECT ON live TO reader";

#[tokio::test]
async fn it_shows_the_tables_and_rows_of_its_own_time() {
    let node = Node::writer();
    let later = "INSERT INTO live VALUES (3); CREATE TABLE later ()";
    let (importer, _exporter) = import_after(&node, TABLES, later).await;
    let seen = "SELECT (SELECT sum(a) FROM live), count(*) FROM pg_class WHERE relname = 'later'";
    let row = importer.query_one(seen, &[]).await.unwrap();
    assert_eq!((row.get::<_, i64>(0), row.get::<_, i64>(1)), (1, 0));
}

#[tokio::test]
async fn a_name_that_has_passed_to_another_object_is_not_used() {
    let swap = "ALTER TABLE live RENAME TO retired; ALTER TABLE next RENAME TO live; TABLE live";
    for (ddl, statement) in [
        (swap, "TABLE live"),
        (swap, "INSERT INTO live VALUES (3)"),
        ("DROP FUNCTION f; CREATE FUNCTION f() RETURNS int RETURN 2", "SELECT f()"),
    ] {
        let node = Node::writer();
        let (importer, _exporter) = import_after(&node, TABLES, ddl).await;
        assert_eq!(code(importer.batch_execute(statement).await), "40001", "{statement}");
    }
}

#[tokio::test]
async fn ddl_does_not_pass_over_objects_that_are_newer_than_the_snapshot() {
    for statement in [
        "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM reader",
        "DROP TABLE IF EXISTS later",
        "CREATE TABLE IF NOT EXISTS next ()",
    ] {
        let node = Node::writer();
        let ddl = "CREATE TABLE later (); DROP TABLE next";
        let (importer, _exporter) = import_after(&node, TABLES, ddl).await;
        assert_eq!(code(importer.batch_execute(statement).await), "40001", "{statement}");
    }
}

#[tokio::test]
async fn it_does_not_bring_back_a_right_that_has_been_revoked() {
    let node = Node::writer();
    let revoke = "REVOKE SELECT ON live FROM reader";
    let (importer, _exporter) = import_after(&node, TABLES, revoke).await;
    assert_eq!(code(importer.batch_execute("SET ROLE reader; TABLE live").await), "42501");
}
