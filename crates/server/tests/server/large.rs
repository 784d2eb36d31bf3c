//! Transactions many times the node's memory budget, with everything that a statement can set off.

use crate::node::Node;
use crate::raw::Raw;

const BUDGET_BYTES: usize = 16 << 20;

async fn small_node(setup: &str) -> (Node, Raw) {
    let node = Node::writer();
    let mut raw = node.raw().await;
    assert!(!raw.query(setup).await.contains("ERROR"));
    node.engine.memory().set_limit(BUDGET_BYTES);
    (node, raw)
}

/// Each statement's replies must contain the text that goes with it.
async fn expect(raw: &mut Raw, script: &[(&str, &str)]) {
    for (statement, expected) in script {
        let replies = raw.query(statement).await;
        assert!(replies.contains(expected), "{statement}: {replies}");
    }
}

#[tokio::test]
async fn savepoints_exception_blocks_and_unique_checks_reach_rows_on_disk() {
    let (node, mut raw) = small_node(
        "CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, n int, pad text);
         CREATE INDEX ON t (n);
         INSERT INTO t SELECT 2 * i, md5((2 * i)::text), 0, '' FROM generate_series(1, 40000) i",
    )
    .await;
    let odd_rows = "INSERT INTO t SELECT 2 * i - 1, md5((2 * i - 1)::text), 1, repeat('x', 1500)
        FROM generate_series(1, 40000) i";
    let caught = "DO $$ BEGIN
            UPDATE t SET n = n + 10;
            INSERT INTO t VALUES (0, md5('1'));
        EXCEPTION WHEN unique_violation THEN
            UPDATE t SET n = 2 WHERE id = 1;
        END $$";
    let totals = "SELECT count(*) || ' ' || sum(n) FROM t";
    let script = [
        ("BEGIN", "BEGIN"),
        (odd_rows, "INSERT 0 40000"),
        ("SAVEPOINT s; DELETE FROM t WHERE id > 100", "DELETE 79900"),
        ("INSERT INTO t VALUES (3, 'again')", "ERROR 23505"),
        ("ROLLBACK TO s", "ready T"),
        (caught, "DO"),
        (totals, "(80000 40001)"),
        ("UPDATE t SET id = -id WHERE n = 0", "UPDATE 40000"),
        ("SELECT min(id) || ' ' || max(id) FROM t", "(-80000 79999)"),
        ("CREATE UNIQUE INDEX ON t (abs(id))", "CREATE INDEX"),
        ("COMMIT", "COMMIT, ready I"),
        (totals, "(80000 40001)"),
        ("BEGIN; SAVEPOINT s; ALTER TABLE t ALTER n TYPE bigint USING n + 1; COMMIT", "COMMIT"),
        (totals, "(80000 120001)"),
        ("SELECT FROM ledgerline_verify('t')", "SELECT 0"),
    ];
    expect(&mut raw, &script).await;
    // The rewrite filled trees of its own, whose rows go straight to their pages.
    assert_eq!(node.engine.stats().spilled_commits, 1);
    node.until_memory_used(0, "the script").await;
}

#[tokio::test]
async fn queued_and_deferred_triggers_and_key_checks_go_to_disk_in_order() {
    let (node, mut raw) = small_node(
        "CREATE TABLE parent (id int PRIMARY KEY, pad text);
         CREATE TABLE child (id int PRIMARY KEY,
             parent int REFERENCES parent ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
         CREATE INDEX ON child (parent);
         CREATE TABLE fired (turn serial PRIMARY KEY, id int, bytes int);
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO fired (id, bytes) VALUES (new.id, length(new.pad)); RETURN NULL;
         END $$;
         CREATE TRIGGER at_once AFTER INSERT ON parent FOR EACH ROW EXECUTE FUNCTION note();
         CREATE CONSTRAINT TRIGGER at_the_end AFTER INSERT ON parent INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION note()",
    )
    .await;
    let parents = "INSERT INTO parent SELECT i, repeat('x', 500) FROM generate_series(1, 50000) i";
    let in_order = "SELECT count(*) FROM fired WHERE (turn - 1) % 50000 = id - 1 AND bytes = 500";
    let script = [
        ("BEGIN; INSERT INTO child SELECT i, i FROM generate_series(1, 50000) i", "INSERT 0 50000"),
        ("SAVEPOINT s; INSERT INTO child SELECT -i, -i FROM generate_series(1, 30000) i", "30000"),
        ("SET CONSTRAINTS ALL IMMEDIATE", "ERROR 23503"),
        ("ROLLBACK TO s", "ready T"),
        (parents, "INSERT 0 50000"),
        (in_order, "(50000)"),
        ("COMMIT", "COMMIT, ready I"),
        (in_order, "(100000)"),
        ("INSERT INTO child SELECT -i, i FROM generate_series(1, 50001) i", "ERROR 23503"),
        ("DELETE FROM parent WHERE id > 7", "DELETE 49993"),
        ("SELECT count(*) FROM child", "(7)"),
    ];
    expect(&mut raw, &script).await;
    node.until_memory_used(0, "the script").await;
}

#[tokio::test]
async fn more_row_locks_than_fit_in_memory_all_hold() {
    let (node, mut holder) = small_node(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 300000)",
    )
    .await;
    let lock_most = "BEGIN; SELECT count(*) FROM (SELECT FROM t WHERE id % 50000 > 0 FOR SHARE) s";
    let free_rows = "SELECT count(*) FROM (SELECT FROM t FOR UPDATE SKIP LOCKED) s";
    expect(&mut holder, &[(lock_most, "(299994)")]).await;
    let mut other = node.raw().await;
    expect(&mut other, &[(free_rows, "(6)")]).await;
    expect(&mut holder, &[("COMMIT", "COMMIT")]).await;
    expect(&mut other, &[(free_rows, "(300000)")]).await;
}
