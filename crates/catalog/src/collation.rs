//! Text sorts by its bytes, so only the collations that do the same can be asked for. Which one was
//! is kept for dumps, which may go to a server whose default is another.

use ledgerline_value::{Category, Result, SqlError, Type, bail};
use serde::{Deserialize, Serialize};

use crate::Oid;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Collation {
    Default,
    C,
    Posix,
}

impl Collation {
    /// Finds the collation that a `COLLATE` clause names for a value of type `ty`. Returns `None`
    /// if `name` has no parts.
    pub fn named(name: &[&str], ty: &Type) -> Result<Option<Collation>> {
        let collation = match name.last() {
            None => return Ok(None),
            Some(&"default") => Collation::Default,
            Some(&("C" | "ucs_basic")) => Collation::C,
            Some(&"POSIX") => Collation::Posix,
            Some(other) => {
                return Err(SqlError::unsupported(format_args!("collation \"{other}\"")));
            }
        };
        if ty.innermost().category() != Category::String {
            bail!(DATATYPE_MISMATCH, "collations are not supported by type {ty}");
        }
        Ok(Some(collation))
    }

    pub fn oid(self) -> Oid {
        match self {
            Collation::Default => 100,
            Collation::C => 950,
            Collation::Posix => 951,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Collation::Default => "default",
            Collation::C => "C",
            Collation::Posix => "POSIX",
        }
    }
}
