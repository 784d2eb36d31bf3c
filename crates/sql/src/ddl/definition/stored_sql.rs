//! Turning expressions into the text that the catalog stores, and keeping that text valid.

use std::sync::Arc;

use ledgerline_catalog::mentions::{self, Kind};
use ledgerline_catalog::parse::{Mode, parse_expression};
use ledgerline_catalog::{
    Catalog, Column, FIRST_USER_OID, Function, Namer, Object, Oid, Relation, StoredSql,
};
use ledgerline_planner::Variables;
use ledgerline_planner::bind::{Binder, Choices};
use ledgerline_value::builtin::{quote_ident, quote_literal};
use ledgerline_value::{Coercion, Result, SqlError, Type, apply_typmod, bail, error, wire};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, a_const};

use super::deparse::deparse_expression;
use super::pin::{confirm_same, expand_stars, pin, type_for_cast};
use super::{bound_body, meaning, view_columns, view_rows};
use crate::Context;
use crate::ddl::syntax::required;
use crate::ddl::view;
use crate::statement::scalar::Scalar;

/// Qualifies the relations and types in `sql` as the session's search path resolves them. Its calls must
/// be pinned already. `bound` is what the binder saw it use. Column references keep their last
/// `column_parts` parts, so that they do not repeat a name that may change.
pub(in crate::ddl) fn freeze(
    cx: &Context,
    sql: &str,
    mode: Mode,
    bound: &[Oid],
    column_parts: usize,
) -> Result<StoredSql> {
    // Such a definition keeps the role from being dropped, which is not for just anybody to decide.
    if bound.iter().any(|oid| cx.catalog.role(*oid).is_some())
        && !cx.catalog.manages_roles(cx.path.role)
    {
        let error =
            ledgerline_value::SqlError::unsupported("storing a constant of the type regrole");
        return Err(error.with_hint("Write 'name'::text::regrole."));
    }
    let from = cx.namer();
    let to = Namer::qualifying(&cx.catalog);
    // The binder has checked the right to each name that was written. A pinned call's casts add others.
    let mut unchecked = cx.namer();
    unchecked.path.role = to.path.role;
    let mut uses = Vec::new();
    let sql = mentions::rewrite(sql, mode, |mention| {
        // A whole row has no name but its table's.
        let column_parts = if mention.name() == "*" { column_parts.max(2) } else { column_parts };
        if mention.kind == Kind::Column && mention.parts.len() > column_parts {
            return Ok(Some(dotted(&mention.parts[mention.parts.len() - column_parts..])));
        } else if mention.kind == Kind::Function {
            return Ok(None);
        }
        let from = if mention.kind == Kind::Type { &unchecked } else { &from };
        let found = mentions::translate(mention, bound, from, &to)?;
        uses.extend(found.as_ref().map(|(oid, _)| *oid));
        Ok(found.map(|(_, name)| name))
    })?;
    // No name tells which overload was meant, which primary key a `GROUP BY` relies on, which enum
    // a label is of, or what a `regnamespace` or a `regrole` means.
    let unnamed = |oid: Oid| {
        matches!(
            cx.catalog.object(oid),
            Some(
                Object::Function(_)
                    | Object::Enum(_)
                    | Object::Domain(_)
                    | Object::Schema(_)
                    | Object::Role(_)
            )
        ) || cx.catalog.index(oid).is_some()
    };
    uses.extend(bound.iter().filter(|oid| unnamed(**oid)));
    uses.sort_unstable();
    uses.dedup();
    Ok(StoredSql { sql, uses, columns: Vec::new() })
}

/// What the binder saw stored SQL use, for [`freeze`].
pub(in crate::ddl) fn all_uses(uses: &[Oid], choices: &Choices) -> Vec<Oid> {
    uses.iter().chain(&choices.enums).copied().collect()
}

pub(in crate::ddl) fn dotted(parts: &[String]) -> String {
    let quote = |part: &String| if part == "*" { part.clone() } else { quote_ident(part) };
    parts.iter().map(quote).collect::<Vec<_>>().join(".")
}

/// Stores an expression over `table`'s row that `scalar` was compiled from.
pub(in crate::ddl) fn expression(
    cx: &Context,
    node: &Node,
    scalar: &Scalar,
    table: Option<&Relation>,
) -> Result<StoredSql> {
    let stored = store(cx, node, scalar, (table, None), 1)?;
    Ok(StoredSql { columns: scalar.columns.clone(), ..stored })
}

/// A trigger's `WHEN`, whose columns are qualified by the `versions`, `old` and `new`.
pub(in crate::ddl) fn trigger_condition(
    cx: &Context,
    node: &Node,
    scalar: &Scalar,
    versions: &dyn Variables,
) -> Result<StoredSql> {
    store(cx, node, scalar, (None, Some(versions)), 2)
}

fn store(
    cx: &Context,
    node: &Node,
    scalar: &Scalar,
    (table, variables): (Option<&Relation>, Option<&dyn Variables>),
    column_parts: usize,
) -> Result<StoredSql> {
    let choices = required(&scalar.choices)?;
    if let Some(node) = expand_stars(required(&node.node)?, choices) {
        let binder = Binder::new(cx.plan_env(), &[], variables).storing().calling_anything();
        let scalar = Scalar::compile_over(cx, binder, &node, table, "a stored expression")?;
        return store(cx, &node, &scalar, (table, variables), column_parts);
    }
    let pinned = Node { node: Some(pin(cx, required(&node.node)?, choices)?) };
    let uses = all_uses(&scalar.uses, choices);
    let stored = freeze(cx, &deparse_expression(&pinned)?, Mode::Expression, &uses, column_parts)?;
    confirm_same(choices, rebind(cx, &stored, (table, variables)).map(|again| again.choices))?;
    Ok(stored)
}

/// Binds a stored expression as its readers will, whatever the session's search path holds. It is
/// only examined, so the current role need not be allowed to call its functions.
pub(in crate::ddl) fn rebind(
    cx: &Context,
    stored: &StoredSql,
    (table, variables): (Option<&Relation>, Option<&dyn Variables>),
) -> Result<Scalar> {
    let binder = Binder::new(cx.plan_env(), &[], variables)
        .storing()
        .calling_anything()
        .for_stored_sql(&stored.uses);
    Scalar::compile_over(cx, binder, &parse_expression(&stored.sql)?, table, "a stored expression")
}

pub(in crate::ddl) fn takes_whole_row(
    cx: &Context,
    table: &Relation,
    stored: &StoredSql,
) -> Result<bool> {
    Ok(rebind(cx, stored, (Some(table), None))?.takes_whole_row())
}

/// Has each call of a user's function choose among its overloads again, as the types in `table` now are.
pub(in crate::ddl) fn choose_again(
    cx: &Context,
    stored: &StoredSql,
    table: &Relation,
) -> Result<StoredSql> {
    // A stored call names its schema, whereas PostgreSQL would look along the search path again.
    for called in stored.uses.iter().filter_map(|oid| cx.catalog.function(*oid)) {
        let visible = cx.catalog.find_functions(&cx.path, "", &called.name)?;
        if visible.iter().any(|it| it.oid == called.oid)
            && visible.iter().any(|it| it.schema != called.schema)
        {
            return Err(SqlError::unsupported(format!(
                "changing the type of a column that is passed to function {}, which has overloads in several schemas of the search path,",
                called.name
            )));
        }
    }
    let (node, binder) =
        (parse_expression(&stored.sql)?, Binder::new(cx.plan_env(), &[], None).trusted());
    let scalar = Scalar::compile_over(
        cx,
        binder.storing().calling_anything(),
        &node,
        Some(table),
        "a stored expression",
    )?;
    expression(cx, &node, &scalar, Some(table))
}

/// Compiles a CHECK or an index's predicate, and makes its stored form.
pub(in crate::ddl) fn condition(
    cx: &Context,
    node: &Node,
    table: &Relation,
    place: &'static str,
    keyword: &str,
) -> Result<(Scalar, StoredSql)> {
    let scalar = Scalar::compile_for_table(cx, node, Some(table), place)?;
    let stored = expression(cx, node, &scalar, Some(table))?;
    Ok((boolean(cx, scalar, keyword)?, stored))
}

pub(in crate::ddl) fn boolean(cx: &Context, scalar: Scalar, keyword: &str) -> Result<Scalar> {
    let given = scalar.ty.clone();
    scalar.cast(cx, &Type::Bool, -1, Coercion::Assignment)?.ok_or_else(|| {
        error!(DATATYPE_MISMATCH, "argument of {keyword} must be type boolean, not type {given}")
    })
}

/// Returns the stored form of a column's default, or `None` for a plain NULL.
pub(in crate::ddl) fn default(
    cx: &Context,
    node: &Node,
    column: &Column,
) -> Result<Option<StoredSql>> {
    let binder = Binder::new(cx.plan_env(), &[], None).storing();
    let scalar =
        Scalar::compile_for_column(cx, binder, node, (None, column), "DEFAULT expression")?;
    let stored = expression(cx, node, &scalar, None)?;
    let Some(NodeEnum::AConst(constant)) = &node.node else { return Ok(Some(stored)) };
    let (ty, typmod) = column.ty.base_with(column.typmod);
    let typed = |literal: &str| {
        let sql = format!("{literal}::{}", type_for_cast(&cx.namer(), ty));
        freeze(cx, &sql, Mode::Expression, &[], 1).map(Some)
    };
    match &constant.val {
        // It overrides the domain's own default.
        None if matches!(column.ty, Type::Domain(_)) => typed("NULL"),
        None => Ok(None),
        // A string is read now, as in PostgreSQL, since its meaning may depend on the time zone
        // and the clock.
        Some(a_const::Val::Sval(string)) => {
            let mut value = wire::parse_literal(&cx.env, ty, typmod, &string.sval)?;
            // Only an interval is fitted as it is read, which shows once the column's type changes.
            if *ty == Type::Interval {
                value = apply_typmod(value, ty, typmod, false)?;
            }
            let text = wire::to_text(&cx.env, &value);
            ledgerline_catalog::check_object_bytes(text.len())?;
            typed(&quote_literal(&text))
        }
        Some(_) => Ok(Some(stored)),
    }
}

/// Returns the stored form of the expression of a generated column.
pub(in crate::ddl) fn generation(
    cx: &Context,
    node: &Node,
    table: &Relation,
    column: &Column,
) -> Result<StoredSql> {
    let binder = Binder::new(cx.plan_env(), &[], None).storing();
    let place = "column generation expression";
    let scalar = Scalar::compile_for_column(cx, binder, node, (Some(table), column), place)?;
    if let Some(other) = scalar.columns.iter().map(|id| &table.columns[*id]).find(|c| c.generated) {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "cannot use generated column \"{}\" in column generation expression",
            other.name
        );
    }
    if !scalar.has_fixed_value {
        bail!(INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    expression(cx, node, &scalar, Some(table))
}

/// Rewrites the expressions on a table after one of its columns got a new name.
pub(in crate::ddl) fn rename_column(table: &mut Relation, old: &str, new: &str) -> Result<()> {
    for expression in table.expressions_mut() {
        expression.sql = mentions::rewrite(&expression.sql, Mode::Expression, |mention| {
            let mut parts = mention.parts.clone();
            let renamed =
                mention.kind == Kind::Column && parts.pop().is_some_and(|name| name == old);
            parts.push(new.to_owned());
            Ok(renamed.then(|| dotted(&parts)))
        })?;
    }
    Ok(())
}

/// Rewrites the references to whole rows in the expressions on a table that was named `old`.
fn rename_whole_rows(table: &mut Relation, old: &str) -> Result<()> {
    // A trigger's condition knows the rows as `old` and `new`, whatever the table's name.
    let Some(triggers) = table.table().map(|it| it.triggers.clone()) else { return Ok(()) };
    let new = quote_ident(&table.name);
    let is_column = table.column_id(old).is_some();
    for expression in table.expressions_mut() {
        expression.sql = mentions::rewrite(&expression.sql, Mode::Expression, |mention| {
            Ok(match (&mention.kind, &mention.parts[..]) {
                (Kind::Column, [name, star]) if name == old && star == "*" => {
                    Some(format!("{new}.*"))
                }
                (Kind::Column, [name]) if name == old && !is_column => {
                    Some(format!("COALESCE({new}.*)"))
                }
                _ => None,
            })
        })?;
    }
    crate::ddl::access::table_mut(table)?.triggers = triggers;
    Ok(())
}

/// Brings all stored SQL up to date after objects were renamed or moved, or columns were added,
/// dropped, retyped or renamed, and then what was computed by it. `before` is the catalog that the texts
/// are valid in.
pub(in crate::ddl) async fn follow_changes(cx: &mut Context, before: &Arc<Catalog>) -> Result<()> {
    let after = cx.catalog.clone();
    let from = Namer::qualifying(before);
    let to = Namer::qualifying(&after);

    // An expression is written anew only if something that it uses now has another name.
    let follow = |stored: &mut StoredSql| -> Result<()> {
        let kept =
            |oid: &Oid| before.object(*oid).is_none() || from.object(*oid) == to.object(*oid);
        if !stored.uses.iter().all(kept) {
            stored.sql = stored.translated(Mode::Expression, &from, &to)?;
        }
        Ok(())
    };
    // Bring the expressions and view definitions of users' relations up to date.
    for old in after.relations().filter(|relation| relation.oid >= FIRST_USER_OID) {
        let mut new = Relation::clone(old);
        new.expressions_mut().into_iter().try_for_each(follow)?;
        if let Some(earlier) = before.relation(old.oid).filter(|it| it.name != old.name) {
            rename_whole_rows(&mut new, &earlier.name)?;
        }
        crate::ddl::rights::policy::follow_changes(cx, &mut new, before)?;
        if let Some(view) = old.definition() {
            view_rows::confirm_unaffected(view, before, &after)?;
        }
        if let Some(view) = new.definition_mut()
            && view.query.uses.iter().any(|oid| {
                before.object(*oid) != after.object(*oid) || from.object(*oid) != to.object(*oid)
            })
        {
            let earlier = view.clone();
            let followed = view::follow_changes(view, &from, &to);
            if followed.is_err() || view_columns::has_stand_ins(view)? {
                match view_columns::respelled(cx, &earlier, before)? {
                    Some(respelled) => *view = respelled,
                    None => followed?,
                }
            }
        }
        if new != **old {
            cx.save(new).await?;
        }
    }
    for old in after.domains() {
        let mut new = ledgerline_catalog::Domain::clone(old);
        new.expressions_mut().try_for_each(follow)?;
        if new != **old {
            cx.save(new).await?;
        }
    }
    // Check the bodies of functions, and bring their parameters' defaults up to date.
    for old in after.functions() {
        bound_body::confirm_unaffected(old, &from, &to)?;
        let mut new = Function::clone(old);
        new.parameters.iter_mut().filter_map(|p| p.default.as_mut()).try_for_each(follow)?;
        if new != **old {
            cx.save(new).await?;
        }
    }
    meaning::confirm_kept(cx, before).await?;
    Box::pin(crate::ddl::types::stored_results::renew(cx, before)).await
}
