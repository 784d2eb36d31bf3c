//! How the catalog's objects become bytes: MessagePack, with the name of every field and variant.
//!
//! The order of fields means nothing, and a new one needs only a default. Every stored struct denies
//! unknown fields, since a build that skipped one could ignore a constraint or a privilege, and would
//! erase it with the object's next change. `docs/internals/formats.md` has the rules.

use std::fmt::Display;
use std::io;

use ledgerline_value::{Result, SqlError, error};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of the catalog's header. It covers the encoding of rows and keys too. Raise it when
/// what is already stored would no longer be read, or would mean something else.
pub const CATALOG_VERSION: u8 = 11;
/// What a header says until [`SHUTS_OUT_LAST_RELEASE`](crate::migrations::SHUTS_OUT_LAST_RELEASE) has finished.
pub const LAST_RELEASES_CATALOG_VERSION: u8 = 10;
/// The oldest version that this build reads.
pub(crate) const OLDEST_CATALOG_VERSION: u8 = 9;
/// LZ4 cannot expand its input further, so this bounds what a false length can make us allocate.
const MAX_EXPANSION: usize = 255;

/// For a value that no client can make large.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_within(value, u32::MAX as usize).expect("the value is small")
}

/// `None` if it has over `limit` bytes before it is compressed, or more than its length can say. A table
/// repeats the same field names for each column and index, so LZ4 halves its size.
pub(super) fn encode_within(value: &impl Serialize, limit: usize) -> Option<Vec<u8>> {
    let mut tagged = Bounded { bytes: Vec::new(), limit: limit.min(u32::MAX as usize) };
    // Catalog structs always encode, so only the bound can fail this.
    rmp_serde::encode::write_named(&mut tagged, value).ok()?;
    Some(lz4_flex::compress_prepend_size(&tagged.bytes))
}

/// The size of what was encoded, before it was compressed.
pub(super) fn plain_bytes(encoded: &[u8]) -> usize {
    lz4_flex::block::uncompressed_size(encoded).map_or(0, |(length, _)| length)
}

struct Bounded {
    bytes: Vec<u8>,
    limit: usize,
}

impl io::Write for Bounded {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        if self.bytes.len() + more.len() > self.limit {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.bytes.write(more)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let (length, compressed) = lz4_flex::block::uncompressed_size(bytes).map_err(unreadable)?;
    if length > compressed.len().saturating_mul(MAX_EXPANSION) {
        return Err(unreadable("an object's length is impossible"));
    }
    let tagged = lz4_flex::decompress(compressed, length).map_err(unreadable)?;
    rmp_serde::from_slice(&tagged).map_err(unreadable)
}

fn unreadable(cause: impl Display) -> SqlError {
    error!(DATA_CORRUPTED, "the catalog cannot be read: {cause}")
        .with_hint("If a newer build has written to this volume, run that build.")
}

/// Tells whether a field has its default value, for `#[serde(default, skip_serializing_if =
/// "is_default")]`. A field that is marked so takes no room while it is unused, and until then
/// builds that do not know it can read the object.
pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
