//! A network's latency, added to each round trip by holding its call back.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::{Notify, oneshot};

use super::schedule::Timer;

/// A busy thread wakes this often, for all its calls and replies together. Waking for each would
/// cost more than the call does, on a machine that may be the database's too. The time that a call
/// or a reply loses by this counts in its request's wait.
const TICK: Duration = Duration::from_micros(150);
/// With fewer calls on their way than this, a tick would gather too few to be worth its delay.
const BUSY: usize = 16;

/// One thread's calls that are on their way. None is sent early, and some are a little late.
pub(super) struct DelayLine {
    delay: Duration,
    /// When each call arrives, and what lets it go. All have the same delay, so they are in order.
    calls: RefCell<VecDeque<(Instant, oneshot::Sender<()>)>>,
    has_calls: Notify,
    timer: Timer,
}

impl DelayLine {
    pub(super) fn new(delay: Duration) -> io::Result<Self> {
        Ok(Self {
            delay,
            calls: RefCell::default(),
            has_calls: Notify::new(),
            timer: Timer::new()?,
        })
    }

    /// Waits out the delay, provided that [`DelayLine::run`] is running. Safe to cancel.
    pub(super) async fn pass(&self) {
        let (release, released) = oneshot::channel();
        self.calls.borrow_mut().push_back((Instant::now() + self.delay, release));
        self.has_calls.notify_one();
        _ = released.await;
    }

    /// Lets each call go when its time has come. It never returns.
    pub(super) async fn run(self: Rc<Self>) {
        let mut last_tick = Instant::now();
        loop {
            let Some(arrival) = self.calls.borrow().front().map(|&(arrival, _)| arrival) else {
                self.has_calls.notified().await;
                continue;
            };
            if self.calls.borrow().len() < BUSY {
                self.timer.until(arrival).await;
            } else {
                // This blocks the thread on purpose: a reply must not wake it before the tick.
                std::thread::sleep((last_tick + TICK).saturating_duration_since(Instant::now()));
            }
            last_tick = Instant::now();
            self.release_up_to(last_tick);
            // The calls are sent, and the replies that have gathered are read, before the next tick.
            tokio::task::yield_now().await;
        }
    }

    fn release_up_to(&self, now: Instant) {
        let mut calls = self.calls.borrow_mut();
        let due = calls.partition_point(|&(arrival, _)| arrival <= now);
        for (_, release) in calls.drain(..due) {
            _ = release.send(());
        }
    }
}
