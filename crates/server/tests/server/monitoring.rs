//! The views that show who waits for whom, and what has been run.

use tokio_postgres::Client;

use crate::node::{Node, ask, code, connect, until};
use crate::raw::{Raw, bind, execute, parse, query, sync};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, n int, note text);
    INSERT INTO t SELECT g, g FROM generate_series(1, 100) g";

async fn until_waits(watcher: &Client, session: &Raw, event: &str) {
    let pid = session.pid();
    let sql = format!("SELECT wait_event_type, wait_event FROM pg_stat_activity WHERE pid = {pid}");
    until(async || ask(watcher, &sql).await == event).await;
}

async fn waiter(node: &Node, watcher: &Client, sql: &str, event: &str) -> Raw {
    let mut session = node.raw().await;
    session.send(&query(sql)).await;
    until_waits(watcher, &session, event).await;
    session
}

#[tokio::test]
async fn whoever_holds_an_awaited_row_is_named_however_it_holds_it() {
    for holding in [
        "SELECT n FROM t WHERE id = 50 FOR KEY SHARE",
        "UPDATE t SET n = n + 1 WHERE id = 50",
        "UPDATE t SET note = 'all'",
        "DELETE FROM t",
    ] {
        let node = Node::writer();
        let (watcher, mut holder) = (node.client().await, node.raw().await);
        ask(&watcher, TABLE).await;
        ask(&watcher, "INSERT INTO t SELECT generate_series(-30000, 0)").await;
        holder.query(&format!("BEGIN; {holding}")).await;
        let first = waiter(&node, &watcher, "DELETE FROM t WHERE id = 50", "Lock|tuple").await;
        let second = waiter(&node, &watcher, "TRUNCATE t", "Lock|relation").await;
        let third = waiter(&node, &watcher, "TABLE t", "Lock|relation").await;

        let [a, b, c, d] = [&holder, &first, &second, &third].map(Raw::pid);
        let all =
            format!("SELECT pg_blocking_pids(p) FROM unnest(ARRAY[{a}, {b}, {c}, {d}, -1]) p");
        assert_eq!(ask(&watcher, &all).await, format!("{{}}\n{{{a}}}\n{{{a},{b}}}\n{{{c}}}\n{{}}"));
        let pairs = "SELECT w.pid, h.pid, relation::regclass, w.waitstart <= clock_timestamp()
            FROM pg_locks w JOIN pg_locks h USING (locktype, relation, page, tuple)
            WHERE h.granted AND NOT w.granted";
        assert_eq!(ask(&watcher, pairs).await, format!("{b}|{a}|t|t"), "{holding}");
    }
}

#[tokio::test]
async fn a_stall_is_put_down_to_the_head_of_its_chain_and_an_election_is_none() {
    let node = Node::writer();
    let (watcher, mut holder, mut leader) =
        (node.client().await, node.raw().await, node.raw().await);
    ask(&watcher, TABLE).await;
    leader.query("SELECT pg_advisory_lock(1)").await;
    let mut waiters = Vec::new();
    for _ in 0..4 {
        waiters.push(waiter(&node, &watcher, "SELECT pg_advisory_lock(1)", "Lock|advisory").await);
    }
    holder.query("BEGIN").await;
    holder.query("SELECT FROM t WHERE note = 'private'").await;
    for sql in ["TRUNCATE t", "TABLE t", "TABLE t"] {
        waiters.push(waiter(&node, &watcher, sql, "Lock|relation").await);
    }
    until(async || node.server.blockers().iter().any(|it| it.is_stalling)).await;
    let blockers = node.server.blockers();
    let found = Vec::from_iter(blockers.iter().map(|it| (it.pid, it.waiting, it.is_stalling)));
    assert_eq!(found, [(holder.pid(), 3, true), (leader.pid(), 4, false)]);
    assert_eq!(blockers[0].statement, "SELECT FROM t WHERE note = $1");
    holder.query("COMMIT").await;
    until(async || node.server.blockers().iter().all(|it| it.pid == leader.pid())).await;
}

#[tokio::test]
async fn clients_that_give_up_and_try_again_are_stalled_too() {
    let node = Node::writer();
    let holder = node.client().await;
    ask(&holder, TABLE).await;
    ask(&holder, "BEGIN; DELETE FROM t WHERE id = 1").await;
    for _ in 0..8 {
        let client = node.client().await;
        ask(&client, "SET lock_timeout = '130ms'").await;
        tokio::spawn(async move { while client.batch_execute("DELETE FROM t").await.is_err() {} });
    }
    until(async || node.server.blockers().iter().any(|it| it.is_stalling)).await;
}

#[tokio::test]
async fn waits_for_storage_and_for_clients_have_their_events() {
    let first = Node::writer();
    ask(&first.client().await, "CREATE TABLE t AS SELECT generate_series(1, 200000) id").await;
    let node = first.successor(ledgerline_server::engine_config(64 << 20));
    let (watcher, mut session) = (node.client().await, node.raw().await);
    waiter(&node, &watcher, "SELECT pg_sleep(600)", "Timeout|PgSleep").await;
    waiter(
        &node,
        &watcher,
        "SELECT repeat('x', 9999), generate_series(1, 1e8)",
        "Client|ClientWrite",
    )
    .await;

    node.volume.hold_reads(true);
    session.send(&query("SELECT count(*) FROM t")).await;
    until_waits(&watcher, &session, "IO|DataFileRead").await;
    node.volume.hold_reads(false);
    session.replies().await;

    node.volume.set_stalled(true);
    session.send(&query("DELETE FROM t WHERE id = 1")).await;
    until_waits(&watcher, &session, "IPC|SyncRep").await;
    node.volume.set_stalled(false);
    until_waits(&watcher, &session, "Client|ClientRead").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_call_is_counted_once_on_any_thread_and_by_any_protocol() {
    let node = Node::writer_with(|config| config.threads = 4);
    let watcher = node.client().await;
    ask(&watcher, TABLE).await;
    let counts = "SELECT query, calls, rows, shared_blks_hit > 0, min_exec_time <= max_exec_time
        FROM pg_stat_statements WHERE query LIKE 'SELECT n FROM t%'";
    let work = async |_| {
        let (client, mut raw) = (node.client().await, node.raw().await);
        for round in 0..50 {
            ask(&client, &format!("SELECT {round}; SELECT n FROM t WHERE id <= 3 /* {round} */"))
                .await;
            client.query("SELECT n FROM t WHERE id <= $1", &[&3]).await.unwrap();
            let start = [parse("", "SELECT n FROM t WHERE id <= $1"), bind("p", "", &["3"])];
            raw.exchange(&[&start[..], &[execute("p", 2), execute("p", 2), sync()]].concat()).await;
            client.batch_execute("SELECT n FROM t WHERE id <= 1 / (n - n)").await.unwrap_err();
            ask(&client, counts).await;
        }
    };
    futures::future::join_all((0..8).map(work)).await;
    assert_eq!(ask(&watcher, counts).await, "SELECT n FROM t WHERE id <= $1|1200|3600|t|t");
}

#[tokio::test]
async fn statements_are_shown_and_reset_only_by_right_and_their_number_is_bounded() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE EXTENSION pg_stat_statements; CREATE ROLE clerk PASSWORD 'hunter2'").await;
    let creation = "SELECT query FROM pg_stat_statements WHERE query LIKE 'CREATE ROLE%'";
    assert_eq!(ask(&client, creation).await, "CREATE ROLE clerk PASSWORD $1");
    ask(&client, "SET ROLE clerk").await;
    let others =
        "SELECT DISTINCT query, queryid FROM pg_stat_statements WHERE userid <> 'clerk'::regrole";
    assert_eq!(ask(&client, others).await, "<insufficient privilege>|");
    for reset in
        ["SELECT pg_stat_statements_reset()", "SELECT pg_stat_reset()", "SET log_statement = none"]
    {
        assert_eq!(code(client.batch_execute(reset).await), "42501");
    }
    assert_eq!(code(client.batch_execute("SELECT pg_ls_waldir()").await), "42501");
    // A statement belongs to the role that began it.
    assert_eq!(
        ask(&client, "SELECT query FROM pg_stat_statements WHERE query LIKE 'SET%'").await,
        ""
    );

    ask(&client, "RESET ROLE; SELECT pg_stat_statements_reset(); PREPARE p AS SELECT 1; EXECUTE p; EXECUTE p").await;
    assert_eq!(ask(&client, creation).await, "");
    ask(&client, &String::from_iter((0..6000).map(|at| format!("SELECT 1 AS a{at};")))).await;
    let kept =
        "SELECT count(*) BETWEEN 4500 AND 5000, sum(calls) FILTER (WHERE query LIKE 'PREPARE%'),
        (SELECT dealloc > 0 FROM pg_stat_statements_info) FROM pg_stat_statements";
    assert_eq!(ask(&client, kept).await, "t|2|t");
}

#[tokio::test]
async fn tables_count_what_each_kind_of_statement_does_to_them() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, TABLE).await;
    ask(&client, "CREATE TABLE p (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE INDEX ON p (n);
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (9000); CREATE TABLE p2 PARTITION OF p DEFAULT").await;
    let counts = "SELECT concat_ws(' ', relname, seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, n_tup_upd, n_tup_del)
        FROM pg_stat_user_tables WHERE seq_scan + idx_scan + n_tup_ins + n_tup_upd > 0 ORDER BY relname";
    for (sql, expected) in [
        ("SELECT FROM t WHERE n = 5", "t 1 100 0 0 0 0 0"),
        ("SELECT n FROM t WHERE id = 5; SELECT n FROM t WHERE id = 500", "t 0 0 2 1 0 0 0"),
        (
            "UPDATE t SET n = n + 1 WHERE id = 5; UPDATE t SET note = '' WHERE id = 6",
            "t 0 0 2 2 0 2 0",
        ),
        ("BEGIN; DELETE FROM t WHERE id <= 10; ROLLBACK", "t 0 0 1 10 0 0 10"),
        (
            "INSERT INTO t VALUES (100), (101) ON CONFLICT (id) DO UPDATE SET n = 0",
            "t 0 0 0 0 1 1 0",
        ),
        ("INSERT INTO t SELECT generate_series(102, 20000)", "t 0 0 0 0 19899 0 0"),
        ("UPDATE t SET note = 'all'", "t 1 20000 0 0 0 20000 0"),
        (
            "INSERT INTO p SELECT g, g FROM generate_series(1, 9001) g",
            "p1 0 0 0 0 8999 0 0\np2 0 0 0 0 2 0 0",
        ),
        ("UPDATE p SET id = -1 WHERE id = 1", "p1 0 0 1 1 0 0 1\np2 0 0 0 0 1 0 0"),
        ("SELECT id FROM p1 WHERE n = 7", "p1 0 0 1 1 0 0 0"),
    ] {
        ask(&client, "SELECT pg_stat_reset()").await;
        ask(&client, sql).await;
        assert_eq!(ask(&client, counts).await, expected, "{sql}");
    }
    let used = "SELECT indexrelname FROM pg_stat_user_indexes WHERE idx_scan > 0";
    assert_eq!(ask(&client, used).await, "p1_n_idx");

    ask(&client, "SELECT pg_stat_reset()").await;
    ask(&client, "DELETE FROM t WHERE id = 1").await;
    client.batch_execute("SELECT 1 / 0").await.unwrap_err();
    let database =
        "SELECT numbackends, xact_commit, xact_rollback, tup_deleted FROM pg_stat_database
        WHERE datname = current_database()";
    assert_eq!(ask(&client, database).await, "1|2|1|1");
}

#[tokio::test]
async fn what_workers_read_counts_for_their_statement() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE t AS SELECT g, repeat('x', 500) FROM generate_series(1, 5000) g")
        .await;
    ask(&client, "SET min_parallel_table_scan_size = 0; SELECT sum(g) FROM t").await;
    // The rows fill over 300 pages.
    let counts = "SELECT seq_scan, seq_tup_read, shared_blks_hit + shared_blks_read > 300
        FROM pg_stat_user_tables, pg_stat_statements WHERE query LIKE 'SELECT sum%'";
    assert_eq!(ask(&client, counts).await, "1|5000|t");
}

#[tokio::test]
async fn pages_that_a_routine_finds_ahead_of_its_statements_are_hits() {
    let first = Node::writer();
    let function = "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE t SET note = '' WHERE id = 1; UPDATE t SET note = '' WHERE id = 2; END $$";
    ask(&first.client().await, &format!("{TABLE}; {function}")).await;
    let node = first.successor(ledgerline_server::engine_config(64 << 20));
    let client = node.client().await;
    for _ in 0..50 {
        ask(&client, "BEGIN; SELECT f(); ROLLBACK").await;
    }
    let hits = "SELECT shared_blks_hit >= calls FROM pg_stat_statements WHERE query = 'SELECT f()'";
    assert_eq!(ask(&client, hits).await, "t");
}

#[tokio::test]
async fn each_database_has_its_own_counts_and_its_own_names() {
    let node = Node::writer();
    let first = node.client().await;
    ask(&first, "CREATE DATABASE other").await;
    let in_other = async || connect(&format!("{} dbname=other", node.dsn())).await.unwrap();
    let (holder, waiter) = (in_other().await, in_other().await);
    ask(&first, TABLE).await;
    ask(&holder, &format!("{TABLE}; ALTER TABLE t RENAME TO u")).await;
    let calls = "SELECT datname, calls FROM pg_stat_statements JOIN pg_database d ON d.oid = dbid
        WHERE query LIKE 'INSERT%' ORDER BY 1";
    assert_eq!(ask(&first, calls).await, "ledgerline|1\nother|1");
    ask(&first, "SELECT pg_stat_reset()").await;
    let counts = "SELECT datname, numbackends, xact_commit, xact_rollback, tup_inserted
        FROM pg_stat_database WHERE numbackends > 0 ORDER BY 1";
    assert_eq!(ask(&first, counts).await, "ledgerline|1|1|0|0\nother|2|1|0|100");

    ask(&holder, "BEGIN; DELETE FROM u WHERE id = 1").await;
    tokio::spawn(async move { waiter.batch_execute("DELETE FROM u").await });
    until(async || !node.server.blockers().is_empty()).await;
    let blocker = &node.server.blockers()[0];
    assert_eq!((&*blocker.database, &*blocker.waiters[0].lock), ("other", "a row of u"));
    until(async || node.server.overview().tables.len() == 2).await;
}
