//! The right to pass a privilege on, and the grants that rest on it.

use crate::{Catalog, Grant, Oid, Privileges};

impl Catalog {
    /// Returns those of `wanted` that `role` may pass on, by these grants on an object of `owner`.
    pub fn grant_options(
        &self,
        role: Oid,
        owner: Oid,
        grants: &[Grant],
        wanted: Privileges,
    ) -> Privileges {
        if self.acts_as(role, owner) {
            return wanted;
        }
        let inherited = self.roles_reached(role, true);
        options_of(grants, |grantee| inherited.contains(&grantee)).common(wanted)
    }

    /// Chooses in whose name `role` grants or revokes, and returns those of `wanted` that it then can.
    /// As in PostgreSQL, that is the first of its roles that has the most of them. `None` is the owner.
    pub fn best_grantor(
        &self,
        role: Oid,
        owner: Oid,
        grants: &[Grant],
        wanted: Privileges,
    ) -> (Option<Oid>, Privileges) {
        if self.acts_as(role, owner) {
            return (None, wanted);
        }
        let mut best = (Some(role), Privileges::NONE);
        for candidate in self.roles_reached(role, true) {
            let options = options_of(grants, |grantee| grantee == candidate).common(wanted);
            if options.keywords().count() > best.1.keywords().count() {
                best = (Some(candidate), options);
            }
        }
        best
    }

    /// Returns the part of `grants` that a chain of grant options leads to from the owner. For a
    /// column, the chain may pass through the grants `on_relation`.
    pub fn founded_grants(
        &self,
        owner: Oid,
        on_relation: &[Grant],
        grants: &[Grant],
    ) -> Vec<Grant> {
        let mut founded: Vec<_> = grants.iter().map(|it| it.limited_to(Privileges::NONE)).collect();
        founded.extend_from_slice(on_relation);
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for (at, grant) in grants.iter().enumerate() {
                let grantor = grant.grantor.unwrap_or(owner);
                let part = grant.limited_to(self.grant_options(
                    grantor,
                    owner,
                    &founded,
                    grant.privileges,
                ));
                has_grown |= std::mem::replace(&mut founded[at], part) != part;
            }
        }
        founded.truncate(grants.len());
        founded.retain(|grant| grant.privileges != Privileges::NONE);
        founded
    }
}

fn options_of(grants: &[Grant], counts: impl Fn(Oid) -> bool) -> Privileges {
    let held = grants.iter().filter(|grant| counts(grant.grantee));
    held.fold(Privileges::NONE, |options, grant| options.with(grant.options))
}
