//! The read points that this node has handed out. The oldest still held is its floor (R6).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use ledgerline_log::port::Tails;
use ledgerline_log::{Lsn, ReadPoint};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::loads::LoadsInFlight;

#[derive(Default)]
pub struct Points {
    issued: Mutex<Vec<(Lsn, Weak<Tails>)>>,
    /// The highest horizon that a writer has announced. Points below it hold nothing back.
    horizon: AtomicU64,
    /// The newest point that is known to be durable.
    durable: Mutex<Weak<Tails>>,
    /// Where the last skip ended. The node has counted all the log after that.
    skipped_to: AtomicU64,
    pub skipped: Notify,
    pub loads: LoadsInFlight,
}

impl Points {
    pub fn issue(&self, tails: Tails) -> ReadPoint {
        let tails = Arc::new(tails);
        self.issued.lock().push((tails.lsn, Arc::downgrade(&tails)));
        ReadPoint(tails)
    }

    pub fn note_durable(&self, point: &ReadPoint) {
        *self.durable.lock() = Arc::downgrade(&point.0);
    }

    pub fn note_skip(&self, to: Lsn) {
        self.skipped_to.fetch_max(to.0, Relaxed);
        self.skipped.notify_one();
    }

    /// The floor's point, if log has been skipped since, and the newest durable one. A deposed writer
    /// has none of the latter until it next skips.
    pub fn across_skip(&self) -> Option<(ReadPoint, ReadPoint)> {
        let uncounted = self.horizon()..Lsn(self.skipped_to.load(Relaxed));
        let oldest = (self.issued.lock().iter())
            .filter(|(lsn, _)| uncounted.contains(lsn))
            .filter_map(|(_, point)| point.upgrade())
            .min_by_key(|point| point.lsn)?;
        Some((ReadPoint(oldest), ReadPoint(self.durable.lock().upgrade()?)))
    }

    pub fn end_below(&self, horizon: Lsn) {
        self.horizon.fetch_max(horizon.0, Relaxed);
    }

    pub fn horizon(&self) -> Lsn {
        Lsn(self.horizon.load(Relaxed))
    }

    /// Must be called every so often, as it also forgets the points that were let go.
    pub fn floor(&self) -> Option<Lsn> {
        let (mut points, horizon) = (self.issued.lock(), self.horizon());
        points.retain(|(lsn, point)| point.strong_count() > 0 && *lsn >= horizon);
        points.iter().map(|&(lsn, _)| lsn).min()
    }
}
