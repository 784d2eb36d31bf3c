//! What payers were told, against the transfers that are there in the end.

use std::collections::{BTreeMap, HashMap};

use super::{Anomaly, Record, Verdict, check_outcome};
use crate::history::{ACCOUNTS, Attempt, CallId, FinalState, Micros, Outcome, Transfer};

/// A transfer that is there in the end.
pub(super) struct Made<'a> {
    /// The attempt that took effect.
    pub by: &'a Attempt,
    /// When a reply first showed it, by which time it had to be durable.
    pub shown: Micros,
    /// What it and all the payer's earlier transfers add to each account.
    pub balances: [i64; ACCOUNTS],
    /// The highest epoch named by it or by the payer's earlier transfers.
    pub epoch_at_least: u64,
    /// The lowest epoch named by it or by the payer's later transfers.
    pub epoch_at_most: u64,
}

/// Each payer's transfers, in order, and which of them each call made.
pub(super) struct Ledger<'a> {
    pub payers: Vec<Vec<Made<'a>>>,
    pub made_by: HashMap<CallId, Transfer>,
}

pub(super) fn check<'a>(
    record: &Record<'a>,
    end: &FinalState,
    verdict: &mut Verdict,
) -> Ledger<'a> {
    let winners = winners(record, end, verdict);
    let mut ledger = Ledger::new(record.payers, &winners, verdict);
    // Compare what each attempt was told with the attempt that really made its transfer.
    for &Attempt { call, transfer, outcome, .. } in &record.attempts {
        let winner = winners.get(transfer);
        let took_effect = winner.is_some_and(|winner| winner.call.id == call.id);
        match (outcome, winner) {
            (Outcome::Committed, Some(winner))
                if !took_effect && matches!(winner.outcome, Outcome::Committed) =>
            {
                let why = format_args!("{transfer} was made by both {call} and {}", winner.call);
                verdict.report(Anomaly::DoubledCommit, why);
            }
            (Outcome::Duplicate, _) if winner.is_none_or(|it| it.call.sent > call.done) => {
                let why = format_args!("{call} was told that {transfer} had been made");
                verdict.report(Anomaly::ShownThenLost, why);
            }
            _ => {}
        }
        check_outcome(*call, outcome, took_effect, verdict);
        if matches!(outcome, Outcome::Committed | Outcome::Duplicate) {
            ledger.show(*transfer, call.done);
        }
        let within = |&(from, until): &(Micros, Micros)| from < call.sent && call.done < until;
        if matches!(outcome, Outcome::Committed) && record.blackouts.iter().any(within) {
            verdict.report(Anomaly::CommitWithoutQuorum, format_args!("{call}"));
        }
    }
    // In the final state, each payer's row must name the call that made its last transfer.
    let counts = ledger.payers.iter().map(|made| made.last().map_or(0, |it| it.by.call.id));
    if !counts.eq(end.snapshot.latest.iter().copied()) {
        let why = format_args!("in the end, the payers' rows and the transfers' rows disagree");
        verdict.report(Anomaly::PartialTransaction, why);
    }
    check_epochs(winners.into_values(), verdict);
    ledger
}

fn winners<'a>(
    record: &Record<'a>,
    end: &FinalState,
    verdict: &mut Verdict,
) -> BTreeMap<Transfer, &'a Attempt> {
    let attempts: HashMap<_, _> = record.attempts.iter().map(|&it| (it.call.id, it)).collect();
    let mut winners = BTreeMap::new();
    for &(transfer, id) in &end.transfers {
        let sent = |it: &&&Attempt| it.transfer == transfer && transfer.payer < record.payers;
        let Some(&attempt) = attempts.get(&id).filter(sent) else {
            verdict.report(Anomaly::Invented, format_args!("{transfer}, by call {id}"));
            continue;
        };
        if winners.insert(transfer, attempt).is_some() {
            verdict.report(Anomaly::DoubledCommit, format_args!("{transfer} has two rows"));
        }
    }
    winners
}

/// An epoch has one writer, and that writer's work cannot begin after a later epoch's has ended.
fn check_epochs<'a>(winners: impl Iterator<Item = &'a Attempt>, verdict: &mut Verdict) {
    let mut epochs = BTreeMap::<u64, Vec<&Attempt>>::new();
    for attempt in winners {
        attempt.epoch.inspect(|&epoch| epochs.entry(epoch).or_default().push(attempt));
    }
    let mut successor: Option<&Attempt> = None;
    for (epoch, attempts) in epochs.into_iter().rev() {
        for Attempt { call, .. } in &attempts {
            let first = attempts[0].call;
            if call.node != first.node {
                let why = format_args!("{call} and {first} both wrote in epoch {epoch}");
                verdict.report(Anomaly::DeposedWriter, why);
            } else if let Some(later) = successor.filter(|later| later.call.done < call.sent) {
                let why = format_args!("{call} wrote in epoch {epoch}, after {}", later.call);
                verdict.report(Anomaly::DeposedWriter, why);
            }
        }
        let acknowledged =
            attempts.into_iter().filter(|it| matches!(it.outcome, Outcome::Committed));
        successor = acknowledged.chain(successor).min_by_key(|it| it.call.done);
    }
}

impl<'a> Ledger<'a> {
    fn new(
        payers: usize,
        winners: &BTreeMap<Transfer, &'a Attempt>,
        verdict: &mut Verdict,
    ) -> Self {
        let payers = (0..payers).map(|_| Vec::new()).collect();
        let mut ledger = Self { payers, made_by: HashMap::new() };
        for (&transfer, &by) in winners {
            let made = &mut ledger.payers[transfer.payer];
            if transfer.number != made.len() + 1 {
                let why = format_args!("{transfer} is there without number {}", made.len() + 1);
                verdict.report(Anomaly::NoPrefix, why);
                continue;
            }
            let (mut balances, epoch) =
                made.last().map_or(([0; ACCOUNTS], 0), |it| (it.balances, it.epoch_at_least));
            transfer.legs().into_iter().for_each(|(account, amount)| balances[account] += amount);
            let epoch_at_least = epoch.max(by.epoch.unwrap_or(0));
            made.push(Made { by, shown: Micros::MAX, balances, epoch_at_least, epoch_at_most: 0 });
            ledger.made_by.insert(by.call.id, transfer);
        }
        for transfers in &mut ledger.payers {
            let mut lowest = u64::MAX;
            for made in transfers.iter_mut().rev() {
                lowest = lowest.min(made.by.epoch.unwrap_or(u64::MAX));
                made.epoch_at_most = lowest;
            }
        }
        ledger
    }

    /// A reply at `time` showed this transfer, and so all the payer's earlier ones.
    pub fn show(&mut self, Transfer { payer, number }: Transfer, time: Micros) {
        let Some(made) = self.payers.get_mut(payer).and_then(|it| it.get_mut(..number)) else {
            return;
        };
        made.iter_mut().rev().take_while(|it| it.shown > time).for_each(|it| it.shown = time);
    }
}
