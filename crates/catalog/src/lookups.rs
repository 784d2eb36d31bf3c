//! What a compilation looked up in the catalog, so that DDL outdates only the plans that it affects.
//!
//! The catalog's own accessors note each look-up, so neither the binder nor the planner can forget
//! one. A name that was not found counts too, since a new object may come to shadow the one that was.
//! So do the roles and schemas that a check of privileges read. Compiling is a function of the
//! answers, so its result is good for any catalog that gives the same ones.

use std::cell::RefCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_value::{Result, Type};
use rustc_hash::FxHashSet;

use crate::{Catalog, FIRST_USER_OID, Object, Oid, SearchPath, TreeId, is_temporary};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lookup {
    Object(Oid),
    TypeDefinition(Oid),
    TableOfIndex(Oid),
    ChildrenOf(Oid),
    SchemaNamed(String),
    RoleNamed(String),
    /// All that has this name in a schema.
    Name(Oid, String),
    /// A name was looked up in the temporary schema of whichever session is asking, if it has one.
    TemporaryName(String),
    IsWithheld(TreeId),
    RightsApply {
        role: Oid,
        relation: Oid,
    },
    /// The compilation depends on the whole catalog, so it is valid only for the very same one.
    Everything,
}

#[derive(Debug)]
enum Answer {
    Object(Option<Object>),
    Oids(Vec<Oid>),
    Truth(bool),
    Generation(u64),
}

#[derive(Debug)]
pub struct Dependencies {
    answers: Vec<(Lookup, Answer)>,
    /// The [`viewpoint`] that was last found to give these answers.
    confirmed: AtomicU64,
}

thread_local! {
    /// Set while this thread compiles, which it does without yielding.
    static NOTED: RefCell<Option<FxHashSet<Lookup>>> = const { RefCell::new(None) };
}

/// Puts back the look-ups of the compilation around this one, even if this one is cancelled.
struct Outer(Option<FxHashSet<Lookup>>);

impl Drop for Outer {
    fn drop(&mut self) {
        NOTED.set(self.0.take());
    }
}

#[inline]
pub(crate) fn note(lookup: impl FnOnce() -> Lookup) {
    NOTED.with_borrow_mut(|noted| {
        if let Some(noted) = noted {
            noted.insert(lookup());
        }
    });
}

/// Stands for all that the answers to look-ups depend on. The catalog alone would not do: a session
/// whose DDL has taken in another's temporary objects can have the very catalog that their owner has.
#[inline]
fn viewpoint(catalog: &Catalog, path: &SearchPath) -> u64 {
    catalog.generation() ^ path.temporary.map_or(0, u64::from)
}

impl Dependencies {
    /// Runs `compile`, which reads `catalog`. A compilation around it gets the same dependencies.
    pub fn record<T>(
        catalog: &Catalog,
        path: &SearchPath,
        compile: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Dependencies)> {
        let mut outer = Outer(NOTED.replace(Some(FxHashSet::default())));
        let compiled = compile();
        let mut noted = NOTED.take().unwrap_or_default();
        // The outer one may carry on after an error, and so depends on what caused it.
        if let Some(outer) = &mut outer.0 {
            outer.extend(noted.iter().cloned());
        }
        let compiled = compiled?;
        let mut unanswered = Vec::from_iter(noted.iter().cloned());
        let mut answers = Vec::new();
        while let Some(lookup) = unanswered.pop() {
            let answer = catalog.answer(&lookup, path);
            // An object carries its types' labels and fields, but comparing objects ignores those.
            if let Answer::Object(Some(object)) = &answer {
                let oids = object.types().into_iter().map(Type::oid);
                let types = oids.filter(|oid| *oid >= FIRST_USER_OID).map(Lookup::TypeDefinition);
                unanswered.extend(types.filter(|lookup| noted.insert(lookup.clone())));
            }
            answers.push((lookup, answer));
        }
        let confirmed = AtomicU64::new(viewpoint(catalog, path));
        Ok((compiled, Dependencies { answers, confirmed }))
    }

    /// Records a dependency on a type that a compilation was given, and so did not look up.
    pub fn note_type(ty: &Type) {
        if ty.oid() >= FIRST_USER_OID {
            note(|| Lookup::TypeDefinition(ty.oid()));
        }
        if let Type::Composite(shape) = ty.element().unwrap_or(ty) {
            for field in shape.fields.iter() {
                Dependencies::note_type(&field.ty);
            }
        }
    }

    /// Records a dependency on the whole catalog, for a compilation that rests on more of its
    /// transaction's DDL than the catalog shows.
    pub fn note_everything() {
        note(|| Lookup::Everything);
    }

    /// Whether compiling against `catalog` would give the same. Without DDL, this compares two integers.
    #[inline]
    pub fn hold_in(&self, catalog: &Catalog, path: &SearchPath) -> bool {
        self.confirmed.load(Relaxed) == viewpoint(catalog, path) || self.confirm(catalog, path)
    }

    fn confirm(&self, catalog: &Catalog, path: &SearchPath) -> bool {
        // DDL may have brought another session's objects into the catalog, which its owner's plans name.
        let is_foreign = |answer: &Answer| match answer {
            Answer::Object(Some(object)) if is_temporary(object.oid()) => {
                path.temporary != Some(object.schema().unwrap_or(object.oid()))
            }
            _ => false,
        };
        let mut answers = self.answers.iter();
        let hold =
            answers.all(|(lookup, was)| catalog.answer(lookup, path) == *was && !is_foreign(was));
        if hold {
            self.confirmed.store(viewpoint(catalog, path), Relaxed);
        }
        hold
    }
}

impl Catalog {
    fn answer(&self, lookup: &Lookup, path: &SearchPath) -> Answer {
        let oid = |oid: Option<Oid>| Answer::Oids(oid.into_iter().collect());
        match lookup {
            Lookup::Object(oid) => Answer::Object(self.object(*oid).cloned()),
            Lookup::TypeDefinition(oid) => Answer::Object(self.type_definition(*oid).cloned()),
            Lookup::TableOfIndex(index) => oid(self.index(*index).map(|(table, _)| table.oid)),
            Lookup::ChildrenOf(parent) => Answer::Oids(self.children_of(*parent)),
            Lookup::SchemaNamed(name) => oid(self.schema_named(name).map(|schema| schema.oid)),
            Lookup::RoleNamed(name) => oid(self.role_named(name).map(|role| role.oid)),
            Lookup::Name(schema, name) => Answer::Oids(self.all_named(Some(*schema), name)),
            Lookup::TemporaryName(name) => Answer::Oids(self.all_named(path.temporary, name)),
            Lookup::IsWithheld(tree) => Answer::Truth(self.withheld.contains(tree)),
            Lookup::RightsApply { role, relation } => {
                Answer::Truth(self.rights_apply(*role, *relation))
            }
            Lookup::Everything => Answer::Generation(self.generation()),
        }
    }
}

impl PartialEq for Answer {
    fn eq(&self, other: &Answer) -> bool {
        match (self, other) {
            (Answer::Object(Some(a)), Answer::Object(Some(b))) => a.is_same_copy(b) || a == b,
            (Answer::Object(None), Answer::Object(None)) => true,
            (Answer::Oids(a), Answer::Oids(b)) => a == b,
            (Answer::Truth(a), Answer::Truth(b)) => a == b,
            (Answer::Generation(a), Answer::Generation(b)) => a == b,
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        BOOTSTRAP_SUPERUSER, Database, EnumType, FIRST_TEMPORARY_OID, PUBLIC_SCHEMA, Role, Schema,
    };

    const READER: Oid = FIRST_USER_OID;

    fn enum_type(oid: Oid, schema: Oid, name: &str) -> Object {
        let name = name.to_owned();
        let owner = BOOTSTRAP_SUPERUSER;
        let labels = Vec::new();
        EnumType { oid, array_oid: oid + 1, schema, name, owner, acl: None, comment: None, labels }
            .into()
    }

    fn with(catalog: &Catalog, object: impl Into<Object>) -> Catalog {
        let mut changed = catalog.clone();
        changed.insert(object.into());
        changed.header.generation = rand::random();
        changed
    }

    #[test]
    fn only_a_change_to_what_was_looked_up_outdates_a_compilation() {
        let database = Database {
            name: String::new(),
            owner: BOOTSTRAP_SUPERUSER,
            acl: None,
            comment: None,
            default_grants: Vec::new(),
            settings: Vec::new(),
        };
        let mut catalog = with(&with(&Catalog::default(), database), Schema::public());
        catalog.insert(Role::new(READER, "reader").into());
        catalog.insert(enum_type(20_000, PUBLIC_SCHEMA, "e"));
        let path = catalog.search_path(READER, &["public"], None);
        let compile =
            || catalog.find_type(&path, "", "e").and(catalog.find_type(&path, "public", "e"));
        let (_, dependencies) = Dependencies::record(&catalog, &path, compile).unwrap();
        let own = SearchPath { temporary: Some(FIRST_TEMPORARY_OID), ..path.clone() };
        let survives = |object: Object| dependencies.hold_in(&with(&catalog, object), &own);

        assert!(survives(enum_type(20_002, PUBLIC_SCHEMA, "other")));
        assert!(survives(enum_type(FIRST_TEMPORARY_OID + 1, FIRST_TEMPORARY_OID, "other")));
        assert!(survives(Role::new(20_002, "other").into()));

        assert!(!survives(enum_type(20_000, PUBLIC_SCHEMA, "renamed")));
        assert!(!survives(enum_type(FIRST_TEMPORARY_OID + 1, FIRST_TEMPORARY_OID, "e")));
        assert!(!survives(Role { inherit: false, ..Role::new(READER, "reader") }.into()));
        assert!(!survives(Schema { acl: None, ..Schema::public() }.into()));
    }
}
