//! Filling a new database from its template.
//!
//! Objects keep their oids, so all that names them stays right. Only trees and counters are new.

use std::ops::Bound;

use ledgerline_catalog::{
    Catalog, Claim, DatabaseId, EngineResult, Object, REFER, Relation, RelationKind,
};
use ledgerline_engine::{Direction, TreeId};
use ledgerline_value::{Result, error};

use crate::Context;
use crate::ddl::table::rewrite;

/// Nobody else may be in `template`.
pub(super) async fn copy(cx: &mut Context, template: DatabaseId, new: DatabaseId) -> Result<()> {
    let source = cx.newest_catalog_of(template).await?;
    // A second subscription would take changes out of the first one's slot.
    let lasting = source.own_objects().filter(|it| !is_temporary(&source, it));
    for object in lasting.filter(|it| !matches!(it, Object::Subscription(_))) {
        for named in source.references(object).into_iter().filter_map(|oid| source.object(oid)) {
            if named.is_shared() {
                cx.take_claim(Claim::on_shared(named.oid(), REFER)).await?;
            } else if is_temporary(&source, named) {
                let name = &source.database().name;
                return Err(error!(OBJECT_IN_USE, "source database \"{name}\" is in use")
                    .with_detail("A permanent object in it depends on a temporary one."));
            }
        }
        let copy = match object {
            Object::Relation(relation) => copy_relation(cx, relation).await?.into(),
            other => other.clone(),
        };
        new.furnish(&mut cx.txn, &copy).await?;
        cx.maybe_yield().await?;
    }
    Ok(())
}

fn is_temporary(catalog: &Catalog, object: &Object) -> bool {
    catalog.is_temporary(object.schema().unwrap_or(object.oid()))
}

async fn copy_relation(cx: &mut Context, source: &Relation) -> Result<Relation> {
    let mut copy = source.clone();
    if let RelationKind::Sequence(sequence) = &mut copy.kind {
        let old = std::mem::replace(&mut sequence.counter, rand::random());
        if let Some(position) = cx.txn.read_counter(old).await.sql()? {
            cx.txn.set_counter(sequence.counter, position).await.sql()?;
        }
    } else if copy.table().is_some() {
        rewrite::renew_trees(cx, &mut copy).await?;
        for (from, to) in rewrite::trees(source).into_iter().zip(rewrite::trees(&copy)) {
            copy_tree(cx, from, to).await?;
        }
    }
    Ok(copy)
}

async fn copy_tree(cx: &mut Context, from: TreeId, to: TreeId) -> Result<()> {
    let snapshot = cx.txn.latest().sql()?;
    let mut entries =
        cx.txn.scan(&snapshot, from, Bound::Unbounded, Bound::Unbounded, Direction::Forward);
    entries.keep_renewing(&cx.txn);
    while let Some((key, value)) = entries.next(&mut cx.txn).await.sql()? {
        cx.txn.put(to, key, value).await.sql()?;
        cx.txn.spill(to).await.sql()?;
        cx.maybe_yield().await?;
    }
    Ok(())
}
