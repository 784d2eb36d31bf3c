//! Dates, times and intervals, over PostgreSQL's range: 4714 BC to 294276 AD.
//!
//! `jiff` supplies the time zone rules. Its own dates stop at year 9999, so the calendar is here.

mod calendar;
mod interval;
mod interval_text;
mod parse;
mod show;
mod unit;
mod zone;

pub(crate) use calendar::{Civil, Clock, MONTHS, WEEKDAYS};
pub use interval::Interval;
pub(crate) use interval::{IntervalFields, interval_overflow};
pub(crate) use interval_text::parse_interval;
pub(crate) use parse::{offset_or_zone, parse};
pub(crate) use show::{Offset, Shown};
pub(crate) use unit::Unit;
pub use zone::TimeZone;

use crate::{Result, SqlError, Type, Value, bail, error};

pub(crate) const MICROS_PER_SECOND: i64 = 1_000_000;
pub(crate) const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
pub(crate) const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;
pub const MICROS_PER_DAY: i64 = 24 * MICROS_PER_HOUR;

/// 1970-01-01 as a timestamp.
pub(crate) const UNIX_EPOCH: i64 = -10_957 * MICROS_PER_DAY;
/// Julian day 0, as a date.
pub(crate) const FIRST_DAY: i64 = -2_451_545;
const LAST_DATE: i64 = 2_145_031_948;
const END_OF_TIMESTAMPS: i64 = 106_751_983 * MICROS_PER_DAY;

/// Returns the system's time, as in [`crate::Value::TimestampTz`].
pub fn now() -> i64 {
    from_unix_micros(jiff::Timestamp::now().as_microsecond())
}

pub fn from_unix_micros(micros: i64) -> i64 {
    micros + UNIX_EPOCH
}

pub(crate) fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub(crate) fn is_finite_date(days: i32) -> bool {
    days != i32::MIN && days != i32::MAX
}

pub(crate) fn check_date(days: i64) -> Result<i32> {
    if !(FIRST_DAY..=LAST_DATE).contains(&days) {
        bail!(DATETIME_FIELD_OVERFLOW, "date out of range");
    }
    Ok(days as i32)
}

pub(crate) fn check_timestamp(micros: i128) -> Result<i64> {
    let range = FIRST_DAY * MICROS_PER_DAY..END_OF_TIMESTAMPS;
    i64::try_from(micros)
        .ok()
        .filter(|micros| range.contains(micros))
        .ok_or_else(timestamp_overflow)
}

pub(crate) fn timestamp_overflow() -> SqlError {
    error!(DATETIME_FIELD_OVERFLOW, "timestamp out of range")
}

pub(crate) fn timestamp_at(days: i64, micros: i64) -> Result<i64> {
    check_timestamp(i128::from(days) * i128::from(MICROS_PER_DAY) + i128::from(micros))
}

pub(crate) fn midnight(days: i32) -> Result<i64> {
    match days {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => timestamp_at(days.into(), 0),
    }
}

pub(crate) fn date_of(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(MICROS_PER_DAY) as i32,
    }
}

/// Returns a date or a timestamp without zone that no value of `ty` lies beyond if, once converted,
/// it does not lie beyond `bound`. It is tight except within two days of a change of the zone's
/// offset.
pub fn local_bound(zone: &TimeZone, bound: Value, ty: &Type, is_upper: bool) -> Value {
    let local = match bound {
        Value::TimestampTz(utc) if is_finite(utc) => {
            let near = [-2, 0, 2].map(|days| zone.offset_at(utc + days * MICROS_PER_DAY));
            let offset = near.into_iter().reduce(if is_upper { i32::max } else { i32::min });
            utc + i64::from(offset.unwrap_or(0)) * MICROS_PER_SECOND
        }
        Value::TimestampTz(micros) | Value::Timestamp(micros) => micros,
        other => return other,
    };
    if *ty == Type::Date { Value::Date(date_of(local)) } else { Value::Timestamp(local) }
}
