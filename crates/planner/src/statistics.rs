//! What is known of a table's contents: its size, and a sample of its rows.
//!
//! The planner tests conditions on the sample itself. So it needs no histograms, and it sees how
//! conditions on different columns go together.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use ledgerline_catalog::ColumnId;
use ledgerline_catalog::row_format::Rows;
use ledgerline_value::Value;
use ledgerline_value::panics::Mutex;

use crate::expr::Expr;

/// If policies show fewer of a sample's rows than this, a plan does better without statistics.
const LEAST_VISIBLE_ROWS: usize = 32;
/// How many sets of visible rows a sample remembers. Each has a list of positions, and no rows of its own.
const MAX_PARTS: usize = 64;

pub struct TableStatistics {
    pub rows: f64,
    /// Whole rows, evenly spread over the table, in the order of its tree.
    sample: Arc<Rows>,
    /// The rows of `sample` that these statistics go by. Those are all of them, unless policies hide some.
    shown: Vec<u32>,
    /// The columns that the policies read, if these are the statistics of the rows that some policies show.
    pub(crate) policy_columns: Option<Vec<ColumnId>>,
    /// What [`TableStatistics::restricted_by`] has found for each condition, with the oldest first.
    parts: Mutex<VecDeque<(Expr, Option<Arc<TableStatistics>>)>>,
    /// The number of distinct values of some sets of columns, each in ascending order. They are
    /// counted in indexes, where equal values lie together, so they hold at any size.
    counted: Vec<(Vec<ColumnId>, f64)>,
    columns: Vec<OnceLock<ColumnStatistics>>,
    /// For each column, the shown rows in which it is not null, in its order.
    sorted: Vec<OnceLock<Vec<u32>>>,
}

#[derive(Clone, Copy)]
pub struct ColumnStatistics {
    /// The number of distinct values other than null. It is at least 1.
    pub distinct: f64,
    pub null_share: f64,
    /// The share of the rows that have the most common value.
    pub commonest_share: f64,
}

impl TableStatistics {
    pub fn new(rows: f64, width: usize, sample: Rows, counted: Vec<(Vec<ColumnId>, f64)>) -> Self {
        let shown = (0..sample.len() as u32).collect();
        TableStatistics { counted, ..TableStatistics::over(rows, width, Arc::new(sample), shown) }
    }

    fn over(rows: f64, width: usize, sample: Arc<Rows>, shown: Vec<u32>) -> Self {
        TableStatistics {
            rows,
            sample,
            shown,
            policy_columns: None,
            parts: Mutex::default(),
            counted: Vec::new(),
            columns: vec![OnceLock::new(); width],
            sorted: vec![OnceLock::new(); width],
        }
    }

    pub fn sample_size(&self) -> usize {
        self.shown.len()
    }

    pub fn sample_bytes(&self) -> usize {
        self.sample.bytes()
    }

    pub fn sampled_rows(&self) -> impl Iterator<Item = &[Value]> {
        self.shown.iter().map(|&at| self.sample.row(at as usize))
    }

    /// Returns the share of the table's rows that the policies show.
    pub(crate) fn visible_share(&self) -> f64 {
        if self.sample.is_empty() {
            1.0
        } else {
            self.shown.len() as f64 / self.sample.len() as f64
        }
    }

    /// Returns the statistics of the rows that pass some policies, unless those are too few. They have nothing
    /// of the other rows but their number.
    pub(crate) fn part(
        &self,
        policy_columns: Vec<ColumnId>,
        passes: impl Fn(&[Value]) -> bool,
    ) -> Option<TableStatistics> {
        let shown = self.shown.iter().copied().filter(|&at| passes(self.sample.row(at as usize)));
        let part = TableStatistics::over(
            self.rows,
            self.columns.len(),
            self.sample.clone(),
            shown.collect(),
        );
        let is_whole_table = self.sample.len() as f64 >= self.rows;
        (part.shown.len() >= LEAST_VISIBLE_ROWS || is_whole_table)
            .then_some(TableStatistics { policy_columns: Some(policy_columns), ..part })
    }

    /// Returns the [`TableStatistics::part`] for a condition, which `find` makes unless it is remembered.
    pub(crate) fn restricted_by(
        &self,
        condition: &Expr,
        find: impl FnOnce() -> Option<TableStatistics>,
    ) -> Option<Arc<TableStatistics>> {
        if let Some((_, part)) = self.parts.lock().iter().find(|(known, _)| known == condition) {
            return part.clone();
        }
        let entry = (condition.clone(), find().map(Arc::new));
        let part = entry.1.clone();
        let mut parts = self.parts.lock();
        if parts.len() == MAX_PARTS {
            parts.pop_front();
        }
        parts.push_back(entry);
        part
    }

    /// Counts the sampled rows in which a column is below a value, equal to it, and above it.
    pub(crate) fn rows_around(&self, column: ColumnId, value: &Value) -> [usize; 3] {
        let sorted = self.sorted(column);
        let below = sorted.partition_point(|&at| self.value(at, column) < value);
        let equal = sorted[below..].partition_point(|&at| self.value(at, column) <= value);
        [below, equal, sorted.len() - below - equal]
    }

    fn value(&self, row: u32, column: ColumnId) -> &Value {
        &self.sample.row(row as usize)[column]
    }

    fn sorted(&self, column: ColumnId) -> &[u32] {
        self.sorted[column].get_or_init(|| {
            let mut rows = self.shown.clone();
            rows.retain(|&at| !self.value(at, column).is_null());
            rows.sort_unstable_by_key(|&at| self.value(at, column));
            rows
        })
    }

    pub fn column(&self, column: ColumnId) -> ColumnStatistics {
        *self.columns[column].get_or_init(|| {
            let counts = self.value_counts(column);
            let size = self.shown.len().max(1) as f64;
            let known = counts.iter().map(|(_, count)| count).sum::<usize>() as f64;
            let seen_once = counts.iter().filter(|(_, count)| *count == 1).count() as f64;
            // This is the estimator of Haas and Stokes, which PostgreSQL uses too.
            let sampled_share = size / (self.rows * self.visible_share()).max(size);
            let estimate =
                known * counts.len() as f64 / (known - seen_once * (1.0 - sampled_share));
            let commonest = counts.iter().map(|(_, count)| *count).max().unwrap_or(0);
            ColumnStatistics {
                distinct: self.counted(&[column]).unwrap_or(estimate).max(1.0),
                null_share: (self.shown.len() as f64 - known) / size,
                commonest_share: commonest as f64 / size,
            }
        })
    }

    /// Returns the sample's values of a column in order, without null, and how often each occurs.
    pub fn value_counts(&self, column: ColumnId) -> Vec<(&Value, usize)> {
        let values = self.sampled_rows().map(|row| &row[column]);
        let mut values: Vec<_> = values.filter(|value| !value.is_null()).collect();
        values.sort_unstable();
        values.chunk_by(|a, b| a == b).map(|run| (run[0], run.len())).collect()
    }

    /// Estimates how many combinations of values these columns have.
    pub(crate) fn distinct(&self, mut columns: Vec<ColumnId>) -> f64 {
        columns.sort_unstable();
        columns.dedup();
        let independent = || columns.iter().map(|&it| self.column(it).distinct).product();
        self.counted(&columns).unwrap_or_else(independent).min(self.rows).max(1.0)
    }

    fn counted(&self, columns: &[ColumnId]) -> Option<f64> {
        self.counted.iter().find(|(set, _)| set == columns).map(|(_, count)| *count)
    }
}
