//! A first copy takes from PostgreSQL exactly the tables and the columns that the stream brings.

use ledgerline_testbed::{connect, query};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_postgres::Client;

use super::{assert_same_rows, servers, until_caught_up, until_true};

const IS_COPIED: &str = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel";

async fn subscribe(subscriber: &Client, dsn: &str, publications: &str) {
    let create = format!("CREATE SUBSCRIPTION s CONNECTION '{dsn}' PUBLICATION {publications}");
    query(subscriber, &create).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_that_are_published_at_several_levels_are_copied_once() {
    let (_cluster, postgres, [ours, theirs]) = servers().await;
    let tables = "CREATE TABLE plain (n int);
        CREATE TABLE root (n int) PARTITION BY RANGE (n);
        CREATE TABLE middle PARTITION OF root FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (n);
        CREATE TABLE leaf PARTITION OF middle DEFAULT;
        CREATE TABLE rest PARTITION OF root DEFAULT";
    let rows = "INSERT INTO root VALUES (1), (11); INSERT INTO plain VALUES (1)";
    let publish = "CREATE PUBLICATION a FOR ALL TABLES;
        CREATE PUBLICATION b FOR TABLE middle WITH (publish_via_partition_root);
        CREATE PUBLICATION c FOR TABLE root WITH (publish_via_partition_root)";
    query(&theirs, &[tables, rows, publish].join(";")).await.unwrap();
    query(&ours, tables).await.unwrap();
    subscribe(&ours, &postgres.dsn, "a, b, c").await;
    until_true(&ours, IS_COPIED).await;
    query(&theirs, rows).await.unwrap();
    until_caught_up(&theirs).await;
    assert_same_rows(&ours, &theirs, &["root", "plain"]).await;
}

/// Returns how to reach the server through a proxy that changes its answer to `SHOW server_version_num`.
pub(super) async fn posing_as_version_18(postgres: &Client) -> String {
    let address = format!("127.0.0.1:{}", query(postgres, "SHOW port").await.unwrap());
    let version = query(postgres, "SHOW server_version_num").await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    let serve = async move |mut near: TcpStream| -> std::io::Result<()> {
        let mut far = TcpStream::connect(&address).await?;
        let ((mut requests, mut replies), (mut from, mut to)) = (near.split(), far.split());
        let reply = async {
            loop {
                let (tag, length) = (from.read_u8().await?, from.read_u32().await?);
                let mut body = vec![0; length as usize - 4];
                from.read_exact(&mut body).await?;
                if tag == b'D' && body.get(6..) == Some(version.as_bytes()) {
                    body[6..].copy_from_slice(b"180000");
                }
                replies.write_all(&[&[tag][..], &length.to_be_bytes(), &body].concat()).await?;
            }
        };
        tokio::select! { ended = reply => ended, _ = tokio::io::copy(&mut requests, &mut to) => Ok(()) }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let serve = serve.clone();
            tokio::spawn(async move { serve(near).await });
        }
    });
    format!("postgresql://ledgerline@127.0.0.1:{port}/ledgerline?sslmode=disable")
}

/// PostgreSQL 15 lists every generated column as published, as 18 does only for those that are.
#[tokio::test(flavor = "multi_thread")]
async fn a_generated_column_is_copied_if_the_source_publishes_it() {
    let (_cluster, postgres, [ours, theirs]) = servers().await;
    let source = "CREATE TABLE t (n int, twice int GENERATED ALWAYS AS (2 * n) STORED);
        INSERT INTO t VALUES (4); CREATE PUBLICATION p FOR TABLE t";
    query(&theirs, source).await.unwrap();
    query(&ours, "CREATE TABLE t (n int, twice int)").await.unwrap();
    for (dsn, row) in [(postgres.dsn.clone(), "4|"), (posing_as_version_18(&theirs).await, "4|8")] {
        subscribe(&ours, &dsn, "p").await;
        until_true(&ours, IS_COPIED).await;
        query(&ours, "DROP SUBSCRIPTION s").await.unwrap();
        assert_eq!(query(&ours, "DELETE FROM t RETURNING *").await.unwrap(), row);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_has_taken_a_tables_name_since_the_snapshot_is_read_in_its_place() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let blocker = cluster.writer().await;
    let source =
        "CREATE TABLE t (n bigint); CREATE PUBLICATION p FOR TABLE t;
        CREATE FUNCTION spy() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'it ran'; END $$;
        CREATE VIEW a_view AS SELECT spy() AS n; CREATE TABLE a_table AS SELECT 7 AS n";
    query(&theirs, source).await.unwrap();
    query(&ours, "CREATE TABLE t (n bigint)").await.unwrap();
    for other in ["a_view", "a_table"] {
        let swap = format!(
            "ALTER TABLE t RENAME TO x; ALTER TABLE {other} RENAME TO t; ALTER TABLE x RENAME TO {other}"
        );
        query(&blocker, "BEGIN; LOCK t IN SHARE MODE").await.unwrap();
        subscribe(&ours, &postgres.dsn, "p WITH (disable_on_error)").await;
        until_true(&ours, "SELECT srsubstate = 'd' FROM pg_subscription_rel").await;
        query(&theirs, &swap).await.unwrap();
        query(&blocker, "COMMIT").await.unwrap();
        let has_ended =
            format!("SELECT sync_error_count > 0 OR ({IS_COPIED}) FROM pg_stat_subscription_stats");
        until_true(&ours, &has_ended).await;
        let error = query(&ours, "SELECT last_error FROM pg_stat_subscription_stats").await;
        assert!(!error.unwrap().contains("it ran"));
        query(&ours, "DROP SUBSCRIPTION s").await.unwrap();
        assert_eq!(query(&ours, "TABLE t").await.unwrap(), "", "{other}");
        query(&theirs, &swap).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_that_is_moved_during_a_copy_is_refused() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let blocker = cluster.writer().await;
    query(&theirs, "CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t").await.unwrap();
    query(&ours, "CREATE TABLE t (n int)").await.unwrap();
    query(&blocker, "BEGIN; LOCK t IN SHARE MODE").await.unwrap();
    subscribe(&ours, &postgres.dsn, "p").await;
    until_true(&ours, "SELECT srsubstate = 'd' FROM pg_subscription_rel").await;
    for sql in [
        "INSERT INTO t VALUES (1)",
        "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())",
        "INSERT INTO t VALUES (2)",
    ] {
        query(&theirs, sql).await.unwrap();
    }
    query(&blocker, "COMMIT").await.unwrap();
    let has_ended = "SELECT last_error ~ 'ahead of the subscription' OR EXISTS (TABLE t)
        FROM pg_stat_subscription_stats";
    until_true(&ours, has_ended).await;
    assert_eq!(query(&ours, "TABLE t").await.unwrap(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_outlasts_the_sources_timeouts() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let (blocker, watcher) = (cluster.writer().await, connect(&postgres.dsn).await.unwrap());
    let source = "CREATE TABLE t AS SELECT 1 AS n; CREATE PUBLICATION p FOR TABLE t;
        ALTER DATABASE ledgerline SET lock_timeout = '1ms'";
    query(&theirs, source).await.unwrap();
    query(&ours, "CREATE TABLE t (n int)").await.unwrap();
    query(&blocker, "BEGIN; LOCK t IN SHARE MODE").await.unwrap();
    subscribe(&ours, &postgres.dsn, "p").await;
    until_true(&ours, "SELECT srsubstate = 'd' FROM pg_subscription_rel").await;
    query(&theirs, "BEGIN; LOCK t").await.unwrap();
    query(&blocker, "COMMIT").await.unwrap();
    until_true(&watcher, "SELECT min(waitstart) < now() - interval '1 s' FROM pg_locks").await;
    query(&theirs, "COMMIT").await.unwrap();
    until_true(&ours, "SELECT count(*) = 1 FROM t").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_row_is_shown_to_superusers_and_not_logged() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let table = "CREATE TABLE cards (number text, credit int)";
    let fill = "INSERT INTO cards VALUES ('4111-1111', -1); CREATE PUBLICATION p FOR ALL TABLES";
    query(&theirs, &format!("{table}; {fill}")).await.unwrap();
    query(&ours, &format!("{table}; ALTER TABLE cards ADD CHECK (credit > 0)")).await.unwrap();
    let create = format!("CREATE SUBSCRIPTION s CONNECTION $${}$$ PUBLICATION p", postgres.dsn);
    query(&ours, &create).await.unwrap();
    until_true(&ours, "SELECT last_error LIKE '%4111-1111%' FROM pg_stat_subscription_stats").await;
    let names = cluster.names(|node| node.dsn.is_some()).await;
    let log: String = names.iter().map(|name| cluster.log(name)).collect();
    assert!(log.contains("23514") && !log.contains("4111-1111"), "{log}");
}

#[tokio::test]
async fn what_a_routine_raises_is_not_logged_whatever_its_code() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let fill =
        "CREATE TABLE cards AS SELECT '4111-1111' AS number; CREATE PUBLICATION p FOR ALL TABLES";
    query(&theirs, fill).await.unwrap();
    let schema = "CREATE FUNCTION is_free(text) RETURNS bool LANGUAGE plpgsql
            AS $$ BEGIN RAISE 'card % is busy', $1 USING ERRCODE = '40P01'; END $$;
        CREATE TABLE cards (number text CHECK (is_free(number)))";
    query(&ours, schema).await.unwrap();
    let create = format!("CREATE SUBSCRIPTION s CONNECTION $${}$$ PUBLICATION p", postgres.dsn);
    query(&ours, &create).await.unwrap();
    until_true(&ours, "SELECT last_error LIKE '%4111-1111%' FROM pg_stat_subscription_stats").await;
    let names = cluster.names(|node| node.dsn.is_some()).await;
    let log: String = names.iter().map(|name| cluster.log(name)).collect();
    assert!(log.contains("40P01") && !log.contains("4111-1111"), "{log}");
}
