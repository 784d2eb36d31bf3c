//! Reading for one transaction on several threads.
//!
//! A *fork* reads its parent's snapshots exactly as the parent would, since it has a copy of the parent's
//! writes. It can neither write nor lock. What it reads matters twice over: a reply must wait until that is
//! durable (R2), and SERIALIZABLE must check it at the commit. So whoever uses a fork's answers must first
//! give its [`ForkReads`] to the parent.

use super::Transaction;
use super::conflicts::Reads;
use crate::commit::Seen;
use crate::tree::key_after;
use crate::{Error, Result, Snapshot, Stride, TreeId};

/// Bounds the time for which making one fork keeps its parent's thread.
const MAX_COPIED_BYTES: usize = 2 << 20;

/// What a fork has read.
#[must_use]
pub struct ForkReads {
    seen: Seen,
    serializable: Option<Reads>,
}

impl Transaction {
    /// Makes a fork, which can read every snapshot that the transaction has taken so far, and later ones
    /// in the trees that it has not written since. `None` if it has too much to copy, or has increments,
    /// whose amounts only their owner can read.
    pub fn fork(&self) -> Option<Transaction> {
        let client = self.client.fork();
        let mut memory = client.account().charge();
        let bytes = self.writes.memory();
        // Twice the bytes leave room for the indexes over the copy.
        if !self.increments.is_empty()
            || bytes > MAX_COPIED_BYTES
            || !memory.cover_if_plenty(2 * bytes)
        {
            return None;
        }
        let mut fork = Transaction::new(client, self.isolation);
        fork.view = self.view.clone();
        fork.writer = self.writer.clone();
        fork.writable = false;
        fork.fixed = self.fixed.as_ref().map(|fixed| fixed.fork());
        fork.trees = self.trees.as_ref().map(|trees| trees.fork());
        fork.writes = self.writes.copy_for_reading();
        fork.row_memory = memory;
        Some(fork)
    }

    /// Takes what a fork has read since the last call. It also lets go of its view, which would keep storage
    /// from folding later log while the fork is idle (R6).
    pub fn take_reads(&mut self) -> ForkReads {
        self.settle_reads_broadly();
        self.view = self.blank.clone();
        let serializable = self.fixed.as_mut().and_then(|fixed| fixed.take_reads());
        ForkReads { seen: std::mem::take(&mut self.seen), serializable }
    }

    /// Counts a fork's reads as the transaction's own.
    pub fn add_reads(&mut self, reads: ForkReads) {
        self.seen.add(reads.seen);
        // It may have read the transaction's own writes.
        self.recall_deferred_reads();
        if let (Some(fixed), Some(reads)) = (&mut self.fixed, reads.serializable) {
            fixed.add_reads(reads);
        }
    }

    /// Whether a fork's reads of `snapshot` would be accounted for. Under SERIALIZABLE, those of the newest
    /// rows are tied to the locks that the transaction held when it made them.
    pub fn may_fork_for(&self, snapshot: &Snapshot) -> bool {
        snapshot.fixed || self.guarded.is_none() || self.isolation != super::Isolation::Serializable
    }

    /// Returns a count of the small commits that its writer has ordered, by which long work knows to give way.
    pub fn small_commits(&self) -> u64 {
        self.writer.as_ref().map_or(0, |writer| writer.small_commits())
    }

    /// Returns a key that is above `from` by at most `stride`, or `None` if there is none. It goes by pages
    /// alone, so rows that are not in those yet can make the way longer. It counts as no read.
    pub async fn key_after(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        from: &[u8],
        stride: Stride,
    ) -> Result<Option<Vec<u8>>> {
        let is_own = self.owns(tree) && self.refresh().is_ok();
        let view = if is_own { &self.view } else { &snapshot.view };
        match key_after(&view.base, tree, from, stride).await {
            // Whoever reads the rest of the tree meets the fault in its proper place.
            Err(Error::ConcurrentUpdate | Error::Corrupt(_)) => Ok(None),
            end => end,
        }
    }
}
