//! Telling a link with a long delay from a pause of the process that asks.

use std::time::Duration;

use ledgerline_host::Instant;

use crate::reads::lease::LEASE;

/// With a longer round trip, each lease ends before the next begins.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 2);

/// When the first of a node's unbroken run of late answers came.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness(Option<Instant>);

impl Lateness {
    /// Takes an answer, and says for how long the link has been late. A pause makes answers late too,
    /// but only those to questions from before it.
    pub fn handle_answer(&mut self, now: Instant, asked: Instant) -> Option<Duration> {
        self.0 = (now.since(asked) > LONGEST_ROUND_TRIP).then(|| self.0.unwrap_or(now));
        self.0.filter(|&since| asked >= since).map(|since| asked.since(since))
    }
}
