//! Blind writes: logging rows for a leaf that is not cached, on the strength of its summary (R14).
//!
//! A blind record names keys and not slots, and puts or deletes each whether or not the leaf has it. So
//! the applier needs to know only that the cells fit and that the leaf keeps one. Whether a key is new
//! is the transaction's question, which it settled under the row's lock (`lookup.rs`).

use ledgerline_log::page::{Cell, compare_keys};
use ledgerline_log::{Page, PageId};

use super::merge::{Merger, read_pinned};
use super::parents::{Edge, Fences, is_between};
use super::plan::BAD_EDIT;
use super::staging::gallop;
use super::summary::{FirstColumn, Summary};
use super::{AsRow, ChildValue, External, Row, child, child_value, route};
use crate::Result;

/// A transaction reads a leaf that would have less room than this after its write, and the applier then
/// splits that leaf. The bytes in between are for the blind writes that other transactions have under
/// way, so the applier seldom has to wait for a leaf itself.
pub(crate) const HEADROOM: usize = 128;

/// The rows for one leaf that is not known to be cached.
struct Run {
    leaf: PageId,
    slot: u16,
    /// The position after its last row.
    end: usize,
    /// The leaf's cell after the rows, if they can be logged blind.
    new_value: Option<ChildValue>,
}

impl<'a> Merger<'a> {
    /// Logs the rows of those uncached leaves whose summaries allow it, and takes them out of `rows`.
    /// The other uncached leaves are sent for, side by side.
    pub(super) async fn log_blind(&mut self, rows: &mut Vec<impl AsRow>) -> Result<()> {
        let (mut kept, mut next) = (0, 0);
        while next < rows.len() {
            self.prefetch_buckets(rows, next);
            let (first, Row { tree, key, hint, .. }) = (rows[next], rows[next].as_row());
            let is_cached =
                hint.searched_leaf().is_some_and(|leaf| self.cache.glance(leaf, |_| ()));
            let parent = if is_cached { None } else { self.parent_for(tree, key).await? };
            let Some(parent) = parent else {
                rows[kept] = first;
                (kept, next) = (kept + 1, next + 1);
                continue;
            };

            let (fences, columns) =
                (&self.last_parent.as_ref().expect("just found").1, self.columns);
            let last_kept = rows[..kept].last().map(AsRow::as_row);
            let run = |page: &Page| {
                parent.check(page, 1)?;
                find_run((page, fences), last_kept, &rows[next..], columns)
            };
            let Run { leaf, slot, end, new_value } =
                read_pinned(self.cache, parent.id, run).await??;
            let run = next..next + end;
            next = run.end;
            // A leaf that takes a graft is pinned by now, so it goes the usual way too.
            let new_value =
                new_value.filter(|_| self.has_room_in_batch() && !self.cache.glance(leaf, |_| ()));
            let Some(new_value) = new_value else {
                self.cache.prefetch_for_applier(leaf);
                rows.copy_within(run.clone(), kept);
                kept += run.len();
                continue;
            };
            self.plan.unheld.change(leaf, |mut change| {
                for Row { key, value, .. } in rows[run.clone()].iter().map(AsRow::as_row) {
                    match value {
                        Some(value) => change.put(key, value),
                        None => change.delete(key),
                    }
                }
            });
            self.blind_rows += run.len() as u64;
            self.set_edge(first.as_row().key, Edge { parent, slot, value: new_value });
        }
        rows.truncate(kept);
        Ok(())
    }

    #[inline]
    fn prefetch_buckets(&self, rows: &[impl AsRow], next: usize) {
        const LOOK_AHEAD: usize = 8;
        if let Some(row) = rows.get(next + 2 * LOOK_AHEAD) {
            row.expect();
        }
        if let Some(leaf) = rows.get(next + LOOK_AHEAD).and_then(|row| row.as_row().hint.leaf()) {
            self.cache.expect(leaf);
        }
    }
}

/// Finds the rows at the start of `rows` that go to one child of `parent`, and what they do to its
/// summary. `last_kept` is the last row before them that is to be merged into a cached leaf.
#[inline]
fn find_run(
    (parent, fences): (&Page, &Fences),
    last_kept: Option<Row<'_>>,
    rows: &[impl AsRow],
    columns: FirstColumn,
) -> Result<Run> {
    let first = rows[0].as_row();
    let slot = route(parent, first.key);
    let (leaf, [low, high]) = (child(parent, slot)?, fences.of_child(parent, slot));
    let belongs = |row: Row<'_>| row.tree == first.tree && is_between(low, row.key, high);
    let end = gallop(0..rows.len(), |at| belongs(rows[at].as_row()));
    // The leaf is not read, so this is all that can be checked: each key is its, and comes once.
    let key = |at: usize| rows[at].as_row().key;
    let is_in_place = |at: usize| {
        belongs(rows[at].as_row()) && (at == 0 || compare_keys(key(at - 1), key(at)).is_lt())
    };
    if !(0..end).all(is_in_place) {
        return Err(BAD_EDIT.into());
    }

    // A page has one record in a batch, so either all of its rows go blind or none does.
    let summary =
        Summary::decode(parent.cell(slot).value)?.filter(|_| !last_kept.is_some_and(belongs));
    let summary = summary.and_then(|summary| after_blind(summary, &rows[..end], columns));
    let new_value = summary.map(|summary| child_value(leaf, &summary.encode()));
    Ok(Run { leaf, slot: slot as u16, end, new_value })
}

/// The summary after the rows, whichever of their keys the leaf has. `None` if they might not fit it,
/// or might leave it empty.
#[inline]
fn after_blind<'s>(
    mut summary: Summary<'s>,
    rows: &'s [impl AsRow],
    columns: FirstColumn,
) -> Option<Summary<'s>> {
    for Row { key, value, hint, .. } in rows.iter().map(AsRow::as_row) {
        let Some(value) = value else {
            summary.cells = summary.cells.checked_sub(1).filter(|&cells| cells > 0)?;
            continue;
        };
        if External::is_needed(key, value) {
            return None;
        }
        summary.room = summary.room.checked_sub(Cell::new(key, value).size() as u16)?;
        match hint.is_checked() {
            true => summary.add_key(key, columns),
            false => summary.forget_keys(),
        }
    }
    Some(summary)
}

#[cfg(test)]
mod tests {
    use ledgerline_log::Lsn;

    use super::super::{Hint, Records, TreeId};
    use super::*;

    impl AsRow for Row<'_> {
        fn as_row(&self) -> Row<'_> {
            *self
        }

        fn expect(&self) {}
    }

    #[test]
    fn a_run_whose_keys_repeat_or_belong_to_another_leaf_is_refused() {
        let (tree, mut records, mut parent) = (TreeId::CATALOG, Records::default(), Page::zeroed());
        let [left, right] = [20, 21].map(|leaf| child_value(PageId(leaf), &[]));
        records.format(tree.root(), tree.0, 1, &[Cell::new(b"", &left), Cell::new(b"m", &right)]);
        parent.apply(Lsn(1), records.iter().next().unwrap().change).unwrap();
        let end_of_run = |keys: &str| {
            let row = |key| Row { tree, key, value: Some(b""), hint: Hint::default() };
            let rows: Vec<_> = keys.as_bytes().chunks(1).map(row).collect();
            find_run((&parent, &Fences::default()), None, &rows, |_| None).map(|run| run.end)
        };
        assert_eq!(end_of_run("abcx"), Ok(3));
        for keys in ["abbc", "acb", "abxd"] {
            assert_eq!(end_of_run(keys), Err(BAD_EDIT.into()), "{keys}");
        }
    }
}
