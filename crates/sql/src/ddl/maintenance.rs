//! `LOCK`, `VACUUM`, `ANALYZE` and `REINDEX`.

use ledgerline_catalog::{EngineResult, Oid, Privileges, Relation, denied};
use ledgerline_engine::{Error, LockMode, LockName, Wait};
use ledgerline_value::{Result, SqlError, bail};
use pg_query::protobuf::{LockStmt, ObjectType, ReindexObjectType, ReindexStmt, VacuumStmt};

use super::access::{column_of, table_mut, table_of};
use super::dependency::Item;
use super::index::concurrently;
use super::syntax::{Name, each, flag_option, options, refuse, required, strings};
use super::table::rewrite;
use super::target;
use crate::Context;
use crate::exec::modify::build_index;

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
    // A name may come to mean other tables before those are locked, so there are passes until one finds
    // nothing new. Looking at the catalog may take a round trip, so a pass does that only after a wait.
    let (mut locked, mut is_settled) = (vec![Vec::new(); statement.relations.len()], false);
    while !std::mem::replace(&mut is_settled, true) {
        cx.peek_at_catalog().await?;
        for (name, locked) in each!(statement.relations, RangeVar).zip(&mut locked) {
            let relation = cx.find_relation(Name::of(cx, name)?)?;
            if !is_lockable(&relation) {
                bail!(WRONG_OBJECT_TYPE, "cannot lock relation \"{}\"", relation.name);
            }
            // This checks the rights, on the last pass too: they may be revoked during the wait.
            let mut wanted = Vec::new();
            for oid in relations_to_lock(cx, &relation, sufficient)? {
                wanted.push((oid, mode));
                if name.inh || oid != relation.oid {
                    wanted.extend(cx.catalog.descendants(oid).into_iter().map(|it| (it, mode)));
                }
                // A statement locks only the table that it names, so writers are kept out of those above too.
                let above = cx.catalog.ancestors(oid).filter(|_| mode >= Share);
                wanted.extend(above.map(|it| (it.oid, mode.min(Exclusive))));
            }
            if *locked == wanted {
                continue;
            }
            locked.clone_from(&wanted);
            is_settled = false;
            for (oid, mode) in wanted {
                let name = LockName::Object(oid.into());
                match cx.txn.lock(name, mode, Wait::No).await {
                    Err(Error::LockNotAvailable) if !statement.nowait => {
                        cx.txn.lock(name, mode, Wait::Block).await.sql()?;
                        cx.peek_at_catalog().await?;
                    }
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

fn is_lockable(relation: &Relation) -> bool {
    matches!(target::relation_kind(relation), ObjectType::ObjectTable | ObjectType::ObjectView)
}

/// Lists a relation, and all that it reads if it is a view. Each is checked for one of the
/// `sufficient` privileges, and a view's sources are checked for the role whose rights the view
/// reads with.
fn relations_to_lock(
    cx: &Context,
    relation: &Relation,
    sufficient: Privileges,
) -> Result<Vec<Oid>> {
    let mut reached = vec![(relation.oid, cx.path.role)];
    let mut next = 0;
    while let Some(&(oid, role)) = reached.get(next) {
        next += 1;
        let relation = &***required(&cx.catalog.relation(oid))?;
        if !cx.catalog.privileges(role, relation).intersects(sufficient) {
            return Err(denied(relation));
        }
        let Some(view) = relation.view() else { continue };
        let reader = if view.is_security_invoker() { cx.path.role } else { relation.owner };
        for source in view.sources.iter().filter_map(|it| cx.catalog.relation(it.relation)) {
            if is_lockable(source) && !reached.contains(&(source.oid, reader)) {
                reached.push((source.oid, reader));
            }
        }
    }
    Ok(reached.into_iter().map(|(oid, _)| oid).collect())
}

/// Pages hold no dead rows, so `VACUUM` only checks the names. `ANALYZE` samples the tables on this node.
pub(super) async fn vacuum(cx: &mut Context, statement: &VacuumStmt) -> Result<()> {
    cx.refresh_catalog().await?;
    let catalog = cx.catalog.clone();
    let role = cx.path.role;
    let owns = |it: &Relation| {
        catalog.acts_as(role, it.owner) || catalog.acts_as(role, catalog.database().owner)
    };
    let mut tables = Vec::new();
    if statement.rels.is_empty() {
        let is_visible =
            |it: &Relation| !catalog.is_foreign_temporary(it.schema, cx.path.temporary);
        tables.extend(catalog.relations().filter(|it| owns(it) && is_visible(it)));
    }
    for target in each!(statement.rels, VacuumRelation) {
        let relation = cx.find_relation(Name::of(cx, required(&target.relation)?)?)?;
        if !owns(&relation) {
            let verb = if statement.is_vacuumcmd { "vacuum" } else { "analyze" };
            let name = &relation.name;
            cx.warn(format!("skipping \"{name}\" --- only table or database owner can {verb} it"));
            continue;
        }
        for column in strings(&target.va_cols) {
            column_of(&relation, column)?;
        }
        tables.extend(catalog.partition_tree(relation.oid));
    }
    let analyzes =
        each!(statement.options, DefElem).any(|it| it.defname == "analyze" && flag_option(it));
    tables.retain(|it| it.table().is_some() && (analyzes || !statement.is_vacuumcmd));
    for table in tables {
        cx.analyze(table).await?;
    }
    let is_full =
        options(&statement.options)?.iter().any(|it| it.defname == "full" && flag_option(it));
    if is_full { super::table::vacuum_full::run(cx, statement).await } else { Ok(()) }
}

/// Runs `REINDEX`. The rows are the primary key's index, so for that, or for a table, this copies
/// the whole table.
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
    let name = Name::of(cx, required(&statement.relation)?)?;
    let item = cx.look_up(|cx| target::class(cx, name, kind))?;
    if cx.draft(*required(&item.relation())?)?.is_partitioned() {
        return Err(SqlError::unsupported("REINDEX of a partitioned table or index")
            .with_hint("Reindex each partition."));
    }
    if !options.is_empty() {
        target::claim(cx, item, LockMode::ShareUpdateExclusive).await?;
        return concurrently::rebuild(cx, item).await;
    }
    target::claim(cx, item, LockMode::AccessExclusive).await?;
    rebuild(cx, item).await
}

/// Builds an index anew, or all those of a table. The caller has locked the table.
pub(super) async fn rebuild(cx: &mut Context, item: Item) -> Result<()> {
    let old = cx.draft(*required(&item.relation())?)?;
    table_of(&old)?;
    cx.require_unused(&old, "REINDEX")?;
    let mut new = old.clone();
    let indexes = &mut table_mut(&mut new)?.indexes;
    if let Some(index) = indexes.iter_mut().find(|it| item == Item::Index(old.oid, it.oid)) {
        cx.txn.drop_tree(index.tree).await.sql()?;
        index.tree = cx.txn.create_tree().await.sql()?;
        index.mark_valid();
        cx.as_owner_of_rules(&old, async |cx| build_index(cx, &old, index).await).await?;
        cx.save(new).await
    } else if item == Item::Relation(old.oid) {
        rewrite::compact(cx, old.oid, |_| true).await
    } else {
        rewrite::compact(cx, old.oid, |_| false).await
    }
}
