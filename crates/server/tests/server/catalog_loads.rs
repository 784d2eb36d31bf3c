//! Sessions that wait for the catalog while DDL goes on.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_engine::Isolation;
use ledgerline_sql::session::SharedState;

use crate::node::{Node, ask};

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
