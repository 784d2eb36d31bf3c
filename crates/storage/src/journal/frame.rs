//! One frame: all that one fsync saves.

use ledgerline_log::{BatchHeader, Lsn, Malformed, prefetch, varint};
use ledgerline_protocol::{JournalPosition, NodeId, SegmentId};

use crate::format::files::DISK_VERSION;

pub const HEADER_BYTES: usize = 56;
/// The most that an entry adds to a slice's records, with the entry for its batch.
pub const ENTRY_OVERHEAD: usize = 64;

const LSN_ONLY: u64 = 0;
const WHOLE_HEADER: u64 = 1;
/// Higher tags are slices, and name their segment.
const FIRST_SEGMENT: u64 = 2;
/// A body starts with these bytes and the stamp's digest, unless an older build wrote it. They would
/// name a batch at LSN zero, which there never is.
const DIGEST_TAG: [u8; 2] = [LSN_ONLY as u8, 0];
const EMPTY_BYTES: usize = HEADER_BYTES + DIGEST_TAG.len() + size_of::<u64>();

/// Holds what the node knew when it wrote a frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stamp {
    pub durable: Lsn,
    /// That of `durable`. It is in the body, as the header has no room.
    pub digest: u64,
    pub floor: Lsn,
    /// What was acknowledged with this frame may rest on these generations of the other files, so
    /// an older one shows that the disk has been partly rolled back.
    pub hard_state: u64,
    pub manifest: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub position: JournalPosition,
    pub stamp: Stamp,
    pub body_bytes: u32,
    pub body_checksum: u32,
}

/// Starts from the disk's id and the format version, so that no other disk's frame passes for
/// ours, nor one that a client has stored in a row.
fn header_checksum(disk: NodeId, fields: &[u8]) -> u64 {
    let seed = disk.0 ^ u64::from(DISK_VERSION);
    seed ^ u64::from(crc32c::crc32c_append(seed as u32, fields))
}

impl Header {
    pub fn encode(&self, disk: NodeId) -> [u8; HEADER_BYTES] {
        let Stamp { durable, floor, hard_state, manifest, .. } = self.stamp;
        let body = u64::from(self.body_bytes) << 32 | u64::from(self.body_checksum);
        let mut bytes = [0; HEADER_BYTES];
        let words = [self.position.0, durable.0, floor.0, hard_state, manifest, body];
        for (slot, word) in bytes[8..].chunks_exact_mut(8).zip(words) {
            slot.copy_from_slice(&word.to_le_bytes());
        }
        let checksum = header_checksum(disk, &bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    pub fn decode(disk: NodeId, bytes: &[u8]) -> Option<Self> {
        let bytes = bytes.get(..HEADER_BYTES)?;
        let (words, _) = bytes.as_chunks();
        let [checksum, position, durable, floor, hard_state, manifest, body] =
            std::array::from_fn(|at| u64::from_le_bytes(words[at]));
        (checksum == header_checksum(disk, &bytes[8..])).then_some(Self {
            position: JournalPosition(position),
            stamp: Stamp {
                durable: Lsn(durable),
                digest: 0,
                floor: Lsn(floor),
                hard_state,
                manifest,
            },
            body_bytes: (body >> 32) as u32,
            body_checksum: body as u32,
        })
    }
}

/// A frame that is being filled. Only slices that link to their segment's end are put in one.
pub struct Frame {
    /// Room for the header and the digest, and then the entries.
    pub(super) bytes: Vec<u8>,
    batch: Lsn,
    pub(super) highest: Lsn,
}

impl Default for Frame {
    fn default() -> Self {
        Self { bytes: vec![0; EMPTY_BYTES], batch: Lsn::ZERO, highest: Lsn::ZERO }
    }
}

impl Frame {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn end(&self) -> prefetch::End {
        prefetch::End::of(&self.bytes)
    }

    pub(super) fn set_digest(&mut self, digest: u64) {
        let (tag, value) = self.bytes[HEADER_BYTES..EMPTY_BYTES].split_at_mut(DIGEST_TAG.len());
        tag.copy_from_slice(&DIGEST_TAG);
        value.copy_from_slice(&digest.to_le_bytes());
    }

    pub(super) fn clear(&mut self, keep_bytes: usize) {
        self.bytes.truncate(EMPTY_BYTES);
        self.bytes.shrink_to(keep_bytes);
        self.batch = Lsn::ZERO;
        self.highest = Lsn::ZERO;
    }

    #[inline]
    pub fn add(&mut self, segment: SegmentId, slice: &Linked<'_>) {
        let out = &mut self.bytes;
        if slice.lsn != self.batch {
            varint::put(out, if slice.header.is_some() { WHOLE_HEADER } else { LSN_ONLY });
            varint::put(out, slice.lsn.0);
            if let Some(header) = slice.header {
                varint::put(out, header.previous.0);
                varint::put(out, header.groups.into());
            }
            self.batch = slice.lsn;
            self.highest = self.highest.max(slice.lsn);
        }
        varint::put(out, FIRST_SEGMENT + u64::from(segment.0));
        varint::put(out, slice.lsn.0 - slice.previous.0);
        varint::put_bytes(out, slice.records);
    }
}

/// A slice with its place in its group's chain.
#[derive(Clone, Copy)]
pub struct Linked<'a> {
    pub lsn: Lsn,
    pub previous: Lsn,
    /// Needed only above the durable point, where a recovery may ask for it (R4).
    pub header: Option<BatchHeader>,
    pub records: &'a [u8],
}

/// A body's digest, or zero if it has none, and its entries.
pub fn split_digest(body: &[u8]) -> (u64, &[u8]) {
    let split = body.strip_prefix(&DIGEST_TAG).and_then(|rest| rest.split_first_chunk());
    split.map_or((0, body), |(digest, entries)| (u64::from_le_bytes(*digest), entries))
}

pub fn read_body(
    mut body: &[u8],
    mut visit: impl FnMut(SegmentId, Linked<'_>) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    const BAD: Malformed = Malformed("journal frame");
    let input = &mut body;
    let mut lsn = Lsn::ZERO;
    let mut header = None;
    while !input.is_empty() {
        match varint::take(input)? {
            LSN_ONLY => (lsn, header) = (Lsn(varint::take(input)?), None),
            WHOLE_HEADER => {
                lsn = Lsn(varint::take(input)?);
                let previous = Lsn(varint::take(input)?);
                let groups = varint::take(input)?.try_into().map_err(|_| BAD)?;
                header = Some(BatchHeader { lsn, previous, groups });
            }
            tag => {
                let segment = SegmentId((tag - FIRST_SEGMENT).try_into().map_err(|_| BAD)?);
                let previous = Lsn(lsn.0.checked_sub(varint::take(input)?).ok_or(BAD)?);
                let records = varint::take_bytes(input)?;
                visit(segment, Linked { lsn, previous, header, records })?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn nonsense_in_a_body_is_an_error_and_no_panic(
            body in prop::collection::vec(prop_oneof![0..6_u8, Just(0xff), any::<u8>()], 0..80),
        ) {
            let in_order = |_, slice: Linked<'_>| {
                assert!(slice.previous <= slice.lsn);
                Ok(())
            };
            read_body(&body, in_order).ok();
        }
    }
}
