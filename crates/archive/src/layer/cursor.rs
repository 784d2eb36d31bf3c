//! Reads a layer from end to end in large steps, and leaves nothing in the cache.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use ledgerline_log::items::Key;
use ledgerline_log::{Lsn, PageId};

use super::piece::{DIRECTORY_BYTES, FirstRead, Piece};
use super::{Entry, Kind, Layer};
use crate::{Archive, Error};

pub struct Cursor {
    pub layer: Layer,
    /// Entries outside this range are passed over.
    wanted: RangeInclusive<Lsn>,
    /// How much it fetches, and so holds, at a time.
    step_bytes: u64,
    head: Piece,
    /// The earlier piece that is being read, if the head's turn has not come.
    earlier: Option<Piece>,
    next_piece: usize,
    next_block: usize,
    /// What is left of the open block. It is empty only at the layer's end.
    entries: VecDeque<Entry>,
    /// The key of the last entry that was read, which no later one may precede.
    last: Key,
    pub fetched_bytes: u64,
}

impl Cursor {
    pub async fn open(
        archive: &Archive,
        layer: Layer,
        wanted: RangeInclusive<Lsn>,
        step_bytes: u64,
    ) -> Result<Self, Error> {
        // The head's own blocks come after those of any other pieces, which a part's size does not show.
        let may_have_pieces =
            layer.id.kind == Kind::Part || layer.bytes > layer.head.end - layer.head.start;
        let read = FirstRead::for_scan(if may_have_pieces { DIRECTORY_BYTES } else { step_bytes });
        let head = Piece::open_head(archive, &layer, read).await?;
        let mut cursor = Self {
            layer,
            wanted,
            step_bytes,
            fetched_bytes: head.fetched.1.len() as u64,
            head,
            earlier: None,
            next_piece: 0,
            next_block: 0,
            entries: VecDeque::new(),
            last: Key::default(),
        };
        cursor.next_piece(archive).await?;
        cursor.refill(archive).await?;
        Ok(cursor)
    }

    /// Returns the page of the next entry.
    pub fn page(&self) -> Option<PageId> {
        self.entries.front().map(|entry| entry.key.page)
    }

    /// Takes the next entry, if it is of this page.
    pub async fn take(&mut self, archive: &Archive, page: PageId) -> Result<Option<Entry>, Error> {
        let entry = self.entries.pop_front_if(|entry| entry.key.page == page);
        if self.entries.is_empty() {
            Box::pin(self.refill(archive)).await?;
        }
        Ok(entry)
    }

    async fn next_piece(&mut self, archive: &Archive) -> Result<(), Error> {
        (self.earlier, self.next_block) = (None, 0);
        if self.next_piece < self.head.directory.pieces.len() {
            let which = (self.layer.id, self.next_piece);
            let piece = self
                .head
                .open_earlier(archive, which, FirstRead::for_scan(self.step_bytes))
                .await?;
            self.fetched_bytes += piece.fetched.1.len() as u64;
            self.earlier = Some(piece);
            self.next_piece += 1;
        }
        Ok(())
    }

    async fn refill(&mut self, archive: &Archive) -> Result<(), Error> {
        while self.entries.is_empty() {
            let is_head = self.earlier.is_none();
            let (piece, block) = (self.earlier.as_mut().unwrap_or(&mut self.head), self.next_block);
            if block == piece.directory.blocks.len() {
                if is_head {
                    break;
                }
                self.next_piece(archive).await?;
                continue;
            }
            let Some(sealed) = piece.fetched_block(block) else {
                let extent = piece.extent_of(block);
                let end = extent.end.max(piece.end().min(extent.start + self.step_bytes));
                let bytes = archive.read(&piece.object, extent.start..end, false).await?;
                let fetched_before = piece.fetched.0 + piece.fetched.1.len() as u64;
                self.fetched_bytes += end.saturating_sub(fetched_before);
                piece.fetched = (extent.start, bytes);
                continue;
            };
            let wanted = &self.wanted;
            self.entries =
                piece.entries(archive, (block, sealed), |key| wanted.contains(&key.lsn))?.into();
            let keys = self.entries.iter().map(|entry| entry.key);
            if ![self.last].into_iter().chain(keys).is_sorted() {
                return Err(archive.damaged(&piece.object, "its entries are out of order"));
            }
            self.last = self.entries.back().map_or(self.last, |entry| entry.key);
            self.next_block += 1;
        }
        Ok(())
    }
}
