//! Running `INSERT`, `UPDATE` and `DELETE`.
//!
//! A row to change is found in the statement's snapshot, and then locked, which gives its newest
//! version. If that differs, the statement's condition is tested again, as in PostgreSQL's READ
//! COMMITTED; at the other levels the engine has refused the lock by then.

pub(super) mod authorship;
pub(super) mod increment;
pub(super) mod key_change;
pub(super) mod merge;
pub(super) mod sweep;
pub(super) mod write_parts;
pub(super) mod write_view;

use std::borrow::Cow;
use std::cell::RefCell;

use ledgerline_catalog::row_format::Rows;
use ledgerline_catalog::{ColumnId, EngineResult, engine_error};
use ledgerline_engine::{Blob, Followed, Isolation, RowLock, Wait};
use ledgerline_planner::expr::{Expr, identical};
use ledgerline_planner::logical::{Assignments, ConflictUpdate};
use ledgerline_planner::plan::{Change, Found, Insert, KeyRange, Victims, WriteAction, WritePlan};
use ledgerline_planner::write_rules::Target;
use ledgerline_value::{Result, Value, error};

use self::key_change::lock_for;
use self::sweep::{Swept, can_sweep, can_sweep_inserts};
use super::scan::encode_exact_key;
use super::scan::foresight::{
    Foreseen, RowsAhead, foresee_insert, foresee_read, has_rows_to_foresee,
};
use super::unfenced::EarlyWrites;
use super::{BATCH_ROWS, Reader, Run, Spool};
use crate::exec::modify::{
    AfterQueue, Checked, Conflict, Writing, check_policies, computed_columns, delete_row,
    fire_before_statement, insert_row, may_change, prepare_row, queue_after_statement, route,
    spill_load, update_row,
};
use crate::session::TreeEvent;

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

    /// Returns the buffers to this thread's pool. Call it only if the statement succeeded, since
    /// otherwise they may hold unfinished work, such as queued triggers.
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

/// Writes the rows, and counts them. [`finish_write`] must follow. The last row of
/// `RETURNING` is also left in `scratch.rows`.
pub async fn run_write(
    plan: &WritePlan,
    run: &mut Run<'_>,
    scratch: &mut Scratch,
    returned: Option<&mut Spool>,
) -> Result<u64> {
    if plan.has_statement_triggers() {
        Box::pin(begin_statement(plan, run, &mut scratch.writing.after)).await?;
    }
    write_rows(plan, run, scratch, returned).await
}

#[inline]
pub(super) async fn write_rows(
    plan: &WritePlan,
    run: &mut Run<'_>,
    scratch: &mut Scratch,
    returned: Option<&mut Spool>,
) -> Result<u64> {
    let mut writer = Writer::new(plan, scratch, returned);
    match &plan.action {
        WriteAction::Insert(insert) => match &insert.source {
            Some(source) => {
                Box::pin(writer.insert_all(run, insert, &mut Reader::open(source))).await?
            }
            None if has_rows_to_foresee(&plan.target, insert) => {
                Box::pin(writer.insert_values(run, insert)).await?
            }
            None => {
                for row in &insert.rows {
                    writer.insert(run, insert, row, &[], None).await?;
                    run.cx.maybe_yield().await?;
                }
            }
        },
        WriteAction::Change(change) => match &change.victims {
            Victims::One(key) => writer.change_one(run, change, key).await?,
            Victims::Found(found) => {
                let rows = &mut FoundRows::open(found);
                Box::pin(writer.change_all(run, change, found, rows)).await?
            }
        },
        WriteAction::Merge(merge) => Box::pin(writer.merge(run, merge)).await?,
    }
    Ok(writer.count)
}

/// Checks foreign keys and fires `AFTER` triggers, once all the statement's writes are made.
#[inline]
pub async fn finish_write(
    plan: &WritePlan,
    run: &mut Run<'_>,
    scratch: &mut Scratch,
) -> Result<()> {
    plan.target.confirm_in_place(&run.cx.catalog)?;
    let after = &mut scratch.writing.after;
    if after.is_empty() && !plan.has_statement_triggers() {
        return Ok(());
    }
    Box::pin(async {
        end_statement(plan, run, after).await?;
        after.drain(run).await
    })
    .await
}

/// Fires the `BEFORE` statement triggers, unless the statement already has.
pub(super) async fn begin_statement(
    plan: &WritePlan,
    run: &mut Run<'_>,
    after: &mut AfterQueue,
) -> Result<()> {
    for target in [&plan.target].into_iter().chain(plan.other_targets()) {
        fire_before_statement(target, run, after).await?;
    }
    Ok(())
}

pub(super) async fn end_statement(
    plan: &WritePlan,
    run: &mut Run<'_>,
    after: &mut AfterQueue,
) -> Result<()> {
    for target in plan.other_targets().iter().rev().chain([&plan.target]) {
        queue_after_statement(target, run, after).await?;
    }
    Ok(())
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

    async fn insert_values(&mut self, run: &mut Run<'_>, insert: &Insert) -> Result<()> {
        let mut ahead = RowsAhead::default();
        for (at, row) in insert.rows.iter().enumerate() {
            let rest = &insert.rows[at..];
            let drawn = ahead.advance(run, &self.plan.target, rest.len(), |it| (&rest[it], &[]));
            self.insert(run, insert, row, &[], drawn.as_deref()).await?;
            run.cx.maybe_yield().await?;
        }
        Ok(())
    }

    pub(super) async fn insert_all(
        &mut self,
        run: &mut Run<'_>,
        insert: &Insert,
        source: &mut Reader<'_>,
    ) -> Result<()> {
        let may_spill = insert.is_plain_load && run.cx.session.open_statements() == 1;
        let may_sweep = !self.pauses && can_sweep_inserts(self.plan, insert);
        let mut ahead = RowsAhead::default();
        while !self.is_paused() && source.has_row(run, BATCH_ROWS).await? {
            if may_sweep && run.cx.txn.is_loading(self.plan.target.layout.tree) {
                /// A swept row costs about as much as scanning this many.
                const SWEPT_ROW: usize = 8;
                let before = self.count;
                ahead = RowsAhead::default();
                if self.sweep_inserts(run, insert, source)? == Swept::WithRowToStore {
                    self.store(run, insert, &self.plan.target).await?;
                }
                run.cx.spend((self.count - before) as usize * SWEPT_ROW).await?;
            } else {
                let remaining = if self.pauses { 1 } else { source.remaining() };
                let row = |it| (&insert.rows[0][..], source.row_ahead(it));
                let drawn = ahead.advance(run, &self.plan.target, remaining, row);
                self.insert(run, insert, &insert.rows[0], source.row(), drawn.as_deref()).await?;
                source.advance();
            }
            if may_spill {
                spill_load(&self.plan.target, run.cx).await?;
            }
            run.cx.maybe_yield().await?;
        }
        Ok(())
    }

    /// Inserts one row. If it has been foreseen, `drawn` has the values that were drawn for it then.
    pub(super) async fn insert(
        &mut self,
        run: &mut Run<'_>,
        insert: &Insert,
        exprs: &[Expr],
        input: &[Value],
        drawn: Option<&[(ColumnId, Value)]>,
    ) -> Result<()> {
        for &id in &insert.order {
            self.scratch.new[id] = eval!(run, &exprs[id], input)?;
        }
        for (id, value) in drawn.unwrap_or_default() {
            self.scratch.new[*id] = value.clone();
        }
        let target = route(&self.plan.target, run, &self.scratch.new)?;
        if !prepare_row(target, run, None, &mut self.scratch.new).await? {
            return Ok(());
        }
        if !target.stores_rows {
            return Box::pin(self.wrote(run, true)).await;
        }
        // An upsert may well meet its row, and then wants none of the other keys.
        if run.cx.txn.expects_misses()
            && target.has_dependents()
            && drawn.is_none()
            && insert.update.is_none()
        {
            foresee_insert(run, target, &self.scratch.new);
        }
        self.store(run, insert, target).await
    }

    /// Stores the new row, which has been prepared.
    #[inline]
    async fn store(&mut self, run: &mut Run<'_>, insert: &Insert, target: &Target) -> Result<()> {
        loop {
            let Scratch { writing, new, .. } = self.scratch;
            let skips = insert.update.is_none();
            let Some(conflict) =
                insert_row(target, run, writing, new, insert.arbiters_in(target), skips).await?
            else {
                return self.wrote(run, true).await;
            };
            if Box::pin(self.resolve(run, target, &conflict, insert.update.as_ref())).await? {
                return Ok(());
            }
        }
    }

    /// Carries out `ON CONFLICT` against the row that stood in the way. Returns false if that row
    /// went away before it could be locked, in which case the insert is tried again.
    async fn resolve(
        &mut self,
        run: &mut Run<'_>,
        inserted: &Target,
        conflict: &Conflict,
        update: Option<&ConflictUpdate>,
    ) -> Result<bool> {
        let txn = &mut run.cx.txn;
        let snapshot = run.state.snapshot();
        let layout = &inserted.layout;
        let own = txn.wrote_since(snapshot, layout.tree, &conflict.row_key).sql()?;
        // Above READ COMMITTED, a conflict with a row that the snapshot does not show is a
        // serialization failure.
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
            let table = inserted.relation.oid;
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
        let target = target.beside(inserted);
        // As in PostgreSQL, the lock goes by the columns that are assigned, and not by their values.
        let lock = if target.assigns_key { RowLock::Update } else { target.lock };
        let locked = txn.lock_row(layout.tree, &conflict.row_key, lock, Wait::Block);
        let Some(value) = locked.await.sql()? else { return Ok(false) };
        // While this waited for the lock, the row may have given up the unique key that conflicted.
        if conflict.tree != layout.tree && !conflict.still_holds(txn).await? {
            return Ok(false);
        }
        let Scratch { writing, old, new, .. } = self.scratch;
        // The condition and the assignments see the existing row, followed by `excluded`.
        writing.key.clone_from(&conflict.row_key);
        old.clear();
        old.resize(layout.width, Value::Null);
        layout.decode(&writing.key, &value, old)?;
        old.extend_from_slice(new);
        check_policies(target, run, Checked::Conflicting, old).await?;
        if run.passes(condition.as_ref(), old).await? {
            check_policies(target, run, Checked::Upserted, old).await?;
            self.update(run, target, assignments).await?;
        } else {
            run.cx.note_skipped_row();
        }
        Ok(true)
    }

    /// Updates or deletes one row by its primary key. If there is no other condition, taking the
    /// lock is the only read.
    pub(super) async fn change_one(
        &mut self,
        run: &mut Run<'_>,
        change: &Change,
        key: &KeyRange,
    ) -> Result<()> {
        let mut target = &self.plan.target;
        if let Some(routes) = &target.routes {
            let Some(leaf) = Box::pin(self.leaf_with_key(run, routes, key)).await? else {
                return Ok(());
            };
            target = leaf;
        }
        let (layout, Scratch { writing, old, .. }) = (&target.layout, &mut *self.scratch);
        if !encode_exact_key(key, run, &mut writing.key).await? {
            return Ok(());
        }
        run.cx.session.count(layout.tree, TreeEvent::IndexScan, 1);
        // At the other levels the engine refuses to lock a row that is newer than the snapshot.
        let txn = &mut run.cx.txn;
        let snapshot = run.state.snapshot();
        if !change.is_alone
            && txn.isolation() == Isolation::ReadCommitted
            && txn.get(snapshot, layout.tree, &writing.key).await.sql()?.is_none()
        {
            return Ok(());
        }
        old.resize_with(layout.width, Value::default);
        // An update that only adds to columns may be able to do without queueing for the row (R15).
        if let Some(increments) = change.increments_in(target)
            && Box::pin(self.increment(run, target, change, increments)).await?
        {
            run.cx.session.count(layout.tree, TreeEvent::IndexRow, 1);
            return Ok(());
        }
        let Scratch { writing, old, .. } = self.scratch;
        // Test any further condition in the snapshot first, so that a row which fails it is not
        // locked.
        let mut seen = None;
        if let Some(condition) = &change.recheck {
            seen = run.cx.txn.get(run.state.snapshot(), layout.tree, &writing.key).await.sql()?;
            let Some(value) = &seen else { return Ok(()) };
            run.cx.session.count(layout.tree, TreeEvent::IndexRow, 1);
            layout.decode(&writing.key, value, old)?;
            if !run.passes(Some(condition), old).await? {
                return Ok(());
            }
        }
        let lock = lock_for(target, run, change.assignments.as_ref(), &writing.key, &[]).await?;
        let txn = &mut run.cx.txn;
        let snapshot = run.state.snapshot();
        let key = &writing.key;
        if txn.wrote_since(snapshot, layout.tree, key).sql()? {
            if seen.is_some() || txn.get(snapshot, layout.tree, key).await.sql()?.is_some() {
                may_change(target, run, key)?;
            }
            return Ok(());
        }
        // Lock the row, which gives its newest version, and test that too if it is another.
        let locked = txn.lock_row_of(Some(snapshot), layout.tree, key, lock, Wait::Block);
        let mut value = locked.await.sql()?;
        if value.is_none() && txn.may_have_moved_rows(snapshot, layout.tree) {
            value = Box::pin(lock_if_returned(run, target, key)).await?;
        }
        let Some(value) = value else { return Ok(()) };
        run.cx.session.count(layout.tree, TreeEvent::IndexRow, seen.is_none().into());
        if seen.as_ref() != Some(&value) {
            layout.decode(&writing.key, &value, old)?;
            if !run.passes(change.recheck.as_ref(), old).await? {
                return Ok(());
            }
        }
        self.change(run, target, change).await
    }

    /// Updates or deletes the rows that `source` finds. Each of its rows has the key, then the
    /// `tested` columns as the snapshot had them, and then the columns of `FROM` or `USING`.
    pub(super) async fn change_all(
        &mut self,
        run: &mut Run<'_>,
        change: &Change,
        Found { tested, .. }: &Found,
        found: &mut FoundRows<'_>,
    ) -> Result<()> {
        let named = &self.plan.target;
        if !named.stores_rows {
            return Box::pin(self.change_by_triggers(run, change, found)).await;
        }
        let is_sweepable = can_sweep(self.plan, change) && !self.pauses;
        let mut foreseen = Foreseen::default();
        while !self.is_paused() && found.has_row(run).await? {
            let FoundRows { source, early_writes } = found;
            if is_sweepable && !early_writes.has_happened {
                /// A swept row costs about as much as scanning this many.
                const SWEPT_ROW: usize = 4;
                let swept = self.sweep(run, change, tested, source)?;
                if swept > 0 {
                    foreseen = Foreseen::default();
                    run.cx.spend(swept * SWEPT_ROW).await?;
                    continue;
                }
            }
            for ahead in foreseen.advance(run, if self.pauses { 1 } else { source.remaining() }) {
                if let Value::Bytea(key) = &source.row_ahead(ahead)[0] {
                    let (target, key) = named.of_row(key);
                    foresee_read(run, target.layout.tree, key);
                }
            }
            source.advance();
            run.cx.maybe_yield().await?;
            let (seen, others) = source.batch.row(source.at - 1).split_at(1 + tested.len());
            let Value::Bytea(key) = &seen[0] else { continue };
            let (target, key) = named.of_row(key);
            let layout = &target.layout;
            let Scratch { writing, old, .. } = self.scratch;
            key[..].clone_into(&mut writing.key);
            if let Some(increments) =
                change.increments_in(target).filter(|_| !early_writes.has_happened)
            {
                old.resize(layout.width, Value::Null);
                old.extend_from_slice(others);
                if Box::pin(self.increment(run, target, change, increments)).await? {
                    continue;
                }
            }
            // Lock the row's newest version, following it if its key has changed. If a tested column
            // differs from the snapshot's, test the condition again (PostgreSQL's EvalPlanQual).
            let Scratch { writing, old, .. } = self.scratch;
            let lock = lock_for(target, run, change.assignments.as_ref(), key, others).await?;
            let txn = &mut run.cx.txn;
            let snapshot = run.state.snapshot();
            let key = &mut writing.key;
            let newest = txn.follow_and_lock(snapshot, layout.tree, key, lock, Wait::Block);
            let value = match newest.await.sql()? {
                Followed::Locked(value) => value,
                // A join may find a row twice, and only the first finding counts.
                Followed::Rewritten => {
                    may_change(target, run, &writing.key)?;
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
                self.change(run, target, change).await?;
            }
        }
        Ok(())
    }

    /// Updates or deletes the locked row in `old`.
    async fn change(&mut self, run: &mut Run<'_>, target: &Target, change: &Change) -> Result<()> {
        match &change.assignments {
            Some(assignments) => self.update(run, target, assignments).await?,
            None => self.delete(run, target).await?,
        }
        run.take_role_for(&self.plan.target);
        Ok(())
    }

    pub(super) async fn delete(&mut self, run: &mut Run<'_>, target: &Target) -> Result<()> {
        let Scratch { writing, old, .. } = self.scratch;
        run.take_role_for(target);
        if may_change(target, run, &writing.key)?
            && delete_row(target, run, writing, &old[..target.layout.width]).await?
        {
            self.wrote(run, false).await?;
        }
        Ok(())
    }

    /// Updates the locked row in `old`.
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
        run.take_role_for(target);
        // An assignment may have run a function, or another part of the statement, that wrote the
        // row. So may a trigger or a check.
        if let Some(moves) = &target.moves {
            if !Box::pin(self.update_or_move(run, target, moves)).await? {
                return Ok(());
            }
        } else if !may_change(target, run, &writing.key)?
            || !prepare_row(target, run, Some(&old[..width]), new).await?
            || !may_change(target, run, &writing.key)?
        {
            return Ok(());
        } else {
            let computed = computed_columns(target, assignments);
            update_row(target, run, writing, &old[..width], new, computed).await?;
        }
        if self.plan.reads_written_rows() {
            self.scratch.old[..width].swap_with_slice(&mut self.scratch.new);
        }
        self.wrote(run, false).await
    }

    /// Counts a written row, and computes its `RETURNING` list. The row is in `scratch.new` if it
    /// was `inserted`, and otherwise in `scratch.old`.
    #[inline]
    pub(super) async fn wrote(&mut self, run: &mut Run<'_>, inserted: bool) -> Result<()> {
        self.count += 1;
        if !self.plan.view_checks.is_empty() {
            Box::pin(self.check_views(run, inserted)).await?;
        }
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
    let txn = &mut run.cx.txn;
    let snapshot = run.state.snapshot();
    let mut place = key.to_vec();
    let found =
        txn.follow_and_lock(snapshot, target.layout.tree, &mut place, target.lock, Wait::Block);
    Ok(match found.await.sql()? {
        Followed::Locked(value) if place == key => Some(value),
        _ => None,
    })
}
