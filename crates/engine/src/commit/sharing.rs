//! Dividing a round's rows among the workers.
//!
//! Each worker takes one range of all keys, in order of tree and key. A range ends between two parents of
//! leaves, so no two workers share a leaf or a parent. The few changes above the parents are left to the
//! applier. The ranges are chosen so that the last round would have been shared evenly (`costs.rs`).

use ledgerline_log::page::compare_keys;

use super::costs::Costs;
use crate::tree::{AsRow, Merger, NO_TREE, Row};
use crate::{Config, Key, Result, TreeId};

/// A blind row costs a record for its parent too, and now and then a split.
const BLIND_WEIGHT: usize = 3;
/// With more workers than this, the applier is not one of them. Its own steps then take about as long as a
/// share, and it makes them while the others plan and apply.
const MAX_WORKERS_WITH_APPLIER: usize = 4;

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

/// It is below every tree, so a thread whose range begins there leaves the applier nothing.
const BELOW_ALL: TreeId = TreeId(NO_TREE);

impl Grain {
    pub fn of(config: &Config) -> Self {
        match config.always_shares {
            true => Self { sample_every: 1, least_share: 1 },
            false => Self { sample_every: 16, least_share: 300 },
        }
    }

    /// Takes samples of `rows`, which are in order, and keeps that order.
    pub fn sample(self, rows: &[impl AsRow]) -> Vec<Sample> {
        let sample = |Row { tree, key, hint, .. }| {
            let weight = if hint.is_blind() { BLIND_WEIGHT } else { 1 };
            Sample { tree, key: Key::from_slice(key), weight }
        };
        let rows = rows.iter().skip(self.sample_every / 2).step_by(self.sample_every);
        rows.map(AsRow::as_row).map(sample).collect()
    }

    /// Chooses the ranges for a round of so many `rows`. `samples` are the last round's, in order.
    pub async fn divide(
        self,
        merger: &mut Merger<'_>,
        (samples, costs): (&[Sample], &Costs),
        rows: usize,
        threads: usize,
    ) -> Result<Ranges> {
        let total: usize = samples.iter().map(|sample| sample.weight).sum();
        let weight = (rows * total).checked_div(samples.len()).unwrap_or(0);
        let wanted = weight / ledgerline_log::race::knob_or('s', self.least_share);
        let spares_applier = wanted.min(threads) > MAX_WORKERS_WITH_APPLIER && ledgerline_log::race::on('a');
        let workers = wanted.min(threads + usize::from(!spares_applier));
        let mut starts = Vec::from_iter(spares_applier.then(|| (BELOW_ALL, Key::new())));
        let before = costs.before_each(samples.len());
        // Each range gets an equal part of what the earlier ones left, as nearly as the parents allow.
        let mut taken = 0;
        for left in (2..=workers).rev() {
            let goal = before[taken] + (before[samples.len()] - before[taken]) / left as f32;
            let at_goal = before.partition_point(|&cost| cost < goal);
            let Some(Sample { tree, key, .. }) = samples.get(at_goal) else { break };
            let [low, high] = merger.bounds_of_parent(*tree, key).await?;
            let next_tree = (TreeId(tree.0 + 1), Key::new());
            let bounds = [(*tree, low.unwrap_or_default()), high.map_or(next_tree, |it| (*tree, it))];
            let place = |(tree, key): &(TreeId, Key)| {
                samples.partition_point(|sample| (&sample.tree, &sample.key) < (tree, key))
            };
            let error = |place: usize| (before[place] - goal).abs();
            let nearest = (bounds.into_iter().map(|bound| (place(&bound), bound)))
                .filter(|(place, _)| (taken + 1..samples.len()).contains(place))
                .min_by(|left, right| error(left.0).total_cmp(&error(right.0)));
            let Some((place, start)) = nearest else { break };
            starts.push(start);
            taken = place;
        }
        assert!(starts.is_sorted(), "the workers' ranges do not overlap");
        Ok(Ranges(starts))
    }
}

impl Ranges {
    pub fn threads(&self) -> usize {
        self.0.len()
    }

    pub fn spares_applier(&self) -> bool {
        self.0.first().is_some_and(|(tree, _)| *tree == BELOW_ALL)
    }

    /// The key is looked at only in a tree that is divided.
    #[inline]
    pub fn worker_of<'k>(&self, tree: TreeId, key: impl Fn() -> &'k [u8]) -> usize {
        let has_begun = |(first, start): &&(TreeId, Key)| {
            *first < tree
                || *first == tree && (start.is_empty() || compare_keys(start, key()).is_le())
        };
        self.0.iter().take_while(has_begun).count()
    }
}
