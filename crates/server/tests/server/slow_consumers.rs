//! A stream whose consumer leaves the socket full.

use bytes::Buf;
use ledgerline_value::PgLsn;

use crate::node::{Node, ask, until};
use crate::raw::{Raw, message, query};

#[tokio::test]
async fn each_confirmation_is_heard_while_the_socket_is_full() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE t (note text)").await;
    ask(&client, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')").await;
    for _ in 0..3 {
        ask(&client, "INSERT INTO t VALUES ('small')").await;
    }
    ask(&client, "INSERT INTO t SELECT repeat('x', 1 << 16) FROM generate_series(1, 640)").await;

    let mut consumer =
        Raw::log_in_with(node.server.local_addr(), &[("replication", "database")]).await;
    consumer.send(&query("START_REPLICATION SLOT s LOGICAL 0/0")).await;
    let mut commits = Vec::new();
    while commits.len() < 3 {
        let (_, body) = consumer.next().await.unwrap();
        if body.get(25..).is_some_and(|it| it.starts_with(b"COMMIT")) {
            commits.push((&body[1..]).get_u64());
        }
    }
    let wait = format!("SELECT wait_event FROM pg_stat_activity WHERE pid = {}", consumer.pid());
    until(async || ask(&client, &wait).await == "ClientWrite").await;
    for end in commits {
        consumer
            .send(&message(b'd', &[b"r", &end.to_be_bytes().repeat(4)[..], &[0]].concat()))
            .await;
        let confirmed = "SELECT confirmed_flush_lsn FROM pg_replication_slots";
        until(async || ask(&client, confirmed).await == PgLsn(end).to_string()).await;
    }
}
