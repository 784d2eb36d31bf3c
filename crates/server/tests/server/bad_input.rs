//! Bad bytes close the one connection that sent them, and bad SQL is only an error.

use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::AsyncWriteExt;
use tokio_postgres::error::ErrorPosition;

use crate::node::{Node, code, until};
use crate::raw::{Raw, bind, execute, message, parse, query, sync};

#[tokio::test]
async fn a_malformed_or_oversized_frame_closes_only_its_connection_and_undoes_its_work() {
    let node = Node::writer();
    let mut bystander = node.raw().await;
    bystander.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    for frame in [
        message(b'?', b"what"),
        b"Q\0\0\0\x03".to_vec(),
        b"Q\x7f\xff\xff\xff".to_vec(),
        b"S\0\x10\0\0".to_vec(),
        message(b'Q', b"no terminator"),
        message(b'Q', b"SELECT 1\0trailing"),
        message(b'B', b"\0\0\0\0\0\x01\0\0\0\x09short"),
        message(b'B', b"\0\0\0\0\0\x01\xff\xff\xff\xfe\0\0"),
        message(b'D', b"X\0"),
    ] {
        let mut raw = node.raw().await;
        assert_eq!(
            raw.query("BEGIN; INSERT INTO t VALUES (1)").await,
            "BEGIN, INSERT 0 1, ready T"
        );
        assert_eq!(
            raw.exchange(std::slice::from_ref(&frame)).await,
            "FATAL 08P01, closed",
            "{frame:?}"
        );
    }
    assert_eq!(bystander.query("SELECT count(*) FROM t").await, "T, (0), SELECT 1, ready I");
}

#[tokio::test]
async fn a_client_that_cannot_log_in_is_told_why_and_turned_away() {
    let node = Node::writer();
    for (greeting, state) in [
        (&b"GET / HTTP/1.1\r\n\r\n"[..], "08P01"),
        (b"\0\0\0\x04", "08P01"),
        (b"\0\0\0\x09\0\x02\0\0\0", "0A000"),
        (b"\0\0\0\x09\0\x03\0\0\0", "28000"),
        (b"\0\0\0\x0c\0\x03\0\0user", "08P01"),
    ] {
        let mut raw = Raw::connect(node.server.local_addr()).await;
        assert_eq!(raw.exchange(&[greeting.to_vec()]).await, format!("FATAL {state}, closed"));
    }
    let mut raw = Raw::connect(node.server.local_addr()).await;
    let impatient = [b"\0\0\0\x14\0\x03\0\0user\0admin\0\0".to_vec(), query("SELECT 1")];
    assert_eq!(raw.exchange(&impatient).await, "R, FATAL 08P01, closed");
}

#[tokio::test]
async fn mangled_conversations_never_stop_the_node() {
    let node = Node::writer();
    let mut bystander = node.raw().await;
    bystander.query("CREATE TABLE t (id int, word text)").await;
    let conversation = [
        parse("s", "INSERT INTO t VALUES ($1, $2) RETURNING *"),
        message(b'D', b"Ss\0"),
        bind("p", "s", &["1", "one"]),
        execute("p", 1),
        sync(),
        query(
            "DO $$ DECLARE a int[]; BEGIN FOR i IN 1..2 LOOP a[i] := i; END LOOP; RAISE '%', a; END $$",
        ),
        query("COPY t FROM STDIN CSV"),
        message(b'd', b"2,\"two\"\n"),
        message(b'c', &[]),
    ];
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let (mut raw, mut bytes) = (node.raw().await, conversation.concat());
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..bytes.len());
            bytes[at] = if random.random() {
                random.random()
            } else {
                bytes[random.random_range(0..bytes.len())]
            };
        }
        raw.send(&bytes).await;
        _ = raw.stream.shutdown().await;
        while !raw.replies().await.ends_with("closed") {}
    }
    assert_eq!(bystander.query("SELECT 1").await, "T, (1), SELECT 1, ready I");
    until(async || node.server.stats().connections == 1).await;
}

#[tokio::test]
async fn bad_sql_gets_its_state_and_a_position_in_characters() {
    let node = Node::writer();
    let client = node.client().await;
    for (text, state, position) in [
        ("SELECT 'é' FROM FROM", "42601", 17),
        ("SELECT 'é'; SELECT * FROM absent", "42P01", 27),
        ("SELECT 'é', absent", "42703", 13),
    ] {
        let error = client.batch_execute(text).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!(
            (error.code().code(), error.position()),
            (state, Some(&ErrorPosition::Original(position)))
        );
    }
    for text in
        ["PREPARE TRANSACTION 'x'", "SET synchronous_commit = off", "COPY (SELECT 1) TO '/x'"]
    {
        assert_eq!(code(client.batch_execute(text).await), "0A000", "{text}");
    }
}

#[tokio::test]
async fn endless_recursion_is_an_error() {
    let node = Node::writer();
    let client = node.client().await;
    let create =
        "CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN f(n + 1); END'";
    client.batch_execute(create).await.unwrap();
    assert_eq!(code(client.batch_execute("SELECT f(0)").await), "54001");
    let nested = format!("DO $$ {} NULL; {} $$", "BEGIN ".repeat(5000), "END; ".repeat(5000));
    assert_eq!(code(client.batch_execute(&nested).await), "54001");
}

#[tokio::test]
async fn a_default_that_calls_its_own_function_is_an_error() {
    let node = Node::writer();
    let client = node.client().await;
    for default in ["1", "f()"] {
        let create = format!(
            "CREATE OR REPLACE FUNCTION f(n int = {default}) RETURNS int LANGUAGE sql AS 'SELECT 1'"
        );
        client.batch_execute(&create).await.unwrap();
    }
    assert_eq!(code(client.batch_execute("SELECT f()").await), "54001");
}

#[tokio::test]
async fn a_value_too_large_or_too_deep_to_print_is_never_built() {
    let node = Node::writer();
    let client = node.client().await;
    let grow = |step: &str| {
        let body = format!("r := ROW(1); FOR i IN 1..500000 LOOP {step}; END LOOP");
        format!(
            "DO $$ DECLARE r record; a text[]; t text := repeat('x', 9000000); BEGIN {body}; END $$"
        )
    };
    for text in [
        format!("SELECT {}'a b'{}", "ROW(".repeat(40), ")".repeat(40)),
        "SELECT array_fill(repeat('b', 100000), ARRAY[100000])".to_owned(),
        "SELECT array_fill('a'::text, ARRAY[10000])::char(10000000)[]".to_owned(),
        grow("r := ROW(r, r)"),
        grow("SELECT r AS inside INTO r"),
        grow("a[i] := t"),
    ] {
        assert_eq!(code(client.batch_execute(&text).await), "54000", "{text}");
    }
}

#[tokio::test]
async fn a_row_of_over_a_gigabyte_is_not_copied_out() {
    let node = Node::writer();
    let rows = format!("SELECT x{} FROM repeat('x', 20000000) x", ", x".repeat(60));
    let client = node.client().await;
    let data = client.copy_out(&format!("COPY ({rows}) TO STDOUT (FORMAT binary)")).await;
    let data = std::pin::pin!(data.unwrap());
    assert_eq!(code(data.try_for_each(async |_| Ok(())).await), "54000");
}

#[tokio::test]
async fn searches_of_long_lists_finish() {
    let node = Node::writer();
    let text = "SELECT length(translate(a, b, '')), length(btrim(a, b || 'a')), \
                    string_to_array(a, NULL) && string_to_array(b, NULL) \
                FROM repeat('a', 500000) a, repeat('b', 500000) b";
    let row = node.client().await.query_one(text, &[]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2)), (500_000, 0, false));
}

#[tokio::test]
async fn a_statement_that_holds_many_large_values_fails_alone() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let large = "repeat('x', 100000000 + g)";
    let many = [large; 1000].join(", ");
    raw.query(&format!(
        "CREATE FUNCTION deep(g int) RETURNS int LANGUAGE plpgsql AS
         $$ DECLARE kept text := {large}; BEGIN RETURN deep(g + 1) + length(kept); END $$"
    ))
    .await;
    raw.query("CREATE TABLE stored AS SELECT repeat('x', 20000000) t").await;
    let read = ["(SELECT t FROM stored)"; 400].join(", ");
    let gathered = ["(SELECT string_agg(t, t) FROM large)"; 400].join(", ");
    for text in [
        format!("SELECT {many} FROM generate_series(1, 2) g"),
        format!("SELECT ARRAY[{many}] FROM generate_series(1, 2) g"),
        format!("WITH large AS (SELECT {large} t FROM generate_series(1, 1) g) SELECT {gathered}"),
        "SELECT deep(1)".into(),
        format!("SELECT {read}"),
    ] {
        let replies = raw.query(&text).await;
        assert!(replies.ends_with("ERROR 53200, ready I"), "{replies}");
    }
    let one_by_one = format!("SELECT count({large}) FROM generate_series(1, 20) g");
    assert_eq!(raw.query(&one_by_one).await, "T, (20), SELECT 1, ready I");
}

#[tokio::test]
async fn a_change_that_a_view_over_a_row_type_cannot_follow_is_refused() {
    let node = Node::writer();
    let client = node.client().await;
    let setup = "CREATE TABLE m (a int, b text);
                 CREATE FUNCTION f() RETURNS SETOF m LANGUAGE sql AS 'TABLE m'";
    client.batch_execute(setup).await.unwrap();
    for (view, change) in [
        ("SELECT b FROM f()", "RENAME b TO c"),
        ("SELECT (m).b FROM m", "RENAME b TO c"),
        ("SELECT *, 1 c FROM f(), (SELECT) s", "ADD c int"),
        ("SELECT DISTINCT * FROM f(), (SELECT) s", "ADD c int"),
        ("SELECT *, to_json(m) FROM m NATURAL JOIN (SELECT 1 c) s", "ADD c int"),
    ] {
        let text = format!("CREATE VIEW v AS {view}; ALTER TABLE m {change}");
        assert_eq!(code(client.batch_execute(&text).await), "0A000", "{text}");
    }
}

#[tokio::test]
async fn assigning_an_empty_set_to_a_computed_element_is_refused() {
    let node = Node::writer();
    let block = "DO 'DECLARE a int[]; BEGIN a[abs(1)] := generate_series(1, 0); END'";
    assert_eq!(code(node.client().await.batch_execute(block).await), "0A000");
}
