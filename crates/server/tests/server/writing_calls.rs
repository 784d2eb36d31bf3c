//! Known bugs W705 and W706: a function that writes is called more or less often than PostgreSQL 15
//! calls it. Each test expects PostgreSQL's count.

use crate::node::Node;

async fn assert_calls(sql: &str, expected: i64) {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3);
        CREATE TABLE calls (id int);
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING id';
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
#[should_panic(expected = "2 calls")]
async fn an_operand_that_is_not_needed_is_not_computed() {
    assert_calls("SELECT (pay(1), pay(2)) IS NULL", 1).await;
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
