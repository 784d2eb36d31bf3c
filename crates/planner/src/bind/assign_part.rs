//! Binding an assignment to a part of a column.

use ledgerline_catalog::Column;
use ledgerline_value::{FullType, Result, SqlError, Type, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::Node;

use super::scope::field_at;
use super::{Binder, ExprContext, each};
use crate::expr::{Expr, Kind};

impl Binder<'_> {
    /// Returns the column's new value once the part of `whole` at `path` has been given `value`.
    pub(super) fn assign_part(
        &mut self,
        mut whole: Expr,
        column: &Column,
        path: &[Node],
        value: Option<Expr>,
    ) -> Result<Expr> {
        let Some(value) = value else {
            return Err(SqlError::unsupported("assigning DEFAULT to a part of a column"));
        };
        // A domain is tested once, after all of a statement's assignments to its parts. The domains of
        // the other parts are not tested again, so their tests stay.
        if matches!(&whole.kind, Kind::Domain(rules) if !rules.tests_parts()) {
            whole = whole.args.remove(0);
        }
        let (ty, typmod) = column.ty.base_with(column.typmod);
        let base =
            Column::new(&column.name, FullType { ty: ty.clone(), typmod, ..column.full_type() });
        let changed = match path.split_first() {
            None => return self.assign(value, column),
            Some((Node { node: Some(NodeEnum::String(name)) }, rest)) => {
                self.set_field(whole, &base, &name.sval, rest, value)?
            }
            Some(_) => self.set_element(whole.into_base(), &base, path, value)?,
        };
        self.with_domain_tests(changed, ty, &column.ty)
    }

    /// Returns the column's new value after `column.name… = value`.
    fn set_field(
        &mut self,
        whole: Expr,
        column: &Column,
        name: &str,
        rest: &[Node],
        value: Expr,
    ) -> Result<Expr> {
        let refusal = format!("cannot assign to field \"{name}\" of column \"{}\"", column.name);
        let ty = &column.ty;
        let Type::Composite(row) = ty else {
            bail!(DATATYPE_MISMATCH, "{refusal} because its type {ty} is not a composite type");
        };
        let Some(at) = row.fields.iter().position(|field| field.name == name) else {
            bail!(UNDEFINED_COLUMN, "{refusal} because there is no such column in data type {ty}");
        };
        let mut args = Vec::new();
        for (at, field) in row.fields.iter().enumerate() {
            args.push(field_at(&whole, at, field));
            self.count_nodes(args[at].size())?;
        }
        let field = Column::new(name, row.fields[at].full_type());
        args[at] = self.assign_part(args[at].clone(), &field, rest, Some(value))?;
        Ok(Expr::new(Kind::Row(row.fields.clone()), args, ty.clone()))
    }

    /// Returns the column's new value after `column[…] = value`.
    fn set_element(
        &mut self,
        whole: Expr,
        column: &Column,
        path: &[Node],
        value: Expr,
    ) -> Result<Expr> {
        let count =
            path.iter().take_while(|it| matches!(it.node, Some(NodeEnum::AIndices(_)))).count();
        let (path, rest) = path.split_at(count);
        let subscripts: Vec<_> = each!(path, AIndices).map(|it| &**it).collect();
        let is_slice = subscripts.iter().any(|indices| indices.is_slice);
        let (kind, ty) = match (column.ty.element(), &subscripts[..]) {
            (None, _) if column.ty == Type::Jsonb && !is_slice => (Kind::SetJsonPath, &column.ty),
            (None, _) => {
                bail!(DATATYPE_MISMATCH, "cannot subscript type {} in this way", column.ty)
            }
            (Some(element), _) if !is_slice => (Kind::SetElement, element),
            (_, [only]) => (Kind::SetSlice(only.lidx.is_some(), only.uidx.is_some()), &column.ty),
            _ => return Err(SqlError::unsupported("assigning to a slice of several dimensions")),
        };
        let part = Column::new(&column.name, FullType { ty: ty.clone(), ..column.full_type() });
        let value = if rest.is_empty() {
            self.assign(value, &part)?
        } else {
            let array = self.copy(&whole)?;
            let element = self.in_place(ExprContext::plain("UPDATE"), |binder| {
                binder.subscript(array, &subscripts)
            })?;
            // The subscripts are computed once to read the element, and again to write it.
            if element.is_volatile() {
                return Err(SqlError::unsupported("assigning to a field of a volatile element"));
            }
            self.assign_part(element, &part, rest, Some(value))?
        };
        // The operands are in the order in which PostgreSQL computes them.
        let mut args = vec![whole];
        for node in subscripts.iter().flat_map(|indices| indices.uidx.iter().chain(&indices.lidx)) {
            args.push(self.in_place(ExprContext::plain("UPDATE"), |binder| match kind {
                Kind::SetJsonPath => binder.json_subscript(node),
                _ => binder.array_subscript(node),
            })?);
        }
        args.push(value);
        Ok(Expr::new(kind, args, column.ty.clone()))
    }
}
