//! A clock over the cache's buckets. It packs a page that has not been used for a pass or two, and
//! drops one that has stayed packed for many.
//!
//! The bound is soft: a page with changes that are not yet durable (R6), or one that the applier
//! has pinned, stays whatever the cache's size. So nobody ever waits for room, and half-served
//! commits cannot deadlock over it. R3 bounds the excess.

use std::sync::atomic::Ordering::{Acquire, Relaxed};

use ledgerline_log::PAGE_SIZE;

use super::packed::Packed;
use super::{Cache, Entry, Frame, SHELF_BUCKETS, State};

const UNASKED_BYTES: usize = 2 << 30;
/// The hand is shared, so it moves this far at a time. No cache has fewer buckets.
const SWEEP_BUCKETS: usize = 16;
/// Sweeps that are tried for each page of room that is wanted.
const SWEEPS_PER_PAGE: usize = 64;
/// Passes for which a page is kept from storage, if it takes its full size, and in proportion more
/// if it takes less. About what a read from storage costs, in packings and unpackings.
const STORAGE_PASSES: usize = 24;
/// Frames keep this fraction of the cache, so that a leaf lasts from its write to the applier's round.
const LEAST_FRAMES_SHARE: usize = 8;
/// When they are down to that, a pass counts as this many.
const HURRIED_PASSES: u8 = 8;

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
}

impl Cache {
    /// Pages over the bound.
    pub fn excess(&self) -> usize {
        self.cached_bytes().saturating_sub(self.capacity).div_ceil(PAGE_SIZE)
    }

    /// Whether a page could be added without evicting another.
    pub fn has_room(&self) -> bool {
        self.cached_bytes() < self.capacity - self.capacity / 16
    }

    /// Whether a replica should take a page that no reader has asked for. It pays for each such page
    /// with every later record, so a large cache is only partly filled that way.
    pub fn has_room_for_unasked(&self) -> bool {
        self.has_room() && self.cached_bytes() < UNASKED_BYTES.max(self.capacity / 4)
    }

    /// Rises by one each time half of the frames may have been replaced.
    pub fn turnover(&self) -> u64 {
        let frames = self.capacity / PAGE_SIZE / LEAST_FRAMES_SHARE;
        self.evictions.load(Relaxed) * 2 / frames as u64
    }

    /// Makes about so many pages of room, or less if that brings the cache within its bound.
    pub fn trim(&self, pages: usize) {
        // Twice as much, so that any excess shrinks.
        let mut wanted = 2 * pages * PAGE_SIZE;
        for _ in 0..pages * SWEEPS_PER_PAGE {
            if wanted == 0 || self.excess() == 0 {
                return;
            }
            wanted = wanted.saturating_sub(self.sweep());
        }
    }

    /// Says how many bytes that freed.
    fn sweep(&self) -> usize {
        let first = self.tally.hand.fetch_add(SWEEP_BUCKETS, Relaxed) & (self.buckets - 1);
        let Some(shelf) = self.shelves[first / SHELF_BUCKETS].get() else { return 0 };
        let frames = self.tally.frames.load(Relaxed);
        let hurried = frames * PAGE_SIZE * LEAST_FRAMES_SHARE <= self.capacity;
        let mut freed = 0;
        for bucket in &shelf[first % SHELF_BUCKETS..][..SWEEP_BUCKETS] {
            let Some(mut bucket) = bucket.try_write() else { continue };
            bucket.retain(|entry| self.pass(entry, hurried, &mut freed));
        }
        freed
    }

    /// Ages the entry, and says whether it stays.
    fn pass(&self, entry: &mut Entry, hurried: bool, freed: &mut usize) -> bool {
        match &mut entry.state {
            State::Loading(_) => true,
            State::Ready(_) if hurried => true,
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
                match Packed::new(frame) {
                    Some(mut packed) => {
                        let passes = STORAGE_PASSES * PAGE_SIZE / packed.size();
                        packed.credit = passes.try_into().unwrap_or(u8::MAX);
                        *freed += self.count_eviction(packed.size());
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
                if packed.credit > 0 || packed.lsn() > self.durable() {
                    let passes = if hurried { HURRIED_PASSES } else { 1 };
                    packed.credit = packed.credit.saturating_sub(passes);
                    return true;
                }
                self.tally.packed_bytes.fetch_sub(packed.size(), Relaxed);
                *freed += packed.size();
                false
            }
        }
    }

    /// A frame has gone, and left so many bytes behind. Says how many that freed.
    fn count_eviction(&self, packed_bytes: usize) -> usize {
        self.tally.packed_bytes.fetch_add(packed_bytes, Relaxed);
        self.tally.frames.fetch_sub(1, Relaxed);
        self.evictions.fetch_add(1, Relaxed);
        PAGE_SIZE - packed_bytes
    }
}
