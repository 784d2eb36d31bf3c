//! Planning aggregates and windows.

use ledgerline_value::key::Order;
use ledgerline_value::{Comparison, Result, Value};

use super::{Aggregate, Grouping, Need, Op, PlanNode, Planner, Window, late, passed_on};
use crate::expr::{AggregateCall, ColId, ColumnSet, Expr, Kind, cannot_fail};
use crate::logical::{Branch, FrameBound, Logical, SortKey, WindowFunction};

/// Returns an aggregate call's inputs, with its filter guarding its arguments, which may fail for
/// the rows that it rejects.
fn guarded(call: &AggregateCall, inputs: &[Expr], source: &Logical) -> Vec<Expr> {
    let defined = if call.filtered { late::within } else { late::within_branches };
    let mut inputs: Vec<_> = inputs.iter().map(|input| defined(input, source)).collect();
    if let Some((filter, others)) = inputs.split_last_mut().filter(|_| call.filtered) {
        for input in others.iter_mut().filter(|input| !input.args.is_empty() || input.waits) {
            let branches = vec![filter.clone(), input.clone(), Expr::null(input.ty.clone())];
            *input = input.with_kind(Kind::Case, branches);
        }
    }
    inputs
}

impl Planner<'_> {
    pub(super) fn plan_aggregate(
        &mut self,
        input: &Logical,
        keys: &[ColId],
        exprs: &[(ColId, Expr)],
        always: &[Vec<Value>],
        need: Need,
    ) -> Result<PlanNode> {
        let mut calls = Vec::new();
        let mut inputs = Vec::new();
        for (_, expr) in exprs {
            let Kind::Aggregate(call) = &expr.kind else { unreachable!("the binder put it here") };
            inputs.extend(guarded(call, &expr.args, input));
            calls.push(AggregateCall::clone(call));
        }
        // Groups can come in any order of the keys, so try for the one that the parent wants.
        let helps = always.is_empty() && need.order.iter().all(|(id, _)| keys.contains(id));
        let mut order: Vec<SortKey> = Vec::new();
        let wanted = need.order.iter().copied().filter(|_| helps);
        for key in wanted.chain(keys.iter().map(|id| (*id, Order::ASC))) {
            if !order.iter().any(|(id, _)| *id == key.0) {
                order.push(key);
            }
        }
        let mut columns = ColumnSet::read_by(&inputs);
        columns.extend(keys.iter().copied());

        let below = Need { filters: need.filters, order: order.clone(), ..Need::columns(columns) };
        let node = if calls.iter().any(AggregateCall::sorts) {
            self.plan_sorted(input, below, &order)?
        } else if keys.is_empty()
            && let Some(extremes) = self.plan_extremes(input, exprs, &below.columns)?
        {
            extremes
        } else if let Some(groups) =
            need.limit.filter(|_| helps && !keys.is_empty() && self.may_try_both())
        {
            self.plan_first_groups(input, below, keys, groups)?
        } else {
            self.plan(input, below)?
        };
        let ascending = order.iter().all(|(_, order)| *order == Order::ASC);
        let sort_groups = helps && ascending && !need.order.is_empty();
        let strategy =
            if node.ordered { Grouping::Streaming } else { Grouping::Hashed { sort_groups } };
        let ordered = keys.is_empty() || (helps && node.ordered) || sort_groups;

        let mut outputs: Vec<_> = order.iter().map(|(id, _)| passed_on(*id)).collect();
        outputs.extend(inputs.into_iter().map(|input| (ColId(self.fresh_id()), input)));
        let input = self.project(node, outputs)?;
        let layout = order.iter().map(|key| key.0).chain(exprs.iter().map(|call| call.0)).collect();
        let rows = if keys.is_empty() { 1.0 } else { self.estimator.groups(input.rows, keys) };
        let cost = input.cost + input.rows;
        let aggregate =
            Aggregate { input, keys: order.len(), calls, always: always.to_vec(), strategy };
        Ok(PlanNode::new(Op::Aggregate(Box::new(aggregate)), layout, rows, cost, ordered))
    }

    /// Plans the input of a grouping of which only so many `groups` will be read. If it comes in their
    /// order, most of it need not be read either.
    fn plan_first_groups(
        &mut self,
        input: &Logical,
        need: Need,
        keys: &[ColId],
        groups: f64,
    ) -> Result<PlanNode> {
        let whole = self.plan(input, need.clone())?;
        let rows = groups * whole.rows / self.estimator.groups(whole.rows, keys);
        let first = self.plan(input, Need { insists: true, limit: Some(rows), ..need })?;
        Ok(if first.ordered && first.cost_of_first(rows) < whole.cost { first } else { whole })
    }

    /// Plans to read just the rows that hold the extremes, if every call is the `min` or `max` of
    /// an indexed column.
    fn plan_extremes(
        &mut self,
        input: &Logical,
        calls: &[(ColId, Expr)],
        columns: &ColumnSet,
    ) -> Result<Option<PlanNode>> {
        // The input must be one table, under no volatile filter.
        let (rows, terms) = match input {
            Logical::Filter { input, terms } => (&**input, &terms[..]),
            other => (other, &[][..]),
        };
        let Some((table, policies)) = rows.as_table() else { return Ok(None) };
        if calls.is_empty() || policies.iter().chain(terms).any(Expr::is_volatile) {
            return Ok(None);
        }
        // Each call becomes a branch that reads the first non-null value in its order.
        let columns = columns.iter().collect::<Vec<_>>();
        let mut branches = Vec::new();
        for (_, expr) in calls {
            let (Kind::Aggregate(call), [value]) = (&expr.kind, &expr.args[..]) else {
                return Ok(None);
            };
            let ordered = |order: Order| order.in_locale(call.function.is_in_locale_order());
            let key = match (call.function.name(), value.as_column()) {
                ("min", Some(id)) => (id, ordered(Order::ASC)),
                ("max", Some(id)) => (id, ordered(Order::DESC)),
                _ => return Ok(None),
            };
            let known = Expr::test(Kind::Is(None), vec![value.clone()]).negated();
            let filters = [policies, terms, &[known]].concat();
            let need = Need {
                filters,
                order: vec![key],
                insists: true,
                limit: Some(1.0),
                ..Need::default()
            };
            // This pays only if a scan gives that order without a sort.
            if !self.plan_scan(table, &need)?.ordered {
                return Ok(None);
            }
            let input = Box::new(rows.clone().filter(need.filters[policies.len()..].to_vec()));
            let input = Box::new(Logical::Sort { input, keys: need.order });
            let count = Some(Expr::constant(1, ledgerline_value::Type::Int8));
            let query =
                Logical::Limit { input, count, offset: None, ties: Vec::new(), owes_calls: false };
            branches.push(Branch { query, columns: columns.clone() });
        }
        let need = Need::columns(columns.iter().copied().collect());
        self.plan(&Logical::Append { branches, columns }, need).map(Some)
    }

    /// Reads a filter as an upper bound on a row's number or rank. Returns a condition which, once a row
    /// fails it, every later row of the partition fails too.
    fn rank_bound(&self, filter: &Expr, exprs: &[(ColId, Expr)]) -> Option<Expr> {
        let (&Kind::Compare(comparison), [left, right]) = (&filter.kind, &filter.args[..]) else {
            return None;
        };
        let is_rank = |column: &Expr| {
            use WindowFunction::{DenseRank, Rank, RowNumber};
            exprs.iter().any(|(id, expr)| {
                column.as_column() == Some(*id)
                    && matches!(&expr.kind, Kind::Window(it) if matches!(it.function, RowNumber | Rank | DenseRank))
            })
        };
        let sides = [(left, comparison, right), (right, comparison.commuted(), left)];
        let (rank, comparison, bound) = sides.into_iter().find(|it| is_rank(it.0))?;
        let comparison = match comparison {
            Comparison::Eq | Comparison::Le => Comparison::Le,
            Comparison::Lt => Comparison::Lt,
            _ => return None,
        };
        (bound.columns().is_empty() && cannot_fail(self.env, bound))
            .then(|| Expr::test(Kind::Compare(comparison), vec![rank.clone(), bound.clone()]))
    }

    /// `above` has the filters that the window's rows will have to pass.
    pub(super) fn plan_window(
        &mut self,
        input: &Logical,
        (partition, order): (&[ColId], &[SortKey]),
        exprs: &[(ColId, Expr)],
        need: Need,
        above: &[Expr],
    ) -> Result<PlanNode> {
        // Sort the input by the partition keys, and then by the window's order.
        let by_partition = partition.iter().map(|id| (*id, Order::ASC));
        let keys: Vec<_> = by_partition.chain(order.iter().copied()).collect();
        let ordered = keys.starts_with(&need.order);
        let inputs_of = |(_, expr): &(ColId, Expr)| {
            if let Kind::Window(call) = &expr.kind
                && let WindowFunction::Aggregate(aggregate) = &call.function
            {
                return guarded(aggregate, &expr.args, input);
            }
            expr.args.iter().map(|arg| late::within_branches(arg, input)).collect()
        };
        let arguments: Vec<Vec<Expr>> = exprs.iter().map(inputs_of).collect();
        let columns = need.columns.and_read_by(arguments.iter().flatten());
        // Only the first rows are read if only the first are wanted, and no call looks far ahead.
        let may_stop = partition.is_empty() && input.is_repeatable();
        let bound = above.iter().filter(|_| may_stop).find_map(|it| self.rank_bound(it, exprs));
        let streams = |(_, expr): &(ColId, Expr)| matches!(&expr.kind, Kind::Window(call) if !call.looks_to_the_end());
        let limit = match &bound {
            _ if !exprs.iter().all(streams) || !input.is_repeatable() => None,
            Some(bound) => Some(self.guessed_count(&bound.args[1])),
            None => need.limit.filter(|_| ordered && above.is_empty()),
        };
        let node = self.plan_sorted(input, Need { columns, limit, ..need }, &keys)?;

        // Collect each call's inputs, noting the slot at which they will start.
        let mut calls = Vec::new();
        let mut inputs = Vec::new();
        for ((_, expr), own) in exprs.iter().zip(arguments) {
            let Kind::Window(call) = &expr.kind else { unreachable!("the binder put it here") };
            let mut call = (**call).clone();
            for bound in [&mut call.frame.start, &mut call.frame.end] {
                if let FrameBound::Offset { distance, .. } = bound {
                    *distance = self.lower(distance, &[])?;
                }
            }
            calls.push((call, node.layout.len() + inputs.len()));
            inputs.extend(own.into_iter().map(|input| (ColId(self.fresh_id()), input)));
        }
        // Compute those inputs after the existing columns, and put the window operator on top.
        let all = node.layout.iter().copied().collect();
        let input = self.reshape(node, &all, inputs)?;
        let partition = input.slots(partition);
        let order = input.slot_orders(order);
        let layout: Vec<_> =
            input.layout.iter().copied().chain(exprs.iter().map(|it| it.0)).collect();
        let goes_on = bound.map(|it| self.lower(&it, &layout)).transpose()?;
        let node = input.wrap(|input| {
            Op::Window(Box::new(Window {
                input: *input,
                partition,
                order,
                calls,
                goes_on,
                stops_early: limit.is_some(),
            }))
        });
        Ok(PlanNode { ordered, layout, ..node })
    }
}
