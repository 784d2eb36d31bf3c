//! A hash table that numbers distinct keys in the order of their arrival.

use std::hash::{BuildHasher, Hash, Hasher};

use hashbrown::HashTable;
use ledgerline_catalog::row_format::Rows;
use ledgerline_value::Value;
use rustc_hash::FxBuildHasher;

#[derive(Default)]
pub struct KeyTable {
    /// A key's number, with part of its hash: a miss and a resize then never read the keys.
    slots: HashTable<(u32, u32)>,
    pub keys: Rows,
}

fn hash<'a>(key: impl Iterator<Item = &'a Value>) -> u32 {
    let mut hasher = FxBuildHasher.build_hasher();
    for value in key {
        value.hash(&mut hasher);
    }
    hasher.finish() as u32
}

/// Spreads a 32-bit hash over 64 bits, because the table takes its bucket from the low bits and its
/// tag from the high ones.
fn widened(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl KeyTable {
    /// What a key costs beyond its values, with room to grow.
    pub const ENTRY_BYTES: usize = 24;

    #[inline]
    pub fn find<'a>(&self, key: impl Iterator<Item = &'a Value> + Clone) -> Option<usize> {
        self.find_hashed(hash(key.clone()), key)
    }

    #[inline]
    fn find_hashed<'a>(
        &self,
        hash: u32,
        key: impl Iterator<Item = &'a Value> + Clone,
    ) -> Option<usize> {
        let matches = |&(number, other): &(u32, u32)| {
            other == hash
                && self.keys.row(number as usize).iter().zip(key.clone()).all(|(a, b)| a == b)
        };
        self.slots.find(widened(hash), matches).map(|(number, _)| *number as usize)
    }

    /// Adds the key unless it is there already. Gives its number, and whether it is new.
    #[inline]
    pub fn add<'a>(&mut self, key: impl Iterator<Item = &'a Value> + Clone) -> (usize, bool) {
        let hash = hash(key.clone());
        if let Some(number) = self.find_hashed(hash, key.clone()) {
            return (number, false);
        }
        let number = self.keys.len();
        self.keys.push(key.cloned());
        self.slots.insert_unique(widened(hash), (number as u32, hash), |slot| widened(slot.1));
        (number, true)
    }
}
