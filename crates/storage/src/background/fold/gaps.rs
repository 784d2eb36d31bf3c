//! The stretches of the log in which a new layer may fold, and its account of what it dropped there (R6).
//!
//! A fold replaces some of a page's records by one base, so it never reaches across a point that a
//! reader needs. The layer says which points it has lost by that, and is never read at them. So a
//! page is right or refused, whatever the node was told, and wherever the layer is copied to.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_log::Lsn;
use ledgerline_log::page::starts_afresh;
use ledgerline_protocol::PointSet;
use ledgerline_protocol::point_set::MAX_GAPS;

use crate::layer::{Layer, PageInput, Totals};
use crate::segment::stack::Stack;

/// A segment with this many gaps only widens them, which bounds the manifest.
const MAX_STORED_GAPS: usize = 4 * MAX_GAPS;

pub struct Gaps {
    gaps: Vec<Gap>,
    /// The inputs have every record after this, and the new layer keeps those.
    pub horizon: Lsn,
    folded: Lsn,
}

struct Gap {
    /// No read will be served at these points. So what lies in `start <= lsn <= end` may become one base.
    points: Range<Lsn>,
    /// Those of them that the new layer cannot serve. The ends are slices of the group, so a read at a
    /// pin, which names the group's last slice before the pin, is outside.
    lost: Option<Range<Lsn>>,
    /// Bytes that are kept only for the points just before this gap.
    pinned_bytes: u64,
}

/// What one page has in one gap. Images and records are named by their places in its [`PageInput`].
pub struct Stretch {
    pub gap: usize,
    pub points: Range<Lsn>,
    pub records: Range<usize>,
    /// The newest image, unless a later record formats the page.
    pub image: Option<usize>,
    /// Records before this one are in the image, or are superseded.
    pub kept: usize,
    /// The LSN of its first image or record, if it has any.
    pub first: Option<Lsn>,
}

impl Gaps {
    pub fn new(needed: &PointSet, stack: &Stack, replaced: &[Arc<Layer>]) -> Self {
        // A peer that we copied from may have been told of more gaps.
        let stored = stack.readable();
        let may_open = |gap: &&Range<Lsn>| {
            stored.gaps().len() < MAX_STORED_GAPS
                || stored.gaps().iter().any(|it| it.start < gap.end && gap.start < it.end)
        };
        let wanted = needed.gaps().iter().filter(may_open);
        let kept = PointSet::without(wanted.chain(stored.gaps()).cloned());
        let gap = |points: &Range<Lsn>| Gap { points: points.clone(), lost: None, pinned_bytes: 0 };
        let mut gaps: Vec<_> = kept.gaps().iter().map(gap).collect();
        for lost in replaced.iter().flat_map(|layer| layer.info.gaps()) {
            let around = gaps.iter_mut().find(|gap| gap.points.contains(&lost.start));
            around.expect("the stack's gaps include its layers'").lose(lost);
        }
        let folded = replaced.iter().map(|layer| layer.info.folded).max().unwrap_or_default();
        Self { gaps, horizon: kept.horizon().max(stack.folded()), folded }
    }

    pub fn len(&self) -> usize {
        self.gaps.len()
    }

    pub fn stretch(&self, gap: usize, PageInput { images, changes }: &PageInput) -> Stretch {
        let points = self.gaps[gap].points.clone();
        let records = changes.count_before(points.start)..changes.count_upto(points.end);
        let within = |&at: &usize| (points.start..=points.end).contains(&images[at].lsn);
        let own_images = || (0..images.len()).filter(within);
        let first_record = records.clone().next().map(|at| changes.get(at).0);
        let first = own_images().map(|at| images[at].lsn).chain(first_record).min();
        let image = own_images().max_by_key(|&at| images[at].lsn);
        let kept = image.map_or(records.start, |at| changes.count_upto(images[at].lsn));
        match (kept..records.end).rfind(|&at| starts_afresh(changes.get(at).1)) {
            Some(kept) => Stretch { gap, points, records, image: None, kept, first },
            None => Stretch { gap, points, records, image, kept, first },
        }
    }

    /// Notes that a base at this LSN stands for all of the stretch up to there.
    pub fn note_fold(&mut self, stretch: &Stretch, base: Lsn) {
        self.folded = self.folded.max(base);
        // Nothing below the floor is worth naming as still readable.
        let start = stretch.first.filter(|_| stretch.points.start > Lsn::ZERO).unwrap_or_default();
        self.gaps[stretch.gap].lose(start..base);
    }

    /// Counts bytes that the stretch's base would have replaced too, but for the pin before it.
    pub fn note_pinned(&mut self, stretch: &Stretch, bytes: usize) {
        if stretch.points.start > Lsn::ZERO {
            self.gaps[stretch.gap].pinned_bytes += bytes as u64;
        }
    }

    pub fn totals(&self) -> Totals {
        let lost = self.gaps.iter().filter_map(|gap| gap.lost.clone());
        let mut start = Lsn::ZERO;
        let before = |lost: Range<Lsn>| std::mem::replace(&mut start, lost.end)..lost.start;
        let kept = lost.chain(std::iter::once(self.folded..self.folded)).map(before);
        let pinned = self.gaps.iter().filter(|gap| gap.pinned_bytes > 0);
        Totals {
            folded: self.folded,
            kept: kept.filter(|points| !points.is_empty()).collect(),
            pinned: pinned.map(|gap| (Lsn(gap.points.start.0 - 1), gap.pinned_bytes)).collect(),
            ..Totals::default()
        }
    }
}

impl Stretch {
    /// The LSN of the image or the formatting record that it starts from, if any.
    pub fn base(&self, PageInput { images, changes }: &PageInput) -> Option<Lsn> {
        let first = (self.kept..self.records.end).next().map(|at| changes.get(at));
        let formats = first.filter(|(_, change)| starts_afresh(change));
        self.image.map(|at| images[at].lsn).or(formats.map(|(lsn, _)| lsn))
    }
}

impl Gap {
    fn lose(&mut self, points: Range<Lsn>) {
        if !points.is_empty() {
            let lost = self.lost.get_or_insert(points.clone());
            *lost = lost.start.min(points.start)..lost.end.max(points.end);
        }
    }
}
