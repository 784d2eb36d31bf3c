//! The read points that this node has handed out. The oldest still held is its floor (R6).

use std::sync::{Arc, Weak};

use ledgerline_log::port::Tails;
use ledgerline_log::{Lsn, ReadPoint};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Points(Mutex<Vec<(Lsn, Weak<Tails>)>>);

impl Points {
    pub fn issue(&self, tails: Tails) -> ReadPoint {
        let tails = Arc::new(tails);
        self.0.lock().push((tails.lsn, Arc::downgrade(&tails)));
        ReadPoint(tails)
    }

    /// Must be called every so often, as it also forgets the points that were let go.
    pub fn floor(&self) -> Option<Lsn> {
        let mut points = self.0.lock();
        points.retain(|(_, point)| point.strong_count() > 0);
        points.iter().map(|&(lsn, _)| lsn).min()
    }
}
