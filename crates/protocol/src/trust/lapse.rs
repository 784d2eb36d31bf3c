//! A holder that has been out of touch does not go on with the help of one disk that may be old (R9).
//!
//! It may have been deposed meanwhile. Four voters of some group then refuse it, unless one of them has
//! been put back, and has read the epoch from an old copy of the metadata. That disk passes the holder's
//! check, as it has all that this holder knows of. So once a node has started, the holder needs four
//! voters of every group, or else leaves the disks for a recovery to judge.
//!
//! Old metadata alone is refused without this, and so without a clock (R13).

use std::time::Duration;

use ledgerline_host::Instant;

/// Longer than an election in the metadata store.
const OUT_OF_TOUCH: Duration = Duration::from_secs(10);
/// Machines that start together are heard within this.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub struct Lapse {
    /// When storage or the metadata store last said that the epoch is ours.
    confirmed: Instant,
    /// Only storage ends a lapse, since the store may have gone back during it.
    has_lapsed: bool,
    /// When a boot was first heard during the lapse, and the latest round at that time.
    doubt: Option<(Instant, u64)>,
}

impl Lapse {
    /// The epoch has been claimed, or storage has confirmed it, at that time.
    pub fn new(confirmed: Instant) -> Self {
        Self { confirmed, has_lapsed: false, doubt: None }
    }

    pub fn handle_store_answer(&mut self, now: Instant) {
        self.advance(now);
        self.confirmed = now;
    }

    pub fn handle_boot(&mut self, now: Instant, latest_round: u64) {
        self.advance(now);
        if self.has_lapsed {
            self.doubt.get_or_insert((now, latest_round));
        }
    }

    /// While there is one, the holder does nothing until four voters of every group echo a later round.
    pub fn doubted_round(self) -> Option<u64> {
        self.doubt.map(|(_, round)| round)
    }

    pub fn is_overdue(self, now: Instant) -> bool {
        self.doubt.is_some_and(|(since, _)| now.since(since) > PATIENCE)
    }

    fn advance(&mut self, now: Instant) {
        self.has_lapsed |= now.since(self.confirmed) > OUT_OF_TOUCH;
    }
}
