//! A clock over the cache's buckets.
//!
//! The bound is soft: a page with changes that are not yet durable (R6), or one that the applier
//! has pinned, stays whatever the cache's size. So nobody ever waits for room, and half-served
//! commits cannot deadlock over it. R3 bounds the excess.

use std::sync::atomic::Ordering::{Acquire, Relaxed};

use ledgerline_log::PAGE_SIZE;

use super::{Cache, Entry, SHELF_BUCKETS, State};

const UNASKED_PAGES: usize = (2 << 30) / PAGE_SIZE;

impl Cache {
    /// Pages over the bound.
    pub fn excess(&self) -> usize {
        self.cached.load(Relaxed).saturating_sub(self.capacity)
    }

    /// Whether a page could be added without evicting another.
    pub fn has_room(&self) -> bool {
        self.cached.load(Relaxed) < self.capacity - self.capacity / 16
    }

    /// Whether a replica should take a page that no reader has asked for. It pays for each such page
    /// with every later record, so a large cache is only partly filled that way.
    pub fn has_room_for_unasked(&self) -> bool {
        self.has_room() && self.cached.load(Relaxed) < UNASKED_PAGES.max(self.capacity / 4)
    }

    /// Rises by one each time an eighth of the cache has been replaced.
    pub fn turnover(&self) -> u64 {
        self.evictions.load(Relaxed) * 8 / self.capacity as u64
    }

    /// Evicts until the cache is within its bound, or `effort` buckets have been looked at.
    pub fn trim(&self, effort: usize) {
        for _ in 0..effort {
            if self.excess() == 0 {
                return;
            }
            let index = self.hand.fetch_add(1, Relaxed) & (self.buckets - 1);
            let Some(shelf) = self.shelves[index / SHELF_BUCKETS].get() else { continue };
            let Some(mut bucket) = shelf[index % SHELF_BUCKETS].try_write() else { continue };
            let before = bucket.len();
            bucket.retain(|entry| self.spare(entry));
            let evicted = before - bucket.len();
            if evicted > 0 {
                self.cached.fetch_sub(evicted, Relaxed);
                self.evictions.fetch_add(evicted as u64, Relaxed);
            }
        }
    }

    fn spare(&self, entry: &mut Entry) -> bool {
        let State::Ready(frame) = &mut entry.state else { return true };
        let credit = frame.credit.get_mut();
        if *credit > 0 {
            *credit -= 1;
            return true;
        }
        let round = self.round.load(Acquire);
        (round % 2 == 1 && *frame.pinned.get_mut() == round) || frame.page.lsn() > self.durable()
    }
}
