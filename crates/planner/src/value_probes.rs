//! Sorting the runs of a statement into classes, by how common its parameters' values are.
//!
//! That `status = $1` needed no plan of its own for a status that most rows have says nothing of one that no row has.
//! So a statement gives up planning for its values class by class.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use ledgerline_catalog::ColumnId;
use ledgerline_value::Value;
use rustc_hash::FxHasher;

use crate::TableStatistics;

/// These bound the time that it takes to classify a run. Each value costs a binary search of a sample.
const MAX_PROBES: usize = 16;
const MAX_PROBED_ITEMS: usize = 8;

#[derive(Default)]
pub struct ValueProbes(Vec<Probe>);

/// A comparison of a column with a parameter, or with the items of one that is an array.
#[derive(PartialEq)]
pub(crate) struct Probe {
    /// The table's place among the statement's.
    pub table: usize,
    pub column: ColumnId,
    pub param: usize,
    pub is_equality: bool,
}

impl ValueProbes {
    pub(crate) fn add(&mut self, probe: Probe) {
        if self.0.len() < MAX_PROBES && !self.0.contains(&probe) {
            self.0.push(probe);
        }
    }

    /// Returns a number that two runs share if their values pass about as many rows.
    pub fn class_of(&self, statistics: &[Arc<TableStatistics>], params: &[Value]) -> u64 {
        let mut hasher = FxHasher::default();
        for param in params {
            (param.is_null(), param.as_array().map(|it| magnitude(it.items().len())))
                .hash(&mut hasher);
        }
        for probe in &self.0 {
            let Some(param) = params.get(probe.param) else { continue };
            let values = param.as_array().map_or(std::slice::from_ref(param), |it| it.items());
            let mut counts = [0; 3];
            for value in values.iter().take(MAX_PROBED_ITEMS).filter(|it| !it.is_null()) {
                let around = statistics[probe.table].rows_around(probe.column, value);
                counts = std::array::from_fn(|at| counts[at] + around[at]);
            }
            let [below, equal, above] = counts.map(magnitude);
            if probe.is_equality { [equal, 0] } else { [below, above] }.hash(&mut hasher);
        }
        hasher.finish()
    }
}

/// Counts that are within a factor of four mostly have one magnitude.
fn magnitude(count: usize) -> u32 {
    count.max(1).ilog(4)
}
