//! The pages above those that a batch changes: finding a leaf's cell in its parent, and carrying splits,
//! moves and new summaries up the tree, a level at a time.

use ledgerline_log::page::{Cell, compare_keys};
use ledgerline_log::{Page, PageId};

use super::merge::{Merger, Open, Place, read_pinned, still_leads_to};
use super::plan::{Action, Edit};
use super::split::Child;
use super::{ChildValue, Plan, TreeId, child, inner_cell, route};
use crate::{Error, Key, Result};

/// In order of tree and key.
#[derive(Default)]
pub(crate) struct Lifts(pub(super) Vec<Lift>);

/// What a page's change asks of its parent.
#[derive(Clone)]
pub(super) struct Lift {
    pub tree: TreeId,
    /// Leads to the page.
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
    pub(super) fn of_child<'p>(&'p self, page: &'p Page, slot: usize) -> [Option<&'p [u8]>; 2] {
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
pub(super) fn is_between(low: Option<&[u8]>, key: &[u8], high: Option<&[u8]>) -> bool {
    low.is_none_or(|low| compare_keys(low, key).is_le())
        && high.is_none_or(|high| compare_keys(key, high).is_lt())
}

/// A leaf's cell in its parent.
pub(super) struct Edge {
    pub parent: Place,
    pub slot: u16,
    pub value: ChildValue,
}

impl Merger<'_> {
    /// The lowest key that the parent of `key`'s leaf is responsible for. It is empty if that parent is
    /// the tree's first, or there is none.
    pub async fn start_of_parent(&mut self, tree: TreeId, key: &[u8]) -> Result<Key> {
        let found = self.parent_for(tree, key).await?.and(self.last_parent.as_ref());
        Ok(found.and_then(|(_, fences)| fences.low.clone()).unwrap_or_default())
    }

    /// Adds to `plan` what the lanes' lifts do to the pages above the parents of leaves.
    pub async fn merge_upper_levels(mut self, plan: Plan, lanes: &[&Lifts]) -> Result<Plan> {
        self.plan = plan;
        self.lifts = lanes.iter().flat_map(|lifts| &lifts.0).cloned().collect();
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
        let (mut edits, mut open, mut last) = (Vec::new(), None, None);
        for lift in &lifts {
            let id = match (lift.found, &last) {
                (Some((id, _)), _) => id,
                (None, Some(known)) if still_leads_to(known, lift.tree, &lift.key) => known.0.id,
                (None, _) => last.insert(self.descend(lift.tree, &lift.key, level).await?).0.id,
            };
            let place = Place { tree: lift.tree, id };
            if let Some(previous) = open.take_if(|open: &mut Open<'_>| open.place != place) {
                self.plan_page(previous, &edits).await?;
                edits.clear();
            }
            open.get_or_insert(Open { place, key: &lift.key, is_checked: false });

            let first = edits.len();
            let edit_parent = |page: &Page| -> Result<()> {
                place.check(page, level)?;
                let slot =
                    lift.found.map_or_else(|| route(page, &lift.key) as u16, |(_, slot)| slot);
                let action = match &lift.fate {
                    Fate::Becomes(value) => Action::Update(
                        &value[..inner_cell(page.cell(slot.into()).key, value).value.len()],
                    ),
                    Fate::Gone => Action::Remove,
                };
                edits.push(Edit { slot, action });
                for (key, value) in &lift.new_siblings {
                    edits.push(Edit {
                        slot: slot + 1,
                        action: Action::Insert(inner_cell(key, value)),
                    });
                }
                Ok(())
            };
            read_pinned(self.cache, id, edit_parent).await??;
            for edit in edits[first..].iter().filter(|_| level == 1) {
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

    /// The page just above the leaf for `key`, which is left in `last_parent` with its fences. `None`
    /// if the tree has only its root, or has been freed.
    #[inline]
    pub(super) async fn parent_for(&mut self, tree: TreeId, key: &[u8]) -> Result<Option<Place>> {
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

    pub(super) fn set_edge(&mut self, key: &[u8], Edge { parent, slot, value }: Edge) {
        let (key, fate) = (Key::from_slice(key), Fate::Becomes(value));
        let found = Some((parent.id, slot));
        self.lifts.push(Lift { tree: parent.tree, key, found, fate, new_siblings: Vec::new() });
    }
}
