//! Privileges on single columns, which add to those on their relation.

use ledgerline_value::Result;

use crate::{Catalog, ColumnId, Grant, Object, Oid, PUBLIC, Privileges, Relation, denied};

impl Catalog {
    /// Returns all that `role` may do to one column.
    pub fn column_privileges(&self, role: Oid, relation: &Relation, id: ColumnId) -> Privileges {
        let own = self.granted(role, relation.columns[id].grants.iter());
        self.privileges(role, relation).common(Privileges::ALL_ON_COLUMN).with(own)
    }

    /// Returns all that `role` may do to the relation, or to at least one of its columns.
    pub fn any_column_privileges(&self, role: Oid, relation: &Relation) -> Privileges {
        self.privileges(role, relation).with(self.granted(role, relation.column_grants()))
    }

    /// Fails with 42501 unless `role` has `needed` on each of `columns`. If there are none, as for
    /// `count(*)`, it must have that on some column.
    pub fn require_on_columns(
        &self,
        role: Oid,
        relation: &Relation,
        needed: Privileges,
        columns: impl IntoIterator<Item = ColumnId>,
    ) -> Result<()> {
        let has = |id| self.column_privileges(role, relation, id).contains(needed);
        let is_allowed = self.privileges(role, relation).contains(needed)
            || self.any_column_privileges(role, relation).contains(needed)
                && columns.into_iter().all(has);
        if is_allowed { Ok(()) } else { Err(denied(relation)) }
    }

    fn granted<'a>(&self, role: Oid, grants: impl Iterator<Item = &'a Grant>) -> Privileges {
        grants
            .filter(|grant| grant.grantee == PUBLIC || self.acts_as(role, grant.grantee))
            .fold(Privileges::NONE, |held, grant| held.with(grant.privileges))
    }
}

impl Relation {
    pub fn column_grants(&self) -> impl Iterator<Item = &Grant> {
        self.columns.iter().flat_map(|column| &column.grants)
    }

    /// Gives each column the grants of the one in the same place of `other`.
    pub fn copy_column_grants(&mut self, other: &Relation) {
        for (column, model) in self.columns.iter_mut().zip(&other.columns) {
            column.grants.clone_from(&model.grants);
        }
    }
}

impl Object {
    /// Lists the grants in its access list, and in those of its columns.
    pub fn stored_grants(&self) -> impl Iterator<Item = &Grant> {
        let relation = if let Object::Relation(it) = self { Some(it) } else { None };
        let own = self.secured().into_iter().flat_map(|it| it.acl().iter().flatten());
        own.chain(relation.into_iter().flat_map(|it| it.column_grants()))
    }

    pub fn roles_in_grants(&self) -> impl Iterator<Item = Oid> {
        self.stored_grants().flat_map(Grant::roles)
    }

    pub fn column_grants_mut(&mut self) -> impl Iterator<Item = &mut Vec<Grant>> {
        let relation = if let Object::Relation(it) = self { Some(it) } else { None };
        let columns = relation.into_iter().flat_map(|it| &mut std::sync::Arc::make_mut(it).columns);
        columns.map(|column| &mut column.grants)
    }

    /// Returns a copy with the owner and the grants of another version, unless they are the same.
    pub(crate) fn with_rights_of(&self, other: &Object) -> Option<Object> {
        let (own, wanted) = (self.secured()?, other.secured()?);
        let mut is_same = (own.owner(), own.acl()) == (wanted.owner(), wanted.acl());
        if let (Object::Relation(own), Object::Relation(wanted)) = (self, other) {
            is_same &= own.columns.iter().zip(&wanted.columns).all(|(a, b)| a.grants == b.grants);
        }
        if is_same {
            return None;
        }
        let mut copy = self.clone();
        let (owner, acl) = copy.owner_and_acl_mut()?;
        (*owner, *acl) = (wanted.owner(), wanted.acl().clone());
        if let (Object::Relation(copy), Object::Relation(wanted)) = (&mut copy, other) {
            std::sync::Arc::make_mut(copy).copy_column_grants(wanted);
        }
        Some(copy)
    }
}
