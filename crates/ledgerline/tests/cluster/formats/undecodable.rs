//! What a node does with a message that it cannot read.

use std::sync::Arc;

use ledgerline_host::{Link, real};
use ledgerline_protocol::codec::{self, Message};
use ledgerline_testbed::{Cluster, metric, until};
use serde::Serialize;

#[derive(Serialize)]
enum OfALaterBuild {
    Unheard,
}

impl Message for OfALaterBuild {}

#[tokio::test(flavor = "multi_thread")]
async fn every_role_counts_the_frames_that_do_not_decode_and_logs_only_the_first() {
    const FRAMES: usize = 20;
    let cluster = Cluster::up("--no-tls --storage-nodes 6 --groups 2 --replicas 0").await;
    let status = cluster.until_healthy().await;
    let network = real::host(None).network;
    for name in ["db-1", "store-a1", "meta"] {
        let node = status.node(name);
        assert_eq!(metric(node, "undecodable_frames_total").await, 0.0);
        let link = network.dial(&node.address, Arc::new(|_: &Link, _| {}));
        for _ in 0..FRAMES {
            assert!(link.send(codec::encode(&OfALaterBuild::Unheard)));
        }
        let counted = async || metric(node, "undecodable_frames_total").await == FRAMES as f64;
        until("the frames are counted", async || counted().await.then_some(())).await;
        let logged =
            async || Some(cluster.log(name).matches("does not decode").count()).filter(|&n| n > 0);
        assert_eq!(until("one is logged", logged).await, 1);
    }
    cluster.until_healthy().await;
}
