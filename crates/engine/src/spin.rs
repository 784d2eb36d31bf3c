//! Taking a mutex that every core wants, and that each holds for well under a microsecond.

use parking_lot::{Mutex, MutexGuard};

/// Some tens of microseconds, which outlasts a turn for every other core.
const MAX_SPINS: usize = 2048;

pub(crate) trait LockSpinning<T> {
    /// Locks the mutex, and sleeps only if its holder seems to have lost its core.
    ///
    /// `lock` gives the core away after a few pauses. On a crowded machine that costs a whole time
    /// slice, for which the caller's row locks hold up every other thread.
    fn lock_spinning(&self) -> MutexGuard<'_, T>;
}

impl<T> LockSpinning<T> for Mutex<T> {
    #[inline]
    fn lock_spinning(&self) -> MutexGuard<'_, T> {
        self.try_lock().unwrap_or_else(|| spin_for(self))
    }
}

#[cold]
fn spin_for<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let pauses = ledgerline_log::race::knob_or('b', 1);
    for _ in 0..MAX_SPINS / pauses {
        (0..pauses).for_each(|_| std::hint::spin_loop());
        if let Some(guard) = mutex.try_lock() {
            return guard;
        }
    }
    mutex.lock()
}
