//! The bounds on one object, on a database's catalog, and on all of those. Every node holds all of it in memory, and must
//! read it before anyone can log in. Sizes are those before compression.

use std::ops::Bound;

use ledgerline_engine::{Direction, Transaction, TreeId};
use ledgerline_value::{Result, SqlError, error};

use crate::encoding::{encode_within, plain_bytes};
use crate::store::HEADER_KEY;
use crate::{Catalog, CatalogCache, EngineResult, Object, Oid};

const MAX_OBJECT_BYTES: usize = 32 << 20;
/// Beyond this only a superuser adds to the catalog, so nobody else can keep one from acting.
const MAX_CATALOG_BYTES: usize = 256 << 20;
/// The same for all databases together. It is more, so that filling one stops no other.
const MAX_VOLUME_BYTES: usize = 2 * MAX_CATALOG_BYTES;
/// Dropping a column may add a few bytes, and should work in a full catalog. So a
/// transaction that adds no more than this may use the reserve.
const SMALL_GROWTH_BYTES: usize = 256;
const RESERVE_BYTES: usize = 16 << 20;

/// What a transaction's changes do to the catalog's size.
#[derive(Clone, Debug, Default)]
pub(crate) struct Growth {
    /// The present size of each object that it has changed.
    sizes: imbl::OrdMap<Oid, usize>,
    /// It has the claims on those, so this is the same over any later catalog.
    bytes: isize,
    /// Whether a change that is not exempt from the bound has made an object larger.
    is_bounded: bool,
}

impl Growth {
    /// Fails if the changes would leave `committed` too large. Those that do not add to it never fail.
    pub fn check(&self, committed: &Catalog) -> Result<()> {
        self.check_total(
            committed.stored_bytes.saturating_add_signed(self.bytes),
            MAX_CATALOG_BYTES,
            "objects",
        )
    }

    fn may_be_refused(&self) -> bool {
        self.is_bounded && self.bytes > 0
    }

    fn check_total(&self, total: usize, limit: usize, of_all: &str) -> Result<()> {
        let reserve =
            if self.bytes <= SMALL_GROWTH_BYTES.cast_signed() { RESERVE_BYTES } else { 0 };
        if !self.may_be_refused() || total <= limit + reserve {
            return Ok(());
        }
        Err(error!(
            PROGRAM_LIMIT_EXCEEDED,
            "the definitions of all {of_all} exceed {} MB",
            limit >> 20
        )
        .with_hint("Drop objects that are not needed. A superuser can still add more."))
    }
}

/// The size of all databases' definitions, by generation: before and after the last change that was sealed,
/// since that may not have committed.
pub(crate) type VolumeSizes = [Option<(u64, usize)>; 2];

impl CatalogCache {
    /// Fails if the changes in `catalog` leave all the databases too large together. The caller holds the
    /// header's lock, and gives its generations before and after.
    pub(crate) async fn check_volume(
        &self,
        txn: &mut Transaction,
        catalog: &Catalog,
        [before, after]: [u64; 2],
    ) -> Result<()> {
        let Some(changes) = &catalog.changes else { return Ok(()) };
        let growth = &changes.growth;
        // The objects that come or go with a database are in no transaction's growth.
        let is_database = |it: &Catalog, oid| matches!(it.object(oid), Some(Object::Database(_)));
        let is_counted = changes
            .objects
            .iter()
            .all(|&oid| is_database(catalog, oid) == is_database(&changes.base, oid));
        let known = self.volume_sizes.lock().into_iter().flatten().find(|it| it.0 == before);
        let total = match known.filter(|_| is_counted) {
            Some((_, bytes)) => bytes.saturating_add_signed(growth.bytes),
            None if growth.may_be_refused() => measure_volume(txn).await?,
            None => return Ok(()),
        };
        let earlier = is_counted.then(|| (before, total.saturating_add_signed(-growth.bytes)));
        *self.volume_sizes.lock() = [known.or(earlier), Some((after, total))];
        growth.check_total(total, MAX_VOLUME_BYTES, "databases")
    }
}

/// Adds up the objects of all databases, as the transaction would leave them.
async fn measure_volume(txn: &mut Transaction) -> Result<usize> {
    let (snapshot, mut total) = (txn.latest().sql()?, 0);
    let (low, high) = (Bound::Excluded(HEADER_KEY), Bound::Unbounded);
    let mut objects = txn.scan(&snapshot, TreeId::CATALOG, low, high, Direction::Forward);
    while let Some((_, bytes)) = objects.next(txn).await.sql()? {
        total += plain_bytes(bytes);
    }
    Ok(total)
}

impl Catalog {
    /// Roughly the memory of what its transaction has added, which is kept both encoded and decoded.
    pub fn uncommitted_bytes(&self) -> usize {
        const BYTES_PER_OBJECT: usize = 1024;
        self.changes.as_ref().map_or(0, |changes| {
            let Growth { sizes, bytes, .. } = &changes.growth;
            usize::try_from(*bytes).map_or(0, |bytes| 2 * bytes + sizes.len() * BYTES_PER_OBJECT)
        })
    }

    /// An object that an earlier build stored may be over the bound, and may stay as large as it is.
    pub(crate) fn encode_object(&self, object: &Object) -> Result<Vec<u8>> {
        let limit = MAX_OBJECT_BYTES.max(self.object_bytes(object.oid()));
        encode_within(object, limit).ok_or_else(object_too_large)
    }

    /// The transaction's growth once the object has `bytes`, which is zero if it is erased.
    pub(crate) fn growth_with(&self, oid: Oid, bytes: usize, is_exempt: bool) -> Result<Growth> {
        let mut growth = self.changes.as_ref().map(|it| it.growth.clone()).unwrap_or_default();
        let added = bytes.cast_signed() - self.object_bytes(oid).cast_signed();
        growth.sizes.insert(oid, bytes);
        growth.bytes += added;
        if added > 0 && !is_exempt {
            growth.is_bounded = true;
            growth.check(self.unchanged())?;
        }
        Ok(growth)
    }

    fn object_bytes(&self, oid: Oid) -> usize {
        let changed = self.changes.as_ref().and_then(|it| it.growth.sizes.get(&oid).copied());
        let stored = self.stored.binary_search_by_key(&oid, |(oid, _)| *oid);
        changed.unwrap_or_else(|| stored.map_or(0, |at| plain_bytes(&self.stored[at].1)))
    }
}

/// For DDL whose parts can be far larger than its text, to stop before it has built them all.
pub fn check_object_bytes(bytes: usize) -> Result<()> {
    if bytes <= MAX_OBJECT_BYTES { Ok(()) } else { Err(object_too_large()) }
}

fn object_too_large() -> SqlError {
    error!(PROGRAM_LIMIT_EXCEEDED, "an object's definition exceeds {} MB", MAX_OBJECT_BYTES >> 20)
}
