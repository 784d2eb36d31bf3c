//! The room in storage, as the leader tells it to every commit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_host::Instant;
use ledgerline_log::port::Room;
use ledgerline_protocol::leader::Leader;

/// Commits raise `wanted` and `lacked`, and only the leader's task changes the rest.
#[derive(Default)]
pub struct SharedRoom {
    for_growth: AtomicU64,
    for_upkeep: AtomicU64,
    /// The least room for growth on a node whose standbys take some.
    beside_standbys: AtomicU64,
    /// A write that needs more than this is not worth a standby.
    without_standbys: AtomicU64,
    /// The most that a write has lacked room for since the leader last looked.
    lacked: AtomicU64,
    /// The same, of the writes that are worth a standby.
    wanted: AtomicU64,
}

impl SharedRoom {
    pub fn get(&self) -> Room {
        Room {
            for_growth: self.for_growth.load(Relaxed),
            for_upkeep: self.for_upkeep.load(Relaxed),
        }
    }

    fn set(&self, room: Room) {
        self.for_growth.store(room.for_growth, Relaxed);
        self.for_upkeep.store(room.for_upkeep, Relaxed);
    }

    /// Returns whether standbys are in the way.
    pub fn ask_for(&self, bytes: u64) -> bool {
        self.lacked.fetch_max(bytes, Relaxed);
        if bytes >= self.without_standbys.load(Relaxed) {
            return false;
        }
        self.wanted.fetch_max(bytes, Relaxed);
        bytes >= self.beside_standbys.load(Relaxed)
    }

    /// Tells the leader what is wanted, and takes its latest figures.
    pub fn exchange(&self, now: Instant, leader: &mut Leader) -> Room {
        leader.handle_wanted_room(now, self.wanted.swap(0, Relaxed));
        leader.handle_lacked_room(now, self.lacked.swap(0, Relaxed));
        self.set(leader.room(now));
        self.beside_standbys.store(leader.room_beside_standbys(now), Relaxed);
        self.without_standbys.store(leader.room_without_standbys(now), Relaxed);
        self.get()
    }

    /// Counts a durable batch, until the nodes' own figures are next read.
    pub fn take(&self, bytes: u64) {
        let beside_standbys = self.beside_standbys.load(Relaxed);
        self.beside_standbys.store(beside_standbys.saturating_sub(bytes), Relaxed);
        let Room { for_growth, for_upkeep } = self.get();
        self.set(Room {
            for_growth: for_growth.saturating_sub(bytes),
            for_upkeep: for_upkeep.saturating_sub(bytes),
        });
    }
}
