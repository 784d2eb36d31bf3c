//! Finding the trees in which the ceilings of summaries are not worth their bytes.
//!
//! A ceiling and its window make a leaf's cell in its parent two to five times as long, and the parents must fit
//! the cache. With rising keys they prove nearly every key new, and with ids from eight ranges about one in eight.
//! A random key is above all the 200 others in its leaf once in 200 times.
//!
//! So the applier keeps score for each tree. While that is poor, a leaf loses its ceiling to the first key that comes
//! too late for it. A part of the tree in which keys do rise therefore keeps its ceilings. Each split still makes new
//! ones, so the score goes on being kept, and recovers if the keys begin to rise.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use super::TreeId;

/// Ceilings are worth their bytes if they prove one key for this many that they do not.
const FAILURES_PER_PROOF: i32 = 31;
/// A tree's ceilings are futile at this score or below. A new writer starts from zero.
const FUTILE_SCORE: i32 = -512;
const LEAST_SCORE: i32 = 2 * FUTILE_SCORE;
/// Ceilings that have served well outlast about this many late keys in a row, such as those of a backfill.
const MAX_SCORE: i32 = 1 << 16;
/// Trees that are created one after another have places of their own, up to this many.
const SCORED_TREES: usize = 251;

/// Updates may be lost in a race, which only slows the scores.
pub(super) struct CeilingScores(Box<[AtomicI32]>);

impl Default for CeilingScores {
    fn default() -> Self {
        Self((0..SCORED_TREES).map(|_| AtomicI32::new(0)).collect())
    }
}

impl CeilingScores {
    /// Counts a new key of a leaf that has a ceiling, and says whether the leaf should lose that.
    #[inline]
    pub fn shows_futility(&self, tree: TreeId, is_timely: bool) -> bool {
        let score = &self.0[tree.serial() as usize % SCORED_TREES];
        let old = score.load(Relaxed);
        let points = if is_timely { FAILURES_PER_PROOF } else { -1 };
        let new = (old + points).clamp(LEAST_SCORE, MAX_SCORE);
        // Several workers read the score, which mostly rests at one of its bounds.
        if new != old {
            score.store(new, Relaxed);
        }
        !is_timely && new <= FUTILE_SCORE
    }
}
