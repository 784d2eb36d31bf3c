//! What a parent knows about a leaf, so that a write to the leaf can be logged without reading it (R14).
//!
//! A summary follows the child's id in the parent's cell. It is changed in the same batch as the leaf,
//! so it is true at every read point, and it needs no repair after a failover. It may say less than is
//! true, and a leaf need not have one. It proves three things:
//!
//! - **A cell fits,** by a lower bound on the leaf's free bytes.
//! - **The leaf will not be left empty,** by a lower bound on its cells.
//! - **A key is absent.** Keys such as `(account, payment)` rise with time in their later columns, which
//!   we call the suffix. A key is absent if its suffix is above the highest in the leaf. Concurrent
//!   clients' keys rise only roughly, so a [`Window`] of the latest keys covers those that come late.
//!
//! The proof of absence holds whichever columns make the suffix. A poor choice only costs reads.
//!
//! ```text
//! | child 4 | skipped columns 1 | top | room 2 | next 1 | cells 1 | middle | floor | fingerprints |
//! ```
//!
//! `top`, `middle` and `floor` are each a length and so many bytes. The last three fields are the window's.
//! Most summaries say nothing of keys, and have a short form that is known by its length:
//!
//! ```text
//! | child 4 | room in units of 32 bytes 1 | cells 1 |
//! ```

use std::borrow::Cow;

use ledgerline_log::page::{CAPACITY, Cell, compare_keys};
use ledgerline_log::{Malformed, Page};
use smallvec::SmallVec;

use super::CHILD_ID_BYTES;

/// Gives the length of a key's first column, or `None` if it has no whole one. Summaries depend on it,
/// so it is part of the stored format: a volume must always be opened with the same one.
pub type FirstColumn = fn(&[u8]) -> Option<usize>;

/// How summaries are written.
#[derive(Clone, Copy)]
pub(crate) struct SummaryFormat {
    pub columns: FirstColumn,
    /// Whether every node reads the short form, which release 0.3.0 does not.
    pub may_be_short: bool,
}

/// A summary as it is stored. It is empty for a leaf that has none.
pub(super) type Encoded = SmallVec<[u8; 64]>;

/// Suffixes are cut to this length. Those that agree so far prove nothing against each other.
const MAX_SUFFIX_BYTES: usize = 24;
const MAX_SKIPPED_COLUMNS: u8 = 4;
/// A leading column is skipped while each of its values has at least this many keys, on average.
const LEAST_KEYS_PER_PREFIX: usize = 4;
/// Bounds on the keys in each of a window's two generations. Windows stay in the parents, which must
/// fit the cache. So keys that come later still are left to filters and probes, which can be evicted.
const MIN_GENERATION: usize = 4;
const MAX_GENERATION: usize = 16;
/// The format allows this many, as the place in the ring is one byte.
const MAX_STORED_GENERATION: usize = 128;
/// A key that comes more than this many generations late is taken for a random one, which no window
/// of a useful size would cover.
const MAX_LATE_GENERATIONS: usize = 4;
/// The short form can give only a multiple of this as the room.
pub(super) const ROOM_UNIT: u16 = 32;
const _: () = assert!(CAPACITY / ROOM_UNIT as usize <= u8::MAX as usize);
const FINGERPRINT_BYTES: usize = 2;
const BAD_SUMMARY: Malformed = Malformed("summary of a leaf");

/// A leaf that has a summary has no external value, so any of its cells can be replaced or removed
/// without freeing pages.
#[derive(Clone)]
pub(super) struct Summary<'a> {
    /// The leaf has at least this many free bytes.
    pub room: u16,
    /// The leaf has at least this many cells.
    pub cells: u8,
    ceiling: Option<Ceiling<'a>>,
}

#[derive(Clone)]
struct Ceiling<'a> {
    /// How many leading columns are not part of the suffix. At least one.
    skipped: u8,
    /// No key's suffix is above this.
    top: &'a [u8],
    window: Option<Window<'a>>,
}

/// Fingerprints of the keys that were added last, in a ring of two generations.
#[derive(Clone)]
struct Window<'a> {
    /// A key whose suffix is above this has its fingerprint in the ring.
    floor: &'a [u8],
    /// A key whose suffix is above this has it in the generation that was written to last.
    middle: &'a [u8],
    /// The place in the ring for the next fingerprint.
    next: u8,
    fingerprints: Cow<'a, [u8]>,
}

/// How much a new summary should say about the keys, in order from least to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Detail {
    /// The summary says nothing of the keys, since the tree's writers do not ask whether one is
    /// new.
    RoomOnly,
    /// The highest suffix, and a window with so many keys in a generation, if that is not zero.
    Ceiling { generation: usize },
}

impl Detail {
    pub fn without_window(is_checked: bool) -> Self {
        if is_checked { Self::Ceiling { generation: 0 } } else { Self::RoomOnly }
    }

    /// The detail for a leaf of `cells` whose successor starts at `next`. If one prefix spans both, as in
    /// the middle of an account's history, then no new key of the leaf will be above its ceiling.
    pub fn before(self, next: &[u8], cells: &[Cell<'_>], columns: FirstColumn) -> Self {
        let is_spanned = |skipped| {
            let first = cells.first()?.key;
            Some(next.starts_with(&first[..prefix_bytes(first, skipped, columns)?]))
        };
        // The first test spares most leaves the pass that the second takes.
        let is_left_behind = is_spanned(1) == Some(true)
            && columns_to_skip(cells, columns).and_then(is_spanned) == Some(true);
        if is_left_behind { Self::RoomOnly } else { self }
    }
}

impl<'a> Summary<'a> {
    /// Reads the summary in a parent's cell, if there is one.
    #[inline]
    pub fn decode(child: &'a [u8]) -> Result<Option<Self>, Malformed> {
        match child.get(CHILD_ID_BYTES..) {
            Some([]) | None => Ok(None),
            Some(&[units, cells]) => {
                Ok(Some(Self { room: u16::from(units) * ROOM_UNIT, cells, ceiling: None }))
            }
            Some(encoded) => Self::take(encoded).map(Some).ok_or(BAD_SUMMARY),
        }
    }

    #[inline]
    fn take(mut input: &'a [u8]) -> Option<Self> {
        let take_suffix = |input: &mut &'a [u8]| {
            let length = *input.split_off_first()?;
            input.split_off(..length.into())
        };
        let skipped = *input.split_off_first()?;
        let top = take_suffix(&mut input)?;
        let (&[room_low, room_high, next, cells], mut input) = input.split_first_chunk()?;
        let mut window = None;
        if !input.is_empty() {
            let (middle, floor) = (take_suffix(&mut input)?, take_suffix(&mut input)?);
            let places = input.len() / FINGERPRINT_BYTES;
            let is_ring = input.len().is_multiple_of(2 * FINGERPRINT_BYTES)
                && usize::from(next) < places
                && places <= 2 * MAX_STORED_GENERATION;
            window = Some(is_ring.then_some(Window {
                floor,
                middle,
                next,
                fingerprints: input.into(),
            })?);
        }
        let ceiling = (skipped > 0).then_some(Ceiling { skipped, top, window });
        Some(Self { room: u16::from_le_bytes([room_low, room_high]), cells, ceiling })
    }

    #[inline]
    pub fn encode(&self, format: SummaryFormat) -> Encoded {
        let [room_low, room_high] = self.room.to_le_bytes();
        let Some(Ceiling { skipped, top, window }) = &self.ceiling else {
            return match format.may_be_short && self.room.is_multiple_of(ROOM_UNIT) {
                true => Encoded::from_slice(&[(self.room / ROOM_UNIT) as u8, self.cells]),
                false => Encoded::from_slice(&[0, 0, room_low, room_high, 0, self.cells]),
            };
        };
        let put_suffix = |out: &mut Encoded, suffix: &[u8]| {
            out.push(suffix.len() as u8);
            out.extend_from_slice(suffix);
        };
        let mut out = Encoded::new();
        out.push(*skipped);
        put_suffix(&mut out, top);
        let next = window.as_ref().map_or(0, |window| window.next);
        out.extend_from_slice(&[room_low, room_high, next, self.cells]);
        if let Some(window) = window {
            put_suffix(&mut out, window.middle);
            put_suffix(&mut out, window.floor);
            out.extend_from_slice(&window.fingerprints);
        }
        out
    }

    /// Summarizes a leaf with exactly these cells, unless one of them is external.
    pub fn of(cells: &[Cell<'a>], detail: Detail, columns: FirstColumn) -> Option<Self> {
        if cells.iter().any(|cell| cell.external) {
            return None;
        }
        let ceiling = match detail {
            Detail::RoomOnly => None,
            Detail::Ceiling { generation } => Ceiling::of(cells, generation, columns),
        };
        let mut summary = Self { room: 0, cells: 0, ceiling };
        summary.set_size(cells.iter().map(Cell::size).sum(), cells.len());
        Some(summary)
    }

    /// Records the leaf's exact size.
    pub fn set_size(&mut self, used_bytes: usize, cells: usize) {
        self.room = (CAPACITY - used_bytes) as u16;
        self.cells = cells.try_into().unwrap_or(u8::MAX);
    }

    /// Returns true only if the leaf does not have the key. False proves nothing.
    #[inline]
    pub fn proves_absent(&self, key: &[u8], columns: FirstColumn) -> bool {
        let Some(ceiling) = &self.ceiling else { return false };
        let Some(suffix) = suffix_of(key, ceiling.skipped, columns) else { return false };
        is_above(suffix, ceiling.top)
            || ceiling.window.as_ref().is_some_and(|window| {
                is_above(suffix, window.floor) && !window.has(fingerprint(key))
            })
    }

    /// Whether the key is probably one of the last few that the leaf gained.
    pub fn remembers(&self, key: &[u8]) -> bool {
        let window = self.ceiling.as_ref().and_then(|ceiling| ceiling.window.as_ref());
        window.is_some_and(|window| window.has(fingerprint(key)))
    }

    /// Keeps the summary true of a leaf that gains this key. The caller accounts for its size.
    /// Says whether the key came in time for the window.
    #[inline]
    pub fn add_key(&mut self, key: &'a [u8], columns: FirstColumn) -> bool {
        let Some(ceiling) = &mut self.ceiling else { return false };
        let Some(suffix) = suffix_of(key, ceiling.skipped, columns) else {
            self.forget_keys();
            return false;
        };
        let top = ceiling.top;
        // A new window would not cover a late key. With random keys it would only double the size of the parents.
        if ceiling.window.is_none() && !is_above(suffix, top) {
            return false;
        }
        ceiling.top = higher(top, suffix);
        ceiling.window.get_or_insert_with(|| Window::above(top)).add(key, suffix, top)
    }

    /// Doubles the window, within its bound. That needs no leaf, as the window covers no more than
    /// before until further keys have filled it.
    pub fn widen_window(&mut self) {
        let window = self.ceiling.as_mut().and_then(|ceiling| ceiling.window.as_mut());
        let Some(window) = window.filter(|it| 2 * it.generation() <= MAX_GENERATION) else {
            return;
        };
        tracing::debug!("widening a window without its leaf");
        // The whole of the old ring becomes the generation that was written to last.
        let bytes = window.fingerprints.len();
        window.fingerprints.to_mut().resize(2 * bytes, 0);
        window.next = window.generation() as u8;
        window.middle = window.floor;
    }

    #[inline]
    pub fn has_ceiling(&self) -> bool {
        self.ceiling.is_some()
    }

    pub fn forget_keys(&mut self) {
        self.ceiling = None;
    }

    /// The detail that this summary has.
    pub fn detail(&self) -> Detail {
        match &self.ceiling {
            None => Detail::RoomOnly,
            Some(Ceiling { window, .. }) => {
                Detail::Ceiling { generation: window.as_ref().map_or(0, Window::generation) }
            }
        }
    }

    /// If `key` is new to `leaf` and came too late for the window, the detail that would suit the leaf
    /// better: a larger window that covers such keys, or a smaller one if none could.
    pub fn detail_for_late(&self, key: &[u8], leaf: &Page, columns: FirstColumn) -> Option<Detail> {
        let Ceiling { skipped, top, window } = self.ceiling.as_ref()?;
        let suffix = suffix_of(key, *skipped, columns)?;
        if is_above(suffix, window.as_ref().map_or(top, |window| window.floor)) {
            return None;
        }
        let is_later = |slot: &usize| {
            suffix_of(leaf.cell(*slot).key, *skipped, columns)
                .is_some_and(|it| !is_above(suffix, it))
        };
        let lateness =
            MIN_GENERATION * (1 + (0..leaf.len()).step_by(MIN_GENERATION).filter(is_later).count());
        let present = window.as_ref().map_or(0, Window::generation).max(MIN_GENERATION);
        let generation = match lateness <= MAX_LATE_GENERATIONS * present {
            true => lateness.next_power_of_two().max(2 * present).min(MAX_GENERATION),
            false if present > MIN_GENERATION => present / 2,
            false => return None,
        };
        Some(Detail::Ceiling { generation }).filter(|&better| better != self.detail())
    }

    /// Whether all that the summary says of `leaf` is so.
    pub fn is_true_of(&self, leaf: &Page, columns: FirstColumn) -> bool {
        let mut cells = (0..leaf.len()).map(|slot| leaf.cell(slot));
        usize::from(self.room) + leaf.used() <= CAPACITY
            && usize::from(self.cells) <= leaf.len()
            && cells.all(|cell| !cell.external && !self.proves_absent(cell.key, columns))
    }
}

/// The summary of a leaf with exactly these cells.
pub(super) fn summarize(cells: &[Cell<'_>], detail: Detail, format: SummaryFormat) -> Encoded {
    let Some(mut summary) = Summary::of(cells, detail, format.columns) else {
        return Encoded::new();
    };
    if !summary.has_ceiling() {
        summary.room -= summary.room % ROOM_UNIT;
    }
    summary.encode(format)
}

impl<'a> Ceiling<'a> {
    /// Makes the ceiling of a leaf with these cells, or returns `None` if some key has no suffix.
    /// Keys of one column are left out, since new ones either go to the end of the tree, which is
    /// cached, or follow no order at all.
    fn of(cells: &[Cell<'a>], generation: usize, columns: FirstColumn) -> Option<Self> {
        let skipped = columns_to_skip(cells, columns)?;
        let mut suffixes = cells.iter().map(|cell| suffix_of(cell.key, skipped, columns));
        if generation == 0 {
            let top = suffixes.try_fold(&[][..], |top, suffix| Some(higher(top, suffix?)))?;
            return Some(Self { skipped, top, window: None });
        }

        // The keys with the highest suffixes make the window's first generation.
        let mut keys = Vec::with_capacity(cells.len());
        for (suffix, cell) in suffixes.zip(cells) {
            keys.push((suffix?, cell.key));
        }
        let mut floor = &[][..];
        if keys.len() > generation {
            let highest_first =
                |left: &(&[u8], _), right: &(&[u8], _)| compare_keys(right.0, left.0);
            floor = keys.select_nth_unstable_by(generation, highest_first).1.0;
            keys.truncate(generation);
        }
        let mut fingerprints: Vec<u8> = keys.iter().flat_map(|(_, key)| fingerprint(key)).collect();
        fingerprints.resize(2 * generation * FINGERPRINT_BYTES, 0);
        let top = keys.iter().map(|&(suffix, _)| suffix).reduce(higher)?;
        let next = generation as u8;
        let fingerprints = fingerprints.into();
        Some(Self {
            skipped,
            top,
            window: Some(Window { floor, middle: floor, next, fingerprints }),
        })
    }
}

impl<'a> Window<'a> {
    /// The smallest window, for a leaf whose suffixes are all at most `top`.
    fn above(top: &'a [u8]) -> Self {
        let fingerprints = Cow::Borrowed(&[0; 2 * MIN_GENERATION * FINGERPRINT_BYTES][..]);
        Self { floor: top, middle: top, next: 0, fingerprints }
    }

    fn generation(&self) -> usize {
        self.fingerprints.len() / (2 * FINGERPRINT_BYTES)
    }

    #[inline]
    fn has(&self, fingerprint: [u8; FINGERPRINT_BYTES]) -> bool {
        self.fingerprints.as_chunks().0.contains(&fingerprint)
    }

    /// Adds a key to the window, unless it comes too late. `top` is the leaf's highest suffix before
    /// this key came.
    #[inline]
    fn add(&mut self, key: &[u8], suffix: &[u8], top: &'a [u8]) -> bool {
        if !is_above(suffix, self.floor) {
            return false;
        }
        let place = usize::from(self.next);
        let generation = self.generation();
        // The older generation is about to be overwritten, so the floor must cover its keys.
        if place.is_multiple_of(generation) {
            self.floor = std::mem::replace(&mut self.middle, top);
        }
        self.fingerprints.to_mut().as_chunks_mut().0[place] = fingerprint(key);
        self.next = ((place + 1) % (2 * generation)) as u8;
        true
    }
}

/// Skips the first column, and each further one that only tells a few groups of keys apart, as
/// `account` does in `(tenant, account, payment)`. At least one column is left.
fn columns_to_skip(cells: &[Cell<'_>], columns: FirstColumn) -> Option<u8> {
    let first = cells.first()?.key;
    prefix_bytes(first, 1, columns)?;
    let groups_keys = |skipped: &u8| {
        let prefix = |cell: &Cell<'_>| prefix_bytes(cell.key, *skipped, columns);
        let differ = |pair: &&[Cell<'_>]| {
            prefix(&pair[0]).is_none_or(|bytes| !pair[1].key.starts_with(&pair[0].key[..bytes]))
        };
        prefix_bytes(first, *skipped, columns).is_some()
            && (1 + cells.windows(2).filter(differ).count()) * LEAST_KEYS_PER_PREFIX <= cells.len()
    };
    Some((2..=MAX_SKIPPED_COLUMNS).take_while(groups_keys).last().unwrap_or(1))
}

/// The length of the first `count` columns, if something follows them.
#[inline]
fn prefix_bytes(key: &[u8], count: u8, columns: FirstColumn) -> Option<usize> {
    let bytes = (0..count).try_fold(0, |bytes, _| Some(bytes + columns(key.get(bytes..)?)?))?;
    (bytes < key.len()).then_some(bytes)
}

#[inline]
fn suffix_of(key: &[u8], skipped: u8, columns: FirstColumn) -> Option<&[u8]> {
    let suffix = &key[prefix_bytes(key, skipped, columns)?..];
    Some(&suffix[..suffix.len().min(MAX_SUFFIX_BYTES)])
}

#[inline]
fn is_above(suffix: &[u8], bound: &[u8]) -> bool {
    compare_keys(suffix, bound).is_gt()
}

#[inline]
fn higher<'a>(left: &'a [u8], right: &'a [u8]) -> &'a [u8] {
    if is_above(right, left) { right } else { left }
}

#[inline]
fn fingerprint(key: &[u8]) -> [u8; FINGERPRINT_BYTES] {
    (xxhash_rust::xxh3::xxh3_64(key) as u16).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    fn two_bytes(key: &[u8]) -> Option<usize> {
        (key.len() >= 2).then_some(2)
    }

    const FORMAT: SummaryFormat = SummaryFormat { columns: two_bytes, may_be_short: true };

    fn key(columns: &[u16]) -> Vec<u8> {
        columns.iter().flat_map(|column| column.to_be_bytes()).collect()
    }

    fn stored(summary: &Summary<'_>) -> Vec<u8> {
        [&[0; CHILD_ID_BYTES], &summary.encode(FORMAT)[..]].concat()
    }

    fn summarize(keys: &BTreeSet<Vec<u8>>, generation: usize) -> Vec<u8> {
        let cells: Vec<_> = keys.iter().take(600).map(|key| Cell::new(key, &[])).collect();
        stored(&Summary::of(&cells, Detail::Ceiling { generation }, two_bytes).unwrap())
    }

    #[test]
    fn no_key_that_was_added_is_ever_proved_absent_and_most_late_ones_are_until_then() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let generation = *[0, 4, 32, 128].choose(&mut rng).unwrap();
            let lateness = 1 << (seed % 10);
            let mut keys = BTreeSet::from([key(&[0, 0])]);
            let mut child = summarize(&keys, generation);
            let mut unproved = 0;
            for time in 1000..1400 {
                let new =
                    key(&[rng.random_range(0..3), 4 * (time - rng.random_range(0..lateness))]);
                let mut summary = Summary::decode(&child).unwrap().unwrap();
                unproved +=
                    usize::from(!keys.contains(&new) && !summary.proves_absent(&new, two_bytes));
                summary.add_key(&new, two_bytes);
                if rng.random_ratio(1, 30) {
                    summary.widen_window();
                }
                child = stored(&summary);
                keys.insert(new);
                if rng.random_ratio(1, 50) {
                    child = summarize(&keys, generation);
                }
                let summary = Summary::decode(&child).unwrap().unwrap();
                assert!(keys.iter().all(|key| !summary.proves_absent(key, two_bytes)), "{seed}");
            }
            assert!(2 * usize::from(lateness) > generation || unproved < 8, "{seed}: {unproved}");
        }
    }

    #[test]
    fn the_suffix_starts_at_the_first_column_that_tells_most_keys_apart() {
        let skipped = |key_of: fn(u16) -> Vec<u8>| {
            let keys: Vec<_> = (0..100).map(key_of).collect();
            let cells: Vec<_> = keys.iter().map(|key| Cell::new(key, &[])).collect();
            columns_to_skip(&cells, two_bytes)
        };
        assert_eq!(skipped(|row| key(&[row])), None);
        assert_eq!(skipped(|row| key(&[row, 7])), Some(1));
        assert_eq!(skipped(|row| key(&[row / 60, row])), Some(1));
        assert_eq!(skipped(|row| key(&[1, row / 60, row])), Some(2));
        assert_eq!(skipped(|row| key(&[row / 60, row, 1])), Some(1));
    }

    #[test]
    fn only_a_leaf_in_the_middle_of_one_history_goes_without_a_ceiling() {
        let has_ceiling = |key_of: fn(u16) -> Vec<u8>| {
            let keys: Vec<_> = (0..100).map(key_of).collect();
            let cells: Vec<_> = keys.iter().map(|key| Cell::new(key, &[])).collect();
            Detail::without_window(true).before(&key_of(100), &cells, two_bytes) != Detail::RoomOnly
        };
        assert!(!has_ceiling(|row| key(&[7, row])));
        assert!(!has_ceiling(|row| key(&[1, 7, row])));
        assert!(has_ceiling(|row| key(&[row / 100, row])));
        assert!(has_ceiling(|row| key(&[row / 60, row])));
        assert!(has_ceiling(|row| key(&[1, row / 60, row])));
    }

    #[test]
    fn the_stored_forms_are_pinned_and_the_short_one_waits_for_the_upgrade() {
        let (key, old) = (key(&[1, 2]), SummaryFormat { may_be_short: false, ..FORMAT });
        let cells = [Cell::new(&key, &[0; 20])];
        let forms: [(_, _, &[u8], _); 3] = [
            (Detail::RoomOnly, FORMAT, &[254, 1], 8128),
            (Detail::RoomOnly, old, &[0, 0, 0xc0, 0x1f, 0, 1], 8128),
            (Detail::without_window(true), FORMAT, &[1, 2, 0, 2, 0xcc, 0x1f, 0, 1], 8140),
        ];
        for (detail, format, bytes, room) in forms {
            assert_eq!(super::summarize(&cells, detail, format)[..], *bytes);
            let child = [&[0; CHILD_ID_BYTES], bytes].concat();
            let summary = Summary::decode(&child).unwrap().unwrap();
            assert!(summary.room == room && summary.cells == 1 && summary.detail() == detail);
        }
    }

    #[test]
    fn nonsense_is_an_error_or_a_summary_that_can_be_used() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..100_000 {
            let child: Vec<u8> =
                (0..rng.random_range(0..30)).map(|_| rng.random_range(0..4)).collect();
            if let Ok(Some(mut summary)) = Summary::decode(&child) {
                summary.proves_absent(&[1, 2, 3], two_bytes);
                summary.add_key(&[1, 2, 3], two_bytes);
                assert!(!summary.proves_absent(&[1, 2, 3], two_bytes));
            }
        }
    }
}
