//! The plans that a group can run: those that reach every row by a whole key.
//!
//! Each part of a plan that is accepted is taken apart in full, so a new field does not compile until it is judged here.

use std::sync::Arc;

use ledgerline_catalog::{Function, Language};
use ledgerline_planner::Body;
use ledgerline_planner::Command;
use ledgerline_planner::expr::{Expr, Kind};
use ledgerline_planner::logical::{Assignments, ConflictUpdate, JoinKind, SetCall};
use ledgerline_planner::plan::{
    Aggregate, Bounds, Change, Found, Insert, Join, KeyRange, KeyTerm, Lookup, Op, PartitionScans,
    PlanNode, Scan, Victims, WriteAction, WritePlan,
};
use ledgerline_planner::write_rules::{IndexRule, Target, TriggerRule};
use ledgerline_value::{Category, Result, Volatility};

use super::expressions::add_params;
use super::{Compiler, Rights, address_of, obstacle, require};
use crate::statement::Plan;

/// Bounds the time that compiling takes, and the locks that a group takes.
const MAX_TABLES: usize = 256;
/// These give their items one by one, so a set that is too long is cut short.
const SETS: [&str; 5] = [
    "unnest",
    "generate_series",
    "generate_subscripts",
    "jsonb_array_elements",
    "jsonb_array_elements_text",
];
const AGGREGATES: [&str; 8] = ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every"];
const NOT_BY_KEY: &str = "a read that does not give a whole primary or unique key";

/// A plan that has been checked.
pub(in crate::group) struct Sql {
    pub plan: Arc<Plan>,
    /// Set if its updates use a row's old value for nothing but the new one. It lists the parameters that
    /// they read, which are all that must be kept to make one again.
    pub amendment_params: Option<Vec<usize>>,
}

impl Compiler {
    pub(super) fn statement(&mut self, plan: &Arc<Plan>, rights: Rights) -> Result<Sql> {
        plan.admit_to_groups()?;
        let locks = plan.locks();
        require(locks.len() <= MAX_TABLES, "a statement on so many tables")?;
        require(rights.reads || locks.is_empty(), "a query in a function that is called here")?;
        require(rights.writes || plan.modifies.is_none(), "a write or a lock in this place")?;
        let mut amendment_params = None;
        match plan.body() {
            Body::Query(node) => match lone_values(node) {
                Some(exprs) => self.values(&exprs, rights)?,
                None if self.lone_set(node, rights)? => {}
                None => self.node(node, rights.only_reads())?,
            },
            Body::Write(write) => {
                self.write(write, rights)?;
                amendment_params = params_to_amend(write);
            }
        }
        self.needs.modifies |= plan.modifies.is_some();
        Ok(Sql { plan: plan.clone(), amendment_params })
    }

    /// Checks a query that is just one call of a user's set-returning function. Returns false for any other.
    fn lone_set(&mut self, node: &PlanNode, rights: Rights) -> Result<bool> {
        let (below, outputs) = match &node.op {
            Op::Project(input, outputs) => (&**input, &outputs[..]),
            _ => (node, &[][..]),
        };
        let Op::Expand { input, calls, ordinality: false } = &below.op else { return Ok(false) };
        let (Some((SetCall { call, .. }, function)), Some(inputs)) =
            (routine_set(calls), lone_values(input))
        else {
            return Ok(false);
        };
        inputs.into_iter().chain(outputs).try_for_each(|expr| self.plain_expr(expr))?;
        call.args.iter().try_for_each(|arg| self.expr(arg, rights.without_writes()))?;
        let body = self.routine(
            function,
            None,
            if call.is_fenced { rights } else { rights.without_writes() },
        )?;
        self.callees.routines.push((address_of(call), body));
        Ok(true)
    }

    /// A group computes all of a query's rows at once, so `rights` must allow no effects.
    pub(super) fn node(&mut self, node: &PlanNode, rights: Rights) -> Result<()> {
        if needs_operators(node) {
            return self.tableless(node);
        }
        let mut all = |exprs: &[Expr]| exprs.iter().try_for_each(|expr| self.expr(expr, rights));
        match &node.op {
            Op::Values(rows) => rows.iter().try_for_each(|row| all(row))?,
            Op::Project(_, exprs) => all(exprs)?,
            Op::Filter(_, condition) => self.expr(condition, rights)?,
            Op::Scan(scan) => self.scan(scan)?,
            Op::Limit { bounds, ties, input: _ } => {
                let Bounds { count, offset } = &**bounds;
                require(ties.is_empty() && offset.is_none(), "OFFSET or WITH TIES")?;
                count.iter().try_for_each(|count| self.plain_expr(count))?
            }
            // A group runs a call again if its row has changed, and so never rechecks one.
            Op::Lock { follows_calls, input: _, targets: _, recheck: _ } => {
                require(!self.is_ahead_of_writes, "a lock in the query of a write")?;
                require(!follows_calls, "a lock that follows a function's writes")?
            }
            Op::Join(join) => {
                // The plan for many rows gives the same ones.
                let Join { kind, left, lookup, right_width: _, bulk: _ } = &**join;
                let lookup = match kind {
                    JoinKind::Inner | JoinKind::Left | JoinKind::Semi | JoinKind::Anti => lookup,
                    JoinKind::Full => &None,
                };
                let Some(Lookup { right, params: _ }) = lookup else {
                    return Err(obstacle("a join that is not by a key"));
                };
                self.node(left, rights)?;
                return self.node(right, rights);
            }
            Op::HashedScan(_)
            | Op::System(_)
            | Op::Cte(_)
            | Op::WorkTable(_)
            | Op::Expand { .. }
            | Op::Call(_)
            | Op::Aggregate(_)
            | Op::Window(_)
            | Op::Sort { .. }
            | Op::FirstOfRun(..)
            | Op::Append(_)
            | Op::Merge { .. }
            | Op::Recursive { .. } => return Err(obstacle("this kind of query")),
        }
        node.inputs().into_iter().try_for_each(|input| self.node(input, rights))
    }

    /// Checks a part of a query that the ordinary operators run, as they can without waiting if it has no table.
    fn tableless(&mut self, node: &PlanNode) -> Result<()> {
        let mut all = |exprs: &[Expr]| exprs.iter().try_for_each(|expr| self.plain_expr(expr));
        match &node.op {
            Op::Values(rows) => rows.iter().try_for_each(|row| all(row))?,
            Op::Project(_, exprs) => all(exprs)?,
            Op::Filter(_, condition) => self.plain_expr(condition)?,
            Op::Sort { bound: None, input: _, keys: _, presorted: _ } => {}
            Op::Expand { calls, input: _, ordinality: _ } => {
                for SetCall { call, columns: _, fields: _, on_demand: _ } in calls {
                    let is_known = matches!(call.kind, Kind::Call(it) if SETS.contains(&it.name));
                    require(is_known, "this function in FROM, or one that returns a set")?;
                    all(&call.args)?;
                }
            }
            Op::Aggregate(aggregate) => {
                let Aggregate { calls, input: _, keys: _, always: _, strategy: _ } = &**aggregate;
                let mut functions = calls.iter().map(|call| &call.function);
                let is_known =
                    functions.all(|it| it.user().is_none() && AGGREGATES.contains(&it.name()));
                require(is_known, "this aggregate")?
            }
            _ => return Err(obstacle("a sort or an aggregate of a table's rows")),
        }
        node.inputs().into_iter().try_for_each(|input| self.tableless(input))
    }

    fn scan(&mut self, scan: &Scan) -> Result<()> {
        let Scan {
            range,
            may_have_leftovers,
            invariants,
            filter,
            partitions,
            // The machine follows these.
            table: _,
            index: _,
            tree: _,
            direction: _,
            decoder: _,
        } = scan;
        if let Some(PartitionScans { pruning, scans, order: _ }) = partitions.as_deref() {
            pruning.operands.iter().try_for_each(|it| self.plain_expr(it))?;
            return scans.iter().flatten().try_for_each(|leaf| self.scan(leaf));
        }
        require(!may_have_leftovers, NOT_BY_KEY)?;
        self.key(range)?;
        let invariants = invariants.iter().map(|(_, expr)| expr);
        invariants.chain(filter.as_deref()).try_for_each(|expr| self.plain_expr(expr))
    }

    fn key(&mut self, range: &KeyRange) -> Result<()> {
        let KeyRange { equal, exact, low, high, gin, orders: _ } = range;
        require(*exact && low.is_none() && high.is_none() && gin.is_empty(), NOT_BY_KEY)?;
        let lists = equal.iter().filter(|term| matches!(term, KeyTerm::Any(_)));
        require(lists.count() <= 1, "a key with several lists")?;
        equal.iter().try_for_each(|term| {
            let (KeyTerm::Value(expr) | KeyTerm::Any(expr)) = term else {
                return Err(obstacle("a key that is not given by = or IN"));
            };
            self.plain_expr(expr)
        })
    }

    fn write(&mut self, write: &WritePlan, rights: Rights) -> Result<()> {
        let WritePlan { target, action, returning, returns_xmax, view_checks, effects: _ } = write;
        require(!returns_xmax, "RETURNING xmax")?;
        require(view_checks.is_empty(), "a view's check option")?;
        self.target(target, rights)?;
        // What is computed for the only row comes before any write, and so may read tables.
        let for_row = if write.is_single() { rights.without_writes() } else { rights.only_draws() };
        let mut exprs: Vec<&Expr> = Vec::new();
        match action {
            WriteAction::Insert(insert) => {
                let Insert {
                    source,
                    rows,
                    update,
                    // The machine follows these.
                    order: _,
                    arbiters: _,
                    leaf_arbiters: _,
                    // This only saves time.
                    is_plain_load: _,
                } = &**insert;
                source.iter().try_for_each(|source| self.source(source, rights))?;
                exprs.extend(rows.iter().flatten());
                if let Some(ConflictUpdate { target, assignments, condition, excluded: _ }) = update
                {
                    self.target(target, rights)?;
                    exprs.extend(values_of(assignments).chain(condition));
                }
            }
            WriteAction::Change(change) => {
                let Change {
                    victims,
                    recheck,
                    assignments,
                    // These only spare waits for other transactions, and a call that meets one leaves.
                    increments: _,
                    leaf_increments: _,
                    is_alone: _,
                } = &**change;
                exprs.extend(assignments.iter().flat_map(values_of));
                match victims {
                    Victims::One(key) => {
                        self.key(key)?;
                        exprs.extend(recheck);
                    }
                    // Nothing in a source may write, whatever `follows_calls` fears.
                    Victims::Found(Found { source, tested: _, follows_calls: _ }) => {
                        self.source(source, rights)?
                    }
                }
            }
            WriteAction::Merge(_) => return Err(obstacle("MERGE")),
        }
        exprs.into_iter().try_for_each(|expr| self.expr(expr, for_row))?;
        returning.iter().flatten().try_for_each(|expr| self.expr(expr, Rights::NONE))
    }

    /// Checks the query that gives a write its rows.
    fn source(&mut self, source: &PlanNode, rights: Rights) -> Result<()> {
        self.ahead_of_writes(|compiler| compiler.node(source, rights.only_reads()))
    }

    fn target(&mut self, target: &Target, rights: Rights) -> Result<()> {
        let Target {
            stores_rows,
            generated,
            checks,
            policies,
            indexes,
            children,
            before_row,
            after_row,
            has_statement_triggers,
            per_statement,
            refusal,
            routes,
            moves,
            event,
            // The machine follows these, or leaves at the row that they concern.
            not_null: _,
            parents: _,
            capture: _,
            moves_rows: _,
            assigns_key: _,
            lock: _,
            relation: _,
            layout: _,
            leaf: _,
            // These concern subscriptions and the actions of foreign keys.
            runs_as: _,
            acts_as: _,
        } = target;
        require(*stores_rows, "a write through a rule or an INSTEAD OF trigger")?;
        require(policies.is_none(), "row security")?;
        require(!has_statement_triggers && per_statement.is_empty(), "a statement's trigger")?;
        require(moves.is_none(), "an update of a partition key")?;
        let orphans = *event == Command::Delete && !children.is_empty();
        require(!orphans, "a delete from a table that a foreign key refers to")?;
        if let Some(refusal) = refusal {
            return Err(refusal.clone());
        }
        let conditions = checks.iter().map(|(_, condition)| condition);
        values_of(generated).chain(conditions).try_for_each(|expr| self.plain_expr(expr))?;
        indexes.iter().try_for_each(|index| self.index(index))?;
        before_row.iter().try_for_each(|rule| self.trigger(rule, rights.without_writes()))?;
        after_row.iter().try_for_each(|rule| self.trigger(rule, rights))?;
        if let Some(routes) = routes {
            let mut keys = routes.partitions.levels.iter().flat_map(|level| &level.key);
            keys.try_for_each(|part| self.plain_expr(part))?;
            routes.leaves.iter().try_for_each(|leaf| self.target(leaf, rights))?;
        }
        Ok(())
    }

    fn index(&mut self, index: &IndexRule) -> Result<()> {
        let IndexRule {
            gin_keys,
            complete,
            takes_entries,
            may_drift,
            predicate_may_drift,
            may_have_leftovers,
            keys,
            predicate,
            // The machine follows these.
            tree: _,
            unique: _,
            nulls_not_distinct: _,
            is_candidate_key: _,
            // These concern errors.
            name: _,
            follows_primary_key: _,
        } = index;
        require(gin_keys.is_empty(), "a write to a GIN index")?;
        require(*complete && *takes_entries, "a write to an index that is being built")?;
        let drifts = *may_drift || *predicate_may_drift || *may_have_leftovers;
        require(!drifts, "a write to an index on a user's function or a cast to a domain")?;
        keys.iter().map(|(key, _)| key).chain(predicate).try_for_each(|expr| self.plain_expr(expr))
    }

    fn trigger(&mut self, rule: &Arc<TriggerRule>, rights: Rights) -> Result<()> {
        let TriggerRule { trigger, relation, condition, row_type: _, event: _, columns: _ } =
            &**rule;
        let is_deferrable = trigger.constraint.is_some_and(|it| it.deferrable);
        require(!is_deferrable, "a deferrable trigger")?;
        condition.iter().try_for_each(|condition| self.plain_expr(condition))?;
        let function = self.cx.catalog.function(trigger.function).cloned();
        let function = function.ok_or_else(|| obstacle("a built-in trigger"))?;
        // Any other function would read with the snapshot of the statement, which is writing.
        let is_volatile = function.volatility == Volatility::Volatile;
        let rights = if is_volatile { rights } else { Rights::NONE };
        let body = self.routine(&function, Some(relation), rights)?;
        self.callees.triggers.push((rule.clone(), body));
        Ok(())
    }
}

/// Returns all of a query's expressions if it computes one row without a table, as `SELECT f(…)` and
/// `SELECT * FROM f(…)` do. The machine evaluates each of them once.
fn lone_values(node: &PlanNode) -> Option<Vec<&Expr>> {
    let (input, own): (_, Vec<_>) = match &node.op {
        Op::Values(rows) if rows.len() == 1 => return Some(rows[0].iter().collect()),
        Op::Project(input, exprs) => (input, exprs.iter().collect()),
        Op::Expand { input, calls, .. }
            if !needs_operators(node) && routine_set(calls).is_none() =>
        {
            (input, calls.iter().map(|call| &call.call).collect())
        }
        _ => return None,
    };
    Some([lone_values(input)?, own].concat())
}

/// Whether the machine leaves this node, and all below it, to the ordinary operators.
#[inline]
pub(in crate::group) fn needs_operators(node: &PlanNode) -> bool {
    match &node.op {
        Op::Aggregate(_) | Op::Sort { .. } => true,
        Op::Expand { calls, ordinality, .. } => {
            *ordinality
                || routine_set(calls).is_none() && calls.iter().any(|it| it.call.returns_set())
        }
        _ => false,
    }
}

/// Returns the call, if there is only one, and it is of a user's function that gives its whole set at once.
#[inline]
pub(in crate::group) fn routine_set(calls: &[SetCall]) -> Option<(&SetCall, &Arc<Function>)> {
    let [set @ SetCall { call: Expr { kind: Kind::Routine(function), .. }, .. }] = calls else {
        return None;
    };
    let is_lazy = set.on_demand && function.language == Language::Sql;
    (function.returns_set && !is_lazy).then_some((set, function))
}

fn values_of(assignments: &Assignments) -> impl Iterator<Item = &Expr> {
    assignments.iter().map(|(_, value)| value)
}

/// Whether the new value of the column `id` reads nothing of the old row but that column, which is a number. An update that is
/// made again meets a newer row than its connection's later calls could know of, so it must not carry a time out of that.
fn copies_nothing(value: &Expr, id: usize, width: usize) -> bool {
    let is_copied = |part: &Expr| match part.kind {
        Kind::Slot(at) => at < width && (at != id || part.ty.category() != Category::Numeric),
        _ => false,
    };
    value.find(&is_copied).is_none()
}

/// See [`Sql::amendment_params`].
fn params_to_amend(write: &WritePlan) -> Option<Vec<usize>> {
    let (target, assignments, condition) = match &write.action {
        WriteAction::Change(change) if matches!(change.victims, Victims::One(_)) => {
            (&write.target, change.assignments.as_ref()?, &change.recheck)
        }
        WriteAction::Insert(insert) => {
            let update = insert.update.as_ref()?;
            (&update.target, &update.assignments, &update.condition)
        }
        _ => return None,
    };
    let is_alone = |target: &Target| {
        let rules = target.indexes.len() + target.parents.len() + target.children.len();
        rules + target.before_row.len() + target.after_row.len() == 0
            && !target.moves_rows
            && !target.assigns_key
            && !target.capture.as_ref().is_some_and(|capture| capture.is_full)
    };
    let exprs = || values_of(assignments).chain(condition);
    let is_amendment = write.returning.is_none()
        && is_alone(target)
        && target.leaves().iter().all(is_alone)
        && assignments.iter().all(|(id, value)| copies_nothing(value, *id, target.layout.width))
        && exprs().all(|expr| !expr.waits && !expr.is_volatile());
    let mut params = Vec::new();
    exprs().for_each(|expr| add_params(expr, &mut params));
    is_amendment.then_some(params)
}
