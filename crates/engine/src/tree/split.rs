//! Sharing cells out when they no longer fit one page.

use ledgerline_log::page::{CAPACITY, Cell};
use ledgerline_log::{Malformed, Page};

use super::merge::{Merger, Open, Place};
use super::parents::{Fate, Lift, replace_with};
use super::plan::{Action, Edit, Edited, used_after, write_edits};
use super::summary::{Detail, Encoded, Summary, summarize};
use super::upkeep::Effect;
use super::{ChildValue, Extent, TreeId, child_value, inner_cell};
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
/// Shorter separators are left whole, as whole words compare fastest.
const SHORT_KEY_BYTES: usize = 16;

/// A new page, as its parent's cell will hold it.
pub(super) type Child = (Key, ChildValue);

/// How the pages that come out of a split are summarized.
#[derive(Clone, Copy)]
enum Summaries<'k> {
    /// They are inner pages, or leaves that will stay cached.
    None,
    /// The leaf that gets the key `latest` is where the next writes are expected. It has the detail
    /// that the old leaf had, and the others have no window.
    Leaves { detail: Detail, latest: &'k [u8] },
}

impl Merger<'_> {
    /// Splits, moves or frees a page whose edits cannot simply be logged.
    pub(super) async fn restructure(
        &mut self,
        open: Open<'_>,
        page: &Page,
        edits: &[Edit<'_>],
        effect: Effect,
        in_place: bool,
    ) -> Result<()> {
        let (place @ Place { tree, id }, emptied) = (open.place, effect.used_after == 0);
        let summaries = match page.level() {
            0 => self.summaries_after_split(open, edits, effect).await?,
            _ => Summaries::None,
        };
        let (fate, new_siblings) = if id == tree.root() {
            match emptied {
                true => self.plan.changes.format(id, tree.0, 0, &[]),
                false => self.grow(tree, page, edits, summaries).await?,
            }
            return Ok(());
        } else if in_place && !emptied {
            let (value, new_siblings) = self.split(place, page, edits, summaries).await?;
            (Fate::Becomes(value), new_siblings)
        } else {
            self.plan.changes.disown(id);
            self.freed.push(Extent::single(id));
            replace_with(
                self.pack(tree, page.level(), None, Edited::new(page, edits), summaries).await?,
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
        edits: &[Edit<'e>],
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
        if !is_wanted {
            return Ok(Summaries::None);
        }
        let inserted = |edit: &Edit<'e>| match edit.action {
            Action::Insert(cell) => Some(cell.key),
            _ => None,
        };
        Ok(Summaries::Leaves {
            detail,
            latest: edits.iter().rev().find_map(inserted).unwrap_or_default(),
        })
    }

    fn summary_of(&self, cells: &[Cell<'_>], summaries: Summaries<'_>) -> Encoded {
        let (Summaries::Leaves { detail, latest }, Some(first), Some(last)) =
            (summaries, cells.first(), cells.last())
        else {
            return Encoded::new();
        };
        let detail = match (first.key..=last.key).contains(&latest) {
            true => detail,
            false => Detail::without_window(detail != Detail::RoomOnly),
        };
        summarize(cells, detail, self.columns)
    }

    /// Keeps the first cells in place, and moves the others to new pages. Returns the old page's new
    /// value in its parent, and the new pages.
    async fn split(
        &mut self,
        place: Place,
        page: &Page,
        edits: &[Edit<'_>],
        summaries: Summaries<'_>,
    ) -> Result<(ChildValue, Vec<Child>)> {
        let total = used_after(page, edits);
        let run_end = ascending_run_end(page, edits);
        let share = if run_end.is_none() { FILL_BYTES.min(total / 2) } else { FILL_BYTES };

        let (mut kept, mut bytes) = (Edited::new(page, edits), 0);
        // An inner page that overflows has at least four cells, which is enough for both sides.
        let (fewest, most) = match page.level() {
            0 => (1, usize::MAX),
            _ => (MIN_CHILDREN, kept.clone().count() - MIN_CHILDREN),
        };
        let mut staying = Vec::with_capacity(page.len());
        while staying.len() < most {
            let mut longer = kept.clone();
            let Some(cell) = longer.next() else { break };
            bytes += cell.size();
            let is_past_run = run_end.is_some_and(|end| kept.edits_done >= end);
            if (bytes > share || is_past_run) && staying.len() >= fewest {
                break;
            }
            kept = longer;
            staying.push(cell);
        }
        self.plan.changes.change(place.id, |mut change| {
            // Even if no old cell moves: hints must learn that the page's range has shrunk.
            change.remove(kept.slots_done..page.len());
            write_edits(page, &edits[..kept.edits_done], &mut change);
        });
        let value = child_value(place.id, &self.summary_of(&staying, summaries));
        let last_key = staying.last().map(|cell| cell.key);
        Ok((value, self.pack(place.tree, page.level(), last_key, kept, summaries).await?))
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
        let mut level = page.level();
        let mut children =
            self.pack(tree, level, None, Edited::new(page, edits), summaries).await?;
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
            children = self.pack(tree, level, None, cells.into_iter(), Summaries::None).await?;
        }
    }

    /// Fills new pages with `cells`, which follow `last_key`, and puts grafts in their places.
    async fn pack<'c>(
        &mut self,
        tree: TreeId,
        level: u8,
        mut last_key: Option<&'c [u8]>,
        cells: impl Iterator<Item = Cell<'c>> + Clone,
        summaries: Summaries<'_>,
    ) -> Result<Vec<Child>> {
        let (mut children, mut filling, mut cells) = (Vec::new(), Vec::new(), cells.peekable());
        let mut left_over = None;
        while let Some(first) = left_over.take().or_else(|| cells.next()) {
            let mut bytes = first.size();
            filling.clear();
            filling.push(first);
            let anchor = self.grafts.front().map(|next| next.ends[0]);
            let at_anchor = |filling: &[Cell<'_>]| filling.last().map(|cell| cell.key) == anchor;
            while !at_anchor(&filling)
                && let Some(cell) = cells.next_if(|cell| bytes + cell.size() <= FILL_BYTES)
            {
                bytes += cell.size();
                filling.push(cell);
            }
            if level > 0 && cells.clone().take(MIN_CHILDREN).count() == 1 {
                // The last cell must not have a page to itself. Any three cells fit one.
                match filling.len() > MIN_CHILDREN {
                    true => left_over = filling.pop(),
                    false => filling.extend(cells.next()),
                }
            }
            let id = self.allocate(1).await?;
            self.plan.fresh.format(id, tree.0, level, &filling);
            let key = match last_key {
                Some(last_key) if level == 0 => separator(last_key, first.key),
                _ => first.key,
            };
            let summary = self.summary_of(&filling, summaries);
            children.push((Key::from_slice(key), child_value(id, &summary)));
            last_key = filling.last().map(|cell| cell.key);
            if at_anchor(&filling)
                && let Some(anchored) = self.grafts.pop_front()
            {
                children.extend(anchored.graft.leaves());
                last_key = None;
            }
        }
        Ok(children)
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
        || root.level() > 0 && Edited::new(root, edits).count() < MIN_CHILDREN
}

/// If keys arrive here in rising order, or nearly so, how many edits lead up to the last insert. The
/// page is then cut there rather than in half: little moves, and what stays behind is full. The run
/// may be in the middle of the tree, as one account's entries are.
fn ascending_run_end(page: &Page, edits: &[Edit<'_>]) -> Option<usize> {
    const NEIGHBOURS: usize = 4;
    let last = edits.iter().rposition(|edit| matches!(edit.action, Action::Insert(_)))?;
    let slot = usize::from(edits[last].slot);
    let recent = |slot| page.age(slot) < CAPACITY / 3;
    let ascending =
        slot == page.len() || slot >= NEIGHBOURS && (slot - NEIGHBOURS..slot).all(recent);
    ascending.then_some(last + 1)
}

/// A short key above `left` and not above `right`.
pub(super) fn separator<'k>(left: &[u8], right: &'k [u8]) -> &'k [u8] {
    let common = left.iter().zip(right).take_while(|(a, b)| a == b).count();
    &right[..right.len().min(SHORT_KEY_BYTES.max(common + 1))]
}
