//! How a routine's variables are offered to the statements in its body.

use ledgerline_value::Type;

/// The names that a function's body can use beside columns.
pub trait Variables: Sync {
    /// Looks up a variable. `label` is the block or function name that qualified it, if any. A name
    /// that is both a variable and a column is ambiguous, unless [`Variables::yields_to_columns`].
    fn find(&self, label: Option<&str>, name: &str) -> Option<Variable>;
    /// Whether the variable in this slot is a cursor's, which no expression can read.
    fn is_cursor(&self, _slot: usize) -> bool {
        false
    }
    /// Tells whether a column wins over a variable of the same name, as it does in SQL functions
    /// and under `#variable_conflict use_column`.
    fn yields_to_columns(&self) -> bool {
        false
    }
}

/// The binder takes `variable.field` and `variable.*` apart itself, so a record's type must be
/// the `Type::Composite` of its present shape, and its value a `Value::Record` or null.
#[derive(Clone, Debug)]
pub struct Variable {
    /// The variable's index in the parameters that the plan is run with, so a function can pass its
    /// frame.
    pub slot: usize,
    pub ty: Type,
    /// A type modifier that the variable's value always fits.
    pub typmod: i32,
}
