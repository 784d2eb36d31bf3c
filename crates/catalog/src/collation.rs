//! The default collation has the order and the letters of the database's locale. The others sort by bytes, and
//! have the letters of ASCII.

use ledgerline_value::{Collation, Locale, Type};

use crate::{Catalog, Column};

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

    /// Whether every expression means over one column what it does over the other.
    pub fn have_same_type(&self, one: &Column, other: &Column) -> bool {
        (&one.ty, one.typmod) == (&other.ty, other.typmod) && self.have_same_letters(one, other)
    }

    pub fn have_same_letters(&self, one: &Column, other: &Column) -> bool {
        self.locale_of(one) == self.locale_of(other)
    }
}
