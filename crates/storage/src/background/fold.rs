//! Decides, page by page, what a new layer keeps: records, an image, or both.
//!
//! Making an image costs as much as moving some hundreds of records, so a page is folded only once
//! it has enough of them. That also bounds how many a read has to apply.

mod history;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use ledgerline_log::page::{frees_page, starts_afresh};
use ledgerline_log::{Lsn, PageId};

use crate::layer::changes::{Changes, Version};
use crate::layer::{ALL_PAGES, Builder, Draft, Key, Layer, Output, PageInput, SealedImage, Totals};
use crate::segment::rebuild::rebuild;
use crate::segment::stack::Stack;
use crate::store::Store;

/// In place of a number of bytes: every page is folded, unless its image would take more room.
pub const FOLD_IF_SMALLER: usize = 1;
/// A page that has this many times its due of records above the floor gets an image as well, so
/// that a long snapshot does not slow the readers at the head.
const EXTRA_IMAGE_FACTOR: usize = 2;
/// Folding a page may take a random read of the layers below. So many are made side by side, or
/// the disk's latency would bound how fast a node can fold.
const READS_AT_ONCE: usize = 16;
/// Bounds the pages that wait for those reads, since a layer must be written in order.
const MAX_WAITING_PAGES: usize = 512;
/// Bounds their memory, in multiples of [`crate::Limits::step_bytes`].
const MAX_WAITING_STEPS: usize = 32;
/// An input that has held more than this is not kept for its allocations.
const MAX_SPARE_BYTES: usize = 16 << 10;

/// Says what becomes of one page. Images and records are named by their places in its
/// [`PageInput`].
struct Verdict {
    page: PageId,
    /// The newest image that every reader can start from.
    base: Option<usize>,
    /// The newest image, if it is above the horizon.
    extra: Option<usize>,
    /// Records before this one are in the base, or are superseded.
    kept: usize,
    /// Records before this one are at or below the horizon.
    foldable: usize,
    /// These two say whether to make an image at the horizon, and one after the last record.
    folds: bool,
    adds_head: bool,
    /// If this is set, the first image that is made starts from the page as the layers below have
    /// it at this LSN.
    reads_below: Option<Lsn>,
}

pub struct PageFolder<'a, 's> {
    store: &'a Store,
    builder: Builder<'a, 's>,
    /// All of the segment's layers, and those before the ones that the new layer replaces.
    layers: &'a [Arc<Layer>],
    below: &'a [Arc<Layer>],
    /// No reader needs a state before this. The inputs are all complete and durable (R4).
    horizon: Lsn,
    /// A page is folded once its records take this much.
    fold_bytes: usize,
    /// Unless set, a page keeps its records where its image would take more room.
    may_grow: bool,
    folded: Lsn,
    backlog: u64,
    freed_pages: u64,
    /// No layer below has a later page. Once one has been written, where in the layer that was.
    last_old_page: PageId,
    new_pages_from: Option<u64>,

    /// Pages that are not yet written, of which the first needs a read, and how many do.
    waiting: Vec<(Verdict, PageInput)>,
    waiting_reads: usize,
    waiting_bytes: usize,
    /// Kept only for their allocations.
    spare: Vec<PageInput>,
}

impl<'a, 's> PageFolder<'a, 's> {
    /// Starts a layer that will stand on the first `below` layers of `stack`, in place of the rest.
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
            builder: Builder::new(output, store.host.random()),
            layers: stack.layers(),
            below,
            // A peer that we copied from may have been told a higher floor.
            horizon: store.known().floor.max(stack.folded()),
            fold_bytes,
            may_grow: fold_bytes != FOLD_IF_SMALLER,
            folded: replaced.iter().map(|layer| layer.info.folded).max().unwrap_or_default(),
            backlog: 0,
            freed_pages: 0,
            last_old_page: *ALL_PAGES.end(),
            new_pages_from: None,
            waiting: Vec::new(),
            waiting_reads: 0,
            waiting_bytes: 0,
            spare: Vec::new(),
        }
    }

    /// Has the layer say how much of it is for pages beyond all those below. If their indexes cannot be
    /// read, it will say that none is.
    pub async fn count_new_pages(&mut self) {
        let access = self.store.background_access();
        let last_pages =
            try_join_all(self.below.iter().map(|it| it.last_page(access)).collect::<Vec<_>>());
        if let Ok(Some(last)) = last_pages.await.map(|pages| pages.into_iter().max()) {
            self.last_old_page = last;
        }
    }

    /// An image can be twice the size of the records that it replaces, which a tight disk cannot afford.
    pub fn forbid_growth(&mut self) {
        self.may_grow = false;
    }

    /// Takes all that there is for the next page, and leaves `input` empty.
    pub async fn add(&mut self, page: PageId, input: &mut PageInput) -> io::Result<()> {
        let verdict = self.judge(page, input);
        if self.waiting.is_empty() && verdict.reads_below.is_none() {
            self.write(&verdict, input, None);
            return self.builder.spill().await;
        }
        self.waiting_reads += usize::from(verdict.reads_below.is_some());
        self.waiting_bytes += input.bytes();
        let input = std::mem::replace(input, self.spare.pop().unwrap_or_default());
        self.waiting.push((verdict, input));
        if self.waiting_reads == READS_AT_ONCE
            || self.waiting.len() == MAX_WAITING_PAGES
            || self.waiting_bytes >= MAX_WAITING_STEPS * self.store.limits.step_bytes
        {
            Box::pin(self.write_waiting()).await?;
        }
        Ok(())
    }

    fn judge(&mut self, page: PageId, PageInput { images, changes }: &PageInput) -> Verdict {
        let newest_upto = |lsn| {
            (0..images.len()).filter(|&at| images[at].lsn <= lsn).max_by_key(|&at| images[at].lsn)
        };
        let after = |image: Option<usize>| image.map_or(0, |at| changes.count_upto(images[at].lsn));
        let mut base = newest_upto(self.horizon);
        let extra = newest_upto(Lsn::MAX).filter(|&at| images[at].lsn > self.horizon);
        let mut kept = after(base);
        let foldable = changes.count_upto(self.horizon);
        let all = changes.len();

        // A record that formats the page supersedes all before it, once no reader needs that.
        let fresh = (kept..foldable).rev().find(|&index| starts_afresh(changes.get(index).1));
        if let Some(index) = fresh.filter(|&index| index > 0 || base.is_some()) {
            base = None;
            kept = index;
            self.folded = self.folded.max(changes.get(index).0);
        }
        let still_held = if self.below.is_empty() { foldable } else { kept };
        self.freed_pages += u64::from((still_held..all).any(|it| frees_page(changes.get(it).1)));

        let usual_fold_bytes = self.store.limits.fold_bytes;
        self.backlog += changes.stored_bytes(foldable..all).saturating_sub(usual_fold_bytes) as u64;
        let folds = changes.stored_bytes(kept..foldable) >= self.fold_bytes;
        let covered = after(extra).max(if folds { foldable } else { kept });
        let adds_head = foldable < all
            && changes.stored_bytes(covered..all) >= EXTRA_IMAGE_FACTOR * usual_fold_bytes;

        let first_image_at = match (folds, adds_head && extra.is_none()) {
            (true, _) => Some(self.horizon),
            (false, true) => Some(Lsn::MAX),
            (false, false) => None,
        };
        let reads_below =
            first_image_at.filter(|_| base.is_none() && !starts_afresh(changes.get(kept).1));
        Verdict { page, base, extra, kept, foldable, folds, adds_head, reads_below }
    }

    async fn write_waiting(&mut self) -> io::Result<()> {
        let access = self.store.background_access();
        let below = self.below;
        let reads = self.waiting.iter().filter_map(|(verdict, _)| {
            let wanted = Key { page: verdict.page, lsn: verdict.reads_below? };
            Some(async move { Some(rebuild(access, below, wanted, None).await.ok()?.version) })
        });
        let mut versions = join_all(reads.collect::<Vec<_>>()).await.into_iter();
        (self.waiting_reads, self.waiting_bytes) = (0, 0);
        for (verdict, mut input) in std::mem::take(&mut self.waiting) {
            let below = verdict.reads_below.and_then(|_| versions.next()?);
            let is_small = input.bytes() <= MAX_SPARE_BYTES;
            self.write(&verdict, &mut input, below);
            self.spare.extend(is_small.then_some(input));
            self.builder.spill().await?;
        }
        Ok(())
    }

    /// Writes the page and empties `input`. If there is no version to start an image from, the page
    /// just keeps its records, so a bad block never stops a flush.
    fn write(&mut self, verdict: &Verdict, input: &mut PageInput, below: Option<Version>) {
        let Verdict { page, mut kept, foldable, .. } = *verdict;
        let PageInput { images, changes } = &*input;
        self.note_if_new(page);
        let (base, extra) =
            (verdict.base.map(|at| &images[at]), verdict.extra.map(|at| &images[at]));

        // Make the images that the verdict asks for: one at the horizon, and one at the head.
        let mut version = below;
        let mut new_base = None;
        if verdict.folds {
            version = version.or_else(|| start(base, changes, kept));
            version = advance(page, version, changes, foldable);
            new_base = version.as_ref().map(|version| self.seal(version));
            if !self.may_grow {
                let old_bytes = base.map_or(0, SealedImage::stored_bytes)
                    + changes.stored_bytes(kept..foldable);
                new_base = new_base.filter(|it| it.stored_bytes() < old_bytes);
            }
        }
        let mut head = None;
        if verdict.adds_head {
            if extra.is_some() || version.is_none() {
                version = start(extra.or(base), changes, kept);
            }
            head = advance(page, version, changes, changes.len()).map(|it| self.seal(&it));
        }

        // Write the base image, then the upper image and the remaining records in the order of
        // their LSNs.
        if new_base.is_some() {
            kept = foldable;
        }
        if let Some(base) = new_base.as_ref().or(base) {
            self.builder.add_image(page, base);
            self.folded = self.folded.max(base.lsn);
        }
        if let Some(upper) = head.as_ref().or(extra) {
            let covered = changes.count_upto(upper.lsn).max(kept);
            self.add_records(page, changes, kept..covered);
            self.builder.add_image(page, upper);
            kept = covered;
        }
        self.add_records(page, changes, kept..changes.len());
        input.clear();
    }

    /// To be called before anything of the page is written.
    fn note_if_new(&mut self, page: PageId) {
        if page > self.last_old_page && self.new_pages_from.is_none() {
            self.new_pages_from = Some(self.builder.position());
        }
    }

    fn seal(&mut self, version: &Version) -> SealedImage {
        self.store.metrics.pages_folded.inc();
        self.builder.seal_image(version)
    }

    fn add_records(&mut self, page: PageId, changes: &Changes, range: Range<usize>) {
        for (lsn, change) in range.map(|index| changes.get(index)) {
            self.builder.add_record(Key { page, lsn }, change);
        }
    }

    pub async fn finish(mut self, after: Lsn, upto: Lsn) -> io::Result<Draft> {
        self.write_waiting().await?;
        let Self { folded, backlog, freed_pages, .. } = self;
        let totals = Totals { folded, backlog, freed_pages };
        let draft = self.builder.finish((after, upto), totals);
        Ok(match self.new_pages_from {
            Some(offset) => draft.with_new_pages_from(offset),
            None => draft,
        })
    }
}

/// Returns a version to which `changes` from `first` on can be applied, if the inputs have one.
pub fn start(image: Option<&SealedImage>, changes: &Changes, first: usize) -> Option<Version> {
    if let Some(image) = image {
        return Some(Version { page: image.open().ok()?, lsn: image.lsn });
    }
    // It passes for the version just before that record, so that earlier ones are skipped.
    let lsn = first.checked_sub(1).map_or(Lsn::ZERO, |before| changes.get(before).0);
    starts_afresh(changes.get(first).1).then(|| Version { lsn, ..Version::unwritten() })
}

/// Returns the page as it is after the first `end` records.
fn advance(page: PageId, start: Option<Version>, changes: &Changes, end: usize) -> Option<Version> {
    let mut version = start?;
    if let Err(error) = version.advance(changes, end) {
        tracing::error!("page {} cannot be rebuilt past {}: {error}", page.0, version.lsn);
        return None;
    }
    Some(version)
}
