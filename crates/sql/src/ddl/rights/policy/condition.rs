//! Storing a policy's condition, and keeping its text valid through other DDL.
//!
//! It may have subqueries, so it is examined as the `WHERE` of a query on its table. The binder says
//! which relation each column reference means, and those references are written anew after a rename.
//! Whatever that cannot follow, such as a column in `USING (…)`, is refused by `meaning.rs`.

use std::sync::Arc;

use ledgerline_catalog::mentions::{self, Kind, Mention};
use ledgerline_catalog::parse::{Mode, parse, parse_expression, visit_nodes};
use ledgerline_catalog::{Catalog, Namer, Oid, PolicyCondition, Relation, StoredSql};
use ledgerline_planner::bind::{Binder, Choices, Read};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Result, SqlError, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, SubLinkType};

use crate::Context;
use crate::ddl::definition::deparse::deparse_expression;
use crate::ddl::definition::pin::{confirm_same, pin};
use crate::ddl::definition::stored_sql::{all_uses, dotted, freeze};
use crate::ddl::definition::{meaning, view_groups};
use crate::ddl::syntax::{each, required};
use crate::statement::{Plan, compile_bound};

fn bind(cx: &Context, binder: Binder<'_>, table: &Relation, condition: Node) -> Result<Plan> {
    let name = Namer::qualifying(&cx.catalog).relation(table);
    let query = parse(&format!("SELECT FROM {name}"))?.pop().map(|it| it.node);
    let Some(NodeEnum::SelectStmt(mut query)) = query else {
        return Err(SqlError::internal("a query was parsed as something else"));
    };
    query.where_clause = Some(Box::new(condition));
    compile_bound(cx, binder.describing().calling_anything(), &NodeEnum::SelectStmt(query))
}

/// Binds a stored condition as its readers will, and returns what its names mean.
pub(in crate::ddl) fn bind_stored(
    cx: &Context,
    table: Oid,
    stored: &StoredSql,
) -> Result<Box<Choices>> {
    let binder = Binder::new(cx.plan_env(), &[], None).for_stored_sql(&stored.uses);
    let table = *required(&cx.catalog.relation(table))?;
    let plan = bind(cx, binder, table, parse_expression(&stored.sql)?)?;
    plan.choices.ok_or_else(|| SqlError::internal("the binder noted no choices"))
}

pub(super) fn store(cx: &Context, table: &Relation, node: &Node) -> Result<PolicyCondition> {
    let written = required(&node.node)?;
    let copy = mentions::with_walk_stack(written.encoded_len(), || node.clone());
    let plan = bind(cx, Binder::new(cx.plan_env(), &[], None), table, copy)?;
    if !plan.param_types.is_empty() {
        bail!(UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    let choices = required(&plan.choices)?;
    // A star must not take in the columns that are added later.
    let starless = without_unread_stars(written);
    if let Some(expanded) = starless.or_else(|| view_groups::without_stars(written, choices)) {
        return store(cx, table, &Node { node: Some(expanded) });
    }
    let pinned = deparse_expression(&Node { node: Some(pin(cx, written, choices)?) })?;
    let mut text = freeze(cx, &pinned, Mode::Expression, &all_uses(&plan.uses, choices), 2)?;
    let namer = Namer::qualifying(&cx.catalog);
    if let Ok(frozen) = bind_stored(cx, table.oid, &text) {
        text.sql = respelled(&text, &frozen, &namer, &namer)?;
    }
    confirm_same(choices, bind_stored(cx, table.oid, &text).map(Some))?;

    let reads = choices.traced_reads().into_iter().filter_map(|read| match read {
        Read::Column { relation, column } | Read::Field { relation, column, .. } => {
            Some((relation, column))
        }
        _ => None,
    });
    let mut reads: Vec<_> = reads.collect();
    reads.sort_unstable();
    reads.dedup();
    Ok(PolicyCondition { text, reads })
}

/// Empties the list of each `EXISTS (SELECT * …)`, whose columns may have no distinct names to be
/// written out by. Returns `None` if there is none.
fn without_unread_stars(condition: &NodeEnum) -> Option<NodeEnum> {
    let mut has_star = false;
    let mut empty = |node: &mut NodeEnum| {
        if let NodeEnum::SubLink(link) = node
            && link.sub_link_type() == SubLinkType::ExistsSublink
            && let Some(NodeEnum::SelectStmt(query)) =
                link.subselect.as_mut().and_then(|it| it.node.as_mut())
            && [&query.sort_clause, &query.group_clause, &query.distinct_clause]
                .iter()
                .all(|it| it.is_empty())
            && let [Node { node: Some(NodeEnum::ResTarget(only)) }] = &query.target_list[..]
            && let Some(NodeEnum::ColumnRef(name)) =
                only.val.as_ref().and_then(|it| it.node.as_ref())
            && each!(name.fields, AStar).next().is_some()
        {
            query.target_list.clear();
            has_star = true;
        }
    };
    let copy = mentions::with_walk_stack(condition.encoded_len(), || {
        let mut copy = condition.clone();
        visit_nodes(&mut copy, &mut empty);
        copy
    });
    has_star.then_some(copy)
}

/// Returns the text in the names of `to`. If it reads other relations, its columns are qualified, so
/// that none which is added to one of those can take their place.
fn respelled(stored: &StoredSql, choices: &Choices, from: &Namer, to: &Namer) -> Result<String> {
    let is_relation = |it: &Mention| matches!(it.kind, Kind::Relation { .. });
    let reads_others = mentions::find(&stored.sql, Mode::Expression)?.iter().any(is_relation);
    let column = |mention: &Mention| {
        let source = choices.column_sources.get(&(mention.span.start as i32))?;
        let old = from.catalog.relation(source.relation)?;
        let new = to.catalog.relation(source.relation)?;
        let name = old.column_id(mention.name()).map_or(mention.name(), |id| &new.columns[id].name);
        let qualifier = if source.is_outermost { &new.name } else { &source.qualifier };
        if source.is_bare_row {
            return Some(quote_ident(qualifier));
        }
        let is_qualified = reads_others || mention.parts.len() > 1;
        Some(dotted(&[qualifier.clone(), name.to_owned()][usize::from(!is_qualified)..]))
    };
    mentions::rewrite(&stored.sql, Mode::Expression, |mention| {
        if mention.kind == Kind::Column {
            return Ok(column(mention));
        }
        let Some((oid, name)) = mentions::translate(mention, &stored.uses, from, to)? else {
            return Ok(None);
        };
        let needs_alias = matches!(mention.kind, Kind::Relation { alias: None, .. })
            && to.catalog.relation(oid).is_some_and(|it| it.name != mention.name());
        Ok(Some(if needs_alias { format!("{name} {}", quote_ident(mention.name())) } else { name }))
    })
}

/// Brings a table's policies up to date. `before` is the catalog in which their texts are valid.
pub(in crate::ddl) fn follow_changes(
    cx: &mut Context,
    relation: &mut Relation,
    before: &Arc<Catalog>,
) -> Result<()> {
    let oid = relation.oid;
    let Some(table) = relation.table_mut() else { return Ok(()) };
    let (from, to) = (Namer::qualifying(before), Namer::qualifying(&cx.catalog));
    let has_changed = |&it: &Oid| {
        let [old, new] = [&from, &to].map(|namer| namer.catalog.relation(it).map(|it| &it.columns));
        old != new || from.object(it) != to.object(it)
    };
    for policy in &mut table.row_security.policies {
        for PolicyCondition { text, .. } in policy.using.iter_mut().chain(&mut policy.check) {
            if !text.uses.iter().chain([&oid]).any(has_changed) {
                continue;
            }
            match cx.with_catalog(before.clone(), |cx| bind_stored(cx, oid, text)) {
                Ok(choices) => text.sql = respelled(text, &choices, &from, &to)?,
                Err(error) if meaning::is_passing(&error) => return Err(error),
                // What is broken already must not keep DDL from mending it.
                Err(_) => {}
            }
        }
    }
    Ok(())
}
