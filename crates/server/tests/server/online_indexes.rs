//! Indexes that are built, rebuilt and dropped `CONCURRENTLY` while their table is written.

use std::cell::Cell;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::node::{Node, until};
use crate::parallel::{FORCE, succeed};
use crate::raw::{Raw, query};

const SOUND: &str = "T, SELECT 0, ready I";
const VERIFY: &str = "SELECT * FROM ledgerline_verify('t')";
const ROWS: u32 = 1200;
const WRITERS: u32 = 3;

/// Only the row with the id `n` or `-n` ever has a code that is `n` more than a multiple of 10,000.
const INDEXES: [(&str, &str); 7] = [
    ("", "(kind)"),
    ("UNIQUE", "(code)"),
    ("UNIQUE", "(code DESC, kind) WHERE kind < 3"),
    ("", "((code % 7), kind) WHERE id > 0"),
    ("", "USING gin (tags)"),
    ("", "(same(kind))"),
    ("UNIQUE", "(same(code))"),
];

/// Each writer keeps to rows of its own, so no write has a reason to fail.
fn random_write(random: &mut StdRng, writer: u32) -> String {
    let n = 1 + writer + WRITERS * random.random_range(0..ROWS / WRITERS);
    let (row, k) = (format!("id IN ({n}, -{n})"), random.random_range(0..5));
    let table = if random.random() { "t" } else { "parent" };
    let change =
        format!("code = abs(id) + 10000 * nullif({k}, 0), kind = {k}, tags = ARRAY[9, {k}, kind]");
    let many = format!("id BETWEEN {n} AND {n} + 90 AND (id - 1) % {WRITERS} = {writer}");
    match random.random_range(0..8) {
        0 => format!("DELETE FROM {table} WHERE {row}"),
        1 | 2 => format!(
            "DELETE FROM t WHERE {row}; INSERT INTO {table} VALUES ({n}, {n}, {k}, '{{9}}')"
        ),
        3 => format!("UPDATE {table} SET id = -id WHERE {row}"),
        4 => format!("UPDATE {table} SET {change} WHERE {row}"),
        5 => format!("UPDATE {table} SET {change} WHERE {many}"),
        6 => format!("SAVEPOINT s; UPDATE {table} SET {change} WHERE {many}; ROLLBACK TO s"),
        _ => format!("SELECT 1 FROM {table} WHERE {many} FOR UPDATE NOWAIT"),
    }
}

async fn change_indexes_under_writes(settings: &str, spill_bytes: Option<usize>) {
    let node = Node::writer();
    let mut admin = node.raw().await;
    let schema = format!(
        "CREATE TABLE parent (id int PRIMARY KEY, code int, kind int, tags int[]) PARTITION BY RANGE (id);
        CREATE TABLE t PARTITION OF parent DEFAULT;
        INSERT INTO t SELECT i, i, i % 5, ARRAY[9, i % 5] FROM generate_series(1, {ROWS}) i;
        CREATE FUNCTION same(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN i; END';
        {settings}"
    );
    succeed(&mut admin, &schema).await;
    if let Some(bytes) = spill_bytes {
        node.engine.set_spill_bytes(bytes);
    }
    let is_done = Cell::new(false);
    let write = async |writer: u32| {
        let (mut raw, mut random) = (node.raw().await, StdRng::seed_from_u64(writer.into()));
        while !is_done.get() {
            succeed(&mut raw, "BEGIN").await;
            for _ in 0..random.random_range(1..4) {
                succeed(&mut raw, &random_write(&mut random, writer)).await;
            }
            succeed(&mut raw, if random.random_ratio(1, 8) { "ROLLBACK" } else { "COMMIT" }).await;
        }
    };
    let change = async {
        for (kind, definition) in INDEXES {
            let create = format!("CREATE {kind} INDEX CONCURRENTLY i ON t {definition}");
            for sql in [&create, "REINDEX INDEX CONCURRENTLY i", "DROP INDEX CONCURRENTLY i"] {
                succeed(&mut admin, sql).await;
                assert_eq!(admin.query(VERIFY).await, SOUND, "{sql}, of {definition}");
            }
        }
        is_done.set(true);
    };
    tokio::join!(futures::future::join_all((0..WRITERS).map(&write)), change);
    let left = "SELECT 1 FROM pg_index WHERE indrelid = 't'::regclass AND NOT indisprimary";
    assert_eq!(admin.query(left).await, SOUND);
}

#[tokio::test]
async fn indexes_that_begin_empty_end_sound_and_fail_no_write() {
    change_indexes_under_writes("", None).await;
}

#[tokio::test]
async fn indexes_that_are_filled_first_end_sound_and_fail_no_write() {
    change_indexes_under_writes(FORCE, None).await;
}

#[tokio::test]
async fn indexes_end_sound_beside_writers_that_commit_from_disk() {
    change_indexes_under_writes("", Some(8 << 10)).await;
}

async fn until_it_waits(watcher: &mut Raw, waiter: &Raw) {
    let waits = format!("SELECT 1 FROM pg_locks WHERE NOT granted AND pid = {}", waiter.pid());
    until(async || watcher.query(&waits).await.contains("SELECT 1")).await;
}

/// The build has read the first three rows, and waits in the function for the fourth.
#[tokio::test]
async fn a_build_adds_no_entry_for_a_row_that_changes_after_it_was_read() {
    let node = Node::writer();
    let (mut admin, mut writer) = (node.raw().await, node.raw().await);
    let gate = "CREATE FUNCTION gate(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
        'BEGIN IF i = 4 THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN i; END'";
    succeed(&mut admin, gate).await;
    let writes = [
        "DELETE FROM t WHERE id = 1",
        "DELETE FROM t WHERE id = 2",
        "UPDATE t SET k = 9 WHERE id = 2",
        "UPDATE t SET id = -id, k = id + 10 WHERE id < 4",
    ];
    for (kind, write) in ["", "UNIQUE"].into_iter().flat_map(|kind| writes.map(|it| (kind, it))) {
        for commits_first in [true, false] {
            let rows = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, k int);
                INSERT INTO t VALUES (1, 1), (2, 1), (3, 3), (4, 4); SELECT pg_advisory_lock(1)";
            succeed(&mut writer, rows).await;
            admin.send(&query(&format!("CREATE {kind} INDEX CONCURRENTLY ON t (gate(k))"))).await;
            until_it_waits(&mut writer, &admin).await;
            succeed(&mut writer, &format!("BEGIN; SELECT 1 FROM t FOR UPDATE NOWAIT; {write}"))
                .await;
            if commits_first {
                succeed(&mut writer, "COMMIT").await;
            }
            succeed(&mut writer, "SELECT pg_advisory_unlock(1)").await;
            if !commits_first && kind == "UNIQUE" {
                let waits = "SELECT 1 FROM pg_locks WHERE NOT granted AND locktype = 'tuple'";
                until(async || writer.query(waits).await.contains("SELECT 1")).await;
                succeed(&mut writer, "COMMIT").await;
            }
            let case = format!("{kind} {write} {commits_first}");
            assert_eq!(admin.replies().await, "CREATE INDEX, ready I", "{case}");
            succeed(&mut writer, "COMMIT").await;
            assert_eq!(admin.query(VERIFY).await, SOUND, "{case}");
        }
    }
}

/// Returns sessions that have begun to drop the index `i`, and that hold that up with a read of `t`.
async fn drop_behind_a_report(node: &Node) -> (Raw, Raw) {
    let (mut admin, mut report) = (node.raw().await, node.raw().await);
    succeed(&mut report, "BEGIN; SELECT count(*) FROM t").await;
    admin.send(&query("DROP INDEX CONCURRENTLY i")).await;
    until_it_waits(&mut report, &admin).await;
    (admin, report)
}

async fn until_blocked_by(watcher: &mut Raw, waiter: &Raw, blocker: &Raw) {
    let waits =
        format!("SELECT 1 WHERE pg_blocking_pids({}) = '{{{}}}'", waiter.pid(), blocker.pid());
    until(async || watcher.query(&waits).await.contains("SELECT 1")).await;
}

#[tokio::test]
async fn statements_that_span_the_steps_of_a_drop_succeed_and_its_pages_are_freed_after_them() {
    let node = Node::writer();
    let (mut inserter, mut deleter) = (node.raw().await, node.raw().await);
    let schema = "CREATE TABLE t (id, k) AS SELECT i, repeat(md5(i::text), 9) FROM generate_series(1, 3000) i;
        CREATE UNIQUE INDEX i ON t (k, k, k, k)";
    succeed(&mut inserter, schema).await;
    let pages = node.volume.pages_with_contents();
    let (mut admin, mut other) = drop_behind_a_report(&node).await;
    succeed(&mut other, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)").await;

    // It still adds entries, and its key is given up by a writer that no longer does.
    let insert = "INSERT INTO t SELECT 1, repeat(md5('1'), 9) FROM pg_advisory_xact_lock(1)";
    inserter.send(&query(insert)).await;
    until_it_waits(&mut other, &inserter).await;
    succeed(&mut other, "COMMIT").await;
    until_blocked_by(&mut other, &admin, &inserter).await;
    deleter
        .send(&query(
            "DELETE FROM t WHERE id % 9 = 0 AND (id < 99 OR pg_advisory_xact_lock(2) IS NOT NULL)",
        ))
        .await;
    until_it_waits(&mut other, &deleter).await;
    succeed(&mut other, "DELETE FROM t WHERE id = 1").await;
    succeed(&mut other, "SELECT pg_advisory_unlock(1)").await;
    assert_eq!(inserter.replies().await, "INSERT 0 1, ready I");
    assert_eq!(admin.replies().await, "DROP INDEX, ready I");

    assert!(node.volume.pages_with_contents() > pages / 2);
    succeed(&mut other, "CREATE TABLE u (id int PRIMARY KEY); SELECT pg_advisory_unlock(2)").await;
    assert_eq!(deleter.replies().await, "DELETE 333, ready I");
    until(async || node.volume.pages_with_contents() < pages / 2).await;
    assert_eq!(admin.query(VERIFY).await, SOUND);
}

#[tokio::test]
async fn a_serializable_reader_of_an_index_that_takes_no_more_entries_cannot_skew() {
    let node = Node::writer();
    let (mut reader, mut batch) = (node.raw().await, node.raw().await);
    let schema = "CREATE TABLE t (k) AS SELECT generate_series(1, 3000); CREATE INDEX i ON t (k);
        CREATE TABLE u (k int)";
    succeed(&mut reader, schema).await;
    succeed(&mut reader, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM u").await;
    let (admin, mut other) = drop_behind_a_report(&node).await;
    succeed(&mut batch, "BEGIN; INSERT INTO t VALUES (5000)").await;
    succeed(&mut other, "COMMIT").await;
    until_blocked_by(&mut other, &admin, &batch).await;
    let write = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t SELECT count(*) FROM u; COMMIT";
    succeed(&mut other, write).await;
    let skew = reader.query("INSERT INTO u SELECT count(*) FROM t WHERE k = 0; COMMIT").await;
    assert!(skew.contains("ERROR 40001"), "{skew}");
}
