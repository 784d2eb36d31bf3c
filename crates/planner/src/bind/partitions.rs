//! Binding partition keys, and compiling the rules for writes through a partitioned table.

use std::sync::Arc;

use ledgerline_catalog::{ColumnId, ColumnMap, Oid, PartitionMap, Relation, RowSecurity};
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Comparison, Result, Type};

use super::stored_sql::bind_partition_key;
use crate::expr::{ColId, Expr, Kind, lower_over_table};
use crate::partitions::{Level, Member, Partitions};
use crate::write_rules::{Moves, PARTITION_CHECK, Routes, Target};
use crate::{Command, PlanEnv, RuleUse, role_for_rules};

/// Makes the expression for the oid of the partition that takes a key.
fn partition_for(map: &Arc<PartitionMap>, key: Vec<Expr>) -> Expr {
    Expr::new(Kind::Partition(map.clone()), key, Type::Oid)
}

fn is_oid(value: Expr, oid: Oid) -> Expr {
    Expr::test(Kind::Compare(Comparison::Eq), vec![value, Expr::constant(oid, Type::Oid)])
}

/// Binds the condition that a row belongs in `table`, if that is a partition. It is never null.
pub fn bind_partition_check(env: PlanEnv<'_>, table: &Relation) -> Result<Option<Expr>> {
    let (mut terms, mut partition) = (Vec::new(), table);
    while let Some(parent) = env.catalog.parent_of(partition) {
        let key = bind_partition_key(env, parent, table)?;
        terms.push(is_oid(partition_for(&env.catalog.partition_map(parent)?, key), partition.oid));
        partition = parent;
    }
    Ok(Expr::all_of(terms))
}

impl Partitions {
    /// Returns `None` unless the table is partitioned.
    pub(super) fn bind(env: PlanEnv<'_>, table: &Arc<Relation>) -> Result<Option<Arc<Partitions>>> {
        if !table.is_partitioned() {
            return Ok(None);
        }
        let mut all = Partitions { levels: Vec::new(), leaves: Vec::new(), columns: Vec::new() };
        all.add(env, table, table)?;
        all.columns.sort_unstable();
        all.columns.dedup();
        Ok(Some(Arc::new(all)))
    }

    fn add(&mut self, env: PlanEnv<'_>, root: &Relation, table: &Arc<Relation>) -> Result<Member> {
        if !table.is_partitioned() {
            self.leaves.push(table.clone());
            return Ok(Member::Leaf(self.leaves.len() - 1));
        }
        let bound_key = bind_partition_key(env, table, root)?;
        for part in &bound_key {
            self.columns.extend(part.columns().iter().map(|id| id.0));
        }
        let key = bound_key.iter().map(|part| lower_over_table(env, part)).collect();
        let (at, map) = (self.levels.len(), env.catalog.partition_map(table)?);
        let relation = table.clone();
        self.levels.push(Level { relation, bound_key, key, map: map.clone(), members: Vec::new() });
        for partition in map.oids.iter().filter_map(|&oid| env.catalog.relation(oid)) {
            let member = with_stack(|| self.add(env, root, partition))?;
            self.levels[at].members.push(member);
        }
        Ok(Member::Level(at))
    }

    /// Returns a level's key over one mention of the table, whose columns have these ids.
    pub(crate) fn key_over(&self, level: usize, ids: &[ColId]) -> Vec<Expr> {
        let renumbered = self.levels[level].bound_key.iter().map(|part| {
            let Ok(part) = part.rewrite::<std::convert::Infallible>(&mut |node| {
                Ok(node.as_column().map(|id| node.stored_in(ids[id.0])))
            });
            part
        });
        renumbered.collect()
    }

    /// Makes the expression for `tableoid`. Every row lies where its key says, so the key tells.
    pub(super) fn table_oid(&self, level: usize, ids: &[ColId]) -> Expr {
        let Level { map, members, .. } = &self.levels[level];
        let own = partition_for(map, self.key_over(level, ids));
        let mut arms = Vec::new();
        for (member, &oid) in members.iter().zip(&map.oids) {
            if let Member::Level(inner) = *member {
                arms.extend([is_oid(own.clone(), oid), self.table_oid(inner, ids)]);
            }
        }
        if arms.is_empty() {
            return own;
        }
        arms.push(own);
        Expr::new(Kind::Case, arms, Type::Oid)
    }
}

impl Target {
    /// Does what [`Target::compile`] does and, for a partitioned table, compiles its leaves' rules.
    pub fn with_partitions(
        env: PlanEnv<'_>,
        relation: &Arc<Relation>,
        event: Command,
        assigned: &[ColumnId],
    ) -> Result<Target> {
        let mut root = Target::compile(env, relation, event, assigned)?;
        let Some(partitions) = Partitions::bind(env, relation)? else { return Ok(root) };
        // The leaves have copies of all its other rules for rows.
        root.checks.retain(|(name, _)| name == PARTITION_CHECK);
        let assigns_key =
            !root.checks.is_empty() || assigned.iter().any(|id| partitions.columns.contains(id));

        let (mut leaves, mut arrivals) = (Vec::new(), None);
        for (position, leaf) in partitions.leaves.iter().enumerate() {
            let compile = |event| with_stack(|| leaf_target(env, relation, leaf, event, assigned));
            let mut target = Target { leaf: Some(position), ..compile(event)? };
            if event == Command::Update && (assigns_key || !target.before_row.is_empty()) {
                let arrivals = match &mut arrivals {
                    Some(compiled) => compiled,
                    none => none.insert(Arc::new(Target::with_partitions(
                        env,
                        relation,
                        Command::Insert,
                        &[],
                    )?)),
                };
                let mut departure = compile(Command::Delete)?;
                root.children.extend_from_slice(&departure.children);
                let followers =
                    departure.children.extract_if(.., |key| key.parent != leaf.oid).collect();
                let before_row = std::mem::take(&mut target.before_row);
                let arrivals = arrivals.clone();
                target.moves = Some(Box::new(Moves { before_row, departure, followers, arrivals }));
            }
            root.parents.extend_from_slice(&target.parents);
            root.children.extend_from_slice(&target.children);
            leaves.push(target);
        }

        // If no row could be written, the statement fails as on a plain table, even if it finds none.
        if let Some(refusal) = leaves.first().and_then(|leaf| leaf.refusal.as_ref())
            && leaves.iter().all(|leaf| leaf.refusal.is_some())
        {
            return Err(refusal.clone());
        }
        root.parents.extend(arrivals.iter().flat_map(|it| &it.parents).cloned());
        root.parents.sort_by_key(|key| key.parent);
        root.parents.dedup_by_key(|key| key.parent);
        root.children.sort_by_key(|key| key.oid);
        root.children.dedup_by_key(|key| key.oid);
        root.routes = Some(Box::new(Routes { partitions, leaves }));
        Ok(root)
    }
}

/// Compiles a leaf's rules as for a write that names it, and then points them at the row of `root`. So
/// a rule means the same, and sees a whole row of the same shape, through whichever table it is reached.
fn leaf_target(
    env: PlanEnv<'_>,
    root: &Relation,
    leaf: &Arc<Relation>,
    event: Command,
    assigned: &[ColumnId],
) -> Result<Target> {
    let mut assigned = assigned.to_vec();
    ColumnMap::new(root, leaf).apply(&mut assigned);
    let mut target = Target::for_rows(env, leaf, event, &assigned)?;
    // A row that was routed here belongs here, unless a trigger changes it afterwards.
    if event != Command::Insert || target.before_row.is_empty() {
        target.checks.retain(|(name, _)| name != PARTITION_CHECK);
    }
    let columns = ColumnMap::new(leaf, root);
    target.renumber_rules(&columns, root.columns.len());

    // The rights on the table that the statement names decide what an error may show.
    let mut renumbered =
        Relation { owner: root.owner, acl: root.acl.clone(), ..leaf.numbered_like(root) };
    renumbered.copy_column_grants(root);
    if let Some(table) = renumbered.table_mut() {
        table.row_security = RowSecurity { policies: Vec::new(), ..*root.row_security() };
    }
    let layout = target.layout.renumbered(&columns, root.columns.len());
    let acts_as = role_for_rules(env, leaf, RuleUse::KeyAction(root.owner));
    Ok(Target { relation: Arc::new(renumbered), layout, acts_as, ..target })
}

impl Target {
    /// Makes the rules read a row of `width` columns, in which the table's own lie where `columns` says.
    fn renumber_rules(&mut self, columns: &ColumnMap, width: usize) {
        let Target {
            layout,
            generated,
            not_null,
            checks,
            indexes,
            parents,
            children,
            before_row,
            after_row,
            per_statement,
            capture,
            // These name no columns, or are set afterwards.
            relation: _,
            runs_as: _,
            acts_as: _,
            event: _,
            stores_rows: _,
            policies: _,
            has_statement_triggers: _,
            moves_rows: _,
            assigns_key: _,
            lock: _,
            refusal: _,
            routes: _,
            leaf: _,
            moves: _,
        } = self;
        // A trigger's condition reads two rows, one after the other.
        let place = |at: usize| at / layout.width * width + columns.get(at % layout.width);

        for (id, value) in generated {
            *id = columns.get(*id);
            move_slots(value, &place);
        }
        columns.apply(not_null);
        for (_, condition) in checks {
            move_slots(condition, &place);
        }
        for index in indexes {
            for part in index.keys.iter_mut().map(|(key, _)| key).chain(&mut index.predicate) {
                move_slots(part, &place);
            }
        }
        for key in parents {
            columns.apply(&mut key.columns);
        }
        for key in children {
            columns.apply(&mut key.parent_columns);
        }
        for rule in before_row.iter_mut().chain(after_row) {
            let rule = Arc::get_mut(rule).expect("it has just been made");
            rule.columns = Some(columns.clone());
            if let Some(condition) = &mut rule.condition {
                move_slots(condition, &place);
            }
        }
        // Only the statement triggers of the table that is named fire.
        per_statement.clear();
        if let Some(identity) = capture.as_mut().and_then(|it| it.identity.as_mut()) {
            columns.apply(identity);
        }
    }
}

fn move_slots(expr: &mut Expr, place: &impl Fn(usize) -> usize) {
    if let Kind::Slot(at) = &mut expr.kind {
        *at = place(*at);
    }
    for arg in &mut expr.args {
        with_stack(|| move_slots(arg, place));
    }
}
