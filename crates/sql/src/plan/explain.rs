//! A plan, as text.

use ledgerline_engine::Direction;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::key::Order;
use ledgerline_value::{Comparison, Value, wire};
use rustc_hash::FxHashMap;

use super::{
    Grouping, Join, KeyRange, KeyTerm, Node, Op, Scan, Subplan, Victims, WriteAction, WritePlan,
};
use crate::Context;
use crate::exec::Actual;
use crate::expr::{ColId, Expr, Kind};
use crate::logical::JoinKind;
use crate::parse::with_stack;

pub enum Subject<'p> {
    Query(&'p Node),
    Write(&'p WritePlan),
}

pub struct Explain<'p> {
    pub cx: &'p Context,
    /// By [`ColId`].
    pub names: Vec<String>,
    pub costs: bool,
    pub timing: bool,
    pub actuals: Option<&'p FxHashMap<usize, Actual>>,
    pub lines: Vec<String>,
    /// Those that the lines of the current node have mentioned.
    pub subplans: Vec<&'p Subplan>,
}

fn symbol(comparison: Comparison) -> &'static str {
    match comparison {
        Comparison::Eq => "=",
        Comparison::Ne => "<>",
        Comparison::Lt => "<",
        Comparison::Le => "<=",
        Comparison::Gt => ">",
        Comparison::Ge => ">=",
    }
}

impl<'p> Explain<'p> {
    pub fn add(&mut self, subject: Subject<'p>) {
        match subject {
            Subject::Query(node) => self.node(node, 0),
            Subject::Write(write) => self.write(write),
        }
    }

    fn heading(&mut self, depth: usize, text: &str) {
        let arrow =
            if depth == 0 { String::new() } else { format!("{:1$}->  ", "", depth * 6 - 4) };
        self.lines.push(format!("{arrow}{text}"));
    }

    fn detail(&mut self, depth: usize, label: &str, parts: Vec<String>, separator: &str) {
        if !parts.is_empty() {
            self.lines.push(format!("{:1$}{label}: {2}", "", depth * 6 + 2, parts.join(separator)));
        }
    }

    fn condition(&mut self, depth: usize, label: &str, expr: Option<&'p Expr>, row: &[String]) {
        let parts = expr.iter().map(|expr| self.show(expr, row)).collect();
        self.detail(depth, label, parts, "");
    }

    fn write(&mut self, plan: &'p WritePlan) {
        let relation = &plan.target.relation;
        self.heading(0, &format!("{:?} on {}", plan.target.event, relation.name));
        let row: Vec<_> = relation.columns.iter().map(|column| column.name.clone()).collect();
        match &plan.action {
            WriteAction::Insert(insert) => {
                if !insert.arbiters.is_empty() {
                    let action = if insert.update.is_some() { "UPDATE" } else { "NOTHING" };
                    self.detail(0, "Conflict Resolution", vec![action.into()], "");
                }
                match &insert.source {
                    Some(source) => self.node(source, 1),
                    None => self.heading(1, "Values"),
                }
            }
            WriteAction::Change(change) => match &change.victims {
                Victims::Found { source, .. } => self.node(source, 1),
                Victims::One(range) => {
                    let index = relation.indexes().next().map_or("", |index| &index.name);
                    self.heading(1, &format!("Index Scan using {index} on {}", relation.name));
                    let keys: Vec<_> =
                        plan.target.layout.key.iter().map(|&id| row[id].clone()).collect();
                    self.range(1, range, &keys);
                    self.condition(1, "Filter", change.recheck.as_ref(), &row);
                }
            },
        }
    }

    fn name(&self, id: ColId) -> String {
        self.names.get(id.0).cloned().unwrap_or_else(|| "?column?".into())
    }

    fn row(&self, node: &Node) -> Vec<String> {
        node.layout.iter().map(|id| self.name(*id)).collect()
    }

    fn node(&mut self, node: &'p Node, depth: usize) {
        if let Op::Project(input, exprs) = &node.op
            && !exprs.iter().any(|expr| expr.waits)
        {
            return self.node(input, depth);
        }
        let mut text = title(node);
        if self.costs {
            text += &format!(
                "  (cost=0.00..{:.2} rows={:.0} width={})",
                node.cost,
                node.rows,
                node.layout.len() * 8
            );
        }
        match self.actuals.map(|actuals| actuals.get(&node.address())) {
            Some(Some(Actual { loops, rows, time })) => {
                let each = time.as_secs_f64() * 1e3 / *loops as f64;
                let time =
                    if self.timing { format!("time=0.000..{each:.3} ") } else { String::new() };
                text += &format!(" (actual {time}rows={} loops={loops})", rows / loops);
            }
            Some(None) => text += " (never executed)",
            None => {}
        }
        self.heading(depth, &text);
        self.details(node, depth);
        let subplans = std::mem::take(&mut self.subplans);
        with_stack(|| {
            node.inputs().into_iter().for_each(|input| self.node(input, depth + 1));
            for subplan in subplans {
                self.lines.push(format!("{:1$}SubPlan {2}", "", depth * 6 + 2, subplan.id));
                self.node(&subplan.node, depth + 1);
            }
        });
    }

    fn details(&mut self, node: &'p Node, depth: usize) {
        let row = self.row(node.inputs().first().unwrap_or(&node));
        let ordered = |&(at, order): &(usize, Order)| {
            format!("{}{}", row[at], if order.descending { " DESC" } else { "" })
        };
        match &node.op {
            Op::Scan(scan) => {
                let index = scan
                    .table
                    .indexes
                    .iter()
                    .find(|index| Some(&index.name) == scan.index.as_ref());
                let keys = index.iter().flat_map(|index| &index.keys);
                let keys: Vec<_> = keys.map(|(key, _)| self.show(key, &[])).collect();
                self.range(depth, &scan.range, &keys);
                for (id, expr) in &scan.invariants {
                    let text = self.show(expr, &[]);
                    self.names.resize(self.names.len().max(id.0 + 1), "?column?".into());
                    self.names[id.0] = text;
                }
                self.condition(depth, "Filter", scan.filter.as_ref(), &row);
            }
            Op::Filter(_, condition) => self.condition(depth, "Filter", Some(condition), &row),
            Op::Project(_, exprs) => {
                let parts = self.show_all(exprs, &row);
                self.detail(depth, "Output", parts, ", ");
            }
            Op::Values(rows) => rows.iter().for_each(|row| drop(self.show_all(row, &[]))),
            Op::Sort { keys, .. } => {
                self.detail(depth, "Sort Key", keys.iter().map(ordered).collect(), ", ")
            }
            Op::Aggregate(plan) => {
                let keys = self.row(node)[..plan.keys].to_vec();
                self.detail(depth, "Group Key", keys, ", ");
            }
            Op::Join(join) => {
                let Some(bulk) = &join.bulk else { return };
                let right = self.row(&bulk.right);
                let keys = bulk.left_keys.iter().zip(&bulk.right_keys);
                let keys = keys.map(|(&a, &b)| format!("({} = {})", row[a], right[b])).collect();
                self.detail(depth, "Join Cond", keys, " AND ");
                self.condition(
                    depth,
                    "Join Filter",
                    bulk.residual.as_ref(),
                    &[row, right].concat(),
                );
            }
            _ => {}
        }
    }

    fn range(&mut self, depth: usize, range: &'p KeyRange, keys: &[String]) {
        let mut parts = Vec::new();
        for (term, key) in range.equal.iter().zip(keys) {
            parts.push(match term {
                KeyTerm::Value(value) => format!("({key} = {})", self.show(value, &[])),
                KeyTerm::Null => format!("({key} IS NULL)"),
                KeyTerm::Any(array) => format!("({key} = ANY ({}))", self.show(array, &[])),
            });
        }
        for (bound, sign) in [(&range.low, ">"), (&range.high, "<")] {
            let Some(bound) = bound else { continue };
            let names = keys[range.equal.len()..][..bound.values.len()].join(", ");
            let values = self.show_all(&bound.values, &[]).join(", ");
            parts.push(format!(
                "({names} {sign}{} {values})",
                if bound.inclusive { "=" } else { "" }
            ));
        }
        self.detail(depth, "Index Cond", parts, " AND ");
    }

    fn show_all(&mut self, exprs: &'p [Expr], row: &[String]) -> Vec<String> {
        with_stack(|| exprs.iter().map(|expr| self.show(expr, row)).collect())
    }

    fn show(&mut self, expr: &'p Expr, row: &[String]) -> String {
        let args = self.show_all(&expr.args, row);
        let infix = |operator: &str| format!("({})", args.join(&format!(" {operator} ")));
        let call = |name: &str| format!("{name}({})", args.join(", "));
        match &expr.kind {
            Kind::Const(Value::Null) => "NULL".into(),
            Kind::Const(Value::Bool(truth)) => truth.to_string(),
            Kind::Const(Value::Int(number)) => number.to_string(),
            Kind::Const(value) => quote_literal(&wire::to_text(&self.cx.env, value)),
            Kind::Param(at) => format!("${}", at + 1),
            Kind::Slot(at) => row.get(*at).cloned().unwrap_or_default(),
            Kind::Column(id) | Kind::Outer(id) => self.name(*id),
            Kind::And => infix("AND"),
            Kind::Or => infix("OR"),
            Kind::Not => format!("(NOT {})", args[0]),
            Kind::Is(None) | Kind::AllFieldsNull(true) => format!("({} IS NULL)", args[0]),
            Kind::AllFieldsNull(false) => format!("({} IS NOT NULL)", args[0]),
            Kind::Is(Some(truth)) => format!("({} IS {truth})", args[0]),
            Kind::Compare(comparison) => infix(symbol(*comparison)),
            Kind::CompareRows(comparison) => {
                let (left, right) = args.split_at(args.len() / 2);
                format!("(({}) {} ({}))", left.join(", "), symbol(*comparison), right.join(", "))
            }
            Kind::Among(items) => format!("({} IN {} values)", args[0], items.len()),
            Kind::Distinct(_) => infix("IS DISTINCT FROM"),
            Kind::Quantified { operator, all } => {
                format!(
                    "({} {} {} ({}))",
                    args[0],
                    operator.name,
                    if *all { "ALL" } else { "ANY" },
                    args[1]
                )
            }
            Kind::Int(_, function) | Kind::Call(function) => match args.len() {
                2 if !function.name.starts_with(char::is_alphabetic) => infix(function.name),
                _ => call(function.name),
            },
            Kind::Cast(_) | Kind::Fit { .. } => format!("({})::{}", args[0], expr.ty),
            Kind::Routine(function) => call(&function.name),
            Kind::System(function) => call(function.name),
            Kind::Subplan(subplan) => {
                self.subplans.push(subplan);
                format!("(SubPlan {})", subplan.id)
            }
            Kind::Case | Kind::Let => call("CASE"),
            Kind::Coalesce => call("COALESCE"),
            Kind::Greatest => call("GREATEST"),
            Kind::Least => call("LEAST"),
            Kind::Array => format!("ARRAY[{}]", args.join(", ")),
            Kind::Row(_) => call("ROW"),
            Kind::Field(at) => format!("({}).f{}", args[0], at + 1),
            Kind::Element
            | Kind::Slice(_)
            | Kind::SetElement
            | Kind::SetSlice(..)
            | Kind::SetJsonPath => {
                format!("{}[{}]", args[0], args[1..].join(", "))
            }
            Kind::Operand
            | Kind::Subquery(_)
            | Kind::Aggregate(_)
            | Kind::Window(_)
            | Kind::Grouping => "?".into(),
        }
    }
}

fn title(node: &Node) -> String {
    match &node.op {
        Op::Scan(scan) => scan_title(scan),
        Op::System(relation) => format!("System Scan on {}", relation.name),
        Op::Values(rows) if rows.len() > 1 => "Values Scan".into(),
        Op::Values(_) | Op::Project(..) | Op::Filter(..) => "Result".into(),
        Op::Cte(query) => format!("CTE Scan on {}", query.name),
        Op::WorkTable(_) => "WorkTable Scan".into(),
        Op::Expand { .. } => "Function Scan".into(),
        Op::Join(join) => join_title(join),
        Op::Aggregate(plan) if plan.keys == 0 => "Aggregate".into(),
        Op::Aggregate(plan) if plan.strategy == Grouping::Streaming => "GroupAggregate".into(),
        Op::Aggregate(_) => "HashAggregate".into(),
        Op::Window(_) => "WindowAgg".into(),
        Op::Sort { .. } => "Sort".into(),
        Op::FirstOfRun(..) => "Unique".into(),
        Op::Limit { .. } => "Limit".into(),
        Op::Append(_) => "Append".into(),
        Op::Recursive { .. } => "Recursive Union".into(),
        Op::Lock { .. } => "LockRows".into(),
    }
}

fn scan_title(scan: &Scan) -> String {
    let (name, alias) = (&scan.table.relation.name, &scan.table.alias);
    let table = if name == alias { name.clone() } else { format!("{name} {alias}") };
    let Some(index) = &scan.index else { return format!("Seq Scan on {table}") };
    let only = if scan.decoder.reads_index() && !scan.decoder.needs_value() { " Only" } else { "" };
    let backward = if scan.direction == Direction::Backward { " Backward" } else { "" };
    format!("Index{only} Scan{backward} using {index} on {table}")
}

fn join_title(join: &Join) -> String {
    let bulk = join.bulk.as_ref().map(|bulk| if bulk.right_sorted { "Merge" } else { "Hash" });
    let kind =
        if join.kind == JoinKind::Inner { String::new() } else { format!(" {:?}", join.kind) };
    match (bulk, &join.lookup) {
        (Some(bulk), Some(_)) => format!("Nested Loop, then {bulk}{kind} Join"),
        (Some(bulk), None) => format!("{bulk}{kind} Join"),
        (None, _) => format!("Nested Loop{kind} Join"),
    }
}
