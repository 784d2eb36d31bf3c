//! Batches that arrive at a steady pace whether or not earlier ones are durable, and how long each takes.

use std::collections::VecDeque;
use std::time::Duration;

use crate::stage::{MILLISECOND, Stage};

#[derive(Clone, Copy)]
pub struct Traffic {
    pub interval: Duration,
    /// Each batch changes `width` pages, drawn from the first `pages`.
    pub pages: usize,
    pub width: usize,
}

/// When each batch was appended, counted from the start of the run, and how long it took to be durable.
pub struct Waits(Vec<(Duration, Duration)>);

impl Traffic {
    pub fn over_all_groups(stage: &Stage) -> Self {
        Self { interval: 10 * MILLISECOND, pages: stage.plan.groups as usize, width: 3 }
    }

    /// Appends for `time`, and then waits for the batches that are still in flight.
    pub async fn run(self, stage: &Stage, time: Duration) -> Waits {
        let (start, mut rng) = (stage.sim.now(), stage.sim.rng());
        let (mut next, mut in_flight, mut waits) = (Duration::ZERO, VecDeque::new(), Vec::new());
        while next < time || !in_flight.is_empty() {
            let now = stage.sim.now() - start;
            assert!(now < time + ledgerline_sim::healing::PATIENCE, "{}", stage.describe());
            while let Some((_, appended)) = in_flight.pop_front_if(|(lsn, _)| stage.is_kept(*lsn)) {
                waits.push((appended, now - appended));
            }
            if next <= now && next < time {
                let pages = Vec::from_iter((0..self.width).map(|_| rng.below(self.pages) as u64));
                in_flight.push_back((stage.append(pages), now));
                next += self.interval;
            }
            let step = self.interval / 20;
            stage.wait(if in_flight.is_empty() { next.saturating_sub(now) } else { step }).await;
        }
        Waits(waits)
    }
}

impl Waits {
    pub fn p99(&self) -> Duration {
        let mut waits = Vec::from_iter(self.0.iter().map(|&(_, wait)| wait));
        waits.sort_unstable();
        waits[(waits.len() - 1) * 99 / 100]
    }

    /// When the last batch was appended that took longer than `limit`.
    pub fn last_over(&self, limit: Duration) -> Duration {
        let late = self.0.iter().rfind(|&&(_, wait)| wait > limit);
        late.map_or(Duration::ZERO, |&(appended, _)| appended)
    }
}
