//! A leader that has been out of touch doubts restarted disks, as a recovery would (R9).
//!
//! It may have been deposed meanwhile. Four voters of some group then refuse it, unless some have been
//! put back, and have read the epoch from an old copy of the metadata. Such a disk passes the leader's
//! check, as it has all that this leader knows of. So once a node has started, the leader needs as many
//! voters of every group as R9 asks for doubtful disks, or else leaves them for a recovery to judge.
//!
//! Old metadata alone is refused without this, and so without a clock (R13).

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_host::Instant;

use super::votes::Tally;
use crate::doubt::Trust;
use crate::layout::{Members, WRITE_QUORUM};
use crate::repair::URGENT_GRACE;
use crate::roster::Roster;
use crate::{Layout, NodeId};

/// A successor replaces no silent voter sooner. Until it has, it needs four of every group, and one old
/// disk cannot make up for them.
const OUT_OF_TOUCH: Duration = URGENT_GRACE;
/// Machines that start together are heard within this.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct Lapse {
    /// When storage or the metadata store last said that the epoch is ours.
    confirmed: Instant,
    /// Only storage ends a lapse, since the store may have gone back during it.
    has_lapsed: bool,
    /// The latest round when the wall clock last leapt. Its echoes may be from before a long sleep.
    round_before_sleep: u64,
    doubt: Option<Doubt>,
}

#[derive(Clone, Debug)]
struct Doubt {
    /// When a boot was first heard during the lapse, and the latest round at that time.
    since: Instant,
    round: u64,
    restarted: BTreeSet<NodeId>,
}

impl Lapse {
    /// The epoch has been claimed at that time.
    pub fn new(confirmed: Instant) -> Self {
        Self { confirmed, has_lapsed: false, round_before_sleep: 0, doubt: None }
    }

    pub fn handle_store_answer(&mut self, now: Instant) {
        self.note_time(now);
        self.confirmed = now;
    }

    /// Storage has confirmed `round`, which gives a lease `until` then.
    pub fn handle_confirmed(&mut self, round: u64, until: Instant) {
        if round > self.round_before_sleep {
            *self = Self::new(until);
        }
    }

    /// The wall clock has moved on by `step` since the last tick. Unlike the other, it may show that the
    /// machine was suspended.
    pub fn handle_wall_step(&mut self, step: Duration, latest_round: u64) {
        if step > OUT_OF_TOUCH {
            (self.has_lapsed, self.round_before_sleep) = (true, latest_round);
        }
    }

    pub fn handle_boot(&mut self, now: Instant, node: NodeId, round: u64) {
        self.note_time(now);
        if self.has_lapsed {
            let first = Doubt { since: now, round, restarted: BTreeSet::new() };
            self.doubt.get_or_insert(first).restarted.insert(node);
        }
    }

    /// Ends the doubt, if enough voters of every group have echoed a round that began after it.
    pub fn advance(&mut self, now: Instant, layout: &Layout, roster: &Roster) {
        let Some(doubt) = &self.doubt else { return };
        let trust = |node| {
            roster.get(node).filter(|it| it.round > doubt.round)?;
            Some(if doubt.restarted.contains(&node) { Trust::Doubtful } else { Trust::Whole })
        };
        let suffices = |members: &Members| {
            let tally = Tally::by(members, roster, trust);
            tally.votes() >= WRITE_QUORUM && tally.shortfall().is_none()
        };
        if layout.groups.iter().all(suffices) {
            *self = Self::new(now);
        }
    }

    /// If so, the leader commits, confirms and records nothing.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| now.since(doubt.since) > PATIENCE)
    }

    fn note_time(&mut self, now: Instant) {
        self.has_lapsed |= now.since(self.confirmed) > OUT_OF_TOUCH;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_round_from_after_a_sleep_ends_the_lapse() {
        for (confirmed_round, is_doubted) in [(7, true), (8, false)] {
            let now = Instant::default();
            let mut lapse = Lapse::new(now);
            lapse.handle_wall_step(2 * OUT_OF_TOUCH, 7);
            lapse.handle_confirmed(confirmed_round, now);
            lapse.handle_boot(now, NodeId(1), 9);
            assert_eq!(lapse.is_in_doubt(), is_doubted);
        }
    }
}
