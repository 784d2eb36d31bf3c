//! The built-in operators, functions and aggregates that need no catalog.
//!
//! Look candidates up by name here, then choose one with [`crate::resolve_function`] or
//! [`crate::resolve_operator`].

mod args;
mod array;
mod bits;
mod bytes;
mod case;
mod compare;
mod crypto;
mod decimal;
mod float;
mod format;
mod integer;
mod json_build;
mod json_path;
mod json_read;
mod lsn;
mod missing;
mod network;
mod number_format;
mod operator_functions;
mod order;
mod partition_hash;
mod pattern;
mod pgp;
mod regex;
mod regex_choice;
mod registry;
mod send;
mod series;
mod text;
mod text_search;
mod time;
mod time_combine;
mod time_fields;
mod time_format;
mod time_scan;
mod time_template;
mod uuid;
mod xid_snapshot;

use std::cmp::Ordering;
use std::sync::{Arc, LazyLock};

pub(crate) use args::Args;
pub(crate) use float::{add_floats, check_logarithm, check_power, check_root, narrow_float};
pub use format::{quote_ident, quote_literal};
pub use integer::IntOp;
pub(crate) use integer::{division_by_zero, out_of_range};
pub(crate) use json_build::{json_list, json_object, jsonb_array, jsonb_object};
pub(crate) use json_path::like_regex;
pub use missing::is_later_addition;
pub(crate) use missing::is_missing;
pub use partition_hash::PartitionHash;
pub(crate) use registry::Registry;
pub use send::send;

use crate::{
    Aggregate, Cast, Coercion, Context, Field, Locale, Resolved, Result, Signature, Type, Value,
};

/// A longer list is sorted before it is searched again and again, since a call cannot be cancelled.
const MAX_SCANNED: usize = 32;

/// Arguments come cast to [`Resolved::args`]; variadic ones come flat, not in an array.
pub type ScalarFn = fn(&Context, &[Value]) -> Result<Value>;
pub type SetFn = fn(&Context, &[Value]) -> Result<Rows>;
/// A set, made as it is read. Each item is a record if [`Builtin::columns`] has several.
pub type Rows = Box<dyn Iterator<Item = Result<Value>> + Send + Sync>;

fn rows(values: Vec<Value>) -> Rows {
    Box::new(values.into_iter().map(Ok))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

#[derive(Clone, Copy, Debug)]
pub enum Body {
    Scalar(ScalarFn),
    Set(SetFn),
    Aggregate(Aggregate),
}

#[derive(Debug)]
pub struct Builtin {
    pub name: &'static str,
    pub signature: Signature,
    /// The caller must not pass a null. Instead the result is null, the set is empty, or the
    /// aggregate skips the row.
    pub strict: bool,
    pub volatility: Volatility,
    /// Whether the function's only use of the session is to cast its arguments to text. A call is
    /// then as volatile as those casts: `1 || 'x'` is immutable, and `now() || 'x'` is not.
    pub casts_to_text: bool,
    /// About how many bytes a call works through, where the size of its arguments does not tell.
    pub work: Option<fn(&[Value]) -> usize>,
    pub body: Body,
    /// A set's column names and types, where it names them (`json_each`); else empty.
    pub columns: Arc<[Field]>,
    /// Set if this operator is just `Value::cmp`, so that indexes, hashing and sorting serve it.
    pub comparison: Option<Comparison>,
    /// Set if this operator is just [`crate::collation::compare`]. For such a `min` or `max`, it is how the result
    /// compares with the other values.
    pub locale_comparison: Option<Comparison>,
    /// Set if this operator is integer arithmetic, which an executor may do in line.
    pub int_op: Option<IntOp>,
    /// An overload of PostgreSQL's that is listed only so that a call of it fails with 0A000.
    pub refused: bool,
}

impl Builtin {
    /// Returns its variant for a locale, which is itself unless it depends on what the letters are.
    /// [`functions`] and [`operators`] list those of the locale C.
    pub fn in_locale(&'static self, locale: Locale) -> &'static Builtin {
        let variants = match locale {
            Locale::C => return self,
            Locale::CUtf8 | Locale::Language(_) => C_UTF8_REGISTRY.get(self.name),
        };
        variants
            .iter()
            .find(|variant| variant.signature.params == self.signature.params)
            .unwrap_or(self)
    }

    /// Returns its variant for text in the order of a locale, if it orders text.
    pub fn in_locale_order(&self) -> Option<&'static Builtin> {
        let variants = in_locale_order(self.name);
        variants.iter().find(|variant| variant.signature.params == self.signature.params)
    }

    /// Returns the volatility of a call with arguments of these types.
    pub fn volatility_with<'a>(&self, args: impl Iterator<Item = &'a Type>) -> Volatility {
        if !self.casts_to_text {
            return self.volatility;
        }
        let of_cast =
            |ty| Cast::find(ty, &Type::Text, Coercion::Explicit).map(|it| it.volatility());
        args.map(|ty| of_cast(ty).unwrap_or(self.volatility)).max().unwrap_or(self.volatility)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}

impl Comparison {
    #[inline]
    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Comparison::Eq => order.is_eq(),
            Comparison::Ne => order.is_ne(),
            Comparison::Lt => order.is_lt(),
            Comparison::Le => order.is_le(),
            Comparison::Gt => order.is_gt(),
            Comparison::Ge => order.is_ge(),
        }
    }

    pub fn symbol(self) -> &'static str {
        match self {
            Comparison::Eq => "=",
            Comparison::Ne => "<>",
            Comparison::Lt => "<",
            Comparison::Le => "<=",
            Comparison::Gt => ">",
            Comparison::Ge => ">=",
        }
    }

    /// Returns the comparison that gives the opposite answer.
    pub fn negated(self) -> Comparison {
        match self {
            Comparison::Eq => Comparison::Ne,
            Comparison::Ne => Comparison::Eq,
            Comparison::Lt => Comparison::Ge,
            Comparison::Le => Comparison::Gt,
            Comparison::Gt => Comparison::Le,
            Comparison::Ge => Comparison::Lt,
        }
    }

    /// Returns the comparison that gives the same answer when the operands are exchanged.
    pub fn commuted(self) -> Comparison {
        match self {
            Comparison::Lt => Comparison::Gt,
            Comparison::Le => Comparison::Ge,
            Comparison::Gt => Comparison::Lt,
            Comparison::Ge => Comparison::Le,
            symmetric => symmetric,
        }
    }
}

/// A locale as a type, so that each variant of a built-in is a plain function.
trait InLocale {
    const LOCALE: Locale;
}

struct C;
struct CUtf8;

impl InLocale for C {
    const LOCALE: Locale = Locale::C;
}

impl InLocale for CUtf8 {
    const LOCALE: Locale = Locale::CUtf8;
}

/// Registers the built-ins that depend on the locale.
fn in_locale<L: InLocale>(registry: &mut Registry) {
    case::register::<L>(registry);
    pattern::register_in::<L>(registry);
    json_path::register::<L>(registry);
}

/// Returns the built-ins of this name that order text as a locale does. `GREATEST` and `LEAST` are among them.
pub fn in_locale_order(name: &str) -> &'static [Builtin] {
    static VARIANTS: LazyLock<Registry> = LazyLock::new(|| {
        let mut registry = Registry::default();
        order::register(&mut registry);
        registry
    });
    VARIANTS.get(name)
}

static C_UTF8_REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut registry = Registry::default();
    in_locale::<CUtf8>(&mut registry);
    registry
});

static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let mut registry = Registry::default();
    for register in [
        compare::register,
        integer::register,
        float::register,
        decimal::register,
        text::register,
        bytes::register,
        uuid::register,
        crypto::register,
        pgp::register,
        format::register,
        pattern::register,
        in_locale::<C>,
        time::register,
        time_fields::register,
        time_format::register,
        time_scan::register,
        number_format::register,
        lsn::register,
        bits::register,
        xid_snapshot::register,
        network::register,
        json_read::register,
        json_build::register,
        array::register,
        text_search::register,
        send::register,
        series::register,
        operator_functions::register,
        missing::register,
        crate::aggregate::register,
    ] {
        register(&mut registry);
    }
    registry
});

/// Returns every overload of a function, set-returning function or aggregate; empty if there is
/// none.
pub fn functions(name: &str) -> &'static [Builtin] {
    REGISTRY.get(name)
}

/// Returns every overload of an operator. A prefix operator has one parameter. `LIKE` is `~~`, and
/// so on.
pub fn operators(name: &str) -> &'static [Builtin] {
    REGISTRY.get(name)
}

/// Returns every operator and function, in no particular order.
pub fn all() -> impl Iterator<Item = &'static Builtin> {
    REGISTRY.all()
}

/// Chooses among [`functions`] alone.
pub fn function(name: &str, args: &[Type]) -> Result<Resolved<&'static Builtin>> {
    crate::resolve_function(name, functions(name).iter().map(|f| (f, &f.signature)), args)
}

/// Chooses among [`operators`] alone.
pub fn operator(name: &str, args: &[Type]) -> Result<Resolved<&'static Builtin>> {
    // An exact match always wins, and weighing all of `=`'s overloads is a large part of binding.
    let all = operators(name);
    let exact = all.iter().find(|f| f.signature.params == args).map(std::slice::from_ref);
    let found = crate::resolve_operator(
        name,
        exact.unwrap_or(all).iter().map(|f| (f, &f.signature)),
        args,
    )?;
    if found.target.refused {
        return Err(crate::SqlError::unsupported(format_args!(
            "operator {name} with these operands"
        )));
    }
    Ok(found)
}
