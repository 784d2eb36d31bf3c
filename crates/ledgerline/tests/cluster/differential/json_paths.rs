//! Random paths over random documents, and random damage to the paths' text.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Servers;
use super::client::{connect_in, run_simply};

fn one_of<'a>(rng: &mut SmallRng, choices: &'a str) -> &'a str {
    choices.split(' ').collect::<Vec<_>>().choose(rng).expect("there are choices")
}

fn scalar(rng: &mut SmallRng) -> String {
    one_of(rng, r#"0 1 1 2 -1 2.50 1e2 "a" "ab" "B" "1.5" "" true false null"#).to_owned()
}

fn document(rng: &mut SmallRng, depth: u32) -> String {
    let parts = 0..rng.random_range(0..4);
    match rng.random_range(0..5) {
        0 | 1 if depth > 0 => {
            format!("[{}]", Vec::from_iter(parts.map(|_| document(rng, depth - 1))).join(","))
        }
        2 | 3 if depth > 0 => {
            let pairs = parts
                .map(|_| format!("\"{}\":{}", one_of(rng, "a a b last"), document(rng, depth - 1)));
            format!("{{{}}}", Vec::from_iter(pairs).join(","))
        }
        _ => scalar(rng),
    }
}

/// `starts` are what a chain may begin with.
fn value(rng: &mut SmallRng, depth: u32, starts: &str) -> String {
    let mut text = match rng.random_range(0..if depth == 0 { 7 } else { 11 }) {
        0 | 1 => return scalar(rng),
        7 | 8 => {
            let [left, right] = [(); 2].map(|()| value(rng, depth - 1, starts));
            format!("({left} {} {right})", one_of(rng, "+ - * / %"))
        }
        9 => format!("({}{})", one_of(rng, "+ -"), value(rng, depth - 1, starts)),
        10 => format!("({}).type()", test(rng, depth - 1, starts)),
        _ => one_of(rng, starts).to_owned(),
    };
    for _ in 0..rng.random_range(0..3) {
        text += &match rng.random_range(0..if depth == 0 { 7 } else { 10 }) {
            0..4 => one_of(rng, r#".a .a ."b" .last .* [*] [*] [0] [last] [1,0] [0.9]"#).to_owned(),
            4 => [".**", ".**{1}", ".**{last}", ".**{1 to last}", ".**{0 to 1}", "[0 to 1]"]
                .choose(rng)
                .unwrap()
                .to_string(),
            5 | 6 => one_of(rng, ".type() .size() .size() .abs() .floor() .CEILING() .double()")
                .to_owned(),
            7 => format!("[{} to last]", value(rng, depth - 1, "last last $")),
            _ => format!(" ? ({})", test(rng, depth - 1, "@ @ @ $ $x")),
        };
    }
    text
}

fn test(rng: &mut SmallRng, depth: u32, starts: &str) -> String {
    let left = value(rng, depth, starts);
    match rng.random_range(0..if depth == 0 { 7 } else { 12 }) {
        0 => format!("exists({left})"),
        1 => format!("{left} starts with {}", one_of(rng, r#""a" "" $x"#)),
        2 => format!(
            "{left} like_regex {} flag {}",
            one_of(rng, r#""^a" "b$" "\\d" ".""#),
            one_of(rng, r#""" "i" "qi""#)
        ),
        7 => format!("!({})", test(rng, depth - 1, starts)),
        8 => format!("({}) is unknown", test(rng, depth - 1, starts)),
        9..12 => {
            let [first, second] = [(); 2].map(|()| test(rng, depth - 1, starts));
            format!("{first} {} ({second})", one_of(rng, "&& ||"))
        }
        _ => {
            format!("{left} {} {}", one_of(rng, "== == != <> < <= > >="), value(rng, depth, starts))
        }
    }
}

fn damaged(rng: &mut SmallRng, path: &str) -> String {
    let at = rng.random_range(0..path.len());
    let inserted = one_of(rng, r#"   ( ) . " @ 1 e ! \u00e9 \x41 \ud83d\ude00 \t /**/ last"#);
    // PostgreSQL drops a word that a comment follows directly.
    let inserted = inserted.replace("/*", " /*");
    format!("{}{inserted}{}", &path[..at], &path[at + rng.random_range(0..2)..])
}

#[tokio::test]
async fn random_paths_give_postgresqls_items_errors_and_text() {
    let servers = Servers::start().await;
    let (ours, theirs) =
        (connect_in(&servers.ours(), "paths").await, connect_in(&servers.theirs(), "paths").await);
    let (rng, mut differences, mut answered) = (&mut SmallRng::seed_from_u64(1), Vec::new(), 0);
    for _ in 0..6000 {
        let (depth, mode) =
            (rng.random_range(0..3), ["", "", "lax ", "strict "].choose(rng).unwrap());
        let body = if rng.random() {
            value(rng, depth, "$ $ $ $ $x")
        } else {
            test(rng, depth, "$ $ $ $x")
        };
        let (path, json) = (format!("{mode}{body}"), document(rng, 3));
        let rest = format!("'{{\"x\": {}}}', {}", document(rng, 1), rng.random::<bool>());
        let sql = match rng.random_range(0..10) {
            0 => format!("SELECT '{json}'::jsonb @? '{path}', '{json}'::jsonb @@ '{path}'"),
            // PostgreSQL prints some paths without the parentheses before a step.
            1 if ![").", ")[", ") ?"].iter().any(|it| path.contains(it)) => {
                format!("SELECT '{path}'::jsonpath")
            }
            2 => format!(
                "SELECT jsonb_path_query_array('{json}', '{}', {rest})",
                damaged(rng, &path)
            ),
            3 => format!("SELECT jsonb_path_query('{json}', '{path}')"),
            _ => format!(
                "SELECT jsonb_path_{}('{json}', '{path}', {rest})",
                one_of(rng, "exists match query query_array query_array query_first")
            ),
        };
        let answer =
            async |client| run_simply(client, &sql).await.map(|it| it.rows).map_err(|it| it.state);
        let (found, expected) = (answer(&ours).await, answer(&theirs).await);
        answered += usize::from(expected.is_ok());
        if found != expected {
            differences.push(format!("{sql}\n  ours {found:?}, PostgreSQL's {expected:?}"));
        }
    }
    assert!(differences.is_empty(), "{} differ:\n{}", differences.len(), differences.join("\n"));
    assert!(answered > 3000, "only {answered} had an answer");
}
