//! Finds what one layer has for one page, by ranged reads.

use ledgerline_log::Lsn;
use ledgerline_log::items::Key;

use super::piece::{FirstRead, Piece};
use super::{Entry, Layer};
use crate::{Archive, Error};

impl Layer {
    /// Returns the page's entries in `after < lsn <= last.lsn`, newest first, as far back as its
    /// newest base.
    pub async fn find(
        &self,
        archive: &Archive,
        after: Lsn,
        last: Key,
    ) -> Result<Vec<Entry>, Error> {
        let first = Key { lsn: Lsn(after.0 + 1), ..last };
        let mut found = Vec::new();
        let head = Piece::open_head(archive, self, FirstRead::FOR_LOOKUP).await?;
        let mut is_done = search(archive, &head, (first, last), &mut found).await?;
        let earlier = head.directory.pieces.partition_point(|piece| piece.first <= last);
        for number in (0..earlier).rev() {
            if is_done {
                break;
            }
            let piece =
                head.open_earlier(archive, (self.id, number), FirstRead::FOR_LOOKUP).await?;
            is_done = search(archive, &piece, (first, last), &mut found).await?;
        }
        Ok(found)
    }
}

/// Goes backwards through a piece's blocks, and says whether earlier pieces can be left out.
async fn search(
    archive: &Archive,
    piece: &Piece,
    (first, last): (Key, Key),
    found: &mut Vec<Entry>,
) -> Result<bool, Error> {
    let blocks = &piece.directory.blocks;
    for block in (0..blocks.partition_point(|block| block.first <= last)).rev() {
        let entries = entries_between(archive, (piece, block), (first, last)).await?;
        for entry in entries.into_iter().rev() {
            let is_base = entry.is_base();
            found.push(entry);
            if is_base {
                return Ok(true);
            }
        }
        if blocks[block].first < first {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns a block's entries between two keys of one page.
async fn entries_between(
    archive: &Archive,
    (piece, block): (&Piece, usize),
    (first, last): (Key, Key),
) -> Result<Vec<Entry>, Error> {
    let extent = piece.extent_of(block);
    if archive.0.cache.lock().lacks(&piece.object, extent.start, last.page) {
        return Ok(Vec::new());
    }
    let sealed = match piece.fetched_block(block) {
        Some(sealed) => sealed,
        None => archive.read(&piece.object, extent.clone(), true).await?,
    };
    let mut pages = Vec::new();
    let entries = piece.entries(archive, (block, sealed), |key| {
        if pages.last() != Some(&key.page) {
            pages.push(key.page);
        }
        first <= key && key <= last
    })?;
    archive.0.cache.lock().note_pages(&piece.object, extent.start, pages);
    Ok(entries)
}
