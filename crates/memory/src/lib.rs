//! One budget for all the memory that a node's clients can make it hold.
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod meter;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

/// Room for a transaction of the largest size beside several large queries.
pub const DEFAULT_LIMIT_BYTES: usize = 4 << 30;
/// Each account has this much without drawing on the budget.
const ALLOWANCE_BYTES: usize = 1 << 20;
/// A charge that keeps growing asks for this fraction more than it needs, so that it seldom asks.
const GROWTH_SHARE: usize = 16;
/// How far [`Charge::set_with_overdraft`] may take the budget past its limit.
const OVERDRAFT_BYTES: usize = 16 << 20;

/// The budget has too little left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exhausted {
    pub limit_bytes: usize,
}

/// One node's.
pub struct Budget {
    limit: AtomicUsize,
    /// The sum of what each account has beyond its allowance.
    used: AtomicUsize,
}

/// One connection's share of a [`Budget`].
pub struct Account {
    budget: Arc<Budget>,
    /// The sum of its charges.
    bytes: Mutex<usize>,
    is_spare: bool,
}

/// Some bytes on an account, until it is dropped.
pub struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self { limit: DEFAULT_LIMIT_BYTES.into(), used: AtomicUsize::new(0) }
    }
}

impl Budget {
    pub fn set_limit(&self, bytes: usize) {
        self.limit.store(bytes, Relaxed);
    }

    pub fn limit(&self) -> usize {
        self.limit.load(Relaxed)
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn open_account(self: &Arc<Self>) -> Arc<Account> {
        Arc::new(Account { budget: self.clone(), bytes: Mutex::new(0), is_spare: false })
    }

    /// For work that can be done another way if it fails, as a parallel worker's can. It has no allowance,
    /// and leaves half of the budget to the others.
    pub fn open_spare_account(self: &Arc<Self>) -> Arc<Account> {
        Arc::new(Account { budget: self.clone(), bytes: Mutex::new(0), is_spare: true })
    }
}

impl Account {
    pub fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    /// How far its charges may fill the budget.
    fn limit(&self) -> usize {
        if self.is_spare { self.budget.limit() / 2 } else { self.budget.limit() }
    }

    /// The sum of its charges.
    pub fn bytes(&self) -> usize {
        *self.bytes.lock()
    }

    /// A charge of no bytes yet.
    pub fn charge(self: &Arc<Self>) -> Charge {
        Charge { account: self.clone(), bytes: 0 }
    }

    pub fn charge_for(self: &Arc<Self>, bytes: usize) -> Result<Charge, Exhausted> {
        let mut charge = self.charge();
        charge.set(bytes).map(|()| charge)
    }
}

impl Charge {
    /// Makes it at least `bytes`. Nearly free unless it has to grow.
    #[inline]
    pub fn cover(&mut self, bytes: usize) -> Result<(), Exhausted> {
        if bytes <= self.bytes { Ok(()) } else { self.grow(bytes, self.account.limit()) }
    }

    /// The same for memory that its holder can do without, as by spilling to disk. That leaves half
    /// of the budget to those who cannot.
    #[inline]
    pub fn cover_if_plenty(&mut self, bytes: usize) -> bool {
        bytes <= self.bytes || self.grow(bytes, self.account.budget.limit() / 2).is_ok()
    }

    /// Like [`Charge::cover`], for memory that a commit needs before it can give back its transaction's.
    /// It may take the budget a little past its limit.
    pub fn cover_with_overdraft(&mut self, bytes: usize) -> Result<(), Exhausted> {
        self.cover(bytes).or_else(|_| self.set_with_overdraft(bytes))
    }

    pub fn add(&mut self, bytes: usize) -> Result<(), Exhausted> {
        self.set(self.bytes + bytes)
    }

    /// Makes it exactly `bytes`.
    pub fn set(&mut self, bytes: usize) -> Result<(), Exhausted> {
        self.resize(bytes, self.account.limit())
    }

    /// The same for the little that it takes to ask for memory to be given back, as by `COMMIT`.
    fn set_with_overdraft(&mut self, bytes: usize) -> Result<(), Exhausted> {
        self.resize(bytes, self.account.budget.limit().saturating_add(OVERDRAFT_BYTES))
    }

    /// The same whatever is left, for memory that the node cannot do without.
    pub fn force(&mut self, bytes: usize) {
        self.resize(bytes, usize::MAX).expect("no limit can be exceeded");
    }

    /// Makes it at most `bytes`.
    #[inline]
    pub fn shrink_to(&mut self, bytes: usize) {
        if bytes < self.bytes {
            self.resize(bytes, usize::MAX).expect("giving memory back cannot fail");
        }
    }

    fn grow(&mut self, bytes: usize, limit: usize) -> Result<(), Exhausted> {
        self.resize(bytes.saturating_add(bytes / GROWTH_SHARE), limit)
    }

    fn resize(&mut self, bytes: usize, limit: usize) -> Result<(), Exhausted> {
        let (budget, mut total) = (&self.account.budget, self.account.bytes.lock());
        let new_total = (*total - self.bytes).saturating_add(bytes);
        let allowance = if self.account.is_spare { 0 } else { ALLOWANCE_BYTES };
        let [before, after] = [*total, new_total].map(|it| it.saturating_sub(allowance));
        if after < before {
            budget.used.fetch_sub(before - after, Relaxed);
        } else if after > before {
            let add = |used: usize| used.checked_add(after - before).filter(|sum| *sum <= limit);
            let exhausted = |_| Exhausted { limit_bytes: budget.limit() };
            budget.used.fetch_update(Relaxed, Relaxed, add).map_err(exhausted)?;
        }
        (*total, self.bytes) = (new_total, bytes);
        Ok(())
    }
}

/// A copy of something that is charged for starts with nothing, and must be covered in its turn.
impl Clone for Charge {
    fn clone(&self) -> Self {
        self.account.charge()
    }
}

impl Drop for Charge {
    #[inline]
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    #[test]
    fn accounts_share_the_budget_and_a_small_one_never_fails() {
        let budget = Arc::new(Budget::default());
        budget.set_limit(10 * MB);
        let (greedy, small) = (budget.open_account(), budget.open_account());
        let hoard = greedy.charge_for(11 * MB).unwrap();
        assert!(greedy.charge_for(1).is_err());

        let mut modest = small.charge_for(MB).unwrap();
        assert_eq!(modest.cover(2 * MB), Err(Exhausted { limit_bytes: 10 * MB }));
        drop(hoard);
        assert!(!modest.cover_if_plenty(8 * MB));
        modest.cover(8 * MB).unwrap();
        drop(modest);
        assert_eq!(budget.used(), 0);
    }

    #[test]
    fn spare_accounts_leave_half_of_the_budget() {
        let budget = Arc::new(Budget::default());
        budget.set_limit(10 * MB);
        let _half = budget.open_spare_account().charge_for(5 * MB).unwrap();
        assert!(budget.open_spare_account().charge().cover(1).is_err());
        assert!(budget.open_account().charge_for(6 * MB).is_ok());
    }
}
