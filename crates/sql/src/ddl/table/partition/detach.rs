//! `DETACH PARTITION`.

use ledgerline_catalog::parse::parse_expression;
use ledgerline_catalog::{Catalog, Oid, PartitionBound, Relation};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, bail};
use pg_query::protobuf::{ConstrType, Constraint, PartitionCmd};

use super::attach::{note_new_members, partitioned_table};
use crate::Context;
use crate::ddl::access::{table_mut, table_of};
use crate::ddl::syntax::{Name, required};
use crate::ddl::table::constraint;
use crate::ddl::table::constraint::Contents;
use crate::exec::modify::confirm_unreferenced;
use crate::pg_catalog::partitions::bound_as_condition;

fn find(cx: &mut Context, parent: Oid, command: &PartitionCmd) -> Result<Relation> {
    let parent = partitioned_table(cx, parent)?;
    if command.concurrent && cx.catalog.partition_map(&parent)?.default_oid().is_some() {
        bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot detach partitions concurrently when a default partition exists"
        );
    }
    let table = cx.look_up_relation(Name::of(cx, required(&command.name)?)?)?;
    if table.partition_of().is_none_or(|it| it.parent != parent.oid) {
        let (name, parent) = (&table.name, &parent.name);
        bail!(UNDEFINED_TABLE, "relation \"{name}\" is not a partition of relation \"{parent}\"");
    }
    Ok(Relation::clone(&table))
}

/// Readers of the parent keep the partition in their snapshots, so one transaction is enough even
/// with `CONCURRENTLY`, and no detach is ever left pending. That form only waits without a queue of
/// writers behind it.
pub(in crate::ddl) async fn detach(
    cx: &mut Context,
    parent: Oid,
    command: &PartitionCmd,
) -> Result<()> {
    let mut relation = find(cx, parent, command)?;
    match command.concurrent {
        true => cx.lock_when_free(&[relation.oid], LockMode::AccessExclusive).await?,
        false => cx.lock_object(relation.oid, LockMode::AccessExclusive).await?,
    }
    let catalog = cx.catalog.clone();
    let above = cx.draft(parent)?;
    for table in catalog.partition_tree(relation.oid) {
        cx.require_idle(table, "ALTER TABLE")?;
        // Its copies of these become its own, and would run with all of its owner's rights.
        let inherited = (table_of(&above)?.checks.iter().map(|check| &check.expression))
            .chain(above.indexes().flat_map(|index| index.expressions()))
            .chain(above.columns.iter().flat_map(|column| &column.default));
        super::rules::check_code_for(cx, table, inherited)?;
    }
    // A pending check of the partitioned table's foreign key would no longer read these rows.
    for key in table_of(&relation)?.foreign_keys.iter().filter(|key| key.inherits.is_some()) {
        for table in catalog.partition_tree(key.parent) {
            cx.require_idle(table, "ALTER TABLE")?;
        }
    }
    for above in catalog.ancestors(relation.oid).collect::<Vec<_>>() {
        cx.catalog.confirm_unaltered(above.oid)?;
        for key in catalog.references_to(above.oid) {
            cx.lock_object(key.child, LockMode::RowShare).await?;
            confirm_unreferenced(cx, [&cx.draft(key.child)?, above, &relation], key).await?;
        }
    }

    let condition = command.concurrent.then(|| lasting_bounds(cx, &relation)).flatten();
    let table = table_mut(&mut relation)?;
    table.partition_of = None;
    table.triggers.retain(|trigger| trigger.inherits.is_none());
    for index in table.all_indexes_mut() {
        index.inherits = None;
    }
    for key in &mut table.foreign_keys {
        key.inherits = None;
    }
    cx.save(relation.clone()).await?;
    drop_orphaned_triggers(cx, relation.oid).await?;
    note_former_ancestors(cx, &catalog, relation.oid).await?;
    forget_disabled_keys(cx, relation.oid).await?;
    note_new_members(cx, parent).await?;

    // PostgreSQL leaves the bound behind as a check, which the rows are known to pass.
    let Some(condition) = condition else { return Ok(()) };
    let check = Constraint {
        contype: ConstrType::ConstrCheck.into(),
        raw_expr: Some(Box::new(parse_expression(&condition)?)),
        is_enforced: true,
        ..Constraint::default()
    };
    let mut relation = cx.draft(relation.oid)?;
    constraint::add_all(cx, &mut relation, vec![check], Contents::Empty).await?;
    super::pass_down(cx, relation.oid).await
}

/// Returns the bounds of a partition and its ancestors as one condition. A hash's bound names its
/// parent, which the table is to be free of.
fn lasting_bounds(cx: &Context, partition: &Relation) -> Option<String> {
    let is_hashed = |table: &Relation| {
        table.partition_of().is_some_and(|it| matches!(it.bound, PartitionBound::Hash { .. }))
    };
    let tables = [partition].into_iter().chain(cx.catalog.ancestors(partition.oid).map(|it| &**it));
    let mut terms: Vec<_> =
        tables.filter(|it| !is_hashed(it)).filter_map(|it| bound_as_condition(cx, it)).collect();
    terms.reverse();
    (!is_hashed(partition) && !terms.is_empty()).then(|| terms.join(" AND "))
}

/// Lets stored SQL go on converting the rows of a detached table, and of its partitions, by name.
async fn note_former_ancestors(cx: &mut Context, before: &Catalog, detached: Oid) -> Result<()> {
    for table in before.partition_tree(detached) {
        for ancestor in before.ancestors_in_another_order(table) {
            let mut table = cx.draft(table.oid)?;
            table_mut(&mut table)?.note_detached_from(ancestor);
            cx.save(table).await?;
        }
    }
    Ok(())
}

/// A key into a former ancestor must be enforced if the table is attached again.
async fn forget_disabled_keys(cx: &mut Context, detached: Oid) -> Result<()> {
    let catalog = cx.catalog.clone();
    for relation in catalog.partition_tree(detached) {
        let Some(table) = relation.table().filter(|it| !it.disabled_keys.is_empty()) else {
            continue;
        };
        let keys = table.foreign_keys.iter().chain(catalog.keys_into(relation.oid));
        let mut draft = cx.draft(relation.oid)?;
        table_mut(&mut draft)?.disabled_keys =
            keys.filter(|key| !relation.enforces(key)).map(|key| key.oid).collect();
        cx.save(draft).await?;
    }
    Ok(())
}

/// Drops the copies, in a detached table's own partitions, of the triggers that it has lost.
async fn drop_orphaned_triggers(cx: &mut Context, detached: Oid) -> Result<()> {
    for oid in cx.catalog.descendants(detached) {
        let mut partition = cx.draft(oid)?;
        let parent = cx.catalog.parent_of(&partition).and_then(|it| it.table());
        let originals = &required(&parent)?.triggers;
        let remains = |oid| originals.iter().any(|it| it.oid == oid);
        table_mut(&mut partition)?.triggers.retain(|it| it.inherits.is_none_or(remains));
        cx.save(partition).await?;
    }
    Ok(())
}
