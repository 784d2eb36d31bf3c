//! Range scans: a leaf's rows, with the overlay and the transaction's own writes laid over them.

use std::ops::Bound::{self, Included};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::page::Cell;

use super::{Source, Transaction};
use crate::commit::{RowKey, keys_in};
use crate::tree::{Direction, External, KeyRange, Rows, Scan};
use crate::{Blob, Key, Result, Snapshot, TreeId};

/// A cursor copies rows a window at a time. The first window is small, as many scans stop early.
const FIRST_WINDOW_ROWS: usize = 16;
const MAX_WINDOW_ROWS: usize = 1024;
/// Ends a window that takes large values from buffered writes.
const MAX_WINDOW_BYTES: usize = 1 << 20;
/// Each renewal starts the descent and the prefetching afresh, so it is not made for every window.
const RENEW_EVERY: Duration = Duration::from_millis(250);

pub struct Cursor {
    snapshot: Snapshot,
    tree: TreeId,
    direction: Direction,
    whole: KeyRange,
    /// What has not been copied yet.
    rest: Option<KeyRange>,
    scan: Scan,
    /// The keys that the overlay's small commits wrote. This is `None` until the first read.
    overlay_keys: Option<Vec<Key>>,
    limit: usize,
    rows: Rows,
    position: usize,
    /// The current row's value, if that is external.
    external: Blob,
    noted: Option<usize>,
    /// When the snapshot is next replaced, if it ever is.
    renew_at: Option<Instant>,
}

impl Transaction {
    /// Returns a snapshot of the newest commits, with those of its own writes that `snapshot` has.
    pub fn renew(&mut self, snapshot: &Snapshot) -> Result<Snapshot> {
        Ok(Snapshot { stamp: snapshot.stamp, ..self.latest()? })
    }

    pub fn scan(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        low: Bound<&[u8]>,
        high: Bound<&[u8]>,
        direction: Direction,
    ) -> Cursor {
        let whole = KeyRange { low: low.map(Key::from_slice), high: high.map(Key::from_slice) };
        // Rows that were spilled are in commits that the snapshot may not have. If either test
        // fails, the cursor keeps the snapshot, and its first read reports why.
        let own = self.owns(tree)
            && self.check_not_newer(snapshot, tree).is_ok()
            && self.refresh().is_ok();
        Cursor {
            snapshot: if own { self.newest(snapshot.stamp) } else { snapshot.clone() },
            tree,
            direction,
            rest: (!whole.is_empty()).then(|| whole.clone()),
            whole,
            scan: Scan::new(tree, direction),
            overlay_keys: None,
            limit: FIRST_WINDOW_ROWS,
            rows: Rows::default(),
            position: 0,
            external: Blob::new(),
            noted: None,
            renew_at: None,
        }
    }
}

impl Cursor {
    /// Makes the scan move on to the newest commits as it goes, so that no amount of log can end it (R6).
    /// The caller's locks must keep other writers out of the tree, and its snapshot must be from
    /// [`Transaction::latest`] under those locks. The rows are then the same.
    pub fn keep_renewing(&mut self, transaction: &Transaction) {
        self.renew_at = Some(transaction.client.engine().host.now() + RENEW_EVERY);
    }

    /// Says that the scan will not stop early, so that it reads ahead at once.
    pub fn expect_to_read_all(&mut self) {
        self.limit = MAX_WINDOW_ROWS;
        self.scan.expect_many_leaves();
    }

    /// Returns the keys that a forward scan has not given yet, as the lowest and the first beyond them, or
    /// `None` if it has ended.
    pub fn unread(&self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        let just_above = |key: &Key| [key, &[0][..]].concat();
        let low = match (self.rows.get(self.position), &self.rest) {
            (Some(row), _) => row.key.to_vec(),
            (None, rest) => match &rest.as_ref()?.low {
                Included(key) => key.to_vec(),
                Bound::Excluded(key) => just_above(key),
                Bound::Unbounded => Vec::new(),
            },
        };
        let high = match &self.whole.high {
            Included(key) => Some(just_above(key)),
            Bound::Excluded(key) => Some(key.to_vec()),
            Bound::Unbounded => None,
        };
        Some((low, high))
    }

    /// The one that the last row was read with.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    fn renew_if_due(&mut self, transaction: &mut Transaction) -> Result<()> {
        if self.renew_at.is_some_and(|due| due <= transaction.client.engine().host.now()) {
            self.snapshot = transaction.renew(&self.snapshot)?;
            (self.scan, self.overlay_keys) = (Scan::new(self.tree, self.direction), None);
            self.keep_renewing(transaction);
        }
        Ok(())
    }

    /// Returns the next key and value. It neither suspends nor allocates, except between pages.
    #[inline]
    pub async fn next(&mut self, transaction: &mut Transaction) -> Result<Option<(&[u8], &[u8])>> {
        if !self.is_ready() && !Box::pin(self.prepare(transaction)).await? {
            return Ok(None);
        }
        let row = self.rows.get(self.position).expect("just prepared");
        self.position += 1;
        Ok(Some((row.key, if row.external { &self.external } else { row.value })))
    }

    /// Returns the next row if it is at hand. `None` means that `next` must be asked.
    #[inline]
    pub fn try_next(&mut self) -> Option<(&[u8], &[u8])> {
        let row = self.rows.get(self.position).filter(|row| !row.external)?;
        self.position += 1;
        Some((row.key, row.value))
    }

    /// Makes the next row ready, if there is one, and says how many rows are at hand.
    pub async fn fill(&mut self, transaction: &mut Transaction) -> Result<usize> {
        if self.position == self.rows.len() {
            Box::pin(self.prepare(transaction)).await?;
        }
        Ok(self.rows.len() - self.position)
    }

    /// Returns the row that is so far after the next one, if it is at hand.
    pub fn peek(&self, distance: usize) -> Option<(&[u8], &[u8])> {
        let row = self.rows.get(self.position + distance).filter(|row| !row.external)?;
        Some((row.key, row.value))
    }

    /// Whether `try_next` would give a row.
    #[inline]
    pub fn is_ready(&self) -> bool {
        self.rows.get(self.position).is_some_and(|row| !row.external)
    }

    /// Makes the next row ready, reading a window or an external value if need be. Returns false at
    /// the end of the scan.
    async fn prepare(&mut self, transaction: &mut Transaction) -> Result<bool> {
        loop {
            if let Some(row) = self.rows.get(self.position) {
                if row.external {
                    let base = &self.snapshot.view.base;
                    let value = Box::pin(External::decode(row.value)?.read(base)).await?;
                    let row = RowKey::new(self.tree, row.key);
                    let stamp = self.snapshot.stamp;
                    let value = transaction.with_own_increments(row, Some(value), stamp)?;
                    self.external = value.expect("an increment deletes nothing");
                }
                return Ok(true);
            }
            let Some(rest) = self.rest.clone() else { return Ok(false) };
            if transaction.has_run_long(1 + self.rows.len() as u32 / 8) {
                transaction.pause().await?;
            }
            self.renew_if_due(transaction)?;
            self.read_window(transaction, rest).await?;
        }
    }

    /// Copies the next rows of `rest` from the pages, and lays the overlay and the transaction's
    /// own writes over them.
    async fn read_window(&mut self, transaction: &mut Transaction, rest: KeyRange) -> Result<()> {
        if self.overlay_keys.is_none() {
            if self.snapshot.fixed {
                Box::pin(transaction.check_tree_is_in(&self.snapshot, self.tree)).await?;
            }
            self.overlay_keys = Some(self.snapshot.overlay().small_keys(self.tree, &rest));
        }
        self.rows.clear();
        self.position = 0;
        let mut window = rest.clone();
        self.scan.read(&self.snapshot.view.base, &mut window, self.limit, &mut self.rows).await?;
        transaction.depend_on_range(self.tree, &window, self.scan.lsn);

        let written = self.written_keys(transaction, &mut window)?;
        if !written.is_empty() {
            self.lay_over(transaction, &written, &mut window)?;
        }
        if transaction.increments.has_any_in(self.tree) {
            self.add_own_increments(transaction)?;
        }
        self.rest = rest.after(&window, self.direction);
        self.limit = (self.limit * 4).min(MAX_WINDOW_ROWS);
        if self.snapshot.fixed {
            let mut read = self.whole.clone();
            *read.far_end(self.direction) = window.far_end(self.direction).clone();
            transaction.note_range(self.tree, read, &mut self.noted);
        } else {
            transaction.note_guarded_range(self.tree, &window);
        }
        Ok(())
    }

    /// Adds the transaction's increments to the window's rows. An external value gets them when it
    /// is read.
    fn add_own_increments(&mut self, transaction: &mut Transaction) -> Result<()> {
        for row in std::mem::take(&mut self.rows).iter() {
            let value = (!row.external).then(|| Blob::from_slice(row.value));
            let key = RowKey::new(self.tree, row.key);
            match transaction.with_own_increments(key, value, self.snapshot.stamp)? {
                Some(value) => self.rows.push(Cell::new(row.key, &value)),
                None => self.rows.push(row),
            }
        }
        Ok(())
    }

    /// Lists the keys in the window that may differ from the pages, in the order of the scan. If
    /// there are many, the window ends early.
    fn written_keys(
        &self,
        transaction: &mut Transaction,
        window: &mut KeyRange,
    ) -> Result<Vec<Key>> {
        let direction = self.direction;
        let limit = self.limit;
        let mut keys = Vec::new();
        let small = self.overlay_keys.as_deref().unwrap_or_default();
        keys_in((small.len(), |at| &small[at][..]), window, direction, limit, &mut keys);
        self.snapshot.overlay().large_keys(self.tree, window, direction, limit, &mut keys)?;
        if self.snapshot.stamp > 0 && !window.is_empty() {
            if let Some(spill) = transaction.writes.spilled() {
                spill.keys(
                    (self.tree, self.snapshot.stamp),
                    window,
                    direction,
                    limit,
                    &mut keys,
                )?;
            }
            let own = transaction.writes.ordered_keys(self.tree, self.snapshot.stamp);
            let own = own.range::<[u8], _>(window.bounds());
            match direction {
                Direction::Forward => keys.extend(own.take(limit).cloned()),
                Direction::Backward => keys.extend(own.rev().take(limit).cloned()),
            }
        }
        keys.sort();
        keys.dedup();
        if direction == Direction::Backward {
            keys.reverse();
        }
        if let Some(last) = keys.get(limit - 1) {
            *window.far_end(direction) = Included(last.clone());
            keys.truncate(limit);
        }
        Ok(keys)
    }

    /// Merges the newer versions of `keys` into the rows that were copied from the pages.
    fn lay_over(
        &mut self,
        transaction: &mut Transaction,
        keys: &[Key],
        window: &mut KeyRange,
    ) -> Result<()> {
        let from_pages = std::mem::take(&mut self.rows);
        let mut from_pages = from_pages.iter().peekable();
        for key in keys {
            // Pass on the pages' rows that come before this key.
            let comes_first = |row: &Cell<'_>| match self.direction {
                Direction::Forward => row.key < &key[..],
                Direction::Backward => row.key > &key[..],
            };
            while let Some(row) = from_pages.next_if(comes_first) {
                self.rows.push(row);
            }
            // The transaction's own write hides the overlay's, and either hides the page's row.
            let row = RowKey::new(self.tree, key);
            let value = if let Some(write) = transaction.writes.find(row, self.snapshot.stamp)? {
                write.value
            } else if let Some(written) = self.snapshot.overlay().find(row)? {
                transaction.depend_on(row, Source::Commit(written.commit));
                written.value
            } else {
                continue;
            };
            from_pages.next_if(|row| row.key == &key[..]);
            if let Some(value) = value {
                self.rows.push(Cell::new(key, &value));
            }
            if self.rows.bytes() > MAX_WINDOW_BYTES {
                *window.far_end(self.direction) = Included(key.clone());
                break;
            }
        }
        from_pages.take_while(|row| window.contains(row.key)).for_each(|row| self.rows.push(row));
        Ok(())
    }
}
