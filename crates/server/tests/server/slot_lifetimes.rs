//! When a slot must go on serving its consumer, and when it must refuse to.

use crate::node::{Node, ask};
use crate::raw::{Raw, query};

const CREATE: &str = "SELECT pg_create_logical_replication_slot('s', 'test_decoding')";

async fn consumer(node: &Node) -> Raw {
    Raw::log_in_with(node.server.local_addr(), &[("replication", "database")]).await
}

/// Returns the stream, or the error that refuses it.
async fn start(node: &Node, slot: &str, position: &str) -> Result<Raw, String> {
    let mut stream = consumer(node).await;
    stream.send(&query(&format!("START_REPLICATION SLOT {slot} LOGICAL {position}"))).await;
    let reply = stream.reply().await;
    if reply == "W" { Ok(stream) } else { Err(reply) }
}

#[tokio::test]
async fn a_start_that_was_ahead_is_still_refused_once_the_volume_has_passed_it() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE t (note text)").await;
    ask(&client, CREATE).await;
    let foreign = ask(&client, "SELECT pg_current_wal_lsn() + 100000").await;
    assert_eq!(start(&node, "s", &foreign).await.err().unwrap(), "ERROR 55000");
    ask(&client, "INSERT INTO t VALUES (repeat('x', 200000))").await;

    let node = node.successor(ledgerline_server::engine_config(64 << 20));
    let own = ask(&node.client().await, "SELECT pg_current_wal_lsn()").await;
    assert_eq!(start(&node, "s", &foreign).await.err().unwrap(), "ERROR 55000");
    start(&node, "s", &own).await.unwrap();
}
