//! Reads the frames that are whole in a journal which may be damaged anywhere.

use std::io;

use ledgerline_host::File;
use ledgerline_log::Lsn;
use ledgerline_protocol::{NodeId, SegmentId};

use super::frame::{HEADER_BYTES, Header, read_body, split_digest};

/// Visits each slice in the file's order, with the highest durable point found so far, and gives the
/// highest of all. That is `None` if no frame was found. Frames start at multiples of `block`.
pub async fn salvage(
    file: &dyn File,
    disk: NodeId,
    block: u64,
    mut visit: impl FnMut(SegmentId, Lsn, Lsn),
) -> io::Result<Option<Lsn>> {
    let (size, mut durable, mut offset) = (file.size().await?, None, 0);
    let (mut bytes, mut body) = ([0; HEADER_BYTES], Vec::new());
    while offset + HEADER_BYTES as u64 <= size {
        file.read_at(offset, &mut bytes).await?;
        let start = offset + HEADER_BYTES as u64;
        offset += block;
        let Some(header) = Header::decode(disk, &bytes) else { continue };
        let told = *durable.insert(header.stamp.durable.max(durable.unwrap_or_default()));
        let end = start + u64::from(header.body_bytes);
        if end > size {
            continue;
        }
        body.resize(header.body_bytes as usize, 0);
        file.read_at(start, &mut body).await?;
        if crc32c::crc32c(&body) == header.body_checksum {
            offset = end.next_multiple_of(block);
            // What follows a malformed entry cannot be read by anyone.
            _ = read_body(split_digest(&body).1, |segment, slice| {
                visit(segment, slice.lsn, told);
                Ok(())
            });
        }
    }
    Ok(durable)
}
