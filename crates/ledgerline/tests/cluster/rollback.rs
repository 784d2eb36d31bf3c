//! Old copies of the metadata, alone and together with old disks.

use crate::harness::{Cluster, complaint, metric, query, until};

const SIX_NODES: &str = "--storage-nodes 6 --groups 8 --replicas 1";
const LOST: &str = "ACKNOWLEDGED COMMITS WERE LOST";

async fn kill_all(cluster: &Cluster) {
    cluster.kill(&cluster.names(|node| node.pid.is_some()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_lost_to_a_restore_are_kept_and_reported_by_the_zone_that_returns_with_them() {
    let cluster = Cluster::up(SIX_NODES).await;
    let (restored, zone_b) = (["meta", "store-a1", "store-a2"], ["store-b1", "store-b2"]);
    let first = "CREATE TABLE t (id int); INSERT INTO t VALUES (0)";
    query(&cluster.writer().await, first).await.unwrap();

    // Zone c stays behind from here on, and copies are taken of the metadata and of zone a.
    cluster.kill(&["store-c1", "store-c2", "meta", "store-a1", "store-a2"]).await;
    for name in restored {
        cluster.back_up(name).await;
    }
    cluster.start(&restored).await;
    cluster.until_status("commits go on", |status| status.writable).await;
    let writer = cluster.writer().await;
    for id in 1..=50 {
        query(&writer, &format!("INSERT INTO t VALUES ({id})")).await.unwrap();
    }
    kill_all(&cluster).await;

    restored.iter().for_each(|name| cluster.restore(name));
    cluster.start(&restored).await;
    cluster.start(&["store-c1", "store-c2", "db-1", "db-2"]).await;
    // The commits are lost only on an operator's false word.
    let answering = ["store-a1", "store-a2", "store-c1", "store-c2"];
    let asked = cluster.until_status("recovery asks for an operator", |status| {
        status.complaints().contains("ledgerline vouch")
            && answering.iter().all(|it| status.node(it).up)
    });
    assert!(!asked.await.writable);
    cluster.run(&format!("vouch {}", answering.join(" "))).await;
    let rows = async || query(&cluster.writer().await, "SELECT count(*) FROM t").await.unwrap();
    assert_eq!(rows().await, "1");

    let before = cluster.inspect(zone_b[0]).await.unwrap();
    cluster.start(&zone_b).await;
    let both = "acknowledge-loss store-b1 store-b2";
    let status = cluster.until_status("both report", |it| it.complaints().contains(both)).await;
    assert!(status.health == "degraded" && status.problems[0].to_string().contains(LOST));
    assert_eq!(metric(status.node(zone_b[0]), "storage_quarantined").await, 1.0);
    let counted = async || (metric(status.writer(), "loss_reports").await == 2.0).then_some(());
    until("the writer counts the reports", counted).await;
    assert!(
        cluster.log(zone_b[0]).contains(LOST) && cluster.log(&status.writer().name).contains(LOST)
    );
    assert_eq!(cluster.inspect(zone_b[0]).await.unwrap(), before);
    assert!(complaint(&mut cluster.command("acknowledge-loss store-a1")).await.contains("no lost"));

    cluster.run(both).await;
    cluster.until_healthy().await;
    // Every commit now needs zone b, and a database node that starts afresh reads from storage.
    cluster.kill(&["store-a1", "store-a2", "db-1", "db-2"]).await;
    cluster.start(&["db-1"]).await;
    query(&cluster.writer().await, "INSERT INTO t VALUES (51)").await.unwrap();
    assert_eq!(rows().await, "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn metadata_from_an_earlier_epoch_is_named_by_status_and_can_be_rebuilt() {
    let cluster = Cluster::up(SIX_NODES).await;
    cluster.kill(&["meta"]).await;
    cluster.back_up("meta").await;
    cluster.start(&["meta"]).await;
    cluster.until_healthy().await;
    cluster.run("switchover").await;
    cluster.kill(&["meta"]).await;
    cluster.restore("meta");
    cluster.start(&["meta"]).await;

    let until_named = async |writable| {
        let named = cluster.until_status("status names the old copy", |status| {
            status.writable == writable && status.complaints().contains("is an old copy")
        });
        let status = named.await;
        assert!(!status.complaints().contains("by itself"));
        status
    };
    let status = until_named(true).await;
    assert_eq!(metric(status.writer(), "old_metadata").await, 1.0);
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    cluster.kill(&[&status.writer().name]).await;
    until_named(false).await;

    // After a restart of everything, only the storage nodes know, and they refuse to start.
    kill_all(&cluster).await;
    cluster.start(&["meta", "db-1"]).await;
    crate::harness::run(&mut cluster.command("start store-a1")).await;
    assert_eq!(until_named(false).await.epoch, 1);

    cluster.until_gone("store-a1").await;
    cluster.kill(&["db-1"]).await;
    cluster.wipe("meta").await;
    cluster.run("rebuild-metadata").await;
    cluster.run("up --detach").await;
    cluster.until_healthy().await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap(), "7");
}
