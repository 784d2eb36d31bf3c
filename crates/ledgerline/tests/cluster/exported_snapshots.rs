//! Snapshots that one session exports and others import, as `pg_dump -j` does.

use std::process::Stdio;

use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed, until};
use tokio::process::Command;
use tokio_postgres::Client;

const REPEATABLE: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";

/// The rows, or the SQLSTATE.
async fn answer(client: &Client, sql: &str) -> String {
    query(client, sql).await.unwrap_or_else(|error| error.code().expect(sql).code().to_owned())
}

/// Each step is a session, its SQL and PostgreSQL's answer. `ID` is the last identifier exported.
const STORY: &[(usize, &str, &str)] = &[
    (2, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)", ""),
    (2, "CREATE TABLE other (a int); INSERT INTO other VALUES (7)", ""),
    // The importer sees neither later commits nor the exporter's own writes, even once it has ended.
    (0, "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (3, 0)", ""),
    (2, "UPDATE t SET v = 1 WHERE id = 1", ""),
    (0, "SELECT pg_export_snapshot()", "ID"),
    (1, "CREATE TABLE later (); SELECT sum(v), count(*) FROM t", "1|2"),
    (1, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'ID'", ""),
    (0, "COMMIT", ""),
    (1, "SELECT sum(v), count(*) FROM t", "0|2"),
    (1, "SELECT count(*) FROM pg_class WHERE relname = 'later'", "0"),
    (1, "UPDATE t SET v = 5 WHERE id = 2; SELECT sum(v) FROM t", "5"),
    (1, "SAVEPOINT s; UPDATE t SET v = 5 WHERE id = 1", "40001"),
    (1, "ROLLBACK TO s; SELECT sum(v) FROM t", "5"),
    (1, "SELECT pg_export_snapshot()", "25001"),
    (1, "ROLLBACK", ""),
    (1, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'ID'", "22023"),
    (1, "ROLLBACK", ""),
    // At READ COMMITTED it is the snapshot of one statement.
    (0, "BEGIN; SELECT pg_export_snapshot()", "ID"),
    (2, "DELETE FROM t WHERE id = 3", ""),
    (0, "SELECT count(*) FROM t", "2"),
    (
        1,
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'ID'; SELECT count(*) FROM t",
        "3",
    ),
    (1, "SET TRANSACTION SNAPSHOT 'ID'", "25001"),
    (1, "ROLLBACK; BEGIN; SET TRANSACTION SNAPSHOT 'ID'", "0A000"),
    (1, "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SET TRANSACTION SNAPSHOT 'ID'", "0A000"),
    (
        1,
        "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; SET TRANSACTION SNAPSHOT 'ID'",
        "25001",
    ),
    (1, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'x'", "22023"),
    (1, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'ID'", ""),
    (1, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "25001"),
    (0, "ROLLBACK", ""),
    (1, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'ID'", "22023"),
    // Write skew is caught from the snapshot on, and not from the import.
    (0, "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT pg_export_snapshot()", "ID"),
    (2, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT a FROM other; UPDATE t SET v = 9; COMMIT", "7"),
    (1, "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SET TRANSACTION SNAPSHOT 'ID'", ""),
    (1, "SELECT sum(v) FROM t; UPDATE other SET a = 0; COMMIT", "40001"),
    (
        0,
        "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; SELECT pg_export_snapshot()",
        "ID",
    ),
    (1, "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SET TRANSACTION SNAPSHOT 'ID'", "0A000"),
];

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_are_shared_and_refused_as_in_postgresql() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start(&cluster.site).await;
    for dsn in [&postgres.dsn, &cluster.dsn] {
        let open = async || connect(dsn).await.unwrap();
        let (sessions, mut id) = ([open().await, open().await, open().await], String::new());
        for &(session, sql, expected) in STORY {
            let answer = answer(&sessions[session], &sql.replace("'ID'", &format!("'{id}'"))).await;
            match expected {
                "ID" => id = answer,
                _ => assert_eq!(answer, expected, "{sql} at {dsn}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_is_of_one_node_and_of_one_term() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    let status = cluster.until_healthy().await;
    let (writer, replica) = (status.writer(), status.with_role("replica")[0]);
    let export = async |node| {
        let client = cluster.session(node).await;
        let sql = "ROLLBACK; BEGIN; SELECT pg_export_snapshot()";
        let id = until("the node answers", async || query(&client, sql).await.ok()).await;
        (client, format!("ROLLBACK; {REPEATABLE}; SET TRANSACTION SNAPSHOT '{id}'"))
    };
    let is_refused = async |node, import: &str| {
        let client = until("it takes logins", async || connect(dsn_of(node)).await.ok()).await;
        let settled = async || Some(answer(&client, import).await).filter(|it| it != "57P03");
        assert_eq!(until("the node answers", settled).await, "22023");
    };
    let ((_first, of_writer), (_second, of_replica)) =
        (export(writer).await, export(replica).await);
    is_refused(replica, &of_writer).await;
    let importer = cluster.session(writer).await;
    query(&importer, &of_writer).await.unwrap();

    cluster.run("switchover").await;
    cluster.until_healthy().await;
    assert!(query(&importer, "SELECT count(*) FROM pg_class").await.is_err());
    is_refused(writer, &of_writer).await;
    is_refused(replica, &of_replica).await;
}

fn dsn_of(node: &ledgerline_testbed::Node) -> &str {
    node.dsn.as_deref().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parallel_dump_under_load_balances_on_the_writer_and_on_a_replica() {
    const BOOKS: &str = "SELECT count(*) > 0, sum(delta) = ALL (ARRAY[
        (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
        (SELECT sum(bbalance) FROM pgbench_branches)]) FROM pgbench_history";
    // The cache is so small that the snapshot's pages must come from storage.
    let flags = "--replicas 1 --storage-nodes 6 --groups 10 --cache-mb 4 --journal-mb 4";
    let cluster = Cluster::up(flags).await;
    let postgres = Postgres::start(&cluster.site).await;
    succeed(Command::new("pgbench").args(["-iq", "-s", "2", &cluster.dsn])).await;
    let mut load = Command::new("pgbench");
    load.args(["-n", "-c", "4", "-T", "300", &cluster.dsn]).stdout(Stdio::null());
    let _load = load.kill_on_drop(true).spawn().unwrap();

    let status = cluster.until_healthy().await;
    for (node, name) in
        [(status.writer(), "of_writer"), (status.with_role("replica")[0], "of_replica")]
    {
        let client = cluster.session(node).await;
        until("it has payments", async || (answer(&client, BOOKS).await == "t|t").then_some(()))
            .await;
        let folder = cluster.site.path(name);
        succeed(Command::new("pg_dump").args(["-Fd", "-j4", dsn_of(node), "-f"]).arg(&folder))
            .await;
        let copy = postgres.create_database(name).await;
        succeed(Command::new("pg_restore").args(["-j4", "-d", &copy]).arg(&folder)).await;
        assert_eq!(answer(&connect(&copy).await.unwrap(), BOOKS).await, "t|t", "{name}");
    }
}
