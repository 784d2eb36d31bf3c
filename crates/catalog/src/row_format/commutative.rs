//! Commutative columns as the engine counts them: in whole units, within a stored row.

use std::hash::{BuildHasher, Hash};
use std::ops::RangeInclusive;

use ledgerline_engine::{Amount, Blob, MAX_UNITS, RowFormat};
use ledgerline_value::{Numeric, Type, Value, numeric_precision_and_scale, row};
use rustc_hash::FxBuildHasher;

use super::Layout;
use crate::{Column, ColumnId, Relation};

/// A `numeric` with no declared scale is counted in this many decimal places, which most quotients
/// fit. That leaves 17 digits before the point.
const UNDECLARED_SCALE: u8 = 20;

#[derive(Clone, Hash)]
pub struct CommutativeColumn {
    pub id: ColumnId,
    /// The column's place in a stored value.
    pub position: u16,
    is_integer: bool,
    /// The column is counted in units of 10^-`scale`.
    pub scale: u8,
    /// Whether a sum is rounded to whole units when it is stored.
    pub rounds: bool,
    /// What its type can hold, in units.
    pub range: RangeInclusive<i128>,
}

pub struct CommutativeFormat {
    columns: Vec<CommutativeColumn>,
    /// For each place in a stored value, what a value that ends before it has there.
    absent: Vec<Vec<u8>>,
    fingerprint: u64,
}

/// Returns the range of an integer type.
pub fn integer_range(ty: &Type) -> Option<RangeInclusive<i128>> {
    match ty {
        Type::Int2 => Some(i16::MIN.into()..=i16::MAX.into()),
        Type::Int4 => Some(i32::MIN.into()..=i32::MAX.into()),
        Type::Int8 => Some(i64::MIN.into()..=i64::MAX.into()),
        _ => None,
    }
}

impl CommutativeColumn {
    /// Describes how a column is counted. Returns `None` for a scale that is negative or too large
    /// to count in.
    fn new(id: ColumnId, position: u16, column: &Column) -> Option<CommutativeColumn> {
        let integers = integer_range(&column.ty);
        let is_integer = integers.is_some();
        let (scale, rounds, range) = match (integers, numeric_precision_and_scale(column.typmod)) {
            (Some(range), _) => (0, true, range),
            (None, None) => (UNDECLARED_SCALE, false, -MAX_UNITS..=MAX_UNITS),
            (None, Some((precision, scale))) => {
                let most = (10i128.saturating_pow(precision.unsigned_abs()) - 1).min(MAX_UNITS);
                (u8::try_from(scale).ok().filter(|scale| *scale < u8::MAX)?, true, -most..=most)
            }
        };
        Some(CommutativeColumn { id, position, is_integer, scale, rounds, range })
    }

    fn decode(&self, mut stored: &[u8]) -> Option<Value> {
        row::decode(&mut stored, if self.is_integer { &Type::Int8 } else { &Type::Numeric }).ok()
    }

    fn add(&self, stored: &[u8], amount: Amount) -> Option<Value> {
        match self.decode(stored)? {
            Value::Int(number) => {
                i64::try_from(i128::from(number) + amount.units).ok().map(Value::Int)
            }
            Value::Numeric(number) => {
                let unshown = 10i128.checked_pow(self.scale.checked_sub(amount.scale)?.into())?;
                number
                    .add(&Numeric::scaled(amount.units / unshown, amount.scale))
                    .ok()
                    .map(Value::from)
            }
            _ => None,
        }
    }
}

impl CommutativeFormat {
    pub fn of(relation: &Relation, layout: &Layout) -> CommutativeFormat {
        let mut columns = Vec::new();
        let mut absent = Vec::new();
        for (position, id) in layout.stored_columns().enumerate() {
            let column = relation.columns.get(id);
            if let Some(column) = column.filter(|it| it.commutative == Some(true) && !it.dropped) {
                columns.extend(CommutativeColumn::new(id, position as u16, column));
            }
            absent.push(column.and_then(|it| it.missing.clone()).unwrap_or_else(|| {
                let mut null = Vec::new();
                row::encode(&mut null, &Value::Null);
                null
            }));
        }
        let fingerprint = FxBuildHasher.hash_one((&columns, &absent));
        CommutativeFormat { columns, absent, fingerprint }
    }

    pub fn column(&self, id: ColumnId) -> Option<&CommutativeColumn> {
        self.columns.iter().find(|column| column.id == id)
    }

    fn column_at(&self, position: usize) -> Option<&CommutativeColumn> {
        self.columns.iter().find(|column| usize::from(column.position) == position)
    }

    /// Takes the column at `position` off the front of what is left of a value.
    fn take<'a>(&'a self, rest: &mut &'a [u8], position: usize) -> Option<&'a [u8]> {
        if rest.is_empty() {
            self.absent.get(position).map(Vec::as_slice)
        } else {
            row::skip(rest).ok()
        }
    }
}

impl RowFormat for CommutativeFormat {
    fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    fn number(&self, value: &[u8], column: u16) -> Option<i128> {
        let mut value = value;
        let position = usize::from(column);
        for earlier in 0..position {
            self.take(&mut value, earlier)?;
        }
        let column = self.column_at(position)?;
        match column.decode(self.take(&mut value, position)?)? {
            Value::Int(number) => Some(number.into()),
            Value::Numeric(number) => number
                .floor_in_units(column.scale)
                .and_then(|(units, exact)| exact.then_some(units)),
            _ => None,
        }
    }

    fn add(&self, value: &[u8], amount: Amount) -> Option<Blob> {
        let mut value = value;
        let position = usize::from(amount.column);
        let mut result = Blob::new();
        let mut sum = Vec::new();
        for earlier in 0..position {
            result.extend_from_slice(self.take(&mut value, earlier)?);
        }
        let stored = self.take(&mut value, position)?;
        row::encode(&mut sum, &self.column_at(position)?.add(stored, amount)?);
        result.extend_from_slice(&sum);
        result.extend_from_slice(value);
        Some(result)
    }

    fn differ_only_in_numbers(&self, left: &[u8], right: &[u8]) -> bool {
        let mut left = left;
        let mut right = right;
        (0..self.absent.len()).all(|position| {
            let left = self.take(&mut left, position);
            let right = self.take(&mut right, position);
            left.is_some() && (left == right || self.column_at(position).is_some())
        })
    }
}
