//! A stable function reads its caller's snapshot, though an index has been made since.

use crate::node::{Node, ask};

#[tokio::test]
async fn a_stable_function_does_without_an_index_that_its_snapshot_lacks() {
    let partitioned = "PARTITION BY LIST (n); CREATE TABLE leaf PARTITION OF t DEFAULT";
    for layout in ["", partitioned] {
        for body in [
            "sql AS 'SELECT count(*) FROM t WHERE n = 1'",
            "sql AS 'SELECT 2 * (count(*) - 1) FROM (SELECT 1 n) one LEFT JOIN t USING (n)'",
            "plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t WHERE n = 1); END'",
            "plpgsql AS $$ DECLARE c int; BEGIN
                EXECUTE 'SELECT count(*) FROM t WHERE n = 1' INTO c; RETURN c; END $$",
        ] {
            let node = Node::writer();
            let (reader, owner) = (node.client().await, node.client().await);
            let rows = "INSERT INTO t SELECT generate_series(1, 999) UNION ALL SELECT 1";
            let function = "CREATE FUNCTION ones() RETURNS bigint STABLE LANGUAGE";
            ask(&owner, &format!("CREATE TABLE t (n int) {layout}; {rows}; {function} {body}"))
                .await;
            ask(&reader, "BEGIN; DECLARE c CURSOR FOR SELECT ones() FROM generate_series(1, 2)")
                .await;
            ask(&owner, "DELETE FROM t WHERE n = 1; CREATE UNIQUE INDEX ON t (n)").await;
            for _ in 0..2 {
                assert_eq!(ask(&owner, "SELECT ones()").await, "0");
                assert_eq!(ask(&reader, "FETCH c").await, "2", "{layout}: {body}");
                assert_eq!(ask(&reader, "SELECT ones()").await, "0");
            }
        }
    }
}
