//! How the catalog's objects become bytes: MessagePack, with the name of every field and variant.
//!
//! The order of fields means nothing, and a new one needs only a default. Every stored struct denies
//! unknown fields, since a build that skipped one could ignore a constraint or a privilege, and would
//! erase it with the object's next change. `docs/formats.md` has the rules.

use std::fmt::Display;

use ledgerline_value::{Result, SqlError, error};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of the catalog's header. It covers the encoding of rows and keys too. Raise it when
/// what is already stored would no longer be read, or would mean something else.
pub const CATALOG_VERSION: u8 = 9;
/// LZ4 cannot expand its input further, so this bounds what a false length can make us allocate.
const MAX_EXPANSION: usize = 255;

/// Serializes and compresses a value. A table repeats the same field names for each column and
/// index, so LZ4 halves its size.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let tagged = rmp_serde::to_vec_named(value).expect("catalog structs always encode");
    lz4_flex::compress_prepend_size(&tagged)
}

/// Returns the length of what [`encode`] gave, before it was compressed.
pub(crate) fn uncompressed_length(bytes: &[u8]) -> usize {
    lz4_flex::block::uncompressed_size(bytes).map_or(0, |(length, _)| length)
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
