//! The replica's side of the feed: which batch is next, and as of when it is fresh (R10).

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::{BatchHeader, Lsn};

/// Bounds the answers that are kept while the batches that they speak of are on their way.
const MAX_ANSWERS: usize = 64;
/// If a question from this long after the last batch is answered before the next batch comes, the feed's
/// last message was lost. Time alone would not show that: on a slow link, answers queue behind batches.
const STUCK_AFTER: Duration = Duration::from_millis(150);

#[derive(Clone, Debug, Default)]
pub struct Freshness {
    applied: Option<Lsn>,
    /// The writer's answers. Each says that, once we have applied this point, we are fresh as of
    /// this reading of *our* clock.
    answers: VecDeque<(Lsn, Instant)>,
    fresh_as_of: Option<Instant>,
    /// When we last applied something, asked again, had a backlog, or were not behind.
    moved: Instant,
    gap: bool,
}

impl Freshness {
    pub fn applied(&self) -> Option<Lsn> {
        self.applied
    }

    pub fn fresh_as_of(&self) -> Option<Instant> {
        self.fresh_as_of
    }

    /// Whether this durable batch is the next to apply. Notes a gap if it comes too early.
    pub fn is_next(&mut self, batch: &BatchHeader) -> bool {
        self.gap |= self.applied.is_none_or(|applied| batch.previous > applied);
        self.applied == Some(batch.previous) && batch.lsn > batch.previous
    }

    /// Whether moving to this durable point is a step forward.
    pub fn is_ahead(&self, point: Lsn) -> bool {
        self.applied.is_none_or(|applied| point > applied)
    }

    pub fn handle_applied(&mut self, now: Instant, point: Lsn) {
        assert!(self.is_ahead(point), "a replica never moves backwards (P4)");
        self.applied = Some(point);
        self.moved = now;
        self.gap = false;
    }

    pub fn handle_answer(&mut self, now: Instant, sent: Instant, durable: Lsn) {
        if self.answers.is_empty() {
            self.moved = now;
        }
        if self.answers.len() == MAX_ANSWERS {
            // The oldest is the next to come true. If it went, a steady lag would let none do so.
            let gap = |&at: &usize| self.answers[at + 1].1.since(self.answers[at - 1].1);
            let least_missed = (1..MAX_ANSWERS - 1).min_by_key(gap).expect("several are kept");
            self.answers.remove(least_missed);
        }
        self.answers.push_back((durable, sent.min(now)));
    }

    /// A later time as of which the applied point is fresh, if there is one now.
    pub fn poll_fresh(&mut self) -> Option<Instant> {
        let applied = self.applied?;
        let best =
            self.answers.iter().filter(|(point, _)| *point <= applied).map(|&(_, sent)| sent).max();
        self.answers.retain(|(point, _)| *point > applied);
        let later = best.filter(|_| best > self.fresh_as_of)?;
        self.fresh_as_of = Some(later);
        Some(later)
    }

    /// Notes that notices wait to be read. The lack of progress is then our own, and nothing need
    /// have been lost.
    pub fn handle_backlog(&mut self, now: Instant) {
        self.moved = now;
    }

    /// Whether the next probe should ask for the feed again from the applied point.
    pub fn poll_rewind(&mut self, now: Instant) -> bool {
        let rewind = std::mem::take(&mut self.gap)
            || self.answers.iter().any(|(_, sent)| sent.since(self.moved) > STUCK_AFTER);
        if rewind {
            self.moved = now;
        }
        rewind
    }
}
