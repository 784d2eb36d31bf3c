//! The table and column that a result's description gives for each field.

use crate::node::{Node, ask};

#[tokio::test]
async fn a_views_column_is_described_as_the_views() {
    let node = Node::writer();
    let client = node.client().await;
    let script = "CREATE TABLE t (id int PRIMARY KEY, cents int NOT NULL);
        CREATE VIEW inside AS SELECT cents, id, cents + 1 AS more FROM t;
        CREATE VIEW outside AS SELECT more, id, cents FROM inside";
    client.batch_execute(script).await.unwrap();
    for (sql, expected) in [
        ("SELECT cents FROM inside", "inside|1"),
        ("SELECT more FROM inside", "inside|3"),
        ("SELECT cents FROM (TABLE outside) s", "outside|3"),
        ("SELECT t.cents FROM t, outside", "t|2"),
        ("DELETE FROM outside RETURNING cents", "outside|3"),
    ] {
        let statement = client.prepare(sql).await.unwrap();
        let field = &statement.columns()[0];
        let (table, column) = (field.table_oid().unwrap_or(0), field.column_id().unwrap_or(0));
        assert_eq!(
            ask(&client, &format!("SELECT {table}::regclass, {column}")).await,
            expected,
            "{sql}"
        );
    }
}
