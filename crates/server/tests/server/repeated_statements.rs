//! A statement that DDL has overtaken is run again, and must not see what its first run drew.

use crate::node::{Node, ask, until_answer};
use crate::raw::query;

#[tokio::test]
async fn a_statement_that_is_run_again_finds_the_sequence_values_that_it_began_with() {
    for (value, expected) in [("lastval()", "1"), ("currval('line')", "500")] {
        let node = Node::writer();
        let (mut raw, migration) = (node.raw().await, node.client().await);
        let objects = "CREATE TYPE state AS ENUM ('new'); CREATE SEQUENCE line START 500;
            CREATE SEQUENCE id; SELECT nextval('line'), nextval('id')";
        raw.query(objects).await;
        ask(&migration, "BEGIN; ALTER TYPE state ADD VALUE 'sent'").await;
        let row = format!("(SELECT {value}) AS id, nextval('line'), 'new'::state");
        raw.send(&query(&format!("CREATE TABLE lines AS SELECT {row}"))).await;
        let waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid > 0";
        until_answer(&node.client().await, waiters, "1").await;
        ask(&migration, "COMMIT").await;
        assert_eq!(raw.replies().await, "SELECT 1, ready I");
        assert_eq!(ask(&migration, "SELECT id FROM lines").await, expected, "{value}");
    }
}
