//! Merging a spilled commit's rows with one leaf's into new pages, of which only a few are in memory
//! at a time.

use std::ops::Bound::{Excluded, Unbounded};

use ledgerline_log::Page;
use ledgerline_log::page::{CAPACITY, Cell};

use super::{NewLeaf, Shadower};
use crate::spill::{Merged, Record, Value, successor};
use crate::tree::fill::LoadFill;
use crate::tree::split::FILL_BYTES;
use crate::tree::summary::{Detail, SummaryFormat, summarize};
use crate::tree::{External, Rows, TreeId};
use crate::{Error, Key, Result};

/// A page is cut off the front once so much is waiting. What is left at the end is then enough to be
/// spread evenly, so no page comes out nearly empty.
const MAX_WAITING_BYTES: usize = 2 * FILL_BYTES;
/// Deletes fill no page, and so never wait for the log.
const ROWS_BETWEEN_YIELDS: usize = 1024;

/// The new pages for one leaf, and the cells that are not in one yet.
struct Output {
    tree: TreeId,
    detail: Detail,
    format: SummaryFormat,
    pages: Vec<NewLeaf>,
    waiting: Rows,
    /// For each waiting cell, whether it is from the old leaf.
    is_old: Vec<bool>,
    /// What they would take in a page.
    bytes: usize,
}

impl Output {
    fn push(&mut self, cell: Cell<'_>, is_old: bool) {
        self.waiting.push(cell);
        self.is_old.push(is_old);
        self.bytes += cell.size();
    }
}

impl Shadower {
    /// Builds the replacement at `index` from `leaf` and the next rows of its tree below `end`.
    pub(super) async fn replace(
        &mut self,
        index: usize,
        leaf: &Page,
        end: Option<&[u8]>,
        rows: &mut Merged<'_>,
        format: SummaryFormat,
    ) -> Result<()> {
        let tree = self.replacements[index].tree;
        let detail = Detail::without_window(rows.record().is_some_and(|row| row.is_checked));
        let (pages, waiting, is_old) = Default::default();
        let mut output = Output { tree, detail, format, pages, waiting, is_old, bytes: 0 };
        let (mut slot, mut load) = (0, LoadFill::default());
        let mut freed = Vec::new();
        self.next_serial += 1;
        self.work += 1;

        // Merge the leaf's cells with the commit's rows, in key order.
        for step in 1.. {
            if output.bytes > MAX_WAITING_BYTES {
                let key = |nth| output.waiting.iter().nth(nth).map_or(&[][..], |it| it.key);
                let fill = load.bytes(key(0), key(1), format.columns);
                self.cut_page(&mut output, fill, fill).await?;
            }
            if step % ROWS_BETWEEN_YIELDS == 0 {
                self.supply.steps.client.pause().await?;
            }
            let belongs =
                |row: &Record<'_>| row.tree == tree && end.is_none_or(|end| row.key < end);
            let old = (slot < leaf.len()).then(|| leaf.cell(slot));
            let comes_first = |row: &Record<'_>| old.is_none_or(|old| row.key <= old.key);
            let Some(row) = rows.record().filter(belongs).filter(comes_first) else {
                let Some(old) = old else { break };
                output.push(old, true);
                slot += 1;
                continue;
            };
            // The commit's row comes next. An earlier pass may have made the pages that start with
            // it.
            let limit = old.map(|old| old.key).or(end);
            if let Some(last_key) = self.reuse(&mut output, row.key, limit).await? {
                rows.skip_to(tree, &successor(&last_key))?;
                continue;
            }
            // Otherwise write the row, in the place of any old one with its key.
            if let Some(overwritten) = old.filter(|old| old.key == row.key) {
                slot += 1;
                if overwritten.external {
                    freed.push(External::decode(overwritten.value)?.extent());
                }
            }
            match row.value.map(Value::read).transpose()?.as_deref() {
                Some(value) if External::is_needed(row.key, value) => {
                    let external = self.supply.log_value(value).await?;
                    self.work += external.extent().pages as usize;
                    let reference = external.encode();
                    output.push(Cell { key: row.key, value: &reference, external: true }, false);
                }
                Some(value) => output.push(Cell::new(row.key, value), false),
                None => {}
            }
            rows.advance_key()?;
        }
        self.spread_waiting(&mut output).await?;
        output.pages.shrink_to_fit();
        let replacement = &mut self.replacements[index];
        replacement.pages = output.pages;
        replacement.freed = freed;
        Ok(())
    }

    /// Takes over the pages of an earlier pass that start at `key` and end below `limit`, which is not
    /// above the old leaf's next row. Returns their last key, if there are any.
    async fn reuse(
        &mut self,
        output: &mut Output,
        key: &[u8],
        limit: Option<&[u8]>,
    ) -> Result<Option<Key>> {
        if self.reusable.is_empty() {
            return Ok(None);
        }
        let fits = |page: &NewLeaf| limit.is_none_or(|limit| &page.last_key[..] < limit);
        let mut name = (output.tree, Key::from_slice(key));
        if !self.reusable.get(&name).is_some_and(fits) {
            return Ok(None);
        }
        self.spread_waiting(output).await?;
        self.next_serial += 1;
        loop {
            let page = self.reusable.remove(&name).expect("it has just been found");
            let serial = page.serial;
            let last_key = page.last_key.clone();
            output.pages.push(page);
            match self.reusable.range((Excluded(&name), Unbounded)).next() {
                Some((next, page)) if page.serial == serial + 1 && fits(page) => {
                    name = next.clone()
                }
                _ => return Ok(Some(last_key)),
            }
        }
    }

    /// Spreads all waiting cells evenly over as few pages as leave room to grow, or puts them in one.
    async fn spread_waiting(&mut self, output: &mut Output) -> Result<()> {
        while output.bytes > 0 {
            let pages =
                if output.bytes <= CAPACITY { 1 } else { output.bytes.div_ceil(FILL_BYTES) };
            self.cut_page(output, output.bytes.div_ceil(pages), CAPACITY).await?;
        }
        Ok(())
    }

    /// Makes a page of the first waiting cells. It stops once they have `enough` bytes, or before they
    /// would have more than `most`.
    async fn cut_page(&mut self, output: &mut Output, enough: usize, most: usize) -> Result<()> {
        let id = self.supply.take(1).await?;
        // Take the page's cells from the front of those that are waiting.
        let waiting = std::mem::take(&mut output.waiting);
        let mut cells = Vec::new();
        let mut rest = waiting.iter().peekable();
        let mut bytes = 0;
        while bytes < enough
            && let Some(cell) = rest.next_if(|cell| bytes + cell.size() <= most)
        {
            bytes += cell.size();
            cells.push(cell);
        }
        rest.for_each(|cell| output.waiting.push(cell));
        output.bytes -= bytes;

        // Note what the page holds, which decides whether a later pass can keep it.
        let mut externals = Vec::new();
        let mut has_old_rows = false;
        for (cell, is_old) in cells.iter().zip(output.is_old.drain(..cells.len())) {
            has_old_rows |= is_old;
            if cell.external && !is_old {
                externals.push(External::decode(cell.value)?.extent());
            }
        }
        let detail = match output.waiting.iter().next() {
            Some(next) => output.detail.before(next.key, &cells, output.format.columns),
            None => output.detail,
        };
        // Record the page, charge for it, and log it.
        let page = NewLeaf {
            id,
            first_key: Key::from_slice(cells[0].key),
            last_key: Key::from_slice(cells[cells.len() - 1].key),
            summary: summarize(&cells, detail, output.format)[..].into(),
            externals: externals.into(),
            has_old_rows,
            serial: self.next_serial,
        };
        self.next_serial += 1;
        self.work += 1;
        self.bytes += page.memory();
        self.count_linked_page()?;
        output.pages.push(page);
        self.supply.records.format(id, output.tree.0, 0, &cells);
        self.memory.cover_with_overdraft(self.bytes).map_err(Error::OutOfMemory)?;
        self.supply.log_if_full().await
    }
}
