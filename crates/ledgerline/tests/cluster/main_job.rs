//! Paying for rides, end to end.

use ledgerline_audit::bench::Report;
use ledgerline_testbed::{Cluster, Node, connect, metric, query, succeed, until, workload};
use tokio::process::Command;

/// Fails unless `check.sql` counts these payments, and finds nothing wrong.
async fn check(cluster: &Cluster, payments: u64) {
    let row = succeed(cluster.psql().arg("-f").arg(workload("check.sql"))).await;
    assert_eq!(row.trim(), format!("{payments}|0|0|0"));
}

fn acknowledged(report: &Report) -> u64 {
    let ledger = report.ledger.as_ref().unwrap();
    assert_eq!(ledger.unknown, 0);
    ledger.acknowledged
}

#[tokio::test(flavor = "multi_thread")]
async fn the_five_workload_files_run_unchanged_through_psql_and_pgbench() {
    let cluster = Cluster::up("").await;
    succeed(cluster.psql().arg("-f").arg(workload("schema.sql"))).await;
    succeed(cluster.psql().args(["-v", "riders=20000", "-f"]).arg(workload("load.sql"))).await;
    let pgbench = async |script, dsn: &str| {
        let mut pgbench = Command::new("pgbench");
        pgbench.args("-n -M prepared -c 8 -t 500 -D riders=20000 -D n=0 -D run=1 -f".split(' '));
        let output = succeed(pgbench.arg(workload(script)).arg(dsn)).await;
        assert!(output.contains("processed: 4000/4000"), "{output}");
    };
    pgbench("pay.pgbench", &cluster.dsn).await;
    // Every 50th call is a repeat.
    check(&cluster, 3920).await;

    let status = cluster.until_healthy().await;
    assert_eq!((status.groups.total, status.groups.by_copies["6"]), (400, 400));
    let replica = status.with_role("replica")[0].dsn.as_ref().unwrap();
    let (client, sql) =
        (connect(replica).await.unwrap(), std::fs::read_to_string(workload("check.sql")).unwrap());
    until("the replica has it all", async || {
        (query(&client, &sql).await.ok()? == "3920|0|0|0").then_some(())
    })
    .await;
    pgbench("lookup.pgbench", replica).await;
}

/// Returns the nodes that have been the writer since the last death. On a busy machine there may be several.
async fn survives_the_death_of_every_process(cluster: &Cluster, flags: &str) -> Vec<Node> {
    let load = cluster.pay(flags).await;
    let nodes = cluster.status().await.nodes;
    let terms = |node: &Node| cluster.log(&node.name).matches("is the writer of epoch").count();
    let mut earlier_terms = Vec::new();
    for _ in 0..2 {
        load.until_more(2000).await;
        cluster.kill(&cluster.names(|_| true).await).await;
        earlier_terms = nodes.iter().map(terms).collect();
        cluster.run("up --detach").await;
    }
    load.until_more(2000).await;
    check(cluster, acknowledged(&load.finish().await)).await;
    let writers = nodes.into_iter().zip(earlier_terms).filter(|(node, then)| terms(node) > *then);
    writers.map(|(node, _)| node).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_payments_survive_the_death_of_every_process() {
    survives_the_death_of_every_process(&Cluster::up("").await, "--pipeline 4 --rate 5000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn that_holds_with_a_cache_a_tenth_of_the_data() {
    // 3.3 million accounts take more than 80 MB.
    let cluster = Cluster::up("--cache-mb 8").await;
    let flags = "--riders 3000000 --pipeline 4 --rate 5000";
    // A replica reads pages too, which says nothing of what the payments and their check have read.
    let mut most_misses: f64 = 0.0;
    for node in &survives_the_death_of_every_process(&cluster, flags).await {
        most_misses = most_misses.max(metric(node, "cache_misses_total").await);
    }
    assert!(most_misses > 5000.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_go_on_without_a_zone() {
    let cluster = Cluster::up("").await;
    let load = cluster.pay("").await;
    let zone =
        cluster.names(|node| node.role == "storage" && node.zone.as_deref() == Some("b")).await;
    cluster.kill(&zone).await;
    load.until_more(2000).await;
    let status = cluster
        .until_status("the loss shows", |it| it.groups.by_copies.get("4") == Some(&400))
        .await;
    assert!(status.writable);
    cluster.start(&zone).await;
    cluster.until_healthy().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_acknowledged_on_three_copies_and_commits_resume_with_a_fourth() {
    // With six nodes, each holds a copy of every group.
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0").await;
    let client = cluster.writer().await;
    query(&client, "CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    let load = cluster.pay("").await;
    cluster.kill(&["store-a1", "store-a2", "store-b1"]).await;
    let insert = tokio::spawn(async move { query(&client, "INSERT INTO t VALUES (1)").await });

    let stalled = |it: &ledgerline_testbed::Status| {
        !it.writable && format!("{:?}", it.problems).contains("store-b1")
    };
    cluster.until_status("status names the missing copies", stalled).await;
    load.stands_still().await;
    if insert.is_finished() {
        insert.await.unwrap().expect_err("acknowledged on three copies");
    }

    cluster.start(&["store-b1"]).await;
    load.until_more(1000).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bench_drives_every_mix_and_fails_when_the_ledger_is_wrong() {
    let cluster = Cluster::up("").await;
    for mix in
        ["--statements --hot none", "--hot one --pipeline 8", "--rate 500 --lookup-rate 500 --lag"]
    {
        let json = cluster
            .run(&format!("bench --riders 5000 -T 2 -c 8 -j 1 --lookup-clients 4 --json - {mix}"))
            .await;
        let report: serde_json::Value = serde_json::from_str(&json).unwrap();
        assert_eq!(report["ledger"]["found"], report["ledger"]["acknowledged"]);
        assert_eq!(report["timeline"].as_array().unwrap().len(), 2);
    }
    query(&cluster.writer().await, "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        .await
        .unwrap();
    let output = ledgerline_testbed::run(&mut cluster.command("bench -T 1 -c 2")).await;
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("ledger DIFFERS"));
}

#[tokio::test(flavor = "multi_thread")]
async fn bench_loads_the_rows_of_history_sql_once_and_checks_what_came_after() {
    let (by_script, by_bench) = (Cluster::up("").await, Cluster::up("").await);
    for file in ["schema.sql", "load.sql", "history.sql"] {
        let size = ["-v", "riders=500", "-v", "rides=6", "-f"];
        succeed(by_script.psql().args(size).arg(workload(file))).await;
    }
    let aged = "--riders 500 --rides 6 --uuid-keys";
    by_bench.run(&format!("bench --seconds 0 {aged}")).await;
    for table in ["accounts", "entries", "(SELECT id, rider, driver, fare, paid_at FROM payments)"]
    {
        let sql = format!("SELECT md5(string_agg(t::text, ',' ORDER BY t::text)) FROM {table} t");
        let digest = async |cluster: &Cluster| succeed(cluster.psql().args(["-c", &sql])).await;
        assert_eq!(digest(&by_script).await, digest(&by_bench).await, "{table}");
    }

    let load = by_bench.pay(aged).await;
    load.until_more(100).await;
    let report = load.finish().await;
    let totals = report.ledger.as_ref().unwrap().totals.unwrap();
    assert_eq!(totals.payments, acknowledged(&report));
    check(&by_bench, 3000 + totals.payments).await;

    let lose_an_entry = "DELETE FROM entries WHERE account = 1 \
                         AND payment = (SELECT max(payment) FROM entries WHERE account = 1)";
    succeed(by_bench.psql().args(["-c", lose_an_entry])).await;
    let row = succeed(by_bench.psql().arg("-f").arg(workload("check-recent.sql"))).await;
    assert_eq!(row.trim(), format!("{}|0|1|1", totals.payments));
}

#[tokio::test(flavor = "multi_thread")]
async fn bench_checks_every_payment_whatever_the_order_of_its_keys() {
    for (keys, other) in [("servers", "random"), ("random", "rising")] {
        let cluster = Cluster::up("").await;
        let aged = format!("--riders 500 --rides 16 --keys {keys}");
        cluster.run(&format!("bench --seconds 0 {aged}")).await;
        let mut paid = 0;
        for _ in 0..2 {
            let load = cluster.pay(&aged).await;
            load.until_more(100).await;
            let report = load.finish().await;
            paid += acknowledged(&report);
            assert_eq!(report.ledger.unwrap().totals.unwrap().payments, paid);
        }
        check(&cluster, 8000 + paid).await;

        let resumed = format!("bench -T 0 --riders 500 --rides 16 --keys {other}");
        assert!(!ledgerline_testbed::run(&mut cluster.command(&resumed)).await.status.success());
        let lose_entries = "DELETE FROM entries WHERE account = 1";
        succeed(cluster.psql().args(["-c", lose_entries])).await;
        let mut again = cluster.command(&format!("bench -T 1 -c 2 {aged}"));
        let output = ledgerline_testbed::run(&mut again).await;
        assert!(String::from_utf8_lossy(&output.stdout).contains("ledger DIFFERS"));
    }
}
