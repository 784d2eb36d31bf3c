//! The collation that PostgreSQL gives each expression, and the locale that follows from it.
//!
//! In a database of `C.UTF-8`, `lower(name)` folds `É`, and `lower(name COLLATE "C")` does not. The binder
//! notes a collation on each expression, and chooses the variant of `lower` for that of its arguments. The
//! plan then holds the choice, so nothing that runs it needs to know of locales.
//!
//! A `COLLATE` in the same expression outweighs a column's collation, which outweighs the default.

use std::sync::Arc;

use ledgerline_catalog::{Collation, Function, Object};
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Builtin, Category, FullType, Locale, Result, Type, state};
use pg_query::NodeEnum;

use super::{Binder, Found};
use crate::expr::{Expr, Kind};

/// An expression's collation, and where it comes from. The weakest is first. It is flat so that it fits
/// in the byte that an [`Expr`] has to spare.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Derived {
    Default,
    /// The type `name` has the collation C.
    OfName,
    // A column or a domain was declared with these.
    DeclaredC,
    DeclaredPosix,
    // The expression has a `COLLATE` with these.
    ExplicitDefault,
    ExplicitC,
    ExplicitPosix,
    // The expression is itself such a `COLLATE`, or a cast of one.
    WrittenDefault,
    WrittenC,
    WrittenPosix,
}

impl Derived {
    pub(super) fn declared(collation: Collation) -> Derived {
        Derived::explicit(collation).implicit()
    }

    pub(super) fn explicit(collation: Collation) -> Derived {
        match collation {
            Collation::Default => Derived::ExplicitDefault,
            Collation::C => Derived::ExplicitC,
            Collation::Posix => Derived::ExplicitPosix,
        }
    }

    pub(super) fn written(collation: Collation) -> Derived {
        match collation {
            Collation::Default => Derived::WrittenDefault,
            Collation::C => Derived::WrittenC,
            Collation::Posix => Derived::WrittenPosix,
        }
    }

    fn is_written(self) -> bool {
        self >= Derived::WrittenDefault
    }

    /// Returns what is left of it when the value is an operand of something else.
    fn inherited(self) -> Derived {
        if self.is_written() { Derived::explicit(self.collation()) } else { self }
    }

    /// Returns what is left of it when the value is read from a column.
    fn implicit(self) -> Derived {
        match self.inherited() {
            Derived::ExplicitDefault => Derived::Default,
            Derived::ExplicitC => Derived::DeclaredC,
            Derived::ExplicitPosix => Derived::DeclaredPosix,
            implicit => implicit,
        }
    }

    pub(super) fn collation(self) -> Collation {
        match self {
            Derived::Default | Derived::ExplicitDefault | Derived::WrittenDefault => {
                Collation::Default
            }
            Derived::OfName | Derived::DeclaredC | Derived::ExplicitC | Derived::WrittenC => {
                Collation::C
            }
            Derived::DeclaredPosix | Derived::ExplicitPosix | Derived::WrittenPosix => {
                Collation::Posix
            }
        }
    }
}

impl Expr {
    /// The type of a field that holds its value, once it has been bound.
    pub(super) fn full_type(&self) -> FullType {
        let collation = self.collation.map(Derived::collation);
        FullType { ty: self.ty.clone(), typmod: self.typmod, collation }
    }
}

pub fn is_collatable(ty: &Type) -> bool {
    matches!(ty.innermost().category(), Category::String | Category::Unknown)
}

impl Binder<'_> {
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

    /// Notes the collation of `expr`, which has just been bound from `node`.
    pub(super) fn collated(&self, mut expr: Expr, node: &NodeEnum) -> Expr {
        // A literal has a collation only once it has a type.
        if expr.ty == Type::Unknown {
            return expr;
        }
        let derived = self.collation_of(&expr);
        expr.collation = match node {
            NodeEnum::ColumnRef(_) => derived.map(Derived::implicit),
            NodeEnum::TypeCast(_) | NodeEnum::CollateClause(_) => derived,
            _ => derived.map(Derived::inherited),
        };
        expr
    }

    /// Returns the collation that `expr` has after any cast to `ty`, written or implied. A domain that is
    /// collated C imposes that, except that PostgreSQL moves a cast beneath a `COLLATE` which it is applied to.
    pub(super) fn collation_after_cast(&self, expr: &Expr, ty: &Type) -> Option<Derived> {
        let own = if expr.ty == Type::Unknown { expr.collation } else { self.collation_of(expr) };
        let is_to_domain = expr.ty != *ty && matches!(ty.element().unwrap_or(ty), Type::Domain(_));
        if !is_to_domain || !is_collatable(ty) || own.is_some_and(Derived::is_written) {
            return own;
        }
        let of_domain = self.collation_of_type(ty);
        if of_domain.collation().is_c() { Some(of_domain) } else { own }
    }

    /// Returns the collation of a column that holds the values of these expressions.
    pub(super) fn column_collation<'e>(
        &self,
        values: impl IntoIterator<Item = &'e Expr>,
    ) -> Option<Derived> {
        self.strongest(values).map(Derived::implicit)
    }

    /// Returns the collation that a table's or a view's column must declare to be like `output`.
    pub(crate) fn collation_to_declare(&self, output: &Expr) -> Option<Collation> {
        let collation = self.collation_of(output)?.collation();
        (collation != self.collation_of_type(&output.ty).collation()).then_some(collation)
    }

    /// Returns the variant of a built-in for the collation of its arguments.
    pub(super) fn in_locale_of<'e>(
        &self,
        function: &'static Builtin,
        args: impl IntoIterator<Item = &'e Expr>,
    ) -> &'static Builtin {
        let locale = self.env.catalog.database().ctype;
        if locale == Locale::C {
            return function;
        }
        match self.strongest(args).map_or(Collation::Default, Derived::collation) {
            Collation::Default => function.in_locale(locale),
            Collation::C | Collation::Posix => function,
        }
    }

    /// Returns the copy of a routine whose variables have the collation of the arguments that a call has
    /// written. If none of those has one, each variable keeps its type's.
    pub fn collated_for<'e>(
        &self,
        routine: Arc<Function>,
        written: impl IntoIterator<Item = &'e Expr>,
    ) -> Arc<Function> {
        if self.env.catalog.database().ctype == Locale::C {
            return routine;
        }
        match self.strongest(written).map(Derived::collation) {
            Some(collation) if collation.is_c() => Arc::new(routine.collated(Some(Collation::C))),
            None if routine.inputs().any(|input| is_collatable(&input.ty)) => {
                Arc::new(routine.collated(None))
            }
            _ => routine,
        }
    }

    /// Whether the collation of these values has other letters than the database's.
    pub(super) fn has_other_letters(&self, args: &[Expr]) -> bool {
        self.env.catalog.database().ctype != Locale::C
            && self.strongest(args).is_some_and(|derived| derived.collation().is_c())
    }

    /// Returns a routine's variable, or a statement's parameter.
    pub(super) fn variable(&self, slot: usize, ty: Type) -> Expr {
        let matters = self.env.catalog.database().ctype != Locale::C && is_collatable(&ty);
        let collation = self.variables.filter(|_| matters).and_then(|all| all.collation(slot));
        Expr::new(Kind::Param(slot), Vec::new(), ty)
            .with_collation(collation.map(Derived::declared))
    }

    pub(super) fn strongest<'e>(
        &self,
        values: impl IntoIterator<Item = &'e Expr>,
    ) -> Option<Derived> {
        values
            .into_iter()
            .filter_map(|value| self.collation_of(value))
            .map(Derived::inherited)
            .max()
    }

    /// Returns `None` for a type that has no collation.
    pub(super) fn collation_of(&self, expr: &Expr) -> Option<Derived> {
        if !is_collatable(&expr.ty) {
            return None;
        }
        if expr.collation.is_some() {
            return expr.collation;
        }
        let inputs = match (&expr.kind, &expr.args[..]) {
            (Kind::Field(at), [row]) => {
                let declared = self.field_collation(&row.ty, *at);
                return declared.or_else(|| Some(self.collation_of_type(&expr.ty)));
            }
            (Kind::Let, [_, body]) => std::slice::from_ref(body),
            (Kind::Aggregate(call), args) => &args[..call.arguments.min(args.len())],
            (Kind::Window(call), args) => &args[..call.arguments.min(args.len())],
            (_, args) => args,
        };
        with_stack(|| self.strongest(inputs)).or_else(|| Some(self.collation_of_type(&expr.ty)))
    }

    pub(super) fn collation_of_type(&self, ty: &Type) -> Derived {
        match self.env.catalog.domain_collation(ty) {
            Some(collation) => Derived::declared(collation),
            None if *ty.innermost() == Type::Name => Derived::OfName,
            None => Derived::Default,
        }
    }

    /// Returns the collation of a row type's field, unless that is left to the field's type.
    pub(super) fn field_collation(&self, row: &Type, at: usize) -> Option<Derived> {
        let Type::Composite(row) = row.base() else { return None };
        let field = row.fields.get(at)?;
        let Some(Object::Relation(relation)) = self.env.catalog.type_definition(row.oid) else {
            let is_of_type = field.ty == Type::Name && field.collation == Some(Collation::C);
            return field.collation.filter(|_| !is_of_type).map(Derived::declared);
        };
        relation.columns[relation.column_id(&field.name)?].collation.map(Derived::declared)
    }
}
