//! The comparison of `twins.rs`, on every kind of expression in every place of a statement.
//!
//! Each connection has random values for all the settings that it can have them for, whatever those declare. The disks are
//! sometimes full, and a transaction with an older snapshot looks on. A crossing that groups refuse is passed over, so this
//! fails as soon as one is let in that is not equal.

use ledgerline_engine::testing::MemoryVolume;
use rand::prelude::*;
use rand::rngs::SmallRng;

use super::twins::{Request, compare_group, start_on, state_of};
use super::*;
use crate::settings::table::{DEFINITIONS, Definition, Kind};

const SCHEMA: &str = include_str!("crossings.sql");
const SEEDS: u64 = 6;
const CLIENTS: usize = 3;

fn lines(kind: &str) -> Vec<&'static str> {
    let prefix = format!("-- {kind}: ");
    SCHEMA.lines().filter_map(|line| line.strip_prefix(&prefix)).collect()
}

/// Puts the probe into each hole of a place.
fn fill(place: &str, probe: &str) -> String {
    let mut parts = place.split('<');
    let mut text = parts.next().unwrap().to_owned();
    for part in parts {
        let (operand, rest) = part.split_once('>').unwrap();
        text += &(probe.replace('@', &format!("({operand})")) + rest);
    }
    text
}

/// Returns the whole schema, and a statement for each crossing.
fn crossings() -> (String, Vec<String>) {
    let (mut schema, mut statements) = (SCHEMA.to_owned(), Vec::new());
    for probe in lines("probe") {
        statements.extend(lines("place").iter().map(|place| fill(place, probe)));
        for body in lines("routine") {
            let name = format!("routine_{}", statements.len());
            let body = format!("DECLARE r record; x int; BEGIN {} END", fill(body, probe));
            schema += &format!(
                "CREATE PROCEDURE p_{name}(a int, b int) LANGUAGE plpgsql AS $$ {body} $$;
                CREATE FUNCTION f_{name}(a int, b int) RETURNS void LANGUAGE plpgsql AS $$ {body} $$;"
            );
            statements
                .extend([format!("CALL p_{name}($1, $2)"), format!("SELECT f_{name}($1, $2)")]);
        }
    }
    (schema, statements)
}

fn values_of(setting: &Definition) -> &'static [&'static str] {
    match setting.kind {
        // These would leave little to compare.
        _ if setting.name.contains("read_only") || setting.name == "ledgerline.group_calls" => &[],
        _ if setting.name.starts_with("transaction_") => &[],
        Kind::Bool => &["on", "off"],
        Kind::Choice(choices) => choices,
        Kind::TimeZone => &["UTC", "Asia/Tokyo"],
        Kind::DateStyle => &["ISO, MDY", "ISO, DMY"],
        Kind::TextSearchConfig => &["english", "simple"],
        _ => &[],
    }
}

/// Logs in to both nodes, with the same random settings. Those that would keep the session out of groups are taken back.
async fn connect(nodes: &[Arc<SharedState>; 2], rng: &mut SmallRng) -> [Client; 2] {
    let mut grouped = Client::log_in(&nodes[0], "admin").await;
    let mut ordinary = Client::log_in(&nodes[1], "admin").await;
    for setting in DEFINITIONS {
        let Some(value) = values_of(setting).choose(rng) else { continue };
        let set = format!("SET {} = '{value}'", setting.name);
        grouped.query(&set).await;
        grouped.0.become_idle(|_, _| {});
        match grouped.0.may_group() {
            Some(_) => ordinary.query(&set).await,
            None => grouped.query(&format!("RESET {}", setting.name)).await,
        };
    }
    for client in [&mut grouped, &mut ordinary] {
        client.query("SELECT setseed(0.5)").await;
    }
    [grouped, ordinary]
}

/// Returns the text of each call that was grouped.
async fn compare<'t>(seed: u64, schema: &str, crossings: &'t [String]) -> Vec<&'t str> {
    let (rng, options) = (&mut SmallRng::seed_from_u64(seed), [seed % 2 == 1, false]);
    let volumes = [MemoryVolume::new(), MemoryVolume::new()];
    let nodes = [
        start_on(&volumes[0], schema, options).await,
        start_on(&volumes[1], schema, options).await,
    ];
    let (mut grouped, mut ordinary, mut onlookers) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..CLIENTS {
        let [first, second] = connect(&nodes, rng).await;
        grouped.push(first);
        ordinary.push(second);
    }
    for node in &nodes {
        onlookers.push(Client::log_in(node, "admin").await);
    }
    let (mut runner, mut answered) = (GroupRunner::new(&nodes[0]), Vec::new());
    let (besides, clocks) = (lines("beside"), lines("clock"));
    let mut crossings = Vec::from_iter(crossings.iter().map(String::as_str));
    crossings.shuffle(rng);
    for some in crossings.chunks(6) {
        let others = [&besides, &besides, &besides, &clocks, &clocks, &clocks];
        let mut texts = Vec::from_iter(others.map(|texts| *texts.choose(rng).unwrap()));
        texts.extend(some);
        texts.shuffle(rng);
        let mut calls = Vec::new();
        for text in texts {
            let client = rng.random_range(0..CLIENTS);
            grouped[client].prepare(text).await;
            let Some(call) = grouped[client].group_call(text) else { continue };
            ordinary[client].prepare(text).await;
            let params = match clocks.contains(&text) {
                true => params(&[&client]),
                false => params(&[&rng.random_range(1..5), &rng.random_range(0..99)]),
            };
            calls.push(Request { client, text, call, params });
        }

        let is_full = rng.random_ratio(1, 10);
        for (volume, onlooker) in volumes.iter().zip(&mut onlookers) {
            volume.set_short_of_room(is_full);
            onlooker.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tallies").await;
        }
        let twins = [&mut grouped[..], &mut ordinary[..]];
        answered.extend(compare_group(seed, &mut runner, twins, calls).await);
        let mut seen = Vec::new();
        for onlooker in &mut onlookers {
            seen.push(
                onlooker.query("SELECT changed_keys(); ROLLBACK; TABLE cells; TABLE tallies").await,
            );
        }
        assert_eq!(seen[0], seen[1], "seed {seed}: keys that changed, and tables, after {some:#?}");
    }
    assert_eq!(state_of(&mut grouped).await, state_of(&mut ordinary).await, "seed {seed}");
    answered
}

#[tokio::test]
async fn whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings() {
    let ((schema, crossings), mut answered) = (crossings(), Vec::new());
    for seed in 0..SEEDS {
        answered.extend(compare(seed, &schema, &crossings).await);
    }
    let grouped = crossings.iter().filter(|text| answered.contains(&text.as_str())).count();
    assert!(grouped > crossings.len() / 3, "only {grouped} of {} were grouped", crossings.len());
    assert!(lines("clock").iter().all(|text| answered.contains(text)));
}
