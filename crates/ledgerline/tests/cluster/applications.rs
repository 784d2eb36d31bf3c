//! Programs that a payments team runs beside its ledger, unchanged.

use ledgerline_testbed::{Cluster, Postgres, query, succeed, until};
use tokio::process::Command;

use crate::tools::{assert_same, file, java, python, strict_psql};

const SMALL: &str = "--storage-nodes 6 --groups 8 --replicas 0";

#[tokio::test]
async fn djangos_test_runner_makes_copies_and_drops_its_databases() {
    let cluster = Cluster::up(SMALL).await;
    let output = succeed(&mut python("applications/django_runner.py", &cluster.dsn)).await;
    assert!(output.contains("Cloning test database") && output.contains("Ran 4 tests"), "{output}");
    let left = "SELECT count(*) FROM pg_database WHERE datname LIKE 'test%'";
    assert_eq!(query(&cluster.writer().await, left).await.unwrap(), "0");
}

#[tokio::test]
async fn pools_with_cached_statements_see_no_error_during_a_migration() {
    pools_see_no_error_during_a_migration(SMALL).await;
}

#[tokio::test]
async fn pools_behind_a_gateway_see_no_error_during_a_migration() {
    pools_see_no_error_during_a_migration(&format!("{SMALL} --gateway")).await;
}

async fn pools_see_no_error_during_a_migration(flags: &str) {
    let cluster = Cluster::up(flags).await;
    let asyncpg = succeed(&mut python("applications/migration.py", &cluster.dsn)).await;
    let mut hikari = java("/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar");
    let hikari = succeed(hikari.arg(file("applications/Migration.java")).arg(&cluster.dsn)).await;
    assert_eq!([asyncpg.trim(), hikari.trim()], ["600EUR"; 2]);
}

#[tokio::test]
async fn a_job_queue_finishes_every_job_through_a_failover() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    let queue = |step| {
        let mut command = python("applications/job_queue.py", &cluster.dsn);
        command.arg(step).kill_on_drop(true);
        command
    };
    succeed(&mut queue("fill")).await;
    // One job waits for this row, so the failover finds the worker in the middle of its work.
    let holder = cluster.writer().await;
    query(&holder, "CREATE TABLE paid (driver int PRIMARY KEY)").await.unwrap();
    query(&holder, "BEGIN; INSERT INTO paid VALUES (100)").await.unwrap();
    let fail_over = async {
        let waits =
            "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'paid'::regclass";
        until("a job waits", async || query(&holder, waits).await.ok().filter(|it| it != "0"))
            .await;
        cluster.kill(&[&cluster.status().await.writer().name]).await;
    };
    // A worker that loses its database may exit, and is then started again, as by a supervisor.
    tokio::join!(queue("work").output(), fail_over).0.unwrap();
    let client = cluster.writer().await;
    let done = "SELECT count(*), (SELECT count(*) FROM paid) FROM procrastinate_jobs WHERE status = 'succeeded'";
    until("every job has succeeded", async || {
        succeed(&mut queue("work")).await;
        query(&client, done).await.ok().filter(|it| it == "200|200")
    })
    .await;
}

#[tokio::test]
async fn pg_dumpall_carries_roles_and_databases_to_postgresql_and_back() {
    let (first, second) = tokio::join!(Cluster::up(SMALL), Cluster::up(SMALL));
    let postgres = Postgres::start(&first.site).await;
    let script = first.site.path("all.sql");
    let restore = async |sql: &str, dsn: &str| {
        std::fs::write(&script, sql).unwrap();
        succeed(&mut strict_psql(dsn, &script)).await;
    };
    // Every server already has the first role, with a password of its own, and the first database.
    let dump = async |dsn: &str| -> String {
        let login: tokio_postgres::Config = dsn.parse().unwrap();
        let password = String::from_utf8_lossy(login.get_password().unwrap_or_default());
        let mut pg_dumpall = Command::new("pg_dumpall");
        let text = succeed(pg_dumpall.args(["--dbname", dsn]).env("PGPASSWORD", &*password)).await;
        let own = ["restrict ", "-- Dumped ", " ROLE ledgerline", "CREATE DATABASE ledgerline "];
        let lines = text.lines().filter(|line| !own.iter().any(|it| line.contains(it)));
        lines.map(|line| format!("{line}\n")).collect()
    };
    let original =
        "CREATE USER app CREATEDB CONNECTION LIMIT 9 PASSWORD 'p' VALID UNTIL '2999-01-01';
        CREATE DATABASE fares OWNER app CONNECTION LIMIT 20;
        COMMENT ON DATABASE fares IS 'by city';
        REVOKE CONNECT ON DATABASE fares FROM PUBLIC;
        ALTER DATABASE fares SET work_mem = '8MB';
        ALTER ROLE app IN DATABASE fares SET statement_timeout = '5s';
        CREATE TABLE t AS SELECT 'first' AS home;
        CREATE ROLE auditor BYPASSRLS;
        GRANT SELECT (home), UPDATE (home) ON t TO app WITH GRANT OPTION;
        SET ROLE app; GRANT SELECT (home) ON t TO auditor; RESET ROLE;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY p ON t AS RESTRICTIVE FOR UPDATE TO app USING (home <> '') WITH CHECK (home > 'a');
        \\connect fares
        CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES;";
    restore(original, &first.dsn).await;
    let dumped = dump(&first.dsn).await;
    assert!(dumped.contains("IN DATABASE fares SET statement_timeout"), "{dumped}");
    restore(&dumped, &postgres.dsn).await;
    restore(&dump(&postgres.dsn).await, &second.dsn).await;
    assert_same(&dumped, &dump(&second.dsn).await);
}
