//! Which keys a page may hold, told from hashes alone.
//!
//! A record spells out every key that it adds. So the keys of a page at some point are all among
//! those that it had earlier and those of the records in between, whatever else the records did.
//! That lets a key be proved absent from a page which nobody has in memory (R14).

use super::Page;
use super::change::visit_added_keys;

/// Writer and storage must agree on it, so the function is part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct KeyHash(pub u64);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// Returns false only if applying `change` cannot give a page a key with this hash.
    pub fn may_be_added_by(self, change: &[u8]) -> bool {
        let mut is_added = false;
        visit_added_keys(change, |key| is_added |= Self::of(key) == self).is_err() || is_added
    }
}

impl Page {
    /// Returns the hash of each key. The page must have passed [`Page::check`].
    pub fn key_hashes(&self) -> impl ExactSizeIterator<Item = KeyHash> {
        (0..self.len()).map(|slot| KeyHash::of(self.key(slot)))
    }
}
