//! The forms of `ALTER TABLE` that add or change one column.

use ledgerline_engine::LockMode;
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Coercion, Result, SqlError, Type, Value, Volatility, bail, error, row};
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterTableCmd, AlterTableType, ColumnDef, Constraint, Node};

use super::access::{column_of, table_mut, table_of};
use super::constraint::{self, Contents};
use super::dependency::{Item, dependents};
use super::rewrite::{self, Rule};
use super::syntax::{integer_option, options, refuse, required, text_option};
use super::table::{collation_of, column_type, complete_column, declare_column, identity_kind};
use super::{drop, index, sequence, stored};
use crate::bind::{bind_default, spell_stored};
use crate::catalog::{
    Collation, Column, ColumnId, ForeignKey, Identity, KeySource, Relation, StoredSql, View,
};
use crate::parse::{Mode, parse_expression};
use crate::{Context, Scalar, validate_foreign_key};

fn definition_of(command: &AlterTableCmd) -> Result<&ColumnDef> {
    match &required(&command.def)?.node {
        Some(NodeEnum::ColumnDef(definition)) => Ok(definition),
        _ => Err(SqlError::internal("ALTER TABLE without a column's definition")),
    }
}

fn described(table: &Relation, name: &str) -> String {
    format!("column \"{name}\" of relation \"{}\"", table.name)
}

pub(super) async fn add(
    cx: &mut Context,
    table: &mut Relation,
    command: &AlterTableCmd,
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
    let constraints = complete_column(cx, table, id, definition).await?;
    cx.save(table.clone()).await?;
    fill_new_column(cx, &old, table, id).await?;
    cx.save(table.clone()).await?;
    constraint::add_all(cx, table, constraints, Contents::Unknown).await
}

/// Gives the existing rows their values for a new column. The table is rewritten only if those may
/// differ from row to row.
async fn fill_new_column(
    cx: &mut Context,
    old: &Relation,
    table: &mut Relation,
    id: ColumnId,
) -> Result<()> {
    if table.columns[id].generated {
        return rewrite::rewrite(cx, old, table, None).await;
    }
    let default = Scalar::new(cx, &bind_default(cx, table, id)?, Vec::new());
    if default.volatility == Volatility::Volatile {
        return rewrite::rewrite(cx, old, table, Some((id, &default))).await;
    }
    match default.eval(cx, &[]).await? {
        Value::Null if table.columns[id].not_null => verify_not_null(cx, table, id).await?,
        Value::Null => {}
        value => row::encode(table.columns[id].missing.insert(Vec::new()), &value),
    }
    Ok(())
}

async fn verify_not_null(cx: &mut Context, table: &Relation, id: ColumnId) -> Result<()> {
    let name = &table.columns[id].name;
    let violation = error!(NOT_NULL_VIOLATION, "{} contains null values", described(table, name));
    rewrite::verify(cx, table, Rule::NotNull(id), violation.with_column(name)).await
}

pub(super) fn set_default(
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
    let default = default.map(|node| stored::default(cx, node, column)).transpose()?;
    table.columns[id].default = default.flatten();
    Ok(())
}

pub(super) async fn set_not_null(cx: &mut Context, table: &mut Relation, name: &str) -> Result<()> {
    let id = column_of(table, name)?;
    if !table.columns[id].not_null {
        verify_not_null(cx, table, id).await?;
    }
    table.columns[id].not_null = true;
    Ok(())
}

/// The planner keeps no statistics, so the target is only kept for dumps.
pub(super) fn set_statistics(table: &mut Relation, command: &AlterTableCmd) -> Result<()> {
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

/// `SET (commutative = …)` and `RESET (commutative)`.
pub(super) fn set_options(table: &mut Relation, command: &AlterTableCmd) -> Result<()> {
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
fn confirm_may_commute(table: &Relation, id: ColumnId) -> Result<()> {
    let Column { name, ty, commutative, .. } = &table.columns[id];
    if *commutative != Some(true) || ty.is_integer() || *ty == Type::Numeric {
        return Ok(());
    }
    let column = described(table, name);
    Err(error!(DATATYPE_MISMATCH, "{column} cannot be both commutative and of type {ty}")
        .with_hint("A commutative column must be smallint, integer, bigint or numeric."))
}

pub(super) fn drop_not_null(table: &mut Relation, name: &str) -> Result<()> {
    let id = column_of(table, name)?;
    if table.columns[id].identity.is_some() {
        bail!(SYNTAX_ERROR, "{} is an identity column", described(table, name));
    }
    let keys = table_of(table)?.primary_key.iter().flat_map(|key| &key.keys);
    if keys.into_iter().any(|key| key.column() == Some(id)) {
        bail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in a primary key");
    }
    table.columns[id].not_null = false;
    Ok(())
}

/// In PostgreSQL each `USING` of a statement sees the row as it was. Here they run one by one, so
/// none may read what an earlier command has changed.
pub(super) fn confirm_independent(
    cx: &Context,
    table: &Relation,
    commands: &[&AlterTableCmd],
) -> Result<()> {
    let mut changed = Vec::new();
    for command in commands {
        let retypes = command.subtype() == AlterTableType::AtAlterColumnType;
        if retypes && let Some(using) = &definition_of(command)?.raw_default {
            let scalar = Scalar::compile_for_table(cx, using, Some(table), "transform expression")?;
            let is_stale = scalar.columns.iter().any(|id| changed.contains(id));
            refuse(is_stale, "USING a column that the same statement changes")?;
        }
        if retypes || command.subtype() == AlterTableType::AtDropColumn {
            changed.extend(table.column_id(&command.name));
        }
    }
    Ok(())
}

pub(super) async fn set_type(
    cx: &mut Context,
    table: &mut Relation,
    command: &AlterTableCmd,
) -> Result<()> {
    let (name, definition) = (&command.name, definition_of(command)?);
    let id = column_of(table, name)?;
    let (ty, typmod, serial) = column_type(cx, name, required(&definition.type_name)?)?;
    if serial {
        bail!(UNDEFINED_OBJECT, "type \"serial\" does not exist");
    }
    if table.columns[id].generated && definition.raw_default.is_some() {
        bail!(
            INVALID_COLUMN_DEFINITION,
            "cannot specify USING when altering type of generated column"
        );
    }
    for (dependent, _) in dependents(&cx.catalog, Item::Column(table.oid, id)) {
        let user = match dependent {
            Item::Relation(oid) if cx.draft(oid)?.definition().is_some() => "a view or rule",
            Item::Trigger(..) => "a trigger definition",
            Item::Column(..) => "a generated column",
            _ => continue,
        };
        bail!(FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by {user}");
    }

    let itself = parse_expression(&quote_ident(name))?;
    let using = definition.raw_default.as_deref().unwrap_or(&itself);
    let conversion = Scalar::compile_for_table(cx, using, Some(table), "transform expression")?;
    let Some(conversion) = conversion.cast(cx, &ty, typmod, Coercion::Assignment)? else {
        let error = error!(
            DATATYPE_MISMATCH,
            "column \"{name}\" cannot be cast automatically to type {ty}"
        );
        return Err(error.with_hint(format!("You might need to specify \"USING {name}::{ty}\".")));
    };
    pin_meanings(cx, table, id, &ty)?;
    let old = table.clone();
    let collation = collation_of(definition, &ty)?;
    table.columns[id] = Column { ty: ty.clone(), typmod, collation, ..old.columns[id].clone() };
    confirm_may_commute(table, id)?;
    rebind_expressions(cx, table, id)?;
    if table.columns[id].identity.is_some() {
        let owned = required(&cx.catalog.sequence_of(table.oid, id))?.oid;
        sequence::change(cx, owned, Some(ty), &[]).await?;
    }
    let rewrites = definition.raw_default.is_some()
        || !keeps_its_bytes(&old.columns[id], &table.columns[id])
        || old.indexes().flat_map(|index| index.expressions()).any(|e| e.columns.contains(&id));
    if rewrites {
        rewrite::rewrite(cx, &old, table, Some((id, &conversion))).await?;
    }
    cx.save(table.clone()).await?;
    if !rewrites && old.columns[id].ty != table.columns[id].ty {
        recheck_checks(cx, table, id).await?;
    }
    recheck_foreign_keys(cx, table, id, rewrites).await
}

/// The values are the same, but a check may make something else of them in their new type.
async fn recheck_checks(cx: &mut Context, table: &Relation, id: ColumnId) -> Result<()> {
    for check in &table_of(table)?.checks {
        if check.validated && check.expression.columns.contains(&id) {
            let validate =
                async |cx: &mut Context| constraint::validate_check(cx, table, check).await;
            cx.as_owner(table.owner, validate).await?;
        }
    }
    Ok(())
}

/// PostgreSQL keeps the casts that a check or an index was given for the column's old type. Ours are
/// stored as written, and could come to mean something else, so those casts are now written in.
fn pin_meanings(cx: &Context, table: &mut Relation, id: ColumnId, ty: &Type) -> Result<()> {
    let old = table.clone();
    let is_alike = match (&old.columns[id].ty, ty) {
        (Type::Text | Type::Varchar, Type::Text | Type::Varchar) => true,
        (from, to) => from == to,
    };
    for expression in table.expressions_mut().into_iter().filter(|it| it.columns.contains(&id)) {
        match spell_stored(cx, &old, expression) {
            Some(sql) => {
                let StoredSql { sql, uses, .. } =
                    stored::freeze(cx, &sql, Mode::Expression, &expression.uses, 1)?;
                (expression.sql, expression.uses) = (sql, uses);
            }
            None if is_alike => {}
            None => {
                return Err(SqlError::unsupported(
                    "changing the type of a column under this check or index",
                )
                .with_hint("Drop that first, and add it again afterwards, in one transaction."));
            }
        }
    }
    Ok(())
}

/// Whether every value of `old` is stored just as it would be in `new`, and fits there.
fn keeps_its_bytes(old: &Column, new: &Column) -> bool {
    let no_tighter = new.typmod < 0 || (0..=new.typmod).contains(&old.typmod);
    match (&old.ty, &new.ty) {
        (Type::Text | Type::Varchar, Type::Text | Type::Varchar) => no_tighter,
        (Type::Int2, Type::Int4 | Type::Int8) | (Type::Int4, Type::Int8) => true,
        (a, b) => a == b && old.typmod == new.typmod,
    }
}

/// Checks that what reads a column still makes sense with its new type.
fn rebind_expressions(cx: &Context, table: &mut Relation, id: ColumnId) -> Result<()> {
    let retyped = table.clone();
    for expression in table.expressions_mut() {
        let calls_a_routine = expression.uses.iter().any(|oid| cx.catalog.function(*oid).is_some());
        if calls_a_routine && expression.columns.contains(&id) {
            *expression = stored::choose_again(cx, expression, &retyped)?;
        }
    }
    let column = &retyped.columns[id];
    let rebind = |stored: &StoredSql| stored::rebind(cx, stored, (Some(&retyped), None));
    if let Some(default) = column.default.as_ref().filter(|_| column.identity.is_none())
        && rebind(default)?.cast(cx, &column.ty, -1, Coercion::Assignment)?.is_none()
    {
        let Column { name, ty, .. } = column;
        bail!(
            DATATYPE_MISMATCH,
            "default for column \"{name}\" cannot be cast automatically to type {ty}"
        );
    }
    let table = table_mut(table)?;
    let predicates = table.all_indexes().filter_map(|index| index.predicate.as_ref());
    for condition in table.checks.iter().map(|check| &check.expression).chain(predicates) {
        stored::boolean(cx, rebind(condition)?, "CHECK")?;
    }
    for index in table.all_indexes_mut() {
        if let Some(predicate) = index.predicate.as_ref().filter(|it| it.columns.contains(&id)) {
            index::require_immutable(&rebind(predicate)?, "predicate")?;
        }
        for key in &mut index.keys {
            key.ty = match &key.source {
                KeySource::Column(id) => retyped.columns[*id].ty.clone(),
                KeySource::Expression(expression) => {
                    let scalar = rebind(expression)?;
                    index::require_immutable(&scalar, "expression")?;
                    scalar.ty
                }
            };
        }
        for key in &mut index.keys {
            key.collation.take_if(|named| Collation::named(&[named.name()], &key.ty).is_err());
            if let Some(class) = &key.operator_class {
                index::check_pattern_class(class, &key.ty)?;
            }
        }
        index::check_ordered(index)?;
    }
    Ok(())
}

async fn recheck_foreign_keys(
    cx: &mut Context,
    table: &Relation,
    id: ColumnId,
    values_changed: bool,
) -> Result<()> {
    let outgoing = table_of(table)?.foreign_keys.iter().filter(|key| key.columns.contains(&id));
    let incoming = cx.catalog.references_to(table.oid).into_iter();
    let incoming = incoming.filter(|key| key.parent_columns.contains(&id));
    let keys: Vec<ForeignKey> = outgoing.chain(incoming).cloned().collect();
    for key in keys {
        // The checks that were put off hold values of the old type.
        if values_changed && cx.exec.deferred.has_obligations_of(key.oid) {
            let name = &table.name;
            bail!(
                OBJECT_IN_USE,
                "cannot ALTER TABLE \"{name}\" because it has pending trigger events"
            );
        }
        cx.lock_object(key.child, LockMode::ShareRowExclusive).await?;
        cx.lock_object(key.parent, LockMode::ShareRowExclusive).await?;
        let (child, parent) = (cx.draft(key.child)?, cx.draft(key.parent)?);
        constraint::check_key_types(&key, &child, &parent)?;
        if values_changed && key.validated {
            validate_foreign_key(cx, &child, &parent, &key).await?;
        }
    }
    Ok(())
}

pub(super) async fn add_identity(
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

pub(super) async fn set_identity(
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

pub(super) async fn drop_identity(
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

pub(super) fn drop_expression(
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
