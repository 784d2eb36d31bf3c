//! Running calls on what the groups ahead are expected to leave, in place of running them in the turn.
//!
//! The engine's `group/forecast.rs` has the queue. This guesses what an update would make of another value of its
//! row, and which values the counters will give. The calls draw nothing until the group has its turn and its locks.

use ledgerline_catalog::row_format::Layout;
use ledgerline_engine::Foreseen;
use ledgerline_value::Value;

use super::{Draw, Machine, Outcome};

#[derive(Default)]
pub(super) struct Forecast<'c> {
    /// Whether calls only guess their draws.
    pub is_on: bool,
    /// The first value that the calls are expected to get from each counter.
    pub first_draws: Vec<Draw<'c>>,
    /// Those of the tables whose rows the calls have updated.
    layouts: Vec<&'c Layout>,
}

impl<'c> Machine<'c> {
    /// Has the next runs guess their draws, or no longer.
    pub fn set_forecasting(&mut self, is_on: bool) {
        self.forecast.is_on = is_on;
    }

    #[inline]
    pub(super) fn note_layout(&mut self, layout: &'c Layout) {
        let Forecast { is_on, layouts, .. } = &mut self.forecast;
        if *is_on && !layouts.iter().any(|known| known.tree == layout.tree) {
            layouts.push(layout);
        }
    }

    /// Joins the queue with what the calls have done. Says whether they must run again, on the forecast.
    pub async fn join_queue(&mut self) -> Outcome<bool> {
        let Machine { cx, group, effects, forecast, .. } = self;
        let Forecast { first_draws, layouts, .. } = forecast;
        first_draws.retain(|first| effects.draws.iter().any(|it| it.counter() == first.counter()));
        let count = |first: &Draw<'_>| {
            let draws = effects.draws.iter().filter(|draw| draw.counter() == first.counter());
            (first.counter(), draws.count() as u32)
        };
        let (draws, mut next) = (first_draws.iter().map(count).collect(), Vec::new());
        let peek = |txn: &_| next.extend(first_draws.iter().map(|first| first.peek(txn)));
        group.join_queue(&mut cx.txn, draws, peek).await?;

        let mut has_moved = false;
        for (first, next) in first_draws.iter_mut().zip(next) {
            let mut ahead = 0..group.draws_ahead(first.counter());
            let value = next.and_then(|next| ahead.try_fold(next, |last, _| first.after(last)));
            if let Some(value) = value.filter(|value| *value != first.value) {
                (first.value, has_moved) = (value, true);
            }
        }
        let mut rows = Default::default();
        let is_stale = group.forecast(|update, out| {
            let layout = layouts.iter().find(|layout| layout.tree == update.tree);
            layout.is_some_and(|layout| apply(layout, &update, &mut rows, out).is_ok())
        });
        Ok(is_stale || has_moved)
    }
}

/// Guesses that an update moves each number by as much as it did, and sets the other columns as it did.
fn apply(
    layout: &Layout,
    update: &Foreseen<'_>,
    rows: &mut [Vec<Value>; 3],
    out: &mut Vec<u8>,
) -> Outcome<()> {
    for (row, value) in rows.iter_mut().zip([update.old, update.new, update.before]) {
        row.clear();
        row.resize(layout.width, Value::Null);
        layout.decode(update.key, value, row)?;
    }
    let [old, new, row] = rows;
    for ((old, new), column) in old.iter().zip(new).zip(row.iter_mut()) {
        *column = match (old, &*new, &*column) {
            (Value::Int(old), Value::Int(new), Value::Int(before)) => {
                Value::Int(before.wrapping_add(new.wrapping_sub(*old)))
            }
            (Value::Numeric(old), Value::Numeric(new), Value::Numeric(before)) => {
                Value::Numeric(before.add(&new.sub(old)?)?)
            }
            _ if old == new => continue,
            _ => std::mem::take(new),
        };
    }
    Ok(layout.encode_value(row, out)?)
}
