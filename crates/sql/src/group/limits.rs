//! What stops a call that the lists let through, and that turns out to need more than a group gives.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ledgerline_memory::Account;
use ledgerline_value::interrupt::Watch;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{ObjectNames, Oid, Result, SqlError, Type};
use rustix::time::{ClockId, clock_gettime};

/// A pass over a group's calls takes about a millisecond. No client can cancel one, and it may hold the
/// turn that all groups wait for, so after this long its calls leave.
pub(crate) const MAX_PASS: Duration = Duration::from_millis(250);

/// A pass is not metered until it has lasted this long. From then on, each connection may use as much again...
const UNMETERED_TIME: Duration = Duration::from_millis(2);
/// ...and this much for each of its calls. A longer call gains next to nothing from a group.
const TIME_FOR_CALL: Duration = Duration::from_micros(500);

/// Finds the pipelines whose calls would hold the lane for long, and are better run by their own connections.
///
/// It counts the thread's time on a core, since a crowded machine must not empty the groups. That clock takes a system call,
/// so only a pass that has become long reads it.
pub(super) struct Meter {
    began: Instant,
    /// The thread's time at the last reading, once there has been one.
    last: Option<Duration>,
}

/// What one connection's calls have used of a pass, beyond [`TIME_FOR_CALL`] for each.
#[derive(Default)]
pub(super) struct Excess(Duration);

impl Meter {
    pub fn new(began: Instant) -> Meter {
        Meter { began, last: None }
    }

    /// Charges the time since the last reading to a transaction of so many calls. Says whether its connection has used too much.
    #[inline]
    pub fn charge(&mut self, calls: usize, excess: &mut Excess) -> bool {
        if self.last.is_none() && self.began.elapsed() < UNMETERED_TIME {
            return false;
        }
        let time = clock_gettime(ClockId::ThreadCPUTime);
        let now = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        let used = now - self.last.replace(now).unwrap_or(now);
        // One reading alone is never too much, since it may include an interrupt, or time that a hypervisor took.
        let (due, most) = (TIME_FOR_CALL * calls as u32, UNMETERED_TIME);
        excess.0 = (excess.0 + used.min(due + most)).saturating_sub(due);
        excess.0 > UNMETERED_TIME
    }
}

/// The time limit of one runner's pass.
#[derive(Default)]
pub(super) struct PassTimer {
    deadline: Mutex<Option<Instant>>,
    /// Not zero once the deadline has passed, which ends built-in functions at their checkpoints.
    flag: Arc<AtomicU8>,
    /// Pays for what those functions allocate.
    account: Option<Arc<Account>>,
}

impl PassTimer {
    /// Runs a pass, which must not wait.
    pub fn time<T>(&self, pass: impl FnOnce() -> T) -> T {
        let mut deadline = self.deadline.lock();
        *deadline = Some(Instant::now() + MAX_PASS);
        self.flag.store(0, Relaxed);
        drop(deadline);
        // A watch that a panic passed through would stay on the thread.
        let mut watch = Watch::new(self.flag.clone());
        if let Some(account) = &self.account {
            watch = watch.charging(account.clone());
        }
        let outcome = watch.during(|| std::panic::catch_unwind(std::panic::AssertUnwindSafe(pass)));
        *self.deadline.lock() = None;
        outcome.unwrap_or_else(|cause| std::panic::resume_unwind(cause))
    }

    #[inline]
    pub fn has_run_out(&self) -> bool {
        self.flag.load(Relaxed) != 0
    }
}

/// The timers of a node's runners.
#[derive(Default)]
pub(crate) struct PassTimers(Mutex<Vec<Weak<PassTimer>>>);

impl PassTimers {
    pub(super) fn add(&self, account: Arc<Account>) -> Arc<PassTimer> {
        let timer = Arc::new(PassTimer { account: Some(account), ..PassTimer::default() });
        let mut all = self.0.lock();
        all.retain(|known| known.strong_count() > 0);
        all.push(Arc::downgrade(&timer));
        timer
    }

    /// A pass never yields, so another thread must call this regularly.
    pub(crate) fn end_overdue(&self, now: Instant) {
        for timer in self.0.lock().iter().filter_map(Weak::upgrade) {
            let deadline = timer.deadline.lock();
            if deadline.is_some_and(|deadline| deadline <= now) {
                timer.flag.store(1, Relaxed);
            }
        }
    }
}

/// Stands in for the names that `regclass` and its kin look up, which differ with the role and the path.
/// A call that has asked for one leaves.
#[derive(Clone, Default)]
pub(super) struct NoNames {
    was_asked: Arc<AtomicBool>,
}

impl NoNames {
    #[inline]
    pub fn take_was_asked(&self) -> bool {
        self.was_asked.load(Relaxed) && self.was_asked.swap(false, Relaxed)
    }
}

impl ObjectNames for NoNames {
    fn name_of(&self, _: &Type, _: Oid) -> Option<String> {
        self.was_asked.store(true, Relaxed);
        None
    }

    fn oid_of(&self, _: &Type, _: &str) -> Result<Oid> {
        self.was_asked.store(true, Relaxed);
        Err(SqlError::internal("a group has no names"))
    }

    fn for_stored_sql(&self) -> Arc<dyn ObjectNames> {
        Arc::new(self.clone())
    }
}
