//! The oid or the name by which a scan of a catalog asks for one object.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Object, Oid, Relation};
use ledgerline_value::Value;

/// A catalog that is given one must give all the rows that have it, and may give others. The planner lists
/// the columns that it may stand for.
#[derive(Clone, Copy)]
pub(crate) enum Key<'a> {
    Any,
    Oid(Oid),
    Name(&'a str),
}

impl<'a> Key<'a> {
    pub fn of(value: &'a Value) -> Key<'a> {
        let oid = || Some(Key::Oid(value.as_int()?.try_into().ok()?));
        oid().or_else(|| value.as_str().map(Key::Name)).unwrap_or(Key::Any)
    }

    #[inline]
    pub fn allows(self, oid: Oid, name: &str) -> bool {
        match self {
            Key::Any => true,
            Key::Oid(wanted) => wanted == oid,
            Key::Name(wanted) => wanted == name,
        }
    }

    /// Returns the objects that have this key, or have an index or define a type that has it, in the order of their oids.
    pub fn objects(self, catalog: &Catalog) -> impl Iterator<Item = &Object> + use<'_> {
        let oids = match self {
            Key::Any => return Vec::from_iter(catalog.objects()).into_iter(),
            Key::Oid(oid) => vec![catalog.type_definition(oid).map_or(oid, Object::oid), oid],
            Key::Name(name) => catalog.oids_named(name),
        };
        let holder = |oid| catalog.index(oid).map_or(oid, |(table, _)| table.oid);
        let mut oids: Vec<_> = oids.into_iter().map(holder).collect();
        oids.sort_unstable();
        oids.dedup();
        Vec::from_iter(oids.into_iter().filter_map(|oid| catalog.object(oid))).into_iter()
    }

    pub fn relations(self, catalog: &Catalog) -> impl Iterator<Item = &Arc<Relation>> + use<'_> {
        self.objects(catalog).filter_map(|object| match object {
            Object::Relation(relation) => Some(relation),
            _ => None,
        })
    }

    pub fn user_relations(
        self,
        catalog: &Catalog,
    ) -> impl Iterator<Item = &Arc<Relation>> + use<'_> {
        self.relations(catalog).filter(|it| it.oid >= ledgerline_catalog::FIRST_USER_OID)
    }
}
