//! A session that has moved is the same session, and not a new login.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_testbed::{Cluster, connect, query, until};
use tokio_postgres::{Client, Config};

use super::{Connection, SMALL, gateway_metric};

async fn ask(client: &Client, sql: &str) -> String {
    query(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_keeps_its_pid_and_meets_no_limit_on_logins() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 1")).await;
    let (admin, status) = (cluster.writer().await, cluster.until_healthy().await);
    ask(&admin, "CREATE ROLE teller LOGIN PASSWORD 'secret'").await;
    let mut config: Config = cluster.dsn.parse().unwrap();
    config.user("teller").password("secret");
    let (mut sessions, mut others, mut pids) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..4 {
        sessions.push(Connection::open(&config).await.unwrap().client);
        others.push(cluster.session(status.with_role("replica")[0]).await);
    }
    for session in sessions.iter().chain(&others) {
        pids.push(ask(session, "SELECT pg_backend_pid()").await);
    }
    assert_eq!(std::collections::BTreeSet::from_iter(&pids).len(), pids.len(), "{pids:?}");

    let limits = "ALTER ROLE teller VALID UNTIL '2001-01-01' CONNECTION LIMIT 1; \
                  ALTER DATABASE ledgerline CONNECTION LIMIT 1";
    ask(&admin, limits).await;
    for is_crash in [false, false, true] {
        if is_crash {
            cluster.kill(&[&cluster.until_healthy().await.writer().name]).await;
            cluster.until_status("a replica has taken over", |status| status.writable).await;
        } else {
            cluster.until_healthy().await;
            cluster.run("switchover").await;
        }
        for (session, pid) in sessions.iter().zip(&pids).rev() {
            assert_eq!(
                ask(session, "SELECT pg_backend_pid(), pg_is_in_recovery()").await,
                format!("{pid}|f")
            );
        }
    }
    assert!(Connection::open(&config).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_on_the_writer_cannot_write_and_sees_no_sequence_go_back() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 1")).await;
    let (admin, status) = (cluster.writer().await, cluster.until_healthy().await);
    let schema = "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE SEQUENCE ids; \
                  SELECT nextval('ids'); CREATE FUNCTION put(int) RETURNS void LANGUAGE plpgsql \
                  SECURITY DEFINER AS 'BEGIN INSERT INTO t VALUES ($1); END'";
    ask(&admin, schema).await;
    let reader = connect(&status.gateway.as_ref().unwrap().replicas_dsn).await.unwrap();
    let until_in_recovery = async |wanted: &str| {
        let is_there =
            async || (ask(&reader, "SELECT pg_is_in_recovery()").await == wanted).then_some(());
        until("the reader has moved", is_there).await;
    };
    let outcomes = async || {
        let mut outcomes = Vec::new();
        for sql in [
            "SHOW transaction_read_only",
            "SHOW in_hot_standby",
            "DELETE FROM t",
            "SELECT put(2)",
            "SELECT * FROM t FOR UPDATE",
            "BEGIN READ WRITE; TRUNCATE t",
            "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM t; COMMIT",
            "BEGIN; LOCK t",
            "CREATE TEMP TABLE own ()",
            "SELECT nextval('ids')",
            "SELECT setval('ids', 99)",
            "SELECT txid_current()",
            "NOTIFY news",
            "LISTEN news",
            "VACUUM FULL t",
            "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
            "SELECT last_value FROM ids",
        ] {
            outcomes.push((sql, query(&reader, sql).await.map_err(|error| error.code().cloned())));
            ask(&reader, "ROLLBACK").await;
        }
        let put = reader.prepare("SELECT put($1)").await.unwrap();
        for n in 3..9 {
            assert_eq!(
                reader.execute(&put, &[&n]).await.unwrap_err().code().unwrap().code(),
                "25006"
            );
        }
        outcomes
    };
    until_in_recovery("t").await;
    ask(&reader, "SET ledgerline.group_calls = always").await;
    let on_the_replica = outcomes().await;
    assert_ne!(ask(&reader, "SELECT last_value FROM ids").await, "1");

    cluster.kill(&[&status.with_role("replica")[0].name]).await;
    until("the gateway has noticed", async || {
        (gateway_metric(&cluster, "links").await <= gateway_metric(&cluster, "threads").await)
            .then_some(())
    })
    .await;
    until_in_recovery("f").await;
    assert_eq!(outcomes().await, on_the_replica);
    assert_eq!(ask(&admin, "TABLE t").await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn logins_that_are_under_way_outlast_a_switchover() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 1")).await;
    let gateway = cluster.until_healthy().await.gateway.unwrap();
    let is_done = AtomicBool::new(false);
    let log_in = async |dsn: &String| {
        while !is_done.load(Relaxed) {
            connect(dsn).await.unwrap();
        }
    };
    let switch = async {
        for _ in 0..6 {
            cluster.run("switchover").await;
            cluster.until_healthy().await;
        }
        is_done.store(true, Relaxed);
    };
    let dsns = [&cluster.dsn, &gateway.replicas_dsn].repeat(4);
    tokio::join!(switch, futures::future::join_all(dsns.into_iter().map(log_in)));
}
