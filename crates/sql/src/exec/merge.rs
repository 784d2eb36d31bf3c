//! Running `MERGE`.
//!
//! As in PostgreSQL, a clause is chosen for the row in the snapshot, and only then is the row
//! locked. If it has changed meanwhile the choice is made again, and if it is gone or no longer
//! matches, its source row counts as not matched.

use ledgerline_engine::{Followed, Wait};
use ledgerline_value::{Result, Value, error};

use super::Run;
use super::unfenced::EarlyWrites;
use super::write::{FoundRows, Scratch, Writer};
use crate::EngineResult;
use crate::expr::identical;
use crate::logical::{Merge, MergeStep};
use crate::plan::Found;
use crate::table::Target;

impl Merge<Found> {
    /// What the first clause that applies to `row` does, unless that is nothing.
    async fn choose(
        &self,
        run: &mut Run<'_>,
        matched: bool,
        row: &[Value],
    ) -> Result<Option<(&MergeStep, &Target)>> {
        for clause in self.clauses.iter().filter(|clause| clause.matched == matched) {
            if run.passes(clause.condition.as_ref(), row).await? {
                let target = self.targets.iter().find(|it| Some(it.event) == clause.step.event());
                return Ok(target.map(|target| (&clause.step, target)));
            }
        }
        Ok(None)
    }
}

impl Writer<'_> {
    pub(super) async fn merge(&mut self, run: &mut Run<'_>, merge: &Merge<Found>) -> Result<()> {
        let (width, tested) = (self.plan.target.layout.width, &merge.source.tested);
        let mut found = FoundRows::open(&merge.source);
        while found.has_row(run).await? {
            let FoundRows { source, early_writes } = &mut found;
            run.cx.breathe().await?;
            let (seen, others) = source.row().split_at(1 + tested.len());
            let old = &mut self.scratch.old;
            old.clear();
            old.resize(width, Value::Null);
            old.extend_from_slice(others);
            tested.iter().zip(&seen[1..]).for_each(|(&id, value)| old[id] = value.clone());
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

    /// False if the row does not match after all. `seen` is its tested columns in the snapshot.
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
        let Some((mut step, mut target)) = merge.choose(run, true, old).await? else {
            return Ok(true);
        };
        early_writes.note(writes, &run.cx.exec);
        let assignments = if let MergeStep::Update(it) = step { Some(it) } else { None };
        let lock = target.lock_for(run, assignments, key, &old[target.layout.width..]).await?;
        let (snapshot, layout) = (run.state.snapshot(), &self.plan.target.layout);
        key.clone_into(&mut writing.key);
        let (txn, key) = (&mut run.cx.txn, &mut writing.key);
        let found = txn.follow_and_lock(snapshot, layout.tree, key, lock, Wait::Block);
        let value = match found.await.sql()? {
            Followed::Locked(value) => value,
            Followed::Gone => return early_writes.allow_change().map(|()| false),
            Followed::Rewritten => {
                target.may_change(run, &writing.key)?;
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
        if !merge.source.tested.iter().zip(seen).all(|(&id, seen)| identical(&old[id], seen)) {
            early_writes.allow_change()?;
            for term in &merge.on {
                if !run.passes(Some(term), old).await? {
                    return Ok(false);
                }
            }
            let Some(chosen) = merge.choose(run, true, old).await? else { return Ok(true) };
            (step, target) = chosen;
        }
        match step {
            MergeStep::Update(assignments) => self.update(run, target, assignments).await?,
            _ => self.delete(run, target).await?,
        }
        Ok(true)
    }

    async fn merge_unmatched(&mut self, run: &mut Run<'_>, merge: &Merge<Found>) -> Result<()> {
        let Scratch { writing, old, new, .. } = self.scratch;
        let Some((MergeStep::Insert(row), target)) = merge.choose(run, false, old).await? else {
            return Ok(());
        };
        for (value, expr) in new.iter_mut().zip(row) {
            *value = run.eval(expr, old).await?;
        }
        if target.prepare(run, None, new).await? {
            target.insert(run, writing, new, &[], false).await?;
            self.wrote(run, true).await?;
        }
        Ok(())
    }
}
