//! Calls that run in groups, beside all else that a connection may meet.

use ledgerline_engine::Config;

use crate::node::{Node, PATIENCE, until};
use crate::raw::{Raw, bind, execute, message, parse, query, sync};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0), pad text);
    INSERT INTO accounts SELECT g, 100, repeat(md5(g::text), 8) FROM generate_series(0, 9999) g;
    CREATE FUNCTION credit(account int, amount int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE after int;
    BEGIN
        UPDATE accounts SET balance = balance + amount WHERE id = account RETURNING balance INTO after;
        RETURN after;
    END $$";
const CREDIT: &str = "SELECT credit($1, $2)";
const BALANCE: &str = "SELECT balance FROM accounts WHERE id = $1";

async fn ledger() -> Node {
    let node = Node::writer();
    assert!(!node.raw().await.query(SCHEMA).await.contains("ERROR"));
    node
}

fn metric(node: &Node, name: &str) -> u64 {
    let text = node.engine.host().metrics.render();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.map_or(0, |value| value.parse().unwrap())
}

fn grouped(node: &Node) -> u64 {
    metric(node, "ledgerline_grouped_calls_total")
}

fn call(statement: &str, params: &[i32]) -> Vec<u8> {
    let params = Vec::from_iter(params.iter().map(i32::to_string));
    let params = Vec::from_iter(params.iter().map(String::as_str));
    [bind("", statement, &params), execute("", 0)].concat()
}

fn credit(account: i32, amount: i32) -> Vec<u8> {
    [call("credit", &[account, amount]), sync()].concat()
}

fn balance(account: i32) -> Vec<u8> {
    [call("balance", &[account]), sync()].concat()
}

fn answer(value: i32) -> String {
    format!("2, ({value}), SELECT 1, ready I")
}

/// A connection in this mode whose statements have each run once.
async fn client_in(node: &Node, mode: &str) -> Raw {
    let mut raw = node.raw().await;
    raw.query(&format!("SET ledgerline.group_calls = {mode}")).await;
    raw.exchange(&[parse("credit", CREDIT), parse("balance", BALANCE), sync()]).await;
    for request in [credit(0, 0), balance(0)] {
        raw.exchange(&[request]).await;
    }
    raw
}

async fn client(node: &Node) -> Raw {
    client_in(node, "always").await
}

/// Sends requests, and returns once groups have answered so many of their calls.
async fn send_grouped(node: &Node, raw: &mut Raw, requests: &[Vec<u8>], calls: u64) {
    let before = grouped(node);
    raw.send(&requests.concat()).await;
    until(async || grouped(node) >= before + calls).await;
}

#[tokio::test]
async fn every_drivers_request_gets_the_same_bytes_from_a_group() {
    let describe = message(b'D', b"P\0");
    let binary =
        b"\0credit\0\0\x01\0\x01\0\x02\0\0\0\x04\0\0\0\x01\0\0\0\x04\0\0\0\x05\0\x01\0\x01";
    let update = "UPDATE accounts SET balance = balance + $2 WHERE id = $1";
    let inserts = "INSERT INTO accounts AS a VALUES (-2, 0), (-3, 0)
        ON CONFLICT (id) DO UPDATE SET balance = a.balance + 1 RETURNING balance";
    let requests = [
        (vec![credit(1, 1)], 1),
        (vec![bind("", "credit", &["1", "2"]), describe.clone(), execute("", 0), sync()], 1),
        (vec![message(b'B', binary), describe.clone(), execute("", 0), sync()], 1),
        (vec![parse("", CREDIT), call("", &[1, 3]), sync()], 1),
        (vec![call("", &[1, 4]), sync()], 1),
        (vec![parse("", update), bind("", "", &["1", "1"]), describe, execute("", 0), sync()], 1),
        (vec![parse("", update), call("", &[1, 1]), call("", &[2, 1]), sync()], 2),
        (vec![call("credit", &[1, 1]), call("balance", &[1]), call("credit", &[2, 1]), sync()], 3),
        (vec![query("SELECT credit(1, 1)")], 1),
        (vec![query("UPDATE accounts SET balance = balance + 1 WHERE id = 2")], 1),
        // The query has dropped the unnamed statement.
        (vec![call("", &[1, 4]), sync()], 0),
        // Calls before one Sync are one transaction.
        (vec![call("credit", &[1, 1]), call("credit", &[2, -1000]), sync()], 0),
        (vec![bind("", "credit", &["1", "x"]), execute("", 0), sync()], 0),
        (vec![bind("", "credit", &["1"]), execute("", 0), sync()], 0),
        (vec![bind("", "balance", &["1"]), execute("", 1), sync()], 1),
        (vec![bind("", "balance", &["-1"]), execute("", 1), sync()], 1),
        (vec![bind("", "credit", &["1", "1"]), execute("", 1), sync()], 1),
        (vec![bind("", "credit", &["1", "1"]), execute("", 2), sync()], 1),
        (vec![parse("", update), bind("", "", &["1", "1"]), execute("", 1), sync()], 1),
        (vec![parse("", inserts), bind("", "", &[]), execute("", 1), sync()], 1),
        (vec![balance(-3)], 1),
        (vec![balance(1)], 1),
        (vec![balance(-1)], 1),
    ];
    let (plain, node) = (ledger().await, ledger().await);
    let (mut expected, mut raw) = (client_in(&plain, "off").await, client(&node).await);
    // A statement's text is grouped only once the loop's thread has compiled it, and on a crowded machine
    // the loop may change its thread at any time.
    let mut most_grouped = vec![0; requests.len()];
    for _ in 0..12 {
        for (at, (messages, _)) in requests.iter().enumerate() {
            let before = grouped(&node);
            let replies = raw.exchange_verbatim(messages).await;
            assert_eq!(replies, expected.exchange_verbatim(messages).await, "request {at}");
            most_grouped[at] = most_grouped[at].max(grouped(&node) - before);
        }
    }
    assert_eq!(most_grouped, requests.map(|(_, calls)| calls));
    assert_eq!(grouped(&plain), 0);
}

#[tokio::test]
async fn a_pipeline_keeps_its_order_among_failures_and_ordinary_requests() {
    let node = ledger().await;
    let mut raw = client(&node).await;
    let (mut requests, mut expected, mut sum) = (Vec::new(), Vec::new(), 100);
    for at in 0..1000 {
        let (request, reply) = match at % 97 {
            13 => (credit(1, -1_000_000), "2, ERROR 23514, ready I".into()),
            40 => (query("BEGIN"), "BEGIN, ready T".into()),
            41 => (credit(1, 5), answer(sum + 5).replace("ready I", "ready T")),
            42 => (query("ROLLBACK"), "ROLLBACK, ready I".into()),
            70..80 => (balance(1), answer(sum)),
            _ => {
                sum += at;
                (credit(1, at), answer(sum))
            }
        };
        requests.extend(request);
        expected.push(reply);
    }
    // The pieces end in the middle of messages and of requests.
    for piece in requests.chunks(1237) {
        raw.send(piece).await;
    }
    for reply in expected {
        assert_eq!(raw.replies().await, reply);
    }
    assert!(grouped(&node) > 800);
}

#[tokio::test]
async fn by_default_a_lone_call_runs_by_itself_and_a_backlog_in_groups() {
    let node = ledger().await;
    let mut raw = client_in(&node, "under_load").await;
    for sum in 101..120 {
        assert_eq!(raw.exchange(&[credit(1, 1)]).await, answer(sum));
    }
    assert_eq!(grouped(&node), 0);
    raw.send(&credit(2, 1).repeat(200)).await;
    for sum in 101..=300 {
        assert_eq!(raw.replies().await, answer(sum));
    }
    assert!(grouped(&node) > 100);
}

#[tokio::test]
async fn a_pipeline_of_slow_calls_leaves_the_lane_after_its_first_few() {
    let node = ledger().await;
    let mut raw = client_in(&node, "under_load").await;
    // Each call multiplies two numbers of 15,000 digits, which takes milliseconds.
    let slow = "SELECT sign((round($1::int, 15000) / 7) * (round($1::int, 15000) / 7))::int";
    raw.exchange(&[parse("slow", slow), sync()]).await;
    raw.send(&[call("slow", &[1]), sync()].concat().repeat(40)).await;
    for _ in 0..40 {
        assert_eq!(raw.replies().await, answer(1));
    }
    assert!(metric(&node, "ledgerline_calls_left_group_total") > 0);
    assert!(grouped(&node) < 20, "{}", grouped(&node));
}

#[tokio::test]
async fn a_statement_rests_also_for_a_connection_whose_calls_never_leave() {
    let node = ledger().await;
    let (mut steady, mut spoiler) = (client_in(&node, "under_load").await, client(&node).await);
    let mut grouped_of_backlog = async || {
        let before = grouped(&node);
        steady.send(&credit(2, 0).repeat(40)).await;
        for _ in 0..40 {
            assert_eq!(steady.replies().await, answer(100));
        }
        grouped(&node) - before
    };
    assert!(grouped_of_backlog().await > 0);
    // The first rest lasts a second, which a crowded machine may miss.
    until(async || {
        for _ in 0..100 {
            assert!(spoiler.exchange(&[credit(1, -1000)]).await.contains("23514"));
        }
        grouped_of_backlog().await == 0
    })
    .await;
}

#[tokio::test]
async fn by_default_a_replica_runs_a_backlog_of_look_ups_one_by_one() {
    let node = ledger().await;
    let replica = node.replica();
    let mut raw = client_in(&replica, "under_load").await;
    raw.send(&balance(2).repeat(200)).await;
    for _ in 0..200 {
        assert_eq!(raw.replies().await, answer(100));
    }
    assert_eq!(grouped(&replica), 0);
}

#[tokio::test]
async fn no_grouped_reply_leaves_before_what_it_saw_is_durable() {
    let node = ledger().await;
    let (mut payer, mut reader) = (client(&node).await, client(&node).await);
    let mut probe = node.raw().await;
    node.volume.set_stalled(true);
    send_grouped(&node, &mut payer, &[credit(1, 1), credit(1, 1)], 2).await;
    send_grouped(&node, &mut reader, &[balance(1)], 1).await;
    // A later request has each connection take its replies from the lane.
    let before = node.server.stats().statements;
    for raw in [&mut payer, &mut reader] {
        raw.send(&query("")).await;
    }
    node.until_statements(before + 2).await;
    for _ in 0..3 {
        assert_eq!(probe.query("").await, "I, ready I");
    }
    assert!(payer.is_silent() && reader.is_silent());
    node.volume.set_stalled(false);
    assert_eq!([payer.replies().await, payer.replies().await], [answer(101), answer(102)]);
    assert_eq!(reader.replies().await, answer(102));
}

#[tokio::test]
async fn a_grouped_commit_that_cannot_be_confirmed_is_never_reported_as_failed() {
    for cause in ["deposal", "cancel", "timeout", "termination", "shutdown"] {
        let node = ledger().await;
        let (mut payer, mut other) = (client(&node).await, node.raw().await);
        if cause == "timeout" {
            payer.query("SET statement_timeout = 600").await;
        }
        node.volume.set_stalled(true);
        send_grouped(&node, &mut payer, &[credit(1, 1)], 1).await;
        match cause {
            "deposal" => drop(node.successor(Config::default())),
            "cancel" => payer.cancel(payer.key).await,
            "termination" => {
                other.send(&query(&format!("SELECT pg_terminate_backend({})", payer.pid()))).await;
            }
            "shutdown" => node.server.shutdown().await,
            _ => {}
        }
        assert_eq!(payer.replies().await, "FATAL 08007, closed", "{cause}");
    }
}

#[tokio::test]
async fn a_call_that_meets_a_lock_waits_alone_and_can_be_cancelled() {
    let node = ledger().await;
    let (mut blocked, mut free) = (client(&node).await, client(&node).await);
    let mut holder = node.raw().await;
    for lock in ["UPDATE accounts SET balance = 500 WHERE id = 1", "SELECT credit(1, 0)"] {
        holder.query(&format!("BEGIN; {lock}")).await;
        // A cancel that comes while the session is idle concerns nothing.
        blocked.cancel(blocked.key).await;
        blocked.send(&[credit(3, 0), credit(1, 1), credit(1, 1)].concat()).await;
        assert_eq!(blocked.replies().await, answer(100));
        until(async || node.engine.locks().iter().any(|lock| !lock.granted)).await;
        send_grouped(&node, &mut free, &[credit(2, 0)], 1).await;
        assert_eq!(free.replies().await, answer(100));
        blocked.cancel(blocked.key).await;
        assert_eq!(blocked.replies().await, "2, ERROR 57014, ready I");
        holder.query("COMMIT").await;
        assert!(blocked.replies().await.starts_with("2, (50"));
    }
    assert_eq!(free.exchange(&[balance(1)]).await, answer(502));
}

#[tokio::test]
async fn calls_wait_for_ddl_and_then_follow_it() {
    let node = ledger().await;
    let (mut raw, mut admin) = (client(&node).await, node.raw().await);
    admin.query("BEGIN; ALTER TABLE accounts ADD CHECK (balance < 103)").await;
    raw.send(&credit(1, 1).repeat(4)).await;
    until(async || node.engine.locks().iter().any(|lock| !lock.granted)).await;
    admin.query("COMMIT").await;
    for reply in [answer(101), answer(102)] {
        assert_eq!(raw.replies().await, reply);
    }
    for _ in 0..2 {
        assert_eq!(raw.replies().await, "2, ERROR 23514, ready I");
    }
    let replaced = "CREATE OR REPLACE FUNCTION credit(account int, amount int) RETURNS int
        LANGUAGE plpgsql AS 'BEGIN RETURN -1; END'";
    assert_eq!(raw.exchange(&[credit(2, 0)]).await, answer(100));
    admin.query(replaced).await;
    assert_eq!(raw.exchange(&[credit(2, 0)]).await, answer(-1));
}

#[tokio::test]
async fn a_client_that_closes_its_side_still_gets_its_replies() {
    let node = ledger().await;
    for (account, last) in [(1, Vec::new()), (2, message(b'X', &[]))] {
        let mut raw = client(&node).await;
        raw.send(&[credit(account, 1).repeat(300), last].concat()).await;
        tokio::io::AsyncWriteExt::shutdown(&mut raw.stream).await.unwrap();
        for sum in 101..=400 {
            assert_eq!(raw.replies().await, answer(sum));
        }
        assert_eq!(raw.replies().await, "closed");
    }
    until(async || node.server.stats().connections == 0).await;
}

#[tokio::test]
async fn a_pipelines_cold_rows_share_a_round_trip_while_other_calls_go_on() {
    let loader = ledger().await;
    let node = loader.successor(ledgerline_server::engine_config(64 << 20));
    let (mut cold, mut warm) = (client(&node).await, client(&node).await);
    // This brings in the parents of all the leaves.
    for account in (0..10_000).step_by(2500) {
        cold.exchange(&[balance(account)]).await;
    }
    node.volume.hold_reads(true);
    cold.send(&Vec::from_iter((1..=20).flat_map(|at| credit(at * 110, 1)))).await;
    until(async || node.volume.reads_held() >= 20).await;
    send_grouped(&node, &mut warm, &[credit(0, 1)], 1).await;
    assert_eq!(warm.replies().await, answer(101));
    node.volume.hold_reads(false);
    for _ in 0..20 {
        assert_eq!(cold.replies().await, answer(101));
    }
}

#[tokio::test]
async fn hundreds_of_small_groups_wait_for_storage_side_by_side() {
    let loader = ledger().await;
    let node = loader.successor(ledgerline_server::engine_config(64 << 20));
    let mut clients = Vec::new();
    for _ in 0..200 {
        clients.push(client(&node).await);
    }
    let groups = || metric(&node, "ledgerline_call_groups_total");
    let parked = || metric(&node, "ledgerline_parked_groups_total");
    let before = (groups(), parked());
    node.volume.hold_reads(true);
    for (sent, raw) in (1..).zip(&mut clients) {
        raw.send(&credit(1000 + 40 * sent as i32, 1)).await;
        while groups() < before.0 + sent {
            tokio::task::yield_now().await;
        }
    }
    node.volume.hold_reads(false);
    for raw in &mut clients {
        assert_eq!(raw.replies().await, answer(101));
    }
    assert_eq!(parked() - before.1, 200);
}

#[tokio::test]
async fn a_deep_pipeline_of_cold_calls_takes_few_round_trips_and_keeps_its_order() {
    let loader = ledger().await;
    let node = loader.successor(ledgerline_server::engine_config(64 << 20));
    let mut raw = client(&node).await;
    let parked = || metric(&node, "ledgerline_parked_groups_total");
    let before = (parked(), grouped(&node));
    // Each account is credited twice, and the accounts go from leaf to leaf.
    raw.send(&Vec::from_iter((2..578).flat_map(|at| credit(at / 2 * 34, 1)))).await;
    for at in 2..578 {
        assert_eq!(raw.replies().await, answer(101 + at % 2));
    }
    assert_eq!(grouped(&node) - before.1, 576);
    // Batches of 64 would take nine.
    assert!((1..=4).contains(&(parked() - before.0)), "{}", parked() - before.0);
}

#[tokio::test]
async fn a_call_that_waits_for_a_page_can_be_cancelled_or_terminated() {
    let loader = ledger().await;
    let node = loader.successor(ledgerline_server::engine_config(64 << 20));
    let (mut cancelled, mut ended) = (client(&node).await, client(&node).await);
    let mut admin = node.raw().await;
    admin.query("SELECT pg_terminate_backend(0)").await;
    node.volume.hold_reads(true);
    cancelled.send(&credit(5000, 1)).await;
    ended.send(&credit(7000, 1)).await;
    until(async || node.volume.reads_held() >= 1).await;
    cancelled.cancel(cancelled.key).await;
    admin.query(&format!("SELECT pg_terminate_backend({})", ended.pid())).await;
    node.volume.hold_reads(false);
    assert!(cancelled.replies().await.ends_with("ERROR 57014, ready I"));
    assert!(ended.replies().await.ends_with("FATAL 57P01, closed"));
    for account in [5000, 7000] {
        assert_eq!(cancelled.exchange(&[balance(account)]).await, answer(100));
    }
}

#[tokio::test]
async fn a_replica_groups_look_ups_only_while_it_hears_from_the_writer() {
    let node = ledger().await;
    let replica = node.replica();
    let (mut payer, mut reader) = (client(&node).await, client(&replica).await);
    let before = grouped(&replica);
    for sum in 101..120 {
        assert_eq!(payer.exchange(&[credit(1, 1)]).await, answer(sum));
        assert_eq!(reader.exchange(&[balance(1)]).await, answer(sum));
    }
    assert!(grouped(&replica) > before);
    assert_eq!(reader.exchange(&[credit(1, 1)]).await, "2, ERROR 25006, ready I");
    node.volume.leave_unanswered(&replica.engine);
    assert!(reader.exchange(&[balance(1)]).await.contains("57P03"));
}

#[tokio::test]
async fn the_wait_for_other_groups_does_not_count_against_a_timeout() {
    let node = ledger().await;
    let (mut raw, watcher) = (client(&node).await, node.client().await);
    let naps = "CREATE FUNCTION nap(account int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        IF credit(account, 1) > 100 THEN PERFORM pg_sleep(0.02); END IF; RETURN 0; END $$";
    raw.query(&format!("{naps}; SET statement_timeout = '3s'")).await;
    raw.exchange(&[parse("nap", "SELECT nap($1)"), sync()]).await;
    let mut txn = node.engine.connect(0).begin(ledgerline_engine::Isolation::ReadCommitted);
    let mut ahead = ledgerline_engine::Group::default();
    ahead.begin(&mut txn, false).unwrap();
    ahead.take_turn(&mut txn).await.unwrap();

    // The call leaves at its sleep, but its connection learns that only once the group has had the turn.
    let request = [call("nap", &[1]), sync()];
    let delay = async {
        let waits = "SELECT count(*) FROM pg_stat_activity
            WHERE query = 'SELECT nap($1)' AND state = 'active' AND query_start < now() - interval '3s'";
        crate::node::until_answer(&watcher, waits, "1").await;
        ahead.end(&txn);
    };
    assert_eq!(tokio::join!(raw.exchange(&request), delay).0, answer(0));
}

#[tokio::test]
async fn a_loop_that_has_all_the_calls_has_others_run_groups_and_keeps_their_order() {
    let node = Node::writer_with(|config| config.threads = 4);
    assert!(!node.raw().await.query(SCHEMA).await.contains("ERROR"));
    let is_done = || metric(&node, "ledgerline_shared_groups_total") >= 3;
    // These bring more loops into use, and give them no group.
    let others = (0..4).map(async |_| {
        let mut raw = client_in(&node, "off").await;
        while !is_done() {
            raw.send(&query("SELECT 1").repeat(50)).await;
            for _ in 0..50 {
                raw.replies().await;
            }
        }
    });
    let credits = async {
        let (mut raw, mut expected) = (client(&node).await, 100..);
        assert_eq!(raw.exchange(&[credit(7, 0)]).await, answer(expected.next().unwrap()));
        while !is_done() {
            raw.send(&credit(7, 1).repeat(256)).await;
            for balance in expected.by_ref().take(256) {
                assert_eq!(raw.replies().await, answer(balance));
            }
        }
    };
    let both = async { tokio::join!(futures::future::join_all(others), credits) };
    tokio::time::timeout(PATIENCE, both).await.expect("no group was shared");
}
