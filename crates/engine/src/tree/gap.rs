//! A range of keys that a tree is known to lack, which spares a load one search for each row.

use ledgerline_log::page::compare_keys;
use ledgerline_log::{Lsn, Page, PageId};

use super::{Hint, TreeId, child, route};
use crate::Key;
use crate::cache::Base;

/// A range of absent keys. As of one batch, the tree has no key in `start..end`, and all such keys
/// would go to one slot of one leaf.
pub(crate) struct Gap {
    tree: TreeId,
    as_of: Lsn,
    start: Key,
    /// The first key beyond the gap, or `None` at the tree's end.
    end: Option<Key>,
    pub hint: Hint,
    /// The keys' absence does not depend on any later batch.
    pub lsn: Lsn,
}

/// Where a descent goes from one page.
enum Step {
    Down(PageId, u8),
    Arrived,
}

impl Gap {
    /// Finds the gap that starts at `key`. Returns `None` if the tree has that key, or if
    /// [`super::lookup_locked`] would give up. As there, a page that is newer than `base` will do
    /// if it has lost no cell since.
    pub fn starting_at(base: &Base, tree: TreeId, key: &[u8]) -> Option<Self> {
        let as_of = base.lsn();
        let start = Key::from_slice(key);
        let mut gap = Self { tree, as_of, start, end: None, hint: Hint::default(), lsn: Lsn::ZERO };
        let mut id = tree.root();
        let mut above = None;
        loop {
            let step = match base.top(id) {
                Some(page) => gap.narrow(id, page, above)?,
                None => base.cache.peek(id, |frame| {
                    (frame.reshaped <= as_of).then(|| gap.narrow(id, &frame.page, above))?
                })??,
            };
            match step {
                Step::Down(child, level) => (id, above) = (child, Some(level)),
                Step::Arrived => return Some(gap),
            }
        }
    }

    /// Ends the gap at the page's first key after its start, if there is one.
    fn narrow(&mut self, id: PageId, page: &Page, above: Option<u8>) -> Option<Step> {
        self.tree.check(page, above).ok()?;
        self.lsn = self.lsn.max(page.lsn());
        let (step, next_slot) = if page.level() > 0 {
            let slot = route(page, &self.start);
            (Step::Down(child(page, slot).ok()?, page.level()), slot + 1)
        } else {
            let slot = page.search(0, &self.start).err()?;
            self.hint = Hint::new(id, page, Err(slot));
            (Step::Arrived, slot)
        };
        if next_slot < page.len() {
            let next = page.cell(next_slot).key;
            if self.end.as_ref().is_none_or(|end| next < &end[..]) {
                self.end = Some(Key::from_slice(next));
            }
        }
        Some(step)
    }

    #[inline]
    pub fn contains(&self, base: &Base, tree: TreeId, key: &[u8]) -> bool {
        (self.tree, self.as_of) == (tree, base.lsn())
            && compare_keys(key, &self.start).is_ge()
            && self.end.as_ref().is_none_or(|end| compare_keys(key, end).is_lt())
    }
}
