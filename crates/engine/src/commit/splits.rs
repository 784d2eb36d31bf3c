//! How many pages a round may split at worst, which must be known before it is planned if its workers
//! are to apply their shares without waiting for each other.

use ledgerline_log::PAGE_SIZE;
use ledgerline_log::port::MAX_BATCH_BYTES;
use smallvec::SmallVec;

use crate::TreeId;

/// No batch holds more splits. Each logs at most a page's cells and two new ones of a third of a page.
const MAX_SPLITS: usize = MAX_BATCH_BYTES / (2 * PAGE_SIZE);
/// A round of more rows than this may always have early batches, so its rows need not be counted.
pub(super) const SMALL_ROUND_ROWS: usize = MAX_SPLITS / 2;
/// Bounds the search that each row costs while the order is locked.
const MAX_TREES: usize = 32;

/// How many of a round's rows go to each tree.
#[derive(Default)]
pub(super) struct RowsByTree {
    counts: SmallVec<[(TreeId, usize); 16]>,
    has_too_many_trees: bool,
}

impl RowsByTree {
    #[inline]
    pub fn add(&mut self, tree: TreeId) {
        if let Some((_, rows)) = self.counts.iter_mut().find(|(known, _)| *known == tree) {
            *rows += 1;
        } else if self.counts.len() < MAX_TREES {
            self.counts.push((tree, 1));
        } else {
            self.has_too_many_trees = true;
        }
    }

    /// Whether the round makes at most so many splits even if each row splits a page at every level,
    /// as rows may where keys are very long. `root_level` gives `None` if it does not know.
    pub fn splits_at_most(&self, most: usize, root_level: impl Fn(TreeId) -> Option<u8>) -> bool {
        let splits = |&(tree, rows)| Some(rows * usize::from(root_level(tree)?) + 1);
        let all: Option<usize> = self.counts.iter().map(splits).sum();
        !self.has_too_many_trees && all.is_some_and(|all| all <= most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows_in(trees: u64, rows: u64) -> RowsByTree {
        let mut counts = RowsByTree::default();
        (0..rows).for_each(|row| counts.add(TreeId(row % trees)));
        counts
    }

    #[test]
    fn a_round_is_sure_to_fit_only_if_its_trees_are_known_to_be_low_enough() {
        assert!(rows_in(3, 1000).splits_at_most(MAX_SPLITS, |_| Some(3)));
        assert!(!rows_in(3, 1000).splits_at_most(MAX_SPLITS, |_| Some(6)));
        assert!(!rows_in(3, 3).splits_at_most(MAX_SPLITS, |tree| (tree.0 > 0).then_some(1)));
        assert!(!rows_in(100, 100).splits_at_most(MAX_SPLITS, |_| Some(1)));
    }
}
