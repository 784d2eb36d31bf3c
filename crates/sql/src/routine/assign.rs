//! Putting values into variables, with PL/pgSQL's conversions.

use std::borrow::Cow;
use std::sync::Arc;

use ledgerline_catalog::Catalog;
use ledgerline_planner::ResultColumn;
use ledgerline_planner::expr::set_json_path;
use ledgerline_value::panics::pure;
use ledgerline_value::{
    Array, Cast, Coercion, CompositeType, Field, NO_TYPMOD, Record, Result, SqlError, Type, Value,
    apply_typmod, bail, wire,
};

use super::domains::source_type;
use super::extra_checks;
use super::fragment::{Form, Fragment, Slot};
use super::interpreter::Frame;
use super::program::{Target, is_row};
use super::row_types::{self, conform, fields_of, same_fields, shape_of};
use super::trigger_rows::{type_tag, without_column_ids};
use crate::Context;

/// Converts a value as PL/pgSQL does: by an assignment cast if there is one, and otherwise by way
/// of text.
#[inline]
pub fn convert(cx: &Context, value: Value, from: &Type, to: &Type) -> Result<Value> {
    if value.is_null() || from == to && shape_of(to).is_none() {
        return Ok(value);
    }
    convert_other(cx, value, from, to)
}

fn convert_other(cx: &Context, value: Value, from: &Type, to: &Type) -> Result<Value> {
    match (value, to) {
        (value @ Value::Record(_), Type::Record) => Ok(value),
        (value, _) if is_same_row_type(from, to) => conform(&cx.catalog, value, to),
        (Value::Record(record), Type::Composite(shape)) => {
            let (given, wanted) = (record.values.len(), shape.fields.len());
            if given != wanted {
                bail!(
                    DATATYPE_MISMATCH,
                    "a row of {given} fields does not fit type {to}, which has {wanted}"
                );
            }
            pour(cx, record, shape)
        }
        (_, Type::Record) => {
            bail!(DATATYPE_MISMATCH, "cannot assign non-composite value to a record variable")
        }
        (value, _) => {
            // An enum may have gained a label since the routine began.
            let to =
                if shape_of(to).is_some() { Cow::Borrowed(to) } else { cx.catalog.renewed(to) };
            pure(|| match Cast::find(from, &to, Coercion::Assignment) {
                Some(cast) => cast.apply(&cx.env, value),
                None => wire::parse_text(&cx.env, &to, &wire::to_text(&cx.env, &value)),
            })
        }
    }
}

/// Converts a row of any width by position. As in PostgreSQL, only a whole row variable is filled so.
pub fn pour(cx: &Context, row: Arc<Record>, shape: &CompositeType) -> Result<Value> {
    let Record { fields, values } = Arc::unwrap_or_clone(row);
    let typed = values.into_iter().zip(fields.iter().map(|field| &field.ty));
    Ok(Value::record(shape.fields.clone(), reshape(cx, typed, &shape.fields)?))
}

/// Whether both are versions of one table's row type, or of its array.
pub fn is_same_row_type(a: &Type, b: &Type) -> bool {
    shape_of(b).is_some() && a.oid() == b.oid()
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
    let field = |column: &ResultColumn| Field::of(&column.name, column.full_type());
    Value::record(columns.iter().map(field).collect(), values).bounded()
}

/// Converts a subscript that has kept its type. Of `jsonb`, a number and a text mean different things.
fn subscript_for(cx: &Context, container: &Type, subscript: Value) -> Result<Value> {
    let Value::Record(typed) = subscript else { return Ok(subscript) };
    let (value, from) = (typed.values[0].clone(), typed.fields[0].ty.base());
    if *container.base() != Type::Jsonb || from.is_integer() {
        return convert(cx, value, from, &Type::Int4);
    }
    match Cast::find(from, &Type::Text, Coercion::Implicit) {
        Some(_) => convert(cx, value, from, &Type::Text),
        None => bail!(DATATYPE_MISMATCH, "jsonb subscript must be integer or text"),
    }
}

fn typed_values(row: Arc<Record>) -> impl Iterator<Item = (Value, Type)> {
    let Record { fields, values } = Arc::unwrap_or_clone(row);
    values.into_iter().enumerate().map(move |(at, value)| (value, fields[at].ty.clone()))
}

/// PostgreSQL would set the whole variable to null.
fn element_from_no_row() -> SqlError {
    SqlError::unsupported("an empty set in an element's assignment")
        .with_hint("Write the value as a subquery, in parentheses.")
}

impl Target {
    #[inline]
    fn convert(
        &self,
        cx: &Context,
        value: Value,
        from: &Type,
        to: &Type,
        typmod: i32,
    ) -> Result<Value> {
        match (&value, from, self.reads_literals) {
            (Value::Text(text), Type::Unknown, Some(_)) if *to == Type::Interval => {
                wire::parse_literal(&cx.env, to, typmod, text)
            }
            (Value::Text(_), Type::Unknown, Some(site))
                if ledgerline_planner::bind::involves_time(to) && shape_of(to).is_none() =>
            {
                match Cast::find(from, to, Coercion::Assignment) {
                    Some(cast) => cx.plan_env().assigned_literal(site, &cast, &value),
                    None => convert(cx, value, from, to),
                }
            }
            _ => convert(cx, value, from, to),
        }
    }
}

impl<'a> Frame<'a> {
    /// A variable's type as the session's catalog now has it.
    #[inline]
    pub fn type_of(&self, cx: &Context, slot: Slot) -> Cow<'a, Type> {
        let declared = &self.routine.program.namespace.variables[slot].ty;
        match self.routine.scope == Some(cx.scope()) {
            true => Cow::Borrowed(declared),
            false => cx.catalog.renewed(declared),
        }
    }

    /// [`Frame::assign`] without the constraints of domains.
    pub fn assign_untested(
        &mut self,
        cx: &Context,
        target: &Target,
        value: Value,
        from: &Type,
    ) -> Result<()> {
        let variable = &self.routine.program.namespace.variables[target.slot];
        let value = if matches!(value, Value::Record(_)) { value.bounded()? } else { value };
        if target.field.is_some() || !target.subscripts.is_empty() {
            // A null row is given its fields first, and must lose them again if the value does not fit.
            let was_null = self.values[target.slot].is_null();
            let assigned = self.assign_part(cx, target, value, from);
            if assigned.is_err() && was_null {
                self.values[target.slot] = Value::Null;
            }
            return assigned;
        }
        if matches!(value, Value::Int(_)) && *from == variable.ty {
            self.values[target.slot] = value;
            return Ok(());
        }
        let tag = self.tag_for(target.slot, &value, from);
        let mut value = match (shape_of(&variable.ty), fields_of(&value)) {
            _ if matches!(tag, Some((_, Some(Type::Composite(_))))) => without_column_ids(value),
            // A subscript, which keeps its type until it is known what it selects from.
            _ if variable.ty == Type::Unknown && variable.name.is_empty() => {
                Value::record([Field::new("", from.clone())].into(), vec![value])
            }
            (None, _) if !matches!(variable.ty, Type::Composite(_)) => {
                target.convert(cx, value, from, &variable.ty, variable.typmod)?
            }
            _ if is_same_row_type(from, &variable.ty) => value,
            // A record that was read before the table changed must not be poured into its new columns.
            (Some(declared), Some(fields)) if same_fields(fields, &declared.fields) => {
                convert(cx, value, from, &variable.ty)?
            }
            _ => variable.take_row(cx, value, from, &self.type_of(cx, target.slot))?,
        };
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
        if let Some((slot, ty)) = tag {
            self.values[slot] = type_tag(ty);
        }
        Ok(())
    }

    /// Where a trigger row's type tag is, and what it must say once the row is given `value`.
    #[inline]
    fn tag_for(&self, slot: Slot, value: &Value, from: &Type) -> Option<(Slot, Option<Type>)> {
        let variable = &self.routine.program.namespace.variables[slot];
        let tag = variable.type_tag?;
        Some((tag, variable.type_given(value, from, &self.values[slot], &self.values[tag])))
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
        let whole = match variable.acts_as_record(&self.values[target.slot]) {
            true => Cow::Owned(Type::Record),
            false => self.type_of(cx, target.slot),
        };
        let mut place = &mut self.values[target.slot];
        let mut ty = &*whole;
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
            row_types::confirm_field(&cx.catalog, ty, &fields[at])?;
            place = &mut values[at];
            ty = &fields[at].ty;
            typmod = fields[at].typmod;
        }
        if subscripts.is_empty() {
            *place = apply_typmod(target.convert(cx, value, from, ty, typmod)?, ty, typmod, false)?;
            return Ok(());
        }
        let (ty, typmod) = ty.base_with(typmod);
        let subscripts = subscripts.into_iter().map(|it| subscript_for(cx, ty, it));
        let subscripts = subscripts.collect::<Result<Vec<_>>>()?;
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
        let value = target.convert(cx, value, from, element, typmod)?;
        let value = apply_typmod(value, element, typmod, false)?;
        if row_types::other_version(ty, place).is_some() {
            *place = conform(&cx.catalog, place.clone(), ty)?;
        }
        match place {
            Value::Array(array) => Arc::make_mut(array).set(&subscripts, value),
            _ => {
                let mut array = Array::default();
                array.set(&subscripts, value).map(|()| *place = array.into())
            }
        }
    }

    /// Fails if an element's value, which has just been evaluated, is a query that gave no row.
    pub fn require_row(&mut self, cx: &Context, value: &Fragment) -> Result<()> {
        let variant = value.variant(cx, &self.routine.program.namespace, &mut self.values)?;
        match variant.form {
            Form::Plan(_) if self.row_count == 0 => Err(element_from_no_row()),
            _ => Ok(()),
        }
    }

    pub async fn assign_fields(
        &mut self,
        cx: &mut Context,
        targets: &[Target],
        row: &Fragment,
        may_lack_row: bool,
    ) -> Result<()> {
        let (Value::Record(row), _) = self.evaluate(cx, row).await? else {
            return Err(element_from_no_row());
        };
        let mut parts: Vec<_> = typed_values(row).collect();
        if may_lack_row {
            let Some((Value::Record(row), _)) = parts.pop() else {
                return Err(element_from_no_row());
            };
            if row.values.len() != 1 {
                bail!(SYNTAX_ERROR, "query returned {} columns", row.values.len());
            }
            parts.extend(typed_values(row));
        }
        for (target, (value, ty)) in targets.iter().zip(parts) {
            self.assign(cx, target, value, &ty)?;
        }
        Ok(())
    }

    /// `INTO`: one row variable takes it all, or each target takes a column. For `planned_in`, see
    /// [`Frame::planned_in`].
    pub fn assign_row(
        &mut self,
        cx: &mut Context,
        targets: &[Target],
        columns: &[ResultColumn],
        row: Option<&mut [Value]>,
        planned_in: Option<&Catalog>,
    ) -> Result<()> {
        let whole = match targets {
            [only] if self.takes_row(only) => Some(self.row_type(only.slot, columns, planned_in)?),
            _ => None,
        };
        // A `record` takes any number of columns.
        let variables = &self.routine.program.namespace.variables;
        let width = match whole.as_deref() {
            Some(_) if variables[targets[0].slot].is_trigger_row => None,
            Some(Type::Composite(shape)) => Some(shape.fields.len()),
            Some(_) => None,
            None => Some(targets.len()),
        };
        if let Some(width) = width.filter(|_| row.is_some()) {
            extra_checks::check_widths(cx, columns.len(), width)?;
        }
        let mut values =
            row.into_iter().flatten().map(std::mem::take).chain(std::iter::repeat(Value::Null));
        if let Some(ty) = whole {
            let record = record_of_row(columns, values.take(columns.len()).collect())?;
            let tag = self.tag_for(targets[0].slot, &record, &Type::Record);
            let untested = ty
                .holds_domain()
                .then(|| (self.values[targets[0].slot].clone(), source_type(&record, &ty)));
            let row = variables[targets[0].slot].take_row(cx, record, &Type::Unknown, &ty)?;
            self.assign_untested(cx, &targets[0], row, &ty)?;
            if let Some((earlier, from)) = untested {
                self.note_assigned(&targets[0], earlier, from, ty.into_owned());
            }
            if let Some((slot, ty)) = tag {
                self.values[slot] = type_tag(ty);
            }
            return Ok(());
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
        let variable = &self.routine.program.namespace.variables[target.slot];
        if let Value::Record(record) = value
            && self.takes_row(target)
            && !variable.is_trigger_row
            && let Some(shape) = shape_of(&cx.catalog.renewed(&variable.ty))
        {
            let width = shape.fields.len();
            return extra_checks::check_widths(cx, record.values.len(), width);
        }
        Ok(())
    }

    /// The type that a row variable has for a query with these columns.
    fn row_type(
        &self,
        slot: Slot,
        columns: &[ResultColumn],
        planned_in: Option<&Catalog>,
    ) -> Result<Cow<'a, Type>> {
        let declared = &self.routine.program.namespace.variables[slot].ty;
        let (Some(catalog), Some(was)) = (planned_in, shape_of(declared)) else {
            return Ok(Cow::Borrowed(declared));
        };
        let ty = catalog.renewed(declared);
        // If the table has given its name to another, the query reads that one.
        let has_its_name = catalog.type_definition(was.oid).is_some()
            && shape_of(&ty).is_some_and(|is| is.name == was.name);
        let has_these_columns = shape_of(&ty).is_some_and(|is| {
            let fields = is.fields.iter().map(|it| (&it.name, &it.ty, it.typmod));
            fields.eq(columns.iter().map(|it| (&it.name, &it.ty, it.typmod)))
        });
        if has_its_name || has_these_columns {
            Ok(ty)
        } else {
            Err(row_types::changed(catalog, was))
        }
    }

    fn takes_row(&self, target: &Target) -> bool {
        target.field.is_none() && is_row(&self.routine.program.namespace.variables[target.slot].ty)
    }
}
