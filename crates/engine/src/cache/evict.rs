//! A clock over the cache's buckets. It packs a page that has not been used for a pass or two, and
//! drops one that has stayed packed for many.
//!
//! The bound is soft: a page with changes that are not yet durable (R6), or one that the applier
//! has pinned, stays whatever the cache's size. So nobody ever waits for room, and half-served
//! commits cannot deadlock over it. R3 bounds the excess.

use std::iter::successors;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use ledgerline_log::{PAGE_SIZE, PageId, prefetch};

use super::behind::Behind;
use super::{Cache, Entry, Frame, SHELF_BUCKETS, State};

/// The hand is shared, so it moves this far at a time. No cache has fewer buckets.
pub(super) const SWEEP_BUCKETS: usize = u64::BITS as usize;
/// Sweeps that are tried for each page of room that is wanted.
const SWEEPS_PER_PAGE: usize = 16;
/// One call for room turns the clock at most this often. Later calls do what it leaves undone.
const MAX_PASSES_FOR_ROOM: usize = 16;
/// Passes for which a page is kept from storage, if it takes its full size, and in proportion more
/// if it takes less. About what a read from storage costs, in packings and unpackings.
const STORAGE_PASSES: usize = 48;
/// Passes for which a leaf waits for the applier, which would otherwise unpack every leaf of every
/// commit on its own, and so fall further behind.
const WRITE_PASSES: u8 = 16;
/// The applier leaves this fraction of the bound to readers, who make room for their own misses.
const READERS_SHARE: usize = 32;
/// Frames keep this fraction of the cache.
const LEAST_FRAMES_SHARE: usize = 12;
/// Packed pages are looked at in one pass of so many, or in each once frames are down to their share.
const PACKED_STRIDE: usize = 8;

impl Frame {
    /// What a use of the page earns it.
    #[inline]
    pub(super) fn full_credit(&self) -> u8 {
        match (self.dense, self.page.level()) {
            (true, _) => STORAGE_PASSES as u8,
            (false, 0) => 1,
            (false, _) => 8,
        }
    }

    /// The write that it was held for has been applied.
    #[inline]
    pub(super) fn release(&mut self) {
        if !self.dense && self.page.level() == 0 {
            *self.credit.get_mut() = 0;
        }
    }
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
        self.peek(leaf, |frame| {
            if frame.credit.load(Relaxed) < WRITE_PASSES {
                frame.credit.store(WRITE_PASSES, Relaxed);
            }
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
        let Some(shelf) = self.shelves[first / SHELF_BUCKETS].get() else { return 0 };
        let frames = self.tally.frames.load(Relaxed);
        let ages_frames = frames * PAGE_SIZE * LEAST_FRAMES_SHARE > self.capacity;
        let ages_packed =
            !ages_frames || (passes + first / SWEEP_BUCKETS).is_multiple_of(PACKED_STRIDE);

        let framed = &shelf.framed[first % SHELF_BUCKETS / SWEEP_BUCKETS];
        let marked = framed.load(Relaxed);
        let buckets = &shelf.buckets[first % SHELF_BUCKETS..][..SWEEP_BUCKETS];
        let due = || places_of(if ages_packed { u64::MAX } else { marked });
        due().for_each(|at| prefetch::for_writing(&buckets[at]));
        let mut freed = 0;
        for at in due() {
            let Some(mut bucket) = buckets[at].try_write() else { continue };
            bucket.retain(|entry| match entry.state {
                State::Ready(_) | State::Behind(_) if ages_frames => self.age(entry, &mut freed),
                State::Packed(_) if ages_packed => self.age(entry, &mut freed),
                _ => true,
            });
            if bucket.len() <= 1 {
                bucket.shrink_to_fit();
            }
            let has_frame = |it: &Entry| matches!(it.state, State::Ready(_) | State::Behind(_));
            if marked >> at & 1 == 1 && !bucket.iter().any(has_frame) {
                framed.fetch_and(!(1 << at), Relaxed);
            }
        }
        freed
    }

    /// Says whether the entry stays.
    fn age(&self, entry: &mut Entry, freed: &mut usize) -> bool {
        match &mut entry.state {
            State::Loading(_) => true,
            State::Behind(behind) => {
                let credit = behind.frame().credit.get_mut();
                if *credit > 0 {
                    *credit -= 1;
                    return true;
                }
                // A record that does not fit leaves the page of no use.
                if self.bring_up(entry).is_err() {
                    self.tally.waiting_bytes.fetch_sub(Behind::BYTES, Relaxed);
                    *freed += self.count_eviction(0);
                    return false;
                }
                self.age(entry, freed)
            }
            State::Ready(frame) => {
                let credit = frame.credit.get_mut();
                if *credit > 0 {
                    *credit -= 1;
                    return true;
                }
                let round = self.round.load(Acquire);
                if round % 2 == 1 && *frame.pinned.get_mut() == round {
                    return true;
                }
                if frame.dense {
                    let stays = frame.page.lsn() > self.durable();
                    if !stays {
                        *freed += self.count_eviction(0);
                    }
                    return stays;
                }
                match self.pack(entry.id, frame) {
                    Some(mut packed) => {
                        let looks =
                            STORAGE_PASSES * PAGE_SIZE / packed.chain.size() / PACKED_STRIDE;
                        packed.credit = looks.try_into().unwrap_or(u8::MAX);
                        *freed += self.count_eviction(packed.chain.size());
                        entry.state = State::Packed(packed);
                    }
                    None => {
                        frame.dense = true;
                        *frame.credit.get_mut() = frame.full_credit();
                    }
                }
                true
            }
            State::Packed(packed) => {
                if packed.credit > 0 || packed.lsn > self.durable() {
                    packed.credit = packed.credit.saturating_sub(1);
                    return true;
                }
                self.chunks.free(&packed.chain);
                *freed += packed.chain.size();
                false
            }
        }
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
