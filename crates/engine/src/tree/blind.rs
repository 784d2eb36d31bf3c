//! Blind writes: logging rows for a leaf that is not cached, on the strength of its summary (R14).
//!
//! A blind record names keys and not slots, and puts or deletes each whether or not the leaf has it. So
//! the applier needs to know only that the cells fit and that the leaf keeps one. Whether a key is new
//! is the transaction's question, which it settled under the row's lock (`lookup.rs`).
//!
//! This file also keeps the summaries of cached leaves true as those change.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use ledgerline_log::page::{CAPACITY, Cell, compare_keys};
use ledgerline_log::{Page, PageId};

use super::merge::{Fate, Lift, Merger, Place, read_pinned};
use super::plan::{Action, Edit, Edited};
use super::staging::gallop;
use super::summary::{Detail, Encoded, FirstColumn, Summary};
use super::{AsRow, CHILD_ID_BYTES, ChildValue, External, Row, TreeId, child, child_value, route};
use crate::{Error, Key, Result};

/// A transaction reads a leaf that would have less room than this after its write, and the applier then
/// splits that leaf. The bytes in between are for the blind writes that other transactions have under
/// way, so the applier seldom has to wait for a leaf itself.
pub(crate) const HEADROOM: usize = 128;
/// A leaf that changed within so many batches is sure to stay cached, so it is spared a summary.
const HOT_BATCHES: u64 = 2;
const WORDS_PER_BLOCK: usize = 4096;
const PAGES_PER_BLOCK: usize = WORDS_PER_BLOCK * 64;

/// What one term's applier has learned about leaves. No other writer can make it untrue.
pub(crate) struct LeafNotes {
    /// A bit for each leaf that is known to have no summary, which spares its changes a visit to its
    /// parent. Blocks are allocated when first needed.
    unsummarized: Box<[OnceLock<Box<[AtomicU64]>>]>,
    /// Page ids are dense, so this tells the volume's size.
    highest_leaf: AtomicU32,
}

impl Default for LeafNotes {
    fn default() -> Self {
        let unsummarized = (0..(1 << 32) / PAGES_PER_BLOCK).map(|_| OnceLock::new()).collect();
        Self { unsummarized, highest_leaf: AtomicU32::new(0) }
    }
}

impl LeafNotes {
    #[inline]
    fn bit(&self, leaf: PageId) -> (&AtomicU64, u64) {
        let (block, place) = (leaf.0 as usize / PAGES_PER_BLOCK, leaf.0 as usize % PAGES_PER_BLOCK);
        let zeros = || (0..WORDS_PER_BLOCK).map(|_| AtomicU64::new(0)).collect();
        (&self.unsummarized[block].get_or_init(zeros)[place / 64], 1 << (place % 64))
    }

    #[inline]
    fn is_unsummarized(&self, leaf: PageId) -> bool {
        let (word, bit) = self.bit(leaf);
        word.load(Relaxed) & bit != 0
    }

    /// Must be told of every value that is written to a leaf's cell in its parent.
    #[inline]
    pub(super) fn note_child(&self, value: &[u8]) {
        let leaf = u32::from_le_bytes(*value.first_chunk().expect("a child's value has its id"));
        let (word, bit) = self.bit(PageId(leaf.into()));
        let is_unsummarized = value.len() == CHILD_ID_BYTES;
        if (word.load(Relaxed) & bit != 0) != is_unsummarized {
            word.fetch_xor(bit, Relaxed);
        }
        self.note_leaf(PageId(leaf.into()));
    }

    #[inline]
    fn note_leaf(&self, leaf: PageId) {
        if self.highest_leaf.load(Relaxed) < leaf.0 as u32 {
            self.highest_leaf.fetch_max(leaf.0 as u32, Relaxed);
        }
    }
}

/// The keys that a page is responsible for. `None` is the end of the tree.
#[derive(Clone, Default)]
pub(super) struct Fences {
    low: Option<Key>,
    high: Option<Key>,
}

impl Fences {
    #[inline]
    fn contain(&self, key: &[u8]) -> bool {
        is_between(self.low.as_deref(), key, self.high.as_deref())
    }

    /// Those of the child in `slot` of `page`, whose own these are.
    #[inline]
    fn of_child<'p>(&'p self, page: &'p Page, slot: usize) -> [Option<&'p [u8]>; 2] {
        [
            if slot > 0 { Some(page.cell(slot).key) } else { self.low.as_deref() },
            if slot + 1 < page.len() {
                Some(page.cell(slot + 1).key)
            } else {
                self.high.as_deref()
            },
        ]
    }
}

#[inline]
fn is_between(low: Option<&[u8]>, key: &[u8], high: Option<&[u8]>) -> bool {
    low.is_none_or(|low| compare_keys(low, key).is_le())
        && high.is_none_or(|high| compare_keys(key, high).is_lt())
}

/// What a batch's edits do to a leaf, as far as its summary cares.
#[derive(Clone, Copy)]
pub(super) struct Effect {
    pub used_after: usize,
    /// Cells come or go.
    pub changes_keys: bool,
    /// The leaf is likely to leave the cache before it is written to again.
    pub is_cold: bool,
    /// Some row's writer asked whether its key was there.
    pub is_checked: bool,
}

impl Effect {
    /// Whether a summary that was true of `leaf` may no longer be.
    #[inline]
    pub fn outdates_summary(self, leaf: &Page) -> bool {
        self.changes_keys || self.used_after > leaf.used()
    }

    /// The most that the leaf may hold without being split.
    #[inline]
    pub fn most_bytes(self) -> usize {
        if self.is_cold && self.changes_keys { CAPACITY - HEADROOM } else { CAPACITY }
    }
}

/// A leaf's cell in its parent.
pub(super) struct Edge {
    parent: Place,
    slot: u16,
    pub value: ChildValue,
}

/// The rows for one leaf that is not known to be cached.
struct Run {
    leaf: PageId,
    slot: u16,
    /// The position after its last row.
    end: usize,
    /// The leaf's cell after the rows, if they can be logged blind.
    new_value: Option<ChildValue>,
}

impl<'a> Merger<'a> {
    /// Logs the rows of those uncached leaves whose summaries allow it, and takes them out of `rows`.
    /// The other uncached leaves are sent for, side by side.
    pub(super) async fn log_blind(&mut self, rows: &mut Vec<impl AsRow>) -> Result<()> {
        let (mut kept, mut next) = (0, 0);
        while next < rows.len() {
            self.prefetch_buckets(rows, next);
            let (first, Row { tree, key, hint, .. }) = (rows[next], rows[next].as_row());
            let is_cached =
                hint.searched_leaf().is_some_and(|leaf| self.cache.glance(leaf, |_| ()));
            let parent = if is_cached { None } else { self.parent_for(tree, key).await? };
            let Some(parent) = parent else {
                rows[kept] = first;
                (kept, next) = (kept + 1, next + 1);
                continue;
            };

            let (fences, columns) =
                (&self.last_parent.as_ref().expect("just found").1, self.columns);
            let last_kept = rows[..kept].last().map(AsRow::as_row);
            let run = |page: &Page| {
                parent.check(page, 1)?;
                find_run((page, fences), last_kept, &rows[next..], columns)
            };
            let Run { leaf, slot, end, new_value } =
                read_pinned(self.cache, parent.id, run).await??;
            let run = next..next + end;
            next = run.end;
            // A leaf that takes a graft is pinned by now, so it goes the usual way too.
            let new_value =
                new_value.filter(|_| self.has_room_in_batch() && !self.cache.glance(leaf, |_| ()));
            let Some(new_value) = new_value else {
                self.cache.prefetch_for_applier(leaf);
                rows.copy_within(run.clone(), kept);
                kept += run.len();
                continue;
            };
            self.plan.unheld.change(leaf, |mut change| {
                for Row { key, value, .. } in rows[run.clone()].iter().map(AsRow::as_row) {
                    match value {
                        Some(value) => change.put(key, value),
                        None => change.delete(key),
                    }
                }
            });
            self.blind_rows += run.len() as u64;
            self.set_edge(first.as_row().key, Edge { parent, slot, value: new_value });
        }
        rows.truncate(kept);
        Ok(())
    }

    #[inline]
    fn prefetch_buckets(&self, rows: &[impl AsRow], next: usize) {
        const LOOK_AHEAD: usize = 8;
        if let Some(row) = rows.get(next + 2 * LOOK_AHEAD) {
            row.expect();
        }
        if let Some(leaf) = rows.get(next + LOOK_AHEAD).and_then(|row| row.as_row().hint.leaf()) {
            self.cache.expect(leaf);
        }
    }

    /// The page just above the leaf for `key`, which is left in `last_parent` with its fences. `None`
    /// if the tree has only its root, or has been freed.
    #[inline]
    async fn parent_for(&mut self, tree: TreeId, key: &[u8]) -> Result<Option<Place>> {
        if let Some((place, fences)) = &self.last_parent
            && place.tree == tree
            && fences.contain(key)
        {
            return Ok(Some(*place));
        }
        let (mut id, mut above, mut fences) = (tree.root(), None, Fences::default());
        while above != Some(2) {
            let step = |page: &Page| -> Result<_> {
                tree.check(page, above)?;
                if page.level() <= 1 {
                    return Ok((page.level(), id));
                }
                let slot = route(page, key);
                let [low, high] = fences.of_child(page, slot).map(|key| key.map(Key::from_slice));
                fences = Fences { low, high };
                Ok((page.level(), child(page, slot)?))
            };
            match read_pinned(self.cache, id, step).await? {
                Ok((0, _)) | Err(Error::ConcurrentUpdate) => return Ok(None),
                Ok((1, _)) => break,
                Ok((level, next)) => (id, above) = (next, Some(level)),
                Err(error) => return Err(error),
            }
        }
        Ok(Some(self.last_parent.insert((Place { tree, id }, fences)).0))
    }

    /// The cell that leads to a leaf other than the root.
    pub(super) async fn edge_to(&mut self, leaf: Place, key: &[u8]) -> Result<Edge> {
        let parent = self.parent_for(leaf.tree, key).await?.ok_or(super::BAD_TREE)?;
        let edge = |page: &Page| {
            parent.check(page, 1)?;
            let slot = route(page, key);
            if child(page, slot)? != leaf.id {
                return Err(super::BAD_TREE.into());
            }
            Ok(Edge {
                parent,
                slot: slot as u16,
                value: ChildValue::from_slice(page.cell(slot).value),
            })
        };
        read_pinned(self.cache, parent.id, edge).await?
    }

    fn set_edge(&mut self, key: &[u8], Edge { parent, slot, value }: Edge) {
        let (key, fate) = (Key::from_slice(key), Fate::Becomes(value));
        let found = Some((parent.id, slot));
        self.lifts.push(Lift { tree: parent.tree, key, found, fate, new_siblings: Vec::new() });
    }

    /// Only a volume that is larger than the cache is worth the records that keep summaries up to date.
    #[inline]
    pub(super) fn is_cold(&self, id: PageId, leaf: &Page) -> bool {
        self.notes.note_leaf(id);
        self.notes.highest_leaf.load(Relaxed) as usize > self.cache.capacity_in_pages()
            && leaf.lsn().0 + HOT_BATCHES <= self.last_batch.0
    }

    /// Whether a leaf that is changed in place needs [`Self::maintain_summary`].
    #[inline]
    pub(super) fn must_visit_parent(&self, id: PageId, leaf: &Page, effect: Effect) -> bool {
        effect.outdates_summary(leaf)
            && (effect.is_cold && effect.changes_keys || !self.notes.is_unsummarized(id))
    }

    /// Brings the summary of a leaf that is changed in place up to date if the leaf is cold, and
    /// otherwise removes it.
    pub(super) async fn maintain_summary(
        &mut self,
        place: Place,
        key: &[u8],
        edits: &[Edit<'_>],
        effect: Effect,
    ) -> Result<()> {
        let (edge, columns) = (self.edge_to(place, key).await?, self.columns);
        let old = Summary::decode(&edge.value)?;
        let mut summary = Encoded::new();
        if effect.is_cold && (effect.changes_keys || old.is_some()) {
            let revise = |leaf: &Page| revised(old.clone(), leaf, edits, effect, columns);
            summary = read_pinned(self.cache, place.id, revise).await?;
        }
        let value = child_value(place.id, &summary);
        match value == edge.value {
            true => self.notes.note_child(&value),
            false => self.set_edge(key, Edge { value, ..edge }),
        }
        Ok(())
    }
}

/// Finds the rows at the start of `rows` that go to one child of `parent`, and what they do to its
/// summary. `last_kept` is the last row before them that is to be merged into a cached leaf.
#[inline]
fn find_run(
    (parent, fences): (&Page, &Fences),
    last_kept: Option<Row<'_>>,
    rows: &[impl AsRow],
    columns: FirstColumn,
) -> Result<Run> {
    let first = rows[0].as_row();
    let slot = route(parent, first.key);
    let (leaf, [low, high]) = (child(parent, slot)?, fences.of_child(parent, slot));
    let belongs = |row: Row<'_>| row.tree == first.tree && is_between(low, row.key, high);
    let end = gallop(0..rows.len(), |at| belongs(rows[at].as_row()));

    // A page has one record in a batch, so either all of its rows go blind or none does.
    let summary =
        Summary::decode(parent.cell(slot).value)?.filter(|_| !last_kept.is_some_and(belongs));
    let summary = summary.and_then(|summary| after_blind(summary, &rows[..end], columns));
    let new_value = summary.map(|summary| child_value(leaf, &summary.encode()));
    Ok(Run { leaf, slot: slot as u16, end, new_value })
}

/// The summary after the rows, whichever of their keys the leaf has. `None` if they might not fit it,
/// or might leave it empty.
#[inline]
fn after_blind<'s>(
    mut summary: Summary<'s>,
    rows: &'s [impl AsRow],
    columns: FirstColumn,
) -> Option<Summary<'s>> {
    for Row { key, value, hint, .. } in rows.iter().map(AsRow::as_row) {
        let Some(value) = value else {
            summary.cells = summary.cells.checked_sub(1).filter(|&cells| cells > 0)?;
            continue;
        };
        if External::is_needed(key, value) {
            return None;
        }
        summary.room = summary.room.checked_sub(Cell::new(key, value).size() as u16)?;
        match hint.is_checked() {
            true => summary.add_key(key, columns),
            false => summary.forget_keys(),
        }
    }
    Some(summary)
}

/// The summary of `leaf` after edits that fit it. It takes a pass over the leaf only if there was none
/// before, or if the old one's window should change its size.
fn revised<'s>(
    old: Option<Summary<'s>>,
    leaf: &Page,
    edits: &[Edit<'s>],
    effect: Effect,
    columns: FirstColumn,
) -> Encoded {
    let afresh = |detail| summarize(&Edited::new(leaf, edits).collect::<Vec<_>>(), detail, columns);
    let Some(mut summary) = old else { return afresh(Detail::without_window(effect.is_checked)) };
    if !effect.is_checked {
        summary.forget_keys();
    }
    let mut cells = leaf.len();
    for edit in edits {
        match edit.action {
            Action::Update(_) => {}
            Action::Remove => cells -= 1,
            Action::Insert(cell) if cell.external => return Encoded::new(),
            Action::Insert(cell) => {
                if let Some(detail) = summary.detail_for_late(cell.key, leaf, columns) {
                    return afresh(detail);
                }
                summary.add_key(cell.key, columns);
                cells += 1;
            }
        }
    }
    summary.set_size(effect.used_after, cells);
    summary.encode()
}

/// The summary of a leaf with exactly these cells.
pub(super) fn summarize(cells: &[Cell<'_>], detail: Detail, columns: FirstColumn) -> Encoded {
    Summary::of(cells, detail, columns).map_or_else(Encoded::new, |summary| summary.encode())
}
