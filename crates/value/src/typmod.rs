//! Type modifiers, as in `varchar(10)`, kept in PostgreSQL's encoding because clients decode them.

use crate::datetime::{self, IntervalFields};
use crate::{Numeric, Result, Type, Value, bail, error};

pub const NO_TYPMOD: i32 = -1;

/// What PostgreSQL adds to a length or a precision.
const HEADER: i32 = 4;
const MAX_LENGTH: i32 = 10_485_760;
const MAX_BITS: i32 = 8 * MAX_LENGTH;
const MAX_PRECISION: i32 = 1000;
const MAX_SECOND_DIGITS: i32 = 6;
/// In an interval's modifier, this value means that no precision was given.
const FULL_PRECISION: i32 = 0xffff;

impl Type {
    /// Encodes the numbers in `numeric(10, 2)`, as the parser gives them.
    pub fn typmod(&self, modifiers: &[i32]) -> Result<i32> {
        use Type::*;
        Ok(match (self, modifiers) {
            (_, []) => NO_TYPMOD,
            (Array(element), _) => element.typmod(modifiers)?,
            (Varchar | BpChar, &[length @ 1..=MAX_LENGTH]) => length + HEADER,
            (Varchar | BpChar, [_]) => {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "length for type {self} must be from 1 to {MAX_LENGTH}"
                )
            }
            (Bit | VarBit, &[length @ 1..=MAX_BITS]) => length,
            (Bit | VarBit, _) => bail!(
                INVALID_PARAMETER_VALUE,
                "length for type {self} must be from 1 to {MAX_BITS}"
            ),
            (Numeric, &[precision]) => self.typmod(&[precision, 0])?,
            (Numeric, &[precision @ 1..=MAX_PRECISION, scale @ -1000..=MAX_PRECISION]) => {
                (precision << 16 | scale & 0x7ff) + HEADER
            }
            (Time | Timestamp | TimestampTz, &[digits @ 0..=i32::MAX]) => {
                digits.min(MAX_SECOND_DIGITS)
            }
            (Interval, &[fields @ 0..=0x7fff]) => fields << 16 | FULL_PRECISION,
            (Interval, &[fields @ 0..=0x7fff, digits @ 0..=i32::MAX]) => {
                fields << 16 | digits.min(MAX_SECOND_DIGITS)
            }
            (Varchar | BpChar | Numeric | Time | Timestamp | TimestampTz | Interval, _) => {
                bail!(INVALID_PARAMETER_VALUE, "invalid type modifier for type {self}")
            }
            _ => bail!(SYNTAX_ERROR, "type modifier is not allowed for type \"{}\"", self.name()),
        })
    }

    /// Writes the type with its modifier as `format_type` does, such as `character varying(10)`.
    pub fn with_typmod(&self, typmod: i32) -> String {
        match self {
            Type::Array(element) => format!("{}[]", element.with_typmod(typmod)),
            Type::BpChar if typmod < 0 => self.name(),
            // Without its quotes it would be read back as `bit(1)`.
            Type::Bit if typmod < 0 => "\"bit\"".into(),
            Type::Bit | Type::VarBit if typmod >= 0 => format!("{self}({typmod})"),
            Type::Varchar | Type::BpChar if typmod > HEADER => {
                format!("{self}({})", typmod - HEADER)
            }
            Type::Numeric if typmod >= HEADER => {
                let (precision, scale) = precision_and_scale(typmod);
                format!("numeric({precision},{scale})")
            }
            Type::Time | Type::Timestamp | Type::TimestampTz if typmod >= 0 => {
                self.to_string().replacen(' ', &format!("({typmod}) "), 1)
            }
            Type::Interval if typmod >= 0 => match typmod & FULL_PRECISION {
                FULL_PRECISION => format!("interval{}", IntervalFields::of(typmod)),
                digits => format!("interval{}({digits})", IntervalFields::of(typmod)),
            },
            _ => self.to_string(),
        }
    }
}

fn precision_and_scale(typmod: i32) -> (i32, i32) {
    let packed = typmod - HEADER;
    (packed >> 16, ((packed & 0x7ff) ^ 1024) - 1024)
}

/// Fits a value to a type modifier, by rounding, padding or refusing it. Only an `explicit` cast
/// cuts text short.
#[inline]
pub fn apply_typmod(value: Value, ty: &Type, typmod: i32, explicit: bool) -> Result<Value> {
    if typmod < 0 { Ok(value) } else { fit(value, ty, typmod, explicit) }
}

fn fit(value: Value, ty: &Type, typmod: i32, explicit: bool) -> Result<Value> {
    let length = (typmod - HEADER).max(0) as usize;
    let cut = |text: &str| -> Result<usize> {
        let end = text.char_indices().nth(length).map_or(text.len(), |(end, _)| end);
        if !explicit && text[end..].bytes().any(|byte| byte != b' ') {
            bail!(
                STRING_DATA_RIGHT_TRUNCATION,
                "value too long for type {}",
                ty.with_typmod(typmod)
            );
        }
        Ok(end)
    };
    Ok(match &value {
        Value::Text(bits) if matches!(ty, Type::Bit | Type::VarBit) => {
            crate::bits::fit(bits, ty, typmod as usize, explicit)?
        }
        Value::Text(text) if text.len() > length => Value::text(&text[..cut(text)?]),
        Value::BpChar(text) => match length.checked_sub(text.chars().count()) {
            Some(0) => value,
            Some(missing) => Value::BpChar([text, " ".repeat(missing).as_str()].concat().into()),
            None => Value::BpChar(text[..cut(text)?].into()),
        },
        Value::Numeric(number) if !number.is_nan() => fit_numeric(number, typmod)?.into(),
        Value::Time(micros) => Value::Time(round_micros(*micros, typmod)),
        Value::Timestamp(micros) => Value::Timestamp(round_micros(*micros, typmod)),
        Value::TimestampTz(micros) => Value::TimestampTz(round_micros(*micros, typmod)),
        Value::Interval(interval) => {
            let mut interval = IntervalFields::of(typmod).truncate(*interval);
            interval.micros = round_micros(interval.micros, typmod & FULL_PRECISION);
            Value::Interval(interval)
        }
        Value::Array(array) => {
            let element = ty.element().unwrap_or(ty);
            array.map(|item| fit(item.clone(), element, typmod, explicit))?.into()
        }
        _ => value,
    })
}

/// Returns what a `numeric`'s type modifier declares, if it has one.
pub fn numeric_precision_and_scale(typmod: i32) -> Option<(i32, i32)> {
    (typmod >= HEADER).then(|| precision_and_scale(typmod))
}

fn fit_numeric(number: &Numeric, typmod: i32) -> Result<Numeric> {
    let (precision, scale) = precision_and_scale(typmod);
    let rounded = number.round(scale)?;
    if rounded.is_below_power_of_ten(precision - scale) {
        return Ok(rounded);
    }
    Err(error!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(format!(
        "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{}.",
        precision - scale
    )))
}

fn round_micros(micros: i64, digits: i32) -> i64 {
    if digits >= MAX_SECOND_DIGITS || !datetime::is_finite(micros) {
        return micros;
    }
    let unit = 10i64.pow((MAX_SECOND_DIGITS - digits) as u32);
    micros.saturating_add(micros.signum() * (unit / 2)) / unit * unit
}
