//! A query that would compare records of unlike fields fails, and gives no wrong answer.

use crate::node::Node;

#[tokio::test]
async fn records_of_unlike_fields_are_never_taken_to_differ() {
    let schema = "CREATE FUNCTION one() RETURNS record LANGUAGE sql AS 'SELECT 1.0';
        CREATE FUNCTION wrap(n int) RETURNS record LANGUAGE sql IMMUTABLE AS 'SELECT n::numeric';
        CREATE TABLE t AS SELECT generate_series(1, 100) AS n";
    let (refused, unlike) = ("ERROR 0A000", "ERROR 42804");
    let long_list: Vec<_> = (1..100).map(|n| format!("ROW({n})")).collect();
    let search = format!("SELECT wrap(n) = ANY (ARRAY[{}]) FROM t", long_list.join(", "));
    let cases = [
        ("SELECT count(DISTINCT r) FROM (SELECT ROW(1) AS r UNION ALL SELECT ROW(1.0)) s", refused),
        ("SELECT ROW(1) UNION SELECT ROW(1.0)", refused),
        ("SELECT ROW(1) EXCEPT SELECT one()", refused),
        ("SELECT * FROM (VALUES (ROW(2)), (ROW(1.0))) v (r) ORDER BY r", refused),
        ("SELECT count(*) FROM (VALUES (ROW(1)), (one())) v (r) GROUP BY ARRAY[r]", refused),
        ("SELECT rank() OVER (PARTITION BY r) FROM (VALUES (ROW(1)), (one())) v (r)", refused),
        ("SELECT one() IN (SELECT ROW(n) FROM t)", refused),
        ("SELECT greatest(ROW(2), one())", refused),
        ("SELECT array_position(ARRAY[one()], ROW(1))", refused),
        ("SELECT ARRAY[ROW(1), ROW(2.0)] @> ARRAY[one()]", refused),
        ("SELECT count(*) FROM (SELECT wrap(n) AS r FROM t) a JOIN t ON r = ROW(n)", unlike),
        ("SELECT (one(), 1) < (ROW(1), 2)", unlike),
        ("SELECT ARRAY[one()] = ARRAY[ROW(1), ROW(2.0)]", unlike),
        ("SELECT one() = ROW(1.0, 2)", unlike),
        (&search, unlike),
        ("SELECT count(*) FROM t a JOIN t b ON wrap(a.n) = wrap(b.n)", "(100)"),
        ("SELECT count(DISTINCT (n % 2, n % 3)) FROM t", "(6)"),
    ];
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    let mut raw = node.raw().await;
    for (sql, answer) in cases {
        let replies = raw.query(sql).await;
        assert!(replies.contains(answer), "{sql}: {replies}");
    }
}
