//! Random statements that call a function which writes. Each must make exactly the calls that a model
//! of its tables expects, or fail with 0A000 and leave nothing written.
//!
//! Every other part of a statement is tied to one bill, so the model only has to say how many partners
//! each part gives that bill. It shares no code with the planner.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::Node;

const SCHEMA: &str = "
    CREATE TABLE bill (id int PRIMARY KEY, payee int, ok bool);
    CREATE TABLE line (id int PRIMARY KEY, bill int, ok bool);
    CREATE TABLE payee (id int PRIMARY KEY, ok bool);
    CREATE TABLE settled (id int);
    CREATE TABLE receipt (id int PRIMARY KEY);
    CREATE TABLE flag (id int, ok bool);
    CREATE TABLE sent (payee int);
    CREATE FUNCTION pay(p int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO sent VALUES (p); RETURN p; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
    CREATE FUNCTION cleared(p int) RETURNS bool STABLE LANGUAGE sql
        AS 'SELECT ok FROM payee WHERE id = p';
    CREATE FUNCTION looked_up(p int) RETURNS bool LANGUAGE sql AS 'SELECT ok FROM payee WHERE id = p'";
const PAYEES: usize = 4;
const BATCH: usize = 3;

/// Several bills have one payee, so that equal arguments must not be taken for one call.
struct Bill {
    id: usize,
    payee: usize,
    ok: Option<bool>,
}

struct Tables {
    bills: Vec<Bill>,
    /// Each one's bill, and its `ok`.
    lines: Vec<(usize, Option<bool>)>,
    payees: Vec<Option<bool>>,
    settled: Vec<usize>,
    receipts: Vec<usize>,
    flags: Vec<Option<bool>>,
}

fn truth(random: &mut StdRng) -> Option<bool> {
    *[Some(true), Some(true), Some(true), Some(false), None].choose(random).unwrap()
}

impl Tables {
    fn random(random: &mut StdRng) -> Tables {
        // A join stops looking rows up after 256, and hashes the rest.
        let count = if random.random_ratio(1, 8) { 300 } else { random.random_range(1..9) };
        let bill = |id| Bill { id, payee: random.random_range(0..PAYEES), ok: truth(random) };
        Tables {
            bills: (0..count).map(bill).collect(),
            lines: (0..2 * count).map(|_| (random.random_range(0..count), truth(random))).collect(),
            payees: (0..PAYEES).map(|_| truth(random)).collect(),
            settled: (0..count / 3).map(|_| random.random_range(0..count)).collect(),
            receipts: (0..PAYEES).filter(|&id| id == 0 || random.random_ratio(2, 3)).collect(),
            flags: (0..random.random_range(1..4)).map(|_| truth(random)).collect(),
        }
    }

    fn inserts(&self) -> String {
        let show = |ok: &Option<bool>| ok.map_or("null".to_owned(), |it| it.to_string());
        let numbered = |table: &str, all: &[Option<bool>]| -> Vec<String> {
            let rows = all.iter().enumerate();
            rows.map(|(id, ok)| format!("{table} VALUES ({id}, {})", show(ok))).collect()
        };
        let mut rows = [numbered("payee", &self.payees), numbered("flag", &self.flags)].concat();
        for Bill { id, payee, ok } in &self.bills {
            rows.push(format!("bill VALUES ({id}, {payee}, {})", show(ok)));
        }
        for (id, (bill, ok)) in self.lines.iter().enumerate() {
            rows.push(format!("line VALUES ({id}, {bill}, {})", show(ok)));
        }
        rows.extend(self.settled.iter().map(|id| format!("settled VALUES ({id})")));
        rows.extend(self.receipts.iter().map(|id| format!("receipt VALUES ({id})")));
        rows.iter().map(|row| format!("INSERT INTO {row};")).collect()
    }

    fn lines_of(&self, bill: &Bill, only_ok: bool) -> usize {
        let counts = |(id, ok): &&(_, _)| *id == bill.id && (!only_ok || *ok == Some(true));
        self.lines.iter().filter(counts).count()
    }
}

/// An item of `FROM` or a condition that does not depend on the call.
struct Part {
    /// Written after a comma or `JOIN`, unless it is a whole `LEFT JOIN`.
    from: &'static str,
    conditions: &'static [&'static str],
    partners: fn(&Tables, &Bill) -> usize,
}

const fn part(
    from: &'static str,
    conditions: &'static [&'static str],
    partners: fn(&Tables, &Bill) -> usize,
) -> Part {
    Part { from, conditions, partners }
}

fn is_cleared(tables: &Tables, bill: &Bill) -> usize {
    (tables.payees[bill.payee] == Some(true)).into()
}

fn is_unsettled(tables: &Tables, bill: &Bill) -> usize {
    (!tables.settled.contains(&bill.id)).into()
}

fn flags(tables: &Tables, _: &Bill) -> usize {
    tables.flags.iter().filter(|ok| **ok == Some(true)).count()
}

const PARTS: &[Part] = &[
    part("", &["b.ok"], |_, bill| (bill.ok == Some(true)).into()),
    part("", &["b.id % 3 <> 1"], |_, bill| (bill.id % 3 != 1).into()),
    part("", &["b.id + random() > 2"], |_, bill| (bill.id >= 2).into()),
    part("", &["cleared(b.payee)"], is_cleared),
    part("", &["looked_up(b.payee)"], is_cleared),
    part("", &["(SELECT ok FROM payee WHERE id = b.payee)"], is_cleared),
    part("", &["b.payee IN (SELECT id FROM payee WHERE ok)"], is_cleared),
    part("", &["NOT EXISTS (SELECT FROM settled WHERE id = b.id)"], is_unsettled),
    part("", &["b.id NOT IN (SELECT id FROM settled)"], is_unsettled),
    part("", &["EXISTS (SELECT FROM line WHERE bill = b.id AND ok)"], |tables, bill| {
        tables.lines_of(bill, true).min(1)
    }),
    part("", &["EXISTS (SELECT FROM flag WHERE ok)"], |tables, bill| flags(tables, bill).min(1)),
    part("line l", &["l.bill = b.id"], |tables, bill| tables.lines_of(bill, false)),
    part("line m", &["m.bill = b.id", "m.ok"], |tables, bill| tables.lines_of(bill, true)),
    part("payee y", &["y.id = b.payee", "y.ok"], is_cleared),
    part("payee z", &["z.id >= b.payee"], |_, bill| PAYEES - bill.payee),
    part("flag f", &["f.ok"], flags),
    part("generate_series(1, b.payee) g", &[], |_, bill| bill.payee),
    part("LATERAL (SELECT FROM line WHERE bill = b.id LIMIT 2) few", &[], |tables, bill| {
        tables.lines_of(bill, false).min(2)
    }),
    part("(SELECT bill FROM line GROUP BY bill) k", &["k.bill = b.id"], |tables, bill| {
        tables.lines_of(bill, false).min(1)
    }),
    part("LEFT JOIN settled s ON s.id = b.id", &["s.id IS NULL"], is_unsettled),
    part("LEFT JOIN line n ON n.bill = b.id", &[], |tables, bill| {
        tables.lines_of(bill, false).max(1)
    }),
];

/// Ways to read every bill once.
const BILLS: &[&str] = &[
    "bill",
    "bill",
    "inlined",
    "stored",
    "(SELECT id + 0 AS id, payee, ok FROM bill)",
    "(SELECT * FROM bill WHERE id % 2 = 0 UNION ALL SELECT * FROM bill WHERE id % 2 = 1)",
    "(SELECT DISTINCT * FROM bill)",
    "(SELECT * FROM bill ORDER BY -id LIMIT 1000)",
    "(SELECT * FROM bill FOR UPDATE)",
];

/// Where the call stands. `{}` in `bills` is one of [`BILLS`].
struct Place {
    name: &'static str,
    bills: &'static str,
    from: &'static str,
    condition: &'static str,
    /// The call's value, if other conditions can read it.
    result: &'static str,
    /// Whether it may be refused even if no other volatile function guards it.
    may_fail: bool,
}

const PLAIN: Place =
    Place { name: "", bills: "{}", from: "", condition: "", result: "", may_fail: false };
const PLACES: &[Place] = &[
    Place { name: "select list", ..PLAIN },
    Place { name: "condition", condition: "pay(b.payee) >= 0", ..PLAIN },
    Place { name: "scalar subquery", condition: "(SELECT pay(b.payee)) >= 0", ..PLAIN },
    Place { name: "EXISTS", condition: "EXISTS (SELECT FROM pay(b.payee))", ..PLAIN },
    Place { name: "function in FROM", from: "pay(b.payee) p", result: "p", ..PLAIN },
    Place { name: "lateral", from: "LATERAL (SELECT pay(b.payee) p) q", result: "p", ..PLAIN },
    Place { name: "left join", from: "LEFT JOIN pay(b.payee) p ON true", result: "p", ..PLAIN },
    Place {
        name: "subquery's output",
        bills: "(SELECT *, pay(payee) p FROM {} i)",
        result: "p",
        ..PLAIN
    },
    Place {
        name: "subquery's condition",
        bills: "(SELECT * FROM {} i WHERE pay(payee) >= 0)",
        ..PLAIN
    },
    Place {
        name: "batch",
        bills: "(SELECT *, pay(payee) p FROM {} i ORDER BY id LIMIT 3)",
        result: "p",
        ..PLAIN
    },
    Place {
        name: "beneath DISTINCT",
        bills: "(SELECT DISTINCT *, pay(payee) p FROM {} i)",
        result: "p",
        may_fail: true,
        ..PLAIN
    },
    Place {
        name: "beneath UNION ALL",
        bills: "(SELECT *, pay(payee) p FROM {} i UNION ALL SELECT *, 0 FROM bill WHERE id < 0)",
        result: "p",
        may_fail: true,
        ..PLAIN
    },
    Place {
        name: "subquery inside EXISTS",
        condition: "EXISTS (SELECT FROM (SELECT id, pay(payee) FROM bill) q WHERE q.id = b.id)",
        ..PLAIN
    },
];

struct Case {
    sql: String,
    place: &'static Place,
    may_fail: bool,
    /// The rows that it returns or writes.
    rows: usize,
    /// The calls' arguments, in order of size.
    calls: Vec<usize>,
}

/// `FROM` with each condition in `ON` or left for `WHERE`, which is what remains of `conditions`.
fn from_list(
    random: &mut StdRng,
    mut sql: String,
    mut items: Vec<(&'static str, &[&'static str])>,
    conditions: &mut Vec<String>,
) -> String {
    items.shuffle(random);
    // An item after a comma would hide the bills from a later `ON`.
    let mut commas = String::new();
    for (item, own) in items {
        let (on, rest) = own.split_at(random.random_range(0..=own.len()));
        if item.starts_with("LEFT") {
            sql += &format!(" {item}");
        } else if !item.is_empty() && random.random() {
            let on = [on, &["true"]].concat().join(" AND ");
            sql += &format!(" JOIN {item} ON {on}");
            conditions.extend(rest.iter().map(|it| it.to_string()));
            continue;
        } else if !item.is_empty() {
            commas += &format!(", {item}");
        }
        conditions.extend(own.iter().map(|it| it.to_string()));
    }
    conditions.shuffle(random);
    sql + &commas
}

fn random_case(random: &mut StdRng, tables: &Tables) -> Case {
    let place = PLACES.choose(random).unwrap();
    let count = random.random_range(0..5);
    let parts: Vec<_> = PARTS.choose_multiple(random, count).collect();
    let mut items: Vec<_> = parts.iter().map(|it| (it.from, it.conditions)).collect();
    items.push((place.from, &[]));
    let mut conditions = vec!["true".to_owned()];
    conditions.extend((!place.condition.is_empty()).then(|| place.condition.to_owned()));
    // These depend on the call, and so spare no bill from it.
    let finds_receipt = !place.result.is_empty() && random.random_ratio(1, 3);
    if finds_receipt {
        items.push(("receipt r", &[]));
        conditions.push(format!("r.id = {}", place.result));
    }
    let verb = *["SELECT", "SELECT", "UPDATE", "DELETE"].choose(random).unwrap();
    if verb != "SELECT" {
        conditions.push("target.id = b.id".to_owned());
    }
    let bills = place.bills.replace("{}", BILLS.choose(random).unwrap());
    let from = from_list(random, format!("{bills} b"), items, &mut conditions);
    let rest = format!("{from} WHERE {}", conditions.join(" AND "));
    let is_output = place.name == "select list";
    let output = if is_output { "pay(b.payee)" } else { "b.id" };
    let limit = (is_output && verb == "SELECT" && random.random()).then_some(BATCH);
    let statement = match (verb, limit) {
        ("SELECT", None) => format!("SELECT {output} FROM {rest}"),
        ("SELECT", Some(limit)) => {
            format!("SELECT {output} FROM {rest} ORDER BY b.id LIMIT {limit}")
        }
        ("UPDATE", _) => format!("UPDATE bill target SET payee = {output} FROM {rest}"),
        _ => format!("DELETE FROM bill target USING {rest} RETURNING {output}"),
    };
    let with = "WITH inlined AS (TABLE bill), stored AS MATERIALIZED (TABLE bill)";

    let is_batch = place.name == "batch";
    let (mut rows, mut calls) = (0, Vec::new());
    for bill in tables.bills.iter().take(if is_batch { BATCH } else { usize::MAX }) {
        let joined: usize = parts.iter().map(|it| (it.partners)(tables, bill)).product();
        let joined = if verb == "SELECT" { joined } else { joined.min(1) };
        let times = if is_output { joined } else { usize::from(is_batch || joined > 0) };
        calls.extend(std::iter::repeat_n(bill.payee, times));
        rows += if finds_receipt && !tables.receipts.contains(&bill.payee) { 0 } else { joined };
    }
    calls.truncate(limit.unwrap_or(usize::MAX));
    calls.sort_unstable();
    // Of two volatile conditions, only the later is sure that the other has passed.
    let is_condition = !place.condition.is_empty() || place.name == "subquery's condition";
    let may_fail = place.may_fail || is_condition && rest.contains("looked_up");
    let rows = rows.min(limit.unwrap_or(usize::MAX));
    Case { sql: format!("{with} {statement}"), place, may_fail, rows, calls }
}

/// Its count of rows and its calls, or `None` if it is refused. It is rolled back if it succeeds.
async fn run(client: &Client, sql: &str) -> Option<(usize, Vec<usize>)> {
    let script = format!("BEGIN; {sql}; SELECT payee FROM sent ORDER BY 1; ROLLBACK");
    let replies = match client.simple_query(&script).await {
        Ok(replies) => replies,
        Err(error) => {
            let error = error.as_db_error().unwrap();
            let is_refusal = error.code().code() == "0A000" && error.message().contains("write");
            assert!(is_refusal, "{sql}: {error}");
            client.batch_execute("COMMIT").await.unwrap();
            assert!(client.query("TABLE sent", &[]).await.unwrap().is_empty(), "{sql}");
            return None;
        }
    };
    let (mut counts, mut calls) = (Vec::new(), Vec::new());
    for reply in replies {
        match reply {
            SimpleQueryMessage::CommandComplete(count) => counts.push(count as usize),
            SimpleQueryMessage::Row(row) if counts.len() == 2 => {
                calls.push(row.get(0).unwrap().parse().unwrap())
            }
            _ => {}
        }
    }
    Some((counts[1], calls))
}

/// `LEDGERLINE_CALL_SEEDS` asks for a longer run. With `--nocapture` it prints the share refused.
#[tokio::test]
async fn a_function_writes_once_for_each_row_that_passes_or_not_at_all() {
    let seeds = std::env::var("LEDGERLINE_CALL_SEEDS").map_or(40, |it| it.parse().unwrap());
    let mut tally = BTreeMap::<_, (usize, usize)>::new();
    for seed in 0..seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let (node, tables) = (Node::writer(), Tables::random(random));
        let client = node.client().await;
        client.batch_execute(&format!("{SCHEMA}; {}", tables.inserts())).await.unwrap();
        if random.random() {
            client
                .batch_execute("CREATE INDEX ON line (bill); CREATE INDEX ON settled (id)")
                .await
                .unwrap();
        }
        for _ in 0..100 {
            let Case { sql, place, may_fail, rows, calls } = random_case(random, &tables);
            let (all, refused) = tally.entry(place.name).or_default();
            *all += 1;
            match run(&client, &sql).await {
                // A batch is paid whole, unless the statement has no need to read it.
                Some((0, made)) if place.name == "batch" && rows == 0 && made.is_empty() => {}
                Some(outcome) => assert_eq!(outcome, (rows, calls), "seed {seed}: {sql}"),
                None => {
                    assert!(may_fail, "seed {seed} was refused: {sql}");
                    *refused += 1;
                }
            }
        }
    }
    for (place, (all, refused)) in tally {
        println!("{place}: {refused} of {all} refused");
    }
}
