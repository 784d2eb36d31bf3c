//! The applied commits that are kept for old snapshots to check for conflicts.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Chunk;
use super::spares::Spares;

const MAX_BYTES: usize = 128 << 20;
/// How many old chunks one round may free. Freeing all that a long snapshot held at once would stop
/// commits for tens of milliseconds.
const BACKLOG_FREED_PER_ROUND: usize = 8;

#[derive(Default)]
pub(super) struct History {
    /// Applied chunks with their sizes, oldest first.
    chunks: VecDeque<(Arc<Chunk>, usize)>,
    bytes: usize,
    /// Chunks that nothing refers to any more, until they are recycled.
    forgotten: Vec<Chunk>,
}

impl History {
    /// Adds a round's chunks. Each is kept while a snapshot holds it or an earlier one, within the bound.
    pub fn add(&mut self, chunks: Vec<Arc<Chunk>>, mut commit_bytes: usize) {
        // The round's commits are charged to its last chunk, which is the last to go.
        let start = self.chunks.len();
        for chunk in chunks.iter().rev().map(|chunk| chunk.in_history().clone()) {
            let bytes = chunk.memory() + std::mem::take(&mut commit_bytes);
            self.bytes += bytes;
            self.chunks.insert(start, (chunk, bytes));
        }
        drop(chunks);
        let keep = start.saturating_sub(BACKLOG_FREED_PER_ROUND);
        while let Some((oldest, bytes)) = self.chunks.front()
            && (Arc::strong_count(oldest) == 1 && self.chunks.len() > keep || self.bytes > MAX_BYTES)
        {
            self.bytes -= bytes;
            self.forgotten.extend(self.chunks.pop_front().and_then(|it| Arc::into_inner(it.0)));
        }
    }

    /// Gives up the memory of the commits that are no longer kept.
    pub fn recycle(&mut self, spares: &Spares) {
        for chunk in self.forgotten.drain(..) {
            spares.recycle(chunk.into_commits());
        }
    }
}
