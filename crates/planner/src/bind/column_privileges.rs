//! Checking privileges column by column.

use ledgerline_catalog::{ColumnId, Privileges, Relation, denied};
use ledgerline_value::Result;

use super::Binder;
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::Logical;

impl Binder<'_> {
    /// Requires a privilege on each of `columns` or, if there are none, on any column.
    pub(super) fn require(
        &mut self,
        relation: &Relation,
        needed: Privileges,
        columns: impl IntoIterator<Item = ColumnId>,
    ) -> Result<()> {
        let Some(role) = self.reader else { return Ok(()) };
        if let Err(denial) = self.env.catalog.require_on_columns(role, relation, needed, columns) {
            return self.deny(denial);
        }
        if needed.contains(Privileges::SELECT) {
            self.env.catalog.confirm_rights_apply(role, relation)?;
        }
        Ok(())
    }

    /// Requires `SELECT` on those columns of a written table that are `read`, and tells whether
    /// there are any. `ids` are those of all its columns.
    pub(super) fn require_readable(
        &mut self,
        relation: &Relation,
        ids: &[ColId],
        read: &ColumnSet,
    ) -> Result<bool> {
        let mut columns = (0..ids.len()).filter(|&at| read.contains(ids[at])).peekable();
        if columns.peek().is_none() {
            return Ok(false);
        }
        self.require(relation, Privileges::SELECT, columns).map(|()| true)
    }

    /// Notes which columns of a relation in `FROM` the rest of the statement may not name.
    pub(super) fn forbid_columns(
        &mut self,
        relation: &Relation,
        query: Logical,
        ids: &mut [ColId],
    ) -> Logical {
        let catalog = self.env.catalog;
        let lacks_some =
            |&role: &_| !catalog.privileges(role, relation).contains(Privileges::SELECT);
        let Some(role) = self.reader.filter(lacks_some) else { return query };
        let (mut forbidden, mut copies) = (ColumnSet::default(), Vec::new());
        for (at, column) in relation.live_columns() {
            if catalog.column_privileges(role, relation, at).contains(Privileges::SELECT) {
                continue;
            }
            // Two columns of a view may have one id, and only one of them be allowed.
            if relation.view().is_some() {
                let value = Expr::column(ids[at], column.ty.clone());
                ids[at] = self.new_column(&column.name);
                copies.push((ids[at], value));
            }
            forbidden.insert(ids[at]);
        }
        self.forbidden.push((forbidden, denied(relation)));
        query.compute(copies)
    }

    /// Call with whatever a name, a star or `USING` stands for.
    pub(super) fn refer_to<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr> + Clone,
    ) -> Result<()> {
        self.note_references(exprs.clone());
        if self.forbidden.is_empty() {
            return Ok(());
        }
        let read = ColumnSet::read_by(exprs);
        match self.forbidden.iter().find(|(columns, _)| columns.intersects(&read)) {
            Some((_, denial)) => self.deny(denial.clone()),
            None => Ok(()),
        }
    }
}
