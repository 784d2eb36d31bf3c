//! Converting a partition's row to the type of a table above it. Their columns correspond by name.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Oid, Relation};
use ledgerline_value::{Cast, Resolved, Result, Signature, Type, resolve_function};

use super::Binder;
use crate::expr::{Expr, Kind};

/// Whether both are the row types of relations, and that of `to` is `above` the other.
fn are_tables(
    catalog: &Catalog,
    from: &Type,
    to: &Type,
    above: fn(&Catalog, Oid, Oid) -> bool,
) -> bool {
    let table = |ty: &Type| match ty {
        Type::Composite(row) => catalog.type_definition(row.oid).map(|it| it.oid()),
        _ => None,
    };
    table(to).zip(table(from.base())).is_some_and(|(to, from)| above(catalog, to, from))
}

/// Returns `None` unless `from` is the row type of a partition, and `to` that of one of its ancestors.
pub fn partition_row_cast(catalog: &Catalog, from: &Type, to: &Type) -> Option<Cast> {
    are_tables(catalog, from, to, Catalog::is_above)
        .then(|| Cast::by_field_names(from.base(), to))?
}

impl Binder<'_> {
    /// As [`partition_row_cast`], but stored SQL keeps its casts once the partition is detached.
    pub(super) fn cast_to_ancestor(&self, from: &Type, to: &Type) -> Option<Cast> {
        let catalog = self.env.catalog;
        match self.stored_uses.is_some()
            && are_tables(catalog, from, to, Catalog::may_have_been_above)
        {
            true => Cast::by_field_names(from.base(), to),
            false => partition_row_cast(catalog, from, to),
        }
    }

    /// Returns the type of an ancestor's rows, if `row` is a partition's and an array of those is `beside` it.
    pub(super) fn as_item_of<'t>(&self, row: &'t Type, beside: &'t [Type]) -> &'t Type {
        let mut items = beside.iter().filter_map(Type::element);
        items.find(|item| self.cast_to_ancestor(row, item).is_some()).unwrap_or(row)
    }

    /// Call when a row is converted to another row type.
    pub(super) fn note_row_cast(&mut self, from: &Type, to: &Type) {
        let is_allowed_anew = [Type::Record.oid(), to.oid()].contains(&from.oid())
            || are_tables(self.env.catalog, from, to, Catalog::is_above);
        if let Some(choices) = self.choices() {
            choices.casts_unrelated_row |= !is_allowed_anew;
        }
    }

    /// Chooses among overloads. If none takes the arguments as they are, each partition's row counts as one
    /// of the nearest ancestor that an overload takes.
    pub fn resolve_call<'s, T>(
        &self,
        name: &str,
        candidates: impl Iterator<Item = (T, &'s Signature)> + Clone,
        types: &[Type],
    ) -> Result<Resolved<T>> {
        resolve_function(name, candidates.clone(), types).or_else(|error| {
            let raise = |(at, ty): (usize, &Type)| {
                let wanted =
                    candidates.clone().filter_map(|(_, it)| it.params.get(at).or(it.params.last()));
                let above = wanted.filter(|it| self.cast_to_ancestor(ty, it).is_some());
                above
                    .max_by_key(|it| self.partition_depth(it))
                    .unwrap_or_else(|| self.as_item_of(ty, types))
                    .clone()
            };
            let raised: Vec<_> = types.iter().enumerate().map(raise).collect();
            resolve_function(name, candidates, &raised).map_err(|_| error)
        })
    }

    /// A `record` variable may hold a partition's row, and does not tell. So if its fields are those of `to`
    /// in another order, this puts them in that of `to`. Returns `None` if they are no partition's, as
    /// either their order or their names may be meant.
    pub(super) fn in_order_of(&self, record: Expr, to: &Type) -> Option<Expr> {
        if let (Kind::Param(_), Type::Composite(given), Type::Composite(wanted)) =
            (&record.kind, &record.ty, to)
            && given.oid == Type::Record.oid()
            && wanted.oid != given.oid
            && given.fields != wanted.fields
            && let ordered = Type::record_of(wanted.fields.clone())
            && let Some(cast) = Cast::by_field_names(&record.ty, &ordered)
        {
            let location = record.location;
            let has_given = |partition: &&Arc<Relation>| {
                let columns = partition.live_columns().map(|(id, it)| (Some(id), &it.name));
                columns.eq(given.fields.iter().map(|it| (it.column, &it.name)))
            };
            let table = self.env.catalog.type_definition(wanted.oid)?.oid();
            return (self.env.catalog.partition_tree(table).iter().any(has_given))
                .then(|| Expr::new(Kind::Cast(cast), vec![record], ordered).at(location));
        }
        Some(record)
    }

    /// Gives the rows of one partition tree the type of the highest table among them.
    pub(super) fn raise_to_common_ancestor(&self, types: &mut [Type]) {
        let rows = types.iter().filter(|it| matches!(it, Type::Composite(_)));
        let Some(top) = rows.min_by_key(|it| self.partition_depth(it)).cloned() else { return };
        for ty in types.iter_mut().filter(|it| self.cast_to_ancestor(it, &top).is_some()) {
            *ty = top.clone();
        }
    }

    fn partition_depth(&self, ty: &Type) -> usize {
        let catalog = self.env.catalog;
        let table = catalog.type_definition(ty.oid());
        table.map_or(usize::MAX, |it| catalog.ancestors(it.oid()).count())
    }
}
