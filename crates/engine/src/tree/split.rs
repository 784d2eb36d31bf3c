//! Sharing cells out when they no longer fit one page.

use ledgerline_log::page::{CAPACITY, Cell};
use ledgerline_log::{Malformed, Page};

use super::fill::LoadFill;
use super::merge::{Merger, Open, TreePage};
use super::parents::{Fate, Lift, replace_with};
use super::plan::{Action, Edit, edited_cells, sources_of, used_after, write_edits};
use super::summary::{Detail, Encoded, Summary, summarize};
use super::upkeep::Effect;
use super::{ChildValue, Extent, TreeId, child_id, child_value, inner_cell};
use crate::{Key, Result};

/// How full ascending inserts leave a page. The rest is for stragglers and for values that grow.
pub(super) const FILL_BYTES: usize = CAPACITY * 9 / 10;
/// The fewest children of an inner page that comes out of a split. It then takes two splits on one
/// level to cause one on the next, so a tree's depth is within the logarithm of the writes to it.
const MIN_CHILDREN: usize = 2;
/// Keeps a level, and the one above it, within a byte. By the rule above no tree comes near it.
const MAX_LEVEL: u8 = u8::MAX - 1;
/// What a root's record may add to a batch that is full.
const SMALL_ROOT_BYTES: usize = 64;
/// More new rows than this in one place count as a bulk load. The applier merges those of a new index itself.
const LEAST_LOAD_BYTES: usize = 2 * CAPACITY;
/// The end of a run of rising keys is looked for within so many cells after its latest key.
const MAX_LATE_CELLS: usize = 32;

/// A new page, as its parent's cell will hold it.
pub(super) type Child = (Key, ChildValue);

/// How the pages that come out of a split are summarized.
#[derive(Clone, Copy)]
enum Summaries<'k> {
    /// The pages get no summaries, as they are inner pages or leaves that will stay cached.
    None,
    /// The leaf that gets the key `latest` is where the next writes are expected. It has the detail
    /// that the old leaf had, and the others have no window.
    Leaves { detail: Detail, latest: &'k [u8] },
}

impl Merger<'_> {
    /// Splits, moves or frees a page whose edits cannot simply be logged.
    pub(super) async fn restructure<'e>(
        &mut self,
        open: Open<'e>,
        page: &Page,
        edits: &[Edit<'e>],
        effect: Effect,
        in_place: bool,
    ) -> Result<()> {
        let (place @ TreePage { tree, id }, emptied) = (open.place, effect.used_after == 0);
        let inserted = |edit: &Edit<'e>| match edit.action {
            Action::Insert(cell) => Some(cell.key),
            _ => None,
        };
        // A leaf that is split ahead has no edits, and took its latest key in an earlier batch.
        let latest = edits.iter().rev().find_map(inserted).or(edits.is_empty().then_some(open.key));
        let summaries = match page.level() {
            0 => self.summaries_after_split(open, latest.unwrap_or_default(), effect).await?,
            _ => Summaries::None,
        };
        let (fate, new_siblings) = if id == tree.root() {
            match emptied {
                true => self.plan.changes.format(id, tree.0, 0, &[]),
                false => self.grow(tree, page, edits, summaries).await?,
            }
            return Ok(());
        } else if in_place && !emptied {
            let (value, new_siblings) = self.split(place, page, edits, latest, summaries).await?;
            for (_, sibling) in &new_siblings {
                self.cache.share_want_of_filter(id, child_id(sibling));
            }
            (Fate::Becomes(value), new_siblings)
        } else {
            self.plan.changes.disown(id);
            self.freed.push(Extent::single(id));
            replace_with(
                self.pack(tree, page.level(), None, &edited_cells(page, edits), summaries).await?,
            )
        };
        self.lifts.push(Lift {
            tree,
            key: Key::from_slice(open.key),
            found: None,
            fate,
            new_siblings,
        });
        Ok(())
    }

    /// A cold leaf hands its summary on, and its window to the part of it that has the last new key. Other
    /// leaves are summarized if the volume is larger than the cache, or if they come from a bulk load.
    async fn summaries_after_split<'e>(
        &mut self,
        open: Open<'_>,
        latest: &'e [u8],
        effect: Effect,
    ) -> Result<Summaries<'e>> {
        let mut detail = Detail::without_window(effect.is_checked);
        let mut is_wanted = self.exceeds_cache() || effect.used_after > 2 * CAPACITY;
        if effect.is_cold {
            let edge = self.edge_to(open.place, open.key).await?;
            let old = Summary::decode(&edge.value)?.map(|summary| summary.detail());
            is_wanted |= old.is_some();
            if let Some(old @ Detail::Ceiling { .. }) = old.filter(|_| effect.is_checked) {
                detail = old;
            }
        }
        Ok(if is_wanted { Summaries::Leaves { detail, latest } } else { Summaries::None })
    }

    /// Summarizes one of the pages that come out of a split. `next` is the first key of the page after it.
    fn summary_of(
        &self,
        cells: &[Cell<'_>],
        next: Option<&[u8]>,
        summaries: Summaries<'_>,
    ) -> Encoded {
        let (Summaries::Leaves { detail, latest }, Some(first), Some(last)) =
            (summaries, cells.first(), cells.last())
        else {
            return Encoded::new();
        };
        let detail = match (first.key..=last.key).contains(&latest) {
            true => detail,
            false => Detail::without_window(detail != Detail::RoomOnly),
        };
        let detail = next.map_or(detail, |next| detail.before(next, cells, self.format.columns));
        summarize(cells, detail, self.format)
    }

    /// Keeps the first cells in place, and moves the others to new pages. Returns the old page's new
    /// value in its parent, and the new pages.
    async fn split<'k>(
        &mut self,
        place: TreePage,
        page: &'k Page,
        edits: &'k [Edit<'k>],
        latest: Option<&[u8]>,
        mut summaries: Summaries<'k>,
    ) -> Result<(ChildValue, Vec<Child>)> {
        let total = used_after(page, edits);
        let cells = edited_cells(page, edits);
        let run_end = latest.and_then(|latest| ascending_run_end(page, &cells, latest));
        // However late the latest key came, the next ones are expected at the end of its run.
        if let (Summaries::Leaves { latest, .. }, Some(end)) = (&mut summaries, run_end) {
            *latest = cells[end - 1].key;
        }
        let share = if run_end.is_none() { FILL_BYTES.min(total / 2) } else { FILL_BYTES };
        let mut bytes = 0;
        let fits = |cell: &&Cell<'_>| {
            bytes += cell.size();
            bytes <= share
        };
        let fitting = cells[..run_end.unwrap_or(cells.len())].iter().take_while(fits).count();
        let staying = match page.level() {
            0 => fitting.max(1),
            // An inner page that overflows has at least four cells, which is enough for both sides.
            _ => fitting.clamp(MIN_CHILDREN, cells.len() - MIN_CHILDREN),
        };
        let (staying, moving) = cells.split_at(staying);

        let (kept_slots, kept_edits) = sources_of(staying.len(), edits);
        self.plan.changes.change(place.id, |mut change| {
            // Even if no old cell moves: hints must learn that the page's range has shrunk.
            change.remove(kept_slots..page.len());
            write_edits(page, &edits[..kept_edits], &mut change);
        });
        let next = moving.first().map(|cell| cell.key);
        let value = child_value(place.id, &self.summary_of(staying, next, summaries));
        let last_key = staying.last().map(|cell| cell.key);
        Ok((value, self.pack(place.tree, page.level(), last_key, moving, summaries).await?))
    }

    /// Moves all of a root's cells down, as many levels as it takes. A root cannot move, so its record is
    /// in the round's last batch. If that is full, this goes on until the root has next to nothing.
    async fn grow(
        &mut self,
        tree: TreeId,
        page: &Page,
        edits: &[Edit<'_>],
        summaries: Summaries<'_>,
    ) -> Result<()> {
        let level = page.level();
        let children = self.pack(tree, level, None, &edited_cells(page, edits), summaries).await?;
        self.put_under_root(tree, level, children).await
    }

    /// Makes the root lead to `children`, which are of `level`, through as many levels as it takes.
    pub(super) async fn put_under_root(
        &mut self,
        tree: TreeId,
        mut level: u8,
        mut children: Vec<Child>,
    ) -> Result<()> {
        loop {
            if level >= MAX_LEVEL {
                return Err(Malformed("depth of a tree").into());
            }
            level += 1;
            // It means nothing in a first cell, and may be long.
            children[0].0.clear();
            let cells: Vec<_> =
                children.iter().map(|(key, value)| inner_cell(key, value)).collect();
            if level == 1 {
                cells.iter().for_each(|cell| self.notes.note_child(cell.value));
            }
            let room = if self.has_room_in_batch() { CAPACITY } else { SMALL_ROOT_BYTES };
            if cells.len() == 1 || cells.iter().map(Cell::size).sum::<usize>() <= room {
                self.plan.changes.format(tree.root(), tree.0, level, &cells);
                return Ok(());
            }
            children = self.pack(tree, level, None, &cells, Summaries::None).await?;
        }
    }

    /// Fills new pages with `cells`, which follow `last_key`, and puts prebuilt runs in their places.
    async fn pack<'c>(
        &mut self,
        tree: TreeId,
        level: u8,
        mut last_key: Option<&'c [u8]>,
        mut cells: &[Cell<'c>],
        summaries: Summaries<'_>,
    ) -> Result<Vec<Child>> {
        let mut children = Vec::new();
        let is_load = level == 0 && cells.iter().map(Cell::size).sum::<usize>() > LEAST_LOAD_BYTES;
        let columns = self.format.columns;
        let mut load = is_load.then(|| LoadFill::of(0..cells.len(), |at| cells[at].key, columns));
        while let [first, rest @ ..] = cells {
            let fill = match load.as_mut().zip(rest.first()) {
                Some((load, next)) => load.bytes(first.key, next.key, columns),
                None => FILL_BYTES,
            };
            // Fill a page, and end it early at the first end of a prebuilt run.
            let (mut bytes, mut count) = (first.size(), 1);
            let anchor = self.prebuilt_runs.front().map(|next| next.ends[0]);
            let is_anchor = |cell: &Cell<'_>| Some(cell.key) == anchor;
            while !is_anchor(&cells[count - 1])
                && let Some(cell) = cells.get(count).filter(|it| bytes + it.size() <= fill)
            {
                bytes += cell.size();
                count += 1;
            }
            if level > 0 {
                count = leave_no_only_child(count, cells.len());
            }
            let filling = cells.split_off(..count).expect("there are so many");
            // Plan the page, and make its cell for the parent.
            let id = self.allocate(1).await?;
            self.plan.fresh.format(id, tree.0, level, filling);
            let key = match last_key {
                Some(last_key) if level == 0 => separator(last_key, first.key),
                _ => first.key,
            };
            let summary = self.summary_of(filling, cells.first().map(|cell| cell.key), summaries);
            children.push((Key::from_slice(key), child_value(id, &summary)));
            last_key = filling.last().map(|cell| cell.key);
            // The prebuilt run's leaves come next.
            if is_anchor(&filling[count - 1])
                && let Some(anchored) = self.prebuilt_runs.pop_front()
            {
                children.extend(anchored.prebuilt_run.leaves());
                last_key = None;
            }
        }
        Ok(children)
    }
}

/// Corrects the `count` of cells that are about to make an inner page, out of the `left` that have no
/// page yet, so that the last one does not get a page to itself. Any three cells fit one.
pub(super) fn leave_no_only_child(count: usize, left: usize) -> usize {
    match left - count {
        1 if count > MIN_CHILDREN => count - 1,
        1 => count + 1,
        _ => count,
    }
}

/// Whether a root takes these edits in place even when the batch is full. One that is left with a single
/// child always does, since moving that down would deepen the tree and save nothing.
pub(super) fn is_small_change_to_root(root: &Page, edits: &[Edit<'_>]) -> bool {
    let logged_bytes = |edit: &Edit<'_>| match edit.action {
        Action::Insert(cell) => cell.size(),
        Action::Update(value) => Cell::new(&[], value).size(),
        Action::Remove => Cell::default().size(),
    };
    edits.iter().map(logged_bytes).sum::<usize>() <= SMALL_ROOT_BYTES
        || root.level() > 0 && edited_cells(root, edits).len() < MIN_CHILDREN
}

/// If keys arrive here in rising order, or nearly so, how many of the edited page's `cells` lead up to
/// the end of their run. The page is then cut there rather than in half: little moves, and what stays
/// behind is full. The run may be in the middle of the tree, as one account's entries are.
fn ascending_run_end(page: &Page, cells: &[Cell<'_>], latest: &[u8]) -> Option<usize> {
    const NEIGHBOURS: usize = 4;
    let (Ok(slot) | Err(slot)) = page.search(usize::from(page.level() > 0), latest);
    let after = 1 + cells[1..].partition_point(|cell| cell.key <= latest);
    let recent = |slot| page.age(slot) < CAPACITY / 3;
    let ascending =
        after == cells.len() || slot >= NEIGHBOURS && (slot - NEIGHBOURS..slot).all(recent);
    // The latest key may have come late. Its run then ends at the nearby keys that have least in common.
    let in_common =
        |&end: &usize| cells.get(end).map_or(0, |next| common_bytes(cells[end - 1].key, next.key));
    (after..=cells.len().min(after + MAX_LATE_CELLS)).filter(|_| ascending).min_by_key(in_common)
}

pub(super) fn common_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(a, b)| a == b).count()
}

/// Returns the shortest key above `left` and not above `right`.
pub(super) fn separator<'k>(left: &[u8], right: &'k [u8]) -> &'k [u8] {
    &right[..right.len().min(common_bytes(left, right) + 1)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_inner_page_is_left_with_one_cell() {
        for left in 2..10 {
            for count in 2..=left {
                let taken = leave_no_only_child(count, left);
                assert!(
                    taken >= 2 && taken <= count.max(3) && left - taken != 1,
                    "{count} of {left}"
                );
            }
        }
    }
}
