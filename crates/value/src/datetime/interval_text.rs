//! Intervals as text. PostgreSQL's, the SQL standard's and ISO 8601's styles are read; the first
//! is written.

use std::fmt;

use super::interval::DAYS_PER_MONTH;
use super::{Clock, Interval, IntervalFields, MICROS_PER_DAY, Unit};
use crate::{Result, SqlError, error, wire};

const MAX_BYTES: usize = 256;

enum Fault {
    Syntax,
    /// PostgreSQL reads it in a way of its own.
    Unusual,
    Range,
}

pub(crate) fn parse_interval(text: &str, fields: IntervalFields) -> Result<Interval> {
    let mut sum = Sum::default();
    let outcome = match text.strip_prefix('P') {
        _ if text.len() > MAX_BYTES || !text.is_ascii() => Err(Fault::Syntax),
        Some(designators) => sum.read_iso(designators),
        None => sum.read_words(&text.to_ascii_lowercase(), fields),
    };
    let outcome = outcome.map_err(|fault| match fault {
        Fault::Syntax if may_be_unusual(text) => Fault::Unusual,
        fault => fault,
    });
    let narrow = |part: i128| i32::try_from(part).map_err(|_| Fault::Range);
    let parts = outcome.and_then(|()| {
        let micros = i64::try_from(sum.micros).map_err(|_| Fault::Range)?;
        Ok((
            i64::from(narrow(sum.years)?) * 12 + i64::from(narrow(sum.months)?),
            narrow(sum.days)?,
            micros,
        ))
    });
    match parts {
        Ok((months, days, micros)) => Interval::checked(months, days.into(), micros.into()),
        Err(Fault::Unusual) => {
            Err(SqlError::unsupported(format_args!("the form of the interval \"{text}\"")))
        }
        Err(Fault::Syntax) => Err(error!(
            INVALID_DATETIME_FORMAT,
            "invalid input syntax for type interval: \"{text}\""
        )),
        Err(Fault::Range) => {
            Err(error!(INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"{text}\""))
        }
    }
}

/// Whether PostgreSQL might read a text that we cannot: ISO 8601's alternative form, or one with
/// stray punctuation.
fn may_be_unusual(text: &str) -> bool {
    let is_stray = |c: char| c.is_ascii_punctuation() && !"+-.:@,".contains(c);
    let is_open = |word: &String| word.ends_with(':') || word.contains("::") || word.contains(":.");
    text.len() <= MAX_BYTES
        && text.contains(|c: char| c.is_ascii_digit())
        && (text.starts_with('P') || text.contains(is_stray) || words(text).iter().any(is_open))
}

/// Tells whether a word is two fields with no space between them.
fn is_run_together(word: &str) -> bool {
    word.contains('-') && word.contains(['.', ':'])
        || word.split_once('.').is_some_and(|(_, rest)| rest.contains(['.', ':']))
}

#[derive(Default)]
struct Sum {
    years: i128,
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each unit, since none may be given twice.
    seen: u32,
}

/// Returns a signed number's whole part and fraction.
fn quantity(text: &str) -> Result<(i128, f64), Fault> {
    let (negative, unsigned) = wire::split_sign(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if whole.len() + fraction.len() == 0
        || !whole.bytes().chain(fraction.bytes()).all(|c| c.is_ascii_digit())
    {
        return Err(Fault::Syntax);
    }
    let whole: i64 = format!("0{whole}").parse().map_err(|_| Fault::Range)?;
    let fraction: f64 = format!("0.{fraction}").parse().map_err(|_| Fault::Syntax)?;
    Ok(if negative { (-i128::from(whole), -fraction) } else { (whole.into(), fraction) })
}

impl Sum {
    fn add(&mut self, (whole, fraction): (i128, f64), unit: Unit) -> Result<(), Fault> {
        if self.seen & 1 << unit as u32 != 0 {
            return Err(Fault::Syntax);
        }
        self.seen |= 1 << unit as u32;
        match (unit, unit.micros(), unit.months()) {
            (_, Some(micros), _) => self.add_micros(whole, fraction, micros),
            (Unit::Day, ..) => self.add_days(whole, fraction),
            (Unit::Week, ..) => self.add_days(whole * 7, fraction * 7.0),
            (Unit::Month, ..) => {
                self.months += whole;
                self.add_days(0, fraction * DAYS_PER_MONTH as f64);
            }
            (_, _, Some(months @ 12..)) => {
                self.years += whole * i128::from(months / 12);
                self.months += (fraction * months as f64).round_ties_even() as i128;
            }
            _ => return Err(Fault::Syntax),
        }
        Ok(())
    }

    fn add_days(&mut self, whole: i128, more: f64) {
        self.days += whole + more as i128;
        self.add_micros(0, more.fract(), MICROS_PER_DAY);
    }

    fn add_micros(&mut self, whole: i128, fraction: f64, unit: i64) {
        let more = fraction * unit as f64;
        self.micros +=
            whole * i128::from(unit) + more as i128 + more.fract().round_ties_even() as i128;
    }

    /// Reads an interval's words from right to left, because a number takes its unit from what
    /// follows it.
    fn read_words(&mut self, text: &str, fields: IntervalFields) -> Result<(), Fault> {
        let mut unit = fields.finest();
        let mut ago = false;
        for word in words(text).into_iter().rev() {
            let (negative, unsigned) = wire::split_sign(&word);
            if word == "ago" {
                ago = true;
            } else if word.starts_with(|c: char| c.is_ascii_alphabetic()) {
                unit = Unit::parse(&word).ok_or(Fault::Syntax)?;
            } else if word.contains(':') && self.micros != 0 || is_run_together(unsigned) {
                return Err(Fault::Unusual);
            } else if word.contains(':') {
                self.read_clock(negative, unsigned, fields)?;
                unit = Unit::Day;
            } else if let Some((years, months)) = unsigned.split_once('-') {
                let years = quantity(years)?.0;
                let months = quantity(months)?.0;
                if !(0..12).contains(&months) {
                    return Err(Fault::Range);
                }
                self.add(
                    ((years * 12 + months) * if negative { -1 } else { 1 }, 0.0),
                    Unit::Month,
                )?;
            } else {
                self.add(quantity(&word)?, unit)?;
                unit = if unit == Unit::Hour { Unit::Day } else { unit };
            }
        }
        if ago {
            self.years = -self.years;
            self.months = -self.months;
            self.days = -self.days;
            self.micros = -self.micros;
        }
        if self.seen == 0 { Err(Fault::Syntax) } else { Ok(()) }
    }

    fn read_clock(
        &mut self,
        negative: bool,
        text: &str,
        fields: IntervalFields,
    ) -> Result<(), Fault> {
        let mut parts = text.split(':').map(quantity).collect::<Result<Vec<_>, _>>()?;
        if parts.len() == 2 {
            let no_hours = text.contains('.')
                || (fields.coarsest(), fields.finest()) == (Unit::Minute, Unit::Second);
            parts.insert(if no_hours { 0 } else { 2 }, (0, 0.0));
        }
        match parts[..] {
            [(_, 0.0), (0..60, 0.0), (0..=60, _)] => {}
            [(_, 0.0), (_, 0.0), _] => return Err(Fault::Range),
            _ => return Err(Fault::Syntax),
        }
        for ((whole, fraction), unit) in
            parts.into_iter().zip([Unit::Hour, Unit::Minute, Unit::Second])
        {
            self.add(if negative { (-whole, -fraction) } else { (whole, fraction) }, unit)?;
        }
        Ok(())
    }

    fn read_iso(&mut self, text: &str) -> Result<(), Fault> {
        let mut in_time = false;
        for part in text.split_inclusive(|c: char| c.is_ascii_alphabetic()) {
            let (number, designator) = part.split_at(part.len() - 1);
            let unit = match (designator, in_time) {
                ("T", false) if number.is_empty() => {
                    in_time = true;
                    continue;
                }
                ("Y", false) => Unit::Year,
                ("M", false) => Unit::Month,
                ("W", false) => Unit::Week,
                ("D", false) => Unit::Day,
                ("H", true) => Unit::Hour,
                ("M", true) => Unit::Minute,
                ("S", true) => Unit::Second,
                _ => return Err(Fault::Syntax),
            };
            self.add(quantity(number)?, unit)?;
        }
        if text.is_empty() { Err(Fault::Syntax) } else { Ok(()) }
    }
}

/// Splits text into runs of letters and runs of anything else. A sign stays with its number, even
/// across a space.
fn words(text: &str) -> Vec<String> {
    let mut words: Vec<String> = Vec::new();
    for piece in text.split(|c| wire::is_space(c) || c == '@' || c == ',') {
        for run in
            piece.as_bytes().chunk_by(|a, b| a.is_ascii_alphabetic() == b.is_ascii_alphabetic())
        {
            let run = String::from_utf8_lossy(run);
            match words.last_mut() {
                Some(sign) if sign == "-" || sign == "+" => sign.push_str(&run),
                _ => words.push(run.into()),
            }
        }
    }
    words
}

impl Interval {
    fn write_iso(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part =
            |count: i64, unit| if count == 0 { String::new() } else { format!("{count}{unit}") };
        let months = i64::from(self.months);
        let days = i64::from(self.days);
        write!(f, "P{}{}{}", part(months / 12, 'Y'), part(months % 12, 'M'), part(days, 'D'))?;
        if self.micros == 0 {
            return f.write_str(if (months, days) == (0, 0) { "T0S" } else { "" });
        }
        let minutes = self.micros / 60_000_000;
        let micros = self.micros % 60_000_000;
        write!(f, "T{}{}", part(minutes / 60, 'H'), part(minutes % 60, 'M'))?;
        if micros == 0 {
            Ok(())
        } else {
            write!(f, "{}S", crate::Numeric::scaled(micros.into(), 6).trim_scale())
        }
    }
}

/// The alternate form is ISO 8601's.
impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if f.alternate() {
            return self.write_iso(f);
        }
        let mut gap = "";
        let mut after_negative = false;
        for (count, unit) in
            [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")]
        {
            if count != 0 {
                let plus = if after_negative && count > 0 { "+" } else { "" };
                write!(f, "{gap}{plus}{count} {unit}{}", if count == 1 { "" } else { "s" })?;
                gap = " ";
                after_negative = count < 0;
            }
        }
        let sign = match self.micros {
            0 if !gap.is_empty() => return Ok(()),
            ..0 => "-",
            _ if after_negative => "+",
            _ => "",
        };
        write!(f, "{gap}{sign}{}", Clock::new(self.micros))
    }
}
