//! The catalogs of a node's databases, and putting a session in one.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, CatalogCache, DatabaseId};
use ledgerline_engine::Transaction;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, state};
use rustc_hash::FxHashMap;

use super::{Session, SharedState};

/// The caches of all databases but the first. Each is made when it is first needed.
#[derive(Default)]
pub(super) struct OtherCatalogs(Mutex<FxHashMap<DatabaseId, Arc<CatalogCache>>>);

impl SharedState {
    pub(crate) fn catalogs_of(&self, database: DatabaseId) -> Arc<CatalogCache> {
        if database == DatabaseId::FIRST {
            return self.catalogs.clone();
        }
        let mut others = self.other_catalogs.0.lock();
        // Each login brings the first one up to date. A cache that goes too soon is only read again.
        if !others.contains_key(&database)
            && let Some(known) = self.catalogs.newest_cached()
        {
            others.retain(|id, _| known.database_with(*id).is_some());
        }
        others.entry(database).or_insert_with(|| Arc::new(self.catalogs.sibling(database))).clone()
    }

    /// Returns the newest committed catalog of each database.
    pub(crate) async fn newest_catalogs(&self, txn: &mut Transaction) -> Result<Vec<Arc<Catalog>>> {
        let (first, mut all) = (self.catalogs.newest(txn).await?, Vec::new());
        for database in first.databases() {
            match self.catalogs_of(database.id).newest(txn).await {
                Err(error) if error.state == state::DATABASE_DROPPED => {}
                catalog => all.push(catalog?),
            }
        }
        Ok(all)
    }
}

impl Session {
    /// Makes a session for the node's own work in a database. Nobody else sees it.
    pub(crate) fn in_background(node: &Arc<SharedState>, database: DatabaseId) -> Session {
        let mut session = Session::new(node, None);
        session.enter_database(database);
        session
    }

    /// Moves it from the first database, before it has taken any lock.
    pub(crate) fn enter_database(&mut self, database: DatabaseId) {
        let cx = &mut self.cx;
        cx.session.tally.database = database;
        (cx.catalogs, cx.catalog) = (cx.session.node.catalogs_of(database), Arc::default());
        cx.txn.client().set_lock_scope(database.scope());
        cx.session.backend.activity.lock().database = database;
    }
}
