//! Statements whose every level mentions the one beneath it twice, so that a pass which followed each mention
//! would take days.

use crate::node::{Node, ask};

const LEVELS: usize = 40;
const SETUP: &str = "
    SET statement_timeout = '60s';
    CREATE TABLE t (x int PRIMARY KEY);
    INSERT INTO t VALUES (0);
    CREATE TABLE copies (x int);
    CREATE TABLE many AS SELECT 0 AS x FROM generate_series(1, 1000)";

/// Each gives one row with a zero, if the query in the place of `@` does.
const SUBQUERIES: [&str; 7] = [
    "SELECT min(x) + max(x) x FROM t WHERE x >= (SELECT x FROM (@) s)",
    "SELECT x FROM t WHERE (@) BETWEEN x AND x + 1",
    "SELECT x FROM t WHERE (@) IN (x, x + 1, x + 2)",
    "SELECT x FROM t WHERE (x, x) >= (SELECT x, x FROM (@) s)",
    "SELECT x FROM t WHERE x IN (@) AND x IN (0, 1)",
    "SELECT y + y x FROM (SELECT (@) y FROM t) s WHERE y < 1 AND y > -1",
    "SELECT x FROM t WHERE random() < 2 AND (@) BETWEEN x AND x + 1",
];
const CTES: [&str; 8] = [
    "SELECT x FROM @ UNION SELECT x FROM @",
    "SELECT x FROM @ EXCEPT SELECT x + 1 FROM @",
    "SELECT x FROM @ a JOIN @ b USING (x)",
    "SELECT x FROM @ a FULL JOIN @ b USING (x)",
    "SELECT x FROM @ a WHERE EXISTS (SELECT FROM @ b WHERE b.x = a.x)",
    "SELECT x FROM @ WHERE x >= (SELECT avg(x) FROM @)",
    "SELECT x FROM @ WHERE x IN (SELECT x FROM @)",
    "SELECT b.x FROM @ a, LATERAL (SELECT x FROM @ WHERE x = a.x AND random() < 2 LIMIT 1) b",
];
const STATEMENTS: [&str; 6] = [
    "@",
    "SELECT max(x) FROM many WHERE x = (@)",
    "SELECT x FROM t JOIN (@) q USING (x)",
    "SELECT x FROM t WHERE x IN (@) FOR UPDATE",
    "INSERT INTO copies SELECT x FROM (@) q RETURNING x",
    "UPDATE t SET x = q.x FROM (@) q WHERE t.x = q.x RETURNING t.x",
];

async fn run_and_explain(queries: impl IntoIterator<Item = (&str, String)>) {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(SETUP).await.unwrap();
    for (step, query) in queries {
        for statement in STATEMENTS {
            let text = statement.replace('@', &query);
            assert_eq!(ask(&client, &text).await, "0", "{step} in {statement}");
            let lines = client.simple_query(&format!("EXPLAIN (VERBOSE) {text}")).await;
            assert!(lines.unwrap().len() < 100 * LEVELS, "{step} in {statement}");
        }
    }
}

#[tokio::test]
async fn nested_subqueries_are_each_visited_once() {
    let nested = |step: &str| {
        (0..LEVELS).fold("SELECT x FROM t".to_owned(), |inner, _| step.replace('@', &inner))
    };
    run_and_explain(SUBQUERIES.map(|step| (step, nested(step)))).await;
}

#[tokio::test]
async fn chained_ctes_are_each_visited_once() {
    let chained = |step: &str| {
        let link = |at| format!(", s{} AS ({})", at + 1, step.replace('@', &format!("s{at}")));
        let links = String::from_iter((0..LEVELS).map(link));
        format!("WITH s0 AS (SELECT x FROM t){links} SELECT x FROM s{LEVELS}")
    };
    run_and_explain(CTES.map(|step| (step, chained(step)))).await;
}
