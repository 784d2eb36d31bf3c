//! Roots, logarithms and powers of exact decimals, with their domains checked first.

use super::{Numeric, overflow};
use crate::builtin::{check_logarithm, check_power, check_root};
use crate::{Result, SqlError};

/// These functions take time cubic in their digits and cannot be cancelled.
const MAX_DIGITS: i32 = 1000;
/// Beyond e to this power the result's digits pass what the library will compute.
const MAX_EXPONENT: f64 = 6000.0;

impl Numeric {
    fn check_digits(&self) -> Result<()> {
        if self.is_below_power_of_ten(MAX_DIGITS) && self.scale() <= Some(MAX_DIGITS) {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!(
            "a root, logarithm or power of over {MAX_DIGITS} digits"
        )))
    }

    pub fn sqrt(&self) -> Result<Numeric> {
        check_root(self.signum() as f64)?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        self.check_digits()?;
        Numeric::from_large(Some(self.to_large().sqrt()))
    }

    pub fn ln(&self) -> Result<Numeric> {
        check_logarithm(self.signum() as f64)?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        self.check_digits()?;
        Numeric::from_large(Some(self.to_large().ln()))
    }

    pub fn log(&self, base: &Numeric) -> Result<Numeric> {
        if self.is_nan() || base.is_nan() {
            return Ok(Numeric::NAN);
        }
        check_logarithm(base.signum().min(self.signum()) as f64)?;
        if !self.is_finite() || !base.is_finite() {
            return Ok(self.special(base, |a, b| a / b));
        }
        self.check_digits().and(base.check_digits())?;
        if *base == Numeric::ONE {
            return Err(crate::builtin::division_by_zero());
        }
        Numeric::from_large(Some(self.to_large().log(&base.to_large())))
    }

    pub fn exp(&self) -> Result<Numeric> {
        if !self.is_finite() {
            return Ok(if self.signum() < 0 { Numeric::ZERO } else { self.clone() });
        }
        match self.to_f64() {
            power if power >= MAX_EXPONENT => Err(overflow()),
            power if power <= -MAX_EXPONENT => Numeric::ZERO.round(MAX_DIGITS),
            _ => self.check_digits().and_then(|()| Numeric::from_large(self.to_large().exp())),
        }
    }

    pub fn pow(&self, exponent: &Numeric) -> Result<Numeric> {
        let whole = exponent.trunc(0)? == *exponent;
        if !self.is_nan() && !exponent.is_nan() {
            check_power(self.signum() as f64, exponent.signum() as f64, whole)?;
        }
        if !self.is_finite() || !exponent.is_finite() {
            return Numeric::from_float(self.to_f64().powf(exponent.to_f64()), 15);
        }
        self.check_digits().and(exponent.check_digits())?;
        let base = self.abs();
        let odd = whole && exponent.rem(&Numeric::from(2))?.signum() != 0;
        let fits_int = whole && exponent.abs() <= Numeric::from(i64::from(i32::MAX));
        if !fits_int && base.signum() != 0 {
            let size = base.ln()?.to_f64() * exponent.to_f64();
            if size <= -MAX_EXPONENT {
                return Numeric::ZERO.round(MAX_DIGITS);
            } else if size >= MAX_EXPONENT || !exponent.is_below_power_of_ten(300) {
                return Err(overflow());
            }
        }
        let result = Numeric::from_large(base.to_large().pow(&exponent.to_large()))?;
        Ok(if odd && self.signum() < 0 { result.negate() } else { result })
    }
}
