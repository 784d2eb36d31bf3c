//! Reading a range of keys, a leaf at a time.

use std::collections::VecDeque;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use ledgerline_log::page::Cell;
use ledgerline_log::{Lsn, Page, PageId};

use super::{BAD_TREE, TreeId, child, route};
use crate::cache::{Ahead, Base};
use crate::{Key, Result};

/// Read-ahead grows with the leaves already read, up to this.
const MAX_READ_AHEAD: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

#[derive(Clone)]
pub(crate) struct KeyRange {
    pub low: Bound<Key>,
    pub high: Bound<Key>,
}

impl KeyRange {
    pub const ALL: Self = Self { low: Unbounded, high: Unbounded };

    pub fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (self.low.as_ref().map(Key::as_slice), self.high.as_ref().map(Key::as_slice))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        RangeBounds::<[u8]>::contains(&self.bounds(), key)
    }

    pub fn is_empty(&self) -> bool {
        match self.bounds() {
            (Included(low), Included(high)) => low > high,
            (Included(low) | Excluded(low), Included(high) | Excluded(high)) => low >= high,
            _ => false,
        }
    }

    pub fn is_below(&self, key: &[u8]) -> bool {
        !RangeBounds::<[u8]>::contains(&(Unbounded, self.bounds().1), key)
    }

    pub fn is_above(&self, key: &[u8]) -> bool {
        !RangeBounds::<[u8]>::contains(&(self.bounds().0, Unbounded), key)
    }

    /// Whether every key of `other` is in this range.
    pub fn covers(&self, other: &Self) -> bool {
        let reaches = |own: &Bound<Key>, end: &Bound<Key>, misses: fn(&Self, &[u8]) -> bool| {
            own == end || matches!(end, Included(key) | Excluded(key) if !misses(self, key))
        };
        reaches(&self.low, &other.low, Self::is_above)
            && reaches(&self.high, &other.high, Self::is_below)
    }

    /// Whether `next` starts just where this range ends.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        matches!((&self.high, &next.low), (Excluded(end), Included(start)) if end == start)
    }

    /// The end that a scan in `direction` reaches last.
    pub fn far_end(&mut self, direction: Direction) -> &mut Bound<Key> {
        match direction {
            Direction::Forward => &mut self.high,
            Direction::Backward => &mut self.low,
        }
    }

    /// What is left after `window`, which starts where this range does.
    pub fn after(&self, window: &Self, direction: Direction) -> Option<Self> {
        let beyond = |bound: &Bound<Key>| match bound {
            Included(key) => Some(Excluded(key.clone())),
            Excluded(key) => Some(Included(key.clone())),
            Unbounded => None,
        };
        let rest = match direction {
            Direction::Forward => Self { low: beyond(&window.high)?, high: self.high.clone() },
            Direction::Backward => Self { low: self.low.clone(), high: beyond(&window.low)? },
        };
        (!rest.is_empty()).then_some(rest)
    }
}

/// Copies of some rows, so that no latch is held while they are used.
#[derive(Default)]
pub(crate) struct Rows {
    bytes: Vec<u8>,
    /// Where each row's key starts, its value starts, and it ends; and whether it is external.
    rows: Vec<([u32; 3], bool)>,
}

impl Rows {
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.rows.clear();
    }

    #[inline]
    pub fn push(&mut self, cell: Cell<'_>) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(cell.key);
        self.bytes.extend_from_slice(cell.value);
        let offsets = [start, start + cell.key.len(), self.bytes.len()];
        self.rows.push((offsets.map(|offset| offset as u32), cell.external));
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<Cell<'_>> {
        let &(offsets, external) = self.rows.get(index)?;
        let [key, value, end] = offsets.map(|offset| offset as usize);
        Some(Cell { key: &self.bytes[key..value], value: &self.bytes[value..end], external })
    }

    pub fn iter(&self) -> impl Iterator<Item = Cell<'_>> {
        (0..self.len()).filter_map(|index| self.get(index))
    }
}

pub(crate) struct Scan {
    tree: TreeId,
    direction: Direction,
    /// The answers so far do not depend on any later batch.
    pub lsn: Lsn,
    last_leaf: PageId,
    leaves: usize,
    /// The next leaves, in the order of the scan.
    ahead: VecDeque<(PageId, Option<Ahead>)>,
    /// The last leaf, if it came around the cache.
    held: Option<Page>,
}

impl Scan {
    pub fn new(tree: TreeId, direction: Direction) -> Self {
        let lsn = Lsn::ZERO;
        let last_leaf = PageId(0);
        let ahead = VecDeque::new();
        Self { tree, direction, lsn, last_leaf, leaves: 0, ahead, held: None }
    }

    /// Has it read ahead from the start as far as it would after many leaves.
    pub fn expect_many_leaves(&mut self) {
        self.leaves = MAX_READ_AHEAD;
    }

    /// Appends up to `limit` of the first rows of `window`, and draws its far end in so that no
    /// other row is in it.
    pub async fn read(
        &mut self,
        base: &Base,
        window: &mut KeyRange,
        limit: usize,
        rows: &mut Rows,
    ) -> Result<()> {
        let whole = window.clone();
        let mut id = self.tree.root();
        let mut above = None;
        let mut siblings = Vec::new();
        loop {
            if above == Some(1) {
                self.enter_leaf(base, id, &siblings).await?;
            }
            let held = self.held.take_if(|_| above == Some(1));
            let mut step = |page: &Page| -> Result<_> {
                self.tree.check(page, above)?;
                self.lsn = self.lsn.max(page.lsn());
                if page.level() == 0 {
                    self.copy_rows(page, window, limit, rows);
                    return Ok(None);
                }
                let slot = self.narrow(page, window);
                if page.level() == 1 {
                    siblings = self.siblings(page, slot, &whole)?;
                }
                Ok(Some((child(page, slot)?, Some(page.level()))))
            };
            let next = match &held {
                Some(page) => step(page)?,
                None => base.read(id, step).await??,
            };
            let Some(next) = next else {
                self.held = held;
                // Keys out of order could send the caller back to where it has been, for ever.
                let stuck = window.is_empty() && !whole.is_empty();
                return if stuck { Err(BAD_TREE.into()) } else { Ok(()) };
            };
            (id, above) = next;
        }
    }

    /// Chooses a child, and ends the window where that child ends.
    fn narrow(&self, page: &Page, window: &mut KeyRange) -> usize {
        let slot = match (self.direction, window.bounds()) {
            (Direction::Forward, (Unbounded, _)) => 0,
            (Direction::Forward, (Included(key) | Excluded(key), _)) => route(page, key),
            (Direction::Backward, (_, Unbounded)) => page.len().saturating_sub(1),
            (Direction::Backward, (_, Included(key))) => route(page, key),
            (Direction::Backward, (_, Excluded(key))) => {
                let (Ok(after) | Err(after)) = page.search(1, key);
                after - 1
            }
        };
        match self.direction {
            Direction::Forward if slot + 1 < page.len() => {
                let fence = page.cell(slot + 1).key;
                if !window.is_below(fence) {
                    window.high = Excluded(Key::from_slice(fence));
                }
            }
            Direction::Backward if slot > 0 => {
                let fence = page.cell(slot).key;
                if !window.is_above(fence) {
                    window.low = Included(Key::from_slice(fence));
                }
            }
            _ => {}
        }
        slot
    }

    /// Lists the leaves after the one in `slot` that are worth asking for now.
    fn siblings(&self, page: &Page, slot: usize, range: &KeyRange) -> Result<Vec<PageId>> {
        let mut siblings = Vec::new();
        let wanted = self.leaves.saturating_sub(1).saturating_mul(2).min(MAX_READ_AHEAD);
        if self.ahead.len() > wanted / 2 {
            return Ok(siblings);
        }
        for distance in 1..=wanted {
            let slot = match self.direction {
                Direction::Forward => Some(slot + distance)
                    .filter(|&slot| slot < page.len() && !range.is_below(page.cell(slot).key)),
                Direction::Backward => slot
                    .checked_sub(distance)
                    .filter(|&slot| !range.is_above(page.cell(slot + 1).key)),
            };
            let Some(slot) = slot else { break };
            siblings.push(child(page, slot)?);
        }
        Ok(siblings)
    }

    async fn enter_leaf(&mut self, base: &Base, id: PageId, siblings: &[PageId]) -> Result<()> {
        if id == self.last_leaf {
            return Ok(());
        }
        self.last_leaf = id;
        self.held = None;
        self.leaves += 1;
        let ahead = self.ahead.pop_front().filter(|(asked, _)| *asked == id);
        if ahead.is_none() {
            self.ahead.clear();
        }
        let unasked = siblings.iter().skip(self.ahead.len());
        self.ahead.extend(unasked.map(|&sibling| (sibling, base.read_ahead(sibling))));
        if let Some((_, Some(ahead))) = ahead {
            self.held = Some(ahead.page().await?);
        }
        Ok(())
    }

    fn copy_rows(&self, page: &Page, window: &mut KeyRange, limit: usize, rows: &mut Rows) {
        let first_from = |key| page.search(0, key).unwrap_or_else(|slot| slot);
        let first_after = |key| page.search(0, key).map_or_else(|slot| slot, |slot| slot + 1);
        let (low, high) = window.bounds();
        let start = match low {
            Included(key) => first_from(key),
            Excluded(key) => first_after(key),
            Unbounded => 0,
        };
        let end = match high {
            Included(key) => first_after(key),
            Excluded(key) => first_from(key),
            Unbounded => page.len(),
        };
        let (slots, copy) = (start..end, |slot| rows.push(page.cell(slot)));
        match self.direction {
            Direction::Forward => slots.clone().take(limit).for_each(copy),
            Direction::Backward => slots.clone().rev().take(limit).for_each(copy),
        }
        if slots.len() > limit {
            let last = rows.get(rows.len() - 1).expect("the limit is not zero");
            *window.far_end(self.direction) = Included(Key::from_slice(last.key));
        }
    }
}
