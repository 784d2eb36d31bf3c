//! Asking storage whether a leaf may hold a key, in place of reading the leaf (R14).
//!
//! An insert under a random key needs its leaf only to learn that the key is new, and so does a
//! client that looks for the key first. Storage can mostly tell that from a filter in its memory, and
//! the row is then logged blind. If the key is there, as for a client's retry, the answer is the leaf. That is
//! searched and not kept, since the cache has not collected the records that came while it was on its way.

use std::sync::atomic::{AtomicI16, Ordering::Relaxed};

use ledgerline_host::BoxFuture;
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::{ProbeDepth, ProbedPages, ReadError};
use ledgerline_log::{Lsn, Page, PageId, ReadPoint};

use super::in_flight::MissSource;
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

/// Probes that are under way together.
pub(crate) struct Probes<T> {
    /// The keys that were sent, in the order in which `answer` counts them.
    pub asked: Vec<(T, Coverage)>,
    pub answer: BoxFuture<'static, Result<ProbedPages, ReadError>>,
}

/// What the writer knows of the records that a probe's answer will lack. None of them adds the key.
#[derive(Clone, Copy)]
pub(crate) struct Coverage {
    /// The last batch on which the key's absence depends.
    lsn: Lsn,
    /// Whether the leaf that storage has is the leaf as of the probe's base.
    is_current: bool,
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
    /// are evicted, it is better to have them, if there is room. In a large volume that says nothing of the leaves
    /// that inserts go to: the score may be that of other trees, or of the look-ups that a new writer served as a replica.
    #[inline]
    pub fn prefers_probe(&self, tree: TreeId, purpose: Purpose) -> bool {
        let least = if purpose == Purpose::Insert { 0 } else { LEAST_SCORE_FOR_READS };
        let will_not_stay = || {
            purpose == Purpose::Insert && self.admission.is_volume_large()
                || !self.admission.packing_pays()
                || self.is_crowded()
        };
        self.probing.is_forced
            || self.probing.score(tree, purpose).load(Relaxed) >= least && will_not_stay()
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

    /// Whether a probe may stand in for a read of the leaf. It may not if that is cached, or had better be.
    fn may_probe(&self, leaf: PageId) -> bool {
        !self.bucket(leaf).read().iter().any(|entry| entry.id == leaf)
            && (self.probing.is_forced || !self.admission.would_prove(leaf))
    }
}

impl Coverage {
    /// Says what storage's answer shows of the key. `None` means that the leaf has to be read after all.
    pub fn judge(self, key: &[u8], answer: Option<Page>) -> Result<Option<Probed>> {
        let Some(page) = answer else { return Ok(Some(Probed { value: None, lsn: self.lsn })) };
        // A record in flight may have changed the row, or removed it.
        if !self.is_current {
            return Ok(None);
        }
        let page = checked(page)?;
        let cell = page.search(0, key).ok().map(|slot| page.cell(slot));
        let cell = cell.filter(|cell| page.level() == 0 && !cell.external);
        Ok(cell.map(|cell| Probed { value: Some(Blob::from_slice(cell.value)), lsn: page.lsn() }))
    }
}

impl Base {
    /// Asks storage whether `leaf` has the key as of this base, and with what value. `None` means that the leaf has
    /// to be read.
    pub fn probe(&self, leaf: PageId, key: &[u8]) -> Option<Probe> {
        let (cache, hash) = (&self.cache, KeyHash::of(key));
        if !cache.may_probe(leaf) {
            return None;
        }
        let source = cache.miss_source.lock();
        let (at, coverage) = (self.point_to_probe(&source)?, self.coverage(&source, leaf, hash)?);
        drop(source);
        cache.counters.probes.inc();
        let (answer, key) = (cache.pages.probe(leaf, hash, at), Key::from_slice(key));
        Some(Box::pin(async move { coverage.judge(&key, answer.await?) }))
    }

    /// Does the same for many keys, which share one request and one wake-up. `name` gives each one's leaf and hash.
    /// Those whose leaves have to be read are left out, and `None` means all of them.
    pub fn probe_all<T>(
        &self,
        mut keys: Vec<T>,
        depth: ProbeDepth,
        name: impl Fn(&T) -> (PageId, KeyHash),
    ) -> Option<Probes<T>> {
        let cache = &self.cache;
        keys.retain(|key| cache.may_probe(name(key).0));
        let source = cache.miss_source.lock().clone();
        let at = self.point_to_probe(&source)?;
        let (mut names, mut asked) =
            (Vec::with_capacity(keys.len()), Vec::with_capacity(keys.len()));
        for key in keys {
            let (leaf, hash) = name(&key);
            if let Some(coverage) = self.coverage(&source, leaf, hash) {
                names.push((leaf, hash));
                asked.push((key, coverage));
            }
        }
        cache.counters.probes.inc_by(names.len() as u64);
        (!names.is_empty())
            .then(|| Probes { asked, answer: cache.pages.probe_all(names, at, depth) })
    }

    fn point_to_probe(&self, source: &MissSource) -> Option<ReadPoint> {
        // After this base, a split may have moved the key to another leaf.
        let at = if source.durable.lsn() <= self.lsn() { &source.durable } else { &self.point };
        (!self.cache.is_closed()).then(|| at.clone())
    }

    /// Searches the records that storage's answer will not cover. `source` must have been taken after the leaf was
    /// found not to be cached, and so after this base's batch had been applied. Each of the leaf's records up to that
    /// batch is then durable, or is listed as in flight.
    #[inline]
    fn coverage(&self, source: &MissSource, leaf: PageId, key: KeyHash) -> Option<Coverage> {
        let mut coverage = Coverage { lsn: source.durable.lsn().min(self.lsn()), is_current: true };
        for (lsn, change) in source.records_of(leaf) {
            if key.may_be_added_by(change) {
                return None;
            }
            coverage.lsn = lsn.min(self.lsn());
            coverage.is_current &= lsn > self.lsn();
        }
        Some(coverage)
    }
}
