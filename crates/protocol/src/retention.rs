//! How much log storage keeps for old snapshots (R6).
//!
//! Storage folds nothing above the floor, so while one snapshot stays open every copy grows by all
//! the log that is written. The writer therefore keeps a *horizon* a bounded amount of log behind
//! the durable point, and no snapshot older than that holds the floor. Such a snapshot is then like
//! one whose replica has lost its lease: it gets "snapshot too old", and never a newer page.
//!
//! A new writer may know nothing of the log before it. So each replica counts what it follows too,
//! ends its own snapshots by the same rule, and goes on from that count if it takes over. What it
//! skips it learns from the volume (`skipped.rs` in `ledgerline-volume`).

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;

/// The limit unless an operator sets another.
pub const DEFAULT_LIMIT_BYTES: u64 = 16 << 30;
/// While a disk is full the limit is no more than this, which leaves ordinary statements alone.
const FULL_DISK_LIMIT_BYTES: u64 = 256 << 20;
/// Marks are this fraction of the limit apart, which bounds their number and the horizon's error.
const MARKS_PER_LIMIT: u64 = 4096;

#[derive(Clone, Copy, Debug)]
struct Mark {
    lsn: Lsn,
    /// The log that this node had counted by then.
    bytes: u64,
    at: Instant,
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
    /// Points in the log, in order. None is below the horizon.
    marks: VecDeque<Mark>,
    /// The point below which snapshots have been ended. It never falls.
    horizon: Lsn,
}

impl Retention {
    pub fn new(limit_bytes: u64) -> Self {
        let marks = VecDeque::new();
        let horizon = Lsn::ZERO;
        Self { limit_bytes, is_a_disk_full: false, durable_bytes: 0, marks, horizon }
    }

    pub fn handle_durable(&mut self, now: Instant, lsn: Lsn, bytes: u64) {
        self.durable_bytes += bytes;
        let spacing = self.limit_bytes / MARKS_PER_LIMIT;
        if self.marks.back().is_none_or(|last| self.durable_bytes - last.bytes >= spacing) {
            self.marks.push_back(Mark { lsn, bytes: self.durable_bytes, at: now });
        }
        self.advance();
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
        self.marks.get(first_after).map_or_else(Held::default, |mark| Held {
            log_bytes: self.durable_bytes - mark.bytes,
            age: now.since(mark.at),
        })
    }

    fn advance(&mut self) {
        while let Some(oldest) = self.marks.front()
            && self.durable_bytes - oldest.bytes > self.limit_bytes()
        {
            self.horizon = oldest.lsn;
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
            retention.handle_durable(Instant::default(), Lsn(lsn), BATCH_BYTES);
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
}
