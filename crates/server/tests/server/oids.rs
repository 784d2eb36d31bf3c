//! The counter of oids goes round, and no oid means two things at once.

use ledgerline_catalog::{FIRST_USER_OID, set_oid_counter};
use tokio_postgres::Client;

use crate::node::{Node, code, connect, until};

/// One of each thing that has an oid. `$` stands for a suffix to its name.
const ONE_OF_EACH: &str = "
    CREATE ROLE r$; CREATE SCHEMA s$; CREATE TYPE e$ AS ENUM ('a', 'b');
    CREATE TABLE t$ (id serial PRIMARY KEY, u int UNIQUE CHECK (u > 0), up int REFERENCES t$, e e$);
    CREATE INDEX ON t$ (up); CREATE VIEW v$ AS SELECT (t$).e FROM t$;
    CREATE FUNCTION f$() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
    CREATE CONSTRAINT TRIGGER g$ AFTER INSERT ON t$ FOR EACH ROW EXECUTE FUNCTION f$();
    ALTER DEFAULT PRIVILEGES IN SCHEMA s$ GRANT SELECT ON TABLES TO r$;
    INSERT INTO t$ VALUES (1, 1, 1, 'b')";

async fn number(client: &Client, query: &str) -> i64 {
    client.query_one(query, &[]).await.unwrap().get(0)
}

async fn oid_of_new_table(client: &Client, name: &str) -> i64 {
    client.batch_execute(&format!("CREATE TABLE {name} ()")).await.unwrap();
    number(client, &format!("SELECT '{name}'::regclass::oid::bigint")).await
}

#[tokio::test]
async fn a_volume_that_has_used_every_oid_goes_on_with_those_that_are_free() {
    let first = Node::writer();
    let second = first.replica();
    let client = first.client().await;
    // The first ones lie apart, so that the counter must pass over them in several steps.
    let mut made = 0;
    for (at, statement) in ONE_OF_EACH.replace('$', "0").split(";\n").enumerate() {
        client.batch_execute(statement).await.unwrap();
        set_oid_counter(&first.engine, 0, FIRST_USER_OID + 100 * (at as u32 + 1)).await;
    }
    for (laps, next) in [(0, u32::MAX), (1, u32::MAX - 4), (2, u32::MAX - 100)] {
        set_oid_counter(&first.engine, laps, next).await;
        for _ in 0..12 {
            made += 1;
            client.batch_execute(&ONE_OF_EACH.replace('$', &made.to_string())).await.unwrap();
        }
    }
    first.volume.promote(&second.engine);
    let client = second.client().await;
    client.batch_execute(&ONE_OF_EACH.replace('$', "_last")).await.unwrap();

    let catalogs = [
        "roles",
        "namespace",
        "type",
        "enum",
        "class",
        "constraint",
        "proc",
        "trigger",
        "default_acl",
    ];
    let all = catalogs.map(|it| format!("SELECT oid FROM pg_{it}")).join(" UNION ALL ");
    let doubled = format!(
        "SELECT count(*) - count(DISTINCT oid) FROM ({all}) it WHERE oid::bigint >= {FIRST_USER_OID}"
    );
    assert_eq!(number(&client, &doubled).await, 0);
    for suffix in 0..=made {
        let query = format!("SELECT count(*) FROM v{suffix} WHERE e = 'b'");
        assert_eq!(number(&client, &query).await, 1);
    }
}

#[tokio::test]
async fn default_privileges_that_are_not_stored_take_no_oid() {
    let node = Node::writer();
    let client = node.client().await;
    let before = oid_of_new_table(&client, "a").await;
    let revoke = "ALTER DEFAULT PRIVILEGES FOR ROLE admin, admin IN SCHEMA public, public
                  REVOKE ALL ON TABLES FROM PUBLIC";
    client.batch_execute(revoke).await.unwrap();
    assert_eq!(oid_of_new_table(&client, "b").await, before + 3);
}

#[tokio::test]
async fn a_transaction_whose_new_oids_may_have_been_given_out_again_does_not_commit() {
    let node = Node::writer();
    let (slow, other) = (node.client().await, node.client().await);
    slow.batch_execute("BEGIN; CREATE TABLE t (a int)").await.unwrap();
    set_oid_counter(&node.engine, 1, FIRST_USER_OID + 1).await;
    other.batch_execute("CREATE SCHEMA s").await.unwrap();
    assert_eq!(code(slow.batch_execute("COMMIT").await), "40001");
    slow.batch_execute("CREATE TABLE t (a int)").await.unwrap();
}

#[tokio::test]
async fn an_old_snapshot_does_not_take_the_rights_of_a_new_object_with_the_same_oid() {
    let node = Node::writer();
    let (admin, eve) = (node.client().await, node.client().await);
    let setup = "CREATE TABLE secret AS SELECT 7; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'";
    admin.batch_execute(setup).await.unwrap();
    set_oid_counter(&node.engine, 0, u32::MAX - 100).await;
    admin.batch_execute("CREATE ROLE eve").await.unwrap();
    eve.batch_execute("SET ROLE eve; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        .await
        .unwrap();
    admin.batch_execute("DROP TABLE secret; DROP FUNCTION f").await.unwrap();
    set_oid_counter(&node.engine, 0, u32::MAX).await;
    assert_eq!(oid_of_new_table(&admin, "open").await, i64::from(FIRST_USER_OID));
    admin.batch_execute("GRANT SELECT ON open TO eve").await.unwrap();
    assert_eq!(code(eve.batch_execute("SELECT f()").await), "40001");
}

#[tokio::test]
async fn a_function_that_ddl_calls_can_make_objects_after_the_counter_has_gone_round() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute("SELECT 1").await.unwrap();
    set_oid_counter(&node.engine, 0, u32::MAX - 100).await;
    let setup = "CREATE TABLE t AS SELECT 1 AS a;
        CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TABLE made (); RETURN 1; END'";
    client.batch_execute(setup).await.unwrap();
    set_oid_counter(&node.engine, 0, u32::MAX).await;
    client.batch_execute("ALTER TABLE t ADD CHECK (a = f()); TABLE made").await.unwrap();
}

/// Makes the next object take the first oid again.
async fn go_round(node: &Node) {
    set_oid_counter(&node.engine, 1, FIRST_USER_OID).await;
}

#[tokio::test]
async fn a_session_of_a_dropped_role_does_not_become_a_new_role_with_the_same_oid() {
    let node = Node::writer();
    let (admin, replica) = (node.client().await, node.replica());
    admin.batch_execute("CREATE ROLE eve LOGIN PASSWORD 'p'").await.unwrap();
    let as_eve = async |node: &Node| {
        let dsn = format!("{} user=eve password=p", node.dsn());
        until(async || connect(&dsn).await.is_ok()).await;
        connect(&dsn).await.unwrap()
    };
    let steal = "SELECT rolpassword FROM pg_authid";
    let caught = "DO 'BEGIN FOR n IN 1..2 LOOP
        BEGIN PERFORM FROM pg_authid; RETURN; EXCEPTION WHEN OTHERS THEN END; END LOOP; END'";
    let mut sessions = Vec::new();
    for (client, before, after) in [
        (as_eve(&node).await, "", steal),
        (as_eve(&replica).await, "", steal),
        (as_eve(&node).await, "", caught),
        (as_eve(&node).await, "", "SET SESSION AUTHORIZATION admin"),
        (as_eve(&node).await, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SET ROLE admin"),
        (node.client().await, "SET ROLE eve", steal),
        (node.client().await, "SET SESSION AUTHORIZATION eve", steal),
    ] {
        client.batch_execute(before).await.unwrap();
        sessions.push((client, after));
    }

    admin.batch_execute("DROP ROLE eve").await.unwrap();
    go_round(&node).await;
    admin.batch_execute("CREATE ROLE eve SUPERUSER LOGIN PASSWORD 'p'").await.unwrap();
    let oid = "SELECT oid::bigint FROM pg_roles WHERE rolname = 'eve' AND rolsuper";
    let watcher = replica.client().await;
    until(async || watcher.query_opt(oid, &[]).await.unwrap().is_some()).await;
    assert_eq!(number(&admin, oid).await, i64::from(FIRST_USER_OID));
    for (client, statement) in sessions {
        let (first, pipelined) =
            tokio::join!(client.batch_execute(statement), client.batch_execute(steal));
        assert_eq!(code(first), "57P01", "{statement}");
        assert!(pipelined.is_err(), "{statement}");
    }
    as_eve(&node).await.batch_execute(steal).await.unwrap();
}

#[tokio::test]
async fn a_session_goes_on_while_the_counter_passes_its_role() {
    let node = Node::writer();
    let (admin, eve) = (node.client().await, node.client().await);
    admin.batch_execute("CREATE ROLE eve; CREATE SEQUENCE s; GRANT ALL ON s TO eve").await.unwrap();
    eve.batch_execute("SET ROLE eve; SELECT nextval('s')").await.unwrap();
    go_round(&node).await;
    let changes = "CREATE TABLE t (); ALTER ROLE eve RENAME TO ada; ALTER SEQUENCE s RESTART 9";
    admin.batch_execute(changes).await.unwrap();
    assert_eq!(number(&eve, "SELECT currval('s') + lastval()").await, 2);
}

#[tokio::test]
async fn currval_of_a_dropped_sequence_is_not_that_of_a_new_one_with_the_same_oid() {
    let node = Node::writer();
    let (admin, other) = (node.client().await, node.client().await);
    other.batch_execute("CREATE SEQUENCE old START 7; SELECT nextval('old')").await.unwrap();
    admin.batch_execute("DROP SEQUENCE old").await.unwrap();
    go_round(&node).await;
    admin.batch_execute("CREATE SEQUENCE new").await.unwrap();
    let oid = number(&admin, "SELECT 'new'::regclass::oid::bigint").await;
    assert_eq!(oid, i64::from(FIRST_USER_OID));
    assert_eq!(code(other.batch_execute("SELECT currval('new')").await), "55000");
    assert_eq!(code(other.batch_execute("SELECT lastval()").await), "55000");
    assert_eq!(number(&other, "SELECT nextval('new') + currval('new')").await, 2);
}

#[tokio::test]
async fn a_prepared_statement_does_not_read_a_new_table_with_the_same_oid() {
    let node = Node::writer();
    let (admin, other) = (node.client().await, node.client().await);
    admin.batch_execute("CREATE TABLE old AS SELECT 1 AS a").await.unwrap();
    let prepared = other.prepare("SELECT a FROM old").await.unwrap();
    other.query_one(&prepared, &[]).await.unwrap();
    admin.batch_execute("DROP TABLE old").await.unwrap();
    go_round(&node).await;
    assert_eq!(oid_of_new_table(&admin, "new").await, i64::from(FIRST_USER_OID));
    assert_eq!(code(other.query(&prepared, &[]).await), "42P01");
}
