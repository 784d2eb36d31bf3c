//! Reads the frames that are whole in a journal which may be damaged anywhere.

use std::collections::BTreeSet;
use std::io;

use ledgerline_host::File;
use ledgerline_log::Lsn;
use ledgerline_protocol::{JournalPosition, NodeId, SegmentId};

use super::frame::{HEADER_BYTES, Header, read_body, split_digest};
use crate::format::manifest::Manifest;

#[derive(Default)]
pub struct Salvaged {
    /// The highest durable point. `None` if no frame was found.
    pub durable: Option<Lsn>,
    /// The file has no bytes, as a process that dies while it formats a disk leaves it.
    pub is_empty: bool,
    /// Of the latest frame whose header can be read.
    last: JournalPosition,
    whole: BTreeSet<JournalPosition>,
}

impl Salvaged {
    /// Whether frames that no layer has taken over are seen to be lost. The last one may only be torn.
    pub fn has_lost_frames(&self, manifest: Option<&Manifest>) -> bool {
        let (first, flushed) =
            manifest.map_or((1, 0), |it| (it.replay_from.position.0, it.position.0));
        let mut needed = first..=flushed.max(self.last.0.saturating_sub(1));
        self.durable.is_none() && !self.is_empty
            || self.last.0 < flushed
            || needed.any(|position| !self.whole.contains(&JournalPosition(position)))
    }
}

/// Visits each slice in the file's order, with the highest durable point found so far. Frames start at
/// multiples of `block`.
pub async fn salvage(
    file: &dyn File,
    disk: NodeId,
    block: u64,
    mut visit: impl FnMut(SegmentId, Lsn, Lsn),
) -> io::Result<Salvaged> {
    let (size, mut offset) = (file.size().await?, 0);
    let mut found = Salvaged { is_empty: size == 0, ..Salvaged::default() };
    let (mut bytes, mut body) = ([0; HEADER_BYTES], Vec::new());
    while offset + HEADER_BYTES as u64 <= size {
        file.read_at(offset, &mut bytes).await?;
        let start = offset + HEADER_BYTES as u64;
        offset += block;
        let Some(header) = Header::decode(disk, &bytes) else { continue };
        let told = header.stamp.durable.max(found.durable.unwrap_or_default());
        (found.durable, found.last) = (Some(told), found.last.max(header.position));
        let end = start + u64::from(header.body_bytes);
        if end > size {
            continue;
        }
        body.resize(header.body_bytes as usize, 0);
        file.read_at(start, &mut body).await?;
        if crc32c::crc32c(&body) == header.body_checksum {
            offset = end.next_multiple_of(block);
            found.whole.insert(header.position);
            // What follows a malformed entry cannot be read by anyone.
            _ = read_body(split_digest(&body).1, |segment, slice| {
                visit(segment, slice.lsn, told);
                Ok(())
            });
        }
    }
    Ok(found)
}
