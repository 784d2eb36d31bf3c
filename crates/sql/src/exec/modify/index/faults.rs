//! Finding where an index differs from its table while that is being written.
//!
//! Nothing is looked up, so the time does not depend on the cache. The entries that the table's rows are due are
//! sorted, and merged with those that the index has. [`EntrySums`] spare that for the entries that surely agree.
//!
//! The scans need no common snapshot. A writer that changes a row's entry leaves it right, so a fault that lasts
//! to the end was there throughout, and both scans saw it. A row that changes between them may be taken for a
//! fault, and mending it does no harm.

use std::sync::Arc;

use ledgerline_catalog::{EngineResult, Index, Relation};
use ledgerline_engine::TreeId;
use ledgerline_value::{Result, SqlError};

use super::build::IndexEntries;
use crate::Context;
use crate::exec::modify::EntrySums;
use crate::exec::modify::row::{Entry, row_of_entry};
use crate::exec::spill::sorter::{Sorted, Sorter};
use crate::exec::spill::{append_record, records};
use crate::monitor::progress;
use crate::parallel::{Pass, Span, Visit, Visitor};

/// Bounds how long a step holds its snapshot, and its lock on the table.
const STEP_ENTRIES: u64 = 16 << 20;
/// The same in the tests that divide everything, so that other DDL gets between the steps of a scan.
const FORCED_STEP_ENTRIES: u64 = 4;

/// What a [`Search`] looks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Faults {
    /// Entries that their rows are not due. Writers must not be adding entries yet.
    Stale,
    /// The rows that have no entry. No entry may be stale.
    Missing,
    /// The same, in an index that began empty.
    AllMissing,
}

pub(in crate::exec::modify) struct Fault {
    pub row_key: Vec<u8>,
    /// The entry that was stale or missing, with its key. `None` under [`Faults::AllMissing`].
    pub entry: Option<(Entry, Vec<u8>)>,
    /// Whether the fault before it has the same row, as happens in a GIN index.
    pub is_of_last_row: bool,
}

/// Gives the entries that a piece of the table is due, or that a piece of the index has, if the other may lack them.
struct Suspects {
    entries: IndexEntries,
    /// Without them, it gives the key of every row.
    sums: Option<EntrySums>,
}

impl Visitor for Suspects {
    type Output = Vec<u8>;

    async fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<usize> {
        let IndexEntries { layout, rule } = &self.entries;
        match &self.sums {
            Some(sums) if visit.tree == layout.tree => {
                visit.decode(layout, key, value)?;
                for (entry, due) in visit.entry(rule, key).await?.stored(&visit.key, key) {
                    if sums.suspects(rule.tree, &entry, due) {
                        append_record(out, &entry, due);
                    }
                }
            }
            Some(sums) if !sums.suspects(rule.tree, key, value) => {}
            Some(_) => append_record(out, key, value),
            None => append_record(out, key, &[]),
        }
        Ok(out.len())
    }
}

impl Suspects {
    async fn pass(self: &Arc<Self>, cx: &mut Context, tree: TreeId) -> Result<Box<Pass<Self>>> {
        let snapshot = cx.txn.latest().sql()?;
        Ok(Box::new(Pass::new(cx, vec![Span::all(tree)], snapshot, self.clone()).await.renewing()))
    }
}

/// Compares the entries that are due with those of the index, in the order of their keys.
struct Merge {
    suspects: Arc<Suspects>,
    wanted: Faults,
    due: Sorted,
    /// The key and the value of the first entry that is due and has not been compared.
    next_due: Option<(Vec<u8>, Vec<u8>)>,
    /// Each fault's entry as a record, under its row's key.
    found: Sorter,
    count: u64,
}

impl Merge {
    fn advance(&mut self) -> Result<()> {
        let mut buffers = self.next_due.take().unwrap_or_default();
        self.next_due = self.due.next()?.map(|(key, value)| {
            key.clone_into(&mut buffers.0);
            value.clone_into(&mut buffers.1);
            buffers
        });
        Ok(())
    }

    /// Takes the index's next entry, or `None` at its end, and the entries that are due up to there.
    async fn compare(&mut self, cx: &mut Context, stored: Option<(&[u8], &[u8])>) -> Result<()> {
        let mut unmatched = stored;
        // Several rows may be due one key of a unique index.
        while let Some(due) = self.next_due.take_if(|due| stored.is_none_or(|it| *due.0 <= *it.0)) {
            if stored == Some((&due.0, &due.1)) {
                unmatched = None;
            } else if self.wanted == Faults::Missing {
                self.report(&due.0, &due.1).await?;
            }
            self.next_due = Some(due);
            self.advance()?;
            cx.spend(1).await?;
        }
        if let Some((key, value)) = unmatched.filter(|_| self.wanted == Faults::Stale) {
            self.report(key, value).await?;
        }
        cx.spend(1).await
    }

    async fn report(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let (_, row_key) = self.suspects.entries.row_of(key, value)?;
        let mut record = Vec::new();
        append_record(&mut record, key, value);
        self.found.push_bytes(row_key, &record);
        self.count += 1;
        self.found.make_room().await
    }
}

impl IndexEntries {
    fn row_of<'e>(&self, key: &'e [u8], value: &'e [u8]) -> Result<(Entry, &'e [u8])> {
        row_of_entry(&self.rule, key, value)
            .ok_or_else(|| SqlError::internal("a new index has a malformed entry"))
    }
}

enum Stage {
    Unstarted,
    Summing(EntrySums),
    ScanningTable(Arc<Suspects>, Box<Pass<Suspects>>, Box<Sorter>),
    ScanningIndex(Box<Pass<Suspects>>, Box<Merge>),
}

pub(in crate::exec::modify) struct Search {
    wanted: Faults,
    stage: Stage,
}

pub(in crate::exec::modify) enum Searched {
    Partly(Search),
    Wholly(Found),
}

/// The faults, in the order of their rows.
#[derive(Default)]
pub(in crate::exec::modify) struct Found {
    sorted: Option<Sorted>,
    pub count: u64,
    /// The row of the last fault that was given.
    last_row: Vec<u8>,
}

impl Found {
    fn new(sorted: Sorted, count: u64) -> Found {
        Found { sorted: Some(sorted), count, last_row: Vec::new() }
    }

    pub fn next(&mut self, entries: &IndexEntries) -> Result<Option<Fault>> {
        let Some(sorted) = &mut self.sorted else { return Ok(None) };
        let Some((row_key, record)) = sorted.next()? else { return Ok(None) };
        let entry = match records(record).next() {
            Some((key, value)) => Some((entries.row_of(key, value)?.0, key.to_vec())),
            None => None,
        };
        let is_of_last_row = self.last_row == row_key;
        row_key.clone_into(&mut self.last_row);
        Ok(Some(Fault { row_key: row_key.to_vec(), entry, is_of_last_row }))
    }
}

impl Search {
    pub fn new(wanted: Faults) -> Search {
        Search { wanted, stage: Stage::Unstarted }
    }

    /// Searches on for a while. It takes no lock.
    pub async fn step(self, cx: &mut Context, table: &Relation, index: &Index) -> Result<Searched> {
        let Search { wanted, stage } = self;
        let is_forced = cx.session.settings.parallel.is_forced();
        let step_entries = |visited: u64| match is_forced {
            true => FORCED_STEP_ENTRIES.max(visited),
            false => STEP_ENTRIES,
        };
        let stage = match stage {
            Stage::Unstarted if wanted == Faults::AllMissing => {
                begin_scan(cx, table, index, None).await?
            }
            Stage::Unstarted => {
                let entries = cx.txn.tree_size(index.tree).await.sql()?.rows.saturating_mul(2);
                progress::begin_phase(cx, "index validation: scanning index", entries);
                Stage::Summing(EntrySums::new(cx, table, &[index]).await?)
            }
            Stage::Summing(mut sums) if !sums.is_complete() => {
                let snapshot = cx.txn.latest().sql()?;
                sums.advance(cx, snapshot, STEP_ENTRIES, true).await?;
                Stage::Summing(sums)
            }
            Stage::Summing(sums) => match sums.are_all_zero(cx).await? {
                true => return Ok(Searched::Wholly(Found::default())),
                false => begin_scan(cx, table, index, Some(sums)).await?,
            },
            Stage::ScanningTable(suspects, mut pass, mut sorter) => 'scan: {
                let enough = pass.visited + step_entries(pass.visited);
                while let Some(piece) = pass.next(cx).await? {
                    sorter.push_records(cx, &piece).await?;
                    if pass.visited >= enough {
                        break 'scan Stage::ScanningTable(suspects, pass, sorter);
                    }
                }
                let due = sorter.finish().await?;
                if wanted == Faults::AllMissing {
                    return Ok(Searched::Wholly(Found::new(due, pass.visited)));
                }
                let pass = suspects.pass(cx, index.tree).await?;
                let found = Sorter::new(cx).on_several_threads();
                let mut merge =
                    Box::new(Merge { suspects, wanted, due, next_due: None, found, count: 0 });
                merge.advance()?;
                Stage::ScanningIndex(pass, merge)
            }
            Stage::ScanningIndex(mut pass, mut merge) => 'scan: {
                let enough = pass.visited + step_entries(pass.visited);
                while let Some(piece) = pass.next(cx).await? {
                    for stored in records(&piece) {
                        merge.compare(cx, Some(stored)).await?;
                    }
                    if pass.visited >= enough {
                        break 'scan Stage::ScanningIndex(pass, merge);
                    }
                }
                merge.compare(cx, None).await?;
                let sorted = merge.found.finish().await?;
                return Ok(Searched::Wholly(Found::new(sorted, merge.count)));
            }
        };
        Ok(Searched::Partly(Search { wanted, stage }))
    }
}

async fn begin_scan(
    cx: &mut Context,
    table: &Relation,
    index: &Index,
    sums: Option<EntrySums>,
) -> Result<Stage> {
    let entries = IndexEntries::new(cx, table, index)?;
    let (tree, scans) = (entries.layout.tree, if sums.is_some() { 2 } else { 1 });
    let rows = cx.txn.tree_size(tree).await.sql()?.rows;
    progress::begin_phase(cx, "index validation: sorting tuples", rows.saturating_mul(scans));
    let suspects = Arc::new(Suspects { entries, sums });
    let pass = suspects.pass(cx, tree).await?;
    Ok(Stage::ScanningTable(suspects, pass, Box::new(Sorter::new(cx).on_several_threads())))
}
