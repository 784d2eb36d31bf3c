//! Writing one row: its triggers, constraints, indexes and foreign keys, in PostgreSQL's order.

use futures::future::BoxFuture;
use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::{Layout, long_key};
use ledgerline_engine::{Blob, Columns, RowLock, TreeId, Wait};
use ledgerline_planner::expr::{Expr, identical};
use ledgerline_planner::logical::Assignments;
use ledgerline_planner::write_rules::{IndexRule, Target, TriggerRule};
use ledgerline_value::key::{self, Order};
use ledgerline_value::{Result, SqlError, Value};

use super::foreign_key::{self, Obligation};
use super::{AfterQueue, violation};
use crate::exec::Run;
use crate::exec::foresight::foresee_dependents;
use crate::{Context, routine};

/// The engine's counter from which all tables without a primary key draw their rows' keys. It is
/// beyond the OIDs, which name the counters of sequences.
const ROW_IDS: u64 = 1 << 32;

/// What one statement's writes to one table carry from row to row. These are pooled, so that the
/// buffers are allocated once.
#[derive(Default)]
pub struct Writing {
    /// The key of the row to update or delete, and after an insert, that of the new row.
    pub key: Vec<u8>,
    /// The row's new key if the last update changed its primary key, and otherwise empty.
    moved_key: Vec<u8>,
    value: Vec<u8>,
    old_entry: Vec<u8>,
    new_entry: Vec<u8>,
    pub after: AfterQueue,
}

/// The row that stood in the way of an insert.
pub struct Conflict {
    pub row_key: Vec<u8>,
    /// The unique index, its stored key, and the bare value that it held.
    pub tree: TreeId,
    pub key: Vec<u8>,
    pub value: Blob,
}

/// How a row appears in one index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Entry {
    Absent,
    /// The value is the row's key. The entry's own lock is what keeps it unique.
    Unique,
    /// The row's key ends the entry's, so the row's lock guards it.
    Plain,
}

impl Writing {
    /// Encodes the row's stored value into a reused buffer, and gives it.
    #[inline]
    pub fn encode(&mut self, layout: &Layout, key: &[u8], row: &[Value]) -> &[u8] {
        layout.encode_value(key, row, &mut self.value);
        &self.value
    }

    pub fn buffer_bytes(&self) -> usize {
        self.value.capacity() + self.after.buffer_bytes()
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
        && !Box::pin(fire_before_row(target, run, old, Some(&mut *new))).await?
    {
        return Ok(false);
    }
    for (id, value) in &target.generated {
        new[*id] = run.eval(value, new).await?;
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

/// [`prepare_row`], where there is no `BEFORE` trigger and no expression waits.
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
/// returned.
pub async fn insert_row(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    row: &[Value],
    arbiters: &[TreeId],
) -> Result<Option<Box<Conflict>>> {
    run.cx.txn.check_room().sql()?;
    let tree = target.layout.tree;
    // A table without a primary key gets a hidden one from a counter.
    if target.layout.key.is_empty() {
        let step = |last: Option<ledgerline_engine::Counter>| Some(last.map_or(1, |c| c.last + 1));
        let id = run.cx.txn.next_counter(ROW_IDS, step).await.sql()?;
        writing.key.clear();
        key::encode(&mut writing.key, &id.into(), Order::ASC);
    } else {
        encode_new_key(target, row, &mut writing.key)?;
    }
    target.layout.encode_value(&writing.key, row, &mut writing.value);

    // Secondary arbiters are entered first, under a savepoint, so that a conflict in any of them or
    // in the primary key leaves nothing behind.
    let mut undo = None;
    if arbiters.iter().any(|arbiter| *arbiter != tree) {
        let savepoint = *undo.insert(run.cx.txn.savepoint());
        if let Some(conflict) =
            Box::pin(claim_arbiters(target, run, writing, row, arbiters)).await?
        {
            run.cx.txn.rollback_to(savepoint);
            return Ok(Some(conflict));
        }
    }
    if let Some(value) = run.cx.txn.insert(tree, &writing.key, &writing.value).await.sql()? {
        if !arbiters.contains(&tree) {
            return Err(violation::duplicate_row(run.cx, &target.relation, row));
        }
        if let Some(savepoint) = undo {
            run.cx.txn.rollback_to(savepoint);
        }
        let key = writing.key.clone();
        let value = long_key::bare_value(&writing.key, value)?;
        return Ok(Some(Box::new(Conflict { row_key: key.clone(), tree, key, value })));
    }
    if target.has_dependents() {
        Box::pin(propagate(target, run, writing, None, Some(row), arbiters)).await?;
    }
    Ok(None)
}

/// Whether rows can go through [`prepare_row_at_once`] and [`insert_row_at_once`].
pub fn can_insert_at_once(target: &Target) -> bool {
    let mut exprs = (target.generated.iter().map(|(_, expr)| expr))
        .chain(target.checks.iter().map(|(_, condition)| condition));
    target.before_row.is_empty()
        && !target.layout.key.is_empty()
        && !target.has_dependents()
        && !exprs.any(|expr| expr.waits)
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
    encode_new_key(target, row, &mut writing.key)?;
    target.layout.encode_value(&writing.key, row, &mut writing.value);
    run.cx.txn.insert_next_row(target.layout.tree, &writing.key, &writing.value).sql()
}

/// Gives the key under which a new or moved row is to be stored.
#[inline]
fn encode_new_key(target: &Target, row: &[Value], out: &mut Vec<u8>) -> Result<()> {
    target.layout.encode_key(row, out);
    long_key::check_size(out)?;
    long_key::abbreviate(out);
    Ok(())
}

/// Enters a row in those arbiters that are secondary indexes.
async fn claim_arbiters(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    row: &[Value],
    arbiters: &[TreeId],
) -> Result<Option<Box<Conflict>>> {
    let Writing { key: row_key, new_entry: key, .. } = writing;
    for index in target.indexes.iter().filter(|index| arbiters.contains(&index.tree)) {
        let entry = index_entry(index, run, row, row_key, key).await?;
        if let Some(value) = add_entry(index, run, entry, key, row_key).await? {
            let row_key = value.to_vec();
            let mut key = key.clone();
            long_key::abbreviate(&mut key);
            return Ok(Some(Box::new(Conflict { row_key, tree: index.tree, key, value })));
        }
    }
    Ok(None)
}

/// Replaces the locked row at `writing.key` with a prepared one.
pub async fn update_row(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    assignments: &Assignments,
    old: &[Value],
    new: &[Value],
) -> Result<()> {
    run.cx.txn.check_room().sql()?;
    let tree = target.layout.tree;
    writing.moved_key.clear();
    if target.moves_rows && target.layout.key.iter().any(|&id| old[id] != new[id]) {
        encode_new_key(target, new, &mut writing.moved_key)?;
        target.layout.encode_value(&writing.moved_key, new, &mut writing.value);
        Box::pin(move_row(target, run, writing, new)).await?;
    } else {
        target.layout.encode_value(&writing.key, new, &mut writing.value);
        let assigned = assigned_columns(target, assignments);
        run.cx.txn.update(tree, &writing.key, &writing.value, assigned).await.sql()?;
    }
    if target.has_dependents() {
        Box::pin(propagate(target, run, writing, Some(old), Some(new), &[])).await?;
    }
    Ok(())
}

/// Returns the columns that an update may compute, and does not just copy from the old row.
#[inline]
fn assigned_columns(target: &Target, assignments: &Assignments) -> Columns {
    if !target.before_row.is_empty() {
        return (0..target.layout.width).collect();
    }
    assignments.iter().chain(&target.generated).map(|(id, _)| *id).collect()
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
        if !Box::pin(fire_before_row(target, run, Some(old), None)).await? {
            return Ok(false);
        }
        confirm_untouched(target, run, writing)?;
    }
    run.cx.txn.delete(target.layout.tree, &writing.key).await.sql()?;
    if target.has_dependents() {
        Box::pin(propagate(target, run, writing, Some(old), None, &[])).await?;
    }
    Ok(true)
}

/// Fails if a function or trigger wrote the row that the statement is about to change. Going
/// on would lose that write, and leave the indexes with entries for it.
pub fn confirm_untouched(target: &Target, run: &Run<'_>, writing: &Writing) -> Result<()> {
    if run.cx.txn.wrote_since(run.snapshot(), target.layout.tree, &writing.key).sql()? {
        return Err(violation::changed_by_trigger(target.event));
    }
    Ok(())
}

/// Follows up a row's insert, update or delete. It updates the indexes other than those in `done`,
/// and queues the foreign keys' checks and the `AFTER` triggers for the statement's end.
async fn propagate(
    target: &Target,
    run: &mut Run<'_>,
    writing: &mut Writing,
    old: Option<&[Value]>,
    new: Option<&[Value]>,
    done: &[TreeId],
) -> Result<()> {
    let Writing { key: old_key, moved_key, old_entry, new_entry, after, .. } = writing;
    let moved = old.is_some() && new.is_some() && !moved_key.is_empty();
    let new_key = if moved { &*moved_key } else { &*old_key };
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
            was = index_entry(index, run, old, old_key, old_entry).await?;
        }
        if let Some(new) = new {
            is = index_entry(index, run, new, new_key, new_entry).await?;
        }
        if was == is && old_entry == new_entry && !moved {
            continue;
        }
        // A change of a unique column conflicts with `FOR KEY SHARE`, as one of the primary key
        // does. A row that has moved is already locked so.
        if index.is_candidate_key && old.is_some() && new.is_some() && !moved {
            let txn = &mut run.cx.txn;
            let rows = target.layout.tree;
            txn.lock_row(rows, old_key, RowLock::Update, Wait::Block).await.sql()?;
        }
        // The row has moved but its unique key is the same, so the entry is overwritten in place. A
        // foreign key's check that waits for the entry must not find it deleted.
        if [was, is] == [Entry::Unique; 2] && old_entry == new_entry && index.complete {
            let txn = &mut run.cx.txn;
            let key = long_key::stored_key(new_entry);
            txn.lock_row(index.tree, &key, RowLock::Update, Wait::Block).await.sql()?;
            let value = long_key::stored_value(new_entry, new_key);
            txn.put(index.tree, &key, &value).await.sql()?;
            continue;
        }
        remove_entry(index, run, was, old_entry, old_key).await?;
        if add_entry(index, run, is, new_entry, new_key).await?.is_some() {
            let key = index_values(index, run, new.unwrap_or_default()).await?;
            return Err(violation::duplicate(run.cx, &target.relation, &index.name, &key));
        }
    }

    // Queue the foreign keys whose columns changed, in both directions, and then the triggers.
    let changed = |columns: &[usize]| match (old, new) {
        (Some(old), Some(new)) => columns.iter().any(|&id| !identical(&old[id], &new[id])),
        _ => true,
    };
    let mut keys = after.len();
    if let Some(old) = old {
        for key in target.children.iter().filter(|key| changed(&key.parent_columns)) {
            after.push_key(Obligation::to_children(key, old, new));
        }
    }
    if let Some(new) = new {
        for key in target.parents.iter().filter(|key| changed(&key.columns)) {
            after.push_key(foreign_key::find_parent(run.cx, &target.relation, key, new).await?);
        }
    }
    for rule in &target.after_row {
        if trigger_applies(target, run, rule, old, new).await? {
            after.push_row(rule, [old, new], &mut keys);
        }
    }
    after.charge(run.cx)
}

async fn trigger_applies(
    target: &Target,
    run: &mut Run<'_>,
    rule: &TriggerRule,
    old: Option<&[Value]>,
    new: Option<&[Value]>,
) -> Result<bool> {
    let Some(condition) = &rule.condition else { return Ok(true) };
    let nulls = vec![Value::Null; target.layout.width];
    let both = [old.unwrap_or(&nulls), new.unwrap_or(&nulls)].concat();
    Ok(run.truth(condition, &both).await? == Some(true))
}

async fn fire_before_row(
    target: &Target,
    run: &mut Run<'_>,
    old: Option<&[Value]>,
    mut new: Option<&mut [Value]>,
) -> Result<bool> {
    for rule in &target.before_row {
        if !trigger_applies(target, run, rule, old, new.as_deref()).await? {
            continue;
        }
        let Some(result) = fire_trigger(rule, run.cx, old, new.as_deref()).await? else {
            return Ok(false);
        };
        if let Some(new) = new.as_deref_mut() {
            if result.len() != new.len() {
                return Err(SqlError::internal("a trigger returned a row of another table"));
            }
            for (id, column) in target.relation.live_columns() {
                let value = result[id].clone();
                new[id] = ledgerline_value::apply_typmod(value, &column.ty, column.typmod, false)?;
            }
        }
    }
    Ok(true)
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
            fire_trigger(rule, run.cx, None, None).await?;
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
    cx: &'a mut Context,
    old: Option<&'a [Value]>,
    new: Option<&'a [Value]>,
) -> BoxFuture<'a, Result<Option<Vec<Value>>>> {
    let table = (&*rule.relation, &rule.row_type);
    Box::pin(routine::fire_trigger(cx, table, &rule.trigger, rule.event, old, new))
}

/// Says how the row appears in the index, and leaves the entry's key, unabbreviated, in `out`.
pub async fn index_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Result<Entry> {
    out.clear();
    if let Some(predicate) = &index.predicate
        && run.truth(predicate, row).await? != Some(true)
    {
        return Ok(Entry::Absent);
    }
    let mut unique = index.unique;
    for (expr, order) in &index.keys {
        let value = run.eval(expr, row).await?;
        unique &= index.nulls_not_distinct || !value.is_null();
        key::encode(out, &value, *order);
    }
    Ok(end_entry(index, unique, row, row_key, out))
}

/// Does what [`index_entry`] does, if the row has an entry that takes no waiting and raises no error.
pub fn index_entry_at_once(
    index: &IndexRule,
    run: &Run<'_>,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Option<Entry> {
    let eval = |expr: &Expr| (!expr.waits).then(|| expr.eval(&run.scope(row)).ok()).flatten();
    out.clear();
    if !index.predicate.as_ref().is_none_or(|it| eval(it).is_some_and(|value| value.is_true())) {
        return None;
    }
    let mut unique = index.unique;
    for (expr, order) in &index.keys {
        let value = eval(expr)?;
        unique &= index.nulls_not_distinct || !value.is_null();
        key::encode(out, &value, *order);
    }
    Some(end_entry(index, unique, row, row_key, out))
}

/// Adds the row's key to the index's columns in `out`, unless those are `unique`.
#[inline]
fn end_entry(
    index: &IndexRule,
    unique: bool,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Entry {
    if unique {
        return Entry::Unique;
    }
    if long_key::is_long(row_key) {
        // Entries with equal columns must sort as their rows' whole keys do.
        for &id in &index.row_key {
            key::encode(out, &row[id], Order::ASC);
        }
    } else {
        out.extend_from_slice(row_key);
    }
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
    index.check_size(key)?;
    let txn = &mut run.cx.txn;
    let stored = long_key::stored_key(key);
    match entry {
        Entry::Absent => Ok(None),
        Entry::Unique => {
            let value = long_key::stored_value(key, row_key);
            let holder = txn.insert(index.tree, &stored, &value).await.sql()?;
            holder.map(|holder| long_key::bare_value(key, holder)).transpose()
        }
        Entry::Plain => {
            let value = long_key::stored_value(key, &[]);
            txn.write_unlocked(index.tree, &stored, Some(&value)).await.sql().map(|()| None)
        }
    }
}

async fn remove_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    entry: Entry,
    key: &[u8],
    row_key: &[u8],
) -> Result<()> {
    let whole = key;
    let key = &*long_key::stored_key(key);
    match entry {
        Entry::Absent => Ok(()),
        // The entry may be that of a duplicate of this row, which the build has reached first.
        Entry::Unique if !index.complete => {
            let txn = &mut run.cx.txn;
            match txn.lock_row(index.tree, key, RowLock::Update, Wait::Block).await.sql()? {
                Some(holder) if *holder == *long_key::stored_value(whole, row_key) => {
                    txn.delete(index.tree, key).await.sql()
                }
                _ => Ok(()),
            }
        }
        Entry::Unique => run.cx.txn.delete(index.tree, key).await.sql(),
        Entry::Plain => run.cx.txn.write_unlocked(index.tree, key, None).await.sql(),
    }
}
