//! Which changes to the catalog may not be made side by side.
//!
//! Two transactions' changes are merged by taking each one's objects. That gives a sound catalog
//! unless they write the same object, take the same name, or one relies on what the other changes.
//! Each of those is a conflict between the [`Claim`]s that are read off an object's old and new
//! versions, so no kind of DDL has rules of its own to get wrong.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use ledgerline_engine::{LockMode, LockName};

use crate::{Catalog, FIRST_USER_OID, Object, Oid, Relation, StoredSql};

/// Keeps an object as those who name it need it. It conflicts only with [`RESHAPE`].
pub const REFER: LockMode = LockMode::AccessShare;
/// Changes an object in a way that cannot matter to those who name it.
pub const AMEND: LockMode = LockMode::Exclusive;
/// Changes an object in any way, or takes or frees a name.
pub const RESHAPE: LockMode = LockMode::AccessExclusive;

/// The key with which names are hashed to locks. It is secret, so that no client can pick a name
/// whose lock is another's.
static NAME_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// A lock that a change holds until its transaction ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub name: LockName,
    pub mode: LockMode,
}

#[derive(Clone, Copy, Hash, PartialEq, Eq)]
enum Name<'a> {
    Schema(&'a str),
    Role(&'a str),
    Database(&'a str),
    Extension(&'a str),
    Publication(&'a str),
    Subscription(&'a str),
    /// The name of a relation, an index or a type in a schema.
    Class(Oid, &'a str),
    /// The name that all the overloads of a function share in a schema.
    Function(Oid, &'a str),
    /// A cycle of roles can be closed by two grants that share no role, so grants take turns.
    Memberships,
    /// Two changes that each lock a superuser out could count on each other's, so they take turns.
    Administrators,
}

impl Claim {
    /// On one of the current database's own objects.
    pub fn on(oid: Oid, mode: LockMode) -> Claim {
        Claim { name: LockName::Definition(oid.into()), mode }
    }

    /// On a role or a database.
    pub fn on_shared(oid: Oid, mode: LockMode) -> Claim {
        Claim { name: LockName::Shared(oid.into()), mode }
    }

    fn on_object(object: &Object, mode: LockMode) -> Claim {
        let claim = if object.is_shared() { Claim::on_shared } else { Claim::on };
        claim(object.oid(), mode)
    }

    fn on_name(name: Name) -> Claim {
        use Name::*;
        let is_shared = matches!(name, Role(_) | Database(_) | Memberships | Administrators);
        let lock = if is_shared { LockName::Shared } else { LockName::Definition };
        // The high bit keeps it apart from every oid.
        Claim { name: lock(NAME_KEY.hash_one(name) | 1 << 63), mode: RESHAPE }
    }

    /// Whether it conflicts with a claim in `mode` on the same thing.
    pub fn conflicts_with(self, mode: LockMode) -> bool {
        !matches!((self.mode, mode), (REFER, REFER | AMEND) | (AMEND, REFER))
    }
}

impl Catalog {
    /// Returns what it takes to replace `old` by `new`. This catalog has all that `new` refers to.
    pub fn claims_for(&self, old: Option<&Object>, new: Option<&Object>) -> Vec<Claim> {
        let Some(object) = old.or(new) else { return Vec::new() };
        let is_amendment = old.zip(new).is_some_and(|(old, new)| is_amendment(old, new));
        // Nobody can have named an object that did not exist.
        let mode = if is_amendment || old.is_none() { AMEND } else { RESHAPE };
        let mut claims = vec![Claim::on_object(object, mode)];

        let [old_names, new_names] = [old, new].map(|it| it.map(names).unwrap_or_default());
        let taken = new_names.iter().filter(|name| !old_names.contains(name));
        let freed = old_names.iter().filter(|name| !new_names.contains(name));
        claims.extend(taken.chain(freed).map(|name| Claim::on_name(*name)));
        if joins_a_role(old, new) {
            claims.push(Claim::on_name(Name::Memberships));
        }
        let administers =
            |it: Option<&Object>| matches!(it, Some(Object::Role(role)) if role.can_administer());
        if administers(old) && !administers(new) {
            claims.push(Claim::on_name(Name::Administrators));
        }

        let mut referred = new.map(|new| self.references(new)).unwrap_or_default();
        // An amendment leaves the old parts as they are, so whoever changes what they name will
        // find them, and conflict on this object if they need rewriting.
        for kept in old.filter(|_| is_amendment).iter().flat_map(|old| self.references(old)) {
            if let Some(at) = referred.iter().position(|other| *other == kept) {
                referred.swap_remove(at);
            }
        }
        referred.sort_unstable();
        referred.dedup();
        for oid in referred.into_iter().filter(|it| *it != object.oid()) {
            let known = self.object(oid).map(|it| Claim::on_object(it, REFER));
            claims.push(known.unwrap_or(Claim::on(oid, REFER)));
        }
        claims
    }

    /// Returns the stored objects that `object` names, once for each mention. It must cover every
    /// edge of `ddl/dependency.rs`, and all that keeps a role from being dropped.
    pub fn references(&self, object: &Object) -> Vec<Oid> {
        let mut named: Vec<Oid> = Vec::new();
        // Whoever changes a type must find every table that stores it, however deep inside another.
        for ty in object.types() {
            ty.any_part(&mut |part| {
                named.extend(self.type_definition(part.oid()).map(Object::oid));
                false
            });
        }
        // What each of its texts uses.
        let mut texts: Vec<&[Oid]> = Vec::new();
        match object {
            Object::Domain(domain) => texts.extend(domain.expressions().map(|sql| &sql.uses[..])),
            Object::Relation(relation) => texts = add_named_by(relation, &mut named),
            Object::Function(function) => {
                named.extend(function.aggregate.iter().flat_map(|it| it.routines()));
                texts.extend(function.bound.iter().map(|body| &body.uses[..]));
                let defaults = function.parameters.iter().flat_map(|it| &it.default);
                texts.extend(defaults.map(|sql| &sql.uses[..]));
            }
            _ => {}
        }
        // A text may take a field of any row that comes its way, without naming that row's type.
        let own_rows = self.row_types_in(object);
        for uses in texts {
            named.extend(uses.iter().chain(&own_rows));
            named.extend(self.relations_behind(uses));
        }
        let mut references = Vec::new();
        for oid in named.into_iter().filter(|oid| *oid >= FIRST_USER_OID) {
            let whole = self.index(oid).map_or(oid, |(table, _)| table.oid);
            // Stored SQL spells out the schema of what it names, and is rewritten if that is renamed.
            references
                .extend(self.object(whole).and_then(Object::schema).into_iter().chain([whole]));
        }

        references.extend(object.schema());
        if let Some(secured) = object.secured() {
            references.push(secured.owner());
            references.extend(object.roles_in_grants());
        }
        match object {
            Object::Relation(it) => {
                references.extend(it.policies().iter().flat_map(|it| &it.roles))
            }
            Object::Publication(publication) => references.extend(publication.members.keys()),
            Object::Subscription(it) => references.extend(it.tables.keys()),
            Object::Role(role) => references.extend(role.member_of.iter().map(|it| it.role)),
            Object::Database(database) => {
                references.extend(database.role_settings.keys());
                for defaults in &database.default_grants {
                    let schema = defaults.schema.filter(|_| database.id == self.database);
                    references.extend(schema.into_iter().chain([defaults.role]));
                    references.extend(defaults.grants.iter().map(|grant| grant.grantee));
                }
            }
            _ => {}
        }
        references
    }

    /// Returns the relations whose rows a text that `uses` these objects may compute with: those that it
    /// names, and those in the types, defaults and unquoted bodies of its functions, at any depth.
    pub fn relations_behind(&self, uses: &[Oid]) -> BTreeSet<Oid> {
        let (mut found, mut seen, mut pending) = (BTreeSet::new(), BTreeSet::new(), uses.to_vec());
        while let Some(oid) = pending.pop() {
            let Some(object) = self.object(oid).filter(|_| seen.insert(oid)) else { continue };
            found.extend(self.row_types_in(object));
            match object {
                Object::Relation(_) => found.extend([oid]),
                Object::Function(function) => {
                    let defaults =
                        function.parameters.iter().flat_map(|parameter| &parameter.default);
                    pending.extend(defaults.flat_map(|default| &default.uses));
                    pending.extend(function.bound.iter().flat_map(|body| &body.uses));
                }
                _ => {}
            }
        }
        found
    }

    /// Returns the relations whose rows are parts of the object's types, at any depth.
    fn row_types_in(&self, object: &Object) -> BTreeSet<Oid> {
        let mut found = BTreeSet::new();
        for ty in object.types() {
            ty.any_part(&mut |part| {
                if let Some(Object::Relation(relation)) = self.type_definition(part.oid()) {
                    found.insert(relation.oid);
                }
                false
            });
        }
        found
    }
}

/// Adds what a relation names outside its texts, and returns what each of those uses.
fn add_named_by<'r>(relation: &'r Relation, named: &mut Vec<Oid>) -> Vec<&'r [Oid]> {
    let mut texts: Vec<&StoredSql> = relation.columns.iter().flat_map(|it| &it.default).collect();
    named.extend(relation.owning_column().map(|(table, _)| table));
    if let Some(view) = relation.definition() {
        texts.push(&view.query);
        named.extend(view.sources.iter().chain(&view.row_sources).map(|source| source.relation));
    }
    texts.extend(relation.triggers().iter().flat_map(|trigger| &trigger.when));
    named.extend(relation.triggers().iter().map(|trigger| trigger.function));
    if let Some(table) = relation.table() {
        texts.extend(table.all_indexes().flat_map(|index| index.expressions()));
        texts.extend(table.checks.iter().map(|check| &check.expression));
        named.extend(table.foreign_keys.iter().map(|key| key.parent));
        named.extend(table.partition_of.iter().map(|it| it.parent));
        texts.extend(table.partition_key.iter().flat_map(|key| key.expressions()));
    }
    for condition in relation.policies().iter().flat_map(|policy| policy.conditions()) {
        texts.push(&condition.text);
        named.extend(condition.reads.iter().map(|(relation, _)| relation));
    }
    texts.into_iter().map(|sql| &sql.uses[..]).collect()
}

fn names(object: &Object) -> Vec<Name<'_>> {
    match object {
        Object::Database(database) => vec![Name::Database(&database.name)],
        Object::Schema(schema) => vec![Name::Schema(&schema.name)],
        Object::Publication(it) => vec![Name::Publication(&it.name)],
        Object::Subscription(it) => vec![Name::Subscription(&it.name)],
        Object::Role(role) => vec![Name::Role(&role.name)],
        Object::Enum(ty) => vec![Name::Class(ty.schema, &ty.name)],
        Object::Domain(it) => vec![Name::Class(it.schema, &it.name)],
        Object::Function(function) => {
            let extension = function.extension.as_deref().map(Name::Extension);
            extension.into_iter().chain([Name::Function(function.schema, &function.name)]).collect()
        }
        Object::Relation(relation) => {
            let all = [&relation.name].into_iter().chain(relation.indexes().map(|it| &it.name));
            all.map(|name| Name::Class(relation.schema, name)).collect()
        }
    }
}

fn joins_a_role(old: Option<&Object>, new: Option<&Object>) -> bool {
    // Nobody else can see a new role, so it closes a cycle only with its own transaction's help.
    let (Some(Object::Role(old)), Some(Object::Role(new))) = (old, new) else { return false };
    new.member_of.iter().any(|joined| old.member_of.iter().all(|it| it.role != joined.role))
}

/// Whether `new` differs only in its rights, or by parts that were added to it.
fn is_amendment(old: &Object, new: &Object) -> bool {
    match (old, new) {
        // Roles are referred to by their oids alone, and nothing refers to the others.
        (
            Object::Role(_)
            | Object::Database(_)
            | Object::Publication(_)
            | Object::Subscription(_),
            _,
        ) => return true,
        (Object::Schema(old), Object::Schema(new)) => return old.name == new.name,
        _ => {}
    }
    let mut undone = new.with_rights_of(old).unwrap_or_else(|| new.clone());
    if let (Object::Relation(old), Object::Relation(relation)) = (old, &mut undone)
        && let (Some(was), Some(table)) = (old.table(), Arc::make_mut(relation).table_mut())
    {
        table.triggers.retain(|it| was.triggers.iter().any(|old| old.oid == it.oid));
        table.foreign_keys.retain(|it| was.foreign_keys.iter().any(|old| old.oid == it.oid));
        table.indexes.retain(|it| was.indexes.iter().any(|old| old.oid == it.oid));
        // Nothing can rely on an index that is still being built.
        for (index, old) in table.indexes.iter_mut().zip(&was.indexes).filter(|(_, it)| !it.valid) {
            (index.tree, index.valid, index.deletes_only) = (old.tree, old.valid, old.deletes_only);
        }
    }
    undone == *old
}
