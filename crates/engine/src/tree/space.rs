//! Which pages are in use. The volume is cut into regions, whose first page is a bitmap of the rest.
//! That page also has the region's marks (`unerased.rs`), in a second cell.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};

use ledgerline_log::page::Cell;
use ledgerline_log::{Malformed, Page, PageId};

use super::merge::read_pinned;
use super::unerased::{Backlog, Marks, PageSet};
use super::{NO_TREE, RESERVED_PAGES, Records, Reservation, SPACE_HEADER, TreeId, Vacancy};
use crate::cache::{Base, Cache};
use crate::{Error, Result};

pub(super) const BITMAP_BYTES: usize = 4096;
pub(super) const REGION_PAGES: usize = BITMAP_BYTES * 8;
/// Trees store page ids in 32 bits.
const MAX_REGIONS: usize = (1 << 32) / REGION_PAGES;
/// The key of a second cell, which builds that know no marks leave alone.
const MARKS_KEY: &[u8] = &[1];
/// Bounds the bitmaps that one erasure has the applier read.
const REGIONS_PER_ERASURE: usize = 4;
/// A change to a bitmap, or to its marks, is logged in pieces of so many bytes.
const STRIDE: usize = 32;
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

    pub fn ids(self) -> impl Iterator<Item = PageId> {
        (self.first.0..).take(self.pages as usize).map(PageId)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Header {
    /// The first region that may have a free page. It spares a new writer the reading of every
    /// bitmap.
    first_open: u32,
    trees_created: u32,
    /// No region has marks outside this range, which includes its start and not its end.
    marked: [u32; 2],
    /// A build that knew no marks has written the volume, so any free page may have contents. The page
    /// shows this by having no cell for `marked`, which means nothing until every region has its marks.
    lacks_marks: bool,
}

impl Header {
    fn read(page: &Page) -> Result<Self, Malformed> {
        let words = |slot: usize| -> Result<_, Malformed> {
            let Some(bytes) = value(page, slot) else { return Ok([0; 2]) };
            let word = u64::from_le_bytes(bytes.try_into().map_err(|_| BAD_BITMAP)?);
            Ok([word as u32, (word >> 32) as u32])
        };
        let ([first_open, trees_created], marked) = (words(0)?, words(1)?);
        let is_sound = marked[1] as usize <= MAX_REGIONS;
        let lacks_marks = page.len() == 1;
        is_sound
            .then_some(Self { first_open, trees_created, marked, lacks_marks })
            .ok_or(BAD_BITMAP)
    }

    fn has_marks(self) -> bool {
        self.marked[0] < self.marked[1]
    }

    fn add_marked(&mut self, region: usize) {
        let ([start, end], region) = (self.marked, region as u32);
        self.marked = match self.has_marks() {
            true => [start.min(region), end.max(region + 1)],
            false => [region, region + 1],
        };
    }

    /// Logs `new` in place of this, if they differ.
    fn log(&mut self, new: Self, records: &mut Records) {
        if std::mem::replace(self, new) != new {
            let [words, marked] = [[new.first_open, new.trees_created], new.marked]
                .map(|words| words.map(u32::to_le_bytes));
            let cells =
                [Cell::new(&[], words.as_flattened()), Cell::new(MARKS_KEY, marked.as_flattened())];
            records.format(SPACE_HEADER, NO_TREE, 0, &cells[..1 + usize::from(!new.lacks_marks)]);
        }
    }
}

/// Whether an earlier writer may have left pages to erase.
pub(crate) async fn has_marks(base: &Base) -> Result<bool> {
    let header = base.read(SPACE_HEADER, Header::read).await??;
    Ok(header.has_marks() || header.lacks_marks)
}

/// The regions that may have a free page among the volume's first `end`.
pub(crate) async fn open_regions(base: &Base, end: u64) -> Result<Range<usize>> {
    let header = base.read(SPACE_HEADER, Header::read).await??;
    Ok(header.first_open as usize..regions_below(end))
}

pub(crate) async fn count_region(base: &Base, index: usize, vacancy: &Vacancy) -> Result<()> {
    let bitmap = PageId((index * REGION_PAGES) as u64);
    base.read(bitmap, |it| Region::read_or_give_up(index, it)).await?.count_in(index, vacancy);
    Ok(())
}

/// Whether this page says which others are in use.
pub fn maps_space(page: PageId) -> bool {
    page == SPACE_HEADER || locate(page).1 == 0
}

/// The pages that have the bitmaps for the volume's first `end`.
pub(crate) fn bitmaps_below(end: u64) -> impl Iterator<Item = PageId> {
    (0..regions_below(end)).map(|index| PageId((index * REGION_PAGES) as u64))
}

/// Reads the bitmaps as of one snapshot, and keeps the last.
#[derive(Default)]
pub(super) struct BitmapReader {
    last: Option<(usize, Vec<u8>)>,
    stored: BTreeSet<usize>,
}

impl BitmapReader {
    /// Says whether storage can rebuild the bitmap that has this page. It is asked once for each.
    pub async fn is_stored(&mut self, base: &Base, page: PageId) -> Result<bool> {
        let index = locate(page).0;
        if self.stored.contains(&index) {
            return Ok(true);
        }
        let is_stored = base.check_stored(PageId((index * REGION_PAGES) as u64)).answer().await?;
        self.stored.extend(is_stored.then_some(index));
        Ok(is_stored)
    }

    pub async fn is_used(&mut self, base: &Base, page: PageId) -> Result<bool> {
        let (index, place) = locate(page);
        if self.last.as_ref().is_none_or(|(kept, _)| *kept != index) {
            let bitmap = PageId((index * REGION_PAGES) as u64);
            self.last = Some((index, base.read(bitmap, |it| Region::read(index, it)).await??.bits));
        }
        Ok(self.last.as_ref().is_some_and(|(_, bits)| is_set(bits, place)))
    }
}

pub(crate) struct Space {
    cache: Arc<Cache>,
    /// The header as it is logged and as it is now, or `None` until it is first needed.
    header: Option<(Header, Header)>,
    /// For each region, a length that no free extent of it exceeds. Regions past the end are
    /// unexplored.
    longest: Vec<u32>,
    /// The bitmaps that this batch has looked at.
    regions: BTreeMap<usize, Region>,
    /// The extents that this batch frees. They are held back until the batch ends, as a batch has
    /// only one record for a page.
    freed: Vec<Extent>,
    /// Pages that count as used here, and as free in the log; each list with whose it is.
    reservations: Vec<(Weak<Reservation>, Vec<PageId>)>,
    /// The same pages as a bitmap for each region that has any, so that a batch's cost does not grow
    /// with their number.
    reserved: PageSet,
    /// Free pages that may have contents, except those of `inherited`.
    unerased: PageSet,
    /// Regions that an earlier writer may have marked, and whose bitmaps this one has not read.
    inherited: BTreeSet<usize>,
    /// While the header lacks marks, the first region that this writer has not given any.
    next_unmarked: usize,
    backlog: Arc<Backlog>,
    vacancy: Arc<Vacancy>,
}

struct Region {
    /// The bitmap as it is logged, or `None` if it has never been written.
    logged: Option<Vec<u8>>,
    /// `None` if its page has no cell for them.
    logged_marks: Option<Marks>,
    bits: Vec<u8>,
    /// The pages that this batch has taken.
    taken: Marks,
    /// The first byte of `bits` that may have a free page.
    first_open: usize,
    /// Its page holds no bitmap. All of its pages then count as used for good, and that page is left as it is.
    is_damaged: bool,
}

impl Space {
    pub fn new(cache: Arc<Cache>, backlog: Arc<Backlog>, vacancy: Arc<Vacancy>) -> Self {
        Self {
            cache,
            header: None,
            longest: Vec::new(),
            regions: BTreeMap::new(),
            freed: Vec::new(),
            reservations: Vec::new(),
            reserved: PageSet::default(),
            unerased: PageSet::default(),
            inherited: BTreeSet::new(),
            next_unmarked: 0,
            backlog,
            vacancy,
        }
    }

    pub async fn allocate(&mut self, pages: u32) -> Result<PageId> {
        let limit = ledgerline_log::PAGE_SIZE << 32;
        let first = self.allocate_below(pages, u64::MAX).await?;
        first.ok_or(Error::TooLarge { what: "the volume", limit })
    }

    /// Takes the first free extent that is long enough, if that is among the volume's first `end` pages.
    async fn allocate_below(&mut self, pages: u32, end: u64) -> Result<Option<PageId>> {
        for index in self.header().await?.first_open as usize..regions_below(end) {
            if self.longest.len() <= index {
                self.longest.resize(index + 1, u32::MAX);
            }
            if self.longest[index] >= pages {
                let region = self.region(index).await?;
                if let Some(offset) = region.find(pages as usize) {
                    let first = PageId((index * REGION_PAGES + offset) as u64);
                    if first.0 + u64::from(pages) > end {
                        return Ok(None);
                    }
                    region.take(offset..offset + pages as usize);
                    self.vacancy.take(pages.into());
                    self.cache.counters.pages_taken.inc_by(pages.into());
                    for page in offset..offset + pages as usize {
                        self.unerased.remove((index, page));
                    }
                    return Ok(Some(first));
                }
                self.longest[index] = pages - 1;
            }
            if pages == 1 {
                self.header().await?.first_open = index as u32 + 1;
            }
        }
        Ok(None)
    }

    pub async fn allocate_tree(&mut self) -> Result<TreeId> {
        let root = self.allocate(1).await?;
        let header = self.header().await?;
        header.trees_created = header.trees_created.wrapping_add(1);
        Ok(TreeId(u64::from(header.trees_created) << 32 | root.0))
    }

    /// Adds a page to a reservation, which lasts until it is claimed or dropped.
    pub async fn reserve_page(&mut self, reservation: &Arc<Reservation>) -> Result<PageId> {
        let page = self.allocate(1).await?;
        self.add_to(reservation, page, 1);
        Ok(page)
    }

    /// Adds extents of these lengths, for as long as the volume's first `end` pages have one that is free.
    pub async fn reserve_extents(
        &mut self,
        reservation: &Arc<Reservation>,
        lengths: &[u32],
        end: u64,
    ) -> Result<()> {
        for &length in lengths {
            let Some(first) = self.allocate_below(length, end).await? else { break };
            self.add_to(reservation, first, length);
        }
        Ok(())
    }

    fn add_to(&mut self, reservation: &Arc<Reservation>, first: PageId, count: u32) {
        let extent = || (first.0..first.0 + u64::from(count)).map(PageId);
        reservation.0.lock().extend(extent());
        extent().for_each(|page| self.reserved.insert(locate(page)));
        let owner = Arc::downgrade(reservation);
        match self.reservations.iter_mut().rev().find(|(other, _)| other.ptr_eq(&owner)) {
            Some((_, pages)) => pages.extend(extent()),
            None => {
                *reservation.1.lock() = Some(self.backlog.clone());
                self.reservations.push((owner, extent().collect()));
            }
        }
    }

    /// Makes reserved pages used in the log too.
    pub async fn claim(&mut self, reservation: &Arc<Reservation>) -> Result<()> {
        let pages = reservation.0.lock().clone();
        for of_region in pages.chunk_by(|&left, &right| share_a_region(left, right)) {
            self.region(locate(of_region[0]).0).await?;
        }
        self.unreserve(&pages);
        self.forget(reservation);
        Ok(())
    }

    /// Gives up what is left of a reservation when this batch ends, though others still refer to it.
    pub fn abandon(&mut self, reservation: &Arc<Reservation>) {
        if let Some(pages) = self.forget(reservation) {
            self.reservations.push((Weak::new(), pages));
        }
    }

    fn forget(&mut self, reservation: &Arc<Reservation>) -> Option<Vec<PageId>> {
        reservation.1.lock().take();
        let owner = Arc::downgrade(reservation);
        let at = self.reservations.iter().position(|(other, _)| other.ptr_eq(&owner))?;
        Some(self.reservations.remove(at).1)
    }

    pub fn free(&mut self, extent: Extent) {
        self.freed.push(extent);
    }

    /// Frees pages of a dropped tree, unless the tree is so damaged that it names one twice, or one that it
    /// cannot own. To fail instead would halt every writer in turn, as each takes up the drop.
    pub async fn free_if_sound(&mut self, extents: Vec<Extent>) -> Result<bool> {
        let mut pages = Vec::from_iter(extents.iter().copied().flat_map(Extent::ids));
        pages.sort_unstable();
        let mut is_sound = pages.is_sorted_by(|left, right| left < right);
        for of_region in pages.chunk_by(|&left, &right| share_a_region(left, right)) {
            let index = locate(of_region[0]).0;
            let first = if index == 0 { RESERVED_PAGES } else { 1 };
            let logged = self.region(index).await?.logged.as_deref();
            let mut places = of_region.iter().map(|&page| locate(page).1);
            is_sound &= logged.is_some_and(|bits| places.all(|it| it >= first && is_set(bits, it)));
        }
        if is_sound {
            self.freed.extend(extents);
        }
        Ok(is_sound)
    }

    /// Empties up to `most` free pages that may have contents. Call it once the batch has made all its
    /// allocations: a page that is free then has no other record in it, and is in nobody's reservation.
    pub async fn erase(&mut self, mut most: usize, records: &mut Records) -> Result<()> {
        if self.header().await?.lacks_marks {
            self.mark_next_region().await?;
        }
        for _ in 0..REGIONS_PER_ERASURE {
            let next = self.unerased.regions().chain(self.inherited.iter().copied()).next();
            let Some(index) = next.filter(|_| most > 0) else { break };
            self.region(index).await?;
            for page in Vec::from_iter(self.unerased.pages_of(index).take(most)) {
                if self.regions[&index].is_used(page) {
                    return Err(BAD_BITMAP.into());
                }
                self.unerased.remove((index, page));
                records.disown(PageId((index * REGION_PAGES + page) as u64));
                most -= 1;
            }
        }
        Ok(())
    }

    /// Takes every free page of one more region to have contents. Regions are used in order.
    async fn mark_next_region(&mut self) -> Result<()> {
        let index = self.next_unmarked;
        let region = self.region(index).await?;
        if region.logged.is_none() && !region.is_damaged {
            self.header().await?.lacks_marks = false;
            return Ok(());
        }
        let free = (0..REGION_PAGES).filter(|&page| !self.regions[&index].is_used(page));
        free.for_each(|page| self.unerased.insert((index, page)));
        self.next_unmarked += 1;
        Ok(())
    }

    /// Marks the pages that the round has taken, for a batch that goes before any of them is written.
    /// If the round is cut, they are then free, have contents, and are found.
    pub fn mark_taken(&mut self) -> Records {
        let mut records = Records::default();
        let Some((logged, _)) = &mut self.header else { return records };
        let mut header = *logged;
        for (&index, region) in self.regions.iter_mut().filter(|(_, it)| it.taken != Marks::NONE) {
            let mut marks = region.logged_marks.clone().unwrap_or(Marks::NONE);
            marks.0.iter_mut().zip(region.taken.0).for_each(|(marks, taken)| *marks |= taken);
            let bits = region.logged.clone().unwrap_or_else(|| unwritten_bitmap(index));
            region.log(index, bits, marks, &mut records);
            header.add_marked(index);
        }
        logged.log(header, &mut records);
        records
    }

    /// Whether this batch frees anything.
    pub fn is_freeing(&self) -> bool {
        !self.freed.is_empty()
    }

    /// Ends the batch, with the records for what it allocated and freed. Of the pages that it frees,
    /// it has `emptied` some itself.
    pub async fn finish(&mut self, emptied: &[PageId], records: &mut Records) -> Result<()> {
        let freed = std::mem::take(&mut self.freed);
        for of_region in freed.chunk_by(|left, right| share_a_region(left.first, right.first)) {
            let index = locate(of_region[0].first).0;
            let region = self.region(index).await?;
            if region.is_damaged {
                continue;
            }
            for &Extent { first, pages } in of_region {
                region.give_back(locate(first).1, pages as usize)?;
            }
            for page in of_region.iter().copied().flat_map(Extent::ids) {
                self.unerased.insert(locate(page));
            }
            let pages = of_region.iter().map(|extent| u64::from(extent.pages)).sum();
            self.cache.counters.pages_freed.inc_by(pages);
            self.vacancy.give_back(pages);
            self.reopen(index).await?;
        }
        for &page in emptied {
            self.unerased.remove(locate(page));
        }
        let regions = std::mem::take(&mut self.regions).into_iter();
        for (index, mut region) in regions.filter(|(_, it)| !it.is_damaged) {
            self.flip_reserved(index, &mut region);
            let (bits, mut marks) = (std::mem::take(&mut region.bits), Marks::NONE);
            marks.mark_all(self.unerased.bitmap(index));
            marks.mark_all(self.reserved.bitmap(index));
            region.log(index, bits, marks, records);
        }
        // Their marks stay as they are.
        let dropped = self.reservations.extract_if(.., |(owner, _)| owner.strong_count() == 0);
        let dropped: Vec<_> = dropped.flat_map(|(_, pages)| pages).collect();
        self.unreserve(&dropped);
        self.vacancy.give_back(dropped.len() as u64);
        for page in dropped {
            self.unerased.insert(locate(page));
            self.cache.counters.pages_freed.inc();
            self.reopen(locate(page).0).await?;
        }

        let Some((logged, current)) = &mut self.header else { return Ok(()) };
        let unread = self.inherited.len() + usize::from(current.lacks_marks);
        self.backlog.set(self.unerased.len() + unread * REGION_PAGES);
        let mut header = Header { marked: [0; 2], ..*current };
        if let Some(index) = self.reserved.regions().next() {
            header.first_open = header.first_open.min(index as u32);
        }
        for set in [&self.unerased, &self.reserved] {
            let ends = [set.regions().next(), set.regions().next_back()];
            ends.into_iter().flatten().for_each(|index| header.add_marked(index));
        }
        let ends = [self.inherited.first(), self.inherited.last()];
        ends.into_iter().flatten().for_each(|&index| header.add_marked(index));
        logged.log(header, records);
        Ok(())
    }

    /// Turns a region's bitmap as it is logged into one that counts reserved pages as used, or back.
    fn flip_reserved(&self, index: usize, region: &mut Region) {
        let reserved = self.reserved.bitmap(index);
        region.bits.iter_mut().zip(reserved).for_each(|(bits, flipped)| *bits ^= flipped);
    }

    fn unreserve(&mut self, pages: &[PageId]) {
        for &page in pages {
            assert!(self.reserved.remove(locate(page)), "the page is reserved");
        }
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
            let header = read_pinned(&self.cache, SPACE_HEADER, Header::read).await??;
            self.inherited = (header.marked[0] as usize..header.marked[1] as usize).collect();
            self.header = Some((header, header));
        }
        Ok(&mut self.header.as_mut().expect("just read").1)
    }

    async fn region(&mut self, index: usize) -> Result<&mut Region> {
        if !self.regions.contains_key(&index) {
            self.header().await?;
            let page = PageId((index * REGION_PAGES) as u64);
            let mut region =
                read_pinned(&self.cache, page, |it| Region::read_or_give_up(index, it)).await?;
            region.count_in(index, &self.vacancy);
            self.flip_reserved(index, &mut region);
            if self.inherited.remove(&index)
                && let Some(marks) = &region.logged_marks
            {
                let pages = (0..REGION_PAGES).filter(|&it| marks.covers(it) && !region.is_used(it));
                pages.for_each(|page| self.unerased.insert((index, page)));
            }
            self.regions.insert(index, region);
        }
        Ok(self.regions.get_mut(&index).expect("just read"))
    }
}

/// Bounds what the bitmaps and their marks add to a batch that takes or frees these pages.
pub(super) fn bitmap_bytes(pages: impl Iterator<Item = PageId>) -> usize {
    const PIECE_BYTES: usize = STRIDE + 8;
    let mut pieces = Vec::new();
    for piece in pages.map(|page| page.0 as usize / (8 * STRIDE)) {
        if pieces.last() != Some(&piece) {
            pieces.push(piece);
        }
    }
    pieces.sort_unstable();
    pieces.dedup();
    let pieces_of_marks = pieces.chunk_by(|left, right| left / 8 == right / 8).count();
    (pieces.len() + pieces_of_marks) * PIECE_BYTES
}

fn regions_below(end: u64) -> usize {
    end.div_ceil(REGION_PAGES as u64).min(MAX_REGIONS as u64) as usize
}

/// A page's region, and its place in that.
fn locate(page: PageId) -> (usize, usize) {
    (page.0 as usize / REGION_PAGES, page.0 as usize % REGION_PAGES)
}

fn share_a_region(left: PageId, right: PageId) -> bool {
    locate(left).0 == locate(right).0
}

fn is_set(bitmap: &[u8], page: usize) -> bool {
    bitmap[page / 8] & 1 << (page % 8) != 0
}

fn flip(bitmap: &mut [u8], page: usize) {
    bitmap[page / 8] ^= 1 << (page % 8);
}

fn value(page: &Page, slot: usize) -> Option<&[u8]> {
    (slot < page.len()).then(|| page.cell(slot).value)
}

fn unwritten_bitmap(region: usize) -> Vec<u8> {
    let mut bits = vec![0; BITMAP_BYTES];
    (0..if region == 0 { RESERVED_PAGES } else { 1 }).for_each(|page| flip(&mut bits, page));
    bits
}

impl Region {
    fn read(index: usize, page: &Page) -> Result<Self, Malformed> {
        let logged = value(page, 0).map(<[u8]>::to_vec);
        let logged_marks = value(page, 1).map(|marks| marks.try_into().map(Marks));
        let logged_marks = logged_marks.transpose().map_err(|_| BAD_BITMAP)?;
        let bits = logged.clone().unwrap_or_else(|| unwritten_bitmap(index));
        if bits.len() != BITMAP_BYTES {
            return Err(BAD_BITMAP);
        }
        Ok(Self {
            logged,
            logged_marks,
            bits,
            taken: Marks::NONE,
            first_open: 0,
            is_damaged: false,
        })
    }

    /// For the writer, who can do without a region. To fail instead would halt every writer in turn.
    fn read_or_give_up(index: usize, page: &Page) -> Self {
        Self::read(index, page).unwrap_or_else(|_| Self {
            logged: None,
            logged_marks: None,
            bits: vec![0xff; BITMAP_BYTES],
            taken: Marks::NONE,
            first_open: 0,
            is_damaged: true,
        })
    }

    fn count_in(&self, index: usize, vacancy: &Vacancy) {
        if vacancy.count(index, &self.bits) && self.is_damaged {
            let page = index * REGION_PAGES;
            tracing::error!(
                page,
                "a map of free pages is damaged, so those pages will not be used again"
            );
        }
    }

    /// Finds the first free extent that is long enough.
    fn find(&mut self, pages: usize) -> Option<usize> {
        self.first_open += self.bits[self.first_open..].iter().position(|&byte| byte != 0xff)?;
        let mut start = self.first_open * 8;
        for page in self.first_open * 8..REGION_PAGES {
            if self.is_used(page) {
                start = page + 1;
            } else if page + 1 - start == pages {
                return Some(start);
            }
        }
        None
    }

    fn take(&mut self, pages: Range<usize>) {
        for page in pages {
            self.flip(page);
            self.taken.mark(page);
        }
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
        is_set(&self.bits, page)
    }

    fn flip(&mut self, page: usize) {
        flip(&mut self.bits, page);
    }

    /// Logs what differs from the page as it was last logged.
    fn log(&mut self, index: usize, bits: Vec<u8>, marks: Marks, records: &mut Records) {
        let marks = (self.logged_marks.is_some() || marks != Marks::NONE).then_some(marks);
        records.change(PageId((index * REGION_PAGES) as u64), |mut change| {
            if self.logged.is_none() {
                change.format(NO_TREE, 0);
            }
            let [old_marks, new_marks] =
                [&self.logged_marks, &marks].map(|marks| marks.as_ref().map(|it| &it.0[..]));
            let cells = [
                (&[][..], self.logged.as_deref(), Some(&bits[..])),
                (MARKS_KEY, old_marks, new_marks),
            ];
            for (slot, (key, old, new)) in cells.into_iter().enumerate() {
                let Some(new) = new else { continue };
                let Some(old) = old else {
                    change.insert(slot, std::iter::once(Cell::new(key, new)));
                    continue;
                };
                for (at, (old, new)) in old.chunks(STRIDE).zip(new.chunks(STRIDE)).enumerate() {
                    if old != new {
                        change.splice(slot, at * STRIDE..(at + 1) * STRIDE, new);
                    }
                }
            }
        });
        (self.logged, self.logged_marks) = (Some(bits), marks);
    }
}
