//! Binding `SELECT`: its clauses, in the order in which they apply.

use ledgerline_catalog::RowLock;
use ledgerline_value::key::Order;
use ledgerline_value::{Result, SqlError, Type, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    LimitOption, LockClauseStrength, LockWaitPolicy, Node, SelectStmt, SetOperation, SortBy,
    SortByDir, SortByNulls, a_const,
};

use super::group::{distinct, is_subquery};
use super::limits::{check_depth, check_width};
use super::pulled_up::Moved;
use super::shared_keys::varies;
use super::{Binder, ExprContext, Item, each, inner, naming, required, strings, subquery};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{Branch, LockTarget, Logical, SetCall, SortKey, WhenBusy};

/// A query whose outputs are still expressions, so that whoever uses it can choose their types.
pub struct Query {
    pub logical: Logical,
    pub outputs: Vec<(String, Expr)>,
}

/// The select list, followed by what only `ORDER BY` or `DISTINCT ON` needs.
pub(super) struct Targets {
    pub names: Vec<String>,
    pub exprs: Vec<Expr>,
    /// The volatile keys of any clause that are written like no earlier target or key.
    pub volatile_keys: Vec<Expr>,
}

/// Expressions that an operator needs as columns.
#[derive(Default)]
pub(super) struct Staged(pub Vec<(ColId, Expr)>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clause {
    GroupBy,
    OrderBy,
    DistinctOn,
}

pub(super) type LockRequest = (RowLock, WhenBusy);

/// A level's `FOR UPDATE` and the like.
#[derive(Default)]
pub(super) struct Locking {
    /// The row locks that are asked for, each with the item that it names, if it does not apply to
    /// all.
    pub requests: Vec<(Option<String>, LockRequest)>,
    pub targets: Vec<LockTarget>,
    /// The items that a request has applied to.
    pub applied: Vec<String>,
}

/// `key` is from [`Binder::shared_key`], and so has its target's location if it is volatile.
pub(super) fn is_target(target: &Expr, key: &Expr) -> bool {
    target == key && (target.location == key.location || !varies(key))
}

pub(super) fn has_set(expr: &Expr) -> bool {
    expr.find(&Expr::returns_set).is_some()
}

/// Whether another call could tell when it is computed, as none could of `random()`.
pub(super) fn has_effects(expr: &Expr) -> bool {
    expr.waits && expr.is_volatile()
}

pub(super) fn order_of(key: &SortBy) -> Result<Order> {
    let descending = match (key.sortby_dir(), strings(&key.use_op).last()) {
        (SortByDir::SortbyUsing, Some(&"<")) => false,
        (SortByDir::SortbyUsing, Some(&">")) => true,
        (SortByDir::SortbyUsing, _) => {
            return Err(SqlError::unsupported("sorting by that operator"));
        }
        (direction, _) => direction == SortByDir::SortbyDesc,
    };
    let nulls_first = match key.sortby_nulls() {
        SortByNulls::SortbyNullsFirst => true,
        SortByNulls::SortbyNullsLast => false,
        _ => descending,
    };
    Ok(Order { descending, nulls_first, is_in_locale: false })
}

impl Binder<'_> {
    /// Binds a node that holds a `SELECT`. `lock` is what an enclosing query asks of the rows that
    /// this one reads.
    pub(super) fn select_node(&mut self, node: &Node, lock: Option<LockRequest>) -> Result<Query> {
        Ok(self.staged_select_node(node, lock)?.0)
    }

    /// Also gives [`super::scope::Level::is_staged`].
    pub(super) fn staged_select_node(
        &mut self,
        node: &Node,
        lock: Option<LockRequest>,
    ) -> Result<(Query, bool)> {
        match inner(node)? {
            NodeEnum::SelectStmt(select) => self.select_locking(select, lock),
            other => Err(SqlError::unsupported(naming::kind(other))),
        }
    }

    pub fn select(&mut self, select: &SelectStmt) -> Result<Query> {
        Ok(self.select_locking(select, None)?.0)
    }

    fn select_locking(
        &mut self,
        select: &SelectStmt,
        lock: Option<LockRequest>,
    ) -> Result<(Query, bool)> {
        if select.into_clause.is_some() {
            bail!(SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
        }
        let bind = |binder: &mut Self| {
            binder.in_level(|binder| {
                binder.with(select.with_clause.as_ref())?;
                binder.level().locking.requests = lock_requests(select, lock);
                Ok((binder.clauses(select)?, binder.level().is_staged))
            })
        };
        match each!(select.group_clause, GroupingSet).next() {
            Some(_) => self.dropping_collates_if_needed(bind),
            None => bind(self),
        }
    }

    fn clauses(&mut self, select: &SelectStmt) -> Result<Query> {
        let is_set_operation =
            !matches!(select.op(), SetOperation::SetopNone | SetOperation::Undefined);
        let Query { logical: mut query, outputs } = if is_set_operation
            || !select.values_lists.is_empty()
        {
            let query =
                if is_set_operation { self.set_operation(select)? } else { self.values(select)? };
            self.level().items.push(Item::new("*VALUES*", query.outputs.clone()));
            query
        } else {
            self.filtered_outputs(select)?
        };
        let (names, exprs) = outputs.into_iter().unzip();
        let mut targets = Targets { names, exprs, volatile_keys: Vec::new() };

        let mut order = Vec::new();
        for key in each!(select.sort_clause, SortBy) {
            let (at, is_in_locale) =
                self.target(required(&key.node)?, Clause::OrderBy, &mut targets)?;
            if !order.iter().any(|(other, _)| *other == at) {
                order.push((at, order_of(key)?.in_locale(is_in_locale)));
            }
        }
        if is_set_operation && targets.exprs.len() > targets.names.len() {
            return Err(error!(
                FEATURE_NOT_SUPPORTED,
                "invalid UNION/INTERSECT/EXCEPT ORDER BY clause"
            )
            .with_detail("Only result column names can be used, not expressions or functions."));
        }
        let mut distinct_on = Vec::new();
        for node in select.distinct_clause.iter().filter(|node| node.node.is_some()) {
            distinct_on.push(self.target(node, Clause::DistinctOn, &mut targets)?.0);
        }
        let mut groups = self.group_by(select, &mut targets)?;
        self.share_window_keys(&mut targets)?;
        let Targets { names, mut exprs, .. } = targets;
        let having = ExprContext { aggregates: true, ..ExprContext::plain("HAVING") };
        let count = exprs.len();
        exprs.extend(self.condition(having, select.having_clause.as_deref())?);

        let holds = |exprs: &[Expr], test: fn(&Expr) -> bool| {
            exprs.iter().any(|expr| expr.find(&test).is_some())
        };
        let is_grouped = !select.group_clause.is_empty()
            || select.having_clause.is_some()
            || holds(&exprs, |expr| matches!(expr.kind, Kind::Aggregate(_) | Kind::Grouping));
        let locks = !self.level().locking.requests.is_empty();
        let unlockable = [
            (is_set_operation, "UNION/INTERSECT/EXCEPT"),
            (!select.distinct_clause.is_empty(), "DISTINCT clause"),
            (is_grouped, "aggregate functions or GROUP BY"),
            (holds(&exprs, |expr| matches!(expr.kind, Kind::Window(_))), "window functions"),
            (holds(&exprs, Expr::returns_set), "set-returning functions in the target list"),
        ];
        if let Some((_, what)) = unlockable.into_iter().find(|(present, _)| locks && *present) {
            bail!(FEATURE_NOT_SUPPORTED, "FOR UPDATE is not allowed with {what}");
        }
        self.level().is_staged |= locks
            || unlockable.iter().any(|(present, _)| *present)
            || !order.is_empty()
            || select.limit_count.is_some()
            || select.limit_offset.is_some()
            || select.with_clause.is_some();
        let groups_sets = groups.values_mut().any(|key| has_set(key));
        if is_grouped {
            query = self.group_through_joins(query, groups, &mut exprs)?;
        }
        query = query.filter(exprs.split_off(count));
        // A view that is being made depends on the columns that it names.
        if exprs.iter().any(has_effects) && self.found.references.is_none() {
            self.pull_up(&query, &mut exprs, Moved::Nulls)?;
        }
        query = self.extract_windows(query, &mut exprs)?;
        // As in PostgreSQL, sets are expanded after ORDER BY and DISTINCT ON unless any key has one.
        let is_distinct = !select.distinct_clause.is_empty() && distinct_on.is_empty();
        let sorted_by: Vec<_> =
            order.iter().map(|(at, _)| *at).chain(distinct_on.clone()).collect();
        let mut sort_keys = Vec::new();
        if is_distinct || sorted_by.is_empty() {
            query = self.extract_sets(query, &mut exprs)?;
        } else {
            (query, sort_keys) =
                self.before_sort(select, query, &mut exprs, &sorted_by, groups_sets)?;
        }
        if is_distinct {
            if exprs.len() > names.len() {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                );
            }
            query = self.deduplicate(query, &mut exprs)?;
        }

        // Locked rows may change, so their other outputs are computed after the sort, and afresh.
        let mut sorted = exprs.clone();
        let (mut query, keys) = self.sort(query, &mut sorted, order, &distinct_on)?;
        if locks {
            query = self.lock(query, sort_keys, select.locking_clause.is_empty())?;
        } else {
            exprs = sorted;
        }
        query = self.extract_sets(query, &mut exprs)?;
        // The rows that OFFSET skips have their effects too, and a stable call sees only the earlier ones.
        let mut staged = Vec::new();
        let order_shows = exprs.iter().any(|it| it.waits && varies(it));
        let is_early = |it: &Expr| it.is_volatile() || order_shows && it.waits;
        for expr in exprs.iter_mut().filter(|it| select.limit_offset.is_some() && is_early(it)) {
            let id = self.new_column("?column?");
            staged.push((id, std::mem::replace(expr, expr.stored_in(id))));
        }
        let owes_calls = exprs.iter().any(|it| it.waits && varies(it));
        let logical = self.limit(query.compute(staged), select, &keys, owes_calls)?;
        Ok(Query { logical, outputs: names.into_iter().zip(exprs).collect() })
    }

    fn filtered_outputs(&mut self, select: &SelectStmt) -> Result<Query> {
        let has_sets = each!(select.group_clause, GroupingSet).next().is_some();
        self.level().has_grouping_sets = has_sets;
        let from = self.from(Logical::unit(), &select.from_clause)?;
        for window in each!(select.window_clause, WindowDef) {
            if self.level().windows.iter().any(|other| other.name == window.name) {
                bail!(WINDOWING_ERROR, "window \"{}\" is already defined", window.name);
            }
            let whole = self.inherit(window)?;
            self.level().windows.push(whole);
        }
        let matched = [&select.sort_clause, &select.group_clause, &select.distinct_clause];
        let place = ExprContext {
            parameterizes: matched.iter().all(|clause| clause.is_empty()),
            ..ExprContext::OUTPUT
        };
        self.level().keeps_casts = has_sets;
        let calls = self.volatile_calls - self.locked_tables;
        let outputs = self.outputs(place, &select.target_list)?;
        self.level().is_staged = self.volatile_calls - self.locked_tables > calls;
        self.level().keeps_casts = false;
        let terms =
            self.condition(ExprContext::parameterizing("WHERE"), select.where_clause.as_deref())?;
        self.level().keeps_casts = has_sets;
        Ok(Query { logical: subquery::filtered(from, &terms), outputs })
    }

    /// Binds a select list, or a `RETURNING` list.
    pub(super) fn outputs(
        &mut self,
        place: ExprContext,
        list: &[Node],
    ) -> Result<Vec<(String, Expr)>> {
        let mut outputs = Vec::new();
        for target in each!(list, ResTarget) {
            let node = required(&target.val)?;
            match self.in_place(place, |binder| binder.star(node))? {
                Some(columns) => outputs.extend(columns),
                None => {
                    let value = self.expr_in(place, node)?;
                    let mut name = target.name.clone();
                    if name.is_empty() {
                        name = self.implied_name(node, target.location);
                    }
                    outputs.push((name, value));
                }
            }
            check_width("target lists", outputs.len())?;
        }
        Ok(outputs)
    }

    /// The name of an output that has no alias.
    fn implied_name(&mut self, value: &Node, location: super::Location) -> String {
        let (bound, written) =
            (naming::bound_name(value, &self.subquery_names), naming::output_name(value));
        // In stored SQL a star gives no name, as when it was stored. Newer SQL has an alias.
        let name = if self.stored_uses.is_some() { written } else { bound }.to_owned();
        if bound != written
            && let Some(choices) = self.choices()
        {
            choices.names_by_star.insert(location, name.clone());
        }
        name
    }

    /// Returns the output that a clause's item names, by its number or its name.
    pub(super) fn output_position(
        &mut self,
        node: &Node,
        clause: Clause,
        targets: &Targets,
    ) -> Result<Option<usize>> {
        let words = match clause {
            Clause::GroupBy => "GROUP BY",
            Clause::OrderBy => "ORDER BY",
            Clause::DistinctOn => "DISTINCT ON",
        };
        // An integer constant is a position in the select list, and a bare name may be an output's.
        let error = match inner(node)? {
            NodeEnum::AConst(constant) => match &constant.val {
                Some(a_const::Val::Ival(number))
                    if (1..=targets.names.len() as i32).contains(&number.ival) =>
                {
                    return Ok(Some(number.ival as usize - 1));
                }
                Some(a_const::Val::Ival(number)) => {
                    error!(
                        INVALID_COLUMN_REFERENCE,
                        "{words} position {} is not in select list", number.ival
                    )
                }
                _ => error!(SYNTAX_ERROR, "non-integer constant in {words}"),
            },
            NodeEnum::ColumnRef(reference) if reference.fields.len() == 1 => {
                let name = strings(&reference.fields).pop().unwrap_or_default();
                // In `GROUP BY`, an input column wins over an output of the same name.
                if clause == Clause::GroupBy && self.has_local_column(name) {
                    return Ok(None);
                }
                let mut named = (0..targets.names.len()).filter(|&at| targets.names[at] == name);
                let Some(first) = named.next() else { return Ok(None) };
                if named.all(|at| targets.exprs[at] == targets.exprs[first]) {
                    return Ok(Some(first));
                }
                error!(AMBIGUOUS_COLUMN, "{words} \"{name}\" is ambiguous")
            }
            _ => return Ok(None),
        };
        Err(error.at(naming::location(node)))
    }

    /// Finds a sort key among the targets, or adds it. Says too whether `ORDER BY` sorts it in the locale's order.
    fn target(
        &mut self,
        node: &Node,
        clause: Clause,
        targets: &mut Targets,
    ) -> Result<(usize, bool)> {
        let is_sorted = clause == Clause::OrderBy;
        // A `COLLATE` leaves no trace, so the key may be found in a target of another collation.
        let is_in_locale;
        let at = match self.output_position(node, clause, targets)? {
            Some(at) => {
                is_in_locale = is_sorted && self.sorts_in_locale(&[&targets.exprs[at]])?;
                at
            }
            None => {
                let expr = self.expr_in(ExprContext::OUTPUT, node)?;
                is_in_locale = is_sorted && self.sorts_in_locale(&[&expr])?;
                let expr = self.shared_key(targets, expr)?;
                targets.exprs.iter().position(|other| is_target(other, &expr)).unwrap_or_else(
                    || {
                        targets.exprs.push(expr);
                        targets.exprs.len() - 1
                    },
                )
            }
        };
        check_width("target lists", targets.exprs.len())?;
        let operator = if clause == Clause::OrderBy { "ordering" } else { "equality" };
        targets.exprs[at] = self.comparable(targets.exprs[at].clone(), operator)?;
        Ok((at, is_in_locale))
    }

    /// Returns the column that holds an expression, among some that are being computed together.
    pub(super) fn intern(&mut self, computed: &mut Vec<(ColId, Expr)>, expr: &Expr) -> ColId {
        if let Some((id, _)) =
            computed.iter().find(|(_, other)| other == expr && !expr.is_volatile())
        {
            return *id;
        }
        let name = match &expr.kind {
            Kind::Aggregate(call) => format!("{}(…)", call.function.name()),
            _ => "?column?".to_owned(),
        };
        let id = self.new_column(&name);
        computed.push((id, expr.clone()));
        id
    }

    pub(super) fn stage(&mut self, staged: &mut Staged, expr: &Expr) -> ColId {
        match expr.as_column() {
            Some(id) if self.is_local(id) => id,
            _ => self.intern(&mut staged.0, expr),
        }
    }

    /// Replaces the outermost nodes that pass a test by columns, and adds them to `found`.
    pub(super) fn extract(
        &mut self,
        exprs: &mut [Expr],
        found: &mut Vec<(ColId, Expr)>,
        test: fn(&Expr) -> bool,
    ) -> Result<()> {
        for expr in exprs.iter_mut().filter(|expr| expr.find(&test).is_some()) {
            *expr = expr.rewrite::<SqlError>(&mut |node| {
                Ok(test(node).then(|| node.stored_in(self.intern(found, node))))
            })?;
        }
        Ok(())
    }

    /// Moves set-returning calls out of `exprs`, the innermost first.
    pub(super) fn extract_sets(
        &mut self,
        mut query: Logical,
        exprs: &mut [Expr],
    ) -> Result<Logical> {
        while exprs.iter().any(has_set) {
            query = self.extract_innermost_sets(query, exprs)?;
        }
        Ok(query)
    }

    fn extract_innermost_sets(&mut self, query: Logical, exprs: &mut [Expr]) -> Result<Logical> {
        let is_innermost = |it: &Expr| it.returns_set() && !it.args.iter().any(has_set);
        let mut found = Vec::new();
        if exprs.iter().flat_map(|expr| &expr.args).any(has_set) {
            found = self.extract_shared_sets(exprs, is_innermost)?;
        } else {
            self.extract(exprs, &mut found, is_innermost)?;
        }
        let call = |(id, call)| SetCall { call, columns: vec![id], fields: None, on_demand: true };
        let calls = found.into_iter().map(call).collect();
        Ok(Logical::Expand { input: Box::new(query), calls, ordinality: None })
    }

    /// Unless each set is a whole output, PostgreSQL makes like calls once, even if they are volatile.
    /// So all the fields of `(f()).*` are of one row.
    fn extract_shared_sets(
        &mut self,
        exprs: &mut [Expr],
        test: fn(&Expr) -> bool,
    ) -> Result<Vec<(ColId, Expr)>> {
        let (mut found, mut outputs) = (Vec::<(ColId, Expr)>::new(), Vec::new());
        for expr in exprs.iter_mut().filter(|expr| expr.find(&test).is_some()) {
            // Two whole outputs may be two keys, which PostgreSQL keeps apart.
            let is_whole = test(expr);
            *expr = expr.rewrite::<SqlError>(&mut |node| {
                Ok(test(node).then(|| {
                    let mut free =
                        found.iter().filter(|(id, _)| !is_whole || !outputs.contains(id));
                    let id = free.find(|(_, call)| self.is_same_call(call, node)).map(|it| it.0);
                    node.stored_in(id.unwrap_or_else(|| self.intern(&mut found, node)))
                }))
            })?;
            outputs.extend(expr.as_column().filter(|_| is_whole));
        }
        let is_parameterized =
            |it: &Expr| matches!(it.kind, Kind::Param(at) if self.is_parameterized(at));
        let may_match = |call: &Expr| call.is_volatile() && call.find(&is_parameterized).is_some();
        if found.len() > 1 && found.iter().any(|(_, call)| may_match(call)) {
            return Err(SqlError::internal("a volatile set is matched by its literals"));
        }
        Ok(found)
    }

    /// PostgreSQL plans each copy of a subquery apart, and tells calls apart by their collations, which
    /// a `COLLATE` or a default argument can change.
    fn is_same_call(&self, one: &Expr, other: &Expr) -> bool {
        one.is_written_like(other)
            && one.find(&is_subquery).is_none()
            && one.args.iter().zip(&other.args).all(|(a, b)| (a.location < 0) == (b.location < 0))
            && (!self.dropped_collate || one.location == other.location)
    }

    pub(super) fn deduplicate(&mut self, query: Logical, exprs: &mut [Expr]) -> Result<Logical> {
        let mut staged = Staged::default();
        let mut keys = Vec::new();
        for expr in exprs {
            let value = self.comparable(expr.clone(), "equality")?;
            keys.push(self.stage(&mut staged, &value));
            *expr = value.stored_in(keys[keys.len() - 1]);
        }
        let input = Box::new(query.compute(staged.0));
        Ok(Logical::Aggregate {
            input,
            keys: distinct(keys),
            calls: Vec::new(),
            always: Vec::new(),
        })
    }

    /// Applies `ORDER BY` and `DISTINCT ON`, which give positions in `exprs`. Gives the keys of the
    /// former.
    fn sort(
        &mut self,
        query: Logical,
        exprs: &mut [Expr],
        mut order: Vec<(usize, Order)>,
        distinct_on: &[usize],
    ) -> Result<(Logical, Vec<ColId>)> {
        let written = order.len();
        let leading = order.iter().take_while(|(at, _)| distinct_on.contains(at)).count();
        for at in distinct_on {
            if !order[..leading].iter().chain(&order[written..]).any(|(other, _)| other == at) {
                if leading < written {
                    bail!(
                        INVALID_COLUMN_REFERENCE,
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                    );
                }
                order.push((*at, self.order_of_distinct(&exprs[*at])));
            }
        }
        if order.is_empty() {
            return Ok((query, Vec::new()));
        }
        let mut staged = Staged::default();
        let mut keys = Vec::<SortKey>::new();
        for (at, order) in order {
            let id = self.stage(&mut staged, &exprs[at]);
            exprs[at] = exprs[at].stored_in(id);
            keys.push((id, order));
        }
        let ids = keys[..written].iter().map(|(id, _)| *id).collect();
        let mut query = Logical::Sort { input: Box::new(query.compute(staged.0)), keys };
        if !distinct_on.is_empty() {
            let keys = distinct_on.iter().filter_map(|at| exprs[*at].as_column()).collect();
            query = Logical::FirstOfRun { input: Box::new(query), keys };
        }
        Ok((query, ids))
    }

    fn lock(
        &mut self,
        query: Logical,
        sort_keys: Vec<(ColId, Expr)>,
        is_inherited: bool,
    ) -> Result<Logical> {
        let Locking { requests, targets, applied } = std::mem::take(&mut self.level().locking);
        let mut names = requests.iter().filter_map(|(name, _)| name.as_ref());
        if let Some(name) = names.find(|name| !applied.contains(name)) {
            if self.level().items.iter().any(|item| item.name == *name) {
                bail!(FEATURE_NOT_SUPPORTED, "FOR UPDATE cannot be applied to \"{name}\"");
            }
            bail!(
                UNDEFINED_TABLE,
                "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
            );
        }
        Ok(if targets.is_empty() {
            query
        } else {
            Logical::Lock { input: Box::new(query), targets, sort_keys, is_inherited }
        })
    }

    fn limit(
        &mut self,
        query: Logical,
        select: &SelectStmt,
        keys: &[ColId],
        owes_calls: bool,
    ) -> Result<Logical> {
        let mut bound = |name, node: &Option<Box<Node>>| {
            let Some(node) = node else { return Ok(None) };
            let expr = self.expr_in(ExprContext::plain(name), node)?;
            if expr.columns().iter().any(|id| self.is_local(id)) {
                return Err(error!(
                    INVALID_COLUMN_REFERENCE,
                    "argument of {name} must not contain variables"
                )
                .at(expr.location));
            }
            self.argument_of(name, expr, &Type::Int8).map(Some)
        };
        let offset = bound("OFFSET", &select.limit_offset)?;
        let count = bound("LIMIT", &select.limit_count)?;
        if offset.is_none() && count.is_none() {
            return Ok(query);
        }
        let with_ties = select.limit_option() == LimitOption::WithTies;
        if with_ties
            && count.as_ref().and_then(Expr::as_constant).is_some_and(|count| count.is_null())
        {
            bail!(
                INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
                "row count cannot be null in FETCH FIRST ... WITH TIES clause"
            );
        }
        let ties = if with_ties { keys.to_vec() } else { Vec::new() };
        Ok(Logical::Limit { input: Box::new(query), count, offset, ties, owes_calls })
    }

    /// Makes text of the outputs that have no type yet.
    pub(super) fn settled(&mut self, Query { logical, outputs }: Query) -> Result<Query> {
        let outputs = outputs.into_iter().map(|(name, expr)| Ok((name, self.settle(expr)?)));
        Ok(Query { logical, outputs: outputs.collect::<Result<_>>()? })
    }

    /// [`Binder::branch`] for a view or a subquery in `FROM`. Two names for one column become two
    /// columns, since a grouping set may have one without the other.
    pub(super) fn table_branch(
        &mut self,
        mut query: Query,
    ) -> Result<(Branch, Vec<(String, Expr)>)> {
        let (mut seen, mut copies) = (ColumnSet::default(), Vec::new());
        for (name, expr) in &mut query.outputs {
            if expr.as_column().is_some_and(|id| !seen.insert(id)) {
                let id = self.new_column(name);
                copies.push((id, std::mem::replace(expr, expr.stored_in(id))));
            }
        }
        query.logical.mark_as_subquery();
        self.branch(Query { logical: query.logical.compute(copies), ..query })
    }

    /// Computes a query's outputs, and gives references to them.
    pub fn branch(&mut self, query: Query) -> Result<(Branch, Vec<(String, Expr)>)> {
        let Query { logical, mut outputs } = self.settled(query)?;
        let made = logical.made();
        let mut computed = Vec::new();
        let mut columns = Vec::new();
        for (name, expr) in &mut outputs {
            expr.collation = self.column_collation([&*expr]);
            let id = expr
                .as_column()
                .filter(|id| made.contains(*id))
                .unwrap_or_else(|| self.new_column(name));
            let value = std::mem::replace(expr, expr.stored_in(id));
            computed.extend((value.as_column() != Some(id)).then_some((id, value)));
            columns.push(id);
        }
        let query = logical.compute(computed);
        check_depth(query.depth())?;
        self.check_columns()?;
        Ok((Branch { query, columns }, outputs))
    }
}

fn lock_requests(
    select: &SelectStmt,
    inherited: Option<LockRequest>,
) -> Vec<(Option<String>, LockRequest)> {
    let mut requests: Vec<_> = inherited.map(|request| (None, request)).into_iter().collect();
    for clause in each!(select.locking_clause, LockingClause) {
        let mode = match clause.strength() {
            LockClauseStrength::LcsForkeyshare => RowLock::KeyShare,
            LockClauseStrength::LcsForshare => RowLock::Share,
            LockClauseStrength::LcsFornokeyupdate => RowLock::NoKeyUpdate,
            _ => RowLock::Update,
        };
        let when_busy = match clause.wait_policy() {
            LockWaitPolicy::LockWaitSkip => WhenBusy::Skip,
            LockWaitPolicy::LockWaitError => WhenBusy::Fail,
            _ => WhenBusy::Wait,
        };
        let named = each!(clause.locked_rels, RangeVar).map(|table| Some(table.relname.clone()));
        let names = named.chain(clause.locked_rels.is_empty().then_some(None));
        requests.extend(names.map(|name| (name, (mode, when_busy))));
    }
    requests
}
