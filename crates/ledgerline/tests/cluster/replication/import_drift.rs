//! What the source has, or comes to have, that neither its dump nor its stream shows.

use ledgerline_source::{ConnInfo, Connection, Mode};
use ledgerline_testbed::{connect, query, succeed, until};

use super::import::{failure, import};
use super::import_finish::{on_source, until_held};
use super::{servers, until_caught_up};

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
        ("ALTER VIEW v ALTER id SET DEFAULT 30", "view public.v"),
        ("DROP DOMAIN amount; CREATE DOMAIN amount AS numeric(12, 4)", "type public.amount"),
        (
            "CREATE OR REPLACE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, INITCOND = '9')",
            "routine public.total",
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
async fn the_servers_settings_are_copied_and_its_letters_are_told() {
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
    let from = postgres.create_database_with("shop", "TEMPLATE template0 LOCALE 'C.UTF-8'").await;
    query(&theirs, "ALTER DATABASE shop SET TimeZone = 'Asia/Seoul'").await.unwrap();
    query(&ours, "ALTER DATABASE ledgerline SET IntervalStyle = postgres").await.unwrap();
    let printed = succeed(&mut cluster.command(&format!("import --from {from}"))).await;
    assert!(printed.contains("letters of C.UTF-8") && !printed.contains("sorts"), "{printed}");
    let stored = "SELECT lower(it) FROM pg_db_role_setting, unnest(setconfig) it WHERE setrole = 0 ORDER BY 1";
    assert_eq!(
        query(&ours, stored).await.unwrap(),
        "datestyle=iso, dmy\ndefault_transaction_isolation=serializable\n\
         intervalstyle=postgres\ntimezone=asia/seoul"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_way_back_moves_sequences_after_a_crash_a_restart_and_in_a_newer_table() {
    let (cluster, mut postgres, _) = servers().await;
    let schema = "CREATE TABLE crashed (id serial); CREATE TABLE emptied (id serial);
        ALTER TABLE crashed REPLICA IDENTITY FULL; ALTER TABLE emptied REPLICA IDENTITY FULL;
        INSERT INTO crashed DEFAULT VALUES; INSERT INTO emptied DEFAULT VALUES";
    on_source(&postgres, schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let printed = succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
    postgres.crash_and_restart().await;
    let arrive = "BEGIN READ WRITE; SET session_replication_role = replica;
        CREATE TABLE newer (id serial); TRUNCATE emptied RESTART IDENTITY;
        INSERT INTO crashed VALUES (100); INSERT INTO emptied VALUES (200); INSERT INTO newer VALUES (300);
        COMMIT";
    on_source(&postgres, arrive).await;
    let undo = printed.lines().find_map(|it| it.split_once("To undo that: ")).unwrap().1;
    on_source(&postgres, undo).await;
    let draw =
        "SELECT nextval('crashed_id_seq'), nextval('emptied_id_seq'), nextval('newer_id_seq')";
    assert_eq!(on_source(&postgres, draw).await, "101|201|301");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_source_does_not_open_without_the_rows_of_a_table_that_it_has_not_followed() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    // PostgreSQL would wait five seconds before it starts each worker.
    for sql in ["ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'", "SELECT pg_reload_conf()"]
    {
        query(&theirs, sql).await.unwrap();
    }
    succeed(&mut import(&cluster, &postgres, "")).await;
    let printed = succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
    let told = |label| printed.lines().find_map(|it| it.split_once(label)).expect(&printed).1;
    let theirs = connect(&postgres.dsn).await.unwrap();
    query(&theirs, "SET default_transaction_read_only = off").await.unwrap();
    query(&theirs, &told("can follow with: ").replace('…', &cluster.dsn)).await.unwrap();
    query(&theirs, "CREATE TABLE late (id int PRIMARY KEY)").await.unwrap();
    query(&ours, "CREATE TABLE late (id int PRIMARY KEY); INSERT INTO late VALUES (1)")
        .await
        .unwrap();
    until_caught_up(&ours).await;

    let open = async || query(&connect(&postgres.dsn).await.unwrap(), told("To undo that: ")).await;
    let refusal = open().await.unwrap_err();
    assert!(
        refusal.as_db_error().unwrap().message().contains("rows of public.late"),
        "{refusal:?}"
    );
    query(&theirs, "ALTER SUBSCRIPTION way_back REFRESH PUBLICATION").await.unwrap();
    until("the source opens", async || open().await.ok()).await;
    assert_eq!(query(&theirs, "TABLE late").await.unwrap(), "1");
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

/// Crosses where a sequence stood at the move, what then moved it on the source, and its direction.
#[tokio::test(flavor = "multi_thread")]
async fn the_way_back_gives_no_id_twice_whatever_has_moved_a_sequence() {
    // In these, `{t}` is the table, `{s}` its sequence, and `{-}` the sign of its direction.
    const AT_THE_MOVE: [&str; 3] =
        ["", "SELECT setval('{s}', {-}3)", "SELECT setval('{s}', {-}3, false)"];
    const SPARSE: &str = "INSERT INTO {t} VALUES ({-}70), ({-}90)";
    const DENSE: &str = "INSERT INTO {t} SELECT {-}n FROM generate_series(4, 90) n";
    const RESERVED: &str = "INSERT INTO {t} VALUES ({-}90), ({-}2147483647)";
    const AFTER_IT: [[&str; 2]; 10] = [
        ["", SPARSE],
        ["TRUNCATE {t} RESTART IDENTITY", SPARSE],
        ["ALTER TABLE {t} ADD more int DEFAULT nextval('{s}')", SPARSE],
        [
            "ALTER TABLE {t} DROP id; CREATE SEQUENCE {s} INCREMENT {-}1;
             ALTER TABLE {t} ADD id int DEFAULT nextval('{s}')",
            SPARSE,
        ],
        ["SELECT setval('{s}', {-}20)", DENSE],
        ["ALTER SEQUENCE {s} RESTART {-}20", DENSE],
        [RESERVED, "SELECT setval('{s}', {-}90)"],
        [RESERVED, "SELECT setval('{s}', {-}91, false)"],
        [RESERVED, "ALTER SEQUENCE {s} RESTART {-}91"],
        [SPARSE, "SELECT setval('{s}', {-}89)"],
    ];
    let (cluster, postgres, _) = servers().await;
    let (mut schema, mut arrive, mut draws) = (String::new(), String::new(), Vec::new());
    for sign in ["", "-"] {
        for (first, later) in AT_THE_MOVE.iter().flat_map(|it| AFTER_IT.map(|later| (it, later))) {
            let table = format!("t{}", draws.len());
            let fill = |sql: &str| {
                sql.replace("{s}", "{t}_seq").replace("{t}", &table).replace("{-}", sign) + ";"
            };
            schema += &fill(
                "CREATE SEQUENCE {s} AS int INCREMENT {-}1; CREATE TABLE {t} (id int DEFAULT nextval('{s}'));
                 ALTER SEQUENCE {s} OWNED BY {t}.id; ALTER TABLE {t} REPLICA IDENTITY FULL;
                 INSERT INTO {t} VALUES (0)",
            );
            schema += &fill(first);
            arrive += &fill(&later.join(";"));
            draws.push((fill("SELECT {-}nextval('{s}')"), first, later));
        }
    }
    on_source(&postgres, &schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let printed = succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
    let as_subscriber = "BEGIN READ WRITE; SET session_replication_role = replica";
    on_source(&postgres, &format!("{as_subscriber}; {arrive} COMMIT")).await;
    let undo = printed.lines().find_map(|it| it.split_once("To undo that: ")).unwrap().1;
    on_source(&postgres, undo).await;
    let theirs = connect(&postgres.dsn).await.unwrap();
    for (draw, first, later) in draws {
        assert_eq!(query(&theirs, &draw).await.unwrap(), "91", "{draw} {first} {later:?}");
    }
}
