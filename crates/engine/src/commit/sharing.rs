//! Dividing a round's rows among the workers.
//!
//! Each worker takes one range of all keys, in order of tree and key. A range ends between two parents of
//! leaves, so no two workers share a leaf or a parent. The few changes above the parents are left to the
//! applier. The ranges are chosen so that the last round would have been shared evenly.

use ledgerline_log::page::compare_keys;

use crate::tree::{AsRow, Merger, Row};
use crate::{Config, Key, Result, TreeId};

/// The weight of a row that goes to another leaf than the row before it. The others weigh one, since
/// most of the work is for each page.
const LEAF_WEIGHT: usize = 3;
/// A leaf that is written blind costs a record for its parent too, and now and then a split.
const BLIND_WEIGHT: usize = 7;
/// From this many workers on, the applier takes half a share, since it also encodes the whole batch.
const WORKERS_FOR_HALF_SHARE: usize = 4;

/// How finely rounds are divided.
#[derive(Clone, Copy)]
pub(super) struct Grain {
    /// One row in so many is kept as a sample of its round.
    sample_every: usize,
    /// A thread costs a wake-up and a pass over all the commits, which a lighter share does not repay.
    least_share: usize,
}

#[derive(Clone)]
pub(super) struct Sample {
    tree: TreeId,
    key: Key,
    weight: usize,
}

/// Where each worker thread's range begins. Worker zero, which is the applier itself, has all before the first.
pub(super) struct Ranges(Vec<(TreeId, Key)>);

impl Grain {
    pub fn of(config: &Config) -> Self {
        match config.always_shares {
            true => Self { sample_every: 1, least_share: 1 },
            false => Self { sample_every: 16, least_share: 700 },
        }
    }

    /// Takes samples of `rows`, which are in order, and keeps that order.
    pub fn sample(self, rows: &[impl AsRow]) -> Vec<Sample> {
        let sample = |at: usize| {
            let Row { tree, key, hint, .. } = rows[at].as_row();
            let last_leaf = rows[..at].last().and_then(|row| row.as_row().hint.leaf());
            let weight = match hint.leaf() {
                Some(leaf) if last_leaf == Some(leaf) => 1,
                _ if hint.is_blind() => BLIND_WEIGHT,
                _ => LEAF_WEIGHT,
            };
            Sample { tree, key: Key::from_slice(key), weight }
        };
        (self.sample_every / 2..rows.len()).step_by(self.sample_every).map(sample).collect()
    }

    /// Chooses the ranges for a round of so many `rows`. `samples` are the last round's, in order.
    pub async fn divide(
        self,
        merger: &mut Merger<'_>,
        samples: &[Sample],
        rows: usize,
        threads: usize,
    ) -> Result<Ranges> {
        let total: usize = samples.iter().map(|sample| sample.weight).sum();
        let weight = (rows * total).checked_div(samples.len()).unwrap_or(0);
        let workers = (weight / self.least_share).min(1 + threads);
        let halves_before = |worker| 2 * worker - usize::from(workers >= WORKERS_FOR_HALF_SHARE);
        let mut starts = Vec::new();
        let mut before = 0;
        for Sample { tree, key, weight } in samples {
            let worker = starts.len() + 1;
            if worker < workers && before * halves_before(workers) >= total * halves_before(worker)
            {
                starts.push((*tree, merger.start_of_parent(*tree, key).await?));
            }
            before += weight;
        }
        starts.dedup();
        assert!(starts.is_sorted(), "the workers' ranges do not overlap");
        Ok(Ranges(starts))
    }
}

impl Ranges {
    pub fn threads(&self) -> usize {
        self.0.len()
    }

    /// Whether a row is in the worker's range. The key is looked at only in a tree where that range
    /// begins or ends.
    #[inline]
    pub fn is_for<'k>(&self, worker: usize, tree: TreeId, key: impl Fn() -> &'k [u8]) -> bool {
        let has_begun = |(first, start): &(TreeId, Key)| {
            *first < tree
                || *first == tree && (start.is_empty() || compare_keys(start, key()).is_le())
        };
        self.0[..worker].last().is_none_or(has_begun) && !self.0.get(worker).is_some_and(has_begun)
    }
}
