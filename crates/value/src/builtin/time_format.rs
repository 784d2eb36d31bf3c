//! Dates and times by template: `to_char`, `to_date` and `to_timestamp`.

use super::{Args, Registry};
use crate::datetime::{
    Civil, Clock, FIRST_DAY, MICROS_PER_SECOND, MONTHS, Offset, WEEKDAYS, check_date, is_finite,
    timestamp_at,
};
use crate::{Context, Result, SqlError, TimeZone, Value, bail, error};

/// Longer patterns come before those that they start with. Each may also be in lower case.
const PATTERNS: &str = "A.D. A.M. AD AM B.C. BC CC DAY Day DDD DD DY Dy D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH \
    IDDD ID IW IYYY IYY IY I J MI MM MONTH Month MON Mon MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W \
    Y,YYY YYYY YYY YY Y";

pub(super) fn register(r: &mut Registry) {
    for ty in ["timestamp", "timestamptz", "interval"] {
        r.scalar(format!("to_char({ty}, text) text"), to_char).stable();
    }
    r.scalar("to_date(text, text) date", |_, a| {
        check_date(scan(a.str(0)?, a.str(1)?)?.days()?).map(Value::Date)
    })
    .stable();
    r.scalar("to_timestamp(text, text) timestamptz", |cx, a| {
        let fields = scan(a.str(0)?, a.str(1)?)?;
        let zone =
            fields.east.map_or_else(|| cx.time_zone.clone(), |east| TimeZone::fixed(east as i32));
        zone.to_utc(timestamp_at(fields.days()?, fields.time()?)?).map(Value::TimestampTz)
    })
    .stable();
}

#[derive(Clone, Copy)]
enum Token<'a> {
    Literal(char),
    Field {
        /// In upper case, unless it is capitalised.
        name: &'static str,
        written: &'a str,
        /// `FM`: no padding.
        compact: bool,
        /// `TH` or `th`.
        ordinal: Option<&'a str>,
    },
}

fn tokens(mut template: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    let mut quoted = false;
    while let Some(first) = template.chars().next() {
        let prefix = ["FM", "fm", "TM", "tm"]
            .into_iter()
            .find(|prefix| !quoted && template.starts_with(prefix));
        let rest = &template[prefix.map_or(0, str::len)..];
        let starts =
            |name: &&str| rest.starts_with(name) || rest.starts_with(&name.to_ascii_lowercase());
        if let Some(name) = PATTERNS.split(' ').find(starts).filter(|_| !quoted) {
            let (written, rest) = rest.split_at(name.len());
            let ordinal = rest.get(..2).filter(|suffix| matches!(*suffix, "TH" | "th"));
            let is_name = name.len() > 1 && "DAY DY MONTH".contains(&name.to_ascii_uppercase());
            let compact = prefix.is_some_and(|prefix| is_name || prefix.eq_ignore_ascii_case("fm"));
            tokens.push(Token::Field { name, written, compact, ordinal });
            template = &rest[ordinal.map_or(0, str::len)..];
        } else if prefix.is_some() {
            template = rest;
        } else {
            let mut chars = template.chars();
            let escapes =
                first == '\\' && template.len() > 1 && (quoted || template[1..].starts_with('"'));
            match chars.nth(usize::from(escapes)) {
                Some('"') if !escapes => quoted = !quoted,
                c => tokens.extend(c.map(Token::Literal)),
            }
            template = chars.as_str();
        }
    }
    tokens
}

/// What a field shows, before padding.
enum Shown {
    /// With its width.
    Number(i64, usize),
    Word(String, usize),
}

fn to_char(context: &Context, args: &[Value]) -> Result<Value> {
    let (value, template) = (&args[0], args.str(1)?);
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
    let mut out = String::new();
    for token in tokens(template) {
        let Token::Field { name, written, compact, ordinal } = token else {
            out.extend(if let Token::Literal(c) = token { Some(c) } else { None });
            continue;
        };
        let key = name.to_ascii_uppercase();
        let shown = match (clock_field(&key, clock), value) {
            (Some(shown), _) => shown,
            (None, Value::Interval(_)) => interval_field(&key, date)?,
            (None, _) => date_field(&key, date)
                .unwrap_or_else(|| zone_field(&key, value, &context.time_zone)),
        };
        match shown {
            Shown::Number(number, width) => {
                let width = if compact && !"MS US FF".contains(&key[..key.len().min(2)]) {
                    0
                } else {
                    width + usize::from(number < 0)
                };
                out.push_str(&format!("{number:0width$}"));
                out.extend(ordinal.map(|written| in_case_of(written, ordinal_suffix(number))));
            }
            Shown::Word(word, width) => {
                let width = if compact { 0 } else { width };
                out.push_str(&format!("{:width$}", in_case_of(written, &word)));
            }
        }
    }
    Ok(out.into())
}

fn in_case_of(pattern: &str, word: &str) -> String {
    match (pattern.contains(char::is_uppercase), pattern.contains(char::is_lowercase)) {
        (true, true) => word.into(),
        (true, false) => word.to_ascii_uppercase(),
        (false, _) => word.to_ascii_lowercase(),
    }
}

fn ordinal_suffix(number: i64) -> &'static str {
    match (number.abs() / 10 % 10, number.abs() % 10) {
        (1, _) | (_, 0 | 4..) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        _ => "rd",
    }
}

fn clock_field(key: &str, clock: Clock) -> Option<Shown> {
    let (second, fraction) = (clock.micros / MICROS_PER_SECOND, clock.micros % MICROS_PER_SECOND);
    let digits = |count: u32| Shown::Number(fraction / 10i64.pow(6 - count), count as usize);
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

fn interval_field(key: &str, parts: Civil) -> Result<Shown> {
    Ok(match key {
        "YYYY" => Shown::Number(parts.year, 4),
        "YY" => Shown::Number(parts.year % 100, 2),
        "MM" => Shown::Number(parts.month, 2),
        "DD" if parts.day < 0 => Shown::Word(parts.day.to_string(), 0),
        "DD" => Shown::Number(parts.day, 2),
        _ => return Err(SqlError::unsupported(format_args!("the pattern {key} for an interval"))),
    })
}

fn date_field(key: &str, date: Civil) -> Option<Shown> {
    const ROMAN: [&str; 12] =
        ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
    let ((year, is_bc), (iso_year, week)) = (date.era_year(), date.iso_week());
    let last_digits = |year: i64| match key.len() {
        4 => Shown::Number(year, 4),
        count => Shown::Number(year % 10i64.pow(count as u32), count),
    };
    let (month, weekday) = (date.month as usize - 1, WEEKDAYS[date.weekday() as usize]);
    Some(match key {
        "YYYY" | "YYY" | "YY" | "Y" => last_digits(year),
        "IYYY" | "IYY" | "IY" | "I" => last_digits(Civil::new_year(iso_year).era_year().0),
        "Y,YYY" => Shown::Word(format!("{},{:03}", year / 1000, year % 1000), 0),
        "CC" => Shown::Number((year + 99) / 100 * if is_bc { -1 } else { 1 }, 2),
        "AD" | "BC" => Shown::Word(if is_bc { "BC" } else { "AD" }.into(), 0),
        "A.D." | "B.C." => Shown::Word(if is_bc { "B.C." } else { "A.D." }.into(), 0),
        "Q" => Shown::Number((date.month + 2) / 3, 1),
        "MM" => Shown::Number(date.month, 2),
        "MONTH" => Shown::Word(MONTHS[month].into(), 9),
        "MON" => Shown::Word(MONTHS[month][..3].into(), 3),
        "RM" => Shown::Word(ROMAN[month].into(), 4),
        "WW" => Shown::Number((date.day_of_year() + 6) / 7, 2),
        "IW" => Shown::Number(week, 2),
        "W" => Shown::Number((date.day + 6) / 7, 1),
        "DDD" => Shown::Number(date.day_of_year(), 3),
        "IDDD" => Shown::Number((week - 1) * 7 + date.iso_weekday(), 3),
        "DD" => Shown::Number(date.day, 2),
        "D" => Shown::Number(date.weekday() + 1, 1),
        "ID" => Shown::Number(date.iso_weekday(), 1),
        "DAY" => Shown::Word(weekday.into(), 9),
        "DY" => Shown::Word(weekday[..3].into(), 3),
        "J" => Shown::Number(date.days() - FIRST_DAY, 0),
        _ => return None,
    })
}

fn zone_field(key: &str, value: &Value, zone: &TimeZone) -> Shown {
    let (east, abbreviation) = match *value {
        Value::TimestampTz(utc) => (zone.offset_at(utc), zone.abbreviation_at(utc)),
        _ => (0, String::new()),
    };
    let word = match key {
        "OF" => Offset(east / 60 * 60).to_string(),
        "TZH" => Offset(east).to_string()[..3].into(),
        "TZM" => format!("{:02}", east.abs() / 60 % 60),
        _ => abbreviation,
    };
    Shown::Word(word, 0)
}

/// What a template found in the text. A part of the date that is zero was not given.
#[derive(Default)]
struct Scanned {
    year: i64,
    month: i64,
    day: i64,
    hour: i64,
    minute: i64,
    second: i64,
    micros: i64,
    /// Set if the hours run from 1 to 12.
    is_pm: Option<bool>,
    east: Option<i64>,
}

impl Scanned {
    fn days(&self) -> Result<i64> {
        let date = Civil { year: self.year, month: self.month.max(1), day: self.day.max(1) };
        if !date.is_valid() {
            bail!(DATETIME_FIELD_OVERFLOW, "date field value out of range");
        }
        self.time().map(|_| date.days())
    }

    fn time(&self) -> Result<i64> {
        let hour = match (self.is_pm, self.hour) {
            (None, hour) => hour,
            (Some(is_pm), hour @ 1..=12) => hour % 12 + if is_pm { 12 } else { 0 },
            (_, hour) => {
                bail!(INVALID_DATETIME_FORMAT, "hour \"{hour}\" is invalid for the 12-hour clock")
            }
        };
        if hour > 23 || self.minute > 59 || self.second > 59 || self.micros >= MICROS_PER_SECOND {
            bail!(DATETIME_FIELD_OVERFLOW, "time field value out of range");
        }
        Ok(((hour * 60 + self.minute) * 60 + self.second) * MICROS_PER_SECOND + self.micros)
    }
}

fn scan(mut text: &str, template: &str) -> Result<Scanned> {
    let tokens = tokens(template);
    let mut found = Scanned::default();
    let mut skipped = ' ';
    for (index, token) in tokens.iter().enumerate() {
        text = if matches!(token, Token::Literal(' ')) { text } else { text.trim_start() };
        let Some(next) = text.chars().next() else { break };
        match *token {
            Token::Literal(c) if !c.is_alphanumeric() && next.is_alphanumeric() => {}
            Token::Literal(_) => (skipped, text) = (next, &text[next.len_utf8()..]),
            Token::Field { name, compact, ordinal, .. } => {
                let is_number = |name: &str| {
                    !"MONTH DAY DY AM PM TZH".contains(&name.to_ascii_uppercase()) || name == "D"
                };
                let adjoins = matches!(tokens.get(index + 1), Some(Token::Field { name, .. }) if is_number(name));
                let fixed_width = adjoins && !compact && ordinal.is_none();
                found.read(&name.to_ascii_uppercase(), &mut text, fixed_width, skipped)?;
                text = ordinal.and_then(|_| text.get(2..)).unwrap_or(text);
            }
        }
    }
    Ok(found)
}

impl Scanned {
    fn read(&mut self, key: &str, text: &mut &str, fixed_width: bool, skipped: char) -> Result<()> {
        let invalid = || error!(INVALID_DATETIME_FORMAT, "invalid value for \"{key}\"");
        let mut word = |names: &[&str], length: usize| {
            let index = names.iter().position(|name| {
                let name = &name[..length.min(name.len())];
                let rest = text
                    .split_at_checked(name.len())
                    .filter(|(start, _)| start.eq_ignore_ascii_case(name));
                rest.map(|(_, rest)| *text = rest).is_some()
            });
            index.map(|index| index as i64).ok_or_else(invalid)
        };
        let width = match key {
            "MONTH" | "MON" => {
                return word(&MONTHS, if key == "MON" { 3 } else { 9 })
                    .map(|index| self.month = index + 1);
            }
            "DAY" | "DY" => return word(&WEEKDAYS, if key == "DY" { 3 } else { 9 }).map(drop),
            "AM" | "PM" => {
                return word(&["am", "pm"], 2).map(|index| self.is_pm = Some(index == 1));
            }
            "YYYY" => 4,
            "MS" => 3,
            "US" => 6,
            "YY" | "MM" | "DD" | "HH24" | "HH12" | "HH" | "MI" | "SS" | "TZH" | "TZM" => 2,
            _ => return Err(SqlError::unsupported(format_args!("reading the pattern {key}"))),
        };
        let is_west = text.starts_with('-') || (skipped == '-' && !text.starts_with('+'));
        if key == "TZH" {
            *text = crate::wire::split_sign(text).1;
        } else if text.starts_with(['-', '+']) {
            return Err(SqlError::unsupported(format_args!(
                "a signed number for the pattern {key}"
            )));
        }
        let count = text
            .bytes()
            .take(if fixed_width { width } else { usize::MAX })
            .take_while(u8::is_ascii_digit)
            .count();
        if count == 0 || (fixed_width && count < width) {
            return Err(invalid());
        }
        let number = text[..count].parse::<i32>().map(i64::from);
        let number = number
            .map_err(|_| error!(DATETIME_FIELD_OVERFLOW, "value for \"{key}\" is out of range"))?;
        *text = &text[count..];
        match key {
            "YY" if count < 4 && number < 100 => {
                self.year = number + if number < 70 { 2000 } else { 1900 }
            }
            "YYYY" | "YY" => self.year = number,
            "MM" => self.month = number,
            "DD" => self.day = number,
            "HH24" => self.hour = number,
            "HH12" | "HH" => (self.hour, self.is_pm) = (number, self.is_pm.or(Some(false))),
            "MI" => self.minute = number,
            "SS" => self.second = number,
            "MS" | "US" => self.micros += number * 10i64.pow((6 - count.min(width)) as u32),
            "TZH" if number < 16 => self.east = Some(number * if is_west { -3600 } else { 3600 }),
            "TZM" if number < 60 => {
                self.east = Some(
                    self.east.unwrap_or(0)
                        + number * if self.east.is_some_and(|east| east < 0) { -60 } else { 60 },
                )
            }
            _ => return Err(invalid()),
        }
        Ok(())
    }
}
