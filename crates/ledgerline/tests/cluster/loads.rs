//! Statements that log far more than `snapshot_log_mb` ahead of their commit (R6).

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use ledgerline_testbed::{Cluster, metric, query, until};

/// The table is many times the cache and the limit, and storage folds with every few megabytes.
const FLAGS: &str =
    "--replicas 0 --storage-nodes 6 --groups 10 --cache-mb 2 --journal-mb 4 --snapshot-log-mb 4";
const SUMMARY: &str = "150000|11250075000";

async fn with_table() -> (Cluster, Client) {
    let cluster = Cluster::up(FLAGS).await;
    let client = cluster.writer().await;
    let create = "CREATE TABLE t AS SELECT i AS id, i AS n, repeat(md5(i::text), 6) AS pad
        FROM generate_series(1, 150000) i";
    query(&client, create).await.unwrap();
    (cluster, client)
}

async fn summary(client: &Client, table: &str) -> String {
    query(client, &format!("SELECT count(*), sum(n) FROM {table}")).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_that_fill_new_trees_end_neither_their_own_snapshots_nor_each_others() {
    let (cluster, client) = with_table().await;
    let copies = [
        "CREATE TABLE copy0 AS TABLE t",
        "CREATE TABLE copy1 (LIKE t); CREATE INDEX ON copy1 (n); INSERT INTO copy1 TABLE t",
        // Long values take another way into the log.
        "CREATE TABLE copy2 AS SELECT n, CASE WHEN n % 300 = 0 THEN repeat(pad, 300) END FROM t",
    ];
    let copy = async |sql| query(&cluster.writer().await, sql).await.expect(sql);
    futures::future::join_all(copies.map(copy)).await;
    for table in ["copy0", "copy1", "copy2"] {
        assert_eq!(summary(&client, table).await, SUMMARY);
    }

    for change in ["ADD PRIMARY KEY (id)", "ALTER n TYPE bigint", "ADD u float DEFAULT random()"] {
        query(&client, &format!("ALTER TABLE t {change}")).await.expect(change);
    }
    assert_eq!(summary(&client, "t").await, SUMMARY);
    let duplicate = query(&client, "INSERT INTO t VALUES (150000)").await.unwrap_err();
    assert_eq!(duplicate.code(), Some(&SqlState::UNIQUE_VIOLATION));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pass_over_a_locked_table_outlives_any_amount_of_other_log() {
    let (cluster, client) = with_table().await;
    let other = cluster.writer().await;
    let schema = "CREATE TABLE churn AS SELECT sha512(i::text::bytea) AS pad FROM generate_series(1, 100000) i;
        CREATE FUNCTION pause(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF id = 1 THEN PERFORM pg_advisory_xact_lock(1); END IF;
            RETURN id;
        END $$";
    query(&client, schema).await.unwrap();
    let point = async |name: &str| cluster.inspect("store-a1").await?[name].as_u64();
    for pass in
        ["ALTER TABLE t ALTER n TYPE bigint USING pause(n)", "CREATE INDEX ON t (pause(id))"]
    {
        query(&other, "SELECT pg_advisory_lock(1)").await.unwrap();
        let end_its_snapshot = async {
            let is_paused = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            until("the pass has begun", async || {
                (query(&other, is_paused).await.unwrap() == "1").then_some(())
            })
            .await;
            let mut begun = None;
            until("the floor has passed its start", async || {
                query(&other, "UPDATE churn SET pad = sha512(pad)").await.unwrap();
                begun = begun.or(point("durable").await);
                point("floor").await.filter(|&floor| begun.is_some_and(|begun| floor > begun))
            })
            .await;
            query(&other, "SELECT pg_advisory_unlock(1)").await.unwrap();
        };
        tokio::join!(query(&client, pass), end_its_snapshot).0.expect(pass);
    }
    assert_eq!(summary(&client, "t").await, SUMMARY);
}

#[tokio::test(flavor = "multi_thread")]
async fn loads_that_are_dropped_or_rolled_back_give_their_disk_back_beside_an_old_snapshot() {
    let (cluster, client) = with_table().await;
    let report = cluster.writer().await;
    query(&report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t LIMIT 1").await.unwrap();
    let status = cluster.until_healthy().await;
    let stored = async |name| metric(status.node("store-a1"), name).await;
    let flushed = async || stored(r#"storage_written_bytes_total{by="flush"}"#).await;
    let fill =
        "CREATE TABLE copy AS SELECT sha512(i::text::bytea) FROM generate_series(1, 1000000) i";
    for ending in ["DROP TABLE copy; COMMIT", "ROLLBACK"] {
        let before = flushed().await;
        query(&client, &format!("BEGIN; {fill}; {ending}")).await.unwrap();
        until("the disk is given back", async || {
            query(&client, "UPDATE t SET pad = md5(pad) WHERE id <= 20000").await.unwrap();
            (flushed().await > before && stored("storage_live_bytes").await < 45e6).then_some(())
        })
        .await;
    }
    match query(&report, "SELECT count(*), sum(n) FROM t WHERE length(pad) > 32").await {
        Ok(summary) => assert_eq!(summary, SUMMARY),
        Err(error) => assert_eq!(error.code(), Some(&SqlState::SNAPSHOT_TOO_OLD)),
    }
}
