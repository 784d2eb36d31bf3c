//! Choosing how to run a query.
//!
//! Planning is one descent. Each operator is told what its parent `Need`s: the conditions to apply,
//! the columns to give, and the order that would help. An index look-up for a join is no special case:
//! it is the right side, planned with the join's conditions among its own.
//!
//! A statement is first planned without statistics. Every table is then taken to be large, so that plan
//! is fair at any size. If it met a choice, it may be planned again with them (`estimate.rs`).

mod access;
mod alternatives;
mod band;
mod call_order;
mod cost;
mod divisible;
mod effects;
mod equalities;
mod estimate;
mod explain;
mod fence;
mod gate;
mod gin;
mod group;
mod guards;
mod hashed_scan;
mod increments;
mod informed;
mod join;
mod join_method;
mod join_search;
mod key_lists;
mod key_match;
mod late;
mod left_joins;
mod lower;
mod node;
mod outline;
mod partitions;
mod presorted;
mod recheck;
mod row_identity;
mod row_security;
mod semi_join;
mod system;
mod walk;
mod write;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use ledgerline_catalog::parse::too_deep;
use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{ColumnMap, RowLock};
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Result, Value, bail};
use rustc_hash::FxHashMap;

use self::cost::{RESTART_COST, SORT_COST, WRAP_COST};
use self::estimate::Estimator;
use crate::PlanEnv;
use crate::bind::{is_subquery, varies};
use crate::expr::{ColId, ColumnSet, Expr, Kind, simplified};
use crate::logical::{Branch, Cte, LockTarget, Logical, SetCall, SortKey};

pub use band::Band;
pub(crate) use estimate::is_slow;
pub use explain::{Actual, Explain, Step, Subject};
pub(crate) use fence::is_limited;
pub use gin::GinCondition;
pub use increments::{Bound, Increments, Sum};
pub(crate) use informed::Informed;
pub use node::*;
pub use outline::outline;
pub use partitions::{PartitionScans, Pruning};
pub use recheck::Recheck;
pub use write::{Change, Company, Found, Insert, Victims, WriteAction, WritePlan};

/// Joins plan their right sides twice, and inner joins more often, so nesting multiplies the work.
/// Past this many steps they take the first way that works, and past ten times that we give up.
const MAX_EFFORT: usize = 20_000;
/// Bounds a plan's memory. It holds a copy of a filter for each branch that the filter is moved
/// into, and of a CTE for each mention that runs it in place.
const MAX_PLANNED_NODES: usize = 10_000_000;
/// A filter is moved beneath a computed column by copying its expression, if both are smaller than this.
const MAX_COPIED_NODES: usize = 100;

pub(crate) struct Planner<'c> {
    pub(crate) env: PlanEnv<'c>,
    estimator: Estimator<'c>,
    /// The parameters' values if the plan is for one run, and otherwise empty.
    values: &'c [Value],
    /// Whether statistics or the parameters' values might lead to another plan.
    met_choice: bool,
    /// Whether another plan might lock other rows or make a volatile call for other rows.
    shuns_statistics: bool,
    findings: informed::Findings,
    /// Set if there are statistics, but only for the operators beneath locks.
    reserved: Option<Box<informed::Reserved<'c>>>,
    next_id: usize,
    effort: usize,
    /// The expression nodes that have been copied so far, for plans kept or not.
    nodes: usize,
    /// How many subqueries, which may be run many times, enclose what is being planned.
    depth: usize,
    /// Whether what is being planned runs in each round of a recursion.
    is_in_recursion: bool,
    /// Whether what is being planned runs again for each outer row, where PostgreSQL would join it:
    /// an `EXISTS`, or a lateral subquery in a write.
    stores_batches: bool,
    /// The key of the table whose rows are being found for a write.
    written: Option<ColId>,
    /// Whether they are found through a lateral batch that is picked again and again for the same input.
    repeats_batch: bool,
    /// Whether what is being planned will run just as often as it should, and no operator above it
    /// tests a condition that should have guarded its calls (`fence.rs`).
    is_fenced: bool,
    /// Whether it runs for each row of an outer query, or for each round of a recursion.
    runs_again: bool,
    /// Whether the calls that are being lowered may write.
    fences_calls: bool,
    /// By id, by the column of which it gives the [`crate::logical::SubqueryTest::Members`], and by whether it is fenced.
    subplans: FxHashMap<(usize, Option<usize>, bool), Arc<Subplan>>,
    /// By the first two of those, one for each list of outer values that the subquery has been given.
    inlined: FxHashMap<(usize, Option<usize>), Vec<late::Inlined>>,
    ctes: FxHashMap<usize, Arc<StoredQuery>>,
    system: FxHashMap<u32, Arc<StoredQuery>>,
}

#[derive(Clone, Default)]
struct Need {
    filters: Vec<Expr>,
    /// The columns that the parent reads. Those that the operator does not make are ignored.
    columns: ColumnSet,
    order: Vec<SortKey>,
    /// Whether the parent will sort if it does not get `order`, rather than do without.
    insists: bool,
    /// About how many rows will be read, if not all.
    limit: Option<f64>,
}

impl Need {
    fn columns(columns: ColumnSet) -> Need {
        Need { columns, ..Need::default() }
    }

    /// Takes out the filters that cannot be passed on, and asks for the columns that they read.
    fn hold_back(&mut self, passes: impl Fn(&Expr) -> bool) -> Vec<Expr> {
        let filters = std::mem::take(&mut self.filters).into_iter();
        let (passed, held): (_, Vec<_>) =
            filters.partition(|filter| !filter.is_volatile() && passes(filter));
        self.filters = passed;
        self.columns = self.columns.and_read_by(&held);
        held
    }

    /// Gives up the order if it needs one of these columns. True if it was kept.
    fn keep_order_without(&mut self, columns: &ColumnSet) -> bool {
        let kept = !self.order.iter().any(|(id, _)| columns.contains(*id));
        if !kept {
            self.order = Vec::new();
            self.limit = None;
        }
        kept
    }
}

impl PlanNode {
    /// Returns an operator over this one that keeps its layout, its order and its size.
    fn wrap(self, op: impl FnOnce(Box<PlanNode>) -> Op) -> PlanNode {
        let layout = self.layout.clone();
        let rows = self.rows;
        let cost = self.cost + self.rows * WRAP_COST;
        let ordered = self.ordered;
        PlanNode::new(op(Box::new(self)), layout, rows, cost, ordered)
    }

    fn leaf(op: Op, layout: &[ColId], rows: f64) -> PlanNode {
        PlanNode::new(op, layout.to_vec(), rows, rows, false)
    }

    /// Returns an operator with no rows, in the place of one that makes these columns.
    fn empty(made: &ColumnSet, need: &Need) -> PlanNode {
        let layout = need.columns.iter().filter(|id| made.contains(*id)).collect();
        PlanNode::new(Op::Values(Vec::new()), layout, 1.0, 0.0, true)
    }

    fn slot(&self, id: ColId) -> usize {
        self.layout.iter().position(|other| *other == id).expect("a column that was asked for")
    }

    fn slots(&self, ids: &[ColId]) -> Vec<usize> {
        ids.iter().map(|id| self.slot(*id)).collect()
    }

    fn slot_orders(&self, keys: &[SortKey]) -> Vec<SlotOrder> {
        keys.iter().map(|(id, order)| (self.slot(*id), *order)).collect()
    }
}

/// Makes the output for a column that is only passed on, and whose type therefore does not matter.
fn passed_on(id: ColId) -> (ColId, Expr) {
    (id, Expr::column(id, ledgerline_value::Type::Unknown))
}

impl<'c> Planner<'c> {
    /// Makes a planner. `next_id` must be above all the ids that the binder gave out.
    pub fn new(env: PlanEnv<'c>, next_id: usize) -> Planner<'c> {
        let (subplans, inlined, ctes, system) = Default::default();
        Planner {
            env,
            estimator: Estimator::new(env, &[]),
            values: &[],
            met_choice: false,
            shuns_statistics: false,
            findings: informed::Findings::default(),
            reserved: None,
            next_id,
            effort: 0,
            nodes: 0,
            depth: 0,
            is_in_recursion: false,
            stores_batches: false,
            written: None,
            repeats_batch: false,
            is_fenced: true,
            runs_again: false,
            fences_calls: false,
            subplans,
            inlined,
            ctes,
            system,
        }
    }

    fn simplified(&self, terms: &[Expr]) -> Vec<Expr> {
        simplified(self.env, terms, self.values)
    }

    fn count_nodes(&mut self, count: usize) -> Result<()> {
        self.nodes += count;
        if self.nodes > MAX_PLANNED_NODES {
            bail!(STATEMENT_TOO_COMPLEX, "the statement's plan is too large");
        }
        Ok(())
    }

    fn fresh_id(&mut self) -> usize {
        self.next_id += 1;
        self.next_id - 1
    }

    /// Returns a node that gives exactly these columns.
    pub(crate) fn plan_branch(&mut self, branch: &Branch) -> Result<PlanNode> {
        let node =
            self.plan(&branch.query, Need::columns(branch.columns.iter().copied().collect()))?;
        self.project(node, branch.columns.iter().copied().map(passed_on).collect())
    }

    fn filter(&mut self, input: PlanNode, terms: &[Expr]) -> Result<PlanNode> {
        let Some(condition) = self.lower_condition(terms, &input.layout)? else { return Ok(input) };
        let rows = self.estimator.after_filters(input.rows, terms);
        Ok(PlanNode { rows, ..self.tested(input, condition) })
    }

    fn tested(&self, input: PlanNode, condition: Expr) -> PlanNode {
        let subqueries = input.rows * self.cost_of_subqueries(&condition);
        let node = input.wrap(|input| Op::Filter(input, condition));
        PlanNode { cost: node.cost + subqueries, ..node }
    }

    /// Returns what an expression's correlated subqueries cost for each row, if that is known.
    fn cost_of_subqueries(&self, expr: &Expr) -> f64 {
        let own = match &expr.kind {
            _ if !expr.waits || !self.estimator.has_statistics() => return 0.0,
            Kind::Subplan(it) if !it.params.is_empty() => RESTART_COST + it.node.cost,
            _ => 0.0,
        };
        own + with_stack(|| expr.args.iter().map(|it| self.cost_of_subqueries(it)).sum::<f64>())
    }

    fn project(&mut self, mut input: PlanNode, outputs: Vec<(ColId, Expr)>) -> Result<PlanNode> {
        let (layout, exprs): (Vec<_>, Vec<_>) = outputs.into_iter().unzip();
        let exprs = self.lower_once(&exprs, &input.layout)?;
        let slot = |expr: &Expr| if let Kind::Slot(at) = expr.kind { Some(at) } else { None };
        let slots: Option<Vec<usize>> = exprs.iter().map(slot).collect();
        if slots.as_ref().is_some_and(|slots| slots.iter().copied().eq(0..input.layout.len())) {
            return Ok(PlanNode { layout, ..input });
        }
        let beneath = match &mut input.op {
            Op::Project(_, beneath) => Some(beneath),
            Op::Values(rows) if rows.len() == 1 => Some(&mut rows[0]),
            _ => None,
        };
        match (beneath, slots) {
            (Some(beneath), _) if beneath.is_empty() && input.rows <= 1.0 => *beneath = exprs,
            (Some(beneath), Some(slots)) if !beneath.iter().any(|e| e.waits || e.is_volatile()) => {
                *beneath = slots.iter().map(|&at| beneath[at].clone()).collect();
            }
            _ => input = input.wrap(|input| Op::Project(input, exprs)),
        }
        Ok(PlanNode { layout, ..input })
    }

    /// Drops the columns that are not needed, and adds others.
    fn reshape(
        &mut self,
        input: PlanNode,
        keep: &ColumnSet,
        add: Vec<(ColId, Expr)>,
    ) -> Result<PlanNode> {
        let kept = input.layout.iter().copied().filter(|id| keep.contains(*id));
        let outputs = kept.map(passed_on).chain(add).collect();
        self.project(input, outputs)
    }

    /// Plans a query, and sorts it unless it comes in order.
    fn plan_sorted(
        &mut self,
        query: &Logical,
        mut need: Need,
        keys: &[SortKey],
    ) -> Result<PlanNode> {
        need.columns.extend(keys.iter().map(|(id, _)| *id));
        let columns = need.columns.clone();
        let need = Need { order: keys.to_vec(), insists: true, ..need };
        let need_again = (keys.len() > 1 && need.limit.is_some()).then(|| need.clone());
        let node = self.plan(query, need)?;
        if node.ordered {
            return Ok(node);
        }
        let other = need_again.map(|need| self.plan_presorted(query, &need, &node)).transpose()?;
        let (node, presorted) = other.flatten().unwrap_or((node, 0));
        let node = self.reshape(node, &columns, Vec::new())?;
        let keys = node.slot_orders(keys);
        let cost = node.cost + node.rows * SORT_COST;
        Ok(PlanNode {
            cost,
            ordered: true,
            ..node.wrap(|input| Op::Sort { input, keys, presorted, bound: None })
        })
    }

    fn plan(&mut self, query: &Logical, need: Need) -> Result<PlanNode> {
        self.effort += 1;
        if self.effort > 10 * MAX_EFFORT {
            return Err(too_deep());
        }
        self.count_nodes(need.filters.iter().map(Expr::size).sum())?;
        let unordered = need.order.is_empty();
        let mut node = with_stack(|| match self.is_fenced && query.has_calls() {
            true => self.plan_calls(query, need),
            false => self.plan_operator(query, need),
        })?;
        node.ordered |= unordered;
        Ok(node)
    }

    fn plan_operator(&mut self, query: &Logical, mut need: Need) -> Result<PlanNode> {
        if self.depth > 0
            && let Some(node) = self.plan_hashed_scan(query, &need)?
        {
            return Ok(node);
        }
        let may_guard = self.is_fenced && !need.filters.is_empty() && query.has_calls();
        let whole_need = may_guard.then(|| need.clone());
        let (node, filters) = match query {
            _ if self.stores_batches && query.is_varying_batch() => {
                let above = need.hold_back(|_| false);
                (self.plan_batch(query, need.columns)?, above)
            }
            Logical::Scan(table) => return self.plan_table(table, &need),
            Logical::Join { .. } => {
                return self.with_fence(false, |it| it.plan_any_join(query, need));
            }
            Logical::Filter { input, terms } => {
                let above = need.hold_back(|_| true);
                let mut rest = self.conditions(terms, &input.made())?;
                let once = gate::take(&mut rest, &[input]);
                let node = match &rest[..] {
                    [only] if only.is_false() => PlanNode::empty(&input.made(), &need),
                    _ => self.plan_filtered(input, rest, need)?,
                };
                (self.gated(node, &once)?, above)
            }
            Logical::Compute { input, exprs } => return self.plan_compute(input, exprs, need),
            Logical::System { relation, columns } => {
                return self.plan_system(relation, columns, need);
            }
            Logical::Values { rows, columns } => {
                let lowered = rows.iter().map(|row| self.lower_once(row, &[]));
                let op = Op::Values(lowered.collect::<Result<_>>()?);
                (PlanNode::leaf(op, columns, rows.len() as f64), need.filters)
            }
            Logical::WorkTable { id, columns } => {
                (PlanNode::leaf(Op::WorkTable(*id), columns, 10.0), need.filters)
            }
            Logical::Cte { cte, columns } => {
                let once = cte.mentions.load(Ordering::Relaxed) <= 1;
                for (name, id) in columns.iter().zip(cte.body.iter().flat_map(|it| &it.columns)) {
                    self.estimator.note_copy(*name, *id);
                }
                match &cte.body {
                    Some(body) if !cte.is_stored() => {
                        // All mentions are planned with the same column ids, so one must not run
                        // inside another, where it would overwrite the values of its look-ups.
                        let is_subquery = |expr: &Expr| matches!(expr.kind, Kind::Subquery(_));
                        let above = need.hold_back(|it| once || it.find(&is_subquery).is_none());
                        let own = if once { need.columns.clone() } else { ColumnSet::default() };
                        (self.plan_renamed(body, columns, &need, own)?, above)
                    }
                    _ => (self.stored(cte, columns)?, need.filters),
                }
            }
            Logical::Expand { input, calls, ordinality } => {
                let made: Vec<_> = calls
                    .iter()
                    .flat_map(|call| &call.columns)
                    .chain(ordinality)
                    .copied()
                    .collect();
                // A function in `FROM` that takes no outer value is called once, however often it is
                // scanned.
                if self.depth > 0
                    && input.is_unit()
                    && calls.iter().all(|it| !it.on_demand && it.call.columns().is_empty())
                    && calls.iter().any(|it| it.call.is_volatile())
                    && let Some(&ColId(id)) = made.first()
                {
                    let node = self.plan_expand(input, calls, made.clone(), Need::default())?;
                    let (rows, name) = (node.rows, "function".to_owned());
                    let query = StoredQuery { id, name, node: Some(node), params: Vec::new() };
                    let query = self.ctes.entry(id).or_insert(Arc::new(query)).clone();
                    return self.filter(PlanNode::leaf(Op::Cte(query), &made, rows), &need.filters);
                }
                let set = made.iter().copied().collect();
                let above = need.hold_back(|filter| !filter.columns().intersects(&set));
                (self.plan_expand(input, calls, made, need)?, above)
            }
            Logical::Aggregate { input, keys, calls, always } => {
                let results = calls.iter().map(|(id, _)| *id).collect();
                let above = need.hold_back(|filter| {
                    always.is_empty() && !filter.columns().intersects(&results)
                });
                (self.plan_aggregate(input, keys, calls, always, need)?, above)
            }
            Logical::Window { input, partition, order, calls } => {
                let varying = query.made().without(&partition.iter().copied().collect());
                let above = need.hold_back(|filter| !filter.columns().intersects(&varying));
                (self.plan_window(input, (partition, order), calls, need, &above)?, above)
            }
            Logical::Sort { input, keys } => {
                let above = need.hold_back(|_| true);
                let ordered = keys.starts_with(&need.order);
                (PlanNode { ordered, ..self.plan_sorted(input, need, keys)? }, above)
            }
            Logical::FirstOfRun { input, keys } => {
                let above = need.hold_back(|_| false);
                need.columns.extend(keys.iter().copied());
                let node = self.plan_runs(input, keys, need)?;
                let slots = node.slots(keys);
                (node.wrap(|input| Op::FirstOfRun(input, slots)), above)
            }
            Logical::Limit { input, count, offset, ties, .. } => {
                let above = need.hold_back(|_| false);
                (self.plan_limit(input, [count, offset], ties, need.columns)?, above)
            }
            Logical::Barrier { input } => {
                self.note_barrier(query)?;
                let computed = row_security::leaky_outputs(input);
                let mut above = need.hold_back(|it| {
                    crate::expr::is_leakproof(it) && !it.columns().intersects(&computed)
                });
                let node = match self.plan_secured_range(query, &need, &mut above)? {
                    Some(node) => node,
                    None => self.plan(input, need)?,
                };
                (
                    PlanNode { hides_rows: node.hides_rows || query.as_table().is_some(), ..node },
                    above,
                )
            }
            Logical::Append { branches, columns } => {
                let above = need.hold_back(|_| true);
                // Merging pays when only the first rows are wanted.
                if need.limit.is_none() {
                    need.order.clear();
                }
                let nodes = branches
                    .iter()
                    .map(|branch| self.plan_renamed(branch, columns, &need, ColumnSet::default()));
                (PlanNode::append(nodes.collect::<Result<_>>()?, &need), above)
            }
            Logical::Recursive { id, branches, distinct, columns } => {
                let first = Box::new(self.plan_branch(&branches[0])?);
                self.depth += 1;
                // Each round has other rows to choose from, though it reads no outer column.
                let stores_batches = std::mem::take(&mut self.stores_batches);
                let was_in_recursion = std::mem::replace(&mut self.is_in_recursion, true);
                let repeated =
                    self.with_runs(self.is_fenced, true, |it| it.plan_branch(&branches[1]));
                let repeated = Box::new(repeated?);
                self.is_in_recursion = was_in_recursion;
                self.stores_batches = stores_batches;
                self.depth -= 1;
                let op = Op::Recursive { id: *id, first, repeated, distinct: *distinct };
                (PlanNode::leaf(op, columns, 100.0), need.filters)
            }
            Logical::Lock { input, targets, sort_keys, .. } => {
                let keys = volatile_sort_keys(query).unwrap_or_default();
                let above = need.hold_back(|filter| !filter.columns().intersects(&keys));
                (self.plan_lock(input, targets, sort_keys, need)?, above)
            }
        };
        if let Some(need) = whole_need.filter(|_| fence::has_guard(query, &filters)) {
            return self.with_fence(false, |planner| planner.plan_operator(query, need));
        }
        self.filter(node, &filters)
    }

    /// PostgreSQL joins or hashes an `EXISTS`, and so picks a batch of rows inside it once. A new
    /// batch for each outer row would let a write go far beyond the batch's limit.
    fn plan_batch(&mut self, query: &Logical, columns: ColumnSet) -> Result<PlanNode> {
        (self.stores_batches, self.shuns_statistics) = (false, true);
        let need = Need::columns(columns);
        let node = self.with_runs(self.is_fenced, false, |planner| planner.plan(query, need))?;
        self.stores_batches = true;
        let (id, name) = (self.fresh_id(), "batch".to_owned());
        let (layout, rows) = (node.layout.clone(), node.rows);
        let query = StoredQuery { id, name, node: Some(node), params: Vec::new() };
        Ok(PlanNode::leaf(Op::Cte(Arc::new(query)), &layout, rows))
    }

    fn stored(&mut self, cte: &Cte, columns: &[ColId]) -> Result<PlanNode> {
        if !self.ctes.contains_key(&cte.id) {
            let runs_again = !cte.params.is_empty();
            let node = self.with_runs(self.is_fenced || !runs_again, runs_again, |planner| {
                cte.body.as_ref().map(|body| planner.plan_branch(body)).transpose()
            })?;
            let id = cte.id;
            let name = cte.name.clone();
            let params = cte.params.clone();
            self.ctes.insert(id, Arc::new(StoredQuery { id, name, node, params }));
        }
        let query = self.ctes[&cte.id].clone();
        let rows = query.node.as_ref().map_or(10.0, |node| node.rows);
        Ok(PlanNode::leaf(Op::Cte(query), columns, rows))
    }

    /// Plans a branch whose columns its parent knows as `names`. Those of `own` that it makes are
    /// passed on too, under their own ids (`late.rs`).
    fn plan_renamed(
        &mut self,
        branch: &Branch,
        names: &[ColId],
        need: &Need,
        own: ColumnSet,
    ) -> Result<PlanNode> {
        let inner =
            |id: ColId| names.iter().position(|name| *name == id).map(|at| branch.columns[at]);
        let rename = |expr: &Expr| {
            let Ok(renamed) = expr.rewrite::<std::convert::Infallible>(&mut |node| {
                Ok(node.as_column().and_then(inner).map(|id| node.stored_in(id)))
            });
            renamed
        };
        let wanted =
            names.iter().zip(&branch.columns).filter(|(name, _)| need.columns.contains(**name));
        let mut outputs: Vec<_> = wanted.map(|(name, id)| (*name, passed_on(*id).1)).collect();
        let need = Need {
            filters: need.filters.iter().map(rename).collect(),
            columns: own.and_read_by(outputs.iter().map(|(_, expr)| expr)),
            order: need.order.iter().map(|&(id, order)| (inner(id).unwrap_or(id), order)).collect(),
            ..need.clone()
        };
        let node = self.plan(&branch.query, need)?;
        outputs.extend(node.layout.iter().copied().filter(|id| own.contains(*id)).map(passed_on));
        self.project(node, outputs)
    }

    fn plan_compute(
        &mut self,
        input: &Logical,
        exprs: &[(ColId, Expr)],
        mut need: Need,
    ) -> Result<PlanNode> {
        let made: ColumnSet = exprs.iter().map(|(id, _)| *id).collect();
        let costly = exprs.iter().filter(|(_, expr)| {
            expr.waits || expr.is_volatile() || expr.size() >= MAX_COPIED_NODES
        });
        let costly: ColumnSet = costly.map(|(id, _)| *id).collect();
        // A stable call is worth copying if it keeps a lock off rows that are not returned. PostgreSQL
        // copies it too, unless the filter has a subquery, which it may join instead.
        let sort_keys = volatile_sort_keys(input);
        let locks = sort_keys.is_some();
        let kept = exprs.iter().filter(|(_, it)| varies(it) || it.size() >= MAX_COPIED_NODES);
        let kept: ColumnSet = kept.map(|(id, _)| *id).collect();
        // A filter on a volatile sort key stays above the lock, and takes no row from another call.
        let has_effects = exprs.iter().any(|(_, it)| it.waits && it.is_volatile());
        let keys = sort_keys.filter(|_| has_effects).unwrap_or_default();
        // No filter takes a row from the calls whose own `LIMIT` has picked it.
        let is_limited = owes_calls(input);
        let passes = |filter: &Expr| {
            let copies = match filter.size() {
                MAX_COPIED_NODES.. => &made,
                _ if is_limited => return false,
                _ if locks && filter.find(&is_subquery).is_none() => &kept,
                _ => &costly,
            };
            !filter.columns().intersects(copies) && !filter.columns().intersects(&keys)
        };
        let above = self.hold_back_in_order(&mut need, passes);
        let value_of =
            |id| exprs.iter().find(|(made, _)| *made == id).map(|(_, expr)| expr.clone());
        need.filters = need.filters.iter().map(|filter| filter.substitute(&value_of)).collect();
        let ordered = need.keep_order_without(&made);

        let keep = need.columns.clone();
        let used = exprs.iter().filter(|(id, expr)| keep.contains(*id) || expr.must_run());
        let used: Vec<_> = used.map(|(id, it)| (*id, late::within_branches(it, input))).collect();
        need.columns = keep.and_read_by(used.iter().map(|(_, expr)| expr));
        let mut node = self.plan(input, need)?;
        node.ordered &= ordered;
        if !used.is_empty() {
            node = self.reshape(node, &keep, used)?;
        }
        self.filter(node, &above)
    }

    fn plan_expand(
        &mut self,
        input: &Logical,
        calls: &[SetCall],
        made: Vec<ColId>,
        mut need: Need,
    ) -> Result<PlanNode> {
        let ordered = need.keep_order_without(&made.iter().copied().collect());
        need.columns = need.columns.and_read_by(calls.iter().map(|call| &call.call));
        let input = self.plan(input, need)?;
        let ordinality = made.len() > calls.iter().map(|call| call.columns.len()).sum();
        let mut calls = calls.to_vec();
        for call in &mut calls {
            call.call = self.lower_once(std::slice::from_ref(&call.call), &input.layout)?.remove(0);
        }
        let mut node = input.wrap(|input| Op::Expand { input, calls, ordinality });
        node.layout.extend(made);
        node.rows *= 100.0;
        Ok(PlanNode { cost: node.cost + node.rows, ordered: node.ordered && ordered, ..node })
    }

    /// Returns how many rows a `LIMIT`, an `OFFSET` or the like is taken to stand for.
    fn guessed_count(&self, expr: &Expr) -> f64 {
        const UNKNOWN_ROWS: f64 = 20.0;
        self.estimator.note_guess(expr);
        crate::expr::lower_over_table(self.env, &expr.with_values(self.values))
            .as_constant()
            .and_then(Value::as_int)
            .map_or(UNKNOWN_ROWS, |rows| rows.max(1) as f64)
    }

    fn plan_limit(
        &mut self,
        input: &Logical,
        [count, offset]: [&Option<Expr>; 2],
        ties: &[ColId],
        mut columns: ColumnSet,
    ) -> Result<PlanNode> {
        let mut bounds = || -> Result<Box<Bounds>> {
            let mut lower =
                |expr: &Option<Expr>| self.lower_once(expr.as_slice(), &[]).map(|mut it| it.pop());
            Ok(Box::new(Bounds { count: lower(count)?, offset: lower(offset)? }))
        };
        let (bounds, for_sort) = (bounds()?, bounds()?);
        let guess = |expr: &Expr| self.guessed_count(expr);
        let limit = bounds
            .count
            .as_ref()
            .map(|count| guess(count) + bounds.offset.as_ref().map_or(0.0, guess));
        columns.extend(ties.iter().copied());
        let mut node = self.plan(input, Need { limit, ..Need::columns(columns) })?;
        if let Op::Sort { bound, .. } = &mut node.op
            && ties.is_empty()
            && !count.iter().chain(offset).any(Expr::is_volatile)
        {
            *bound = Some(for_sort);
        }
        let ties = node.slots(ties);
        let rows = node.rows.min(limit.unwrap_or(f64::MAX).max(2.0));
        let cost = self.estimator.has_statistics().then(|| node.cost_of_first(rows));
        let node = node.wrap(|input| Op::Limit { input, bounds, ties });
        Ok(PlanNode { rows, cost: cost.unwrap_or(node.cost), ordered: false, ..node })
    }

    fn plan_lock(
        &mut self,
        input: &Logical,
        targets: &[LockTarget],
        sort_keys: &[(ColId, Expr)],
        mut need: Need,
    ) -> Result<PlanNode> {
        let mut changing = targets.iter().flat_map(|it| &it.table.columns).copied().collect();
        let mut recheck = self.rechecks(input, &mut changing);
        recheck.extend(recheck::tests(&need.filters, &changing));
        recheck::test_early(&mut recheck);
        // PostgreSQL makes a key's calls again even if no output shows it.
        let with_effects = sort_keys.iter().filter(|(_, key)| key.waits && key.is_volatile());
        need.columns.extend(with_effects.map(|(id, _)| *id));
        let read_keys = sort_keys.iter().filter(|(id, _)| need.columns.contains(*id));
        let notices_any_write = read_keys.clone().next().is_some();
        recheck.extend(read_keys.map(|(id, key)| Recheck::Compute(*id, key.clone())));
        recheck::keep_needed(&mut recheck, &mut need.columns);
        need.columns.extend(targets.iter().map(|target| target.table.key));
        let (node, [rows, cost]) = self.plan_rows_to_lock(input, need)?;
        let locks = targets.iter().map(|LockTarget { table, mode, when_busy }| {
            let slot = |id: &ColId| node.layout.iter().position(|other| other == id);
            let columns = table.columns.iter().enumerate();
            let (mut tables, mut unique_columns) = (Vec::new(), Vec::new());
            let leaves = table.partitions.as_ref().map(|it| &it.leaves[..]);
            for stored in leaves.unwrap_or(std::slice::from_ref(&table.relation)) {
                let ids = ColumnMap::new(stored, &table.relation);
                tables.push((
                    stored.name.clone(),
                    Layout::of(stored)?.renumbered(&ids, table.columns.len()),
                ));
                if let (RowLock::KeyShare, Some(stored)) = (mode, stored.table()) {
                    let keys = stored.indexes.iter().filter_map(|index| index.candidate_key());
                    unique_columns.extend(keys.flatten().map(|id| ids.get(id)));
                }
            }
            unique_columns.sort_unstable();
            unique_columns.dedup();
            Ok(RowLocks {
                unique_columns,
                notices_any_write,
                tables,
                is_partitioned: leaves.is_some(),
                mode: *mode,
                when_busy: *when_busy,
                key: node.slot(table.key),
                columns: columns.filter_map(|(column, id)| Some((column, slot(id)?))).collect(),
            })
        });
        let targets = locks.collect::<Result<_>>()?;
        let recheck = self.lower_rechecks(&recheck, &node)?;
        let follows_calls = input.has_calls();
        let node = node.wrap(|input| Op::Lock { input, targets, recheck, follows_calls });
        Ok(PlanNode { rows, cost: cost + rows * WRAP_COST, ..node })
    }
}

/// Whether a `LIMIT` picked these rows for its own query's calls.
fn owes_calls(query: &Logical) -> bool {
    match query {
        Logical::Limit { owes_calls, .. } => *owes_calls,
        Logical::Compute { input, exprs } => {
            exprs.iter().all(|(_, it)| it.as_column().is_some()) && owes_calls(input)
        }
        _ => false,
    }
}

/// `None` unless the query locks rows. A key that is selected twice counts with its copy.
fn volatile_sort_keys(query: &Logical) -> Option<ColumnSet> {
    match query {
        Logical::Lock { sort_keys, .. } => {
            Some(sort_keys.iter().filter(|(_, key)| varies(key)).map(|(id, _)| *id).collect())
        }
        Logical::Compute { input, exprs } if matches!(**input, Logical::Lock { .. }) => {
            let mut keys = volatile_sort_keys(input)?;
            for (id, copy) in exprs {
                if keys.contains(copy.as_column()?) {
                    keys.insert(*id);
                }
            }
            Some(keys)
        }
        _ => None,
    }
}
