//! Statements that differ only in their literals share a plan, and nobody can tell.

use crate::node::Node;
use crate::raw::{bind, execute, parse, sync};

const SCHEMA: &str = "
    CREATE TYPE mood AS ENUM ('a', 'b');
    CREATE TABLE t (id int PRIMARY KEY, n numeric(6, 2), s varchar(4), at timestamptz, m mood);
    CREATE UNIQUE INDEX ON t (n) WHERE s = 'a';
    CREATE VIEW v AS SELECT id + 1 AS id FROM t WHERE id <> 2;
    CREATE PROCEDURE twice(a bigint, INOUT b numeric) LANGUAGE sql AS 'SELECT a * b * 2';
    INSERT INTO t SELECT i, i / 2.0, chr(96 + i), '2020-01-01', 'a' FROM generate_series(1, 5) i";

/// Each `?` takes every one of the values in turn.
const STATEMENTS: &[&str] = &[
    "SELECT ?, pg_typeof(?)",
    "SELECT -?, - -?, 1-?, -(?), -?::int8",
    "SELECT id FROM t WHERE id = ? OR n > ? OR s = ?",
    "SELECT id FROM v WHERE id IN (?, 1, ?)",
    "SELECT id FROM t WHERE ? BETWEEN id AND n",
    "SELECT id FROM t WHERE s LIKE ? OR m = ? OR at < ?",
    "SELECT id, -id FROM t ORDER BY ? LIMIT ?",
    "SELECT id % ?, count(*) FROM t GROUP BY ROLLUP (id, id % ?) ORDER BY 1, 2",
    "SELECT DISTINCT id / ? FROM t ORDER BY id / ?",
    "SELECT 12.345::numeric(5, ?), pg_typeof(1::float(?))",
    "SELECT interval ? day, ?::interval(0), ?::varchar(1)",
    "SELECT ? UNION SELECT 1 ORDER BY 1",
    "SELECT concat(?, 1), ? IS NULL, coalesce(?, 2), CASE ? WHEN 'a' THEN 1 END",
    "SELECT * FROM generate_series(1, ? % 3) g JOIN (VALUES (?), (2)) w (x) ON g < ?",
    "INSERT INTO t (id, n, s) VALUES (9, ?, ?) RETURNING *",
    "INSERT INTO t (id, s) SELECT 9, ? RETURNING s",
    "INSERT INTO t VALUES (9, 0.5, 'a') ON CONFLICT (n) WHERE s = ? DO NOTHING",
    "UPDATE t SET n = n + ?, s = ? WHERE id = 1 RETURNING n, s",
    "UPDATE t SET m = ? WHERE id = 1; SELECT m, ? FROM t WHERE id = 1",
    "SELECT ?; SELECT 1::float(?)",
    "CALL twice(?, ?)",
    "CALL twice(b => (ARRAY[?, 1])[1], a => ?::int)",
];
const VALUES: &[&str] = &[
    "1",
    "2",
    "0",
    "3",
    "30",
    "60",
    "2147483647",
    "2147483648",
    "2147483649",
    "5000000000",
    "0.0",
    "1.5",
    "2.50",
    "'1'",
    "'2'",
    "'b'",
    "'a'",
    "'a%'",
    "'it''s'",
    "''",
    "'1.5'",
    "'2021-01-01'",
    "1",
];

#[tokio::test]
async fn a_shared_plan_gives_the_answers_and_errors_of_the_statement_as_written() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query(SCHEMA).await;
    for statement in STATEMENTS {
        for extended in [false, true] {
            for value in VALUES {
                let text = statement.replace('?', value);
                let mut answers = Vec::new();
                // No statement with a form feed in it shares a plan.
                for text in [format!("{text}\x0c"), format!("{text} ")] {
                    raw.query("BEGIN").await;
                    let messages = match extended {
                        true => vec![parse("", &text), bind("", "", &[]), execute("", 0), sync()],
                        false => vec![crate::raw::query(&text)],
                    };
                    answers.push(raw.exchange_verbatim(&messages).await);
                    raw.query("ROLLBACK").await;
                }
                assert_eq!(answers[0], answers[1], "{text}");
            }
        }
    }
}

#[tokio::test]
async fn a_statement_with_a_shared_plan_is_compiled_from_its_own_text_when_the_schema_changes() {
    let node = Node::writer();
    let (mut raw, mut other) = (node.raw().await, node.raw().await);
    raw.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3), (4)").await;
    for id in 1..=4 {
        let text = format!("SELECT id + $1 FROM t WHERE id = {id}");
        raw.exchange(&[parse("", &text), sync()]).await;
    }
    other.query("CREATE INDEX ON t (id)").await;
    let replies = raw.exchange(&[bind("", "", &["10"]), execute("", 0), sync()]).await;
    assert_eq!(replies, "2, (14), SELECT 1, ready I");
}
