//! Brings the records of a small layer into the cache in one pass, once page reads have begun to miss them.
//!
//! The upper layers of a segment are replaced every few minutes. If each of their blocks were fetched by the first
//! read that needs it, a segment that is read slowly would pay for most of them one by one. Only layers that have
//! been missed are preloaded, so the copies of a group that nobody reads do nothing. Its reads count as page reads'.

use std::sync::Arc;

use crate::layer::Layer;
use crate::store::Store;

/// Bounds the layers that wait. One that finds no place is read block by block.
const MAX_WAITING: usize = 256;
/// A layer that would take more than this fraction of the room for blocks is left to be read block by block.
const LARGEST_SHARE: u64 = 8;

/// Notes that a page read has had to fetch records of this layer. The layer is preloaded once that has
/// happened as many times as preloading will read the disk, so a wrong guess at most doubles the reads.
pub fn count_miss(store: &Store, layer: &Arc<Layer>) {
    let bytes = layer.info.bytes - layer.info.new_bytes.min(layer.info.bytes);
    let steps = bytes.div_ceil(store.limits.step_bytes as u64).max(1);
    if layer.count_miss() == steps && bytes <= store.cache.room_for_blocks() as u64 / LARGEST_SHARE
    {
        store.preloads.offer(Arc::downgrade(layer), 1, MAX_WAITING).ok();
    }
}

pub async fn run(store: Arc<Store>) {
    while let Some(layer) = store.preloads.pop().await {
        if let Some(layer) = layer.upgrade() {
            // A bad block is met again, and reported, by the read that needs it.
            layer.preload_records(store.page_access(), store.limits.step_bytes).await.ok();
            store.metrics.preloaded_layers.inc();
        }
    }
}
