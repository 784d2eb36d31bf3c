//! How far the volume can grow, as the leader tells it to commits.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use ledgerline_log::PAGE_SIZE;
use ledgerline_log::port::MAX_USABLE_PAGES;
use ledgerline_protocol::leader::Leader;

use crate::node::VolumeNode;

/// More than the log in flight can fill (R3), and so than is used up between two updates.
const AMPLE_PAGES: u64 = (128 << 20) / PAGE_SIZE as u64;

#[derive(Default)]
pub struct SharedGrowth {
    usable_pages: AtomicU64,
    pages_for_upkeep: AtomicU64,
    headroom_pages: AtomicU64,
    node: Weak<VolumeNode>,
    /// The most usable pages that any commit has waited for.
    wanted_pages: AtomicU64,
}

impl SharedGrowth {
    pub fn new(node: &Arc<VolumeNode>) -> Self {
        Self { node: Arc::downgrade(node), ..Self::default() }
    }

    /// A copy of this would go on refusing writes for a moment after `status` has said that the store is back.
    fn cannot_record(&self) -> bool {
        self.node.upgrade().is_none_or(|node| node.status().cannot_record())
    }

    pub fn update(&self, leader: &mut Leader) {
        leader.want_usable_pages(self.wanted_pages.load(Relaxed));
        let (usable, headroom) = within_limit(leader.usable_pages(), leader.headroom());
        self.usable_pages.store(usable, Relaxed);
        self.pages_for_upkeep.store(leader.pages_for_upkeep(), Relaxed);
        self.headroom_pages.store(headroom, Relaxed);
    }

    pub fn has_ample_headroom(&self) -> bool {
        self.headroom_pages.load(Relaxed) >= AMPLE_PAGES
    }

    pub fn has_outgrown_groups(&self) -> bool {
        self.headroom_pages.load(Relaxed) == 0 && self.cannot_record()
    }

    pub fn usable_pages(&self) -> u64 {
        self.usable_pages.load(Relaxed)
    }

    pub fn pages_for_upkeep(&self) -> u64 {
        self.pages_for_upkeep.load(Relaxed)
    }

    /// Returns whether groups can be recorded.
    pub fn ask_for(&self, pages: u64) -> bool {
        let can_record = !self.cannot_record();
        if can_record {
            self.wanted_pages.fetch_max(pages, Relaxed);
        }
        can_record
    }
}

/// The recorded groups may reach past the last page that a tree can name. Those pages are neither usable nor headroom.
fn within_limit(usable: u64, headroom: u64) -> (u64, u64) {
    let beyond = usable.saturating_sub(MAX_USABLE_PAGES);
    (usable - beyond, headroom.saturating_sub(beyond))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_beyond_the_last_page_give_no_headroom() {
        assert_eq!(within_limit(1000, 400), (1000, 400));
        assert_eq!(within_limit(MAX_USABLE_PAGES + 300, 400), (MAX_USABLE_PAGES, 100));
        assert_eq!(within_limit(MAX_USABLE_PAGES + 500, 400), (MAX_USABLE_PAGES, 0));
    }
}
