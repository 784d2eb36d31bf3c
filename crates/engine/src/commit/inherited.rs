//! A clone's first change to a page. Its storage lacks the page, which is therefore logged whole first (R29).
//!
//! The image goes in an earlier batch than the change, so it adds nothing to the size of a round's last batch.
//! It has the cells that the page had anyway, so a cut may keep it or not, and the cache need not know of it.
//!
//! Every batch passes [`Inherited::check`] on its way to the log. So a record that [`Inherited::note_round`] has
//! not seen stops the writer, and cannot leave storage with a page that it is unable to rebuild.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Lsn, Malformed, Page, PageId, Record};
use rustc_hash::FxHashMap;

use super::reclaim::persist;
use super::{Task, Writer, Writes};
use crate::Result;
use crate::cache::Cache;
use crate::tree::{Records, bitmaps_below};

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
    /// The images that this round logs for pages which were changed without one.
    overdue: Option<Records>,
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

    /// Has this round log the page whole, as it was before the round.
    pub fn add_overdue(&mut self, id: PageId, page: &Page) {
        add_image(self.overdue.get_or_insert_default(), id, page);
    }

    /// Takes note of all the records of a round, and of those that go `ahead` of it. None may have been applied.
    pub fn note_round<'a>(
        &mut self,
        ahead: Option<&Records>,
        records: impl Iterator<Item = Record<'a>>,
    ) {
        if self.upto == Some(Lsn::ZERO) {
            return;
        } else if self.logged.len() > MOST_WORDS {
            self.logged.clear();
        }
        let mut note = |Record { page, change }: Record<'_>| {
            let (word, bit) = (self.logged.entry(page.0 / 64).or_default(), 1 << (page.0 % 64));
            if *word & bit == 0 && !starts_afresh(change) {
                self.suspects.push(page);
            }
            *word |= bit;
        };
        ahead.into_iter().flat_map(Records::iter).for_each(&mut note);
        records.for_each(note);
    }

    /// Fails unless storage will be able to apply each of a batch's records.
    pub fn check(&self, records: &[Record<'_>]) -> Result<()> {
        let is_noted = |page: PageId| {
            self.logged.get(&(page.0 / 64)).is_some_and(|word| word & 1 << (page.0 % 64) != 0)
        };
        let fits = |record: &Record<'_>| {
            starts_afresh(record.change) || self.suspects.is_empty() && is_noted(record.page)
        };
        if self.upto == Some(Lsn::ZERO) || records.iter().all(fits) {
            return Ok(());
        }
        Err(Malformed("batch, which changes a clone's page that may have no image").into())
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
            return Ok(self.overdue.take());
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
            if let Some(page) = page {
                add_image(&mut images, id, &page);
            }
        }
        self.in_flight.push_back((Lsn::MAX, images.bytes()));
        Ok(Some(images))
    }
}

fn add_image(images: &mut Records, id: PageId, page: &Page) {
    let cells = Vec::from_iter((0..page.len()).map(|slot| page.cell(slot)));
    images.format(id, page.tree(), page.level(), &cells);
}

/// Logs whole each of a clone's maps of free pages that release 0.3.0 changed without an image. Until then every
/// read of one needs the parent's archive, and its group can get no base in the clone's own.
pub(super) async fn restore_missing_images(writer: Arc<Writer>, cache: Arc<Cache>) {
    if !cache.inherited_upto().await.is_ok_and(|upto| upto > Lsn::ZERO) {
        return;
    }
    for id in bitmaps_below(writer.log.usable_pages()) {
        let restore = || async {
            let base = writer.newest_base()?;
            if !base.check_stored(id).answer().await? {
                // All commits would wait behind the applier, if that were the first to ask the parent.
                base.read(id, |_| ()).await?;
                writer
                    .progress
                    .applied(writer.order_task(Task::LogWhole(id), Writes::default())?)
                    .await?;
                tracing::warn!(
                    page = id.0,
                    "a map of free pages lacked its image, which is now logged"
                );
            }
            Ok(())
        };
        persist(&writer, "a map of free pages may lack its image", restore).await;
        if writer.progress.is_deposed() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_log::page::sample_change;

    use super::*;

    #[test]
    fn a_change_is_refused_until_its_page_has_been_seen_to() {
        let mut inherited = Inherited { upto: Some(Lsn(1)), ..Inherited::default() };
        let (format, change) = (sample_change(true, b"a"), sample_change(false, b"a"));
        let [format, change] = [&format, &change].map(|change| Record { page: PageId(70), change });
        assert!(inherited.check(&[format]).is_ok());
        assert!(inherited.check(&[change]).is_err());
        inherited.note_round(None, [change].into_iter());
        assert!(inherited.check(&[change]).is_err());
        inherited.suspects.clear();
        assert!(inherited.check(&[change]).is_ok());
    }
}
