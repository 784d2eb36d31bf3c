//! Merging a batch's sorted rows into the trees: first all the leaves, then their parents, and so on
//! up. Only old pages are read and each is planned once, so a page gets one record.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_log::page::{Cell, compare_keys};
use ledgerline_log::{Lsn, Page, PageId};
use tokio::sync::Mutex;

use super::look_ahead::{LookAhead, Target};
use super::parents::{Fate, Lift, Lifts, replace_with};
use super::path::Path;
use super::plan::{
    BAD_EDIT, Edit, Spot, changes_keys, check_edits, push_edits, used_after, write_in_place,
};
use super::presplit::FullLeaf;
use super::split::is_small_change_to_root;
use super::staging::Prepared;
use super::summary::SummaryFormat;
use super::upkeep::Effect;
use super::{
    Anchored, Candidate, Extent, External, Hint, LeafNotes, NO_TREE, Plan, Shares, Space, TreeId,
};
use crate::cache::{Cache, Frame};
use crate::{Error, Key, Result};

/// The final value of one key in a batch.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub hint: Hint,
}

pub(crate) trait AsRow: Copy {
    fn as_row(&self) -> Row<'_>;
    /// Where its value lies, if that was logged ahead.
    fn logged_value(&self) -> Option<External> {
        None
    }
    /// Prefetches the memory that `as_row` needs.
    fn prefetch(&self);
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct TreePage {
    pub tree: TreeId,
    pub id: PageId,
}

impl TreePage {
    /// Checks the page that a descent to `level` ended at.
    #[inline]
    pub fn check(self, page: &Page, level: u8) -> Result<()> {
        self.tree.check(page, (self.id != self.tree.root()).then_some(level + 1))
    }
}

/// The page whose edits are being collected.
#[derive(Clone, Copy)]
pub(super) struct Open<'k> {
    pub place: TreePage,
    /// A key that leads to the page.
    pub key: &'k [u8],
    /// Whether some row's writer asked if its key was there.
    pub is_checked: bool,
}

/// What one worker merges in one round.
pub(crate) struct Work<'a, R> {
    /// The rows, in order of tree and key. No key comes twice.
    pub rows: Vec<R>,
    /// The prebuilt runs to link, in order of tree and key like the rows.
    pub prebuilt_runs: Vec<Anchored<'a>>,
    /// Staged leaves that are unchanged, and to which none of `rows` goes.
    pub staged: Vec<Candidate<'a>>,
    /// The other staged leaves, whose rows are among `rows`.
    pub discarded: Vec<Candidate<'a>>,
    /// Values that were logged ahead, and that a later commit of the round has replaced.
    pub superseded: Vec<Extent>,
    /// Leaves that earlier rounds found nearly full, in trees that `rows` go to.
    pub full_leaves: Vec<FullLeaf>,
    /// Whether any value may need to be external.
    pub large_values: bool,
    /// Whether any row's transaction may have left its leaf unread.
    pub has_blind_hints: bool,
}

impl<R> Default for Work<'_, R> {
    fn default() -> Self {
        let (rows, prebuilt_runs, staged, discarded, superseded, full_leaves) = Default::default();
        let (large_values, has_blind_hints) = (false, false);
        Self {
            rows,
            prebuilt_runs,
            staged,
            discarded,
            superseded,
            full_leaves,
            large_values,
            has_blind_hints,
        }
    }
}

pub(crate) struct Merger<'a> {
    pub(super) cache: &'a Arc<Cache>,
    pub(super) space: &'a Mutex<Space>,
    pub(super) notes: &'a LeafNotes,
    pub(super) format: SummaryFormat,
    /// The batch before this one.
    pub(super) last_batch: Lsn,
    shares: Shares,
    pub(super) plan: Plan,
    pub(super) blind_rows: u64,
    /// The prebuilt runs that go into the leaf being planned.
    pub(super) prebuilt_runs: VecDeque<Anchored<'a>>,
    pub(super) freed: Vec<Extent>,
    pub(super) lifts: Vec<Lift>,
    /// The leaf that the last descent found.
    last_leaf: Option<Path>,
    /// The last parent of leaves that was looked for.
    pub(super) last_parent: Option<Path>,
    /// The last tree that was found not to have been freed.
    pub(super) live_tree: Option<TreeId>,
}

/// Reads a page for the applier, which cannot go on without it.
#[inline]
pub(crate) async fn read_pinned<R>(
    cache: &Arc<Cache>,
    id: PageId,
    mut read: impl FnMut(&Page) -> R,
) -> Result<R> {
    read_frame(cache, id, |frame| read(&frame.page)).await
}

#[inline]
async fn read_frame<R>(
    cache: &Arc<Cache>,
    id: PageId,
    mut read: impl FnMut(&Frame) -> R,
) -> Result<R> {
    loop {
        match cache.peek_and_pin(id, &mut read) {
            Some(answer) => return Ok(answer),
            None => Box::pin(cache.load_for_applier(id)).await?,
        }
    }
}

impl<'a> Merger<'a> {
    pub fn new(
        cache: &'a Arc<Cache>,
        space: &'a Mutex<Space>,
        notes: &'a LeafNotes,
        last_batch: Lsn,
        shares: Shares,
    ) -> Self {
        Self {
            cache,
            space,
            notes,
            format: cache.summary_format(),
            last_batch,
            shares,
            plan: Plan::default(),
            blind_rows: 0,
            prebuilt_runs: VecDeque::new(),
            freed: Vec::new(),
            lifts: Vec::new(),
            last_leaf: None,
            last_parent: None,
            live_tree: None,
        }
    }

    /// Whether the tree has no key from one end of the prebuilt run to the other, and one leaf is
    /// responsible for all of that.
    pub async fn is_gap(&self, Anchored { tree, ends, .. }: Anchored<'_>) -> Result<bool> {
        let Path { place, fences, .. } = match self.descend(tree, ends[0], 0).await {
            Err(Error::ConcurrentUpdate) => return Ok(false),
            leaf => leaf?,
        };
        let spots =
            read_pinned(self.cache, place.id, |page| ends.map(|end| page.search(0, end))).await?;
        Ok(spots[0].is_err()
            && spots[0] == spots[1]
            && fences.high.is_none_or(|key| ends[1] < &key[..]))
    }

    /// Lists the leaves that `rows` go to, without reading them. `rows` are in order of tree and
    /// key.
    pub async fn leaves_of(&self, rows: impl Iterator<Item = Row<'_>>) -> Result<Vec<PageId>> {
        let mut leaves = Vec::new();
        let mut last: Option<Path> = None;
        for Row { tree, key, .. } in rows {
            if !last.as_ref().is_some_and(|last| last.leads_to(tree, key)) {
                match self.descend(tree, key, 0).await {
                    Ok(leaf) => leaves.push(last.insert(leaf).place.id),
                    Err(Error::ConcurrentUpdate) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(leaves)
    }

    pub async fn has_tree(&self, tree: TreeId) -> Result<bool> {
        read_pinned(self.cache, tree.root(), |root| tree.check(root, None).is_ok()).await
    }

    /// Plans the leaves and their parents. Returns what those parents ask of the pages above them too.
    pub async fn merge(mut self, work: Work<'a, impl AsRow>) -> Result<(Plan, Lifts)> {
        let Work {
            mut rows,
            prebuilt_runs,
            staged,
            discarded,
            superseded,
            full_leaves,
            large_values,
            has_blind_hints,
        } = work;
        let all_rows = rows.len();
        self.freed.extend(superseded);
        if self.cache.lacks_inner_pages() {
            Box::pin(self.send_for_parents(&rows)).await?;
        }
        // Log first the rows that need no leaf (R14).
        self.plan.changes.reserve(rows.len());
        if has_blind_hints || !self.cache.has_room() || self.cache.turnover() > 0 {
            self.log_blind(&mut rows).await?;
            self.cache.counters.blind_writes.inc_by(self.blind_rows);
        }
        // Give each large value pages of its own.
        let mut references = Vec::new();
        for row in if large_values { &rows[..] } else { &[] } {
            let (logged, row) = (row.logged_value(), row.as_row());
            if let Some(external) = logged {
                references.push(external.encode());
            } else if let Some(value) = row.value.filter(|it| External::is_needed(row.key, it)) {
                let pages = External::pages_for(value.len());
                let external = External::new(self.allocate(pages).await?, value);
                (0..pages).for_each(|page| external.write_page(page, value, &mut self.plan.fresh));
                references.push(external.encode());
            }
        }
        // Plan the leaves, and then their parents.
        self.merge_leaves(&rows, &prebuilt_runs, &references).await?;
        for candidate in staged {
            self.link_staged(candidate);
        }
        if !full_leaves.is_empty() {
            Box::pin(self.split_ahead(full_leaves, all_rows)).await?;
        }
        // Blind, merged and staged leaves are each in order already, which the sort makes use of.
        self.lifts.sort_by(|a, b| a.tree.cmp(&b.tree).then_with(|| compare_keys(&a.key, &b.key)));
        for Candidate { staged, leaf, .. } in discarded {
            self.freed.extend(staged.new_pages(leaf).into_iter().map(Extent::single));
        }
        self.merge_parents(1).await?;
        self.give_back_freed().await;
        // The pages of prebuilt runs now count as used in the log, and get this batch's LSN.
        for anchored in prebuilt_runs {
            self.space.lock().await.claim(&anchored.prebuilt_run.pages).await?;
            anchored
                .prebuilt_run
                .pages
                .0
                .lock()
                .iter()
                .for_each(|&page| self.plan.unheld.stamp(page));
        }
        Ok((self.plan, Lifts(self.lifts)))
    }

    pub(super) async fn give_back_freed(&mut self) {
        if !self.freed.is_empty() {
            let mut space = self.space.lock().await;
            self.freed.drain(..).for_each(|extent| space.free(extent));
        }
    }

    /// Puts what a transaction has prepared for a leaf into the batch.
    fn link_staged(&mut self, Candidate { staged, leaf, key }: Candidate<'_>) {
        self.freed.extend(staged.dropped_values(leaf));
        let (fate, new_siblings) = match staged.prepared(leaf) {
            Prepared::Record(change, value) => {
                self.plan.unheld.push(leaf.id, change);
                let Some(value) = value else { return };
                (Fate::Becomes(value), Vec::new())
            }
            Prepared::Replacement(pages) => {
                for page in staged.new_pages(leaf) {
                    self.plan.unheld.stamp(page);
                }
                self.plan.unheld.disown(leaf.id);
                self.freed.push(Extent::single(leaf.id));
                replace_with(pages)
            }
        };
        let key = Key::from_slice(key);
        self.lifts.push(Lift { tree: leaf.tree, key, found: None, fate, new_siblings });
    }

    /// Whether the worker may log more changes to existing pages.
    #[inline]
    pub(super) fn has_room_in_batch(&self) -> bool {
        self.plan.changes.bytes() + self.plan.unheld.bytes() < self.shares.changes_of_worker()
    }

    pub(super) async fn allocate(&self, pages: u32) -> Result<PageId> {
        self.space.lock().await.allocate(pages).await
    }

    /// Turns the sorted rows into edits, and plans each leaf once all of its edits are known.
    /// `references` has one entry for each large value, in order.
    async fn merge_leaves(
        &mut self,
        rows: &[impl AsRow],
        mut prebuilt_runs: &[Anchored<'a>],
        references: &[[u8; 8]],
    ) -> Result<()> {
        let mut references = references.iter();
        let mut edits = Vec::new();
        let mut open = None;
        let mut last_spot = None;
        let mut prefetched = false;
        let mut look_ahead = LookAhead::new(Target::Leaves);
        for (index, row) in rows.iter().enumerate() {
            if !look_ahead.reach(self.cache, rows, index)
                && !std::mem::replace(&mut prefetched, true)
            {
                // Leaves that were evicted since the write come back side by side.
                let leaves = rows[index..].iter().filter_map(|row| row.as_row().hint.leaf());
                leaves.for_each(|leaf| self.cache.prefetch_for_applier(leaf));
            }
            // Make the row's cell, and find its place.
            let row = row.as_row();
            let cell = row.value.map(|value| match External::is_needed(row.key, value) {
                false => Cell::new(row.key, value),
                true => {
                    let reference = references.next().expect("one for each large value");
                    Cell { key: row.key, value: reference, external: true }
                }
            });
            let Some((place, spot)) = self.locate(row, last_spot).await? else { continue };
            last_spot = Some((place.id, spot));
            // A row in another leaf means that the previous leaf's edits are complete.
            if let Some(previous) = open.take_if(|open: &mut Open<'_>| open.place != place) {
                self.plan_page(previous, &edits).await?;
                edits.clear();
            }
            open.get_or_insert(Open { place, key: row.key, is_checked: false }).is_checked |=
                row.hint.is_checked();
            // A prebuilt run is linked along with the leaf that gets its first end.
            if prebuilt_runs
                .first()
                .is_some_and(|next| next.tree == row.tree && next.ends[0] == row.key)
            {
                self.prebuilt_runs.extend(prebuilt_runs.split_off_first());
            }

            if let Some(external) = spot.external {
                self.freed.push(external.extent());
            }
            push_edits(&mut edits, spot, cell);
        }
        if let Some(last) = open {
            self.plan_page(last, &edits).await?;
        }
        assert!(
            prebuilt_runs.is_empty() && self.prebuilt_runs.is_empty(),
            "every prebuilt run is linked"
        );
        Ok(())
    }

    /// Finds a row's leaf and its spot there, or returns `None` if the tree has been freed.
    /// `last` is where the row before it went.
    #[inline]
    async fn locate(
        &mut self,
        row: Row<'_>,
        last: Option<(PageId, Spot)>,
    ) -> Result<Option<(TreePage, Spot)>> {
        let Row { tree, key, hint, .. } = row;
        // A leaf that has lost cells since the hint may no longer be responsible for the key.
        let follow_hint = |id, frame: &Frame| {
            (frame.reshaped <= hint.lsn()).then(|| spot_in(id, &frame.page, row, last))
        };
        let place = match self.last_leaf.as_ref().filter(|it| it.leads_to(tree, key)) {
            Some(path) => path.place,
            None => {
                if let Some(id) = hint.searched_leaf()
                    && hint.lsn() >= self.notes.relinks.last(tree)
                    && let Some(spot) =
                        read_frame(self.cache, id, |frame| follow_hint(id, frame)).await?
                {
                    return Ok(Some((TreePage { tree, id }, spot?)));
                }
                match self.descend(tree, key, 0).await {
                    Ok(leaf) => self.last_leaf.insert(leaf).place,
                    Err(Error::ConcurrentUpdate) => return Ok(None),
                    Err(error) => return Err(error),
                }
            }
        };
        let search = |page: &Page| {
            place.check(page, 0)?;
            spot_in(place.id, page, row, last)
        };
        Ok(Some((place, read_pinned(self.cache, place.id, search).await??)))
    }

    /// Plans what `edits` do to one page: a record that changes it in place if possible, and
    /// otherwise a restructuring.
    #[inline]
    pub(super) async fn plan_page(&mut self, open: Open<'_>, edits: &[Edit<'_>]) -> Result<()> {
        enum Next {
            Nothing,
            MaintainSummary(Effect),
            Restructure(Page, Effect),
        }
        let Open { place, key, is_checked } = open;
        let is_root = place.id == place.tree.root();
        let (has_prebuilt_runs, has_room) =
            (!self.prebuilt_runs.is_empty(), self.has_room_in_batch());
        let mut in_place = !has_prebuilt_runs && has_room;
        let cache = self.cache;
        let plan = |frame @ Frame { page, .. }: &Frame| -> Result<Next> {
            if edits.is_empty() {
                return Ok(Next::Nothing);
            }
            // Any page that is in the tree passes for its root here.
            place.tree.check(page, None).map_err(|_| BAD_EDIT)?;
            check_edits(page, edits)?;
            in_place |= !has_prebuilt_runs && is_root && is_small_change_to_root(page, edits);
            // Work out the edits' effect, and log them in place if the result fits and is not
            // empty.
            let has_parent_cell = page.level() == 0 && !is_root;
            let was_fetched = frame.was_fetched();
            let is_cold = has_parent_cell && (self.is_cold(place.id, page) || was_fetched);
            let effect = Effect {
                used_after: used_after(page, edits),
                changes_keys: changes_keys(edits),
                is_cold,
                is_idle: self.is_idle(page),
                was_fetched,
                will_be_evicted: is_cold && self.exceeds_cache(),
                is_checked,
            };
            if !in_place || !(1..=effect.most_bytes(page)).contains(&effect.used_after) {
                return Ok(Next::Restructure(page.clone(), effect));
            }
            self.plan.changes.change(place.id, |mut change| {
                if page.tree() == NO_TREE {
                    change.format(place.tree.0, 0);
                }
                write_in_place(page, edits, &mut change);
            });
            match has_parent_cell && self.must_visit_parent(place.id, page, effect) {
                true => Ok(Next::MaintainSummary(effect)),
                false => Ok(Next::Nothing),
            }
        };
        // Do what may need other pages, now that this one's latch is released.
        match read_frame(cache, place.id, plan).await?? {
            Next::Nothing => Ok(()),
            Next::MaintainSummary(effect) => {
                Box::pin(self.maintain_summary(place, key, edits, effect)).await
            }
            Next::Restructure(page, effect) => {
                Box::pin(self.restructure(open, &page, edits, effect, in_place)).await
            }
        }
    }
}

/// Finds the row's spot in the leaf that is responsible for it. If that has changed since the hint, the
/// spot is mostly near the hinted one, or near that of the `last` row if both go to one leaf.
#[inline]
fn spot_in(id: PageId, leaf: &Page, row: Row<'_>, last: Option<(PageId, Spot)>) -> Result<Spot> {
    let Row { key, hint, .. } = row;
    let is_hinted = hint.searched_leaf() == Some(id);
    if is_hinted && hint.lsn() == leaf.lsn() {
        return Spot::at(leaf, key, hint.place());
    }
    let (Ok(hinted) | Err(hinted)) = hint.place();
    let last = last.filter(|&(last_leaf, _)| last_leaf == id).map(|(_, spot)| spot.slot());
    match is_hinted.then_some(hinted).max(last) {
        Some(guess) => Spot::near(leaf, key, guess),
        None => Spot::search(leaf, key),
    }
}
