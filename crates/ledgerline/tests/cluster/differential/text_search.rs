//! Random texts, documents and queries, through the functions of text search.

use ledgerline_testbed::succeed;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Servers;
use crate::tools::{assert_same, transcript};

const ROUNDS: usize = 1000;
const OF_TOKENS: &str =
    "a ab com e x1 1 23 the . . - - _ @ / : :// < > </ & ; # ~ + \" ' .. <b> <script> <!-- -->";
const BEYOND_ASCII: &str = "a B 1 - . @ é É ß Ж ж 日本 𠀀 😀 € — « … × ©";
const OF_SEARCHES: &str = "cat the or or - \" ( : & dogs '";
const OF_LITERALS: &str = "a b : 1 2 , A ' \\ & | ! ( ) <-> <";
const LEXEMES: &[&str] = &["a", "b", "c", "ab"];
const WORDS: &[&str] = &["the", "a", "cats", "dog", "up-to-date"];

fn one_of<'a>(rng: &mut SmallRng, choices: &[&'a str]) -> &'a str {
    choices.choose(rng).expect("there are choices")
}

/// Strings some of `pieces` and some spaces together.
fn jumble(rng: &mut SmallRng, pieces: &str) -> String {
    let pieces: Vec<_> = pieces.split(' ').chain([" "; 3]).collect();
    (0..rng.random_range(1..9)).map(|_| one_of(rng, &pieces)).collect()
}

fn query(rng: &mut SmallRng, words: &[&str], depth: u32) -> String {
    match if depth == 0 { 0 } else { rng.random_range(0..7) } {
        0 | 1 => [one_of(rng, words), one_of(rng, &["", "", "", "", ":*", ":A", ":BD"])].concat(),
        2 => format!("!{}", query(rng, words, depth - 1)),
        _ => {
            let operator = one_of(rng, &["&", "&", "|", "<->", "<2>", "<0>"]);
            format!(
                "({} {operator} {})",
                query(rng, words, depth - 1),
                query(rng, words, depth - 1)
            )
        }
    }
}

fn vector(rng: &mut SmallRng) -> String {
    let words =
        (0..rng.random_range(0..9)).map(|_| match (one_of(rng, LEXEMES), rng.random_range(0..8)) {
            (lexeme, 0) => format!("{lexeme} "),
            (lexeme, place) => format!("{lexeme}:{place}{} ", one_of(rng, &["", "", "A", "B"])),
        });
    words.collect()
}

fn statements(rng: &mut SmallRng) -> String {
    let both = format!("'{}'::tsvector, '{}'::tsquery", vector(rng), query(rng, LEXEMES, 3));
    // Of `a` and `a:*`, `ts_rank` counts one. Among seven operands or more, PostgreSQL's unstable sort chooses it.
    let short = format!("'{}'::tsvector, '{}'::tsquery", vector(rng), query(rng, LEXEMES, 2));
    let method = rng.random_range(0..64);
    let all = [
        format!("* FROM ts_parse('default', $${}$$)", jumble(rng, OF_TOKENS)),
        format!("websearch_to_tsquery('english', $${}$$)", jumble(rng, OF_SEARCHES)),
        format!("$${}$$::{}", jumble(rng, OF_LITERALS), one_of(rng, &["tsvector", "tsquery"])),
        format!("to_tsquery('english', '{}')", query(rng, WORDS, 4)),
        format!(
            "ts_match_vq({both}), ts_rank({short}, {method})::numeric(9, 4), ts_rank_cd({both}, {method})::numeric(9, 4)"
        ),
    ];
    all.map(|it| format!("SELECT {it};\n")).concat()
}

async fn compare(servers: &Servers, theirs: &str, draw: impl Fn(&mut SmallRng) -> String) {
    let rng = &mut SmallRng::seed_from_u64(1);
    let script = servers.cluster.site.path("text_search.sql");
    std::fs::write(&script, (0..ROUNDS).map(|_| draw(rng)).collect::<String>()).unwrap();
    let expected = succeed(&mut transcript(theirs, &script)).await;
    assert_same(&expected, &succeed(&mut transcript(&servers.ours(), &script)).await);
}

#[tokio::test]
async fn tokens_queries_matches_and_ranks_are_postgresqls() {
    let servers = Servers::start().await;
    compare(&servers, &servers.theirs(), statements).await;
}

#[tokio::test]
async fn letters_symbols_and_emoji_are_split_and_folded_as_in_a_unicode_locale() {
    let servers = Servers::start().await;
    compare(&servers, &servers.theirs_for_text_search().await, |rng| {
        let text = jumble(rng, BEYOND_ASCII);
        format!(
            "SELECT * FROM ts_parse('default', '{text}');
             SELECT to_tsvector('simple', to_jsonb('{text}'::text));
             SELECT to_tsvector('simple', '{text}'), plainto_tsquery('english', '{text}');\n"
        )
    })
    .await;
}
