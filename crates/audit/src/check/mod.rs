//! `ledgerline audit check`: holds a record against the promises. It knows nothing of how they are
//! kept. The final state says what took effect, and every reply must fit that.

mod cycles;
mod lists;
mod progress;
mod purses;
mod restores;
mod snapshots;
#[cfg(test)]
mod tests;
mod transfers;
mod verdict;

pub use verdict::{Anomaly, Verdict};

use crate::history::{
    Attempt, Call, Event, FinalState, ListTransaction, Micros, Outcome, PointRead, Restored,
    SECOND, Snapshot,
};
use verdict::seconds;

/// P4's bound, with no allowance added.
pub const STALENESS_LIMIT: Micros = SECOND;
/// A neighbour should cost other clients milliseconds. The rest is for a machine that runs a whole
/// cluster; `scripts/benchmark.py` measures the real cost.
pub const LONGEST_WAIT_BESIDE_A_NEIGHBOUR: Micros = 5 * SECOND;
/// The SQLSTATEs that say "this may have committed". Any other error says that it did not.
const OUTCOME_UNKNOWN: [&str; 2] = ["08007", "40003"];

/// A record's events, by kind.
#[derive(Default)]
struct Record<'a> {
    payers: usize,
    attempts: Vec<&'a Attempt>,
    snapshots: Vec<&'a Snapshot>,
    point_reads: Vec<&'a PointRead>,
    lists: Vec<&'a ListTransaction>,
    blackouts: Vec<(Micros, Micros)>,
    quorums_kept: Vec<(Micros, Micros)>,
    neighbours: Vec<(Micros, Micros)>,
    restores: Vec<&'a Restored>,
    end: Option<&'a FinalState>,
}

pub fn check(events: &[Event]) -> Verdict {
    let (mut record, mut verdict) = (Record::default(), Verdict::default());
    for event in events {
        match event {
            Event::Start { payers, .. } => record.payers = *payers,
            Event::Attempt(attempt) => record.attempts.push(attempt),
            Event::Snapshot(snapshot) => record.snapshots.push(snapshot),
            Event::PointRead(point_read) => record.point_reads.push(point_read),
            Event::LedgerWrong { why } => {
                verdict.report(Anomaly::LedgerWrong, format_args!("{why}"))
            }
            Event::Lists(transaction) => record.lists.push(transaction),
            Event::Blackout { from, until } => record.blackouts.push((*from, *until)),
            Event::QuorumKept { from, until } => record.quorums_kept.push((*from, *until)),
            Event::Neighbour { from, until } => record.neighbours.push((*from, *until)),
            Event::End(state) => record.end = Some(state),
            Event::Restored(restored) => record.restores.push(restored),
            Event::RestoreFailed { why } => {
                verdict.report(Anomaly::WrongRestore, format_args!("{why}"));
            }
            Event::Crash { at, node } => {
                verdict.report(Anomaly::Crash, format_args!("{node}, by {} s", seconds(*at)));
            }
            Event::Stuck { at, why } => {
                verdict
                    .report(Anomaly::TooLittleProgress, format_args!("{} s: {why}", seconds(*at)));
            }
            Event::Purses { call, purses } => purses::check(*call, purses, &mut verdict),
            Event::Spending { outcome: Outcome::Committed, .. } => {
                *verdict.counts.entry("spendings committed".into()).or_default() += 1;
            }
            Event::Refusal { .. } | Event::Fault { .. } | Event::Spending { .. } => {}
        }
        if let Event::Refusal { call, error }
        | Event::Attempt(Attempt { call, outcome: Outcome::Error(error), .. })
        | Event::Spending { call, outcome: Outcome::Error(error) }
        | Event::Lists(ListTransaction { call, outcome: Outcome::Error(error), .. }) = event
        {
            *verdict.counts.entry(format!("errors {}", error.code)).or_default() += 1;
            if !error.is_transient() {
                verdict.report(Anomaly::UnexpectedError, format_args!("{call} got {error}"));
            }
        }
    }
    progress::check(&record, &mut verdict);
    if let Some(end) = record.end {
        record.snapshots.push(&end.snapshot);
        let mut made = transfers::check(&record, end, &mut verdict);
        snapshots::check(&record, &mut made, &mut verdict);
        restores::check(&record, end, &made, &mut verdict);
        lists::check(&record.lists, &end.lists, &mut verdict);
    }
    verdict
}

/// Holds what the client was told against whether its writes are there in the end.
fn check_outcome(call: Call, outcome: &Outcome, took_effect: bool, verdict: &mut Verdict) {
    match outcome {
        Outcome::Committed if !took_effect => {
            verdict.report(Anomaly::LostCommit, format_args!("{call} was acknowledged"));
        }
        _ if took_effect && !may_have_committed(outcome) => {
            verdict.report(Anomaly::RefusedButCommitted, format_args!("{call}: {outcome:?}"));
        }
        _ => {}
    }
}

fn may_have_committed(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Committed | Outcome::Silence => true,
        Outcome::Error(error) => OUTCOME_UNKNOWN.contains(&&*error.code),
        Outcome::Abandoned | Outcome::Duplicate => false,
    }
}
