//! An index whose key and predicate call a replaced function gives only the table's rows, and each once.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::{Node, ask, code};

const LAYOUTS: [&str; 2] = ["", "PARTITION BY LIST (id); CREATE TABLE p PARTITION OF t DEFAULT"];
const INDEXES: [&str; 3] =
    ["INDEX ON t (f(a))", "INDEX ON t (f(a), b)", "UNIQUE INDEX ON t (f(a), b, id)"];
/// `#` is the sign of the function's result.
const BODIES: [&str; 2] = ["plpgsql AS 'BEGIN RETURN #$1; END'", "sql AS 'SELECT #$1'"];
const CONDITIONS: [&str; 4] = ["true", "f(a) < 4", "f(a) IN (1, 2, 5)", "b > 100"];

#[tokio::test]
async fn a_row_that_takes_a_deleted_rows_key_is_returned_once_with_its_own_values() {
    let node = Node::writer();
    let client = node.client().await;
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let [layout, index, body] =
            [&LAYOUTS[..], &INDEXES, &BODIES].map(|choices| *choices.choose(random).unwrap());
        let function =
            format!("CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE {body}");
        let script = format!(
            "BEGIN; {}; CREATE TABLE t (id int PRIMARY KEY, a int, b int) {layout}; CREATE {index} WHERE f(a) > 0;
             INSERT INTO t SELECT id, id % 5 + 1, id FROM generate_series(1, 30) id; {};
             DELETE FROM t WHERE id % 2 = 0; UPDATE t SET a = -(id % {}) - 1, b = b + 100;
             INSERT INTO t SELECT id, -(id % 7), id + 100 FROM generate_series(2, 30, 4) id;
             CREATE TABLE model AS TABLE t",
            function.replace('#', "+"),
            function.replace('#', "-"),
            random.random_range(1..7)
        );
        ask(&client, &script).await;
        for condition in CONDITIONS {
            let rows = |table| {
                format!("SELECT id, b FROM {table} WHERE f(a) > 0 AND {condition} ORDER BY id + 0")
            };
            assert_eq!(
                ask(&client, &rows("t")).await,
                ask(&client, &rows("model")).await,
                "{script}; {condition}"
            );
        }
        ask(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_key_conflicts_only_with_a_row_that_has_it() {
    const UPSERT: &str = "ON CONFLICT (f(a)) WHERE f(a) > 0";
    let node = Node::writer();
    let client = node.client().await;
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let body = BODIES.choose(random).unwrap();
        let function =
            format!("CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE {body}");
        // The model's index is built after the function was replaced, and the table's before.
        let script = format!(
            "{}; CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE UNIQUE INDEX ON t (f(a)) WHERE f(a) > 0;
             INSERT INTO t SELECT id, id, 0 FROM generate_series(1, 6) id; {}; DELETE FROM t WHERE id > {};
             CREATE TABLE model (LIKE t INCLUDING ALL); INSERT INTO model TABLE t",
            function.replace('#', "+"),
            function.replace('#', "-"),
            random.random_range(0..4)
        );
        ask(&client, &script).await;
        for _ in 0..20 {
            let (id, a) = (random.random_range(1..9), random.random_range(-6..2));
            let insert = format!("INSERT INTO # AS it VALUES ({id}, {a}, 1)");
            let change = match random.random_range(0..7) {
                0 => insert,
                1 => format!("{insert} ON CONFLICT DO NOTHING"),
                2 => format!("{insert} {UPSERT} DO NOTHING"),
                3 | 4 => format!("{insert} {UPSERT} DO UPDATE SET b = it.b + 100"),
                5 => format!("UPDATE # SET a = {a} WHERE id = {id}"),
                _ => format!("DELETE FROM # WHERE id = {id}"),
            };
            let mut outcomes = Vec::new();
            for table in ["t", "model"] {
                let outcome = client.execute(&change.replace('#', table), &[]).await;
                let rows = ask(&client, &format!("SELECT * FROM {table} ORDER BY id")).await;
                outcomes.push((outcome.map_err(|error| error.code().cloned()), rows));
            }
            assert_eq!(outcomes[0], outcomes[1], "seed {seed}: {change}");
        }
        ask(&client, "DROP TABLE t, model").await;
    }
}

#[tokio::test]
async fn a_row_keeps_its_one_entry_though_another_session_computes_another_key() {
    let node = Node::writer();
    let client = node.client().await;
    let schema = "CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
        CREATE TABLE t (at timestamptz); CREATE UNIQUE INDEX ON t (day(at)) WHERE day(at) IS NOT NULL;
        SET TimeZone = 'UTC'; INSERT INTO t VALUES ('2027-01-10 02:00+00'); SET TimeZone = 'America/New_York'";
    ask(&client, schema).await;
    let again = client.batch_execute("INSERT INTO t VALUES ('2027-01-10 20:00+00')").await;
    assert_eq!(code(again), "23505");
}
