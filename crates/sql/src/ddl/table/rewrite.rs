//! Passes over all of a table's rows: to check them, or to copy them into new trees.

use std::sync::Arc;

use ledgerline_catalog::row_format::{Layout, Rows};
use ledgerline_catalog::{Check, ColumnId, EngineResult, Index, Oid, Relation};
use ledgerline_engine::TreeId;
use ledgerline_planner::expr::identical;
use ledgerline_value::{Result, SqlError, state};

use crate::Context;
use crate::ddl::access::{table_mut, table_of};
use crate::ddl::definition::stored_sql;
use crate::exec::BATCH_ROWS;
use crate::exec::modify::{TableReader, TableWriter, move_rows};
use crate::monitor::progress;
use crate::monitor::progress::Task;
use crate::parallel::{Pass, Visit, Visitor};
use crate::statement::scalar::Scalar;

/// What every row must satisfy.
pub(in crate::ddl) enum Rule {
    NotNull(ColumnId),
    NotFalse(Box<Scalar>),
    /// The column holds exactly what the expression gives.
    Holds(ColumnId, Box<Scalar>),
}

struct Validation {
    layout: Layout,
    rule: Rule,
    violation: SqlError,
}

impl Visitor for Validation {
    type Output = ();

    fn needs_session(&self) -> bool {
        matches!(&self.rule, Rule::NotFalse(scalar) | Rule::Holds(_, scalar) if scalar.needs_session())
    }

    async fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        (): &mut (),
    ) -> Result<usize> {
        visit.decode(&self.layout, key, value)?;
        let is_broken = match &self.rule {
            Rule::NotNull(column) => visit.row[*column].is_null(),
            Rule::NotFalse(check) => {
                check.eval(visit.run.cx, &visit.row).await?.as_bool() == Some(false)
            }
            Rule::Holds(column, value) => {
                !identical(&value.eval(visit.run.cx, &visit.row).await?, &visit.row[*column])
            }
        };
        if is_broken { Err(self.violation.clone()) } else { Ok(0) }
    }
}

/// Fails with `violation` if some row breaks the rule.
pub(in crate::ddl) async fn verify(
    cx: &mut Context,
    table: &Relation,
    rule: Rule,
    violation: SqlError,
) -> Result<()> {
    let violation = violation.with_table(cx.catalog.schema_name(table.schema), &table.name);
    let validation = Validation { layout: Layout::of(table)?, rule, violation };
    Pass::over_table(cx, table, Arc::new(validation)).await?.finish(cx).await
}

pub(in crate::ddl) fn trees(table: &Relation) -> Vec<TreeId> {
    let trees = table.table().map(|t| t.indexes.iter().map(|index| index.tree).chain([t.tree]));
    trees.into_iter().flatten().collect()
}

/// Points a table and its indexes at new, empty trees.
pub(in crate::ddl) async fn renew_trees(cx: &mut Context, relation: &mut Relation) -> Result<()> {
    renew_trees_but(cx, relation, &[]).await
}

async fn renew_trees_but(cx: &mut Context, relation: &mut Relation, kept: &[TreeId]) -> Result<()> {
    let table = table_mut(relation)?;
    table.tree = cx.txn.create_tree().await.sql()?;
    if let Some(key) = &mut table.primary_key {
        key.tree = table.tree;
    }
    for index in table.indexes.iter_mut().filter(|it| !kept.contains(&it.tree)) {
        index.tree = cx.txn.create_tree().await.sql()?;
    }
    Ok(())
}

pub(in crate::ddl) async fn drop_trees(cx: &mut Context, table: &Relation) -> Result<()> {
    drop_trees_but(cx, table, &[]).await
}

async fn drop_trees_but(cx: &mut Context, table: &Relation, kept: &[TreeId]) -> Result<()> {
    for tree in trees(table).into_iter().filter(|it| !kept.contains(it)) {
        cx.txn.drop_tree(tree).await.sql()?;
    }
    Ok(())
}

/// Call before a table's new trees are filled. Those of its indexes that the statement `builds` then
/// get every row, at whichever step a concurrent build has left them.
pub(in crate::ddl) fn complete_indexes(
    relation: &mut Relation,
    builds: fn(&Index) -> bool,
) -> Result<()> {
    // A partitioned table's index is invalid for as long as a partition lacks it.
    if !relation.is_partitioned() {
        for index in table_mut(relation)?.indexes.iter_mut().filter(|it| builds(it)) {
            index.mark_valid();
        }
    }
    Ok(())
}

/// The indexes that `TRUNCATE` and `VACUUM FULL` build. In PostgreSQL they test no uniqueness.
pub(in crate::ddl) fn needs_no_test(index: &Index) -> bool {
    index.valid || !index.unique
}

/// Gives a table new, empty trees. The old ones' pages come back after the commit.
pub(in crate::ddl) async fn empty(cx: &mut Context, oid: Oid) -> Result<()> {
    let mut table = cx.draft(oid)?;
    drop_trees(cx, &table).await?;
    renew_trees(cx, &mut table).await?;
    complete_indexes(&mut table, needs_no_test)?;
    cx.transaction.emptied_trees.extend(trees(&table));
    cx.save(table).await
}

/// Copies the rows of `old` into new trees, which `new` then names. Snapshots from before keep
/// reading the old trees through the old catalog.
///
/// Each `computed` column, which may be new, gets the value of an expression over the old row. That
/// expression is the statement's own, so it runs as the current role. The table's indexes, checks
/// and generated columns run as its owner.
pub(in crate::ddl) async fn rewrite(
    cx: &mut Context,
    old: &Relation,
    new: &mut Relation,
    computed: &[(ColumnId, Scalar)],
) -> Result<()> {
    // Where the rows only move, PostgreSQL rewrites nothing, and so fills no index whose build failed.
    let only_moves = computed.is_empty() && new.columns.len() == old.columns.len();
    if !only_moves {
        complete_indexes(new, |_| true)?;
    }
    // The rows have passed the old checks, and one that reads the clock might not pass them again.
    // So only new checks are tested, and those that read a computed column.
    let mut tested = Vec::new();
    for check in table_of(new)?.checks.iter().filter(|check| check.validated) {
        if !table_of(old)?.checks.contains(check)
            || computed.iter().any(|(id, _)| check.expression.columns.contains(id))
            || !computed.is_empty() && stored_sql::takes_whole_row(cx, new, &check.expression)?
        {
            tested.push(check.clone());
        }
    }
    let copying = Copying { computed, tested, kept: Vec::new() };
    let Err(error) = copy_rows(cx, old, new, copying).await else { return Ok(()) };
    let is_of_value =
        error.state.is_within(state::DATA_EXCEPTION) || error.state == state::RAISE_EXCEPTION;
    let failed = new.indexes().filter(|index| only_moves && !index.valid).find(|index| {
        error.constraint.as_deref() == Some(&index.name)
            || is_of_value && index.expressions().next().is_some()
    });
    let Some(Index { name, .. }) = failed else { return Err(error) };
    let what = format_args!("moving a table's rows under the invalid index \"{name}\"");
    Err(SqlError::unsupported(what)
        .with_detail(error.message.clone())
        .with_hint("Drop the index first."))
}

/// Copies a table's rows as they are, and saves it. Their keys stay, so an index that the statement
/// does not `build` keeps its tree.
pub(in crate::ddl) async fn compact(
    cx: &mut Context,
    oid: Oid,
    build: fn(&Index) -> bool,
) -> Result<()> {
    let old = cx.draft(oid)?;
    let mut new = old.clone();
    complete_indexes(&mut new, build)?;
    let kept = table_of(&old)?.indexes.iter().filter(|it| !build(it)).map(|it| it.tree).collect();
    let copying = Copying { kept, ..Copying::default() };
    cx.without_nested_ddl(async |cx| copy_rows(cx, &old, &mut new, copying).await).await?;
    cx.save(new).await
}

/// What [`copy_rows`] does beside moving the rows.
#[derive(Default)]
pub(in crate::ddl) struct Copying<'a> {
    /// As for [`rewrite`].
    pub computed: &'a [(ColumnId, Scalar)],
    /// The checks that the new rows must pass.
    pub tested: Vec<Check>,
    /// The trees of the indexes that stay as they are. There are none unless all rows and keys do.
    pub kept: Vec<TreeId>,
}

/// Fills new trees from the rows of `old`. Each index stays in the state that `new` gives it.
pub(in crate::ddl) async fn copy_rows(
    cx: &mut Context,
    old: &Relation,
    new: &mut Relation,
    Copying { computed, tested, kept }: Copying<'_>,
) -> Result<()> {
    let _shown = progress::show(cx, Task::Rewrite, "ALTER TABLE", old.oid);
    // A running write would go on into the old trees, however the DDL came to this table.
    cx.require_unused(old, "rewrite")?;
    let source = table_of(old)?.tree;
    renew_trees_but(cx, new, &kept).await?;
    for tree in trees(new).into_iter().filter(|it| !kept.contains(it)) {
        cx.txn.note_copy(source, tree);
    }
    for column in &mut new.columns {
        column.missing = None;
    }
    if computed.is_empty() && tested.is_empty() && keeps_rows_as_they_are(old, new)? {
        cx.as_owner_of_rules(old, async |cx| move_rows(cx, old, new).await).await?;
        return drop_trees_but(cx, old, &kept).await;
    }
    let mut checked = new.clone();
    table_mut(&mut checked)?.checks = tested;
    // Only a new generated column is computed. The function behind an old one may have been replaced.
    let copied = new.live_columns().filter(|(id, it)| !it.generated || *id < old.columns.len());
    let copied: Vec<ColumnId> = copied.map(|(id, _)| id).collect();

    let open = async |cx: &mut Context| TableWriter::for_rewrite(cx, &checked, &copied).await;
    let mut writer = cx.as_owner_of_rules(old, open).await?;
    let mut reader = TableReader::new(cx, old)?;
    let states = computed.iter().map(|(_, it)| it.start_rows(cx));
    let (mut states, mut values) = (states.collect::<Result<Vec<_>>>()?, Vec::new());
    let (mut old_rows, mut new_rows) = (Rows::default(), Rows::default());
    progress::begin_phase(cx, "writing new heap", 0);
    while reader.next(cx, &mut old_rows).await? {
        progress::advance(cx, old_rows.len() as u64);
        for row in 0..old_rows.len() {
            let row = old_rows.row_mut(row);
            values.clear();
            for ((_, expression), state) in computed.iter().zip(&mut states) {
                values.push(expression.eval_row(cx, state, row).await?);
            }
            new_rows.push(copied.iter().map(|id| {
                let at = computed.iter().position(|(column, _)| column == id);
                std::mem::take(at.map_or_else(|| &mut row[*id], |at| &mut values[at]))
            }));
            if !new_rows.has_room(BATCH_ROWS) {
                insert_as_owner(cx, old, &mut writer, &mut new_rows).await?;
            }
        }
        cx.maybe_yield().await?;
    }
    insert_as_owner(cx, old, &mut writer, &mut new_rows).await?;
    writer.finish(cx).await?;
    drop_trees(cx, old).await
}

/// Whether no row needs a new value, or a hidden key in place of its primary key.
fn keeps_rows_as_they_are(old: &Relation, new: &Relation) -> Result<bool> {
    let [before, after] =
        [old, new].map(|it| it.live_columns().map(|(id, it)| (id, &it.ty, it.typmod)));
    let loses_key = table_of(old)?.primary_key.is_some() && table_of(new)?.primary_key.is_none();
    Ok(old.columns.len() == new.columns.len() && before.eq(after) && !loses_key)
}

/// Takes a whole batch, because changing roles costs more than inserting a row. Leaves it empty.
async fn insert_as_owner(
    cx: &mut Context,
    table: &Relation,
    writer: &mut TableWriter,
    rows: &mut Rows,
) -> Result<()> {
    cx.as_owner_of_rules(table, async |cx| {
        for row in 0..rows.len() {
            writer.insert(cx, rows.row_mut(row)).await?;
        }
        rows.clear();
        Ok(())
    })
    .await
}
