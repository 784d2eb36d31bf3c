//! Reading ahead for a large transaction that writes its way through a tree's leaves in order.
//!
//! Each row is looked up under its lock, so such a transaction would wait for storage once for each
//! leaf. A scan that found the rows does not help, as it reads around a full cache.
//!
//! Those leaves have to pass through the cache. So that they push out no pages that others are using,
//! a long walk drops each one soon after it, as PostgreSQL's bulk reads reuse a ring of buffers.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_log::PageId;

use super::Transaction;
use crate::cache::Cache;
use crate::commit::RowKey;
use crate::tree::leaves_from;
use crate::{Result, TreeId};

/// A transaction with fewer writes and locks than this is not watched at all.
const MIN_STAMPS: u32 = 256;
const MAX_LEAVES_AHEAD: usize = 32;
/// A walk goes on if it misses a leaf that is at most this far beyond those that were asked for.
const MAX_STRIDE: usize = 2;
/// Bounds the search for a tree's walk.
const MAX_WALKS: usize = 16;
/// The ring has room for the leaves that are ahead of the walk, and for as many that it has passed.
const RING_LEAVES: usize = 2 * MAX_LEAVES_AHEAD;
/// A walk keeps its leaves until they would fill this fraction of the cache. Its commit needs them
/// again, so a short walk is better off with them.
const KEPT_SHARE: usize = 16;

/// A transaction's misses in one tree.
pub(super) struct Walk {
    tree: TreeId,
    /// How many leaves were asked for at the last miss. It doubles while the walk goes on.
    ahead: usize,
    /// The leaves that were asked for, and the few after them.
    upcoming: Vec<PageId>,
    /// The last leaves that it has sent for, oldest first.
    ring: VecDeque<PageId>,
    /// How many leaves it has sent for in all.
    fetched: usize,
    /// The writer's count of small commits when it began.
    small_commits: u64,
}

impl Walk {
    fn new(tree: TreeId, small_commits: u64) -> Self {
        let (ahead, upcoming, ring, fetched) = Default::default();
        Self { tree, ahead, upcoming, ring, fetched, small_commits }
    }

    /// Sends for a leaf, which takes the place of the ring's oldest if the cache `is_shared`.
    fn fetch(&mut self, cache: &Arc<Cache>, leaf: PageId, is_shared: bool) {
        if !cache.prefetch(leaf) || self.ring.contains(&leaf) {
            return;
        }
        self.ring.push_back(leaf);
        self.fetched += 1;
        if self.ring.len() > RING_LEAVES
            && let Some(passed) = self.ring.pop_front()
            && is_shared
            && self.fetched > cache.capacity_in_pages() / KEPT_SHARE
            && !cache.has_room()
        {
            cache.discard(passed);
        }
    }
}

impl Transaction {
    #[inline]
    pub(super) fn may_read_ahead(&self) -> bool {
        self.writes.stamp() >= MIN_STAMPS
    }

    /// Prefetches the leaves after the row's own, if the transaction seems to be walking through
    /// them. Call before looking up a row whose leaf may not be cached.
    pub(super) async fn read_ahead_of(&mut self, row: RowKey<'_>) -> Result<()> {
        let base = &self.view.base;
        let tree = row.tree;
        let small_commits = || self.writer.as_ref().map_or(0, |writer| writer.small_commits());
        let at = self.walks.iter().position(|walk| walk.tree == tree).unwrap_or(self.walks.len());
        if at == self.walks.len() && at < MAX_WALKS {
            self.walks.push(Walk::new(tree, small_commits()));
        }
        let Some(walk) = self.walks.get_mut(at) else { return Ok(()) };
        let ahead = (2 * walk.ahead).clamp(1, MAX_LEAVES_AHEAD);
        let leaves = leaves_from(base, tree, row.key, 1 + ahead + MAX_STRIDE).await?;
        let Some((leaf, later)) = leaves.split_first() else { return Ok(()) };
        if base.cache.peek_if_ready(*leaf, |_| ()) {
            return Ok(());
        }
        // A walk that had come to the end of one parent's leaves is taken to go on in the next's.
        let goes_on =
            walk.upcoming.contains(leaf) || walk.upcoming.len() <= walk.ahead && walk.ahead > 1;
        walk.ahead = if goes_on { ahead } else { 0 };
        if goes_on {
            // The row's own leaf is among them. An insert would otherwise probe it, and the next row
            // would then seem to end the walk.
            let is_shared = small_commits() != walk.small_commits;
            leaves
                .iter()
                .take(1 + ahead)
                .for_each(|&leaf| walk.fetch(&base.cache, leaf, is_shared));
        }
        walk.upcoming = later[..later.len().min(walk.ahead + MAX_STRIDE)].to_vec();
        Ok(())
    }
}
