//! A layer's index: which pages it has, and in which blocks.
//!
//! It is exact, so a read never opens a block in vain, and takes two to three bytes a page. It is
//! cut into index pages, which are read and cached as they are needed. Only the directory of those,
//! about a three-hundred-thousandth of the layer, stays in memory.
//!
//! ```text
//! layer       | blocks | index pages | directory |
//! directory   | salt | images | start of the index | { first page | first block | length } … |
//! run         | distance from the last page, has_base, starts a block | block's length? | start? |
//! ```

use std::ops::{Range, RangeInclusive};

use ledgerline_log::{Lsn, Malformed, PageId, varint};

use super::block::{Extent, MAX_BLOCK_BYTES, Salt};

const STARTS_BLOCK: u64 = 1;
const HAS_BASE: u64 = 2;
const FLAG_BITS: u32 = 2;
/// A distance of this much or more does not fit beside the flags, so its remainder follows.
const FAR: u64 = u64::MAX >> FLAG_BITS;
/// A search decodes up to this many runs.
const RUNS_PER_RESTART: usize = 64;
const BAD_INDEX: Malformed = Malformed("index");

/// Holds what one block has for one page. Most pages have one run in a layer; one with very many
/// records has several, each in a block of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Run {
    pub page: PageId,
    /// Nothing in this run is earlier, and nothing in the page's earlier runs is later. Zero for
    /// the page's first run.
    pub start: Lsn,
    /// This is true if the run has an image, or a record that formats the page, which makes all
    /// before it needless.
    pub has_base: bool,
    pub block: Extent,
}

pub struct Directory {
    pub salt: Salt,
    pub images: u64,
    /// The index pages are listed in order. All the runs of one page, and of one block, are in one
    /// index page.
    pub pages: Box<[IndexPlace]>,
}

#[derive(Clone, Copy)]
pub struct IndexPlace {
    pub first_page: PageId,
    pub first_block: u64,
    pub extent: Extent,
}

impl IndexPlace {
    /// Returns what the first run is written against.
    fn origin(&self) -> Run {
        let block = Extent { offset: self.first_block, length: 0 };
        Run { page: self.first_page, block, ..Run::default() }
    }
}

impl Directory {
    /// Decodes a layer's directory. The index pages must lie within the first `bytes` of the layer.
    pub fn decode(mut input: &[u8], bytes: u64) -> Result<Self, Malformed> {
        let input = &mut input;
        let (salt, images) = (Salt(varint::take(input)?), varint::take(input)?);
        let mut offset = varint::take(input)?;
        let mut pages: Vec<IndexPlace> = Vec::new();
        while !input.is_empty() {
            let (first_page, first_block) = (PageId(varint::take(input)?), varint::take(input)?);
            let extent = take_extent(input, offset, bytes)?;
            if pages.last().is_some_and(|last| last.first_page >= first_page) || first_block > bytes
            {
                return Err(BAD_INDEX);
            }
            pages.push(IndexPlace { first_page, first_block, extent });
            offset = extent.end();
        }
        Ok(Self { salt, images, pages: pages.into() })
    }

    /// The index pages that have any of these bytes of the layer, or name a block that has.
    pub fn concerning(&self, bytes: Range<u64>) -> impl Iterator<Item = &IndexPlace> {
        let index_start = self.pages.first().map(|first| first.extent.offset);
        let ends = self.pages.iter().skip(1).map(|next| next.first_block).chain(index_start);
        self.pages.iter().zip(ends).filter_map(move |(place, end)| {
            let names_some = place.first_block < bytes.end && bytes.start < end;
            (names_some || place.extent.overlaps(&bytes)).then_some(place)
        })
    }
    /// Returns the index pages that may name any of `pages`.
    pub fn covering(&self, pages: &RangeInclusive<PageId>) -> &[IndexPlace] {
        let count_upto = |page| self.pages.partition_point(|place| place.first_page <= page);
        let first = count_upto(*pages.start()).saturating_sub(1);
        &self.pages[first..count_upto(*pages.end()).max(first)]
    }

    /// Returns the one index page that may name `page`.
    pub fn find(&self, page: PageId) -> Option<&IndexPlace> {
        self.pages[..self.pages.partition_point(|place| place.first_page <= page)].last()
    }
}

fn take_extent(input: &mut &[u8], offset: u64, limit: u64) -> Result<Extent, Malformed> {
    let length = varint::take(input)?;
    if length > MAX_BLOCK_BYTES || offset.checked_add(length).is_none_or(|end| end > limit) {
        return Err(BAD_INDEX);
    }
    Ok(Extent { offset, length: length as u32 })
}

/// A page of the index. It stays encoded in memory, and is known to decode.
pub struct IndexPage {
    bytes: Box<[u8]>,
    /// Places from which decoding can start. The first is the beginning.
    restarts: Box<[Restart]>,
}

#[derive(Clone, Copy)]
struct Restart {
    /// These three are of the run before `position`.
    page: PageId,
    block_offset: u64,
    block_length: u32,
    position: u32,
}

impl Restart {
    fn after(run: Run, position: usize) -> Self {
        let Extent { offset: block_offset, length: block_length } = run.block;
        Self { page: run.page, block_offset, block_length, position: position as u32 }
    }
}

impl IndexPage {
    pub fn decode(place: &IndexPlace, bytes: &[u8]) -> Result<Self, Malformed> {
        let mut rest = bytes;
        let mut run = place.origin();
        let mut restarts = Vec::new();
        for count in 0.. {
            if count % RUNS_PER_RESTART == 0 {
                restarts.push(Restart::after(run, bytes.len() - rest.len()));
            }
            if rest.is_empty() {
                break;
            }
            // Blocks come before the index.
            run = take_run(&mut rest, run, place.extent.offset)?;
        }
        Ok(Self { bytes: bytes.into(), restarts: restarts.into() })
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.restarts)
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.runs_from(0)
    }

    /// Returns the blocks that have any of `pages`.
    pub fn blocks(&self, pages: &RangeInclusive<PageId>) -> Vec<Extent> {
        let mut blocks: Vec<_> = self.runs_in(pages.clone()).map(|run| run.block).collect();
        blocks.dedup();
        blocks
    }

    /// Returns the runs of `page`, oldest first.
    pub fn runs_of(&self, page: PageId) -> impl Iterator<Item = Run> {
        self.runs_in(page..=page)
    }

    fn runs_in(&self, pages: RangeInclusive<PageId>) -> impl Iterator<Item = Run> {
        let (first, last) = pages.into_inner();
        let restart = self.restarts.partition_point(|restart| restart.page < first);
        let runs = self.runs_from(restart.saturating_sub(1));
        runs.skip_while(move |run| run.page < first).take_while(move |run| run.page <= last)
    }

    fn runs_from(&self, restart: usize) -> impl Iterator<Item = Run> {
        let Restart { page, block_offset, block_length, position } = self.restarts[restart];
        let block = Extent { offset: block_offset, length: block_length };
        let mut run = Run { page, block, ..Run::default() };
        let mut rest = &self.bytes[position as usize..];
        std::iter::from_fn(move || {
            run = take_run(&mut rest, run, u64::MAX).ok()?;
            Some(run)
        })
    }
}

#[inline]
pub(super) fn take_run(input: &mut &[u8], previous: Run, limit: u64) -> Result<Run, Malformed> {
    let head = varint::take(input)?;
    let mut distance = head >> FLAG_BITS;
    if distance == FAR {
        distance = distance.checked_add(varint::take(input)?).ok_or(BAD_INDEX)?;
    }
    let block = match head & STARTS_BLOCK {
        0 => previous.block,
        _ => take_extent(input, previous.block.end(), limit)?,
    };
    Ok(Run {
        page: PageId(previous.page.0.checked_add(distance).ok_or(BAD_INDEX)?),
        start: if distance == 0 { Lsn(varint::take(input)?) } else { Lsn::ZERO },
        has_base: head & HAS_BASE != 0,
        block,
    })
}

pub(super) fn put_run(out: &mut Vec<u8>, previous: Run, run: Run) {
    let distance = run.page.0 - previous.page.0;
    let starts_block = run.block != previous.block;
    let flags = (HAS_BASE * u64::from(run.has_base)) | (STARTS_BLOCK * u64::from(starts_block));
    varint::put(out, distance.min(FAR) << FLAG_BITS | flags);
    if distance >= FAR {
        varint::put(out, distance - FAR);
    }
    if starts_block {
        varint::put(out, run.block.length.into());
    }
    if distance == 0 {
        varint::put(out, run.start.0);
    }
}

/// Gathers a layer's runs while its blocks are written.
pub struct IndexWriter {
    page_bytes: usize,
    /// These are the index pages so far. Their extents are not yet known.
    pages: Vec<(IndexPlace, Vec<u8>)>,
    previous: Run,
}

impl IndexWriter {
    pub fn new(page_bytes: usize) -> Self {
        Self { page_bytes, pages: Vec::new(), previous: Run::default() }
    }

    /// Runs come in order, and their blocks follow one another without gaps.
    pub fn push(&mut self, run: Run) {
        let may_cut = run.page != self.previous.page && run.block != self.previous.block;
        if self.pages.last().is_none_or(|(_, bytes)| may_cut && bytes.len() >= self.page_bytes) {
            let first_page = run.page;
            let first_block = run.block.offset;
            let place = IndexPlace { first_page, first_block, extent: Extent::default() };
            self.previous = place.origin();
            self.pages.push((place, Vec::new()));
        }
        let (_, bytes) = self.pages.last_mut().expect("one has just been made");
        put_run(bytes, self.previous, run);
        self.previous = run;
    }

    /// Appends the index pages, which start at `offset` of the layer, and gives the directory with
    /// its encoding.
    pub fn finish(
        self,
        (salt, images): (Salt, u64),
        mut offset: u64,
        out: &mut Vec<u8>,
    ) -> (Directory, Vec<u8>) {
        let mut pages = Vec::new();
        let mut encoded = Vec::new();
        for number in [salt.0, images, offset] {
            varint::put(&mut encoded, number);
        }
        for (place, bytes) in self.pages {
            let extent = salt.seal(offset, out, |out| out.extend(bytes));
            for number in [place.first_page.0, place.first_block, extent.length.into()] {
                varint::put(&mut encoded, number);
            }
            pages.push(IndexPlace { extent, ..place });
            offset = extent.end();
        }
        (Directory { salt, images, pages: pages.into() }, encoded)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::block::{self, tests::bytes};
    use super::*;

    /// Makes runs from a list of steps. Each step is a distance from the last page, a block's
    /// length if one starts, and `has_base`.
    fn runs(steps: Vec<(u64, Option<u32>, bool)>) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        for (distance, length, has_base) in steps {
            let last = runs.last().copied().unwrap_or_default();
            let page = PageId(last.page.0.saturating_add(distance));
            let length = length.or((page == last.page || runs.is_empty()).then_some(9));
            let new_block = |length| Extent { offset: last.block.end(), length };
            let continues = page == last.page && !runs.is_empty();
            let start = if continues { last.start.next() } else { Lsn::ZERO };
            runs.push(Run { page, start, has_base, block: length.map_or(last.block, new_block) });
        }
        runs
    }

    proptest! {
        #[test]
        fn every_page_finds_its_own_runs_and_no_others(
            steps in prop::collection::vec((
                prop_oneof![200 => 0..4_u64, 20 => 0..5000_u64, 1 => any::<u64>()],
                prop::option::of(1..9000_u32),
                any::<bool>(),
            ), 0..400),
            page_bytes in 1..600_usize,
        ) {
            let runs = runs(steps);
            let mut writer = IndexWriter::new(page_bytes);
            let mut stored = Vec::new();
            runs.iter().for_each(|&run| writer.push(run));
            let start = runs.last().map_or(0, |run| run.block.end());
            let (_, encoded) = writer.finish((Salt(7), 0), start, &mut stored);
            let directory = Directory::decode(&encoded, start + stored.len() as u64).unwrap();
            let open = |place: &IndexPlace| {
                let bytes = &stored[(place.extent.offset - start) as usize..];
                IndexPage::decode(place, block::body(&bytes[..place.extent.length as usize]))
            };
            for page in runs.iter().flat_map(|run| [run.page.0, run.page.0 ^ 1]).map(PageId) {
                let index = directory.find(page).map(|place| open(place).unwrap());
                let found: Vec<_> = index.iter().flat_map(|index| index.runs_of(page)).collect();
                let expected: Vec<_> = runs.iter().copied().filter(|it| it.page == page).collect();
                prop_assert_eq!(found, expected);
            }
        }

        #[test]
        fn nonsense_is_an_error_or_stays_inside_the_layer(first in bytes(), second in bytes()) {
            for place in Directory::decode(&first, 1000).iter().flat_map(|it| &it.pages) {
                prop_assert!(place.extent.end() <= 1000);
                for run in IndexPage::decode(place, &second).iter().flat_map(IndexPage::runs) {
                    prop_assert!(run.block.end() <= 1000);
                }
            }
        }
    }
}
