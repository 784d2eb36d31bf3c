//! The metadata of a small fleet, which the model check uses too.

use std::collections::BTreeMap;

use ledgerline_protocol::fleet::placement;
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::{BootNumber, Geometry, Layout, NodeId};

/// Node `i` is in zone `i % 3`.
pub fn registrations(nodes: u64) -> BTreeMap<String, Registration> {
    let registration = |node: u64| Registration {
        id: NodeId(node),
        zone: format!("zone-{}", node % 3),
        address: format!("address-{node}"),
        http_address: None,
        boot: BootNumber(1),
        condemned: Vec::new(),
        draining: false,
        vouched_boot: None,
        vouched_store: None,
        lost_commits: None,
        old_metadata: None,
        accepted_tear: None,
        accepted_digest: 0,
        machine: Default::default(),
        applicant: None,
        archive: None,
        overruled_archive: None,
        room_bytes: 0,
    };
    (0..nodes).map(|node| (format!("store-{node}"), registration(node))).collect()
}

pub fn layout(nodes: u64, groups: u32) -> Layout {
    placement::first_layout(
        Geometry { stripe_groups: groups, group_pages: 1000, is_clone: false },
        groups,
        &registrations(nodes),
    )
    .unwrap()
}

/// No leader has claimed it yet.
pub fn new_volume(layout: Layout) -> VolumeState {
    VolumeState {
        epoch: Default::default(),
        leader: Default::default(),
        history: Default::default(),
        layout,
        marks: Default::default(),
        durable: Default::default(),
        cluster: None,
        inherited_layout: None,
        rebuilt_from: None,
        generation: Default::default(),
        former_voters: Default::default(),
        store_mark: None,
        sealed: false,
    }
}
