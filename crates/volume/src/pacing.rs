//! A node's budget for polling the metadata store.

use std::time::Duration;

/// A node leaves the store alone for this many times as long as its last call took. So a store that
/// is slow gets fewer calls, and the database nodes together cannot keep it so.
const REST_FACTOR: u32 = 2;
/// Bounds that rest, since a store that has come back must still be noticed.
const LONGEST_REST: Duration = Duration::from_secs(4);
/// The volume's state and the list of registrations both grow with the fleet. These pauses for each
/// storage node keep the bytes that are read each second the same in a fleet of any size.
const STATE_PAUSE_PER_NODE: Duration = Duration::from_micros(250);
const LIST_PAUSE_PER_NODE: Duration = Duration::from_millis(4);

/// The least pause after a call that took `took`.
pub fn rest_after(took: Duration) -> Duration {
    LONGEST_REST.min(took * REST_FACTOR)
}

pub fn state_pause(storage_nodes: usize) -> Duration {
    STATE_PAUSE_PER_NODE * storage_nodes as u32
}

pub fn list_pause(storage_nodes: usize) -> Duration {
    LIST_PAUSE_PER_NODE * storage_nodes as u32
}
