//! The interface that both backends give.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::BoxFuture;
use serde::{Deserialize, Serialize};

/// No read or write takes much longer than this, so callers need no timeout of their own. The embedded store's
/// client allows more to a server that is answering, but late; for etcd's, see [`crate::Patience`].
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Names one write. A key's versions rise, and never repeat, even after it is deleted.
///
/// A store that is emptied, or restored from an old copy, counts again from where it then stands. A
/// paused client may still hold a version from before, so versions are not plain counts: one from
/// the old store matches another value in the new one only by a chance of one in millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned<T = Bytes> {
    pub value: T,
    pub version: Version,
}

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Put {
    Written(Version),
    /// The key was not at the expected version. This call changed nothing, and never will.
    Conflict,
}

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delete {
    Deleted,
    /// The key was not at the expected version. This call changed nothing, and never will.
    Conflict,
}

/// The store did not answer. The outcome of a write is unknown: it may have landed, and it may
/// still land at any later time at which its condition holds.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the metadata store is unavailable: {0}")]
pub struct Unavailable(pub String);

/// Every call is linearizable. A call may fail at once, so callers pause before they try again.
pub trait Store: Send + Sync {
    fn get<'a>(&'a self, key: &'a str) -> BoxFuture<'a, Result<Option<Versioned>, Unavailable>>;

    /// Returns every key that starts with `prefix`, whole and in order, as of one moment.
    fn list<'a>(
        &'a self,
        prefix: &'a str,
    ) -> BoxFuture<'a, Result<Vec<(String, Versioned)>, Unavailable>>;

    /// Writes if the key is at `expected`, where `None` means absent.
    fn put_if<'a>(
        &'a self,
        key: &'a str,
        expected: Option<Version>,
        value: Bytes,
    ) -> BoxFuture<'a, Result<Put, Unavailable>>;

    fn delete_if<'a>(
        &'a self,
        key: &'a str,
        expected: Version,
    ) -> BoxFuture<'a, Result<Delete, Unavailable>>;

    /// Reads from each of the store's members, if it has any, and says of each whether it answered.
    fn ask_members(&self) -> BoxFuture<'_, Vec<(String, bool)>> {
        Box::pin(async { Vec::new() })
    }

    /// Says why the store keeps the values that this client has replaced, if it does. It will fill.
    fn compaction_error(&self) -> Option<String> {
        None
    }
}
