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

#[tokio::test]
async fn a_dropped_index_keeps_its_pages_until_its_last_writer_has_ended() {
    let node = Node::writer();
    let [mut admin, mut report, mut writer] =
        [node.raw().await, node.raw().await, node.raw().await];
    let rows = |ids| format!("SELECT i, repeat(md5(i::text), 9) FROM generate_series({ids}) i");
    succeed(&mut admin, &format!("CREATE TABLE t (id, k) AS {}", rows("1, 3000"))).await;
    succeed(&mut admin, "CREATE INDEX i ON t (k, k, k, k)").await;
    let pages = node.volume.pages_with_contents();
    succeed(&mut report, "SELECT pg_advisory_lock(1); BEGIN; SELECT count(*) FROM t").await;
    admin.send(&query("DROP INDEX CONCURRENTLY i")).await;
    until_it_waits(&mut report, &admin).await;
    let waits = "WHERE i < 3100 OR pg_advisory_xact_lock(1) IS NOT NULL";
    writer.send(&query(&format!("INSERT INTO t {} {waits}", rows("3001, 3200")))).await;
    until_it_waits(&mut report, &writer).await;
    succeed(&mut report, "COMMIT").await;
    assert_eq!(admin.replies().await, "DROP INDEX, ready I");

    succeed(&mut report, "CREATE TABLE u (id int PRIMARY KEY); SELECT pg_advisory_unlock(1)").await;
    assert_eq!(writer.replies().await, "INSERT 0 200, ready I");
    until(async || node.volume.pages_with_contents() < pages / 2).await;
    assert_eq!(admin.query(VERIFY).await, SOUND);
}
