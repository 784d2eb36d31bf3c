//! Enforcing exclusion constraints and deferrable unique constraints.
//!
//! A new entry is compared with its neighbours in the newest state of the index, under a lock on the keys
//! that must be equal. If it passes, the lock is kept until the transaction ends. So of two transactions
//! whose entries conflict, the one that checks later sees the other's.
//!
//! Neighbours suffice, because entries that have passed do not conflict with one another. One that awaits
//! its check may stand between two that conflict. So if it is gone by then, those two are compared instead.

use std::ops::Bound::{Excluded, Included, Unbounded};

use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{Catalog, EngineResult, ExclusionRule, Index, Oid, Relation};
use ledgerline_engine::{Direction, Snapshot, Transaction, TreeId};
use ledgerline_planner::write_rules::IndexRule;
use ledgerline_value::{Result, SqlError, Value};

use super::build::IndexEntries;
use super::row::{index_values, row_of_entry};
use super::violation;
use crate::Context;
use crate::exec::{Packer, Run, RunState, Unpacker};

/// The keys of two entries that conflict. The one that was being checked comes first.
pub(super) type Pair = [Vec<u8>; 2];

/// The check that a new entry of a deferrable constraint's index still needs.
#[derive(Clone)]
pub(super) struct EntryCheck {
    pub table: Oid,
    pub constraint: Oid,
    pub entry: Vec<u8>,
}

impl EntryCheck {
    pub fn pack(&self, row: &mut Packer) {
        row.number(self.table.into());
        row.number(self.constraint.into());
        row.list(Some(&[Value::Bytea(self.entry[..].into())]));
    }

    pub fn unpack(row: &mut Unpacker) -> Result<Self> {
        let (table, constraint) = (row.number()? as Oid, row.number()? as Oid);
        match row.list()?.as_deref() {
            Some([Value::Bytea(entry)]) => Ok(Self { table, constraint, entry: entry.to_vec() }),
            _ => Err(SqlError::internal("a temporary file is damaged")),
        }
    }

    pub fn is_deferred(&self, cx: &Context) -> bool {
        find_constraint(&cx.catalog, self.table, self.constraint)
            .is_some_and(|(_, index)| cx.exec.deferred.defers_index(index))
    }

    pub async fn make(&self, cx: &mut Context) -> Result<()> {
        cx.maybe_yield().await?;
        let catalog = cx.catalog.clone();
        let Some((table, index)) = find_constraint(&catalog, self.table, self.constraint) else {
            return Ok(());
        };
        let rule = index.exclusion_rule().expect("only such an index's entries are queued");
        let rows = table.table().expect("it has an index").tree;
        match check(&mut cx.txn, rule, rows, &self.entry, Stage::Written).await? {
            Some(pair) => {
                let keys = IndexEntries::new(cx, table, index)?.keys_of(cx, &pair).await?;
                Err(violation::conflicting(cx, table, &index.name, &keys))
            }
            None => Ok(()),
        }
    }
}

/// Returns `None` if the constraint has been dropped.
pub(super) fn find_constraint(
    catalog: &Catalog,
    table: Oid,
    oid: Oid,
) -> Option<(&Relation, &Index)> {
    let table = catalog.relation(table)?;
    Some((table, table.indexes().find(|index| index.constraint == Some(oid))?))
}

/// When an entry is checked.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    Proposed,
    /// It was added earlier, and may have been removed since.
    Written,
}

/// Finds a conflict that no open transaction can take away. `rows` is the table's tree.
pub(super) async fn check(
    txn: &mut Transaction,
    rule: ExclusionRule,
    rows: TreeId,
    entry: &[u8],
    stage: Stage,
) -> Result<Option<Pair>> {
    let Some((shared, _)) = rule.reach(entry) else { return Ok(None) };
    let mut awaited = None;
    loop {
        let unlocked = txn.retry_point();
        txn.lock_key(rule.tree, shared).await.sql()?;
        let Some(pair) = find_conflict(txn, rule, entry, stage).await? else { return Ok(None) };
        // Whoever is changing the other row may need this lock to finish.
        txn.rollback_to(unlocked);
        if awaited.as_ref() == Some(&pair) {
            // At SERIALIZABLE this counts as a read of the entry in the way.
            txn.find_duplicate(rule.tree, &pair[1]).await.sql()?;
            return Ok(awaited);
        }
        for entry in &pair {
            txn.wait_for_writer(rows, rule.row_key(entry)).await.sql()?;
        }
        awaited = Some(pair);
    }
}

async fn find_conflict(
    txn: &mut Transaction,
    rule: ExclusionRule,
    entry: &[u8],
    stage: Stage,
) -> Result<Option<Pair>> {
    let snapshot = txn.latest().sql()?;
    let before = conflict_before(txn, &snapshot, rule, entry).await?;
    let mut last = match (stage, before) {
        (Stage::Proposed, Some(before)) => return Ok(Some([entry.to_vec(), before])),
        (Stage::Proposed, None) => Some(entry.to_vec()),
        (Stage::Written, before) => before,
    };
    let Some((_, end)) = rule.reach(last.as_deref().unwrap_or(entry)) else { return Ok(None) };
    let mut cursor =
        txn.scan(&snapshot, rule.tree, Included(entry), Excluded(&end), Direction::Forward);
    while let Some((next, _)) = cursor.next(txn).await.sql()? {
        match last {
            Some(last) if next == entry => return Ok(Some([next.to_vec(), last])),
            Some(last) => return Ok(Some([last, next.to_vec()])),
            None if next == entry => last = Some(next.to_vec()),
            None => break,
        }
    }
    Ok(None)
}

/// Returns the entry just before this one, if the two conflict.
pub async fn conflict_before(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    rule: ExclusionRule,
    entry: &[u8],
) -> Result<Option<Vec<u8>>> {
    let Some((shared, _)) = rule.reach(entry) else { return Ok(None) };
    let mut cursor =
        txn.scan(snapshot, rule.tree, Included(shared), Excluded(entry), Direction::Backward);
    let before = cursor.next(txn).await.sql()?.map(|(key, _)| key);
    Ok(before.filter(|before| rule.conflict(before, entry)).map(<[u8]>::to_vec))
}

/// Returns the values of the index's keys in the rows of two entries.
pub(super) async fn keys_of(
    run: &mut Run<'_>,
    layout: &Layout,
    index: &IndexRule,
    pair: &Pair,
) -> Result<[Vec<Value>; 2]> {
    let snapshot = run.cx.txn.latest().sql()?;
    let mut keys = [Vec::new(), Vec::new()];
    for (entry, key) in pair.iter().zip(&mut keys) {
        let row_key = row_of_entry(index, entry, &[]).map_or(&[][..], |(_, key)| key);
        let value = run.cx.txn.get(&snapshot, layout.tree, row_key).await.sql()?;
        let mut row = vec![Value::Null; layout.width];
        layout.decode(row_key, &value.unwrap_or_default(), &mut row)?;
        *key = index_values(index, run, &row).await?;
    }
    Ok(keys)
}

impl IndexEntries {
    async fn keys_of(&self, cx: &mut Context, pair: &Pair) -> Result<[Vec<Value>; 2]> {
        keys_of(&mut Run::new(cx, &[], &mut RunState::default()), &self.layout, &self.rule, pair)
            .await
    }

    /// Fails if any two entries of an index that has just been built conflict.
    pub(super) async fn check_exclusion(
        &self,
        cx: &mut Context,
        table: &Relation,
        index: &Index,
    ) -> Result<()> {
        let Some(rule) = self.rule.exclusion else { return Ok(()) };
        let snapshot = cx.txn.latest().sql()?;
        let mut cursor =
            cx.txn.scan(&snapshot, rule.tree, Unbounded, Unbounded, Direction::Forward);
        cursor.expect_to_read_all();
        cursor.keep_renewing(&cx.txn);
        let mut last = Vec::new();
        while let Some((next, _)) = cursor.next(&mut cx.txn).await.sql()? {
            if rule.conflict(&last, next) {
                let keys = self.keys_of(cx, &[last, next.to_vec()]).await?;
                return Err(violation::already_conflicting(cx, table, index, &keys));
            }
            next.clone_into(&mut last);
            cx.spend(1).await?;
        }
        Ok(())
    }
}
