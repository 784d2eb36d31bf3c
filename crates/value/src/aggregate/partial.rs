//! Aggregating consecutive runs of rows apart, and merging the results in the rows' order.

use super::{Accumulator, Aggregate, Fold, Kind, State};
use crate::builtin::Args;
use crate::{Result, SqlError, Type, Value};

impl Aggregate {
    /// Whether merging gives exactly what one pass would. It does not for a sum of floats, which rounds at
    /// each step, or of intervals, which may overflow at one.
    pub fn can_merge(self, returns: &Type) -> bool {
        match self.0 {
            Kind::Fold(Fold::Sum | Fold::Mean) | Kind::Moments(_) => *returns == Type::Numeric,
            Kind::Count | Kind::Integers(_) | Kind::Fold(_) => true,
            Kind::Regression(_) | Kind::List(_) => false,
        }
    }
}

impl Accumulator {
    /// How many values [`Accumulator::partial`] gives.
    pub const PARTIAL_WIDTH: usize = 2;

    /// Returns the state of an aggregate that [`Aggregate::can_merge`].
    pub fn partial(&self) -> [Value; Self::PARTIAL_WIDTH] {
        let so_far = match &self.state {
            State::Integers(_, sum) => match i128::from_ne_bytes(*sum).try_into() {
                Ok(small) => Value::Int(small),
                Err(_) => Value::Bytea(sum[..].into()),
            },
            State::Fold(_, so_far) => so_far.clone(),
            State::Moments(moments) => moments.partial(),
            _ => Value::Null,
        };
        [Value::Int(self.rows), so_far]
    }

    /// Adds the [`Accumulator::partial`] result of the rows that come next.
    #[inline]
    pub fn merge(&mut self, partial: &[Value]) -> Result<()> {
        self.rows += partial.int(0)?;
        match (&mut self.state, &partial[1]) {
            (State::Count | State::Fold(..) | State::Moments(_), Value::Null) => {}
            (State::Integers(_, sum), more) => {
                let more = match more {
                    Value::Bytea(bytes) => bytes.first_chunk().copied().map(i128::from_ne_bytes),
                    _ => more.as_int().map(i128::from),
                };
                let more = more.ok_or_else(|| partial[1].mistyped())?;
                *sum = (i128::from_ne_bytes(*sum) + more).to_ne_bytes();
            }
            (State::Fold(fold, so_far), more) => fold.combine(so_far, more)?,
            (State::Moments(moments), more) => moments.merge(more)?,
            _ => return Err(SqlError::internal("an aggregate cannot be merged")),
        }
        Ok(())
    }
}
