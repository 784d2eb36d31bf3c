//! An upsert through a `security_barrier` view cannot reach a row that the view hides.

use crate::node::{Node, ask, code};

#[tokio::test]
async fn an_upsert_neither_reads_nor_changes_a_hidden_row() {
    let plain = "CREATE TABLE t (id int PRIMARY KEY, tenant text, secret int)";
    let partitioned = format!(
        "{plain} PARTITION BY RANGE (id); CREATE TABLE p (secret int, tenant text, id int NOT NULL);
         ALTER TABLE t ATTACH PARTITION p DEFAULT"
    );
    let views = [
        "CREATE VIEW v WITH (security_barrier) AS SELECT * FROM t WHERE tenant = 'a'",
        "CREATE VIEW v WITH (security_barrier) AS SELECT * FROM t WHERE EXISTS (SELECT WHERE tenant = 'a')",
        "CREATE VIEW u AS SELECT * FROM t WHERE tenant = 'a'; CREATE VIEW v WITH (security_barrier) AS TABLE u",
        "CREATE VIEW u WITH (security_barrier) AS SELECT * FROM t WHERE tenant = 'a'; CREATE VIEW v AS TABLE u",
    ];
    let upsert = |id: i32, rest: &str| {
        format!(
            "INSERT INTO v VALUES ({id}, 'a', 0) ON CONFLICT (id) DO UPDATE SET tenant = 'a' {rest}"
        )
    };
    for table in [plain, &partitioned] {
        for view in views {
            let node = Node::writer();
            let client = node.client().await;
            let rows = "INSERT INTO t VALUES (1, 'a', 7), (2, 'b', 8), (3, NULL, 8)";
            ask(&client, &format!("{table}; {view}; {rows}")).await;
            assert_eq!(ask(&client, &upsert(1, "RETURNING secret")).await, "7");
            for sql in [upsert(2, "RETURNING secret"), upsert(3, "WHERE 1 / (v.secret - 8) = 0")] {
                assert_eq!(code(client.batch_execute(&sql).await), "55000", "{view}: {sql}");
            }
        }
    }
}
