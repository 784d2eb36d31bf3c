//! Materialized views. A refresh fills new trees, so a query that has begun keeps the old rows.

use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{Materialized, Oid};
use ledgerline_engine::LockMode;
use ledgerline_planner::PlanEnv;
use ledgerline_planner::bind::Binder;
use ledgerline_value::{Result, Type, bail};
use pg_query::protobuf::{CreateTableAsStmt, RefreshMatViewStmt};

use crate::Context;
use crate::ddl::access::table_mut;
use crate::ddl::syntax::{Name, refuse, required, strings};
use crate::ddl::table::constraint::is_key;
use crate::ddl::table::rewrite;
use crate::ddl::{table, view};
use crate::settings::table::REFRESH_QUERY;
use crate::statement::compile_bound;

/// Returns the number of rows, if any were asked for.
pub(in crate::ddl) async fn create(
    cx: &mut Context,
    statement: &CreateTableAsStmt,
) -> Result<Option<u64>> {
    let into = required(&statement.into)?;
    table::refuse_placement(&into.table_space_name, &into.access_method)?;
    let target = required(&into.rel)?;
    refuse(target.relpersistence == "u", "an unlogged materialized view")?;
    let lenient = statement.if_not_exists;
    let new = table::new_table(cx, target, lenient, &into.options, into.on_commit()).await?;
    let Some(mut relation) = new else { return Ok(None) };
    let view;
    (view, relation.columns) =
        view::define(cx, required(&required(&statement.query)?.node)?, &strings(&into.col_names))?;
    refuse(
        view::reads_temporary(&view) || cx.catalog.is_temporary(relation.schema),
        "a temporary object in a materialized view",
    )?;
    relation.columns.iter().try_for_each(|column| table::check_taken_column(&relation, column))?;
    table_mut(&mut relation)?.materialized = Some(Materialized { view, populated: false });
    let oid = relation.oid;
    cx.save(relation).await?;
    if into.skip_data { Ok(None) } else { refill(cx, oid, true).await.map(Some) }
}

pub(in crate::ddl) async fn refresh(
    cx: &mut Context,
    statement: &RefreshMatViewStmt,
) -> Result<()> {
    let relation = cx.look_up_relation(Name::of(cx, required(&statement.relation)?)?)?;
    let Some(Materialized { populated, .. }) = relation.materialized() else {
        bail!(FEATURE_NOT_SUPPORTED, "\"{}\" is not a materialized view", relation.name);
    };
    if statement.concurrent {
        refuse(!populated, "CONCURRENTLY for a materialized view that is not populated")?;
        if statement.skip_data {
            bail!(SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
        } else if !relation.indexes().any(is_key) {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot refresh \"{}\" concurrently without a unique index",
                relation.name
            );
        }
    }
    let mode = if statement.concurrent { LockMode::Exclusive } else { LockMode::AccessExclusive };
    cx.claim(&relation, mode).await?;
    cx.require_idle(&relation, "REFRESH MATERIALIZED VIEW")?;
    refill(cx, relation.oid, !statement.skip_data).await.map(drop)
}

async fn refill(cx: &mut Context, oid: Oid, with_data: bool) -> Result<u64> {
    let old = cx.draft(oid)?;
    let mut new = old.clone();
    rewrite::renew_trees(cx, &mut new).await?;
    rewrite::complete_indexes(&mut new, |_| true)?;
    let mut count = 0;
    if let Some(view) = old.definition().filter(|_| with_data) {
        let given = cx.session.settings.get(REFRESH_QUERY).filter(|sql| !sql.is_empty());
        let query = required(&parse(given.unwrap_or(&view.query.sql))?.pop())?.node.clone();
        let givers_path = given.map(|_| cx.path.clone());
        let fill = async |cx: &mut Context| {
            let binder = match &givers_path {
                Some(path) => Binder::new(PlanEnv { path, ..cx.plan_env() }, &[], None),
                None => Binder::new(cx.plan_env(), &[], None).for_stored_sql(&view.query.uses),
            };
            let plan = Arc::new(compile_bound(cx, binder, &query)?);
            // A view's rows may break a domain's rules, as an outer join's nulls do, so given ones come untested.
            let compared =
                |ty: &Type| if givers_path.is_some() { without_domains(ty) } else { ty.clone() };
            let types = plan.columns.iter().flatten().map(|column| compared(&column.ty));
            refuse(
                !types.eq(new.columns.iter().map(|it| compared(&it.ty))),
                "a query whose types have changed",
            )?;
            table::fill(cx, &new, &plan, &[]).await
        };
        count = cx.as_owner(old.owner, fill).await?;
    }
    if let Some(materialized) = &mut table_mut(&mut new)?.materialized {
        materialized.populated = with_data;
    }
    rewrite::drop_trees(cx, &old).await?;
    cx.save(new).await.map(|()| count)
}

fn without_domains(ty: &Type) -> Type {
    match ty.base().element() {
        Some(item) if item.base().element().is_none() => item.base().clone().array(),
        _ => ty.base().clone(),
    }
}
