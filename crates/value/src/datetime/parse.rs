//! Reading dates and times: ISO 8601, numbers in the order of `DateStyle`, and months by name.

use super::{
    Civil, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND, MONTHS, TimeZone,
    UNIX_EPOCH, WEEKDAYS, check_date, date_of, timestamp_at,
};
use crate::{Context, Result, SqlError, Type, Value, error, state, wire};

/// Longer text is no date, and is not looked at.
const MAX_BYTES: usize = 200;

pub(crate) fn parse(context: &Context, ty: &Type, text: &str) -> Result<Value> {
    // PostgreSQL passes over quotes, which come along when a value is cut out of a partition's bound.
    let text = text.trim_matches(['\'', '"']);
    read(context, ty, text).map_err(|fault| match fault {
        Fault::Syntax if may_be_unusual(ty, text) => {
            SqlError::unsupported(format_args!("the form of the {ty} \"{text}\""))
                .with_hint("Write it as in ISO 8601, such as 1999-01-08 04:05:06+02.")
        }
        Fault::Syntax => {
            error!(INVALID_DATETIME_FORMAT, "invalid input syntax for type {ty}: \"{text}\"")
        }
        Fault::Range => {
            let error =
                error!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"{text}\"");
            let mut reversed = context.clone();
            reversed.day_first ^= true;
            match read(&reversed, ty, text) {
                Ok(_) => error.with_hint("Perhaps you need a different \"datestyle\" setting."),
                Err(_) => error,
            }
        }
        Fault::Other(error) => error,
    })
}

/// Whether PostgreSQL might read a text that we cannot. It would not read one that has a word
/// which means nothing, or too few fields.
fn may_be_unusual(ty: &Type, text: &str) -> bool {
    const MARKS: &str = "j jd julian y m d h mm s t dow doy isodow isoyear dst epoch infinity now \
        today tomorrow yesterday allballs weds";
    let text = text.to_ascii_lowercase();
    let mut fields = 0;
    let mut is_marked = false;
    let mut rest = text.as_str();
    while let Some(start) = rest.find(|c: char| c.is_ascii_alphanumeric()) {
        let (digits, after_digits) = span(&rest[start..], |c| c.is_ascii_digit());
        let (word, after_word) = span(&rest[start..], |c| c.is_ascii_alphabetic());
        rest = if word.is_empty() { after_digits } else { after_word };
        if word.is_empty() {
            fields += 1;
            // Five digits alone are a spreadsheet's serial number, and no date.
            let is_plain = matches!(digits.len(), 1 | 2 | 4)
                || digits.len() == 5 && digits == wire::trim(&text);
            is_marked |= !is_plain || *ty == Type::Time;
        } else if month(word).is_some() {
            fields += 1;
        } else if MARKS.split_whitespace().any(|mark| mark == word) {
            is_marked = true;
        } else if Parts::default().take_word(word).is_err_and(|it| matches!(it, Fault::Syntax)) {
            // It may yet be the start of a zone's name, or of its rules.
            if !rest.starts_with(|c: char| c.is_ascii_digit() || "+-/._".contains(c)) {
                return false;
            }
            rest = rest.trim_start_matches(|c| !wire::is_space(c));
        }
    }
    text.is_ascii() && (is_marked || fields >= 3)
}

enum Fault {
    Syntax,
    Range,
    Other(SqlError),
}

impl From<SqlError> for Fault {
    fn from(error: SqlError) -> Fault {
        Fault::Other(error)
    }
}

fn read(context: &Context, ty: &Type, text: &str) -> Result<Value, Fault> {
    if text.len() > MAX_BYTES || !text.is_ascii() {
        return Err(Fault::Syntax);
    }
    let text = wire::trim(text).to_ascii_lowercase();
    let now = context.time_zone.wall_clock(context.transaction_time);
    // Special words such as `now` and `epoch` stand for a whole value.
    let fixed = match (text.as_str(), ty) {
        ("now", Type::Time) => return Ok(Value::Time(now.rem_euclid(MICROS_PER_DAY))),
        ("now", Type::TimestampTz) => Some(context.transaction_time),
        (_, Type::Time) => None,
        ("now", _) => Some(now),
        ("epoch", _) => Some(UNIX_EPOCH),
        ("infinity", _) => Some(i64::MAX),
        ("-infinity", _) => Some(i64::MIN),
        _ => None,
    };
    match (fixed, ty) {
        (Some(micros), Type::Date) => return Ok(Value::Date(date_of(micros))),
        (Some(micros), Type::Timestamp) => return Ok(Value::Timestamp(micros)),
        (Some(micros), _) => return Ok(Value::TimestampTz(micros)),
        (None, _) => {}
    }

    // Otherwise, read the fields one at a time.
    let mut parts = Parts {
        today: date_of(now).into(),
        day_first: context.day_first,
        time_first: *ty == Type::Time,
        ..Parts::default()
    };
    let mut rest = text.as_str();
    while !rest.is_empty() {
        rest = parts.take(rest)?.trim_start_matches(is_gap);
        parts.has_fields = true;
    }
    // Combine the fields into a value of the wanted type.
    let time = parts.time_of_day()?;
    if *ty == Type::Time {
        parts.check_for_time()?;
        return time.map(Value::Time).ok_or(Fault::Syntax);
    }
    let days = parts.date()?;
    let local = || timestamp_at(days, time.unwrap_or(0));
    Ok(match ty {
        Type::Date => Value::Date(check_date(days)?),
        Type::Timestamp => Value::Timestamp(local()?),
        _ => {
            Value::TimestampTz(parts.zone.as_ref().unwrap_or(&context.time_zone).to_utc(local()?)?)
        }
    })
}

#[derive(Default)]
struct Parts<'a> {
    today: i64,
    day_first: bool,
    /// A bare number is a time rather than a date.
    time_first: bool,
    /// Some field has been read already.
    has_fields: bool,
    /// The date's numbers, as written.
    numbers: Vec<&'a str>,
    named_month: Option<i64>,
    named_day: Option<i64>,
    time: Option<i64>,
    is_pm: Option<bool>,
    /// Whether the year is BC, or `None` if no era is given.
    is_bc: Option<bool>,
    has_weekday: bool,
    zone: Option<TimeZone>,
}

fn set<T>(slot: &mut Option<T>, value: T) -> Result<(), Fault> {
    slot.replace(value).map_or(Ok(()), |_| Err(Fault::Syntax))
}

fn is_gap(c: char) -> bool {
    c == ',' || wire::is_space(c)
}

fn span(text: &str, test: impl Fn(u8) -> bool) -> (&str, &str) {
    text.split_at(text.bytes().take_while(|&c| test(c)).count())
}

fn number(digits: &str) -> Result<i64, Fault> {
    if digits.is_empty() || !digits.bytes().all(|c| c.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse::<i32>().map(i64::from).map_err(|_| Fault::Range)
}

fn abbreviates(word: &str, name: &str) -> bool {
    let known = word.len() == 3
        || word.len() == name.len()
        || matches!(word, "sept" | "tues" | "thur" | "thurs");
    known && name.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
}

fn month(word: &str) -> Option<i64> {
    MONTHS.iter().position(|name| abbreviates(word, name)).map(|index| index as i64 + 1)
}

impl<'a> Parts<'a> {
    fn has_date(&self) -> bool {
        self.named_day.is_some()
            || self.numbers.len() + usize::from(self.named_month.is_some()) >= 3
    }

    /// Reads one field, and returns what follows it.
    fn take(&mut self, text: &'a str) -> Result<&'a str, Fault> {
        let (digits, after_digits) = span(text, |c| c.is_ascii_digit());
        let (word, after_word) = span(text, |c| c.is_ascii_alphabetic());
        if text.starts_with(['+', '-']) {
            let (offset, rest) = span(text[1..].trim_start(), |c| c.is_ascii_digit() || c == b':');
            let seconds = zone_offset(offset)?;
            set(
                &mut self.zone,
                TimeZone::fixed(if text.starts_with('-') { -seconds } else { seconds }),
            )?;
            Ok(rest)
        } else if !digits.is_empty() && (after_digits.starts_with(':') || self.has_date()) {
            self.take_time(text)
        } else if after_digits.starts_with(['-', '/'])
            || (after_digits.starts_with('.') && !self.time_first)
            || (month(word).is_some() && after_word.starts_with(['-', '/']))
        {
            self.take_date(text)
        } else if !digits.is_empty() && self.time_first {
            self.take_time(text)
        } else if !digits.is_empty() {
            match digits.len() {
                length @ (6 | 8) if self.numbers.is_empty() && self.named_month.is_none() => {
                    self.numbers = vec![
                        &digits[..length - 4],
                        &digits[length - 4..length - 2],
                        &digits[length - 2..],
                    ];
                    self.year_first()
                }
                // Among other numbers, these would be a time or a day of the year.
                6.. => return Err(Fault::Syntax),
                3 if matches!(self.numbers[..], [year] if year.len() > 2)
                    && self.named_month.is_none() =>
                {
                    return Err(Fault::Syntax);
                }
                _ => self.numbers.push(digits),
            }
            Ok(after_digits)
        } else {
            self.take_word(text)
        }
    }

    /// `yymmdd` is the one form with a short year first; elsewhere that comes last.
    fn year_first(&mut self) {
        if self.numbers[0].len() == 2 {
            self.numbers.rotate_left(1);
            self.day_first = false;
        }
    }

    fn take_date(&mut self, mut text: &'a str) -> Result<&'a str, Fault> {
        // Only a zone may come before a date whose parts are joined.
        let is_late =
            self.time.is_some() || self.is_pm.is_some() || self.is_bc.is_some() || self.has_weekday;
        if is_late || (self.time_first && self.has_fields) {
            return Err(Fault::Syntax);
        }
        let separator = text.chars().find(|c| "-/.".contains(*c)).ok_or(Fault::Syntax)?;
        for index in 0..3 {
            if index > 0 {
                text = text.strip_prefix(separator).ok_or(Fault::Syntax)?;
            }
            let part;
            if text.starts_with(|c: char| c.is_ascii_digit()) {
                (part, text) = span(text, |c| c.is_ascii_digit());
                self.numbers.push(part);
            } else {
                (part, text) = span(text, |c| c.is_ascii_alphabetic());
                let month = month(part).filter(|_| index < 2);
                set(&mut self.named_month, month.ok_or(Fault::Syntax)?)?;
            }
        }
        // Letters that touch a date with a named month are taken to be part of it.
        if self.named_month.is_some() && text.starts_with(|c: char| c.is_ascii_alphabetic()) {
            return Err(Fault::Syntax);
        }
        // In a `time`, a date must be followed by a time with colons.
        let after_hour = span(text.trim_start_matches(is_gap), |c| c.is_ascii_digit()).1;
        if self.time_first && !after_hour.starts_with(':') {
            return Err(Fault::Syntax);
        }
        Ok(text)
    }

    fn take_time(&mut self, text: &'a str) -> Result<&'a str, Fault> {
        let (clock, rest) = span(text, |c| c.is_ascii_digit() || c == b':');
        let (fraction, rest) = if rest.starts_with('.') {
            span(rest, |c| c.is_ascii_digit() || c == b'.')
        } else {
            ("", rest)
        };
        let (hour, minute, second) = match clock.split(':').collect::<Vec<_>>()[..] {
            [all] if all.len() == 6 => (&all[..2], &all[2..4], &all[4..]),
            [all] if all.len() == 4 => (&all[..2], &all[2..], "0"),
            [minute, second] if !fraction.is_empty() => ("0", minute, second),
            [hour, minute] => (hour, minute, "0"),
            [hour, minute, second] => (hour, minute, second),
            _ => return Err(Fault::Syntax),
        };
        let hour = number(hour)?;
        let minute = number(minute)?;
        let second = number(second)?;
        let fraction: f64 = format!("0{fraction}").parse().map_err(|_| Fault::Syntax)?;
        let micros =
            hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + second * MICROS_PER_SECOND;
        let micros = micros + (fraction * 1e6).round_ties_even() as i64;
        if minute > 59 || second > 60 || micros > MICROS_PER_DAY {
            // PostgreSQL lets a time without colons run over.
            let runs_over = !clock.contains(':') && !self.time_first;
            return Err(if runs_over { Fault::Syntax } else { Fault::Range });
        }
        set(&mut self.time, micros).map(|()| rest)
    }

    fn take_word(&mut self, text: &'a str) -> Result<&'a str, Fault> {
        let (word, rest) = span(text, |c| c.is_ascii_alphabetic());
        match word {
            "t" if rest.starts_with(|c: char| c.is_ascii_digit()) => {
                let is_in_place = if self.time_first { !self.has_date() } else { self.has_date() };
                return if is_in_place { self.take_time(rest) } else { Err(Fault::Syntax) };
            }
            "at" | "on" => {}
            "ad" | "bc" => set(&mut self.is_bc, word == "bc")?,
            "am" | "pm" => set(&mut self.is_pm, word == "pm")?,
            "allballs" => {
                set(&mut self.time, 0)?;
                set(&mut self.zone, TimeZone::UTC)?;
            }
            "yesterday" => set(&mut self.named_day, self.today - 1)?,
            "today" => set(&mut self.named_day, self.today)?,
            "tomorrow" => set(&mut self.named_day, self.today + 1)?,
            _ if WEEKDAYS.iter().any(|name| abbreviates(word, name)) => {
                if std::mem::replace(&mut self.has_weekday, true) {
                    return Err(Fault::Syntax);
                }
            }
            _ => {
                if let Some(month) = month(word) {
                    // After two numbers a month comes too late, unless the first is plainly a year.
                    if matches!(self.numbers[..], [first, _] if first.len() <= 2) {
                        return Err(Fault::Syntax);
                    }
                    return set(&mut self.named_month, month).map(|()| rest);
                }
                let (name, rest) =
                    span(text, |c| c.is_ascii_alphanumeric() || b"/_+-:".contains(&c));
                // Before the month and the day, a name with a slash is taken to be the date.
                let has_month_and_day = matches!((&self.numbers[..], self.named_month), ([day], Some(_)) if day.len() <= 2);
                if name.contains('/') && !has_month_and_day && !self.has_date() {
                    return Err(Fault::Syntax);
                }
                let zone = TimeZone::lookup(name).map_err(|error| {
                    match name.contains('/') || error.state == state::FEATURE_NOT_SUPPORTED {
                        true => Fault::Other(error),
                        false => Fault::Syntax,
                    }
                })?;
                return set(&mut self.zone, zone).map(|()| rest);
            }
        }
        Ok(rest)
    }

    /// Checks the fields of a `time`. It may start with a date, which is checked and dropped, but
    /// not with words for one.
    fn check_for_time(&self) -> Result<(), Fault> {
        if self.has_weekday || self.named_day.is_some() {
            return Err(Fault::Syntax);
        }
        if !self.numbers.is_empty() || self.named_month.is_some() {
            self.date()?;
        }
        Ok(())
    }

    fn time_of_day(&self) -> Result<Option<i64>, Fault> {
        const NOON: i64 = 12 * MICROS_PER_HOUR;
        match (self.time, self.is_pm) {
            (Some(micros), Some(_)) if micros >= NOON + MICROS_PER_HOUR => Err(Fault::Range),
            (Some(micros), Some(is_pm)) => Ok(Some(micros % NOON + if is_pm { NOON } else { 0 })),
            (None, Some(_)) => Err(Fault::Syntax),
            (time, _) => Ok(time),
        }
    }

    fn date(&self) -> Result<i64, Fault> {
        let is_bc = self.is_bc == Some(true);
        let (written_year, month, day) = match (&self.numbers[..], self.named_month, self.named_day)
        {
            ([], None, Some(days)) if !is_bc => return Ok(days),
            (&[year, month, day], None, None) if year.len() > 2 => (year, number(month)?, day),
            (&[day, month, year], None, None) if self.day_first => (year, number(month)?, day),
            (&[month, day, year], None, None) => (year, number(month)?, day),
            (&[year, day], Some(month), None) if year.len() > 2 => (year, month, day),
            (&[day, year], Some(month), None) => (year, month, day),
            (&[month], None, None) if month.len() <= 2 && !(1..=12).contains(&number(month)?) => {
                return Err(Fault::Range);
            }
            _ => return Err(Fault::Syntax),
        };
        let year = match number(written_year)? {
            year if written_year.len() <= 2 && !is_bc => year + if year < 70 { 2000 } else { 1900 },
            0 => return Err(Fault::Range),
            year if is_bc => 1 - year,
            year => year,
        };
        let date = Civil { year, month, day: number(day)? };
        if date.is_valid() { Ok(date.days()) } else { Err(Fault::Range) }
    }
}

/// Reads a zone that stands apart from its time. A signed offset is east of UTC, as in a literal.
pub(crate) fn offset_or_zone(text: &str) -> Result<TimeZone> {
    if text.starts_with(|c: char| c.is_ascii_digit()) {
        let error = error!(
            INVALID_PARAMETER_VALUE,
            "invalid input syntax for numeric time zone: \"{text}\""
        );
        return Err(
            error.with_hint("Numeric time zones must have \"-\" or \"+\" as first character.")
        );
    }
    match text.strip_prefix(['+', '-']).map(zone_offset) {
        Some(Ok(seconds)) if text.starts_with('-') => Ok(TimeZone::fixed(-seconds)),
        Some(Ok(seconds)) => Ok(TimeZone::fixed(seconds)),
        Some(Err(_)) => {
            Err(error!(INVALID_PARAMETER_VALUE, "invalid numeric time zone \"{text}\""))
        }
        None => TimeZone::lookup(text),
    }
}

/// Parses an offset of the form `h`, `hhmm`, `h:m` or `h:m:s` into seconds.
fn zone_offset(text: &str) -> Result<i32, Fault> {
    let (hours, minutes, seconds) = match text.split(':').collect::<Vec<_>>()[..] {
        [all] if all.len() > 2 => (&all[..all.len() - 2], &all[all.len() - 2..], "0"),
        [hours] => (hours, "0", "0"),
        [hours, minutes] => (hours, minutes, "0"),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Fault::Syntax),
    };
    match (number(hours)?, number(minutes)?, number(seconds)?) {
        (hours @ ..16, minutes @ ..60, seconds @ ..60) => {
            Ok((hours * 3600 + minutes * 60 + seconds) as i32)
        }
        _ => Err(error!(
            INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            "time zone displacement out of range: \"{text}\""
        )
        .into()),
    }
}
