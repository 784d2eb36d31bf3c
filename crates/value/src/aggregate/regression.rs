//! Correlation, covariance and linear regression, by Youngs and Cramer as the variances are.

use crate::builtin::add_floats;
use crate::{Result, Value, bail};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Estimate {
    MeanX,
    MeanY,
    SquaresX,
    SquaresY,
    Products,
    Covariance { sample: bool },
    Correlation,
    Determination,
    Slope,
    Intercept,
}

pub(super) const NAMED: [(&str, Estimate); 11] = [
    ("regr_avgx", Estimate::MeanX),
    ("regr_avgy", Estimate::MeanY),
    ("regr_sxx", Estimate::SquaresX),
    ("regr_syy", Estimate::SquaresY),
    ("regr_sxy", Estimate::Products),
    ("covar_pop", Estimate::Covariance { sample: false }),
    ("covar_samp", Estimate::Covariance { sample: true }),
    ("corr", Estimate::Correlation),
    ("regr_r2", Estimate::Determination),
    ("regr_slope", Estimate::Slope),
    ("regr_intercept", Estimate::Intercept),
];

/// The sums of both variables, and of the products of their distances from their means.
#[derive(Clone, Debug, Default)]
pub(super) struct Pairs {
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Pairs {
    /// Adds one pair of values. `rows` counts this pair too.
    pub fn add(&mut self, y: f64, x: f64, rows: i64) -> Result<()> {
        let n = rows as f64;
        (self.x, self.y) = (add_floats(self.x, x)?, add_floats(self.y, y)?);
        let dx = x * n - self.x;
        let dy = y * n - self.y;
        let scale = if rows > 1 { 1.0 / (n * (n - 1.0)) } else { 0.0 };
        for (sum, a, b) in [(&mut self.xx, dx, dx), (&mut self.yy, dy, dy), (&mut self.xy, dx, dy)]
        {
            *sum += a * b * scale;
            if sum.is_infinite() && a.is_finite() && b.is_finite() {
                bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
            } else if sum.is_infinite() {
                *sum = f64::NAN;
            }
        }
        Ok(())
    }

    pub fn finish(&self, estimate: Estimate, rows: i64) -> Value {
        let (&Pairs { x, y, xx, yy, xy }, n) = (self, rows as f64);
        Value::Float8(match estimate {
            Estimate::MeanX => x / n,
            Estimate::MeanY => y / n,
            Estimate::SquaresX => xx,
            Estimate::SquaresY => yy,
            Estimate::Products => xy,
            Estimate::Covariance { sample: false } => xy / n,
            Estimate::Covariance { sample: true } if rows < 2 => return Value::Null,
            Estimate::Covariance { sample: true } => xy / (n - 1.0),
            _ if xx == 0.0 => return Value::Null,
            Estimate::Correlation if yy == 0.0 => return Value::Null,
            Estimate::Correlation => xy / (xx * yy).sqrt(),
            Estimate::Determination if yy == 0.0 => 1.0,
            Estimate::Determination => (xy * xy) / (xx * yy),
            Estimate::Slope => xy / xx,
            Estimate::Intercept => (y - x * xy / xx) / n,
        })
    }
}
