//! A restore to a moment has all that any client had been told by then, and nothing sent later.
//! That it is whole, and a prefix of the one history, is checked as for any other read.

use super::transfers::Ledger;
use super::verdict::seconds;
use super::{Anomaly, Record, Verdict};
use crate::history::{FinalState, Outcome, Restored, Step};

pub(super) fn check(record: &Record, end: &FinalState, ledger: &Ledger, verdict: &mut Verdict) {
    for restored in &record.restores {
        *verdict.counts.entry("restores".into()).or_default() += 1;
        let moment = seconds(restored.snapshot.call.sent);
        if let Some(why) = wrong_transfer(restored, ledger).or(wrong_list(restored, record, end)) {
            verdict.report(Anomaly::WrongRestore, format_args!("to {moment} s: {why}"));
        }
    }
}

fn wrong_transfer(restored: &Restored, ledger: &Ledger) -> Option<String> {
    let moment = restored.snapshot.call.sent;
    let mut rows = restored.transfers.clone();
    rows.sort_unstable();
    let mut rows = rows.into_iter().peekable();
    for (payer, transfers) in ledger.payers.iter().enumerate() {
        let mut latest = 0;
        for (at, made) in transfers.iter().enumerate() {
            let call = made.by.call;
            let is_there = rows.next_if_eq(&(made.by.transfer, call.id)).is_some();
            let follows_on = at == 0 || latest == transfers[at - 1].by.call.id;
            if is_there && (call.sent > moment || !follows_on) {
                return Some(format!("it has {call}"));
            } else if !is_there && made.shown < moment {
                return Some(format!("it lacks {call}, shown at {} s", seconds(made.shown)));
            }
            latest = if is_there { call.id } else { latest };
        }
        if restored.snapshot.latest.get(payer) != Some(&latest) {
            return Some(format!("payer {payer}'s row and its transfers disagree"));
        }
    }
    rows.next().map(|(transfer, id)| format!("it has {transfer} by call {id}, which was not made"))
}

fn wrong_list(restored: &Restored, record: &Record, end: &FinalState) -> Option<String> {
    let moment = restored.snapshot.call.sent;
    let is_prefix = |key, items| end.lists.get(key).is_some_and(|all| all.starts_with(items));
    if let Some((key, items)) = restored.lists.iter().find(|(key, items)| !is_prefix(key, items)) {
        return Some(format!("list {key} is {items:?}, which it never was"));
    }
    record.lists.iter().find_map(|transaction| {
        let present = transaction.steps.iter().filter_map(|step| match step {
            Step::Append { key, item } => {
                Some(restored.lists.get(key).is_some_and(|items| items.contains(item)))
            }
            Step::Read { .. } => None,
        });
        let (any, all) = present.fold((false, true), |(any, all), it| (any | it, all & it));
        let call = transaction.call;
        let is_due = matches!(transaction.outcome, Outcome::Committed) && call.done < moment;
        match (any, all) {
            (true, false) => Some(format!("it has part of {call}")),
            (true, true) if call.sent > moment => Some(format!("it has {call}")),
            (false, false) if is_due => Some(format!("it lacks {call}")),
            _ => None,
        }
    })
}
