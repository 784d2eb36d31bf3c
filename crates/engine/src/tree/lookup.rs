//! Finding one key.

use ledgerline_log::{Lsn, Page, PageId};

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

/// A walk from the root to the leaf for a key.
struct Descent<'a> {
    tree: TreeId,
    key: &'a [u8],
    next: PageId,
    above: Option<u8>,
    /// Whether `found.value` is only a reference.
    external: bool,
    found: Found,
}

impl<'a> Descent<'a> {
    #[inline]
    fn new(tree: TreeId, key: &'a [u8]) -> Self {
        Self { tree, key, next: tree.root(), above: None, external: false, found: Found::default() }
    }

    /// Takes in the page `next`. Says whether that was the leaf.
    #[inline]
    fn step(&mut self, page: &Page) -> Result<bool> {
        page.expect_search();
        self.tree.check(page, self.above)?;
        self.found.lsn = self.found.lsn.max(page.lsn());
        if page.level() > 0 {
            self.next = child(page, route(page, self.key))?;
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
pub(crate) async fn lookup(base: &Base, tree: TreeId, key: &[u8], whole: bool) -> Result<Found> {
    let mut descent = Descent::new(tree, key);
    while !base.read(descent.next, |page| descent.step(page)).await?? {}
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
pub(crate) fn lookup_locked(base: &Base, tree: TreeId, key: &[u8]) -> Option<Found> {
    let mut descent = Descent::new(tree, key);
    loop {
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
