//! Reading and writing whole tables, for `COPY` and DDL.

use std::ops::Bound;
use std::sync::Arc;

use ledgerline_catalog::row_format::long_key::{
    refuse_if_compressible, refuse_if_only_row_key_overflows,
};
use ledgerline_catalog::row_format::{Layout, Rows};
use ledgerline_catalog::{ColumnId, EngineResult, ForeignKey, Function, Index, Relation};
use ledgerline_engine::{Cursor, Direction, LockMode, LockName, Snapshot, Wait};
use ledgerline_planner::expr::{Expr, Kind, lower_over_table};
use ledgerline_planner::write_rules::{IndexRule, Target};
use ledgerline_planner::{Command, bind};
use ledgerline_value::{Result, Value, Volatility, apply_typmod};

use super::row::{
    Entry, can_insert_at_once, fire_before_statement, index_entry, index_values, insert_row,
    insert_row_at_once, prepare_row, prepare_row_at_once, queue_after_statement, route,
};
use super::{InUse, Writing, foreign_key, violation};
use crate::Context;
use crate::exec::foresight::foresee_insert;
use crate::exec::{BATCH_ROWS, Run, RunState, Sorter};
use crate::scalar::Scalar;

/// Inserts rows as `INSERT` does. The caller holds the table's lock and has checked privileges.
/// The relation need not be in the catalog.
pub struct TableWriter {
    /// Rows that do not pass it, once they have their defaults, are left out.
    pub condition: Option<Arc<Scalar>>,
    target: Target,
    given: Vec<ColumnId>,
    defaults: Vec<(ColumnId, Expr)>,
    writing: Writing,
    row: Vec<Value>,
    state: RunState,
    in_catalog: bool,
    /// Whether its snapshot is older than the table's trees, and so cannot read them.
    has_older_snapshot: bool,
    can_insert_at_once: bool,
    _in_use: InUse,
}

impl TableWriter {
    /// Rows will give `columns`; the others take their defaults.
    pub async fn new(cx: &mut Context, table: &Relation, columns: &[ColumnId]) -> Result<Self> {
        let mut writer = TableWriter::compile(cx, table, columns)?;
        writer.in_catalog = true;
        for key in &writer.target.parents {
            let name = LockName::Object(key.parent.into());
            cx.txn.lock(name, LockMode::RowShare, Wait::Block).await.sql()?;
        }
        // A parent may have been given new trees during the wait.
        cx.refresh_catalog().await?;
        writer
            .target
            .parents
            .iter()
            .try_for_each(|key| cx.catalog.confirm_unaltered(key.parent))?;
        // Only stable functions read with it, and a long load should keep none needlessly.
        let is_stable_call = |expr: &Expr| matches!(&expr.kind, Kind::Routine(it) if it.volatility == Volatility::Stable);
        let targets = || writer.target.leaves().iter().chain(std::slice::from_ref(&writer.target));
        let checks = targets().flat_map(|it| &it.checks).map(|(_, check)| check);
        let mut expressions = writer.defaults.iter().map(|(_, default)| default).chain(checks);
        let mut triggers =
            targets().filter_map(|it| it.relation.table()).flat_map(|table| &table.triggers);
        let is_stable = |function: &Arc<Function>| function.volatility != Volatility::Volatile;
        if expressions.any(|expr| expr.find(&is_stable_call).is_some())
            || triggers
                .any(|it| it.on_insert && cx.catalog.function(it.function).is_some_and(is_stable))
        {
            writer.state.snapshot = Some(cx.txn.statement().sql()?);
            writer.state.open = Some(cx.exec.open_statement());
        }
        let run = &mut Run::new(cx, &[], &mut writer.state);
        fire_before_statement(&writer.target, run, &mut writer.writing.after).await?;
        Ok(writer)
    }

    /// For rewriting a table: the same, but with no triggers and no foreign key checks. A generated
    /// column that is among `columns` keeps the value that it is given.
    pub async fn for_rewrite(
        cx: &mut Context,
        table: &Relation,
        columns: &[ColumnId],
    ) -> Result<Self> {
        let mut bare = table.clone();
        if let Some(table) = bare.table_mut() {
            table.triggers.clear();
            table.foreign_keys.clear();
            (table.partition_key, table.partition_of) = (None, None);
        }
        let mut writer = TableWriter::compile(cx, &bare, columns)?;
        writer.target.generated.retain(|(id, _)| !columns.contains(id));
        // Rows that only move are no changes. Those of a table that is not in the catalog yet are new.
        if cx.catalog.relation(table.oid).is_some() {
            writer.target.capture = None;
            writer.can_insert_at_once = can_insert_at_once(&writer.target);
        }
        Ok(writer)
    }

    fn compile(cx: &mut Context, table: &Relation, columns: &[ColumnId]) -> Result<TableWriter> {
        let mut defaults = Vec::new();
        for (id, _) in table.live_columns().filter(|(id, _)| !columns.contains(id)) {
            defaults.push((
                id,
                lower_over_table(cx.plan_env(), &bind::bind_default(cx.plan_env(), table, id)?),
            ));
        }
        let target =
            Target::with_partitions(cx.plan_env(), &Arc::new(table.clone()), Command::Insert, &[])?;
        Ok(TableWriter {
            condition: None,
            can_insert_at_once: can_insert_at_once(&target),
            target,
            given: columns.to_vec(),
            defaults,
            writing: Writing::default(),
            row: vec![Value::Null; table.columns.len()],
            state: RunState::default(),
            in_catalog: false,
            has_older_snapshot: false,
            _in_use: cx.exec.tables_in_use.hold(&[table.oid]),
        })
    }

    /// What its stable functions read with, if it has any.
    pub fn snapshot(&self) -> Option<&Snapshot> {
        self.state.snapshot.as_ref()
    }

    /// Goes on with the snapshot of an earlier writer of the same statement. `has_moved` says that the
    /// table has been given new trees since.
    pub fn inherit(&mut self, cx: &Context, snapshot: Snapshot, has_moved: bool) {
        self.state.snapshot = Some(snapshot);
        self.state.open = Some(cx.exec.open_statement());
        self.has_older_snapshot = has_moved;
    }

    /// Takes values of the columns' types, leaves others in their place, and applies their
    /// modifiers. False if a trigger or the condition skipped the row.
    pub async fn insert(&mut self, cx: &mut Context, values: &mut [Value]) -> Result<bool> {
        let TableWriter { target, row, .. } = self;
        let run = &mut Run::new(cx, &[], &mut self.state);
        for (&id, value) in self.given.iter().zip(values) {
            let column = &target.relation.columns[id];
            if column.typmod < 0 {
                std::mem::swap(&mut row[id], value);
            } else {
                row[id] = apply_typmod(std::mem::take(value), &column.ty, column.typmod, false)?;
            }
        }
        for (id, default) in &self.defaults {
            row[*id] = run.eval(default, &[]).await?;
        }
        if let Some(condition) = &self.condition
            && Box::pin(condition.eval(run.cx, row)).await?.as_bool() != Some(true)
        {
            return Ok(false);
        }
        let target = route(target, run, row)?;
        if self.can_insert_at_once && run.cx.txn.is_loading(target.layout.tree) {
            prepare_row_at_once(target, run, row)?;
            if !insert_row_at_once(target, run, &mut self.writing, row)? {
                insert_row(target, run, &mut self.writing, row, &[], false).await?;
            }
        } else if prepare_row(target, run, None, row).await? {
            insert_row(target, run, &mut self.writing, row, &[], false).await?;
        } else {
            return Ok(false);
        }
        // No statement can be reading trees that the catalog does not name yet.
        if !self.in_catalog || cx.exec.open_statements() == usize::from(self.has_older_snapshot) {
            spill_load(target, cx).await?;
        }
        cx.maybe_yield().await?;
        Ok(true)
    }

    /// Tells the engine of the keys of a row that will soon be inserted.
    pub fn foresee(&mut self, cx: &mut Context, values: &[Value]) {
        self.row.fill(Value::Null);
        for (&id, value) in self.given.iter().zip(values) {
            self.row[id] = value.clone();
        }
        foresee_insert(&mut Run::new(cx, &[], &mut self.state), &self.target, &self.row);
    }

    /// Checks foreign keys and fires `AFTER` triggers.
    pub async fn finish(mut self, cx: &mut Context) -> Result<()> {
        if self.in_catalog {
            cx.catalog.confirm_in_place(&self.target.relation)?;
        }
        let run = &mut Run::new(cx, &[], &mut self.state);
        queue_after_statement(&self.target, run, &mut self.writing.after).await?;
        self.writing.after.drain(run).await
    }
}

/// Lets a load into a new table go to unpublished pages. No open statement may be reading it.
pub async fn spill_load(target: &Target, cx: &mut Context) -> Result<()> {
    cx.txn.spill(target.layout.tree).await.sql()?;
    for index in &target.indexes {
        cx.txn.spill(index.tree).await.sql()?;
    }
    Ok(())
}

/// Reads the newest version of all of a table, for DDL that holds its lock.
pub struct TableReader {
    layout: Layout,
    cursor: Cursor,
    key: Vec<u8>,
    row: Vec<Value>,
    _in_use: InUse,
}

impl TableReader {
    pub fn new(cx: &mut Context, table: &Relation) -> Result<TableReader> {
        cx.catalog.confirm_same_labels(table)?;
        let layout = Layout::of(table)?;
        let snapshot = cx.txn.latest().sql()?;
        let all = Bound::Unbounded;
        let mut cursor = cx.txn.scan(&snapshot, layout.tree, all, all, Direction::Forward);
        // `VALIDATE CONSTRAINT` lets writers in, and one could move a row behind a scan that moves on.
        if cx.txn.keeps_out(LockName::Object(table.oid.into()), LockMode::RowExclusive) {
            cursor.keep_renewing(&cx.txn);
        }
        Ok(TableReader {
            row: vec![Value::Null; layout.width],
            key: Vec::new(),
            layout,
            cursor,
            _in_use: cx.exec.tables_in_use.hold(&[table.oid]),
        })
    }

    /// Clears `out` and fills it with a batch; false at the end.
    pub async fn next(&mut self, cx: &mut Context, out: &mut Rows) -> Result<bool> {
        out.clear();
        while out.len() < BATCH_ROWS && self.advance(cx).await? {
            out.push(self.row.iter_mut().map(std::mem::take));
        }
        Ok(!out.is_empty())
    }

    async fn advance(&mut self, cx: &mut Context) -> Result<bool> {
        cx.spend(1).await?;
        let Some((key, value)) = self.cursor.next(&mut cx.txn).await.sql()? else {
            return Ok(false);
        };
        self.layout.decode(key, value, &mut self.row)?;
        key.clone_into(&mut self.key);
        Ok(true)
    }
}

/// Fills a new index's empty tree from the table, and checks that it is unique if it must be.
/// Entries are sorted first, so that each page of the tree is written once.
pub async fn build_index(cx: &mut Context, table: &Relation, index: &Index) -> Result<()> {
    let rule = IndexRule::compile(cx.plan_env(), table, index)?;
    let mut reader = TableReader::new(cx, table)?;
    let mut state = RunState::default();
    let mut sorter = Sorter::new(cx);
    let mut key = Vec::new();
    let run = &mut Run::new(cx, &[], &mut state);
    while reader.advance(run.cx).await? {
        match index_entry(&rule, run, &reader.row, &reader.key, &mut key).await? {
            Entry::Absent => {}
            Entry::Unique => sorter.push_bytes(&key, &reader.key),
            Entry::Plain => {
                refuse_if_only_row_key_overflows(&key, &reader.key)?;
                sorter.push_bytes(&key, &[])
            }
        }
        sorter.make_room().await?;
    }

    let mut sorted = sorter.finish().await?;
    let mut previous = Vec::new();
    while let Some((key, row_key)) = sorted.next()? {
        if key == previous {
            let snapshot = run.cx.txn.latest().sql()?;
            let value = run.cx.txn.get(&snapshot, reader.layout.tree, row_key).await.sql()?;
            reader.layout.decode(row_key, &value.unwrap_or_default(), &mut reader.row)?;
            let values = index_values(&rule, run, &reader.row).await?;
            return Err(violation::not_unique(run.cx, table, index, &values));
        }
        key.clone_into(&mut previous);
        refuse_if_compressible(key)?;
        run.cx.txn.check_room().sql()?;
        // Later writers of a unique index ask whether their keys are new. Only leaves that are written as
        // theirs will be get summaries that can tell (R14).
        match rule.unique {
            true => run.cx.txn.put(index.tree, key, row_key).await.sql()?,
            false => run.cx.txn.write_unlocked(index.tree, key, Some(row_key)).await.sql()?,
        }
        run.cx.txn.spill(index.tree).await.sql()?;
        run.cx.maybe_yield().await?;
    }
    if cx.txn.may_have_changed_since_snapshot(reader.layout.tree) {
        cx.catalog.withhold(index);
    }
    Ok(())
}

/// Checks the rows that `child` has against a new foreign key. The caller's locks keep writers out
/// of both tables.
pub async fn validate_foreign_key(
    cx: &mut Context,
    child: &Relation,
    parent: &Relation,
    key: &ForeignKey,
) -> Result<()> {
    let mut reader = TableReader::new(cx, child)?;
    while reader.advance(cx).await? {
        let Some(values) = foreign_key::reference(cx, child, key, &reader.row)? else { continue };
        let ([_, tree], bytes) = foreign_key::locate_parent(&cx.catalog, parent, key, &values)?;
        if cx.txn.get(reader.cursor.snapshot(), tree, &bytes).await.sql()?.is_none() {
            return Err(violation::no_parent(cx, [child, parent], key, &values));
        }
        cx.maybe_yield().await?;
    }
    Ok(())
}

/// Fails if a row of `child` refers by `key` to a row in `partition`, which is about to leave the
/// key's parent.
pub async fn confirm_unreferenced(
    cx: &mut Context,
    [child, parent, partition]: [&Relation; 3],
    key: &ForeignKey,
) -> Result<()> {
    let leaving = cx.catalog.partition_tree(partition.oid).into_iter();
    let leaving: Vec<_> = leaving.filter_map(|it| Some(it.table()?.tree)).collect();
    let mut reader = TableReader::new(cx, child)?;
    while reader.advance(cx).await? {
        let Ok(Some(values)) = foreign_key::reference(cx, child, key, &reader.row) else {
            continue;
        };
        let ([rows, index], bytes) = foreign_key::locate_parent(&cx.catalog, parent, key, &values)?;
        if leaving.contains(&rows)
            && cx.txn.get(reader.cursor.snapshot(), index, &bytes).await.sql()?.is_some()
        {
            return Err(violation::partition_referenced(cx, [child, partition], key, &values));
        }
    }
    Ok(())
}
