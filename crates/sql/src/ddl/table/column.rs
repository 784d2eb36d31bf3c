//! The forms of `ALTER TABLE` that add or change one column.

use ledgerline_catalog::row_format::Rows;
use ledgerline_catalog::{Column, ColumnId, Identity, Oid, Relation, RelationKind, View};
use ledgerline_planner::bind::bind_default;
use ledgerline_value::{Result, SqlError, Type, Value, Volatility, bail, error, row};
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterTableCmd, AlterTableType, ColumnDef, ConstrType, Constraint, Node};

use super::constraint::{self, Contents};
use super::rewrite::{self, Rule};
use super::{complete_column, declare_column, identity_kind};
use crate::Context;
use crate::ddl::access::{column_of, table_of};
use crate::ddl::definition::stored_sql;
use crate::ddl::dependency::Item;
use crate::ddl::syntax::{integer_option, options, refuse, required, text_option};
use crate::ddl::{drop, index, sequence};
use crate::exec::modify::TableReader;
use crate::statement::scalar::Scalar;

pub(in crate::ddl) fn definition_of(command: &AlterTableCmd) -> Result<&ColumnDef> {
    match &required(&command.def)?.node {
        Some(NodeEnum::ColumnDef(definition)) => Ok(definition),
        _ => Err(SqlError::internal("ALTER TABLE without a column's definition")),
    }
}

fn described(table: &Relation, name: &str) -> String {
    format!("column \"{name}\" of relation \"{}\"", table.name)
}

/// What one statement's new columns leave for the rest of it.
#[derive(Default)]
pub(in crate::ddl) struct NewColumns {
    /// Their checks and foreign keys, which may rest on what the statement has yet to add.
    pub constraints: Vec<Constraint>,
    /// Those that their defaults name.
    sequences: Vec<Oid>,
}

pub(in crate::ddl) async fn add(
    cx: &mut Context,
    table: &mut Relation,
    command: &AlterTableCmd,
    new: &mut NewColumns,
) -> Result<()> {
    let definition = definition_of(command)?;
    let name = &definition.colname;
    if table.column_id(name).is_some() {
        let exists = error!(DUPLICATE_COLUMN, "{} already exists", described(table, name));
        return cx.or_skip::<()>(command.missing_ok, Err(exists)).map(|_| ());
    }
    index::refuse_if_on_whole_row(cx, table, None)?;
    let old = table.clone();
    let id = declare_column(cx, table, definition)?;
    let mut constraints = complete_column(cx, table, id, definition).await?;
    cx.save(table.clone()).await?;
    let mut sequences = table.columns[id].default.as_ref().map_or(Vec::new(), |it| it.uses.clone());
    sequences.retain(|&oid| {
        cx.catalog.relation(oid).is_some_and(|it| matches!(it.kind, RelationKind::Sequence(_)))
    });
    if sequences.iter().any(|oid| new.sequences.contains(oid)) {
        refuse_shared_sequence(cx, &old).await?;
    }
    new.sequences.extend(sequences);
    fill_new_column(cx, &old, table, id).await?;
    cx.save(table.clone()).await?;
    let waits = |it: &mut Constraint| {
        matches!(it.contype(), ConstrType::ConstrCheck | ConstrType::ConstrForeign)
    };
    new.constraints.extend(constraints.extract_if(.., waits));
    constraint::add_all(cx, table, constraints, Contents::Unknown).await
}

/// Gives the existing rows their values for a new column. The table is rewritten only if those may
/// differ from row to row.
pub(in crate::ddl) async fn fill_new_column(
    cx: &mut Context,
    old: &Relation,
    table: &mut Relation,
    id: ColumnId,
) -> Result<()> {
    if table.columns[id].generated {
        return rewrite::rewrite(cx, old, table, &[]).await;
    }
    let default = Scalar::new(cx, &bind_default(cx.plan_env(), table, id)?, Vec::new());
    if default.volatility == Volatility::Volatile {
        return rewrite::rewrite(cx, old, table, &[(id, default)]).await;
    }
    // A domain may forbid the default, which matters only if some row would take it.
    if table.columns[id].ty.holds_domain()
        && !TableReader::new(cx, old)?.next(cx, &mut Rows::default()).await?
    {
        return Ok(());
    }
    match default.eval(cx, &[]).await? {
        Value::Null if table.columns[id].not_null => verify_not_null(cx, table, id).await?,
        Value::Null => {}
        value => row::encode(table.columns[id].missing.insert(Vec::new()), &value),
    }
    Ok(())
}

/// PostgreSQL fills one statement's new columns row by row, and [`add`] column by column. That shows if
/// two of them use one sequence, and there are two rows.
async fn refuse_shared_sequence(cx: &mut Context, table: &Relation) -> Result<()> {
    let (mut reader, mut rows, mut count) = (TableReader::new(cx, table)?, Rows::default(), 0);
    while count < 2 && reader.next(cx, &mut rows).await? {
        count += rows.len();
    }
    if count < 2 {
        return Ok(());
    }
    Err(SqlError::unsupported("filling two new columns from one sequence")
        .with_hint("Add each column by a statement of its own."))
}

async fn verify_not_null(cx: &mut Context, table: &Relation, id: ColumnId) -> Result<()> {
    let name = &table.columns[id].name;
    let violation = error!(NOT_NULL_VIOLATION, "{} contains null values", described(table, name));
    rewrite::verify(cx, table, Rule::NotNull(id), violation.with_column(name)).await
}

pub(in crate::ddl) fn set_default(
    cx: &Context,
    table: &mut Relation,
    name: &str,
    default: Option<&Node>,
) -> Result<()> {
    let id = column_of(table, name)?;
    let column = &table.columns[id];
    if column.identity.is_some() || column.generated {
        let kind = if column.generated { "a generated" } else { "an identity" };
        bail!(SYNTAX_ERROR, "{} is {kind} column", described(table, name));
    }
    let default = default.map(|node| stored_sql::default(cx, node, column)).transpose()?;
    table.columns[id].default = default.flatten();
    Ok(())
}

pub(in crate::ddl) async fn set_not_null(
    cx: &mut Context,
    table: &mut Relation,
    name: &str,
) -> Result<()> {
    let id = column_of(table, name)?;
    if !table.columns[id].not_null {
        verify_not_null(cx, table, id).await?;
    }
    table.columns[id].not_null = true;
    Ok(())
}

/// Sets a column's statistics target. The planner keeps no statistics, so the target is only kept
/// for dumps.
pub(in crate::ddl) fn set_statistics(table: &mut Relation, command: &AlterTableCmd) -> Result<()> {
    /// PostgreSQL's limit.
    const MAX_TARGET: i32 = 10_000;
    let id = column_of(table, &command.name)?;
    table.columns[id].statistics = match command.def.as_ref().and_then(|def| def.node.as_ref()) {
        Some(NodeEnum::Integer(target)) if target.ival < -1 => {
            bail!(INVALID_PARAMETER_VALUE, "statistics target {} is too low", target.ival)
        }
        Some(NodeEnum::Integer(target)) => target.ival.min(MAX_TARGET),
        _ => -1,
    };
    Ok(())
}

/// Runs `SET (commutative = …)` and `RESET (commutative)`.
pub(in crate::ddl) fn set_options(table: &mut Relation, command: &AlterTableCmd) -> Result<()> {
    let id = column_of(table, &command.name)?;
    for option in options(super::alter::list_of(command))? {
        let name = option.defname.as_str();
        if command.subtype() == AlterTableType::AtResetOptions {
            if option.arg.is_some() {
                bail!(SYNTAX_ERROR, "RESET must not include values for parameters");
            }
            table.columns[id].commutative.take_if(|_| name == "commutative");
            continue;
        }
        refuse(matches!(name, "n_distinct" | "n_distinct_inherited"), "setting n_distinct")?;
        if name != "commutative" || !option.defnamespace.is_empty() {
            bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\"");
        }
        let text = text_option(option).unwrap_or("true".into());
        let Some(is_on) = View::parse_flag(&text) else {
            bail!(INVALID_PARAMETER_VALUE, "invalid value for boolean option \"{name}\": {text}");
        };
        table.columns[id].commutative = Some(is_on);
    }
    confirm_may_commute(table, id)
}

/// Sums of floating-point numbers depend on their order, so only exact numbers may be commutative.
pub(in crate::ddl) fn confirm_may_commute(table: &Relation, id: ColumnId) -> Result<()> {
    let Column { name, ty, commutative, .. } = &table.columns[id];
    if *commutative != Some(true) || ty.is_integer() || *ty == Type::Numeric {
        return Ok(());
    }
    let column = described(table, name);
    Err(error!(DATATYPE_MISMATCH, "{column} cannot be both commutative and of type {ty}")
        .with_hint("A commutative column must be smallint, integer, bigint or numeric."))
}

pub(in crate::ddl) fn drop_not_null(table: &mut Relation, name: &str) -> Result<()> {
    let id = column_of(table, name)?;
    if table.columns[id].identity.is_some() {
        bail!(SYNTAX_ERROR, "{} is an identity column", described(table, name));
    }
    let keys = table_of(table)?.primary_key.iter().flat_map(|key| &key.keys);
    if keys.into_iter().any(|key| key.column() == Some(id)) {
        bail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in a primary key");
    }
    if table
        .identity_index()
        .is_some_and(|index| index.keys.iter().any(|it| it.column() == Some(id)))
    {
        bail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in index used as replica identity");
    }
    table.columns[id].not_null = false;
    Ok(())
}

pub(in crate::ddl) async fn add_identity(
    cx: &mut Context,
    table: &mut Relation,
    name: &str,
    constraint: &Constraint,
) -> Result<()> {
    let id = column_of(table, name)?;
    let problem = match &table.columns[id] {
        Column { not_null: false, .. } => "must be declared NOT NULL before identity can be added",
        Column { identity: Some(_), .. } => "is already an identity column",
        Column { default: Some(_), .. } => "already has a default value",
        _ => {
            let identity = Some(identity_kind(constraint));
            return sequence::attach(cx, table, id, identity, &constraint.options).await;
        }
    };
    bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{} {problem}", described(table, name))
}

fn not_an_identity(table: &Relation, name: &str) -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{} is not an identity column", described(table, name))
}

pub(in crate::ddl) async fn set_identity(
    cx: &mut Context,
    table: &mut Relation,
    name: &str,
    list: &[Node],
) -> Result<()> {
    let id = column_of(table, name)?;
    if table.columns[id].identity.is_none() {
        return Err(not_an_identity(table, name));
    }
    let (kinds, others): (Vec<_>, Vec<_>) =
        options(list)?.into_iter().partition(|option| option.defname == "generated");
    for kind in kinds {
        let always = integer_option(kind)? == Some(b'a'.into());
        table.columns[id].identity =
            Some(if always { Identity::Always } else { Identity::ByDefault });
    }
    let owned = required(&cx.catalog.sequence_of(table.oid, id))?.oid;
    sequence::change(cx, owned, None, &others).await
}

pub(in crate::ddl) async fn drop_identity(
    cx: &mut Context,
    mut table: Relation,
    command: &AlterTableCmd,
) -> Result<()> {
    let id = column_of(&table, &command.name)?;
    if table.columns[id].identity.is_none() {
        let error = not_an_identity(&table, &command.name);
        if !command.missing_ok {
            return Err(error);
        }
        cx.tell(format!("{}, skipping", error.message));
        return Ok(());
    }
    let owned = required(&cx.catalog.sequence_of(table.oid, id))?.oid;
    (table.columns[id].identity, table.columns[id].default) = (None, None);
    cx.save(table).await?;
    drop::items(cx, vec![Item::Relation(owned)], false).await
}

pub(in crate::ddl) fn drop_expression(
    cx: &mut Context,
    table: &mut Relation,
    command: &AlterTableCmd,
) -> Result<()> {
    let id = column_of(table, &command.name)?;
    let problem = format!("{} is not a stored generated column", described(table, &command.name));
    match &mut table.columns[id] {
        column if column.generated => (column.generated, column.default) = (false, None),
        _ if command.missing_ok => cx.tell(format!("{problem}, skipping")),
        _ => bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{problem}"),
    }
    Ok(())
}
