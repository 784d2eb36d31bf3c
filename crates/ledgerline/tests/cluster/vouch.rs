//! Which start of a node an operator's word is for.

use ledgerline_testbed::{Cluster, Signal, complaint, query};

const ZONES_A_AND_B: [&str; 4] = ["store-a1", "store-a2", "store-b1", "store-b2"];

/// Its metadata is rebuilt, so that it opens without zone c only on an operator's word.
async fn stopped_cluster_with_unproven_disks() -> Cluster {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    cluster.run("down").await;
    cluster.wipe("meta").await;
    cluster.run("rebuild-metadata").await;
    cluster.run("down").await;
    cluster
}

async fn opens_with_no_further_word(cluster: &Cluster) {
    cluster.start(&["db-1"]).await;
    cluster.until_status("the volume opens", |status| status.writable).await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_word_for_nodes_that_are_still_starting_is_for_that_start() {
    let cluster = stopped_cluster_with_unproven_disks().await;
    // Without the metadata store they cannot register before they are paused.
    cluster.start_together(&ZONES_A_AND_B).await;
    ZONES_A_AND_B.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    cluster.start(&["meta"]).await;
    let wake = async {
        // Each of these looks waits for the paused nodes as long as one of the command's does.
        for _ in 0..4 {
            assert!(!cluster.status().await.node("store-a1").up);
        }
        ZONES_A_AND_B.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    };
    let vouch = format!("vouch {}", ZONES_A_AND_B.join(" "));
    tokio::join!(cluster.run(&vouch), wake);
    opens_with_no_further_word(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_word_for_a_stopped_node_is_refused_and_counts_for_the_others() {
    let cluster = stopped_cluster_with_unproven_disks().await;
    cluster.start(&["meta"]).await;
    cluster.start_together(&ZONES_A_AND_B).await;
    let vouch = format!("vouch store-c1 {}", ZONES_A_AND_B.join(" "));
    let refusal = complaint(&mut cluster.command(&vouch)).await;
    assert!(refusal.contains("start store-c1 first"), "{refusal}");
    opens_with_no_further_word(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_offers_declare_lost_for_one_dead_disk_and_that_needs_no_other_word() {
    let cluster = stopped_cluster_with_unproven_disks().await;
    cluster.start(&["meta"]).await;
    cluster.start_together(&[&ZONES_A_AND_B[..], &["store-c1", "db-1"]].concat()).await;
    let offers = |it: &ledgerline_testbed::Status| it.complaints().contains("declare-lost NAME");
    cluster.until_status("it offers declare-lost", offers).await;
    cluster.run("declare-lost store-c2").await;
    std::fs::remove_dir_all(cluster.data("store-c2")).unwrap();
    cluster.start(&["store-c2"]).await;
    cluster.until_status("the volume opens", |status| status.writable).await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap(), "7");
}
