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
    /// Call when a node starts. A copy of a cluster's disks has this value too, and its nodes must start.
    /// So they sign with a key that the original lacks, and at another address they drop the original's.
    pub(super) fn join(&mut self, cluster: Option<u64>, place: u64) {
        let is_new_place = !self.places.contains(&place);
        if is_new_place {
            self.places.truncate(MAX_PLACES - 1);
            self.places.insert(0, place);
        }
        if std::mem::replace(&mut self.cluster, cluster) != cluster || is_new_place {
            self.keys.clear();
            // Sessions that have a node get new tickets with each period.
            self.begin_period();
        } else {
            self.add_key();
        }
    }

    pub(super) fn begin_period(&mut self) {
        self.period = self.period.wrapping_add(1);
        let oldest = self.period.saturating_sub(LATER_PERIODS);
        self.keys.retain(|key| key.period >= oldest);
        self.ended.retain(|ended| ended.period >= oldest);
        self.add_key();
    }

    fn add_key(&mut self) {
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
        let serials = all.iter().map(|range| (range.start, range.end)).collect();
        self.ended.push(Ended { period: self.period, serials });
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
        register.join(Some(1), 1);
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
    fn a_copy_signs_with_a_key_of_its_own_and_keeps_the_originals_only_at_its_address() {
        let mut original = Register::default();
        original.join(Some(1), 1);
        for (cluster, place, keeps_keys) in [(1, 1, true), (1, 2, false), (2, 1, false)] {
            let mut copy = original.clone();
            (0..2 * MAX_KEYS).for_each(|_| copy.join(Some(cluster), place));
            assert!(
                !original.keys.contains(copy.keys.last().unwrap()) && copy.keys.len() == MAX_KEYS
            );
            assert_eq!(shares_keys(&copy, &original), keeps_keys);
        }
    }
}
