//! Several databases in one volume: what they share, and what they keep apart.

use ledgerline_engine::{Isolation, TreeId};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::{Node, code, connect, until};

async fn enter(node: &Node, database: &str) -> Client {
    connect(&format!("{} dbname={database}", node.dsn())).await.unwrap()
}

async fn log_in(node: &Node, role: &str, database: &str) -> Result<Client, tokio_postgres::Error> {
    connect(&format!("{} user={role} password=p dbname={database}", node.dsn())).await
}

/// The first column of each row, or the error's code.
async fn ask(client: &Client, sql: &str) -> String {
    let first = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("null").to_owned()),
        _ => None,
    };
    match client.simple_query(sql).await {
        Ok(messages) => messages.iter().filter_map(first).collect::<Vec<_>>().join(" "),
        failed => code(failed),
    }
}

/// Runs each statement by itself.
async fn run(client: &Client, statements: &str) {
    for sql in statements.split(";\n") {
        client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    }
}

/// Makes `one` and `two` from a template, so that all their objects have the same oids.
async fn twins(node: &Node) -> [Client; 2] {
    run(&node.client().await, "CREATE DATABASE model").await;
    let model = enter(node, "model").await;
    run(
        &model,
        "CREATE TYPE mood AS ENUM ('sad', 'glad');
         CREATE TABLE t (id serial PRIMARY KEY, m mood, note text UNIQUE);
         CREATE TABLE p (n int REFERENCES t) PARTITION BY RANGE (n);
         CREATE TABLE p1 PARTITION OF p DEFAULT;
         CREATE VIEW v AS SELECT count(*) FROM t;
         CREATE FUNCTION f() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE v); END';
         INSERT INTO t (m, note) SELECT 'glad', i FROM generate_series(1, 30000) i;
         INSERT INTO p VALUES (7);
         CREATE TEMP TABLE scratch ();
         CREATE DATABASE one TEMPLATE model;
         CREATE DATABASE two TEMPLATE model",
    )
    .await;
    [enter(node, "one").await, enter(node, "two").await]
}

#[tokio::test]
async fn copies_of_a_template_have_its_rows_and_go_their_own_ways() {
    let node = Node::writer();
    let [one, two] = twins(&node).await;
    assert_eq!(
        ask(&one, "INSERT INTO t (m) VALUES ('sad'), ('sad') RETURNING id").await,
        "30001 30002"
    );
    assert_eq!(
        ask(&two, "INSERT INTO two.public.t (m) VALUES ('sad') RETURNING id").await,
        "30001"
    );
    run(&one, "DROP DATABASE model").await;

    let (replica, successor) = (node.replica(), node.successor(Default::default()));
    for node in [&successor, &replica] {
        until(async || connect(&node.dsn()).await.is_ok()).await;
        for (database, rows) in [("one", "30002"), ("two", "30001"), ("one", "30002")] {
            let client = enter(node, database).await;
            assert_eq!(ask(&client, "SELECT f()").await, rows);
            assert_eq!(
                ask(&client, "SELECT m FROM t JOIN p ON n = id WHERE note = '7'").await,
                "glad"
            );
            assert_eq!(ask(&client, "SELECT kind FROM ledgerline_verify('t')").await, "");
            assert_eq!(ask(&client, "SELECT 1 FROM pg_class WHERE relname = 'scratch'").await, "");
            assert_eq!(ask(&client, "SELECT current_database()").await, database);
        }
        assert_eq!(ask(&node.client().await, "TABLE t").await, "42P01");
    }
}

#[tokio::test]
async fn locks_and_snapshots_stay_in_their_database() {
    let node = Node::writer();
    let [one, two] = twins(&node).await;
    let work = "BEGIN; SET LOCAL lock_timeout = '10ms'; SELECT pg_advisory_xact_lock(1); \
                TRUNCATE t CASCADE; CREATE TABLE u (); CREATE SCHEMA s";
    assert_eq!(ask(&one, work).await, "");
    assert_eq!(ask(&two, work).await, "");
    assert_eq!(ask(&enter(&node, "one").await, work).await, "55P03");

    let snapshot = ask(&one, "SELECT pg_export_snapshot()").await;
    let import =
        format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'");
    assert_eq!(ask(&node.client().await, &import).await, "0A000");

    assert_eq!(ask(&one, "CREATE ROLE r").await, "");
    assert_eq!(ask(&two, "CREATE ROLE r").await, "55P03");
}

#[tokio::test]
async fn a_statement_that_ddl_has_overtaken_finds_its_own_databases_relations() {
    let node = Node::writer();
    let first = node.client().await;
    run(
        &first,
        "CREATE SEQUENCE s;
         CREATE TABLE t AS SELECT 7;
         CREATE FUNCTION f() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE t); END';
         CREATE DATABASE copy TEMPLATE ledgerline",
    )
    .await;
    let copy = enter(&node, "copy").await;
    run(&copy, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t").await;
    run(&first, "CREATE TABLE later ()").await;
    assert_eq!(ask(&copy, "SELECT setval('s', 500); SELECT nextval('s'); COMMIT").await, "500 501");
    assert_eq!(ask(&first, "SELECT nextval('s')").await, "1");
    assert_eq!(ask(&copy, "SELECT nextval('s')").await, "502");
    assert_eq!(ask(&copy, "CREATE TABLE u (); SELECT f()").await, "7");
}

#[tokio::test]
async fn notifications_and_changes_stay_in_their_database() {
    let node = Node::writer();
    let [one, two] = twins(&node).await;
    let mut listener = node.raw().await;
    listener.query("LISTEN c").await;
    run(&one, "NOTIFY c, 'elsewhere'").await;
    assert_eq!(listener.query("NOTIFY c, 'here'").await, "NOTIFY, c:here, ready I");

    for (client, name) in [(&one, "a"), (&two, "b")] {
        run(
            client,
            &format!("SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')"),
        )
        .await;
    }
    run(&one, "INSERT INTO p VALUES (1)").await;
    run(&two, "INSERT INTO p VALUES (2)").await;
    let changes =
        "SELECT data FROM pg_logical_slot_get_changes('b', null, null, 'include-xids', '0')";
    assert_eq!(ask(&one, changes).await, "55000");
    assert_eq!(ask(&two, changes).await, "BEGIN table public.p1: INSERT: n[integer]:2 COMMIT");
    run(&one, "DROP DATABASE two WITH (FORCE)").await;
    assert_eq!(ask(&one, "SELECT slot_name || database FROM pg_replication_slots").await, "aone");
}

#[tokio::test]
async fn a_database_is_dropped_only_once_its_sessions_have_gone() {
    let node = Node::writer();
    let (admin, replica) = (node.client().await, node.replica());
    let [one, _two] = twins(&node).await;
    until(async || connect(&replica.dsn()).await.is_ok()).await;
    let reader = enter(&replica, "one").await;
    assert_eq!(ask(&one, "DROP DATABASE one").await, "55006");
    let others = (node.client().await, node.client().await);
    let refused = tokio::join!(
        ask(&others.0, "DROP DATABASE one"),
        ask(&others.1, "CREATE DATABASE three TEMPLATE two"),
    );
    assert_eq!((&*refused.0, &*refused.1), ("55006", "55006"));

    run(&one, "BEGIN; DELETE FROM p").await;
    run(&admin, "DROP DATABASE one WITH (FORCE);\nCREATE DATABASE one").await;
    assert_eq!(ask(&reader, "TABLE v").await, "57P04");
    until(async || one.is_closed() && reader.is_closed()).await;
    assert_eq!(ask(&enter(&replica, "one").await, "TABLE v").await, "42P01");
}

#[tokio::test]
async fn a_role_is_not_dropped_while_any_database_names_it() {
    let node = Node::writer();
    let (admin, other) = (node.client().await, enter(&node, "postgres").await);
    run(&admin, "CREATE ROLE r; ALTER ROLE r IN DATABASE postgres SET work_mem = '1MB'").await;
    run(&other, "CREATE TABLE t ();\nBEGIN; GRANT SELECT ON t TO r").await;
    let commit = async {
        until(async || node.engine.locks().iter().any(|lock| !lock.granted)).await;
        run(&other, "COMMIT").await;
    };
    assert_eq!(tokio::join!(ask(&admin, "DROP ROLE r"), commit).0, "2BP01");
    run(&other, "DROP OWNED BY r").await;
    assert_eq!(ask(&admin, "DROP ROLE r; SELECT count(*) FROM pg_db_role_setting").await, "0");
}

#[tokio::test]
async fn logins_obey_the_limits_and_settings_of_roles_and_databases() {
    let node = Node::writer();
    let admin = node.client().await;
    run(
        &admin,
        "CREATE USER a PASSWORD 'p' CONNECTION LIMIT 1 VALID UNTIL '2999-01-01';
         CREATE USER b PASSWORD 'p';
         CREATE USER late PASSWORD 'p' VALID UNTIL '2001-01-01';
         CREATE DATABASE d CONNECTION LIMIT 1;
         ALTER ROLE a SET work_mem = '2MB';
         ALTER ROLE a IN DATABASE d SET work_mem = '3MB';
         ALTER ROLE b IN DATABASE d SET work_mem = '3MB'",
    )
    .await;
    let a = log_in(&node, "a", "d").await.unwrap();
    assert_eq!(ask(&a, "SHOW work_mem").await, "3MB");
    assert_ne!(ask(&log_in(&node, "b", "postgres").await.unwrap(), "SHOW work_mem").await, "3MB");
    for (role, database, refusal) in [
        ("a", "postgres", "53300"),
        ("b", "d", "53300"),
        ("late", "postgres", "28P01"),
        ("b", "template0", "55000"),
        ("b", "absent", "3D000"),
    ] {
        assert_eq!(code(log_in(&node, role, database).await), refusal, "{role} in {database}");
    }
    assert_eq!(ask(&admin, "ALTER ROLE admin VALID UNTIL '2999-01-01'").await, "0A000");
}

#[tokio::test]
async fn statements_on_databases_check_rights_and_options() {
    let node = Node::writer();
    let admin = enter(&node, "postgres").await;
    run(&admin, "CREATE USER maker CREATEDB PASSWORD 'p'; CREATE USER plain PASSWORD 'p'").await;
    let maker = log_in(&node, "maker", "postgres").await.unwrap();
    let plain = log_in(&node, "plain", "postgres").await.unwrap();
    for (client, sql, answer) in [
        (&plain, "CREATE DATABASE d", "42501"),
        (&maker, "CREATE DATABASE d TEMPLATE ledgerline", "42501"),
        (&maker, "CREATE DATABASE d OWNER plain", "42501"),
        (&maker, "CREATE DATABASE d LOCALE 'sv_SE.UTF-8'", "0A000"),
        (&maker, "CREATE DATABASE d COLOUR red", "42601"),
        (&maker, "SELECT; CREATE DATABASE d", "25001"),
        (&maker, "CREATE DATABASE d TEMPLATE template0 ENCODING 'utf-8' LC_COLLATE 'C'", ""),
        (&maker, "CREATE DATABASE d", "42P04"),
        (&plain, "DROP DATABASE d", "42501"),
        (&maker, "ALTER DATABASE d RENAME TO e; REVOKE CONNECT ON DATABASE e FROM PUBLIC", ""),
        (&plain, "SELECT has_database_privilege('e', 'connect')", "f"),
        (&plain, "SELECT pg_database_size('e')", "42501"),
        (&admin, "DROP DATABASE template1", "42809"),
        (&admin, "DROP DATABASE ledgerline", "0A000"),
        (&admin, "DROP DATABASE IF EXISTS d", ""),
        (
            &admin,
            "SELECT datname FROM pg_database ORDER BY 1",
            "e ledgerline postgres template0 template1",
        ),
    ] {
        assert_eq!(ask(client, sql).await, answer, "{sql}");
    }
    assert_eq!(ask(&log_in(&node, "maker", "e").await.unwrap(), "CREATE TABLE t ()").await, "");
}

#[tokio::test]
async fn after_the_oids_have_gone_round_a_role_takes_none_that_another_database_uses() {
    let node = Node::writer();
    let (admin, other) = (node.client().await, enter(&node, "postgres").await);
    run(&other, "CREATE TABLE t AS SELECT 1").await;
    ledgerline_catalog::set_oid_counter(&node.engine, 1, ledgerline_catalog::FIRST_USER_OID).await;
    run(&admin, "CREATE ROLE r").await;
    assert_eq!(ask(&other, "CREATE TABLE u (); GRANT SELECT ON t TO r; TABLE t").await, "1");
}

#[tokio::test]
async fn a_volume_of_one_database_gains_the_standard_ones_and_they_are_as_open_as_it_is() {
    for (revoked, is_open) in [("CREATE", true), ("CONNECT", false), ("TEMPORARY", false)] {
        let old = Node::writer();
        let admin = old.client().await;
        run(&admin, "CREATE ROLE r LOGIN PASSWORD 'p'").await;
        run(&admin, &format!("REVOKE {revoked} ON DATABASE ledgerline FROM PUBLIC")).await;
        let others = ask(&admin, "SELECT oid FROM pg_database WHERE datname <> 'ledgerline'").await;
        let Node { engine, volume, server } = old;
        drop(server);
        let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
        for oid in others.split(' ') {
            let key = oid.parse::<u32>().unwrap().to_be_bytes();
            transaction.delete(TreeId::CATALOG, &key).await.unwrap();
        }
        ledgerline_catalog::migrations::set_earlier_format(&mut transaction).await;
        transaction.commit().await.unwrap().wait().await.unwrap();

        let new = Node::start(volume.replica(), volume.clone(), |_| {});
        volume.promote(&new.engine);
        until(async || connect(&format!("{} dbname=postgres", new.dsn())).await.is_ok()).await;
        for database in ["postgres", "template1"] {
            let refusal = log_in(&new, "r", database).await.err();
            let refusal = refusal.as_ref().map(|it| it.code().unwrap().code());
            assert_eq!(refusal, (!is_open).then_some("42501"), "{revoked}");
        }
        run(&new.client().await, "CREATE DATABASE made").await;
    }
}

#[tokio::test]
async fn a_database_with_grants_of_its_own_can_have_a_slot() {
    let node = Node::writer();
    let client = node.client().await;
    run(&client, "CREATE ROLE r; GRANT CREATE ON DATABASE ledgerline TO r").await;
    let create = "SELECT slot_name FROM pg_create_logical_replication_slot('s', 'test_decoding')";
    assert_eq!(ask(&client, create).await, "s");
}

#[tokio::test]
async fn a_drop_that_a_failover_took_back_makes_no_error_fatal() {
    let node = Node::writer();
    let (admin, watcher, successor) = (node.client().await, node.client().await, node.replica());
    run(&admin, "CREATE DATABASE shop").await;
    let user = enter(&node, "shop").await;
    run(&user, "CREATE TABLE t (id int)").await;
    let dropping = tokio::spawn(async move { admin.batch_execute("DROP DATABASE shop").await });
    let locks = "SELECT count(*) > 0 FROM pg_locks WHERE";
    until(async || ask(&watcher, &format!("{locks} mode = 'AccessExclusiveLock'")).await == "t")
        .await;
    let dsn = format!("{} dbname=shop", node.dsn());
    let login = tokio::spawn(async move { drop(connect(&dsn).await) });
    // The drop waits only so long for the user to leave.
    let is_late = || dropping.is_finished();
    until(async || is_late() || ask(&watcher, &format!("{locks} NOT granted")).await == "t").await;
    node.volume.set_stalled(true);
    drop(user);
    until(async || is_late() || node.volume.batches_in_flight() > 0).await;
    // Gives the login its turn to find the database gone.
    successor.client().await;
    node.volume.promote(&successor.engine);
    node.volume.set_stalled(false);
    assert!(dropping.await.unwrap().is_err());
    login.await.unwrap();

    let session = enter(&node, "shop").await;
    assert_eq!(ask(&session, "SELECT 1 / 0").await, "22012");
    assert_eq!(ask(&session, "SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn a_locale_or_a_collation_is_honoured_or_refused() {
    let node = Node::writer();
    let admin = enter(&node, "postgres").await;
    for (options, answer) in [
        ("LC_CTYPE 'sv_SE.UTF-8'", "0A000"),
        ("LC_COLLATE 'de_DE'", "0A000"),
        ("LOCALE 'pg_c_utf8'", "0A000"),
        ("LOCALE_PROVIDER icu", "0A000"),
        ("TEMPLATE template0 LOCALE_PROVIDER builtin LOCALE 'C.UTF-8'", "0A000"),
        ("TEMPLATE template0 LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'", "0A000"),
        ("LOCALE 'C.UTF-8'", "22023"),
        ("TEMPLATE template0 LC_COLLATE 'POSIX' LOCALE 'C.utf8'", ""),
    ] {
        assert_eq!(ask(&admin, &format!("CREATE DATABASE d {options}")).await, answer, "{options}");
    }
    assert_eq!(ask(&admin, "CREATE DATABASE e TEMPLATE d LC_CTYPE 'C'").await, "22023");
    let client = enter(&node, "d").await;
    run(
        &client,
        r#"CREATE TABLE t (c text COLLATE "C") PARTITION BY LIST (lower(c)); CREATE TABLE other (c text);
           CREATE TYPE pair AS (c text);
           CREATE FUNCTION f(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)';
           CREATE AGGREGATE joined(text) (SFUNC = textcat, STYPE = text)"#,
    )
    .await;
    for (sql, answer) in [
        ("SHOW lc_collate", "C"),
        ("SHOW lc_ctype", "C.UTF-8"),
        ("SELECT lower('É')", "é"),
        (r#"SELECT lower('É' COLLATE "C.utf8")"#, "0A000"),
        ("SELECT joined(c) FROM t", "0A000"),
        ("SELECT f('É'::name)", "É"),
        (r#"SELECT f(c COLLATE "default") FROM (SELECT 'É' COLLATE "C" AS c) s"#, "é"),
        (r#"SELECT * FROM json_to_record('{}') AS r (c text COLLATE "C")"#, "0A000"),
        (r#"ALTER TYPE pair ALTER ATTRIBUTE c TYPE text COLLATE "C""#, "0A000"),
        ("ALTER TABLE t ATTACH PARTITION other DEFAULT", "42P21"),
        (r"SELECT 'e' || chr(769) ~ 'e\M'", "0A000"),
        (r"SELECT '日本' ~ '^\w{1,255}$'", "t"),
        (r"SELECT 'émile@é.fr' ~ '^[\w.+-]{1,64}@[\w-]{1,255}\.\w{2,63}$'", "t"),
        (r"SELECT '日@é.fr' ~ '^[\w.+-]{1,64}@[\w-]{1,255}\.\w{2,63}$'", "2201B"),
    ] {
        assert_eq!(ask(&client, sql).await, answer, "{sql}");
    }
    assert_eq!(ask(&admin, "SELECT lower('É')").await, "É");
}
