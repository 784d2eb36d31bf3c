//! Binding calls of aggregates, and deciding which query each belongs to.

use std::sync::Arc;

use ledgerline_value::key::Order;
use ledgerline_value::{Result, SqlError, Type, bail, error};
use pg_query::protobuf::FuncCall;

use super::coerce::uncast;
use super::shared_keys::varies;
use super::{Binder, ExprContext, each};
use crate::expr::{AggregateCall, AggregateFunction, Expr, Kind};

/// Tells whether `name` is one of the aggregates that are written with `WITHIN GROUP`.
pub(super) fn is_ordered_set(name: &str) -> bool {
    matches!(name, "percentile_cont" | "percentile_disc" | "mode")
}

impl Binder<'_> {
    pub(super) fn allow_aggregate(&mut self, what: &str) -> Result<()> {
        let place = self.level().place;
        if !place.aggregates {
            self.found.needs_plan = true;
            bail!(GROUPING_ERROR, "{what} are not allowed in {}", place.name);
        }
        Ok(())
    }

    /// With `ORDER BY`, `written` has the arguments as they were before their conversion to `inputs`.
    pub(super) fn aggregate(
        &mut self,
        call: &FuncCall,
        function: AggregateFunction,
        written: &[Expr],
        mut inputs: Vec<Expr>,
        ty: Type,
    ) -> Result<Expr> {
        let name = &function.name().to_owned();
        let arguments = inputs.len();
        if arguments == 0 && !call.agg_star {
            bail!(
                WRONG_OBJECT_TYPE,
                "{name}(*) must be used to call a parameterless aggregate function"
            );
        }
        let takes_group = is_ordered_set(name) && function.user().is_none();
        if call.agg_within_group && !takes_group {
            bail!(WRONG_OBJECT_TYPE, "{name} is not an ordered-set aggregate");
        } else if takes_group && !call.agg_within_group {
            bail!(WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate {name}");
        }

        // The sort keys and then the filter follow the arguments among the inputs.
        let both = written.iter().enumerate().chain(inputs.iter().enumerate().take(written.len()));
        // The arguments, before and after their conversion, and then the keys so far.
        let mut earlier: Vec<_> = both.map(|(at, value)| (at, value.clone())).collect();
        let mut order = Vec::new();
        for key in each!(call.agg_order, SortBy) {
            let value = self.operand(&key.node)?;
            let mut value = self.comparable(value, "ordering")?;
            let key_order = self.order_by(key, &value)?;
            // As in PostgreSQL, a key that is written like an argument is converted with it.
            let is_alike = |it: &Expr| it.is_written_like(&value) && it.typmod == value.typmod;
            let argument = written.iter().position(is_alike);
            // The text that JSON is given in its place would sort otherwise.
            let stays = argument.is_some()
                && function.user().is_none()
                && value.ty.is_json_string_of_digits();
            if let Some(input) = argument.and_then(|at| inputs.get(at))
                && call.agg_distinct
                && !stays
                && uncast(input) != uncast(&value)
            {
                value = input.clone();
            }
            let is_value = |input| uncast(input) == uncast(&value);
            if call.agg_distinct && !stays && !inputs[..arguments].iter().any(is_value) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
                );
            }
            let shared = if !varies(&value) {
                None
            } else if call.agg_within_group {
                argument
            } else if call.agg_distinct {
                argument.or_else(|| inputs[..arguments].iter().position(is_value))
            } else {
                let shared =
                    earlier.iter().find(|(_, it)| it.is_written_like(&value)).map(|it| it.0);
                earlier.extend(shared.is_none().then(|| (inputs.len(), value.clone())));
                shared
            };
            order.push((shared.unwrap_or(inputs.len()), key_order));
            inputs.push(if shared.is_some() { Expr::null(value.ty.clone()) } else { value });
        }
        for input in inputs[..arguments].iter().filter(|_| call.agg_distinct) {
            self.comparable(input.clone(), "equality")?;
        }
        if let Some(filter) = &call.agg_filter {
            let place =
                ExprContext { aggregates: call.over.is_some(), ..ExprContext::plain("FILTER") };
            let terms = self.condition(place, Some(filter))?;
            inputs.push(Expr::all_of(terms).unwrap_or_else(|| Expr::constant(true, Type::Bool)));
        }
        let distinct = call.agg_distinct;
        let filtered = call.agg_filter.is_some();
        // No order changes a count, and that of bytes is the cheapest.
        let is_count = name == "count" && function.user().is_none();
        let order_of = |input| if is_count { Order::ASC } else { self.order_of_distinct(input) };
        let distinct_inputs = inputs[..arguments].iter().filter(|_| distinct);
        let distinct_order = distinct_inputs.map(order_of).enumerate().collect();
        let aggregate =
            AggregateCall { function, arguments, order, distinct, distinct_order, filtered };

        // With `OVER` it is a window function, whose arguments may hold aggregates.
        if let Some(window) = &call.over {
            if distinct || !aggregate.order.is_empty() {
                return Err(SqlError::unsupported(
                    "DISTINCT or ORDER BY in a window function's arguments",
                ));
            }
            return self.over(
                crate::logical::WindowFunction::Aggregate(aggregate),
                inputs,
                ty,
                window,
            );
        }

        // Otherwise its inputs must be computable from one row.
        let call = Expr::new(Kind::Aggregate(Arc::new(aggregate)), inputs, ty);
        let inside = |test: fn(&Expr) -> bool| call.args.iter().find_map(|arg| arg.find(&test));
        if let Some(nested) =
            inside(|expr| matches!(expr.kind, Kind::Aggregate(_) | Kind::Grouping))
        {
            return Err(error!(GROUPING_ERROR, "aggregate function calls cannot be nested")
                .at(nested.location));
        }
        if inside(|expr| matches!(expr.kind, Kind::Window(_))).is_some() {
            bail!(GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        if inside(Expr::returns_set).is_some() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "aggregate function calls cannot contain set-returning function calls"
            );
        }
        self.assign_to_query(call, name, "aggregate functions")
    }

    /// Assigns an aggregate or `GROUPING` to the innermost query whose columns it reads. If that is
    /// an enclosing query, this gives a column that stands for the call. `what` names its kind.
    pub(super) fn assign_to_query(&mut self, call: Expr, name: &str, what: &str) -> Result<Expr> {
        let read = call.columns();
        let owner = read.iter().map(|id| self.level_of(id)).max();
        // An enclosing query's aggregate is a column here, which the test above did not see.
        let is_nested =
            |(id, level, _): &(_, usize, _)| Some(*level) == owner && read.contains(*id);
        if self.outer_aggregates.iter().any(is_nested) {
            bail!(GROUPING_ERROR, "aggregate function calls cannot be nested");
        }
        if let Some(level) = owner.filter(|level| level + 1 < self.levels.len()) {
            let place = self.levels[level].place;
            if !place.aggregates {
                bail!(GROUPING_ERROR, "{what} are not allowed in {}", place.name);
            }
            let id = self.new_column(name);
            self.outer_aggregates.push((id, level, call.clone()));
            return Ok(call.stored_in(id));
        }
        self.allow_aggregate(what)?;
        Ok(call)
    }
}
