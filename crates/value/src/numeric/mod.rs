//! Exact decimals. Amounts of money fit in a machine word and never allocate; `pgnumeric` does the
//! rest, and is called only with arguments that it cannot panic on.

mod digits;
mod transcendental;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use pgnumeric::NumericBuf;

pub(crate) use digits::Digits;

use crate::{Result, SqlError, bail, error};

const MAX_WHOLE_DIGITS: i32 = 131_072;
const MAX_SCALE: i32 = 16_383;
/// Any two small numbers can be brought to one scale within an `i128`.
const MAX_SMALL_SCALE: u8 = 18;

#[derive(Clone, Debug)]
pub struct Numeric(Repr);

#[derive(Clone, Debug)]
enum Repr {
    /// `units` × 10^-`scale`. Every number that can be small is.
    Small {
        units: i64,
        scale: u8,
    },
    Large(Arc<NumericBuf>),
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

    /// `units` × 10^-`scale`.
    pub fn scaled(units: i128, scale: u8) -> Numeric {
        match i64::try_from(units) {
            Ok(units) if scale <= MAX_SMALL_SCALE => Numeric::small(units, scale),
            _ => Numeric(Repr::Large(Arc::new(large(units, scale)))),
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

    fn from_large(result: Option<NumericBuf>) -> Result<Numeric> {
        let result = result.ok_or_else(overflow)?;
        const LONGEST_SMALL_BYTES: usize = 24;
        if result.as_bytes().len() <= LONGEST_SMALL_BYTES {
            return Numeric::parse(&result.to_string());
        }
        Ok(Numeric(Repr::Large(Arc::new(result))))
    }

    /// Only for finite numbers.
    fn to_large(&self) -> Cow<'_, NumericBuf> {
        match &self.0 {
            Repr::Small { units, scale } => Cow::Owned(large(i128::from(*units), *scale)),
            Repr::Large(number) => Cow::Borrowed(number),
            _ => Cow::Owned(NumericBuf::nan()),
        }
    }

    pub(crate) fn as_small(&self) -> Option<(i64, u8)> {
        if let Repr::Small { units, scale } = self.0 { Some((units, scale)) } else { None }
    }

    /// Two small numbers at the larger of their scales.
    fn aligned(&self, other: &Numeric) -> Option<(i128, i128, u8)> {
        let ((a, a_scale), (b, b_scale)) = (self.as_small()?, other.as_small()?);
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

    /// -1, 0 or 1. NaN counts as positive.
    pub(crate) fn signum(&self) -> i64 {
        match &self.0 {
            Repr::Small { units, .. } => units.signum(),
            Repr::Large(number) => number.as_numeric().cmp(pgnumeric::Numeric::zero()) as i64,
            Repr::NegativeInfinity => -1,
            Repr::Infinity | Repr::NaN => 1,
        }
    }

    /// How many digits are shown after the point, if the number is finite.
    pub fn scale(&self) -> Option<i32> {
        match &self.0 {
            Repr::Small { scale, .. } => Some(i32::from(*scale)),
            Repr::Large(number) => number.scale(),
            _ => None,
        }
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        if let Repr::Large(number) = &self.0 { 48 + number.as_bytes().len() } else { 0 }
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

    /// The result of an operation on a number that is not finite, from floats of the same kinds.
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
            Repr::Large(number) => {
                Numeric::from_large(Some(number.negate())).unwrap_or(Numeric::NAN)
            }
            Repr::NaN => Numeric::NAN,
            _ => Numeric::infinity(self.signum() > 0),
        }
    }

    pub fn abs(&self) -> Numeric {
        if self.signum() < 0 { self.negate() } else { self.clone() }
    }

    pub fn add(&self, other: &Numeric) -> Result<Numeric> {
        if let Some((a, b, scale)) = self.aligned(other) {
            Ok(Numeric::scaled(a + b, scale))
        } else if self.is_finite() && other.is_finite() {
            Numeric::from_large(self.to_large().checked_add(&other.to_large()))
        } else {
            Ok(self.special(other, |a, b| a + b))
        }
    }

    pub fn sub(&self, other: &Numeric) -> Result<Numeric> {
        self.add(&other.negate())
    }

    pub fn mul(&self, other: &Numeric) -> Result<Numeric> {
        if let (Some((a, a_scale)), Some((b, b_scale))) = (self.as_small(), other.as_small()) {
            Ok(Numeric::scaled(i128::from(a) * i128::from(b), a_scale + b_scale))
        } else if self.is_finite() && other.is_finite() {
            Numeric::from_large(self.to_large().checked_mul(&other.to_large()))
        } else {
            Ok(self.special(other, |a, b| a * b))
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
        Numeric::from_large(self.to_large().checked_div(&other.to_large()))
    }

    /// The quotient, cut to a whole number.
    pub fn div_whole(&self, other: &Numeric) -> Result<Numeric> {
        self.check_divisor(other)?;
        if !self.is_finite() || !other.is_finite() {
            return Ok(self.special(other, |a, b| a / b));
        }
        Numeric::from_large(self.to_large().checked_div_trunc(&other.to_large()))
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
            Numeric::from_large(self.to_large().checked_rem(&other.to_large()))
        }
    }

    /// To `scale` digits after the point (before it, if negative), half away from zero.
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
            let (units, factor) = (i128::from(units), 10i128.pow(from.abs_diff(to).into()));
            let half = if round { units.signum() * (factor / 2) } else { 0 };
            let units = if to >= from { units * factor } else { (units + half) / factor };
            return Ok(Numeric::scaled(units, to));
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

    /// Without trailing zeros after the point.
    pub fn trim_scale(&self) -> Numeric {
        if let Some((mut units, mut scale)) = self.as_small() {
            while scale > 0 && units % 10 == 0 {
                (units, scale) = (units / 10, scale - 1);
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

fn large(units: i128, scale: u8) -> NumericBuf {
    if scale == 0 {
        return NumericBuf::from(units);
    }
    format!("{units}e-{scale}").parse().expect("an integer and a small exponent")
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
                let (sign, one) = (if *units < 0 { "-" } else { "" }, 10u64.pow((*scale).into()));
                let (units, width) = (units.unsigned_abs(), usize::from(*scale));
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
    fn cmp(&self, other: &Numeric) -> Ordering {
        match self.aligned(other) {
            Some((a, b, _)) => a.cmp(&b),
            None if self.is_finite() && other.is_finite() => self.to_large().cmp(&other.to_large()),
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
