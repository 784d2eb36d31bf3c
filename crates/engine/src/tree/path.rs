//! Going down a tree to the page for a key, while keeping track of the keys that the page is
//! responsible for. The applier reads the pages on the way as they are now, and a transaction reads
//! them as of a snapshot.

use ledgerline_log::page::compare_keys;
use ledgerline_log::{Page, PageId};

use super::merge::{Merger, TreePage, read_pinned};
use super::{TreeId, child, route};
use crate::cache::Base;
use crate::{Key, Result};

/// The keys that a page is responsible for. `None` is the end of the tree.
#[derive(Clone, Default)]
pub(super) struct Fences {
    pub low: Option<Key>,
    /// The lowest key beyond the page.
    pub high: Option<Key>,
}

/// How far a descent has come.
pub(super) struct Path {
    pub place: TreePage,
    /// The page's level. It is `None` only until the root has been read.
    pub level: Option<u8>,
    /// The page's parent, or `None` if it is the root.
    pub parent: Option<PageId>,
    pub fences: Fences,
}

impl Fences {
    /// Returns the fences of the child in `slot` of `page`, given that `self` are the page's own.
    #[inline]
    pub fn of_child<'p>(&'p self, page: &'p Page, slot: usize) -> [Option<&'p [u8]>; 2] {
        let key = |slot| Some(page.cell(slot).key);
        [
            if slot > 0 { key(slot) } else { self.low.as_deref() },
            if slot + 1 < page.len() { key(slot + 1) } else { self.high.as_deref() },
        ]
    }
}

#[inline]
pub(super) fn is_between(low: Option<&[u8]>, key: &[u8], high: Option<&[u8]>) -> bool {
    low.is_none_or(|low| compare_keys(low, key).is_le())
        && high.is_none_or(|high| compare_keys(key, high).is_lt())
}

impl Path {
    fn new(tree: TreeId) -> Self {
        let place = TreePage { tree, id: tree.root() };
        Self { place, level: None, parent: None, fences: Fences::default() }
    }

    /// Whether a descent for this other key would come to the same page.
    #[inline]
    pub fn leads_to(&self, tree: TreeId, key: &[u8]) -> bool {
        let Fences { low, high } = &self.fences;
        self.place.tree == tree && is_between(low.as_deref(), key, high.as_deref())
    }

    fn is_above(&self, level: u8) -> bool {
        self.level.is_none_or(|own| own > level)
    }

    /// Takes in `page`, which the path has come to, and goes on to its child if it is above `level`.
    fn step(&mut self, page: &Page, key: &[u8], level: u8) -> Result<()> {
        self.place.tree.check(page, self.level.map(|own| own + 1))?;
        self.level = Some(page.level());
        if self.is_above(level) {
            let slot = route(page, key);
            self.parent = Some(std::mem::replace(&mut self.place.id, child(page, slot)?));
            let [low, high] = self.fences.of_child(page, slot).map(|key| key.map(Key::from_slice));
            self.fences = Fences { low, high };
            self.level = Some(page.level() - 1);
        }
        Ok(())
    }
}

impl Merger<'_> {
    /// Finds the page at `level` that leads to `key`, or the root if the tree is lower than that.
    /// Only the root and the pages above that level are read.
    pub(super) async fn descend(&self, tree: TreeId, key: &[u8], level: u8) -> Result<Path> {
        let mut path = Path::new(tree);
        while path.is_above(level) {
            read_pinned(self.cache, path.place.id, |page| path.step(page, key, level)).await??;
        }
        Ok(path)
    }
}

/// Finds the leaf that `key` leads to as of `base`. The leaf is not read, unless it is the root.
pub(super) async fn find_leaf(base: &Base, tree: TreeId, key: &[u8]) -> Result<Path> {
    let mut path = Path::new(tree);
    while path.is_above(0) {
        base.read(path.place.id, |page| path.step(page, key, 0)).await??;
    }
    Ok(path)
}
