//! The kinds of statement.

/// The kind of a statement, and so of the event that fires a trigger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
    Merge,
    Explain,
    /// `TRUNCATE` appears here only as an event that fires a trigger.
    Truncate,
}
