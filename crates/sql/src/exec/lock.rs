//! `FOR UPDATE` and its kin.
//!
//! As in PostgreSQL's READ COMMITTED, a row that changed between the snapshot and the lock is given
//! in its newest version, if that still satisfies the query's conditions.

use ledgerline_engine::{Error, Wait};
use ledgerline_value::{Result, Value, bail};

use super::{Operator, Run, Source};
use crate::expr::{Expr, identical};
use crate::logical::WhenBusy;
use crate::plan::{Node, RowLocks};
use crate::table::lock_newest;
use crate::{EngineResult, Rows};

pub(super) struct Locking<'p> {
    input: Source<'p>,
    targets: &'p [RowLocks],
    recheck: Option<&'p Expr>,
    key: Vec<u8>,
    newest: Vec<Value>,
}

impl<'p> Locking<'p> {
    pub fn new(input: &'p Node, targets: &'p [RowLocks], recheck: Option<&'p Expr>) -> Self {
        Locking {
            input: Source::open(input),
            targets,
            recheck,
            key: Vec::new(),
            newest: Vec::new(),
        }
    }

    /// False if the row is to be left out.
    async fn lock(&mut self, run: &mut Run<'_>, row: &mut [Value]) -> Result<bool> {
        let mut changed = false;
        for target in self.targets {
            let Value::Bytea(seen) = &row[target.key] else { continue };
            let (tree, key) = (target.layout.tree, &mut self.key);
            seen[..].clone_into(key);
            if run.cx.txn.wrote_since(run.snapshot(), tree, key) {
                return Ok(false);
            }
            let wait = if target.when_busy == WhenBusy::Wait { Wait::Block } else { Wait::No };
            let snapshot = run.state.snapshot();
            let value = match lock_newest(run.cx, snapshot, tree, key, target.mode, wait).await {
                Err(Error::LockNotAvailable) if target.when_busy == WhenBusy::Skip => None,
                Err(Error::LockNotAvailable) => bail!(
                    LOCK_NOT_AVAILABLE,
                    "could not obtain lock on row in relation \"{}\"",
                    target.table
                ),
                other => other.sql()?,
            };
            let Some(value) = value else { return Ok(false) };
            self.newest.resize(target.layout.width, Value::Null);
            target.layout.decode(key, &value, &mut self.newest)?;
            for &(column, at) in &target.columns {
                if !identical(&row[at], &self.newest[column]) {
                    row[at] = run.cx.env.holdings.admit(self.newest[column].clone())?;
                    changed = true;
                }
            }
        }
        run.passes(self.recheck.filter(|_| changed), row).await
    }
}

impl Operator for Locking<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.is_empty() && self.input.pull(run, out, want).await? {
            let mut kept = 0;
            for at in 0..out.len() {
                if self.lock(run, out.row_mut(at)).await? {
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
