//! Where a function may write.
//!
//! A function that writes runs once for each row that passes all the conditions that do not depend on
//! it. A call for which the plan proves that is *fenced*. Any other is still made, since most volatile
//! functions only read, but it fails at its first write.
//!
//! Only [`Planner::lower_once`] fences a call. Operators use it for what they compute exactly once for
//! each input row, and it does nothing unless [`Planner::is_fenced`] still holds. The ordinary planning
//! of joins gives that up, and so does any operator that keeps a guard above a call. Joins and filters
//! that have calls are planned here instead, in the order that `call_order/` finds.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use ledgerline_value::{Result, Type};

use super::call_order::{Action, Item, Step, Work};
use super::{Call, Callee, Need, Op, PlanNode, Planner, owes_calls};
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::{Branch, Cte, JoinKind, Logical, WhenBusy};

/// Whether these are the outputs of a query whose own `LIMIT` has picked their rows. No condition is
/// moved beneath them.
pub fn is_limited(query: &Logical) -> bool {
    matches!(query, Logical::Compute { input, .. } if owes_calls(input))
}

/// Whether one of the conditions, which are tested on the rows of `query`, does not depend on one of
/// its calls.
pub(super) fn has_guard(query: &Logical, terms: &[Expr]) -> bool {
    let results = query.call_results();
    terms.iter().any(|term| results.iter().any(|it| !it.intersects(&term.columns())))
}

impl Planner<'_> {
    /// For expressions that are computed exactly once for each row of their operator's input.
    pub(super) fn lower_once(&mut self, exprs: &[Expr], layout: &[ColId]) -> Result<Vec<Expr>> {
        self.fences_calls = self.is_fenced;
        let lowered = self.lower_all(exprs, layout);
        self.fences_calls = false;
        lowered
    }

    /// For a condition that is tested once for each row, apart from any query. Only its last term can
    /// be sure that all the others have passed.
    pub(super) fn lower_condition_once(
        &mut self,
        condition: Option<Expr>,
        layout: &[ColId],
    ) -> Result<Option<Expr>> {
        let mut terms = condition.map_or(Vec::new(), Expr::into_conjuncts);
        let last = terms.iter().rposition(Expr::has_calls).map(|at| terms.remove(at));
        let mut terms = Vec::from_iter(self.lower_condition(&terms, layout)?);
        terms.extend(self.lower_once(last.as_slice(), layout)?);
        Ok(Expr::all_of(terms))
    }

    pub(super) fn with_fence<T>(
        &mut self,
        is_fenced: bool,
        plan: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.with_runs(is_fenced, self.runs_again, plan)
    }

    /// Plans something with these values of [`Planner::is_fenced`] and [`Planner::runs_again`].
    pub(super) fn with_runs<T>(
        &mut self,
        is_fenced: bool,
        runs_again: bool,
        plan: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = (self.is_fenced, self.runs_again, self.fences_calls);
        (self.is_fenced, self.runs_again, self.fences_calls) = (is_fenced, runs_again, false);
        let planned = plan(self);
        (self.is_fenced, self.runs_again, self.fences_calls) = outer;
        planned
    }

    /// Whether it would make its calls again for each outer row, though it reads nothing of that row.
    pub(super) fn runs_again_unchanged(&self, query: &Logical) -> bool {
        self.runs_again && query.free().is_empty() && !query.reads_work_table()
    }

    /// Plans a query that has calls, which are fenced as far as the operators above it go.
    pub(super) fn plan_calls(&mut self, query: &Logical, need: Need) -> Result<PlanNode> {
        let is_provable = match query {
            _ if self.stores_batches && query.is_varying_batch() => true,
            // A function in `FROM` that takes no outer value is stored too.
            Logical::Expand { input, calls, .. } if input.is_unit() && !calls[0].on_demand => true,
            _ if self.runs_again_unchanged(query) => false,
            Logical::Join { kind: JoinKind::Full, .. } => false,
            Logical::Filter { .. } | Logical::Join { .. } => {
                return self.plan_in_order(query, need);
            }
            Logical::Compute { .. } if !need.filters.is_empty() && !is_limited(query) => {
                return self.plan_in_order(query, need);
            }
            Logical::Lock { targets, .. } => {
                targets.iter().all(|it| it.when_busy != WhenBusy::Skip)
            }
            _ => true,
        };
        self.with_fence(is_provable, |planner| planner.plan_operator(query, need))
    }

    fn plan_in_order(&mut self, query: &Logical, need: Need) -> Result<PlanNode> {
        let Some(mut actions) = self.order_calls(query, &need.filters) else {
            return self.with_fence(false, |planner| planner.plan_operator(query, need));
        };
        let mut needed = needed_after(&mut actions, &need.columns);
        // The first item needs no join, whether or not it has calls.
        let (mut gate, mut required) = (Vec::new(), Vec::new());
        let mut actions = actions.into_iter().peekable();
        let Some(Action::Start(mut first)) = actions.next() else { unreachable!("it starts so") };
        let (mut columns, mut filters, mut is_fenced) = (needed.pop(), Vec::new(), false);
        while let Some(Action::Require(rows)) =
            actions.next_if(|it| matches!(it, Action::Require(_)))
        {
            required.push(rows);
            columns = needed.pop();
        }
        let terms = match &first {
            Logical::Filter { input, terms } if input.is_unit() => Some(&terms[..]),
            other => other.is_unit().then_some(&[][..]),
        };
        if let Some(terms) = terms
            && let Some(Action::Step(step)) = actions.next_if(is_inner_item)
            && let Work::Rows { item, inside } = step.work
        {
            (gate, filters, is_fenced) =
                (terms.to_vec(), [inside, item.on].concat(), step.is_fenced);
            (first, columns) = (item.query, needed.pop());
        }

        let mut made = first.made();
        let leads = need.order.iter().all(|(id, _)| made.contains(*id));
        let columns = columns.unwrap_or_default();
        let start = if leads { Need { columns, ..need.clone() } } else { Need::columns(columns) };
        let mut node =
            self.with_fence(is_fenced, |it| it.plan(&first, Need { filters, ..start }))?;
        node.ordered &= leads && !need.order.is_empty();
        for action in actions {
            let columns = needed.pop().unwrap_or_default();
            let keeps_order = need.insists && node.ordered;
            node = match action {
                Action::Start(_) => unreachable!("only the first action starts"),
                Action::Require(rows) => self.only_if_any(rows, node)?,
                Action::Filter(terms) => self.filter(node, &terms)?,
                Action::Join(item) => self.with_fence(false, |planner| {
                    planner.join_item(node, &made, &item, keeps_order, &columns)
                })?,
                Action::Step(step) => self.with_fence(step.is_fenced, |planner| {
                    planner.plan_step(node, &made, step, keeps_order, &columns)
                })?,
            };
            made.extend(node.layout.iter().copied());
        }
        for rows in required {
            node = self.only_if_any(rows, node)?;
        }
        self.gated(node, &gate)
    }

    fn only_if_any(&mut self, rows: Logical, node: PlanNode) -> Result<PlanNode> {
        let (input, count) = (Box::new(rows), Some(Expr::constant(1, Type::Int8)));
        let query =
            Logical::Limit { input, count, offset: None, ties: Vec::new(), owes_calls: false };
        Ok(self.plan_branch(&Branch { query, columns: Vec::new() })?.gating(node))
    }

    /// `made` are the columns of `input`, and `columns` those that are wanted of the result.
    fn plan_step(
        &mut self,
        input: PlanNode,
        made: &ColumnSet,
        Step { work, keys, is_lasting, .. }: Step,
        keeps_order: bool,
        columns: &ColumnSet,
    ) -> Result<PlanNode> {
        let (callee, read, added, rows) = match work {
            Work::Value(id, value) if !value.is_volatile() && !value.has_calls() => {
                return self.reshape(input, columns, vec![(id, value)]);
            }
            Work::Value(id, value) => {
                let read = value.columns();
                let value = self.lower_once(&[value], &input.layout)?.remove(0);
                (Callee::Value(value), read, vec![id], 1.0)
            }
            Work::Rows { mut item, inside } => {
                let (own, read) = (item.query.made(), item.query.free().and_read_by(&inside));
                let (on, guards): (Vec<_>, Vec<_>) =
                    item.on.iter().cloned().partition(|term| term.columns().intersects(&own));
                let runs_once = !self.runs_again || self.runs_again_unchanged(&item.query);
                if !read.intersects(made) && (!self.is_fenced || runs_once && guards.is_empty()) {
                    item.query = item.query.filter(inside);
                    if self.is_fenced && !self.runs_again {
                        self.store(&mut item, &columns.and_read_by(&on));
                    }
                    return self.join_item(input, made, &item, keeps_order, columns);
                }
                let need = Need { filters: inside, ..Need::columns(columns.and_read_by(&on)) };
                let node = self.plan_lateral(&item.query, need, read.intersects(made))?;
                let params = input.layout.iter().copied().enumerate();
                let params = params.filter(|(_, id)| read.contains(*id)).collect();
                let guard = self.lower_condition(&guards, &input.layout)?;
                let on = self.lower_condition(&on, &[&input.layout[..], &node.layout].concat())?;
                let (added, rows, is_left) =
                    (node.layout.clone(), node.rows, item.kind == JoinKind::Left);
                let rows = if item.query.is_one_row() { 1.0 } else { rows.max(1.0) };
                (Callee::Rows { node, params, guard, on, is_left }, read, added, rows)
            }
        };
        // The arguments count too, so that no row gets the result for another's values.
        let arguments = (0..input.layout.len()).filter(|&at| read.contains(input.layout[at]));
        let keys = keys.map(|keys| input.slots(&keys).into_iter().chain(arguments).collect());
        let lasting = is_lasting.then(|| self.fresh_id());
        let call = |input: Box<PlanNode>| Box::new(Call { input: *input, callee, keys, lasting });
        let mut node = input.wrap(|input| Op::Call(call(input)));
        node.layout.extend(added);
        Ok(PlanNode { rows: node.rows * rows, cost: node.cost + node.rows * rows, ..node })
    }

    fn plan_lateral(&mut self, query: &Logical, need: Need, reads_row: bool) -> Result<PlanNode> {
        let stores_batches = self.stores_batches;
        self.repeats_batch |= stores_batches;
        self.stores_batches |= self.written.is_some() && query.claims_rows();
        self.depth += 1;
        let runs_again = self.runs_again || reads_row;
        let node = self.with_runs(self.is_fenced, runs_again, |it| it.plan(query, need));
        self.depth -= 1;
        self.stores_batches = stores_batches;
        node
    }

    /// Makes a `WITH` query of an item, so that it runs once however it is joined.
    fn store(&mut self, item: &mut Item, wanted: &ColumnSet) {
        let columns: Vec<_> = item.query.made().iter().filter(|id| wanted.contains(*id)).collect();
        let query = std::mem::replace(&mut item.query, Logical::unit());
        let cte = Cte {
            id: self.fresh_id(),
            name: "calls".to_owned(),
            depth: query.depth(),
            params: query.free().iter().collect(),
            body: Some(Branch { query, columns: columns.clone() }),
            materialized: Some(true),
            mentions: AtomicUsize::new(1),
        };
        item.query = Logical::Cte { cte: Arc::new(cte), columns };
    }
}

fn is_inner_item(action: &Action) -> bool {
    matches!(action, Action::Step(Step { work: Work::Rows { item, .. }, .. })
        if item.kind == JoinKind::Inner)
}

/// The columns that must come out of each action, the last first. Drops the outputs that nobody reads.
fn needed_after(actions: &mut Vec<Action>, wanted: &ColumnSet) -> Vec<ColumnSet> {
    let (mut needed, mut all) = (wanted.clone(), Vec::new());
    actions.reverse();
    actions.retain(|action| {
        let read = match action {
            Action::Start(_) | Action::Require(_) => ColumnSet::default(),
            Action::Filter(terms) => ColumnSet::read_by(terms),
            Action::Join(item) => item.query.free().and_read_by(&item.on),
            Action::Step(Step { work, keys, .. }) => {
                let keys: ColumnSet = keys.iter().flatten().copied().collect();
                match work {
                    Work::Value(id, value) if !needed.contains(*id) && !value.must_run() => {
                        return false;
                    }
                    Work::Value(_, value) => keys.and_read_by([value]),
                    Work::Rows { item, inside } => {
                        keys.union(&item.query.free()).and_read_by(item.on.iter().chain(inside))
                    }
                }
            }
        };
        all.push(needed.clone());
        needed = needed.union(&read);
        true
    });
    actions.reverse();
    all
}
