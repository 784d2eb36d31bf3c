//! Tables' row types that change while a routine runs.
//!
//! A call may wait behind a migration, commit beside one, or alter a table itself. So the type that a
//! variable was declared with only says which table it follows:
//!
//! - A new row takes the columns that the table has in the catalog that its query was planned in.
//! - A row that a variable holds keeps its fields, as in PostgreSQL, and statements that read them are
//!   compiled for those. Before it is used as a whole, it is [`conform`]ed to the table.
//! - The statement that called a function cannot be planned again, so the call fails if its result's
//!   type has changed.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, FIRST_USER_OID, Function, Object, altered_concurrently};
use ledgerline_value::{CompositeType, Field, Result, SqlError, Type, Value, apply_typmod};

/// The row type, if this is a user's one or an array of it.
pub fn shape_of(ty: &Type) -> Option<&CompositeType> {
    match ty.element().unwrap_or(ty) {
        Type::Composite(shape) if shape.oid >= FIRST_USER_OID => Some(shape),
        _ => None,
    }
}

/// Those of a row, or of the rows in an array, which are all alike.
pub fn fields_of(value: &Value) -> Option<&Arc<[Field]>> {
    match value {
        Value::Record(record) => Some(&record.fields),
        Value::Array(array) => array.items().iter().find_map(fields_of),
        _ => None,
    }
}

/// Unlike `==`, this compares modifiers too, and tells a column from one that has taken its name.
fn same_field(a: &Field, b: &Field) -> bool {
    a == b && a.typmod == b.typmod && a.column.zip(b.column).is_none_or(|(a, b)| a == b)
}

pub fn same_fields(a: &Arc<[Field]>, b: &Arc<[Field]>) -> bool {
    Arc::ptr_eq(a, b) || a.len() == b.len() && a.iter().zip(&**b).all(|(a, b)| same_field(a, b))
}

/// Fails if the name of a held row's field now means another column or type, since a value that is
/// meant for that would be rounded or misplaced.
pub fn confirm_field(catalog: &Catalog, ty: &Type, held: &Field) -> Result<()> {
    let Some(shape) = shape_of(ty) else { return Ok(()) };
    match shape.fields.iter().find(|field| field.name == held.name) {
        Some(field) if !same_field(field, held) => Err(changed(catalog, shape)),
        _ => Ok(()),
    }
}

/// The type that `value` has, if that is another version of `ty`.
pub fn other_version(ty: &Type, value: &Value) -> Option<Type> {
    let shape = shape_of(ty)?;
    let fields = fields_of(value).filter(|fields| !same_fields(fields, &shape.fields))?.clone();
    let (oid, array_oid, name) = (shape.oid, shape.array_oid, shape.name.clone());
    let row = Type::Composite(Arc::new(CompositeType { oid, array_oid, name, fields }));
    Some(if ty.element().is_some() { row.array() } else { row })
}

/// Makes a value of `ty` from one of another version of that type. It fails unless it is plain
/// which column is which, and those have kept their types. An added column is null.
pub fn conform(catalog: &Catalog, value: Value, ty: &Type) -> Result<Value> {
    let (Some(shape), Some(old)) = (shape_of(ty), fields_of(&value)) else { return Ok(value) };
    if same_fields(old, &shape.fields) {
        return Ok(value);
    }
    let kept = kept_fields(old, &shape.fields).ok_or_else(|| changed(catalog, shape))?;
    let conform_row = |row: &Value| {
        let Value::Record(row) = row else { return Ok(Value::Null) };
        let values = shape.fields.iter().zip(&kept).map(|(field, at)| {
            let value = at.and_then(|at| row.values.get(at));
            apply_typmod(value.cloned().unwrap_or_default(), &field.ty, field.typmod, false)
        });
        Ok(Value::record(shape.fields.clone(), values.collect::<Result<_>>()?))
    };
    match &value {
        Value::Array(array) => array.map(conform_row).map(Value::from),
        row => conform_row(row),
    }
}

/// For each field of `new`, where its column is in `old`, or `None` if it was added.
fn kept_fields(old: &[Field], new: &[Field]) -> Option<Vec<Option<usize>>> {
    let ids: Vec<_> = old.iter().map(|field| field.column).collect::<Option<_>>()?;
    let kept: Vec<_> =
        new.iter().map(|field| ids.iter().position(|&id| Some(id) == field.column)).collect();
    let has_lost_any = kept.iter().flatten().count() < old.len();
    let is_plain = |(field, at): (&Field, &Option<usize>)| match *at {
        Some(at) => old[at].ty == field.ty,
        // A column that may stand in for an old one must not be left null.
        None => !has_lost_any && old.iter().all(|it| it.name != field.name),
    };
    new.iter().zip(&kept).all(is_plain).then_some(kept)
}

/// Fails if a table whose rows `function` returns has other columns than its caller expects.
pub fn confirm_result(catalog: &Catalog, function: &Function) -> Result<()> {
    let types = function.outputs().map(|output| &output.ty).chain([&function.returns]);
    for shape in types.filter_map(shape_of) {
        let Some(Object::Relation(table)) = catalog.type_definition(shape.oid) else { continue };
        let columns = table.live_columns().map(|(_, it)| (&it.name, &it.ty, it.typmod));
        if !columns.eq(shape.fields.iter().map(|it| (&it.name, &it.ty, it.typmod))) {
            return Err(changed(catalog, shape));
        }
    }
    Ok(())
}

/// A retry helps only if the change was another transaction's.
#[cold]
pub fn changed(catalog: &Catalog, shape: &CompositeType) -> SqlError {
    // A relation's oid is the one before its row type's.
    let (name, table) = (&shape.name, shape.oid - 1);
    if catalog.has_changed(table) {
        return SqlError::unsupported(format_args!(
            "using a row of \"{name}\" across this change to its table"
        ));
    }
    altered_concurrently().with_detail(format!("The row type \"{name}\" changed during the call."))
}
