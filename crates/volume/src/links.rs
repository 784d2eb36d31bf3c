//! Links to storage nodes, dialled on first use.

use bytes::Bytes;
use ledgerline_host::{Host, Inbox, Link};
use ledgerline_protocol::{Layout, NodeId};
use rustc_hash::FxHashMap;

/// A larger frame takes longer to encrypt and write than its link's task takes to wake. Left to those
/// tasks, a batch's frames go out side by side, and the leader is free to count acknowledgments.
const MAX_DIRECT_BYTES: usize = 32 << 10;

pub struct Links {
    host: Host,
    inbox: Inbox,
    open: FxHashMap<NodeId, (String, Link)>,
}

impl Links {
    pub fn new(host: Host, inbox: Inbox) -> Self {
        Self { host, inbox, open: FxHashMap::default() }
    }

    pub fn get(&mut self, layout: &Layout, node: NodeId) -> Option<&Link> {
        if !self.open.contains_key(&node) {
            let address = &layout.nodes.get(&node)?.address;
            self.open.insert(
                node,
                (address.clone(), self.host.network.dial(address, self.inbox.clone())),
            );
        }
        self.open.get(&node).map(|(_, link)| link)
    }

    pub fn send(&mut self, layout: &Layout, node: NodeId, frame: Bytes) -> bool {
        self.get(layout, node).is_some_and(|link| match frame.len() > MAX_DIRECT_BYTES && !ledgerline_log::off(16) {
            true => link.send_soon(frame),
            false => link.send(frame),
        })
    }

    /// Closes the links to nodes that have left or moved.
    pub fn prune(&mut self, layout: &Layout) {
        self.open.retain(|id, (address, _)| {
            layout.nodes.get(id).is_some_and(|node| node.address == *address)
        });
    }
}
