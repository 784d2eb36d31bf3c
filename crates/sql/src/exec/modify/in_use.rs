//! Keeping a session's DDL off the tables that its own unfinished work depends on.
//!
//! Locks keep other sessions out, but a transaction never waits for itself. Without this, a trigger
//! or a function could alter a table under the statement that is writing it, a cursor could outlive
//! its table, and a check that was put off could be dropped unmade.

use std::sync::{Arc, Weak};

use ledgerline_catalog::{Oid, Relation};
use ledgerline_value::{Result, bail};

use crate::Context;

/// The tables of one session's running statements, open cursors and running triggers.
#[derive(Default)]
pub struct TablesInUse(Vec<Weak<[Oid]>>);

/// A guard that keeps some tables in use until it is dropped, however their statement ends.
pub struct InUse {
    /// `None` if there are none, as for a statement that only calls a function.
    _tables: Option<Arc<[Oid]>>,
}

impl TablesInUse {
    pub fn hold(&mut self, tables: &[Oid]) -> InUse {
        if tables.is_empty() {
            return InUse { _tables: None };
        }
        let tables = Arc::from(tables);
        self.0.retain(|held| held.strong_count() > 0);
        self.0.push(Arc::downgrade(&tables));
        InUse { _tables: Some(tables) }
    }

    fn contains(&self, table: Oid) -> bool {
        self.0.iter().filter_map(Weak::upgrade).any(|tables| tables.contains(&table))
    }
}

impl Context {
    /// Fails if a statement or a cursor of this session has the table open.
    pub(crate) fn require_unused(&self, table: &Relation, command: &str) -> Result<()> {
        let above = self.catalog.ancestors(table.oid).map(|it| it.oid);
        if above.chain([table.oid]).any(|oid| self.exec.tables_in_use.contains(oid)) {
            bail!(
                OBJECT_IN_USE,
                "cannot {command} \"{}\" because it is being used by active queries in this session",
                table.name
            );
        }
        Ok(())
    }

    /// Fails if the table is in use as for [`Context::require_unused`], or if changes to its rows
    /// still have deferred checks or triggers.
    pub(crate) fn require_idle(&self, table: &Relation, command: &str) -> Result<()> {
        self.require_unused(table, command)?;
        // The checks for a parent's row are kept under the table that the key names.
        let above = self.catalog.ancestors(table.oid).map(|it| it.oid);
        if above.chain([table.oid]).any(|oid| self.transaction.deferred.has_pending_on(oid)) {
            bail!(
                OBJECT_IN_USE,
                "cannot {command} \"{}\" because it has pending trigger events",
                table.name
            );
        }
        Ok(())
    }
}
