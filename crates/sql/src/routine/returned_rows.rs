//! Fitting a row that a routine's query gives to the row type that was declared for it.
//!
//! `SELECT ROW(id, paid, owed)` does not fit a result of `(paid, owed)`. Pouring it in by position would
//! return the id as the amount paid. So, as in PostgreSQL, an anonymous row is cast to a named type, which
//! takes as many fields and an assignment cast for each. Output parameters take only
//! those values that read the same in their types, so a `bigint` count fits an `int`, and 1.6 does not.

use ledgerline_planner::bind::partition_row_cast;
use ledgerline_value::{
    Cast, Coercion, CompositeType, Record, Result, SqlError, Type, Value, bail, error, wire,
};

use super::assign::convert;
use crate::Context;

/// Fails unless a row of type `from` fits the type `to`, so that it can be converted by position. A
/// partition's row has its fields put in its ancestor's order. Any other value is left alone.
pub fn fit(cx: &Context, value: &mut Value, from: &Type, to: &Type) -> Result<()> {
    let (Value::Record(row), Type::Composite(shape)) = (&*value, to) else { return Ok(()) };
    if is_anonymous(to) {
        if !has_fields(row, shape, |value, given, wanted| reads_alike(cx, value, given, wanted)) {
            bail!(
                DATATYPE_MISMATCH,
                "function return row and query-specified return row do not match"
            );
        }
    } else if is_anonymous(from) {
        if !has_fields(row, shape, |_, given, wanted| is_assignable(given, wanted)) {
            return Err(cannot_cast(to));
        }
    } else if from.oid() != to.oid()
        && let Some(cast) = partition_row_cast(&cx.catalog, from, to)
    {
        *value = cast.apply(&cx.env, std::mem::take(value))?;
    }
    Ok(())
}

/// Fails if the types alone show that [`fit`] would refuse every row for its width.
pub fn confirm_width(from: &Type, to: &Type) -> Result<()> {
    match (from, to) {
        (Type::Composite(given), Type::Composite(wanted))
            if is_anonymous(from)
                && !is_anonymous(to)
                && given.fields.len() != wanted.fields.len() =>
        {
            Err(cannot_cast(to))
        }
        _ => Ok(()),
    }
}

/// Whether a row is as wide as `shape`, and each of its values is null or `fits` its field's type.
fn has_fields(
    row: &Record,
    shape: &CompositeType,
    fits: impl Fn(&Value, &Type, &Type) -> bool,
) -> bool {
    let mut fields = row.values.iter().zip(row.fields.iter().zip(&*shape.fields));
    row.values.len() == shape.fields.len()
        && fields.all(|(value, (given, wanted))| {
            value.is_null() || fits(value, given.ty.base(), wanted.ty.base())
        })
}

fn reads_alike(cx: &Context, value: &Value, given: &Type, wanted: &Type) -> bool {
    given.oid() == wanted.oid()
        || convert(cx, value.clone(), given, wanted).is_ok_and(|converted| {
            wire::to_text(&cx.env, &converted) == wire::to_text(&cx.env, value)
        })
}

/// A literal in a row has become `text` by now, and must still be read as its field's type.
fn is_assignable(given: &Type, wanted: &Type) -> bool {
    *given == Type::Text
        || given.oid() == wanted.oid()
        || Cast::find(given, wanted, Coercion::Assignment).is_some()
}

fn is_anonymous(ty: &Type) -> bool {
    ty.oid() == Type::Record.oid()
}

fn cannot_cast(to: &Type) -> SqlError {
    error!(CANNOT_COERCE, "cannot cast type record to {to}")
}
