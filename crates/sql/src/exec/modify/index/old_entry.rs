//! Finding the index entry of a row that is being changed, where computing it again may not give it.
//!
//! An entry that outlived its row would bring the row back, and removing another row's would admit a
//! duplicate. Each function that finds an entry leaves its key in `out`, as [`index_entry`] does.

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::Layout;
use ledgerline_engine::{Direction, MAX_KEY_BYTES};
use ledgerline_planner::write_rules::IndexRule;
use ledgerline_value::{Result, SqlError, Value};

use crate::Context;
use crate::exec::Run;
use crate::exec::modify::row::{Entry, index_entry, row_of_entry};
use crate::exec::spill::memory::Budget;

/// Bounds the entries that a statement remembers of one index. It reads a larger one several times.
const MAX_REMEMBERED_BYTES: usize = 16 << 20;
/// What remembering a row takes, beside its key and its entries.
const ROW_BYTES: usize = 96;

/// Computes a row's entry, or gives the error with which the index's expressions reject the row.
async fn try_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Result<Result<Entry>> {
    let mut parts = index.keys.iter().map(|(expr, _)| expr).chain(&index.predicate);
    // As in an exception handler, whatever a routine did before it failed must be undone. A
    // savepoint would keep the transaction's loads from spilling.
    let start = parts.any(|it| it.waits).then(|| (run.cx.retry_point(), run.cx.cursor_mark()));
    let error = match index_entry(index, run, row, row_key, out).await {
        Err(error) => error,
        entry => return Ok(entry),
    };
    // These say nothing of the row, and need not come again.
    if matches!(&error.state.as_str()[..2], "08" | "40" | "53" | "55" | "57" | "58" | "72" | "XX") {
        return Err(error);
    }
    if let Some((point, cursors)) = start {
        run.cx.close_adopted_cursors(cursors);
        if !run.cx.retry_from(point) {
            return Err(error);
        }
    }
    Ok(Err(error))
}

/// A stored row's entry in an index that is not complete. Its expressions are immutable, so a row
/// that they reject never got one. Such a row fails a concurrent build, and must then be mended.
pub(in crate::exec::modify) async fn possible_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Result<Entry> {
    let computed = try_entry(index, run, row, row_key, out).await?;
    computed.or_else(|error| match &error.state.as_str()[..2] {
        // These may be due to the session, so another one may have made an entry.
        "0A" | "25" | "28" | "3D" | "3F" | "42" | "54" => {
            let name = &index.name;
            let what = format_args!("changing a row that the invalid index \"{name}\" fails on");
            Err(SqlError::unsupported(what)
                .with_detail(error.message.clone())
                .with_hint("Drop the index first."))
        }
        _ => Ok(Entry::Absent),
    })
}

/// The entry that a locked row has in a complete index that [may drift](IndexRule::may_drift).
pub(in crate::exec::modify) async fn stored_entry(
    index: &IndexRule,
    run: &mut Run<'_>,
    row: &[Value],
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Result<Entry> {
    let mut computed = try_entry(index, run, row, row_key, out).await?.ok();
    let is_left_out = computed == Some(Entry::Absent);
    // The predicate may be what keeps a key's routine from a row on which it would never end.
    if is_left_out && index.predicate_may_drift && index.keys.iter().all(|(key, _)| !key.waits) {
        let whole = IndexRule { predicate: None, ..index.clone() };
        computed = try_entry(&whole, run, row, row_key, out).await?.ok();
    }
    match computed {
        Some(entry) if is_stored(run.cx, index, entry, out, row_key).await? => Ok(entry),
        _ if is_left_out => Ok(Entry::Absent),
        _ => search(index, run, row_key, out).await,
    }
}

/// Whether the unique `key` is held by an entry whose row is gone, is left out, or has another entry.
///
/// [`stored_entry`] cannot find the entry of a row that the predicate has come to leave out. Such an entry
/// points at whichever row next has that primary key, and is no conflict. Neither is one that points at
/// `own_row`, which is the stored row that the key is wanted for.
async fn is_leftover(
    (index, layout): (&IndexRule, &Layout),
    run: &mut Run<'_>,
    key: &[u8],
    own_row: Option<&[u8]>,
) -> Result<bool> {
    if !index.complete {
        return Ok(false);
    }
    let txn = &mut run.cx.txn;
    let latest = txn.latest().sql()?;
    let Some(row_key) = txn.get(&latest, index.tree, key).await.sql()? else { return Ok(false) };
    let value = txn.get(&latest, layout.tree, &row_key).await.sql()?;
    let Some(value) = value.filter(|_| own_row != Some(&row_key)) else { return Ok(true) };
    let (mut row, mut its_key) = (vec![Value::Null; layout.width], Vec::new());
    layout.decode(&row_key, &value, &mut row)?;
    match try_entry(index, run, &row, &row_key, &mut its_key).await? {
        Ok(Entry::Absent) => Ok(true),
        // A key that differs may only be due to this session's settings, and this the row's one entry.
        Ok(entry) if its_key != key => is_stored(run.cx, index, entry, &its_key, &row_key).await,
        _ => Ok(false),
    }
}

/// Frees a unique `key` that the caller has locked, if only a [leftover](is_leftover) holds it.
pub(in crate::exec::modify) async fn remove_leftover(
    (index, layout): (&IndexRule, &Layout),
    run: &mut Run<'_>,
    key: &[u8],
    own_row: Option<&[u8]>,
) -> Result<()> {
    if is_leftover((index, layout), run, key, own_row).await? {
        run.cx.txn.delete(index.tree, key).await.sql()?;
    }
    Ok(())
}

async fn is_stored(
    cx: &mut Context,
    index: &IndexRule,
    entry: Entry,
    encoded: &[u8],
    row_key: &[u8],
) -> Result<bool> {
    let latest = cx.txn.latest().sql()?;
    for (key, value) in entry.stored(encoded, row_key) {
        if key.len() > MAX_KEY_BYTES
            || cx.txn.get(&latest, index.tree, &key).await.sql()?.as_deref() != Some(value)
        {
            return Ok(false);
        }
        cx.spend(1).await?;
    }
    Ok(true)
}

/// Finds a row's entry by reading the whole index, unless the statement remembers it.
async fn search(
    index: &IndexRule,
    run: &mut Run<'_>,
    row_key: &[u8],
    out: &mut Vec<u8>,
) -> Result<Entry> {
    let earlier = run.state.entries_by_row.get(&index.tree);
    // The row was not locked yet when that was read.
    if let Some(entry) = earlier.and_then(|it| it.get(row_key, out))
        && is_stored(run.cx, index, entry, out, row_key).await?
    {
        return Ok(entry);
    }
    // Most statements change one row, so the first reading keeps no others.
    let room = run.state.entries_by_row.remove(&index.tree).map_or(0, |_| MAX_REMEMBERED_BYTES);
    let found = EntriesByRow::read(run.cx, index, row_key, room).await?;
    let entry = found.get(row_key, out).unwrap_or(Entry::Absent);
    run.state.entries_by_row.insert(index.tree, found);
    Ok(entry)
}

/// An index's entries for a range of its table's rows.
pub struct EntriesByRow {
    rows: BTreeMap<Vec<u8>, (Entry, Vec<u8>)>,
    /// The nearest rows on either side that there was no room for.
    below: Option<Vec<u8>>,
    above: Option<Vec<u8>>,
    memory: Budget,
}

impl EntriesByRow {
    /// Reads those of the row `wanted`, and of as many around it as fit in `room` bytes.
    async fn read(cx: &mut Context, index: &IndexRule, wanted: &[u8], room: usize) -> Result<Self> {
        let memory = Budget::new(cx);
        let mut found = EntriesByRow { rows: BTreeMap::new(), below: None, above: None, memory };
        let latest = cx.txn.latest().sql()?;
        let mut cursor = cx.txn.scan(&latest, index.tree, Unbounded, Unbounded, Direction::Forward);
        let mut bytes = 0;
        while let Some((key, value)) = cursor.next(&mut cx.txn).await.sql()? {
            cx.spend(1).await?;
            let row = row_of_entry(index, key, value).filter(|(_, row_key)| found.covers(row_key));
            let Some((entry, row_key)) = row else { continue };
            let (entry, part) = match index.is_gin() {
                true => (Entry::Terms, &key[..key.len() - row_key.len()]),
                false => (entry, key),
            };
            let (_, encoded) = found.rows.entry(row_key.to_vec()).or_insert_with(|| {
                bytes += ROW_BYTES + row_key.len();
                (entry, Vec::new())
            });
            if index.is_gin() || encoded.is_empty() {
                encoded.extend_from_slice(part);
                bytes += part.len();
            }
            while bytes > room
                && let Some(freed) = found.narrow(wanted)
            {
                bytes -= freed;
            }
        }
        found.memory.require(bytes)?;
        Ok(found)
    }

    /// Forgets a row other than `wanted`, and returns its size. Earlier rows go first, since most
    /// statements change rows in the order of their keys.
    fn narrow(&mut self, wanted: &[u8]) -> Option<usize> {
        let (row, bound) = match self.rows.first_key_value()?.0[..] < *wanted {
            true => (self.rows.first_entry()?, &mut self.below),
            false => (self.rows.last_entry().filter(|it| it.key() != wanted)?, &mut self.above),
        };
        let (row_key, (_, encoded)) = row.remove_entry();
        Some(ROW_BYTES + bound.insert(row_key).len() + encoded.len())
    }

    fn covers(&self, row_key: &[u8]) -> bool {
        self.below.as_deref().is_none_or(|it| it < row_key)
            && self.above.as_deref().is_none_or(|it| row_key < it)
    }

    /// `None` if the row is outside the range.
    fn get(&self, row_key: &[u8], out: &mut Vec<u8>) -> Option<Entry> {
        let Some((entry, encoded)) = self.rows.get(row_key) else {
            return self.covers(row_key).then_some(Entry::Absent);
        };
        encoded.clone_into(out);
        Some(*entry)
    }
}
