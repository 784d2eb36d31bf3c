//! Settings and stopwatches for racing designs within one cluster.
#![allow(clippy::all, missing_docs)]
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[repr(align(128))]
struct Line<T>(T);
static KNOBS: Line<[AtomicU64; 26]> = Line([const { AtomicU64::new(0) }; 26]);
static SUMS: [Line<AtomicU64>; 64] = [const { Line(AtomicU64::new(0)) }; 64];

/// Reads settings such as `a1 w7` from the file that `SWITCHES` names, and writes the sums beside it.
pub fn start() {
    let Ok(path) = std::env::var("SWITCHES") else { return };
    std::thread::spawn(move || {
        loop {
            if let Ok(text) = std::fs::read_to_string(&path) {
                let mut knobs = [0; 26];
                for word in text.split_whitespace() {
                    knobs[(word.as_bytes()[0] - b'a') as usize] = word[1..].parse().unwrap_or(1);
                }
                for (knob, value) in KNOBS.0.iter().zip(knobs) {
                    if knob.load(Relaxed) != value {
                        knob.store(value, Relaxed);
                    }
                }
            }
            let sums: Vec<_> = SUMS.iter().map(|it| it.0.load(Relaxed)).collect();
            _ = std::fs::write(format!("{path}.new"), format!("{sums:?}"));
            _ = std::fs::rename(format!("{path}.new"), format!("{path}.sums"));
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
}

#[inline]
pub fn knob(name: char) -> usize {
    KNOBS.0[name as usize - 'a' as usize].load(Relaxed) as usize
}

#[inline]
pub fn knob_or(name: char, default: usize) -> usize {
    Some(knob(name)).filter(|&it| it > 0).unwrap_or(default)
}

#[inline]
pub fn on(name: char) -> bool {
    knob(name) > 0
}

pub fn add(sum: usize, value: u64) {
    SUMS[sum].0.fetch_add(value, Relaxed);
}

pub struct Watch(std::time::Instant);

impl Watch {
    pub fn start() -> Self {
        Self(std::time::Instant::now())
    }

    pub fn lap(&mut self, sum: usize) {
        let before = std::mem::replace(&mut self.0, std::time::Instant::now());
        add(sum, (self.0 - before).as_nanos() as u64);
    }
}
