//! A cancel or a timeout fails the work that it was meant for, as an ordinary error.

use std::time::Duration;

use crate::node::{Node, ask};
use crate::raw::{message, run, sync};

#[tokio::test]
async fn a_cancel_of_an_expression_after_a_routines_commit_keeps_the_connection() {
    let node = Node::writer();
    let objects = "CREATE TABLE t (); CREATE PROCEDURE p(text) LANGUAGE plpgsql AS 'BEGIN END'";
    ask(&node.client().await, objects).await;
    let slow = "pg_cancel_backend(pg_backend_pid())::text || pg_sleep(1000)::text";
    for step in ["v := SLOW", "IF SLOW = '' THEN END IF", "RAISE NOTICE '%', SLOW", "CALL p(SLOW)"]
    {
        let step = step.replace("SLOW", slow);
        let routine = format!(
            "DO $$ DECLARE v text; BEGIN INSERT INTO t DEFAULT VALUES; COMMIT; {step}; END $$"
        );
        assert_eq!(node.raw().await.query(&routine).await, "ERROR 57014, ready I", "{step}");
    }
}

#[tokio::test]
async fn a_cancel_of_a_long_computation_after_a_routines_commit_keeps_the_connection() {
    let node = Node::writer();
    let routine = "DO $$ DECLARE v bool; BEGIN CREATE TABLE t (); COMMIT;
        FOR i IN 1..100000 LOOP END LOOP; v := pg_cancel_backend(pg_backend_pid()); LOOP END LOOP; END $$";
    assert_eq!(node.raw().await.query(routine).await, "ERROR 57014, ready I");
}

/// On a slow machine the routine may itself time out, and that attempt then shows nothing.
#[tokio::test]
async fn the_timeout_of_a_routine_that_has_succeeded_strikes_nothing_later() {
    let node = Node::writer();
    ask(&node.client().await, "CREATE TABLE t ()").await;
    let routine = "DO $$ BEGIN INSERT INTO t DEFAULT VALUES; SET statement_timeout = 0; COMMIT;
        PERFORM pg_sleep(0.31); END $$";
    for (next, expected) in
        [(run("SELECT 1"), "1, 2, (1), SELECT 1, ready I"), (Vec::new(), "ready I")]
    {
        let mut raw = node.raw().await;
        raw.query("SET statement_timeout = 300").await;
        raw.send(&[run(routine), message(b'H', &[])].concat()).await;
        if raw.reply().await == "1" && raw.reply().await == "2" && raw.reply().await == "DO" {
            tokio::time::sleep(Duration::from_millis(300)).await;
            let replies = raw.exchange(&[next, sync()]).await;
            assert_eq!(replies, expected);
        }
    }
}
