//! Merging a batch's sorted rows into the trees: first all the leaves, then their parents, and so on
//! up. Only old pages are read and each is planned once, so a page gets one record.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_log::page::{CAPACITY, Cell, compare_keys};
use ledgerline_log::port::MAX_BATCH_BYTES;
use ledgerline_log::{Page, PageId};
use tokio::sync::Mutex;

use super::plan::{Action, Edit, Edited, used_after, write_in_place};
use super::split::Child;
use super::staging::Prepared;
use super::{
    Anchored, Candidate, Extent, External, Hint, NO_TREE, Plan, Space, TreeId, child, route,
};
use crate::cache::{Cache, Frame};
use crate::{Error, Key, Result};

/// Past this many bytes of changes in place in one lane, pages are moved instead. New pages can go in earlier
/// batches, so the one that publishes a huge transaction stays within [`MAX_BATCH_BYTES`].
const MAX_CHANGE_BYTES: usize = MAX_BATCH_BYTES / 6;
/// How many rows early a leaf's memory is asked for.
const LOOK_AHEAD: usize = 6;

/// The final value of one key in a batch.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub hint: Hint,
}

pub(crate) trait AsRow {
    fn as_row(&self) -> Row<'_>;
    /// Asks for the memory that `as_row` needs.
    fn expect(&self);
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Place {
    pub tree: TreeId,
    pub id: PageId,
}

impl Place {
    /// Checks the page that a descent to `level` ended at.
    #[inline]
    fn check(self, page: &Page, level: u8) -> Result<()> {
        self.tree.check(page, (self.id != self.tree.root()).then_some(level + 1))
    }
}

/// What a page's change asks of its parent.
struct Lift {
    tree: TreeId,
    /// Leads to the page.
    key: Key,
    fate: Fate,
    new_siblings: Vec<Child>,
}

enum Fate {
    Stays,
    Moved([u8; 4]),
    Gone,
}

/// Where a row belongs.
#[derive(Clone, Copy)]
pub(super) struct Spot {
    slot: u16,
    present: bool,
    /// What the cell that is there refers to.
    pub external: Option<External>,
}

impl Spot {
    #[inline]
    pub fn search(page: &Page, key: &[u8]) -> Result<Self> {
        let found = page.search(0, key);
        Self::at(page, found.unwrap_or_else(|slot| slot), found.is_ok())
    }

    #[inline]
    fn at(page: &Page, slot: usize, present: bool) -> Result<Self> {
        let cell = present.then(|| page.cell(slot)).filter(|cell| cell.external);
        let external = cell.map(|cell| External::decode(cell.value)).transpose()?;
        Ok(Self { slot: slot as u16, present, external })
    }
}

/// Adds what leaves `cell` at the spot, or no cell at all.
#[inline]
pub(super) fn push_edits<'a>(edits: &mut Vec<Edit<'a>>, spot: Spot, cell: Option<Cell<'a>>) {
    let mut push = |action| edits.push(Edit { slot: spot.slot, action });
    match (cell, spot.present) {
        (None, false) => {}
        (None, true) => push(Action::Remove),
        (Some(cell), false) => push(Action::Insert(cell)),
        (Some(cell), true) if cell.external == spot.external.is_some() => {
            push(Action::Update(cell.value));
        }
        (Some(cell), true) => {
            push(Action::Insert(cell));
            push(Action::Remove);
        }
    }
}

/// What one lane merges in one round.
pub(crate) struct Work<'a, R> {
    /// In order of tree and key. No key comes twice.
    pub rows: Vec<R>,
    /// In the same order.
    pub grafts: Vec<Anchored<'a>>,
    /// Staged leaves that are unchanged, and to which none of `rows` goes.
    pub staged: Vec<Candidate<'a>>,
    /// The other staged leaves, whose rows are among `rows`.
    pub discarded: Vec<Candidate<'a>>,
    /// False if no value needs to be external.
    pub large_values: bool,
}

pub(crate) struct Merger<'a> {
    cache: &'a Arc<Cache>,
    pub(super) space: &'a Mutex<Space>,
    pub(super) plan: Plan,
    /// Those that go into the leaf being planned.
    pub(super) grafts: VecDeque<Anchored<'a>>,
    freed: Vec<Extent>,
    lifts: Vec<Lift>,
    /// The leaf that the last descent found, and the lowest key beyond it.
    last_leaf: Option<(Place, Option<Key>)>,
}

/// Whether `key` belongs to a page that an earlier descent for a lower key found.
#[inline]
fn still_leads_to((place, end): &(Place, Option<Key>), tree: TreeId, key: &[u8]) -> bool {
    place.tree == tree && end.as_ref().is_none_or(|end| compare_keys(key, end).is_lt())
}

/// Reads a page for the applier, which cannot go on without it.
#[inline]
pub(super) async fn read_pinned<R>(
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
    pub fn new(cache: &'a Arc<Cache>, space: &'a Mutex<Space>) -> Self {
        let (plan, grafts, freed, lifts) = Default::default();
        Self { cache, space, plan, grafts, freed, lifts, last_leaf: None }
    }

    /// Whether the tree has no key from one end of the graft's run to the other, and one leaf is
    /// responsible for all of that.
    pub async fn is_gap(&self, Anchored { tree, ends, .. }: Anchored<'_>) -> Result<bool> {
        let (place, beyond) = match self.descend(tree, ends[0], 0).await {
            Err(Error::ConcurrentUpdate) => return Ok(false),
            leaf => leaf?,
        };
        let spots =
            read_pinned(self.cache, place.id, |page| ends.map(|end| page.search(0, end))).await?;
        Ok(spots[0].is_err() && spots[0] == spots[1] && beyond.is_none_or(|key| ends[1] < &key[..]))
    }

    /// The leaves that `rows` go to, which are not read. `rows` are in order of tree and key.
    pub async fn leaves_of(&self, rows: impl Iterator<Item = Row<'_>>) -> Result<Vec<PageId>> {
        let (mut leaves, mut last) = (Vec::new(), None);
        for Row { tree, key, .. } in rows {
            if !last.as_ref().is_some_and(|last| still_leads_to(last, tree, key)) {
                match self.descend(tree, key, 0).await {
                    Ok(leaf) => leaves.push(last.insert(leaf).0.id),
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

    pub async fn merge(mut self, work: Work<'a, impl AsRow>) -> Result<Plan> {
        let Work { rows, grafts, staged, discarded, large_values } = work;
        let mut references = Vec::new();
        for row in if large_values { &rows[..] } else { &[] } {
            let row = row.as_row();
            if let Some(value) = row.value.filter(|value| External::is_needed(row.key, value)) {
                let first = self.allocate(External::pages_for(value.len())).await?;
                references.push(External::write(first, value, &mut self.plan.fresh).encode());
            }
        }
        self.merge_leaves(&rows, &grafts, &references).await?;
        if !staged.is_empty() {
            staged.into_iter().for_each(|candidate| self.link_staged(candidate));
            self.lifts.sort_by(|a, b| (a.tree, &a.key).cmp(&(b.tree, &b.key)));
        }
        for Candidate { staged, leaf, .. } in discarded {
            self.freed.extend(staged.new_pages(leaf).into_iter().map(Extent::single));
        }
        let mut level = 0;
        while !self.lifts.is_empty() {
            level += 1;
            self.merge_parents(level).await?;
        }
        let mut space = self.space.lock().await;
        self.freed.into_iter().for_each(|extent| space.free(extent));
        for anchored in grafts {
            space.claim(&anchored.graft.pages).await?;
            anchored.graft.pages.0.lock().iter().for_each(|&page| self.plan.unheld.stamp(page));
        }
        Ok(self.plan)
    }

    /// Puts what a transaction has prepared for a leaf into the batch.
    fn link_staged(&mut self, Candidate { staged, leaf, key }: Candidate<'_>) {
        match staged.prepared(leaf) {
            Prepared::Record(change) => self.plan.unheld.push(leaf.id, change),
            Prepared::Replacement(mut pages) => {
                staged.new_pages(leaf).into_iter().for_each(|page| self.plan.unheld.stamp(page));
                self.plan.unheld.disown(leaf.id);
                self.freed.push(Extent::single(leaf.id));
                let fate =
                    if pages.is_empty() { Fate::Gone } else { Fate::Moved(pages.remove(0).1) };
                self.lifts.push(Lift {
                    tree: leaf.tree,
                    key: Key::from_slice(key),
                    fate,
                    new_siblings: pages,
                });
            }
        }
    }

    pub(super) async fn allocate(&self, pages: u32) -> Result<PageId> {
        self.space.lock().await.allocate(pages).await
    }

    async fn merge_leaves(
        &mut self,
        rows: &[impl AsRow],
        mut grafts: &[Anchored<'a>],
        references: &[[u8; 8]],
    ) -> Result<()> {
        let mut references = references.iter();
        let (mut edits, mut open) = (Vec::new(), None);
        let mut prefetched = false;
        for (index, row) in rows.iter().enumerate() {
            if !self.look_ahead(rows, index) && !std::mem::replace(&mut prefetched, true) {
                // Leaves that were evicted since the write come back side by side.
                let leaves = rows[index..].iter().filter_map(|row| row.as_row().hint.leaf());
                leaves.for_each(|leaf| self.cache.prefetch_for_applier(leaf));
            }
            let row = row.as_row();
            let cell = row.value.map(|value| match External::is_needed(row.key, value) {
                false => Cell::new(row.key, value),
                true => {
                    let reference = references.next().expect("one for each large value");
                    Cell { key: row.key, value: reference, external: true }
                }
            });
            let Some((place, spot)) = self.locate(row).await? else { continue };
            if let Some((previous, key)) = open.take_if(|(previous, _)| *previous != place) {
                self.plan_page(previous, key, &edits).await?;
                edits.clear();
            }
            open.get_or_insert((place, row.key));
            if grafts.first().is_some_and(|next| next.tree == row.tree && next.ends[0] == row.key) {
                self.grafts.extend(grafts.split_off_first());
            }

            if let Some(external) = spot.external {
                self.freed.push(external.extent());
            }
            push_edits(&mut edits, spot, cell);
        }
        match open {
            Some((place, key)) => self.plan_page(place, key, &edits).await,
            None => Ok(()),
        }
    }

    /// Asks for the memory of the rows after `index`. False if a leaf is not cached.
    #[inline]
    fn look_ahead(&self, rows: &[impl AsRow], index: usize) -> bool {
        let hint = |distance: usize| rows.get(index + distance).map(|row| row.as_row().hint);
        if let Some(row) = rows.get(index + 3 * LOOK_AHEAD) {
            row.expect();
        }
        if let Some(leaf) = hint(2 * LOOK_AHEAD).and_then(Hint::leaf) {
            self.cache.expect(leaf);
        }
        let hint = hint(LOOK_AHEAD)
            .filter(|next| next.leaf() != hint(LOOK_AHEAD - 1).and_then(Hint::leaf));
        hint.and_then(|hint| Some(self.cache.glance(hint.leaf()?, |page| hint.expect_change(page))))
            != Some(false)
    }

    async fn merge_parents(&mut self, level: u8) -> Result<()> {
        let lifts = std::mem::take(&mut self.lifts);
        let (mut edits, mut open, mut last) = (Vec::new(), None, None);
        for lift in &lifts {
            let place = match last.as_ref().filter(|it| still_leads_to(it, lift.tree, &lift.key)) {
                Some(&(place, _)) => place,
                None => last.insert(self.descend(lift.tree, &lift.key, level).await?).0,
            };
            let search = |page: &Page| place.check(page, level).map(|()| route(page, &lift.key));
            let slot = read_pinned(self.cache, place.id, search).await?? as u16;
            if let Some((previous, key)) = open.take_if(|(previous, _)| *previous != place) {
                self.plan_page(previous, key, &edits).await?;
                edits.clear();
            }
            open.get_or_insert((place, &lift.key[..]));
            match &lift.fate {
                Fate::Stays => {}
                Fate::Moved(to) => edits.push(Edit { slot, action: Action::Update(to) }),
                Fate::Gone => edits.push(Edit { slot, action: Action::Remove }),
            }
            for (key, id) in &lift.new_siblings {
                edits.push(Edit { slot: slot + 1, action: Action::Insert(Cell::new(key, id)) });
            }
        }
        match open {
            Some((place, key)) => self.plan_page(place, key, &edits).await,
            None => Ok(()),
        }
    }

    /// `None` if the tree has been freed.
    #[inline]
    async fn locate(&mut self, row: Row<'_>) -> Result<Option<(Place, Spot)>> {
        let Row { tree, key, hint, .. } = row;
        let place = match self.last_leaf.as_ref().filter(|it| still_leads_to(it, tree, key)) {
            Some(&(place, _)) => place,
            None => {
                if let Some(id) = hint.leaf()
                    && let Some(spot) =
                        read_frame(self.cache, id, |frame| follow_hint(frame, row)).await?
                {
                    return Ok(Some((Place { tree, id }, spot?)));
                }
                match self.descend(tree, key, 0).await {
                    Ok(leaf) => self.last_leaf.insert(leaf).0,
                    Err(Error::ConcurrentUpdate) => return Ok(None),
                    Err(error) => return Err(error),
                }
            }
        };
        let search = |page: &Page| {
            place.check(page, 0)?;
            match hint.leaf() == Some(place.id) && hint.lsn == page.lsn() {
                true => Spot::at(page, hint.slot.into(), hint.present),
                false => Spot::search(page, key),
            }
        };
        Ok(Some((place, read_pinned(self.cache, place.id, search).await??)))
    }

    /// The page at `level` that leads to `key`, and the lowest key beyond it. Only the root and the
    /// pages above that one are read.
    async fn descend(&self, tree: TreeId, key: &[u8], level: u8) -> Result<(Place, Option<Key>)> {
        let (mut id, mut above, mut end) = (tree.root(), None, None);
        while above != Some(level + 1) {
            let step = |page: &Page| -> Result<_> {
                tree.check(page, above)?;
                if page.level() <= level {
                    return Ok(None);
                }
                let slot = route(page, key);
                if slot + 1 < page.len() {
                    end = Some(Key::from_slice(page.cell(slot + 1).key));
                }
                Ok(Some((child(page, slot)?, Some(page.level()))))
            };
            match read_pinned(self.cache, id, step).await?? {
                Some(next) => (id, above) = next,
                None => break,
            }
        }
        Ok((Place { tree, id }, end))
    }

    /// `key` leads to the page.
    #[inline]
    async fn plan_page(&mut self, place: Place, key: &[u8], edits: &[Edit<'_>]) -> Result<()> {
        let in_place = self.grafts.is_empty()
            && (place.id == place.tree.root() || self.plan.changes.bytes() < MAX_CHANGE_BYTES);
        let plan = |page: &Page| {
            if !edits.is_empty() {
                if !in_place || !(1..=CAPACITY).contains(&used_after(page, edits)) {
                    return Some(page.clone());
                }
                self.plan.changes.change(place.id, |mut change| {
                    if page.tree() == NO_TREE {
                        change.format(place.tree.0, 0);
                    }
                    write_in_place(page, edits, &mut change);
                });
            }
            None
        };
        match read_pinned(self.cache, place.id, plan).await? {
            None => Ok(()),
            Some(page) => Box::pin(self.restructure(place, key, &page, edits, in_place)).await,
        }
    }

    async fn restructure(
        &mut self,
        place: Place,
        key: &[u8],
        page: &Page,
        edits: &[Edit<'_>],
        in_place: bool,
    ) -> Result<()> {
        let Place { tree, id } = place;
        let emptied = used_after(page, edits) == 0;
        let (fate, new_siblings) = if id == tree.root() {
            match emptied {
                true => self.plan.changes.format(id, tree.0, 0, &[]),
                false => self.grow(tree, page, edits).await?,
            }
            return Ok(());
        } else if in_place && !emptied {
            (Fate::Stays, self.split(place, page, edits).await?)
        } else {
            self.plan.changes.disown(id);
            self.freed.push(Extent::single(id));
            let mut pages = self.pack(tree, page.level(), None, Edited::new(page, edits)).await?;
            (if emptied { Fate::Gone } else { Fate::Moved(pages.remove(0).1) }, pages)
        };
        self.lifts.push(Lift { tree, key: Key::from_slice(key), fate, new_siblings });
        Ok(())
    }
}

/// The row's spot, unless the leaf may have stopped being responsible for the key.
#[inline]
fn follow_hint(frame: &Frame, Row { key, hint, .. }: Row<'_>) -> Option<Result<Spot>> {
    match frame.page.lsn() == hint.lsn {
        true => Some(Spot::at(&frame.page, hint.slot.into(), hint.present)),
        false => (frame.reshaped <= hint.lsn).then(|| Spot::search(&frame.page, key)),
    }
}
