//! Every batch that any writer has made, the one history that the durable ones must form, and the
//! pages that follow from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_log::clock::{CLOCK_PAGE, time_of};
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, GroupId, Lsn, Page, PageId, Record};
use ledgerline_protocol::{Geometry, History};

struct Batch {
    previous: Lsn,
    /// The batch's records, sorted by page. No page has two.
    records: Vec<(PageId, Vec<u8>)>,
    groups: Vec<GroupId>,
}

struct PageHistory {
    latest: Page,
    /// A checksum of the page after each change.
    versions: Vec<(Lsn, u32)>,
}

#[derive(Default)]
pub struct LogModel {
    batches: BTreeMap<Lsn, Batch>,
    /// The batches that must never be lost: those called durable, and those that a cut kept.
    settled: Vec<Lsn>,
    slices: BTreeMap<GroupId, Vec<Lsn>>,
    pages: BTreeMap<PageId, PageHistory>,
    history: History,
    /// The highest durable point of any writer, with each true time at which it rose.
    acknowledged: Vec<(Duration, Lsn)>,
}

/// The LSN of the last slice of each group that has one.
pub struct GroupTails(BTreeMap<GroupId, Lsn>);

impl GroupTails {
    pub fn iter(&self) -> impl Iterator<Item = (GroupId, Lsn)> {
        self.0.iter().map(|(&group, &lsn)| (group, lsn))
    }
}

impl LogModel {
    pub fn head(&self) -> Lsn {
        self.settled.last().copied().unwrap_or_default()
    }

    pub fn settled_batches(&self) -> usize {
        self.settled.len()
    }

    pub fn settled(&self) -> &[Lsn] {
        &self.settled
    }

    /// Returns the last settled batch that has a time, and one no later than this.
    pub fn last_logged_by(&self, wall_micros: i64) -> Option<Lsn> {
        let is_in_time = |lsn: &Lsn| {
            let record = self.batches[lsn].records.iter().find(|(page, _)| *page == CLOCK_PAGE);
            let mut page = Page::zeroed();
            record.is_some_and(|(_, change)| page.apply(*lsn, change).is_ok())
                && time_of(&page).is_some_and(|time| time <= wall_micros)
        };
        self.settled.iter().copied().rfind(is_in_time)
    }

    /// Returns the pages that the batches up to `lsn` have written, in order.
    pub fn pages_written_by(&self, lsn: Lsn) -> impl Iterator<Item = PageId> {
        self.pages.iter().filter(move |(_, page)| page.versions[0].0 <= lsn).map(|(&id, _)| id)
    }

    pub fn is_settled(&self, lsn: Lsn) -> bool {
        lsn == Lsn::ZERO || self.settled.binary_search(&lsn).is_ok()
    }

    pub fn annulled_batches(&self) -> usize {
        self.batches.keys().filter(|&&lsn| self.history.is_annulled(lsn)).count()
    }

    pub fn acknowledged_before(&self, time: Duration) -> Lsn {
        let earlier = &self.acknowledged[..self.acknowledged.partition_point(|(at, _)| *at < time)];
        earlier.last().map_or(Lsn::ZERO, |&(_, lsn)| lsn)
    }

    pub fn written_pages(&self) -> impl Iterator<Item = PageId> {
        self.pages.keys().copied()
    }

    pub fn latest_page(&self, page: PageId) -> Option<&Page> {
        self.pages.get(&page).map(|history| &history.latest)
    }

    /// The group's last settled slice at or before `lsn`.
    pub fn tail_of(&self, group: GroupId, lsn: Lsn) -> Lsn {
        let slices = self.slices.get(&group).map_or(&[][..], Vec::as_slice);
        slices[..slices.partition_point(|&slice| slice <= lsn)].last().copied().unwrap_or_default()
    }

    /// Returns each group's last slice as of the batch `lsn`, which need not be settled.
    pub fn tails_at(&self, lsn: Lsn) -> GroupTails {
        let unsettled = self.unsettled_up_to(lsn);
        let base = unsettled.first().map_or(lsn, |(first, _)| self.batches[first].previous);
        let mut tails: BTreeMap<_, _> =
            self.slices.keys().map(|&group| (group, self.tail_of(group, base))).collect();
        for (lsn, groups) in unsettled {
            tails.extend(groups.iter().map(|&group| (group, lsn)));
        }
        GroupTails(tails)
    }

    /// `lsn` and the batches that it builds on, back to a settled one, oldest first.
    pub(super) fn unsettled_up_to(&self, mut lsn: Lsn) -> Vec<(Lsn, &[GroupId])> {
        let mut path = Vec::new();
        while !self.is_settled(lsn) {
            let Some(batch) = self.batches.get(&lsn) else {
                violation!(OneHistory, "no writer made the batch {lsn}");
            };
            path.push((lsn, &batch.groups[..]));
            lsn = batch.previous;
        }
        path.reverse();
        path
    }

    pub(super) fn append(
        &mut self,
        geometry: Geometry,
        lsn: Lsn,
        previous: Lsn,
        records: &[Record<'_>],
    ) {
        let mut records: Vec<_> =
            records.iter().map(|record| (record.page, record.change.to_vec())).collect();
        records.sort_by_key(|(page, _)| *page);
        let repeats = records.windows(2).any(|pair| pair[0].0 == pair[1].0);
        ensure!(!repeats, OneHistory, "{lsn} has two records for one page");
        let groups: BTreeSet<_> =
            records.iter().map(|(page, _)| geometry.group_of(*page)).collect();
        let batch = Batch { previous, records, groups: groups.into_iter().collect() };
        ensure!(self.batches.insert(lsn, batch).is_none(), OneHistory, "{lsn} was used twice");
    }

    pub(super) fn acknowledge(&mut self, now: Duration, lsn: Lsn) {
        ensure!(
            !self.history.is_annulled(lsn),
            CutKeepsCommits,
            "{lsn} was called durable after it was cut off"
        );
        self.settle(lsn);
        if lsn > self.acknowledged_before(Duration::MAX) {
            self.acknowledged.push((now, lsn));
        }
    }

    pub(super) fn handle_history(&mut self, history: &History) {
        let known = self.history.length();
        let forgotten = history.length() as usize - history.cuts().len();
        ensure!(
            history.cuts().starts_with(self.history.since(forgotten as u32)),
            OneHistory,
            "a cut was taken back"
        );
        for cut in history.since(known) {
            let head = self.head();
            ensure!(
                cut.at >= head,
                CutKeepsCommits,
                "{:?} cut at {}, below the durable {head}",
                cut.epoch,
                cut.at
            );
            ensure!(
                !self.history.is_annulled(cut.at),
                OneHistory,
                "a cut at the annulled {}",
                cut.at
            );
            self.settle(cut.at);
            self.history.push(*cut);
        }
    }

    /// Returns the last batch that any writer has begun to ship.
    pub fn last_begun(&self) -> Lsn {
        self.batches.last_key_value().map_or(Lsn::ZERO, |(&lsn, _)| lsn)
    }

    /// Goes on as if no batch after `kept` had ever been durable.
    pub(super) fn unsettle_after(&mut self, kept: Lsn) {
        (self.settled, self.slices, self.pages) = Default::default();
        self.acknowledged.retain(|&(_, lsn)| lsn <= kept);
        self.settle(kept);
    }

    /// Forgets the newest cut, as a restore that reaches back across a failover does.
    pub fn forget_last_cut(&mut self) {
        let mut cuts = std::mem::take(&mut self.history).cuts().to_vec();
        cuts.pop();
        cuts.into_iter().for_each(|cut| self.history.push(cut));
    }

    /// For such a restore, if the numbers of the batches after `kept` will be used again.
    pub fn forget_batches_after(&mut self, kept: Lsn) {
        self.batches.retain(|&lsn, _| lsn <= kept);
    }

    /// For a rebuild: a cut that only lost disks knew of goes, unless something was acknowledged on it.
    pub fn forget_cuts_after(&mut self, kept: &History) {
        if kept.length() < self.history.length() {
            self.history = kept.clone();
            self.unsettle_after(self.acknowledged_before(Duration::MAX).max(kept.last_cut()));
        }
    }

    pub(super) fn cut_of(&self, epoch: Epoch) -> Option<Lsn> {
        self.history.cuts().iter().find(|cut| cut.epoch == epoch).map(|cut| cut.at)
    }

    fn settle(&mut self, upto: Lsn) {
        let path: Vec<Lsn> = self.unsettled_up_to(upto).into_iter().map(|(lsn, _)| lsn).collect();
        for lsn in path {
            let (batch, head) = (&self.batches[&lsn], self.head());
            ensure!(
                batch.previous == head,
                OneHistory,
                "{lsn} follows {}, but so does a durable batch",
                batch.previous
            );
            self.settled.push(lsn);
            for &group in &batch.groups {
                self.slices.entry(group).or_default().push(lsn);
            }
            for (id, change) in &batch.records {
                let blank = || PageHistory { latest: Page::zeroed(), versions: Vec::new() };
                let page = self.pages.entry(*id).or_insert_with(blank);
                if let Err(cause) = page.latest.apply(lsn, change) {
                    violation!(
                        PageBytes,
                        "{lsn} was made for another {id:?} than the log gives: {cause}"
                    );
                }
                page.versions.push((lsn, crc32c::crc32c(page.latest.as_bytes())));
            }
        }
    }

    /// Checks the answer to a probe that was told that the page has no such key.
    pub fn check_absent(&self, id: PageId, at: Lsn, key: KeyHash) {
        let Some(PageHistory { latest, versions }) = self.pages.get(&id) else { return };
        let has_key = |page: &Page| page.key_hashes().any(|held| held == key);
        let is_there = if latest.lsn() <= at {
            has_key(latest)
        } else {
            let mut page = Page::zeroed();
            for &(lsn, _) in versions.iter().take_while(|&&(lsn, _)| lsn <= at) {
                let records = &self.batches[&lsn].records;
                let (_, change) = &records[records.partition_point(|&(page, _)| page < id)];
                page.apply(lsn, change).expect("it has been applied before");
            }
            has_key(&page)
        };
        ensure!(
            !is_there,
            PageBytes,
            "a probe was told that {id:?} at {at} lacks a key that it has"
        );
    }

    pub fn check_page(&self, id: PageId, at: Lsn, page: &Page) {
        if let Some(complaint) = self.fault_of_page(id, at, page) {
            violation!(PageBytes, "{complaint}");
        }
    }

    /// Says how a page differs from what the log makes of it, if it does.
    pub fn fault_of_page(&self, id: PageId, at: Lsn, page: &Page) -> Option<String> {
        let versions = self.pages.get(&id).map_or(&[][..], |history| &history.versions);
        let wanted = versions[..versions.partition_point(|&(lsn, _)| lsn <= at)].last();
        let right = match wanted {
            Some(&(_, checksum)) => checksum == crc32c::crc32c(page.as_bytes()),
            None => *page == Page::zeroed(),
        };
        let wanted = wanted.map(|(lsn, _)| lsn);
        (!right)
            .then(|| format!("{id:?} at {at} should be that of {wanted:?}; it says {}", page.lsn()))
    }

    pub(super) fn check_read_point(&self, point: &Tails) {
        ensure!(self.is_settled(point.lsn), ReplicaFeed, "{} is not durable", point.lsn);
        for &group in self.slices.keys() {
            let (named, right) = (point.of(group), self.tail_of(group, point.lsn));
            ensure!(
                named == right,
                ReplicaFeed,
                "at {}, {group:?} ends with {right}, not {named}",
                point.lsn
            );
        }
    }

    pub(super) fn check_follow(&self, from: Option<Lsn>, lsn: Lsn, records: &[Record<'_>]) {
        let batch = &self.batches[&lsn];
        ensure!(from == Some(batch.previous), ReplicaFeed, "{lsn} was applied to {from:?}");
        let mut given: Vec<_> = records.iter().map(|record| (record.page, record.change)).collect();
        given.sort_by_key(|(page, _)| *page);
        let whole =
            given.into_iter().eq(batch.records.iter().map(|(page, change)| (*page, &change[..])));
        ensure!(whole, ReplicaFeed, "the records given for {lsn} are not that batch's");
    }

    /// A cache that drops just `changed` must be good at `to`.
    pub(super) fn check_changes(&self, from: Lsn, to: Lsn, changed: &[PageId]) {
        let changed: BTreeSet<_> = changed.iter().collect();
        let skipped = self.settled[self.settled.partition_point(|&lsn| lsn <= from)..].iter();
        for lsn in skipped.take_while(|&&lsn| lsn <= to) {
            for (page, _) in &self.batches[lsn].records {
                ensure!(
                    changed.contains(page),
                    ReplicaFeed,
                    "{page:?} was kept past its change in {lsn}"
                );
            }
        }
    }
}
