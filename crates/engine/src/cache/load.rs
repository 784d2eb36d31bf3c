//! Cache misses.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_log::{Page, PageId, ReadPoint};
use tokio::sync::oneshot;

use super::in_flight::LateRecord;
use super::{Cache, Entry, Frame, State};
use crate::{Error, Result, wait_until};

const RETRY: Duration = Duration::from_millis(20);
/// A replica reads at most this many pages, this often, that nobody has asked it for: 1,600 a
/// second, so that fifteen cold replicas together are no storm for storage.
pub(super) const WARMING_PAGES: usize = 16;
const WARMING_EVERY: Duration = Duration::from_millis(10);

/// Stands in for a page that is on its way.
///
/// It is in place before the read point is chosen, and a replica moves that point before it applies
/// a batch. So each batch is in the page that arrives, or in `missed`, or on the writer among the
/// records that were in flight when the point was chosen.
pub(super) struct Load {
    /// Tells this load from a later one, should this one be called off.
    identity: Arc<()>,
    pub missed: Vec<LateRecord>,
    /// Dropped once there is something new to look at.
    waiters: Vec<oneshot::Sender<Error>>,
    pinned: u32,
}

impl Cache {
    /// Brings a page in. It may be gone again by the time the caller looks.
    pub async fn load(self: &Arc<Self>, id: PageId, pin: bool) -> Result<()> {
        let (waiter, outcome) = oneshot::channel();
        self.start_load(id, Some(waiter), pin);
        outcome.await.map_or(Ok(()), Err)
    }

    /// Like `load`, but outlasts an outage: an ordered commit cannot be given up.
    pub async fn load_for_applier(self: &Arc<Self>, id: PageId) -> Result<()> {
        match self.load(id, true).await {
            _ if self.is_closed() => return Err(Error::Deposed),
            Err(Error::Unavailable { .. } | Error::SnapshotTooOld) => self.host.sleep(RETRY).await,
            outcome => outcome?,
        }
        Ok(())
    }

    pub fn prefetch(self: &Arc<Self>, id: PageId) {
        if self.peek(id, |_| ()).is_none() {
            self.start_load(id, None, false);
        }
    }

    /// Pins the page too, or a batch larger than the cache would lose it again before its turn.
    pub fn prefetch_for_applier(self: &Arc<Self>, id: PageId) {
        if self.peek_and_pin(id, |_| ()).is_none() {
            self.start_load(id, None, true);
        }
    }

    /// Fills a replica's free room with pages that the writer is changing. Otherwise one that has
    /// few readers, or has been restarted or deposed, would take over with a cold cache.
    pub(super) fn warm(self: &Arc<Self>, changed: &[PageId]) {
        if changed.is_empty() || !self.has_room() {
            return;
        }
        let (now, mut next) = (self.host.now(), self.next_warming.lock());
        if now >= *next {
            *next = now + WARMING_EVERY;
            changed.iter().for_each(|&id| self.start_load(id, None, false));
        }
    }

    /// Reads a page for one reader, around the cache.
    pub(super) async fn read_at(&self, id: PageId, point: ReadPoint) -> Result<Page> {
        wait_until(&self.progress, || match self.durable() >= point.lsn() {
            true => Some(Ok(())),
            false => self.is_closed().then_some(Err(Error::Deposed)),
        })
        .await?;
        self.fetch(id, point).await
    }

    async fn fetch(&self, id: PageId, point: ReadPoint) -> Result<Page> {
        self.counters.cache_misses.inc();
        let page = self.pages.read(id, point).await?;
        page.check()?;
        Ok(page)
    }

    fn start_load(self: &Arc<Self>, id: PageId, waiter: Option<oneshot::Sender<Error>>, pin: bool) {
        let pinned = if pin { self.round.load(Relaxed) } else { 0 };
        let mut bucket = self.bucket(id).write();
        if self.is_closed() {
            return;
        }
        if let Some(entry) = bucket.iter_mut().find(|entry| entry.id == id) {
            if let State::Loading(load) = &mut entry.state {
                load.waiters.extend(waiter);
                load.pinned = load.pinned.max(pinned);
            }
            return;
        }
        let identity = Arc::new(());
        let waiters = waiter.into_iter().collect();
        let load = Load { identity: identity.clone(), missed: Vec::new(), waiters, pinned };
        bucket.push(Entry { id, state: State::Loading(Box::new(load)) });
        drop(bucket);

        // In a task of its own, so that a reader that gives up does not strand the others.
        let cache = self.clone();
        self.host.spawn(async move {
            let (point, in_flight) = cache.miss_source.lock().plan_read(id);
            if cache.is_closed() {
                return;
            }
            let page = cache.fetch(id, point).await;
            cache.make_room(1);
            cache.finish_load(id, &identity, page, &in_flight);
        });
    }

    fn finish_load(
        &self,
        id: PageId,
        identity: &Arc<()>,
        page: Result<Page>,
        in_flight: &[LateRecord],
    ) {
        let mut bucket = self.bucket(id).write();
        let ours = |entry: &Entry| matches!(&entry.state, State::Loading(load) if Arc::ptr_eq(&load.identity, identity));
        let Some(index) = bucket.iter().position(ours) else { return };
        let State::Loading(load) = bucket.swap_remove(index).state else { return };
        let frame = page.and_then(|page| {
            let mut frame = Frame::new(page, load.pinned);
            // A record that is in both lists is applied once, as the page then has its LSN.
            for (lsn, change) in in_flight.iter().chain(&load.missed) {
                self.apply_to(&mut frame, (*lsn, self.undo.take_turn()), change)?;
            }
            Ok(frame)
        });
        match frame {
            Ok(frame) => {
                bucket.push(Entry { id, state: State::Ready(frame) });
                self.count_frame(id);
                drop(bucket);
            }
            Err(error) => load.waiters.into_iter().for_each(|waiter| _ = waiter.send(error)),
        }
    }
}
