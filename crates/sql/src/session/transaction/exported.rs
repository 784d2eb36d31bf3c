//! `pg_export_snapshot` and `SET TRANSACTION SNAPSHOT`, by which sessions of one node share a snapshot.
//!
//! An imported snapshot is like any other old one. It holds the floor (R6) for as long as a
//! transaction has it, what is read in it waits until it is durable (R2), and it ends with its term.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_catalog::EngineResult;
use ledgerline_engine::{Isolation, Snapshot};
use ledgerline_memory::Charge;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, bail, error};

use crate::Context;
use crate::session::SharedState;

/// What is charged for an export, with its two names and its share of the map.
const EXPORT_BYTES: usize = 512;

/// The snapshots that open transactions have exported, by their identifiers.
#[derive(Default)]
pub(in crate::session) struct Exports(Mutex<BTreeMap<String, Exported>>);

#[derive(Clone)]
struct Exported {
    snapshot: Snapshot,
    database: ledgerline_catalog::DatabaseId,
    is_serializable: bool,
    is_read_only: bool,
}

/// Keeps a snapshot on offer. Its transaction drops it as it ends.
pub(crate) struct Export {
    node: Arc<SharedState>,
    pub(crate) identifier: String,
    _memory: Charge,
}

impl Drop for Export {
    fn drop(&mut self) {
        // The snapshot may be the last to hold much memory, so it is freed outside the lock.
        let _withdrawn = self.node.exports.0.lock().remove(&self.identifier);
    }
}

impl Context {
    /// Offers the calling statement's snapshot to other sessions, and returns its identifier.
    pub(in crate::session) fn export_snapshot(&mut self) -> Result<String> {
        if self.transaction.has_savepoint {
            bail!(ACTIVE_SQL_TRANSACTION, "cannot export a snapshot from a subtransaction");
        }
        let snapshot = self.calls.pinned.clone().map_or_else(|| self.txn.statement().sql(), Ok)?;
        let export = self.offer_snapshot(snapshot)?;
        let identifier = export.identifier.clone();
        self.transaction.exports.push(export);
        Ok(identifier)
    }

    pub(crate) fn offer_snapshot(&mut self, snapshot: Snapshot) -> Result<Export> {
        let _memory = self.account().charge_for(EXPORT_BYTES)?;
        let exported = Exported {
            snapshot,
            database: self.catalogs.database(),
            is_serializable: self.txn.isolation() == Isolation::Serializable,
            is_read_only: self.transaction.modes.read_only || self.cannot_write(),
        };
        // It is random, so that a client which reaches another node, or this one after a restart,
        // gets an error and not some other snapshot.
        let [high, low] = rand::random::<[u32; 2]>();
        let identifier = format!("{high:08X}-{low:08X}-{}", self.transaction.exports.len() + 1);
        let node = self.session.node.clone();
        node.exports.0.lock().insert(identifier.clone(), exported);
        Ok(Export { node, identifier, _memory })
    }

    /// Runs `SET TRANSACTION SNAPSHOT`.
    pub(crate) fn import_snapshot(&mut self, identifier: &str) -> Result<()> {
        let isolation = self.txn.isolation();
        if self.transaction.has_queried || self.transaction.has_savepoint {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION SNAPSHOT must be called before any query"
            );
        }
        if isolation == Isolation::ReadCommitted {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or \
                 REPEATABLE READ"
            );
        }
        let invalid = || {
            error!(INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"{identifier}\"").with_hint(
                "A snapshot can be imported only on the node that exported it, while its transaction \
                 is open, and until the writer changes.",
            )
        };
        let exported = self.session.node.exports.0.lock().get(identifier).cloned();
        let exported = exported.ok_or_else(invalid)?;
        if exported.database != self.catalogs.database() {
            bail!(FEATURE_NOT_SUPPORTED, "cannot import a snapshot from a different database");
        }
        if isolation == Isolation::Serializable {
            self.check_serializable_import(&exported)?;
        }
        if !self.txn.adopt_snapshot(exported.snapshot).sql()? {
            return Err(invalid());
        }
        self.transaction.has_queried = true;
        Ok(())
    }

    /// PostgreSQL's conditions. Validation at the commit would need none of them.
    fn check_serializable_import(&self, exported: &Exported) -> Result<()> {
        let is_read_only = self.transaction.modes.read_only || self.cannot_write();
        let refusal = if !exported.is_serializable {
            "a serializable transaction cannot import a snapshot from a non-serializable transaction"
        } else if exported.is_read_only && !is_read_only {
            "a non-read-only serializable transaction cannot import a snapshot from a read-only \
             transaction"
        } else if is_read_only && self.transaction.modes.deferrable {
            "a snapshot-importing transaction must not be READ ONLY DEFERRABLE"
        } else {
            return Ok(());
        };
        bail!(FEATURE_NOT_SUPPORTED, "{refusal}")
    }
}
