//! Values too large for a leaf. Each lies in consecutive pages, so it is read in parallel and freed
//! without being read.

use std::collections::VecDeque;

use ledgerline_log::page::{CAPACITY, Cell};
use ledgerline_log::{Malformed, Page, PageId};

use super::{Extent, MAX_CELL_BYTES, MAX_VALUE_BYTES, NO_TREE, Records};
use crate::cache::Base;
use crate::{Blob, Result};

/// Each page holds this much of a value: what is left after one cell's slot and lengths.
const PIECE_BYTES: usize = CAPACITY - 5;
const READ_AHEAD_PAGES: usize = 32;
const BAD_EXTERNAL: Malformed = Malformed("external value");

#[derive(Clone, Copy)]
pub(crate) struct External {
    first: u32,
    bytes: u32,
}

impl External {
    #[inline]
    pub fn is_needed(key: &[u8], value: &[u8]) -> bool {
        Cell::new(key, value).size() > MAX_CELL_BYTES
    }

    pub fn pages_for(bytes: usize) -> u32 {
        bytes.div_ceil(PIECE_BYTES) as u32
    }

    pub fn new(first: PageId, value: &[u8]) -> Self {
        Self { first: first.0 as u32, bytes: value.len() as u32 }
    }

    /// Plans one of the value's pages, counting from zero.
    pub fn write_page(self, index: u32, value: &[u8], records: &mut Records) {
        let piece = value.chunks(PIECE_BYTES).nth(index as usize).expect("the value has that page");
        let page = PageId((self.first + index).into());
        records.format(page, NO_TREE, 0, &[Cell::new(&[], piece)]);
    }

    pub(super) fn encode(self) -> [u8; 8] {
        (u64::from(self.bytes) << 32 | u64::from(self.first)).to_le_bytes()
    }

    pub fn decode(reference: &[u8]) -> Result<Self, Malformed> {
        let word = u64::from_le_bytes(reference.try_into().map_err(|_| BAD_EXTERNAL)?);
        let external = Self { first: word as u32, bytes: (word >> 32) as u32 };
        if external.bytes as usize <= MAX_VALUE_BYTES { Ok(external) } else { Err(BAD_EXTERNAL) }
    }

    pub fn extent(self) -> Extent {
        Extent { first: PageId(self.first.into()), pages: Self::pages_for(self.bytes as usize) }
    }

    pub async fn read(self, base: &Base) -> Result<Blob> {
        let mut value = Blob::with_capacity(self.bytes as usize);
        let mut append = |page: &Page| {
            if !page.is_empty() {
                value.extend_from_slice(page.cell(0).value);
            }
        };
        let Extent { first, pages } = self.extent();
        let mut unasked = (first.0..).take(pages as usize).map(PageId);
        let mut asked = VecDeque::new();
        loop {
            let more = unasked.by_ref().take(READ_AHEAD_PAGES - asked.len());
            asked.extend(more.map(|id| (id, if pages > 1 { base.read_ahead(id) } else { None })));
            match asked.pop_front() {
                Some((_, Some(ahead))) => append(&ahead.page().await?),
                Some((id, None)) => base.read(id, &mut append).await?,
                None => break,
            }
        }
        if value.len() == self.bytes as usize { Ok(value) } else { Err(BAD_EXTERNAL.into()) }
    }
}
