//! What the kernel knows of one thread, for another that must tell why it is slow.

use std::path::{Path, PathBuf};
use std::time::Duration;

pub struct ThreadObserver {
    /// Unlike the thread's `schedstat`, this is up to date between the scheduler's ticks.
    cpu_clock: libc::clockid_t,
    stat: PathBuf,
}

#[expect(unsafe_code, reason = "neither std nor rustix reads another thread's CPU clock")]
impl ThreadObserver {
    /// Returns `None` if the kernel gives no account of its threads.
    pub fn of_this_thread() -> Option<Self> {
        let stat = Path::new("/proc/thread-self/stat").canonicalize().ok()?;
        let mut cpu_clock = 0;
        // SAFETY: the thread is the caller, so it exists, and the pointer is to a `clockid_t`.
        let error = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut cpu_clock) };
        (error == 0).then_some(Self { cpu_clock, stat })
    }

    /// Returns how long the thread has had a core, unless it has ended.
    pub fn cpu_time(&self) -> Option<Duration> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the pointer is to a `timespec`, and the kernel checks the clock's id.
        let result = unsafe { libc::clock_gettime(self.cpu_clock, &mut time) };
        (result == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    /// Says whether the thread is known to have a core, or to wait for nothing else.
    pub fn is_runnable(&self) -> bool {
        let stat = std::fs::read_to_string(&self.stat).unwrap_or_default();
        // The state follows the thread's name, which is in brackets and may contain some.
        stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('R'))
    }
}
