//! What a deferred trigger's `STABLE` function sees. The tests expect PostgreSQL 15's answers.

use crate::node::Node;

async fn replies(query: &str) -> String {
    let schema = "CREATE TABLE entry (amount int);
        CREATE FUNCTION balanced() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
            IF sum(amount) <> 0 FROM entry THEN RAISE 'unbalanced'; END IF; RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON entry INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION balanced()";
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    node.raw().await.query(query).await
}

#[tokio::test]
async fn it_sees_the_writes_of_a_transaction_block() {
    let replies = replies("BEGIN; INSERT INTO entry VALUES (5); COMMIT").await;
    assert!(replies.contains("P0001"), "{replies}");
}

/// Known bug W673.
#[tokio::test]
#[should_panic(expected = "P0001")]
async fn it_does_not_see_the_writes_of_a_statement_that_commits_by_itself() {
    let replies = replies("INSERT INTO entry VALUES (5)").await;
    assert!(!replies.contains("ERROR"), "{replies}");
}
