//! How long work may gather, so that a busy node sends few, large messages.
//!
//! A message costs its two ends as much as some fifty probes or rows in it do. So batches, probes and a
//! replica's questions leave in *rounds*, and a longer round makes each of them cheaper. But a client that
//! waits for each reply is slowed by as much as it is kept waiting.
//!
//! For example, 2,500 clients that make 60,000 payments a second each send one in 40 ms, and do not miss
//! 3 ms. A hundred clients that make as many send one in 2 ms, and would lose over half of their rate.
//!
//! The *slack* is the wait that a node's clients would hardly notice, and the rule is [`round`]. A round is
//! timed from the last one of its kind, so whatever comes after a pause waits for nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A round adds at most this fraction to the time from one of a client's requests to its next.
const TURNAROUND_SHARE: u32 = 12;
/// A node has this much slack for each request a second, since with few there is nothing to gather.
const PER_REQUEST_A_SECOND: Duration = Duration::from_nanos(300);
/// A round need last no longer than this for each of its messages, which then take a small share of a core.
pub const ROUND_PER_MESSAGE: Duration = Duration::from_micros(250);
/// A payment waits for two rounds, and both must leave most of its 20 ms.
const LONGEST_ROUND: Duration = Duration::from_millis(3);

/// One process's slack. It is zero unless whoever serves the clients reports their load.
#[derive(Clone, Default)]
pub struct Slack(Arc<AtomicU64>);

impl Slack {
    pub fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    /// Takes note that so many `clients` have sent so many `requests` in the last `interval`.
    pub fn note_load(&self, clients: u32, requests: u32, interval: Duration) {
        let turnaround = interval * clients / requests.max(1);
        let rate = f64::from(requests) / interval.as_secs_f64();
        let by_rate = PER_REQUEST_A_SECOND * rate as u32;
        self.0.store(by_rate.min(turnaround / TURNAROUND_SHARE).as_nanos() as u64, Relaxed);
    }
}

/// The time from a round of so many `messages` to the next, if those who wait for it can bear so much.
pub fn round(bearable: Duration, messages: usize) -> Duration {
    let messages = u32::try_from(messages).unwrap_or(u32::MAX);
    bearable.min(ROUND_PER_MESSAGE * messages).min(LONGEST_ROUND)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_micros(clients: u32, requests_a_second: u32, messages: usize) -> u128 {
        let (slack, requests) = (Slack::default(), requests_a_second / 25);
        slack.note_load(clients.min(requests), requests, Duration::from_millis(40));
        round(slack.get(), messages).as_micros()
    }

    #[test]
    fn a_crowd_that_pauses_gets_long_rounds_and_wider_ones_are_longer() {
        assert_eq!([1, 6, 30].map(|nodes| round_micros(2500, 60_000, nodes)), [250, 1500, 3000]);
    }

    #[test]
    fn rounds_are_short_for_quick_clients_and_for_a_light_load() {
        assert_eq!(round_micros(2500, 0, 30), 0);
        assert_eq!(round_micros(2500, 100, 30), 30);
        assert_eq!(round_micros(1, 1000, 30), 83);
        assert_eq!(round_micros(100, 60_000, 30), 138);
    }
}
