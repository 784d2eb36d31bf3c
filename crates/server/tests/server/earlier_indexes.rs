//! An index that release 0.2.0 may have computed otherwise gives no wrong answer before it is rebuilt.

use ledgerline_catalog::FIRST_USER_OID;
use ledgerline_engine::{Config, Isolation, LockMode, LockName, Transaction, Wait};
use tokio_postgres::Client;

use crate::earlier_builds::{rewritten, unserved};
use crate::node::{Node, ask, code, until};

const DUE: &str = "CREATE FUNCTION due(n int) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql
    AS $$ BEGIN RETURN make_timestamptz(2020, 1, 1, 0, 0, 0, '+0100') + n * interval '1 day'; END $$";
const SHAPES: [&str; 2] = ["", "PARTITION BY LIST (k); CREATE TABLE leaf PARTITION OF t DEFAULT"];
const SEARCH: &str = "SELECT n FROM t WHERE due(n) = due(1)";

/// A writer whose unique index has other entries than it computes, and what holds up the rebuild.
async fn upgraded(shape: &str) -> (Node, Transaction) {
    let indexed = if shape.is_empty() { "t" } else { "leaf" };
    let schema = format!(
        "{DUE}; CREATE TABLE t (n int, k int) {shape}; INSERT INTO t VALUES (1);
         CREATE UNIQUE INDEX ON {indexed} (due(n + 1000))"
    );
    let (engine, volume) = unserved((" + 1000", ""), &schema, |_| {}).await;
    let mut holder = engine.connect(0).begin(Isolation::ReadCommitted);
    for oid in FIRST_USER_OID..FIRST_USER_OID + 30 {
        holder
            .lock(LockName::Object(oid.into()), LockMode::RowExclusive, Wait::Block)
            .await
            .unwrap();
    }
    (Node::start(engine, volume, |_| {}), holder)
}

async fn searches_index(client: &Client) -> bool {
    ask(client, &format!("EXPLAIN {SEARCH}")).await.contains("t_due_idx")
}

#[tokio::test]
async fn until_the_rebuild_queries_keep_off_the_index_and_writes_wait() {
    for shape in SHAPES {
        let (node, holder) = upgraded(shape).await;
        let (client, replica) = (node.client().await, node.replica());
        let leaf = if shape.is_empty() { "t" } else { "leaf" };
        let stable = format!(
            "CREATE FUNCTION found() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN ({SEARCH}); END $$"
        );
        ask(&client, &stable).await;
        let old = node.client().await;
        ask(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM pg_class LIMIT 1").await;
        for reader in [&client, &replica.client().await] {
            for sql in [SEARCH, &SEARCH.replace(" t ", &format!(" {leaf} ")), "SELECT found()"] {
                assert_eq!(ask(reader, sql).await, "1", "{sql}");
                assert_eq!(reader.query_one(sql, &[]).await.unwrap().get::<_, i32>(0), 1, "{sql}");
            }
        }

        let impatient = node.client().await;
        ask(&impatient, "SET lock_timeout = '1ms'").await;
        for sql in ["INSERT INTO t VALUES (1)", "COPY t FROM STDIN", "DELETE FROM t"] {
            let error = impatient.batch_execute(sql).await.unwrap_err();
            let message = error.as_db_error().unwrap().message();
            assert!(message.contains("still being checked"), "{sql}: {message}");
        }
        // A foreign key's check holds such a lock, and its transaction may then wait for the rebuild.
        ask(&impatient, "RESET lock_timeout; BEGIN; LOCK t IN ROW SHARE MODE").await;
        let duplicate = client.execute("INSERT INTO t VALUES (1)", &[]);
        let (duplicate, ()) = tokio::join!(biased; duplicate, async { drop(holder) });
        assert_eq!(code(duplicate), "23505");
        assert_eq!(ask(&old, SEARCH).await, "1");
    }
}

#[tokio::test]
async fn a_checked_index_stays_in_use_after_a_failover() {
    let (node, holder) = upgraded("").await;
    let replica = node.replica();
    let clients = [node.client().await, replica.client().await];
    for client in &clients {
        assert!(!searches_index(client).await);
    }
    drop(holder);
    for client in &clients {
        until(async || searches_index(client).await).await;
    }
    let successor = node.successor(Config::with_cache(16 << 20));
    assert!(searches_index(&successor.client().await).await);
}

/// Commits in a term without a server, as a writer does that dies at once.
async fn write_without_a_record(node: &Node) {
    let engine = node.volume.writer();
    let mut write = engine.connect(0).begin(Isolation::ReadCommitted);
    write.create_tree().await.unwrap();
    write.commit().await.unwrap().wait().await.unwrap();
}

#[tokio::test]
async fn a_volume_that_this_release_has_made_is_never_in_doubt() {
    let node = Node::writer();
    let schema = format!("{DUE}; CREATE TABLE t (n int); CREATE UNIQUE INDEX ON t (due(n))");
    ask(&node.client().await, &schema).await;
    let replica = node.replica();
    write_without_a_record(&node).await;
    assert!(searches_index(&replica.client().await).await);
}

#[tokio::test]
async fn a_sound_index_that_rests_on_settings_stays_unique_and_takes_writes() {
    for (stored, own) in [
        ("DATABASE ledgerline SET TimeZone = 'Asia/Tokyo'", "TimeZone = 'Asia/Tokyo'"),
        ("DATABASE ledgerline SET TimeZone = 'Asia/Tokyo'", "TimeZone = 'UTC'"),
        ("ROLE admin SET TimeZone = 'Asia/Tokyo'", "TimeZone = 'Asia/Tokyo'"),
        ("ROLE admin SET TimeZone = 'Asia/Tokyo'", "TimeZone = 'UTC'"),
    ] {
        let schema = format!(
            "ALTER {stored}; SET {own};
             CREATE FUNCTION due(n int) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql
                 AS $$ BEGIN RETURN make_timestamptz(n, 1, 1, 0, 0, 0); END $$;
             CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE UNIQUE INDEX ON t (due(n))"
        );
        let node = rewritten(("", ""), &schema).await;
        let client = node.client().await;
        ask(&client, &format!("SET {own}")).await;
        assert_eq!(code(client.batch_execute("INSERT INTO t VALUES (1)").await), "23505", "{own}");
        ask(&client, "INSERT INTO t VALUES (2)").await;
        until(async || searches_index(&client).await).await;
    }
}

#[tokio::test]
async fn a_unique_index_that_cannot_be_rebuilt_admits_nothing_until_it_is_mended() {
    let schema = format!(
        "{DUE}; CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2);
         CREATE UNIQUE INDEX ON t (due(n * 10 / 10))"
    );
    let node = rewritten((" * 10", ""), &schema).await;
    let client = node.client().await;
    assert_eq!(code(client.batch_execute("INSERT INTO t VALUES (3)").await), "55000");
    assert_eq!(ask(&client, "SELECT count(*) FROM t WHERE due(n / 10) = due(0)").await, "2");
    ask(&client, "DELETE FROM t WHERE n = 2").await;
    ask(&node.client().await, "REINDEX INDEX t_due_idx").await;
    assert_eq!(code(client.batch_execute("INSERT INTO t VALUES (3)").await), "23505");
    ask(&client, "INSERT INTO t VALUES (10)").await;
}

#[tokio::test]
async fn nor_does_one_whose_function_now_refuses_a_row() {
    let schema = format!(
        "{DUE}; CREATE TABLE t (n int); INSERT INTO t VALUES (0), (1);
         CREATE UNIQUE INDEX ON t (due(10 / (n + 1)))"
    );
    let node = rewritten((" + 1", ""), &schema).await;
    let client = node.client().await;
    assert_eq!(code(client.batch_execute("INSERT INTO t VALUES (1)").await), "55000");
}

#[tokio::test]
async fn nor_does_one_that_the_writer_cannot_compute() {
    let schema = "SET app.shift = 0;
        CREATE FUNCTION shifted(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN n + current_setting('app.shift')::int; END $$;
        CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE UNIQUE INDEX i ON t (shifted(n + 1000))";
    for (cure, outcome) in [
        ("REINDEX INDEX i", Some("23505")),
        ("REINDEX INDEX CONCURRENTLY i", Some("23505")),
        ("REINDEX TABLE t", Some("23505")),
        ("DROP INDEX i", None),
    ] {
        let node = rewritten((" + 1000", ""), schema).await;
        assert_eq!(
            code(node.client().await.batch_execute("INSERT INTO t VALUES (1)").await),
            "55000"
        );
        let successor = node.successor(Config::with_cache(16 << 20));
        let client = successor.client().await;
        ask(&client, "SET app.shift = 0").await;
        assert_eq!(code(client.batch_execute("INSERT INTO t VALUES (1)").await), "55000");
        assert_eq!(ask(&client, "SELECT n FROM t WHERE shifted(n) = 1").await, "1");
        ask(&client, cure).await;
        let inserted = client.batch_execute("INSERT INTO t VALUES (1)").await;
        assert_eq!(inserted.is_err().then(|| code(inserted)).as_deref(), outcome, "{cure}");
    }
}

#[tokio::test]
async fn words_in_another_function_do_not_turn_an_index_off() {
    let node = Node::writer();
    let client = node.client().await;
    let schema = "CREATE FUNCTION shown(oid) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE TABLE t (id oid); CREATE INDEX by_shown ON t (shown(id));
        CREATE FUNCTION other() RETURNS int LANGUAGE sql AS 'SELECT 1 /* no json here */'";
    ask(&client, schema).await;
    let plan = ask(&client, "EXPLAIN SELECT * FROM t WHERE shown(id) = '1'").await;
    assert!(plan.contains("by_shown"), "{plan}");
}

#[tokio::test]
async fn an_index_that_no_changed_function_reaches_is_read_before_any_migration() {
    let schema = "CREATE TYPE state AS ENUM ('open'); CREATE TABLE t (email text, s state);
        CREATE UNIQUE INDEX by_email ON t (lower(email)) WHERE s = 'open'";
    let (_engine, volume) = unserved(("", ""), schema, |_| {}).await;
    let replica = Node::start(volume.replica(), volume, |_| {});
    let search = "EXPLAIN SELECT * FROM t WHERE lower(email) = 'a' AND s = 'open'";
    let plan = ask(&replica.client().await, search).await;
    assert!(plan.contains("by_email"), "{plan}");
}
