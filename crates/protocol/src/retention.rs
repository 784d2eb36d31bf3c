//! How much log storage keeps for old snapshots (R6).
//!
//! Storage folds nothing above the floor, so while one snapshot stays open every copy grows by all
//! the log that is written. The writer therefore keeps a *horizon* a bounded amount of log behind
//! the durable point, and no snapshot older than that holds the floor. Such a snapshot is then like
//! one whose replica has lost its lease: it gets "snapshot too old", and never a newer page.
//!
//! The log of a *load*, which fills a new table or index ahead of its commit, is that table itself, and
//! folding would give little of it back. The writer leaves it out of the count until the tree is freed
//! or a disk is full. So a statement's own log does not end its snapshot, nor does that of other loads.
//!
//! A new writer may know nothing of the log before it. So each replica counts what it follows too,
//! ends its own snapshots by the same rule, and goes on from that count if it takes over. What it
//! skips it learns from the volume (`skipped.rs` in `ledgerline-volume`).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use ledgerline_log::port::Load;

/// The limit unless an operator sets another.
pub const DEFAULT_LIMIT_BYTES: u64 = 16 << 30;
/// While a disk is full the limit is no more than this, which leaves ordinary statements alone.
const FULL_DISK_LIMIT_BYTES: u64 = 256 << 20;
/// Marks are this fraction of the limit apart, which bounds their number and the horizon's error.
const MARKS_PER_LIMIT: u64 = 4096;
/// Loads bring no mark nearer to the horizon, so marks are further apart in them.
const MARKS_PER_LIMIT_OF_LOADS: u64 = 64;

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

/// What one snapshot costs. Both count from this process's first batch at the earliest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    pub log_bytes: u64,
    pub age: Duration,
}

#[derive(Clone, Debug)]
pub struct Retention {
    limit_bytes: u64,
    is_a_disk_full: bool,
    durable_bytes: u64,
    /// The sum of all the marks' loads.
    loaded_bytes: u64,
    /// In order, and none below the horizon.
    marks: VecDeque<Mark>,
    /// It never falls.
    horizon: Lsn,
}

impl Retention {
    pub fn new(limit_bytes: u64) -> Self {
        let (marks, horizon) = (VecDeque::new(), Lsn::ZERO);
        Self {
            limit_bytes,
            is_a_disk_full: false,
            durable_bytes: 0,
            loaded_bytes: 0,
            marks,
            horizon,
        }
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

    pub fn handle_disks(&mut self, is_any_full: bool) {
        self.is_a_disk_full = is_any_full;
        self.advance();
    }

    pub fn limit_bytes(&self) -> u64 {
        match self.is_a_disk_full {
            true => self.limit_bytes.min(FULL_DISK_LIMIT_BYTES),
            false => self.limit_bytes,
        }
    }

    /// Snapshots below this have been ended.
    pub fn horizon(&self) -> Lsn {
        self.horizon
    }

    pub fn held_by(&self, now: Instant, snapshot: Lsn) -> Held {
        let first_after = self.marks.partition_point(|mark| mark.lsn <= snapshot);
        let loaded_bytes = self.marks.range(first_after..).map(Mark::loaded_bytes).sum();
        self.marks.get(first_after).map_or_else(Held::default, |mark| Held {
            log_bytes: self.counted_since(mark, loaded_bytes),
            age: now.since(mark.at),
        })
    }

    /// The log after `mark` that counts against the limit, given how much of all that log is of loads.
    fn counted_since(&self, mark: &Mark, loaded_bytes: u64) -> u64 {
        self.durable_bytes - mark.bytes - if self.is_a_disk_full { 0 } else { loaded_bytes }
    }

    fn advance(&mut self) {
        while let Some(oldest) = self.marks.front()
            && self.counted_since(oldest, self.loaded_bytes) > self.limit_bytes()
        {
            self.horizon = oldest.lsn;
            self.loaded_bytes -= oldest.loaded_bytes();
            self.marks.pop_front();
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

    #[test]
    fn a_snapshot_is_ended_only_once_it_holds_more_than_the_limit() {
        assert_eq!(after(101, 100).horizon(), Lsn::ZERO);
        let retention = after(150, 100);
        assert_eq!(retention.horizon(), Lsn(49));
        assert_eq!(retention.held_by(Instant::default(), Lsn(139)).log_bytes, 10 * BATCH_BYTES);
        assert_eq!(retention.held_by(Instant::default(), Lsn(150)), Held::default());
    }

    #[test]
    fn a_full_disk_ends_old_snapshots_sooner_and_for_good() {
        let mut retention = after(1000, 2000);
        retention.handle_disks(true);
        retention.handle_disks(false);
        assert_eq!(retention.horizon(), Lsn(1000 - 257));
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
        assert_eq!(retention.horizon(), Lsn::ZERO);
        log(&mut retention, 10_201..=10_201, &[]);
        assert_eq!(retention.horizon(), Lsn(10_001));
    }

    #[test]
    fn a_load_counts_once_its_tree_is_freed_and_only_against_snapshots_before_it() {
        let mut retention = after(1, 100);
        log(&mut retention, 2..=1000, &[fills(1, 1.0)]);
        log(&mut retention, 1001..=2000, &[fills(2, 1.0)]);
        log(&mut retention, 2001..=2001, &[Load::Freed { tree: 1 }]);
        assert_eq!(retention.horizon(), Lsn(899));
    }

    #[test]
    fn loads_count_while_a_disk_is_full() {
        let mut retention = after(1, 100);
        log(&mut retention, 2..=1000, &[fills(1, 1.0)]);
        retention.handle_disks(true);
        assert_eq!(retention.horizon(), Lsn(899));
    }
}
