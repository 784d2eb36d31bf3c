//! A child's parent is looked for as the row is written.

use crate::node::Node;

async fn replies(query: &str) -> String {
    let schema = "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
        CREATE TABLE child (parent int REFERENCES parent DEFERRABLE);
        CREATE FUNCTION remove() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN SET CONSTRAINTS ALL DEFERRED; DELETE FROM parent; RETURN NULL; END';
        CREATE TRIGGER remove AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION remove()";
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    node.raw().await.query(query).await
}

#[tokio::test]
async fn a_child_whose_parent_a_trigger_removes_is_not_committed() {
    let replies = replies("BEGIN; INSERT INTO child VALUES (1), (1); COMMIT").await;
    assert!(replies.contains("23503"), "{replies}");
}

/// PostgreSQL 15 gives `23503`.
#[tokio::test]
async fn the_insert_itself_succeeds_if_a_trigger_removes_a_later_rows_parent() {
    let replies = replies("BEGIN; INSERT INTO child VALUES (1), (1)").await;
    assert!(replies.contains("INSERT 0 2"), "{replies}");
}
