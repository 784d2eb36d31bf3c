//! Known bugs W705 and W706: a function that writes is called more or less often than PostgreSQL 15
//! calls it. Each test expects PostgreSQL's count.

use crate::node::Node;

async fn assert_calls(sql: &str, expected: i64) {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3);
        CREATE TABLE calls (id int);
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING id';
        CREATE FUNCTION one(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION is_due(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 % 2 = 0'";
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(schema).await.unwrap();
    client.batch_execute(sql).await.unwrap();
    let calls: i64 = client.query_one("SELECT count(*) FROM calls", &[]).await.unwrap().get(0);
    assert!(calls == expected, "{sql}: {calls} calls");
}

#[tokio::test]
#[should_panic(expected = "3 calls")]
async fn a_cheaper_condition_is_tested_before_the_call() {
    assert_calls("SELECT FROM t WHERE pay(id) > 0 AND is_due(id)", 1).await;
}

#[tokio::test]
#[should_panic(expected = "1 calls")]
async fn an_argument_that_is_ignored_is_not_computed() {
    assert_calls("SELECT one(pay(1))", 0).await;
}

#[tokio::test]
#[should_panic(expected = "1 calls")]
async fn a_false_parameter_spares_the_call_in_a_first_execution() {
    assert_calls("PREPARE s (bool) AS SELECT pay(1) > 0 AND $1; EXECUTE s (false)", 0).await;
}

#[tokio::test]
#[should_panic(expected = "1 calls")]
async fn a_lateral_call_can_come_before_an_exists() {
    let sql = "SELECT FROM t, pay(id) WHERE EXISTS (SELECT FROM t u WHERE u.id = t.id + 2)";
    assert_calls(sql, 3).await;
}

#[tokio::test]
#[should_panic(expected = "1 calls")]
async fn a_subquery_that_is_the_subject_of_between_runs_twice() {
    assert_calls("SELECT (SELECT pay(1)) BETWEEN 0 AND 5", 2).await;
}

#[tokio::test]
#[should_panic(expected = "3 calls")]
async fn a_row_that_leaves_a_frame_is_computed_again() {
    assert_calls("SELECT sum(pay(id)) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t", 4).await;
}

#[tokio::test]
#[should_panic(expected = "3 calls")]
async fn min_stops_at_the_first_row_of_an_index() {
    assert_calls("SELECT min(id) FROM t WHERE pay(id) > 0", 1).await;
}

#[tokio::test]
#[should_panic(expected = "100 calls")]
async fn a_limit_stops_a_lateral_call_beside_an_exists() {
    let sql = "INSERT INTO t SELECT generate_series(4, 100); CREATE TABLE u AS SELECT id FROM t;
        SELECT FROM t, pay(id) WHERE EXISTS (SELECT FROM u WHERE u.id = t.id) ORDER BY id LIMIT 2";
    assert_calls(sql, 2).await;
}

#[tokio::test]
#[should_panic(expected = "1002 calls")]
async fn a_range_from_another_table_limits_a_volatile_guard() {
    let sql = "INSERT INTO t SELECT generate_series(4, 1000);
        CREATE TABLE mark AS SELECT 3 AS id; ANALYZE t, mark;
        SELECT FROM mark, t, pay(t.id) WHERE t.id < mark.id AND pay(t.id) > 0";
    assert_calls(sql, 4).await;
}

const RECEIPTS: &str = "CREATE TABLE receipt (id int PRIMARY KEY); CREATE TABLE paid (id int);
    INSERT INTO receipt SELECT generate_series(1, 50); CREATE INDEX ON paid (id)";

#[tokio::test]
async fn a_table_that_is_found_by_the_result_does_not_repeat_the_call() {
    let sql = "SELECT FROM t, pay(t.id) p, receipt
        WHERE receipt.id = p AND NOT EXISTS (SELECT FROM paid WHERE paid.id = t.id)";
    assert_calls(&format!("{RECEIPTS}; {sql}"), 3).await;
}

#[tokio::test]
#[should_panic(expected = "3 calls")]
async fn an_exists_guards_a_call_whose_result_finds_a_table() {
    let sql = "INSERT INTO paid VALUES (1); ANALYZE t, paid, receipt;
        SELECT FROM t, pay(t.id) p, receipt
        WHERE receipt.id = p AND NOT EXISTS (SELECT FROM paid WHERE paid.id = t.id)";
    assert_calls(&format!("{RECEIPTS}; {sql}"), 2).await;
}

#[tokio::test]
#[should_panic(expected = "150 calls")]
async fn an_unrelated_table_does_not_repeat_a_guarded_call() {
    let sql = "SELECT FROM t, pay(t.id), receipt
        WHERE NOT EXISTS (SELECT FROM paid WHERE paid.id = t.id)";
    assert_calls(&format!("{RECEIPTS}; {sql}"), 3).await;
}

#[tokio::test]
#[should_panic(expected = "150 calls")]
async fn an_exists_in_its_own_on_does_not_repeat_a_call_whose_result_finds_a_table() {
    let sql = "SELECT FROM t JOIN pay(t.id) p ON NOT EXISTS (SELECT FROM paid WHERE paid.id = t.id)
        JOIN receipt ON receipt.id = p";
    assert_calls(&format!("{RECEIPTS}; {sql}"), 3).await;
}

const MARK: &str = "INSERT INTO t SELECT generate_series(4, 1000);
    CREATE TABLE mark AS SELECT 3 AS id; ANALYZE t, mark";

#[tokio::test]
#[should_panic(expected = "1002 calls")]
async fn a_join_by_in_limits_a_volatile_guard() {
    let sql = "SELECT FROM mark, t, pay(t.id)
        WHERE t.id IN (mark.id, mark.id + 1) AND pay(t.id) > 0";
    assert_calls(&format!("{MARK}; {sql}"), 4).await;
}

#[tokio::test]
#[should_panic(expected = "1002 calls")]
async fn a_join_by_or_limits_a_volatile_guard() {
    let sql = "SELECT FROM mark, t, pay(t.id)
        WHERE (t.id = mark.id OR t.id = mark.id + 1) AND pay(t.id) > 0";
    assert_calls(&format!("{MARK}; {sql}"), 4).await;
}

#[tokio::test]
#[should_panic(expected = "1001 calls")]
async fn an_equality_with_a_later_table_limits_a_volatile_guard() {
    let sql = "SELECT FROM t, pay(t.id), mark WHERE t.id = mark.id AND pay(t.id) > 0";
    assert_calls(&format!("{MARK}; {sql}"), 2).await;
}

/// Known bug W656.
#[tokio::test]
#[should_panic(expected = "1 calls")]
async fn an_exists_stops_before_the_call_in_a_later_branch() {
    let sql = "SELECT FROM t WHERE id = 2 AND EXISTS (
        SELECT FROM (SELECT id FROM t UNION ALL SELECT pay(50)) b, t a
        WHERE b.id = t.id AND a.id = b.id)";
    assert_calls(sql, 0).await;
}

#[tokio::test]
#[should_panic(expected = "no error")]
async fn a_division_by_zero_is_noticed_beside_a_null() {
    let sql = "CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        SELECT FROM (SELECT 0 AS n FROM f(1)) d WHERE 6 / n <> 2 AND NULL";
    let node = Node::writer();
    let replies = node.raw().await.query(sql).await;
    assert!(replies.contains("22012"), "no error: {replies}");
}

#[tokio::test]
#[should_panic(expected = "3 calls")]
async fn an_exists_on_a_unique_key_guards_a_call_whose_result_finds_a_table() {
    let sql = "CREATE TABLE settled (id int PRIMARY KEY); INSERT INTO settled VALUES (1);
        SELECT FROM t, pay(t.id) p, receipt
        WHERE receipt.id = p AND NOT EXISTS (SELECT FROM settled WHERE settled.id = t.id)";
    assert_calls(&format!("{RECEIPTS}; {sql}"), 2).await;
}

#[tokio::test]
#[should_panic(expected = "150 calls")]
async fn a_later_join_to_the_input_does_not_repeat_a_call_whose_result_finds_a_table() {
    let sql = "CREATE TABLE payee (id int PRIMARY KEY); INSERT INTO payee VALUES (1), (2), (3);
        SELECT FROM t, pay(t.id) p, receipt, payee
        WHERE receipt.id = p AND payee.id = t.id
            AND NOT EXISTS (SELECT FROM paid WHERE paid.id = t.id)";
    assert_calls(&format!("{RECEIPTS}; {sql}"), 3).await;
}
