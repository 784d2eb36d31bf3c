//! Pages as of one batch. In order of cost: the cached page, if it has not changed since; a copy of
//! it with later changes undone; a read from storage.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use ledgerline_log::{Lsn, PAGE_SIZE, Page, PageId, ReadPoint};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::Cache;
use crate::usage::{self, WaitEvent};
use crate::{Error, Result, TreeId};

/// Bounds the memory of a long snapshot.
const MAX_KEPT_PAGES: usize = 256;
/// Bounds that of all snapshots together, at 128 MB, since no budget is charged for it.
const MAX_KEPT_PAGES_IN_ALL: usize = 16 << 10;
/// A base may keep this many whatever the others keep. They fit in its connection's first megabyte.
const LEAST_KEPT_PAGES: usize = 16;
const TOP_SLOTS: usize = 64;
/// After this many batches the slots start empty, so that trees no longer in use give theirs up.
const TOP_LIFETIME: u64 = 256;

pub(crate) struct Base {
    pub cache: Arc<Cache>,
    pub point: ReadPoint,
    /// Old versions that were costly to get, for the snapshots that share this base.
    kept: Mutex<FxHashMap<PageId, Arc<Page>>>,
    /// Copies of pages near the top of a tree. Every descent passes through those, and would
    /// otherwise take their latches' cache lines from every other core.
    tops: [OnceLock<(PageId, Arc<Page>)>; TOP_SLOTS],
}

/// A page that a scan will soon want, or another answer of storage's.
pub(crate) struct Ahead<T = Page>(oneshot::Receiver<Result<T>>);

impl Ahead<bool> {
    pub async fn answer(self) -> Result<bool> {
        WaitEvent::Page.during(self.0).await.unwrap_or(Err(Error::Deposed))
    }
}

impl Ahead {
    pub async fn page(self) -> Result<Page> {
        usage::count_page_use();
        WaitEvent::Page.during(self.0).await.unwrap_or(Err(Error::Deposed))
    }
}

impl Cache {
    /// Returns the LSN of the oldest base. It only says when undo records need not be kept, and a
    /// snapshot that lacks them reads from storage.
    #[inline]
    pub(super) fn oldest_base(&self) -> Lsn {
        Lsn(self.oldest_base.load(Relaxed))
    }

    /// What the old versions take that bases keep beside the cache.
    pub fn kept_bytes(&self) -> usize {
        self.tally.kept_pages.load(Relaxed) * PAGE_SIZE
    }

    fn count_base(&self, lsn: Lsn, is_new: bool) {
        let mut bases = self.bases.lock();
        match bases.binary_search(&lsn) {
            Ok(at) | Err(at) if is_new && lsn > Lsn::ZERO => bases.insert(at, lsn),
            Ok(at) if !is_new => _ = bases.remove(at),
            _ => {}
        }
        self.oldest_base.store(bases.first().map_or(0, |oldest| oldest.0), Relaxed);
    }
}

impl Drop for Base {
    fn drop(&mut self) {
        self.cache.count_base(self.lsn(), false);
        self.cache.tally.kept_pages.fetch_sub(self.kept.get_mut().len(), Relaxed);
    }
}

impl Base {
    pub fn new(cache: Arc<Cache>, point: ReadPoint) -> Arc<Self> {
        let tops = [const { OnceLock::new() }; TOP_SLOTS];
        cache.count_base(point.lsn(), true);
        Arc::new(Self { cache, point, kept: Mutex::default(), tops })
    }

    /// Returns the base for a later batch, which has just been applied to the same cache.
    pub fn advance(&self, point: ReadPoint) -> Arc<Self> {
        let next = Self::new(self.cache.clone(), point);
        if next.lsn().0 / TOP_LIFETIME == self.lsn().0 / TOP_LIFETIME {
            let tops = self.tops.iter().filter_map(OnceLock::get);
            tops.for_each(|(id, _)| self.cache.prefetch_bucket(*id));
            for (old, new) in self.tops.iter().zip(&next.tops) {
                if let Some((id, page)) = old.get()
                    && self.cache.peek(*id, |frame| frame.page.lsn()) == Some(page.lsn())
                {
                    _ = new.set((*id, page.clone()));
                }
            }
        }
        next
    }

    #[inline]
    pub fn top(&self, id: PageId) -> Option<&Page> {
        let (held, page) = self.tops[id.0 as usize % TOP_SLOTS].get()?;
        (*held == id).then_some(page)
    }

    /// Keeps a copy of the page, if it is near the top of its tree and this base can use it. `page`
    /// must be the cached version.
    #[inline]
    pub fn offer_top(&self, id: PageId, page: &Page) {
        let is_root = TreeId(page.tree()).root() == id;
        if page.level().saturating_add(is_root.into()) >= 2 && page.lsn() <= self.lsn() {
            let slot = &self.tops[id.0 as usize % TOP_SLOTS];
            slot.get_or_init(|| (id, Arc::new(page.clone())));
        }
    }

    /// Holds nothing back in storage, and can read nothing.
    pub fn nowhere(cache: Arc<Cache>) -> Arc<Self> {
        Self::new(cache, ReadPoint(Arc::default()))
    }

    #[inline]
    pub fn lsn(&self) -> Lsn {
        self.point.lsn()
    }

    /// Calls `read` once, with the page as it was at this base's batch.
    #[inline]
    pub async fn read<R>(&self, id: PageId, mut read: impl FnMut(&Page) -> R) -> Result<R> {
        usage::count_page_use();
        match self.read_unchanged(id, &mut read) {
            Some(answer) => Ok(answer),
            None => Box::pin(self.read_slowly(id, read)).await,
        }
    }

    /// Says whether storage can rebuild the page, which a cached copy does not show. It begins at once.
    pub fn check_stored(&self, id: PageId) -> Ahead<bool> {
        let (cache, point) = (self.cache.clone(), self.point.clone());
        let (sender, outcome) = oneshot::channel();
        self.cache.host.spawn(async move { _ = sender.send(cache.check_stored(id, point).await) });
        Ahead(outcome)
    }

    /// Starts reading a page for a scan, unless `read` will find it. A scan fills free room in the
    /// cache, but evicts nothing, and packed pages stay so until it comes to them.
    pub fn read_ahead(&self, id: PageId) -> Option<Ahead> {
        match self.cache.lsn_of(id) {
            Some(lsn) if lsn <= self.lsn() => return None,
            None if self.cache.has_room() && !self.cache.is_closed() => {
                self.cache.prefetch(id);
                return None;
            }
            _ => {}
        }
        let (mut sender, receiver) = oneshot::channel();
        if let Some(page) = self.rewind(id) {
            _ = sender.send(Ok(page));
        } else {
            usage::count_page_read();
            let cache = self.cache.clone();
            let point = self.point.clone();
            self.cache.host.spawn(async move {
                // A scan that ends early drops its reads, so that those still queued are not sent.
                let page = tokio::select! {
                    biased;
                    () = sender.closed() => return,
                    page = cache.read_at(id, point) => page,
                };
                _ = sender.send(page);
            });
        }
        Some(Ahead(receiver))
    }

    #[inline]
    pub fn read_unchanged<R>(&self, id: PageId, read: &mut impl FnMut(&Page) -> R) -> Option<R> {
        if let Some(page) = self.top(id) {
            return Some(read(page));
        }
        self.cache.peek(id, |frame| {
            let answer = (frame.page.lsn() <= self.lsn()).then(|| read(&frame.page));
            self.offer_top(id, &frame.page);
            answer
        })?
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
        self.cache.undo.rewind(page, link, self.lsn())
    }

    fn keep(&self, id: PageId, page: Page) {
        let (mut kept, kept_in_all) = (self.kept.lock(), &self.cache.tally.kept_pages);
        let before = kept.len();
        let may_grow = kept_in_all.load(Relaxed) < MAX_KEPT_PAGES_IN_ALL;
        if before >= if may_grow { MAX_KEPT_PAGES } else { LEAST_KEPT_PAGES } {
            let mut room = before * 3 / 4;
            kept.retain(|_, page| {
                let stays = room > 0 && page.level() > 0;
                room -= usize::from(stays);
                stays
            });
        }
        kept.insert(id, Arc::new(page));
        kept_in_all.fetch_add(kept.len().wrapping_sub(before), Relaxed);
    }
}
