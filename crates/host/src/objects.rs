//! A store of immutable objects, such as an S3 bucket.
//!
//! A name is a path of parts with `/` between them, and a part has only letters, digits, `.`, `_`
//! and `-`. Each call is one attempt, which may take a long time and never blocks the thread. The
//! caller sets the time limit and does the retrying. A call that failed, or whose future was
//! dropped, may have taken effect all the same, or may do so later.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;

pub type ObjectResult<T> = Result<T, ObjectError>;

pub trait ObjectStore: Send + Sync {
    /// Creates an object, whole or not at all, and returns once it is durable. From then on every
    /// read and listing shows it. Fails with [`ObjectError::Exists`] if the name is taken.
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, ObjectResult<()>>;
    /// Reads an object, or a range of it that is not empty. It gives fewer bytes than were asked
    /// for, or none, if the object ends sooner.
    fn get<'a>(
        &'a self,
        name: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, ObjectResult<Bytes>>;
    /// Lists some of the objects at any depth under `folder`, in any order: the first page, or the
    /// one that an earlier page named as `next`. A listing is not a snapshot: it may show or miss an
    /// object that was put or deleted while it ran.
    fn list<'a>(
        &'a self,
        folder: &'a str,
        page: Option<&'a str>,
    ) -> BoxFuture<'a, ObjectResult<Listing>>;
    /// Succeeds if the object is absent already.
    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, ObjectResult<()>>;
    /// Returns the mount point that the store's directory is under, if that should be mounted and is not.
    fn missing_mount(&self) -> BoxFuture<'_, Option<String>> {
        Box::pin(async { None })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub objects: Vec<Listed>,
    /// The store's own name for the next page, unless this is the last. Even an empty page may have one.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The whole name, with the folder.
    pub name: String,
    pub bytes: u64,
}

/// Why a call failed, sorted by what the caller does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ObjectError {
    /// There is no object of that name.
    Missing,
    /// The name is taken, perhaps by an earlier attempt of the same put.
    Exists,
    /// The outcome is unknown, and another attempt may succeed.
    Unavailable(String),
    /// No attempt will succeed until an operator mends the credentials, the bucket or the URL.
    Refused(String),
}

impl fmt::Display for ObjectError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Missing => f.write_str("there is no such object"),
            Self::Exists => f.write_str("an object of that name exists"),
            Self::Unavailable(why) => write!(f, "the store is unavailable: {why}"),
            Self::Refused(why) => write!(f, "the store refuses: {why}"),
        }
    }
}

impl std::error::Error for ObjectError {}
