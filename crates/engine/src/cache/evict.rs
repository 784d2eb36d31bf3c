//! A clock over the cache's buckets. A frame that has not been used for some passes (`usage.rs`) is
//! packed, or dropped at once if packing would not pay (`admission.rs`). A page that has stayed packed
//! for many passes is dropped. A leaf that is dropped may leave a filter of its keys (`filter.rs`).
//! Inner pages age at a pace of their own (`pace.rs`).
//!
//! The bound is soft: a page with changes that are not yet durable (R6), or one that the applier
//! has pinned, stays whatever the cache's size. So nobody ever waits for room, and half-served
//! commits cannot deadlock over it. R3 bounds that excess. The pages that open transactions
//! retain or claim may add to it (`deadlines.rs`, `claims.rs`).

use std::iter::successors;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use ledgerline_log::{PAGE_SIZE, PageId, prefetch};

use super::behind::Behind;
use super::charge::Charge;
use super::filter::KeyFilter;
use super::pace::Findings;
use super::packed::{Packed, Reason, is_mostly_one_prefix};
use super::usage::Class;
use super::{BUCKETS_PER_BLOCK, Cache, Entry, Frame, State};

/// The hand is shared, so it moves this far at a time. No cache has fewer buckets.
pub(super) const SWEEP_BUCKETS: usize = u64::BITS as usize;
/// Sweeps that are tried for each page of room that is wanted.
const SWEEPS_PER_PAGE: usize = 16;
/// One call for room turns the clock at most this often. Later calls do what it leaves undone.
const MAX_PASSES_FOR_ROOM: usize = 16;
/// The applier leaves this fraction of the bound to readers, who make room for their own misses.
const READERS_SHARE: usize = 32;
/// The frames of leaves that are not held keep this fraction of the cache. So however many the other pages
/// are, a pass takes long enough for a hot leaf to be used in it.
const LEAST_FRAMES_SHARE: usize = 12;
/// Held leaves leave this fraction of the cache to the others.
const UNHELD_SHARE: usize = 4;
/// The cache is crowded unless inner pages, held leaves and filters leave this fraction of it.
const LEAVES_SHARE: usize = 4;
/// Packed inner pages may take this fraction of the cache before they age as quickly as packed leaves do.
const PACKED_INNER_SHARE: usize = 2;
/// Packed pages are looked at in one pass of so many, or in each once frames are down to their share.
/// Filters have a share of their own, and are always looked at this seldom.
pub(super) const PACKED_STRIDE: usize = 8;

/// One move of the clock's hand.
struct Sweep {
    ages_leaves: bool,
    ages_packed: bool,
    ages_packed_inner: bool,
    ages_filters: bool,
    toll: u8,
    filter_look_cost: u8,
    freed_bytes: usize,
    found: Findings,
    held_leaves: usize,
}

/// What becomes of a frame that the hand comes to.
enum Verdict {
    Keep,
    Pack(Packed),
    Drop,
}

/// Returns the indexes of the bits that are set.
fn places_of(bits: u64) -> impl Iterator<Item = usize> {
    let rests = successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)));
    rests.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
}

impl Entry {
    /// Drops the page. Says whether the entry stays, as it does to hold a filter.
    fn keep_only(&mut self, filter: Option<KeyFilter>) -> bool {
        let Some(filter) = filter else { return false };
        self.state = State::Filtered(filter);
        true
    }
}

impl Cache {
    /// Returns the number of pages by which the cache is over its bound.
    pub fn excess(&self) -> usize {
        self.charged_bytes().saturating_sub(self.capacity).div_ceil(PAGE_SIZE)
    }

    /// Holds a leaf that a transaction has written to, since the applier will soon want it.
    pub fn hold(&self, leaf: PageId) {
        self.peek(leaf, |frame| frame.usage.hold_for_applier());
    }

    /// Drops a leaf that a bulk reader has passed, unless others seem to want it. Unlike the clock's
    /// evictions, that says nothing of how the other leaves on probation will fare.
    pub fn discard(&self, leaf: PageId) {
        self.bucket(leaf).write().retain(|entry| {
            let State::Ready(frame) = &entry.state else { return true };
            let stays = entry.id != leaf
                || frame.usage.class != Class::Probation
                || frame.usage.is_held_for_applier()
                || self.is_pinned(frame)
                || frame.page.lsn() > self.durable();
            if stays {
                return true;
            }
            let filter = self.filter_for(leaf, &frame.page);
            self.count_eviction(frame, 0);
            entry.keep_only(filter)
        });
    }

    /// Whether a page could be added without evicting another.
    pub fn has_room(&self) -> bool {
        self.cached_bytes() < self.capacity - self.capacity / 16
    }

    /// Rises by one each time half of the frames may have been replaced.
    pub fn turnover(&self) -> u64 {
        let frames = self.capacity / PAGE_SIZE / LEAST_FRAMES_SHARE;
        self.evictions.load(Relaxed) * 2 / frames as u64
    }

    /// Returns how often the clock's hand has gone round.
    pub fn clock_passes(&self) -> usize {
        self.tally.hand.load(Relaxed) / self.buckets
    }

    /// Brings the cache within its bound.
    pub fn trim(&self) {
        self.make_room(self.excess());
    }

    /// Evicts until there is room for so many more pages.
    pub(super) fn make_room(&self, pages: usize) {
        let bound = self.capacity - self.capacity / READERS_SHARE;
        // Twice as much, so that any excess shrinks.
        let mut wanted = 2 * pages * PAGE_SIZE;
        // Pages that are pinned or not yet durable stay however often the hand comes round.
        let most_sweeps = MAX_PASSES_FOR_ROOM * self.buckets / SWEEP_BUCKETS;
        for _ in 0..(pages * SWEEPS_PER_PAGE).min(most_sweeps) {
            // No sweep frees claimed pages or the writer's notes either.
            let least_bound = self.pace.least_bound(self.capacity, self.round.load(Relaxed))
                + self.claims.bytes()
                + self.tally.noted_bytes.load(Relaxed);
            if wanted == 0 || self.charged_bytes() <= bound.max(least_bound) {
                return;
            }
            wanted = wanted.saturating_sub(self.sweep());
        }
    }

    /// Moves the clock's hand once, and returns how many bytes that freed.
    fn sweep(&self) -> usize {
        // Take the next run of buckets. A new pass publishes the last one's counts of held
        // and retained frames.
        let hand = self.tally.hand.fetch_add(SWEEP_BUCKETS, Relaxed);
        let passes = hand / self.buckets;
        let first = hand & (self.buckets - 1);
        if first == 0 {
            self.tally.held.store(self.tally.held_so_far.swap(0, Relaxed), Relaxed);
            let inner_bytes = self.tally.inner_bytes.load(Relaxed);
            let taken = (inner_bytes, self.chunks.bytes());
            self.pace.begin_pass(taken, self.capacity, self.round.load(Relaxed));
            self.deadlines.begin_pass();
        }
        let Some(bucket_block) = self.bucket_blocks[first / BUCKETS_PER_BLOCK].get() else {
            return 0;
        };
        // Decide which kinds of entry age in this sweep.
        let ages_leaves = self.leaves_exceed_their_share();
        let is_stride = (passes + first / SWEEP_BUCKETS).is_multiple_of(PACKED_STRIDE);
        let (ages_packed, filter_look_cost) =
            (is_stride || !ages_leaves, self.cost_of_filter_look());
        let mut sweep = Sweep {
            ages_leaves,
            ages_packed,
            // While leaves have no frame to spare, room comes from packing inner pages, and not from dropping them.
            ages_packed_inner: ages_packed
                && (ages_leaves || self.packed_inner_bytes() > self.capacity / PACKED_INNER_SHARE),
            ages_filters: is_stride,
            toll: self.pace.toll(),
            filter_look_cost,
            freed_bytes: 0,
            found: Findings::default(),
            held_leaves: 0,
        };

        // Age the entries, and skip any bucket that is in use. Unless packed pages age too, only
        // the buckets that are marked as having a frame are visited.
        let framed = &bucket_block.framed[first % BUCKETS_PER_BLOCK / SWEEP_BUCKETS];
        let marked = framed.load(Relaxed);
        let buckets = &bucket_block.buckets[first % BUCKETS_PER_BLOCK..][..SWEEP_BUCKETS];
        let due = || places_of(if ages_packed { u64::MAX } else { marked });
        due().for_each(|at| prefetch::for_writing(&buckets[at]));
        for at in due() {
            let Some(mut bucket) = buckets[at].try_write() else { continue };
            bucket.retain(|entry| self.age(entry, &mut sweep));
            if bucket.len() <= 1 {
                bucket.shrink_to_fit();
            }
            let has_frame = |it: &Entry| matches!(it.state, State::Ready(_) | State::Behind(_));
            if marked >> at & 1 == 1 && !bucket.iter().any(has_frame) {
                framed.fetch_and(!(1 << at), Relaxed);
            }
        }
        self.tally.held_so_far.fetch_add(sweep.held_leaves, Relaxed);
        self.pace.count(&sweep.found);
        sweep.freed_bytes
    }

    fn leaves_exceed_their_share(&self) -> bool {
        let frames =
            self.tally.leaf_frames.load(Relaxed).saturating_sub(self.deadlines.retained_pages());
        let pages = self.capacity_in_pages();
        let held = self.tally.held.load(Relaxed).min(pages - pages / UNHELD_SHARE);
        frames.saturating_sub(held) * LEAST_FRAMES_SHARE > pages
    }

    /// Whether the inner pages do not fit, or they and the filters leave so little room that no leaf can
    /// stay for long.
    #[inline]
    pub fn is_crowded(&self) -> bool {
        let taken = self.tally.inner_bytes.load(Relaxed)
            + self.packed_inner_bytes()
            + self.tally.filter_bytes.load(Relaxed)
            + self.tally.held.load(Relaxed) * PAGE_SIZE;
        taken > self.capacity - self.capacity / LEAVES_SHARE || self.pace.is_dropping_inner_pages()
    }

    /// Says whether the entry stays.
    fn age(&self, entry: &mut Entry, sweep: &mut Sweep) -> bool {
        let frame = match &mut entry.state {
            State::Loading(_) => return true,
            State::Packed(_) if !sweep.ages_packed => return true,
            State::Packed(packed) if packed.reason == Reason::Inner && !sweep.ages_packed_inner => {
                return true;
            }
            State::Filtered(_) if !sweep.ages_filters => return true,
            State::Packed(_) => return self.age_packed(entry, sweep),
            State::Filtered(filter) => {
                let stays = filter.survive_look(sweep.filter_look_cost);
                if !stays {
                    sweep.freed_bytes += self.count_dropped_filter(filter);
                }
                return stays;
            }
            State::Behind(behind) => behind.frame(),
            State::Ready(frame) => frame,
        };
        if self.is_pinned(frame) && !self.is_claimed(entry.id, frame) {
            sweep.found.pinned_bytes += frame.charge().bytes();
        }
        let usage = &mut frame.usage;
        let (is_inner, is_held) = (usage.class == Class::Inner, usage.is_held());
        if is_held && !is_inner && self.count_if_retained(entry.id) {
            return true;
        }
        // A hold runs down in every pass, or those that are never released would pile up.
        let ages = sweep.ages_leaves || is_inner || is_held;
        let toll = if is_inner && !is_held { sweep.toll } else { 1 };
        if !ages || usage.survive_pass(toll) {
            sweep.held_leaves += usize::from(is_held && !is_inner);
            return true;
        }
        self.evict_frame(entry, sweep)
    }

    /// Says whether the entry stays, as it does if it is packed or cannot go yet.
    fn evict_frame(&self, entry: &mut Entry, sweep: &mut Sweep) -> bool {
        // A record that does not fit leaves the page of no use.
        if self.bring_up(entry).is_err() {
            let State::Behind(behind) = &mut entry.state else { unreachable!("records waited") };
            self.tally.waiting_bytes.fetch_sub(Behind::BYTES, Relaxed);
            sweep.freed_bytes += self.count_eviction(behind.frame(), 0);
            return false;
        }
        let State::Ready(frame) = &mut entry.state else { unreachable!("it has a frame") };
        match self.judge(entry.id, frame) {
            Verdict::Keep => true,
            Verdict::Pack(packed) => {
                sweep.freed_bytes += self.count_eviction(frame, packed.chain.size());
                entry.state = State::Packed(packed);
                true
            }
            Verdict::Drop => {
                if frame.usage.class == Class::Probation {
                    self.admission.remember(entry.id);
                }
                match frame.charge() {
                    Charge::Leaf => sweep.found.dropped_leaf_bytes += PAGE_SIZE,
                    Charge::Inner { bytes } => sweep.found.dropped_inner_bytes += bytes,
                }
                let filter = self.filter_for(entry.id, &frame.page);
                sweep.freed_bytes +=
                    self.count_eviction(frame, filter.as_ref().map_or(0, KeyFilter::bytes));
                entry.keep_only(filter)
            }
        }
    }

    fn is_pinned(&self, frame: &Frame) -> bool {
        let round = self.round.load(Acquire);
        round % 2 == 1 && frame.pinned.load(Relaxed) == round
    }

    fn is_claimed(&self, id: PageId, frame: &Frame) -> bool {
        frame.usage.class == Class::Inner && self.claims.has(id)
    }

    /// Decides what becomes of a frame whose credit has run out.
    fn judge(&self, id: PageId, frame: &mut Frame) -> Verdict {
        if self.is_pinned(frame) || self.is_claimed(id, frame) {
            return Verdict::Keep;
        }
        let is_awaited_by_nobody = !frame.usage.is_held();
        let is_worth_packing = match frame.usage.class {
            // Its transaction may be slow rather than gone, and would have to read it again.
            Class::Probation if frame.usage.is_held_for_applier() => true,
            Class::Probation | Class::Proven
                if is_awaited_by_nobody && self.filter_candidates.is_only_inserted_into(id) =>
            {
                false
            }
            Class::Probation => self.admission.packing_pays(),
            Class::Proven => true,
            Class::Inner => is_mostly_one_prefix(&frame.page),
            Class::Dense => false,
        };
        if is_worth_packing {
            if let Some(packed) = self.pack(id, frame) {
                return Verdict::Pack(packed);
            }
            if frame.usage.class == Class::Proven {
                frame.usage.mark_dense();
                return Verdict::Keep;
            }
        }
        if frame.page.lsn() > self.durable() { Verdict::Keep } else { Verdict::Drop }
    }

    /// Says whether the entry stays.
    fn age_packed(&self, entry: &mut Entry, sweep: &mut Sweep) -> bool {
        let State::Packed(packed) = &mut entry.state else { unreachable!("it is packed") };
        if packed.credit > 0 || packed.lsn > self.durable() {
            packed.credit = packed.credit.saturating_sub(sweep.toll);
            return true;
        }
        if packed.reason == Reason::MayReturn {
            self.admission.count_loss();
        }
        let mut filter = None;
        if self.filter_candidates.has(entry.id)
            && let Ok(frame) = self.frame_of(packed)
        {
            filter = self.filter_for(entry.id, &frame.page);
        }
        self.free_packed(packed);
        sweep.freed_bytes += packed.chain.size();
        sweep.found.dropped_leaf_bytes += packed.chain.size();
        entry.keep_only(filter)
    }

    /// Accounts for a frame that has gone and left `left_bytes` behind. Returns how many bytes that
    /// freed.
    fn count_eviction(&self, frame: &Frame, left_bytes: usize) -> usize {
        self.refund(frame.charge());
        self.evictions.fetch_add(1, Relaxed);
        frame.charge().bytes().saturating_sub(left_bytes)
    }
}
