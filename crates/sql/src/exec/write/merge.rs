//! Running `MERGE`.
//!
//! As in PostgreSQL, a clause is chosen for the row in the snapshot, and only then is the row
//! locked. If it has changed meanwhile the choice is made again, and if it is gone or no longer
//! matches, its source row counts as not matched.

use ledgerline_catalog::EngineResult;
use ledgerline_engine::{Followed, Wait};
use ledgerline_planner::expr::identical;
use ledgerline_planner::logical::{Merge, MergeStep};
use ledgerline_planner::plan::Found;
use ledgerline_planner::write_rules::Target;
use ledgerline_value::{Result, Value, error};

use super::key_change::lock_for;
use super::{FoundRows, Scratch, Writer};
use crate::exec::Run;
use crate::exec::modify::{Checked, check_policies, insert_row, may_change, prepare_row, route};
use crate::exec::unfenced::EarlyWrites;

/// Finds the first `WHEN MATCHED` or `WHEN NOT MATCHED` clause whose condition `row` meets, and
/// gives its action. `None` if there is no such clause, or it says `DO NOTHING`.
async fn choose_clause<'m>(
    merge: &'m Merge<Found>,
    run: &mut Run<'_>,
    matched: bool,
    row: &[Value],
) -> Result<Option<(&'m MergeStep, &'m Target)>> {
    for clause in merge.clauses.iter().filter(|clause| clause.matched == matched) {
        if run.passes(clause.condition.as_ref(), row).await? {
            let target = merge.targets.iter().find(|it| Some(it.event) == clause.step.event());
            return Ok(target.map(|target| (&clause.step, target)));
        }
    }
    Ok(None)
}

impl Writer<'_> {
    pub(in crate::exec) async fn merge(
        &mut self,
        run: &mut Run<'_>,
        merge: &Merge<Found>,
    ) -> Result<()> {
        let width = self.plan.target.layout.width;
        let tested = &merge.source.tested;
        let mut found = FoundRows::open(&merge.source);
        while found.has_row(run).await? {
            let FoundRows { source, early_writes } = &mut found;
            run.cx.maybe_yield().await?;
            let (seen, others) = source.row().split_at(1 + tested.len());
            let old = &mut self.scratch.old;
            old.clear();
            old.resize(width, Value::Null);
            old.extend_from_slice(others);
            for (&id, value) in tested.iter().zip(&seen[1..]) {
                old[id] = value.clone();
            }
            let matched = match &seen[0] {
                Value::Bytea(key) => {
                    self.merge_matched(run, merge, key, &seen[1..], *early_writes).await?
                }
                _ => false,
            };
            if !matched {
                self.merge_unmatched(run, merge).await?;
            }
            source.advance();
        }
        Ok(())
    }

    /// Carries out the `WHEN MATCHED` clauses for the target's row at `key`, whose tested columns
    /// were `seen` in the snapshot. Returns false if, once locked, the row is gone or no longer
    /// matches.
    async fn merge_matched(
        &mut self,
        run: &mut Run<'_>,
        merge: &Merge<Found>,
        key: &[u8],
        seen: &[Value],
        mut early_writes: EarlyWrites,
    ) -> Result<bool> {
        let writes = run.cx.exec.writes;
        let Scratch { writing, old, .. } = self.scratch;
        let Some((mut step, mut target)) = choose_clause(merge, run, true, old).await? else {
            return Ok(true);
        };
        early_writes.note(writes, &run.cx.exec);
        let (leaf, key) = target.of_row(key);
        target = leaf;
        let assignments = if let MergeStep::Update(it) = step { Some(it) } else { None };
        let lock = lock_for(target, run, assignments, key, &old[target.layout.width..]).await?;
        let (snapshot, layout) = (run.state.snapshot(), &leaf.layout);
        key.clone_into(&mut writing.key);
        let (txn, key) = (&mut run.cx.txn, &mut writing.key);
        let found = txn.follow_and_lock(snapshot, layout.tree, key, lock, Wait::Block);
        let value = match found.await.sql()? {
            Followed::Locked(value) => value,
            Followed::Gone => return early_writes.allow_change().map(|()| false),
            Followed::Rewritten => {
                may_change(target, run, &writing.key)?;
                return Err(error!(
                    CARDINALITY_VIOLATION,
                    "MERGE command cannot affect row a second time"
                )
                .with_hint(
                    "Ensure that not more than one source row matches any one target row.",
                ));
            }
        };
        layout.decode(&writing.key, &value, old)?;
        // If a tested column has changed since the snapshot, test the join and choose the clause again.
        if !merge.source.tested.iter().zip(seen).all(|(&id, seen)| identical(&old[id], seen)) {
            early_writes.allow_change()?;
            for term in &merge.on {
                if !run.passes(Some(term), old).await? {
                    return Ok(false);
                }
            }
            let Some(chosen) = choose_clause(merge, run, true, old).await? else { return Ok(true) };
            (step, target) = (chosen.0, chosen.1.beside(leaf));
        }
        check_policies(target, run, Checked::Merged, old).await?;
        match step {
            MergeStep::Update(assignments) => self.update(run, target, assignments).await?,
            _ => self.delete(run, target).await?,
        }
        Ok(true)
    }

    async fn merge_unmatched(&mut self, run: &mut Run<'_>, merge: &Merge<Found>) -> Result<()> {
        let Scratch { writing, old, new, .. } = self.scratch;
        let Some((MergeStep::Insert(row), target)) = choose_clause(merge, run, false, old).await?
        else {
            return Ok(());
        };
        for (value, expr) in new.iter_mut().zip(row) {
            *value = run.eval(expr, old).await?;
        }
        let target = route(target, run, new)?;
        if prepare_row(target, run, None, new).await? {
            insert_row(target, run, writing, new, &[], false).await?;
            self.wrote(run, true).await?;
        }
        Ok(())
    }
}
