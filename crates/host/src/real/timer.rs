//! Sleeping. Tokio's timers tick once a millisecond, which is as long as a whole batch interval,
//! so a dedicated thread keeps timers of its own and parks for exactly as long as they say.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use futures::future::BoxFuture;
use tokio::runtime::Handle;

use super::runtime::now;
use crate::Instant;

/// A deadline, and the address of the pinned [`Sleep`] that waits for it.
type Key = (Instant, usize);

thread_local! {
    /// Present on dedicated threads only.
    static TIMERS: RefCell<Option<BTreeMap<Key, Waker>>> = const { RefCell::new(None) };
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.unpark();
    }
}

/// Runs `task` to its end, making this a dedicated thread.
pub(super) fn block_on(mut task: BoxFuture<'static, ()>) {
    TIMERS.set(Some(BTreeMap::new()));
    let waker = Waker::from(Arc::new(Unpark(thread::current())));
    while task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
        match TIMERS.with_borrow(|timers| timers.as_ref()?.keys().next().copied()) {
            Some((deadline, _)) => thread::park_timeout(deadline.since(now())),
            None => thread::park(),
        }
        while let Some(due) = take_due() {
            // The task is about to be polled anyway; only a waker inside it needs the call.
            if !due.will_wake(&waker) {
                due.wake();
            }
        }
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
