//! `FOR UPDATE` and its kin.
//!
//! As in PostgreSQL's READ COMMITTED, a row that changed between the snapshot and the lock is given
//! in its newest version, if that still satisfies the query's conditions (`plan/recheck.rs`). But
//! `FOR KEY SHARE` keeps the snapshot's version unless the row has had a key update: a write under the
//! one lock that conflicts with it, which a change of a unique value takes, and so does `FOR UPDATE`.

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::{Layout, Rows, split_leaf_key};
use ledgerline_engine::{Error, Followed, Isolation, RowLock, Wait};
use ledgerline_planner::expr::identical;
use ledgerline_planner::logical::WhenBusy;
use ledgerline_planner::plan::{PlanNode, Recheck, RowLocks};
use ledgerline_value::{Result, Value, bail};

use super::unfenced::EarlyWrites;
use super::{Operator, Run, Source};

/// Locks the table rows from which one row of a query was made.
pub struct Locker<'p> {
    targets: &'p [RowLocks],
    recheck: &'p [Recheck],
    early_writes: EarlyWrites,
}

pub(super) struct Locking<'p> {
    input: Source<'p>,
    locker: Locker<'p>,
    key: Vec<u8>,
    newest: Vec<Value>,
}

impl<'p> Locking<'p> {
    pub fn new(
        input: &'p PlanNode,
        targets: &'p [RowLocks],
        recheck: &'p [Recheck],
        follows_calls: bool,
    ) -> Self {
        let input = Source::open(input);
        let locker = Locker::new(targets, recheck, follows_calls);
        Locking { input, locker, key: Vec::new(), newest: Vec::new() }
    }
}

impl<'p> Locker<'p> {
    pub fn new(targets: &'p [RowLocks], recheck: &'p [Recheck], follows_calls: bool) -> Self {
        Locker { targets, recheck, early_writes: EarlyWrites::new(follows_calls) }
    }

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
        let mut earlier = None;
        for target in self.targets {
            let Value::Bytea(seen) = &row[target.key] else { continue };
            let (at, seen) =
                if target.is_partitioned { split_leaf_key(seen) } else { (0, &seen[..]) };
            let (name, layout) = &target.tables[at];
            let tree = layout.tree;
            seen.clone_into(key);
            let wait = if target.when_busy == WhenBusy::Wait { Wait::Block } else { Wait::No };
            let (snapshot, txn) = (run.state.snapshot(), &mut run.cx.txn);
            let found = if target.mode == RowLock::KeyShare
                && txn.isolation() == Isolation::ReadCommitted
            {
                Box::pin(txn.follow_and_share_key(snapshot, tree, key, wait)).await
            } else {
                txn.follow_and_lock(snapshot, tree, key, target.mode, wait).await
            };
            let found = match found {
                Err(Error::LockNotAvailable) if target.when_busy == WhenBusy::Skip => {
                    return Ok(false);
                }
                Err(Error::LockNotAvailable) => {
                    bail!(LOCK_NOT_AVAILABLE, "could not obtain lock on row in relation \"{name}\"")
                }
                other => other.sql()?,
            };
            let has_moved = seen[..] != key[..];
            let value = match found {
                Followed::Locked(value) => value,
                Followed::Rewritten => return Ok(false),
                Followed::Gone => return self.early_writes.allow_change().map(|()| false),
            };
            newest.resize(layout.width, Value::Null);
            layout.decode(key, &value, newest)?;
            if target.mode == RowLock::KeyShare {
                if run.cx.txn.isolation() != Isolation::ReadCommitted {
                    Box::pin(confirm_no_key_update(run, target, layout, key, newest)).await?;
                }
                if !has_moved && keeps_seen_version(run, target, layout, key, row, newest)? {
                    continue;
                }
            }
            if target.notices_any_write
                && run.cx.txn.isolation() == Isolation::ReadCommitted
                && Box::pin(run.cx.txn.may_be_rewritten(run.state.snapshot(), tree, key))
                    .await
                    .sql()?
            {
                earlier.get_or_insert_with(|| row.to_vec());
            }
            for &(column, at) in &target.columns {
                if !identical(&row[at], &newest[column]) {
                    earlier.get_or_insert_with(|| row.to_vec());
                    row[at] = run.cx.env.holdings.admit(newest[column].clone())?;
                }
            }
        }
        let Some(earlier) = earlier else { return Ok(true) };
        self.early_writes.allow_change()?;
        Box::pin(recheck(run, self.recheck, &earlier, row)).await
    }
}

/// Whether `FOR KEY SHARE` leaves `row` as it is, for a row that is still at its `key`.
fn keeps_seen_version(
    run: &Run<'_>,
    target: &RowLocks,
    layout: &Layout,
    key: &[u8],
    row: &[Value],
    newest: &[Value],
) -> Result<bool> {
    let mut changed =
        target.columns.iter().filter(|&&(column, at)| !identical(&row[at], &newest[column]));
    let (snapshot, tree) = (run.state.snapshot(), layout.tree);
    if changed.clone().next().is_none() {
        // A sort key's function may read a column that `row` does not have.
        return Ok(!target.notices_any_write
            || run.cx.txn.has_key_update_since(snapshot, tree, key).sql()? == Some(false));
    } else if changed.any(|(column, _)| target.unique_columns.contains(column)) {
        return Ok(false);
    }
    let updated = run.cx.txn.has_key_update_since(snapshot, tree, key);
    Ok(!updated.sql()?.ok_or(Error::ConcurrentUpdate).sql()?)
}

/// Brings the rest of the row in line with its locked rows. False if it fails a test.
async fn recheck(
    run: &mut Run<'_>,
    steps: &[Recheck],
    earlier: &[Value],
    row: &mut [Value],
) -> Result<bool> {
    for step in steps {
        match step {
            Recheck::Test(term) => {
                if !run.passes(Some(term), row).await? {
                    return Ok(false);
                }
            }
            Recheck::Compute(at, value) => row[*at] = run.eval(value, row).await?,
            Recheck::Nullable(side, columns) => {
                if !Box::pin(recheck(run, side, earlier, row)).await? {
                    columns.iter().for_each(|&at| row[at] = Value::Null);
                }
            }
            Recheck::Unchanged { read, .. } => {
                if !read.iter().all(|&at| identical(&earlier[at], &row[at])) {
                    return Err(Error::ConcurrentUpdate).sql();
                }
            }
        }
    }
    Ok(true)
}

/// Above READ COMMITTED, `FOR KEY SHARE` gives the snapshot's row, `seen`, and so fails if that has had
/// a key update since. Once that has been forgotten, it fails if the row has changed at all.
async fn confirm_no_key_update(
    run: &mut Run<'_>,
    target: &RowLocks,
    layout: &Layout,
    key: &[u8],
    seen: &[Value],
) -> Result<()> {
    let tree = layout.tree;
    let compared = match run.cx.txn.has_key_update_since(run.state.snapshot(), tree, key).sql()? {
        Some(true) => return Err(Error::ConcurrentUpdate).sql(),
        // A unique index may be newer than the write that changed its column.
        Some(false) => target.unique_columns.clone(),
        None => (0..layout.width).collect(),
    };
    if compared.is_empty() {
        return Ok(());
    }
    let value = run.cx.txn.newest_of_locked(tree, key).await.sql()?;
    let value = value.ok_or(Error::ConcurrentUpdate).sql()?;
    let mut newest = vec![Value::Null; layout.width];
    layout.decode(key, &value, &mut newest)?;
    if compared.iter().all(|&column| identical(&seen[column], &newest[column])) {
        return Ok(());
    }
    Err(Error::ConcurrentUpdate).sql()
}

impl Operator for Locking<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let writes = run.cx.exec.writes;
        while out.is_empty() && self.input.pull(run, out, want).await? {
            self.locker.early_writes.note(writes, &run.cx.exec);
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
