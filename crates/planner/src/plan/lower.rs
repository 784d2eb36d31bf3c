//! Making expressions ready to run: columns become positions, subqueries are planned, and what is
//! constant is computed (`expr/fold.rs`).

use std::sync::Arc;

use ledgerline_value::stack::with_stack;
use ledgerline_value::{Result, Value};

use super::{Planner, Subplan};
use crate::expr::{ColId, Expr, Kind, folded};
use crate::logical::Subquery;

impl Planner<'_> {
    pub(super) fn lower(&mut self, expr: &Expr, layout: &[ColId]) -> Result<Expr> {
        self.count_nodes(1)?;
        let kind = match &expr.kind {
            Kind::Column(id) => {
                layout.iter().position(|other| other == id).map_or(Kind::Outer(*id), Kind::Slot)
            }
            Kind::Subquery(query) => Kind::Subplan(self.subplan(query)?),
            other => other.clone(),
        };
        let args = with_stack(|| self.lower_all(&expr.args, layout))?;
        Ok(folded(self.env, expr.with_kind(kind, args)))
    }

    pub(super) fn lower_all(&mut self, exprs: &[Expr], layout: &[ColId]) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.lower(expr, layout)).collect()
    }

    /// Lowers the terms of a condition. The terms that never wait are tested first.
    pub(super) fn lower_condition(
        &mut self,
        terms: &[Expr],
        layout: &[ColId],
    ) -> Result<Option<Expr>> {
        let mut terms = self.lower_all(terms, layout)?;
        terms.retain(|term| !term.as_constant().is_some_and(Value::is_true));
        terms.sort_by_key(|term| term.waits);
        Ok(Expr::all_of(terms))
    }

    fn subplan(&mut self, query: &Subquery) -> Result<Arc<Subplan>> {
        if let Some(subplan) = self.subplans.get(&query.id) {
            return Ok(subplan.clone());
        }
        self.depth += 1;
        let node = self.plan_branch(&query.body)?;
        self.depth -= 1;
        let id = query.id;
        let test = query.test.clone();
        let params = query.params.clone();
        Ok(self.subplans.entry(id).or_insert(Arc::new(Subplan { id, node, test, params })).clone())
    }
}
