//! `READ COMMITTED` beside more deletions than the writer keeps notes of.

use crate::node::{Node, ask, until_answer};
use crate::raw::query;

#[tokio::test]
async fn an_update_that_waits_through_a_purge_still_tells_its_row_from_a_new_one() {
    let (update, replace) = (
        "UPDATE t SET n = 1 WHERE id = 0",
        "DELETE FROM t WHERE id = 0; INSERT INTO t VALUES (0, 1)",
    );
    for (change, answer) in [(update, "UPDATE 1, ready I"), (replace, "ERROR 40001, ready I")] {
        // The holder's commit is a small one, and then a large one.
        for extra_rows in [0, 20_000] {
            let node = Node::writer();
            let (holder, purger, mut raw) =
                (node.client().await, node.client().await, node.raw().await);
            let table = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE extra (n int);
                INSERT INTO t SELECT generate_series(0, 210000), 0";
            ask(&holder, table).await;
            let extra = format!("INSERT INTO extra SELECT generate_series(1, {extra_rows})");
            ask(&holder, &format!("BEGIN; {change}; {update}; {extra}")).await;
            raw.send(&query("UPDATE t SET n = n + 1 WHERE id = 0")).await;
            until_answer(
                &purger,
                "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid > 0",
                "1",
            )
            .await;
            ask(&purger, "DELETE FROM t WHERE id > 0").await;
            ask(&holder, "COMMIT").await;
            assert_eq!(raw.replies().await, answer, "{change}, with {extra_rows} more rows");
        }
    }
}
