//! The fleet healing itself, under payments (P1, P2, P6).

use ledgerline_testbed::{Cluster, Signal, Status, complaint, metric, query, succeed, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_zone_a_node_and_the_writer_are_lost_with_their_disks_and_all_is_rebuilt() {
    let cluster = Cluster::up("--storage-nodes 12 --journal-mb 8").await;
    let load = cluster.pay("--riders 200000").await;
    load.until_more(2000).await;
    let writer = cluster.until_healthy().await.writer().name.clone();
    let zone = cluster.storage_in("c").await;
    let disks = [&zone[..], &["store-a1".to_owned()]].concat();
    cluster.kill(&[&disks[..], std::slice::from_ref(&writer)].concat()).await;
    disks.iter().for_each(|name| std::fs::remove_dir_all(cluster.data(name)).unwrap());
    load.until_more(1000).await;
    let on_four = |status: &Status| status.groups.by_copies.get("4") == Some(&400);
    cluster.until_status("every group has four copies", on_four).await;

    // The rebuild has to carry on under another writer.
    cluster.start(&[&writer]).await;
    cluster.start(&disks).await;
    let rebuilding = cluster.until_status("there is a writer", |status| status.writable).await;
    cluster.kill(&[&rebuilding.writer().name]).await;
    cluster.start(&[&rebuilding.writer().name]).await;
    let healed = cluster.until_healthy().await;
    assert_eq!(zone.iter().filter_map(|name| healed.node(name).segments).sum::<u32>(), 800);

    // A new database node has nothing cached, and half of what it can read is the rebuilt zone.
    cluster.kill(&cluster.storage_in("b").await).await;
    cluster.kill(&cluster.names(|node| node.dsn.is_some()).await).await;
    cluster.start(&["db-3"]).await;
    load.until_more(500).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_briefly_away_is_caught_up_and_one_that_stays_away_is_replaced() {
    let cluster = Cluster::up("--replicas 0 --groups 40 --repair-grace-s 3600").await;
    let load = cluster.pay("").await;
    let segments = async || {
        let mut segments = cluster.inspect("store-b1").await?["segments"].take();
        Some(segments.as_array_mut()?.iter_mut().map(|it| it["segment"].take()).collect::<Vec<_>>())
    };
    cluster.kill(&["store-b1"]).await;
    let before = segments().await.unwrap();
    load.until_more(3000).await;
    cluster.start(&["store-b1"]).await;
    cluster.until_healthy().await;
    cluster.kill(&["store-b1"]).await;
    assert_eq!(segments().await.unwrap(), before);

    cluster.kill(&["db-1"]).await;
    cluster.run("up --detach --repair-grace-s 2").await;
    cluster.signal("store-b1", Signal::STOP);
    let replaced = |it: &Status| {
        it.node("store-b1").segments == Some(0) && it.groups.by_copies.get("6") == Some(&40)
    };
    cluster.until_status("the others have its segments", replaced).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_waits_on_an_old_disk_an_empty_one_and_two_copies_that_missed_commits() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 40").await;
    let load = cluster.pay("").await;
    cluster.kill(&["store-b1"]).await;
    cluster.back_up("store-b1").await;
    cluster.start(&["store-b1"]).await;
    cluster.until_healthy().await;
    cluster.kill(&["store-a1", "store-a2"]).await;
    // At this rate, long enough for the marks to be recorded.
    load.until_more(3000).await;

    cluster.kill(&["db-1", "store-b1", "store-c1", "store-c2"]).await;
    cluster.wipe("store-b2").await;
    cluster.restore("store-b1").await;
    cluster.start(&["store-a1", "store-a2", "store-b1", "store-b2", "db-1"]).await;
    let explains = |it: &Status| it.complaints().contains("ecovery waits for 3 of 6 copies");
    cluster.until_status("status says that recovery waits", explains).await;
    load.stands_still().await;

    cluster.start(&["store-c1", "store-c2"]).await;
    load.until_more(500).await;
    cluster.until_healthy().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_outgrows_its_groups_gains_more_while_it_runs() {
    const SUM: &str = "SELECT count(*), sum(get_byte(weight, 7)) FROM ballast";
    let cluster = Cluster::up("--replicas 1 --groups 4 --group-mb 1").await;
    let load = cluster.pay("--riders 2000").await;
    let fill = "CREATE TABLE ballast AS \
                SELECT g, sha512(g::text::bytea) AS weight FROM generate_series(1, 200000) g";
    succeed(cluster.psql().args(["-c", fill])).await;
    let status = cluster.until_healthy().await;
    assert!(status.groups.total >= 16, "{:?}", status.groups);
    let expected = query(&cluster.writer().await, SUM).await.unwrap();

    cluster.kill(&["db-1", "db-2"]).await;
    cluster.run("up --detach").await;
    let status = cluster.until_healthy().await;
    let replica = status.with_role("replica")[0];
    let client = cluster.session(replica).await;
    assert_eq!(until("it reads", async || query(&client, SUM).await.ok()).await, expected);
    assert!(metric(replica, "cache_misses_total").await > 1000.0);
    load.until_more(200).await;
    load.finish().await;
}

/// The other three could be running on with a copy of the metadata (R13).
#[tokio::test(flavor = "multi_thread")]
async fn half_of_six_nodes_take_a_new_one_in_once_a_fourth_is_declared_lost() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 4").await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 1 AS id").await.unwrap();
    cluster.kill(&["store-b1", "store-c1", "store-c2"]).await;
    cluster.run("add storage --zone b").await;
    let is_asked = |status: &Status| status.complaints().contains("ledgerline declare-lost");
    cluster.until_status("repair asks for an operator", is_asked).await;

    let refusal = complaint(&mut cluster.command("declare-lost store-b1 store-a1")).await;
    assert!(refusal.contains("store-a1 is running"), "{refusal}");
    assert!(is_asked(&cluster.status().await));
    cluster.run("declare-lost store-b1").await;
    cluster.until_status("commits go on", |status| status.writable).await;
    let writer = cluster.writer().await;
    query(&writer, "INSERT INTO t VALUES (2)").await.unwrap();
    assert_eq!(query(&writer, "SELECT sum(id) FROM t").await.unwrap(), "3");

    // Its disk has no vote any more, so it starts afresh.
    cluster.start(&["store-b1", "store-c1", "store-c2"]).await;
    cluster.until_healthy().await;
}
