//! Roots, logarithms and powers of decimals: worked out with spare digits, then rounded once.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;

use super::large::power_of_ten;
use super::{Large, MAX_CHOSEN_SCALE, Numeric, overflow};
use crate::builtin::{check_logarithm, check_power, check_root};
use crate::interrupt::checkpoint;
use crate::{Result, SqlError};

/// The most digits that an argument may have on either side of the point. These functions take time
/// cubic in their digits and cannot be cancelled.
const MAX_DIGITS: i32 = 3000;
/// As in PostgreSQL, e to this power overflows, and to its negative is zero.
const MAX_EXPONENT: f64 = 6000.0;
/// A whole power is multiplied out if that takes no more than this.
const MAX_EXACT_BITS: u64 = 1 << 19;
/// Arguments are brought near 0 or 1 by this many halvings or square roots, so series are short.
const REDUCTIONS: u32 = 20;
/// The extra digits to work with, which are more than undoing the reductions loses.
const SPARE_DIGITS: i32 = 24;

impl Large {
    /// Computes the logarithm of a positive number, good to `scale` places, by ln x = 2 atanh((x -
    /// 1) / (x + 1)).
    fn ln(&self, scale: i32) -> Large {
        let scale = scale.max(0) + self.scale + SPARE_DIGITS;
        let one = power_of_ten(scale);
        let near_one = (0..REDUCTIONS).fold(self.units_at(scale), |x, _| {
            checkpoint();
            (x * &one).sqrt()
        });
        let mut power = (&near_one - &one) * &one / (&near_one + &one);
        let square = &power * &power / &one;
        let mut sum = BigInt::ZERO;
        let mut odd = 1;
        while power != BigInt::ZERO {
            checkpoint();
            sum += &power / odd;
            power = power * &square / &one;
            odd += 2;
        }
        Large { units: sum << (REDUCTIONS + 1), scale }
    }

    /// Computes e to this power, good to `digits` significant digits, and no more places than that.
    fn exp(&self, digits: i32) -> Large {
        let scale = digits + SPARE_DIGITS;
        let one = power_of_ten(scale);
        let near_zero = self.units_at(scale) >> REDUCTIONS;
        let mut sum = BigInt::ZERO;
        let mut term = one.clone();
        let mut index = 1;
        while term != BigInt::ZERO {
            checkpoint();
            sum += &term;
            term = term * &near_zero / &one / index;
            index += 1;
        }
        Large { units: (0..REDUCTIONS).fold(sum, |x, _| &x * &x / &one), scale }
    }
}

impl Numeric {
    fn checked_large(&self) -> Result<Large> {
        if self.is_below_power_of_ten(MAX_DIGITS) && self.scale() <= Some(MAX_DIGITS) {
            return Ok(self.to_large());
        }
        Err(SqlError::unsupported(format_args!(
            "a root, logarithm or power of over {MAX_DIGITS} digits"
        )))
    }

    /// Returns the power of ten of the first digit; 0 for zero.
    fn magnitude(&self) -> i32 {
        self.digits()
            .filter(|digits| !digits.significant.is_empty())
            .map_or(0, |digits| digits.point - 1)
    }

    /// PostgreSQL's estimate of the magnitude of this positive number's logarithm.
    fn ln_magnitude(&self) -> Result<i32> {
        let distance = self.sub(&Numeric::ONE)?;
        if distance.abs() <= Numeric::small(1, 1) {
            return Ok(distance.magnitude());
        }
        let digits = self.digits().ok_or_else(overflow)?;
        let weight = digits.weight();
        let leading = f64::from(digits.group(weight)) + f64::from(digits.group(weight - 1)) / 1e4;
        Ok((leading.ln() + f64::from(4 * weight) * LN_10).abs().log10() as i32)
    }

    pub fn sqrt(&self) -> Result<Numeric> {
        self.sqrt_to(Numeric::scale_for(2 * self.leading_group().0 + 1, &[self]))
    }

    pub(crate) fn sqrt_to(&self, scale: i32) -> Result<Numeric> {
        check_root(self.signum() as f64)?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        let units = self.checked_large()?.units_at(2 * (scale + 1)).sqrt();
        Large { units, scale: scale + 1 }.round(scale).bounded()
    }

    pub fn ln(&self) -> Result<Numeric> {
        check_logarithm(self.signum() as f64)?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        let scale = Numeric::scale_for(self.ln_magnitude()?, &[self]);
        self.checked_large()?.ln(scale).round(scale).bounded()
    }

    pub fn log(&self, base: &Numeric) -> Result<Numeric> {
        if self.is_nan() || base.is_nan() {
            return Ok(Numeric::NAN);
        }
        check_logarithm(base.signum().min(self.signum()) as f64)?;
        if !self.is_finite() || !base.is_finite() {
            return Ok(self.special(base, |a, b| a / b));
        } else if *base == Numeric::ONE {
            return Err(crate::builtin::division_by_zero());
        }
        let scale = Numeric::scale_for(self.ln_magnitude()? - base.ln_magnitude()?, &[self, base]);
        let working = scale + 2 * base.ln_magnitude()?.abs();
        let number = self.checked_large()?.ln(working);
        let base = base.checked_large()?.ln(working);
        number.div(&base, scale + 1).round(scale).bounded()
    }

    pub fn exp(&self) -> Result<Numeric> {
        if !self.is_finite() {
            return Ok(if self.signum() < 0 { Numeric::ZERO } else { self.clone() });
        }
        let size = self.to_f64();
        exponential(size, Numeric::scale_for(digits_of(size), &[self]), |_| self.to_large())
    }

    pub fn pow(&self, exponent: &Numeric) -> Result<Numeric> {
        let whole = exponent.trunc(0)? == *exponent;
        if !self.is_nan() && !exponent.is_nan() {
            check_power(self.signum() as f64, exponent.signum() as f64, whole)?;
        }
        if !self.is_finite() || !exponent.is_finite() {
            return Numeric::from_float(self.to_f64().powf(exponent.to_f64()), 15);
        }
        let count = exponent.to_int::<i32>("integer").ok().filter(|_| whole);
        let result = self.abs().positive_pow(exponent, count)?;
        let odd = whole && exponent.rem(&Numeric::from(2))?.signum() != 0;
        Ok(if odd && self.signum() < 0 { result.negate() } else { result })
    }

    /// Raises a positive number to a power. `count` is the exponent, if that is a small whole
    /// number.
    fn positive_pow(&self, exponent: &Numeric, count: Option<i32>) -> Result<Numeric> {
        let base = self.checked_large()?;
        let whole_scale = Numeric::scale_for(0, &[self]);
        let bits = base.units.bits().max(4 * base.scale as u64).max(1);
        if let Some(count) =
            count.filter(|count| u64::from(count.unsigned_abs()) * bits <= MAX_EXACT_BITS)
        {
            let power = Large {
                units: base.units.pow(count.unsigned_abs()),
                scale: base.scale * count.abs(),
            };
            let result = if count < 0 {
                Numeric::ONE.to_large().div(&power, whole_scale + 1)
            } else {
                power
            };
            return result.round(whole_scale).bounded();
        } else if self.signum() == 0 {
            return Numeric::ZERO.round(if count.is_some() {
                whole_scale
            } else {
                Numeric::scale_for(0, &[])
            });
        }
        let factor = exponent.checked_large()?;
        let logarithm = |places: i32| base.ln(places + exponent.magnitude().max(0)).mul(&factor);
        // The result's scale hangs on this estimate, so it is exactly as rough as PostgreSQL's.
        let rough = (8 - self.ln_magnitude()?).max(0);
        let size = base.ln(rough).round(rough).mul(&factor).round(rough).into_numeric().to_f64();
        match count {
            Some(_) if size <= -MAX_EXPONENT => Numeric::ZERO.round(whole_scale),
            Some(_) if size >= MAX_EXPONENT && digits_of(size) <= super::MAX_WHOLE_DIGITS => {
                Err(SqlError::unsupported("an inexact power of thousands of digits"))
            }
            Some(_) => exponential(size, whole_scale, logarithm),
            None => {
                exponential(size, Numeric::scale_for(digits_of(size), &[self, exponent]), logarithm)
            }
        }
    }
}

/// Returns about how many digits e^`size` has before the point.
fn digits_of(size: f64) -> i32 {
    (size * LOG10_E).clamp(-1e6, 1e6) as i32
}

/// Computes e to a power of about `size`, which `exponent` gives to as many places as are asked
/// for.
fn exponential(size: f64, scale: i32, exponent: impl Fn(i32) -> Large) -> Result<Numeric> {
    if size >= MAX_EXPONENT {
        return Err(overflow());
    } else if size <= -MAX_EXPONENT {
        return Numeric::ZERO.round(MAX_CHOSEN_SCALE);
    }
    let digits = scale + digits_of(size).max(0);
    exponent(digits).exp(digits).round(scale).bounded()
}
