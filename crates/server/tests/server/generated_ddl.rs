//! Seeded runs of DDL, against what it must leave as it was.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::node::Node;

const SEEDS: u64 = 12;

const TABLES: &str = "
    CREATE TABLE t (a int PRIMARY KEY, b int, c int);
    CREATE TABLE s (a int, d int, e int);
    INSERT INTO t VALUES (1, 30, 200), (2, 20, 100), (3, 10, 300);
    INSERT INTO s VALUES (1, 10, 7), (2, 30, 8), (4, 20, 9)";

const VIEWS: [&str; 14] = [
    "SELECT * FROM t",
    "SELECT b FROM t ORDER BY c LIMIT 1",
    "SELECT b AS c FROM t ORDER BY c LIMIT 1",
    "SELECT * FROM t FULL JOIN s USING (a)",
    "SELECT c, e FROM t NATURAL JOIN s",
    "SELECT t.*, e FROM t LEFT JOIN s ON b = d",
    "SELECT b, (SELECT e FROM s WHERE d = b) FROM t",
    "SELECT c FROM t WHERE EXISTS (SELECT * FROM s WHERE s.a = t.a AND d < b)",
    "SELECT b FROM t UNION SELECT e FROM s ORDER BY b LIMIT 4",
    "WITH q AS (SELECT b::text, c FROM t) SELECT b, c, e FROM q, s",
    "SELECT a % 2 AS e, sum(b) FROM t GROUP BY e",
    "SELECT t.a, b, count(e) FROM t, s GROUP BY t.a",
    "SELECT DISTINCT ON (b) b, sum(c) OVER w FROM t WINDOW w AS (ORDER BY a)",
    "SELECT j.c, j.e FROM (t JOIN s ON b = d) j",
];

#[tokio::test]
async fn views_and_their_shown_texts_keep_their_rows_while_columns_come_and_are_renamed() {
    for seed in 0..SEEDS {
        let (node, mut random) = (Node::writer(), StdRng::seed_from_u64(seed));
        let client = node.client().await;
        let text = async |sql: String| -> String {
            let row = client.query_one(&sql, &[]).await;
            row.unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error:?}")).get(0)
        };
        let rows = async |query: &str| {
            text(format!("SELECT jsonb_agg(r.* ORDER BY r.*)::text FROM ({query}) r")).await
        };
        client.batch_execute(TABLES).await.unwrap();
        let mut expected = Vec::new();
        for (at, view) in VIEWS.iter().enumerate() {
            client.batch_execute(&format!("CREATE VIEW v{at} AS {view}")).await.unwrap();
            expected.push(rows(view).await);
        }
        let mut tables = [("t", vec!['a', 'b', 'c']), ("s", vec!['a', 'd', 'e'])];
        for _ in 0..12 {
            let (table, columns) = &mut tables[random.random_range(0..2)];
            let (new, at) =
                (random.random_range('a'..='g'), random.random_range(0..=columns.len()));
            if columns.contains(&new) {
                continue;
            }
            let change = if let Some(old) = columns.get_mut(at) {
                format!("ALTER TABLE {table} RENAME {} TO {new}", std::mem::replace(old, new))
            } else {
                columns.push(new);
                format!("ALTER TABLE {table} ADD {new} int DEFAULT 5")
            };
            let changed = client.batch_execute(&change).await;
            changed.unwrap_or_else(|error| panic!("seed {seed}: {change}: {error:?}"));
            for (at, expected) in expected.iter().enumerate() {
                let shown = text(format!("SELECT rtrim(pg_get_viewdef('v{at}'), ';')")).await;
                assert_eq!(rows(&format!("TABLE v{at}")).await, *expected, "seed {seed}: {shown}");
                assert_eq!(rows(&shown).await, *expected, "seed {seed}: {shown}");
            }
        }
    }
}

#[tokio::test]
async fn each_row_keeps_one_entry_while_its_indexs_function_is_replaced() {
    let function = |shift: i32| {
        format!(
            "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN $1 + {shift}; END'"
        )
    };
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, a int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (a int, id int NOT NULL);
        ALTER TABLE t ATTACH PARTITION high DEFAULT;
        CREATE INDEX ON t (f(a));
        CREATE UNIQUE INDEX ON high (f(id))";
    let agree = "
        SELECT (SELECT array_agg(id ORDER BY id) FROM t WHERE f(a) BETWEEN 0 AND 99)
                   IS NOT DISTINCT FROM (SELECT array_agg(id ORDER BY id) FROM t)
           AND NOT EXISTS (SELECT FROM ledgerline_verify('t') WHERE kind = 'extra_entry')";
    for seed in 0..SEEDS {
        let (node, mut random) = (Node::writer(), StdRng::seed_from_u64(seed));
        let client = node.client().await;
        client.batch_execute(&format!("{}; {schema}", function(0))).await.unwrap();
        for _ in 0..60 {
            let [x, y]: [i32; 2] = std::array::from_fn(|_| random.random_range(0..20));
            let step = match random.random_range(0..8) {
                0 => function(x),
                1 => format!("DELETE FROM t WHERE id BETWEEN {x} AND {x} + 3"),
                2 => format!("UPDATE t SET a = {y} WHERE id > {x}"),
                3 => format!("UPDATE t SET id = {y} WHERE id = {x}"),
                4 => "REINDEX INDEX high_pkey".to_owned(),
                _ => format!(
                    "INSERT INTO t SELECT i, {y} FROM generate_series({x}, {x} + 3) i
                     ON CONFLICT (id) DO UPDATE SET a = {y}"
                ),
            };
            if let Err(error) = client.batch_execute(&step).await {
                assert_eq!(error.code().map(|it| it.code()), Some("23505"), "seed {seed}: {step}");
            }
            let agrees: bool = client.query_one(agree, &[]).await.unwrap().get(0);
            assert!(agrees, "seed {seed}: {step}");
        }
    }
}
