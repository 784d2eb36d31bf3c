//! `ALTER COLUMN … TYPE`. All of a statement's columns change at once, so that no check or key is
//! tested when only some have.

use ledgerline_catalog::migrations::SHUTS_OUT_LAST_RELEASE;
use ledgerline_catalog::parse::{Mode, parse_expression};
use ledgerline_catalog::{
    Check, Collation, Column, ColumnId, ForeignKey, KeySource, Oid, Relation, StoredSql,
};
use ledgerline_engine::LockMode;
use ledgerline_planner::bind::deparse_stored;
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Coercion, Result, SqlError, Type, bail, error};
use pg_query::protobuf::{AlterTableCmd, AlterTableType};

use super::column::{confirm_may_commute, definition_of};
use super::{collation_of, column_type};
use super::{constraint, rewrite};
use crate::Context;
use crate::ddl::access::{column_of, plain_table_of, table_mut, table_of};
use crate::ddl::definition::stored_sql;
use crate::ddl::dependency::{Item, dependents};
use crate::ddl::syntax::{refuse, required};
use crate::ddl::{index, sequence};
use crate::exec::modify::validate_foreign_key;
use crate::statement::scalar::Scalar;

/// In PostgreSQL each `USING` of a statement sees the row as it was. Here columns are dropped first.
pub(in crate::ddl) fn confirm_independent(
    cx: &Context,
    table: &Relation,
    commands: &[&AlterTableCmd],
) -> Result<()> {
    let of_kind = |kind| commands.iter().filter(move |command| command.subtype() == kind);
    let dropped = of_kind(AlterTableType::AtDropColumn).filter_map(|it| table.column_id(&it.name));
    let dropped: Vec<_> = dropped.collect();
    for command in of_kind(AlterTableType::AtAlterColumnType) {
        if let Some(using) = &definition_of(command)?.raw_default {
            let scalar = Scalar::compile_for_table(cx, using, Some(table), "transform expression")?;
            let is_stale = scalar.columns.iter().any(|id| dropped.contains(id));
            refuse(is_stale, "USING a column that the same statement drops")?;
        }
    }
    Ok(())
}

/// Changes the types in a table and its partitions. A foreign key may join any two of those `tables`, so
/// none is tested until all have changed.
pub(in crate::ddl) async fn set_types(
    cx: &mut Context,
    tables: &[Oid],
    commands: &[&AlterTableCmd],
) -> Result<()> {
    let mut all = Vec::new();
    for &oid in tables {
        all.push(Box::pin(retype_table(cx, &mut cx.draft(oid)?, commands)).await?);
    }
    for (&oid, [changed, converted]) in tables.iter().zip(all) {
        recheck_foreign_keys(cx, &cx.draft(oid)?, &changed, &converted).await?;
    }
    Ok(())
}

/// Saves the table. Returns the columns that have changed, and those of them that have new values.
async fn retype_table(
    cx: &mut Context,
    table: &mut Relation,
    commands: &[&AlterTableCmd],
) -> Result<[Vec<ColumnId>; 2]> {
    plain_table_of(table)?;
    index::refuse_if_on_whole_row(cx, table, None)?;
    // A function that takes the whole row takes the table's type, which changes only once that is saved.
    let mut on_whole_row = Vec::new();
    for check in &table_of(table)?.checks {
        if stored_sql::takes_whole_row(cx, table, &check.expression)? {
            on_whole_row.push(check.oid);
        }
    }
    let (mut columns, mut conversions, mut converted) = (Vec::new(), Vec::new(), Vec::new());
    for command in commands {
        let (id, column, conversion) = prepare(cx, table, command)?;
        if columns.iter().any(|(earlier, _)| *earlier == id) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot alter type of column \"{}\" twice", column.name);
        }
        pin_meanings(cx, table, id, &column.ty)?;
        let mut indexed = table.indexes().flat_map(|index| index.expressions());
        let reorders_an_index = cx.catalog.has_own_order()
            && !cx.catalog.have_same_letters(&table.columns[id], &column)
            && table.indexes().any(|index| index.reads(id));
        if definition_of(command)?.raw_default.is_some()
            || reorders_an_index
            || !keeps_its_bytes(&table.columns[id], &column)
            || indexed.any(|expression| expression.columns.contains(&id))
        {
            conversions.push((id, conversion));
            converted.push(id);
        }
        columns.push((id, column));
    }

    let (old, mut changed) = (table.clone(), Vec::new());
    for (id, column) in columns {
        table.columns[id] = column;
        confirm_may_commute(table, id)?;
        changed.push(id);
    }
    let checks = &mut table_mut(table)?.checks;
    let set_aside: Vec<_> = checks.extract_if(.., |it| on_whole_row.contains(&it.oid)).collect();
    rebind_expressions(cx, table, &changed)?;
    for &id in changed.iter().filter(|id| old.columns[**id].identity.is_some()) {
        let owned = required(&cx.catalog.sequence_of(table.oid, id))?.oid;
        sequence::change(cx, owned, Some(table.columns[id].ty.clone()), &[]).await?;
    }
    if !conversions.is_empty() {
        let retyped = table.clone();
        for index in
            table_mut(table)?.all_indexes_mut().filter(|it| changed.iter().any(|&id| it.reads(id)))
        {
            index::choose_orders(cx, &retyped, index)?;
        }
        rewrite::rewrite(cx, &old, table, &conversions).await?;
    }
    // PostgreSQL makes these columns' indexes anew, those of constraints first. They are then the last
    // to be tried for a duplicate.
    table_mut(table)?.indexes.sort_by_key(|index| {
        changed.iter().any(|&id| index.reads(id)).then_some(index.constraint.is_none())
    });
    cx.save(table.clone()).await?;
    if !set_aside.is_empty() {
        let checks = &mut table_mut(table)?.checks;
        checks.extend(set_aside);
        checks.sort_by(|a, b| a.name.cmp(&b.name));
        rebind_expressions(cx, table, &changed)?;
        cx.save(table.clone()).await?;
    }

    // Even if the values are the same, a check may make something else of them in their new type.
    let has_new_type = |id: &ColumnId| {
        let (old, new) = (&old.columns[*id], &table.columns[*id]);
        old.ty != new.ty || !cx.catalog.have_same_letters(old, new)
    };
    let is_untested =
        |Check { oid, expression: StoredSql { columns, .. }, .. }: &Check| match on_whole_row
            .contains(oid)
        {
            true => !converted.is_empty() || changed.iter().any(has_new_type),
            false => {
                columns.iter().any(has_new_type) && !columns.iter().any(|id| converted.contains(id))
            }
        };
    let untested = table_of(table)?.checks.iter().filter(|it| it.validated && is_untested(it));
    for check in untested.collect::<Vec<_>>() {
        let validate = async |cx: &mut Context| constraint::validate_check(cx, table, check).await;
        cx.as_owner_of_rules(table, validate).await?;
    }
    Ok([changed, converted])
}

/// The column as it is to be, and its new value over the old row.
fn prepare(
    cx: &Context,
    table: &Relation,
    command: &AlterTableCmd,
) -> Result<(ColumnId, Column, Scalar)> {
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
            Item::Policy(..) => "a policy definition",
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
    let (collation, default) = (collation_of(definition, &ty)?, typed_default(cx, table, id)?);
    let old = &table.columns[id];
    let mut column = Column { ty, typmod, collation, default, ..old.clone() };
    if old.generated
        && (&old.ty, old.typmod) != (&column.ty, typmod)
        && cx.catalog.has_migration(SHUTS_OUT_LAST_RELEASE)
    {
        // A domain may be dropped once no column has it.
        let (base, typmod) = old.ty.base_with(old.typmod);
        column.former_types.push((base.oid(), typmod));
    }
    Ok((id, column, conversion))
}

/// Returns a column's default or generation. One that gets its type only from the column, as a `ROW`
/// or a string does, is given a cast to it, or it would be read anew as the next type.
fn typed_default(cx: &Context, table: &Relation, id: ColumnId) -> Result<Option<StoredSql>> {
    let column = &table.columns[id];
    let Some(stored) = &column.default else { return Ok(None) };
    let own = stored_sql::rebind(cx, stored, (Some(table), None))?.ty;
    if own != Type::Unknown && own.innermost().oid() != Type::Record.oid() {
        return Ok(Some(stored.clone()));
    }
    let ty = match column.ty.base_with(column.typmod) {
        // Its modifier says how a literal is read.
        (ty @ Type::Interval, typmod) => cx.namer().ty(ty, typmod),
        (ty, _) => crate::ddl::definition::pin::type_for_cast(&cx.namer(), ty),
    };
    let sql = format!("({})::{ty}", stored.sql);
    let typed = stored_sql::freeze(cx, &sql, Mode::Expression, &stored.uses, 1)?;
    Ok(Some(StoredSql { columns: stored.columns.clone(), ..typed }))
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
        match deparse_stored(cx.plan_env(), &old, expression) {
            Some(sql) => {
                let StoredSql { sql, uses, .. } =
                    stored_sql::freeze(cx, &sql, Mode::Expression, &expression.uses, 1)?;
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

/// Checks that what reads the `changed` columns still makes sense with their new types.
fn rebind_expressions(cx: &Context, table: &mut Relation, changed: &[ColumnId]) -> Result<()> {
    let retyped = table.clone();
    let is_affected = |stored: &StoredSql| stored.columns.iter().any(|id| changed.contains(id));
    for expression in table.expressions_mut() {
        let calls_a_routine = expression.uses.iter().any(|oid| cx.catalog.function(*oid).is_some());
        if calls_a_routine && is_affected(expression) {
            *expression = stored_sql::choose_again(cx, expression, &retyped)?;
        }
    }
    let rebind = |stored: &StoredSql| stored_sql::rebind(cx, stored, (Some(&retyped), None));
    for Column { name, ty, default, identity, .. } in changed.iter().map(|id| &retyped.columns[*id])
    {
        if let Some(default) = default.as_ref().filter(|_| identity.is_none())
            && rebind(default)?.cast(cx, ty, -1, Coercion::Assignment)?.is_none()
        {
            bail!(
                DATATYPE_MISMATCH,
                "default for column \"{name}\" cannot be cast automatically to type {ty}"
            );
        }
    }
    let table = table_mut(table)?;
    let predicates = table.all_indexes().filter_map(|index| index.predicate.as_ref());
    for condition in table.checks.iter().map(|check| &check.expression).chain(predicates) {
        stored_sql::boolean(cx, rebind(condition)?, "CHECK")?;
    }
    for index in table.all_indexes_mut() {
        if let Some(predicate) = index.predicate.as_ref().filter(|it| is_affected(it)) {
            index::require_immutable(&rebind(predicate)?, "predicate")?;
        }
        let is_gin = index.is_gin();
        for key in &mut index.keys {
            let ty = match &key.source {
                KeySource::Column(id) => retyped.columns[*id].ty.clone(),
                KeySource::Expression(expression) => {
                    let scalar = rebind(expression)?;
                    if is_affected(expression) {
                        index::require_immutable(&scalar, "expression")?;
                    }
                    scalar.ty
                }
            };
            key.collation.take_if(|named| Collation::named(&[named.name()], &ty).is_err());
            if let Some(class) = key.operator_class.as_ref().filter(|_| ty != key.ty && !is_gin) {
                index::check_pattern_class(class, &ty)?;
            }
            key.ty = ty;
        }
        index::check_key_types(index)?;
    }
    Ok(())
}

/// A key may have deferred checks. Those are for changes to its other table, or this one would be in
/// use, so they hold values of types that stay.
async fn recheck_foreign_keys(
    cx: &mut Context,
    table: &Relation,
    changed: &[ColumnId],
    converted: &[ColumnId],
) -> Result<()> {
    let joins_any = |key: &ForeignKey, ids: &[ColumnId]| {
        let sides = [(key.child, &key.columns), (key.parent, &key.parent_columns)];
        let mut own = sides.into_iter().filter(|(oid, _)| *oid == table.oid);
        own.any(|(_, columns)| columns.iter().any(|id| ids.contains(id)))
    };
    let incoming = cx.catalog.references_to(table.oid).into_iter();
    let keys =
        table_of(table)?.foreign_keys.iter().chain(incoming.filter(|it| it.child != it.parent));
    let keys: Vec<ForeignKey> = keys.filter(|key| joins_any(key, changed)).cloned().collect();
    for key in keys {
        cx.lock_object(key.child, LockMode::ShareRowExclusive).await?;
        cx.lock_object(key.parent, LockMode::ShareRowExclusive).await?;
        let (child, parent) = (cx.draft(key.child)?, cx.draft(key.parent)?);
        constraint::check_key_types(&key, &child, &parent)?;
        if key.validated && joins_any(&key, converted) {
            validate_foreign_key(cx, &child, &parent, &key).await?;
        }
    }
    Ok(())
}
