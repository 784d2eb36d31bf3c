//! Index builds, validation and rewrites that are divided among workers.

use std::cell::Cell;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::node::{Node, psql, until};
use crate::parallel::{FORCE, succeed};
use crate::raw::{Raw, message, query};

const SOUND: &str = "T, SELECT 0, ready I";

async fn loaded() -> (Node, Raw) {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let schema = "CREATE TABLE t (id int, code int, note text);
        INSERT INTO t SELECT i, i * 7919 % 30011, repeat('n', i % 60 + i / 29990 * 20000) FROM generate_series(1, 30000) i";
    succeed(&mut raw, &format!("{schema}; {FORCE}; SET work_mem = 64")).await;
    (node, raw)
}

async fn until_it_waits_for_writers(node: &Node) {
    let mut watcher = node.raw().await;
    let waits = "SELECT 1 FROM pg_stat_progress_create_index
        WHERE relid = 't'::regclass AND phase LIKE 'waiting for writers%'";
    until(async || watcher.query(waits).await.contains("SELECT 1")).await;
}

#[tokio::test]
async fn keys_and_indexes_are_built_whatever_the_order_of_the_rows() {
    let (_node, mut raw) = loaded().await;
    let digest = "SELECT md5(string_agg(t::text, '' ORDER BY id)) FROM t";
    let before = succeed(&mut raw, digest).await;
    for change in [
        "CREATE UNIQUE INDEX ON t (code DESC); CREATE INDEX ON t (length(note)) WHERE id % 3 = 0",
        "ALTER TABLE t ADD PRIMARY KEY (id)",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (code)",
        "UPDATE t SET id = -id WHERE id < 99; REINDEX TABLE t; UPDATE t SET id = -id WHERE id < 0",
    ] {
        succeed(&mut raw, change).await;
        assert_eq!(raw.query("SELECT * FROM ledgerline_verify('t')").await, SOUND, "{change}");
        assert_eq!(raw.query(digest).await, before, "{change}");
    }
}

#[tokio::test]
async fn one_bad_row_fails_each_kind_of_validation() {
    let (_node, mut raw) = loaded().await;
    let others = "CREATE TABLE p (LIKE t) PARTITION BY RANGE (code);
        CREATE TABLE codes (code int PRIMARY KEY); INSERT INTO codes SELECT code FROM t";
    succeed(&mut raw, others).await;
    for (change, bad, state) in [
        ("ALTER TABLE t ADD CHECK (code > 0)", "-1", "23514"),
        ("ALTER TABLE t ALTER code SET NOT NULL", "NULL", "23502"),
        ("ALTER TABLE t ADD FOREIGN KEY (code) REFERENCES codes", "-1", "23503"),
        ("ALTER TABLE t ADD PRIMARY KEY (code)", "7919", "23505"),
        ("ALTER TABLE t ADD PRIMARY KEY (code)", "NULL", "23502"),
        ("ALTER TABLE p ATTACH PARTITION t FOR VALUES FROM (0) TO (40000)", "-1", "23514"),
        ("CREATE UNIQUE INDEX ON t (code)", "7919", "23505"),
        ("CREATE INDEX ON t ((1 / code))", "0", "22012"),
    ] {
        succeed(&mut raw, &format!("BEGIN; {change}; ROLLBACK")).await;
        let replies =
            raw.query(&format!("UPDATE t SET code = {bad} WHERE id = 23456; {change}")).await;
        assert_eq!(replies, format!("UPDATE 1, ERROR {state}, ready I"), "{change}");
    }
}

#[tokio::test]
async fn a_concurrent_build_mends_what_was_written_while_it_filled_its_tree() {
    let (node, mut raw) = loaded().await;
    let (mut writer, mut watcher) = (node.raw().await, node.raw().await);
    succeed(&mut raw, "ALTER TABLE t ADD PRIMARY KEY (id)").await;
    let churn = "DELETE FROM t WHERE id % 100 = 1; UPDATE t SET code = -code WHERE id % 100 = 2;
        UPDATE t SET id = -id WHERE id % 100 = 3; INSERT INTO t VALUES (40000, 7919)";
    for (writes, ending) in [
        ("INSERT INTO t VALUES (30001, 7919)", "ERROR 23505, ready I"),
        // The duplicate is there while the tree is filled, and goes before the build ends.
        (churn, "CREATE INDEX, ready I"),
    ] {
        succeed(&mut writer, "DROP INDEX IF EXISTS i").await;
        succeed(&mut writer, &format!("BEGIN; {writes}")).await;
        raw.send(&query("CREATE UNIQUE INDEX CONCURRENTLY i ON t (code)")).await;
        until_it_waits_for_writers(&node).await;
        succeed(&mut writer, "COMMIT").await;
        assert_eq!(raw.replies().await, ending);
        assert_eq!(watcher.query("SELECT * FROM ledgerline_verify('t')").await, SOUND);
        assert_eq!(watcher.query("TABLE pg_stat_progress_create_index").await, SOUND);
    }
}

#[tokio::test]
async fn writers_that_pass_unique_keys_around_never_fail_beside_concurrent_builds() {
    let (node, mut raw) = loaded().await;
    succeed(&mut raw, "ALTER TABLE t ADD PRIMARY KEY (id)").await;
    let is_done = Cell::new(false);
    let write = async |first: usize| {
        let mut writer = node.raw().await;
        for id in (first..29000).step_by(1000).cycle().take_while(|_| !is_done.get()) {
            let swap = format!(
                "DO $$ DECLARE a int; b int; BEGIN
                    DELETE FROM t WHERE id = {id} RETURNING code INTO a;
                    SELECT code INTO b FROM t WHERE id = 29500 - {id};
                    UPDATE t SET code = a WHERE id = 29500 - {id};
                    INSERT INTO t VALUES ({id}, b);
                END $$"
            );
            succeed(&mut writer, &swap).await;
        }
    };
    let build = async {
        let mut checker = node.raw().await;
        for sql in [
            "CREATE UNIQUE INDEX CONCURRENTLY ON t (code)",
            "CREATE INDEX CONCURRENTLY ON t ((code / 10))",
            "REINDEX TABLE CONCURRENTLY t",
        ] {
            succeed(&mut raw, sql).await;
            assert_eq!(checker.query("SELECT * FROM ledgerline_verify('t')").await, SOUND, "{sql}");
        }
        is_done.set(true);
    };
    tokio::join!(write(1), write(2), build);
    assert_eq!(raw.query("SELECT 1 FROM pg_index WHERE NOT indisvalid").await, SOUND);
}

#[tokio::test]
async fn indexes_of_each_kind_are_sound_after_a_build_beside_random_writes_and_other_ddl() {
    let (node, mut raw) = loaded().await;
    succeed(&mut raw, "DELETE FROM t WHERE id > 9000; ALTER TABLE t ADD PRIMARY KEY (id)").await;
    let is_done = Cell::new(false);
    // Each writer keeps to the ids of one parity, so that none fails.
    let write = async |parity: u32| {
        let mut writer = node.raw().await;
        let mut random = SmallRng::seed_from_u64(parity.into());
        while !is_done.get() {
            let id = 2 * random.random_range(1..5000) + parity;
            let rows = format!("id IN ({id}, -{id})");
            let sql = match random.random_range(0..6) {
                0 => format!("DELETE FROM t WHERE {rows}"),
                1 => format!("DELETE FROM t WHERE {rows}; INSERT INTO t VALUES ({id}, -{id}, '')"),
                2 => format!("UPDATE t SET id = -id WHERE {rows}"),
                3 => format!("UPDATE t SET code = nullif(-{id}, code) WHERE {rows}"),
                4 => format!(
                    "UPDATE t SET note = nullif(left(note || 'n', {id} % 20), '') WHERE {rows}"
                ),
                _ => format!("BEGIN; UPDATE t SET code = NULL, note = 'x' WHERE {rows}; ROLLBACK"),
            };
            succeed(&mut writer, &sql).await;
        }
    };
    let alter = async {
        let mut other = node.raw().await;
        let sorts =
            "SELECT 1 FROM pg_stat_progress_create_index WHERE phase LIKE '%sorting tuples'";
        while !is_done.get() {
            if other.query(sorts).await.contains("SELECT 1") {
                succeed(&mut other, "ALTER TABLE t RENAME CONSTRAINT t_pkey TO k").await;
                succeed(&mut other, "ALTER TABLE t RENAME CONSTRAINT k TO t_pkey").await;
            }
        }
    };
    let build = async {
        for (kind, definition) in [
            ("UNIQUE", "(code DESC)"),
            ("UNIQUE", "(note, code) WHERE id > 0"),
            ("", "(note DESC NULLS LAST)"),
            ("", "((code % 7), note) WHERE length(note) < 10"),
        ] {
            let sql = format!("CREATE {kind} INDEX CONCURRENTLY i ON t {definition}");
            succeed(&mut raw, &sql).await;
            assert_eq!(raw.query("SELECT * FROM ledgerline_verify('t')").await, SOUND, "{sql}");
            succeed(&mut raw, "DROP INDEX i").await;
        }
        is_done.set(true);
    };
    tokio::join!(write(0), write(1), alter, build);
}

#[tokio::test]
async fn a_concurrent_build_leaves_the_rows_that_come_while_it_mends_to_their_writers() {
    let (node, mut raw) = loaded().await;
    let (mut writer, mut watcher) = (node.raw().await, node.raw().await);
    let schema = "DELETE FROM t WHERE id > 3000; CREATE FUNCTION noted(i int) RETURNS int IMMUTABLE
        LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'entered'; PERFORM pg_advisory_xact_lock(1); RETURN i; END $$";
    succeed(&mut raw, schema).await;
    succeed(&mut writer, "BEGIN; SELECT pg_advisory_xact_lock(1)").await;
    raw.send(&query("CREATE INDEX CONCURRENTLY ON t (noted(id))")).await;
    let waits = "SELECT 1 FROM pg_locks WHERE NOT granted";
    until(async || watcher.query(waits).await.contains("SELECT 1")).await;
    succeed(&mut writer, "INSERT INTO t SELECT generate_series(3001, 4000); COMMIT").await;
    let replies = raw.replies().await;
    assert!(replies.ends_with("CREATE INDEX, ready I"));
    assert_eq!(replies.matches("NOTICE").count(), 3000);
    assert!(
        watcher.query("SELECT * FROM ledgerline_verify('t')").await.ends_with("SELECT 0, ready I")
    );
}

#[tokio::test]
async fn a_concurrent_build_beyond_the_cache_reads_no_page_for_a_row_that_has_not_changed() {
    const ADDED_ROWS: u64 = 5000;
    let loader = Node::writer();
    let rows =
        |ids| format!("INSERT INTO t SELECT i, md5(i::text)::uuid FROM generate_series({ids}) i");
    let schema =
        format!("CREATE TABLE t (id int PRIMARY KEY, code uuid); {}", rows("-200000, 0".into()));
    succeed(&mut loader.raw().await, &schema).await;
    let table_pages = loader.engine.stats().pages_taken;
    let node = loader.successor(ledgerline_server::engine_config(2 << 20));
    let (mut raw, mut writer) = (node.raw().await, node.raw().await);
    succeed(&mut writer, &format!("BEGIN; {}", rows(format!("1, {ADDED_ROWS}")))).await;
    succeed(&mut raw, "SET min_parallel_table_scan_size = '1MB'").await;
    raw.send(&query("CREATE INDEX CONCURRENTLY ON t (code)")).await;
    until_it_waits_for_writers(&node).await;
    let before = node.engine.stats().cache_misses;
    succeed(&mut writer, "COMMIT").await;
    assert_eq!(raw.replies().await, "CREATE INDEX, ready I");
    // The table and the index, which is about as large, are each scanned four times.
    let reads = node.engine.stats().cache_misses - before;
    assert!(
        (table_pages..16 * table_pages + ADDED_ROWS).contains(&reads),
        "{reads} of {table_pages}"
    );
    assert_eq!(raw.query("SELECT * FROM ledgerline_verify('t')").await, SOUND);
}

#[tokio::test]
async fn vacuum_full_gives_back_the_room_of_deleted_rows() {
    let (node, mut raw) = loaded().await;
    succeed(&mut raw, "CREATE INDEX ON t (code)").await;
    succeed(&mut raw, "DELETE FROM t WHERE id % 50 <> 1").await;
    let rows = succeed(&mut raw, "TABLE t").await;
    let in_use = || Some(node.engine.stats()).map(|it| it.pages_taken - it.pages_freed).unwrap();
    let before = in_use();
    assert_eq!(raw.query("VACUUM FULL").await, "VACUUM, ready I");
    until(async || in_use() < before / 5).await;
    assert_eq!(raw.query("TABLE t").await, rows);
    assert_eq!(raw.query("SELECT * FROM ledgerline_verify('t')").await, SOUND);
    assert_eq!(node.replica().raw().await.query("VACUUM FULL t").await, "ERROR 25006, ready I");
}

#[tokio::test]
async fn a_copy_shows_its_progress_to_those_who_may_see_it() {
    let (node, mut raw) = loaded().await;
    let mut watcher = node.raw().await;
    succeed(&mut raw, "RESET ALL").await;
    let rows = message(b'd', "1\n".repeat(2048).as_bytes());
    raw.send(&[query("COPY t (id) FROM STDIN"), rows].concat()).await;
    let shown = "SELECT relid::regclass, command, tuples_processed FROM pg_stat_progress_copy";
    until(async || watcher.query(shown).await.contains("2048")).await;
    let hidden = succeed(&mut watcher, &format!("CREATE ROLE r; SET ROLE r; {shown}")).await;
    assert!(hidden.contains("SELECT 1") && !hidden.contains("2048"), "{hidden}");
}

#[tokio::test]
async fn a_copy_that_workers_decode_stores_the_same_rows_and_fails_at_the_same_line() {
    let node = Node::writer();
    let lines = |ids: Range<u32>| String::from_iter(ids.map(|id| format!("{id},\"n {id}\"\n")));
    let quoted_newlines = format!("0,\"{}\"\n", "7,x\n".repeat(5000));
    for (key, odd, expected) in [
        ("", "", "COPY 6000"),
        ("PRIMARY KEY", &*quoted_newlines, "COPY 6001"),
        ("PRIMARY KEY", "17,again\n", "line 3001"),
        ("", "-1,checked\n", "line 3001"),
        ("", "x,malformed\n", "line 3001"),
        ("", "\\.\n", "COPY 3000"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, [&lines(1..3001), odd, &lines(3001..6001)].concat()).unwrap();
        let load = async |setting: &str| {
            let commands = [
                &format!(
                    "{setting}; CREATE TEMP TABLE c (id int {key} CHECK (id >= 0), s text, d int DEFAULT 4)"
                ),
                &format!("\\copy c (id, s) FROM {} CSV", file.path().display()),
                "SELECT md5(string_agg(c::text, '')) FROM c",
            ];
            let output = psql(&node.dsn())
                .args(commands.map(|it| format!("--command={it}")))
                .output()
                .await
                .unwrap();
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
        };
        let alone = load("SET max_parallel_maintenance_workers = 0").await;
        assert!(alone.contains(expected), "{alone}");
        assert_eq!(load(FORCE).await, alone);
    }
}
