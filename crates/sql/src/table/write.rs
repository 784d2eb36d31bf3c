//! Writing one row: its triggers, constraints, indexes and foreign keys, in PostgreSQL's order.

use futures::future::BoxFuture;
use ledgerline_engine::{Blob, Isolation, MAX_KEY_BYTES, RowLock, Transaction, TreeId, Wait};
use ledgerline_value::key::{self, Order};
use ledgerline_value::{Result, SqlError, Value};

use super::foreign_key::{self, Obligation};
use super::long_key::{encode_key_part, refuse_if_compressible, refuse_if_only_row_key_overflows};
use super::target::{IndexRule, TriggerRule};
use super::{AfterQueue, Layout, Target, violation};
use crate::catalog::{Catalog, ForeignKey};
use crate::exec::{Author, Run, eval};
use crate::expr::identical;
use crate::{EngineResult, routine};

/// The engine's counter from which all tables without a primary key draw their rows' keys. It is
/// beyond the OIDs, which name the counters of sequences.
const ROW_IDS: u64 = 1 << 32;

/// What one statement's writes to one table carry from row to row. These are pooled, so that the
/// buffers are allocated once.
#[derive(Default)]
pub struct Writing {
    /// The key of the row to update or delete, and after an insert, that of the new row.
    pub key: Vec<u8>,
    moved_key: Vec<u8>,
    value: Vec<u8>,
    old_entry: Vec<u8>,
    new_entry: Vec<u8>,
    pub after: AfterQueue,
}

/// The row that stood in the way of an insert.
pub struct Conflict {
    pub row_key: Vec<u8>,
    /// The unique index, its key, and what that held.
    pub tree: TreeId,
    pub key: Vec<u8>,
    pub value: Blob,
}

impl Conflict {
    fn by_primary_key(tree: TreeId, key: &[u8], value: Blob) -> Box<Conflict> {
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
pub(super) enum Entry {
    Absent,
    /// The value is the row's key. The entry's own lock is what keeps it unique.
    Unique,
    /// The row's key ends the entry's, so the row's lock guards it.
    Plain,
}

impl Writing {
    /// Gives the row's stored value, in this one's buffer.
    #[inline]
    pub fn encode(&mut self, layout: &Layout, row: &[Value]) -> Result<&[u8]> {
        layout.encode_value(row, &mut self.value)?;
        Ok(&self.value)
    }

    pub fn buffer_bytes(&self) -> usize {
        self.value.capacity() + self.after.buffer_bytes()
    }
}

impl Target {
    /// Runs `BEFORE` triggers, computes generated columns and checks constraints. False if a
    /// trigger skipped the row.
    pub async fn prepare(
        &self,
        run: &mut Run<'_>,
        old: Option<&[Value]>,
        new: &mut [Value],
    ) -> Result<bool> {
        if !self.before_row.is_empty()
            && !Box::pin(self.fire_before(run, old, Some(&mut *new))).await?
        {
            return Ok(false);
        }
        for (id, value) in &self.generated {
            new[*id] = run.eval(value, new).await?;
        }
        if let Some(&id) = self.not_null.iter().find(|&&id| new[id].is_null()) {
            return Err(violation::not_null(run.cx, &self.relation, id, new));
        }
        for (name, condition) in &self.checks {
            if matches!(eval!(run, condition, new)?, Value::Bool(false)) {
                return Err(violation::check(run.cx, &self.relation, name, new));
            }
        }
        Ok(true)
    }

    /// [`Target::prepare`], where there is no `BEFORE` trigger and no expression waits.
    #[inline]
    pub fn prepare_at_once(&self, run: &Run<'_>, new: &mut [Value]) -> Result<()> {
        for (id, value) in &self.generated {
            new[*id] = value.eval(&run.scope(new))?;
        }
        if let Some(&id) = self.not_null.iter().find(|&&id| new[id].is_null()) {
            return Err(violation::not_null(run.cx, &self.relation, id, new));
        }
        for (name, condition) in &self.checks {
            if condition.truth(&run.scope(new))? == Some(false) {
                return Err(violation::check(run.cx, &self.relation, name, new));
            }
        }
        Ok(())
    }

    /// Stores a prepared row. If one of the `arbiters` already has its key, stores nothing.
    /// `skips` says that the caller will leave that row alone, and so need not wait for a mere lock.
    pub async fn insert(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
        row: &[Value],
        arbiters: &[TreeId],
        skips: bool,
    ) -> Result<Option<Box<Conflict>>> {
        run.cx.txn.check_room().sql()?;
        let tree = self.layout.tree;
        self.layout.encode_value(row, &mut writing.value)?;
        if self.layout.key.is_empty() {
            let step =
                |last: Option<ledgerline_engine::Counter>| Some(last.map_or(1, |c| c.last + 1));
            let id = run.cx.txn.next_counter(ROW_IDS, step).await.sql()?;
            writing.key.clear();
            key::encode(&mut writing.key, &id.into(), Order::ASC);
        } else {
            self.layout.encode_key(row, &mut writing.key);
            refuse_if_compressible(&writing.key)?;
        }

        let mut undo = None;
        if arbiters.iter().any(|arbiter| *arbiter != tree) {
            let savepoint = *undo.insert(run.cx.txn.savepoint());
            let claim = self.claim(run, writing, row, arbiters, skips);
            if let Some(conflict) = Box::pin(claim).await? {
                run.cx.txn.rollback_to(savepoint);
                return Ok(Some(conflict));
            }
        }
        let first = run.cx.txn.next_stamp();
        let mut in_the_way = None;
        if skips && arbiters.contains(&tree) && run.cx.txn.is_merely_locked(tree, &writing.key) {
            in_the_way = Box::pin(run.cx.txn.find_duplicate(tree, &writing.key)).await.sql()?;
        }
        if in_the_way.is_none() {
            in_the_way = run.cx.txn.insert(tree, &writing.key, &writing.value).await.sql()?;
        }
        if let Some(value) = in_the_way {
            if !arbiters.contains(&tree) {
                return Err(violation::duplicate_row(run.cx, &self.relation, row));
            }
            if let Some(savepoint) = undo {
                run.cx.txn.rollback_to(savepoint);
            }
            return Ok(Some(Conflict::by_primary_key(tree, &writing.key, value)));
        }
        run.note_own_writes(first);
        if self.has_dependents() {
            Box::pin(self.propagate(run, writing, None, Some(row), arbiters)).await?;
        }
        Ok(None)
    }

    /// Enters a row in those arbiters that are secondary indexes.
    ///
    /// Above READ COMMITTED it matters which of two rows is found in the way, since that one must not
    /// have changed. PostgreSQL tries the oldest index first, so the primary key gets a look in its turn.
    async fn claim(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
        row: &[Value],
        arbiters: &[TreeId],
        skips: bool,
    ) -> Result<Option<Box<Conflict>>> {
        let (Writing { key: row_key, new_entry: key, .. }, tree) = (writing, self.layout.tree);
        let mut is_key_untried =
            skips && arbiters.contains(&tree) && run.cx.txn.isolation() != Isolation::ReadCommitted;
        for index in self.indexes.iter().filter(|index| arbiters.contains(&index.tree)) {
            if index.follows_primary_key && std::mem::take(&mut is_key_untried) {
                run.cx.txn.wait_for_writer(tree, row_key).await.sql()?;
                if let Some(value) = run.cx.txn.find_duplicate(tree, row_key).await.sql()? {
                    return Ok(Some(Conflict::by_primary_key(tree, row_key, value)));
                }
            }
            let entry = index.entry(run, row, row_key, key).await?;
            let first = run.cx.txn.next_stamp();
            if let Some(value) = index.add(run, entry, key, row_key).await? {
                let (row_key, key) = (value.to_vec(), key.clone());
                return Ok(Some(Box::new(Conflict { row_key, tree: index.tree, key, value })));
            }
            run.note_own_writes(first);
        }
        Ok(None)
    }

    /// Replaces the locked row at `writing.key` with a prepared one.
    pub async fn update(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
        old: &[Value],
        new: &[Value],
    ) -> Result<()> {
        run.cx.txn.check_room().sql()?;
        let (tree, first) = (self.layout.tree, run.cx.txn.next_stamp());
        self.layout.encode_value(new, &mut writing.value)?;
        writing.moved_key.clear();
        if self.moves_rows && self.layout.key.iter().any(|&id| old[id] != new[id]) {
            self.layout.encode_key(new, &mut writing.moved_key);
            Box::pin(self.relocate(run, writing, new)).await?;
        } else {
            run.cx.txn.put(tree, &writing.key, &writing.value).await.sql()?;
        }
        run.note_own_writes(first);
        if self.has_dependents() || run.cx.catalog.is_changed() {
            Box::pin(self.propagate(run, writing, Some(old), Some(new), &[])).await?;
        }
        Ok(())
    }

    async fn relocate(&self, run: &mut Run<'_>, writing: &Writing, new: &[Value]) -> Result<()> {
        refuse_if_compressible(&writing.moved_key)?;
        let (txn, tree) = (&mut run.cx.txn, self.layout.tree);
        match txn.move_row(tree, &writing.key, &writing.moved_key, &writing.value).await.sql()? {
            Some(_) => Err(violation::duplicate_row(run.cx, &self.relation, new)),
            None => Ok(()),
        }
    }

    /// Deletes the locked row at `writing.key`. False if a trigger skipped it.
    pub async fn delete(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
        old: &[Value],
    ) -> Result<bool> {
        if !self.before_row.is_empty() {
            if !Box::pin(self.fire_before(run, Some(old), None)).await? {
                return Ok(false);
            }
            if !self.may_change(run, &writing.key)? {
                return Ok(false);
            }
        }
        let first = run.cx.txn.next_stamp();
        run.cx.txn.delete(self.layout.tree, &writing.key).await.sql()?;
        run.note_own_writes(first);
        if self.has_dependents() || run.cx.catalog.is_changed() {
            Box::pin(self.propagate(run, writing, Some(old), None, &[])).await?;
        }
        Ok(true)
    }

    /// False if the statement has already changed this row of its snapshot. Fails if a function or
    /// a trigger has: going on would lose that write, and leave the indexes with entries for it.
    #[inline]
    pub fn may_change(&self, run: &Run<'_>, key: &[u8]) -> Result<bool> {
        match run.first_author(self.layout.tree, key) {
            None => Ok(true),
            Some(Author::Statement) => Ok(false),
            Some(Author::Nested) => Err(violation::changed_by_trigger(self.event)),
        }
    }

    #[inline]
    pub fn has_dependents(&self) -> bool {
        self.indexes.len() + self.parents.len() + self.children.len() + self.after_row.len() > 0
    }

    /// Brings the indexes that are not `done` in line with a change, and notes what must follow it.
    async fn propagate(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
        done: &[TreeId],
    ) -> Result<()> {
        let Writing { key: old_key, moved_key, old_entry, new_entry, after, .. } = writing;
        let moved = old.is_some() && new.is_some() && !moved_key.is_empty();
        let new_key = if moved { &*moved_key } else { &*old_key };
        for index in self.indexes.iter().filter(|index| !done.contains(&index.tree)) {
            let (mut was, mut is) = (Entry::Absent, Entry::Absent);
            if let Some(old) = old {
                was = match index.complete {
                    true => index.entry(run, old, old_key, old_entry).await?,
                    false => Box::pin(index.possible_entry(run, old, old_key, old_entry)).await?,
                };
            }
            if let Some(new) = new {
                is = index.entry(run, new, new_key, new_entry).await?;
            }
            if was == is && old_entry == new_entry && !moved {
                continue;
            }
            let first = run.cx.txn.next_stamp();
            // A change of a unique column conflicts with `FOR KEY SHARE`, as one of the primary key
            // does. A row that has moved is already locked so.
            if index.is_candidate_key && old.is_some() && new.is_some() && !moved {
                run.cx.txn.upgrade_to_key_update(self.layout.tree, old_key).await.sql()?;
            }
            // The entry only points elsewhere. A child that waits for it must not find it deleted.
            if [was, is] == [Entry::Unique; 2] && old_entry == new_entry && index.complete {
                run.cx
                    .txn
                    .lock_row(index.tree, old_entry, RowLock::Update, Wait::Block)
                    .await
                    .sql()?;
                run.cx.txn.put(index.tree, new_entry, new_key).await.sql()?;
                run.note_own_writes(first);
                continue;
            }
            index.remove(run, was, old_entry, old_key).await?;
            if index.add(run, is, new_entry, new_key).await?.is_some() {
                let key = index.values(run, new.unwrap_or_default()).await?;
                return Err(violation::duplicate(run.cx, &self.relation, &index.name, &key));
            }
            run.note_own_writes(first);
        }

        let changed = |columns: &[usize]| match (old, new) {
            (Some(old), Some(new)) => columns.iter().any(|&id| !identical(&old[id], &new[id])),
            _ => true,
        };
        let mut keys = after.len();
        if let Some(old) = old {
            let keys = self.children.iter().chain(self.children_added(&run.cx.catalog));
            for key in keys.filter(|key| changed(&key.parent_columns)) {
                after.push_key(Obligation::to_children(key, old, new));
            }
        }
        if let Some(new) = new {
            for key in self.parents.iter().filter(|key| changed(&key.columns)) {
                let may_go = run.state.keys_losing_parents.contains(&key.oid);
                after.push_key(foreign_key::find_parent(run.cx, key, new, may_go).await?);
            }
        }
        for rule in &self.after_row {
            if self.applies(run, rule, old, new).await? {
                after.push_row(rule, [old, new], &mut keys);
            }
        }
        after.charge(run.cx)
    }

    /// Keys to this table that it was not compiled with, as when a trigger or a function of the
    /// running statement has added one. Other transactions are kept from that by the table's lock.
    fn children_added<'c>(&self, catalog: &'c Catalog) -> Vec<&'c ForeignKey> {
        if !catalog.is_changed() {
            return Vec::new();
        }
        let mut keys = catalog.references_to(self.relation.oid);
        keys.retain(|key| self.children.iter().all(|known| known.oid != key.oid));
        keys
    }

    async fn applies(
        &self,
        run: &mut Run<'_>,
        rule: &TriggerRule,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<bool> {
        let Some(condition) = &rule.condition else { return Ok(true) };
        let nulls = vec![Value::Null; self.layout.width];
        let both = [old.unwrap_or(&nulls), new.unwrap_or(&nulls)].concat();
        run.passes(Some(condition), &both).await
    }

    async fn fire_before(
        &self,
        run: &mut Run<'_>,
        old: Option<&[Value]>,
        mut new: Option<&mut [Value]>,
    ) -> Result<bool> {
        for rule in &self.before_row {
            if !self.applies(run, rule, old, new.as_deref()).await? {
                continue;
            }
            let Some(result) = rule.fire(run, old, new.as_deref()).await? else {
                return Ok(false);
            };
            if let Some(new) = new.as_deref_mut() {
                if result.len() != new.len() {
                    return Err(SqlError::internal("a trigger returned a row of another table"));
                }
                for (id, column) in self.relation.live_columns() {
                    let value = result[id].clone();
                    new[id] =
                        ledgerline_value::apply_typmod(value, &column.ty, column.typmod, false)?;
                }
            }
        }
        Ok(true)
    }

    /// Fires the `BEFORE` statement triggers.
    pub async fn begin(&self, run: &mut Run<'_>, after: &mut AfterQueue) -> Result<()> {
        if !self.has_statement_triggers || !after.begin_writes(self.relation.oid, self.event) {
            return Ok(());
        }
        for rule in self.per_statement.iter().filter(|rule| rule.trigger.before) {
            if self.applies(run, rule, None, None).await? {
                rule.fire(run, None, None).await?;
            }
        }
        Ok(())
    }

    /// Queues the `AFTER` statement triggers.
    pub async fn end(&self, run: &mut Run<'_>, after: &mut AfterQueue) -> Result<()> {
        let mut rules = Vec::new();
        for rule in self.per_statement.iter().filter(|rule| !rule.trigger.before) {
            if self.applies(run, rule, None, None).await? {
                rules.push(rule.clone());
            }
        }
        if self.has_statement_triggers {
            after.end_writes(self.relation.oid, self.event, rules);
        }
        Ok(())
    }
}

impl TriggerRule {
    pub(super) fn fire<'a>(
        &'a self,
        run: &'a mut Run<'_>,
        old: Option<&'a [Value]>,
        new: Option<&'a [Value]>,
    ) -> BoxFuture<'a, Result<Option<Vec<Value>>>> {
        let table = (&*self.relation, &self.row_type);
        let snapshot = run.state.snapshot.as_ref();
        Box::pin(routine::fire_trigger(
            run.cx,
            table,
            &self.trigger,
            self.event,
            old,
            new,
            snapshot,
        ))
    }
}

impl IndexRule {
    /// Leaves the entry's key in `out`.
    pub(super) async fn entry(
        &self,
        run: &mut Run<'_>,
        row: &[Value],
        row_key: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<Entry> {
        out.clear();
        if !run.passes(self.predicate.as_ref(), row).await? {
            return Ok(Entry::Absent);
        }
        let mut unique = self.unique;
        for (expr, order) in &self.keys {
            let value = run.eval(expr, row).await?;
            unique &= self.nulls_not_distinct || !value.is_null();
            encode_key_part(out, &value, *order);
        }
        if unique {
            return Ok(Entry::Unique);
        }
        out.extend_from_slice(row_key);
        Ok(Entry::Plain)
    }

    /// A stored row's entry in an index that is not complete. Its expressions are immutable, so a row
    /// that they reject never got one. Such a row fails a concurrent build, and must then be mended.
    async fn possible_entry(
        &self,
        run: &mut Run<'_>,
        row: &[Value],
        row_key: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<Entry> {
        let mut parts = self.keys.iter().map(|(expr, _)| expr).chain(&self.predicate);
        // As in an exception handler, whatever a routine did before it failed must be undone.
        let start = parts.any(|it| it.waits).then(|| (run.cx.savepoint(), run.cx.cursor_mark()));
        let error = match self.entry(run, row, row_key, out).await {
            Err(error) => error,
            entry => return entry,
        };
        match &error.state.as_str()[..2] {
            // These say nothing of the row, and need not come again.
            "08" | "40" | "53" | "55" | "57" | "58" | "72" | "XX" => Err(error),
            // These may be due to the session, so another one may have made an entry.
            "0A" | "25" | "28" | "3D" | "3F" | "42" | "54" => {
                let name = &self.name;
                let what =
                    format_args!("changing a row that the invalid index \"{name}\" fails on");
                Err(SqlError::unsupported(what)
                    .with_detail(error.message.clone())
                    .with_hint("Drop the index first."))
            }
            _ => {
                if let Some((savepoint, cursors)) = start {
                    run.cx.close_adopted_cursors(cursors);
                    run.cx.return_to(&savepoint);
                }
                Ok(Entry::Absent)
            }
        }
    }

    pub(super) async fn values(&self, run: &mut Run<'_>, row: &[Value]) -> Result<Vec<Value>> {
        let mut values = Vec::new();
        for (expr, _) in &self.keys {
            values.push(run.eval(expr, row).await?);
        }
        Ok(values)
    }

    /// Gives the key of the row that already has this entry, if one does.
    pub(super) async fn add(
        &self,
        run: &mut Run<'_>,
        entry: Entry,
        key: &[u8],
        row_key: &[u8],
    ) -> Result<Option<Blob>> {
        if !self.takes_entries {
            return Ok(None);
        }
        if entry == Entry::Plain {
            refuse_if_only_row_key_overflows(key, row_key)?;
        }
        if entry != Entry::Absent {
            refuse_if_compressible(key)?;
        }
        let txn = &mut run.cx.txn;
        match entry {
            Entry::Absent => Ok(None),
            Entry::Unique => txn.insert(self.tree, key, row_key).await.sql(),
            Entry::Plain => {
                txn.write_unlocked(self.tree, key, Some(&[])).await.sql().map(|()| None)
            }
        }
    }

    async fn remove(
        &self,
        run: &mut Run<'_>,
        entry: Entry,
        key: &[u8],
        row_key: &[u8],
    ) -> Result<()> {
        match entry {
            Entry::Absent => Ok(()),
            // A row that has failed a concurrent build, and never got an entry.
            _ if key.len() > MAX_KEY_BYTES => Ok(()),
            // The entry may be that of a duplicate of this row, which the build has reached first.
            Entry::Unique if !self.complete => {
                let txn = &mut run.cx.txn;
                match txn.lock_row(self.tree, key, RowLock::Update, Wait::Block).await.sql()? {
                    Some(holder) if *holder == *row_key => txn.delete(self.tree, key).await.sql(),
                    _ => Ok(()),
                }
            }
            Entry::Unique => run.cx.txn.delete(self.tree, key).await.sql(),
            Entry::Plain => run.cx.txn.write_unlocked(self.tree, key, None).await.sql(),
        }
    }
}
