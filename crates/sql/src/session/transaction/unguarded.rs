//! Checking the definitions that a SERIALIZABLE transaction relied on, and does not guard.
//!
//! A table's lock keeps its rules and partitions as they are until the commit. A rollback to a savepoint
//! frees that lock, but the client keeps what it learnt: that a check refused a row, or that none did.
//! Types and functions have no lock at all, so each that it has used counts as a read of the catalog.

use ledgerline_catalog::{EngineResult, Object, Oid, altered_concurrently};
use ledgerline_engine::{Error, Isolation, LockMode, LockName, Wait};
use ledgerline_planner::Definitions;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, Type};

use crate::Context;

impl Context {
    /// Where the types and functions that the transaction uses are noted, if they must be.
    #[inline]
    pub(crate) fn relied_on(&self) -> Option<&Mutex<Definitions>> {
        (self.txn.isolation() == Isolation::Serializable).then_some(&self.transaction.relied_on)
    }

    /// Call on running what an earlier transaction may have compiled.
    #[inline]
    pub(crate) fn rely_on(&self, definitions: &Definitions) {
        if let Some(relied_on) = self.relied_on() {
            relied_on.lock().add_all(definitions);
        }
    }

    /// Call before converting values to these types outside any expression.
    #[inline]
    pub(crate) fn rely_on_types<'a>(&self, types: impl IntoIterator<Item = &'a Type>) {
        if let Some(mut relied_on) = self.relied_on().map(Mutex::lock) {
            types.into_iter().for_each(|ty| relied_on.add_type(ty));
        }
    }

    /// Has the commit fail if one of those has changed since the snapshot, or a table that it has freed.
    /// Call it before committing writes. A transaction without any has its place at its snapshot.
    pub(in crate::session) async fn confirm_definitions(&mut self) -> Result<()> {
        let mut all = std::mem::take(&mut *self.transaction.relied_on.lock());
        self.note_definitions_as_read(&mut all);
        self.confirm_unguarded_tables().await?;
        // A load that reads nothing may outlast the commits that are remembered, so it compares catalogs.
        if !all.called().is_empty() && self.txn.skip_commits_if_nothing_is_read().sql()? {
            let newest = self.catalogs.newest(&mut self.txn).await?;
            newest.confirm_no_new_overload(self.catalog.committed(), all.called())?;
        }
        for name in all.called() {
            self.catalog.note_call(&mut self.txn, name);
        }
        Ok(())
    }

    fn note_definitions_as_read(&mut self, all: &mut Definitions) {
        let mut unnoted: Vec<_> = all.oids().collect();
        while let Some(oid) = unnoted.pop() {
            let definition = self.catalog.type_definition(oid);
            match definition {
                Some(Object::Domain(domain)) => {
                    let uses = domain.checks.iter().flat_map(|it| &it.expression.uses);
                    unnoted.extend(uses.filter(|&&oid| all.add(oid)));
                }
                // Its lock guards a table's row type, and allows changes that leave that alone.
                Some(Object::Relation(table)) => {
                    let name = LockName::Object(table.oid.into());
                    if self.txn.keeps_out(name, LockMode::AccessExclusive)
                        && !self.catalog.has_outdated_columns(&[table.oid])
                    {
                        continue;
                    }
                }
                _ => {}
            }
            self.catalog.note_read(&mut self.txn, definition.map_or(oid, Object::oid));
        }
    }

    /// Locks the tables that it has freed, with their columns' domains, and fails with 40001 if one has changed.
    async fn confirm_unguarded_tables(&mut self) -> Result<()> {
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
