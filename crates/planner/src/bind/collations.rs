//! The collation that PostgreSQL gives each column of a view.
//!
//! It changes no order here. But a dump may first create a view from its columns' types alone, and
//! PostgreSQL then accepts the real query only if their collations are the same.

use ledgerline_catalog::{Catalog, Collation, Object, Relation};
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Category, Result, Type, state};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Binder, Found, Location};
use crate::expr::{ColId, Expr, Kind};
use crate::logical::{Branch, Logical};

#[derive(Clone, Copy)]
struct Derived {
    collation: Collation,
    /// Whether it is from a `COLLATE` in the same expression, and so overrides a column's.
    is_explicit: bool,
}

fn implicit(collation: Option<Collation>) -> Option<Derived> {
    let collation = collation.filter(|it| *it != Collation::Default)?;
    Some(Derived { collation, is_explicit: false })
}

fn is_collatable(ty: &Type) -> bool {
    matches!(ty.innermost().category(), Category::String | Category::Unknown)
}

impl Binder<'_> {
    pub(super) fn is_collated(&mut self, expr: &Expr) -> bool {
        self.choices().is_some_and(|it| it.collates.contains_key(&expr.location))
    }

    /// Binds a query with grouping sets. If its clauses match only without their `COLLATE`s, it is bound
    /// again without those. PostgreSQL rejects such a query, but stored SQL and its dumps may have one.
    pub(super) fn dropping_collates_if_needed<T>(
        &mut self,
        bind: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (kept, nesting, failing) = (self.kept_collates, self.nesting, self.failing.len());
        let Found { tables, views, writes, .. } = &self.found;
        let (tables, views, writes) = (tables.len(), views.len(), writes.len());
        let error = match bind(self) {
            Err(error) => error,
            bound => return bound,
        };
        let mismatches =
            [state::GROUPING_ERROR, state::INVALID_COLUMN_REFERENCE, state::AMBIGUOUS_COLUMN];
        // A literal cannot become a parameter twice. The statement does without a shared plan.
        if self.kept_collates == kept
            || !mismatches.contains(&error.state)
            || !self.found.parameterized.is_empty()
        {
            return Err(error);
        }
        (self.kept_collates, self.nesting) = (None, nesting);
        self.failing.truncate(failing);
        self.found.tables.truncate(tables);
        self.found.views.truncate(views);
        self.found.writes.truncate(writes);
        let bound = bind(self);
        self.kept_collates = kept;
        bound.or(Err(error))
    }

    /// Call before an expression takes another location, since its `COLLATE` is found by that.
    pub(super) fn keep_collate(&mut self, expr: &Expr, location: Location) {
        if let Some(choices) = self.choices()
            && let Some(&collation) = choices.collates.get(&expr.location)
            && location >= 0
            && is_collatable(&expr.ty)
        {
            choices.collates.insert(location, collation);
        }
    }
}

struct Derivation<'a> {
    catalog: &'a Catalog,
    found: &'a Found,
    columns: FxHashMap<ColId, Option<Collation>>,
    /// The ids of the CTEs and subqueries that have been walked.
    seen: FxHashSet<usize>,
}

/// Returns the collation of each output, or `None` where it is that of the output's type.
pub(crate) fn of_outputs(
    catalog: &Catalog,
    found: &Found,
    query: &Branch,
    outputs: &[(String, Expr)],
) -> Vec<Option<Collation>> {
    let (columns, seen) = Default::default();
    let mut derivation = Derivation { catalog, found, columns, seen };
    // A view's columns come first, as the locations inside it are of another text.
    for (view, ids) in &found.views {
        derivation.define_all(ids.iter().copied(), view);
    }
    derivation.walk(&query.query);
    let collation = |(id, (_, output)): (&ColId, &(String, Expr))| {
        let usual = derivation.of_type(&output.ty).unwrap_or(Collation::Default);
        derivation.columns.get(id)?.filter(|it| *it != usual)
    };
    query.columns.iter().zip(outputs).map(collation).collect()
}

impl Derivation<'_> {
    fn column(&self, id: ColId) -> Option<Collation> {
        self.columns.get(&id).copied().flatten().filter(|it| *it != Collation::Default)
    }

    fn of_type(&self, ty: &Type) -> Option<Collation> {
        let of_name = (*ty.innermost() == Type::Name).then_some(Collation::C);
        self.catalog.domain_collation(ty).or(of_name)
    }

    fn define(&mut self, id: ColId, collation: Option<Collation>) {
        self.columns.entry(id).or_insert(collation);
    }

    fn define_all(&mut self, ids: impl Iterator<Item = Option<ColId>>, relation: &Relation) {
        for (id, column) in ids.zip(&relation.columns) {
            if let Some(id) = id {
                self.define(id, column.collation.or(self.of_type(&column.ty)));
            }
        }
    }

    fn compute<'e>(&mut self, id: ColId, values: impl IntoIterator<Item = &'e Expr>) {
        let derived = self.strongest(values, None);
        self.define(id, derived.map(|it| it.collation));
    }

    fn combine(&mut self, ids: &[ColId], branches: &[Branch]) {
        for (at, id) in ids.iter().enumerate() {
            self.define(*id, branches.iter().find_map(|it| self.column(*it.columns.get(at)?)));
        }
    }

    fn walk(&mut self, node: &Logical) {
        node.inputs().into_iter().for_each(|input| with_stack(|| self.walk(input)));
        match node {
            Logical::Scan(table) => {
                self.define_all(table.columns.iter().copied().map(Some), &table.relation)
            }
            Logical::System { relation, columns } => {
                self.define_all(columns.iter().copied().map(Some), relation)
            }
            Logical::Values { rows, columns } => {
                for (at, id) in columns.iter().enumerate() {
                    self.compute(*id, rows.iter().filter_map(|row| row.get(at)));
                }
            }
            Logical::Cte { cte, columns } => {
                if let Some(body) = cte.body.as_ref().filter(|_| self.seen.insert(cte.id)) {
                    with_stack(|| self.walk(&body.query));
                }
                self.combine(columns, cte.body.as_slice());
            }
            Logical::Compute { exprs, .. }
            | Logical::Aggregate { calls: exprs, .. }
            | Logical::Window { calls: exprs, .. } => {
                exprs.iter().for_each(|(id, value)| self.compute(*id, [value]));
            }
            Logical::Expand { calls, .. } => {
                for call in calls {
                    call.columns.iter().for_each(|id| self.compute(*id, [&call.call]));
                }
            }
            Logical::Append { branches, columns } => self.combine(columns, branches),
            Logical::Recursive { branches, columns, .. } => self.combine(columns, &branches[..]),
            _ => {}
        }
    }

    fn strongest<'e>(
        &mut self,
        values: impl IntoIterator<Item = &'e Expr>,
        operand: Option<Derived>,
    ) -> Option<Derived> {
        let all = values.into_iter().filter_map(|it| with_stack(|| self.expr(it, operand)));
        all.min_by_key(|it| !it.is_explicit)
    }

    /// `operand` is what the enclosing [`Kind::Let`] has derived.
    fn expr(&mut self, expr: &Expr, operand: Option<Derived>) -> Option<Derived> {
        if !is_collatable(&expr.ty) {
            return None;
        }
        if let Some(&collation) = self.found.choices.as_ref()?.collates.get(&expr.location) {
            return Some(Derived { collation, is_explicit: true });
        }
        // A cast that changes no value has only replaced the call's type.
        let declared = match &expr.kind {
            Kind::Call(function) => &function.signature.returns,
            Kind::System(function) => &function.signature.returns,
            Kind::Routine(function) => &function.returns,
            _ => &expr.ty,
        };
        let of_type = implicit(self.of_type(&expr.ty).or(self.of_type(declared)));
        let derived = match (&expr.kind, &expr.args[..]) {
            (Kind::Column(id), _) => implicit(self.column(*id)),
            (Kind::Operand, _) => operand,
            (Kind::Let, [value, body]) => {
                let value = self.strongest([value], operand);
                self.strongest([body], value)
            }
            (Kind::Subquery(query), _) => {
                if self.seen.insert(query.id) {
                    self.walk(&query.body.query);
                }
                implicit(query.body.columns.first().and_then(|id| self.column(*id)))
            }
            (Kind::Field(at), [row]) => implicit(self.of_field(&row.ty, *at)),
            (Kind::Aggregate(call), args) => {
                self.strongest(args.iter().take(call.arguments), operand)
            }
            (Kind::Window(call), args) => self.strongest(args.iter().take(call.arguments), operand),
            (_, args) => self.strongest(args, operand),
        };
        derived.or(of_type)
    }

    fn of_field(&self, row: &Type, at: usize) -> Option<Collation> {
        let Type::Composite(row) = row.base() else { return None };
        let Object::Relation(relation) = self.catalog.type_definition(row.oid)? else {
            return None;
        };
        relation.columns[relation.column_id(&row.fields.get(at)?.name)?].collation
    }
}
