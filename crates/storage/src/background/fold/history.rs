//! Takes a page through a merge piece by piece, if it has too much to be held in memory. While the
//! log is held for the archive, one page can have gigabytes of records.
//!
//! The page is read as it is at the end of each gap, which stands for all of that gap. The other
//! records are kept, with an image at intervals, so that a read at any point takes few of them.

use std::io;
use std::ops::Range;

use ledgerline_log::{Lsn, PageId};

use super::gaps::Stretch;
use super::{EXTRA_IMAGE_FACTOR, Item, PageFolder, Written, in_order};
use crate::layer::changes::{Changes, Version};
use crate::layer::{Key, PageInput, SealedImage};
use crate::segment::rebuild::rebuild;

/// Between two images lie this many times the records that make a fold, so the images add about 3%.
const FOLDS_PER_IMAGE: usize = 64;

pub struct History {
    written: Written,
    /// The new layer needs nothing more at or before this.
    upto: Lsn,
    /// The page as of `upto`. If a bad block or record has left none, the inputs' images are kept
    /// in place of new ones.
    version: Option<Version>,
    /// The page has been read, or has failed to be, at this point and at none later.
    read_at: Option<Lsn>,
    /// Bytes of the records since the last image, and of all those above the horizon.
    uncovered: usize,
    unfoldable: usize,
}

impl PageFolder<'_, '_> {
    /// Begins the next page. Only for a merge.
    pub async fn begin_history(&mut self, page: PageId) -> io::Result<History> {
        self.write_waiting().await?;
        Ok(History {
            written: self.begin_page(page),
            upto: Lsn::ZERO,
            version: None,
            read_at: None,
            uncovered: 0,
            unfoldable: 0,
        })
    }

    /// Takes the next piece, and leaves `input` empty. Pieces overlap where their layers do.
    pub async fn add_to_history(
        &mut self,
        history: &mut History,
        input: &mut PageInput,
    ) -> io::Result<()> {
        input.sort_images();
        self.note_if_freed(&mut history.written, &input.changes, 0);
        let mut from = Lsn::ZERO;
        for gap in 0..self.gaps.len() {
            let stretch = self.gaps.stretch(gap, input);
            self.keep_all(history, input, from..stretch.points.start).await;
            self.fold_stretch(history, input, &stretch).await;
            from = Lsn(stretch.points.end.0 + 1);
        }
        self.keep_all(history, input, from..Lsn::MAX).await;
        input.clear();
        self.builder.spill().await
    }

    pub fn end_history(&mut self, mut history: History) {
        if history.uncovered >= EXTRA_IMAGE_FACTOR * self.store.limits.fold_bytes {
            self.make_image(&mut history);
        }
        self.end_page(&history.written, history.unfoldable);
    }

    async fn read(&self, history: &mut History, lsn: Lsn) {
        let wanted = Key { page: history.written.page, lsn };
        let rebuilt = rebuild(self.store.background_access(), self.layers, wanted, None).await;
        (history.version, history.read_at) = (rebuilt.ok().map(|it| it.version), Some(lsn));
    }

    async fn fold_stretch(&mut self, history: &mut History, input: &PageInput, stretch: &Stretch) {
        if stretch.first.is_some() && history.read_at < Some(stretch.points.end) {
            self.read(history, stretch.points.end).await;
            if let Some(base) = history.version.as_ref().map(|version| self.seal(version)) {
                self.note_base(&mut history.written, stretch, base.lsn);
                self.add_image(&mut history.written, &base);
                (history.upto, history.uncovered) = (base.lsn, 0);
            }
        }
        // The rest matters only if the page could not be read. The records before a base may not
        // follow on from what has been written.
        if let Some(base) = stretch.base(input).filter(|&base| base >= history.upto)
            && history.version.is_none()
        {
            self.note_base(&mut history.written, stretch, base);
        }
        if let Some(image) = stretch.image {
            self.keep_image(history, &input.images[image]);
        }
        for index in stretch.kept..stretch.records.end {
            self.keep_record(history, &input.changes, index);
        }
    }

    /// Keeps the page readable at each of these points.
    async fn keep_all(&mut self, history: &mut History, input: &PageInput, lsns: Range<Lsn>) {
        for item in in_order(input, lsns) {
            if history.read_at.is_none() {
                self.read(history, item.lsn(input)).await;
            }
            match item {
                Item::Image(at) => self.keep_image(history, &input.images[at]),
                Item::Record(index) => self.keep_record(history, &input.changes, index),
            }
        }
    }

    fn keep_record(&mut self, history: &mut History, changes: &Changes, index: usize) {
        let (lsn, change) = changes.get(index);
        if lsn <= history.upto {
            return;
        }
        let bytes = changes.stored_bytes(index..index + 1);
        self.add_records(&mut history.written, changes, index..index + 1);
        history.upto = lsn;
        history.uncovered += bytes;
        history.unfoldable += if lsn > self.gaps.horizon { bytes } else { 0 };
        if let Some(version) = history.version.as_mut().filter(|version| version.lsn < lsn) {
            version.lsn = lsn;
            if let Err(error) = version.page.apply(lsn, change) {
                let page = history.written.page.0;
                tracing::error!("page {page} cannot be rebuilt at {lsn}: {error}");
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
            self.add_image(&mut history.written, &image);
            history.uncovered = 0;
        }
    }

    /// Passes on one of the inputs' images, if its record is gone or no new images can be made.
    fn keep_image(&mut self, history: &mut History, image: &SealedImage) {
        if image.lsn > history.upto || (image.lsn == history.upto && history.version.is_none()) {
            self.add_image(&mut history.written, image);
            history.upto = image.lsn;
            history.version = history.version.take().and_then(|_| image.version().ok());
        }
    }
}
