//! Binding `VALUES`, `UNION`, `INTERSECT` and `EXCEPT`. The last two are counts by group over both
//! sides, so they spill as any grouping does.

use std::sync::Arc;

use ledgerline_value::{Result, Type, bail, builtin, key};
use pg_query::protobuf::{SelectStmt, SetOperation};

use super::{Binder, ExprContext, Outputs, Query, each, required};
use crate::expr::{AggregateCall, AggregateFunction, ColId, Expr, Kind};
use crate::logical::{Branch, Logical, SetCall};

fn ids(outputs: &[(String, Expr)]) -> Vec<ColId> {
    outputs.iter().filter_map(|(_, column)| column.as_column()).collect()
}

impl Binder<'_> {
    pub(super) fn values(&mut self, select: &SelectStmt) -> Result<Query> {
        let mut rows = Vec::new();
        for list in each!(select.values_lists, List) {
            rows.push(self.in_place(ExprContext::parameterizing("VALUES"), |binder| {
                binder.expanded(&list.items)
            })?);
        }
        let width = rows.first().map_or(0, Vec::len);
        if rows.iter().any(|row| row.len() != width) {
            bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        let mut outputs = Vec::new();
        for at in 0..width {
            let collation = self.column_collation(rows.iter().map(|row| &row[at]));
            let (column, ty, typmod) =
                self.unify("VALUES", rows.iter().map(|row| row[at].clone()).collect())?;
            for (row, value) in rows.iter_mut().zip(column) {
                row[at] = value;
            }
            let name = format!("column{}", at + 1);
            let column = Expr::column(self.new_column(&name), ty).with_typmod(typmod);
            outputs.push((name, column.with_collation(collation)));
        }
        Ok(Query { logical: Logical::Values { rows, columns: ids(&outputs) }, outputs })
    }

    pub(super) fn set_operation(&mut self, select: &SelectStmt) -> Result<Query> {
        let counts_both = select.all && select.op() != SetOperation::SetopUnion;
        let counts_right = counts_both || select.op() == SetOperation::SetopExcept;
        let left = self.operand_query(required(&select.larg)?, counts_both)?;
        let right = self.operand_query(required(&select.rarg)?, counts_right)?;
        self.combine(select, left, right)
    }

    fn operand_query(&mut self, select: &SelectStmt, is_counted: bool) -> Result<Query> {
        // A definition that was once accepted stays readable.
        let depth = usize::from(is_counted && self.stored_uses.is_none());
        self.nesting.counted_sides += depth;
        let side = self.select(select);
        self.nesting.counted_sides -= depth;
        side
    }

    /// Gives both sides the same types, and names the columns of their combination.
    pub(super) fn align(
        &mut self,
        operation: &str,
        [mut left, mut right]: [Query; 2],
    ) -> Result<([Branch; 2], Outputs)> {
        if left.outputs.len() != right.outputs.len() {
            bail!(SYNTAX_ERROR, "each {operation} query must have the same number of columns");
        }
        let mut outputs = Vec::new();
        for ((name, a), (_, b)) in left.outputs.iter_mut().zip(&mut right.outputs) {
            let (mut both, ty, typmod) = self.unify(operation, vec![a.clone(), b.clone()])?;
            *b = both.remove(1);
            *a = both.remove(0);
            let column = Expr::column(self.new_column(name), ty).with_typmod(typmod);
            outputs.push((name.clone(), column.with_collation(self.column_collation([&*a, &*b]))));
        }
        Ok(([self.branch(left)?.0, self.branch(right)?.0], outputs))
    }

    pub(super) fn combine(
        &mut self,
        select: &SelectStmt,
        left: Query,
        right: Query,
    ) -> Result<Query> {
        let operation = match select.op() {
            SetOperation::SetopIntersect => "INTERSECT",
            SetOperation::SetopExcept => "EXCEPT",
            _ => "UNION",
        };
        // Bring both sides to common column types. `UNION ALL` needs nothing more.
        let (mut branches, outputs) = self.align(operation, [left, right])?;
        let keys = ids(&outputs);
        if operation == "UNION" && select.all {
            return Ok(Query {
                logical: Logical::Append { branches: branches.into(), columns: keys },
                outputs,
            });
        }
        for (_, column) in &outputs {
            self.comparable(column.clone(), "equality")?;
        }
        // `INTERSECT` and `EXCEPT` tag each row with its side, and count the rows from each side.
        let mut columns = keys.clone();
        let mut calls = Vec::new();
        if operation != "UNION" {
            let is_left = self.new_column("side");
            columns.push(is_left);
            for (branch, side) in branches.iter_mut().zip([true, false]) {
                let id = self.new_column("side");
                let query = std::mem::replace(&mut branch.query, Logical::unit());
                branch.query = query.compute(vec![(id, Expr::constant(side, Type::Bool))]);
                branch.columns.push(id);
            }
            let function = AggregateFunction::Builtin(builtin::function("count", &[])?.target);
            let count = AggregateCall {
                function,
                arguments: 0,
                order: vec![],
                distinct: false,
                distinct_order: Vec::new(),
                filtered: true,
            };
            let is_left = Expr::column(is_left, Type::Bool);
            for filter in [is_left.clone(), is_left.negated()] {
                let call =
                    Expr::new(Kind::Aggregate(Arc::new(count.clone())), vec![filter], Type::Int8);
                calls.push((self.new_column("count"), call));
            }
        }
        // Group equal rows. For `UNION` that is all, and for the others the counts decide what
        // stays.
        let counts: Vec<_> = calls.iter().map(|(id, call)| call.stored_in(*id)).collect();
        let input = Box::new(Logical::Append { branches: branches.into(), columns });
        let mut logical = Logical::Aggregate { input, keys, calls, always: Vec::new() };
        if let [left, right] = &counts[..] {
            logical = self.keep_by_counts(logical, select, [left.clone(), right.clone()])?;
        }
        // A condition that tells `1.0` from `1.00` could keep a row and drop the one that cancels it.
        if operation == "EXCEPT" && outputs.iter().any(|(_, column)| !key::is_exact(&column.ty)) {
            logical = Logical::Barrier { input: Box::new(logical) };
        }
        Ok(Query { logical, outputs })
    }

    /// Given how often each row is on each side, gives it as often as the operation says.
    fn keep_by_counts(
        &mut self,
        groups: Logical,
        select: &SelectStmt,
        counts: [Expr; 2],
    ) -> Result<Logical> {
        let number = |value: i64| Expr::constant(value, Type::Int8);
        let copies = match select.op() {
            SetOperation::SetopIntersect => Expr::new(Kind::Least, counts.into(), Type::Int8),
            _ if select.all => self.operator("-", counts.into())?,
            _ => {
                return Ok(
                    groups.filter(vec![self.operator("=", vec![counts[1].clone(), number(0)])?])
                );
            }
        };
        if !select.all {
            return Ok(groups.filter(vec![self.operator(">", vec![copies, number(0)])?]));
        }
        let call =
            self.plain_call("pg_catalog", "generate_series", vec![number(1), copies], &[])?;
        let calls = vec![SetCall {
            call,
            columns: vec![self.new_column("copy")],
            fields: None,
            on_demand: false,
        }];
        Ok(Logical::Expand { input: Box::new(groups), calls, ordinality: None })
    }
}
