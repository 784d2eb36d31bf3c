//! Keeping the summaries of cached leaves true as those leaves change (R14).
//!
//! Revising a summary costs a record for the parent, which is worth it only for a leaf that may be evicted
//! before its next write. So a hot leaf loses its summary, and while the whole volume fits the cache no leaf
//! gains one but by a bulk load. A cold leaf that has one keeps it, since the next writer's cache may be smaller.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use ledgerline_log::page::CAPACITY;
use ledgerline_log::{Page, PageId};

use super::futility::CeilingScores;
use super::merge::{Merger, TreePage, read_pinned};
use super::parents::Edge;
use super::plan::{Action, Edit, edited_cells};
use super::prepaid::Prepaid;
use super::presplit::{FullLeaves, least_room};
use super::summary::{Detail, Encoded, FirstColumn, Summary, summarize};
use super::{CHILD_ID_BYTES, TreeId, child_id, child_value};
use crate::Result;

/// A leaf that changed within so many batches is sure to stay cached, so it is spared a summary.
const HOT_BATCHES: u64 = 2;
/// A leaf gains a summary, or a window of another size, only if it has been idle for so many batches.
/// Either takes passes over the leaf, and saves no read while it is written often enough to stay cached.
/// One that had to be read gains a summary at once.
const IDLE_BATCHES: u64 = 64;
/// A hot leaf loses its summary only in one batch of so many. One that two batches in a row have changed
/// by chance would otherwise be evicted without it, and be read for its next write.
const BATCHES_PER_REMOVAL: u64 = 16;
const WORDS_PER_BLOCK: usize = 4096;
const PAGES_PER_BLOCK: usize = WORDS_PER_BLOCK * 64;

/// What one term's applier has learned about leaves. No other writer can make it untrue.
pub(crate) struct LeafNotes {
    /// A bit for each leaf that is known to have no summary, which spares its changes a visit to its
    /// parent. Blocks are allocated when first needed.
    unsummarized: Box<[OnceLock<Box<[AtomicU64]>>]>,
    /// The highest leaf id that has been seen. Page ids are dense, so this tells the volume's size.
    highest_leaf: AtomicU32,
    pub full_leaves: FullLeaves,
    pub relinks: super::Relinks,
    pub prepaid: Prepaid,
    ceilings: CeilingScores,
}

impl LeafNotes {
    pub fn new(cache_pages: usize) -> Self {
        let unsummarized = (0..(1 << 32) / PAGES_PER_BLOCK).map(|_| OnceLock::new()).collect();
        let (highest_leaf, full_leaves, relinks, ceilings) = Default::default();
        let prepaid = Prepaid::new(cache_pages);
        Self { unsummarized, highest_leaf, full_leaves, relinks, prepaid, ceilings }
    }

    #[inline]
    fn bit(&self, leaf: PageId) -> (&AtomicU64, u64) {
        let block = leaf.0 as usize / PAGES_PER_BLOCK;
        let place = leaf.0 as usize % PAGES_PER_BLOCK;
        let zeros = || (0..WORDS_PER_BLOCK).map(|_| AtomicU64::new(0)).collect();
        (&self.unsummarized[block].get_or_init(zeros)[place / 64], 1 << (place % 64))
    }

    #[inline]
    fn is_unsummarized(&self, leaf: PageId) -> bool {
        let (word, bit) = self.bit(leaf);
        word.load(Relaxed) & bit != 0
    }

    /// Notes whether a leaf has a summary. It must be told of every value that is written to a
    /// leaf's cell in its parent.
    #[inline]
    pub(super) fn note_child(&self, value: &[u8]) {
        let leaf = child_id(value);
        let (word, bit) = self.bit(leaf);
        let is_unsummarized = value.len() == CHILD_ID_BYTES;
        if (word.load(Relaxed) & bit != 0) != is_unsummarized {
            word.fetch_xor(bit, Relaxed);
        }
        self.note_leaf(leaf);
    }

    /// Does what [`Summary::add_key`] does, and then takes the ceiling away if it has proved to be futile.
    #[inline]
    pub(super) fn add_key<'s>(
        &self,
        tree: TreeId,
        summary: &mut Summary<'s>,
        key: &'s [u8],
        columns: FirstColumn,
    ) -> bool {
        let is_timely = summary.add_key(key, columns);
        if summary.has_ceiling() && self.ceilings.shows_futility(tree, is_timely) {
            summary.forget_keys();
        }
        is_timely
    }

    #[inline]
    pub(super) fn note_leaf(&self, leaf: PageId) {
        if self.highest_leaf.load(Relaxed) < leaf.0 as u32 {
            self.highest_leaf.fetch_max(leaf.0 as u32, Relaxed);
        }
    }
}

/// What a batch's edits do to a leaf, as far as its summary cares.
#[derive(Clone, Copy)]
pub(super) struct Effect {
    pub used_after: usize,
    /// Cells come or go.
    pub changes_keys: bool,
    /// The leaf has not changed in the last few batches or has been evicted since, and is not a root.
    pub is_cold: bool,
    /// The leaf has not changed for [`IDLE_BATCHES`].
    pub is_idle: bool,
    /// The leaf has been read from storage since it last changed. Under overload batches are long, so
    /// that happens even to one that most of them change.
    pub was_fetched: bool,
    /// The leaf is cold, and the volume is larger than the cache.
    pub will_be_evicted: bool,
    /// Some row's writer asked whether its key was there.
    pub is_checked: bool,
}

impl Effect {
    /// Describes a leaf that was fetched for the sake of its summary, and so is sure to be evicted.
    pub fn of_no_edits(leaf: &Page, is_checked: bool) -> Self {
        Self {
            used_after: leaf.used(),
            changes_keys: false,
            is_cold: true,
            is_idle: false,
            was_fetched: true,
            will_be_evicted: true,
            is_checked,
        }
    }

    /// Whether a summary that was true of `leaf` may no longer be.
    #[inline]
    pub fn outdates_summary(self, leaf: &Page) -> bool {
        self.changes_keys || self.used_after > leaf.used()
    }

    /// Whether a leaf that has no summary should be given one.
    #[inline]
    fn deserves_summary(self) -> bool {
        self.will_be_evicted && self.changes_keys && (self.is_idle || self.was_fetched)
    }

    /// The most that `page` may hold without being split. A leaf that is about to be evicted keeps
    /// room for the next few blind writes.
    #[inline]
    pub fn most_bytes(self, page: &Page) -> usize {
        match self.will_be_evicted && self.changes_keys {
            true => CAPACITY - least_room(self.used_after.saturating_sub(page.used())),
            false => CAPACITY,
        }
    }
}

impl Merger<'_> {
    #[inline]
    pub(super) fn is_cold(&self, id: PageId, leaf: &Page) -> bool {
        self.notes.note_leaf(id);
        leaf.lsn().0 + HOT_BATCHES <= self.last_batch.0
    }

    #[inline]
    pub(super) fn is_idle(&self, leaf: &Page) -> bool {
        leaf.lsn().0 + IDLE_BATCHES <= self.last_batch.0
    }

    #[inline]
    pub(super) fn exceeds_cache(&self) -> bool {
        self.notes.highest_leaf.load(Relaxed) as usize > self.cache.capacity_in_pages()
    }

    /// Whether a leaf that is changed in place needs [`Self::maintain_summary`].
    #[inline]
    pub(super) fn must_visit_parent(&self, id: PageId, leaf: &Page, effect: Effect) -> bool {
        effect.outdates_summary(leaf)
            && (effect.deserves_summary() || !self.notes.is_unsummarized(id))
    }

    /// Brings the summary of a leaf that is changed in place up to date, or now and then removes it
    /// if the leaf is hot.
    pub(super) async fn maintain_summary(
        &mut self,
        place: TreePage,
        key: &[u8],
        edits: &[Edit<'_>],
        effect: Effect,
    ) -> Result<()> {
        let (edge, columns) = (self.edge_to(place, key).await?, self.format.columns);
        let old = Summary::decode(&edge.value)?;
        let mut summary = Encoded::new();
        let is_kept = effect.is_cold || !self.last_batch.0.is_multiple_of(BATCHES_PER_REMOVAL);
        if is_kept && old.is_some() || effect.deserves_summary() {
            let revise = |leaf: &Page| self.revised(old.clone(), (place, leaf), edits, effect);
            let prepaid;
            (summary, prepaid) = read_pinned(self.cache, place.id, revise).await?;
            self.plan.balances.push((place.id, prepaid));
        }
        let value = child_value(place.id, &summary);
        if effect.will_be_evicted && effect.is_checked && needs_filter(old, &value, edits, columns)?
        {
            self.cache.want_filter(place.id);
        }
        match value == edge.value {
            true => self.notes.note_child(&value),
            false => self.set_edge(key, Edge { value, ..edge }),
        }
        Ok(())
    }

    /// Works out the summary of `leaf` after edits that fit it, and the bytes that are then prepaid. It takes
    /// a pass over the leaf only if there was none before, or if the old one's window should change its size.
    fn revised<'s>(
        &self,
        old: Option<Summary<'s>>,
        (place, leaf): (TreePage, &Page),
        edits: &[Edit<'s>],
        effect: Effect,
    ) -> (Encoded, u16) {
        let columns = self.format.columns;
        let afresh = |detail| (summarize(&edited_cells(leaf, edits), detail, self.format), 0);
        let Some(mut summary) = old else {
            return afresh(Detail::without_window(effect.is_checked));
        };
        if !effect.is_checked {
            summary.forget_keys();
        }
        let (mut cells, mut is_any_timely) = (leaf.len(), false);
        for edit in edits {
            match edit.action {
                Action::Update(_) => {}
                Action::Remove => cells -= 1,
                Action::Insert(cell) if cell.external => return (Encoded::new(), 0),
                Action::Insert(cell) => {
                    let before = effect.is_idle.then(|| summary.clone());
                    let is_timely = self.notes.add_key(place.tree, &mut summary, cell.key, columns);
                    if let Some(before) = before.filter(|_| summary.has_ceiling())
                        && let Some(detail) = before.detail_for_late(cell.key, leaf, columns)
                    {
                        return afresh(detail);
                    }
                    is_any_timely |= is_timely;
                    cells += 1;
                }
            }
        }
        let (logged_room, logged_cells) = (summary.room, summary.cells);
        summary.set_size(effect.used_after, cells);
        let room = summary.room;
        // A key that came in time has changed the summary in any case.
        if !is_any_timely {
            let growth = effect.used_after.saturating_sub(leaf.used());
            summary.room = self.notes.prepaid.room_to_log(place.id, logged_room, room, growth);
            if summary.room == logged_room && !edits.is_empty() {
                summary.cells = summary.cells.min(logged_cells);
            }
        }
        (summary.encode(self.format), room - summary.room)
    }
}

/// Whether the leaf has taken a key that its summary could not prove new, and the summary in `revised`
/// would do no better with the next.
fn needs_filter(
    old: Option<Summary<'_>>,
    revised: &[u8],
    edits: &[Edit<'_>],
    columns: FirstColumn,
) -> Result<bool> {
    let is_unproven = |edit: &Edit<'_>| match edit.action {
        Action::Insert(cell) => !old.as_ref().is_some_and(|it| it.proves_absent(cell.key, columns)),
        Action::Update(_) | Action::Remove => false,
    };
    let old_detail = old.as_ref().map_or(Detail::RoomOnly, Summary::detail);
    Ok(edits.iter().any(is_unproven)
        && Summary::decode(revised)?.is_some_and(|new| new.detail() <= old_detail))
}
