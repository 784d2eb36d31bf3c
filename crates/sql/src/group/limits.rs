//! What stops a call that the lists let through, and that turns out to need more than a group gives.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ledgerline_memory::Account;
use ledgerline_value::interrupt::Watch;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{ObjectNames, Oid, Result, SqlError, Type};

/// A pass over a group's calls takes about a millisecond. No client can cancel one, and it may hold the
/// turn that all groups wait for, so after this long its calls leave.
pub(crate) const MAX_PASS: Duration = Duration::from_millis(250);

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
