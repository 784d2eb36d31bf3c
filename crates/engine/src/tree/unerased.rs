//! Free pages whose old contents still take room in storage, which knows nothing of the bitmaps.
//!
//! The writer knows them exactly. For its successors each bitmap has *marks*, one for eight pages: a page
//! that is free in the log and may have contents is always under a mark. A mark only says where to look.
//! Whether a page may be erased is decided by the bitmap alone, as it is whether it may be used again.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::sync::Notify;

use super::space::BITMAP_BYTES;

pub(super) const MARK_BYTES: usize = BITMAP_BYTES / 8;

/// A bit for each byte of a region's bitmap.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Marks(pub [u8; MARK_BYTES]);

impl Marks {
    pub const NONE: Self = Self([0; _]);

    pub fn mark(&mut self, page: usize) {
        self.0[page / 64] |= 1 << (page / 8 % 8);
    }

    pub fn covers(&self, page: usize) -> bool {
        self.0[page / 64] & 1 << (page / 8 % 8) != 0
    }

    /// Marks each page whose bit is set.
    pub fn mark_all(&mut self, bitmap: &[u8]) {
        let bytes = bitmap.iter().enumerate().filter(|&(_, &byte)| byte != 0);
        bytes.for_each(|(at, _)| self.mark(at * 8));
    }
}

/// Pages, by their region and their place in it.
#[derive(Default)]
pub(super) struct PageSet {
    /// Each with the number of its bits that are set, which is never zero.
    regions: BTreeMap<usize, (Box<[u8; BITMAP_BYTES]>, usize)>,
    len: usize,
}

impl PageSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn regions(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.regions.keys().copied()
    }

    pub fn bitmap(&self, region: usize) -> &[u8] {
        self.regions.get(&region).map_or(&[], |(bits, _)| &bits[..])
    }

    pub fn insert(&mut self, (region, page): (usize, usize)) {
        let (bits, count) = self.regions.entry(region).or_insert_with(|| (Box::new([0; _]), 0));
        if bits[page / 8] & 1 << (page % 8) == 0 {
            bits[page / 8] |= 1 << (page % 8);
            (*count, self.len) = (*count + 1, self.len + 1);
        }
    }

    /// False if it was not there.
    pub fn remove(&mut self, (region, page): (usize, usize)) -> bool {
        let Some((bits, count)) = self.regions.get_mut(&region) else { return false };
        if bits[page / 8] & 1 << (page % 8) == 0 {
            return false;
        }
        bits[page / 8] ^= 1 << (page % 8);
        (*count, self.len) = (*count - 1, self.len - 1);
        if *count == 0 {
            self.regions.remove(&region);
        }
        true
    }

    /// The places of a region's pages, in order.
    pub fn pages_of(&self, region: usize) -> impl Iterator<Item = usize> {
        let bytes = self.bitmap(region).iter().enumerate().filter(|&(_, &byte)| byte != 0);
        bytes.flat_map(|(at, &byte)| {
            (0..8).filter(move |bit| byte & 1 << bit != 0).map(move |bit| at * 8 + bit)
        })
    }
}

/// Tells the task that orders erasures how much there is to erase.
#[derive(Default)]
pub(crate) struct Backlog {
    /// As of the last batch.
    pages: AtomicUsize,
    /// There are pages that the applier has yet to count.
    has_uncounted: AtomicBool,
    pub grown: Notify,
}

impl Backlog {
    pub(super) fn set(&self, pages: usize) {
        self.pages.store(pages, Release);
        if pages > 0 {
            self.grown.notify_one();
        }
    }

    pub fn add_uncounted(&self) {
        self.has_uncounted.store(true, Release);
        self.grown.notify_one();
    }

    /// At most so many pages wait. The caller must order an erasure unless that is none.
    pub fn take(&self) -> usize {
        if self.has_uncounted.swap(false, AcqRel) { usize::MAX } else { self.pages.load(Acquire) }
    }
}
