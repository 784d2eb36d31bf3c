//! No role can store a catalog that a node could not read back.

use std::time::Duration;

use tokio_postgres::Client;

use crate::node::{Node, code, connect, until};

async fn as_ordinary_role(node: &Node) -> Client {
    let client = node.client().await;
    client.batch_execute("SET ROLE eve").await.unwrap();
    client
}

async fn node_with_role() -> (Node, Client) {
    let node = Node::writer();
    let admin = node.client().await;
    admin.batch_execute("CREATE ROLE eve; GRANT CREATE ON SCHEMA public TO eve").await.unwrap();
    (node, admin)
}

fn comment(on: &str, bytes: usize) -> String {
    format!("DO $$ BEGIN EXECUTE format('COMMENT ON {on} IS %L', repeat('x', {bytes})); END $$")
}

#[tokio::test]
async fn an_object_that_is_too_large_is_refused() {
    let (node, admin) = node_with_role().await;
    // Each default is stored as 2 MB of zeros.
    let default = format!("numeric[] DEFAULT '{{{}}}'", ["0e-16383"; 128].join(","));
    let list: Vec<_> = (0..20).map(|number| format!("c{number} {default}")).collect();
    let list = list.join(", ");
    let eve = as_ordinary_role(&node).await;
    for statement in [
        format!("CREATE TEMP TABLE t ({list})"),
        format!("CREATE FUNCTION f({list}) RETURNS int LANGUAGE sql AS 'SELECT 1'"),
    ] {
        assert_eq!(code(eve.batch_execute(&statement).await), "54000");
    }

    // It may also grow a little at a time, and the bound holds for a superuser too.
    admin.batch_execute("CREATE TABLE t (a int, b int)").await.unwrap();
    admin.batch_execute(&comment("COLUMN t.a", 20 << 20)).await.unwrap();
    assert_eq!(code(admin.batch_execute(&comment("COLUMN t.b", 20 << 20)).await), "54000");
    node.replica().client().await.batch_execute("SELECT FROM t").await.unwrap();
}

#[tokio::test]
async fn a_full_catalog_refuses_to_grow_and_can_be_made_smaller() {
    let (node, admin) = node_with_role().await;
    let (eve, rival) = (as_ordinary_role(&node).await, as_ordinary_role(&node).await);
    eve.batch_execute("CREATE TABLE small (a int, b int); CREATE TABLE t0 (a int)").await.unwrap();
    eve.batch_execute(&comment("COLUMN t0.a", 30 << 20)).await.unwrap();
    for number in 0..20 {
        let create = format!("CREATE FUNCTION f{number}() RETURNS int LANGUAGE sql AS 'SELECT 1'");
        eve.batch_execute(&create).await.unwrap();
    }
    let copy = |table: usize| format!("CREATE TABLE t{table} (LIKE t0 INCLUDING COMMENTS)");
    for table in 1..7 {
        eve.batch_execute(&copy(table)).await.unwrap();
    }

    // There is room for one more. A transaction's own changes count, as do others' when it commits.
    rival.batch_execute(&format!("BEGIN; {}", copy(8))).await.unwrap();
    eve.batch_execute(&format!("BEGIN; {}; SAVEPOINT s", copy(7))).await.unwrap();
    assert_eq!(code(eve.batch_execute(&copy(9)).await), "54000");
    eve.batch_execute("ROLLBACK TO s; COMMIT").await.unwrap();
    assert_eq!(code(rival.batch_execute("COMMIT").await), "54000");

    // Only a superuser can take it past the bound. Even then, whatever makes it smaller works.
    admin.batch_execute(&copy(8)).await.unwrap();
    assert_eq!(code(eve.batch_execute(&comment("TABLE small", 1000)).await), "54000");
    // This gives each function a list of grants, where it had none.
    eve.batch_execute("REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC").await.unwrap();
    let grant = "GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO PUBLIC";
    assert_eq!(code(eve.batch_execute(grant).await), "54000");
    for statement in
        ["ALTER TABLE small DROP COLUMN b", "TRUNCATE small", "DROP TABLE small", "DROP TABLE t1"]
    {
        eve.batch_execute(statement).await.unwrap();
    }
    eve.batch_execute("CREATE TABLE small (a int, b int)").await.unwrap();
}

#[tokio::test]
async fn more_databases_do_not_multiply_the_bound() {
    let (node, admin) = node_with_role().await;
    admin.batch_execute("ALTER ROLE eve CREATEDB").await.unwrap();
    let eve = as_ordinary_role(&node).await;
    let enter = async |database: &str| {
        let client = connect(&format!("{} dbname={database}", node.dsn())).await.unwrap();
        client.batch_execute("SET ROLE eve").await.unwrap();
        client
    };
    let copy = |table: usize| format!("CREATE TABLE t{table} (LIKE t0 INCLUDING COMMENTS);");
    eve.batch_execute("CREATE DATABASE model").await.unwrap();
    let (first, more) = (comment("COLUMN t0.a", 30 << 20), String::from_iter((1..8).map(copy)));
    enter("model")
        .await
        .batch_execute(&format!("CREATE TABLE t0 (a int); {first}; {more}"))
        .await
        .unwrap();
    eve.batch_execute("CREATE DATABASE a TEMPLATE model").await.unwrap();
    assert_eq!(code(eve.batch_execute("CREATE DATABASE b TEMPLATE model").await), "54000");

    // There is room for one more such table, in any database.
    eve.batch_execute(&format!("CREATE TABLE t0 (a int); {first}")).await.unwrap();
    assert_eq!(code(eve.batch_execute(&copy(1)).await), "54000");
    eve.batch_execute("DROP DATABASE a").await.unwrap();
    eve.batch_execute(&copy(1)).await.unwrap();
}

/// A writer's client, and a replica that takes longer to read the catalog than a login may wait.
async fn slow_replica_of_a_large_catalog(database: &str) -> (Node, Client, Node) {
    let node = Node::writer();
    let admin = connect(&format!("{} dbname={database}", node.dsn())).await.unwrap();
    let (small_cache, delay) =
        (ledgerline_server::engine_config(256 << 10), Duration::from_millis(10));
    let replica =
        Node::start(node.volume.slow_replica(small_cache, delay), node.volume.clone(), |config| {
            config.login_timeout = Duration::from_secs(2);
        });
    until(async || connect(&replica.dsn()).await.is_ok()).await;

    // Some 3 MB that do not compress, so a few hundred pages.
    let grow = "DO $$ BEGIN FOR n IN 1..48 LOOP
        EXECUTE format('CREATE TABLE t%s (); COMMENT ON TABLE t%1$s IS %L', n,
            (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 2000)));
        END LOOP; END $$";
    admin.batch_execute(grow).await.unwrap();
    (node, admin, replica)
}

#[tokio::test]
async fn a_catalog_that_takes_longer_to_read_than_a_login_may_wait_shuts_nobody_out() {
    let (_node, _admin, replica) = slow_replica_of_a_large_catalog("ledgerline").await;
    until(async || connect(&replica.dsn()).await.is_ok()).await;
}

#[tokio::test]
async fn such_a_catalog_shuts_nobody_out_of_another_database_either() {
    let (_node, _admin, replica) = slow_replica_of_a_large_catalog("postgres").await;
    until(async || connect(&format!("{} dbname=postgres", replica.dsn())).await.is_ok()).await;
}

#[tokio::test]
async fn a_small_change_to_a_large_catalog_does_not_keep_a_login_out() {
    let (_node, admin, replica) = slow_replica_of_a_large_catalog("ledgerline").await;
    until(async || connect(&replica.dsn()).await.is_ok()).await;
    let reads = || replica.engine.stats().cache_misses;
    let whole = reads();
    admin.batch_execute("CREATE TABLE small ()").await.unwrap();
    until(async || connect(&replica.dsn()).await.is_ok()).await;
    // A busy machine can make any login late, so what counts is how much it had to wait for.
    assert!(reads() - whole < whole / 10, "{} pages were read, of {whole}", reads() - whole);
}

#[tokio::test]
async fn a_change_to_many_small_objects_does_not_keep_a_login_out() {
    log_in_after_many_schemas(|number| format!("CREATE SCHEMA s{number};")).await;
}

/// Known bug W64: the header lists only the last 64 commits.
#[tokio::test]
#[should_panic(expected = "the whole catalog was read")]
async fn many_small_changes_do_not_keep_a_login_out_of_an_idle_node() {
    log_in_after_many_schemas(|number| format!("BEGIN; CREATE SCHEMA s{number}; COMMIT;")).await;
}

async fn log_in_after_many_schemas(create: fn(usize) -> String) {
    let (_node, admin, replica) = slow_replica_of_a_large_catalog("ledgerline").await;
    until(async || connect(&replica.dsn()).await.is_ok()).await;
    let reads = || replica.engine.stats().cache_misses;
    let whole = reads();
    admin.batch_execute(&String::from_iter((0..300).map(create))).await.unwrap();
    until(async || match connect(&replica.dsn()).await {
        Ok(client) => client.batch_execute("SELECT 's299'::regnamespace").await.is_ok(),
        Err(_) => false,
    })
    .await;
    assert!(reads() - whole < whole / 4, "the whole catalog was read");
}

#[tokio::test]
async fn a_node_that_has_missed_any_amount_of_ddl_finds_all_of_it() {
    let node = Node::writer();
    let replica = node.replica();
    let (admin, reader) = (node.client().await, replica.client().await);
    let tables = async |client: &Client| -> String {
        let list = "SELECT string_agg(relname || relnatts, ' ' ORDER BY relname) FROM pg_class
            WHERE relnamespace = 'public'::regnamespace";
        client.query_one(list, &[]).await.unwrap().get(0)
    };
    admin.batch_execute("CREATE TABLE t0 ()").await.unwrap();
    let mut last = 0;
    // The header lists 64 commits, or 256 objects more than the catalog has.
    for (commits, each) in [(1, 1), (3, 2), (64, 1), (65, 1), (1, 300), (3, 100), (1, 1)] {
        for _ in 0..commits {
            let mut sql = format!("BEGIN; ALTER TABLE t{last} ADD a int;");
            if last % 3 == 0 {
                sql += &format!("DROP TABLE t{last};");
            }
            for _ in 0..each {
                last += 1;
                sql += &format!("CREATE TABLE t{last} ();");
            }
            sql += &format!("SAVEPOINT s; DROP TABLE t{last}; ROLLBACK TO s; COMMIT");
            admin.batch_execute(&sql).await.unwrap();
        }
        // A new node has read the whole catalog.
        let expected = tables(&node.replica().client().await).await;
        assert_eq!([tables(&reader).await, tables(&admin).await], [&*expected; 2]);
    }
}
