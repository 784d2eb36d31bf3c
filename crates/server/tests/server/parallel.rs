//! Work that is split by key range must be indistinguishable from work that is not.

use crate::node::{Node, until};
use crate::raw::{Raw, query};

pub const FORCE: &str = "SET min_parallel_table_scan_size = 0";
/// A scan starts in its session and is divided part of the way through.
const DIVIDE_SOON: &str = "SET min_parallel_table_scan_size = '8kB'";
const ALONE: &str = "SET max_parallel_workers_per_gather = 0";

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, g int, big bigint, n numeric, f float8, s text);
    INSERT INTO t SELECT i, i * 7919 % 1000, 9000000000000000000 - i, round(i % 7, i % 3), 1.0 / i,
        CASE WHEN i % 11 > 0 THEN repeat('s', i % 40) || i END FROM generate_series(1, 20000) i;
    CREATE INDEX ON t (g);
    CREATE TABLE u (id int PRIMARY KEY, k int, name text);
    INSERT INTO u SELECT i, i % 900, 'u' || i FROM generate_series(1, 3000, 2) i;
    CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
    CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10000);
    CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10000) TO (10001);
    CREATE TABLE p3 (v int, id int NOT NULL);
    ALTER TABLE p ATTACH PARTITION p3 DEFAULT;
    INSERT INTO p SELECT i, i % 13 FROM generate_series(1, 20000) i WHERE i <> 10000";

/// Each is divided when that is forced.
const QUERIES: [&str; 21] = [
    "SELECT count(*), count(s), sum(big), avg(big), sum(n), avg(n), min(n), max(n), max(s) FROM t",
    "SELECT count(*), sum(g), min(s) FROM t WHERE id + g < 0",
    "SELECT bit_xor(id), bool_and(id > 1), sum(id) FILTER (WHERE g = 3) FROM t WHERE id > 77",
    "SELECT sum(f), avg(f), md5(string_agg(s, ',')), count(DISTINCT g) FROM t",
    "SELECT n, count(*), sum(id) FROM t GROUP BY n",
    "SELECT s, count(*), max(n) FROM t GROUP BY s ORDER BY s",
    "SELECT g, count(*), min(id) FROM t GROUP BY g ORDER BY g",
    "SELECT id, sum(n) FROM t GROUP BY id ORDER BY id OFFSET 15000 LIMIT 7",
    "SELECT id, s FROM t WHERE id % 97 = 0",
    "SELECT id FROM t WHERE g IN (1, 500, 999) AND s > 'sss'",
    "SELECT md5(repeat(s, 50)) FROM t ORDER BY f LIMIT 3",
    "SELECT count(*), sum(u.id), max(name) FROM t JOIN u ON u.k = t.g + 0",
    "SELECT count(name), sum(t.id) FROM t LEFT JOIN u ON u.id = t.id",
    "SELECT count(b.s), sum(b.id) FROM t a LEFT JOIN t b ON b.s = a.s",
    "SELECT count(*), sum(t.id) FROM t FULL JOIN u ON u.id = t.g",
    "SELECT sum(id) FROM t WHERE NOT EXISTS (SELECT FROM u WHERE u.id = t.g)",
    "SELECT sum((SELECT max(k) FROM u WHERE u.id BETWEEN t.g AND t.g + 4)) FROM t",
    "SELECT sum(CASE WHEN id > 12000 THEN (SELECT count(*) FROM u) END) FROM t",
    "SELECT count(*) FROM t WHERE id < 9000 OR g NOT IN (SELECT k FROM u)",
    "SELECT v, count(*), sum(id) FROM p GROUP BY v",
    "SELECT id, v FROM p WHERE id > 100 AND id % 500 = 1",
];

async fn loaded() -> (Node, Raw) {
    let node = Node::writer();
    let mut raw = node.raw().await;
    succeed(&mut raw, SCHEMA).await;
    (node, raw)
}

pub async fn succeed(raw: &mut Raw, sql: &str) -> String {
    let replies = raw.query(sql).await;
    assert!(!replies.contains("ERROR"), "{sql}: {replies}");
    replies
}

async fn answer(raw: &mut Raw, settings: &str, sql: &str) -> String {
    succeed(raw, &format!("RESET ALL; {settings}")).await;
    raw.query(sql).await
}

async fn is_divided(raw: &mut Raw, settings: &str, sql: &str) -> bool {
    answer(raw, settings, &format!("EXPLAIN ANALYZE {sql}")).await.contains("Workers Launched")
}

async fn same_however_divided(raw: &mut Raw, settings: &str, sql: &str) -> String {
    let alone = answer(raw, &format!("{ALONE}; {settings}"), sql).await;
    for how in [FORCE, DIVIDE_SOON] {
        assert_eq!(answer(raw, &format!("{how}; {settings}"), sql).await, alone, "{how}: {sql}");
    }
    alone
}

#[tokio::test]
async fn workers_give_the_same_rows_in_the_same_order() {
    let (node, mut raw) = loaded().await;
    let replica = node.replica();
    let mut on_replica = replica.raw().await;
    for sql in QUERIES {
        assert!(is_divided(&mut raw, FORCE, sql).await, "{sql}");
        let rows = same_however_divided(&mut raw, "", sql).await;
        assert!(!rows.contains("ERROR"), "{sql}: {rows}");
        assert_eq!(same_however_divided(&mut on_replica, "SET work_mem = 64", sql).await, rows);
    }
}

#[tokio::test]
async fn workers_see_the_transactions_own_writes() {
    let (node, mut raw) = loaded().await;
    let few = "UPDATE t SET n = n + 1, g = 3 WHERE id % 50 = 0; DELETE FROM t WHERE id % 51 = 0;
        INSERT INTO t (id, g) VALUES (-1, 1), (30000, 2); DELETE FROM u WHERE id % 5 = 0;
        SAVEPOINT s; DELETE FROM t WHERE id < 500; ROLLBACK TO s";
    let new_trees = "ALTER TABLE t ALTER g TYPE bigint";
    for (spill_bytes, writes) in [(1 << 30, few), (0, few), (1 << 30, new_trees)] {
        node.engine.set_spill_bytes(spill_bytes);
        succeed(&mut raw, &format!("BEGIN; {writes}")).await;
        assert!(is_divided(&mut raw, FORCE, QUERIES[0]).await, "{writes}");
        for sql in QUERIES.iter().step_by(2) {
            assert!(!same_however_divided(&mut raw, "", sql).await.contains("ERROR"), "{sql}");
        }
        succeed(&mut raw, "ROLLBACK").await;
    }
    // Neither a statement nor a cursor sees what is written after it began.
    succeed(&mut raw, &format!("BEGIN; {FORCE}; DECLARE c CURSOR FOR TABLE u; MOVE 10 c")).await;
    let copied = raw.query("INSERT INTO u SELECT id + 1, k FROM u; MOVE ALL c").await;
    assert_eq!(copied, "INSERT 0 1500, MOVE 1490, ready T");
}

#[tokio::test]
async fn a_row_fails_a_statement_only_if_it_would_have_without_workers() {
    let (_node, mut raw) = loaded().await;
    for (sql, ending) in [
        ("SELECT sum(1 / (id - 15000)) FROM t", "ERROR 22012"),
        ("SELECT sum(1 / (id - 18000) + id * 143165) FROM t", "ERROR 22003"),
        ("SELECT 1 / (id - 15000) FROM t LIMIT 14999", "SELECT 14999"),
        ("SELECT id, sum(1 / (id - 15000)) FROM t GROUP BY id LIMIT 14000", "SELECT 14000"),
        ("SELECT count(*) FROM t WHERE id < 15000 OR g = (SELECT k FROM u)", "ERROR 21000"),
    ] {
        let replies = same_however_divided(&mut raw, "", sql).await;
        assert!(replies.ends_with(&format!("{ending}, ready I")), "{sql}");
    }
}

#[tokio::test]
async fn short_scans_and_functions_with_effects_stay_in_their_session() {
    let (_node, mut raw) = loaded().await;
    let noisy = "CREATE SEQUENCE q; CREATE FUNCTION noisy(i int) RETURNS int IMMUTABLE
        LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'called'; RETURN i; END $$";
    succeed(&mut raw, noisy).await;
    for call in ["nextval('q')", "noisy(id)", "random()", "(SELECT noisy(u.id))"] {
        assert!(!is_divided(&mut raw, FORCE, &format!("SELECT {call} FROM u WHERE id = 1")).await);
        let sql = format!("SELECT max({call}) FROM u WHERE {call} > 0.5");
        same_however_divided(&mut raw, "SELECT setval('q', 1), setseed(0.5)", &sql).await;
    }
    assert!(!is_divided(&mut raw, "", "SELECT count(*) FROM u").await);
    assert!(is_divided(&mut raw, "", QUERIES[16]).await);
}

#[tokio::test]
async fn serializable_counts_what_workers_read_and_no_more() {
    let (node, mut raw) = loaded().await;
    let mut other = node.raw().await;
    let read = "SELECT sum(n), sum((SELECT k FROM u WHERE u.id = t.g)) FROM t WHERE id < 15000";
    for (write, ending) in [
        ("UPDATE t SET n = 0 WHERE id = 14000", "ERROR 40001, ready I"),
        ("INSERT INTO u VALUES (2)", "ERROR 40001, ready I"),
        ("UPDATE t SET n = 0 WHERE id = 15000", "COMMIT, ready I"),
        ("INSERT INTO u VALUES (2000)", "COMMIT, ready I"),
    ] {
        succeed(&mut raw, &format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {FORCE}; {read}")).await;
        succeed(&mut raw, "UPDATE p SET v = v + 1 WHERE id = 1").await;
        succeed(&mut other, write).await;
        assert_eq!(raw.query("COMMIT").await, ending, "{write}");
    }
}

#[tokio::test]
async fn a_cancel_stops_the_workers_and_frees_their_memory() {
    let (node, mut raw) = loaded().await;
    succeed(&mut raw, FORCE).await;
    let memory = node.engine.memory();
    let before = memory.used();
    let endless = "SELECT sum((SELECT count(*) FROM t b, t c WHERE b.id + c.id < -a.id)) FROM t a";
    raw.send(&query(endless)).await;
    until(async || memory.used() > before).await;
    raw.cancel(raw.key).await;
    assert!(raw.replies().await.ends_with("ERROR 57014, ready I"));
    until(async || memory.used() <= before).await;
}

#[tokio::test]
async fn work_goes_on_while_other_sessions_workers_keep_every_thread() {
    let (node, mut raw) = loaded().await;
    // One row takes minutes, and each of these sessions starts with four pieces.
    let like = |n| format!("repeat('a', 100000 + id) LIKE '%' || repeat('a_', 500) || '{n}%'");
    let slow = format!("SELECT FROM t WHERE {}", Vec::from_iter((0..500).map(like)).join(" OR "));
    let cores = std::thread::available_parallelism().unwrap().get();
    let mut others = Vec::new();
    for _ in 0..cores.div_ceil(4) {
        let mut other = node.raw().await;
        succeed(&mut other, FORCE).await;
        other.send(&query(&slow)).await;
        others.push(other);
    }
    let active =
        "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()";
    let all = format!("SELECT {}, ready I", others.len());
    until(async || raw.query(active).await.ends_with(&all)).await;

    for sql in [QUERIES[0], QUERIES[8], QUERIES[20]] {
        assert!(!same_however_divided(&mut raw, "", sql).await.contains("ERROR"), "{sql}");
    }
    let check = "CREATE INDEX ON u (name); SELECT * FROM ledgerline_verify('u')";
    assert!(answer(&mut raw, FORCE, check).await.ends_with("SELECT 0, ready I"));
    // The threads are the process's, so another node's workers are given up too, and leave nothing behind.
    let (neighbour, mut starved) = loaded().await;
    assert!(answer(&mut starved, FORCE, check).await.ends_with("SELECT 0, ready I"));
    for mut other in others {
        other.cancel(other.key).await;
        assert!(other.replies().await.ends_with("ERROR 57014, ready I"));
    }
    neighbour.until_memory_used(0, check).await;
}

#[tokio::test]
async fn workers_that_compute_large_values_leave_memory_to_other_sessions() {
    let (node, mut raw) = loaded().await;
    let memory = node.engine.memory();
    memory.set_limit(256 << 20);
    // The cheap rows let many workers start, each with few rows.
    let sql = "SELECT count(md5(repeat('x', CASE WHEN id > 300 THEN 24000000 ELSE 2000000 END)))
        FROM t WHERE id <= 340";
    let mut peak = 0;
    let watch = async {
        loop {
            peak = peak.max(memory.used());
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        replies = answer(&mut raw, FORCE, sql) => assert!(replies.contains("340"), "{replies}"),
        _ = watch => {}
    }
    assert!(peak < memory.limit() / 8 * 7, "{peak}");
}

#[tokio::test]
async fn no_worker_is_started_while_memory_is_short() {
    let (node, mut raw) = loaded().await;
    let memory = node.engine.memory();
    let _hoard = memory.open_account().charge_for(memory.limit() / 3).unwrap();
    assert!(!is_divided(&mut raw, FORCE, QUERIES[0]).await);
    for sql in QUERIES {
        assert!(!same_however_divided(&mut raw, "", sql).await.contains("ERROR"), "{sql}");
    }
}
