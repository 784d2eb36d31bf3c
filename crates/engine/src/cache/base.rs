//! Pages as of one batch. In order of cost: the cached page, if it has not changed since; a copy of
//! it with later changes undone; a read from storage.

use std::sync::Arc;

use ledgerline_log::{Lsn, Page, PageId, ReadPoint};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::Cache;
use crate::{Error, Result};

/// Bounds the memory of a long snapshot.
const MAX_KEPT_PAGES: usize = 256;

pub(crate) struct Base {
    pub cache: Arc<Cache>,
    pub point: ReadPoint,
    /// Old versions that were costly to get, for the snapshots that share this base.
    kept: Mutex<FxHashMap<PageId, Arc<Page>>>,
}

/// A page that a scan will soon want.
pub(crate) struct Ahead(oneshot::Receiver<Result<Page>>);

impl Ahead {
    pub async fn page(self) -> Result<Page> {
        self.0.await.unwrap_or(Err(Error::Deposed))
    }
}

impl Base {
    pub fn new(cache: Arc<Cache>, point: ReadPoint) -> Arc<Self> {
        Arc::new(Self { cache, point, kept: Mutex::default() })
    }

    /// Holds nothing back in storage, and can read nothing.
    pub fn nowhere(cache: Arc<Cache>) -> Arc<Self> {
        Self::new(cache, ReadPoint(Arc::default()))
    }

    #[inline]
    pub fn lsn(&self) -> Lsn {
        self.point.lsn()
    }

    /// Calls `read` once.
    #[inline]
    pub async fn read<R>(&self, id: PageId, mut read: impl FnMut(&Page) -> R) -> Result<R> {
        match self.read_unchanged(id, &mut read) {
            Some(answer) => Ok(answer),
            None => Box::pin(self.read_slowly(id, read)).await,
        }
    }

    /// Starts reading a page for a scan, unless `read` will find it. A scan fills free room in the
    /// cache, but evicts nothing.
    pub fn read_ahead(&self, id: PageId) -> Option<Ahead> {
        match self.cache.peek(id, |frame| frame.page.lsn() <= self.lsn()) {
            Some(true) => return None,
            None if self.cache.has_room() && !self.cache.is_closed() => {
                self.cache.prefetch(id);
                return None;
            }
            _ => {}
        }
        let (sender, receiver) = oneshot::channel();
        if let Some(page) = self.rewind(id) {
            _ = sender.send(Ok(page));
        } else {
            let (cache, point) = (self.cache.clone(), self.point.clone());
            self.cache.host.spawn(async move { _ = sender.send(cache.read_at(id, point).await) });
        }
        Some(Ahead(receiver))
    }

    #[inline]
    fn read_unchanged<R>(&self, id: PageId, read: &mut impl FnMut(&Page) -> R) -> Option<R> {
        self.cache.peek(id, |frame| (frame.page.lsn() <= self.lsn()).then(|| read(&frame.page)))?
    }

    async fn read_slowly<R>(&self, id: PageId, mut read: impl FnMut(&Page) -> R) -> Result<R> {
        let kept = self.kept.lock().get(&id).cloned();
        if let Some(page) = kept {
            return Ok(read(&page));
        }
        if self.cache.peek(id, |_| ()).is_none() {
            self.cache.load(id, false).await?;
            if let Some(answer) = self.read_unchanged(id, &mut read) {
                return Ok(answer);
            }
        }
        let page = match self.rewind(id) {
            Some(page) => page,
            None => self.cache.read_at(id, self.point.clone()).await?,
        };
        let answer = read(&page);
        self.keep(id, page);
        Ok(answer)
    }

    fn rewind(&self, id: PageId) -> Option<Page> {
        let (page, link) = self.cache.peek(id, |frame| (frame.page.clone(), frame.undo))?;
        self.cache.undo.rewind(id, page, link, self.lsn())
    }

    fn keep(&self, id: PageId, page: Page) {
        let mut kept = self.kept.lock();
        if kept.len() >= MAX_KEPT_PAGES {
            let mut room = MAX_KEPT_PAGES * 3 / 4;
            kept.retain(|_, page| {
                let stays = room > 0 && page.level() > 0;
                room -= usize::from(stays);
                stays
            });
        }
        kept.insert(id, Arc::new(page));
    }
}
