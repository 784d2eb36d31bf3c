//! What a deferred trigger's `STABLE` function sees. PostgreSQL 15 agrees unless a comment says otherwise.

use crate::node::Node;

async fn replies(query: &str) -> String {
    replies_after("", query).await
}

async fn replies_after(more_schema: &str, query: &str) -> String {
    let schema = "CREATE TABLE entry (amount int);
        CREATE FUNCTION balanced() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
            IF sum(amount) <> 0 FROM entry THEN RAISE 'unbalanced'; END IF; RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON entry INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION balanced()";
    let node = Node::writer();
    node.client().await.batch_execute(&format!("{schema}; {more_schema}")).await.unwrap();
    node.raw().await.query(query).await
}

#[tokio::test]
async fn it_sees_the_writes_of_a_transaction_block() {
    let replies = replies("BEGIN; INSERT INTO entry VALUES (5); COMMIT").await;
    assert!(replies.contains("P0001"), "{replies}");
}

/// PostgreSQL 15 gives no error.
#[tokio::test]
async fn it_sees_the_writes_of_a_statement_that_commits_by_itself() {
    let replies = replies("INSERT INTO entry VALUES (5)").await;
    assert!(replies.contains("P0001"), "{replies}");
}

/// PostgreSQL's plan calls the function, which makes the row visible. Ledgerline's does not call it.
#[tokio::test]
async fn it_sees_the_writes_of_a_statement_that_may_call_a_volatile_function() {
    let schema = "CREATE TABLE one AS SELECT 1 AS id; CREATE TABLE empty (id int); ANALYZE one, empty;
        CREATE FUNCTION f(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN PERFORM 1; RETURN true; END'";
    let query = "WITH x AS (INSERT INTO entry VALUES (5)) SELECT FROM one, empty WHERE f(one.id)";
    let replies = replies_after(schema, query).await;
    assert!(replies.contains("P0001"), "{replies}");
}

/// PostgreSQL 15 gives no error.
#[tokio::test]
async fn it_sees_the_writes_of_an_earlier_deferred_trigger() {
    let schema = "CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO entry VALUES (1); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER add_fee AFTER INSERT ON entry INITIALLY DEFERRED
            FOR EACH ROW WHEN (NEW.amount = 0) EXECUTE FUNCTION add_fee()";
    let replies = replies_after(schema, "BEGIN; INSERT INTO entry VALUES (0); COMMIT").await;
    assert!(replies.contains("P0001"), "{replies}");
}
