//! How fast this node can take a copy, from which `status` works out how long commits would wait.

use std::time::Duration;

use parking_lot::Mutex;

/// Fewer bytes than this say more about the latency of an fsync than about a rate.
pub const LEAST_BYTES: u64 = 16 << 20;
/// Older measurements fade, so that about this much counts.
const REMEMBERED_BYTES: u64 = 4 << 30;

/// Bytes moved, and the time that took.
#[derive(Default)]
pub struct Throughput(Mutex<(u64, Duration)>);

impl Throughput {
    pub fn add(&self, more_bytes: u64, took: Duration) {
        let (bytes, time) = &mut *self.0.lock();
        *bytes += more_bytes;
        *time += took;
        if *bytes > REMEMBERED_BYTES {
            *bytes /= 2;
            *time /= 2;
        }
    }

    pub fn bytes_per_second(&self) -> Option<u64> {
        let (bytes, time) = *self.0.lock();
        (bytes >= LEAST_BYTES).then(|| (bytes as f64 / time.as_secs_f64()) as u64)
    }
}

/// The rates of the last few trials of the links. Other traffic can only slow a trial, so the best counts.
#[derive(Default)]
pub struct Trials(Mutex<[Option<u64>; 3]>);

impl Trials {
    pub fn add(&self, bytes_per_second: u64) {
        let mut rates = self.0.lock();
        rates.rotate_right(1);
        rates[0] = Some(bytes_per_second);
    }

    pub fn bytes_per_second(&self) -> Option<u64> {
        self.0.lock().iter().flatten().max().copied()
    }
}
