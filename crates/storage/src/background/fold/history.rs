//! Takes a page through a merge piece by piece, if it has too much to be held in memory. While a
//! snapshot is open, one page can have gigabytes of records.
//!
//! The page is read as it is at the horizon, which stands for all before. The records after that
//! are kept, with an image at intervals, so that a read at any point takes few of them.

use std::io;

use ledgerline_log::page::frees_page;
use ledgerline_log::{Lsn, PageId};

use super::{EXTRA_IMAGE_FACTOR, PageFolder};
use crate::layer::changes::Version;
use crate::layer::{Key, PageInput, SealedImage};
use crate::segment::rebuild::rebuild;

/// Between two images lie this many times the records that make a fold, so the images add about 3%.
const FOLDS_PER_IMAGE: usize = 64;

pub struct History {
    page: PageId,
    /// The new layer needs nothing more at or before this.
    written: Lsn,
    /// The page as of `written`. If a bad block or record has left none, the inputs' images are kept
    /// in place of new ones.
    version: Option<Version>,
    /// Bytes of the records since the last image, and of all those above the horizon.
    uncovered: usize,
    unfoldable: usize,
    is_freed: bool,
}

impl PageFolder<'_, '_> {
    /// Begins the next page. Only for a merge.
    pub async fn begin_history(&mut self, page: PageId) -> io::Result<History> {
        self.write_waiting().await?;
        self.note_if_new(page);
        let after = self.layers[self.below.len()].info.after;
        let wanted = Key { page, lsn: self.horizon.max(after) };
        let rebuilt = rebuild(self.store.background_access(), self.layers, wanted, None).await;
        let version = rebuilt.ok().map(|it| it.version);
        let written = version.as_ref().map_or(Lsn::ZERO, |version| version.lsn);
        // Otherwise the layers below have all that it consists of.
        if let Some(version) = version.as_ref().filter(|version| version.lsn > after) {
            let base = self.seal(version);
            self.builder.add_image(page, &base);
            self.folded = self.folded.max(base.lsn);
        }
        Ok(History { page, written, version, uncovered: 0, unfoldable: 0, is_freed: false })
    }

    /// Takes the next piece, and leaves `input` empty. Pieces overlap where their layers do.
    pub async fn add_to_history(
        &mut self,
        history: &mut History,
        input: &mut PageInput,
    ) -> io::Result<()> {
        let PageInput { images, changes } = input;
        images.sort_by_key(|image| image.lsn);
        let mut images = images.iter().peekable();
        // The records before a base may not follow on from what has been written.
        let bases = std::iter::from_fn(|| images.next_if(|image| image.lsn <= self.horizon));
        if let Some(base) = bases.last() {
            self.keep_image(history, base);
            self.folded = self.folded.max(base.lsn);
        }
        for index in 0..changes.len() {
            let (lsn, change) = changes.get(index);
            while let Some(image) = images.next_if(|image| image.lsn < lsn) {
                self.keep_image(history, image);
            }
            let is_still_held = lsn > self.horizon || !self.below.is_empty();
            history.is_freed |= is_still_held && frees_page(change);
            if lsn > history.written {
                self.keep_record(history, (lsn, change), changes.stored_bytes(index..index + 1));
            }
        }
        for image in images {
            self.keep_image(history, image);
        }
        input.clear();
        self.builder.spill().await
    }

    pub fn end_history(&mut self, mut history: History) {
        let fold_bytes = self.store.limits.fold_bytes;
        if history.uncovered >= EXTRA_IMAGE_FACTOR * fold_bytes {
            self.make_image(&mut history);
        }
        self.backlog += history.unfoldable.saturating_sub(fold_bytes) as u64;
        self.freed_pages += u64::from(history.is_freed);
    }

    fn keep_record(&mut self, history: &mut History, (lsn, change): (Lsn, &[u8]), bytes: usize) {
        self.builder.add_record(Key { page: history.page, lsn }, change);
        history.written = lsn;
        history.uncovered += bytes;
        history.unfoldable += if lsn > self.horizon { bytes } else { 0 };
        if let Some(version) = &mut history.version {
            version.lsn = lsn;
            if let Err(error) = version.page.apply(lsn, change) {
                tracing::error!("page {} cannot be rebuilt at {lsn}: {error}", history.page.0);
                history.version = None;
            }
        }
        if history.uncovered >= FOLDS_PER_IMAGE * self.store.limits.fold_bytes {
            self.make_image(history);
        }
    }

    fn make_image(&mut self, history: &mut History) {
        if let Some(version) = &history.version {
            let image = self.seal(version);
            self.builder.add_image(history.page, &image);
            history.uncovered = 0;
        }
    }

    /// Passes on one of the inputs' images, if no new ones can be made.
    fn keep_image(&mut self, history: &mut History, image: &SealedImage) {
        if history.version.is_none() && image.lsn >= history.written {
            self.builder.add_image(history.page, image);
            history.written = image.lsn;
        }
    }
}
