//! If the query of an assignment to an element gives no row, PostgreSQL 15 sets the whole variable to null.

use crate::node::Node;

#[tokio::test]
async fn an_element_is_not_assigned_from_no_row() {
    let node = Node::writer();
    let schema = "CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1, 7), (2, NULL)";
    node.client().await.batch_execute(schema).await.unwrap();
    let mut raw = node.raw().await;
    for (assignment, answer) in [
        ("a[1] := n FROM t WHERE id = 3", "ERROR 0A000"),
        ("a[1] := generate_series(1, 0)", "ERROR 0A000"),
        ("a[abs(1)] := n FROM t WHERE id = 3", "ERROR 0A000"),
        ("j['k'] := to_jsonb(n) FROM t WHERE id = 3", "ERROR 0A000"),
        ("a[1] := n FROM t WHERE id = 1", "({7,2} {})"),
        ("a[abs(1)] := n FROM t WHERE id = 1", "({7,2} {})"),
        ("a[1] := n FROM t WHERE id = 2", "({NULL,2} {})"),
        ("a[abs(1)] := n FROM t WHERE id = 2", "({NULL,2} {})"),
        ("a[abs(1)] := max(n) FROM t WHERE id = 3", "({NULL,2} {})"),
        ("a[abs(1)] := n, id FROM t WHERE id = 1", "ERROR 42601"),
        ("a[abs(1)] := n FROM t", "ERROR 21000"),
        ("a[1] := (SELECT n FROM t WHERE id = 3)", "({NULL,2} {})"),
        ("a[abs(1)] := (SELECT n FROM t WHERE id = 3)", "({NULL,2} {})"),
        ("a[1] := NULL", "({NULL,2} {})"),
        ("a := ARRAY[n] FROM t WHERE id = 3", "( {})"),
    ] {
        let sql = format!(
            "CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$
            DECLARE a int[] := '{{1,2}}'; j jsonb := '{{}}';
            BEGIN {assignment}; RETURN concat(a, ' ', j); END $$; SELECT f()"
        );
        let replies = raw.query(&sql).await;
        assert!(replies.contains(answer), "{assignment}: {replies}");
    }
}
