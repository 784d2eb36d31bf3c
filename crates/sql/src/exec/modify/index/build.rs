//! Filling a new tree from a table: an index, or the table's own rows.
//!
//! Workers read the rows and encode what each becomes. The session sorts that and loads it, so that each page
//! of the tree is written once.

use std::sync::Arc;

use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::row_format::long_key::{
    refuse_if_compressible, refuse_if_only_row_key_overflows,
};
use ledgerline_catalog::{EngineResult, Index, Relation};
use ledgerline_engine::Loader;
use ledgerline_planner::write_rules::IndexRule;
use ledgerline_value::{Result, Value};

use crate::Context;
use crate::exec::modify::row::{Entry, index_entry, index_values};
use crate::exec::modify::violation;
use crate::exec::spill::{append_record, records};
use crate::exec::{Run, RunState, Sorter};
use crate::monitor::progress;
use crate::monitor::progress::Task;
use crate::parallel::{Pass, Visit, Visitor, is_large, needs_session};

/// Loading a record costs about as much as scanning this many rows.
const RECORD_ROWS: usize = 4;
const RECORDS_BETWEEN_REPORTS: u64 = 4096;

/// An index, and how its table's rows are stored.
pub(in crate::exec::modify) struct IndexEntries {
    pub layout: Layout,
    pub rule: IndexRule,
}

impl IndexEntries {
    pub fn new(cx: &Context, table: &Relation, index: &Index) -> Result<IndexEntries> {
        let rule = IndexRule::compile(cx.plan_env(), table, index)?;
        Ok(IndexEntries { layout: Layout::of(table)?, rule })
    }
}

pub fn index_needs_session(rule: &IndexRule) -> bool {
    rule.keys.iter().map(|(expr, _)| expr).chain(&rule.predicate).any(needs_session)
}

impl Visit<'_> {
    /// Decodes a stored row into `row`.
    #[inline]
    pub fn decode(&mut self, layout: &Layout, key: &[u8], value: &[u8]) -> Result<()> {
        self.row.resize(self.row.len().max(layout.width), Value::Null);
        layout.decode(key, value, &mut self.row)
    }

    /// Says how `row` appears in an index, and leaves what [`Entry::stored`] needs in `key`.
    #[inline]
    pub(in crate::exec::modify) async fn entry(
        &mut self,
        rule: &IndexRule,
        row_key: &[u8],
    ) -> Result<Entry> {
        index_entry(rule, &mut self.run, &self.row, row_key, &mut self.key).await
    }
}

impl Visitor for IndexEntries {
    type Output = Vec<u8>;

    fn needs_session(&self) -> bool {
        index_needs_session(&self.rule)
    }

    async fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<usize> {
        visit.decode(&self.layout, key, value)?;
        for (entry, holder) in visit.entry(&self.rule, key).await?.stored(&visit.key, key) {
            if holder.is_empty() {
                refuse_if_only_row_key_overflows(&entry, key)?;
            }
            refuse_if_compressible(&entry)?;
            append_record(out, &entry, holder);
        }
        Ok(out.len())
    }
}

/// Fills a new index's empty tree from the table, and checks that it is unique if it must be.
pub async fn build_index(cx: &mut Context, table: &Relation, index: &Index) -> Result<()> {
    let _shown = progress::show(cx, Task::Index(index.oid), "CREATE INDEX", table.oid);
    let entries = Arc::new(IndexEntries::new(cx, table, index)?);
    let IndexEntries { layout, rule } = &*entries;
    let pass = Pass::over_table(cx, table, entries.clone()).await?;
    if let Some((_, row_key)) = fill_index(cx, pass, &entries, Repeats::Stop).await? {
        let snapshot = cx.txn.latest().sql()?;
        let value = cx.txn.get(&snapshot, layout.tree, &row_key).await.sql()?;
        let mut row = vec![Value::Null; layout.width];
        layout.decode(&row_key, &value.unwrap_or_default(), &mut row)?;
        let values =
            index_values(rule, &mut Run::new(cx, &[], &mut RunState::default()), &row).await?;
        return Err(violation::not_unique(cx, table, index, &values));
    }
    if cx.txn.may_have_changed_since_snapshot(layout.tree) {
        cx.catalog.withhold(index);
    }
    Ok(())
}

/// Fills a new index's empty tree while others write to the table, so it may get entries that are stale and
/// lack others. Returns false, having done nothing, unless that is quicker than entering each row.
pub async fn prefill_index(cx: &mut Context, table: &Relation, index: &Index) -> Result<bool> {
    let entries = Arc::new(IndexEntries::new(cx, table, index)?);
    if entries.needs_session() || !is_large(cx, entries.layout.tree).await {
        return Ok(false);
    }
    let pass = Pass::over_table(cx, table, entries.clone()).await?.renewing();
    // A key that comes twice may only have passed from one row to another.
    fill_index(cx, pass, &entries, Repeats::Skip).await.map(|_| true)
}

async fn fill_index(
    cx: &mut Context,
    pass: Pass<IndexEntries>,
    IndexEntries { layout, rule }: &IndexEntries,
    repeats: Repeats,
) -> Result<Option<Repeat>> {
    let rows = cx.txn.tree_size(layout.tree).await.sql()?.rows;
    progress::begin_phase(cx, "building index: scanning table", rows);
    let load = Load::new(Loader::new(&cx.txn, rule.tree, rule.unique), repeats);
    load.sorted(cx, pass, "building index: loading tuples in tree").await
}

/// A table's rows, as they will be stored under its new definition.
struct MovedRows {
    from: Layout,
    to: Layout,
    table: Relation,
}

impl Visitor for MovedRows {
    type Output = Vec<u8>;

    async fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<usize> {
        visit.decode(&self.from, key, value)?;
        let mut columns = self.table.live_columns();
        if let Some((id, _)) = columns.find(|(id, it)| it.not_null && visit.row[*id].is_null()) {
            return Err(violation::not_null(visit.run.cx, &self.table, id, &visit.row));
        }
        self.to.encode_value(&visit.row, &mut visit.value)?;
        if self.to.key.is_empty() {
            append_record(out, key, &visit.value);
        } else {
            self.to.encode_key(&visit.row, &mut visit.key);
            refuse_if_compressible(&visit.key)?;
            append_record(out, &visit.key, &visit.value);
        }
        Ok(out.len())
    }
}

/// Copies the rows of `old` to the empty trees of `new`, which has the same columns, and has a primary key
/// if `old` has one. A tree that both have is left as it is. The caller's locks keep writers out.
pub async fn move_rows(cx: &mut Context, old: &Relation, new: &Relation) -> Result<()> {
    let rows =
        Arc::new(MovedRows { from: Layout::of(old)?, to: Layout::of(new)?, table: new.clone() });
    let total = cx.txn.tree_size(rows.from.tree).await.sql()?.rows;
    // A dump has its rows in the key's order. Finding that out spares a temporary file as large as the table.
    progress::begin_phase(cx, "seq scanning heap", total);
    let is_in_order = rows.from.key == rows.to.key || {
        let pass = Pass::over_table(cx, old, rows.clone()).await?;
        have_rising_keys(cx, pass).await?
    };
    let pass = Pass::over_table(cx, old, rows.clone()).await?;
    let load = Load::new(Loader::new(&cx.txn, rows.to.tree, true), Repeats::Stop);
    progress::begin_phase(
        cx,
        if is_in_order { "writing new heap" } else { "sorting tuples" },
        total,
    );
    let repeat = match is_in_order {
        true => load.in_order(cx, pass).await?,
        false => load.sorted(cx, pass, "writing new heap").await?,
    };
    if let Some((key, value)) = repeat {
        let mut row = vec![Value::Null; rows.to.width];
        rows.to.decode(&key, &value, &mut row)?;
        return Err(violation::duplicate_row(cx, new, &row));
    }
    for index in new.table().into_iter().flat_map(|table| &table.indexes) {
        if index.state().takes_entries() && old.indexes().all(|kept| kept.tree != index.tree) {
            build_index(cx, new, index).await?;
        }
    }
    Ok(())
}

async fn have_rising_keys(cx: &mut Context, mut pass: Pass<MovedRows>) -> Result<bool> {
    let mut last = Vec::new();
    while let Some(piece) = pass.next(cx).await? {
        let mut previous = &last[..];
        for (key, _) in records(&piece) {
            if key < std::mem::replace(&mut previous, key) {
                return Ok(false);
            }
            cx.spend(1).await?;
        }
        last = previous.to_vec();
    }
    Ok(true)
}

/// What becomes of a record that has the key of the one before it.
#[derive(PartialEq, Eq)]
enum Repeats {
    Stop,
    Skip,
}

/// The key and the value of the record that stopped a load.
type Repeat = (Vec<u8>, Vec<u8>);

/// Loads the records that a pass gives.
struct Load {
    loader: Loader,
    repeats: Repeats,
    last_key: Vec<u8>,
}

impl Load {
    fn new(loader: Loader, repeats: Repeats) -> Load {
        Load { loader, repeats, last_key: Vec::new() }
    }

    async fn in_order<V>(mut self, cx: &mut Context, mut pass: Pass<V>) -> Result<Option<Repeat>>
    where
        V: Visitor<Output = Vec<u8>>,
    {
        while let Some(piece) = pass.next(cx).await? {
            for (key, value) in records(&piece) {
                if !self.push(cx, key, value).await? {
                    return Ok(Some((key.into(), value.into())));
                }
            }
        }
        self.loader.finish(&mut cx.txn).await.sql().map(|()| None)
    }

    async fn sorted<V>(
        mut self,
        cx: &mut Context,
        mut pass: Pass<V>,
        phase: &'static str,
    ) -> Result<Option<Repeat>>
    where
        V: Visitor<Output = Vec<u8>>,
    {
        let (mut sorter, mut count) = (Sorter::new(cx).on_several_threads(), 0);
        while let Some(piece) = pass.next(cx).await? {
            count += sorter.push_records(cx, &piece).await?;
        }
        drop(pass);
        progress::begin_phase(cx, phase, std::mem::take(&mut count));
        let mut sorted = sorter.finish().await?;
        while let Some((key, value)) = sorted.next()? {
            if !self.push(cx, key, value).await? {
                return Ok(Some((key.into(), value.into())));
            }
            count += 1;
            if count % RECORDS_BETWEEN_REPORTS == 0 {
                progress::advance(cx, RECORDS_BETWEEN_REPORTS);
            }
        }
        self.loader.finish(&mut cx.txn).await.sql().map(|()| None)
    }

    /// Returns false if the record stops the load.
    #[inline]
    async fn push(&mut self, cx: &mut Context, key: &[u8], value: &[u8]) -> Result<bool> {
        cx.spend(RECORD_ROWS).await?;
        if key <= &self.last_key[..] {
            return Ok(self.repeats == Repeats::Skip);
        }
        key.clone_into(&mut self.last_key);
        self.loader.push(&mut cx.txn, key, value).await.sql().map(|()| true)
    }
}
