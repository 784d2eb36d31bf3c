//! Reading a table through a GIN index.
//!
//! The index only proposes rows, so every filter stays with the scan. Its terms are taken from the
//! operands when the scan starts, so one plan serves all values of its parameters.

use ledgerline_catalog::Direction;
use ledgerline_value::gin::{self, Strategy};
use ledgerline_value::{Comparison, Value};

use super::access::{Access, TABLE_ROWS, direction_for};
use super::cost::SEEK_COST;
use super::estimate::LEAST_ESTIMATED_ROWS;
use super::key_match::Matcher;
use super::{KeyRange, Need, Planner};
use crate::expr::{Expr, Kind};
use crate::logical::{BoundIndex, Table};

/// The share of a table that a condition is taken to find, without statistics. A B-tree's equality is
/// preferred to it, and a B-tree's range is not.
const GUESSED_SHARE: f64 = 3e-4;

/// A condition on one key of a GIN index.
#[derive(Clone)]
pub struct GinCondition {
    pub key: gin::Key,
    pub strategy: Strategy,
    pub operand: Expr,
    /// Whether `operand` is an array, of which any element may meet the condition.
    pub is_list: bool,
}

/// Reads a filter as a condition on `key`, whose value is `indexed`.
fn condition(
    matcher: &Matcher<'_>,
    filter: &Expr,
    key: gin::Key,
    indexed: &Expr,
) -> Option<GinCondition> {
    // Django has written its searches as `(…) = true`.
    if let (Kind::Compare(Comparison::Eq), [inner, truth]) = (&filter.kind, &filter.args[..])
        && truth.as_constant().is_some_and(Value::is_true)
    {
        return condition(matcher, inner, key, indexed);
    }
    let (operator, is_list) = match &filter.kind {
        Kind::Call(operator) => (operator.name, false),
        Kind::Compare(comparison) => (comparison.symbol(), false),
        Kind::Quantified { operator, all: false } => (operator.name, true),
        _ => return None,
    };
    let mut strategies = key.class.strategies().iter().copied();
    let (strategy, operand) = match &filter.args[..] {
        [left, right] if left == indexed => {
            (strategies.find(|it| it.operator() == operator)?, right)
        }
        [left, right] if right == indexed && !is_list => {
            (strategies.find(|it| it.commuted_operator() == Some(operator))?, left)
        }
        _ => return None,
    };
    matcher.is_known(operand).then(|| GinCondition {
        key,
        strategy,
        operand: operand.clone(),
        is_list,
    })
}

impl Planner<'_> {
    /// Returns how a GIN index would read the table, if it serves any of the filters.
    pub(super) fn gin_access<'t>(
        &self,
        table: &Table,
        index: &'t BoundIndex,
        matcher: &Matcher<'_>,
        need: &Need,
    ) -> Option<Access<'t>> {
        let served = need.filters.iter().map(Expr::untried).filter_map(|filter| {
            let mut keys = index.gin_keys.iter().zip(&index.keys);
            Some((filter, keys.find_map(|(key, (it, _))| condition(matcher, filter, *key, it))?))
        });
        let (filters, gin): (Vec<_>, Vec<_>) = served.unzip();
        if gin.is_empty() {
            return None;
        }
        let entries = match self.estimator.table_rows(table) {
            Some(size) => {
                size * self
                    .estimator
                    .share_read(filters.into_iter().chain(&index.predicate))
                    .min(self.unpruned_share(table, need))
            }
            None => TABLE_ROWS * GUESSED_SHARE / gin.len() as f64,
        };
        // The rows come in the order of the table's own tree.
        let primary = table.indexes.first().filter(|first| first.primary);
        let direction = primary
            .and_then(|primary| direction_for(table, primary, matcher, &need.order))
            .filter(|direction| *direction == Direction::Forward)
            .or(need.order.is_empty().then_some(Direction::Forward));
        Some(Access {
            guards: Vec::new(),
            index: Some(index),
            rest: need.filters.clone(),
            direction,
            rows: entries.max(LEAST_ESTIMATED_ROWS),
            cost: (gin.len() as f64 + entries) * SEEK_COST,
            start_share: 0.0,
            range: KeyRange { gin, ..KeyRange::default() },
        })
    }
}
