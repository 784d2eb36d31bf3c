//! The Gregorian calendar, extended both ways.

use super::{MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE};

pub(crate) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The calendar repeats every 400 years, weekdays included.
pub(super) const DAYS_PER_CYCLE: i64 = 146_097;
/// The days from 2000-01-01 to 2000-03-01. Years counted from March have their leap day last.
const DAYS_TO_MARCH: i64 = 60;

/// A date as a year, a month and a day. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    pub fn from_days(days: i64) -> Civil {
        let since_march = days - DAYS_TO_MARCH;
        let cycle = since_march.div_euclid(DAYS_PER_CYCLE);
        let day = since_march.rem_euclid(DAYS_PER_CYCLE);
        let century = (day / 36_524).min(3);
        let day = day - century * 36_524;
        let leap_run = day / 1461;
        let day = day % 1461;
        let year = (day / 365).min(3);
        let day = day - year * 365;
        let month = (5 * day + 2) / 153;
        Civil {
            year: 2000 + 400 * cycle + 100 * century + 4 * leap_run + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day: day - (153 * month + 2) / 5 + 1,
        }
    }

    pub fn split(timestamp: i64) -> (Civil, Clock) {
        (
            Civil::from_days(timestamp.div_euclid(MICROS_PER_DAY)),
            Clock::new(timestamp.rem_euclid(MICROS_PER_DAY)),
        )
    }

    pub fn new_year(year: i64) -> Civil {
        Civil { year, month: 1, day: 1 }
    }

    /// Returns the number of days since 2000-01-01.
    pub fn days(self) -> i64 {
        let year = self.year - 2000 - i64::from(self.month < 3);
        let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
        DAYS_TO_MARCH + 365 * year + leap_days + (153 * ((self.month + 9) % 12) + 2) / 5 + self.day
            - 1
    }

    pub fn is_valid(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.days_in_month()).contains(&self.day)
    }

    pub fn days_in_month(self) -> i64 {
        match self.month {
            2 => {
                28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0))
            }
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    /// Adds months to a date. A day that the new month lacks becomes its last.
    pub fn plus_months(self, months: i64) -> Civil {
        let months = self.year * 12 + self.month - 1 + months;
        let first = Civil { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, day: 1 };
        Civil { day: self.day.min(first.days_in_month()), ..first }
    }

    /// Returns the year as it is written, and whether it is BC.
    pub fn era_year(self) -> (i64, bool) {
        if self.year > 0 { (self.year, false) } else { (1 - self.year, true) }
    }

    /// Returns the day of the week, where Sunday is 0.
    pub fn weekday(self) -> i64 {
        (self.days() + 6).rem_euclid(7)
    }

    /// Returns the ISO day of the week, where Monday is 1.
    pub fn iso_weekday(self) -> i64 {
        (self.weekday() + 6) % 7 + 1
    }

    pub fn day_of_year(self) -> i64 {
        self.days() - Civil::new_year(self.year).days() + 1
    }

    /// Returns the ISO year and week, which are those of the week's Thursday.
    pub fn iso_week(self) -> (i64, i64) {
        let thursday = Civil::from_days(self.days() + 4 - self.iso_weekday());
        (thursday.year, (thursday.day_of_year() + 6) / 7)
    }
}

/// A time of day, or an interval's time; all parts have its sign.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    pub hour: i64,
    pub minute: i64,
    /// The microseconds since the start of the minute.
    pub micros: i64,
}

impl Clock {
    pub fn new(micros: i64) -> Clock {
        Clock {
            hour: micros / MICROS_PER_HOUR,
            minute: micros / MICROS_PER_MINUTE % 60,
            micros: micros % MICROS_PER_MINUTE,
        }
    }
}
