//! The outputs of plain subqueries and views, which PostgreSQL puts in the places that read them.
//!
//! Here a subquery computes its own outputs. That shows only beside a volatile call: a stable function
//! may see the call's effect, and a null spares the call.

use ledgerline_value::{Result, Type, Value};

use super::limits::check_depth;
use super::{Binder, Query};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{Branch, JoinKind, Logical};

/// Which outputs [`Binder::pull_up`] moves.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Moved {
    Nulls,
    /// Those that call a user's function.
    Calls,
    /// Those of `WITH` queries too. The whole statement must be bound, so that all mentions are counted.
    CallsInWith,
}

impl Binder<'_> {
    /// Notes the columns that have been made since `first` as the outputs of a query that is not staged.
    pub(super) fn note_pulled_up(&mut self, first: usize, is_staged: bool) {
        if !is_staged {
            self.pulled_up.extend((first..self.found.names.len()).map(ColId));
        }
    }

    /// [`Binder::table_branch`] for a query that PostgreSQL pulls up unless it `is_staged`.
    pub(super) fn pulled_up_branch(
        &mut self,
        query: Query,
        is_staged: bool,
    ) -> Result<(Branch, Vec<(String, Expr)>)> {
        let first = self.found.names.len();
        let branch = self.table_branch(query)?;
        self.note_pulled_up(first, is_staged);
        Ok(branch)
    }

    /// The outputs that could be computed above `source`. Each comes before those that it reads.
    fn movable_outputs(&self, source: &Logical, which: Moved) -> Vec<(ColId, Expr)> {
        let (mut pending, mut outputs) = (vec![source], Vec::new());
        while let Some(query) = pending.pop() {
            match query {
                Logical::Filter { input, .. } => pending.push(input),
                Logical::Join { kind: JoinKind::Inner, left, right, .. } => {
                    pending.extend([&**left, right])
                }
                Logical::Join { kind, left, .. } if *kind != JoinKind::Full => pending.push(left),
                Logical::Compute { input, exprs }
                    if exprs.iter().all(|(id, _)| self.pulled_up.contains(*id)) =>
                {
                    outputs.extend(exprs.iter().cloned());
                    pending.push(input);
                }
                Logical::Cte { cte, columns } if which == Moved::CallsInWith => {
                    let Some(body) = cte.sole_use_in_place() else { continue };
                    let inner = body.columns.iter().map(|&id| Expr::column(id, Type::Unknown));
                    outputs.extend(columns.iter().copied().zip(inner));
                    pending.push(&body.query);
                }
                _ => {}
            }
        }
        outputs
    }

    /// Replaces some outputs of `source`, and those that are computed from them, by their expressions.
    pub(super) fn pull_up(
        &mut self,
        source: &Logical,
        exprs: &mut [Expr],
        which: Moved,
    ) -> Result<()> {
        let wanted = |value: &Expr| match which {
            Moved::Nulls => value.as_constant().is_some_and(Value::is_null),
            _ => value.find(&|it| matches!(it.kind, Kind::Routine(_))).is_some(),
        };
        let outputs = self.movable_outputs(source, which);
        let mut moved = ColumnSet::default();
        for (id, value) in outputs.iter().rev() {
            if wanted(value) || value.columns().intersects(&moved) {
                moved.insert(*id);
            }
        }
        for (id, value) in outputs.iter().filter(|(id, _)| moved.contains(*id)) {
            for expr in exprs.iter_mut().filter(|it| it.columns().contains(*id)) {
                *expr = expr.rewrite(&mut |node| match node.kind {
                    // Its outer values must stay columns.
                    Kind::Subquery(_) => Ok(Some(node.clone())),
                    Kind::Column(read) if read == *id => match value.as_column() {
                        Some(inner) => Ok(Some(node.stored_in(inner))),
                        None => self.copy(value).map(Some),
                    },
                    _ => Ok(None),
                })?;
                check_depth(expr.depth())?;
            }
        }
        Ok(())
    }
}
