//! What stock drivers send beyond the plainest use of the extended protocol.

use crate::node::{Node, until_answer};
use crate::raw::{bind, execute, message, parse, run, sync};

const INT4: u32 = 23;
const INT8: u32 = 20;
const VOID: u32 = 2278;

fn parse_typed(text: &str, types: &[u32]) -> Vec<u8> {
    let mut body = format!("\0{text}\0").into_bytes();
    body.extend((types.len() as u16).to_be_bytes());
    body.extend(types.iter().flat_map(|it| it.to_be_bytes()));
    message(b'P', &body)
}

fn bind_binary(params: &[Option<&[u8]>]) -> Vec<u8> {
    let mut body = vec![0, 0, 0, 1, 0, 1];
    body.extend((params.len() as u16).to_be_bytes());
    for param in params {
        body.extend(param.map_or(-1, |it| it.len() as i32).to_be_bytes());
        body.extend(param.unwrap_or_default());
    }
    message(b'B', &[&body[..], &[0, 0]].concat())
}

#[tokio::test]
async fn a_void_parameter_stands_for_a_routines_output() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let routines = "CREATE FUNCTION fare(km int) RETURNS int RETURN km * 150;
        CREATE PROCEDURE charge(km int, OUT cents int) LANGUAGE sql AS 'SELECT fare(km)'";
    raw.query(routines).await;
    for (text, tag) in [("SELECT * FROM fare($2, $1)", "SELECT 1"), ("CALL charge($1, $2)", "CALL")]
    {
        let given = bind_binary(&[Some(&7i32.to_be_bytes()), None]);
        let request = [parse_typed(text, &[INT4, VOID]), given, execute("", 0), sync()];
        assert_eq!(raw.exchange(&request).await, format!("1, 2, (1050), {tag}, ready I"));
    }
}

#[tokio::test]
async fn a_binary_array_must_name_its_type_only_among_built_in_ones() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE DOMAIN cents AS bigint CHECK (VALUE > 0)").await;
    for (ty, oid, item, answer) in [
        ("cents", INT8, 5, "2, ({5}), SELECT 1"),
        ("cents", 999_999, 5, "2, ({5}), SELECT 1"),
        ("cents", INT8, 0, "ERROR 23514"),
        ("float8", INT8, 5, "ERROR 42804"),
    ] {
        let array = [1, 0, oid, 1, 1, 8, 0, item].map(u32::to_be_bytes).concat();
        let text = format!("SELECT $1::{ty}[]");
        let request = [parse("", &text), bind_binary(&[Some(&array)]), execute("", 0), sync()];
        let replies = raw.exchange(&request).await;
        assert!(replies.ends_with(&format!("{answer}, ready I")), "{ty} as {oid}: {replies}");
    }
}

#[tokio::test]
async fn a_bound_portal_of_any_query_is_a_cursor() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("PREPARE rides AS SELECT generate_series(1, 5)").await;
    for (text, fetch, answer) in [
        ("EXECUTE rides", "MOVE 2 p; FETCH p", "MOVE 2, T, (3), FETCH 1"),
        ("SHOW client_encoding", "FETCH p", "T, (UTF8), FETCH 1"),
        ("EXPLAIN EXECUTE rides", "MOVE p", "MOVE 1"),
    ] {
        raw.query("BEGIN").await;
        raw.exchange(&[parse("", text), bind("p", "", &[]), sync()]).await;
        assert_eq!(raw.query(fetch).await, format!("{answer}, ready T"));
        raw.query("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_pause_within_a_request_is_idleness_only_if_it_can_hold_others_up() {
    let node = Node::writer();
    let (mut paused, mut other) = (node.raw().await, node.raw().await);
    paused.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    paused.query("SET idle_in_transaction_session_timeout = 1").await;
    paused.send(&[parse("", "SELECT 7"), message(b'H', &[])].concat()).await;
    assert_eq!(paused.reply().await, "1");
    // A much longer timeout runs out meanwhile.
    let mut witness = node.raw().await;
    witness.query("SET idle_in_transaction_session_timeout = 200; BEGIN").await;
    assert_eq!(witness.replies().await, "FATAL 25P03, closed");
    let rest = [bind("", "", &[]), execute("", 0), sync()];
    assert_eq!(paused.exchange(&rest).await, "2, (7), SELECT 1, ready I");

    other.query("INSERT INTO t VALUES (1)").await;
    for (text, waiter) in [
        ("INSERT INTO t VALUES (2)", ""),
        ("SELECT id FROM t FOR UPDATE", ""),
        ("SELECT pg_advisory_xact_lock_shared(1)", ""),
        ("TABLE t", "DROP TABLE t"),
    ] {
        let mut frozen = node.raw().await;
        frozen.query("SET idle_in_transaction_session_timeout = 1").await;
        frozen.send(&[run(text), message(b'H', &[])].concat()).await;
        assert_eq!(frozen.reply().await, "1");
        other.query(waiter).await;
        assert!(frozen.replies().await.ends_with("FATAL 25P03, closed"), "{text}");
    }
}

#[tokio::test]
async fn a_parameter_does_not_outlive_a_change_of_its_type() {
    for (insert, value, change, answer) in [
        (
            "(debit) SELECT ($1::pay).debit",
            "(0,100,7,)",
            "ALTER TABLE pay DROP legacy",
            "ERROR 40001",
        ),
        (
            "(debit) SELECT debit FROM unnest($1::pay[])",
            r#"{"(0,100,7,)"}"#,
            "ALTER TABLE pay DROP legacy, ADD fee int",
            "ERROR 40001",
        ),
        (
            "(stage) VALUES ($1)",
            "new",
            "ALTER TYPE stage RENAME VALUE 'new' TO 'open'",
            "ERROR 40001",
        ),
        (
            "(stage) VALUES ($1)",
            "new",
            "ALTER TYPE stage ADD VALUE 'draft' BEFORE 'new'",
            "INSERT 0 1",
        ),
    ] {
        let node = Node::writer();
        let (mut client, mut admin) = (node.raw().await, node.raw().await);
        admin.query("CREATE TYPE stage AS ENUM ('new'); CREATE TABLE pay (legacy int, debit int, credit int, stage stage)").await;
        client.exchange(&[parse("s", &format!("INSERT INTO pay {insert}")), sync()]).await;
        assert!(admin.query(&format!("BEGIN; LOCK pay; {change}")).await.ends_with("ready T"));
        client.send(&[bind("", "s", &[value]), execute("", 0), sync()].concat()).await;
        until_answer(&node.client().await, "SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
            .await;
        admin.query("COMMIT").await;
        assert_eq!(client.replies().await, format!("2, {answer}, ready I"), "{change}");
    }
}

#[tokio::test]
async fn describing_a_statement_takes_no_snapshot() {
    let node = Node::writer();
    let (mut client, mut other) = (node.raw().await, node.raw().await);
    other.query("CREATE TABLE pay (cents int)").await;
    client.exchange(&[parse("s", "TABLE pay"), sync()]).await;
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(client.exchange(&[message(b'D', b"Ss\0"), sync()]).await, "t, T, ready T");
    other.query("INSERT INTO pay VALUES (100)").await;
    let replies = client.exchange(&[bind("", "s", &[]), execute("", 0), sync()]).await;
    assert_eq!(replies, "2, (100), SELECT 1, ready T");
}
