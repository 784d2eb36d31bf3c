//! Domains: types that add constraints and a default to another.

use std::sync::Arc;

use ledgerline_value::{DomainType, FullType, Type};
use serde::{Deserialize, Serialize};

use crate::{
    Acl, Catalog, Check, Collation, Column, Oid, Privileges, Relation, RelationKind, Secured,
    StoredSql,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Domain {
    /// The type of its arrays has the next oid.
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
    #[serde(with = "crate::types")]
    pub under: Type,
    pub typmod: i32,
    pub collation: Option<Collation>,
    pub not_null: bool,
    pub default: Option<StoredSql>,
    /// They are over [`Domain::value_row`], and in name order, which is the order of testing.
    pub checks: Vec<Check>,
}

impl Domain {
    /// The oid of every [`Domain::value_row`], which no real relation has.
    pub const VALUE_ROW: Oid = 0;

    pub fn to_type(&self) -> Type {
        Type::Domain(Arc::new(DomainType {
            oid: self.oid,
            array_oid: self.oid + 1,
            name: self.name.clone(),
            under: self.under.clone(),
            typmod: self.typmod,
        }))
    }

    /// Returns a relation whose one column is `VALUE`, so that a domain's checks are stored, bound
    /// and shown as a table's are.
    pub fn value_row(&self) -> Relation {
        Relation {
            oid: Domain::VALUE_ROW,
            schema: self.schema,
            name: String::new(),
            owner: self.owner,
            acl: None,
            comment: None,
            columns: vec![Column::new(
                "value",
                FullType { ty: self.under.clone(), typmod: self.typmod, collation: None },
            )],
            kind: RelationKind::Composite,
        }
    }

    pub fn expressions(&self) -> impl Iterator<Item = &StoredSql> {
        self.default.iter().chain(self.checks.iter().map(|check| &check.expression))
    }

    pub fn expressions_mut(&mut self) -> impl Iterator<Item = &mut StoredSql> {
        self.default.iter_mut().chain(self.checks.iter_mut().map(|check| &mut check.expression))
    }

    /// Whether it has a constraint that an `earlier` version lacks.
    pub(crate) fn is_stricter_than(&self, earlier: &Domain) -> bool {
        let is_new = |check: &Check| earlier.checks.iter().all(|old| old.oid != check.oid);
        self.not_null && !earlier.not_null || self.checks.iter().any(is_new)
    }
}

impl Catalog {
    /// Returns the domain that `ty` is, and then each that it is declared over.
    pub fn domains_of(&self, ty: &Type) -> impl Iterator<Item = &Arc<Domain>> {
        let find = |ty: &Type| if let Type::Domain(it) = ty { self.domain(it.oid) } else { None };
        std::iter::successors(find(ty), move |domain| find(&domain.under))
    }

    pub fn domain_checks(&self) -> impl Iterator<Item = (&Domain, &Check)> {
        self.domains().flat_map(|domain| domain.checks.iter().map(|check| (&**domain, check)))
    }

    /// Returns the collation that a domain gives to its values, and to its arrays.
    pub fn domain_collation(&self, ty: &Type) -> Option<Collation> {
        self.domains_of(ty.element().unwrap_or(ty)).next()?.collation
    }
}

impl Secured for Domain {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        Privileges::USAGE
    }
    fn public_by_default(&self) -> Privileges {
        Privileges::USAGE
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        ("type", &self.name)
    }
}
