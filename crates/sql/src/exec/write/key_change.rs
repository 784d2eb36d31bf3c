//! Choosing an update's row lock before it waits.
//!
//! A change of a key must wait for those who hold `FOR KEY SHARE`. If it held the weaker lock
//! meanwhile, it would deadlock with a holder that goes on to update the row. So, as in PostgreSQL, the
//! snapshot's row decides which lock is asked for. That is only a forecast: the write itself still
//! takes the stronger lock if it finds that a key changes.

use ledgerline_catalog::EngineResult;
use ledgerline_engine::RowLock;
use ledgerline_planner::logical::Assignments;
use ledgerline_planner::write_rules::Target;
use ledgerline_value::{Result, Value};

use crate::exec::Run;

/// The lock for the row at `key`. `others` are the columns of other tables that follow the row's own.
#[inline]
pub(in crate::exec) async fn lock_for(
    target: &Target,
    run: &mut Run<'_>,
    assignments: Option<&Assignments>,
    key: &[u8],
    others: &[Value],
) -> Result<RowLock> {
    if let Some(assignments) = assignments
        && target.assigns_key
        && target.lock != RowLock::Update
        && Box::pin(would_change_key(target, run, assignments, key, others)).await?
    {
        return Ok(RowLock::Update);
    }
    Ok(target.lock)
}

async fn would_change_key(
    target: &Target,
    run: &mut Run<'_>,
    assignments: &Assignments,
    key: &[u8],
    others: &[Value],
) -> Result<bool> {
    let seen = run.cx.txn.get(run.state.snapshot(), target.layout.tree, key).await.sql()?;
    let Some(seen) = seen else { return Ok(false) };
    let mut old = vec![Value::Null; target.layout.width];
    target.layout.decode(key, &seen, &mut old)?;
    let mut new = old.clone();
    old.extend_from_slice(others);
    let unique = target.relation.indexes().filter_map(|index| index.candidate_key()).flatten();
    let key_columns: Vec<_> = target.layout.key.iter().copied().chain(unique).collect();
    let mut is_whole = true;
    // A row that fails is left to the update itself, which may find a newer one that does not.
    for (id, value) in assignments {
        if !value.waits {
            let Ok(value) = value.eval(&run.scope(&old)) else { return Ok(false) };
            new[*id] = value;
        } else if key_columns.contains(id) && !value.is_volatile() {
            let was_forecasting = std::mem::replace(&mut run.state.is_forecasting, true);
            let value = run.eval(value, &old).await;
            run.state.is_forecasting = was_forecasting;
            // Only a rollback can tidy up after a routine that fails, so this error stands.
            new[*id] = value?;
        } else {
            // A volatile function may have effects, so it must run only once, under the lock.
            is_whole = false;
        }
    }
    for (id, value) in &target.generated {
        if value.waits {
            is_whole = false;
            continue;
        }
        let Ok(value) = value.eval(&run.scope(&new)) else { return Ok(false) };
        new[*id] = value;
    }
    if is_whole && is_plainly_invalid(target, run, &new) {
        return Ok(false);
    }
    Ok(key_columns.into_iter().any(|id| old[id] != new[id]))
}

/// Whether the row breaks a constraint that can be tested without calling a routine.
fn is_plainly_invalid(target: &Target, run: &Run<'_>, row: &[Value]) -> bool {
    let mut checks = target.checks.iter().map(|(_, it)| it).filter(|it| !it.waits);
    target.not_null.iter().any(|&id| row[id].is_null())
        || checks.any(|it| matches!(it.truth(&run.scope(row)), Ok(Some(false)) | Err(_)))
}
