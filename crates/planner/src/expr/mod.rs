//! Typed expressions. The binder makes them over [`ColId`]s, the planner turns those into
//! positions in a row, and the executor evaluates the same tree.

mod aggregate;
mod alike;
mod columns;
mod domain;
mod eval;
mod fold;
mod implication;
mod leakproof;
mod simplify;

use std::sync::Arc;

pub use aggregate::{AggregateCall, AggregateFunction, UserAggregate};
pub use columns::{ColId, ColumnSet};
pub use domain::{DomainRule, DomainRules};
pub use eval::{Scope, call_scalar, compare_rows, set_json_path};
pub use fold::lower_over_table;
pub(crate) use fold::{LEAST_SEARCHED_ITEMS, folded};
pub(crate) use implication::{implies, rejects_null};
pub(crate) use leakproof::is_leakproof;
use ledgerline_value::{
    Builtin, Cast, Comparison, Field, IntOp, NO_TYPMOD, Type, Value, Volatility, row,
};
pub(crate) use simplify::{cannot_fail, demanded_of, simplified};

use crate::bind::collations::Derived;
use crate::logical::{Subquery, WindowCall};
use crate::plan::Subplan;

/// A typed expression. All operands are in `args`, whatever the kind, so that one traversal serves
/// every pass.
#[derive(Clone)]
pub struct Expr {
    pub kind: Kind,
    pub args: Vec<Expr>,
    pub ty: Type,
    pub typmod: i32,
    /// A byte offset into the statement, or -1.
    pub location: i32,
    /// Whether it holds a subquery or a call that needs the transaction. If not, [`Expr::eval`]
    /// gives its value with no future.
    pub waits: bool,
    /// Whether it is a call that may write, as the plan makes it just once for each row that should
    /// have it (`plan/fence.rs`). A rewritten expression is not.
    pub is_fenced: bool,
    /// Its collation, once the binder has derived it. Only the binder reads it.
    pub(crate) collation: Option<Derived>,
    /// The levels of the tree that it heads, those of its subqueries' operators included.
    depth: u16,
    /// The number of nodes, which is what a copy of the expression takes. A subquery is shared, and
    /// counts as one. Three bytes hold more than a statement may have, and keep the struct small.
    size: [u8; 3],
}

#[derive(Clone)]
pub enum Kind {
    Const(Value),
    Param(usize),
    /// A reference to a column by its id, which appears only before planning.
    Column(ColId),
    /// A position in the input row.
    Slot(usize),
    /// A column of an enclosing query's current row.
    Outer(ColId),

    /// Its arguments are `[value, body]`. It evaluates `value` once, for every [`Kind::Operand`] in
    /// `body`.
    Let,
    Operand,
    And,
    Or,
    /// A `CASE`, whose arguments are `[condition, result]…, otherwise`.
    Case,
    Coalesce,
    /// Its argument's value, or true if that fails. The planner tests a condition so ahead
    /// of its guards, and again in its turn (`plan/guards.rs`).
    Trial,
    /// A `CASE` that the planner has put around an operand, its last argument, so that it cannot fail for
    /// rows that earlier conditions drop. It is lowered to [`Kind::Case`].
    Guarded,

    Not,
    /// `IS NULL`, `IS TRUE` or `IS FALSE`.
    Is(Option<bool>),
    /// `IS NULL` (true) or `IS NOT NULL` (false) of a record: a test of all its fields.
    AllFieldsNull(bool),
    Compare(Comparison),
    /// The fields of one row, then those of the other.
    CompareRows(Comparison, FieldsInLocale),
    /// `IS DISTINCT FROM`, by this equality.
    Distinct(&'static Builtin),
    /// An `op ANY` or `op ALL` test, whose arguments are `[value, array]`.
    Quantified {
        operator: &'static Builtin,
        all: bool,
    },
    /// `IN` these values, which are sorted and not null.
    Among(Arc<[Value]>),
    Int(IntOp, &'static Builtin),
    Call(&'static Builtin),
    Cast(Cast),
    /// Fits the value to the expression's own type modifier.
    Fit {
        explicit: bool,
    },
    /// Gives its argument's value, or fails if that breaks a domain's constraint.
    Domain(Arc<DomainRules>),
    Greatest,
    Least,
    Array,
    Row(Arc<[Field]>),
    Field(usize),
    /// An element of an array. The arguments are `[array, subscript…]`.
    Element,
    /// `[array, bound…]`, with whether each dimension gives its lower and its upper bound.
    Slice(Vec<(bool, bool)>),
    /// `[array, subscript…, value]`.
    SetElement,
    /// `[array, upper, lower, source]`, with whether the lower and the upper bound are given.
    SetSlice(bool, bool),
    /// `[jsonb, subscript…, value]`.
    SetJsonPath,
    /// The oid of the partition that takes the key in its arguments, or zero if none does.
    Partition(Arc<ledgerline_catalog::PartitionMap>),
    Routine(Arc<ledgerline_catalog::Function>),
    System(&'static crate::SystemFunction),
    /// The operands that it is compared with, then a value for each of [`Subquery::params`].
    Subquery(Arc<Subquery>),
    Subplan(Arc<Subplan>),

    // The binder moves these into operators of their own.
    Aggregate(Arc<AggregateCall>),
    Window(Arc<WindowCall>),
    Grouping,
}

/// The fields of two rows that are compared in the order of the locale, with a bit for each.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct FieldsInLocale(pub(crate) u64);

impl FieldsInLocale {
    #[inline]
    pub fn contains(self, field: usize) -> bool {
        field < u64::BITS as usize && self.0 >> field & 1 == 1
    }
}

impl Expr {
    pub fn new(kind: Kind, args: Vec<Expr>, ty: Type) -> Expr {
        let waits = args.iter().any(|arg| arg.waits)
            || matches!(
                kind,
                Kind::Routine(_) | Kind::System(_) | Kind::Subquery(_) | Kind::Subplan(_)
            )
            || matches!(&kind, Kind::Domain(rules) if rules.waits());
        let within = match &kind {
            Kind::Subquery(query) => query.depth,
            Kind::Domain(rules) => rules.depth(),
            _ => 0,
        };
        let depth = args.iter().map(Expr::depth).fold(within, usize::max) + 1;
        let depth = u16::try_from(depth).unwrap_or(u16::MAX);
        let nodes = 1 + args.iter().map(Expr::size).sum::<usize>();
        let [size @ .., _] = (nodes.min(0xff_ffff) as u32).to_le_bytes();
        Expr {
            kind,
            args,
            ty,
            typmod: NO_TYPMOD,
            location: -1,
            waits,
            is_fenced: false,
            collation: None,
            depth,
            size,
        }
    }

    pub fn constant(value: impl Into<Value>, ty: Type) -> Expr {
        Expr::new(Kind::Const(value.into()), Vec::new(), ty)
    }

    pub fn null(ty: Type) -> Expr {
        Expr::constant(Value::Null, ty)
    }

    pub fn column(id: ColId, ty: Type) -> Expr {
        Expr::new(Kind::Column(id), Vec::new(), ty)
    }

    pub fn test(kind: Kind, args: Vec<Expr>) -> Expr {
        Expr::new(kind, args, Type::Bool)
    }

    pub fn negated(self) -> Expr {
        Expr::test(Kind::Not, vec![self])
    }

    /// Joins terms with `AND`. Returns `None` if there are no terms.
    pub(crate) fn all_of(mut terms: Vec<Expr>) -> Option<Expr> {
        if terms.len() > 1 { Some(Expr::test(Kind::And, terms)) } else { terms.pop() }
    }

    pub fn at(self, location: i32) -> Expr {
        Expr { location, ..self }
    }

    pub(crate) fn with_collation(self, collation: Option<Derived>) -> Expr {
        Expr { collation, ..self }
    }

    pub fn fenced(self, is_fenced: bool) -> Expr {
        Expr { is_fenced, ..self }
    }

    pub fn with_typmod(self, typmod: i32) -> Expr {
        Expr { typmod, ..self }
    }

    /// Relabels the expression as another type, without converting its value.
    pub(crate) fn with_type(self, ty: Type) -> Expr {
        Expr { ty, typmod: NO_TYPMOD, ..self }
    }

    /// Relabels a value of a domain as one of its base type.
    pub(crate) fn into_base(self) -> Expr {
        let (ty, typmod) = self.ty.base_with(self.typmod);
        Expr { ty: ty.clone(), typmod, ..self }
    }

    /// Whether it is a built-in that fills rows from JSON, and so knows nothing of their domains.
    pub fn fills_rows(&self) -> bool {
        matches!(self.kind, Kind::Call(it) if it.name.starts_with("json") && it.name.contains("_record"))
    }

    /// Returns a reference to a column that holds this expression's value.
    pub(crate) fn stored_in(&self, id: ColId) -> Expr {
        self.with_kind(Kind::Column(id), Vec::new())
    }

    /// Returns another expression of the same type, collation and location.
    pub(crate) fn with_kind(&self, kind: Kind, args: Vec<Expr>) -> Expr {
        let Expr { typmod, location, collation, .. } = *self;
        Expr { typmod, location, collation, ..Expr::new(kind, args, self.ty.clone()) }
    }

    pub fn as_column(&self) -> Option<ColId> {
        if let Kind::Column(id) = self.kind { Some(id) } else { None }
    }

    pub(crate) fn as_constant(&self) -> Option<&Value> {
        if let Kind::Const(value) = &self.kind { Some(value) } else { None }
    }

    /// Returns the terms of its top-level `AND`s.
    pub(crate) fn into_conjuncts(self) -> Vec<Expr> {
        match self.kind {
            Kind::And => self.args.into_iter().flat_map(Expr::into_conjuncts).collect(),
            Kind::Const(Value::Bool(true)) => Vec::new(),
            _ => vec![self],
        }
    }

    /// Returns the first node, outermost first, that passes the test.
    pub fn find(&self, test: &impl Fn(&Expr) -> bool) -> Option<&Expr> {
        if test(self) { Some(self) } else { self.args.iter().find_map(|arg| arg.find(test)) }
    }

    pub fn size(&self) -> usize {
        let [low, middle, high] = self.size;
        u32::from_le_bytes([low, middle, high, 0]) as usize
    }

    pub fn depth(&self) -> usize {
        self.depth.into()
    }

    pub(crate) fn add_columns_to(&self, set: &mut ColumnSet) {
        if let Kind::Column(id) = self.kind {
            set.insert(id);
        }
        for arg in &self.args {
            arg.add_columns_to(set);
        }
    }

    pub fn columns(&self) -> ColumnSet {
        ColumnSet::read_by([self])
    }

    /// Returns a copy in which `replace` has its way with each node, outermost first. What it puts
    /// in is not looked into.
    pub fn rewrite<E>(
        &self,
        replace: &mut impl FnMut(&Expr) -> Result<Option<Expr>, E>,
    ) -> Result<Expr, E> {
        if let Some(replaced) = replace(self)? {
            let collation = self.collation.or(replaced.collation);
            return Ok(replaced.with_collation(collation));
        }
        let args = ledgerline_value::stack::with_stack(|| {
            self.args.iter().map(|arg| arg.rewrite(replace)).collect::<Result<_, E>>()
        })?;
        Ok(self.with_kind(self.kind.clone(), args))
    }

    pub(crate) fn substitute(&self, value_of: &impl Fn(ColId) -> Option<Expr>) -> Expr {
        let Ok(replaced) = self.rewrite::<std::convert::Infallible>(&mut |node| {
            Ok(node.as_column().and_then(value_of))
        });
        replaced
    }

    /// Whether it is a relation's whole row, which has whatever columns the relation has now.
    pub fn is_whole_row(&self) -> bool {
        matches!(self.kind, Kind::Row(_))
            && self.ty.oid() != Type::Record.oid()
            && self.args.iter().all(|arg| matches!(arg.kind, Kind::Column(_) | Kind::Slot(_)))
    }

    pub fn returns_set(&self) -> bool {
        match &self.kind {
            Kind::Call(function) => matches!(function.body, ledgerline_value::Body::Set(_)),
            Kind::Routine(function) => function.returns_set,
            Kind::System(function) => function.returns_set,
            _ => false,
        }
    }

    /// Returns the volatility of this node alone, without that of its arguments.
    pub(crate) fn own_volatility(&self) -> Volatility {
        match &self.kind {
            Kind::Call(function) => function.volatility_with(self.args.iter().map(|arg| &arg.ty)),
            Kind::Distinct(function) | Kind::Quantified { operator: function, .. } => {
                function.volatility
            }
            Kind::Cast(cast) => cast.volatility(),
            Kind::Domain(rules) => rules.volatility(),
            Kind::System(function) => function.volatility,
            Kind::Routine(function) => function.volatility,
            // One that reads no outer column is run once for the statement.
            Kind::Subquery(query) if query.volatile && !query.params.is_empty() => {
                Volatility::Volatile
            }
            Kind::Subplan(plan) if plan.volatile && !plan.params.is_empty() => Volatility::Volatile,
            Kind::Subquery(_) | Kind::Subplan(_) => Volatility::Stable,
            _ => Volatility::Immutable,
        }
    }

    pub fn volatility(&self) -> Volatility {
        self.args.iter().map(Expr::volatility).fold(self.own_volatility(), Ord::max)
    }

    /// Whether the same input always gives the same value. A domain's test can only refuse one.
    pub fn has_fixed_value(&self) -> bool {
        (matches!(self.kind, Kind::Domain(_)) || self.own_volatility() == Volatility::Immutable)
            && self.args.iter().all(Expr::has_fixed_value)
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility() == Volatility::Volatile
    }
}

/// Whether two expressions are written alike, as `GROUP BY` and expression indexes require.
impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        self.has_same_head(other) && self.args == other.args
    }
}

impl Expr {
    /// As equality, but volatile subqueries are alike too, and the types of all parts count.
    /// A domain counts as its base type, which an operand is given in its place.
    pub fn is_written_like(&self, other: &Expr) -> bool {
        let same_head = match (&self.kind, &other.kind) {
            (Kind::Subquery(a), Kind::Subquery(b)) => alike::as_written(a, b),
            _ => self.has_same_head(other),
        };
        same_head
            && self.ty.base() == other.ty.base()
            && self.args.len() == other.args.len()
            && self.args.iter().zip(&other.args).all(|(a, b)| a.is_written_like(b))
    }

    /// Equality, but for the arguments. A cast that changes no value leaves no node, so equal
    /// arguments may differ in type. Whatever was chosen by those types must be compared here.
    fn has_same_head(&self, other: &Expr) -> bool {
        use Kind::*;
        let same_type = (&self.ty, self.typmod) == (&other.ty, other.typmod);
        match (&self.kind, &other.kind) {
            (Const(a), Const(b)) => self.ty == other.ty && identical(a, b),
            (Param(a), Param(b)) | (Slot(a), Slot(b)) | (Field(a), Field(b)) => a == b,
            (Column(a), Column(b)) | (Outer(a), Outer(b)) => a == b,
            (Is(a), Is(b)) => a == b,
            (Among(a), Among(b)) => a == b,
            (Domain(a), Domain(b)) => a == b,
            (Partition(a), Partition(b)) => a == b,
            (AllFieldsNull(a), AllFieldsNull(b)) => a == b,
            (Compare(a), Compare(b)) => a == b,
            (CompareRows(a, x), CompareRows(b, y)) => (a, x) == (b, y),
            (Distinct(a), Distinct(b)) | (Call(a), Call(b)) | (Int(_, a), Int(_, b)) => {
                std::ptr::eq(*a, *b)
            }
            (Quantified { operator: a, all: x }, Quantified { operator: b, all: y }) => {
                std::ptr::eq(*a, *b) && x == y
            }
            (Cast(a), Cast(b)) => a == b && same_type,
            (Array, Array) => same_type,
            (Fit { explicit: a }, Fit { explicit: b }) => a == b && same_type,
            (Row(a), Row(b)) => a == b && self.ty.oid() == other.ty.oid(),
            (Slice(a), Slice(b)) => a == b,
            (SetSlice(a, x), SetSlice(b, y)) => (a, x) == (b, y),
            (Routine(a), Routine(b)) => a.is_same_instance(b),
            (System(a), System(b)) => std::ptr::eq(*a, *b),
            (Subquery(a), Subquery(b)) => a.id == b.id || alike::subqueries(a, b),
            (Subplan(a), Subplan(b)) => a.id == b.id,
            (Aggregate(a), Aggregate(b)) => a == b,
            (Window(a), Window(b)) => a == b,
            (
                a @ (Let | Operand | And | Or | Case | Coalesce | Not | Greatest | Least | Element
                | SetElement | SetJsonPath | Grouping | Trial | Guarded),
                b,
            ) => std::mem::discriminant(a) == std::mem::discriminant(b),
            _ => false,
        }
    }
}

/// Tells whether two values are the same. This is stricter than equality, under which `1.0` and
/// `1.00` do not differ.
pub fn identical(a: &Value, b: &Value) -> bool {
    let bytes = |value| {
        let mut out = Vec::new();
        row::encode_untyped(&mut out, value);
        out
    };
    a == b && (matches!(a, Value::Null | Value::Int(_) | Value::Text(_)) || bytes(a) == bytes(b))
}
