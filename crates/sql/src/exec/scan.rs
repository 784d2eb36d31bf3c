//! Reading a table, directly or through an index.

use std::ops::Bound;

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::{Cursor, Direction};
use ledgerline_planner::plan::{KeyBound, KeyRange, KeyTerm, Scan};
use ledgerline_value::key::{self, Order};
use ledgerline_value::{LARGE_BYTES, Result, Value, datetime, error};

use super::foresight::{
    Foreseen, ROWS_AHEAD, foresee_read, foresee_row_of_entry, foresee_rows_of_keys,
};
use super::{BATCH_ROWS, Operator, Run};

/// No key column begins with this, so after a prefix it is above every key with that prefix.
const AFTER_ALL: u8 = 0xff;

/// Encodes the range's equalities as one key in `out`. None of them may be over an array.
/// Returns false if no row can match, because a value is null.
pub(super) async fn encode_exact_key(
    range: &KeyRange,
    run: &mut Run<'_>,
    out: &mut Vec<u8>,
) -> Result<bool> {
    out.clear();
    for (term, order) in range.equal.iter().zip(&range.orders) {
        match term {
            KeyTerm::Value(expr) | KeyTerm::Any(expr) => match eval!(run, expr, &[])? {
                Value::Null => return Ok(false),
                value => key::encode(out, &value, *order),
            },
            KeyTerm::Null => key::encode(out, &Value::Null, *order),
        }
    }
    Ok(true)
}

/// Every key prefix that the equalities allow, in the tree's order.
async fn key_prefixes(range: &KeyRange, run: &mut Run<'_>) -> Result<Vec<Vec<u8>>> {
    let mut prefixes = vec![Vec::new()];
    for (term, order) in range.equal.iter().zip(&range.orders) {
        let value = match term {
            KeyTerm::Value(expr) | KeyTerm::Any(expr) => run.eval(expr, &[]).await?,
            KeyTerm::Null => Value::Null,
        };
        match (term, &value) {
            (KeyTerm::Value(_) | KeyTerm::Any(_), Value::Null) => return Ok(Vec::new()),
            (KeyTerm::Any(_), Value::Array(array)) => {
                let items = array.items().iter().filter(|item| !item.is_null());
                let pairs = items.flat_map(|item| prefixes.iter().map(move |p| (p.clone(), item)));
                let extended = pairs.map(|(mut prefix, item)| {
                    key::encode(&mut prefix, item, *order);
                    prefix
                });
                prefixes = extended.collect();
                prefixes.sort_unstable();
                prefixes.dedup();
            }
            _ => prefixes.iter_mut().for_each(|prefix| key::encode(prefix, &value, *order)),
        }
    }
    Ok(prefixes)
}

/// Encodes the range's inequalities as two suffixes. After any prefix from [`key_prefixes`], they
/// make the scan's inclusive start and its exclusive end. `None` if no row can match.
async fn key_suffixes(range: &KeyRange, run: &mut Run<'_>) -> Result<Option<[Vec<u8>; 2]>> {
    let mut ends = [Vec::new(), vec![AFTER_ALL]];
    if range.low.is_none() && range.high.is_none() {
        return Ok(Some(ends));
    }
    let orders = &range.orders[range.equal.len()..];
    // No comparison is true of a null, so the end at which nulls sort stops short of them.
    let at_nulls = &mut ends[usize::from(!orders[0].nulls_first)];
    at_nulls.clear();
    key::encode(at_nulls, &Value::Null, orders[0]);
    at_nulls.extend(orders[0].nulls_first.then_some(AFTER_ALL));

    for (bound, is_high) in [(&range.low, false), (&range.high, true)] {
        let Some(bound) = bound else { continue };
        let is_end = is_high != orders[0].descending;
        match encode_bound(bound, run, orders, is_high).await? {
            Some(bytes) => ends[usize::from(is_end)] = bytes,
            None => return Ok(None),
        }
    }
    Ok((ends[0] < ends[1]).then_some(ends))
}

/// Encodes one end of a range, as a suffix for [`key_suffixes`]. `None` if its first value is null,
/// so that no row can match.
async fn encode_bound(
    bound: &KeyBound,
    run: &mut Run<'_>,
    orders: &[Order],
    is_high: bool,
) -> Result<Option<Vec<u8>>> {
    let mut bytes = Vec::new();
    let mut inclusive = bound.inclusive;
    for (expr, order) in bound.values.iter().zip(orders) {
        match run.eval(expr, &[]).await? {
            Value::Null if bytes.is_empty() => return Ok(None),
            // A comparison of rows is also tested as a filter, so the range may be too wide.
            Value::Null => {
                inclusive = true;
                break;
            }
            mut value => {
                if let Some(ty) = &bound.local {
                    value = datetime::local_bound(&run.cx.env.time_zone, value, ty, is_high);
                }
                key::encode(&mut bytes, &value, *order);
            }
        }
    }
    let is_end = is_high != orders[0].descending;
    bytes.extend((inclusive == is_end).then_some(AFTER_ALL));
    Ok(Some(bytes))
}

/// Adds the row that a tree's entry stands for, if it passes the filter.
#[inline]
async fn emit_row(
    scan: &Scan,
    run: &mut Run<'_>,
    key: &[u8],
    value: &[u8],
    out: &mut Rows,
) -> Result<()> {
    if !scan.decoder.reads_index() {
        scan.decoder.row(key, value, out)?;
        hold_last(run, value, out)?;
    } else {
        // An index entry gives the row's key. The table is read only if the entry will not do.
        let row_key = scan.decoder.entry(key, value, out)?;
        if scan.decoder.needs_value() {
            let (snapshot, decoder) = (run.state.snapshot(), &scan.decoder);
            let found =
                run.cx.txn.get_columns(snapshot, decoder.table, row_key, decoder.columns).await;
            let value = found.sql()?.ok_or_else(|| {
                let index = scan.index.as_deref().unwrap_or_default();
                error!(INDEX_CORRUPTED, "index \"{index}\" has an entry for no row")
            })?;
            scan.decoder.row(row_key, &value, out)?;
            hold_last(run, &value, out)?;
        } else {
            scan.decoder.row(row_key, &[], out)?;
        }
    }
    filter_last_row(scan, run, out)
}

#[inline]
fn filter_last_row(scan: &Scan, run: &Run<'_>, out: &mut Rows) -> Result<()> {
    if let Some(filter) = &scan.filter
        && !filter.holds(&run.scope(out.last()))?
    {
        out.pop();
    }
    Ok(())
}

async fn emit_row_at(scan: &Scan, run: &mut Run<'_>, key: &[u8], out: &mut Rows) -> Result<()> {
    let snapshot = run.state.snapshot();
    match run.cx.txn.get_columns(snapshot, scan.tree, key, scan.decoder.columns).await.sql()? {
        Some(value) => emit_row(scan, run, key, &value, out).await,
        None => Ok(()),
    }
}

/// Counts the values that were just decoded from a large row against the session's memory.
#[inline]
fn hold_last(run: &Run<'_>, stored: &[u8], out: &Rows) -> Result<()> {
    if stored.len() < LARGE_BYTES {
        return Ok(());
    }
    out.last().iter().try_for_each(|value| run.cx.env.holdings.admit(value.clone()).map(drop))
}

/// Runs a scan that [`Scan::is_one_key`], with no operator. `key` is a buffer.
pub async fn read_one(
    run: &mut Run<'_>,
    scan: &Scan,
    key: &mut Vec<u8>,
    out: &mut Rows,
) -> Result<()> {
    if encode_exact_key(&scan.range, run, key).await? {
        emit_row_at(scan, run, key, out).await
    } else {
        Ok(())
    }
}

pub(super) struct Scanning<'p> {
    scan: &'p Scan,
    started: bool,
    /// The key prefixes that are still to be read, with the next one last.
    prefixes: Vec<Vec<u8>>,
    suffixes: [Vec<u8>; 2],
    cursor: Option<Cursor>,
    foreseen_prefixes: Foreseen,
    /// The table's rows that have been foreseen for the cursor's entries.
    foreseen_rows: Foreseen,
    /// How many of the next prefixes are whole keys whose rows have been foreseen.
    keys_with_rows: usize,
}

impl<'p> Scanning<'p> {
    pub fn new(scan: &'p Scan) -> Self {
        Scanning {
            scan,
            started: false,
            prefixes: Vec::new(),
            suffixes: [vec![], vec![]],
            cursor: None,
            foreseen_prefixes: Foreseen::default(),
            foreseen_rows: Foreseen::default(),
            keys_with_rows: 0,
        }
    }

    async fn start(&mut self, run: &mut Run<'_>) -> Result<()> {
        if !self.scan.range.exact {
            let Some(suffixes) = key_suffixes(&self.scan.range, run).await? else { return Ok(()) };
            self.suffixes = suffixes;
        }
        for (id, expr) in &self.scan.invariants {
            let value = run.eval(expr, &[]).await?;
            run.set_outer(*id, value);
        }
        self.prefixes = key_prefixes(&self.scan.range, run).await?;
        if self.scan.direction == Direction::Forward {
            self.prefixes.reverse();
        }
        Ok(())
    }
}

impl Operator for Scanning<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        /// Finding a key costs about as much as reading this many rows in order.
        const SEEK_ROWS: usize = 16;
        let scan = self.scan;
        if !std::mem::replace(&mut self.started, true) {
            self.start(run).await?;
        }
        let row_cost = if scan.decoder.reads_index() { SEEK_ROWS } else { 1 };
        let reads_rows = scan.decoder.reads_index() && scan.decoder.needs_value();
        while out.has_room(want) {
            // Go on with the range that is open.
            if let Some(cursor) = &mut self.cursor {
                let mut work = 0;
                while work < BATCH_ROWS && out.has_room(want) {
                    work += row_cost;
                    if !scan.decoder.reads_index()
                        && let Some((key, value)) = cursor.try_next()
                    {
                        scan.decoder.row(key, value, out)?;
                        hold_last(run, value, out)?;
                        filter_last_row(scan, run, out)?;
                        continue;
                    }
                    if reads_rows && run.cx.txn.expects_misses() {
                        let at_hand = cursor.fill(&mut run.cx.txn).await.sql()?;
                        let rows = self.foreseen_rows.advance(run, at_hand.min(want - out.len()));
                        for entry in rows.filter_map(|it| cursor.peek(it)) {
                            foresee_row_of_entry(run, scan, entry);
                        }
                    }
                    let Some((key, value)) = cursor.next(&mut run.cx.txn).await.sql()? else {
                        self.cursor = None;
                        break;
                    };
                    emit_row(scan, run, key, value, out).await?;
                }
                run.cx.spend(work).await?;
                continue;
            }
            // Start on the next range. One that is a whole key needs a look-up, and no cursor.
            for ahead in
                self.foreseen_prefixes.advance(run, self.prefixes.len().min(want - out.len()))
            {
                foresee_read(run, scan.tree, &self.prefixes[self.prefixes.len() - 1 - ahead]);
            }
            if scan.range.exact
                && reads_rows
                && self.prefixes.len() > 1
                && run.cx.txn.expects_misses()
            {
                let next = self.prefixes.iter().rev().take(ROWS_AHEAD.min(want - out.len()));
                self.keys_with_rows +=
                    foresee_rows_of_keys(run, scan, next.skip(self.keys_with_rows));
            }
            self.keys_with_rows = self.keys_with_rows.saturating_sub(1);
            let Some(prefix) = self.prefixes.pop() else { break };
            run.cx.spend(SEEK_ROWS).await?;
            if scan.range.exact {
                emit_row_at(scan, run, &prefix, out).await?;
                continue;
            }
            let [start, end] = self.suffixes.each_ref().map(|end| [&prefix[..], end].concat());
            let low = Bound::Included(&start[..]);
            let high = Bound::Excluded(&end[..]);
            let snapshot = run.state.snapshot();
            self.cursor = Some(run.cx.txn.scan(snapshot, scan.tree, low, high, scan.direction));
        }
        Ok(())
    }
}
