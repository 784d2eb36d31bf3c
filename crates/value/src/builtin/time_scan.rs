//! `to_date` and `to_timestamp`: reading a date and a time by a template.
//!
//! The text is first scanned into [`Fields`], which are then combined. PostgreSQL is lenient in both
//! steps, and applications rely on just how: a stricter or looser reading gives another date, not an
//! error. The differential test `templates` compares the two on generated templates and texts.

use super::time_combine::{Calendar, Fields, Moment};
use super::time_template::{Pattern, ROMAN_MONTHS, Token, is_separator, tokens};
use super::{Args, Registry};
use crate::datetime::{MONTHS, WEEKDAYS, check_date, check_timestamp, timestamp_at};
use crate::{Context, Result, SqlError, Value, bail, error, state, wire};

pub(super) fn register(r: &mut Registry) {
    r.scalar("to_date(text, text) date", |_, a| {
        check_date(scan(a.str(0)?, a.str(1)?)?.combine()?.days).map(Value::Date)
    })
    .stable();
    r.scalar("to_timestamp(text, text) timestamptz", to_timestamp).stable();
}

fn to_timestamp(context: &Context, args: &[Value]) -> Result<Value> {
    let fields = scan(args.str(0)?, args.str(1)?)?;
    let Moment { days, micros, zone } = fields.combine()?;
    let utc = zone.as_ref().unwrap_or(&context.time_zone).to_utc(timestamp_at(days, micros)?)?;
    let unit = 10i64.pow(6 - fields.precision.unwrap_or(6));
    let rounded = (utc + utc.signum() * (unit / 2)) / unit * unit;
    check_timestamp(rounded.into()).map(Value::TimestampTz)
}

fn scan(text: &str, template: &str) -> Result<Fields> {
    let tokens = tokens(template);
    let mut input = Input { text, at: 0, surplus: 0 };
    let mut fields = Fields::default();
    // After `FX`, each character of the template stands for exactly one of the text.
    let mut is_exact = false;
    for (index, token) in tokens.iter().enumerate() {
        if input.rest().is_empty() {
            break;
        }
        match token {
            Token::Pattern(pattern) if pattern.key == "FX" => is_exact = true,
            Token::Pattern(pattern) => {
                let is_delimited = is_delimited(pattern, tokens.get(index + 1));
                if !is_exact {
                    input.skip_spaces();
                }
                fields.read(pattern, &mut input, is_delimited)?;
                if !is_exact {
                    input.surplus = 0;
                    input.skip_spaces();
                }
            }
            _ if is_exact => input.skip_character(),
            _ => {
                if index == 0 {
                    input.skip_spaces();
                }
                input.pass_over(token);
            }
        }
    }
    Ok(fields)
}

/// Whether a number runs to its last digit. If another follows at once, it has its pattern's width.
fn is_delimited(pattern: &Pattern, next: Option<&Token>) -> bool {
    let digit_follows = match next {
        Some(Token::Pattern(next)) => is_number(&next.key),
        Some(Token::Literal(c)) => c.is_ascii_digit(),
        Some(Token::Separator(_)) | None => false,
    };
    pattern.fill_mode || pattern.ordinal.is_some() || !digit_follows
}

fn is_number(key: &str) -> bool {
    const OTHERS: &str = "A.D. A.M. AD AM B.C. BC DAY DY FX MONTH MON OF P.M. PM RM TZ TZH";
    !OTHERS.split(' ').any(|other| other == key)
}

struct Input<'a> {
    text: &'a str,
    /// The bytes of `text` that have been read.
    at: usize,
    /// How many more characters have been skipped since the last field than the template has there.
    surplus: isize,
}

impl<'a> Input<'a> {
    fn rest(&self) -> &'a str {
        &self.text[self.at..]
    }

    fn skip_character(&mut self) {
        self.at += self.rest().chars().next().map_or(0, char::len_utf8);
    }

    fn skip_spaces(&mut self) {
        let count = leading_spaces(self.rest());
        self.at += count;
        self.surplus += count as isize;
    }

    /// Passes over the input that a separator or a literal stands for. A separator matches any
    /// separator or none. A literal matches any one character, which may be a space that was
    /// skipped already.
    fn pass_over(&mut self, token: &Token) {
        let takes_character = match token {
            Token::Separator(_) => self.rest().starts_with(is_separator),
            _ => self.surplus <= 0,
        };
        if takes_character {
            self.skip_character();
        } else {
            self.surplus -= 1;
        }
    }

    /// Gives the position among `names` of the first that the text starts with, in any case.
    fn word<'n>(&mut self, key: &str, names: impl IntoIterator<Item = &'n str>) -> Result<i64> {
        for (name, position) in names.into_iter().zip(0..) {
            if self.rest().get(..name.len()).is_some_and(|start| start.eq_ignore_ascii_case(name)) {
                self.at += name.len();
                return Ok(position);
            }
        }
        Err(invalid_value(key))
    }

    /// Reads a number of exactly `width` bytes if that is given, and otherwise of any length.
    fn number(&mut self, key: &str, width: Option<usize>) -> Result<i64> {
        let spaces = leading_spaces(self.rest());
        let rest = &self.rest()[spaces..];
        let sign = usize::from(rest.starts_with(['+', '-']));
        let digits = rest.bytes().skip(sign).take_while(u8::is_ascii_digit).count();
        let length = width.unwrap_or(sign + digits);
        // Where the width is fixed, PostgreSQL reads spaces that no number follows as zero.
        let has_no_number = digits == 0 || length <= sign;
        if has_no_number && spaces > 0 && width.is_some_and(|width| width <= rest.len()) {
            self.at += spaces;
            return Ok(0);
        }
        if has_no_number || length > sign + digits {
            return Err(invalid_value(key));
        }
        self.at += spaces + length;
        let number = rest[..length].parse::<i32>().map(i64::from);
        number.map_err(|_| error!(DATETIME_FIELD_OVERFLOW, "value for \"{key}\" is out of range"))
    }

    /// Reads the sign of a zone's offset. A minus that was skipped as a separator is the sign,
    /// unless the template asked for it.
    fn zone_sign(&mut self) -> i64 {
        let is_west = if self.rest().starts_with(['+', '-', ' ']) {
            self.skip_character();
            self.text[..self.at].ends_with('-')
        } else {
            self.surplus > 0 && self.text[..self.at].ends_with('-')
        };
        if is_west { -1 } else { 1 }
    }
}

fn leading_spaces(text: &str) -> usize {
    text.len() - text.trim_start_matches(wire::is_space).len()
}

fn invalid_value(key: &str) -> SqlError {
    error!(INVALID_DATETIME_FORMAT, "invalid value for \"{key}\"")
}

/// Sets a field, which may be given twice, but not with two values.
fn set(field: &mut i64, value: i64, key: &str) -> Result<()> {
    if *field != 0 && *field != value {
        bail!(
            INVALID_DATETIME_FORMAT,
            "conflicting values for \"{key}\" field in formatting string"
        );
    }
    *field = value;
    Ok(())
}

impl Fields {
    fn read(&mut self, pattern: &Pattern, input: &mut Input, is_delimited: bool) -> Result<()> {
        let key = pattern.key.as_str();
        self.note_calendar(key)?;
        match key {
            "TZ" | "OF" => Err(SqlError::unsupported(format_args!("reading the pattern {key}"))),
            "TZH" => {
                self.zone_sign = input.zone_sign();
                set(&mut self.zone_hour, input.number(key, (!is_delimited).then_some(2))?, key)
            }
            _ if !is_number(key) => self.read_word(key, input),
            _ => {
                match key {
                    "Y,YYY" => self.read_year_with_comma(input)?,
                    _ => self.read_number(key, input, is_delimited)?,
                }
                if pattern.ordinal.is_some() && key != "TZM" {
                    input.skip_character();
                    input.skip_character();
                }
                Ok(())
            }
        }
    }

    fn note_calendar(&mut self, key: &str) -> Result<()> {
        let calendar = match key {
            "Y,YYY" | "YYYY" | "YYY" | "YY" | "Y" | "MONTH" | "MON" | "MM" | "RM" | "WW" | "W"
            | "DDD" | "DD" | "D" => Calendar::Gregorian,
            "IYYY" | "IYY" | "IY" | "I" | "IW" | "IDDD" | "ID" => Calendar::IsoWeek,
            _ => return Ok(()),
        };
        if *self.calendar.get_or_insert(calendar) != calendar {
            return Err(error!(INVALID_DATETIME_FORMAT, "invalid combination of date conventions")
                .with_hint("Do not mix Gregorian and ISO week date conventions in a template."));
        }
        Ok(())
    }

    fn read_word(&mut self, key: &str, input: &mut Input) -> Result<()> {
        let short = |name: &'static str| &name[..3];
        self.has_12_hour_clock |= matches!(key, "AM" | "PM" | "A.M." | "P.M.");
        let (field, value) = match key {
            "AM" | "PM" => (&mut self.half_of_day, input.word(key, ["am", "pm"])?),
            "A.M." | "P.M." => (&mut self.half_of_day, input.word(key, ["a.m.", "p.m."])?),
            "AD" | "BC" => (&mut self.era, input.word(key, ["ad", "bc"])?),
            "A.D." | "B.C." => (&mut self.era, input.word(key, ["a.d.", "b.c."])?),
            "MONTH" => (&mut self.month, 1 + input.word(key, MONTHS)?),
            "MON" => (&mut self.month, 1 + input.word(key, MONTHS.map(short))?),
            // Going backward tries each numeral before those that it starts with.
            "RM" => (&mut self.month, 12 - input.word(key, ROMAN_MONTHS.into_iter().rev())?),
            _ => {
                let names = if key == "DY" { WEEKDAYS.map(short) } else { WEEKDAYS };
                set(&mut self.day_of_week, input.word(key, names)?, key)?;
                self.day_of_week += 1;
                return Ok(());
            }
        };
        set(field, value, key)
    }

    fn read_year_with_comma(&mut self, input: &mut Input) -> Result<()> {
        let key = "Y,YYY";
        // PostgreSQL 15 lets such a year overflow in silence.
        let too_large = || SqlError::unsupported("a year of over nine digits");
        let thousands = input.number(key, None).map_err(|error| match error.state {
            state::DATETIME_FIELD_OVERFLOW => too_large(),
            _ => error,
        })?;
        input.word(key, [","])?;
        input.at += leading_spaces(input.rest());
        let sign = usize::from(input.rest().starts_with(['+', '-']));
        let digits = input.rest().bytes().skip(sign).take_while(u8::is_ascii_digit).count();
        let year = thousands * 1000 + input.number(key, Some((sign + digits).min(3)))?;
        self.is_short_year = false;
        set(&mut self.year, i32::try_from(year).map_err(|_| too_large())?.into(), key)
    }

    fn read_number(&mut self, key: &str, input: &mut Input, is_delimited: bool) -> Result<()> {
        let precision = key.strip_prefix("FF").and_then(|digit| digit.parse::<u32>().ok());
        let width = match key {
            "HH12" | "HH24" | "TZM" => 2,
            "IDDD" | "MS" => 3,
            "ID" => 1,
            "US" => 6,
            _ => precision.map_or(key.len(), |digits| digits as usize),
        };
        let start = input.at;
        let number = input.number(key, (!is_delimited).then_some(width))?;
        let length = input.at - start;

        let mut quarter = 0;
        let field = match key {
            "CC" => &mut self.century,
            "YYYY" | "YYY" | "YY" | "Y" | "IYYY" | "IYY" | "IY" | "I" => &mut self.year,
            "Q" => &mut quarter,
            "MM" => &mut self.month,
            "WW" | "IW" => &mut self.week_of_year,
            "W" => &mut self.week_of_month,
            "DDD" | "IDDD" => &mut self.day_of_year,
            "DD" => &mut self.day_of_month,
            "D" | "ID" => &mut self.day_of_week,
            "J" => &mut self.julian_day,
            "HH" | "HH12" | "HH24" => &mut self.hour,
            "MI" => &mut self.minute,
            "SS" => &mut self.second,
            "SSSS" | "SSSSS" => &mut self.second_of_day,
            "MS" => &mut self.millis,
            "TZM" => &mut self.zone_minute,
            _ => &mut self.micros,
        };
        set(field, number, key)?;

        // The digits of a fraction are its first ones: `.5` is 500 milliseconds.
        let missing_digits = |all: usize| 10i64.pow(all.saturating_sub(length) as u32);
        match key {
            "YYYY" | "YYY" | "YY" | "Y" | "IYYY" | "IYY" | "IY" | "I" => {
                self.is_short_year = width <= 2;
                if width < 4 && length < 4 {
                    self.year = year_nearest_2020(number);
                }
            }
            "ID" => self.day_of_week = if number >= 7 { 1 } else { number + 1 },
            "HH" | "HH12" => self.has_12_hour_clock = true,
            "MS" => self.millis *= missing_digits(3),
            "TZM" if self.zone_sign == 0 => self.zone_sign = 1,
            _ if key == "US" || precision.is_some() => {
                self.micros *= missing_digits(6);
                self.precision = precision.or(self.precision);
            }
            _ => {}
        }
        Ok(())
    }
}

fn year_nearest_2020(last_digits: i64) -> i64 {
    last_digits
        + match last_digits {
            ..70 | 100..520 => 2000,
            70..100 => 1900,
            520..1000 => 1000,
            _ => 0,
        }
}
