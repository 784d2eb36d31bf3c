//! The text form of floats: the shortest digits that read back as the same number.

use std::fmt::LowerExp;
use std::str::FromStr;

use super::{bad_syntax, show, trim};
use crate::{Result, Type, bail};

pub(crate) trait Float: Copy + FromStr + LowerExp + Into<f64> {
    /// From this power of ten on, the exponent is written.
    const DIGITS: i32;
    const MANTISSA_BITS: u32;
}

impl Float for f32 {
    const DIGITS: i32 = 6;
    const MANTISSA_BITS: u32 = f32::MANTISSA_DIGITS;
}

impl Float for f64 {
    const DIGITS: i32 = 15;
    const MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS;
}

pub(crate) fn parse<F: Float>(ty: &Type, text: &str) -> Result<F> {
    let value: F = trim(text).parse().map_err(|_| bad_syntax(ty, text))?;
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    if (value.into().is_infinite() || value.into() == 0.0)
        && mantissa.contains(|c| matches!(c, '1'..='9'))
    {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "\"{text}\" is out of range for type {ty}");
    }
    Ok(value)
}

pub(super) fn write<F: Float>(value: F, out: &mut Vec<u8>) {
    let wide: f64 = value.into();
    if wide.is_nan() {
        return show(out, "NaN");
    } else if wide.is_sign_negative() {
        out.push(b'-');
    }
    if wide.is_infinite() {
        return show(out, "Infinity");
    }
    let (digits, exponent) = shortest(value);
    let (first, rest) = digits.split_at(1);
    let point = |fraction: &str| if fraction.is_empty() { "" } else { "." };
    if !(-4..F::DIGITS).contains(&exponent) {
        show(out, format_args!("{first}{}{rest}e{exponent:+03}", point(rest)));
    } else if exponent < 0 {
        show(out, format_args!("0.{}{digits}", "0".repeat((-exponent - 1) as usize)));
    } else {
        let width = exponent as usize + 1;
        let (whole, fraction) = digits.split_at(width.min(digits.len()));
        show(out, format_args!("{whole:0<width$}{}{fraction}", point(fraction)));
    }
}

/// Digits and the exponent of the first. Rust allows digits that lie exactly half way to the next
/// float, as they still round to this one; PostgreSQL adds a digit instead.
fn shortest<F: Float>(value: F) -> (String, i32) {
    let split = |text: String| {
        let (mantissa, exponent) = text.split_once('e').unwrap_or((&text, "0"));
        (mantissa.replace(['-', '.'], ""), exponent.parse::<i32>().unwrap_or(0))
    };
    let exact = value.into().abs() as u128;
    let is_half_way = |(digits, exponent): &(String, i32)| -> Option<bool> {
        let half_step = 1u128 << exact.checked_ilog2()?.checked_sub(F::MANTISSA_BITS)?;
        let zeros = u32::try_from(exponent + 1 - digits.len() as i32).ok()?;
        let shown = digits.parse::<u128>().ok()?.checked_mul(10u128.checked_pow(zeros)?)?;
        Some(shown.abs_diff(exact) == half_step)
    };
    let mut found = split(format!("{value:e}"));
    // Of two that are equally near, fixed precision takes the even one, as PostgreSQL does.
    let even = format!("{value:.*e}", found.0.len() - 1);
    if even.parse::<F>().is_ok_and(|back| back.into() == value.into()) {
        found = split(even);
    }
    while is_half_way(&found) == Some(true) {
        found = split(format!("{value:.*e}", found.0.len()));
    }
    found
}
