//! Turning expressions into the text that the catalog stores, and keeping that text valid.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_value::builtin::{quote_ident, quote_literal};
use ledgerline_value::{Coercion, Result, SqlError, Type, Volatility, bail, error, wire};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, a_const};

use super::deparse::deparse_expression;
use super::{bound_body, view, view_rows};
use crate::bind::LocalLiteral;
use crate::catalog::mentions::{self, Kind};
use crate::catalog::{Catalog, Column, FIRST_USER_OID, Function, Namer, Oid, Relation, StoredSql};
use crate::parse::Mode;
use crate::{Context, Scalar};

/// Qualifies the names in `sql` as the session's search path resolves them. `bound` is what the
/// binder saw it use, which settles overloaded calls. Column references keep their last
/// `column_parts` parts, so that they do not repeat a name that may change.
pub(super) fn freeze(
    cx: &Context,
    sql: &str,
    mode: Mode,
    bound: &[Oid],
    column_parts: usize,
) -> Result<StoredSql> {
    let (from, to) = (cx.namer(), Namer::qualifying(&cx.catalog));
    let mut uses = Vec::new();
    let sql = mentions::rewrite(sql, mode, |mention| {
        // A whole row has no name but its table's.
        let column_parts = if mention.name() == "*" { column_parts.max(2) } else { column_parts };
        if mention.kind == Kind::Column && mention.parts.len() > column_parts {
            return Ok(Some(dotted(&mention.parts[mention.parts.len() - column_parts..])));
        }
        let found = mentions::translate(mention, bound, &from, &to)?;
        Ok(found.map(|(oid, name)| {
            uses.push(oid);
            // Tools look for the cast to tell that a default draws from a sequence.
            let bare = mention.kind == Kind::ClassLiteral
                && sql[mention.span.end..].starts_with([')', ',']);
            if bare { name + "::regclass" } else { name }
        }))
    })?;
    // No name tells which overload was meant, or which primary key a `GROUP BY` relies on.
    let unnamed = |oid: Oid| cx.catalog.function(oid).is_some() || cx.catalog.index(oid).is_some();
    uses.extend(bound.iter().filter(|oid| unnamed(**oid)));
    uses.sort_unstable();
    uses.dedup();
    Ok(StoredSql { sql, uses, columns: Vec::new() })
}

/// Respells the literals that depend on the time zone or the clock, which PostgreSQL reads once.
/// `sql` is not the text that was bound, so they are found by their spelling.
pub(super) fn fix_literals(sql: String, literals: &[LocalLiteral]) -> Result<String> {
    if literals.is_empty() {
        return Ok(sql);
    }
    let tokens = pg_query::scan_tokens(&sql).map_err(|it| SqlError::internal(it.to_string()))?;
    let spans = tokens.iter().map(|token| token.start as usize..token.end as usize);
    let (mut out, mut copied, mut replaced) = (String::new(), 0, 0);
    for span in spans.filter(|span| sql[span.clone()].starts_with('\'')) {
        let alike = literals.iter().filter(|it| quote_literal(&it.written) == sql[span.clone()]);
        if let [fixed] = Vec::from_iter(alike.map(|it| &it.fixed).collect::<BTreeSet<_>>())[..] {
            out.extend([&sql[copied..span.start], &quote_literal(fixed)]);
            (copied, replaced) = (span.end, replaced + 1);
        }
    }
    if replaced != literals.iter().map(|it| it.location).collect::<BTreeSet<_>>().len() {
        return Err(SqlError::unsupported(
            "storing one string as a local time and as another type",
        )
        .with_hint("Give the time its offset, as in '2020-01-01 00:00+00'."));
    }
    Ok(out + &sql[copied..])
}

fn dotted(parts: &[String]) -> String {
    let quote = |part: &String| if part == "*" { part.clone() } else { quote_ident(part) };
    parts.iter().map(quote).collect::<Vec<_>>().join(".")
}

/// Stores an expression that `scalar` was compiled from.
pub(super) fn expression(cx: &Context, node: &Node, scalar: &Scalar) -> Result<StoredSql> {
    let stored = freeze(
        cx,
        &fix_literals(deparse_expression(node)?, &scalar.literals)?,
        Mode::Expression,
        &scalar.uses,
        1,
    )?;
    Ok(StoredSql { columns: scalar.columns.clone(), ..stored })
}

/// A trigger's `WHEN`, whose columns are qualified by `old` and `new`.
pub(super) fn trigger_condition(cx: &Context, node: &Node, scalar: &Scalar) -> Result<StoredSql> {
    freeze(
        cx,
        &fix_literals(deparse_expression(node)?, &scalar.literals)?,
        Mode::Expression,
        &scalar.uses,
        2,
    )
}

/// A CHECK or an index's predicate.
pub(super) fn condition(
    cx: &Context,
    node: &Node,
    table: &Relation,
    place: &'static str,
    keyword: &str,
) -> Result<(Scalar, StoredSql)> {
    let scalar = Scalar::compile_for_table(cx, node, Some(table), place)?;
    let stored = expression(cx, node, &scalar)?;
    Ok((boolean(cx, scalar, keyword)?, stored))
}

pub(super) fn boolean(cx: &Context, scalar: Scalar, keyword: &str) -> Result<Scalar> {
    let given = scalar.ty.clone();
    scalar.cast(cx, &Type::Bool, -1, Coercion::Assignment)?.ok_or_else(|| {
        error!(DATATYPE_MISMATCH, "argument of {keyword} must be type boolean, not type {given}")
    })
}

/// A column's default, or `None` for a plain NULL.
pub(super) fn default(cx: &Context, node: &Node, column: &Column) -> Result<Option<StoredSql>> {
    let scalar = Scalar::compile_for_table(cx, node, None, "DEFAULT expression")?;
    let stored = expression(cx, node, &scalar)?;
    assignable(cx, scalar, column)?;
    let Some(NodeEnum::AConst(constant)) = &node.node else { return Ok(Some(stored)) };
    match &constant.val {
        None => Ok(None),
        // A string is read now, as in PostgreSQL, since its meaning may depend on the time zone
        // and the clock.
        Some(a_const::Val::Sval(string)) => {
            let value = wire::parse_literal(&cx.env, &column.ty, column.typmod, &string.sval)?;
            let ty = match &column.ty {
                Type::BpChar => "bpchar".to_owned(),
                Type::Array(element) if **element == Type::BpChar => "bpchar[]".to_owned(),
                ty => cx.namer().ty(ty, -1),
            };
            let sql = format!("{}::{ty}", quote_literal(&wire::to_text(&cx.env, &value)));
            freeze(cx, &sql, Mode::Expression, &[], 1).map(Some)
        }
        Some(_) => Ok(Some(stored)),
    }
}

/// The expression of a generated column.
pub(super) fn generation(
    cx: &Context,
    node: &Node,
    table: &Relation,
    column: &Column,
) -> Result<StoredSql> {
    let scalar = Scalar::compile_for_table(cx, node, Some(table), "column generation expression")?;
    if let Some(other) = scalar.columns.iter().map(|id| &table.columns[*id]).find(|c| c.generated) {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "cannot use generated column \"{}\" in column generation expression",
            other.name
        );
    }
    if scalar.volatility != Volatility::Immutable {
        bail!(INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    let stored = expression(cx, node, &scalar)?;
    assignable(cx, scalar, column)?;
    Ok(stored)
}

fn assignable(cx: &Context, scalar: Scalar, column: &Column) -> Result<Scalar> {
    let given = scalar.ty.clone();
    scalar.cast(cx, &column.ty, -1, Coercion::Assignment)?.ok_or_else(|| {
        error!(
            DATATYPE_MISMATCH,
            "column \"{}\" is of type {} but default expression is of type {given}",
            column.name,
            column.ty
        )
        .with_hint("You will need to rewrite or cast the expression.")
    })
}

/// Rewrites the expressions on a table after one of its columns got a new name.
pub(super) fn rename_column(table: &mut Relation, old: &str, new: &str) -> Result<()> {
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
    let (new, is_column) = (quote_ident(&table.name), table.column_id(old).is_some());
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
    super::access::table_mut(table)?.triggers = triggers;
    Ok(())
}

/// Brings all stored SQL up to date after objects were renamed or moved, or columns were added,
/// dropped or renamed. `before` is the catalog that the texts are valid in.
pub(super) async fn follow_changes(cx: &mut Context, before: &Arc<Catalog>) -> Result<()> {
    let after = cx.catalog.clone();
    let (from, to) = (Namer::qualifying(before), Namer::qualifying(&after));

    let follow = |stored: &mut StoredSql| -> Result<()> {
        let kept =
            |oid: &Oid| before.object(*oid).is_none() || from.object(*oid) == to.object(*oid);
        if !stored.uses.iter().all(kept) {
            stored.sql = stored.translated(Mode::Expression, &from, &to)?;
        }
        Ok(())
    };
    for old in after.relations().filter(|relation| relation.oid >= FIRST_USER_OID) {
        let mut new = Relation::clone(old);
        new.expressions_mut().into_iter().try_for_each(follow)?;
        if let Some(earlier) = before.relation(old.oid).filter(|it| it.name != old.name) {
            rename_whole_rows(&mut new, &earlier.name)?;
        }
        if let Some(view) = old.definition() {
            view_rows::confirm_unaffected(view, before, &after)?;
        }
        if let Some(view) = new.definition_mut()
            && view.query.uses.iter().any(|oid| {
                before.object(*oid) != after.object(*oid) || from.object(*oid) != to.object(*oid)
            })
        {
            view::follow_changes(view, &from, &to)?;
        }
        if new != **old {
            cx.save(new).await?;
        }
    }
    for old in after.functions() {
        bound_body::confirm_unaffected(old, &from, &to)?;
        let mut new = Function::clone(old);
        new.parameters.iter_mut().filter_map(|p| p.default.as_mut()).try_for_each(follow)?;
        if new != **old {
            cx.save(new).await?;
        }
    }
    Ok(())
}
