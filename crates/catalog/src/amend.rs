//! The catalog of a transaction whose snapshot is older than the newest DDL.
//!
//! Its tables must be those of the snapshot, since they name the trees that the snapshot can read.
//! But a right that was revoked, or a function that was replaced, must not stay in use for as long as
//! someone keeps a transaction open. So those are taken from the newest catalog, as in PostgreSQL.

use std::sync::Arc;

use ledgerline_value::Result;

use crate::{
    BOOTSTRAP_SUPERUSER, Catalog, FIRST_USER_OID, Function, Object, Oid, Privileges, Relation,
    RelationKind, Role, SearchPath, altered_concurrently,
};

/// The two committed catalogs of which an amended one is made.
#[derive(Clone, Debug)]
pub(crate) struct Sources {
    pub in_snapshot: Arc<Catalog>,
    pub newest: Arc<Catalog>,
}

impl Catalog {
    /// Builds a catalog with the objects of the snapshot, and the newest roles, owners, grants and
    /// functions' bodies.
    pub(crate) fn amended(sources: Sources) -> Catalog {
        let Sources { in_snapshot, newest } = &sources;
        let mut catalog = Catalog::clone(in_snapshot);
        // A name may have passed from one role to another, so all go before any comes back.
        for role in in_snapshot.roles() {
            catalog.remove(role.oid);
        }
        for role in in_snapshot.roles().filter(|role| newest.role(role.oid).is_none()) {
            // The snapshot's objects may still name a role that was dropped. It has no powers left.
            catalog.insert(Role { lap: role.lap, ..Role::new(role.oid, &role.name) }.into());
        }
        for role in newest.roles() {
            catalog.insert(Object::Role(role.clone()));
        }
        // Databases hold the default privileges, and name no tree.
        for database in in_snapshot.databases() {
            catalog.remove(database.id.0);
        }
        for database in newest.databases() {
            catalog.insert(Object::Database(database.clone()));
        }
        for old in in_snapshot.objects().filter(|it| !it.is_shared()) {
            if let Some(amended) = amend(old, newest.object(old.oid())) {
                catalog.insert(amended);
            }
        }
        // A write is published by the publications of its own time, however old its snapshot.
        for publication in in_snapshot.publications() {
            catalog.remove(publication.oid);
        }
        for publication in newest.publications() {
            catalog.insert(Object::Publication(publication.clone()));
        }
        catalog.variant = newest.generation().rotate_left(1);
        if newest.plans.permanent != in_snapshot.plans.permanent {
            catalog.plans.permanent ^= newest.plans.permanent.rotate_left(1);
        }
        catalog.sources = Some(sources);
        catalog
    }

    /// Returns the catalog exactly as the snapshot has it, if this one is amended and not changed.
    pub fn unamended(&self) -> Option<&Arc<Catalog>> {
        self.sources.as_ref().filter(|_| !self.is_changed()).map(|sources| &sources.in_snapshot)
    }

    /// Returns the newest catalog, if this one is amended and not changed.
    pub fn superseded_by(&self) -> Option<&Arc<Catalog>> {
        self.sources.as_ref().filter(|_| !self.is_changed()).map(|sources| &sources.newest)
    }

    /// Fails with 40001 if a name, which `find` has just found to mean `found`, has passed to another
    /// object since the snapshot. The client means that one, which the snapshot cannot read. A name
    /// that has only been given up still means what it did.
    pub(crate) fn confirm_same_meaning(
        &self,
        path: &SearchPath,
        found: impl IntoIterator<Item = Oid>,
        find: impl Fn(&Catalog, &SearchPath) -> Vec<Oid>,
    ) -> Result<()> {
        let Some([was, is]) = self.meanings(path, find) else { return Ok(()) };
        // What the transaction's own DDL gave the name to is not among `was`.
        let is_lost = found.into_iter().any(|oid| was.contains(&oid) && !is.contains(&oid));
        if is_lost && is.iter().any(|oid| !was.contains(oid)) {
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// The same for a function's name, which must not have lost or gained an overload either. One
    /// that was dropped has no newest body or rights, and a new one may fit a call better.
    pub(crate) fn confirm_same_overloads(
        &self,
        path: &SearchPath,
        found: impl IntoIterator<Item = Oid>,
        find: impl Fn(&Catalog, &SearchPath) -> Vec<Oid>,
    ) -> Result<()> {
        let Some([mut was, mut is]) = self.meanings(path, find) else { return Ok(()) };
        was.sort_unstable();
        is.sort_unstable();
        if was != is && found.into_iter().any(|oid| was.contains(&oid)) {
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// What `find` finds in the snapshot and now, if those may differ.
    fn meanings(
        &self,
        path: &SearchPath,
        find: impl Fn(&Catalog, &SearchPath) -> Vec<Oid>,
    ) -> Option<[Vec<Oid>; 2]> {
        // Stored SQL is written in the names of the catalog that holds it.
        let Sources { in_snapshot, newest } = self.sources.as_ref().filter(|_| !path.is_stored)?;
        let mut path = SearchPath { role: BOOTSTRAP_SUPERUSER, ..path.clone() };
        let was = find(in_snapshot, &path);
        let namesake = |&oid: &Oid| Some(newest.schema_named(in_snapshot.schema_name(oid))?.oid);
        path.schemas = path.schemas.iter().filter_map(namesake).collect();
        Some([was, find(newest, &path)])
    }

    /// The newest catalog with this one's changes, if this one is amended.
    pub fn newest_with_changes(&self) -> Option<Arc<Catalog>> {
        let newest = self.sources.as_ref()?.newest.clone();
        Some(match &self.changes {
            Some(changes) => Arc::new(self.rebased(changes, newest)),
            None => newest,
        })
    }

    /// The newest committed catalog that this one has taken account of.
    pub fn newest_known(self: &Arc<Self>) -> &Arc<Catalog> {
        self.sources.as_ref().map_or(self.committed(), |sources| &sources.newest)
    }

    /// Fails with 40001 if the newest rights could show `role` more of the snapshot's `relation` than
    /// they were meant to. Whoever narrows a view or drops a column, and then grants what is left,
    /// has not granted what was there before.
    pub fn confirm_rights_apply(&self, role: Oid, relation: &Relation) -> Result<()> {
        let Some(Sources { in_snapshot, newest }) = &self.sources else { return Ok(()) };
        let Some(old) = in_snapshot.relation(relation.oid) else { return Ok(()) };
        if newest.relation(old.oid).is_some_and(|new| shows_the_same(old, new)) {
            return Ok(());
        }
        // A view also reads with its owner's rights, which may have grown as well.
        let is_view = matches!(old.kind, RelationKind::View(_));
        let could_read = in_snapshot.privileges(role, &**old).contains(Privileges::SELECT);
        if could_read && !is_view { Ok(()) } else { Err(altered_concurrently()) }
    }
}

/// Whether all that can be read from `old` was left in place by the DDL that made `new` of it.
fn shows_the_same(old: &Relation, new: &Relation) -> bool {
    match (&old.kind, &new.kind) {
        (RelationKind::View(old), RelationKind::View(new)) => {
            (&old.query.sql, &old.options) == (&new.query.sql, &new.options)
        }
        (RelationKind::Table(was), RelationKind::Table(is)) => {
            was.tree == is.tree && old.live_columns().all(|(id, _)| !new.columns[id].dropped)
        }
        _ => true,
    }
}

/// Returns what takes the place of `old`, unless it can stay as it is. `new` is `None` if it was
/// dropped.
fn amend(old: &Object, new: Option<&Object>) -> Option<Object> {
    match (old, new) {
        (Object::Function(old), Some(Object::Function(new))) if old.oid >= FIRST_USER_OID => {
            // Stored SQL names it as the snapshot does, and its types are linked to the snapshot's.
            let mut function = Function {
                schema: old.schema,
                name: old.name.clone(),
                returns: old.returns.clone(),
                ..Function::clone(new)
            };
            for (parameter, was) in function.parameters.iter_mut().zip(&old.parameters) {
                parameter.ty = was.ty.clone();
            }
            (function != **old).then(|| function.into())
        }
        // The snapshot's views and indexes may still call it, but it lends its owner's rights no more.
        (Object::Function(old), None) if old.security_definer => {
            Some(Function { security_definer: false, ..Function::clone(old) }.into())
        }
        (_, Some(new)) => old.with_rights_of(new),
        (_, None) => None,
    }
}
