//! List transactions against the lists' final contents, and the dependencies that follow from them.
//! The method is Kingsbury and Alvaro's ("Elle", VLDB 2020), on Adya's definitions.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::cycles::{Dependency, Graph};
use super::{Anomaly, Verdict, check_outcome, may_have_committed};
use crate::history::{Level, ListTransaction, Outcome, Step};

type Lists = BTreeMap<u64, Vec<u64>>;

pub(super) fn check(transactions: &[&ListTransaction], lists: &Lists, verdict: &mut Verdict) {
    let mut authors = HashMap::new();
    for (author, transaction) in transactions.iter().enumerate() {
        authors.extend(appends(transaction).map(|append| (append, author)));
    }
    let (mut graph, mut present) = (Graph::new(transactions.len()), HashSet::new());
    for (&key, items) in lists {
        let mut previous = None;
        for &item in items {
            let Some(&author) = authors.get(&(key, item)) else {
                verdict.report(Anomaly::Invented, format_args!("item {item} of list {key}"));
                continue;
            };
            if !present.insert((key, item)) {
                verdict.report(Anomaly::DoubledCommit, format_args!("item {item} of list {key}"));
            }
            if let Some(previous) = previous.replace(author) {
                graph.add(previous, Dependency::Overwrites, author);
            }
        }
    }

    for (reader, transaction) in transactions.iter().enumerate() {
        let ListTransaction { call, outcome, .. } = transaction;
        let (kept, lost): (Vec<_>, Vec<_>) =
            appends(transaction).partition(|it| present.contains(it));
        if !kept.is_empty() && !lost.is_empty() {
            verdict.report(Anomaly::PartialTransaction, format_args!("{call} lacks {lost:?}"));
        } else if !kept.is_empty() || !lost.is_empty() {
            check_outcome(*call, outcome, lost.is_empty(), verdict);
        }
        // What a failed transaction read must have been committed, but need fit no serial order.
        let committed = !kept.is_empty() || matches!(outcome, Outcome::Committed);
        for Read { key, seen, is_locked } in reads_of_others(transaction, verdict) {
            // An early result binds nobody until its transaction has committed, or its end is answered.
            // Even so, it may show only appends whose commits were asked for and not refused.
            let was_ordered = |item: &u64| {
                let author = authors.get(&(key, *item));
                author.is_some_and(|&author| may_have_committed(&transactions[author].outcome))
            };
            if is_locked && transaction.unconfirmed && !committed && seen.iter().all(was_ordered) {
                continue;
            }
            let list = lists.get(&key).map_or(&[][..], Vec::as_slice);
            if !list.starts_with(seen) {
                let why =
                    format_args!("{call} read {seen:?} in list {key}, which ends as {list:?}");
                verdict.report(Anomaly::ShownThenLost, why);
                continue;
            }
            let author = |item: Option<&u64>| authors.get(&(key, *item?)).copied();
            let (last, next) = (author(seen.last()), author(list.get(seen.len())));
            if last.is_some() && last == next {
                let why = format_args!("{call} read list {key} between two appends of one commit");
                verdict.report(Anomaly::PartialTransaction, why);
            }
            if committed {
                last.inspect(|&writer| graph.add(writer, Dependency::Reads, reader));
                next.inspect(|&writer| graph.add(reader, Dependency::Misses, writer));
            }
        }
    }

    for level in Level::ALL {
        if let Some(cycle) = graph.forbidden_cycle(level, |at| transactions[at].level == level) {
            let calls: Vec<_> = cycle.iter().map(|&at| transactions[at].call.to_string()).collect();
            let why = format_args!("at {}: {}", level.sql(), calls.join(" before "));
            verdict.report(Anomaly::IsolationCycle, why);
        }
    }
}

fn appends(transaction: &ListTransaction) -> impl Iterator<Item = (u64, u64)> {
    transaction.steps.iter().filter_map(|step| match *step {
        Step::Append { key, item } => Some((key, item)),
        Step::Read { .. } => None,
    })
}

/// What a transaction saw of one list, less its own appends.
struct Read<'a> {
    key: u64,
    seen: &'a [u64],
    /// Whether it had appended to the list, and so locked it.
    is_locked: bool,
}

/// Returns what the transaction read of other transactions' appends, and checks that each read ends
/// with its own.
fn reads_of_others<'a>(transaction: &'a ListTransaction, verdict: &mut Verdict) -> Vec<Read<'a>> {
    let (mut own, mut reads) = (HashMap::<u64, Vec<u64>>::new(), Vec::<Read<'_>>::new());
    for step in &transaction.steps {
        let (key, items) = match step {
            Step::Append { key, item } => {
                own.entry(*key).or_default().push(*item);
                continue;
            }
            Step::Read { key, items } => (*key, items),
        };
        let before = reads.iter().rfind(|read| read.key == key).map(|read| read.seen);
        let steady = |seen: &&[u64]| match (before, transaction.level) {
            (None, _) => true,
            (Some(before), Level::ReadCommitted) => seen.starts_with(before),
            (Some(before), _) => *seen == before,
        };
        match items.strip_suffix(&own.entry(key).or_default()[..]).filter(steady) {
            Some(seen) => reads.push(Read { key, seen, is_locked: !own[&key].is_empty() }),
            None => {
                let ListTransaction { call, steps, .. } = transaction;
                verdict.report(Anomaly::UnstableRead, format_args!("{call}: {steps:?}"));
            }
        }
    }
    reads
}
