//! The journal: one file, used as a ring of checksummed frames, one frame for each fsync.
//!
//! After the first lap every write is an overwrite, so an fsync changes none of the file system's
//! own records and does not wait for those of other files. A frame follows the one before it or, if
//! it does not fit there, starts the file again.

mod frame;
mod replay;
mod salvage;

use std::io;
use std::sync::Arc;

pub use frame::{ENTRY_OVERHEAD, Frame, Linked, Stamp};
use frame::{HEADER_BYTES, Header};
use ledgerline_host::File;
pub use replay::{Replayed, replay};
pub use salvage::salvage;

use crate::format::files::synced;
use crate::room::Room;
use crate::store::{Store, WRITE_RETRY};

/// On the first lap a small frame is followed by this many blocks of zeros, so that the next ones
/// are overwrites already.
const BLOCKS_AHEAD: u64 = 256;
const SMALL_FRAME_BLOCKS: u64 = 16;

pub struct Journal {
    file: Arc<dyn File>,
    file_bytes: u64,
    pub frame: Frame,
}

pub enum NotSaved {
    /// A flush will make room.
    RingFull,
    Refused(io::Error),
}

impl Journal {
    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn inode(&self) -> Option<u64> {
        self.file.inode()
    }

    /// Makes the journal's last frame durable. The last frame that replay found may never have been
    /// synced. If its fsync failed, the kernel even takes it for clean, and only writing it again
    /// gets it to the disk.
    pub async fn secure_last_frame(&self, store: &Store) -> io::Result<()> {
        let last = store.ring.lock().last_frame();
        if let Some(last) = last {
            let mut bytes = vec![0; (last.end - last.start) as usize];
            self.file.read_at(last.start, &mut bytes).await?;
            while let Err(error) = self.file.write_at(last.start, &bytes).await {
                store.write_refused(&error);
                store.host.sleep(WRITE_RETRY).await;
            }
        }
        synced(&store.host, self.file.sync().await).await;
        Ok(())
    }

    /// Writes and syncs the frame, and calls `saved` before the flusher can see it. After an error
    /// the frame is still there, to be added to and tried again.
    pub async fn save(
        &mut self,
        store: &Store,
        stamp: Stamp,
        saved: impl FnOnce(),
    ) -> Result<(), NotSaved> {
        let block = store.identity.journal_block;
        let length = self.frame.len();
        let padded = (length as u64).next_multiple_of(block);
        let place = store.ring.lock().place(padded).ok_or(NotSaved::RingFull)?;
        self.frame.set_digest(stamp.digest);
        let bytes = &mut self.frame.bytes;
        let header = Header {
            position: place.position,
            stamp,
            body_bytes: u32::try_from(length - HEADER_BYTES).expect("a frame is under 4 GiB"),
            body_checksum: crc32c::crc32c(&bytes[HEADER_BYTES..]),
        };
        bytes[..HEADER_BYTES].copy_from_slice(&header.encode(store.identity.id));

        let mut end = place.offset + padded;
        if end > self.file_bytes && padded <= SMALL_FRAME_BLOCKS * block && !store.disk_full() {
            end = (end + BLOCKS_AHEAD * block).min(store.identity.journal_bytes);
        }
        let growth = end.saturating_sub(self.file_bytes);
        if growth > 0 && !Room::lets_journal_grow(store.space_or_plenty().await, growth, block) {
            return Err(NotSaved::Refused(io::ErrorKind::StorageFull.into()));
        }
        bytes.resize((end - place.offset) as usize, 0);
        let written = self.file.write_at(place.offset, bytes).await;
        bytes.truncate(length);
        written.map_err(NotSaved::Refused)?;
        synced(&store.host, self.file.sync().await).await;

        saved();
        let mut ring = store.ring.lock();
        assert_eq!(ring.next().position, place.position, "only one frame is saved at a time");
        ring.push(place, padded, self.frame.highest);
        drop(ring);
        store.metrics.journal_written.inc_by(end - place.offset);
        self.file_bytes = self.file_bytes.max(end);
        self.frame.clear(4 * store.limits.step_bytes);
        Ok(())
    }
}
