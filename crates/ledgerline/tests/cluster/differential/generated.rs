//! Generated statements, sent to both servers: no row, type or SQLSTATE may differ.

use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio_postgres::Client;

use super::client::{Format, connect_in, run};
use super::expression::Expressions;
use super::query::Queries;
use super::statement::SCHEMA;
use super::{Servers, pattern, plans, short_cuts, template};

/// Each has its own seed, connections and schema.
const STREAMS: u64 = 4;
/// In these further streams of queries, every scan is divided among workers.
const PARALLEL_STREAMS: u64 = 2;
const EXPRESSIONS_PER_STREAM: usize = 25_000;
const QUERIES_PER_STREAM: usize = 8000;
const REWRITES_PER_STREAM: usize = 1000;
const SHORT_CUTS_PER_LAYOUT: usize = 900;
const PATTERNS: usize = 5000;
const SHUFFLED_DATES: usize = 10_000;
const TEMPLATES_PER_STREAM: usize = 10_000;
/// Refusing with 0A000 is allowed, but must not become a way to pass.
const MAX_REFUSED_PER_THOUSAND: usize = 2;
const MAX_REPORTED: usize = 40;

#[tokio::test(flavor = "multi_thread")]
async fn expressions_give_what_postgresql_gives() {
    let (servers, expressions) = (Servers::start().await, Expressions::new());
    let for_text_search = servers.theirs_for_text_search().await;
    let streams = (0..STREAMS).map(async |stream| {
        let (mut pair, mut rng) = Pair::open(&servers, stream).await;
        let mut searching = Pair::connect(&servers.ours(), &for_text_search, stream).await;
        let zone = if stream % 2 == 0 { "UTC" } else { "America/New_York" };
        for pair in [&pair, &searching] {
            pair.set_up(&format!("SET TIME ZONE '{zone}'")).await;
        }
        while pair.sent + searching.sent < EXPRESSIONS_PER_STREAM {
            // Which of two faults is reported is not defined, so none is built on a part that fails.
            for part in expressions.any(&mut rng).parts() {
                let sql = format!("SELECT {part}");
                let pair = if splits_an_emoji(&sql) { &mut searching } else { &mut pair };
                if pair.compare(&sql, true).await != Verdict::SameRows {
                    break;
                }
            }
        }
        [pair, searching]
    });
    conclude(join_all(streams).await.into_iter().flatten().collect());
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_and_writes_give_what_postgresql_gives() {
    let servers = Servers::start().await;
    let streams = (0..STREAMS + PARALLEL_STREAMS).map(async |stream| {
        let (mut pair, rng) = Pair::open(&servers, stream).await;
        pair.set_up(SCHEMA).await;
        if stream >= STREAMS {
            pair.ours.batch_execute("SET min_parallel_table_scan_size = 0").await.unwrap();
        }
        // Tables this small are planned by statistics only once they have been analysed.
        if stream % 2 == 1 {
            pair.set_up("ANALYZE t0, t1, t2").await;
        }
        let mut queries = Queries::new(rng);
        // After a difference the tables may differ, and then every answer would.
        while pair.sent < QUERIES_PER_STREAM && pair.differences.is_empty() {
            let statements = queries.statements();
            let mut verdict = Verdict::SameRows;
            for statement in &statements {
                verdict = pair.compare(&statement.sql, statement.ordered).await;
            }
            if verdict == Verdict::Different {
                pair.differences
                    .extend(statements.iter().rev().nth(1).map(|prepare| prepare.sql.clone()));
            }
            if verdict != Verdict::SameRows
                && pair.compare("ROLLBACK TO p", false).await != Verdict::SameRows
            {
                pair.compare("ROLLBACK", false).await;
            }
        }
        pair
    });
    conclude(join_all(streams).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_plan_or_rewrite_changes_an_answer() {
    let servers = Servers::start().await;
    let streams = (0..STREAMS).map(async |stream| {
        let (mut pair, rng) = Pair::open(&servers, stream).await;
        for step in [SCHEMA, &plans::contents(stream), "ANALYZE t0, t1, t2"] {
            pair.set_up(step).await;
        }
        if stream == 0 {
            pair.ours.batch_execute("SET min_parallel_table_scan_size = 0").await.unwrap();
        }
        let mut queries = Queries::new(rng);
        while pair.sent < REWRITES_PER_STREAM && pair.differences.is_empty() {
            for sql in queries.rewritten() {
                let is_ordered = sql
                    .trim_end_matches(|it: char| !it.is_alphabetic() && it != ')')
                    .ends_with("LIMIT");
                pair.compare(&sql, is_ordered).await;
            }
        }
        assert!(pair.failed * 20 < pair.sent, "{} statements failed on both servers", pair.failed);
        pair
    });
    conclude(join_all(streams).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_short_cut_through_a_table_changes_an_answer() {
    let servers = Servers::start().await;
    let streams = (0..short_cuts::LAYOUTS).map(async |layout| {
        let (mut pair, mut rng) = Pair::open(&servers, layout).await;
        pair.set_up(&short_cuts::tables(layout)).await;
        if layout == 0 {
            pair.ours.batch_execute("SET min_parallel_table_scan_size = 0").await.unwrap();
        }
        let mut plans = String::new();
        while pair.sent < SHORT_CUTS_PER_LAYOUT && pair.differences.is_empty() {
            let short_cuts::Query { mut sql, values, is_ordered } = short_cuts::query(&mut rng);
            if !values.is_empty() {
                let types = vec!["int"; values.len()].join(", ");
                pair.set_up(&format!("PREPARE s{} ({types}) AS {sql}", pair.sent)).await;
                let mode = ["auto", "force_generic_plan"][pair.sent % 2];
                pair.set_up(&format!("SET plan_cache_mode = {mode}")).await;
                sql = format!("EXECUTE s{} ({}) /* {sql} */", pair.sent, values.join(", "));
            }
            plans +=
                &format!("{:?}", run(&pair.ours, &format!("EXPLAIN {sql}"), Format::Text).await);
            pair.compare(&sql, is_ordered).await;
        }
        assert!(pair.failed * 50 < pair.sent, "{} statements failed on both servers", pair.failed);
        // Skipping takes statistics of all the rows, which only the first three layouts have.
        for mark in short_cuts::MARKS.iter().filter(|it| layout < 3 || !it.contains("EACH")) {
            assert!(
                plans.contains(mark) || !pair.differences.is_empty(),
                "no {mark} in layout {layout}"
            );
        }
        pair
    });
    conclude(join_all(streams).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn regular_expressions_choose_the_matches_that_postgresql_chooses() {
    let servers = Servers::start().await;
    let (mut pair, mut rng) = Pair::open(&servers, 0).await;
    while pair.sent < PATTERNS {
        let (text, pattern) = (pattern::text(&mut rng), pattern::any(&mut rng, 2));
        let arguments = format!("'{text}', '{pattern}'");
        let sql =
            format!(r"SELECT regexp_match({arguments}), regexp_replace({arguments}, '<\1>', 'g')");
        pair.compare(&sql, true).await;
    }
    conclude(vec![pair]);
}

#[tokio::test(flavor = "multi_thread")]
async fn templates_read_and_write_what_they_do_in_postgresql() {
    let servers = Servers::start().await;
    let streams = (0..STREAMS).map(async |stream| {
        let (mut pair, mut rng) = Pair::open(&servers, stream).await;
        let zone = if stream % 2 == 0 { "UTC" } else { "America/St_Johns" };
        pair.set_up(&format!("SET TIME ZONE '{zone}'")).await;
        while pair.sent < TEMPLATES_PER_STREAM {
            pair.compare(&format!("SELECT {}", template::any(&mut rng)), true).await;
        }
        pair
    });
    conclude(join_all(streams).await);
}

/// Most of these are malformed, and then any error will do. None may be guessed at.
#[tokio::test(flavor = "multi_thread")]
async fn a_date_in_an_odd_order_is_read_as_in_postgresql_or_not_at_all() {
    let servers = Servers::start().await;
    let (mut pair, mut rng) = Pair::open(&servers, 0).await;
    for _ in 0..SHUFFLED_DATES {
        let sql = format!("SELECT {}", template::shuffled_literal(&mut rng));
        let is_settled = match run(&pair.ours, &sql, Format::Text).await {
            Ok(_) => false,
            Err(failure) if failure.state == "0A000" => true,
            Err(_) => run(&pair.theirs, &sql, Format::Text).await.is_err(),
        };
        if !is_settled {
            pair.compare(&sql, true).await;
        }
    }
    assert!(pair.sent > SHUFFLED_DATES / 5, "only {} were read", pair.sent);
    conclude(vec![pair]);
}

/// Each is valid in PostgreSQL, so any error but 0A000 is a difference.
#[tokio::test(flavor = "multi_thread")]
async fn what_is_not_done_as_in_postgresql_is_refused() {
    let servers = Servers::start().await;
    let (mut pair, _) = Pair::open(&servers, 0).await;
    pair.set_up("CREATE TABLE t (v varchar(9) CHECK (nullif(v, '0') > '5'), w int, x int)").await;
    pair.set_up("CREATE TABLE k (a text PRIMARY KEY, b text UNIQUE); INSERT INTO k VALUES ('a')")
        .await;
    for sql in [
        "SELECT date '1999.008'",
        "SELECT date '1999.008-08'",
        "SELECT date 'J2451187'",
        "SELECT date 'today BC'",
        "SELECT time '4:'",
        "SELECT timestamp '1999-01-08 PM'",
        "SELECT timestamptz '1999-07-08 04:05 MET'",
        "SELECT now() AT TIME ZONE 'IST'",
        "SELECT interval 'P0001-02-03T04:05:06'",
        "SELECT interval '04:05 2.5 days'",
        "SELECT regexp_match('aa', '(a){0,2}')",
        "SELECT has_type_privilege('int4', 'usage')",
        "CREATE VIEW v AS SELECT 'now' BETWEEN current_date AND now()",
        "CREATE VIEW w AS SELECT '2020-01-01' BETWEEN a AND now() FROM k",
        "ALTER TABLE t ALTER v TYPE int USING v::int",
        "ALTER TABLE t ALTER w TYPE int8 USING x, DROP x",
        "SELECT timestamp '2020-01-01' AT TIME ZONE interval '200 hours'",
        "SELECT timestamp '1999 008 0405'",
        "SET plpgsql.variable_conflict = use_column",
        "INSERT INTO k VALUES (repeat('ab', 2000))",
        "INSERT INTO k VALUES ('b', repeat('ab', 2000))",
        "UPDATE k SET a = repeat('cd', 2000) WHERE a = 'a'",
        "CREATE INDEX ON k (repeat(left(a, 1), 4000))",
    ] {
        pair.theirs.batch_execute(sql).await.expect(sql);
        let refusal = run(&pair.ours, sql, Format::Text).await.expect_err(sql);
        assert_eq!(refusal.state, "0A000", "{sql}");
    }
    for sql in ["date 'soon'", "date '2024-01'", "date '2024-13-01'", "interval '1 fortnight'"] {
        assert!(pair.compare(&format!("SELECT {sql}"), true).await == Verdict::SameError, "{sql}");
    }
}

/// The emoji is the only generated character that text search splits differently in the locale C.
fn splits_an_emoji(sql: &str) -> bool {
    sql.contains("to_tsvector") && sql.contains(r"\ud83d\ude00")
}

#[derive(PartialEq)]
enum Verdict {
    SameRows,
    SameError,
    Refused,
    Different,
}

struct Pair {
    ours: Client,
    theirs: Client,
    sent: usize,
    failed: usize,
    refused: Vec<String>,
    differences: Vec<String>,
}

impl Pair {
    /// `DIFFERENTIAL_SEED` picks other statements than the usual ones.
    async fn open(servers: &Servers, stream: u64) -> (Pair, SmallRng) {
        let seed: u64 =
            std::env::var("DIFFERENTIAL_SEED").map_or(0, |seed| seed.parse().expect("a number"));
        let pair = Pair::connect(&servers.ours(), &servers.theirs(), stream).await;
        (pair, SmallRng::seed_from_u64(seed * STREAMS + stream))
    }

    async fn connect(ours: &str, theirs: &str, stream: u64) -> Pair {
        let schema = format!("stream_{stream}");
        let (ours, theirs) = (connect_in(ours, &schema).await, connect_in(theirs, &schema).await);
        Pair { ours, theirs, sent: 0, failed: 0, refused: Vec::new(), differences: Vec::new() }
    }

    async fn set_up(&self, sql: &str) {
        for client in [&self.theirs, &self.ours] {
            client.batch_execute(sql).await.expect("the set-up");
        }
    }

    async fn compare(&mut self, sql: &str, ordered: bool) -> Verdict {
        self.sent += 1;
        let format = if self.sent.is_multiple_of(4) { Format::Binary } else { Format::Text };
        let (mut ours, mut theirs) =
            tokio::join!(run(&self.ours, sql, format), run(&self.theirs, sql, format));
        if !ordered {
            [&mut ours, &mut theirs].into_iter().flatten().for_each(|answer| answer.rows.sort());
        }
        match &ours {
            Ok(_) if ours == theirs => Verdict::SameRows,
            Err(_) if ours == theirs => {
                self.failed += 1;
                Verdict::SameError
            }
            Err(failure) if failure.state == "0A000" => {
                self.refused.push(failure.message.clone());
                Verdict::Refused
            }
            _ => {
                let (ours, theirs) = (format!("{ours:?}"), format!("{theirs:?}"));
                self.differences
                    .push(format!("{sql}\n  Ledgerline: {ours:.600}\n  PostgreSQL: {theirs:.600}"));
                Verdict::Different
            }
        }
    }
}

fn conclude(pairs: Vec<Pair>) {
    let (sent, failed) =
        pairs.iter().fold((0, 0), |sum, pair| (sum.0 + pair.sent, sum.1 + pair.failed));
    let mut refused: Vec<_> = pairs.iter().flat_map(|pair| pair.refused.clone()).collect();
    let mut differences: Vec<_> = pairs.into_iter().flat_map(|pair| pair.differences).collect();
    let (refusals, different) = (refused.len(), differences.len());
    println!(
        "{sent} statements: {failed} failed alike, {refusals} were refused, {different} differed"
    );

    differences.sort_by_key(String::len);
    differences.truncate(MAX_REPORTED);
    assert!(different == 0, "the shortest differences:\n{}", differences.join("\n"));
    refused.sort();
    refused.dedup();
    assert!(
        refusals * 1000 <= sent * MAX_REFUSED_PER_THOUSAND,
        "too many were refused: {refused:#?}"
    );
}
