//! Reading and writing whole tables, for `COPY` and DDL.

use std::ops::Bound;
use std::sync::Arc;

use ledgerline_catalog::row_format::{Layout, Rows};
use ledgerline_catalog::{ColumnId, EngineResult, ForeignKey, Relation};
use ledgerline_engine::{Cursor, Direction, LockMode, LockName, Snapshot, TreeId, Wait};
use ledgerline_planner::expr::{Expr, lower_over_table};
use ledgerline_planner::write_rules::Target;
use ledgerline_planner::{Command, WriteEffects, bind};
use ledgerline_value::{Result, Value, apply_typmod};

use super::row::{
    can_insert_at_once, draw_hidden_key, encode_new_key, fire_before_statement, insert_row,
    insert_row_at_once, prepare_row, prepare_row_at_once, queue_after_statement, route,
};
use super::{InUse, Writing, foreign_key, violation};
use crate::Context;
use crate::exec::scan::foresight::foresee_insert;
use crate::exec::spill::append_record;
use crate::exec::{BATCH_ROWS, Run, RunState};
use crate::parallel::{Pass, Visit, Visitor};

/// Inserts rows as `INSERT` does. The caller holds the table's lock and has checked privileges.
/// The relation need not be in the catalog.
pub struct TableWriter {
    /// Rows that do not pass it, once they have their defaults, are left out.
    condition: Option<Expr>,
    target: Target,
    given: Vec<ColumnId>,
    /// What tests the domains in the given columns, if their values come from outside.
    domain_tests: Vec<Expr>,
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
    /// Rows will give `columns`; the others take their defaults. `condition` is over the table's row.
    pub async fn new(
        cx: &mut Context,
        table: &Relation,
        columns: &[ColumnId],
        condition: Option<Expr>,
    ) -> Result<Self> {
        let mut writer = TableWriter::compile(cx, table, columns)?;
        writer.in_catalog = true;
        writer.condition = condition;
        writer.domain_tests =
            bind::input_domain_tests(cx.plan_env(), table, columns, &cx.session.excused_checks)?;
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
        // A long load should keep no snapshot needlessly.
        if writer.effects(cx).reads_snapshot {
            writer.state.snapshot = Some(cx.txn.statement().sql()?);
            writer.state.open = Some(cx.session.open_statement());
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
            writer.can_insert_at_once =
                can_insert_at_once(&writer.target, writer.target.effects(&cx.catalog));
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
        let mut target =
            Target::with_partitions(cx.plan_env(), &Arc::new(table.clone()), Command::Insert, &[])?;
        if cx.session.is_subscriber {
            target.drop_triggers_and_foreign_keys();
            target.excuse_checks(&cx.session.excused_checks);
        }
        Ok(TableWriter {
            condition: None,
            can_insert_at_once: can_insert_at_once(&target, target.effects(&cx.catalog)),
            target,
            given: columns.to_vec(),
            domain_tests: Vec::new(),
            defaults,
            writing: Writing::default(),
            row: vec![Value::Null; table.columns.len()],
            state: RunState::default(),
            in_catalog: false,
            has_older_snapshot: false,
            _in_use: cx.exec.tables_in_use.hold(&[table.oid]),
        })
    }

    /// Sums up all that [`TableWriter::insert`] and [`TableWriter::finish`] may run.
    fn effects(&self, cx: &Context) -> WriteEffects {
        let defaults = self.defaults.iter().map(|(_, default)| default);
        let own = defaults.chain(&self.domain_tests).chain(&self.condition);
        self.target.effects(&cx.catalog) | own.map(WriteEffects::of).collect()
    }

    /// What its stable functions read with, if it has any.
    pub fn snapshot(&self) -> Option<&Snapshot> {
        self.state.snapshot.as_ref()
    }

    /// Goes on with the snapshot of an earlier writer of the same statement. `has_moved` says that the
    /// table has been given new trees since.
    pub fn inherit(&mut self, cx: &Context, snapshot: Snapshot, has_moved: bool) {
        self.state.snapshot = Some(snapshot);
        self.state.open = Some(cx.session.open_statement());
        self.has_older_snapshot = has_moved;
    }

    /// Takes values of the columns' types, leaves others in their place, and applies their
    /// modifiers. False if a trigger or the condition skipped the row.
    pub async fn insert(&mut self, cx: &mut Context, values: &mut [Value]) -> Result<bool> {
        let (target, row) = (&self.target, &mut self.row);
        let run = &mut Run::new(cx, &[], &mut self.state);
        // A rewrite has chosen its role already.
        let take_role_for = |cx: &mut Context, target| match self.in_catalog {
            true => cx.take_role_for(target),
            false => Ok(()),
        };
        take_role_for(run.cx, target)?;
        place_values(target, &self.given, values, row)?;
        for test in &self.domain_tests {
            run.eval(test, row).await?;
        }
        for (id, default) in &self.defaults {
            row[*id] = run.eval(default, &[]).await?;
        }
        if let Some(condition) = &self.condition
            && run.truth(condition, row).await? != Some(true)
        {
            return Ok(false);
        }
        let target = route(target, run, row)?;
        take_role_for(run.cx, target)?;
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
        if may_spill(cx, self.in_catalog, self.has_older_snapshot) {
            spill_load(target, cx).await?;
        }
        cx.maybe_yield().await?;
        Ok(true)
    }

    /// Returns what lets workers do the first half of [`TableWriter::insert`], unless a row needs the session.
    pub fn encoder(&self, cx: &mut Context) -> Result<Option<RowEncoder>> {
        let (target, effects) = (&self.target, self.effects(cx));
        if effects.waits || effects.varies || self.condition.is_some() || !target.writes_one_tree()
        {
            return Ok(None);
        }
        let TableWriter { target, given, defaults, .. } =
            TableWriter::compile(cx, &target.relation, &self.given)?;
        Ok(Some(RowEncoder { target, given, domain_tests: self.domain_tests.clone(), defaults }))
    }

    /// Inserts a row from its [`RowEncoder`].
    #[inline]
    pub async fn insert_encoded(
        &mut self,
        cx: &mut Context,
        key: &[u8],
        value: &[u8],
    ) -> Result<()> {
        let layout = &self.target.layout;
        cx.txn.check_room().sql()?;
        if key.is_empty() {
            draw_hidden_key(cx, &mut self.writing.key).await?;
        }
        let key = if key.is_empty() { &self.writing.key } else { key };
        if !cx.txn.insert_next_row(layout.tree, key, value).sql()?
            && cx.txn.insert(layout.tree, key, value).await.sql()?.is_some()
        {
            layout.decode(key, value, &mut self.row)?;
            return Err(violation::duplicate_row(cx, &self.target.relation, &self.row));
        }
        cx.session.count(layout.tree, crate::session::TreeEvent::Insert, 1);
        if may_spill(cx, self.in_catalog, self.has_older_snapshot) {
            spill_load(&self.target, cx).await?;
        }
        cx.maybe_yield().await
    }

    /// Whether its rows seem to go all over a tree that is not cached.
    pub fn wants_foresight(&self, cx: &Context) -> bool {
        let layout = &self.target.layout;
        !layout.key.is_empty() && cx.txn.expects_misses() && !cx.txn.is_loading(layout.tree)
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
            self.target.confirm_in_place(&cx.catalog)?;
        }
        let run = &mut Run::new(cx, &[], &mut self.state);
        queue_after_statement(&self.target, run, &mut self.writing.after).await?;
        self.writing.after.drain(run).await
    }
}

/// Moves `values` to the `given` columns of `row`, and applies their modifiers.
#[inline]
fn place_values(
    target: &Target,
    given: &[ColumnId],
    values: &mut [Value],
    row: &mut [Value],
) -> Result<()> {
    for (&id, value) in given.iter().zip(values) {
        let column = &target.relation.columns[id];
        if column.typmod < 0 {
            std::mem::swap(&mut row[id], value);
        } else {
            row[id] = apply_typmod(std::mem::take(value), &column.ty, column.typmod, false)?;
        }
    }
    Ok(())
}

/// Completes, checks and encodes the rows of a [`TableWriter`], on any thread.
pub struct RowEncoder {
    target: Target,
    given: Vec<ColumnId>,
    domain_tests: Vec<Expr>,
    defaults: Vec<(ColumnId, Expr)>,
}

impl RowEncoder {
    pub fn table(&self) -> &Relation {
        &self.target.relation
    }

    pub fn columns(&self) -> &[ColumnId] {
        &self.given
    }

    /// Appends the row to `out` as a record. Its key is empty if the table has none.
    pub fn encode(
        &self,
        cx: &mut Context,
        values: &mut [Value],
        (state, writing, row): &mut (RunState, Writing, Vec<Value>),
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let (target, run) = (&self.target, &Run::new(cx, &[], state));
        row.resize(target.relation.columns.len(), Value::Null);
        place_values(target, &self.given, values, row)?;
        for test in &self.domain_tests {
            test.eval(&run.scope(row))?;
        }
        for (id, default) in &self.defaults {
            row[*id] = default.eval(&run.scope(row))?;
        }
        prepare_row_at_once(target, run, row)?;
        let mut key = std::mem::take(&mut writing.key);
        if !target.layout.key.is_empty() {
            encode_new_key(target, row, &mut key)?;
        }
        append_record(out, &key, writing.encode(&target.layout, row)?);
        writing.key = key;
        Ok(())
    }
}

/// No statement can be reading trees that the catalog does not name yet.
#[inline]
fn may_spill(cx: &Context, in_catalog: bool, has_older_snapshot: bool) -> bool {
    !in_catalog || cx.session.open_statements() == usize::from(has_older_snapshot)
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
        Ok(true)
    }
}

/// Looks up the parent of each row of a foreign key's table.
struct Parents {
    layout: Layout,
    child: Relation,
    parent: Relation,
    key: ForeignKey,
    /// A partition that no row may refer to, with its tables' trees. Without one, every row needs its parent.
    leaving: Option<(Relation, Vec<TreeId>)>,
}

impl Visitor for Parents {
    type Output = ();

    async fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        (): &mut (),
    ) -> Result<usize> {
        visit.decode(&self.layout, key, value)?;
        let (Parents { child, parent, key, leaving, .. }, cx) = (self, &mut *visit.run.cx);
        let values = match foreign_key::reference(cx, child, key, &visit.row) {
            Ok(Some(values)) => values,
            Err(error) if leaving.is_none() => return Err(error),
            _ => return Ok(0),
        };
        let ([rows, index], bytes) = foreign_key::locate_parent(&cx.catalog, parent, key, &values)?;
        if leaving.as_ref().is_some_and(|(_, trees)| !trees.contains(&rows)) {
            return Ok(0);
        }
        match (cx.txn.get(visit.snapshot, index, &bytes).await.sql()?, leaving) {
            (None, None) => Err(violation::no_parent(cx, [child, parent], key, &values)),
            (Some(_), Some((partition, _))) => {
                Err(violation::partition_referenced(cx, [child, partition], key, &values))
            }
            _ => Ok(0),
        }
    }
}

async fn look_up_parents(
    cx: &mut Context,
    [child, parent]: [&Relation; 2],
    key: &ForeignKey,
    leaving: Option<(Relation, Vec<TreeId>)>,
) -> Result<()> {
    let (layout, key) = (Layout::of(child)?, key.clone());
    let parents = Parents { layout, child: child.clone(), parent: parent.clone(), key, leaving };
    Pass::over_table(cx, child, Arc::new(parents)).await?.finish(cx).await
}

/// Checks the rows that `child` has against a new foreign key. The caller's locks keep writers out
/// of both tables.
pub async fn validate_foreign_key(
    cx: &mut Context,
    child: &Relation,
    parent: &Relation,
    key: &ForeignKey,
) -> Result<()> {
    look_up_parents(cx, [child, parent], key, None).await
}

/// Fails if a row of `child` refers by `key` to a row in `partition`, which is about to leave the
/// key's parent.
pub async fn confirm_unreferenced(
    cx: &mut Context,
    [child, parent, partition]: [&Relation; 3],
    key: &ForeignKey,
) -> Result<()> {
    let leaving = cx.catalog.partition_tree(partition.oid).into_iter();
    let trees = leaving.filter_map(|it| Some(it.table()?.tree)).collect();
    look_up_parents(cx, [child, parent], key, Some((partition.clone(), trees))).await
}
