//! Reads the journal at start, and tells a torn tail from damage (R9).

use std::collections::VecDeque;
use std::io;

use ledgerline_host::{Disk, File};
use ledgerline_log::{Lsn, Malformed};
use ledgerline_protocol::SegmentId;

use super::frame::{HEADER_BYTES, Header, read_body};
use super::{Frame, Journal, Linked, Place, Ring, Stamp};
use crate::files::{Identity, LoadError};

/// How many blocks past a bad frame to look for later ones. Damage wider than this looks like a torn
/// tail, and is left for the mark to catch.
const SEARCH_BLOCKS: u64 = 2048;

pub struct Replayed {
    pub journal: Journal,
    pub ring: Ring,
    /// That of the last frame, if any was read.
    pub stamp: Stamp,
    /// A frame was begun after the last whole one.
    pub torn: bool,
}

struct Reader<'a> {
    file: &'a dyn File,
    /// The part of the file that belongs to the ring.
    size: u64,
    identity: &'a Identity,
    bytes: Vec<u8>,
}

/// Changes nothing on the disk.
pub async fn replay(
    disk: &dyn Disk,
    identity: &Identity,
    from: Place,
    mut visit: impl FnMut(SegmentId, Linked<'_>) -> Result<(), Malformed>,
) -> Result<Replayed, LoadError> {
    let name = identity.journal_file();
    let file = disk.open_uncached(&name).await.map_err(|error| LoadError::of_file(&name, error))?;
    let size = file.size().await?.min(identity.journal_bytes);
    if from.offset > size || from.position == 0 {
        return Err(LoadError::Damaged(format!("{name} is cut short")));
    }
    let mut reader = Reader { file: &*file, size, identity, bytes: Vec::new() };
    let mut ring = Ring { capacity: identity.journal_bytes, frames: VecDeque::new(), next: from };
    let mut stamp = Stamp::default();
    while let Some((place, header)) = reader.frame(ring.next).await? {
        let mut highest = Lsn::ZERO;
        let read = read_body(&reader.bytes, |segment, slice| {
            highest = highest.max(slice.lsn);
            visit(segment, slice)
        });
        let position = place.position;
        read.map_err(|cause| LoadError::Damaged(format!("frame {position} has a {cause}")))?;
        ring.push(place, reader.padded(&header), highest);
        stamp = header.stamp;
    }
    let torn = reader.examine_end(ring.next).await?;
    let journal = Journal { file, file_bytes: size, frame: Frame::default() };
    Ok(Replayed { journal, ring, stamp, torn })
}

impl Reader<'_> {
    fn padded(&self, header: &Header) -> u64 {
        let bytes = HEADER_BYTES as u64 + u64::from(header.body_bytes);
        bytes.next_multiple_of(self.identity.journal_block)
    }

    /// False if the file ends first.
    async fn read(&mut self, offset: u64, length: u64) -> io::Result<bool> {
        if offset + length > self.size {
            return Ok(false);
        }
        self.bytes.resize(length as usize, 0);
        self.file.read_at(offset, &mut self.bytes).await.map(|()| true)
    }

    async fn header(&mut self, offset: u64, position: u64) -> io::Result<Option<Header>> {
        let present = self.read(offset, HEADER_BYTES as u64).await?;
        let header = Header::decode(self.identity.id, &self.bytes);
        Ok(header.filter(|header| present && header.position == position))
    }

    /// Finds the frame, and leaves its body in `bytes`.
    async fn frame(&mut self, next: Place) -> io::Result<Option<(Place, Header)>> {
        for offset in [next.offset, 0] {
            if let Some(header) = self.header(offset, next.position).await?
                && offset + self.padded(&header) <= self.size
                && self.read(offset + HEADER_BYTES as u64, header.body_bytes.into()).await?
                && crc32c::crc32c(&self.bytes) == header.body_checksum
            {
                return Ok(Some((Place { position: next.position, offset }, header)));
            }
        }
        Ok(None)
    }

    /// A frame is begun only after the one before it is synced. So if any later header can be
    /// found, the frame at `end` was once whole, and may have been acknowledged.
    async fn examine_end(&mut self, end: Place) -> Result<bool, LoadError> {
        let mut starts = vec![end.offset, 0];
        for offset in [end.offset, 0] {
            let header = self.header(offset, end.position).await?;
            starts.extend(header.map(|header| offset + self.padded(&header)));
        }
        let block = self.identity.journal_block;
        for &start in starts.iter().filter(|&&start| start < self.size).collect::<Vec<_>>() {
            self.read(start, (SEARCH_BLOCKS * block).min(self.size - start)).await?;
            let blocks = self.bytes.chunks(block as usize);
            let mut headers = blocks.filter_map(|bytes| Header::decode(self.identity.id, bytes));
            if let Some(later) = headers.find(|header| header.position > end.position) {
                let (bad, later) = (end.position, later.position);
                return Err(LoadError::Damaged(format!(
                    "journal frame {bad} is bad, and frame {later} follows it"
                )));
            }
        }
        Ok(starts.len() > 2)
    }
}
