//! DDL beside other work: under load, on replicas, and across a failover.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use ledgerline_testbed::{Cluster, connect, metric, query, until};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

const SMALL: &str = "--storage-nodes 6 --groups 8 --replicas 1";

async fn state(client: &Client, sql: &str) -> Option<SqlState> {
    query(client, sql).await.err().and_then(|error| error.code().cloned())
}

async fn replica_dsn(cluster: &Cluster) -> String {
    cluster.until_healthy().await.with_role("replica")[0].dsn.clone().unwrap()
}

/// Returns once `replica` shows all that `writer` has committed.
async fn catch_up(writer: &Client, replica: &Client) {
    let position = query(writer, "SHOW ledgerline.lsn").await.unwrap();
    let wait = format!("SET ledgerline.min_lsn = '{position}'");
    until("the replica catches up", async || query(replica, &wait).await.ok()).await;
}

/// Clients that each repeat a statement with random `$1` and `$2`, prepared once.
struct Crowd {
    stop: Arc<AtomicBool>,
    done: Arc<AtomicU64>,
    clients: Vec<JoinHandle<()>>,
}

impl Crowd {
    /// Fails the test on any error but those that are `expected`.
    async fn start(dsn: &str, statements: &[&str], expected: &[SqlState]) -> Crowd {
        let mut crowd = Crowd { stop: Arc::default(), done: Arc::default(), clients: Vec::new() };
        for sql in statements {
            let client = connect(dsn).await.unwrap();
            let statement = client.prepare(sql).await.unwrap();
            let (stop, done, expected) =
                (crowd.stop.clone(), crowd.done.clone(), expected.to_vec());
            let mut random = SmallRng::seed_from_u64(crowd.clients.len() as u64);
            crowd.clients.push(tokio::spawn(async move {
                while !stop.load(Relaxed) {
                    let [a, b] = [(); 2].map(|()| random.random_range(1..=25_000_i32));
                    match client.execute(&statement, &[&a, &b]).await {
                        Err(error) if !error.code().is_some_and(|code| expected.contains(code)) => {
                            panic!("{error:?}")
                        }
                        _ => done.fetch_add(1, Relaxed),
                    };
                }
            }));
        }
        crowd
    }

    async fn until_more(&self) {
        let goal = self.done.load(Relaxed) + 50;
        let reached = async || {
            let failed = self.clients.iter().any(JoinHandle::is_finished);
            (failed || self.done.load(Relaxed) >= goal).then_some(())
        };
        until("the clients get on", reached).await;
    }

    async fn finish(self) {
        self.stop.store(true, Relaxed);
        for client in self.clients {
            client.await.unwrap();
        }
    }
}

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, a int, u int);
                     INSERT INTO t SELECT g, g, g FROM generate_series(1, 20000) g";
const WRITES: [&str; 5] = [
    "UPDATE t SET a = $2 WHERE id = $1",
    "UPDATE t SET a = a + 1 WHERE id = 1 AND $1::int + $2::int > 0",
    "UPDATE t SET id = $2, u = $2 WHERE id = $1",
    "INSERT INTO t (id, a, u) VALUES ($1, $2, $1) ON CONFLICT (id) DO NOTHING",
    "DELETE FROM t WHERE id = $1 AND id > 1 AND $2::int > 0",
];

/// Compares what an index has with what the table has.
async fn assert_index_is_whole(client: &Client, column: &str) {
    let through_index =
        format!("SELECT id FROM t WHERE {column} > 0 ORDER BY {column} LIMIT 99999");
    let plan = query(client, &format!("EXPLAIN {through_index}")).await.unwrap();
    assert!(plan.contains(&format!("t_{column}_idx")), "{plan}");
    let summary =
        |rows: &str| format!("SELECT count(*), sum(id * 7919::int8 % 10007) FROM ({rows}) r");
    let indexed = query(client, &summary(&through_index)).await.unwrap();
    assert_eq!(indexed, query(client, &summary("SELECT id FROM t")).await.unwrap());
}

#[tokio::test]
async fn indexes_built_under_writes_miss_no_row() {
    let cluster = Cluster::up(SMALL).await;
    let client = cluster.writer().await;
    query(&client, TABLE).await.unwrap();
    let expected = [SqlState::UNIQUE_VIOLATION, SqlState::T_R_DEADLOCK_DETECTED];
    for how in ["CONCURRENTLY", ""] {
        let crowd = Crowd::start(&cluster.dsn, &WRITES, &expected).await;
        crowd.until_more().await;
        query(&client, &format!("CREATE INDEX {how} ON t (a)")).await.unwrap();
        query(&client, &format!("CREATE UNIQUE INDEX {how} ON t (u)")).await.unwrap();
        crowd.until_more().await;
        crowd.finish().await;
        assert_index_is_whole(&client, "a").await;
        assert_index_is_whole(&client, "u").await;
        query(&client, "DROP INDEX t_a_idx, t_u_idx").await.unwrap();
    }
}

#[tokio::test]
async fn a_concurrent_build_waits_for_an_open_writer_and_lets_others_write_meanwhile() {
    let cluster = Cluster::up(SMALL).await;
    let [slow, builder, other] =
        [cluster.writer().await, cluster.writer().await, cluster.writer().await];
    query(&other, TABLE).await.unwrap();
    query(&slow, "BEGIN; INSERT INTO t VALUES (30000, 1, 1)").await.unwrap();
    let build =
        tokio::spawn(async move { query(&builder, "CREATE INDEX CONCURRENTLY ON t (a)").await });
    let listed = async || query(&other, "SELECT 't_a_idx'::regclass").await.ok();
    until("the index is in the catalog", listed).await;
    query(&other, "INSERT INTO t VALUES (30001, 1, 1)").await.unwrap();
    assert!(!build.is_finished());
    query(&slow, "COMMIT").await.unwrap();
    build.await.unwrap().unwrap();
    assert_index_is_whole(&other, "a").await;
}

#[tokio::test]
async fn rewrites_lose_no_update_and_replicas_never_see_half_of_one() {
    let cluster = Cluster::up(SMALL).await;
    let client = cluster.writer().await;
    query(&client, TABLE).await.unwrap();
    let replica = replica_dsn(&cluster).await;
    catch_up(&client, &connect(&replica).await.unwrap()).await;
    let count = "UPDATE t SET a = a + 1 WHERE id = 1 + ($1::int + $2::int) % 20000";
    let writers = Crowd::start(&cluster.dsn, &[count; 4], &[]).await;
    let whole =
        "SELECT 1 / (count(*) = 2)::int FROM t WHERE id IN (1, 20000) AND $1::int + $2::int > 0";
    let readers = Crowd::start(&replica, &[whole; 2], &[SqlState::CANNOT_CONNECT_NOW]).await;
    for change in [
        "ALTER TABLE t ADD b float8 DEFAULT random()",
        "ALTER TABLE t ALTER a TYPE numeric",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, u)",
        "BEGIN; LOCK t; CREATE TABLE n (LIKE t INCLUDING ALL); INSERT INTO n SELECT * FROM t;
         DROP TABLE t; ALTER TABLE n RENAME TO t; COMMIT",
        "BEGIN; TRUNCATE t; ROLLBACK",
    ] {
        query(&client, change).await.unwrap();
        writers.until_more().await;
        readers.until_more().await;
    }
    let updates = writers.done.clone();
    writers.finish().await;
    readers.finish().await;
    let added = query(&client, "SELECT sum(a - u) FROM t").await.unwrap();
    assert_eq!(added, updates.load(Relaxed).to_string());
}

#[tokio::test]
async fn dropping_and_truncating_give_pages_back() {
    /// The catalog's own tree and the roots of empty tables.
    const KEPT_PAGES: f64 = 20.0;
    let cluster = Cluster::up(SMALL).await;
    let (status, client) = (cluster.until_healthy().await, cluster.writer().await);
    let in_use = async || {
        metric(status.writer(), "engine_pages_taken_total").await
            - metric(status.writer(), "engine_pages_freed_total").await
    };
    let at_first = in_use().await;
    let fill = "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, a text UNIQUE, large text);
                INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g;
                INSERT INTO t SELECT 0, '', string_agg(a, '') FROM t";
    for (before, removal) in [
        ("", "TRUNCATE t"),
        ("", "DROP TABLE t"),
        ("CREATE SCHEMA s; SET search_path = s;", "DROP SCHEMA s CASCADE"),
    ] {
        query(&client, &format!("{before}{fill}")).await.unwrap();
        query(&client, &format!("BEGIN; {removal}; ROLLBACK")).await.unwrap();
        assert_eq!(query(&client, "SELECT count(*) FROM t").await.unwrap(), "20001");
        assert!(in_use().await > at_first + 10.0 * KEPT_PAGES);
        query(&client, removal).await.unwrap();
        let freed = async || (in_use().await <= at_first + KEPT_PAGES).then_some(());
        until(&format!("{removal} frees the pages"), freed).await;
    }
}

#[tokio::test]
async fn an_old_snapshot_reads_the_old_table_and_may_not_write_to_the_new() {
    let cluster = Cluster::up(SMALL).await;
    let [old, other] = [cluster.writer().await, cluster.writer().await];
    query(&other, TABLE).await.unwrap();
    query(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await.unwrap();
    query(&other, "CREATE INDEX ON t (a); ALTER TABLE t ADD b float8 DEFAULT random()")
        .await
        .unwrap();
    assert_eq!(query(&old, "SELECT * FROM t WHERE a = 7").await.unwrap(), "7|7|7");
    let write = state(&old, "INSERT INTO t VALUES (0, 0, 0)").await;
    assert_eq!(write, Some(SqlState::T_R_SERIALIZATION_FAILURE));
}

#[tokio::test]
async fn a_replica_enforces_passwords_and_grants_as_they_change() {
    let cluster = Cluster::up(SMALL).await;
    let writer = cluster.writer().await;
    let dsn = replica_dsn(&cluster).await;
    let watcher = connect(&dsn).await.unwrap();
    let change = async |sql| {
        query(&writer, sql).await.unwrap();
        catch_up(&writer, &watcher).await;
    };
    let log_in = async |password: &str| {
        connect(&format!("postgresql://ann:{password}@{}", dsn.split_once('@').unwrap().1)).await
    };
    change("CREATE USER ann PASSWORD 'first'; CREATE TABLE t (a int); GRANT SELECT ON t TO ann")
        .await;
    let ann = log_in("first").await.unwrap();
    let read = ann.prepare("SELECT * FROM t").await.unwrap();
    ann.query(&read, &[]).await.unwrap();
    assert_eq!(state(&ann, "CREATE TABLE u ()").await, Some(SqlState::READ_ONLY_SQL_TRANSACTION));

    change("REVOKE SELECT ON t FROM ann; ALTER ROLE ann PASSWORD 'second'").await;
    let refused = ann.query(&read, &[]).await.unwrap_err();
    assert_eq!(refused.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
    assert_eq!(log_in("first").await.unwrap_err().code(), Some(&SqlState::INVALID_PASSWORD));
    log_in("second").await.unwrap();
    change("REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC").await;
    assert_eq!(log_in("second").await.unwrap_err().code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
}

#[tokio::test]
async fn a_failover_keeps_committed_ddl_and_repeats_no_sequence_value() {
    let cluster = Cluster::up(SMALL).await;
    let (client, unfinished) = (cluster.writer().await, cluster.writer().await);
    query(&client, "CREATE TABLE t (id serial, a int); INSERT INTO t (a) VALUES (1)")
        .await
        .unwrap();
    let drawn =
        query(&client, "SELECT max(nextval('t_id_seq')) FROM generate_series(1, 100)").await;
    query(&unfinished, "BEGIN; ALTER TABLE t RENAME TO u; CREATE TABLE v ()").await.unwrap();
    cluster.kill(&[&cluster.until_healthy().await.writer().name]).await;

    let client = cluster.writer().await;
    let tables =
        query(&client, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'").await;
    assert_eq!(tables.unwrap(), "t");
    let next = query(&client, "INSERT INTO t (a) VALUES (2) RETURNING id").await.unwrap();
    assert!(next.parse::<i64>().unwrap() > drawn.unwrap().parse().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_tables_are_one_sessions_and_go_with_it_or_with_its_writer() {
    const HIDE: &str = "CREATE TEMP TABLE t AS SELECT 'temporary' AS kind";
    const LEFT: &str = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'";
    let cluster = Cluster::up(SMALL).await;
    cluster.until_healthy().await;
    let (first, second, other) =
        (cluster.writer().await, cluster.writer().await, cluster.writer().await);
    query(&other, "CREATE TABLE t AS SELECT 'permanent' AS kind").await.unwrap();
    for session in [&first, &second] {
        query(session, HIDE).await.unwrap();
        assert_eq!(query(session, "TABLE t").await.unwrap(), "temporary");
    }
    assert_eq!(query(&other, "TABLE t").await.unwrap(), "permanent");
    let schema = query(&first, "SELECT pg_my_temp_schema()::regnamespace").await.unwrap();
    let refusal = state(&second, &format!("TABLE {schema}.t")).await;
    assert_eq!(refusal, Some(SqlState::FEATURE_NOT_SUPPORTED));

    query(&first, "CREATE TEMP VIEW v AS TABLE public.t").await.unwrap();
    let drop_column = "BEGIN; ALTER TABLE t DROP kind; ROLLBACK";
    assert_eq!(state(&other, drop_column).await, Some(SqlState::DEPENDENT_OBJECTS_STILL_EXIST));
    drop(first);
    let is_free = async || query(&other, &format!("ROLLBACK; {drop_column}")).await.ok();
    until("its view is gone", is_free).await;
    until("its table is dropped", async || query(&other, LEFT).await.ok().filter(|n| n == "1"))
        .await;

    // The table that is left gets over 200 pages.
    let fill = "INSERT INTO t SELECT md5(g::text) FROM generate_series(1, 60000) g";
    query(&second, fill).await.unwrap();
    cluster.run("switchover").await;
    let (status, writer) = (cluster.until_healthy().await, cluster.writer().await);
    query(&writer, "CREATE TABLE next ()").await.unwrap();
    let freed = async || metric(status.writer(), "engine_pages_freed_total").await;
    until("its pages are freed", async || (freed().await > 200.0).then_some(())).await;
    assert_eq!(query(&writer, LEFT).await.unwrap(), "0");
    catch_up(&writer, &other).await;
    assert!(query(&second, "TABLE t").await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn one_session_finds_another_waiting_behind_ddl_and_cancels_it() {
    let cluster = Cluster::up(SMALL).await;
    let (altering, waiting, operator) =
        (cluster.writer().await, cluster.writer().await, cluster.writer().await);
    query(&altering, "CREATE TABLE t (n int)").await.unwrap();
    query(&altering, "BEGIN; ALTER TABLE t ADD m int").await.unwrap();
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity JOIN pg_locks USING (pid)
                  WHERE relation = 't'::regclass AND NOT granted AND query LIKE 'INSERT%'";
    let found = async || query(&operator, cancel).await.ok().filter(|done| done == "t");
    let (ended, _) =
        tokio::join!(state(&waiting, "INSERT INTO t VALUES (1)"), until("it waits", found));
    assert_eq!(ended, Some(SqlState::QUERY_CANCELED));
    query(&altering, "COMMIT").await.unwrap();
    assert_eq!(query(&waiting, "SELECT count(*) FROM t").await.unwrap(), "0");
}
