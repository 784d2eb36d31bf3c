//! Values that a routine has held while a name passed from one of their type's fields to another.
//!
//! The routine means the new field, which the value lacks. So it may use only the value's other fields.

use ledgerline_catalog::{Object, Oid, altered_concurrently};
use ledgerline_value::{Result, SqlError, Type};

use super::Binder;
use crate::expr::{Expr, Kind};

/// Whether it is a variable, or a field or element of one.
fn is_part_of_variable(expr: &Expr) -> bool {
    match expr.kind {
        Kind::Param(_) => true,
        Kind::Field(_) | Kind::Element | Kind::Slice(_) => is_part_of_variable(&expr.args[0]),
        _ => false,
    }
}

impl Binder<'_> {
    /// Call before the field `name` is taken from `row`. A variable's own fields keep their names.
    pub(super) fn confirm_held_field(&self, row: &Expr, name: &str) -> Result<()> {
        let is_of_variable = |it: &Expr| {
            matches!(it.kind, Kind::Field(_)) && matches!(it.args[0].kind, Kind::Param(_))
        };
        match self.with_replaced_field(&row.ty, Some(name)) {
            Some(relation) if row.find(&is_of_variable).is_some() => Err(self.refusal(relation)),
            _ => Ok(()),
        }
    }

    /// Call for a value that is used whole, as its text or its JSON would show the old field.
    pub(super) fn confirm_held_value(&self, value: &Expr) -> Result<()> {
        let mut changed = None;
        if self.variables.is_some() && is_part_of_variable(value) {
            value.ty.any_part(&mut |part| {
                changed = self.with_replaced_field(part, None);
                changed.is_some()
            });
        }
        changed.map_or(Ok(()), |relation| Err(self.refusal(relation)))
    }

    /// The relation whose row type this is, if `name`, or else any of its names, has passed to another field.
    fn with_replaced_field(&self, ty: &Type, name: Option<&str>) -> Option<Oid> {
        let Type::Composite(held) = ty else { return None };
        let Object::Relation(now) = self.env.catalog.type_definition(held.oid)? else {
            return None;
        };
        let mut fields = held.fields.iter().filter(|it| name.is_none_or(|name| it.name == name));
        fields
            .any(|it| it.column.zip(now.column_id(&it.name)).is_some_and(|(was, is)| was != is))
            .then_some(now.oid)
    }

    /// A retry helps only if the change was another transaction's.
    fn refusal(&self, relation: Oid) -> SqlError {
        match self.env.catalog.has_changed(relation) {
            true => SqlError::unsupported("reading a held value's field after replacing it"),
            false => altered_concurrently(),
        }
    }
}
