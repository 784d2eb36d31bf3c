//! Two nodes get the same random calls. One runs them in groups, and the other one by one, in the order
//! that the groups came to. Answers, tables, sequences, counts and captured changes must be the same.

use ledgerline_engine::testing::MemoryVolume;
use ledgerline_value::Type;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const SCHEMA: &str = include_str!("twins.sql");
const USERS: [&str; 4] = ["admin", "admin", "teller", "teller"];
const ROUNDS: usize = 12;
const CALLS_IN_GROUP: usize = 24;

/// The statements that follow `-- call:` in the schema.
fn statements() -> Vec<&'static str> {
    SCHEMA.lines().filter_map(|line| line.strip_prefix("-- call: ")).collect()
}

/// The values are few, so that calls meet each other's rows.
fn random_param(rng: &mut SmallRng, ty: &Type) -> Option<String> {
    let mut number = || rng.random_range(0..14);
    let text = match ty {
        Type::Text => format!("k{}", number()),
        Type::Numeric => format!("{}.{}5", number(), number()),
        Type::Array(_) => format!("{{{},{},{}}}", number(), number(), number()),
        Type::TimestampTz => format!("2024-01-{:02} 03:00", number() + 1),
        _ => number().to_string(),
    };
    (!rng.random_ratio(1, 60)).then_some(text)
}

async fn connect(node: &Arc<SharedState>) -> Vec<Client> {
    let mut clients = Vec::new();
    for (number, user) in USERS.into_iter().enumerate() {
        let mut client = Client::log_in(node, user).await;
        client.query(&format!("SET TimeZone = '{}'", ["UTC", "Asia/Tokyo"][number % 2])).await;
        for statement in statements() {
            client.prepare(statement).await;
        }
        clients.push(client);
    }
    clients
}

/// With `is_cold`, the node takes over once the schema is made, and so has none of its pages.
async fn start_with_schema([is_cold, is_captured]: [bool; 2]) -> Arc<SharedState> {
    let volume = MemoryVolume::new();
    let node = start(volume.writer()).await;
    Client::log_in(&node, "admin").await.query(SCHEMA).await;
    let slot = "SELECT FROM pg_create_logical_replication_slot('changes', 'test_decoding')";
    if is_captured {
        Client::log_in(&node, "admin").await.query(slot).await;
    }
    if !is_cold {
        return node;
    }
    let engine = volume.replica();
    volume.promote(&engine);
    SharedState::new(engine, 100)
}

async fn state_of(clients: &mut [Client]) -> Vec<String> {
    let counts =
        "SELECT relname, n_tup_ins, n_tup_upd, n_tup_del FROM pg_stat_user_tables ORDER BY 1";
    let mut state = clients[0].query(counts).await;
    let tables = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1";
    for table in clients[0].query(tables).await.split_last().unwrap().1 {
        state.extend(clients[0].query(&format!("SELECT '{table}', * FROM {table}")).await);
        assert_eq!(
            clients[0].query(&format!("SELECT * FROM ledgerline_verify('{table}')")).await.len(),
            1
        );
    }
    let changes = "SELECT regexp_replace(data, '^(BEGIN|COMMIT).*', '\\1')
        FROM pg_replication_slots, pg_logical_slot_peek_changes(slot_name, NULL, NULL)";
    state.extend(clients[0].query(changes).await);
    for client in clients {
        client.prepare("SELECT lastval()").await;
        state.extend(client.call("SELECT lastval()", &Vec::new()).await);
    }
    state
}

/// Returns how many calls of each statement were grouped.
async fn compare(seed: u64) -> Vec<usize> {
    let (rng, texts) = (&mut SmallRng::seed_from_u64(seed), statements());
    let options = [seed % 2 == 1, seed % 4 >= 2];
    let node = start_with_schema(options).await;
    let mut grouped = connect(&node).await;
    let mut ordinary = connect(&start_with_schema(options).await).await;
    let (mut runner, mut counts) = (GroupRunner::new(&node), vec![0; texts.len()]);
    for _ in 0..ROUNDS {
        runner.clear();
        let mut waiting = Vec::new();
        for _ in 0..CALLS_IN_GROUP {
            let (client, text) =
                (rng.random_range(0..USERS.len()), rng.random_range(0..texts.len()));
            let Some(call) = grouped[client].0.group_call(texts[text]) else { continue };
            let params =
                call.statement.param_types.iter().map(|ty| random_param(rng, ty)).collect();
            waiting.push((
                grouped[client].add(&mut runner, &call, &params),
                client,
                text,
                call,
                params,
            ));
        }
        runner.run().await;
        loop {
            for (number, client, text, call, params) in std::mem::take(&mut waiting) {
                let Some(answer) = grouped[client].take(&runner, &call, number) else {
                    waiting.push((number, client, text, call, params));
                    continue;
                };
                assert!(
                    waiting.iter().all(|earlier| earlier.1 != client),
                    "a call overtook another"
                );
                let expected = ordinary[client].call(texts[text], &params).await;
                assert_eq!(answer, expected, "seed {seed}: {} with {params:?}", texts[text]);
                counts[text] += 1;
            }
            if !runner.has_parked() {
                break;
            }
            runner.resume().await;
        }
        for (_, client, text, _, params) in waiting {
            let answer = grouped[client].call(texts[text], &params).await;
            let expected = ordinary[client].call(texts[text], &params).await;
            assert_eq!(
                answer, expected,
                "seed {seed}: {} with {params:?}, which left",
                texts[text]
            );
        }
    }
    assert_eq!(state_of(&mut grouped).await, state_of(&mut ordinary).await, "seed {seed}");
    counts
}

#[tokio::test]
async fn a_group_equals_its_calls_in_their_order() {
    let mut counts = vec![0; statements().len()];
    for seed in 0..24 {
        counts.iter_mut().zip(compare(seed).await).for_each(|(sum, count)| *sum += count);
    }
    let mut never = statements().into_iter().zip(counts).filter(|(_, count)| *count == 0);
    assert_eq!(never.next(), None, "a statement was never grouped");
}

#[tokio::test]
async fn all_of_the_schema_can_be_grouped() {
    let node = start_with_schema([false, true]).await;
    let mut client = connect(&node).await.remove(0);
    for statement in statements() {
        client.0.group_call(statement);
    }
    let obstacles =
        "SELECT query, obstacle FROM ledgerline_grouped_statements WHERE obstacle IS NOT NULL";
    assert_eq!(client.query(obstacles).await, ["SELECT 0"]);
}
