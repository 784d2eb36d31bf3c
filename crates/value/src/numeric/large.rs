//! Finite decimals of any size.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use num_bigint::{BigInt, Sign};

use super::{MAX_SMALL_SCALE, MAX_WHOLE_DIGITS, Numeric, Repr, overflow};
use crate::Result;

/// `units` × 10^-`scale`, where the scale is never negative.
#[derive(Clone, Debug, Default)]
pub(super) struct Large {
    pub units: BigInt,
    pub scale: i32,
}

pub(super) fn power_of_ten(exponent: i32) -> BigInt {
    // Nearly every operation on large numbers comes through here.
    crate::interrupt::checkpoint();
    BigInt::from(10).pow(exponent.unsigned_abs())
}

impl Large {
    pub fn into_numeric(self) -> Numeric {
        match (i64::try_from(&self.units), u8::try_from(self.scale)) {
            (Ok(units), Ok(scale @ ..=MAX_SMALL_SCALE)) => Numeric::small(units, scale),
            _ => Numeric(Repr::Large(Arc::new(self))),
        }
    }

    /// Makes a `Numeric` of a result, or fails if it has too many digits before the point.
    pub fn bounded(self) -> Result<Numeric> {
        // A digit is more than three bits, so most results need no closer look.
        let digits = MAX_WHOLE_DIGITS + self.scale;
        if self.units.bits() > 3 * digits as u64
            && self.units.magnitude() >= power_of_ten(digits).magnitude()
        {
            return Err(overflow());
        }
        Ok(self.into_numeric())
    }

    pub fn signum(&self) -> i64 {
        self.units.sign().cmp(&Sign::NoSign) as i64
    }

    /// Returns the units at another scale, cut towards zero.
    pub fn units_at(&self, scale: i32) -> BigInt {
        let factor = power_of_ten(scale - self.scale);
        if scale >= self.scale { &self.units * factor } else { &self.units / factor }
    }

    /// Rounds to `scale` places, with halves going away from zero.
    pub fn round(&self, scale: i32) -> Large {
        Large { units: (self.units_at(scale + 1) + 5 * self.signum()) / 10, scale }
    }

    pub fn compare(&self, other: &Large) -> Ordering {
        let scale = self.scale.max(other.scale);
        self.units_at(scale).cmp(&other.units_at(scale))
    }

    pub fn add(&self, other: &Large) -> Large {
        let scale = self.scale.max(other.scale);
        Large { units: self.units_at(scale) + other.units_at(scale), scale }
    }

    pub fn mul(&self, other: &Large) -> Large {
        Large { units: &self.units * &other.units, scale: self.scale + other.scale }
    }

    /// Divides to `scale` places, cutting towards zero. The divisor must not be zero.
    pub fn div(&self, divisor: &Large, scale: i32) -> Large {
        Large { units: self.units_at(scale + divisor.scale) / &divisor.units, scale }
    }

    /// Returns the remainder of a division. The divisor must not be zero.
    pub fn rem(&self, divisor: &Large) -> Large {
        let scale = self.scale.max(divisor.scale);
        Large { units: self.units_at(scale) % divisor.units_at(scale), scale }
    }
}

impl fmt::Display for Large {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scale = self.scale as usize;
        let digits = format!("{:0>1$}", self.units.magnitude().to_string(), scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let sign = if self.signum() < 0 { "-" } else { "" };
        let point = if scale > 0 { "." } else { "" };
        write!(f, "{sign}{whole}{point}{fraction}")
    }
}
