//! Combining the fields that `to_date` or `to_timestamp` has scanned into one date and time.

use crate::datetime::{Civil, FIRST_DAY, MICROS_PER_SECOND};
use crate::{Result, SqlError, TimeZone, bail, error};

/// What a template found in a text. As in PostgreSQL, a number that is zero counts as not given.
/// Each is read as an `i32`, so that combining them cannot overflow.
#[derive(Default)]
pub(super) struct Fields {
    /// Set by the first pattern that belongs to only one of the two calendars.
    pub calendar: Option<Calendar>,
    pub century: i64,
    pub year: i64,
    /// The year's pattern has one or two digits, so a century completes it.
    pub is_short_year: bool,
    /// The era, which is 1 for BC.
    pub era: i64,
    pub month: i64,
    pub week_of_year: i64,
    pub week_of_month: i64,
    pub day_of_year: i64,
    pub day_of_month: i64,
    /// The day of the week, where Sunday is 1.
    pub day_of_week: i64,
    pub julian_day: i64,
    pub has_12_hour_clock: bool,
    /// The half of the day, which is 1 for PM.
    pub half_of_day: i64,
    pub hour: i64,
    pub minute: i64,
    pub second: i64,
    pub second_of_day: i64,
    pub millis: i64,
    pub micros: i64,
    /// The `n` of `FFn`, to which the result is rounded.
    pub precision: Option<u32>,
    /// 1 for east of UTC and -1 for west.
    pub zone_sign: i64,
    pub zone_hour: i64,
    pub zone_minute: i64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Calendar {
    Gregorian,
    IsoWeek,
}

/// A local date and time, with its zone if the text gave one.
pub(super) struct Moment {
    pub days: i64,
    pub micros: i64,
    pub zone: Option<TimeZone>,
}

impl Fields {
    /// Combines the fields into one moment. The order of the steps decides which of several faults
    /// is reported.
    pub fn combine(&self) -> Result<Moment> {
        if self.has_12_hour_clock && !(1..=12).contains(&self.hour_as_written()) {
            let hour = self.hour_as_written();
            bail!(INVALID_DATETIME_FORMAT, "hour \"{hour}\" is invalid for the 12-hour clock");
        }
        Ok(Moment { days: self.date()?.days(), micros: self.time()?, zone: self.zone()? })
    }

    /// Combines the era, the century and the year into one year, in which 0 is 1 BC.
    fn full_year(&self) -> Option<i64> {
        let era_sign = if self.era == 1 { -1 } else { 1 };
        let century = self.century * era_sign;
        let year = self.year * era_sign;
        if century == 0 || (year != 0 && !self.is_short_year) {
            return (year != 0).then_some(year + i64::from(year < 0));
        }
        // The 21st century runs from 2001 to 2100, and the 6th BC from 600 BC to 501 BC.
        Some(match (self.year, self.year % 100, century > 0) {
            (0, _, true) => (century - 1) * 100 + 1,
            (_, 0, true) => century * 100,
            (_, 0, false) => century * 100 + 1,
            (_, within, true) => (century - 1) * 100 + within,
            (_, within, false) => (century + 1) * 100 - within + 1,
        })
    }

    fn date(&self) -> Result<Civil> {
        let is_iso = self.calendar == Some(Calendar::IsoWeek);
        let given = |number: i64| Some(number).filter(|&number| number != 0);

        // A Julian day or an ISO week gives a whole date, whose parts other fields may replace.
        let mut whole = match self.julian_day {
            ..0 => return Err(out_of_range()),
            0 => None,
            day => Some(Civil::from_days(FIRST_DAY + day)),
        };
        let year_of = |whole: Option<Civil>| whole.map(|date| date.year).or(self.full_year());
        if is_iso && self.week_of_year != 0 {
            let since_monday =
                given(self.day_of_week).map_or(0, |day| if day > 1 { day - 2 } else { 6 });
            let first = first_iso_monday(year_of(whole).unwrap_or(0));
            whole = Some(Civil::from_days(first + (self.week_of_year - 1) * 7 + since_monday));
        }
        let first_day_of = |week: i64| given(week).map(|week| week * 7 - 6);
        let year = year_of(whole);
        let mut month = given(self.month).or(whole.map(|date| date.month));
        let mut day = (first_day_of(self.week_of_month).or(given(self.day_of_month)))
            .or(whole.map(|date| date.day));

        // A day of the year supplies the month and the day, where they are not past their first.
        let day_of_year = first_day_of(self.week_of_year).filter(|_| !is_iso);
        let is_open = |part: Option<i64>| part.is_none_or(|part| part <= 1);
        if let Some(day_of_year) = day_of_year.or(given(self.day_of_year))
            && (is_open(month) || is_open(day))
        {
            let year = year.unwrap_or(0);
            if year == 0 && self.era == 0 {
                bail!(
                    INVALID_DATETIME_FORMAT,
                    "cannot calculate day of year without year information"
                );
            }
            if is_iso {
                return Ok(Civil::from_days(first_iso_monday(year) + day_of_year - 1));
            }
            let (its_month, its_day) = month_and_day(year, day_of_year);
            month = if is_open(month) { Some(its_month) } else { month };
            day = if is_open(day) { Some(its_day) } else { day };
        }

        let date =
            Civil { year: year.unwrap_or(0), month: month.unwrap_or(1), day: day.unwrap_or(1) };
        // Without a year, a day past its month's end runs over into the next month.
        let is_possible = (1..=12).contains(&date.month) && (1..=31).contains(&date.day);
        if date.is_valid() || (is_possible && year.is_none()) {
            Ok(date)
        } else {
            Err(out_of_range())
        }
    }

    fn hour_as_written(&self) -> i64 {
        if self.hour == 0 { self.second_of_day / 3600 } else { self.hour }
    }

    fn time(&self) -> Result<i64> {
        let mut hour = self.hour_as_written();
        if self.has_12_hour_clock {
            hour = hour % 12 + 12 * self.half_of_day;
        }
        let minute = if self.minute == 0 { self.second_of_day / 60 % 60 } else { self.minute };
        let second = if self.second == 0 { self.second_of_day % 60 } else { self.second };
        let fraction = self.millis * 1000 + self.micros;
        let parts = [(hour, 24), (minute, 60), (second, 60), (fraction, MICROS_PER_SECOND)];
        parts.into_iter().try_fold(0, |sum, (part, limit)| {
            if (0..limit).contains(&part) { Ok(sum * limit + part) } else { Err(out_of_range()) }
        })
    }

    fn zone(&self) -> Result<Option<TimeZone>> {
        if !(0..16).contains(&self.zone_hour) || !(0..60).contains(&self.zone_minute) {
            bail!(INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range");
        }
        let east = self.zone_sign * (self.zone_hour * 3600 + self.zone_minute * 60);
        Ok((self.zone_sign != 0).then(|| TimeZone::fixed(east as i32)))
    }
}

/// Finds the Monday that starts a year's first ISO week, which is the week with 4 January in it.
fn first_iso_monday(year: i64) -> i64 {
    let fourth = Civil { year, month: 1, day: 4 };
    fourth.days() - (fourth.iso_weekday() - 1)
}

/// Converts a day of the year to a month and a day. A day past the year's end is in month 13, and
/// one before its start is in January.
fn month_and_day(year: i64, mut day: i64) -> (i64, i64) {
    for month in 1..=12 {
        let length = Civil { year, month, day: 1 }.days_in_month();
        if day <= length {
            return (month, day);
        }
        day -= length;
    }
    (13, day)
}

fn out_of_range() -> SqlError {
    error!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range")
}
