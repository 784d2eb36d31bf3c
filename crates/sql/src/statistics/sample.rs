//! Taking a sample of a table, from a bounded number of its leaves.

use std::sync::Arc;

use ledgerline_catalog::row_format::{Layout, Rows};
use ledgerline_catalog::{ColumnId, ColumnMap, EngineResult, Index, Relation, TreeId};
use ledgerline_engine::spread;
use ledgerline_log::Page;
use ledgerline_planner::TableStatistics;
use ledgerline_value::key;
use ledgerline_value::{Result, SqlError, Value};

use crate::Context;

/// How many leaves are read of a table, and of each of its indexes.
const TABLE_LEAVES: usize = 256;
const INDEX_LEAVES: usize = 32;
/// A sample has at most this many rows, and this many values in all.
const MAX_ROWS: usize = 2048;
const MAX_VALUES: usize = 64 << 10;
/// Of wide rows it has fewer, so that a few tables cannot fill the node's room for samples.
pub(super) const MAX_SAMPLE_BYTES: usize = 2 << 20;
const GUESSED_ROWS_PER_PAGE: f64 = 100.0;
/// Of more partitions than this, only so many are looked at, and stand for the rest.
const MAX_PARTS: usize = 64;
/// An index's leaves tell the number of its distinct keys only if they hold this many changes of key.
const LEAST_TELLING_CHANGES: usize = 16;

/// The trees that hold a table's rows, with rough sizes that take one descent of each.
pub(super) struct Parts {
    /// The table's own tree, which is empty if it is partitioned.
    pub tree: TreeId,
    pub rows: f64,
    pub pages: f64,
    /// Whether `rows` is a guess from `pages`, because a leaf was not cached.
    pub is_guessed: bool,
    /// Each with the rows that it stands for.
    stored: Vec<(Arc<Relation>, f64)>,
    /// How many partitions each of `stored` stands for.
    weight: f64,
}

fn tree_of(relation: &Relation) -> Result<TreeId> {
    relation.table().map(|it| it.tree).ok_or_else(|| SqlError::internal("not a table"))
}

impl Parts {
    pub async fn of(cx: &mut Context, relation: &Arc<Relation>) -> Result<Parts> {
        let catalog = cx.catalog.clone();
        let mut all = if relation.is_partitioned() {
            catalog.partition_tree(relation.oid)
        } else {
            vec![relation]
        };
        all.retain(|it| !it.is_partitioned());
        let weight = (all.len() as f64 / MAX_PARTS as f64).max(1.0);
        let mut parts = Parts {
            tree: tree_of(relation)?,
            rows: 0.0,
            pages: 0.0,
            is_guessed: false,
            stored: Vec::new(),
            weight,
        };
        for at in spread(all.len(), MAX_PARTS) {
            let (pages, counted) = cx.txn.quick_tree_size(tree_of(all[at])?).await.sql()?;
            let rows =
                counted.map_or(pages as f64 * GUESSED_ROWS_PER_PAGE, |it| it as f64) * weight;
            parts.rows += rows;
            parts.pages += pages as f64 * weight;
            parts.is_guessed |= counted.is_none();
            parts.stored.push((all[at].clone(), rows));
        }
        Ok(parts)
    }

    pub async fn sample(&self, cx: &mut Context, relation: &Relation) -> Result<TableStatistics> {
        let width = relation.columns.len();
        let wanted_rows = MAX_ROWS.min(MAX_VALUES / width.max(1));
        let (mut sample, mut rows, mut offered) = (Rows::default(), 0.0, 0);
        for (part, rough_rows) in &self.stored {
            let share = (rough_rows + 1.0) / (self.rows + 1.0);
            let of_all = |count: usize| (count as f64 * share).ceil() as usize;
            let mut leaves = Vec::new();
            let copy = |leaf: &Page| leaves.push(leaf.clone());
            let size =
                cx.txn.sample_leaves(tree_of(part)?, of_all(TABLE_LEAVES), copy).await.sql()?;
            rows += size.rows as f64 * self.weight;
            let layout = Layout::of(part)?.renumbered(&ColumnMap::new(part, relation), width);
            // `leaves[current]` begins with the cell whose number is `first`.
            let (mut current, mut first) = (0, 0);
            for at in spread(leaves.iter().map(Page::len).sum(), of_all(wanted_rows)) {
                while at >= first + leaves[current].len() {
                    (current, first) = (current + 1, first + leaves[current].len());
                }
                let cell = leaves[current].cell(at - first);
                offered += 1;
                // A value in other pages may be very large, so its row is counted and not sampled.
                if cell.external || sample.bytes() * wanted_rows > MAX_SAMPLE_BYTES * offered {
                    continue;
                }
                let mut row = vec![Value::Null; width];
                // The pages may be newer than the catalog, and have an enum's label that it lacks.
                if layout.decode(cell.key, cell.value, &mut row).is_ok() {
                    sample.push(row);
                }
                cx.maybe_yield().await?;
            }
        }
        let mut counted = Vec::new();
        let whole = relation
            .indexes()
            .filter(|index| index.valid && index.predicate.is_none() && !index.is_gin());
        for index in whole.collect::<Vec<_>>() {
            counted.extend(count_keys(cx, index, rows).await?);
        }
        Ok(TableStatistics::new(rows, width, sample, counted))
    }
}

/// Estimates the distinct values of each prefix of an index's columns, from how often that prefix
/// changes between one entry and the next.
async fn count_keys(
    cx: &mut Context,
    index: &Index,
    rows: f64,
) -> Result<Vec<(Vec<ColumnId>, f64)>> {
    let columns: Vec<_> = index.keys.iter().map_while(|key| key.column()).collect();
    let (mut changes, mut pairs) = (vec![0; columns.len()], 0);
    let count = |leaf: &Page| {
        for slot in 1..leaf.len() {
            let (previous, whole) = (leaf.cell(slot - 1).key, leaf.cell(slot).key);
            let mut rest = whole;
            for (key, changes) in index.keys.iter().zip(&mut changes) {
                let order = key.order();
                let is_same = key::skip(&mut rest, order).is_ok()
                    && previous.starts_with(&whole[..whole.len() - rest.len()]);
                *changes += usize::from(!is_same);
            }
            pairs += 1;
        }
    };
    if !columns.is_empty() {
        cx.txn.sample_leaves(index.tree, INDEX_LEAVES, count).await.sql()?;
        cx.spend(pairs).await?;
    }
    let telling = changes.iter().zip(1..).filter(|(changes, _)| **changes >= LEAST_TELLING_CHANGES);
    let estimate = |(&changes, length): (&usize, usize)| {
        let mut prefix = columns[..length].to_vec();
        prefix.sort_unstable();
        (prefix, rows * changes as f64 / pairs as f64)
    };
    Ok(telling.map(estimate).collect())
}
