//! Values of the six built-in range types.
//!
//! Each end of a range is held as a [`Cut`], a place between values. Lower and upper ends then compare
//! with one another directly, whether or not they include their bounds.

use std::sync::Arc;

use crate::{Result, Type, Value, bail, datetime};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Side {
    Below,
    Above,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Cut {
    BelowAll,
    Beside(Value, Side),
    AboveAll,
}

/// The derived order is SQL's: the empty range first, then by the lower end, then by the upper.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Range {
    /// The first is below the second. The empty range has none.
    ends: Option<[Cut; 2]>,
}

/// An end as SQL writes it: its value, which is null if there is no limit, and whether that is included.
pub(crate) type Bound<V = Value> = (V, bool);

impl Type {
    /// Returns the type of a range type's bounds.
    pub fn subtype(&self) -> Option<&'static Type> {
        Some(match self {
            Type::Int4Range => &Type::Int4,
            Type::Int8Range => &Type::Int8,
            Type::NumRange => &Type::Numeric,
            Type::DateRange => &Type::Date,
            Type::TsRange => &Type::Timestamp,
            Type::TsTzRange => &Type::TimestampTz,
            _ => return None,
        })
    }
}

impl Cut {
    /// In a discrete type, just above one value is just below the next. Only the latter form is kept.
    fn canonical(self, subtype: &Type) -> Result<Cut> {
        let next = match self {
            Cut::Beside(Value::Int(number), Side::Above) => {
                if number == if *subtype == Type::Int4 { i32::MAX.into() } else { i64::MAX } {
                    bail!(NUMERIC_VALUE_OUT_OF_RANGE, "{subtype} out of range");
                }
                Value::Int(number + 1)
            }
            Cut::Beside(Value::Date(days), Side::Above) if !matches!(days, i32::MIN | i32::MAX) => {
                Value::Date(datetime::check_date(i64::from(days) + 1)?)
            }
            _ => return Ok(self),
        };
        Ok(Cut::Beside(next, Side::Below))
    }
}

impl Range {
    pub(crate) const EMPTY: Range = Range { ends: None };

    /// Makes a range from the bounds that a user gave.
    pub(crate) fn new(subtype: &Type, lower: Bound, upper: Bound) -> Result<Range> {
        if !lower.0.is_null() && lower.0 > upper.0 {
            bail!(
                DATA_EXCEPTION,
                "range lower bound must be less than or equal to range upper bound"
            );
        }
        let Some([lower, upper]) = Range::of_bounds(lower, upper).ends else {
            return Ok(Range::EMPTY);
        };
        Ok(Range::between(lower.canonical(subtype)?, upper.canonical(subtype)?))
    }

    /// Makes a range from what [`Range::bounds`] gave.
    pub(crate) fn of_bounds(lower: Bound, upper: Bound) -> Range {
        let cut = |value, is_above, unlimited| match value {
            Value::Null => unlimited,
            value => Cut::Beside(value, if is_above { Side::Above } else { Side::Below }),
        };
        Range::between(cut(lower.0, !lower.1, Cut::BelowAll), cut(upper.0, upper.1, Cut::AboveAll))
    }

    fn between(lower: Cut, upper: Cut) -> Range {
        Range { ends: (lower < upper).then_some([lower, upper]) }
    }

    pub(crate) fn ends(&self) -> Option<&[Cut; 2]> {
        self.ends.as_ref()
    }

    pub(crate) fn bounds(&self) -> Option<[Bound<&Value>; 2]> {
        let [lower, upper] = self.ends()?;
        Some([(lower, Side::Below), (upper, Side::Above)].map(|(cut, including)| match cut {
            Cut::Beside(value, side) => (value, *side == including),
            _ => (&Value::Null, false),
        }))
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        let bounds = self.bounds().into_iter().flatten();
        16 + size_of::<Range>() + bounds.map(|(value, _)| value.heap_bytes()).sum::<usize>()
    }

    /// Applies a test to the ends of two ranges. It is false if either is empty.
    pub(crate) fn test(&self, other: &Range, test: fn(&[Cut; 2], &[Cut; 2]) -> bool) -> bool {
        self.ends().zip(other.ends()).is_some_and(|(a, b)| test(a, b))
    }

    pub(crate) fn contains(&self, other: &Range) -> bool {
        other.ends.is_none() || self.test(other, |a, b| a[0] <= b[0] && b[1] <= a[1])
    }

    pub(crate) fn has(&self, value: &Value) -> bool {
        self.contains(&Range::of_bounds((value.clone(), true), (value.clone(), true)))
    }

    pub(crate) fn overlaps(&self, other: &Range) -> bool {
        self.test(other, |a, b| a[0] < b[1] && b[0] < a[1])
    }

    pub(crate) fn intersection(&self, other: &Range) -> Range {
        let (Some([a, b]), Some([c, d])) = (self.ends(), other.ends()) else { return Range::EMPTY };
        Range::between(c.max(a).clone(), b.min(d).clone())
    }

    /// Returns the smallest range that contains both.
    pub(crate) fn merge(&self, other: &Range) -> Range {
        match (self.ends(), other.ends()) {
            (Some([a, b]), Some([c, d])) => Range::between(c.min(a).clone(), b.max(d).clone()),
            (None, _) => other.clone(),
            (_, None) => self.clone(),
        }
    }

    pub(crate) fn union(&self, other: &Range) -> Result<Range> {
        if self.test(other, |a, b| a[1] < b[0] || b[1] < a[0]) {
            bail!(DATA_EXCEPTION, "result of range union would not be contiguous");
        }
        Ok(self.merge(other))
    }

    pub(crate) fn difference(&self, other: &Range) -> Result<Range> {
        let (Some([a, b]), Some([c, d])) = (self.ends(), other.ends()) else {
            return Ok(self.clone());
        };
        Ok(match (a < c, d < b) {
            (true, true) => {
                bail!(DATA_EXCEPTION, "result of range difference would not be contiguous")
            }
            (true, false) => Range::between(a.clone(), b.min(c).clone()),
            (false, _) => Range::between(d.max(a).clone(), b.clone()),
        })
    }
}

impl From<Range> for Value {
    fn from(range: Range) -> Value {
        Value::Range(Arc::new(range))
    }
}
