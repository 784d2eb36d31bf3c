//! How a routine's variables are offered to the statements in its body.

use ledgerline_catalog::Collation;
use ledgerline_value::Type;

/// The names that a function's body can use beside columns.
pub trait Variables: Sync {
    /// Looks up a variable. `label` is the block or function name that qualified it, if any. A name
    /// that is both a variable and a column is ambiguous, unless [`Variables::yields_to_columns`].
    fn find(&self, label: Option<&str>, name: &str) -> Option<Variable>;
    /// Whether `first.second` is a variable with its label, even if there is a row named `first`.
    fn is_labelled(&self, first: &str, second: &str) -> bool {
        self.find(Some(first), second).is_some()
    }
    /// Whether the variable in this slot is a cursor's, which no expression can read.
    fn is_cursor(&self, _slot: usize) -> bool {
        false
    }
    /// The variable of which `name.field` is a field.
    fn find_row(&self, name: &str) -> Option<Variable> {
        self.find(None, name)
    }
    /// Whether the variable in this slot is a trigger's `new` or `old`, and holds a row that is unlike
    /// its table's.
    fn acts_as_record(&self, _slot: usize) -> bool {
        false
    }
    /// Whether it is such a one, and `ty` is the row type of the trigger's table.
    fn has_left_type(&self, _slot: usize, _ty: &Type) -> bool {
        false
    }
    /// Whether the statement has so far read a trigger's `new` or `old` of which it is not known what
    /// type it would have in PostgreSQL.
    fn has_read_untyped_row(&self) -> bool {
        false
    }
    /// Told of each variable that is used as one value, and not only for a field that is named.
    fn note_whole(&self, _slot: usize) {}
    /// Tells whether a column wins over a variable of the same name, as it does in SQL functions
    /// and under `#variable_conflict use_column`.
    fn yields_to_columns(&self) -> bool {
        false
    }
    /// The collation of the variable in this slot, unless that is left to its type.
    fn collation(&self, _slot: usize) -> Option<Collation> {
        None
    }
    /// Whether the function is `IMMUTABLE`, so that an index may hold its results.
    fn is_immutable(&self) -> bool {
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
