//! A clone's first change to a page. Its storage lacks the page, which is therefore logged whole first (R29).
//!
//! The image goes in an earlier batch than the change, so it adds nothing to the size of a round's last batch.
//! It has the cells that the page had anyway, so a cut may keep it or not, and the cache need not know of it.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, PageId, Record};
use rustc_hash::FxHashMap;

use super::Writer;
use crate::Result;
use crate::cache::Cache;
use crate::tree::Records;

/// So many pages are fetched side by side, and logged in one step.
const STEP_PAGES: usize = 128;
/// Bounds the images that are not yet durable (R3).
const MOST_BYTES_IN_FLIGHT: usize = 8 << 20;
/// Bounds what is remembered of the pages that are the clone's own. One that is forgotten may cost a read.
const MOST_WORDS: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Inherited {
    /// The parent's last batch, or zero in a volume that is no clone. It is unknown until the first round.
    upto: Option<Lsn>,
    /// A bit for each page that this term has logged, in words of 64 pages.
    logged: FxHashMap<u64, u64>,
    /// The pages of this round that may have to be logged whole.
    suspects: Vec<PageId>,
    /// The last batch and the size of each step that may not be durable.
    in_flight: VecDeque<(Lsn, usize)>,
}

impl Inherited {
    pub async fn is_clone(&mut self, cache: &Cache) -> Result<bool> {
        if self.upto.is_none() {
            self.upto = Some(cache.inherited_upto().await?);
        }
        Ok(self.upto > Some(Lsn::ZERO))
    }

    /// Takes note of all the records of a round, none of which may have been applied.
    pub fn note_round<'a>(&mut self, records: impl Iterator<Item = Record<'a>>) {
        if self.upto == Some(Lsn::ZERO) {
            return;
        } else if self.logged.len() > MOST_WORDS {
            self.logged.clear();
        }
        for Record { page, change } in records {
            let (word, bit) = (self.logged.entry(page.0 / 64).or_default(), 1 << (page.0 % 64));
            if *word & bit == 0 && !starts_afresh(change) {
                self.suspects.push(page);
            }
            *word |= bit;
        }
    }

    /// Returns the next images that the round needs. Those that it gave before are in batches up to `shipped`.
    pub async fn next_images(
        &mut self,
        (writer, cache): (&Writer, &Arc<Cache>),
        shipped: Lsn,
    ) -> Result<Option<Records>> {
        if let Some((last @ Lsn::MAX, _)) = self.in_flight.back_mut() {
            *last = shipped;
        }
        if self.suspects.is_empty() {
            return Ok(None);
        }
        self.in_flight.retain(|&(last, _)| last > writer.progress.durable_lsn());
        while self.in_flight.iter().map(|it| it.1).sum::<usize>() > MOST_BYTES_IN_FLIGHT
            && let Some((oldest, _)) = self.in_flight.pop_front()
        {
            writer.progress.until(|| writer.progress.durable_lsn() >= oldest).await?;
        }
        let upto = self.upto.expect("a round is planned before it is shipped");
        let ids = self.suspects.split_off(self.suspects.len().saturating_sub(STEP_PAGES));
        let reads = Vec::from_iter(ids.iter().map(|&id| cache.page_if_inherited(id, upto)));
        let pages: Vec<_> = stream::iter(reads).buffered(STEP_PAGES).try_collect().await?;
        let mut images = Records::default();
        for (id, page) in ids.into_iter().zip(pages) {
            let Some(page) = page else { continue };
            let cells = Vec::from_iter((0..page.len()).map(|slot| page.cell(slot)));
            images.format(id, page.tree(), page.level(), &cells);
        }
        self.in_flight.push_back((Lsn::MAX, images.bytes()));
        Ok(Some(images))
    }
}
