//! Finding a group's rows: in the overlay and the cache all together, and in storage side by side.

use std::time::Duration;

use futures::future::{try_join, try_join_all};
use ledgerline_log::PageId;
use ledgerline_log::page::{KeyHash, compare_keys};
use ledgerline_log::port::ProbeDepth;

use super::probing::Unproven;
use super::{Group, MAX_BYTES, Row, Source, Span, Stage};
use crate::commit::{RowKey, Written};
use crate::transaction::Transaction;
use crate::transaction::cold_keys::ColdKeys;
use crate::tree::{Arrival, External, Found, Hint, Need, first_uncached_page, lookup_short};
use crate::view::View;
use crate::{Error, Purpose, Result, TreeId};

/// Each later wait is twice as long.
const FIRST_LOCK_WAIT: Duration = Duration::from_millis(1);
/// A row whose descent has stopped so many times is fetched by itself, which no eviction can undo.
const MAX_COLD_LEVELS: usize = 4;
/// How many rows ahead memory is prefetched.
pub(super) const AHEAD: usize = 12;

/// A row, with enough of its key to order it against nearly any other.
#[derive(Clone, Copy)]
pub(super) struct Sorted {
    start: (TreeId, u64, u64),
    pub row: u32,
}

impl Row {
    fn need(&self) -> Need {
        match self.purpose {
            _ if self.needs_leaf => Need::Leaf,
            Purpose::UncheckedWrite => Need::Hint,
            Purpose::Read | Purpose::Insert => Need::Value,
        }
    }

    /// Takes the version that a commit in the overlay wrote.
    #[inline]
    pub(super) fn take_written(&mut self, key: &[u8], written: &Written<'_>, values: &mut Vec<u8>) {
        let value = written.value.as_deref();
        if value.is_some_and(|value| External::is_needed(key, value)) {
            self.stage = Stage::Refused;
            return;
        }
        self.take(Stage::Read, value, (Hint::default(), Source::Commit(written.commit)), values);
    }

    #[inline]
    fn take(&mut self, stage: Stage, value: Option<&[u8]>, from: (Hint, Source), to: &mut Vec<u8>) {
        (self.hint, self.source) = from;
        (self.is_needed, self.needs_leaf) = (false, false);
        self.stage = if to.len() > 2 * MAX_BYTES { Stage::Refused } else { stage };
        self.committed = Span::store(to, value.filter(|_| self.stage == Stage::Read));
    }

    /// Takes what a look-up for the row's need has found in pages. Those may still be latched, so this
    /// must not touch the cache.
    #[inline]
    pub(super) fn take_found(&mut self, found: Arrival<'_>, values: &mut Vec<u8>) {
        let (value, hint, lsn) = match found {
            Arrival::Found { value, hint, lsn } => (value, hint, lsn),
            Arrival::Unusable => return self.stage = Stage::Refused,
            Arrival::Blocked { .. } | Arrival::Unproven { .. } => {
                return (self.stage, self.is_repeat) = (Stage::Cold, false);
            }
            Arrival::Cold { is_repeat } => {
                return (self.stage, self.is_repeat) = (Stage::Cold, is_repeat);
            }
        };
        let stage = if self.need() == Need::Hint { Stage::Located } else { Stage::Read };
        self.take(stage, value, (hint, Source::Pages(lsn)), values);
    }
}

impl Group {
    /// Reads the rows that have been named since the last time, as far as memory has them. It never
    /// waits, and may be called in the middle of a call.
    pub fn read_cached(&mut self) -> Result<()> {
        if self.named.is_empty() {
            return Ok(());
        }
        let Self {
            snapshot,
            rows,
            keys,
            values,
            named,
            descents,
            sorted,
            merged,
            probes,
            cold,
            claims,
            ..
        } = self;
        let snapshot = snapshot.as_ref().expect("the group has begun");
        let (view, overlay) = (&**snapshot.view, snapshot.overlay());
        // Rows that are named for the first time join the order. The others are few.
        let known = sorted.len();
        sorted.extend((known..rows.len()).map(|at| Sorted::of(at, rows[at].key(keys))));
        sorted[known..].sort_unstable_by(|left, right| left.compare(right, rows, keys));
        if known == 0 {
            *merged = sorted.len();
        }
        named.retain(|&at| (at as usize) < known);
        named.extend(sorted[known..].iter().map(|sorted| sorted.row));

        descents.clear();
        for (place, &at) in named.iter().enumerate() {
            if let Some(&later) = named.get(place + AHEAD) {
                view.chunks.iter().for_each(|chunk| chunk.prefetch(rows[later as usize].hash));
            }
            let row = &mut rows[at as usize];
            if row.stage != Stage::Named {
                continue;
            }
            let key = row.key(keys);
            if let Some(written) = overlay.find(key)? {
                row.take_written(key.key, &written, values);
            } else {
                let start = row.key.start as usize;
                descents.add(at, row.tree, start..start + key.key.len(), row.purpose);
            }
        }
        named.clear();
        let (mut unproven, mut parents) = (Vec::new(), Vec::new());
        let claims_parents = !self.is_read_only && view.base.cache.lacks_inner_pages();
        descents.run(&view.base, self.is_read_only, keys, |at, arrival| {
            let row = &mut rows[at as usize];
            if claims_parents {
                parents.extend(arrival.page_needed_again());
            }
            if let Arrival::Unproven { leaf, hint, lsn } = arrival
                && !row.tree.is_built_in()
            {
                let key = KeyHash::of(row.key(keys).key);
                unproven.push(Unproven { row: at, leaf, key, hint, lsn });
            }
            if let Arrival::Blocked { page } = arrival {
                probes.blocked.push((at, page));
            }
            row.take_found(arrival, values);
            if row.stage == Stage::Cold {
                cold.found += 1;
                cold.found_late += usize::from((1..=at as usize).contains(&known));
            }
        });
        claims.extend(view.base.cache.claim(parents.into_iter()));
        let depth = if cold.may_overtake { ProbeDepth::Filter } else { ProbeDepth::Leaf };
        probes.send(view, unproven, depth, rows);
        Ok(())
    }

    /// Fetches the rows that calls have found cold, all in one round trip, and gives the holders of busy
    /// rows a moment to finish. It first frees the group's
    /// locks and forgets its calls, so commit those that can go on. The future may be dropped.
    /// After [`Group::let_calls_overtake`], some of the rows may take another call of this.
    pub async fn read_needed(&mut self, txn: &mut Transaction) -> Result<()> {
        self.unlock();
        self.forget_calls();
        let bytes = self.bytes();
        let memory = self.memory.get_or_insert_with(|| txn.client.account().charge());
        memory.cover(bytes).map_err(Error::OutOfMemory)?;
        // A group takes no place in a lock's queue, where it would keep the next groups out.
        if self.rows.iter().any(|row| row.is_locked_out) {
            let (host, pause) =
                (&txn.client.engine().host, FIRST_LOCK_WAIT * (1 << self.lock_waits));
            host.runtime.sleep_until(host.now() + pause).await;
            self.rows.iter_mut().for_each(|row| row.is_locked_out = false);
            self.lock_waits += 1;
        }
        if !self.is_read_only {
            self.catch_up(txn)?;
        }
        self.read_cached()?;
        // Rows that lack inner pages are overtaken only once, since they have a probe to wait for after that.
        let is_first = !std::mem::replace(&mut self.cold.has_fetched, true);
        let overtakes = is_first && self.cold.may_overtake && self.probes.are_needed(&self.rows);
        if !self.is_read_only && !overtakes {
            self.pass_inner_pages(txn).await?;
        }
        let Self { snapshot, rows, keys, values, probes, cold, .. } = self;
        let view = &**snapshot.as_ref().expect("the group has begun").view;
        let (cache, all) = (&view.base.cache, |_| true);
        let Some(answers) = probes.answers(cache, rows) else {
            return fetch_needed(view, rows, keys, values, all).await;
        };
        if cold.may_overtake {
            let mut asked = ask_for_pages(view, rows, keys);
            answers.await?.settle(cache, rows, keys, values)?;
            // Only the leaves that have come by now are used.
            asked.retain(|&(_, page)| cache.peek(page, |frame| frame.page.level()) == Some(0));
            return self.fetch_arrived(txn, &asked).await;
        }
        let (answers, ()) = try_join(answers, fetch_needed(view, rows, keys, values, all)).await?;
        if !answers.settle(cache, rows, keys, values)? {
            fetch_needed(view, rows, keys, values, all).await?;
        }
        Ok(())
    }

    /// Reads the rows whose leaves have come, from a new snapshot, since their parents have changed meanwhile.
    async fn fetch_arrived(
        &mut self,
        txn: &mut Transaction,
        arrived: &[(usize, PageId)],
    ) -> Result<()> {
        if arrived.is_empty() {
            return Ok(());
        }
        if !self.is_read_only {
            self.catch_up(txn)?;
        }
        let Self { snapshot, rows, keys, values, .. } = self;
        let view = &**snapshot.as_ref().expect("the group has begun").view;
        let has_arrived = |at| arrived.binary_search_by_key(&at, |&(row, _)| row).is_ok();
        fetch_needed(view, rows, keys, values, has_arrived).await
    }

    /// Loads the inner pages at which the needed rows' descents have stopped, and starts those again from a new
    /// snapshot. A busy parent that has just come is newer than the old one, for which each of its keys would
    /// have to read it once more.
    async fn pass_inner_pages(&mut self, txn: &mut Transaction) -> Result<()> {
        for _ in 0..MAX_COLD_LEVELS {
            let is_awaited =
                |row: &Row| row.is_needed && row.stage == Stage::Cold && !row.needs_leaf;
            let mut blocked = std::mem::take(&mut self.probes.blocked);
            blocked.retain(|&(at, _)| is_awaited(&self.rows[at as usize]));
            if blocked.is_empty() {
                break;
            }
            blocked.sort_unstable_by_key(|&(_, page)| page);
            let cache =
                self.snapshot.as_ref().expect("the group has begun").view.base.cache.clone();
            let mut loads = Vec::new();
            for rows in blocked.chunk_by(|left, right| left.1 == right.1) {
                loads.push(cache.load(rows[0].1, false));
            }
            try_join_all(loads).await?;
            self.catch_up(txn)?;
            for (at, _) in blocked {
                let row = &mut self.rows[at as usize];
                if is_awaited(row) {
                    row.stage = Stage::Named;
                    self.named.push(at);
                }
            }
            self.read_cached()?;
        }
        Ok(())
    }

    /// If the cache has begun to evict, asks it to keep the leaves that the applier will need.
    pub(super) fn hold_leaves(&self) {
        let cache = &self.snapshot.as_ref().expect("the group has begun").view.base.cache;
        if cache.turnover() > 0 {
            let written = self.rows.iter().filter(|row| row.used.is_written);
            written.filter_map(|row| row.hint.searched_leaf()).for_each(|leaf| cache.hold(leaf));
        }
    }

    /// Puts all of `sorted` in order. Each read has left a sorted run in it.
    pub(super) fn merge_runs(&mut self) {
        let Self { sorted, rows, keys, merged, .. } = self;
        if std::mem::replace(merged, sorted.len()) != sorted.len() {
            sorted.sort_by(|left, right| left.compare(right, rows, keys));
        }
    }
}

/// Sends for the first page that each needed row lacks, and gives those with the rows' places, in order.
fn ask_for_pages(view: &View, rows: &[Row], keys: &[u8]) -> Vec<(usize, PageId)> {
    let ask = |(at, row): (usize, &Row)| {
        let page = first_uncached_page(&view.base, row.tree, row.key(keys).key)?;
        view.base.cache.prefetch(page);
        Some((at, page))
    };
    rows.iter().enumerate().filter(|(_, row)| row.is_awaited()).filter_map(ask).collect()
}

async fn fetch_needed(
    view: &View,
    rows: &mut [Row],
    keys: &[u8],
    values: &mut Vec<u8>,
    is_due: impl Fn(usize) -> bool,
) -> Result<()> {
    let needed = rows.iter_mut().enumerate().filter(|(at, row)| row.is_awaited() && is_due(*at));
    let mut needed: Vec<_> = needed.map(|(_, row)| row).collect();
    let fetches = needed.iter().map(|row| fetch(view, row.key(keys), row.need(), row.purpose));
    let fetched = try_join_all(fetches.collect::<Vec<_>>()).await?;
    for (row, found) in needed.iter_mut().zip(fetched) {
        row.take_found(Arrival::of(&found), values);
    }
    Ok(())
}

/// Gives `None` for a value that is too long for its leaf.
async fn fetch(
    view: &View,
    row: RowKey<'_>,
    need: Need,
    purpose: Purpose,
) -> Result<Option<Found>> {
    if need == Need::Value
        && let Some(absent) = ColdKeys::probe_once(view, row, purpose).await?
    {
        return Ok(Some(absent));
    }
    let found = lookup_short(need, &view.base, row.tree, row.key).await?;
    if let Some(found) = found.as_ref().filter(|_| need == Need::Value) {
        view.base.cache.count_cold_lookup(row.tree, purpose, found.value.is_none());
    }
    Ok(found)
}

impl Sorted {
    #[inline]
    fn of(at: usize, row: RowKey<'_>) -> Self {
        let mut start = [0; 16];
        let length = row.key.len().min(start.len());
        start[..length].copy_from_slice(&row.key[..length]);
        let start = u128::from_be_bytes(start);
        Self { start: (row.tree, (start >> 64) as u64, start as u64), row: at as u32 }
    }

    #[inline]
    fn compare(&self, other: &Self, rows: &[Row], keys: &[u8]) -> std::cmp::Ordering {
        let key = |sorted: &Self| rows[sorted.row as usize].key(keys).key;
        self.start.cmp(&other.start).then_with(|| compare_keys(key(self), key(other)))
    }
}
