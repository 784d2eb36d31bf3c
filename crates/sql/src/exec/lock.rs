//! `FOR UPDATE` and its kin.
//!
//! As in PostgreSQL's READ COMMITTED, a row that changed between the snapshot and the lock is given
//! in its newest version, if that still satisfies the query's conditions (`plan/recheck.rs`). But
//! `FOR KEY SHARE` keeps the snapshot's version while the row has its keys, until it has had to wait.

use ledgerline_engine::{Error, Followed, Isolation, RowLock, Wait};
use ledgerline_value::{Result, Value, bail};

use super::{Operator, Run, Source};
use crate::expr::identical;
use crate::logical::WhenBusy;
use crate::plan::{Node, Recheck, RowLocks};
use crate::{EngineResult, Rows};

pub struct Locker<'p> {
    pub targets: &'p [RowLocks],
    pub recheck: &'p [Recheck],
}

pub(super) struct Locking<'p> {
    input: Source<'p>,
    locker: Locker<'p>,
    key: Vec<u8>,
    newest: Vec<Value>,
}

impl<'p> Locking<'p> {
    pub fn new(input: &'p Node, targets: &'p [RowLocks], recheck: &'p [Recheck]) -> Self {
        let (input, locker) = (Source::open(input), Locker { targets, recheck });
        Locking { input, locker, key: Vec::new(), newest: Vec::new() }
    }
}

impl Locker<'_> {
    /// False if the row is to be left out. `key` and `newest` are buffers.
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
            let found = match take_lock(run, target, seen, key).await {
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
            let has_moved = seen[..] != key[..];
            let Followed::Locked(value) = found else { return Ok(false) };
            newest.resize(target.layout.width, Value::Null);
            target.layout.decode(key, &value, newest)?;
            if !target.unique_columns.is_empty()
                && run.cx.txn.isolation() != Isolation::ReadCommitted
            {
                Box::pin(confirm_same_keys(run, target, key, newest)).await?;
            }
            if target.mode == RowLock::KeyShare
                && !run.state.has_waited_for_key
                && !has_moved
                && target.columns.iter().all(|&(column, at)| {
                    !target.unique_columns.contains(&column) || identical(&row[at], &newest[column])
                })
            {
                continue;
            }
            for &(column, at) in &target.columns {
                if !identical(&row[at], &newest[column]) {
                    earlier.get_or_insert_with(|| row.to_vec());
                    row[at] = run.cx.env.holdings.admit(newest[column].clone())?;
                }
            }
        }
        let Some(earlier) = earlier else { return Ok(true) };
        Box::pin(recheck(run, self.recheck, &earlier, row)).await
    }
}

/// Locks the row that the snapshot has at `seen`, and leaves its present key in `key`.
async fn take_lock(
    run: &mut Run<'_>,
    target: &RowLocks,
    seen: &[u8],
    key: &mut Vec<u8>,
) -> Result<Followed, Error> {
    let may_wait = target.when_busy == WhenBusy::Wait;
    let notes_wait = target.mode == RowLock::KeyShare
        && run.cx.txn.isolation() == Isolation::ReadCommitted
        && may_wait;
    loop {
        let tries_first = notes_wait && !run.state.has_waited_for_key;
        let wait = if may_wait && !tries_first { Wait::Block } else { Wait::No };
        seen.clone_into(key);
        let (snapshot, tree) = (run.state.snapshot(), target.layout.tree);
        match run.cx.txn.follow_and_lock(snapshot, tree, key, target.mode, wait).await {
            Err(Error::LockNotAvailable) if tries_first => run.state.has_waited_for_key = true,
            found => return found,
        }
    }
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
                run.cx.breathe().await?;
            }
            out.truncate(kept);
        }
        Ok(())
    }
}
