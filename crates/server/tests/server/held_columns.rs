//! Rule R2 by column: a read by key waits for the commits that changed what it uses, and for no others.

use crate::held_replies::Stalled;
use crate::node::{Node, until};
use crate::raw::query;

/// Statements that make a table of several columns, before storage stops.
const WIDE: &str = "CREATE TABLE w (id int PRIMARY KEY, a int, b int, c int, d int,
        twice int GENERATED ALWAYS AS (2 * a) STORED);
    CREATE INDEX ON w (d); INSERT INTO w SELECT id, 1, 2, 3, id FROM generate_series(1, 3) id;
    ALTER TABLE w ALTER c SET (commutative = true);
    CREATE TABLE child (id int PRIMARY KEY, w int REFERENCES w);
    CREATE TABLE stamped (id int PRIMARY KEY, a int, b int); INSERT INTO stamped VALUES (1, 1, 1);
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.b = NEW.a; RETURN NEW; END $$;
    CREATE TRIGGER stamp BEFORE UPDATE ON stamped FOR EACH ROW EXECUTE FUNCTION stamp()";

impl Stalled {
    /// Has two clients. The second has sent `commits`, each of which is ordered and not durable.
    async fn with_wide_table(commits: &[&str]) -> Stalled {
        let mut stalled = Stalled::after(WIDE, 2).await;
        for (count, commit) in (2..).zip(commits) {
            stalled.clients[1].send(&query(commit)).await;
            until(async || stalled.node.engine.stats().commits_in_flight == count).await;
        }
        stalled
    }
}

#[tokio::test]
async fn rows_do_not_wait_for_updates_of_other_columns() {
    let commits = ["UPDATE w SET a = 5 WHERE id = 1", "UPDATE w SET c = 0 WHERE id = 1"];
    for end in ["COMMIT", "ROLLBACK", "SELECT b FROM w WHERE id = 1"] {
        let mut stalled = Stalled::with_wide_table(&commits).await;
        let client = &mut stalled.clients[0];
        assert_eq!(client.query("SELECT b FROM w WHERE id = 1").await, "T, (2), SELECT 1, ready I");
        client.query("BEGIN").await;
        for (statement, expected) in [
            ("SELECT b FROM w WHERE id = 1", "T, (2), SELECT 1"),
            ("SELECT b FROM w WHERE d = 1", "T, (2), SELECT 1"),
            ("UPDATE w SET a = a + 1 WHERE id = 1", "UPDATE 1"),
        ] {
            assert_eq!(client.query(statement).await, format!("{expected}, ready T"));
        }
        stalled.expect_held(0, &query(end)).await;
    }
}

#[tokio::test]
async fn rows_wait_for_any_commit_that_changed_a_column_which_they_use() {
    let (set_a, set_b) = ("UPDATE w SET a = 5 WHERE id = 1", "UPDATE w SET b = 5 WHERE id = 1");
    let replace = "DELETE FROM w WHERE id = 1; INSERT INTO w VALUES (1, 1, 2, 3, 1)";
    let upsert = "INSERT INTO w VALUES (1) ON CONFLICT (id) DO UPDATE SET b = 5";
    let merge = "MERGE INTO w USING (SELECT 1) s (id) ON w.id = s.id
        WHEN MATCHED THEN UPDATE SET b = 5";
    let with_increment = format!("UPDATE w SET c = c + 1 WHERE id = 1; {set_a}");
    let cases: [(&[&str], _); _] = [
        (&[set_b, set_a], "SELECT b FROM w WHERE id = 1"),
        (&[set_b, set_a], "SELECT sum(b) FROM w"),
        (&[set_b, set_a], "SELECT b FROM w WHERE id = 1 FOR UPDATE"),
        (&[&format!("{set_b}; {set_a}")], "SELECT b FROM w WHERE id = 1"),
        (&[set_a], "SELECT b FROM w WHERE id = 1 AND a = 1"),
        (&[set_a], "SELECT b FROM w ORDER BY a"),
        (&[set_a], "SELECT w::text FROM w WHERE d = 1"),
        (&[set_a], "SELECT twice FROM w WHERE id = 1"),
        (&[set_a], "DELETE FROM w WHERE a = 1 AND d = 1"),
        (&[upsert], "SELECT b FROM w WHERE id = 1"),
        (&[merge], "SELECT b FROM w WHERE id = 1"),
        (&[replace, set_a], "SELECT FROM w WHERE id = 1"),
        (&["UPDATE w SET c = c + 1 WHERE id = 1", set_a], "SELECT c FROM w WHERE id = 1"),
        (&[&with_increment], "SELECT c FROM w WHERE id = 1"),
        (&["UPDATE w SET d = 9 WHERE id = 1"], "SELECT b FROM w WHERE d = 9"),
        (&["UPDATE w SET id = 9 WHERE id = 1"], "SELECT b FROM w WHERE id = 9"),
        (&["UPDATE w SET id = 9 WHERE id = 1"], "INSERT INTO child VALUES (1, 9) RETURNING id"),
        (&["UPDATE stamped SET a = 5"], "SELECT b FROM stamped WHERE id = 1"),
    ];
    for (commits, read) in cases {
        let mut stalled = Stalled::with_wide_table(commits).await;
        stalled.clients[0].query("BEGIN").await;
        stalled.expect_held(0, &query(read)).await;
    }
}

#[tokio::test]
async fn a_column_of_an_own_update_waits_for_what_it_was_copied_or_computed_from() {
    let from_t = "(SELECT n FROM t WHERE id = 1)";
    let cases = [
        // The column was copied from a commit that is not durable.
        ("UPDATE w SET a = 0 WHERE id = 2".to_owned(), "b FROM w WHERE id = 2"),
        // An earlier update or increment computed it from one.
        (format!("UPDATE w SET b = {from_t} WHERE id = 1"), "b FROM w WHERE id = 1"),
        (format!("UPDATE w SET c = c + {from_t} WHERE id = 1"), "c FROM w WHERE id = 1"),
        // That its value is unchanged shows the commit too.
        (format!("UPDATE w SET b = {from_t} - 9 WHERE id = 1"), "b FROM w WHERE id = 1"),
        (format!("UPDATE stamped SET a = {from_t}"), "b FROM stamped WHERE id = 1"),
    ];
    for (write, read) in cases {
        let mut stalled = Stalled::with_wide_table(&["UPDATE w SET b = 5 WHERE id = 2"]).await;
        let client = &mut stalled.clients[0];
        assert_eq!(client.query(&format!("BEGIN; {write}")).await, "BEGIN, UPDATE 1, ready T");
        assert_eq!(client.query("UPDATE w SET a = 7 WHERE id = 1").await, "UPDATE 1, ready T");
        stalled.expect_held(0, &query(&format!("SELECT {read}"))).await;
    }
}

/// A statement numbers a partition's columns as the table that it names does.
#[tokio::test]
async fn a_column_is_the_same_through_a_partition_and_through_its_parent() {
    let tables = "CREATE TABLE parent (id int PRIMARY KEY, a int, b int) PARTITION BY LIST (id);
        CREATE TABLE leaf (gone int, b int, a int, id int PRIMARY KEY); ALTER TABLE leaf DROP gone;
        ALTER TABLE parent ATTACH PARTITION leaf DEFAULT; INSERT INTO parent VALUES (1, 1, 2)";
    for written in ["parent", "leaf"] {
        for read in ["parent", "leaf"] {
            let mut stalled = Stalled::after(tables, 4).await;
            let update = format!("UPDATE {written} SET a = 5 WHERE id = 1");
            stalled.clients[0].send(&query(&update)).await;
            until(async || stalled.node.engine.stats().commits_in_flight == 2).await;
            let own = format!("UPDATE {written} SET b = (SELECT n FROM t WHERE id = 1)");
            stalled.clients[3].query(&format!("BEGIN; {own} WHERE id = 1")).await;
            for (client, column, waits) in [(1, "a", true), (2, "b", false), (3, "b", true)] {
                let select = format!("SELECT {column} FROM {read} WHERE id = 1");
                let is_held = stalled.is_held(client, &query(&select)).await;
                assert_eq!(is_held, waits, "{update}; client {client}: {select}");
            }
        }
    }
}

/// Without the commits in flight, each of these writes would have set the column that is then read.
#[tokio::test]
async fn a_column_that_an_own_write_passed_over_waits_for_its_whole_row() {
    let writes = [
        "UPDATE w SET b = 0 WHERE a = 1",
        "UPDATE w SET b = 0 WHERE id = (SELECT n - 9 FROM t WHERE id = 1)",
        "WITH others AS (UPDATE w SET b = 0 WHERE a = 1) UPDATE w SET d = 7 WHERE id = 1",
        "MERGE INTO w USING (SELECT 1) s (id) ON w.id = s.id
            WHEN MATCHED AND a = 1 THEN UPDATE SET b = 0 WHEN MATCHED THEN UPDATE SET a = 0",
    ];
    for write in writes {
        let mut stalled = Stalled::with_wide_table(&["UPDATE w SET a = 5 WHERE id = 1"]).await;
        let replies = stalled.clients[0].query(&format!("BEGIN; {write}")).await;
        assert!(replies.ends_with("ready T"), "{write}: {replies}");
        assert!(stalled.is_held(0, &query("SELECT b FROM w WHERE id = 1")).await, "{write}");
    }
}

#[tokio::test]
async fn a_serialization_failure_waits_for_the_commit_that_caused_it_in_any_column() {
    let mut stalled = Stalled::with_wide_table(&[]).await;
    stalled.clients[0].query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE stamped").await;
    stalled.clients[1].send(&query("UPDATE w SET a = 5 WHERE id = 1")).await;
    until(async || stalled.node.engine.stats().commits_in_flight == 2).await;
    stalled.expect_held(0, &query("SELECT b FROM w WHERE id = 1 FOR UPDATE")).await;
}

/// SQL tells the engine which columns a statement uses. Whatever it says, a reply that leaves while a
/// commit is in flight must be the one that a database without that commit gives.
#[tokio::test]
async fn a_reply_that_does_not_wait_is_what_it_would_be_without_the_commit() {
    let commits = [
        "UPDATE w SET a = 5 WHERE id = 1",
        "UPDATE w SET b = NULL WHERE id < 3",
        "UPDATE w SET c = c + 4 WHERE id = 1",
        "UPDATE w SET d = 7 WHERE d = 1",
        "UPDATE w SET (a, b) = (SELECT 8, 9) FROM stamped WHERE w.id = stamped.id",
        "WITH gone AS (DELETE FROM w WHERE id = 1) UPDATE w SET a = 6 WHERE id = 2",
        "INSERT INTO w VALUES (1), (4) ON CONFLICT (id) DO UPDATE SET b = 6",
        "UPDATE stamped SET a = 2",
    ];
    let reads = [
        "SELECT id FROM w",
        "SELECT count(*), count(b) FROM w",
        "SELECT count(w) FROM w WHERE w IS NOT NULL",
        "SELECT to_jsonb(w) ->> 'c' FROM w WHERE id = 1",
        "SELECT d FROM w WHERE d < 3",
        "SELECT twice FROM w WHERE d < 3",
        "SELECT id FROM w WHERE a = 1 OR d = 3",
        "SELECT id FROM w ORDER BY c DESC, id LIMIT 1",
        "SELECT count(*) FROM w GROUP BY a ORDER BY 1",
        "SELECT DISTINCT ON (b) id FROM w ORDER BY b, id",
        "SELECT rank() OVER (ORDER BY twice) FROM w ORDER BY id",
        "SELECT w.id FROM w JOIN stamped USING (a) ORDER BY 1",
        "SELECT id FROM w WHERE EXISTS (SELECT FROM stamped s WHERE s.b + 1 = w.b)",
        "SELECT (SELECT c FROM w WHERE w.id = s.b) FROM stamped s",
        "WITH all_of AS MATERIALIZED (TABLE w) SELECT sum(c) FROM all_of",
        "SELECT id FROM (SELECT * FROM w FOR UPDATE) locked WHERE b = 2",
        "SELECT id FROM w WHERE c = 3 FOR KEY SHARE",
        "INSERT INTO child SELECT a, id FROM w WHERE id = 1 RETURNING id",
        "UPDATE stamped SET a = w.c FROM w WHERE w.id = 1 RETURNING stamped.b",
        "DELETE FROM w WHERE b IS NULL RETURNING id",
    ];
    // Only reads by key are narrowed, so each query is also run on a `w` that is made of such reads.
    let rows = (1..=4).map(|id| format!("SELECT * FROM w WHERE id = {id}"));
    let by_keys = Vec::from_iter(rows).join(" UNION ALL ");
    let queries = reads.iter().filter(|it| it.starts_with("SELECT") && !it.contains(" FOR "));
    let queries = queries.map(|it| format!("WITH w AS NOT MATERIALIZED ({by_keys}) {it}"));
    let reads: Vec<_> = queries.chain(reads.map(String::from)).collect();
    let durable = Node::writer();
    let mut oracle = durable.raw().await;
    oracle.query(WIDE).await;
    let mut sent_at_once = 0;
    for commit in commits {
        let mut stalled = Stalled::with_wide_table(&[commit]).await;
        for begin in ["BEGIN", "BEGIN; UPDATE w SET d = 2 * id WHERE id = 2"] {
            for read in &reads {
                oracle.query(begin).await;
                let expected = oracle.query(read).await;
                oracle.query("ROLLBACK").await;

                stalled.clients[0] = stalled.node.raw().await;
                stalled.clients[0].query(begin).await;
                if !stalled.is_held(0, &query(read)).await {
                    let replies = stalled.clients[0].replies().await;
                    assert_eq!(replies, expected, "{commit}; {begin}; {read}");
                    sent_at_once += 1;
                }
                stalled.clients[0].send(&query("ROLLBACK")).await;
            }
        }
    }
    assert!(sent_at_once > commits.len() * reads.len() / 4, "only {sent_at_once} were compared");
}
