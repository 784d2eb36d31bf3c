//! How a built-in function that needs a [`Context`] is declared.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_value::{Field, Result, Signature, Type, Value, Volatility};

use crate::Context;
use crate::catalog::Oid;

pub type Body = for<'a> fn(&'a mut Context, &'a [Value]) -> BoxFuture<'a, Result<Value>>;

/// A built-in function that needs the catalog, the session or the transaction.
pub struct Function {
    pub name: &'static str,
    /// For a set, `returns` is the type of one item: a composite if there are several columns.
    pub signature: Signature,
    /// The caller must not pass a null. Instead the result is null, or the set is empty.
    pub strict: bool,
    pub volatility: Volatility,
    pub returns_set: bool,
    /// A set's columns, where it names them; else empty.
    pub columns: Arc<[Field]>,
    /// Gives a set as an array of its items.
    pub(super) body: Body,
    /// True of every volatile function but `nextval`, whose trace only volatile functions can read.
    pub(super) has_side_effects: bool,
}

impl Function {
    /// Strict, and not a set.
    pub(crate) fn new(
        name: &'static str,
        signature: Signature,
        volatility: Volatility,
        body: Body,
    ) -> Self {
        let columns = Arc::new([]);
        let has_side_effects = volatility == Volatility::Volatile && name != "nextval";
        Function {
            name,
            signature,
            strict: true,
            volatility,
            returns_set: false,
            columns,
            body,
            has_side_effects,
        }
    }

    #[inline]
    pub(crate) fn call<'a>(
        &self,
        cx: &'a mut Context,
        args: &'a [Value],
    ) -> BoxFuture<'a, Result<Value>> {
        if self.has_side_effects {
            cx.note_side_effect();
        }
        (self.body)(cx, args)
    }

    pub(crate) fn taking_nulls(self) -> Self {
        Function { strict: false, ..self }
    }

    pub(crate) fn returning_array(mut self) -> Self {
        self.signature.returns = self.signature.returns.array();
        self
    }

    /// Makes it return a set of rows, which its body gives as an array of records.
    pub(crate) fn set_of(mut self, columns: Arc<[Field]>) -> Self {
        self.signature.returns = Type::record_of(columns.clone());
        Function { returns_set: true, columns, ..self }
    }
}

/// A list of [`Function`]s. Each entry reads
/// `Volatility "name" [(Types) (OtherTypes)] -> Type = expression;` and makes one overload for each
/// list of types. The expression may await, and gives anything that converts to a value.
macro_rules! builtins {
    (|$cx:ident, $args:ident| $($volatility:ident $name:literal [$(($($param:ident),*))+]
        -> $returns:ident = $body:expr;)*) => {{
        use ledgerline_value::{Signature, Type, Value, Volatility};
        let mut all = Vec::new();
        $(for params in [$(vec![$(Type::$param),*]),+] {
            all.push($crate::system::Function::new(
                $name,
                Signature::new(params, Type::$returns),
                Volatility::$volatility,
                #[allow(unused_variables)]
                |$cx, $args| Box::pin(async move { Ok(Value::from($body)) }),
            ));
        })*
        all
    }};
}
pub(crate) use builtins;

/// An argument that is an `oid` or a `regclass`; 0, which names nothing, for a null.
pub(super) fn oid(value: &Value) -> Oid {
    value.as_int().unwrap_or(0) as Oid
}

pub(super) fn text(value: &Value) -> &str {
    value.as_str().unwrap_or("")
}
