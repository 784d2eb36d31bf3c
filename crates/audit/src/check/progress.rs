//! A database that refuses everything breaks no other promise, so enough has to have happened.

use std::collections::BTreeSet;

use super::verdict::seconds;
use super::{Anomaly, Record, Verdict};
use crate::history::{Attempt, Level, Micros, Outcome, SECOND, Snapshot};

const FEWEST_OF_EACH_KIND: usize = 20;
/// Of the record's seconds, the share that must have seen a commit.
const LEAST_BUSY_PERCENT: usize = 25;
/// The slowest failover should take 3 s. The rest is for a machine that runs a whole cluster.
const LONGEST_STALL: Micros = 10 * SECOND;

pub(super) fn check(record: &Record, verdict: &mut Verdict) {
    let committed = |outcome: &Outcome| matches!(outcome, Outcome::Committed);
    let acknowledged: Vec<&Attempt> =
        record.attempts.iter().copied().filter(|it| committed(&it.outcome)).collect();
    let reads =
        |wanted: fn(&Snapshot) -> bool| record.snapshots.iter().filter(|it| wanted(it)).count();
    let duplicates = record.attempts.iter().filter(|it| matches!(it.outcome, Outcome::Duplicate));
    let epochs: BTreeSet<_> = acknowledged.iter().filter_map(|it| it.epoch).collect();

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

    let Some(end) = record.end else {
        let why = format_args!("the record has no final state, so nothing could be checked");
        return verdict.report(Anomaly::TooLittleProgress, why);
    };
    let began = record.attempts.iter().map(|it| it.call.sent).min().unwrap_or(0);
    let mut times: Vec<Micros> = acknowledged.iter().map(|it| it.call.done).collect();
    let busy = times.iter().map(|time| time / SECOND).collect::<BTreeSet<_>>().len();
    let seconds = (end.stopped.saturating_sub(began) / SECOND) as usize;
    if busy * 100 < seconds * LEAST_BUSY_PERCENT {
        let why = format_args!("commits in only {busy} of {seconds} seconds");
        verdict.report(Anomaly::TooLittleProgress, why);
    }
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

/// Only a lost quorum may stop the commits.
fn check_stalls(record: &Record, acknowledged: &[&Attempt], verdict: &mut Verdict) {
    let times: BTreeSet<Micros> = acknowledged.iter().map(|it| it.call.done).collect();
    let mut longest = 0;
    for &(from, until) in record.quorums_kept.iter().filter(|(from, until)| from < until) {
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
