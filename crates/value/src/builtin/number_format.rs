//! `to_char` for numbers, with the patterns that amounts of money use: `9 0 . , D G S MI FM`.

use super::{Args, Registry};
use crate::{Numeric, Result, SqlError, Value};

pub(super) fn register(r: &mut Registry) {
    r.scalar("to_char(numeric, text) text", |_, a| to_char(a.numeric(0)?, a.str(1)?)).stable();
    for ty in ["int4", "int8"] {
        r.scalar(format!("to_char({ty}, text) text"), |_, a| to_char(&a.int(0)?.into(), a.str(1)?))
            .stable();
    }
    r.scalar("to_char(float4, text) text", |_, a| float_to_char(a, f32::DIGITS as usize)).stable();
    r.scalar("to_char(float8, text) text", |_, a| float_to_char(a, f64::DIGITS as usize)).stable();
}

fn float_to_char(args: &[Value], precision: usize) -> Result<Value> {
    let (number, template) = (args.float(0)?, Template::parse(args.str(1)?)?);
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
    /// `S` first: a plus or a minus, against the first digit.
    Before,
    /// `S` last.
    After,
    /// `MI` last: a space or a minus.
    MinusAfter,
}

struct Template {
    compact: bool,
    sign: Sign,
    prefix: String,
    /// `9`, `0` and `,`.
    whole: String,
    has_point: bool,
    /// `9` and `0`.
    fraction: String,
    suffix: String,
}

impl Template {
    fn parse(text: &str) -> Result<Template> {
        let upper = text.to_ascii_uppercase().replace('D', ".").replace('G', ",");
        let is_symbol = |c: char| "$%€£ ".contains(c);
        let unfilled = upper.replacen("FM", "", 1);
        let body = unfilled.trim_matches(is_symbol);
        let (prefix, suffix) = unfilled.split_once(body).unwrap_or_default();
        let (sign, body) = (body.strip_prefix('S').map(|rest| (Sign::Before, rest)))
            .or(body.strip_suffix('S').map(|rest| (Sign::After, rest)))
            .or(body.strip_suffix("MI").map(|rest| (Sign::MinusAfter, rest)))
            .unwrap_or((Sign::Default, body));
        let (whole, fraction) = body.split_once('.').unwrap_or((body, ""));
        if !whole.starts_with(['9', '0'])
            || !whole.chars().all(|c| "90,".contains(c))
            || !fraction.chars().all(|c| "90".contains(c))
        {
            return Err(SqlError::unsupported(format_args!("the number template \"{text}\"")));
        }
        Ok(Template {
            compact: upper.contains("FM"),
            sign,
            prefix: prefix.into(),
            whole: whole.into(),
            has_point: body.contains('.'),
            fraction: fraction.into(),
            suffix: suffix.into(),
        })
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
            (Sign::Default, false) => (blank, ""),
            (Sign::Before, false) => ("+", ""),
            (Sign::After, false) => ("", "+"),
            (Sign::MinusAfter, false) => ("", blank),
        };

        let (mut padding, mut shown) = (String::new(), String::new());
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
        let point = if self.has_point { "." } else { "" };
        Ok([&self.prefix, &padding, before, &shown, point, &fraction, after, &self.suffix]
            .concat()
            .into())
    }
}
