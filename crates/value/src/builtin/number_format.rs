//! `to_char` and `to_number`, with the patterns that amounts of money use:
//! `9 0 . , D G S MI PR L FM`, and text before and after the number.

use super::{Args, Registry};
use crate::{Numeric, Result, SqlError, Value, bail};

pub(super) fn register(r: &mut Registry) {
    r.scalar("to_number(text, text) numeric", |_, a| Template::parse(a.str(1)?)?.read(a.str(0)?))
        .stable();
    r.scalar("to_char(numeric, text) text", |_, a| to_char(a.numeric(0)?, a.str(1)?)).stable();
    for ty in ["int4", "int8"] {
        r.scalar(format!("to_char({ty}, text) text"), |_, a| to_char(&a.int(0)?.into(), a.str(1)?))
            .stable();
    }
    r.scalar("to_char(float4, text) text", |_, a| float_to_char(a, f32::DIGITS as usize)).stable();
    r.scalar("to_char(float8, text) text", |_, a| float_to_char(a, f64::DIGITS as usize)).stable();
}

fn float_to_char(args: &[Value], precision: usize) -> Result<Value> {
    let number = args.float(0)?;
    let template = Template::parse(args.str(1)?)?;
    let rounded = format!("{number:.*}", template.fraction.len().min(precision));
    if rounded.bytes().filter(u8::is_ascii_digit).count() > precision {
        return Err(SqlError::unsupported(format_args!(
            "to_char of a float to over {precision} digits"
        )));
    }
    template.show(&Numeric::parse(&rounded)?, number.is_sign_negative())
}

fn to_char(number: &Numeric, template: &str) -> Result<Value> {
    let template = Template::parse(template)?;
    let rounded = number.round(template.fraction.len() as i32)?;
    template.show(&rounded, rounded.signum() < 0)
}

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    /// A space or a minus, against the first digit.
    Default,
    /// A leading `S` writes a plus or a minus against the first digit.
    Before,
    /// A trailing `S` writes a plus or a minus after the number.
    After,
    /// A trailing `MI` writes a space or a minus after the number.
    MinusAfter,
    /// A trailing `PR` writes spaces around the number, or angle brackets if it is negative.
    Brackets,
}

/// What a template has before or after its number.
#[derive(Clone, Copy)]
enum Affix {
    Literal(char),
    /// The currency symbol, which a template writes as `L`.
    Currency,
}

impl Affix {
    fn shown(&self) -> char {
        match self {
            Affix::Literal(c) => *c,
            // The C locale has no currency symbol.
            Affix::Currency => ' ',
        }
    }

    /// Tells whether this affix consumes the character `c`. A literal takes any character, even a
    /// digit. A currency leaves what may be the number's.
    fn takes(self, c: char) -> bool {
        matches!(self, Affix::Literal(_)) || !"0123456789.,+-".contains(c)
    }
}

struct Template {
    compact: bool,
    sign: Sign,
    prefix: Vec<Affix>,
    /// The places before the point, each of which is `9`, `0` or `,`.
    whole: String,
    has_point: bool,
    /// The places after the point, each of which is `9` or `0`.
    fraction: String,
    suffix: Vec<Affix>,
}

impl Template {
    fn parse(text: &str) -> Result<Template> {
        let refused = || SqlError::unsupported(format_args!("the number template \"{text}\""));
        let mut prefix = Vec::new();
        let mut body = String::new();
        let mut suffix = Vec::new();
        let mut compact = false;
        let mut rest = text;
        while let Some(first) = rest.chars().next() {
            let (literal, length) = match first {
                '"' => {
                    let (quoted, _) = rest[1..].split_once('"').ok_or_else(refused)?;
                    (quoted, quoted.len() + 2)
                }
                'L' | 'l' => ("", 1),
                '$' | '%' | '€' | '£' | ' ' => (&rest[..first.len_utf8()], first.len_utf8()),
                _ if rest.starts_with("FM") || rest.starts_with("fm") => {
                    compact = true;
                    ("", 2)
                }
                _ if !suffix.is_empty() => return Err(refused()),
                _ => {
                    body.push(first.to_ascii_uppercase());
                    ("", first.len_utf8())
                }
            };
            if literal.contains('\\') {
                return Err(refused());
            }
            let affixes = if body.is_empty() { &mut prefix } else { &mut suffix };
            affixes.extend(literal.chars().map(Affix::Literal));
            if matches!(first, 'L' | 'l') {
                affixes.push(Affix::Currency);
            }
            rest = &rest[length..];
        }
        // Take the sign's marker off the number's part, and split the rest at the point.
        let body = &*body.replace('D', ".").replace('G', ",");
        let (sign, body) = (body.strip_prefix('S').map(|rest| (Sign::Before, rest)))
            .or(body.strip_suffix('S').map(|rest| (Sign::After, rest)))
            .or(body.strip_suffix("MI").map(|rest| (Sign::MinusAfter, rest)))
            .or(body.strip_suffix("PR").map(|rest| (Sign::Brackets, rest)))
            .unwrap_or((Sign::Default, body));
        let (whole, fraction) = body.split_once('.').unwrap_or((body, ""));
        let has_more = body.contains('.') || matches!(sign, Sign::After | Sign::Brackets);
        // Refuse the templates that are not supported.
        if !whole.starts_with(['9', '0'])
            || (whole.ends_with(',') && has_more)
            || !whole.chars().all(|c| "90,".contains(c))
            || !fraction.chars().all(|c| "90".contains(c))
        {
            return Err(refused());
        }
        Ok(Template {
            compact,
            sign,
            prefix,
            whole: whole.into(),
            has_point: body.contains('.'),
            fraction: fraction.into(),
            suffix,
        })
    }

    /// Reads a number from `text` by this template. Each place in the template takes one byte,
    /// whatever it is, as in PostgreSQL.
    fn read(&self, mut text: &str) -> Result<Value> {
        for affix in &self.prefix {
            text = text.strip_prefix(|c| affix.takes(c)).unwrap_or(text);
        }
        let mut input = text.bytes().peekable();
        let places = self.whole.bytes().chain(self.has_point.then_some(b'.'));
        let mut negative = None;
        let mut whole = String::new();
        let mut fraction = None::<String>;
        let is_sign = |c: &u8| matches!(c, b'-' | b'+');
        for place in places.chain(self.fraction.bytes()) {
            if place == b',' {
                // In fill mode a comma is left for the next place to take.
                input.next_if(|&c| c == b',' && !self.compact);
                continue;
            }
            input.next_if_eq(&b' ');
            let has_digits = |whole: &str, fraction: &Option<String>| {
                !whole.is_empty() || fraction.as_ref().is_some_and(|it| !it.is_empty())
            };
            if place != b'.' && negative.is_none() && !has_digits(&whole, &fraction) {
                let opens = |c: &u8| is_sign(c) || self.sign == Sign::Brackets && *c == b'<';
                negative = input.next_if(opens).map(|c| c != b'+');
            }
            let Some(next) = input.next() else { break };
            let is_read = match (next, &mut fraction) {
                (b'0'..=b'9', Some(digits)) if digits.len() == self.fraction.len() => continue,
                (b'0'..=b'9', digits) => {
                    digits.as_mut().unwrap_or(&mut whole).push(next.into());
                    true
                }
                (b'.', None) if self.has_point => {
                    fraction = Some(String::new());
                    true
                }
                _ => false,
            };
            if negative.is_none() && has_digits(&whole, &fraction) {
                let sign = match self.sign {
                    Sign::Before | Sign::After if is_read => input.next_if(is_sign),
                    Sign::MinusAfter => Some(next).filter(is_sign),
                    _ => None,
                };
                negative = sign.map(|c| c == b'-');
            }
        }
        if self.sign == Sign::MinusAfter && input.next() == Some(b'-') {
            negative = Some(true);
        }
        let sign = if negative == Some(true) { "-" } else { "" };
        let number = Numeric::parse(&format!("{sign}{whole}.{}", fraction.unwrap_or_default()))?;
        let room = self.whole.bytes().filter(|&c| c != b',').count() as i32;
        if number.digits().is_some_and(|digits| digits.point > room) {
            bail!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
        }
        Ok(number.into())
    }

    fn show(&self, rounded: &Numeric, negative: bool) -> Result<Value> {
        let digits =
            rounded.digits().ok_or_else(|| SqlError::unsupported("to_char of NaN or infinity"))?;
        let mut power = self.whole.bytes().filter(|&c| c != b',').count() as i32;
        let overflows = digits.point > power;
        let digit = |power| if overflows { '#' } else { char::from(b'0' + digits.at(power)) };
        let blank = if self.compact { "" } else { " " };
        let (before, after) = match (self.sign, negative) {
            (Sign::Default | Sign::Before, true) => ("-", ""),
            (Sign::After | Sign::MinusAfter, true) => ("", "-"),
            (Sign::Brackets, true) => ("<", ">"),
            (Sign::Brackets, false) => (blank, blank),
            (Sign::Default, false) => (blank, ""),
            (Sign::Before, false) => ("+", ""),
            (Sign::After, false) => ("", "+"),
            (Sign::MinusAfter, false) => ("", blank),
        };

        let mut padding = String::new();
        let mut shown = String::new();
        let mut fraction: String =
            (1..=self.fraction.len() as i32).map(|place| digit(-place)).collect();
        if self.compact {
            let forced = self.fraction.rfind('0').map_or(0, |last| last + 1);
            fraction.truncate(fraction.trim_end_matches('0').len().max(forced));
        }
        for slot in self.whole.chars() {
            power -= i32::from(slot != ',');
            let lone_zero = power == 0 && fraction.is_empty();
            match slot {
                ',' if !shown.is_empty() => shown.push(','),
                '9' | '0'
                    if slot == '0' || !shown.is_empty() || power < digits.point || lone_zero =>
                {
                    shown.push(digit(power))
                }
                _ => padding.push_str(blank),
            }
        }
        let [prefix, suffix] =
            [&self.prefix, &self.suffix].map(|it| it.iter().map(Affix::shown).collect::<String>());
        // PostgreSQL's output stops at a point that has no places after it.
        if self.has_point && self.fraction.is_empty() && !overflows {
            return Ok([&prefix, &padding, before, &shown].concat().into());
        }
        let point = if self.has_point { "." } else { "" };
        Ok([&prefix, &padding, before, &shown, point, &fraction, after, &suffix].concat().into())
    }
}
