//! The Bloom filter of one leaf's keys.
//!
//! All of a key's bits lie in one block of 32 bytes, so adding a key or asking for one waits for memory once.
//! The bits are stored (`format/filter_file.rs`), so their places must not change.

use ledgerline_log::page::{CAPACITY, KeyHash, visit_added_keys};
use ledgerline_log::{Lsn, Page};

use crate::layer::allocated;

/// A filter has this many bits for each key that its leaf could hold. A full leaf's then gives under one false
/// positive in a hundred, and that of a leaf which has just been split one in three thousand.
const BITS_PER_KEY: usize = 11;
const WORDS_PER_BLOCK: usize = 8;
const BLOCK_BYTES: usize = size_of::<Block>();
/// A hash's low bits choose a bit in each word of a block, and the rest choose the block.
const BITS_FOR_WORD: u32 = u32::BITS.ilog2();
const BITS_FOR_WORDS: u32 = BITS_FOR_WORD * WORDS_PER_BLOCK as u32;

#[derive(Clone)]
pub struct Filter {
    /// The filter may lack keys that the page lost up to this batch.
    pub since: Lsn,
    /// There is always at least one.
    blocks: Box<[Block]>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Block([u32; WORDS_PER_BLOCK]);

impl Filter {
    /// Makes the filter of a page's keys. The page must have passed [`Page::check`].
    pub fn of(page: &Page) -> Self {
        // A split may leave a leaf with any share of the keys, and it then fills again.
        let most_keys = page.len() * CAPACITY / page.used().max(CAPACITY / 4);
        // The allocator rounds a size up, and those bytes may as well be bits.
        let bytes = allocated((most_keys * BITS_PER_KEY).div_ceil(8));
        let blocks = vec![Block::default(); bytes.div_ceil(BLOCK_BYTES).max(1)].into();
        let mut filter = Self { since: page.lsn(), blocks };
        page.key_hashes().for_each(|key| filter.add_key(key));
        filter
    }

    /// Reads what [`Self::write_bits`] wrote.
    pub fn from_bits(bytes: &[u8], since: Lsn) -> Option<Self> {
        let (blocks @ [_, ..], []) = bytes.as_chunks::<BLOCK_BYTES>() else { return None };
        let read = |block: &[u8; BLOCK_BYTES]| {
            Block(std::array::from_fn(|word| u32::from_le_bytes(block.as_chunks().0[word])))
        };
        Some(Self { since, blocks: blocks.iter().map(read).collect() })
    }

    pub fn write_bits(&self, out: &mut Vec<u8>) {
        for block in &self.blocks {
            out.extend_from_slice(block.0.map(u32::to_le_bytes).as_flattened());
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.blocks)
    }

    /// Adds the keys that a record adds. A record that makes no sense may add any key.
    #[inline]
    pub fn add_record(&mut self, change: &[u8]) {
        if visit_added_keys(change, |key| self.add_key(KeyHash::of(key))).is_err() {
            self.blocks.fill(Block([u32::MAX; WORDS_PER_BLOCK]));
        }
    }

    #[inline]
    fn add_key(&mut self, key: KeyHash) {
        let (block, bits) = self.place_of(key);
        for (word, bit) in self.blocks[block].0.iter_mut().zip(bits) {
            *word |= bit;
        }
    }

    #[inline]
    pub fn may_hold(&self, key: KeyHash) -> bool {
        let (block, bits) = self.place_of(key);
        let words = self.blocks[block].0.iter().zip(bits);
        words.fold(0, |missing, (word, bit)| missing | bit & !word) == 0
    }

    /// Returns the key's block, and its bit in each word of that.
    #[inline]
    fn place_of(&self, KeyHash(hash): KeyHash) -> (usize, [u32; WORDS_PER_BLOCK]) {
        let block =
            ((hash >> BITS_FOR_WORDS) * self.blocks.len() as u64) >> (u64::BITS - BITS_FOR_WORDS);
        let bit = |word| 1 << ((hash >> (word as u32 * BITS_FOR_WORD)) as u32 % u32::BITS);
        (block as usize, std::array::from_fn(bit))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_log::page::Change;

    use super::*;

    fn leaf(keys: u64) -> Page {
        let mut change = Vec::new();
        Change(&mut change).format(1, 0);
        (0..keys).for_each(|key| Change(&mut change).put(&key.to_be_bytes(), &[0; 16]));
        let mut page = Page::zeroed();
        page.apply(Lsn(1), &change).unwrap();
        page
    }

    #[test]
    fn a_full_leaf_has_all_its_keys_and_under_one_false_positive_in_a_hundred() {
        let (page, mut bits) = (leaf(290), Vec::new());
        Filter::of(&page).write_bits(&mut bits);
        let filter = Filter::from_bits(&bits, Lsn(1)).unwrap();
        assert!(page.key_hashes().all(|key| filter.may_hold(key)));
        let others = (1000..101_000_u64).map(|key| KeyHash::of(&key.to_be_bytes()));
        assert!(others.filter(|&key| filter.may_hold(key)).count() < 1000);
        assert!(Filter::from_bits(&[], Lsn(1)).is_none());
        assert!(Filter::from_bits(&bits[1..], Lsn(1)).is_none());
    }

    /// If this fails, the filters that nodes have stored would deny keys that are there.
    #[test]
    fn a_key_sets_the_bits_that_it_always_has() {
        let mut filter = Filter::from_bits(&[0; 3 * BLOCK_BYTES], Lsn(1)).unwrap();
        let (mut change, mut bits) = (Vec::new(), Vec::new());
        Change(&mut change).put(b"a key", b"");
        filter.add_record(&change);
        filter.write_bits(&mut bits);
        let set = (0..8 * bits.len()).filter(|bit| bits[bit / 8] >> (bit % 8) & 1 == 1);
        assert_eq!(Vec::from_iter(set), [542, 554, 600, 636, 648, 687, 705, 741]);
    }
}
