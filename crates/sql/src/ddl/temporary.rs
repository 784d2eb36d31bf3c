//! Temporary tables, views, sequences, types and functions.
//!
//! Their definitions are in the session's overlay (the catalog's `overlay.rs`), and DDL treats them like
//! any other. Their rows are in ordinary trees, which are dropped when the session ends, or by the
//! next writer if this one ends first.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::row_format::Rows;
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, Catalog, EngineResult, Grant, NextVersion, Object, Oid, OnCommit, PUBLIC,
    Privileges, Registration, Schema, TemporarySchema, is_pinned, is_temporary,
};
use ledgerline_log::Epoch;
use ledgerline_memory::Charge;
use ledgerline_value::{Result, bail, state};

use super::dependency::Item;
use super::{attempt, drop, rewrite, syntax::refuse};
use crate::Context;
use crate::exec::modify::TableReader;
use crate::session::{Interrupt, Session, SharedState};

/// Between attempts to drop the objects of a session that has ended.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Temporaries {
    registration: Registration,
    /// The writer of a later one knows nothing of this session, and frees its trees.
    epoch: Option<Epoch>,
    /// Covers `committed_bytes`, and all that the open transaction has saved.
    memory: Charge,
    committed_bytes: usize,
    saved_bytes: usize,
}

/// A transaction's changes to overlays, from just before its commit until just after.
pub(crate) struct PendingOverlays {
    catalog: Arc<Catalog>,
    versions: Vec<NextVersion>,
}

impl Context {
    pub(crate) fn temporary_schema(&self) -> Option<Oid> {
        let oid = self.session.temporaries.as_ref()?.registration.schema.oid;
        self.catalog.schema(oid).map(|schema| schema.oid)
    }

    /// Returns the schemas that are laid over this session's catalog.
    pub(crate) fn overlaid_schemas(&self) -> Vec<Arc<TemporarySchema>> {
        let own = self.session.temporaries.iter().map(|it| &it.registration.schema);
        own.chain(&self.session.foreign_schemas).cloned().collect()
    }

    pub(super) fn is_own_schema(&self, schema: &TemporarySchema) -> bool {
        self.session.temporaries.as_ref().is_some_and(|it| it.registration.schema.oid == schema.oid)
    }

    /// Ends a session that may have lost its tables.
    pub(crate) fn confirm_temporaries(&self) -> Result<()> {
        if self.session.temporaries.as_ref().is_some_and(|it| it.epoch != self.txn.epoch()) {
            self.session.backend.interrupt(Interrupt::Terminate);
            bail!(ADMIN_SHUTDOWN, "this session's temporary tables were lost in a failover");
        }
        Ok(())
    }

    /// Takes `count` consecutive oids for an object in `schema`, or for parts of one.
    pub(super) fn allocate_oids(&mut self, schema: Oid, count: u32) -> Result<Oid> {
        self.path.refuse_foreign_temporary(schema)?;
        match self.session.temporaries.as_mut().filter(|_| is_temporary(schema)) {
            Some(temporaries) => temporaries.registration.allocate(count),
            None => self.catalogs.allocate(count),
        }
    }

    /// Returns the schema for a new relation, type or function, which is made if it is the
    /// session's first temporary one.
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
        match self.path.temporary {
            Some(schema) => Ok(schema),
            None => self.create_temporary_schema().await,
        }
    }

    async fn create_temporary_schema(&mut self) -> Result<Oid> {
        let temporaries = match self.session.temporaries.take() {
            Some(temporaries) => temporaries,
            None => Temporaries {
                registration: Registration::new(&self.catalogs)?,
                epoch: self.txn.epoch(),
                memory: self.account().charge(),
                committed_bytes: 0,
                saved_bytes: 0,
            },
        };
        let oid = self.session.temporaries.insert(temporaries).registration.schema.oid;
        let name = self.session.backend.temporary_schema();
        let acl = Some(vec![Grant { grantee: PUBLIC, privileges: Privileges::ALL_ON_SCHEMA }]);
        self.save(Schema { oid, name, owner: BOOTSTRAP_SUPERUSER, acl, comment: None }).await?;
        Ok(oid)
    }

    /// Call before saving any object. Keeps the shared catalog sound without the overlays, and sees
    /// to what a temporary object needs in place of a row there.
    pub(super) async fn admit_object(&mut self, object: &Object) -> Result<()> {
        let is_temporary_object = is_temporary(object.oid());
        let is_moved = object.schema().is_some_and(|it| is_temporary(it) != is_temporary_object);
        refuse(is_moved, "moving a temporary object")?;
        if !is_temporary_object {
            self.session.catalog_memory.add(self.catalog.growth_by(object))?;
            let names_temporary = self.catalog.references(object).into_iter().any(is_temporary);
            return refuse(names_temporary, "a permanent object that depends on a temporary one");
        }
        if let Some(own) = &mut self.session.temporaries {
            let saved_bytes = own.saved_bytes + object.bytes();
            own.memory.cover(own.committed_bytes + saved_bytes)?;
            own.saved_bytes = saved_bytes;
        }
        if let Object::Relation(new) = object {
            let old = self.catalog.relation(new.oid).map(|it| rewrite::trees(it));
            let old = old.unwrap_or_default();
            for tree in rewrite::trees(new).into_iter().filter(|tree| !old.contains(tree)) {
                self.txn.make_temporary(tree).await.sql()?;
            }
        }
        Ok(())
    }

    /// This is the last thing that a transaction with a changed catalog does before it commits.
    pub(crate) async fn prepare_catalog_commit(&mut self) -> Result<Box<PendingOverlays>> {
        let catalog = self.catalog.clone();
        let mut changed = Vec::new();
        for schema in self.overlaid_schemas() {
            let changes = catalog.changes_in(schema.oid);
            if !changes.is_empty() {
                changed.push((schema, changes));
            }
        }
        // Another session looks at its overlay again only when the shared catalog has a new version.
        let changes_foreign = changed.iter().any(|(schema, _)| !self.is_own_schema(schema));
        let since = match catalog.changes_shared() || changes_foreign {
            true => Some(self.catalogs.seal(&mut self.txn, &catalog).await?),
            false => None,
        };
        let mut versions = Vec::new();
        for (schema, changes) in changed {
            for object in changes.iter().flat_map(|(_, object)| object) {
                for named in catalog.references(object).into_iter().filter(|it| can_go(*it)) {
                    self.catalogs.note_reference(&schema, named);
                }
            }
            versions.push(schema.prepare(changes, since).await);
        }
        Ok(Box::new(PendingOverlays { catalog, versions }))
    }

    /// Call as soon as the commit has its place in the order.
    pub(crate) fn publish_overlays(&mut self, pending: PendingOverlays) {
        let is_alone = pending.versions.len() == 1;
        for version in pending.versions {
            let is_own = self.is_own_schema(&version.layer.schema);
            if let Some(own) = self.session.temporaries.as_mut().filter(|_| is_own) {
                own.committed_bytes = version.layer.overlay.bytes;
                if version.layer.overlay.is_bare() {
                    own.registration.release_spent_oids();
                }
                if is_alone && let Some(catalog) = pending.catalog.after_commit_of(&version) {
                    self.catalog = Arc::new(catalog);
                    self.resolve_path();
                }
            }
            version.publish(is_own);
        }
    }

    /// Call as any transaction ends.
    #[inline]
    pub(crate) fn expire_catalog(&mut self) {
        if self.catalog.is_changed() || !self.session.foreign_schemas.is_empty() {
            self.session.foreign_schemas.clear();
            self.catalog.expire();
        }
    }

    /// Call once a transaction has committed or rolled back.
    #[inline]
    pub(crate) fn settle_temporary_memory(&mut self) {
        if let Some(own) = &mut self.session.temporaries {
            own.saved_bytes = 0;
            own.memory.shrink_to(own.committed_bytes);
        }
    }
}

/// Whether another session's DDL could drop or reshape this object.
fn can_go(oid: Oid) -> bool {
    !is_temporary(oid) && !is_pinned(oid)
}

/// Drops the trees and counters of a session that has ended, in a task of its own.
pub(crate) fn abandon(node: &Arc<SharedState>, mut temporaries: Temporaries) {
    temporaries.registration.withdraw_references();
    let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
    let node = node.clone();
    runtime.spawn(async move {
        if !temporaries.registration.schema.newest().await.has_relations() {
            return;
        }
        let mut session = Session::new(&node, None);
        session.cx.session.temporaries = Some(temporaries);
        // After any other error, such as a failover, the next writer frees the trees.
        let is_passing = |state| [state::DEADLOCK_DETECTED, state::OUT_OF_MEMORY].contains(&state);
        while drop_everything(&mut session.cx).await.is_err_and(|error| is_passing(error.state)) {
            session.cx.roll_back();
            tokio::time::sleep(RETRY_DELAY).await;
        }
        session.cx.session.temporaries = None;
    });
}

async fn drop_everything(cx: &mut Context) -> Result<()> {
    cx.begin();
    discard(cx).await?;
    cx.commit().await
}

/// Runs `DISCARD TEMP`.
pub(crate) async fn discard(cx: &mut Context) -> Result<()> {
    if cx.session.temporaries.is_some() {
        cx.refresh_catalog().await?;
        if let Some(schema) = cx.path.temporary {
            attempt::run(cx, &schema, |cx, &schema| Box::pin(drop_schema(cx, schema))).await?;
        }
    }
    Ok(())
}

async fn drop_schema(cx: &mut Context, schema: Oid) -> Result<()> {
    let doomed = vec![Item::Schema(schema)];
    cx.without_nested_ddl(async |cx| drop::quietly(cx, doomed).await).await
}

/// Applies `ON COMMIT`.
pub(crate) async fn before_commit(cx: &mut Context) -> Result<()> {
    cx.refresh_catalog().await?;
    let catalog = cx.catalog.clone();
    let schema = cx.path.temporary;
    let with = |action| {
        catalog.temporary_objects().filter_map(move |object| match object {
            Object::Relation(it) if Some(it.schema) == schema => {
                (it.table()?.on_commit == action).then_some(it)
            }
            _ => None,
        })
    };
    for table in with(OnCommit::DeleteRows) {
        let mut rows = Rows::default();
        if TableReader::new(cx, table)?.next(cx, &mut rows).await? {
            let mut children = catalog.references_to(table.oid).into_iter();
            let is_kept =
                children.any(|key| with(OnCommit::DeleteRows).all(|it| it.oid != key.child));
            refuse(is_kept, "this combination of ON COMMIT and a foreign key")?;
            attempt::run(cx, &table.oid, |cx, &table| Box::pin(rewrite::empty(cx, table))).await?;
        }
    }
    let dropped: Vec<_> = with(OnCommit::Drop).map(|table| Item::Relation(table.oid)).collect();
    if dropped.is_empty() {
        return Ok(());
    }
    attempt::run(cx, &dropped, |cx, dropped| Box::pin(drop::quietly(cx, dropped.clone()))).await
}
