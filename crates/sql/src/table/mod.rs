//! A table's rows in its trees. Here a row is one value for each of the relation's columns, by
//! [`ColumnId`], with null for those that were dropped.
#![allow(unused)]

use ledgerline_value::{Result, Value};

use crate::catalog::{ColumnId, ForeignKey, Index, Relation};
use crate::{Context, Rows};

/// Inserts rows as `INSERT` does, for `COPY` and DDL. The caller holds the table's lock and has
/// checked privileges. The relation need not be in the catalog.
pub struct TableWriter;

impl TableWriter {
    /// Rows will give `columns`; the others take their defaults.
    pub async fn new(
        cx: &mut Context,
        table: &Relation,
        columns: &[ColumnId],
    ) -> Result<TableWriter> {
        todo!()
    }

    /// For rewriting a table: the same, but with no triggers and no foreign key checks.
    pub async fn for_rewrite(
        cx: &mut Context,
        table: &Relation,
        columns: &[ColumnId],
    ) -> Result<TableWriter> {
        todo!()
    }

    /// Takes values of the columns' types, and applies their modifiers. False if a trigger
    /// skipped the row.
    pub async fn insert(&mut self, cx: &mut Context, values: &[Value]) -> Result<bool> {
        todo!()
    }

    /// Checks foreign keys and fires `AFTER` triggers.
    pub async fn finish(self, cx: &mut Context) -> Result<()> {
        todo!()
    }
}

/// Reads the newest version of all of a table, for DDL that holds its lock.
pub struct TableReader;

impl TableReader {
    pub fn new(cx: &mut Context, table: &Relation) -> Result<TableReader> {
        todo!()
    }

    /// Clears `out` and fills it with a batch; false at the end.
    pub async fn next(&mut self, cx: &mut Context, out: &mut Rows) -> Result<bool> {
        todo!()
    }
}

/// Fills a new index's empty tree from the table, and checks that it is unique if it must be.
pub async fn build_index(cx: &mut Context, table: &Relation, index: &Index) -> Result<()> {
    todo!()
}

/// Checks the rows that `child` has against a new foreign key.
pub async fn validate_foreign_key(
    cx: &mut Context,
    child: &Relation,
    parent: &Relation,
    key: &ForeignKey,
) -> Result<()> {
    todo!()
}
