//! Cutting the engine's records into slices, each linked to its group's last.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_log::port::Tails;
use ledgerline_log::{BatchHeader, GroupId, Lsn, PageId, Record, Slice};
use rustc_hash::FxHashMap;

use crate::Geometry;
use crate::message::Shipment;

/// A batch, encoded once for all who get any of it.
#[derive(Clone, Debug)]
pub struct Batch {
    pub header: BatchHeader,
    encoded: Bytes,
    slices: Vec<(GroupId, Range<u32>)>,
    pub highest_page: PageId,
}

impl Batch {
    /// Makes the batch that follows `tails`, and moves `tails` past it.
    pub fn new(geometry: Geometry, tails: &mut Tails, lsn: Lsn, records: &[Record<'_>]) -> Self {
        assert!(lsn > tails.lsn && !records.is_empty());
        // Each group's records are chained in their order, so that only the groups need to be sorted.
        let (mut first_of_group, mut next) = (FxHashMap::default(), vec![None; records.len()]);
        for (index, record) in records.iter().enumerate().rev() {
            next[index] = first_of_group.insert(geometry.group_of(record.page), index as u32);
        }
        let mut groups = Vec::from_iter(first_of_group);
        groups.sort_unstable();

        let estimate = records.iter().map(|record| record.change.len() + 12).sum();
        let mut encoded = Vec::with_capacity(estimate);
        let mut slices = Vec::new();
        let mut body = Vec::new();
        for (group, first) in groups {
            body.clear();
            for member in std::iter::successors(Some(first), |&member| next[member as usize]) {
                records[member as usize].encode(&mut body);
            }
            let start = encoded.len() as u32;
            Slice { group, previous: tails.of(group), records: &body }.encode(lsn, &mut encoded);
            slices.push((group, start..encoded.len() as u32));
            tails.set(group, lsn);
        }
        let header = BatchHeader { lsn, previous: tails.lsn, groups: slices.len() as u32 };
        tails.lsn = lsn;
        let highest_page = records.iter().map(|record| record.page).max().unwrap_or_default();
        Self { header, encoded: encoded.into(), slices, highest_page }
    }

    pub fn slices(&self) -> impl Iterator<Item = (GroupId, &[u8])> {
        self.slices
            .iter()
            .map(|(group, range)| (*group, &self.encoded[range.start as usize..range.end as usize]))
    }

    pub fn encoded_len(&self) -> usize {
        self.encoded.len()
    }

    /// Returns the whole batch, as replicas are sent it.
    pub fn whole(&self) -> Shipment {
        Shipment { header: self.header, slices: self.encoded.clone() }
    }
}
