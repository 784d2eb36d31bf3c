//! When requests are due. The schedule never waits for the database, so a stall shows up in the
//! wait of every request that it delayed, not just of those in flight.

use std::cell::Cell;
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::unix::AsyncFd;
use tokio::sync::Mutex;

/// A thread wakes for arrivals no more often than this. The delay counts in the requests' waits.
const MIN_TICK: Duration = Duration::from_micros(200);
/// A request that was due before the end may still be sent for this long after it.
pub(super) const LATE_SENDING: Duration = Duration::from_secs(1);

static TICKS: std::sync::LazyLock<u64> =
    std::sync::LazyLock::new(|| std::env::var("TICK").map_or(0, |it| it.parse().unwrap()));
fn min_tick() -> Duration {
    MIN_TICK.max(Duration::from_micros(*TICKS))
}

/// Tokio's own timers would add up to two milliseconds to each wait.
pub(super) struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    #[allow(
        deprecated,
        reason = "the warning is for descriptors that can change; this one is owned"
    )]
    pub(super) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self(AsyncFd::new(timerfd_create(TimerfdClockId::Monotonic, flags)?)?))
    }

    pub(super) async fn until(&self, deadline: Instant) {
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let left = left + Duration::from_nanos(1);
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value: Timespec::try_from(left).expect("a run's length fits"),
            };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).expect("a valid timer");
            self.0.readable().await.expect("the runtime outlives its tasks").clear_ready();
        }
    }
}

/// One thread's arrivals, shared by its clients. It is a Poisson process, as in pgbench.
pub(super) struct Schedule {
    /// `None` is flat out.
    rate: Option<f64>,
    next: Cell<Instant>,
    end: Cell<Instant>,
    last_tick: Cell<Instant>,
    /// Idle clients queue here, and only the first watches the clock.
    timer: Mutex<Timer>,
}

impl Schedule {
    pub(super) fn new(rate: Option<f64>, start: Instant, end: Instant) -> io::Result<Self> {
        let (next, end, last_tick) = (start.into(), end.into(), start.into());
        Ok(Self { rate, next, end, last_tick, timer: Mutex::new(Timer::new()?) })
    }

    /// The due time of the oldest request that nobody has taken.
    pub(super) fn take(&self, now: Instant) -> Option<Instant> {
        let horizon = if self.rate.is_some() && *TICKS > 0 { self.tick(now) } else { now };
        if self.next.get() > horizon || self.is_over(now) {
            return None;
        }
        Some(self.rate.map_or(now, |rate| self.advance(rate)))
    }

    /// Returns the time of the last tick, which is `now` if another is due.
    fn tick(&self, now: Instant) -> Instant {
        if now >= self.last_tick.get() + min_tick() {
            self.last_tick.set(now);
        }
        self.last_tick.get()
    }

    fn advance(&self, rate: f64) -> Instant {
        let gap = -(1.0 - rand::random::<f64>()).ln() / rate;
        self.next.replace(self.next.get() + Duration::from_secs_f64(gap))
    }

    pub(super) fn is_over(&self, now: Instant) -> bool {
        match self.rate {
            Some(_) => self.next.get() >= self.end.get() || now >= self.end.get() + LATE_SENDING,
            None => now >= self.end.get(),
        }
    }

    pub(super) fn end_by(&self, end: Instant) {
        self.end.set(self.end.get().min(end));
    }

    /// Resolves when this caller should try `take` again. Safe to cancel.
    pub(super) async fn turn(&self) {
        let timer = self.timer.lock().await;
        let next = self.next.get();
        let now = Instant::now();
        if next > (if self.rate.is_some() && *TICKS > 0 { self.tick(now) } else { now })
            && next < self.end.get()
        {
            let tick = self.last_tick.get() + min_tick();
            if *TICKS % 2 == 1 && next <= tick {
                tokio::task::yield_now().await;
                std::thread::sleep(tick.saturating_duration_since(Instant::now()));
            } else {
                timer.until(next.max(tick)).await;
            }
            self.last_tick.set(Instant::now());
        }
    }

    /// Lists, once the run has ended, how long each request that was never sent had waited by then.
    pub(super) fn never_sent(&self) -> impl Iterator<Item = Duration> {
        std::iter::from_fn(|| {
            let end = self.end.get();
            let rate = self.rate.filter(|_| self.next.get() < end)?;
            Some(end + LATE_SENDING - self.advance(rate))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_stall_does_not_move_due_times() {
        let start = Instant::now();
        let schedule = Schedule::new(Some(1000.0), start, start + Duration::from_secs(60)).unwrap();
        let after_stall = start + Duration::from_secs(10);
        let due: Vec<_> = std::iter::from_fn(|| schedule.take(after_stall)).collect();
        assert_eq!(due[0], start);
        assert!((9_000..11_000).contains(&due.len()));
        assert!((45_000..55_000).contains(&schedule.never_sent().count()));
    }
}
