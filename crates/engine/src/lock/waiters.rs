//! The waiters for one lock, kept so that no question about them takes a walk through the queue.
//!
//! Each of 10,000 waiters tries again every second, and asks whether one ahead of it is in its way. Waiters
//! that want the same mode on the same terms give the same answer, so they stand in one *line*, and there are
//! at most 32 lines. A question looks at one end of each line, however long that is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::mode::Modes;
use super::{LockMode, Owner};

/// Orders the waiters for one lock, the first lowest. It is kept while others come and go.
pub(super) type Place = i64;
/// Nobody is ahead of this place.
pub(super) const FRONT: Place = Place::MIN;
/// Everybody is ahead of this place.
pub(super) const BACK: Place = Place::MAX;

pub(super) struct Waiter {
    pub owner: Arc<Owner>,
    /// The owner's id, so that a search of the queue reads no owner's memory.
    pub id: u32,
    pub mode: LockMode,
    /// For a row's lock: whether it only wants a reservation.
    pub session: bool,
    pub insists: bool,
    pub woken: bool,
    /// The holders that were in its way when it came, less some that have let go since.
    pub elders: SmallVec<[u32; 2]>,
    /// How many have joined the holders in its way while it was first.
    pub joiners: u8,
    /// Whether only those who came later keep it out. It then insists until its wait ends.
    pub starved: bool,
}

/// The waiters that agree in their mode, in whether they insist, and in whether they have been woken.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Line {
    pub mode: LockMode,
    insists: bool,
    woken: bool,
}

impl Waiter {
    pub fn line(&self) -> Line {
        Line { mode: self.mode, insists: self.insists, woken: self.woken }
    }
}

impl Line {
    /// Whether a later request for `mode` must wait behind this line's waiters. Increments overtake nobody:
    /// their holders overlap, so the row would never come free.
    fn holds_back(self, mode: LockMode) -> bool {
        (self.insists || mode == LockMode::RowExclusive)
            && mode.conflicts_with(self.mode.bit(false))
    }
}

#[derive(Default)]
pub(super) struct Waiters {
    by_place: BTreeMap<Place, Waiter>,
    places: FxHashMap<u32, Place>,
    /// The places of each line that has a waiter.
    lines: Vec<(Line, BTreeSet<Place>)>,
    /// How many places have been given out, so that none is given twice.
    arrivals: Place,
}

impl Waiters {
    pub fn len(&self) -> usize {
        self.by_place.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_place.is_empty()
    }

    pub fn place(&self, owner: u32) -> Option<Place> {
        self.places.get(&owner).copied()
    }

    pub fn at(&self, place: Place) -> &Waiter {
        &self.by_place[&place]
    }

    pub fn first(&self) -> Option<(Place, &Waiter)> {
        self.by_place.first_key_value().map(|(place, waiter)| (*place, waiter))
    }

    /// Adds a waiter at the [`FRONT`], at the [`BACK`], or at the place from which it was removed.
    pub fn insert(&mut self, place: Place, waiter: Waiter) {
        self.arrivals += 1;
        let place = match place {
            FRONT => -self.arrivals,
            BACK => self.arrivals,
            former => former,
        };
        self.join(waiter.line(), place);
        self.places.insert(waiter.id, place);
        self.by_place.insert(place, waiter);
    }

    pub fn remove(&mut self, place: Place) -> Waiter {
        let waiter = self.by_place.remove(&place).expect("a place in the queue");
        self.places.remove(&waiter.id);
        self.leave(waiter.line(), place);
        waiter
    }

    /// Changes a waiter, and moves it to the line in which it then belongs.
    pub fn change(&mut self, place: Place, change: impl FnOnce(&mut Waiter)) {
        let waiter = self.by_place.get_mut(&place).expect("a place in the queue");
        let before = waiter.line();
        change(waiter);
        let after = waiter.line();
        if before != after {
            self.leave(before, place);
            self.join(after, place);
        }
    }

    fn join(&mut self, line: Line, place: Place) {
        match self.lines.iter_mut().find(|(known, _)| *known == line) {
            Some((_, places)) => _ = places.insert(place),
            None => self.lines.push((line, [place].into())),
        }
    }

    fn leave(&mut self, line: Line, place: Place) {
        self.lines.retain_mut(|(known, places)| {
            if *known == line {
                places.remove(&place);
            }
            !places.is_empty()
        });
    }

    pub fn count_woken(&self) -> usize {
        self.lines.iter().filter(|(line, _)| line.woken).map(|(_, places)| places.len()).sum()
    }

    /// The modes that are waited for.
    pub fn modes(&self) -> impl Iterator<Item = LockMode> {
        self.lines.iter().map(|(line, _)| line.mode)
    }

    /// Whether anybody but `owner` waits for a mode that conflicts with `held`.
    pub fn has_other_against(&self, owner: u32, held: Modes) -> bool {
        let own = self.place(owner);
        self.lines.iter().any(|(line, places)| {
            line.mode.conflicts_with(held) && places.iter().any(|place| Some(*place) != own)
        })
    }

    /// The first place behind `after`, in the lines that are not among `passed`.
    pub fn next_after(&self, after: Place, passed: &[Line]) -> Option<Place> {
        let lines = self.lines.iter().filter(|(line, _)| !passed.contains(line));
        lines.filter_map(|(_, places)| places.range(after + 1..).next().copied()).min()
    }

    /// For each line that holds back a request for `mode`, its places ahead of `place`.
    fn lines_in_the_way(
        &self,
        mode: LockMode,
        place: Place,
    ) -> impl Iterator<Item = impl DoubleEndedIterator<Item = Place>> {
        let lines = self.lines.iter().filter(move |(line, _)| line.holds_back(mode));
        lines.map(move |(_, places)| places.range(..place).copied())
    }

    /// All whom a request for `mode` at `place` may not pass, in no order.
    pub fn in_the_way(&self, mode: LockMode, place: Place) -> impl Iterator<Item = &Waiter> {
        self.lines_in_the_way(mode, place).flatten().map(|place| self.at(place))
    }

    pub fn first_in_the_way(&self, mode: LockMode, place: Place) -> Option<&Waiter> {
        let first = self.lines_in_the_way(mode, place).filter_map(|mut line| line.next()).min();
        first.map(|place| self.at(place))
    }

    /// The last of each line that is in the way. It waits for whatever the others of its line do.
    pub fn last_in_the_way(&self, mode: LockMode, place: Place) -> impl Iterator<Item = &Waiter> {
        let last = self.lines_in_the_way(mode, place).filter_map(|mut line| line.next_back());
        last.map(|place| self.at(place))
    }

    pub fn is_in_the_way(&self, owner: u32, mode: LockMode, place: Place) -> bool {
        self.place(owner).is_some_and(|own| own < place && self.at(own).line().holds_back(mode))
    }
}
