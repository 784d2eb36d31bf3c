//! `UNLOGGED` tables and sequences. The log is the only storage, so they are logged like any other.
//!
//! They keep PostgreSQL's rules for foreign keys and publications, so that a dump restores there.

use ledgerline_catalog::{Oid, Relation, RelationKind};
use ledgerline_value::{Result, bail};
use pg_query::protobuf::RangeVar;

use crate::Context;

/// Whether a new relation in `schema` is declared `UNLOGGED`.
pub(in crate::ddl) fn is_declared(cx: &Context, target: &RangeVar, schema: Oid) -> Result<bool> {
    let is_unlogged = target.relpersistence == "u";
    if is_unlogged && cx.catalog.is_temporary(schema) {
        bail!(
            INVALID_TABLE_DEFINITION,
            "only temporary relations may be created in temporary schemas"
        );
    }
    Ok(is_unlogged)
}

pub(in crate::ddl) fn check_foreign_key(child: &Relation, parent: &Relation) -> Result<()> {
    if parent.is_unlogged() && !child.is_unlogged() {
        bail!(
            INVALID_TABLE_DEFINITION,
            "logged table \"{}\" cannot reference unlogged table \"{}\"",
            child.name,
            parent.name
        );
    }
    Ok(())
}

/// Runs `SET LOGGED` and `SET UNLOGGED`. A table's sequences follow it.
pub(in crate::ddl) async fn set(
    cx: &mut Context,
    relation: Relation,
    unlogged: bool,
) -> Result<()> {
    let (oid, name) = (relation.oid, &relation.name);
    if relation.sequence().is_none() {
        crate::ddl::access::plain_table_of(&relation)?;
    }
    if cx.catalog.is_temporary(relation.schema) {
        bail!(
            INVALID_TABLE_DEFINITION,
            "cannot change logged status of table \"{name}\" because it is temporary"
        );
    } else if relation.is_unlogged() == unlogged {
        return Ok(());
    } else if cx.catalog.publications().any(|it| it.members.contains_key(&oid)) {
        bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot change table \"{name}\" to unlogged because it is part of a publication"
        );
    } else if relation.is_partitioned() {
        // As in PostgreSQL 15, a table that stores no rows has nothing to change.
        return Ok(());
    }
    let sequences: Vec<_> = cx.catalog.sequences_of(oid).map(|it| Relation::clone(it)).collect();
    for mut relation in [relation].into_iter().chain(sequences) {
        match &mut relation.kind {
            RelationKind::Table(table) => table.unlogged = unlogged,
            RelationKind::Sequence(sequence) => sequence.unlogged = unlogged,
            _ => unreachable!("the other kinds were refused"),
        }
        cx.save(relation).await?;
    }
    let table = cx.draft(oid)?;
    for key in table.table().into_iter().flat_map(|it| &it.foreign_keys) {
        check_foreign_key(&table, &cx.draft(key.parent)?)?;
    }
    for key in cx.catalog.keys_into(oid) {
        check_foreign_key(&cx.draft(key.child)?, &table)?;
    }
    Ok(())
}
