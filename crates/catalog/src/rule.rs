//! The rules that make a table append-only.

use serde::{Deserialize, Serialize};

use crate::{Oid, Relation};

/// A rule `ON UPDATE` or `ON DELETE … DO INSTEAD NOTHING`, which has no condition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    pub oid: Oid,
    pub name: String,
    pub event: RuleEvent,
    pub enabled: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RuleEvent {
    Update,
    Delete,
}

impl Relation {
    pub fn rules(&self) -> &[Rule] {
        self.table().map_or(&[], |table| &table.rules)
    }
}
