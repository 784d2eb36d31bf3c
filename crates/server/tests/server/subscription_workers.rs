//! A subscription's workers are bound as clients are: by tables' owners, and by a database's claims.

use tokio_postgres::error::SqlState;

use crate::node::{Node, ask, connect, until, until_answer};

fn subscribe_to(source: &Node) -> String {
    format!("CREATE SUBSCRIPTION s CONNECTION $${}$$ PUBLICATION p", source.dsn())
}

#[tokio::test]
async fn a_tenants_check_runs_as_the_tenant_whichever_table_of_the_tree_it_owns() {
    for owned in ["t", "t1"] {
        let (source, node) = (Node::writer(), Node::writer());
        let (theirs, ours) = (source.client().await, node.client().await);
        let table = "CREATE TABLE t (id int PRIMARY KEY)";
        ask(
            &theirs,
            &format!("{table}; INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t"),
        )
        .await;
        let setup = format!(
            "{table} PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t DEFAULT;
            CREATE ROLE other; CREATE ROLE tenant IN ROLE other; ALTER TABLE {owned} OWNER TO tenant;
            CREATE TABLE calls (role name); GRANT ALL ON calls TO PUBLIC;
            CREATE FUNCTION f() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
                BEGIN SET ROLE other; EXCEPTION WHEN insufficient_privilege THEN END;
                INSERT INTO calls VALUES (current_user);
                RETURN true;
            END $$;
            ALTER TABLE {owned} ADD CHECK (f())"
        );
        ask(&ours, &setup).await;
        ask(&ours, &subscribe_to(&source)).await;
        until_answer(&ours, "TABLE t", "1").await;
        ask(&theirs, "INSERT INTO t VALUES (2); UPDATE t SET id = 3 WHERE id = 1").await;
        until_answer(&ours, "TABLE t ORDER BY id", "2\n3").await;
        assert_eq!(ask(&ours, "TABLE calls").await, "tenant\ntenant\ntenant", "{owned}");
    }
}

#[tokio::test]
async fn a_worker_waits_outside_a_database_that_is_being_copied() {
    let (source, node) = (Node::writer(), Node::writer());
    let (theirs, admin, blocker) =
        (source.client().await, node.client().await, node.client().await);
    let enter = async |name| connect(&format!("{} dbname={name}", node.dsn())).await.unwrap();
    let table = "CREATE TABLE t (id int PRIMARY KEY)";
    let publish =
        "CREATE ROLE feed SUPERUSER LOGIN PASSWORD 'pin'; CREATE PUBLICATION p FOR TABLE t";
    ask(&theirs, &format!("{table}; INSERT INTO t VALUES (1); {publish}")).await;
    ask(&admin, "CREATE DATABASE model").await;
    ask(&admin, "CREATE DATABASE spare").await;
    let ours = enter("model").await;
    ask(&ours, table).await;
    ask(&ours, &subscribe_to(&source).replace("$$ ", " user=feed password=pin$$ ")).await;
    until_answer(&ours, "TABLE t", "1").await;
    drop(ours);

    // The worker loses its source, and the copy waits for its name once it has found the template empty.
    ask(&theirs, "ALTER ROLE feed NOLOGIN").await;
    let end_feeds = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'feed'";
    until_answer(&theirs, end_feeds, "").await;
    ask(&blocker, "BEGIN; ALTER DATABASE spare RENAME TO copy").await;
    let copy = async {
        while let Err(error) = admin.batch_execute("CREATE DATABASE copy TEMPLATE model").await {
            assert_eq!(error.code(), Some(&SqlState::OBJECT_IN_USE));
        }
    };
    let reconnect = async {
        let watcher = node.client().await;
        let copier = "SELECT wait_event_type FROM pg_stat_activity WHERE query LIKE 'CREATE%model'
            AND state = 'active'";
        until_answer(&watcher, copier, "Lock").await;
        ask(&theirs, "ALTER ROLE feed LOGIN; INSERT INTO t VALUES (2)").await;
        let end = ask(&theirs, "SELECT pg_current_wal_lsn()").await;
        let is_applied =
            format!("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'");
        let is_applied = format!("SELECT EXISTS ({is_applied})");
        let waiters = || node.engine.locks().iter().filter(|lock| !lock.granted).count();
        until(async || waiters() == 2 || ask(&theirs, &is_applied).await == "t").await;
        ask(&blocker, "ROLLBACK").await;
    };
    tokio::join!(copy, reconnect);
    assert_eq!(ask(&enter("copy").await, "TABLE t").await, "1");
    until_answer(&enter("model").await, "TABLE t", "1\n2").await;
}
