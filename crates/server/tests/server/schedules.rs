//! The schedules in tests/schedules must end as they do on PostgreSQL.

#[path = "../schedules/runner.rs"]
mod runner;

use crate::node::{Node, until};
use crate::raw::query;

#[tokio::test]
async fn every_schedule_gives_the_answers_of_postgresql() {
    let mut failures = Vec::new();
    for schedule in runner::schedules(true) {
        let node = Node::writer();
        failures.extend(schedule.play(&node.dsn().parse().unwrap(), true).await.err());
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// A known issue. PostgreSQL inlines such a function, and so computes it again after the wait.
#[tokio::test]
#[should_panic(expected = "the fee is of the old balance")]
async fn an_sql_function_in_from_follows_a_locked_row_that_changed() {
    let node = Node::writer();
    let (mut holder, mut waiter) = (node.raw().await, node.raw().await);
    let set_up = "CREATE TABLE t (id int PRIMARY KEY, balance int); INSERT INTO t VALUES (1, 1000);
        CREATE FUNCTION fees(int) RETURNS SETOF int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 10'";
    holder.query(set_up).await;
    holder.query("BEGIN; UPDATE t SET balance = 50").await;
    waiter.send(&query("SELECT balance, fee FROM t, fees(balance) fee FOR UPDATE OF t")).await;
    until(async || holder.query("SELECT 1 FROM pg_locks WHERE NOT granted").await.contains("(1)"))
        .await;
    holder.query("COMMIT").await;
    let replies = waiter.replies().await;
    assert!(replies.starts_with("T, (50") && replies.ends_with("SELECT 1, ready I"), "{replies}");
    assert!(!replies.contains("100"), "the fee is of the old balance");
}
