//! A load into a new table is large enough to spill, and no statement that began before it sees its rows.

use tokio_postgres::Client;

use crate::node::{Node, code};
use crate::raw::{message, query};

const LOAD: &str = "INSERT INTO t SELECT generate_series(1, 20000)";

/// In an open transaction that has created `t`, with one row.
async fn with_new_table(node: &Node, function: &str) -> Client {
    let client = node.client().await;
    let setup = format!(
        "BEGIN;
         CREATE TABLE t (id int PRIMARY KEY, v int, w int);
         INSERT INTO t VALUES (0, 1, 0);
         CREATE FUNCTION count_rows() RETURNS bigint STABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN (SELECT count(*) FROM t); END';
         CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN {function}; RETURN 1; END'"
    );
    client.batch_execute(&setup).await.unwrap();
    client
}

#[tokio::test]
async fn a_query_of_one_row_does_not_see_what_its_function_loads() {
    for reader in ["(SELECT count(*) FROM t)", "count_rows()"] {
        let node = Node::writer();
        let client = with_new_table(&node, LOAD).await;
        let row = client.query_one(&format!("SELECT f(), {reader}"), &[]).await.unwrap();
        assert_eq!(row.get::<_, i64>(1), 1, "{reader}");
    }
}

#[tokio::test]
async fn a_stable_function_does_not_see_what_a_function_that_it_calls_loads() {
    let node = Node::writer();
    let client = with_new_table(&node, LOAD).await;
    let check = "
        CREATE FUNCTION load_and_count() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'DECLARE n int := f(); BEGIN RETURN (SELECT count(*) FROM t); END';
        DO 'DECLARE n bigint := load_and_count(); BEGIN ASSERT n = 1, n::text; END'";
    client.batch_execute(check).await.unwrap();
}

#[tokio::test]
async fn a_stable_function_does_not_see_what_its_expression_loads() {
    let node = Node::writer();
    let client = with_new_table(&node, LOAD).await;
    let check = "DO 'DECLARE n bigint := f() * count_rows(); BEGIN ASSERT n = 1, n::text; END'";
    client.batch_execute(check).await.unwrap();
}

#[tokio::test]
async fn an_expression_outside_a_query_does_not_see_what_its_function_loads() {
    for statement in [
        "DO 'DECLARE n bigint; BEGIN n := f() * count_rows(); ASSERT n = 1, n::text; END'",
        "CREATE PROCEDURE p(a int, n bigint) LANGUAGE plpgsql AS 'BEGIN ASSERT n = 1, n::text; END';
         CALL p(f(), count_rows())",
        "PREPARE q(int, bigint) AS SELECT 1 / ($2 = 1)::int; EXECUTE q(f(), count_rows())",
    ] {
        let node = Node::writer();
        with_new_table(&node, LOAD).await.batch_execute(statement).await.unwrap();
    }
}

#[tokio::test]
async fn a_stable_trigger_does_not_see_the_rows_that_its_statement_has_loaded() {
    let mut copy = vec![query("COPY t FROM STDIN")];
    copy.extend((1..=20_000).map(|id| message(b'd', format!("{id}\n").as_bytes())));
    copy.push(message(b'c', &[]));
    let loads = [(vec![query(LOAD)], "INSERT 0 20000"), (copy, "G, COPY 20000")];
    for (when, each) in [("BEFORE", "ROW"), ("AFTER", "ROW"), ("AFTER", "STATEMENT")] {
        for (load, reply) in &loads {
            let node = Node::writer();
            let mut raw = node.raw().await;
            let setup = format!(
                "BEGIN;
                 CREATE TABLE t (id int PRIMARY KEY);
                 CREATE FUNCTION sees_none() RETURNS trigger STABLE LANGUAGE plpgsql
                     AS 'BEGIN ASSERT NOT EXISTS (SELECT FROM t WHERE id = 1); RETURN NEW; END';
                 CREATE TRIGGER g {when} INSERT ON t FOR EACH {each} EXECUTE FUNCTION sees_none()"
            );
            assert!(!raw.query(&setup).await.contains("ERROR"));
            assert_eq!(raw.exchange(load).await, format!("{reply}, ready T"), "{when} {each}");
        }
    }
}

#[tokio::test]
async fn a_check_does_not_see_the_rows_that_its_statement_has_loaded() {
    let node = Node::writer();
    let client = with_new_table(&node, "NULL").await;
    client.batch_execute("ALTER TABLE t ADD CHECK (count_rows() = 1)").await.unwrap();
    client.batch_execute(LOAD).await.unwrap();
}

#[tokio::test]
async fn an_update_notices_that_its_function_changed_the_row_before_a_load() {
    let node = Node::writer();
    let client = with_new_table(&node, &format!("UPDATE t SET v = 2 WHERE id = 0; {LOAD}")).await;
    assert_eq!(code(client.batch_execute("UPDATE t SET w = f() WHERE id = 0").await), "27000");
}

#[tokio::test]
async fn a_function_that_is_called_by_itself_loads_more_than_fits_in_memory() {
    let node = Node::writer();
    let load = "INSERT INTO t SELECT generate_series(1, 400000)";
    let client = with_new_table(&node, load).await;
    node.engine.memory().set_limit(16 << 20);
    client.batch_execute("SELECT f()").await.unwrap();
}
