//! How far the volume can grow, as the leader tells it to commits.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use ledgerline_log::PAGE_SIZE;
use ledgerline_log::port::Groups;
use ledgerline_protocol::leader::Leader;

#[derive(Default)]
pub struct SharedGrowth {
    unused_pages: AtomicU64,
    has_headroom: AtomicBool,
    cannot_record: AtomicBool,
    /// The most pages that any commit has waited for since the last update.
    wanted_pages: AtomicU64,
}

impl SharedGrowth {
    pub fn update(&self, leader: &mut Leader, cannot_record: bool) {
        leader.want_pages(self.wanted_pages.swap(0, Relaxed));
        self.unused_pages.store(leader.unused_pages(), Relaxed);
        self.has_headroom.store(leader.headroom() > 0, Relaxed);
        self.cannot_record.store(cannot_record, Relaxed);
    }

    pub fn has_outgrown_groups(&self) -> bool {
        self.cannot_record.load(Relaxed) && !self.has_headroom.load(Relaxed)
    }

    pub fn groups_for(&self, bytes: u64) -> Groups {
        let pages = bytes.div_ceil(PAGE_SIZE as u64);
        if pages <= self.unused_pages.load(Relaxed) {
            Groups::Suffice
        } else if self.cannot_record.load(Relaxed) {
            Groups::CannotBeRecorded
        } else {
            self.wanted_pages.fetch_max(pages, Relaxed);
            Groups::AreComing
        }
    }
}
