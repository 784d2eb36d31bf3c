//! Finds the pages that a clone still shares with its parent. Their LSNs show it (R29).

use ledgerline_log::{Lsn, PAGE_SIZE, Page, PageId};

use super::Cache;
use super::load::{RELOADS, checked};
use crate::{Error, Result};

impl Cache {
    /// Returns the last batch of the volume's parent, or zero if the volume is no clone.
    pub async fn inherited_upto(&self) -> Result<Lsn> {
        self.outlasting_outages(|| async {
            let durable = self.miss_source.lock().durable.clone();
            Ok(self.pages.inherited_upto(durable).await?)
        })
        .await
    }

    /// Returns the most bytes that changes to so many pages can log ahead of themselves.
    pub async fn room_for_images(&self, pages: usize) -> Result<u64> {
        let is_clone = self.inherited_upto().await? > Lsn::ZERO;
        Ok(if is_clone { (pages * PAGE_SIZE) as u64 } else { 0 })
    }

    /// Returns the page if the parent wrote it last. The applier calls this while it applies nothing.
    pub async fn page_if_inherited(&self, id: PageId, upto: Lsn) -> Result<Option<Page>> {
        let is_inherited = |page: &Page| page.lsn() != Lsn::ZERO && page.lsn() <= upto;
        let cached = self.peek(id, |frame| is_inherited(&frame.page).then(|| frame.page.clone()));
        if let Some(answer) = cached {
            return Ok(answer);
        }
        self.outlasting_outages(|| async {
            // Each record of a page that is not cached is durable, or is listed as in flight.
            let (durable, in_flight) = self.miss_source.lock().plan_read(id);
            if !in_flight.is_empty() {
                return Ok(None);
            }
            Ok(Some(checked(self.pages.read(id, durable).await?)?).filter(is_inherited))
        })
        .await
    }

    /// Repeats a read, since an ordered commit cannot be given up.
    async fn outlasting_outages<T, Read: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> Read,
    ) -> Result<T> {
        let mut backoff = RELOADS;
        loop {
            match read().await {
                _ if self.is_closed() => return Err(Error::Deposed),
                Err(Error::Unavailable { .. } | Error::SnapshotTooOld) => {
                    self.host.sleep(backoff.pause(self.host.random())).await
                }
                outcome => return outcome,
            }
        }
    }
}
