//! Connections move between event loops as the load changes.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;

use crate::node::{Node, until};
use crate::raw::query;

#[tokio::test]
async fn a_load_spreads_over_the_loops_and_is_packed_again_with_every_reply_delivered() {
    let node = Node::writer_with(|config| config.threads = 4);
    let mut idle = node.raw().await;
    let spread = AtomicBool::new(false);
    let busy = (0..8).map(async |_| {
        let mut client = node.raw().await;
        while !spread.load(Relaxed) {
            client.send(&query("SELECT 1").repeat(200)).await;
            for _ in 0..200 {
                assert_eq!(client.replies().await, "T, (1), SELECT 1, ready I");
            }
        }
        client
    });
    let watch = async {
        until(async || node.server.stats().loops_in_use > 1).await;
        spread.store(true, Relaxed);
    };
    let (mut clients, ()) = tokio::join!(join_all(busy), watch);

    until(async || node.server.stats().loops_in_use == 1).await;
    for client in clients.iter_mut().chain([&mut idle]) {
        assert_eq!(client.query("SELECT 2").await, "T, (2), SELECT 1, ready I");
    }
}
