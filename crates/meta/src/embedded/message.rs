//! What client and server say to each other. Any of it may be repeated, at any later time.

use bytes::Bytes;
use ledgerline_protocol::codec::Message;
use serde::{Deserialize, Serialize};

use crate::{Version, Versioned};

/// Names a request and its repeats. Drawn at random, so that clients need no identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: CallId,
    pub ask: Ask,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Ask {
    Get {
        key: String,
    },
    List {
        prefix: String,
    },
    Inspect {
        key: String,
    },
    /// Sets or deletes the key, if `replaces` is still its last write. A deletion is a write too,
    /// so this condition never holds twice, as "the key is absent" could.
    Write {
        key: String,
        replaces: Version,
        value: Option<Bytes>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reply {
    pub id: CallId,
    pub answer: Answer,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Value(Option<Versioned>),
    Values(Vec<(String, Versioned)>),
    Inspected {
        last_write: Version,
        present: bool,
    },
    Written(Version),
    /// Another call replaced that version.
    Beaten,
    /// That version was replaced, and the server no longer knows whether it was by this call.
    Forgotten,
}

impl Message for Request {}
impl Message for Reply {}
