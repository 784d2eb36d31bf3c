//! Searching a subquery's table by a hash table that lasts for the statement.
//!
//! The first runs only scan, since there may be no more, or each may find its row at once. If the rows
//! do not fit in memory, all runs do.

use std::sync::Arc;

use ledgerline_catalog::row_format::{Rows, row_bytes};
use ledgerline_planner::plan::HashedScan;
use ledgerline_value::{Result, Value};
use smallvec::SmallVec;

use crate::exec::evaluate::Args;
use crate::exec::key_table::KeyTable;
use crate::exec::spill::memory::Budget;
use crate::exec::{BATCH_ROWS, Operator, Reader, Run};

/// The table is filled once this many runs have scanned all the rows, or this many have begun.
const WHOLE_SCANS: u32 = 2;
const PARTIAL_SCANS: u32 = 64;

/// What a statement keeps for one [`HashedScan`].
#[derive(Default)]
pub(in crate::exec) struct Kept {
    begun: u32,
    finished: u32,
    is_too_large: bool,
    table: Option<Arc<Table>>,
}

struct Table {
    keys: KeyTable,
    /// For each key, the positions of its rows.
    positions: Vec<SmallVec<[u32; 4]>>,
    rows: Rows,
    budget: Budget,
}

pub(in crate::exec) struct Searching<'p> {
    plan: &'p HashedScan,
    way: Way<'p>,
}

enum Way<'p> {
    Undecided,
    /// The values are computed at the first row, so that they cannot fail where there is none.
    Scanning(Reader<'p>, Option<Box<Args>>),
    /// The table, the number of the key, and how many of its rows have been given.
    Found(Arc<Table>, usize, usize),
    Done,
}

impl<'p> Searching<'p> {
    pub fn new(plan: &'p HashedScan) -> Self {
        Searching { plan, way: Way::Undecided }
    }

    async fn choose(&mut self, run: &mut Run<'_>) -> Result<Way<'p>> {
        let plan = self.plan;
        let kept = run.hashed_scan(plan);
        kept.begun = kept.begun.saturating_add(1);
        let is_due = kept.finished >= WHOLE_SCANS || kept.begun > PARTIAL_SCANS;
        if is_due && kept.table.is_none() && !kept.is_too_large {
            let table = Box::pin(fill(plan, run)).await?;
            let kept = run.hashed_scan(plan);
            (kept.is_too_large, kept.table) = (table.is_none(), table.map(Arc::new));
        }
        Ok(match run.hashed_scan(plan).table.clone() {
            None => Way::Scanning(Reader::open(&plan.input), None),
            Some(table) if table.rows.is_empty() => Way::Done,
            Some(table) => match table.keys.find(values(plan, run)?.iter()) {
                Some(number) => Way::Found(table, number, 0),
                None => Way::Done,
            },
        })
    }
}

impl Run<'_> {
    fn hashed_scan(&mut self, plan: &HashedScan) -> &mut Kept {
        self.state.hashed_scans.entry(plan.id).or_default()
    }
}

fn values(plan: &HashedScan, run: &Run<'_>) -> Result<Args> {
    plan.values.iter().map(|value| value.eval(&run.scope(&[]))).collect()
}

/// Returns `None` if the rows do not fit in memory.
async fn fill(plan: &HashedScan, run: &mut Run<'_>) -> Result<Option<Table>> {
    let (keys, positions, rows) = Default::default();
    let mut table = Table { keys, positions, rows, budget: Budget::new(run.cx) };
    let mut input = Reader::open(&plan.input);
    let overhead = KeyTable::ENTRY_BYTES + (1 + plan.keys.len()) * size_of::<Value>();
    while input.has_row(run, BATCH_ROWS).await? {
        let key = plan.keys.iter().map(|&at| &input.row()[at]);
        if key.clone().any(Value::is_null) {
            input.advance();
            continue;
        }
        if !table.budget.admit(row_bytes(input.row()) + overhead) {
            return Ok(None);
        }
        let (number, is_new) = table.keys.add(key);
        table.positions.extend(is_new.then(SmallVec::new));
        table.positions[number].push(table.rows.len() as u32);
        table.rows.push(input.take());
    }
    Ok(Some(table))
}

impl Operator for Searching<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        if matches!(self.way, Way::Undecided) {
            self.way = self.choose(run).await?;
        }
        let plan = self.plan;
        match &mut self.way {
            Way::Found(table, number, given) => {
                while let Some(&at) = table.positions[*number].get(*given)
                    && out.has_room(want)
                {
                    out.push(table.rows.row(at as usize).iter().cloned());
                    *given += 1;
                }
            }
            Way::Scanning(input, wanted) => {
                while out.has_room(want) {
                    if !input.has_row(run, BATCH_ROWS).await? {
                        let kept = run.hashed_scan(plan);
                        kept.finished = kept.finished.saturating_add(1);
                        self.way = Way::Done;
                        break;
                    }
                    let wanted = match wanted {
                        Some(wanted) => wanted,
                        None => wanted.insert(Box::new(values(plan, run)?)),
                    };
                    let equals = |(&at, value): (&usize, &Value)| {
                        input.row()[at] == *value && !value.is_null()
                    };
                    match plan.keys.iter().zip(wanted.iter()).all(equals) {
                        true => out.push(input.take()),
                        false => input.advance(),
                    }
                }
            }
            Way::Undecided | Way::Done => {}
        }
        Ok(())
    }
}
