//! Dividing a round's rows among the workers.
//!
//! Each share is one range of all keys, in order of tree and key. A range ends between two parents of
//! leaves, so no two have a leaf or a parent in common. The few changes above the parents are left to the
//! applier. The ranges are chosen so that the last round would have been shared evenly (`costs.rs`).

use ledgerline_log::page::compare_keys;

use super::costs::Costs;
use super::{Write, Writes};
use crate::tree::{AsRow, Merger, Row};
use crate::{Config, Key, Result, TreeId};

/// With several shares for each worker, one that is done early takes another, and they all end together.
const SHARES_PER_WORKER: usize = 3;

/// How finely rounds are divided.
#[derive(Clone, Copy)]
pub(super) struct Grain {
    /// One row in so many is kept as a sample of its round.
    sample_every: usize,
    /// A thread costs a wake-up and a pass over all the commits, which a lighter share does not repay.
    least_share: usize,
    /// Set for tests. Unsorted rows too then get several shares for each worker, and shares are planned in turns.
    is_forced: bool,
}

#[derive(Clone)]
pub(super) struct Sample {
    tree: TreeId,
    key: Key,
}

/// What there is to divide, and among how many.
pub(super) struct Division {
    pub rows: usize,
    /// Of those, the rows in commits that are sorted. Each share passes over all the others.
    pub sorted_rows: usize,
    pub threads: usize,
    pub most_shares: usize,
}

pub(super) struct Ranges {
    /// Where each share but the first begins.
    starts: Vec<(TreeId, Key)>,
    /// What each share is expected to cost.
    costs: Vec<f32>,
    threads: usize,
}

/// The keys of one share, from `start` to just below `end`.
#[derive(Clone, Copy)]
pub(super) struct ShareRange<'a> {
    start: Option<(TreeId, &'a [u8])>,
    end: Option<(TreeId, &'a [u8])>,
}

impl Grain {
    pub fn of(config: &Config) -> Self {
        match config.always_shares {
            true => Self { sample_every: 1, least_share: 1, is_forced: true },
            false => Self { sample_every: 16, least_share: 300, is_forced: false },
        }
    }

    /// Where the workers are only tasks, one would plan its whole share before the next began. This lets the
    /// others gather theirs, so that the round is proven to fit while some shares are yet to be planned.
    pub async fn let_others_gather(self) {
        if self.is_forced {
            tokio::task::yield_now().await;
        }
    }

    /// Takes samples of `rows`, which are in order, and keeps that order.
    pub fn sample(self, rows: &[impl AsRow]) -> Vec<Sample> {
        let sample = |Row { tree, key, .. }| Sample { tree, key: Key::from_slice(key) };
        let rows = rows.iter().skip(self.sample_every / 2).step_by(self.sample_every);
        rows.map(AsRow::as_row).map(sample).collect()
    }

    /// Chooses the ranges for a round. `samples` are the last round's, in order.
    pub async fn divide(
        self,
        merger: &mut Merger<'_>,
        (samples, costs): (&[Sample], &Costs),
        Division { rows, sorted_rows, threads, most_shares }: Division,
    ) -> Result<Ranges> {
        let wanted = rows / self.least_share;
        // The passes over unsorted rows cost no more in all than one pass over the round for each worker.
        let each = rows.checked_div(rows - sorted_rows).unwrap_or(usize::MAX);
        let each = if self.is_forced { usize::MAX } else { each };
        let each = if threads == 0 { 1 } else { each.min(SHARES_PER_WORKER) };
        let shares = wanted.min((threads + 1) * each).min(most_shares);
        let (mut starts, mut costs_of_shares) = (Vec::new(), Vec::new());
        let before = costs.before_each(samples.len());
        // Each range gets an equal part of what the earlier ones left, as nearly as the parents allow.
        let mut taken = 0;
        for left in (2..=shares).rev() {
            let goal = before[taken] + (before[samples.len()] - before[taken]) / left as f32;
            let at_goal = before.partition_point(|&cost| cost < goal);
            let Some(Sample { tree, key }) = samples.get(at_goal) else { break };
            let [low, high] = merger.bounds_of_parent(*tree, key).await?;
            let next_tree = (TreeId(tree.0 + 1), Key::new());
            let bounds =
                [(*tree, low.unwrap_or_default()), high.map_or(next_tree, |it| (*tree, it))];
            let place = |(tree, key): &(TreeId, Key)| {
                samples.partition_point(|sample| (&sample.tree, &sample.key) < (tree, key))
            };
            let error = |place: usize| (before[place] - goal).abs();
            let nearest = (bounds.into_iter().map(|bound| (place(&bound), bound)))
                .filter(|(place, _)| (taken + 1..samples.len()).contains(place))
                .min_by(|left, right| error(left.0).total_cmp(&error(right.0)));
            let Some((place, start)) = nearest else { break };
            starts.push(start);
            costs_of_shares.push(before[place] - before[taken]);
            taken = place;
        }
        assert!(starts.is_sorted(), "the shares' ranges do not overlap");
        costs_of_shares.push(before[samples.len()] - before[taken]);
        Ok(Ranges { threads: threads.min(starts.len()), starts, costs: costs_of_shares })
    }
}

impl Ranges {
    /// How many threads are worth waking, beside the applier.
    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn shares(&self) -> usize {
        self.starts.len() + 1
    }

    /// The order in which the shares had best be begun, so that a long one does not come last.
    pub fn dearest_first(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.shares());
        order.sort_by(|&left, &right| self.costs[right].total_cmp(&self.costs[left]));
        order
    }

    pub fn of(&self, share: usize) -> ShareRange<'_> {
        let bound = |at: usize| self.starts.get(at).map(|(tree, key)| (*tree, &key[..]));
        ShareRange { start: share.checked_sub(1).and_then(bound), end: bound(share) }
    }
}

impl ShareRange<'_> {
    /// The key is looked at only in a tree where the range starts or ends.
    #[inline]
    pub fn has<'k>(&self, tree: TreeId, key: impl Fn() -> &'k [u8]) -> bool {
        self.start.is_none_or(|start| !is_below(tree, &key, start))
            && self.end.is_none_or(|end| is_below(tree, &key, end))
    }

    /// Finds the range's part of writes that are in order of tree and key.
    pub fn part_of<'w>(&self, sorted: &'w Writes) -> &'w [Write] {
        let all = sorted.all();
        let place = |bound| all.partition_point(|it| is_below(it.tree, || sorted.key(it), bound));
        &all[self.start.map_or(0, place)..self.end.map_or(all.len(), place)]
    }
}

#[inline]
fn is_below<'k>(tree: TreeId, key: impl Fn() -> &'k [u8], bound: (TreeId, &[u8])) -> bool {
    tree < bound.0 || tree == bound.0 && !bound.1.is_empty() && compare_keys(key(), bound.1).is_lt()
}
