//! Binding an assignment to a part of a column.

use ledgerline_catalog::Column;
use ledgerline_value::{Result, SqlError, Type, bail};
use pg_query::protobuf::Node;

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
        // A domain is tested once, after all of a statement's assignments to its parts.
        if matches!(whole.kind, Kind::Domain(_)) {
            whole = whole.args.remove(0);
        }
        let (ty, typmod) = column.ty.base_with(column.typmod);
        let base = Column::new(&column.name, ty.clone(), typmod);
        let changed = self.set_element(whole.into_base(), &base, path, value)?;
        self.with_domain_tests(changed, ty, &column.ty)
    }

    /// Returns the column's new value after `column[…] = value`.
    fn set_element(
        &mut self,
        whole: Expr,
        column: &Column,
        path: &[Node],
        value: Expr,
    ) -> Result<Expr> {
        let subscripts: Vec<_> = each!(path, AIndices).collect();
        if subscripts.len() < path.len() {
            return Err(SqlError::unsupported("assigning to a field"));
        }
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
        let value = self.assign(value, &Column::new(&column.name, ty.clone(), column.typmod))?;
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
