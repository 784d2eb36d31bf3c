//! Writing dates and times, in the ISO style.

use std::fmt;

use super::{Civil, Clock, MICROS_PER_SECOND, TimeZone};
use crate::Value;

/// Displays a date, time or timestamp.
pub(crate) struct Shown<'a> {
    pub value: &'a Value,
    pub zone: &'a TimeZone,
    /// Whether to use JSON's form, which has a `T`, and minutes in every offset.
    pub json: bool,
}

impl fmt::Display for Shown<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use Value::{Date, Time, Timestamp, TimestampTz};
        let with_clock = |(date, clock)| (date, Some(clock));
        let (date, clock) = match *self.value {
            Date(i32::MIN) | Timestamp(i64::MIN) | TimestampTz(i64::MIN) => {
                return f.write_str("-infinity");
            }
            Date(i32::MAX) | Timestamp(i64::MAX) | TimestampTz(i64::MAX) => {
                return f.write_str("infinity");
            }
            Time(micros) => return write!(f, "{}", Clock::new(micros)),
            Date(days) => (Civil::from_days(days.into()), None),
            Timestamp(local) => with_clock(Civil::split(local)),
            TimestampTz(utc) => with_clock(Civil::split(self.zone.wall_clock(utc))),
            _ => return Ok(()),
        };
        let (year, is_bc) = date.era_year();
        write!(f, "{year:04}-{:02}-{:02}", date.month, date.day)?;
        if let Some(clock) = clock {
            write!(f, "{}{clock}", if self.json { 'T' } else { ' ' })?;
        }
        if let TimestampTz(utc) = *self.value {
            let east = self.zone.offset_at(utc);
            write!(
                f,
                "{}{}",
                Offset(east),
                if self.json && east % 3600 == 0 { ":00" } else { "" }
            )?;
        }
        f.write_str(if is_bc { " BC" } else { "" })
    }
}

/// Writes the time without its sign.
impl fmt::Display for Clock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let micros = self.micros.abs();
        write!(
            f,
            "{:02}:{:02}:{:02}",
            self.hour.abs(),
            self.minute.abs(),
            micros / MICROS_PER_SECOND
        )?;
        let mut fraction = micros % MICROS_PER_SECOND;
        let mut width = 6;
        if fraction == 0 {
            return Ok(());
        }
        while fraction % 10 == 0 {
            fraction /= 10;
            width -= 1;
        }
        write!(f, ".{fraction:0width$}")
    }
}

/// Displays seconds east of UTC: `+05`, `-03:30`.
pub(crate) struct Offset(pub i32);

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.0.unsigned_abs();
        write!(f, "{}{:02}", if self.0 < 0 { '-' } else { '+' }, seconds / 3600)?;
        match (seconds / 60 % 60, seconds % 60) {
            (0, 0) => Ok(()),
            (minutes, 0) => write!(f, ":{minutes:02}"),
            (minutes, seconds) => write!(f, ":{minutes:02}:{seconds:02}"),
        }
    }
}
