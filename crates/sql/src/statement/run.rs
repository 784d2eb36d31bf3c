//! Running a compiled statement.
//!
//! A write that returns at most one row, a `SELECT` without `FROM` and a read of one key are run in
//! place, in pooled buffers. Only other queries build a tree of operators.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::row_format::Rows;
use ledgerline_catalog::{EngineResult, ForeignKey, ReferentialAction};
use ledgerline_engine::{LockMode, LockName, Snapshot, Wait};
use ledgerline_planner::Body;
use ledgerline_planner::plan::{Op, PlanNode, WritePlan};
use ledgerline_value::{Result, SqlError, Value, bail};

use super::{KeysToPrefetch, Plan};
use crate::Context;
use crate::exec::modify::AfterQueue;
use crate::exec::{
    self, BATCH_ROWS, Locker, Role, Run, RunState, Scratch, Source, Spool, SpoolReader,
    finish_write, run_write, run_write_part,
};

pub enum Outcome {
    /// With the number of rows returned or written.
    Done(u64),
    More(Portal),
    /// Nothing ran: `cx.catalog` has moved on. Compile the statement again.
    Stale,
}

/// Locks the plan's tables, takes the statement's snapshot, and runs it. `out` is cleared, and
/// gets at most `max_rows`, and at most one batch. Writes always run to their end in this call, but
/// a query that is asked for no rows only takes its locks and its snapshot.
pub async fn execute(
    cx: &mut Context,
    plan: &Arc<Plan>,
    params: &[Value],
    out: &mut Rows,
    max_rows: usize,
) -> Result<Outcome> {
    out.clear();
    let mut state = RunState::default();
    if !plan.admit(cx, &mut state).await? {
        return Ok(Outcome::Stale);
    }
    if plan.is_plain_query() && max_rows > 0 && cx.session.request.call_depth == 0 {
        cx.txn.confirm_ahead();
    }
    // A routine has announced the keys of all its statements together.
    if plan.key_templates.len() > 1 && plan.explain.is_none() && cx.session.request.call_depth == 0
    {
        let mut expected = KeysToPrefetch::default();
        expected.add(cx, plan, params);
        expected.announce(cx);
    }
    let tuned = match &plan.tuning {
        Some(tuning) => Box::pin(tuning.choose(cx, plan, params)).await?,
        None => None,
    };
    let chosen = tuned.as_ref().unwrap_or(plan);
    if plan.writes.is_empty() && plan.explain.is_none() {
        let run = &mut Run::new(cx, params, &mut state);
        match &chosen.body {
            Body::Write(write)
                if write.returning.is_none() || max_rows > 0 && write.is_single() =>
            {
                return write_in_place(run, write, out).await.map(Outcome::Done);
            }
            Body::Query(node) if max_rows > 0 && read_in_place(run, node, out).await? => {
                return Ok(Outcome::Done(out.len() as u64));
            }
            _ => {}
        }
    }
    open_portal(cx, [plan, chosen], params, state, out, max_rows).await
}

/// As [`execute`] for one row, but a write that fails first gives the rows that it had returned. The
/// caller must read on, one row at a time, since only that brings the error.
pub(crate) async fn execute_failing_late(
    cx: &mut Context,
    plan: &Arc<Plan>,
    params: &[Value],
    out: &mut Rows,
) -> Result<Outcome> {
    out.clear();
    let mut state = RunState::default();
    if !plan.admit(cx, &mut state).await? {
        return Ok(Outcome::Stale);
    }
    state.fails_late = true;
    open_portal(cx, [plan, plan], params, state, out, 1).await
}

/// Runs a statement that enforces a foreign key, on the newest committed rows. `None` if it is stale.
pub(crate) fn execute_on_latest<'a>(
    cx: &'a mut Context,
    plan: &'a Plan,
    params: &'a [Value],
    after: &'a mut AfterQueue,
) -> BoxFuture<'a, Result<Option<u64>>> {
    let mut future = Box::pin(async move {
        let mut state = RunState::default();
        state.open = Some(cx.session.open_statement());
        if !plan.admit(cx, &mut state).await? {
            return Ok(None);
        }
        state.snapshot = Some(cx.txn.latest().sql()?);
        let run = &mut Run::new(cx, params, &mut state);
        if let Body::Write(write) = &plan.body {
            run.state.is_key_action = true;
            run.take_role_for(&write.target);
        }
        let count = plan.write_all(run, after, None).await;
        count.map(Some).map_err(|error| run.cx.catalog.blame_new_labels(error))
    });
    Box::pin(std::future::poll_fn(move |task| {
        ledgerline_value::stack::with_stack(|| future.as_mut().poll(task))
    }))
}

impl Plan {
    /// Whether it does its work only as its rows are read.
    pub(crate) fn is_lazy(&self) -> bool {
        matches!(self.body, Body::Query(_)) && self.writes.is_empty() && self.explain.is_none()
    }

    /// Whether it is expected to read its snapshot and do nothing else. Only speed rests on this.
    #[inline]
    fn is_plain_query(&self) -> bool {
        self.is_lazy() && self.modifies.is_none() && !self.runs_routines
    }

    /// Checks that the plan may run, takes its table locks, and then its snapshot. Returns false if
    /// the catalog has changed, so that the plan must be compiled again.
    async fn admit(&self, cx: &mut Context, state: &mut RunState) -> Result<bool> {
        if let Some(name) = self.modifies {
            if cx.calls.pinned.is_some() {
                bail!(FEATURE_NOT_SUPPORTED, "{name} is not allowed in a non-volatile function");
            }
            let forbidden =
                |&(oid, mode): &(_, _)| mode != LockMode::AccessShare && cx.is_read_only(oid);
            if cx.transaction.modes.read_only && self.locks.iter().any(forbidden)
                || cx.txn.check_writable().is_err()
            {
                bail!(
                    READ_ONLY_SQL_TRANSACTION,
                    "cannot execute {name} in a read-only transaction"
                );
            }
            if matches!(self.body, Body::Write(_)) || !self.writes.is_empty() {
                cx.admit_write()?;
            }
        }
        if self.reads_views && cx.session.settings.restricts_views {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "access to non-system views is restricted");
        }
        // After a routine's `COMMIT`, this may be the first query, which fixes the transaction's modes.
        if !cx.transaction.has_queried {
            Box::pin(cx.refresh_catalog()).await?;
        }
        self.lock_tables(cx).await?;
        // The snapshot is taken under the locks, so it sees any DDL that they waited for. A stable
        // function uses its caller's instead.
        if self.needs_snapshot {
            state.open = Some(cx.session.open_statement());
            state.snapshot = cx.calls.pinned.clone();
            if state.snapshot.is_some() {
                let reads =
                    |loaded| self.tables.iter().any(|&it| cx.catalog.share_rows(it, loaded));
                cx.transaction.unread_load.take_if(|loaded| reads(*loaded));
            }
            if let Some(pinned) = &state.snapshot
                && (cx.catalog.is_changed() || !cx.catalog.is_current(pinned))
            {
                Box::pin(self.confirm_readable_in(cx, pinned)).await?;
            }
            if state.snapshot.is_none() {
                cx.outwait_failover().await?;
                cx.check_region_lag()?;
                let snapshot = cx.txn.statement().sql()?;
                state.snapshot = Some(match cx.catalog.is_current(&snapshot) {
                    true => snapshot,
                    false => Box::pin(cx.snapshot_with_catalog()).await?,
                });
            }
        }
        if self.reads_catalog {
            state.catalog = Some(cx.catalog.unamended().unwrap_or(&cx.catalog).clone());
        }
        if cx.relied_on().is_some() && self.is_current(cx) {
            cx.rely_on(&self.definitions);
            self.definitions.oids().try_for_each(|it| cx.catalog.confirm_same_function(it))?;
        }
        // Whoever sees the old columns comes before their change in any serial order.
        if cx.catalog.has_outdated_columns(&self.tables) {
            cx.txn.note_outdated_read();
        }
        if self.modifies.is_some() {
            cx.require_open()?;
            for (oid, _) in self.locks.iter().filter(|(_, mode)| *mode != LockMode::AccessShare) {
                cx.catalog.confirm_unaltered(*oid)?;
            }
        }
        if self.runs_routines {
            state.in_use = Some(self.hold_tables(cx));
            // Rows that a routine's load spills would show in this statement's snapshot.
            if self.needs_snapshot {
                state.open = Some(cx.session.open_statement());
            }
        }
        match (self.is_current(cx), &self.failure, &self.secured_table) {
            (true, Some(error), _) => Err(error.clone()),
            (true, None, Some(table)) => cx.session.settings.admit_policies(table).map(|()| true),
            (is_current, ..) => Ok(is_current),
        }
    }

    #[inline]
    pub(crate) async fn lock_tables(&self, cx: &mut Context) -> Result<()> {
        if !self.outdated.is_empty() {
            let only_deletes = self.modifies == Some("DELETE") && self.writes.is_empty();
            Box::pin(cx.wait_for_outdated(&self.outdated, only_deletes)).await?;
        }
        for &(oid, mode) in &self.locks {
            cx.txn.lock(LockName::Object(oid.into()), mode, Wait::Block).await.sql()?;
        }
        Ok(())
    }

    /// A stable function reads with its caller's snapshot, which the session's catalog may have
    /// overtaken since, or not reached yet. The plan is no longer current if it may use an index that
    /// the snapshot lacks.
    async fn confirm_readable_in(&self, cx: &mut Context, pinned: &Snapshot) -> Result<()> {
        cx.refresh_catalog().await?;
        if self.is_current(cx) && !self.tables.is_empty() {
            let emptied = &cx.transaction.emptied_trees;
            let missing =
                cx.catalog.indexes_missing_from(&mut cx.txn, pinned, &self.tables, emptied);
            cx.transaction.newer_indexes.add(missing.await?);
        }
        Ok(())
    }

    /// Makes all of the statement's writes, and only then checks their foreign keys and fires their
    /// `AFTER` triggers.
    pub(super) async fn run_to_end(
        &self,
        run: &mut Run<'_>,
        result: Option<&mut Spool>,
    ) -> Result<u64> {
        let mut after = AfterQueue::default();
        let count = self.write_all(run, &mut after, result).await?;
        if !after.is_empty() {
            Box::pin(after.drain(run)).await?;
        }
        Ok(count)
    }

    async fn write_all(
        &self,
        run: &mut Run<'_>,
        after: &mut AfterQueue,
        mut result: Option<&mut Spool>,
    ) -> Result<u64> {
        run.state.keys_losing_parents = std::mem::take(&mut after.keys_losing_parents);
        let main = if let Body::Write(write) = &self.body { Some(&**write) } else { None };
        let writes = || self.writes.iter().map(|(_, write)| &**write).chain(main);
        note_keys_losing_parents(run, writes());
        run.state.after = Some(Box::new(std::mem::take(after)));
        run.open_writes(&self.writes);
        let mut count = 0;
        match &self.body {
            Body::Write(write) => count = run_write_part(write, run, result).await?,
            Body::Query(node) => {
                let mut source = Source::open(node);
                let mut batch = Rows::default();
                let want = if run.state.fails_late { 1 } else { BATCH_ROWS };
                while source.pull(run, &mut batch, want).await? {
                    count += batch.len() as u64;
                    if let Some(result) = &mut result {
                        batch.iter().try_for_each(|row| result.push(row))?;
                    }
                    run.cx.spend(batch.len()).await?;
                }
            }
        }
        // As in PostgreSQL the last is finished first, so it can still read the earlier ones.
        for (id, _) in self.writes.iter().rev() {
            run.finish_write(*id).await?;
        }
        *after = *run.state.after.take().unwrap_or_default();
        after.keys_losing_parents = std::mem::take(&mut run.state.keys_losing_parents);
        for write in writes() {
            write.target.confirm_in_place(&run.cx.catalog)?;
        }
        Ok(count)
    }
}

/// Adds the keys whose actions these writes may set off to [`RunState::keys_losing_parents`].
fn note_keys_losing_parents<'p>(
    run: &mut Run<'_>,
    writes: impl Iterator<Item = &'p WritePlan> + Clone,
) {
    let (catalog, keys) = (&run.cx.catalog, &mut run.state.keys_losing_parents);
    let acts = |key: &&ForeignKey| {
        let only_checks =
            |it| matches!(it, ReferentialAction::NoAction | ReferentialAction::Restrict);
        !only_checks(key.on_delete) || !only_checks(key.on_update)
    };
    let mut targets = writes.flat_map(|it| [&it.target].into_iter().chain(it.other_targets()));
    let mut pending: Vec<_> = targets.clone().flat_map(|it| &it.children).filter(acts).collect();
    // A lone action that sets off no other cannot take back the children that it has changed.
    let writes_children = targets.any(|it| !it.parents.is_empty());
    if !writes_children && matches!(pending[..], [key] if catalog.keys_into(key.child).is_empty()) {
        return;
    }
    while let Some(key) = pending.pop() {
        // An action changes the key's children, which may be parents in turn.
        if acts(&key) && !keys.contains(&key.oid) {
            keys.push(key.oid);
            pending.extend(catalog.keys_into(key.child));
            let partitions = catalog.partitions(key.child).filter_map(|it| it.table());
            let theirs = partitions.flat_map(|table| &table.foreign_keys);
            pending.extend(theirs.filter(|copy| copy.inherits == Some(key.oid)));
        }
    }
}

/// Runs a write that returns at most one row, in pooled buffers and without a portal.
async fn write_in_place(run: &mut Run<'_>, write: &WritePlan, out: &mut Rows) -> Result<u64> {
    let mut scratch = Scratch::take();
    note_keys_losing_parents(run, [write].into_iter());
    let count = run_write(write, run, &mut scratch, None).await?;
    scratch.writing.after.keys_losing_parents = std::mem::take(&mut run.state.keys_losing_parents);
    finish_write(write, run, &mut scratch).await?;
    scratch.writing.after.keys_losing_parents.clear();
    if !scratch.rows.is_empty() {
        out.push(scratch.rows.take_row(0));
    }
    scratch.put_back();
    Ok(count)
}

/// Runs a query without building operators, if it is one row of values or a read of one key.
/// Returns false, having done nothing, for any other shape.
async fn read_in_place(run: &mut Run<'_>, node: &PlanNode, out: &mut Rows) -> Result<bool> {
    let (op, outputs) = match &node.op {
        Op::Project(input, outputs) => (&input.op, Some(outputs)),
        op => (op, None),
    };
    let (op, locking) = match op {
        Op::Lock { input, targets, recheck, .. } => (&input.op, Some((targets, recheck))),
        op => (op, None),
    };
    match (op, outputs, locking) {
        (Op::Values(rows), None, None) if rows.len() == 1 => {
            run.project(&rows[0], &[], out).await?
        }
        (Op::Scan(scan), ..) if scan.is_one_key() => {
            let mut scratch = Scratch::take();
            let Scratch { writing, old, rows: found, .. } = &mut *scratch;
            exec::read_one(run, scan, &mut writing.key, found).await?;
            if let Some((targets, recheck)) = locking.filter(|_| !found.is_empty()) {
                let locker = Locker::new(targets, recheck, false);
                if !locker.lock(run, found.row_mut(0), &mut writing.key, old).await? {
                    found.clear();
                }
            }
            match outputs {
                _ if found.is_empty() => {}
                Some(outputs) => run.project(outputs, found.last(), out).await?,
                None => out.push(found.take_row(0)),
            }
            scratch.put_back();
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// Runs a statement in the general way, and gives its first rows. A plain query is computed as it
/// is fetched. One that writes, or an `EXPLAIN`, runs to its end now, and its rows are spooled.
/// `plan` has the operators that were chosen for this run of `statement`.
fn open_portal<'a>(
    cx: &'a mut Context,
    [statement, plan]: [&'a Arc<Plan>; 2],
    params: &'a [Value],
    mut state: RunState,
    out: &'a mut Rows,
    max_rows: usize,
) -> BoxFuture<'a, Result<Outcome>> {
    Box::pin(async move {
        state.open = Some(cx.session.open_statement());
        state.role = Role::Leader(plan.clone());
        // Rows are counted as they are fetched, so those of a write that returns none are counted here.
        let (mut count, mut failure) = (0, None);
        let rows = if statement.is_lazy() {
            let operators = Operators::new(plan.clone(), |plan| match &plan.body {
                Body::Query(node) => Source::open(node),
                Body::Write(_) => unreachable!("it is a query"),
            });
            state.in_use = Some(plan.hold_tables(cx));
            Remaining::Computed(operators)
        } else {
            let mut result = Spool::new(cx);
            let run = &mut Run::new(cx, params, &mut state);
            match &statement.explain {
                Some(request) => Box::pin(request.answer(plan, run, &mut result)).await?,
                None => match Box::pin(plan.run_to_end(run, Some(&mut result))).await {
                    Ok(written) => {
                        if matches!(&plan.body, Body::Write(write) if write.returning.is_none()) {
                            count = written;
                        }
                    }
                    Err(error) if run.state.fails_late => failure = Some(error),
                    Err(error) => return Err(error),
                },
            }
            state = RunState::default();
            Remaining::Stored(SpoolReader::new(result.finish()?))
        };
        let mut open = Open { rows, state, count, failure, batch: Rows::default() };
        Ok(match open.fetch(cx, params, out, max_rows).await? {
            Some(count) => Outcome::Done(count),
            None => Outcome::More(Portal(Box::new((open, params.to_vec())))),
        })
    })
}

self_cell::self_cell!(
    /// A plan, and the operators that borrow from it.
    struct Operators {
        owner: Arc<Plan>,
        #[not_covariant]
        dependent: Source,
    }
);

enum Remaining {
    Computed(Operators),
    Stored(SpoolReader),
    /// The statement runs at the first fetch.
    Unstarted(Arc<Plan>),
}

struct Open {
    rows: Remaining,
    state: RunState,
    count: u64,
    /// What the statement failed with after it had returned these rows.
    failure: Option<SqlError>,
    batch: Rows,
}

/// A suspended statement. It must be dropped when its transaction ends, or after an error.
pub struct Portal(Box<(Open, Vec<Value>)>);

impl Portal {
    pub(crate) fn unstarted(plan: Arc<Plan>, params: Vec<Value>) -> Portal {
        let (rows, state) = (Remaining::Unstarted(plan), RunState::default());
        let open = Open { rows, state, count: 0, failure: None, batch: Rows::default() };
        Portal(Box::new((open, params)))
    }

    pub(crate) fn is_unstarted(&self) -> bool {
        matches!(self.0.0.rows, Remaining::Unstarted(_))
    }

    /// Clears `out` and fills it as [`execute`] does. Gives the statement's count at the end.
    pub async fn fetch(
        &mut self,
        cx: &mut Context,
        out: &mut Rows,
        max_rows: usize,
    ) -> Result<Option<u64>> {
        let (open, params) = &mut *self.0;
        let Remaining::Unstarted(plan) = &open.rows else {
            return open.fetch(cx, params, out, max_rows).await;
        };
        match Box::pin(execute(cx, plan, params, out, max_rows)).await? {
            Outcome::Done(count) => return Ok(Some(count)),
            Outcome::More(started) => *self = started,
            Outcome::Stale => {
                let what = "starting a routine's cursor after DDL, or with other settings,";
                return Err(SqlError::unsupported(what));
            }
        }
        Ok(None)
    }
}

impl Open {
    async fn fetch(
        &mut self,
        cx: &mut Context,
        params: &[Value],
        out: &mut Rows,
        max_rows: usize,
    ) -> Result<Option<u64>> {
        out.clear();
        let want = max_rows.min(BATCH_ROWS);
        match &mut self.rows {
            Remaining::Stored(reader) => reader.read(out, want)?,
            Remaining::Unstarted(_) => unreachable!("its portal starts it"),
            Remaining::Computed(operators) => {
                let run = &mut Run::new(cx, params, &mut self.state);
                let batch = &mut self.batch;
                while out.has_room(want) {
                    let run = &mut *run;
                    let rest = want - out.len();
                    let pull = operators.with_dependent_mut(|_, source| -> BoxFuture<'_, _> {
                        Box::pin(source.pull(run, batch, rest))
                    });
                    if !pull.await? {
                        break;
                    }
                    out.append(batch);
                }
            }
        }
        if let Some(error) = self.failure.take_if(|_| out.has_room(want)) {
            return Err(error);
        }
        cx.spend(out.len()).await?;
        self.count += out.len() as u64;
        Ok((out.has_room(want)).then_some(self.count))
    }
}
