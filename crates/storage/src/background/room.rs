//! Watches the disk's free space, so that the writer stops filling the disk before it is full.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::merge::SHARED_FILE_SHARE;
use super::repack::tenants_by_file;
use crate::room::Upkeep;
use crate::store::Store;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A node that has had no log for this long has no commits to keep its merges away from.
const IDLE_AFTER: Duration = Duration::from_secs(1);

pub async fn run(store: Arc<Store>) {
    let mut was_short = false;
    let (mut journaled, mut journaled_at) = (0, store.host.now());
    while !store.is_stopped() {
        let (count, now) = (store.room.journaled(), store.host.now());
        if count != journaled {
            (journaled, journaled_at) = (count, now);
        } else if now.since(journaled_at) >= IDLE_AFTER {
            store.idle_at.store(count, Relaxed);
        }
        if let Ok(space) = store.space().await {
            let reserve_bytes = store.room.estimate(space, upkeep(&store));
            store.metrics.reserve_bytes.set(reserve_bytes as i64);
            let is_short = store.room.is_short();
            if is_short && !was_short {
                // The merger now has more that is worth doing.
                store.stacks_changed.notify_one();
            }
            was_short = is_short;
        }
        store.measure_memory();
        measure_held(&store);
        // The largest segment grows with each flush, and a load may make many of those in this time.
        store.host.timeout(CHECK_EVERY, store.files_changed.notified()).await;
    }
}

/// The writer ends snapshots by this count (R6).
fn measure_held(store: &Store) {
    let needed = store.needed();
    let stacks: Vec<_> = store.segments().values().map(|segment| segment.stack()).collect();
    let infos = stacks.iter().flat_map(|stack| stack.layers()).map(|layer| &layer.info);
    let held = infos.map(|info| info.history_bytes() - info.released_bytes(&needed));
    let bytes = held.fold(0, u64::saturating_add);
    store.held_bytes.store(bytes, Relaxed);
    store.metrics.held_bytes.set(bytes as i64);
}

fn upkeep(store: &Store) -> Upkeep {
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
    let segments = store.segments();
    let largest = segments.values().map(|it| (it.stack().bytes(), it.group)).max();
    // Only the segments of its own stripe share the log that makes the largest grow.
    let stripe_groups = store.stripe_groups.load(Relaxed);
    let stripe = largest.map(|(_, group)| group.0 / stripe_groups);
    Upkeep {
        segments: segments.keys().filter(|it| Some(it.0 / stripe_groups) == stripe).count() as u64,
        largest_segment: largest.map_or(0, |(bytes, _)| bytes),
        to_move,
        new_files: segments.len().saturating_sub(with_own_file.len()) as u64,
    }
}
