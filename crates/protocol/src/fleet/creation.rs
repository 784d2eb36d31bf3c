//! Choosing a new volume's stripes and the size of its groups, from its settings and its fleet.

use std::collections::BTreeMap;

use ledgerline_log::PAGE_SIZE;

use super::placement;
use crate::commit::relay::DIRECT_UP_TO_NODES;
use crate::layout::{COPIES, COPIES_PER_ZONE};
use crate::metadata::Registration;
use crate::{Geometry, Layout};

pub const USUAL_GROUP_BYTES: u64 = 10 << 30;
/// Smaller groups would be too many for the metadata, once the volume has moved to larger disks and grown.
const LEAST_FITTED_GROUP_BYTES: u64 = 256 << 20;
/// As many groups as the writer can reach without relays. A narrower stripe would spare no message, and would
/// leave a small volume's reads and repair to fewer disks. See `journal/narrow-stripes.md`.
const NARROW_STRIPE_GROUPS: u32 = (DIRECT_UP_TO_NODES / COPIES) as u32;
/// A disk that has room for this many groups loses little by getting one before the others do.
const AMPLE_GROUPS_PER_DISK: u64 = 16;

/// How to make the volume if the metadata store has none.
#[derive(Clone, Copy, Debug)]
pub struct Creation {
    /// This is rounded up to whole stripes.
    pub groups: u32,
    /// How many groups are filled at a time, if that is not left to the fleet.
    pub stripe_groups: Option<u32>,
    /// How full a stripe's groups are when new pages go to the next stripe, if that is not left to the fleet.
    pub group_bytes: Option<u64>,
    /// Waits until this many storage nodes have registered, so that the first layout uses them all.
    pub storage_nodes: usize,
}

impl Creation {
    /// Returns `None` until enough nodes have registered.
    pub fn first_layout(&self, registrations: &BTreeMap<String, Registration>) -> Option<Layout> {
        if registrations.len() < self.storage_nodes {
            return None;
        }
        let fleet: Vec<_> = registrations.values().filter(|entry| !entry.draining).collect();
        placement::first_layout(self.geometry(&fleet), self.groups, registrations)
    }

    /// Narrow stripes fill a few disks by a whole group before any other gets a page. If those had no room
    /// for it, writes would be refused in a fleet that is nearly empty. So the groups are made to fit, and
    /// failing that they are all filled at once.
    fn geometry(&self, fleet: &[&Registration]) -> Geometry {
        let fitting = self.fitting_group_bytes(fleet);
        let fitted = fitting.clamp(LEAST_FITTED_GROUP_BYTES, USUAL_GROUP_BYTES);
        let suits_narrow =
            fleet.len() > DIRECT_UP_TO_NODES && self.group_bytes.unwrap_or(fitted) <= fitting;
        let usual_width = if suits_narrow { NARROW_STRIPE_GROUPS } else { self.groups };
        let stripe_groups = self.stripe_groups.unwrap_or(usual_width).min(self.groups).max(1);
        let usual_bytes = if stripe_groups < self.groups { fitted } else { USUAL_GROUP_BYTES };
        let group_pages = (self.group_bytes.unwrap_or(usual_bytes) / PAGE_SIZE as u64).max(1);
        Geometry { stripe_groups, group_pages, is_clone: false }
    }

    /// The largest size at which every disk has room for ample groups, or for twice its share of them and a merge.
    fn fitting_group_bytes(&self, fleet: &[&Registration]) -> u64 {
        let mut zone_sizes = BTreeMap::<&str, u64>::new();
        for entry in fleet {
            *zone_sizes.entry(&entry.zone).or_default() += 1;
        }
        let zone_segments = u64::from(self.groups) * COPIES_PER_ZONE as u64;
        let fitting = fleet.iter().map(|entry| {
            let share = zone_segments.div_ceil(zone_sizes[&*entry.zone]);
            entry.room_bytes / AMPLE_GROUPS_PER_DISK.min(2 * share + 1)
        });
        fitting.min().unwrap_or(0)
    }
}
