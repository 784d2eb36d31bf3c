//! What would leave a consumer with other rows than its source has, and no error.

use ledgerline_testbed::{Cluster, Postgres, connect, query, run};
use tokio::process::Command;

use super::until_true;

const SMALL: &str = "--storage-nodes 6 --groups 8 --replicas 0";
const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY)";

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_postgresql_rewrites_after_the_snapshot_is_still_copied() {
    let cluster = Cluster::up(SMALL).await;
    let postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    let (subscriber, blocker) = (cluster.writer().await, cluster.writer().await);
    let source = connect(&postgres.dsn).await.unwrap();
    query(&source, &format!("{TABLE}; INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t"))
        .await
        .unwrap();
    query(&subscriber, TABLE).await.unwrap();
    query(&blocker, "BEGIN; LOCK t IN SHARE MODE").await.unwrap();
    query(
        &subscriber,
        &format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION p", postgres.dsn),
    )
    .await
    .unwrap();
    until_true(&subscriber, "SELECT srsubstate = 'd' FROM pg_subscription_rel").await;
    query(&source, "ALTER TABLE t ALTER id TYPE bigint").await.unwrap();
    query(&blocker, "COMMIT").await.unwrap();
    until_true(&subscriber, "SELECT srsubstate = 'r' FROM pg_subscription_rel").await;
    assert_eq!(query(&subscriber, "TABLE t").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_whose_disks_were_put_back_refuses_a_consumer_that_has_the_undone_commits() {
    let cluster = Cluster::up(SMALL).await;
    let run_to_position = async |sql: &str| {
        let writer = cluster.writer().await;
        query(&writer, sql).await.unwrap();
        query(&writer, "SELECT pg_current_wal_lsn()").await.unwrap()
    };
    run_to_position("SELECT pg_create_logical_replication_slot('s', 'test_decoding')").await;
    let kept = run_to_position(&format!("{TABLE}; INSERT INTO t VALUES (1)")).await;
    let storage = cluster.names(|node| node.role == "storage").await;
    let disks = || storage.iter().map(String::as_str).chain(["meta"]);
    cluster.run("down").await;
    for name in disks() {
        cluster.back_up(name).await;
    }
    cluster.run("up --detach").await;
    let undone = run_to_position("INSERT INTO t SELECT generate_series(10, 9999)").await;
    cluster.run("down").await;
    for name in disks() {
        cluster.restore(name).await;
    }
    cluster.start(&disks().rev().chain(["db-1"]).collect::<Vec<_>>()).await;
    let settled = cluster.until_status("it opens or asks for an operator", |status| {
        let is_asked = status.complaints().contains("ledgerline vouch");
        status.writable || is_asked && storage.iter().all(|it| status.node(it).up)
    });
    if !settled.await.writable {
        cluster.run(&format!("vouch {}", storage.join(" "))).await;
    }
    // Another term takes the volume's position past the consumer's.
    cluster.writer().await;
    cluster.kill(&["db-1"]).await;
    cluster.start(&["db-1"]).await;
    let end = run_to_position("INSERT INTO t VALUES (3)").await;

    let stream_from = async |start: &str| {
        let mut command = Command::new("pg_recvlogical");
        command.args([
            "-d",
            &cluster.dsn,
            "-S",
            "s",
            "--start",
            "-n",
            "-f",
            "-",
            "-I",
            start,
            "-E",
            &end,
        ]);
        let output = run(&mut command).await;
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let printed = stream_from(&undone).await;
    assert!(printed.contains("is not in this volume's history"), "{printed}");
    let printed = stream_from(&kept).await;
    assert!(printed.contains("id[integer]:3"), "{printed}");
}
