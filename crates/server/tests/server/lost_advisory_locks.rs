//! A client learns that a failover has freed its advisory lock without having to ask.

use crate::node::{Node, until_answer};
use crate::raw::query;

#[tokio::test]
async fn a_failover_ends_the_silent_holders_of_advisory_locks_and_their_waiters() {
    let node = Node::writer();
    let (mut bystander, watcher, mut ended) = (node.raw().await, node.client().await, Vec::new());
    bystander.query("SELECT pg_advisory_lock(9), pg_advisory_unlock(9)").await;
    for (lock, next) in [
        ("SELECT pg_advisory_lock(1)", None),
        ("SELECT pg_advisory_lock_shared(2)", Some("SELECT pg_sleep(1000)")),
        ("BEGIN; SELECT pg_advisory_xact_lock(3)", None),
        ("", Some("SELECT pg_advisory_lock(1)")),
    ] {
        let mut raw = node.raw().await;
        raw.query(lock).await;
        raw.send(&next.map(query).unwrap_or_default()).await;
        ended.push(raw);
    }
    until_answer(&watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid > 0", "1")
        .await;
    node.volume.promote(&node.replica().engine);
    for mut raw in ended {
        let replies = raw.replies().await;
        assert!(replies.ends_with("FATAL 57P01, closed"), "{replies}");
    }
    assert_eq!(bystander.query("").await, "I, in_hot_standby=on, ready I");
}
