//! Watches the disk's free space, so that the writer stops filling the disk before it is full.
//!
//! Room is given back only by a merge, which first has to write. A disk that is quite full can
//! therefore never free itself, nor journal the `DROP TABLE` that would help.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::merge::SHARED_FILE_SHARE;
use super::repack::tenants_by_file;
use crate::store::Store;

const CHECK_EVERY: Duration = Duration::from_millis(500);

/// The log that the disk could take at the last look, beyond what it needs to rewrite its segments.
#[derive(Clone, Copy)]
pub struct Look {
    bytes: u64,
    /// The count of journaled bytes, from just before.
    journaled: u64,
    /// Whether there was room for the longest merge itself, if not for all that goes with it.
    fits_merge: bool,
}

impl Store {
    /// How much more log the disk can take, and still flush its journal, merge its largest segment and
    /// give back what that has replaced.
    /// All that was journaled since the last look is taken off, so a load cannot outrun this.
    pub fn usable_bytes(&self) -> u64 {
        let Some(Look { bytes, journaled, .. }) = *self.room.lock() else { return u64::MAX };
        bytes.saturating_sub(self.metrics.record_bytes.get() - journaled)
    }

    /// The last journal's worth is kept for what shrinks the volume.
    pub fn spare_bytes(&self) -> u64 {
        self.usable_bytes().saturating_sub(self.identity.journal_bytes)
    }

    pub fn is_short_of_room(&self) -> bool {
        self.spare_bytes() == 0
    }

    pub fn fits_longest_merge(&self) -> bool {
        self.room.lock().is_none_or(|look| look.fits_merge)
    }

    /// What the journal may yet take of the disk with no more log: for its flush, and for its own file.
    pub fn owed_to_journal(&self) -> u64 {
        let unwritten =
            self.identity.journal_bytes.saturating_sub(self.journal_file_bytes.load(Relaxed));
        self.ring.lock().used() + unwritten
    }
}

pub async fn run(store: Arc<Store>) {
    let mut was_short = false;
    while !store.is_stopped() {
        let (journaled, owed) = (store.metrics.record_bytes.get(), store.owed_to_journal());
        let (unflushed, merged_before) = (store.ring.lock().used(), store.merge_output.bytes());
        if let Ok(free) = store.disk.free_bytes().await {
            let segments = store.segments();
            let largest = segments.values().map(|it| it.stack().bytes()).max();
            let for_merge = store.identity.stripe.with_parity(largest.unwrap_or(0));
            // Merges under way are using that room as it was meant to be used.
            let merged = merged_before.min(store.merge_output.bytes());
            let fits_merge = free > for_merge.saturating_sub(merged) + owed;

            // Pages are spread over the segments, so the largest grows by its share of all log that
            // is not yet in layers, and its merge then needs that room a second time.
            let count = segments.len().max(1) as u64;
            let for_rewriting = for_merge + unflushed / count + around_merges(&store);
            let needed = for_rewriting.saturating_sub(merged) + owed;
            let bytes = free.saturating_sub(needed) / (count + 1) * count;
            *store.room.lock() = Some(Look { bytes, journaled, fits_merge });
            let for_upkeep = store.identity.journal_bytes + store.identity.journal_bytes / count;
            store.metrics.reserve_bytes.set((needed + for_upkeep) as i64);

            let is_short = store.is_short_of_room();
            if is_short && !was_short {
                // The merger now has more that is worth doing.
                store.stacks_changed.notify_one();
            }
            was_short = is_short;
        }
        store.measure_memory();
        // The largest segment grows with each flush, and a load may make many of those in this time.
        store.host.timeout(CHECK_EVERY, store.files_changed.notified()).await;
    }
}

/// What it takes to merge every segment in turn, beyond the output of one merge.
fn around_merges(store: &Store) -> u64 {
    // A whole segment may follow small merges into their file. It can move in the room that is kept for its
    // merge. Counting it again could take all that deletions have, at a stroke.
    let most_counted = store.identity.journal_bytes / SHARED_FILE_SHARE;
    let (mut to_move, mut with_own_file) = (0, BTreeSet::new());
    for tenants in tenants_by_file(store).into_values() {
        let first = tenants[0].0.id;
        if tenants.iter().all(|(segment, _)| segment.id == first) {
            with_own_file.insert(first);
        } else {
            // A replaced layer is given back only once the others in its file have been written again.
            let counted = tenants.iter().map(|(_, layer)| layer.info.bytes.min(most_counted));
            to_move = to_move.max(counted.sum());
        }
    }
    // A segment that has no file of its own may get one, and each file has a row of parity.
    let new_files = store.segments().len().saturating_sub(with_own_file.len());
    let stripe = store.identity.stripe;
    stripe.with_parity(to_move) + (new_files * stripe.row_bytes()) as u64 + store.manifest_bytes()
}
