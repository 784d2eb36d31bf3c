//! Rule R11: a writer that storage no longer confirms answers no later read, though its lease still runs.

use rand::prelude::*;

use crate::node::Node;
use crate::raw::{bind, execute, message, parse, query, run, sync};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10), (2, 20);
    CREATE SEQUENCE s; CREATE VIEW v AS TABLE t; CREATE ROLE reader; GRANT ALL ON t, v, s TO reader;
    CREATE FUNCTION fickle() RETURNS int VOLATILE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(n) FROM t); END';
    CREATE FUNCTION steady() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(n) FROM t); END'";

/// Each shows rows, their absence, the catalog or an error.
const READS: [&str; 15] = [
    "SELECT n FROM t WHERE id = 1",
    "SELECT n FROM t WHERE id = 99",
    "SELECT sum(n) FROM v",
    "SELECT * FROM t a JOIN t b USING (id) ORDER BY id LIMIT 1",
    "SELECT fickle()",
    "SELECT steady()",
    "SELECT to_regclass('later')",
    "SELECT count(*) FROM pg_class",
    "SELECT nextval('s')",
    "SELECT n FROM t WHERE id = 2 FOR UPDATE",
    "SELECT n FROM t FOR SHARE SKIP LOCKED",
    "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n",
    "DELETE FROM t WHERE id = 99",
    "SELECT n / (n - n) FROM t",
    "TABLE missing",
];
const OTHERS: [&str; 5] = [
    "UPDATE t SET n = n + 1 WHERE id = 2",
    "SET LOCAL ROLE reader",
    "SET LOCAL ledgerline.early_results = on",
    "SAVEPOINT p",
    "CREATE TEMP TABLE scratch (n int)",
];

fn messages(statement: &str, rng: &mut StdRng) -> Vec<u8> {
    if rng.random() { query(statement) } else { [run(statement), sync()].concat() }
}

#[tokio::test]
async fn no_read_rests_on_a_confirmation_from_before_it_was_sent() {
    let node = Node::writer();
    let mut probe = node.raw().await;
    assert!(!probe.query(SCHEMA).await.contains("ERROR"));
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut client = node.raw().await;
        assert_eq!(client.query("BEGIN").await, "BEGIN, ready T");
        let mut history = Vec::new();
        let earlier = [&READS[..READS.len() - 2], &OTHERS].concat();
        for _ in 0..rng.random_range(0..4) {
            history.push(*earlier.choose(&mut rng).unwrap());
        }
        // Most often the last was a plain query, whose confirmation was asked for ahead.
        history.extend(rng.random_bool(0.7).then_some(READS[0]));
        history.extend(rng.random_bool(0.2).then_some("ROLLBACK"));
        for statement in &history {
            client.send(&messages(statement, &mut rng)).await;
            // A block that has failed reads nothing more, and says so at once.
            if client.replies().await.ends_with("ready E") {
                assert_eq!(client.query("ROLLBACK; BEGIN").await, "ROLLBACK, BEGIN, ready T");
            }
        }

        node.volume.stop_confirming();
        let last = READS.choose(&mut rng).unwrap();
        // A commit that becomes durable is its own confirmation.
        node.volume.set_stalled(true);
        let before = node.server.stats().statements;
        client.send(&[messages(last, &mut rng), query("")].concat()).await;
        // A statement that cannot be parsed is never executed, and so is not counted.
        node.until_statements(before + 1).await;
        for _ in 0..3 {
            assert_eq!(probe.query("").await, "I, ready I");
        }
        assert!(client.is_silent(), "seed {seed}: {last} after {history:?}");
        node.volume.set_stalled(false);
        node.volume.withhold_confirmation(false);
        client.replies().await;
        client.replies().await;
        client.query("ROLLBACK").await;
    }
}

const PREPARED: &str = "CREATE FUNCTION constant() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
    PREPARE scan AS TABLE t; PREPARE fickle AS SELECT fickle(); PREPARE constant AS SELECT constant();
    PREPARE look_up AS SELECT to_regclass('later')";
/// These read too, and not all of them through a query of their own.
const OTHER_READS: [&str; 10] = [
    "EXECUTE scan",
    "EXECUTE fickle",
    "EXECUTE constant",
    "EXECUTE look_up",
    "EXPLAIN TABLE t",
    "COPY t TO STDOUT",
    "DO 'BEGIN PERFORM FROM t; END'",
    "DECLARE c CURSOR FOR TABLE t",
    "SELECT last_value FROM s",
    "SELECT pg_try_advisory_xact_lock(1)",
];

/// The commit of a transaction that has only read may rest on its last query's confirmation, and so
/// do the replies that leave with it.
#[tokio::test]
async fn no_read_that_leaves_with_a_commit_rests_on_an_earlier_confirmation() {
    let node = Node::writer();
    let mut probe = node.raw().await;
    assert!(!probe.query(SCHEMA).await.contains("ERROR"));
    let mut client = node.raw().await;
    assert!(!client.query(PREPARED).await.contains("ERROR"));
    for last in READS.iter().chain(&OTHER_READS) {
        // The last is the second piece of a pipeline, whose first has been answered.
        for (is_in_block, is_prepared) in
            [(true, false), (true, true), (false, false), (false, true)]
        {
            let is_parsed =
                !client.exchange(&[parse("last", last), sync()]).await.contains("ERROR");
            let mut sent = match is_prepared && is_parsed {
                true => [bind("", "last", &[]), execute("", 0)].concat(),
                false => run(last),
            };
            if is_in_block {
                assert_eq!(client.query("BEGIN").await, "BEGIN, ready T");
                sent.extend(run("COMMIT"));
            }
            client.send(&[run(READS[0]), message(b'H', &[])].concat()).await;
            while client.reply().await != "SELECT 1" {}

            node.volume.stop_confirming();
            node.volume.set_stalled(true);
            let before = node.server.stats().statements;
            client.send(&[sent, sync(), query("")].concat()).await;
            node.until_statements(before + 1).await;
            for _ in 0..10 {
                assert_eq!(probe.query("").await, "I, ready I");
            }
            assert!(client.is_silent(), "{last}, {is_in_block}, {is_prepared}");
            node.volume.set_stalled(false);
            node.volume.withhold_confirmation(false);
            client.replies().await;
            client.replies().await;
            client.query("ROLLBACK").await;
            client.query("DEALLOCATE last").await;
        }
    }
}
