//! The journal: one file, used as a ring of checksummed frames, one frame for each fsync.
//!
//! After the first lap every write is an overwrite, so an fsync changes none of the file system's
//! own records and does not wait for those of other files. A frame follows the one before it or, if
//! it does not fit there, starts the file again.

mod frame;
mod replay;
mod salvage;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

pub use frame::{ENTRY_OVERHEAD, Frame, Linked, Stamp};
use frame::{HEADER_BYTES, Header};
use ledgerline_host::File;
use ledgerline_log::Lsn;
pub use replay::{Replayed, replay};
pub use salvage::salvage;
use serde::{Deserialize, Serialize};

use crate::files::synced;
use crate::store::{Store, WRITE_RETRY};

/// On the first lap a small frame is followed by this many blocks of zeros, so that the next ones
/// are overwrites already.
const BLOCKS_AHEAD: u64 = 256;
/// The file does not grow into the last blocks of the disk, which needs them in order to free itself.
const BLOCKS_LEFT_FREE: u64 = 16;
const SMALL_FRAME_BLOCKS: u64 = 16;

/// A frame's position, and where to look for it first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub position: u64,
    pub offset: u64,
}

impl Default for Place {
    fn default() -> Self {
        Self { position: 1, offset: 0 }
    }
}

/// Which parts of the file are in use.
pub struct Ring {
    capacity: u64,
    /// The synced frames that are still needed, each with its highest LSN.
    frames: VecDeque<(Place, Lsn)>,
    next: Place,
}

impl Ring {
    /// That of the last synced frame.
    pub fn position(&self) -> u64 {
        self.next.position - 1
    }

    fn oldest(&self) -> Option<u64> {
        self.frames.front().map(|(place, _)| place.offset)
    }

    /// The size of the largest frame that fits.
    pub fn room(&self) -> u64 {
        match self.oldest() {
            None => self.capacity,
            Some(oldest) if oldest < self.next.offset => {
                oldest.max(self.capacity - self.next.offset)
            }
            Some(oldest) => oldest - self.next.offset,
        }
    }

    pub fn used(&self) -> u64 {
        match self.oldest() {
            None => 0,
            Some(oldest) if oldest < self.next.offset => self.next.offset - oldest,
            Some(oldest) => self.capacity - oldest + self.next.offset,
        }
    }

    fn place(&self, bytes: u64) -> Option<Place> {
        let offset = if self.next.offset + bytes <= self.capacity { self.next.offset } else { 0 };
        (bytes <= self.room()).then_some(Place { position: self.next.position, offset })
    }

    fn push(&mut self, place: Place, bytes: u64, highest: Lsn) {
        self.frames.push_back((place, highest));
        self.next = Place { position: place.position + 1, offset: place.offset + bytes };
    }

    /// The first frame whose highest LSN is not `settled`.
    pub fn first_unsettled(&self, settled: impl Fn(Lsn) -> bool) -> Place {
        let first = self.frames.iter().find(|&&(_, highest)| !settled(highest));
        first.map_or(self.next, |&(place, _)| place)
    }

    /// The bytes that no flush can free: those from the first frame that is not `settled` on.
    pub fn pinned(&self, settled: impl Fn(Lsn) -> bool) -> u64 {
        match self.first_unsettled(settled) {
            first if first == self.next => 0,
            first if first.offset < self.next.offset => self.next.offset - first.offset,
            first => self.capacity - first.offset + self.next.offset,
        }
    }

    pub fn needs_before(&self, place: Place) -> bool {
        self.frames.front().is_some_and(|(oldest, _)| oldest.position < place.position)
    }

    /// Only once the manifest says that replay starts at `place`.
    pub fn release_before(&mut self, place: Place) {
        while self.needs_before(place) {
            self.frames.pop_front();
        }
    }
}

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

    /// The last frame that replay found may never have been synced. If its fsync failed, the kernel
    /// even takes it for clean, and only writing it again gets it to the disk.
    pub async fn secure_last_frame(&self, store: &Store) -> io::Result<()> {
        let last = {
            let ring = store.ring.lock();
            ring.frames.back().map(|(place, _)| place.offset..ring.next.offset)
        };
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
        if growth > 0 {
            let free = store.disk.free_bytes().await.unwrap_or(u64::MAX);
            if free < growth + BLOCKS_LEFT_FREE * block {
                return Err(NotSaved::Refused(io::ErrorKind::StorageFull.into()));
            }
        }
        bytes.resize((end - place.offset) as usize, 0);
        let written = self.file.write_at(place.offset, bytes).await;
        bytes.truncate(length);
        written.map_err(NotSaved::Refused)?;
        synced(&store.host, self.file.sync().await).await;

        saved();
        store.ring.lock().push(place, padded, self.frame.highest);
        store.metrics.journal_written.inc_by(end - place.offset);
        self.file_bytes = self.file_bytes.max(end);
        self.frame.clear(4 * store.limits.step_bytes);
        Ok(())
    }
}
