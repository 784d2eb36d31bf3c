//! The right rows that a join holds in memory.

use std::sync::Arc;

use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::plan::Bulk;
use ledgerline_value::interrupt::interruptible;
use ledgerline_value::{Result, Value};

use super::band_index::BandIndex;
use crate::exec::key_table::KeyTable;
use crate::exec::{BATCH_ROWS, Budget, Reader, Run, Spool, SpoolReader};

/// Ends a chain of [`Partners`].
pub(in crate::exec) const END: u32 = u32::MAX;

pub(in crate::exec) fn key<'a>(
    row: &'a [Value],
    slots: &'a [usize],
) -> impl Iterator<Item = &'a Value> + Clone {
    slots.iter().map(|&at| &row[at])
}

/// Right rows, in chains of equal keys.
pub(in crate::exec) struct Partners {
    pub rows: Rows,
    /// For each row, the next one with the same key, or [`END`].
    pub next: Vec<u32>,
    pub budget: Budget,
    /// In a merge join, the rest of the one chain, if it did not fit. These are numbered after `rows`.
    pub spilled: Option<Arc<Spool>>,
}

impl Partners {
    pub fn new(budget: Budget) -> Partners {
        Partners { rows: Rows::default(), next: Vec::new(), budget, spilled: None }
    }

    pub fn push(&mut self, row: impl Iterator<Item = Value>, after: Option<u32>) {
        if let Some(after) = after {
            self.next[after as usize] = self.rows.len() as u32;
        }
        self.rows.push(row);
        self.next.push(END);
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.next.clear();
        self.budget.reset();
        self.spilled = None;
    }
}

/// One pass over [`Partners::spilled`].
#[derive(Default)]
pub(in crate::exec) struct SpilledPass {
    /// With the number of the next row.
    reader: Option<(Box<SpoolReader>, usize)>,
    row: Rows,
}

impl SpilledPass {
    /// Returns the next row, with its number.
    #[inline]
    pub fn next(&mut self, partners: &Partners) -> Result<Option<(usize, &[Value])>> {
        let Some(spool) = &partners.spilled else { return Ok(None) };
        let start = || (Box::new(SpoolReader::new(spool.clone())), partners.rows.len());
        let (reader, number) = self.reader.get_or_insert_with(start);
        self.row.clear();
        reader.read(&mut self.row, 1)?;
        *number += 1;
        Ok((!self.row.is_empty()).then(|| (*number - 1, self.row.last())))
    }

    #[inline]
    pub fn rewind(&mut self) {
        self.reader = None;
    }
}

/// A hash join's table. Nothing changes it once it is filled, so workers can share it.
pub(in crate::exec) struct JoinTable {
    keys: KeyTable,
    /// The first and last partner of each key.
    chains: Vec<(u32, u32)>,
    pub partners: Partners,
    band: Option<BandIndex>,
}

impl JoinTable {
    pub fn new(budget: Budget) -> JoinTable {
        JoinTable {
            keys: KeyTable::default(),
            chains: Vec::new(),
            partners: Partners::new(budget),
            band: None,
        }
    }

    /// Builds the table from the right side. Returns false if it outgrew its memory, with `right`
    /// at the first row that it has not taken.
    pub async fn fill(
        &mut self,
        run: &mut Run<'_>,
        right: &mut Reader<'_>,
        bulk: &Bulk,
    ) -> Result<bool> {
        let overhead = KeyTable::ENTRY_BYTES
            + (1 + bulk.right_keys.len()) * size_of::<Value>()
            + bulk.band.as_ref().map_or(0, |_| BandIndex::ROW_BYTES);
        while right.has_row(run, BATCH_ROWS).await? {
            let bytes = row_bytes(right.row()) + overhead;
            if bulk.right_keys.is_empty() {
                self.partners.budget.require(bytes)?;
            } else if !self.partners.budget.admit(bytes) {
                return Ok(false);
            }
            let key = key(right.row(), &bulk.right_keys);
            let at = self.partners.rows.len() as u32;
            // A key with a null is in no chain, so nothing finds it.
            let known = Some(key).filter(|key| !key.clone().any(Value::is_null));
            let after = match known.map(|key| self.keys.add(key)) {
                Some((number, false)) => Some(std::mem::replace(&mut self.chains[number].1, at)),
                Some((_, true)) => {
                    self.chains.push((at, at));
                    None
                }
                None => None,
            };
            self.partners.push(right.take(), after);
        }
        if let Some(band) = &bulk.band {
            let starts = self.chains.iter().map(|chain| chain.0);
            self.band = interruptible(|| BandIndex::build(run, band, &mut self.partners, starts))?;
        }
        Ok(true)
    }

    /// Returns where a left row's partners start in their chain, and the row before which they end.
    #[inline]
    pub fn partners_of(&self, run: &Run<'_>, left: &[Value], bulk: &Bulk) -> [u32; 2] {
        let Some(number) = self.keys.find(key(left, &bulk.left_keys)) else { return [END; 2] };
        match self.band.as_ref().zip(bulk.band.as_ref()) {
            Some((index, band)) => index.search(run, band, number, left),
            None => [self.chains[number].0, END],
        }
    }
}
