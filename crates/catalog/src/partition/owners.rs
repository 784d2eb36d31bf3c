//! Whose rights a table's rules get, when they do not run for a client's own write.
//!
//! A partition has copies of its ancestors' checks, indexes and defaults, and each of those tables may have
//! another owner. So its rules are the code of all of them, and must have no right that one of them lacks.

use crate::{Catalog, Oid, PUBLIC, Relation};

impl Catalog {
    /// Returns the one among the authors of a table's rules whose rights all the others have, or else
    /// [`PUBLIC`]. For a table that is no partition, that is its owner.
    pub fn role_for_rules(&self, table: &Relation) -> Oid {
        let above = std::iter::successors(self.parent_of(table), |it| self.parent_of(it));
        let others = above.filter(|it| it.owner != table.owner && passes_down_code(it));
        let authors = others.map(|it| it.owner).chain([table.owner]);
        let is_least = |&role: &Oid| authors.clone().all(|author| self.has_rights_of(author, role));
        authors.clone().find(is_least).unwrap_or(PUBLIC)
    }

    /// A member of a superuser's role is no superuser.
    fn has_rights_of(&self, role: Oid, other: Oid) -> bool {
        self.acts_as(role, other) && (self.is_superuser(role) || !self.is_superuser(other))
    }
}

fn passes_down_code(relation: &Relation) -> bool {
    relation.live_columns().any(|(_, it)| it.default.is_some() || it.ty.holds_domain())
        || relation.indexes().any(|index| index.expressions().next().is_some())
        || relation.table().is_some_and(|table| !table.checks.is_empty())
}
