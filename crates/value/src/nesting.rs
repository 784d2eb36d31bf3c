//! Types that are made of others: domains, and what lies inside arrays and rows.

use serde::{Deserialize, Serialize};

use crate::{Oid, Result, SqlError, Type, Value, bail};

/// No value can be nested this deeply, as its text would be too long.
const MAX_DEPTH: usize = 32;
/// Row types share their parts, so a short text can name one that takes for ever to walk.
const MAX_FIELDS: usize = 100_000;

/// A type whose values are those of another. Its constraints and its default are in the catalog.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DomainType {
    pub oid: Oid,
    pub array_oid: Oid,
    pub name: String,
    /// The type that it was declared over, which may be another domain but no row type.
    pub under: Type,
    pub typmod: i32,
}

impl Type {
    /// Returns the type beneath all its domains.
    #[inline]
    pub fn base(&self) -> &Type {
        self.base_with(crate::NO_TYPMOD).0
    }

    /// The same with the modifier that applies, which is `typmod` unless this is a domain.
    #[inline]
    pub fn base_with(&self, mut typmod: i32) -> (&Type, i32) {
        let mut ty = self;
        while let Type::Domain(domain) = ty {
            (ty, typmod) = (&domain.under, domain.typmod);
        }
        (ty, typmod)
    }

    /// Returns the type beneath all its domains and arrays.
    pub fn innermost(&self) -> &Type {
        self.base().element().map_or(self.base(), Type::innermost)
    }

    /// Whether this type, or any that it is made of, passes the test.
    pub fn any_part(&self, test: &mut impl FnMut(&Type) -> bool) -> bool {
        test(self)
            || match self {
                Type::Array(element) => element.any_part(test),
                Type::Domain(domain) => domain.under.any_part(test),
                Type::Composite(row) => row.fields.iter().any(|field| field.ty.any_part(test)),
                _ => false,
            }
    }

    /// Whether it is the type with this oid, or is made of that.
    pub fn holds(&self, oid: Oid) -> bool {
        self.any_part(&mut |part| part.oid() == oid)
    }

    pub fn holds_enum(&self) -> bool {
        self.any_part(&mut |part| matches!(part, Type::Enum(_)))
    }

    #[inline]
    pub fn holds_domain(&self) -> bool {
        matches!(self, Type::Domain(_) | Type::Array(_) | Type::Composite(_))
            && self.any_part(&mut |part| matches!(part, Type::Domain(_)))
    }

    /// Whether each record in the value has the fields that this type gives it. A stored record has
    /// only its values, so it could not be read back otherwise.
    pub fn has_fields_of(&self, value: &Value) -> bool {
        match (self.base(), value) {
            (Type::Array(element), Value::Array(array)) => {
                array.items().iter().all(|item| element.has_fields_of(item))
            }
            (Type::Composite(row), Value::Record(record)) => {
                let mut fields = row.fields.iter().zip(&*record.fields).zip(&record.values);
                row.fields.len() == record.values.len()
                    && fields.all(|((own, given), value)| {
                        own.ty.oid() == given.ty.oid() && own.ty.has_fields_of(value)
                    })
            }
            _ => true,
        }
    }

    /// Fails if it is nested too deeply, has too many fields, or would put arrays in an array.
    pub fn check_nesting(&self) -> Result<()> {
        self.check_nesting_at(0, &mut 0)
    }

    /// `fields` counts those that have been met so far, at any depth.
    fn check_nesting_at(&self, depth: usize, fields: &mut usize) -> Result<()> {
        if depth > MAX_DEPTH || *fields > MAX_FIELDS {
            bail!(PROGRAM_LIMIT_EXCEEDED, "a type is too large or too deeply nested");
        }
        match self {
            Type::Array(element) if matches!(element.base(), Type::Array(_)) => {
                Err(SqlError::unsupported("an array of a domain over an array"))
            }
            Type::Array(element) => element.check_nesting_at(depth, fields),
            Type::Domain(domain) => domain.under.check_nesting_at(depth + 1, fields),
            Type::Composite(row) => {
                *fields += row.fields.len();
                row.fields.iter().try_for_each(|it| it.ty.check_nesting_at(depth + 1, fields))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Field;

    #[test]
    fn a_record_with_other_fields_is_found_inside_an_array() {
        let fields =
            |types: &[Type]| types.iter().map(|ty| Field::new("f", ty.clone())).collect::<Vec<_>>();
        let column = Type::record_of(fields(&[Type::Int4])).array();
        let takes = |types: &[Type]| {
            let record = Value::record(fields(types).into(), vec![Value::Null; types.len()]);
            column.has_fields_of(&Value::array([Value::Null, record]))
        };
        assert!(takes(&[Type::Int4]));
        assert!(!takes(&[Type::Text]));
        assert!(!takes(&[Type::Int4, Type::Int4]));
    }
}
