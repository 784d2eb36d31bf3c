//! What the catalog records of upgrades, and how it reads what format 9 stored in other places.
//!
//! The header counts the migrations that have finished, which `sql/src/ddl/upgrades` runs in order. This
//! build writes a header in the last release's format until every node has left that, and then in its own.
//!
//! A past moment of an archive can be opened read-only, and is then never migrated. So a fact that has only
//! moved to a field is moved whenever its object is read, and is stored there with the object's next change.

use std::sync::Arc;

use ledgerline_engine::{RowLock, Transaction, TreeId, Wait};
use ledgerline_value::Result;

use crate::store::{HEADER_KEY, decode_header};
use crate::{Catalog, EngineResult, Object, Slot};

/// How many migrations this release has. A new volume needs none of them, and begins with this count.
pub const MIGRATIONS: u32 = 5;
/// The migration that waits until every node runs this release, and whose record raises the catalog's version.
/// Until then the last release reads the volume, and may become its writer again.
pub const SHUTS_OUT_LAST_RELEASE: u32 = 5;

impl Catalog {
    /// How many migrations have finished.
    pub fn migrations(&self) -> u32 {
        self.header.migrations
    }

    /// Whether the migration `number` has finished. The first shuts out the releases with format 9.
    pub fn has_migration(&self, number: u32) -> bool {
        self.migrations() >= number
    }
}

/// Records in `txn` that the migrations up to `number` have finished.
pub async fn record(txn: &mut Transaction, number: u32) -> Result<()> {
    let locked = txn.lock_row(TreeId::CATALOG, HEADER_KEY, RowLock::NoKeyUpdate, Wait::Block);
    let previous = decode_header(locked.await.sql()?.as_deref())?;
    let position = previous.position();
    let mut header = previous.followed_by(position, Vec::new(), 0);
    header.migrations = header.migrations.max(number);
    txn.put(TreeId::CATALOG, HEADER_KEY, &header.to_bytes()).await.sql()
}

/// Format 9 kept a table's former ancestors among its options.
pub(crate) fn move_to_fields(object: &mut Object) {
    let ancestor_in = |option: &String| option.strip_prefix("detached_from=")?.parse().ok();
    let Object::Relation(relation) = object else { return };
    if let Some(table) = Arc::make_mut(relation).table_mut() {
        let ancestors: Vec<crate::Oid> = table.options.iter().filter_map(ancestor_in).collect();
        table.options.retain(|option| ancestor_in(option).is_none());
        table.detached_from.extend(ancestors);
    }
}

impl Slot {
    /// Format 9 kept a dropped slot as a temporary one, under a name that no client can give.
    pub fn move_to_fields(&mut self) {
        if let Some(name) = self.name.strip_suffix("-dropped") {
            (self.name, self.is_temporary, self.is_dropped) = (name.to_owned(), false, true);
        }
    }
}

/// Writes a header as a release with format 9 wrote it.
#[cfg(feature = "testing")]
pub async fn set_earlier_format(txn: &mut Transaction) {
    let snapshot = txn.latest().expect("this is the writer");
    let stored = crate::store::read_header(txn, &snapshot).await.expect("it has a catalog");
    let mut bytes = crate::store::Header::new(stored.position(), 0).to_bytes();
    bytes[0] = crate::encoding::OLDEST_CATALOG_VERSION;
    txn.put(TreeId::CATALOG, HEADER_KEY, &bytes).await.expect("this is the writer");
}

/// Writes a header as the last release wrote it.
#[cfg(feature = "testing")]
pub async fn set_last_releases_format(txn: &mut Transaction) {
    let snapshot = txn.latest().expect("this is the writer");
    let stored = crate::store::read_header(txn, &snapshot).await.expect("it has a catalog");
    let header = crate::store::Header::new(stored.position(), SHUTS_OUT_LAST_RELEASE - 1);
    txn.put(TreeId::CATALOG, HEADER_KEY, &header.to_bytes()).await.expect("this is the writer");
}
