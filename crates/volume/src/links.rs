//! Links to storage nodes, dialled on first use.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use ledgerline_host::{Host, Inbox, Link, Route};
use ledgerline_protocol::message::Request;
use ledgerline_protocol::{Layout, NodeId, codec};
use rustc_hash::FxHashMap;

/// A larger frame takes longer to encrypt and write than its link's task takes to wake. Left to those tasks, a
/// batch's six copies are written side by side, and the leader is free to count acknowledgments.
const LARGE_FRAME_BYTES: usize = 32 << 10;

/// Links that can be measured for as long as their owner keeps them open.
pub type WeakLinks = Vec<(NodeId, Weak<dyn Route>)>;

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
        self.get(layout, node).is_some_and(|link| match frame.len() < LARGE_FRAME_BYTES {
            true => link.send(frame),
            false => link.send_soon(frame),
        })
    }

    /// Encodes the requests to nodes that have been dialled, for a caller who sends them outside its lock.
    pub fn address(&self, requests: impl Iterator<Item = Request>) -> Vec<(Link, Bytes)> {
        requests
            .filter_map(|it| Some((self.open.get(&it.to)?.1.clone(), codec::encode(&it))))
            .collect()
    }

    pub fn downgrade(&self) -> WeakLinks {
        self.open.iter().map(|(&node, (_, link))| (node, Arc::downgrade(link))).collect()
    }

    /// Dials these nodes, and closes every other link.
    pub fn keep_only(&mut self, layout: &Layout, nodes: impl Iterator<Item = NodeId> + Clone) {
        self.prune(layout);
        self.open.retain(|id, _| nodes.clone().any(|node| node == *id));
        for node in nodes {
            self.get(layout, node);
        }
    }

    /// Closes the links to nodes that have left or moved.
    pub fn prune(&mut self, layout: &Layout) {
        self.open.retain(|id, (address, _)| {
            layout.nodes.get(id).is_some_and(|node| node.address == *address)
        });
    }
}
