//! Finding the partitions of one table that can hold a key, or a range of keys.
//!
//! Ranges and the values of lists both become intervals of encoded keys, so one search serves both.

use std::sync::Arc;

use ledgerline_value::builtin::PartitionHash;
use ledgerline_value::key::{self, Order};
use ledgerline_value::{Result, Value};
use rustc_hash::FxHashMap;

use super::{Datum, PartitionBound, PartitionKey, Strategy};
use crate::{Oid, Relation};

/// No key column begins with this, so after a prefix it is above every key with that prefix.
const AFTER_ALL: u8 = 0xff;

/// The bounds of one table's partitions. A partition is known by its position in `oids`.
#[derive(Debug, PartialEq)]
pub struct PartitionMap {
    /// In the order of their bounds, with the default partition last.
    pub oids: Vec<Oid>,
    strategy: Strategy,
    /// The order of each part of the key.
    pub orders: Vec<Order>,
    /// In order, and none overlaps another.
    intervals: Vec<Interval>,
    /// In ascending order. Each divides the next.
    moduli: Vec<u32>,
    /// By modulus and remainder.
    hashed: FxHashMap<(u32, u32), usize>,
    default: Option<usize>,
}

/// The keys from `start` to just before `end`.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Interval {
    start: Vec<u8>,
    end: Vec<u8>,
    partition: usize,
}

impl PartitionBound {
    /// Returns the start and the end of each interval of encoded keys that it takes, in order.
    pub fn intervals(&self, key: &PartitionKey) -> Result<Vec<[Vec<u8>; 2]>> {
        let mut intervals = Vec::new();
        match self {
            PartitionBound::Range { from, to } => {
                intervals.push([encode(key, from)?, encode(key, to)?])
            }
            PartitionBound::List(values) => {
                for value in values.chunks(1) {
                    let start = encode(key, value)?;
                    intervals.push([start.clone(), [start, vec![AFTER_ALL]].concat()]);
                }
            }
            PartitionBound::Default | PartitionBound::Hash { .. } => {}
        }
        intervals.sort_unstable();
        intervals.dedup();
        Ok(intervals)
    }

    fn modulus_and_remainder(&self) -> Option<(u32, u32)> {
        let &PartitionBound::Hash { modulus, remainder } = self else { return None };
        Some((modulus, remainder))
    }
}

fn encode(key: &PartitionKey, datums: &[Datum]) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for (datum, part) in datums.iter().zip(&key.parts).take_while(|it| *it.0 != Datum::MinValue) {
        // A null sorts above every value and lies in no range, so it can stand for `MAXVALUE`.
        key::encode(&mut bytes, &datum.value(&part.ty)?.unwrap_or_default(), part.order());
    }
    Ok(bytes)
}

fn encode_values(values: &[Value], orders: &[Order]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(32);
    for (value, order) in values.iter().zip(orders) {
        key::encode(&mut bytes, value, *order);
    }
    bytes
}

impl PartitionMap {
    pub(super) fn new<'a>(
        key: &PartitionKey,
        partitions: impl Iterator<Item = &'a Arc<Relation>>,
    ) -> Result<PartitionMap> {
        let mut sorted = Vec::new();
        for (oid, bound) in partitions.filter_map(|it| Some((it.oid, &it.partition_of()?.bound))) {
            let is_default = *bound == PartitionBound::Default;
            sorted.push((is_default, bound.modulus_and_remainder(), bound.intervals(key)?, oid));
        }
        sorted.sort_unstable();
        let (oids, intervals, moduli, hashed, default) = Default::default();
        let (strategy, orders) = (key.strategy, key.parts.iter().map(|it| it.order()).collect());
        let mut map = PartitionMap { oids, strategy, orders, intervals, moduli, hashed, default };
        for (partition, (is_default, hash, intervals, oid)) in sorted.into_iter().enumerate() {
            map.oids.push(oid);
            map.default = is_default.then_some(partition);
            map.moduli.extend(hash.map(|(modulus, _)| modulus));
            map.hashed.extend(hash.map(|hash| (hash, partition)));
            map.intervals.extend(intervals.into_iter().map(|[start, end]| Interval {
                start,
                end,
                partition,
            }));
        }
        map.moduli.dedup();
        map.intervals.sort_unstable();
        Ok(map)
    }

    pub fn default_oid(&self) -> Option<Oid> {
        self.default.map(|at| self.oids[at])
    }

    /// Returns the partition that takes the rows with this key.
    #[inline]
    pub fn find(&self, key: &[Value]) -> Option<usize> {
        match self.strategy {
            Strategy::Hash => {
                let PartitionHash(hash) = key.iter().fold(PartitionHash(0), PartitionHash::with);
                let place = |modulus: u32| (modulus, (hash % u64::from(modulus)) as u32);
                self.moduli.iter().find_map(|&modulus| self.hashed.get(&place(modulus)).copied())
            }
            Strategy::Range if key.iter().any(Value::is_null) => self.default,
            Strategy::Range | Strategy::List => {
                let key = encode_values(key, &self.orders);
                let found = self.ending_after(&key).first().filter(|it| it.start <= key);
                found.map(|it| it.partition).or(self.default)
            }
        }
    }

    /// Returns the oid of the partition that takes the rows with this key, or zero.
    pub fn oid_for(&self, key: &[Value]) -> Oid {
        self.find(key).map_or(0, |at| self.oids[at])
    }

    fn ending_after(&self, key: &[u8]) -> &[Interval] {
        &self.intervals[self.intervals.partition_point(|it| *it.end <= *key)..]
    }

    /// Adds the partitions that may have a key which begins with `prefix`, and whose next part lies
    /// between `low` and `high`. Each of those comes with whether it is inclusive.
    pub fn search(
        &self,
        prefix: &[Value],
        [low, high]: &[Option<(Value, bool)>; 2],
        found: &mut Vec<usize>,
    ) {
        if prefix.len() == self.orders.len() {
            return found.extend(self.find(prefix));
        } else if self.strategy == Strategy::Hash {
            return found.extend(0..self.oids.len());
        }
        let edge = |value: Option<&Value>, is_after: bool| {
            let mut bytes = encode_values(prefix, &self.orders);
            if let Some(value) = value {
                key::encode(&mut bytes, value, self.orders[prefix.len()]);
            }
            bytes.extend(is_after.then_some(AFTER_ALL));
            bytes
        };
        let start = match low {
            Some((value, inclusive)) => edge(Some(value), !inclusive),
            None => edge(None, false),
        };
        let end = match (high, low) {
            (Some((value, inclusive)), _) => edge(Some(value), *inclusive),
            (None, Some(_)) => edge(Some(&Value::Null), false),
            (None, None) => edge(None, true),
        };
        if start >= end {
            return;
        }
        // A key of several parts goes to the default if any is null, even from within a range.
        let (mut covered_to, mut has_gap) = (&start, self.orders.len() > 1);
        for interval in self.ending_after(&start).iter().take_while(|it| it.start < end) {
            has_gap |= interval.start > *covered_to;
            covered_to = &interval.end;
            found.push(interval.partition);
        }
        found.extend(self.default.filter(|_| has_gap || *covered_to < end));
    }

    /// Returns a partition that a new one with this bound would overlap.
    pub fn overlap(&self, key: &PartitionKey, bound: &PartitionBound) -> Result<Option<Oid>> {
        let found = match *bound {
            PartitionBound::Default => self.default,
            PartitionBound::Hash { modulus, remainder } => {
                let shared = self.hashed.iter().filter(|((other, its_remainder), _)| {
                    remainder % modulus.min(*other) == its_remainder % modulus.min(*other)
                });
                shared.map(|(_, partition)| *partition).min()
            }
            _ => bound.intervals(key)?.iter().find_map(|[start, end]| {
                self.ending_after(start).first().filter(|it| it.start < *end).map(|it| it.partition)
            }),
        };
        Ok(found.map(|at| self.oids[at]))
    }

    /// Whether each modulus would still divide the next, with this one among them.
    pub fn admits_modulus(&self, modulus: u32) -> bool {
        self.moduli.iter().all(|&other| modulus.max(other).is_multiple_of(modulus.min(other)))
    }
}
