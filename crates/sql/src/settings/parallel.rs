//! The settings of parallel work, under PostgreSQL's names.

use super::table;

#[derive(Clone, Copy)]
pub struct Parallel {
    /// The most workers for one pipeline, and for one index build or check. The cores bound them too.
    pub for_queries: usize,
    pub for_maintenance: usize,
    /// Less work than scanning this much stays in its session.
    pub least_bytes: u64,
}

impl Default for Parallel {
    fn default() -> Self {
        Parallel { for_queries: 64, for_maintenance: 64, least_bytes: 4 << 20 }
    }
}

impl Parallel {
    /// Whether even the smallest table is split, into pieces of a few rows. That is for tests.
    pub fn is_forced(&self) -> bool {
        self.least_bytes == 0
    }

    /// Takes a normalized value, if the setting is one of these.
    pub(super) fn store(&mut self, name: &str, value: &str) {
        match name {
            "max_parallel_workers_per_gather" => self.for_queries = value.parse().unwrap_or(0),
            "max_parallel_maintenance_workers" => self.for_maintenance = value.parse().unwrap_or(0),
            "min_parallel_table_scan_size" => {
                self.least_bytes = table::kilobytes(value).unwrap_or(0) << 10
            }
            _ => {}
        }
    }
}
