//! Checks a layer's blocks as its bytes arrive from a peer, so that commits need not wait for it to be read back.
//!
//! A layer's index comes last, so the peer says where the blocks end. Nothing rests on its word: the
//! checksums hold only for the right bytes, in their right places, under the layer's own salt.

use serde::{Deserialize, Serialize};

use super::Layer;
use super::block::{MAX_BLOCK_BYTES, Salt};

/// Says how some of a layer's bytes are cut into blocks and index pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boundaries {
    pub(super) salt: u64,
    /// Offsets in the layer, in order.
    pub(super) ends: Vec<u64>,
}

/// How far one layer has been found sound.
#[derive(Default)]
pub struct Arrival {
    salt: Option<u64>,
    sound_bytes: u64,
    /// The bytes after those, whose block has yet to end.
    open_block: Vec<u8>,
    /// Some bytes were bad or were skipped, so the rest are not looked at.
    has_failed: bool,
}

impl Arrival {
    /// Takes the layer's bytes at `offset`.
    pub fn add(&mut self, offset: u64, bytes: &[u8], boundaries: &Boundaries) {
        self.has_failed = self.has_failed || !self.check(offset, bytes, boundaries);
    }

    fn check(&mut self, mut offset: u64, mut bytes: &[u8], boundaries: &Boundaries) -> bool {
        let salt = Salt(*self.salt.get_or_insert(boundaries.salt));
        if offset != self.sound_bytes + self.open_block.len() as u64 {
            return false;
        }
        for &end in &boundaries.ends {
            let length = end.checked_sub(offset);
            let Some(mut block) = length.and_then(|it| bytes.split_off(..it as usize)) else {
                return false;
            };
            if !self.open_block.is_empty() {
                self.open_block.extend_from_slice(block);
                block = &self.open_block;
            }
            if !salt.is_sound(self.sound_bytes, block) {
                return false;
            }
            self.open_block.clear();
            (self.sound_bytes, offset) = (end, end);
        }
        self.open_block.extend_from_slice(bytes);
        self.open_block.len() as u64 <= MAX_BLOCK_BYTES
    }

    /// Says whether all of the layer before its directory was sound. [`Layer::load`] checks the rest.
    pub fn vouches_for(&self, layer: &Layer) -> bool {
        layer.directory.get().is_some_and(|directory| self.salt == Some(directory.salt.0))
            && self.sound_bytes + u64::from(layer.info.index_bytes) == layer.info.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sound_bytes(stored: &[u8], ends: &[u64], chunk_bytes: usize, skipped: usize) -> u64 {
        let mut arrival = Arrival::default();
        for (offset, chunk) in (0..).step_by(chunk_bytes).zip(stored.chunks(chunk_bytes)).skip(skipped) {
            let within = |end: &u64| offset < *end && *end <= offset + chunk.len() as u64;
            let ends = ends.iter().copied().filter(within).collect();
            arrival.add(offset, chunk, &Boundaries { salt: 7, ends });
        }
        arrival.sound_bytes
    }

    #[test]
    fn blocks_pass_however_they_are_cut_unless_a_byte_is_wrong_or_unseen() {
        let mut stored = Vec::new();
        let ends = [30, 0, 5, 90].map(|length| {
            Salt(7).seal(stored.len() as u64, &mut stored, |out| out.extend(0..length)).end()
        });
        for chunk_bytes in 1..=stored.len() {
            assert_eq!(sound_bytes(&stored, &ends, chunk_bytes, 0), stored.len() as u64);
            assert_eq!(sound_bytes(&stored, &ends, chunk_bytes, 1), 0);
            for at in 0..stored.len() {
                stored[at] ^= 4;
                assert!(sound_bytes(&stored, &ends, chunk_bytes, 0) <= at as u64);
                stored[at] ^= 4;
            }
        }
    }
}
