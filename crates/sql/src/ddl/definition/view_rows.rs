//! Views that use a relation's rows as values: whole, or as the results of functions.
//!
//! A view is kept as text, and `view.rs` hides later changes to a relation by replacing its name with
//! a subquery. A row type has no name in the text to replace. So a change that would give such a
//! view another meaning is refused.

use ledgerline_catalog::mentions::{self, Kind, Mention, with_walk_stack};
use ledgerline_catalog::parse::Mode;
use ledgerline_catalog::{Catalog, Oid, Relation, View, ViewSource};
use ledgerline_planner::bind::{Choices, Read, References};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Result, SqlError};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, ScanToken};

use super::meaning;
use super::view_groups::expand_outputs;
use crate::Context;
use crate::ddl::dependency::Item;
use crate::ddl::view::may_read;

/// Returns the present shape of each relation from whose row type the query takes fields.
pub(in crate::ddl) fn sources(catalog: &Catalog, references: &References) -> Vec<ViewSource> {
    let source = |row_type| {
        let relation = catalog.relation(catalog.type_definition(row_type)?.oid())?;
        let columns = || relation.live_columns();
        let read = columns().filter(|(_, it)| references.contains_field(row_type, &it.name));
        Some(ViewSource {
            relation: relation.oid,
            schema: catalog.schema_name(relation.schema).to_owned(),
            name: relation.name.clone(),
            columns: columns().map(|(id, column)| (id, column.name.clone())).collect(),
            read: read.map(|(id, _)| id).collect(),
        })
    };
    references.row_types().into_iter().filter_map(source).collect()
}

/// Returns the references to whole rows of `source`, which the query knows as `name`.
pub(in crate::ddl) fn whole_rows<'m>(
    mentions: &'m [Mention],
    all_sources: &[ViewSource],
    source: &ViewSource,
    name: &str,
) -> Vec<&'m Mention> {
    // A bare name means a column if there is one, and a whole row would have read every column.
    let is_column = all_sources.iter().flat_map(|it| &it.columns).any(|(_, it)| it == name);
    let reads_all = source.columns.iter().all(|(id, _)| source.read.contains(id));
    let is_whole_row = |mention: &&Mention| match &mention.parts[..] {
        [bare] => bare == name && !is_column,
        _ => mention.is_whole_row && mention.qualifier() == name,
    };
    mentions.iter().filter(|it| reads_all && it.kind == Kind::Column).filter(is_whole_row).collect()
}

/// Checks that a view truly depends on a column that is being dropped. A view that takes a table's
/// whole rows, or renames its columns by position, depends on all of them. In PostgreSQL it depends
/// only on those that it names, and outlives the others. So it may stop a drop, or go with it, only
/// if it names one of the `doomed` columns.
pub(in crate::ddl) fn confirm_dependent(
    cx: &Context,
    oid: Oid,
    table: Oid,
    doomed: &[Item],
) -> Result<()> {
    let Some(view) = cx.catalog.relation(oid).and_then(|it| it.definition()) else { return Ok(()) };
    let mut sources = view.sources.iter().chain(&view.row_sources);
    let Some(source) = sources.find(|it| it.relation == table) else { return Ok(()) };
    let mut mentions = mentions::find(&view.original, Mode::Statements)?;
    let mut depends_on_all = mentions.extract_if(.., |it| it.is_join_alias()).count() > 0;
    let is_doomed = |id| doomed.contains(&Item::Column(table, id));
    let doomed_columns = || source.columns.iter().filter(|(id, _)| is_doomed(*id));
    let mut may_name = false;
    if view.row_sources.iter().any(|it| it.relation == table) {
        // A field may be taken anywhere in the text, and not only by a column reference.
        let tokens = mentions::tokens_of(&view.original)?;
        let word = |it: &ScanToken| &view.original[it.start as usize..it.end as usize];
        let is_name = |word: &str| doomed_columns().any(|(_, name)| quote_ident(name) == word);
        may_name = tokens.iter().map(word).any(is_name)
            || view.original.contains(".*")
            || mentions.iter().any(|it| it.name() == "*");
        depends_on_all = true;
    }
    for mention in &mentions {
        let Kind::Relation { alias, renames_columns, .. } = &mention.kind else { continue };
        if mention.qualifier() != source.schema || mention.name() != source.name {
            continue;
        }
        may_name |= !renames_columns
            && doomed_columns().any(|(_, name)| may_read(&mentions, mention, name));
        let known_as = alias.as_deref().unwrap_or(&source.name);
        depends_on_all |=
            *renames_columns || !whole_rows(&mentions, &view.sources, source, known_as).is_empty();
    }
    if !depends_on_all {
        return Ok(());
    }
    // The name or the star in the text may be another source's.
    let reads_doomed = |read: &Read| match *read {
        Read::Column { relation, column } | Read::Field { relation, column, .. } => {
            relation == table && is_doomed(column)
        }
        _ => false,
    };
    let is_named = may_name
        && match meaning::query_reads(cx, &view.query) {
            Ok(reads) => reads.iter().any(reads_doomed),
            Err(error) if meaning::is_passing(&error) => return Err(error),
            // A view that is broken already may go.
            Err(_) => true,
        };
    match cx.catalog.relation(table) {
        Some(table) if !is_named => Err(refusal(table)),
        _ => Ok(()),
    }
}

pub(in crate::ddl) fn refusal(relation: &Relation) -> SqlError {
    let name = &relation.name;
    SqlError::unsupported(format!(
        "changing these columns of \"{name}\" while a view uses its row type"
    ))
    .with_hint("Drop the view first, and create it again afterwards.")
}

/// Fails if the step from one catalog to the other may have changed what the view takes from the
/// fields of row types. A field that it reads cannot have been dropped, as it depends on that.
pub(in crate::ddl) fn confirm_unaffected(
    view: &View,
    before: &Catalog,
    after: &Catalog,
) -> Result<()> {
    for source in &view.row_sources {
        let Some(now) = after.relation(source.relation) else { continue };
        if before.relation(source.relation).is_some_and(|old| old.columns == now.columns) {
            continue;
        }
        let mut mentions = mentions::find(&view.original, Mode::Statements)?;
        mentions.retain(|mention| mention.kind == Kind::Column && !mention.is_whole_row);
        let count = |name: &str| mentions.iter().filter(|mention| mention.name() == name).count();
        for (id, column) in now.live_columns() {
            let is_affected = match source.columns.iter().find(|(old, _)| *old == id) {
                Some((_, old)) if *old == column.name => false,
                Some(_) => source.read.contains(&id) || count(&column.name) > 0,
                None => count("*") > 0 || count(&column.name) > 0,
            };
            if is_affected {
                return Err(refusal(now));
            }
        }
    }
    Ok(())
}

/// `SELECT …, * FROM function(…)` with the names of the columns in place of its stars, which would
/// grow with the function's row type. `None` for any other query.
pub(in crate::ddl) fn without_stars(query: &NodeEnum, choices: &Choices) -> Option<NodeEnum> {
    let NodeEnum::SelectStmt(select) = query else { return None };
    let [Node { node: Some(NodeEnum::RangeFunction(_)) }] = &select.from_clause[..] else {
        return None;
    };
    let mut expanded = with_walk_stack(query.encoded_len(), || select.clone());
    expand_outputs(&mut expanded, choices).then_some(NodeEnum::SelectStmt(expanded))
}
