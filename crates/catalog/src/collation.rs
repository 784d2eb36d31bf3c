//! The default collation has the order and the letters of the database's locale. The others sort by bytes, and
//! have the letters of ASCII.

use ledgerline_value::{Category, Locale, Result, SqlError, Type, bail};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, Oid};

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

impl Catalog {
    /// Whether the default collation sorts text otherwise than by its bytes.
    #[inline]
    pub fn has_own_order(&self) -> bool {
        self.database().collate.has_own_order()
    }

    /// Returns the locale that says what the letters of a column's values are.
    pub fn locale_of(&self, column: &Column) -> Locale {
        let of_name = (*column.ty.innermost() == Type::Name).then_some(Collation::C);
        match column.collation.or(self.domain_collation(&column.ty)).or(of_name) {
            None | Some(Collation::Default) => self.database().ctype,
            Some(Collation::C | Collation::Posix) => Locale::C,
        }
    }

    pub fn have_same_letters(&self, one: &Column, other: &Column) -> bool {
        self.locale_of(one) == self.locale_of(other)
    }
}
