//! A database node's last two minutes, so that `status` and the console can show rates at once.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ledgerline_host::{Distribution, Histogram, Metrics, Stage};
use ledgerline_server::{Stats, WAIT_BOUNDS_MICROS};
use ledgerline_volume::status::{FleetStatus, StorageState};

use crate::status::{KEPT_SECONDS, Repair, Second, StageTime, unix_ms};

/// Samples fall on the wall clock's seconds, so that those of different nodes line up.
pub fn until_next_second() -> Duration {
    Duration::from_millis(1001 - unix_ms() % 1000)
}

/// Returns the waits of the commits between two readings.
pub fn commit_waits(now: &Stats, before: &Stats) -> Distribution {
    let bounds = WAIT_BOUNDS_MICROS.iter().map(|&micros| micros as f64 / 1e6).chain([f64::MAX]);
    let counts =
        now.commit_waits.iter().zip(&before.commit_waits).map(|(now, before)| now - before);
    let sum = (now.commit_wait_micros - before.commit_wait_micros) as f64 / 1e6;
    Distribution { buckets: bounds.zip(counts).collect(), sum }
}

#[derive(Default)]
pub struct History {
    stats: Stats,
    seconds: VecDeque<Second>,
    storm: Option<Storm>,
}

/// Reads the histograms of the writer's stages once a second.
pub struct Stages {
    readings: Vec<(Stage, Histogram, Distribution)>,
    /// These are the stages' times in the last second, without the stages that nothing passed.
    pub last_second: Vec<StageTime>,
}

impl Stages {
    pub fn new(metrics: &Metrics) -> Self {
        let read = |stage: Stage| {
            let histogram = stage.histogram(metrics);
            let reading = histogram.distribution();
            (stage, histogram, reading)
        };
        Self { readings: Stage::ON_WRITER.map(read).into(), last_second: Vec::new() }
    }

    pub fn record(&mut self) {
        let millis = |seconds: f64| (seconds * 1e6).round() / 1e3;
        self.last_second.clear();
        for (stage, histogram, reading) in &mut self.readings {
            let earlier = std::mem::replace(reading, histogram.distribution());
            let times = reading.since(&earlier);
            if let Some(p99) = times.quantile(0.99) {
                self.last_second.push(StageTime {
                    stage: stage.name().to_owned(),
                    mean_ms: millis(times.sum / times.count() as f64),
                    p99_ms: millis(p99),
                });
            }
        }
    }
}

/// An unbroken stretch of repair work.
struct Storm {
    since: Instant,
    most_left: u32,
    left: u32,
    copied_bytes: u64,
    bytes_per_second: u64,
}

impl History {
    pub fn record(&mut self, stats: Stats, fleet: Option<&FleetStatus>) {
        let waits = commit_waits(&stats, &self.stats);
        let ms = |quantile| waits.quantile(quantile).map(|seconds| (seconds * 1e5).round() / 100.0);
        if self.seconds.len() == KEPT_SECONDS {
            self.seconds.pop_front();
        }
        let (unix, commits) = (unix_ms() / 1000, waits.count());
        self.seconds.push_back(Second { unix, commits, p50_ms: ms(0.5), p99_ms: ms(0.99) });
        self.stats = stats;
        let storm = self.storm.take();
        self.storm = fleet.and_then(|fleet| Storm::follow(storm, fleet));
    }

    /// Returns all the traffic that is kept if `all` is set, and otherwise only the last second.
    pub fn traffic(&self, all: bool) -> Vec<Second> {
        let skipped = if all { 0 } else { self.seconds.len().saturating_sub(1) };
        self.seconds.iter().skip(skipped).cloned().collect()
    }

    pub fn repair(&self) -> Option<Repair> {
        let Storm { since, most_left, left, bytes_per_second, .. } = *self.storm.as_ref()?;
        let done = most_left - left;
        let seconds_left = (since.elapsed().as_secs() * u64::from(left)).checked_div(done.into());
        Some(Repair::new(done, left, bytes_per_second, seconds_left))
    }
}

impl Storm {
    fn follow(storm: Option<Self>, fleet: &FleetStatus) -> Option<Self> {
        let (mut leaving, mut arriving, mut behind, mut copied_bytes) = (0, 0, 0, 0);
        for node in &fleet.storage {
            if node.draining || node.state == StorageState::DiskLost {
                leaving += node.segments;
            } else if node.state == StorageState::Up {
                behind += node.segments_behind;
            }
            arriving += node.learners;
            copied_bytes += node.health.copied_bytes;
        }
        let left = leaving.max(arriving) + behind;
        let (since, most_left, copied_before) = match storm {
            Some(storm) => (storm.since, storm.most_left.max(left), storm.copied_bytes),
            None => (Instant::now(), left, copied_bytes),
        };
        let bytes_per_second = copied_bytes.saturating_sub(copied_before);
        (left > 0).then_some(Self { since, most_left, left, copied_bytes, bytes_per_second })
    }
}
