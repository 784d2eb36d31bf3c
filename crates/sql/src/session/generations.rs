//! The bounded map that a thread keeps compiled statements in.

use std::borrow::Borrow;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// The text in each generation. Trees and plans are up to 100 times their text.
const MAX_TEXT_BYTES: usize = 96 << 10;

/// A hit moves an entry to `young`, and `old` is dropped when `young` is full.
pub(super) struct Generations<K, V> {
    /// Each with the length of its text.
    young: FxHashMap<K, (V, usize)>,
    old: FxHashMap<K, (V, usize)>,
    young_bytes: usize,
}

impl<K, V> Default for Generations<K, V> {
    fn default() -> Self {
        Self { young: FxHashMap::default(), old: FxHashMap::default(), young_bytes: 0 }
    }
}

impl<K: Hash + Eq, V> Generations<K, V> {
    pub fn get<Q: Hash + Eq + ?Sized>(&mut self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        if !self.old.is_empty()
            && let Some((key, (value, bytes))) = self.old.remove_entry(key)
        {
            self.insert(key, value, bytes);
        }
        self.young.get(key).map(|(value, _)| value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let young = self.young.remove(key).inspect(|(_, bytes)| self.young_bytes -= bytes);
        young.or_else(|| self.old.remove(key)).map(|(value, _)| value)
    }

    pub fn insert(&mut self, key: K, value: V, text_bytes: usize) {
        self.remove(&key);
        if self.young_bytes + text_bytes > MAX_TEXT_BYTES {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += text_bytes;
        self.young.insert(key, (value, text_bytes));
    }
}
