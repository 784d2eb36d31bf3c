//! Bringing an index into line with its table while that is being written.
//!
//! Writers already keep the index up. What is left is to find the rows whose entries were wrong before that,
//! and to mend each under its lock, so that the entry is for the row as it is and no writer is changing it.
//! All are found before any is mended. Mending is the slower, and might never catch up with new rows.

use std::collections::VecDeque;

use ledgerline_catalog::{EngineResult, Index, Relation};
use ledgerline_engine::{Error, RowLock, Wait};
use ledgerline_value::{Result, SqlError, Value};

use super::build::IndexEntries;
use super::faults::{Fault, Faults, Search, Searched};
use super::row::{Entry, add_entry, index_entry, index_values, remove_entry};
use super::violation;
use crate::exec::foresight::{Foreseen, foresee_entry, foresee_read};
use crate::exec::{Run, RunState};
use crate::{Context, progress};

/// Bounds how long a writer can wait for one of the rows that a step has locked.
const STEP_ROWS: usize = 500;

pub struct Backfill {
    faults: Faults,
    /// `None` once the search has failed.
    searched: Option<Searched>,
    /// The next faults to mend.
    batch: VecDeque<Fault>,
}

impl Backfill {
    pub fn new(faults: Faults) -> Backfill {
        let searched = Some(Searched::Partly(Search::new(faults)));
        Backfill { faults, searched, batch: VecDeque::new() }
    }

    /// Looks for more faults or mends some, and returns false at the end. Each call is meant to be a
    /// transaction of its own. One that ends in a deadlock may be made again.
    pub async fn step(
        &mut self,
        cx: &mut Context,
        table: &Relation,
        index: &Index,
    ) -> Result<bool> {
        let Some(Searched::Wholly(found)) = &mut self.searched else {
            let Some(Searched::Partly(search)) = self.searched.take() else {
                return Err(SqlError::internal("an index build went on after its search failed"));
            };
            let searched = Box::pin(search.step(cx, table, index)).await?;
            if let Searched::Wholly(found) = self.searched.insert(searched) {
                progress::begin_phase(cx, "index validation: scanning table", found.count);
            }
            return Ok(true);
        };
        let entries = IndexEntries::new(cx, table, index)?;
        while self.batch.len() < STEP_ROWS
            && let Some(fault) = found.next(&entries)?
        {
            self.batch.push_back(fault);
        }
        let is_last_batch = self.batch.len() < STEP_ROWS;
        let mended = self.mend(cx, &entries, table, index).await?;
        self.batch.drain(..mended);
        progress::advance(cx, mended as u64);
        Ok(!(is_last_batch && self.batch.is_empty()))
    }

    /// Mends the first of the batch's faults, and returns how many.
    async fn mend(
        &mut self,
        cx: &mut Context,
        entries: &IndexEntries,
        table: &Relation,
        index: &Index,
    ) -> Result<usize> {
        let IndexEntries { layout, rule } = entries;
        let mut row = vec![Value::Null; layout.width];
        let (mut entry_key, mut foreseen) = (Vec::new(), Foreseen::default());
        let mut state = RunState::default();
        let run = &mut Run::new(cx, &[], &mut state);
        for (held, Fault { row_key: key, entry }) in self.batch.iter().enumerate() {
            for ahead in foreseen.advance(run, self.batch.len() - held) {
                self.foresee(run, entries, &self.batch[held + ahead]);
            }
            let stale = entry.as_ref().filter(|_| self.faults == Faults::Stale);
            // Waiting for a row while holding others could make a client the victim of a deadlock.
            let wait = if held == 0 { Wait::Block } else { Wait::No };
            // A stale unique entry is guarded by its own lock, which the writer of another row may hold.
            let (tree, locked, mode) = match stale {
                Some((Entry::Unique, entry_key)) => (rule.tree, entry_key, RowLock::Update),
                _ => (layout.tree, key, RowLock::Share),
            };
            let value = match run.cx.txn.lock_row(tree, locked, mode, wait).await {
                Err(Error::LockNotAvailable) => return Ok(held),
                locked => locked.sql()?,
            };
            if let Some((entry, entry_key)) = stale {
                // If the row has become due this entry again, it is among the missing ones later.
                remove_entry(rule, run, *entry, entry_key, key).await?;
            } else if let Some(value) = value {
                layout.decode(key, &value, &mut row)?;
                let entry = index_entry(rule, run, &row, key, &mut entry_key).await?;
                if add_entry(rule, run, entry, &entry_key, key)
                    .await?
                    .is_some_and(|holder| *holder != **key)
                {
                    let values = index_values(rule, run, &row).await?;
                    return Err(violation::not_unique(run.cx, table, index, &values));
                }
            }
            run.cx.maybe_yield().await?;
        }
        Ok(self.batch.len())
    }

    /// Sends for the pages that mending a fault will need, so that the batch's waits for storage overlap.
    fn foresee(&self, run: &mut Run<'_>, entries: &IndexEntries, fault: &Fault) {
        match &fault.entry {
            Some((Entry::Unique, key)) if self.faults == Faults::Stale => {
                return foresee_read(run, entries.rule.tree, key);
            }
            Some((entry, key)) => foresee_entry(run, entries.rule.tree, *entry, key),
            None => {}
        }
        foresee_read(run, entries.layout.tree, &fault.row_key);
    }
}
