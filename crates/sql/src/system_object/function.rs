//! How a built-in function that needs a [`Context`] is declared.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::Oid;
use ledgerline_planner::SystemFunction;
use ledgerline_value::{Field, Result, Signature, Type, Value, Volatility};
use rustc_hash::FxHashMap;

use crate::Context;

pub type Body = for<'a> fn(&'a mut Context, &'a [Value]) -> BoxFuture<'a, Result<Value>>;

/// A built-in function that needs the catalog, the session or the transaction.
pub struct Function {
    /// What the planner sees. Its `id` is set when it joins the [`FunctionTable`].
    pub(crate) declaration: SystemFunction,
    /// Gives a set as an array of its items.
    pub(crate) body: Body,
    /// True of every volatile function but `nextval`, whose trace only volatile functions can read.
    pub(crate) has_side_effects: bool,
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
        let declaration = SystemFunction {
            id: 0,
            name,
            signature,
            strict: true,
            volatility,
            returns_set: false,
            takes_snapshot: false,
            columns,
        };
        Function { declaration, body, has_side_effects }
    }

    pub(crate) fn taking_nulls(mut self) -> Self {
        self.declaration.strict = false;
        self
    }

    pub(crate) fn taking_snapshot(mut self) -> Self {
        self.declaration.takes_snapshot = true;
        self
    }

    pub(crate) fn returning_array(mut self) -> Self {
        self.declaration.signature.returns = self.declaration.signature.returns.array();
        self
    }

    /// Makes it return a set of rows, which its body gives as an array of records.
    pub(crate) fn set_of(mut self, columns: Arc<[Field]>) -> Self {
        self.declaration.signature.returns = Type::record_of(columns.clone());
        self.declaration.columns = columns;
        self.returning_set()
    }

    /// Does what [`Function::returning_set`] does, and names the one column.
    pub(crate) fn set_named(mut self, name: &str) -> Self {
        self.declaration.columns =
            Arc::new([Field::new(name, self.declaration.signature.returns.clone())]);
        self.returning_set()
    }

    /// Makes it return a set of its type, which its body gives as an array.
    pub(crate) fn returning_set(mut self) -> Self {
        self.declaration.returns_set = true;
        self
    }
}

/// The declarations by name for the planner, and the bodies by [`SystemFunction::id`].
#[derive(Default)]
pub(crate) struct FunctionTable {
    pub declarations: FxHashMap<&'static str, Vec<SystemFunction>>,
    /// Each with whether it has side effects.
    bodies: Vec<(Body, bool)>,
}

impl FunctionTable {
    pub fn add(&mut self, function: Function) {
        let declaration = SystemFunction { id: self.bodies.len(), ..function.declaration };
        self.declarations.entry(declaration.name).or_default().push(declaration);
        self.bodies.push((function.body, function.has_side_effects));
    }

    #[inline]
    pub fn call<'a>(
        &self,
        function: &SystemFunction,
        cx: &'a mut Context,
        args: &'a [Value],
    ) -> BoxFuture<'a, Result<Value>> {
        let (body, has_side_effects) = self.bodies[function.id];
        if has_side_effects {
            cx.note_side_effect();
        }
        body(cx, args)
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
            all.push($crate::system_object::Function::new(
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
pub(crate) fn oid(value: &Value) -> Oid {
    value.as_int().unwrap_or(0) as Oid
}

pub(crate) fn text(value: &Value) -> &str {
    value.as_str().unwrap_or("")
}

/// The type of the items of an `anyarray`, which the binder passes as a last argument.
pub(crate) fn item_type(args: &[Value]) -> Type {
    match args.last() {
        Some(Value::Record(shape)) => shape.fields[0].ty.clone(),
        _ => Type::Unknown,
    }
}
