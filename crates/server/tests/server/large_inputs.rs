//! Small requests that ask for far more memory or time than their size suggests.

use crate::node::Node;
use crate::raw::{bind, parse, sync};

#[tokio::test]
async fn what_would_grow_without_bound_is_refused_first() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let labels: Vec<_> = (0..70_000).map(|label| format!("'{label}'")).collect();
    let key = "A".repeat(43);
    let verifier = format!("SCRAM-SHA-256$4096:{}${key}=:{key}=", "A".repeat(1 << 20));
    let deep = "(repeat('[', 200) || repeat('1,', 400000) || '1' || repeat(']', 200))::jsonb";
    let wide =
        format!("SELECT x{} FROM (SELECT repeat('x', 10000000) x OFFSET 0) s", ", x".repeat(59));
    for (text, state) in [
        ("SELECT array_fill(0e-16383, ARRAY[20000]) IS NULL".to_owned(), "54000"),
        ("SELECT ('{' || repeat('0e-16383,', 20000) || '0}')::numeric[] IS NULL".into(), "54000"),
        (format!("SELECT jsonb_pretty({deep}) IS NULL"), "54000"),
        (
            format!(
                "SELECT count(w.*) FROM (SELECT * FROM ({wide} OFFSET 0) w ORDER BY random()) w"
            ),
            "54000",
        ),
        (
            "SELECT has_table_privilege('pg_class', repeat('select,', 5000) || 'select')".into(),
            "54000",
        ),
        ("SELECT (repeat('a.', 5000) || 'a')::regclass".into(), "42602"),
        ("SELECT set_config('search_path', repeat('a,', 50000) || 'a', true)".into(), "22023"),
        ("SELECT (repeat('1 ', 5000) || '1:')::interval IS NULL".into(), "22007"),
        (format!("CREATE TYPE e AS ENUM ({})", labels.join(",")), "54000"),
        (format!("CREATE ROLE r PASSWORD '{verifier}'"), "0A000"),
    ] {
        let replies = raw.query(&text).await;
        let (start, expected) = (&text[..40], format!("ERROR {state}, ready I"));
        assert!(replies.ends_with(&expected), "{start}: {replies:.200}");
    }
}

/// Each would take hours if it compared every pair.
#[tokio::test]
async fn searches_of_one_long_list_in_another_end_or_can_be_stopped() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let lists = "CREATE TABLE t AS SELECT jsonb_agg(g::text) AS json, array_agg('x' || g) AS keys
        FROM generate_series(1, 500000) g";
    assert_eq!(raw.query(lists).await, "SELECT 1, ready I");
    let replies = raw.query("SELECT jsonb_array_length(json - keys) FROM t").await;
    assert_eq!(replies, "T, (500000), SELECT 1, ready I");
    let position =
        "SELECT position((repeat('a', 8000000) || 'b')::bytea IN repeat('a', 16000000)::bytea)";
    assert_eq!(raw.query(position).await, "T, (0), SELECT 1, ready I");
    let replies = raw.query("SET statement_timeout = '2s'; SELECT json ?| keys FROM t").await;
    assert!(replies.ends_with("ERROR 57014, ready I"), "{replies}");
    raw.query("SET statement_timeout = '300ms'").await;
    let labels: Vec<_> = (0..65_000).map(|label| format!("'{label}'")).collect();
    let replies = raw.query(&format!("CREATE TYPE e AS ENUM ({})", labels.join(","))).await;
    assert_eq!(replies, "ERROR 57014, ready I");
}

#[tokio::test]
async fn the_parameters_of_the_unnamed_portal_are_charged() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("BEGIN").await;
    // Its text is small enough that no message's buffer is charged for it.
    let array = format!("{{{}1}}", "1,".repeat(200_000));
    let messages = [parse("", "SELECT $1::int[]"), bind("", "", &[&array]), sync()];
    assert_eq!(raw.exchange(&messages).await, "1, 2, ready T");
    assert!(node.engine.memory().used() > 2 << 20);
}

#[tokio::test]
async fn savepoints_are_charged() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("BEGIN").await;
    for _ in 0..200 {
        assert!(raw.query(&"SAVEPOINT s;".repeat(100)).await.ends_with("ready T"));
    }
    assert!(node.engine.memory().used() > 1 << 20);
}
