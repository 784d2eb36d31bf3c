//! A plan, as an outline of its steps.

use ledgerline_engine::Direction;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::key::Order;
use ledgerline_value::{Value, wire};
use rustc_hash::FxHashMap;

use super::{
    Grouping, Join, KeyRange, KeyTerm, Node, Op, Scan, Subplan, Victims, WriteAction, WritePlan,
};
use crate::Context;
use crate::exec::Actual;
use crate::expr::{ColId, Expr, Kind};
use crate::logical::JoinKind;
use crate::stack::with_stack;

pub enum Subject<'p> {
    Query(&'p Node),
    Write(&'p WritePlan),
}

pub struct Explain<'p> {
    pub cx: &'p Context,
    /// By [`ColId`].
    pub names: Vec<String>,

    pub actuals: Option<&'p FxHashMap<usize, Actual>>,
    pub steps: Vec<Step>,
    /// Those that the lines of the current node have mentioned.
    pub subplans: Vec<&'p Subplan>,
}

/// One operator. Those that it reads follow it, one deeper.
#[derive(Default)]
pub struct Step {
    pub depth: usize,
    pub title: String,
    /// Set on the top step of a subquery.
    pub subplan: Option<usize>,
    /// The cost, the rows and their width.
    pub estimate: Option<(f64, f64, usize)>,
    /// With no loops if it was never run.
    pub actual: Option<Actual>,
    pub details: Vec<(&'static str, String)>,
}

impl<'p> Explain<'p> {
    pub fn add(&mut self, subject: Subject<'p>) {
        match subject {
            Subject::Query(node) => self.node(node, 0),
            Subject::Write(write) => self.write(write),
        }
    }

    fn heading(&mut self, depth: usize, text: &str) {
        self.steps.push(Step { depth, title: text.into(), ..Step::default() });
    }

    fn detail(&mut self, label: &'static str, parts: Vec<String>, separator: &str) {
        if let Some(step) = self.steps.last_mut().filter(|_| !parts.is_empty()) {
            step.details.push((label, parts.join(separator)));
        }
    }

    fn condition(&mut self, label: &'static str, expr: Option<&'p Expr>, row: &[String]) {
        let parts = expr.iter().map(|expr| self.show(expr, row)).collect();
        self.detail(label, parts, "");
    }

    fn write(&mut self, plan: &'p WritePlan) {
        let relation = &plan.target.relation;
        self.heading(0, &format!("{:?} on {}", plan.target.event, relation.name));
        let row: Vec<_> = relation.columns.iter().map(|column| column.name.clone()).collect();
        match &plan.action {
            WriteAction::Insert(insert) => {
                if !insert.arbiters.is_empty() {
                    let action = if insert.update.is_some() { "UPDATE" } else { "NOTHING" };
                    self.detail("Conflict Resolution", vec![action.into()], "");
                }
                match &insert.source {
                    Some(source) => self.node(source, 1),
                    None => self.heading(1, "Values"),
                }
            }
            WriteAction::Merge(merge) => self.node(&merge.source.source, 1),
            WriteAction::Change(change) => match &change.victims {
                Victims::Found(found) => self.node(&found.source, 1),
                Victims::One(range) => {
                    let index = relation.indexes().next().map_or("", |index| &index.name);
                    self.heading(1, &format!("Index Scan using {index} on {}", relation.name));
                    let keys: Vec<_> =
                        plan.target.layout.key.iter().map(|&id| row[id].clone()).collect();
                    self.range(range, &keys);
                    self.condition("Filter", change.recheck.as_ref(), &row);
                }
            },
        }
    }

    fn name(&self, id: ColId) -> String {
        self.names.get(id.0).cloned().unwrap_or_else(|| "?column?".into())
    }

    fn give_name(&mut self, id: ColId, name: String) {
        self.names.resize(self.names.len().max(id.0 + 1), "?column?".into());
        self.names[id.0] = name;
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
        let actual =
            |all: &FxHashMap<usize, Actual>| all.get(&node.address()).copied().unwrap_or_default();
        let (estimate, actual) =
            (Some((node.cost, node.rows, node.layout.len() * 8)), self.actuals.map(actual));
        self.steps.push(Step { depth, title: title(node), estimate, actual, ..Step::default() });
        self.details(node);
        let subplans = std::mem::take(&mut self.subplans);
        with_stack(|| {
            node.inputs().into_iter().for_each(|input| self.node(input, depth + 1));
            for subplan in subplans {
                let top = self.steps.len();
                self.node(&subplan.node, depth + 1);
                self.steps[top].subplan = Some(subplan.id);
            }
        });
    }

    fn details(&mut self, node: &'p Node) {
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
                self.range(&scan.range, &keys);
                for (id, expr) in &scan.invariants {
                    let text = self.show(expr, &[]);
                    self.give_name(*id, text);
                }
                self.condition("Filter", scan.filter.as_ref(), &row);
            }
            Op::Filter(_, condition) => self.condition("Filter", Some(condition), &row),
            Op::Project(_, exprs) => {
                let parts = self.show_all(exprs, &row);
                self.detail("Output", parts, ", ");
            }
            Op::Values(rows) => rows.iter().for_each(|row| drop(self.show_all(row, &[]))),
            Op::Sort { keys, .. } => {
                self.detail("Sort Key", keys.iter().map(ordered).collect(), ", ")
            }
            Op::Aggregate(plan) => {
                let keys = self.row(node)[..plan.keys].to_vec();
                self.detail("Group Key", keys, ", ");
            }
            Op::Call(call) => match &call.callee {
                super::Callee::Value(value) => {
                    let text = self.show(value, &row);
                    self.give_name(node.layout[row.len()], text.clone());
                    self.detail("Output", vec![text], "");
                }
                super::Callee::Rows { guard, on, .. } => {
                    self.condition("Filter", guard.as_ref(), &row);
                    self.condition("Join Filter", on.as_ref(), &self.row(node));
                }
            },
            Op::Join(join) => {
                let Some(bulk) = &join.bulk else { return };
                let right = self.row(&bulk.right);
                let keys = bulk.left_keys.iter().zip(&bulk.right_keys);
                let keys = keys.map(|(&a, &b)| format!("({} = {})", row[a], right[b])).collect();
                self.detail("Join Cond", keys, " AND ");
                self.condition("Join Filter", bulk.residual.as_ref(), &[row, right].concat());
            }
            _ => {}
        }
    }

    fn range(&mut self, range: &'p KeyRange, keys: &[String]) {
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
        self.detail("Index Cond", parts, " AND ");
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
            Kind::Compare(comparison) => infix(comparison.symbol()),
            Kind::CompareRows(comparison) => {
                let (left, right) = args.split_at(args.len() / 2);
                format!("(({}) {} ({}))", left.join(", "), comparison.symbol(), right.join(", "))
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
                // Columns that the planner has added have no names of their own.
                for (id, value) in subplan.params.iter().rev().zip(args.iter().rev()) {
                    if self.name(*id) == "?column?" {
                        self.give_name(*id, value.clone());
                    }
                }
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
        Op::Call(call) if call.keys.is_some() => "Memoized Call".into(),
        Op::Call(_) => "Call".into(),
        Op::Aggregate(plan) if plan.keys == 0 => "Aggregate".into(),
        Op::Aggregate(plan) if plan.strategy == Grouping::Streaming => "GroupAggregate".into(),
        Op::Aggregate(_) => "HashAggregate".into(),
        Op::Window(_) => "WindowAgg".into(),
        Op::Sort { .. } => "Sort".into(),
        Op::FirstOfRun(..) => "Unique".into(),
        Op::Limit { .. } => "Limit".into(),
        Op::Merge { .. } => "Merge Append".into(),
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
