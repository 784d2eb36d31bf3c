//! The counter of oids goes round, and no oid means two things at once.

use ledgerline_sql::catalog::{FIRST_USER_OID, set_oid_counter};
use tokio_postgres::Client;

use crate::node::{Node, code};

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
