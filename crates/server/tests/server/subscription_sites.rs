//! A subscription follows its cluster through one change of site after another.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use ledgerline_log::site::{Site, SiteId};

use crate::node::{Node, ask, until};
use crate::subscriptions::{pair, subscribe};

#[tokio::test]
async fn new_keys_are_recorded_by_a_worker_that_is_not_restarted() {
    let table = "CREATE TABLE t (id int PRIMARY KEY)";
    let ([source, _], [theirs, _]) = pair(table).await;
    let keys = Arc::new(AtomicU64::new(1));
    let current = keys.clone();
    let site = Site::new(move || SiteId { keys: current.load(SeqCst), metadata: 1 });
    let node = Node::writer_with(|config| config.site = site);
    let ours = node.client().await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    ask(&ours, table).await;
    subscribe(&ours, &source.dsn(), "").await;

    let elsewhere = Site::new(|| SiteId { keys: 2, metadata: 2 });
    let moved = Node::start(node.volume.replica(), node.volume.clone(), |it| it.site = elsewhere);
    let there = moved.client().await;
    let restored = async || ask(&there, "SELECT restored FROM pg_stat_subscription_stats").await;
    until(async || restored().await == "t").await;
    keys.store(2, SeqCst);
    until(async || restored().await == "f").await;
}
