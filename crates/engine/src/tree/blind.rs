//! Blind writes: logging rows for a leaf that is not cached, on the strength of its summary (R14).
//!
//! A blind record names keys and not slots, and puts or deletes each whether or not the leaf has it. So
//! the applier needs to know only that the cells fit and that the leaf keeps one. Whether a key is new
//! is the transaction's question, which it settled under the row's lock (`lookup.rs`).

use ledgerline_log::page::{Cell, compare_keys};
use ledgerline_log::{Page, PageId};

use super::hint::ParentHint;
use super::look_ahead::{LookAhead, Target};
use super::merge::{Merger, TreePage, read_pinned};
use super::parents::Edge;
use super::path::{Fences, Path, is_between};
use super::plan::BAD_EDIT;
use super::presplit::least_room;
use super::staging::gallop;
use super::summary::{Summary, SummaryFormat};
use super::{
    AsRow, CHILD_ID_BYTES, ChildValue, External, LeafNotes, Row, TreeId, child, child_value, route,
};
use crate::Result;
use crate::cache::{Cache, Frame};

/// A transaction reads a leaf that would have less room than this after its write, and the applier then
/// splits that leaf. The bytes in between are for the blind writes that other transactions have under
/// way, so the applier seldom has to wait for a leaf itself. Most leaves are split sooner (`presplit.rs`).
pub(crate) const HEADROOM: usize = 128;
/// A key that comes too late widens its leaf's window only if so many keys in a row came in time for
/// theirs just before it. Random keys hardly ever do, and no window would help them.
const TIMELY_KEYS_TO_WIDEN: usize = 3;
/// A leaf's prepaid bytes are prefetched so many rows early.
const ROWS_AHEAD: usize = 8;

/// The rows for one leaf that is not known to be cached.
struct Run {
    leaf: PageId,
    slot: u16,
    /// The number of rows in the run, which is also the position after its last one.
    end: usize,
    /// `None` if the rows cannot be logged blind.
    debit: Option<Debit>,
}

/// What is known of a leaf after a run of blind rows.
struct Debit {
    /// The value of the leaf's cell in its parent, if that must change.
    new_value: Option<ChildValue>,
    /// The room that the leaf has beyond what that cell says (`prepaid.rs`).
    prepaid: u16,
    /// The room that the leaf should have, if the rows leave its summary with less.
    lacks_room: Option<usize>,
}

/// How the last keys of a worker's round fared with their leaves' windows.
struct Streak {
    tree: Option<TreeId>,
    /// How many of the tree's keys in a row have come in time.
    timely_keys: usize,
    /// How many it takes to widen a window.
    enough: usize,
}

impl Streak {
    fn new(cache: &Cache) -> Self {
        let enough = match cache.always_widens {
            true => 0,
            // Windows are in the parents, which must not outgrow the cache for their sake.
            false if cache.is_crowded() => usize::MAX,
            false => TIMELY_KEYS_TO_WIDEN,
        };
        Self { tree: None, timely_keys: 0, enough }
    }

    /// Counts a key, and says whether its leaf's window should be widened for it.
    #[inline]
    fn count(&mut self, tree: TreeId, is_timely: bool) -> bool {
        let before = if self.tree == Some(tree) { self.timely_keys } else { 0 };
        self.tree = Some(tree);
        self.timely_keys = if is_timely { before + 1 } else { 0 };
        !is_timely && before >= self.enough
    }
}

impl<'a> Merger<'a> {
    /// Logs the rows of those uncached leaves whose summaries allow it, and takes them out of `rows`.
    /// The other uncached leaves are sent for, side by side.
    pub(super) async fn log_blind(&mut self, rows: &mut Vec<impl AsRow>) -> Result<()> {
        // The rows before `kept` are left for the usual merge, and those from `next` on are
        // unexamined.
        let mut kept = 0;
        let mut next = 0;
        let mut look_ahead = LookAhead::new(Target::Parents);
        let blind_hints = rows.iter().filter(|row| row.as_row().hint.is_blind()).count();
        self.plan.unheld.reserve(blind_hints);
        self.plan.balances.reserve(blind_hints);
        let mut streak = Streak::new(self.cache);
        while next < rows.len() {
            look_ahead.reach(self.cache, rows, next);
            if let Some(leaf) = rows.get(next + ROWS_AHEAD).and_then(|row| row.as_row().hint.leaf())
            {
                self.notes.prepaid.prefetch(leaf);
            }
            // Keep the row if its leaf is known to be cached, or has no parent to hold a summary.
            // Otherwise find all the rows that go to its leaf, and ask the summary whether they fit.
            let first = rows[next];
            // A leaf that has been split since may have passed the key on to one that is not cached.
            let hint = first.as_row().hint;
            let is_cached =
                hint.searched_leaf().is_some_and(|leaf| self.cache.pin_if_whole(leaf, hint.lsn()));
            let last_kept = rows[..kept].last().map(AsRow::as_row);
            let run = match is_cached {
                true => None,
                false => self.run_at(last_kept, &rows[next..], &mut streak).await?,
            };
            let Some((parent, Run { leaf, slot, end, debit })) = run else {
                rows[kept] = first;
                kept += 1;
                next += 1;
                continue;
            };
            let run = next..next + end;
            next = run.end;
            // Keep those rows too if the summary will not do, the batch is full, or the leaf is
            // cached after all. A leaf that takes a prebuilt run is pinned by now, so it goes the
            // usual way too.
            let debit = debit
                .filter(|_| self.has_room_in_batch() && !self.cache.peek_if_ready(leaf, |_| ()));
            let Some(Debit { new_value, prepaid, lacks_room }) = debit else {
                self.cache.prefetch_for_applier(leaf);
                rows.copy_within(run.clone(), kept);
                kept += run.len();
                continue;
            };
            // Log the rows by key, and put any new summary of the leaf in its parent in the same batch.
            self.plan.unheld.change(leaf, |mut change| {
                for Row { key, value, .. } in rows[run.clone()].iter().map(AsRow::as_row) {
                    match value {
                        Some(value) => change.put(key, value),
                        None => change.delete(key),
                    }
                }
            });
            if let Some(least_room) = lacks_room {
                self.send_for_full_leaf(leaf, rows[run.end - 1].as_row(), least_room);
            }
            self.blind_rows += run.len() as u64;
            self.notes.note_leaf(leaf);
            self.plan.balances.push((leaf, prepaid));
            if let Some(value) = new_value {
                self.set_edge(first.as_row().key, Edge { parent, slot, value });
            }
        }
        rows.truncate(kept);
        Ok(())
    }

    /// Finds the parent of the first row's leaf, and the run of rows for that leaf. Returns `None` if
    /// the tree has only its root, or has been freed.
    #[inline]
    async fn run_at(
        &mut self,
        last_kept: Option<Row<'_>>,
        rows: &[impl AsRow],
        streak: &mut Streak,
    ) -> Result<Option<(TreePage, Run)>> {
        let Row { tree, key, hint, .. } = rows[0].as_row();
        let rules = (self.notes, self.format);
        if let Some(ParentHint { id, slot, .. }) = hint.parent()
            && !self.notes.relinks.may_have_strays(tree)
            && self.is_live(tree).await?
        {
            let run = |Frame { page, .. }: &Frame| {
                let slot = inner_slot(page, tree, key, slot)?;
                Some(find_run((page, &Fences::default(), slot), last_kept, rows, streak, rules))
            };
            if let Some(run) = self.cache.peek_and_pin(id, run).flatten() {
                return Ok(Some((TreePage { tree, id }, run?)));
            }
        }
        let cache = self.cache;
        let Some(&Path { place: parent, ref fences, .. }) = self.parent_for(tree, key).await?
        else {
            return Ok(None);
        };
        let run = |page: &Page| {
            parent.check(page, 1)?;
            find_run((page, fences, route(page, key)), last_kept, rows, streak, rules)
        };
        Ok(Some((parent, read_pinned(cache, parent.id, run).await??)))
    }

    /// Works like `has_tree`, and remembers the answer for the tree's other rows.
    #[inline]
    async fn is_live(&mut self, tree: TreeId) -> Result<bool> {
        if self.live_tree != Some(tree) && self.has_tree(tree).await? {
            self.live_tree = Some(tree);
        }
        Ok(self.live_tree == Some(tree))
    }
}

/// Returns the slot that leads to `key`, if the page is a parent of the tree's leaves and itself
/// shows that it is the right one. It does so unless the slot is its first or last, whose bounds are
/// in the pages above. A page that leaves a tree is disowned, so no other can pass for it.
#[inline]
fn inner_slot(page: &Page, tree: TreeId, key: &[u8], guess: usize) -> Option<usize> {
    tree.check(page, Some(2)).ok()?;
    let is_inner = |slot: &usize| *slot > 0 && slot + 1 < page.len();
    let bound = |slot| Some(page.cell(slot).key);
    match is_inner(&guess) && is_between(bound(guess), key, bound(guess + 1)) {
        true => Some(guess),
        false => Some(route(page, key)).filter(is_inner),
    }
}

/// Finds the rows at the start of `rows` that go to the child in `slot` of `parent`, and what they
/// do to its summary. `last_kept` is the last row before them that is to be merged into a cached leaf.
#[inline]
fn find_run(
    (parent, fences, slot): (&Page, &Fences, usize),
    last_kept: Option<Row<'_>>,
    rows: &[impl AsRow],
    streak: &mut Streak,
    rules: (&LeafNotes, SummaryFormat),
) -> Result<Run> {
    let first = rows[0].as_row();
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
    let debit = match last_kept.is_some_and(belongs) {
        true => None,
        false => debit(leaf, parent.cell(slot).value, &rows[..end], streak, rules)?,
    };
    Ok(Run { leaf, slot: slot as u16, end, debit })
}

/// Takes the rows' room from the leaf's prepaid bytes, and from its summary if those are too few. `old_value` is
/// that of the leaf's cell in its parent. Returns `None` if the rows cannot be logged blind.
#[inline]
fn debit(
    leaf: PageId,
    old_value: &[u8],
    rows: &[impl AsRow],
    streak: &mut Streak,
    rules @ (notes, format): (&LeafNotes, SummaryFormat),
) -> Result<Option<Debit>> {
    let Some(mut summary) = Summary::decode(old_value)? else { return Ok(None) };
    let logged_room = summary.room;
    let old_room = logged_room.saturating_add(notes.prepaid.of(leaf));
    summary.room = old_room;
    let Some(is_any_timely) = add_rows(&mut summary, rows, streak, rules) else { return Ok(None) };
    let (room, growth) = (summary.room, usize::from(old_room - summary.room));
    summary.room = match is_any_timely {
        // The parent has a record in any case, as it will have for the leaf's next rising key.
        true => room.min(logged_room),
        false => notes.prepaid.room_to_log(leaf, logged_room, room, growth),
    };
    let encoded = summary.encode(format);
    Ok(Some(Debit {
        new_value: (encoded[..] != old_value[CHILD_ID_BYTES..])
            .then(|| child_value(leaf, &encoded)),
        prepaid: room - summary.room,
        lacks_room: Some(least_room(growth)).filter(|&least| usize::from(summary.room) < least),
    }))
}

/// Makes a summary true after the rows, whichever of their keys the leaf has, and says whether any key came in
/// time for its window. Returns `None` if they might not fit the leaf or might leave it empty.
#[inline]
fn add_rows<'s>(
    summary: &mut Summary<'s>,
    rows: &'s [impl AsRow],
    streak: &mut Streak,
    (notes, format): (&LeafNotes, SummaryFormat),
) -> Option<bool> {
    let mut is_any_timely = false;
    for Row { tree, key, value, hint } in rows.iter().map(AsRow::as_row) {
        let Some(value) = value else {
            summary.cells = summary.cells.checked_sub(1).filter(|&cells| cells > 0)?;
            continue;
        };
        if External::is_needed(key, value) {
            return None;
        }
        summary.room = summary.room.checked_sub(Cell::new(key, value).size() as u16)?;
        if !hint.is_checked() {
            summary.forget_keys();
            continue;
        }
        let is_timely = notes.add_key(tree, summary, key, format.columns);
        is_any_timely |= is_timely;
        if streak.count(tree, is_timely) {
            summary.widen_window();
        }
    }
    Some(is_any_timely)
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

        fn prefetch(&self) {}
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
            let format = SummaryFormat { columns: |_| None, may_be_short: true };
            let mut streak = Streak { tree: None, timely_keys: 0, enough: 0 };
            find_run(
                (&parent, &Fences::default(), 0),
                None,
                &rows,
                &mut streak,
                (&LeafNotes::new(0), format),
            )
            .map(|run| run.end)
        };
        assert_eq!(end_of_run("abcx"), Ok(3));
        for keys in ["abbc", "acb", "abxd"] {
            assert_eq!(end_of_run(keys), Err(BAD_EDIT.into()), "{keys}");
        }
    }
}
