//! Increments that ran side by side keep their bounds, and add up in every snapshot.

use super::{Anomaly, Verdict};
use crate::history::{Call, MOST_COINS, OPENING_COINS, PURSES, Purse};

pub(super) fn check(call: Call, purses: &[Purse], verdict: &mut Verdict) {
    *verdict.counts.entry("reads of purses".into()).or_default() += 1;
    if purses.iter().any(|purse| !(0..=MOST_COINS).contains(&purse.coins)) {
        verdict.report(Anomaly::BoundBroken, format_args!("{call} saw {purses:?}"));
    }
    let total: i64 = purses.iter().map(|purse| purse.coins).sum();
    if purses.iter().any(|purse| purse.coins != OPENING_COINS + purse.shares) {
        verdict.report(Anomaly::IncrementsDisagree, format_args!("{call} saw {purses:?}"));
    } else if total != OPENING_COINS * PURSES as i64 {
        verdict.report(Anomaly::PartialTransaction, format_args!("{call} saw {purses:?}"));
    }
}
