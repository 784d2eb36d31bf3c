//! Ranges of objects that were read or written lately. Objects never change, so nothing here is stale.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_log::PageId;

/// The oldest ranges are dropped beyond this.
pub const CAPACITY_BYTES: usize = 288 << 20;
/// About what an entry takes beside its bytes.
const ENTRY_BYTES: usize = 256;
/// All the lists of blocks' pages are dropped beyond this.
const MOST_LIST_BYTES: usize = 32 << 20;

/// An object's name, and an offset in it.
type Place = (Arc<str>, u64);

#[derive(Default)]
pub struct Cache {
    ranges: BTreeMap<Place, Bytes>,
    oldest_first: VecDeque<Place>,
    bytes: usize,
    /// The pages of each block that a look-up has opened, in order. A read asks every layer for one
    /// block, and most of those lack the page, so this saves opening them again.
    page_lists: BTreeMap<Place, Vec<PageId>>,
    list_bytes: usize,
}

impl Cache {
    /// Says whether the block at this offset is known to have no entry for the page.
    pub fn lacks(&self, name: &Arc<str>, offset: u64, page: PageId) -> bool {
        let list = self.page_lists.get(&(name.clone(), offset));
        list.is_some_and(|pages| pages.binary_search(&page).is_err())
    }

    /// Notes all the pages of a block, which must have passed its checks.
    pub fn note_pages(&mut self, name: &Arc<str>, offset: u64, pages: Vec<PageId>) {
        if self.list_bytes > MOST_LIST_BYTES {
            (self.page_lists, self.list_bytes) = Default::default();
        }
        let bytes = ENTRY_BYTES + pages.capacity() * size_of::<PageId>();
        if self.page_lists.insert((name.clone(), offset), pages).is_none() {
            self.list_bytes += bytes;
        }
    }

    /// Returns the range, if the nearest entry that starts at or before it has it all.
    pub fn get(&self, name: &Arc<str>, range: &Range<u64>) -> Option<Bytes> {
        let ((found, start), bytes) =
            self.ranges.range(..=(name.clone(), range.start)).next_back()?;
        let is_within = found == name && range.end - start <= bytes.len() as u64;
        is_within.then(|| bytes.slice((range.start - start) as usize..(range.end - start) as usize))
    }

    pub fn insert(&mut self, name: &Arc<str>, offset: u64, bytes: Bytes) {
        let place = (name.clone(), offset);
        self.bytes += bytes.len();
        match self.ranges.insert(place.clone(), bytes) {
            Some(replaced) => self.bytes -= replaced.len(),
            None => self.oldest_first.push_back(place),
        }
        while self.bytes + self.ranges.len() * ENTRY_BYTES > CAPACITY_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.ranges.remove(&oldest).map_or(0, |bytes| bytes.len());
        }
    }

    /// Drops what is held of an object, since some of it has turned out to be damaged.
    pub fn forget(&mut self, name: &Arc<str>) {
        self.oldest_first.retain(|place| {
            if place.0 == *name {
                self.bytes -= self.ranges.remove(place).map_or(0, |bytes| bytes.len());
            }
            place.0 != *name
        });
    }
}
