//! Temporary tables, views, sequences and functions.
//!
//! They are ordinary objects in a schema that only one session searches, so they roll back, spill
//! and are indexed like any other. A schema whose session has gone is dropped by a task of its own,
//! which starts as the session ends, and with a writer's first DDL in case it was a crash.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_catalog::row_format::Rows;
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, DatabaseId, Grant, Oid, OnCommit, PUBLIC, Privileges, Relation, Schema,
};
use ledgerline_log::Epoch;
use ledgerline_value::{Result, bail};
use rustc_hash::FxHashSet;

use super::definition::meaning;
use super::dependency::Item;
use super::syntax::refuse;
use super::table::rewrite;
use super::{attempt, drop};
use crate::Context;
use crate::exec::modify::TableReader;
use crate::session::{Interrupt, Session, SharedState};

pub struct Temporaries {
    schema: String,
    /// The writer of a later one knows nothing of this session, and drops its schema.
    epoch: Option<Epoch>,
}

/// The state of a node's task that drops abandoned schemas.
#[derive(Default)]
pub(crate) struct Tidying {
    is_running: bool,
    /// The databases in which a session has ended since the task last looked.
    wanted: BTreeSet<DatabaseId>,
    /// The databases in which earlier writers' schemas have been looked for, in `epoch`.
    searched: BTreeSet<DatabaseId>,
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
        self.plan_env().refuse_foreign_temporary(schema)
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
        let (oid, name) = (self.new_oids(1)?, self.session.backend.temporary_schema());
        self.session.temporaries =
            Some(Temporaries { schema: name.clone(), epoch: self.txn.epoch() });
        let acl = Some(vec![Grant::new(PUBLIC, Privileges::ALL_ON_SCHEMA)]);
        self.save(Schema { oid, name, owner: BOOTSTRAP_SUPERUSER, acl, comment: None }).await?;
        Ok(oid)
    }
}

pub(super) fn tidy_after_failover(cx: &Context) {
    let (node, epoch, database) = (&cx.session.node, cx.txn.epoch(), cx.catalogs.database());
    let mut tidying = node.tidying.lock();
    if std::mem::replace(&mut tidying.epoch, epoch) != epoch {
        tidying.searched.clear();
    }
    let is_first = tidying.searched.insert(database);
    std::mem::drop(tidying);
    if is_first {
        tidy_soon(node, database);
    }
}

pub(crate) fn tidy_soon(node: &Arc<SharedState>, database: DatabaseId) {
    let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
    let mut tidying = node.tidying.lock();
    tidying.wanted.insert(database);
    if std::mem::replace(&mut tidying.is_running, true) {
        return;
    }
    std::mem::drop(tidying);
    let task = Box::pin(keep_tidying(node.clone()));
    match node.slow_spawner.get() {
        Some(spawn) => spawn(task),
        None => _ = runtime.spawn(task),
    }
}

async fn keep_tidying(node: Arc<SharedState>) {
    let next = || {
        let mut tidying = node.tidying.lock();
        tidying.is_running = !tidying.wanted.is_empty();
        tidying.wanted.pop_first()
    };
    while let Some(database) = next() {
        if tidy(&mut Session::in_background(&node, database).cx).await.is_err() {
            // The next DDL then starts this task again.
            node.tidying.lock().searched.remove(&database);
        }
    }
}

async fn tidy(cx: &mut Context) -> Result<()> {
    cx.begin();
    cx.refresh_catalog().await?;
    if any_abandoned(cx) {
        attempt::run(cx, &(), |cx, ()| Box::pin(drop_abandoned(cx))).await?;
    }
    cx.commit().await
}

pub(super) fn any_abandoned(cx: &Context) -> bool {
    !abandoned_schemas(cx).is_empty()
}

fn abandoned_schemas(cx: &Context) -> Vec<Item> {
    let schemas: Vec<_> =
        cx.catalog.schemas().filter(|it| cx.catalog.is_temporary(it.oid)).collect();
    if schemas.is_empty() {
        return Vec::new();
    }
    let in_use: FxHashSet<_> =
        cx.session.node.backends().iter().map(|backend| backend.temporary_schema()).collect();
    let abandoned = schemas.into_iter().filter(|schema| !in_use.contains(&schema.name));
    abandoned.map(|schema| Item::Schema(schema.oid)).collect()
}

pub(super) async fn drop_abandoned(cx: &mut Context) -> Result<()> {
    let mut abandoned = abandoned_schemas(cx);
    // A rewrite runs its table's functions. If one failed or never returned, it would stop all tidying
    // for good, so such a schema stays until the key that depends on it has been dropped.
    if drop::rewrites_a_table(cx, &abandoned) {
        abandoned.retain(|schema| !drop::rewrites_a_table(cx, &[*schema]));
    }
    if !drop::takes_a_column(cx, &abandoned) {
        return drop::quietly(cx, abandoned).await;
    }
    // So does one that would take a column which stored SQL cannot do without.
    for schema in abandoned {
        let start = cx.savepoint();
        match drop::quietly(cx, vec![schema]).await {
            Err(error) if !meaning::is_passing(&error) => cx.return_to(&start),
            outcome => outcome?,
        }
    }
    Ok(())
}

/// `DISCARD TEMP`.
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
    let (catalog, schema) = (cx.catalog.clone(), cx.path.temporary);
    let with = |action| {
        let has = move |it: &Relation| it.table().is_some_and(|table| table.on_commit == action);
        catalog.user_relations().filter(move |it| Some(it.schema) == schema && has(it))
    };
    for table in with(OnCommit::DeleteRows) {
        let mut rows = Rows::default();
        if TableReader::new(cx, table)?.next(cx, &mut rows).await? {
            let mut children = catalog.keys_into(table.oid).into_iter();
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
