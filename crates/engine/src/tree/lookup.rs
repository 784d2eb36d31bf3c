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
/// leaf's summary will do (R14).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// The key's place in its leaf.
    Leaf,
    /// The key's value, or that it has none.
    Value,
    /// Only a hint for a write that does not depend on the old value.
    Hint,
}

impl Need {
    /// A hint for the child in `slot` of a leaves' parent, if its summary meets the need.
    #[inline]
    pub(super) fn met_by_summary(
        self,
        (parent, slot): (&Page, usize),
        key: &[u8],
        columns: FirstColumn,
    ) -> Result<Option<Hint>> {
        let Some(summary) = Summary::decode(parent.cell(slot).value)? else { return Ok(None) };
        let is_met = match self {
            Self::Leaf => false,
            Self::Value => summary.proves_absent(key, columns),
            Self::Hint => true,
        };
        Ok(if is_met { Some(Hint::blind(child(parent, slot)?, &summary)) } else { None })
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
    found: Found,
}

impl<'a> Descent<'a> {
    #[inline]
    fn new(base: &Base, tree: TreeId, key: &'a [u8], need: Need) -> Self {
        let (columns, found) = (base.cache.first_column, Found::default());
        Self { tree, key, need, columns, next: tree.root(), above: None, external: false, found }
    }

    /// Whether the parent has answered for a leaf that is not at hand.
    #[inline]
    fn can_spare_leaf(&self, base: &Base) -> bool {
        self.found.hint.is_blind() && !base.cache.glance(self.next, |_| ())
    }

    /// Takes in the page `next`. Says whether that was the leaf.
    #[inline]
    fn step(&mut self, page: &Page) -> Result<bool> {
        page.expect_search();
        self.tree.check(page, self.above)?;
        self.found.lsn = self.found.lsn.max(page.lsn());
        if page.level() > 0 {
            let slot = route(page, self.key);
            self.next = child(page, slot)?;
            if page.level() == 1
                && let Some(hint) =
                    self.need.met_by_summary((page, slot), self.key, self.columns)?
            {
                self.found.hint = hint;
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

/// The key as of `base`. Unless `whole`, an external value is not read, and its bytes mean nothing.
pub(crate) fn lookup(
    base: &Base,
    tree: TreeId,
    key: &[u8],
    whole: bool,
) -> impl Future<Output = Result<Found>> {
    lookup_for(Need::Value, base, tree, key, whole)
}

/// The same, for any need.
pub(crate) async fn lookup_for(
    need: Need,
    base: &Base,
    tree: TreeId,
    key: &[u8],
    whole: bool,
) -> Result<Found> {
    let mut descent = Descent::new(base, tree, key, need);
    while !descent.can_spare_leaf(base)
        && !base.read(descent.next, |page| descent.step(page)).await??
    {}
    if let Some(value) = descent.found.value.as_mut().filter(|_| descent.external && whole) {
        *value = Box::pin(External::decode(value)?.read(base)).await?;
    }
    Ok(descent.found)
}

/// A shortcut for a key that nobody has written since `base`, or whose newest value is wanted. It
/// reads pages that are newer than `base` as they are, which spares undoing a busy page's changes.
///
/// That is safe while a batch is half applied, because it gives up at any page that has lost cells
/// or been formatted since `base`: those are the pages that a split or a removal involves.
#[inline]
pub(crate) fn lookup_locked(need: Need, base: &Base, tree: TreeId, key: &[u8]) -> Option<Found> {
    let mut descent = Descent::new(base, tree, key, need);
    loop {
        if descent.can_spare_leaf(base) {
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
        if page.lsn() != earlier.lsn {
            return None;
        }
        let is_next = slot + 1 < page.len() && page.cell(slot + 1).key == key;
        let slot = if is_next { slot + 1 } else { page.search(0, key).ok()? };
        let cell = Some(page.cell(slot)).filter(|cell| !cell.external)?;
        let (value, hint) = (Some(Blob::from_slice(cell.value)), Hint::new(leaf, page, Ok(slot)));
        Some(Found { value, hint, lsn: page.lsn() })
    })?
}
