//! Gathers a segment's small slices, and adds them to its tail many at a time.
//!
//! A batch has a few bytes for each of hundreds of tails, whose ends lie far apart. Writing there costs
//! each slice two misses of the processor's address cache. The staging buffers are small and are used
//! again and again, so together they take few pages of memory (`journal/storage-cpu.md`).

use ledgerline_log::Lsn;
use ledgerline_log::prefetch::End;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::Contents;

const BUFFER_BYTES: usize = 2048;
/// A longer slice goes straight to the tail, as too few would share the cost of a second copy.
const MAX_STAGED_BYTES: usize = BUFFER_BYTES / 4;
/// In the buffer, a slice's records follow its LSN and their length.
const HEADER_BYTES: usize = size_of::<u64>() + size_of::<u16>();

/// The lock on a segment's [`Contents`]. Whoever takes them finds every slice in the tail.
pub struct ContentsLock(Mutex<Staging>);

pub struct Staging {
    contents: Contents,
    /// Holds the slices that follow the tail's last.
    buffer: Vec<u8>,
    /// The last slice in the buffer, unless that is empty.
    last: Option<Lsn>,
}

impl ContentsLock {
    pub fn new(contents: Contents) -> Self {
        let buffer = Vec::with_capacity(BUFFER_BYTES);
        Self(Mutex::new(Staging { contents, buffer, last: None }))
    }

    #[inline]
    pub fn lock(&self) -> MappedMutexGuard<'_, Contents> {
        MutexGuard::map(self.0.lock(), Staging::drained)
    }

    /// Locks the contents without looking at the tail's slices.
    #[inline]
    pub fn lock_end(&self) -> MutexGuard<'_, Staging> {
        self.0.lock()
    }
}

impl Staging {
    /// Returns the segment's last slice.
    #[inline]
    pub fn end(&self) -> Lsn {
        self.last.unwrap_or_else(|| self.contents.tail.end())
    }

    /// Returns about how many bytes of records the segment has above its layers.
    #[inline]
    pub fn tail_bytes(&self) -> usize {
        self.contents.tail.bytes() + self.buffer.len()
    }

    /// Adds a slice, and says where the next is likely to go.
    #[inline]
    pub fn push(&mut self, lsn: Lsn, records: &[u8]) -> End {
        if records.len() > MAX_STAGED_BYTES {
            self.drained().tail.push(lsn, records);
        } else {
            if self.buffer.len() + HEADER_BYTES + records.len() > BUFFER_BYTES {
                self.drained();
            }
            self.buffer.extend(lsn.0.to_le_bytes());
            self.buffer.extend((records.len() as u16).to_le_bytes());
            self.buffer.extend_from_slice(records);
            self.last = Some(lsn);
        }
        End::of(&self.buffer)
    }

    /// Moves the buffer's slices to the tail.
    fn drained(&mut self) -> &mut Contents {
        let mut rest = &self.buffer[..];
        while let Some((&[lsn @ .., low, high], after)) = rest.split_first_chunk::<HEADER_BYTES>() {
            let (records, later) = after.split_at(u16::from_le_bytes([low, high]).into());
            self.contents.tail.push(Lsn(u64::from_le_bytes(lsn)), records);
            rest = later;
        }
        self.buffer.clear();
        self.last = None;
        &mut self.contents
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_reader_finds_every_slice_in_order_whatever_their_sizes(
            steps in prop::collection::vec((0..MAX_STAGED_BYTES + 20, prop::bool::weighted(0.05)), 1..99),
        ) {
            let (stack, tail, filters) = Default::default();
            let contents = ContentsLock::new(Contents { stack, tail, filters });
            let mut pushed = Vec::new();
            for (lsn, (length, is_read)) in (1..).map(Lsn).zip(steps.into_iter().chain([(0, true)])) {
                let records = vec![lsn.0 as u8; length];
                contents.lock_end().push(lsn, &records);
                pushed.push((lsn, records));
                prop_assert_eq!(contents.lock_end().end(), lsn);
                prop_assert!(contents.lock_end().buffer.len() <= BUFFER_BYTES);
                if is_read {
                    let expected = pushed.iter().map(|(lsn, records)| (*lsn, &records[..]));
                    prop_assert!(contents.lock().tail.between(Lsn::ZERO, Lsn::MAX).eq(expected));
                }
            }
        }
    }
}
