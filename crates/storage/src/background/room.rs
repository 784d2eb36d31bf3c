//! Watches the disk's free space, so that the writer stops the volume growing before the disk is full.
//!
//! Room is given back only by a merge, which first has to write. A disk that is quite full can
//! therefore never free itself, nor journal the `DROP TABLE` that would help.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::store::Store;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// One journal's worth may be waiting for a flush, and as much may arrive before the writer hears.
const JOURNALS_IN_RESERVE: u64 = 2;

pub async fn run(store: Arc<Store>) {
    while !store.is_stopped() {
        if let Ok(free) = store.disk.free_bytes().await {
            let largest = store.segments().values().map(|it| it.stack().bytes()).max();
            let reserve = largest.unwrap_or(0) + JOURNALS_IN_RESERVE * store.identity.journal_bytes;
            let was_short = store.short_of_room.swap(free < reserve, Relaxed);
            if free < reserve && !was_short {
                // The merger now has more that is worth doing.
                store.stacks_changed.notify_one();
            }
            store.metrics.reserve_bytes.set(reserve as i64);
        }
        store.host.sleep(CHECK_EVERY).await;
    }
}
