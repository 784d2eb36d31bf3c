//! A table's policies, and whom they bind.

use ledgerline_value::Result;
use serde::{Deserialize, Serialize};

use crate::amend::Sources;
use crate::{Catalog, ColumnId, Oid, PUBLIC, Relation, StoredSql, altered_concurrently};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowSecurity {
    /// Whether the policies count. With none, no row can then be read or written.
    pub enabled: bool,
    /// Whether they bind the table's owner too.
    pub forced: bool,
    /// In name order, which is the order in which PostgreSQL tests the restrictive ones.
    pub policies: Vec<Policy>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    pub oid: Oid,
    pub name: String,
    pub command: PolicyCommand,
    /// A row must pass one of the permissive policies, and all of the others.
    pub permissive: bool,
    /// Never empty. If it has [`PUBLIC`], it has nothing else.
    pub roles: Vec<Oid>,
    /// Which of the existing rows the command may use.
    pub using: Option<PolicyCondition>,
    /// Which rows it may write. Without this, `using` decides that too.
    pub check: Option<PolicyCondition>,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyCommand {
    All,
    Select,
    Insert,
    Update,
    Delete,
}

/// An expression over the table's row. Unlike a `CHECK`, it may have subqueries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicyCondition {
    pub text: StoredSql,
    /// The columns that it names, of any relation.
    pub reads: Vec<(Oid, ColumnId)>,
}

impl Policy {
    pub fn conditions(&self) -> impl Iterator<Item = &PolicyCondition> {
        self.using.iter().chain(&self.check)
    }

    pub fn applies_to(&self, catalog: &Catalog, role: Oid, command: PolicyCommand) -> bool {
        [PolicyCommand::All, command].contains(&self.command)
            && self.roles.iter().any(|&it| it == PUBLIC || catalog.acts_as(role, it))
    }
}

impl Relation {
    pub fn row_security(&self) -> &RowSecurity {
        static NONE: RowSecurity =
            RowSecurity { enabled: false, forced: false, policies: Vec::new() };
        self.table().map_or(&NONE, |table| &table.row_security)
    }

    pub fn policies(&self) -> &[Policy] {
        &self.row_security().policies
    }
}

impl Catalog {
    /// Whether the table's policies limit `role`.
    ///
    /// Fails with 40001 if they have changed since the snapshot, and that concerns the role. The old
    /// ones must not stay in use, and the new ones may name objects that the snapshot lacks.
    pub fn has_row_security(&self, role: Oid, table: &Relation) -> Result<bool> {
        if let Some(Sources { in_snapshot, newest }) = &self.sources
            && let Some((old, new)) =
                in_snapshot.relation(table.oid).zip(newest.relation(table.oid))
            && old.row_security() != new.row_security()
            && (self.is_bound(role, table) || self.is_bound(role, new))
        {
            return Err(altered_concurrently());
        }
        Ok(self.is_bound(role, table))
    }

    /// Whether no policy, old or new, keeps any of the table's rows from `role`.
    pub fn shows_every_row(&self, role: Oid, table: &Relation) -> bool {
        matches!(self.has_row_security(role, table), Ok(false))
    }

    fn is_bound(&self, role: Oid, table: &Relation) -> bool {
        let RowSecurity { enabled, forced, .. } = *table.row_security();
        enabled
            && !self.role(role).is_some_and(|it| it.superuser || it.bypass_row_security)
            && (forced || !self.acts_as(role, table.owner))
    }
}
