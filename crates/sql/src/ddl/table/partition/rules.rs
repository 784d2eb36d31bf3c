//! Which changes reach a table's partitions, and which are refused because they would not.

use ledgerline_catalog::{Index, IndexState, Object, Oid, Relation, StoredSql};
use ledgerline_value::{Result, bail, error};
use pg_query::protobuf::{AlterTableCmd, AlterTableType, ConstrType};

use super::attach::change_index;
use super::inherit::is_same_index;
use crate::Context;
use crate::ddl::dependency::{Item, original_of};
use crate::ddl::syntax::{refuse, required};
use crate::ddl::table::alter::constraint_of;
use crate::ddl::target;

/// Checks one command of `ALTER TABLE`, and returns the partitions on which it must be run too, each
/// before its parent. What a command adds or drops reaches them in other ways. `recurses` is false
/// after `ONLY`.
pub(in crate::ddl) fn partitions_to_alter(
    cx: &Context,
    table: &Relation,
    command: &AlterTableCmd,
    recurses: bool,
) -> Result<Vec<Oid>> {
    use AlterTableType::*;
    if let Some(parent) = cx.catalog.parent_of(table) {
        check_on_partition(cx, table, parent, command)?;
    }
    if !table.is_partitioned() {
        return Ok(Vec::new());
    }
    let (kind, name) = (command.subtype(), &command.name);
    let tree = cx.catalog.partition_tree(table.oid);
    for table in &tree {
        cx.require_idle(table, "ALTER TABLE")?;
        let mut in_key = table.partition_key().into_iter().flat_map(|key| key.columns());
        if matches!(kind, AtDropColumn | AtAlterColumnType)
            && in_key.any(|id| table.columns[id].name == *name)
        {
            let verb = if kind == AtDropColumn { "drop" } else { "alter" };
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot {verb} column \"{name}\" because it is part of the partition key of relation \"{}\"",
                table.name
            );
        }
    }
    let added = constraint_of(command).filter(|_| kind == AtAddConstraint);
    if let Some(added) = added {
        refuse(!added.indexname.is_empty(), "USING INDEX on a partitioned table")?;
        if added.contype() == ConstrType::ConstrForeign && (added.skip_validation || !recurses) {
            let what = if recurses { "add NOT VALID" } else { "use ONLY for" };
            bail!(
                WRONG_OBJECT_TYPE,
                "cannot {what} foreign key on partitioned table \"{}\"",
                table.name
            );
        }
    }

    let partitions = &tree[1..];
    let is_check = matches!(target::constraint(table, name), Ok(Item::Check(..)));
    let is_nullable = |it: &Relation| it.column_id(name).is_some_and(|id| !it.columns[id].not_null);
    let must_recurse = match kind {
        AtAddColumn | AtDropColumn | AtAlterColumnType | AtDropNotNull | AtDropExpression => true,
        AtDropConstraint | AtValidateConstraint => is_check,
        AtSetNotNull => partitions.iter().any(|it| is_nullable(it)),
        _ => added.is_some_and(|it| it.contype() == ConstrType::ConstrCheck),
    };
    if must_recurse && !recurses && !partitions.is_empty() {
        let error =
            error!(INVALID_TABLE_DEFINITION, "this change must be made to the partitions too");
        return Err(error.with_hint("Do not specify the ONLY keyword."));
    }
    if kind == AtColumnDefault && !recurses {
        // The partitions' copies of the old default become their own.
        let old = table.column_id(name).and_then(|id| table.columns[id].default.as_ref());
        partitions.iter().try_for_each(|it| check_code_for(cx, it, old.into_iter()))?;
    }
    let is_repeated = match kind {
        AtValidateConstraint => is_check,
        AtColumnDefault | AtDropNotNull | AtSetStatistics | AtSetOptions | AtResetOptions => true,
        AtAlterColumnType | AtDropExpression => true,
        AtEnableTrigUser | AtEnableTrigAll | AtDisableTrigUser | AtDisableTrigAll => true,
        AtEnableTrig | AtDisableTrig => {
            let mut triggers = table.table().into_iter().flat_map(|it| &it.triggers);
            triggers.any(|it| it.name == *name && it.for_each_row)
        }
        _ => false,
    };
    let switches_triggers = matches!(
        kind,
        AtEnableTrig
            | AtEnableTrigUser
            | AtEnableTrigAll
            | AtDisableTrig
            | AtDisableTrigUser
            | AtDisableTrigAll
    );
    if recurses && (must_recurse || is_repeated) && !switches_triggers {
        partitions.iter().try_for_each(|partition| cx.require_owner(&***partition))?;
    }
    Ok(partitions.iter().rev().filter(|_| is_repeated && recurses).map(|it| it.oid).collect())
}

fn check_on_partition(
    cx: &Context,
    table: &Relation,
    parent: &Relation,
    command: &AlterTableCmd,
) -> Result<()> {
    use AlterTableType::*;
    let name = &command.name;
    let column = parent.column_id(name).map(|id| &parent.columns[id]);
    let is_copy =
        target::constraint(table, name).is_ok_and(|it| original_of(&cx.catalog, it).is_some());
    let problem = match (command.subtype(), column) {
        (AtAddColumn, _) => bail!(WRONG_OBJECT_TYPE, "cannot add column to a partition"),
        (AtDropColumn, Some(_)) => format!("cannot drop inherited column \"{name}\""),
        (AtAlterColumnType, Some(_)) => format!("cannot alter inherited column \"{name}\""),
        (AtDropExpression, Some(_)) => {
            "cannot drop generation expression from inherited column".into()
        }
        (AtDropNotNull, Some(column)) if column.not_null => {
            format!("column \"{name}\" is marked NOT NULL in parent table")
        }
        (AtDropConstraint, _) if is_copy => {
            format!("cannot drop inherited constraint \"{name}\" of relation \"{}\"", table.name)
        }
        _ => return Ok(()),
    };
    bail!(INVALID_TABLE_DEFINITION, "{problem}")
}

/// Fails if a statement names a partition's copy of an index or a trigger, to drop it.
pub(in crate::ddl) fn check_own(cx: &Context, item: Item) -> Result<()> {
    let Some(original) = original_of(&cx.catalog, item) else { return Ok(()) };
    let [copy, original] = [item, original].map(|it| it.describe(&cx.namer()));
    let error =
        error!(DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop {copy} because {original} requires it");
    Err(error.with_hint(format!("You can drop {original} instead.")))
}

/// Checks the renaming of a part of a table, and returns the partitions' copies that share its name.
pub(in crate::ddl) fn check_rename(
    cx: &Context,
    part: Item,
    name: &str,
    recurses: bool,
) -> Result<Vec<Item>> {
    let (noun, find): (_, fn(&Relation, &str) -> Result<Item>) = match part {
        Item::Column(..) => ("column", target::column),
        Item::Check(..) => ("constraint", target::constraint),
        Item::Trigger(..) if original_of(&cx.catalog, part).is_some() => {
            bail!(FEATURE_NOT_SUPPORTED, "cannot rename {}", part.describe(&cx.namer()))
        }
        _ => return Ok(Vec::new()),
    };
    let tree = cx.catalog.partition_tree(*required(&part.relation())?);
    if original_of(&cx.catalog, part).is_some() {
        bail!(INVALID_TABLE_DEFINITION, "cannot rename inherited {noun} \"{name}\"");
    } else if !recurses && tree.len() > 1 {
        bail!(
            INVALID_TABLE_DEFINITION,
            "inherited {noun} \"{name}\" must be renamed in child tables too"
        );
    }
    tree[1..].iter().try_for_each(|partition| cx.require_owner(&***partition))?;
    tree[1..].iter().map(|partition| find(partition, name)).collect()
}

/// Fails if the current role would leave users' code in the rules of a partition that it does not own.
/// That code would then run for the partition's owner, who never chose it.
pub(super) fn check_code_for<'a>(
    cx: &Context,
    partition: &Relation,
    rules: impl Iterator<Item = &'a StoredSql>,
) -> Result<()> {
    let is_code = |&oid: &Oid| match cx.catalog.object(oid).or(cx.catalog.type_definition(oid)) {
        Some(Object::Function(_) | Object::Domain(_)) => true,
        Some(other) => other.types().iter().any(|ty| ty.holds_domain()),
        None => false,
    };
    if rules.flat_map(|it| &it.uses).any(is_code) { cx.require_owner(partition) } else { Ok(()) }
}

/// Call before a partitioned table's index is dropped. The twin that `REINDEX CONCURRENTLY` has made of
/// a partition's copy would stay, with the same code.
pub(in crate::ddl) fn check_twins(cx: &Context, item: Item) -> Result<()> {
    let Item::Index(table, index) = item else { return Ok(()) };
    let Some((model, dropped)) = cx.catalog.index(index) else { return Ok(()) };
    for partition in cx.catalog.partition_tree(table).into_iter().skip(1) {
        let twins = partition.indexes().filter(|it| {
            it.inherits.is_none() && is_same_index(cx, (model, dropped), (partition, it))
        });
        check_code_for(cx, partition, twins.flat_map(|it| it.expressions()))?;
    }
    Ok(())
}

/// Each partition keeps a key unique by itself, so equal keys must lie in the same one.
pub(in crate::ddl) fn check_index(table: &Relation, index: &Index) -> Result<()> {
    let parts = table.partition_key().filter(|_| index.unique).into_iter().flat_map(|it| &it.parts);
    for part in parts {
        if part.column().is_none() || index.keys.iter().all(|key| key.column() != part.column()) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "unique constraint on partitioned table must include all partitioning columns"
            );
        }
    }
    Ok(())
}

/// Follows a statement that says `ONLY`. The indexes that it has added to `old` are not valid until
/// one is attached for each partition.
pub(in crate::ddl) async fn settle_new_indexes(cx: &mut Context, old: &Relation) -> Result<()> {
    if cx.catalog.partitions(old.oid).next().is_none() {
        return Ok(());
    }
    let mut added: Vec<_> = cx.draft(old.oid)?.indexes().map(|it| it.oid).collect();
    added.retain(|&oid| old.indexes().all(|it| it.oid != oid));
    for oid in added {
        change_index(cx, oid, |index| index.set_state(IndexState::Enforced)).await?;
    }
    Ok(())
}
