//! Finding several keys side by side, before they are needed.
//!
//! One descent is a chain of waits: for memory at each step, and for storage if its leaf is not
//! cached. Descents that move in step share those waits. What they learn is only a hint.

use std::ops::Range;

use ledgerline_log::page::Search;
use ledgerline_log::{Lsn, Page, PageId};
use smallvec::SmallVec;

use super::lookup::{Found, Need};
use super::summary::Summary;
use super::{HEADROOM, Hint, MAX_KEY_BYTES, TreeId, child};
use crate::Blob;
use crate::cache::{Base, Latched};

/// More descents than this would overrun the processor's queue of reads.
const MAX_KEYS: usize = 12;

/// Keys that a transaction will probably want soon. See [`crate::Transaction::expect`].
#[derive(Default)]
pub struct Foresight {
    bytes: SmallVec<[u8; 256]>,
    descents: SmallVec<[Descent; MAX_KEYS]>,
    /// The batch as of which they were made.
    as_of: Lsn,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Read,
    Insert,
    UncheckedWrite,
}

impl Purpose {
    #[inline]
    fn need(self) -> Need {
        if self == Self::UncheckedWrite { Need::Hint } else { Need::Value }
    }
}

struct Descent {
    tree: TreeId,
    key: Range<usize>,
    purpose: Purpose,
    /// `None` once it has ended, at a leaf or short of one.
    next: Option<PageId>,
    above: Option<u8>,
    /// The newest of the pages on its way.
    lsn: Lsn,
    hint: Hint,
}

/// A page that a descent is searching.
enum Held<'a> {
    Top(&'a Page),
    Cached(Latched<'a>),
}

impl Held<'_> {
    #[inline]
    fn page(&self) -> &Page {
        match self {
            Held::Top(page) => page,
            Held::Cached(frame) => &frame.page,
        }
    }
}

impl Foresight {
    /// Ignores a key that is already there, or for which there is no room.
    pub fn add(&mut self, tree: TreeId, key: &[u8]) {
        self.add_for(Purpose::Read, tree, key);
    }

    /// The same, for a key that will be given to [`crate::Transaction::insert`].
    pub fn add_new(&mut self, tree: TreeId, key: &[u8]) {
        self.add_for(Purpose::Insert, tree, key);
    }

    /// The same, for a key that will be written by [`crate::Transaction::write_unlocked`].
    pub fn add_unchecked(&mut self, tree: TreeId, key: &[u8]) {
        self.add_for(Purpose::UncheckedWrite, tree, key);
    }

    fn add_for(&mut self, purpose: Purpose, tree: TreeId, key: &[u8]) {
        if self.is_full() || key.len() > MAX_KEY_BYTES || self.descent(tree, key).is_some() {
            return;
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        let (key, next, hint) = (start..self.bytes.len(), Some(tree.root()), Hint::default());
        self.descents.push(Descent { tree, key, purpose, next, above: None, lsn: Lsn::ZERO, hint });
    }

    pub fn len(&self) -> usize {
        self.descents.len()
    }

    pub fn is_empty(&self) -> bool {
        self.descents.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.len() == MAX_KEYS
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = (TreeId, &[u8])> {
        self.descents.iter().map(|descent| (descent.tree, &self.bytes[descent.key.clone()]))
    }

    #[inline]
    fn descent(&self, tree: TreeId, key: &[u8]) -> Option<&Descent> {
        self.descents.iter().find(|it| it.tree == tree && self.bytes[it.key.clone()] == *key)
    }

    /// Takes each key to its leaf, or to a page that is not cached, which it then sends for.
    pub(crate) fn descend(&mut self, base: &Base) {
        self.as_of = base.lsn();
        let mut absent = SmallVec::<[PageId; MAX_KEYS]>::new();
        while self.descents.iter().any(|descent| descent.next.is_some()) {
            self.descend_one_level(base, &mut absent);
        }
        absent.into_iter().for_each(|page| base.cache.prefetch(page));
    }

    /// Holds several latches, and so waits for none.
    fn descend_one_level(&mut self, base: &Base, absent: &mut SmallVec<[PageId; MAX_KEYS]>) {
        let mut searches = SmallVec::<[_; MAX_KEYS]>::new();
        for descent in &mut self.descents {
            let Some(id) = descent.next.take() else { continue };
            match base.top(id).map(Held::Top).or_else(|| base.cache.try_latch(id).map(Held::Cached))
            {
                // A split or a removal is under way, as for `lookup_locked`.
                Some(Held::Cached(frame)) if frame.reshaped > base.lsn() => {}
                Some(held) => searches.push((descent, id, held, Search::default())),
                // Its summary will do, unless the leaf is nearly full.
                None if descent.hint.is_blind()
                    && descent.hint.allows(HEADROOM + descent.key.len(), 0) => {}
                // A newer page may lead to one that storage does not have yet.
                None => absent.extend((descent.lsn <= base.lsn()).then_some(id)),
            }
        }
        searches.iter().for_each(|(_, _, held, _)| held.page().expect_search());
        searches.retain(|(descent, id, held, search)| {
            let page = held.page();
            if let Held::Cached(frame) = &*held {
                frame.touch();
                base.offer_top(*id, page);
            }
            *search = Search::new(page, usize::from(page.level() > 0));
            search.expect(page);
            descent.tree.check(page, descent.above).is_ok()
        });
        while !searches.is_empty() {
            searches.retain(|(descent, id, held, search)| {
                let page = held.page();
                let key = &self.bytes[descent.key.clone()];
                match search.narrow(page, key) {
                    Some(place) => descent.pass(base, (*id, page), key, place),
                    None => {
                        search.expect(page);
                        return true;
                    }
                }
                false
            });
        }
    }

    /// What [`super::lookup_locked`] would find, if the key's descent reached a leaf that has lost
    /// no cell since. The key then still belongs there.
    #[inline]
    pub(crate) fn resume(
        &self,
        need: Need,
        base: &Base,
        tree: TreeId,
        key: &[u8],
    ) -> Option<Found> {
        let Descent { hint, lsn, purpose, .. } = *self.descent(tree, key)?;
        let leaf = hint.leaf()?;
        if hint.is_blind() {
            // A later batch may have inserted the key, and taken that commit out of the overlay.
            let holds = need == Need::Hint || need == purpose.need() && base.lsn() == self.as_of;
            return holds.then_some(Found { value: None, hint, lsn });
        }
        base.cache.peek(leaf, |frame| {
            let page = Some(&frame.page).filter(|_| frame.reshaped <= self.as_of)?;
            let place = if page.lsn() == hint.lsn { hint.place() } else { page.search(0, key) };
            let hint = Hint::new(leaf, page, place);
            let Ok(slot) = place else {
                return Some(Found { value: None, hint, lsn: lsn.max(page.lsn()) });
            };
            let cell = Some(page.cell(slot)).filter(|cell| !cell.external)?;
            Some(Found { value: Some(Blob::from_slice(cell.value)), hint, lsn: page.lsn() })
        })?
    }
}

impl Descent {
    #[inline]
    fn pass(
        &mut self,
        base: &Base,
        (id, page): (PageId, &Page),
        key: &[u8],
        place: Result<usize, usize>,
    ) {
        self.lsn = self.lsn.max(page.lsn());
        if page.level() == 0 {
            self.hint = Hint::new(id, page, place);
            return;
        }
        self.above = Some(page.level());
        let slot = place.unwrap_or_else(|after| after - 1);
        let Ok(next) = child(page, slot) else { return };
        base.cache.expect(next);
        self.next = Some(next);
        if page.level() > 1 {
            return;
        }
        match self.purpose.need().met_by_summary((page, slot), key, base.cache.first_column) {
            Ok(Some(hint)) => self.hint = hint,
            // An insert that repeats a recent one belongs to a client's retry, which most often stops at an
            // earlier statement. Its leaf would be read for nothing.
            Ok(None) if self.purpose == Purpose::Insert && was_added_lately(page, slot, key) => {
                self.next = None;
            }
            _ => {}
        }
    }
}

fn was_added_lately(parent: &Page, slot: usize, key: &[u8]) -> bool {
    matches!(Summary::decode(parent.cell(slot).value), Ok(Some(summary)) if summary.remembers(key))
}
