//! Changing or losing one machine's messages, for faults that cuts and delays cannot imitate.

use bytes::Bytes;

use super::port::Packet;
use super::{Envelope, Net};
use crate::MachineId;

type Change = Box<dyn FnMut(&Envelope<'_>) -> Option<Bytes> + Send>;

#[derive(Default)]
pub(super) struct Tamperers {
    next_id: u64,
    active: Vec<(u64, MachineId, Change)>,
}

/// The tampering ends when this is dropped.
#[must_use]
pub struct Tampering {
    net: Net,
    id: u64,
}

impl Net {
    /// Sends what `change` returns, if anything, in place of each message to or from `machine`. The
    /// filter sees only the result.
    pub fn tamper(
        &self,
        machine: MachineId,
        change: impl FnMut(&Envelope<'_>) -> Option<Bytes> + Send + 'static,
    ) -> Tampering {
        let mut tamperers = self.0.tamperers.lock();
        tamperers.next_id += 1;
        let id = tamperers.next_id;
        tamperers.active.push((id, machine, Box::new(change)));
        Tampering { net: self.clone(), id }
    }
}

impl Tamperers {
    pub(super) fn apply(&mut self, mut packet: Packet) -> Option<Packet> {
        for (_, machine, change) in &mut self.active {
            if [packet.from, packet.to].contains(machine) {
                packet.message = change(&packet.envelope())?;
            }
        }
        Some(packet)
    }
}

impl Drop for Tampering {
    fn drop(&mut self) {
        self.net.0.tamperers.lock().active.retain(|(id, ..)| *id != self.id);
    }
}
