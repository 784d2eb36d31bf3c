//! Keeps what the engine has said about a batch's loads until that batch is durable, and is counted.

use std::collections::VecDeque;

use ledgerline_log::Lsn;
use ledgerline_log::port::Load;
use parking_lot::Mutex;

/// In the order of the log, and bounded by the engine (R3).
#[derive(Default)]
pub struct LoadsInFlight(Mutex<VecDeque<(Lsn, Vec<Load>)>>);

impl LoadsInFlight {
    pub fn note(&self, lsn: Lsn, loads: &[Load]) {
        self.0.lock().push_back((lsn, loads.to_vec()));
    }

    /// Also forgets earlier batches, which are those that an ended epoch left in flight.
    pub fn take(&self, durable: Lsn) -> Vec<Load> {
        let mut batches = self.0.lock();
        batches.retain(|(lsn, _)| *lsn >= durable);
        let is_next = batches.front().is_some_and(|(lsn, _)| *lsn == durable);
        is_next.then(|| batches.pop_front()).flatten().map_or_else(Vec::new, |(_, loads)| loads)
    }
}
