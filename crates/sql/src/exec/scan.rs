//! Reading a table, directly or through an index.

use std::ops::Bound;

use ledgerline_engine::{Cursor, Direction};
use ledgerline_value::key::{self, Order};
use ledgerline_value::{LARGE_BYTES, Result, Value, datetime, error};

use super::{BATCH_ROWS, Operator, Run};
use crate::plan::{KeyBound, KeyRange, KeyTerm, Scan};
use crate::{EngineResult, Rows};

/// No key column begins with this, so after a prefix it is above every key with that prefix.
const AFTER_ALL: u8 = 0xff;

impl KeyRange {
    /// Encodes the equalities, of which none is over an array. False if no row can match.
    pub(super) async fn encode(&self, run: &mut Run<'_>, out: &mut Vec<u8>) -> Result<bool> {
        out.clear();
        for (term, order) in self.equal.iter().zip(&self.orders) {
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
    async fn prefixes(&self, run: &mut Run<'_>) -> Result<Vec<Vec<u8>>> {
        let mut prefixes = vec![Vec::new()];
        for (term, order) in self.equal.iter().zip(&self.orders) {
            let value = match term {
                KeyTerm::Value(expr) | KeyTerm::Any(expr) => run.eval(expr, &[]).await?,
                KeyTerm::Null => Value::Null,
            };
            match (term, &value) {
                (KeyTerm::Value(_) | KeyTerm::Any(_), Value::Null) => return Ok(Vec::new()),
                (KeyTerm::Any(_), Value::Array(array)) => {
                    let items = array.items().iter().filter(|item| !item.is_null());
                    let pairs =
                        items.flat_map(|item| prefixes.iter().map(move |p| (p.clone(), item)));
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

    /// What follows a prefix in the first key that is in range, and in the first that is past it.
    /// `None` if no row can match.
    async fn suffixes(&self, run: &mut Run<'_>) -> Result<Option<[Vec<u8>; 2]>> {
        let mut ends = [Vec::new(), vec![AFTER_ALL]];
        if self.low.is_none() && self.high.is_none() {
            return Ok(Some(ends));
        }
        let orders = &self.orders[self.equal.len()..];
        // No comparison is true of a null.
        let at_nulls = &mut ends[usize::from(!orders[0].nulls_first)];
        at_nulls.clear();
        key::encode(at_nulls, &Value::Null, orders[0]);
        at_nulls.extend(orders[0].nulls_first.then_some(AFTER_ALL));

        for (bound, is_high) in [(&self.low, false), (&self.high, true)] {
            let Some(bound) = bound else { continue };
            let is_end = is_high != orders[0].descending;
            match bound.encode(run, orders, is_high).await? {
                Some(bytes) => ends[usize::from(is_end)] = bytes,
                None => return Ok(None),
            }
        }
        Ok((ends[0] < ends[1]).then_some(ends))
    }
}

impl KeyBound {
    async fn encode(
        &self,
        run: &mut Run<'_>,
        orders: &[Order],
        is_high: bool,
    ) -> Result<Option<Vec<u8>>> {
        let (mut bytes, mut inclusive) = (Vec::new(), self.inclusive);
        for (expr, order) in self.values.iter().zip(orders) {
            match run.eval(expr, &[]).await? {
                Value::Null if bytes.is_empty() => return Ok(None),
                // A comparison of rows is also tested as a filter, so the range may be too wide.
                Value::Null => {
                    inclusive = true;
                    break;
                }
                mut value => {
                    if let Some(ty) = &self.local {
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
}

impl Scan {
    /// Adds the row that a tree's entry stands for, if it passes the filter.
    #[inline]
    async fn emit(
        &self,
        run: &mut Run<'_>,
        key: &[u8],
        value: &[u8],
        out: &mut Rows,
    ) -> Result<()> {
        if !self.decoder.reads_index() {
            self.decoder.row(key, value, out)?;
            hold_last(run, value, out)?;
        } else {
            let row_key = self.decoder.entry(key, value, out)?;
            if self.decoder.needs_value() {
                let found = run.cx.txn.get(run.state.snapshot(), self.decoder.table, row_key);
                let value = found.await.sql()?.ok_or_else(|| {
                    let index = self.index.as_deref().unwrap_or_default();
                    error!(INDEX_CORRUPTED, "index \"{index}\" has an entry for no row")
                })?;
                self.decoder.row(row_key, &value, out)?;
                hold_last(run, &value, out)?;
            } else {
                self.decoder.row(row_key, &[], out)?;
            }
        }
        self.filter_last(run, out)
    }

    #[inline]
    fn filter_last(&self, run: &Run<'_>, out: &mut Rows) -> Result<()> {
        if let Some(filter) = &self.filter
            && !filter.holds(&run.scope(out.last()))?
        {
            out.pop();
        }
        Ok(())
    }

    async fn emit_at(&self, run: &mut Run<'_>, key: &[u8], out: &mut Rows) -> Result<()> {
        match run.cx.txn.get(run.state.snapshot(), self.tree, key).await.sql()? {
            Some(value) => self.emit(run, key, &value, out).await,
            None => Ok(()),
        }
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
    if scan.range.encode(run, key).await? { scan.emit_at(run, key, out).await } else { Ok(()) }
}

pub(super) struct Scanning<'p> {
    scan: &'p Scan,
    started: bool,
    /// Those still to be read, the next one last.
    prefixes: Vec<Vec<u8>>,
    suffixes: [Vec<u8>; 2],
    cursor: Option<Cursor>,
}

impl<'p> Scanning<'p> {
    pub fn new(scan: &'p Scan) -> Self {
        Scanning {
            scan,
            started: false,
            prefixes: Vec::new(),
            suffixes: [vec![], vec![]],
            cursor: None,
        }
    }

    async fn start(&mut self, run: &mut Run<'_>) -> Result<()> {
        if !self.scan.range.exact {
            let Some(suffixes) = self.scan.range.suffixes(run).await? else { return Ok(()) };
            self.suffixes = suffixes;
        }
        for (id, expr) in &self.scan.invariants {
            let value = run.eval(expr, &[]).await?;
            run.set_outer(*id, value);
        }
        self.prefixes = self.scan.range.prefixes(run).await?;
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
        while out.has_room(want) {
            if let Some(cursor) = &mut self.cursor {
                let mut work = 0;
                while work < BATCH_ROWS && out.has_room(want) {
                    work += row_cost;
                    if !scan.decoder.reads_index()
                        && let Some((key, value)) = cursor.try_next()
                    {
                        scan.decoder.row(key, value, out)?;
                        hold_last(run, value, out)?;
                        scan.filter_last(run, out)?;
                        continue;
                    }
                    let Some((key, value)) = cursor.next(&mut run.cx.txn).await.sql()? else {
                        self.cursor = None;
                        break;
                    };
                    scan.emit(run, key, value, out).await?;
                }
                run.cx.spend(work).await?;
                continue;
            }
            let Some(prefix) = self.prefixes.pop() else { break };
            run.cx.spend(SEEK_ROWS).await?;
            if scan.range.exact {
                scan.emit_at(run, &prefix, out).await?;
                continue;
            }
            let [start, end] = self.suffixes.each_ref().map(|end| [&prefix[..], end].concat());
            let (low, high) = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
            let snapshot = run.state.snapshot();
            self.cursor = Some(run.cx.txn.scan(snapshot, scan.tree, low, high, scan.direction));
        }
        Ok(())
    }
}
