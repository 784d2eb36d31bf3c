//! What replicas promise (P4), under payments.

use std::time::Duration;

use ledgerline_testbed::{
    Cluster, Signal, Status, complaint, http, metric, query, until, workload,
};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

const COUNT: &str = "SELECT count(*) FROM payments";
/// Past the second after which a replica refuses.
const LONG_PAUSE: Duration = Duration::from_millis(1500);

/// Tries again for as long as the replica refuses, as it may on a busy machine.
async fn read(client: &Client, sql: &str) -> String {
    let attempt = async || match query(client, sql).await {
        Err(error) if error.code() == Some(&SqlState::CANNOT_CONNECT_NOW) => None,
        outcome => Some(outcome.unwrap()),
    };
    until("the replica answers", attempt).await
}

/// Begins a transaction with `sql`. A refusal fails its block, so each attempt begins afresh.
async fn take_snapshot(client: &Client, sql: &str) -> String {
    read(client, &format!("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; {sql}")).await
}

/// The number of payments in one snapshot, which must balance.
async fn audit(client: &Client) -> u64 {
    let row = read(client, &std::fs::read_to_string(workload("check.sql")).unwrap()).await;
    row.strip_suffix("|0|0|0").unwrap_or_else(|| panic!("check.sql gave {row}")).parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn fifteen_replicas_come_and_go_under_load_and_nothing_is_copied() {
    let cluster = Cluster::up("--replicas 0 --groups 40 --threads 1").await;
    let load = cluster.pay("--riders 2000 --rate 300").await;
    for _ in 0..15 {
        cluster.run("add replica").await;
    }
    assert!(complaint(&mut cluster.command("add replica")).await.contains("15"));
    let status = cluster.until_healthy().await;
    assert_eq!(status.with_role("replica").len(), 15);

    let writer = cluster.writer().await;
    for node in status.with_role("replica") {
        let replica = cluster.session(node).await;
        let paid: u64 = read(&writer, COUNT).await.parse().unwrap();
        let position = read(&writer, "SHOW ledgerline.lsn").await;
        read(&replica, &format!("SET ledgerline.min_lsn = '{position}'")).await;
        assert!(audit(&replica).await >= paid);
        let write = async || {
            let error = query(&replica, "DELETE FROM payments").await.unwrap_err();
            error.code().cloned().filter(|code| *code != SqlState::CANNOT_CONNECT_NOW)
        };
        assert_eq!(until("it answers", write).await, SqlState::READ_ONLY_SQL_TRANSACTION);
        assert!(!cluster.data(&node.name).exists());
    }
    for node in status.with_role("replica") {
        cluster.run(&format!("remove {}", node.name)).await;
    }
    assert!(cluster.until_healthy().await.with_role("replica").is_empty());
    load.until_more(100).await;
    load.finish().await;
}

/// So small that an old snapshot's pages must come from storage, which folds every second or two.
const FORGETFUL: &str = "--replicas 1 --storage-nodes 6 --groups 10 --cache-mb 2 --journal-mb 4";

#[tokio::test(flavor = "multi_thread")]
async fn a_long_report_keeps_its_snapshot_while_storage_folds_and_the_writer_changes() {
    let cluster = Cluster::up(&FORGETFUL.replace("--replicas 1", "--replicas 2")).await;
    let load = cluster.pay("--riders 100000 --rate 3000 --pipeline 4").await;
    let status = cluster.until_healthy().await;
    let [reporter, successor] = status.with_role("replica")[..] else { panic!("two replicas") };
    let report = cluster.session(reporter).await;
    read(&report, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    let paid = audit(&report).await;

    load.until_more(10_000).await;
    assert_eq!(audit(&report).await, paid);
    cluster.run(&format!("switchover --to {}", successor.name)).await;
    load.until_more(10_000).await;
    let misses = metric(reporter, "cache_misses_total").await;
    assert_eq!(audit(&report).await, paid);
    assert!(metric(reporter, "cache_misses_total").await > misses);
    read(&report, "COMMIT").await;
    assert!(audit(&report).await > paid);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_imported_snapshot_holds_the_floor_after_its_exporter_has_gone() {
    let cluster = Cluster::up(FORGETFUL).await;
    let load = cluster.pay("--riders 100000 --rate 3000 --pipeline 4").await;
    let status = cluster.until_healthy().await;
    for node in [status.writer(), status.with_role("replica")[0]] {
        let (exporter, importer) = (cluster.session(node).await, cluster.session(node).await);
        read(&exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        let id = read(&exporter, "SELECT pg_export_snapshot()").await;
        let paid = audit(&exporter).await;
        load.until_more(500).await;
        read(&importer, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        read(&importer, &format!("SET TRANSACTION SNAPSHOT '{id}'")).await;
        read(&exporter, "COMMIT").await;
        load.until_more(10_000).await;
        assert_eq!(audit(&importer).await, paid);
        read(&importer, "COMMIT").await;
    }
    until_the_floor_passes(&cluster).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_replica_holds_back_neither_commits_nor_garbage_collection() {
    let cluster = Cluster::up(FORGETFUL).await;
    let load = cluster.pay("--riders 100000").await;
    let status = cluster.until_healthy().await;
    let replica = status.with_role("replica")[0];
    let report = cluster.session(replica).await;
    read(&report, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    let paid = audit(&report).await;

    cluster.signal(&replica.name, Signal::STOP);
    load.until_more(2000).await;
    until_the_floor_passes(&cluster).await;
    cluster.signal(&replica.name, Signal::CONT);
    cluster.until_healthy().await;

    // Its old snapshot is whole, or is refused; it never shows a newer page.
    match query(&report, &std::fs::read_to_string(workload("check.sql")).unwrap()).await {
        Ok(row) => assert_eq!(row, format!("{paid}|0|0|0")),
        Err(error) => assert_eq!(error.code(), Some(&SqlState::SNAPSHOT_TOO_OLD), "{error:?}"),
    }
    read(&report, "ROLLBACK").await;
    assert!(audit(&report).await > paid);
    load.finish().await;
}

/// Waits until storage's floor has passed what is durable now.
async fn until_the_floor_passes(cluster: &Cluster) {
    let point = async |name: &str| cluster.inspect("store-a1").await?[name].as_u64();
    let durable = until("the disk can be read", async || point("durable").await).await;
    until("the floor passes it", async || point("floor").await.filter(|&it| it > durable)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_read_committed_transaction_holds_back_no_garbage_collection() {
    let cluster = Cluster::up(FORGETFUL).await;
    let load = cluster.pay("--riders 100000 --rate 3000").await;
    let status = cluster.until_healthy().await;
    let idlers = [cluster.writer().await, cluster.session(status.with_role("replica")[0]).await];
    for idler in &idlers {
        read(idler, "BEGIN").await;
        audit(idler).await;
    }
    until_the_floor_passes(&cluster).await;
    for idler in &idlers {
        audit(idler).await;
    }
    load.finish().await;
}

/// About 14 MB that do not compress.
const LARGE_TABLE: &str = "CREATE FUNCTION noise() RETURNS bytea LANGUAGE sql AS $$
        SELECT sha512(random()::text::bytea) || sha512(random()::text::bytea)
            || sha512(random()::text::bytea) || sha512(random()::text::bytea) $$;
    CREATE TABLE t (id int PRIMARY KEY, v int, pad bytea);
    INSERT INTO t SELECT i, 0, noise() FROM generate_series(1, 50000) i";
const REWRITE: &str = "UPDATE t SET v = v + 1, pad = noise()";

#[tokio::test(flavor = "multi_thread")]
async fn an_old_snapshot_is_shown_and_then_ended_and_never_sees_a_newer_page() {
    let cluster = Cluster::up(&format!("{FORGETFUL} --snapshot-log-mb 8")).await;
    let writer = cluster.writer().await;
    read(&writer, LARGE_TABLE).await;
    let status = cluster.until_healthy().await;
    let replica = status.with_role("replica")[0];
    let reports = [cluster.session(replica).await, cluster.writer().await];
    until("the replica has the rows", async || {
        query(&reports[0], "SELECT count(*) FROM t").await.ok().filter(|rows| rows == "50000")
    })
    .await;
    // A new writer keeps all the log until it has heard from the replicas.
    until("the floor rises", async || {
        read(&writer, "UPDATE t SET pad = noise() WHERE id = 1").await;
        cluster.inspect("store-a1").await?["floor"].as_u64().filter(|&floor| floor > 0)
    })
    .await;
    for report in &reports {
        assert_eq!(take_snapshot(report, "SELECT max(v) FROM t").await, "0");
    }

    // A quarter of the table is within the limit, however often it is rewritten.
    let megabytes = async |name| metric(status.writer(), name).await / f64::from(1 << 20);
    until("far more than the limit has been logged", async || {
        read(&writer, &format!("{REWRITE} WHERE id <= 12000")).await;
        let held = until("storage has heard that it may fold that", async || {
            Some(megabytes("oldest_snapshot_held_bytes").await).filter(|&held| held < 5.0)
        });
        (held.await > 2.0 && megabytes("oldest_snapshot_log_bytes").await > 40.0).then_some(())
    })
    .await;
    let is_shown = |status: &Status| status.complaints().contains("holds back");
    cluster.until_status("the snapshot is shown", is_shown).await;
    for report in &reports {
        assert_eq!(read(report, "SELECT max(v), count(pad) FROM t").await, "0|50000");
    }

    for report in &reports {
        let error = until("the snapshot is ended", async || {
            read(&writer, REWRITE).await;
            query(report, "SELECT max(v) FROM t").await.map(|newest| assert_eq!(newest, "0")).err()
        });
        assert_eq!(error.await.code(), Some(&SqlState::SNAPSHOT_TOO_OLD));
    }
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_is_ended_although_no_one_writer_logs_as_much_as_the_limit() {
    let cluster =
        Cluster::up("--replicas 2 --storage-nodes 6 --groups 8 --journal-mb 4 --snapshot-log-mb 8")
            .await;
    read(&cluster.writer().await, LARGE_TABLE).await;
    let status = cluster.until_healthy().await;
    let [reader, other] = status.with_role("replica")[..] else { panic!("two replicas") };
    let report = cluster.session(reader).await;
    until("the replica has the table", async || query(&report, "SELECT max(v) FROM t").await.ok())
        .await;
    take_snapshot(&report, "SELECT max(v) FROM t").await;

    // About 5 MB of log in each term.
    let rewrite = |term| format!("{REWRITE} WHERE id / 16667 = {term} % 3");
    let point = async |name: &str| cluster.inspect("store-a1").await?[name].as_u64();
    let mut after_snapshot = 0;
    for (term, successor) in [other, status.writer()].into_iter().cycle().take(8).enumerate() {
        read(&cluster.writer().await, &rewrite(term)).await;
        if after_snapshot == 0 {
            after_snapshot = until("the disk can be read", async || point("durable").await).await;
        }
        // `status` rightly names the report's snapshot once that holds back much of the limit.
        let is_ours = |it: &serde_json::Value| it.to_string().contains("A snapshot on");
        let is_sound = |status: &Status| status.writable && status.problems.iter().all(is_ours);
        cluster.until_status("nothing else is wrong", is_sound).await;
        cluster.run(&format!("switchover --to {}", successor.name)).await;
    }
    let writer = cluster.writer().await;
    until("the floor passes the snapshot", async || {
        read(&writer, "UPDATE t SET v = v + 1 WHERE id = 1").await;
        point("floor").await.filter(|&floor| floor > after_snapshot)
    })
    .await;
    match query(&report, "SELECT max(v) FROM t").await {
        Ok(rows) => assert_eq!(rows, "0"),
        Err(error) => {
            let refusals = [SqlState::SNAPSHOT_TOO_OLD, SqlState::CANNOT_CONNECT_NOW];
            assert!(error.code().is_some_and(|code| refusals.contains(code)), "{error:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_wakes_from_a_pause_refuses_until_it_has_caught_up() {
    let cluster = Cluster::up("--replicas 1 --groups 40").await;
    let load = cluster.pay("").await;
    let status = cluster.until_healthy().await;
    let (writer, replica) = (status.writer(), status.with_role("replica")[0]);
    let client = cluster.session(replica).await;

    // The statement is waiting in its socket, beside the feed, when it wakes.
    for _ in 0..2 {
        cluster.signal(&replica.name, Signal::STOP);
        load.until_more(200).await;
        let paid = load.acknowledged();
        let wake = async {
            tokio::time::sleep(LONG_PAUSE).await;
            cluster.signal(&replica.name, Signal::CONT);
        };
        let (seen, ()) = tokio::join!(read(&client, COUNT), wake);
        assert!(seen.parse::<u64>().unwrap() >= paid);
    }

    // With no writer to hear from, and no way to take over, it must say how far behind it is.
    let paused = [&writer.name, "meta"];
    paused.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    tokio::time::sleep(LONG_PAUSE).await;
    let error = query(&client, COUNT).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    assert!(error.as_db_error().unwrap().message().contains(" s behind the writer"), "{error:?}");
    assert_eq!(http(&format!("{}replica", replica.http), &[]).await.0, 503);
    paused.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    load.until_more(200).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_never_moves_backwards_through_failovers() {
    let cluster = Cluster::up("--groups 40").await;
    let load = cluster.pay("--riders 2000").await;
    let mut seen = 0;
    for _ in 0..3 {
        let status = cluster.until_healthy().await;
        let client = cluster.session(status.with_role("replica")[0]).await;
        let fail_over = async {
            cluster.kill(&[&status.writer().name]).await;
            load.until_more(500).await;
        };
        let watch = async {
            let position = read(&cluster.writer().await, "SHOW ledgerline.lsn").await;
            read(&client, &format!("SET ledgerline.min_lsn = '{position}'")).await;
            loop {
                let now = audit(&client).await;
                assert!(now >= seen, "{now} payments after {seen}");
                seen = now;
            }
        };
        let mut watch = Box::pin(watch);
        tokio::select! { () = load.until_more(200) => {}, never = &mut watch => never }
        tokio::select! { () = fail_over => {}, never = watch => never }
        cluster.start(&[&status.writer().name]).await;
    }
    assert!(seen > 0);
    load.finish().await;
}
