//! Statistics as users see them: `pg_stats`, and the sizes in `pg_class`.

use ledgerline_catalog::{ColumnId, EngineResult, Oid, Privileges};
use ledgerline_engine::TreeSize;
use ledgerline_planner::TableStatistics;
use ledgerline_value::panics::pure;
use ledgerline_value::{self as value, Result, Value, wire};

use super::Parts;
use crate::Context;
use crate::system_object::function::oid;
use crate::system_object::relation::{Row, list};
use crate::system_object::{Function, SystemRelation, builtins, row};

/// How many leaves are read to count the rows of a tree that has no fresh sample.
const COUNTED_LEAVES: usize = 32;
/// The longest list of common values or of bounds. It is PostgreSQL's `default_statistics_target`.
const MAX_LISTED: usize = 100;

pub(crate) fn functions() -> Vec<Function> {
    builtins! { |cx, args|
        Stable "ledgerline_reltuples" [(Oid)] -> Float4 =
            size(cx, oid(&args[0])).await?.map_or(-1.0, |size| size.rows as f32);
        Stable "ledgerline_relpages" [(Oid)] -> Int4 =
            size(cx, oid(&args[0])).await?.map_or(0, |size| size.pages.min(i32::MAX as u64) as i32);
    }
}

pub(crate) fn relations() -> Vec<SystemRelation> {
    let columns = "schemaname name, tablename name, attname name, inherited bool, null_frac float4, \
        avg_width int4, n_distinct float4, most_common_vals _text, most_common_freqs _float4, \
        histogram_bounds _text, correlation float4, most_common_elems _text=null, \
        most_common_elem_freqs _float4=null, elem_count_histogram _float4=null";
    vec![SystemRelation::reading(12053, "pg_stats", columns, |cx| Box::pin(pg_stats(cx))).live()]
}

/// A damaged tree shows as having no pages. A view lists every table, and one must not hide the others from a dump.
pub(crate) fn size_to_show(size: ledgerline_engine::Result<TreeSize>) -> Result<TreeSize> {
    match size {
        Err(ledgerline_engine::Error::Corrupt(_)) => Ok(TreeSize::default()),
        size => size.sql(),
    }
}

/// Measures a table, with all its partitions, or an index.
async fn size(cx: &mut Context, oid: Oid) -> Result<Option<TreeSize>> {
    let catalog = cx.catalog.clone();
    let tables = catalog.partition_tree(oid).into_iter().filter(|it| !it.is_partitioned());
    let mut trees: Vec<_> = tables.filter_map(|it| Some(it.table()?.tree)).collect();
    trees.extend(catalog.index(oid).map(|(_, index)| index.tree));
    let (mut total, mut is_damaged) = (None::<TreeSize>, false);
    for tree in trees {
        let size = size_to_show(cx.txn.sample_leaves(tree, COUNTED_LEAVES, |_| {}).await)?;
        is_damaged |= size.pages == 0;
        let total = total.get_or_insert_default();
        (total.rows, total.pages) = (total.rows + size.rows, total.pages + size.pages);
        cx.maybe_yield().await?;
    }
    if let (Some(total), Some(relation)) = (&mut total, catalog.relation(oid))
        && let Some(sample) = cx.kept_sample(relation)
        && total.pages > COUNTED_LEAVES as u64
        && !is_damaged
        && sample.change(&Parts::of(cx, relation).await?) == 1.0
        && cx.now() < sample.taken + super::MAX_AGE
    {
        total.rows = sample.statistics.rows as u64;
    }
    cx.txn.depend_on_samples();
    Ok(total)
}

/// Lists the columns of the tables that this node has sampled, and that the user may read.
async fn pg_stats(cx: &mut Context) -> Result<Vec<Row>> {
    let (catalog, role) = (cx.catalog.clone(), cx.path.role);
    let mut rows = Vec::new();
    for relation in catalog.relations() {
        let may_read = catalog.shows_every_row(role, relation)
            && !catalog.is_foreign_temporary(relation.schema, cx.path.temporary);
        let Some(sample) =
            cx.kept_sample(relation).filter(|it| may_read && it.statistics.sample_size() > 0)
        else {
            continue;
        };
        let held = |id| catalog.column_privileges(role, relation, id);
        for (id, column) in
            relation.live_columns().filter(|it| held(it.0).contains(Privileges::SELECT))
        {
            let heading = row![
                catalog.schema_name(relation.schema),
                &*relation.name,
                &*column.name,
                relation.is_partitioned()
            ];
            rows.push([heading, pure(|| Ok(describe(&cx.env, &sample.statistics, id)))?].concat());
            cx.spend(sample.statistics.sample_size()).await?;
        }
    }
    cx.txn.depend_on_samples();
    Ok(rows)
}

/// Summarises one column of a sample as PostgreSQL would.
fn describe(env: &value::Context, table: &TableStatistics, id: ColumnId) -> Row {
    let (column, counts) = (table.column(id), table.value_counts(id));
    let values: Vec<_> =
        table.sampled_rows().map(|row| &row[id]).filter(|it| !it.is_null()).collect();
    let mut stored = Vec::new();
    for value in &values {
        value::row::encode(&mut stored, value);
    }
    // A negative number is a share of the rows, for a column whose values grow with the table.
    let distinct = match column.distinct / table.rows {
        _ if values.is_empty() => 0.0,
        share if share > 0.1 => -share.min(1.0),
        _ => column.distinct.round(),
    };
    let least_common =
        if counts.len() <= MAX_LISTED { 2 } else { 2 + 2 * values.len() / counts.len() };
    let mut common: Vec<_> = counts.iter().filter(|(_, count)| *count >= least_common).collect();
    common.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    common.truncate(MAX_LISTED);
    let others = counts.iter().filter(|it| !common.contains(it));
    let others: Vec<_> =
        others.flat_map(|&(value, count)| std::iter::repeat_n(value, count)).collect();
    let steps = others.len().saturating_sub(1).min(MAX_LISTED);
    let bounds = (0..=steps).filter_map(|step| {
        Some(others[(step * others.len().saturating_sub(1)).checked_div(steps)?])
    });
    row![
        column.null_share as f32,
        (stored.len() / values.len().max(1)) as i64,
        distinct as f32,
        list(common.iter().map(|(value, _)| wire::to_text(env, value))),
        list(common.iter().map(|(_, count)| *count as f32 / table.sample_size() as f32)),
        list(bounds.map(|value| wire::to_text(env, value))),
        correlation(&values)
    ]
}

/// Returns Spearman's correlation between values and their places.
fn correlation(values: &[&Value]) -> Option<f32> {
    let mut places: Vec<_> = (0..values.len()).collect();
    places.sort_by_key(|&place| values[place]);
    let moved = places.iter().enumerate().map(|(rank, place)| rank.abs_diff(*place).pow(2) as f64);
    let count = values.len() as f64;
    (count > 1.0).then(|| (1.0 - 6.0 * moved.sum::<f64>() / (count * (count * count - 1.0))) as f32)
}
