//! Known bugs W592, W593, W640 and W656: a function is called more or less often, or in another
//! order, than PostgreSQL 15 calls it. Each test expects PostgreSQL's answer.

use crate::node::Node;

async fn assert_answer(sql: &str, answer: &str) {
    let schema = "CREATE SEQUENCE s;
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
        CREATE TABLE chain (id int DEFAULT nextval('s'), previous smallint);
        CREATE FUNCTION newest() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN lastval(); END'";
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    let replies = node.raw().await.query(sql).await;
    assert!(replies.contains(answer), "{sql}: {replies}");
}

#[tokio::test]
#[should_panic(expected = "T, (false), (false), SELECT 2")]
async fn an_output_that_is_written_like_a_sort_key_reads_that() {
    let sql =
        "SELECT (a = b)::text FROM (SELECT nextval('s') a, nextval('s') b FROM t ORDER BY 1) q";
    assert_answer(sql, "T, (true), (true), SELECT 2").await;
}

#[tokio::test]
#[should_panic(expected = "T, (1), (2), SELECT 2")]
async fn an_unread_outer_column_does_not_make_a_limited_subquery_run_again() {
    let sql = "SELECT (SELECT nextval('s') FROM (SELECT t.id) unread LIMIT 1) FROM t ORDER BY id";
    assert_answer(sql, "T, (1), (1), SELECT 2").await;
}

#[tokio::test]
#[should_panic(expected = "T, (3), SELECT 1")]
async fn a_call_beside_nested_sets_is_made_once_more_at_each_end() {
    let sql = "CREATE TABLE u AS SELECT nextval('s'), generate_series(1, generate_series(1, 2));
        SELECT currval('s')";
    assert_answer(sql, "T, (5), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (2), SELECT 1")]
async fn a_call_that_is_added_to_a_null_column_is_not_made() {
    let sql = "SELECT coalesce(n + nextval('s'), nextval('s')) FROM (SELECT NULL::int n) q";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (3), (4), SELECT 2")]
async fn two_new_columns_are_filled_row_by_row() {
    let sql = "ALTER TABLE t ADD a int DEFAULT nextval('s'), ADD b int DEFAULT nextval('s');
        SELECT b FROM t ORDER BY id";
    assert_answer(sql, "T, (2), (4), SELECT 2").await;
}

#[tokio::test]
#[should_panic(expected = "T, (1), INSERT 0 1")]
async fn a_stable_output_of_a_subquery_is_computed_after_the_default() {
    let sql = "SELECT nextval('s');
        INSERT INTO chain (previous) SELECT * FROM (SELECT newest()) q RETURNING previous";
    assert_answer(sql, "T, (2), INSERT 0 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (2), (2), INSERT 0 2")]
async fn a_stable_output_is_computed_before_the_sort() {
    let sql =
        "INSERT INTO chain SELECT nextval('s'), newest() FROM t ORDER BY 1 RETURNING previous";
    assert_answer(sql, "T, (1), (2), INSERT 0 2").await;
}

#[tokio::test]
#[should_panic(expected = "T, (1), SELECT 1")]
async fn an_overridden_value_is_computed() {
    let sql = "CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY);
        INSERT INTO u OVERRIDING USER VALUE SELECT nextval('s'); SELECT nextval('s')";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (1), SELECT 1")]
async fn a_default_is_drawn_before_a_later_value_is_converted() {
    let sql = "DO 'BEGIN INSERT INTO chain (previous) SELECT 99999 + nextval(''s'');
        EXCEPTION WHEN numeric_value_out_of_range THEN NULL; END'; SELECT currval('s')";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (2), SELECT 1")]
async fn a_volatile_subquery_inside_exists_under_or_runs_once() {
    let sql = "SELECT count(*) FROM t WHERE id < 0 OR EXISTS (
        SELECT FROM (SELECT nextval('s') AS id FROM generate_series(1, 1)) d WHERE d.id = t.id)";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (2), SELECT 1")]
async fn two_like_sets_are_one_call_beside_a_set_that_is_no_whole_output() {
    let sql =
        "CREATE TABLE u AS SELECT unnest(ARRAY[nextval('s')]) a, unnest(ARRAY[nextval('s')]) b,
        -generate_series(1, 1) c; SELECT currval('s')";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (2), SELECT 1")]
async fn two_like_sets_are_one_call_beside_a_collate() {
    let sql =
        "CREATE TABLE u AS SELECT -unnest(ARRAY[nextval('s')]) a, -unnest(ARRAY[nextval('s')]) b,
        'a' COLLATE \"C\" < 'b' c; SELECT currval('s')";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "T, (true), SELECT 1")]
async fn between_refuses_a_set() {
    assert_answer("SELECT (generate_series(1, 1) BETWEEN 1 AND 2)::text", "42804").await;
}
