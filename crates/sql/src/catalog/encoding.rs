//! How the catalog's objects become bytes: MessagePack, with the name of every field and variant.
//!
//! The order of fields means nothing, and a new one needs only a default. Every stored struct denies
//! unknown fields, since a build that skipped one could ignore a constraint or a privilege, and would
//! erase it with the object's next change. `docs/formats.md` has the rules.

use ledgerline_value::{Result, error};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of the catalog's header. It covers the encoding of rows and keys too. Raise it when
/// what is already stored would no longer be read, or would mean something else.
pub const CATALOG_VERSION: u8 = 6;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("catalog structs always encode")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    rmp_serde::from_slice(bytes).map_err(|cause| {
        error!(DATA_CORRUPTED, "the catalog cannot be read: {cause}")
            .with_hint("If a newer build has written to this volume, run that build.")
    })
}

/// For `#[serde(default, skip_serializing_if = "is_default")]`. A field that is marked so takes no
/// room while it is unused, and until then builds that do not know it can read the object.
pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
