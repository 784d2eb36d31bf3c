//! Nothing that a role is told depends on the rows that a policy hides from it.
//!
//! Each statement runs on a table with hidden rows that break its expressions, and on one without them.
//! Rows, errors and `EXPLAIN ANALYZE` must agree, and the rows must be those that the owner gets from the second.

use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::{Node, ask};

/// Each passes exactly the rows of tenant 1.
const POLICIES: &[&str] = &[
    "tenant = 1",
    "tenant = current_setting('app.tenant')::int",
    "tenant = public.volatile_copy(1)",
    "tenant = 1 OR id < 0",
    "tenant IN (SELECT org FROM public.members)",
    "EXISTS (SELECT FROM public.members WHERE org = tenant)",
];

const CONDITIONS: &[&str] = &[
    "s::int > 2",
    "id = 4 AND 1 / n >= 0",
    "id IN (3, 4, 5) AND s::int > 0",
    "id = abs(-5) AND s::int > 0",
    "id IN (SELECT org + 3 FROM public.members) AND 1 / n >= 0",
    "(id = 4 AND s::int > 0 OR n = 0 AND s::int > 1)",
    "(id = 4 OR n = 0 OR n = 3)",
    "lower(s) = 'x4' AND 1 / n >= 0",
    "s LIKE 'x%' AND public.volatile_copy(s::int) > 0",
    "(n, id) < (4, 0) AND s::int > 0",
    "n IS NOT NULL AND tenant IS NULL",
    "EXISTS (SELECT FROM public.members WHERE org < s::int)",
    "s::int NOT IN (SELECT org FROM public.members)",
];

const STATEMENTS: &[&str] = &[
    "SELECT id FROM t WHERE ?",
    "SELECT id FROM t WHERE ? ORDER BY n DESC, id LIMIT 2 FOR UPDATE",
    "SELECT min(n), max(id) FROM t WHERE ?",
    "SELECT s::int, count(*) FROM t WHERE ? GROUP BY 1",
    "SELECT g, id FROM generate_series(3, 6) g LEFT JOIN t ON id = g AND ?",
    "SELECT g, id FROM generate_series(3, 6) g JOIN t ON s::int = g WHERE ?",
    "SELECT g, q FROM generate_series(3, 6) g FULL JOIN (SELECT 9 / n q FROM t WHERE ?) x ON q = g",
    "SELECT g, (SELECT count(*) FROM t WHERE s::int = g AND ?) FROM generate_series(3, 9) g",
    "SELECT g FROM generate_series(0, 6) g WHERE NOT EXISTS (SELECT FROM t WHERE n = g AND ?)",
    "UPDATE t SET n = s::int + 1 WHERE ? RETURNING id",
    "DELETE FROM t USING public.members m WHERE m.org <= s::int AND ? RETURNING id",
    "MERGE INTO t USING generate_series(3, 6) g ON id = g AND ? WHEN MATCHED THEN UPDATE SET n = s::int",
];

/// Returns a statement's rows and count, or its error, and undoes it.
async fn outcome(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    ask(client, "BEGIN").await;
    let replies = client.simple_query(sql).await;
    ask(client, "ROLLBACK").await;
    let text = |reply| match reply {
        SimpleQueryMessage::Row(row) => {
            Some(format!("{:?}", Vec::from_iter((0..row.len()).map(|at| row.get(at)))))
        }
        SimpleQueryMessage::CommandComplete(count) => Some(count.to_string()),
        _ => None,
    };
    let mut lines =
        Vec::from_iter(replies.map_err(|it| format!("{it:?}"))?.into_iter().filter_map(text));
    lines.sort();
    Ok(lines)
}

async fn compare(partitioning: &str) {
    let node = Node::writer();
    let (owner, with, without) = (node.client().await, node.client().await, node.client().await);
    let common = "CREATE ROLE app IN ROLE pg_read_all_data, pg_write_all_data;
        CREATE TABLE members AS SELECT 1 AS org;
        CREATE FUNCTION volatile_copy(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'";
    ask(&owner, common).await;
    for (schema, client) in [("whole", &with), ("part", &without)] {
        let script = format!(
            "CREATE SCHEMA {schema}; SET search_path = {schema};
            CREATE TABLE t (id int PRIMARY KEY, tenant int, n int, s text) {partitioning};
            CREATE INDEX ON t (n); CREATE INDEX ON t (s); CREATE INDEX ON t (lower(s));
            ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t;
            INSERT INTO t SELECT g, 1, g, g FROM generate_series(3, 30, 3) g"
        );
        ask(&owner, &script).await;
        ask(client, &format!("SET search_path = {schema}; SET app.tenant = 1; SET ROLE app")).await;
    }
    let hidden = "INSERT INTO whole.t SELECT g, nullif(g % 3, 1), 0, 'x' || g
        FROM generate_series(1, 31) g WHERE g % 3 > 0";
    ask(&owner, hidden).await;

    for policy in POLICIES {
        for schema in ["whole", "part"] {
            ask(&owner, &format!("ALTER POLICY p ON {schema}.t USING ({policy})")).await;
        }
        for sql in
            STATEMENTS.iter().flat_map(|sql| CONDITIONS.iter().map(|it| sql.replace('?', it)))
        {
            let expected = outcome(&owner, &sql).await.expect(&sql);
            assert_eq!(outcome(&with, &sql).await, Ok(expected), "{policy}: {sql}");
            let sql = format!("EXPLAIN (ANALYZE, TIMING false, SUMMARY false) {sql}");
            let expected = outcome(&without, &sql).await.expect(&sql);
            assert_eq!(outcome(&with, &sql).await, Ok(expected), "{policy}: {sql}");
        }
    }
}

#[tokio::test]
async fn hidden_rows_change_no_answer_and_no_plan() {
    compare("").await;
}

#[tokio::test]
async fn hidden_rows_of_partitions_change_no_answer_and_no_plan() {
    compare(
        "PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (5);
        CREATE TABLE high PARTITION OF t DEFAULT",
    )
    .await;
}
