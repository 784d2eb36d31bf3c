//! Commutative columns: their arithmetic against ordinary columns', and their bounds under load.
//! `sql/tests/schedules/ledgerline_only/commutative.txt` has the cases in which one session waits.

use std::cell::Cell;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::{Node, code, until};

/// The first column of the last row, or the SQLSTATE.
async fn answer(client: &Client, sql: &str) -> String {
    let messages = match client.simple_query(sql).await {
        Ok(messages) => messages,
        failed => return code(failed),
    };
    let mut rows = messages.iter().rev().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("null").to_owned()),
        _ => None,
    });
    rows.next().unwrap_or_default()
}

#[tokio::test]
async fn an_increment_gives_the_answer_of_an_ordinary_update() {
    let types = [
        "smallint",
        "int",
        "bigint",
        "numeric",
        "numeric(5, 2)",
        "numeric(45, 22)",
        "numeric(4, -1)",
    ];
    let checks = [
        "true",
        "n >= 0",
        "n > -2.5",
        "n BETWEEN -7 AND 9.995",
        "40 > n",
        "n <= 1e30 OR k = 2",
        "n >= -k",
    ];
    let operands = [
        "1",
        "2",
        "7",
        "k",
        "0.5",
        "1.5",
        "0.005",
        "0.0049",
        "2.500",
        "(1.0 / 3)",
        "990",
        "32760::smallint",
        "2147483640",
        "9223372036854775800",
        "1e19",
        "1e-25",
        "NULL::int",
        "'NaN'::numeric",
        "0.5::float8",
        "(SELECT 3)",
        "(1 / (k - 1))",
    ];
    let node = Node::writer();
    let client = node.client().await;
    let mut rng = StdRng::seed_from_u64(1);
    for (ty, check) in types.iter().flat_map(|ty| checks.map(|check| (ty, check))) {
        let set_up = format!(
            "DROP TABLE IF EXISTS plain, commuting;
             CREATE TABLE plain (id int PRIMARY KEY, k int, n {ty} CHECK ({check}));
             CREATE TABLE commuting (LIKE plain INCLUDING ALL);
             ALTER TABLE commuting ALTER n SET (commutative = true);
             INSERT INTO plain VALUES (1, 1, 0); INSERT INTO commuting VALUES (1, 1, 0)"
        );
        client.batch_execute(&set_up).await.unwrap();
        for _ in 0..120 {
            let mut script = String::new();
            if rng.random_bool(0.3) {
                script += "UPDATE @ SET n = 0; COMMIT;";
            }
            for _ in 0..rng.random_range(1..=2) {
                let mut sum = "n".to_owned();
                for _ in 0..rng.random_range(1..=2) {
                    let operand = operands.choose(&mut rng).unwrap();
                    sum = match rng.random_range(0..5) {
                        0 => format!("{operand} + ({sum})"),
                        1 | 2 => format!("{sum} + {operand}"),
                        _ => format!("{sum} - {operand}"),
                    };
                }
                script += &format!("UPDATE @ SET n = {sum} WHERE id = 1;");
            }
            let mut answers = Vec::new();
            for table in ["plain", "commuting"] {
                let own =
                    answer(&client, &format!("{script} SELECT n FROM @").replace('@', table)).await;
                answers.push((own, answer(&client, &format!("SELECT n FROM {table}")).await));
            }
            assert_eq!(answers[0], answers[1], "{ty}, {check}: {script}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_transfers_overdraw_nothing_and_lose_nothing() {
    const ACCOUNTS: i64 = 3;
    const OPENING: i64 = 20;
    let node = Node::writer_with(|config| config.threads = 4);
    let admin = node.client().await;
    let set_up = format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, n bigint CHECK (n >= 0));
         CREATE TABLE entries (account int REFERENCES accounts, amount bigint);
         ALTER TABLE accounts ALTER n SET (commutative = true);
         INSERT INTO accounts SELECT g, {OPENING} FROM generate_series(1, {ACCOUNTS}) g"
    );
    admin.batch_execute(&set_up).await.unwrap();
    let wrong_balances = format!(
        "SELECT count(*) FROM accounts a WHERE n < 0
         OR n <> {OPENING} + (SELECT coalesce(sum(amount), 0) FROM entries WHERE account = a.id)"
    );

    let transfers = async |seed: u64| {
        let (client, mut rng) = (node.client().await, StdRng::seed_from_u64(seed));
        let mut committed = 0;
        for _ in 0..150 {
            let level =
                ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"].choose(&mut rng).unwrap();
            let (first, amount) = (rng.random_range(1..ACCOUNTS), rng.random_range(-12..=12));
            let mut steps = vec![format!("BEGIN ISOLATION LEVEL {level}")];
            for (account, amount) in
                [(first, amount), (rng.random_range(first + 1..=ACCOUNTS), -amount)]
            {
                let exact = if rng.random_bool(0.1) { "RETURNING ''" } else { "" };
                let update =
                    format!("UPDATE accounts SET n = n + {amount} WHERE id = {account} {exact}");
                if rng.random_bool(0.2) {
                    steps.push(format!("SAVEPOINT s; {update}; ROLLBACK TO s"));
                }
                steps.push(format!("INSERT INTO entries VALUES ({account}, {amount}); {update}"));
            }
            if rng.random_bool(0.1) {
                steps.push(wrong_balances.clone());
            }
            steps.push(if rng.random_bool(0.9) { "COMMIT" } else { "ROLLBACK" }.into());
            for step in steps {
                match answer(&client, &step).await.as_str() {
                    "" | "0" => committed += i64::from(step == "COMMIT"),
                    "23514" | "40001" => {
                        client.batch_execute("ROLLBACK").await.unwrap();
                        break;
                    }
                    other => panic!("{step}: {other}"),
                }
            }
        }
        committed
    };
    let committed: i64 = join_all((0..12).map(transfers)).await.into_iter().sum();
    assert!(committed > 0);
    assert_eq!(answer(&admin, "SELECT count(*) / 2 FROM entries").await, committed.to_string());
    assert_eq!(answer(&admin, &wrong_balances).await, "0");
}

#[tokio::test]
async fn two_debits_that_wait_for_each_other_are_found_in_deadlock() {
    let node = Node::writer();
    let (one, other) = (node.client().await, node.client().await);
    let set_up = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0));
        INSERT INTO t VALUES (1, 10), (2, 10); ALTER TABLE t ALTER n SET (commutative)";
    one.batch_execute(set_up).await.unwrap();
    let debit = async |client, id| {
        answer(client, &format!("BEGIN; UPDATE t SET n = n - 6 WHERE id = {id}")).await
    };
    assert_eq!([debit(&one, 1).await, debit(&other, 2).await], ["", ""]);
    let mut answers = <[_; 2]>::from(tokio::join!(debit(&one, 2), debit(&other, 1)));
    answers.sort();
    assert_eq!(answers, ["", "40P01"]);
}

#[tokio::test]
async fn a_serializable_scan_of_rows_that_others_increment_is_not_starved() {
    let node = Node::writer();
    let set_up = "CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO t VALUES (1, 0), (2, 0); ALTER TABLE t ALTER n SET (commutative)";
    node.client().await.batch_execute(set_up).await.unwrap();
    let (scanner, rival) = (node.client().await, node.client().await);
    for tries in 1..=5 {
        let scan = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(n) FROM t";
        scanner.batch_execute(scan).await.unwrap();
        let waits = node.engine.stats().lock_waits;
        let is_done = Cell::new(false);
        let increment = async {
            rival.batch_execute("UPDATE t SET n = n + 1 WHERE id = 1").await.unwrap();
            is_done.set(true);
        };
        let commit = async {
            until(async || is_done.get() || node.engine.stats().lock_waits > waits).await;
            answer(&scanner, "UPDATE t SET n = n + 1 WHERE id = 2; COMMIT").await
        };
        match tokio::join!(increment, commit).1.as_str() {
            "40001" => {}
            committed => return assert_eq!((committed, tries > 1), ("", true)),
        }
    }
    panic!("the scan lost five times");
}
