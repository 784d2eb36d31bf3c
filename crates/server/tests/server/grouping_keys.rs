//! Grouping by casts and `USING` columns, where the answer is not PostgreSQL 15's.

use crate::node::Node;

async fn assert_answer(sql: &str, answer: &str) {
    let schema = "CREATE TABLE t (n int, s varchar(5), c char(2)); CREATE TABLE wide (n bigint);
        INSERT INTO t VALUES (1, 'a', 'b'); INSERT INTO wide VALUES (1)";
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    let replies = node.raw().await.query(sql).await;
    assert!(replies.contains(answer), "{sql}: {replies}");
}

#[tokio::test]
async fn a_using_column_and_its_cast_are_not_taken_for_one_key() {
    for side in ["t", "(SELECT n FROM t) t"] {
        for (keys, answer) in [
            ("CUBE (t.n::bigint, n)", "ERROR 0A000"),
            ("n, ROLLUP (t.n::bigint)", "ERROR 0A000"),
            ("CUBE (n + 1, t.n::bigint + 1)", "ERROR 0A000"),
            ("CUBE (n, n)", "SELECT 4"),
            ("CUBE (t.n, n)", "SELECT 4"),
            ("CUBE (t.n::bigint, t.n::bigint)", "SELECT 4"),
            ("t.n::bigint, n", "SELECT 1"),
        ] {
            let from = format!("{side} LEFT JOIN wide USING (n)");
            assert_answer(&format!("SELECT count(*) FROM {from} GROUP BY {keys}"), answer).await;
        }
    }
}

/// PostgreSQL folds the casts, and then reads another key or some row (W465).
#[tokio::test]
async fn two_casts_that_decide_which_key_is_read_are_refused() {
    for (output, keys, answer) in [
        ("s::text::varchar", "GROUPING SETS (s, s::text)", "ERROR 0A000"),
        ("s::text::varchar", "ROLLUP (s::text)", "ERROR 0A000"),
        ("s::varchar::text", "GROUPING SETS (s, s::text)", "ERROR 0A000"),
        ("upper(s::varchar(9))", "ROLLUP (s::varchar(9))", "ERROR 0A000"),
        ("s::varchar(9)::varchar", "ROLLUP (s::varchar(9))", "ERROR 0A000"),
        ("1", "CUBE (s::text, s::varchar::text)", "ERROR 0A000"),
        ("s::text::varchar", "s::text", "T, (a), SELECT 1"),
        ("s::text::varchar", "s::text, ROLLUP (n)", "T, (a), (a), SELECT 2"),
        ("s::text::varchar", "ROLLUP (s) ORDER BY 1", "T, (a), (), SELECT 2"),
        ("s::text::varchar", "ROLLUP (1) ORDER BY 1", "T, (a), (), SELECT 2"),
        ("upper(s::text)", "ROLLUP (s::text) ORDER BY 1", "T, (A), (), SELECT 2"),
        ("max(s::text::varchar)", "ROLLUP (s::text)", "T, (a), (a), SELECT 2"),
        ("n::bigint::text", "ROLLUP (n::bigint) ORDER BY 1", "T, (1), (), SELECT 2"),
    ] {
        assert_answer(&format!("SELECT {output} FROM t GROUP BY {keys}"), answer).await;
    }
}

#[tokio::test]
#[should_panic(expected = "ERROR 42803")]
async fn a_using_column_is_grouped_by_its_sources() {
    let sql = "SELECT n FROM t FULL JOIN wide USING (n) GROUP BY t.n, wide.n";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "ERROR 42P10")]
async fn a_distinct_aggregate_is_ordered_by_its_padded_argument() {
    assert_answer("SELECT string_agg(DISTINCT c, ',' ORDER BY c) FROM t", "T, (b), SELECT 1").await;
}
