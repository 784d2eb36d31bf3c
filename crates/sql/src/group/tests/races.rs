//! Groups on several threads, beside ordinary calls, all on a few rows.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0));
    INSERT INTO accounts SELECT i, 50 FROM generate_series(0, 5) i;
    CREATE TABLE totals (day int PRIMARY KEY, total bigint);
    CREATE TABLE postings (id bigserial PRIMARY KEY, account int REFERENCES accounts, amount int, balance bigint);
    CREATE FUNCTION move(a int, b int, amount int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance - amount WHERE id = a AND balance >= amount;
        IF NOT FOUND THEN RETURN 0; END IF;
        UPDATE accounts SET balance = balance + amount WHERE id = b;
        INSERT INTO totals VALUES (1, amount) ON CONFLICT (day) DO UPDATE SET total = totals.total + excluded.total;
        RETURN amount;
    END $$;
    CREATE FUNCTION deposit(a int, b int, amount int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE rest bigint; BEGIN
        UPDATE accounts SET balance = balance + amount WHERE id = a RETURNING balance INTO rest;
        INSERT INTO postings (account, amount, balance) VALUES (a, amount, rest);
        RETURN amount;
    END $$;
    CREATE TABLE steps (account int, before numeric, after numeric, PRIMARY KEY (account, after));
    CREATE TABLE wallets (id int PRIMARY KEY, balance numeric(12, 2), version int, changed timestamptz);
    INSERT INTO wallets SELECT i, 0, 0 FROM generate_series(0, 5) i;
    CREATE FUNCTION credit(a int, b int, amount int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE had numeric; BEGIN
        SELECT balance INTO had FROM wallets WHERE id = a FOR UPDATE;
        UPDATE wallets SET balance = had + amount / 100.0, version = version + 1, changed = now() WHERE id = a;
        INSERT INTO steps VALUES (a, had, had + amount / 100.0);
        RETURN amount;
    END $$;
    CREATE FUNCTION pass(a int, b int, amount int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        PERFORM FROM accounts WHERE id = 1 FOR UPDATE;
        INSERT INTO postings (account, amount) VALUES (1, amount);
        RETURN amount;
    END $$";

/// Makes calls from four threads, of which one uses no groups. Returns the sum of their answers.
async fn race(text: &'static str) -> (Client, i64) {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut admin = Client::log_in(&node, "admin").await;
    admin.query(SCHEMA).await;
    admin.query("SELECT FROM pg_create_logical_replication_slot('changes', 'test_decoding')").await;
    let run = |seed: u64, node: Arc<SharedState>| async move {
        let (mut client, mut runner) =
            (Client::log_in(&node, "admin").await, GroupRunner::new(&node));
        client.prepare(text).await;
        let (call, mut rng) = (client.group_call(text).unwrap(), SmallRng::seed_from_u64(seed));
        let (mut sum, mut grouped) = (0, 0);
        for _ in 0..300 {
            let mut random = || {
                params(&[
                    &rng.random_range(0..6),
                    &rng.random_range(0..6),
                    &rng.random_range(1..20),
                ])
            };
            let calls = [random(), random(), random(), random()];
            runner.clear();
            if seed > 0 {
                calls.iter().for_each(|params| _ = client.add(&mut runner, &call, params));
                runner.run().await;
                while runner.has_parked() {
                    runner.resume().await;
                }
            }
            for (number, params) in calls.iter().enumerate() {
                let answer = (seed > 0).then(|| client.take(&runner, &call, number)).flatten();
                grouped += usize::from(answer.is_some());
                let answer = match answer {
                    Some(answer) => answer,
                    None => client.call(text, params).await,
                };
                // Two ordinary calls may deadlock.
                sum += answer[0].parse().unwrap_or(0);
            }
        }
        assert!(seed == 0 || grouped > 0);
        sum
    };
    let tasks = Vec::from_iter((0..4).map(|seed| tokio::spawn(run(seed, node.clone()))));
    let sums = futures::future::try_join_all(tasks).await.unwrap();
    (admin, sums.into_iter().sum())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn updates_that_are_made_again_lose_nothing() {
    let (mut admin, moved) = race("SELECT move($1, $2, $3)").await;
    let sums = admin.query("SELECT sum(balance), (SELECT total FROM totals) FROM accounts").await;
    assert_eq!(sums[0], format!("300|{moved}"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_running_balance_follows_the_order_of_its_ids() {
    let (mut admin, deposited) = race("SELECT deposit($1, $2, $3)").await;
    let check = "SELECT sum(amount), count(*) FILTER (WHERE balance <> 50 + so_far)
        FROM (SELECT *, sum(amount) OVER (PARTITION BY account ORDER BY id) so_far FROM postings) p";
    assert_eq!(admin.query(check).await[0], format!("{deposited}|0"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn ids_that_are_drawn_under_one_lock_commit_in_their_order() {
    let (mut admin, _) = race("SELECT pass($1, $2, $3)").await;
    let ids = r"SELECT substring(data, 'id\[bigint\]:(\d+)')
        FROM pg_logical_slot_peek_changes('changes', NULL, NULL) WHERE data LIKE 'table%'";
    let ids = Vec::from_iter(admin.query(ids).await.iter().filter_map(|id| id.parse::<i64>().ok()));
    assert_eq!(ids.len(), 4 * 300 * 4);
    assert!(ids.is_sorted());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_call_that_reads_a_busy_balance_finds_what_the_last_one_left() {
    let (mut admin, credited) = race("SELECT credit($1, $2, $3)").await;
    let check = "SELECT (SELECT (sum(balance) * 100)::bigint || '|' || sum(version) FROM wallets),
            count(*) FILTER (WHERE before <> coalesce(last, 0))
        FROM (SELECT *, lag(after) OVER (PARTITION BY account ORDER BY after) last FROM steps) s";
    assert_eq!(admin.query(check).await[0], format!("{credited}|{}|0", 4 * 300 * 4));
}

#[tokio::test]
async fn a_call_leaves_if_its_right_is_revoked_while_its_group_waits_for_the_turn() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut admin = Client::log_in(&node, "admin").await;
    admin.query(SCHEMA).await;
    admin.query("CREATE ROLE teller LOGIN; GRANT ALL ON accounts TO teller").await;
    let mut teller = Client::log_in(&node, "teller").await;
    let text = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance";
    teller.prepare(text).await;
    let call = teller.group_call(text).unwrap();

    let mut txn = node.engine.connect(0).begin(ledgerline_engine::Isolation::ReadCommitted);
    let mut ahead = ledgerline_engine::Group::default();
    ahead.begin(&mut txn, false).unwrap();
    ahead.take_turn(&mut txn).await.unwrap();
    let revoke = async {
        admin.query("UPDATE accounts SET balance = 7; REVOKE ALL ON accounts FROM teller").await;
        ahead.end(&txn);
    };
    let no_params = Vec::new();
    assert_eq!(tokio::join!(biased; teller.call_in_group(&call, &no_params), revoke).0, None);
}

/// The threads are many, so that one is sometimes stopped in the middle of a commit.
#[tokio::test(flavor = "multi_thread", worker_threads = 16)]
async fn a_group_that_writes_nothing_sees_whole_commits() {
    const PAYERS: usize = 8;
    const SHARES: usize = 60;
    let node = start(ledgerline_engine::testing::writer()).await;
    let schema = format!(
        "CREATE TABLE shares (id int PRIMARY KEY, n int);
        INSERT INTO shares SELECT i, 0 FROM generate_series(0, {PAYERS} * {SHARES}) i"
    );
    Client::log_in(&node, "admin").await.query(&schema).await;
    let pay = |number: usize, node: Arc<SharedState>| async move {
        let (mut payer, first) = (Client::log_in(&node, "admin").await, number * SHARES);
        let text = format!("UPDATE shares SET n = n + 1 WHERE id >= $1 AND id < $1 + {SHARES}");
        payer.prepare(&text).await;
        let first = params(&[&first]);
        for _ in 0..1000 {
            assert_eq!(payer.call(&text, &first).await, [format!("UPDATE {SHARES}")]);
        }
    };
    let payers = Vec::from_iter((0..PAYERS).map(|number| tokio::spawn(pay(number, node.clone()))));
    let is_over = Arc::new(AtomicBool::new(false));
    let read = |node: Arc<SharedState>, is_over: Arc<AtomicBool>| async move {
        let (mut reader, mut runner) =
            (Client::log_in(&node, "admin").await, GroupRunner::new(&node));
        let retry =
            format!("INSERT INTO shares VALUES ({PAYERS} * {SHARES}, 0) ON CONFLICT DO NOTHING");
        let retry = reader.prepare_call(&retry).await;
        let text = "SELECT a.n - b.n FROM shares a, shares b WHERE a.id = $1 AND b.id = $2";
        let look_up = reader.prepare_call(text).await;
        while !is_over.load(Relaxed) {
            runner.clear();
            reader.add(&mut runner, &retry, &Vec::new());
            for first in (0..PAYERS).map(|number| number * SHARES) {
                reader.add(&mut runner, &look_up, &params(&[&first, &(first + SHARES - 1)]));
            }
            run_to_end(&mut runner).await;
            for answer in (1..=PAYERS).filter_map(|number| reader.take(&runner, &look_up, number)) {
                assert_eq!(answer[0], "0");
            }
            tokio::task::yield_now().await;
        }
    };
    let readers = Vec::from_iter((0..6).map(|_| tokio::spawn(read(node.clone(), is_over.clone()))));
    let paid = futures::future::try_join_all(payers).await;
    is_over.store(true, Relaxed);
    futures::future::try_join_all(readers).await.and(paid).unwrap();
}
