//! Searching the right rows of one key for those that a [`Band`] may pass.
//!
//! A key's rows are put in the order of their low ends, and each notes its *reach*: the highest high end up to it. Both then
//! ascend. A left row needs neither the rows that start above its upper bound, nor those before the reach has come to its
//! lower bound, so two binary searches leave a run of rows between them.

use std::ops::Range;

use ledgerline_planner::plan::Band;
use ledgerline_value::interrupt::checkpoint;
use ledgerline_value::{Result, Value};

use super::join_table::{END, Partners};
use crate::exec::Run;

pub(super) struct BandIndex {
    entries: Vec<Entry>,
    /// The entries of each key.
    keys: Vec<Range<usize>>,
}

struct Entry {
    low: Value,
    reach: Value,
    row: u32,
}

impl BandIndex {
    pub const ROW_BYTES: usize = size_of::<Entry>() + size_of::<Range<usize>>();

    /// Indexes the chains that begin at `starts`, and links each in its new order. Returns `None`, with the chains
    /// as they were, if some row's end cannot be computed: only a pair that reaches it may raise that error.
    pub fn build(
        run: &Run<'_>,
        band: &Band,
        partners: &mut Partners,
        starts: impl Iterator<Item = u32>,
    ) -> Result<Option<BandIndex>> {
        let (mut entries, mut keys) = (Vec::new(), Vec::new());
        for mut row in starts {
            let first = entries.len();
            while row != END {
                checkpoint();
                let scope = run.scope(partners.rows.row(row as usize));
                let (Ok(low), Ok(reach)) = (band.low.eval(&scope), band.high.eval(&scope)) else {
                    return Ok(None);
                };
                partners.budget.require(low.heap_bytes() + reach.heap_bytes())?;
                if !low.is_null() && !reach.is_null() {
                    entries.push(Entry { low, reach, row });
                }
                row = partners.next[row as usize];
            }
            keys.push(first..entries.len());
        }
        for key in &keys {
            let own = &mut entries[key.clone()];
            own.sort_by(|a, b| {
                checkpoint();
                a.low.cmp(&b.low)
            });
            for at in 0..own.len() {
                partners.next[own[at].row as usize] = own.get(at + 1).map_or(END, |next| next.row);
                if at > 0 && own[at].reach < own[at - 1].reach {
                    own[at].reach = own[at - 1].reach.clone();
                }
            }
        }
        Ok(Some(BandIndex { entries, keys }))
    }

    /// Returns the first row of a key's chain that a left row need try, and the first after that which it need not.
    pub fn search(&self, run: &Run<'_>, band: &Band, key: usize, left: &[Value]) -> [u32; 2] {
        let (entries, scope) = (&self.entries[self.keys[key].clone()], run.scope(left));
        let (start, end) = match (band.at_least.eval(&scope), band.at_most.eval(&scope)) {
            (Ok(at_least), Ok(at_most)) if at_least.is_null() || at_most.is_null() => (0, 0),
            (Ok(at_least), Ok(at_most)) => (
                entries.partition_point(|it| it.reach < at_least),
                entries.partition_point(|it| it.low <= at_most),
            ),
            // The join's own conditions raise the error, unless an earlier one guards against it.
            _ => (0, entries.len()),
        };
        [start.min(end), end].map(|at| entries.get(at).map_or(END, |it| it.row))
    }
}
