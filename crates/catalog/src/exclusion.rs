//! Exclusion constraints and deferrable unique constraints.
//!
//! The index of either has an entry for every row, like one that is not unique. The keys that must be equal
//! come first, and the range last. So the entries that conflict with one, and sort after it, follow it directly.

use std::borrow::Cow;

use ledgerline_value::{Result, bail, key};
use serde::{Deserialize, Serialize};

use crate::{Index, Oid, TreeId};

/// What keeps an index's rows apart, where no two entries having one key does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Exclusion {
    /// Whether it was declared as `UNIQUE`, and not as `EXCLUDE`.
    pub is_unique: bool,
    /// Set if the index's last key is a range that is compared with `&&`. It is the position at which that
    /// key was declared.
    pub range_position: Option<usize>,
    pub deferrable: bool,
    pub initially_deferred: bool,
}

/// Tells which of an index's entries conflict, from their bytes alone.
#[derive(Clone, Copy)]
pub struct ExclusionRule {
    pub constraint: Oid,
    pub tree: TreeId,
    pub deferrable: bool,
    equal_keys: usize,
    has_range: bool,
    nulls_not_distinct: bool,
}

impl Index {
    pub fn exclusion_rule(&self) -> Option<ExclusionRule> {
        let exclusion = self.exclusion?;
        let has_range = exclusion.range_position.is_some();
        Some(ExclusionRule {
            constraint: self.constraint?,
            tree: self.tree,
            deferrable: exclusion.deferrable,
            equal_keys: self.keys.len() - usize::from(has_range),
            has_range,
            nulls_not_distinct: self.nulls_not_distinct,
        })
    }

    /// Unlike [`Index::unique`], this does not promise that a query meets no duplicates.
    pub fn is_declared_unique(&self) -> bool {
        self.unique || self.exclusion.is_some_and(|it| it.is_unique)
    }

    /// Whether it was declared with `EXCLUDE`.
    pub fn is_exclusion(&self) -> bool {
        self.exclusion.is_some_and(|it| !it.is_unique)
    }

    pub fn is_deferrable(&self) -> bool {
        self.exclusion.is_some_and(|it| it.deferrable)
    }

    pub fn is_initially_deferred(&self) -> bool {
        self.exclusion.is_some_and(|it| it.initially_deferred)
    }

    /// Fails unless `ON CONFLICT` can act on this index's conflicts. `updates` is true for `DO UPDATE`.
    pub fn check_as_arbiter(&self, updates: bool) -> Result<()> {
        if self.is_deferrable() {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters"
            );
        } else if updates && self.is_exclusion() {
            bail!(
                WRONG_OBJECT_TYPE,
                "ON CONFLICT DO UPDATE not supported with exclusion constraints"
            );
        }
        Ok(())
    }

    /// Returns the index as users are shown it, with its keys in the order in which they were declared.
    pub fn as_declared(&self) -> Cow<'_, Index> {
        match self.exclusion {
            Some(_) => {
                Cow::Owned(Index { keys: self.in_declared_order(&self.keys), ..self.clone() })
            }
            None => Cow::Borrowed(self),
        }
    }

    /// Reorders a list that has one item for each key.
    pub fn in_declared_order<T: Clone>(&self, items: &[T]) -> Vec<T> {
        let mut items = items.to_vec();
        if let Some(position) = self.exclusion.and_then(|it| it.range_position) {
            items[position..].rotate_right(1);
        }
        items
    }
}

impl ExclusionRule {
    /// Returns the part of an entry that all which conflict with it share, and a key that they are all
    /// below. Every entry from this one up to that key conflicts with it. `None` if a null or an empty
    /// range exempts it.
    pub fn reach<'e>(&self, entry: &'e [u8]) -> Option<(&'e [u8], Vec<u8>)> {
        let mut rest = entry;
        for _ in 0..self.equal_keys {
            let column = rest.split_off(..key::first_column(rest)?)?;
            if key::is_null(column) && !self.nulls_not_distinct {
                return None;
            }
        }
        let shared = &entry[..entry.len() - rest.len()];
        let end = if self.has_range { key::beyond_range(rest)? } else { vec![u8::MAX] };
        Some((shared, [shared, &end].concat()))
    }

    /// Returns the key of an entry's row.
    pub fn row_key<'e>(&self, entry: &'e [u8]) -> &'e [u8] {
        let columns = 0..self.equal_keys + usize::from(self.has_range);
        columns.fold(entry, |rest, _| &rest[key::first_column(rest).unwrap_or(0)..])
    }

    /// Whether an entry conflicts with one that does not sort before it.
    pub fn conflict(&self, earlier: &[u8], later: &[u8]) -> bool {
        self.reach(earlier).is_some_and(|(_, end)| *later < *end)
    }
}
