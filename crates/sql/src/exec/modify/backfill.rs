//! Bringing an index into line with its table while that is being written.
//!
//! Writers already keep the index up. What is left is to find the rows whose entries were wrong before that,
//! and to mend each under its lock, so that the entry is for the row as it is and no writer is changing it.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_catalog::{EngineResult, Index, Relation};
use ledgerline_engine::{Error, RowLock, Wait};
use ledgerline_value::{Result, SqlError, Value};

use super::build::IndexEntries;
use super::row::{Entry, add_entry, index_entry, index_values, remove_entry, row_of_entry};
use super::{EntrySums, violation};
use crate::exec::{Run, RunState};
use crate::parallel::{Pass, Span, Visit, Visitor};
use crate::{Context, progress};

/// Bounds how long a writer can wait for one of the rows that a step has locked.
const STEP_ROWS: usize = 500;
/// Bounds how long a step that only reads holds its snapshot, and its lock on the table.
const STEP_ENTRIES: u64 = 16 << 20;
/// Taking a larger row apart for each of its suspect terms would cost the square of its size. Those entries
/// are removed untested, and come back among the missing ones.
const MAX_RETESTED_BYTES: usize = 8 << 10;

/// What a [`Backfill`] mends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Faults {
    /// Entries that their rows are not due. Writers must not be adding entries yet.
    Stale,
    /// The rows that have no entry, which are few.
    Missing,
    /// The same, in an index that began empty.
    AllMissing,
}

/// The key of a row, and of its entry if that is stale.
type Fault = (Vec<u8>, Option<(Entry, Vec<u8>)>);

struct Search {
    entries: IndexEntries,
    /// Without them, every row is taken to lack its entry.
    sums: Option<EntrySums>,
}

impl Search {
    async fn is_missing(
        &self,
        visit: &mut Visit<'_>,
        row_key: &[u8],
        value: &[u8],
    ) -> Result<bool> {
        let (IndexEntries { layout, rule }, Some(sums)) = (&self.entries, &self.sums) else {
            return Ok(true);
        };
        visit.decode(layout, row_key, value)?;
        for (key, due) in visit.entry(rule, row_key).await?.stored(&visit.key, row_key) {
            if sums.suspects(rule.tree, &key, due) {
                let found = visit.run.cx.txn.get(visit.snapshot, rule.tree, &key).await.sql()?;
                if found.as_deref() != Some(due) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn if_stale(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
    ) -> Result<Option<Fault>> {
        let IndexEntries { layout, rule } = &self.entries;
        if self.sums.as_ref().is_some_and(|sums| !sums.suspects(rule.tree, key, value)) {
            return Ok(None);
        }
        let malformed = || SqlError::internal("a new index has a malformed entry");
        let (entry, row_key) = row_of_entry(rule, key, value).ok_or_else(malformed)?;
        if let Some(row) = visit.run.cx.txn.get(visit.snapshot, layout.tree, row_key).await.sql()?
            && !(rule.is_gin() && row.len() > MAX_RETESTED_BYTES)
        {
            visit.decode(layout, row_key, &row)?;
            let mut due = visit.entry(rule, row_key).await?.stored(&visit.key, row_key);
            if due.any(|due| (&*due.0, due.1) == (key, value)) {
                return Ok(None);
            }
        }
        Ok(Some((row_key.to_vec(), Some((entry, key.to_vec())))))
    }
}

impl Visitor for Search {
    /// With the bytes that they take.
    type Output = (Vec<Fault>, usize);

    async fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        out: &mut Self::Output,
    ) -> Result<usize> {
        let fault = match visit.tree == self.entries.layout.tree {
            true => self.is_missing(visit, key, value).await?.then(|| (key.to_vec(), None)),
            false => self.if_stale(visit, key, value).await?,
        };
        if let Some(fault) = fault {
            out.1 += size_of::<Fault>() + fault.0.len() + key.len();
            out.0.push(fault);
        }
        Ok(out.1)
    }
}

enum Stage {
    Unstarted,
    Summing(EntrySums),
    Searching(Box<Pass<Search>>),
    Ended,
}

pub struct Backfill {
    faults: Faults,
    stage: Stage,
    found: VecDeque<Fault>,
}

impl Backfill {
    pub fn new(faults: Faults) -> Backfill {
        Backfill { faults, stage: Stage::Unstarted, found: VecDeque::new() }
    }

    /// Looks for more faults or mends some, and returns false at the end. Each call is meant to be a
    /// transaction of its own. One that ends in a deadlock may be made again.
    pub async fn step(
        &mut self,
        cx: &mut Context,
        table: &Relation,
        index: &Index,
    ) -> Result<bool> {
        if self.found.len() < STEP_ROWS {
            self.search(cx, table, index).await?;
        }
        let mended = self.mend(cx, table, index).await?;
        self.found.drain(..mended);
        Ok(!self.found.is_empty() || !matches!(self.stage, Stage::Ended))
    }

    async fn search(&mut self, cx: &mut Context, table: &Relation, index: &Index) -> Result<()> {
        let snapshot = cx.txn.latest().sql()?;
        let sums = match &mut self.stage {
            Stage::Unstarted if self.faults == Faults::AllMissing => None,
            Stage::Unstarted => {
                let rows = cx.txn.tree_size(index.tree).await.sql()?.rows;
                progress::begin_phase(
                    cx,
                    "index validation: scanning index",
                    rows.saturating_mul(2),
                );
                self.stage = Stage::Summing(EntrySums::new(cx, table, &[index]).await?);
                return Ok(());
            }
            Stage::Summing(sums) if !sums.is_complete() => {
                return sums.advance(cx, snapshot, STEP_ENTRIES, true).await;
            }
            Stage::Summing(_) => match std::mem::replace(&mut self.stage, Stage::Ended) {
                Stage::Summing(sums) if !sums.are_all_zero(cx).await? => Some(sums),
                _ => return Ok(()),
            },
            Stage::Searching(pass) => {
                let enough = pass.visited + STEP_ENTRIES;
                while self.found.len() < STEP_ROWS && pass.visited < enough {
                    let Some((faults, _)) = pass.next(cx).await? else {
                        self.stage = Stage::Ended;
                        break;
                    };
                    self.found.extend(faults);
                }
                return Ok(());
            }
            Stage::Ended => return Ok(()),
        };
        let entries = IndexEntries::new(cx, table, index)?;
        let tree = if self.faults == Faults::Stale { index.tree } else { entries.layout.tree };
        let rows = cx.txn.tree_size(tree).await.sql()?.rows;
        progress::begin_phase(cx, "index validation: scanning table", rows);
        let pass =
            Pass::new(cx, vec![Span::all(tree)], snapshot, Arc::new(Search { entries, sums }))
                .await;
        self.stage = Stage::Searching(Box::new(pass.renewing()));
        Ok(())
    }

    /// Mends the first of the faults that have been found, and returns how many.
    async fn mend(&mut self, cx: &mut Context, table: &Relation, index: &Index) -> Result<usize> {
        let IndexEntries { layout, rule } = IndexEntries::new(cx, table, index)?;
        let mut row = vec![Value::Null; layout.width];
        let mut entry_key = Vec::new();
        let mut state = RunState::default();
        let run = &mut Run::new(cx, &[], &mut state);
        for (held, (key, stale)) in self.found.iter().take(STEP_ROWS).enumerate() {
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
                remove_entry(&rule, run, *entry, entry_key, key).await?;
            } else if let Some(value) = value {
                layout.decode(key, &value, &mut row)?;
                let entry = index_entry(&rule, run, &row, key, &mut entry_key).await?;
                if add_entry(&rule, run, entry, &entry_key, key)
                    .await?
                    .is_some_and(|holder| *holder != **key)
                {
                    let values = index_values(&rule, run, &row).await?;
                    return Err(violation::not_unique(run.cx, table, index, &values));
                }
            }
            run.cx.maybe_yield().await?;
        }
        Ok(self.found.len().min(STEP_ROWS))
    }
}
