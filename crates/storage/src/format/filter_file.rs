//! The file in which a segment's key filters outlast the process.
//!
//! ```text
//! file      | chunk | chunk | …            each sealed as a small file is, and in the order of their pages
//! filters   | distance from the last page | length | bits | …                                  (varints)
//! ```
//!
//! Each chunk stands by itself, so a file that is torn or damaged loses filters and falsifies none.

use ledgerline_host::File;
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::{NodeId, SegmentId, codec};
use serde::{Deserialize, Serialize};

use super::files::{DISK_VERSION, MAX_SMALL_FILE_BYTES, unseal};

/// A sealed value has its length before it, and its checksum after it.
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FilterChunk {
    pub disk: NodeId,
    pub segment: SegmentId,
    /// Each filter has every key that its page had as of this slice, which was in the segment's layers.
    pub upto: Lsn,
    /// The trees whose leaves were being probed.
    pub trees: Vec<u64>,
    /// The next chunk is for the pages after this one.
    pub last_page: PageId,
    pub filters: bytes::Bytes,
}

impl FilterChunk {
    /// Reads the chunk at `offset`, and says where the next begins. `None` if there is no sound one.
    pub async fn read(file: &dyn File, offset: u64) -> Option<(Self, u64)> {
        let mut length = [0; LENGTH_BYTES];
        file.read_at(offset, &mut length).await.ok()?;
        let length = u64::from(u32::from_le_bytes(length)) + (LENGTH_BYTES + CHECKSUM_BYTES) as u64;
        if length > file.size().await.ok()?.min(MAX_SMALL_FILE_BYTES) {
            return None;
        }
        let mut sealed = vec![0; length as usize];
        file.read_at(offset, &mut sealed).await.ok()?;
        let (&DISK_VERSION, body) = unseal(&sealed)? else { return None };
        Some((codec::read_tagged(body).ok()?, offset + length))
    }
}
