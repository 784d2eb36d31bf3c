//! A trigger's `new` and `old`.
//!
//! In PostgreSQL they are records, which take the names and types of any row that they are given.
//! Here they are declared with the table's row type, and act as records only while they hold a row
//! that is unlike the table's. Such a row's fields have no column ids, which tells it from a row of
//! another version of the table.

use std::sync::Arc;

use ledgerline_value::{
    CompositeType, Field, NO_TYPMOD, Record, Result, Type, Value, apply_typmod,
};

use super::assign::convert;
use super::fragment::Variable;
use super::row_types::same_fields;
use crate::Context;

impl Variable {
    /// What it holds once it is given `value` as a whole. `ty` is its type as that now is.
    pub fn take_row(&self, cx: &Context, value: Value, from: &Type, ty: &Type) -> Result<Value> {
        match (value, ty) {
            (Value::Record(row), Type::Composite(shape))
                if self.is_trigger_row && !is_alike(&row, shape) =>
            {
                let Record { fields, values } = Arc::unwrap_or_clone(row);
                let fields = fields.iter().map(|field| Field { column: None, ..field.clone() });
                Ok(Value::record(fields.collect(), values))
            }
            (value, _) => convert(cx, value, from, ty),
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
