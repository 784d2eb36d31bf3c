//! A finite number as decimal digits: the form behind parsing, rounding, keys and the wire.

use num_bigint::{BigInt, Sign};

use super::{Large, MAX_SCALE, MAX_SMALL_SCALE, MAX_WHOLE_DIGITS, Numeric, overflow};
use crate::Result;

/// ±0.`significant` × 10^`point`, shown with `scale` digits after the point.
#[derive(Clone, Debug)]
pub(crate) struct Digits {
    pub negative: bool,
    /// The significant digits, each from 0 to 9, with no zero at either end. Zero has none.
    pub significant: Vec<u8>,
    pub point: i32,
    pub scale: i32,
}

impl Numeric {
    pub(crate) fn digits(&self) -> Option<Digits> {
        Digits::parse(&self.to_string())
    }
}

impl Digits {
    pub fn new(negative: bool, mut digits: Vec<u8>, point: i32, scale: i32) -> Digits {
        digits.truncate(digits.iter().rposition(|&digit| digit != 0).map_or(0, |last| last + 1));
        let zeros = digits.iter().take_while(|&&digit| digit == 0).count();
        digits.drain(..zeros);
        if digits.is_empty() {
            return Digits { negative: false, significant: digits, point: 0, scale };
        }
        Digits { negative, significant: digits, point: point.saturating_sub(zeros as i32), scale }
    }

    pub fn parse(text: &str) -> Option<Digits> {
        const FAR: i64 = 1 << 29;
        let (negative, text) = crate::wire::split_sign(text);
        let (mantissa, exponent) = match text.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, exponent.parse::<i128>().ok()?),
            None => (text, 0),
        };
        let exponent = exponent.clamp((-FAR).into(), FAR.into()) as i64;
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits: Vec<u8> =
            whole.bytes().chain(fraction.bytes()).map(|c| c.wrapping_sub(b'0')).collect();
        if digits.is_empty() || digits.iter().any(|&digit| digit > 9) {
            return None;
        }
        let point = (whole.len() as i64 + exponent).min(FAR) as i32;
        let scale = (fraction.len() as i64 - exponent).clamp(0, FAR) as i32;
        Some(Digits::new(negative, digits, point, scale))
    }

    /// Returns the digit that is worth 10^`power`.
    pub fn at(&self, power: i32) -> u8 {
        let index = usize::try_from(self.point - 1 - power).ok();
        index.and_then(|index| self.significant.get(index).copied()).unwrap_or(0)
    }

    /// Returns the power of 10,000 that the first digit falls in.
    pub fn weight(&self) -> i32 {
        (self.point - 1).div_euclid(4)
    }

    /// Returns the four digits that are worth 10,000^`weight`.
    pub fn group(&self, weight: i32) -> u16 {
        (0..4).rev().fold(0, |sum, place| sum * 10 + u16::from(self.at(4 * weight + place)))
    }

    pub fn rescale(mut self, scale: i32, round: bool) -> Digits {
        let mut carry = round && self.at(-scale - 1) >= 5;
        self.significant.truncate((self.point + scale).max(0) as usize);
        for digit in self.significant.iter_mut().rev() {
            if carry {
                *digit = (*digit + 1) % 10;
                carry = *digit == 0;
            }
        }
        if carry {
            self.significant.insert(0, 1);
            self.point += 1;
        }
        Digits::new(self.negative, self.significant, self.point, scale.max(0))
    }

    pub fn trim_scale(self) -> Digits {
        Digits { scale: (self.significant.len() as i32 - self.point).max(0), ..self }
    }

    pub fn to_numeric(&self) -> Result<Numeric> {
        if self.point > MAX_WHOLE_DIGITS || self.scale > MAX_SCALE {
            return Err(overflow());
        }
        let shown = || (-self.scale..self.point.max(1)).rev().map(|power| self.at(power));
        if self.scale <= MAX_SMALL_SCALE.into() && self.point + self.scale <= 19 {
            let units = shown().fold(0, |units, digit| units * 10 + i128::from(digit));
            return Ok(Numeric::scaled(
                if self.negative { -units } else { units },
                self.scale as u8,
            ));
        }
        let sign = if self.negative { Sign::Minus } else { Sign::Plus };
        let units =
            BigInt::from_radix_be(sign, &shown().collect::<Vec<_>>(), 10).ok_or_else(overflow)?;
        Ok(Large { units, scale: self.scale }.into_numeric())
    }
}
