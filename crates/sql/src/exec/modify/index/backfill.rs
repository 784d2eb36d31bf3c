//! Bringing an index into line with its table while that is being written.
//!
//! Writers already keep the index up. What is left is to find the entries that were wrong before that. All are
//! found before any is mended, since mending is the slower, and might never catch up with new rows.
//!
//! No row is locked. Stale entries go while no writer adds any, and one that was due after all is found missing
//! later. A missing entry is added if its row is due it in a snapshot, by a commit that fails if another has
//! written that entry since. A writer that takes an entry from a row deletes it even if it is not there. So either
//! that writer commits first, and the step is made again, or its deletion comes after the entry.

use std::collections::VecDeque;

use ledgerline_catalog::{EngineResult, Index, Relation};
use ledgerline_engine::{Error, Isolation, Snapshot, Wait};
use ledgerline_value::{Result, SqlError, Value, state};

use super::build::IndexEntries;
use super::faults::{Fault, Faults, Search, Searched};
use super::gin;
use crate::Context;
use crate::exec::modify::row::{Entry, add_entry, index_entry, index_values, remove_entry};
use crate::exec::modify::violation;
use crate::exec::scan::foresight::{Foreseen, foresee_entry, foresee_read};
use crate::exec::{Run, RunState};
use crate::monitor::progress;

/// Bounds how long a writer can wait for one of the unique entries that a step has locked.
const STEP_ROWS: usize = 500;
/// Bounds the entries that a step keeps in memory, but for those of its last row.
const STEP_BYTES: usize = 1 << 20;

/// How a row appears in the index, with what [`index_entry`] left.
type Due = (Entry, Vec<u8>);

pub struct Backfill {
    faults: Faults,
    /// `None` once the search has failed.
    searched: Option<Searched>,
    /// The next faults to mend, each with what its row was due when a step last looked.
    batch: VecDeque<(Fault, Option<Due>)>,
    /// How many of them the next step takes. A shorter step is less likely to lose to a writer.
    step_rows: usize,
}

impl Backfill {
    pub fn new(faults: Faults) -> Backfill {
        let searched = Some(Searched::Partly(Search::new(faults)));
        Backfill { faults, searched, batch: VecDeque::new(), step_rows: STEP_ROWS }
    }

    /// Looks for more faults or mends some, and returns false at the end. Each call needs a transaction
    /// of its own, which has locked the table. What it writes is durable when it returns.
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
            // All of a row's missing entries are added together.
            match fault.is_of_last_row && self.faults != Faults::Stale {
                true => progress::advance(cx, 1),
                false => self.batch.push_back((fault, None)),
            }
            cx.spend(1).await?;
        }
        if self.batch.is_empty() {
            return Ok(false);
        }
        let mut state = RunState::default();
        let run = &mut Run::new(cx, &[], &mut state);
        let written = match self.faults {
            Faults::Stale => self.remove_stale(run, &entries).await,
            Faults::Missing | Faults::AllMissing => {
                let snapshot = run.cx.txn.latest().sql()?;
                let rows = self.find_due(run, &entries, &snapshot).await?;
                run.cx.txn.watch_commits_since(snapshot);
                self.add_missing(run, &entries, rows, (table, index)).await
            }
        };
        let mended = commit_unless_overtaken(cx, written).await?;
        self.batch.drain(..mended);
        self.step_rows = match mended {
            0 => self.step_rows.div_ceil(4),
            _ => STEP_ROWS.min(mended * 2),
        };
        progress::advance(cx, mended as u64);
        Ok(true)
    }

    /// Removes the first of the batch's entries, and returns how many.
    async fn remove_stale(&mut self, run: &mut Run<'_>, entries: &IndexEntries) -> Result<usize> {
        let (rows, mut foreseen) = (self.step_rows.min(self.batch.len()), Foreseen::default());
        for (at, (fault, _)) in self.batch.iter().take(rows).enumerate() {
            for ahead in foreseen.advance(run, rows - at) {
                self.foresee(run, entries, &self.batch[at + ahead].0);
            }
            let Some(stale) = &fault.entry else { continue };
            if !lock_if_unique(run, entries, stale, at == 0).await? {
                return Ok(at);
            }
            remove_entry(&entries.rule, run, stale.0, &stale.1, &fault.row_key).await?;
            run.cx.maybe_yield().await?;
        }
        Ok(rows)
    }

    /// Notes what the first of the batch's rows are due in `snapshot`, and returns how many they are.
    async fn find_due(
        &mut self,
        run: &mut Run<'_>,
        entries: &IndexEntries,
        snapshot: &Snapshot,
    ) -> Result<usize> {
        let (rows, mut foreseen) = (self.step_rows.min(self.batch.len()), Foreseen::default());
        let mut bytes = 0;
        for at in 0..rows {
            if bytes > STEP_BYTES {
                return Ok(at);
            }
            for ahead in foreseen.advance(run, rows - at) {
                self.foresee(run, entries, &self.batch[at + ahead].0);
            }
            let (fault, noted) = &mut self.batch[at];
            let (now, _) = read_due(run, entries, snapshot, &fault.row_key).await?;
            // A writer has added whatever is new since the last look. So a busy row is soon left alone.
            let due = match noted.take() {
                Some((Entry::Terms, before)) => (now.0, gin::shared_terms(&before, &now.1)),
                Some(before) if before != now => (Entry::Absent, Vec::new()),
                _ => now,
            };
            bytes += noted.insert(due).1.len();
            run.cx.maybe_yield().await?;
        }
        Ok(rows)
    }

    /// Adds what at most so many `rows` of the batch are due, and returns for how many it has.
    async fn add_missing(
        &mut self,
        run: &mut Run<'_>,
        entries: &IndexEntries,
        rows: usize,
        (table, index): (&Relation, &Index),
    ) -> Result<usize> {
        let rule = &entries.rule;
        for (at, (Fault { row_key, .. }, due)) in self.batch.iter().take(rows).enumerate() {
            let Some(due @ (entry, encoded)) = due else { continue };
            if !lock_if_unique(run, entries, due, at == 0).await? {
                return Ok(at);
            }
            for (key, _) in entry.stored(encoded, row_key) {
                run.cx.txn.require_unwritten(rule.tree, &key);
            }
            let holder = add_entry(rule, run, *entry, encoded, row_key).await?;
            if holder.is_some_and(|holder| *holder != **row_key) {
                // Either row may have changed since the snapshot. An entry that is committed is right,
                // as the first of a step finds it, and its lock keeps both rows from giving it up.
                if at == 0 {
                    let latest = run.cx.txn.latest().sql()?;
                    let (now, row) = read_due(run, entries, &latest, row_key).await?;
                    if now == *due {
                        let values = index_values(rule, run, &row).await?;
                        return Err(violation::not_unique(run.cx, table, index, &values));
                    }
                }
                return Ok(at);
            }
            run.cx.maybe_yield().await?;
        }
        Ok(rows)
    }

    /// Sends for the pages that mending a fault will need, so that the batch's waits for storage overlap.
    fn foresee(&self, run: &mut Run<'_>, entries: &IndexEntries, fault: &Fault) {
        let (index, is_stale) = (entries.rule.tree, self.faults == Faults::Stale);
        match &fault.entry {
            Some((Entry::Unique, key)) if is_stale => foresee_read(run, index, key),
            Some((entry, key)) => foresee_entry(run, index, *entry, key),
            None => {}
        }
        if !is_stale {
            foresee_read(run, entries.layout.tree, &fault.row_key);
        }
    }
}

/// Returns what a row is due in `snapshot`, and its values.
async fn read_due(
    run: &mut Run<'_>,
    IndexEntries { layout, rule }: &IndexEntries,
    snapshot: &Snapshot,
    row_key: &[u8],
) -> Result<(Due, Vec<Value>)> {
    let (mut due, mut row) = ((Entry::Absent, Vec::new()), vec![Value::Null; layout.width]);
    if let Some(value) = run.cx.txn.get(snapshot, layout.tree, row_key).await.sql()? {
        layout.decode(row_key, &value, &mut row)?;
        due.0 = index_entry(rule, run, &row, row_key, &mut due.1).await?;
    }
    Ok((due, row))
}

/// Takes a unique entry's own lock. Returns false if it is busy and not the step's first, since waiting while
/// holding others could make a client the victim of a deadlock.
async fn lock_if_unique(
    run: &mut Run<'_>,
    entries: &IndexEntries,
    (entry, key): &Due,
    is_first: bool,
) -> Result<bool> {
    if *entry != Entry::Unique {
        return Ok(true);
    }
    let wait = if is_first { Wait::Block } else { Wait::No };
    match run.cx.txn.lock_key(entries.rule.tree, key, wait).await {
        Err(Error::LockNotAvailable) => Ok(false),
        locked => locked.sql().map(|()| true),
    }
}

/// Ends a step that has `written` so many faults' entries, and returns how many are mended: none, if it
/// has lost to a writer.
async fn commit_unless_overtaken(cx: &mut Context, written: Result<usize>) -> Result<usize> {
    let (mended, committed) = match written {
        Ok(mended) => (mended, cx.txn.commit_in_place().await.sql()),
        Err(error) => (0, Err(error)),
    };
    let lost = [state::SERIALIZATION_FAILURE, state::DEADLOCK_DETECTED];
    let (mended, ticket) = match committed {
        Ok(ticket) => (mended, ticket),
        Err(error) if lost.contains(&error.state) => (0, cx.txn.rollback_in_place()),
        Err(error) => return Err(error),
    };
    cx.txn.restart(Isolation::ReadCommitted);
    cx.session.backend.interruptible(ticket.wait()).await?.sql()?;
    Ok(mended)
}
