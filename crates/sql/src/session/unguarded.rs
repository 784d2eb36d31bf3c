//! Checking the definitions that a SERIALIZABLE transaction relied on, and then stopped guarding.
//!
//! A table's lock keeps its rules and partitions as they are until the commit. A rollback to a savepoint
//! frees that lock, but the client keeps what it learnt: that a check refused a row, or that none did.

use ledgerline_catalog::{EngineResult, Oid, altered_concurrently};
use ledgerline_engine::{Error, LockMode, LockName, Wait};
use ledgerline_value::{Result, Type};

use crate::Context;

impl Context {
    /// Locks those tables again, with their columns' domains, and fails with 40001 if one has changed.
    /// Call it before committing writes. A transaction without any has its place at its snapshot.
    pub(super) async fn confirm_unguarded_tables(&mut self) -> Result<()> {
        for (table, mode) in self.txn.take_unguarded_tables() {
            let (table, mut domains) = (table as Oid, Vec::new());
            if let Some(relation) = self.catalog.relation(table) {
                relation.stores(|ty| {
                    domains.extend(matches!(ty, Type::Domain(_)).then(|| ty.oid()));
                    false
                });
            }
            self.guard(table, mode.min(LockMode::RowExclusive)).await?;
            self.catalog.confirm_unaltered(table)?;
            for domain in domains {
                self.guard(domain, LockMode::AccessShare).await?;
                self.catalog.confirm_same_domain(domain)?;
            }
        }
        Ok(())
    }

    /// Keeps DDL off an object, and catches up with any that came before. It does not wait for DDL that is
    /// under way, since that would most likely fail the commit anyway.
    async fn guard(&mut self, object: Oid, mode: LockMode) -> Result<()> {
        match self.txn.lock(LockName::Object(object.into()), mode, Wait::No).await {
            Err(Error::LockNotAvailable) => return Err(altered_concurrently()),
            locked => locked.sql()?,
        }
        self.refresh_catalog().await
    }
}
