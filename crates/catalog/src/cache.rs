//! The committed catalogs that a node's sessions in one database share, and its counter of oids.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use ledgerline_engine::{Snapshot, Transaction};
use ledgerline_value::{Result, state};
use tokio::sync::OnceCell;

use crate::EngineResult;
use crate::amend::Sources;
use crate::load::load;
use crate::oids::{Counter, Position};
use crate::size::VolumeSizes;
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
    /// Held by a load that reads every object, which takes too much to be done side by side.
    whole_load: tokio::sync::Mutex<()>,
    /// One for all databases. Locked before `versions`.
    pub(crate) oids: Arc<Mutex<Counter>>,
    /// One for all databases. See [`CatalogCache::hide_temporaries`].
    hides_temporaries: Arc<AtomicBool>,
    /// One for all databases.
    pub(crate) volume_sizes: Arc<Mutex<VolumeSizes>>,
}

#[derive(Default)]
struct Versions {
    /// The cached catalogs, each with its [`Snapshot::catalog_version`], the newest first.
    kept: VecDeque<(u64, Arc<Catalog>)>,
    /// The versions that sessions are waiting for. After DDL one session reads the tree, and the rest
    /// wait for that load alone. They get its result even if `kept` has lost it before they run again.
    wanted: Vec<(u64, Weak<Load>)>,
    /// Whether the last load found no such database.
    is_dropped: bool,
}

/// One version's load. If that fails or is abandoned, the next session in line takes it over.
type Load = OnceCell<Arc<Catalog>>;

impl CatalogCache {
    /// Makes the first database's.
    pub fn new(system: &'static Catalog) -> CatalogCache {
        CatalogCache {
            database: DatabaseId::FIRST,
            system,
            versions: Mutex::default(),
            whole_load: Default::default(),
            oids: Arc::default(),
            hides_temporaries: Arc::default(),
            volume_sizes: Arc::default(),
        }
    }

    /// Makes another database's, on the same node.
    pub fn sibling(&self, database: DatabaseId) -> CatalogCache {
        CatalogCache {
            database,
            oids: self.oids.clone(),
            hides_temporaries: self.hides_temporaries.clone(),
            volume_sizes: self.volume_sizes.clone(),
            ..CatalogCache::new(self.system)
        }
    }

    /// Call before the first session of a node that serves an archive. The sessions that made its
    /// temporary objects are gone, and no writer will drop those.
    pub fn hide_temporaries(&self) {
        self.hides_temporaries.store(true, Relaxed);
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
        let load = {
            let mut versions = self.versions.lock();
            if let Some((_, catalog)) = versions.kept.iter().find(|(it, _)| *it == version) {
                return Ok(catalog.clone());
            }
            versions.load_of(version)
        };
        load.get_or_try_init(|| self.read(txn, snapshot)).await.cloned()
    }

    /// Reads the catalog in a snapshot from the volume, and keeps it.
    async fn read(&self, txn: &mut Transaction, snapshot: &Snapshot) -> Result<Arc<Catalog>> {
        let version = snapshot.catalog_version();
        let snapshot = snapshot.without_own_writes();
        let header = read_header(txn, &snapshot).await?;
        self.oids.lock().advance_to(header.position());
        let (mut known, mut _turn) = (self.versions.lock().nearest(version), None);
        let is_recent = |it| it == header.generation || header.changed_since(it).is_some();
        if !known.as_ref().is_some_and(|known| is_recent(known.header.generation)) {
            _turn = Some(self.whole_load.lock().await);
            known = self.versions.lock().nearest(version);
        }
        let mut catalog = match known.as_deref() {
            Some(same) if same.header.generation == header.generation => same.clone(),
            other => {
                let hides = self.hides_temporaries.load(Relaxed);
                let known = other.filter(|_| !hides).unwrap_or(self.system);
                let loaded =
                    load(txn, &snapshot, (self.database, header), known, self.system).await;
                self.versions.lock().is_dropped =
                    loaded.as_ref().is_err_and(|error| error.state == state::DATABASE_DROPPED);
                if hides { loaded?.without_temporaries() } else { loaded? }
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

impl Versions {
    fn load_of(&mut self, version: u64) -> Arc<Load> {
        self.wanted.retain(|(_, load)| load.strong_count() > 0);
        let mut same = self.wanted.iter().filter(|(it, _)| *it == version);
        same.find_map(|(_, load)| load.upgrade()).unwrap_or_else(|| {
            let load = Arc::default();
            self.wanted.push((version, Arc::downgrade(&load)));
            load
        })
    }

    /// The best catalog to load `version` from. A header lists only the changes since earlier ones.
    fn nearest(&self, version: u64) -> Option<Arc<Catalog>> {
        let earlier = self.kept.iter().find(|(it, _)| *it <= version);
        earlier.or(self.kept.back()).map(|(_, catalog)| catalog.clone())
    }
}
