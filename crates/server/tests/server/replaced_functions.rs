//! `SERIALIZABLE` holds when what a transaction relied on is a function's definition.

use crate::node::{Node, ask};

const OBJECTS: &str = "CREATE TABLE parked (n int);
    CREATE FUNCTION constant_cap() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 100';
    CREATE FUNCTION called() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 100; END';
    CREATE FUNCTION outer_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN constant_cap(); END';
    CREATE VIEW cap AS SELECT called()";

fn replace(name: &str) -> String {
    format!("CREATE OR REPLACE FUNCTION {name}() RETURNS int LANGUAGE sql AS 'SELECT 1000'")
}

/// The reply to the commit of a transaction that ran `work` before another committed `ddl`.
async fn commit_after(level: &str, work: &str, ddl: &str) -> String {
    let node = Node::writer();
    let (mut raw, other) = (node.raw().await, node.client().await);
    ask(&other, OBJECTS).await;
    assert!(raw.query(&format!("BEGIN ISOLATION LEVEL {level}; {work}")).await.ends_with(" T"));
    ask(&other, &format!("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE parked; {ddl}; COMMIT")).await;
    raw.query("COMMIT").await
}

#[tokio::test]
async fn a_serializable_write_does_not_commit_after_the_replacement_of_what_it_called() {
    for (source, ddl) in [
        ("SELECT constant_cap()", replace("constant_cap")),
        ("SELECT called()", replace("called")),
        ("SELECT outer_one()", replace("constant_cap")),
        ("TABLE cap", replace("called")),
        ("SELECT constant_cap()", "DROP FUNCTION constant_cap".into()),
        ("SELECT constant_cap()", "ALTER FUNCTION constant_cap RENAME TO former".into()),
    ] {
        let replies =
            commit_after("SERIALIZABLE", &format!("INSERT INTO parked {source}"), &ddl).await;
        assert_eq!(replies, "ERROR 40001, ready I", "{source}; {ddl}");
    }
}

#[tokio::test]
async fn readers_lower_levels_and_other_functions_cause_no_retry() {
    let write = "INSERT INTO parked SELECT called()";
    for (level, work, ddl) in [
        ("SERIALIZABLE", "SELECT called()", replace("called")),
        ("REPEATABLE READ", write, replace("called")),
        ("SERIALIZABLE", write, replace("brand_new")),
        ("SERIALIZABLE", write, replace("outer_one")),
        ("SERIALIZABLE", write, "CREATE TABLE other ()".into()),
    ] {
        assert_eq!(commit_after(level, work, &ddl).await, "COMMIT, ready I", "{work}; {ddl}");
    }
}

#[tokio::test]
async fn a_serializable_reader_does_not_run_a_new_body_on_old_rows() {
    let node = Node::writer();
    let (mut raw, other) = (node.raw().await, node.client().await);
    ask(&other, OBJECTS).await;
    raw.query("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE parked").await;
    ask(&other, &format!("INSERT INTO parked VALUES (1); {}", replace("called"))).await;
    assert_eq!(raw.query("SELECT outer_one()").await, "T, (100), SELECT 1, ready T");
    assert_eq!(raw.query("SELECT called()").await, "ERROR 40001, ready E");
}
