//! What `pg_dump` and `pg_dumpall` write restores whole, in whatever order they create things.

use ledgerline_catalog::set_oid_counter;
use tokio::process::Command;

use crate::node::{Node, PASSWORD, USER, ask, code, connect, psql};
use crate::user_types::restored;

async fn dump(program: &str, flags: &[&str], dsn: &str) -> String {
    let mut command = Command::new(program);
    command.args(flags).args(["--no-password", "--dbname", dsn]).env("PGPASSWORD", PASSWORD);
    let dumped = command.output().await.unwrap();
    assert!(dumped.status.success(), "{}", String::from_utf8_lossy(&dumped.stderr));
    String::from_utf8(dumped.stdout).unwrap()
}

/// Runs a script to its end, and returns its errors.
async fn load(node: &Node, script: &str) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, script).unwrap();
    let output = psql(&node.dsn()).arg("-f").arg(file.path()).output().await.unwrap();
    String::from_utf8(output.stderr).unwrap()
}

async fn node_with(schema: &str) -> Node {
    let node = Node::writer();
    ask(&node.client().await, schema).await;
    node
}

async fn ask_restored(schema: &str, query: &str) -> String {
    ask(&restored(&node_with(schema).await).await.client().await, query).await
}

#[tokio::test]
async fn defaults_have_distinct_oids_however_far_apart_their_tables_are() {
    let node = Node::writer();
    let client = node.client().await;
    for at in 1..=4 {
        set_oid_counter(&node.engine, 0, at << 20).await;
        let create = format!("CREATE TABLE t{at} (id serial); INSERT INTO t{at} DEFAULT VALUES");
        ask(&client, &create).await;
    }
    assert_eq!(ask(&client, "SELECT count(DISTINCT oid) FROM pg_attrdef").await, "4");
    let copy = restored(&node).await;
    assert_eq!(ask(&copy.client().await, "SELECT * FROM t1, t2, t3, t4").await, "1|1|1|1");
}

#[tokio::test]
async fn a_load_with_disabled_triggers_fires_none_and_takes_keys_in_a_circle() {
    let schema = "
        CREATE TABLE accounts (id int PRIMARY KEY, balance int, last int);
        CREATE TABLE payments (id int PRIMARY KEY, account int REFERENCES accounts) PARTITION BY LIST (id);
        CREATE TABLE all_payments PARTITION OF payments DEFAULT;
        ALTER TABLE accounts ADD FOREIGN KEY (last) REFERENCES payments;
        CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN UPDATE public.accounts SET balance = balance - 30, last = NEW.id; RETURN NEW; END';
        CREATE TRIGGER post AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION post()";
    let (node, copy) = (node_with(schema).await, node_with(schema).await);
    let rows = "INSERT INTO accounts VALUES (1, 100); INSERT INTO payments VALUES (7, 1)";
    ask(&node.client().await, rows).await;
    let script = dump("pg_dump", &["--data-only", "--disable-triggers"], &node.dsn()).await;
    assert_eq!(load(&copy, &script).await, "");
    let client = copy.client().await;
    assert_eq!(ask(&client, "TABLE accounts").await, "1|70|7");
    for write in
        ["INSERT INTO payments VALUES (8, 2)", "DELETE FROM accounts", "DELETE FROM payments"]
    {
        assert_eq!(code(client.batch_execute(write).await), "23503", "{write}");
    }
}

#[tokio::test]
async fn only_a_superuser_disables_keys_and_only_those_of_one_table_so_far() {
    let node = node_with(
        "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int REFERENCES p ON DELETE CASCADE);
         INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1);
         CREATE ROLE app; ALTER TABLE c OWNER TO app; ALTER TABLE p DISABLE TRIGGER ALL;
         CREATE TABLE later (id int REFERENCES p); INSERT INTO later VALUES (2);
         ALTER TABLE p ENABLE TRIGGER USER; DELETE FROM p WHERE id = 1",
    )
    .await;
    let client = node.client().await;
    assert_eq!(ask(&client, "TABLE c").await, "1");
    for (statement, state) in [
        ("INSERT INTO c VALUES (3)", "23503"),
        ("DELETE FROM p", "23503"),
        ("SET LOCAL ROLE app; ALTER TABLE c DISABLE TRIGGER ALL", "42501"),
    ] {
        assert_eq!(code(client.batch_execute(statement).await), state, "{statement}");
    }
}

#[tokio::test]
async fn a_clean_restore_replaces_a_template() {
    let node = node_with("CREATE DATABASE tenant IS_TEMPLATE true").await;
    let tenant = node.dsn().replace("dbname=ledgerline", "dbname=tenant");
    ask(&connect(&tenant).await.unwrap(), "CREATE TABLE fees AS SELECT 30").await;
    let script = dump("pg_dump", &["--clean", "--if-exists", "--create"], &tenant).await;
    assert_eq!(load(&node, &script).await, "");
    assert_eq!(ask(&connect(&tenant).await.unwrap(), "TABLE fees").await, "30");
    assert_eq!(load(&Node::writer(), &script).await, "");

    let client = node.client().await;
    let update = "UPDATE pg_catalog.pg_database SET datistemplate = false WHERE datname = 'tenant'";
    let as_other = format!("CREATE ROLE app; SET LOCAL ROLE app; {update}");
    assert_eq!(code(client.batch_execute(&as_other).await), "42501");
    assert_eq!(code(client.batch_execute(&format!("{update} AND false")).await), "0A000");
    assert_eq!(client.execute(update, &[]).await.unwrap(), 1);
}

#[tokio::test]
async fn the_first_superuser_keeps_its_password_when_all_roles_are_restored() {
    let (node, copy) = (node_with("CREATE TABLE t AS SELECT 7").await, Node::writer());
    let script = dump("pg_dumpall", &[], &node.dsn()).await;
    let verifier =
        |role: &str| format!("SELECT rolpassword FROM pg_authid WHERE rolname = '{role}'");
    let client = node.client().await;
    let own = ask(&client, &verifier(USER)).await;
    let other = ask(&client, &format!("CREATE ROLE r PASSWORD 'other'; {}", verifier("r"))).await;
    assert!(script.contains(&own));
    load(&copy, &script.replace(&own, &other)).await;
    let client = copy.client().await;
    assert_eq!(ask(&client, "TABLE t").await, "7");
    ask(&client, &format!("ALTER ROLE {USER} PASSWORD '{other}'")).await;
    assert_eq!(ask(&client, &verifier(USER)).await, other);
}

#[tokio::test]
async fn later_versions_key_words_are_plain_names() {
    let schema = r#"CREATE TABLE "system_user" ("system_user" text); INSERT INTO "system_user" VALUES ('a');
        CREATE FUNCTION "json_value"("merge_action" int) RETURNS int RETURN "merge_action""#;
    let query =
        "SELECT SYSTEM_USER, json_value(1), 'system_user', json_object('{}') FROM system_user";
    assert_eq!(ask_restored(schema, query).await, "a|1|system_user|{}");
}

#[tokio::test]
async fn what_relies_on_a_partitioned_key_is_restored_before_the_key_is_valid() {
    let schema = "
        CREATE TABLE rides (id int PRIMARY KEY, cents int) PARTITION BY RANGE (id);
        CREATE TABLE all_rides PARTITION OF rides DEFAULT;
        ALTER TABLE rides REPLICA IDENTITY USING INDEX rides_pkey;
        CREATE MATERIALIZED VIEW totals AS SELECT id, cents, count(*) FROM rides GROUP BY id;
        CREATE PROCEDURE ride() BEGIN ATOMIC
            INSERT INTO rides VALUES (1, 5) ON CONFLICT ON CONSTRAINT rides_pkey DO NOTHING; END";
    let query = "CALL ride(); CALL ride(); REFRESH MATERIALIZED VIEW totals;
        SELECT totals.*, relreplident FROM totals, pg_class WHERE relname = 'rides'";
    assert_eq!(ask_restored(schema, query).await, "1|5|1|i");
}

#[tokio::test]
async fn writes_through_views_are_restored_before_triggers_and_refreshes() {
    let schema = "
        CREATE TABLE entries (cents int); CREATE MATERIALIZED VIEW fares AS SELECT 5 AS cents;
        CREATE VIEW allowed AS SELECT * FROM entries WHERE cents IN (TABLE fares) WITH CHECK OPTION;
        CREATE VIEW amounts AS SELECT DISTINCT cents FROM entries;
        CREATE VIEW doubled AS SELECT cents AS plain, 2 * cents AS cents FROM entries;
        CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO public.entries VALUES (NEW.cents); RETURN NEW; END';
        CREATE TRIGGER post INSTEAD OF INSERT ON amounts FOR EACH ROW EXECUTE FUNCTION post();
        CREATE TRIGGER post INSTEAD OF INSERT ON doubled FOR EACH ROW EXECUTE FUNCTION post();
        CREATE UNIQUE INDEX ON entries (cents);
        CREATE PROCEDURE pay() BEGIN ATOMIC
            INSERT INTO amounts VALUES (5); INSERT INTO doubled (cents) VALUES (20);
            INSERT INTO allowed VALUES (5) ON CONFLICT (cents) DO UPDATE SET cents = excluded.cents;
        END";
    assert_eq!(ask_restored(schema, "CALL pay(); SELECT sum(cents) FROM entries").await, "25");
}

#[tokio::test]
async fn an_extensions_functions_stay_in_one_schema() {
    let node = node_with("CREATE EXTENSION pgcrypto; CREATE SCHEMA private").await;
    let moved = "ALTER FUNCTION public.digest(bytea, text) SET SCHEMA private";
    assert_eq!(code(node.client().await.batch_execute(moved).await), "0A000");
}

#[tokio::test]
async fn a_schema_that_a_literal_names_is_dropped_only_with_its_dependents() {
    let node = node_with("CREATE SCHEMA s; CREATE VIEW v AS SELECT 's'::regnamespace::text").await;
    let copy = restored(&node).await;
    let client = copy.client().await;
    assert_eq!(code(client.batch_execute("DROP SCHEMA s").await), "2BP01");
    assert_eq!(ask(&client, "DROP SCHEMA s CASCADE; SELECT to_regclass('v') IS NULL").await, "t");
}

#[tokio::test]
async fn an_extensions_view_is_dumped_in_the_extensions_schema() {
    let node = node_with(
        "CREATE EXTENSION pg_stat_statements; CREATE VIEW v AS SELECT query FROM pg_stat_statements",
    )
    .await;
    assert!(dump("pg_dump", &[], &node.dsn()).await.contains("FROM public.pg_stat_statements"));
    assert_eq!(ask(&restored(&node).await.client().await, "TABLE v LIMIT 0").await, "");
}

#[tokio::test]
async fn a_role_that_a_literal_names_is_dropped_only_after_its_dependents() {
    let node = node_with("CREATE ROLE r; CREATE VIEW v AS SELECT 'r'::regrole::text").await;
    let client = node.client().await;
    assert_eq!(code(client.batch_execute("DROP ROLE r").await), "2BP01");
    assert_eq!(ask(&client, "TABLE v; DROP VIEW v; DROP ROLE r").await, "r");
}

#[tokio::test]
async fn a_replicas_snapshot_does_not_pair_old_rows_with_a_restarted_sequence() {
    for shape in ["", "PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF t DEFAULT"] {
        for restart in ["RESTART IDENTITY", "; SELECT setval('t_id_seq', 1, false)"] {
            let node = Node::writer();
            let (writer, replica) = (node.client().await, node.replica());
            let schema = format!(
                "CREATE TABLE t (id serial, n int) {shape}; INSERT INTO t (n) SELECT generate_series(1, 100)"
            );
            writer.batch_execute(&schema).await.unwrap();
            let dump = replica.client().await;
            dump.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t").await.unwrap();
            writer.batch_execute(&format!("TRUNCATE t {restart}")).await.unwrap();
            let is_past =
                "SELECT is_called AND last_value >= (SELECT max(id) FROM t) FROM t_id_seq";
            assert_eq!(ask(&dump, is_past).await, "t", "{restart}");
            assert_eq!(ask(&dump, "SELECT count(*) FROM pg_sequences").await, "1");
            assert_eq!(ask(&dump, "COMMIT; SELECT last_value FROM t_id_seq").await, "1");
        }
    }
}

#[tokio::test]
async fn a_node_that_serves_an_archive_lists_no_temporary_object() {
    let node = Node::writer();
    let session = node.client().await;
    let schema = "CREATE TABLE kept (id int PRIMARY KEY);
        CREATE TEMP TABLE draft (id serial PRIMARY KEY, parent int REFERENCES draft);
        CREATE TEMP VIEW both_of AS SELECT * FROM kept JOIN draft USING (id)";
    session.batch_execute(schema).await.unwrap();
    let archive = Node::start(node.volume.replica(), node.volume.clone(), |config| {
        config.superuser_password_overrides = true;
    });
    let left = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'
        UNION ALL SELECT count(*) FROM pg_namespace WHERE nspname ~ '^pg_temp'";
    assert_eq!(ask(&archive.client().await, left).await, "0\n0");
    assert!(dump("pg_dump", &[], &archive.dsn()).await.contains("kept_pkey"));
}

#[tokio::test]
async fn a_snapshot_that_writes_sees_its_own_setval_after_anothers_truncate() {
    let node = Node::writer();
    let (writer, other) = (node.client().await, node.client().await);
    ask(&writer, "CREATE TABLE t (id serial); SELECT setval('t_id_seq', 100)").await;
    ask(&writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t_id_seq").await;
    ask(&other, "TRUNCATE t").await;
    let set = "SELECT setval('t_id_seq', 7); SELECT last_value FROM t_id_seq";
    assert_eq!(ask(&writer, set).await, "7\n7");
}
