//! A clock over the cache's buckets. A frame that has not been used for some passes (`usage.rs`) is
//! packed, or dropped at once if packing would not pay (`admission.rs`). A page that has stayed packed
//! for many passes is dropped.
//!
//! The bound is soft: a page with changes that are not yet durable (R6), or one that the applier
//! has pinned, stays whatever the cache's size. So nobody ever waits for room, and half-served
//! commits cannot deadlock over it. R3 bounds the excess.

use std::iter::successors;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use ledgerline_log::{PAGE_SIZE, PageId, prefetch};

use super::behind::Behind;
use super::packed::{Packed, Reason};
use super::usage::Class;
use super::{Cache, Entry, Frame, SHELF_BUCKETS, State};

/// The hand is shared, so it moves this far at a time. No cache has fewer buckets.
pub(super) const SWEEP_BUCKETS: usize = u64::BITS as usize;
/// Sweeps that are tried for each page of room that is wanted.
const SWEEPS_PER_PAGE: usize = 16;
/// One call for room turns the clock at most this often. Later calls do what it leaves undone.
const MAX_PASSES_FOR_ROOM: usize = 16;
/// The applier leaves this fraction of the bound to readers, who make room for their own misses.
const READERS_SHARE: usize = 32;
/// Frames keep this fraction of the cache, not counting the *sheltered* ones: inner pages, and those
/// that are held. So however many those are, a pass takes long enough for a hot leaf to be used in it.
const LEAST_FRAMES_SHARE: usize = 12;
/// Sheltered frames leave this fraction of the cache to the others.
const UNSHELTERED_SHARE: usize = 4;
/// Packed pages are looked at in one pass of so many, or in each once frames are down to their share.
pub(super) const PACKED_STRIDE: usize = 8;

/// One move of the clock's hand.
struct Sweep {
    ages_frames: bool,
    ages_packed: bool,
    freed_bytes: usize,
    sheltered_frames: usize,
}

/// What becomes of a frame that the hand comes to.
enum Verdict {
    Keep,
    Pack(Packed),
    Drop,
}

/// Of the bits that are set.
fn places_of(bits: u64) -> impl Iterator<Item = usize> {
    let rests = successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)));
    rests.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize)
}

impl Cache {
    /// Pages over the bound.
    pub fn excess(&self) -> usize {
        self.cached_bytes().saturating_sub(self.capacity).div_ceil(PAGE_SIZE)
    }

    /// A transaction has written to this leaf, so the applier will soon want it.
    pub fn hold(&self, leaf: PageId) {
        self.peek(leaf, |frame| frame.usage.hold_for_applier());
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

    /// Brings the cache within its bound.
    pub fn trim(&self) {
        self.make_room(self.excess());
    }

    /// For so many pages, unless there is enough.
    pub(super) fn make_room(&self, pages: usize) {
        let bound = self.capacity - self.capacity / READERS_SHARE;
        // Twice as much, so that any excess shrinks.
        let mut wanted = 2 * pages * PAGE_SIZE;
        // Pages that are pinned or not yet durable stay however often the hand comes round.
        let most_sweeps = MAX_PASSES_FOR_ROOM * self.buckets / SWEEP_BUCKETS;
        for _ in 0..(pages * SWEEPS_PER_PAGE).min(most_sweeps) {
            if wanted == 0 || self.cached_bytes() <= bound {
                return;
            }
            wanted = wanted.saturating_sub(self.sweep());
        }
    }

    /// Says how many bytes that freed.
    fn sweep(&self) -> usize {
        let hand = self.tally.hand.fetch_add(SWEEP_BUCKETS, Relaxed);
        let (passes, first) = (hand / self.buckets, hand & (self.buckets - 1));
        if first == 0 {
            self.tally.sheltered.store(self.tally.sheltered_so_far.swap(0, Relaxed), Relaxed);
        }
        let Some(shelf) = self.shelves[first / SHELF_BUCKETS].get() else { return 0 };
        let ages_frames = self.frames_exceed_their_share();
        let ages_packed =
            !ages_frames || (passes + first / SWEEP_BUCKETS).is_multiple_of(PACKED_STRIDE);
        let mut sweep = Sweep { ages_frames, ages_packed, freed_bytes: 0, sheltered_frames: 0 };

        let framed = &shelf.framed[first % SHELF_BUCKETS / SWEEP_BUCKETS];
        let marked = framed.load(Relaxed);
        let buckets = &shelf.buckets[first % SHELF_BUCKETS..][..SWEEP_BUCKETS];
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
        self.tally.sheltered_so_far.fetch_add(sweep.sheltered_frames, Relaxed);
        sweep.freed_bytes
    }

    fn frames_exceed_their_share(&self) -> bool {
        let (frames, pages) = (self.tally.frames.load(Relaxed), self.capacity_in_pages());
        let sheltered = self.tally.sheltered.load(Relaxed).min(pages - pages / UNSHELTERED_SHARE);
        frames.saturating_sub(sheltered) * LEAST_FRAMES_SHARE > pages
    }

    /// Says whether the entry stays.
    fn age(&self, entry: &mut Entry, sweep: &mut Sweep) -> bool {
        let usage = match &mut entry.state {
            State::Loading(_) => return true,
            State::Packed(packed) => return !sweep.ages_packed || self.age_packed(packed, sweep),
            State::Behind(behind) => &mut behind.frame().usage,
            State::Ready(frame) => &mut frame.usage,
        };
        // A hold runs down in every pass, or those that are never released would pile up.
        let ages = sweep.ages_frames || usage.is_held();
        if !ages || usage.survive_pass() {
            sweep.sheltered_frames += usize::from(usage.is_held() || usage.class == Class::Inner);
            return true;
        }
        self.evict_frame(entry, sweep)
    }

    /// Says whether the entry stays, as it does if it is packed or cannot go yet.
    fn evict_frame(&self, entry: &mut Entry, sweep: &mut Sweep) -> bool {
        // A record that does not fit leaves the page of no use.
        if self.bring_up(entry).is_err() {
            self.tally.waiting_bytes.fetch_sub(Behind::BYTES, Relaxed);
            sweep.freed_bytes += self.count_eviction(0);
            return false;
        }
        let State::Ready(frame) = &mut entry.state else { unreachable!("it has a frame") };
        match self.judge(entry.id, frame) {
            Verdict::Keep => true,
            Verdict::Pack(packed) => {
                sweep.freed_bytes += self.count_eviction(packed.chain.size());
                entry.state = State::Packed(packed);
                true
            }
            Verdict::Drop => {
                if frame.usage.class == Class::Probation {
                    self.admission.remember(entry.id);
                }
                sweep.freed_bytes += self.count_eviction(0);
                false
            }
        }
    }

    /// For a frame whose credit has run out.
    fn judge(&self, id: PageId, frame: &mut Frame) -> Verdict {
        let round = self.round.load(Acquire);
        if round % 2 == 1 && *frame.pinned.get_mut() == round {
            return Verdict::Keep;
        }
        let is_worth_packing = match frame.usage.class {
            // Its transaction may be slow rather than gone, and would have to read it again.
            Class::Probation if frame.usage.is_held_for_applier() => true,
            Class::Probation => self.admission.packing_pays(),
            Class::Proven | Class::Inner => true,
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

    /// Says whether the page stays.
    fn age_packed(&self, packed: &mut Packed, sweep: &mut Sweep) -> bool {
        if packed.credit > 0 || packed.lsn > self.durable() {
            packed.credit = packed.credit.saturating_sub(1);
            return true;
        }
        if packed.reason == Reason::MayReturn {
            self.admission.count_loss();
        }
        self.chunks.free(&packed.chain);
        sweep.freed_bytes += packed.chain.size();
        false
    }

    /// The page has been given a frame, under its bucket's latch.
    pub(super) fn count_frame(&self, id: PageId) {
        self.tally.frames.fetch_add(1, Relaxed);
        let (shelf, index) = self.shelf(id);
        shelf.framed[index / SWEEP_BUCKETS].fetch_or(1 << (index % SWEEP_BUCKETS), Relaxed);
    }

    /// A frame has gone, and left so many bytes behind. Says how many that freed.
    fn count_eviction(&self, packed_bytes: usize) -> usize {
        self.tally.frames.fetch_sub(1, Relaxed);
        self.evictions.fetch_add(1, Relaxed);
        PAGE_SIZE - packed_bytes
    }
}
