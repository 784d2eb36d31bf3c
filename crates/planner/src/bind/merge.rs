//! Binding `MERGE`.

use std::sync::Arc;

use ledgerline_catalog::Privileges;
use ledgerline_value::{Result, SqlError, bail};
use pg_query::protobuf::{CmdType, MergeMatchKind, MergeStmt, MergeWhenClause};

use super::from::check_names;
use super::row_security::Origin;
use super::scope::Item;
use super::{Binder, ExprContext, each, required};
use crate::Command;
use crate::expr::{ColumnSet, Expr};
use crate::logical::{Action, JoinKind, Logical, Merge, MergeClause, MergeStep, Table};

impl Binder<'_> {
    /// Binds a `MERGE` into `table`, which is the level's only item so far.
    pub(super) fn merge(&mut self, merge: &MergeStmt, table: &Arc<Table>) -> Result<Action> {
        if merge.returning_clause.is_some() {
            return Err(SqlError::unsupported("RETURNING in MERGE"));
        } else if merge.with_clause.as_ref().is_some_and(|with| with.recursive) {
            bail!(SYNTAX_ERROR, "WITH RECURSIVE is not supported for MERGE statement");
        }
        let using = std::slice::from_ref(&**required(&merge.source_relation)?);
        let mut items = Vec::new();
        let source = self.seeing(&mut items, |binder| binder.from(Logical::unit(), using))?;
        check_names(&self.level().items, &items)?;
        self.level().items.extend(items.iter().cloned());
        let on =
            self.condition(ExprContext::plain("JOIN conditions"), merge.join_condition.as_deref())?;

        let mut clauses: Vec<MergeClause> = Vec::new();
        for written in each!(merge.merge_when_clauses, MergeWhenClause) {
            let clause = self.merge_clause(written, table, &mut items)?;
            if clauses.iter().any(|it| it.matched == clause.matched && it.is_unconditional) {
                bail!(
                    SYNTAX_ERROR,
                    "unreachable WHEN clause specified after unconditional WHEN clause"
                );
            }
            clauses.push(clause);
        }
        let read = ColumnSet::read_by(on.iter().chain(clauses.iter().flat_map(|it| &it.condition)));
        // DO NOTHING needs no other privilege, and would still lock the table and tell what matched.
        let skips_rows = clauses.iter().any(|clause| clause.step.event().is_none());
        if skips_rows {
            self.require(&table.relation, Privileges::SELECT, [])?;
        }
        self.require_readable(&table.relation, &table.columns, &read)?;
        let reads_rows = self.level().reads_written || skips_rows;

        let mut targets = Vec::new();
        for (event, privilege) in [
            (Command::Insert, Privileges::INSERT),
            (Command::Update, Privileges::UPDATE),
            (Command::Delete, Privileges::DELETE),
        ] {
            if clauses.iter().any(|clause| clause.step.event() == Some(event)) {
                self.require(&table.relation, privilege, [])?;
                let assigned = clauses.iter().flat_map(|clause| match &clause.step {
                    MergeStep::Update(assignments) => &assignments[..],
                    _ => &[],
                });
                let mut target =
                    self.write_target(table, event, Some(&assigned.cloned().collect()), true)?;
                self.add_policy_checks(table, &mut target, Origin::Merge, reads_rows)?;
                targets.push(target);
            }
        }
        let inserts = targets.first().is_some_and(|target| target.event == Command::Insert);
        let kind = if inserts { JoinKind::Left } else { JoinKind::Inner };
        let rows = self.allowed_rows(table, reads_rows.then_some(Command::Select))?;
        let source = source.join(kind, rows, on.clone());
        Ok(Action::Merge(Box::new(Merge { source, on, clauses, targets })))
    }

    /// Binds one `WHEN` clause of a `MERGE`. Where no row matched, only `source`'s items can be
    /// seen.
    fn merge_clause(
        &mut self,
        clause: &MergeWhenClause,
        table: &Table,
        source: &mut Vec<Item>,
    ) -> Result<MergeClause> {
        let matched = match clause.match_kind() {
            MergeMatchKind::MergeWhenMatched => true,
            MergeMatchKind::MergeWhenNotMatchedByTarget => false,
            _ => return Err(SqlError::unsupported("WHEN NOT MATCHED BY SOURCE")),
        };
        // The condition and the action are bound together, because they see the same names.
        let bind = |binder: &mut Self| {
            let place = ExprContext::plain("MERGE WHEN conditions");
            let condition = Expr::all_of(binder.condition(place, clause.condition.as_deref())?);
            let step = match clause.command_type() {
                CmdType::CmdUpdate => {
                    MergeStep::Update(binder.assignments(table, &clause.target_list)?)
                }
                CmdType::CmdDelete => MergeStep::Delete,
                CmdType::CmdInsert => {
                    let values =
                        vec![binder.written_values(ExprContext::plain("VALUES"), &clause.values)?];
                    let rows = binder.whole_rows(
                        &table.relation,
                        &clause.target_list,
                        values,
                        clause.r#override(),
                    );
                    MergeStep::Insert(rows?.remove(0))
                }
                _ => MergeStep::Nothing,
            };
            Ok(MergeClause {
                matched,
                is_unconditional: clause.condition.is_none(),
                condition,
                step,
            })
        };
        if matched { bind(self) } else { self.seeing(source, bind) }
    }
}
