//! What the two ends of a link tell each other, besides their sessions' bytes.

use std::net::SocketAddr;
use std::time::Duration;

use ledgerline_host::real::client_socket::Signs;
use serde::{Deserialize, Serialize};

/// A gateway's first message has this in place of PostgreSQL's protocol version, as a request for
/// TLS does. Its lower half is [`VERSION`].
pub const LINK_REQUEST: i32 = 0x4c4c << 16 | VERSION;
/// A node refuses a version that it lacks. Raise this with any change to the link's frames or notes, except
/// for a new last field of an [`Opening`] or a [`Signal`]: an earlier release ignores that, and what an
/// earlier release leaves out is read as zero.
pub const VERSION: i32 = 1;
/// A gateway gives up no writer's link, while that has no successor, before this much silence.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(10);

/// Describes the client for which the gateway opens a channel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opening {
    /// Names the session for as long as its client is connected, on whichever node.
    pub session: u128,
    pub client: SocketAddr,
    /// Whether the client speaks TLS to the gateway, and so can bind its login to that.
    pub is_secure: bool,
    pub purpose: Purpose,
    /// Whether the channel begins with a session's state, and not with a startup message.
    pub resumes: bool,
    /// How many channels the session has had before. A node that meets two of them keeps the later.
    pub attempt: u32,
}

/// Which of the gateway's two addresses a client came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Writes,
    Reads,
}

/// What a node can do for sessions now. No answer rests on this, only the choice of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Unavailable,
    Replica,
    Writer {
        epoch: u64,
    },
    /// The writer is about to hand its role over, and starts no more transactions of gateways'.
    Yielding,
}

/// What proves a request to cancel, as in PostgreSQL's BackendKeyData.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CancelKey {
    pub pid: i32,
    pub secret: u32,
}

/// A small message that no window holds back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Signal {
    /// The node sends this when its standing changes, and otherwise at a steady pace.
    Heartbeat {
        standing: Standing,
        cluster: Option<u64>,
        /// A gateway answers with an [`Signal::Echo`] of this, unless it is 0.
        stamp: u64,
        /// The node cannot reach the metadata store, and so can take no session from another node.
        lacks_store: bool,
    },
    /// A cancel can overtake its request, so it says how many of the channel's bytes the client had sent by then.
    Cancel(CancelKey, u64),
    /// The node asks for the [`Signs`] of a channel's client, which is in another's way.
    Look,
    /// The node has the gateway probe that client's machine, or stop doing so.
    Probe(bool),
    Signs(Signs),
    /// The gateway has heard this heartbeat, and so keeps the link for [`SILENCE_LIMIT`] from then on.
    Echo(u64),
}
