//! Random sessions in which nothing may outlive the savepoint, transaction or session that it belongs to.
//!
//! For example, after `SAVEPOINT s; SET LOCAL ROLE clerk; SELECT 1/0; ROLLBACK TO s` the session must
//! answer as it did before the savepoint. Once a transaction has ended, it must answer as a twin that
//! has run only the statements which lasted. After `DISCARD ALL` it must answer as a fresh session.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::{Node, ask};
use crate::raw::{Raw, run, sync};

const SCHEMA: &str = "
    CREATE ROLE clerk;
    CREATE TYPE mood AS ENUM ('calm');
    CREATE TABLE parent (id int PRIMARY KEY);
    CREATE TABLE child (parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE fragile (id int);
    GRANT ALL ON parent, child, fragile TO clerk;
    CREATE FUNCTION explode() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
        SET work_mem = '9MB' AS 'BEGIN RAISE division_by_zero; END';
    CREATE TRIGGER explode AFTER INSERT ON fragile FOR EACH ROW EXECUTE FUNCTION explode();
    CREATE FUNCTION inverse(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 / n; END';
    CREATE PROCEDURE in_parts(n int) LANGUAGE plpgsql AS $$ BEGIN
        SET LOCAL ROLE clerk; PERFORM pg_advisory_xact_lock(1), txid_current(); COMMIT;
        NOTIFY news, 'undone'; INSERT INTO child VALUES (1); ROLLBACK;
        SET LOCAL work_mem = '7MB'; PERFORM inverse(n);
    END $$";

const BEGINS: &[&str] = &[
    "BEGIN",
    "BEGIN READ ONLY",
    "BEGIN ISOLATION LEVEL READ UNCOMMITTED",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];
/// Their effects end with the transaction, even if it commits.
const LOCAL: &[&str] = &[
    "SET LOCAL work_mem = '5MB'",
    "SET LOCAL ROLE clerk",
    "SET LOCAL search_path = public, pg_catalog",
    "SET TRANSACTION READ ONLY",
    "SET CONSTRAINTS ALL IMMEDIATE",
    "DECLARE brief CURSOR FOR SELECT 1",
    "SELECT pg_advisory_xact_lock(1)",
    "SELECT txid_current(), pg_export_snapshot()",
    "DO 'BEGIN INSERT INTO fragile VALUES (1); EXCEPTION WHEN division_by_zero THEN END'",
    "SELECT inverse(0)",
    "INSERT INTO fragile VALUES (1)",
];
/// Their effects last if the transaction commits.
const LASTING: &[&str] = &[
    "SET work_mem = '6MB'",
    "SET ROLE clerk",
    "RESET ROLE",
    "SET default_transaction_isolation = 'repeatable read'",
    "LISTEN other",
];
/// These are only run in what will be rolled back.
const DOOMED: &[&str] = &[
    "NOTIFY news, 'undone'",
    "INSERT INTO child VALUES (1)",
    "ALTER TYPE mood ADD VALUE 'cross'",
    "CREATE TABLE extra (id int)",
    "DECLARE held CURSOR WITH HOLD FOR SELECT 1",
];
const MODES: &str = "SELECT current_setting('transaction_isolation') \
                     || current_setting('transaction_read_only')";
/// What can be asked inside a transaction without changing it.
const VISIBLE: &str = "
    SELECT concat_ws(' ', current_user, current_setting('work_mem'), current_setting('search_path'),
        current_setting('transaction_isolation'), current_setting('transaction_read_only'),
        pg_trigger_depth(), (SELECT count(*) FROM child), to_regclass('extra'),
        (SELECT count(*) FROM pg_enum), (SELECT count(*) FROM pg_cursors WHERE name <> ''),
        (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()),
        (SELECT count(*) FROM pg_listening_channels()))";
/// Each of these fails, or answers otherwise, if something of the last transaction is left.
const NEXT_TRANSACTION: &[&str] = &[
    "BEGIN",
    "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
    "SELECT txid_current_if_assigned() IS NULL, split_part(pg_export_snapshot(), '-', 3)",
    "SET CONSTRAINTS ALL IMMEDIATE",
    "COMMIT",
    "BEGIN; INSERT INTO child VALUES (2)",
    "ROLLBACK",
    VISIBLE,
];

struct Trial {
    random: StdRng,
    session: Raw,
    history: Vec<String>,
}

impl Trial {
    /// Sends a statement by either protocol, and says whether it succeeded.
    async fn send(&mut self, sql: &str) -> bool {
        let replies = if self.random.random() {
            self.session.query(sql).await
        } else {
            self.session.exchange(&[run(sql), sync()]).await
        };
        self.history.push(format!("{sql} -> {replies}"));
        assert!(!replies.contains("XX000") && replies.contains("ready"), "{:#?}", self.history);
        !replies.contains("ERROR")
    }

    fn pick(&mut self, lists: &[&[&'static str]]) -> &'static str {
        lists.concat().choose(&mut self.random).unwrap()
    }

    async fn expect(&mut self, sql: &str, expected: &str) {
        assert_eq!(self.session.query(sql).await, expected, "{sql} after {:#?}", self.history);
    }

    async fn answers_as(&mut self, twin: &mut Raw) {
        for sql in NEXT_TRANSACTION {
            let expected = twin.query(sql).await;
            assert!(!expected.contains("ERROR"), "{sql}: {expected}");
            self.expect(sql, &expected).await;
        }
    }

    /// Returns the reply to an insert that breaks a foreign key, which shows whether that is deferred.
    async fn probe_constraints(&mut self) -> String {
        let reply = self.session.query("SAVEPOINT probe; INSERT INTO child VALUES (3)").await;
        assert!(self.send("ROLLBACK TO probe").await && self.send("RELEASE probe").await);
        reply
    }

    async fn undone_savepoint(&mut self) {
        let timing = self.probe_constraints().await;
        let before = self.session.query(VISIBLE).await;
        assert!(self.send("SAVEPOINT outermost").await);
        for _ in 0..self.random.random_range(1..6) {
            let sql = self.pick(&[LOCAL, LASTING, DOOMED, &["SAVEPOINT s", "RELEASE s"]]);
            self.send(sql).await;
        }
        assert!(self.send("ROLLBACK TO outermost").await && self.send("RELEASE outermost").await);
        self.expect(VISIBLE, &before).await;
        assert_eq!(self.probe_constraints().await, timing, "{:#?}", self.history);
    }

    /// Runs a transaction, and returns those of its statements whose effects last.
    async fn transaction(&mut self) -> Vec<&'static str> {
        let begin = self.pick(&[BEGINS]);
        let (commits, mut lasting) = (self.random.random_bool(0.6), Vec::new());
        let mut is_sound = self.send(begin).await;
        let mut modes = self.session.query(MODES).await;
        while is_sound && self.random.random_ratio(5, 6) {
            if self.random.random_ratio(1, 3) {
                self.undone_savepoint().await;
                continue;
            }
            let sql = self.pick(&[LOCAL, LASTING, if commits { &[] } else { DOOMED }]);
            is_sound = self.send(sql).await;
            if is_sound {
                modes = self.session.query(MODES).await;
            }
            if commits && LASTING.contains(&sql) {
                lasting.push(sql);
            }
        }
        let end = if commits { "COMMIT" } else { "ROLLBACK" };
        if is_sound && self.random.random_ratio(1, 4) {
            assert!(self.send("SAVEPOINT unreleased").await);
        }
        // A failed block chains with the modes that it had when it failed.
        if self.random.random_ratio(1, 3) {
            assert!(self.send(&format!("{end} AND CHAIN")).await, "{:#?}", self.history);
            self.expect(MODES, &modes).await;
        }
        assert!(self.send(end).await, "{:#?}", self.history);
        if is_sound { lasting } else { Vec::new() }
    }
}

#[tokio::test]
async fn nothing_outlives_its_savepoint_transaction_or_session() {
    let node = Node::writer();
    let owner = node.client().await;
    ask(&owner, SCHEMA).await;
    let mut listener = node.raw().await;
    listener.query("LISTEN news").await;
    for seed in 0..30 {
        let (random, history) = (StdRng::seed_from_u64(seed), vec![format!("seed {seed}")]);
        let mut trial = Trial { random, session: node.raw().await, history };
        let mut twin = node.raw().await;
        for round in 0..8 {
            if trial.random.random_ratio(1, 4) {
                let divisor = trial.random.random_range(0..2);
                assert_eq!(trial.send(&format!("CALL in_parts({divisor})")).await, divisor != 0);
            } else {
                for sql in trial.transaction().await {
                    twin.query(sql).await;
                }
            }
            trial.answers_as(&mut twin).await;

            // This label takes the place of any that was rolled back, and must not pass for uncommitted.
            let label = format!("'mood {seed} {round}'");
            ask(&owner, &format!("ALTER TYPE mood ADD VALUE {label}")).await;
            assert!(trial.send(&format!("SELECT {label}::mood")).await, "{:#?}", trial.history);
        }
        for sql in [
            "SELECT pg_advisory_lock(2)",
            "DECLARE kept CURSOR WITH HOLD FOR SELECT 1",
            "DISCARD ALL",
        ] {
            assert!(trial.send(sql).await, "{:#?}", trial.history);
        }
        trial.answers_as(&mut node.raw().await).await;
    }
    // Notifications arrive in order, so any that had been rolled back would come first.
    node.raw().await.query("NOTIFY news, 'last'").await;
    assert_eq!(listener.reply().await, "news:last");
}

#[tokio::test]
async fn a_function_stays_read_only_under_verify_after_its_exception_block() {
    let node = Node::writer();
    let client = node.client().await;
    let schema = "
        CREATE SEQUENCE calls;
        CREATE FUNCTION counted(n int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            BEGIN PERFORM 1 / (n - n); EXCEPTION WHEN division_by_zero THEN END;
            RETURN nextval('calls') > 0;
        END $$;
        CREATE TABLE checked (id int PRIMARY KEY CHECK (counted(id)));
        INSERT INTO checked VALUES (1)";
    ask(&client, schema).await;
    let problems = ask(&client, "SELECT detail FROM ledgerline_verify('checked')").await;
    assert_eq!(ask(&client, "SELECT currval('calls')").await, "1", "{problems}");
    assert!(problems.contains("read-only"), "{problems}");
    assert_eq!(ask(&client, "SELECT nextval('calls')").await, "2");
}
