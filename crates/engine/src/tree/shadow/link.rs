//! Putting the shadow leaves in the place of the old ones.
//!
//! Every other commit waits for the batch that does so. Behind the gate the trees stand still, so the
//! transaction first makes shadows of the leaves' parents too. The applier then has only to link
//! those, which are a few hundred times fewer, and logs nothing for any leaf (`relinks.rs`).
//!
//! Every way to a new leaf passes through a page that the linking batch stamps or formats. So a
//! reader that takes newer pages than its snapshot's, as `lookup_locked` does, never reaches one.

use std::iter::Peekable;
use std::sync::Arc;

use ledgerline_log::page::{CAPACITY, Cell};
use ledgerline_log::{PAGE_SIZE, Page, PageId};

use super::{NewLeaf, Replacement};
use crate::cache::Base;
use crate::commit::PageSupply;
use crate::tree::parents::{Lift, replace_with};
use crate::tree::path::{find_leaf, is_between};
use crate::tree::plan::BAD_EDIT;
use crate::tree::space::bitmap_bytes;
use crate::tree::split::{Child, FILL_BYTES, leave_no_only_child, separator};
use crate::tree::{
    BAD_TREE, ChildValue, Extent, Lifts, Merger, Plan, Records, Reservation, TreeId, child,
    child_value, inner_cell,
};
use crate::{Error, Key, Result};

/// What the linking batch logs for a parent that comes or goes, with the record's header.
const RECORD_BYTES: usize = 24;

type Replacements = Peekable<std::vec::IntoIter<Replacement>>;

/// All that a spilled commit has prepared. None of its trees has changed since.
pub(crate) struct Shadow {
    /// What linking does to each tree, in order of tree.
    trees: Vec<TreeLinks>,
    /// All the new pages.
    pages: Arc<Reservation>,
    /// The new pages that no replacement uses.
    unused: Vec<PageId>,
    pub replaced: Arc<Replaced>,
}

/// What a spilled commit takes out of the trees, with no record to say so.
#[derive(Default)]
pub(crate) struct Replaced {
    pub trees: Vec<TreeId>,
    pub leaves: Vec<Extent>,
}

/// What linking does to one tree.
struct TreeLinks {
    tree: TreeId,
    /// The records for the old parents other than the root, and for the new ones.
    records: Records,
    /// What those ask of the level above them.
    lifts: Vec<Lift>,
    /// The root's new children and their level, if it was a leaf or a parent of leaves.
    under_root: Option<(u8, Vec<Child>)>,
    /// The old leaves and parents, and the external values that the leaves lose.
    freed: Vec<Extent>,
    /// The new pages, which are freed instead if the tree has been.
    made: Vec<Extent>,
}

impl Shadow {
    /// Logs new parents for `replacements`, which must be in order of tree and key. Their trees must
    /// be behind the gate.
    pub(super) async fn new(
        replacements: Vec<Replacement>,
        mut supply: PageSupply,
    ) -> Result<Self> {
        let base = supply.steps.handle.newest_base()?;
        let (mut trees, mut replaced) = (Vec::new(), Replaced::default());
        let mut replacements = replacements.into_iter().peekable();
        supply.steps.keep_cached();
        while let Some(&Replacement { tree, .. }) = replacements.peek() {
            supply.steps.handle.notes.relinks.begin(tree);
            let (records, lifts, under_root, freed, made) = Default::default();
            let mut links = TreeLinks { tree, records, lifts, under_root, freed, made };
            while replacements.peek().is_some_and(|next| next.tree == tree) {
                supply.steps.client.pause().await?;
                links.replace_parent(&base, &mut replacements, &mut supply, &mut replaced).await?;
            }
            // The applier then looks each bitmap up once.
            links.freed.sort_unstable();
            replaced.trees.push(tree);
            trees.push(links);
        }
        supply.flush().await?;
        let shares = supply.steps.handle.shares();
        let (pages, unused) = supply.finish();
        let shadow = Self { trees, pages, unused, replaced: Arc::new(replaced) };
        shares.check_link(shadow.batch_bytes())?;
        Ok(shadow)
    }

    /// Bounds what linking logs. Each root, and each page above a parent, may be written whole.
    pub fn log_bytes(&self) -> usize {
        let pages: usize = self.trees.iter().map(|links| 1 + links.lifts.len()).sum();
        self.batch_bytes() + pages * PAGE_SIZE
    }

    /// Bounds the part of that which cannot go into earlier batches.
    fn batch_bytes(&self) -> usize {
        let freed = self.trees.iter().flat_map(|links| &links.freed).copied().flat_map(Extent::ids);
        let records: usize = self.trees.iter().map(|links| 1 + links.records.len()).sum();
        bitmap_bytes(freed.chain(self.pages.0.lock().iter().copied())) + records * RECORD_BYTES
    }
}

impl TreeLinks {
    /// Takes the next replacement, and all others that have the same parent.
    async fn replace_parent(
        &mut self,
        base: &Base,
        replacements: &mut Replacements,
        supply: &mut PageSupply,
        replaced: &mut Replaced,
    ) -> Result<()> {
        let tree = self.tree;
        let first = replacements.peek().expect("the caller has seen one");
        let key = first.first_key.clone();
        let parent = match find_leaf(base, tree, &key).await {
            Ok(path) if path.place.id == first.leaf => path.parent,
            Ok(_) => return Err(BAD_TREE.into()),
            // The tree has been freed, so the applier will only give the new pages back.
            Err(Error::ConcurrentUpdate) => {
                self.take_leaves(replacements.next().expect("as above"));
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        // List the parent's cells as they will be.
        let mut leaves = Vec::new();
        if let Some(parent) = parent {
            let page = base.read(parent, Page::clone).await?;
            for slot in 0..page.len() {
                let (cell, leaf) = (page.cell(slot), child(&page, slot)?);
                let Some(next) = replacements.next_if(|it| (it.tree, it.leaf) == (tree, leaf))
                else {
                    leaves.push((Key::from_slice(cell.key), ChildValue::from_slice(cell.value)));
                    continue;
                };
                let key_at = |slot| (1..page.len()).contains(&slot).then(|| page.cell(slot).key);
                check_order(&next.pages, [key_at(slot), key_at(slot + 1)])?;
                let mut new = self.take_leaves(next);
                if let Some((key, _)) = new.first_mut() {
                    *key = Key::from_slice(cell.key);
                }
                leaves.append(&mut new);
                self.freed.push(Extent::single(leaf));
                replaced.leaves.push(Extent::single(leaf));
            }
        } else {
            let only = replacements.next().expect("as above");
            check_order(&only.pages, [None, None])?;
            leaves = self.take_leaves(only);
        }
        // The root never moves, so the applier rewrites that. Any other parent gives way to new ones.
        let Some(parent) = parent.filter(|&parent| parent != tree.root()) else {
            self.under_root = Some(match bytes_in_parent(&leaves) <= CAPACITY {
                true => (0, leaves),
                false => (1, self.pack_parents(&leaves, supply).await?),
            });
            return Ok(());
        };
        let (fate, new_siblings) = replace_with(self.pack_parents(&leaves, supply).await?);
        self.lifts.push(Lift { tree, key, found: None, fate, new_siblings });
        self.records.disown(parent);
        self.freed.push(Extent::single(parent));
        Ok(())
    }

    /// Notes the pages that a replacement frees and makes, and returns its cells for the parent.
    fn take_leaves(&mut self, Replacement { pages, freed, .. }: Replacement) -> Vec<Child> {
        self.freed.extend(freed);
        for page in &pages {
            self.made.push(Extent::single(page.id));
            self.made.extend(&page.externals);
        }
        children(&pages)
    }

    /// Logs parents for `leaves`.
    async fn pack_parents(
        &mut self,
        leaves: &[Child],
        supply: &mut PageSupply,
    ) -> Result<Vec<Child>> {
        let cells: Vec<_> = leaves.iter().map(|(key, value)| inner_cell(key, value)).collect();
        let mut parents = Vec::new();
        for filling in divide_among_parents(&cells) {
            filling.iter().for_each(|cell| supply.steps.handle.notes.note_child(cell.value));
            let id = supply.take(1).await?;
            supply.records.format(id, self.tree.0, 1, filling);
            supply.log_if_full().await?;
            self.records.stamp(id);
            self.made.push(Extent::single(id));
            parents.push((Key::from_slice(filling[0].key), child_value(id, &[])));
        }
        Ok(parents)
    }
}

impl Merger<'_> {
    /// Adds the linking to `plan`. No other row of the round may go to the shadow's trees.
    pub async fn link_shadow(mut self, plan: Plan, shadow: Shadow) -> Result<Plan> {
        self.plan = plan;
        self.freed.extend(shadow.unused.into_iter().map(Extent::single));
        let mut lifts = Lifts::default();
        for links in shadow.trees {
            match self.has_tree(links.tree).await? {
                true => self.link(links, &mut lifts).await?,
                false => self.freed.extend(links.made),
            }
        }
        self.space.lock().await.claim(&shadow.pages).await?;
        let plan = std::mem::take(&mut self.plan);
        self.merge_upper_levels(plan, &[&lifts]).await
    }

    async fn link(&mut self, links: TreeLinks, all_lifts: &mut Lifts) -> Result<()> {
        let TreeLinks { tree, records, lifts, under_root, freed, .. } = links;
        self.freed.extend(freed);
        self.plan.unheld.append(records);
        all_lifts.0.extend(lifts);
        match under_root {
            Some((_, children)) if children.is_empty() => {
                self.plan.changes.format(tree.root(), tree.0, 0, &[])
            }
            Some((level, children)) => self.put_under_root(tree, level, children).await?,
            None => {}
        }
        Ok(())
    }
}

/// Makes one page of the cells if they fit, and otherwise several that are evenly full.
fn divide_among_parents<'a, 'c>(mut cells: &'a [Cell<'c>]) -> Vec<&'a [Cell<'c>]> {
    let total: usize = cells.iter().map(Cell::size).sum();
    let pages = if total <= CAPACITY { 1 } else { total.div_ceil(FILL_BYTES) };
    let mut parents = Vec::new();
    while !cells.is_empty() {
        let (mut count, mut bytes) = (0, 0);
        while bytes < total.div_ceil(pages)
            && let Some(cell) = cells.get(count).filter(|it| bytes + it.size() <= CAPACITY)
        {
            bytes += cell.size();
            count += 1;
        }
        parents.extend(cells.split_off(..leave_no_only_child(count, cells.len())));
    }
    parents
}

/// Checks that the leaves follow one another, within the bounds that their parent gives the old one.
/// The order within each was checked as it was logged.
fn check_order(pages: &[NewLeaf], [low, high]: [Option<&[u8]>; 2]) -> Result<()> {
    let is_within = |page: &NewLeaf| {
        is_between(low, &page.first_key, high) && is_between(low, &page.last_key, high)
    };
    let rises = pages.is_sorted_by(|left, right| left.last_key < right.first_key);
    if rises && pages.iter().all(is_within) { Ok(()) } else { Err(BAD_EDIT.into()) }
}

fn bytes_in_parent(children: &[Child]) -> usize {
    children.iter().map(|(key, value)| inner_cell(key, value).size()).sum()
}

fn children(pages: &[NewLeaf]) -> Vec<Child> {
    let child = |(at, page): (usize, &NewLeaf)| {
        let key = match at.checked_sub(1) {
            Some(before) => separator(&pages[before].last_key, &page.first_key),
            None => &page.first_key,
        };
        (Key::from_slice(key), child_value(page.id, &page.summary))
    };
    pages.iter().enumerate().map(child).collect()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::MAX_KEY_BYTES;

    #[test]
    fn each_new_parent_fits_a_page_and_has_two_children() {
        let (key, mut rng) = ([0; MAX_KEY_BYTES], StdRng::seed_from_u64(0));
        for _ in 0..10_000 {
            let count = rng.random_range(2..12);
            let mut length = || *[10, 1_400, MAX_KEY_BYTES].choose(&mut rng).unwrap();
            let cells: Vec<_> = (0..count).map(|_| inner_cell(&key[..length()], &[0; 4])).collect();
            let parents = divide_among_parents(&cells);
            assert_eq!(parents.iter().map(|parent| parent.len()).sum::<usize>(), count);
            for parent in parents {
                assert!(parent.len() >= 2);
                assert!(parent.iter().map(Cell::size).sum::<usize>() <= CAPACITY);
            }
        }
    }

    #[test]
    fn leaves_that_overlap_or_lie_outside_their_place_in_the_parent_are_refused() {
        let check = |leaves: &[&[u8; 2]]| {
            let leaf = |keys: &&[u8; 2]| NewLeaf {
                id: PageId(0),
                first_key: Key::from_slice(&keys[..1]),
                last_key: Key::from_slice(&keys[1..]),
                summary: Box::default(),
                externals: Box::default(),
                has_old_rows: false,
                serial: 0,
            };
            check_order(&Vec::from_iter(leaves.iter().map(leaf)), [Some(b"b"), Some(b"y")])
        };
        assert_eq!(check(&[b"bc", b"dx"]), Ok(()));
        for leaves in [[b"bd", b"dx"], [b"dx", b"bc"], [b"ac", b"dx"], [b"bc", b"dy"]] {
            assert_eq!(check(&leaves), Err(BAD_EDIT.into()));
        }
    }
}
