//! Running DDL beside other transactions' DDL.
//!
//! A statement works from the catalog that it began with, and takes a [`Claim`] before it relies on
//! anything staying as it is. The claim waits for transactions that are under way. If one that has
//! committed since the statement began had a conflicting claim, what the statement read is out of
//! date, so it is undone and run again. It keeps its locks meanwhile, and so does not lose twice to
//! the same rivals.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::{AMEND, Catalog, Claim, EngineResult, Layer, Oid, altered_concurrently};
use ledgerline_engine::{Error, Isolation, LockMode, LockName, Wait};
use ledgerline_value::{Result, SqlError};
use rustc_hash::FxHashMap;

use crate::Context;

/// One run of the innermost DDL statement.
pub(crate) struct Attempt {
    /// The newest shared catalog that has been compared with the statement's.
    compared: Arc<Catalog>,
    /// The newest version of each overlay that has been compared with the statement's catalog.
    compared_layers: Vec<Layer>,
    /// The strongest claim on each thing among the commits that the statement's catalog lacks.
    overtaken_by: FxHashMap<LockName, LockMode>,
    /// Set with the error that ends an attempt which should be made again.
    must_repeat: bool,
    /// Whether the statement can be run again, which it cannot once it has committed a transaction
    /// of its own.
    is_repeatable: bool,
}

impl Attempt {
    fn new(catalog: &Arc<Catalog>, is_repeatable: bool) -> Attempt {
        let committed = catalog.committed();
        Attempt {
            compared: committed.shared().clone(),
            compared_layers: committed.layers().to_vec(),
            overtaken_by: FxHashMap::default(),
            must_repeat: false,
            is_repeatable,
        }
    }

    fn note_overtaken(&mut self, claims: impl IntoIterator<Item = Claim>) {
        for Claim { name, mode } in claims {
            let strongest = self.overtaken_by.entry(name).or_insert(mode);
            *strongest = mode.max(*strongest);
        }
    }
}

/// Runs one statement's changes to the catalog, as often as it takes.
pub(super) async fn run<'a, S: Sync + ?Sized, T>(
    cx: &'a mut Context,
    statement: &'a S,
    work: for<'b> fn(&'b mut Context, &'b S) -> BoxFuture<'b, Result<T>>,
) -> Result<T> {
    cx.txn.check_writable().sql()?;
    loop {
        cx.session.check_interrupt()?;
        let mut snapshot = cx.snapshot_with_catalog().await?;
        // Other sessions' overlays change without a new version of the shared catalog.
        if !cx.session.foreign_schemas.is_empty() {
            snapshot = cx.reload_catalog(snapshot).await?;
        }
        drop(snapshot);
        cx.resolve_path();
        cx.confirm_temporaries()?;
        let start = cx.retry_point();
        let outer = cx.session.ddl_attempt.replace(Attempt::new(&cx.catalog, true));
        let result = work(cx, statement).await;
        let attempt = std::mem::replace(&mut cx.session.ddl_attempt, outer);
        let (Err(_), Some(attempt)) = (&result, attempt) else { return result };
        if !(attempt.must_repeat && attempt.is_repeatable && cx.retry_from(start)) {
            return result;
        }
    }
}

impl Context {
    /// Holds a claim until the transaction ends. Fails if the statement must be run again.
    pub(super) async fn take_claim(&mut self, claim: Claim) -> Result<()> {
        self.txn.lock(claim.name, claim.mode, Wait::Block).await.sql()?;
        let Some(attempt) = &mut self.session.ddl_attempt else {
            return Err(SqlError::internal("the catalog was changed outside DDL"));
        };
        if !attempt.compared.has_version(self.txn.latest().sql()?.catalog_version()) {
            let newest = self.catalogs.newest(&mut self.txn).await?;
            let earlier = std::mem::replace(&mut attempt.compared, newest.clone());
            attempt.note_overtaken(newest.claims_since(&earlier));
        }
        let mut claims = Vec::new();
        for Layer { schema, overlay } in &mut attempt.compared_layers {
            let newest = schema.newest().await;
            if !Arc::ptr_eq(&newest, overlay) {
                claims.extend(self.catalog.claims_between(overlay, &newest));
                *overlay = newest;
            }
        }
        attempt.note_overtaken(claims);
        if attempt.overtaken_by.get(&claim.name).is_some_and(|&mode| claim.conflicts_with(mode)) {
            // Above READ COMMITTED another attempt would have the same snapshot.
            attempt.must_repeat = self.txn.isolation() == Isolation::ReadCommitted;
            return Err(altered_concurrently());
        }
        claim.reshaped_object().map_or(Ok(()), |oid| self.require_temporary_dependents(oid))
    }

    /// Has the statement run again if other sessions' temporary objects name `object`, this time with
    /// them in its catalog. It then refuses, cascades to or rewrites them like any others.
    pub(super) fn require_temporary_dependents(&mut self, object: Oid) -> Result<()> {
        // What cannot be repeated is a concurrent build, and nothing names the index that it changes.
        let Some(attempt) = self.session.ddl_attempt.as_ref().filter(|it| it.is_repeatable) else {
            return Ok(());
        };
        let mut missing = self.catalogs.temporary_referrers(object);
        missing.retain(|schema| {
            !self.is_own_schema(schema)
                && attempt.compared_layers.iter().all(|layer| layer.schema.oid != schema.oid)
        });
        if missing.is_empty() {
            return Ok(());
        }
        self.include_temporary_dependents(object);
        Err(self.repeat_attempt())
    }

    /// Lays the temporary schemas that name `object` over the catalogs of later attempts.
    pub(super) fn include_temporary_dependents(&mut self, object: Oid) {
        for schema in self.catalogs.temporary_referrers(object) {
            let is_known = self.session.foreign_schemas.iter().any(|it| it.oid == schema.oid);
            if !is_known && !self.is_own_schema(&schema) {
                self.session.foreign_schemas.push(schema);
            }
        }
    }

    /// Call after waiting for a table. As in PostgreSQL, the statement then sees all that was
    /// committed meanwhile, such as a type that the table's last holder made. Above READ COMMITTED
    /// it keeps its snapshot, and what was committed counts in [`Context::look_up`].
    pub(super) async fn repeat_if_overtaken(&mut self) -> Result<()> {
        let newest = self.catalogs.newest(&mut self.txn).await?;
        let can_repeat = self.session.ddl_attempt.as_ref().is_some_and(|it| it.is_repeatable);
        if can_repeat && newest.generation() != self.catalog.newest_shared_generation() {
            return Err(self.repeat_attempt());
        }
        Ok(())
    }

    /// Returns the error that ends an attempt which must be made again, with a newer catalog.
    pub(super) fn repeat_attempt(&mut self) -> SqlError {
        if let Some(attempt) = &mut self.session.ddl_attempt {
            attempt.must_repeat = true;
        }
        altered_concurrently()
    }

    /// Lets a statement that has begun another transaction go on from the newest catalog, with the
    /// right to change `table`. Returns false if it would have to wait for that right, and may not.
    pub(super) async fn resume_attempt(&mut self, table: Oid, wait: Wait) -> Result<bool> {
        let claim = Claim::on(table, AMEND);
        match self.txn.lock(claim.name, claim.mode, wait).await {
            Err(Error::LockNotAvailable) => return Ok(false),
            locked => locked.sql()?,
        }
        self.refresh_catalog().await?;
        self.session.ddl_attempt = Some(Attempt::new(&self.catalog, false));
        Ok(true)
    }

    /// Call before the statement commits a part of its work.
    pub(super) fn forbid_repeating(&mut self) {
        if let Some(attempt) = &mut self.session.ddl_attempt {
            attempt.is_repeatable = false;
        }
    }
}
