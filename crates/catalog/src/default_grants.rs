//! The privileges that new objects start with (`ALTER DEFAULT PRIVILEGES`).

use serde::{Deserialize, Serialize};

use crate::{Acl, Catalog, Grant, Oid, PUBLIC, Privileges, RelationKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectClass {
    Table,
    Sequence,
    Function,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DefaultGrants {
    pub oid: Oid,
    /// The role to whose new objects the grants apply.
    pub role: Oid,
    /// The schema to which the grants apply. Grants for no schema replace the built-in default, and
    /// those for a schema add to that.
    pub schema: Option<Oid>,
    pub class: ObjectClass,
    pub grants: Vec<Grant>,
}

impl ObjectClass {
    pub fn all_privileges(self) -> Privileges {
        match self {
            ObjectClass::Table => Privileges::ALL_ON_TABLE,
            ObjectClass::Sequence => Privileges::ALL_ON_SEQUENCE,
            ObjectClass::Function => Privileges::EXECUTE,
        }
    }

    pub fn built_in_grants(self, owner: Oid) -> Vec<Grant> {
        let public = (self == ObjectClass::Function).then_some(PUBLIC);
        let grant = |grantee| Grant::new(grantee, self.all_privileges());
        public.into_iter().chain([owner]).map(grant).collect()
    }
}

impl RelationKind {
    pub fn object_class(&self) -> ObjectClass {
        match self {
            RelationKind::Sequence(_) => ObjectClass::Sequence,
            _ => ObjectClass::Table,
        }
    }
}

impl DefaultGrants {
    pub fn new(oid: Oid, role: Oid, schema: Option<Oid>, class: ObjectClass) -> DefaultGrants {
        let grants = if schema.is_none() { class.built_in_grants(role) } else { Vec::new() };
        DefaultGrants { oid, role, schema, class, grants }
    }

    pub fn changes_nothing(&self) -> bool {
        *self == DefaultGrants::new(self.oid, self.role, self.schema, self.class)
    }
}

impl Catalog {
    /// Returns the access list of an object that `role` creates in `schema`.
    pub fn initial_acl(&self, role: Oid, schema: Oid, class: ObjectClass) -> Acl {
        let find = |schema| {
            let mut all = self.database().default_grants.iter();
            all.find(|it| (it.role, it.schema, it.class) == (role, schema, class))
        };
        let general = find(None);
        let particular = find(Some(schema));
        general.or(particular)?;
        let mut grants =
            general.map_or_else(|| class.built_in_grants(role), |it| it.grants.clone());
        for grant in particular.iter().flat_map(|it| &it.grants) {
            grant.add_to(&mut grants);
        }
        Some(grants)
    }
}
