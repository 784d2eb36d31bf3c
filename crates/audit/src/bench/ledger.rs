//! What was acknowledged, and the comparison of it with what the database holds.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::Serialize;

use super::keys::Keys;
use super::locator::Locator;
use super::workload::Payment;
use crate::client::Error;

const CHECK: &str = include_str!("../../../../workloads/farepath/check.sql");
const CHECK_RECENT: &str = include_str!("../../../../workloads/farepath/check-recent.sql");
const CHECK_SCATTERED: &str = include_str!("../../../../workloads/farepath/check-scattered.sql");
/// A prime, which folds a key small enough for millions to be summed.
const KEY_MODULUS: i64 = 1_000_000_007;

/// One run's payments as its clients know them.
#[derive(Default)]
pub struct Ledger {
    /// Distinct payments that have been sent at least once.
    pub sent: AtomicU64,
    pub acknowledged: AtomicU64,
    /// Catches a lost payment that a stray one would hide from the count.
    fingerprint: AtomicU64,
    /// Sent and never acknowledged, so either outcome is right.
    pub(super) unknown: Mutex<Vec<i64>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub acknowledged: u64,
    /// This run's payments in the database, leaving out those of unknown outcome.
    pub found: u64,
    pub unknown: usize,
    pub contents_agree: bool,
    pub totals: Option<Totals>,
}

/// The row of `check.sql`, or of `check-recent.sql`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Totals {
    pub payments: u64,
    pub money_made: i64,
    pub broken_payments: u64,
    pub wrong_balances: u64,
}

impl Ledger {
    pub(super) fn acknowledge(&self, payment: &Payment) {
        let print = payment.id % KEY_MODULUS + payment.rider + payment.driver + payment.fare;
        self.acknowledged.fetch_add(1, Relaxed);
        self.fingerprint.fetch_add(print as u64, Relaxed);
    }

    pub(super) async fn compare(
        &self,
        database: &Locator,
        keys: Keys,
        run: i64,
    ) -> Result<Comparison, Error> {
        let unknown: Vec<_> = self.unknown.lock().iter().map(i64::to_string).collect();
        let (mut found, mut fingerprint) = (0, 0);
        for condition in keys.conditions_of_run(run) {
            let mut sql = format!(
                "SELECT count(*), coalesce(sum(id % {KEY_MODULUS} + rider + driver + fare), 0) \
                 FROM payments WHERE {condition}"
            );
            if !unknown.is_empty() {
                sql += &format!(" AND id NOT IN ({})", unknown.join(", "));
            }
            let [count, sum] = numbers(database.query(&sql).await?)?;
            found += count;
            fingerprint += sum;
        }
        Ok(Comparison {
            acknowledged: self.acknowledged.load(Relaxed),
            found: found as u64,
            unknown: unknown.len(),
            contents_agree: fingerprint as u64 == self.fingerprint.load(Relaxed),
            totals: None,
        })
    }
}

impl Comparison {
    pub fn agrees(&self) -> bool {
        self.found == self.acknowledged
            && self.contents_agree
            && self.totals.is_none_or(|totals| totals.balanced())
    }
}

impl Totals {
    pub async fn read(database: &Locator) -> Result<Self, Error> {
        Self::from_rows(database.query(CHECK).await?)
    }

    /// The totals of the payments made since the history.
    pub(super) async fn read_recent(database: &Locator, keys: Keys) -> Result<Self, Error> {
        if keys == Keys::Rising {
            return Self::from_rows(database.query(CHECK_RECENT).await?);
        }
        let (modulus, span) = keys.layout();
        let sql = CHECK_SCATTERED
            .replace(":modulus", &modulus.to_string())
            .replace(":span", &span.to_string());
        Self::from_rows(database.query(&sql).await?)
    }

    fn from_rows(rows: Vec<Vec<String>>) -> Result<Self, Error> {
        let [payments, money_made, broken, wrong] = numbers(rows)?;
        Ok(Self {
            payments: payments as u64,
            money_made,
            broken_payments: broken as u64,
            wrong_balances: wrong as u64,
        })
    }

    pub fn balanced(&self) -> bool {
        self.money_made == 0 && self.broken_payments == 0 && self.wrong_balances == 0
    }
}

fn numbers<const N: usize>(rows: Vec<Vec<String>>) -> Result<[i64; N], Error> {
    let numbers: Option<Vec<i64>> = rows.iter().flatten().map(|text| text.parse().ok()).collect();
    let wrong = || Error::Setup(format!("expected one row of {N} numbers, and got {rows:?}"));
    numbers.and_then(|numbers| numbers.try_into().ok()).ok_or_else(wrong)
}
