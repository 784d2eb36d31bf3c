//! Recording what a statement does to a table for replication slots.

use ledgerline_catalog::{EngineResult, Oid};
use ledgerline_engine::{Change, StoredRow, Transaction, Truncation};
use ledgerline_planner::expr::identical;
use ledgerline_planner::write_rules::{Capture, Target};
use ledgerline_value::{Result, Value};

use crate::Context;

/// Records one row's insert, update or delete. `old` comes with its key, and `new` as it was stored.
pub(super) async fn record_row(
    txn: &mut Transaction,
    (target, capture): (&Target, &Capture),
    old: Option<(&[Value], &[u8])>,
    new: Option<(&[Value], StoredRow<'_>)>,
) -> Result<()> {
    let mut old_value = Vec::new();
    let change = change_of((target, capture), old, new, &mut old_value)?;
    txn.record(&capture.description, change).await.sql()
}

/// Says what the change log keeps of such a write. `old_value` is a buffer.
pub fn change_of<'a>(
    (target, capture): (&Target, &Capture),
    old: Option<(&[Value], &'a [u8])>,
    new: Option<(&[Value], StoredRow<'a>)>,
    old_value: &'a mut Vec<u8>,
) -> Result<Change<'a>> {
    let mut stored_old = None;
    if let (Some((old, key)), Some(identity)) = (old, &capture.identity) {
        let is_same_in = |new: &[Value]| identity.iter().all(|&id| identical(&old[id], &new[id]));
        if capture.is_full || !new.is_some_and(|(new, _)| is_same_in(new)) {
            let mut kept = vec![Value::Null; target.layout.width];
            identity.iter().for_each(|&id| kept[id] = old[id].clone());
            target.layout.encode_value(&kept, old_value)?;
            stored_old = Some((key, &old_value[..]));
        }
    }
    Ok(match (old, new) {
        (None, Some((_, new))) => Change::Insert(new),
        (Some(_), Some((_, new))) => Change::Update { old: stored_old, new },
        (_, None) => Change::Delete(stored_old),
    })
}

/// Records one `TRUNCATE`, which holds the tables' locks.
pub async fn record_truncation(
    cx: &mut Context,
    tables: &[Oid],
    cascades: bool,
    restarts_sequences: bool,
) -> Result<()> {
    // A slot may have been made between the start of the statement and its locks.
    cx.refresh_catalog().await?;
    let describe = |&oid: &Oid| cx.catalog.describe_if_captured(cx.catalog.relation(oid)?);
    let descriptions: Vec<_> = tables.iter().filter_map(describe).collect();
    for (index, description) in descriptions.iter().enumerate() {
        let is_last = index + 1 == descriptions.len();
        let change = Change::Truncate(Truncation { cascades, restarts_sequences, is_last });
        cx.txn.record(description, change).await.sql()?;
    }
    Ok(())
}
