//! What a stream of DDL may cost the other sessions.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_engine::Isolation;
use ledgerline_sql::session::SharedState;

use crate::node::{Node, ask, until, until_answer};
use crate::raw::query;

#[tokio::test]
async fn a_session_that_is_slow_to_run_again_gets_the_catalog_that_it_waited_for() {
    let writer = Node::writer();
    let admin = writer.client().await;
    let replica = SharedState::new(writer.volume.replica(), 10);
    let read = async || {
        let mut txn = replica.engine.connect(0).begin(Isolation::ReadCommitted);
        replica.catalogs.newest(&mut txn).await.unwrap()
    };
    writer.volume.hold_reads(true);
    let (mut loader, mut waiter) = (pin!(read()), pin!(read()));
    assert!(loader.as_mut().now_or_never().is_none() && waiter.as_mut().now_or_never().is_none());
    writer.volume.hold_reads(false);
    let loaded = loader.await;
    for number in 0..10 {
        ask(&admin, &format!("CREATE TABLE t{number} ()")).await;
        read().await;
    }
    assert!(Arc::ptr_eq(&waiter.await, &loaded), "it queued again, and read the catalog anew");
}

#[tokio::test]
async fn ddl_leaves_the_event_loop_of_short_statements_before_it_begins() {
    let node = Node::writer();
    let (mut migration, holder) = (node.raw().await, node.client().await);
    ask(&holder, "CREATE TABLE t ()").await;
    ask(&holder, "BEGIN; LOCK t").await;
    migration.send(&query("DROP TABLE t")).await;
    until_answer(&holder, "SELECT count(*) FROM pg_locks WHERE NOT granted", "1").await;
    assert!(node.server.slow_tasks() > 0);
    ask(&holder, "COMMIT").await;
    assert_eq!(migration.replies().await, "DROP TABLE, ready I");
}

#[tokio::test]
async fn an_ended_sessions_temporary_objects_are_dropped_away_from_short_statements() {
    let node = Node::writer();
    let (owner, holder) = (node.client().await, node.client().await);
    ask(&owner, "CREATE FUNCTION pg_temp.one() RETURNS int LANGUAGE sql AS 'SELECT 1'").await;
    ask(&owner, "CREATE TABLE t (a int DEFAULT pg_temp.one())").await;
    ask(&holder, "BEGIN; LOCK t").await;
    drop(owner);
    let sessions = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'";
    until_answer(&node.client().await, sessions, "2").await;
    until(async || node.server.slow_tasks() > 0).await;
    ask(&holder, "COMMIT").await;
    until_answer(&holder, "SELECT count(*) FROM pg_proc WHERE proname = 'one'", "0").await;
}
