//! Farepath, streamed under load and through failovers.

use std::collections::BTreeSet;
use std::process::Stdio;

use ledgerline_testbed::{Cluster, Postgres, connect, metric, query, succeed, until, workload};
use tokio::process::Command;

use super::{assert_same_rows, subscribe, until_caught_up, until_true};

#[tokio::test(flavor = "multi_thread")]
async fn a_subscriber_and_pg_recvlogical_miss_no_payment_through_failovers() {
    let cluster = Cluster::up("--replicas 1").await;
    let postgres = Postgres::start(&cluster.site).await;
    let subscriber = connect(&postgres.dsn).await.unwrap();
    let [schema, check] =
        ["schema.sql", "check.sql"].map(|it| std::fs::read_to_string(workload(it)).unwrap());
    query(&subscriber, &schema).await.unwrap();

    // Both slots are made, and the first copy is taken, while payments flow.
    let load = cluster.pay("--riders 2000 --rate 300").await;
    let writer = cluster.writer().await;
    query(&writer, "CREATE PUBLICATION p FOR ALL TABLES").await.unwrap();
    subscribe(&subscriber, &cluster, "").await;
    let file = cluster.dir.join("changes.txt");
    let recvlogical = || {
        let mut command = Command::new("pg_recvlogical");
        command.args(["-d", &cluster.dsn, "--slot", "lines"]).kill_on_drop(true);
        command
    };
    succeed(recvlogical().arg("--create-slot")).await;
    let earlier = query(&writer, "SELECT id FROM payments").await.unwrap();
    let mut receiver = recvlogical();
    receiver.args(["--start", "-s", "1", "-F", "1", "-f"]).arg(&file).stderr(Stdio::null());
    let _receiver = receiver.spawn().unwrap();

    let keep_checking = async {
        let checker = connect(&postgres.dsn).await.unwrap();
        loop {
            let verdict = query(&checker, &check).await.unwrap();
            assert!(verdict.ends_with("|0|0|0"), "the subscriber's ledger is broken: {verdict}");
        }
    };
    let stream_more = async || {
        load.until_more(300).await;
        let paid = load.acknowledged();
        until_true(&subscriber, &format!("SELECT count(*) >= {paid} FROM payments")).await;
        // pg_recvlogical gives up if its server goes away while it is still connecting.
        until_true(&cluster.writer().await, "SELECT count(*) = 2 FROM pg_stat_replication").await;
    };
    let fail_over = async {
        stream_more().await;
        cluster.run("switchover").await;
        stream_more().await;
        cluster.kill(&[&cluster.until_healthy().await.writer().name]).await;
        stream_more().await;
    };
    tokio::select! { () = keep_checking => {}, () = fail_over => {} }
    load.finish().await;

    let writer = cluster.writer().await;
    until_caught_up(&writer).await;
    assert_same_rows(&writer, &subscriber, &["accounts", "payments", "entries", "fares"]).await;
    let lines = std::fs::read_to_string(&file).unwrap();
    let inserts = lines
        .lines()
        .filter_map(|it| it.strip_prefix("table public.payments: INSERT: id[bigint]:"));
    let heard: BTreeSet<_> =
        inserts.filter_map(|it| it.split(' ').next()).chain(earlier.lines()).collect();
    let all = query(&writer, "SELECT id FROM payments").await.unwrap();
    assert!(heard == all.lines().collect(), "pg_recvlogical has other payments than the ledger");

    let status = cluster.status().await;
    let is_free = async || (metric(status.writer(), "slot_held_bytes").await == 0.0).then_some(());
    until("the slots hold nothing back", is_free).await;
}
