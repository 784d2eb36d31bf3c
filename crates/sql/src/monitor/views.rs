//! `pg_stat_statements`, and the `pg_stat_…` views of the database, its tables and its indexes.
//!
//! What never happens here, such as a vacuum or a checkpoint, is zero. What is not counted is null.

use std::sync::Arc;

use ledgerline_catalog::predefined::{MONITOR, READ_ALL_STATS};
use ledgerline_catalog::{Database, Relation};
use ledgerline_engine::TreeId;
use ledgerline_log::page::PAGE_SIZE;
use ledgerline_value::{Field, Result, SqlError, Type, Value, bail, datetime};
use rustc_hash::FxHashMap;

use super::tally::TreeCounts;
use super::tally::TreeEvent::{Delete, IndexRow, IndexScan, Insert, SeqRow, SeqScan, Update};
use super::totals::{DatabaseCounts, Gathered, StatementKey, trees_of};
use crate::Context;
use crate::statistics::views::size_to_show;
use crate::system_object::function::{oid, text};
use crate::system_object::relation::Row;
use crate::system_object::{Function, SystemRelation, builtins, row};

const STATEMENTS: &str = "userid oid, dbid oid, toplevel bool=t, queryid int8, query text, \
    plans int8=0, total_plan_time float8=0, min_plan_time float8=0, max_plan_time float8=0, \
    mean_plan_time float8=0, stddev_plan_time float8=0, calls int8, total_exec_time float8, \
    min_exec_time float8, max_exec_time float8, mean_exec_time float8, stddev_exec_time float8, \
    rows int8, shared_blks_hit int8, shared_blks_read int8, shared_blks_dirtied int8=0, \
    shared_blks_written int8=0, local_blks_hit int8=0, local_blks_read int8=0, \
    local_blks_dirtied int8=0, local_blks_written int8=0, temp_blks_read int8=null, \
    temp_blks_written int8, blk_read_time float8=0, blk_write_time float8=0, \
    temp_blk_read_time float8=0, temp_blk_write_time float8=0, wal_records int8=null, \
    wal_fpi int8=null, wal_bytes numeric=null, jit_functions int8=0, jit_generation_time float8=0, \
    jit_inlining_count int8=0, jit_inlining_time float8=0, jit_optimization_count int8=0, \
    jit_optimization_time float8=0, jit_emission_count int8=0, jit_emission_time float8=0, \
    stats_since timestamptz, last_call timestamptz";
const DATABASES: &str = "datid oid, datname name, numbackends int4, xact_commit int8, \
    xact_rollback int8, blks_read int8, blks_hit int8, tup_returned int8, tup_fetched int8, \
    tup_inserted int8, tup_updated int8, tup_deleted int8, conflicts int8, temp_files int8, \
    temp_bytes int8, deadlocks int8, checksum_failures int8=null, \
    checksum_last_failure timestamptz=null, blk_read_time float8=0, blk_write_time float8=0, \
    session_time float8=null, active_time float8, idle_in_transaction_time float8=null, \
    sessions int8, sessions_abandoned int8=null, sessions_fatal int8=null, \
    sessions_killed int8=null, stats_reset timestamptz";
const CONFLICTS: &str = "datid oid, datname name, confl_tablespace int8=0, confl_lock int8=0, \
    confl_snapshot int8, confl_bufferpin int8=0, confl_deadlock int8=0";
const TABLES: &str = "relid oid, schemaname name, relname name, seq_scan int8, seq_tup_read int8, \
    idx_scan int8, idx_tup_fetch int8, n_tup_ins int8, n_tup_upd int8, n_tup_del int8, \
    n_tup_hot_upd int8=0, n_live_tup int8, n_dead_tup int8=0, n_mod_since_analyze int8=null, \
    n_ins_since_vacuum int8=null, last_vacuum timestamptz=null, last_autovacuum timestamptz=null, \
    last_analyze timestamptz, last_autoanalyze timestamptz, vacuum_count int8=0, \
    autovacuum_count int8=0, analyze_count int8, autoanalyze_count int8";
const INDEXES: &str = "relid oid, indexrelid oid, schemaname name, relname name, \
    indexrelname name, idx_scan int8, idx_tup_read int8, idx_tup_fetch int8";
const TABLE_PAGES: &str = "relid oid, schemaname name, relname name, heap_blks_read int8=null, \
    heap_blks_hit int8=null, idx_blks_read int8=null, idx_blks_hit int8=null, \
    toast_blks_read int8=null, toast_blks_hit int8=null, tidx_blks_read int8=null, \
    tidx_blks_hit int8=null";
const INDEX_PAGES: &str = "relid oid, indexrelid oid, schemaname name, relname name, \
    indexrelname name, idx_blks_read int8=null, idx_blks_hit int8=null";
const BACKGROUND_WRITER: &str = "checkpoints_timed int8=0, checkpoints_req int8=0, \
    checkpoint_write_time float8=0, checkpoint_sync_time float8=0, buffers_checkpoint int8=0, \
    buffers_clean int8=0, maxwritten_clean int8=0, buffers_backend int8=0, \
    buffers_backend_fsync int8=0, buffers_alloc int8=null, stats_reset timestamptz";
/// Storage nodes do the archiving, and `status` and the metrics report on that.
const ARCHIVER: &str = "archived_count int8, last_archived_wal text, \
    last_archived_time timestamptz, failed_count int8, last_failed_wal text, \
    last_failed_time timestamptz, stats_reset timestamptz";
const FUNCTIONS: &str =
    "funcid oid, schemaname name, funcname name, calls int8, total_time float8, self_time float8";

pub(super) fn relations() -> Vec<SystemRelation> {
    use SystemRelation as View;
    vec![
        View::new(12700, "pg_stat_statements", STATEMENTS, statements).live(),
        View::new(
            12701,
            "pg_stat_statements_info",
            "dealloc int8, stats_reset timestamptz",
            |cx| {
                let gathered = cx.session.node.monitor.counts.gather();
                vec![row![int8(gathered.evictions), since(cx, gathered.statements_reset)]]
            },
        ),
        View::new(12702, "pg_stat_database", DATABASES, databases),
        View::new(12703, "pg_stat_database_conflicts", CONFLICTS, |cx| {
            database_rows(cx, |_, counts, _| row![int8(counts.snapshots_too_old)])
        }),
        View::reading(12704, "pg_stat_all_tables", TABLES, |cx| Box::pin(tables(cx))),
        View::reading(12146, "pg_stat_user_tables", TABLES, |cx| Box::pin(tables(cx))),
        View::new(12705, "pg_stat_all_indexes", INDEXES, indexes),
        View::new(12706, "pg_stat_user_indexes", INDEXES, indexes),
        View::new(12160, "pg_statio_all_tables", TABLE_PAGES, table_names),
        View::new(12707, "pg_statio_user_tables", TABLE_PAGES, table_names),
        View::new(12708, "pg_statio_all_indexes", INDEX_PAGES, |cx| index_rows(cx, |_| Vec::new())),
        View::new(12709, "pg_statio_user_indexes", INDEX_PAGES, |cx| {
            index_rows(cx, |_| Vec::new())
        }),
        View::new(12710, "pg_stat_bgwriter", BACKGROUND_WRITER, |cx| vec![row![since(cx, None)]]),
        View::empty(12711, "pg_stat_archiver", ARCHIVER),
        View::empty(12712, "pg_stat_user_functions", FUNCTIONS),
    ]
}

pub(super) fn functions() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Volatile "pg_stat_reset" [()] -> Void = reset(cx)?;
        Volatile "ledgerline_reset_statements" [(Oid, Oid, Int8)] -> Void = reset_statements(cx, args)?;
        // Each read of a view shows the present, so there is no snapshot to clear.
        Volatile "pg_stat_clear_snapshot" [()] -> Void = Value::VOID;
    };
    // No vacuum is ever under way.
    let progress = builtins! { |cx, args|
        Stable "pg_stat_get_progress_info" [(Text)] -> Record = match text(&args[0]) {
            command if command.eq_ignore_ascii_case("vacuum") => Value::array([]),
            command => return Err(SqlError::unsupported(format_args!("this form of the progress of {command}"))),
        };
    };
    let whose = [("pid", Type::Int4), ("datid", Type::Oid), ("relid", Type::Oid)];
    let whose = whose.map(|(name, ty)| Field::new(name, ty));
    let figures = (1..=20).map(|number| Field::new(format!("param{number}"), Type::Int8));
    let columns: Arc<[Field]> = whose.into_iter().chain(figures).collect();
    all.extend(progress.into_iter().map(|function| function.set_of(columns.clone())));
    let files = builtins! { |cx, args| Volatile "pg_ls_waldir" [()] -> Record = log_files(cx)?; };
    all.extend(files.into_iter().map(|function| function.set_of(file_fields())));
    all
}

fn file_fields() -> Arc<[Field]> {
    let columns = [("name", Type::Text), ("size", Type::Int8), ("modification", Type::TimestampTz)];
    Arc::new(columns.map(|(name, ty)| Field::new(name, ty)))
}

/// A database node keeps no log on its disk. Exporters fail on the null sum of an empty list, so that
/// is said with one entry of no bytes, under a name that no real segment has.
fn log_files(cx: &Context) -> Result<Value> {
    if !cx.catalog.acts_as(cx.session.role(), MONITOR) {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied for function pg_ls_waldir");
    }
    Ok(Value::array([Value::record(file_fields(), row!["0".repeat(24), int8(0), since(cx, None)])]))
}

fn require_superuser(cx: &Context, function: &str) -> Result<()> {
    if !cx.catalog.is_superuser(cx.session.role()) {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied for function {function}");
    }
    Ok(())
}

fn reset(cx: &Context) -> Result<Value> {
    require_superuser(cx, "pg_stat_reset")?;
    let database = cx.catalog.database_id();
    let mut gathered = cx.session.node.monitor.counts.gather();
    gathered.totals.databases.remove(&database);
    gathered.totals.trees.retain(|key, _| key.0 != database);
    gathered.rows.remove(&database);
    gathered.resets.insert(database, datetime::now());
    Ok(Value::VOID)
}

/// The arguments are a role, a database and a query id. Zero stands for any.
fn reset_statements(cx: &Context, args: &[Value]) -> Result<Value> {
    require_superuser(cx, "pg_stat_statements_reset")?;
    let (role, database, id) = (oid(&args[0]), oid(&args[1]), args[2].as_int().unwrap_or_default());
    let is_meant = |key: &StatementKey| {
        [0, key.role].contains(&role)
            && [0, key.database.0].contains(&database)
            && [0, key.query_id].contains(&id)
    };
    let mut gathered = cx.session.node.monitor.counts.gather();
    gathered.totals.statements.retain(|key, _| !is_meant(key));
    if (role, database, id) == (0, 0, 0) {
        (gathered.evictions, gathered.statements_reset) = (0, Some(datetime::now()));
    }
    Ok(Value::VOID)
}

fn int8(count: u64) -> Value {
    Value::Int(count as i64)
}

fn since(cx: &Context, reset: Option<i64>) -> Value {
    Value::TimestampTz(reset.unwrap_or(cx.session.node.started))
}

fn statements(cx: &Context) -> Vec<Row> {
    let gathered = cx.session.node.monitor.counts.gather();
    let all = Vec::from_iter(gathered.statements().map(|(key, it)| (*key, it.clone())));
    drop(gathered);
    let viewer = cx.session.role();
    let sees_all = cx.catalog.acts_as(viewer, READ_ALL_STATS);
    let rows = all.into_iter().map(|(StatementKey { database, role, query_id }, counts)| {
        let is_shown = sees_all || cx.catalog.acts_as(viewer, role);
        let runs = counts.runs;
        row![
            role,
            database.0,
            is_shown.then_some(query_id),
            if is_shown { &*counts.text } else { "<insufficient privilege>" },
            int8(runs.calls),
            Value::Float8(runs.total_ms),
            Value::Float8(runs.least_ms),
            Value::Float8(runs.most_ms),
            Value::Float8(runs.mean_ms()),
            Value::Float8(runs.standard_deviation_ms()),
            int8(runs.rows),
            int8(runs.usage.page_hits()),
            int8(runs.usage.page_reads),
            int8(runs.usage.temporary_bytes.div_ceil(PAGE_SIZE as u64)),
            Value::TimestampTz(runs.first_call),
            Value::TimestampTz(runs.last_call),
        ]
    });
    rows.collect()
}

fn sum<'a>(all: impl Iterator<Item = &'a TreeCounts>) -> TreeCounts {
    let mut sum = TreeCounts::default();
    for counts in all {
        sum.add(counts);
    }
    sum
}

fn database_rows(
    cx: &Context,
    rest: impl Fn(&Database, DatabaseCounts, &Gathered) -> Row,
) -> Vec<Row> {
    let gathered = cx.session.node.monitor.counts.gather();
    let rows = cx.catalog.databases().map(|it| {
        let counts = gathered.totals.databases.get(&it.id).copied().unwrap_or_default();
        [row![it.id.0, &*it.name], rest(it, counts, &gathered)].concat()
    });
    rows.collect()
}

fn databases(cx: &Context) -> Vec<Row> {
    let mut connections = FxHashMap::<_, i32>::default();
    for backend in cx.session.node.backends() {
        *connections.entry(backend.database()).or_default() += 1;
    }
    database_rows(cx, |Database { id, .. }, counts, gathered| {
        let rows = gathered.rows.get(id).copied().unwrap_or_default();
        row![
            connections.get(id).copied().unwrap_or(0),
            int8(counts.commits),
            int8(counts.rollbacks),
            int8(counts.usage.page_reads),
            int8(counts.usage.page_hits()),
            int8(rows[SeqRow] + rows[IndexRow]),
            int8(rows[IndexRow]),
            int8(rows[Insert]),
            int8(rows[Update]),
            int8(rows[Delete]),
            int8(counts.snapshots_too_old),
            int8(counts.usage.temporary_files),
            int8(counts.usage.temporary_bytes),
            int8(counts.deadlocks),
            Value::Float8(counts.active_time.as_secs_f64() * 1e3),
            int8(counts.sessions),
            since(cx, gathered.resets.get(id).copied()),
        ]
    })
}

fn table_name(cx: &Context, table: &Relation) -> Row {
    row![table.oid, cx.catalog.schema_name(table.schema), &*table.name]
}

fn table_names(cx: &Context) -> Vec<Row> {
    let tables = cx.catalog.user_relations().filter(|it| it.table().is_some());
    tables.map(|table| table_name(cx, table)).collect()
}

/// The number of live rows is the engine's estimate.
async fn tables(cx: &mut Context) -> Result<Vec<Row>> {
    let trees = cx.session.node.monitor.counts.gather().totals.trees.clone();
    let catalog = cx.catalog.clone();
    let mut rows = Vec::new();
    for relation in catalog.user_relations() {
        let Some(table) = relation.table() else { continue };
        let live = size_to_show(cx.txn.tree_size(table.tree).await)?.rows;
        let counts =
            sum(trees_of(relation).filter_map(|tree| trees.get(&(cx.catalog.database_id(), tree))));
        let events = [SeqScan, SeqRow, IndexScan, IndexRow, Insert, Update, Delete];
        let counts = events.map(|event| counts[event]).into_iter().chain([live]).map(int8);
        let history = cx.kept_sample(relation).map(|it| it.history).unwrap_or_default();
        let samplings = [history.by_command, history.automatic];
        let times = samplings.map(|(time, _)| Value::from(time.map(Value::TimestampTz)));
        let counts = counts.chain(times).chain(samplings.map(|(_, count)| Value::Int(count)));
        rows.push(table_name(cx, relation).into_iter().chain(counts).collect());
    }
    Ok(rows)
}

fn indexes(cx: &Context) -> Vec<Row> {
    let trees = cx.session.node.monitor.counts.gather().totals.trees.clone();
    index_rows(cx, |tree| {
        let counts = trees.get(&(cx.catalog.database_id(), tree)).copied().unwrap_or_default();
        [IndexScan, IndexRow, IndexRow].map(|event| int8(counts[event])).into()
    })
}

fn index_rows(cx: &Context, counts: impl Fn(TreeId) -> Row) -> Vec<Row> {
    let mut rows = Vec::new();
    for table in cx.catalog.user_relations() {
        let schema = cx.catalog.schema_name(table.schema);
        for index in table.indexes() {
            let names = row![table.oid, index.oid, schema, &*table.name, &*index.name];
            rows.push([names, counts(index.tree)].concat());
        }
    }
    rows
}
