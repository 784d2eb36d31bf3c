//! Sealing the marks while commits are stalled on three copies (R9).
//!
//! Recorded marks are usually a little behind the acknowledgments, which is why a restarted disk is
//! doubtful. A writer that cannot commit anyway can promise that they are not. If it and the three
//! nodes' processes then restart, recovery need not wait for a fourth copy that is gone.

use std::time::Duration;

use ledgerline_host::Instant;

use super::{Holder, Phase};
use crate::Layout;
use crate::layout::{READ_QUORUM, Seats, WRITE_QUORUM};
use crate::roster::Condition;

/// A stall that is sealed needs the metadata store in order to end, so a short one is left alone.
const SEAL_AFTER: Duration = Duration::from_secs(3);
/// A write that gets no answer may have landed. So a seal is begun only just after the store has
/// answered, or commits could come to wait for a store that was down all along.
const STORE_HEARD_WITHIN: Duration = Duration::from_millis(200);

impl Holder {
    /// While the store may hold a seal, no batch becomes durable.
    pub(super) fn is_sealed(&self) -> bool {
        self.state.sealed || self.latest_state().sealed
    }

    /// Whether a write of `layout`, with the same history, is to be sealed.
    pub(super) fn wants_seal(&self, now: Instant, layout: &Layout) -> bool {
        // A recovery acknowledges nothing, so it keeps the seal that it found.
        let Phase::Open(shipping) = &self.phase else { return self.state.sealed };
        let is_missing = |node| match self.roster.condition(now, node) {
            Condition::Up => false,
            Condition::Away(time) => time >= SEAL_AFTER && !self.roster.answers(now, node),
            Condition::Gone => true,
        };
        let copies = |seats: &Seats| seats.iter().filter(|it| !is_missing(it.voter.node)).count();
        let is_short = |seats: &Seats| copies(seats) < WRITE_QUORUM;
        let mut blockers = self.quorum.blockers().into_iter().flat_map(|(_, groups)| groups);
        let is_stalled = layout.groups.iter().all(is_short)
            || shipping.waited(now) >= SEAL_AFTER
                && blockers.any(|group| layout.groups.get(group.index()).is_some_and(is_short));
        let may_begin = || {
            self.store_heard.is_some_and(|heard| now.since(heard) < STORE_HEARD_WITHIN)
                && layout.groups.iter().all(|seats| copies(seats) >= READ_QUORUM)
        };
        is_stalled && (self.state.sealed || may_begin())
    }
}
