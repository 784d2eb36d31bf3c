//! Serving logins in the order of their arrival.
//!
//! After a failover 10,000 clients arrive at once. If their handshakes advanced together, a node that
//! needs 20 s for them all would finish none before their 10 s ran out. So of the logins that can go
//! on, the oldest goes first, and the time that a login spends in this queue is not held against it.
//!
//! A turn is one poll. A login that waits for its client or for the catalog is not in the queue and
//! holds nothing, so any number of silent or slow clients delay nobody.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::event_loop::EventLoop;

/// After this many turns the loop looks at its events, since an older login may be able to go on.
/// No more are under way at once, even if they last so long that the loop moves to other threads.
const TURNS_PER_ROUND: usize = 16;

/// Orders the logins of one event loop.
pub struct LoginQueue {
    events: Arc<EventLoop>,
    line: Mutex<Line>,
    has_changed: Notify,
}

#[derive(Default)]
struct Line {
    /// The logins that can go on, by their order of arrival.
    waiting: BTreeMap<u64, Waker>,
    /// How many turns have been given and have not ended.
    turns: usize,
}

/// Takes a login out of the queue when it ends.
struct Place<'a> {
    queue: &'a LoginQueue,
    arrival: u64,
    /// When the login joined the queue, if no turn of its own has ended since.
    joined: Option<Instant>,
}

impl LoginQueue {
    pub fn start(events: &Arc<EventLoop>) -> Arc<Self> {
        let (line, has_changed) = Default::default();
        let queue = Arc::new(Self { events: events.clone(), line, has_changed });
        events.spawn(queue.clone().give_turns());
        queue
    }

    /// Returns the loop on which this queue's logins must run.
    pub fn events(&self) -> &Arc<EventLoop> {
        &self.events
    }

    /// Says whether logins are waiting for the node, and not only for their clients.
    pub fn is_behind(&self) -> bool {
        self.line.lock().waiting.len() > TURNS_PER_ROUND
    }

    async fn give_turns(self: Arc<Self>) {
        loop {
            self.has_changed.notified().await;
            // The loop first runs all that is ready: the last turns, and logins that join.
            tokio::task::yield_now().await;
            let mut line = self.line.lock();
            while line.turns < TURNS_PER_ROUND
                && let Some((_, login)) = line.waiting.pop_first()
            {
                line.turns += 1;
                login.wake();
            }
        }
    }

    /// Runs `login` in turns. Gives `None` once it has spent `limit` outside the queue.
    pub async fn run<T>(
        &self,
        arrival: u64,
        limit: Duration,
        login: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut login, mut timer) = (pin!(login), pin!(sleep(limit)));
        let mut place = Place { queue: self, arrival, joined: None };
        poll_fn(|task| {
            let queued = std::task::ready!(place.poll_turn(task.waker()));
            let polled = login.as_mut().poll(task);
            place.leave();
            if let Poll::Ready(outcome) = polled {
                return Poll::Ready(Some(outcome));
            }
            let deadline = timer.deadline() + queued;
            timer.as_mut().reset(deadline);
            timer.as_mut().poll(task).map(|()| None)
        })
        .await
    }
}

impl Place<'_> {
    /// Joins the queue, and is ready with the length of the wait once the turn has come.
    fn poll_turn(&mut self, waker: &Waker) -> Poll<Duration> {
        let mut line = self.queue.line.lock();
        if let Some(joined) = self.joined
            && !line.waiting.contains_key(&self.arrival)
        {
            return Poll::Ready(joined.elapsed());
        }
        self.joined.get_or_insert_with(Instant::now);
        line.waiting.insert(self.arrival, waker.clone());
        drop(line);
        self.queue.has_changed.notify_one();
        Poll::Pending
    }

    /// Leaves the queue, or ends the turn if that has come.
    fn leave(&mut self) {
        if self.joined.take().is_some() {
            let mut line = self.queue.line.lock();
            if line.waiting.remove(&self.arrival).is_none() {
                line.turns -= 1;
            }
            drop(line);
            self.queue.has_changed.notify_one();
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}
