//! What names mean at a point in a query.

use ledgerline_catalog::Oid;
use ledgerline_value::{Field, Result, SqlError, Type, bail, builtin, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{ColumnRef, WindowDef};

use super::merged_keys::Merged;
use super::select::Locking;
use super::with::NamedQuery;
use super::{Binder, Location, Outputs, strings};
use crate::expr::{ColId, Expr, Kind};

/// A clause, and what may appear in it.
#[derive(Clone, Copy)]
pub struct ExprContext {
    pub(super) name: &'static str,
    pub(super) aggregates: bool,
    pub(super) windows: bool,
    pub(super) sets: bool,
    /// Whether a literal may become a parameter (`parameterize.rs`).
    pub(super) parameterizes: bool,
}

impl ExprContext {
    pub(super) const OUTPUT: ExprContext = ExprContext {
        name: "SELECT",
        aggregates: true,
        windows: true,
        sets: true,
        parameterizes: false,
    };

    pub const fn plain(name: &'static str) -> ExprContext {
        ExprContext { name, aggregates: false, windows: false, sets: false, parameterizes: false }
    }

    pub(super) const fn parameterizing(name: &'static str) -> ExprContext {
        ExprContext { parameterizes: true, ..ExprContext::plain(name) }
    }
}

/// The scope of one `SELECT`, or of one write.
pub(super) struct Level {
    pub items: Vec<Item>,
    pub ctes: Vec<NamedQuery>,
    pub windows: Vec<WindowDef>,
    pub locking: Locking,
    pub place: ExprContext,
    pub merged: Merged,
    pub has_grouping_sets: bool,
    /// Each `tableoid` that is named in a subquery of the clauses that read grouping sets.
    pub inner_oids: Vec<Expr>,
    /// Where a name stands for a whole row, which is otherwise like a `ROW` of its columns.
    pub whole_rows: Vec<i32>,
    /// Set for the clauses that read grouping sets, in which `n` and `n::bigint` are two keys.
    pub keeps_casts: bool,
    /// Whether PostgreSQL would keep this `SELECT` apart from a statement that reads it: its select list
    /// is volatile, or it has a clause other than `FROM` and `WHERE`.
    pub is_staged: bool,
    /// Set if it is a write that goes through views to another relation.
    pub written: Option<std::sync::Arc<super::write_view::WrittenViews>>,
    /// Whether it is a write that reads a column of the relation that it writes.
    pub reads_written: bool,
    /// Columns with lower ids belong to enclosing queries.
    first_id: usize,
}

/// A table, subquery, function or join in a `FROM` clause.
#[derive(Clone, Default)]
pub(super) struct Item {
    /// The name that qualifies the item's columns. It is empty for a join without an alias.
    pub name: String,
    /// Set if it may also be named with its schema.
    pub schema: Option<String>,
    /// Where it was written, if it is a relation in `FROM` that goes by its own name.
    pub mention: Option<Location>,
    pub columns: Vec<(String, Expr)>,
    /// Inside a join, whose own item answers for unqualified names.
    pub qualified_only: bool,
    pub row_type: Option<Type>,
    /// Whether the item is a function that returns no row type, whose name is then its one value.
    pub is_scalar: bool,
    /// For a join, whose whole row PostgreSQL takes for the list of its columns.
    pub is_join: bool,
    /// The item's `tableoid`, if it is a relation.
    pub oid: Option<Oid>,
    /// The mention, if the item is a table. A partitioned one has a `tableoid` for each leaf.
    pub table: Option<std::sync::Arc<crate::logical::Table>>,
    /// A column that is null when the whole row is, if the item is on the nullable side of an outer
    /// join.
    pub presence: Option<ColId>,
    /// The column for `xmax` in the `RETURNING` of an `INSERT`, which tells an insert from an
    /// update.
    pub xmax: Option<ColId>,
}

impl Item {
    pub fn new(name: &str, columns: Vec<(String, Expr)>) -> Item {
        Item { name: name.to_owned(), columns, ..Item::default() }
    }

    fn column(&self, name: &str) -> Result<Option<Expr>> {
        let mut found = self.columns.iter().filter(|(other, _)| other == name);
        match (found.next(), found.next()) {
            (_, Some(_)) => Err(ambiguous(name)),
            (None, None) if name == "tableoid" => {
                let of_leaf = self
                    .table
                    .as_ref()
                    .and_then(|it| Some(it.partitions.as_ref()?.table_oid(0, &it.columns)));
                let oid = of_leaf.or(self.oid.map(|oid| Expr::constant(oid, Type::Oid)));
                Ok(oid.map(|oid| self.unless_absent(oid)))
            }
            (None, None) if name == "xmax" => Ok(self.xmax.map(|id| Expr::column(id, Type::Xid))),
            (first, None) => Ok(first.map(|(_, expr)| expr.clone())),
        }
    }

    pub fn whole_row(&self) -> Expr {
        if self.is_scalar {
            return self.columns[0].1.clone();
        }
        let field = |(name, expr): &(String, Expr)| Field::of(name, expr.full_type());
        let anonymous = || Type::record_of(self.columns.iter().map(field).collect::<Vec<_>>());
        let ty = self.row_type.clone().unwrap_or_else(anonymous);
        let Type::Composite(composite) = &ty else { unreachable!("a row type is composite") };
        let values = self.columns.iter().map(|(_, expr)| expr.clone()).collect();
        self.unless_absent(Expr::new(Kind::Row(composite.fields.clone()), values, ty.clone()))
    }

    /// Wraps `value` so that it is null where an outer join found no row for this item.
    fn unless_absent(&self, value: Expr) -> Expr {
        let (Some(presence), ty) = (self.presence, value.ty.clone()) else { return value };
        let present = Expr::column(presence, Type::Bool);
        Expr::new(Kind::Case, vec![present, value, Expr::null(ty.clone())], ty)
    }
}

const VARIABLE_OR_COLUMN: &str = "It could refer to either a PL/pgSQL variable or a table column.";

fn ambiguous(name: &str) -> SqlError {
    error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
}

fn missing_table(name: &str) -> SqlError {
    error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{name}\"")
}

pub(super) fn is_star(reference: &ColumnRef) -> bool {
    matches!(
        reference.fields.last().and_then(|field| field.node.as_ref()),
        Some(NodeEnum::AStar(_))
    )
}

/// Selects a field, by name, of a record whose type is known.
pub(super) fn field_of(record: &Expr, name: &str) -> Option<Expr> {
    let Type::Composite(ty) = &record.ty else { return None };
    let at = ty.fields.iter().position(|field| field.name == name)?;
    Some(field_at(record, at, &ty.fields[at]))
}

pub(super) fn field_at(record: &Expr, at: usize, field: &Field) -> Expr {
    let value = || Expr::new(Kind::Field(at), vec![record.clone()], field.ty.clone());
    match record.kind {
        Kind::Row(_) => record.args[at].clone(),
        // A variable's statement is compiled again when the modifiers of its fields change.
        Kind::Param(_) => value().with_typmod(field.typmod),
        // Anonymous records that differ only in their modifiers have one type, so the modifiers in
        // that type say nothing about the values.
        _ if record.ty.oid() == Type::Record.oid() => value(),
        _ => value().with_typmod(field.typmod),
    }
}

impl Binder<'_> {
    /// A whole row without the test of its presence. Its fields need none, since an outer join that
    /// finds no row makes the columns null.
    pub(super) fn for_fields<'e>(&self, record: &'e Expr) -> &'e Expr {
        let mut items = self.levels.iter().flat_map(|level| &level.items);
        match (&record.kind, &record.args[..]) {
            (Kind::Case, [Expr { kind: Kind::Column(id), .. }, row, _])
                if items.any(|item| item.presence == Some(*id)) =>
            {
                row
            }
            _ => record,
        }
    }

    /// Returns all the fields of a record, each of which may hold a copy of the record's
    /// expression.
    pub(super) fn expand_record(&mut self, record: &Expr) -> Result<Outputs> {
        let Type::Composite(ty) = &record.ty else {
            bail!(WRONG_OBJECT_TYPE, "type {} is not composite", record.ty);
        };
        self.confirm_held_value(record)?;
        let fields = ty.fields.iter().enumerate().map(|(at, field)| {
            let value = field_at(self.for_fields(record), at, field);
            // SQL that is stored with the star must go on having just these fields.
            self.note_named_field(&record.ty, &field.name);
            self.count_nodes(value.size())?;
            Ok((field.name.clone(), value))
        });
        fields.collect()
    }

    /// Binds one query level. Its own names hide those of the enclosing ones.
    pub(crate) fn in_level<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.levels.push(Level {
            items: Vec::new(),
            ctes: Vec::new(),
            windows: Vec::new(),
            locking: Locking::default(),
            place: ExprContext::OUTPUT,
            merged: Merged::default(),
            has_grouping_sets: false,
            inner_oids: Vec::new(),
            whole_rows: Vec::new(),
            keeps_casts: false,
            is_staged: false,
            written: None,
            reads_written: false,
            first_id: self.found.names.len(),
        });
        let result = self.descend(bind);
        self.levels.pop();
        result
    }

    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("binding happens inside a level")
    }

    /// Returns the position in `levels` of the query that a column belongs to.
    pub(super) fn level_of(&self, id: ColId) -> usize {
        match self.outer_aggregates.iter().find(|(column, ..)| *column == id) {
            Some((_, level, _)) => *level,
            None => self.levels.iter().rposition(|level| level.first_id <= id.0).unwrap_or(0),
        }
    }

    pub(super) fn is_local(&self, id: ColId) -> bool {
        self.level_of(id) + 1 == self.levels.len()
    }

    /// Binds with these as the only items of the current level.
    pub(super) fn seeing<T>(
        &mut self,
        items: &mut Vec<Item>,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        std::mem::swap(&mut self.level().items, items);
        let result = bind(self);
        std::mem::swap(&mut self.level().items, items);
        result
    }

    pub(crate) fn in_place<T>(
        &mut self,
        place: ExprContext,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = std::mem::replace(&mut self.level().place, place);
        let result = bind(self);
        self.level().place = outer;
        result
    }

    /// Finds the item that a qualifier names. `qualifier` ends with the item's name, and may have
    /// its schema before that.
    pub(super) fn find_item(&self, qualifier: &[&str]) -> Result<Option<&Item>> {
        let Some((name, schema)) = qualifier.split_last() else { return Ok(None) };
        for level in self.levels.iter().rev() {
            let mut named = level.items.iter().filter(|item| {
                item.name == *name
                    && schema.last().is_none_or(|s| item.schema.as_deref() == Some(s))
            });
            let Some(first) = named.next() else { continue };
            if named.any(|other| other.schema.is_some() && other.schema != first.schema) {
                bail!(AMBIGUOUS_ALIAS, "table reference \"{name}\" is ambiguous");
            }
            return Ok(Some(first));
        }
        Ok(None)
    }

    /// Tells whether the current level has a column of this name, without looking in enclosing
    /// ones.
    pub(super) fn has_local_column(&mut self, name: &str) -> bool {
        let mut items = self.level().items.iter().filter(|item| !item.qualified_only);
        items.any(|item| item.columns.iter().any(|(other, _)| other == name))
    }

    fn find_column(&self, qualifier: &[&str], name: &str) -> Result<Option<Expr>> {
        if !qualifier.is_empty() {
            return self.find_item(qualifier)?.map_or(Ok(None), |item| item.column(name));
        }
        for level in self.levels.iter().rev() {
            let mut found = None;
            for item in level.items.iter().filter(|item| !item.qualified_only) {
                if let Some(column) = item.column(name)?
                    && found.replace(column).is_some()
                {
                    return Err(ambiguous(name));
                }
            }
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(self.find_item(&[name])?.map(Item::whole_row))
    }

    pub(super) fn find_variable(&self, parts: &[&str]) -> Option<Expr> {
        let read = |it: crate::Variable| self.variable(it.slot, it.ty).with_typmod(it.typmod);
        let find = |label, name| self.variables?.find(label, name).map(read);
        let found = match *parts {
            [name] => find(None, name),
            [first, second] if self.variables?.is_labelled(first, second) => {
                find(Some(first), second)
            }
            [first, second] => field_of(&read(self.variables?.find_row(first)?), second),
            [label, record, field] => field_of(&find(Some(label), record)?, field),
            _ => None,
        }?;
        if let Kind::Param(slot) = found.kind {
            self.variables?.note_whole(slot);
        }
        Some(found)
    }

    /// For a name that can only be a column's, but which PostgreSQL resolves as any other.
    pub(super) fn refuse_variable(&self, column: &str) -> Result<()> {
        match self
            .variables
            .filter(|it| !it.yields_to_columns())
            .and_then(|it| it.find(None, column))
        {
            Some(_) => Err(ambiguous(column).with_detail(VARIABLE_OR_COLUMN)),
            None => Ok(()),
        }
    }

    fn is_cursor(&self, variable: &Expr) -> bool {
        let Kind::Param(slot) = variable.kind else { return false };
        self.variables.is_some_and(|variables| variables.is_cursor(slot))
    }

    pub(super) fn column_ref(&mut self, reference: &ColumnRef) -> Result<Expr> {
        let found = self.resolve_column(reference)?;
        self.refer_to([&found])?;
        self.note_column(reference, [&found]);
        if let (Kind::Row(_) | Kind::Case, Some(level)) = (&found.kind, self.levels.last_mut()) {
            level.whole_rows.push(reference.location);
        }
        if found.as_column().is_none() && strings(&reference.fields).last() == Some(&"tableoid") {
            self.table_oids.extend(found.as_constant().cloned());
            for level in self.levels.iter_mut().rev().skip(1).filter(|level| level.keeps_casts) {
                level.inner_oids.push(found.clone());
            }
        }
        if let (Kind::Field(at), [record]) = (&found.kind, &found.args[..])
            && let (Kind::Param(_), Type::Composite(row)) = (&record.kind, &record.ty)
        {
            self.note_named_field(&record.ty, &row.fields[*at].name);
        }
        Ok(found)
    }

    fn resolve_column(&self, reference: &ColumnRef) -> Result<Expr> {
        let parts = strings(&reference.fields);
        if is_star(reference) {
            let row =
                self.find_item(&parts)?.map(Item::whole_row).or_else(|| self.find_variable(&parts));
            return row.ok_or_else(|| missing_table(parts.last().unwrap_or(&"*")));
        }
        let (name, qualifier) = parts.split_last().ok_or_else(super::malformed)?;
        let yields = self.variables.is_some_and(|variables| variables.yields_to_columns());
        match (self.find_column(qualifier, name)?, self.find_variable(&parts)) {
            (Some(_), Some(_)) if !yields => {
                Err(ambiguous(&parts.join(".")).with_detail(VARIABLE_OR_COLUMN))
            }
            (None, Some(variable)) if self.is_cursor(&variable) => {
                Err(SqlError::unsupported("reading a cursor variable in an expression"))
            }
            (Some(found), _) | (None, Some(found)) => Ok(found),
            (None, None) => Err(self.unknown_column(qualifier, name)),
        }
    }

    fn unknown_column(&self, qualifier: &[&str], name: &str) -> SqlError {
        if matches!(name, "ctid" | "xmin" | "xmax" | "cmin" | "cmax") {
            return SqlError::unsupported(format!("the system column \"{name}\""));
        }
        let is_triggers_row = matches!(qualifier, ["new" | "old"]) && self.variables.is_some();
        if name == "tableoid" && (is_triggers_row || self.in_stored_sql) {
            return SqlError::unsupported("tableoid in a trigger or in a table's definition")
                .with_hint("A trigger's function has it in TG_RELID.");
        }
        let Some(table) = qualifier.last() else {
            return error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist");
        };
        if let Ok(Some(item)) = self.find_item(qualifier) {
            let row = [item.whole_row().ty];
            let mut routines =
                self.env.catalog.find_functions(&self.path, "", name).into_iter().flatten();
            if name.contains("json") && builtin::function(name, &row).is_ok()
                || routines.any(|it| it.input_types() == row)
            {
                return SqlError::unsupported("calling a function as if it were a column");
            }
            return error!(UNDEFINED_COLUMN, "column {table}.{name} does not exist");
        }
        match self.find_variable(qualifier).map(|variable| variable.ty) {
            Some(Type::Composite(_)) => {
                error!(UNDEFINED_COLUMN, "record \"{table}\" has no field \"{name}\"")
            }
            Some(Type::Record) => {
                error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "record \"{table}\" is not assigned yet")
            }
            _ => missing_table(table),
        }
    }

    /// Returns the columns that `*` or `name.*` stands for.
    pub(super) fn expand_star(&mut self, reference: &ColumnRef) -> Result<Vec<(String, Expr)>> {
        let columns = self.resolve_star(reference)?;
        self.count_nodes(columns.len())?;
        self.refer_to(columns.iter().map(|(_, column)| column))?;
        self.note_column(reference, columns.iter().map(|(_, column)| column));
        if let Some(choices) = self.choices() {
            let names = columns.iter().map(|(name, _)| name.clone());
            choices.stars.insert(reference.location, names.collect());
        }
        Ok(columns)
    }

    fn resolve_star(&mut self, reference: &ColumnRef) -> Result<Vec<(String, Expr)>> {
        let parts = strings(&reference.fields);
        let Some(name) = parts.last() else {
            let items = &self.level().items;
            if items.is_empty() {
                bail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
            }
            let visible = items.iter().filter(|item| !item.qualified_only);
            return Ok(visible.flat_map(|item| item.columns.iter().cloned()).collect());
        };
        if let Some(item) = self.find_item(&parts)? {
            return Ok(item.columns.clone());
        }
        let record = self.find_variable(&parts).filter(|it| matches!(it.ty, Type::Composite(_)));
        self.expand_record(&record.ok_or_else(|| missing_table(name))?)
    }
}
