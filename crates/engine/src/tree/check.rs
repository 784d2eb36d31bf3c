//! Checking that a tree's pages are in order, a stretch of keys at a time.
//!
//! A scan cannot do this: it trusts the order, and so passes over a misplaced key in silence.
//! It also trusts the cache, which would hide until the next restart a page that storage cannot rebuild.

use std::collections::VecDeque;

use ledgerline_log::{Page, PageId};

use super::space::BitmapReader;
use super::summary::{FirstColumn, Summary};
use super::{ChildValue, TreeId, child, route};
use crate::cache::{Ahead, Base};
use crate::{Error, Key, Result};

const READ_AHEAD_LEAVES: usize = 16;

/// The keys from where a check began up to `end`. Its pages are all sound, or it is one bad page.
#[derive(Debug)]
pub struct Stretch {
    /// The first key beyond the stretch, which is above the key that it began at, or `None` at the
    /// tree's end.
    pub end: Option<Vec<u8>>,
    pub bad_page: Option<BadPage>,
}

#[derive(Debug)]
pub struct BadPage {
    pub id: PageId,
    pub fault: &'static str,
}

/// A page that the check has yet to read, and what its parent says of it.
struct Expected {
    id: PageId,
    parent_level: Option<u8>,
    /// The page's keys must be at least `low`, and below `high`.
    low: Key,
    high: Option<Key>,
    /// The value of the page's cell in the parent, which may have a summary of it.
    value: ChildValue,
    reading: Option<Reading>,
}

/// What has been asked of storage for a page.
struct Reading {
    ahead: Option<Ahead>,
    /// Whether storage can rebuild it, if the page itself will come from the cache.
    is_stored: Option<Ahead<bool>>,
}

impl Reading {
    fn begin(base: &Base, id: PageId, is_ahead: bool) -> Self {
        let is_cached = base.cache.lsn_of(id).is_some() || base.top(id).is_some();
        Self {
            is_stored: is_cached.then(|| base.check_stored(id)),
            ahead: is_ahead.then(|| base.read_ahead(id)).flatten(),
        }
    }
}

enum Verdict {
    Leaf { entries: usize },
    Inner { children: Vec<Expected> },
    Bad(&'static str),
}

/// Checks the leaves from the one for `from` on, and the pages above them, until they have held
/// `entries` keys. A bad page ends the stretch before it, and is the whole of the next one.
pub(crate) async fn check_stretch(
    base: &Base,
    tree: TreeId,
    (from, until): (&[u8], Option<&[u8]>),
    entries: usize,
) -> Result<Stretch> {
    let root = Expected {
        id: tree.root(),
        parent_level: None,
        low: Key::new(),
        high: None,
        value: ChildValue::new(),
        reading: None,
    };
    let columns = base.cache.first_column;
    let mut unread = VecDeque::from([root]);
    let (mut seen, mut bitmaps) = (0, BitmapReader::default());
    while let Some(mut expected) = unread.pop_front() {
        // Ask for the next leaves ahead of time, and judge this page.
        let leaves = unread.iter_mut().take_while(|next| {
            next.parent_level == Some(1) && until.is_none_or(|until| &next.low[..] < until)
        });
        for leaf in leaves.take(READ_AHEAD_LEAVES.min(seen)) {
            leaf.reading.get_or_insert_with(|| Reading::begin(base, leaf.id, true));
        }
        let Reading { ahead, is_stored } =
            expected.reading.take().unwrap_or_else(|| Reading::begin(base, expected.id, false));
        let is_stored = match is_stored {
            Some(is_stored) => is_stored.answer().await?,
            None => true,
        };
        let verdict = match ahead {
            Some(ahead) => {
                ahead.page().await.map(|page| expected.judge(tree, &page, from, columns))
            }
            None => base.read(expected.id, |page| expected.judge(tree, page, from, columns)).await,
        };
        let verdict = match verdict.and_then(|verdict| verdict) {
            _ if !is_stored => Verdict::Bad("storage cannot rebuild it from its records"),
            Err(Error::Corrupt(_)) => Verdict::Bad("it is malformed, or is not of this tree"),
            Ok(Verdict::Leaf { .. } | Verdict::Inner { .. })
                if !bitmaps.is_stored(base, expected.id).await? =>
            {
                Verdict::Bad("storage cannot rebuild the map of free pages that lists it")
            }
            Ok(Verdict::Leaf { .. } | Verdict::Inner { .. })
                if !bitmaps.is_used(base, expected.id).await? =>
            {
                Verdict::Bad("it is listed as free, and may be overwritten")
            }
            verdict => verdict?,
        };
        let end = expected.high.map(|key| key.to_vec());
        // Go on to the page's children, or end the stretch if it is long enough or the page is bad.
        match verdict {
            Verdict::Inner { children } => {
                for child in children.into_iter().rev() {
                    unread.push_front(child);
                }
            }
            Verdict::Leaf { entries: held } => {
                seen += held.max(1);
                if seen >= entries || until.is_some_and(|until| end.as_deref() >= Some(until)) {
                    return Ok(Stretch { end, bad_page: None });
                }
            }
            Verdict::Bad(_) if seen > 0 => {
                return Ok(Stretch { end: Some(expected.low.to_vec()), bad_page: None });
            }
            Verdict::Bad(fault) => {
                return Ok(Stretch { end, bad_page: Some(BadPage { id: expected.id, fault }) });
            }
        }
    }
    Ok(Stretch { end: None, bad_page: None })
}

impl Expected {
    /// Checks a page against what its parent says of it. An inner page's children are given from
    /// the one for `from` on.
    fn judge(
        &self,
        tree: TreeId,
        page: &Page,
        from: &[u8],
        columns: FirstColumn,
    ) -> Result<Verdict> {
        tree.check(page, self.parent_level)?;
        page.check()?;
        // The key in an inner page's first cell means nothing.
        let first = usize::from(page.level() > 0);
        let keys = || (first..page.len()).map(|slot| page.cell(slot).key);
        if !keys().is_sorted_by(|left, right| left < right) {
            return Ok(Verdict::Bad("its keys are out of order"));
        }
        let is_outside = |key: &[u8]| {
            key < &self.low[..] || self.high.as_ref().is_some_and(|high| key >= &high[..])
        };
        if keys().any(is_outside) {
            return Ok(Verdict::Bad("it has a key outside the range that its parent gives it"));
        }
        if Summary::decode(&self.value)?.is_some_and(|it| !it.is_true_of(page, columns)) {
            return Ok(Verdict::Bad("its parent's summary of it is untrue"));
        }
        if page.level() == 0 {
            return Ok(Verdict::Leaf { entries: page.len() });
        }
        if page.is_empty() {
            return Ok(Verdict::Bad("it is an inner page with no children"));
        }

        // The inner page is sound, so list its children with the range that each must keep to.
        let key_at = |slot| Key::from_slice(page.cell(slot).key);
        let mut children = Vec::new();
        for slot in route(page, from)..page.len() {
            children.push(Expected {
                id: child(page, slot)?,
                parent_level: Some(page.level()),
                low: if slot == 0 { self.low.clone() } else { key_at(slot) },
                high: if slot + 1 < page.len() {
                    Some(key_at(slot + 1))
                } else {
                    self.high.clone()
                },
                value: ChildValue::from_slice(page.cell(slot).value),
                reading: None,
            });
        }
        Ok(Verdict::Inner { children })
    }
}
