//! Cache misses.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use ledgerline_host::Backoff;
use ledgerline_log::port::{PageRequest, ReadError, Recipient};
use ledgerline_log::{Page, PageId, ReadPoint};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::in_flight::LateRecord;
use super::usage::Class;
use super::{Cache, Entry, Frame, State};
use crate::usage::{self, WaitEvent};
use crate::{Error, Result, wait_until};

/// All commits wait for the applier, so its pauses stay short. It has few reads under way.
pub(super) const RELOADS: Backoff =
    Backoff::new(Duration::from_millis(20), Duration::from_millis(320));
/// Reading ahead stops while this fraction of the cache is on its way, or this many pages if that is more.
const READ_AHEAD_SHARE: usize = 16;
const LEAST_READ_AHEAD: usize = 8;
/// In a volume of so many times the cache, a leaf is seldom wanted again before it is evicted.
const LARGE_VOLUME_CACHES: usize = 16;

/// Stands in for a page that is on its way.
///
/// It is in place before the read point is chosen, and a replica moves that point before it applies
/// a batch. So each batch is in the page that arrives, or in `missed`, or on the writer among the
/// records that were in flight when the point was chosen.
#[derive(Default)]
pub(super) struct Load {
    /// Who wants the page. It also tells this load from a later one, should this one be called off.
    demand: Arc<Demand>,
    pub missed: Vec<LateRecord>,
    /// Each waiter is sent the read's error, or is woken by its sender being dropped, to look
    /// again.
    waiters: SmallVec<[oneshot::Sender<Error>; 1]>,
    pinned: u32,
}

impl Drop for Load {
    fn drop(&mut self) {
        self.demand.is_over.store(true, Relaxed);
    }
}

/// Who wants a page that is on its way. The volume asks while the read is queued, without the latch.
#[derive(Default)]
struct Demand {
    /// How many have begun to wait, and how many of those have stopped.
    arrived: AtomicU32,
    left: AtomicU32,
    /// The applier wants the page.
    is_urgent: AtomicBool,
    /// The placeholder is gone, so there is nowhere to put the page.
    is_over: AtomicBool,
}

impl Demand {
    /// Returns whether the page is still wanted. A page that was sent for ahead of time has no
    /// waiter yet, and is wanted all the same.
    fn is_wanted(&self) -> bool {
        let left = self.left.load(Relaxed);
        let arrived = self.arrived.load(Relaxed);
        let all_have_left = arrived > 0 && left >= arrived;
        !self.is_over.load(Relaxed) && (!all_have_left || self.is_urgent.load(Relaxed))
    }
}

/// Counts a waiter as gone when its future is dropped.
struct Waiting(Arc<Demand>);

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.left.fetch_add(1, Relaxed);
    }
}

/// One request to storage for a [`Load`].
struct Miss {
    cache: Arc<Cache>,
    id: PageId,
    demand: Arc<Demand>,
    /// The page's records that were not durable at the request's read point.
    in_flight: Vec<LateRecord>,
}

impl Drop for Miss {
    fn drop(&mut self) {
        self.cache.tally.requests.fetch_sub(1, Relaxed);
    }
}

impl Recipient for Miss {
    fn is_waiting(&self) -> bool {
        self.demand.is_wanted()
    }

    fn receive(self: Box<Self>, outcome: Result<Page, ReadError>) {
        self.cache.finish_load(&self, outcome);
    }
}

impl Cache {
    /// Brings a page in. It may be gone again by the time the caller looks.
    pub async fn load(self: &Arc<Self>, id: PageId, pin: bool) -> Result<()> {
        let (waiter, outcome) = oneshot::channel();
        let _waiting = self.start_load(id, Some(waiter), pin).map(Waiting);
        self.wait_for_storage(outcome).await.map_or(Ok(()), Err)
    }

    /// Awaits storage's answer, and counts the wait unless the answer had come already.
    pub async fn wait_for_storage<T>(&self, answer: impl Future<Output = T>) -> T {
        let (mut answer, mut began) = (pin!(WaitEvent::Page.during(answer)), None);
        let noting_start = poll_fn(|task| {
            let polled = answer.as_mut().poll(task);
            if polled.is_pending() {
                began.get_or_insert_with(|| self.host.now());
            }
            polled
        });
        let answer = noting_start.await;
        if let Some(began) = began {
            self.counters.storage_waits.observe(self.host.now().since(began));
        }
        answer
    }

    /// Works like `load`, but outlasts an outage: an ordered commit cannot be given up.
    pub async fn load_for_applier(self: &Arc<Self>, id: PageId) -> Result<()> {
        let mut backoff = RELOADS;
        loop {
            let began = self.host.now();
            let outcome = self.load(id, true).await;
            self.counters.stages.add_page_wait(self.host.now().since(began));
            match outcome {
                _ if self.is_closed() => return Err(Error::Deposed),
                Err(Error::Unavailable { .. } | Error::SnapshotTooOld) => {
                    self.host.sleep(backoff.pause(self.host.random())).await
                }
                outcome => return outcome,
            }
        }
    }

    /// Sends for a page unless it is cached, and says whether it is on its way.
    pub fn prefetch(self: &Arc<Self>, id: PageId) -> bool {
        self.peek(id, |_| ()).is_none() && self.start_load(id, None, false).is_some()
    }

    /// Whether more pages may be sent for before anyone waits for them. With many on their way, storage
    /// is as busy as it can be, and those that arrive might be evicted before their turn.
    pub fn may_read_ahead(&self) -> bool {
        let most = (self.capacity_in_pages() / READ_AHEAD_SHARE).max(LEAST_READ_AHEAD);
        self.tally.requests.load(Relaxed) < most
    }

    /// Sends for a page that the applier will need. It pins the page too, or a batch larger than
    /// the cache would lose it again before its turn.
    pub fn prefetch_for_applier(self: &Arc<Self>, id: PageId) {
        if self.peek_and_pin(id, |_| ()).is_none() {
            self.start_load(id, None, true);
        }
    }

    async fn until_durable(&self, point: &ReadPoint) -> Result<()> {
        wait_until(&self.progress, || match self.durable() >= point.lsn() {
            true => Some(Ok(())),
            false => self.is_closed().then_some(Err(Error::Deposed)),
        })
        .await
    }

    pub(super) async fn check_stored(&self, id: PageId, point: ReadPoint) -> Result<bool> {
        self.until_durable(&point).await?;
        match self.pages.check_stored(id, point).await {
            Err(ReadError::Unbuildable(_)) => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        }
    }

    /// Reads a page for one reader, around the cache.
    pub(super) async fn read_at(&self, id: PageId, point: ReadPoint) -> Result<Page> {
        self.until_durable(&point).await?;
        self.counters.cache_misses.inc();
        usage::count_page_read();
        checked(self.wait_for_storage(self.pages.read(id, point)).await?)
    }

    /// Sends for the page unless it is cached or on its way. Gives the load's demand, unless the
    /// page is cached or the cache is closed.
    fn start_load(
        self: &Arc<Self>,
        id: PageId,
        waiter: Option<oneshot::Sender<Error>>,
        for_applier: bool,
    ) -> Option<Arc<Demand>> {
        let mut bucket = self.bucket(id).write();
        if self.is_closed() {
            return None;
        }
        if let Some(Entry { state: State::Filtered(filter), .. }) =
            bucket.iter().find(|entry| entry.id == id)
        {
            self.filter_candidates.note_read(id, filter);
            self.remove(&mut bucket, id);
        }
        let known = bucket.iter().position(|entry| entry.id == id);
        if known.is_none() {
            bucket.push(Entry { id, state: State::Loading(Box::default()) });
        }
        let index = known.unwrap_or(bucket.len() - 1);
        let State::Loading(load) = &mut bucket[index].state else { return None };
        let demand = load.demand.clone();
        if let Some(waiter) = waiter {
            load.waiters.push(waiter);
            demand.arrived.fetch_add(1, Relaxed);
        }
        // A request that is already queued cannot be hurried, so the applier makes one of its own.
        // Whichever is answered first ends the load.
        let becomes_urgent = for_applier && !demand.is_urgent.swap(true, Relaxed);
        if for_applier {
            load.pinned = load.pinned.max(self.round.load(Relaxed));
        }
        drop(bucket);
        if known.is_none() || becomes_urgent {
            self.request(id, demand.clone(), for_applier);
        }
        Some(demand)
    }

    fn request(self: &Arc<Self>, id: PageId, demand: Arc<Demand>, is_urgent: bool) {
        let (at, in_flight) = self.miss_source.lock().plan_read(id);
        if self.is_closed() {
            return;
        }
        self.tally.requests.fetch_add(1, Relaxed);
        usage::count_page_read();
        let recipient = Box::new(Miss { cache: self.clone(), id, demand, in_flight });
        self.pages.request(&self.host, PageRequest { page: id, at, is_urgent, recipient });
    }

    /// Takes storage's answer to a miss: brings the page up to date, puts it in the place of its
    /// placeholder, and wakes those who wait for it.
    fn finish_load(self: &Arc<Self>, miss: &Miss, page: Result<Page, ReadError>) {
        let id = miss.id;
        let is_abandoned = matches!(page, Err(ReadError::Abandoned));
        // Check the page and make room for it, before the bucket is latched.
        let page = page.map_err(Error::from).and_then(checked);
        if let Ok(page) = &page {
            self.counters.cache_misses.inc();
            // A new writer would otherwise read a leaf for each random key until its cache was full.
            if id.0 as usize / LARGE_VOLUME_CACHES > self.capacity_in_pages() {
                self.admission.note_large_volume();
            }
            self.make_room(1);
            self.note_miss(page);
        }

        // Take the placeholder out. It is gone if the load was called off, or if another request
        // for it was answered first.
        let mut bucket = self.bucket(id).write();
        let is_ours = |entry: &Entry| match &entry.state {
            State::Loading(load) => Arc::ptr_eq(&load.demand, &miss.demand),
            _ => false,
        };
        let Some(index) = bucket.iter().position(is_ours) else { return };
        let State::Loading(mut load) = bucket.swap_remove(index).state else { return };
        // Apply the records that came after the request's read point.
        let frame = page.and_then(|page| {
            let class = if self.admission.recall(id) { Class::Proven } else { Class::Probation };
            let mut frame = Frame { pinned: load.pinned.into(), ..Frame::new(page, class) };
            // A record that is in both lists is applied once, as the page then has its LSN.
            for (lsn, change) in miss.in_flight.iter().chain(&load.missed) {
                self.apply_to(&mut frame, (*lsn, self.undo.take_turn()), change)?;
            }
            frame.usage.hold_for_reader();
            frame.usage.note_fetch();
            if frame.usage.class != Class::Inner && !self.has_room() {
                self.retain(id);
            }
            Ok(frame)
        });
        // Install the page, or give the waiters the error.
        match frame {
            Ok(mut frame) => {
                self.count_frame(id, &mut frame);
                bucket.push(Entry { id, state: State::Ready(frame) });
            }
            // Anyone who began to wait after the read was dropped finds no page, and asks again.
            Err(_) if is_abandoned => {}
            Err(error) => load.waiters.drain(..).for_each(|waiter| _ = waiter.send(error)),
        }
        // Dropping the load wakes its waiters, who will want the latch.
        drop(bucket);
    }
}

pub(super) fn checked(page: Page) -> Result<Page> {
    page.check()?;
    // The applier would take it for empty, and find otherwise only once a commit to it was ordered.
    if page.lsn() == ledgerline_log::Lsn::ZERO && !page.is_empty() {
        return Err(ledgerline_log::Malformed("page, which has cells and was never written").into());
    }
    Ok(page)
}
