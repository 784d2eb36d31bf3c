//! Leaves that are built before their transaction commits.
//!
//! Commits are applied in order, so everyone waits while a large one is. But a bulk load is mostly
//! long runs of new keys with no old key between them. The loader packs those into leaves itself,
//! and they are logged a few at a time between other commits. Its commit then inserts only the two
//! ends of each run, and links the leaves in between. If a key has come between those ends in the
//! meantime, the leaves are discarded and the rows merged as usual.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_log::PageId;
use ledgerline_log::page::Cell;
use parking_lot::Mutex;

use super::fill::LoadFill;
use super::split::{Child, separator};
use super::summary::{Detail, Encoded, SummaryFormat, summarize};
use super::{Backlog, External, Records, Row, TreeId, child_value};
use crate::Key;

/// A shorter run is merged in well under a millisecond.
const MIN_PREBUILT_ROWS: usize = 2048;

/// Pages that are set aside in memory, and free as far as the log knows: after a crash or a rollback
/// they only have to be erased. The second field is whom to tell of that, until they are claimed.
#[derive(Default)]
pub(crate) struct Reservation(pub Mutex<Vec<PageId>>, pub(super) Mutex<Option<Arc<Backlog>>>);

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(backlog) = self.1.get_mut() {
            backlog.add_uncounted();
        }
    }
}

pub(crate) struct PrebuiltRun {
    /// The run's positions among the commit's sorted rows. The rows just outside are the run's two
    /// ends.
    pub rows: Range<usize>,
    /// The key that each leaf's cell in its parent will have, and its summary.
    leaves: Vec<(Key, Encoded)>,
    pub pages: Arc<Reservation>,
}

/// A prebuilt run, with the keys of its ends.
#[derive(Clone, Copy)]
pub(crate) struct Anchored<'a> {
    pub prebuilt_run: &'a PrebuiltRun,
    pub tree: TreeId,
    pub ends: [&'a [u8]; 2],
}

impl PrebuiltRun {
    /// Finds the long runs among `count` sorted rows, going by where their keys were found to be
    /// absent.
    pub fn find<'r>(count: usize, row: impl Fn(usize) -> Row<'r>) -> Vec<Self> {
        let gap = |at| {
            let Row { tree, key, value, hint } = row(at);
            let plain = value.is_some_and(|value| !External::is_needed(key, value));
            // The page alone does not tell the tree: it may have been freed and used again since.
            Some((tree, hint.searched_leaf().filter(|_| plain)?, hint.place().err()?))
        };
        let mut prebuilt_runs = Vec::new();
        let mut start = 0;
        while start < count {
            let first = gap(start);
            let end = (start + 1..count).find(|&at| gap(at) != first).unwrap_or(count);
            if first.is_some() && end - start >= MIN_PREBUILT_ROWS {
                let rows = start + 1..end - 1;
                prebuilt_runs.push(Self { rows, leaves: Vec::new(), pages: Arc::default() });
            }
            start = end;
        }
        prebuilt_runs
    }

    pub fn rows_with_ends(&self) -> Range<usize> {
        self.rows.start - 1..self.rows.end + 1
    }

    /// Packs up to `leaves` more leaves from the start of `rest`. The records name no page yet.
    pub fn pack<'r>(
        &mut self,
        rest: &mut Range<usize>,
        leaves: usize,
        row: impl Fn(usize) -> Row<'r>,
        format: SummaryFormat,
    ) -> Records {
        let mut records = Records::default();
        let mut cells = Vec::new();
        let mut load = LoadFill::of(self.rows.clone(), |at| row(at).key, format.columns);
        for _ in 0..leaves {
            let Some(first) = rest.clone().next().map(&row) else { break };
            // The run's end is a row too, so there is always a next one.
            let fill = load.bytes(first.key, row(rest.start + 1).key, format.columns);
            let mut bytes = 0;
            cells.clear();
            cells.extend(rest.clone().map(&row).map_while(|row| {
                let cell = Cell::new(row.key, row.value?);
                bytes += cell.size();
                (bytes <= fill).then_some(cell)
            }));
            let next = row(rest.start + cells.len()).key;
            let in_order = |at| (row(at - 1).tree, row(at - 1).key) < (row(at).tree, row(at).key);
            assert!((rest.start..=rest.start + cells.len()).all(in_order), "a run's keys rise");
            let detail = Detail::without_window(first.hint.is_checked()).before(
                next,
                &cells,
                format.columns,
            );
            let key = separator(row(rest.start - 1).key, first.key);
            self.leaves.push((Key::from_slice(key), summarize(&cells, detail, format)));
            records.format(PageId(0), first.tree.0, 0, &cells);
            rest.start += cells.len();
        }
        records
    }

    pub(super) fn leaves(&self) -> Vec<Child> {
        let pages = self.pages.0.lock();
        assert_eq!(pages.len(), self.leaves.len(), "leaves are logged before their commit");
        let leaves = self.leaves.iter().zip(pages.iter());
        leaves.map(|((key, summary), &id)| (key.clone(), child_value(id, summary))).collect()
    }
}
