//! Watches the disk's free space, so that the writer stops filling the disk before it is full.
//!
//! Room is given back only by a merge, which first has to write. A disk that is quite full can
//! therefore never free itself, nor journal the `DROP TABLE` that would help.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::store::Store;

const CHECK_EVERY: Duration = Duration::from_millis(500);

/// What the disk could take at the last look, beyond what its longest merge needs.
#[derive(Clone, Copy)]
pub struct Look {
    bytes: u64,
    /// The count of journaled bytes, from just before.
    journaled: u64,
}

impl Store {
    /// How much more log the disk can take, and still flush its journal and merge its largest segment.
    /// All that was journaled since the last look is taken off, so a load cannot outrun this.
    pub fn usable_bytes(&self) -> u64 {
        let Some(Look { bytes, journaled }) = *self.room.lock() else { return u64::MAX };
        bytes.saturating_sub(self.metrics.record_bytes.get() - journaled)
    }

    /// The last journal's worth is kept for what shrinks the volume.
    pub fn spare_bytes(&self) -> u64 {
        self.usable_bytes().saturating_sub(self.identity.journal_bytes)
    }

    pub fn is_short_of_room(&self) -> bool {
        self.spare_bytes() == 0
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
        let merged_before = store.merge_output.bytes();
        if let Ok(free) = store.disk.free_bytes().await {
            let largest = store.segments().values().map(|it| it.stack().bytes()).max();
            let for_merge = store.identity.stripe.with_parity(largest.unwrap_or(0));
            // Merges under way are using that room as it was meant to be used.
            let merged = merged_before.min(store.merge_output.bytes());
            let needed = for_merge.saturating_sub(merged) + owed;
            *store.room.lock() = Some(Look { bytes: free.saturating_sub(needed), journaled });
            store.metrics.reserve_bytes.set((needed + store.identity.journal_bytes) as i64);

            let is_short = store.is_short_of_room();
            if is_short && !was_short {
                // The merger now has more that is worth doing.
                store.stacks_changed.notify_one();
            }
            was_short = is_short;
        }
        // The largest segment grows with each flush, and a load may make many of those in this time.
        store.host.timeout(CHECK_EVERY, store.files_changed.notified()).await;
    }
}
