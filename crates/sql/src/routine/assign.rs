//! Putting values into variables, with PL/pgSQL's conversions.

use std::sync::Arc;

use ledgerline_planner::ResultColumn;
use ledgerline_planner::expr::set_json_path;
use ledgerline_value::{
    Array, Cast, Coercion, Field, NO_TYPMOD, Record, Result, Type, Value, apply_typmod, bail, wire,
};

use super::extra_checks;
use super::interpreter::Frame;
use super::program::{Target, is_row};
use crate::Context;

/// Converts a value as PL/pgSQL does: by an assignment cast if there is one, and otherwise by way
/// of text.
#[inline]
pub fn convert(cx: &Context, value: Value, from: &Type, to: &Type) -> Result<Value> {
    if from == to || value.is_null() { Ok(value) } else { convert_other(cx, value, from, to) }
}

fn convert_other(cx: &Context, value: Value, from: &Type, to: &Type) -> Result<Value> {
    match (value, to) {
        (value @ Value::Record(_), Type::Record) => Ok(value),
        (Value::Record(record), Type::Composite(shape)) => {
            let Record { fields, values } = Arc::unwrap_or_clone(record);
            let typed = values.into_iter().zip(fields.iter().map(|field| &field.ty));
            Ok(Value::record(shape.fields.clone(), reshape(cx, typed, &shape.fields)?))
        }
        (_, Type::Record) => {
            bail!(DATATYPE_MISMATCH, "cannot assign non-composite value to a record variable")
        }
        (value, _) => match Cast::find(from, to, Coercion::Assignment) {
            Some(cast) => cast.apply(&cx.env, value),
            None => wire::parse_text(&cx.env, to, &wire::to_text(&cx.env, &value)),
        },
    }
}

/// Converts a row's values to `fields`, by position. Surplus values are dropped, and missing ones
/// are null.
pub fn reshape<'a>(
    cx: &Context,
    mut values: impl Iterator<Item = (Value, &'a Type)>,
    fields: &[Field],
) -> Result<Vec<Value>> {
    let next = |field: &Field| match values.next() {
        Some((value, ty)) => {
            apply_typmod(convert(cx, value, ty, &field.ty)?, &field.ty, field.typmod, false)
        }
        None => Ok(Value::Null),
    };
    fields.iter().map(next).collect()
}

pub fn record_of_row(columns: &[ResultColumn], values: Vec<Value>) -> Result<Value> {
    let field = |column: &ResultColumn| Field {
        name: column.name.clone(),
        ty: column.ty.clone(),
        typmod: column.typmod,
    };
    Value::record(columns.iter().map(field).collect(), values).bounded()
}

impl Frame<'_> {
    pub fn assign(
        &mut self,
        cx: &Context,
        target: &Target,
        value: Value,
        from: &Type,
    ) -> Result<()> {
        let variable = &self.routine.program.namespace.variables[target.slot];
        let value = if matches!(value, Value::Record(_)) { value.bounded()? } else { value };
        if target.field.is_some() || !target.subscripts.is_empty() {
            return self.assign_part(cx, target, value, from);
        }
        let mut value = convert(cx, value, from, &variable.ty)?;
        if variable.typmod != NO_TYPMOD {
            value = apply_typmod(value, &variable.ty, variable.typmod, false)?;
        }
        if variable.not_null && value.is_null() {
            bail!(
                NULL_VALUE_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                variable.name
            );
        }
        self.values[target.slot] = value;
        Ok(())
    }

    /// Assigns to a record's field, an array's element or a path in a `jsonb` value.
    fn assign_part(
        &mut self,
        cx: &Context,
        target: &Target,
        value: Value,
        from: &Type,
    ) -> Result<()> {
        let variable = &self.routine.program.namespace.variables[target.slot];
        let subscripts: Vec<_> =
            target.subscripts.iter().map(|&slot| self.values[slot].clone()).collect();
        let mut place = &mut self.values[target.slot];
        let mut ty = &variable.ty;
        let mut typmod = variable.typmod;
        if let Some(name) = &target.field {
            if let (Value::Null, Type::Composite(shape)) = (&*place, ty) {
                *place = Value::record(shape.fields.clone(), vec![Value::Null; shape.fields.len()]);
            }
            let Value::Record(record) = place else {
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "record \"{}\" is not assigned yet",
                    variable.name
                );
            };
            let Record { fields, values } = Arc::make_mut(record);
            let Some(at) = fields.iter().position(|field| field.name == *name) else {
                bail!(UNDEFINED_COLUMN, "record \"{}\" has no field \"{name}\"", variable.name);
            };
            place = &mut values[at];
            ty = &fields[at].ty;
            typmod = fields[at].typmod;
        }
        if subscripts.is_empty() {
            *place = apply_typmod(convert(cx, value, from, ty)?, ty, typmod, false)?;
            return Ok(());
        }
        if *ty == Type::Jsonb {
            *place = set_json_path(place, &subscripts, &convert(cx, value, from, ty)?)?;
            return Ok(());
        }
        let Some(element) = ty.element() else {
            bail!(
                DATATYPE_MISMATCH,
                "cannot subscript type {ty} because it does not support subscripting"
            );
        };
        let subscripts = subscripts.iter().map(Value::as_int).collect::<Option<Vec<_>>>();
        let Some(subscripts) = subscripts else {
            bail!(NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
        };
        let value = apply_typmod(convert(cx, value, from, element)?, element, typmod, false)?;
        match place {
            Value::Array(array) => Arc::make_mut(array).set(&subscripts, value),
            _ => {
                let mut array = Array::default();
                array.set(&subscripts, value).map(|()| *place = array.into())
            }
        }
    }

    /// Assigns a row as `INTO` does: a lone row variable takes all of it, and otherwise each target
    /// takes one column. If there is no row, the columns are null.
    pub fn assign_row(
        &mut self,
        cx: &mut Context,
        targets: &[Target],
        columns: &[ResultColumn],
        row: Option<&mut [Value]>,
    ) -> Result<()> {
        if let Some(width) = self.width_of(targets).filter(|_| row.is_some()) {
            extra_checks::check_widths(cx, columns.len(), width)?;
        }
        let mut values =
            row.into_iter().flatten().map(std::mem::take).chain(std::iter::repeat(Value::Null));
        if let [only] = targets
            && self.takes_row(only)
        {
            let record = record_of_row(columns, values.take(columns.len()).collect())?;
            return self.assign(cx, only, record, &Type::Unknown);
        }
        for (index, target) in targets.iter().enumerate() {
            let ty = columns.get(index).map_or(&Type::Unknown, |column| &column.ty);
            self.assign(cx, target, values.next().unwrap_or_default(), ty)?;
        }
        Ok(())
    }

    /// Applies `strict_multi_assignment` to `:=`, if that gives a row to a variable of a row type.
    #[inline]
    pub fn check_width(&self, cx: &mut Context, target: &Target, value: &Value) -> Result<()> {
        if let Value::Record(record) = value
            && self.takes_row(target)
            && let Some(width) = self.width_of(std::slice::from_ref(target))
        {
            return extra_checks::check_widths(cx, record.values.len(), width);
        }
        Ok(())
    }

    /// How many columns the targets take; `None` for a `record`, which takes any number.
    fn width_of(&self, targets: &[Target]) -> Option<usize> {
        match targets {
            [only] if self.takes_row(only) => {
                match &self.routine.program.namespace.variables[only.slot].ty {
                    Type::Composite(shape) => Some(shape.fields.len()),
                    _ => None,
                }
            }
            _ => Some(targets.len()),
        }
    }

    fn takes_row(&self, target: &Target) -> bool {
        target.field.is_none() && is_row(&self.routine.program.namespace.variables[target.slot].ty)
    }
}
