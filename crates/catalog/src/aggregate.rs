//! What `CREATE AGGREGATE` adds to a [`crate::Function`].

use ledgerline_value::Type;
use serde::{Deserialize, Serialize};

use crate::Oid;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Aggregate {
    #[serde(with = "crate::types")]
    pub state: Type,
    /// The first state, as text.
    pub initial: Option<String>,
    /// Takes the state and a row's arguments, and gives the next state.
    pub transition: SupportFunction,
    /// Takes the last state, and gives the result.
    pub finish: Option<SupportFunction>,
    /// Whether `finish` also takes a null for each argument, which settles a polymorphic result's type.
    pub finish_takes_nulls: bool,
    /// This and the fields below change no answer, and are only kept for dumps.
    pub combine: Option<SupportFunction>,
    /// `FINALFUNC_MODIFY`, as `pg_aggregate` spells it.
    pub finish_modifies: String,
    pub state_bytes: i32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SupportFunction {
    Routine(Oid),
    /// Built-in functions have no lasting oids, so one is kept by its name.
    BuiltIn(String),
}

impl Aggregate {
    /// Returns the users' functions that it names.
    pub fn routines(&self) -> impl Iterator<Item = Oid> {
        let all = [&self.transition].into_iter().chain(&self.finish).chain(&self.combine);
        all.filter_map(|function| match function {
            SupportFunction::Routine(oid) => Some(*oid),
            SupportFunction::BuiltIn(_) => None,
        })
    }
}
