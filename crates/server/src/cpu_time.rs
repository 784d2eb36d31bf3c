//! How much of the machine an event loop has had, and how long it has waited for more.

use std::fs::File;
use std::ops::{Add, Sub};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

/// Time on a core, and in the kernel's queue for one.
#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    pub ran: Duration,
    pub waited: Duration,
}

/// Adds up the time of all the threads that have run one loop.
///
/// A thread that has lost the loop still counts. On a crowded machine it has usually lost it by
/// being preempted, and the kernel records that wait only when it ends. Without such waits a
/// starved loop would look idle, and would be given more connections.
#[derive(Default)]
pub struct CpuMeter {
    threads: Mutex<Threads>,
    /// The time that the loop has been awake, for kernels that keep no account of a thread's time.
    awake_micros: AtomicU64,
}

#[derive(Default)]
struct Threads {
    /// Each one's `schedstat`, with what that said when it was last read.
    living: Vec<(File, CpuTime)>,
    /// The total is `None` until the kernel has given an account of some thread.
    total: Option<CpuTime>,
}

impl CpuMeter {
    /// Call once on each of the loop's threads, as it starts.
    pub fn add_this_thread(&self) {
        let Ok(file) = File::open("/proc/thread-self/schedstat") else { return };
        let Some(so_far) = read_schedstat(&file) else { return };
        let mut threads = self.threads.lock();
        threads.read();
        threads.living.push((file, so_far));
        threads.total.get_or_insert_default();
    }

    pub fn note_awake(&self, time: Duration) {
        self.awake_micros.fetch_add(time.as_micros() as u64, Relaxed);
    }

    /// Returns the total since the loop started.
    pub fn read(&self) -> CpuTime {
        self.threads.lock().read().unwrap_or_else(|| CpuTime {
            ran: Duration::from_micros(self.awake_micros.load(Relaxed)),
            waited: Duration::ZERO,
        })
    }
}

impl Threads {
    /// Brings the total up to date, and forgets the threads that have ended.
    fn read(&mut self) -> Option<CpuTime> {
        let total = self.total.as_mut()?;
        self.living.retain_mut(|(file, last)| {
            let Some(now) = read_schedstat(file) else { return false };
            *total = *total + (now - std::mem::replace(last, now));
            true
        });
        Some(*total)
    }
}

fn read_schedstat(file: &File) -> Option<CpuTime> {
    let mut text = [0; 64];
    let length = file.read_at(&mut text, 0).ok()?;
    let mut times = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse);
    let mut next = || times.next()?.ok().map(Duration::from_nanos);
    Some(CpuTime { ran: next()?, waited: next()? })
}

impl Add for CpuTime {
    type Output = CpuTime;

    fn add(self, other: CpuTime) -> CpuTime {
        CpuTime { ran: self.ran + other.ran, waited: self.waited + other.waited }
    }
}

impl Sub for CpuTime {
    type Output = CpuTime;

    fn sub(self, earlier: CpuTime) -> CpuTime {
        CpuTime {
            ran: self.ran.saturating_sub(earlier.ran),
            waited: self.waited.saturating_sub(earlier.waited),
        }
    }
}
