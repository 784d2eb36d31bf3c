//! Rule R2: nothing reaches a client before all that it depends on is durable.

use crate::node::{Node, until};
use crate::raw::{Raw, execute, message, query, run, sync};

/// A writer whose storage has stopped, with one commit ordered and not durable: row 1 has become
/// 11, row 2 is gone, and row 3 is new.
pub struct Stalled {
    pub node: Node,
    committer: Raw,
    probe: Raw,
    pub clients: Vec<Raw>,
}

impl Stalled {
    async fn with_clients(count: usize) -> Stalled {
        Stalled::after("", count).await
    }

    /// `preparation` is run while storage still works.
    pub async fn after(preparation: &str, count: usize) -> Stalled {
        let node = Node::writer();
        let (mut committer, probe, mut clients) = (node.raw().await, node.raw().await, Vec::new());
        committer
            .query(
                "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10), (2, 20)",
            )
            .await;
        assert!(!committer.query(preparation).await.contains("ERROR"));
        for _ in 0..count {
            clients.push(node.raw().await);
        }
        node.volume.set_stalled(true);
        let change = "UPDATE t SET n = 11 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 30)";
        committer.send(&query(change)).await;
        until(async || node.engine.stats().commits_in_flight == 1).await;
        Stalled { node, committer, probe, clients }
    }

    /// Sends one statement's messages, and checks that they have run and that nothing came back.
    pub async fn expect_held(&mut self, client: usize, messages: &[u8]) {
        assert!(self.is_held(client, messages).await, "{}", String::from_utf8_lossy(messages));
    }

    pub async fn is_held(&mut self, client: usize, messages: &[u8]) -> bool {
        let before = self.node.server.stats().statements;
        self.clients[client].send(&[messages, &query("")].concat()).await;
        self.node.until_statements(before + 2).await;
        for _ in 0..3 {
            assert_eq!(self.probe.query("").await, "I, ready I");
        }
        assert!(self.committer.is_silent());
        self.clients[client].is_silent()
    }
}

#[tokio::test]
async fn every_kind_of_reply_waits_for_the_commit_that_it_shows() {
    let cases = [
        ("SELECT n FROM t WHERE id = 1", "T, (11), SELECT 1"),
        ("SELECT n FROM t WHERE id = 2", "T, SELECT 0"),
        ("SELECT count(*) FROM t WHERE n > 20", "T, (1), SELECT 1"),
        ("DO $$ BEGIN SET min_parallel_table_scan_size = 0; PERFORM sum(n) FROM t; END $$", "DO"),
        ("UPDATE t SET n = 0 WHERE id = 2", "UPDATE 0"),
        ("INSERT INTO t VALUES (3, 0)", "ERROR 23505"),
        ("INSERT INTO t VALUES (3, 0) ON CONFLICT DO NOTHING", "INSERT 0 0"),
        ("UPDATE t SET n = n WHERE id = 1 RETURNING n", "T, (11), UPDATE 1"),
        ("COPY t TO STDOUT", "H, d, d, c, COPY 2"),
        (
            "DO $$ BEGIN RAISE NOTICE '%', (SELECT n FROM t WHERE id = 1); END $$",
            "NOTICE 00000, DO",
        ),
    ];
    for in_block in [false, true] {
        let mut stalled = Stalled::with_clients(cases.len()).await;
        for (client, (statement, _)) in cases.iter().enumerate() {
            if in_block {
                assert_eq!(stalled.clients[client].query("BEGIN").await, "BEGIN, ready T");
            }
            stalled.expect_held(client, &query(statement)).await;
            if in_block {
                stalled.clients[client].send(&query("ROLLBACK")).await;
            }
        }
        stalled.node.volume.set_stalled(false);
        assert_eq!(stalled.committer.replies().await, "UPDATE 1, DELETE 1, INSERT 0 1, ready I");
        for (client, (statement, expected)) in stalled.clients.iter_mut().zip(cases) {
            let replies = client.replies().await;
            assert!(replies.starts_with(&format!("{expected}, ready")), "{statement}: {replies}");
        }
    }
}

#[tokio::test]
async fn a_tag_that_tells_of_a_skipped_row_waits_for_the_row_in_its_way() {
    for index in ["", "CREATE UNIQUE INDEX ON t (n)"] {
        for level in ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"] {
            for (rows, tag) in [("(3, 30)", "INSERT 0 0"), ("(3, 30), (4, 40)", "INSERT 0 1")] {
                let mut stalled = Stalled::after(index, 1).await;
                let begin = format!("BEGIN ISOLATION LEVEL {level}");
                assert_eq!(stalled.clients[0].query(&begin).await, "BEGIN, ready T");
                let key = if index.is_empty() { "id" } else { "n" };
                let insert = format!("INSERT INTO t VALUES {rows} ON CONFLICT ({key}) DO NOTHING");
                stalled.expect_held(0, &query(&insert)).await;
                stalled.node.volume.set_stalled(false);
                assert_eq!(stalled.clients[0].replies().await, format!("{tag}, ready T"));
            }
        }
    }
}

#[tokio::test]
async fn a_tag_that_tells_of_a_row_that_an_upsert_left_alone_waits_for_that_row() {
    for (index, key) in [("", "id"), ("CREATE UNIQUE INDEX ON t (n)", "n")] {
        for level in ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"] {
            let mut stalled = Stalled::after(index, 1).await;
            let begin = format!("BEGIN ISOLATION LEVEL {level}");
            assert_eq!(stalled.clients[0].query(&begin).await, "BEGIN, ready T");
            let action = format!("ON CONFLICT ({key}) DO UPDATE SET n = 0 WHERE t.n <> excluded.n");
            let insert = format!("INSERT INTO t VALUES (3, 30), (4, 40) {action}");
            stalled.expect_held(0, &query(&insert)).await;
            stalled.node.volume.set_stalled(false);
            assert_eq!(stalled.clients[0].replies().await, "INSERT 0 1, ready T");
        }
    }
}

#[tokio::test]
async fn a_refused_commit_waits_for_the_commit_that_overwrote_its_read() {
    let node = Node::writer();
    let (mut committer, mut late) = (node.raw().await, node.raw().await);
    committer
        .query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)")
        .await;
    late.query("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t; INSERT INTO t VALUES (2, 20)").await;
    node.volume.set_stalled(true);
    committer.send(&query("UPDATE t SET n = 11 WHERE id = 1")).await;
    until(async || node.engine.stats().commits_in_flight == 1).await;
    let probe = node.raw().await;
    let mut stalled = Stalled { node, committer, probe, clients: vec![late] };
    stalled.expect_held(0, &query("COMMIT")).await;
    stalled.node.volume.set_stalled(false);
    assert_eq!(stalled.clients[0].replies().await, "ERROR 40001, ready I");
}

#[tokio::test]
async fn a_flush_does_not_let_rows_out_early() {
    let mut stalled = Stalled::with_clients(1).await;
    stalled
        .expect_held(0, &[run("SELECT n FROM t WHERE id = 1"), message(b'H', &[])].concat())
        .await;
}

#[tokio::test]
async fn a_write_in_a_block_is_answered_at_once_and_the_blocks_end_waits() {
    for end in ["COMMIT", "ROLLBACK", "ROLLBACK TO s", "SELECT 1/0"] {
        let mut stalled = Stalled::with_clients(1).await;
        let client = &mut stalled.clients[0];
        let replies = client.query("BEGIN; SAVEPOINT s; UPDATE t SET n = n + 1 WHERE id = 1").await;
        assert_eq!(replies, "BEGIN, SAVEPOINT, UPDATE 1, ready T");
        stalled.expect_held(0, &query(end)).await;
    }
}

#[tokio::test]
async fn a_transaction_number_that_a_write_drew_waits_for_its_counter() {
    let audit = "CREATE TABLE audit (id int PRIMARY KEY, txid bigint DEFAULT txid_current())";
    let mut stalled = Stalled::after(audit, 1).await;
    let replies = stalled.clients[0].query("BEGIN; INSERT INTO audit VALUES (1)").await;
    assert_eq!(replies, "BEGIN, INSERT 0 1, ready T");
    stalled.expect_held(0, &query("SELECT txid_current()")).await;
}

#[tokio::test]
async fn others_see_an_application_name_once_what_it_was_made_from_is_durable() {
    let read = "SELECT set_config('my.note', n::text, false) FROM t WHERE id = 1";
    let name = "SELECT set_config('application_name', current_setting('my.note'), false)";
    let named = "SELECT count(*) FROM pg_stat_activity WHERE application_name = '11'";
    for requests in [query(&format!("{read}; {name}")), [query(read), query(name)].concat()] {
        let mut stalled = Stalled::with_clients(1).await;
        stalled.clients[0].send(&requests).await;
        let has_run = "SELECT count(*) FROM pg_stat_activity
            WHERE state = 'idle' AND query LIKE '%set_config(''application_name%'";
        until(async || stalled.probe.query(has_run).await.contains("(1)")).await;
        assert_eq!(stalled.probe.query(named).await, "T, (0), SELECT 1, ready I");
        stalled.node.volume.set_stalled(false);
        stalled.clients[0].replies().await;
        assert_eq!(stalled.probe.query(named).await, "T, (1), SELECT 1, ready I");
    }
}

#[tokio::test]
async fn an_advisory_lock_is_taken_once_what_its_key_was_made_from_is_durable() {
    let read = "SELECT set_config('my.note', n::text, false) FROM t WHERE id = 1";
    let keys = "SELECT objid FROM pg_locks WHERE locktype = 'advisory'";
    for requests in [
        vec!["SELECT pg_advisory_lock(n) FROM t WHERE id = 1"],
        vec!["BEGIN; SELECT pg_try_advisory_xact_lock(n) FROM t WHERE id = 1"],
        vec![read, "SELECT pg_advisory_lock(current_setting('my.note')::int)"],
    ] {
        let mut stalled = Stalled::with_clients(1).await;
        stalled.clients[0]
            .send(&requests.iter().flat_map(|it| query(it)).collect::<Vec<_>>())
            .await;
        let has_begun = "SELECT count(*) FROM pg_stat_activity
            WHERE query LIKE '%advisory%' AND pid <> pg_backend_pid()";
        until(async || stalled.probe.query(has_begun).await.contains("(1)")).await;
        for _ in 0..3 {
            assert_eq!(stalled.probe.query(keys).await, "T, SELECT 0, ready I");
        }
        let own = "SELECT pg_try_advisory_xact_lock(11)";
        assert_eq!(stalled.probe.query(own).await, "T, (t), SELECT 1, ready I");
        stalled.node.volume.set_stalled(false);
        for _ in &requests {
            stalled.clients[0].replies().await;
        }
        assert_eq!(stalled.probe.query(keys).await, "T, (11), SELECT 1, ready I");
    }
}

#[tokio::test]
async fn whatever_rests_on_an_increment_that_is_not_durable_waits_for_it() {
    let node = Node::writer();
    let (mut committer, probe, mut clients) = (node.raw().await, node.raw().await, Vec::new());
    for _ in 0..7 {
        clients.push(node.raw().await);
    }
    let set_up = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0));
        INSERT INTO t VALUES (1, 0), (2, 0); ALTER TABLE t ALTER n SET (commutative = true)";
    committer.query(set_up).await;
    // This keeps the row's account open, so the others learn of the credit from there.
    clients[4].query("BEGIN; UPDATE t SET n = n + 0 WHERE id = 1").await;
    node.volume.set_stalled(true);
    committer.send(&query("UPDATE t SET n = n + 10 WHERE id = 1")).await;
    until(async || node.engine.stats().commits_in_flight == 1).await;

    let mut stalled = Stalled { node, committer, probe, clients };
    let ends = ["ROLLBACK", "SELECT n FROM t", "UPDATE t SET n = n - 99 WHERE id = 1", "COMMIT"];
    for (client, end) in ends.into_iter().enumerate() {
        let debit = "BEGIN; UPDATE t SET n = n - 1 WHERE id = 1";
        assert_eq!(stalled.clients[client].query(debit).await, "BEGIN, UPDATE 1, ready T");
        stalled.expect_held(client, &query(end)).await;
    }
    // Row 2 is durable, but the amount that is added to it is not.
    for (client, condition) in [(5, "id = 2"), (6, "id > 1")] {
        let copy = "BEGIN; UPDATE t SET n = n + (SELECT n FROM t WHERE id = 1) WHERE id = 2";
        assert_eq!(stalled.clients[client].query(copy).await, "BEGIN, UPDATE 1, ready T");
        stalled.expect_held(client, &query(&format!("SELECT n FROM t WHERE {condition}"))).await;
    }
}

#[tokio::test]
async fn a_table_that_is_not_yet_durable_cannot_be_described() {
    let mut stalled = Stalled::with_clients(2).await;
    stalled.expect_held(0, &query("CREATE TABLE u (x int)")).await;
    let parse = crate::raw::parse("", "SELECT x FROM u");
    stalled.expect_held(1, &[parse, message(b'H', &[]), query("")].concat()).await;
}

#[tokio::test]
async fn held_replies_do_not_stop_pipelined_requests_and_keep_their_order() {
    let mut stalled = Stalled::with_clients(1).await;
    let request = [run("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n"), sync()].concat();
    stalled.clients[0].send(&request.repeat(100)).await;
    until(async || stalled.node.engine.stats().commits_in_flight == 101).await;
    assert!(stalled.clients[0].is_silent());
    stalled.node.volume.set_stalled(false);
    for n in 12..112 {
        assert_eq!(stalled.clients[0].replies().await, format!("1, 2, ({n}), UPDATE 1, ready I"));
    }
}

#[tokio::test]
async fn a_connection_stops_running_requests_once_it_holds_enough() {
    let mut stalled = Stalled::with_clients(1).await;
    let before = stalled.node.server.stats().statements;
    stalled.clients[0]
        .send(&query("SELECT repeat('x', 10000 + n) FROM t WHERE id = 1").repeat(200))
        .await;
    stalled.node.until_statements(before + 10).await;
    for _ in 0..200 {
        stalled.probe.query("").await;
    }
    assert!(stalled.node.server.stats().statements < before + 200 + 20);
    stalled.node.volume.set_stalled(false);
    for _ in 0..200 {
        assert!(stalled.clients[0].replies().await.ends_with("SELECT 1, ready I"));
    }
}

#[tokio::test]
async fn a_cancel_never_reports_an_ordered_commit_as_failed() {
    let mut stalled = Stalled::with_clients(0).await;
    stalled.committer.cancel(stalled.committer.key).await;
    assert_eq!(stalled.committer.replies().await, "FATAL 08007, closed");
    stalled.node.volume.set_stalled(false);
    assert_eq!(
        stalled.probe.query("SELECT n FROM t WHERE id = 3").await,
        "T, (30), SELECT 1, ready I"
    );
}

#[tokio::test]
async fn a_timeout_never_reports_an_ordered_commit_as_failed() {
    let mut stalled = Stalled::with_clients(1).await;
    let client = &mut stalled.clients[0];
    client.query("BEGIN; INSERT INTO t VALUES (4, 40); SET statement_timeout = 500").await;
    assert_eq!(client.query("COMMIT").await, "FATAL 08007, closed");
}

#[tokio::test]
async fn a_deposed_writer_shows_nothing_of_what_was_lost() {
    let mut stalled = Stalled::with_clients(2).await;
    stalled.expect_held(0, &query("SELECT n FROM t WHERE id = 1")).await;
    // The read comes first, but the commit behind it decides what may be said.
    let read_then_write =
        [query("SELECT n FROM t WHERE id = 1"), query("INSERT INTO t VALUES (4, 40)")];
    stalled.clients[1].send(&read_then_write.concat()).await;
    until(async || stalled.node.engine.stats().commits_in_flight == 2).await;

    let successor = stalled.node.replica();
    stalled.node.volume.promote(&successor.engine);
    stalled.node.volume.set_stalled(false);
    assert_eq!(stalled.committer.replies().await, "FATAL 08007, closed");
    assert_eq!(stalled.clients[0].replies().await, "FATAL 57P01, closed");
    assert_eq!(stalled.clients[1].replies().await, "FATAL 08007, closed");
    assert_eq!(
        successor.raw().await.query("SELECT sum(n) FROM t").await,
        "T, (30), SELECT 1, ready I"
    );
}

#[tokio::test]
async fn a_shutdown_does_not_acknowledge_what_is_not_durable() {
    let mut stalled = Stalled::with_clients(0).await;
    let told = async { (stalled.committer.replies().await, stalled.probe.replies().await) };
    let ((committer, idle), ()) = tokio::join!(told, stalled.node.server.shutdown());
    assert_eq!((&*committer, &*idle), ("FATAL 08007, closed", "FATAL 57P01, closed"));
}

#[tokio::test]
async fn a_read_that_waits_behind_a_commit_is_told_when_the_writer_is_cut_off() {
    let mut stalled = Stalled::with_clients(1).await;
    stalled.expect_held(0, &query("SELECT n FROM t WHERE id = 1")).await;
    stalled.node.server.send_clients_away();
    assert_eq!(stalled.committer.replies().await, "FATAL 08007, closed");
    assert_eq!(stalled.clients[0].replies().await, "FATAL 57P01, closed");
}

/// Statements that make a cold table, before storage stops.
const COLD: &str = "CREATE TABLE cold (id int PRIMARY KEY, n int); CREATE SEQUENCE s;
    INSERT INTO cold VALUES (1, 1), (2, 2); INSERT INTO t VALUES (5, 50), (6, 60);
    SELECT nextval('s');
    CREATE TABLE purse (id int PRIMARY KEY, n int NOT NULL); INSERT INTO purse VALUES (1, 0);
    ALTER TABLE purse ALTER COLUMN n SET (commutative = true);
    CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%', NEW.n; END $$;
    CREATE TABLE told (n int);
    CREATE CONSTRAINT TRIGGER tell AFTER INSERT ON told INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION tell();
    CREATE FUNCTION hear() RETURNS text LANGUAGE plpgsql AS $$
        BEGIN SET CONSTRAINTS ALL IMMEDIATE; EXCEPTION WHEN OTHERS THEN RETURN SQLERRM; END $$;
    CREATE FUNCTION note(n int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN EXECUTE 'SET my.note = ' || n; RETURN 0; END $$";

#[tokio::test]
async fn early_results_do_not_wait_for_what_an_earlier_write_read_but_the_blocks_end_does() {
    for end in ["COMMIT", "ROLLBACK"] {
        let mut stalled = Stalled::after(COLD, 1).await;
        let client = &mut stalled.clients[0];
        client.query("SET ledgerline.early_results = on").await;
        client.query("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1").await;
        for (statement, expected) in [
            ("SELECT n FROM t WHERE id = 5", "T, (50), SELECT 1"),
            ("SELECT sum(n) FROM cold", "T, (3), SELECT 1"),
            ("UPDATE cold SET n = 7 WHERE id = 1 RETURNING n", "T, (7), UPDATE 1"),
            ("DELETE FROM cold WHERE id = 9", "DELETE 0"),
        ] {
            assert_eq!(client.query(statement).await, format!("{expected}, ready T"));
        }
        stalled.expect_held(0, &query(end)).await;
    }
}

#[tokio::test]
async fn rows_wait_for_a_commit_that_reaches_them_through_an_earlier_write() {
    let copy = "UPDATE cold SET n = (SELECT n FROM t WHERE id = 1) WHERE id = 1";
    let increment = "UPDATE purse SET n = purse.n + t.n FROM t WHERE purse.id = 1 AND t.id = 1";
    let cases = [
        (increment, "SELECT n FROM purse WHERE id = 1"),
        (increment, "TABLE purse"),
        (copy, "SELECT n FROM cold WHERE id = 1"),
        (copy, "SELECT sum(n) FROM cold"),
        (copy, "UPDATE cold SET n = n + 1 WHERE id = 1 RETURNING n"),
        (copy, "DELETE FROM cold WHERE id = 1 AND n = 10"),
        (copy, "DO $$ BEGIN RAISE NOTICE 'after'; END $$"),
        ("DELETE FROM cold WHERE id = (SELECT n - 10 FROM t WHERE id = 1)", "TABLE cold"),
        (
            "UPDATE t SET n = set_config('my.note', n::text, true)::int WHERE id = 1",
            "SELECT current_setting('my.note')",
        ),
        ("UPDATE t SET n = note(n) WHERE id = 1", "SELECT current_setting('my.note')"),
        ("UPDATE t SET n = length(setseed(n / 100.0)::text) WHERE id = 1", "SELECT random()"),
        ("INSERT INTO told SELECT n FROM t WHERE id = 1", "SELECT hear()"),
        ("UPDATE t SET n = nextval('s') WHERE id = 1", "SELECT currval('s')"),
    ];
    for (write, read) in cases {
        let mut stalled = Stalled::after(COLD, 1).await;
        let client = &mut stalled.clients[0];
        assert!(client.query(&format!("BEGIN; {write}")).await.ends_with(" 1, ready T"), "{write}");
        // Another write in between must not make the first one's reads be forgotten.
        client.query("UPDATE t SET n = 0 WHERE id = 6").await;
        stalled.expect_held(0, &query(read)).await;
    }
}

#[tokio::test]
async fn a_cursor_that_a_write_left_open_waits_for_what_the_write_read() {
    let opener = "CREATE FUNCTION leave_open(n int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT n; RETURN 0; END $$";
    let mut stalled = Stalled::after(opener, 1).await;
    let write = "BEGIN; UPDATE t SET n = leave_open(n) WHERE id = 1";
    assert_eq!(stalled.clients[0].query(write).await, "BEGIN, UPDATE 1, ready T");
    stalled.expect_held(0, &[execute("c", 0), sync()].concat()).await;
}

#[tokio::test]
async fn a_debit_that_an_own_increment_made_possible_waits_for_what_that_read() {
    let debit = "ALTER TABLE purse ADD CHECK (n >= 0);
        CREATE FUNCTION debit() RETURNS bool LANGUAGE plpgsql AS $$
        BEGIN UPDATE purse SET n = n - 11 WHERE id = 1; RETURN true;
        EXCEPTION WHEN check_violation THEN RETURN false; END $$";
    let mut stalled = Stalled::after(&format!("{COLD}; {debit}"), 1).await;
    let credit = "BEGIN; UPDATE purse SET n = n + (SELECT n FROM t WHERE id = 1) WHERE id = 1";
    assert_eq!(stalled.clients[0].query(credit).await, "BEGIN, UPDATE 1, ready T");
    stalled.expect_held(0, &query("SELECT debit()")).await;
}

#[tokio::test]
async fn a_write_lets_out_neither_the_rows_before_it_nor_a_setting_that_it_made() {
    for statements in [
        "SELECT n FROM t WHERE id = 1; UPDATE cold SET n = 0 WHERE id = 1",
        "UPDATE t SET n = set_config('application_name', n::text, true)::int WHERE id = 1",
    ] {
        let mut stalled = Stalled::after(COLD, 1).await;
        stalled.clients[0].query("BEGIN").await;
        stalled.expect_held(0, &query(statements)).await;
    }
}

#[tokio::test]
async fn early_results_show_locked_rows_at_once_and_everything_else_still_waits() {
    for later in [
        "COMMIT",
        "ROLLBACK",
        "ROLLBACK TO s",
        "SELECT 1/0",
        "SELECT n FROM t WHERE id = 3",
        "SELECT n FROM t WHERE id = 3 FOR SHARE",
        "SELECT n FROM t WHERE id = 2 FOR UPDATE",
        "SELECT sum(n) FROM t",
        "SET ledgerline.early_results = off; SELECT n FROM t WHERE id = 1",
    ] {
        let mut stalled = Stalled::after(COLD, 1).await;
        let client = &mut stalled.clients[0];
        client.query("SET ledgerline.early_results = on; BEGIN; SAVEPOINT s").await;
        for (statement, expected) in [
            ("SELECT n FROM t WHERE id IN (1, 5) ORDER BY id FOR UPDATE", "(11), (50), SELECT 2"),
            ("SELECT n FROM t WHERE id <= 1", "(11), SELECT 1"),
            ("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n", "(12), UPDATE 1"),
            ("SELECT n FROM t WHERE id = 1", "(12), SELECT 1"),
        ] {
            assert_eq!(client.query(statement).await, format!("T, {expected}, ready T"));
        }
        stalled.expect_held(0, &query(later)).await;
    }
}

#[tokio::test]
async fn early_results_do_not_apply_outside_a_block() {
    let mut stalled = Stalled::with_clients(1).await;
    stalled.clients[0].query("SET ledgerline.early_results = on").await;
    let lock = run("SELECT n FROM t WHERE id = 1 FOR UPDATE");
    stalled.expect_held(0, &[lock, message(b'H', &[])].concat()).await;
}

#[tokio::test]
async fn a_transaction_whose_early_results_were_lost_cannot_end_well() {
    for end in ["COMMIT", "ROLLBACK", "UPDATE t SET n = 12 WHERE id = 1; COMMIT"] {
        let mut stalled = Stalled::with_clients(1).await;
        let client = &mut stalled.clients[0];
        client.query("SET ledgerline.early_results = on; BEGIN").await;
        let shown = client.query("SELECT n FROM t WHERE id = 1 FOR UPDATE").await;
        assert_eq!(shown, "T, (11), SELECT 1, ready T");

        let successor = stalled.node.replica();
        stalled.node.volume.promote(&successor.engine);
        stalled.node.volume.set_stalled(false);
        assert_eq!(stalled.committer.replies().await, "FATAL 08007, closed");
        assert_eq!(client.query(end).await, "FATAL 57P01, closed", "{end}");
        let kept = successor.raw().await.query("SELECT n FROM t WHERE id = 1").await;
        assert_eq!(kept, "T, (10), SELECT 1, ready I");
    }
}
