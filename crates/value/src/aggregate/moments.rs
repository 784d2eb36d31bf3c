//! Variance and standard deviation: exact for exact inputs, by Youngs and Cramer for floats.

use crate::builtin::add_floats;
use crate::{Numeric, Result, Value, bail};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Statistic {
    /// The mean, which is computed this way only for floats.
    Mean,
    Spread {
        sample: bool,
        root: bool,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Moments {
    statistic: Statistic,
    sums: Sums,
}

#[derive(Clone, Debug)]
enum Sums {
    None,
    Exact {
        sum: Numeric,
        squares: Numeric,
    },
    /// `deviations` sums the squared distances from the mean.
    Float {
        sum: f64,
        deviations: f64,
    },
}

impl Moments {
    pub fn new(statistic: Statistic) -> Moments {
        Moments { statistic, sums: Sums::None }
    }

    /// Adds one value. `rows` counts this value too.
    pub fn add(&mut self, value: &Value, rows: i64) -> Result<()> {
        let exact = match value {
            Value::Int(number) => Some(Numeric::from(*number)),
            Value::Numeric(number) => Some(number.clone()),
            _ => None,
        };
        self.sums = match (&self.sums, exact, value.as_float()) {
            (Sums::None, Some(x), _) => Sums::Exact { squares: x.mul_exact(&x)?, sum: x },
            (Sums::Exact { sum, squares }, Some(x), _) => {
                Sums::Exact { sum: sum.add(&x)?, squares: squares.add(&x.mul_exact(&x)?)? }
            }
            (Sums::None, _, Some(x)) => {
                Sums::Float { sum: x + 0.0, deviations: if x.is_finite() { 0.0 } else { f64::NAN } }
            }
            (&Sums::Float { sum, deviations }, _, Some(x)) => {
                let sum = add_floats(sum, x)?;
                let n = rows as f64;
                let deviations = deviations + (x * n - sum).powi(2) / (n * (n - 1.0));
                if deviations.is_infinite() && sum.is_finite() {
                    bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
                }
                Sums::Float { sum, deviations: if sum.is_finite() { deviations } else { f64::NAN } }
            }
            _ => return Err(value.mistyped()),
        };
        Ok(())
    }

    /// Returns the sums of exact inputs, as an array, or null if there have been none.
    pub fn partial(&self) -> Value {
        match &self.sums {
            Sums::Exact { sum, squares } => {
                Value::array([sum.clone().into(), squares.clone().into()])
            }
            Sums::None | Sums::Float { .. } => Value::Null,
        }
    }

    /// Adds the [`Moments::partial`] sums of other rows.
    pub fn merge(&mut self, partial: &Value) -> Result<()> {
        let Some([Value::Numeric(more), Value::Numeric(more_squares)]) =
            partial.as_array().map(|it| it.items())
        else {
            return Err(partial.mistyped());
        };
        self.sums = match &self.sums {
            Sums::None => Sums::Exact { sum: more.clone(), squares: more_squares.clone() },
            Sums::Exact { sum, squares } => {
                Sums::Exact { sum: sum.add(more)?, squares: squares.add(more_squares)? }
            }
            Sums::Float { .. } => return Err(partial.mistyped()),
        };
        Ok(())
    }

    pub fn finish(&self, rows: i64) -> Result<Value> {
        let (sample, root) = match (self.statistic, &self.sums) {
            (Statistic::Spread { sample, root }, _) if rows > i64::from(sample) => (sample, root),
            (Statistic::Mean, Sums::Float { sum, .. }) => return Ok((sum / rows as f64).into()),
            _ => return Ok(Value::Null),
        };
        let freedom = rows - i64::from(sample);
        Ok(match &self.sums {
            Sums::None => Value::Null,
            Sums::Float { deviations, .. } => {
                let variance = deviations / freedom as f64;
                Value::Float8(if root { variance.sqrt() } else { variance })
            }
            Sums::Exact { sum, squares } => {
                let spread = squares.mul_exact(&rows.into())?.sub(&sum.mul_exact(sum)?)?;
                if spread.signum() <= 0 {
                    return Ok(Numeric::ZERO.into());
                }
                let variance =
                    spread.div(&Numeric::scaled(i128::from(rows) * i128::from(freedom), 0))?;
                match variance.scale() {
                    Some(scale) if root => variance.sqrt_to(scale)?.into(),
                    _ => variance.into(),
                }
            }
        })
    }
}
