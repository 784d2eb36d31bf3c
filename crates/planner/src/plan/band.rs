//! Joining by a range, as in `r.since <= p.made AND p.made < r.until`.
//!
//! A hash join would test each payment against every rate of its currency, and an index on `since` would read all the earlier
//! rates. So the join sorts the right rows of each key, and searches them for the few that can pass.

use ledgerline_value::{Comparison, Result};

use super::Planner;
use super::cost::{MAX_HASHED_ROWS, PAIR_COST};
use super::join::as_keys;
use crate::expr::{ColId, ColumnSet, Expr, Kind};

/// Two of a join's conditions: `low <= at_most AND high >= at_least`, or the same without equality. They stay
/// among its other conditions, so a search by them need only leave out no row that passes.
pub struct Band<Value = Expr> {
    /// These two read the right row, and may be the same.
    pub low: Value,
    pub high: Value,
    /// These two read the left row.
    pub at_most: Value,
    pub at_least: Value,
}

/// Finds a band among a join's conditions, unless leaving out a pair could spare it a call.
pub(super) fn band_in<'e>(
    on: &'e [Expr],
    left: &ColumnSet,
    right: &ColumnSet,
) -> Option<Band<&'e Expr>> {
    let bound = |wanted: [Comparison; 2]| {
        on.iter().find_map(|term| {
            let (&Kind::Compare(comparison), [a, b]) = (&term.kind, &term.args[..]) else {
                return None;
            };
            let only = |it: &Expr, own, other| {
                it.columns().intersects(own)
                    && !it.columns().intersects(other)
                    && !it.ty.has_unknown_fields()
            };
            let sides = [(a, comparison, b), (b, comparison.commuted(), a)];
            let (own, _, other) = sides.into_iter().find(|(own, comparison, other)| {
                wanted.contains(comparison) && only(own, right, left) && only(other, left, right)
            })?;
            // A cursor's session may change its time zone once the right rows have been sorted.
            own.has_fixed_value().then_some((own, other))
        })
    };
    let (low, at_most) = bound([Comparison::Lt, Comparison::Le])?;
    let (high, at_least) = bound([Comparison::Gt, Comparison::Ge])?;
    let has_calls = on.iter().any(|term| term.waits || term.is_volatile());
    (!has_calls).then_some(Band { low, high, at_most, at_least })
}

/// How well a bulk join finds the partners of a row.
#[derive(Clone, Copy)]
pub(super) struct Pairing {
    has_keys: bool,
    has_band: bool,
    /// The share of all pairs of rows whose keys are equal.
    pub key_share: f64,
    /// The share whose keys are equal, and that fail the other conditions.
    false_share: f64,
}

impl Pairing {
    /// Whether a join that holds so many rows searches them by a band. One that has to spill does not.
    pub fn searches(self, held: f64) -> bool {
        self.has_band && held <= MAX_HASHED_ROWS
    }

    /// Returns the cost of a join that holds `held` rows, and passes `streamed` rows by them.
    pub fn cost(self, held: f64, streamed: f64) -> f64 {
        /// The cost of putting a held row in order, or of searching those for a streamed one.
        const SEARCH_COST: f64 = 3.0;
        match self.searches(held) {
            true => super::cost::bulk_cost(held, streamed, true) + (held + streamed) * SEARCH_COST,
            false => {
                super::cost::bulk_cost(held, streamed, self.has_keys)
                    + self.cost_of_false_pairs(held, streamed)
            }
        }
    }

    pub fn cost_of_false_pairs(self, held: f64, streamed: f64) -> f64 {
        held * streamed * self.false_share * PAIR_COST
    }

    /// For a join that is done with a row at its first partner.
    pub fn until_first_partner(self) -> Pairing {
        Pairing { false_share: 0.0, ..self }
    }
}

impl Planner<'_> {
    /// Needs statistics.
    pub(super) fn pairing(&self, on: &[Expr], left: &ColumnSet, right: &ColumnSet) -> Pairing {
        let keys: Vec<_> = on.iter().filter(|term| as_keys(term, left, right).is_some()).collect();
        let mut pairing = Pairing {
            has_keys: !keys.is_empty(),
            has_band: false,
            key_share: 1.0,
            false_share: 0.0,
        };
        if keys.len() < on.len() {
            pairing.has_band = band_in(on, left, right).is_some();
            if pairing.has_keys {
                pairing.key_share = self.estimator.share(keys);
                pairing.false_share = (pairing.key_share - self.estimator.share(on)).max(0.0);
            }
        }
        pairing
    }

    /// Lowers the band of a join whose sides have these layouts, if it has one.
    pub(super) fn lower_band(
        &mut self,
        on: &[Expr],
        left: &[ColId],
        right: &[ColId],
    ) -> Result<Option<Box<Band>>> {
        let [left_set, right_set] = [left, right].map(|layout| layout.iter().copied().collect());
        let Some(band) = band_in(on, &left_set, &right_set) else { return Ok(None) };
        Ok(Some(Box::new(Band {
            low: self.lower(band.low, right)?,
            high: self.lower(band.high, right)?,
            at_most: self.lower(band.at_most, left)?,
            at_least: self.lower(band.at_least, left)?,
        })))
    }
}
