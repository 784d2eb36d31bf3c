//! All the memory that clients cause is charged to the node's one budget.

use crate::node::{Node, until};
use crate::raw::{Raw, message, parse, query, sync};

const BUDGET_BYTES: usize = 32 << 20;
const SETUP: &str = "
    CREATE TABLE t (id int PRIMARY KEY, pad text);
    CREATE TABLE watched (id int PRIMARY KEY);
    CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    DO $$ BEGIN FOR i IN 1..50 LOOP
        EXECUTE format('CREATE TRIGGER t%s AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION nothing()', i);
    END LOOP; END $$;
    CREATE FUNCTION sink(depth int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        RAISE 'x' USING DETAIL = repeat('x', 1000000);
    EXCEPTION WHEN raise_exception THEN
        IF depth > 0 THEN PERFORM sink(depth - 1); END IF;
    END $$";

async fn small_node() -> (Node, Raw) {
    let node = Node::writer();
    let mut raw = node.raw().await;
    assert!(!raw.query(SETUP).await.contains("ERROR"));
    node.engine.memory().set_limit(BUDGET_BYTES);
    (node, raw)
}

#[tokio::test]
async fn whatever_a_statement_hoards_fails_it_and_is_given_back() {
    let (node, _) = small_node().await;
    let raise = format!(
        "DO $$ DECLARE v text := repeat('x', 1000000); BEGIN RAISE NOTICE '{}'{}; END $$",
        "% ".repeat(100),
        ", v".repeat(100)
    );
    let wide_row = format!("SELECT v{} FROM repeat('x', 1000000) v", ", v".repeat(100));
    let hoarders = [
        "SELECT count(set_config('my.v' || i, repeat('x', 1000000), true) = '') FROM generate_series(1, 100) i",
        "SELECT count(pg_advisory_lock(i)) FROM generate_series(1, 1000000) i",
        "SELECT count(pg_advisory_xact_lock(i)) FROM generate_series(1, 1000000) i",
        "SELECT cardinality(array_agg(i)) FROM generate_series(1, 5000000) i",
        "SELECT length(repeat('x', 100000000) || random())",
        "SELECT sink(100)",
        &wide_row,
        &format!("COPY ({wide_row}) TO STDOUT"),
        &raise,
    ];
    for text in hoarders {
        let mut raw = node.raw().await;
        let replies = raw.query(text).await;
        assert!(replies.ends_with("ERROR 53200, ready I"), "{text}: {replies}");
        raw.query("SELECT pg_advisory_unlock_all()").await;
        node.until_memory_used(0, text).await;
    }
}

#[tokio::test]
async fn writes_and_queued_triggers_that_do_not_fit_go_to_disk() {
    let (node, mut raw) = small_node().await;
    let rows = "INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 100000) i";
    assert_eq!(raw.query(rows).await, "INSERT 0 100000, ready I");
    let triggers = "INSERT INTO watched SELECT generate_series(1, 20000)";
    assert_eq!(raw.query(triggers).await, "INSERT 0 20000, ready I");
    node.until_memory_used(0, triggers).await;
}

#[tokio::test]
async fn views_of_grants_and_exported_snapshots_are_charged() {
    let (node, mut raw) = small_node().await;
    let columns: Vec<_> = (0..1000).map(|n| format!("c{n} int")).collect();
    raw.query(&format!("CREATE TABLE wide ({})", columns.join(", "))).await;
    let grants = "DO $$ BEGIN FOR i IN 1..200 LOOP
        EXECUTE format('CREATE ROLE r%s', i);
        EXECUTE format('GRANT ALL ON wide TO r%s', i);
    END LOOP; END $$";
    assert_eq!(raw.query(grants).await, "DO, ready I");
    let small = "SELECT count(*) FROM information_schema.table_privileges WHERE grantee = 'r1'";
    assert_eq!(raw.query(small).await, "T, (7), SELECT 1, ready I");
    let used = node.engine.memory().used();
    for hoarder in [
        "SELECT count(*) FROM information_schema.column_privileges",
        "SELECT count(pg_export_snapshot()) FROM generate_series(1, 1000000)",
    ] {
        let replies = raw.query(hoarder).await;
        assert!(replies.ends_with("ERROR 53200, ready I"), "{hoarder}: {replies}");
        node.until_memory_used(used, hoarder).await;
    }
}

#[tokio::test]
async fn the_details_of_notices_count_towards_their_bound() {
    let (_node, mut raw) = small_node().await;
    let chatter = "DO $$ BEGIN FOR i IN 1..100 LOOP
        RAISE NOTICE 'x' USING DETAIL = repeat('x', 1000000);
    END LOOP; END $$";
    let replies = raw.query(chatter).await;
    assert!(replies.ends_with("DO, ready I") && replies.split(", ").count() < 25, "{replies}");
}

#[tokio::test]
async fn transactions_share_the_budget_and_small_ones_go_on_when_it_is_spent() {
    let (node, mut first) = small_node().await;
    let (mut second, mut payer) = (node.raw().await, node.raw().await);
    // Advisory locks cannot go to disk, as writes would.
    let lock = |from| {
        format!("SELECT count(pg_advisory_xact_lock(i + {from})) FROM generate_series(1, 70000) i")
    };
    assert!(first.query(&format!("BEGIN; {}", lock(0))).await.ends_with("ready T"));
    assert!(second.query(&lock(100_000)).await.ends_with("ERROR 53200, ready I"));

    node.engine.memory().set_limit(0);
    assert_eq!(payer.query("INSERT INTO t VALUES (0, 'paid')").await, "INSERT 0 1, ready I");
    node.engine.memory().set_limit(BUDGET_BYTES);
    first.query("COMMIT").await;
    assert_eq!(second.query(&lock(100_000)).await, "T, (70000), SELECT 1, ready I");
}

#[tokio::test]
async fn row_locks_that_do_not_fit_go_to_disk_and_still_hold() {
    let (node, mut raw) = small_node().await;
    raw.query("INSERT INTO t SELECT generate_series(1, 100000)").await;
    node.engine.memory().set_limit(2 << 20);
    let replies = raw.query("BEGIN; SELECT count(*) FROM (SELECT FROM t FOR UPDATE) locked").await;
    assert!(replies.ends_with("(100000), SELECT 1, ready T"), "{replies}");
    assert!(node.engine.memory().used() <= 2 << 20);
    let free = "SELECT count(*) FROM (SELECT FROM t FOR KEY SHARE SKIP LOCKED) free";
    assert_eq!(node.raw().await.query(free).await, "T, (0), SELECT 1, ready I");
}

#[tokio::test]
async fn writes_and_row_locks_are_charged() {
    let (node, mut raw) = small_node().await;
    raw.query("INSERT INTO t SELECT generate_series(1, 100000)").await;
    node.engine.memory().set_limit(1 << 30);
    let hoarders = [
        ("SELECT count(*) FROM (SELECT FROM t ORDER BY id DESC FOR UPDATE) locked", 8 << 20),
        // Rising keys are locked as a run, at 32 bytes for each. A session's first megabyte is free.
        ("SELECT count(*) FROM (SELECT FROM t FOR UPDATE) locked", 1_500_000),
        ("INSERT INTO t SELECT -i, repeat('x', 1000) FROM generate_series(1, 10000) i", 8 << 20),
    ];
    for (text, least_bytes) in hoarders {
        assert!(raw.query(&format!("BEGIN; {text}")).await.ends_with("ready T"));
        assert!(node.engine.memory().used() > least_bytes, "{text}");
        raw.query("ROLLBACK").await;
    }
}

#[tokio::test]
async fn prepared_statements_are_charged_until_they_are_closed() {
    let (node, mut raw) = small_node().await;
    let text = format!("SELECT '{}'", "x".repeat(1_000_000));
    for number in 0.. {
        raw.send(&[parse(&format!("s{number}"), &text), sync()].concat()).await;
        if raw.replies().await == "ERROR 53200, ready I" {
            break;
        }
        assert!(number < 100, "a hundred megabytes were accepted");
    }
    raw.query("DEALLOCATE ALL").await;
    until(async || node.engine.memory().used() == 0).await;
}

#[tokio::test]
async fn a_message_that_does_not_fit_ends_its_connection() {
    let (node, mut raw) = small_node().await;
    node.engine.memory().set_limit(0);
    let long = query(&" ".repeat(100_000_000));
    raw.send(&long[..1_100_000]).await;
    assert_eq!(raw.replies().await, "FATAL 53200, closed");
}

#[tokio::test]
async fn a_copy_into_an_existing_table_may_be_larger_than_the_budget() {
    const ROWS: usize = 60_000;
    let (node, mut raw) = small_node().await;
    let mut reader = node.raw().await;
    raw.query("CREATE INDEX ON t (left(pad, 8)); INSERT INTO t VALUES (-1, 'old')").await;
    reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t").await;
    let copy = |last_line: &str| {
        let mut messages = vec![query("COPY t FROM STDIN")];
        messages
            .extend((0..ROWS).map(|id| message(b'd', format!("{id}\t{id:<1000}\n").as_bytes())));
        messages.extend([message(b'd', last_line.as_bytes()), message(b'c', &[])]);
        messages
    };
    let count = "SELECT count(*) FROM t";

    assert_eq!(raw.exchange(&copy("7\tagain\n")).await, "G, ERROR 23505, ready I");
    assert_eq!(raw.query(count).await, "T, (1), SELECT 1, ready I");
    raw.query("BEGIN; INSERT INTO t VALUES (-2, 'own')").await;
    assert_eq!(raw.exchange(&copy("")).await, format!("G, COPY {ROWS}, ready T"));
    raw.query("COMMIT").await;

    assert_eq!(raw.query(count).await, format!("T, ({}), SELECT 1, ready I", ROWS + 2));
    assert_eq!(raw.query("SELECT FROM ledgerline_verify('t')").await, "T, SELECT 0, ready I");
    assert_eq!(reader.query(count).await, "T, (1), SELECT 1, ready T");
}

#[tokio::test]
async fn a_copy_moves_its_table_once_it_has_outgrown_it() {
    const ROWS: usize = 60_000;
    let (_node, mut raw) = small_node().await;
    // It is twice what a load has buffered at its first try, and its size is guessed far too high.
    raw.query("INSERT INTO t SELECT -n, repeat('x', 1000) FROM generate_series(1, 4000) n").await;
    let mut copy = vec![query("COPY t FROM STDIN")];
    copy.extend((0..ROWS).map(|id| message(b'd', format!("{id}\t{id:<1000}\n").as_bytes())));
    copy.push(message(b'c', &[]));
    assert_eq!(raw.exchange(&copy).await, format!("G, COPY {ROWS}, ready I"));
    assert_eq!(raw.query("SELECT count(*) FROM t").await, "T, (64000), SELECT 1, ready I");
    assert_eq!(raw.query("SELECT FROM ledgerline_verify('t')").await, "T, SELECT 0, ready I");
}

#[tokio::test]
async fn a_copy_that_can_buffer_no_more_moves_a_table_of_any_size() {
    const ROWS: usize = 60_000;
    let (_node, mut raw) = small_node().await;
    for first in [0, ROWS] {
        let mut copy = vec![query("COPY t FROM STDIN")];
        let line = |id| message(b'd', format!("{id}\t{id:<1000}\n").as_bytes());
        copy.extend((first..first + ROWS).map(line));
        copy.push(message(b'c', &[]));
        assert_eq!(raw.exchange(&copy).await, format!("G, COPY {ROWS}, ready I"));
    }
    assert_eq!(raw.query("SELECT count(*) FROM t").await, "T, (120000), SELECT 1, ready I");
    assert_eq!(raw.query("SELECT FROM ledgerline_verify('t')").await, "T, SELECT 0, ready I");
}

#[tokio::test]
async fn a_large_copy_keeps_one_snapshot_for_its_stable_functions() {
    const ROWS: usize = 4000;
    let (_node, mut raw) = small_node().await;
    let setup = "
        CREATE FUNCTION seen() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM t WHERE id = 0); END';
        ALTER TABLE t ADD seen bigint DEFAULT seen()";
    assert!(!raw.query(setup).await.contains("ERROR"));
    let mut copy = vec![query("COPY t (id, pad) FROM STDIN")];
    copy.extend((0..ROWS).map(|id| message(b'd', format!("{id}\t{id:<1000}\n").as_bytes())));
    copy.push(message(b'c', &[]));
    assert_eq!(raw.exchange(&copy).await, format!("G, COPY {ROWS}, ready I"));
    assert_eq!(raw.query("SELECT max(seen) FROM t").await, "T, (0), SELECT 1, ready I");
}

/// Loads more than the budget under a stable check, which the default contradicts at each row unless
/// the check keeps its first snapshot.
async fn copy_under_a_stable_check(before: &str, condition: &str) -> (Node, Raw, String) {
    let (node, mut raw) = small_node().await;
    let setup = format!(
        "CREATE TABLE marks (n int);
         CREATE FUNCTION mark() RETURNS int LANGUAGE sql
             AS 'INSERT INTO marks SELECT 1 WHERE NOT EXISTS (TABLE marks) RETURNING n';
         CREATE FUNCTION allows(n int) RETURNS bool STABLE LANGUAGE plpgsql
             AS 'BEGIN {condition} RETURN NOT EXISTS (TABLE marks); END';
         ALTER TABLE t ADD mark int DEFAULT mark(), ADD CHECK (allows(id))"
    );
    assert!(!raw.query(&setup).await.contains("ERROR"));
    assert!(!raw.query(before).await.contains("ERROR"));
    let mut copy = vec![query("COPY t (id, pad) FROM STDIN")];
    copy.extend((0..60_000).map(|id| message(b'd', format!("{id}\t{id:<1000}\n").as_bytes())));
    copy.push(message(b'c', &[]));
    let reply = raw.exchange(&copy).await;
    (node, raw, reply)
}

#[tokio::test]
async fn a_copy_under_a_stable_check_may_be_larger_than_the_budget() {
    // The second is how a parallel `pg_restore` begins.
    for before in ["BEGIN", "BEGIN; TRUNCATE t"] {
        let (_node, mut raw, reply) = copy_under_a_stable_check(before, "").await;
        assert_eq!(reply, "G, COPY 60000, ready T", "{before}");
        raw.query("COMMIT").await;
        assert_eq!(raw.query("SELECT count(*) FROM t").await, "T, (60000), SELECT 1, ready I");
        assert_eq!(raw.query("SELECT FROM ledgerline_verify('t')").await, "T, SELECT 0, ready I");
    }
}

#[tokio::test]
async fn a_stable_check_cannot_begin_to_read_a_table_that_its_copy_has_moved() {
    let late = "IF n = 59999 THEN RETURN NOT EXISTS (TABLE t); END IF;";
    for before in ["BEGIN", "BEGIN; TRUNCATE t"] {
        let (_node, _, reply) = copy_under_a_stable_check(before, late).await;
        assert_eq!(reply, "G, ERROR 40001, ready E", "{before}");
    }
}

#[tokio::test]
async fn a_large_copy_leaves_the_generated_values_of_old_rows_alone() {
    const ROWS: usize = 4000;
    let (_node, mut raw) = small_node().await;
    let fee = |amount| {
        format!(
            "CREATE OR REPLACE FUNCTION fee() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {amount}'"
        )
    };
    raw.query(&fee(100)).await;
    raw.query("ALTER TABLE t ADD fee int GENERATED ALWAYS AS (fee()) STORED").await;
    raw.query("INSERT INTO t VALUES (-1, 'old')").await;
    raw.query(&fee(200)).await;

    let mut messages = vec![query("COPY t FROM STDIN")];
    messages.extend((0..ROWS).map(|id| message(b'd', format!("{id}\t{id:<1000}\n").as_bytes())));
    messages.push(message(b'c', &[]));
    assert_eq!(raw.exchange(&messages).await, format!("G, COPY {ROWS}, ready I"));
    let fees = "SELECT fee FROM t WHERE id <= 0 ORDER BY id";
    assert_eq!(raw.query(fees).await, "T, (100), (200), SELECT 2, ready I");
}

#[tokio::test]
async fn a_large_copy_does_not_fail_on_rows_that_were_there_before() {
    const ROWS: usize = 4000;
    let old_rows_that_would_be_refused_now = [
        "ALTER TABLE t ADD CHECK (id >= 0 OR current_setting('application_name') <> 'later')",
        "CREATE UNIQUE INDEX CONCURRENTLY ON t (left(pad, 8))",
    ];
    for cause in old_rows_that_would_be_refused_now {
        let (_node, mut raw) = small_node().await;
        raw.query("INSERT INTO t VALUES (-1, 'old'), (-2, 'old')").await;
        raw.query(cause).await;
        raw.query("SET application_name = later").await;

        let mut messages = vec![query("COPY t FROM STDIN")];
        messages
            .extend((0..ROWS).map(|id| message(b'd', format!("{id}\t{id:<1000}\n").as_bytes())));
        messages.push(message(b'c', &[]));
        assert_eq!(raw.exchange(&messages).await, format!("G, COPY {ROWS}, ready I"), "{cause}");
    }
}

/// A short query of `wide` has a plan of several megabytes.
async fn node_with_a_large_view() -> (Node, Raw) {
    let (node, mut raw) = small_node().await;
    let view = format!("CREATE VIEW wide AS SELECT ARRAY[id{}] AS a FROM t", ",id".repeat(2000));
    assert_eq!(raw.query(&view).await, "CREATE VIEW, ready I");
    (node, raw)
}

#[tokio::test]
async fn whatever_compiling_takes_fails_its_statement_and_is_given_back() {
    let (node, _) = node_with_a_large_view().await;
    let compilations = [
        format!("SELECT ARRAY[1{}]", ",1".repeat(200_000)),
        format!("TABLE wide{}", " UNION ALL TABLE wide".repeat(300)),
        format!("DO $$ DECLARE n int; BEGIN {} END $$", "n := 1 + 1;".repeat(30_000)),
        format!("DO $$ BEGIN {} END $$", "PERFORM a FROM wide;".repeat(300)),
        "SELECT execute_nested(100)".to_owned(),
    ];
    let nested =
        "CREATE FUNCTION execute_nested(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        IF depth > 0 THEN
            EXECUTE 'SELECT execute_nested($1), (SELECT a FROM wide), (SELECT a FROM wide)'
                USING depth - 1;
        END IF;
        RETURN 0;
    END $$";
    node.raw().await.query(nested).await;
    for text in compilations {
        let mut raw = node.raw().await;
        let (replies, start) = (raw.query(&text).await, &text[..26]);
        assert!(replies.ends_with("ERROR 53200, ready I"), "{start}: {replies}");
        assert_eq!(node.engine.memory().used(), 0, "{start}");
    }
}

#[tokio::test]
async fn the_unnamed_statement_is_charged_too() {
    let (node, mut raw) = node_with_a_large_view().await;
    let text = format!("TABLE wide{}", " UNION ALL TABLE wide".repeat(20));
    assert_eq!(raw.exchange(&[parse("", &text), sync()]).await, "1, ready I");
    assert!(node.engine.memory().used() > 0);
    drop(raw);
    until(async || node.engine.memory().used() == 0).await;
}

#[tokio::test]
async fn a_function_that_makes_much_of_a_small_argument_is_stopped() {
    let (_node, mut raw) = small_node().await;
    let deep = "(repeat('[', 200) || repeat('1,', 100000) || '1' || repeat(']', 200))::jsonb";
    let cases = [
        (&*format!("jsonb_pretty({deep})"), "53200"),
        ("to_char(now(), repeat('-', 5000000))", "53200"),
        ("to_timestamp('1', repeat('-', 5000000))", "53200"),
        ("string_to_array(repeat(',', 5000000), ',')", "53200"),
        ("('{' || repeat('1,', 3000000) || '1}')::int[]", "53200"),
        ("array_fill(1e-16000, ARRAY[100000])", "53200"),
        ("repeat('a.', 3000000)::regclass", "42602"),
        ("set_config('search_path', repeat('a,', 1000000) || 'a', true)", "22023"),
    ];
    for (call, state) in cases {
        let replies = raw.query(&format!("SELECT {call} IS NULL")).await;
        assert!(replies.ends_with(&format!("ERROR {state}, ready I")), "{call}: {replies}");
    }
}

#[tokio::test]
async fn the_objects_that_a_transaction_has_not_committed_are_charged() {
    let (node, mut raw) = small_node().await;
    let body = format!("SELECT 1 -- {}", "x".repeat(100_000));
    raw.query("BEGIN").await;
    for made in 0.. {
        assert!(made < 400, "they take more than the whole budget");
        let create = format!("CREATE FUNCTION f{made}() RETURNS int LANGUAGE sql AS '{body}'");
        if raw.query(&create).await == "ERROR 53200, ready E" {
            break;
        }
    }
    raw.query("ROLLBACK").await;
    assert_eq!(node.engine.memory().used(), 0);
}

#[tokio::test]
async fn a_session_can_give_its_memory_back_when_the_budget_is_spent() {
    let insert = "INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 5000) i";
    for (hoard, release) in [
        (format!("BEGIN; {insert}"), "COMMIT"),
        (format!("BEGIN; {insert}"), "ROLLBACK"),
        (format!("PREPARE p AS SELECT '{}'", "x".repeat(1_000_000)), "DEALLOCATE ALL"),
        (
            "SELECT count(pg_advisory_lock(i)) FROM generate_series(1, 20000) i".to_owned(),
            "DISCARD ALL",
        ),
    ] {
        let (node, mut raw) = small_node().await;
        assert!(!raw.query(&hoard).await.contains("ERROR"));
        // The request before has now been dropped whole, so what is charged will stay so.
        raw.query("SELECT 1").await;
        let memory = node.engine.memory();
        assert!(memory.used() > 0);
        memory.set_limit(memory.used().saturating_sub(64 << 10));
        assert_eq!(raw.query(release).await, format!("{release}, ready I"));
    }
}
