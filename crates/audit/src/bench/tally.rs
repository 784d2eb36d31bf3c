//! Counting what happened, and summing it up.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;

const LONGEST_WAIT_MICROS: u64 = 3_600_000_000;

#[derive(Clone)]
pub(super) struct Tally {
    /// The number of requests that were done. A payment counts once, however often it was sent.
    pub done: u64,
    /// Answered with an error that invites a retry.
    pub refused: u64,
    /// Answered with any other error, or wrongly.
    pub failed: u64,
    pub reconnects: u64,
    /// Due, and not answered by the end.
    pub unanswered: u64,
    longest_stall: Duration,
    waits: Histogram<u64>,
}

impl Default for Tally {
    fn default() -> Self {
        Self {
            done: 0,
            refused: 0,
            failed: 0,
            reconnects: 0,
            unanswered: 0,
            longest_stall: Duration::ZERO,
            waits: Histogram::new_with_max(LONGEST_WAIT_MICROS, 2).expect("valid bounds"),
        }
    }
}

impl Tally {
    pub(super) fn waited(&mut self, wait: Duration) {
        self.waits.saturating_record(wait.as_micros() as u64);
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.done += other.done;
        self.refused += other.refused;
        self.failed += other.failed;
        self.reconnects += other.reconnects;
        self.unanswered += other.unanswered;
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.waits += &other.waits;
    }

    pub(super) fn figures(&self, span: Duration) -> Figures {
        let at = |quantile| self.waits.value_at_quantile(quantile) as f64 / 1e3;
        Figures {
            done: self.done,
            per_second: (self.done as f64 / span.as_secs_f64().max(1e-3)).round(),
            p50_ms: at(0.5),
            p99_ms: at(0.99),
            p999_ms: at(0.999),
            max_ms: at(1.0),
            longest_stall_ms: self.longest_stall.as_micros() as f64 / 1e3,
            refused: self.refused,
            failed: self.failed,
            reconnects: self.reconnects,
            unanswered: self.unanswered,
            histogram: Vec::new(),
        }
    }

    pub(super) fn histogram(&self) -> Vec<(u64, u64)> {
        self.waits.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }
}

/// Percentiles are rounded up, by less than 1%.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    pub done: u64,
    pub per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The longest time in which no client at all got an answer.
    pub longest_stall_ms: f64,
    pub refused: u64,
    pub failed: u64,
    pub reconnects: u64,
    pub unanswered: u64,
    /// Each wait in microseconds, and how often it was seen. It is filled only if it was asked for.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub histogram: Vec<(u64, u64)>,
}

/// The tallies of one kind of request, one for each thread.
pub(super) struct Meter {
    origin: Instant,
    threads: Vec<Mutex<Tally>>,
    last_answer_micros: AtomicU64,
    /// The first thing that went wrong for good.
    pub first_failure: Mutex<Option<String>>,
}

impl Meter {
    pub(super) fn new(threads: usize) -> Self {
        Self {
            origin: Instant::now(),
            threads: (0..threads).map(|_| Mutex::default()).collect(),
            last_answer_micros: AtomicU64::new(0),
            first_failure: Mutex::new(None),
        }
    }

    /// Stalls count from here.
    pub(super) fn begin(&self, start: Instant) {
        self.last_answer_micros.store((start - self.origin).as_micros() as u64, Relaxed);
    }

    pub(super) fn of(&self, thread: usize) -> MutexGuard<'_, Tally> {
        self.threads[thread].lock()
    }

    pub(super) fn answered(&self, tally: &mut Tally, now: Instant) {
        let micros = (now - self.origin).as_micros() as u64;
        let silence = micros.saturating_sub(self.last_answer_micros.fetch_max(micros, Relaxed));
        tally.longest_stall = tally.longest_stall.max(Duration::from_micros(silence));
    }

    /// All that was counted since the last call, with any stall that is still going on at `now`.
    pub(super) fn collect(&self, now: Instant) -> Tally {
        let last = self.origin + Duration::from_micros(self.last_answer_micros.load(Relaxed));
        let mut sum = Tally { longest_stall: now - last, ..Tally::default() };
        for thread in &self.threads {
            let fresh = Tally::default();
            let taken = std::mem::replace(&mut *thread.lock(), fresh);
            sum.add(&taken);
        }
        sum
    }
}
