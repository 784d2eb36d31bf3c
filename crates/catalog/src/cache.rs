//! The committed catalogs that a node's sessions in one database share, and its counter of oids.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_engine::{Snapshot, Transaction};
use ledgerline_value::{Result, state};
use tokio::sync::Notify;

use crate::EngineResult;
use crate::amend::Sources;
use crate::load::load;
use crate::oids::{Counter, Position};
use crate::store::{Origin, read_header};
use crate::{Catalog, DatabaseId};
use ledgerline_value::panics::Mutex;

/// A statement may take its snapshot, and only ask for that catalog after more DDL has committed.
const KEPT_VERSIONS: usize = 4;

pub struct CatalogCache {
    database: DatabaseId,
    /// The objects that are part of the program and not of the volume. Every catalog has them too.
    system: &'static Catalog,
    versions: Mutex<Versions>,
    /// Waiters are notified here when a load ends, however it ends.
    loaded: Notify,
    /// One for all databases. Locked before `versions`.
    pub(crate) oids: Arc<Mutex<Counter>>,
}

#[derive(Default)]
struct Versions {
    /// The cached catalogs, each with its [`Snapshot::catalog_version`], the newest first.
    kept: VecDeque<(u64, Arc<Catalog>)>,
    /// Whether a session is loading a catalog. After DDL one session reads the tree, and the rest
    /// wait for it.
    is_loading: bool,
    /// Whether the last load found no such database.
    is_dropped: bool,
}

/// The right to load, which is given up even if the load is abandoned.
struct Loading<'a>(&'a CatalogCache);

impl CatalogCache {
    /// Makes the first database's.
    pub fn new(system: &'static Catalog) -> CatalogCache {
        CatalogCache {
            database: DatabaseId::FIRST,
            system,
            versions: Mutex::default(),
            loaded: Notify::new(),
            oids: Arc::default(),
        }
    }

    /// Makes another database's, on the same node.
    pub fn sibling(&self, database: DatabaseId) -> CatalogCache {
        CatalogCache { database, oids: self.oids.clone(), ..CatalogCache::new(self.system) }
    }

    pub fn database(&self) -> DatabaseId {
        self.database
    }

    pub fn is_dropped(&self) -> bool {
        self.versions.lock().is_dropped
    }

    /// Makes `catalog` the one that the transaction's next statement sees. A session keeps its
    /// `Arc` for good, starting from the default; unless there was DDL, this compares two integers.
    ///
    /// Above READ COMMITTED this takes the transaction's snapshot, and the catalog is the one in it,
    /// amended if there is a newer one. Returns the snapshot whose catalog it is.
    pub async fn refresh(
        &self,
        txn: &mut Transaction,
        catalog: &mut Arc<Catalog>,
    ) -> Result<Snapshot> {
        let snapshot = txn.statement().sql()?;
        if !catalog.is_current(&snapshot) {
            Box::pin(self.reload(txn, &snapshot, catalog)).await?;
        }
        Ok(snapshot)
    }

    /// Returns the newest committed catalog, whatever the transaction's isolation and its own
    /// changes.
    pub async fn newest(&self, txn: &mut Transaction) -> Result<Arc<Catalog>> {
        let latest = txn.latest().sql()?;
        self.committed(txn, &latest).await
    }

    /// The newest catalog that any session has read, for those who must not wait for storage.
    pub fn newest_cached(&self) -> Option<Arc<Catalog>> {
        self.versions.lock().kept.front().map(|(_, newest)| newest.clone())
    }

    /// Takes `count` consecutive oids. A rollback does not give them back.
    pub fn take_oids(&self, count: u32) -> Result<Position> {
        let mut counter = self.oids.lock();
        let newest = self.newest_cached();
        counter.take(count, &newest.expect("DDL has read a catalog"))
    }

    async fn reload(
        &self,
        txn: &mut Transaction,
        snapshot: &Snapshot,
        catalog: &mut Arc<Catalog>,
    ) -> Result<()> {
        let mut base = catalog.committed().clone();
        if base.origin != Origin::Committed(snapshot.catalog_version()) {
            base = self.committed(txn, snapshot).await?;
        }
        if base.origin != Origin::of(snapshot) {
            let latest = txn.latest().sql()?;
            let newest = self.committed(txn, &latest).await?;
            base.confirm_no_oid_reused(&newest)?;
            let mut amended = Catalog::amended(Sources { in_snapshot: base, newest });
            amended.origin = Origin::Amended {
                in_snapshot: snapshot.catalog_version(),
                newest: latest.catalog_version(),
            };
            base = Arc::new(amended);
        }
        *catalog = match &catalog.changes {
            Some(changes) => Arc::new(catalog.rebased(changes, base)),
            None => base,
        };
        Ok(())
    }

    /// Returns the catalog in a snapshot, without the transaction's own changes.
    async fn committed(&self, txn: &mut Transaction, snapshot: &Snapshot) -> Result<Arc<Catalog>> {
        let version = snapshot.catalog_version();
        let known = loop {
            let loaded = self.loaded.notified();
            {
                let mut versions = self.versions.lock();
                if let Some((_, catalog)) = versions.kept.iter().find(|(it, _)| *it == version) {
                    return Ok(catalog.clone());
                } else if !std::mem::replace(&mut versions.is_loading, true) {
                    break versions.kept.front().map(|(_, newest)| newest.clone());
                }
            }
            loaded.await;
        };
        let _loading = Loading(self);

        let snapshot = snapshot.without_own_writes();
        let header = read_header(txn, &snapshot).await?;
        self.oids.lock().advance_to(header.position());
        let mut catalog = match known.as_deref() {
            Some(same) if same.header.generation == header.generation => same.clone(),
            other => {
                let known = other.unwrap_or(self.system);
                let loaded =
                    load(txn, &snapshot, (self.database, header), known, self.system).await;
                self.versions.lock().is_dropped =
                    loaded.as_ref().is_err_and(|error| error.state == state::DATABASE_DROPPED);
                loaded?
            }
        };
        catalog.origin = Origin::Committed(version);
        let catalog = Arc::new(catalog);

        let mut versions = self.versions.lock();
        let place = versions.kept.partition_point(|(newer, _)| *newer > version);
        versions.kept.insert(place, (version, catalog.clone()));
        let oldest = (versions.kept.len() > KEPT_VERSIONS).then(|| versions.kept.pop_back());
        // Freeing a catalog takes long enough to be kept out of the lock.
        drop(versions);
        drop(oldest);
        Ok(catalog)
    }
}

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        self.0.versions.lock().is_loading = false;
        self.0.loaded.notify_waiters();
    }
}
