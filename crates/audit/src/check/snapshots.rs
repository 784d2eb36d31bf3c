//! Every read of the transfers, on any node, must be a whole, recent prefix of one history.

use std::collections::HashMap;

use super::transfers::{Ledger, Made};
use super::verdict::seconds;
use super::{Anomaly, Record, STALENESS_LIMIT, Verdict};
use crate::history::{ACCOUNTS, Call, CallId, Outcome, PointRead, Restored, Snapshot, Transfer};

/// How many of each payer's transfers are in.
type State = Vec<usize>;

pub(super) fn check(record: &Record, ledger: &mut Ledger, verdict: &mut Verdict) {
    let mut reads = Vec::new();
    for &snapshot in &record.snapshots {
        let Some(state) = state_of(snapshot, ledger, verdict) else { continue };
        for (payer, &number) in state.iter().enumerate() {
            ledger.show(Transfer { payer, number }, snapshot.call.done);
        }
        reads.push((snapshot, state));
    }
    for (snapshot, state) in &reads {
        check_whole(snapshot, state, ledger, verdict);
        check_recent_prefix(snapshot, state, ledger, verdict);
    }
    for &&PointRead { call, writer, payer, latest } in &record.point_reads {
        let Some(number) = number_of(call, payer, latest, ledger, verdict) else { continue };
        if let Some(missing) = ledger.payers.get(payer).and_then(|made| made.get(number)) {
            check_fresh(call, writer, missing, verdict);
        }
    }
    check_sessions(record, &reads, verdict);

    // A restore shows nobody anything, and belongs to no session.
    for Restored { snapshot, .. } in &record.restores {
        let Some(state) = state_of(snapshot, ledger, verdict) else { continue };
        check_whole(snapshot, &state, ledger, verdict);
        check_recent_prefix(snapshot, &state, ledger, verdict);
        reads.push((snapshot, state));
    }
    reads.sort_by_cached_key(|(_, state)| state.iter().sum::<usize>());
    for [(one, smaller), (other, larger)] in reads.array_windows() {
        if !includes(larger, smaller) {
            verdict
                .report(Anomaly::OrdersDisagree, format_args!("{} and {}", one.call, other.call));
        }
    }
}

fn includes(state: &State, other: &State) -> bool {
    state.iter().zip(other).all(|(ours, theirs)| ours >= theirs)
}

fn state_of(snapshot: &Snapshot, ledger: &Ledger, verdict: &mut Verdict) -> Option<State> {
    let call = snapshot.call;
    if snapshot.latest.len() != ledger.payers.len() {
        verdict.report(Anomaly::PartialTransaction, format_args!("{call} got wrong rows"));
        return None;
    }
    let number = |(payer, &id)| number_of(call, payer, id, ledger, verdict);
    snapshot.latest.iter().enumerate().map(number).collect()
}

/// How many transfers the payer has made, if `latest` made the last.
fn number_of(
    call: Call,
    payer: usize,
    latest: CallId,
    ledger: &Ledger,
    verdict: &mut Verdict,
) -> Option<usize> {
    match ledger.made_by.get(&latest) {
        Some(transfer) if transfer.payer == payer => Some(transfer.number),
        None if latest == 0 => Some(0),
        _ => {
            verdict
                .report(Anomaly::ShownThenLost, format_args!("{call} saw call {latest}'s write"));
            None
        }
    }
}

fn check_fresh(call: Call, writer: bool, missing: &Made, verdict: &mut Verdict) {
    let (anomaly, limit) = match writer {
        true => (Anomaly::StaleWriter, 0),
        false => (Anomaly::StaleReplica, STALENESS_LIMIT),
    };
    if missing.shown < call.sent.saturating_sub(limit) {
        let (lacks, shown) = (missing.by.call, seconds(missing.shown));
        verdict.report(anomaly, format_args!("{call} lacks {lacks}, shown at {shown} s"));
    }
}

/// Lists each payer's last transfer that `state` includes.
fn newest<'a>(state: &'a State, ledger: &'a Ledger) -> impl Iterator<Item = &'a Made<'a>> {
    ledger.payers.iter().zip(state).filter_map(|(made, &count)| made[..count].last())
}

fn check_whole(snapshot: &Snapshot, state: &State, ledger: &Ledger, verdict: &mut Verdict) {
    let Snapshot { call, balances, counted, .. } = snapshot;
    let sum = |account| newest(state, ledger).map(|made| made.balances[account]).sum();
    let expected: [i64; ACCOUNTS] = std::array::from_fn(sum);
    if *balances != expected {
        let why = format_args!("{call} saw balances {balances:?}; its transfers make {expected:?}");
        verdict.report(Anomaly::PartialTransaction, why);
    }
    if let Some((payer, rows)) = counted.filter(|(payer, rows)| state.get(*payer) != Some(rows)) {
        let why = format_args!("{call} counted {rows} transfers of payer {payer} in {state:?}");
        verdict.report(Anomaly::PartialTransaction, why);
    }
}

fn check_recent_prefix(snapshot: &Snapshot, state: &State, ledger: &Ledger, verdict: &mut Verdict) {
    let call = snapshot.call;
    let next = || ledger.payers.iter().zip(state).filter_map(|(made, &count)| made.get(count));
    let youngest = newest(state, ledger).map(|made| made.by).max_by_key(|it| it.call.sent);
    if let Some(early) = youngest.filter(|it| it.call.sent > call.done) {
        verdict.report(Anomaly::Invented, format_args!("{call} saw {}", early.call));
    }
    let Some(missing) = next().min_by_key(|made| made.shown) else { return };
    let (lacks, shown) = (missing.by.call, seconds(missing.shown));
    if let Some(later) = youngest.filter(|it| it.call.sent > missing.shown) {
        let why = format_args!("{call} saw {} without {lacks}, shown at {shown} s", later.call);
        verdict.report(Anomaly::NoPrefix, why);
    }
    if snapshot.repeats.is_none() {
        check_fresh(call, snapshot.writer, missing, verdict);
    }
    let epoch = newest(state, ledger).map(|made| made.epoch_at_least).max().unwrap_or(0);
    if let Some(late) = next().find(|made| made.epoch_at_most < epoch) {
        let why = format_args!("{call} saw epoch {epoch} before an older one's {}", late.by.call);
        verdict.report(Anomaly::DeposedWriter, why);
    }
}

/// A connection keeps what it has read and written, and so does one that was given its position.
fn check_sessions(record: &Record, reads: &[(&Snapshot, State)], verdict: &mut Verdict) {
    let mut calls: Vec<(Call, Option<&Snapshot>, State)> =
        reads.iter().map(|(it, state)| (it.call, Some(*it), state.clone())).collect();
    for attempt in &record.attempts {
        if matches!(attempt.outcome, Outcome::Committed | Outcome::Duplicate) {
            let Transfer { payer, number } = attempt.transfer;
            let only = |other| if other == payer { number } else { 0 };
            calls.push((attempt.call, None, (0..record.payers).map(only).collect()));
        }
    }
    calls.sort_by_key(|(call, ..)| (call.sent, call.id));
    let by_id: HashMap<_, _> = calls.iter().map(|(call, _, state)| (call.id, state)).collect();
    let mut connections = HashMap::<u64, State>::new();
    for (call, snapshot, state) in &calls {
        let known = connections.entry(call.connection).or_insert_with(|| state.clone());
        if let Some(Snapshot { follows, repeats, .. }) = snapshot {
            if !includes(state, known) {
                let why = format_args!("{call} saw {state:?} after {known:?}");
                verdict.report(Anomaly::WentBackwards, why);
            }
            let earlier = |id: &Option<CallId>| Some(((*id)?, *by_id.get(id.as_ref()?)?));
            if let Some((id, _)) = earlier(follows).filter(|(_, seen)| !includes(state, seen)) {
                verdict.report(Anomaly::HandOffIgnored, format_args!("{call}, after call {id}"));
            }
            if let Some((id, _)) = earlier(repeats).filter(|(_, seen)| state != *seen) {
                verdict.report(Anomaly::UnstableRead, format_args!("{call}, after call {id}"));
            }
        }
        known.iter_mut().zip(state).for_each(|(known, &seen)| *known = seen.max(*known));
    }
}
