//! `LOCK`, `VACUUM`, `ANALYZE` and `REINDEX`.

use ledgerline_engine::{Error, LockMode, LockName, Wait};
use ledgerline_value::{Result, bail};
use pg_query::protobuf::{LockStmt, ObjectType, ReindexObjectType, ReindexStmt, VacuumStmt};

use super::access::{column_of, table_of};
use super::dependency::Item;
use super::syntax::{Name, each, flag_option, options, refuse, required, strings};
use super::{concurrently, rewrite, target};
use crate::catalog::{Oid, Privileges, Relation, denied};
use crate::{Context, EngineResult};

pub(super) async fn lock(cx: &mut Context, statement: &LockStmt) -> Result<()> {
    use LockMode::*;
    let modes =
        [AccessShare, RowShare, RowExclusive, ShareUpdateExclusive, Share, ShareRowExclusive];
    let mode = match statement.mode {
        number @ 1..=6 => modes[number as usize - 1],
        7 => Exclusive,
        _ => AccessExclusive,
    };
    if mode > RowExclusive {
        cx.txn.check_writable().sql()?;
    }
    let strongest = Privileges::UPDATE.with(Privileges::DELETE).with(Privileges::TRUNCATE);
    let sufficient = match mode {
        AccessShare => Privileges::SELECT,
        RowExclusive => strongest.with(Privileges::INSERT),
        _ => strongest,
    };
    let wait = if statement.nowait { Wait::No } else { Wait::Block };
    for name in each!(statement.relations, RangeVar) {
        // The name may come to mean another table during the wait.
        let mut locked = None;
        loop {
            cx.glance_at_catalog().await?;
            let relation = cx.find_relation(Name::of(name)?)?;
            if locked.replace(relation.oid) == Some(relation.oid) {
                break;
            }
            if relation.sequence().is_some() {
                bail!(WRONG_OBJECT_TYPE, "cannot lock relation \"{}\"", relation.name);
            }
            if !cx.catalog.privileges(cx.path.role, &*relation).intersects(sufficient) {
                return Err(denied(&*relation));
            }
            for oid in with_sources(cx, &relation) {
                match cx.txn.lock(LockName::Object(oid.into()), mode, wait).await {
                    Err(Error::LockNotAvailable) => {
                        bail!(
                            LOCK_NOT_AVAILABLE,
                            "could not obtain lock on relation \"{}\"",
                            relation.name
                        )
                    }
                    other => other.sql()?,
                }
            }
        }
    }
    Ok(())
}

/// A relation, and all that it reads if it is a view.
fn with_sources(cx: &Context, relation: &Relation) -> Vec<Oid> {
    let mut all = vec![relation.oid];
    let mut next = 0;
    while let Some(&oid) = all.get(next) {
        next += 1;
        let view = cx.catalog.relation(oid).and_then(|relation| relation.view());
        for source in view.into_iter().flat_map(|view| &view.sources) {
            all.extend((!all.contains(&source.relation)).then_some(source.relation));
        }
    }
    all
}

/// Pages hold no dead rows and the planner keeps no statistics, so only the names are checked.
pub(super) async fn vacuum(cx: &mut Context, statement: &VacuumStmt) -> Result<()> {
    cx.refresh_catalog().await?;
    for target in each!(statement.rels, VacuumRelation) {
        let relation = cx.find_relation(Name::of(required(&target.relation)?)?)?;
        for column in strings(&target.va_cols) {
            column_of(&relation, column)?;
        }
    }
    Ok(())
}

/// The rows are the primary key's index, so this copies the whole table.
pub(super) async fn reindex(cx: &mut Context, statement: &ReindexStmt) -> Result<()> {
    let options = options(&statement.params)?;
    refuse(
        options.iter().any(|it| it.defname != "concurrently" || !flag_option(it)),
        "REINDEX with options",
    )?;
    let kind = match statement.kind() {
        ReindexObjectType::ReindexObjectIndex => ObjectType::ObjectIndex,
        ReindexObjectType::ReindexObjectTable => ObjectType::ObjectTable,
        _ => return refuse(true, "REINDEX of more than a table"),
    };
    let item: Item = target::class(cx, Name::of(required(&statement.relation)?)?, kind)?;
    if !options.is_empty() {
        target::claim(cx, item, LockMode::ShareUpdateExclusive).await?;
        return concurrently::rebuild(cx, item).await;
    }
    target::claim(cx, item, LockMode::AccessExclusive).await?;
    let old = cx.draft(*required(&item.relation())?)?;
    table_of(&old)?;
    cx.require_unused(&old, "REINDEX")?;
    let mut new = old.clone();
    new.table_mut().into_iter().flat_map(|t| &mut t.indexes).for_each(|index| index.valid = true);
    cx.as_owner(old.owner, async |cx| rewrite::rewrite(cx, &old, &mut new, None).await).await?;
    cx.save(new).await
}
