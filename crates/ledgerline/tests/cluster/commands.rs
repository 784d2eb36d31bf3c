//! Commands whose surroundings fail them.

use std::process::Stdio;

use crate::harness::{Cluster, Site, ledgerline, succeed};

const SMALL: &str = "--storage-nodes 6 --replicas 0 --groups 8";

#[tokio::test]
async fn commands_finish_although_nobody_reads_their_output() {
    let cluster = Cluster::up(SMALL).await;
    for command in ["up --detach", "bench --riders 100 -T 1 -c 1", "verify", "status", "down"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut child = cluster.command(command);
        child.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).stderr(writer);
        let status = child.status().await.unwrap();
        assert!(status.success(), "{command}: {status}");
    }
}

#[tokio::test]
async fn a_cluster_whose_nodes_cannot_be_listed_is_not_called_stopped() {
    let site = Site::reserve().await;
    let status = format!("status --etcd http://127.0.0.1:{} --insecure", site.spare_port(0));
    let said = succeed(&mut ledgerline(&status)).await;
    assert!(said.contains("commits may be going on"), "{said}");
    assert!(!said.contains("stopped") && !said.contains("no writer"), "{said}");
}
