//! `SERIALIZABLE` holds when a transaction relied on a type or an aggregate, which no lock guards.

use crate::node::{Node, ask};
use crate::raw::{bind, execute, parse, query, sync};

const OBJECTS: &str = "CREATE TABLE parked (n int); CREATE TABLE shape (a int);
    CREATE DOMAIN fare AS int; CREATE DOMAIN tip AS fare;
    CREATE DOMAIN toll AS int CHECK (value::fare IS NOT NULL);
    CREATE TYPE mode AS ENUM ('bus'); CREATE TYPE ride AS (cost fare);
    CREATE TABLE checked (n int CHECK (n::fare IS NOT NULL));
    CREATE VIEW usual AS SELECT 500::fare::int;
    CREATE FUNCTION held() RETURNS int LANGUAGE plpgsql AS 'DECLARE f fare = 500; BEGIN RETURN 1; END';
    CREATE FUNCTION cast_only(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n::fare; END';
    CREATE FUNCTION given() RETURNS fare LANGUAGE plpgsql AS 'BEGIN RETURN 500; END';
    CREATE FUNCTION is_mode(name text) RETURNS bool LANGUAGE plpgsql AS
        'DECLARE m mode; BEGIN m = name; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END';
    CREATE PROCEDURE take(n int) LANGUAGE plpgsql AS 'BEGIN END';
    CREATE FUNCTION fee(n int DEFAULT 5) RETURNS int LANGUAGE sql AS 'SELECT n';
    CREATE FUNCTION plus(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';
    CREATE AGGREGATE total(int) (sfunc = plus, stype = int, initcond = 0)";

const NARROW: &str = "ALTER DOMAIN fare ADD CHECK (value < 100)";
const ADD_LABEL: &str = "ALTER TYPE mode ADD VALUE 'tram'";
const NEW_TOTAL: &str =
    "CREATE OR REPLACE AGGREGATE total(int) (sfunc = plus, stype = int, initcond = 9)";
const TOTAL: &str = "SELECT total(n) FROM generate_series(1, 3) n";

/// The reply to the commit of a writer that did `work` before another committed `ddl`. If `is_warm`, it
/// has done the work before, and compiles nothing.
async fn commit_after(level: &str, work: &[Vec<u8>], ddl: &str, is_warm: bool) -> String {
    let node = Node::writer();
    let (mut raw, other) = (node.raw().await, node.client().await);
    ask(&other, OBJECTS).await;
    raw.exchange(&[parse("label", "SELECT $1::mode::text"), sync()]).await;
    for _ in 0..3 * usize::from(is_warm) {
        raw.exchange(work).await;
    }
    raw.query(&format!(
        "BEGIN ISOLATION LEVEL {level}; INSERT INTO parked VALUES (1); SAVEPOINT s"
    ))
    .await;
    let replies = raw.exchange(work).await;
    if !replies.ends_with("ready T") {
        assert!(replies.ends_with("ERROR 22P02, ready E"), "{replies}");
        raw.query("ROLLBACK TO s").await;
    }
    ask(&other, &format!("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE parked; {ddl}; COMMIT")).await;
    raw.query("COMMIT").await
}

#[tokio::test]
async fn a_serializable_write_does_not_commit_after_a_change_to_what_it_used() {
    let statements = [
        ("SELECT 500::fare::int", NARROW),
        ("SELECT 500::tip::int", NARROW),
        ("SELECT 500::toll::int", NARROW),
        ("SELECT '{500}'::fare[]::text", NARROW),
        ("SELECT '(500)'::ride::text", NARROW),
        ("TABLE usual", NARROW),
        ("INSERT INTO checked VALUES (500)", NARROW),
        ("SELECT held()", NARROW),
        ("SELECT cast_only(500)", NARROW),
        ("SELECT 1 FROM given()", NARROW),
        ("CALL take(500::fare)", NARROW),
        ("DO 'DECLARE f fare = 500; BEGIN END'", NARROW),
        ("SELECT cardinality(enum_range(NULL::mode))", ADD_LABEL),
        ("SELECT is_mode('tram')", ADD_LABEL),
        ("SELECT 'tram'::mode", ADD_LABEL),
        ("SELECT 'bus'::mode::text", "ALTER TYPE mode RENAME VALUE 'bus' TO 'coach'"),
        ("SELECT '(1)'::ride::text", "ALTER TYPE ride ADD ATTRIBUTE stops int"),
        ("SELECT '(1)'::shape::text", "ALTER TABLE shape ADD b int"),
        (TOTAL, NEW_TOTAL),
    ];
    let bound = vec![bind("", "label", &["tram"]), execute("", 0), sync()];
    let cases = statements.map(|(text, ddl)| (text, vec![query(text)], ddl));
    let mut committed = Vec::new();
    for (name, work, ddl) in cases.into_iter().chain([("a parameter", bound, ADD_LABEL)]) {
        for is_warm in [false, true] {
            if commit_after("SERIALIZABLE", &work, ddl, is_warm).await != "ERROR 40001, ready I" {
                committed.push((name, is_warm));
            }
        }
    }
    assert_eq!(committed, []);
}

#[tokio::test]
async fn lower_levels_and_other_types_cause_no_retry() {
    for (level, work, ddl) in [
        ("REPEATABLE READ", "SELECT 500::fare", NARROW),
        ("SERIALIZABLE", "SELECT 500::fare", ADD_LABEL),
        ("SERIALIZABLE", "SELECT is_mode('bus')", NARROW),
        ("SERIALIZABLE", "SELECT 500::fare", "CREATE TABLE fares (amount fare)"),
        ("SERIALIZABLE", "SELECT shape FROM shape", "CREATE INDEX ON shape (a); ANALYZE shape"),
    ] {
        let replies = commit_after(level, &[query(work)], ddl, false).await;
        assert_eq!(replies, "COMMIT, ready I", "{work}; {ddl}");
    }
}

#[tokio::test]
async fn a_serializable_reader_uses_no_new_default_or_aggregate_beside_old_rows() {
    let new_fee =
        "CREATE OR REPLACE FUNCTION fee(n int DEFAULT 7) RETURNS int LANGUAGE sql AS 'SELECT n'";
    for (read, ddl) in [("SELECT fee()", new_fee), (TOTAL, NEW_TOTAL)] {
        let node = Node::writer();
        let (mut raw, other) = (node.raw().await, node.client().await);
        ask(&other, OBJECTS).await;
        raw.query("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE parked").await;
        ask(&other, &format!("INSERT INTO parked VALUES (1); {ddl}")).await;
        assert_eq!(raw.query(read).await, "ERROR 40001, ready E", "{read}");
    }
}
