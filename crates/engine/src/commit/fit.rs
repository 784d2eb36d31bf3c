//! Proving that a round fits one batch, while its shares are still being planned.
//!
//! A share is applied with the LSN of its round's last batch. That is the next LSN unless new pages have to
//! go in early batches, so without a proof every share would wait for the slowest to be planned.
//!
//! Each share has a bound on what it logs, which falls twice. Once its 250 rows are gathered, in a tree of
//! three levels, the bound is 8 MB, as if each split a leaf and a parent. Once it is planned, its records
//! are known, and are some kilobytes. The round fits as soon as the bounds together do.

use ledgerline_log::PAGE_SIZE;
use parking_lot::Mutex;

use crate::tree::{Lifts, Plan};

/// A split logs at most a page's cells, and two new ones of a third of a page.
const BYTES_PER_SPLIT: usize = 2 * PAGE_SIZE;
/// A record's page and length, at most.
pub(super) const RECORD_HEADER_BYTES: usize = 8;
/// The bound of a share of which too little is known.
const UNKNOWN: usize = usize::MAX;

/// The bounds of a round's shares.
pub(super) struct Fit {
    /// What one batch can take, beside the rows' own bytes.
    room: usize,
    /// Each is true of its share at all times, so their sum is true of the round.
    bounds: Mutex<Vec<usize>>,
}

/// The worst that one share's rows can do to their trees.
#[derive(Default)]
pub(super) struct WorstCase {
    splits: usize,
    highest_root: usize,
    has_unknown_root: bool,
}

impl Fit {
    pub fn new(room: usize, shares: usize) -> Self {
        Self { room, bounds: Mutex::new(vec![UNKNOWN; shares]) }
    }

    /// Takes a share's new bound, and says whether the round is now sure to fit.
    pub fn is_proven_by(&self, share: usize, bytes: usize) -> bool {
        let mut bounds = self.bounds.lock();
        bounds[share] = bytes;
        bounds.iter().fold(0_usize, |sum, &bound| sum.saturating_add(bound)) < self.room
    }
}

impl WorstCase {
    /// Counts so many leaves of one tree. Each may split a page at every level, as it can where keys are
    /// very long. `root_level` is `None` if the root is not cached.
    pub fn add(&mut self, leaves: usize, root_level: Option<u8>) {
        let level = usize::from(root_level.unwrap_or(0));
        self.splits += leaves * level + 1;
        self.highest_root = self.highest_root.max(level);
        self.has_unknown_root |= root_level.is_none();
    }

    pub fn before_planning(&self) -> usize {
        if self.has_unknown_root { UNKNOWN } else { self.splits * BYTES_PER_SPLIT }
    }

    /// What is left to plan is the pages above the parents of leaves. Each lift may split one at every
    /// level. The separators that it brings are in the plan already, and at most half of those that
    /// come to a level go on to the next, so together they are logged at most twice more.
    pub fn after_planning(&self, plan: &Plan, lifts: &Lifts) -> usize {
        let logged = plan.bytes() + plan.len() * RECORD_HEADER_BYTES;
        match lifts.len() {
            0 => logged,
            _ if self.has_unknown_root => UNKNOWN,
            lifts => 3 * logged + lifts * self.highest_root * BYTES_PER_SPLIT,
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_log::port::MAX_BATCH_BYTES;

    use super::*;

    fn bound(rows: usize, root_level: Option<u8>) -> usize {
        let mut worst = WorstCase::default();
        worst.add(rows, root_level);
        worst.before_planning()
    }

    #[test]
    fn a_round_is_sure_to_fit_only_once_every_share_is_known_to_be_small_enough() {
        let fit = Fit::new(MAX_BATCH_BYTES, 2);
        assert!(!fit.is_proven_by(0, bound(500, Some(3))));
        assert!(!fit.is_proven_by(1, bound(1, None)));
        assert!(!fit.is_proven_by(1, bound(500, Some(6))));
        assert!(fit.is_proven_by(0, 20_000));
        assert!(fit.is_proven_by(1, bound(900, Some(3))));
        assert!(!fit.is_proven_by(0, MAX_BATCH_BYTES / 2));
    }
}
