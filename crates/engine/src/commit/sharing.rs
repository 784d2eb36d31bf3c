//! Dividing a round's rows among the lanes.
//!
//! Each lane takes one range of all keys, in order of tree and key. A range ends between two parents of
//! leaves, so no two lanes share a leaf or a parent. The few changes above the parents are left to the
//! applier. The ranges are chosen so that the last round would have been shared evenly.

use ledgerline_log::page::compare_keys;

use crate::tree::{AsRow, Merger, Row};
use crate::{Key, Result, TreeId};

/// One row in so many is kept as a sample of its round.
const SAMPLE_EVERY: usize = 16;
/// A blind row costs a search of its parent and a record for that too, and now and then a split.
const BLIND_WEIGHT: usize = 4;
/// A lighter round is done in about the time that it takes to wake the helpers twice.
const MIN_WEIGHT_FOR_HELPERS: usize = 640;
/// The applier's own lane also hands the batch to the log, so it gets fewer shares than a helper.
const OWN_SHARES: usize = 2;
const HELPER_SHARES: usize = 3;

#[derive(Clone)]
pub(super) struct Sample {
    tree: TreeId,
    key: Key,
    weight: usize,
}

/// `rows` are in order, and so are the samples.
pub(super) fn sample(rows: &[impl AsRow]) -> Vec<Sample> {
    let sample = |Row { tree, key, hint, .. }| {
        let weight = if hint.is_blind() { BLIND_WEIGHT } else { 1 };
        Sample { tree, key: Key::from_slice(key), weight }
    };
    rows.iter()
        .skip(SAMPLE_EVERY / 2)
        .step_by(SAMPLE_EVERY)
        .map(AsRow::as_row)
        .map(sample)
        .collect()
}

/// Where each helper's range begins. Lane zero, which is the applier's own, has all before the first.
#[derive(Default)]
pub(super) struct Ranges(Vec<(TreeId, Key)>);

impl Ranges {
    /// `samples` are the last round's, in order, and `rows` is how many this round has.
    pub async fn choose(
        merger: &mut Merger<'_>,
        samples: &[Sample],
        rows: usize,
        helpers: usize,
    ) -> Result<Self> {
        let total: usize = samples.iter().map(|sample| sample.weight).sum();
        if samples.is_empty() || rows * total < MIN_WEIGHT_FOR_HELPERS * samples.len() {
            return Ok(Self::default());
        }
        let shares = OWN_SHARES + helpers * HELPER_SHARES;
        let (mut starts, mut before, mut helper) = (Vec::new(), 0, 0);
        for Sample { tree, key, weight } in samples {
            if helper < helpers && before * shares >= total * (OWN_SHARES + helper * HELPER_SHARES)
            {
                starts.push((*tree, merger.start_of_parent(*tree, key).await?));
                helper += 1;
            }
            before += weight;
        }
        starts.dedup();
        assert!(starts.is_sorted(), "the lanes' ranges do not overlap");
        Ok(Self(starts))
    }

    pub fn helpers(&self) -> usize {
        self.0.len()
    }

    /// The key is looked at only in a tree that is divided.
    #[inline]
    pub fn lane_of<'k>(&self, tree: TreeId, key: impl Fn() -> &'k [u8]) -> usize {
        let has_begun = |(first, start): &&(TreeId, Key)| {
            *first < tree
                || *first == tree && (start.is_empty() || compare_keys(start, key()).is_le())
        };
        self.0.iter().take_while(has_begun).count()
    }
}
