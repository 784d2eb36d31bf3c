//! Decides, page by page, what a new layer keeps: records, an image, or both.
//!
//! Making an image costs as much as moving some hundreds of records, so a page is folded only once
//! it has enough of them. That also bounds how many a read has to apply. Each gap between the points
//! that readers need is folded by itself, so a long snapshot keeps one version of each changed page.

mod gaps;
mod history;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use ledgerline_log::page::{frees_page, starts_afresh};
use ledgerline_log::{Lsn, PageId};
use smallvec::SmallVec;

use self::gaps::{Gaps, Stretch};
use crate::layer::changes::{Changes, Version};
use crate::layer::{ALL_PAGES, Builder, Draft, Key, Layer, Output, PageInput, SealedImage, Totals};
use crate::segment::rebuild::rebuild;
use crate::segment::stack::Stack;
use crate::store::Store;

/// In place of a number of bytes: every page is folded, unless its image would take more room.
pub const FOLD_IF_SMALLER: usize = 1;
/// A page that has this many times its due of records that cannot be folded gets an image as well,
/// so that they do not slow the readers at the head.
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
    /// The gaps in which it has something, each with whether to make an image at its end. What is in
    /// none of these is kept as it is.
    stretches: SmallVec<[(Stretch, bool); 2]>,
    /// The newest image, if it is above the horizon.
    extra: Option<usize>,
    /// Whether to make an image after the last record.
    adds_head: bool,
    /// If this is set, the first image that is made starts from the page as the layers below have
    /// it at this LSN.
    reads_below: Option<Lsn>,
}

/// What has been written of one page.
struct Written {
    page: PageId,
    /// Bytes from the last base in a gap on.
    bytes: usize,
    is_freed: bool,
}

/// An image or a record, by its place in a [`PageInput`].
#[derive(Clone, Copy)]
enum Item {
    Image(usize),
    Record(usize),
}

pub struct PageFolder<'a, 's> {
    store: &'a Store,
    builder: Builder<'a, 's>,
    /// All of the segment's layers, and those before the ones that the new layer replaces.
    layers: &'a [Arc<Layer>],
    below: &'a [Arc<Layer>],
    /// Where pages may be folded. The inputs are all complete and durable (R4).
    gaps: Gaps,
    /// A page is folded once its records take this much.
    fold_bytes: usize,
    /// Unless set, a page keeps its records where its image would take more room.
    may_grow: bool,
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
            gaps: Gaps::new(&store.needed(), stack, replaced),
            fold_bytes,
            may_grow: fold_bytes != FOLD_IF_SMALLER,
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
        input.sort_images();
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

    fn judge(&self, page: PageId, input: &PageInput) -> Verdict {
        let PageInput { images, changes } = input;
        let (mut stretches, mut reads_below) = (SmallVec::new(), None);
        // Under random keys nearly every page has just a record or two, and no gap has anything to fold or drop.
        if images.is_empty()
            && input.bytes() < self.fold_bytes
            && !(0..changes.len()).any(|at| starts_afresh(changes.get(at).1))
        {
            return Verdict { page, stretches, extra: None, adds_head: false, reads_below };
        }
        // Once the page has a base, this is the first record after it.
        let mut after_base = None;
        let all = (0..self.gaps.len()).map(|gap| self.gaps.stretch(gap, input));
        for stretch in all.filter(|stretch| stretch.first.is_some()) {
            if stretch.base(input).is_some() {
                after_base = Some(stretch.kept);
            }
            let folds = changes.stored_bytes(stretch.kept..stretch.records.end) >= self.fold_bytes;
            if folds {
                reads_below = reads_below.or(after_base.is_none().then_some(stretch.points.end));
                after_base = Some(stretch.records.end);
            }
            stretches.push((stretch, folds));
        }

        let extra = images.len().checked_sub(1).filter(|&at| images[at].lsn > self.gaps.horizon);
        let after_base = images.last().map(|image| changes.count_upto(image.lsn)).max(after_base);
        let uncovered = changes.stored_bytes(after_base.unwrap_or(0)..changes.len());
        let adds_head = uncovered >= EXTRA_IMAGE_FACTOR * self.store.limits.fold_bytes;
        let reads_below = reads_below
            .or((adds_head && after_base.is_none()).then_some(Lsn::MAX))
            .filter(|&lsn| !input.has_base_upto(lsn));
        Verdict { page, stretches, extra, adds_head, reads_below }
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
        let PageInput { images, changes } = &*input;
        let (mut written, mut version) = (self.begin_page(verdict.page), below);
        let (horizon, mut from) = (self.gaps.horizon, Lsn::ZERO);
        // A page that was freed and then formatted again is in use.
        let last_kept = verdict.stretches.last().map_or(0, |(stretch, _)| stretch.kept);
        self.note_if_freed(&mut written, changes, last_kept);

        // Each gap keeps its last base, old or new, and the records after that.
        for (stretch, folds) in &verdict.stretches {
            self.add_all(&mut written, input, from..stretch.points.start);
            let (old, mut records) =
                (stretch.image.map(|at| &images[at]), stretch.kept..stretch.records.end);
            let mut new = None;
            if *folds {
                let old_bytes = old.map_or(0, SealedImage::stored_bytes)
                    + changes.stored_bytes(records.clone());
                new = self.image_at(verdict.page, input, &mut version, stretch.points.end);
                new = new.filter(|it| self.may_grow || it.stored_bytes() < old_bytes);
            }
            if new.is_some() {
                records.start = records.end;
            }
            if let Some(image) = new.as_ref().or(old) {
                self.note_base(&mut written, stretch, image.lsn);
                self.add_image(&mut written, image);
            } else if let Some(formatted) = stretch.base(input)
                && (stretch.first < Some(formatted) || written.bytes > 0)
            {
                self.note_base(&mut written, stretch, formatted);
            }
            self.add_records(&mut written, changes, records);
            from = Lsn(stretch.points.end.0 + 1);
        }
        self.add_all(&mut written, input, from..Lsn(horizon.0 + 1));

        // Above the horizon every record stays, with one image among them at most.
        let mut rest = changes.count_upto(horizon)..changes.len();
        let unfoldable = changes.stored_bytes(rest.clone());
        let make_head = || self.image_at(verdict.page, input, &mut version, Lsn::MAX);
        let head = verdict.adds_head.then(make_head).flatten();
        if let Some(upper) = head.as_ref().or(verdict.extra.map(|at| &images[at])) {
            let covered = changes.count_upto(upper.lsn);
            self.add_records(&mut written, changes, rest.start..covered);
            self.add_image(&mut written, upper);
            rest.start = covered;
        }
        self.add_records(&mut written, changes, rest);
        self.end_page(&written, unfoldable);
        input.clear();
    }

    /// Brings `version` forward to `upto`, and makes an image of it.
    fn image_at(
        &mut self,
        page: PageId,
        input: &PageInput,
        version: &mut Option<Version>,
        upto: Lsn,
    ) -> Option<SealedImage> {
        *version = input.advance(version.take(), upto).unwrap_or_else(|error| {
            tracing::error!("page {} cannot be rebuilt up to {upto}: {error}", page.0);
            None
        });
        version.as_ref().map(|version| self.seal(version))
    }

    /// To be called before anything of the page is written.
    fn begin_page(&mut self, page: PageId) -> Written {
        if page > self.last_old_page && self.new_pages_from.is_none() {
            self.new_pages_from = Some(self.builder.position());
        }
        Written { page, bytes: 0, is_freed: false }
    }

    fn end_page(&mut self, written: &Written, unfoldable_bytes: usize) {
        self.backlog += unfoldable_bytes.saturating_sub(self.store.limits.fold_bytes) as u64;
        self.freed_pages += u64::from(written.is_freed);
    }

    /// Looks from the record `first` on for one that frees the page, and leaves its contents for a
    /// later merge to drop.
    fn note_if_freed(&self, written: &mut Written, changes: &Changes, first: usize) {
        let first =
            if self.below.is_empty() { changes.count_upto(self.gaps.horizon) } else { first };
        written.is_freed |= (first..changes.len()).any(|at| frees_page(changes.get(at).1));
    }

    fn note_base(&mut self, written: &mut Written, stretch: &Stretch, base: Lsn) {
        self.gaps.note_fold(stretch, base);
        self.gaps.note_pinned(stretch, std::mem::take(&mut written.bytes));
    }

    fn seal(&mut self, version: &Version) -> SealedImage {
        self.store.metrics.pages_folded.inc();
        self.builder.seal_image(version)
    }

    /// Copies all that the page has at these LSNs.
    fn add_all(&mut self, written: &mut Written, input: &PageInput, lsns: Range<Lsn>) {
        if lsns.is_empty() {
            return;
        }
        if input.images.is_empty() {
            let changes = &input.changes;
            let records = changes.count_before(lsns.start)..changes.count_before(lsns.end);
            return self.add_records(written, changes, records);
        }
        for item in in_order(input, lsns) {
            match item {
                Item::Image(at) => self.add_image(written, &input.images[at]),
                Item::Record(at) => self.add_records(written, &input.changes, at..at + 1),
            }
        }
    }

    fn add_image(&mut self, written: &mut Written, image: &SealedImage) {
        self.builder.add_image(written.page, image);
        written.bytes += image.stored_bytes();
    }

    fn add_records(&mut self, written: &mut Written, changes: &Changes, range: Range<usize>) {
        let page = written.page;
        written.bytes += changes.stored_bytes(range.clone());
        for (lsn, change) in range.map(|index| changes.get(index)) {
            self.builder.add_record(Key { page, lsn }, change);
        }
    }

    pub async fn finish(mut self, after: Lsn, upto: Lsn) -> io::Result<Draft> {
        self.write_waiting().await?;
        let Self { backlog, freed_pages, .. } = self;
        let totals = Totals { backlog, freed_pages, ..self.gaps.totals() };
        let draft = self.builder.finish((after, upto), totals);
        Ok(match self.new_pages_from {
            Some(offset) => draft.with_new_pages_from(offset),
            None => draft,
        })
    }
}

impl Item {
    fn lsn(self, input: &PageInput) -> Lsn {
        match self {
            Self::Image(at) => input.images[at].lsn,
            Self::Record(at) => input.changes.get(at).0,
        }
    }
}

/// Gives what the page has at these LSNs, in the order of a layer. Its images must be sorted.
fn in_order(input: &PageInput, lsns: Range<Lsn>) -> impl Iterator<Item = Item> {
    let PageInput { images, changes } = input;
    let mut image = images.partition_point(|image| image.lsn < lsns.start);
    let mut records = changes.count_before(lsns.start)..changes.count_before(lsns.end);
    std::iter::from_fn(move || {
        let before = records.clone().next().map_or(lsns.end, |at| changes.get(at).0);
        if images.get(image).is_some_and(|image| image.lsn < before) {
            image += 1;
            return Some(Item::Image(image - 1));
        }
        records.next().map(Item::Record)
    })
}
