//! Which part of a round's log fills trees that nobody can read yet. The volume does not count that
//! against old snapshots (R6), among which is the one that the loading statement reads with.

use ledgerline_log::port::Load;

use super::writer::Closed;
use super::{Commit, Task};
use crate::TreeId;

/// Records do not say whose they are, so the round is shared out by the size of what each commit and
/// task brought to it. That is exact for a round of one tree's load, and for one without loads.
pub(super) fn of_round(closed: &Closed) -> Vec<Load> {
    let (mut loads, mut filled, mut all_bytes) = (Vec::new(), Vec::<(TreeId, usize)>::new(), 0);
    for task in &closed.pending.tasks {
        match task {
            Task::Free { tree, .. } => loads.push(Load::Freed { tree: tree.0 }),
            Task::Prebuild { leaves, spilled_tree, .. } => {
                filled.extend(spilled_tree.map(|tree| (tree, leaves.bytes())));
                all_bytes += leaves.bytes();
            }
            _ => {}
        }
    }
    let size = |commit: &Commit| commit.writes.memory();
    for commit in closed.chunks.iter().filter_map(|chunk| chunk.large_commit()) {
        filled.extend(commit.spilled_tree.map(|tree| (tree, size(commit))));
    }
    if !filled.is_empty() {
        let commits = closed.chunks.iter().flat_map(|chunk| chunk.commits(chunk.len()));
        all_bytes += commits.map(size).sum::<usize>();
    }
    loads.extend(
        filled.into_iter().map(|(tree, bytes)| Load::Fills {
            tree: tree.0,
            share: bytes as f64 / all_bytes as f64,
        }),
    );
    loads
}
