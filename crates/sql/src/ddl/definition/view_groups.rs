//! Views that group by a table's primary key, and read its other columns.
//!
//! `view.rs` hides a table's later changes behind a subquery. PostgreSQL knows no primary key of a
//! subquery, and would refuse such a view in a dump. So it is stored without stars, and the table's
//! columns get their old names from a list of aliases.

use std::collections::BTreeSet;

use ledgerline_catalog::mentions::{Kind, Mention, with_walk_stack};
use ledgerline_catalog::parse::{parse, visit_nodes};
use ledgerline_catalog::{Catalog, Relation, View, ViewSource};
use ledgerline_planner::bind::Choices;
use ledgerline_value::Result;
use pg_query::NodeEnum;
use pg_query::protobuf::{ColumnRef, Node, ResTarget, SelectStmt};

use super::deparse::deparse;
use super::pin::{expand_stars, name};
use crate::ddl::syntax::required;
use crate::ddl::view::may_reach;

/// The query with the names of columns in place of its stars. `None` if it has none to write out.
pub(in crate::ddl) fn without_stars(query: &NodeEnum, choices: &Choices) -> Option<NodeEnum> {
    let are_distinct = |names: &Vec<String>| BTreeSet::from_iter(names).len() == names.len();
    if choices.stars.is_empty() || !choices.stars.values().all(are_distinct) {
        return None;
    }
    if let Some(expanded) = expand_stars(query, choices) {
        return expanded.node;
    }
    let mut has_star = false;
    let expanded = with_walk_stack(query.encoded_len(), || {
        let mut expanded = query.clone();
        visit_nodes(&mut expanded, &mut |node| {
            if let NodeEnum::SelectStmt(select) = node {
                has_star |= expand_outputs(select, choices);
            }
        });
        expanded
    });
    has_star.then_some(expanded)
}

/// Whether it, or a branch of it, had a star.
pub(in crate::ddl) fn expand_outputs(select: &mut SelectStmt, choices: &Choices) -> bool {
    let mut has_star = false;
    for branch in [&mut select.larg, &mut select.rarg].into_iter().flatten() {
        has_star |= expand_outputs(branch, choices);
    }
    for target in std::mem::take(&mut select.target_list) {
        let Some((reference, names)) = star(&target, choices) else {
            select.target_list.push(target);
            continue;
        };
        has_star = true;
        for column in names {
            let mut reference = reference.clone();
            reference.fields.pop();
            reference.fields.push(name(column));
            let val = Some(Box::new(Node { node: Some(NodeEnum::ColumnRef(reference)) }));
            let target = ResTarget { val, ..Default::default() };
            select.target_list.push(Node { node: Some(NodeEnum::ResTarget(Box::new(target))) });
        }
    }
    has_star
}

/// An output that is a star, with the names that it stands for if those tell its columns apart.
fn star<'a>(target: &'a Node, choices: &'a Choices) -> Option<(&'a ColumnRef, &'a [String])> {
    let NodeEnum::ResTarget(target) = target.node.as_ref()? else { return None };
    let NodeEnum::ColumnRef(reference) = target.val.as_ref()?.node.as_ref()? else { return None };
    let names = choices.stars.get(&reference.location)?;
    let are_distinct = BTreeSet::from_iter(names).len() == names.len();
    let is_star = matches!(reference.fields.last()?.node, Some(NodeEnum::AStar(_)));
    (are_distinct && is_star).then_some((reference, names))
}

/// Whether the view rests on the table's primary key, and has no star that would show new columns.
pub(in crate::ddl) fn needs_aliases(
    view: &View,
    table: &Relation,
    all: &[Mention],
    at: &Mention,
) -> bool {
    let key = table.table().and_then(|it| it.primary_key.as_ref());
    let is_natural_join = |it: &Mention| it.span.is_empty() && it.parts.len() == 1;
    let is_star = |it: &&Mention| it.kind == Kind::Column && it.name() == "*" && !it.is_whole_row;
    key.is_some_and(|key| view.query.uses.contains(&key.oid))
        && all.iter().filter(is_star).all(|it| is_natural_join(it) || !may_reach(all, at, it))
}

/// Gives each source, where the query knows it by the name beside it, the columns' old names as
/// aliases. New columns get names that the query does not use.
pub(in crate::ddl) fn alias_columns(
    sql: String,
    sources: &[(&ViewSource, String)],
    catalog: &Catalog,
) -> Result<String> {
    if sources.is_empty() {
        return Ok(sql);
    }
    let mut query = required(&parse(&sql)?.pop())?.node.clone();
    let is_taken = |unused: &String| {
        let mut old = sources.iter().flat_map(|(source, _)| &source.columns);
        sql.contains(unused) || old.any(|(_, name)| name == unused)
    };
    // Each is used once, or `NATURAL` would join two of them.
    let mut unused = (1..).map(|number| format!("unused_{number}")).filter(|it| !is_taken(it));
    with_walk_stack(query.encoded_len(), || {
        visit_nodes(&mut query, &mut |node| {
            let NodeEnum::RangeVar(mention) = node else { return };
            let Some(alias) = &mut mention.alias else { return };
            let schema = catalog.schema_named(&mention.schemaname);
            let oid = schema.and_then(|it| catalog.class_in(it.oid, &mention.relname));
            let Some(table) = oid.and_then(|oid| catalog.relation(oid)) else { return };
            let is_it =
                |it: &&(&ViewSource, String)| it.0.relation == table.oid && it.1 == alias.aliasname;
            let Some((source, _)) = sources.iter().find(is_it) else { return };
            for (id, _) in table.live_columns().skip(alias.colnames.len()) {
                let old = source.columns.iter().find(|(old, _)| *old == id);
                let column = old.map(|(_, name)| name.clone()).or_else(|| unused.next());
                alias.colnames.extend(column.as_deref().map(name));
            }
        });
    });
    deparse(&query)
}
