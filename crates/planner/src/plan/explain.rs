//! A plan, as an outline of its steps.

use std::time::Duration;

use ledgerline_catalog::{Direction, Oid};
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::interrupt::checkpoint;
use ledgerline_value::key::Order;
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Value, wire};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Grouping, Join, KeyRange, KeyTerm, Op, PlanNode, Scan, Subplan, Victims, WriteAction, WritePlan,
};
use crate::PlanEnv;
use crate::expr::{ColId, Expr, Kind};
use crate::logical::JoinKind;

/// What `EXPLAIN ANALYZE` measured of one operator.
#[derive(Clone, Copy, Default)]
pub struct Actual {
    pub loops: u64,
    pub rows: u64,
    pub time: Duration,
    /// For a scan, how many workers it was divided among.
    pub workers: usize,
    /// The part of that which passed before each loop's first batch of rows.
    pub startup_time: Duration,
    pub page_uses: u64,
    pub page_reads: u64,
    pub temporary_bytes: u64,
}

impl Actual {
    pub fn page_hits(&self) -> u64 {
        self.page_uses.saturating_sub(self.page_reads)
    }
}

pub enum Subject<'p> {
    Query(&'p PlanNode),
    Write(&'p WritePlan),
}

pub struct Explain<'p> {
    env: PlanEnv<'p>,
    /// The names of the columns, indexed by [`ColId`].
    names: Vec<String>,
    /// What each node did, keyed by [`PlanNode::address`], if the plan has been run.
    actuals: Option<&'p FxHashMap<usize, Actual>>,
    steps: Vec<Step>,
    /// The subplans that the lines of the current node have mentioned.
    subplans: Vec<&'p Subplan>,
    /// The top operators of the CTEs and subplans that have their steps, under their first mention.
    shown: FxHashSet<usize>,
    /// Whether [`Step::output`] will be read.
    is_verbose: bool,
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
    /// What the operator did when the plan was run. It has no loops if the operator itself never
    /// ran.
    pub actual: Option<Actual>,
    pub details: Vec<(&'static str, String)>,
    /// The schema of the relation that the title names, and what the operator gives. Only `VERBOSE`
    /// shows them.
    pub schema: Option<String>,
    pub output: Vec<String>,
}

impl<'p> Explain<'p> {
    pub fn new(
        env: PlanEnv<'p>,
        names: Vec<String>,
        actuals: Option<&'p FxHashMap<usize, Actual>>,
        is_verbose: bool,
    ) -> Explain<'p> {
        let (steps, subplans, shown) = Default::default();
        Explain { env, names, actuals, steps, subplans, shown, is_verbose }
    }

    pub fn into_steps(self) -> Vec<Step> {
        self.steps
    }

    pub fn add(&mut self, subject: Subject<'p>) {
        match subject {
            Subject::Query(node) => self.node(node, 0),
            Subject::Write(write) => self.write(write),
        }
    }

    fn heading(&mut self, depth: usize, text: &str) {
        self.steps.push(Step { depth, title: text.into(), ..Step::default() });
    }

    fn name_schema(&mut self, schema: Oid) {
        let catalog = self.env.catalog;
        let name =
            if catalog.is_temporary(schema) { "pg_temp" } else { catalog.schema_name(schema) };
        self.steps.last_mut().expect("a step has a heading").schema = Some(name.to_owned());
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
        self.name_schema(relation.schema);
        let row: Vec<_> = relation.columns.iter().map(|column| column.name.clone()).collect();
        if let Some(returning) = &plan.returning {
            let output = self.show_all(returning, &row);
            self.steps.last_mut().expect("it has a heading").output = output;
            self.subplans.clear();
        }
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
                    self.name_schema(relation.schema);
                    let keys: Vec<_> =
                        plan.target.layout.key.iter().map(|&id| row[id].clone()).collect();
                    self.range(range, &keys);
                    self.condition("Filter", change.recheck.as_ref(), &row);
                }
            },
        }
    }

    fn name(&self, id: ColId) -> String {
        checkpoint();
        self.names.get(id.0).cloned().unwrap_or_else(|| "?column?".into())
    }

    fn give_name(&mut self, id: ColId, name: String) {
        self.names.resize(self.names.len().max(id.0 + 1), "?column?".into());
        self.names[id.0] = name;
    }

    fn row(&self, node: &PlanNode) -> Vec<String> {
        node.layout.iter().map(|id| self.name(*id)).collect()
    }

    fn node(&mut self, node: &'p PlanNode, depth: usize) {
        if let Op::Project(input, exprs) = &node.op
            && !exprs.iter().any(|expr| expr.waits)
        {
            let top = self.steps.len();
            self.beneath(node, |explain| explain.node(input, depth));
            if self.is_verbose {
                self.steps[top].output = self.show_all(exprs, &self.row(input));
            }
            return;
        }
        let actual =
            |all: &FxHashMap<usize, Actual>| all.get(&node.address()).copied().unwrap_or_default();
        let estimate = Some((node.cost, node.rows, node.layout.len() * 8));
        let actual = self.actuals.map(actual);
        self.steps.push(Step { depth, title: title(node), estimate, actual, ..Step::default() });
        let output = self.row(node);
        self.steps.last_mut().expect("it was just added").output = output;
        self.details(node);
        if let Some(Actual { workers: workers @ 1.., .. }) = actual {
            let step = self.steps.last_mut().expect("it was just added");
            step.details.push(("Workers Launched", workers.to_string()));
        }
        let subplans = std::mem::take(&mut self.subplans);
        self.beneath(node, |explain| {
            for input in node.inputs() {
                if !matches!(node.op, Op::Cte(_)) || explain.shown.insert(input.address()) {
                    explain.node(input, depth + 1);
                }
            }
            for subplan in subplans {
                if !explain.shown.insert(subplan.node.address()) {
                    continue;
                }
                let top = explain.steps.len();
                explain.node(&subplan.node, depth + 1);
                explain.steps[top].subplan = Some(subplan.id);
            }
        });
    }

    fn beneath(&mut self, node: &PlanNode, add_inputs: impl FnOnce(&mut Self)) {
        let actuals = self.actuals;
        self.actuals = actuals.filter(|_| !node.hides_rows);
        with_stack(|| add_inputs(self));
        self.actuals = actuals;
    }

    fn details(&mut self, node: &'p PlanNode) {
        // Slots are shown by the column names of the first input, or of the node itself if it has
        // none.
        let row = self.row(node.inputs().first().unwrap_or(&node));
        let ordered = |&(at, order): &(usize, Order)| {
            format!("{}{}", row[at], if order.descending { " DESC" } else { "" })
        };
        match &node.op {
            Op::System(scan) => {
                self.name_schema(scan.relation.schema);
                if let Some((column, value)) = &scan.key {
                    let (name, value) =
                        (&scan.relation.columns[*column].name, self.show(value, &[]));
                    self.detail("Index Cond", vec![format!("({name} = {value})")], "");
                }
            }
            Op::Scan(scan) => {
                self.name_schema(scan.table.relation.schema);
                let index = scan
                    .table
                    .indexes
                    .iter()
                    .find(|index| Some(&index.name) == scan.index.as_ref());
                let keys = index.iter().flat_map(|index| &index.keys);
                let keys: Vec<_> = keys.map(|(key, _)| self.show(key, &[])).collect();
                self.range(&scan.range, &keys);
                for (id, expr) in scan.invariants.iter() {
                    let text = self.show(expr, &[]);
                    self.give_name(*id, text);
                }
                self.condition("Filter", scan.filter.as_deref(), &row);
                if let Some((plan, all)) =
                    scan.partitions.as_ref().zip(scan.table.partitions.as_ref())
                {
                    let kept =
                        all.leaves.iter().zip(&plan.scans).filter(|(_, scan)| scan.is_some());
                    let mut names: Vec<_> = kept.map(|(leaf, _)| leaf.name.clone()).collect();
                    names.extend(names.is_empty().then(|| "none".to_owned()));
                    self.detail("Partitions", names, ", ");
                    let late = plan.pruning.operands.iter().filter(|it| it.as_constant().is_none());
                    let late = late.map(|operand| self.show(operand, &[])).collect();
                    self.detail("Pruned By", late, ", ");
                }
            }
            Op::HashedScan(scan) => {
                let pairs = scan.keys.iter().zip(self.show_all(&scan.values, &[]));
                let parts = pairs.map(|(&at, value)| format!("({} = {value})", row[at]));
                self.detail("Hash Cond", parts.collect(), " AND ");
            }
            Op::Filter(_, condition) => self.condition("Filter", Some(condition), &row),
            Op::Window(window) => {
                self.condition("Run Condition", window.goes_on.as_ref(), &self.row(node));
            }
            Op::Project(_, exprs) => {
                let parts = self.show_all(exprs, &row);
                self.steps.last_mut().expect("it has a heading").output = parts.clone();
                self.detail("Output", parts, ", ");
            }
            Op::Values(rows) => rows.iter().for_each(|row| drop(self.show_all(row, &[]))),
            Op::Sort { keys, presorted, .. } => {
                self.detail("Sort Key", keys.iter().map(ordered).collect(), ", ");
                let given = keys[..*presorted].iter().map(|&(at, _)| row[at].clone());
                self.detail("Presorted Key", given.collect(), ", ");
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
                if let Some(band) = &bulk.band {
                    let parts =
                        [(&band.low, "<=", &band.at_most), (&band.high, ">=", &band.at_least)].map(
                            |(own, sign, other)| {
                                format!(
                                    "({} {sign} {})",
                                    self.show(own, &right),
                                    self.show(other, &row)
                                )
                            },
                        );
                    self.detail("Range Cond", parts.into(), " AND ");
                }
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
                KeyTerm::Beside(array) => format!("({key} = BESIDE ({}))", self.show(array, &[])),
                KeyTerm::Every => format!("(EACH {key})"),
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
        for condition in &range.gin {
            let key = &keys[usize::from(condition.key.position)];
            let operand = self.show(&condition.operand, &[]);
            let operand = if condition.is_list { format!("ANY ({operand})") } else { operand };
            parts.push(format!("({key} {} {operand})", condition.strategy.operator()));
        }
        self.detail("Index Cond", parts, " AND ");
    }

    fn show_all(&mut self, exprs: &'p [Expr], row: &[String]) -> Vec<String> {
        with_stack(|| exprs.iter().map(|expr| self.show(expr, row)).collect())
    }

    fn show(&mut self, expr: &'p Expr, row: &[String]) -> String {
        // The arguments are written first, and then combined in the syntax of this kind of node.
        let args = self.show_all(&expr.args, row);
        let infix = |operator: &str| format!("({})", args.join(&format!(" {operator} ")));
        let call = |name: &str| format!("{name}({})", args.join(", "));
        match &expr.kind {
            Kind::Const(Value::Null) => "NULL".into(),
            Kind::Const(Value::Bool(truth)) => truth.to_string(),
            Kind::Const(Value::Int(number)) => number.to_string(),
            Kind::Const(value) => quote_literal(&wire::to_text(self.env.eval, value)),
            Kind::Param(at) => format!("${}", at + 1),
            Kind::Slot(at) => row.get(*at).cloned().unwrap_or_default(),
            Kind::Column(id) | Kind::Outer(id) => self.name(*id),
            Kind::And => infix("AND"),
            Kind::Or => infix("OR"),
            Kind::Trial => call("TRY"),
            Kind::Not => format!("(NOT {})", args[0]),
            Kind::Is(None) | Kind::AllFieldsNull(true) => format!("({} IS NULL)", args[0]),
            Kind::AllFieldsNull(false) => format!("({} IS NOT NULL)", args[0]),
            Kind::Is(Some(truth)) => format!("({} IS {truth})", args[0]),
            Kind::Compare(comparison) => infix(comparison.symbol()),
            Kind::CompareRows(comparison, _) => {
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
            Kind::Cast(_) | Kind::Fit { .. } | Kind::Domain(_) => {
                format!("({})::{}", args[0], expr.ty)
            }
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
            Kind::Case | Kind::Guarded | Kind::Let => call("CASE"),
            Kind::Partition(_) => "tableoid".into(),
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

fn title(node: &PlanNode) -> String {
    match &node.op {
        Op::Scan(scan) => scan_title(scan),
        Op::System(scan) => format!("System Scan on {}", scan.relation.name),
        Op::Values(rows) if rows.len() > 1 => "Values Scan".into(),
        Op::Values(_) | Op::Project(..) | Op::Filter(..) => "Result".into(),
        Op::Cte(query) => format!("CTE Scan on {}", query.name),
        Op::HashedScan(_) => "Hashed Scan".into(),
        Op::WorkTable(_) => "WorkTable Scan".into(),
        Op::Expand { .. } => "Function Scan".into(),
        Op::Join(join) => join_title(join),
        Op::Call(call) if call.keys.is_some() => "Memoized Call".into(),
        Op::Call(_) => "Call".into(),
        Op::Aggregate(plan) if plan.keys == 0 => "Aggregate".into(),
        Op::Aggregate(plan) if plan.strategy == Grouping::Streaming => "GroupAggregate".into(),
        Op::Aggregate(_) => "HashAggregate".into(),
        Op::Window(_) => "WindowAgg".into(),
        Op::Sort { presorted: 0, .. } => "Sort".into(),
        Op::Sort { .. } => "Incremental Sort".into(),
        Op::FirstOfRun(..) => "Unique".into(),
        Op::Limit { .. } => "Limit".into(),
        Op::Merge { .. } => "Merge Append".into(),
        Op::Append(_) => "Append".into(),
        Op::Recursive { .. } => "Recursive Union".into(),
        Op::Lock { .. } => "LockRows".into(),
    }
}

fn scan_title(scan: &Scan) -> String {
    let name = &scan.table.relation.name;
    let alias = &scan.table.alias;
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
