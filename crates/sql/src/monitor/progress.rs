//! How far a session has come with long work, for the `pg_stat_progress_…` views.

use std::sync::Arc;

use ledgerline_catalog::Oid;
use ledgerline_catalog::predefined::READ_ALL_STATS;
use ledgerline_value::Value;

use crate::Context;
use crate::session::Backend;
use crate::system_object::{SystemRelation, row};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Task {
    Index(Oid),
    Rewrite,
    Copy,
}

#[derive(Clone)]
pub struct Progress {
    task: Task,
    command: &'static str,
    role: Oid,
    database: (Oid, String),
    table: Oid,
    phase: &'static str,
    /// The phase's rows. The total is an estimate.
    done: u64,
    total: u64,
}

/// Keeps a task in the views until it is dropped.
pub struct Shown(Option<Arc<Backend>>);

/// Shows a task, unless it is a part of one that is shown already.
pub fn show(cx: &Context, task: Task, command: &'static str, table: Oid) -> Shown {
    let mut shown = cx.session.backend.progress.lock();
    if shown.is_some() {
        return Shown(None);
    }
    let (role, phase) = (cx.session.login_role, "initializing");
    let database = (cx.catalog.database_id().0, cx.catalog.database().name.clone());
    *shown = Some(Progress { task, command, role, database, table, phase, done: 0, total: 0 });
    Shown(Some(cx.session.backend.clone()))
}

impl Drop for Shown {
    fn drop(&mut self) {
        if let Some(backend) = &self.0 {
            *backend.progress.lock() = None;
        }
    }
}

/// Starts the next phase of an index build or a rewrite.
pub fn begin_phase(cx: &Context, phase: &'static str, total: u64) {
    if let Some(it) = cx.session.backend.progress.lock().as_mut().filter(|it| it.task != Task::Copy)
    {
        (it.phase, it.done, it.total) = (phase, 0, total);
    }
}

/// Counts rows of the present phase.
pub fn advance(cx: &Context, rows: u64) {
    if let Some(it) = cx.session.backend.progress.lock().as_mut().filter(|it| it.task != Task::Copy)
    {
        it.done += rows;
    }
}

/// Call with a `COPY`'s count after each row.
#[inline]
pub fn count_copied(cx: &Context, rows: u64) {
    if rows.is_multiple_of(1024)
        && let Some(it) = cx.session.backend.progress.lock().as_mut()
    {
        it.done = rows;
    }
}

pub(crate) fn relations() -> Vec<SystemRelation> {
    let index = SystemRelation::new(
        12760,
        "pg_stat_progress_create_index",
        "pid int4, datid oid, datname name, relid oid, index_relid oid, command text, phase text, \
         lockers_total int8=0, lockers_done int8=0, current_locker_pid int8=0, blocks_total int8=0, \
         blocks_done int8=0, tuples_total int8, tuples_done int8, partitions_total int8=0, \
         partitions_done int8=0",
        |cx| {
            rows(cx, |it, done, total| {
                let Task::Index(index) = it.task else { return None };
                Some(row![it.table, index, it.command, it.phase, total, done])
            })
        },
    );
    let rewrite = SystemRelation::new(
        12761,
        "pg_stat_progress_cluster",
        "pid int4, datid oid, datname name, relid oid, command text, phase text, \
         cluster_index_relid oid=0, heap_tuples_scanned int8, heap_tuples_written int8, \
         heap_blks_total int8=0, heap_blks_scanned int8=0, index_rebuild_count int8=0",
        |cx| {
            rows(cx, |it, done, _| {
                (it.task == Task::Rewrite).then(|| row![it.table, it.command, it.phase, done, done])
            })
        },
    );
    let copy = SystemRelation::new(
        12762,
        "pg_stat_progress_copy",
        "pid int4, datid oid, datname name, relid oid, command text, type text=PIPE, \
         bytes_processed int8=null, bytes_total int8=0, tuples_processed int8, tuples_excluded int8=null",
        |cx| {
            rows(cx, |it, done, _| {
                (it.task == Task::Copy).then(|| row![it.table, it.command, done])
            })
        },
    );
    [index, rewrite, copy].map(SystemRelation::live).into()
}

/// As in `pg_stat_activity`, the details of another role's work are hidden.
fn rows(cx: &Context, details: fn(&Progress, i64, i64) -> Option<Vec<Value>>) -> Vec<Vec<Value>> {
    let count = |rows: u64| i64::try_from(rows).unwrap_or(i64::MAX);
    let may_see = |role| cx.catalog.acts_as(cx.session.role(), role);
    let describe = |backend: Arc<Backend>| {
        let it = backend.progress.lock().clone()?;
        let mut details = details(&it, count(it.done), count(it.total.max(it.done)))?;
        if !may_see(it.role) && !may_see(READ_ALL_STATS) {
            details.fill(Value::Null);
        }
        Some([row![backend.pid, it.database.0, &*it.database.1], details].concat())
    };
    cx.session.node.backends().into_iter().filter_map(describe).collect()
}
