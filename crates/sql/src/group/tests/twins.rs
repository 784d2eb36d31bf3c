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
pub(super) async fn start_on(
    volume: &Arc<MemoryVolume>,
    schema: &str,
    [is_cold, is_captured]: [bool; 2],
) -> Arc<SharedState> {
    let node = start(volume.writer()).await;
    Client::log_in(&node, "admin").await.query(schema).await;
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

async fn start_with_schema(options: [bool; 2]) -> Arc<SharedState> {
    start_on(&MemoryVolume::new(), SCHEMA, options).await
}

pub(super) async fn state_of(clients: &mut [Client]) -> Vec<String> {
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

/// One client's call of a statement that it has prepared on both nodes.
pub(super) struct Request<'t> {
    pub client: usize,
    pub text: &'t str,
    pub call: GroupCall,
    pub params: Params,
}

/// Runs calls as one group on the first node and singly on the second, and compares their answers. Returns the texts of
/// those that the group has answered.
pub(super) async fn compare_group<'t>(
    seed: u64,
    runner: &mut GroupRunner,
    [grouped, ordinary]: [&mut [Client]; 2],
    calls: Vec<Request<'t>>,
) -> Vec<&'t str> {
    runner.clear();
    let add =
        |sent: Request<'t>| (grouped[sent.client].add(runner, &sent.call, &sent.params), sent);
    let (mut waiting, mut answered) = (Vec::from_iter(calls.into_iter().map(add)), Vec::new());
    runner.run().await;
    loop {
        for (number, sent) in std::mem::take(&mut waiting) {
            let Some(answer) = grouped[sent.client].take(runner, &sent.call, number) else {
                waiting.push((number, sent));
                continue;
            };
            let Request { client, text, params, .. } = sent;
            assert!(waiting.iter().all(|(_, it)| it.client != client), "a call overtook another");
            let expected = ordinary[client].call(text, &params).await;
            assert_eq!(answer, expected, "seed {seed}: {text} with {params:?}");
            answered.push(text);
        }
        if !runner.has_parked() {
            break;
        }
        runner.resume().await;
    }
    for (_, Request { client, text, params, .. }) in waiting {
        let answer = grouped[client].call(text, &params).await;
        let expected = ordinary[client].call(text, &params).await;
        assert_eq!(answer, expected, "seed {seed}: {text} with {params:?}, which left");
    }
    answered
}

/// Returns the text of each call that was grouped.
async fn compare(seed: u64) -> Vec<&'static str> {
    let (rng, texts) = (&mut SmallRng::seed_from_u64(seed), statements());
    let options = [seed % 2 == 1, seed % 4 >= 2];
    let node = start_with_schema(options).await;
    let mut grouped = connect(&node).await;
    let mut ordinary = connect(&start_with_schema(options).await).await;
    let (mut runner, mut answered) = (GroupRunner::new(&node), Vec::new());
    for _ in 0..ROUNDS {
        let mut calls = Vec::new();
        for _ in 0..CALLS_IN_GROUP {
            let (client, text) =
                (rng.random_range(0..USERS.len()), texts[rng.random_range(0..texts.len())]);
            let Some(call) = grouped[client].group_call(text) else { continue };
            let params =
                call.statement.param_types.iter().map(|ty| random_param(rng, ty)).collect();
            calls.push(Request { client, text, call, params });
        }
        answered
            .extend(compare_group(seed, &mut runner, [&mut grouped, &mut ordinary], calls).await);
    }
    assert_eq!(state_of(&mut grouped).await, state_of(&mut ordinary).await, "seed {seed}");
    answered
}

#[tokio::test]
async fn a_group_equals_its_calls_in_their_order() {
    let mut answered = Vec::new();
    for seed in 0..24 {
        answered.extend(compare(seed).await);
    }
    let never = statements().into_iter().find(|text| !answered.contains(text));
    assert_eq!(never, None, "a statement was never grouped");
}

#[tokio::test]
async fn all_of_the_schema_can_be_grouped() {
    let node = start_with_schema([false, true]).await;
    let mut client = connect(&node).await.remove(0);
    for statement in statements() {
        client.group_call(statement);
    }
    let obstacles =
        "SELECT query, obstacle FROM ledgerline_grouped_statements WHERE obstacle IS NOT NULL";
    assert_eq!(client.query(obstacles).await, ["SELECT 0"]);
}
