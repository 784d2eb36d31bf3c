//! Scanning a range that has abbreviated keys (`row_format/long_key.rs`).
//!
//! Keys that share their first [`PREFIX_BYTES`] lie together in a tree, but not in order, and a bound
//! that is longer than that takes in all of them. So each such group is filtered and sorted by its
//! whole keys.

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::long_key::{self, PREFIX_BYTES};
use ledgerline_engine::{Cursor, Direction};
use ledgerline_value::Result;

use super::sorter::{Sorted, Sorter};
use crate::Context;

/// A key and a value, as they are stored.
type Cell = (Vec<u8>, Vec<u8>);

/// Copying a long key costs about as much as reading this many ordinary rows.
const CELL_ROWS: usize = 16;

pub(super) struct LongKeys {
    cursor: Cursor,
    direction: Direction,
    /// The first whole key that is in range, and the first that is past it.
    bounds: [Vec<u8>; 2],
    /// What is left of the current group. It comes before `ahead`.
    group: Option<Sorted>,
    /// A cell that the cursor has given, and that is in no group yet.
    ahead: Option<Cell>,
}

impl LongKeys {
    /// `first` is the cell that `cursor` gave last.
    pub fn new(cursor: Cursor, direction: Direction, bounds: [Vec<u8>; 2], first: Cell) -> Self {
        LongKeys { cursor, direction, bounds, group: None, ahead: Some(first) }
    }

    /// The next cell of the range, in the order of the whole keys.
    pub async fn next(&mut self, cx: &mut Context) -> Result<Option<Cell>> {
        loop {
            cx.spend(CELL_ROWS).await?;
            if let Some(group) = &mut self.group
                && let Some((sort_key, value)) = group.next()?
            {
                let mut key = orient(sort_key, self.direction);
                long_key::abbreviate(&mut key);
                return Ok(Some((key, value.to_vec())));
            }
            self.group = None;
            match self.read(cx).await? {
                Some(cell) if cell.0.len() >= PREFIX_BYTES => self.sort_group(cx, cell).await?,
                short_or_none => return Ok(short_or_none),
            }
        }
    }

    async fn read(&mut self, cx: &mut Context) -> Result<Option<Cell>> {
        if self.ahead.is_some() {
            return Ok(self.ahead.take());
        }
        let cell = self.cursor.next(&mut cx.txn).await.sql()?;
        Ok(cell.map(|(key, value)| (key.to_vec(), value.to_vec())))
    }

    async fn sort_group(&mut self, cx: &mut Context, first: Cell) -> Result<()> {
        let prefix = first.0[..PREFIX_BYTES].to_vec();
        let mut sorter = Sorter::new(cx);
        let mut next = Some(first);
        while let Some((key, value)) = next.take_if(|(key, _)| key.starts_with(&prefix)) {
            let ((whole, _), [start, end]) = (long_key::unwrap(&key, &value)?, &self.bounds);
            if (&start[..]..&end[..]).contains(&whole) {
                sorter.push_bytes(&orient(whole, self.direction), &value);
                sorter.make_room().await?;
            }
            cx.spend(CELL_ROWS).await?;
            next = self.read(cx).await?;
        }
        self.group = Some(sorter.finish().await?);
        self.ahead = next;
        Ok(())
    }
}

/// Turns a whole key into one that sorts in the scan's direction, or back. Flipping every bit reverses
/// the order, because no key is a prefix of another.
fn orient(key: &[u8], direction: Direction) -> Vec<u8> {
    let mask = if direction == Direction::Backward { u8::MAX } else { 0 };
    key.iter().map(|byte| byte ^ mask).collect()
}
