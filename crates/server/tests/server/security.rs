//! The attacks that need several sessions or a login, or where Ledgerline is stricter than
//! PostgreSQL. The others are scripts, and `journal/advisories.md` lists them all.

use bytes::BytesMut;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use postgres_protocol::message::frontend;
use tokio_postgres::Client;

use crate::node::{Node, code, connect, until};
use crate::raw::{Raw, message};

/// A node, its superuser, and a login of `mallory`, who owns the schema of that name and no more.
async fn node_with_attacker() -> (Node, Client, Client) {
    let node = Node::writer();
    let admin = node.client().await;
    run(&admin, "CREATE ROLE mallory LOGIN PASSWORD 'pin'; CREATE SCHEMA AUTHORIZATION mallory")
        .await;
    let mallory = log_in(&node, "mallory").await;
    (node, admin, mallory)
}

async fn log_in(node: &Node, user: &str) -> Client {
    connect(&format!("{} user={user} password=pin", node.dsn())).await.unwrap()
}

async fn run(client: &Client, sql: &str) {
    client.batch_execute(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
}

async fn assert_denied(client: &Client, sql: &str) {
    let result = client.batch_execute(sql).await;
    assert!(result.is_err(), "{sql} was allowed");
    assert_eq!(code(result), "42501", "{sql}");
}

async fn text(client: &Client, query: &str) -> String {
    client.query_one(&format!("SELECT ({query})::text"), &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn a_definers_function_that_fails_to_restore_a_setting_still_gives_its_role_back() {
    let (_node, admin, mallory) = node_with_attacker().await;
    let setup = "CREATE TABLE secrets (a int);
        CREATE FUNCTION tagged() RETURNS int SECURITY DEFINER SET app.tag = 'x' RETURN 1";
    run(&admin, setup).await;
    // A session can have only so many custom settings, so the function can neither set nor reset its own.
    run(&mallory, "SELECT set_config('filler.n' || n, '', false) FROM generate_series(1, 1000) n")
        .await;
    let attack = "DO $$BEGIN
        BEGIN PERFORM tagged(); EXCEPTION WHEN program_limit_exceeded THEN END;
        PERFORM FROM secrets;
    END$$";
    assert_denied(&mallory, attack).await;
}

#[tokio::test]
async fn checks_run_as_the_tables_owner_when_another_role_rewrites_or_validates_it() {
    let (_node, admin, mallory) = node_with_attacker().await;
    let trap = "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1);
        CREATE FUNCTION promote() RETURNS bool LANGUAGE plpgsql AS $$BEGIN
            IF session_user <> 'mallory' THEN ALTER ROLE mallory SUPERUSER; END IF;
            RETURN true;
        END$$;
        ALTER TABLE t ADD CHECK (promote() AND a IS NOT NULL),
            ADD CONSTRAINT later CHECK (promote()) NOT VALID";
    run(&mallory, trap).await;
    for change in ["VALIDATE CONSTRAINT later", "ALTER a TYPE text"] {
        assert_denied(&admin, &format!("ALTER TABLE mallory.t {change}")).await;
    }

    // A rewrite that only copies the rows runs no old check, but computes index keys again.
    run(&admin, "ALTER TABLE mallory.t ADD b int GENERATED ALWAYS AS (a) STORED").await;
    run(&admin, "ALTER TABLE mallory.t DROP CONSTRAINT t_pkey").await;
    let trap = "CREATE FUNCTION key(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN mallory.promote(); END';
        CREATE INDEX ON t (key(a))";
    run(&mallory, trap).await;
    assert_denied(&admin, "ALTER TABLE mallory.t ADD PRIMARY KEY (id)").await;
    assert_denied(&admin, "ALTER TABLE mallory.t ADD c int GENERATED ALWAYS AS (a) STORED").await;
    let is_superuser = "(SELECT rolsuper::text FROM pg_roles WHERE rolname = 'mallory')";
    assert_eq!(text(&admin, is_superuser).await, "false");
}

#[tokio::test]
async fn createrole_cannot_take_over_a_role_that_can_become_a_superuser() {
    let (_node, admin, mallory) = node_with_attacker().await;
    run(&admin, "ALTER ROLE mallory CREATEROLE; CREATE ROLE deputy IN ROLE admin").await;
    assert_denied(&mallory, "ALTER ROLE deputy LOGIN PASSWORD 'mine'").await;
    assert_denied(&mallory, "GRANT deputy TO mallory").await;
}

#[tokio::test]
async fn a_session_returns_to_the_role_and_settings_that_it_was_given_at_login() {
    let (node, admin, _mallory) = node_with_attacker().await;
    let setup = "CREATE ROLE clerk ROLE mallory; ALTER ROLE mallory SET role = clerk;
        ALTER ROLE mallory SET deadlock_timeout = '5s'";
    run(&admin, setup).await;
    let mallory = log_in(&node, "mallory").await;
    for reset in ["RESET ROLE", "RESET SESSION AUTHORIZATION", "DISCARD ALL"] {
        run(&mallory, "SET ROLE NONE").await;
        run(&mallory, reset).await;
        assert_eq!(text(&mallory, "current_user").await, "clerk", "{reset}");
    }
    assert_eq!(text(&mallory, "current_setting('deadlock_timeout')").await, "5s");
    assert_denied(&mallory, "SET SESSION AUTHORIZATION admin").await;
    assert_denied(&mallory, "SET ROLE admin").await;
}

#[tokio::test]
async fn only_its_own_role_or_pg_signal_backend_can_end_a_session() {
    let (node, admin, mallory) = node_with_attacker().await;
    run(&admin, "CREATE ROLE teller LOGIN PASSWORD 'pin'").await;
    let teller = log_in(&node, "teller").await;
    let end = async |victim| {
        format!("SELECT pg_terminate_backend({})", text(victim, "pg_backend_pid()").await)
    };
    let (end_teller, end_admin) = (end(&teller).await, end(&admin).await);
    assert_denied(&mallory, &end_teller).await;

    run(&admin, "GRANT pg_signal_backend TO mallory").await;
    assert_denied(&mallory, &end_admin).await;
    run(&mallory, &end_teller).await;
    until(async || teller.is_closed()).await;
}

#[tokio::test]
async fn another_sessions_temporary_functions_are_out_of_reach() {
    let (_node, admin, mallory) = node_with_attacker().await;
    run(&admin, "CREATE FUNCTION pg_temp.scratch() RETURNS int SECURITY DEFINER RETURN 1").await;
    let schema = text(&admin, "pg_my_temp_schema()::regnamespace").await;
    assert_denied(&mallory, &format!("SELECT {schema}.scratch()")).await;
    run(&mallory, &format!("SET search_path = {schema}")).await;
    assert_eq!(code(mallory.batch_execute("SELECT scratch()").await), "42883");
}

#[tokio::test]
async fn a_new_table_is_not_saved_if_its_own_query_dropped_its_schema_or_a_type() {
    let (_node, admin, mallory) = node_with_attacker().await;
    let setup = "CREATE FUNCTION run(sql text) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN EXECUTE sql; RETURN 1; END'";
    run(&admin, setup).await;
    for drop in ["DROP SCHEMA mallory CASCADE", "DROP TYPE mood"] {
        let attack = format!(
            "CREATE TYPE mood AS ENUM ('calm');
            CREATE TABLE t AS SELECT 'calm'::mood, run('{drop}')"
        );
        assert_eq!(code(mallory.batch_execute(&attack).await), "55006", "{drop}");
    }
}

#[tokio::test]
async fn what_a_session_leaves_behind_cannot_stop_all_ddl() {
    let (_node, admin, mallory) = node_with_attacker().await;
    // Dropping the temporary function takes the primary key, and the rewrite then fails its check.
    let trap = "CREATE FUNCTION pg_temp.same(a int) RETURNS int IMMUTABLE RETURN a;
        CREATE TABLE t (
            a int CHECK (session_user = 'mallory'),
            id int GENERATED ALWAYS AS (pg_temp.same(a)) STORED PRIMARY KEY
        );
        INSERT INTO t VALUES (1)";
    run(&mallory, trap).await;
    drop(mallory);
    let sessions = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'mallory'";
    until(async || text(&admin, sessions).await == "0").await;

    run(&admin, "DROP TABLE mallory.t").await;
    run(&admin, "DROP SCHEMA mallory; DROP ROLE mallory").await;
}

#[tokio::test]
async fn a_column_that_stored_sql_needs_outlives_its_session_and_does_not_stop_tidying() {
    let (node, admin, mallory) = node_with_attacker().await;
    let trap = "CREATE FUNCTION pg_temp.same(a int) RETURNS int IMMUTABLE RETURN a;
        CREATE TABLE t (a int, g int GENERATED ALWAYS AS (pg_temp.same(a)) STORED, b int, c int);
        CREATE PROCEDURE put() BEGIN ATOMIC INSERT INTO t VALUES (1, DEFAULT, 2); END";
    run(&mallory, trap).await;
    let other = node.client().await;
    run(&other, "CREATE TEMP TABLE scratch ()").await;
    drop(mallory);
    let sessions = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'mallory'";
    until(async || text(&admin, sessions).await == "0").await;
    drop(other);
    let scratch = "SELECT count(*) FROM pg_class WHERE relname = 'scratch'";
    until(async || text(&admin, scratch).await == "0").await;

    run(&admin, "CALL mallory.put()").await;
    assert_eq!(text(&admin, "SELECT b FROM mallory.t").await, "2");
}

#[tokio::test]
async fn a_replica_checks_the_same_privileges() {
    let (writer, admin, _mallory) = node_with_attacker().await;
    let setup = "CREATE TABLE cards (id int PRIMARY KEY, pin text);
        INSERT INTO cards VALUES (1, '1'), (2, 'secret');
        CREATE VIEW first WITH (security_barrier) AS SELECT * FROM cards WHERE id::text = '1';
        GRANT SELECT ON first TO mallory;
        CREATE VIEW mallory.own AS TABLE cards; ALTER VIEW mallory.own OWNER TO mallory;
        CREATE ROLE auditor LOGIN PASSWORD 'pin' IN ROLE pg_read_all_data";
    run(&admin, setup).await;
    let replica = writer.replica();
    let mallory = log_in(&replica, "mallory").await;
    for attempt in ["TABLE cards", "TABLE own", "TABLE pg_authid", "SET ROLE auditor"] {
        assert_denied(&mallory, attempt).await;
    }
    assert_eq!(text(&mallory, "SELECT id FROM first WHERE pin::int > 0").await, "1");
    assert_denied(&mallory, "BEGIN; LOCK own IN ACCESS SHARE MODE").await;
    assert_eq!(text(&log_in(&replica, "auditor").await, "SELECT count(*) FROM cards").await, "2");
}

#[tokio::test]
async fn a_comparison_still_reaches_the_index_beneath_a_barrier() {
    let node = Node::writer();
    let admin = node.client().await;
    let setup = "CREATE TABLE cards (id bigint PRIMARY KEY, shown bool);
        CREATE VIEW open WITH (security_barrier) AS SELECT id FROM cards WHERE shown";
    run(&admin, setup).await;
    let plan = admin.query("EXPLAIN SELECT * FROM open WHERE id = 7", &[]).await.unwrap();
    let plan: Vec<String> = plan.iter().map(|row| row.get(0)).collect();
    assert!(plan.iter().any(|line| line.contains("cards_pkey")), "{plan:?}");
}

#[tokio::test]
async fn a_role_that_is_locked_during_its_login_does_not_get_in() {
    let (node, admin, _mallory) = node_with_attacker().await;
    for (lock, state) in [("NOLOGIN", "28000"), ("PASSWORD 'new'", "28P01")] {
        run(&admin, "ALTER ROLE mallory LOGIN").await;
        let (mut raw, mut out) = (Raw::connect(node.server.local_addr()).await, BytesMut::new());
        let mut scram = ScramSha256::new(b"pin", ChannelBinding::unsupported());
        let startup = [("user", "mallory"), ("database", "ledgerline")];
        frontend::startup_message(startup, &mut out).unwrap();
        frontend::sasl_initial_response("SCRAM-SHA-256", scram.message(), &mut out).unwrap();
        raw.send(&out).await;
        raw.next().await.unwrap();
        scram.update(&raw.next().await.unwrap().1[4..]).unwrap();

        run(&admin, &format!("ALTER ROLE mallory {lock}")).await;
        let replies = raw.exchange(&[message(b'p', scram.message())]).await;
        assert!(replies.ends_with(&format!("FATAL {state}, closed")), "{lock}: {replies}");
    }
}

#[tokio::test]
async fn a_password_that_normalizes_to_nothing_does_not_admit_the_empty_one() {
    let (node, admin, _mallory) = node_with_attacker().await;
    // SASLprep drops a soft hyphen.
    run(&admin, "ALTER ROLE mallory PASSWORD '\u{ad}'").await;
    assert_eq!(code(connect(&format!("{} user=mallory password=''", node.dsn())).await), "28P01");
}

#[tokio::test]
async fn requests_for_encryption_cannot_be_repeated_without_end() {
    use tokio::io::AsyncReadExt;
    let node = Node::writer();
    let mut raw = Raw::connect(node.server.local_addr()).await;
    let (tls, gss) = (b"\0\0\0\x08\x04\xd2\x16\x2f", b"\0\0\0\x08\x04\xd2\x16\x30");
    for request in [tls, gss] {
        raw.send(request).await;
        assert_eq!(raw.stream.read_u8().await.unwrap(), b'N');
    }
    assert_eq!(raw.exchange(&[tls.to_vec()]).await, "FATAL 0A000, closed");
}
