//! `to_char` of dates, times and intervals.

use super::time_template::{ROMAN_MONTHS, Token, tokens};
use super::{Args, Registry};
use crate::datetime::{
    Civil, Clock, FIRST_DAY, MICROS_PER_SECOND, MONTHS, Offset, WEEKDAYS, is_finite,
};
use crate::interrupt::checkpoint;
use crate::{Context, Result, SqlError, TimeZone, Value, bail};

pub(super) fn register(r: &mut Registry) {
    for ty in ["timestamp", "timestamptz", "interval"] {
        r.scalar(format!("to_char({ty}, text) text"), to_char).stable();
    }
}

/// What a pattern shows, before padding.
enum Shown {
    /// A number, with the digits to which it is padded, unless in fill mode.
    Number(i64, usize),
    /// A number that is padded in its own way, or not at all.
    Digits(String),
    /// A word, with the width to which it is padded, unless in fill mode.
    Word(String, usize),
}

fn to_char(context: &Context, args: &[Value]) -> Result<Value> {
    let value = &args[0];
    let template = args.str(1)?;
    // Split the value into its calendar and clock fields.
    let (date, clock) = match *value {
        _ if template.is_empty() => return Ok(Value::Null),
        Value::Timestamp(at) | Value::TimestampTz(at) if !is_finite(at) => return Ok(Value::Null),
        Value::TimestampTz(utc) => Civil::split(context.time_zone.wall_clock(utc)),
        Value::Interval(interval) => {
            let months = i64::from(interval.months);
            (
                Civil { year: months / 12, month: months % 12, day: interval.days.into() },
                Clock::new(interval.micros),
            )
        }
        _ => Civil::split(args.micros(0)?),
    };
    // Copy the template's literal text, and replace each pattern with its field.
    let mut out = String::with_capacity(template.len() + 8);
    for token in tokens(template).iter() {
        checkpoint();
        let pattern = match token {
            Token::Pattern(pattern) => pattern,
            Token::Separator(c) | Token::Literal(c) => {
                out.push(*c);
                continue;
            }
        };
        let key = pattern.key.as_str();
        let fill_mode = pattern.fill_mode;
        let shown = match (clock_field(key, clock), value) {
            (Some(shown), _) => shown,
            (None, Value::Interval(_)) => interval_field(key, date, fill_mode)?,
            (None, _) => date_field(key, date)
                .unwrap_or_else(|| zone_field(key, value, &context.time_zone, fill_mode)),
        };
        // Apply the pattern's padding, case and ordinal suffix.
        let start = out.len();
        match shown {
            Shown::Word(word, width) => {
                let is_padded = !fill_mode && (!pattern.translated || key == "RM");
                let width = if is_padded { width } else { 0 };
                let word = in_case_of(pattern.written, &word);
                out.push_str(&format!("{word:width$}"));
                continue;
            }
            Shown::Number(number, width) => {
                push_number(&mut out, number, if fill_mode { 0 } else { width })
            }
            Shown::Digits(digits) => out.push_str(&digits),
        }
        out.extend(
            pattern.ordinal.map(|written| in_case_of(written, ordinal_suffix(&out[start..]))),
        );
    }
    Ok(out.into())
}

/// Appends a number with at least `width` digits. `format!` would take most of `to_char`'s time.
fn push_number(out: &mut String, number: i64, width: usize) {
    let (mut digits, mut count, mut rest) = ([b'0'; 20], 0, number.unsigned_abs());
    while rest > 0 || count == 0 {
        digits[count] += (rest % 10) as u8;
        (rest, count) = (rest / 10, count + 1);
    }
    out.extend((number < 0).then_some('-'));
    for digit in digits[..count.max(width)].iter().rev() {
        out.push(char::from(*digit));
    }
}

fn in_case_of(pattern: &str, word: &str) -> String {
    match (pattern.contains(char::is_uppercase), pattern.contains(char::is_lowercase)) {
        (true, true) => word.into(),
        (true, false) => word.to_ascii_uppercase(),
        (false, _) => word.to_ascii_lowercase(),
    }
}

fn ordinal_suffix(digits: &str) -> &'static str {
    match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    }
}

fn clock_field(key: &str, clock: Clock) -> Option<Shown> {
    let second = clock.micros / MICROS_PER_SECOND;
    let fraction = clock.micros % MICROS_PER_SECOND;
    let digits = |count: u32| {
        Shown::Digits(format!("{:01$}", fraction / 10i64.pow(6 - count), count as usize))
    };
    let half = if clock.hour % 24 >= 12 { "P" } else { "A" };
    Some(match key {
        "HH24" => Shown::Number(clock.hour, 2),
        "HH12" | "HH" => Shown::Number(if clock.hour % 12 == 0 { 12 } else { clock.hour % 12 }, 2),
        "MI" => Shown::Number(clock.minute, 2),
        "SS" => Shown::Number(second, 2),
        "SSSS" | "SSSSS" => Shown::Number(clock.hour * 3600 + clock.minute * 60 + second, 0),
        "MS" => digits(3),
        "US" => digits(6),
        "AM" | "PM" => Shown::Word(format!("{half}M"), 0),
        "A.M." | "P.M." => Shown::Word(format!("{half}.M."), 0),
        "FX" => Shown::Word(String::new(), 0),
        _ => digits(key.strip_prefix("FF")?.parse().ok()?),
    })
}

fn interval_field(key: &str, parts: Civil, fill_mode: bool) -> Result<Shown> {
    // A minus takes the place of a digit in these.
    let days = |days: i64, width: usize| match fill_mode {
        true => Shown::Number(days, 0),
        false => Shown::Digits(format!("{days:0width$}")),
    };
    // A negative year takes room for its sign, even if its last digits are all zeros.
    let last_digits = |count: usize| {
        let digits = parts.year % 10i64.pow(count as u32);
        Shown::Number(digits, count + usize::from(parts.year < 0 && digits == 0))
    };
    Ok(match key {
        "YYYY" => Shown::Number(parts.year, 4),
        "YYY" | "YY" => last_digits(key.len()),
        "Y" => Shown::Digits((parts.year % 10).to_string()),
        "MM" => Shown::Number(parts.month, 2),
        "DD" => days(parts.day, 2),
        "DDD" => days((parts.year * 12 + parts.month) * 30 + parts.day, 3),
        "MONTH" | "MON" | "DAY" | "DY" | "D" | "ID" | "AD" | "BC" | "A.D." | "B.C." | "TZ"
        | "TZH" | "TZM" | "OF" => {
            bail!(INVALID_DATETIME_FORMAT, "invalid format specification for an interval value")
        }
        _ => return Err(SqlError::unsupported(format_args!("the pattern {key} for an interval"))),
    })
}

fn date_field(key: &str, date: Civil) -> Option<Shown> {
    let (year, is_bc) = date.era_year();
    let last_digits = |year: i64| match key.len() {
        4 => Shown::Number(year, 4),
        count => Shown::Number(year % 10i64.pow(count as u32), count),
    };
    let month = date.month as usize - 1;
    let weekday = || WEEKDAYS[date.weekday() as usize];
    Some(match key {
        "YYYY" | "YYY" | "YY" | "Y" => last_digits(year),
        "IYYY" | "IYY" | "IY" | "I" => last_digits(Civil::new_year(date.iso_week().0).era_year().0),
        "Y,YYY" => Shown::Digits(format!("{},{:03}", year / 1000, year % 1000)),
        "CC" => Shown::Number((year + 99) / 100 * if is_bc { -1 } else { 1 }, 2),
        "AD" | "BC" => Shown::Word(if is_bc { "BC" } else { "AD" }.into(), 0),
        "A.D." | "B.C." => Shown::Word(if is_bc { "B.C." } else { "A.D." }.into(), 0),
        "Q" => Shown::Number((date.month + 2) / 3, 1),
        "MM" => Shown::Number(date.month, 2),
        "MONTH" => Shown::Word(MONTHS[month].into(), 9),
        "MON" => Shown::Word(MONTHS[month][..3].into(), 3),
        "RM" => Shown::Word(ROMAN_MONTHS[month].into(), 4),
        "WW" => Shown::Number((date.day_of_year() + 6) / 7, 2),
        "IW" => Shown::Number(date.iso_week().1, 2),
        "W" => Shown::Number((date.day + 6) / 7, 1),
        "DDD" => Shown::Number(date.day_of_year(), 3),
        "IDDD" => Shown::Number((date.iso_week().1 - 1) * 7 + date.iso_weekday(), 3),
        "DD" => Shown::Number(date.day, 2),
        "D" => Shown::Number(date.weekday() + 1, 1),
        "ID" => Shown::Number(date.iso_weekday(), 1),
        "DAY" => Shown::Word(weekday().into(), 9),
        "DY" => Shown::Word(weekday()[..3].into(), 3),
        "J" => Shown::Number(date.days() - FIRST_DAY, 0),
        _ => return None,
    })
}

fn zone_field(key: &str, value: &Value, zone: &TimeZone, fill_mode: bool) -> Shown {
    let (east, abbreviation) = match *value {
        Value::TimestampTz(utc) => (zone.offset_at(utc), zone.abbreviation_at(utc)),
        _ => (0, String::new()),
    };
    let word = match key {
        "OF" => {
            let sign = if east < 0 { '-' } else { '+' };
            let minutes = east.abs() / 60;
            let hours = format!("{sign}{:01$}", minutes / 60, if fill_mode { 1 } else { 2 });
            if east % 3600 == 0 { hours } else { format!("{hours}:{:02}", minutes % 60) }
        }
        "TZH" => Offset(east).to_string()[..3].into(),
        "TZM" => format!("{:02}", east.abs() / 60 % 60),
        _ => abbreviation,
    };
    Shown::Word(word, 0)
}
