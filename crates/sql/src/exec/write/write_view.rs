//! The steps of a write that only views have: `INSTEAD OF` triggers and `CHECK OPTION`.

use ledgerline_planner::plan::Change;
use ledgerline_value::Result;

use super::{FoundRows, Scratch, Writer};
use crate::exec::Run;
use crate::exec::modify::{fire_before_row, outside_view};

impl Writer<'_> {
    /// Passes the rows that an update or a delete has found to the view's triggers. Nothing is locked.
    /// Each row has all of the view's columns, and then those of `FROM` or `USING`.
    pub(in crate::exec) async fn change_by_triggers(
        &mut self,
        run: &mut Run<'_>,
        change: &Change,
        found: &mut FoundRows<'_>,
    ) -> Result<()> {
        let target = &self.plan.target;
        let width = target.layout.width;
        while !self.is_paused() && found.has_row(run).await? {
            run.cx.maybe_yield().await?;
            let Scratch { old, new, .. } = self.scratch;
            old.clear();
            old.extend(found.source.take());
            new.clone_from_slice(&old[..width]);
            for (id, value) in change.assignments.as_deref().unwrap_or_default() {
                new[*id] = run.eval(value, old).await?;
            }
            let proposed = change.assignments.is_some().then_some(&mut new[..]);
            if fire_before_row(target, &target.before_row, run, Some(&old[..width]), proposed)
                .await?
            {
                old[..width].swap_with_slice(new);
                self.wrote(run, false).await?;
            }
        }
        Ok(())
    }

    /// Fails unless the row that has just been written can be seen through the views that demand it.
    pub(in crate::exec) async fn check_views(
        &mut self,
        run: &mut Run<'_>,
        inserted: bool,
    ) -> Result<()> {
        let row = if inserted { &self.scratch.new } else { &self.scratch.old };
        for check in &self.plan.view_checks {
            if !run.passes(Some(&check.condition), row).await? {
                return Err(outside_view(run.cx, &self.plan.target.relation, &check.view, row));
            }
        }
        Ok(())
    }
}
