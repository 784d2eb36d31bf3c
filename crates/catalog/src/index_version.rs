//! Which release's functions computed an index's entries.
//!
//! A release may fix a function, so that it gives another result for the same arguments. An index on
//! `to_tsvector('russian', body)` that an earlier release filled then lacks the entries that a search looks
//! for. So an index with an expression records the [`FUNCTIONS_VERSION`] that built it. If that is an earlier
//! one, and the expression can reach a changed function, the index is *outdated*: no query reads it until a
//! migration has compared it with its table, or it has been rebuilt.

use std::sync::Arc;

use crate::mentions::{self, Kind, Mention};
use crate::parse::Mode;
use crate::{Catalog, Index, Object, Relation, StoredSql};

/// Raise it when an immutable function's result changes, list the function below, and add a migration
/// that checks the indexes.
pub const FUNCTIONS_VERSION: u8 = 1;

/// Version 0 erased the nested fields that the JSON lacks, and misread an offset such as `+0100`.
/// It also made other lexemes of some words.
const CHANGED_BUILTINS: [&str; 13] = [
    "json_populate_record",
    "json_populate_recordset",
    "jsonb_populate_record",
    "jsonb_populate_recordset",
    "make_timestamptz",
    "to_tsvector",
    "json_to_tsvector",
    "jsonb_to_tsvector",
    "to_tsquery",
    "plainto_tsquery",
    "phraseto_tsquery",
    "websearch_to_tsquery",
    "ts_headline",
];

impl Index {
    /// Whether an earlier version of the functions computed its entries.
    #[inline]
    pub fn has_earlier_version(&self) -> bool {
        self.functions_version < FUNCTIONS_VERSION && self.expressions().next().is_some()
    }

    /// Records that its entries are those which this release computes.
    pub fn mark_current(&mut self) {
        (self.functions_version, self.has_failed_upgrade) = (FUNCTIONS_VERSION, false);
    }
}

impl Catalog {
    /// Whether an index of `table` may have other entries than this release computes.
    #[inline]
    pub fn is_outdated(&self, table: &Relation, index: &Index) -> bool {
        index.has_earlier_version()
            && index.expressions().any(|stored| self.may_have_changed(table, stored))
    }

    /// A user's function or domain may run anything, since most bodies are bound only as they run. A whole
    /// row counts because version 0 converted a partition's row by position.
    fn may_have_changed(&self, table: &Relation, stored: &StoredSql) -> bool {
        let has_changed = |mention: &Mention| match mention.kind {
            Kind::Function => CHANGED_BUILTINS.contains(&mention.name()),
            Kind::Column => table.live_columns().all(|(_, column)| column.name != mention.name()),
            _ => false,
        };
        if stored.uses.iter().any(|&oid| self.enum_type(oid).is_none()) {
            return true;
        }
        match mentions::find(&stored.sql, Mode::Expression) {
            Ok(found) => found.iter().any(has_changed),
            Err(_) => true,
        }
    }

    /// Gives this release's version to each index of an object that is about to be saved, unless the index
    /// still has a tree that an earlier release filled. So no kind of DDL can forget to set it.
    pub(crate) fn note_built_indexes(&self, object: &mut Object) {
        let Object::Relation(relation) = object else { return };
        if !relation.indexes().any(Index::has_earlier_version) {
            return;
        }
        let stored = self.relation(relation.oid).into_iter().flat_map(|table| table.indexes());
        let earlier = stored.filter(|index| index.has_earlier_version()).map(|index| index.tree);
        let earlier_trees: Vec<_> = earlier.collect();
        let Some(table) = Arc::make_mut(relation).table_mut() else { return };
        for index in &mut table.indexes {
            if index.has_earlier_version() && !earlier_trees.contains(&index.tree) {
                index.mark_current();
            }
        }
    }
}
