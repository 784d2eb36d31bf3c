//! `ALTER TABLE`.

use ledgerline_catalog::{Oid, Relation, RelationKind};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, SqlError, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterTableCmd, AlterTableStmt, AlterTableType, ConstrType, Constraint, DropBehavior, Node,
    PartitionCmd,
};

use super::column::NewColumns;
use super::constraint::Contents;
use super::storage_options;
use super::{column, constraint, partition, retype};
use crate::Context;
use crate::ddl::access::{plain_table_of, table_mut, table_of};
use crate::ddl::definition::stored_sql;
use crate::ddl::dependency::Item;
use crate::ddl::rights::owner;
use crate::ddl::syntax::{Name, each, refuse, required};
use crate::ddl::{drop, target, view};

pub(in crate::ddl) async fn alter(cx: &mut Context, statement: &AlterTableStmt) -> Result<()> {
    let name = Name::of(cx, required(&statement.relation)?)?;
    let found = cx.look_up(|cx| target::class(cx, name, statement.objtype()));
    let Some(item) = cx.or_skip(statement.missing_ok, found)? else { return Ok(()) };
    if let Some((kind, command)) = partition_command(statement) {
        use AlterTableType::{AtAttachPartition, AtDetachPartition};
        return match (kind, item) {
            (AtAttachPartition, Item::Relation(oid)) => {
                Box::pin(partition::attach(cx, oid, command)).await
            }
            (AtAttachPartition, Item::Index(_, oid)) if command.bound.is_none() => {
                Box::pin(partition::attach_index(cx, oid, command)).await
            }
            (AtDetachPartition, Item::Relation(oid)) => {
                Box::pin(partition::detach(cx, oid, command)).await
            }
            (_, Item::Relation(_)) => {
                bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "there is no pending concurrent detach")
            }
            _ => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", name.name),
        };
    }
    let mut commands: Vec<&AlterTableCmd> =
        each!(statement.cmds, AlterTableCmd).map(|command| &**command).collect();
    let Item::Relation(oid) = item else {
        cx.require_owner(&cx.draft(*required(&item.relation())?)?)?;
        // An index always has its table's owner, and dumps of old say so.
        let changes_owner = |c: &&AlterTableCmd| c.subtype() == AlterTableType::AtChangeOwner;
        return refuse(!commands.iter().all(changes_owner), "this form of ALTER INDEX");
    };
    // A view's options decide what may be written through it, so a change waits for its writers.
    let is_view = cx.draft(oid)?.view().is_some();
    let mode = commands.iter().map(|command| lock_mode(command)).max().filter(|_| !is_view);
    cx.claim(&cx.draft(oid)?, mode.unwrap_or(LockMode::AccessExclusive)).await?;
    cx.require_idle(&cx.draft(oid)?, "ALTER TABLE")?;
    commands.sort_by_key(|command| pass(command));
    retype::confirm_independent(cx, &cx.draft(oid)?, &commands)?;
    let before = cx.catalog.clone();
    let recurses = required(&statement.relation)?.inh;
    let (early, late) = commands.split_at(commands.partition_point(|it| pass(it) < Pass::Rules));
    let mut of_new_columns = NewColumns::default();
    for together in early.chunk_by(|a, b| [pass(a), pass(b)] == [Pass::Types; 2]) {
        Box::pin(apply_throughout(cx, oid, recurses, together, &mut of_new_columns)).await?;
    }
    if !of_new_columns.constraints.is_empty() {
        let mut table = cx.draft(oid)?;
        Box::pin(constraint::add_all(
            cx,
            &mut table,
            of_new_columns.constraints,
            Contents::Unknown,
        ))
        .await?;
        Box::pin(partition::pass_down(cx, oid)).await?;
    }
    for command in late {
        Box::pin(apply_throughout(cx, oid, recurses, &[command], &mut NewColumns::default()))
            .await?;
    }
    stored_sql::follow_changes(cx, &before).await
}

/// Returns the statement's `ATTACH PARTITION` or `DETACH PARTITION`, which is then its only command.
pub(in crate::ddl) fn partition_command(
    statement: &AlterTableStmt,
) -> Option<(AlterTableType, &PartitionCmd)> {
    let command = each!(statement.cmds, AlterTableCmd).next()?;
    let NodeEnum::PartitionCmd(partition) = command.def.as_ref()?.node.as_ref()? else {
        return None;
    };
    Some((command.subtype(), partition))
}

/// Applies commands to a table and to its partitions. Only changes of type come several at a time.
async fn apply_throughout(
    cx: &mut Context,
    oid: Oid,
    recurses: bool,
    commands: &[&AlterTableCmd],
    new_columns: &mut NewColumns,
) -> Result<()> {
    let (old, mut partitions) = (cx.draft(oid)?, Vec::new());
    for command in commands {
        partitions = partition::partitions_to_alter(cx, &old, command, recurses)?;
    }
    let tables = [partitions, vec![oid]].concat();
    if pass(commands[0]) == Pass::Types && old.table().is_some() {
        retype::set_types(cx, &tables, commands).await?;
    } else {
        for command in commands {
            for &oid in &tables {
                apply(cx, oid, command, new_columns).await?;
            }
        }
    }
    if !recurses {
        partition::settle_new_indexes(cx, &old).await?;
    }
    partition::pass_down(cx, oid).await
}

pub(in crate::ddl) fn constraint_of(command: &AlterTableCmd) -> Option<&Constraint> {
    match command.def.as_ref()?.node.as_ref()? {
        NodeEnum::Constraint(constraint) => Some(constraint),
        _ => None,
    }
}

pub(in crate::ddl) fn list_of(command: &AlterTableCmd) -> &[Node] {
    match command.def.as_ref().and_then(|def| def.node.as_ref()) {
        Some(NodeEnum::List(list)) => &list.items,
        _ => &[],
    }
}

fn lock_mode(command: &AlterTableCmd) -> LockMode {
    use AlterTableType::*;
    let adds_foreign_key =
        constraint_of(command).is_some_and(|c| c.contype() == ConstrType::ConstrForeign);
    match command.subtype() {
        AtSetStatistics | AtValidateConstraint | AtSetRelOptions | AtResetRelOptions => {
            LockMode::ShareUpdateExclusive
        }
        AtAddConstraint if adds_foreign_key => LockMode::ShareRowExclusive,
        AtEnableTrig | AtEnableTrigUser | AtEnableTrigAll | AtDisableTrig | AtDisableTrigUser => {
            LockMode::ShareRowExclusive
        }
        _ => LockMode::AccessExclusive,
    }
}

/// PostgreSQL runs one statement's commands in this order, and not as they are written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drops,
    Types,
    Columns,
    Defaults,
    NotNull,
    Keys,
    Rules,
    Others,
}

fn pass(command: &AlterTableCmd) -> Pass {
    use AlterTableType::*;
    let is_key = |it: &Constraint| {
        matches!(it.contype(), ConstrType::ConstrPrimary | ConstrType::ConstrUnique)
    };
    match command.subtype() {
        AtColumnDefault if command.def.is_none() => Pass::Drops,
        AtDropColumn | AtDropConstraint | AtDropNotNull | AtDropIdentity | AtDropExpression => {
            Pass::Drops
        }
        AtAlterColumnType => Pass::Types,
        AtAddColumn => Pass::Columns,
        AtColumnDefault => Pass::Defaults,
        AtSetNotNull => Pass::NotNull,
        AtAddConstraint if constraint_of(command).is_some_and(is_key) => Pass::Keys,
        AtAddConstraint | AtAddIdentity => Pass::Rules,
        _ => Pass::Others,
    }
}

async fn apply(
    cx: &mut Context,
    oid: Oid,
    command: &AlterTableCmd,
    new_columns: &mut NewColumns,
) -> Result<()> {
    use AlterTableType::*;
    let mut table = cx.draft(oid)?;
    let name = command.name.as_str();
    if command.subtype() == AtChangeOwner {
        let role = cx.specified_role(required(&command.newowner)?)?;
        return owner::change(cx, Item::Relation(oid), role).await;
    }
    if matches!(command.subtype(), AtSetLogged | AtSetUnLogged) {
        return super::unlogged::set(cx, table, command.subtype() == AtSetUnLogged).await;
    }
    if table.kind == RelationKind::Composite {
        return Box::pin(crate::ddl::types::composite::alter(cx, table, command)).await;
    }
    if let RelationKind::View(definition) = &mut table.kind {
        match command.subtype() {
            AtSetRelOptions => view::set_options(definition, list_of(command))?,
            AtColumnDefault => column::set_default(cx, &mut table, name, command.def.as_deref())?,
            AtResetRelOptions => view::reset_options(definition, list_of(command)),
            _ => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", table.name),
        }
        view::confirm_check_option(cx, &table)?;
        return cx.save(table).await;
    }
    if !matches!(command.subtype(), AtSetStatistics | AtSetRelOptions | AtResetRelOptions) {
        plain_table_of(&table)?;
    }
    table_of(&table)?;
    match command.subtype() {
        AtAddColumn => column::add(cx, &mut table, command, new_columns).await?,
        AtDropColumn | AtDropConstraint => {
            let found = match command.subtype() {
                AtDropColumn => target::column(&table, name),
                _ => target::constraint(&table, name),
            };
            let items: Vec<_> = cx.or_skip(command.missing_ok, found)?.into_iter().collect();
            for key in &table_of(&table)?.foreign_keys {
                if items.contains(&Item::ForeignKey(oid, key.oid)) {
                    cx.require_idle(&cx.draft(key.parent)?, "ALTER TABLE")?;
                }
            }
            return drop::items(cx, items, command.behavior() == DropBehavior::DropCascade).await;
        }
        AtColumnDefault => column::set_default(cx, &mut table, name, command.def.as_deref())?,
        AtSetNotNull => column::set_not_null(cx, &mut table, name).await?,
        AtSetStatistics => column::set_statistics(&mut table, command)?,
        AtSetOptions | AtResetOptions => column::set_options(&mut table, command)?,
        AtDropNotNull => column::drop_not_null(&mut table, name)?,
        AtAddIdentity => {
            column::add_identity(cx, &mut table, name, required(&constraint_of(command))?).await?;
        }
        AtSetIdentity => column::set_identity(cx, &mut table, name, list_of(command)).await?,
        AtDropIdentity => return column::drop_identity(cx, table, command).await,
        AtDropExpression => column::drop_expression(cx, &mut table, command)?,
        AtAddConstraint => {
            let constraint = Constraint::clone(required(&constraint_of(command))?);
            constraint::add_all(cx, &mut table, vec![constraint], Contents::Unknown).await?;
        }
        AtValidateConstraint => constraint::validate(cx, &mut table, name).await?,
        AtReplicaIdentity => {
            crate::ddl::replication::publication::set_replica_identity(cx, &mut table, command)?
        }
        AtAlterConstraint => set_timing(&mut table, command)?,
        AtEnableRule | AtDisableRule => {
            let at = super::rule::position(&table, name)?;
            table_mut(&mut table)?.rules[at].enabled = command.subtype() == AtEnableRule;
        }
        AtEnableTrig | AtDisableTrig => {
            let missing = target::no_trigger(&table, name);
            let triggers = &mut table_mut(&mut table)?.triggers;
            let trigger =
                triggers.iter_mut().find(|trigger| trigger.name == name).ok_or(missing)?;
            trigger.enabled = command.subtype() == AtEnableTrig;
        }
        kind @ (AtEnableTrigUser | AtEnableTrigAll | AtDisableTrigUser | AtDisableTrigAll) => {
            match kind {
                AtDisableTrigAll => disable_keys(cx, &mut table)?,
                AtEnableTrigAll => table_mut(&mut table)?.disabled_keys.clear(),
                _ => {}
            }
            let enabled = matches!(kind, AtEnableTrigUser | AtEnableTrigAll);
            table_mut(&mut table)?
                .triggers
                .iter_mut()
                .for_each(|trigger| trigger.enabled = enabled);
        }
        kind @ (AtSetRelOptions | AtResetRelOptions) => {
            let given = storage_options(list_of(command))?;
            if kind == AtSetRelOptions && table.is_partitioned() && !given.is_empty() {
                bail!(INVALID_PARAMETER_VALUE, "a partitioned table has no storage parameters");
            }
            let same = |a: &str, b: &str| a.split('=').next() == b.split('=').next();
            let options = &mut table_mut(&mut table)?.options;
            options.retain(|old| !given.iter().any(|new| same(old, new)));
            options.extend(given.into_iter().filter(|_| kind == AtSetRelOptions));
        }
        kind @ (AtEnableRowSecurity | AtDisableRowSecurity) => {
            table_mut(&mut table)?.row_security.enabled = kind == AtEnableRowSecurity;
        }
        kind @ (AtForceRowSecurity | AtNoForceRowSecurity) => {
            table_mut(&mut table)?.row_security.forced = kind == AtForceRowSecurity;
        }
        // Every table is so already.
        AtDropOids | AtDropCluster => {}
        other => {
            let form = crate::ddl::spell(other.as_str_name().trim_start_matches("AT_"));
            return Err(SqlError::unsupported(format_args!("ALTER TABLE … {form}")));
        }
    }
    cx.save(table).await
}

/// Runs `ALTER CONSTRAINT … DEFERRABLE`.
fn set_timing(table: &mut Relation, command: &AlterTableCmd) -> Result<()> {
    let Some(NodeEnum::AtalterConstraint(change)) = &required(&command.def)?.node else {
        return Err(error!(INTERNAL_ERROR, "ALTER CONSTRAINT without a constraint"));
    };
    refuse(change.alter_enforceability || change.alter_inheritability, "this ALTER CONSTRAINT")?;
    let name = &change.conname;
    target::constraint(table, name)?;
    let Some(key) = table_mut(table)?.foreign_keys.iter_mut().find(|key| key.name == *name) else {
        bail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a foreign key constraint");
    };
    if key.inherits.is_some() {
        bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot alter inherited constraint \"{name}\"");
    }
    key.deferrable = change.deferrable;
    key.initially_deferred = change.initdeferred;
    Ok(())
}

/// PostgreSQL enforces foreign keys with triggers, so `DISABLE TRIGGER ALL` stops those that there are now.
fn disable_keys(cx: &Context, table: &mut Relation) -> Result<()> {
    let keys = table_of(table)?.foreign_keys.iter().chain(cx.catalog.keys_into(table.oid));
    let keys: Vec<_> = keys.map(|key| key.oid).collect();
    if !keys.is_empty() && !cx.catalog.is_superuser(cx.path.role) {
        let name = &table.name;
        return Err(ledgerline_value::error!(
            INSUFFICIENT_PRIVILEGE,
            "must be superuser to disable the foreign keys of \"{name}\""
        )
        .with_hint("Use DISABLE TRIGGER USER."));
    }
    table_mut(table)?.disabled_keys = keys;
    Ok(())
}
