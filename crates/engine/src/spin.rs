//! Taking a mutex that every core wants, and that each holds for well under a microsecond.

use parking_lot::{Mutex, MutexGuard};

/// Some tens of microseconds, which outlasts a turn for every other core.
pub(crate) const MAX_SPINS: usize = 2048;

pub(crate) trait LockSpinning<T> {
    /// Locks the mutex, and sleeps only if its holder seems to have lost its core.
    ///
    /// `lock` gives the core away after a few pauses. On a crowded machine that costs a whole time
    /// slice, for which the caller's row locks hold up every other thread.
    fn lock_spinning(&self) -> MutexGuard<'_, T>;

    /// Waits in the same way until the mutex has been free. Many can do so without keeping each other waiting.
    fn wait_spinning(&self);
}

impl<T> LockSpinning<T> for Mutex<T> {
    #[inline]
    fn lock_spinning(&self) -> MutexGuard<'_, T> {
        self.try_lock().unwrap_or_else(|| spin_for(self))
    }

    #[cold]
    fn wait_spinning(&self) {
        for _ in 0..MAX_SPINS {
            std::hint::spin_loop();
            if !self.is_locked() {
                return;
            }
        }
        drop(self.lock());
    }
}

#[cold]
fn spin_for<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    spin(MAX_SPINS, || mutex.try_lock()).unwrap_or_else(|| mutex.lock())
}

/// Tries at most so many times, with a pause of the processor after each.
#[inline]
pub(crate) fn spin<T>(times: usize, mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    (0..times).find_map(|_| {
        attempt().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}
