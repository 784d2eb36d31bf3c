//! Keeping a stored view's meaning when a system relation that it reads has gained columns.
//!
//! DDL derives a view's query again when it changes a table. A system relation changes with the
//! program, and no DDL runs then. So a `*` over it would give other columns under the old names.

use std::sync::Arc;

use ledgerline_value::Result;
use ledgerline_value::builtin::quote_ident;

use crate::mentions::{self, Kind};
use crate::parse::Mode;
use crate::{Catalog, Object, Relation, ViewSource};

/// Makes a view that was just decoded see the relations of `system` as it saw them when it was made.
pub(crate) fn follow_system_changes(object: &mut Object, system: &Catalog) -> Result<()> {
    let Object::Relation(relation) = object else { return Ok(()) };
    let Some(view) = Arc::make_mut(relation).definition_mut() else { return Ok(()) };
    for source in &mut view.sources {
        let Some(now) = system.relation(source.relation) else { continue };
        let names = now.columns.iter().map(|column| &column.name);
        if !names.eq(source.columns.iter().map(|(_, name)| name)) {
            renumber(source, now);
            view.query.sql = with_old_columns(&view.query.sql, source)?;
        }
    }
    Ok(())
}

/// A system relation's columns keep their names, but not their positions.
fn renumber(source: &mut ViewSource, now: &Relation) {
    let position = |name: &str| now.columns.iter().position(|it| it.name == name);
    let mut read = Vec::new();
    for (id, name) in &mut source.columns {
        let new = position(name).unwrap_or(*id);
        read.extend(source.read.contains(id).then_some(new));
        *id = new;
    }
    source.read = read;
}

/// Replaces each mention of the source by a subquery that has only the columns that it had.
fn with_old_columns(sql: &str, source: &ViewSource) -> Result<String> {
    let columns: Vec<_> = source.columns.iter().map(|(_, name)| quote_ident(name)).collect();
    let start = format!("(SELECT {} FROM ", columns.join(", "));
    mentions::rewrite(sql, Mode::Statements, |mention| {
        let Kind::Relation { alias, .. } = &mention.kind else { return Ok(None) };
        // The view may have been saved again since this was done.
        let is_done = sql[..mention.span.start].ends_with(&start);
        if is_done || mention.qualifier() != source.schema || mention.name() != source.name {
            return Ok(None);
        }
        let subquery = format!("{start}{})", &sql[mention.span.clone()]);
        Ok(Some(match alias {
            Some(_) => subquery,
            None => format!("{subquery} {}", quote_ident(&source.name)),
        }))
    })
}
