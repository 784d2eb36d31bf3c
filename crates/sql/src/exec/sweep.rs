//! Updating many neighbouring rows, when nothing about the update can wait.
//!
//! [`Writer::change_all`] passes each row through some ten futures, which cost more than the work. This
//! does the same steps in one loop, for as long as the engine has the next row at hand.

use ledgerline_value::{Result, Value};

use super::write::Writer;
use super::{Reader, Run, Scratch};
use crate::EngineResult;
use crate::catalog::ColumnId;
use crate::expr::{Expr, identical};
use crate::logical::Assignments;
use crate::plan::{Change, WritePlan};

/// Keeps a sweep to a part of the task's turn.
const MAX_SWEEP_ROWS: usize = 256;

impl WritePlan {
    /// The assignments, if this is an update that writes only its rows, in place, and never waits
    /// but for them.
    pub(super) fn sweepable<'a>(&self, change: &'a Change) -> Option<&'a Assignments> {
        let (target, assignments) = (&self.target, change.assignments.as_ref()?);
        let mut exprs = (assignments.iter().chain(&target.generated).map(|(_, expr)| expr))
            .chain(target.checks.iter().map(|(_, condition)| condition))
            .chain(&change.recheck);
        let is_plain = target.before_row.is_empty()
            && self.returning.is_none()
            && change.increments.is_none()
            && !target.moves_rows
            && !target.has_dependents()
            && !exprs.any(|expr: &Expr| expr.waits);
        is_plain.then_some(assignments)
    }
}

impl Writer<'_> {
    /// Updates the next rows of `source`'s batch, and says how many it consumed. It stops before the
    /// first that needs the general way.
    pub(super) fn sweep(
        &mut self,
        run: &mut Run<'_>,
        (change, assignments): (&Change, &Assignments),
        tested: &[ColumnId],
        source: &mut Reader<'_>,
    ) -> Result<usize> {
        let (target, first) = (&self.plan.target, source.at);
        let (layout, Scratch { writing, old, new, .. }) = (&target.layout, &mut *self.scratch);
        while source.at < source.batch.len().min(first + MAX_SWEEP_ROWS) {
            let (seen, others) = source.batch.row(source.at).split_at(1 + tested.len());
            let Value::Bytea(key) = &seen[0] else { break };
            let locked = run.cx.txn.lock_next_row(run.state.snapshot(), layout.tree, key);
            let Some(value) = locked else { break };
            source.at += 1;

            old.resize(layout.width, Value::Null);
            layout.decode(key, &value, old)?;
            old.extend_from_slice(others);
            let same = tested.iter().zip(&seen[1..]).all(|(&id, seen)| identical(&old[id], seen));
            if let Some(condition) = change.recheck.as_ref().filter(|_| !same)
                && !condition.holds(&run.scope(old))?
            {
                continue;
            }

            new.clone_from_slice(&old[..layout.width]);
            for (id, expr) in assignments {
                new[*id] = expr.eval(&run.scope(old))?;
            }
            target.prepare_at_once(run, new)?;
            let value = writing.encode(layout, new)?;
            let stamp = run.cx.txn.next_stamp();
            run.cx.txn.put_next_row(layout.tree, key, value).sql()?;
            run.note_own_writes(stamp);
            self.count += 1;
        }
        Ok(source.at - first)
    }
}
