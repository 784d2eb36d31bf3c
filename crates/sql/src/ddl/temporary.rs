//! Temporary tables, views, sequences and functions.
//!
//! They are ordinary objects in a schema that only one session searches, so they roll back, spill
//! and are indexed like any other. A schema whose session has gone is dropped by whoever next takes
//! the catalog's lock, which covers a crash and a failover too.

use ledgerline_log::Epoch;
use ledgerline_value::{Result, bail};

use super::dependency::Item;
use super::{drop, rewrite, syntax::refuse};
use crate::catalog::{
    BOOTSTRAP_SUPERUSER, Grant, Oid, OnCommit, PUBLIC, Privileges, Relation, Schema,
};
use crate::session::Interrupt;
use crate::{Context, Rows, TableReader};

pub struct Temporaries {
    schema: String,
    /// The writer of a later one knows nothing of this session, and drops its schema.
    epoch: Option<Epoch>,
}

impl Context {
    pub(crate) fn temporary_schema(&self) -> Option<Oid> {
        let name = &self.session.temporaries.as_ref()?.schema;
        self.catalog.schema_named(name).map(|schema| schema.oid)
    }

    /// Ends a session that may have lost its tables, whose names could now mean permanent ones.
    pub(crate) fn confirm_temporaries(&self) -> Result<()> {
        if self.session.temporaries.as_ref().is_some_and(|it| it.epoch != self.txn.epoch()) {
            self.session.backend.interrupt(Interrupt::Terminate);
            bail!(ADMIN_SHUTDOWN, "this session's temporary tables were lost in a failover");
        }
        Ok(())
    }

    pub(crate) fn refuse_foreign_temporary(&self, schema: Oid) -> Result<()> {
        let is_foreign = self.catalog.is_temporary(schema) && self.path.temporary != Some(schema);
        refuse(is_foreign, "access to the temporary tables of other sessions")
    }

    /// The schema for a new relation or function, which is made if it is the session's first temporary one.
    pub(super) async fn relation_schema(
        &mut self,
        qualifier: &str,
        temporary: bool,
    ) -> Result<Oid> {
        let first = self.session.settings.search_path.first().filter(|_| qualifier.is_empty());
        let named = first.map_or(qualifier, String::as_str);
        if named != "pg_temp" && named != self.session.backend.temporary_schema() {
            if !temporary {
                return self.creation_schema(qualifier);
            } else if !qualifier.is_empty() {
                self.find_schema(qualifier)?;
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema"
                );
            }
        }
        self.require_unrestricted("create temporary table")?;
        self.catalog.require(self.path.role, &**self.catalog.database(), Privileges::TEMPORARY)?;
        if let Some(schema) = self.path.temporary {
            return Ok(schema);
        }
        let (oid, name) = (self.catalog.allocate(1)?, self.session.backend.temporary_schema());
        self.session.temporaries =
            Some(Temporaries { schema: name.clone(), epoch: self.txn.epoch() });
        let acl = Some(vec![Grant { grantee: PUBLIC, privileges: Privileges::ALL_ON_SCHEMA }]);
        self.save(Schema { oid, name, owner: BOOTSTRAP_SUPERUSER, acl, comment: None }).await?;
        Ok(oid)
    }
}

/// The caller holds the catalog's lock.
pub(super) async fn drop_abandoned(cx: &mut Context) -> Result<()> {
    let mut schemas: Vec<_> =
        cx.catalog.schemas().filter(|it| cx.catalog.is_temporary(it.oid)).collect();
    if schemas.is_empty() {
        return Ok(());
    }
    for backend in cx.session.node.backends() {
        let name = backend.temporary_schema();
        schemas.retain(|schema| schema.name != name);
    }
    let mut abandoned: Vec<_> =
        schemas.into_iter().map(|schema| Item::Schema(schema.oid)).collect();
    // A rewrite runs its table's functions. If one failed or never returned, it would stop all DDL
    // for good, so such a schema stays until the key that depends on it has been dropped.
    if drop::rewrites_a_table(cx, &abandoned) {
        abandoned.retain(|schema| !drop::rewrites_a_table(cx, &[*schema]));
    }
    drop::quietly(cx, abandoned).await
}

/// `DISCARD TEMP`.
pub(crate) async fn discard(cx: &mut Context) -> Result<()> {
    if cx.session.temporaries.is_some() {
        cx.refresh_catalog().await?;
        if let Some(schema) = cx.path.temporary {
            super::begin(cx).await?;
            let doomed = vec![Item::Schema(schema)];
            cx.without_nested_ddl(async |cx| drop::quietly(cx, doomed).await).await?;
        }
    }
    Ok(())
}

/// Applies `ON COMMIT`.
pub(crate) async fn before_commit(cx: &mut Context) -> Result<()> {
    cx.refresh_catalog().await?;
    let (catalog, schema) = (cx.catalog.clone(), cx.path.temporary);
    let with = |action| {
        let has = move |it: &Relation| it.table().is_some_and(|table| table.on_commit == action);
        catalog.user_relations().filter(move |it| Some(it.schema) == schema && has(it))
    };
    for table in with(OnCommit::DeleteRows) {
        let mut rows = Rows::default();
        if TableReader::new(cx, table)?.next(cx, &mut rows).await? {
            let mut children = catalog.references_to(table.oid).into_iter();
            let is_kept =
                children.any(|key| with(OnCommit::DeleteRows).all(|it| it.oid != key.child));
            refuse(is_kept, "this combination of ON COMMIT and a foreign key")?;
            super::begin(cx).await?;
            rewrite::empty(cx, table.oid).await?;
        }
    }
    // The transaction that made these still holds the catalog's lock.
    let dropped = with(OnCommit::Drop).map(|table| Item::Relation(table.oid)).collect();
    drop::quietly(cx, dropped).await
}
