//! At the end each index equals its table, and each constraint that the catalog claims is true.

use anyhow::Result;

use super::Violation;
use crate::action::{Action, COLUMNS, Effect, Predicate, Row, Table};
use crate::run::{Answer, Request, Runner};
use crate::schedule::{Command, Step};

/// Each of these is answered from one of the indexes that a schedule may build, if it exists.
const PROBES: [Predicate; 6] = [
    Predicate::KFrom(0),
    Predicate::UFrom(0),
    Predicate::RefFrom(0),
    Predicate::KOneAndUFrom(0),
    Predicate::SumFrom(0),
    Predicate::Overlaps(1, 2),
];

/// Reads both tables, and adds that to the run as its last request, for the other checks to judge.
pub async fn inspect(runner: &mut Runner, requests: &mut Vec<Request>) -> Result<Answer> {
    let read = |sql, effect| Action { label: 0, sql, effect, restricted: false, replayed: true };
    let mut actions = Vec::new();
    for table in Table::BOTH {
        let effect = Effect::Reads(table, Some(Predicate::All));
        actions.push(read(format!("select {COLUMNS} from {table}"), effect));
    }
    let mentions = |word| {
        let mut actions = requests.iter().flat_map(|request| request.step.command.actions());
        actions.any(|action| action.sql.contains(word))
    };
    if mentions(" add if not exists ") {
        actions.extend(Table::BOTH.map(|table| read(format!("table {table}"), Effect::Shows)));
    }
    if mentions(" log ") {
        let sql = "create table if not exists log (old text, new text); table log";
        actions.push(read(sql.into(), Effect::Shows));
    }
    if mentions(" b ") {
        actions.push(read("select id, n from b".into(), Effect::ShowsBalances));
    }
    let step = Step { session: 0, command: Command::Statements(actions) };
    let answer = runner.ask(&step.command.sql()).await?;
    let round = requests.iter().map(|request| request.answered + 1).max().unwrap_or(0);
    requests.push(Request { step, sent: round, answered: round, answer: answer.clone() });
    Ok(answer)
}

pub async fn check(runner: &mut Runner, ending: &Answer) -> Result<Option<Violation>> {
    if let Some(error) = &ending.error {
        return Ok(Some(Violation::new("table-unreadable", error.to_string())));
    }
    let parse =
        |rows: &[String]| rows.iter().map(|row| Row::parse(row)).collect::<Result<Vec<_>>>();
    let tables = [parse(&ending.results[0])?, parse(&ending.results[1])?];
    match check_indexes(runner, &ending.results, &tables).await? {
        None => check_constraints(runner, &tables).await,
        found => Ok(found),
    }
}

async fn check_indexes(
    runner: &mut Runner,
    texts: &[Vec<String>],
    tables: &[Vec<Row>; 2],
) -> Result<Option<Violation>> {
    let (mut queries, mut expected) = (Vec::new(), Vec::new());
    for table in Table::BOTH {
        for probe in PROBES {
            queries.push(format!("select {COLUMNS} from {table}{probe}"));
            let rows = texts[table as usize].iter().zip(&tables[table as usize]);
            let matching = rows.filter(|(_, row)| probe.matches(row));
            expected.push(matching.map(|(text, _)| text.clone()).collect::<Vec<_>>());
        }
        if runner.is_ledgerline {
            queries.push(format!("select * from ledgerline_verify('{table}'::regclass)"));
            expected.push(Vec::new());
        }
    }
    let answer = runner.ask(&queries.join("; ")).await?;
    if let Some(error) = answer.error {
        return Ok(Some(Violation::new("index-differs", error.to_string())));
    }
    let differing = (0..queries.len()).find(|&at| answer.results[at] != expected[at]);
    Ok(differing.map(|at| {
        let (wanted, got) = (&expected[at], &answer.results[at]);
        Violation::new("index-differs", format!("{wanted:?}, not {got:?}, from: {}", queries[at]))
    }))
}

/// Works out which constraints the rows would break, and asks whether any of those is in force.
async fn check_constraints(
    runner: &mut Runner,
    tables: &[Vec<Row>; 2],
) -> Result<Option<Violation>> {
    let index = |name: String| {
        format!("select 1 from pg_index where indexrelid = to_regclass('{name}') and indisvalid")
    };
    let constraint = |name: String| {
        format!("select 1 from pg_constraint where conname = '{name}' and convalidated")
    };
    let mut claims = Vec::new();
    for table in Table::BOTH {
        let rows = &tables[table as usize];
        if has_duplicate(rows.iter().map(|row| row.id)) {
            claims.push(index(format!("{table}_pkey")));
        }
        if has_duplicate(rows.iter().filter_map(|row| row.u)) {
            claims.extend([index(format!("{table}_u")), index(format!("{table}_unique"))]);
        }
        if has_duplicate(rows.iter().filter(|row| row.k == Some(1)).filter_map(|row| row.u)) {
            claims.push(index(format!("{table}_partial")));
        }
        if rows.iter().any(|row| row.k >= Some(2)) {
            claims.push(constraint(format!("{table}_check")));
        }
        if rows.iter().any(|row| row.u.is_none()) {
            claims.push(format!(
                "select 1 from pg_attribute \
                 where attrelid = '{table}'::regclass and attname = 'u' and attnotnull"
            ));
        }
    }
    let [parents, children] = tables;
    let mut references = children.iter().filter_map(|child| child.reference);
    if references.any(|id| !parents.iter().any(|parent| parent.id == id)) {
        claims.push(constraint("c_parent".into()));
    }
    if claims.is_empty() {
        return Ok(None);
    }
    let answer = runner.ask(&claims.join("; ")).await?;
    if let Some(error) = answer.error {
        return Ok(Some(Violation::new("catalog-unreadable", error.to_string())));
    }
    let broken = answer.results.iter().position(|rows| !rows.is_empty());
    Ok(broken.map(|at| Violation::new("constraint-false", format!("[] from: {}", claims[at]))))
}

fn has_duplicate(values: impl Iterator<Item = i32>) -> bool {
    let mut values: Vec<i32> = values.collect();
    values.sort_unstable();
    values.windows(2).any(|pair| pair[0] == pair[1])
}
