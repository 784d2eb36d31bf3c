//! The read points that this node has handed out. The oldest still held is its floor (R6).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use ledgerline_log::port::Tails;
use ledgerline_log::{Lsn, ReadPoint};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Points {
    issued: Mutex<Vec<(Lsn, Weak<Tails>)>>,
    /// The highest horizon that a writer has announced. Points below it hold nothing back.
    horizon: AtomicU64,
}

impl Points {
    pub fn issue(&self, tails: Tails) -> ReadPoint {
        let tails = Arc::new(tails);
        self.issued.lock().push((tails.lsn, Arc::downgrade(&tails)));
        ReadPoint(tails)
    }

    pub fn end_below(&self, horizon: Lsn) {
        self.horizon.fetch_max(horizon.0, Relaxed);
    }

    pub fn horizon(&self) -> Lsn {
        Lsn(self.horizon.load(Relaxed))
    }

    /// Returns the oldest read point that is still held and not below the horizon. It must be
    /// called every so often, as it also forgets the points that were let go.
    pub fn floor(&self) -> Option<Lsn> {
        let (mut points, horizon) = (self.issued.lock(), self.horizon());
        points.retain(|(lsn, point)| point.strong_count() > 0 && *lsn >= horizon);
        points.iter().map(|&(lsn, _)| lsn).min()
    }
}
