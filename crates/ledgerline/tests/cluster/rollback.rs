//! Old copies of the metadata, alone and together with old disks.

use std::time::Duration;

use ledgerline_testbed::{Cluster, Signal, complaint, metric, query, until};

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

    for name in &restored {
        cluster.restore(name).await;
    }
    cluster.start(&restored).await;
    cluster.start(&["store-c1", "store-c2", "db-1", "db-2"]).await;
    // The commits are lost only on an operator's false word.
    let answering = ["store-a1", "store-a2", "store-c1", "store-c2"];
    let asked = cluster.until_status("recovery asks for an operator", |status| {
        status.complaints().contains("ledgerline vouch")
            && answering.iter().all(|it| status.node(it).up)
    });
    let asked = asked.await;
    assert!(!asked.writable && asked.complaints().contains("Otherwise it needs an operator"));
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
    cluster.restore("meta").await;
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
    ledgerline_testbed::run(&mut cluster.command("start store-a1")).await;
    assert_eq!(until_named(false).await.epoch, 1);

    cluster.until_gone("store-a1").await;
    cluster.kill(&["db-1"]).await;
    cluster.wipe("meta").await;
    cluster.run("rebuild-metadata").await;
    cluster.run("up --detach").await;
    cluster.until_healthy().await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_waits_for_a_metadata_store_that_is_slow_to_answer() {
    let cluster = Cluster::up(SIX_NODES).await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    cluster.kill(&cluster.names(|node| node.name != "meta").await).await;
    cluster.wipe("meta").await;
    cluster.start(&["meta"]).await;
    cluster.signal("meta", Signal::STOP);
    let wake = async {
        // This is longer than the command's look at the cluster and its first call together.
        tokio::time::sleep(Duration::from_secs(4)).await;
        cluster.signal("meta", Signal::CONT);
    };
    tokio::join!(cluster.run("rebuild-metadata"), wake);
    cluster.run("up --detach").await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_from_different_moments_open_only_on_an_operators_word_and_say_so_for_good() {
    const TORN: &str = "TRANSACTIONS MAY BE HALF APPLIED";
    let cluster = Cluster::up("--storage-nodes 9 --groups 40 --replicas 1").await;
    let fill = "CREATE TABLE t AS SELECT 0 AS n, repeat('x', 500) FROM generate_series(1, 3000)";
    query(&cluster.writer().await, fill).await.unwrap();
    assert!(complaint(&mut cluster.command("accept-tear 1/1")).await.contains("not waiting"));

    // All folders but one are from before the updates, and that one has only some of the groups.
    let storage = cluster.names(|node| node.name.starts_with("store-")).await;
    let old = Vec::from_iter(storage.iter().filter(|name| *name != "store-a1"));
    kill_all(&cluster).await;
    for name in &old {
        cluster.back_up(name).await;
    }
    cluster.run("up --detach").await;
    cluster.until_healthy().await;
    // Without zone b it must take both commits, and the second tells it that the first is durable.
    let zone_b = cluster.storage_in("b").await;
    cluster.kill(&zone_b).await;
    for _ in 0..2 {
        query(&cluster.writer().await, "UPDATE t SET n = n + 1").await.unwrap();
    }
    kill_all(&cluster).await;
    for name in &old {
        cluster.restore(name).await;
    }
    std::fs::remove_dir_all(cluster.data("meta")).unwrap();
    cluster.run("rebuild-metadata").await;
    // While zone b is away, recovery cannot do without the newer folder's report.
    let first = Vec::from_iter(storage.iter().filter(|name| !zone_b.contains(name)).cloned());
    cluster.start(&first).await;
    cluster.run(&format!("vouch {}", first.join(" "))).await;
    cluster.start(&["db-1"]).await;
    let waits = "The disks that answer are old";
    let status = cluster.until_status("it waits", |it| it.complaints().contains(waits)).await;
    assert!(!status.complaints().contains("accept-tear"));
    cluster.start(&zone_b).await;

    let offer = "`ledgerline accept-tear ";
    let status = cluster.until_status("the way on", |it| it.complaints().contains(offer)).await;
    let complaints = status.complaints();
    assert!(!status.writable && !complaints.contains("by itself"));
    assert!(complaints.contains("rebuild it again, with that node in `--lost`"), "{complaints}");
    let at = complaints.split_once(offer).and_then(|(_, rest)| rest.split_once('`')).unwrap().0;
    cluster.run(&format!("accept-tear {at}")).await;
    let summary = "SELECT count(*) || ' ' || count(DISTINCT n) FROM t";
    assert_eq!(query(&cluster.writer().await, summary).await.unwrap(), "3000 2");

    kill_all(&cluster).await;
    cluster.run("up --detach").await;
    cluster.until_status("the warning", |it| it.writable && it.complaints().contains(TORN)).await;
}
