//! Calls with random keys in tables whose leaves are not cached: how often they run, what they wait for, and that they
//! equal the ordinary path whatever storage's filters say.

use ledgerline_engine::Config;
use ledgerline_engine::testing::MemoryVolume;
use rand::prelude::*;
use rand::rngs::SmallRng;

use super::rests::rests_at;
use super::twins::{Request, compare_group};
use super::*;
use crate::group::Cause;

const SCHEMA: &str = include_str!("cold.sql");
/// The payments below this number are in the tables from the start.
const OLD_PAYMENTS: i32 = 6000;
const PAY: &str = "SELECT pay(scramble($1), $2)";
const PAY_BY_CARD: &str = "SELECT pay_by_card(scramble($1), $2)";
const CALLS: [&str; 7] = [
    PAY,
    PAY,
    PAY_BY_CARD,
    "SELECT refund(scramble($1), $2)",
    "SELECT note, $2::int FROM payments WHERE id = ($1::int + 2) * 2654435761 % 4294967291",
    "INSERT INTO payments VALUES (scramble($1), $2, 'plain')",
    "INSERT INTO payments VALUES (scramble($1), $2, repeat('x', 900)), (scramble($1 + 1), $2, 'second')
        ON CONFLICT (id) DO UPDATE SET amount = payments.amount + 1 RETURNING amount",
];

async fn loaded_volume() -> Arc<MemoryVolume> {
    let volume = MemoryVolume::new();
    let node = start(volume.writer()).await;
    Client::log_in(&node, "admin").await.query(SCHEMA).await;
    volume
}

/// A writer that has the tables' inner pages and the accounts, and hardly any other leaf.
struct ColdNode {
    volume: Arc<MemoryVolume>,
    clients: Vec<Client>,
    runner: GroupRunner,
}

impl ColdNode {
    async fn on_copy_of(loaded: &MemoryVolume, clients: usize) -> Self {
        let volume = loaded.copy_on(ledgerline_host::real::host(None));
        let engine =
            volume.replica_with(Config { always_probes: true, ..Config::with_cache(64 << 20) });
        volume.promote(&engine);
        let node = SharedState::new(engine, 100);
        let mut cold = Self { volume, clients: Vec::new(), runner: GroupRunner::new(&node) };
        for _ in 0..clients {
            let mut client = Client::log_in(&node, "admin").await;
            for text in CALLS {
                client.prepare(text).await;
            }
            cold.clients.push(client);
        }
        cold.clients[0].query("TABLE accounts; TABLE cards; SELECT pay(scramble(-1), 1)").await;
        cold
    }

    /// Starts a group in which the clients take turns at making these payments.
    fn add(&mut self, text: &str, payments: impl IntoIterator<Item = i32>) {
        self.runner.clear();
        for (payment, client) in payments.into_iter().zip((0..self.clients.len()).cycle()) {
            let client = &mut self.clients[client];
            let call = client.group_call(text).unwrap();
            client.add(&mut self.runner, &call, &params(&[&payment, &1]));
        }
    }

    fn answered(&self) -> Vec<usize> {
        let is_answered = |&call: &usize| matches!(self.runner.fate(call), Fate::Answered(_));
        (0..self.runner.calls.all.len()).filter(is_answered).collect()
    }
}

#[tokio::test]
async fn a_cold_call_whose_keys_are_known_beforehand_runs_once() {
    let loaded = loaded_volume().await;
    for clients in [1, 8] {
        let mut cold = ColdNode::on_copy_of(&loaded, clients).await;
        cold.add(PAY, (0..8).map(|number| OLD_PAYMENTS + number));
        cold.runner.run().await;
        assert_eq!((cold.answered().len(), cold.runner.calls.runs), (0, 0));
        while cold.runner.has_parked() {
            cold.runner.resume().await;
        }
        assert_eq!((cold.answered().len(), cold.runner.calls.runs), (8, 8));
    }
}

#[tokio::test]
async fn a_statement_whose_rows_give_other_keys_learns_to_find_those_before_it_waits() {
    let mut cold = ColdNode::on_copy_of(&*loaded_volume().await, 1).await;
    let mut fetches = Vec::new();
    for group in 0..3 {
        cold.add(PAY_BY_CARD, (0..4).map(|number| OLD_PAYMENTS + 4 * group + number));
        cold.runner.run().await;
        fetches.push(0);
        while cold.runner.has_parked() {
            cold.runner.resume().await;
            fetches[group as usize] += 1;
        }
        assert_eq!(cold.answered().len(), 4);
    }
    assert_eq!(fetches, [2, 1, 1]);
}

#[tokio::test]
async fn a_retry_reads_one_leaf_and_the_other_clients_do_not_wait_for_it() {
    let mut cold = ColdNode::on_copy_of(&*loaded_volume().await, 4).await;
    cold.add(PAY, [OLD_PAYMENTS, 77, OLD_PAYMENTS + 1, OLD_PAYMENTS + 2]);
    cold.volume.hold_disk(true);
    let before = cold.volume.disk_reads();
    cold.runner.run().await;
    let ticket = cold.runner.resume().await;
    assert_eq!((cold.answered(), cold.volume.disk_reads()), (vec![0, 2, 3], before));
    cold.volume.hold_disk(false);
    ticket.wait().await.unwrap();
    let before = cold.volume.disk_reads();
    cold.runner.resume().await;
    let call = cold.clients[1].group_call(PAY).unwrap();
    assert_eq!(cold.clients[1].take(&cold.runner, &call, 1).unwrap()[0], "f");
    assert_eq!(cold.volume.disk_reads(), before + 1);
}

#[tokio::test]
async fn a_statement_does_not_rest_because_storage_is_slow() {
    let mut cold = ColdNode::on_copy_of(&*loaded_volume().await, 1).await;
    let (call, began) = (cold.clients[0].group_call(PAY).unwrap(), value::datetime::now());
    cold.volume.hold_reads(true);
    let mut runners = Vec::new();
    for payment in OLD_PAYMENTS..OLD_PAYMENTS + 40 {
        let mut runner = GroupRunner::new(&cold.clients[0].0.cx.session.node);
        cold.clients[0].add(&mut runner, &call, &params(&[&payment, &1]));
        runners.push(runner);
    }
    futures::future::join_all(runners.iter_mut().map(run_to_end)).await;
    assert!(runners.iter().all(|runner| matches!(runner.fate(0), Fate::Left(Cause::Backlog))));
    assert!(!rests_at(&call, value::datetime::now()) && !rests_at(&call, began));
}

#[tokio::test]
async fn cold_groups_equal_their_calls_whatever_the_filters_say() {
    let (loaded, mut answered) = (loaded_volume().await, 0);
    for seed in 0..8 {
        let (rng, clients) =
            (&mut SmallRng::seed_from_u64(seed), [1, 3, 12, 12][seed as usize % 4]);
        let mut grouped = ColdNode::on_copy_of(&loaded, clients).await;
        let mut ordinary = ColdNode::on_copy_of(&loaded, clients).await;
        grouped.volume.spoil_filters([0, 2, 5, 20][seed as usize / 2]);
        for _ in 0..10 {
            let mut calls = Vec::new();
            for _ in 0..16 {
                let (client, text) = (rng.random_range(0..clients), *CALLS.choose(rng).unwrap());
                // The new payments are few, so that calls meet each other's.
                let numbers = if rng.random_ratio(1, 3) {
                    0..OLD_PAYMENTS
                } else {
                    OLD_PAYMENTS..OLD_PAYMENTS + 200
                };
                let params = params(&[&rng.random_range(numbers), &rng.random_range(1..9)]);
                let call = grouped.clients[client].group_call(text).expect(text);
                calls.push(Request { client, text, call, params });
            }
            let twins = [&mut grouped.clients[..], &mut ordinary.clients[..]];
            answered += compare_group(seed, &mut grouped.runner, twins, calls).await.len();
        }
        let state = "TABLE accounts; SELECT count(*), sum(amount), sum(length(note)) FROM payments;
            SELECT count(*), sum(amount), sum(payment) FROM entries";
        assert_eq!(grouped.clients[0].query(state).await, ordinary.clients[0].query(state).await);
    }
    assert!(answered > 8 * 10 * 16 / 2, "only {answered} calls were grouped");
}
