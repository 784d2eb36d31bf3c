//! Mending the definitions that an earlier release bound to a system relation which has since changed.
//!
//! A routine's stored body does not record the columns that it saw, and a view's does not record their types.
//! But each was valid when it was made. So one that no longer is, and is valid again over a subquery with
//! the relation's earlier shape, is stored with that subquery.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::mentions::{self, Kind};
use ledgerline_catalog::parse::{Mode, parse};
use ledgerline_catalog::{FIRST_USER_OID, Function, Object, Relation};
use ledgerline_planner::bind::Binder;
use ledgerline_value::{Result, Type};

use super::find_work;
use crate::Context;
use crate::ddl::attempt;
use crate::ddl::definition::meaning;
use crate::ddl::syntax::required;
use crate::session::{Session, SharedState};
use crate::statement::compile_bound;

/// Writes may be waiting for the indexes, which come next.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// A relation's schema, its name, and its columns in an earlier release.
type Shape = (&'static str, &'static str, &'static str);

const EARLIER_SHAPES: [Shape; 3] = [
    (
        "information_schema",
        "routines",
        "specific_catalog, specific_schema, specific_name, routine_catalog, routine_schema, routine_name, \
         routine_type, data_type, routine_definition, external_language, security_type",
    ),
    (
        "pg_catalog",
        "pg_subscription",
        "oid, subdbid, subskiplsn::text AS subskiplsn, subname, subowner, subenabled, subbinary, substream, \
         subtwophasestate, subdisableonerr, subconninfo, subslotname, subsynccommit, subpublications",
    ),
    (
        "pg_catalog",
        "pg_stat_subscription_stats",
        "subid, subname, apply_error_count, sync_error_count, stats_reset, last_error",
    ),
];

pub(super) async fn migrate(node: &Arc<SharedState>) -> Result<()> {
    loop {
        let mut work = find_work(node, all_mended).await?;
        if work.is_empty() {
            return Ok(());
        }
        work.dedup_by_key(|(database, _)| *database);
        for (database, _) in work {
            let cx = &mut Session::in_background(node, database).cx;
            cx.begin();
            cx.txn.client().set_lock_timeout(Some(LOCK_TIMEOUT));
            attempt::run(cx, &(), |cx, ()| Box::pin(save_mended(cx))).await?;
            cx.commit().await?;
        }
    }
}

async fn save_mended(cx: &mut Context) -> Result<()> {
    for object in all_mended(cx) {
        // A full catalog must not hold up the later migrations.
        cx.save_object(object, true).await?;
    }
    Ok(())
}

fn all_mended(cx: &Context) -> Vec<Object> {
    let objects = cx.catalog.objects().filter(|it| it.oid() >= FIRST_USER_OID);
    objects.filter_map(|it| mended(cx, it)).collect()
}

fn mended(cx: &Context, object: &Object) -> Option<Object> {
    let text = match object {
        Object::Function(function) if function.bound.is_some() => &function.body,
        Object::Relation(relation) => &relation.definition()?.query.sql,
        _ => return None,
    };
    let named: Vec<_> = EARLIER_SHAPES.into_iter().filter(|it| text.contains(it.1)).collect();
    if named.is_empty() || is_valid(cx, object).unwrap_or_else(|it| meaning::is_passing(&it)) {
        return None;
    }
    // The relations changed in different releases, so any of them may be the ones.
    (1..1 << named.len()).find_map(|choice: u32| {
        let chosen = (0..named.len()).filter(|at| choice >> at & 1 == 1).map(|at| named[at]);
        let object = over_shapes(object, &chosen.collect::<Vec<_>>()).ok()?;
        is_valid(cx, &object).ok()?.then_some(object)
    })
}

fn is_valid(cx: &Context, object: &Object) -> Result<bool> {
    match object {
        Object::Function(function) => {
            let last = meaning::plan_body(cx, function)?.pop();
            let width = last.and_then(|(_, plan)| plan.columns).map_or(1, |it| it.len());
            Ok(match &function.returns {
                Type::Composite(row) if !row.fields.is_empty() => {
                    [1, row.fields.len()].contains(&width)
                }
                _ => true,
            })
        }
        Object::Relation(relation) => {
            let query = &required(&relation.definition())?.query;
            let binder = Binder::new(cx.plan_env(), &[], None).describing().calling_anything();
            let node = required(&parse(&query.sql)?.pop())?.node.clone();
            let plan = compile_bound(cx, binder.for_stored_sql(&query.uses), &node)?;
            let types = plan.columns.iter().flatten().map(|it| it.ty.oid());
            Ok(types.eq(relation.columns.iter().map(|it| it.ty.oid())))
        }
        _ => Ok(true),
    }
}

fn over_shapes(object: &Object, shapes: &[Shape]) -> Result<Object> {
    Ok(match object {
        Object::Function(function) => {
            let body = with_subqueries(&function.body, shapes)?;
            Function { body, ..Function::clone(function) }.into()
        }
        Object::Relation(relation) => {
            let mut relation = Relation::clone(relation);
            if let Some(view) = relation.definition_mut() {
                for sql in [&mut view.original, &mut view.query.sql] {
                    *sql = with_subqueries(sql, shapes)?;
                }
            }
            relation.into()
        }
        other => other.clone(),
    })
}

fn with_subqueries(sql: &str, shapes: &[Shape]) -> Result<String> {
    mentions::rewrite(sql, Mode::Statements, |mention| {
        let Kind::Relation { alias, .. } = &mention.kind else { return Ok(None) };
        let is_it = |(schema, name, _): &&Shape| {
            mention.name() == *name && ["", *schema].contains(&mention.qualifier())
        };
        Ok(shapes.iter().find(is_it).map(|(_, name, columns)| {
            let subquery = format!("(SELECT {columns} FROM {})", &sql[mention.span.clone()]);
            if alias.is_some() { subquery } else { format!("{subquery} {name}") }
        }))
    })
}
