//! Merging a large transaction's rows into their leaves before it is ordered.
//!
//! Commits are applied in order, so everyone would wait while the applier read and rewrote thousands
//! of leaves. The transaction does that work itself, a few leaves at a time. For each it prepares either
//! a short record, or new pages that hold the whole leaf with its rows merged in. The new pages are
//! logged between other commits, and nothing refers to them yet (shadow paging). The commit then only
//! ships the short records and points the parents at the new pages, and reads no leaf.
//!
//! What was prepared for a leaf is good only if no other commit changes that leaf first. Otherwise it
//! is discarded, and the applier merges that leaf's rows as it does any others. A transaction that finds many
//! such leaves makes another pass, which keeps what is still good and so is shorter.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::page::{CAPACITY, Cell, Change, compare_keys};
use ledgerline_log::{Lsn, Page, PageId};
use rustc_hash::FxHashMap;

use super::path::find_leaf;
use super::plan::{
    BAD_EDIT, Edit, Spot, changes_keys, check_edits, edited_cells, push_edits, used_after,
    write_in_place,
};
use super::split::{Child, FILL_BYTES, separator};
use super::summary::{Detail, Encoded, SummaryFormat, summarize};
use super::{
    ChildValue, Extent, External, Records, Reservation, Row, Shares, TreeId, child, child_value,
    route,
};
use crate::cache::Base;
use crate::commit::Writes;
use crate::{Error, Key, Result};

/// Each replaced leaf and each new page costs the last batch a short record, of this size at most.
const SHORT_RECORD_BYTES: usize = 8;
/// The applier merges fewer rows in a few milliseconds. A commit with more stages even the leaves that it
/// could write blind.
pub(crate) const MIN_STAGED_ROWS: usize = 16 << 10;
pub(crate) const MAX_STAGED_LEAVES: usize = 512 << 10;
/// New pages that are logged in one step, which costs the applier about half a millisecond.
pub(crate) const PAGES_PER_STEP: usize = 24;
/// This many leaves are read side by side.
const LEAVES_PER_WINDOW: usize = 32;

/// For each leaf that a transaction means to stage, the last batch that changed it since the applier
/// was told to watch.
pub(crate) struct Watch(FxHashMap<PageId, AtomicU64>);

impl Watch {
    pub fn new(leaves: &[PageId]) -> Arc<Self> {
        Arc::new(Self(leaves.iter().map(|&leaf| (leaf, AtomicU64::new(0))).collect()))
    }

    /// The applier calls this for each record, before it plans the next batch.
    #[inline]
    pub fn note(&self, page: PageId, lsn: Lsn) {
        if let Some(changed) = self.0.get(&page) {
            changed.store(lsn.0, Relaxed);
        }
    }
}

/// All that one commit has prepared.
pub(crate) struct Staged {
    /// The staged leaves, in the order of the commit's sorted rows.
    pub leaves: Vec<StagedLeaf>,
    watch: Arc<Watch>,
    records: Vec<u8>,
    /// For each new page of any pass, the key that its parent's cell will have, and its summary.
    separators: Vec<(Key, Encoded)>,
    /// The new pages, in the same order.
    pub pages: Arc<Reservation>,
    /// The external values that the staged leaves lose.
    dropped: Vec<Extent>,
    /// How many leaves were passed over, although the applier will have to read them.
    skipped: usize,
}

pub(crate) struct StagedLeaf {
    /// The positions of the leaf's rows among the commit's sorted rows.
    pub rows: Range<usize>,
    pub tree: TreeId,
    pub id: PageId,
    /// The batch as of which the leaf was read.
    as_of: Lsn,
    outcome: Outcome,
    /// A range of [`Staged::dropped`].
    dropped: Range<usize>,
}

enum Outcome {
    /// A range of [`Staged::records`], and the leaf's new summary if the old one may not hold.
    Record(Range<usize>, Option<Box<[u8]>>),
    /// A range of the new pages. It is empty if the leaf loses all its rows.
    Replacement(Range<usize>),
}

/// What a commit does with a staged leaf that nobody has changed.
pub(super) enum Prepared<'a> {
    /// A record for the leaf, with the leaf's new value in its parent if that changes.
    Record(&'a [u8], Option<ChildValue>),
    Replacement(Vec<Child>),
}

impl Staged {
    pub fn is_unchanged(&self, leaf: &StagedLeaf) -> bool {
        self.watch.0[&leaf.id].load(Relaxed) <= leaf.as_of.0
    }

    /// How many leaves the applier would have to read and merge itself, as things stand.
    pub fn left_to_applier(&self) -> usize {
        self.skipped + self.leaves.iter().filter(|leaf| !self.is_unchanged(leaf)).count()
    }

    pub(super) fn dropped_values(&self, leaf: &StagedLeaf) -> &[Extent] {
        &self.dropped[leaf.dropped.clone()]
    }

    /// The new pages of earlier passes that no leaf uses any more.
    pub fn abandoned_pages(&self) -> Vec<PageId> {
        let mut pages: Vec<_> = self.pages.0.lock().iter().copied().map(Some).collect();
        for leaf in &self.leaves {
            if let Outcome::Replacement(range) = &leaf.outcome {
                pages[range.clone()].fill(None);
            }
        }
        pages.into_iter().flatten().collect()
    }

    /// Estimates the bytes that the staged leaves add to the batch that publishes them.
    pub fn batch_bytes(&self) -> usize {
        self.records.len() + (self.leaves.len() + self.separators.len()) * SHORT_RECORD_BYTES
    }

    pub(super) fn prepared(&self, leaf: &StagedLeaf) -> Prepared<'_> {
        match &leaf.outcome {
            Outcome::Record(range, summary) => {
                let value = summary.as_ref().map(|summary| child_value(leaf.id, summary));
                Prepared::Record(&self.records[range.clone()], value)
            }
            Outcome::Replacement(range) => {
                let pages = self.separators[range.clone()].iter().zip(self.new_pages(leaf));
                let children =
                    pages.map(|((key, summary), id)| (key.clone(), child_value(id, summary)));
                Prepared::Replacement(children.collect())
            }
        }
    }

    pub(super) fn new_pages(&self, leaf: &StagedLeaf) -> Vec<PageId> {
        match &leaf.outcome {
            Outcome::Record(..) => Vec::new(),
            Outcome::Replacement(range) => self.pages.0.lock()[range.clone()].to_vec(),
        }
    }
}

/// A staged leaf as the applier meets it.
#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a> {
    pub staged: &'a Staged,
    pub leaf: &'a StagedLeaf,
    /// A key that leads to the leaf.
    pub key: &'a [u8],
}

/// A commit's rows, in order of tree and key.
#[derive(Clone, Copy)]
pub(crate) struct Sorted<'r> {
    pub writes: &'r Writes,
    /// What [`Writes::sort`] gave.
    pub positions: &'r [u32],
}

impl<'r> Sorted<'r> {
    fn row(self, at: usize) -> Row<'r> {
        self.writes.row(&self.writes.all()[self.positions[at] as usize])
    }

    fn logged_value(self, at: usize) -> Option<External> {
        self.writes.logged_value(&self.writes.all()[self.positions[at] as usize])
    }

    /// The leaf of the row at `start`, with all the next rows that go to it. There is no leaf to stage in
    /// a tree that has only its root, or that is gone.
    pub async fn leaf_at(
        self,
        start: usize,
        base: &Base,
    ) -> Result<(Option<PageId>, Range<usize>)> {
        let Row { tree, key, .. } = self.row(start);
        let (leaf, end) = match find_leaf(base, tree, key).await {
            Err(Error::ConcurrentUpdate) => (None, None),
            found => found.map(|path| (path.parent.and(Some(path.place.id)), path.fences.high))?,
        };
        let belongs = |at: usize| {
            let row = self.row(at);
            row.tree == tree && end.as_ref().is_none_or(|end| compare_keys(row.key, end).is_lt())
        };
        Ok((leaf, start..gallop(start..self.positions.len(), belongs)))
    }
}

/// Works through a commit's sorted rows.
pub(crate) struct Stager<'r> {
    staged: Staged,
    sorted: Sorted<'r>,
    shares: Shares,
    /// Whether storage could take a copy of every leaf.
    has_room: bool,
    /// The bytes of the records that were kept for want of that room. Other leaves do not pay for them.
    removal_bytes: usize,
    /// The rows that are still to be looked at.
    rest: Range<usize>,
    /// Rows that are in prebuilt runs, in order. A leaf that any of them goes to is left to the applier.
    prebuilt: VecDeque<Range<usize>>,
    /// New pages that are still to be logged, in steps. Their records name no page yet.
    unlogged: VecDeque<Records>,
    /// The leaves of the pass before that were unchanged when this one's watch had begun, and their records.
    earlier_leaves: VecDeque<StagedLeaf>,
    earlier_records: Vec<u8>,
}

impl<'r> Stager<'r> {
    /// The applier must already have `watch`.
    pub fn new(
        watch: Arc<Watch>,
        sorted: Sorted<'r>,
        prebuilt: VecDeque<Range<usize>>,
        shares: Shares,
        has_room: bool,
    ) -> Self {
        let (leaves, records, separators, pages, dropped) = Default::default();
        let staged = Staged { leaves, watch, records, separators, pages, dropped, skipped: 0 };
        Self {
            staged,
            sorted,
            shares,
            has_room,
            removal_bytes: 0,
            rest: 0..sorted.positions.len(),
            prebuilt,
            unlogged: VecDeque::new(),
            earlier_leaves: VecDeque::new(),
            earlier_records: Vec::new(),
        }
    }

    /// Makes this a further pass. Call it first: the two watches then leave no batch out between them.
    pub fn resume(&mut self, mut earlier: Staged) {
        let leaves = std::mem::take(&mut earlier.leaves).into_iter();
        self.earlier_leaves = leaves.filter(|leaf| earlier.is_unchanged(leaf)).collect();
        self.earlier_records = earlier.records;
        self.staged.separators = earlier.separators;
        self.staged.pages = earlier.pages;
        self.staged.dropped = earlier.dropped;
    }

    pub fn is_done(&self) -> bool {
        self.rest.is_empty()
    }

    pub fn reservation(&self) -> Arc<Reservation> {
        self.staged.pages.clone()
    }

    /// The next new pages to log. A step that is not full waits for more, while more can come.
    pub fn take_step(&mut self) -> Option<Records> {
        let is_done = self.is_done();
        self.unlogged.pop_front_if(|step| is_done || step.len() == PAGES_PER_STEP)
    }

    pub fn finish(self) -> Staged {
        assert!(self.is_done() && self.unlogged.is_empty(), "pages are logged before their commit");
        self.staged
    }

    /// Stages the next few leaves, as they are in `base`.
    pub async fn advance(&mut self, base: &Base) -> Result<()> {
        let mut window = Vec::new();
        for _ in 0..LEAVES_PER_WINDOW {
            if self.is_done() {
                break;
            }
            let (leaf, mut rows) = self.sorted.leaf_at(self.rest.start, base).await?;
            self.rest.start = rows.end;
            let is_prebuilt = self.meets_prebuilt_run(&rows);
            if let Some(id) = leaf.filter(|id| !is_prebuilt && self.staged.watch.0.contains_key(id))
            {
                let earlier = self.take_earlier(id, &rows);
                let ahead = if earlier.is_none() { base.read_ahead(id) } else { None };
                window.push((id, rows, earlier, ahead));
            } else if leaf.is_some()
                && !is_prebuilt
                && !(self.sorted.writes.all().len() < MIN_STAGED_ROWS
                    && rows.all(|at| self.sorted.row(at).hint.is_blind()))
            {
                self.staged.skipped += 1;
            }
        }
        for (id, rows, earlier, ahead) in window {
            if let Some(leaf) = earlier.and_then(|leaf| self.carry_over(leaf)) {
                self.staged.leaves.push(leaf);
                continue;
            }
            let page = match ahead {
                Some(ahead) => ahead.page().await?,
                None => base.read(id, Page::clone).await?,
            };
            let tree = self.sorted.row(rows.start).tree;
            tree.check(&page, Some(1))?;
            let dropped_before = self.staged.dropped.len();
            let outcome = self.prepare(&page, rows.clone(), base.cache.summary_format())?;
            let (as_of, dropped) = (base.lsn(), dropped_before..self.staged.dropped.len());
            self.staged.leaves.push(StagedLeaf { rows, tree, id, as_of, outcome, dropped });
        }
        Ok(())
    }

    /// What the pass before made of this very leaf and these very rows.
    fn take_earlier(&mut self, id: PageId, rows: &Range<usize>) -> Option<StagedLeaf> {
        while self.earlier_leaves.pop_front_if(|leaf| leaf.rows.start < rows.start).is_some() {}
        self.earlier_leaves.pop_front_if(|leaf| leaf.id == id && leaf.rows == *rows)
    }

    /// `None` if the leaf's record no longer fits the batch.
    fn carry_over(&mut self, mut leaf: StagedLeaf) -> Option<StagedLeaf> {
        if let Outcome::Record(range, _) = &mut leaf.outcome {
            let start = self.staged.records.len();
            self.staged.records.extend_from_slice(&self.earlier_records[range.clone()]);
            *range = self.keep_record(start, leaf.rows.clone())?;
        }
        Some(leaf)
    }

    /// The range of the last record, which is for `rows`. It is taken back if it overruns its share.
    fn keep_record(&mut self, start: usize, mut rows: Range<usize>) -> Option<Range<usize>> {
        let avoids_copy = !self.has_room && rows.all(|at| self.sorted.row(at).value.is_none());
        let Staged { records, leaves, watch, .. } = &mut self.staged;
        let share = self.shares.staged_records() * (leaves.len() + 1) / watch.0.len();
        let allowed = match avoids_copy {
            true => self.shares.staged_removals(),
            false => self.removal_bytes + share,
        };
        if records.len() > allowed {
            records.truncate(start);
            return None;
        }
        self.removal_bytes += if avoids_copy { records.len() - start } else { 0 };
        Some(start..records.len())
    }

    fn meets_prebuilt_run(&mut self, rows: &Range<usize>) -> bool {
        while self.prebuilt.pop_front_if(|prebuilt_run| prebuilt_run.end <= rows.start).is_some() {}
        self.prebuilt.front().is_some_and(|prebuilt_run| prebuilt_run.start < rows.end)
    }

    /// The rows' long values must have been logged.
    fn prepare(
        &mut self,
        page: &Page,
        rows: Range<usize>,
        format: SummaryFormat,
    ) -> Result<Outcome> {
        let sorted = self.sorted;
        let references: Vec<_> =
            rows.clone().filter_map(|at| sorted.logged_value(at)).map(External::encode).collect();
        let mut references = references.iter();
        let detail = Detail::without_window(sorted.row(rows.start).hint.is_checked());
        let summary_of = |cells: &[Cell<'_>]| summarize(cells, detail, format);
        let mut edits = Vec::with_capacity(rows.len());
        let (mut next, mut last_key) = (0, None);
        for Row { key, value, .. } in rows.clone().map(|at| sorted.row(at)) {
            // A key that is inserted and then deleted would give one edit, and pass the check below.
            if last_key.replace(key).is_some_and(|last| compare_keys(last, key).is_ge()) {
                return Err(BAD_EDIT.into());
            }
            // An update of a range finds each row in the slot after the last one's.
            let is_next = next < page.len() && page.cell(next).key == key;
            let place = if is_next { Ok(next) } else { page.search(0, key) };
            next = place.map_or_else(|gap| gap, |slot| slot + 1);
            let spot = Spot::at(page, key, place)?;
            self.staged.dropped.extend(spot.external.map(External::extent));
            let cell = value.map(|value| match External::is_needed(key, value) {
                false => Cell::new(key, value),
                true => {
                    let reference = references.next().expect("each long value was logged ahead");
                    Cell { key, value: reference, external: true }
                }
            });
            push_edits(&mut edits, spot, cell);
        }
        check_edits(page, &edits)?;
        let used = used_after(page, &edits);
        if (1..=CAPACITY).contains(&used) {
            let start = self.staged.records.len();
            write_in_place(page, &edits, &mut Change(&mut self.staged.records));
            if let Some(record) = self.keep_record(start, rows) {
                // The leaf may not be cached at the commit, and then no page would test the record.
                let change = &self.staged.records[record.clone()];
                page.clone().apply(page.lsn(), change).map_err(|_| BAD_EDIT)?;
                let summary = (changes_keys(&edits) || used > page.used())
                    .then(|| summary_of(&edited_cells(page, &edits))[..].into());
                return Ok(Outcome::Record(record, summary));
            }
        }
        Ok(Outcome::Replacement(self.replace(page, &edits, used, summary_of)))
    }

    /// Spreads the edited leaf's `used` bytes evenly over new pages.
    fn replace(
        &mut self,
        page: &Page,
        edits: &[Edit<'_>],
        used: usize,
        summary_of: impl Fn(&[Cell<'_>]) -> Encoded,
    ) -> Range<usize> {
        let first = self.staged.separators.len();
        let pages = if used <= CAPACITY { 1 } else { used.div_ceil(FILL_BYTES) };
        let mut cells = edited_cells(page, edits).into_iter().peekable();
        let mut filling = Vec::new();
        let mut last_key = None;
        while let Some(first_key) = cells.peek().map(|cell| cell.key) {
            let mut bytes = 0;
            filling.clear();
            while bytes * pages < used
                && let Some(cell) = cells.next_if(|cell| bytes + cell.size() <= CAPACITY)
            {
                bytes += cell.size();
                filling.push(cell);
            }
            let key = last_key.map_or(first_key, |last_key| separator(last_key, first_key));
            self.staged.separators.push((Key::from_slice(key), summary_of(&filling)));
            last_key = filling.last().map(|cell| cell.key);

            if self.unlogged.back().is_none_or(|step| step.len() == PAGES_PER_STEP) {
                self.unlogged.push_back(Records::default());
            }
            let step = self.unlogged.back_mut().expect("there is a step with room");
            step.format(PageId(0), page.tree(), 0, &filling);
        }
        first..self.staged.separators.len()
    }
}

/// Lists the leaf for `key` and those after it in its parent, up to `count` in all. The list is
/// empty if that leaf is the root.
pub(crate) async fn leaves_from(
    base: &Base,
    tree: TreeId,
    key: &[u8],
    count: usize,
) -> Result<Vec<PageId>> {
    let Some(parent) = find_leaf(base, tree, key).await?.parent else { return Ok(Vec::new()) };
    let list = |page: &Page| {
        (route(page, key)..page.len())
            .take(count)
            .map(|slot| child(page, slot))
            .collect::<Result<_, _>>()
    };
    Ok(base.read(parent, list).await??)
}

/// Finds where `holds` stops being true in `range`, given that it is true of the first position. It
/// takes time in the logarithm of the distance.
pub(super) fn gallop(range: Range<usize>, holds: impl Fn(usize) -> bool) -> usize {
    let mut low = range.start + 1;
    let mut step = 1;
    while low + step <= range.end && holds(low + step - 1) {
        low += step;
        step *= 2;
    }
    let mut high = (low + step - 1).min(range.end);
    while low < high {
        let middle = (low + high) / 2;
        if holds(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

#[cfg(test)]
mod tests {
    #[test]
    fn galloping_finds_the_end_of_every_run() {
        for end in 4..40 {
            for run_end in 4..=end {
                assert_eq!(super::gallop(3..end, |at| at < run_end), run_end);
            }
        }
    }
}
