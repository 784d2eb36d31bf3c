//! When to ask for a confirmation that reads wait for (R10, R11).
//!
//! One confirmation serves all the reads that came before it was asked for. Asking only hastens what
//! heartbeats and probes do anyway, so a question that is lost is not repeated.

use std::time::Duration;

use ledgerline_host::Instant;

/// A read asks afresh if the question under way is this old, so that across distant zones it does not
/// wait for the rest of one round trip and all of the next.
const OVERLAP_AFTER: Duration = Duration::from_millis(2);
/// While answers are slow, questions are spaced so that about this many are under way. More would spare a read
/// little, and their packets would delay the writer's commits.
const QUESTIONS_UNDER_WAY: u32 = 4;
/// Bounds that spacing, since a question may have been lost.
const LATEST_OVERLAP: Duration = Duration::from_millis(6);

/// What to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Nothing, until the next read or answer.
    Idle,
    /// Ask now, naming the time that was given to [`Demand::poll`].
    Ask,
    /// Poll again at this time.
    Wait(Instant),
}

#[derive(Clone, Debug, Default)]
pub struct Demand {
    /// A question that is asked at this time or later serves every read so far.
    wanted: Instant,
    /// When the latest question was asked, and when the latest that has its answer was.
    asked: Instant,
    answered: Instant,
    /// The spacing that slow answers called for when the latest question was asked.
    spacing: Duration,
}

impl Demand {
    pub fn handle_read(&mut self, at: Instant) {
        self.wanted = self.wanted.max(at + Duration::from_nanos(1));
    }

    /// Takes the answer to a question, whoever asked it. Returns whether it is the latest so far.
    pub fn handle_answer(&mut self, asked: Instant) -> bool {
        let is_news = asked > self.answered;
        self.answered = self.answered.max(asked);
        is_news
    }

    pub fn asked(&self) -> Instant {
        self.asked
    }

    pub fn answered(&self) -> Instant {
        self.answered
    }

    /// Reads before this time will be left to wait for the answer that is due.
    pub fn under_way_until(&self) -> Instant {
        let overlap = self.asked + self.spacing.clamp(*super::trial::OVERLAP, LATEST_OVERLAP);
        if self.answered < self.asked { overlap } else { Instant::default() }
    }

    /// No question is asked before `earliest`.
    pub fn poll(&mut self, now: Instant, earliest: Instant) -> Turn {
        let due = self.wanted.max(earliest);
        if now < self.under_way_until() || self.wanted <= self.asked.max(self.answered) {
            Turn::Idle
        } else if now < due {
            Turn::Wait(due)
        } else {
            let is_overlapping = self.answered < self.asked;
            let delay = if is_overlapping { now.since(self.answered) } else { Duration::ZERO };
            (self.asked, self.spacing) = (now, delay / QUESTIONS_UNDER_WAY);
            Turn::Ask
        }
    }
}
