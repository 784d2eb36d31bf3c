//! What the rows in each part of a round cost to plan, as learned from the workers' times.
//!
//! Rows differ severalfold: one that has a cold leaf to itself costs more than one of a run at the end of
//! a tree. A steady workload puts each kind at the same place among a round's sorted rows.

use std::time::Duration;

const PARTS: usize = 64;
/// One round corrects this much of an error. A worker that has waited for a core or a page then misleads little.
const GAIN: f32 = 1.0 / 16.0;
/// One round counts as at most this many times as slow or as fast as was expected.
const MAX_SURPRISE: f32 = 2.0;
/// No part counts as more than this many times as dear or as cheap as the average, so a new workload is soon learned.
const MAX_SPREAD: f32 = 8.0;

/// The relative cost of a row in each equal part of a round's sorted rows.
pub(super) struct Costs([f32; PARTS]);

impl Default for Costs {
    fn default() -> Self {
        Self([1.0; PARTS])
    }
}

impl Costs {
    /// The cost of all before each of so many evenly spaced samples, and last the cost of them all.
    pub fn before_each(&self, count: usize) -> Vec<f32> {
        let mut before = vec![0.0; count + 1];
        for sample in 0..count {
            before[sample + 1] = before[sample] + self.0[sample * PARTS / count];
        }
        before
    }

    /// Takes in a round's shares, in order of their keys: how many samples each had, and how long it took.
    pub fn learn(&mut self, shares: &[(usize, Duration)]) {
        let count: usize = shares.iter().map(|(samples, _)| samples).sum();
        let time: Duration = shares.iter().map(|(_, took)| took).sum();
        if shares.len() < 2 || count == 0 || time.is_zero() {
            return;
        }
        let before = self.before_each(count);
        let mut start = 0;
        for &(samples, took) in shares.iter().filter(|(samples, _)| *samples > 0) {
            let end = start + samples;
            let share = (before[end] - before[start]) / before[count];
            let surprise = took.div_duration_f32(time) / share;
            let factor = 1.0 + GAIN * (surprise.clamp(1.0 / MAX_SURPRISE, MAX_SURPRISE) - 1.0);
            for cost in &mut self.0[start * PARTS / count..end * PARTS / count] {
                *cost *= factor;
            }
            start = end;
        }
        let mean = self.0.iter().sum::<f32>() / PARTS as f32;
        self.0 = self.0.map(|cost| (cost / mean).clamp(1.0 / MAX_SPREAD, MAX_SPREAD));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLES: usize = 300;
    const WORKERS: usize = 6;

    /// Shares a round out by `costs`, and learns from it. Returns the slowest share's time over the mean.
    fn round(costs: &mut Costs, micros: impl Fn(usize) -> u64) -> f32 {
        let before = costs.before_each(SAMPLES);
        let mut shares = [(0, Duration::ZERO); WORKERS];
        for sample in 0..SAMPLES {
            let worker = before[sample] / before[SAMPLES] * WORKERS as f32;
            let (samples, took) = &mut shares[worker as usize];
            *samples += 1;
            *took += Duration::from_micros(micros(sample));
        }
        costs.learn(&shares);
        let times = shares.map(|(_, took)| took);
        times.iter().max().unwrap().div_duration_f32(times.iter().sum()) * WORKERS as f32
    }

    #[test]
    fn shares_become_even_and_follow_a_change_of_workload() {
        let mut costs = Costs::default();
        for dear in [200..300, 0..50] {
            let micros = |sample| if dear.contains(&sample) { 50 } else { 10 };
            let slowest = Vec::from_iter((0..400).map(|_| round(&mut costs, micros)));
            assert!(slowest[0] > 2.0 && slowest[399] < 1.15, "{slowest:?}");
        }
    }

    #[test]
    fn one_stalled_worker_hardly_changes_the_shares() {
        let mut costs = Costs::default();
        round(&mut costs, |sample| if sample == 0 { 10_000_000 } else { 10 });
        assert!(round(&mut costs, |_| 10) < 1.1);
    }

    #[test]
    fn a_round_without_time_or_without_samples_teaches_nothing() {
        let mut costs = Costs::default();
        costs.learn(&[(5, Duration::ZERO); 2]);
        costs.learn(&[(0, Duration::from_micros(1)); 2]);
        assert_eq!(costs.0, Costs::default().0);
    }
}
