//! The descents of a whole group's keys, which come in order and move down their trees in step.
//!
//! Keys that go to one page share its latch, and the searches of some dozens of pages share their waits
//! for memory. Unlike a [`super::KeyPrefetch`], this gives values, and so follows the rules of
//! [`crate::tree::lookup_locked`].

use std::ops::Range;

use futures::FutureExt;
use ledgerline_log::page::{Search, compare_keys};
use ledgerline_log::{Lsn, Page, PageId, prefetch};
use smallvec::SmallVec;

use super::{Descent, Held, Purpose};
use crate::cache::Base;
use crate::tree::{Found, Hint, TreeId};

/// So many pages are latched and searched at a time.
const STRIDE: usize = 24;
/// More keys than this for one page are merged with it, each search starting where the last one ended.
const MAX_SEARCHES_OF_PAGE: usize = 12;

/// What is known of a key without asking storage.
pub(crate) enum Arrival<'a> {
    Found {
        value: Option<&'a [u8]>,
        hint: Hint,
        /// The answer does not depend on any later batch.
        lsn: Lsn,
    },
    /// Its value has pages of its own, or a page on its way is damaged.
    Unusable,
    /// `is_repeat` says that it is for an insert which seems to belong to a retry. That will most likely
    /// stop at an earlier statement, so the leaf would be read for nothing.
    Cold { is_repeat: bool },
    /// It is cold, because this page above its leaf is not cached.
    Blocked { page: PageId },
    /// It is cold, and its leaf is worth a probe as of the descents' base. The fields are those of `Found`,
    /// should the key be absent.
    Unproven { leaf: PageId, hint: Hint, lsn: Lsn },
}

impl<'a> Arrival<'a> {
    pub fn of(found: &'a Option<Found>) -> Self {
        match found {
            Some(Found { value, hint, lsn }) => {
                Self::Found { value: value.as_deref(), hint: *hint, lsn: *lsn }
            }
            None => Self::Unusable,
        }
    }

    /// The inner page that the key's next descent will come to, or the applier if the key is written.
    pub fn page_needed_again(&self) -> Option<PageId> {
        match self {
            Self::Found { hint, .. } | Self::Unproven { hint, .. } => hint.parent_id(),
            Self::Blocked { page } => Some(*page),
            Self::Unusable | Self::Cold { .. } => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct GroupDescents {
    /// Each with the number that its caller gave it.
    descents: Vec<(Descent, u32)>,
    /// The places of the descents that have further to go.
    active: Vec<u32>,
    /// The places of those that met a page which is cached but not at hand, or is being changed.
    hindered: Vec<u32>,
}

impl GroupDescents {
    pub fn clear(&mut self) {
        self.descents.clear();
    }

    /// Adds the key that has this range in the bytes which [`Self::run`] will be given.
    #[inline]
    pub fn add(&mut self, number: u32, tree: TreeId, key: Range<usize>, purpose: Purpose) {
        self.active.push(self.descents.len() as u32);
        self.descents.push((Descent::new(tree, key, purpose), number));
    }

    /// Reports on each key once, and never waits. If `is_exact`, values are as of `base`. Otherwise a key
    /// that has been written since may have a newer value. `report` is called under latches.
    pub fn run(
        &mut self,
        base: &Base,
        is_exact: bool,
        bytes: &[u8],
        mut report: impl FnMut(u32, Arrival<'_>),
    ) {
        let mut active = std::mem::take(&mut self.active);
        while !active.is_empty() {
            let mut rest = &active[..];
            while !rest.is_empty() {
                self.descend_stride(base, is_exact, bytes, &mut rest, &mut report);
            }
            active.retain(|&at| self.descents[at as usize].0.next.is_some());
        }
        self.active = active;
        self.run_hindered(base, bytes, &mut report);
    }

    /// Starts the hindered descents again, through the pages as they were at `base`. That may take a copy of
    /// each, which all its keys share.
    fn run_hindered(
        &mut self,
        base: &Base,
        bytes: &[u8],
        report: &mut impl FnMut(u32, Arrival<'_>),
    ) {
        let Self { descents, hindered, .. } = self;
        hindered.sort_unstable();
        for &at in &*hindered {
            let descent = &mut descents[at as usize].0;
            *descent = Descent::new(descent.tree, descent.key.clone(), descent.purpose);
        }
        while !hindered.is_empty() {
            let mut rest = &hindered[..];
            while let Some((id, run)) = take_run(descents, &mut rest) {
                if base.top(id).is_none() && base.cache.lsn_of(id).is_none() {
                    run.iter().for_each(|&at| {
                        stop_short(&mut descents[at as usize], base, id, bytes, report)
                    });
                    continue;
                }
                let search = |page: &Page| {
                    let first = &descents[run[0] as usize].0;
                    first.tree.check(page, first.above)?;
                    for &at in run {
                        let descent = &mut descents[at as usize];
                        let place = page
                            .search(usize::from(page.level() > 0), &bytes[descent.0.key.clone()]);
                        arrive(descent, base, (id, page, place), bytes, report);
                    }
                    Ok::<_, crate::Error>(())
                };
                let failure = match base.read(id, search).now_or_never() {
                    Some(Ok(Ok(()))) => continue,
                    Some(_) => || Arrival::Unusable,
                    None => || Arrival::Cold { is_repeat: false },
                };
                run.iter().for_each(|&at| report(descents[at as usize].1, failure()));
            }
            hindered.retain(|&at| descents[at as usize].0.next.is_some());
        }
    }

    /// Takes the first descents of `rest` one level down. It holds many latches, and so waits for none.
    fn descend_stride(
        &mut self,
        base: &Base,
        is_exact: bool,
        bytes: &[u8],
        rest: &mut &[u32],
        report: &mut impl FnMut(u32, Arrival<'_>),
    ) {
        let Self { descents, hindered, .. } = self;
        let mut pages = SmallVec::<[(PageId, Held<'_>, &[u32]); STRIDE]>::new();
        let mut missing = SmallVec::<[(PageId, &[u32]); STRIDE]>::new();
        while pages.len() + missing.len() < STRIDE
            && let Some((id, run)) = take_run(descents, rest)
        {
            match base.top(id).map(Held::Top).or_else(|| base.cache.try_latch(id).map(Held::Cached))
            {
                Some(Held::Cached(frame))
                    if frame.reshaped > base.lsn() || is_exact && frame.page.lsn() > base.lsn() =>
                {
                    hindered.extend(run);
                }
                Some(held) => pages.push((id, held, run)),
                None => missing.push((id, run)),
            }
        }
        pages.iter().for_each(|(_, held, _)| prefetch::start_of(held.page().as_bytes(), 1));
        let mut searches = SmallVec::<[(u32, PageId, &Page, Search); 2 * STRIDE]>::new();
        for (id, held, run) in &pages {
            let (page, (first, _)) = (held.page(), &descents[run[0] as usize]);
            if let Held::Cached(frame) = held {
                frame.touch();
                base.offer_top(*id, page);
            }
            if first.tree.check(page, first.above).is_err() {
                hindered.extend(*run);
                continue;
            }
            let (first, mut last) = (usize::from(page.level() > 0), None);
            for &at in *run {
                crate::usage::count_page_use();
                let (descent, _) = &descents[at as usize];
                let key = &bytes[descent.key.clone()];
                if run.len() > MAX_SEARCHES_OF_PAGE {
                    // Rows that are read again may be out of order.
                    let place = match last.filter(|&(before, _)| compare_keys(before, key).is_le())
                    {
                        Some((_, slot)) => page.search_onwards(slot, key),
                        None => page.search(first, key),
                    };
                    last = Some((key, place.unwrap_or_else(|after| after)));
                    arrive(&mut descents[at as usize], base, (*id, page, place), bytes, report);
                } else {
                    let search = Search::within(page, first, key, descent.bounds);
                    search.prefetch_slots(page);
                    searches.push((at, *id, page, search));
                }
            }
        }
        while !searches.is_empty() {
            searches.iter().for_each(|(_, _, page, search)| search.prefetch(page));
            searches.retain(|(at, id, page, search)| {
                let descent = &mut descents[*at as usize];
                let Some(place) = search.narrow(page, &bytes[descent.0.key.clone()]) else {
                    search.prefetch_slots(page);
                    return true;
                };
                arrive(descent, base, (*id, page, place), bytes, report);
                false
            });
        }
        // The cache is asked about the other pages only once no latch is held.
        drop(searches);
        drop(pages);
        for (id, run) in missing {
            if base.cache.lsn_of(id).is_some() {
                hindered.extend(run);
                continue;
            }
            for &at in run {
                let descent = &mut descents[at as usize];
                // A newer page may lead to another one than the one that had the key at `base`.
                let (Descent { lsn, hint_if_absent, above, .. }, _) = *descent;
                if lsn > base.lsn() && (hint_if_absent.is_some() || above != Some(1)) {
                    hindered.push(at);
                } else {
                    stop_short(descent, base, id, bytes, report);
                }
            }
        }
    }
}

/// Takes the first descents of `rest` that go to one page.
#[inline]
fn take_run<'a>(
    descents: &mut [(Descent, u32)],
    rest: &mut &'a [u32],
) -> Option<(PageId, &'a [u32])> {
    let id = descents[*rest.first()? as usize].0.next?;
    let count = rest.iter().take_while(|&&at| descents[at as usize].0.next == Some(id)).count();
    let run = rest.split_off(..count)?;
    run.iter().for_each(|&at| descents[at as usize].0.next = None);
    Some((id, run))
}

/// Moves a descent past a page whose search has ended at `place`, and reports on it if it ends there.
#[inline]
fn arrive(
    (descent, number): &mut (Descent, u32),
    base: &Base,
    (id, page, place): (PageId, &Page, Result<usize, usize>),
    bytes: &[u8],
    report: &mut impl FnMut(u32, Arrival<'_>),
) {
    descent.pass(base, (id, page), &bytes[descent.key.clone()], place);
    if page.level() == 0 {
        report(*number, descent.arrival_at(page, place));
    } else if descent.next.is_none() {
        // The leaf's summary remembers the key.
        report(*number, Arrival::Cold { is_repeat: true });
    }
}

/// Reports on a descent whose next page is not cached. The leaf's summary or filter may do in its stead.
fn stop_short(
    (descent, number): &mut (Descent, u32),
    base: &Base,
    id: PageId,
    bytes: &[u8],
    report: &mut impl FnMut(u32, Arrival<'_>),
) {
    let key = &bytes[descent.key.clone()];
    descent.spare_leaf(base, id, key);
    let arrival = if descent.hint.is_blind() {
        Arrival::Found { value: None, hint: descent.hint, lsn: descent.lsn }
    } else if descent.above != Some(1) {
        Arrival::Blocked { page: id }
    } else if descent.seems_to_repeat(base, id) {
        Arrival::Cold { is_repeat: true }
    } else if let Some(Found { hint, lsn, .. }) = descent.found_if_probed(base, key) {
        Arrival::Unproven { leaf: id, hint, lsn }
    } else {
        Arrival::Cold { is_repeat: false }
    };
    report(*number, arrival);
}

impl Descent {
    #[inline]
    fn arrival_at<'a>(&self, leaf: &'a Page, place: Result<usize, usize>) -> Arrival<'a> {
        match place.map(|slot| leaf.cell(slot)) {
            Ok(cell) if cell.external => Arrival::Unusable,
            Ok(cell) => {
                Arrival::Found { value: Some(cell.value), hint: self.hint, lsn: leaf.lsn() }
            }
            Err(_) => Arrival::Found { value: None, hint: self.hint, lsn: self.lsn },
        }
    }
}
