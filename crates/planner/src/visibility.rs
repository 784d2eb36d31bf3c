//! Statistics of only those rows that a table's policies show.
//!
//! An estimate shows in `EXPLAIN`, and a choice of index in the order of rows. Either would tell how many hidden rows pass
//! `salary > 100000`. So the policies are tested on the sample first, and the planner is given only the rows that pass.

use std::sync::Arc;

use ledgerline_catalog::ColumnId;
use ledgerline_value::{Value, Volatility};

use crate::expr::{ColId, Expr, Kind, Scope, lower_over_table};
use crate::logical::Table;
use crate::plan::is_slow;
use crate::{PlanEnv, TableStatistics};

/// The functions by which a policy may ask about the session. They have no effect, so one more call does not show.
const SESSION_FUNCTIONS: [&str; 3] = ["current_setting", "current_user", "session_user"];

/// A table's policies, as a test of its sample.
#[derive(Clone)]
pub struct Visibility {
    /// The parts that read no row, such as `current_setting('app.tenant')::int`. A plan may be shown only to
    /// the sessions in which these have the values that it was made for.
    pub operands: Vec<Expr>,
    /// Its columns are numbered by their place in the row, and its parameters are the operands.
    condition: Expr,
}

impl Visibility {
    /// Returns `None` if a policy has a subquery or a user's function, or depends on the time.
    pub(crate) fn of(env: PlanEnv<'_>, table: &Table, policies: &[Expr]) -> Option<Visibility> {
        let is_untestable = |node: &Expr| match &node.kind {
            Kind::System(function) => !SESSION_FUNCTIONS.contains(&function.name),
            Kind::Routine(_) | Kind::Subquery(_) | Kind::Domain(_) | Kind::Param(_) => true,
            Kind::Cast(_) => false,
            _ => node.own_volatility() != Volatility::Immutable,
        };
        let whole =
            Expr::all_of(policies.to_vec()).filter(|it| it.find(&is_untestable).is_none())?;
        let is_variable = |node: &Expr| matches!(node.kind, Kind::Column(_) | Kind::Operand);
        let mut operands = Vec::new();
        let condition = whole.rewrite(&mut |node| match node.as_column() {
            Some(id) => {
                let column = table.columns.iter().position(|own| *own == id).ok_or(())?;
                Ok::<_, ()>(Some(node.stored_in(ColId(column))))
            }
            None if node.as_constant().is_some() || node.find(&is_variable).is_some() => Ok(None),
            None => {
                operands.push(lower_over_table(env, node));
                Ok(Some(node.with_kind(Kind::Param(operands.len() - 1), Vec::new())))
            }
        });
        let condition = condition.ok().filter(|it| !it.waits && it.has_fixed_value())?;
        Some(Visibility { operands, condition })
    }

    /// Returns the statistics of the rows that pass when the operands have these values, or `None`
    /// if those rows are too few to go by.
    pub fn restrict(
        &self,
        env: PlanEnv<'_>,
        statistics: &TableStatistics,
        values: &[Value],
    ) -> Option<Arc<TableStatistics>> {
        let condition = self.condition.with_values(values);
        statistics.restricted_by(&condition, || {
            let test = lower_over_table(env, &condition);
            if test.find(&is_slow).is_some() {
                return None;
            }
            let scope = Scope::empty(env.eval);
            let columns: Vec<ColumnId> = condition.columns().iter().map(|id| id.0).collect();
            statistics.part(columns, |row| test.holds(&Scope { row, ..scope }).unwrap_or(false))
        })
    }
}
