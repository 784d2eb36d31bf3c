//! Replication slots where they meet stalled storage, open transactions, spills, rights and their bound.

use std::pin::pin;

use ledgerline_engine::{Change, ChangeBlock, Isolation};
use ledgerline_log::port::Room;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::{Node, code, connect, psql, until};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, note text)";
const CREATE: &str = "SELECT pg_create_logical_replication_slot('s', 'test_decoding')";
const INSERTED: &str = "SELECT split_part(split_part(data, ':', 4), ' ', 1)
    FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE '%INSERT%'";

/// The first column of every row.
async fn column(client: &Client, sql: &str) -> Vec<String> {
    let first = |message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("null").to_owned()),
        _ => None,
    };
    client.simple_query(sql).await.expect(sql).into_iter().filter_map(first).collect()
}

async fn with_slot() -> (Node, Client) {
    let node = Node::writer();
    let client = node.client().await;
    column(&client, TABLE).await;
    column(&client, CREATE).await;
    (node, client)
}

/// The first blocks of the change log, durable or not. `None` while one is half trimmed.
async fn blocks(node: &Node) -> Option<Vec<ChangeBlock>> {
    let mut txn = node.engine.connect(0).begin(Isolation::ReadCommitted);
    let latest = txn.latest().unwrap();
    txn.read_changes(&latest, 0).await.ok().map(|(blocks, _)| blocks)
}

async fn until_trimmed(node: &Node) {
    until(async || blocks(node).await.is_some_and(|blocks| blocks.is_empty())).await;
}

async fn has_change(node: &Node, note: &[u8]) -> bool {
    let blocks = blocks(node).await.unwrap_or_default();
    blocks.iter().flat_map(|block| block.commits().unwrap()).any(|mut commit| {
        matches!(commit.run.take(&mut 0), Ok(Some((_, Change::Insert((_, row))))) if row.ends_with(note))
    })
}

#[tokio::test]
async fn a_new_slot_waits_for_open_writers_and_hears_from_old_snapshots() {
    let node = Node::writer();
    let [creator, writer, idler, watcher] =
        [node.client().await, node.client().await, node.client().await, node.client().await];
    column(&writer, TABLE).await;
    column(&writer, "BEGIN; INSERT INTO t VALUES (1)").await;
    column(&idler, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM t").await;
    let finish_writing = async {
        let waits = "SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn IS NULL";
        until(async || column(&watcher, waits).await == ["1"]).await;
        column(&watcher, "INSERT INTO t VALUES (2)").await;
        assert_eq!(code(watcher.simple_query(INSERTED).await), "55006");
        column(&writer, "INSERT INTO t VALUES (3); COMMIT").await;
    };
    tokio::join!(column(&creator, CREATE), finish_writing);
    column(&idler, "INSERT INTO t VALUES (4); COMMIT").await;
    assert_eq!(column(&creator, INSERTED).await, ["4"]);
}

#[tokio::test]
async fn a_new_slot_that_waits_for_its_own_waiter_finds_the_deadlock() {
    let node = Node::writer();
    let (creator, writer) = (node.client().await, node.client().await);
    column(&writer, TABLE).await;
    for write in ["ALTER DATABASE ledgerline SET work_mem = '5MB'", "INSERT INTO t VALUES (1)"] {
        column(&creator, "BEGIN; SELECT id FROM t").await;
        column(&writer, &format!("BEGIN; {write}")).await;
        let create = async {
            assert_eq!(code(creator.simple_query(CREATE).await), "40P01");
            column(&creator, "ROLLBACK").await;
        };
        tokio::join!(create, column(&writer, "TRUNCATE t; COMMIT"));
    }
    column(&creator, CREATE).await;
}

#[tokio::test]
async fn what_would_hide_a_transactions_own_change_is_refused() {
    let (_node, client) = with_slot().await;
    let during_write = "INSERT INTO t SELECT 1, slot_name FROM pg_create_logical_replication_slot('w', 'pgoutput')";
    assert_eq!(code(client.simple_query(during_write).await), "25001");
    column(&client, "ALTER TABLE t ADD n int, ALTER n SET (commutative = true)").await;
    column(&client, "INSERT INTO t VALUES (1, '', 0)").await;
    let after_increment =
        "UPDATE t SET n = n + 1 WHERE id = 1; ALTER TABLE t REPLICA IDENTITY FULL";
    assert_eq!(code(client.simple_query(after_increment).await), "0A000");
}

#[tokio::test]
async fn an_increment_through_a_partitioned_table_is_an_update_of_its_partition() {
    let (_node, client) = with_slot().await;
    let tables =
        "CREATE TABLE purse (id int PRIMARY KEY, note text, coins int) PARTITION BY LIST (id);
        CREATE TABLE part (coins int, note text, id int NOT NULL);
        ALTER TABLE purse ATTACH PARTITION part DEFAULT;
        ALTER TABLE purse ALTER coins SET (commutative = true);
        INSERT INTO purse VALUES (1, 'a', 5)";
    column(&client, tables).await;
    column(&client, &"UPDATE purse SET coins = coins + 1 WHERE id = 1;".repeat(2)).await;
    let updates =
        "SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data ~ 'UPDATE'";
    let sum = "table public.part: UPDATE: coins[integer]:7 note[text]:'a' id[integer]:1";
    assert_eq!(column(&client, updates).await, [sum]);
}

#[tokio::test]
async fn an_exported_snapshot_has_exactly_what_the_stream_lacks() {
    let node = Node::writer();
    let client = node.client().await;
    column(&client, &format!("{TABLE}; INSERT INTO t VALUES (1)")).await;
    let script = tempfile::NamedTempFile::new().unwrap();
    let lines = r#"CREATE_REPLICATION_SLOT s LOGICAL test_decoding EXPORT_SNAPSHOT \gset
        \setenv NAME :snapshot_name
        \! psql -XqAt "$DSN" -c "INSERT INTO t VALUES (2)" -c "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '$NAME'; SELECT id FROM t"
    "#;
    std::fs::write(&script, lines).unwrap();
    let mut command = psql(&format!("{} replication=database", node.dsn()));
    let output =
        command.env("DSN", node.dsn()).arg("-f").arg(script.path()).output().await.unwrap();
    assert_eq!(output.stdout, b"1\n", "{output:?}");
    assert_eq!(column(&client, INSERTED).await, ["2"]);
}

#[tokio::test]
async fn a_spilled_transaction_is_streamed_whole_and_in_order() {
    let (node, client) = with_slot().await;
    node.engine.set_spill_bytes(64 << 10);
    let insert = |from: i32, to: i32| {
        format!("INSERT INTO t SELECT g, repeat('x', 100) FROM generate_series({from}, {to}, -1) g")
    };
    let [kept, undone] = [insert(9000, 5001), insert(30_000, 20_000)];
    column(&client, &format!("BEGIN; {kept}; SAVEPOINT p; {undone}; ROLLBACK TO p")).await;
    let rows: String = (1..=5000).rev().map(|id| format!("{id}\tcopied\n")).collect();
    let mut sink = pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
    futures::SinkExt::send(&mut sink, bytes::Bytes::from(rows)).await.unwrap();
    sink.finish().await.unwrap();
    column(&node.client().await, "INSERT INTO t VALUES (9001)").await;
    column(&client, "COMMIT").await;
    assert_eq!(node.engine.stats().spilled_commits, 1);

    let successor = node.successor(ledgerline_server::engine_config(64 << 20));
    let expected: Vec<_> = (1..=9001).rev().map(|id| id.to_string()).collect();
    assert!(column(&successor.client().await, INSERTED).await == expected);
    until_trimmed(&successor).await;
}

#[tokio::test]
async fn a_commit_that_a_failover_takes_back_is_never_streamed() {
    let (node, client) = with_slot().await;
    let mut receiver = tokio::process::Command::new("pg_recvlogical");
    receiver.args(["-d", &node.dsn(), "--slot=s", "--start", "--no-loop", "--file=-"]);
    let lose_a_commit = async {
        column(&client, "INSERT INTO t VALUES (1)").await;
        let is_sent = "SELECT sent_lsn >= pg_current_wal_lsn() FROM pg_stat_replication";
        until(async || column(&client, is_sent).await == ["t"]).await;
        node.volume.set_stalled(true);
        let fail_over = async {
            until(async || has_change(&node, b"doomed").await).await;
            let successor = node.successor(ledgerline_server::engine_config(64 << 20));
            node.volume.set_stalled(false);
            successor
        };
        tokio::join!(client.simple_query("INSERT INTO t VALUES (2, 'doomed')"), fail_over)
    };
    let (heard, (lost, successor)) =
        tokio::join!(receiver.kill_on_drop(true).output(), lose_a_commit);
    assert_eq!(code(lost), "08007");
    let heard = String::from_utf8(heard.unwrap().stdout).unwrap();
    assert!(heard.contains("id[integer]:1") && !heard.contains("id[integer]:2"), "{heard}");

    let client = successor.client().await;
    column(&client, "INSERT INTO t VALUES (3)").await;
    let mut rest = column(&client, INSERTED).await;
    rest.retain(|id| id != "1");
    assert_eq!(rest, ["3"]);
}

#[tokio::test]
async fn a_slot_past_its_bound_is_lost_and_its_changes_are_freed() {
    let (node, client) = with_slot().await;
    assert_eq!(code(client.simple_query("SET max_slot_wal_keep_size = 1").await), "55P02");
    column(&client, "ALTER DATABASE ledgerline SET max_slot_wal_keep_size = 1").await;
    column(&client, "INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, 2000) g")
        .await;
    let status = "SELECT wal_status FROM pg_replication_slots";
    until(async || column(&client, status).await == ["lost"]).await;
    until_trimmed(&node).await;
    let successor = node.successor(ledgerline_server::engine_config(64 << 20));
    let client = successor.client().await;
    assert_eq!(code(client.simple_query(INSERTED).await), "55000");
    let advance = "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())";
    assert_eq!(code(client.simple_query(advance).await), "55000");
    column(&client, "SELECT pg_drop_replication_slot('s')").await;
}

#[tokio::test]
async fn a_stopped_consumer_loses_its_slot_before_writes_run_out_of_room() {
    let (node, client) = with_slot().await;
    column(&client, "INSERT INTO t SELECT g, repeat('x', 1 << 20) FROM generate_series(1, 70) g")
        .await;
    node.volume.set_room(Room { for_growth: 66 << 20, ..Room::UNLIMITED });
    let status = "SELECT wal_status FROM pg_replication_slots";
    until(async || column(&client, status).await == ["lost"]).await;
    column(&client, "INSERT INTO t VALUES (0)").await;
    node.volume.set_short_of_room(true);
    until_trimmed(&node).await;
}

#[tokio::test]
async fn on_a_full_disk_a_consumer_can_catch_up_and_drop_its_slot() {
    let (node, client) = with_slot().await;
    column(&client, "INSERT INTO t VALUES (1, repeat('x', 300000)), (2, '')").await;
    node.volume.set_short_of_room(true);
    assert_eq!(code(client.simple_query("INSERT INTO t VALUES (3)").await), "53100");
    column(&client, "DELETE FROM t WHERE id = 1; TRUNCATE t").await;
    assert_eq!(column(&client, INSERTED).await, ["1", "2"]);
    until_trimmed(&node).await;
    column(&client, "SELECT pg_drop_replication_slot('s')").await;
}

#[tokio::test]
async fn on_a_full_disk_captured_rows_can_be_deleted_only_in_steps() {
    let (node, client) = with_slot().await;
    column(&client, "INSERT INTO t SELECT generate_series(1, 60000)").await;
    node.volume.set_short_of_room(true);
    assert_eq!(code(client.simple_query("DELETE FROM t").await), "53100");
    for step in 1..=6 {
        column(&client, &format!("DELETE FROM t WHERE id <= {step}0000")).await;
    }
    let deleted = INSERTED.replace("INSERT", "DELETE");
    assert_eq!(column(&client, &deleted).await.len(), 60_000);
}

#[tokio::test]
async fn only_tables_that_a_slot_needs_are_captured() {
    let node = Node::writer();
    let (client, consumer) = (node.client().await, node.client().await);
    column(
        &client,
        "CREATE TABLE a (t text); CREATE TABLE b (t text); CREATE PUBLICATION p FOR TABLE a",
    )
    .await;
    let is_captured = async |table: &str| {
        let before = &column(&client, "SELECT pg_current_wal_lsn()").await[0];
        column(&client, &format!("INSERT INTO {table} VALUES (repeat('x', 2000))")).await;
        column(&client, &format!("SELECT pg_current_wal_lsn() - '{before}' > 2000")).await == ["t"]
    };
    assert!(!is_captured("a").await);
    column(&consumer, "SELECT pg_create_logical_replication_slot('s', 'pgoutput', true)").await;
    assert!(is_captured("a").await && !is_captured("b").await);
    drop(consumer);
    until(async || !is_captured("a").await).await;
    until_trimmed(&node).await;
}

#[tokio::test]
async fn only_roles_with_the_right_may_stream_or_pass_it_on() {
    let (node, client) = with_slot().await;
    column(
        &client,
        "CREATE ROLE feed LOGIN PASSWORD 'p'; CREATE ROLE boss LOGIN CREATEROLE PASSWORD 'p'",
    )
    .await;
    let dsn = |user: &str| format!("{} user={user} password=p", node.dsn());
    let identifies = async || {
        let mut command = psql(&format!("{} replication=database", dsn("feed")));
        command.args(["-c", "IDENTIFY_SYSTEM"]).output().await.unwrap().status.success()
    };
    let (feed, boss) = (connect(&dsn("feed")).await.unwrap(), connect(&dsn("boss")).await.unwrap());
    assert!(!identifies().await);
    column(&client, "ALTER ROLE feed REPLICATION").await;
    assert!(identifies().await);
    column(&feed, INSERTED).await;
    for sql in ["CREATE ROLE x REPLICATION", "ALTER ROLE feed PASSWORD 'q'", "GRANT feed TO boss"] {
        assert_eq!(code(boss.simple_query(sql).await), "42501", "{sql}");
    }
    column(&client, "ALTER ROLE feed NOREPLICATION").await;
    assert_eq!(code(feed.simple_query(INSERTED).await), "42501");
}

#[tokio::test]
async fn a_replica_reaches_the_writers_position_and_serves_no_slot() {
    let node = Node::writer();
    let client = node.client().await;
    column(&client, TABLE).await;
    let replica = node.replica();
    let reader = replica.client().await;
    let before = column(&client, "SELECT pg_current_wal_lsn()").await;
    column(&client, "INSERT INTO t VALUES (1)").await;
    let after = column(&client, "SELECT pg_current_wal_lsn()").await;
    assert_ne!(before, after);
    let has_reached = format!("SELECT pg_last_wal_replay_lsn() >= '{}'", after[0]);
    until(async || column(&reader, &has_reached).await == ["t"]).await;
    assert_eq!(column(&reader, "SELECT id FROM t").await, ["1"]);
    let has_time = "SELECT pg_last_xact_replay_timestamp() IS NOT NULL";
    assert_eq!([column(&reader, has_time).await, column(&client, has_time).await], [["t"], ["f"]]);
    assert_eq!(code(reader.simple_query("SELECT pg_current_wal_lsn()").await), "55000");
    assert_eq!(code(reader.simple_query(CREATE).await), "0A000");
}

#[tokio::test]
async fn an_increment_precedes_the_changes_of_whatever_takes_its_tables_name() {
    for leave in [
        "ALTER TABLE a.fees RENAME TO old",
        "ALTER TABLE a.fees SET SCHEMA public",
        "ALTER SCHEMA a RENAME TO b; CREATE SCHEMA a",
        "SAVEPOINT p; ALTER TABLE a.fees RENAME n TO m; ROLLBACK TO p; ALTER TABLE a.fees RENAME TO old",
    ] {
        let (_node, client) = with_slot().await;
        let create =
            "CREATE TABLE a.fees (id int PRIMARY KEY, n int); INSERT INTO a.fees VALUES (1, 0)";
        column(&client, &format!("CREATE SCHEMA a; {create}")).await;
        column(&client, "ALTER TABLE a.fees ALTER n SET (commutative = true)").await;
        column(&client, "CREATE VIEW first AS TABLE a.fees").await;
        column(
            &client,
            &format!("BEGIN; UPDATE a.fees SET n = n + 5 WHERE id = 1; {leave}; {create}; COMMIT"),
        )
        .await;
        let values = "SELECT right(data, 1) FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data ~ 'a.fees'";
        assert_eq!(column(&client, values).await, ["0", "5", "0"], "{leave}");
        assert_eq!(column(&client, "SELECT n FROM first").await, ["5"], "{leave}");
    }
}

#[tokio::test]
async fn a_slots_bound_counts_the_descriptions_of_its_tables() {
    let (_node, client) = with_slot().await;
    // Descriptions are compressed, which does not shorten this. No row has it.
    let noise = "SELECT string_agg(md5(g::text), '') FROM generate_series(1, 10000) g";
    let noise = column(&client, noise).await.remove(0);
    column(&client, &format!("ALTER TABLE t ADD terms text DEFAULT '{noise}'")).await;
    let left = async || -> u64 {
        column(&client, "SELECT safe_wal_size FROM pg_replication_slots").await[0].parse().unwrap()
    };
    let before = left().await;
    for first in [0, 100, 200, 300] {
        column(
            &client,
            &format!("INSERT INTO t SELECT {first} + g, '', '' FROM generate_series(1, 50) g"),
        )
        .await;
    }
    // Each commit stores the description once, and not for each row.
    until(async || (before - left().await) / 300_000 == 4).await;
}
