//! Handing a seat from its voter to its newcomer (R8).
//!
//! The order is: count both sets; wait until the newcomers hold all that the old set alone was
//! counted for; record; count only the new set. So whichever set a recovery finds recorded, every
//! acknowledged batch is on four of its six.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};

use crate::Layout;
use crate::layout::Seat;
use crate::quorum::{Quorum, SeatSet};

/// A newcomer that stops just short of its target must not hold commits up for long.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Change {
    seats: SeatSet,
    /// The group's last slice that was made durable without the new set.
    target: Lsn,
    begun: Instant,
}

/// The changes that are counting both sets and have not yet been sent to the metadata store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Changes(BTreeMap<GroupId, Change>);

impl Changes {
    pub fn contains(&self, group: GroupId) -> bool {
        self.0.contains_key(&group)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Seats in `next` the newcomers that are ready. `next` is the recorded layout on entry, and no
    /// write may be in flight. `durable` is the durable point, or recovery's cut. `recent` is a
    /// slightly older one: a newcomer that has reached it will not delay commits by being counted.
    /// No change begins in a group that `is_held_back`.
    pub fn advance(
        &mut self,
        now: Instant,
        next: &mut Layout,
        quorum: &mut Quorum,
        durable: &Tails,
        recent: &Tails,
        is_held_back: impl Fn(GroupId) -> bool,
    ) {
        for (group, seats) in (0..).map(GroupId).zip(&mut next.groups) {
            let reached = |quorum: &Quorum, seat: &Seat, lsn: Lsn| {
                seat.newcomer.is_some_and(|new| quorum.complete(new.id) >= lsn)
            };
            let near = seats.map(|seat| reached(quorum, &seat, recent.of(group)));
            if !self.contains(group) && near.contains(&true) && !is_held_back(group) {
                quorum.set_change(group, Some(near));
                self.0.insert(group, Change { seats: near, target: durable.of(group), begun: now });
            }
            let Some(change) = self.0.get(&group) else { continue };

            // All together or not at all: a set in between the two was never counted.
            let target = change.target;
            if seats
                .iter()
                .zip(change.seats)
                .all(|(seat, named)| !named || reached(quorum, seat, target))
            {
                for (seat, _) in seats.iter_mut().zip(change.seats).filter(|(_, named)| *named) {
                    seat.voter = seat.newcomer.take().expect("a changing seat has a newcomer");
                }
                // The quorum goes on counting both sets until it is given the recorded layout.
                self.0.remove(&group);
            } else if now.since(change.begun) > CHANGE_TIMEOUT {
                tracing::debug!(
                    group = group.0,
                    "a newcomer fell behind; counting the old set alone"
                );
                quorum.set_change(group, None);
                self.0.remove(&group);
            }
        }
    }

    /// For a recovery that starts over, and so may find another cut.
    pub fn abandon(&mut self, quorum: &mut Quorum) {
        for group in std::mem::take(&mut self.0).into_keys() {
            quorum.set_change(group, None);
        }
    }
}
