//! Passes over all of a table's rows: to check them, or to copy them into new trees.

use ledgerline_engine::TreeId;
use ledgerline_value::{Result, SqlError, Value};

use super::access::{table_mut, table_of};
use crate::catalog::{ColumnId, Oid, Relation};
use crate::{Context, EngineResult, Rows, Scalar, TableReader, TableWriter};

/// What every row must satisfy.
pub(super) enum Rule<'a> {
    NotNull(ColumnId),
    NotFalse(&'a Scalar),
}

/// Fails with `violation` if some row breaks the rule.
pub(super) async fn verify(
    cx: &mut Context,
    table: &Relation,
    rule: Rule<'_>,
    violation: SqlError,
) -> Result<()> {
    let mut reader = TableReader::new(cx, table)?;
    let mut rows = Rows::default();
    while reader.next(cx, &mut rows).await? {
        for row in 0..rows.len() {
            let row = rows.row(row);
            let broken = match rule {
                Rule::NotNull(column) => row[column].is_null(),
                Rule::NotFalse(check) => check.eval(cx, row).await?.as_bool() == Some(false),
            };
            if broken {
                return Err(violation.with_table(cx.catalog.schema_name(table.schema), &table.name));
            }
        }
        cx.breathe().await?;
    }
    Ok(())
}

pub(super) fn trees(table: &Relation) -> Vec<TreeId> {
    let trees = table.table().map(|t| t.indexes.iter().map(|index| index.tree).chain([t.tree]));
    trees.into_iter().flatten().collect()
}

/// Points a table and its indexes at new, empty trees.
pub(super) async fn renew_trees(cx: &mut Context, relation: &mut Relation) -> Result<()> {
    let table = table_mut(relation)?;
    table.tree = cx.txn.create_tree().await.sql()?;
    table.primary_key.iter_mut().for_each(|key| key.tree = table.tree);
    for index in &mut table.indexes {
        index.tree = cx.txn.create_tree().await.sql()?;
    }
    Ok(())
}

pub(super) async fn drop_trees(cx: &mut Context, table: &Relation) -> Result<()> {
    for tree in trees(table) {
        cx.txn.drop_tree(tree).await.sql()?;
    }
    Ok(())
}

/// Gives a table new, empty trees. The old ones' pages come back after the commit.
pub(super) async fn empty(cx: &mut Context, oid: Oid) -> Result<()> {
    let mut table = cx.draft(oid)?;
    drop_trees(cx, &table).await?;
    renew_trees(cx, &mut table).await?;
    cx.save(table).await
}

/// Copies the rows of `old` into new trees, which `new` then names. Columns that `old` lacks take
/// their defaults, and the `converted` one is computed from the old row. Snapshots from before keep
/// reading the old trees through the old catalog.
pub(super) async fn rewrite(
    cx: &mut Context,
    old: &Relation,
    new: &mut Relation,
    converted: Option<(ColumnId, &Scalar)>,
) -> Result<()> {
    table_of(old)?;
    renew_trees(cx, new).await?;
    new.columns.iter_mut().for_each(|column| column.missing = None);
    let mut checked = new.clone();
    table_mut(&mut checked)?.checks.retain(|check| check.validated);
    let copied = new.live_columns().filter(|(id, c)| *id < old.columns.len() && !c.generated);
    let copied: Vec<ColumnId> = copied.map(|(id, _)| id).collect();

    let mut writer = TableWriter::for_rewrite(cx, &checked, &copied).await?;
    let mut reader = TableReader::new(cx, old)?;
    let mut rows = Rows::default();
    let mut values: Vec<Value> = Vec::new();
    while reader.next(cx, &mut rows).await? {
        for row in 0..rows.len() {
            let row = rows.row_mut(row);
            if let Some((id, conversion)) = converted {
                row[id] = conversion.eval(cx, row).await?;
            }
            values.clear();
            values.extend(copied.iter().map(|id| std::mem::take(&mut row[*id])));
            writer.insert(cx, &values).await?;
        }
        cx.breathe().await?;
    }
    writer.finish(cx).await?;
    drop_trees(cx, old).await
}
