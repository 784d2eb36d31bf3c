//! The room in storage, as the leader tells it to every commit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_log::port::Room;

/// Only the leader's task changes it.
#[derive(Default)]
pub struct SharedRoom {
    for_growth: AtomicU64,
    for_upkeep: AtomicU64,
}

impl SharedRoom {
    pub fn get(&self) -> Room {
        Room {
            for_growth: self.for_growth.load(Relaxed),
            for_upkeep: self.for_upkeep.load(Relaxed),
        }
    }

    pub fn set(&self, room: Room) {
        self.for_growth.store(room.for_growth, Relaxed);
        self.for_upkeep.store(room.for_upkeep, Relaxed);
    }

    /// Counts a durable batch, until the nodes' own figures are next read.
    pub fn take(&self, bytes: u64) {
        let Room { for_growth, for_upkeep } = self.get();
        self.set(Room {
            for_growth: for_growth.saturating_sub(bytes),
            for_upkeep: for_upkeep.saturating_sub(bytes),
        });
    }
}
