//! Exact decimals, with PostgreSQL's choice of scale for each result. Amounts of money fit in a
//! machine word and never allocate.

mod digits;
mod large;
mod transcendental;

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

pub(crate) use digits::Digits;
use large::Large;

use crate::{Result, SqlError, bail, error};

const MAX_WHOLE_DIGITS: i32 = 131_072;
const MAX_SCALE: i32 = 16_383;
/// An inexact result has at least this many significant digits, up to `MAX_CHOSEN_SCALE` places.
const SIGNIFICANT_DIGITS: i32 = 16;
const MAX_CHOSEN_SCALE: i32 = 1000;
/// Any two small numbers can be brought to one scale within an `i128`.
const MAX_SMALL_SCALE: u8 = 18;
/// Within this limit and the next, a number can be rounded in an `i128`.
const MAX_WIDE_BITS: u64 = 126;
const MAX_DROPPED_DIGITS: u32 = 37;

#[derive(Clone, Debug)]
pub struct Numeric(Repr);

#[derive(Clone, Debug)]
enum Repr {
    /// The number `units` × 10^-`scale`. Every number that fits this form is kept in it.
    Small {
        units: i64,
        scale: u8,
    },
    Large(Arc<Large>),
    NegativeInfinity,
    Infinity,
    NaN,
}

impl Numeric {
    pub const ZERO: Numeric = Numeric::small(0, 0);
    pub const ONE: Numeric = Numeric::small(1, 0);
    pub const NAN: Numeric = Numeric(Repr::NaN);

    const fn small(units: i64, scale: u8) -> Numeric {
        Numeric(Repr::Small { units, scale })
    }

    pub(crate) fn infinity(negative: bool) -> Numeric {
        Numeric(if negative { Repr::NegativeInfinity } else { Repr::Infinity })
    }

    /// Makes the number `units` × 10^-`scale`.
    #[inline]
    pub fn scaled(units: i128, scale: u8) -> Numeric {
        match i64::try_from(units) {
            Ok(units) if scale <= MAX_SMALL_SCALE => Numeric::small(units, scale),
            _ => Numeric(Repr::Large(Arc::new(Large { units: units.into(), scale: scale.into() }))),
        }
    }

    pub fn parse(text: &str) -> Result<Numeric> {
        let trimmed = crate::wire::trim(text);
        let (negative, unsigned) = crate::wire::split_sign(trimmed);
        if trimmed.eq_ignore_ascii_case("nan") {
            Ok(Numeric::NAN)
        } else if ["inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
            Ok(Numeric::infinity(negative))
        } else {
            Digits::parse(trimmed)
                .ok_or_else(|| crate::wire::bad_syntax("numeric", text))?
                .to_numeric()
        }
    }

    /// Keeps `precision` significant digits: 6 for `real`, 15 for `double precision`.
    pub(crate) fn from_float(value: f64, precision: usize) -> Result<Numeric> {
        Ok(Numeric::parse(&format!("{value:.*e}", precision - 1))?.trim_scale())
    }

    /// Converts a finite number to the large form. The result means nothing for NaN or an infinity.
    fn to_large(&self) -> Large {
        match &self.0 {
            Repr::Small { units, scale } => {
                Large { units: (*units).into(), scale: (*scale).into() }
            }
            Repr::Large(number) => Large::clone(number),
            _ => Large::default(),
        }
    }

    /// Returns the power of 10,000 and the value of the first group of four digits, as PostgreSQL
    /// stores a finite number. Its choices of scale depend on these.
    fn leading_group(&self) -> (i32, u16) {
        if let Some((units, scale)) = self.as_small() {
            let Some(log) = units.unsigned_abs().checked_ilog10() else { return (0, 0) };
            let weight = (log as i32 - i32::from(scale)).div_euclid(4);
            let units = u128::from(units.unsigned_abs());
            let below = 4 * weight + i32::from(scale);
            let factor = 10u128.pow(below.unsigned_abs());
            return (weight, if below < 0 { units * factor } else { units / factor } as u16);
        }
        let digits = self.digits().filter(|digits| !digits.significant.is_empty());
        digits.map_or((0, 0), |digits| (digits.weight(), digits.group(digits.weight())))
    }

    /// Returns the scale of an inexact result whose first digit is worth about 10^`power`.
    fn scale_for(power: i32, operands: &[&Numeric]) -> i32 {
        let scales = operands.iter().filter_map(|operand| operand.scale());
        scales.fold(SIGNIFICANT_DIGITS - power, i32::max).clamp(0, MAX_CHOSEN_SCALE)
    }

    #[inline]
    pub(crate) fn as_small(&self) -> Option<(i64, u8)> {
        if let Repr::Small { units, scale } = self.0 { Some((units, scale)) } else { None }
    }

    /// Returns how many whole units of 10^-`scale` it has, rounded down, and whether that is exact.
    /// `None` if it is not finite, or they are too many.
    pub fn floor_in_units(&self, scale: u8) -> Option<(i128, bool)> {
        let (units, own_scale) = match &self.0 {
            Repr::Small { units, scale } => (i128::from(*units), i32::from(*scale)),
            Repr::Large(number) => (i128::try_from(&number.units).ok()?, number.scale),
            _ => return None,
        };
        let factor = 10i128.checked_pow(own_scale.abs_diff(scale.into()))?;
        if own_scale <= scale.into() {
            return Some((units.checked_mul(factor)?, true));
        }
        Some((units.div_euclid(factor), units.rem_euclid(factor) == 0))
    }

    /// Brings two small numbers to the larger of their scales.
    #[inline]
    fn aligned(&self, other: &Numeric) -> Option<(i128, i128, u8)> {
        let ((a, a_scale), (b, b_scale)) = (self.as_small()?, other.as_small()?);
        if a_scale == b_scale {
            return Some((a.into(), b.into(), a_scale));
        }
        let scale = a_scale.max(b_scale);
        let widen =
            |units, from: u8| i128::from(units) * i128::from(10i64.pow((scale - from).into()));
        Some((widen(a, a_scale), widen(b, b_scale), scale))
    }

    pub fn is_finite(&self) -> bool {
        matches!(self.0, Repr::Small { .. } | Repr::Large(_))
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, Repr::NaN)
    }

    /// Returns the sign as -1, 0 or 1. NaN counts as positive.
    pub fn signum(&self) -> i64 {
        match &self.0 {
            Repr::Small { units, .. } => units.signum(),
            Repr::Large(number) => number.signum(),
            Repr::NegativeInfinity => -1,
            Repr::Infinity | Repr::NaN => 1,
        }
    }

    /// Returns how many digits are shown after the point, if the number is finite.
    pub fn scale(&self) -> Option<i32> {
        match &self.0 {
            Repr::Small { scale, .. } => Some(i32::from(*scale)),
            Repr::Large(number) => Some(number.scale),
            _ => None,
        }
    }

    /// The zeros after the point count, as they take room once the number is written out.
    #[inline]
    pub(crate) fn heap_bytes(&self) -> usize {
        let Repr::Large(number) = &self.0 else { return 0 };
        56 + number.units.bits() as usize / 8 + number.scale as usize
    }

    /// Rounds half away from zero, then fails with 22003 if the result does not fit `type_name`.
    pub fn to_int<T: TryFrom<i64>>(&self, type_name: &str) -> Result<T> {
        if !self.is_finite() {
            let what = if self.is_nan() { "NaN" } else { "infinity" };
            bail!(FEATURE_NOT_SUPPORTED, "cannot convert {what} to {type_name}");
        }
        let whole = self.round(0)?.as_small().and_then(|(units, _)| T::try_from(units).ok());
        whole.ok_or_else(|| crate::builtin::out_of_range(type_name))
    }

    pub fn to_f64(&self) -> f64 {
        self.to_string().parse().unwrap_or(f64::NAN)
    }

    /// Returns the result of an operation on a number that is not finite, from floats of the same
    /// kinds.
    fn special(&self, other: &Numeric, operation: fn(f64, f64) -> f64) -> Numeric {
        let kind = |n: &Numeric| if n.is_finite() { n.signum() as f64 } else { n.to_f64() };
        match operation(kind(self), kind(other)) {
            result if result.is_nan() => Numeric::NAN,
            result if result.is_infinite() => Numeric::infinity(result < 0.0),
            _ => Numeric::ZERO,
        }
    }

    pub fn negate(&self) -> Numeric {
        match &self.0 {
            Repr::Small { units, scale } => Numeric::scaled(-i128::from(*units), *scale),
            Repr::Large(number) => Large { units: -&number.units, ..**number }.into_numeric(),
            Repr::NaN => Numeric::NAN,
            _ => Numeric::infinity(self.signum() > 0),
        }
    }

    pub fn abs(&self) -> Numeric {
        if self.signum() < 0 { self.negate() } else { self.clone() }
    }

    /// Applies `+`, `-` or `*` if both numbers are small. That cannot fail or take long, so it needs
    /// none of the care with which other functions are called.
    #[inline]
    pub fn small_arithmetic(&self, operator: &str, other: &Numeric) -> Option<Numeric> {
        let (units, scale) = match operator {
            "+" => self.aligned(other).map(|(a, b, scale)| (a + b, scale))?,
            "-" => self.aligned(other).map(|(a, b, scale)| (a - b, scale))?,
            "*" => {
                let ((a, a_scale), (b, b_scale)) = (self.as_small()?, other.as_small()?);
                (i128::from(a) * i128::from(b), a_scale + b_scale)
            }
            _ => return None,
        };
        Some(Numeric::scaled(units, scale))
    }

    #[inline]
    pub fn add(&self, other: &Numeric) -> Result<Numeric> {
        if let Some(sum) = self.small_arithmetic("+", other) {
            Ok(sum)
        } else if self.is_finite() && other.is_finite() {
            self.to_large().add(&other.to_large()).bounded()
        } else {
            Ok(self.special(other, |a, b| a + b))
        }
    }

    pub fn sub(&self, other: &Numeric) -> Result<Numeric> {
        self.add(&other.negate())
    }

    pub fn mul(&self, other: &Numeric) -> Result<Numeric> {
        if let Some(product) = self.small_arithmetic("*", other) {
            Ok(product)
        } else if self.is_finite() && other.is_finite() {
            let product = self.to_large().mul(&other.to_large());
            product.round(product.scale.min(MAX_SCALE)).bounded()
        } else {
            Ok(self.special(other, |a, b| a * b))
        }
    }

    /// Returns a product that is not rounded to the greatest scale, for use within a longer
    /// calculation.
    pub(crate) fn mul_exact(&self, other: &Numeric) -> Result<Numeric> {
        match (self.scale(), other.scale()) {
            (Some(a), Some(b)) if a + b > MAX_SCALE => {
                self.to_large().mul(&other.to_large()).bounded()
            }
            _ => self.mul(other),
        }
    }

    fn check_divisor(&self, divisor: &Numeric) -> Result<()> {
        if divisor.signum() == 0 && !self.is_nan() {
            return Err(crate::builtin::division_by_zero());
        }
        Ok(())
    }

    pub fn div(&self, other: &Numeric) -> Result<Numeric> {
        self.check_divisor(other)?;
        if !self.is_finite() || !other.is_finite() {
            return Ok(self.special(other, |a, b| a / b));
        }
        let a = self.leading_group();
        let b = other.leading_group();
        let scale = Numeric::scale_for(4 * (a.0 - b.0 - i32::from(a.1 <= b.1)), &[self, other]);
        match self.div_small(other, scale) {
            Some(quotient) => Ok(quotient),
            None => self.to_large().div(&other.to_large(), scale + 1).round(scale).bounded(),
        }
    }

    /// Divides and rounds to `scale`, if that can be done in an `i128`.
    fn div_small(&self, other: &Numeric, scale: i32) -> Option<Numeric> {
        let ((a, a_scale), (b, b_scale)) = (self.as_small()?, other.as_small()?);
        let shift = u32::try_from(scale + 1 + i32::from(b_scale) - i32::from(a_scale)).ok()?;
        let tenths = i128::from(a).checked_mul(10i128.checked_pow(shift)?)? / i128::from(b);
        let units = tenths.checked_add(5 * tenths.signum())? / 10;
        Some(Numeric::scaled(units, u8::try_from(scale).ok()?))
    }

    /// Returns the quotient, cut to a whole number.
    pub fn div_whole(&self, other: &Numeric) -> Result<Numeric> {
        self.check_divisor(other)?;
        if !self.is_finite() || !other.is_finite() {
            return Ok(self.special(other, |a, b| a / b));
        }
        self.to_large().div(&other.to_large(), 0).bounded()
    }

    pub fn rem(&self, other: &Numeric) -> Result<Numeric> {
        self.check_divisor(other)?;
        if let Some((a, b, scale)) = self.aligned(other) {
            Ok(Numeric::scaled(a % b, scale))
        } else if !self.is_finite() || other.is_nan() {
            Ok(Numeric::NAN)
        } else if !other.is_finite() {
            Ok(self.clone())
        } else {
            self.to_large().rem(&other.to_large()).bounded()
        }
    }

    /// Rounds to `scale` digits after the point (before it, if negative), with halves going away
    /// from zero.
    pub fn round(&self, scale: i32) -> Result<Numeric> {
        self.rescale(scale, true)
    }

    pub fn trunc(&self, scale: i32) -> Result<Numeric> {
        self.rescale(scale, false)
    }

    fn rescale(&self, to: i32, round: bool) -> Result<Numeric> {
        if let (Some((units, from)), Ok(to @ ..=MAX_SMALL_SCALE)) =
            (self.as_small(), u8::try_from(to))
        {
            let units = i128::from(units);
            let factor = 10i128.pow(from.abs_diff(to).into());
            let half = if round { units.signum() * (factor / 2) } else { 0 };
            let units = if to >= from { units * factor } else { (units + half) / factor };
            return Ok(Numeric::scaled(units, to));
        }
        // A quotient of amounts is often just too long to be small.
        if let (Repr::Large(number), Ok(to @ ..=MAX_SMALL_SCALE)) = (&self.0, u8::try_from(to))
            && let Ok(dropped @ 1..=MAX_DROPPED_DIGITS) =
                u32::try_from(number.scale - i32::from(to))
            && number.units.bits() < MAX_WIDE_BITS
            && let Ok(units) = i128::try_from(&number.units)
        {
            let factor = 10i128.pow(dropped);
            let half = if round { units.signum() * (factor / 2) } else { 0 };
            return Ok(Numeric::scaled((units + half) / factor, to));
        }
        match self.digits() {
            Some(digits) => {
                digits.rescale(to.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE), round).to_numeric()
            }
            None => Ok(self.clone()),
        }
    }

    pub fn floor(&self) -> Result<Numeric> {
        let whole = self.trunc(0)?;
        if whole > *self { whole.sub(&Numeric::ONE) } else { Ok(whole) }
    }

    pub fn ceil(&self) -> Result<Numeric> {
        Ok(self.negate().floor()?.negate())
    }

    /// Returns the number without trailing zeros after the point.
    pub fn trim_scale(&self) -> Numeric {
        if let Some((mut units, mut scale)) = self.as_small() {
            while scale > 0 && units % 10 == 0 {
                units /= 10;
                scale -= 1;
            }
            return Numeric::small(units, scale);
        }
        let trimmed = self.digits().and_then(|digits| digits.trim_scale().to_numeric().ok());
        trimmed.unwrap_or_else(|| self.clone())
    }

    /// Whether the magnitude is below 10^`power`.
    pub(crate) fn is_below_power_of_ten(&self, power: i32) -> bool {
        if let Some((units, scale)) = self.as_small() {
            return units
                .unsigned_abs()
                .checked_ilog10()
                .is_none_or(|log| (log as i32) < power + i32::from(scale));
        }
        self.digits().is_some_and(|digits| digits.significant.is_empty() || digits.point <= power)
    }

    fn rank(&self) -> u8 {
        match self.0 {
            Repr::NegativeInfinity => 0,
            Repr::Small { .. } | Repr::Large(_) => 1,
            Repr::Infinity => 2,
            Repr::NaN => 3,
        }
    }
}

pub(crate) fn overflow() -> SqlError {
    error!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

impl From<i64> for Numeric {
    fn from(value: i64) -> Numeric {
        Numeric::small(value, 0)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Repr::Small { units, scale: 0 } => write!(f, "{units}"),
            Repr::Small { units, scale } => {
                let sign = if *units < 0 { "-" } else { "" };
                let one = 10u64.pow((*scale).into());
                let units = units.unsigned_abs();
                let width = usize::from(*scale);
                write!(f, "{sign}{}.{:0width$}", units / one, units % one)
            }
            Repr::Large(number) => write!(f, "{number}"),
            Repr::NegativeInfinity => f.write_str("-Infinity"),
            Repr::Infinity => f.write_str("Infinity"),
            Repr::NaN => f.write_str("NaN"),
        }
    }
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Numeric) -> Ordering {
        match self.aligned(other) {
            Some((a, b, _)) => a.cmp(&b),
            None if self.is_finite() && other.is_finite() => {
                self.to_large().compare(&other.to_large())
            }
            None => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Numeric) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Numeric) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let trimmed = self.trim_scale();
        match trimmed.as_small() {
            Some(parts) => parts.hash(state),
            None => trimmed.to_string().hash(state),
        }
    }
}
