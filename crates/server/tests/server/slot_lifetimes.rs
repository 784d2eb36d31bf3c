//! When a slot must go on serving its consumer, and when it must refuse to.

use ledgerline_value::PgLsn;

use crate::node::{Node, ask, until, until_answer};
use crate::raw::{Raw, message, query};

const COPY_SLOT: &str = "pg_16394_sync_16385_7301234567890123456";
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

async fn create_and_drop(node: &Node, slot: &str) -> Raw {
    let mut worker = consumer(node).await;
    let create = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL test_decoding");
    for command in [create, format!("DROP_REPLICATION_SLOT {slot} WAIT")] {
        let replies = worker.query(&command).await;
        assert!(replies.ends_with("_REPLICATION_SLOT, ready I"), "{command}: {replies}");
    }
    worker
}

#[tokio::test]
async fn a_first_copy_that_never_heard_of_its_slots_drop_goes_on_after_a_failover() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE t (id int)").await;
    drop(create_and_drop(&node, COPY_SLOT).await);
    assert_eq!(ask(&client, "SELECT count(*) FROM pg_replication_slots").await, "0");
    ask(&client, "INSERT INTO t VALUES (7)").await;

    let node = node.successor(ledgerline_server::engine_config(64 << 20));
    let client = node.client().await;
    let mut stream = start(&node, COPY_SLOT, "0/0").await.unwrap();
    while !stream.next().await.unwrap().1.ends_with(b"id[integer]:7") {}
    assert_eq!(ask(&client, "SELECT slot_name FROM pg_replication_slots").await, COPY_SLOT);
}

#[tokio::test]
async fn a_dropped_slot_is_gone_unless_a_first_copy_may_still_need_it() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE t (note text)").await;
    drop(create_and_drop(&node, "plain").await);
    create_and_drop(&node, COPY_SLOT).await.send(&message(b'X', &[])).await;
    until(async || {
        let before = ask(&client, "SELECT pg_current_wal_lsn()").await;
        ask(&client, "INSERT INTO t VALUES (repeat('x', 2000))").await;
        ask(&client, &format!("SELECT pg_current_wal_lsn() - '{before}' < 2000")).await == "t"
    })
    .await;
    for slot in ["plain", COPY_SLOT] {
        assert_eq!(start(&node, slot, "0/0").await.err().unwrap(), "ERROR 42704");
    }
}

#[tokio::test]
async fn dropped_slots_of_first_copies_take_no_name_and_no_place() {
    let node = Node::writer();
    node.client().await;
    for table in (0..70).chain([69]) {
        create_and_drop(&node, &format!("pg_1_sync_{table}_1")).await;
    }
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

/// Crosses short and long commits that share batches with a consumer that restarts after each.
#[tokio::test]
async fn a_consumer_that_restarts_from_a_commits_position_plus_its_length_skips_nothing() {
    const CLIENTS: usize = 8;
    const COMMITS: usize = 6;
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE t (note text); CREATE PUBLICATION p FOR TABLE t").await;
    ask(&client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await;
    let write = async |number: usize| {
        let client = node.client().await;
        for length in (0..COMMITS).map(|commit| (number * commit).pow(2) % 90 * (commit % 2)) {
            ask(&client, &format!("INSERT INTO t VALUES (repeat('x', {length}))")).await;
        }
    };
    futures::future::join_all((0..CLIENTS).map(write)).await;
    ask(&client, "INSERT INTO t VALUES (repeat('x', 99) || 'last')").await;

    let (mut position, mut rows, mut has_ended) = (0_u64, 0, false);
    while !has_ended {
        until_answer(&client, "SELECT active FROM pg_replication_slots", "f").await;
        let from = format!("{} (proto_version '1', publication_names 'p')", PgLsn(position + 26));
        let mut stream = start(&node, "s", &from).await.unwrap();
        loop {
            let (_, frame) = stream.next().await.unwrap();
            match (frame[0], frame.get(25)) {
                (b'w', Some(b'I')) => (rows, has_ended) = (rows + 1, frame.ends_with(b"last")),
                (b'w', Some(b'C')) => {
                    let end = u64::from_be_bytes(frame[1..9].try_into().unwrap());
                    assert!(end >= position + 64, "{end} follows {position}");
                    position = end;
                    break;
                }
                _ => {}
            }
        }
    }
    assert_eq!(rows, CLIENTS * COMMITS + 1);
}
