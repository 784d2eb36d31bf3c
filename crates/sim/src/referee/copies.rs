//! What each segment has said that it holds, as heard where it was sent. The counting here is
//! deliberately naive, and shares nothing with the product's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::layout::Segment;
use ledgerline_protocol::{BootNumber, JournalPosition, Layout, NodeId};
use rustc_hash::FxHashMap;

const SAMPLE_EVERY: u64 = 37;

#[derive(Default)]
pub struct Copies {
    /// The highest complete point ever claimed. One that was later annulled still covered all the
    /// live slices before it.
    complete: FxHashMap<Segment, Lsn>,
    /// Each journal position that a disk has acknowledged, and when it first did.
    positions: FxHashMap<NodeId, Vec<(Duration, JournalPosition)>>,
    /// How often each boot of each disk has claimed more.
    news: FxHashMap<(NodeId, BootNumber), u64>,
}

impl Copies {
    /// Whether this is more than the segment has claimed before.
    pub fn handle_complete(&mut self, segment: Segment, complete: Lsn) -> bool {
        let known = self.complete.entry(segment).or_default();
        std::mem::replace(known, complete.max(*known)) < complete
    }

    /// Whether to hold a claim against the disk. That is costly, so it is done for the first claim
    /// of each boot, the first news that it has, and a share of the rest.
    pub fn take_sample(&mut self, disk: NodeId, boot: BootNumber, news: bool) -> bool {
        let first = !self.news.contains_key(&(disk, boot));
        let count = self.news.entry((disk, boot)).or_default();
        *count += u64::from(news);
        first && boot > BootNumber(1) || news && *count % SAMPLE_EVERY == 1
    }

    pub fn handle_position(&mut self, now: Duration, disk: NodeId, position: JournalPosition) {
        let positions = self.positions.entry(disk).or_default();
        if positions.last().is_none_or(|&(_, last)| position > last) {
            positions.push((now, position));
        }
    }

    pub fn complete(&self, segment: Segment) -> Lsn {
        self.complete.get(&segment).copied().unwrap_or_default()
    }

    /// A position that the disk surely did not yet hold at `time`. The first two acknowledged
    /// after it could have been synced before it.
    pub fn position_after(&self, disk: NodeId, time: Duration) -> Option<JournalPosition> {
        let mut later = self.positions.get(&disk)?.iter().filter(|(at, _)| *at > time);
        later.nth(2).map(|&(_, position)| position)
    }

    /// Describes the first of `slices` that fewer than four of its group's voters have reached.
    pub fn shortfall(
        &self,
        layout: &Layout,
        mut slices: impl Iterator<Item = (GroupId, Lsn)>,
    ) -> Option<String> {
        slices.find_map(|(group, lsn)| {
            let voters = layout.groups.get(group.index()).into_iter().flatten();
            let mut by_zone = BTreeMap::new();
            for member in voters.filter(|member| self.complete(member.voter) >= lsn) {
                *by_zone.entry(&layout.nodes[&member.voter.node].zone).or_insert(0) += 1;
            }
            let copies: usize = by_zone.values().map(|&copies: &usize| copies.min(2)).sum();
            (copies < 4).then(|| format!("{copies} voters of {group:?} have {lsn}"))
        })
    }
}

pub fn check_zones(layout: &Layout) {
    for (group, members) in layout.iter() {
        let mut by_zone = BTreeMap::new();
        for member in members {
            *by_zone.entry(&layout.nodes[&member.voter.node].zone).or_insert(0) += 1;
        }
        // A zone may lend its seats, one to each other zone, while some group has lent none.
        let is_lent = by_zone.values().all(|&voters| voters <= 3)
            && layout.groups.iter().any(|it| layout.is_even(it));
        ensure!(
            by_zone.values().all(|&voters| voters == 2) || is_lent,
            TwoInEachZone,
            "{group:?} has {by_zone:?}"
        );
        let names: BTreeSet<_> =
            members.iter().map(|member| &layout.nodes[&member.voter.node].name).collect();
        ensure!(
            names.len() == members.len(),
            TwoInEachZone,
            "{group:?} has six voters on {names:?}"
        );
    }
}
