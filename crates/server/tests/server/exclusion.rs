//! Exclusion constraints and deferrable unique constraints, under racing writers and through dumps.

use futures::future::join_all;

use crate::node::{Node, ask, code};
use crate::user_types::{dump, restore};

#[tokio::test]
async fn a_restored_dump_keeps_the_constraints() {
    let (node, restored) = (Node::writer(), Node::writer());
    let schema = "CREATE EXTENSION btree_gist;
        CREATE TABLE t (room uuid, since date, until date, place int UNIQUE INITIALLY DEFERRED,
            prices numrange[] DEFAULT '{\"[1.50,)\"}', seen tstzrange,
            EXCLUDE USING gist (daterange(since, until, '[]') WITH &&, room WITH =)
                WHERE (place > 0) DEFERRABLE);
        CREATE INDEX ON t USING gist (seen);
        INSERT INTO t VALUES (gen_random_uuid(), '2024-01-01', NULL, 1, DEFAULT, '(,2024-01-01]')";
    ask(&node.client().await, schema).await;
    let dumped = dump(&node).await;
    restore(&restored, &dumped).await;
    assert_eq!(dump(&restored).await, dumped);
    let client = restored.client().await;
    for (row, expected) in [("room, NULL, NULL, 2", "23P01"), ("NULL, NULL, NULL, 1", "23505")] {
        let insert = format!("INSERT INTO t SELECT {row} FROM t");
        assert_eq!(code(client.batch_execute(&insert).await), expected);
    }
}

#[tokio::test]
async fn racing_writers_never_commit_a_conflict() {
    const CONFLICTS: &str = "SELECT count(*) FROM t a JOIN t b
        ON a.id < b.id AND (a.k = b.k AND a.r && b.r OR a.u = b.u)";
    for (timing, spills) in
        [("", false), ("", true), ("DEFERRABLE", false), ("INITIALLY DEFERRED", true)]
    {
        let node = Node::writer();
        if spills {
            node.engine.set_spill_bytes(0);
        }
        let schema = format!(
            "CREATE TABLE t (id serial PRIMARY KEY, k int, r int4range, u int UNIQUE DEFERRABLE,
                 EXCLUDE USING gist (k WITH =, r WITH &&) {timing})"
        );
        ask(&node.client().await, &schema).await;
        let write = async |writer: usize| {
            let client = node.client().await;
            let level = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"][writer % 3];
            let mut commits = 0;
            for step in 0..60 {
                let (k, low) = (step % 2, step * 3 + writer);
                let range = format!("int4range({low}, {low} + 4)");
                let insert = format!("INSERT INTO t (k, r, u) VALUES ({k}, {range}, {low})");
                let work = match (step + writer) % 5 {
                    0 => format!("DELETE FROM t WHERE r && {range}; {insert}"),
                    1 => format!("UPDATE t SET r = {range} WHERE id = (SELECT max(id) FROM t)"),
                    2 => format!("SAVEPOINT s; {insert}; ROLLBACK TO s; {insert}"),
                    _ => insert,
                };
                let sql = format!("BEGIN ISOLATION LEVEL {level}; {work}; COMMIT");
                match client.batch_execute(&sql).await {
                    Ok(()) => commits += 1,
                    failed => {
                        let code = code(failed);
                        assert!(["23P01", "23505", "40001", "40P01"].contains(&&*code), "{code}");
                        ask(&client, "ROLLBACK").await;
                    }
                }
                assert_eq!(ask(&client, CONFLICTS).await, "0", "{timing}");
            }
            commits
        };
        assert!(join_all((0..6).map(&write)).await.iter().sum::<usize>() >= 20);
    }
}
