//! What the commands that give a node or its disk up check for themselves.

use ledgerline_testbed::{Cluster, Signal, complaint, http, ledgerline, until};

/// As on a fleet of machines, where no file has the nodes' process ids.
async fn complaint_from_afar(cluster: &Cluster, arguments: &str) -> String {
    complaint(ledgerline(arguments).arg("--config").arg(cluster.dir.join("cluster.toml"))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_paused_or_waits_in_its_start_is_not_taken_for_stopped() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 4 --replicas 0").await;
    let metrics = format!("{}metrics", cluster.status().await.node("store-a1").http);
    cluster.signal("store-a1", Signal::STOP);
    let mut refusals = vec![
        complaint(&mut cluster.command("declare-lost store-a1")).await,
        complaint_from_afar(&cluster, "declare-lost store-a1").await,
    ];

    // Without the metadata store it gets no further than serving its metrics.
    cluster.kill(&cluster.names(|node| node.pid.is_some()).await).await;
    cluster.start(&["store-a1"]).await;
    until("it has begun", async || (http(&metrics, &[]).await.0 == 200).then_some(())).await;
    refusals.push(complaint_from_afar(&cluster, "declare-lost store-a1").await);
    refusals.push(complaint_from_afar(&cluster, "rebuild-metadata").await);
    for refusal in refusals {
        assert!(refusal.contains("store-a1 is running"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_is_given_up_on_old_metadata() {
    let cluster = Cluster::up("--storage-nodes 9 --groups 6 --replicas 0").await;
    cluster.run("drain store-a3").await;
    cluster.kill(&["meta"]).await;
    cluster.back_up("meta").await;
    cluster.start(&["meta"]).await;
    cluster.until_healthy().await;
    cluster.run("drain --cancel store-a3").await;
    cluster.run("drain store-a1").await;
    cluster.kill(&["meta", "store-a1"]).await;
    cluster.restore("meta").await;
    cluster.start(&["meta"]).await;
    cluster.until_status("it is noticed", |it| it.complaints().contains("is an old copy")).await;

    for command in ["remove store-a3", "drain store-a3", "declare-lost store-a1", "adopt store-a1"]
    {
        let refusal = complaint(&mut cluster.command(command)).await;
        assert!(refusal.contains("is an old copy"), "{command}: {refusal}");
    }
    assert!(cluster.status().await.node("store-a3").pid.is_some());
}
