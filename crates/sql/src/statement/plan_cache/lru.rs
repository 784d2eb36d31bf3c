//! The bounded map that a thread keeps compiled statements in.

use std::borrow::Borrow;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// The memory of each generation.
const MAX_BYTES: usize = 10 << 20;
/// An entry counts as at least this many times its text, which covers its key and its place here.
const LEAST_EXPANSION: usize = 100;

/// A hit moves an entry to `young`, and `old` is dropped when `young` is full.
pub struct Lru<K, V> {
    /// Each with the memory that it counts for.
    young: FxHashMap<K, (V, usize)>,
    old: FxHashMap<K, (V, usize)>,
    young_bytes: usize,
}

impl<K, V> Default for Lru<K, V> {
    fn default() -> Self {
        Self { young: FxHashMap::default(), old: FxHashMap::default(), young_bytes: 0 }
    }
}

impl<K: Hash + Eq, V> Lru<K, V> {
    pub fn get<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        if !self.old.is_empty()
            && let Some((key, (value, bytes))) = self.old.remove_entry(key)
        {
            self.insert_sized(key, value, bytes);
        }
        self.young.get(key).map(|(value, _)| value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let young = self.young.remove(key).inspect(|(_, bytes)| self.young_bytes -= bytes);
        young.or_else(|| self.old.remove(key)).map(|(value, _)| value)
    }

    pub fn insert(&mut self, key: K, value: V, text_bytes: usize, compiled_bytes: usize) {
        let bytes = compiled_bytes.max(text_bytes * LEAST_EXPANSION);
        self.insert_sized(key, value, bytes);
    }

    fn insert_sized(&mut self, key: K, value: V, bytes: usize) {
        self.remove(&key);
        if self.young_bytes + bytes > MAX_BYTES {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += bytes;
        self.young.insert(key, (value, bytes));
    }
}
