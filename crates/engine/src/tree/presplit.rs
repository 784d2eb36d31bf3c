//! Splitting a leaf that is written blind before it runs out of room, so that no commit waits to read it.
//!
//! The blind write that leaves a leaf nearly full also sends for it. Writes go on blind meanwhile, and
//! a later round splits the leaf once it is cached. Nothing depends on that: if the leaf runs out of
//! room first, the next transaction reads it.
//!
//! A worker splits a leaf ahead only in a round in which it has a row of the same tree. So the split is
//! one that a row of that round might have caused, and whatever keeps rows away from a tree, as the gate
//! of a spilled commit or the lock of a `DROP` does, keeps these splits away too.

use ledgerline_log::page::CAPACITY;
use ledgerline_log::{Lsn, PageId};
use parking_lot::Mutex;

use super::merge::{Merger, Open, TreePage};
use super::summary::ROOM_UNIT;
use super::upkeep::Effect;
use super::{HEADROOM, Row, TreeId};
use crate::{Error, Key, Result};

/// A leaf is nearly full once it could take fewer than so many more writes like its last.
const WRITES_AHEAD: usize = 2;
/// Bounds the room that is given up for them, so that a leaf which a split has filled is not nearly full.
const MAX_BYTES_AHEAD: usize = 512;
/// A summary's room is rounded down, so a leaf that it calls nearly full may have this much more.
const ROUNDING_BYTES: usize = 2 * ROOM_UNIT as usize;
/// A failover forgets prepaid room, so the leaves that new keys go to seem full early. One that has up to this much
/// more room is split all the same, which is cheaper than reading it again soon.
const FORGOTTEN_BYTES: usize = CAPACITY / 12;
/// Bounds the leaves that wait for their split, and so the reads that are under way for them.
const MAX_WAITING_LEAVES: usize = 256;
/// A leaf stops waiting after so many batches. Its read has failed, or its tree is no longer written to.
const MAX_WAITING_BATCHES: u64 = 512;
/// Every commit of a round waits for its splits. So a worker makes only this many, and one more for each so many
/// of its rows. That keeps up with a wave of splits however long the rounds are.
const SPLITS_PER_SHARE: usize = 8;
const ROWS_PER_SPLIT: usize = 16;

/// The most leaves that so many shares split ahead, if they have `rows` between them.
pub(crate) fn most_splits_ahead(shares: usize, rows: usize) -> usize {
    MAX_WAITING_LEAVES.min(shares * SPLITS_PER_SHARE + rows / ROWS_PER_SPLIT)
}

/// The room below which a leaf that has just grown by `growth` bytes is nearly full.
#[inline]
pub(super) fn least_room(growth: usize) -> usize {
    HEADROOM + (WRITES_AHEAD * growth).min(MAX_BYTES_AHEAD)
}

/// A leaf that is nearly full by its summary, and has been sent for.
pub(crate) struct FullLeaf {
    place: TreePage,
    /// The last key that was written to it.
    key: Key,
    is_checked: bool,
    least_room: usize,
    since: Lsn,
}

impl FullLeaf {
    pub fn tree(&self) -> TreeId {
        self.place.tree
    }
}

/// The leaves that wait to be split.
#[derive(Default)]
pub(crate) struct FullLeaves(Mutex<Vec<FullLeaf>>);

impl FullLeaves {
    /// Takes the leaves for a worker's round. `is_own` must accept only keys in the worker's range, and
    /// only trees of which it has a row.
    pub fn take(&self, last_batch: Lsn, is_own: impl Fn(TreeId, &[u8]) -> bool) -> Vec<FullLeaf> {
        let mut waiting = self.0.lock();
        waiting.retain(|leaf| last_batch.0 < leaf.since.0 + MAX_WAITING_BATCHES);
        waiting.extract_if(.., |leaf| is_own(leaf.place.tree, &leaf.key)).collect()
    }

    /// Adds a leaf, unless it is waiting already or too many are. Says whether it did.
    fn add(&self, leaf: FullLeaf) -> bool {
        let mut waiting = self.0.lock();
        let is_added =
            waiting.len() < MAX_WAITING_LEAVES && waiting.iter().all(|it| it.place != leaf.place);
        if is_added {
            waiting.push(leaf);
        }
        is_added
    }
}

impl Merger<'_> {
    /// Sends for a leaf that has less than `least_room` after a blind write of `row`.
    pub(super) fn send_for_full_leaf(&self, id: PageId, row: Row<'_>, least_room: usize) {
        let leaf = FullLeaf {
            place: TreePage { tree: row.tree, id },
            key: Key::from_slice(row.key),
            is_checked: row.hint.is_checked(),
            least_room,
            since: self.last_batch,
        };
        if self.notes.full_leaves.add(leaf) {
            self.cache.prefetch(id);
        }
    }

    /// Splits those of the leaves that have arrived, and puts the others back. All of the worker's `rows`
    /// must have been planned.
    pub(super) async fn split_ahead(&mut self, leaves: Vec<FullLeaf>, rows: usize) -> Result<()> {
        let (mut splits, most_splits) = (0, most_splits_ahead(1, rows));
        for leaf in leaves {
            let id = leaf.place.id;
            let may_split = splits < most_splits && self.has_room_in_batch();
            // A page has one record in a batch.
            let page = (self.cache.peek_and_pin(id, |frame| may_split.then(|| frame.page.clone())))
                .flatten()
                .filter(|_| !self.plan.has_record_of_old_page(id));
            let Some(page) = page else {
                self.notes.full_leaves.add(leaf);
                continue;
            };
            // The leaf may have been split or freed while it waited.
            match self.descend(leaf.place.tree, &leaf.key, 0).await {
                Ok(path) if path.place == leaf.place => path.place.check(&page, 0)?,
                Ok(_) | Err(Error::ConcurrentUpdate) => continue,
                Err(error) => return Err(error),
            }
            let FullLeaf { place, ref key, is_checked, least_room, .. } = leaf;
            let effect = Effect::of_no_edits(&page, is_checked);
            // An unchecked row may have replaced a cell, so its leaf may not be growing at all. And a leaf
            // that was only packed cost no read.
            let was_read = self.cache.peek(id, |frame| frame.was_fetched()) == Some(true);
            let tolerance = if is_checked && was_read { FORGOTTEN_BYTES } else { ROUNDING_BYTES };
            if page.used() + least_room + tolerance > CAPACITY {
                tracing::debug!("splitting a leaf ahead");
                self.restructure(Open { place, key, is_checked }, &page, &[], effect, true).await?;
                self.cache.counters.splits_ahead.inc();
                splits += 1;
            } else {
                // A summary understates the room once blind writes have replaced or deleted cells, or its
                // prepaid bytes have been forgotten.
                self.maintain_summary(place, key, &[], effect).await?;
            }
        }
        Ok(())
    }
}
