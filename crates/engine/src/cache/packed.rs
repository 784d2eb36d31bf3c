//! Cached pages that are kept packed. Unpacking one costs a twentieth of a read from storage, and
//! a page of short rows takes a quarter to a half of the room (`journal/page-misses.md`).

use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::{Lsn, Malformed, PAGE_SIZE, Page, PageId, prefetch, varint};

use super::undo::Link;
use super::{Cache, Frame};

/// A page that packs to more than this is not worth the trouble.
const MAX_PACKED_BYTES: usize = PAGE_SIZE * 3 / 4;
/// A replica's records wait behind a packed page until it is read, or they take this much.
const MAX_WAITING_BYTES: usize = 512;

/// The page's LSN with its waiting records, and its frame's `reshaped` and `undo` without them.
const HEADER_BYTES: usize = 24;

/// A header, the packed page, the records that wait, and room for more.
pub(super) struct Packed {
    bytes: Box<[u8]>,
    page_end: u16,
    records_end: u16,
    /// How many more looks of the clock it survives.
    pub credit: u8,
}

impl Packed {
    /// `None` if that would save too little.
    pub fn new(frame: &Frame) -> Option<Self> {
        Some(Self::of(frame)).filter(|packed| packed.size() <= MAX_PACKED_BYTES)
    }

    fn of(frame: &Frame) -> Self {
        let header = [frame.page.lsn().0, frame.reshaped.0, frame.undo.0].map(u64::to_le_bytes);
        let bytes = frame.page.pack(|page| allocate([header.as_flattened(), page]));
        let end = bytes.len() as u16;
        Self { bytes: fill(bytes), page_end: end, records_end: end, credit: 0 }
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn lsn(&self) -> Lsn {
        Lsn(self.header(0))
    }

    /// Asks for the memory that another waiting record will touch.
    #[inline]
    pub fn expect(&self, wishes: &mut prefetch::Wishes) {
        let places = [0, self.records_end.into()].into_iter().filter_map(|at| self.bytes.get(at));
        places.for_each(|place| wishes.add(place));
    }

    fn header(&self, index: usize) -> u64 {
        u64::from_le_bytes(self.bytes.as_chunks().0[index])
    }

    fn waiting(&self) -> &[u8] {
        &self.bytes[self.page_end.into()..self.records_end.into()]
    }

    fn add_waiting(&mut self, lsn: Lsn, change: &[u8]) {
        let mut record = Vec::with_capacity(change.len() + 2 * size_of::<u64>());
        varint::put(&mut record, lsn.0);
        varint::put_bytes(&mut record, change);
        let (start, end) = (self.records_end.into(), usize::from(self.records_end) + record.len());
        match self.bytes.get_mut(start..end) {
            Some(room) => room.copy_from_slice(&record),
            None => self.bytes = fill(allocate([&self.bytes[..start], &record])),
        }
        self.records_end = end as u16;
        self.bytes[..size_of::<u64>()].copy_from_slice(&lsn.0.to_le_bytes());
    }
}

/// The allocator has four sizes to each doubling. Asking for one of them keeps the tally true.
fn allocate(parts: [&[u8]; 2]) -> Vec<u8> {
    let length = parts[0].len() + parts[1].len();
    let mut bytes = Vec::with_capacity(length.next_multiple_of(1 << (length.ilog2() - 2)));
    parts.into_iter().for_each(|part| bytes.extend_from_slice(part));
    bytes
}

fn fill(mut bytes: Vec<u8>) -> Box<[u8]> {
    bytes.resize(bytes.capacity(), 0);
    bytes.into()
}

impl Cache {
    /// The frame that is to take the packed page's place.
    pub(super) fn unpack(&self, id: PageId, packed: &Packed) -> Result<Frame, Malformed> {
        self.counters.cache_unpacks.inc();
        let frame = self.frame_of(packed)?;
        self.tally.other_bytes.fetch_sub(packed.size(), Relaxed);
        self.count_frame(id);
        Ok(frame)
    }

    fn frame_of(&self, packed: &Packed) -> Result<Frame, Malformed> {
        prefetch::start_of(&packed.bytes, PAGE_SIZE);
        let page = Page::unpack(&packed.bytes[HEADER_BYTES..packed.page_end.into()])?;
        let (reshaped, undo) = (Lsn(packed.header(1)), Link(packed.header(2)));
        let mut frame = Frame { reshaped, undo, ..Frame::new(page, 0) };
        let mut waiting = packed.waiting();
        while !waiting.is_empty() {
            let (lsn, change) = (varint::take(&mut waiting)?, varint::take_bytes(&mut waiting)?);
            self.catch_up(&mut frame, Lsn(lsn), change)?;
        }
        Ok(frame)
    }

    /// Follows the log. That is no use of the page, so it stays packed and grows no younger.
    pub(super) fn add_to_packed(
        &self,
        packed: &mut Packed,
        lsn: Lsn,
        change: &[u8],
    ) -> Result<(), Malformed> {
        // A page that came from storage may have this batch already.
        if lsn <= packed.lsn() {
            return Ok(());
        }
        let before = packed.size();
        if packed.waiting().len() + change.len() <= MAX_WAITING_BYTES {
            packed.add_waiting(lsn, change);
        } else {
            let mut frame = self.frame_of(packed)?;
            self.apply_to(&mut frame, (lsn, self.undo.take_turn()), change)?;
            *packed = Packed { credit: packed.credit, ..Packed::of(&frame) };
        }
        if packed.size() != before {
            self.tally.other_bytes.fetch_add(packed.size().wrapping_sub(before), Relaxed);
        }
        Ok(())
    }
}
