//! Reading a table, directly or through an index.

pub(super) mod foresight;
pub(super) mod gin;
pub(super) mod hashed_scan;
pub(super) mod key_prefixes;
pub(super) mod partitions;
mod seen_rows;
mod skipping;

use std::ops::Bound;

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::Cursor;
use ledgerline_planner::plan::{KeyBound, KeyRange, Scan};
use ledgerline_value::key::{self, Order};
use ledgerline_value::{LARGE_BYTES, Result, Value, datetime, error};

use self::foresight::{
    Foreseen, ROWS_AHEAD, foresee_read, foresee_row_of_entry, foresee_rows_of_keys,
};
use self::gin::Candidates;
use self::key_prefixes::KeyPrefixes;
use self::seen_rows::SeenRows;
use self::skipping::next_first_key;
use super::gather::Patience;
use super::{BATCH_ROWS, Feed, Operator, Rest, Run};
use crate::parallel::Span;
use crate::session::TreeEvent;

/// No key column begins with this, so after a prefix it is above every key with that prefix.
pub(super) const AFTER_ALL: u8 = 0xff;
/// Finding a key costs about as much as reading this many rows in order.
pub(super) const SEEK_ROWS: usize = 16;
/// A scan that has more ranges left is not divided, since each would be a piece, however short.
const MAX_DIVIDED_RANGES: usize = 64;

/// Encodes the range's equalities as one key in `out`. None of them may be over an array.
/// Returns false if no row can match, because a value is null.
pub(super) async fn encode_exact_key(
    range: &KeyRange,
    run: &mut Run<'_>,
    out: &mut Vec<u8>,
) -> Result<bool> {
    out.clear();
    for (term, order) in range.equal.iter().zip(&range.orders) {
        match term.expr() {
            Some(expr) => match eval!(run, expr, &[])? {
                Value::Null => return Ok(false),
                value => key::encode(out, &value, *order),
            },
            None => key::encode(out, &Value::Null, *order),
        }
    }
    Ok(true)
}

/// Encodes the range's inequalities as two suffixes. After any of its [`KeyPrefixes`], they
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
    seen: Option<&mut SeenRows>,
    out: &mut Rows,
) -> Result<()> {
    if !scan.decoder.reads_index() {
        scan.decoder.row(key, value, out)?;
        hold_last(run, value, out)?;
    } else {
        // An index entry gives the row's key. The table is read only if the entry will not do.
        let row_key = scan.decoder.entry(key, value, out)?;
        if scan.decoder.needs_value() || scan.may_have_leftovers {
            let (snapshot, decoder) = (run.state.snapshot(), &scan.decoder);
            let found = run
                .cx
                .txn
                .get_columns(snapshot, decoder.table, row_key, decoder.columns)
                .await
                .sql()?;
            if scan.may_have_leftovers
                && (found.is_none() || seen.is_some_and(|seen| seen.repeats(row_key)))
            {
                // This drops the part of a row that the entry gave.
                out.truncate(out.len());
                return Ok(());
            }
            decode_indexed_row(scan, run, row_key, found.as_deref(), out)?;
        } else {
            scan.decoder.row(row_key, &[], out)?;
        }
    }
    filter_last_row(scan, run, out)
}

/// Completes a row from what the table has under a key that the scan's index gave.
#[inline]
fn decode_indexed_row(
    scan: &Scan,
    run: &Run<'_>,
    key: &[u8],
    value: Option<&[u8]>,
    out: &mut Rows,
) -> Result<()> {
    let value = value.ok_or_else(|| {
        let index = scan.index.as_deref().unwrap_or_default();
        error!(INDEX_CORRUPTED, "index \"{index}\" has an entry for no row")
    })?;
    scan.decoder.row(key, value, out)?;
    hold_last(run, value, out)
}

/// Adds the rows that a GIN index proposes and that pass the filter, until there are enough or no more.
async fn emit_candidates(
    scan: &Scan,
    candidates: &mut Candidates,
    run: &mut Run<'_>,
    out: &mut Rows,
    want: usize,
) -> Result<()> {
    while out.has_room(want)
        && let Some(key) = candidates.next(scan, run, want - out.len()).await?
    {
        let found = run.cx.txn.get(run.state.snapshot(), scan.decoder.table, &key).await;
        // A row leaves behind the terms that a replaced function no longer gives it.
        let Some(row) = found.sql()? else {
            run.cx.spend(SEEK_ROWS).await?;
            continue;
        };
        decode_indexed_row(scan, run, &key, Some(&row), out)?;
        filter_last_row(scan, run, out)?;
        run.cx.spend(SEEK_ROWS).await?;
    }
    Ok(())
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

async fn emit_row_at(
    scan: &Scan,
    run: &mut Run<'_>,
    key: &[u8],
    seen: Option<&mut SeenRows>,
    out: &mut Rows,
) -> Result<()> {
    let snapshot = run.state.snapshot();
    let found =
        run.cx.txn.get_columns(snapshot, scan.tree, key, scan.decoder.columns).await.sql()?;
    run.cx.session.count(scan.tree, TreeEvent::IndexScan, 1);
    let Some(value) = found else { return Ok(()) };
    run.cx.session.count(scan.tree, TreeEvent::IndexRow, 1);
    emit_row(scan, run, key, &value, seen, out).await
}

/// What opening one of the scan's ranges counts as, and what each entry in it does.
fn events_of(scan: &Scan) -> (TreeEvent, TreeEvent) {
    let KeyRange { equal, low, high, .. } = &*scan.range;
    match scan.index.is_none() && equal.is_empty() && low.is_none() && high.is_none() {
        true => (TreeEvent::SeqScan, TreeEvent::SeqRow),
        false => (TreeEvent::IndexScan, TreeEvent::IndexRow),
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
        emit_row_at(scan, run, key, None, out).await
    } else {
        Ok(())
    }
}

pub(super) struct Scanning<'p> {
    scan: &'p Scan,
    started: bool,
    prefixes: KeyPrefixes,
    /// What `prefixes` will be at the start, if the scans of several partitions share them.
    pub shared_prefixes: Option<KeyPrefixes>,
    /// Set while the scan skips through its first key. It has that key's current value, which comes before
    /// each prefix, and is empty at the start.
    first_key: Option<Vec<u8>>,
    suffixes: [Vec<u8>; 2],
    cursor: Option<Cursor>,
    candidates: Option<Box<Candidates>>,
    /// Set if the index may have two entries for a row.
    seen: Option<Box<SeenRows>>,
    foreseen_prefixes: Foreseen,
    /// The table's rows that have been foreseen for the cursor's entries.
    foreseen_rows: Foreseen,
    /// How many of the next prefixes are whole keys whose rows have been foreseen.
    keys_with_rows: usize,
    /// What a [`Feed::Spans`] has still to read, with the next one last.
    spans: Vec<Span>,
    pub patience: Patience,
    rest: Option<Box<Rest>>,
}

impl<'p> Scanning<'p> {
    pub fn new(scan: &'p Scan, feed: Feed<'_>) -> Self {
        Scanning {
            scan,
            started: matches!(feed, Feed::Spans(..)),
            spans: feed.spans().iter().rev().cloned().collect(),
            patience: Patience::of(feed),
            rest: None,
            prefixes: KeyPrefixes::default(),
            shared_prefixes: None,
            first_key: None,
            suffixes: [vec![], vec![]],
            cursor: None,
            candidates: None,
            seen: None,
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
        for (id, expr) in self.scan.invariants.iter() {
            let value = run.eval(expr, &[]).await?;
            run.set_outer(*id, value);
        }
        if self.scan.range.is_gin() {
            run.cx.session.count(self.scan.tree, TreeEvent::IndexScan, 1);
            self.candidates = Box::pin(Candidates::open(self.scan, run)).await?;
            if self.candidates.is_none() {
                self.spans.push(Span::all(self.scan.decoder.table));
            }
            return Ok(());
        }
        if self.scan.may_have_leftovers {
            self.seen = Some(Box::new(SeenRows::new(run.cx)));
        }
        self.prefixes = match self.shared_prefixes.take() {
            Some(shared) => shared,
            None => KeyPrefixes::of(self.scan, run).await?,
        };
        if self.scan.range.skips() && !self.prefixes.unread().is_empty() {
            self.first_key = Some(Vec::new());
        }
        Ok(())
    }

    /// Ends a forward scan of ranges, and adds what it has not read to `rest`.
    pub async fn give_up(
        &mut self,
        run: &mut Run<'_>,
        label: usize,
        rest: &mut Rest,
    ) -> Result<()> {
        if !std::mem::replace(&mut self.started, true) {
            self.start(run).await?;
        }
        let tree = self.scan.tree;
        if let Some((low, high)) = self.cursor.take().and_then(|cursor| cursor.unread()) {
            rest.spans.push(Span { tree, low, high, label });
        }
        while let Some(prefix) = self.prefixes.pop() {
            run.cx.session.count(tree, events_of(self.scan).0, 1);
            let [low, high] = self.suffixes.each_ref().map(|end| [prefix, end].concat());
            rest.spans.push(Span { tree, low, high: Some(high), label });
        }
        Ok(())
    }
}

impl Operator for Scanning<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let scan = self.scan;
        if !std::mem::replace(&mut self.started, true) {
            self.start(run).await?;
        }
        if let Some(candidates) = &mut self.candidates {
            return Box::pin(emit_candidates(scan, candidates, run, out, want)).await;
        }
        let row_cost = if scan.decoder.reads_index() { SEEK_ROWS } else { 1 };
        let reads_rows = scan.decoder.reads_index() && scan.decoder.needs_value();
        while out.has_room(want) {
            if self.patience.has_run_out(run) && self.prefixes.unread().len() <= MAX_DIVIDED_RANGES
            {
                let mut rest = self.rest.take().unwrap_or_default();
                Box::pin(self.give_up(run, 0, &mut rest)).await?;
                self.rest = Some(rest);
            }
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
                    emit_row(scan, run, key, value, self.seen.as_deref_mut(), out).await?;
                }
                // The step that finds the end of the range reads no entry.
                let entries = work / row_cost - usize::from(self.cursor.is_none());
                run.cx.session.count(scan.tree, events_of(scan).1, entries as u64);
                run.cx.spend(work).await?;
                continue;
            }
            if let Some(span) = self.spans.pop() {
                self.cursor = Some(span.scan(run.cx, run.state.snapshot()));
                continue;
            }
            if let Some(current) = &self.first_key
                && (current.is_empty() || self.prefixes.unread().is_empty())
            {
                self.first_key = Box::pin(next_first_key(scan, run, current)).await?;
                self.prefixes.read_again(self.first_key.is_some());
            }
            // Start on the next range. One that is a whole key needs a look-up, and no cursor.
            let unread = if self.first_key.is_some() { &[] } else { self.prefixes.unread() };
            for ahead in self.foreseen_prefixes.advance(run, unread.len().min(want - out.len())) {
                foresee_read(run, scan.tree, &unread[unread.len() - 1 - ahead]);
            }
            if scan.range.exact && reads_rows && unread.len() > 1 && run.cx.txn.expects_misses() {
                let next = unread.iter().rev().take(ROWS_AHEAD.min(want - out.len()));
                self.keys_with_rows +=
                    foresee_rows_of_keys(run, scan, next.skip(self.keys_with_rows));
            }
            self.keys_with_rows = self.keys_with_rows.saturating_sub(1);
            let Some(prefix) = self.prefixes.pop() else { break };
            run.cx.spend(SEEK_ROWS).await?;
            if scan.range.exact {
                emit_row_at(scan, run, prefix, self.seen.as_deref_mut(), out).await?;
                continue;
            }
            run.cx.session.count(scan.tree, events_of(scan).0, 1);
            let first = self.first_key.as_deref().unwrap_or_default();
            let [start, end] = self.suffixes.each_ref().map(|end| [first, prefix, end].concat());
            let low = Bound::Included(&start[..]);
            let high = Bound::Excluded(&end[..]);
            let snapshot = run.state.snapshot();
            self.cursor = Some(run.cx.txn.scan(snapshot, scan.tree, low, high, scan.direction));
        }
        Ok(())
    }

    fn take_rest(&mut self) -> Option<Box<Rest>> {
        self.patience = Patience::Endless;
        self.rest.take()
    }
}
