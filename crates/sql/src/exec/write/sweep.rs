//! Updating, deleting or inserting many neighbouring rows, when nothing about the write can wait.
//!
//! [`Writer::change_all`] passes each row through some ten futures, which cost more than the work. This
//! does the same steps in one loop, for as long as the engine has the next row at hand.

use ledgerline_catalog::{ColumnId, EngineResult};
use ledgerline_engine::RowLock;
use ledgerline_planner::expr::{Expr, identical};
use ledgerline_planner::plan::{Change, Insert, WritePlan};
use ledgerline_value::{Result, Value};

use super::Writer;
use crate::exec::modify::{can_insert_at_once, insert_row_at_once, prepare_row_at_once};
use crate::exec::{Reader, Run, Scratch};
use crate::session::TreeEvent;

/// Keeps a sweep to a part of the task's turn.
const MAX_SWEEP_ROWS: usize = 256;

/// How a sweep of inserts ended.
#[derive(PartialEq, Eq)]
pub(in crate::exec) enum Swept {
    AllStored,
    /// Its last row has been computed and checked, and must be stored in the general way.
    WithRowToStore,
}

/// Whether this is an insert that writes only its rows, and never waits but for them.
pub(in crate::exec) fn can_sweep_inserts(plan: &WritePlan, insert: &Insert) -> bool {
    !plan.reads_written_rows()
        && can_insert_at_once(&plan.target, plan.effects)
        && !insert.rows[0].iter().any(|expr| expr.waits)
}

/// Whether this is an update or a delete that writes only its rows, in place, and never waits but for them.
pub(in crate::exec) fn can_sweep(plan: &WritePlan, change: &Change) -> bool {
    let target = &plan.target;
    let assigned = change.assignments.iter().flatten().map(|(_, expr)| expr);
    let changes_keys = target.moves_rows && change.assignments.is_some();
    !plan.effects.waits
        && !plan.reads_written_rows()
        && change.increments.is_none()
        && !changes_keys
        && target.before_row.is_empty()
        && target.writes_one_tree()
        && !assigned.chain(&change.recheck).any(|expr: &Expr| expr.waits)
}

impl Writer<'_> {
    /// Updates or deletes the next rows of `source`'s batch, and says how many it consumed. It stops before the
    /// first that needs the general way.
    pub(in crate::exec) fn sweep(
        &mut self,
        run: &mut Run<'_>,
        change: &Change,
        tested: &[ColumnId],
        source: &mut Reader<'_>,
    ) -> Result<usize> {
        // The statement may have added a foreign key to the table, which only `delete_row` looks for.
        if change.assignments.is_none() && run.cx.catalog.is_changed() {
            return Ok(0);
        }
        // It is also the general way that refuses an update for lack of free space.
        if change.assignments.is_some() && run.cx.txn.check_room().is_err() {
            return Ok(0);
        }
        let target = &self.plan.target;
        let first = source.at;
        let mode = change.assignments.as_ref().map_or(RowLock::Update, |_| RowLock::NoKeyUpdate);
        let (layout, Scratch { writing, old, new, .. }) = (&target.layout, &mut *self.scratch);
        while source.at < source.batch.len().min(first + MAX_SWEEP_ROWS) {
            let (seen, others) = source.batch.row(source.at).split_at(1 + tested.len());
            let Value::Bytea(key) = &seen[0] else { break };
            let locked = run.cx.txn.lock_next_row(run.state.snapshot(), layout.tree, key, mode);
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

            let stamp = run.cx.txn.next_stamp();
            if let Some(assignments) = &change.assignments {
                new.clone_from_slice(&old[..layout.width]);
                for (id, expr) in assignments {
                    new[*id] = expr.eval(&run.scope(old))?;
                }
                prepare_row_at_once(target, run, new)?;
                let value = writing.encode(layout, new)?;
                run.cx.txn.put_next_row(layout.tree, key, value).sql()?;
                run.cx.session.count(layout.tree, TreeEvent::Update, 1);
            } else {
                run.cx.txn.delete_next_row(layout.tree, key).sql()?;
                run.cx.session.count(layout.tree, TreeEvent::Delete, 1);
            }
            run.note_own_writes(stamp);
            self.count += 1;
        }
        Ok(source.at - first)
    }

    /// Inserts the next rows of `source`'s batch, and consumes at least one.
    pub(in crate::exec) fn sweep_inserts(
        &mut self,
        run: &mut Run<'_>,
        insert: &Insert,
        source: &mut Reader<'_>,
    ) -> Result<Swept> {
        let (target, Scratch { writing, new, .. }) = (&self.plan.target, &mut *self.scratch);
        let end = source.batch.len().min(source.at + MAX_SWEEP_ROWS);
        while source.at < end {
            for &id in &insert.order {
                new[id] = insert.rows[0][id].eval(&run.scope(source.row()))?;
            }
            source.advance();
            prepare_row_at_once(target, run, new)?;
            if !insert_row_at_once(target, run, writing, new)? {
                return Ok(Swept::WithRowToStore);
            }
            self.count += 1;
        }
        Ok(Swept::AllStored)
    }
}
