//! Finding one key.

use ledgerline_log::{Lsn, Page, PageId};

use super::summary::{FirstColumn, Summary};
use super::{External, Hint, TreeId, child, route};
use crate::cache::Base;
use crate::{Blob, Result};

#[derive(Default)]
pub(crate) struct Found {
    pub value: Option<Blob>,
    pub hint: Hint,
    /// The answer does not depend on any later batch.
    pub lsn: Lsn,
}

/// What a look-up must find out. Unless that is `Leaf`, it spares a leaf that is not cached if the
/// leaf's summary and filter will do (R14).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// The key's place in its leaf.
    Leaf,
    /// The key's value, or that it has none.
    Value,
    /// Only a hint for a write that does not depend on the old value.
    Hint,
}

/// What a leaf's summary does for a look-up. Each hint is for a blind write to the leaf.
pub(super) enum BySummary {
    /// The leaf must be read.
    Nothing,
    /// The summary shows how much room there is, but only the leaf's filter could show that the key
    /// is absent.
    Room(Hint),
    /// The summary meets the need.
    All(Hint),
}

impl Need {
    /// Consults the summary of the child in `slot` of a leaves' parent.
    #[inline]
    pub(super) fn consult_summary(
        self,
        place @ (_, parent, slot): (PageId, &Page, usize),
        key: &[u8],
        columns: FirstColumn,
    ) -> Result<BySummary> {
        let Some(summary) = Summary::decode(parent.cell(slot).value)? else {
            return Ok(BySummary::Nothing);
        };
        let hint = Hint::blind(child(parent, slot)?, &summary, place);
        Ok(match self {
            Self::Leaf => BySummary::Nothing,
            Self::Value if !summary.proves_absent(key, columns) => BySummary::Room(hint),
            Self::Value | Self::Hint => BySummary::All(hint),
        })
    }
}

/// A walk from the root to the leaf for a key.
struct Descent<'a> {
    tree: TreeId,
    key: &'a [u8],
    need: Need,
    columns: FirstColumn,
    next: PageId,
    above: Option<u8>,
    /// Whether `found.value` is only a reference.
    external: bool,
    /// What `found.hint` becomes if the filter of the leaf `next` shows that the key is absent.
    hint_if_absent: Option<Hint>,
    found: Found,
}

impl<'a> Descent<'a> {
    #[inline]
    fn new(base: &Base, tree: TreeId, key: &'a [u8], need: Need) -> Self {
        let columns = base.cache.first_column;
        let found = Found::default();
        Self {
            tree,
            key,
            need,
            columns,
            next: tree.root(),
            above: None,
            external: false,
            hint_if_absent: None,
            found,
        }
    }

    /// Whether a summary or a filter has answered for a leaf that is not at hand.
    #[inline]
    fn spare_leaf(&mut self, base: &Base) -> bool {
        if let Some(hint) = self.hint_if_absent
            && let Some(lsn) = base.cache.filter_proves_absent(self.next, self.key, base.lsn())
        {
            self.found.hint = hint;
            self.found.lsn = self.found.lsn.max(lsn);
            return true;
        }
        self.found.hint.is_blind() && !base.cache.peek_if_ready(self.next, |_| ())
    }

    /// Searches `page`, which is the page `next`, and moves down a level. Returns true if it was
    /// the leaf.
    #[inline]
    fn step(&mut self, page: &Page) -> Result<bool> {
        page.prefetch_search();
        self.tree.check(page, self.above)?;
        self.found.lsn = self.found.lsn.max(page.lsn());
        if page.level() > 0 {
            let slot = route(page, self.key);
            let id = std::mem::replace(&mut self.next, child(page, slot)?);
            if page.level() == 1 {
                match self.need.consult_summary((id, page, slot), self.key, self.columns)? {
                    BySummary::Nothing => {}
                    BySummary::Room(hint) => self.hint_if_absent = Some(hint),
                    BySummary::All(hint) => self.found.hint = hint,
                }
            }
            self.above = Some(page.level());
            return Ok(false);
        }
        let place = page.search(0, self.key);
        self.found.hint = Hint::new(self.next, page, place);
        if let Ok(slot) = place {
            let cell = page.cell(slot);
            self.found.value = Some(Blob::from_slice(cell.value));
            self.found.lsn = page.lsn();
            self.external = cell.external;
        }
        Ok(true)
    }
}

/// Finds a key's value as of `base`. A value that is too large for its leaf is read from its own
/// pages only if `whole` is set. Without that, the result shows only whether the key is there, and
/// the bytes of such a value mean nothing.
pub(crate) fn lookup(
    base: &Base,
    tree: TreeId,
    key: &[u8],
    whole: bool,
) -> impl Future<Output = Result<Found>> {
    lookup_for(Need::Value, base, tree, key, whole)
}

/// Descends to a key as [`lookup`] does, but finds out only what `need` asks for.
pub(crate) async fn lookup_for(
    need: Need,
    base: &Base,
    tree: TreeId,
    key: &[u8],
    whole: bool,
) -> Result<Found> {
    let mut descent = Descent::new(base, tree, key, need);
    while !descent.spare_leaf(base) && !base.read(descent.next, |page| descent.step(page)).await?? {
    }
    if let Some(value) = descent.found.value.as_mut().filter(|_| descent.external && whole) {
        *value = Box::pin(External::decode(value)?.read(base)).await?;
    }
    Ok(descent.found)
}

/// Does what [`lookup_for`] does, but gives `None` if the value is too large for its leaf.
pub(crate) async fn lookup_short(
    need: Need,
    base: &Base,
    tree: TreeId,
    key: &[u8],
) -> Result<Option<Found>> {
    let mut descent = Descent::new(base, tree, key, need);
    while !descent.spare_leaf(base) && !base.read(descent.next, |page| descent.step(page)).await?? {
    }
    Ok((!descent.external).then_some(descent.found))
}

/// Descends to the parent of a key's leaf. If the leaf has a summary that cannot tell whether the key is
/// there, this gives what a proof of the key's absence would have found.
pub(crate) async fn find_leaf_to_probe(
    base: &Base,
    tree: TreeId,
    key: &[u8],
) -> Result<Option<Found>> {
    let mut descent = Descent::new(base, tree, key, Need::Value);
    while descent.above != Some(1) {
        if base.read(descent.next, |page| descent.step(page)).await?? {
            return Ok(None);
        }
    }
    Ok(descent.hint_if_absent.map(|hint| Found { hint, ..descent.found }))
}

/// Returns the first page on the way to a key's leaf that is not cached, as far as cached pages tell.
pub(crate) fn first_uncached_page(base: &Base, tree: TreeId, key: &[u8]) -> Option<PageId> {
    let mut descent = Descent::new(base, tree, key, Need::Leaf);
    loop {
        let id = descent.next;
        let at_leaf = match base.top(id) {
            Some(page) => Some(descent.step(page)),
            None => base.cache.peek(id, |frame| descent.step(&frame.page)),
        };
        match at_leaf {
            Some(Ok(false)) => {}
            Some(Ok(true) | Err(_)) => return None,
            // A newer page may lead to one that storage does not have yet.
            None => return (descent.found.lsn <= base.lsn()).then_some(id),
        }
    }
}

/// Looks a key up in cached pages alone, and returns `None` if a full look-up is needed. It is a
/// shortcut for a key that nobody has written since `base`, or whose newest value is wanted. It
/// reads pages that are newer than `base` as they are, which spares undoing a busy page's changes.
///
/// That is safe while a batch is half applied, because it gives up at any page that has lost cells
/// or been formatted since `base`: those are the pages that a split or a removal involves.
#[inline]
pub(crate) fn lookup_locked(need: Need, base: &Base, tree: TreeId, key: &[u8]) -> Option<Found> {
    let mut descent = Descent::new(base, tree, key, need);
    loop {
        if descent.spare_leaf(base) {
            return Some(descent.found);
        }
        let id = descent.next;
        let at_leaf = match base.top(id) {
            Some(page) => descent.step(page).ok()?,
            None => base.cache.peek(id, |frame| {
                if frame.reshaped > base.lsn() {
                    return None;
                }
                let at_leaf = descent.step(&frame.page).ok();
                base.offer_top(id, &frame.page);
                at_leaf
            })??,
        };
        crate::usage::count_page_use();
        if at_leaf {
            return (!descent.external).then_some(descent.found);
        }
    }
}

/// A shortcut past [`lookup_locked`] for a key that is in the same leaf as an earlier one, most likely
/// in the next slot. `earlier` must come from a look-up in the same tree as of the same `base`. If the
/// leaf has not changed since, the descent to any of its keys would end there again.
#[inline]
pub(crate) fn lookup_near(earlier: Hint, base: &Base, key: &[u8]) -> Option<Found> {
    let (leaf, slot) = (earlier.searched_leaf()?, earlier.place().ok()?);
    base.cache.peek(leaf, |frame| {
        let page = &frame.page;
        if page.lsn() != earlier.lsn() {
            return None;
        }
        let is_next = slot + 1 < page.len() && page.cell(slot + 1).key == key;
        let slot = if is_next { slot + 1 } else { page.search(0, key).ok()? };
        let cell = Some(page.cell(slot)).filter(|cell| !cell.external)?;
        let value = Some(Blob::from_slice(cell.value));
        let hint = Hint::new(leaf, page, Ok(slot));
        Some(Found { value, hint, lsn: page.lsn() })
    })?
}
