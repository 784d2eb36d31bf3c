//! Which release's functions computed an index's entries.
//!
//! A release may fix a function, so that it gives another result for the same arguments. An index on
//! `to_tsvector('russian', body)` that an earlier release filled then lacks the entries that a search looks
//! for. So an index with an expression records the [`FUNCTIONS_VERSION`] that built it. If that is an earlier
//! one, and the expression can reach a changed function, the index is *outdated*: no query reads it until a
//! migration has compared it with its table, or it has been rebuilt.
//!
//! During a rolling upgrade the last release may become the writer again, and add entries of its own to an index
//! without changing its version. So queries believe this release's version only once that one is shut out.

use std::sync::Arc;

use pg_query::protobuf::{ScanToken, Token};

use crate::mentions::{self, Kind, Mention};
use crate::parse::Mode;
use crate::store::Header;
use crate::{Catalog, Index, Object, Relation, StoredSql};

/// Raise it when an immutable function's result changes, list the function below, and add a migration
/// that checks the indexes.
pub const FUNCTIONS_VERSION: u8 = 2;
const LAST_RELEASES_VERSION: u8 = 1;

/// Version 0 erased the nested fields that the JSON lacks, and misread an offset such as `+0100`.
/// It also made other lexemes of some words.
const CHANGED_IN_1: [&str; 13] = [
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

/// Earlier versions took the rules of time zones from each machine. This is `AT TIME ZONE`, and the other
/// functions that take a zone are not immutable.
const CHANGED_IN_2: [&str; 1] = ["timezone"];

/// Whether a string in the expression could be a time with a zone's name, which is read at each use.
fn may_have_zoned_literal(sql: &str) -> bool {
    let is_zoned = |token: &ScanToken| {
        let text = &sql.as_bytes()[token.start as usize..token.end as usize];
        token.token() == Token::Sconst
            && text.iter().any(u8::is_ascii_digit)
            && text.windows(2).any(|pair| pair.iter().all(u8::is_ascii_alphabetic))
    };
    mentions::tokens_of(sql).map_or(true, |tokens| tokens.iter().any(is_zoned))
}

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

    /// Whether a writer of this release has recorded what it found of the index's entries.
    pub fn has_verdict(&self) -> bool {
        self.functions_version > LAST_RELEASES_VERSION || self.has_failed_upgrade
    }

    /// Takes that back, since a writer of the last release may have come between.
    pub fn forget_verdict(&mut self) {
        self.functions_version = self.functions_version.min(LAST_RELEASES_VERSION);
        self.has_failed_upgrade = false;
    }

    /// The earliest version that may have computed an entry, in a catalog with this header.
    #[inline]
    fn believed_version(&self, header: &Header) -> u8 {
        match header.shuts_out_last_release() {
            true => self.functions_version,
            false => self.functions_version.min(LAST_RELEASES_VERSION),
        }
    }

    /// A quick test, which every outdated index passes.
    #[inline]
    pub(crate) fn may_be_outdated(&self, header: &Header) -> bool {
        self.believed_version(header) < FUNCTIONS_VERSION && self.expressions().next().is_some()
    }
}

impl Catalog {
    /// Whether an index of `table` may have other entries than this release computes.
    #[inline]
    pub fn is_outdated(&self, table: &Relation, index: &Index) -> bool {
        self.is_outdated_under(&self.header, table, index)
    }

    #[inline]
    pub(crate) fn is_outdated_under(
        &self,
        header: &Header,
        table: &Relation,
        index: &Index,
    ) -> bool {
        let version = index.believed_version(header);
        index.may_be_outdated(header)
            && index.expressions().any(|stored| self.may_have_changed(table, stored, version))
    }

    /// A user's function or domain may run anything, since most bodies are bound only as they run. A whole
    /// row counts because version 0 converted a partition's row by position.
    fn may_have_changed(&self, table: &Relation, stored: &StoredSql, since: u8) -> bool {
        let has_changed = |mention: &Mention| match mention.kind {
            Kind::Function => {
                CHANGED_IN_2.contains(&mention.name())
                    || since < 1 && CHANGED_IN_1.contains(&mention.name())
            }
            Kind::Column => {
                since < 1 && table.live_columns().all(|(_, column)| column.name != mention.name())
            }
            _ => false,
        };
        if stored.uses.iter().any(|&oid| self.enum_type(oid).is_none()) {
            return true;
        }
        match mentions::find(&stored.sql, Mode::Expression) {
            Ok(found) => found.iter().any(has_changed) || may_have_zoned_literal(&stored.sql),
            Err(_) => true,
        }
    }

    /// Gives this release's version to each index of an object that is about to be saved, unless the index
    /// still has a tree that an earlier release filled. So no kind of DDL can forget to set it.
    pub fn note_built_indexes(&self, object: &mut Object) {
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
