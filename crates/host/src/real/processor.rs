//! How much processor time this process gets, and how long it waits for it.
//!
//! The kernel's own count of waits misses a hypervisor's pauses and stopped processes. So one thread takes
//! short naps, and all the time that it does not spend napping has been denied to it.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::ProcessorTimes;

/// A nap is about as long as a scheduler's time slice, so that a wait for one slice shows clearly.
const NAP: Duration = Duration::from_millis(4);

static NAPPED_NANOS: AtomicU64 = AtomicU64::new(0);
/// When the napping thread was started, unless it could not be.
static BEGAN: LazyLock<Option<Instant>> = LazyLock::new(|| {
    let nap = || {
        loop {
            thread::sleep(NAP);
            NAPPED_NANOS.fetch_add(NAP.as_nanos() as u64, Relaxed);
        }
    };
    thread::Builder::new().name("naps".to_owned()).spawn(nap).ok().map(|_| Instant::now())
});

pub(super) fn times() -> ProcessorTimes {
    let used = clock_gettime(ClockId::ProcessCPUTime);
    let elapsed = BEGAN.map_or(Duration::ZERO, |began| began.elapsed());
    ProcessorTimes {
        used: Duration::new(used.tv_sec as u64, used.tv_nsec as u32),
        waited: elapsed.saturating_sub(Duration::from_nanos(NAPPED_NANOS.load(Relaxed))),
    }
}

pub(super) fn keep_busy(threads: usize, duration: Duration) {
    let end = Instant::now() + duration;
    for _ in 0..threads {
        // A thread that cannot start only makes the machine look as short of resources as it is.
        let _ = thread::Builder::new()
            .name("trial".to_owned())
            .spawn(move || while Instant::now() < end {});
    }
}
