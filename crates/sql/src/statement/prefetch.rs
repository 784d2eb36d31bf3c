//! The keys that a plan will touch, as far as its parameters alone tell.
//!
//! The engine looks for several such keys at once, which overlaps their waits for memory and for
//! storage. A wrong guess costs time and nothing else.

use std::sync::Arc;

use ledgerline_engine::{Direction, KeyPrefetch, Purpose, TreeId};
use ledgerline_planner::Body;
use ledgerline_planner::expr::{Expr, Kind, Scope};
use ledgerline_planner::partitions::Partitions;
use ledgerline_planner::plan::{KeyRange, KeyTerm, Op, PlanNode, Victims, WriteAction, WritePlan};
use ledgerline_planner::write_rules::Target;
use ledgerline_value::Value;
use ledgerline_value::key::{self, Order};

use super::Plan;
use crate::Context;

/// Sorts after every key with the same beginning. A key whose later columns are not known yet is
/// most often a new time or serial number, and so belongs there.
const AFTER_ALL: u8 = 0xff;
/// Of one statement. The engine follows no more.
pub const MAX_KEY_TEMPLATES: usize = 12;

/// How to make a key, or its beginning, from parameters.
pub(super) struct KeyTemplate {
    tree: TreeId,
    columns: Vec<(Expr, Order)>,
    is_whole: bool,
    purpose: Purpose,
    /// Set if the key is in one of the leaves of a partitioned table, and not in `tree`.
    route: Option<Box<Route>>,
}

struct Route {
    partitions: Arc<Partitions>,
    /// The value of each of [`Partitions::columns`].
    values: Vec<Expr>,
    /// The tree of each leaf.
    trees: Vec<TreeId>,
}

impl Route {
    /// `row` is a buffer.
    fn tree(&self, scope: &Scope<'_>, row: &mut Vec<Value>) -> Option<TreeId> {
        for (&id, value) in self.partitions.columns.iter().zip(&self.values) {
            row.resize(row.len().max(id + 1), Value::Null);
            row[id] = value.eval(scope).ok()?;
        }
        Some(self.trees[self.partitions.route(&Scope { row, ..*scope }).ok()?.ok()?])
    }
}

/// Gathers keys from one or more plans.
#[derive(Default)]
pub struct KeysToPrefetch {
    keys: Box<KeyPrefetch>,
    buffer: Vec<u8>,
    row: Vec<Value>,
}

impl KeysToPrefetch {
    pub fn add(&mut self, cx: &Context, plan: &Plan, params: &[Value]) {
        let scope = Scope { params, ..Scope::empty(&cx.env) };
        for template in &plan.key_templates {
            if let Some(is_whole) = template.encode(&scope, &mut self.buffer) {
                // Whether a made-up key is new is not worth asking storage.
                let purpose = match template.purpose {
                    Purpose::Insert if !is_whole => Purpose::UncheckedWrite,
                    purpose => purpose,
                };
                let tree = template
                    .route
                    .as_ref()
                    .map_or(Some(template.tree), |it| it.tree(&scope, &mut self.row));
                if let Some(tree) = tree {
                    self.keys.add_for(purpose, tree, &self.buffer);
                }
            }
        }
    }

    /// Sends for what the plan will need in a later transaction: its keys, those of the function that
    /// it calls, and the first leaf of its ranges.
    pub fn foresee_later(mut self, cx: &mut Context, plan: &Plan, params: &[Value]) {
        if let Some(Expr { kind: Kind::Routine(function), args, .. }) = plan.lone_call() {
            let scope = Scope { params, ..Scope::empty(&cx.env) };
            let value = |arg: &Expr| {
                is_cheap(arg).then(|| arg.eval(&scope).ok()).flatten().unwrap_or(Value::Null)
            };
            self = crate::routine::usual_keys(cx, function, args.iter().map(value)).unwrap_or(self);
        }
        self.add(cx, plan, params);
        cx.txn.foresee_later(&mut self.keys);
        for start in &plan.range_starts {
            if start.encode(&Scope { params, ..Scope::empty(&cx.env) }, &mut self.buffer).is_some()
            {
                cx.txn.foresee_leaf(start.tree, &self.buffer);
            }
        }
    }

    /// A single key has nothing to overlap with.
    pub fn announce(self, cx: &mut Context) {
        if self.keys.len() > 1 {
            cx.txn.prefetch_keys(self.keys);
        }
    }
}

impl Plan {
    pub fn has_keys_to_foresee(&self) -> bool {
        self.has_keys_to_prefetch() || !self.range_starts.is_empty() || self.lone_call().is_some()
    }

    /// The call in `SELECT function(…)`.
    fn lone_call(&self) -> Option<&Expr> {
        let Body::Query(node) = &self.body else { return None };
        let outputs = match &node.op {
            Op::Project(input, outputs) if matches!(input.op, Op::Values(_)) => outputs,
            Op::Values(rows) => rows.first()?,
            _ => return None,
        };
        outputs.first().filter(|output| matches!(output.kind, Kind::Routine(_)))
    }
}

impl KeyTemplate {
    /// `None` unless the first of the key's columns is known.
    fn new<'a>(
        tree: TreeId,
        columns: impl IntoIterator<Item = (Option<&'a Expr>, Order)>,
        is_whole: bool,
    ) -> Option<Self> {
        let mut columns = columns.into_iter().peekable();
        let known = |(expr, _): &(Option<&Expr>, Order)| expr.is_some_and(is_cheap);
        let leading = std::iter::from_fn(|| columns.next_if(known));
        let leading: Vec<_> =
            leading.filter_map(|(it, order)| Some((it?.clone(), order))).collect();
        let is_whole = is_whole && columns.next().is_none();
        (!leading.is_empty()).then_some(Self {
            tree,
            columns: leading,
            is_whole,
            purpose: Purpose::Read,
            route: None,
        })
    }

    /// Points a template for a primary key at the row's leaf, if the table is partitioned. `None` if
    /// the values that decide which leaf that is are not known.
    fn routed<'a>(
        self,
        target: &Target,
        value_of: impl Fn(usize) -> Option<&'a Expr>,
    ) -> Option<Self> {
        let Some(routes) = &target.routes else { return Some(self) };
        let partitions = routes.partitions.clone();
        let values =
            partitions.columns.iter().map(|&id| value_of(id).filter(|it| is_cheap(it)).cloned());
        let values = values.collect::<Option<_>>()?;
        let trees = routes.leaves.iter().map(|leaf| leaf.layout.tree).collect();
        Some(Self { route: Some(Box::new(Route { partitions, values, trees })), ..self })
    }

    /// Says whether the whole key is known. A null is a variable that has not been set yet.
    fn encode(&self, scope: &Scope<'_>, out: &mut Vec<u8>) -> Option<bool> {
        out.clear();
        for (expr, order) in &self.columns {
            let value = expr.eval(scope).ok().filter(|value| !value.is_null());
            let Some(value) = value else {
                return (!out.is_empty()).then(|| out.push(AFTER_ALL)).map(|()| false);
            };
            key::encode(out, &value, *order);
        }
        out.extend((!self.is_whole).then_some(AFTER_ALL));
        Some(self.is_whole)
    }
}

/// Whether an expression takes next to no time, and has no effect but its value.
fn is_cheap(expr: &Expr) -> bool {
    let cheap = matches!(
        expr.kind,
        Kind::Const(_)
            | Kind::Param(_)
            | Kind::Cast(_)
            | Kind::Fit { .. }
            | Kind::Int(..)
            | Kind::Field(_)
            | Kind::Element
            | Kind::Least
            | Kind::Greatest
    );
    cheap && !expr.waits && expr.args.iter().all(is_cheap)
}

pub(super) fn key_templates(writes: &[(usize, Arc<WritePlan>)], body: &Body) -> Vec<KeyTemplate> {
    let mut key_templates = Vec::new();
    for (_, write) in writes.iter() {
        of_write(write, &mut key_templates);
    }
    match body {
        Body::Write(write) => of_write(write, &mut key_templates),
        Body::Query(node) => of_query(node, &mut key_templates),
    }
    key_templates.truncate(MAX_KEY_TEMPLATES);
    key_templates
}

/// Makes a key in the first leaf of each scan that reads all the entries with some leading columns.
pub(super) fn range_starts(body: &Body) -> Vec<KeyTemplate> {
    let Body::Query(node) = body else { return Vec::new() };
    let mut starts = Vec::new();
    for node in node.operators() {
        if let Op::Scan(scan) = &node.op
            && let KeyRange { low: None, high: None, exact: false, .. } = &*scan.range
            && scan.partitions.is_none()
            && let Some(start) = of_range(scan.tree, &scan.range)
        {
            // A key that is not whole comes after all others with its columns.
            starts.push(KeyTemplate { is_whole: scan.direction == Direction::Forward, ..start });
        }
    }
    starts.truncate(MAX_KEY_TEMPLATES);
    starts
}

fn of_write(write: &WritePlan, key_templates: &mut Vec<KeyTemplate>) {
    let layout = &write.target.layout;
    let indexes = if write.target.routes.is_some() { &[] } else { &write.target.indexes[..] };
    match &write.action {
        WriteAction::Insert(insert) if insert.source.is_none() => {
            for row in insert.rows.iter().take(MAX_KEY_TEMPLATES) {
                let row_key = || {
                    layout.key.iter().map(|&id| row.get(id)).zip(layout.key_orders.iter().copied())
                };
                let template = KeyTemplate::new(layout.tree, row_key(), true)
                    .and_then(|it| it.routed(&write.target, |id| row.get(id)));
                key_templates
                    .extend(template.map(|it| KeyTemplate { purpose: Purpose::Insert, ..it }));
                for index in
                    indexes.iter().filter(|index| index.predicate.is_none() && !index.is_gin())
                {
                    let own = index.keys.iter().map(|(key, order)| match key.kind {
                        Kind::Slot(id) => (row.get(id), *order),
                        _ => (None, *order),
                    });
                    let columns = own.chain(row_key().filter(|_| !index.unique));
                    let is_whole = index.unique || !layout.key.is_empty();
                    let template = KeyTemplate::new(index.tree, columns, is_whole);
                    let purpose =
                        if index.unique { Purpose::Insert } else { Purpose::UncheckedWrite };
                    key_templates.extend(template.map(|it| KeyTemplate { purpose, ..it }));
                }
            }
        }
        WriteAction::Insert(_) | WriteAction::Merge(_) => {}
        WriteAction::Change(change) => match &change.victims {
            Victims::One(range) => {
                let value_of =
                    |id| range.equal[layout.key.iter().position(|it| *it == id)?].value();
                key_templates.extend(
                    of_range(layout.tree, range).and_then(|it| it.routed(&write.target, value_of)),
                )
            }
            Victims::Found(found) => of_query(&found.source, key_templates),
        },
    }
}

fn of_query(node: &PlanNode, key_templates: &mut Vec<KeyTemplate>) {
    for node in node.operators() {
        if let Op::Scan(scan) = &node.op
            && scan.is_one_key()
        {
            key_templates.extend(of_range(scan.tree, &scan.range));
        }
    }
}

fn of_range(tree: TreeId, range: &KeyRange) -> Option<KeyTemplate> {
    let values = range.equal.iter().map(KeyTerm::value);
    KeyTemplate::new(tree, values.zip(range.orders.iter().copied()), range.exact)
}
