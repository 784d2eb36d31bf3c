//! The durable batches that the leader keeps for a standby region, until this node's region sends them (R30).

use ledgerline_protocol::History;
use ledgerline_protocol::message::Shipment;
use parking_lot::Mutex;

/// A batch that does not fit is left out, and reaches the standby with the archive's next round.
const MOST_BYTES: usize = 16 << 20;

/// A durable batch, and the nonce of the cut that opened its epoch (R13).
pub struct Tapped {
    pub lineage: u64,
    pub batch: Shipment,
}

/// The batches, and their size.
#[derive(Default)]
pub struct Tap(Mutex<(Vec<Tapped>, usize)>);

impl Tap {
    pub fn push(&self, history: &History, batch: Shipment) {
        let Some(opener) = history.cuts().last() else { return };
        let (batches, bytes) = &mut *self.0.lock();
        if *bytes + batch.slices.len() <= MOST_BYTES {
            *bytes += batch.slices.len();
            batches.push(Tapped { lineage: opener.nonce, batch });
        }
    }

    pub fn take(&self) -> Vec<Tapped> {
        std::mem::take(&mut *self.0.lock()).0
    }
}
