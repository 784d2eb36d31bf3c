//! Switches for timing variants in one build. Not for release.

use std::sync::LazyLock;
use std::time::Duration;

fn micros(name: &str, usual: u64) -> Duration {
    Duration::from_micros(std::env::var(name).map_or(usual, |it| it.parse().unwrap()))
}

pub static SLOW: LazyLock<Duration> = LazyLock::new(|| micros("TRIAL_SLOW", 1500));
pub static HOLD: LazyLock<Duration> = LazyLock::new(|| micros("TRIAL_HOLD", 0));
pub static OVERLAP: LazyLock<Duration> = LazyLock::new(|| micros("TRIAL_OVERLAP", 2000));
pub static GATHER: LazyLock<Duration> = LazyLock::new(|| micros("TRIAL_GATHER", 1000));
