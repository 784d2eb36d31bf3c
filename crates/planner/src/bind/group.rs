//! Binding `GROUP BY`, and checking that a grouped query reads only what its groups have.
//!
//! Grouping sets need no operator of their own. Each input row is paired with the number of each
//! set, the keys that are not in that set are made null, and the number is one more key.

use ledgerline_value::{Result, SqlError, Type, Value, Volatility, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{GroupingSetKind, Node, SelectStmt};

use super::coerce::uncast;
use super::limits::check_width;
use super::scope::Item;
use super::select::{Clause, Staged, Targets, has_effects, is_target};
use super::{Binder, ExprContext, inner};
use crate::expr::{ColId, Expr, Kind};
use crate::logical::{JoinKind, Logical, WindowFunction};

/// The most grouping sets that a query may have, which is PostgreSQL's limit.
const MAX_SETS: usize = 4096;

/// Positions in [`Groups::keys`], sorted and each at most once.
type Set = Vec<usize>;

#[derive(Clone, Default)]
pub(super) struct Groups {
    keys: Vec<Key>,
    sets: Vec<Set>,
}

impl Groups {
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.keys.iter_mut().map(|key| &mut key.value)
    }

    /// Adds a key to every set.
    pub fn add(&mut self, value: Expr) {
        for set in &mut self.sets {
            set.push(self.keys.len());
        }
        self.keys.push(Key { value, output: None });
    }

    /// The number of keys, counting once those that are written alike.
    pub fn count_unlike(&self) -> usize {
        let is_first = |at: &usize| key_like(&self.keys[..*at], &self.keys[*at].value).is_none();
        (0..self.keys.len()).filter(is_first).count()
    }
}

/// Two outputs that are written alike are different keys if `GROUP BY` names each, so that a grouping
/// set can have one without the other.
#[derive(Clone, PartialEq)]
struct Key {
    value: Expr,
    /// The output that `GROUP BY` named, or else the first that is written like the key.
    output: Option<usize>,
}

/// Returns the position of the key that an expression stands for, where it does not name an output.
fn key_like(keys: &[Key], expr: &Expr) -> Option<usize> {
    (0..keys.len()).filter(|&at| keys[at].value == *expr).min_by_key(|&at| keys[at].output)
}

/// Whether it reads a `USING` column that is the cast of a side, which the statement does not name there.
fn reads_merged_cast(expr: &Expr) -> bool {
    let is_unnamed = |arg: &Expr| arg.as_column().is_some() && arg.location < 0;
    expr.find(&|it| matches!(it.kind, Kind::Cast(_)) && is_unnamed(&it.args[0])).is_some()
}

/// Whether a subquery's outer value is a spelled-out `USING` column that would be read from a key.
/// PostgreSQL computes it there from the sources.
fn reads_merged_key(subquery: &Expr, keys: &[Key]) -> bool {
    let Kind::Subquery(query) = &subquery.kind else { return false };
    let is_key = |it: &Expr| it.as_column().is_none() && key_like(keys, it).is_some();
    (subquery.args.iter().rev().take(query.params.len()))
        .filter(|value| !matches!(value.kind, Kind::Aggregate(_) | Kind::Grouping))
        .any(|value| value.find(&is_key).is_some())
}

pub fn is_subquery(expr: &Expr) -> bool {
    matches!(expr.kind, Kind::Subquery(_))
}

/// Whether PostgreSQL's planner turns its `NOT` into another test, as `n = 2` into `n <> 2`.
fn has_opposite(test: &Expr) -> bool {
    matches!(test.kind, Kind::Compare(_) | Kind::Is(_) | Kind::And | Kind::Or)
}

pub(super) fn distinct(ids: impl IntoIterator<Item = ColId>) -> Vec<ColId> {
    let mut seen = crate::expr::ColumnSet::default();
    ids.into_iter().filter(|id| seen.insert(*id)).collect()
}

fn ungrouped(item: &str, column: &str) -> SqlError {
    error!(
        GROUPING_ERROR,
        "column \"{item}.{column}\" must appear in the GROUP BY clause or be used in an aggregate function"
    )
}

fn check_set_count(count: usize) -> Result<()> {
    if count > MAX_SETS {
        bail!(STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum {MAX_SETS})");
    }
    Ok(())
}

fn union<'a>(sets: impl IntoIterator<Item = &'a Set>) -> Set {
    let mut keys: Set = sets.into_iter().flatten().copied().collect();
    keys.sort();
    keys.dedup();
    keys
}

fn product(a: &[Set], b: &[Set]) -> Result<Vec<Set>> {
    check_set_count(a.len() * b.len())?;
    Ok(a.iter().flat_map(|a| b.iter().map(move |b| union([a, b]))).collect())
}

impl Binder<'_> {
    /// Binds a `GROUP BY` clause. Without one there is one grouping set, with no keys.
    pub(super) fn group_by(
        &mut self,
        select: &SelectStmt,
        targets: &mut Targets,
    ) -> Result<Groups> {
        let mut groups = Groups { keys: Vec::new(), sets: vec![Vec::new()] };
        for node in &select.group_clause {
            let sets = self.grouping_item(node, &mut groups.keys, targets)?;
            groups.sets = product(&groups.sets, &sets)?;
        }
        if select.group_distinct {
            groups.sets.sort();
            groups.sets.dedup();
        }
        Ok(groups)
    }

    /// Returns the grouping sets that one item of `GROUP BY` stands for. Its expressions are added
    /// to `keys`.
    fn grouping_item(
        &mut self,
        node: &Node,
        keys: &mut Vec<Key>,
        targets: &mut Targets,
    ) -> Result<Vec<Set>> {
        let mut parts = |nodes: &[Node]| -> Result<Vec<Vec<Set>>> {
            nodes.iter().map(|node| self.grouping_item(node, keys, targets)).collect()
        };
        match inner(node)? {
            // `(a, b)` is one set of two keys, whereas `ROW(a, b)` is one key.
            NodeEnum::RowExpr(row)
                if row.row_format() == pg_query::protobuf::CoercionForm::CoerceImplicitCast =>
            {
                Ok(vec![union(parts(&row.args)?.iter().flatten())])
            }
            NodeEnum::GroupingSet(set) if set.kind() == GroupingSetKind::GroupingSetSets => {
                let mut sets = Vec::new();
                for node in &set.content {
                    sets.extend(self.grouping_item(node, keys, targets)?);
                    check_set_count(sets.len())?;
                }
                Ok(sets)
            }
            NodeEnum::GroupingSet(set) => {
                check_set_count(set.content.len())?;
                let parts = parts(&set.content)?;
                match set.kind() {
                    GroupingSetKind::GroupingSetRollup => Ok((0..=parts.len())
                        .rev()
                        .map(|length| union(parts[..length].iter().flatten()))
                        .collect()),
                    GroupingSetKind::GroupingSetCube => (parts.iter())
                        .try_fold(vec![Vec::new()], |sets, part| {
                            product(&sets, &[union(part), Vec::new()])
                        }),
                    _ => Ok(vec![union(parts.iter().flatten())]),
                }
            }
            _ => {
                // A single key, which may name an output column or give its position.
                let named = self.output_position(node, Clause::GroupBy, targets)?;
                let key = match named {
                    Some(at) => {
                        targets.exprs[at] = self.settle(targets.exprs[at].clone())?;
                        targets.exprs[at].clone()
                    }
                    None => {
                        let key = self.expr_in(ExprContext::plain("GROUP BY"), node)?;
                        self.shared_key(targets, key)?
                    }
                };
                match key.find(&|expr| {
                    matches!(expr.kind, Kind::Aggregate(_) | Kind::Window(_) | Kind::Grouping)
                }) {
                    Some(Expr { kind: Kind::Window(_), .. }) => {
                        bail!(WINDOWING_ERROR, "window functions are not allowed in GROUP BY")
                    }
                    Some(_) => {
                        bail!(GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY")
                    }
                    None => {}
                }
                let value = self.comparable(key, "equality")?;
                // PostgreSQL has two keys there, and nothing here could tell them apart.
                let is_twin = |key: &Key| {
                    key.value == value && reads_merged_cast(&key.value) != reads_merged_cast(&value)
                };
                if self.level().has_grouping_sets && keys.iter().any(is_twin) {
                    let what =
                        "a USING column and the cast that it stands for as two grouping keys";
                    return Err(SqlError::unsupported(what));
                }
                let output = named.or_else(|| targets.exprs.iter().position(|it| *it == value));
                let key = Key { value, output };
                let known = keys.iter().position(|other| *other == key);
                keys.extend(known.is_none().then_some(key));
                check_width("target lists", keys.len())?;
                Ok(vec![vec![known.unwrap_or(keys.len() - 1)]])
            }
        }
    }

    /// Groups a query, and makes `exprs` read its groups.
    pub(super) fn group(
        &mut self,
        mut query: Logical,
        groups: Groups,
        exprs: &mut [Expr],
    ) -> Result<Logical> {
        // Compute each key into a column.
        let Groups { keys: written, sets } = groups;
        let mut values: Vec<_> = written.iter().map(|key| key.value.clone()).collect();
        let in_all = |at: &usize| sets.iter().all(|set| set.contains(at));
        let key_of = |output: usize, expr: &Expr| {
            written.iter().position(|key| key.output == Some(output) && key.value == *expr)
        };
        query = self.extract_sets(query, &mut values)?;
        let mut staged = Staged::default();
        let mut keys: Vec<ColId> =
            values.iter().map(|value| self.stage(&mut staged, value)).collect();
        if values.iter().any(has_effects) {
            // PostgreSQL computes the keys in the order of the select list, and any others last.
            let output = |key: &Key| {
                key.output.or_else(|| exprs.iter().position(|it| is_target(it, &key.value)))
            };
            staged.0.sort_by_cached_key(|(id, _)| {
                let at = keys.iter().position(|key| key == id);
                at.and_then(|at| output(&written[at])).unwrap_or(usize::MAX)
            });
        }
        query = query.compute(staged.0);

        let (mut number, mut copies) = (None, None);
        if sets.len() > 1 {
            let id = *number.insert(self.new_column("grouping set"));
            let rows =
                (1..=sets.len()).map(|at| vec![Expr::constant(at as i64, Type::Int8)]).collect();
            let mut masked = Vec::new();
            for (at, (key, value)) in keys.iter_mut().zip(&values).enumerate() {
                let kept = by_set(id, &sets, |set| set.contains(&at).into(), Type::Bool);
                let choice = vec![kept, value.stored_in(*key), Expr::null(value.ty.clone())];
                *key = self.new_column(&self.found.names[key.0].clone());
                masked.push((*key, value.with_kind(Kind::Case, choice)));
            }
            copies = Some((Logical::Values { rows, columns: vec![id] }, masked));
        }

        // It is a constant, which a subquery would not take from the group.
        let oids = &self.level().inner_oids;
        if (0..written.len()).any(|at| oids.contains(&written[at].value) && !in_all(&at)) {
            return Err(SqlError::unsupported("a subquery that reads tableoid from grouping sets"));
        }

        // Make the outputs read keys and the results of aggregates. Any other column must depend on a
        // key that every set has, and then becomes a key itself.
        let mut calls = Vec::<(ColId, Expr)>::new();
        let mut dependents = Vec::new();
        let fixed: Vec<_> = (0..written.len())
            .filter(in_all)
            .filter_map(|at| uncast(&written[at].value).as_column())
            .collect();
        for (output, expr) in exprs.iter_mut().enumerate() {
            if let Some(at) = key_of(output, expr) {
                *expr = expr.stored_in(keys[at]);
                continue;
            }
            let (mut window_keys, mut negated) = (Vec::new(), Vec::new());
            *expr = expr.rewrite(&mut |node| {
                let is_window_key = window_keys.contains(&std::ptr::from_ref(node));
                if let Some(at) = key_like(&written, node) {
                    let key = Ok(Some(node.stored_in(keys[at])));
                    if in_all(&at) || is_window_key {
                        return key;
                    }
                    // As in PostgreSQL, the `1` of `count(*) + 1` is not the key `1`.
                    if self.is_constant(node) {
                        return Ok(Some(node.clone()));
                    }
                    // Its planner matches neither of these to the key, and computes them afresh.
                    let is_unmatched = negated.contains(&std::ptr::from_ref(node))
                        || node.find(&is_subquery).is_some();
                    if !is_unmatched || !self.follows_from_columns(at, &written, &sets) {
                        return key;
                    }
                }
                match node.kind {
                    Kind::Window(ref call) => {
                        window_keys
                            .extend(node.args[call.arguments..].iter().map(std::ptr::from_ref));
                        Ok(None)
                    }
                    Kind::Not if has_opposite(&node.args[0]) => {
                        negated.push(std::ptr::from_ref(&node.args[0]));
                        Ok(None)
                    }
                    Kind::Row(_) | Kind::Case => self.check_whole_row(node, &fixed).map(|()| None),
                    Kind::Aggregate(_) => Ok(Some(node.stored_in(self.intern(&mut calls, node)))),
                    Kind::Grouping => {
                        self.count_nodes(sets.len())?;
                        grouping_mask(node, &written, &sets, number).map(Some)
                    }
                    Kind::Subquery(_) if sets.len() > 1 && reads_merged_key(node, &written) => {
                        let what = "a subquery that reads a USING column which is a grouping key";
                        Err(SqlError::unsupported(what))
                    }
                    Kind::Column(id) if self.is_local(id) && !dependents.contains(&id) => {
                        if let Err(error) = self.require_dependent(id, &fixed) {
                            // As without grouping sets, a column's cast then stands for it.
                            let cast = written.iter().position(|key| uncast(&key.value) == node);
                            let at = cast.ok_or_else(|| error.at(node.location))?;
                            return Ok(Some(node.stored_in(keys[at])));
                        }
                        dependents.push(id);
                        Ok(None)
                    }
                    _ => Ok(None),
                }
            })?;
        }
        query = self.stage_writing_inputs(query, &mut calls, copies.is_some());
        if let Some((numbers, masked)) = copies {
            // A left join keeps its order, so it is the numbers that are held in memory.
            query = query.join(JoinKind::Left, numbers, Vec::new()).compute(masked);
        }

        // An empty grouping set gives a row even if there is no input.
        let keys = distinct(keys.into_iter().chain(dependents).chain(number));
        let empty = sets.iter().enumerate().filter(|(_, set)| set.is_empty());
        let always = empty.map(|(at, _)| {
            keys.iter()
                .map(|key| Value::from((Some(*key) == number).then_some(at as i64 + 1)))
                .collect()
        });
        Ok(Logical::Aggregate { input: Box::new(query), always: always.collect(), keys, calls })
    }

    /// Computes the aggregates' inputs that may write once for each row, before the row `is_copied` for
    /// each grouping set, and before a `FILTER` is copied for each argument that it guards.
    pub(super) fn stage_writing_inputs(
        &mut self,
        mut query: Logical,
        calls: &mut [(ColId, Expr)],
        is_copied: bool,
    ) -> Logical {
        let (mut filters, mut inputs) = (Vec::new(), Vec::new());
        let writes = Expr::has_calls;
        for (_, call) in calls.iter_mut().filter(|(_, call)| writes(call)) {
            let is_filtered = match &call.kind {
                Kind::Aggregate(it) => it.filtered,
                Kind::Window(it) => {
                    matches!(&it.function, WindowFunction::Aggregate(it) if it.filtered)
                }
                _ => false,
            };
            if !is_filtered && !is_copied {
                continue;
            }
            let mut args = call.args.clone();
            let mut guard = None;
            if is_filtered && let Some(filter) = args.last_mut() {
                let id = self.new_column("filter");
                let column = filter.stored_in(id);
                filters.push((id, std::mem::replace(filter, column.clone())));
                guard = Some(column);
            }
            for arg in args.iter_mut().filter(|arg| writes(arg)) {
                let (id, null) = (self.new_column("input"), Expr::null(arg.ty.clone()));
                let guarded = |guard| arg.with_kind(Kind::Case, vec![guard, arg.clone(), null]);
                inputs.push((id, guard.clone().map_or_else(|| arg.clone(), guarded)));
                *arg = arg.stored_in(id);
            }
            *call = call.with_kind(call.kind.clone(), args);
        }
        query = query.compute(filters);
        query.compute(inputs)
    }

    /// Whether it reads no row, and PostgreSQL's planner makes something of it that matches no key: a
    /// constant, once it has the statement's parameters, or a subquery's own plan.
    fn is_constant(&self, expr: &Expr) -> bool {
        let reads_row = |it: &Expr| match &it.kind {
            Kind::Column(_) => true,
            Kind::Const(value) => self.table_oids.contains(value),
            _ => it.returns_set(),
        };
        let is_left_for_later = |it: &Expr| {
            let is_literal = matches!(it.kind, Kind::Cast(_)) && it.args[0].ty == Type::Unknown;
            it.own_volatility() != Volatility::Immutable && !is_literal
        };
        expr.find(&reads_row).is_none()
            && (expr.find(&is_left_for_later).is_none() || expr.find(&is_subquery).is_some())
    }

    /// Whether each set that has this key also has, as keys, the columns that it is computed from.
    fn follows_from_columns(&self, at: usize, keys: &[Key], sets: &[Set]) -> bool {
        let is_present = |column: &Expr| {
            key_like(keys, column)
                .is_some_and(|key| sets.iter().all(|set| set.contains(&key) || !set.contains(&at)))
        };
        let is_lacking = |it: &Expr| match &it.kind {
            Kind::Column(id) => self.is_local(*id) && !is_present(it),
            Kind::Const(value) => self.table_oids.contains(value),
            _ => it.returns_set() || reads_merged_key(it, keys),
        };
        let value = &keys[at].value;
        // PostgreSQL runs each copy of a subquery apart, even if it is volatile.
        let may_repeat = !value.is_volatile() || value.find(&is_subquery).is_some();
        value.find(&is_lacking).is_none() && may_repeat
    }

    /// A whole row that is no key needs its table's primary key among the keys, even if all its columns
    /// are there.
    fn check_whole_row(&mut self, row: &Expr, keys: &[ColId]) -> Result<()> {
        if !self.level().whole_rows.contains(&row.location) {
            return Ok(());
        }
        let item = self.level().items.iter().find(|it| !it.is_join && it.whole_row() == *row);
        let Some(Item { name, columns, .. }) = item.cloned() else { return Ok(()) };
        match columns.first().and_then(|(_, column)| column.as_column()) {
            Some(id) if self.require_dependent(id, keys).is_err() => {
                Err(ungrouped(&name, "*").at(row.location))
            }
            _ => Ok(()),
        }
    }

    /// Checks that a column that is not a key may be read, as it may if its table's primary key is
    /// among the keys.
    fn require_dependent(&mut self, id: ColId, keys: &[ColId]) -> Result<()> {
        let table = self.found.tables.iter().find(|table| table.columns.contains(&id));
        // As in PostgreSQL, a partitioned table's key counts before it is valid, which a dump relies on.
        if let Some(table) = table
            && let Some(primary) = table.relation.table().and_then(|it| it.primary_key.as_ref())
            && let Some(columns) = primary.key_columns()
            && columns.iter().all(|at| keys.contains(&table.columns[*at]))
        {
            let oid = primary.oid;
            self.note_use(oid);
            return Ok(());
        }
        for item in &self.level().items {
            if item.presence == Some(id) {
                return Ok(());
            }
            if let Some((name, _)) =
                item.columns.iter().find(|(_, column)| column.as_column() == Some(id))
            {
                return Err(ungrouped(&item.name, name));
            }
        }
        bail!(
            GROUPING_ERROR,
            "a column must appear in the GROUP BY clause or be used in an aggregate function"
        )
    }
}

/// Returns an expression whose value depends only on the number of the current set, from 1.
fn by_set(number: ColId, sets: &[Set], value: impl Fn(&Set) -> Value, ty: Type) -> Expr {
    let values = Expr::constant(Value::array(sets.iter().map(value)), ty.clone().array());
    Expr::new(Kind::Element, vec![values, Expr::column(number, Type::Int8)], ty)
}

fn grouping_mask(call: &Expr, keys: &[Key], sets: &[Set], number: Option<ColId>) -> Result<Expr> {
    let positions = call.args.iter().map(|arg| keys.iter().position(|key| key.value == *arg));
    let positions =
        positions.collect::<Option<Vec<_>>>().filter(|all| all.len() < 32).ok_or_else(|| {
            error!(
                GROUPING_ERROR,
                "arguments to GROUPING must be grouping expressions of the associated query level"
            )
            .at(call.location)
        })?;
    let mask = |set: &Set| {
        Value::Int(positions.iter().fold(0, |mask, at| mask << 1 | i64::from(!set.contains(at))))
    };
    Ok(match number {
        Some(number) => by_set(number, sets, mask, Type::Int4),
        None => Expr::constant(mask(&sets[0]), Type::Int4),
    })
}
