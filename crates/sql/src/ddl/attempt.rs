//! Running DDL beside other transactions' DDL.
//!
//! A statement works from the catalog that it began with, and takes a [`Claim`] before it relies on
//! anything staying as it is. The claim waits for transactions that are under way. If one that has
//! committed since the statement began had a conflicting claim, what the statement read is out of
//! date, so it is undone and run again. It keeps its locks meanwhile, and so does not lose twice to
//! the same rivals.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::{Catalog, Claim, EngineResult, Oid, altered_concurrently};
use ledgerline_engine::{Isolation, LockMode, LockName, Wait};
use ledgerline_value::{Result, SqlError, state};
use rustc_hash::FxHashMap;

use super::temporary;
use crate::Context;

/// One run of the innermost DDL statement.
pub(crate) struct Attempt {
    /// The newest committed catalog that has been compared with the statement's.
    compared: Arc<Catalog>,
    /// The strongest claim on each thing among the commits that the statement's catalog lacks.
    overtaken_by: FxHashMap<LockName, LockMode>,
    /// Set with the error that ends an attempt which should be made again.
    must_repeat: bool,
    /// False once the statement has done what no rollback undoes.
    is_repeatable: bool,
}

impl Attempt {
    fn new(catalog: &Arc<Catalog>, is_repeatable: bool) -> Attempt {
        let (compared, overtaken_by) = (catalog.committed().clone(), FxHashMap::default());
        Attempt { compared, overtaken_by, must_repeat: false, is_repeatable }
    }
}

/// Runs one statement's changes to the catalog, as often as it takes.
pub(super) async fn run<'a, S: Sync + ?Sized, T>(
    cx: &'a mut Context,
    statement: &'a S,
    work: for<'b> fn(&'b mut Context, &'b S) -> BoxFuture<'b, Result<T>>,
) -> Result<T> {
    cx.txn.check_writable().sql()?;
    temporary::tidy_after_failover(cx);
    cx.hold_database().await?;
    let mut clears_abandoned = false;
    loop {
        cx.session.check_interrupt()?;
        cx.refresh_catalog().await?;
        cx.resolve_path();
        cx.confirm_temporaries()?;
        let start = cx.retry_point();
        let outer = cx.session.request.ddl_attempt.replace(Attempt::new(&cx.catalog, true));
        let mut result = Ok(());
        if clears_abandoned {
            result = Box::pin(temporary::drop_abandoned(cx)).await;
        }
        let result = match result {
            Ok(()) => work(cx, statement).await,
            Err(error) => Err(error),
        };
        let attempt = std::mem::replace(&mut cx.session.request.ddl_attempt, outer);
        if attempt.as_ref().is_some_and(|it| !it.is_repeatable) {
            cx.forbid_repeating();
        }
        let (Err(error), Some(attempt)) = (&result, attempt) else { return result };

        // Temporary objects are dropped a moment after their session ends, which must not show.
        let is_hindered =
            !clears_abandoned && may_be_a_dependency(error) && temporary::any_abandoned(cx);
        clears_abandoned |= is_hindered;
        if !((attempt.must_repeat || is_hindered) && attempt.is_repeatable && cx.retry_from(start))
        {
            return result;
        }
    }
}

fn may_be_a_dependency(error: &SqlError) -> bool {
    [state::DEPENDENT_OBJECTS_STILL_EXIST, state::FEATURE_NOT_SUPPORTED].contains(&error.state)
}

impl Context {
    /// Holds a claim until the transaction ends. Fails if the statement must be run again.
    pub(super) async fn take_claim(&mut self, claim: Claim) -> Result<()> {
        self.txn.lock(claim.name, claim.mode, Wait::Block).await.sql()?;
        let newest = self.catalogs.newest(&mut self.txn).await?;
        let Some(attempt) = &mut self.session.request.ddl_attempt else {
            return Err(SqlError::internal("the catalog was changed outside DDL"));
        };
        if !Arc::ptr_eq(&newest, &attempt.compared) {
            for Claim { name, mode } in newest.claims_since(&attempt.compared) {
                let strongest = attempt.overtaken_by.entry(name).or_insert(mode);
                *strongest = mode.max(*strongest);
            }
            attempt.compared = newest;
        }
        if attempt.overtaken_by.get(&claim.name).is_some_and(|&mode| claim.conflicts_with(mode)) {
            // Above READ COMMITTED another attempt would have the same snapshot.
            attempt.must_repeat = self.txn.isolation() == Isolation::ReadCommitted;
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// Call after waiting for a table. As in PostgreSQL, the statement then sees all that was
    /// committed meanwhile, such as a type that the table's last holder made. Above READ COMMITTED
    /// it only learns whether its look-ups still hold.
    pub(super) async fn repeat_if_overtaken(&mut self) -> Result<()> {
        let newest = self.catalogs.newest(&mut self.txn).await?;
        let can_repeat =
            self.session.request.ddl_attempt.as_ref().is_some_and(|it| it.is_repeatable);
        if can_repeat
            && newest.plan_generation(&self.path)
                != self.catalog.newest_known().plan_generation(&self.path)
        {
            return Err(self.repeat_attempt());
        }
        Ok(())
    }

    /// The error that ends an attempt which must be made again, with a newer catalog.
    pub(super) fn repeat_attempt(&mut self) -> SqlError {
        if let Some(attempt) = &mut self.session.request.ddl_attempt {
            attempt.must_repeat = true;
        }
        altered_concurrently()
    }

    /// For a statement that has begun another transaction: goes on from the newest catalog, with the
    /// right to change `table`.
    pub(super) async fn resume_attempt(&mut self, table: Oid, claim: LockMode) -> Result<()> {
        let claim = Claim::on(table, claim);
        self.txn.lock(claim.name, claim.mode, Wait::Block).await.sql()?;
        self.refresh_catalog().await?;
        self.session.request.ddl_attempt = Some(Attempt::new(&self.catalog, false));
        Ok(())
    }

    /// Call when the statement does what no rollback undoes, such as to commit a part of its work.
    pub(crate) fn forbid_repeating(&mut self) {
        if let Some(attempt) = &mut self.session.request.ddl_attempt {
            attempt.is_repeatable = false;
        }
    }
}
