//! One piece of a layer: its directory, and the opening of its blocks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_log::items::{Items, Key};
use ledgerline_log::{Lsn, Malformed, PageId, varint};

use super::{Entry, Layer, LayerId};
use crate::seal::Seal;
use crate::{Archive, Error};

pub const RECORD: u8 = 0;
pub const IMAGE: u8 = 1;
/// The number under which a directory is sealed. Blocks count up from zero.
const DIRECTORY: u64 = u64::MAX;
const LENGTH_BYTES: usize = 4;
/// So much of a piece is nearly always its whole directory, and for a small layer all its blocks too.
pub const DIRECTORY_BYTES: u64 = 64 << 10;

/// The read with which a piece is opened.
#[derive(Clone, Copy)]
pub struct FirstRead {
    bytes: u64,
    /// Whether what it fetches stays in the cache.
    keep: bool,
}

impl FirstRead {
    pub const FOR_LOOKUP: Self = Self { bytes: DIRECTORY_BYTES, keep: true };

    pub fn for_scan(bytes: u64) -> Self {
        Self { bytes, keep: false }
    }
}

/// Describes a block or a piece.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub first: Key,
    pub length: u64,
}

#[derive(Default)]
pub struct Directory {
    /// The pieces before this one, if it is a head.
    pub pieces: Vec<Place>,
    pub blocks: Vec<Place>,
}

impl Directory {
    /// Returns a whole piece, given its sealed blocks.
    pub fn assemble(&self, archive: &Archive, seal: &Seal, blocks: &[u8]) -> Vec<u8> {
        let mut plain = Vec::new();
        for places in [&self.pieces, &self.blocks] {
            varint::put(&mut plain, places.len() as u64);
            for Place { first, length } in places {
                for number in [first.page.0, first.lsn.0, *length] {
                    varint::put(&mut plain, number);
                }
            }
        }
        let mut piece = vec![0; LENGTH_BYTES];
        seal.put(archive.host(), DIRECTORY, &plain, &mut piece);
        let length = (piece.len() - LENGTH_BYTES) as u32;
        piece[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        piece.extend_from_slice(blocks);
        piece
    }

    fn decode(mut input: &[u8]) -> Result<Self, Malformed> {
        let mut places = || -> Result<Vec<Place>, Malformed> {
            let count = varint::take(&mut input)?;
            let mut number = || varint::take(&mut input);
            let place = |_| {
                let first = Key { page: PageId(number()?), lsn: Lsn(number()?) };
                Ok(Place { first, length: number()? })
            };
            (0..count).map(place).collect()
        };
        Ok(Self { pieces: places()?, blocks: places()? })
    }
}

/// Returns the seal of a layer's piece. A head is sealed as its last piece, whatever its object is
/// called, and so cannot pass for another layer's.
pub fn seal_of(archive: &Archive, id: LayerId, piece: Option<usize>) -> Seal {
    archive.seal(&archive.id().piece(id, piece.unwrap_or(u32::MAX as usize)))
}

/// A piece whose directory has been read.
pub struct Piece {
    pub object: Arc<str>,
    pub directory: Directory,
    /// Where in the object each block starts, and then where the last one ends.
    offsets: Vec<u64>,
    seal: Seal,
    /// What the first read fetched, and where in the object that starts.
    pub fetched: (u64, Bytes),
}

impl Piece {
    pub async fn open_head(
        archive: &Archive,
        layer: &Layer,
        read: FirstRead,
    ) -> Result<Self, Error> {
        let seal = seal_of(archive, layer.id, None);
        Self::open(archive, (layer.object.clone(), layer.head.clone()), seal, read).await
    }

    /// Opens one of the pieces that this head lists.
    pub async fn open_earlier(
        &self,
        archive: &Archive,
        (id, number): (LayerId, usize),
        read: FirstRead,
    ) -> Result<Self, Error> {
        let extent =
            (archive.id().piece(id, number).into(), 0..self.directory.pieces[number].length);
        Self::open(archive, extent, seal_of(archive, id, Some(number)), read).await
    }

    async fn open(
        archive: &Archive,
        (object, range): (Arc<str>, Range<u64>),
        seal: Seal,
        FirstRead { bytes, keep }: FirstRead,
    ) -> Result<Self, Error> {
        let damaged = |why: &str| archive.damaged(&object, why);
        let first_end = range.end.min(range.start.saturating_add(bytes));
        let mut front = archive.read(&object, range.start..first_end, keep).await?;
        let length = front.first_chunk().ok_or_else(|| damaged("it is cut short"))?;
        let directory_end = LENGTH_BYTES + u32::from_le_bytes(*length) as usize;
        let blocks_start = range.start.saturating_add(directory_end as u64);
        if blocks_start > range.end {
            return Err(damaged("its directory is longer than it is"));
        }
        if blocks_start > first_end {
            front = archive.read(&object, range.start..blocks_start, keep).await?;
        }
        let plain = seal.open(DIRECTORY, &front.slice(LENGTH_BYTES..directory_end));
        let directory = Directory::decode(&plain.map_err(|why| damaged(&why))?);
        let directory = directory.map_err(|why| damaged(&why.to_string()))?;
        let mut offsets = vec![blocks_start];
        for block in &directory.blocks {
            offsets.push(offsets[offsets.len() - 1].saturating_add(block.length));
        }
        if offsets.last() != Some(&range.end) {
            return Err(damaged("its length is not what its directory says"));
        }
        Ok(Self { object, directory, offsets, seal, fetched: (range.start, front) })
    }

    pub fn end(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    pub fn extent_of(&self, block: usize) -> Range<u64> {
        self.offsets[block]..self.offsets[block + 1]
    }

    /// Returns a block's bytes, if they are among those that have been fetched.
    pub fn fetched_block(&self, block: usize) -> Option<Bytes> {
        let (extent, (start, bytes)) = (self.extent_of(block), &self.fetched);
        let within = extent.start.checked_sub(*start)? as usize..(extent.end - start) as usize;
        (within.end <= bytes.len()).then(|| bytes.slice(within))
    }

    /// Checks a block, and returns those of its entries whose keys are `wanted`.
    pub fn entries(
        &self,
        archive: &Archive,
        (block, sealed): (usize, Bytes),
        mut wanted: impl FnMut(Key) -> bool,
    ) -> Result<Vec<Entry>, Error> {
        let plain = self.seal.open(block as u64, &sealed);
        let plain = plain.map_err(|why| archive.damaged(&self.object, why))?;
        let mut decode = || {
            let (mut items, mut entries) = (Items::new(&plain), Vec::new());
            while let Some((key, item)) = items.take()? {
                let [kind @ (RECORD | IMAGE), bytes @ ..] = item else {
                    return Err(Malformed("entry"));
                };
                if wanted(key) {
                    let bytes = plain.slice_ref(bytes);
                    entries.push(Entry { key, is_image: *kind == IMAGE, bytes });
                }
            }
            Ok(entries)
        };
        decode().map_err(|why| archive.damaged(&self.object, why))
    }
}
