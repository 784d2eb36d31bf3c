//! A trigger's `new` and `old`.
//!
//! In PostgreSQL they are records, which take the names and types of any row that they are given.
//! Here they are declared with the table's row type, and act as records only while they hold a row
//! that is unlike the table's. Such a row's fields have no column ids, which tells it from a row of
//! another version of the table.
//!
//! A row's value does not say which type it has, so each of the two has a tag in a slot of its own.

use std::sync::Arc;

use ledgerline_value::{
    CompositeType, Field, NO_TYPMOD, Record, Result, Type, Value, apply_typmod,
};

use super::assign::{convert, is_same_row_type, pour};
use super::fragment::Variable;
use super::row_types::{fields_of, same_fields};
use crate::Context;

impl Variable {
    /// What it holds once it is given `value` as a whole. `ty` is its type as that now is.
    pub fn take_row(&self, cx: &Context, value: Value, from: &Type, ty: &Type) -> Result<Value> {
        match (value, ty) {
            (Value::Record(row), Type::Composite(shape))
                if self.is_trigger_row && !is_alike(&row, shape) =>
            {
                Ok(without_column_ids(Value::Record(row)))
            }
            (Value::Record(row), Type::Composite(shape)) if !is_same_row_type(from, ty) => {
                pour(cx, row, shape)
            }
            (value, _) => convert(cx, value, from, ty),
        }
    }

    /// What its tag must say once it is given `value`: another table's type, or `record` if the type
    /// is not known. `None` if the value shows it, as the table's own row and an anonymous unlike one do.
    pub fn type_given(
        &self,
        value: &Value,
        from: &Type,
        held: &Value,
        tag: &Value,
    ) -> Option<Type> {
        let (Value::Record(row), Type::Composite(own)) = (value, &self.ty) else {
            return value.is_null().then_some(Type::Record);
        };
        match from {
            _ if is_same_row_type(from, &self.ty) => None,
            Type::Composite(other)
                if from.oid() != Type::Record.oid() && same_fields(&row.fields, &other.fields) =>
            {
                Some(from.clone())
            }
            // Its own row comes back from a `record` variable.
            _ if fields_of(held).is_some_and(|held| Arc::ptr_eq(&row.fields, held)) => {
                tagged_type(tag).cloned()
            }
            // A `record` variable does not keep the type of a table's row.
            _ if row.fields.iter().any(|field| field.column.is_some()) => Some(Type::Record),
            _ => is_alike(row, own).then_some(Type::Record),
        }
    }

    /// Whether it is `new` or `old`, and `held` is a row that has kept its own fields.
    pub fn acts_as_record(&self, held: &Value) -> bool {
        let (Value::Record(row), Type::Composite(shape)) = (held, &self.ty) else { return false };
        self.is_trigger_row
            && !same_fields(&row.fields, &shape.fields)
            && row.fields.iter().all(|field| field.column.is_none())
    }
}

pub fn type_tag(ty: Option<Type>) -> Value {
    ty.map_or(Value::Null, |ty| Value::record([Field::new("", ty)].into(), vec![Value::Null]))
}

#[inline]
pub fn tagged_type(tag: &Value) -> Option<&Type> {
    let Value::Record(tag) = tag else { return None };
    Some(&tag.fields[0].ty)
}

pub fn without_column_ids(row: Value) -> Value {
    let Value::Record(row) = row else { return row };
    let Record { fields, values } = Arc::unwrap_or_clone(row);
    let fields = fields.iter().map(|field| Field { column: None, ..field.clone() });
    Value::record(fields.collect(), values)
}

fn is_alike(row: &Record, shape: &CompositeType) -> bool {
    row.fields.iter().map(|it| &it.name).eq(shape.fields.iter().map(|it| &it.name))
        && fits_unchanged(row, shape)
}

/// Whether a row that is as wide as the table's needs no conversion. An expression may not know its
/// modifier, so the value is judged instead.
pub fn fits_unchanged(row: &Record, shape: &CompositeType) -> bool {
    row.fields.iter().zip(&row.values).zip(&*shape.fields).all(|((given, value), wanted)| {
        given.ty.oid() == wanted.ty.oid()
            && (wanted.typmod == NO_TYPMOD
                || given.typmod == wanted.typmod
                || apply_typmod(value.clone(), &wanted.ty, wanted.typmod, false)
                    .is_ok_and(|fitted| fitted == *value))
    })
}
