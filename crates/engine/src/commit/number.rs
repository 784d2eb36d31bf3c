//! The number that gives a commit its place in the order.

use std::sync::atomic::{AtomicU64, Ordering};

/// A commit's place in the order of one term as the writer, counting from one.
///
/// It is never stored or sent, and numbers from different terms cannot be compared. What outlasts a
/// term is the LSN of the commit's batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CommitNumber(pub u64);

impl CommitNumber {
    /// Before the term's first commit, and so always durable.
    pub const ZERO: Self = Self(0);

    #[inline]
    pub fn next(self) -> Self {
        self.plus(1)
    }

    #[inline]
    pub fn plus(self, commits: usize) -> Self {
        Self(self.0 + commits as u64)
    }
}

#[derive(Default)]
pub(super) struct AtomicCommitNumber(AtomicU64);

impl AtomicCommitNumber {
    pub const fn new() -> Self {
        Self(AtomicU64::new(0))
    }

    #[inline]
    pub fn load(&self, ordering: Ordering) -> CommitNumber {
        CommitNumber(self.0.load(ordering))
    }

    #[inline]
    pub fn store(&self, number: CommitNumber, ordering: Ordering) {
        self.0.store(number.0, ordering);
    }

    #[inline]
    pub fn fetch_max(&self, number: CommitNumber, ordering: Ordering) -> CommitNumber {
        CommitNumber(self.0.fetch_max(number.0, ordering))
    }
}
