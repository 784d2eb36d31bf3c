//! Finding several keys side by side, before they are needed.
//!
//! One descent is a chain of waits: for memory at each step, and for storage if its leaf is not
//! cached. Descents that move in step share those waits. What they learn is only a hint.

mod group;

use std::ops::Range;

use ledgerline_log::page::{Bounds, Search};
use ledgerline_log::{Lsn, Page, PageId};
use smallvec::SmallVec;

use super::lookup::{BySummary, Found, Need};
use super::summary::Summary;
use super::{HEADROOM, Hint, MAX_KEY_BYTES, TreeId, child};
use crate::Blob;
use crate::cache::{Base, Latched};

pub(crate) use group::{Arrival, GroupDescents};

/// Bounds the keys that are prefetched together. More descents than this would overrun the
/// processor's queue of reads.
const MAX_KEYS: usize = 12;

/// Keys that a transaction will probably want soon. See [`crate::Transaction::prefetch_keys`].
#[derive(Default)]
pub struct KeyPrefetch {
    bytes: SmallVec<[u8; 256]>,
    descents: SmallVec<[Descent; MAX_KEYS]>,
    /// The batch as of which the descents were made.
    as_of: Lsn,
}

/// What a transaction will do with a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// It will read or lock the key's row.
    Read,
    /// It will give the key to [`crate::Transaction::insert`].
    Insert,
    /// It will give the key to [`crate::Transaction::write_unlocked`].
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
    /// The next page to search, or `None` once the descent has ended, at a leaf or short of one.
    next: Option<PageId>,
    above: Option<u8>,
    /// The keys around the next page, which guide its search.
    bounds: Bounds,
    /// The newest of the pages on its way.
    lsn: Lsn,
    hint: Hint,
    /// What `hint` becomes if the filter of the leaf shows that the key is absent.
    hint_if_absent: Option<Hint>,
    /// The page at which the descent has stopped, because it is not at hand.
    absent: Option<PageId>,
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

impl KeyPrefetch {
    /// Adds a key that will be read. A key that is already there, or for which there is no room, is
    /// ignored.
    pub fn add(&mut self, tree: TreeId, key: &[u8]) {
        self.add_for(Purpose::Read, tree, key);
    }

    /// Adds a key that will be given to [`crate::Transaction::insert`].
    pub fn add_new(&mut self, tree: TreeId, key: &[u8]) {
        self.add_for(Purpose::Insert, tree, key);
    }

    /// Adds a key that will be written by [`crate::Transaction::write_unlocked`].
    pub fn add_unchecked(&mut self, tree: TreeId, key: &[u8]) {
        self.add_for(Purpose::UncheckedWrite, tree, key);
    }

    pub fn add_for(&mut self, purpose: Purpose, tree: TreeId, key: &[u8]) {
        if self.is_full() || key.len() > MAX_KEY_BYTES || self.descent(tree, key).is_some() {
            return;
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.descents.push(Descent::new(tree, start..self.bytes.len(), purpose));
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

    /// Takes each key to its leaf, or to a page that is not cached, which it then sends for. A leaf that
    /// had better be probed is first offered to `probe`, which says whether that will do. Returns
    /// whether any key has to wait for storage.
    #[inline]
    pub(crate) fn descend(
        &mut self,
        base: &Base,
        mut probe: impl FnMut(TreeId, &[u8], &Found) -> bool,
    ) -> bool {
        self.as_of = base.lsn();
        while self.descents.iter().any(|descent| descent.next.is_some()) {
            self.descend_one_level(base);
        }
        let mut is_any_cold = false;
        for descent in &self.descents {
            let Some(page) = descent.absent else { continue };
            let key = &self.bytes[descent.key.clone()];
            let if_absent = descent.found_if_probed(base, key);
            is_any_cold |= if_absent.is_some_and(|found| probe(descent.tree, key, &found))
                || base.cache.prefetch(page);
        }
        is_any_cold
    }

    /// Takes every descent one level down. It holds several latches at once, and so waits for none.
    fn descend_one_level(&mut self, base: &Base) {
        // Latch each descent's next page, or note that it is not at hand.
        let mut searches = SmallVec::<[_; MAX_KEYS]>::new();
        for descent in &mut self.descents {
            let Some(id) = descent.next.take() else { continue };
            match base.top(id).map(Held::Top).or_else(|| base.cache.try_latch(id).map(Held::Cached))
            {
                // A split or a removal is under way, as for `lookup_locked`.
                Some(Held::Cached(frame)) if frame.reshaped > base.lsn() => {}
                Some(held) => searches.push((descent, id, held, Search::default())),
                None if descent.spare_leaf(base, id, &self.bytes[descent.key.clone()]) => {}
                None if descent.seems_to_repeat(base, id) => {}
                // A newer page may lead to one that storage does not have yet.
                None if descent.lsn > base.lsn() => {}
                None => descent.absent = Some(id),
            }
        }
        searches.iter().for_each(|(_, _, held, _)| held.page().prefetch_search());
        searches.retain(|(descent, id, held, search)| {
            let page = held.page();
            crate::usage::count_page_use();
            if let Held::Cached(frame) = &*held {
                frame.touch();
                base.offer_top(*id, page);
            }
            let key = &self.bytes[descent.key.clone()];
            *search = Search::within(page, usize::from(page.level() > 0), key, descent.bounds);
            search.prefetch(page);
            descent.tree.check(page, descent.above).is_ok()
        });
        // Advance the binary searches a step each in turn, so that their waits for memory overlap.
        while !searches.is_empty() {
            searches.retain(|(descent, id, held, search)| {
                let page = held.page();
                let key = &self.bytes[descent.key.clone()];
                match search.narrow(page, key) {
                    Some(place) => descent.pass(base, (*id, page), key, place),
                    None => {
                        search.prefetch(page);
                        return true;
                    }
                }
                false
            });
        }
    }

    /// Returns what [`super::lookup_locked`] would find, if the key's descent reached a leaf that
    /// has lost no cell since. The key then still belongs there, unless shadow leaves have been
    /// linked into the tree meanwhile. `relinked` is the last batch that may have done that.
    #[inline]
    pub(crate) fn resume(
        &self,
        need: Need,
        (base, relinked): (&Base, Lsn),
        tree: TreeId,
        key: &[u8],
    ) -> Option<Found> {
        let Descent { hint, lsn, purpose, .. } = *self.descent(tree, key)?;
        let leaf = hint.leaf().filter(|_| relinked <= self.as_of)?;
        if hint.is_blind() {
            // A later batch may have inserted the key, and taken that commit out of the overlay.
            let holds = need == Need::Hint || need == purpose.need() && base.lsn() == self.as_of;
            return holds.then_some(Found { value: None, hint, lsn });
        }
        base.cache.peek(leaf, |frame| {
            let page = Some(&frame.page).filter(|_| frame.reshaped <= self.as_of)?;
            let place = if page.lsn() == hint.lsn() { hint.place() } else { page.search(0, key) };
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
    fn new(tree: TreeId, key: Range<usize>, purpose: Purpose) -> Self {
        Self {
            tree,
            key,
            purpose,
            next: Some(tree.root()),
            above: None,
            bounds: Bounds::default(),
            lsn: Lsn::ZERO,
            hint: Hint::default(),
            hint_if_absent: None,
            absent: None,
        }
    }

    /// What a successful probe of the absent page would find, if that is a leaf which is worth one.
    fn found_if_probed(&self, base: &Base, key: &[u8]) -> Option<Found> {
        let hint = self.hint_if_absent.filter(|hint| hint.allows(HEADROOM + key.len(), 0))?;
        let found = Found { value: None, hint, lsn: self.lsn };
        base.cache.prefers_probe(self.tree, self.purpose).then_some(found)
    }

    /// Whether this is for an insert whose key the leaf's filter seems to have. Like one that the
    /// summary remembers, it most likely belongs to a retry, and the leaf would be read for nothing.
    fn seems_to_repeat(&self, base: &Base, leaf: PageId) -> bool {
        self.purpose == Purpose::Insert
            && self.hint_if_absent.is_some()
            && !self.hint.is_blind()
            && base.cache.has_filter(leaf)
    }

    /// Whether the summary and the filter of a leaf that is not cached will do, as they may unless it
    /// is nearly full.
    #[inline]
    fn spare_leaf(&mut self, base: &Base, leaf: PageId, key: &[u8]) -> bool {
        if let Some(hint) = self.hint_if_absent
            && let Some(lsn) = base.cache.filter_proves_absent(leaf, key, base.lsn())
        {
            self.hint = hint;
            self.lsn = self.lsn.max(lsn);
        }
        self.hint.is_blind() && self.hint.allows(HEADROOM + key.len(), 0)
    }

    /// Moves the descent past a page whose search ended at `place`.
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
        base.cache.prefetch_bucket(next);
        self.next = Some(next);
        self.bounds = page.bounds_of_child(slot, self.bounds);
        if page.level() > 1 {
            return;
        }
        match self.purpose.need().consult_summary((id, page, slot), key, base.cache.first_column) {
            Ok(BySummary::All(hint)) => self.hint = hint,
            // An insert that repeats a recent one belongs to a client's retry, which most often stops at an
            // earlier statement. Its leaf would be read for nothing.
            Ok(BySummary::Room(_))
                if self.purpose == Purpose::Insert && was_added_lately(page, slot, key) =>
            {
                self.next = None;
            }
            Ok(BySummary::Room(hint)) => self.hint_if_absent = Some(hint),
            Ok(BySummary::Nothing) | Err(_) => {}
        }
    }
}

fn was_added_lately(parent: &Page, slot: usize, key: &[u8]) -> bool {
    matches!(Summary::decode(parent.cell(slot).value), Ok(Some(summary)) if summary.remembers(key))
}
