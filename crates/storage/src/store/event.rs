//! What the network and the other tasks tell the journal's task.

use ledgerline_host::{Instant, Link};
use ledgerline_log::GroupId;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{Reply, Request};

pub enum Event {
    Request {
        link: Link,
        request: Request,
        /// This is when the request was read, if it brings the writer's slices.
        slices_read: Option<Instant>,
    },
    /// A peer has sent a reply.
    Reply(Reply),
    /// A copy of a peer's layers has been installed, or has failed.
    Copied { group: GroupId, source: NodeId, outcome: Result<(), CopyError> },
    /// One of the segment's layers has been marked as damaged.
    Damaged(GroupId),
    /// The folder lacks the file of orders of this turn.
    OrdersRemoved(u64),
    /// The metadata store has forgotten this boot.
    Unregistered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyError {
    /// The source's other copies should go elsewhere too.
    Silent,
    /// Try again, from another source.
    Failed,
}
