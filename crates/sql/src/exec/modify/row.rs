//! Writing one row: its triggers, constraints, indexes and foreign keys, in PostgreSQL's order.

use std::borrow::Cow;
use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::row_format::long_key::{
    encode_key_part, refuse_if_compressible, refuse_if_only_row_key_overflows,
};
use ledgerline_catalog::{Catalog, EngineResult, ForeignKey};
use ledgerline_engine::{Blob, Columns, MAX_KEY_BYTES, RowLock, Transaction, TreeId, Wait};
use ledgerline_planner::WriteEffects;
use ledgerline_planner::expr::{Expr, identical};
use ledgerline_planner::logical::Assignments;
use ledgerline_planner::write_rules::{IndexRule, Target, TriggerRule};
use ledgerline_value::key::{self, Order};
use ledgerline_value::{Result, SqlError, Value};

use super::arbiters::Upsert;
use super::capture::record_row;
use super::foreign_key::{self, Obligation};
use super::index::gin;
use super::index::old_entry::{possible_entry, remove_leftover, stored_entry};
use super::{AfterQueue, Checked, check_policies, violation};
use crate::exec::Run;
use crate::exec::scan::foresight::foresee_dependents;
use crate::exec::write::authorship::Author;
use crate::routine;
use crate::session::TreeEvent;

/// The engine's counter from which all tables without a primary key draw their rows' keys. It is
/// beyond the OIDs, which name the counters of sequences.
pub const ROW_IDS: u64 = 1 << 32;

/// What one statement's writes to one table carry from row to row. These are pooled, so that the
/// buffers are allocated once.
#[derive(Default)]
pub struct Writing {
    /// The key of the row to update or delete, and after an insert, that of the new row.
    pub key: Vec<u8>,
    /// The row's new key if the last update changed its primary key, and otherwise empty.
    moved_key: Vec<u8>,
    pub(super) value: Vec<u8>,
    old_entry: Vec<u8>,
    pub(super) new_entry: Vec<u8>,
    pub after: AfterQueue,
}

/// The row that stood in the way of an insert.
pub struct Conflict {
    pub row_key: Vec<u8>,
    /// The unique index, its key, and the value that it held.
    pub tree: TreeId,
    pub key: Vec<u8>,
    pub value: Blob,
}

impl Conflict {
    pub(super) fn by_primary_key(tree: TreeId, key: &[u8], value: Blob) -> Box<Conflict> {
        Box::new(Conflict { row_key: key.to_vec(), tree, key: key.to_vec(), value })
    }

    /// Whether the index still has that entry, after a wait.
    pub async fn still_holds(&self, txn: &mut Transaction) -> Result<bool> {
        let latest = txn.latest().sql()?;
        Ok(txn.get(&latest, self.tree, &self.key).await.sql()?.as_ref() == Some(&self.value))
    }
}

/// How a row appears in one index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Entry {
    Absent,
    /// The value is the row's key. The entry's own lock is what keeps it unique.
    Unique,
    /// The row's key ends the entry's, so the row's lock guards it.
    Plain,
    /// The row has a plain entry for each of some terms. A list of those stands in place of a key.
    Terms,
}

impl Entry {
    /// Returns the key and the value of each of the row's entries, in order. `encoded` is what
    /// [`index_entry`] left.
    #[inline]
    pub fn stored<'a>(
        self,
        encoded: &'a [u8],
        row_key: &'a [u8],
    ) -> impl Iterator<Item = (Cow<'a, [u8]>, &'a [u8])> + Send {
        let (only, terms) = match self {
            Entry::Absent => (None, &[][..]),
            Entry::Unique => (Some((encoded.into(), row_key)), &[][..]),
            Entry::Plain => (Some((encoded.into(), &[][..])), &[][..]),
            Entry::Terms => (None, encoded),
        };
        let mut terms = gin::terms(terms);
        let of_terms = move || Some(([terms.next()?, row_key].concat().into(), &[][..]));
        only.into_iter().chain(std::iter::from_fn(of_terms))
    }
}

impl Writing {
    /// Encodes the row's stored value into a reused buffer, and gives it.
    #[inline]
    pub fn encode(&mut self, layout: &Layout, row: &[Value]) -> Result<&[u8]> {
        layout.encode_value(row, &mut self.value)?;
        Ok(&self.value)
    }

    pub fn buffer_bytes(&self) -> usize {
        self.value.capacity() + self.after.buffer_bytes()
    }
}

/// Returns the rules by which a new row is stored: those of its leaf, if the table is partitioned.
#[inline]
pub fn route<'t>(target: &'t Target, run: &Run<'_>, row: &[Value]) -> Result<&'t Target> {
    let Some(routes) = &target.routes else { return Ok(target) };
    let scope = run.scope(row);
    for (name, condition) in &target.checks {
        if !condition.holds(&scope)? {
            return Err(violation::check(run.cx, &target.relation, name, row));
        }
    }
    match routes.partitions.route(&scope)? {
        Ok(leaf) => Ok(&routes.leaves[leaf]),
        Err(level) => Err(violation::no_partition(run.cx, &level.relation, &level.key_of(&scope)?)),
    }
}

/// Runs `BEFORE` triggers, computes generated columns and checks constraints. Returns false if a
/// trigger skipped the row.
pub async fn prepare_row(
    target: &Target,
    run: &mut Run<'_>,
    old: Option<&[Value]>,
    new: &mut [Value],
) -> Result<bool> {
    if !target.before_row.is_empty()
        && !Box::pin(fire_before_row(target, &target.before_row, run, old, Some(&mut *new))).await?
    {
        return Ok(false);
    }
    for (id, value) in &target.generated {
        new[*id] = run.eval(value, new).await?;
    }
    if target.policies.is_some() {
        Box::pin(check_policies(target, run, Checked::New, new)).await?;
    }
    if let Some(&id) = target.not_null.iter().find(|&&id| new[id].is_null()) {
        return Err(violation::not_null(run.cx, &target.relation, id, new));
    }
    for (name, condition) in &target.checks {
        if matches!(eval!(run, condition, new)?, Value::Bool(false)) {
            return Err(violation::check(run.cx, &target.relation, name, new));
        }
    }
    Ok(true)
}

/// [`prepare_row`], where there is no `BEFORE` trigger or policy, and no expression waits.
#[inline]
pub fn prepare_row_at_once(target: &Target, run: &Run<'_>, new: &mut [Value]) -> Result<()> {
    for (id, value) in &target.generated {
        new[*id] = value.eval(&run.scope(new))?;
    }
    if let Some(&id) = target.not_null.iter().find(|&&id| new[id].is_null()) {
        return Err(violation::not_null(run.cx, &target.relation, id, new));
    }
    for (name, condition) in &target.checks {
        if condition.truth(&run.scope(new))? == Some(false) {
            return Err(violation::check(run.cx, &target.relation, name, new));
        }
    }
    Ok(())
}

/// Stores a prepared row, with its index entries. The `arbiters` are the unique indexes that `ON
/// CONFLICT` names: if one already has the row's key, nothing is stored, and the conflict is
/// returned. `skips` says that the caller will leave that row alone.
pub async fn insert_row(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    row: &[Value],
    arbiters: &[TreeId],
    skips: bool,
) -> Result<Option<Box<Conflict>>> {
    run.cx.txn.check_room().sql()?;
    let tree = target.layout.tree;
    target.layout.encode_value(row, &mut writing.value)?;
    // A table without a primary key gets a hidden one from a counter.
    if target.layout.key.is_empty() {
        draw_hidden_key(run.cx, &mut writing.key).await?;
    } else {
        encode_new_key(target, row, &mut writing.key)?;
    }

    let conflict = match arbiters.iter().any(|arbiter| *arbiter != tree) {
        true => Box::pin(Upsert { target, row, arbiters, skips }.claim_keys(run, writing)).await?,
        false => {
            let first = run.cx.txn.next_stamp();
            let found = run.cx.txn.insert(tree, &writing.key, &writing.value).await.sql()?;
            run.note_own_writes(first);
            found.map(|value| Conflict::by_primary_key(tree, &writing.key, value))
        }
    };
    if let Some(conflict) = conflict {
        if !arbiters.contains(&conflict.tree) {
            return Err(violation::duplicate_row(run.cx, &target.relation, row));
        }
        return Ok(Some(conflict));
    }
    run.cx.session.count(tree, TreeEvent::Insert, 1);
    if target.has_dependents() {
        Box::pin(propagate(target, run, writing, None, Some(row), arbiters)).await?;
    }
    Ok(None)
}

#[inline]
pub(super) async fn draw_hidden_key(cx: &mut crate::Context, out: &mut Vec<u8>) -> Result<()> {
    let id = cx.txn.next_counter(ROW_IDS, next_row_id).await.sql()?;
    encode_hidden_key(id.into(), out);
    Ok(())
}

#[inline]
pub fn next_row_id(position: Option<ledgerline_engine::Counter>) -> Option<i64> {
    Some(position.map_or(1, |position| position.last + 1))
}

#[inline]
pub fn encode_hidden_key(id: Value, out: &mut Vec<u8>) {
    out.clear();
    key::encode(out, &id, Order::ASC);
}

/// The columns to which an update may give new values.
#[inline]
pub fn computed_columns(target: &Target, assignments: &Assignments) -> Columns {
    let assigned = assignments.iter().chain(&target.generated).map(|(id, _)| *id);
    if target.before_row.is_empty() { target.layout.columns(assigned) } else { Columns::ALL }
}

/// Whether a write changes any of these columns, as an insert and a delete always do.
#[inline]
pub fn columns_differ(columns: &[usize], old: Option<&[Value]>, new: Option<&[Value]>) -> bool {
    match (old, new) {
        (Some(old), Some(new)) => columns.iter().any(|&id| !identical(&old[id], &new[id])),
        _ => true,
    }
}

/// Whether rows can go through [`prepare_row_at_once`] and [`insert_row_at_once`].
pub fn can_insert_at_once(target: &Target, effects: WriteEffects) -> bool {
    !effects.waits && !target.layout.key.is_empty() && target.writes_one_tree()
}

/// Does what [`insert_row`] does for the next row of a load, without waiting. Returns false if it
/// cannot, and `insert_row` must be used after all.
#[inline]
pub fn insert_row_at_once(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    row: &[Value],
) -> Result<bool> {
    run.cx.txn.check_room().sql()?;
    target.layout.encode_value(row, &mut writing.value)?;
    encode_new_key(target, row, &mut writing.key)?;
    let first = run.cx.txn.next_stamp();
    let tree = target.layout.tree;
    let is_stored = run.cx.txn.insert_next_row(tree, &writing.key, &writing.value).sql()?;
    run.note_own_writes(first);
    run.cx.session.count(tree, TreeEvent::Insert, is_stored.into());
    Ok(is_stored)
}

/// Gives the key under which a new or moved row is to be stored.
#[inline]
pub(super) fn encode_new_key(target: &Target, row: &[Value], out: &mut Vec<u8>) -> Result<()> {
    target.layout.encode_key(row, out);
    refuse_if_compressible(out)
}

/// Replaces the locked row at `writing.key` with a prepared one, which outside `computed` is a copy.
pub async fn update_row(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    old: &[Value],
    new: &[Value],
    computed: Columns,
) -> Result<()> {
    run.cx.txn.check_room().sql()?;
    let tree = target.layout.tree;
    let first = run.cx.txn.next_stamp();
    target.layout.encode_value(new, &mut writing.value)?;
    writing.moved_key.clear();
    if target.moves_rows && target.layout.key.iter().any(|&id| old[id] != new[id]) {
        encode_new_key(target, new, &mut writing.moved_key)?;
        Box::pin(move_row(target, run, writing, new)).await?;
    } else {
        run.cx.txn.update(tree, &writing.key, &writing.value, computed).await.sql()?;
    }
    run.note_own_writes(first);
    run.cx.session.count(tree, TreeEvent::Update, 1);
    if target.has_dependents() || run.cx.catalog.is_changed() {
        Box::pin(propagate(target, run, writing, Some(old), Some(new), &[])).await?;
    }
    Ok(())
}

async fn move_row(
    target: &Target,
    run: &mut Run<'_>,
    writing: &Writing,
    new: &[Value],
) -> Result<()> {
    let txn = &mut run.cx.txn;
    let tree = target.layout.tree;
    match txn.move_row(tree, &writing.key, &writing.moved_key, &writing.value).await.sql()? {
        Some(_) => Err(violation::duplicate_row(run.cx, &target.relation, new)),
        None => Ok(()),
    }
}

/// Deletes the locked row at `writing.key`. False if a trigger skipped it.
pub async fn delete_row(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    old: &[Value],
) -> Result<bool> {
    if !target.before_row.is_empty() {
        if !Box::pin(fire_before_row(target, &target.before_row, run, Some(old), None)).await? {
            return Ok(false);
        }
        if !may_change(target, run, &writing.key)? {
            return Ok(false);
        }
    }
    let first = run.cx.txn.next_stamp();
    run.cx.txn.delete(target.layout.tree, &writing.key).await.sql()?;
    run.cx.session.count(target.layout.tree, TreeEvent::Delete, 1);
    run.note_own_writes(first);
    if target.has_dependents() || run.cx.catalog.is_changed() {
        Box::pin(propagate(target, run, writing, Some(old), None, &[])).await?;
    }
    Ok(true)
}

/// Does what [`delete_row`] does, for a row that goes on in another partition.
pub async fn move_row_out(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    old: &[Value],
) -> Result<bool> {
    if !fire_before_row(target, &target.before_row, run, Some(old), None).await?
        || !may_change(target, run, &writing.key)?
    {
        return Ok(false);
    }
    let first = run.cx.txn.next_stamp();
    run.cx.txn.move_row_out(target.layout.tree, &writing.key).await.sql()?;
    run.cx.session.count(target.layout.tree, TreeEvent::Delete, 1);
    run.note_own_writes(first);
    propagate(target, run, writing, Some(old), None, &[]).await.map(|()| true)
}

/// False if the statement has already changed this row of its snapshot. Fails if a function or
/// a trigger has: going on would lose that write, and leave the indexes with entries for it.
#[inline]
pub fn may_change(target: &Target, run: &Run<'_>, key: &[u8]) -> Result<bool> {
    match run.first_author(target.layout.tree, key)? {
        None => Ok(true),
        Some(Author::Statement) => Ok(false),
        Some(Author::Nested) => Err(violation::changed_by_trigger(target.event)),
    }
}

/// Follows up a row's insert, update or delete. It records the change for replication slots, updates
/// the indexes other than those in `done`, and queues the foreign keys' checks and the `AFTER`
/// triggers for the statement's end.
async fn propagate(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    old: Option<&[Value]>,
    new: Option<&[Value]>,
    done: &[TreeId],
) -> Result<()> {
    if let Some(refusal) = &target.refusal {
        return Err(refusal.clone());
    }
    let Writing { key: old_key, moved_key, value, old_entry, new_entry, after } = writing;
    let moved = old.is_some() && new.is_some() && !moved_key.is_empty();
    let new_key = if moved { &*moved_key } else { &*old_key };
    if let Some(capture) = &target.capture {
        let old = old.map(|old| (old, &old_key[..]));
        let new = new.map(|new| (new, (&new_key[..], &value[..])));
        record_row(&mut run.cx.txn, (target, capture), old, new).await?;
    }
    // An insert has foreseen these together with its own key.
    if old.is_some()
        && target.indexes.len() + target.parents.len() > 1
        && run.cx.txn.expects_misses()
    {
        foresee_dependents(run, target, new_key, old, new);
    }
    for index in target.indexes.iter().filter(|index| !done.contains(&index.tree)) {
        let mut was = Entry::Absent;
        let mut is = Entry::Absent;
        if let Some(old) = old {
            was = match (index.complete, index.may_drift) {
                (true, false) => index_entry(index, run, old, old_key, old_entry).await?,
                (true, true) => Box::pin(stored_entry(index, run, old, old_key, old_entry)).await?,
                (false, _) => Box::pin(possible_entry(index, run, old, old_key, old_entry)).await?,
            };
        }
        if let Some(new) = new {
            is = index_entry(index, run, new, new_key, new_entry).await?;
        }
        if was == is && old_entry == new_entry && !moved {
            continue;
        }
        let first = run.cx.txn.next_stamp();
        // A change of a unique column conflicts with `FOR KEY SHARE`, as one of the primary key
        // does. A row that has moved is already locked so.
        if index.is_candidate_key && old.is_some() && new.is_some() && !moved {
            run.cx.txn.upgrade_to_key_update(target.layout.tree, old_key).await.sql()?;
        }
        // The row has moved but its unique key is the same, so the entry is overwritten in place. A
        // foreign key's check that waits for the entry must not find it deleted.
        if [was, is] == [Entry::Unique; 2] && old_entry == new_entry && index.complete {
            let txn = &mut run.cx.txn;
            txn.lock_row(index.tree, old_entry, RowLock::Update, Wait::Block).await.sql()?;
            txn.put(index.tree, new_entry, new_key).await.sql()?;
            run.note_own_writes(first);
            continue;
        }
        if [was, is] == [Entry::Terms; 2] && !moved {
            gin::drop_shared_terms(old_entry, new_entry);
        }
        remove_entry(index, run, was, old_entry, old_key).await?;
        if index.may_have_leftovers && is == Entry::Unique {
            run.cx.txn.lock_key(index.tree, new_entry, Wait::Block).await.sql()?;
            Box::pin(remove_leftover((index, &target.layout), run, new_entry, Some(new_key)))
                .await?;
        }
        if add_entry(index, run, is, new_entry, new_key).await?.is_some() {
            let key = index_values(index, run, new.unwrap_or_default()).await?;
            return Err(violation::duplicate(run.cx, &target.relation, &index.name, &key));
        }
        run.note_own_writes(first);
    }

    // Queue the foreign keys whose columns changed, in both directions, and then the triggers.
    let changed = |columns: &[usize]| columns_differ(columns, old, new);
    let mut keys = after.len();
    if let Some(old) = old {
        let keys = target.children.iter().chain(children_added(target, &run.cx.catalog));
        for key in keys.filter(|key| changed(&key.parent_columns)) {
            after.push_key(Obligation::to_children(key, old, new));
        }
    }
    if let Some(new) = new {
        for key in target.parents.iter().filter(|key| changed(&key.columns)) {
            let may_go = run.state.keys_losing_parents.contains(&key.oid);
            after.push_key(foreign_key::find_parent(run.cx, key, new, may_go).await?);
        }
    }
    for rule in &target.after_row {
        if trigger_applies(target, run, rule, old, new).await? {
            let [old, new] = [old, new].map(|row| row.map(|row| rule.own_row(row)));
            after.push_row(rule, [old.as_deref(), new.as_deref()], &mut keys);
        }
    }
    after.charge(run.cx)
}

/// Keys to this table that it was not compiled with, as when a trigger or a function of the
/// running statement has added one. Other transactions are kept from that by the table's lock.
fn children_added<'c>(target: &Target, catalog: &'c Catalog) -> Vec<&'c ForeignKey> {
    // No key can be added to a partition that is in use.
    if !catalog.is_changed() || target.relation.partition_of().is_some() {
        return Vec::new();
    }
    let mut keys = catalog.keys_into(target.relation.oid);
    keys.retain(|key| target.relation.enforces(key));
    keys.retain(|key| target.children.iter().all(|known| known.oid != key.oid));
    keys
}

pub async fn trigger_applies(
    target: &Target,
    run: &mut Run<'_>,
    rule: &TriggerRule,
    old: Option<&[Value]>,
    new: Option<&[Value]>,
) -> Result<bool> {
    let Some(condition) = &rule.condition else { return Ok(true) };
    let nulls = vec![Value::Null; target.layout.width];
    let both = [old.unwrap_or(&nulls), new.unwrap_or(&nulls)].concat();
    run.passes(Some(condition), &both).await
}

/// Returns false if one of the triggers skips the row.
pub async fn fire_before_row(
    target: &Target,
    rules: &[Arc<TriggerRule>],
    run: &mut Run<'_>,
    old: Option<&[Value]>,
    mut new: Option<&mut [Value]>,
) -> Result<bool> {
    for rule in rules {
        if !trigger_applies(target, run, rule, old, new.as_deref()).await? {
            continue;
        }
        let [was, is] = [old, new.as_deref()].map(|row| row.map(|row| rule.own_row(row)));
        let Some(result) = fire_trigger(rule, run, was.as_deref(), is.as_deref()).await? else {
            return Ok(false);
        };
        if let Some(new) = new.as_deref_mut() {
            take_trigger_row(rule, &result, new)?;
        }
    }
    Ok(true)
}

/// Replaces the row that is to be written by the `result` of a `BEFORE` trigger.
pub fn take_trigger_row(rule: &TriggerRule, result: &[Value], new: &mut [Value]) -> Result<()> {
    if result.len() != rule.relation.columns.len() {
        return Err(SqlError::internal("a trigger returned a row of another table"));
    }
    for (id, column) in rule.relation.live_columns() {
        let value = result[id].clone();
        let id = rule.columns.as_ref().map_or(id, |columns| columns.get(id));
        new[id] = ledgerline_value::apply_typmod(value, &column.ty, column.typmod, false)?;
    }
    Ok(())
}

/// Fires the `BEFORE` statement triggers.
pub async fn fire_before_statement(
    target: &Target,
    run: &mut Run<'_>,
    after: &mut AfterQueue,
) -> Result<()> {
    if !target.has_statement_triggers || !after.begin_writes(target.relation.oid, target.event) {
        return Ok(());
    }
    for rule in target.per_statement.iter().filter(|rule| rule.trigger.before) {
        if trigger_applies(target, run, rule, None, None).await? {
            fire_trigger(rule, run, None, None).await?;
        }
    }
    Ok(())
}

/// Queues the `AFTER` statement triggers.
pub async fn queue_after_statement(
    target: &Target,
    run: &mut Run<'_>,
    after: &mut AfterQueue,
) -> Result<()> {
    let mut rules = Vec::new();
    for rule in target.per_statement.iter().filter(|rule| !rule.trigger.before) {
        if trigger_applies(target, run, rule, None, None).await? {
            rules.push(rule.clone());
        }
    }
    if target.has_statement_triggers {
        after.end_writes(target.relation.oid, target.event, rules);
    }
    Ok(())
}

pub(super) fn fire_trigger<'a>(
    rule: &'a TriggerRule,
    run: &'a mut Run<'_>,
    old: Option<&'a [Value]>,
    new: Option<&'a [Value]>,
) -> BoxFuture<'a, Result<Option<Vec<Value>>>> {
    let table = (&*rule.relation, &rule.row_type);
    let snapshot = run.state.snapshot.as_ref();
    Box::pin(routine::fire_trigger(run.cx, table, &rule.trigger, rule.event, old, new, snapshot))
}

/// Says how the row appears in the index, and leaves the entry's key in `out`.
pub async fn index_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Result<Entry> {
    out.clear();
    if !run.passes(index.predicate.as_ref(), row).await? {
        return Ok(Entry::Absent);
    }
    if index.is_gin() {
        return Box::pin(gin::encode_terms(index, run, row, out)).await.map(|()| Entry::Terms);
    }
    let mut unique = index.unique;
    for (expr, order) in &index.keys {
        let value = run.eval(expr, row).await?;
        unique &= index.nulls_not_distinct || !value.is_null();
        encode_key_part(out, &value, *order);
    }
    Ok(end_entry(unique, row_key, out))
}

/// Does what [`index_entry`] does, if the row has one entry, which takes no waiting and raises no error.
pub fn index_entry_at_once(
    index: &IndexRule,
    run: &Run<'_>,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Option<Entry> {
    let eval = |expr: &Expr| (!expr.waits).then(|| expr.eval(&run.scope(row)).ok()).flatten();
    out.clear();
    if index.is_gin()
        || !index.predicate.as_ref().is_none_or(|it| eval(it).is_some_and(|value| value.is_true()))
    {
        return None;
    }
    let mut unique = index.unique;
    for (expr, order) in &index.keys {
        let value = eval(expr)?;
        unique &= index.nulls_not_distinct || !value.is_null();
        encode_key_part(out, &value, *order);
    }
    Some(end_entry(unique, row_key, out))
}

/// Returns an entry's kind and its row's key, or `None` if the entry is malformed.
pub fn row_of_entry<'e>(
    rule: &IndexRule,
    mut key: &'e [u8],
    value: &'e [u8],
) -> Option<(Entry, &'e [u8])> {
    if !value.is_empty() {
        return Some((Entry::Unique, value));
    }
    // A term is one ascending column, whichever key it comes from.
    let columns = if rule.is_gin() { 1 } else { rule.keys.len() };
    for (_, order) in &rule.keys[..columns] {
        key::skip(&mut key, *order).ok()?;
    }
    Some((Entry::Plain, key))
}

/// Adds the row's key to the index's columns in `out`, unless those are `unique`.
#[inline]
fn end_entry(unique: bool, row_key: &[u8], out: &mut Vec<u8>) -> Entry {
    if unique {
        return Entry::Unique;
    }
    out.extend_from_slice(row_key);
    Entry::Plain
}

pub(super) async fn index_values(
    index: &IndexRule,
    run: &mut Run<'_>,
    row: &[Value],
) -> Result<Vec<Value>> {
    let mut values = Vec::new();
    for (expr, _) in &index.keys {
        values.push(run.eval(expr, row).await?);
    }
    Ok(values)
}

/// Adds an entry to the index. If it is unique and another row has it already, this gives that
/// row's key instead.
pub(super) async fn add_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    entry: Entry,
    key: &[u8],
    row_key: &[u8],
) -> Result<Option<Blob>> {
    if !index.takes_entries {
        return Ok(None);
    }
    if entry == Entry::Plain {
        refuse_if_only_row_key_overflows(key, row_key)?;
    }
    if matches!(entry, Entry::Unique | Entry::Plain) {
        refuse_if_compressible(key)?;
    }
    let txn = &mut run.cx.txn;
    match entry {
        Entry::Absent => Ok(None),
        Entry::Terms => {
            Box::pin(gin::write_entries(index, run, key, row_key, true)).await.map(|()| None)
        }
        Entry::Unique => txn.insert(index.tree, key, row_key).await.sql(),
        Entry::Plain => txn.write_unlocked(index.tree, key, Some(&[])).await.sql().map(|()| None),
    }
}

pub(super) async fn remove_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    entry: Entry,
    key: &[u8],
    row_key: &[u8],
) -> Result<()> {
    match entry {
        Entry::Absent => Ok(()),
        Entry::Terms => Box::pin(gin::write_entries(index, run, key, row_key, false)).await,
        // A row that has failed a concurrent build, and never got an entry.
        _ if key.len() > MAX_KEY_BYTES => Ok(()),
        // The entry may be that of a duplicate of this row, which the build has reached first. If there
        // is none, the build may be about to add this row's, and the deletion tells it not to.
        Entry::Unique if !index.complete => {
            let txn = &mut run.cx.txn;
            txn.lock_key(index.tree, key, Wait::Block).await.sql()?;
            match txn.newest_of_locked(index.tree, key).await.sql()? {
                Some(holder) if *holder != *row_key => Ok(()),
                _ => txn.delete(index.tree, key).await.sql(),
            }
        }
        Entry::Unique => run.cx.txn.delete(index.tree, key).await.sql(),
        Entry::Plain => run.cx.txn.write_unlocked(index.tree, key, None).await.sql(),
    }
}
