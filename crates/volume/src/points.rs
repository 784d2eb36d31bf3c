//! The read points that this node has handed out. Storage keeps those that are still held (R6).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use ledgerline_log::port::Tails;
use ledgerline_log::{Lsn, ReadPoint};
use ledgerline_protocol::PointSet;
use parking_lot::Mutex;

use crate::loads::LoadsInFlight;

#[derive(Default)]
pub struct Points {
    issued: Mutex<Vec<(Lsn, Weak<Tails>)>>,
    /// A writer has ended the snapshots below this, so their points hold nothing back.
    ended_below: AtomicU64,
    pub loads: LoadsInFlight,
}

impl Points {
    pub fn issue(&self, tails: Tails) -> ReadPoint {
        let tails = Arc::new(tails);
        self.issued.lock().push((tails.lsn, Arc::downgrade(&tails)));
        ReadPoint(tails)
    }

    pub fn end_below(&self, lsn: Lsn) {
        self.ended_below.fetch_max(lsn.0, Relaxed);
    }

    pub fn ended_below(&self) -> Lsn {
        Lsn(self.ended_below.load(Relaxed))
    }

    /// Returns the points that are still held and have not been ended, and all after the newest. It
    /// must be called every so often, as it also forgets the points that were let go.
    pub fn held(&self) -> Option<PointSet> {
        let mut held: Vec<Lsn> = {
            let (mut points, ended_below) = (self.issued.lock(), self.ended_below());
            points.retain(|(lsn, point)| point.strong_count() > 0 && *lsn >= ended_below);
            points.iter().map(|&(lsn, _)| lsn).collect()
        };
        held.sort_unstable();
        (!held.is_empty()).then(|| PointSet::of_points(held).bounded())
    }
}
