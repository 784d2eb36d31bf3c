//! Sleeping. Tokio's timers tick once a millisecond, which is as long as a whole batch interval,
//! so a dedicated thread keeps timers of its own and parks for exactly as long as they say.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::runtime::Handle;

use super::own_links::OwnLinks;
use super::ring;
use super::runtime::now;
use crate::Instant;

/// A deadline, and the address of the pinned [`Sleep`] that waits for it.
type Key = (Instant, usize);

thread_local! {
    /// Present on dedicated threads only.
    static TIMERS: RefCell<Option<BTreeMap<Key, Waker>>> = const { RefCell::new(None) };
}

const RUNNING: u8 = 0;
const WOKEN: u8 = 1;
const WAITING_ON_EVENTFD: u8 = 2;

/// Wakes a dedicated thread, which sleeps on its ring while it has disk reads in flight, or on its own
/// links while it has any, and is parked otherwise.
struct Parker {
    thread: Thread,
    state: AtomicU8,
    /// That of the ring or of the links, since no thread has both. It is set before the state is first
    /// `WAITING_ON_EVENTFD`.
    eventfd: OnceLock<Arc<OwnedFd>>,
}

impl Parker {
    fn park(&self, limit: Option<Duration>) {
        if let Some(links) = OwnLinks::in_use() {
            let limit = self.begin_waiting(links.wake_up(), limit);
            return links.wait_and_read(limit, || self.state.store(RUNNING, SeqCst));
        }
        let waited = ring::with_busy(|ring| {
            let limit = self.begin_waiting(ring.wake_up(), limit);
            ring.submit_and_wait(limit);
            self.state.store(RUNNING, SeqCst);
            ring.reap();
        });
        match (waited, limit) {
            (Some(()), _) => {}
            (None, Some(limit)) => thread::park_timeout(limit),
            (None, None) => thread::park(),
        }
    }

    /// Sends wake-ups to `eventfd`, and gives the limit to wait for, which is zero if one has come already.
    fn begin_waiting(&self, eventfd: &Arc<OwnedFd>, limit: Option<Duration>) -> Option<Duration> {
        self.eventfd.get_or_init(|| eventfd.clone());
        let woken = self.state.swap(WAITING_ON_EVENTFD, SeqCst) == WOKEN;
        if woken { Some(Duration::ZERO) } else { limit }
    }
}

impl Wake for Parker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        match (self.state.swap(WOKEN, SeqCst), self.eventfd.get()) {
            (WAITING_ON_EVENTFD, Some(eventfd)) => {
                _ = rustix::io::write(eventfd, &1_u64.to_ne_bytes())
            }
            _ => self.thread.unpark(),
        }
    }
}

/// Runs `task` to its end, making this a dedicated thread.
pub(super) fn block_on(mut task: BoxFuture<'static, ()>) {
    TIMERS.set(Some(BTreeMap::new()));
    ring::allow();
    let state = AtomicU8::new(RUNNING);
    let eventfd = OnceLock::new();
    let parker = Arc::new(Parker { thread: thread::current(), state, eventfd });
    let waker = Waker::from(parker.clone());
    while task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
        let first = TIMERS.with_borrow(|timers| timers.as_ref()?.keys().next().copied());
        parker.park(first.map(|(deadline, _)| deadline.since(now())));
        while let Some(due) = take_due() {
            // The task is about to be polled anyway; only a waker inside it needs the call.
            if !due.will_wake(&waker) {
                due.wake();
            }
        }
        // The next poll answers every wake-up so far.
        parker.state.swap(RUNNING, SeqCst);
    }
}

fn take_due() -> Option<Waker> {
    TIMERS.with_borrow_mut(|timers| {
        let first = timers.as_mut()?.first_entry()?;
        (first.key().0 <= now()).then(|| first.remove())
    })
}

pub(super) struct Sleep {
    handle: Handle,
    deadline: Instant,
    coarse: Option<Pin<Box<tokio::time::Sleep>>>,
}

impl Sleep {
    pub(super) fn new(handle: Handle, deadline: Instant) -> Self {
        Self { handle, deadline, coarse: None }
    }

    fn key(&self) -> Key {
        (self.deadline, std::ptr::from_ref(self).addr())
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let this = &mut *self;
        loop {
            let left = this.deadline.since(now());
            if left.is_zero() {
                return Poll::Ready(());
            }
            let dedicated = TIMERS.with_borrow_mut(|timers| {
                timers.as_mut().map(|timers| timers.insert(this.key(), context.waker().clone()))
            });
            if dedicated.is_some() {
                return Poll::Pending;
            }
            let coarse = this.coarse.get_or_insert_with(|| {
                let _runtime = this.handle.enter();
                Box::pin(tokio::time::sleep(left))
            });
            std::task::ready!(coarse.as_mut().poll(context));
            this.coarse = None;
        }
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        // The waker is dropped after the borrow ends, as it may own another `Sleep`.
        let _waker = TIMERS.try_with(|timers| timers.borrow_mut().as_mut()?.remove(&self.key()));
    }
}
