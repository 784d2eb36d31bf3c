//! Running an `UPDATE` as increments, which other increments of the row need not wait for.
//!
//! This is only ever an attempt. If anything is unusual, such as a null, a number that is too large
//! to count, or an outcome that depends on other transactions, nothing has been changed, and the
//! statement locks the row as any other does.

use std::ops::RangeInclusive;

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::{CommutativeColumn, integer_range};
use ledgerline_engine::{Amount, Increment, Incremented, MAX_UNITS};
use ledgerline_planner::expr::Expr;
use ledgerline_planner::plan::{Bound, Change, Increments, Sum};
use ledgerline_planner::write_rules::Target;
use ledgerline_value::{Comparison, Numeric, Result, Value};
use smallvec::SmallVec;

use super::Writer;
use crate::exec::modify::prepare_row;
use crate::exec::{Run, Scratch};

impl Writer<'_> {
    /// Tries to increment the row at `scratch.writing.key`. `scratch.old` has room for the row,
    /// followed by the other tables' columns. False if the row must be locked instead.
    pub(in crate::exec) async fn increment(
        &mut self,
        run: &mut Run<'_>,
        target: &Target,
        change: &Change,
        plan: &Increments,
    ) -> Result<bool> {
        // The general way refuses the update, if there is a row to update.
        if run.cx.txn.check_room().is_err() {
            return Ok(false);
        }
        let (layout, Scratch { writing, old, .. }) = (&target.layout, &mut *self.scratch);
        let tree = layout.tree;
        let key = &writing.key[..];
        let mut basis = None;
        if plan.reads_row {
            basis = run.cx.txn.read_to_increment(run.state.snapshot(), tree, key).await.sql()?;
            let Some(value) = &basis else { return Ok(false) };
            layout.decode(key, value, old)?;
            if !Box::pin(qualifies(run, change, plan, old)).await? {
                return Ok(false);
            }
        }
        let mut columns = SmallVec::<[Increment; 1]>::new();
        for sum in &plan.sums {
            let Some(increment) = evaluate(run, sum, old).await? else { return Ok(false) };
            columns.push(increment);
        }

        let format = &plan.format;
        let basis = basis.as_deref();
        let request = ledgerline_engine::Increments { tree, key, format, columns: &columns, basis };
        let first = run.cx.txn.next_stamp();
        match run.cx.txn.increment(run.state.snapshot(), request).await.sql()? {
            Incremented::Reserved => {
                run.note_own_writes(first);
                run.cx.session.count(tree, crate::session::TreeEvent::Update, 1);
                if let Some(capture) = &target.capture {
                    run.cx.txn.record_increments(tree, &capture.description);
                }
                self.wrote(run, false).await.map(|()| true)
            }
            Incremented::OutOfBounds => {
                Box::pin(self.fail_at_once(run, target, change)).await.map(|()| false)
            }
            Incremented::NeedsLock => Ok(false),
        }
    }

    /// Raises the error that the update meets on the snapshot's version of the row, as PostgreSQL
    /// does before it waits for a lock. If that version passes, only the newest can tell.
    async fn fail_at_once(
        &mut self,
        run: &mut Run<'_>,
        target: &Target,
        change: &Change,
    ) -> Result<()> {
        let Scratch { writing, old, new, .. } = &mut *self.scratch;
        let layout = &target.layout;
        let key = &writing.key;
        let seen = run.cx.txn.get(run.state.snapshot(), layout.tree, key).await.sql()?;
        let Some(value) = seen else { return Ok(()) };
        layout.decode(key, &value, old)?;
        // Only the newest version is known to pass the policies.
        if target.policies.is_some() && !run.passes(change.recheck.as_ref(), old).await? {
            return Ok(());
        }
        new.clone_from_slice(&old[..layout.width]);
        for (id, expr) in change.assignments.iter().flatten() {
            new[*id] = eval!(run, expr, old)?;
        }
        prepare_row(target, run, Some(&old[..layout.width]), new).await.map(|_| ())
    }
}

/// Whether the row meets the statement's condition, and the checks that are not bounds.
async fn qualifies(
    run: &mut Run<'_>,
    change: &Change,
    plan: &Increments,
    row: &[Value],
) -> Result<bool> {
    if let Some(condition) = &change.recheck
        && !value_of(run, condition, row).await?.is_some_and(|value| value.is_true())
    {
        return Ok(false);
    }
    for check in &plan.other_checks {
        if matches!(value_of(run, check, row).await?, None | Some(Value::Bool(false))) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Evaluates an expression, but gives `None` in place of an error if evaluating it can have had no
/// effects. The ordinary path will raise that error again, if there is a row and nothing else goes
/// wrong first.
#[inline]
async fn value_of(run: &mut Run<'_>, expr: &Expr, row: &[Value]) -> Result<Option<Value>> {
    match expr.waits {
        true => Box::pin(run.eval(expr, row)).await.map(Some),
        false => Ok(expr.eval(&run.scope(row)).ok()),
    }
}

fn as_number(value: Value) -> Option<Numeric> {
    match value {
        Value::Int(number) => Some(Numeric::scaled(number.into(), 0)),
        Value::Numeric(number) if number.is_finite() => Some(number),
        _ => None,
    }
}

/// Works out what a sum adds to its column, and the bounds on the new value within which adding
/// that is exactly what the statement would do. `None` if it cannot be run as an increment.
async fn evaluate(run: &mut Run<'_>, sum: &Sum, row: &[Value]) -> Result<Option<Increment>> {
    let mut total = Numeric::ZERO;
    // The column's old values for which no partial sum overflows, if some are integers.
    let mut safe = -MAX_UNITS..=MAX_UNITS;
    for term in &sum.terms {
        let operand = value_of(run, &term.operand, row).await?.and_then(as_number);
        let partial = operand.and_then(|operand| match term.is_subtracted {
            true => total.sub(&operand).ok(),
            false => total.add(&operand).ok(),
        });
        let Some(partial) = partial else { return Ok(None) };
        total = partial;
        if let Some(range) = integer_range(&term.ty) {
            let Some((so_far, _)) = total.floor_in_units(0) else { return Ok(None) };
            narrow(&mut safe, range.start() - so_far..=range.end() - so_far);
        }
    }
    let Some(mut increment) = in_units(&sum.column, &total) else { return Ok(None) };
    if sum.terms.iter().any(|term| term.ty.is_integer()) {
        let units = increment.amount.units;
        narrow(&mut increment.bounds, safe.start() + units..=safe.end() + units);
    }
    for bound in &sum.bounds {
        let Some(range) = allowed_by(run, &sum.column, bound, row).await? else { return Ok(None) };
        narrow(&mut increment.bounds, range);
    }
    Ok(Some(increment))
}

/// An amount in the column's units, with the bounds of the column's type.
fn in_units(column: &CommutativeColumn, total: &Numeric) -> Option<Increment> {
    let mut bounds = column.range.clone();
    let (mut units, is_exact) = total.floor_in_units(column.scale)?;
    let scale = if column.rounds { column.scale } else { u8::try_from(total.scale()?).ok()? };
    if scale > column.scale || !(-MAX_UNITS..=MAX_UNITS).contains(&units) {
        return None;
    }
    // The column holds whole units, so rounding the sum comes to rounding the amount. But a half is
    // rounded away from zero, which is upwards only while the sum is positive.
    if !is_exact {
        let (tenths, has_no_more) = total.floor_in_units(column.scale + 1)?;
        let digit = tenths.rem_euclid(10);
        units += i128::from(digit >= 5);
        if digit == 5 && has_no_more {
            narrow(&mut bounds, 1..=MAX_UNITS);
        }
    }
    Some(Increment { amount: Amount { column: column.position, units, scale }, bounds })
}

/// The range of the column's values, in its units, that pass one `CHECK` bound. A check passes if
/// it is null. `None` if the bound cannot be put as a range.
async fn allowed_by(
    run: &mut Run<'_>,
    column: &CommutativeColumn,
    bound: &Bound,
    row: &[Value],
) -> Result<Option<RangeInclusive<i128>>> {
    let all = -MAX_UNITS..=MAX_UNITS;
    let mut is_exempt = false;
    for exemption in &bound.exemptions {
        let Some(value) = value_of(run, exemption, row).await? else { return Ok(None) };
        is_exempt |= value != Value::Bool(false);
    }
    let Some(limit) = value_of(run, &bound.limit, row).await? else { return Ok(None) };
    if is_exempt || limit.is_null() {
        return Ok(Some(all));
    }
    let Some(limit) = as_number(limit) else { return Ok(None) };
    let beyond_counting = (i128::from(limit.signum()) * (MAX_UNITS + 1), true);
    let in_units = limit.floor_in_units(column.scale).filter(|(floor, _)| all.contains(floor));
    let (floor, is_exact) = in_units.unwrap_or(beyond_counting);
    let ceiling = floor + i128::from(!is_exact);
    Ok(match bound.comparison {
        Comparison::Ge => Some(ceiling..=MAX_UNITS),
        Comparison::Gt => Some(floor + 1..=MAX_UNITS),
        Comparison::Le => Some(-MAX_UNITS..=floor),
        Comparison::Lt => Some(-MAX_UNITS..=ceiling - 1),
        Comparison::Eq => Some(ceiling..=floor),
        Comparison::Ne => None,
    })
}

fn narrow(bounds: &mut RangeInclusive<i128>, to: RangeInclusive<i128>) {
    *bounds = *bounds.start().max(to.start())..=*bounds.end().min(to.end());
}
