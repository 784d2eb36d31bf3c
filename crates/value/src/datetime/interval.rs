//! Intervals and their arithmetic.

use std::fmt;

use super::{Civil, MICROS_PER_DAY, TimeZone, Unit, check_timestamp, is_finite, timestamp_at};
use crate::{Result, SqlError, error};

pub(super) const DAYS_PER_MONTH: i64 = 30;

/// Three separate parts, since months and days vary in length.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

pub(crate) fn interval_overflow() -> SqlError {
    error!(DATETIME_FIELD_OVERFLOW, "interval out of range")
}

impl Interval {
    pub fn from_micros(micros: i64) -> Interval {
        Interval { months: 0, days: 0, micros }
    }

    pub(crate) fn checked(months: i64, days: i64, micros: i128) -> Result<Interval> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
            _ => Err(interval_overflow()),
        }
    }

    fn wide(self) -> (i64, i64, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// Microseconds, with 30 days to a month and 24 hours to a day. Intervals compare by this.
    pub fn span(self) -> i128 {
        let (months, days, micros) = self.wide();
        i128::from(months * DAYS_PER_MONTH + days) * i128::from(MICROS_PER_DAY) + micros
    }

    pub(crate) fn plus(self, other: Interval) -> Result<Interval> {
        let a = self.wide();
        let b = other.wide();
        Interval::checked(a.0 + b.0, a.1 + b.1, a.2 + b.2)
    }

    pub(crate) fn negate(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        Interval::checked(-months, -days, -micros)
    }

    /// Multiplies or divides an interval, by applying `by` to each field. Fractions of months spill
    /// into days, and of days into time.
    pub(crate) fn scale(self, by: impl Fn(f64) -> f64) -> Result<Interval> {
        let to_micro = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let months = by(self.months.into());
        let days = by(self.days.into());
        let spilled_days = to_micro(months.fract() * DAYS_PER_MONTH as f64);
        let seconds = to_micro((days.fract() + spilled_days - spilled_days.trunc()) * 86_400.0);
        let more_days = (seconds / 86_400.0).trunc();
        let micros =
            (by(self.micros as f64) + (seconds - more_days * 86_400.0) * 1e6).round_ties_even();
        if !micros.is_finite() {
            return Err(interval_overflow());
        }
        Interval::checked(
            months as i64,
            (days.trunc() + more_days + spilled_days.trunc()) as i64,
            micros as i128,
        )
    }

    /// Moves whole days out of the time, and gives both one sign.
    pub(crate) fn justify_hours(self) -> Result<Interval> {
        let span = Interval { months: 0, ..self }.span();
        let day = i128::from(MICROS_PER_DAY);
        Interval::checked(self.months.into(), (span / day) as i64, span % day)
    }

    pub(crate) fn justify_days(self) -> Result<Interval> {
        let (months, days, micros) = self.wide();
        let days = months * DAYS_PER_MONTH + days;
        Interval::checked(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, micros)
    }

    pub(crate) fn justify(self) -> Result<Interval> {
        let day = i128::from(MICROS_PER_DAY);
        let days = (self.span() / day) as i64;
        Interval::checked(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, self.span() % day)
    }

    /// Drops what is finer than `unit`, which is no week.
    pub(crate) fn truncate(self, unit: Unit) -> Interval {
        match (unit.micros(), unit.months()) {
            (Some(micros), _) => Interval { micros: self.micros / micros * micros, ..self },
            (_, Some(months)) => {
                Interval { months: self.months - self.months % months as i32, days: 0, micros: 0 }
            }
            _ => Interval { micros: 0, ..self },
        }
    }

    /// Months, then days, move the calendar in `zone`; the time is added as it elapses.
    pub(crate) fn add_to(self, mut timestamp: i64, zone: &TimeZone) -> Result<i64> {
        if !is_finite(timestamp) {
            return Ok(timestamp);
        }
        for (months, days) in [(self.months, 0), (0, self.days)] {
            if months != 0 || days != 0 {
                let local = zone.wall_clock(timestamp);
                let date =
                    Civil::split(local).0.plus_months(months.into()).days() + i64::from(days);
                timestamp = zone.to_utc(timestamp_at(date, local.rem_euclid(MICROS_PER_DAY))?)?;
            }
        }
        check_timestamp(i128::from(timestamp) + i128::from(self.micros))
    }

    /// Subtracts two local times field by field, as `age` does. Days are borrowed from the earlier
    /// time's month.
    pub(crate) fn age(later: i64, earlier: i64) -> Result<Interval> {
        if later < earlier {
            return Interval::age(earlier, later)?.negate();
        }
        let a = Civil::split(later).0;
        let b = Civil::split(earlier).0;
        let micros = later.rem_euclid(MICROS_PER_DAY) - earlier.rem_euclid(MICROS_PER_DAY);
        let mut months = (a.year - b.year) * 12 + a.month - b.month;
        let mut days = a.day - b.day + micros.div_euclid(MICROS_PER_DAY);
        while days < 0 {
            months -= 1;
            days += b.days_in_month();
        }
        Interval::checked(months, days, micros.rem_euclid(MICROS_PER_DAY).into())
    }
}

/// The fields that a type such as `interval day to minute` keeps, as PostgreSQL's mask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct IntervalFields(i32);

impl IntervalFields {
    pub const ALL: IntervalFields = IntervalFields(0x7fff);
    const BITS: [(u32, Unit); 6] = [
        (2, Unit::Year),
        (1, Unit::Month),
        (3, Unit::Day),
        (10, Unit::Hour),
        (11, Unit::Minute),
        (12, Unit::Second),
    ];

    pub fn of(typmod: i32) -> IntervalFields {
        if typmod < 0 { IntervalFields::ALL } else { IntervalFields(typmod >> 16) }
    }

    fn units(self) -> impl Iterator<Item = Unit> {
        IntervalFields::BITS
            .into_iter()
            .filter(move |(bit, _)| self.0 >> bit & 1 == 1)
            .map(|(_, unit)| unit)
    }

    pub fn coarsest(self) -> Unit {
        self.units().max().unwrap_or(Unit::Year)
    }

    pub fn finest(self) -> Unit {
        self.units().min().unwrap_or(Unit::Second)
    }

    pub fn truncate(self, interval: Interval) -> Interval {
        if self.finest() == Unit::Second { interval } else { interval.truncate(self.finest()) }
    }
}

impl fmt::Display for IntervalFields {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = match (self.coarsest(), self.finest()) {
            _ if *self == IntervalFields::ALL => return Ok(()),
            (from, to) if from == to => format!(" {from:?}"),
            (from, to) => format!(" {from:?} to {to:?}"),
        };
        f.write_str(&words.to_lowercase())
    }
}
