//! Chooses which layers to merge. A merge always takes a segment's layers from some one upwards.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_log::{Lsn, PAGE_SIZE};
use ledgerline_protocol::PointSet;

use super::fold::FOLD_IF_SMALLER;
use crate::Limits;
use crate::layer::Layer;
use crate::room::MergeSizes;
use crate::segment::Segment;
use crate::segment::stack::Stack;

/// Segments grow in step, so each rewrites its bottom layer early by a share of its own.
const MOST_HASTE_PERCENT: u64 = 40;

/// A small segment is rewritten whole once its flushed layers are this many times the rest, or those
/// would be most of its disk.
const FLUSHED_PER_MERGED: u64 = 2;

/// Where reads pay for rewriting the images anyway, a page is folded with this fraction of the usual
/// records.
const FOLD_SHARE_FOR_READS: usize = 8;

/// A layer only extends those below it if no more than this fraction of it is for their pages.
const OLD_SHARE_OF_EXTENSION: u64 = 8;

/// A segment is rewritten once the pages that it has freed may take this fraction of it. As the disk
/// fills that falls, as far as the second, so that freed pages take less than half of what is spare.
/// The same goes for versions that readers have let go, which is what pages freed under a snapshot become.
const FREED_SHARE: u64 = 4;
const FREED_SHARE_WHEN_SHORT: u64 = 64;
/// On the reserve, a segment is also folded once its records take this fraction of it. A few bytes
/// remove a row of any length, so that is about a record for every third page.
const UNFOLDED_SHARE: u64 = 2048;
/// Room is tight once less is spare than this fraction of what the node holds.
const TIGHT_SHARE: u64 = 4;
/// A layer does not say what its records remove. Each byte of them may remove about this much of long rows.
const REMOVED_PER_BYTE: u64 = 512;

pub struct Merge {
    pub segment: Arc<Segment>,
    pub stack: Arc<Stack>,
    pub from: usize,
    pub fold_bytes: usize,
    /// Whether it is expected to drop freed pages or old records.
    pub gives_room: bool,
    pub reason: Reason,
}

/// Says what called for a merge. If several things did, it is the one that reaches lowest. The
/// variants are in the order of their labels in `metrics.rs`.
#[derive(Clone, Copy)]
pub enum Reason {
    /// The layers are too many, or the upper ones too large.
    Shape,
    /// A file is mostly dead, and one of its last layers is here.
    File,
    /// Readers no longer need some versions that were kept for them.
    Floor,
    Reads,
    /// Pages have been freed.
    Space,
    /// Deletions live on the disk's reserve, and their records must be folded to give it back.
    Reserve,
    /// Room is tight, no log comes, and the records may remove many rows.
    Rows,
}

impl Merge {
    pub fn inputs(&self) -> &[Arc<Layer>] {
        &self.stack.layers()[self.from..]
    }

    pub fn input_bytes(&self) -> u64 {
        self.inputs().iter().map(|layer| layer.info.bytes).sum()
    }

    /// The inputs that may stay on the disk afterwards, as they share their files.
    pub fn lingering_bytes(&self) -> u64 {
        let shared = self.inputs().iter().filter(|layer| layer.info.bytes < layer.file.bytes);
        shared.map(|layer| layer.info.bytes).sum()
    }

    pub fn sizes(&self) -> MergeSizes {
        let others = self.inputs().iter().map(|it| it.file.bytes.saturating_sub(it.info.bytes));
        MergeSizes {
            input_bytes: self.input_bytes(),
            given_back: self.input_bytes() - self.lingering_bytes(),
            to_move: others.max().unwrap_or(0),
        }
    }
}

pub struct Planner<'a> {
    limits: &'a Limits,
    needed: PointSet,
    /// Differs between nodes, so that the copies of a group do not all merge at once.
    salt: u64,
    /// The number of a file that should be emptied.
    wasteful: Option<u64>,
    is_short_of_room: bool,
    is_tight: bool,
    is_at_leisure: bool,
    freed_share: u64,
    /// If set, a segment with more than this above its bottom layer has all its records folded.
    most_unfolded_bytes: Option<u64>,
}

impl<'a> Planner<'a> {
    pub fn new(
        stacks: &[(Arc<Segment>, Arc<Stack>)],
        needed: PointSet,
        salt: u64,
        limits: &'a Limits,
        spare_bytes: u64,
    ) -> Self {
        let layers = stacks.iter().flat_map(|(_, stack)| stack.layers());
        let live_bytes: u64 = layers.clone().map(|layer| layer.info.bytes).sum();
        let freed_share = (2 * live_bytes).checked_div(spare_bytes).unwrap_or(u64::MAX);
        Self {
            limits,
            needed,
            salt,
            wasteful: most_wasteful_file(layers, limits),
            is_short_of_room: spare_bytes == 0,
            is_tight: spare_bytes < live_bytes / TIGHT_SHARE,
            is_at_leisure: false,
            freed_share: freed_share.clamp(FREED_SHARE, FREED_SHARE_WHEN_SHORT),
            most_unfolded_bytes: None,
        }
    }

    /// A record that removes rows takes room until it is folded, and only then gives theirs back. So while
    /// deletions live on the reserve, no segment may keep more than `bytes` of records.
    pub fn folding_above(self, bytes: Option<u64>) -> Self {
        Self { most_unfolded_bytes: bytes, ..self }
    }

    /// For a node that gets no log, and has room for its longest merge.
    pub fn at_leisure(self, is_at_leisure: bool) -> Self {
        Self { is_at_leisure, ..self }
    }

    /// Returns what is worth merging in one segment now. The inputs are sound, end after
    /// `claimed_upto`, and take no more than `most_bytes`.
    pub fn plan(
        &self,
        segment: Arc<Segment>,
        stack: Arc<Stack>,
        claimed_upto: Lsn,
        most_bytes: u64,
    ) -> Option<Merge> {
        let layers = stack.layers();
        let limits = self.limits;
        let sizes: Vec<u64> = layers.iter().map(|layer| layer.info.bytes).collect();
        let debts: Vec<u64> = layers.iter().map(|layer| layer.read_debt()).collect();
        // Find the lowest layer that a merge may take: it must lie above every barred one.
        let bytes_from = |at: usize| sizes[at..].iter().sum::<u64>();
        let is_barred = |&at: &usize| {
            layers[at].is_damaged()
                || layers[at].info.upto <= claimed_upto
                || bytes_from(at) > most_bytes
        };
        let lowest = (0..layers.len()).rfind(is_barred).map_or(0, |barred| barred + 1);

        // Ask each reason for a merge from which layer up it would merge.
        let spread =
            (self.salt ^ u64::from(segment.id.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let shape = Shape::new(limits, spread);
        let flushed = layers.iter().rev().take_while(|layer| layer.info.is_flushed).count();
        let new_bytes: Vec<u64> =
            layers.iter().map(|it| it.info.new_bytes.min(it.info.bytes)).collect();
        let for_shape = shape.calls_for_stack(&sizes, &new_bytes, flushed, lowest);
        let for_file = layers.iter().position(|layer| Some(layer.file.number) == self.wasteful);
        let for_floor = (lowest..layers.len()).find(|&at| self.is_worth_folding(&layers[at..]));
        let for_reads = by_reads(&sizes[lowest..], &debts[lowest..]).map(|from| lowest + from);
        let for_space = frees_enough(&stack, self.needed.horizon(), self.freed_share).then_some(0);
        let for_reserve = self.has_too_much_unfolded(layers).then_some(0);
        let for_rows = self.may_hold_removed_rows(layers).then_some(0);
        let reasons = [
            (Reason::Shape, for_shape),
            (Reason::File, for_file),
            (Reason::Floor, for_floor),
            (Reason::Reads, for_reads),
            (Reason::Space, for_space),
            (Reason::Reserve, for_reserve),
            (Reason::Rows, for_rows),
        ];
        // Of the merges that are allowed, choose the one that reaches deepest.
        let possible = |(reason, from): (_, Option<usize>)| {
            from.filter(|&from| from >= lowest).map(|from| (reason, from))
        };
        let (reason, from) = reasons.into_iter().filter_map(possible).min_by_key(|it| it.1)?;
        let share = if for_reads == Some(0) { FOLD_SHARE_FOR_READS } else { 1 };
        let folds_all = from == 0 && (self.is_short_of_room || for_rows.is_some());
        let fold_bytes = if folds_all { FOLD_IF_SMALLER } else { limits.fold_bytes / share };
        let gives_room = [for_floor, for_space, for_reserve, for_rows].contains(&Some(from));
        Some(Merge { segment, stack, from, fold_bytes, gives_room, reason })
    }

    fn has_too_much_unfolded(&self, layers: &[Arc<Layer>]) -> bool {
        let bytes = self.unfolded_bytes(layers);
        let all: u64 = layers.iter().map(|layer| layer.info.bytes).sum();
        self.most_unfolded_bytes.is_some_and(|most| bytes > most.min(all / UNFOLDED_SHARE))
    }

    /// The writer may be refusing an insert that is larger than the spare room, and then no log comes to
    /// cause a merge. The merge leaves one layer, so this cannot hold again until there is more log.
    fn may_hold_removed_rows(&self, layers: &[Arc<Layer>]) -> bool {
        let removed = self.unfolded_bytes(layers).saturating_mul(REMOVED_PER_BYTE);
        let all: u64 = layers.iter().map(|layer| layer.info.bytes).sum();
        self.is_tight && self.is_at_leisure && removed > all / self.freed_share
    }

    /// Of the layers above the bottom one that the horizon has passed.
    fn unfolded_bytes(&self, layers: &[Arc<Layer>]) -> u64 {
        let foldable =
            layers.iter().skip(1).filter(|layer| layer.info.upto <= self.needed.horizon());
        foldable.map(|layer| layer.info.bytes).sum()
    }

    /// Whether the first of `layers` has versions that a snapshot kept and no longer needs, and all
    /// of them have enough of those. No write may ever come to cause the merge by its size.
    fn is_worth_folding(&self, layers: &[Arc<Layer>]) -> bool {
        let gain_in = |it: &Arc<Layer>| it.info.released_bytes(&self.needed);
        let gain = layers.iter().map(gain_in).fold(0, u64::saturating_add);
        let bytes: u64 = layers.iter().map(|layer| layer.info.bytes).sum();
        let least =
            if self.is_tight || self.is_short_of_room { 0 } else { self.limits.merge_bytes / 8 };
        gain_in(&layers[0]) > 0 && gain > (bytes / self.freed_share).max(least)
    }
}

/// Says what one segment's stack should look like, whether or not it is read.
///
/// Flushed layers are merged only with each other, and merged ones are tiered by size. A flushed layer
/// shrinks to a fraction in its first merge, so by its size it would call for rewriting far more than
/// it will ever supersede.
struct Shape {
    /// So many flushed layers are merged into one.
    flushes: usize,
    /// The most merged layers to keep.
    depth: usize,
    /// The most layers that may together count as the bottom one.
    bottom_parts: usize,
    /// Fewer bytes than this are not worth rewriting the bottom layer for.
    least_bytes: u64,
    haste_percent: u64,
}

impl Shape {
    /// `spread` is a number that differs between segments and between nodes.
    fn new(limits: &Limits, spread: u64) -> Self {
        let flushes = limits.layers / 2;
        Self {
            flushes: (flushes + spread as usize % (flushes / 2 + 1)).max(2),
            depth: (limits.layers * 3 / 4).max(2),
            bottom_parts: (limits.layers / 2).max(1),
            least_bytes: limits.merge_bytes / 8,
            haste_percent: (spread >> 16) % (MOST_HASTE_PERCENT + 1),
        }
    }

    /// Does what [`Self::calls_for`] does, but takes the bottom layer and those that only extend it for one
    /// layer. A load leaves many such, and merging them would spare no read and free no room.
    fn calls_for_stack(
        &self,
        sizes: &[u64],
        new_bytes: &[u64],
        flushed: usize,
        lowest: usize,
    ) -> Option<usize> {
        let extends =
            |&at: &usize| (sizes[at] - new_bytes[at]) * OLD_SHARE_OF_EXTENSION <= sizes[at];
        let merged = sizes.len() - flushed;
        let extensions = (1..merged.min(self.bottom_parts)).take_while(extends).count();
        let (bottom, upper) = sizes.split_at_checked(extensions + 1)?;
        let joined = [&[bottom.iter().sum()], upper].concat();
        let new_above = new_bytes[bottom.len()..].iter().sum();
        let lowest = lowest.saturating_sub(extensions).max(lowest.min(1));
        let from = self.calls_for(&joined, (flushed, new_above), lowest)?;
        Some(if from == 0 { 0 } else { from + extensions })
    }

    /// Returns the layer from which to merge. The last `flushed` have never been merged, and those
    /// before `lowest` cannot be now. Of the layers above the bottom one, `new_bytes` supersede
    /// nothing.
    fn calls_for(
        &self,
        sizes: &[u64],
        (flushed, new_bytes): (usize, u64),
        lowest: usize,
    ) -> Option<usize> {
        // The bottom layer is what the others are measured against, however it was made.
        let first_flushed = (sizes.len() - flushed).max(1).min(sizes.len());
        let (merged, flushed) = sizes.split_at(first_flushed);
        let bytes = |sizes: &[u64]| sizes.iter().sum::<u64>();
        let is_small = bytes(flushed) >= self.least_bytes.max(FLUSHED_PER_MERGED * bytes(merged));
        let for_merged = match lowest {
            0 if is_small || self.may_be_half_dead(merged, new_bytes) => Some(0),
            0 => by_depth(merged, self.depth),
            _ => by_depth_above(merged, self.depth, lowest.min(merged.len())),
        };
        let first_free = first_flushed.max(lowest);
        for_merged.or((sizes.len() - first_free >= self.flushes).then_some(first_free))
    }

    /// Says whether the layers above the bottom one may have superseded half of the segment. The
    /// bottom layer is rewritten once those above it may have superseded as much as is alive. So
    /// they take at most twice that, and a segment that only grows is not rewritten for nothing.
    fn may_be_half_dead(&self, merged: &[u64], new_bytes: u64) -> bool {
        let Some((bottom, upper)) = merged.split_first() else { return false };
        let superseding = upper.iter().sum::<u64>().saturating_sub(new_bytes);
        let alive = bottom + new_bytes;
        superseding >= self.least_bytes.max(alive - alive * self.haste_percent / 100)
    }
}

/// Keeps the layers from `lowest` on few, while those below cannot be merged.
fn by_depth_above(sizes: &[u64], depth: usize, lowest: usize) -> Option<usize> {
    match by_depth(sizes, depth)? {
        from if from >= lowest => Some(from),
        _ => {
            Some(lowest + by_depth(&sizes[lowest..], depth.saturating_sub(lowest).max(depth / 2))?)
        }
    }
}

fn by_depth(sizes: &[u64], depth: usize) -> Option<usize> {
    if sizes.len() <= depth.max(1) {
        return None;
    }
    let mut from = sizes.len() - 2;
    let mut taken = sizes[from] + sizes[from + 1];
    for (at, &size) in sizes[..from].iter().enumerate().rev() {
        // At least a quarter of the stack, or the next layer would call for another merge.
        if size > taken && at < depth * 3 / 4 {
            break;
        }
        from = at;
        taken += size;
    }
    Some(from)
}

/// Says whether enough of the segment's pages have been freed, below the horizon, for
/// rewriting it to be worth the room that this gives back. The records that free them are too small
/// to cause a merge by their size.
fn frees_enough(stack: &Stack, horizon: Lsn, share: u64) -> bool {
    let infos = || stack.layers().iter().map(|layer| &layer.info);
    let freed: u64 = infos().filter(|info| info.upto <= horizon).map(|info| info.freed_pages).sum();
    let bytes: u64 = infos().map(|info| info.bytes).sum();
    freed > 0 && freed.saturating_mul(PAGE_SIZE as u64 * share) >= bytes
}

/// Layers are merged once reads have paid as much for their being apart as the merge will cost, so
/// neither cost can be much above the other. Of a group's six copies, those that nobody reads are
/// spared, and so is a layer that no read needs together with a later one.
fn by_reads(sizes: &[u64], debts: &[u64]) -> Option<usize> {
    let sum = |bytes: &[u64]| bytes.iter().sum::<u64>();
    (0..sizes.len().saturating_sub(1)).find(|&from| sum(&debts[from..]) >= sum(&sizes[from..]))
}

/// Chooses a file to empty. A file is removed only with its last layer. When files hold too much
/// that is dead, the one with the least share alive is emptied.
fn most_wasteful_file<'a>(
    layers: impl Iterator<Item = &'a Arc<Layer>>,
    limits: &Limits,
) -> Option<u64> {
    let mut files = BTreeMap::<u64, (u64, u64)>::new();
    for layer in layers {
        files.entry(layer.file.number).or_insert((0, layer.file.bytes)).0 += layer.info.bytes;
    }
    let live: u64 = files.values().map(|(live, _)| live).sum();
    let dead: u64 = files.values().map(|(live, all)| all.saturating_sub(*live)).sum();
    let emptiest =
        files.iter().min_by_key(|(_, (live, all))| live.saturating_mul(1024) / all.max(&1));
    emptiest.filter(|_| dead > (live / 3).max(3 * limits.flush_bytes)).map(|(number, _)| *number)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHAPE: Shape = Shape {
        flushes: 4,
        depth: 7,
        bottom_parts: 4,
        least_bytes: 4,
        haste_percent: MOST_HASTE_PERCENT,
    };

    #[test]
    fn a_growing_segment_keeps_few_layers_and_rewrites_each_byte_a_few_times() {
        let mut sizes = vec![];
        let mut flushed = 0;
        let mut written = 0;
        for _ in 0..2000 {
            sizes.push(1);
            flushed += 1;
            let new_bytes =
                |sizes: &[u64], flushed| sizes[..sizes.len() - flushed].iter().skip(1).sum();
            while let Some(from) = SHAPE.calls_for(&sizes, (flushed, new_bytes(&sizes, flushed)), 0)
            {
                let merged = sizes.drain(from..).sum();
                written += merged;
                flushed = 0;
                sizes.push(merged);
            }
            assert!(sizes.len() <= 10);
        }
        assert!(written < 6 * 2000, "{written}");
    }

    /// A segment that fills its freed pages again grows too, but the planner cannot tell that it does.
    #[test]
    fn the_default_shapes_bound_layers_and_rewriting_whether_or_not_growth_is_in_new_pages() {
        const FLUSHES: u64 = 2000;
        let limits = Limits::default();
        for (spread, has_new_pages) in (0..500).flat_map(|it| [(it << 16, true), (it << 16, false)])
        {
            let shape = Shape { least_bytes: 4, ..Shape::new(&limits, spread) };
            let (mut sizes, mut flushed, mut written) = (vec![], 0, 0);
            let new_bytes = |merged: &[u64]| match has_new_pages {
                true => merged.iter().skip(1).sum(),
                false => 0,
            };
            for _ in 0..FLUSHES {
                sizes.push(1);
                flushed += 1;
                while let Some(from) = shape.calls_for(
                    &sizes,
                    (flushed, new_bytes(&sizes[..sizes.len() - flushed])),
                    0,
                ) {
                    let merged = sizes.drain(from..).sum();
                    (written, flushed) = (written + merged, 0);
                    sizes.push(merged);
                }
                assert!(sizes.len() < limits.layers * 3 / 2, "{sizes:?}");
            }
            assert!(written < 6 * FLUSHES, "{written} at {spread}, {has_new_pages}");
        }
    }

    #[test]
    fn the_bottom_layer_is_rewritten_for_what_is_superseded_and_not_for_what_is_new() {
        assert_eq!(SHAPE.calls_for(&[100, 50, 50], (0, 0), 0), Some(0));
        assert_eq!(SHAPE.calls_for(&[100, 50, 50], (0, 60), 0), None);
        assert_eq!(SHAPE.calls_for(&[100, 50, 50], (2, 0), 0), None);
        assert_eq!(SHAPE.calls_for(&[100, 20, 20, 20, 20], (4, 0), 0), Some(1));
    }

    #[test]
    fn layers_that_only_extend_the_bottom_one_are_not_merged_for_their_number() {
        let stack = |upper: usize, new: u64| {
            let sizes = [vec![90; 4], vec![20; upper]].concat();
            let new_bytes = [vec![0, new, new, new], vec![10; upper]].concat();
            move |lowest| SHAPE.calls_for_stack(&sizes, &new_bytes, 0, lowest)
        };
        assert_eq!(stack(6, 0)(0), Some(0));
        assert_eq!(stack(6, 88)(0), None);
        for lowest in 0..=4 {
            assert_eq!(stack(7, 88)(lowest), Some(4));
        }
        assert_eq!(stack(7, 88)(6), Some(6));
        assert_eq!(SHAPE.calls_for_stack(&[], &[], 0, 0), None);
    }

    #[test]
    fn a_segment_that_only_grows_is_never_taken_for_behind_with_its_merges() {
        let limits = Limits::default();
        for spread in 0..5 {
            let shape = Shape { least_bytes: 4, ..Shape::new(&limits, spread) };
            let (mut sizes, mut flushed, mut written) = (vec![], 0, 0);
            for _ in 0..5000 {
                sizes.push(1);
                flushed += 1;
                assert!(sizes.len() <= 2 * limits.layers, "{sizes:?}");
                while let Some(from) = shape.calls_for_stack(&sizes, &sizes, flushed, 0) {
                    let merged = sizes.drain(from..).sum();
                    (written, flushed) = (written + merged, 0);
                    sizes.push(merged);
                }
            }
            assert!(written < 5 * 5000, "{written}");
        }
    }

    #[test]
    fn layers_stay_few_above_a_merge_that_never_ends() {
        let mut sizes = vec![10_000; 9];
        for _ in 0..2000 {
            sizes.push(1);
            if let Some(from) = by_depth_above(&sizes, 10, 9) {
                assert!(from >= 9);
                let merged = sizes.drain(from..).sum();
                sizes.push(merged);
            }
            assert!(sizes.len() <= 9 + 5);
        }
    }

    #[test]
    fn a_segment_that_is_read_keeps_fewer_layers_and_rewrites_no_more_than_its_reads_cost() {
        const PAID_PER_FLUSH: u64 = 4;
        let mut sizes = vec![200];
        let mut paid = vec![0];
        let mut written = 0;
        let mut all_paid = 0;
        let mut depths = 0;
        for _ in 0..1000 {
            sizes.push(1);
            paid.push(0);
            if let Some(from) = by_reads(&sizes, &paid) {
                let merged = sizes.drain(from..).sum();
                written += merged;
                sizes.push(merged);
                paid.splice(from.., [0]);
            }
            // A read that needs two layers is charged to the lower.
            for paid in paid.iter_mut().rev().skip(1) {
                *paid += PAID_PER_FLUSH;
                all_paid += PAID_PER_FLUSH;
            }
            depths += sizes.len();
        }
        assert!(depths <= 5 * 1000 && written <= all_paid, "{depths} {written} {all_paid}");
        assert_eq!(by_reads(&[5, 3, 1], &[0, 0, 0]), None);
    }
}
