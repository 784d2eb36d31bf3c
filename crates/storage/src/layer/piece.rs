//! A piece: the blocks of a range of pages, as one node sends them to another.
//!
//! The copies of a group have different layers, but they agree on what each page is at a given LSN.
//! So pieces from several of them, for adjoining ranges of pages and the same range of LSNs, can be
//! joined into one layer.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use ledgerline_log::{Lsn, Malformed, PageId};
use serde::{Deserialize, Serialize};

use super::block::{self, Extent, Salt};
use super::builder::LayerSink;
use super::index::{Run, put_run, take_run};
use super::packer::{BlockPacker, BlockSink};
use super::{ALL_PAGES, Draft, Output, Totals};

/// A piece's blocks are sealed as if they began a layer with this salt.
const PIECE_SALT: Salt = Salt(0);
const BAD_PIECE: Malformed = Malformed("piece of a layer");

#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    /// The piece has all that its source has for the pages from the first asked for up to this one.
    pub last_page: PageId,
    pub blocks: Bytes,
    /// Encoded as in a page of an index.
    pub runs: Bytes,
    pub totals: Totals,
}

/// Gathers a piece in memory.
#[derive(Default)]
pub struct PieceSink {
    blocks: Vec<u8>,
    runs: RunList,
}

impl PieceSink {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { blocks: Vec::with_capacity(bytes), runs: RunList::default() }
    }

    pub fn bytes(&self) -> usize {
        self.blocks.len()
    }
}

impl BlockSink for PieceSink {
    fn add_block(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Extent {
        PIECE_SALT.seal(self.blocks.len() as u64, &mut self.blocks, write)
    }

    fn add_run(&mut self, run: Run) {
        self.runs.push(run);
    }
}

impl Piece {
    /// Finishes a piece. The packer counts the images itself.
    pub fn new(packer: BlockPacker<PieceSink>, last_page: PageId, totals: Totals) -> Self {
        let (PieceSink { blocks, runs }, images) = packer.finish();
        let totals = Totals { images, ..totals };
        Self { last_page, blocks: blocks.into(), runs: runs.bytes.into(), totals }
    }

    /// Fails unless this is a sound answer to a request for `pages` as of `upto`.
    pub fn check(
        self,
        pages: &RangeInclusive<PageId>,
        upto: Lsn,
    ) -> Result<CheckedPiece, Malformed> {
        let runs: Vec<Run> =
            decode_runs(&self.runs, self.blocks.len() as u64).collect::<Result<_, _>>()?;
        let is_sound = |of_block: &[Run]| {
            let block = of_block[0].block;
            PIECE_SALT.is_sound(block.offset, self.stored(block))
        };
        let covered = *pages.start()..=self.last_page;
        let sound = pages.contains(&self.last_page)
            && self.totals.folded <= upto
            && runs.iter().all(|run| covered.contains(&run.page))
            && by_block(&runs).all(is_sound);
        if sound { Ok(CheckedPiece { piece: self, runs }) } else { Err(BAD_PIECE) }
    }

    fn stored(&self, block: Extent) -> &[u8] {
        &self.blocks[block.offset as usize..block.end() as usize]
    }
}

pub struct CheckedPiece {
    pub piece: Piece,
    runs: Vec<Run>,
}

/// A layer that is being joined from pieces, at the start of a file. A copy saves it now and then,
/// so that it can go on from there after a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Joined {
    salt: u64,
    /// This is the size of the blocks joined so far, which are all that the file holds.
    pub bytes: u64,
    /// The pages before this one are done.
    pub next_page: PageId,
    runs: Bytes,
    totals: Totals,
}

/// Appends pieces to a layer, in the order of their pages.
pub struct Joiner {
    salt: Salt,
    runs: RunList,
    /// The seam at the last checkpoint, and those after each piece since. It is never empty.
    seams: VecDeque<Seam>,
}

/// The state of a layer between two pieces.
#[derive(Clone, Copy, Default)]
struct Seam {
    bytes: u64,
    next_page: PageId,
    run_bytes: usize,
    totals: Totals,
}

impl Joiner {
    /// `salt` is a random number.
    pub fn new(salt: u64) -> Self {
        Self { salt: Salt(salt), runs: RunList::default(), seams: [Seam::default()].into() }
    }

    /// Goes on with a file that has been cut to `saved.bytes`.
    pub fn resume(saved: &Joined) -> Result<Self, Malformed> {
        let Joined { salt, bytes, next_page, totals, .. } = *saved;
        let mut runs = RunList::default();
        for run in decode_runs(&saved.runs, bytes) {
            runs.push(run?);
        }
        if runs.last.block.end() != bytes || runs.last.page > next_page {
            return Err(BAD_PIECE);
        }
        let seam = Seam { bytes, next_page, run_bytes: runs.bytes.len(), totals };
        Ok(Self { salt: Salt(salt), runs, seams: [seam].into() })
    }

    fn end(&self) -> Seam {
        *self.seams.back().expect("there is always a seam")
    }

    pub fn next_page(&self) -> PageId {
        self.end().next_page
    }

    /// Returns the layer up to the last piece that ends within `durable_bytes`, or else as it was
    /// at the last checkpoint.
    pub fn checkpoint(&mut self, durable_bytes: u64) -> Joined {
        // A layer that has its last page has no next one to go on from.
        let is_usable = |it: &Seam| it.bytes <= durable_bytes && it.next_page < *ALL_PAGES.end();
        while self.seams.get(1).is_some_and(is_usable) {
            self.seams.pop_front();
        }
        let Seam { bytes, next_page, run_bytes, totals } = self.seams[0];
        let runs = Bytes::copy_from_slice(&self.runs.bytes[..run_bytes]);
        Joined { salt: self.salt.0, bytes, next_page, runs, totals }
    }

    /// Adds a piece to the layer. The piece must have been asked for from [`Self::next_page`].
    pub fn append(&mut self, CheckedPiece { piece, runs }: &CheckedPiece, output: &mut Output<'_>) {
        for of_block in by_block(runs) {
            let body = block::body(piece.stored(of_block[0].block));
            let offset = output.position();
            let block = self.salt.seal(offset, output.buffer(), |out| out.extend_from_slice(body));
            for &run in of_block {
                self.runs.push(Run { block, ..run });
            }
        }
        let mut totals = self.end().totals;
        totals.add(piece.totals);
        let next_page = PageId(piece.last_page.0.saturating_add(1));
        let bytes = output.position();
        let run_bytes = self.runs.bytes.len();
        self.seams.push_back(Seam { bytes, next_page, run_bytes, totals });
    }

    pub fn finish(self, range: (Lsn, Lsn), output: &mut Output<'_>) -> Draft {
        let mut sink = LayerSink::new(output, 0, self.salt);
        for run in decode_runs(&self.runs.bytes, u64::MAX) {
            sink.add_run(run.expect("the list was encoded here"));
        }
        sink.finish(range, self.end().totals)
    }
}

/// Runs in order, whose blocks follow one another from offset zero.
#[derive(Default)]
struct RunList {
    bytes: Vec<u8>,
    last: Run,
}

impl RunList {
    fn push(&mut self, run: Run) {
        put_run(&mut self.bytes, self.last, run);
        self.last = run;
    }
}

/// Decodes a piece's runs. The runs' blocks must end within `limit`. The caller must stop at the
/// first error.
fn decode_runs(mut bytes: &[u8], limit: u64) -> impl Iterator<Item = Result<Run, Malformed>> {
    let mut last = Run::default();
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| take_run(&mut bytes, last, limit).inspect(|&run| last = run))
    })
}

fn by_block(runs: &[Run]) -> impl Iterator<Item = &[Run]> {
    runs.chunk_by(|one, next| one.block == next.block)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::Key;
    use super::super::block::tests::bytes;
    use super::*;

    const PAGES: RangeInclusive<PageId> = PageId(10)..=PageId(19);

    fn piece(pages: RangeInclusive<u64>) -> Piece {
        let mut packer = BlockPacker::new(PieceSink::default(), 64);
        for page in pages.map(PageId) {
            packer.add_record(Key { page, lsn: Lsn(3) }, &[7; 30]);
        }
        Piece::new(packer, *PAGES.end(), Totals::default())
    }

    #[test]
    fn a_piece_with_pages_that_were_not_asked_for_is_refused() {
        assert!(piece(10..=19).check(&PAGES, Lsn(5)).is_ok());
        assert!(piece(9..=19).check(&PAGES, Lsn(5)).is_err());
        assert!(piece(10..=20).check(&PAGES, Lsn(5)).is_err());
    }

    proptest! {
        #[test]
        fn a_flipped_bit_in_any_block_is_found(place in any::<prop::sample::Index>()) {
            let sound = piece(10..=19);
            let mut blocks = sound.blocks.to_vec();
            *place.get_mut(&mut blocks) ^= 8;
            let damaged = Piece { blocks: blocks.into(), ..sound };
            prop_assert!(damaged.check(&PAGES, Lsn(5)).is_err());
        }

        #[test]
        fn nonsense_for_runs_is_no_panic(runs in bytes()) {
            Piece { runs: runs.into(), ..piece(10..=19) }.check(&PAGES, Lsn(5)).ok();
        }
    }
}
