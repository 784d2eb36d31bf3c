//! What is known of a table's contents: its size, and a sample of its rows.
//!
//! The planner tests conditions on the sample itself. So it needs no histograms, and it sees how
//! conditions on different columns go together.

use std::sync::OnceLock;

use ledgerline_catalog::ColumnId;
use ledgerline_catalog::row_format::Rows;
use ledgerline_value::Value;

pub struct TableStatistics {
    pub rows: f64,
    /// Whole rows, evenly spread over the table, in the order of its tree.
    pub sample: Rows,
    /// The number of distinct values of some sets of columns, each in ascending order. They are
    /// counted in indexes, where equal values lie together, so they hold at any size.
    counted: Vec<(Vec<ColumnId>, f64)>,
    columns: Vec<OnceLock<ColumnStatistics>>,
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
        TableStatistics { rows, sample, counted, columns: vec![OnceLock::new(); width] }
    }

    pub fn column(&self, column: ColumnId) -> ColumnStatistics {
        *self.columns[column].get_or_init(|| {
            let counts = self.value_counts(column);
            let size = self.sample.len().max(1) as f64;
            let known = counts.iter().map(|(_, count)| count).sum::<usize>() as f64;
            let seen_once = counts.iter().filter(|(_, count)| *count == 1).count() as f64;
            // This is the estimator of Haas and Stokes, which PostgreSQL uses too.
            let sampled_share = size / self.rows.max(size);
            let estimate =
                known * counts.len() as f64 / (known - seen_once * (1.0 - sampled_share));
            let commonest = counts.iter().map(|(_, count)| *count).max().unwrap_or(0);
            ColumnStatistics {
                distinct: self.counted(&[column]).unwrap_or(estimate).max(1.0),
                null_share: (self.sample.len() as f64 - known) / size,
                commonest_share: commonest as f64 / size,
            }
        })
    }

    /// Returns the sample's values of a column in order, without null, and how often each occurs.
    pub fn value_counts(&self, column: ColumnId) -> Vec<(&Value, usize)> {
        let values = self.sample.iter().map(|row| &row[column]);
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
