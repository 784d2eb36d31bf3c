//! A queue between tasks that refuses what does not fit, so that its sender never waits.

use std::collections::VecDeque;
use std::pin::pin;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Where several tasks take from one queue, another is woken for each so many items that wait.
/// Waking a thread costs as much as serving a page from memory.
const ITEMS_PER_WAKE: usize = 8;

pub struct Queue<T> {
    inner: Mutex<Inner<T>>,
    arrival: Notify,
}

struct Inner<T> {
    items: VecDeque<(T, usize)>,
    /// How many of the first items were offered ahead.
    ahead: usize,
    weight: usize,
    closed: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let inner = Inner { items: VecDeque::new(), ahead: 0, weight: 0, closed: false };
        Self { inner: Mutex::new(inner), arrival: Notify::new() }
    }
}

impl<T> Queue<T> {
    /// Gives the item back if what already waits weighs `limit` or more.
    pub fn offer(&self, item: T, weight: usize, limit: usize) -> Result<(), T> {
        self.add(item, (weight, limit), false)
    }

    /// Does what [`Self::offer`] does, but the item goes before all that came that way.
    pub fn offer_ahead(&self, item: T, weight: usize, limit: usize) -> Result<(), T> {
        self.add(item, (weight, limit), true)
    }

    fn add(&self, item: T, (weight, limit): (usize, usize), is_ahead: bool) -> Result<(), T> {
        let mut inner = self.inner.lock();
        if inner.closed || inner.weight >= limit {
            return Err(item);
        }
        inner.weight += weight;
        let place = if is_ahead { inner.ahead } else { inner.items.len() };
        inner.items.insert(place, (item, weight));
        inner.ahead += usize::from(is_ahead);
        let waiting = inner.items.len();
        drop(inner);
        if waiting % ITEMS_PER_WAKE == 1 {
            self.arrival.notify_one();
        }
        Ok(())
    }

    /// Adds an item however many wait, so its sender must bound their number.
    pub fn push(&self, item: T) {
        self.offer(item, 0, usize::MAX).ok();
    }

    /// Wakes another taker if any item waits. One that is too busy for more calls this.
    pub fn wake_another(&self) {
        if !self.inner.lock().items.is_empty() {
            self.arrival.notify_one();
        }
    }

    pub fn try_pop(&self) -> Option<T> {
        let mut inner = self.inner.lock();
        let (item, weight) = inner.items.pop_front()?;
        inner.ahead = inner.ahead.saturating_sub(1);
        inner.weight -= weight;
        Some(item)
    }

    /// Waits for the next item. Gives `None` once the queue is closed.
    pub async fn pop(&self) -> Option<T> {
        loop {
            let mut arrival = pin!(self.arrival.notified());
            arrival.as_mut().enable();
            if let Some(item) = self.try_pop() {
                return Some(item);
            }
            if self.inner.lock().closed {
                return None;
            }
            arrival.await;
        }
    }

    pub fn close(&self) {
        *self.inner.lock() = Inner { items: VecDeque::new(), ahead: 0, weight: 0, closed: true };
        self.arrival.notify_waiters();
    }
}
