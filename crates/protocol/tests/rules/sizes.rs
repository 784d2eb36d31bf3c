//! What grows with a volume's life must still fit in a message.

use std::collections::BTreeMap;

use ledgerline_host::MAX_MESSAGE_BYTES;
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::holder::{Action, Holder};
use ledgerline_protocol::metadata::VolumeState;
use ledgerline_protocol::relay::FanOut;

use crate::{at, layout, registrations};

#[test]
fn fences_with_a_long_history_reach_every_node_of_a_large_fleet() {
    const FAILOVERS: u32 = 60_000;
    const NODES: u64 = 240;
    let mut history = History::default();
    for epoch in 1..=FAILOVERS {
        history.push(Cut {
            epoch: Epoch(epoch + 1),
            at: Lsn::first(Epoch(epoch)),
            nonce: u64::MAX,
            digest: Default::default(),
        });
    }
    let state = VolumeState {
        epoch: Epoch(FAILOVERS + 2),
        holder: Default::default(),
        history,
        layout: layout(NODES, 40),
        marks: BTreeMap::new(),
        cluster: None,
        sealed: false,
        durable: Default::default(),
        inherited_layout: None,
        rebuilt_from: None,
    };
    let mut holder =
        Holder::new(at(0), state, registrations(NODES), FanOut::Relays, Default::default(), false);
    let mut sent = 0;
    while let Some(action) = holder.poll_action() {
        if let Action::Send { frame, .. } = action {
            assert!(frame.len() <= MAX_MESSAGE_BYTES, "a frame of {} bytes", frame.len());
            sent += frame.len() as u64;
        }
    }
    assert!(sent > 20 * NODES * u64::from(FAILOVERS));
}
