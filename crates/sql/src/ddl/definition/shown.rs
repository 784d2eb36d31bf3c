//! Stored SQL as clients and dumps see it.
//!
//! A dump has the text without its `uses`, so the text alone must choose among a function's overloads.

use std::borrow::Cow;

use ledgerline_catalog::parse::{Mode, parse, parse_expression};
use ledgerline_catalog::{Function, Namer, Oid, PG_CATALOG, Relation, StoredSql, mentions};
use ledgerline_value::Result;
use pg_query::protobuf::Node;

use super::deparse::{deparse, deparse_expression};
use super::meaning::{bind_body, bind_text, texts};
use super::pin::{is_cut_by_cast, pin_for_dump};
use crate::Context;
use crate::ddl::syntax::required;

impl Context {
    /// Returns an expression of the object `holder`, qualified only where `namer`'s path needs that.
    pub(crate) fn shown(&self, holder: Oid, stored: &StoredSql, namer: &Namer) -> String {
        show(self, holder, stored, Mode::Expression, namer)
    }

    /// The same for the query of a view or a materialized view.
    pub(crate) fn shown_query(&self, view: &Relation) -> Option<String> {
        Some(show(self, view.oid, &view.definition()?.query, Mode::Statements, &self.namer()))
    }

    /// Returns the statements of a `RETURN …` or `BEGIN ATOMIC` body.
    pub(crate) fn shown_body<'f>(&self, function: &'f Function) -> Cow<'f, str> {
        let may_need_casts = function.bound.iter().any(|it| may_lack_casts(self, &it.uses));
        let pinned = || -> Result<Option<Vec<String>>> {
            let statements = bind_body(self, function)?;
            let needs_aliases = statements.iter().any(|(_, it)| !it.names_by_star.is_empty());
            let texts = statements
                .iter()
                .map(|(node, choices)| deparse(&pin_for_dump(self, node, choices)?));
            (may_need_casts || needs_aliases).then(|| texts.collect()).transpose()
        };
        let may_need_aliases = function.bound.is_some() && may_lack_aliases(&function.body);
        match (may_need_casts || may_need_aliases).then(pinned) {
            Some(Ok(Some(statements))) => statements.join(";\n ").into(),
            _ => function.body.as_str().into(),
        }
    }
}

/// A text that no longer binds is shown as it is stored, so that its owner can mend it.
fn show(cx: &Context, holder: Oid, stored: &StoredSql, mode: Mode, namer: &Namer) -> String {
    let pinned = pinned(cx, holder, stored, mode).ok().flatten();
    let stored = pinned.as_ref().unwrap_or(stored);
    let shown = stored.translated(mode, &Namer::qualifying(&namer.catalog), namer);
    let shown = shown.and_then(|sql| with_extension_schemas(sql, stored, mode, namer));
    shown.unwrap_or_else(|_| stored.sql.clone())
}

/// Names an extension's views as PostgreSQL does, if `namer`'s path lacks the extension's schema.
fn with_extension_schemas(
    sql: String,
    stored: &StoredSql,
    mode: Mode,
    namer: &Namer,
) -> Result<String> {
    let catalog = &namer.catalog;
    let qualified = |oid: Oid| {
        let view = catalog.relation(oid).filter(|it| it.schema == PG_CATALOG)?;
        let schema = catalog.extension_schema_of(&view.name)?;
        let is_free = catalog.class_in(schema, &view.name).is_none();
        (is_free && namer.path.searched().all(|it| it != schema))
            .then(|| namer.qualified(schema, &view.name))
    };
    if stored.uses.iter().all(|oid| qualified(*oid).is_none()) {
        return Ok(sql);
    }
    mentions::rewrite(&sql, mode, |mention| {
        let mentions::Kind::Relation { .. } = mention.kind else { return Ok(None) };
        Ok(catalog
            .find_class(&namer.path, mention.qualifier(), mention.name())?
            .and_then(qualified))
    })
}

/// Whether a text calls an overloaded function, with a parameter whose cast is not stored.
fn may_lack_casts(cx: &Context, uses: &[Oid]) -> bool {
    uses.iter().filter_map(|oid| cx.catalog.function(*oid)).any(|called| {
        called.inputs().any(|input| is_cut_by_cast(&input.ty))
            && cx.catalog.functions_in(called.schema, &called.name).nth(1).is_some()
    })
}

/// Whether a text may have a subquery with a star, which would name its output once the text is restored.
fn may_lack_aliases(sql: &str) -> bool {
    ["(SELECT ", "(WITH "]
        .into_iter()
        .any(|start| sql.split_once(start).is_some_and(|(_, rest)| rest.contains('*')))
}

/// The text with the casts and aliases that it lacks. `None` if it is known to lack none.
fn pinned(cx: &Context, holder: Oid, stored: &StoredSql, mode: Mode) -> Result<Option<StoredSql>> {
    let may_need_casts = may_lack_casts(cx, &stored.uses);
    if !may_need_casts && !may_lack_aliases(&stored.sql) {
        return Ok(None);
    }
    let all = texts(required(&cx.catalog.object(holder)).copied()?);
    let (choices, _) = bind_text(cx, required(&all.iter().find(|it| it.stored == stored))?)?;
    if !may_need_casts && choices.names_by_star.is_empty() {
        return Ok(None);
    }
    let sql = match mode {
        Mode::Expression => {
            let node = pin_for_dump(cx, required(&parse_expression(&stored.sql)?.node)?, &choices)?;
            deparse_expression(&Node { node: Some(node) })?
        }
        _ => deparse(&pin_for_dump(cx, &required(&parse(&stored.sql)?.pop())?.node, &choices)?)?,
    };
    Ok(Some(StoredSql { sql, ..stored.clone() }))
}
