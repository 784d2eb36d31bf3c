//! B+trees: how they lie in pages, how they are read, and how a batch of rows changes them.
//!
//! An inner cell holds a child and the lowest key that may be in it; the first cell's key means
//! nothing. A leaf's cell may also hold a summary of it. A root never moves. Leaves have no links to their siblings, so a split or an emptied
//! leaf touches only the page and its parent.

mod blind;
mod check;
mod external;
mod fill;
mod futility;
mod gap;
mod hint;
mod key_prefetch;
mod look_ahead;
mod lookup;
mod merge;
mod parents;
mod path;
mod plan;
mod prebuilt;
mod prefetch;
mod prepaid;
mod presplit;
mod sample;
mod scan;
mod shadow;
mod shares;
mod space;
mod split;
mod staging;
mod stride;
mod summary;
mod survey;
mod unerased;
mod upkeep;
mod vacancy;

pub(crate) use blind::HEADROOM;
pub(crate) use check::check_stretch;
pub use check::{BadPage, Stretch};
pub(crate) use external::External;
pub(crate) use gap::Gap;
pub(crate) use hint::Hint;
pub(crate) use key_prefetch::{Arrival, GroupDescents};
pub use key_prefetch::{KeyPrefetch, Purpose};
use ledgerline_log::page::{CAPACITY, Cell};
use ledgerline_log::{Lsn, Malformed, Page, PageId};
pub(crate) use lookup::{
    Found, Need, find_leaf_to_probe, first_uncached_page, lookup, lookup_for, lookup_locked,
    lookup_near, lookup_short,
};
pub(crate) use merge::{AsRow, Merger, Row, Work, read_pinned};
pub(crate) use parents::Lifts;
pub(crate) use plan::{Plan, Records, check_new_page};
pub(crate) use prebuilt::{Anchored, PrebuiltRun, Reservation};
pub(crate) use prefetch::prefetch_inner_pages;
pub(crate) use presplit::most_splits_ahead;
pub(crate) use sample::sample_leaves;
pub use sample::spread;
pub use scan::Direction;
pub(crate) use scan::{KeyRange, Rows, Scan};
pub(crate) use shadow::{ChangedPages, Relinks, Replaced, Shadow, Shadower};
pub(crate) use shares::Shares;
pub use space::maps_space;
pub(crate) use space::{Extent, Space, bitmaps_below, count_region, has_marks, open_regions};
pub(crate) use staging::{
    Candidate, MAX_STAGED_LEAVES, MIN_STAGED_ROWS, PAGES_PER_STEP, Sorted, Staged, Stager, Watch,
    leaves_from,
};
pub use stride::Stride;
pub(crate) use stride::key_after;
pub use summary::FirstColumn;
pub(crate) use summary::SummaryFormat;
pub use survey::TreeSize;
pub(crate) use survey::{Rank, detach_root, estimate_size, list_pages};
pub(crate) use unerased::Backlog;
pub(crate) use upkeep::LeafNotes;
pub(crate) use vacancy::Vacancy;

/// The longest key. It leaves room in a cell for the reference to an external value.
pub const MAX_KEY_BYTES: usize = 2700;
/// The longest value. An external value is one extent, which must fit in one region of the volume.
pub const MAX_VALUE_BYTES: usize = 200 << 20;
/// Three cells always fit a page, so a split always makes progress.
const MAX_CELL_BYTES: usize = CAPACITY / 3;

/// This page is touched by each batch that changes the catalog, so that a replica need not cache
/// the catalog to notice.
pub(crate) const CATALOG_STAMP: PageId = PageId(5);
/// This page holds what [`Space`] must remember across a failover.
const SPACE_HEADER: PageId = PageId(6);
/// The first bitmap, the roots of the built-in trees, the two pages above, the log's clock, and spares.
/// Page 8 is unused, but is not empty in every volume. Pages 9 and 11 have the region's record, and 10 a clone's.
const RESERVED_PAGES: usize = 16;
/// The `tree` of a page that belongs to none.
pub(crate) const NO_TREE: u64 = 0;

const BAD_TREE: Malformed = Malformed("tree");

/// Names a tree: its root page, under a serial number that keeps the id from being used twice.
/// Reading a tree that a snapshot does not have fails with `ConcurrentUpdate`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TreeId(pub u64);

impl TreeId {
    /// The catalog's tree. It exists, empty, in a new volume, as the other built-in trees do.
    pub const CATALOG: Self = Self(1);
    /// Trees that are dropped, or not yet published. A new writer frees them all.
    pub(crate) const DOOMED: Self = Self(2);
    /// The positions of sequences, and of transactions' ids.
    pub const COUNTERS: Self = Self(3);
    /// Trees that ever had an external value. Others can be freed without reading their leaves.
    pub(crate) const WITH_EXTERNALS: Self = Self(4);
    /// The change log's consumers and their positions, which the layer above keeps.
    pub const SLOTS: Self = Self(13);
    pub(crate) const CHANGES: Self = Self(14);
    /// Its one row has the length of all commits that the change log has ever had.
    pub(crate) const CHANGES_LENGTH: Self = Self(15);

    #[inline]
    pub(crate) fn root(self) -> PageId {
        PageId(self.0 & u64::from(u32::MAX))
    }

    /// Counts the trees that were created up to this one.
    #[inline]
    pub(crate) fn serial(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }

    #[inline]
    pub(crate) fn is_built_in(self) -> bool {
        self.0 < RESERVED_PAGES as u64
    }

    /// Encodes this tree as a key of a built-in one.
    pub(crate) fn key(self) -> [u8; 8] {
        self.0.to_be_bytes()
    }

    /// Checks a page that was reached from one of level `above`, or is the root.
    #[inline]
    fn check(self, page: &Page, above: Option<u8>) -> crate::Result<()> {
        match above {
            None if page.tree() == self.0 => Ok(()),
            None if self.is_built_in() && page.lsn() == Lsn::ZERO => Ok(()),
            None => Err(crate::Error::ConcurrentUpdate),
            Some(level) if page.tree() == self.0 && page.level() == level - 1 => Ok(()),
            Some(_) => Err(BAD_TREE.into()),
        }
    }
}

/// The slot of an inner page that leads to `key`.
#[inline]
fn route(page: &Page, key: &[u8]) -> usize {
    page.search(1, key).unwrap_or_else(|after| after - 1)
}

#[inline]
fn child(page: &Page, slot: usize) -> Result<PageId, Malformed> {
    if slot >= page.len() {
        return Err(BAD_TREE);
    }
    let bytes = page.cell(slot).value.first_chunk().ok_or(BAD_TREE)?;
    Ok(PageId(u32::from_le_bytes(*bytes).into()))
}

/// The value of an inner cell: the child's id, and then its summary if it has one.
type ChildValue = smallvec::SmallVec<[u8; 64]>;

const CHILD_ID_BYTES: usize = 4;

#[inline]
fn child_value(id: PageId, summary: &[u8]) -> ChildValue {
    let mut value = ChildValue::from_slice(&(id.0 as u32).to_le_bytes());
    value.extend_from_slice(summary);
    value
}

/// Reads the id in a value that [`child_value`] made.
#[inline]
fn child_id(value: &[u8]) -> PageId {
    PageId(u32::from_le_bytes(*value.first_chunk().expect("a child's value has its id")).into())
}

/// Makes the cell of an inner page. It leaves the summary out if the key is too long for both.
#[inline]
fn inner_cell<'a>(key: &'a [u8], value: &'a [u8]) -> Cell<'a> {
    let cell = Cell::new(key, value);
    if cell.size() <= MAX_CELL_BYTES { cell } else { Cell::new(key, &value[..CHILD_ID_BYTES]) }
}
