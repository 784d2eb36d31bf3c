//! The value in the metadata store by which a cluster's nodes know each other's tickets.
//!
//! It is not in the volume, so no backup, clone or standby region has its keys. It counts time in
//! *periods*, which any node ends once it has seen one last long enough, so no two clocks are compared.

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

pub const REGISTER_KEY: &str = "sessions";
/// A key is good in the period in which it was drawn, and in so many more.
const LATER_PERIODS: u64 = 2;
/// Each start of a node adds a key, so one that crashes again and again must not add without end.
const MAX_KEYS: usize = 256;
const MAX_PLACES: usize = 64;
/// A period ends early once it has this many ranges of ended sessions, so that the value always fits the store.
const MAX_RANGES: usize = 8192;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Register {
    pub(super) cluster: Option<u64>,
    /// Fingerprints of the addresses at which nodes have found this store.
    places: Vec<u64>,
    /// How many blocks of process IDs nodes have claimed.
    pub(super) pid_claims: u64,
    pub(super) period: u64,
    /// The newest is last, and is of the present period.
    pub(super) keys: Vec<Key>,
    ended: Vec<Ended>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Key {
    pub id: u64,
    pub secret: [u8; 32],
    period: u64,
}

/// The sessions whose ends were recorded in one period. They are kept for as long as that period's keys.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Ended {
    period: u64,
    /// Half-open ranges. A node numbers its sessions in order, so only those that go on leave gaps.
    serials: Vec<(u64, u64)>,
}

fn serial_set<'a>(periods: impl IntoIterator<Item = &'a Ended>) -> RangeSet<u64> {
    let ranges = periods.into_iter().flat_map(|ended| &ended.serials);
    ranges.map(|&(start, end)| start..end).filter(|range| !range.is_empty()).collect()
}

impl Register {
    /// A store that has been emptied has forgotten the blocks of process IDs that running nodes draw from.
    /// A count from anywhere seldom meets them.
    pub(super) fn for_empty_store() -> Self {
        Self { pid_claims: rand::random::<u16>().into(), ..Self::default() }
    }

    /// Call when a node starts. A copy of a cluster's disks has this value too, and its nodes must start. So
    /// they sign with a key that the original lacks, and drop the original's if all their `places` are new.
    pub(super) fn join(&mut self, cluster: Option<u64>, places: &[u64]) {
        let is_elsewhere = !places.iter().any(|place| self.places.contains(place));
        self.places.retain(|place| !places.contains(place));
        self.places.splice(..0, places.iter().copied());
        self.places.truncate(MAX_PLACES);
        if std::mem::replace(&mut self.cluster, cluster) != cluster || is_elsewhere {
            self.void_tickets(0);
        } else {
            self.add_key();
        }
    }

    /// Drops every key, and begins a period after `known_period`. Sessions that have a node get new tickets.
    pub(super) fn void_tickets(&mut self, known_period: u64) {
        self.keys.clear();
        self.period = self.period.max(known_period);
        self.begin_period();
    }

    /// Says whether this lacks some of what was known in `period`, as an old copy of the store does.
    pub(super) fn has_forgotten(&self, period: u64, ended: &RangeSet<u64>) -> bool {
        if self.period != period {
            return self.period < period;
        }
        let own = self.ended();
        ended.iter().any(|range| own.gaps(range).next().is_some())
    }

    /// Says whether this lacks a key that was the newest in `period`. Only a full list drops one within its period.
    pub(super) fn has_lost_key(&self, period: u64, newest: &Key) -> bool {
        self.period == period && self.keys.len() < MAX_KEYS && !self.keys.contains(newest)
    }

    pub(super) fn begin_period(&mut self) {
        self.period = self.period.wrapping_add(1);
        let oldest = self.period.saturating_sub(LATER_PERIODS);
        self.keys.retain(|key| key.period >= oldest);
        self.ended.retain(|ended| ended.period >= oldest);
        self.add_key();
    }

    pub(super) fn add_key(&mut self) {
        if self.keys.len() >= MAX_KEYS {
            // The first keys of a period have signed the most tickets.
            self.keys.pop_if(|newest| newest.period == self.period);
        }
        self.keys.push(Key { id: rand::random(), secret: rand::random(), period: self.period });
    }

    pub(super) fn record_ends(&mut self, serials: &RangeSet<u64>) {
        let earlier = self.ended.pop_if(|last| last.period == self.period);
        let mut all = serial_set(&earlier);
        all.extend(serials.iter().cloned());
        // So many have piled up, as in an outage of the store, that only dropping the keys can void them all.
        if all.len() > 2 * MAX_RANGES {
            return self.void_tickets(0);
        }
        let serials = Vec::from_iter(all.iter().map(|range| (range.start, range.end)));
        let is_full = serials.len() >= MAX_RANGES;
        self.ended.push(Ended { period: self.period, serials });
        if is_full {
            self.begin_period();
        }
    }

    pub(super) fn ended(&self) -> RangeSet<u64> {
        serial_set(&self.ended)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares_keys(one: &Register, other: &Register) -> bool {
        one.keys.iter().any(|key| other.keys.contains(key))
    }

    #[test]
    fn an_end_is_remembered_for_as_long_as_any_key_from_before_it() {
        let mut register = Register::default();
        register.join(Some(1), &[1, 3]);
        register.record_ends(&RangeSet::from([5..6, 7..8]));
        register.record_ends(&RangeSet::from_iter(Some(6..7)));
        let first = register.clone();
        assert_eq!(first.ended[0].serials, [(5, 8)]);
        for is_kept in [true, true, false] {
            register.begin_period();
            assert_eq!(
                (shares_keys(&register, &first), register.ended().contains(&6)),
                (is_kept, is_kept)
            );
        }
    }

    #[test]
    fn ends_that_leave_gaps_do_not_grow_the_register_without_bound() {
        let mut register = Register::default();
        for write in 0..100 {
            register.record_ends(
                &(write * 1000..(write + 1) * 1000).map(|n| 2 * n..2 * n + 1).collect(),
            );
            assert!(register.ended().len() < 3 * (MAX_RANGES + 1000));
        }
    }

    #[test]
    fn a_node_can_tell_an_old_copy_from_a_later_value() {
        let mut old = Register::default();
        old.join(Some(1), &[1]);
        let mut later = old.clone();
        later.record_ends(&RangeSet::from_iter(Some(6..7)));
        let (period, ended) = (later.period, later.ended());
        assert!(old.has_forgotten(period, &ended));
        for _ in 0..=LATER_PERIODS + 1 {
            assert!(!later.has_forgotten(period, &ended));
            later.begin_period();
        }
        assert!(old.has_forgotten(later.period, &later.ended()));
    }

    #[test]
    fn a_copy_signs_with_a_key_of_its_own_and_keeps_the_originals_only_at_its_address() {
        let mut original = Register::default();
        original.join(Some(1), &[1, 3]);
        for (cluster, place, keeps_keys) in [(1, 1, true), (1, 2, false), (2, 1, false)] {
            let mut copy = original.clone();
            (0..2 * MAX_KEYS).for_each(|_| copy.join(Some(cluster), &[place]));
            assert!(
                !original.keys.contains(copy.keys.last().unwrap()) && copy.keys.len() == MAX_KEYS
            );
            assert_eq!(shares_keys(&copy, &original), keeps_keys);
        }
    }
}
