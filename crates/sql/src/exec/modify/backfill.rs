//! Filling an index while its table is being written.
//!
//! Writers already keep the index up. What is left is to enter each row that was there before, under
//! the row's lock, so that the entry is for the row as it is and no writer is changing it.

use std::ops::Bound;

use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{EngineResult, Index, Relation};
use ledgerline_engine::{Direction, Error, RowLock, Wait};
use ledgerline_planner::write_rules::IndexRule;
use ledgerline_value::{Result, Value};

use super::row::{add_entry, index_entry, index_values};
use super::violation;
use crate::Context;
use crate::exec::{Run, RunState};

/// Bounds how long a writer can wait for one of the rows that a batch has locked.
const BATCH_ROWS: usize = 500;

/// Enters some rows whose keys follow `after`, and moves that on. False at the end of the table.
/// Each call is meant to be a transaction of its own.
pub async fn backfill_index(
    cx: &mut Context,
    table: &Relation,
    index: &Index,
    after: &mut Vec<u8>,
) -> Result<bool> {
    let rule = IndexRule::compile(cx.plan_env(), table, index)?;
    let layout = Layout::of(table)?;
    let snapshot = cx.txn.latest().sql()?;
    let low = Bound::Excluded(&after[..]);
    let high = Bound::Unbounded;
    let mut cursor = cx.txn.scan(&snapshot, layout.tree, low, high, Direction::Forward);
    let mut row = vec![Value::Null; layout.width];
    let mut entry_key = Vec::new();
    let mut state = RunState::default();
    let run = &mut Run::new(cx, &[], &mut state);
    for held in 0..BATCH_ROWS {
        let Some((key, _)) = cursor.next(&mut run.cx.txn).await.sql()? else { return Ok(false) };
        // Waiting for a row while holding others could make a client the victim of a deadlock.
        let wait = if held == 0 { Wait::Block } else { Wait::No };
        let value = match run.cx.txn.lock_row(layout.tree, key, RowLock::Share, wait).await {
            Err(Error::LockNotAvailable) => break,
            locked => locked.sql()?,
        };
        if let Some(value) = value {
            layout.decode(key, &value, &mut row)?;
            let entry = index_entry(&rule, run, &row, key, &mut entry_key).await?;
            if add_entry(&rule, run, entry, &entry_key, key)
                .await?
                .is_some_and(|holder| *holder != *key)
            {
                let values = index_values(&rule, run, &row).await?;
                return Err(violation::not_unique(run.cx, table, index, &values));
            }
        }
        key.clone_into(after);
        run.cx.maybe_yield().await?;
    }
    Ok(true)
}
