//! Grouping a query that reads a `USING` column through its sources, or those through that column.

use ledgerline_value::{Coercion, Result, SqlError, Type, state};

use super::Binder;
use super::group::Groups;
use crate::expr::{ColId, Expr};
use crate::logical::Logical;

/// The `USING` columns that PostgreSQL takes for something else than the column that holds them here.
#[derive(Clone, Default)]
pub(super) struct Merged {
    /// A full join's or a converted one, and its value. That reads only earlier ones.
    pub computed: Vec<(ColId, Expr)>,
    /// An inner join's left side as it is written, which holds what PostgreSQL reads from the right.
    pub swapped: Vec<(Expr, Expr)>,
}

impl Binder<'_> {
    /// As [`Binder::group`], with `USING` columns spelled out as PostgreSQL does. Without grouping
    /// sets that changes no value, so it is left for the queries that would otherwise fail.
    pub(super) fn group_through_joins(
        &mut self,
        query: Logical,
        mut groups: Groups,
        exprs: &mut [Expr],
    ) -> Result<Logical> {
        let Merged { mut computed, swapped } = std::mem::take(&mut self.level().merged);
        if computed.is_empty() && swapped.is_empty() {
            return self.group(query, groups, exprs);
        }
        let (mut written, has_sets) = (exprs.to_vec(), self.level().has_grouping_sets);
        if !has_sets {
            match self.group(query.clone(), groups.clone(), exprs) {
                Err(error) if error.state == state::GROUPING_ERROR => {}
                other => return other,
            }
            exprs.clone_from_slice(&written);
        }
        let ungrouped = match self.group_by_sources(query.clone(), groups.clone(), exprs, &computed)
        {
            Err(error) if error.state == state::GROUPING_ERROR && !swapped.is_empty() => error,
            other => return other,
        };

        // This is only tried, since the `USING` column cannot be told from a cast of the left side.
        for (left, right) in swapped.iter().rev() {
            let other = |id| (left.as_column() == Some(id)).then(|| right.clone());
            let keys = groups.values_mut().filter(|key| key.find(&|node| node == left).is_some());
            for key in keys.map(|key| key.substitute(&other)).collect::<Vec<_>>() {
                self.count_nodes(key.size())?;
                groups.add(key);
            }
            let is_converted =
                |node: &Expr| node == left && (&node.ty, node.typmod) != (&left.ty, left.typmod);
            for expr in written.iter_mut().chain(computed.iter_mut().map(|(_, value)| value)) {
                *expr = self.spell_out(expr, is_converted, right)?;
            }
        }
        if self.group_by_sources(query, groups, &mut written, &computed).is_err() {
            return Err(ungrouped);
        }
        let what = "grouping that takes an inner join's converted USING column for its right side";
        Err(SqlError::unsupported(what)
            .with_hint("Name the right side's column both in GROUP BY and where it is read."))
    }

    fn group_by_sources(
        &mut self,
        query: Logical,
        mut groups: Groups,
        exprs: &mut [Expr],
        computed: &[(ColId, Expr)],
    ) -> Result<Logical> {
        let before = self.level().has_grouping_sets.then(|| groups.count_unlike());
        for expr in groups.values_mut().chain(&mut *exprs) {
            for (id, value) in computed.iter().rev() {
                *expr = self.spell_out(expr, |node| node.as_column() == Some(*id), value)?;
            }
        }
        if before.is_some_and(|before| groups.count_unlike() < before) {
            let what = "a USING column and the expression that it stands for as two grouping keys";
            return Err(SqlError::unsupported(what));
        }
        self.group(query, groups, exprs)
    }

    /// Puts `value` in the place of some nodes, with the type that each has.
    fn spell_out(
        &mut self,
        expr: &Expr,
        is_place: impl Fn(&Expr) -> bool,
        value: &Expr,
    ) -> Result<Expr> {
        expr.rewrite(&mut |node| {
            if !is_place(node) {
                return Ok(None);
            }
            let value = self.copy(value)?;
            // A subquery's outer value has no type.
            if node.ty == Type::Unknown {
                return Ok(Some(value));
            }
            let value = self.coerce(value, &node.ty, Coercion::Explicit)?;
            Ok(Some(value.with_typmod(node.typmod).at(node.location)))
        })
    }
}
