//! Keeps pulls from filling a slow link with the same slices.
//!
//! A pull that is late goes to another peer too. If the late answer still comes first, that gained
//! nothing, so the next pulls are given longer. A peer whose answer is overdue is only sent empty pulls.
//! A connection keeps its order, so the answer to one of those shows that no slices are still on their way.

use std::time::Duration;

use ledgerline_host::Instant;

/// A late answer is still used, so this can be short.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(120);
const MOST_PATIENCE: Duration = Duration::from_secs(10);
/// An answer that takes longer than this for each byte was held up, and says nothing of its link.
const MOST_MICROS_PER_BYTE: u64 = 10;

/// The patience for the next pull, after an answer of `bytes` was the first to bring its slices.
pub fn next_patience(patience: Duration, took: Duration, bytes: usize) -> Duration {
    let took = took.min(Duration::from_micros(bytes as u64 * MOST_MICROS_PER_BYTE));
    (2 * took).max(patience * 3 / 4).clamp(LEAST_PATIENCE, MOST_PATIENCE)
}

/// What one peer owes this node.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Owed {
    #[default]
    Nothing,
    /// The answer to a pull that was sent then.
    Answer(Instant),
    Overdue(Instant),
    /// It is overdue, and an empty pull has followed it.
    Queried(Instant),
}

impl Owed {
    fn since(self) -> Option<Instant> {
        match self {
            Self::Nothing => None,
            Self::Answer(since) | Self::Overdue(since) | Self::Queried(since) => Some(since),
        }
    }

    /// Notes that a pull goes out, and says whether it may ask for slices.
    pub fn pull(&mut self, now: Instant) -> bool {
        *self = match *self {
            Self::Nothing => Self::Answer(now),
            Self::Overdue(since) => Self::Queried(since),
            same => same,
        };
        matches!(self, Self::Answer(_))
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if !matches!(self, Self::Queried(_)) {
            *self = Self::Overdue(self.since().unwrap_or(now));
        }
    }

    /// Returns how long the answer took, unless it is to an empty pull that no longer matters.
    pub fn handle_answer(&mut self, now: Instant, is_empty: bool) -> Option<Duration> {
        if is_empty && !matches!(self, Self::Queried(_)) {
            return None;
        }
        std::mem::take(self).since().map(|since| now.since(since))
    }
}
