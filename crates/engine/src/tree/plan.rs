//! Turning edits of one page into a record. Planning changes no page: the writer's pages change by
//! `Page::apply`, as everyone else's do.

use std::cmp::Ordering;
use std::ops::Range;

use ledgerline_log::page::{CAPACITY, Cell, Change, compare_keys};
use ledgerline_log::{Lsn, Malformed, Page, PageId, Record};

use super::External;
use super::prepaid::Balance;
use crate::Result;
use crate::cache::Cache;

/// A record that no page could rightly take would ruin that page on all six copies.
pub(super) const BAD_EDIT: Malformed = Malformed("change to a page, which was not logged");
/// So many cells are looked at one by one, before a guess is given up for a search.
const NEARBY_CELLS: usize = 4;

/// Some of a batch's records, by what the writer's cache does with them.
#[derive(Default)]
pub(crate) struct Plan {
    /// The records for pages that nothing refers to until `changes` are applied.
    pub fresh: Records,
    /// For pages that only a later commit will refer to, and that stay out of the cache.
    pub prebuilt: Records,
    /// The records for leaves that need not be cached. Those that are not stay out of the cache.
    pub unheld: Records,
    /// The records for existing pages, each of which is pinned in the cache.
    pub changes: Records,
    /// What is prepaid for leaves once the records are applied. Other pages with a record then have nothing prepaid.
    pub balances: Vec<Balance>,
}

impl Plan {
    /// Counts the records.
    pub fn len(&self) -> usize {
        self.fresh.len() + self.prebuilt.len() + self.unheld.len() + self.changes.len()
    }

    /// Whether it takes so little memory that it may be kept after its round.
    pub fn is_small(&self) -> bool {
        self.bytes() < 256 << 10
    }

    pub fn bytes(&self) -> usize {
        self.fresh.bytes() + self.prebuilt.bytes() + self.unheld.bytes() + self.changes.bytes()
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.records_of_new_pages().chain(self.records_of_old_pages())
    }

    /// These need not be in the round's last batch.
    pub fn records_of_new_pages(&self) -> impl Iterator<Item = Record<'_>> {
        self.fresh.iter().chain(self.prebuilt.iter())
    }

    pub fn records_of_old_pages(&self) -> impl Iterator<Item = Record<'_>> {
        self.unheld.iter().chain(self.changes.iter())
    }

    pub fn has_record_of_old_page(&self, page: PageId) -> bool {
        self.unheld.records.iter().chain(&self.changes.records).any(|(id, _)| *id == page)
    }

    /// Applies the records to the cache. New pages come first, so that a reader that is led to one
    /// finds it.
    pub fn apply(&self, cache: &Cache, lsn: Lsn) {
        cache.apply(lsn, &self.fresh.iter().collect::<Vec<_>>());
        cache.apply_unheld(lsn, &self.prebuilt.iter().collect::<Vec<_>>());
        self.apply_to_old_pages(cache, lsn);
    }

    pub fn apply_to_old_pages(&self, cache: &Cache, lsn: Lsn) {
        cache.apply_unheld(lsn, &self.unheld.iter().collect::<Vec<_>>());
        cache.apply(lsn, &self.changes.iter().collect::<Vec<_>>());
    }
}

/// Records in the making.
#[derive(Default)]
pub(crate) struct Records {
    bytes: Vec<u8>,
    records: Vec<(PageId, Range<usize>)>,
}

impl Records {
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    /// Makes room for so many short records, which spares the buffers growing step by step.
    pub fn reserve(&mut self, records: usize) {
        const USUAL_BYTES: usize = 32;
        self.records.reserve(records);
        self.bytes.reserve(records * USUAL_BYTES);
    }

    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        let records = self.records.iter();
        records.map(|(page, range)| Record { page: *page, change: &self.bytes[range.clone()] })
    }

    /// Adds a record, unless `write` writes nothing.
    #[inline]
    pub fn change(&mut self, page: PageId, write: impl FnOnce(Change<'_>)) {
        let start = self.bytes.len();
        write(Change(&mut self.bytes));
        if self.bytes.len() > start {
            self.records.push((page, start..self.bytes.len()));
        }
    }

    pub fn append(&mut self, later: Records) {
        if self.records.is_empty() {
            *self = later;
        } else {
            later.iter().for_each(|record| self.push(record.page, record.change));
        }
    }

    /// Adds a record that was made earlier.
    pub fn push(&mut self, page: PageId, change: &[u8]) {
        self.change(page, |record| record.0.extend_from_slice(change));
    }

    /// Gives a page that was logged ahead the LSN of the batch that links it, and changes nothing else.
    /// Readers take a leaf's LSN to cover the commits of all its rows: a reply waits for that batch
    /// (R2), and an older snapshot may conflict with it.
    pub fn stamp(&mut self, page: PageId) {
        self.change(page, |mut change| change.remove(0..0));
    }

    /// Marks a page as in no tree, so that no hint or stale id leads into it.
    pub fn disown(&mut self, page: PageId) {
        self.format(page, super::NO_TREE, 0, &[]);
    }

    pub fn format(&mut self, page: PageId, tree: u64, level: u8, cells: &[Cell<'_>]) {
        assert!(cells.iter().map(Cell::size).sum::<usize>() <= CAPACITY, "the cells fit a page");
        self.change(page, |mut change| {
            change.format(tree, level);
            change.insert(0, cells.iter().copied());
        });
    }
}

/// One change to a page's cells. A list of edits is in key order, and its slots are those of the
/// page before any of them.
#[derive(Clone, Copy)]
pub(super) struct Edit<'a> {
    pub slot: u16,
    pub action: Action<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Action<'a> {
    /// Inserts a cell before the slot.
    Insert(Cell<'a>),
    /// Keeps the key, and whether the value is external.
    Update(&'a [u8]),
    Remove,
}

impl Edit<'_> {
    #[inline]
    fn slot(&self) -> usize {
        self.slot.into()
    }
}

/// Where a row belongs.
#[derive(Clone, Copy)]
pub(super) struct Spot {
    slot: u16,
    present: bool,
    /// The external value of the cell that is there, if it has one.
    pub external: Option<External>,
}

impl Spot {
    #[inline]
    pub fn search(page: &Page, key: &[u8]) -> Result<Self> {
        Self::at(page, key, page.search(0, key))
    }

    /// Searches a leaf in which the key is probably at `guess`, or a few cells after it.
    #[inline]
    pub fn near(page: &Page, key: &[u8], guess: usize) -> Result<Self> {
        let compare = |slot: usize| match slot < page.len() {
            true => compare_keys(page.cell(slot).key, key),
            false => Ordering::Greater,
        };
        let guess = guess.min(page.len());
        for slot in guess..guess + NEARBY_CELLS {
            match compare(slot) {
                Ordering::Less => {}
                Ordering::Equal => return Self::at(page, key, Ok(slot)),
                Ordering::Greater if slot == 0 || compare(slot - 1).is_lt() => {
                    return Self::at(page, key, Err(slot));
                }
                Ordering::Greater => break,
            }
        }
        Self::search(page, key)
    }

    #[inline]
    pub fn slot(self) -> usize {
        self.slot.into()
    }

    /// `place` is what a search for `key` would give.
    #[inline]
    pub fn at(page: &Page, key: &[u8], place: Result<usize, usize>) -> Result<Self> {
        let (Ok(slot) | Err(slot), present) = (place, place.is_ok());
        if present && (slot >= page.len() || page.cell(slot).key != key) {
            return Err(BAD_EDIT.into());
        }
        let cell = present.then(|| page.cell(slot)).filter(|cell| cell.external);
        let external = cell.map(|cell| External::decode(cell.value)).transpose()?;
        Ok(Self { slot: slot as u16, present, external })
    }
}

/// Adds the edits that leave `cell` at the spot, or that leave no cell there if it is `None`.
#[inline]
pub(super) fn push_edits<'a>(edits: &mut Vec<Edit<'a>>, spot: Spot, cell: Option<Cell<'a>>) {
    let mut push = |action| edits.push(Edit { slot: spot.slot, action });
    match (cell, spot.present) {
        (None, false) => {}
        (None, true) => push(Action::Remove),
        (Some(cell), false) => push(Action::Insert(cell)),
        (Some(cell), true) if cell.external == spot.external.is_some() => {
            push(Action::Update(cell.value));
        }
        (Some(cell), true) => {
            push(Action::Insert(cell));
            push(Action::Remove);
        }
    }
}

/// Checks that the edits are in order, change no cell twice, and put each new key strictly between its
/// neighbours. All that is planned from a list of edits relies on this.
#[inline]
pub(super) fn check_edits(page: &Page, edits: &[Edit<'_>]) -> Result<()> {
    // The key in an inner page's first cell means nothing.
    let keyed = usize::from(page.level() > 0)..page.len();
    let old_key = |slot: usize| keyed.contains(&slot).then(|| page.cell(slot).key);
    let (mut first_untouched, mut last_new_key) = (0, None);
    for (at, edit) in edits.iter().enumerate() {
        let slot = edit.slot();
        let is_in_order = slot >= first_untouched;
        let is_sound = match edit.action {
            Action::Insert(Cell { key, .. }) => {
                let is_above = |lower: &[u8]| compare_keys(lower, key).is_lt();
                let replaces = |next: &Edit<'_>| {
                    next.slot == edit.slot && matches!(next.action, Action::Remove)
                };
                let is_below = |higher: &[u8]| {
                    compare_keys(key, higher).is_lt()
                        || key == higher && edits.get(at + 1).is_some_and(replaces)
                };
                first_untouched = slot;
                slot <= page.len()
                    && last_new_key.replace(key).is_none_or(is_above)
                    && slot.checked_sub(1).and_then(old_key).is_none_or(is_above)
                    && old_key(slot).is_none_or(is_below)
            }
            Action::Update(_) | Action::Remove => {
                first_untouched = slot + 1;
                slot < page.len()
            }
        };
        if !is_in_order || !is_sound {
            return Err(BAD_EDIT.into());
        }
    }
    Ok(())
}

/// Checks that a record makes a whole page out of any other, with its keys in order.
pub(crate) fn check_new_page(change: &[u8]) -> Result<()> {
    let mut page = Page::zeroed();
    page.apply(Lsn(1), change).map_err(|_| BAD_EDIT)?;
    // The key in an inner page's first cell means nothing.
    let keys = (usize::from(page.level() > 0)..page.len()).map(|slot| page.cell(slot).key);
    let rises = keys.is_sorted_by(|left, right| compare_keys(left, right).is_lt());
    if rises && !page.is_empty() { Ok(()) } else { Err(BAD_EDIT.into()) }
}

/// Whether any cell comes or goes.
#[inline]
pub(super) fn changes_keys(edits: &[Edit<'_>]) -> bool {
    edits.iter().any(|edit| !matches!(edit.action, Action::Update(_)))
}

/// What [`Page::used`] would be after the edits.
#[inline]
pub(super) fn used_after(page: &Page, edits: &[Edit<'_>]) -> usize {
    edits.iter().fold(page.used(), |used, edit| match edit.action {
        Action::Insert(cell) => used + cell.size(),
        Action::Remove => used - page.cell(edit.slot()).size(),
        Action::Update(value) => {
            let old = page.cell(edit.slot());
            used - old.size() + Cell { value, ..old }.size()
        }
    })
}

/// Writes the whole record for edits whose result fits the page.
#[inline]
pub(super) fn write_in_place(page: &Page, edits: &[Edit<'_>], change: &mut Change<'_>) {
    let start = change.0.len();
    write_edits(page, edits, change);
    // Old snapshots take a leaf's LSN to cover writes of the same value too.
    if let Some(edit) = edits.first().filter(|_| change.0.len() == start) {
        change.splice(edit.slot(), 0..0, &[]);
    }
}

/// Writes edits whose result fits the page. Those that free room go first, so each step fits too.
#[inline]
pub(super) fn write_edits(page: &Page, edits: &[Edit<'_>], change: &mut Change<'_>) {
    let update = |change: &mut Change<'_>, slot, old: &[u8], new: &[u8]| match page.level() {
        0 => change.update(slot, old, new),
        _ => change.patch(slot, old, new),
    };
    let grows = |edit: &Edit<'_>, value: &[u8]| value.len() > page.cell(edit.slot()).value.len();

    // First remove cells and shrink values, from the right, so that slots keep their numbers.
    let adjacent_removals = |left: &Edit<'_>, right: &Edit<'_>| {
        matches!((left.action, right.action), (Action::Remove, Action::Remove))
            && left.slot + 1 == right.slot
    };
    for run in edits.chunk_by(adjacent_removals).rev() {
        let slot = run[0].slot();
        match run[0].action {
            Action::Remove => change.remove(slot..slot + run.len()),
            Action::Update(value) if !grows(&run[0], value) => {
                update(change, slot, page.cell(slot).value, value);
            }
            _ => {}
        }
    }

    // Then insert cells and grow values, from the left, allowing for the slots that have moved.
    let adjacent_inserts = |left: &Edit<'_>, right: &Edit<'_>| {
        matches!((left.action, right.action), (Action::Insert(_), Action::Insert(_)))
            && left.slot == right.slot
    };
    let mut added = 0;
    let mut removed = 0;
    for run in edits.chunk_by(adjacent_inserts) {
        let slot = run[0].slot() + added - removed;
        match run[0].action {
            Action::Remove => removed += 1,
            Action::Update(value) if grows(&run[0], value) => {
                update(change, slot, page.cell(run[0].slot()).value, value);
            }
            Action::Update(_) => {}
            Action::Insert(_) => {
                let cells = run.iter().map(|edit| match edit.action {
                    Action::Insert(cell) => cell,
                    _ => unreachable!("a run of inserts"),
                });
                change.insert(slot, cells);
                added += run.len();
            }
        }
    }
}

/// Collects the cells that the page would have after the edits.
pub(super) fn edited_cells<'a>(page: &'a Page, edits: &[Edit<'a>]) -> Vec<Cell<'a>> {
    let mut cells = Vec::with_capacity(page.len() + edits.len());
    let mut next = 0;
    for edit in edits {
        cells.extend((next..edit.slot()).map(|slot| page.cell(slot)));
        next = edit.slot() + usize::from(!matches!(edit.action, Action::Insert(_)));
        match edit.action {
            Action::Insert(cell) => cells.push(cell),
            Action::Update(value) => cells.push(Cell { value, ..page.cell(edit.slot()) }),
            Action::Remove => {}
        }
    }
    cells.extend((next..page.len()).map(|slot| page.cell(slot)));
    cells
}

/// Says how many of the old slots, and how many of the edits, make the first `cells` of those that
/// [`edited_cells`] gives.
pub(super) fn sources_of(mut cells: usize, edits: &[Edit<'_>]) -> (usize, usize) {
    let mut slots = 0;
    for (done, edit) in edits.iter().enumerate() {
        let unedited = edit.slot() - slots;
        if cells <= unedited {
            return (slots + cells, done);
        }
        cells -= unedited + usize::from(!matches!(edit.action, Action::Remove));
        slots = edit.slot() + usize::from(!matches!(edit.action, Action::Insert(_)));
    }
    (slots + cells, edits.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page_with(level: u8, keys: &[&str]) -> Page {
        let cells: Vec<_> = keys.iter().map(|key| Cell::new(key.as_bytes(), b"")).collect();
        let (mut records, mut page) = (Records::default(), Page::zeroed());
        records.format(PageId(0), 1, level, &cells);
        page.apply(Lsn(1), &records.bytes).unwrap();
        page
    }

    #[test]
    fn edits_that_would_leave_a_page_out_of_order_are_refused() {
        let insert = |slot, key: &'static str| Edit {
            slot,
            action: Action::Insert(Cell::new(key.as_bytes(), b"")),
        };
        let update = |slot| Edit { slot, action: Action::Update(b"") };
        let remove = |slot| Edit { slot, action: Action::Remove };
        let leaf = page_with(0, &["b", "d"]);
        let sound: [&[Edit<'_>]; 3] = [
            &[
                insert(0, "a"),
                update(0),
                insert(1, "c"),
                insert(1, "cc"),
                remove(1),
                insert(2, "e"),
            ],
            &[insert(1, "d"), remove(1)],
            &[remove(0), remove(1)],
        ];
        let unsound: [&[Edit<'_>]; 10] = [
            &[update(0), update(0)],
            &[update(0), remove(0)],
            &[update(1), update(0)],
            &[remove(0), insert(0, "b")],
            &[insert(1, "c"), insert(1, "c")],
            &[insert(1, "b")],
            &[insert(1, "d")],
            &[insert(0, "c"), remove(0)],
            &[insert(3, "e")],
            &[remove(2)],
        ];
        assert!(sound.iter().all(|edits| check_edits(&leaf, edits).is_ok()));
        assert!(unsound.iter().all(|edits| check_edits(&leaf, edits).is_err()));
        assert!(check_edits(&page_with(1, &["z", "d"]), &[update(0), insert(1, "c")]).is_ok());
    }

    #[test]
    fn a_new_page_that_is_empty_or_out_of_order_is_refused() {
        let check = |level, keys: &[&str]| {
            let cells: Vec<_> = keys.iter().map(|key| Cell::new(key.as_bytes(), b"")).collect();
            let mut records = Records::default();
            records.format(PageId(0), 1, level, &cells);
            check_new_page(&records.bytes)
        };
        assert!(check(0, &["a", "b"]).is_ok() && check(1, &["z", "a", "b"]).is_ok());
        for keys in [&["b", "a"][..], &["a", "a"], &[]] {
            assert_eq!(check(0, keys), Err(BAD_EDIT.into()), "{keys:?}");
        }
    }

    #[test]
    fn no_guess_changes_the_spot_that_is_found() {
        let keys = ["b", "d", "f", "h", "j", "l", "n"];
        for leaf in (0..=keys.len()).map(|cells| page_with(0, &keys[..cells])) {
            for key in (b'a'..=b'o').map(|letter| [letter]) {
                let wanted = Spot::search(&leaf, &key).unwrap();
                for guess in 0..10 {
                    let found = Spot::near(&leaf, &key, guess).unwrap();
                    assert_eq!((found.slot, found.present), (wanted.slot, wanted.present));
                }
            }
        }
    }

    #[test]
    fn a_slot_that_holds_another_key_is_refused() {
        let leaf = page_with(0, &["b", "d"]);
        assert!(Spot::at(&leaf, b"d", Ok(1)).is_ok());
        assert!(Spot::at(&leaf, b"d", Ok(0)).is_err() && Spot::at(&leaf, b"d", Ok(2)).is_err());
    }
}
