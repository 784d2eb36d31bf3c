//! Running `INSERT`, `UPDATE` and `DELETE`.
//!
//! A row to change is found in the statement's snapshot, and then locked, which gives its newest
//! version. If that differs, the statement's condition is tested again, as in PostgreSQL's READ
//! COMMITTED; at the other levels the engine has refused the lock by then.

use std::borrow::Cow;
use std::cell::RefCell;

use ledgerline_engine::{Blob, Followed, Isolation, RowLock, Wait};
use ledgerline_value::{Result, Value, error};

use super::unfenced::EarlyWrites;
use super::{BATCH_ROWS, Reader, Run, Spool};
use crate::catalog::{ColumnId, ReferentialAction};
use crate::expr::{Expr, identical};
use crate::logical::{Assignments, ConflictUpdate};
use crate::plan::{Change, Found, Insert, KeyRange, Victims, WriteAction, WritePlan};
use crate::table::{AfterQueue, Conflict, Target, Writing};
use crate::{EngineResult, Rows, engine_error};

/// The buffers that a statement needs.
#[derive(Default)]
pub struct Scratch {
    pub writing: Writing,
    /// The row as it is, followed by the columns of `FROM`, `USING` or `excluded`.
    pub old: Vec<Value>,
    pub(super) new: Vec<Value>,
    pub rows: Rows,
}

thread_local! {
    /// Kept by thread and not by connection, so that they are in the processor's cache.
    #[allow(clippy::vec_box, reason = "they are moved in and out for every statement")]
    static SPARE: RefCell<Vec<Box<Scratch>>> = const { RefCell::new(Vec::new()) };
}

impl Scratch {
    const MOST_SPARE: usize = 64;
    const MOST_BYTES: usize = 4096;

    #[inline]
    pub fn take() -> Box<Scratch> {
        SPARE.with_borrow_mut(Vec::pop).unwrap_or_default()
    }

    /// Only after its statement has succeeded, so that it holds nothing unfinished.
    #[inline]
    pub fn put_back(mut self: Box<Scratch>) {
        self.old.clear();
        self.new.clear();
        self.rows.clear();
        SPARE.with_borrow_mut(|spare| {
            if spare.len() < Scratch::MOST_SPARE
                && self.writing.buffer_bytes() <= Scratch::MOST_BYTES
            {
                spare.push(self);
            }
        });
    }
}

/// The rows that a write has found, which it locks one by one.
pub(super) struct FoundRows<'p> {
    pub source: Reader<'p>,
    pub early_writes: EarlyWrites,
}

impl<'p> FoundRows<'p> {
    pub fn open(found: &'p Found) -> Self {
        let early_writes = EarlyWrites::new(found.follows_calls);
        FoundRows { source: Reader::open(&found.source), early_writes }
    }

    #[inline]
    pub async fn has_row(&mut self, run: &mut Run<'_>) -> Result<bool> {
        let writes = run.cx.exec.writes;
        let has_row = self.source.has_row(run, BATCH_ROWS).await?;
        self.early_writes.note(writes, &run.cx.exec);
        Ok(has_row)
    }
}

/// One run of a [`WritePlan`].
pub(super) struct Writer<'a> {
    pub plan: &'a WritePlan,
    pub scratch: &'a mut Scratch,
    returned: Option<&'a mut Spool>,
    pub count: u64,
    /// Whether it stops after its first row, for another [`Writer`] to go on.
    pauses: bool,
}

impl WritePlan {
    /// Writes the rows, and counts them. [`WritePlan::finish`] must follow. The last row of
    /// `RETURNING` is also left in `scratch.rows`.
    pub async fn run(
        &self,
        run: &mut Run<'_>,
        scratch: &mut Scratch,
        returned: Option<&mut Spool>,
    ) -> Result<u64> {
        if self.has_statement_triggers() {
            Box::pin(self.begin(run, &mut scratch.writing.after)).await?;
        }
        self.write_rows(run, scratch, returned).await
    }

    #[inline]
    pub(super) async fn write_rows(
        &self,
        run: &mut Run<'_>,
        scratch: &mut Scratch,
        returned: Option<&mut Spool>,
    ) -> Result<u64> {
        let mut writer = Writer::new(self, scratch, returned);
        match &self.action {
            WriteAction::Insert(insert) => match &insert.source {
                Some(source) => {
                    Box::pin(writer.insert_all(run, insert, &mut Reader::open(source))).await?
                }
                None => {
                    for row in &insert.rows {
                        writer.insert(run, insert, row, &[]).await?;
                        run.cx.breathe().await?;
                    }
                }
            },
            WriteAction::Change(change) => match &change.victims {
                Victims::One(key) => writer.change_one(run, change, key).await?,
                Victims::Found(found) => {
                    let source = &mut FoundRows::open(found);
                    Box::pin(writer.change_all(run, change, &found.tested, source)).await?
                }
            },
            WriteAction::Merge(merge) => Box::pin(writer.merge(run, merge)).await?,
        }
        Ok(writer.count)
    }

    /// Checks foreign keys and fires `AFTER` triggers, once all the statement's writes are made.
    #[inline]
    pub async fn finish(&self, run: &mut Run<'_>, scratch: &mut Scratch) -> Result<()> {
        run.cx.catalog.confirm_in_place(&self.target.relation)?;
        let after = &mut scratch.writing.after;
        if after.is_empty() && !self.has_statement_triggers() {
            return Ok(());
        }
        Box::pin(async {
            self.end(run, after).await?;
            after.drain(run).await
        })
        .await
    }

    /// Fires the `BEFORE` statement triggers, unless the statement already has.
    pub(super) async fn begin(&self, run: &mut Run<'_>, after: &mut AfterQueue) -> Result<()> {
        for target in [&self.target].into_iter().chain(self.other_targets()) {
            target.begin(run, after).await?;
        }
        Ok(())
    }

    pub(super) async fn end(&self, run: &mut Run<'_>, after: &mut AfterQueue) -> Result<()> {
        for target in self.other_targets().iter().rev().chain([&self.target]) {
            target.end(run, after).await?;
        }
        Ok(())
    }

    /// Whether it may fire its table's triggers or, by a foreign key's action, another table's.
    pub fn may_fire_triggers(&self) -> bool {
        let acts =
            |action| !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
        [&self.target].into_iter().chain(self.other_targets()).any(|target| {
            target.relation.table().is_some_and(|table| !table.triggers.is_empty())
                || target.children.iter().any(|key| acts(key.on_delete) || acts(key.on_update))
        })
    }

    fn has_statement_triggers(&self) -> bool {
        let has = |target: &Target| target.has_statement_triggers;
        has(&self.target) || self.other_targets().iter().any(has)
    }
}

impl<'a> Writer<'a> {
    #[inline]
    pub(super) fn new(
        plan: &'a WritePlan,
        scratch: &'a mut Scratch,
        returned: Option<&'a mut Spool>,
    ) -> Self {
        scratch.new.resize_with(plan.target.layout.width, Value::default);
        Writer { plan, scratch, returned, count: 0, pauses: false }
    }

    pub(super) fn pausing(self) -> Self {
        Writer { pauses: true, ..self }
    }

    pub(super) fn is_paused(&self) -> bool {
        self.pauses && self.count > 0
    }

    pub(super) async fn insert_all(
        &mut self,
        run: &mut Run<'_>,
        insert: &Insert,
        source: &mut Reader<'_>,
    ) -> Result<()> {
        let may_spill = insert.is_plain_load && run.cx.exec.open_statements() == 1;
        while !self.is_paused() && source.has_row(run, BATCH_ROWS).await? {
            self.insert(run, insert, &insert.rows[0], source.row()).await?;
            source.advance();
            if may_spill {
                self.plan.target.spill(run.cx).await?;
            }
            run.cx.breathe().await?;
        }
        Ok(())
    }

    pub(super) async fn insert(
        &mut self,
        run: &mut Run<'_>,
        insert: &Insert,
        exprs: &[Expr],
        input: &[Value],
    ) -> Result<()> {
        let target = &self.plan.target;
        for &id in &insert.order {
            self.scratch.new[id] = eval!(run, &exprs[id], input)?;
        }
        if !target.prepare(run, None, &mut self.scratch.new).await? {
            return Ok(());
        }
        loop {
            let Scratch { writing, new, .. } = self.scratch;
            let (arbiters, skips) = (&insert.arbiters, insert.update.is_none());
            let Some(conflict) = target.insert(run, writing, new, arbiters, skips).await? else {
                return self.wrote(run, true).await;
            };
            if Box::pin(self.resolve(run, &conflict, insert)).await? {
                return Ok(());
            }
        }
    }

    /// `ON CONFLICT`. False if the other row went away before it could be locked.
    async fn resolve(
        &mut self,
        run: &mut Run<'_>,
        conflict: &Conflict,
        insert: &Insert,
    ) -> Result<bool> {
        let update = insert.update.as_ref();
        let (txn, snapshot) = (&mut run.cx.txn, run.state.snapshot());
        let layout = &self.plan.target.layout;
        let own = txn.wrote_since(snapshot, layout.tree, &conflict.row_key);
        if !own && txn.isolation() != Isolation::ReadCommitted {
            // An index's entry outlasts a change of the row's other columns. `DO UPDATE` locks the row.
            let checks_row = conflict.tree != layout.tree && update.is_none();
            if checks_row
                && txn.wait_for_writer(layout.tree, &conflict.row_key).await.sql()?
                && !conflict.still_holds(txn).await?
            {
                return Ok(false);
            }
            let seen = txn.get(snapshot, conflict.tree, &conflict.key).await.sql()?;
            let mut has_changed = seen.as_ref() != Some(&conflict.value);
            if checks_row {
                let latest = txn.latest().sql()?;
                has_changed |= txn.get(snapshot, layout.tree, &conflict.row_key).await.sql()?
                    != txn.get(&latest, layout.tree, &conflict.row_key).await.sql()?;
            }
            // An update counts even if it left every value as it was. But PostgreSQL rewrites a table
            // to change a column's type, and then takes all its rows for the transaction's own.
            let table = self.plan.target.relation.oid;
            if !has_changed && update.is_none() && !run.cx.catalog.has_widened_a_column(table) {
                has_changed =
                    txn.is_known_to_be_rewritten(layout.tree, &conflict.row_key).await.sql()?;
            }
            if has_changed {
                return Err(engine_error(ledgerline_engine::Error::ConcurrentUpdate));
            }
        }
        let Some(ConflictUpdate { target, assignments, condition, .. }) = update else {
            run.cx.note_skipped_row();
            return Ok(true);
        };
        if own {
            return Err(error!(
                CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time"
            )
            .with_hint(
                "Ensure that no rows proposed for insertion within the same command have \
                 duplicate constrained values.",
            ));
        }
        // An upsert's lock goes by what it assigns, as in PostgreSQL.
        let lock = if target.assigns_key { RowLock::Update } else { target.lock };
        let locked = txn.lock_row(layout.tree, &conflict.row_key, lock, Wait::Block);
        let Some(value) = locked.await.sql()? else { return Ok(false) };
        if conflict.tree != layout.tree && !conflict.still_holds(txn).await? {
            return Ok(false);
        }
        let Scratch { writing, old, new, .. } = self.scratch;
        writing.key.clone_from(&conflict.row_key);
        old.clear();
        old.resize(layout.width, Value::Null);
        layout.decode(&writing.key, &value, old)?;
        old.extend_from_slice(new);
        if run.passes(condition.as_ref(), old).await? {
            self.update(run, target, assignments).await?;
        } else {
            run.cx.note_skipped_row();
        }
        Ok(true)
    }

    /// By its primary key. With no other condition, the lock itself is the only read.
    pub(super) async fn change_one(
        &mut self,
        run: &mut Run<'_>,
        change: &Change,
        key: &KeyRange,
    ) -> Result<()> {
        let target = &self.plan.target;
        let (layout, Scratch { writing, old, .. }) = (&target.layout, &mut *self.scratch);
        if !key.encode(run, &mut writing.key).await? {
            return Ok(());
        }
        // At the other levels the engine refuses to lock a row that is newer than the snapshot.
        let (txn, snapshot) = (&mut run.cx.txn, run.state.snapshot());
        if !change.is_alone
            && txn.isolation() == Isolation::ReadCommitted
            && txn.get(snapshot, layout.tree, &writing.key).await.sql()?.is_none()
        {
            return Ok(());
        }
        old.resize_with(layout.width, Value::default);
        if let Some(increments) = &change.increments
            && Box::pin(self.increment(run, change, increments)).await?
        {
            return Ok(());
        }
        let Scratch { writing, old, .. } = self.scratch;
        let mut seen = None;
        if let Some(condition) = &change.recheck {
            seen = run.cx.txn.get(run.state.snapshot(), layout.tree, &writing.key).await.sql()?;
            let Some(value) = &seen else { return Ok(()) };
            layout.decode(&writing.key, value, old)?;
            if !run.passes(Some(condition), old).await? {
                return Ok(());
            }
        }
        let lock = target.lock_for(run, change.assignments.as_ref(), &writing.key, &[]).await?;
        let (txn, snapshot, key) = (&mut run.cx.txn, run.state.snapshot(), &writing.key);
        if txn.wrote_since(snapshot, layout.tree, key) {
            if seen.is_some() || txn.get(snapshot, layout.tree, key).await.sql()?.is_some() {
                target.may_change(run, key)?;
            }
            return Ok(());
        }
        let locked = txn.lock_row_of(Some(snapshot), layout.tree, key, lock, Wait::Block);
        let mut value = locked.await.sql()?;
        if value.is_none() && txn.may_have_moved_rows(snapshot, layout.tree) {
            value = Box::pin(lock_if_returned(run, target, key)).await?;
        }
        let Some(value) = value else { return Ok(()) };
        if seen.as_ref() != Some(&value) {
            layout.decode(&writing.key, &value, old)?;
            if !run.passes(change.recheck.as_ref(), old).await? {
                return Ok(());
            }
        }
        self.change(run, change).await
    }

    pub(super) async fn change_all(
        &mut self,
        run: &mut Run<'_>,
        change: &Change,
        tested: &[ColumnId],
        found: &mut FoundRows<'_>,
    ) -> Result<()> {
        let target = &self.plan.target;
        let layout = &target.layout;
        let sweepable = self.plan.sweepable(change).filter(|_| !self.pauses);
        while !self.is_paused() && found.has_row(run).await? {
            let FoundRows { source, early_writes } = found;
            if let Some(assignments) = sweepable.filter(|_| !early_writes.has_happened) {
                /// A swept row costs about as much as scanning this many.
                const SWEPT_ROW: usize = 4;
                let swept = self.sweep(run, (change, assignments), tested, source)?;
                if swept > 0 {
                    run.cx.spend(swept * SWEPT_ROW).await?;
                    continue;
                }
            }
            source.advance();
            run.cx.breathe().await?;
            let (seen, others) = source.batch.row(source.at - 1).split_at(1 + tested.len());
            let Value::Bytea(key) = &seen[0] else { continue };
            let Scratch { writing, old, .. } = self.scratch;
            key[..].clone_into(&mut writing.key);
            if let Some(increments) =
                change.increments.as_ref().filter(|_| !early_writes.has_happened)
            {
                old.resize(layout.width, Value::Null);
                old.extend_from_slice(others);
                if Box::pin(self.increment(run, change, increments)).await? {
                    continue;
                }
            }
            let Scratch { writing, old, .. } = self.scratch;
            let lock = target.lock_for(run, change.assignments.as_ref(), key, others).await?;
            let (txn, snapshot, key) = (&mut run.cx.txn, run.state.snapshot(), &mut writing.key);
            let newest = txn.follow_and_lock(snapshot, layout.tree, key, lock, Wait::Block);
            let value = match newest.await.sql()? {
                Followed::Locked(value) => value,
                // A join may find a row twice, and only the first finding counts.
                Followed::Rewritten => {
                    target.may_change(run, &writing.key)?;
                    continue;
                }
                Followed::Gone => {
                    early_writes.allow_change()?;
                    continue;
                }
            };
            old.resize(layout.width, Value::Null);
            layout.decode(&writing.key, &value, old)?;
            old.extend_from_slice(others);
            let same = tested.iter().zip(&seen[1..]).all(|(&id, seen)| identical(&old[id], seen));
            if !same {
                early_writes.allow_change()?;
            }
            if same || run.passes(change.recheck.as_ref(), old).await? {
                self.change(run, change).await?;
            }
        }
        Ok(())
    }

    /// Updates or deletes the locked row in `old`.
    async fn change(&mut self, run: &mut Run<'_>, change: &Change) -> Result<()> {
        let target = &self.plan.target;
        if let Some(assignments) = &change.assignments {
            return self.update(run, target, assignments).await;
        }
        self.delete(run, target).await
    }

    pub(super) async fn delete(&mut self, run: &mut Run<'_>, target: &Target) -> Result<()> {
        let Scratch { writing, old, .. } = self.scratch;
        if target.may_change(run, &writing.key)?
            && target.delete(run, writing, &old[..target.layout.width]).await?
        {
            self.wrote(run, false).await?;
        }
        Ok(())
    }

    pub(super) async fn update(
        &mut self,
        run: &mut Run<'_>,
        target: &Target,
        assignments: &Assignments,
    ) -> Result<()> {
        let (width, Scratch { writing, old, new, .. }) = (target.layout.width, &mut *self.scratch);
        new.clone_from_slice(&old[..width]);
        for (id, expr) in assignments {
            new[*id] = eval!(run, expr, old)?;
        }
        // An assignment may have run a function, or another part of the statement, that wrote the
        // row. So may a trigger or a check.
        if !target.may_change(run, &writing.key)?
            || !target.prepare(run, Some(&old[..width]), new).await?
            || !target.may_change(run, &writing.key)?
        {
            return Ok(());
        }
        target.update(run, writing, &old[..width], new).await?;
        if self.plan.returning.is_some() {
            old[..width].swap_with_slice(new);
        }
        self.wrote(run, false).await
    }

    /// Counts a row, which is in `new` if it was `inserted` and otherwise in `old`.
    #[inline]
    pub(super) async fn wrote(&mut self, run: &mut Run<'_>, inserted: bool) -> Result<()> {
        self.count += 1;
        if let Some(shared) = &mut run.state.after {
            shared.take_steps(run.cx, &mut self.scratch.writing.after)?;
        }
        if let Some(exprs) = &self.plan.returning {
            let Scratch { old, new, rows, .. } = self.scratch;
            rows.clear();
            let mut row = Cow::Borrowed(if inserted { &new[..] } else { &old[..] });
            if self.plan.returns_xmax {
                let locker =
                    if inserted { 0 } else { (run.cx.transaction_id().await? as u32).max(1) };
                row = [&row[..self.plan.target.layout.width], &[locker.into()]].concat().into();
            }
            run.project(exprs, &row, rows).await?;
            self.returned.as_mut().map_or(Ok(()), |returned| returned.push(rows.last()))?;
        }
        Ok(())
    }
}

/// Locks the row that the snapshot has at `key`, if other transactions have moved it away and back.
async fn lock_if_returned(run: &mut Run<'_>, target: &Target, key: &[u8]) -> Result<Option<Blob>> {
    let (txn, snapshot, mut place) = (&mut run.cx.txn, run.state.snapshot(), key.to_vec());
    let found =
        txn.follow_and_lock(snapshot, target.layout.tree, &mut place, target.lock, Wait::Block);
    Ok(match found.await.sql()? {
        Followed::Locked(value) if place == key => Some(value),
        _ => None,
    })
}
