//! Writing a view's column references anew, after its sources have gained or renamed columns.
//!
//! `view.rs` can hide any such change behind a subquery, but PostgreSQL takes no write through that in a
//! dump, and a whole row does not pass it unchanged. So the view is first given the text that it would
//! have if it were created now. That is used only if it binds to the same columns.

use std::sync::Arc;

use ledgerline_catalog::mentions::{self, Kind, Mention, with_walk_stack};
use ledgerline_catalog::parse::{Mode, parse, visit_nodes};
use ledgerline_catalog::{Catalog, StoredSql, View};
use ledgerline_planner::bind::{Binder, Choices, Read, output_name};
use ledgerline_value::Result;
use pg_query::NodeEnum;
use pg_query::protobuf::{AStar, ColumnRef, Node};

use super::deparse::deparse;
use super::pin::name;
use super::{meaning, view_groups, view_rows};
use crate::Context;
use crate::ddl::syntax::{required, strings};
use crate::ddl::view;
use crate::statement::{Plan, compile_bound};

/// Whether the view's query has subqueries or aliases that stand in for its sources' old columns.
pub(in crate::ddl) fn has_stand_ins(view: &View) -> Result<bool> {
    let names_columns = |it: &&Mention| {
        matches!(it.kind, Kind::Column | Kind::Relation { renames_columns: true, .. })
    };
    let size = |sql: &str| -> Result<_> {
        let columns = mentions::find(sql, Mode::Statements)?.iter().filter(names_columns).count();
        Ok((columns, sql.matches("(SELECT ").count()))
    };
    Ok(view.original != view.query.sql && size(&view.original)? != size(&view.query.sql)?)
}

fn bind(cx: &Context, view: &View, sql: &str) -> Result<(NodeEnum, Plan)> {
    let binder = Binder::new(cx.plan_env(), &[], None).describing().calling_anything();
    let node = required(&parse(sql)?.pop())?.node.clone();
    let plan = compile_bound(cx, binder.for_stored_sql(&view.query.uses), &node)?;
    Ok((node, plan))
}

/// Returns the text of a view that has no stand-ins, with the names of columns in place of its stars.
fn without_stars(cx: &Context, view: &View) -> Result<String> {
    let mut sql = view.query.sql.clone();
    loop {
        let (node, plan) = bind(cx, view, &sql)?;
        match view_groups::without_stars(&node, required(&plan.choices)?) {
            Some(expanded) => sql = deparse(&expanded)?,
            None => return Ok(sql),
        }
    }
}

/// Returns the view without stars, and with the names that its sources' columns have now. `before` is the
/// catalog in which it is valid. `None` if that would change its meaning, as for a column in `USING (…)`.
pub(in crate::ddl) fn respelled(
    cx: &mut Context,
    view: &View,
    before: &Arc<Catalog>,
) -> Result<Option<View>> {
    match try_respelling(cx, view, before) {
        Err(error) if !meaning::is_passing(&error) => Ok(None),
        outcome => outcome,
    }
}

fn try_respelling(cx: &mut Context, view: &View, before: &Arc<Catalog>) -> Result<Option<View>> {
    if has_stand_ins(view)? {
        return Ok(None);
    }
    let ((_, stored), (mut query, expanded)) =
        cx.with_catalog(before.clone(), |cx| -> Result<_> {
            Ok((bind(cx, view, &view.query.sql)?, bind(cx, view, &without_stars(cx, view)?)?))
        })?;
    let (stored, expanded) = (required(&stored.choices)?, required(&expanded.choices)?);
    let speller = Speller { choices: expanded, before, after: &cx.catalog };
    with_walk_stack(query.encoded_len(), || speller.respell(&mut query));
    let sql = deparse(&query)?;

    let (_, plan) = bind(cx, view, &sql)?;
    let (now, references) = (required(&plan.choices)?, required(&plan.references)?);
    let beside_columns = |choices: &Choices| {
        choices.traced_reads().into_iter().filter(|it| !matches!(it, Read::Column { .. }))
    };
    if now.traced_reads() != expanded.traced_reads()
        || !beside_columns(now).eq(beside_columns(stored))
        || !now.callees().eq(stored.callees())
    {
        return Ok(None);
    }
    Ok(Some(View {
        sources: view::sources(&cx.catalog, &sql, references)?,
        row_sources: view_rows::sources(&cx.catalog, references),
        original: sql.clone(),
        query: StoredSql { sql, ..view.query.clone() },
        ..view.clone()
    }))
}

struct Speller<'a> {
    /// What the query's names meant in `before`.
    choices: &'a Choices,
    before: &'a Catalog,
    after: &'a Catalog,
}

impl Speller<'_> {
    fn respell(&self, query: &mut NodeEnum) {
        // An output that was named after a column keeps that name.
        let mut old_names = Vec::new();
        visit_unnamed_outputs(query, |_, implied| old_names.push(implied.to_owned()));
        visit_nodes(query, &mut |node| {
            let NodeEnum::ColumnRef(reference) = node else { return };
            if let Some(parts) = self.spelling(reference) {
                reference.fields = parts.map(name).into();
            } else if self.is_hidden_row(reference) {
                reference.fields.push(Node { node: Some(NodeEnum::AStar(AStar {})) });
            }
        });
        let mut old_names = old_names.into_iter();
        visit_unnamed_outputs(query, |alias, implied| {
            alias.extend(old_names.next().filter(|old| old != implied));
        });
    }

    /// Whether it meant a whole row, by a name that one of the row's columns has taken.
    fn is_hidden_row(&self, reference: &ColumnRef) -> bool {
        self.choices.column_sources.get(&reference.location).is_some_and(|source| {
            let relation = self.after.relation(source.relation);
            source.is_bare_row && relation.and_then(|it| it.column_id(&source.qualifier)).is_some()
        })
    }

    /// Names a relation's column with its qualifier, so that no other can take its place.
    fn spelling(&self, reference: &ColumnRef) -> Option<[&str; 2]> {
        let source = self.choices.column_sources.get(&reference.location)?;
        let last = strings(reference.fields.last().map(std::slice::from_ref)?).pop()?;
        let id = self.before.relation(source.relation)?.column_id(last)?;
        Some([&source.qualifier, &self.after.relation(source.relation)?.columns[id].name])
    }
}

/// Visits each output that has no `AS`, with the name that it gets from its expression.
fn visit_unnamed_outputs(query: &mut NodeEnum, mut visit: impl FnMut(&mut String, &str)) {
    visit_nodes(query, &mut |node| {
        if let NodeEnum::ResTarget(target) = node
            && target.name.is_empty()
            && let Some(value) = &target.val
        {
            visit(&mut target.name, output_name(value));
        }
    });
}
