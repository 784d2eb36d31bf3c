//! A type, with its modifier and its collation.
//!
//! `varchar(8) COLLATE "C"` is three facts, and a column or a field that is made from only the first two sorts
//! its text in another order. So a column or a field is made from one [`FullType`], and gives one back.

use serde::{Deserialize, Serialize};

use crate::{Category, NO_TYPMOD, Oid, Result, SqlError, Type, bail};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FullType {
    pub ty: Type,
    pub typmod: i32,
    /// `None` leaves it to the type.
    pub collation: Option<Collation>,
}

impl FullType {
    /// The type as its name alone gives it, as for a function's parameter.
    pub fn plain(ty: Type) -> FullType {
        FullType { ty, typmod: NO_TYPMOD, collation: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    /// Whether it has the letters of ASCII, whatever the database's locale.
    pub fn is_c(self) -> bool {
        self != Collation::Default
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
