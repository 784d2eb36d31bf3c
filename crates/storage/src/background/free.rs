//! Gives back the room of removed layer files, a step at a time.
//!
//! A file system frees all of a file at its last close, and may discard every block there and then.
//! That holds up the thread that closes it, and the journal's writes to the same device, for tens of
//! milliseconds (`journal/freeing-files.md`). So a removed file's last user hands it to this task.
//! Its room comes back later that way, so where room is scarce a file is freed at once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::File;

use crate::store::Store;

/// The device is left to the journal for this long after each step.
const REST: Duration = Duration::from_millis(4);

pub async fn run(store: Arc<Store>) {
    while let Some(file) = store.removed_files.pop().await {
        // After an error, closing the file frees the rest.
        shrink(&store, &*file).await.ok();
    }
}

async fn shrink(store: &Store, file: &dyn File) -> io::Result<()> {
    if !file.claim_if_removed() {
        return Ok(());
    }
    let (mut bytes, step) = (file.size().await?, store.limits.free_step_bytes);
    while bytes > 0 && store.room.can_wait_for(bytes) {
        let left = (bytes - 1) / step * step;
        file.truncate(left).await?;
        store.metrics.freed_bytes.inc_by(bytes - left);
        bytes = left;
        store.host.sleep(REST).await;
    }
    Ok(())
}
