//! What a node tells the gateway about one session.
//!
//! A note travels among the session's replies, as one more message of PostgreSQL's protocol, and the
//! gateway takes it out. So it waits for the same clearance as the replies before it (R2), and the
//! gateway never has a newer or an older state than its client has been told of.

use serde::{Deserialize, Serialize};

use crate::Violation;

/// A note's type byte, which PostgreSQL does not use.
pub const NOTE: u8 = b'~';
/// Bounds what the gateway keeps for one session, by [`state_cost`]. One that has more cannot move.
pub const MAX_STATE_BYTES: usize = 8 << 20;
/// The key of the one part of the state that the gateway writes: the requests that it has answered with
/// a cancel since the session last had a node. The next node looks at them, and runs none. A node promises
/// that look by a note that removes this part, which one of release 0.3.0 never sends.
pub const WITHDRAWN: &[u8] = b"w";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note<'a> {
    /// Replaces one part of the session's state, or with no value removes it. Only nodes read the parts.
    State {
        key: &'a [u8],
        value: Option<&'a [u8]>,
    },
    /// The node has answered all that is in the first `taken` bytes of the channel, and the state is
    /// up to date.
    Rest {
        taken: u64,
        tie: Option<Tie<'a>>,
    },
    /// The node will run nothing after the last rest. It sends all later bytes back.
    Released,
    Returned(&'a [u8]),
}

/// What keeps a session on its node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Tie<'a> {
    Transaction,
    /// The text completes "the session cannot move, because …".
    Lasting(&'a str),
}

impl Note<'_> {
    /// Appends the note as a message.
    #[inline]
    pub fn put(&self, replies: &mut Vec<u8>) {
        let start = replies.len();
        replies.extend([NOTE, 0, 0, 0, 0]);
        postcard::to_io(self, &mut *replies).expect("a vector takes any note");
        let length = (replies.len() - start - 1) as u32;
        replies[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
    }
}

/// Returns what one part of a session's state counts towards [`MAX_STATE_BYTES`].
pub fn state_cost(key: &[u8], value: &[u8]) -> usize {
    const ENTRY_BYTES: usize = 64;
    key.len() + value.len() + ENTRY_BYTES
}

/// Reads the keys and values with which a channel that resumes a session begins, after their length.
#[allow(clippy::type_complexity, reason = "a name for a pair of slices would say no more")]
pub fn decode_state(bytes: &[u8]) -> Result<Vec<(&[u8], &[u8])>, Violation> {
    postcard::from_bytes(bytes).map_err(|_| Violation("a session's state is malformed"))
}
