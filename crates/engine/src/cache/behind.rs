//! A replica's leaf whose latest records wait beside it, until it is read or they fill their room.
//!
//! Applying one record to a cold page is half a dozen waits for memory. Setting it aside is one, and
//! a page's records then share the rest (`journal/fifteen-replicas.md`).

use ledgerline_log::{Lsn, Malformed, prefetch, varint};

use super::{Cache, Frame};

/// The room for a page's waiting records, which holds a dozen inserted rows or forty changed
/// balances.
const WAITING_BYTES: usize = 512 - size_of::<Frame>();
/// The most that a waiting record takes besides its change: its LSN's distance from the one before,
/// and its length.
const MOST_OVERHEAD: usize = 12;

pub(super) struct Behind {
    block: Box<Block>,
    /// The LSN that the page will have once its waiting records are applied.
    pub lsn: Lsn,
    used: u16,
}

struct Block {
    frame: Frame,
    /// The records that have yet to be applied to the frame. Each is stored as its LSN's distance
    /// from the one before (from zero, for the first), and then its change.
    waiting: [u8; WAITING_BYTES],
}

impl Behind {
    /// The bytes that this takes besides the page.
    pub const BYTES: usize = size_of::<Block>();

    pub fn new(frame: Frame) -> Self {
        Self {
            block: Box::new(Block { frame, waiting: [0; WAITING_BYTES] }),
            lsn: Lsn::ZERO,
            used: 0,
        }
    }

    pub fn frame(&mut self) -> &mut Frame {
        &mut self.block.frame
    }

    /// Gives the frame back. Its waiting records must have been applied.
    pub fn into_frame(self) -> Frame {
        debug_assert_eq!(self.used, 0);
        self.block.frame
    }

    /// Prefetches the memory that `change` will be put in.
    #[inline]
    pub fn prefetch(&self, change: &[u8], prefetches: &mut prefetch::PrefetchBatch) {
        let ends = [0, change.len() + 2].map(|offset| usize::from(self.used) + offset);
        ends.into_iter()
            .filter_map(|at| self.block.waiting.get(at))
            .for_each(|it| prefetches.add(it));
    }

    /// Adds a record to those that wait. Returns false if there is no room for it.
    #[inline]
    fn set_aside(&mut self, lsn: Lsn, change: &[u8], scratch: &mut Vec<u8>) -> bool {
        let used = usize::from(self.used);
        if used + MOST_OVERHEAD + change.len() > WAITING_BYTES {
            return false;
        }
        scratch.clear();
        varint::put(scratch, lsn.0 - if used == 0 { 0 } else { self.lsn.0 });
        varint::put_bytes(scratch, change);
        self.block.waiting[used..][..scratch.len()].copy_from_slice(scratch);
        self.lsn = lsn;
        self.used = (used + scratch.len()) as u16;
        true
    }
}

fn records(mut waiting: &[u8]) -> impl Iterator<Item = (Lsn, &[u8])> + Clone {
    let mut lsn = Lsn::ZERO;
    std::iter::from_fn(move || {
        lsn.0 += varint::take(&mut waiting).ok()?;
        Some((lsn, varint::take_bytes(&mut waiting).ok()?))
    })
}

impl Cache {
    #[inline]
    pub(super) fn add_to_behind(
        &self,
        behind: &mut Behind,
        (lsn, change): (Lsn, &[u8]),
        scratch: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        if behind.set_aside(lsn, change, scratch) {
            return Ok(());
        }
        self.settle(behind)?;
        behind.lsn = lsn;
        let turn = self.undo.take_turn();
        self.change_frame(behind.frame(), |frame| self.apply_to(frame, (lsn, turn), change))
    }

    /// Applies the waiting records.
    pub(super) fn settle(&self, behind: &mut Behind) -> Result<(), Malformed> {
        let Block { frame, waiting } = &mut *behind.block;
        let waiting = &waiting[..std::mem::take(&mut behind.used).into()];
        prefetch::start_of(waiting, usize::MAX);
        frame.page.prefetch_search();
        frame.page.prefetch_cells(records(waiting).map(|(_, change)| change));
        self.change_frame(frame, |frame| {
            records(waiting).try_for_each(|(lsn, change)| self.catch_up(frame, lsn, change))
        })
    }
}
