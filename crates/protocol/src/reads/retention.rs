//! How much storage keeps for old snapshots and for the archive (R6, R21).
//!
//! A snapshot keeps one old version of each page that has changed since. Storage measures that, and
//! when it passes the limit the writer ends the oldest snapshot. That is then like one whose replica has
//! lost its lease: it gets "snapshot too old", and never a newer page.
//!
//! Storage cannot measure what it has not merged, and does not say whose the versions are. So the log
//! is counted too. A snapshot is charged no more than the log that has followed it, and all of that
//! while a disk is full. The archive needs every record, so it is always charged the log. A full disk
//! changes nothing for it: [`crate::archiving::Archiving::handle_shortage`] decides when it gives way.
//!
//! The log of a *load*, which fills a new table or index ahead of its commit, is that table itself, and
//! folding would give little of it back. The writer leaves it out of the count until the tree is freed
//! or, for snapshots, a disk is full.
//!
//! A replica counts what it follows, and goes on from that count if it takes over. A snapshot from
//! before log that the writer never saw is charged all that storage holds.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use ledgerline_log::port::Load;

use crate::PointSet;

/// The limit unless an operator sets another.
pub const DEFAULT_LIMIT_BYTES: u64 = 16 << 30;
/// Beyond the limit, a late archive holds log until this share of the disks' room has gone. The rest lets
/// storage fold it, and commits go on meanwhile.
pub const ARCHIVE_SHARE_OF_ROOM: f64 = 0.5;
/// While a disk is full the snapshots' limit is no more than this, which leaves ordinary statements alone.
const FULL_DISK_LIMIT_BYTES: u64 = 256 << 20;
/// Marks are this fraction of the limit apart, which bounds their number and the horizon's error.
const MARKS_PER_LIMIT: u64 = 4096;
/// Loads bring no mark nearer to the limit, so marks are further apart in them.
const MARKS_PER_LIMIT_OF_LOADS: u64 = 64;
/// Marks that the limit has passed are this fraction of their whole span apart, so an hour takes hundreds.
const PASSED_MARKS_PER_SPAN: u32 = 128;
/// Storage takes a while to hear that a snapshot has ended or that a gap has opened, and to report less.
/// So it must be over the limit for this long before each snapshot is ended.
const SETTLING: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
struct Mark {
    lsn: Lsn,
    /// The log that this node had counted by then.
    bytes: u64,
    at: Instant,
    /// By tree, the log of loads between this mark and the next. Freed trees are not here.
    loads: BTreeMap<u64, u64>,
}

impl Mark {
    fn loaded_bytes(&self) -> u64 {
        self.loads.values().sum()
    }
}

/// What one snapshot costs. The log and the age count from this process's first batch at the earliest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    pub log_bytes: u64,
    /// What counts against the limit.
    pub bytes: u64,
    pub age: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct Retention {
    limit_bytes: u64,
    is_a_disk_full: bool,
    is_archive_late: bool,
    durable_bytes: u64,
    /// The sum of all the marks' loads.
    loaded_bytes: u64,
    /// Points in the log, in order. None is below `log_start`.
    marks: VecDeque<Mark>,
    /// Some earlier marks, back to the oldest snapshot. Their `bytes` have `passed_loads` taken off.
    passed: VecDeque<Mark>,
    /// The sum of the loads of all marks that the limit has passed.
    passed_loads: u64,
    /// More log than the limit has followed every point below this. It never falls.
    log_start: Lsn,
    /// This node has counted all the log after this.
    skipped_to: Lsn,
    /// What storage says that one copy keeps for old read points.
    measured_bytes: u64,
    /// The point below which snapshots have been ended. It never falls.
    ended_below: Lsn,
    over_since: Option<Instant>,
}

impl Retention {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    pub fn handle_skip(&mut self, to: Lsn) {
        self.skipped_to = self.skipped_to.max(to);
    }

    /// Only the writer knows a batch's `loads`. A replica counts all that it follows.
    pub fn handle_durable(&mut self, now: Instant, lsn: Lsn, bytes: u64, loads: &[Load]) {
        self.durable_bytes += bytes;
        self.note_loads(bytes, loads);
        let is_far = |last: &Mark| {
            let since = self.durable_bytes - last.bytes;
            since - last.loaded_bytes() >= self.limit_bytes / MARKS_PER_LIMIT
                || since >= self.limit_bytes / MARKS_PER_LIMIT_OF_LOADS
        };
        if self.marks.back().is_none_or(is_far) {
            let loads = BTreeMap::new();
            self.marks.push_back(Mark { lsn, bytes: self.durable_bytes, at: now, loads });
        }
        self.advance();
    }

    fn note_loads(&mut self, batch_bytes: u64, loads: &[Load]) {
        let mut rest = batch_bytes;
        for &load in loads {
            match load {
                Load::Fills { tree, share } => {
                    let Some(last) = self.marks.back_mut() else { continue };
                    let bytes = rest.min((batch_bytes as f64 * share).ceil() as u64);
                    rest -= bytes;
                    *last.loads.entry(tree).or_default() += bytes;
                    self.loaded_bytes += bytes;
                }
                Load::Freed { tree } => {
                    let freed = self.marks.iter_mut().filter_map(|mark| mark.loads.remove(&tree));
                    self.loaded_bytes -= freed.sum::<u64>();
                }
            }
        }
    }

    pub fn handle_disks(&mut self, is_any_full: bool, held_bytes: u64) {
        (self.is_a_disk_full, self.measured_bytes) = (is_any_full, held_bytes);
        self.advance();
    }

    /// While log is held for a late archive, what storage measures says nothing of the snapshots.
    pub fn handle_archive(&mut self, is_late: bool) {
        self.is_archive_late = is_late;
    }

    /// Ends the oldest of the readers' snapshots, if it holds more than the limit.
    pub fn handle_readers(&mut self, now: Instant, readers: &PointSet) {
        // A new writer has yet to hear which points the replicas hold.
        if readers.gaps().is_empty() {
            self.over_since = None;
            return;
        }
        let readers = readers.at_or_above(self.ended_below);
        let oldest = readers.floor();
        while self.passed.pop_front_if(|mark| mark.lsn <= oldest).is_some() {}
        let within_limit = self.log_start.max(self.skipped_to);
        let is_over = oldest < within_limit
            && self.measured_bytes > self.limit_bytes()
            && (self.is_a_disk_full || !self.is_archive_late);
        self.over_since = is_over.then(|| self.over_since.unwrap_or(now));
        if self.over_since.take_if(|since| now.since(*since) >= SETTLING).is_some() {
            let next = readers.gaps_above_floor().first().map_or(Lsn::MAX, |gap| gap.start);
            self.ended_below = next.min(within_limit);
        }
    }

    pub fn limit_bytes(&self) -> u64 {
        match self.is_a_disk_full {
            true => self.limit_bytes.min(FULL_DISK_LIMIT_BYTES),
            false => self.limit_bytes,
        }
    }

    /// Snapshots below this have been ended.
    pub fn ended_below(&self) -> Lsn {
        self.ended_below
    }

    /// Log before this is kept for the archive only while the disks have room to spare.
    pub fn log_start(&self) -> Lsn {
        self.log_start
    }

    pub fn held_by(&self, now: Instant, snapshot: Lsn) -> Held {
        let first_after = self.marks.partition_point(|mark| mark.lsn <= snapshot);
        let loaded_bytes = self.marks.range(first_after..).map(Mark::loaded_bytes).sum();
        let passed = self.passed.iter().find(|mark| mark.lsn > snapshot);
        let (log_bytes, at) = match (passed, self.marks.get(first_after)) {
            (Some(mark), _) => {
                (self.counted_since(mark, loaded_bytes + self.passed_loads), mark.at)
            }
            (None, Some(mark)) => (self.counted_since(mark, loaded_bytes), mark.at),
            (None, None) => (0, now),
        };
        let most = if snapshot < self.skipped_to { u64::MAX } else { log_bytes };
        let least = if self.is_a_disk_full { log_bytes } else { 0 };
        Held { log_bytes, bytes: self.measured_bytes.clamp(least, most), age: now.since(at) }
    }

    /// The log after `mark` that counts against the limit, given how much of all that log is of loads.
    fn counted_since(&self, mark: &Mark, loaded_bytes: u64) -> u64 {
        self.durable_bytes - mark.bytes - if self.is_a_disk_full { 0 } else { loaded_bytes }
    }

    fn advance(&mut self) {
        while let Some(oldest) = self.marks.front()
            && self.durable_bytes - oldest.bytes - self.loaded_bytes > self.limit_bytes
        {
            let (lsn, at, loaded_bytes) = (oldest.lsn, oldest.at, oldest.loaded_bytes());
            let bytes = oldest.bytes - self.passed_loads;
            let since = |mark: Option<&Mark>| mark.map_or(Duration::ZERO, |it| at.since(it.at));
            let spacing = since(self.passed.front()) / PASSED_MARKS_PER_SPAN;
            if self.passed.is_empty() || since(self.passed.back()) > spacing {
                self.passed.push_back(Mark { lsn, bytes, at, loads: BTreeMap::new() });
            }
            self.log_start = lsn;
            self.loaded_bytes -= loaded_bytes;
            self.passed_loads += loaded_bytes;
            self.marks.pop_front();
        }
        if self.is_a_disk_full {
            let is_over = |mark: &Mark| self.durable_bytes - mark.bytes > self.limit_bytes();
            let last_over = self.marks.range(..self.marks.partition_point(is_over)).next_back();
            self.ended_below = self.ended_below.max(last_over.map_or(self.log_start, |it| it.lsn));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_BYTES: u64 = 1 << 20;

    fn after(batches: u64, limit_batches: u64) -> Retention {
        let mut retention = Retention::new(limit_batches * BATCH_BYTES);
        for lsn in 1..=batches {
            retention.handle_durable(Instant::default(), Lsn(lsn), BATCH_BYTES, &[]);
        }
        retention
    }

    /// Has storage report so many batches' worth, and gives the snapshots that are then left.
    fn survivors(retention: &mut Retention, seconds: u64, held_batches: u64) -> Vec<u64> {
        let snapshots = [10, 20, 950];
        retention.handle_disks(false, held_batches * BATCH_BYTES);
        let now = Instant::default() + Duration::from_secs(seconds);
        retention.handle_readers(now, &PointSet::of_points([10, 20, 950, 1000].map(Lsn)));
        snapshots.into_iter().filter(|&it| Lsn(it) >= retention.ended_below()).collect()
    }

    #[test]
    fn snapshots_are_ended_by_what_storage_holds_and_one_at_a_time() {
        let mut retention = after(1000, 100);
        assert_eq!(survivors(&mut retention, 0, 100), [10, 20, 950]);
        assert_eq!(survivors(&mut retention, 1, 101), [10, 20, 950]);
        assert_eq!(survivors(&mut retention, 4, 101), [20, 950]);
        assert_eq!(survivors(&mut retention, 5, 101), [20, 950], "storage has yet to hear of it");
        assert_eq!(survivors(&mut retention, 10, 101), [950]);
        for seconds in [20, 30] {
            assert_eq!(
                survivors(&mut retention, seconds, 101),
                [950],
                "little log has followed it"
            );
        }
    }

    #[test]
    fn a_snapshot_from_before_a_skip_is_charged_all_that_storage_holds() {
        let mut retention = Retention::new(100 * BATCH_BYTES);
        retention.handle_skip(Lsn(15));
        retention.handle_disks(false, u64::MAX);
        retention.handle_readers(Instant::default(), &PointSet::default());
        assert_eq!(survivors(&mut retention, 0, 100), [10, 20, 950]);
        assert_eq!(retention.held_by(Instant::default(), Lsn(10)).bytes, 100 * BATCH_BYTES);
        survivors(&mut retention, 10, 101);
        for seconds in [20, 30, 40] {
            assert_eq!(survivors(&mut retention, seconds, 101), [20, 950]);
        }
    }

    #[test]
    fn a_snapshot_far_older_than_the_limit_keeps_its_age_in_few_marks() {
        let mut retention = Retention::new(100 * BATCH_BYTES);
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        for lsn in 1..=100_000 {
            retention.handle_durable(at(lsn), Lsn(lsn), BATCH_BYTES, &[]);
        }
        assert!(retention.passed.len() < 2000);
        let Held { age, log_bytes, .. } = retention.held_by(at(100_000), Lsn(50_000));
        assert!((49_000..=50_000).contains(&age.as_secs()));
        assert_eq!(log_bytes, age.as_secs() * BATCH_BYTES);
    }

    #[test]
    fn log_is_given_up_only_once_more_than_the_limit_has_followed_it() {
        assert_eq!(after(101, 100).log_start(), Lsn::ZERO);
        let retention = after(150, 100);
        assert_eq!(retention.log_start(), Lsn(49));
        assert_eq!(retention.held_by(Instant::default(), Lsn(139)).log_bytes, 10 * BATCH_BYTES);
        assert_eq!(retention.held_by(Instant::default(), Lsn(150)), Held::default());
    }

    #[test]
    fn a_full_disk_ends_old_snapshots_sooner_and_for_good() {
        let mut retention = after(1000, 2000);
        retention.handle_disks(true, 0);
        retention.handle_disks(false, 0);
        assert_eq!(retention.ended_below(), Lsn(1000 - 257));
    }

    #[test]
    fn a_full_disk_gives_up_none_of_the_archives_log() {
        let mut retention = after(1000, 2000);
        retention.handle_disks(true, 0);
        log(&mut retention, 1001..=2001, &[]);
        assert_eq!((retention.ended_below(), retention.log_start()), (Lsn(2001 - 257), Lsn::ZERO));
    }

    fn log(retention: &mut Retention, lsns: std::ops::RangeInclusive<u64>, loads: &[Load]) {
        for lsn in lsns {
            retention.handle_durable(Instant::default(), Lsn(lsn), BATCH_BYTES, loads);
        }
    }

    fn fills(tree: u64, share: f64) -> Load {
        Load::Fills { tree, share }
    }

    #[test]
    fn loads_end_no_snapshot_and_earn_no_allowance_for_other_log() {
        let mut retention = after(1, 100);
        log(&mut retention, 2..=10_000, &[fills(1, 0.3), fills(2, 0.7)]);
        assert_eq!(retention.held_by(Instant::default(), Lsn::ZERO).log_bytes, 0);
        assert!(retention.marks.len() as u64 <= 100 * MARKS_PER_LIMIT_OF_LOADS);
        log(&mut retention, 10_001..=10_200, &[fills(1, 0.5)]);
        assert_eq!(retention.log_start(), Lsn::ZERO);
        log(&mut retention, 10_201..=10_201, &[]);
        assert_eq!(retention.log_start(), Lsn(10_001));
    }

    #[test]
    fn a_load_counts_once_its_tree_is_freed_and_only_against_snapshots_before_it() {
        let mut retention = after(1, 100);
        log(&mut retention, 2..=1000, &[fills(1, 1.0)]);
        log(&mut retention, 1001..=2000, &[fills(2, 1.0)]);
        log(&mut retention, 2001..=2001, &[Load::Freed { tree: 1 }]);
        assert_eq!(retention.log_start(), Lsn(899));
    }

    #[test]
    fn loads_count_against_snapshots_while_a_disk_is_full() {
        let mut retention = after(1, 100);
        log(&mut retention, 2..=1000, &[fills(1, 1.0)]);
        retention.handle_disks(true, 0);
        assert_eq!((retention.ended_below(), retention.log_start()), (Lsn(899), Lsn::ZERO));
    }
}
