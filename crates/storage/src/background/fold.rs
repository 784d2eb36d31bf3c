//! Decides, page by page, what a new layer keeps: records, an image, or both.
//!
//! Making an image costs as much as moving some hundreds of records, so a page is folded only once
//! it has enough of them. That also bounds how many a read has to apply.

use std::io;
use std::sync::Arc;

use ledgerline_log::page::{frees_page, starts_afresh};
use ledgerline_log::{Lsn, PageId};

use crate::changes::{Changes, Version};
use crate::layer::{Builder, Draft, Key, Layer, Output, SealedImage};
use crate::stack::{Rebuilder, Stack};
use crate::store::Store;

/// A page that has this many times its due of records above the floor gets an image as well, so
/// that a long snapshot does not slow the readers at the head.
const EXTRA_IMAGE_FACTOR: usize = 2;

pub struct Folder<'a, 's> {
    store: &'a Store,
    builder: Builder<'a, 's>,
    /// The layers before those that the new one replaces.
    below: &'a [Arc<Layer>],
    rebuilder: Rebuilder,
    /// No reader needs a state before this. The inputs are all complete and durable (R4).
    horizon: Lsn,
    /// A page is folded once its records take this much.
    fold_bytes: usize,
    folded: Lsn,
    backlog: u64,
    freed_pages: u64,
}

impl<'a, 's> Folder<'a, 's> {
    /// For a layer that will stand on the first `below` layers of `stack`, in place of the rest.
    pub fn new(
        store: &'a Store,
        output: &'a mut Output<'s>,
        stack: &'a Stack,
        below: usize,
        fold_bytes: usize,
    ) -> Self {
        let (below, replaced) = stack.layers().split_at(below);
        Self {
            store,
            builder: Builder::new(output),
            below,
            rebuilder: Rebuilder::default(),
            // A peer that we copied from may have been told a higher floor.
            horizon: store.known().floor.max(stack.folded()),
            fold_bytes,
            folded: replaced.iter().map(|layer| layer.info.folded).max().unwrap_or_default(),
            backlog: 0,
            freed_pages: 0,
        }
    }

    /// Takes all that the inputs have for the next page.
    pub async fn add(
        &mut self,
        page: PageId,
        images: &[SealedImage],
        changes: &Changes,
    ) -> io::Result<()> {
        let fold_bytes = self.store.limits.fold_bytes;
        let newest_upto =
            |lsn| images.iter().filter(|image| image.key.lsn <= lsn).max_by_key(|image| image.key);
        let mut base = newest_upto(self.horizon);
        let extra = newest_upto(Lsn::MAX).filter(|image| image.key.lsn > self.horizon);
        let after =
            |image: Option<&SealedImage>| image.map_or(0, |it| changes.count_upto(it.key.lsn));
        let (mut kept, foldable, all) =
            (after(base), changes.count_upto(self.horizon), changes.len());

        // A record that formats the page supersedes all before it, once no reader needs that.
        let fresh = (kept..foldable).rev().find(|&index| starts_afresh(changes.get(index).1));
        if let Some(index) = fresh.filter(|&index| index > 0 || base.is_some()) {
            (base, kept, self.folded) = (None, index, self.folded.max(changes.get(index).0));
        }
        let still_held = if self.below.is_empty() { foldable } else { kept };
        self.freed_pages += u64::from((still_held..all).any(|it| frees_page(changes.get(it).1)));

        let mut version = None;
        if changes.stored_bytes(kept..foldable) >= self.fold_bytes {
            version = self.start(page, base, changes, kept, self.horizon).await;
            version = self.add_image(page, version, changes, foldable);
        }
        if let Some(version) = &version {
            (kept, self.folded) = (foldable, self.folded.max(version.lsn));
        } else if let Some(base) = base {
            self.builder.add_sealed(base);
            self.folded = self.folded.max(base.key.lsn);
        }

        let uncovered = changes.stored_bytes(kept.max(after(extra))..all);
        let mut head = None;
        if foldable < all && uncovered >= EXTRA_IMAGE_FACTOR * fold_bytes {
            if extra.is_some() || version.is_none() {
                version = self.start(page, extra.or(base), changes, kept, Lsn::MAX).await;
            }
            head = self.add_image(page, version, changes, all);
        }
        if let (None, Some(extra)) = (head, extra) {
            self.builder.add_sealed(extra);
        }

        for index in kept..all {
            let (lsn, change) = changes.get(index);
            self.builder.add_record(Key { page, lsn }, change);
        }
        let held_back = changes.stored_bytes(foldable..all);
        self.backlog += held_back.saturating_sub(fold_bytes) as u64;
        self.builder.spill().await
    }

    /// A version to which `changes` from `first` on can be applied, no later than `upto`. If there
    /// is none to be had the page just keeps its records, so a bad block never stops a flush.
    async fn start(
        &mut self,
        page: PageId,
        image: Option<&SealedImage>,
        changes: &Changes,
        first: usize,
        upto: Lsn,
    ) -> Option<Version> {
        if let Some(image) = image {
            let page = image.open(&mut self.rebuilder.scratch).ok()?;
            return Some(Version { page, lsn: image.key.lsn });
        }
        if starts_afresh(changes.get(first).1) {
            // It passes for the version just before that record, so that earlier ones are skipped.
            let lsn = first.checked_sub(1).map_or(Lsn::ZERO, |before| changes.get(before).0);
            return Some(Version { lsn, ..Version::unwritten() });
        }
        let rebuilt = self.rebuilder.rebuild(self.below, page, upto, None).await;
        rebuilt.ok().map(|(version, _)| version)
    }

    /// Writes the page as it is after the first `end` records.
    fn add_image(
        &mut self,
        page: PageId,
        start: Option<Version>,
        changes: &Changes,
        end: usize,
    ) -> Option<Version> {
        let mut version = start?;
        if let Err(error) = version.advance(changes, end) {
            tracing::error!("page {} cannot be rebuilt past {}: {error}", page.0, version.lsn);
            return None;
        }
        self.builder.add_image(Key { page, lsn: version.lsn }, &version.page);
        self.store.metrics.pages_folded.inc();
        Some(version)
    }

    pub fn finish(self, after: Lsn, upto: Lsn) -> Draft {
        self.builder.finish((after, upto), self.folded, self.backlog, self.freed_pages)
    }
}
