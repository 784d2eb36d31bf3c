//! Which pages are in use. The volume is cut into regions, whose first page is a bitmap of the rest.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use ledgerline_log::page::Cell;
use ledgerline_log::{Malformed, Page, PageId};

use super::merge::read_pinned;
use super::{NO_TREE, RESERVED_PAGES, Records, Reservation, SPACE_HEADER, TreeId};
use crate::cache::Cache;
use crate::{Error, Result};

const BITMAP_BYTES: usize = 4096;
const REGION_PAGES: usize = BITMAP_BYTES * 8;
/// Trees store page ids in 32 bits.
const MAX_REGIONS: usize = (1 << 32) / REGION_PAGES;
const BAD_BITMAP: Malformed = Malformed("map of free pages");

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub first: PageId,
    pub pages: u32,
}

impl Extent {
    pub fn single(page: PageId) -> Self {
        Self { first: page, pages: 1 }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Header {
    /// Earlier regions are full. Spares a new writer the reading of every bitmap.
    first_open: u32,
    trees_created: u32,
}

pub(crate) struct Space {
    cache: Arc<Cache>,
    /// As logged and as it is now. `None` until first needed.
    header: Option<(Header, Header)>,
    /// By region: no free extent is longer. Regions past the end are unexplored.
    longest: Vec<u32>,
    /// The bitmaps that this batch has looked at.
    regions: BTreeMap<usize, Region>,
    /// Held back until the batch ends, as a batch has only one record for a page.
    freed: Vec<Extent>,
    /// Pages that count as used here, and as free in the log; each list with whose it is.
    reservations: Vec<(Weak<Reservation>, Vec<PageId>)>,
    /// The same pages as a bitmap for each region that has any, so that a batch's cost does not grow
    /// with their number.
    reserved: BTreeMap<usize, Box<[u8; BITMAP_BYTES]>>,
}

struct Region {
    /// `None` if the bitmap has never been written.
    logged: Option<Vec<u8>>,
    bits: Vec<u8>,
    /// Earlier bytes are full.
    first_open: usize,
}

impl Space {
    pub fn new(cache: Arc<Cache>) -> Self {
        Self {
            cache,
            header: None,
            longest: Vec::new(),
            regions: BTreeMap::new(),
            freed: Vec::new(),
            reservations: Vec::new(),
            reserved: BTreeMap::new(),
        }
    }

    pub async fn allocate(&mut self, pages: u32) -> Result<PageId> {
        for index in self.header().await?.first_open as usize..MAX_REGIONS {
            if self.longest.len() <= index {
                self.longest.resize(index + 1, u32::MAX);
            }
            if self.longest[index] >= pages {
                if let Some(offset) = self.region(index).await?.take(pages as usize) {
                    self.cache.counters.pages_taken.inc_by(pages.into());
                    return Ok(PageId((index * REGION_PAGES + offset) as u64));
                }
                self.longest[index] = pages - 1;
            }
            if pages == 1 {
                self.header().await?.first_open = index as u32 + 1;
            }
        }
        Err(Error::TooLarge { what: "the volume", limit: ledgerline_log::PAGE_SIZE << 32 })
    }

    pub async fn allocate_tree(&mut self) -> Result<TreeId> {
        let root = self.allocate(1).await?;
        let header = self.header().await?;
        header.trees_created = header.trees_created.wrapping_add(1);
        Ok(TreeId(u64::from(header.trees_created) << 32 | root.0))
    }

    /// Adds an extent to a reservation, which lasts until it is claimed or dropped.
    pub async fn reserve(&mut self, reservation: &Arc<Reservation>, count: u32) -> Result<PageId> {
        let first = self.allocate(count).await?;
        let extent = || (first.0..first.0 + u64::from(count)).map(PageId);
        reservation.0.lock().extend(extent());
        let reserved = self.reserved.entry(locate(first).0).or_insert_with(|| Box::new([0; _]));
        extent().for_each(|page| flip(&mut reserved[..], locate(page).1));
        let owner = Arc::downgrade(reservation);
        match self.reservations.iter_mut().rev().find(|(other, _)| other.ptr_eq(&owner)) {
            Some((_, pages)) => pages.extend(extent()),
            None => self.reservations.push((owner, extent().collect())),
        }
        Ok(first)
    }

    /// Makes reserved pages used in the log too.
    pub async fn claim(&mut self, reservation: &Arc<Reservation>) -> Result<()> {
        let pages = reservation.0.lock().clone();
        for &page in &pages {
            self.region(locate(page).0).await?;
        }
        self.unreserve(&pages);
        let owner = Arc::downgrade(reservation);
        self.reservations.retain(|(other, _)| !other.ptr_eq(&owner));
        Ok(())
    }

    pub fn free(&mut self, extent: Extent) {
        self.freed.push(extent);
    }

    /// A page that this batch frees still counts as used.
    pub async fn is_free(&mut self, page: PageId) -> Result<bool> {
        let (index, offset) = locate(page);
        Ok(!self.region(index).await?.is_used(offset))
    }

    /// Ends the batch, with the records for what it allocated and freed.
    pub async fn finish(&mut self, records: &mut Records) -> Result<()> {
        for Extent { first, pages } in std::mem::take(&mut self.freed) {
            let (index, offset) = locate(first);
            self.region(index).await?.give_back(offset, pages as usize)?;
            self.cache.counters.pages_freed.inc_by(pages.into());
            self.reopen(index).await?;
        }
        for (index, mut region) in std::mem::take(&mut self.regions) {
            self.flip_reserved(index, &mut region);
            region.log(PageId((index * REGION_PAGES) as u64), records);
        }
        let dropped = self.reservations.extract_if(.., |(owner, _)| owner.strong_count() == 0);
        let dropped: Vec<_> = dropped.flat_map(|(_, pages)| pages).collect();
        self.unreserve(&dropped);
        for page in dropped {
            self.cache.counters.pages_freed.inc();
            self.reopen(locate(page).0).await?;
        }

        let Some((logged, mut header)) = self.header else { return Ok(()) };
        if let Some(&index) = self.reserved.keys().next() {
            header.first_open = header.first_open.min(index as u32);
        }
        if header != logged {
            let words = [header.first_open, header.trees_created].map(u32::to_le_bytes);
            records.format(SPACE_HEADER, NO_TREE, 0, &[Cell::new(&[], words.as_flattened())]);
            self.header.iter_mut().for_each(|(logged, _)| *logged = header);
        }
        Ok(())
    }

    /// Turns a region's bitmap as it is logged into one that counts reserved pages as used, or back.
    fn flip_reserved(&self, index: usize, region: &mut Region) {
        if let Some(reserved) = self.reserved.get(&index) {
            region.bits.iter_mut().zip(&reserved[..]).for_each(|(bits, flipped)| *bits ^= flipped);
        }
    }

    fn unreserve(&mut self, pages: &[PageId]) {
        if pages.is_empty() {
            return;
        }
        for (index, offset) in pages.iter().copied().map(locate) {
            flip(&mut self.reserved.get_mut(&index).expect("the page is reserved")[..], offset);
        }
        self.reserved.retain(|_, bits| bits.iter().any(|&byte| byte != 0));
    }

    /// Notes that a region has gained room.
    async fn reopen(&mut self, index: usize) -> Result<()> {
        if let Some(longest) = self.longest.get_mut(index) {
            *longest = u32::MAX;
        }
        let header = self.header().await?;
        header.first_open = header.first_open.min(index as u32);
        Ok(())
    }

    async fn header(&mut self) -> Result<&mut Header> {
        if self.header.is_none() {
            let header = match read_pinned(&self.cache, SPACE_HEADER, only_value).await? {
                None => Header::default(),
                Some(bytes) => {
                    let word = u64::from_le_bytes(bytes.try_into().map_err(|_| BAD_BITMAP)?);
                    Header { first_open: word as u32, trees_created: (word >> 32) as u32 }
                }
            };
            self.header = Some((header, header));
        }
        Ok(&mut self.header.as_mut().expect("just read").1)
    }

    async fn region(&mut self, index: usize) -> Result<&mut Region> {
        if !self.regions.contains_key(&index) {
            let page = PageId((index * REGION_PAGES) as u64);
            let logged = read_pinned(&self.cache, page, only_value).await?;
            let bits = logged.clone().unwrap_or_else(|| vec![0; BITMAP_BYTES]);
            if bits.len() != BITMAP_BYTES {
                return Err(BAD_BITMAP.into());
            }
            let mut region = Region { logged, bits, first_open: 0 };
            if region.logged.is_none() {
                region.take(if index == 0 { RESERVED_PAGES } else { 1 });
            }
            self.flip_reserved(index, &mut region);
            self.regions.insert(index, region);
        }
        Ok(self.regions.get_mut(&index).expect("just read"))
    }
}

/// A page's region, and its place in that.
fn locate(page: PageId) -> (usize, usize) {
    (page.0 as usize / REGION_PAGES, page.0 as usize % REGION_PAGES)
}

fn flip(bitmap: &mut [u8], page: usize) {
    bitmap[page / 8] ^= 1 << (page % 8);
}

fn only_value(page: &Page) -> Option<Vec<u8>> {
    (!page.is_empty()).then(|| page.cell(0).value.to_vec())
}

impl Region {
    /// Takes the first free extent that is long enough.
    fn take(&mut self, pages: usize) -> Option<usize> {
        self.first_open += self.bits[self.first_open..].iter().position(|&byte| byte != 0xff)?;
        let mut start = self.first_open * 8;
        for page in self.first_open * 8..REGION_PAGES {
            if self.is_used(page) {
                start = page + 1;
            } else if page + 1 - start == pages {
                (start..=page).for_each(|page| self.flip(page));
                return Some(start);
            }
        }
        None
    }

    fn give_back(&mut self, first: usize, pages: usize) -> Result<(), Malformed> {
        for page in first..first + pages {
            if page >= REGION_PAGES || !self.is_used(page) {
                return Err(BAD_BITMAP);
            }
            self.flip(page);
        }
        Ok(())
    }

    fn is_used(&self, page: usize) -> bool {
        self.bits[page / 8] & 1 << (page % 8) != 0
    }

    fn flip(&mut self, page: usize) {
        flip(&mut self.bits, page);
    }

    fn log(&self, page: PageId, records: &mut Records) {
        const STRIDE: usize = 32;
        let Some(logged) = &self.logged else {
            return records.format(page, NO_TREE, 0, &[Cell::new(&[], &self.bits)]);
        };
        records.change(page, |mut change| {
            for (index, (old, new)) in
                logged.chunks(STRIDE).zip(self.bits.chunks(STRIDE)).enumerate()
            {
                if old != new {
                    change.splice(0, index * STRIDE..(index + 1) * STRIDE, new);
                }
            }
        });
    }
}
