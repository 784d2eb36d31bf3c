//! `READ COMMITTED` beside more deletions than the writer keeps notes of.

use crate::node::{Node, ask, until_answer};
use crate::raw::query;

const UPDATE: &str = "UPDATE t SET n = n + 1 WHERE id = 0";
const PURGE: &str = "DELETE FROM t WHERE id > 0";

/// The reply to an update that waits for the transaction `held`, while another commits `meanwhile`.
async fn update_behind(held: &str, meanwhile: &str) -> String {
    let node = Node::writer();
    let (holder, other, mut raw) = (node.client().await, node.client().await, node.raw().await);
    let tables = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE extra (n int);
        INSERT INTO t SELECT generate_series(0, 210000), 0";
    ask(&holder, tables).await;
    ask(&holder, &format!("BEGIN; {held}")).await;
    raw.send(&query(UPDATE)).await;
    until_answer(&other, "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid > 0", "1").await;
    ask(&other, meanwhile).await;
    ask(&holder, "COMMIT").await;
    raw.replies().await
}

#[tokio::test]
async fn an_update_outlasts_a_purge_of_other_rows() {
    let large = format!("{UPDATE}; INSERT INTO extra SELECT generate_series(1, 20000)");
    for held in [UPDATE, &large] {
        assert_eq!(update_behind(held, PURGE).await, "UPDATE 1, ready I", "{held}");
    }
}

#[tokio::test]
async fn a_row_that_a_purge_replaced_is_not_taken_for_the_old_one() {
    let reload = "DELETE FROM t; INSERT INTO t VALUES (0, 1)";
    assert_eq!(update_behind(&format!("{reload}; {UPDATE}"), "").await, "ERROR 40001, ready I");
}
