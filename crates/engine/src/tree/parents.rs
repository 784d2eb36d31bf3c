//! The pages above those that a batch changes: finding a leaf's cell in its parent, and carrying splits,
//! moves and new summaries up the tree, a level at a time.

use ledgerline_log::page::Cell;
use ledgerline_log::{Page, PageId};

use super::merge::{Merger, Open, TreePage, read_pinned};
use super::path::{Fences, Path};
use super::plan::{Action, Edit};
use super::split::Child;
use super::{AsRow, CHILD_ID_BYTES, ChildValue, Plan, Row, TreeId, child, inner_cell, route};
use crate::{Error, Key, Result};

/// The changes that one worker asks of the level above, in order of tree and key.
#[derive(Default)]
pub(crate) struct Lifts(pub(super) Vec<Lift>);

impl Lifts {
    pub fn len(&self) -> usize {
        self.0.len()
    }
}

/// What a page's change asks of its parent.
#[derive(Clone)]
pub(super) struct Lift {
    pub tree: TreeId,
    /// A key that leads to the page.
    pub key: Key,
    /// The parent and the page's slot in it, if they are known already.
    pub found: Option<(PageId, u16)>,
    pub fate: Fate,
    pub new_siblings: Vec<Child>,
}

/// What happens to a page's cell in its parent.
#[derive(Clone)]
pub(super) enum Fate {
    Becomes(ChildValue),
    Gone,
}

/// What a parent does for a child that gives way to new pages.
pub(super) fn replace_with(mut pages: Vec<Child>) -> (Fate, Vec<Child>) {
    let fate = if pages.is_empty() { Fate::Gone } else { Fate::Becomes(pages.remove(0).1) };
    (fate, pages)
}

/// Whether two values of an inner cell lead to the same child, and both have a summary of it.
#[inline]
fn only_revises_summary(old: &[u8], new: &[u8]) -> bool {
    old.len().min(new.len()) > CHILD_ID_BYTES && old[..CHILD_ID_BYTES] == new[..CHILD_ID_BYTES]
}

/// A leaf's cell in its parent.
pub(super) struct Edge {
    pub parent: TreePage,
    pub slot: u16,
    pub value: ChildValue,
}

impl Merger<'_> {
    /// Returns the lowest key that the parent of `key`'s leaf is responsible for, and the lowest beyond it.
    /// `None` is the end of the tree, and a tree without parents has no other bounds.
    pub async fn bounds_of_parent(&mut self, tree: TreeId, key: &[u8]) -> Result<[Option<Key>; 2]> {
        let parent = self.parent_for(tree, key).await?;
        let Fences { low, high } = parent.map(|path| path.fences.clone()).unwrap_or_default();
        Ok([low, high])
    }

    /// Adds to `plan` what the workers' lifts do to the pages above the parents of leaves.
    pub async fn merge_upper_levels(mut self, plan: Plan, workers: &[&Lifts]) -> Result<Plan> {
        self.plan = plan;
        self.lifts = workers.iter().flat_map(|lifts| &lifts.0).cloned().collect();
        let mut level = 1;
        while !self.lifts.is_empty() {
            level += 1;
            self.merge_parents(level).await?;
        }
        self.give_back_freed().await;
        Ok(self.plan)
    }

    /// Applies the lifts to the pages of `level`, whose own changes make the next level's lifts.
    pub(super) async fn merge_parents(&mut self, level: u8) -> Result<()> {
        let lifts = std::mem::take(&mut self.lifts);
        let mut edits = Vec::new();
        let mut open = None;
        let mut last: Option<Path> = None;
        for lift in &lifts {
            // Find the lift's parent. On coming to another, plan the one before.
            let id = match (lift.found, &last) {
                (Some((id, _)), _) => id,
                (None, Some(known)) if known.leads_to(lift.tree, &lift.key) => known.place.id,
                (None, _) => last.insert(self.descend(lift.tree, &lift.key, level).await?).place.id,
            };
            let place = TreePage { tree: lift.tree, id };
            if let Some(previous) = open.take_if(|open: &mut Open<'_>| open.place != place) {
                self.plan_page(previous, &edits).await?;
                edits.clear();
            }
            open.get_or_insert(Open { place, key: &lift.key, is_checked: false });

            // Turn the lift into edits of the child's cell, and inserts for its new siblings.
            let first = edits.len();
            let edit_parent = |page: &Page| -> Result<bool> {
                place.check(page, level)?;
                let slot =
                    lift.found.map_or_else(|| route(page, &lift.key) as u16, |(_, slot)| slot);
                let old = page.cell(slot.into());
                let action = match &lift.fate {
                    Fate::Becomes(value) => {
                        Action::Update(&value[..inner_cell(old.key, value).value.len()])
                    }
                    Fate::Gone => Action::Remove,
                };
                edits.push(Edit { slot, action });
                for (key, value) in &lift.new_siblings {
                    edits.push(Edit {
                        slot: slot + 1,
                        action: Action::Insert(inner_cell(key, value)),
                    });
                }
                Ok(matches!(action, Action::Update(new) if only_revises_summary(old.value, new)))
            };
            let is_revision = read_pinned(self.cache, id, edit_parent).await??;
            // Keep track of which leaves have summaries.
            for edit in edits[first + usize::from(is_revision)..].iter().filter(|_| level == 1) {
                if let Action::Update(value) | Action::Insert(Cell { value, .. }) = edit.action {
                    self.notes.note_child(value);
                }
            }
        }
        match open {
            Some(last) => self.plan_page(last, &edits).await,
            None => Ok(()),
        }
    }

    /// Finds the page just above the leaf for `key`. Returns `None` if the tree has only its root,
    /// or has been freed.
    #[inline]
    pub(super) async fn parent_for(&mut self, tree: TreeId, key: &[u8]) -> Result<Option<&Path>> {
        if !self.last_parent.as_ref().is_some_and(|last| last.leads_to(tree, key)) {
            self.last_parent = match self.descend(tree, key, 1).await {
                Err(Error::ConcurrentUpdate) => None,
                path => Some(path?),
            };
        }
        Ok(self.last_parent.as_ref().filter(|path| path.level == Some(1)))
    }

    /// Pins the parents of the rows' leaves, and sends for those that are not cached. Met one by one,
    /// each would cost a round trip, during which the cache would lose more of the others.
    pub(super) async fn send_for_parents(&mut self, rows: &[impl AsRow]) -> Result<()> {
        let cache = self.cache;
        for row in rows {
            let Row { tree, key, .. } = row.as_row();
            if let Some(parent) = self.parent_for(tree, key).await? {
                cache.prefetch_for_applier(parent.place.id);
            }
        }
        Ok(())
    }

    /// Finds the cell that leads to a leaf other than the root.
    pub(super) async fn edge_to(&mut self, leaf: TreePage, key: &[u8]) -> Result<Edge> {
        let parent = self.parent_for(leaf.tree, key).await?.ok_or(super::BAD_TREE)?.place;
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

    pub(super) fn set_edge(&mut self, key: &[u8], Edge { parent, slot, value }: Edge) {
        let key = Key::from_slice(key);
        let fate = Fate::Becomes(value);
        let found = Some((parent.id, slot));
        self.lifts.push(Lift { tree: parent.tree, key, found, fate, new_siblings: Vec::new() });
    }
}
