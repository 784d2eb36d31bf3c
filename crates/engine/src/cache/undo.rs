//! Recent changes in reverse, so that a slightly old snapshot need not ask storage for a page.
//!
//! Entries lie in rings of fixed size, and each page's entries are linked from newest to oldest.
//! Nothing is ever freed: an entry is gone once its ring has come round. Those who apply records
//! take turns at the rings, so that two of them seldom write to the same memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_log::{Lsn, Malformed, Page, prefetch};
use parking_lot::Mutex;

use crate::Padded;

const RINGS: usize = 16;
/// An entry is three words (the length of its change, the page's LSN before it, and the link to
/// the entry before it) and then the change.
const HEADER_BYTES: usize = 24;
/// A ring is far larger than the processor's caches, so its memory is prefetched this much early.
const WRITE_AHEAD_BYTES: usize = 512;

/// A ring, and a position that counts all the bytes that ever passed through it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Link(pub u64);

impl Link {
    pub const NONE: Self = Self(u64::MAX);

    fn new(ring: Turn, position: u64) -> Self {
        Self(position * RINGS as u64 + ring.0 as u64)
    }

    fn ring(self) -> usize {
        (self.0 % RINGS as u64) as usize
    }

    fn position(self) -> u64 {
        self.0 / RINGS as u64
    }
}

/// The ring for the next few records.
#[derive(Clone, Copy)]
pub(super) struct Turn(usize);

pub(super) struct Undo {
    rings: [Padded<Mutex<Ring>>; RINGS],
    ring_bytes: usize,
    turns: Padded<AtomicUsize>,
}

#[derive(Default)]
struct Ring {
    bytes: Vec<u8>,
    end: u64,
    entry: Vec<u8>,
}

impl Undo {
    pub fn new(bytes: usize) -> Self {
        Self { rings: Default::default(), ring_bytes: bytes / RINGS, turns: Padded::default() }
    }

    pub fn take_turn(&self) -> Turn {
        Turn(self.turns.fetch_add(1, Relaxed) % RINGS)
    }

    /// Applies a record and moves `link` to its reverse. Says whether any cell left the page.
    pub fn apply(
        &self,
        (turn, page, link): (Turn, &mut Page, &mut Link),
        lsn: Lsn,
        change: &[u8],
    ) -> Result<bool, Malformed> {
        let mut turn = turn;
        let mut guard = None;
        if crate::KNOBS[2].load(Relaxed) == 1 {
            for step in 0..RINGS {
                let other = (turn.0 + step * 9) % RINGS;
                guard = self.rings[other].try_lock();
                if guard.is_some() {
                    turn = Turn(other);
                    break;
                }
            }
        }
        let mut guard = guard.unwrap_or_else(|| self.rings[turn.0].lock());
        let ring = &mut *guard;
        ring.entry.clear();
        ring.entry
            .extend_from_slice([0, page.lsn().0, link.0].map(u64::to_le_bytes).as_flattened());
        let shrank = page.apply_reversibly(lsn, change, &mut ring.entry)?;
        let length = ring.entry.len();
        ring.entry[..8].copy_from_slice(&((length - HEADER_BYTES) as u64).to_le_bytes());

        *link = Link::NONE;
        if length <= self.ring_bytes {
            if ring.bytes.is_empty() {
                ring.bytes = vec![0; self.ring_bytes];
            }
            let mut offset = self.offset(ring.end);
            if offset + length > self.ring_bytes {
                ring.end = ring.end.next_multiple_of(self.ring_bytes as u64);
                offset = 0;
            }
            ring.bytes[offset..][..length].copy_from_slice(&ring.entry);
            *link = Link::new(turn, ring.end);
            ring.end += length as u64;
            if let Some(ahead) = ring.bytes.get(offset + length + WRITE_AHEAD_BYTES) {
                prefetch::for_writing(ahead);
            }
        }
        Ok(shrank)
    }

    /// Takes a copy of a page back to `to`, unless an entry on the way is gone.
    pub fn rewind(&self, mut page: Page, mut link: Link, to: Lsn) -> Option<Page> {
        while page.lsn() > to {
            let ring = self.rings[link.ring()].lock();
            if link == Link::NONE || ring.end - link.position() > self.ring_bytes as u64 {
                return None;
            }
            let (header, rest) = ring.bytes[self.offset(link.position())..].split_at(HEADER_BYTES);
            let [length, lsn, older] =
                [0, 1, 2].map(|i| u64::from_le_bytes(header.as_chunks().0[i]));
            page.apply(Lsn(lsn), &rest[..length as usize]).expect("a change can be undone");
            link = Link(older);
        }
        Some(page)
    }

    fn offset(&self, position: u64) -> usize {
        (position % self.ring_bytes as u64) as usize
    }
}
