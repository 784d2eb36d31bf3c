//! Cached pages that are kept packed. That costs a tenth of a read from storage, and a page of short
//! rows takes a quarter to a half of the room (`journal/page-misses.md`).

use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::{Lsn, Malformed, PAGE_SIZE, Page, PageId, varint};

use super::chunks::{Chain, MAX_CHAIN_BYTES};
use super::evict::PACKED_STRIDE;
use super::undo::Link;
use super::usage::{Class, PACKED_INNER_PASSES, STORAGE_PASSES, WRITTEN_PASSES};
use super::{Cache, Frame};

/// A page that packs to more quarters of its frame than this is not worth the trouble.
const MAX_PACKED_QUARTERS: usize = 3;
/// A replica's records wait behind a packed page until it is read, or they take this much.
const MAX_WAITING_BYTES: usize = 512;
/// A packed page starts with its frame's `reshaped` and `undo`, which take this much.
const HEADER_BYTES: usize = 16;
/// The most that a waiting record takes besides its change: its LSN's distance from the one before,
/// and its length.
const MOST_OVERHEAD: usize = 12;

const _: () = assert!(HEADER_BYTES + PAGE_SIZE + MAX_WAITING_BYTES <= MAX_CHAIN_BYTES);

pub(super) struct Packed {
    /// A header, the packed page, and the records that wait.
    pub chain: Chain,
    /// The LSN that the page will have once those records are applied.
    pub lsn: Lsn,
    page_end: u16,
    /// How many more looks of the clock it survives.
    pub credit: u8,
    pub reason: Reason,
}

/// Why a page was packed rather than dropped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    Inner,
    /// It is a leaf that has been wanted more than once.
    Proven,
    /// It is on probation, and enough such leaves come back.
    MayReturn,
    /// It is on probation, and the transaction that wrote to it has yet to commit. That next use says
    /// nothing of whether it will be wanted afterwards.
    Awaited,
}

impl Packed {
    /// Gives the page its full credit. The smaller it is, the longer it is worth keeping.
    pub fn renew_credit(&mut self) {
        let passes = match self.reason {
            Reason::Inner => PACKED_INNER_PASSES,
            Reason::Proven | Reason::MayReturn => STORAGE_PASSES,
            Reason::Awaited => WRITTEN_PASSES,
        };
        let looks = usize::from(passes) * PAGE_SIZE / self.chain.size() / PACKED_STRIDE;
        self.credit = looks.try_into().unwrap_or(u8::MAX);
    }
}

/// Whether a prefix that all its keys share takes half of an inner page, as it may if they are URLs.
/// No other inner page packs to much less than its compact form, so no other is tried.
pub(super) fn is_mostly_one_prefix(page: &Page) -> bool {
    if page.len() < 3 {
        return false;
    }
    // The key in an inner page's first cell means nothing.
    let (first, last) = (page.cell(1).key, page.cell(page.len() - 1).key);
    let prefix = first.iter().zip(last).take_while(|(left, right)| left == right).count();
    2 * prefix * page.len() > page.used()
}

impl Cache {
    /// Returns roughly what the packed inner pages take, each having shrunk by half or more.
    pub(super) fn packed_inner_bytes(&self) -> usize {
        self.tally.packed_inner_pages.load(Relaxed) * PAGE_SIZE / 2
    }

    /// Compresses a frame's page. Gives `None` if that would save too little.
    pub(super) fn pack(&self, id: PageId, frame: &Frame) -> Option<Packed> {
        let packed = frame.page.pack(|page| {
            let is_worth_it = page.len() <= frame.charge().bytes() * MAX_PACKED_QUARTERS / 4;
            is_worth_it.then(|| self.keep(id, frame, page))
        })?;
        if packed.reason == Reason::Inner {
            self.tally.packed_inner_pages.fetch_add(1, Relaxed);
        }
        Some(packed)
    }

    /// Gives back the room of a page that is no longer kept packed.
    pub(super) fn free_packed(&self, packed: &Packed) {
        self.chunks.free(&packed.chain);
        if packed.reason == Reason::Inner {
            self.tally.packed_inner_pages.fetch_sub(1, Relaxed);
        }
    }

    fn keep(&self, id: PageId, frame: &Frame, page: &[u8]) -> Packed {
        let header = [frame.reshaped.0, frame.undo.0].map(u64::to_le_bytes);
        let chain = self.chunks.write(id, &[header.as_flattened(), page]);
        let page_end = chain.len() as u16;
        let lsn = frame.page.lsn();
        let reason = match frame.usage.class {
            Class::Probation if frame.usage.is_held_for_applier() => Reason::Awaited,
            Class::Probation => Reason::MayReturn,
            Class::Proven | Class::Dense => Reason::Proven,
            Class::Inner => Reason::Inner,
        };
        let mut packed = Packed { chain, lsn, page_end, credit: 0, reason };
        packed.renew_credit();
        packed
    }

    /// Returns the frame that is to take the packed page's place.
    pub(super) fn unpack(&self, id: PageId, packed: &Packed) -> Result<Frame, Malformed> {
        self.counters.cache_unpacks.inc();
        let mut frame = self.frame_of(packed)?;
        self.free_packed(packed);
        self.count_frame(id, &mut frame);
        if packed.reason == Reason::MayReturn {
            self.admission.count_return();
        }
        Ok(frame)
    }

    pub(super) fn frame_of(&self, packed: &Packed) -> Result<Frame, Malformed> {
        self.chunks.read(&packed.chain, |bytes| {
            let (bytes, mut waiting) = bytes.split_at(packed.page_end.into());
            let [reshaped, undo] = [0, 1].map(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
            let page = Page::unpack(&bytes[HEADER_BYTES..])?;
            let mut lsn = page.lsn();
            let class =
                if packed.reason == Reason::Awaited { Class::Probation } else { Class::Proven };
            let mut frame =
                Frame { reshaped: Lsn(reshaped), undo: Link(undo), ..Frame::new(page, class) };
            if packed.reason == Reason::Awaited {
                frame.usage.hold_for_applier();
                // A leaf on probation has most likely been read for this very write.
                frame.usage.note_fetch();
            }
            while !waiting.is_empty() {
                lsn.0 += varint::take(&mut waiting)?;
                self.catch_up(&mut frame, lsn, varint::take_bytes(&mut waiting)?)?;
            }
            Ok(frame)
        })
    }

    /// Follows the log. That is no use of the page, so it stays packed and grows no younger.
    pub(super) fn add_to_packed(
        &self,
        (id, packed): (PageId, &mut Packed),
        (lsn, change): (Lsn, &[u8]),
        scratch: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        // A page that came from storage may have this batch already.
        if lsn <= packed.lsn {
            return Ok(());
        }
        let waiting = packed.chain.len() - usize::from(packed.page_end);
        if waiting + MOST_OVERHEAD + change.len() <= MAX_WAITING_BYTES {
            scratch.clear();
            varint::put(scratch, lsn.0 - packed.lsn.0);
            varint::put_bytes(scratch, change);
            self.chunks.append(&mut packed.chain, scratch);
            packed.lsn = lsn;
            return Ok(());
        }
        let mut frame = self.frame_of(packed)?;
        self.apply_to(&mut frame, (lsn, self.undo.take_turn()), change)?;
        self.chunks.free(&packed.chain);
        let new = frame.page.pack(|page| self.keep(id, &frame, page));
        *packed = Packed { credit: packed.credit, reason: packed.reason, ..new };
        Ok(())
    }
}
