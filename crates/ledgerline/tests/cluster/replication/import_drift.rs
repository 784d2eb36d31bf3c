//! What the source has, or comes to have, that neither its dump nor its stream shows.

use ledgerline_source::{ConnInfo, Connection, Mode};
use ledgerline_testbed::{connect, query, succeed};

use super::import::{failure, import};
use super::import_finish::{on_source, until_held};
use super::{servers, until_true};

async fn reload(source: &tokio_postgres::Client) {
    let before = query(source, "SELECT pg_conf_load_time(), pg_reload_conf()").await.unwrap();
    let before = before.split('|').next().unwrap();
    until_true(source, &format!("SELECT pg_conf_load_time() > '{before}'")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_of_the_sources_is_missed_during_the_copy_or_after_a_shared_one() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let schema = "CREATE TABLE plain (id int); ALTER TABLE plain REPLICA IDENTITY FULL;
        CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE TABLE t (id int PRIMARY KEY, level int); CREATE POLICY shown ON t USING (level < 9);
        CREATE VIEW v AS SELECT id FROM t; CREATE DOMAIN amount AS numeric(12, 2);
        CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, INITCOND = '0')";
    query(&theirs, schema).await.unwrap();
    let migration = connect(&postgres.dsn).await.unwrap();
    let replace = "BEGIN; LOCK plain;
        CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    query(&migration, replace).await.unwrap();
    let commit = async {
        until_held(&theirs, "LOCK TABLE%").await;
        query(&migration, "COMMIT").await.unwrap();
    };
    let mut first = import(&cluster, &postgres, "");
    tokio::join!(succeed(&mut first), commit);
    assert_eq!(query(&ours, "SELECT fee()").await.unwrap(), "2");

    for side in [&theirs, &ours] {
        query(side, "ALTER TABLE t RENAME level TO secrecy").await.unwrap();
    }
    succeed(&mut import(&cluster, &postgres, "")).await;
    let changes = [
        ("ALTER POLICY shown ON t USING (secrecy < 2)", "policy shown on public.t"),
        ("ALTER VIEW v ALTER id SET DEFAULT 30", "column id of public.v"),
        ("DROP DOMAIN amount; CREATE DOMAIN amount AS numeric(12, 4)", "type public.amount"),
        (
            "CREATE OR REPLACE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, INITCOND = '9')",
            "routine public.total(integer)",
        ),
        ("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC", "role ledgerline"),
    ];
    let script = changes.map(|(sql, _)| sql).join(";");
    query(&theirs, &script).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    for (_, object) in changes {
        assert!(printed.contains(&format!("{object}: only the source")), "{object}: {printed}");
    }
    query(&ours, &script).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_servers_settings_are_copied() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    for setting in [
        "TimeZone = 'Asia/Tokyo'",
        "DateStyle = 'ISO, DMY'",
        "default_transaction_isolation = serializable",
        "IntervalStyle = iso_8601",
        "work_mem = '5MB'",
    ] {
        query(&theirs, &format!("ALTER SYSTEM SET {setting}")).await.unwrap();
    }
    reload(&theirs).await;
    let from = postgres.create_database("shop").await;
    query(&theirs, "ALTER DATABASE shop SET TimeZone = 'Asia/Seoul'").await.unwrap();
    query(&ours, "ALTER DATABASE ledgerline SET IntervalStyle = postgres").await.unwrap();
    succeed(&mut cluster.command(&format!("import --from {from}"))).await;
    let stored = "SELECT lower(it) FROM pg_db_role_setting, unnest(setconfig) it WHERE setrole = 0 ORDER BY 1";
    assert_eq!(
        query(&ours, stored).await.unwrap(),
        "datestyle=iso, dmy\ndefault_transaction_isolation=serializable\n\
         intervalstyle=postgres\ntimezone=asia/seoul"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_whose_certificate_was_made_as_postgresqls_manual_says_can_be_reached() {
    let (cluster, postgres, [_, theirs]) = servers().await;
    // Before version 3.2, OpenSSL gives this one X.509 version 1.
    let certify = "openssl req -new -nodes -subj /CN=source -keyout server.key -out request &&
        openssl x509 -req -in request -key server.key -out server.crt && chmod 600 server.key";
    query(&theirs, &format!("COPY (SELECT WHERE false) TO PROGRAM '{certify}'")).await.unwrap();
    query(&theirs, "ALTER SYSTEM SET ssl = on").await.unwrap();
    reload(&theirs).await;
    cluster.run(&format!("import --from {}?sslmode=require", postgres.dsn)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replication_connection_that_outlasts_the_pause_writes_nothing() {
    let (cluster, postgres, _) = servers().await;
    let schema = "CREATE ROLE relay LOGIN REPLICATION; CREATE TABLE t (id int PRIMARY KEY);
        GRANT INSERT ON t TO relay";
    on_source(&postgres, schema).await;
    let info = ConnInfo::parse(&postgres.dsn.replace("//ledgerline@", "//relay@")).unwrap();
    let mut senders = Vec::new();
    for first in ["SELECT", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"] {
        let mut sender = Connection::open(&info, Mode::Replication).await.unwrap();
        sender.execute(first).await.unwrap();
        senders.push(sender);
    }
    succeed(&mut import(&cluster, &postgres, "")).await;
    succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
    for mut sender in senders {
        let refusal = sender.execute("INSERT INTO public.t VALUES (1)").await.unwrap_err();
        assert_eq!(refusal.state.as_str(), "25006");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_setting_of_the_sources_changes_the_meaning_of_statements_in_a_database_in_use() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    for sql in [
        "ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'",
        "ALTER SYSTEM SET bytea_output = escape",
        "ALTER DATABASE ledgerline SET bytea_output = hex",
        "ALTER DATABASE ledgerline SET DateStyle = 'ISO, DMY'",
        // Its library is not loaded.
        "SET pg_stat_statements.max = 10000",
        "ALTER SYSTEM SET pg_stat_statements.max = 10000",
    ] {
        query(&theirs, sql).await.unwrap();
    }
    reload(&theirs).await;
    query(&ours, "CREATE TABLE charges (day date)").await.unwrap();
    for flags in ["--check", ""] {
        let printed = failure(import(&cluster, &postgres, flags)).await;
        for part in ["timezone = Asia/Tokyo", "datestyle = ISO, DMY", "2 problems"] {
            assert!(printed.contains(part), "{part}: {printed}");
        }
    }
    let choose = "ALTER DATABASE ledgerline SET TimeZone = 'UTC';
        ALTER DATABASE ledgerline SET DateStyle = 'ISO, DMY'";
    query(&ours, choose).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    assert_eq!(query(&cluster.writer().await, "SHOW TimeZone").await.unwrap(), "UTC");
}
