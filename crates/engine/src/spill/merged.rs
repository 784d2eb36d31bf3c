//! Reading all the files of a spill as one sorted sequence.

use super::file::{FileCursor, RecordOrder};
use super::{Record, Spill, start_of, successor};
use crate::{Key, Result, TreeId};

/// A position among the records that have not been rolled back. It is of no use after an error.
pub(crate) struct Merged<'s> {
    /// The position in each file. Those that are not at their end come first, in the order of their
    /// records.
    heads: Vec<Head<'s>>,
}

struct Head<'s> {
    /// Never rests on a record from `cutoff` on.
    cursor: FileCursor<'s>,
    cutoff: u32,
}

impl Head<'_> {
    #[inline]
    fn skip_rolled_back(&mut self) -> Result<()> {
        while self.cursor.record().is_some_and(|record| record.stamp >= self.cutoff) {
            self.cursor.advance()?;
        }
        Ok(())
    }

    #[inline]
    fn rank(&self) -> (bool, Option<RecordOrder<'_>>) {
        let place = self.cursor.record().map(|record| record.place());
        (place.is_none(), place)
    }
}

impl<'s> Merged<'s> {
    pub fn new(spill: &'s Spill) -> Result<Self> {
        let mut heads = Vec::new();
        for part in &spill.parts {
            let cursor = FileCursor::at(&part.file, start_of(TreeId(0), &[]))?;
            let mut head = Head { cursor, cutoff: part.cutoff };
            head.skip_rolled_back()?;
            heads.push(head);
        }
        heads.sort_by(|left, right| left.rank().cmp(&right.rank()));
        Ok(Self { heads })
    }

    #[inline]
    pub fn record(&self) -> Option<Record<'_>> {
        self.heads.first()?.cursor.record()
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        self.heads[0].cursor.advance()?;
        self.reorder_first()
    }

    /// Moves on to the next key's newest version.
    pub fn advance_key(&mut self) -> Result<()> {
        let Some(Record { tree, key, .. }) = self.record() else { return Ok(()) };
        let key = Key::from_slice(key);
        self.advance()?;
        if self.record().is_some_and(|next| next.tree == tree && *next.key == *key) {
            self.skip_to(tree, &successor(&key))?;
        }
        Ok(())
    }

    /// Moves on to the first key that is not below this one, unless it is there or beyond already.
    pub fn skip_to(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        while self.record().is_some_and(|record| (record.tree, record.key) < (tree, key)) {
            self.heads[0].cursor.seek(start_of(tree, key))?;
            self.reorder_first()?;
        }
        Ok(())
    }

    #[inline]
    fn reorder_first(&mut self) -> Result<()> {
        let (first, others) = self.heads.split_first_mut().expect("there was a record");
        first.skip_rolled_back()?;
        let rank = first.rank();
        // When keys were written in rising order, the same file stays first for long.
        if others.first().is_some_and(|second| second.rank() < rank) {
            let place = others.partition_point(|other| other.rank() < rank);
            self.heads[..=place].rotate_left(1);
        }
        Ok(())
    }
}
