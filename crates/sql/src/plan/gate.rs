//! Conditions that read no row, in a query that may write through a function.
//!
//! PostgreSQL tests them once, before it reads anything. Tested on each row instead, the guard in
//! `WITH paid AS (SELECT pay()) SELECT * FROM paid WHERE NOT EXISTS (…)` would come after the payment,
//! and `WHERE (SELECT pay())` would pay nothing if no row reached it.

use ledgerline_value::{Result, Value};

use super::{Join, Lookup, Need, Node, Op, Planner};
use crate::expr::{ColumnSet, Expr};
use crate::logical::{JoinKind, Logical};

/// Takes out the terms that read none of the inputs, if the order of the tests can matter.
pub(super) fn take(terms: &mut Vec<Expr>, inputs: &[&Logical]) -> Vec<Expr> {
    if !(terms.iter().any(Expr::may_write) || inputs.iter().any(|input| input.may_write())) {
        return Vec::new();
    }
    let made = inputs.iter().fold(ColumnSet::default(), |all, input| all.union(&input.made()));
    terms.extract_if(.., |term| !term.is_volatile() && !term.columns().intersects(&made)).collect()
}

impl Planner<'_> {
    /// Runs `node` only if the terms hold.
    pub(super) fn gated(&mut self, node: Node, terms: &[Expr]) -> Result<Node> {
        if terms.is_empty() {
            return Ok(node);
        }
        // A null fails the whole condition, so PostgreSQL runs no subquery beside it.
        let null = terms.iter().find(|term| term.as_constant().is_some_and(Value::is_null));
        let terms = null.map_or(terms, std::slice::from_ref);
        let unit = self.plan(&Logical::unit(), Need::default())?;
        Ok(self.filter(unit, terms)?.gating(node))
    }
}

impl Node {
    /// Runs `node` only if this gives a row. It has no columns, and at most one row.
    pub(super) fn gating(self, node: Node) -> Node {
        let (layout, rows, cost, ordered) =
            (node.layout.clone(), node.rows, node.cost, node.ordered);
        let (lookup, right_width) =
            (Some(Lookup { right: node, params: Vec::new() }), layout.len());
        let join = Join { kind: JoinKind::Inner, left: self, right_width, lookup, bulk: None };
        Node::new(Op::Join(Box::new(join)), layout, rows, cost, ordered)
    }
}
