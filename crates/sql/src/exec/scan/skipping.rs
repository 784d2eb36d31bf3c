//! Skipping from one value of an index's first key to the next, for a scan that has conditions only on later keys.

use std::ops::Bound;

use ledgerline_catalog::EngineResult;
use ledgerline_engine::Direction;
use ledgerline_planner::plan::Scan;
use ledgerline_value::{Result, key};

use super::{AFTER_ALL, SEEK_ROWS};
use crate::exec::Run;

/// Returns the encoded value that follows `current` in the scan's direction, or the first if `current` is empty.
pub(super) async fn next_first_key(
    scan: &Scan,
    run: &mut Run<'_>,
    current: &[u8],
) -> Result<Option<Vec<u8>>> {
    let after = [current, &[AFTER_ALL]].concat();
    let (low, high): (&[u8], &[u8]) = match scan.direction {
        _ if current.is_empty() => (&[], &[AFTER_ALL]),
        Direction::Forward => (&after, &[AFTER_ALL]),
        Direction::Backward => (&[], current),
    };
    run.cx.spend(SEEK_ROWS).await?;
    let (low, high) = (Bound::Included(low), Bound::Excluded(high));
    let mut cursor = run.cx.txn.scan(run.state.snapshot(), scan.tree, low, high, scan.direction);
    let Some((whole, _)) = cursor.next(&mut run.cx.txn).await.sql()? else { return Ok(None) };
    let mut rest = whole;
    key::skip(&mut rest, scan.range.orders[0])?;
    Ok(Some(whole[..whole.len() - rest.len()].to_vec()))
}
