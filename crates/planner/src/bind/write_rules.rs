//! Compiling a table's constraints, indexes and triggers into the rules for one kind of write.

use std::sync::Arc;

use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{
    Actions, Catalog, ColumnId, ColumnMap, ForeignKey, Index, Relation, ReplicaIdentity, RowLock,
    RuleEvent, StoredSql, Trigger,
};
use ledgerline_value::{Result, Type, Volatility, error};

use super::{bind_index, bind_partition_check, bind_stored, bind_trigger_condition};
use crate::expr::{Expr, lower_over_table};
use crate::write_rules::{Capture, IndexRule, PARTITION_CHECK, Target, TriggerRule};
use crate::{Command, PlanEnv, RuleUse, role_for_rules};

impl Target {
    /// Compiles the rules that a write to a table must obey. `assigned` is what an update's `SET`
    /// names.
    pub fn compile(
        env: PlanEnv<'_>,
        relation: &Arc<Relation>,
        event: Command,
        assigned: &[ColumnId],
    ) -> Result<Target> {
        let mut target = Target::for_rows(env, relation, event, assigned)?;
        match target.refusal.take() {
            Some(refusal) if !relation.is_partitioned() => Err(refusal),
            _ => Ok(target),
        }
    }

    /// Compiles a write that stores nothing. It fires the triggers of a view, and none of a table's.
    pub(super) fn unstored(
        env: PlanEnv<'_>,
        relation: &Arc<Relation>,
        event: Command,
        assigned: &[ColumnId],
    ) -> Result<Target> {
        let triggers = relation.view().map_or(&[][..], |view| &view.triggers);
        let [before_row, after_row, per_statement] =
            trigger_rules(env, relation, triggers, event, assigned)?;
        Ok(Target {
            relation: relation.clone(),
            runs_as: relation.owner,
            acts_as: relation.owner,
            layout: Layout::unstored(relation)?,
            event,
            stores_rows: false,
            generated: Vec::new(),
            not_null: Vec::new(),
            checks: Vec::new(),
            indexes: Vec::new(),
            parents: Vec::new(),
            children: Vec::new(),
            before_row,
            after_row,
            has_statement_triggers: !per_statement.is_empty(),
            per_statement,
            moves_rows: false,
            assigns_key: false,
            lock: RowLock::NoKeyUpdate,
            capture: None,
            refusal: None,
            policies: None,
            routes: None,
            leaf: None,
            moves: None,
        })
    }

    /// Does what [`Target::compile`] does, but leaves a [`Target::refusal`] until a row is written.
    pub(super) fn for_rows(
        env: PlanEnv<'_>,
        relation: &Arc<Relation>,
        event: Command,
        assigned: &[ColumnId],
    ) -> Result<Target> {
        let layout = Layout::of(relation)?;
        let table = relation.table().expect("it has a layout");
        let lower = |stored: &StoredSql| -> Result<Expr> {
            Ok(lower_over_table(env, &bind_stored(env, relation, stored)?))
        };

        let assigned = &[assigned, &affected_generated(relation, assigned)].concat()[..];
        // Triggers come first, because a `BEFORE` trigger may change any column.
        let [before_row, after_row, per_statement] =
            trigger_rules(env, relation, &table.triggers, event, assigned)?;

        let touches = |id: ColumnId| {
            event != Command::Update || !before_row.is_empty() || assigned.contains(&id)
        };
        let touches_any = |ids: &[ColumnId]| ids.iter().any(|&id| touches(id));

        // A new or changed row must satisfy the constraints on the columns that may have changed.
        let mut generated = Vec::new();
        let mut not_null = Vec::new();
        let mut checks = Vec::new();
        let mut parents = Vec::new();
        if event != Command::Delete {
            for (id, column) in relation.live_columns() {
                if let Some(stored) =
                    column.default.as_ref().filter(|_| column.generated && touches(id))
                {
                    let value = crate::bind::bind_generated(env, relation, id, stored)?;
                    generated.push((id, lower_over_table(env, &value)));
                }
                if (column.not_null || layout.key.contains(&id)) && touches(id) {
                    not_null.push(id);
                }
            }
            for check in &table.checks {
                let condition = lower(&check.expression)?;
                let still_holds = event == Command::Update
                    && check.validated
                    && condition.volatility() == Volatility::Immutable
                    && !condition.waits
                    && condition.find(&may_have_new_fields).is_none()
                    && !touches_any(&check.expression.columns);
                if !still_holds {
                    checks.push((check.name.clone(), condition));
                }
            }
            if let Some(belongs) = bind_partition_check(env, relation)?
                && belongs.columns().iter().any(|id| touches(id.0))
            {
                // PostgreSQL tests this first for an update, and last for an insert.
                let at = if event == Command::Update { 0 } else { checks.len() };
                checks.insert(at, (PARTITION_CHECK.to_owned(), lower_over_table(env, &belongs)));
            }
            parents.extend(table.foreign_keys.iter().filter(|k| touches_any(&k.columns)).cloned());
        }

        // An old row may be the parent of other tables' rows.
        let mut children = Vec::new();
        if event != Command::Insert {
            for mut key in env.catalog.keys_into(relation.oid).into_iter().cloned() {
                if let Some(parent) =
                    table.partition_of.as_ref().and(env.catalog.relation(key.parent))
                {
                    ColumnMap::new(parent, relation).apply(&mut key.parent_columns);
                }
                children.extend(touches_any(&key.parent_columns).then_some(key));
            }
        }
        parents.retain(|key| relation.enforces(key));
        children.retain(|key| relation.enforces(key));
        // PostgreSQL takes keys in the order in which they were made.
        parents.sort_by_key(|key: &ForeignKey| key.oid);
        children.sort_by_key(|key: &ForeignKey| key.oid);

        // Every index entry holds the row's key, so a row that moves changes all of them.
        let moves_rows = touches_any(&layout.key);
        let mut indexes = Vec::new();
        for index in &table.indexes {
            let affected = (0..layout.width).any(|id| touches(id) && index.reads(id));
            if event != Command::Update || moves_rows || affected {
                indexes.push(IndexRule::compile(env, relation, index)?);
            }
        }
        let candidate_keys = table.indexes.iter().filter_map(Index::candidate_key).flatten();
        let mut key_columns = layout.key.iter().copied().chain(candidate_keys);
        let assigns_key = key_columns.any(|id| touches(id) && assigned.contains(&id));
        // Without a `BEFORE` trigger, an update takes the stronger lock once it finds that a key changes.
        let may_remove_key = event == Command::Delete || assigns_key && !before_row.is_empty();
        Ok(Target {
            relation: relation.clone(),
            runs_as: role_for_rules(env, relation, RuleUse::Subscription),
            acts_as: role_for_rules(env, relation, RuleUse::KeyAction(relation.owner)),
            layout,
            event,
            stores_rows: true,
            generated,
            not_null,
            checks,
            indexes,
            parents,
            children,
            before_row,
            after_row,
            per_statement,
            has_statement_triggers: (table.triggers.iter())
                .any(|it| !it.for_each_row && is_for(it, event)),
            moves_rows,
            assigns_key,
            lock: if may_remove_key { RowLock::Update } else { RowLock::NoKeyUpdate },
            capture: capture(env.catalog, relation),
            refusal: require_identity(env.catalog, relation, event).err(),
            policies: None,
            routes: None,
            leaf: None,
            moves: None,
        })
    }
}

/// A row gains and loses fields without any test of the checks that read it.
fn may_have_new_fields(value: &Expr) -> bool {
    value.is_whole_row() || matches!(value.ty.innermost(), Type::Composite(_))
}

/// Compiles the triggers that fire: those before each row, those after it, and those for the statement.
fn trigger_rules(
    env: PlanEnv<'_>,
    relation: &Arc<Relation>,
    triggers: &[Trigger],
    event: Command,
    assigned: &[ColumnId],
) -> Result<[Vec<Arc<TriggerRule>>; 3]> {
    let mut before_row = Vec::new();
    let mut after_row = Vec::new();
    let mut per_statement = Vec::new();
    for trigger in triggers.iter().filter(|trigger| fires(trigger, event, assigned)) {
        let condition = (trigger.when.as_ref())
            .map(|when| bind_trigger_condition(env, relation, when))
            .transpose()?;
        let list = match (trigger.for_each_row, trigger.before || trigger.instead) {
            (true, true) => &mut before_row,
            (true, false) => &mut after_row,
            (false, _) => &mut per_statement,
        };
        let condition = condition.map(|condition| lower_over_table(env, &condition));
        list.push(Arc::new(TriggerRule {
            trigger: trigger.clone(),
            relation: relation.clone(),
            row_type: relation.row_type(),
            event,
            condition,
            columns: None,
        }));
    }
    Ok([before_row, after_row, per_statement])
}

pub(super) fn has_instead_trigger(view: &Relation, event: Command) -> bool {
    view.triggers().iter().any(|it| it.instead && is_for(it, event))
}

/// Whether a rule says to do nothing instead of this kind of write.
pub(super) fn is_ruled_out(table: &Relation, event: Command) -> bool {
    table.rules().iter().any(|rule| match rule.event {
        RuleEvent::Update => rule.enabled && event == Command::Update,
        RuleEvent::Delete => rule.enabled && event == Command::Delete,
    })
}

/// Refuses a write that is published, and whose rows a subscriber could not find.
fn require_identity(catalog: &Catalog, table: &Relation, event: Command) -> Result<()> {
    let identity = table.identity_columns();
    let needs_identity = match event {
        Command::Update => Some((Actions::UPDATE, "update", "updates", "updating")),
        Command::Delete => Some((Actions::DELETE, "delete from", "deletes", "deleting from")),
        _ => None,
    };
    // A partitioned table's rows are tested in its partitions.
    let Some((action, verb, plural, doing)) = needs_identity.filter(|_| !table.is_partitioned())
    else {
        return Ok(());
    };
    for publication in
        catalog.publications_of(table).iter().filter(|it| it.actions.contains(action))
    {
        if let Some(identity) = &identity {
            let list = catalog
                .published_as(publication, table)
                .and_then(|it| publication.column_list(table, it));
            let is_full = table.replica_identity() == ReplicaIdentity::Full;
            if list.is_some_and(|list| is_full || identity.iter().any(|id| !list.contains(id))) {
                return Err(error!(
                    INVALID_COLUMN_REFERENCE,
                    "cannot {verb} table \"{}\"", table.name
                )
                .with_detail(
                    "Column list used by the publication does not cover the replica identity.",
                ));
            }
            continue;
        }
        return Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot {verb} table \"{}\" because it does not have a replica identity and publishes {plural}",
            table.name
        )
        .with_hint(format!("To enable {doing} the table, set REPLICA IDENTITY using ALTER TABLE.")));
    }
    Ok(())
}

fn capture(catalog: &Catalog, table: &Relation) -> Option<Capture> {
    Some(Capture {
        description: catalog.describe_if_captured(table)?,
        identity: table.identity_columns(),
        is_full: table.replica_identity() == ReplicaIdentity::Full,
    })
}

/// The generated columns that an update must compute: those that read an `assigned` one, or all if the
/// table has a trigger that could change any.
pub fn affected_generated(relation: &Relation, assigned: &[ColumnId]) -> Vec<ColumnId> {
    let mut triggers = relation.table().into_iter().flat_map(|table| &table.triggers);
    let may_change_any = triggers.any(|it| it.on_update && it.before && it.for_each_row);
    let generated = relation.live_columns().filter(|(_, column)| {
        let mut inputs = column.default.iter().flat_map(|expression| &expression.columns);
        column.generated && (may_change_any || inputs.any(|id| assigned.contains(id)))
    });
    generated.map(|(id, _)| id).collect()
}

fn is_for(trigger: &Trigger, event: Command) -> bool {
    match event {
        Command::Insert => trigger.on_insert,
        Command::Delete => trigger.on_delete,
        // Its clauses have targets of their own.
        Command::Merge => false,
        _ => trigger.on_update,
    }
}

fn fires(trigger: &Trigger, event: Command, assigned: &[ColumnId]) -> bool {
    let columns = &trigger.update_columns;
    let any_columns = columns.is_empty() || matches!(event, Command::Insert | Command::Delete);
    trigger.enabled
        && is_for(trigger, event)
        && (any_columns || columns.iter().any(|id| assigned.contains(id)))
}

/// Whether an index's expression calls a user's function or casts to a domain.
pub(super) fn may_drift(catalog: &Catalog, stored: &StoredSql) -> bool {
    stored.uses.iter().any(|&oid| catalog.function(oid).is_some() || catalog.domain(oid).is_some())
}

impl IndexRule {
    pub fn compile(env: PlanEnv<'_>, relation: &Relation, index: &Index) -> Result<IndexRule> {
        let bound = bind_index(env, relation, index)?;
        let keys = bound.keys.iter().map(|(key, order)| (lower_over_table(env, key), *order));
        let primary_key = relation.table().and_then(|table| table.primary_key.as_ref());
        let may_drift = |stored| may_drift(env.catalog, stored);
        Ok(IndexRule {
            name: bound.name,
            tree: bound.tree,
            unique: bound.unique,
            nulls_not_distinct: bound.nulls_not_distinct,
            is_candidate_key: index.candidate_key().is_some(),
            follows_primary_key: primary_key.is_some_and(|key| key.oid < index.oid),
            complete: index.valid,
            takes_entries: index.state().takes_entries(),
            may_drift: index.expressions().any(may_drift),
            predicate_may_drift: index.predicate.iter().any(may_drift),
            may_have_leftovers: bound.may_have_leftovers,
            keys: keys.collect(),
            gin_keys: bound.gin_keys,
            predicate: Expr::all_of(bound.predicate).map(|all| lower_over_table(env, &all)),
        })
    }
}
