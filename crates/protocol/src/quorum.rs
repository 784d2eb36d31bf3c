//! Counting acknowledgments: the durable point (P2), and the two sets of a membership change (R8).

use std::collections::VecDeque;

use ledgerline_log::{GroupId, Lsn};
use rustc_hash::FxHashMap;

use crate::layout::{COPIES, Seats, WRITE_QUORUM};
use crate::message::Progress;
use crate::{Layout, NodeId, SegmentId};

/// Which of a group's seats are changing hands.
pub type SeatSet = [bool; COPIES];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group {
    seats: Seats,
    /// Complete points by seat, as acknowledged in this epoch.
    voters: [Lsn; COPIES],
    newcomers: [Lsn; COPIES],
    /// While set, a quorum is four of the old set *and* four of the new. Every seat named has a
    /// newcomer.
    change: Option<SeatSet>,
}

impl Group {
    /// The highest value that a write quorum has reached, given each seat's voter's and newcomer's.
    fn agreed<T: Ord + Copy>(&self, voters: [T; COPIES], newcomer: impl Fn(usize) -> T) -> T {
        let fourth = |mut values: [T; COPIES]| {
            values.sort_unstable();
            values[COPIES - WRITE_QUORUM]
        };
        let old = fourth(voters);
        self.change.map_or(old, |changing| {
            old.min(fourth(std::array::from_fn(
                |i| if changing[i] { newcomer(i) } else { voters[i] },
            )))
        })
    }

    fn held(&self) -> Lsn {
        self.agreed(self.voters, |seat| self.newcomers[seat])
    }
}

#[derive(Clone, Copy, Debug)]
struct Place {
    group: GroupId,
    seat: u8,
    voting: bool,
    node: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pending {
    lsn: Lsn,
    groups: Vec<GroupId>,
}

/// Every segment's complete point, and the batches that are waiting for them.
#[derive(Clone, Debug, Default)]
pub struct Quorum {
    groups: Vec<Group>,
    places: FxHashMap<SegmentId, Place>,
    pending: VecDeque<Pending>,
    /// How many groups of the oldest pending batch are known to hold it. Reset whenever the way of
    /// counting changes, so that a batch becomes durable under one rule.
    counted: usize,
}

impl Quorum {
    /// Counts by a *recorded* layout from now on. A change ends when its group's seats differ.
    pub fn set_layout(&mut self, layout: &Layout) {
        let known = |segment: SegmentId| self.complete(segment);
        let groups: Vec<Group> = layout
            .iter()
            .map(|(id, seats)| Group {
                seats: *seats,
                voters: seats.map(|seat| known(seat.voter.id)),
                newcomers: seats.map(|seat| seat.newcomer.map_or(Lsn::ZERO, |new| known(new.id))),
                change: self
                    .groups
                    .get(id.index())
                    .filter(|old| old.seats == *seats)
                    .and_then(|old| old.change),
            })
            .collect();
        self.groups = groups;
        self.counted = 0;
        self.places.clear();
        for (group, seats) in layout.iter() {
            for (seat, members) in (0..).zip(seats) {
                for segment in members.segments() {
                    let voting = segment == members.voter;
                    self.places
                        .insert(segment.id, Place { group, seat, voting, node: segment.node });
                }
            }
        }
    }

    pub fn complete(&self, segment: SegmentId) -> Lsn {
        self.places.get(&segment).map_or(Lsn::ZERO, |place| {
            let group = &self.groups[place.group.index()];
            (if place.voting { &group.voters } else { &group.newcomers })[usize::from(place.seat)]
        })
    }

    /// The caller has checked that the acknowledgment is of this view and of a sound boot.
    pub fn handle_progress(&mut self, from: NodeId, progress: Progress) {
        if let Some(place) = self.places.get(&progress.segment).filter(|place| place.node == from) {
            let group = &mut self.groups[place.group.index()];
            let points = if place.voting { &mut group.voters } else { &mut group.newcomers };
            let point = &mut points[usize::from(place.seat)];
            *point = progress.complete.max(*point);
        }
    }

    /// The node's disk is gone, and with it whatever it acknowledged.
    pub fn forget(&mut self, node: NodeId) {
        for group in &mut self.groups {
            for (index, seat) in group.seats.iter().enumerate() {
                if seat.voter.node == node {
                    group.voters[index] = Lsn::ZERO;
                }
                if seat.newcomer.is_some_and(|new| new.node == node) {
                    group.newcomers[index] = Lsn::ZERO;
                }
            }
        }
        self.counted = 0;
    }

    /// Starts counting both sets, or, given `None`, goes back to the old one. Going back is only
    /// sound if the new set was never sent to the metadata store.
    pub fn set_change(&mut self, group: GroupId, change: Option<SeatSet>) {
        let group = &mut self.groups[group.index()];
        let named = change.unwrap_or_default();
        assert!(
            group.seats.iter().zip(named).all(|(seat, named)| !named || seat.newcomer.is_some())
        );
        group.change = change;
        self.counted = 0;
    }

    /// Whether four copies of the group are complete up to `lsn`.
    pub fn holds(&self, group: GroupId, lsn: Lsn) -> bool {
        self.groups.get(group.index()).is_some_and(|group| group.held() >= lsn)
    }

    pub fn expect(&mut self, lsn: Lsn, groups: Vec<GroupId>) {
        assert!(self.pending.back().is_none_or(|last| last.lsn < lsn));
        self.pending.push_back(Pending { lsn, groups });
    }

    /// The next batch that, with all before it, is on four of six in each group that it touches.
    pub fn poll_durable(&mut self) -> Option<(Lsn, Vec<GroupId>)> {
        let oldest = self.pending.front()?;
        let rest = &oldest.groups[self.counted..];
        if let Some(short) = rest.iter().position(|&group| !self.holds(group, oldest.lsn)) {
            self.counted += short;
            return None;
        }
        self.counted = 0;
        self.pending.pop_front().map(|batch| (batch.lsn, batch.groups))
    }

    /// The groups that keep the oldest pending batch from being durable, and that batch.
    pub fn blockers(&self) -> Option<(Lsn, impl Iterator<Item = GroupId>)> {
        let oldest = self.pending.front()?;
        Some((
            oldest.lsn,
            oldest.groups.iter().copied().filter(|&group| !self.holds(group, oldest.lsn)),
        ))
    }

    /// The highest round that four segments of some group have echoed. A successor fences three of
    /// every group, so none had finished fencing when that round was sent (R10).
    pub fn confirmed_round(&self, round_of: impl Fn(NodeId) -> u64) -> u64 {
        let confirmed = |group: &Group| {
            let newcomer =
                |seat: usize| group.seats[seat].newcomer.map_or(0, |new| round_of(new.node));
            group.agreed(group.seats.map(|seat| round_of(seat.voter.node)), newcomer)
        };
        self.groups.iter().map(confirmed).max().unwrap_or(0)
    }
}
