//! Reads the journal at start, and tells a torn tail from damage (R9).

use std::io;

use ledgerline_host::{Disk, File};
use ledgerline_log::{Lsn, Malformed};
use ledgerline_protocol::{JournalPosition, SegmentId};

use super::frame::{HEADER_BYTES, Header, read_body, split_digest};
use super::{Frame, Journal, Linked, Stamp};
use crate::format::files::{Identity, LoadError};
use crate::format::manifest::FramePlace;
use crate::store::Ring;

/// How many blocks past a bad frame to look for later ones. Damage wider than this looks like a torn
/// tail, and is left for the mark to catch.
const SEARCH_BLOCKS: u64 = 2048;

pub struct Replayed {
    pub journal: Journal,
    pub ring: Ring,
    /// This is the stamp of the last frame, if any was read.
    pub stamp: Stamp,
    /// A frame was begun after the last whole one.
    pub torn: bool,
}

struct Reader<'a> {
    file: &'a dyn File,
    /// The part of the file that belongs to the ring.
    size: u64,
    identity: &'a Identity,
    /// This is the position of the frame at the start of the file.
    first_position: Option<JournalPosition>,
    bytes: Vec<u8>,
}

/// Changes nothing on the disk.
pub async fn replay(
    disk: &dyn Disk,
    identity: &Identity,
    from: FramePlace,
    mut visit: impl FnMut(SegmentId, Linked<'_>) -> Result<(), Malformed>,
) -> Result<Replayed, LoadError> {
    let name = identity.journal_file();
    let file = disk.open_uncached(&name).await.map_err(|error| LoadError::of_file(&name, error))?;
    let size = file.size().await?.min(identity.journal_bytes);
    if from.offset > size || from.position == JournalPosition::ZERO {
        return Err(LoadError::Damaged(format!("{name} is cut short")));
    }
    let mut reader =
        Reader { file: &*file, size, identity, first_position: None, bytes: Vec::new() };
    if reader.read(0, HEADER_BYTES as u64).await? {
        reader.first_position = Header::decode(identity.id, &reader.bytes).map(|it| it.position);
    }
    let mut ring = Ring::new(identity.journal_bytes, from);
    let mut stamp = Stamp::default();
    while let Some((place, header)) = reader.frame(ring.next()).await? {
        let mut highest = Lsn::ZERO;
        let (digest, entries) = split_digest(&reader.bytes);
        let read = read_body(entries, |segment, slice| {
            highest = highest.max(slice.lsn);
            visit(segment, slice)
        });
        let position = place.position;
        read.map_err(|cause| LoadError::Damaged(format!("frame {position} has a {cause}")))?;
        ring.push(place, reader.padded(&header), highest);
        stamp = Stamp { digest, ..header.stamp };
    }
    let torn = reader.examine_end(ring.next()).await?;
    let journal = Journal { file, file_bytes: size, frame: Frame::default() };
    Ok(Replayed { journal, ring, stamp, torn })
}

impl Reader<'_> {
    fn padded(&self, header: &Header) -> u64 {
        let bytes = HEADER_BYTES as u64 + u64::from(header.body_bytes);
        bytes.next_multiple_of(self.identity.journal_block)
    }

    /// Reads a range of the file into `bytes`. Returns false if the file ends first.
    async fn read(&mut self, offset: u64, length: u64) -> io::Result<bool> {
        if offset + length > self.size {
            return Ok(false);
        }
        self.bytes.resize(length as usize, 0);
        self.file.read_at(offset, &mut self.bytes).await.map(|()| true)
    }

    async fn header(
        &mut self,
        offset: u64,
        position: JournalPosition,
    ) -> io::Result<Option<Header>> {
        let present = self.read(offset, HEADER_BYTES as u64).await?;
        let header = Header::decode(self.identity.id, &self.bytes);
        Ok(header.filter(|header| present && header.position == position))
    }

    /// Finds the frame, and leaves its body in `bytes`.
    async fn frame(&mut self, next: FramePlace) -> io::Result<Option<(FramePlace, Header)>> {
        // A refused write may have been stored whole. If the frame then grew too large for that
        // place, the one that was acknowledged is at the start.
        let wrapped = self.first_position == Some(next.position);
        for offset in if wrapped { [0, next.offset] } else { [next.offset, 0] } {
            if let Some(header) = self.header(offset, next.position).await?
                && offset + self.padded(&header) <= self.size
                && self.read(offset + HEADER_BYTES as u64, header.body_bytes.into()).await?
                && crc32c::crc32c(&self.bytes) == header.body_checksum
            {
                return Ok(Some((FramePlace { position: next.position, offset }, header)));
            }
        }
        Ok(None)
    }

    /// Tells a torn end of the journal from a damaged one. A frame is begun only after the one
    /// before it is synced. So if any later header can be found, the frame at `end` was once whole,
    /// and may have been acknowledged.
    async fn examine_end(&mut self, end: FramePlace) -> Result<bool, LoadError> {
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
                let bad = end.position;
                let later = later.position;
                return Err(LoadError::Damaged(format!(
                    "journal frame {bad} is bad, and frame {later} follows it"
                )));
            }
        }
        Ok(starts.len() > 2)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::NodeId;
    use ledgerline_simhost::Sim;

    use super::*;

    const BLOCK: u64 = 512;

    fn frame(disk: NodeId, position: JournalPosition, slices: u64) -> Vec<u8> {
        let mut frame = Frame::default();
        for lsn in 1..=slices {
            let (lsn, previous) = (Lsn(lsn), Lsn(lsn - 1));
            frame.add(SegmentId(0), &Linked { lsn, previous, header: None, records: &[0; 300] });
        }
        let body = &frame.bytes[HEADER_BYTES..];
        let body_bytes = body.len() as u32;
        let body_checksum = crc32c::crc32c(body);
        let header = Header { position, stamp: Stamp::default(), body_bytes, body_checksum };
        let mut bytes = [&header.encode(disk), body].concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK as usize), 0);
        bytes
    }

    #[test]
    fn a_refused_write_that_was_stored_whole_does_not_hide_the_frame_that_replaced_it() {
        let sim = Sim::new(0);
        let (disk, id) = (sim.machine("node").start().disk(), NodeId(1));
        let (name, zone) = Default::default();
        let identity = Identity {
            condemned_here: None,
            cluster: 0,
            name,
            zone,
            id,
            journal_bytes: 8 * BLOCK,
            journal_block: BLOCK,
            stripe: Default::default(),
        };
        sim.run(async {
            // The second try had grown too large for the end of the ring.
            let last = FramePlace { position: JournalPosition(8), offset: 7 * BLOCK };
            let file = disk.create(&identity.journal_file()).await.unwrap();
            file.write_at(last.offset, &frame(id, last.position, 1)).await.unwrap();
            file.write_at(0, &frame(id, last.position, 3)).await.unwrap();
            let mut highest = Lsn::ZERO;
            let visit = |_, slice: Linked<'_>| {
                highest = slice.lsn;
                Ok(())
            };
            replay(&*disk, &identity, last, visit).await.unwrap();
            assert_eq!(highest, Lsn(3));
        });
    }
}
