//! A database that refuses everything breaks no other promise, so enough has to have happened.

use std::collections::BTreeSet;

use super::verdict::seconds;
use super::{Anomaly, LONGEST_WAIT_BESIDE_A_NEIGHBOUR, Record, Verdict};
use crate::history::{Attempt, Call, Level, Micros, Outcome, SECOND, Snapshot};

const FEWEST_OF_EACH_KIND: usize = 20;
/// At least this share of the record's seconds must have seen a commit.
const LEAST_BUSY_PERCENT: usize = 25;
/// The slowest failover should take 3 s. The rest is for a machine that runs a whole cluster.
const LONGEST_STALL: Micros = 10 * SECOND;
/// The class of SQLSTATEs for overload and for lack of memory.
const INSUFFICIENT_RESOURCES: &str = "53";

pub(super) fn check(record: &Record, verdict: &mut Verdict) {
    let committed = |outcome: &Outcome| matches!(outcome, Outcome::Committed);
    let acknowledged: Vec<&Attempt> =
        record.attempts.iter().copied().filter(|it| committed(&it.outcome)).collect();
    let reads =
        |wanted: fn(&Snapshot) -> bool| record.snapshots.iter().filter(|it| wanted(it)).count();
    let duplicates = record.attempts.iter().filter(|it| matches!(it.outcome, Outcome::Duplicate));
    let epochs: BTreeSet<_> = acknowledged.iter().filter_map(|it| it.epoch).collect();

    // Each kind of call must have been made often enough for its checks to mean something.
    let mut required = vec![
        ("transfers acknowledged".to_owned(), acknowledged.len()),
        ("transfers found to be duplicates".to_owned(), duplicates.count()),
        ("snapshots".to_owned(), record.snapshots.len()),
        ("snapshots on a writer".to_owned(), reads(|it| it.writer)),
    ];
    required.extend(Level::ALL.map(|level| {
        let lists = record.lists.iter().filter(|it| it.level == level && committed(&it.outcome));
        (format!("list transactions at {}", level.sql()), lists.count())
    }));
    let hosts: BTreeSet<_> = record.attempts.iter().map(|it| it.call.node).collect();
    required.extend(hosts.into_iter().map(|host| {
        let answered = record.snapshots.iter().filter(|it| it.call.node == host);
        (format!("snapshots on host {host:2}"), answered.count())
    }));
    if !epochs.is_empty() {
        required.push(("snapshots after a hand-off".to_owned(), reads(|it| it.follows.is_some())));
    }
    for (what, count) in required {
        if count < FEWEST_OF_EACH_KIND {
            verdict.report(Anomaly::TooLittleProgress, format_args!("only {count} {what}"));
        }
        verdict.counts.insert(what, count as u64);
    }

    check_stalls(record, &acknowledged, verdict);
    check_neighbours(record, verdict);

    let Some(end) = record.end else {
        let why = format_args!("the record has no final state, so nothing could be checked");
        return verdict.report(Anomaly::TooLittleProgress, why);
    };
    // Commits must be spread over enough of the run.
    let began = record.attempts.iter().map(|it| it.call.sent).min().unwrap_or(0);
    let mut times: Vec<Micros> = acknowledged.iter().map(|it| it.call.done).collect();
    let busy = times.iter().map(|time| time / SECOND).collect::<BTreeSet<_>>().len();
    let seconds = (end.stopped.saturating_sub(began) / SECOND) as usize;
    if busy * 100 < seconds * LEAST_BUSY_PERCENT {
        let why = format_args!("commits in only {busy} of {seconds} seconds");
        verdict.report(Anomaly::TooLittleProgress, why);
    }
    // Add some figures for the reader, which decide nothing.
    times.retain(|&time| time < end.stopped);
    times.push(end.stopped);
    times.sort_unstable();
    let stall = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
    let unanswered = record.attempts.iter().filter(|it| matches!(it.outcome, Outcome::Silence));
    for (what, count) in [
        ("epochs with commits", epochs.len() as u64),
        ("ms without a commit, at most", stall / 1000),
        ("seconds", seconds as u64),
        ("transfers unanswered", unanswered.count() as u64),
    ] {
        verdict.counts.insert(what.to_owned(), count);
    }
}

/// Checks that commits never stalled for long while there was a quorum. Only a lost quorum may stop
/// them.
fn check_stalls(record: &Record, acknowledged: &[&Attempt], verdict: &mut Verdict) {
    let times: BTreeSet<Micros> = acknowledged.iter().map(|it| it.call.done).collect();
    let mut longest = 0;
    let periods = record.quorums_kept.iter().chain(&record.neighbours);
    for &(from, until) in periods.filter(|(from, until)| from < until) {
        let mut last = from;
        for &time in times.range(from..until).chain([&until]) {
            if time - last > LONGEST_STALL {
                let why = format_args!("no commit from {} s to {} s", seconds(last), seconds(time));
                verdict.report(Anomaly::LongStall, why);
            }
            (longest, last) = (longest.max(time - last), time);
        }
    }
    verdict.counts.insert("ms without a commit beside a quorum".to_owned(), longest / 1000);
}

/// Checks that no call suffered from another client's work. Each call is judged by itself, since a
/// statement that blocks one event loop stops only the connections on that loop, and the others'
/// commits would hide it.
fn check_neighbours(record: &Record, verdict: &mut Verdict) {
    let mut longest = None;
    for &(from, until) in &record.neighbours {
        let is_during = |call: &Call| (from..until).contains(&call.sent);
        let transfers = || record.attempts.iter().filter(|it| is_during(&it.call));
        let reads = record.snapshots.iter().map(|it| it.call).filter(is_during);
        for call in transfers().map(|it| it.call).chain(reads) {
            let wait = call.done.min(until) - call.sent;
            if wait > LONGEST_WAIT_BESIDE_A_NEIGHBOUR {
                verdict.report(Anomaly::HurtByNeighbour, format_args!("{call} was held up"));
            }
            longest = longest.max(Some(wait));
        }
        for Attempt { call, outcome, .. } in transfers().filter(|it| it.call.done < until) {
            if let Outcome::Error(error) = outcome
                && error.code.starts_with(INSUFFICIENT_RESOURCES)
            {
                verdict.report(Anomaly::HurtByNeighbour, format_args!("{call} got {error}"));
            }
        }
        let epochs: BTreeSet<_> =
            transfers().filter(|it| it.call.done < until).filter_map(|it| it.epoch).collect();
        if epochs.len() > 1 {
            let (from, until) = (seconds(from), seconds(until));
            let why = format_args!("epochs {epochs:?} had writers from {from} s to {until} s");
            verdict.report(Anomaly::HurtByNeighbour, why);
        }
    }
    if let Some(longest) = longest {
        verdict.counts.insert("ms for a call beside a neighbour, at most".into(), longest / 1000);
    }
}
