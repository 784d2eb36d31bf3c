//! Checking privileges column by column.

use ledgerline_catalog::{ColumnId, Oid, Privileges, Relation, denied};
use ledgerline_value::{Result, Type};

use super::write_view::computed;
use super::{Binder, Item, malformed};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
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

    /// Requires `SELECT` on those columns of a written table that are `read`, and notes whether
    /// there are any. `ids` are those of all its columns.
    pub(super) fn require_readable(
        &mut self,
        relation: &Relation,
        ids: &[ColId],
        read: &ColumnSet,
    ) -> Result<()> {
        let mut columns = (0..ids.len()).filter(|&at| read.contains(ids[at])).peekable();
        self.level().reads_written |= columns.peek().is_some();
        // A view's columns are checked as they are named, since one may be computed from several.
        if columns.peek().is_none() || self.level().written.is_some() {
            return Ok(());
        }
        self.require(relation, Privileges::SELECT, columns)
    }

    /// Requires what a query would need of the views that a write reads, and of their sources. Tells
    /// whether it reads its base's rows: itself, or by a view's `WHERE`.
    ///
    /// PostgreSQL does not count the latter, so there a role's own view can test what the role may not read.
    pub(super) fn require_readable_views(&mut self, reads_itself: bool) -> Result<bool> {
        let Some(written) = self.level().written.clone() else { return Ok(reads_itself) };
        let outermost = if reads_itself {
            self.require(written.named(), Privileges::SELECT, [])?;
            written.named()
        } else if let Some(view) = written.first_to_filter() {
            view
        } else {
            return Ok(false);
        };
        let (tables, views) = (self.found.tables.len(), self.found.views.len());
        self.view(outermost, outermost.view().ok_or_else(malformed)?, None)?;
        self.found.tables.truncate(tables);
        self.found.views.truncate(views);
        Ok(true)
    }

    /// Requires a privilege for `columns` of a write's `base`: on the relation that the statement names,
    /// and of each view's owner on the next.
    pub(super) fn require_on_written(
        &mut self,
        base: &Relation,
        needed: Privileges,
        columns: impl IntoIterator<Item = ColumnId>,
    ) -> Result<()> {
        let Some(written) = self.level().written.clone() else {
            return self.require(base, needed, columns);
        };
        let (catalog, columns) = (self.env.catalog, Vec::from_iter(columns));
        for (view, reader, origins) in written.steps() {
            let is_allowed = |at: &ColumnId| {
                reader.is_none_or(|it| catalog.column_privileges(it, view, *at).contains(needed))
            };
            // If a view shows a column twice, a privilege on either will do.
            let shown = columns.iter().filter_map(|&id| {
                (0..origins.len()).filter(|&at| origins[at] == Some(id)).max_by_key(is_allowed)
            });
            self.as_reader(reader, |binder| binder.require(view, needed, shown))?;
        }
        self.as_writer(|binder| binder.require(base, needed, columns))
    }

    pub(super) fn as_reader<T>(
        &mut self,
        role: Option<Oid>,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = std::mem::replace(&mut self.reader, role);
        let result = bind(self);
        self.reader = outer;
        result
    }

    /// Binds as the role whose privileges and policies count for the table that a write changes.
    pub(super) fn as_writer<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let of_views = self.level().written.as_ref().map(|it| it.writer());
        self.as_reader(of_views.unwrap_or(self.reader), bind)
    }

    /// Marks the columns of a written view that the statement may not name. They have no ids of their own.
    pub(super) fn forbid_written_columns(&self, view: &Relation, item: &mut Item) {
        let Some(role) = self.reader else { return };
        for (at, (_, value)) in item.columns.iter_mut().enumerate() {
            if !self.env.catalog.column_privileges(role, view, at).contains(Privileges::SELECT) {
                *value = computed(Expr::null(Type::Void), value.clone());
            }
        }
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
        self.refuse_forbidden(exprs)
    }

    pub(super) fn refuse_forbidden<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr> + Clone,
    ) -> Result<()> {
        let is_marked = |it: &Expr| matches!(it.kind, Kind::Let) && it.args[0].ty == Type::Void;
        if let Some(written) = self.levels.iter().rev().find_map(|it| it.written.as_ref())
            && exprs.clone().into_iter().any(|it| it.find(&is_marked).is_some())
        {
            return self.deny(denied(written.named()));
        }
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
