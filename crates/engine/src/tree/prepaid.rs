//! Room that a leaf's summary has given up ahead of the writes that will use it (R14).
//!
//! A summary must never overstate its leaf's room. If it were exact, each insert would need a second record,
//! for the parent, which storage would keep and every replica apply. So a write that must lower the figure
//! lowers it by more than it needs, and the writer remembers the difference.
//!
//! A leaf has 4,000 free bytes, and gains a cell of 20. Its summary then says 3,008, and 972 bytes are *prepaid*.
//! The next 48 such cells are paid for from those, and leave the parent as it is.
//!
//! The rule is that the summary's room and the prepaid bytes together never exceed the leaf's free bytes. So it is
//! always safe to forget prepaid bytes. A failover forgets them all, and any record of a page forgets that page's,
//! unless its planner has said what is left. The leaf is then sent for somewhat early, and its summary corrected.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::{PAGE_SIZE, PageId, prefetch};

use super::presplit::least_room;
use super::summary::ROOM_UNIT;
use crate::cache::Cache;

/// A summary gives up this fraction of the room that its leaf has to spare. With a larger one, more leaves
/// would seem to be full after a failover.
const PREPAID_SHARE: u16 = 4;
/// The table takes at most this fraction of the cache. That covers more leaves than the cache has room for in parents.
const CACHE_SHARE: usize = 4;
const PAGES_PER_BLOCK: usize = PAGE_SIZE / size_of::<AtomicU16>();

type Block = Box<[AtomicU16; PAGES_PER_BLOCK]>;

/// The prepaid bytes of each page, as of the last round. Only the applier changes them, between rounds.
pub(crate) struct Prepaid {
    /// The list and each of its blocks are allocated when first needed, so that a volume without summaries pays nothing.
    blocks: OnceLock<Box<[OnceLock<Block>]>>,
    most_blocks: usize,
}

/// A leaf's prepaid bytes after a round.
pub(crate) type Balance = (PageId, u16);

impl Prepaid {
    pub fn new(cache_pages: usize) -> Self {
        Self { blocks: OnceLock::new(), most_blocks: cache_pages / CACHE_SHARE }
    }

    #[inline]
    fn place_of(&self, leaf: PageId) -> Option<&AtomicU16> {
        let block = self.blocks.get()?.get(leaf.0 as usize / PAGES_PER_BLOCK)?.get()?;
        Some(&block[leaf.0 as usize % PAGES_PER_BLOCK])
    }

    #[inline]
    pub(super) fn of(&self, leaf: PageId) -> u16 {
        self.place_of(leaf).map_or(0, |bytes| bytes.load(Relaxed))
    }

    #[inline]
    pub(super) fn prefetch(&self, leaf: PageId) {
        if let Some(bytes) = self.place_of(leaf) {
            prefetch::for_reading(bytes);
        }
    }

    /// Chooses the room that a summary is to give, if it gave `logged` so far. Its leaf has `room` free bytes after
    /// growing by `growth`. The old figure stays while it is true and not much too low.
    #[inline]
    pub(super) fn room_to_log(&self, leaf: PageId, logged: u16, room: u16, growth: usize) -> u16 {
        if leaf.0 as usize / PAGES_PER_BLOCK >= self.most_blocks {
            return room;
        }
        // Transactions go by the summary, and would read a leaf that seemed to be nearly full.
        let spare = room.saturating_sub(least_room(growth) as u16);
        let lowest = (room - spare / PREPAID_SHARE) / ROOM_UNIT * ROOM_UNIT;
        if (lowest..=room).contains(&logged) { logged } else { lowest }
    }

    /// Takes in a round. `changed` is every page that it had a record for.
    pub fn end_round(
        &self,
        cache: &Cache,
        changed: impl Iterator<Item = PageId>,
        balances: impl Iterator<Item = Balance>,
    ) {
        if self.blocks.get().is_some() {
            for bytes in changed.filter_map(|page| self.place_of(page)) {
                bytes.store(0, Relaxed);
            }
        }
        for (leaf, balance) in balances {
            let new_place = || (balance > 0).then(|| self.make_place(cache, leaf));
            if let Some(bytes) = self.place_of(leaf).or_else(new_place) {
                bytes.store(balance, Relaxed);
            }
        }
    }

    #[cold]
    fn make_place(&self, cache: &Cache, leaf: PageId) -> &AtomicU16 {
        let no_blocks = || (0..self.most_blocks).map(|_| OnceLock::new()).collect();
        let block = &self.blocks.get_or_init(no_blocks)[leaf.0 as usize / PAGES_PER_BLOCK];
        let new_block = || {
            cache.charge_for_notes(PAGE_SIZE);
            Box::new([const { AtomicU16::new(0) }; PAGES_PER_BLOCK])
        };
        &block.get_or_init(new_block)[leaf.0 as usize % PAGES_PER_BLOCK]
    }
}
