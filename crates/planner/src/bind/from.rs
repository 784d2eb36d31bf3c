//! Binding `FROM`.

use std::sync::Arc;

use ledgerline_catalog::{LockMode, Privileges, Relation, RelationKind};
use ledgerline_value::{Field, Result, SqlError, Type, Value, bail, error, key};
use pg_query::NodeEnum;
use pg_query::protobuf::{Alias, JoinExpr, JoinType, Node, RangeFunction, RangeVar};

use super::choices::Meaning;
use super::coerce::uncast;
use super::collations::Derived;
use super::limits::check_width;
use super::select::LockRequest;
use super::{Binder, ExprContext, Item, Query, each, inner, malformed, naming, required, strings};
use crate::Command;
use crate::expr::{ColId, Expr, Kind};
use crate::logical::{BoundIndex, JoinKind, LockTarget, Logical, SetCall, Table};
use crate::partitions::Partitions;

/// Part of a `FROM`, and the names that it brings into scope. The last item has all its columns.
struct Source {
    query: Logical,
    items: Vec<Item>,
}

pub(super) fn aliased(mut item: Item, alias: Option<&Alias>) -> Result<Item> {
    let Some(alias) = alias else { return Ok(item) };
    let names = strings(&alias.colnames);
    if names.len() > item.columns.len() {
        bail!(
            INVALID_COLUMN_REFERENCE,
            "table \"{}\" has {} columns available but {} columns specified",
            alias.aliasname,
            item.columns.len(),
            names.len()
        );
    }
    for ((name, _), new) in item.columns.iter_mut().zip(names) {
        *name = new.to_owned();
    }
    Ok(Item { name: alias.aliasname.clone(), schema: None, mention: None, ..item })
}

pub(super) fn check_names(earlier: &[Item], later: &[Item]) -> Result<()> {
    let clash = |a: &Item, b: &Item| {
        !a.name.is_empty()
            && a.name == b.name
            && (a.schema == b.schema || a.schema.is_none() || b.schema.is_none())
    };
    match later.iter().find(|item| earlier.iter().any(|other| clash(item, other))) {
        Some(item) => {
            bail!(DUPLICATE_ALIAS, "table name \"{}\" specified more than once", item.name)
        }
        None => Ok(()),
    }
}

/// Returns an item for a relation whose columns, by position, have these ids.
pub(super) fn item_of(relation: &Relation, name: &str, ids: &[ColId]) -> Item {
    let column = |(at, column): (usize, &ledgerline_catalog::Column)| {
        let value = Expr::column(ids[at], column.ty.clone()).with_typmod(column.typmod);
        (column.name.clone(), value.with_collation(column.collation.map(Derived::declared)))
    };
    Item {
        row_type: Some(relation.row_type()),
        ..Item::new(name, relation.live_columns().map(column).collect())
    }
}

impl Binder<'_> {
    /// Joins a `FROM` list to `query`, and adds its names to the level.
    pub(super) fn from(&mut self, mut query: Logical, list: &[Node]) -> Result<Logical> {
        for node in list {
            let source = self.in_place(ExprContext::plain("FROM"), |binder| binder.source(node))?;
            check_names(&self.level().items, &source.items)?;
            self.level().items.extend(source.items);
            query = query.join(JoinKind::Inner, source.query, Vec::new());
        }
        self.note_namesakes();
        Ok(query)
    }

    /// Binds one element of a `FROM` clause. The level's items are those that a lateral reference
    /// can see.
    fn source(&mut self, node: &Node) -> Result<Source> {
        self.count_from_item()?;
        let (query, item, alias) = match inner(node)? {
            NodeEnum::JoinExpr(join) => return self.descend(|binder| binder.join(join)),
            NodeEnum::RangeVar(name) => {
                let (query, item) =
                    self.named_source(name).map_err(|error| error.at(name.location))?;
                (query, item, &name.alias)
            }
            NodeEnum::RangeTableSample(sample) => {
                let NodeEnum::RangeVar(name) = inner(required(&sample.relation)?)? else {
                    return Err(malformed());
                };
                let (rows, item) =
                    self.named_source(name).map_err(|error| error.at(name.location))?;
                (self.sampled(rows, item.table.as_deref(), sample)?, item, &name.alias)
            }
            NodeEnum::RangeSubselect(sub) => {
                let Some(alias) = &sub.alias else {
                    bail!(SYNTAX_ERROR, "subquery in FROM must have an alias");
                };
                let lock = self.lock_request(&alias.aliasname);
                let bind =
                    |binder: &mut Self| binder.staged_select_node(required(&sub.subquery)?, lock);
                let (query, is_staged) =
                    if sub.lateral { bind(self)? } else { self.seeing(&mut Vec::new(), bind)? };
                let (branch, columns) = self.pulled_up_branch(query, is_staged)?;
                (self.lift_locks(branch.query), Item::new("", columns), &sub.alias)
            }
            NodeEnum::RangeFunction(function) => {
                let (query, item) = self.function_source(function)?;
                (query, item, &function.alias)
            }
            other => return Err(SqlError::unsupported(naming::kind(other))),
        };
        Ok(Source { query, items: vec![aliased(item, alias.as_ref())?] })
    }

    /// Returns the strongest lock that the level asks for on the item of this name.
    fn lock_request(&mut self, name: &str) -> Option<LockRequest> {
        let locking = &mut self.level().locking;
        let requests = locking
            .requests
            .iter()
            .filter(|(only, _)| only.as_ref().is_none_or(|only| only == name));
        let request =
            requests.map(|(_, request)| *request).reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))?;
        locking.applied.push(name.to_owned());
        Some(request)
    }

    /// Takes over the locks that this level has asked of a view or a subquery, if that only filters,
    /// joins and computes. Taken inside it, they would come before this level's joins, sort and
    /// limit, and so cover rows that are not returned.
    fn lift_locks(&mut self, query: Logical) -> Logical {
        match query {
            Logical::Compute { input, exprs } if !exprs.iter().any(|(_, it)| it.is_volatile()) => {
                self.lift_locks(*input).compute(exprs)
            }
            Logical::Lock { input, targets, is_inherited: true, .. }
                if !matches!(*input, Logical::Sort { .. }) =>
            {
                self.level().locking.targets.extend(targets);
                *input
            }
            query => query,
        }
    }

    pub(super) fn relation(&mut self, name: &RangeVar) -> Result<Arc<Relation>> {
        if !name.catalogname.is_empty() && name.catalogname != self.env.catalog.database().name {
            return Err(SqlError::unsupported("a reference to another database"));
        }
        let relation =
            self.env.catalog.resolve_relation(&self.path, &name.schemaname, &name.relname)?;
        if self.reader.is_some() && !self.in_stored_sql {
            self.env.refuse_foreign_temporary(relation.schema)?;
        }
        self.note_use(relation.oid);
        if let Some(choices) = self.choices() {
            choices.meanings.push(Meaning::Relation(relation.oid));
        }
        Ok(relation.clone())
    }

    fn named_source(&mut self, name: &RangeVar) -> Result<(Logical, Item)> {
        // A CTE hides a relation of the same unqualified name.
        if name.schemaname.is_empty()
            && let Some(Query { logical, outputs }) = self.mention(&name.relname)?
        {
            return Ok((logical, Item::new(&name.relname, outputs)));
        }
        // Find the relation and check privileges. Locking its rows also needs `UPDATE`.
        let relation = self.relation(name)?;
        let alias = name.alias.as_ref().map_or(&name.relname, |alias| &alias.aliasname);
        let lock = self.lock_request(alias);
        self.require(&relation, Privileges::SELECT, [])?;
        if lock.is_some() {
            self.require(&relation, Privileges::UPDATE, [])?;
        }
        // Build the operator that reads this kind of relation.
        let mut mention = None;
        let (query, mut ids) = match &relation.kind {
            RelationKind::Composite => {
                bail!(WRONG_OBJECT_TYPE, "\"{}\" is a composite type", relation.name)
            }
            RelationKind::Table(_) if lock.is_some() && relation.materialized().is_some() => {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "cannot lock rows in materialized view \"{}\"",
                    relation.name
                )
            }
            RelationKind::Table(_) => {
                if self.found.references.is_none() && self.found.denial.is_none() {
                    relation.require_populated()?;
                }
                let mode = if lock.is_some() { LockMode::RowShare } else { LockMode::AccessShare };
                let table = self.table(&relation, alias, mode, name.inh)?;
                if let Some((mode, when_busy)) = lock {
                    self.found.modifies.get_or_insert("SELECT FOR UPDATE");
                    self.volatile_calls += 1;
                    self.locked_tables += 1;
                    self.level().locking.targets.push(LockTarget {
                        table: table.clone(),
                        mode,
                        when_busy,
                    });
                }
                let commands = lock.map(|_| Command::Update).into_iter().chain([Command::Select]);
                (self.allowed_rows(&table, commands)?, mention.insert(table).columns.clone())
            }
            RelationKind::View(view) => {
                if relation.oid >= ledgerline_catalog::FIRST_USER_OID {
                    self.note_lock(relation.oid, LockMode::AccessShare);
                    self.found.reads_views = true;
                }
                let branch = self.view(&relation, view, lock)?;
                (self.lift_locks(branch.query), branch.columns)
            }
            RelationKind::System | RelationKind::Sequence(_) => {
                self.found.reads_catalog |= relation.sequence().is_none();
                let columns: Vec<_> =
                    relation.columns.iter().map(|column| self.new_column(&column.name)).collect();
                (Logical::System { relation: relation.clone(), columns: columns.clone() }, columns)
            }
        };
        let query = self.forbid_columns(&relation, query, &mut ids);
        self.note_relation_columns(relation.oid, &ids);
        if relation.view().is_some() {
            self.found.views.push((relation.clone(), ids.iter().copied().map(Some).collect()));
        }
        if let Some(references) = self.references() {
            references.relations.push((relation.oid, ids.clone()));
        }
        Ok((
            query,
            Item {
                mention: Some(name.location),
                table: mention,
                ..self.relation_item(&relation, &ids)
            },
        ))
    }

    pub(super) fn relation_item(&self, relation: &Relation, ids: &[ColId]) -> Item {
        let schema = Some(self.env.catalog.schema_name(relation.schema).to_owned());
        Item { schema, oid: Some(relation.oid), ..item_of(relation, &relation.name, ids) }
    }

    /// Binds a new mention of a table, and notes the lock that it needs.
    pub(super) fn table(
        &mut self,
        relation: &Arc<Relation>,
        alias: &str,
        mode: LockMode,
        with_partitions: bool,
    ) -> Result<Arc<Table>> {
        self.note_lock(relation.oid, mode);
        let columns: Vec<_> =
            relation.columns.iter().map(|column| self.new_column(&column.name)).collect();
        // These only tell the planner what each index holds, so their functions are not called.
        let checked = std::mem::replace(&mut self.checks_execute, false);
        let indexes = relation
            .indexes()
            .filter(|index| index.valid)
            .map(|index| self.index(relation, index, &columns));
        let indexes = indexes.collect::<Result<_>>();
        self.checks_execute = checked;
        let mut indexes: Vec<BoundIndex> = indexes?;
        let partitions = if with_partitions { Partitions::bind(self.env, relation)? } else { None };
        let mut of_leaves = partitions.iter().flat_map(|it| &it.leaves).flat_map(|it| it.indexes());
        if of_leaves.any(|index| self.env.withholds(index)) {
            for index in &mut indexes {
                index.withheld |= !index.primary;
            }
        }
        drop(of_leaves);
        let key = self.new_column("row key");
        let table = Arc::new(Table {
            relation: relation.clone(),
            alias: alias.to_owned(),
            columns,
            key,
            indexes,
            partitions,
            has_row_security: self.note_row_security(relation)?,
        });
        self.found.tables.push(table.clone());
        Ok(table)
    }

    fn function_source(&mut self, source: &RangeFunction) -> Result<(Logical, Item)> {
        let place = ExprContext { sets: true, ..ExprContext::parameterizing("functions in FROM") };
        let mut written = Vec::new();
        for pair in each!(source.functions, List) {
            let node = pair.items.first().ok_or_else(malformed)?;
            let definitions =
                each!(pair.items[1..], List).next().map_or(&source.coldeflist, |list| &list.items);
            match inner(node)? {
                NodeEnum::FuncCall(call)
                    if call.args.len() > 1 && strings(&call.funcname).pop() == Some("unnest") =>
                {
                    for arg in &call.args {
                        let array = self.expr_in(place, arg)?;
                        written.push((
                            "unnest",
                            self.plain_call("pg_catalog", "unnest", vec![array], &[])?,
                            definitions,
                        ));
                    }
                }
                _ => written.push((
                    naming::output_name(node),
                    self.expr_in(place, node)?,
                    definitions,
                )),
            }
        }

        // Aliases go by position, so they depend on every column.
        let is_renamed = source.alias.as_ref().is_some_and(|alias| !alias.colnames.is_empty());
        let alone = source.alias.as_ref().filter(|_| written.len() == 1);
        let mut item = Item::new(written.first().ok_or_else(malformed)?.0, Vec::new());
        let mut calls = Vec::new();
        for (name, call, definitions) in written {
            if call.args.iter().any(|arg| arg.find(&Expr::returns_set).is_some()) {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "set-returning functions must appear at top level of FROM"
                );
            }
            let mut call = self.settle(call)?;
            self.define_columns(&mut call, definitions)?;
            let fields =
                if let Type::Composite(ty) = &call.ty { Some(ty.fields.clone()) } else { None };
            let name = output_parameter(&call)
                .or(alone.map(|alias| alias.aliasname.as_str()))
                .unwrap_or(name);
            let scalar = [Field::new(name, call.ty.clone())];
            let mut columns = Vec::new();
            for Field { name, ty, typmod, .. } in fields.as_deref().unwrap_or(&scalar) {
                let collation = match fields {
                    Some(_) => self.field_collation(&call.ty, columns.len()),
                    None => self.column_collation([&call]),
                };
                columns.push(self.new_column(name));
                self.note_field(&call.ty, name, columns.last().copied().filter(|_| !is_renamed));
                item.columns.push((
                    name.clone(),
                    Expr::column(columns[columns.len() - 1], ty.clone())
                        .with_typmod(*typmod)
                        .with_collation(collation),
                ));
            }
            calls.push(SetCall { call, columns, fields, on_demand: false });
            check_width("the column lists of functions", item.columns.len())?;
        }
        let ordinality = source.ordinality.then(|| self.new_column("ordinality"));
        item.columns
            .extend(ordinality.map(|id| ("ordinality".to_owned(), Expr::column(id, Type::Int8))));
        self.note_function_columns(&calls, ordinality);
        if let ([only], None) = (&calls[..], ordinality) {
            item.is_scalar = only.fields.is_none();
            item.row_type = Some(only.call.ty.clone())
                .filter(|ty| !item.is_scalar && ty.oid() != Type::Record.oid());
        }
        Ok((Logical::Expand { input: Box::new(Logical::unit()), calls, ordinality }, item))
    }

    /// Gives a function that returns `record` the columns that the query lists for it.
    fn define_columns(&mut self, call: &mut Expr, definitions: &[Node]) -> Result<()> {
        match (call.ty == Type::Record, definitions.is_empty()) {
            (true, true) => {
                bail!(
                    SYNTAX_ERROR,
                    "a column definition list is required for functions returning \"record\""
                )
            }
            (false, false) => {
                bail!(
                    SYNTAX_ERROR,
                    "a column definition list is only allowed for functions returning \"record\""
                )
            }
            (false, true) => Ok(()),
            (true, false) => {
                let fields = each!(definitions, ColumnDef).map(|column| {
                    if column.coll_clause.is_some()
                        && self.env.catalog.database().ctype != ledgerline_value::Locale::C
                    {
                        return Err(SqlError::unsupported("COLLATE in a column definition list"));
                    }
                    let (ty, typmod) =
                        self.env.catalog.resolve_type(&self.path, required(&column.type_name)?)?;
                    self.found.resolved.push(ty.oid());
                    self.rely_on(|it| it.add_type(&ty));
                    Ok(Field { typmod, ..Field::new(&column.colname, ty) })
                });
                let fields: std::sync::Arc<[Field]> = fields.collect::<Result<_>>()?;
                call.ty = Type::record_of(fields.clone());
                if let Kind::Call(_) = call.kind {
                    // A built-in sees only its arguments.
                    call.args.push(Expr::constant(Value::record(fields, Vec::new()), Type::Record));
                    *call = self.with_filled_row_tested(call.clone())?;
                }
                Ok(())
            }
        }
    }

    fn join(&mut self, join: &JoinExpr) -> Result<Source> {
        let [left_nullable, right_nullable] = match join.jointype() {
            JoinType::JoinLeft => [false, true],
            JoinType::JoinRight => [true, false],
            JoinType::JoinFull => [true, true],
            _ => [false, false],
        };

        // Bind both sides. The right one sees the left's names, in case it is `LATERAL`.
        let left = self.side(required(&join.larg)?, left_nullable)?;
        let visible = self.level().items.len();
        self.level().items.extend(left.items.iter().cloned());
        let right = self.side(required(&join.rarg)?, right_nullable);
        self.level().items.truncate(visible);
        let right = right?;
        check_names(&left.items, &right.items)?;
        if left_nullable && right.query.free().intersects(&left.query.made()) {
            return Err(error!(
                INVALID_COLUMN_REFERENCE,
                "invalid reference to a FROM-clause entry"
            )
            .with_detail(
                "The combining JOIN type must be INNER or LEFT for a LATERAL reference.",
            ));
        }

        // Each column in `USING` leaves both sides, and becomes an equality and one merged column.
        let visible = |side: &Source| -> Vec<_> {
            side.items
                .iter()
                .filter(|item| !item.qualified_only)
                .flat_map(|item| item.columns.clone())
                .collect()
        };
        let mut rest = [visible(&left), visible(&right)];
        let mut on = vec![];
        let mut merged = vec![];
        let mut computed = vec![];
        let shared = rest[0].iter().map(|(name, _)| name.clone());
        let using: Vec<String> = match join.is_natural {
            true => shared.filter(|name| rest[1].iter().any(|(other, _)| other == name)).collect(),
            false => strings(&join.using_clause).into_iter().map(str::to_owned).collect(),
        };
        for name in using {
            let pair = vec![
                take_column(&mut rest[0], &name, "left")?,
                take_column(&mut rest[1], &name, "right")?,
            ];
            self.refer_to(&pair)?;
            self.note_joined(&pair);
            on.push(self.operator("=", pair.clone())?);
            let left_side = pair[0].clone();
            let written = [&pair[0], &pair[1]].map(|side| (side.ty.clone(), side.typmod));
            // Grouping sets take the merged column for the cast of one side, and not for that side.
            let has_sets = self.level().has_grouping_sets;
            self.level().keeps_casts = has_sets;
            // By this `reads_merged_cast` tells that cast from one that is spelled out.
            let pair = pair.into_iter().map(|it| if has_sets { it.at(-1) } else { it }).collect();
            let (mut pair, ty, typmod) = self.unify("JOIN/USING", pair)?;
            if has_sets && typmod < 0 {
                pair = pair.into_iter().map(|side| self.without_modifier(side)).collect();
            }
            self.level().keeps_casts = false;
            let is_converted = written.map(|side| side != (ty.clone(), typmod));
            let value = match [left_nullable, right_nullable] {
                // The sides may be `1` and `1.00`. PostgreSQL shows the one that needs no conversion.
                [false, false] if is_converted == [true, false] => {
                    if has_sets || !key::is_exact(&ty) || pair[0].as_column().is_none() {
                        pair.swap_remove(1)
                    } else {
                        self.level().merged.swapped.push((left_side, pair[1].clone()));
                        let collation = self.column_collation([&pair[1]]);
                        pair.swap_remove(0).with_collation(collation)
                    }
                }
                [true, true] => {
                    let collation = self.column_collation(&pair);
                    Expr::new(Kind::Coalesce, pair, ty)
                        .with_typmod(typmod)
                        .with_collation(collation)
                }
                _ => pair.swap_remove(usize::from(left_nullable)),
            };
            if has_sets && uncast(&value).as_column().is_some() {
                merged.push((name, value.with_typmod(typmod)));
                continue;
            }
            let id = value.as_column().unwrap_or_else(|| self.intern(&mut computed, &value));
            merged.push((name, value.stored_in(id).with_typmod(typmod)));
        }
        self.level().merged.computed.extend(computed.iter().cloned());
        // `ON` sees only the two sides.
        let mut items = [left.items, right.items].concat();
        let place = ExprContext::parameterizing("JOIN conditions");
        on.extend(
            self.seeing(&mut items, |binder| binder.condition(place, join.quals.as_deref()))?,
        );

        // A right join is a left join with its sides exchanged.
        let query = match [left_nullable, right_nullable] {
            [false, false] => left.query.join(JoinKind::Inner, right.query, on),
            [false, true] => left.query.join(JoinKind::Left, right.query, on),
            [true, false] => right.query.join(JoinKind::Left, left.query, on),
            [true, true] => left.query.join(JoinKind::Full, right.query, on),
        };

        // Outside the join, unqualified names are the join's own, with the merged columns first. The
        // sides can still be named, unless the join has an alias.
        for item in items.iter_mut() {
            item.qualified_only = true;
        }
        items.retain(|item| !item.name.is_empty() && join.alias.is_none());
        if let Some(alias) = &join.join_using_alias {
            let item = Item::new(&alias.aliasname, merged.clone());
            items.push(Item { qualified_only: true, is_join: true, ..item });
        }
        merged.extend(rest.into_iter().flatten());
        let aliases = join.alias.as_ref().map_or(0, |alias| alias.colnames.len());
        self.note_by_position(merged.iter().take(aliases).map(|(_, column)| column));
        items.push(aliased(Item { is_join: true, ..Item::new("", merged) }, join.alias.as_ref())?);
        Ok(Source { query: query.compute(computed), items })
    }

    fn side(&mut self, node: &Node, nullable: bool) -> Result<Source> {
        let targets = self.level().locking.targets.len();
        self.nesting.nullable_sides += usize::from(nullable);
        let mut side = self.source(node)?;
        self.nesting.nullable_sides -= usize::from(nullable);
        if !nullable {
            return Ok(side);
        }
        if self.level().locking.targets.len() > targets {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "FOR UPDATE cannot be applied to the nullable side of an outer join"
            );
        }
        let presence = self.new_column("presence");
        for item in &mut side.items {
            item.presence.get_or_insert(presence);
        }
        Ok(Source {
            query: side.query.compute(vec![(presence, Expr::constant(true, Type::Bool))]),
            ..side
        })
    }
}

/// Returns the name that a function gives its one result, if it gives one.
fn output_parameter(call: &Expr) -> Option<&str> {
    match &call.kind {
        Kind::Call(function) => function.columns.first().map(|column| column.name.as_str()),
        Kind::System(function) => function.columns.first().map(|column| column.name.as_str()),
        Kind::Routine(function) => {
            function.outputs().map(|output| output.name.as_str()).find(|name| !name.is_empty())
        }
        _ => None,
    }
}

fn take_column(columns: &mut Vec<(String, Expr)>, name: &str, side: &str) -> Result<Expr> {
    let mut found: Vec<_> = columns.extract_if(.., |(other, _)| other == name).collect();
    match (found.pop(), found.is_empty()) {
        (Some((_, column)), true) => Ok(column),
        (Some(_), false) => {
            bail!(
                AMBIGUOUS_COLUMN,
                "common column name \"{name}\" appears more than once in {side} table"
            )
        }
        (None, _) => {
            bail!(
                UNDEFINED_COLUMN,
                "column \"{name}\" specified in USING clause does not exist in {side} table"
            )
        }
    }
}
