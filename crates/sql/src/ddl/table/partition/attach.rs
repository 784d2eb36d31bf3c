//! `PARTITION OF`, and `ATTACH PARTITION` for tables and for indexes.

use ledgerline_catalog::{Column, Index, Oid, PartitionOf, Relation};
use ledgerline_engine::LockMode;
use ledgerline_planner::bind::bind_partition_check;
use ledgerline_value::{Result, bail, error};
use pg_query::protobuf::{ObjectType, PartitionBoundSpec, PartitionCmd, RangeVar};

use super::definition;
use super::inherit::{adopt, can_serve_as, is_same_sql};
use crate::Context;
use crate::ddl::access::{plain_table_of, table_mut, table_of};
use crate::ddl::definition::meaning;
use crate::ddl::dependency::Item;
use crate::ddl::syntax::{Name, required};
use crate::ddl::table::rewrite;
use crate::ddl::table::rewrite::Rule;
use crate::ddl::target;
use crate::statement::scalar::Scalar;

/// Bounds the recursion over a table's levels, and the depth of the expression for its `tableoid`.
const MAX_LEVELS: usize = 32;

/// Gives a new table the columns of the one that it is to be a partition of, and returns that one.
pub(in crate::ddl) async fn start_partition(
    cx: &mut Context,
    table: &mut Relation,
    parent: &RangeVar,
) -> Result<Oid> {
    let parent = cx.look_up_relation(Name::of(cx, parent)?)?;
    plain_table_of(&parent)?;
    cx.require_owner(&*parent)?;
    if !parent.is_partitioned() {
        bail!(INVALID_OBJECT_DEFINITION, "\"{}\" is not partitioned", parent.name);
    }
    cx.require_idle(&parent, "CREATE TABLE .. PARTITION OF")?;
    // Leaving the dropped columns out renumbers the others, in generated columns' expressions too.
    table.columns = parent.live_columns().map(|(_, column)| column.clone()).collect();
    table.columns = parent.numbered_like(table).columns.iter().map(copy_of_column).collect();
    cx.lock_members(parent.oid).await.map(|()| parent.oid)
}

/// As in PostgreSQL 15, an identity column draws its values only in an insert through the parent.
pub(super) fn copy_of_column(column: &Column) -> Column {
    let default = column.default.clone().filter(|_| column.identity.is_none());
    Column {
        default,
        identity: None,
        missing: None,
        statistics: -1,
        grants: Vec::new(),
        comment: None,
        ..column.clone()
    }
}

/// Runs `ALTER TABLE … ATTACH PARTITION`.
pub(in crate::ddl) async fn attach(
    cx: &mut Context,
    parent: Oid,
    command: &PartitionCmd,
) -> Result<()> {
    let parent = partitioned_table(cx, parent)?;
    let table = cx.look_up_relation(Name::of(cx, required(&command.name)?)?)?;
    cx.claim(&table, LockMode::AccessExclusive).await?;
    cx.require_idle(&table, "ALTER TABLE")?;
    if plain_table_of(&table)?.partition_of.is_some() {
        bail!(WRONG_OBJECT_TYPE, "\"{}\" is already a partition", table.name);
    } else if cx.catalog.partition_tree(table.oid).iter().any(|it| it.oid == parent.oid) {
        bail!(DUPLICATE_TABLE, "circular inheritance not allowed");
    }
    check_alike(cx, &parent, &table)?;
    cx.lock_members(parent.oid).await?;
    let before = cx.catalog.clone();
    join(cx, parent.oid, table.oid, required(&command.bound)?).await?;
    // A cast by position that an earlier release stored would now go by name.
    let tree = cx.catalog.partition_tree(table.oid).into_iter();
    let reordered = tree.filter(|it| !cx.catalog.ancestors_in_another_order(it).is_empty());
    let reordered = reordered.map(|it| it.oid).collect();
    meaning::confirm_kept_around(cx, &before, reordered).await
}

/// Returns a table whose partitions the current role may attach and detach.
pub(super) fn partitioned_table(cx: &Context, oid: Oid) -> Result<Relation> {
    let table = cx.draft(oid)?;
    plain_table_of(&table)?;
    cx.require_owner(&table)?;
    cx.refuse_foreign_temporary(table.schema)?;
    if !table.is_partitioned() {
        bail!(INVALID_OBJECT_DEFINITION, "table \"{}\" is not partitioned", table.name);
    }
    cx.require_idle(&table, "ALTER TABLE").map(|()| table)
}

/// Checks that a table has the columns and the checks that it needs to be a partition of `parent`.
fn check_alike(cx: &Context, parent: &Relation, table: &Relation) -> Result<()> {
    let child = &table.name;
    if let Some((_, extra)) = table.live_columns().find(|it| parent.column_id(&it.1.name).is_none())
    {
        let (name, parent) = (&extra.name, &parent.name);
        bail!(
            DATATYPE_MISMATCH,
            "table \"{child}\" contains column \"{name}\" not found in parent \"{parent}\""
        );
    }
    for (_, wanted @ Column { name, .. }) in parent.live_columns() {
        let Some(own) = table.column_id(name).map(|id| &table.columns[id]) else {
            bail!(DATATYPE_MISMATCH, "child table is missing column \"{name}\"");
        };
        let defaults = wanted.default.as_ref().zip(own.default.as_ref());
        if (own.ty.oid(), own.typmod) != (wanted.ty.oid(), wanted.typmod) {
            bail!(
                DATATYPE_MISMATCH,
                "child table \"{child}\" has different type for column \"{name}\""
            );
        } else if !cx.catalog.have_same_letters(own, wanted) {
            bail!(
                COLLATION_MISMATCH,
                "child table \"{child}\" has different collation for column \"{name}\""
            );
        } else if wanted.not_null && !own.not_null {
            bail!(DATATYPE_MISMATCH, "column \"{name}\" in child table must be marked NOT NULL");
        } else if wanted.generated && !own.generated {
            bail!(DATATYPE_MISMATCH, "column \"{name}\" in child table must be a generated column");
        } else if own.generated && !wanted.generated {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "column \"{name}\" cannot be generated in a partition alone"
            );
        } else if own.generated && !defaults.is_some_and(|(a, b)| is_same_sql(cx, table, a, b)) {
            bail!(
                DATATYPE_MISMATCH,
                "column \"{name}\" in child table has a conflicting generation expression"
            );
        }
    }
    for wanted in &table_of(parent)?.checks {
        let name = &wanted.name;
        let Some(own) = table_of(table)?.checks.iter().find(|it| it.name == *name) else {
            bail!(DATATYPE_MISMATCH, "child table is missing constraint \"{name}\"");
        };
        if !is_same_sql(cx, table, &own.expression, &wanted.expression) {
            bail!(
                DATATYPE_MISMATCH,
                "child table \"{child}\" has different definition for check constraint \"{name}\""
            );
        }
    }
    Ok(())
}

/// Makes a table that has its parent's columns a partition. The caller has locked both.
pub(in crate::ddl) async fn join(
    cx: &mut Context,
    parent: Oid,
    oid: Oid,
    spec: &PartitionBoundSpec,
) -> Result<()> {
    let (above, mut table) = (cx.draft(parent)?, cx.draft(oid)?);
    if cx.catalog.is_temporary(above.schema) != cx.catalog.is_temporary(table.schema) {
        bail!(WRONG_OBJECT_TYPE, "a partition and its table must both be temporary, or neither");
    }
    let bound = definition::bound(cx, &above, &table.name, spec).await?;
    let default = cx.catalog.partition_map(&above)?.default_oid();
    if let Some(default) = default {
        cx.lock_object(default, LockMode::Exclusive).await?;
    }
    table_mut(&mut table)?.partition_of = Some(PartitionOf { parent, bound });
    cx.save(table).await?;
    let levels = |it: &&std::sync::Arc<Relation>| cx.catalog.ancestors(it.oid).count();
    if cx.catalog.partition_tree(oid).iter().map(levels).any(|levels| levels > MAX_LEVELS) {
        bail!(PROGRAM_LIMIT_EXCEEDED, "partitions can be nested at most {MAX_LEVELS} deep");
    }
    note_new_members(cx, parent).await?;

    verify_rows(cx, oid, "partition constraint of relation").await?;
    if let Some(default) = default {
        verify_rows(cx, default, "updated partition constraint for default partition").await?;
    }
    adopt(cx, oid).await
}

/// Checks that every row beneath a partition belongs there.
async fn verify_rows(cx: &mut Context, partition: Oid, subject: &str) -> Result<()> {
    let catalog = cx.catalog.clone();
    for table in catalog.partition_tree(partition) {
        cx.require_unused(table, "ALTER TABLE")?;
        let belongs = bind_partition_check(cx.plan_env(), table)?;
        let belongs = Scalar::new(cx, required(&belongs)?, Vec::new());
        let violation =
            error!(CHECK_VIOLATION, "{subject} \"{}\" is violated by some row", table.name);
        rewrite::verify(cx, table, Rule::NotFalse(Box::new(belongs)), violation).await?;
    }
    Ok(())
}

/// Gives new trees to a table that has gained or lost a partition, and to its ancestors. That makes
/// the change one of theirs, so it conflicts with their DDL, and with the older snapshots of their
/// writers and of their SERIALIZABLE readers.
pub(in crate::ddl) async fn note_new_members(cx: &mut Context, table: Oid) -> Result<()> {
    let tables = cx.catalog.relation(table).into_iter().chain(cx.catalog.ancestors(table));
    for oid in tables.map(|it| it.oid).collect::<Vec<_>>() {
        rewrite::empty(cx, oid).await?;
    }
    Ok(())
}

/// Runs `ALTER INDEX … ATTACH PARTITION`.
pub(in crate::ddl) async fn attach_index(
    cx: &mut Context,
    oid: Oid,
    command: &PartitionCmd,
) -> Result<()> {
    let name = Name::of(cx, required(&command.name)?)?;
    let found = cx.look_up(|cx| target::class(cx, name, ObjectType::ObjectIndex))?;
    let catalog = cx.catalog.clone();
    let found = if let Item::Index(_, oid) = found { catalog.index(oid) } else { None };
    let ((parent, above), (table, index)) = (*required(&catalog.index(oid))?, *required(&found)?);
    if !parent.is_partitioned() {
        bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a partitioned index", above.name);
    }
    cx.require_owner(&**parent)?;
    cx.require_owner(&**table)?;
    cx.claim_with_ancestors(table.oid).await?;
    cx.claim(parent, LockMode::ShareUpdateExclusive).await?;
    cx.claim(table, LockMode::ShareUpdateExclusive).await?;
    let problem = if index.inherits == Some(oid) {
        None
    } else if table.partition_of().is_none_or(|it| it.parent != parent.oid) {
        Some("It is not an index on a partition of that table.")
    } else if index.inherits.is_some() {
        Some("It is already attached to another index.")
    } else if catalog.attached_index(table, oid).is_some() {
        Some("Another index is already attached for that partition.")
    } else if !index.valid && !table.is_partitioned() {
        Some("It is not valid.")
    } else {
        None
    };
    let message = format!(
        "cannot attach index \"{}\" as a partition of index \"{}\"",
        index.name, above.name
    );
    if let Some(problem) = problem {
        return Err(error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}").with_detail(problem));
    }
    let model = parent.numbered_like(table);
    if !model.indexes().any(|it| it.oid == oid && can_serve_as(cx, (&model, it), (table, index))) {
        return Err(error!(INVALID_OBJECT_DEFINITION, "{message}")
            .with_detail("The index definitions do not match."));
    }
    change_index(cx, index.oid, |index| index.inherits = Some(oid)).await?;

    // An index is valid once every partition has a valid part of it, which may complete the next one up.
    let mut next = Some(oid);
    while let Some((table, index)) = next.and_then(|oid| cx.catalog.index(oid)) {
        let has_part = |partition: &Relation| {
            cx.catalog.attached_index(partition, index.oid).is_some_and(|it| it.valid)
        };
        if index.valid || !cx.catalog.partitions(table.oid).all(|it| has_part(it)) {
            break;
        }
        next = index.inherits;
        change_index(cx, index.oid, Index::mark_valid).await?;
    }
    Ok(())
}

pub(super) async fn change_index(
    cx: &mut Context,
    oid: Oid,
    change: impl FnOnce(&mut Index),
) -> Result<()> {
    let mut table = Relation::clone(required(&cx.catalog.index(oid))?.0);
    if let Some(index) = table_mut(&mut table)?.all_indexes_mut().find(|it| it.oid == oid) {
        change(index);
    }
    cx.save(table).await
}
