//! Binding `INSERT`, `UPDATE` and `DELETE`.

use std::sync::Arc;

use ledgerline_catalog::{
    Column, ColumnId, Identity, LockMode, Privileges, Relation, RelationKind, TreeId,
};
use ledgerline_value::{Reason, Result, SqlError, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    InferClause, InsertStmt, Node, OnConflictAction, OnConflictClause, OverridingKind, RangeVar,
    ResTarget, ReturningClause, SubLinkType,
};

use super::limits::check_width;
use super::pulled_up::Moved;
use super::row_security::Origin;
use super::select::has_effects;
use super::shared_keys::varies;
use super::write_rules::{affected_generated, is_ruled_out};
use super::write_view::{Base, Depth};
use super::{Binder, ExprContext, each, inner, naming, required, subquery};
use crate::Command;
use crate::expr::{ColumnSet, Expr, implies};
use crate::logical::{
    Action, Assignments, BoundIndex, ConflictUpdate, Logical, OnConflict, Table, Write,
};
use crate::write_rules::Target;

/// The named outputs of a write, which are `None` without `RETURNING`.
type Returned = Option<Vec<(String, Expr)>>;

/// An insert's rows of values over a source, in which `None` is `DEFAULT`.
struct Inserted {
    source: Logical,
    given: Vec<Vec<Option<Expr>>>,
    /// Whether the values are computed before any default, so that `lastval()` there is not yet the new
    /// row's own id. PostgreSQL does so for several rows of `VALUES`, and for a query that it cannot
    /// merge into the insert. All else goes in the table's order.
    is_made_first: bool,
}

fn is_default(node: &Node) -> bool {
    matches!(node.node, Some(NodeEnum::SetToDefault(_)))
}

fn column_named(relation: &Relation, target: &ResTarget) -> Result<ColumnId> {
    relation.column_id(&target.name).ok_or_else(|| {
        error!(
            UNDEFINED_COLUMN,
            "column \"{}\" of relation \"{}\" does not exist", target.name, relation.name
        )
        .at(target.location)
    })
}

/// To assign `DEFAULT` to a generated column fires its triggers, but does not by itself compute it again.
fn keep_generated_values(table: &Table, target: &mut Target, assignments: &mut Assignments) {
    let assigned: Vec<_> = assignments.iter().map(|(id, _)| *id).collect();
    let affected = affected_generated(&table.relation, &assigned);
    target.generated.retain(|(id, _)| affected.contains(id));
    for (id, value) in assignments {
        if table.relation.columns[*id].generated && !affected.contains(id) {
            *value = value.stored_in(table.columns[*id]);
        }
    }
}

fn generated_detail(column: &Column) -> String {
    let what = if column.generated {
        "a generated column"
    } else {
        "an identity column defined as GENERATED ALWAYS"
    };
    format!("Column \"{}\" is {what}.", column.name)
}

/// Fails for a column that takes no value but its own default.
pub(super) fn require_assignable(column: &Column) -> Result<()> {
    if column.generated || column.identity == Some(Identity::Always) {
        return Err(error!(
            GENERATED_ALWAYS,
            "column \"{}\" can only be updated to DEFAULT", column.name
        )
        .with_detail(generated_detail(column)));
    }
    Ok(())
}

/// The lists of a `VALUES` that has no other clause.
fn plain_values(source: &Node) -> Option<&[Node]> {
    let Some(NodeEnum::SelectStmt(select)) = &source.node else { return None };
    let is_plain = !select.values_lists.is_empty()
        && select.sort_clause.is_empty()
        && select.locking_clause.is_empty()
        && (&select.limit_count, &select.limit_offset, &select.with_clause)
            == (&None, &None, &None);
    is_plain.then_some(&select.values_lists)
}

/// Whether an identity column draws its own value, whatever an insert has in its place.
fn takes_only_default(column: &Column, overriding: OverridingKind) -> bool {
    match overriding {
        OverridingKind::OverridingSystemValue => false,
        OverridingKind::OverridingUserValue => column.identity.is_some(),
        _ => column.identity == Some(Identity::Always),
    }
}

/// PostgreSQL makes the calls whose values `OVERRIDING USER VALUE` discards, which a row has no place for.
fn refuse_discarded_calls(
    relation: &Relation,
    columns: &[ColumnId],
    given: &[Vec<Option<Expr>>],
) -> Result<()> {
    let mut values = given.iter().flat_map(|row| columns.iter().zip(row));
    // A query computes its volatile outputs, but not an unread subquery that would run only once.
    let is_call = |it: &Expr| it.waits && varies(it) && (given.len() > 1 || !it.is_volatile());
    if values.any(|(&id, it)| {
        relation.columns[id].identity.is_some() && it.as_ref().is_some_and(is_call)
    }) {
        let what =
            "a volatile call that OVERRIDING USER VALUE discards from a subquery or several rows";
        return Err(SqlError::unsupported(what).with_hint("Leave the identity column out."));
    }
    Ok(())
}

impl Binder<'_> {
    pub fn write(&mut self, statement: &NodeEnum) -> Result<(Write, Returned)> {
        self.in_level(|binder| match statement {
            NodeEnum::InsertStmt(insert) => {
                binder.with(insert.with_clause.as_ref())?;
                let table =
                    binder.written_table(required(&insert.relation)?, Command::Insert)?.table;
                let (action, is_merged) = binder.insert(insert, &table)?;
                let mut bound = binder.finish_write(
                    table,
                    Command::Insert,
                    action,
                    &insert.returning_clause,
                )?;
                if let Action::Insert { source, rows, .. } = &mut bound.0.action
                    && is_merged
                    && rows[0].iter().any(has_effects)
                {
                    let is_whole = binder.levels.len() == 1;
                    let which = if is_whole { Moved::CallsInWith } else { Moved::Calls };
                    binder.pull_up(source, &mut rows[0], which)?;
                }
                Ok(bound)
            }
            NodeEnum::UpdateStmt(update) => {
                binder.with(update.with_clause.as_ref())?;
                let Base { table, rows } =
                    binder.written_table(required(&update.relation)?, Command::Update)?;
                let (source, recheck) =
                    binder.victims(&table, rows, &update.from_clause, &update.where_clause)?;
                let assignments = Some(binder.assignments(&table, &update.target_list)?);
                let action = Action::Change { source, recheck, assignments };
                binder.finish_write(table, Command::Update, action, &update.returning_clause)
            }
            NodeEnum::DeleteStmt(delete) => {
                binder.with(delete.with_clause.as_ref())?;
                let Base { table, rows } =
                    binder.written_table(required(&delete.relation)?, Command::Delete)?;
                let (source, recheck) =
                    binder.victims(&table, rows, &delete.using_clause, &delete.where_clause)?;
                let action = Action::Change { source, recheck, assignments: None };
                binder.finish_write(table, Command::Delete, action, &delete.returning_clause)
            }
            NodeEnum::MergeStmt(merge) => {
                binder.with(merge.with_clause.as_ref())?;
                let table = binder.written_table(required(&merge.relation)?, Command::Merge)?.table;
                let action = binder.merge(merge, &table)?;
                binder.finish_write(table, Command::Merge, action, &None)
            }
            other => Err(SqlError::unsupported(naming::kind(other))),
        })
    }

    /// Looks up the relation that a statement writes, and makes it the level's first item.
    fn written_table(&mut self, name: &RangeVar, command: Command) -> Result<Base> {
        let relation = self.relation(name).map_err(|error| error.at(name.location))?;
        let (word, privilege) = match command {
            Command::Insert => ("INSERT", Privileges::INSERT),
            Command::Update => ("UPDATE", Privileges::UPDATE),
            Command::Merge => ("MERGE", Privileges::NONE),
            _ => ("DELETE", Privileges::DELETE),
        };
        match relation.kind {
            RelationKind::View(_) if command == Command::Merge => {
                return Err(SqlError::unsupported("MERGE on a view"));
            }
            _ if command == Command::Merge && relation.rules().iter().any(|rule| rule.enabled) => {
                return Err(SqlError::unsupported("MERGE on a table that has rules"));
            }
            RelationKind::System => {
                return Err(SqlError::unsupported(format!("{word} on a system table")));
            }
            _ if relation.takes_writes() => self.require(&relation, privilege, [])?,
            _ => {
                bail!(WRONG_OBJECT_TYPE, "cannot change {} \"{}\"", relation.noun(), relation.name)
            }
        }
        self.found.modifies = Some(word);
        // How a view takes a stored body's write is settled when that runs. A dump makes triggers later.
        let depth = if self.found.references.is_some() { Depth::Named } else { Depth::Base };
        let base = self.open_written(&relation, name, command, depth)?;
        self.require_on_written(&base.table.relation, privilege, [])?;
        Ok(base)
    }

    /// Returns the column of `base` that a name in `SET` or in an insert's list means.
    fn written_column(
        &mut self,
        base: &Relation,
        target: &ResTarget,
        command: Command,
    ) -> Result<ColumnId> {
        match &self.level().written {
            Some(views) => views.origin(column_named(views.named(), target)?, command),
            None => column_named(base, target),
        }
    }

    /// The columns that an insert's `width` values are for, in their order. One that is given in parts repeats.
    fn given_columns(
        &mut self,
        relation: &Relation,
        named: &[Node],
        width: usize,
    ) -> Result<Vec<ColumnId>> {
        let mut columns = Vec::new();
        for target in each!(named, ResTarget) {
            let id = self.written_column(relation, target, Command::Insert)?;
            let mut earlier = each!(named, ResTarget).take(columns.len());
            let overlaps = |it: &ResTarget| {
                it.name == target.name
                    && (it.indirection.is_empty() || target.indirection.is_empty())
            };
            if columns.contains(&id) && earlier.any(|it| overlaps(it)) {
                return Err(error!(
                    DUPLICATE_COLUMN,
                    "column \"{}\" specified more than once", target.name
                )
                .at(target.location));
            }
            columns.push(id);
        }
        let unnamed = if named.is_empty() { width } else { 0 };
        let Some(views) = &self.level().written else {
            columns.extend(relation.live_columns().map(|(id, _)| id).take(unnamed));
            return Ok(columns);
        };
        for (id, _) in views.named().live_columns().take(unnamed) {
            columns.push(views.origin(id, Command::Insert)?);
        }
        // A view may show one column twice.
        let mut targets = each!(named, ResTarget);
        for id in &columns {
            let is_whole = targets.next().is_none_or(|it| it.indirection.is_empty());
            if is_whole && columns.iter().filter(|it| *it == id).count() > 1 {
                let name = &relation.columns[*id].name;
                bail!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\"");
            }
        }
        Ok(columns)
    }

    /// Refuses what cannot be left undone when a rule does nothing instead of a write.
    fn allow_doing_nothing(&self, table: &Relation, returns: bool) -> Result<()> {
        let name = &table.name;
        let is_key_action = self.reader.is_none() && self.found.references.is_none();
        if is_key_action {
            let what = format!("a foreign key's action that a rule of \"{name}\" would skip");
            Err(SqlError::unsupported(what))
        } else if returns {
            Err(SqlError::unsupported(format!("RETURNING where a rule of \"{name}\" does nothing")))
        } else if self.levels.len() > 1 || !self.found.writes.is_empty() {
            Err(SqlError::unsupported(
                "a DO INSTEAD NOTHING rule in a statement that writes in WITH",
            ))
        } else {
            Ok(())
        }
    }

    /// As in PostgreSQL 15, an update that `is_clause` of an upsert or a `MERGE` counts as assigning
    /// every generated column.
    pub(super) fn write_target(
        &mut self,
        table: &Table,
        event: Command,
        assignments: Option<&Assignments>,
        is_clause: bool,
    ) -> Result<Target> {
        let mut assigned: Vec<_> = assignments.into_iter().flatten().map(|(id, _)| *id).collect();
        let generated = table.relation.live_columns().filter(|(_, it)| is_clause && it.generated);
        assigned.extend(generated.map(|(id, _)| id));
        if table.relation.view().is_some() || is_ruled_out(&table.relation, event) {
            return Target::unstored(self.env, &table.relation, event, &assigned);
        }
        let target = Target::with_partitions(self.env, &table.relation, event, &assigned)?;
        for key in &target.parents {
            self.note_lock(key.parent, LockMode::RowShare);
        }
        // A partition that left the child before its check would take unchecked rows with it.
        for key in &target.children {
            if self.env.catalog.relation(key.child).is_some_and(|it| it.is_partitioned()) {
                self.note_lock(key.child, LockMode::RowShare);
            }
        }
        Ok(target)
    }

    fn finish_write(
        &mut self,
        table: Arc<Table>,
        event: Command,
        mut action: Action,
        returning: &Option<ReturningClause>,
    ) -> Result<(Write, Returned)> {
        let mut returned = None;
        let mut xmax = None;
        if let Some(clause) = returning {
            if !clause.options.is_empty() {
                return Err(SqlError::unsupported("RETURNING WITH"));
            }
            let is_table = self.level().items[0].table.is_some();
            xmax = (event == Command::Insert && is_table).then(|| self.new_column("xmax"));
            self.level().items[0].xmax = xmax;
            let outputs = self.outputs(ExprContext::plain("RETURNING"), &clause.exprs)?;
            if outputs.is_empty() {
                bail!(SYNTAX_ERROR, "RETURNING must have at least one column");
            }
            returned =
                Some(self.settled(super::Query { logical: Logical::unit(), outputs })?.outputs);
        }
        let returning: Option<Vec<_>> =
            returned.as_ref().map(|outputs| outputs.iter().map(|(_, expr)| expr.clone()).collect());
        let read = ColumnSet::read_by(returning.iter().flatten());
        let mut assigned = None;
        if let Action::Change { assignments: Some(assignments), .. } = &action {
            assigned = Some(assignments);
        }
        let xmax = xmax.filter(|id| read.contains(*id));
        if xmax.is_some() {
            self.require(&table.relation, Privileges::SELECT, [])?;
        }
        self.require_readable(&table.relation, &table.columns, &read)?;
        let reads_rows = self.level().reads_written
            || xmax.is_some()
            || matches!(&action, Action::Insert { on_conflict: Some(it), .. } if !it.takes_any);
        let reads_rows =
            (reads_rows || event != Command::Insert) && self.require_readable_views(reads_rows)?;
        let mut target = self.write_target(&table, event, assigned, false)?;
        self.add_policy_checks(&table, &mut target, Origin::Statement, reads_rows)?;
        if let Action::Change { source, .. } = &mut action
            && table.has_row_security
        {
            self.limit_victims(source, event, reads_rows)?;
        }
        if let Action::Change { assignments: Some(assignments), .. } = &mut action {
            keep_generated_values(&table, &mut target, assignments);
        }
        if let Action::Change { source, .. } = &mut action
            && is_ruled_out(&table.relation, event)
        {
            self.allow_doing_nothing(&table.relation, returning.is_some())?;
            *source = Logical::Values { rows: Vec::new(), columns: source.made().iter().collect() };
        }
        let views = self.level().written.as_ref().filter(|_| event != Command::Delete);
        let view_checks = views.map(|it| it.checks()).unwrap_or_default();
        Ok((Write { table, target, action, returning, xmax, view_checks }, returned))
    }

    fn victims(
        &mut self,
        table: &Arc<Table>,
        rows: Logical,
        from: &[Node],
        condition: &Option<Box<Node>>,
    ) -> Result<(Logical, Vec<Expr>)> {
        let own = rows.made();
        let views = self.level().written.clone();
        let (rows, of_views) = match &views {
            Some(views) => views.beneath_barriers(rows),
            None => (rows, Vec::new()),
        };
        let joined = self.from(rows, from)?;
        // The check for SELECT on the table does not look into these items, so none may read it.
        let mut rest = &joined;
        while let Logical::Join { left, right, .. } = rest
            && !right.made().intersects(&own)
        {
            let read = right.free();
            if table.columns.iter().any(|id| read.contains(*id)) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "invalid reference to FROM-clause entry for table \"{}\"",
                    table.alias
                );
            }
            rest = left;
        }
        let terms = self.condition(ExprContext::parameterizing("WHERE"), condition.as_deref())?;
        self.require_readable(&table.relation, &table.columns, &ColumnSet::read_by(&terms))?;
        let source = subquery::filtered(joined, &[&of_views[..], &terms].concat());
        let Some(views) = views else { return Ok((source, terms)) };
        let recheck = views.recheck(terms);
        self.count_nodes(recheck.iter().map(Expr::size).sum())?;
        Ok((source, recheck))
    }

    pub(super) fn assignments(&mut self, table: &Table, list: &[Node]) -> Result<Assignments> {
        // Each assignment to an element of one column wraps the one before it.
        check_width("target lists", list.len())?;
        let relation = &table.relation;
        let mut assignments = Assignments::new();
        let (mut row, mut assigned_whole) = (Vec::new(), Vec::new());
        // Stands for a column that is assigned in part, which is not thereby read.
        let mut old = None;
        for target in each!(list, ResTarget) {
            let id = self.written_column(relation, target, Command::Update)?;
            let column = &relation.columns[id];
            let node = required(&target.val)?;
            let value = match inner(node)? {
                NodeEnum::MultiAssignRef(part) => {
                    if part.colno == 1 {
                        row = self.assigned_row(required(&part.source)?, part.ncolumns as usize)?;
                    }
                    row.get_mut(part.colno as usize - 1).and_then(Option::take)
                }
                _ => self.value_or_default(ExprContext::parameterizing("UPDATE"), node)?,
            };
            let earlier = assignments.iter().position(|(other, _)| *other == id);
            if value.is_some() {
                require_assignable(column)?;
            }
            let is_whole = target.indirection.is_empty();
            if earlier.is_some() && (is_whole || assigned_whole.contains(&id)) {
                bail!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", column.name);
            }
            // An earlier release let a part follow the whole, and what it stored must still run.
            assigned_whole.extend((is_whole && self.stored_uses.is_none()).then_some(id));
            let value = match value {
                value if !is_whole => {
                    let whole = earlier.map(|at| assignments.remove(at).1);
                    let old = *old.get_or_insert_with(|| self.new_column("old value"));
                    let whole = whole.unwrap_or_else(|| Expr::column(old, column.ty.clone()));
                    self.assign_part(whole, column, &target.indirection, value)?
                }
                Some(value) => self.assign(value, column)?,
                None => self.written_default(relation, id, Command::Update)?,
            };
            assignments.push((id, value));
        }
        // PostgreSQL computes them in the table's order, which `currval` after `nextval` can tell.
        assignments.sort_by_key(|(id, _)| *id);
        self.require_on_written(
            relation,
            Privileges::UPDATE,
            assignments.iter().map(|(id, _)| *id),
        )?;
        let read = ColumnSet::read_by(assignments.iter().map(|(_, value)| value));
        self.require_readable(relation, &table.columns, &read)?;
        for (id, value) in assignments.iter_mut().filter(|(id, _)| !assigned_whole.contains(id)) {
            *value = value.rewrite::<SqlError>(&mut |node| {
                Ok(old
                    .filter(|it| node.as_column() == Some(*it))
                    .map(|_| node.stored_in(table.columns[*id])))
            })?;
        }
        Ok(assignments)
    }

    fn value_or_default(&mut self, place: ExprContext, node: &Node) -> Result<Option<Expr>> {
        if is_default(node) { Ok(None) } else { self.expr_in(place, node).map(Some) }
    }

    /// Binds a list of values. In the result, `None` stands for `DEFAULT`.
    pub(super) fn written_values(
        &mut self,
        place: ExprContext,
        nodes: &[Node],
    ) -> Result<Vec<Option<Expr>>> {
        let mut values = Vec::new();
        for node in nodes {
            match self.in_place(place, |binder| binder.star(node))? {
                Some(columns) => values.extend(columns.into_iter().map(|(_, value)| Some(value))),
                None => values.push(self.value_or_default(place, node)?),
            }
        }
        Ok(values)
    }

    /// Binds the right side of `SET (a, b) = …`.
    fn assigned_row(&mut self, source: &Node, width: usize) -> Result<Vec<Option<Expr>>> {
        let values = match inner(source)? {
            NodeEnum::RowExpr(row) => {
                self.written_values(ExprContext::parameterizing("UPDATE"), &row.args)?
            }
            NodeEnum::SubLink(link) if link.sub_link_type() == SubLinkType::ExprSublink => {
                let row = self.row_subquery(link)?;
                // Each column runs it again, and must get the same row.
                if row.is_volatile() {
                    return Err(SqlError::unsupported(
                        "assigning several columns from a volatile subquery",
                    ));
                }
                self.expand_record(&row)?.into_iter().map(|(_, field)| Some(field)).collect()
            }
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"
            ),
        };
        if values.len() != width {
            bail!(SYNTAX_ERROR, "number of columns does not match number of values");
        }
        Ok(values)
    }

    /// Also gives whether its values are computed with the defaults, and not before them.
    fn insert(&mut self, insert: &InsertStmt, table: &Arc<Table>) -> Result<(Action, bool)> {
        let (relation, overriding) = (&table.relation, insert.r#override());
        let Inserted { mut source, mut given, is_made_first } =
            self.seeing(&mut Vec::new(), |binder| binder.inserted(&insert.select_stmt))?;
        let columns = self.given_columns(relation, &insert.cols, given[0].len())?;
        if is_made_first && overriding == OverridingKind::OverridingUserValue {
            refuse_discarded_calls(relation, &columns, &given)?;
        }
        let mut order = Vec::new();
        if given.len() > 1 {
            for &id in columns.iter().take(given[0].len()) {
                order.extend((!order.contains(&id)).then_some(id));
            }
            order.retain(|&id| !takes_only_default(&relation.columns[id], overriding));
        } else if is_made_first {
            // The other values cannot see a sequence. All are converted later, in the table's order.
            let mut computed = Vec::new();
            for value in given[0].iter_mut().flatten().filter(|it| it.waits) {
                let id = self.new_column("?column?");
                computed.push((id, std::mem::replace(value, value.stored_in(id))));
            }
            source = source.compute(computed);
        }
        let later: Vec<_> = (0..relation.columns.len()).filter(|id| !order.contains(id)).collect();
        order.extend(later);

        let rows = self.whole_rows(relation, &insert.cols, given, overriding)?;
        let on_conflict =
            insert.on_conflict_clause.as_ref().map(|clause| self.on_conflict(clause, table));
        let on_conflict = on_conflict.transpose()?.map(Box::new);
        Ok((Action::Insert { source, rows, order, on_conflict }, !is_made_first))
    }

    /// Puts the values `given` for the `named` columns in their places, and defaults in the others.
    pub(super) fn whole_rows(
        &mut self,
        relation: &Relation,
        named: &[Node],
        given: Vec<Vec<Option<Expr>>>,
        overriding: OverridingKind,
    ) -> Result<Vec<Vec<Expr>>> {
        let columns = self.given_columns(relation, named, given[0].len())?;
        // Check that the rows are all as wide, and that they fit the list.
        let width = given[0].len();
        if given.iter().any(|row| row.len() != width) {
            bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
        } else if width > columns.len() {
            bail!(SYNTAX_ERROR, "INSERT has more expressions than target columns");
        } else if width < named.len() {
            bail!(SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
        self.require_on_written(relation, Privileges::INSERT, columns[..width].iter().copied())?;
        // Put each value in its column, and fill the rest with defaults, each of which is bound
        // once.
        let mut defaults = vec![None; relation.columns.len()];
        let mut rows = Vec::new();
        for values in given {
            let mut row = vec![None; relation.columns.len()];
            let mut paths = each!(named, ResTarget).map(|target| &target.indirection);
            for (&id, mut value) in columns.iter().zip(values) {
                let column = &relation.columns[id];
                if let Some(path) = paths.next().filter(|path| !path.is_empty()) {
                    let whole = row[id].take().unwrap_or_else(|| Expr::null(column.ty.clone()));
                    value = Some(self.assign_part(whole, column, path, value)?);
                }
                let Some(value) = value else { continue };
                row[id] = self.inserted_value(value, column, overriding)?;
            }
            let filled =
                row.into_iter().enumerate().map(|(id, value)| match (value, &mut defaults[id]) {
                    (Some(value), _) => Ok(value),
                    (None, Some(default)) => self.copy(default),
                    (None, unbound) => Ok(unbound
                        .insert(self.written_default(relation, id, Command::Insert)?)
                        .clone()),
                });
            rows.push(filled.collect::<Result<Vec<Expr>>>()?);
        }
        Ok(rows)
    }

    /// Each row of a plain `VALUES` is converted by itself.
    fn inserted(&mut self, source: &Option<Box<Node>>) -> Result<Inserted> {
        let listed = |given: Vec<Vec<_>>| Inserted {
            source: Logical::unit(),
            is_made_first: given.len() > 1,
            given,
        };
        let Some(source) = source else { return Ok(listed(vec![Vec::new()])) };
        if let Some(lists) = plain_values(source) {
            let rows = each!(lists, List).map(|list| {
                self.written_values(ExprContext::parameterizing("VALUES"), &list.items)
            });
            return Ok(listed(rows.collect::<Result<_>>()?));
        }
        let (query, is_made_first) = self.staged_select_node(source, None)?;
        let given = vec![query.outputs.into_iter().map(|(_, value)| Some(value)).collect()];
        Ok(Inserted { source: query.logical, given, is_made_first })
    }

    /// Converts a value that is inserted into `column`. Returns `None` if the column takes its
    /// default after all.
    fn inserted_value(
        &mut self,
        value: Expr,
        column: &Column,
        overriding: OverridingKind,
    ) -> Result<Option<Expr>> {
        let value = self.assign(value, column)?;
        if column.identity.is_some() && overriding == OverridingKind::OverridingUserValue {
            return Ok(None);
        }
        let guarded = column.identity == Some(Identity::Always)
            && overriding != OverridingKind::OverridingSystemValue;
        if column.generated || guarded {
            let mut error = error!(
                GENERATED_ALWAYS,
                "cannot insert a non-DEFAULT value into column \"{}\"", column.name
            );
            error.hint = guarded.then(|| "Use OVERRIDING SYSTEM VALUE to override.".into());
            return Err(error.with_detail(generated_detail(column)));
        }
        Ok(Some(value))
    }

    fn on_conflict(&mut self, clause: &OnConflictClause, table: &Arc<Table>) -> Result<OnConflict> {
        if is_ruled_out(&table.relation, Command::Update) {
            return Err(SqlError::unsupported("ON CONFLICT on a table that has an UPDATE rule"));
        }
        let updates = clause.action() == OnConflictAction::OnconflictUpdate;
        let arbiters = match &clause.infer {
            Some(infer) => {
                self.require_on_written(&table.relation, Privileges::SELECT, [])?;
                self.arbiters(infer, table)?
            }
            None if updates => {
                return Err(error!(
                    SYNTAX_ERROR,
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name"
                )
                .with_hint("For example, ON CONFLICT (column_name).")
                .at(clause.location));
            }
            None => {
                let unique = table.relation.indexes().filter(|index| index.refuses_duplicates());
                unique.map(|index| index.tree).collect()
            }
        };
        if !updates {
            return Ok(OnConflict { arbiters, takes_any: clause.infer.is_none(), update: None });
        }
        let relation = &table.relation;
        let excluded: Vec<_> =
            relation.columns.iter().map(|column| self.new_column(&column.name)).collect();
        let proposed = self.excluded_item(table, &excluded)?;
        self.level().items.push(proposed);
        let assignments = self.assignments(table, &clause.target_list)?;
        let condition = Expr::all_of(
            self.condition(ExprContext::parameterizing("WHERE"), clause.where_clause.as_deref())?,
        );
        self.level().items.pop();
        let read = ColumnSet::read_by(assignments.iter().map(|(_, value)| value).chain(&condition));
        self.require_readable(relation, &table.columns, &ColumnSet::read_by(&condition))?;
        self.require_readable(relation, &excluded, &read)?;
        let mut target = self.write_target(table, Command::Update, Some(&assignments), true)?;
        self.add_policy_checks(table, &mut target, Origin::Conflict, true)?;
        let of_views = self.level().written.as_ref().map(|views| views.visibility_checks());
        if let Some(checks) = of_views.filter(|checks| !checks.is_empty()) {
            Arc::make_mut(target.policies.get_or_insert_default()).shown_row = checks;
        }
        Ok(OnConflict {
            arbiters,
            takes_any: clause.infer.is_none(),
            update: Some(ConflictUpdate { target, excluded, assignments, condition }),
        })
    }

    fn arbiters(&mut self, infer: &InferClause, table: &Table) -> Result<Vec<TreeId>> {
        let relation = &table.relation;
        let name = &infer.conname;
        // `ON CONSTRAINT` names its index directly.
        if !name.is_empty() {
            let index =
                relation.indexes().find(|index| index.name == *name && index.constraint.is_some());
            if let Some(index) = index.filter(|_| self.choices().is_some()) {
                self.note_use(index.oid);
            }
            let keys = index.iter().flat_map(|index| &index.keys);
            self.require_on_written(
                relation,
                Privileges::SELECT,
                keys.filter_map(|key| key.column()),
            )?;
            // A dump makes a routine before it attaches the partitions' parts of the key.
            if index.is_some_and(|index| !index.valid) && self.found.references.is_some() {
                return Ok(Vec::new());
            }
            return index.map(|index| vec![index.tree]).ok_or_else(|| {
                error!(
                    UNDEFINED_OBJECT,
                    "constraint \"{name}\" for table \"{}\" does not exist", relation.name
                )
            });
        }
        // Otherwise, bind the conflict target's keys and its `WHERE`.
        let mut keys = Vec::new();
        for element in each!(infer.index_elems, IndexElem) {
            let column = self.level().items[0].columns.iter().find(|it| it.0 == element.name);
            keys.push(match (&element.expr, column.map(|it| it.1.clone())) {
                (Some(expr), _) => self.expr_in(ExprContext::plain("index expressions"), expr)?,
                (None, Some(column)) => {
                    self.refuse_variable(&element.name)?;
                    self.refuse_forbidden([&column])?;
                    column
                }
                (None, None) => {
                    bail!(UNDEFINED_COLUMN, "column \"{}\" does not exist", element.name)
                }
            });
        }
        let terms =
            self.condition(ExprContext::plain("index predicates"), infer.where_clause.as_deref())?;
        self.require_readable(
            relation,
            &table.columns,
            &ColumnSet::read_by(keys.iter().chain(&terms)),
        )?;
        // An arbiter is a unique index with exactly those keys, whose predicate the `WHERE`
        // implies.
        let fits = |index: &&BoundIndex| {
            index.unique
                && index.keys.iter().all(|(key, _)| keys.contains(key))
                && keys.iter().all(|key| index.keys.iter().any(|(other, _)| other == key))
                && index.predicate.iter().all(|term| implies(self.env, &terms, term))
        };
        let arbiters: Vec<_> = table.indexes.iter().filter(fits).map(|index| index.tree).collect();
        // A dump makes a routine before the indexes that its body will find when it runs.
        if arbiters.is_empty() && self.found.references.is_none() && self.found.denial.is_none() {
            let error = error!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            );
            return Err(error.with_reason(Reason::NoArbiter));
        }
        Ok(arbiters)
    }
}
