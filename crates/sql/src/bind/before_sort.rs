//! Which outputs are computed before a query's sort, where a volatile call could tell.
//!
//! PostgreSQL computes the keys there, and with them each output that is not volatile, in the order of
//! the select list. Under a `LIMIT`, or if it puts off any output, it puts off the costly ones too.
//! With `DISTINCT ON` and no `ORDER BY` it puts off nothing.

use ledgerline_value::{Result, Volatility};
use pg_query::protobuf::SelectStmt;

use super::Binder;
use super::group::is_subquery;
use super::select::{has_effects, has_set};
use super::shared_keys::{read_key, varies};
use crate::expr::{ColId, Expr, Kind};
use crate::logical::Logical;

/// By this point PostgreSQL has planned the subqueries, and no longer looks into them.
fn calls_volatile(expr: &Expr) -> bool {
    expr.find(&|it| !is_subquery(it) && it.own_volatility() == Volatility::Volatile).is_some()
}

fn is_costly(expr: &Expr) -> bool {
    let runs_for_each_row = |it: &Expr| match &it.kind {
        Kind::Subquery(query) => !query.params.is_empty(),
        kind => matches!(kind, Kind::Routine(_)),
    };
    expr.find(&runs_for_each_row).is_some()
}

impl Binder<'_> {
    /// `keys` are positions in `exprs`. If any is volatile, this gives all those that are computed, which
    /// `exprs` now read as columns, and under a lock the stable outputs that are computed with them.
    /// `groups_sets` is whether a key of `GROUP BY` has a set.
    pub(super) fn before_sort(
        &mut self,
        select: &SelectStmt,
        mut query: Logical,
        exprs: &mut [Expr],
        keys: &[usize],
        groups_sets: bool,
    ) -> Result<(Logical, Vec<(ColId, Expr)>)> {
        let sorts_sets = groups_sets || keys.iter().any(|&at| has_set(&exprs[at]));
        let locks = !self.level().locking.requests.is_empty();
        let is_put_off =
            |expr: &Expr| if has_set(expr) { !sorts_sets } else { calls_volatile(expr) };
        let puts_off_costly = select.limit_count.is_some()
            || (0..exprs.len()).any(|at| !keys.contains(&at) && is_put_off(&exprs[at]));
        let key_has_effects = keys.iter().any(|&at| exprs[at].waits && varies(&exprs[at]));
        let is_early = |at: &usize| match &exprs[*at] {
            _ if keys.contains(at) || select.sort_clause.is_empty() => true,
            // Only a stable call that could see a key's effects is made before its row is locked.
            expr if locks && (!key_has_effects || expr.is_volatile()) => false,
            expr if is_put_off(expr) => false,
            expr => has_set(expr) || !(puts_off_costly && is_costly(expr)),
        };
        let (early, late): (Vec<_>, Vec<_>) = (0..exprs.len()).partition(is_early);
        let mut values: Vec<_> = early.iter().map(|&at| exprs[at].clone()).collect();
        let has_volatile_key = keys.iter().any(|&at| exprs[at].is_volatile());
        let order_shows =
            key_has_effects || select.sort_clause.is_empty() && values.iter().any(has_effects);
        query = self.extract_sets(query, &mut values)?;

        let (mut staged, mut sort_keys) = (Vec::new(), Vec::new());
        for (at, mut value) in early.into_iter().zip(values) {
            let is_key = keys.contains(&at) && exprs[at].as_column().is_none();
            if is_key && has_volatile_key || order_shows && (is_key || value.waits) {
                let id = value.as_column().unwrap_or_else(|| {
                    let id = self.new_column("?column?");
                    staged.push((id, value.clone()));
                    id
                });
                value = value.stored_in(id);
                sort_keys.extend((is_key || locks).then(|| (id, exprs[at].clone())));
            }
            exprs[at] = value;
        }
        // Of two keys of which one is a part of the other, an output reads the larger.
        let mut largest_first: Vec<_> =
            sort_keys.iter().filter(|(_, key)| key.is_volatile()).collect();
        largest_first.sort_by_key(|(_, key)| std::cmp::Reverse(key.size()));
        for key in largest_first {
            for &at in &late {
                read_key(&mut exprs[at], key);
            }
        }
        Ok((query.compute(staged), sort_keys))
    }
}
