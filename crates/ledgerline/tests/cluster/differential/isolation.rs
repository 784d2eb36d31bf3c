//! Two transactions, interleaved step by step so as to provoke each classic anomaly, at each
//! isolation level. What waits, what is read, what fails and what remains must be as in PostgreSQL.

use std::time::{Duration, Instant};

use tokio::task::JoinHandle;
use tokio_postgres::Client;

use super::Servers;
use super::client::{connect_in, run_simply};

const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
const SET_UP: &str = "DROP TABLE IF EXISTS child, t;
    CREATE TABLE t (id int PRIMARY KEY, v int, u int UNIQUE); INSERT INTO t VALUES (1, 10), (2, 20);
    CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t)";
const PATIENCE: Duration = Duration::from_secs(60);

/// Each step starts with the transaction that takes it.
const SCHEDULES: &[(&str, &str)] = &[
    ("dirty write", "a UPDATE t SET v = 11 WHERE id = 1; b UPDATE t SET v = 12 WHERE id = 1;
        a UPDATE t SET v = 21 WHERE id = 2; a COMMIT; b UPDATE t SET v = 22 WHERE id = 2; b COMMIT"),
    ("aborted read", "a UPDATE t SET v = 101 WHERE id = 1; b TABLE t; a ROLLBACK; b TABLE t; b COMMIT"),
    ("intermediate read", "a UPDATE t SET v = 101 WHERE id = 1; b TABLE t; a UPDATE t SET v = 11 WHERE id = 1;
        a COMMIT; b TABLE t; b COMMIT"),
    ("circular information flow", "a UPDATE t SET v = 11 WHERE id = 1; b UPDATE t SET v = 22 WHERE id = 2;
        a SELECT v FROM t WHERE id = 2; b SELECT v FROM t WHERE id = 1; a COMMIT; b COMMIT"),
    ("phantom", "a SELECT * FROM t WHERE v = 30; b INSERT INTO t VALUES (3, 30); b COMMIT;
        a SELECT * FROM t WHERE v % 3 = 0; a COMMIT"),
    ("write predicate rechecked", "a UPDATE t SET v = v + 10; b DELETE FROM t WHERE v = 20; a COMMIT;
        b SELECT * FROM t WHERE v = 20; b COMMIT"),
    ("lost update", "a SELECT v FROM t WHERE id = 1; b SELECT v FROM t WHERE id = 1; a UPDATE t SET v = 11 WHERE id = 1;
        b UPDATE t SET v = 12 WHERE id = 1; a COMMIT; b COMMIT"),
    ("increments", "a UPDATE t SET v = v + 1 WHERE id = 1; b UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v; a COMMIT; b COMMIT"),
    ("increment after a rollback", "a UPDATE t SET v = v + 1 WHERE id = 1; b UPDATE t SET v = v + 5 WHERE id = 1 RETURNING v;
        a ROLLBACK; b COMMIT"),
    ("read skew", "a SELECT v FROM t WHERE id = 1; b UPDATE t SET v = 12 WHERE id = 1; b UPDATE t SET v = 18 WHERE id = 2;
        b COMMIT; a SELECT v FROM t WHERE id = 2; a COMMIT"),
    ("read skew into a write", "a SELECT v FROM t WHERE id = 1; b UPDATE t SET v = v - 2; b COMMIT;
        a DELETE FROM t WHERE v = 20; a COMMIT"),
    ("write skew", "a SELECT sum(v) FROM t; b SELECT sum(v) FROM t; a UPDATE t SET v = 0 WHERE id = 1;
        b UPDATE t SET v = 0 WHERE id = 2; a COMMIT; b COMMIT"),
    ("write skew stopped by touching a row", "a SELECT count(*) FROM child; b SELECT count(*) FROM child;
        a UPDATE t SET v = v WHERE id = 1; a COMMIT; b UPDATE t SET v = v WHERE id = 1; b COMMIT"),
    ("write skew on a predicate", "a SELECT * FROM t WHERE v % 3 = 0; b SELECT * FROM t WHERE v % 3 = 0;
        a INSERT INTO t VALUES (3, 30); b INSERT INTO t VALUES (4, 42); a COMMIT; b COMMIT"),
    ("write skew on absent keys", "a SELECT * FROM t WHERE id = 3; b SELECT * FROM t WHERE id = 4;
        a INSERT INTO t VALUES (4, 0); b INSERT INTO t VALUES (3, 0); a COMMIT; b COMMIT"),
    ("a stale read with no cycle", "a SELECT v FROM t WHERE id = 1; b UPDATE t SET v = 11 WHERE id = 1; b COMMIT;
        a INSERT INTO child VALUES (1, NULL); a COMMIT"),
    ("a stale read and an insert beside it", "a SELECT v FROM t WHERE id = 1; b UPDATE t SET v = 11 WHERE id = 1; b COMMIT;
        a INSERT INTO t VALUES (3, 30); a COMMIT"),
    ("update of a deleted row", "a DELETE FROM t WHERE id = 1; b UPDATE t SET v = 0 WHERE id = 1; a COMMIT; b COMMIT"),
    ("update of a row whose key moved", "a UPDATE t SET id = 5 WHERE id = 1; b UPDATE t SET v = 0 WHERE v = 10; a COMMIT; b COMMIT"),
    ("update of a replaced row", "a DELETE FROM t WHERE id = 1; a INSERT INTO t VALUES (1, 10);
        b UPDATE t SET v = 0 WHERE id = 1; a COMMIT; b COMMIT"),
    ("a scan that meets a replaced row", "a DELETE FROM t WHERE id = 1; a INSERT INTO t VALUES (1, 10);
        b DELETE FROM t WHERE v > 0; a COMMIT; b COMMIT"),
    ("locked read of a replaced row", "a DELETE FROM t WHERE id = 1; a INSERT INTO t VALUES (1, 10);
        b SELECT * FROM t FOR UPDATE; a COMMIT; b COMMIT"),
    ("a replacement given up with its savepoint", "a UPDATE t SET v = 11 WHERE id = 1; a SAVEPOINT p;
        a DELETE FROM t WHERE id = 1; a ROLLBACK TO p; b UPDATE t SET v = v + 1 WHERE id = 1; a COMMIT; b COMMIT"),
    ("update of a moved row whose key was taken", "a UPDATE t SET id = 5 WHERE id = 1; a INSERT INTO t VALUES (1, 10);
        b UPDATE t SET v = 0 WHERE v = 10; a COMMIT; b COMMIT"),
    ("update of a row that is being inserted", "a INSERT INTO t VALUES (3, 30); b UPDATE t SET v = 0 WHERE id = 3;
        b DELETE FROM t WHERE id = 3; a COMMIT; b COMMIT"),
    ("write skew through a row that is being inserted", "a SELECT * FROM t WHERE id = 4; a INSERT INTO t VALUES (3, 30);
        b DELETE FROM t WHERE id = 3; b INSERT INTO t VALUES (4, 40); a COMMIT; b COMMIT"),
    ("duplicate key", "a INSERT INTO t VALUES (3, 1); b INSERT INTO t VALUES (3, 2); a COMMIT; b COMMIT"),
    ("duplicate key withdrawn", "a INSERT INTO t VALUES (3, 1); b INSERT INTO t VALUES (3, 2); a ROLLBACK; b COMMIT"),
    ("duplicate in a unique index", "a INSERT INTO t VALUES (3, 1, 7); b UPDATE t SET u = 7 WHERE id = 1; a COMMIT; b COMMIT"),
    ("insert or nothing", "a INSERT INTO t VALUES (3, 1); b INSERT INTO t VALUES (3, 2) ON CONFLICT DO NOTHING; a COMMIT; b COMMIT"),
    ("insert or update", "a INSERT INTO t VALUES (3, 1);
        b INSERT INTO t VALUES (3, 2) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v; a COMMIT; b COMMIT"),
    ("a merge chooses again for a changed row", "a UPDATE t SET v = 11 WHERE id = 1; b MERGE INTO t USING (VALUES (1), (2)) s (k) ON id = k
        WHEN MATCHED AND v = 11 THEN DELETE WHEN MATCHED THEN UPDATE SET v = v + 5; a COMMIT; b COMMIT"),
    ("a merge inserts for a deleted row", "a DELETE FROM t WHERE id = 1; b MERGE INTO t USING (VALUES (1)) s (k) ON id = k
        WHEN MATCHED THEN UPDATE SET v = 0 WHEN NOT MATCHED THEN INSERT VALUES (k, 7); a COMMIT; b COMMIT"),
    ("a merge inserts for a row that no longer matches", "a UPDATE t SET v = 11 WHERE id = 1; b MERGE INTO t USING (VALUES (10)) s (k) ON v = k
        WHEN MATCHED THEN UPDATE SET u = 0 WHEN NOT MATCHED THEN INSERT VALUES (k, 7); a COMMIT; b COMMIT"),
    ("a merge that does nothing locks nothing", "a UPDATE t SET v = 11 WHERE id = 1; b MERGE INTO t USING (VALUES (1)) s (k) ON id = k
        WHEN MATCHED AND v = 11 THEN DELETE; a COMMIT; b COMMIT"),
    ("locked read", "a UPDATE t SET v = 11 WHERE id = 1; b SELECT v FROM t WHERE id = 1 FOR UPDATE; a COMMIT; b COMMIT"),
    ("shared locks", "a SELECT v FROM t WHERE id = 1 FOR SHARE; b SELECT v FROM t WHERE id = 1 FOR SHARE;
        b UPDATE t SET v = 0 WHERE id = 1; a COMMIT; b COMMIT"),
    ("a queue", "a SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
        b SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; b SELECT id FROM t FOR UPDATE NOWAIT; a COMMIT; b COMMIT"),
    ("a lock given up with its savepoint", "a SAVEPOINT p; a SELECT v FROM t WHERE id = 1 FOR UPDATE;
        b UPDATE t SET v = 12 WHERE id = 1; a ROLLBACK TO p; b COMMIT; a COMMIT"),
    ("a write given up with its savepoint", "a SAVEPOINT p; a UPDATE t SET v = 11 WHERE id = 1;
        b UPDATE t SET v = 12 WHERE id = 1; a ROLLBACK TO p; b COMMIT; a COMMIT"),
    ("a child of an updated parent", "a UPDATE t SET v = 11 WHERE id = 1; b INSERT INTO child VALUES (1, 1); b COMMIT; a COMMIT"),
    ("a child of a deleted parent", "a DELETE FROM t WHERE id = 1; b INSERT INTO child VALUES (1, 1); a COMMIT; b COMMIT"),
    ("a child of a parent that is being inserted", "a INSERT INTO t VALUES (3, 30); b INSERT INTO child VALUES (1, 3); a COMMIT; b COMMIT"),
    ("a child of a parent that came after the snapshot", "b TABLE child; a INSERT INTO t VALUES (3, 30); a COMMIT;
        b INSERT INTO child VALUES (1, 3); b COMMIT"),
    ("a child of a replaced parent", "a DELETE FROM t WHERE id = 1; a INSERT INTO t VALUES (1, 10);
        b INSERT INTO child VALUES (1, 1); a COMMIT; b COMMIT"),
    ("a child of a parent whose key moved", "a UPDATE t SET id = 5 WHERE id = 1; b INSERT INTO child VALUES (1, 1); a COMMIT; b COMMIT"),
    ("deleting the parent of a child that came after the snapshot", "b TABLE t; a INSERT INTO child VALUES (1, 1); a COMMIT;
        b DELETE FROM t WHERE id = 1; b COMMIT"),
    ("deleting a new child's parent", "a INSERT INTO child VALUES (1, 1); b DELETE FROM t WHERE id = 1; a COMMIT; b COMMIT"),
    ("a write during a change of schema", "a ALTER TABLE t ADD w int DEFAULT 5; b INSERT INTO t VALUES (3, 30); a COMMIT; b COMMIT"),
    ("an index built beside a write", "a INSERT INTO t VALUES (3, 10); b CREATE UNIQUE INDEX ON t (v); a COMMIT; b COMMIT"),
    ("advisory locks", "a SELECT pg_advisory_xact_lock(1); b SELECT pg_try_advisory_xact_lock(1);
        b SELECT pg_advisory_xact_lock(1); a COMMIT; b COMMIT"),
];

/// Where the two differ only in which step fails with 40001, as docs/reference/sql-edge-cases.md allows: the step that
/// does in Ledgerline, and a statement for what the tables must hold afterwards.
const OTHERWISE: &[(&str, &str, Option<&str>, &str)] = &[
    (
        "a stale read with no cycle",
        "SERIALIZABLE",
        Some("a COMMIT"),
        "UPDATE t SET v = 11 WHERE id = 1",
    ),
    (
        "a write during a change of schema",
        "REPEATABLE READ",
        Some("b INSERT"),
        "ALTER TABLE t ADD w int DEFAULT 5",
    ),
    (
        "a write during a change of schema",
        "SERIALIZABLE",
        Some("b INSERT"),
        "ALTER TABLE t ADD w int DEFAULT 5",
    ),
    // In these PostgreSQL sees a cycle, since it locks all of so small a table for reading.
    (
        "a stale read and an insert beside it",
        "SERIALIZABLE",
        Some("a COMMIT"),
        "UPDATE t SET v = 11 WHERE id = 1",
    ),
    (
        "a write given up with its savepoint",
        "SERIALIZABLE",
        None,
        "UPDATE t SET v = 12 WHERE id = 1",
    ),
];

#[tokio::test(flavor = "multi_thread")]
async fn each_anomaly_at_each_level_ends_as_in_postgresql() {
    let servers = Servers::start().await;
    let mut differences = Vec::new();
    for (name, steps) in SCHEDULES {
        for level in LEVELS {
            let (ours, theirs) = (
                play(&servers.ours(), level, steps).await,
                play(&servers.theirs(), level, steps).await,
            );
            let as_expected = match OTHERWISE.iter().find(|it| (it.0, it.1) == (name, level)) {
                None => ours == theirs,
                Some((.., failing, survivor)) => {
                    let alone =
                        play(&servers.theirs(), level, &format!("a {survivor}; a COMMIT")).await;
                    let failed: Vec<_> = ours.iter().filter(|it| it.ends_with("40001")).collect();
                    let mut pairs = ours.iter().zip(&theirs);
                    let first_difference = pairs.find(|(ours, theirs)| ours != theirs);
                    first_difference
                        .is_some_and(|(a, b)| a.ends_with("40001") || b.ends_with("40001"))
                        && failed.len() == failing.iter().len()
                        && failing.is_none_or(|step| failed[0].starts_with(step))
                        && ours.last_chunk::<2>() == alone.last_chunk()
                }
            };
            if !as_expected {
                differences.push(format!(
                    "{name} at {level}\nLedgerline: {ours:#?}\nPostgreSQL: {theirs:#?}"
                ));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deadlock_fails_just_one_of_its_transactions() {
    let servers = Servers::start().await;
    let steps = "a UPDATE t SET v = 0 WHERE id = 1; b UPDATE t SET v = 0 WHERE id = 2; a UPDATE t SET v = 0 WHERE id = 2;
        b UPDATE t SET v = 0 WHERE id = 1";
    for address in [servers.theirs(), servers.ours()] {
        let history = play(&address, LEVELS[0], steps).await;
        assert_eq!(
            history.iter().filter(|event| event.ends_with("40P01")).count(),
            1,
            "{history:#?}"
        );
    }
}

/// One connection, which is either free or running a step.
struct Actor {
    pid: String,
    free: Option<Client>,
    running: Option<JoinHandle<(Client, String)>>,
}

impl Actor {
    async fn begin(address: &str, level: &str) -> Actor {
        let client = connect_in(address, "schedule").await;
        let pid = run_simply(&client, "SELECT pg_backend_pid()").await.expect("a pid").rows[0][0]
            .clone()
            .expect("a pid");
        client
            .batch_execute(&format!("BEGIN ISOLATION LEVEL {level}"))
            .await
            .expect("a transaction");
        Actor { pid, free: Some(client), running: None }
    }

    fn start(&mut self, step: &str) {
        let (client, step) =
            (self.free.take().expect("no step is given to one that waits"), step.to_string());
        self.running = Some(tokio::spawn(async move {
            let outcome = outcome(&client, &step[2..]).await;
            (client, format!("{step}: {outcome}"))
        }));
    }

    /// Returns once the step has ended, or (if `may_wait`) is seen to be waiting for a lock.
    async fn settle(&mut self, observer: &Client, may_wait: bool, history: &mut Vec<String>) {
        let waiting = format!("SELECT 1 FROM pg_locks WHERE pid = {} AND NOT granted", self.pid);
        let deadline = Instant::now() + PATIENCE;
        while let Some(running) = &mut self.running {
            if let Ok(ended) = tokio::time::timeout(Duration::from_millis(2), running).await {
                let (client, event) = ended.expect("a step");
                (self.free, self.running) = (Some(client), None);
                history.push(event);
            } else if may_wait
                && !run_simply(observer, &waiting).await.expect("the locks").rows.is_empty()
            {
                return history.push("waits".into());
            }
            assert!(Instant::now() < deadline, "stuck after {history:#?}");
        }
    }
}

async fn outcome(client: &Client, sql: &str) -> String {
    match run_simply(client, sql).await {
        Ok(mut answer) => {
            answer.rows.sort();
            format!("{} {:?}", answer.count, answer.rows)
        }
        Err(failure) => failure.state,
    }
}

/// All that happens, in order, and then the tables' contents.
async fn play(address: &str, level: &str, steps: &str) -> Vec<String> {
    let observer = connect_in(address, "schedule").await;
    observer.batch_execute(SET_UP).await.expect("the tables");
    let mut actors = [Actor::begin(address, level).await, Actor::begin(address, level).await];
    let mut history = Vec::new();
    for step in steps.split(';').map(str::trim) {
        let actor = usize::from(step.starts_with('b'));
        actors[actor].start(step);
        actors[actor].settle(&observer, true, &mut history).await;
        // A step that ends a transaction, or part of one, frees the other.
        let frees = step.contains("COMMIT") || step.contains("ROLLBACK");
        actors[1 - actor].settle(&observer, !frees, &mut history).await;
    }
    for actor in &mut actors {
        actor.settle(&observer, false, &mut history).await;
    }
    drop(actors);
    for table in ["TABLE t", "TABLE child"] {
        history.push(outcome(&observer, table).await);
    }
    history
}
