//! Room for packed pages, in chunks that are cut from blocks of a page's size.
//!
//! Packing frees pages here and there all over the heap, and an allocator can fill such a hole only
//! with something of the same size. So anything else would add to the process's memory, by up to half
//! of the cache, while the tally stood still (`journal/page-misses.md`).

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledgerline_log::{PAGE_SIZE, PageId, prefetch};
use parking_lot::Mutex;

use crate::Padded;

const CHUNK_BYTES: usize = 512;
const BLOCK_CHUNKS: usize = PAGE_SIZE / CHUNK_BYTES;
/// A chain's first chunk starts with the numbers of them all, so that all can be prefetched at once.
const MAX_CHUNKS: usize = BLOCK_CHUNKS + 2;
const LIST_BYTES: usize = MAX_CHUNKS * size_of::<u32>();
pub(super) const MAX_CHAIN_BYTES: usize = MAX_CHUNKS * CHUNK_BYTES - LIST_BYTES;
/// The cache has one pool for this many bytes. More pools mean less contention for their locks, but
/// each has some blocks that are partly empty.
const LEAST_POOL_BYTES: usize = 4 << 20;
const MAX_POOLS: usize = 64;
/// Even holes of one size are not all filled again, since the allocator passes over runs that are
/// nearly full. A large cache is charged up to this fraction for them...
const HOLES_SHARE: usize = 6;
/// ...but not for its first bytes, whose holes fit in the process's allowance.
const UNCHARGED_BYTES: usize = 2 << 30;

pub(super) struct Chunks {
    pools: Box<[Padded<Mutex<Pool>>]>,
    blocks: Padded<AtomicUsize>,
    most_hole_bytes: usize,
}

#[derive(Default)]
struct Pool {
    blocks: Vec<Block>,
    /// The blocks with a free chunk. The lowest is filled first, so that the highest empty out
    /// when there is less to keep.
    open: BTreeSet<u32>,
}

#[derive(Default)]
struct Block {
    /// Present while a chunk is in use.
    chunks: Option<Box<[[u8; CHUNK_BYTES]; BLOCK_CHUNKS]>>,
    used: u16,
}

/// Some bytes in a pool, which stay there until [`Chunks::free`].
#[repr(Rust, packed(4))]
pub(super) struct Chain {
    pub end: prefetch::End,
    first: u32,
    last: u32,
    /// The chain's length in bytes, counting the list of its chunks.
    length: u16,
    pool: u8,
}

impl Chain {
    pub fn len(&self) -> usize {
        usize::from(self.length) - LIST_BYTES
    }

    fn chunks(&self) -> usize {
        usize::from(self.length).div_ceil(CHUNK_BYTES)
    }

    /// Returns the bytes of all the chunks that the chain takes.
    pub fn size(&self) -> usize {
        self.chunks() * CHUNK_BYTES
    }
}

impl Chunks {
    pub fn new(cache_bytes: usize) -> Self {
        let pools = (cache_bytes / LEAST_POOL_BYTES).clamp(1, MAX_POOLS);
        Self {
            pools: (0..pools).map(|_| Padded::default()).collect(),
            blocks: Padded::default(),
            most_hole_bytes: cache_bytes.saturating_sub(UNCHARGED_BYTES) / HOLES_SHARE,
        }
    }

    /// Returns the bytes that the cache is charged: whole blocks, and the holes that packing may
    /// have left.
    pub fn bytes(&self) -> usize {
        let bytes = self.blocks.load(Relaxed) * PAGE_SIZE;
        bytes + self.most_hole_bytes.min(bytes / 2)
    }

    pub fn write(&self, owner: PageId, parts: &[&[u8]]) -> Chain {
        let index = owner.0 as usize % self.pools.len();
        let mut pool = self.pools[index].lock();
        let first = pool.take(&self.blocks);
        *pool.listed(first, 0) = first.to_le_bytes();
        let end = prefetch::End::default();
        let length = LIST_BYTES as u16;
        let mut chain = Chain { end, first, last: first, length, pool: index as u8 };
        parts.iter().for_each(|part| pool.append(&mut chain, part, &self.blocks));
        chain
    }

    /// Adds bytes to the end of a chain, which must stay within [`MAX_CHAIN_BYTES`].
    pub fn append(&self, chain: &mut Chain, bytes: &[u8]) {
        self.pools[usize::from(chain.pool)].lock().append(chain, bytes, &self.blocks);
    }

    pub fn read<R>(&self, chain: &Chain, take: impl FnOnce(&[u8]) -> R) -> R {
        let mut copy = [[0; CHUNK_BYTES]; MAX_CHUNKS];
        let mut pool = self.pools[usize::from(chain.pool)].lock();
        let list = &pool.list(chain)[..chain.chunks()];
        list.iter().for_each(|&number| prefetch::start_of(pool.chunk(number), CHUNK_BYTES));
        list.iter().enumerate().for_each(|(at, &number)| copy[at] = *pool.chunk(number));
        drop(pool);
        take(&copy.as_flattened()[LIST_BYTES..chain.length.into()])
    }

    /// Frees the chain's chunks. It must not be used afterwards.
    pub fn free(&self, chain: &Chain) {
        let mut pool = self.pools[usize::from(chain.pool)].lock();
        for number in pool.list(chain).into_iter().take(chain.chunks()) {
            pool.give_back(number, &self.blocks);
        }
    }

    /// Frees every block. No chain may be left.
    pub fn clear(&self) {
        self.pools.iter().for_each(|pool| *pool.lock() = Pool::default());
    }
}

impl Pool {
    #[inline]
    fn chunk(&mut self, number: u32) -> &mut [u8; CHUNK_BYTES] {
        let chunks = self.blocks[number as usize / BLOCK_CHUNKS].chunks.as_mut();
        &mut chunks.expect("a chunk that is in use")[number as usize % BLOCK_CHUNKS]
    }

    fn listed(&mut self, first: u32, at: usize) -> &mut [u8; size_of::<u32>()] {
        &mut self.chunk(first)[..LIST_BYTES].as_chunks_mut().0[at]
    }

    fn list(&mut self, chain: &Chain) -> [u32; MAX_CHUNKS] {
        let numbers = self.chunk(chain.first).as_chunks().0;
        std::array::from_fn(|at| u32::from_le_bytes(numbers[at]))
    }

    fn append(&mut self, chain: &mut Chain, mut bytes: &[u8], blocks: &AtomicUsize) {
        while !bytes.is_empty() {
            let offset = usize::from(chain.length) % CHUNK_BYTES;
            if offset == 0 {
                chain.last = self.take(blocks);
                *self.listed(chain.first, chain.chunks()) = chain.last.to_le_bytes();
            }
            let (part, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - offset));
            let room = &mut self.chunk(chain.last)[offset..][..part.len()];
            room.copy_from_slice(part);
            chain.end = prefetch::End::of(room);
            bytes = rest;
            chain.length += part.len() as u16;
        }
    }

    fn take(&mut self, blocks: &AtomicUsize) -> u32 {
        let index = self.open.first().copied().unwrap_or_else(|| {
            self.open.insert(self.blocks.len() as u32);
            self.blocks.push(Block::default());
            self.blocks.len() as u32 - 1
        });
        let block = &mut self.blocks[index as usize];
        block.chunks.get_or_insert_with(|| {
            blocks.fetch_add(1, Relaxed);
            Box::new([[0; CHUNK_BYTES]; BLOCK_CHUNKS])
        });
        let at = block.used.trailing_ones();
        block.used |= 1 << at;
        if block.used == u16::MAX {
            self.open.pop_first();
        }
        index * BLOCK_CHUNKS as u32 + at
    }

    fn give_back(&mut self, number: u32, blocks: &AtomicUsize) {
        let index = number / BLOCK_CHUNKS as u32;
        let at = number % BLOCK_CHUNKS as u32;
        let block = &mut self.blocks[index as usize];
        assert!(block.used >> at & 1 == 1, "a chunk is freed once");
        if block.used == u16::MAX {
            self.open.insert(index);
        }
        block.used &= !(1 << at);
        if block.used == 0 {
            block.chunks = None;
            blocks.fetch_sub(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn chains_keep_their_bytes_and_blocks_are_given_back_as_fewer_are_kept() {
        let chunks = Chunks::new(0);
        let mut rng = StdRng::seed_from_u64(1);
        let mut kept: Vec<(Chain, Vec<u8>)> = Vec::new();
        for wanted in [400, 100, 0] {
            for _ in 0..4000 {
                let mut bytes = vec![0; rng.random_range(0..=MAX_CHAIN_BYTES)];
                rng.fill(&mut bytes[..]);
                let (start, rest) = bytes.split_at(rng.random_range(0..=bytes.len()));
                let mut chain = chunks.write(PageId(0), &[start]);
                chunks.append(&mut chain, rest);
                kept.push((chain, bytes));
                while kept.len() > wanted {
                    let (chain, bytes) = kept.swap_remove(rng.random_range(0..kept.len()));
                    assert!(chunks.read(&chain, |read| read == bytes));
                    chunks.free(&chain);
                }
            }
            let needed: usize = kept.iter().map(|(chain, _)| chain.size()).sum();
            assert!((needed..=needed * 5 / 4).contains(&chunks.bytes()), "{wanted} chains");
        }
    }
}
