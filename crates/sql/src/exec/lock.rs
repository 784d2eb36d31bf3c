//! `FOR UPDATE` and its kin.
//!
//! As in PostgreSQL's READ COMMITTED, a row that changed between the snapshot and the lock is given
//! in its newest version, if that still satisfies the query's conditions.

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::{Error, Followed, Isolation, Wait};
use ledgerline_planner::expr::{Expr, identical};
use ledgerline_planner::logical::WhenBusy;
use ledgerline_planner::plan::{PlanNode, RowLocks};
use ledgerline_value::{Result, Value, bail};

use super::{Operator, Run, Source};

/// Locks the table rows from which one row of a query was made.
pub struct Locker<'p> {
    pub targets: &'p [RowLocks],
    pub recheck: Option<&'p Expr>,
}

pub(super) struct Locking<'p> {
    input: Source<'p>,
    locker: Locker<'p>,
    key: Vec<u8>,
    newest: Vec<Value>,
}

impl<'p> Locking<'p> {
    pub fn new(input: &'p PlanNode, targets: &'p [RowLocks], recheck: Option<&'p Expr>) -> Self {
        let input = Source::open(input);
        let locker = Locker { targets, recheck };
        Locking { input, locker, key: Vec::new(), newest: Vec::new() }
    }
}

impl Locker<'_> {
    /// Locks each of `row`'s table rows, and brings its columns up to their newest versions.
    /// Returns false if the row must be left out: it has been deleted, `SKIP LOCKED` skips it, or
    /// it no longer passes the query's conditions. `key` and `newest` are only buffers.
    pub async fn lock(
        &self,
        run: &mut Run<'_>,
        row: &mut [Value],
        key: &mut Vec<u8>,
        newest: &mut Vec<Value>,
    ) -> Result<bool> {
        let mut changed = false;
        for target in self.targets {
            let Value::Bytea(seen) = &row[target.key] else { continue };
            let tree = target.layout.tree;
            seen[..].clone_into(key);
            let wait = if target.when_busy == WhenBusy::Wait { Wait::Block } else { Wait::No };
            let snapshot = run.state.snapshot();
            let columns = target.columns.iter().map(|&(column, _)| column).collect();
            let locked =
                run.cx.txn.follow_to_read(snapshot, (tree, key), columns, target.mode, wait);
            let found = match locked.await {
                Err(Error::LockNotAvailable) if target.when_busy == WhenBusy::Skip => {
                    return Ok(false);
                }
                Err(Error::LockNotAvailable) => bail!(
                    LOCK_NOT_AVAILABLE,
                    "could not obtain lock on row in relation \"{}\"",
                    target.table
                ),
                other => other.sql()?,
            };
            let Followed::Locked(value) = found else { return Ok(false) };
            newest.resize(target.layout.width, Value::Null);
            target.layout.decode(key, &value, newest)?;
            if !target.unique_columns.is_empty()
                && run.cx.txn.isolation() != Isolation::ReadCommitted
            {
                Box::pin(confirm_same_keys(run, target, key, newest)).await?;
            }
            for &(column, at) in &target.columns {
                if !identical(&row[at], &newest[column]) {
                    row[at] = run.cx.env.holdings.admit(newest[column].clone())?;
                    changed = true;
                }
            }
        }
        run.passes(self.recheck.filter(|_| changed), row).await
    }
}

/// Above READ COMMITTED, `FOR KEY SHARE` gives the snapshot's row, `seen`. It promises that the row's
/// unique values are current, so it fails if one has changed since the snapshot.
async fn confirm_same_keys(
    run: &mut Run<'_>,
    target: &RowLocks,
    key: &[u8],
    seen: &[Value],
) -> Result<()> {
    let value = run.cx.txn.newest_of_locked(target.layout.tree, key).await.sql()?;
    let value = value.ok_or(Error::ConcurrentUpdate).sql()?;
    let mut newest = vec![Value::Null; target.layout.width];
    target.layout.decode(key, &value, &mut newest)?;
    if target.unique_columns.iter().all(|&column| identical(&seen[column], &newest[column])) {
        return Ok(());
    }
    Err(Error::ConcurrentUpdate).sql()
}

impl Operator for Locking<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.is_empty() && self.input.pull(run, out, want).await? {
            let mut kept = 0;
            for at in 0..out.len() {
                if self.locker.lock(run, out.row_mut(at), &mut self.key, &mut self.newest).await? {
                    out.move_row(at, kept);
                    kept += 1;
                }
                run.cx.maybe_yield().await?;
            }
            out.truncate(kept);
        }
        Ok(())
    }
}
