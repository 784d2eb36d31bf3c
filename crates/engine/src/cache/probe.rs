//! Asking storage whether a leaf may hold a key, in place of reading the leaf (R14).
//!
//! An insert under a random key needs its leaf only to learn that the key is new, and so does a
//! client that looks for the key first. Storage can mostly tell that from a filter in its memory, and
//! the row is then logged blind. If the key is there, as for a client's retry, the answer is the leaf. That is
//! searched and not kept, since the cache has not collected the records that came while it was on its way.

use std::sync::atomic::{AtomicI16, Ordering::Relaxed};

use ledgerline_host::BoxFuture;
use ledgerline_log::page::KeyHash;
use ledgerline_log::{Lsn, PageId};

use super::load::checked;
use super::{Base, Cache};
use crate::{Blob, Config, Key, Purpose, Result, TreeId};

/// A probe that proves nothing is followed by a read, so probes pay only while about this many keys
/// are absent for each that is there.
const ABSENT_PER_PRESENT: i16 = 3;
/// Bounds a score, so that it soon follows a new workload.
const MAX_SCORE: i16 = 256;
/// Most reads find their rows, so a tree's reads probe only once their score has come to this.
const LEAST_SCORE_FOR_READS: i16 = 16;
/// Trees that are created one after another have places of their own, up to this many.
const SCORED_TREES: usize = 251;

/// Gives `None` if the leaf has to be read after all.
pub(crate) type Probe = BoxFuture<'static, Result<Option<Probed>>>;

/// What a probe has shown of a key, as of its base.
pub(crate) struct Probed {
    pub value: Option<Blob>,
    /// The last batch on which that depends.
    pub lsn: Lsn,
}

pub(super) struct Probing {
    is_forced: bool,
    /// How often the keys that were looked for in a tree's uncached leaves have been absent lately: for
    /// reads, and for inserts. Updates may be lost in a race, which only slows them.
    scores: Box<[[AtomicI16; 2]]>,
}

impl Probing {
    pub fn new(config: &Config) -> Self {
        let scores = (0..SCORED_TREES).map(|_| Default::default()).collect();
        Self { is_forced: config.always_probes, scores }
    }

    #[inline]
    fn score(&self, tree: TreeId, purpose: Purpose) -> &AtomicI16 {
        &self.scores[tree.serial() as usize % SCORED_TREES][usize::from(purpose == Purpose::Insert)]
    }
}

impl Cache {
    /// Whether a look-up should probe an uncached leaf. While leaves tend to be wanted again before they
    /// are evicted, it is better to have them, if there is room.
    #[inline]
    pub fn prefers_probe(&self, tree: TreeId, purpose: Purpose) -> bool {
        let least = if purpose == Purpose::Insert { 0 } else { LEAST_SCORE_FOR_READS };
        self.probing.is_forced
            || self.probing.score(tree, purpose).load(Relaxed) >= least
                && (!self.admission.packing_pays() || self.is_crowded())
    }

    /// Notes whether a key that took a probe or a read of its leaf turned out to be absent.
    pub fn count_cold_lookup(&self, tree: TreeId, purpose: Purpose, is_absent: bool) {
        let score = self.probing.score(tree, purpose);
        let old = score.load(Relaxed);
        let points = if is_absent { 1 } else { -ABSENT_PER_PRESENT };
        let new = (old + points).clamp(-MAX_SCORE, MAX_SCORE);
        if new != old {
            score.store(new, Relaxed);
        }
    }

    /// Notes that a probe has stood in for a read of the leaf. One that was sent for a key which then went
    /// unused must not count, or the leaf would seem worth caching.
    pub fn count_used_probe(&self, leaf: PageId) {
        if !self.probing.is_forced {
            self.admission.pass_over(leaf);
        }
    }

    fn has_entry(&self, id: PageId) -> bool {
        self.bucket(id).read().iter().any(|entry| entry.id == id)
    }
}

impl Base {
    /// Asks storage whether `leaf` has the key as of this base, and with what value. `None` means that the leaf has
    /// to be read.
    pub fn probe(&self, leaf: PageId, key: &[u8]) -> Option<Probe> {
        let cache = &self.cache;
        let (whole_key, key) = (Key::from_slice(key), KeyHash::of(key));
        if cache.has_entry(leaf) || !cache.probing.is_forced && cache.admission.would_prove(leaf) {
            return None;
        }
        // The leaf was not cached after this base's batch had been applied. So each of its records up to
        // that batch is durable by now, or is listed as in flight.
        let (durable, in_flight) = cache.miss_source.lock().plan_read(leaf);
        if cache.is_closed() {
            return None;
        }
        if in_flight.iter().any(|(_, change)| key.may_be_added_by(change)) {
            return None;
        }
        // After this base, a split may have moved the key to another leaf.
        let at = if durable.lsn() <= self.lsn() { durable } else { self.point.clone() };
        let lsn = in_flight.last().map_or(at.lsn(), |&(lsn, _)| lsn.min(self.lsn()));

        cache.counters.probes.inc();
        let is_current = in_flight.first().is_none_or(|&(first, _)| first > self.lsn());
        let answer = cache.pages.probe(leaf, key, at);
        Some(Box::pin(async move {
            let Some(page) = answer.await? else { return Ok(Some(Probed { value: None, lsn })) };
            // A record in flight may have changed the row, or removed it.
            if !is_current {
                return Ok(None);
            }
            let page = checked(page)?;
            let cell = page.search(0, &whole_key).ok().map(|slot| page.cell(slot));
            let cell = cell.filter(|cell| page.level() == 0 && !cell.external);
            Ok(cell
                .map(|cell| Probed { value: Some(Blob::from_slice(cell.value)), lsn: page.lsn() }))
        }))
    }
}
