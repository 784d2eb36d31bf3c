//! The applier's part: turning the changes that a round's commits carry into rows of the change log.

use std::sync::Arc;

use ledgerline_log::{Lsn, Page};

use super::{COMMIT_SPACING, ChangeBlock, block_key, decode_length};
use crate::cache::Cache;
use crate::commit::{Commit, RowKey, Writes};
use crate::tree::Hint;
use crate::{Result, TreeId};

/// A block ends once it has this much. A reader that starts inside one passes over no more.
const BLOCK_BYTES: usize = 32 << 10;
/// A block is cut into rows of this size. Three fill a leaf, and none needs pages of its own.
const PIECE_BYTES: usize = 2660;

#[derive(Default)]
pub(crate) struct Appender {
    /// The length of all commits and descriptions that the change log has ever had, once a round has needed it.
    length: Option<u64>,
}

impl Appender {
    /// Returns the rows for the round that follows the batch `after`.
    pub async fn rows_for(
        &mut self,
        commits: Vec<&Commit>,
        cache: &Arc<Cache>,
        (after, wall_micros): (Lsn, i64),
    ) -> Result<Writes> {
        let mut length = match self.length {
            Some(length) => length,
            None => read_length(cache).await?,
        };
        let mut rows = Writes::default();
        let mut put = |tree, key: &[u8], value: &[u8]| {
            rows.push(RowKey::new(tree, key), Some(value), Hint::default());
        };
        let mut rest = commits.into_iter().flat_map(Commit::recordings).peekable();
        while let Some(first) = rest.next() {
            let (offset, overflow) = (length, first.overflow);
            let mut block = ChangeBlock {
                wall_micros,
                spacing: COMMIT_SPACING,
                after,
                offset,
                overflow,
                runs: Vec::new(),
            };
            let (mut known, mut next) = (Vec::new(), Some(first));
            while let Some(recorded) = next {
                recorded.encode_run(&mut known, &mut block.runs);
                length += recorded.length(COMMIT_SPACING);
                next = rest.next_if(|it| block.runs.len() < BLOCK_BYTES && it.overflow.is_none());
            }
            for (piece, bytes) in (0..).zip(block.encode().chunks(PIECE_BYTES)) {
                put(TreeId::CHANGES, &block_key(after.0 + length, piece), bytes);
            }
            // The descriptions take room too, by which slots are bounded. They leave a gap in the positions.
            length += known.iter().map(|it| it.len() as u64).sum::<u64>();
        }
        put(TreeId::CHANGES_LENGTH, &[0], &length.to_le_bytes());
        self.length = Some(length);
        Ok(rows)
    }
}

async fn read_length(cache: &Arc<Cache>) -> Result<u64> {
    let root = TreeId::CHANGES_LENGTH.root();
    let read = |page: &Page| decode_length((!page.is_empty()).then(|| page.cell(0).value));
    loop {
        match cache.peek(root, |frame| read(&frame.page)) {
            Some(length) => return length,
            None => cache.load_for_applier(root).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree::External;

    #[test]
    fn a_piece_fits_a_leaf() {
        assert!(!External::is_needed(&block_key(0, 0), &[0; PIECE_BYTES]));
    }
}
