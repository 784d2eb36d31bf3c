//! The kinds of object that the catalog stores.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Acl, DATABASE_OWNER, Database, Domain, Function, Grant, Oid, PUBLIC, PUBLIC_SCHEMA, Privileges,
    Publication, Relation, Role, Secured, Subscription,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
}

impl Schema {
    /// Makes the schema `public`, as a new database has it.
    pub fn public() -> Schema {
        let owner = DATABASE_OWNER;
        Schema {
            oid: PUBLIC_SCHEMA,
            name: "public".into(),
            owner,
            acl: Some(vec![
                Grant::new(owner, Privileges::ALL_ON_SCHEMA),
                Grant::new(PUBLIC, Privileges::USAGE),
            ]),
            comment: Some("standard public schema".into()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnumType {
    pub oid: Oid,
    pub array_oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
    /// The enum's labels, in sort order.
    pub labels: Vec<EnumLabel>,
    /// What [`crate::CatalogCache::added_labels`] gives for it.
    #[serde(skip)]
    pub added: Arc<ledgerline_value::AddedLabels>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnumLabel {
    pub oid: Oid,
    pub name: String,
    /// The label's sort key, which never changes. See [`ledgerline_value::EnumLabel::rank`].
    pub rank: Vec<u8>,
}

/// What is stored under one key of the catalog's tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Database(Arc<Database>),
    Schema(Arc<Schema>),
    Relation(Arc<Relation>),
    Function(Arc<Function>),
    Enum(Arc<EnumType>),
    Role(Arc<Role>),
    Publication(Arc<Publication>),
    Subscription(Arc<Subscription>),
    Domain(Arc<Domain>),
}

impl Object {
    /// Whether every database has it.
    pub fn is_shared(&self) -> bool {
        matches!(self, Object::Database(_) | Object::Role(_))
    }

    /// Returns the object as one that has an owner and privileges, which all but a role have.
    pub fn secured(&self) -> Option<&dyn Secured> {
        match self {
            Object::Database(it) => Some(&**it),
            Object::Schema(it) => Some(&**it),
            Object::Relation(it) => Some(&**it),
            Object::Function(it) => Some(&**it),
            Object::Enum(it) => Some(&**it),
            Object::Domain(it) => Some(&**it),
            Object::Publication(it) => Some(&**it),
            Object::Subscription(it) => Some(&**it),
            Object::Role(_) => None,
        }
    }

    pub fn owner_and_acl_mut(&mut self) -> Option<(&mut Oid, &mut Acl)> {
        macro_rules! fields {
            ($object:expr) => {{
                let object = Arc::make_mut($object);
                Some((&mut object.owner, &mut object.acl))
            }};
        }
        match self {
            Object::Database(it) => fields!(it),
            Object::Schema(it) => fields!(it),
            Object::Relation(it) => fields!(it),
            Object::Function(it) => fields!(it),
            Object::Enum(it) => fields!(it),
            Object::Domain(it) => fields!(it),
            Object::Publication(it) => fields!(it),
            Object::Subscription(it) => fields!(it),
            Object::Role(_) => None,
        }
    }

    /// Returns the schema that it lives in, if it lives in one.
    pub fn schema(&self) -> Option<Oid> {
        match self {
            Object::Relation(it) => Some(it.schema),
            Object::Function(it) => Some(it.schema),
            Object::Enum(it) => Some(it.schema),
            Object::Domain(it) => Some(it.schema),
            _ => None,
        }
    }

    pub fn oid(&self) -> Oid {
        match self {
            Object::Database(database) => database.id.0,
            Object::Schema(schema) => schema.oid,
            Object::Relation(relation) => relation.oid,
            Object::Function(function) => function.oid,
            Object::Enum(ty) => ty.oid,
            Object::Domain(domain) => domain.oid,
            Object::Role(role) => role.oid,
            Object::Publication(publication) => publication.oid,
            Object::Subscription(subscription) => subscription.oid,
        }
    }
}

macro_rules! into_object {
    ($($type:ty => $variant:ident),*) => {$(
        impl From<$type> for Object {
            fn from(object: $type) -> Object {
                Object::$variant(Arc::new(object))
            }
        }
    )*};
}

into_object!(
    Database => Database, Schema => Schema, Relation => Relation, Function => Function,
    EnumType => Enum, Role => Role, Publication => Publication, Subscription => Subscription,
    Domain => Domain
);
