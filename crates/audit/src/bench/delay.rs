//! A network's latency, added to each round trip by holding its call back.

use std::io;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;

use super::schedule::Timer;

/// One thread's calls that are on their way. None is sent early; the timer may make one a little late.
pub(super) struct DelayLine {
    delay: Duration,
    /// All calls have the same delay, so they queue here in order of time, and only the first
    /// watches the clock.
    timer: Mutex<Timer>,
}

impl DelayLine {
    pub(super) fn new(delay: Duration) -> io::Result<Self> {
        Ok(Self { delay, timer: Mutex::new(Timer::new()?) })
    }

    /// Safe to cancel.
    pub(super) async fn pass(&self) {
        let arrival = Instant::now() + self.delay;
        self.timer.lock().await.until(arrival).await;
    }
}
