//! `CREATE TABLE`, with or without `AS`, and the definition of a column.

pub(super) mod alter;
pub(super) mod column;
pub(super) mod constraint;
pub(crate) mod large_load;
pub(super) mod partition;
pub(super) mod retype;
pub(super) mod rewrite;
pub(super) mod rule;
pub(super) mod trigger;
pub(super) mod unlogged;
pub(super) mod vacuum_full;

use std::sync::Arc;

use ledgerline_catalog::migrations::SHUTS_OUT_LAST_RELEASE;
use ledgerline_catalog::row_format::Rows;
use ledgerline_catalog::{
    Check, Collation, Column, ColumnId, EngineResult, Identity, Index, Oid, OnCommit, Privileges,
    Relation, RelationKind, Table,
};
use ledgerline_value::{Category, FullType, Result, SqlError, Type, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    ColumnDef, CompositeTypeStmt, ConstrType, Constraint, CreateStmt, IntoClause, Node,
    OnCommitAction, RangeVar, TableLikeClause, TypeName,
};

use self::constraint::Contents;
use super::access::{column_of, table_mut};
use super::definition::stored_sql;
use super::syntax::{Name, each, options, refuse, required, strings, text_option};
use super::types::enums;
use super::{index, sequence};
use crate::Context;
use crate::exec::modify::TableWriter;
use crate::statement::{Arguments, Outcome, Plan, compile, execute};

/// PostgreSQL's limit, dropped columns included.
const MAX_COLUMNS: usize = 1600;

pub(super) fn new_relation(
    cx: &mut Context,
    schema: Oid,
    name: &str,
    columns: Vec<Column>,
    mut kind: RelationKind,
) -> Result<Relation> {
    let drawn = cx.draw_oids(Relation::OIDS)?;
    if let RelationKind::Sequence(sequence) = &mut kind {
        sequence.lap = drawn.laps();
    }
    let acl = cx.catalog.initial_acl(cx.path.role, schema, kind.object_class());
    let name = name.to_owned();
    let owner = cx.path.role;
    Ok(Relation { oid: drawn.oid(), schema, name, owner, acl, comment: None, columns, kind })
}

/// Returns an empty table that is not saved yet, or `None` if `if_not_exists` applies.
pub(super) async fn new_table(
    cx: &mut Context,
    target: &RangeVar,
    if_not_exists: bool,
    storage: &[Node],
    on_commit: OnCommitAction,
) -> Result<Option<Relation>> {
    let name = Name::of(cx, target)?;
    let schema = cx.relation_schema(name.schema, target.relpersistence == "t").await?;
    let on_commit = match on_commit {
        OnCommitAction::OncommitNoop => OnCommit::Preserve,
        _ if !cx.catalog.is_temporary(schema) => {
            bail!(INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables")
        }
        OnCommitAction::OncommitDeleteRows => OnCommit::DeleteRows,
        OnCommitAction::OncommitDrop => OnCommit::Drop,
        _ => OnCommit::Preserve,
    };
    if !cx.should_create(if_not_exists, |cx| cx.require_free(schema, name.name))? {
        return Ok(None);
    }
    let options = storage_options(storage)?;
    let unlogged = unlogged::is_declared(cx, target, schema)?;
    let table =
        Table { options, on_commit, unlogged, ..Table::new(cx.txn.create_tree().await.sql()?) };
    new_relation(cx, schema, name.name, Vec::new(), RelationKind::Table(table)).map(Some)
}

pub(super) fn storage_options(list: &[Node]) -> Result<Vec<String>> {
    let mut kept = Vec::new();
    for option in options(list)? {
        let name = &option.defname;
        let value = text_option(option).unwrap_or("true".into());
        match option.defnamespace.as_str() {
            "" => {}
            // There is no TOAST table to tune. PostgreSQL too drops these for a table without one.
            "toast" if name.starts_with("autovacuum_") => continue,
            "toast" => return Err(SqlError::unsupported(format_args!("toast.{name}"))),
            other => bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter namespace \"{other}\""),
        }
        match name.as_str() {
            "oids" => refuse(value != "false", "WITH OIDS")?,
            "fillfactor" if option.arg.is_some() => {
                super::index::check_fillfactor(&value)?;
                kept.push(format!("{name}={value}"));
            }
            "fillfactor" | "parallel_workers" | "toast_tuple_target" => {
                kept.push(format!("{name}={value}"))
            }
            _ if name.starts_with("autovacuum_") => kept.push(format!("{name}={value}")),
            _ => return Err(SqlError::unsupported(format_args!("storage parameter \"{name}\""))),
        }
    }
    Ok(kept)
}

pub(super) fn refuse_placement(tablespace: &str, access_method: &str) -> Result<()> {
    refuse(!matches!(tablespace, "" | "pg_default"), "TABLESPACE")?;
    refuse(!matches!(access_method, "" | "heap"), "a table access method")
}

pub(super) async fn create(cx: &mut Context, statement: &CreateStmt) -> Result<()> {
    let parent = each!(statement.inh_relations, RangeVar).next();
    refuse(parent.is_some() && statement.partbound.is_none(), "table inheritance")?;
    refuse(statement.of_typename.is_some(), "a typed table")?;
    refuse_placement(&statement.tablespacename, &statement.access_method)?;
    let target = required(&statement.relation)?;
    let Some(mut table) =
        new_table(cx, target, statement.if_not_exists, &statement.options, statement.oncommit())
            .await?
    else {
        return Ok(());
    };

    let parent = match parent {
        Some(name) => Some(partition::start_partition(cx, &mut table, name).await?),
        None => None,
    };

    // All columns come first, since a constraint or a generated column may name a later one.
    let mut definitions = Vec::new();
    let mut models = Vec::new();
    for element in &statement.table_elts {
        match &element.node {
            Some(NodeEnum::ColumnDef(definition)) if parent.is_some() => {
                use ConstrType::{ConstrGenerated, ConstrIdentity};
                let mut kinds = each!(definition.constraints, Constraint).map(|it| it.contype());
                let is_computed = kinds.any(|it| matches!(it, ConstrGenerated | ConstrIdentity));
                refuse(is_computed, "GENERATED on a partition's column")?;
                definitions.push((column_of(&table, &definition.colname)?, definition));
            }
            Some(NodeEnum::ColumnDef(definition)) => {
                definitions.push((declare_column(cx, &mut table, definition)?, definition));
            }
            Some(NodeEnum::TableLikeClause(like)) => {
                models.push(copy_columns(cx, &mut table, like)?)
            }
            _ => {}
        }
    }
    if let Some(spec) = &statement.partspec {
        let key = partition::key(cx, &table, spec)?;
        table_mut(&mut table)?.partition_key = Some(key);
    }
    cx.save(table.clone()).await?;
    let mut constraints = Vec::new();
    for (id, definition) in definitions {
        constraints.extend(complete_column(cx, &mut table, id, definition).await?);
    }
    constraints.extend(each!(statement.table_elts, Constraint).map(|c| Constraint::clone(c)));
    for (model, what) in models {
        copy_constraints(cx, &mut table, &model, what).await?;
    }
    if let Some((parent, bound)) = parent.zip(statement.partbound.as_ref()) {
        cx.save(table.clone()).await?;
        Box::pin(partition::join(cx, parent, table.oid, bound)).await?;
        table = cx.draft(table.oid)?;
    }
    constraint::add_all(cx, &mut table, constraints, Contents::Empty).await?;
    cx.save(table).await
}

/// Runs `CREATE TYPE … AS (…)`.
pub(super) async fn create_type(cx: &mut Context, statement: &CompositeTypeStmt) -> Result<()> {
    let Name { schema, name } = Name::of(cx, required(&statement.typevar)?)?;
    let schema = cx.creation_schema(schema)?;
    cx.look_up(|cx| enums::check_new_name(cx, schema, name))?;
    let mut ty = Relation {
        acl: None,
        ..new_relation(cx, schema, name, Vec::new(), RelationKind::Composite)?
    };
    for definition in each!(statement.coldeflist, ColumnDef) {
        declare_field(cx, &mut ty, definition)?;
    }
    cx.save(ty).await
}

pub(super) fn declare_field(cx: &Context, ty: &mut Relation, definition: &ColumnDef) -> Result<()> {
    // Unlike a column, a field cannot be a serial.
    cx.catalog.resolve_type(&cx.path, required(&definition.type_name)?)?;
    declare_column(cx, ty, definition).map(drop)
}

/// Returns the type of a column, and whether it was spelt as a serial.
pub(super) fn column_type(
    cx: &Context,
    column: &str,
    name: &TypeName,
) -> Result<(Type, i32, bool)> {
    let serial = match strings(&name.names)[..] {
        ["smallserial" | "serial2"] => Some(Type::Int2),
        ["serial" | "serial4"] => Some(Type::Int4),
        ["bigserial" | "serial8"] => Some(Type::Int8),
        _ => None,
    };
    if let Some(ty) = serial {
        refuse(!name.array_bounds.is_empty(), "an array of serial")?;
        return Ok((ty, -1, true));
    }
    if name.setof {
        bail!(INVALID_TABLE_DEFINITION, "column \"{column}\" cannot be declared SETOF");
    }
    let (ty, typmod) = cx.catalog.resolve_type(&cx.path, name)?;
    check_storable(column, &ty)?;
    Ok((ty, typmod, false))
}

pub(super) fn check_storable(column: &str, ty: &Type) -> Result<()> {
    let element = ty.innermost();
    refuse(element.oid() == Type::Record.oid(), "a column of an unnamed row type")?;
    // Only configurations have oids and names that never change.
    refuse(
        ty.any_part(&mut |part| part.is_reg() && *part != Type::RegConfig),
        "a column of an object identifier type",
    )?;
    if matches!(element.category(), Category::Pseudo | Category::Unknown) {
        bail!(INVALID_TABLE_DEFINITION, "column \"{column}\" has pseudo-type {ty}");
    }
    Ok(())
}

pub(super) fn collation_of(definition: &ColumnDef, ty: &Type) -> Result<Option<Collation>> {
    let name = definition.coll_clause.as_ref().map(|clause| strings(&clause.collname));
    Collation::named(&name.unwrap_or_default(), ty)
}

/// Only tables and materialized views have system columns.
pub(super) fn check_column_name(relation: &Relation, name: &str) -> Result<()> {
    if relation.table().is_some()
        && matches!(name, "tableoid" | "xmin" | "cmin" | "xmax" | "cmax" | "ctid")
    {
        bail!(DUPLICATE_COLUMN, "column name \"{name}\" conflicts with a system column name");
    }
    Ok(())
}

/// Checks a column that a table takes from a query or from another relation.
pub(super) fn check_taken_column(table: &Relation, column: &Column) -> Result<()> {
    check_column_name(table, &column.name)?;
    check_storable(&column.name, &column.ty)
}

fn push_column(columns: &mut Vec<Column>, column: Column) -> Result<ColumnId> {
    if columns.iter().any(|other| !other.dropped && other.name == column.name) {
        bail!(DUPLICATE_COLUMN, "column \"{}\" specified more than once", column.name);
    }
    if columns.len() == MAX_COLUMNS {
        bail!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns");
    }
    columns.push(column);
    Ok(columns.len() - 1)
}

/// Adds a column with just its name and type.
pub(super) fn declare_column(
    cx: &Context,
    table: &mut Relation,
    definition: &ColumnDef,
) -> Result<ColumnId> {
    refuse(!definition.compression.is_empty(), "COMPRESSION")?;
    refuse(!definition.storage_name.is_empty(), "STORAGE")?;
    let name = &definition.colname;
    check_column_name(table, name)?;
    let (ty, typmod, _) = column_type(cx, name, required(&definition.type_name)?)?;
    let generated = each!(definition.constraints, Constraint)
        .any(|constraint| constraint.contype() == ConstrType::ConstrGenerated);
    let collation = collation_of(definition, &ty)?;
    let has_all_former_types = generated && cx.catalog.has_migration(SHUTS_OUT_LAST_RELEASE);
    push_column(
        &mut table.columns,
        Column {
            generated,
            has_all_former_types,
            ..Column::new(name, FullType { ty, typmod, collation })
        },
    )
}

/// Gives a declared column its default and its nullability. Returns its other constraints, as they
/// would be written for the table.
pub(super) async fn complete_column(
    cx: &mut Context,
    table: &mut Relation,
    id: ColumnId,
    definition: &ColumnDef,
) -> Result<Vec<Constraint>> {
    use ConstrType::*;
    let name = &definition.colname;
    let place = format!("column \"{name}\" of table \"{}\"", table.name);
    // A partition's column has its parent's type.
    let ty = definition.type_name.as_ref().map(|ty| column_type(cx, name, ty)).transpose()?;
    let serial = ty.is_some_and(|(_, _, serial)| serial);
    if serial {
        sequence::attach(cx, table, id, None, &[]).await?;
    }
    let mut has_default = serial;
    let mut nullable = false;
    let mut others: Vec<Constraint> = Vec::new();
    let this_column = vec![Node {
        node: Some(NodeEnum::String(pg_query::protobuf::String { sval: name.clone() })),
    }];
    // Apply what belongs to the column itself, and collect the constraints that belong to the
    // table.
    for constraint in each!(definition.constraints, Constraint) {
        let kind = constraint.contype();
        if matches!(kind, ConstrDefault | ConstrIdentity | ConstrGenerated)
            && std::mem::replace(&mut has_default, true)
        {
            bail!(SYNTAX_ERROR, "multiple default values specified for {place}");
        }
        let constraint = Constraint::clone(constraint);
        match kind {
            ConstrNull => nullable = true,
            ConstrNotnull => table.columns[id].not_null = true,
            ConstrDefault => {
                let node = required(&constraint.raw_expr)?;
                table.columns[id].default = stored_sql::default(cx, node, &table.columns[id])?;
                let defaults = table.columns.iter().flat_map(|column| &column.default);
                ledgerline_catalog::check_object_bytes(defaults.map(|it| it.sql.len()).sum())?;
            }
            ConstrGenerated => {
                refuse(constraint.generated_kind != "s", "a virtual generated column")?;
                let node = required(&constraint.raw_expr)?;
                let expression = stored_sql::generation(cx, node, table, &table.columns[id])?;
                table.columns[id].default = Some(expression);
            }
            ConstrIdentity => {
                let identity = identity_kind(&constraint);
                sequence::attach(cx, table, id, Some(identity), &constraint.options).await?;
            }
            ConstrPrimary | ConstrUnique => {
                others.push(Constraint { keys: this_column.clone(), ..constraint });
            }
            ConstrForeign => {
                others.push(Constraint { fk_attrs: this_column.clone(), ..constraint })
            }
            ConstrCheck | ConstrExclusion => others.push(constraint),
            attribute => set_timing(others.last_mut(), attribute)?,
        }
    }
    if nullable && table.columns[id].not_null {
        bail!(SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations for {place}");
    }
    Ok(others)
}

pub(super) fn identity_kind(constraint: &Constraint) -> Identity {
    if constraint.generated_when == "a" { Identity::Always } else { Identity::ByDefault }
}

/// Applies `DEFERRABLE` or one of its kin to the constraint before it. On a column, they are parsed
/// as constraints of their own.
fn set_timing(constraint: Option<&mut Constraint>, attribute: ConstrType) -> Result<()> {
    use ConstrType::*;
    let Some(constraint) = constraint.filter(|constraint| constraint.contype() != ConstrCheck)
    else {
        bail!(SYNTAX_ERROR, "misplaced DEFERRABLE clause");
    };
    match attribute {
        ConstrAttrDeferrable => constraint.deferrable = true,
        ConstrAttrDeferred => (constraint.deferrable, constraint.initdeferred) = (true, true),
        ConstrAttrNotDeferrable | ConstrAttrImmediate => {}
        _ => return Err(SqlError::unsupported("ENFORCED")),
    }
    Ok(())
}

/// The bits of `LIKE … INCLUDING`, from PostgreSQL's `TableLikeOption`.
mod including {
    pub const COMMENTS: u32 = 1;
    pub const CONSTRAINTS: u32 = 1 << 2;
    pub const DEFAULTS: u32 = 1 << 3;
    pub const GENERATED: u32 = 1 << 4;
    pub const IDENTITY: u32 = 1 << 5;
    pub const INDEXES: u32 = 1 << 6;
}

fn copy_columns(
    cx: &Context,
    table: &mut Relation,
    like: &TableLikeClause,
) -> Result<(Arc<Relation>, u32)> {
    let model = cx.find_relation(Name::of(cx, required(&like.relation)?)?)?;
    cx.catalog.require(cx.path.role, &*model, Privileges::SELECT)?;
    let includes = |what: u32| like.options & what != 0;
    for (_, column) in model.live_columns() {
        check_taken_column(table, column)?;
        let generated = column.generated && includes(including::GENERATED);
        let plain = !column.generated && column.identity.is_none();
        let keeps_default = generated || plain && includes(including::DEFAULTS);
        let copy = Column {
            generated,
            missing: None,
            statistics: -1,
            commutative: None,
            identity: None,
            grants: Vec::new(),
            default: column.default.clone().filter(|_| keeps_default),
            comment: column.comment.clone().filter(|_| includes(including::COMMENTS)),
            ..column.clone()
        };
        push_column(&mut table.columns, copy)?;
    }
    Ok((model, like.options))
}

async fn copy_constraints(
    cx: &mut Context,
    table: &mut Relation,
    model: &Relation,
    what: u32,
) -> Result<()> {
    let includes = |part: u32| what & part != 0;
    // Translate the model's column ids to those of the new table.
    let ids: Vec<ColumnId> =
        model.columns.iter().map(|column| table.column_id(&column.name).unwrap_or(0)).collect();
    let checks = model.table().into_iter().flat_map(|it| &it.checks).map(|it| &it.expression);
    let keys = model.indexes().flat_map(|index| index.expressions());
    let checks = checks.filter(|_| includes(including::CONSTRAINTS));
    for copied in checks.chain(keys.filter(|_| includes(including::INDEXES))) {
        let takes_whole_row = stored_sql::takes_whole_row(cx, model, copied)?;
        refuse(takes_whole_row, "copying a check or an index on the whole row")?;
    }
    let mut model = model.clone();
    for expression in model.expressions_mut() {
        for id in &mut expression.columns {
            *id = ids[*id];
        }
    }
    // Copy the expressions of generated columns, and the identity sequences if they were asked for.
    for (id, column) in model.live_columns() {
        if table.columns[ids[id]].generated {
            table.columns[ids[id]].default = column.default.clone();
        }
        if column.identity.is_some() && includes(including::IDENTITY) {
            sequence::attach_like(cx, table, ids[id], (model.oid, id), column.identity).await?;
        }
    }
    // Copy the checks and the indexes that were asked for.
    let Some(source) = model.table() else { return Ok(()) };
    for check in source.checks.iter().filter(|_| includes(including::CONSTRAINTS)) {
        let check = Check { oid: cx.new_oids(1)?, validated: true, ..check.clone() };
        table_mut(table)?.checks.push(check);
    }
    for original in source.all_indexes().filter(|_| includes(including::INDEXES)) {
        let mut copy = Index { name: String::new(), inherits: None, ..original.clone() };
        copy.mark_valid();
        for id in &mut copy.include {
            *id = ids[*id];
        }
        for key in &mut copy.keys {
            if let Some(id) = key.column() {
                key.source = ledgerline_catalog::KeySource::Column(ids[id]);
            }
        }
        let primary = source.primary_key.as_ref() == Some(original);
        index::add(cx, table, copy, primary, Contents::Empty).await?;
    }
    Ok(())
}

/// Returns the columns of a view or a table that is made from a query.
pub(super) fn columns_of_query(plan: &Plan, names: &[&str]) -> Result<Vec<Column>> {
    let outputs = required(&plan.columns)?;
    if names.len() > outputs.len() {
        bail!(SYNTAX_ERROR, "too many column names were specified");
    }
    let mut columns = Vec::new();
    for (position, output) in outputs.iter().enumerate() {
        let name = names.get(position).copied().unwrap_or(&output.name);
        if !output.ty.innermost().is_reg() {
            check_storable(name, &output.ty)?;
        }
        push_column(&mut columns, Column::new(name, output.full_type()))?;
    }
    Ok(columns)
}

/// Runs `CREATE TABLE … AS` and `SELECT … INTO`. Returns the number of rows, if any were asked for.
pub(super) async fn create_as(
    cx: &mut Context,
    into: &IntoClause,
    query: &NodeEnum,
    arguments: Arguments<'_>,
    if_not_exists: bool,
) -> Result<Option<u64>> {
    refuse_placement(&into.table_space_name, &into.access_method)?;
    refuse(!matches!(query, NodeEnum::SelectStmt(_)), "CREATE TABLE AS EXECUTE")?;
    let target = required(&into.rel)?;
    let Some(mut table) =
        new_table(cx, target, if_not_exists, &into.options, into.on_commit()).await?
    else {
        return Ok(None);
    };
    // As for any write, the lock comes before the catalog that says whether a slot needs the rows.
    cx.lock_rows(table.oid, ledgerline_engine::LockMode::RowExclusive).await?;
    cx.refresh_catalog().await?;
    let plan = Arc::new(compile(cx, query, arguments.types, arguments.variables)?);
    refuse(plan.param_types.len() > arguments.values.len(), "a parameter in CREATE TABLE AS")?;
    table.columns = columns_of_query(&plan, &strings(&into.col_names))?;
    table.columns.iter().try_for_each(|column| check_taken_column(&table, column))?;
    let before = cx.catalog.clone();
    let count =
        if into.skip_data { None } else { Some(fill(cx, &table, &plan, arguments.values).await?) };
    cx.settle_new_table(&mut table, &before)?;
    cx.save(table).await?;
    Ok(count)
}

pub(super) async fn fill(
    cx: &mut Context,
    table: &Relation,
    plan: &Arc<Plan>,
    params: &[Value],
) -> Result<u64> {
    let columns: Vec<ColumnId> = (0..table.columns.len()).collect();
    let mut writer = TableWriter::for_rewrite(cx, table, &columns).await?;
    let mut rows = Rows::default();
    let mut portal = match execute(cx, plan, params, &mut rows, usize::MAX).await? {
        Outcome::Done(_) => None,
        Outcome::More(portal) => Some(portal),
        Outcome::Stale => return Err(cx.repeat_attempt()),
    };
    let mut count = 0;
    loop {
        for row in 0..rows.len() {
            writer.insert(cx, rows.row_mut(row)).await?;
        }
        count += rows.len() as u64;
        let Some(open) = &mut portal else { break };
        if open.fetch(cx, &mut rows, usize::MAX).await?.is_some() {
            portal = None;
        }
    }
    writer.finish(cx).await?;
    Ok(count)
}
